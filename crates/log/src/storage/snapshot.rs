//! A log's state at the floor, as one value cut into records of one size, so that it can be sent piece by piece.
//!
//! A file counts only if it is whole, so one that is being written needs no other name.

use std::{io, sync::Arc};

use bytes::Bytes;
use cutwater_shell::{File, record};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Folder, malformed};

const KIND: &str = "state";
const PIECE_BYTES: usize = 256 << 10;
/// A snapshot is synced after each so many pieces, since the write-ahead log's fsync waits behind whatever is being synced.
const SYNCED_PIECES: usize = 32;
const RECORD_BYTES: u64 = (record::HEADER_BYTES + PIECE_BYTES) as u64;

/// A snapshot's file.
#[derive(Clone)]
pub(crate) struct Snapshot {
    folder: Folder,
    name: String,
    file: Arc<dyn File>,
}

/// Part of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) number: u64,
    pub(crate) is_last: bool,
    bytes: Bytes,
}

impl Snapshot {
    /// An empty file for the state at an index. The nonce keeps one that is being made from one that is being fetched.
    pub(crate) fn create(folder: &Folder, index: u64, nonce: u64) -> io::Result<Snapshot> {
        let name = folder.name(index, &format!("{nonce:016x}.{KIND}"));
        Ok(Snapshot { folder: folder.clone(), file: folder.disk.create(&name)?, name })
    }

    /// The latest whole snapshot that an earlier life left, made durable, and its state. All others are removed.
    pub(crate) fn recover<T: DeserializeOwned>(folder: &Folder) -> io::Result<Option<(Snapshot, T)>> {
        let mut latest = None;
        for name in folder.list(KIND)?.into_iter().rev() {
            let snapshot = Snapshot { folder: folder.clone(), file: folder.disk.open(&name)?, name };
            if latest.is_none() {
                match snapshot.read() {
                    Ok(state) => {
                        snapshot.sync()?;
                        latest = Some((snapshot, state));
                        continue;
                    }
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        tracing::warn!("{} is of no use: {error}", snapshot.name);
                    }
                    Err(error) => return Err(error),
                }
            }
            snapshot.remove()?;
        }
        Ok(latest)
    }

    pub(crate) fn size(&self) -> u64 {
        self.file.size()
    }

    /// Fills an empty file, and makes it durable.
    pub(crate) fn write(&self, state: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(state).expect("every state can be encoded");
        for pieces in bytes.chunks(SYNCED_PIECES * PIECE_BYTES) {
            pieces.chunks(PIECE_BYTES).try_for_each(|piece| self.append_bytes(piece))?;
            self.file.sync()?;
        }
        self.folder.disk.sync_names()
    }

    pub(crate) fn read<T: DeserializeOwned>(&self) -> io::Result<T> {
        let mut bytes = Vec::with_capacity(self.size() as usize);
        for number in 0..self.pieces() {
            bytes.extend_from_slice(&self.piece(number)?.bytes);
        }
        postcard::from_bytes(&bytes).map_err(malformed)
    }

    /// How many pieces it has so far.
    pub(crate) fn pieces(&self) -> u64 {
        self.size().div_ceil(RECORD_BYTES)
    }

    pub(crate) fn piece(&self, number: u64) -> io::Result<Piece> {
        let offset = number * RECORD_BYTES;
        let bytes = record::read(&*self.file, offset, self.size().saturating_sub(offset).min(RECORD_BYTES) as usize)?;
        Ok(Piece { number, is_last: number + 1 == self.pieces(), bytes })
    }

    /// Adds the next piece of another replica's snapshot.
    pub(crate) fn append(&self, piece: &Piece) -> io::Result<()> {
        self.append_bytes(&piece.bytes)
    }

    /// Makes it durable, name and all.
    pub(crate) fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        self.folder.disk.sync_names()
    }

    pub(crate) fn remove(self) -> io::Result<()> {
        self.folder.disk.remove(&self.name)
    }

    fn append_bytes(&self, piece: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::put(&mut bytes, piece);
        self.file.append(&bytes)
    }
}
