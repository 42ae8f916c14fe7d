//! One checker for each promise of the interface. Each reads the history of a run, and panics with what is wrong.
//!
//! That everything arrives in the end is required by the scenario, which does not end before.

use std::{collections::BTreeMap, ops::RangeBounds, time::Duration};

use cutwater_gateway::EventHeader;
use cutwater_log_client::CutVector;
use cutwater_plan::Constant;
use cutwater_protocol::{Cut, Position, watch::PieceKind};
use cutwater_topology::{Publisher, Shard, SourceId};

use crate::{
    failures::Failures,
    history::{Event, Expiry, History, LogRead, RowsRead, Write},
    oracle::{Oracle, State},
    random_network::{Query, RandomNetwork},
};

const NOTIFIED_WITHIN: Duration = Duration::from_secs(2);

/// What the checkers go by.
pub(crate) struct Record<'a> {
    /// The first revision, for what they all have in common.
    pub(crate) spec: &'a RandomNetwork,
    pub(crate) history: &'a History,
    /// Every cut that anyone heard of.
    pub(crate) cuts: BTreeMap<Cut, &'a CutVector>,
    /// Each source's log.
    pub(crate) logs: Vec<Vec<&'a Write>>,
}

pub(crate) fn check(retention: Duration, history: &History) {
    let specs = Vec::from_iter(history.revisions.in_force.iter().map(|revision| &*revision.spec));
    let spec = specs[0];
    let cuts = one_chain_of_cuts(history);
    let last = cuts.values().next_back().expect("a cut");
    let logs = sources(spec).map(|source| nothing_lost_or_doubled(history, source, last.position(source))).collect();
    let record = Record { spec, history, cuts, logs };
    record.writes_follow_what_they_name();
    record.no_cut_has_part_of_a_transaction();
    record.events_name_their_revision();
    record.tenants_see_only_their_own();
    record.subscribers_only_move_forward();
    record.answers_are_fresh();
    let edits = Vec::from_iter(record.logs.iter().map(|log| Vec::from_iter(log.iter().map(|write| &write.edit))));
    let oracle = &mut Oracle::new(specs, &edits);
    record.rows_are_read_exactly(oracle);
    record.answers_are_exact(oracle);
    record.partial_answers_are_exact(oracle);
    record.what_is_alone_has_its_own_cut(oracle);
    record.the_log_names_the_right_cuts();
    record.gaps_are_crossed_alike(oracle, retention);
    if spec.has_tenant_gaps {
        record.waiting_tenants_are_named(oracle)
    } else {
        record.failed_programs_are_named(oracle)
    }
    record.cursors_last(oracle, retention);
    record.notifications_are_prompt();
    record.a_rebooted_replica_waits_for_both_others();
    record.only_runaways_fail();
}

fn sources(spec: &RandomNetwork) -> impl Iterator<Item = SourceId> + use<> {
    (0..spec.sources).map(SourceId)
}

/// A cut names one vector and one time, for everyone.
fn one_chain_of_cuts(history: &History) -> BTreeMap<Cut, &CutVector> {
    let mut cuts = BTreeMap::from_iter(history.cuts.iter().map(|(&cut, vector)| (cut, &**vector)));
    let partial = history.partial_events.iter().map(|event| &event.after.at);
    for event_header in history.events.iter().map(|event| &event.after.event_header).chain(partial) {
        let known = cuts.entry(event_header.cut).or_insert(&event_header.vector);
        assert_eq!(**known, *event_header.vector, "promise 3: cut {} names two things", event_header.cut);
    }
    cuts
}

/// Promise 1. The log is the acknowledged writes, each at its one position, and at most the one batch that nobody sent
/// again. A batch is there whole, at consecutive positions, or not at all. Reading the log back gives the same.
fn nothing_lost_or_doubled(history: &History, source: SourceId, included: Position) -> Vec<&Write> {
    let writes = || history.writes.iter().filter(|write| write.source == source);
    let mut placed = BTreeMap::new();
    for write in writes() {
        let Some(&(position, _)) = write.acknowledged.first() else { continue };
        let once = write.acknowledged.iter().all(|&(again, _)| again == position);
        assert!(once, "promise 1: a write to {source:?} is applied twice: {:?}", write.acknowledged);
        assert!(placed.insert(position, write).is_none(), "promise 1: a write at {position:?} of {source:?} was lost");
    }
    let mut is_indeterminate = writes().filter(|write| write.acknowledged.is_empty());
    let write_at = |position| {
        let write = placed.get(&Position(position)).copied().or_else(|| is_indeterminate.next());
        write.unwrap_or_else(|| panic!("promise 1: no write accounts for position {position} of {source:?}"))
    };
    let log = Vec::from_iter((1..=included.max(history.position(source)).0).map(write_at));
    for run in log.chunk_by(|a, b| a.batch == b.batch) {
        let sent = writes().filter(|write| write.batch == run[0].batch).count();
        assert_eq!(run.len(), sent, "promise 1: {source:?} has only part of batch {} in one place", run[0].batch);
    }
    for LogRead { after, through, bytes, .. } in history.log_reads.iter().filter(|reading| reading.source == source) {
        let encode = |write: &&Write| postcard::to_stdvec(&write.transaction).expect("any transaction can be encoded");
        let mut sent = log.iter().skip(after.0 as usize).map(encode);
        let whole = Vec::from_iter(sent.by_ref().take((through.0 - after.0) as usize)).concat();
        let begun =
            |rest: &[u8]| rest.is_empty() || sent.next().is_some_and(|next| next[..next.len() - 1].starts_with(rest));
        let is_same = through.0 as usize <= log.len() && bytes.strip_prefix(&whole[..]).is_some_and(begun);
        assert!(is_same, "promise 1: {source:?} reads otherwise than it was written, after {after:?}");
    }
    log
}

impl Record<'_> {
    /// The pages of a read of a source have each row of its scope once, as of the position that they name.
    fn rows_are_read_exactly(&self, oracle: &Oracle) {
        for RowsRead { source, scope: (relation, leading), position, rows } in &self.history.rows_reads {
            let all = oracle.rows_of(source.0, position.0 as usize, *relation).expect("a position that was written");
            let mut rows = Vec::from_iter(rows);
            rows.sort();
            let expected = Vec::from_iter(all.iter().filter(|row| row.starts_with(leading)));
            assert_eq!(rows, expected, "promise 1: {source:?} reads other rows than it had at {position:?}");
        }
    }

    /// No cut has a write and lacks what that write follows.
    fn writes_follow_what_they_name(&self) {
        for (cut, vector) in &self.cuts {
            let kept = self.included(vector).all(|write| vector.includes(&write.transaction.follows));
            assert!(kept, "cut {cut} has a write, and lacks what it follows");
        }
    }

    /// No cut has a `continued` write and lacks the write with which its producer ends the transaction.
    fn no_cut_has_part_of_a_transaction(&self) {
        for (cut, vector) in &self.cuts {
            let mut latest = BTreeMap::new();
            for Write { source, transaction, .. } in self.included(vector) {
                let producer = transaction.idempotency_key.as_ref().map(|key| &key.producer);
                latest.insert((source, producer), transaction.continued);
            }
            let holder = latest.into_iter().find(|&(_, continued)| continued);
            assert_eq!(holder, None, "cut {cut} has part of a transaction");
        }
    }

    /// Promise 2. After every event the answers are those from scratch, and no cut without an event changed them.
    fn answers_are_exact(&self, oracle: &mut Oracle) {
        for event @ Event { queries, kind, before, after, .. } in &self.history.events {
            let cut = after.event_header.cut;
            assert!(!event.redundant, "promise 2: the {kind:?} at cut {cut} repeats a row, or deletes an absent one");
            let state = self.state_of(&after.event_header);
            let named = queries.iter().flat_map(|query| self.spec_of(&state).sources_of(query));
            let unnamed = named.map(SourceId).find(|id| !event.sources.contains(id));
            assert_eq!(unnamed, None, "promise 2: a source is not named at cut {cut}, for {queries:?}");
            let first = before.as_ref().filter(|_| *kind != PieceKind::Merged).map_or(cut, |it| it.event_header.cut);
            for (passed, state) in self.states(first..=cut) {
                let has_answers = oracle.has_answers(queries, &state);
                assert!(
                    has_answers,
                    "promise 2: the {kind:?} at cut {cut} speaks of cut {passed}, where a program failed"
                );
            }
            if let Some(before) = before.as_ref().filter(|_| *kind != PieceKind::Merged) {
                let changed = before.answers != after.answers;
                assert_eq!(changed, *kind == PieceKind::Diff, "promise 2: the {kind:?} at cut {cut} is misnamed");
                for (passed, state) in self.states(before.event_header.cut.next()..cut) {
                    for (query, held) in queries.iter().zip(&before.answers) {
                        let same = oracle.answer(query, &state) == held;
                        assert!(
                            same,
                            "promise 2: {query:?} changed at cut {passed}, and no diff came before cut {cut}"
                        );
                    }
                }
            }
            for (query, held) in queries.iter().zip(&after.answers) {
                let right = oracle.answer(query, &state);
                let wrong = || format!("{:.300}", format!("{:?}", Vec::from_iter(right.symmetric_difference(held))));
                assert!(right == held, "promise 2: after the {kind:?} at cut {cut}, {query:?} is wrong in {}", wrong());
            }
        }
    }

    /// Promise 3. Positions and times never go back along the chain, and a subscriber's cuts rise strictly, from one
    /// stream to the next too. No snapshot is older than what anyone had been served, unless it may be stale.
    fn subscribers_only_move_forward(&self) {
        for ((_, earlier), (cut, later)) in self.cuts.iter().zip(self.cuts.iter().skip(1)) {
            let risen = sources(self.spec).all(|source| earlier.position(source) <= later.position(source));
            let risen = risen && earlier.registry() <= later.registry() && earlier.time <= later.time;
            assert!(risen, "promise 3: cut {cut} goes back from {earlier:?} to {later:?}");
        }
        for Event { kind, at_least, served_before, before, after, .. } in &self.history.events {
            let (from, cut) = (before.as_ref().map(|before| before.event_header.cut), after.event_header.cut);
            assert_eq!(from.is_none(), *kind == PieceKind::Snapshot, "promise 3: a {kind:?} comes after {from:?}");
            assert!(from < Some(cut), "promise 3: cut {cut} comes after {from:?}");
            assert!(after.event_header.vector.includes(at_least), "promise 3: cut {cut} lacks {at_least:?}");
            assert!(*served_before <= Some(cut), "promise 3: a snapshot at {cut}, after {served_before:?} was served");
        }
    }

    /// Promise 3. A cursor is good for the retention, and an acknowledged one for ever, though its diffs may be merged.
    /// By promise 9 the last one before a gap outlasts that.
    fn cursors_last(&self, oracle: &mut Oracle, retention: Duration) {
        let may_fail_by = |failures: Failures, expiry: &Expiry| {
            let mut specs = self.history.revisions.in_force.iter().map(|revision| &revision.spec);
            self.spec.failures == failures && specs.any(|spec| !spec.programs_of(&expiry.queries).is_empty())
        };
        let crosses_a_gap = |oracle: &mut Oracle, expiry: &Expiry| {
            let merged = &self.history.events[expiry.next_event];
            // The oracle does not know where copies were short of memory.
            may_fail_by(Failures::Erratic, expiry)
                || self
                    .first_failure(oracle, &expiry.queries, expiry.cursor.cut, merged.after.event_header.cut)
                    .is_some()
        };
        for expiry in &self.history.expiries {
            // Promise 9 has merged diffs of its own, and a starved copy may undo cuts that were served.
            if may_fail_by(Failures::Starved, expiry) || expiry.merged && crosses_a_gap(oracle, expiry) {
                continue;
            }
            if expiry.merged && self.crosses_a_runaway(oracle, &self.history.events[expiry.next_event]) {
                continue;
            }
            let is_old = expiry.at - self.last_write_in(&expiry.cursor.vector) >= retention;
            // A cursor that might have been refused is served from a gap answer, even if none of its own queries had the gap.
            if is_old && self.may_be_from_a_gap_answer(oracle, expiry) {
                continue;
            }
            if self.may_be_trimmed(expiry) {
                continue;
            }
            assert!(expiry.acknowledged != Some(!expiry.merged), "promise 3: merged or refused wrongly: {expiry:?}");
            let is_lost = !expiry.merged && !expiry.is_of_ack;
            let was_waiting = is_lost && self.was_waiting(oracle, expiry, retention);
            assert!(!was_waiting, "promise 9: a cursor is lost while it waits for a failed program: {expiry:?}");
            assert!(is_old, "promise 3: history is gone within the retention: {expiry:?}");
        }
    }

    /// Whether the quota `history` may have taken the diffs after a cursor. They then come merged.
    pub(crate) fn may_be_trimmed(&self, expiry: &Expiry) -> bool {
        self.spec.history.is_some() && expiry.merged
    }

    /// Promise 4.
    fn notifications_are_prompt(&self) {
        for delay in &self.history.delays {
            assert!(*delay <= NOTIFIED_WITHIN, "promise 4: a healthy cluster took {delay:?} over a write");
        }
    }

    /// Promise 5. That a replica's damaged disk loses nothing is a case of promise 1.
    fn a_rebooted_replica_waits_for_both_others(&self) {
        for outage in &self.history.outages {
            let within = |write: &&Write| {
                let acknowledged = write.acknowledged.iter().any(|(_, at)| outage.time.contains(at));
                acknowledged && write.first_sent > outage.time.start
            };
            let mut taken = self.history.writes.iter().filter(within).map(|write| Publisher::Source(write.source));
            assert!(!taken.any(|log| outage.logs.contains(&log)), "promise 5: a write in the outage {:?}", outage.time);
        }
    }

    /// Promise 6, as far as it lies below HTTP and above the links.
    fn tenants_see_only_their_own(&self) {
        for Event { queries, after, .. } in &self.history.events {
            for (query, answer) in
                queries.iter().zip(&after.answers).filter(|(query, _)| query.tenant != Shard::OPERATOR)
            {
                let public = query
                    .views_read()
                    .iter()
                    .any(|&view| self.spec_of(&self.state_of(&after.event_header)).views[view].public);
                let own = answer.iter().all(|row| row[0] == Constant::Symbol(query.tenant.into()));
                assert!(
                    public || own,
                    "promise 6: {query:?} has another tenant's row at cut {}",
                    after.event_header.cut
                );
            }
        }
        for (tenant, texts) in &self.history.listings {
            let own = texts.iter().all(|text| text.contains(&format!("<{tenant}>")));
            assert!(own, "promise 6: {tenant:?} is shown another tenant's query");
        }
    }

    /// Promise 7, and a revision breaks only the queries that it must and may. That a runaway is ended ahead of any event is a case of promise 2.
    fn only_runaways_fail(&self) {
        for queries in &self.history.failures {
            let may_fail = |query: &Query| query.runaway || self.history.revisions.may_have_broken(query);
            assert!(queries.iter().any(may_fail), "promise 7: one of {queries:?} failed");
        }
    }

    /// When the latest write in a cut was sent, which was before the cut was taken.
    pub(crate) fn last_write_in(&self, vector: &CutVector) -> Duration {
        self.included(vector).map(|write| write.first_sent).max().unwrap_or_default()
    }

    /// The cuts in a range that anyone has heard of.
    pub(crate) fn states(&self, cuts: impl RangeBounds<Cut>) -> impl Iterator<Item = (Cut, State)> {
        self.cuts.range(cuts).map(|(&cut, vector)| {
            (cut, State { revision: self.history.revisions.at(cut), positions: self.positions(vector) })
        })
    }

    pub(crate) fn state_of(&self, event: &EventHeader) -> State {
        State { revision: event.revision as usize - 1, positions: self.positions(&event.vector) }
    }

    pub(crate) fn spec_of(&self, state: &State) -> &RandomNetwork {
        &self.history.revisions.in_force[state.revision].spec
    }

    fn positions(&self, vector: &CutVector) -> Vec<Position> {
        sources(self.spec).map(|source| vector.position(source)).collect()
    }

    fn included(&self, vector: &CutVector) -> impl Iterator<Item = &Write> {
        self.logs.iter().zip(self.positions(vector)).flat_map(|(log, position)| &log[..position.0 as usize]).copied()
    }
}
