//! What a replica does when its leader's log is of another history than its own.
//!
//! Raft never undoes a committed entry, but an operator can: by trusting a disk, or by putting folders back from copies. Each history
//! may then have acknowledged writes that the other lacks, and the one with the later terms wins every election. That is right only
//! if most replicas have it. So there are two rules:
//!
//! 1. A replica that has just started gives up its history only once both others have the leader's. Two that share theirs
//!    therefore outvote the third: the log commits nothing, and they ask the operator.
//! 2. A log that is given up is set aside, and never deleted.
//!
//! A snapshot does not show whether it follows from the log that it replaces. That log is set aside too if only the leader had the
//! snapshot, or if the terms have leapt, as they do at every restore and for every trusted disk.

use cutwater_protocol::EntryId;
use cutwater_runtime::Fatal;
use raft::prelude::{Message, MessageType};

use super::Group;
use crate::consensus::{Members, recovery::generation, transfer::offered_index};

/// Raft may overwrite an entry that two replicas have, with one of a rival leader (§5.4.2). No rival's term is later by so many.
const RIVAL_TERMS: u64 = 10;
/// More than the elections that a replica misses while it is away, and fewer than a cold start adds for ten seconds since the last.
const LEAP_TERMS: u64 = 100;
/// A leader repeats its append at each heartbeat. The operator is told each time that so many have been refused.
const REFUSALS_BETWEEN_COMPLAINTS: u32 = 50;

impl Group {
    /// Whether Raft may see an append or a snapshot of the current leader. It fails if the log is to be set aside first.
    pub(super) fn follows_history(&mut self, message: &Message) -> Result<bool, Fatal> {
        let third = Members::third(self.raft.id, message.from);
        let latest = self.recovery.as_ref().and_then(|recovery| recovery.latest_end(third));
        if !self.is_contradicted(message, latest) {
            return Ok(true);
        }
        if latest.is_none_or(|end| end.term >= message.term) {
            self.store().files.write_tombstone()?;
            return Err(Fatal::DiskSuperseded(self.store().files.log.clone()));
        }
        self.refusals += 1;
        if self.refusals.is_multiple_of(REFUSALS_BETWEEN_COMPLAINTS) {
            let (log, tombstone) = (&self.store().files.log, self.store().files.tombstone());
            tracing::error!(
                "two replicas of {log} have another history than the third, as when a restore is undone on only two hosts. It \
                 takes no writes, and nothing has been deleted. To keep this history, stop the third server, and put its folder \
                 back too or make an empty file {tombstone} in it. To keep the third's, make that file in this folder, and \
                 restart this server"
            );
        }
        Ok(false)
    }

    /// Whether the leader lacks an entry that is committed here, or that the third replica has too, whose log ends at `third`.
    fn is_contradicted(&self, message: &Message, third: Option<EntryId>) -> bool {
        let (log, committed) = (&self.raft.raft_log, self.committed());
        let (anchor, after) = match offered(message) {
            Some(end) => (end, end.index - u64::from(!log.match_term(end.index, end.term))),
            None => (EntryId { term: message.log_term, index: message.index }, message.index),
        };
        let entries = || message.entries.iter().map(|it| EntryId { term: it.term, index: it.index }).chain([anchor]);
        // Terms never fall along a log, so a leader that has a later one up to an entry lacks that entry.
        let is_later_through = |index: u64, margin: u64| {
            let own = log.term(index).ok().filter(|&own| own > 0);
            own.is_some_and(|own| entries().any(|entry| entry.index <= index && entry.term > own + margin))
        };
        let shared = third.filter(|end| end.term == log.last_term()).map(|end| end.index.min(log.last_index()));
        generation(message.term) > generation(log.last_term()) && after < committed
            || is_later_through(committed, 0)
            || shared.is_some_and(|index| is_later_through(index, RIVAL_TERMS))
    }

    /// Whether an offered snapshot has far later terms than this log; or later ones, and the third replica too lacked it when this
    /// one started.
    pub(super) fn may_be_undone_by(&self, offer: &Message) -> bool {
        let (own, third) = (self.store().end(), Members::third(self.raft.id, offer.from));
        let later = offered(offer).filter(|end| own.index > 0 && end.term > own.term);
        later.is_some_and(|end| end.term > own.term + LEAP_TERMS)
            || self.recovery.as_ref().zip(later).is_some_and(|(recovery, end)| recovery.is_beyond_only(third, end))
    }
}

/// The last entry of the snapshot that a message offers, if it does.
fn offered(message: &Message) -> Option<EntryId> {
    let term = message.get_snapshot().get_metadata().term;
    (message.msg_type == MessageType::MsgSnapshot).then(|| EntryId { term, index: offered_index(message) })
}
