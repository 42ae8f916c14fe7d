//! The gaps of queries that have failed in the engine, as a rule for a quota.
//!
//! A query that fails at a cut is [suspended](super::suspension) from there, as if one of its views had a gap. The copy proposes
//! that *verdict* to the registry. Once a [trial](super::trial) finds that the query fits, a second verdict ends the gap at its own cut.
//! Verdicts are numbered, so the first of each number binds both copies and every replay, and one that comes late changes nothing.
//!
//! Copies count alike, and so as a rule fail at the same cut. One that has passed that cut has the gap all the same. One that has
//! failed sooner has a longer gap. Either way, its diffs add up to the answer at every cut outside its gaps.
//!
//! An evaluator that [starts late](crate::shortage) logs a *pass* over the cuts that it leaves out. A failure among those needs no verdict: its
//! gap ends with the pass, where the query starts again as it did in that evaluator. So no gap takes back what that has served. A copy that has
//! failed there before it could know of the pass has its verdict refused, and starts again.
//!
//! A gap may last for ever, and a tenant may have any number. So only the operator's pin answers or hold back other queries' history. The last
//! answer does not stay in memory either: a diff within the gap deletes all its rows, and the one at the end inserts the new answer.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_engine::Patience;
use cutwater_history::{DiffRows, History};
use cutwater_protocol::{Cut, CutRange, Gaps, Marks, QueryId, log::Verdict};
use cutwater_rows::Changes;
use cutwater_store::table::codec::PIECE_BYTES;

use super::Tenant;
use crate::{earliest, events::TenantEvent};

/// What a tenant keeps of verdicts, which as a rule is nothing.
#[derive(Default)]
pub(crate) struct Verdicts {
    pub(super) queries: BTreeMap<QueryId, Judged>,
    /// The ends of gaps that the tenant has yet to come to. Where one is over, with the work of the trial.
    pub(super) due: BTreeMap<(Cut, QueryId), Option<u64>>,
    /// The queries whose last answers are still in memory.
    leaving: Vec<Leaving>,
    /// The cuts of this process's own pass, until the registry has it.
    pub(crate) unlogged_pass: Option<CutRange>,
    /// The end of the pass that its last claim was within, if any.
    pub(crate) pass_end: Cut,
}

/// A query that has had a verdict.
#[derive(Default)]
pub(super) struct Judged {
    /// Those of the registry, and this copy's own. The tenant may have yet to come to them.
    pub(super) gaps: Gaps,
    /// The number of its last verdict in the registry. Those that begin gaps are odd.
    pub(super) number: u64,
    /// Why the last gap has begun, while it is open.
    reason: Option<String>,
    /// Whether it has failed at its registration.
    pub(super) was_never_answered: bool,
    /// Whether a manifest has it in a gap, which no verdict up to that cut has ended.
    is_restored: bool,
    /// The cut of the last diff that has deleted its answer.
    pub(super) emptied: Cut,
}

/// A query that has left the engine for a verdict.
pub(crate) struct Leaving {
    pub(super) query: QueryId,
    /// The first cut at which it is not evaluated.
    pub(super) cut: Cut,
    pub(super) last_answer: Arc<Changes>,
    deletes: DiffRows,
}

impl Leaving {
    pub(super) fn new(query: QueryId, cut: Cut, last_answer: Arc<Changes>) -> Self {
        let mut rows = last_answer.negated();
        let lists = std::iter::from_fn(|| (!rows.is_empty()).then(|| rows.split_front(PIECE_BYTES)));
        Leaving { query, cut, deletes: DiffRows::new(lists.collect()), last_answer }
    }
}

impl Verdicts {
    /// Whether a query has such a gap at a cut.
    pub(crate) fn is_in_gap(&self, query: QueryId, cut: Cut) -> bool {
        self.queries.get(&query).is_some_and(|judged| judged.gaps.contains(cut))
    }

    /// Why a query has failed, unless it is known to come back.
    pub(crate) fn failure(&self, query: QueryId) -> Option<&str> {
        self.queries.get(&query)?.reason.as_deref()
    }

    /// The same, once the registry has that.
    pub(crate) fn logged_failure(&self, query: QueryId) -> Option<&str> {
        self.queries.get(&query).filter(|judged| judged.number % 2 == 1)?.reason.as_deref()
    }

    /// The last cut at which a query's gap begins or ends.
    pub(crate) fn last_bound(&self, query: QueryId) -> Cut {
        self.queries.get(&query).and_then(|judged| judged.gaps.bounds().last()).unwrap_or_default()
    }

    /// Gives a query back the gap that it was in at a manifest's cut. The registry will say why, and where that ends.
    pub(super) fn restore(&mut self, query: QueryId, first: Cut, start: Cut) {
        let judged = self.queries.entry(query).or_insert(Judged { is_restored: true, ..Judged::default() });
        judged.gaps.set(first, true);
        self.due.insert((start, query), None);
    }

    pub(super) fn forget(&mut self, query: QueryId) {
        if self.queries.remove(&query).is_some() {
            self.due.retain(|&(_, id), _| id != query);
        }
    }
}

impl Tenant {
    /// Those of a query's gaps for which all of the tenant's answers are kept. For the operator that goes for a verdict's too, as a
    /// tenant that falls behind within one has its rows from before it.
    pub(super) fn pinning_gaps(&self, query: QueryId, mut gaps: Gaps) -> Gaps {
        if let Some(judged) = self.verdicts.queries.get(&query).filter(|_| !self.is_operator()) {
            let all = std::mem::take(&mut gaps);
            for bound in itertools::merge(all.bounds(), judged.gaps.bounds()) {
                gaps.set(bound, all.contains(bound) && !judged.gaps.contains(bound));
            }
        }
        gaps
    }

    /// Takes a verdict that the registry has at a cut.
    pub(crate) fn obey(&mut self, id: QueryId, number: u64, verdict: Verdict, cut: Cut, events: &mut Vec<TenantEvent>) {
        let Some(registered) = self.live(id).map(|query| query.registered) else { return };
        let judged = self.verdicts.queries.entry(id).or_default();
        judged.number = number;
        match verdict {
            Verdict::Gap { first, reason } => {
                judged.was_never_answered = first.is_none();
                // The verdict may be of an earlier epoch.
                let first = first.map_or(self.queries[&id].first_cut, |first| first.min(cut));
                judged.gaps.insert((first, None));
                judged.reason = Some(reason);
                self.verdicts.due.entry((first.max(registered), id)).or_default();
                if self.is_in_task() && first <= self.cut.next() {
                    self.stop_runs(id);
                }
                events.push(TenantEvent::Ended(id));
            }
            Verdict::Fits { .. } if judged.is_restored && cut <= registered => judged.reason = None,
            Verdict::Fits { work } => {
                judged.gaps.set(cut, false);
                judged.reason = None;
                self.verdicts.due.insert((cut.max(registered), id), Some(work));
            }
        }
        events.push(TenantEvent::Changed(id));
    }

    /// A query has failed here at a cut.
    pub(super) fn judge(&mut self, id: QueryId, cut: Cut, reason: String, events: &mut Vec<TenantEvent>) {
        let Some(query) = self.live(id) else { return };
        let is_new = cut <= query.registered && query.text.as_ref().is_some_and(|text| text.restored.is_none());
        let mut later = self.verdicts.due.range((cut.next(), QueryId(0))..);
        let end = later.find_map(|(&(end, of), work)| work.filter(|_| of == id).and(Some(end)));
        let passed = Some(self.verdicts.pass_end).filter(|&passed| cut < passed);
        passed.inspect(|&passed| _ = self.verdicts.due.entry((passed, id)).or_default());
        let (end, judged) = (earliest(end, passed), self.verdicts.queries.entry(id).or_default());
        judged.gaps.insert((cut, end));
        if end.is_none() && judged.number.is_multiple_of(2) {
            judged.reason = Some(reason.clone());
            let (tenant, number) = (self.name.clone(), judged.number + 1);
            let verdict = Verdict::Gap { first: (!is_new).then_some(cut), reason };
            events.push(TenantEvent::Judged { tenant, query: id, number, verdict, failed_at: Some(cut) });
        }
        events.push(TenantEvent::Ended(id));
        self.stop_runs(id);
    }

    /// Ends any run of a query that has begun, and none that has not.
    fn stop_runs(&mut self, id: QueryId) {
        if let Some(text) = &mut self.queries[&id].text {
            std::mem::replace(&mut text.patience, Patience::new(1)).end();
        }
    }

    /// After a switch at a cut, gives the queries the gaps that had begun before this copy heard of them.
    pub(super) fn pass_verdicts(&mut self, cut: Cut, passed: Vec<(Cut, QueryId)>) {
        for key @ (_, id) in passed {
            let Some(judged) = self.verdicts.queries.get(&id) else { continue };
            // The next verdict may have come during the switch.
            if !judged.gaps.contains(cut) || self.suspensions.answers.contains_key(&id) {
                self.verdicts.due.remove(&key);
            }
            for (first, end) in judged.gaps.iter().filter(|&(first, _)| first < cut) {
                let end = end.map_or(cut, |end| end.min(cut));
                self.suspensions.gaps.entry(id).or_default().all.insert((first, Some(end)));
            }
        }
    }

    /// Suspends the queries that have left the engine in a task, and empties the answers of those whose gaps it has `reached`.
    pub(super) fn suspend_judged(
        &mut self,
        left: Vec<Leaving>,
        reached: Cut,
        history: &mut History,
        events: &mut Vec<TenantEvent>,
    ) {
        for leaving @ Leaving { query: id, cut, .. } in left {
            if self.live(id).is_some() {
                self.suspensions.suspend(id, cut, leaving.last_answer.clone());
                self.verdicts.due.extend((reached < cut).then_some(((cut, id), None)));
                self.verdicts.leaving.push(leaving);
                events.push(TenantEvent::Changed(id));
            }
        }
        for Leaving { query: id, cut, deletes, .. } in self.verdicts.leaving.extract_if(.., |it| it.cut <= reached) {
            let Some((query, judged)) = self.queries.get_mut(&id).zip(self.verdicts.queries.get_mut(&id)) else {
                continue;
            };
            assert_eq!(self.suspensions.marks_at(id, cut), Marks::All, "an answer is emptied within its gap");
            // No diff leads on from an answer that this process has never had, or from one that a fork has changed since.
            let lost = history.diffs.end(id).max(Some(query.registered.max(query.trimmed))).filter(|&lost| lost >= cut);
            if let Some(lost) = lost.filter(|&lost| lost > query.since) {
                (query.since, query.trimmed) = (lost, lost);
            } else if lost.is_none() && !deletes.is_empty() {
                history.diffs.push(id, cut, deletes);
                judged.emptied = cut;
            }
            (query.answer, query.answer_bytes) = Default::default();
            self.suspensions.answers.insert(id, Arc::default());
        }
    }
}
