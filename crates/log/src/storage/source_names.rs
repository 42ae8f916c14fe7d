//! Which source each id in the write-ahead log stands for, and the records of sources that the catalog lacks.
//!
//! A log's own files are known by its name, but the write-ahead log has only ids, and a server may start by another catalog than
//! the one that it wrote by: an earlier one if its host has lost the latest, or one of another history after a restore. So
//! the folder has its own table. A record whose id now means something else, or nothing, is *parked* in a file under its source's
//! name, and is replayed when a catalog has that source again.
//!
//! An id is in the table before a record has it, and gets another name only once no record has it.

use std::{collections::BTreeMap, io, sync::Arc};

use cutwater_runtime::{Disk, decode_positional, record};
use cutwater_topology::SourceId;

use super::{EntryRange, LogFiles, Vote, unreadable, valid_blocks};

const TABLE: &str = "source-names";
/// It begins like the files of a source that is called `names`.
pub(crate) const NAMES_DRAFT: &str = "source-names.new";

/// What the files of each source's log begin with.
pub(crate) type SourceNames = BTreeMap<SourceId, String>;

/// It is empty if an earlier version wrote the folder, or if the file is damaged. The catalog's ids are then all there is.
pub(crate) fn read_source_names(disk: &dyn Disk) -> io::Result<SourceNames> {
    if !disk.list()?.iter().any(|name| name == TABLE) {
        return Ok(SourceNames::new());
    }
    let Some(scanned) = valid_blocks(&disk.open(TABLE)?, TABLE, 0).next() else { return Ok(SourceNames::new()) };
    decode_positional(&scanned?.1).map_err(|why| unreadable(TABLE, why))
}

pub(crate) fn write_source_names(disk: &dyn Disk, names: &SourceNames) -> io::Result<()> {
    let mut bytes = Vec::new();
    record::put_value(&mut bytes, names);
    replace(disk, TABLE, &bytes)
}

/// The records that are to be parked, by the names of their logs.
#[derive(Default)]
pub(crate) struct Parking(BTreeMap<String, Vec<u8>>);

impl Parking {
    pub(crate) fn add(&mut self, log: &str, vote: Vote, range: &EntryRange) {
        record::put_value(self.0.entry(log.to_owned()).or_default(), &(vote, range));
    }

    /// Puts them durably after those that are parked already.
    pub(crate) fn save(self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        for (log, records) in self.0 {
            tracing::warn!("the catalog lacks {log}, or gives it another id; its data is kept");
            let (files, mut earlier) = (LogFiles::new(disk.clone(), log), Vec::new());
            files.replay_parked(|vote, range| record::put_value(&mut earlier, &(vote, range)))?;
            // A start that failed may have parked the same.
            let earlier = earlier.strip_suffix(&records[..]).unwrap_or(&earlier);
            replace(&**disk, &files.parked(), &[earlier, &records].concat())?;
        }
        Ok(())
    }
}

impl LogFiles {
    /// Where the records of a source are parked whose name the folder does not know.
    pub(crate) fn of_unnamed(disk: Arc<dyn Disk>, source: SourceId) -> LogFiles {
        LogFiles::new(disk, format!("unnamed-{}", source.0))
    }

    /// Calls `replay` with each parked record. They are older than any in the write-ahead log.
    pub(crate) fn replay_parked(&self, mut replay: impl FnMut(Vote, EntryRange)) -> io::Result<()> {
        let name = self.parked();
        if !self.disk.list_prefixed(&name)?.contains(&name) {
            return Ok(());
        }
        for scanned in valid_blocks(&self.disk.open(&name)?, &name, 0) {
            let (_, payload) = scanned?;
            let (vote, rest) = postcard::take_from_bytes(&payload).map_err(|why| unreadable(&name, why))?;
            replay(vote, EntryRange::decode(&payload.slice_ref(rest)).map_err(|why| unreadable(&name, why))?);
        }
        Ok(())
    }

    /// Removes the parked records, once a checkpoint has them.
    pub(crate) fn remove_parked(&self) -> io::Result<()> {
        self.disk.remove(&self.parked())
    }

    fn parked(&self) -> String {
        format!("{}.parked", self.log)
    }
}

fn replace(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = disk.create(NAMES_DRAFT)?;
    file.append(bytes)?;
    file.sync()?;
    disk.rename(NAMES_DRAFT, name)?;
    disk.sync_names()
}
