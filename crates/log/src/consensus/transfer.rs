//! A snapshot on its way from the leader to a replica that is too far behind for entries: Raft's InstallSnapshot (§7).
//!
//! Unlike there, the leader's message only names the snapshot. The follower holds that message back, fetches the file
//! one chunk at a time, makes it durable and decodes it on another thread, and only then lets Raft see the message.

use std::io;

use cutwater_runtime::{Io, Job};
use raft::prelude::Message;

use super::PeerMessage;
use crate::{
    machine::State,
    storage::{LogFiles, Snapshot, SnapshotChunk},
};

/// Makes a whole snapshot durable, and decodes it.
pub(super) type Loading = Job<io::Result<State>>;

pub(super) struct Transfer {
    /// The leader's latest offer of this snapshot.
    pub(super) offer: Message,
    pub(super) snapshot: Snapshot,
    pub(super) loading: Option<Loading>,
}

impl Transfer {
    pub(super) fn start(io: &mut dyn Io, files: &LogFiles, offer: Message) -> io::Result<Self> {
        let snapshot = Snapshot::create(files, offered_index(&offer), io.random())?;
        Ok(Transfer { offer, snapshot, loading: None })
    }

    /// Whether an offer is of the same file.
    pub(super) fn matches(&self, offer: &Message) -> bool {
        (offer.from, offered_index(offer)) == (self.offer.from, offered_index(&self.offer))
    }

    /// The request for the next chunk, unless all have come.
    pub(super) fn request(&self) -> Option<PeerMessage> {
        self.loading.is_none().then(|| PeerMessage::FetchSnapshotChunk {
            index: offered_index(&self.offer),
            chunk: self.snapshot.chunks(),
        })
    }

    /// Takes a chunk if it is the next, and returns whether it was.
    pub(super) fn receive(
        &mut self,
        io: &mut dyn Io,
        from: u64,
        index: u64,
        chunk: &SnapshotChunk,
    ) -> io::Result<bool> {
        let next = (self.offer.from, offered_index(&self.offer), self.snapshot.chunks());
        if (from, index, chunk.number) != next {
            return Ok(false);
        }
        self.snapshot.append(chunk)?;
        if chunk.is_last {
            let snapshot = self.snapshot.clone();
            self.loading = Some(Job::start(io, move || snapshot.sync().and_then(|()| snapshot.read(State::decode))));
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
