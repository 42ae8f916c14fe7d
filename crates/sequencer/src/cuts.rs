//! The cut log: each entry is one cut.
//!
//! An entry records only what its leader had observed. The cut's number, vector and time are computed here, as the maximum
//! with the cut before, since a new leader may have heard older positions or have a slower clock.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_log_client::cut_follower::{CATALOG, CAUSE, HEAD, STALE, TIME};
use cutwater_plan::clock;
use cutwater_protocol::{
    Attempt, BranchId, Cause, Cut, EntryId, Epoch, Gaps, Head, Lineage, StreamGaps,
    log::{
        Reply, Tip,
        archive::{ArchiveChange, ArchiveNote},
    },
    report::{self, Failure},
};
use cutwater_rows::{Effects, Row, Sign, Value};
use cutwater_topology::{Output, ProgramId, SourceId};
use serde::{Deserialize, Serialize};

use crate::Expectations;

/// An entry of the cut log.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CutEntry {
    /// What it is the first of.
    pub begins: Begins,
    /// The leader's clock, in milliseconds since 1970, unless that is given as `clock`.
    pub time: u64,
    /// The slots of some logs, each with an entry of it that is committed.
    pub heads: Vec<(usize, Head)>,
    /// A floor at which the registry has settled.
    pub floor: Cut,
    /// Up to format 11, whether all writes were to be refused. It has no effect, and keeps its place.
    pub lagging: bool,
    /// What is expected of the sources from now on, if that has changed.
    #[serde(default)]
    pub expectations: Option<Expectations>,
    /// Whether it was stored in a format before 10.
    #[serde(skip)]
    pub is_earlier: bool,
    /// Says that it is of format 11 or later, which its encoding does not show. It is set until a cut has said so.
    #[serde(default)]
    pub marks_11: bool,
    /// The same for format 13. The first cut of an epoch says so only of that epoch.
    #[serde(default)]
    pub marks_13: bool,
    /// The leader's [stopwatch](crate::stopwatch). A cluster's first cut has none, nor has any before format 13.
    #[serde(default)]
    pub steady: Option<u64>,
    /// The leader's clock, if the `time` has crept on ahead of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock: Option<u64>,
}

/// What a cut is the first of.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Begins {
    /// It is an ordinary cut.
    #[default]
    Nothing,
    /// An epoch with this nonce. The cut takes its heads as they are.
    Epoch(u64),
    /// A leader's term.
    Branch(BranchId),
    /// A program's being known to have failed. Its gap begins at the earlier cut of that failure.
    Failure(ProgramId, Failure),
    /// A program's being evaluated again. Its gap ends at this cut.
    Recovery(ProgramId),
    /// The gap of a program that has failed at a cut which may have been served, and a branch that is its fence.
    Fence(ProgramId, Failure, BranchId),
    /// One transaction's being in effect, and nothing else.
    Alone(Cause),
    /// A tenant's being evaluated again by a program, after a trial of so much work. Its gap ends at this cut.
    TenantRecovery(ProgramId, Arc<str>, u64),
    /// The permit of a program's worker, by its index, to finish an earlier cut in which a tenant's turn might have ended.
    Permit(ProgramId, u32, Cut),
    /// A catalog's being required, by its version: it has a new revision or revocation.
    Catalog(u64),
    /// A note of an archive.
    Archive(Box<ArchiveChange>),
}

/// A program's own gaps, for all or for one tenant, while one of them ends above the floor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProgramGaps {
    /// The cuts that are in them.
    pub gaps: Gaps,
    /// What began the last of them, and when that was logged.
    pub failure: (Failure, u64),
    /// What its copies need to know of a tenant.
    #[serde(default, skip_serializing_if = "is_nobodys")]
    pub attempt: Attempt,
    /// The steady time at which that failure was logged, unless that was before format 13.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_steady: Option<u64>,
}

fn is_nobodys(attempt: &Attempt) -> bool {
    *attempt == Attempt::default()
}

impl ProgramGaps {
    /// The `earlier` ones, and one that begins with a failure.
    fn after(earlier: Option<ProgramGaps>, failure: Failure, (time, steady): (u64, Option<u64>)) -> ProgramGaps {
        let (mut gaps, cut) = (earlier.as_ref().map(|it| it.gaps.clone()).unwrap_or_default(), failure.cut);
        // A program that fails again just where its gap ended has never recovered.
        let lasting = earlier.filter(|_| gaps.contains(cut.previous()));
        let (failure, failed_steady) = lasting.map_or(((failure, time), steady), |it| (it.failure, it.failed_steady));
        gaps.set(cut, true);
        let attempt = failure.0.tenant.as_ref().map(|_| Attempt { failed_at: cut, work: 0 }).unwrap_or_default();
        ProgramGaps { gaps, failure, attempt, failed_steady }
    }

    /// Returns whether any is left.
    fn forget_through(&mut self, floor: Cut) -> bool {
        self.gaps.forget_through(floor);
        !self.gaps.is_empty()
    }
}

/// The latest cut.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cuts {
    /// `None` until the first entry.
    pub epoch: Option<Epoch>,
    /// Its number.
    pub cut: Cut,
    /// The entry that made it.
    pub entry: EntryId,
    /// In milliseconds since 1970. It never goes back, so it measures nothing: [`Cuts::steady`] does.
    pub time: u64,
    /// By slot. Those beyond its end have had no entry.
    pub heads: Vec<Head>,
    /// The cut below which history may be dropped.
    pub floor: Cut,
    /// As in its entry.
    pub lagging: bool,
    /// The branches of its epoch.
    pub lineage: Lineage,
    /// The programs that have gaps.
    pub failed: BTreeMap<ProgramId, ProgramGaps>,
    /// See [`Tip::last_earlier`].
    #[serde(default)]
    pub last_earlier: Option<Cut>,
    /// Its only new transaction, if that was `alone`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<Cause>,
    /// What is expected of the sources.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub expectations: Expectations,
    /// For each of those, the steady time at which its position last moved, or else at which it came to be expected.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub heard: BTreeMap<usize, u64>,
    /// The programs that have gaps of single tenants.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub failed_tenants: BTreeMap<ProgramId, BTreeMap<Arc<str>, ProgramGaps>>,
    /// The latest [permit](Begins::Permit) of each program's workers, while its cut [needs one](Cuts::permits_from).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub permits: BTreeMap<ProgramId, BTreeMap<u32, Cut>>,
    /// The first cut whose entry [said](CutEntry::marks_11) that it is of format 11 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_in_11: Option<Cut>,
    /// A gateway whose catalog has an earlier version may serve nothing of this cut.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub required_catalog: u64,
    /// The archives that follow the cluster, or have done so. The latest note is the last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ArchiveNote>,
    /// As `first_in_11`, for format 13.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_in_13: Option<Cut>,
    /// The latest steady time in an entry, if any has had one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logged_steady: Option<u64>,
    /// What that was when the epoch began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch_steady: Option<u64>,
    /// What the clocks read at the latest entry with a steady time. Unlike `time`, it goes back when they are corrected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock: Option<u64>,
    /// The `time` that goes with each of `heard`, unless that is from before format 13, and so is one itself.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub heard_time: BTreeMap<usize, u64>,
    /// Only in a backup: a branch of the cluster that its restore replaces, if that is in another epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<BranchId>,
    /// Whether its epoch has begun in format 13 or later.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub epoch_in_13: bool,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Cuts {
    /// Its [steady time](crate::stopwatch), which never goes back. Until one is logged it is the `time`, from which it then goes on.
    pub fn steady(&self) -> u64 {
        self.logged_steady.unwrap_or(self.time)
    }

    /// For how many milliseconds the last of some gaps has lasted, if it is open.
    pub fn age_of(&self, failed: &ProgramGaps) -> u64 {
        self.steady().saturating_sub(failed.failed_steady.unwrap_or(failed.failure.1))
    }

    /// How far the log in a slot has come in the cut.
    pub fn head(&self, slot: usize) -> Head {
        self.heads.get(slot).copied().unwrap_or_default()
    }

    /// Whether the leader of a term has begun its branch. Only the first cut of an epoch has none, by which programs tell that the floor has not risen.
    pub(crate) fn has_branch_of(&self, term: u64) -> bool {
        term == self.entry.term && self.lineage.branch_at(self.cut).is_some()
    }

    /// Applies the entry with this id.
    pub fn apply(&mut self, entry: CutEntry, end: EntryId, effects: &mut Effects) -> Reply {
        self.emit_time(effects, Sign::Delete);
        let second = self.second();
        self.cut = if self.epoch.is_some() { self.cut.next() } else { Cut(0) };
        let begins_epoch = matches!(entry.begins, Begins::Epoch(_));
        self.cause = None;
        self.advance_steady(&entry);
        match entry.begins {
            Begins::Nothing => {}
            Begins::Alone(cause) => self.cause = Some(cause),
            Begins::Epoch(nonce) => self.begin_epoch(nonce, entry.time),
            Begins::Catalog(version) => self.require_catalog(version, effects),
            Begins::Archive(change) => change.apply(&mut self.archives),
            Begins::Branch(id) => self.lineage.push(self.cut, id),
            Begins::Failure(program, failure) => self.begin_gap(program, failure, entry.time),
            Begins::Fence(program, failure, id) => {
                self.lineage.push(self.cut, id);
                self.begin_gap(program, Failure { cut: self.cut, ..failure }, entry.time);
            }
            Begins::TenantRecovery(program, ref tenant, work) => {
                if let Some(failed) = self.failed_tenants.get_mut(&program).and_then(|it| it.get_mut(tenant)) {
                    failed.gaps.set(self.cut, false);
                    failed.attempt.work = work;
                }
            }
            Begins::Permit(program, worker, cut) => {
                let latest = self.permits.entry(program).or_default().entry(worker).or_default();
                *latest = cut.max(*latest);
            }
            Begins::Recovery(program) => {
                self.failed.entry(program).and_modify(|failed| failed.gaps.set(self.cut, false));
            }
        }
        self.time = self.time.max(entry.time);
        if let Some(expectations) = entry.expectations {
            self.heard.retain(|slot, _| expectations.contains_key(slot));
            self.heard_time.retain(|slot, _| expectations.contains_key(slot));
            for &slot in expectations.keys() {
                if !self.heard.contains_key(&slot) {
                    self.hear(slot);
                }
            }
            self.expectations = expectations;
        }
        for (slot, head) in entry.heads {
            if head.position > self.head(slot).position && self.heard.contains_key(&slot) {
                self.hear(slot);
            }
            self.heads.resize(self.heads.len().max(slot + 1), Head::default());
            if head > self.heads[slot] || begins_epoch {
                self.emit_head(effects, Sign::Delete, slot);
                self.heads[slot] = head;
                self.emit_head(effects, Sign::Insert, slot);
            }
        }
        self.entry = end;
        self.last_earlier = entry.is_earlier.then_some(self.cut).or(self.last_earlier);
        self.first_in_11 = self.first_in_11.or(entry.marks_11.then_some(self.cut));
        if begins_epoch {
            self.epoch_in_13 = entry.marks_13 || self.first_in_13.is_some();
        } else {
            self.first_in_13 = self.first_in_13.or(entry.marks_13.then_some(self.cut));
        }
        self.floor = self.floor.max(entry.floor);
        self.failed.retain(|_, failed| failed.forget_through(self.floor));
        self.failed_tenants.retain(|_, tenants| {
            tenants.retain(|_, failed| failed.forget_through(self.floor));
            !tenants.is_empty()
        });
        let permits_from = self.permits_from();
        self.permits.retain(|_, workers| {
            workers.retain(|_, cut| *cut >= permits_from);
            !workers.is_empty()
        });
        self.lagging = entry.lagging;
        self.emit_time(effects, Sign::Insert);
        self.emit_clock(effects, second);
        Reply::Done
    }

    fn advance_steady(&mut self, entry: &CutEntry) {
        if let Some(steady) = entry.steady {
            (self.logged_steady, self.clock) = (Some(steady.max(self.steady())), entry.clock.or(Some(entry.time)));
        }
    }

    fn hear(&mut self, slot: usize) {
        self.heard.insert(slot, self.steady());
        self.heard_time.extend(self.logged_steady.map(|_| (slot, self.time)));
    }

    /// The steady time misses a stop, in which facts age too, and the calendar misses what it is set back by. So the longer counts.
    fn silence(&self, slot: usize, heard: u64) -> u64 {
        let time = self.heard_time.get(&slot).copied().unwrap_or(heard);
        (self.steady() - heard).max(self.clock.unwrap_or(self.time).saturating_sub(time))
    }

    fn require_catalog(&mut self, version: u64, effects: &mut Effects) {
        if version > self.required_catalog {
            self.emit_catalog(effects, Sign::Delete);
            self.required_catalog = version;
            self.emit_catalog(effects, Sign::Insert);
        }
    }

    fn begin_gap(&mut self, program: ProgramId, mut failure: Failure, time: u64) {
        let time = (self.time.max(time), self.logged_steady);
        if let Some(tenant) = failure.tenant.clone() {
            let tenants = self.failed_tenants.entry(program).or_default();
            for other in std::mem::take(&mut failure.others) {
                if !tenants.get(&other).is_some_and(|it| it.gaps.contains(failure.cut)) {
                    let own = Failure { tenant: Some(other.clone()), ..failure.clone() };
                    let gaps = ProgramGaps::after(tenants.remove(&other), own, time);
                    tenants.insert(other, gaps);
                }
            }
            let gaps = ProgramGaps::after(tenants.remove(&tenant), failure, time);
            tenants.insert(tenant, gaps);
        } else {
            let gaps = ProgramGaps::after(self.failed.remove(&program), failure, time);
            self.failed.insert(program, gaps);
        }
    }

    fn begin_epoch(&mut self, nonce: u64, time: u64) {
        let began = self.epoch.map_or(0, |before| before.began + 1).max(time);
        self.epoch = Some(Epoch { began, nonce });
        self.epoch_steady = self.logged_steady;
        self.lineage = Lineage::default();
        self.floor = self.cut;
        self.failed.clear();
        self.permits.clear();
    }

    /// The reply to [`Request::Tip`](cutwater_protocol::log::Request::Tip).
    pub fn tip(&self) -> Reply {
        let tip = |epoch| {
            Reply::Tip(Tip {
                epoch,
                cut: self.cut,
                steady: self.steady(),
                lineage: self.lineage.clone(),
                last_earlier: self.last_earlier,
                last_before_11: self.last_before_11(),
                last_before_13: self.last_before_13(),
            })
        };
        self.epoch.map_or(Reply::Unknown, tip)
    }

    /// The last cut that a format before 13 has taken, if any.
    pub fn last_before_13(&self) -> Option<Cut> {
        self.last_before(self.first_in_13)
    }

    fn last_before_11(&self) -> Option<Cut> {
        self.last_before(self.first_in_11)
    }

    /// The last cut before the first of some format, which may be yet to come.
    fn last_before(&self, first: Option<Cut>) -> Option<Cut> {
        first.map_or(Some(self.cut), |first| first.0.checked_sub(1).map(Cut))
    }

    /// Its epoch, and the last cut of that which is of a format before 11. `None` until there is a later cut.
    pub fn cuts_before_11(&self) -> Option<(Epoch, Option<Cut>)> {
        // An epoch's first cut does not say its format, and has no branch.
        let last = self.last_before_11().filter(|&cut| self.lineage.branch_at(cut).is_some());
        self.first_in_11.and(self.epoch).map(|epoch| (epoch, last))
    }

    /// The sources that have been silent for as long as they may be.
    pub fn stale(&self) -> impl Iterator<Item = SourceId> {
        let silences = self.expectations.iter().zip(self.heard.iter().map(|(&slot, &heard)| self.silence(slot, heard)));
        silences.filter(|((_, expected), silence)| *silence >= expected.every).map(|((slot, _), _)| SourceId(slot - 1))
    }

    /// The tenants that have gaps of their own in a program.
    pub fn tenants_of(&self, program: ProgramId) -> impl Iterator<Item = (&Arc<str>, &ProgramGaps)> {
        self.failed_tenants.get(&program).into_iter().flatten()
    }

    /// A program's own gaps, of both kinds.
    pub fn stream_gaps(&self, program: ProgramId) -> StreamGaps {
        let tenants = self.tenants_of(program).map(|(tenant, it)| (tenant.clone(), it.gaps.clone())).collect();
        StreamGaps { all: self.gaps(program), tenants }
    }

    /// Whether a staged program may have a gap for this failure. A tenant that fails already must not keep out every revision.
    pub fn excuses(&self, failure: &Failure) -> bool {
        let has_gaps = |tenant| self.failed_tenants.values().any(|tenants| tenants.contains_key(tenant));
        failure.cause == report::Cause::Delay || failure.tenant.is_some() && failure.tenants().all(has_gaps)
    }

    /// Whether a program's worker may have finished a cut, however long a tenant has taken in it.
    pub fn is_permitted(&self, program: ProgramId, worker: u32, cut: Cut) -> bool {
        cut < self.permits_from() || self.permit(program, worker) >= Some(cut)
    }

    /// The first cut that needs a permit. The floor has been reached by some copy of each program, unless it is the first cut of its epoch,
    /// which has no branch. Before format 13 that one was finished without a permit too.
    pub fn permits_from(&self) -> Cut {
        if self.epoch_in_13 && self.lineage.branch_at(self.floor).is_none() { self.floor } else { self.floor.next() }
    }

    /// The last such cut, if it needs one. Those before format 11 were finished without permits.
    pub fn permit(&self, program: ProgramId, worker: u32) -> Option<Cut> {
        let logged = self.permits.get(&program).and_then(|workers| workers.get(&worker)).copied();
        logged.max(self.last_before_11().filter(|&cut| cut > self.floor))
    }

    /// A program's own gaps for all.
    pub fn gaps(&self, program: ProgramId) -> Gaps {
        self.failed.get(&program).map(|failed| failed.gaps.clone()).unwrap_or_default()
    }

    /// The programs whose gaps are open.
    pub fn failures(&self) -> impl Iterator<Item = (ProgramId, &(Failure, u64))> {
        self.failed
            .iter()
            .filter(|(_, failed)| failed.gaps.is_open())
            .map(|(&program, failed)| (program, &failed.failure))
    }

    /// Records every row that its stream has, as an insert.
    pub fn list_rows(&self, rows: &mut Effects) {
        self.emit_time(rows, Sign::Insert);
        self.emit_clock(rows, None);
        self.emit_catalog(rows, Sign::Insert);
        for slot in 0..self.heads.len() {
            self.emit_head(rows, Sign::Insert, slot);
        }
    }

    fn emit_time(&self, effects: &mut Effects, sign: Sign) {
        match self.epoch.map(|_| self.logged_steady) {
            Some(Some(steady)) => emit(effects, TIME, sign, [self.time, steady]),
            Some(None) => emit(effects, TIME, sign, [self.time]),
            None => {}
        }
        self.stale().for_each(|source| emit(effects, STALE, sign, [source.0 as u64]));
        if let Some(Cause { source, meta }) = &self.cause {
            let row = Row::encode([Value::Number(source.0 as i64), meta.as_deref().unwrap_or_default().into()]);
            effects.push(CAUSE, sign, Row::from_bytes(&row));
        }
    }

    fn emit_catalog(&self, effects: &mut Effects, sign: Sign) {
        if self.required_catalog > 0 {
            emit(effects, CATALOG, sign, [self.required_catalog]);
        }
    }

    /// What `now()` is.
    fn second(&self) -> Option<u64> {
        self.epoch.map(|_| self.time / 1000)
    }

    fn emit_clock(&self, effects: &mut Effects, before: Option<u64>) {
        if let Some(second) = self.second().filter(|&second| Some(second) != before) {
            clock::changes(before, second)
                .iter()
                .for_each(|(sign, row)| effects.push(Output::CLOCK.relation, sign, row));
        }
    }

    fn emit_head(&self, effects: &mut Effects, sign: Sign, slot: usize) {
        let Head { end, position, mark } = self.heads[slot];
        if end.index > 0 {
            emit(effects, HEAD, sign, [slot as u64, position.0, mark.0.into(), end.term, end.index]);
        }
    }
}

fn emit<const N: usize>(effects: &mut Effects, relation: usize, sign: Sign, numbers: [u64; N]) {
    effects.push(relation, sign, Row::from_bytes(&Row::encode(numbers.map(|number| Value::Number(number as i64)))));
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Mark, Position};

    use super::*;

    #[test]
    fn a_permit_is_of_one_worker_and_lasts_until_the_floor_is_there() {
        let (mut cuts, program) = (Cuts::default(), ProgramId(3));
        let mut apply = |begins, floor| {
            let entry = CutEntry { begins, floor, marks_11: true, ..CutEntry::default() };
            cuts.apply(entry, EntryId::default(), &mut Effects::default());
            (
                [(0, 1), (1, 1), (1, 2)].map(|(worker, cut)| cuts.is_permitted(program, worker, Cut(cut))),
                cuts.permits.len(),
            )
        };
        apply(Begins::Epoch(7), Cut(0));
        assert_eq!(apply(Begins::Nothing, Cut(0)), ([false; 3], 0));
        assert_eq!(apply(Begins::Permit(program, 1, Cut(1)), Cut(0)), ([false, true, false], 1));
        assert_eq!(apply(Begins::Nothing, Cut(1)), ([true, true, false], 0));
    }

    #[test]
    fn a_silence_goes_by_the_steady_time_or_by_what_the_clocks_now_say() {
        const HOUR: u64 = 3_600_000;
        let is_stale_after = |later: &[(Begins, u64, u64)]| {
            let expectations = Some([(1, crate::Expectation { every: 2000, has_heartbeats: false })].into());
            let first = CutEntry { begins: Begins::Epoch(7), time: 9 * HOUR, expectations, ..CutEntry::default() };
            let later = later.iter().cloned().map(|(begins, time, steady)| CutEntry {
                begins,
                time: 9 * HOUR + time,
                steady: Some(9 * HOUR + steady),
                ..CutEntry::default()
            });
            let mut cuts = Cuts::default();
            for entry in [first].into_iter().chain(later) {
                cuts.apply(entry, EntryId::default(), &mut Effects::default());
            }
            cuts.stale().eq([SourceId(0)])
        };
        assert!(!is_stale_after(&[(Begins::Nothing, HOUR, 10), (Begins::Nothing, 1999, 1999)]));
        assert!(is_stale_after(&[(Begins::Nothing, HOUR, 10), (Begins::Nothing, 2000, 2000)]));
        assert!(!is_stale_after(&[(Begins::Branch(BranchId(1)), 1999, 1500)]));
        assert!(is_stale_after(&[(Begins::Branch(BranchId(1)), 2000, 10)]));
        assert!(is_stale_after(&[(Begins::Branch(BranchId(1)), 10, 10), (Begins::Nothing, HOUR, 20)]));
        assert!(!is_stale_after(&[(Begins::Branch(BranchId(1)), HOUR, 10), (Begins::Nothing, 20, 20)]));
    }

    #[test]
    fn the_first_cut_of_an_epoch_needs_a_permit_unless_it_began_before_format_13() {
        let program = ProgramId(0);
        for is_in_13 in [false, true] {
            let mut cuts = Cuts::default();
            let mut apply = |begins, marks_13, floor| {
                let entry = CutEntry { begins, marks_11: true, marks_13, floor: Cut(floor), ..CutEntry::default() };
                cuts.apply(entry, EntryId::default(), &mut Effects::default());
                [1, 2].map(|cut| cuts.is_permitted(program, 0, Cut(cut)))
            };
            apply(Begins::Epoch(7), false, 0);
            apply(Begins::Epoch(8), is_in_13, 0);
            assert_eq!(apply(Begins::Branch(BranchId(1)), true, 1), [!is_in_13, false]);
            assert_eq!(apply(Begins::Permit(program, 0, Cut(1)), false, 1), [true, false]);
            assert_eq!(apply(Begins::Nothing, false, 2), [true, true]);
        }
    }

    #[test]
    fn a_cut_is_the_maximum_of_what_was_observed_and_the_cut_before() {
        let head = |index| Head { end: EntryId { term: 1, index }, position: Position(index), mark: Mark::NONE };
        let mut cuts = Cuts::default();
        for entry in [
            CutEntry { begins: Begins::Epoch(7), time: 10, ..CutEntry::default() },
            CutEntry { time: 30, heads: vec![(0, head(5)), (1, head(5))], floor: Cut(1), ..CutEntry::default() },
            CutEntry { time: 20, heads: vec![(0, head(4)), (1, head(6))], ..CutEntry::default() },
        ] {
            cuts.apply(entry, EntryId::default(), &mut Effects::default());
        }
        assert_eq!((cuts.cut, cuts.time, cuts.heads, cuts.floor), (Cut(2), 30, vec![head(5), head(6)], Cut(1)));
    }
}
