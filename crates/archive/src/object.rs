//! How a header and a body of any size become objects, and are checked when they are read.
//!
//! ```text
//!   an object:  MAGIC   the header and a Body, as one record   the body's last bytes   a checksum
//!   a part:     PART_BYTES of the body                                                 a checksum
//! ```
//!
//! A checksum is seeded with the body's random id and the piece's place, so nothing passes for another piece. The parts have been
//! seen in the store before an object names them. Each is an ordinary object, so no multipart upload is ever left unfinished.

use std::{
    collections::VecDeque,
    io::{self, Read, Write},
};

use anyhow::Result;
use bytes::{Buf, Bytes};
use cutwater_runtime::{decode, encode, record};
use cutwater_topology::FORMAT;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::store::{Pending, SMALL_REQUESTS, Store, StoreError};

pub(crate) const PARTS: &str = "parts";
const MAGIC: &[u8] = b"cutwater archive\n";
pub(crate) const PART_BYTES: usize = cutwater_runtime::mib(8);
/// So many parts of one body are on their way at a time.
const PARTS_IN_FLIGHT: usize = 4;
/// No object's header ends later.
pub(crate) const HEADER_BYTES: u64 = 16 << 10;

/// An object is not as it was written, or it alone cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("the object {name} {fault}")]
pub(crate) struct Damage {
    pub(crate) name: String,
    pub(crate) fault: String,
}

impl Damage {
    pub(crate) fn of(name: &str, fault: &str) -> Damage {
        Damage { name: name.to_owned(), fault: fault.to_owned() }
    }
}

/// Where a body's bytes are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Body {
    /// Its parts are pruned with the record of this number.
    record: u64,
    id: u64,
    parts: u64,
    pub(crate) bytes: u64,
}

impl Body {
    fn part(self, index: u64) -> String {
        format!("{PARTS}/{:012}-{:016x}-{index}", self.record, self.id)
    }

    fn part_names(self) -> impl Iterator<Item = String> {
        (0..self.parts).map(move |index| self.part(index))
    }

    /// Fails with the [`Damage`] unless the store has all its parts, in full length.
    pub(crate) fn check_parts(self, store: &Store) -> Result<()> {
        store.for_each(self.part_names(), SMALL_REQUESTS, Store::size).try_for_each(|(name, size)| match size? {
            Some(size) if size == (PART_BYTES + size_of::<u64>()) as u64 => Ok(()),
            Some(_) => Err(Damage::of(&name, "is damaged or cut off").into()),
            None => Err(Damage::of(&name, "is missing").into()),
        })
    }

    fn checksum(self, index: u64, piece: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(piece, self.id.wrapping_add(index)).to_le_bytes()
    }

    fn check(self, index: u64, name: &str, sealed: Bytes) -> Result<Bytes, Damage> {
        match sealed.split_last_chunk() {
            Some((piece, checksum)) if self.checksum(index, piece) == *checksum => Ok(sealed.slice_ref(piece)),
            _ => Err(Damage::of(name, "is damaged or cut off")),
        }
    }
}

/// Uploads a body as it is written.
pub(crate) struct Writer {
    store: Store,
    body: Body,
    piece: Vec<u8>,
    uploads: VecDeque<Pending<bool>>,
}

impl Writer {
    pub(crate) fn new(store: &Store, record: u64) -> Writer {
        let body = Body { record, id: fastrand::u64(..), parts: 0, bytes: 0 };
        Writer { store: store.clone(), body, piece: Vec::new(), uploads: VecDeque::new() }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.body.bytes
    }

    pub(crate) fn is_that_of<H>(&self, object: &Object<H>) -> bool {
        self.body.id == object.body.id
    }

    /// The object that has a header and this body.
    pub(crate) fn finish(&mut self, header: &impl Serialize) -> Result<Vec<u8>> {
        self.flush()?;
        self.body.check_parts(&self.store)?;
        let mut object = MAGIC.to_vec();
        record::put_value(&mut object, &FORMAT);
        record::put(&mut object, &encode(&(header, self.body)));
        object.extend_from_slice(&self.piece);
        object.extend(self.body.checksum(self.body.parts, &self.piece));
        Ok(object)
    }

    /// Deletes its parts, which no object may name. What is left of them goes when they are pruned.
    pub(crate) fn abandon(mut self) {
        self.uploads.drain(..).for_each(|upload| drop(upload.wait()));
        if self.body.parts > 0 {
            _ = self.store.delete(self.body.part_names());
        }
    }

    /// A part that is there already is from an earlier attempt at the same request, as its name is random.
    fn await_uploads(&mut self, left: usize) -> Result<()> {
        let due = self.uploads.len().saturating_sub(left);
        self.uploads.drain(..due).try_for_each(|upload| upload.wait().map(drop))
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == PART_BYTES {
            self.await_uploads(PARTS_IN_FLIGHT - 1).map_err(to_io)?;
            let mut part = std::mem::replace(&mut self.piece, Vec::with_capacity(PART_BYTES + size_of::<u64>()));
            part.extend(self.body.checksum(self.body.parts, &part));
            self.uploads.push_back(self.store.create(&self.body.part(self.body.parts), part));
            self.body.parts += 1;
        }
        let taken = &bytes[..bytes.len().min(PART_BYTES - self.piece.len())];
        self.piece.extend_from_slice(taken);
        self.body.bytes += taken.len() as u64;
        Ok(taken.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.await_uploads(0).map_err(to_io)
    }
}

/// An object whose header is sound.
pub(crate) struct Object<H> {
    pub(crate) name: String,
    pub(crate) header: H,
    pub(crate) body: Body,
    rest: Bytes,
}

impl<H: DeserializeOwned> Object<H> {
    /// Takes what the store has under a name, or the start of that.
    pub(crate) fn parse(name: String, bytes: Option<Bytes>) -> Result<Object<H>> {
        let damaged = || Damage::of(&name, "is damaged or cut off");
        let bytes = bytes.ok_or_else(|| Damage::of(&name, "is missing"))?;
        let mut rest = bytes.strip_prefix(MAGIC).ok_or_else(damaged)?;
        let mut next = || record::read_next(&mut rest, HEADER_BYTES as usize).map_err(|_| damaged());
        let format: u32 = record::value(&next()?)?;
        anyhow::ensure!(
            format <= FORMAT,
            "the object {name} is of format {format}, and this version reads none after {FORMAT}"
        );
        let (header, body) = decode(&next()?).map_err(|_| Damage::of(&name, "is of another kind"))?;
        Ok(Object { rest: bytes.slice_ref(rest), name, header, body })
    }

    /// Reads its body. An error of that has the [`Damage`], or the store's.
    pub(crate) fn read(&self, store: &Store) -> Result<impl Read + use<H>> {
        let body = self.body;
        let last = body.check(body.parts, &self.name, self.rest.clone())?;
        let parts = store.for_each(body.part_names(), PARTS_IN_FLIGHT, Store::get);
        let parts = parts.zip(0..).map(move |((name, part), index)| {
            Ok(body.check(index, &name, part?.ok_or_else(|| Damage::of(&name, "is missing"))?)?)
        });
        Ok(Reader { piece: Bytes::new(), pieces: parts.chain([Ok(last)]) })
    }
}

/// A [`StoreError`] can still be told within it.
fn to_io(error: anyhow::Error) -> io::Error {
    error.downcast::<StoreError>().map_or_else(io::Error::other, io::Error::other)
}

struct Reader<I> {
    piece: Bytes,
    pieces: I,
}

impl<I: Iterator<Item = Result<Bytes>>> Read for Reader<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() {
            self.piece = self.pieces.next().transpose().map_err(to_io)?.unwrap_or_default();
        }
        (&mut self.piece).reader().read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_body_gets_no_object_once_a_part_is_gone() {
        let folder = tempfile::tempdir().unwrap();
        let mut writer = Writer::new(&Store::open(folder.path().to_str().unwrap(), false).unwrap(), 3);
        writer.write_all(&vec![7; 2 * PART_BYTES + 1]).and_then(|()| writer.flush()).unwrap();
        fs::remove_file(folder.path().join(writer.body.part(1))).unwrap();
        assert!(writer.finish(&"header").unwrap_err().to_string().ends_with("-1 is missing"));
    }

    #[test]
    fn a_body_of_any_size_is_read_back_unless_a_part_is_wrong() {
        for size in [0, 1, PART_BYTES, PART_BYTES + 1, 6 * PART_BYTES] {
            let folder = tempfile::tempdir().unwrap();
            let store = Store::open(folder.path().to_str().unwrap(), false).unwrap();
            let (body, mut writer) = (vec![7; size], Writer::new(&store, 3));
            writer.write_all(&body).unwrap();
            let object = Bytes::from(writer.finish(&"header").unwrap());
            let read = |object: Bytes| {
                let mut bytes = Vec::new();
                Object::<String>::parse("o".into(), Some(object))?.read(&store)?.read_to_end(&mut bytes)?;
                anyhow::Ok(bytes)
            };
            assert!(read(object.clone()).unwrap() == body);
            assert_eq!(
                read(object.slice(..object.len() - 1)).unwrap_err().to_string(),
                "the object o is damaged or cut off"
            );
            if writer.body.parts > 1 {
                let [first, second] = [0, 1].map(|index| folder.path().join(writer.body.part(index)));
                fs::rename(second, first).unwrap();
                assert!(read(object).unwrap_err().to_string().ends_with("-0 is damaged or cut off"));
            }
        }
    }
}
