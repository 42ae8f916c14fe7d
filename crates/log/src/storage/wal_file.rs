//! One file of the write-ahead log: batches of records, and then zeros up to its *extent*.
//!
//! A loss of power may tear the last batch anywhere, and that was promised to nobody. Each batch begins with a *marker*, and only
//! once the one before it is durable. So a marker beyond a bad record shows that promised records were damaged.
//!
//! The file is extended ahead of its batches. An extent is recorded in the file once it is durable, and before any byte is written
//! beyond the extent before it. So no loss of power leaves a file shorter than it says, and wherever one is cut short, it is.

use std::{io, sync::Arc};

use bytes::Bytes;
use cutwater_protocol::EntryId;
use cutwater_runtime::{Disk, File, record};
use cutwater_topology::Publisher;

use super::{Entry, EntryRange, Vote, unreadable, valid_blocks};

/// The least room that a batch leaves for the next. One that needs more than is left takes a second sync.
const ROOM_BYTES: u64 = 128 << 10;
/// Enough for a marker and the record of an extent.
const PREFACE_BYTES: u64 = 64;
const SEARCH_BYTES: usize = cutwater_runtime::mib(1);
/// A marker and an extent have the form of a vote in term 0, whose candidate is this or the extent. Real candidates are at most 3.
const MARKER: u64 = u64::MAX;

/// The writer of a file.
pub(super) struct WalFile {
    file: Arc<dyn File>,
    /// The extent that is durable, and the last that the file has a record of.
    extent: u64,
    recorded: u64,
}

impl WalFile {
    /// A file with no batch, whose content is durable. Only then may it get a name that a start replays.
    pub(super) fn create(disk: &dyn Disk, draft: &str) -> io::Result<WalFile> {
        let (file, extent) = (disk.create(draft)?, 2 * ROOM_BYTES);
        file.append(&record_of(extent))?;
        file.extend(extent)?;
        file.sync().map(|()| WalFile { file, extent, recorded: extent })
    }

    /// Writes and syncs a batch that begins with a [`marker`]. Returns where it ends, or 0 if it is empty.
    pub(super) fn commit(&mut self, mut batch: Vec<u8>) -> io::Result<u64> {
        if batch.is_empty() {
            return Ok(0);
        }
        let length = batch.len() as u64;
        let (needed, room) = (self.file.size() + length + 2 * PREFACE_BYTES, ROOM_BYTES.max(2 * length));
        if self.extent < needed {
            self.extend(needed + 2 * room)?;
            self.file.sync()?;
        }
        if self.recorded < self.extent {
            let after_marker = marker().len();
            batch.splice(after_marker..after_marker, record_of(self.extent));
            self.recorded = self.extent;
        }
        if self.extent < needed + room {
            self.extend(needed + 2 * room)?;
        }
        self.file.prepare_for(batch.len())?;
        self.file.append(&batch)?;
        self.file.sync().map(|()| self.file.size())
    }

    fn extend(&mut self, extent: u64) -> io::Result<()> {
        self.extent = extent;
        self.file.extend(extent)
    }
}

/// What the replay of a file has found.
#[derive(Default)]
pub(super) struct Replayed {
    /// Where its last valid record ends, or 0 if it has no batch.
    pub(super) valid_bytes: u64,
    /// The last that it records. The files of earlier formats have none.
    pub(super) extent: Option<u64>,
    /// Whether it shows by itself that records are lost which had been durable.
    pub(super) is_damaged: bool,
}

/// Calls `each` with every valid record of a log.
pub(super) fn replay(
    disk: &dyn Disk,
    name: &str,
    mut each: impl FnMut(Publisher, Vote, EntryRange) -> io::Result<()>,
) -> io::Result<Replayed> {
    let (file, mut found, mut end) = (disk.open(name)?, Replayed::default(), 0);
    for scanned in valid_blocks(&file, name, 0) {
        let (block, payload) = scanned?;
        end = block.end();
        let (log, vote, range) = decode(name, &payload)?;
        if vote.term > 0 || !range.entries.is_empty() {
            each(log, vote, range)?;
        } else if (ROOM_BYTES..MARKER).contains(&vote.candidate) {
            found.extent = Some(vote.candidate);
            continue;
        }
        found.valid_bytes = end;
    }
    found.is_damaged = found.extent > Some(file.size()) || has_marker_after(&*file, end)?;
    Ok(found)
}

pub(super) fn decode(name: &str, payload: &Bytes) -> io::Result<(Publisher, Vote, EntryRange)> {
    let ((log, vote), rest) = postcard::take_from_bytes(payload).map_err(|why| unreadable(name, why))?;
    Ok((log, vote, EntryRange::decode(&payload.slice_ref(rest)).map_err(|why| unreadable(name, why))?))
}

/// A record of nothing, which no other equals.
pub(super) fn marker() -> Vec<u8> {
    record_of(MARKER)
}

fn record_of(candidate: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(PREFACE_BYTES as usize);
    record::put_value(&mut bytes, &(Publisher::Cuts, Vote { term: 0, candidate }, EntryId::default(), &[] as &[Entry]));
    bytes
}

fn has_marker_after(file: &dyn File, offset: u64) -> io::Result<bool> {
    let marker = marker();
    for offset in (offset + 1..file.size()).step_by(SEARCH_BYTES) {
        let bytes = file.read(offset, (SEARCH_BYTES + marker.len()).min((file.size() - offset) as usize))?;
        if memchr::memmem::find(&bytes, &marker).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    const NAME: &str = "file";

    /// Commits batches of all sizes until the power fails. Returns the disk, and where the last confirmed batch ends.
    fn after_a_loss_of_power(seed: u64) -> (SimulatedDisk, usize) {
        let (disk, mut rng, mut confirmed) = (SimulatedDisk::new(seed), fastrand::Rng::with_seed(seed), 0);
        let mut file = WalFile::create(&disk, NAME).unwrap();
        disk.sync_names().unwrap();
        disk.lose_power_after(rng.u64(6..30));
        loop {
            let mut batch = marker();
            let entry = Entry { term: 1, data: vec![0; 1 << rng.u32(..19)].into() };
            record::put_value(&mut batch, &(Publisher::Cuts, Vote::default(), EntryId::default(), &[entry][..]));
            let Ok(end) = file.commit(batch) else { break };
            confirmed = end as usize;
        }
        disk.lose_power();
        (disk, confirmed)
    }

    fn replayed(disk: &SimulatedDisk) -> Replayed {
        replay(disk, NAME, |_, _, _| Ok(())).unwrap()
    }

    #[test]
    fn a_loss_of_power_is_no_damage() {
        for seed in 0..300 {
            let (disk, confirmed) = after_a_loss_of_power(seed);
            let found = replayed(&disk);
            assert!(!found.is_damaged && found.valid_bytes >= confirmed as u64, "seed {seed}");
        }
    }

    #[test]
    fn a_file_that_is_cut_short_says_so_or_has_lost_its_first_record() {
        for seed in 0..20 {
            let (disk, confirmed) = after_a_loss_of_power(seed);
            let (whole, file) = (disk.image().remove(NAME).unwrap(), disk.open(NAME).unwrap());
            let ends = Vec::from_iter(valid_blocks(&file, NAME, 0).map(|it| it.unwrap().0.end() as usize));
            let cuts = ends.iter().flat_map(|&end| [end / 2, end - 1, end, end + 1, end.next_multiple_of(4096)]);
            for cut in cuts.filter(|&cut| cut < confirmed) {
                disk.restore([(NAME.to_owned(), whole[..cut].to_vec())].into());
                let found = replayed(&disk);
                assert!(if cut < ends[0] { found.extent.is_none() } else { found.is_damaged }, "seed {seed}, {cut}");
            }
        }
    }
}
