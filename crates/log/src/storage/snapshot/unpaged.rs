//! A state as formats 3 to 9 stored it: one value, with all its rows.
//!
//! The value begins with [`HEADER`] and the number of its format. Format 3 had no header. From format 6 on, the rest is a list
//! of LZ4 blocks. A snapshot's file has it in records of one size, and ends in a short one unless it is cut off.

use std::io;

use cutwater_runtime::record;
use cutwater_topology::OLDEST_FORMAT;
use lz4_flex::block as lz4;

use super::{check_format, whole};
use crate::{
    heap::Heap,
    machine::{State, positional},
    storage::unreadable,
};

pub(super) const RECORD_BYTES: u64 = (record::HEADER_BYTES + (256 << 10)) as u64;
/// A value of format 3 begins with the term of an entry, which is never 0.
const HEADER: u8 = 0;
const FIRST_COMPRESSED_FORMAT: u32 = 6;

/// The state in a value, and its size when it is not compressed. Without a heap, a source's rows are left out.
pub(crate) fn read_unpaged(what: &str, value: Vec<u8>, heap: Option<Heap>) -> io::Result<(State, u64)> {
    let (stored, plain_size) = decode(value).map_err(|why| unreadable(what, why))?;
    Ok((stored.into_state(heap)?, plain_size))
}

pub(super) fn decode(value: Vec<u8>) -> Result<(positional::Stored, u64), String> {
    let (format, bytes) = match &value[..] {
        [HEADER, rest @ ..] => postcard::take_from_bytes(rest).map_err(|error| error.to_string())?,
        bytes => (OLDEST_FORMAT, bytes),
    };
    check_format(format)?;
    let plain = if format >= FIRST_COMPRESSED_FORMAT { &decompress(bytes)? } else { bytes };
    Ok((whole(positional::decode_state(format, plain))?, plain.len() as u64))
}

fn decompress(bytes: &[u8]) -> Result<Vec<u8>, String> {
    let mut plain = Vec::new();
    for block in whole::<Vec<&[u8]>>(postcard::take_from_bytes(bytes))? {
        plain.extend(lz4::decompress_size_prepended(block).map_err(|error| error.to_string())?);
    }
    Ok(plain)
}
