//! A trial: an evaluation from scratch of some queries that have failed, to see whether they fit again.
//!
//! It has an engine of its own, with a copy of their views and the room that the tenant's other queries leave. So only that copy
//! delays the tenant. It is a guess, and binds nobody: a query that comes back is judged like any other.
//!
//! There a query pays again for the memory that it would share with those. So if it lacks memory, its next trial has them too, and the whole quota.

use std::collections::BTreeSet;

use cutwater_engine::{Budget, OverBudget};
use cutwater_protocol::{Cut, Marks, QueryId, Tenants};
use cutwater_tenant::{Basis, Outcome, Pin, Tenant as Engine};
use cutwater_topology::ViewId;

use super::{QueryText, Tenant, budget, task::TaskInput};
use crate::backlog::Backlog;

/// A trial begins no further query after this much work: about a second.
const TRIAL_WORK: u64 = 50_000_000;
/// A query has no more than so many quotas of work. Up to the default quota, it may have two for each row of its tenant's views.
const MAX_QUOTAS: u64 = 8;

/// A query whose gap a trial may end.
pub(crate) struct Candidate {
    pub(crate) query: QueryId,
    /// That of the verdict which has begun the gap.
    pub(crate) number: u64,
    /// Whether it has had an answer, and so may have grown over many cuts.
    pub(crate) has_grown: bool,
}

/// What has come of a query's trial.
pub(crate) struct Finding {
    pub(crate) query: QueryId,
    pub(crate) outcome: Result<(), OverBudget>,
    pub(crate) work: u64,
}

/// What a tenant is to try.
pub(crate) struct Attempt {
    /// Each with its quotas of work.
    pub(crate) queries: Vec<(QueryId, u64)>,
    /// The most that any may do.
    pub(crate) most_work: u64,
    /// Whether the tenant's other queries are evaluated too.
    pub(crate) is_beside_others: bool,
}

pub(crate) struct Trial {
    /// In order, each with the work that it may do.
    queries: Vec<(Entrant, u64)>,
    /// The queries beside which they run, and the work that those may do together.
    others: (Vec<Entrant>, u64),
    views: BTreeSet<ViewId>,
    room: Budget,
    engine: Box<Engine>,
    cut: Cut,
    /// They keep the public views readable there.
    pins: Vec<Pin>,
}

/// A query as its tenant would start it.
struct Entrant {
    id: QueryId,
    text: QueryText,
    without: Option<Tenants>,
}

impl Tenant {
    /// The queries that it has suspended for a verdict of the registry, and for nothing else.
    pub(crate) fn candidates(&self, backlog: &Backlog) -> impl Iterator<Item = Candidate> {
        let marked = self.marked_by_views(self.cut, backlog);
        self.verdicts.queries.iter().filter_map(move |(&query, judged)| {
            let is_suspended = self.suspensions.answers.contains_key(&query) && judged.gaps.contains(self.cut);
            let is_wanted =
                self.live(query).is_some_and(|it| !it.is_deleted) && marked.get(&query) != Some(&Marks::All);
            (judged.number % 2 == 1 && is_suspended && is_wanted).then_some(Candidate {
                query,
                number: judged.number,
                has_grown: !judged.was_never_answered,
            })
        })
    }

    /// Has a task prepare a trial.
    pub(super) fn plan_trial(&self, attempt: Attempt, backlog: &Backlog, input: &mut TaskInput) -> Trial {
        let Attempt { queries: wanted, most_work, is_beside_others } = attempt;
        let marked = self.marked_by_views(self.cut, backlog);
        let entrant = |id| {
            let marks = marked.get(&id).map_or(Some(None), |marks| (*marks != Marks::All).then_some(Some(marks)))?;
            Some(Entrant { id, text: self.live(id)?.text.clone()?, without: marks.map(|it| it.tenants().clone()) })
        };
        let runs = |id: &QueryId| self.queries[id].registered <= self.cut && !self.suspensions.answers.contains_key(id);
        let others = self.queries.keys().copied().take_while(|_| is_beside_others).filter(runs);
        let others = Vec::from_iter(others.filter_map(entrant));
        let ids = wanted.iter().map(|&(id, _)| id).chain(others.iter().map(|other| other.id));
        let views = self.views_of(&Vec::from_iter(ids));
        let mut rows = self.usage.view_rows;
        for (&view, public) in backlog.public_views.iter().filter(|(view, _)| views.contains(view)) {
            rows += public.rows.size(self.cut.0) as u64;
            input.public_views.push((view, public.rows.clone()));
            input.replays.push(backlog.replay(view, self.cut, self.cut));
        }
        let most = self.quotas.work.saturating_mul(MAX_QUOTAS).max(Budget::default().work).min(most_work);
        let cuts = (2 * rows).max(MAX_QUOTAS);
        let work = |quotas: u64| self.quotas.work.saturating_mul(quotas.min(cuts)).min(most);
        let queries = wanted.into_iter().filter_map(|(id, quotas)| Some((entrant(id)?, work(quotas)))).collect();
        let (room, engine) = (budget(self.quotas), Box::default());
        Trial { queries, others: (others, most), views, room, engine, cut: self.cut, pins: Vec::new() }
    }
}

impl Entrant {
    /// Adds it to an engine. Returns whether it compiles.
    fn start(&self, engine: &mut Engine, basis: Option<Basis>) -> bool {
        self.text
            .compile(usize::MAX)
            .map(|compiled| compiled.start(engine, self.id, basis, self.without.as_ref()))
            .is_ok()
    }
}

impl Trial {
    /// Takes the views and the room from the tenant's engine, and from a task that has pinned the public ones.
    pub(super) fn copy_views(&mut self, engine: &mut Engine, input: &mut TaskInput) {
        if self.others.0.is_empty() {
            self.room = engine.unused_budget();
        }
        *self.engine = engine.copy_views(self.views.iter().map(|view| view.0));
        input.public_views.drain(..).for_each(|(view, rows)| self.engine.share(view.0, &rows));
        self.pins.extend(input.replays.drain(..).map(|(pin, _)| pin));
    }

    /// Adds one query after the other, so those that fit do so together. The last may be left for another trial.
    pub(crate) fn run(self) -> Vec<Finding> {
        let Trial { queries, others: (others, fuel), room, mut engine, cut, pins: _pins, .. } = self;
        let (mut findings, mut before) = (Vec::new(), 0);
        engine.expect_readers();
        if !others.is_empty() {
            engine.set_budget(Budget { work: fuel, ..room });
            engine.advance_public(cut.0);
            others.iter().for_each(|other| _ = other.start(&mut engine, Some(Basis::Passed)));
            if engine.commit(fuel).is_none() {
                let (outcome, work) = (Err(OverBudget::Work(fuel)), engine.usage().work / queries.len().max(1) as u64);
                return queries
                    .iter()
                    .map(|(it, _)| Finding { query: it.id, outcome: outcome.clone(), work })
                    .collect();
            }
        }
        for (entrant, work) in queries {
            engine.set_budget(Budget { work, ..room });
            engine.advance_public(cut.0);
            if !entrant.start(&mut engine, None) {
                continue;
            }
            let outcomes = engine.commit(u64::MAX).expect("a commit with unlimited fuel");
            let failure = outcomes.into_iter().find_map(|(id, outcome)| match outcome {
                Outcome::Failed(reason) if id == entrant.id => Some(reason),
                _ => None,
            });
            let done = engine.usage().work;
            let work = done - std::mem::replace(&mut before, done);
            findings.push(Finding { query: entrant.id, outcome: failure.map_or(Ok(()), Err), work });
            if done >= TRIAL_WORK {
                break;
            }
        }
        findings
    }
}
