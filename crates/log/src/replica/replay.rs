//! Makes a log's state at an earlier cut, from the last snapshot or checkpoint before that and the entries since.

use std::io;

use cutwater_topology::Publisher;

use crate::{
    heap::Heap,
    machine::{Head, State},
    storage::{Block, Checkpoint, Image, LogFiles, LogStore, Snapshot, read_entries},
};

/// It can be run on any thread, whatever becomes of the log. The rows that no checkpoint has go to a [scratch heap](Heap::scratch),
/// which keeps in memory what the disk does not take. So a backup needs no room there.
pub(super) struct Replay {
    pub(super) head: Head,
    snapshot: Option<Snapshot>,
    log: Publisher,
    files: LogFiles,
    blocks: Vec<Block>,
}

impl Replay {
    /// The head must be committed, and not before the store's snapshot. If it lies within a batch, the state has all of that.
    pub(super) fn new(store: &mut LogStore, log: Publisher, head: Head) -> io::Result<Replay> {
        let checkpoint = store.checkpoints().iter().rfind(|checkpoint| checkpoint.head <= head);
        let start = checkpoint.map_or(store.base(), |checkpoint| checkpoint.head.end);
        let snapshot = checkpoint.map(Checkpoint::open).transpose()?.or_else(|| store.snapshot().cloned());
        Ok(Replay {
            head,
            snapshot,
            log,
            files: store.files.clone(),
            blocks: store.blocks_between(start.index, head.end.index)?,
        })
    }

    /// The size of its entries.
    pub(super) fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.header.plain_size).sum()
    }

    pub(super) fn run(&self) -> io::Result<Image> {
        let heap = Heap::scratch(self.files.clone());
        let mut state = match &self.snapshot {
            Some(snapshot) => snapshot.read(Some(heap))?.state,
            None => State::new(self.log).with_heap(heap),
        };
        for block in &self.blocks {
            let range = read_entries(&self.files, block)?.between(state.head.end.index, self.head.end.index);
            state.replay(&range, |_, _| {})?;
        }
        assert!(state.head.end == self.head.end && state.head >= self.head, "a replay ends where the cut says");
        assert!(state.is_stable(), "no cut ends in a slice, or in a source that is held");
        Ok(state.into_image())
    }
}
