//! IPv4 and IPv6 blocks, and the keys by which `cidr_contains` becomes an equality join.
//!
//! A key stands for a prefix of whole bytes. An address has one for each such prefix of it: 5, or 17. A block has that
//! of the nearest whole byte, or if that is longer than the block's own prefix, those of its at most 8 parts.
//!
//! If a block contains an address, they have a key in common. The reverse does not hold, so the test still follows the
//! join. But at most 31 different blocks share a prefix.
//!
//! An address also has a *sortable* form, such as `v4:010.001.002.003`, whose bytes compare as addresses do.

use std::{
    fmt,
    io::Write as _,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use crate::plan::CidrSide;

/// A prefix that ends this many bits short of a whole byte, or fewer, is rounded up, and any other down.
const ROUNDED_UP_BITS: u32 = 3;
/// An odd multiplier that spreads the lower half of an IPv6 prefix over a key.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// An address is a block of one.
#[derive(Clone, Copy)]
pub struct Block {
    /// The prefix in the highest bits, and then zeros.
    bits: u128,
    length: u32,
    /// The length of an address: 32 or 128.
    width: u32,
}

impl Block {
    /// Reads `address` or `address/length`, or a sortable address. Bits beyond the length are ignored.
    pub fn parse(text: &[u8]) -> Option<Block> {
        let text = std::str::from_utf8(text).ok()?;
        let (address, length) = text.split_once('/').map_or((text, None), |(address, length)| (address, Some(length)));
        let (bits, width) = match address.parse().ok().or_else(|| sortable(text))? {
            IpAddr::V4(address) => (u128::from(address.to_bits()) << (u128::BITS - u32::BITS), u32::BITS),
            IpAddr::V6(address) => (address.to_bits(), u128::BITS),
        };
        let length = match length {
            Some(digits) => digits.parse().ok().filter(|&length| length <= width && !digits.starts_with('+'))?,
            None => width,
        };
        Some(Block { bits: prefix(bits, length), length, width })
    }

    /// That of its prefix.
    pub(crate) fn length(self) -> u32 {
        self.length
    }

    pub(crate) fn first(self) -> IpAddr {
        self.address(self.bits)
    }

    pub(crate) fn last(self) -> IpAddr {
        self.address(self.bits | u128::MAX.unbounded_shr(self.length))
    }

    /// The address after its last, if its family has one.
    pub(crate) fn after(self) -> Option<IpAddr> {
        (self.bits | u128::MAX.unbounded_shr(self.length)).checked_add(1).map(|bits| self.address(bits))
    }

    fn address(self, bits: u128) -> IpAddr {
        match self.width {
            u32::BITS => Ipv4Addr::from_bits((bits >> (u128::BITS - u32::BITS)) as u32).into(),
            _ => Ipv6Addr::from_bits(bits).into(),
        }
    }

    /// Appends the sortable form of an address.
    pub(crate) fn write_sortable(address: IpAddr, out: &mut Vec<u8>) {
        let written = match address {
            IpAddr::V4(address) => {
                let [a, b, c, d] = address.octets();
                write!(out, "v4:{a:03}.{b:03}.{c:03}.{d:03}")
            }
            IpAddr::V6(address) => {
                out.extend_from_slice(b"v6");
                address.segments().iter().try_for_each(|segment| write!(out, ":{segment:04x}"))
            }
        };
        written.expect("memory takes any text");
    }

    /// Its first address and its last, as texts that compare as addresses do.
    pub fn sortable_ends(self) -> [Vec<u8>; 2] {
        [self.first(), self.last()].map(|address| {
            let mut text = Vec::new();
            Block::write_sortable(address, &mut text);
            text
        })
    }

    /// Whether it has every address of the other.
    pub fn contains(self, other: Block) -> bool {
        self.width == other.width && self.length <= other.length && self.bits == prefix(other.bits, self.length)
    }

    /// How many keys it has on this side of a join.
    pub fn key_count(self, side: CidrSide) -> u32 {
        match side {
            CidrSide::Block => 1 << self.rounded_length().saturating_sub(self.length),
            CidrSide::Address => self.width / u8::BITS + 1,
        }
    }

    /// One of those keys.
    pub fn key(self, side: CidrSide, index: u32) -> i64 {
        let (length, part) = match side {
            CidrSide::Block => (self.rounded_length(), index),
            CidrSide::Address => (index * u8::BITS, 0),
        };
        let bits = prefix(self.bits, length) | u128::from(part).unbounded_shl(u128::BITS - length);
        let low = (bits as u64).wrapping_mul(SPREAD).rotate_left(u32::BITS);
        let kind = u64::from(self.width << u8::BITS | length).wrapping_mul(SPREAD);
        ((bits >> u64::BITS) as u64 ^ low).wrapping_add(kind) as i64
    }

    /// The index of the key that any address within it has in common with it.
    pub fn index(self) -> u32 {
        self.rounded_length() / u8::BITS
    }

    fn rounded_length(self) -> u32 {
        (self.length + ROUNDED_UP_BITS) / u8::BITS * u8::BITS
    }
}

/// As it is usually written: without a length if it is one address.
impl fmt::Display for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.first())?;
        if self.length < self.width { write!(f, "/{}", self.length) } else { Ok(()) }
    }
}

/// The address of which this is exactly the sortable form.
fn sortable(text: &str) -> Option<IpAddr> {
    let address = match text.split_at_checked(3)? {
        ("v4:", octets) => {
            let mut octets = octets.split('.').map(|octet| octet.parse().ok());
            Ipv4Addr::new(octets.next()??, octets.next()??, octets.next()??, octets.next()??).into()
        }
        ("v6:", segments) => IpAddr::V6(segments.parse().ok()?),
        _ => return None,
    };
    let mut written = Vec::new();
    Block::write_sortable(address, &mut written);
    (written == text.as_bytes()).then_some(address)
}

fn prefix(bits: u128, length: u32) -> u128 {
    bits & u128::MAX.unbounded_shl(u128::BITS - length)
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use super::*;

    fn contains(block: &str, address: &str) -> Option<bool> {
        Some(Block::parse(block.as_bytes())?.contains(Block::parse(address.as_bytes())?))
    }

    #[test]
    fn a_block_contains_the_addresses_and_blocks_that_begin_with_its_prefix() {
        for (block, inside, outside) in [
            ("10.0.0.0/8", "10.255.0.1", "11.0.0.0"),
            ("10.1.2.3/8", "10.0.0.0/8", "10.0.0.0/7"),
            ("10.0.0.1", "10.0.0.1/32", "10.0.0.0"),
            ("0.0.0.0/0", "255.255.255.255", "::ffff:10.0.0.1"),
            ("::/0", "FE80::1", "10.0.0.1"),
            ("2001:db8::8/125", "2001:0db8:0:0:0:0:0:f", "2001:db8::10"),
        ] {
            assert_eq!([contains(block, inside), contains(block, outside)], [Some(true), Some(false)], "{block}");
        }
    }

    #[test]
    fn anything_else_is_no_block() {
        for text in ["", "10/8", "10.0.0.0/", "10.0.0.0/33", "10.0.0.0/+8", "010.0.0.1", " ::1", "::/129", "::1%0"] {
            assert!(Block::parse(text.as_bytes()).is_none(), "{text}");
        }
    }

    #[test]
    fn a_block_shares_one_key_with_whatever_it_contains() {
        let keys = |block: Block, side| (0..block.key_count(side)).map(move |index| block.key(side, index));
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, length) in [32, 128].into_iter().flat_map(|width| (0..=width).map(move |length| (width, length))) {
            let address: IpAddr =
                if width == 32 { Ipv4Addr::from(rng.u32(..)).into() } else { Ipv6Addr::from(rng.u128(..)).into() };
            let cut_to = |length| Block::parse(format!("{address}/{length}").as_bytes()).unwrap();
            let own = Vec::from_iter(keys(cut_to(length), CidrSide::Block));
            for inner in (length..=width).map(cut_to) {
                assert_eq!(keys(inner, CidrSide::Address).filter(|key| own.contains(key)).count(), 1);
            }
        }
    }
}
