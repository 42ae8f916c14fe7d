//! How a large entry goes through a log: as a sequence of small ones.
//!
//! All logs of a server share its loop, its links and its fsync, and an entry is copied and checksummed a dozen times on
//! its way. In one piece, a large one would hold up all the others. So it goes as slices, which do nothing, and then an
//! *end marker*, which does all that the entry does.
//!
//! Nothing comes between the slices of an entry, unless a new leader's first entry, which voids them. No cut names a
//! slice, so no snapshot ends in one.

use std::borrow::Cow;

use bytes::Bytes;

/// An entry that is larger than this is sliced.
pub(crate) const SLICE_BYTES: usize = cutwater_runtime::kib(128);

/// The first bytes of the two. A whole entry begins with the number of a variant, which is far smaller.
const SLICE: u8 = 0xff;
const END_MARKER: u8 = 0xfe;

/// What an entry of a log is.
pub(crate) enum Part<'a> {
    Whole(&'a [u8]),
    Slice(&'a [u8]),
    /// It ends so many slices.
    EndMarker(u64),
}

impl<'a> Part<'a> {
    pub(crate) fn of(data: &'a [u8]) -> Self {
        match data {
            [SLICE, slice @ ..] => Part::Slice(slice),
            [END_MARKER, count @ ..] => {
                Part::EndMarker(u64::from_le_bytes(count.try_into().expect("a number of slices")))
            }
            whole => Part::Whole(whole),
        }
    }

    /// Takes the next entry of a log, after some `slices`. Gives the whole that it completes, unless it is a slice.
    pub(crate) fn assemble(slices: &mut Vec<u8>, data: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        match Part::of(data) {
            Part::Whole(whole) => {
                *slices = Vec::new();
                Some(whole.into())
            }
            Part::EndMarker(_) => Some(std::mem::take(slices).into()),
            Part::Slice(slice) => {
                slices.extend_from_slice(slice);
                None
            }
        }
    }
}

/// The slice of a large entry that has this number, if there are so many.
pub(crate) fn slice(entry: &[u8], number: usize) -> Option<Bytes> {
    Some([&[SLICE], entry.chunks(SLICE_BYTES).nth(number)?].concat().into())
}

/// What follows so many slices.
pub(crate) fn end_marker(slices: usize) -> Bytes {
    [&[END_MARKER][..], &(slices as u64).to_le_bytes()].concat().into()
}
