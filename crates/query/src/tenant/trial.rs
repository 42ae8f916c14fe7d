//! A trial: an evaluation from scratch of some queries that have failed, to see whether they fit again.
//!
//! It has an engine of its own, with a copy of their views and the room that the tenant's other queries leave. So only that copy
//! delays the tenant. It is a guess, and binds nobody: a query that comes back is judged like any other.

use std::collections::BTreeSet;

use cutwater_engine::{Budget, OverBudget};
use cutwater_protocol::{Cut, QueryId};
use cutwater_tenant::{Outcome, Pin, Tenant as Engine};
use cutwater_topology::ViewId;

use super::{QueryText, Tenant, task::TaskInput};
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

pub(crate) struct Trial {
    /// In order, each with the work that it may do.
    queries: Vec<(QueryId, QueryText, u64)>,
    views: BTreeSet<ViewId>,
    room: Budget,
    engine: Box<Engine>,
    cut: Cut,
    /// They keep the public views readable there.
    pins: Vec<Pin>,
}

impl Tenant {
    /// The queries that it has suspended for a verdict of the registry, and for nothing else.
    pub(crate) fn candidates(&self, backlog: &Backlog) -> impl Iterator<Item = Candidate> {
        let lacking = BTreeSet::from_iter(
            backlog.gaps.iter().filter_map(|(&view, gaps)| gaps.lack(&self.name, self.cut).then_some(view)),
        );
        self.verdicts.queries.iter().filter_map(move |(&query, judged)| {
            let is_suspended = self.suspensions.answers.contains_key(&query) && judged.gaps.contains(self.cut);
            let is_wanted = self.live(query).is_some_and(|it| !it.is_deleted) && !self.query_reads(query, &lacking);
            (judged.number % 2 == 1 && is_suspended && is_wanted).then_some(Candidate {
                query,
                number: judged.number,
                has_grown: !judged.was_never_answered,
            })
        })
    }

    /// Has a task prepare the trial of some queries, each with so many quotas of work, up to a limit.
    pub(super) fn plan_trial(
        &self,
        (wanted, most_work): (Vec<(QueryId, u64)>, u64),
        backlog: &Backlog,
        input: &mut TaskInput,
    ) -> Trial {
        let views = self.views_of(&Vec::from_iter(wanted.iter().map(|&(id, _)| id)));
        let mut rows = self.usage.view_rows;
        for (&view, public) in backlog.public_views.iter().filter(|(view, _)| views.contains(view)) {
            rows += public.rows.size(self.cut.0) as u64;
            input.public_views.push((view, public.rows.clone()));
            input.replays.push(backlog.replay(view, self.cut, self.cut));
        }
        let most = self.quotas.work.saturating_mul(MAX_QUOTAS).max(Budget::default().work).min(most_work);
        let cuts = (2 * rows).max(MAX_QUOTAS);
        let work = |quotas: u64| self.quotas.work.saturating_mul(quotas.min(cuts)).min(most);
        let queries = wanted.into_iter().filter_map(|(id, it)| Some((id, self.live(id)?.text.clone()?, work(it))));
        let queries = queries.collect();
        Trial { queries, views, room: Budget::default(), engine: Box::default(), cut: self.cut, pins: Vec::new() }
    }
}

impl Trial {
    /// Takes the views and the room from the tenant's engine, and from a task that has pinned the public ones.
    pub(super) fn copy_views(&mut self, engine: &mut Engine, input: &mut TaskInput) {
        self.room = engine.unused_budget();
        *self.engine = engine.copy_views(self.views.iter().map(|view| view.0));
        input.public_views.drain(..).for_each(|(view, rows)| self.engine.share(view.0, &rows));
        self.pins.extend(input.replays.drain(..).map(|(pin, _)| pin));
    }

    /// Adds one query after the other, so those that fit do so together. The last may be left for another trial.
    pub(crate) fn run(self) -> Vec<Finding> {
        let Trial { queries, room, mut engine, cut, pins: _pins, .. } = self;
        let mut findings = Vec::new();
        engine.expect_readers();
        for (query, text, work) in queries {
            let before = engine.usage().work;
            let Ok(compiled) = text.compile(usize::MAX) else { continue };
            engine.set_budget(Budget { work, ..room });
            engine.advance_public(cut.0);
            compiled.start(&mut engine, query, None, None);
            let outcomes = engine.commit(u64::MAX).expect("a commit with unlimited fuel");
            let failure = outcomes.into_iter().find_map(|(id, outcome)| match outcome {
                Outcome::Failed(reason) if id == query => Some(reason),
                _ => None,
            });
            findings.push(Finding { query, outcome: failure.map_or(Ok(()), Err), work: engine.usage().work - before });
            if engine.usage().work >= TRIAL_WORK {
                break;
            }
        }
        findings
    }
}
