//! How much of each file of the write-ahead log was durable, recorded outside that file.
//!
//! By itself, a file whose end was zeroed looks like one that a loss of power has torn. So after each sync, and before
//! anything is acknowledged, its length is appended to a second file. That is synced too.
//!
//! The two syncs cannot overlap. A length that reached the disk first would make a torn batch pass for damage, and a loss of power at
//! two servers would then stop their set.

use std::{collections::BTreeMap, io, sync::Arc};

use cutwater_runtime::{File, decode_positional, record};
use serde::{Deserialize, Serialize};

use super::{LogFiles, number_of};

pub(super) const KIND: &str = "length";

/// How far one process has written the write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WalEnd {
    /// Drawn at its start. Any start begins a new file, so that of an old folder may come to the same number. Formats before 12 have none.
    pub(super) writer: Option<u64>,
    pub(super) file: u64,
    pub(super) length: u64,
}

impl WalEnd {
    /// Whether a folder that ends here has all that was written up to another end.
    pub(crate) fn reaches(self, other: WalEnd) -> bool {
        self.writer.is_some() && self.writer == other.writer && (self.file, self.length) >= (other.file, other.length)
    }

    pub(crate) fn is_by(self, writer: u64) -> bool {
        self.writer == Some(writer)
    }
}

/// Records a length that is durable, and waits until that record is.
pub(super) fn commit(lengths: &dyn File, end: WalEnd) -> io::Result<()> {
    let mut bytes = Vec::new();
    record::put_value(&mut bytes, &(end.length, end.writer));
    lengths.prepare_for(bytes.len())?;
    lengths.append(&bytes)?;
    lengths.sync()
}

/// An empty record for the file with this number.
pub(super) fn create(files: &LogFiles, number: u64) -> io::Result<Arc<dyn File>> {
    files.disk.create(&files.name(number, KIND))
}

/// The last length that was recorded for each file, by its number.
pub(super) fn read_all(files: &LogFiles) -> io::Result<BTreeMap<u64, WalEnd>> {
    let mut lengths = BTreeMap::new();
    for name in files.list(KIND)? {
        let file = files.disk.open(&name)?;
        let mut scan = record::Scan::new(&*file);
        loop {
            match scan.next_payload() {
                Ok(Some(payload)) => lengths.extend(decode(&name, &payload).map(|end| (end.file, end))),
                Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
                Ok(None) | Err(_) => break,
            }
        }
    }
    Ok(lengths)
}

fn decode(name: &str, payload: &[u8]) -> Option<WalEnd> {
    let without_writer = |_| decode_positional(payload).map(|length| (length, None));
    let (length, writer) = decode_positional(payload).or_else(without_writer).ok()?;
    Some(WalEnd { writer, file: number_of(name)?, length })
}

/// Whether less was `replayed` than was `recorded`. A file may be gone only if a later one has taken over.
pub(super) fn shows_loss(recorded: &BTreeMap<u64, WalEnd>, replayed: &BTreeMap<u64, u64>) -> bool {
    recorded.iter().any(|(number, WalEnd { length, .. })| match replayed.get(number) {
        Some(valid_bytes) => valid_bytes < length,
        None => replayed.range(number..).all(|(_, &valid_bytes)| valid_bytes == 0),
    })
}
