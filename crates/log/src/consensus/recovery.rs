//! The recovery protocol: how a replica rejoins when its disk may be empty, old or corrupt.
//!
//! Raft assumes that a disk never goes back (dissertation §3.8), and a replica cannot tell an old disk from a plain
//! restart. So after any start it takes no part until both others have sent it their term and their last entry.
//! (One with a slow disk leaves out what is neither durable nor committed.)
//! Whatever it had promised, one of them knows. The more up to date of their logs is its *target*. Five guards make
//! that safe:
//!
//! 1. No message from before a peer's restart is delivered after one from since: see [`Peers`](super::Peers).
//! 2. A leader resets a follower's match index whenever it has a new link to it.
//! 3. The replica enters the others' highest term as if it had already voted in it.
//! 4. Until its log has reached the target it does not campaign, and votes only for a log that has.
//! 5. While it does not campaign, its leader's lease still runs out, so that it can vote for a successor.
//!
//! This follows the recovery protocol of Viewstamped Replication (Liskov and Cowling, "Viewstamped Replication
//! Revisited", 2012, §4.3). There a replica has no disk, matches answers to its request by a nonce, and takes its whole
//! state from the primary. Here the link takes the nonce's place, the disk's valid prefix is kept, no leader need be
//! among those who answer, and the missing entries come by ordinary replication. Michael et al. ("Recovering Shared
//! Objects Without Stable Storage", 2017) show that such a protocol is unsafe if what a replica said before it lost its
//! state still counts towards a quorum. Guards 1 and 2 are for that case.
//!
//! That is safe while one disk of three has gone back. The [roll call](super::roll_call) is for more. A server whose
//! [note](super::note) shows that its disk has not gone back needs neither.

use std::collections::BTreeMap;

use cutwater_protocol::EntryId;
use raft::prelude::{Message, MessageType};

/// A replica that has yet to catch up.
#[derive(Default)]
pub(super) struct Recovery {
    /// The last entry of each peer's log.
    answers: BTreeMap<u64, EntryId>,
}

impl Recovery {
    /// Takes a peer's answer, and returns whether it is that peer's first.
    pub(super) fn on_answer(&mut self, peer: u64, end: EntryId) -> bool {
        // Any answer since this start will do. The least does not keep moving under load, nor name entries that the
        // peer has since lost before their fsync.
        let first = !self.answers.contains_key(&peer);
        self.answers.entry(peer).and_modify(|least| *least = end.min(*least)).or_insert(end);
        first
    }

    pub(super) fn forget_answer(&mut self, peer: u64) {
        self.answers.remove(&peer);
    }

    /// The log to catch up with, once that is known.
    pub(super) fn target(&self) -> Option<EntryId> {
        self.answers.values().max().copied().filter(|_| self.answers.len() == 2)
    }

    /// Whether only this peer has a log that reaches the target, given this replica's own last entry.
    pub(super) fn depends_on(&self, peer: u64, own: EntryId) -> bool {
        let others = self.answers.iter().filter(|&(&other, _)| other != peer).map(|(_, &end)| end);
        self.target().is_some_and(|target| others.chain([own]).all(|end| end < target))
    }

    /// Whether Raft may see a message. This is guard 4.
    pub(super) fn admits(&self, message: &Message) -> bool {
        self.target().is_some_and(|target| match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                EntryId { term: message.log_term, index: message.index } >= target
            }
            _ => true,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_target_is_known_only_while_both_others_have_given_an_answer() {
        let (mut recovery, [near, far]) = (Recovery::default(), [1, 2].map(|index| EntryId { term: 1, index }));
        recovery.on_answer(1, near);
        assert_eq!(recovery.target(), None);
        recovery.on_answer(2, far);
        assert_eq!(recovery.target(), Some(far));
        recovery.forget_answer(1);
        assert_eq!(recovery.target(), None);
    }
}
