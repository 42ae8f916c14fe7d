//! The one envelope for bytes at rest and in flight: a version, a length and a checksum, then the payload.
//!
//! Logs, streams and links all consist of records. The checksum covers the version and the length too, so zeros, noise
//! and a torn write are all told from data.

use std::io;

use bytes::{Buf, Bytes};
use serde::{Serialize, de::DeserializeOwned};

use crate::File;

/// The bytes before a payload.
pub const HEADER_BYTES: usize = 9;
/// The longest payload: all that a header can announce. A row is never divided, and a rule can make one of many long symbols.
pub const MAX_BYTES: usize = u32::MAX as usize;

const VERSION: u8 = 1;
/// The version and the length.
const CHECKED_HEADER_BYTES: usize = 5;
/// How much of a file a [`Scan`] reads at a time.
const SCAN_BYTES: u64 = 1 << 20;

/// Why bytes are no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Corruption {
    /// The first byte is not this version's.
    #[error("a record of unknown version {0}")]
    Version(u8),
    /// The length is beyond the limit.
    #[error("a record of {0} bytes, which is too long")]
    Length(usize),
    /// The checksum does not match.
    #[error("a record with a wrong checksum")]
    Checksum,
    /// The file ends within the record.
    #[error("a record that is cut short")]
    Torn,
}

impl From<Corruption> for io::Error {
    fn from(damage: Corruption) -> Self {
        io::Error::new(io::ErrorKind::InvalidData, damage)
    }
}

/// Appends a record.
pub fn put(out: &mut Vec<u8>, payload: &[u8]) {
    out.extend(header(payload));
    out.extend_from_slice(payload);
}

/// Appends a record that [`decode_positional`](crate::decode_positional) turns back into the value.
pub fn put_value(out: &mut Vec<u8>, value: &impl Serialize) {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    postcard::to_io(value, &mut *out).expect("every value can be encoded");
    let (front, payload) = out[start..].split_at_mut(HEADER_BYTES);
    front.copy_from_slice(&header(payload));
}

/// The value that [`put_value`] has made a payload of. Anything else is an error of kind `InvalidData`.
pub fn value<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    postcard::from_bytes(payload).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// The encoding of a value, compressed with LZ4.
pub fn compress(value: &impl Serialize) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(value).expect("every value can be encoded"))
}

/// The value that has been [compressed](compress) to these bytes.
pub fn decompress<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let decompressed = lz4_flex::block::decompress_size_prepended(bytes);
    value(&decompressed.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?)
}

fn header(payload: &[u8]) -> [u8; HEADER_BYTES] {
    assert!(payload.len() <= MAX_BYTES, "a payload of {} bytes", payload.len());
    let mut header = [VERSION; HEADER_BYTES];
    let (checked, sum) = header.split_at_mut(CHECKED_HEADER_BYTES);
    checked[1..].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    sum.copy_from_slice(&checksum(checked, payload).to_le_bytes());
    header
}

/// The length of the record at the start of `bytes`, header included, once all of it is there and has been checked.
pub fn check(bytes: &[u8], max_bytes: usize) -> Result<Option<usize>, Corruption> {
    let Some(length) = announced(bytes, max_bytes)?.filter(|&length| length <= bytes.len()) else { return Ok(None) };
    let (header, mut rest) = bytes[..length].split_at(CHECKED_HEADER_BYTES);
    if rest.get_u32_le() == checksum(header, rest) { Ok(Some(length)) } else { Err(Corruption::Checksum) }
}

/// The payload of the record that fills `length` bytes of a file from `offset` on.
pub fn read(file: &dyn File, offset: u64, length: usize) -> io::Result<Bytes> {
    let bytes = file.read(offset, length)?;
    let checked = check(&bytes, MAX_BYTES)?.ok_or(Corruption::Torn)?;
    Ok(bytes.slice(HEADER_BYTES..checked))
}

/// The payload of a reader's next record. Fails with `UnexpectedEof` if that is not all there.
pub fn read_next(reader: &mut impl io::Read, max_bytes: usize) -> io::Result<Bytes> {
    let mut bytes = vec![0; HEADER_BYTES];
    reader.read_exact(&mut bytes)?;
    bytes.resize(announced(&bytes, max_bytes)?.expect("a whole header"), 0);
    reader.read_exact(&mut bytes[HEADER_BYTES..])?;
    check(&bytes, max_bytes)?;
    Ok(Bytes::from(bytes).slice(HEADER_BYTES..))
}

fn announced(mut bytes: &[u8], max_bytes: usize) -> Result<Option<usize>, Corruption> {
    if bytes.len() < HEADER_BYTES {
        return Ok(None);
    }
    match (bytes.get_u8(), bytes.get_u32_le() as usize) {
        (VERSION, length) if length <= max_bytes => Ok(Some(HEADER_BYTES + length)),
        (VERSION, length) => Err(Corruption::Length(length)),
        (version, _) => Err(Corruption::Version(version)),
    }
}

fn checksum(header: &[u8], payload: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(header), payload)
}

/// Reads a file's records from its start.
pub struct Scan<'a> {
    file: &'a dyn File,
    offset: u64,
    ahead: Bytes,
}

impl<'a> Scan<'a> {
    /// A scan that has read nothing.
    pub fn new(file: &'a dyn File) -> Self {
        Scan { file, offset: 0, ahead: Bytes::new() }
    }

    /// One that begins with the record at an offset.
    pub fn starting_at(file: &'a dyn File, offset: u64) -> Self {
        Scan { offset, ..Scan::new(file) }
    }

    /// Where the next record starts: the length of the part that has proven sound.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// The value of the next record, which there must be.
    pub fn next_value<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        value(&self.next_payload()?.ok_or(Corruption::Torn)?)
    }

    /// The next payload, or `None` at the end. [`Corruption`] comes as an error of kind `InvalidData`.
    pub fn next_payload(&mut self) -> io::Result<Option<Bytes>> {
        let left = self.file.size() - self.offset;
        loop {
            if let Some(length) = check(&self.ahead, MAX_BYTES)? {
                self.offset += length as u64;
                return Ok(Some(self.ahead.split_to(length).slice(HEADER_BYTES..)));
            }
            if self.ahead.len() as u64 == left {
                return if left == 0 { Ok(None) } else { Err(Corruption::Torn.into()) };
            }
            let wanted = announced(&self.ahead, MAX_BYTES)?.unwrap_or(0) as u64;
            self.ahead = self.file.read(self.offset, wanted.max(SCAN_BYTES).min(left) as usize)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_and_no_prefix_passes_for_a_record() {
        let mut record = Vec::new();
        put(&mut record, b"payload");
        assert_eq!(check(&record, 7), Ok(Some(record.len())));
        assert_eq!(check(&record, 6), Err(Corruption::Length(7)));
        for at in 0..record.len() {
            assert_eq!(check(&record[..at], MAX_BYTES), Ok(None));
            for bit in 0..8 {
                let mut flipped = record.clone();
                flipped[at] ^= 1 << bit;
                assert!(!matches!(check(&flipped, MAX_BYTES), Ok(Some(_))));
            }
        }
    }
}
