//! How much of each file of the write-ahead log was durable, recorded outside that file.
//!
//! By itself, a file whose end was zeroed looks like one that a loss of power has torn. So after each sync, and before
//! anything is acknowledged, its length is appended to a second file. That is synced too.
//!
//! The two syncs cannot overlap. A length that reached the disk first would make a torn batch pass for damage, and a loss of power at
//! two servers would then stop their set.

use std::{collections::BTreeMap, io, sync::Arc};

use cutwater_runtime::{File, decode_positional, record};

use super::{LogFiles, number_of};

pub(super) const KIND: &str = "length";

/// Records a length that is durable, and waits until that record is.
pub(super) fn commit(lengths: &dyn File, length: u64) -> io::Result<()> {
    let mut bytes = Vec::new();
    record::put_value(&mut bytes, &length);
    lengths.prepare_for(bytes.len())?;
    lengths.append(&bytes)?;
    lengths.sync()
}

/// An empty record for the file with this number.
pub(super) fn create(files: &LogFiles, number: u64) -> io::Result<Arc<dyn File>> {
    files.disk.create(&files.name(number, KIND))
}

/// The last length that was recorded for each file, by its number.
pub(super) fn read_all(files: &LogFiles) -> io::Result<BTreeMap<u64, u64>> {
    let mut lengths = BTreeMap::new();
    for name in files.list(KIND)? {
        let file = files.disk.open(&name)?;
        let mut scan = record::Scan::new(&*file);
        loop {
            match scan.next_payload() {
                Ok(Some(payload)) => lengths.extend(number_of(&name).zip(decode_positional::<u64>(&payload).ok())),
                Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
                Ok(None) | Err(_) => break,
            }
        }
    }
    Ok(lengths)
}

/// Whether less was `replayed` than was `recorded`. A file may be gone only if a later one has taken over.
pub(super) fn shows_loss(recorded: &BTreeMap<u64, u64>, replayed: &BTreeMap<u64, u64>) -> bool {
    recorded.iter().any(|(number, length)| match replayed.get(number) {
        Some(valid_bytes) => valid_bytes < length,
        None => replayed.range(number..).all(|(_, &valid_bytes)| valid_bytes == 0),
    })
}
