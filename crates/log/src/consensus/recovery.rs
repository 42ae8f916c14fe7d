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
//! An operator may tell a replica to make do with one answer, as with an unclean leader election in Kafka. Committed
//! entries can then be lost and their indexes used again, so the replica moves on to a new *generation* of terms, which
//! the cut log answers with a new epoch.
//!
//! All three replicas may have gone back together. They would then use terms again for other entries, and Raft could not tell a disk of
//! the history that was undone from theirs. So after a [`ColdStart`] the terms go on from the time of day.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::SystemTime,
};

use cutwater_protocol::EntryId;
use raft::prelude::{Message, MessageType};

/// A generation has two to the power of this many terms.
const GENERATION_BITS: u32 = 40;
/// No log holds elections at this rate, so its terms never catch up with the clock.
const MILLISECONDS_PER_TERM: u128 = 100;
/// For how many ticks a replica that is told to trust its disk still waits for the second answer.
const TRUSTING_TICKS: u32 = 30;

/// How many times a disk had been trusted by force, or a restore of only some logs noticed, when a term began.
pub(crate) fn generation(term: u64) -> u64 {
    term >> GENERATION_BITS
}

/// The first term of the generation after that of this one.
pub(super) fn next_generation(term: u64) -> u64 {
    first_term(generation(term) + 1)
}

/// The term with which a generation begins.
pub(crate) fn first_term(generation: u64) -> u64 {
    generation << GENERATION_BITS
}

/// Notices that all three replicas have restarted, at one that has known no leader since it did.
///
/// An election takes two replicas that have both had the third's answer. The later of those answers has the term that this gives.
#[derive(Default)]
pub(super) struct ColdStart {
    /// The peers that have asked to recover.
    restarted: BTreeSet<u64>,
}

impl ColdStart {
    /// Takes a peer's request. Once both have asked, it gives the least term of this generation that no history from before `now` has.
    pub(super) fn on_request(&mut self, peer: u64, term: u64, now: SystemTime) -> Option<u64> {
        self.restarted.insert(peer);
        let by_clock =
            now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() / MILLISECONDS_PER_TERM;
        // A clock that is far ahead leaves half of the generation.
        let offset = by_clock.min(1 << (GENERATION_BITS - 1)) as u64;
        (self.restarted.len() == 2).then(|| first_term(generation(term)) + offset)
    }
}

/// A replica that has yet to catch up.
pub(super) struct Recovery {
    /// The last entry of each peer's log.
    answers: BTreeMap<u64, EntryId>,
    /// The same, as each has said last.
    latest: BTreeMap<u64, EntryId>,
    /// How many peers must have answered.
    needed: usize,
    /// If the disk is to be trusted and that has not happened yet, the ticks that are left to wait.
    trusting: Option<u32>,
}

impl Recovery {
    pub(super) fn new(trusted: bool) -> Self {
        let (answers, latest) = Default::default();
        Recovery { answers, latest, needed: 2, trusting: trusted.then_some(TRUSTING_TICKS) }
    }

    /// Takes a peer's answer, and returns whether it is that peer's first.
    pub(super) fn on_answer(&mut self, peer: u64, end: EntryId) -> bool {
        // Any answer since this start will do. The least does not keep moving under load, nor name entries that the
        // peer has since lost before their fsync.
        let first = !self.answers.contains_key(&peer);
        self.answers.entry(peer).and_modify(|least| *least = end.min(*least)).or_insert(end);
        self.latest.insert(peer, end);
        first
    }

    pub(super) fn forget_answer(&mut self, peer: u64) {
        self.answers.remove(&peer);
        self.latest.remove(&peer);
    }

    /// Where a peer has last said that its log ends.
    pub(super) fn latest_end(&self, peer: u64) -> Option<EntryId> {
        self.latest.get(&peer).copied()
    }

    /// Whether an entry is within the target, and beyond the log with which this peer has answered.
    pub(super) fn is_beyond_only(&self, peer: u64, entry: EntryId) -> bool {
        self.target() >= Some(entry) && self.answers.get(&peer).is_some_and(|&end| end < entry)
    }

    /// Returns whether the disk is trusted as of this tick, which calls for a new generation.
    pub(super) fn tick(&mut self) -> bool {
        let Some(ticks) = self.trusting.as_mut().filter(|_| !self.answers.is_empty()) else { return false };
        *ticks -= 1;
        if *ticks > 0 {
            return false;
        }
        self.trusting = None;
        self.needed = 1;
        true
    }

    /// The log to catch up with, once that is known.
    pub(super) fn target(&self) -> Option<EntryId> {
        if self.answers.len() < self.needed || self.trusting.is_some() {
            return None;
        }
        self.answers.values().max().copied()
    }

    /// Whether only this peer has a log that reaches the target, given this replica's own last entry.
    pub(super) fn depends_on(&self, peer: u64, own: EntryId) -> bool {
        let others = self.answers.iter().filter(|&(&other, _)| other != peer).map(|(_, &end)| end);
        self.target().is_some_and(|target| others.chain([own]).all(|end| end < target))
    }

    /// Whether the disk is about to be trusted.
    pub(super) fn is_trusting(&self) -> bool {
        self.trusting.is_some()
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
        let (mut recovery, [near, far]) = (Recovery::new(false), [1, 2].map(|index| EntryId { term: 1, index }));
        recovery.on_answer(1, near);
        assert_eq!(recovery.target(), None);
        recovery.on_answer(2, far);
        assert_eq!(recovery.target(), Some(far));
        recovery.forget_answer(1);
        assert_eq!(recovery.target(), None);
    }
}
