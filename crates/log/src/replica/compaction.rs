//! Log compaction (Raft §7): moves a log's snapshot up to the floor, on another thread.
//!
//! Raft takes a snapshot of the current state. That is far ahead of the floor, so the new snapshot is the old one with
//! the entries since replayed. A snapshot of the current rows would be cheaper, but replacing three replicas in turn
//! would then lose the history.

use std::io;

use cutwater_runtime::{Io, Job};
use cutwater_topology::Publisher;

use crate::{
    machine::{Effects, Head, State},
    storage::{Block, LogStore, Snapshot, read_entries},
};

/// A snapshot is written anew only to save more than this part of its size.
const COMPACTION_RATIO: u64 = 8;

pub(super) struct Compaction {
    head: Head,
    snapshot: Snapshot,
    job: Job<io::Result<()>>,
}

impl Compaction {
    /// Starts on the snapshot at a committed head, if that is worth it.
    /// Small entries can drop much, so it is also worth it if the `live` state takes far less than the last snapshot.
    pub(super) fn start(
        io: &mut dyn Io,
        store: &mut LogStore,
        log: Publisher,
        head: Head,
        live: u64,
        format: u32,
    ) -> io::Result<Option<Self>> {
        let replay = Replay::new(store, log, head)?;
        let saved: u64 = replay.blocks.iter().map(|block| block.size() as u64).sum();
        let size = replay.snapshot.as_ref().map_or(0, Snapshot::plain_size);
        if (saved + size.saturating_sub(live)) * COMPACTION_RATIO < size {
            return Ok(None);
        }
        let snapshot = Snapshot::create(&store.files, head.end.index, io.random())?;
        let new = snapshot.clone();
        let job = Job::start(io, move || {
            let state = replay.run()?;
            new.write_if_room(format, &state)
        });
        Ok(Some(Compaction { head, snapshot, job }))
    }

    /// Whether the snapshot is durable, or why it will not be. It says so once.
    pub(super) fn finished(&mut self) -> Option<io::Result<()>> {
        self.job.finished()
    }

    /// Removes what has been written of the snapshot.
    pub(super) fn give_up(self) -> io::Result<()> {
        self.snapshot.remove()
    }

    /// Starts the log at the new snapshot and returns its head, unless a later one has come from the leader meanwhile.
    pub(super) fn install(self, io: &mut dyn Io, store: &mut LogStore) -> io::Result<Option<Head>> {
        if store.base() >= self.head.end {
            return self.snapshot.remove().map(|()| None);
        }
        // A file that is removed is freed when it is last closed, which takes as long as it is large.
        let old = (store.snapshot().cloned(), store.blocks_through(self.head.end.index)?);
        store.rebase(self.snapshot, self.head.end)?;
        io.spawn(Box::new(move || drop(old)));
        Ok(Some(self.head))
    }
}

/// What it takes to make a log's state at the end of a cut. It can be run on any thread, whatever becomes of the log.
pub(super) struct Replay {
    pub(super) head: Head,
    snapshot: Option<Snapshot>,
    log: Publisher,
    blocks: Vec<Block>,
}

impl Replay {
    /// The head must be committed, and not before the store's snapshot.
    pub(super) fn new(store: &mut LogStore, log: Publisher, head: Head) -> io::Result<Replay> {
        Ok(Replay { head, snapshot: store.snapshot().cloned(), log, blocks: store.blocks_through(head.end.index)? })
    }

    pub(super) fn run(&self) -> io::Result<State> {
        let mut state =
            self.snapshot.as_ref().map_or_else(|| Ok(State::new(self.log)), |snapshot| snapshot.read(State::decode))?;
        for block in &self.blocks {
            let mut effects = Effects::default();
            for (end, data) in read_entries(block)?.between(state.head.end.index, self.head.end.index).iter() {
                state.apply(end, data, &mut effects);
            }
        }
        assert_eq!(state.head, self.head, "a replay ends where the cut says");
        assert!(state.is_stable(), "no cut ends in a slice, or in a source that is held");
        Ok(state)
    }
}
