//! Ends queries within a step, once the `verdict` is sure to.
//!
//! A query is never stopped for what others have taken, as the order of their runs would then decide which ends. So that
//! many cannot each take a budget meanwhile, those that have run are held to the limit. If they alone exceed it, the verdict will
//! come to the one of them that has grown most, whatever the others do. It will have ended all that have grown more by then.
//!
//! Rows add up, and are judged after each run. Memory is partly shared, so it takes a pass over all rows to say who has grown.
//! That is done only once the step has added more than the limit.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use cutwater_engine::budget::{Limit, Size};
use cutwater_plan::QueryId;
use foldhash::HashSet;

use crate::{
    Basis, Outcome, Tenant,
    commit::{Commit, Interrupted},
    made_texts::Text,
    query::Query,
    verdict::{Growth, MEASURES, Measure, Need, Rank, SLACK_SHARE},
};

/// Memory is judged again once it has grown by the limit divided by this.
const JUDGED_SHARE: i64 = 16;

/// Some of the queries that have made the step. Any may be left out.
#[derive(Default)]
pub(crate) struct Finished {
    rows: i64,
    grown: BinaryHeap<Rank>,
}

impl Tenant {
    /// By how much a query that runs alone may grow. Beside the ceiling, there is room for the limit that those before it may take.
    pub(crate) fn own_headroom(&self, basis: Option<Basis>, query: Option<&Query>) -> Need {
        let (left, limit) = (self.ceiling(basis) - self.need(), self.limit(basis));
        let with_others = |left: i64, limit: i64| left + limit + limit / JUDGED_SHARE;
        let own_bytes = left.size.bytes.max(limit.size.bytes + limit.size.bytes / SLACK_SHARE);
        let own_answer = limit.answers - query.map_or(0, |query| query.answer_bytes);
        Need {
            size: Size {
                rows: limit.size.rows,
                bytes: with_others(left.size.bytes, limit.size.bytes).min(own_bytes).max(0),
            },
            answers: with_others(left.answers, limit.answers).min(own_answer).max(0),
        }
    }

    /// A query has made the step alone, and gained so many rows.
    pub(crate) fn judge_early(&mut self, id: QueryId, gained: i64, commit: &mut Commit) {
        let (size, limit) = (self.query(self.slot_of[&id]).size, self.limit(None).size);
        // With another past, the meter would have stopped it.
        if size.bytes > limit.bytes {
            return self.end_early(&[id].into(), Limit::Bytes, commit);
        }
        commit.finished.rows += size.rows;
        commit.finished.grown.extend((gained > 0).then_some((gained, id)));
        while commit.finished.rows > limit.rows
            && let Some(rank @ (_, culprit)) = commit.finished.grown.pop()
        {
            commit.finished.rows -= self.query(self.slot_of[&culprit]).size.rows;
            lower(&mut commit.least_ended[0], rank);
            self.end_early(&[culprit].into(), Limit::Rows, commit);
        }
    }

    /// Between two runs, holds those that have run to the limits of memory, if the step has added more than those.
    pub(crate) fn judge_memory_early(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        let may_run = commit.waiting.len() + commit.rewound.len() + self.parts.len() + self.shapes.groups > 0;
        if commit.basis.is_some() || !may_run || !self.is_memory_due(commit) {
            return Ok(());
        }
        if self.shapes.groups > 0 {
            commit.check_ample_fuel()?;
        }
        self.sweep_now();
        if self.is_memory_due(commit) {
            self.dissolve(commit);
            self.forget_texts_of_views();
            let shared = self.shared_growths(commit);
            for (place, (exceeded, measure)) in MEASURES.into_iter().enumerate().skip(1) {
                let doomed = self.doomed(commit, &shared, measure);
                let Some(&least) = doomed.first() else { continue };
                lower(&mut commit.least_ended[place], least);
                commit.finished = Finished::default();
                self.end_early(&doomed.into_iter().map(|(_, id)| id).collect(), exceeded, commit);
            }
            self.sweep_now();
        }
        commit.judged = self.need();
        Ok(())
    }

    fn is_memory_due(&self, commit: &Commit) -> bool {
        let (need, limit) = (self.need(), self.limit(None));
        let (added, unjudged) = (need - self.settled - Need::of_bytes(self.staged_bytes), need - commit.judged);
        MEASURES[1..].iter().any(|(_, of)| of(added) > of(limit) && of(unjudged) > of(limit) / JUDGED_SHARE)
    }

    /// Of those that have run, the ones that do not fit beside all that have grown less. The least comes first.
    fn doomed(&self, commit: &Commit, shared: &[Growth], measure: Measure) -> Vec<Rank> {
        // How much a query frees of a public view, by leaving a key or by its rebuild, is known only at the end of the step.
        let mut open = BTreeSet::from_iter(commit.waiting.iter().chain(&commit.rewound).copied());
        open.extend(self.reads.left().map(|(_, slot)| slot));
        let finished = self.slot_of.iter().filter(|(id, slot)| !open.contains(slot) && !self.freed.contains_key(id));
        let mut grown = BTreeMap::<_, i64>::new();
        commit.growths.iter().for_each(|growth| *grown.entry(growth.query).or_default() += measure(growth.need));
        // At least this is its own. Its growth includes its new reads, which its size does not.
        let mut own = BTreeMap::from_iter(finished.map(|(&id, &slot)| {
            let Query { size, answer_bytes, .. } = *self.query(slot);
            (id, measure(Need { size, answers: answer_bytes }).max(grown.get(&id).copied().unwrap_or(0)))
        }));
        let ranks = self.ranks(commit, shared, measure).into_iter();
        let ranked = Vec::from_iter(ranks.filter_map(|rank| Some((rank, own.remove(&rank.1)?))));
        let (texts, mut counted) = (self.text_growths(), HashSet::default());
        let mut room = measure(self.limit(None)) - own.values().sum::<i64>();
        let doomed = ranked.into_iter().skip_while(|((_, id), own)| {
            let new = texts.get(id).into_iter().flat_map(|it| &it.gained).filter(|&&text| counted.insert(text));
            room -= own + measure(Need::of_bytes(new.map(Text::bytes).sum()));
            room >= 0
        });
        doomed.map(|(rank, _)| rank).collect()
    }

    /// Begins the verdict with the queries that have grown more than one which was ended early.
    pub(crate) fn finish_early_verdict(&mut self, commit: &mut Commit, shared: &OnceCell<Vec<Growth>>) {
        (commit.finished, commit.judged) = Default::default();
        for (least, (exceeded, measure)) in std::mem::take(&mut commit.least_ended).into_iter().zip(MEASURES) {
            let Some(least) = least else { continue };
            let ranks = self.ranks(commit, shared.get_or_init(|| self.shared_growths(commit)), measure);
            self.end_early(&ranks.range(least..).map(|&(_, id)| id).collect(), exceeded, commit);
            self.commit_views();
        }
    }

    fn end_early(&mut self, ids: &BTreeSet<QueryId>, exceeded: Limit, commit: &mut Commit) {
        ids.iter().for_each(|id| self.remove_query(self.slot_of[id]));
        commit.outcomes.retain(|(of, outcome)| !ids.contains(of) || matches!(outcome, Outcome::Failed(_)));
        commit.outcomes.extend(ids.iter().map(|&id| (id, Outcome::Failed(self.budget.exceeded(exceeded)))));
        self.sweep();
        self.views.drop_unread_keys(&self.reads);
    }
}

fn lower(least: &mut Option<Rank>, rank: Rank) {
    *least = Some(least.map_or(rank, |least| least.min(rank)));
}
