//! A commit: a sequence of small tasks that brings every answer up to date.
//!
//! It updates the views' summaries, routes the changes through the read set, runs each query that they affect, and then
//! compiles and runs each new one. A task that runs out of *fuel* is undone, or left so that it can be redone from scratch.
//! So a caller can try a commit on a shared thread, and move it if it proves long. A large commit with unlimited fuel first
//! runs as many queries as it can in `parallel`. A commit can also be made in *turns*, which end between two queries and
//! change no result.

use std::{cmp::Reverse, collections::VecDeque};

use cutwater_engine::{
    budget::{Meter, OverBudget},
    eval::{join::Scratch, store::TableId},
};
use cutwater_plan::QueryId;
use cutwater_rows::Changes;
use foldhash::HashMap;

use crate::{
    Outcome, Tenant, clamp_amount,
    overload::Phase,
    read_set::QuerySlot,
    rebuild::Basis,
    routing::Routes,
    shapes::{Batch, ShapeKey},
    verdict::Growth,
};

/// With less fuel than this, nothing begins that is slow to undo, or whose work is not all metered.
const AMPLE_FUEL: i64 = 1 << 20;

/// The progress of a commit.
#[derive(Default)]
pub(crate) struct Commit {
    pub fuel: i64,
    pub is_fuel_limited: bool,
    /// The tenant's work with which its turn ends.
    pub turn_end: u64,
    pub is_summarized: bool,
    pub has_run_in_parallel: bool,
    /// If the next verdict is on rebuilds, their basis. And how the queries have grown since the last.
    pub basis: Option<Basis>,
    pub growths: Vec<Growth>,
    /// The same of the summaries, in bytes.
    pub summary_growths: Vec<(TableId, i64)>,
    pub phase: Phase,
    /// Whether the step is to [end early](Tenant::end_step_early).
    pub is_ending_early: bool,
    pub routes: Option<Routes>,
    /// The queries that have yet to run, the next one last.
    pub waiting: Vec<QuerySlot>,
    /// Those that have moved and been rewound, to which the changes have yet to be routed.
    pub rewound: Vec<QuerySlot>,
    /// The queries that have yet to be added, and the group that some are joining.
    pub batches: VecDeque<Batch>,
    pub joined: Option<QuerySlot>,
    /// Of each shape, the first query that comes back from a gap.
    pub first_resumed: HashMap<ShapeKey, QueryId>,
    /// The work that it has done.
    pub work: u64,
    pub outcomes: Vec<(QueryId, Outcome)>,
    pub scratch: Scratch,
}

/// The fuel ran out, or the turn is over.
pub(crate) struct Interrupted;

impl Commit {
    pub fn check_ample_fuel(&self) -> Result<(), Interrupted> {
        if self.fuel >= AMPLE_FUEL { Ok(()) } else { Err(Interrupted) }
    }

    /// A slot has been freed.
    pub fn forget(&mut self, slot: QuerySlot) {
        [&mut self.waiting, &mut self.rewound].into_iter().for_each(|slots| slots.retain(|&other| other != slot));
        self.joined.take_if(|joined| *joined == slot);
    }
}

impl Tenant {
    /// Applies what was staged. Returns the outcomes of the queries whose answer changed or that failed, by number.
    ///
    /// `None` means that about `fuel` units of work were not enough. Nothing more may then be staged until another
    /// call has finished the commit. A query that was interrupted starts again from scratch, so give that call plenty.
    pub fn commit(&mut self, fuel: u64) -> Option<Vec<(QueryId, Outcome)>> {
        loop {
            let outcomes = self.commit_in_turns(fuel, u64::MAX);
            if outcomes.is_some() || fuel < u64::MAX {
                return outcomes;
            }
        }
    }

    /// The same, but it also returns `None` after the query with which it has done `turn` units of work, and before a
    /// [long rebuild](Tenant::long_rebuild).
    pub fn commit_in_turns(&mut self, fuel: u64, turn: u64) -> Option<Vec<(QueryId, Outcome)>> {
        if self.is_between_commits() {
            self.apply_removals();
            self.note_unread_views();
        }
        let mut commit = self.unfinished.take().map_or_else(Commit::default, |commit| *commit);
        (commit.fuel, commit.turn_end) = (clamp_amount(fuel), self.work.saturating_add(turn));
        commit.is_fuel_limited = commit.fuel < Meter::UNLIMITED;
        commit.outcomes.append(&mut self.failed);
        if self.advance(&mut commit).is_err() {
            self.unfinished = Some(Box::new(commit));
            return None;
        }
        // A split in this commit has put it off, as its cost was not known.
        self.shapes.merge_at.iter_mut().filter(|due| **due == u64::MAX).for_each(|due| *due = self.work + commit.work);
        self.sweep();
        self.views.drop_unread_keys(&self.reads);
        commit.outcomes.sort_by_key(|&(query, _)| query);
        self.lost_answers.retain(|id, _| commit.outcomes.binary_search_by_key(id, |&(query, _)| query).is_ok());
        Some(commit.outcomes)
    }

    /// Whether the last commit has been finished.
    pub fn is_between_commits(&self) -> bool {
        self.unfinished.is_none()
    }

    /// The failures of a commit that is being staged or is unfinished, which are then left out of its outcomes.
    pub fn take_failures(&mut self) -> Vec<(QueryId, OverBudget)> {
        let outcomes = self.unfinished.iter_mut().map(|commit| &mut commit.outcomes).chain([&mut self.failed]);
        let failure =
            |outcome: &Outcome| if let Outcome::Failed(reason) = outcome { Some(reason.clone()) } else { None };
        let failed = outcomes.flat_map(|outcomes| outcomes.extract_if(.., |(_, outcome)| failure(outcome).is_some()));
        failed.filter_map(|(query, outcome)| Some((query, failure(&outcome)?))).collect()
    }

    /// What an unfinished commit has changed of a query's [`Tenant::answer`] so far.
    pub fn unfinished_changes(&self, query: QueryId) -> &[Changes] {
        match self.unfinished.iter().flat_map(|commit| &commit.outcomes).find(|(id, _)| *id == query) {
            Some((_, Outcome::Changed(changes))) => changes,
            _ => &[],
        }
    }

    pub(crate) fn check_turn(&self, commit: &Commit) -> Result<(), Interrupted> {
        if self.work < commit.turn_end { Ok(()) } else { Err(Interrupted) }
    }

    pub(crate) fn assert_finished(&self) {
        assert!(self.is_between_commits(), "a commit that ran out of fuel has to be finished first");
    }

    fn advance(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        self.apply_removals();
        commit.basis = self.rebuilding.or(commit.basis);
        for slots in [&mut commit.waiting, &mut commit.rewound] {
            slots.retain(|&slot| self.slots[slot as usize].is_some());
        }
        if !commit.is_summarized {
            let freed = self.freed.values().map(|need| need.size.bytes).sum::<i64>();
            self.staged_bytes = ((self.need() - self.settled).size.bytes + freed).max(0);
            self.summarize(commit)?;
        }
        if commit.routes.is_none() {
            let mut waiting = self.route(commit)?;
            self.prefetch_queries(&waiting);
            self.put_in_order(&mut waiting);
            commit.routes.iter().for_each(|routes| self.prefetch_code(&waiting, routes));
            if !self.shrunk.is_empty() {
                waiting.retain(|slot| !self.shrunk.contains(slot));
                waiting.extend(std::mem::take(&mut self.shrunk));
            }
            commit.waiting = waiting;
        }
        if std::mem::take(&mut self.has_restarted) {
            // They run last, as they may take all the room that there is until the verdict.
            let restarted = self.slots_where(|query| query.rebuild.is_some());
            commit.waiting.retain(|slot| !restarted.contains(slot));
            commit.waiting.splice(..0, restarted);
        }
        if self.rebuilding.take().is_some() {
            commit.waiting = self.slots_where(|_| true).into_iter().rev().collect();
        }
        let is_large = commit.routes.as_ref().is_some_and(|routes| routes.rows() > self.context.parallelism.rows());
        if !commit.is_fuel_limited
            && is_large
            && self.last_answers.is_empty()
            && !std::mem::replace(&mut commit.has_run_in_parallel, true)
        {
            self.run_in_parallel(commit);
        }
        self.finish_step(commit)?;
        self.merge_parts(commit)?;
        while !self.added.is_empty() {
            self.check_turn(commit)?;
            if commit.batches.is_empty() {
                commit.batches = self.plan_batches(&mut commit.first_resumed);
            }
            let mut batch = commit.batches.pop_front().expect("a batch for each query");
            let started = self.start_some(&mut batch, commit);
            if !batch.queries.is_empty() {
                commit.batches.push_front(batch);
            }
            started?;
            // They may fetch rows of public views.
            self.finish_step(commit)?;
        }
        self.end_yielding(commit)?;
        // An emptied map keeps a node, which would outweigh a small tenant.
        (self.added, self.moving, self.last_answers) = Default::default();
        Ok(())
    }

    /// Finds the queries that the changes of the views concern.
    fn route(&mut self, commit: &mut Commit) -> Result<Vec<QuerySlot>, Interrupted> {
        let mut meter = Meter::of_work(commit.fuel);
        let routes = self.reads.route(&self.views, (&self.context.symbols, self.context.parallelism), &mut meter);
        self.consume_fuel(commit, commit.fuel - meter.work);
        Ok(commit.routes.insert(routes.map_err(|_| Interrupted)?).slots())
    }

    /// Has queries run in the order of their ids, and rebuilds last. Their slots depend on the tenant's past.
    fn put_in_order(&self, waiting: &mut [QuerySlot]) {
        waiting
            .sort_by_key(|&slot| (self.query(slot).rebuild.is_none_or(|it| it.rewinds), Reverse(self.query(slot).id)));
    }

    /// Runs the queries that wait or move, and gives the verdict on them.
    pub(crate) fn finish_step(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        loop {
            self.start_parts(commit)?;
            self.release_retired(commit);
            self.run_waiting(commit)?;
            if !self.parts.is_empty() {
                continue;
            }
            if commit.is_ending_early {
                self.prepare_early_end(commit)?;
            } else if !commit.rewound.is_empty() {
                assert!(
                    commit.waiting.is_empty(),
                    "a query that was interrupted has no reads, and would lose its routes"
                );
                self.route(commit)?;
                commit.waiting = std::mem::take(&mut commit.rewound);
                self.put_in_order(&mut commit.waiting);
            } else if !self.dissolve_for_verdict(commit)? {
                let joined = commit.joined.take().and_then(|slot| self.slots[slot as usize].as_mut()?.group.as_mut());
                joined.into_iter().for_each(|group| group.joining = Vec::new());
                commit.routes = Some(Routes::default());
                self.commit_views();
                // The check above only has bounds to go by.
                if !self.dissolve_for_verdict(commit)? && !self.begin_reloading(commit) {
                    self.settle(commit);
                    return Ok(());
                }
            }
        }
    }

    /// Ends the step early, unless groups have to be dissolved and rewound first. What their members had is not known otherwise.
    fn prepare_early_end(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        commit.check_ample_fuel()?;
        if !self.dissolve(commit) {
            self.end_step_early(commit);
        }
        Ok(())
    }

    /// Dissolves the groups if the verdict might end a query. Returns whether it has.
    fn dissolve_for_verdict(&mut self, commit: &mut Commit) -> Result<bool, Interrupted> {
        if self.shapes.groups == 0 || !self.is_beyond(commit.basis) {
            return Ok(false);
        }
        commit.check_ample_fuel().map(|()| self.dissolve(commit))
    }

    pub(crate) fn consume_fuel(&mut self, commit: &mut Commit, work: i64) {
        commit.fuel -= work;
        commit.work += work as u64;
        self.work += work as u64;
    }

    pub(crate) fn commit_views(&mut self) {
        self.views.doubt(self.deleted_text_bytes());
        self.views.store.commit_in_parallel(self.parallelism);
        self.views.evict(&mut self.reads, &mut self.context.symbols, self.context.parallelism);
        self.measure_views();
        if std::mem::take(&mut self.abandoned_bytes) > 0 {
            self.swept_bytes = 0;
            self.sweep();
        }
    }
}
