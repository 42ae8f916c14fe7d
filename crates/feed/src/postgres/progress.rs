//! How far the stream has come, and whether it is of the history that the source holds.
//!
//! A Postgres that is put back from a copy has the same LSNs again, for other transactions. So the stream begins at a place
//! that the two histories are known to share: the checkpoint's last transaction, which must come again, or an LSN after
//! it that this feed has confirmed to the slot. From there to the checkpoint, no other transaction may come.
//!
//! Until all that has been seen, nothing is committed, and nothing new is confirmed.

use std::ops::RangeInclusive;

use super::{
    checkpoint::{Checkpoint, Commit},
    connection::Lsn,
};

/// The stream does not continue what the source holds. Only a snapshot mends that.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the log of Postgres is not the one that the source was fed from, as after a restore of the database")]
pub(super) struct Diverged;

pub(super) struct Progress {
    /// That of the sink's latest commit, with the transaction that is open in the sink.
    checkpoint: Checkpoint,
    /// The checkpoint's last transaction, while that has yet to come again.
    awaited: Option<Commit>,
    /// Every transaction that begins its commit before this has been received.
    received: Lsn,
    /// What the slot had confirmed at first.
    confirmed: Lsn,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    BetweenTransactions,
    /// Within the awaited transaction, which the source has already.
    Repeating,
    Applying,
}

impl Progress {
    /// `None` if a slot that can be read from these LSNs cannot show that it continues the checkpoint.
    pub(super) fn resume(checkpoint: Checkpoint, slot: RangeInclusive<Lsn>) -> Option<Progress> {
        let confirmed = *slot.start();
        if !slot.contains(&checkpoint.lsn) || checkpoint.partial.is_some_and(|it| !slot.contains(&it.lsn)) {
            return None;
        }
        let is_own = confirmed == checkpoint.lsn || checkpoint.earlier.contains(&confirmed);
        let awaited = if is_own { None } else { Some(checkpoint.last.filter(|last| confirmed <= last.lsn)?) };
        let received = awaited.map_or(confirmed, |last| last.lsn);
        Some(Progress { checkpoint, awaited, received, confirmed, phase: Phase::BetweenTransactions })
    }

    pub(super) fn after_snapshot(checkpoint: Checkpoint) -> Progress {
        let lsn = checkpoint.lsn;
        Progress::resume(checkpoint, lsn..=lsn).expect("a new slot is at its snapshot")
    }

    pub(super) fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Where the stream goes on.
    pub(super) fn received(&self) -> Lsn {
        self.received
    }

    /// Whether the changes that come now are new to the source.
    pub(super) fn is_applying(&self) -> bool {
        self.phase == Phase::Applying
    }

    /// What the slot may be told, given the LSN of the durable checkpoint.
    pub(super) fn confirmable(&self, durable: Lsn) -> Lsn {
        if self.received >= durable { durable } else { self.confirmed }
    }

    pub(super) fn begin(&mut self, commit: Commit) -> Result<(), Diverged> {
        self.phase = match (self.awaited.take(), self.checkpoint.partial) {
            (Some(awaited), _) if awaited == commit => Phase::Repeating,
            (None, partial) if commit.lsn >= self.checkpoint.lsn && partial.is_none_or(|it| it == commit) => {
                self.checkpoint.partial = Some(commit);
                Phase::Applying
            }
            _ => return Err(Diverged),
        };
        Ok(())
    }

    /// Ends a transaction, and says whether that has moved the checkpoint.
    pub(super) fn commit(&mut self, end: Lsn) -> bool {
        let is_new = self.is_applying();
        if is_new {
            self.checkpoint.complete(end);
        }
        (self.received, self.phase) = (end, Phase::BetweenTransactions);
        is_new
    }

    /// Postgres says that it has sent all before this LSN.
    pub(super) fn keep_alive(&mut self, lsn: Lsn) -> Result<(), Diverged> {
        if self.phase != Phase::BetweenTransactions {
            return Ok(());
        }
        self.received = self.received.max(lsn);
        let is_missed = self.awaited.or(self.checkpoint.partial).is_some_and(|commit| commit.lsn < lsn);
        if is_missed { Err(Diverged) } else { Ok(()) }
    }

    /// Moves the checkpoint up to what was received, and says whether it did. A commit would show a partial transaction.
    pub(super) fn advance_idle(&mut self) -> bool {
        let can_move = self.received > self.checkpoint.lsn && self.checkpoint.partial.is_none();
        if can_move {
            self.checkpoint.advance(self.received);
        }
        can_move
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its last transaction committed from 0x20 to 0x30, and the tables have been idle since.
    const CHECKPOINT: &str = "0/50 0000abcd catalog=f last=0/20:7:1000 earlier=0/30 earlier=0/40";

    fn resume(checkpoint: &str, confirmed: u64) -> Option<Progress> {
        Progress::resume(Checkpoint::parse(checkpoint).unwrap(), Lsn(confirmed)..=Lsn(0x100))
    }

    fn commit(lsn: u64, time: i64) -> Commit {
        Commit { lsn: Lsn(lsn), xid: 7, time }
    }

    #[test]
    fn a_stream_begins_only_at_a_place_that_is_known_to_be_shared() {
        let start = |confirmed| resume(CHECKPOINT, confirmed).map(|progress| progress.received().0);
        let starts = [Some(0x20), Some(0x20), Some(0x30), None, Some(0x40), Some(0x50), None];
        assert_eq!([0x10, 0x20, 0x30, 0x38, 0x40, 0x50, 0x58].map(start), starts);
    }

    #[test]
    fn the_last_transaction_must_come_again_and_no_other_before_the_checkpoint() {
        assert_eq!(resume(CHECKPOINT, 0x10).unwrap().begin(commit(0x20, 1001)), Err(Diverged));
        assert_eq!(resume(CHECKPOINT, 0x10).unwrap().keep_alive(Lsn(0x28)), Err(Diverged));
        assert_eq!(resume(CHECKPOINT, 0x30).unwrap().begin(commit(0x48, 1001)), Err(Diverged));

        let mut progress = resume(CHECKPOINT, 0x10).unwrap();
        progress.begin(commit(0x20, 1000)).unwrap();
        assert!(!progress.commit(Lsn(0x30)) && !progress.advance_idle());
        assert_eq!(progress.confirmable(Lsn(0x50)), Lsn(0x10));
        assert_eq!(progress.checkpoint().to_string(), CHECKPOINT);
        progress.begin(commit(0x50, 1002)).unwrap();
        assert!(progress.commit(Lsn(0x60)));
        assert_eq!(progress.checkpoint().to_string(), "0/60 0000abcd catalog=f last=0/50:7:1002");
    }

    #[test]
    fn only_its_own_transaction_ends_a_hold() {
        let held = || resume(&format!("{CHECKPOINT} partial=0/70:7:1002"), 0x50).unwrap();
        assert_eq!(held().begin(commit(0x60, 1002)), Err(Diverged));
        assert_eq!(held().keep_alive(Lsn(0x78)), Err(Diverged));

        let mut progress = held();
        progress.keep_alive(Lsn(0x70)).unwrap();
        assert!(!progress.advance_idle());
        progress.begin(commit(0x70, 1002)).unwrap();
        assert!(progress.commit(Lsn(0x80)));
    }
}
