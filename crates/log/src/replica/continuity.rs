//! Whether a replica's log and the cut log are of one history. [`crate::restore_check`] says why that must be asked.

use std::io;

use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{Cut, EntryId, Epoch, log::Tip};
use cutwater_stream::Outlet;
use cutwater_topology::Publisher;

use super::{BACKLOG_ENTRIES, CutBoundaries, Replica, boundaries::CutBoundary};
use crate::{
    consensus::{first_term, generation},
    machine::{CutEntry, Head, StateMachine, decode_entry},
};

/// For how long a leader waits for a verdict before it confirms its head without. None comes while the cut log's leader has yet
/// to take a cut, and its first may wait for that confirmation.
const VERDICT_TICKS: u32 = 20;
/// By so many ticks after a leader has confirmed its head, an epoch that rests on that has begun and been heard of.
const CONFIRMATION_TICKS: u32 = 20;

/// Keeps a leader from both confirming its head for an epoch and beginning a generation, which would call for another.
#[derive(Default)]
pub(super) struct Confirmation {
    /// For how long it has led, and waited for a verdict that may begin a generation.
    ticks_in_doubt: u32,
    /// For how long its last confirmation may yet begin an epoch.
    ticks_left: u32,
}

/// A log takes writes only while its leader is `Verified` or `Presumed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Continuity {
    /// It has yet to be compared with the cut log since it started.
    Unverified,
    /// It has what its server's own replica of the cut log names. That spares its writers the wait for an election and a cut there.
    Presumed,
    Verified,
    /// A cut names an entry that it lacks, though it leads. It may just have been deposed.
    LacksEntries,
    /// It has known cuts of this epoch, or of a later one, that the cut log no longer has. It publishes no more of that epoch.
    CutsUndone(Epoch),
}

/// What a replica is judged by, once its server has followed the cuts up to the `tip`.
pub(crate) struct Evidence<'a> {
    pub(crate) tip: &'a Tip,
    /// The index of its snapshot, from before the tip was asked for.
    pub(crate) base: u64,
    /// The floor at the tip or later, if that has been asked for.
    pub(crate) floor: Option<Cut>,
    /// Whether the registry has the catalog that the server started by. Until it has, a source may be one that a restore has undone.
    pub(crate) has_catalog: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Verified,
    /// It has yet to catch up, or to be elected, or an epoch is about to begin.
    Undecided,
    NeedsFloor,
    /// It leads in an earlier term than this, which a cut names. Whether it was deposed or has gone back shows in the next election.
    Outdated {
        term: u64,
    },
    /// It has gone back.
    Restored,
    /// The cut log has.
    CutsUndone,
}

impl Replica {
    pub(crate) fn is_verified(&self) -> bool {
        self.continuity == Continuity::Verified
    }

    /// Whether it is known to have all that the cuts name.
    pub(crate) fn is_continuous(&self) -> bool {
        matches!(self.continuity, Continuity::Verified | Continuity::Presumed)
    }

    pub(super) fn takes_writes(&self) -> bool {
        self.is_continuous()
    }

    pub(crate) fn is_unverified(&self) -> bool {
        self.continuity == Continuity::Unverified
    }

    /// If this is the cut log and has recovered: heads, by slot, among which are those of every cut from before its start.
    pub(crate) fn heads_named(&self) -> io::Result<Option<Vec<(usize, Head)>>> {
        let Some(StateMachine::Cuts(cuts)) = self.machine() else { return Ok(None) };
        let (store, applied) = (self.group.store(), self.head().end.index);
        if self.group.is_recovering() || store.end().index - applied > BACKLOG_ENTRIES {
            return Ok(None);
        }
        // An entry names only what is committed, even if it never is itself.
        let later = store.read(applied, store.end().index, usize::MAX)?;
        let later = later.iter().filter(|(_, data)| !data.is_empty());
        let later = later.flat_map(|(_, data)| decode_entry::<CutEntry>(data).heads);
        Ok(Some(cuts.heads.iter().copied().enumerate().chain(later).collect()))
    }

    /// Takes the [`Replica::heads_named`] by the cut log at its own server.
    pub(crate) fn compare_with(&mut self, named: &[(usize, Head)]) -> io::Result<()> {
        let own = named.iter().filter(|(at, _)| *at == slot(self.log)).map(|&(_, head)| head);
        let furthest = own.max().unwrap_or_default();
        if self.is_unverified() && !self.group.is_recovering() && !self.lacks(furthest)? {
            self.group.commit_if_present(furthest.end);
            if self.head().end.index >= furthest.end.index {
                self.continuity = Continuity::Presumed;
            }
        }
        Ok(())
    }

    pub(crate) fn awaits_verdict(&self) -> bool {
        !self.is_verified() && !self.group.is_recovering()
    }

    /// Another replica is verified, and has been running since before this one caught up with it. So the log has not gone back.
    pub(crate) fn on_vouched_for(&mut self) {
        if matches!(self.continuity, Continuity::Unverified | Continuity::Presumed) && !self.group.is_recovering() {
            self.continuity = Continuity::Verified;
        }
    }

    /// The cut log has gone back to a cut of this epoch.
    pub(crate) fn on_cuts_undone(&mut self, epoch: Epoch) {
        if self.log != Publisher::Cuts {
            self.continuity = Continuity::CutsUndone(epoch);
        }
    }

    /// The epoch of which its stream has cuts that were undone, until it discards that.
    pub(crate) fn undone_epoch(&self, outlet: &Outlet) -> Option<Epoch> {
        let boundaries = self.boundaries.as_ref().filter(|_| self.log != Publisher::Cuts)?;
        outlet.is_undone(self.log, boundaries.epoch, &boundaries.lineage).then_some(boundaries.epoch)
    }

    /// An epoch has this log in a generation that no cut shows. Cuts take no head of an earlier one, so a leader moves on to it.
    pub(crate) fn on_generation(&mut self, epoch: Epoch, recorded: u64) {
        self.recorded_generation = Some((epoch, recorded));
        if self.group.leads().is_some_and(|term| generation(term) < recorded) {
            self.group.enter_term(first_term(recorded));
        }
    }

    /// A cut may name an entry that the cut log's leader had heard of before a restore, and had yet to put in one.
    pub(crate) fn check_latest_cut(&mut self) -> io::Result<()> {
        if self.log != Publisher::Cuts
            && self.group.leads().is_some()
            && matches!(self.continuity, Continuity::Unverified | Continuity::Presumed | Continuity::Verified)
            && let Some(boundaries) = &self.boundaries
            && let Some(latest) = boundaries.head_at(boundaries.upper)?
            && self.lacks(latest)?
        {
            self.continuity = Continuity::LacksEntries;
        }
        Ok(())
    }

    /// Whether it tells the cut log that an epoch may begin at its head.
    pub(crate) fn confirms_head(&self) -> bool {
        self.is_established() && !(1..=VERDICT_TICKS).contains(&self.confirmation.ticks_in_doubt)
    }

    /// Call it at each tick, ahead of the gossip.
    pub(crate) fn tick_confirmation(&mut self) -> io::Result<()> {
        let is_in_doubt = self.is_established()
            && matches!(self.continuity, Continuity::Unverified | Continuity::LacksEntries)
            && !self.has_unrecorded_generation()?;
        let ticks = self.confirmation.ticks_in_doubt;
        self.confirmation.ticks_in_doubt = if is_in_doubt { ticks.saturating_add(1) } else { 0 };
        let left = self.confirmation.ticks_left.saturating_sub(1);
        self.confirmation.ticks_left = if self.confirms_head() { CONFIRMATION_TICKS } else { left };
        Ok(())
    }

    /// Whether it is known to be in a generation that is about to begin an epoch.
    fn has_unrecorded_generation(&self) -> io::Result<bool> {
        let Some(boundaries) = &self.boundaries else { return Ok(false) };
        Ok(boundaries.head_at(boundaries.upper)?.is_some_and(|named| self.is_beyond(boundaries.epoch, named)))
    }

    /// Whether its generation is later than that in which an epoch has it, by a head that a cut names.
    fn is_beyond(&self, epoch: Epoch, named: Head) -> bool {
        let recorded = self.recorded_generation.filter(|&(of, _)| of == epoch).map_or(0, |(_, it)| it);
        generation(self.group.term()) > generation(named.end.term).max(recorded)
    }

    /// Comes to a verdict, and acts on it.
    pub(crate) fn judge(&mut self, evidence: Evidence<'_>) -> io::Result<Verdict> {
        let epoch = evidence.tip.epoch;
        let verdict = self.verdict(evidence)?;
        match verdict {
            Verdict::Verified => self.continuity = Continuity::Verified,
            Verdict::Outdated { term } => self.group.enter_term(term),
            Verdict::CutsUndone => self.continuity = Continuity::CutsUndone(epoch),
            Verdict::Restored if self.confirmation.ticks_left > 0 && self.continuity == Continuity::LacksEntries => {
                self.confirmation.ticks_in_doubt = 1;
            }
            Verdict::Restored => {
                self.warn_of_restore();
                self.group.begin_generation();
            }
            Verdict::Undecided | Verdict::NeedsFloor => {}
        }
        Ok(verdict)
    }

    pub(crate) fn warn_of_restore(&self) {
        let log = &self.group.store().files.log;
        tracing::warn!("{log} or the cut log was put back from a copy without the other; a new epoch begins");
    }

    fn verdict(&self, Evidence { tip, base, floor, has_catalog }: Evidence<'_>) -> io::Result<Verdict> {
        let Some(boundaries) = self.boundaries.as_ref().filter(|it| it.epoch == tip.epoch) else {
            return Ok(Verdict::Undecided);
        };
        let (term, leads) = (self.group.term(), self.group.leads().is_some());
        // A leader has all that is committed. A follower may always be a cut behind, and needs only those up to the tip.
        let through = if leads { boundaries.upper } else { tip.cut.max(boundaries.floor.cut) };
        let Some(named) = boundaries.head_at(through)? else { return Ok(Verdict::Undecided) };
        let lacking = if self.lacks(named)? { Some(named) } else { self.first_lacking(boundaries, through)? };
        let at_floor = floor.map(|floor| boundaries.head_at(floor)).transpose()?;
        // A generation that the cut log has yet to record is about to begin an epoch.
        let unless_beyond =
            |named, verdict| if self.is_beyond(tip.epoch, named) { Verdict::Undecided } else { verdict };
        let undone = unless_beyond(named, Verdict::CutsUndone);
        Ok(match lacking {
            Some(Head { end, .. }) if leads && end.term > term => Verdict::Outdated { term: end.term },
            // Until it has committed in its own term, a successor may have committed an entry of an earlier one (Raft §5.4.2).
            Some(head) if leads && self.group.has_committed_in_its_term() => unless_beyond(head, Verdict::Restored),
            Some(_) => Verdict::Undecided,
            None if matches!(self.continuity, Continuity::CutsUndone(epoch) if epoch >= tip.epoch) => undone,
            None if boundaries.floor.head.end.index < base => match at_floor {
                None => Verdict::NeedsFloor,
                Some(Some(head)) if head.end.index < base => undone,
                Some(_) => Verdict::Undecided,
            },
            None if !has_catalog && self.log != Publisher::Registry => Verdict::Undecided,
            // Only then has the position been compared too.
            None if self.head().end.index >= named.end.index => Verdict::Verified,
            None => Verdict::Undecided,
        })
    }

    /// The first entry that a cut from the floor on names, and that its log lacks. Its stream could never pass that cut.
    fn first_lacking(&self, boundaries: &CutBoundaries, through: Cut) -> io::Result<Option<Head>> {
        for boundary in [Ok(boundaries.floor)].into_iter().chain(boundaries.after(boundaries.floor.cut)?) {
            let CutBoundary { cut, head } = boundary?;
            if cut <= through && self.lacks_id(head.end) {
                return Ok(Some(head));
            }
        }
        Ok(None)
    }

    /// Whether its log lacks an entry that a cut names. Terms are used again after a restore, so the position must agree too.
    fn lacks(&self, Head { end, position, .. }: Head) -> io::Result<bool> {
        Ok(self.lacks_id(end) || self.positions.position_after(end.index)?.is_some_and(|own| own != position))
    }

    fn lacks_id(&self, entry: EntryId) -> bool {
        let store = self.group.store();
        if entry.index < store.base().index { entry.term > store.base().term } else { !store.contains(entry) }
    }
}
