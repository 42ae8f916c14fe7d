//! A snapshot on its way from the leader to a replica that is too far behind for entries: Raft's InstallSnapshot (§7).
//!
//! Unlike there, the leader's message only names the snapshot. The follower holds that message back, fetches the file
//! one chunk at a time, makes it durable and decodes it on another thread, and only then lets Raft see the message.

use std::io;

use cutwater_runtime::{Io, Job};
use raft::prelude::Message;

use super::PeerMessage;
use crate::{
    heap::Heap,
    machine::State,
    storage::{LogFiles, Snapshot, SnapshotChunk},
};

/// Makes a whole snapshot durable, and decodes it.
pub(super) type Loading = Job<io::Result<State>>;

pub(super) struct Transfer {
    /// The leader's latest offer of this snapshot.
    pub(super) offer: Message,
    pub(super) snapshot: Snapshot,
    files: LogFiles,
    /// The number of the next chunk, unless all have come.
    next: Option<u64>,
    pub(super) loading: Option<Loading>,
}

impl Transfer {
    pub(super) fn start(io: &mut dyn Io, files: &LogFiles, offer: Message) -> io::Result<Self> {
        let snapshot = Snapshot::create(files, offered_index(&offer), io.random())?;
        Ok(Transfer { offer, snapshot, files: files.clone(), next: Some(0), loading: None })
    }

    /// Whether an offer is of the same file.
    pub(super) fn matches(&self, offer: &Message) -> bool {
        (offer.from, offered_index(offer)) == (self.offer.from, offered_index(&self.offer))
    }

    /// The request for the next chunk, unless all have come.
    pub(super) fn request(&self) -> Option<PeerMessage> {
        self.next.map(|chunk| PeerMessage::FetchSnapshotChunk { index: offered_index(&self.offer), chunk })
    }

    /// Takes a chunk if it is the next, and returns whether it was.
    pub(super) fn receive(
        &mut self,
        io: &mut dyn Io,
        from: u64,
        index: u64,
        chunk: &SnapshotChunk,
    ) -> io::Result<bool> {
        let next = (self.offer.from, offered_index(&self.offer), self.next);
        if (from, index, Some(chunk.number)) != next {
            return Ok(false);
        }
        self.snapshot.append(&chunk.bytes)?;
        self.next = chunk.next;
        if self.next.is_none() {
            let (snapshot, heap) = (self.snapshot.clone(), Heap::new(self.files.clone(), io.random()));
            self.loading = Some(Job::start(io, move || snapshot.sync().and_then(|()| Ok(snapshot.load(heap)?.state))));
        }
        Ok(true)
    }

    /// The snapshot's state, once, when the file is whole and durable.
    pub(super) fn finished(&mut self) -> io::Result<Option<State>> {
        self.loading.as_mut().and_then(Job::finished).transpose()
    }
}

pub(super) fn offered_index(offer: &Message) -> u64 {
    offer.get_snapshot().get_metadata().index
}
