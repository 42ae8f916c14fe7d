//! A log's state at the floor, as one value cut into records of one size, so that it can be sent chunk by chunk.
//!
//! A file counts only if it is whole, so one that is being written needs no other name. A whole file ends in a short
//! chunk, which tells it from one that a crash has cut off. One that is whole and valid is removed only for a later one.
//!
//! The value begins with [`HEADER`] and the number of its format. Format 3 had no header. From format 6 on, the rest is a list
//! of LZ4 blocks. A replica that is sent a snapshot gets the same bytes.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use cutwater_runtime::{File, record};
use cutwater_topology::{FORMAT, OLDEST_FORMAT};
use lz4_flex::block as lz4;
use serde::{Deserialize, Serialize};

use super::{LogFiles, malformed, unreadable};

pub(super) const KIND: &str = "state";
const CHUNK_BYTES: usize = cutwater_runtime::kib(256);
/// So much of a state is compressed at a time.
const BLOCK_BYTES: usize = cutwater_runtime::mib(1);
/// A snapshot is synced after each so many chunks, since the write-ahead log's fsync waits behind whatever is being synced.
const CHUNKS_PER_SYNC: usize = 32;
const RECORD_BYTES: u64 = (record::HEADER_BYTES + CHUNK_BYTES) as u64;
/// A snapshot of format 3 begins with the term of an entry, which is never 0.
const HEADER: u8 = 0;
const FIRST_COMPRESSED_FORMAT: u32 = 6;

/// Reads a state of the given format from the start of some bytes, and returns the rest of them.
pub(crate) type Decode<T> = fn(u32, &[u8]) -> Result<T, String>;

/// A snapshot's file.
#[derive(Clone)]
pub(crate) struct Snapshot {
    files: LogFiles,
    pub(super) name: String,
    file: Arc<dyn File>,
    /// Known once it has been written or read.
    plain_size: Arc<OnceLock<u64>>,
}

/// Part of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub(crate) number: u64,
    pub(crate) is_last: bool,
    bytes: Bytes,
}

impl Snapshot {
    /// An empty file for the state at an index. The nonce keeps one that is being made from one that is being fetched.
    pub(crate) fn create(files: &LogFiles, index: u64, nonce: u64) -> io::Result<Snapshot> {
        let name = files.name(index, &format!("{nonce:016x}.{KIND}"));
        Ok(Snapshot { files: files.clone(), file: files.disk.create(&name)?, name, plain_size: Arc::default() })
    }

    /// The latest whole snapshot on the disk, made durable, and its state. All others are removed. If that one cannot
    /// be decoded, this fails and removes neither it nor an earlier one.
    pub(crate) fn recover<T>(files: &LogFiles, decode: Decode<T>) -> io::Result<Option<(Snapshot, T)>> {
        let mut latest = None;
        for name in files.list(KIND)?.into_iter().rev() {
            let snapshot =
                Snapshot { files: files.clone(), file: files.disk.open(&name)?, name, plain_size: Arc::default() };
            if latest.is_none() {
                match snapshot.read(decode) {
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

    /// The size of its state when that is not compressed, by which the work of reading or writing it goes.
    pub(crate) fn plain_size(&self) -> u64 {
        *self.plain_size.get().expect("a log's snapshot has been written or read")
    }

    /// Fills an empty file, and makes it durable.
    pub(crate) fn write(&self, format: u32, state: &impl Serialize) -> io::Result<()> {
        self.write_encoded(encode_state(format, state))
    }

    /// The same, but it fails with `StorageFull` rather than take the last of the disk.
    pub(crate) fn write_if_room(&self, format: u32, state: &impl Serialize) -> io::Result<()> {
        let encoded = encode_state(format, state);
        self.files.disk.check_room_to_compact(encoded.0.len() as u64)?;
        self.write_encoded(encoded)
    }

    fn write_encoded(&self, (bytes, plain_size): (Vec<u8>, u64)) -> io::Result<()> {
        self.plain_size.get_or_init(|| plain_size);
        let (full, last) = bytes.split_at(bytes.len() - bytes.len() % CHUNK_BYTES);
        for (count, chunk) in (1..).zip(full.chunks(CHUNK_BYTES)) {
            self.append_bytes(chunk)?;
            if count % CHUNKS_PER_SYNC == 0 {
                self.file.sync()?;
            }
        }
        self.append_bytes(last)?;
        // Other files' names may be lost with a failed sync, so that must not pass for a mere lack of room.
        self.sync().map_err(|why| if why.kind() == io::ErrorKind::StorageFull { io::Error::other(why) } else { why })
    }

    /// Fails with `InvalidData` only if the file is corrupt or cut off.
    pub(crate) fn read<T>(&self, decode: Decode<T>) -> io::Result<T> {
        let mut bytes = Vec::with_capacity(self.size() as usize);
        for number in 0..self.chunks() {
            bytes.extend_from_slice(&self.chunk(number)?.bytes);
        }
        // Format 3 could end in a full chunk, so such a file is taken for cut off only if it does not decode.
        let (state, plain_size) = decode_state(&bytes, decode).map_err(|why| match self.size() % RECORD_BYTES {
            0 => malformed("a snapshot that is cut off"),
            _ => unreadable(&self.name, why),
        })?;
        self.plain_size.get_or_init(|| plain_size);
        Ok(state)
    }

    /// How many chunks it has so far.
    pub(crate) fn chunks(&self) -> u64 {
        self.size().div_ceil(RECORD_BYTES)
    }

    pub(crate) fn chunk(&self, number: u64) -> io::Result<SnapshotChunk> {
        let offset = number * RECORD_BYTES;
        let bytes = record::read(&*self.file, offset, self.size().saturating_sub(offset).min(RECORD_BYTES) as usize)?;
        Ok(SnapshotChunk { number, is_last: number + 1 == self.chunks(), bytes })
    }

    /// Adds the next chunk of another replica's snapshot.
    pub(crate) fn append(&self, chunk: &SnapshotChunk) -> io::Result<()> {
        self.append_bytes(&chunk.bytes)
    }

    /// Makes it durable, name and all.
    pub(crate) fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        self.files.disk.sync_names()
    }

    pub(crate) fn remove(self) -> io::Result<()> {
        self.files.disk.remove(&self.name)
    }

    fn append_bytes(&self, chunk: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::put(&mut bytes, chunk);
        self.file.append(&bytes)
    }
}

/// A snapshot's value, and its [plain size](Snapshot::plain_size).
pub(crate) fn encode_state(format: u32, state: &impl Serialize) -> (Vec<u8>, u64) {
    let mut bytes = postcard::to_stdvec(&(HEADER, format)).expect("a header can be encoded");
    let plain = cutwater_runtime::encode(state);
    let plain_size = plain.len() as u64;
    bytes.extend(if format >= FIRST_COMPRESSED_FORMAT { compress(plain) } else { plain });
    (bytes, plain_size)
}

/// The state in a snapshot's value, and its plain size.
pub(crate) fn decode_state<T>(bytes: &[u8], decode: Decode<T>) -> Result<(T, u64), String> {
    let (format, bytes) = match bytes {
        [HEADER, rest @ ..] => postcard::take_from_bytes(rest).map_err(|error| error.to_string())?,
        _ => (OLDEST_FORMAT, bytes),
    };
    if format > FORMAT {
        return Err(format!("it is of format {format}, and this version reads none after {FORMAT}"));
    }
    let plain = if format >= FIRST_COMPRESSED_FORMAT { &decompress(bytes)? } else { bytes };
    Ok((decode(format, plain)?, plain.len() as u64))
}

fn compress(plain: Vec<u8>) -> Vec<u8> {
    let blocks = Vec::from_iter(plain.chunks(BLOCK_BYTES).map(|block| Bytes::from(lz4::compress_prepend_size(block))));
    postcard::to_stdvec(&blocks).expect("bytes can be encoded")
}

fn decompress(bytes: &[u8]) -> Result<Vec<u8>, String> {
    let mut plain = Vec::new();
    for block in whole::<Vec<&[u8]>>(postcard::take_from_bytes(bytes))? {
        plain.extend(lz4::decompress_size_prepended(block).map_err(|error| error.to_string())?);
    }
    Ok(plain)
}

/// A positional value that takes all of its bytes.
pub(crate) fn whole<T>(decoded: postcard::Result<(T, &[u8])>) -> Result<T, String> {
    match decoded.map_err(|error| error.to_string())? {
        (value, []) => Ok(value),
        (_, rest) => Err(format!("{} bytes are left over", rest.len())),
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    /// What a state of so many bytes takes besides: the header, the format and its length.
    const OVERHEAD: usize = 5;

    fn files() -> LogFiles {
        LogFiles { disk: Arc::new(SimulatedDisk::new(0)), log: "log".to_owned() }
    }

    /// Not compressed, so that its size is easily chosen.
    fn written(files: &LogFiles, index: u64, state: &impl Serialize) -> Snapshot {
        written_in(FIRST_COMPRESSED_FORMAT - 1, files, index, state)
    }

    fn written_in(format: u32, files: &LogFiles, index: u64, state: &impl Serialize) -> Snapshot {
        let snapshot = Snapshot::create(files, index, 0).unwrap();
        snapshot.write(format, state).unwrap();
        snapshot
    }

    fn recovered(files: &LogFiles) -> io::Result<Option<String>> {
        Ok(Snapshot::recover(files, |_, bytes| cutwater_runtime::decode(bytes).map_err(|why| why.to_string()))?
            .map(|(_, state)| state))
    }

    #[test]
    fn a_snapshot_that_is_cut_off_or_damaged_gives_way_to_the_one_before() {
        let mut random = fastrand::Rng::with_seed(0);
        let incompressible = String::from_iter((0..2 * CHUNK_BYTES + 1000).map(|_| random.alphanumeric()));
        for format in [FIRST_COMPRESSED_FORMAT - 1, FORMAT] {
            for size in [0, 5, 100, RECORD_BYTES, RECORD_BYTES + 100, 2 * RECORD_BYTES] {
                for noise in [&[][..], &[1; 100]] {
                    let files = files();
                    written_in(format, &files, 1, &"old");
                    let file = written_in(format, &files, 2, &incompressible).file;
                    file.truncate(size).and_then(|()| file.append(noise)).unwrap();
                    assert_eq!(recovered(&files).unwrap().as_deref(), Some("old"));
                    assert_eq!(files.list(KIND).unwrap().len(), 1);
                }
            }
        }
    }

    #[test]
    fn a_compressed_snapshot_of_several_blocks_is_read_back_unless_it_is_cut_off_between_two_chunks() {
        let mut random = fastrand::Rng::with_seed(0);
        let rows = (0..BLOCK_BYTES / 8).map(|_| format!("a-machine-called-{}", random.u32(..)));
        let (files, state) = (files(), String::from_iter(rows));
        written(&files, 1, &"old");
        let snapshot = written_in(FORMAT, &files, 2, &state);
        assert!(snapshot.chunks() > 2 && snapshot.size() < snapshot.plain_size());
        assert_eq!(
            snapshot.read::<String>(|_, bytes| cutwater_runtime::decode(bytes).map_err(|why| why.to_string())).unwrap(),
            state
        );
        snapshot.file.truncate(2 * RECORD_BYTES).unwrap();
        assert_eq!(recovered(&files).unwrap().as_deref(), Some("old"));
    }

    #[test]
    fn an_intact_snapshot_that_does_not_decode_is_an_error_and_nothing_is_removed() {
        let fills_a_chunk = vec![0xff_u8; CHUNK_BYTES - OVERHEAD];
        let writers: [&dyn Fn(&LogFiles); 7] = [
            &|files| drop(written_in(FORMAT, files, 2, &100_u8)),
            &|files| drop(written_in(FORMAT, files, 2, &("a state", "and a new field"))),
            &|files| drop(written(files, 2, &100_u8)),
            &|files| drop(written(files, 2, &("a state", "and a new field"))),
            &|files| assert_eq!(written(files, 2, &fills_a_chunk).chunks(), 2),
            &|files| Snapshot::create(files, 2, 0).unwrap().append_bytes(b"no header").unwrap(),
            &|files| Snapshot::create(files, 2, 0).unwrap().append_bytes(&[HEADER, FORMAT as u8 + 1, 0]).unwrap(),
        ];
        for write in writers {
            let files = files();
            written(&files, 1, &"old");
            write(&files);
            assert!(recovered(&files).unwrap_err().to_string().contains("cannot be decoded"));
            assert_eq!(files.list(KIND).unwrap().len(), 2);
        }
    }
}
