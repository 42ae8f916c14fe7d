//! The confirmed writes of other sets that a server of the cut log has heard of, through its restarts.
//!
//! The gateway's host may go back with the source's servers, and then nobody else knows of a write that no cut names.

use cutwater_protocol::ConfirmedWrite;
use cutwater_runtime::{Disk, Io};

use crate::storage::NoteFiles;

const FILES: [&str; 2] = ["recent-writes", "recent-writes-2"];

pub(crate) struct NotedWrites {
    files: NoteFiles,
    /// That of the last notes. It tells which file is the later.
    serial: u64,
}

impl NotedWrites {
    /// With those that a folder has.
    pub(crate) fn recover(disk: &dyn Disk) -> (Self, Vec<ConfirmedWrite>) {
        let files = NoteFiles::new(FILES);
        let (serials, writes): (Vec<u64>, _) = files.read::<(u64, ConfirmedWrite)>(disk).into_iter().unzip();
        (NotedWrites { files, serial: serials.into_iter().max().unwrap_or(0) }, writes)
    }

    /// Takes the `new` ones among `all`.
    pub(crate) fn note<'a>(
        &mut self,
        disk: &dyn Disk,
        new: Vec<ConfirmedWrite>,
        all: impl Iterator<Item = &'a ConfirmedWrite>,
    ) {
        if !new.is_empty() {
            self.serial += 1;
            let numbered = |write| (self.serial, write);
            self.files
                .append(disk, &Vec::from_iter(new.into_iter().map(numbered)), || all.cloned().map(numbered).collect());
        }
    }

    /// Begins to make them durable. Call it at each tick, and no more often, as the cut log's syncs may wait behind it.
    pub(crate) fn sync(&mut self, io: &mut dyn Io) {
        self.files.sync(io);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwater_protocol::{Ancestry, ClusterId, EntryId, History, Position};
    use cutwater_runtime::{NodeId, simulated::SimulatedDisk};
    use cutwater_topology::{Publisher, SourceId};

    use super::*;

    #[test]
    fn the_write_of_a_quiet_source_outlasts_any_number_of_anothers() {
        let (disk, ancestry) =
            (SimulatedDisk::new(0), Arc::new(Ancestry::new(ClusterId(1), NodeId(0), &History::default())));
        let write = |source, index| ConfirmedWrite {
            log: Publisher::Source(SourceId(source)),
            entry: EntryId { term: 1, index },
            position: Position(index),
            ancestry: ancestry.clone(),
        };
        let (mut noted, _) = NotedWrites::recover(&disk);
        for index in 1..=20_000 {
            noted.note(&disk, vec![write(1, index)], [write(0, 1), write(1, index)].iter());
        }
        let (_, kept) = NotedWrites::recover(&disk);
        assert!(kept.len() < 10_000 && kept.contains(&write(0, 1)) && kept.contains(&write(1, 20_000)));
    }
}
