//! Unsigned integers in seven bits a byte, the low bits first.

#[inline]
pub(crate) fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// How many bytes an integer takes.
#[inline]
pub(crate) fn size(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

/// Whether the bytes begin with all of an integer.
#[inline]
pub(crate) fn is_whole(bytes: &[u8]) -> bool {
    bytes.iter().any(|&byte| byte < 0x80)
}

#[inline]
pub(crate) fn take(bytes: &mut &[u8]) -> u64 {
    if let [byte @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return (*byte).into();
    }
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first().expect("a whole integer");
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return number;
        }
        shift += 7;
    }
}
