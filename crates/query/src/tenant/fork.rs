//! A tenant's fork: a second evaluation of those of its queries that read no lagging view, which goes on ahead of it.
//!
//! A tenant has one cut, so a view that lags holds back all its queries. A fork is a [`Tenant`] too. It starts at its
//! tenant's cut with a copy of the rows of the other views, and evaluates their queries from scratch there. Diffs are a
//! function of the logs, so it makes those that its tenant will. Whichever comes to a cut first adds them to the history.
//!
//! The tenant stays the authority: it alone fails queries, saves answers and drops history. A query that is too much for
//! the fork only leaves it. So nothing has to be merged when the tenant has caught up, and a fork can be dropped at any time.
//!
//! But what a fork has served must stand, whatever the other queries turn out to need. So it leaves them the room that they had, and publishes a
//! commit only once the registry has granted it a *lead* there. If they have grown beyond that room, it is they who [fail](super::reprieve).

use std::collections::BTreeSet;

use cutwater_engine::Patience;
use cutwater_history::History;
use cutwater_protocol::{Cut, CutRange, QueryId, log::Lead};
use cutwater_tenant::{Basis, Tenant as Engine};
use cutwater_topology::ViewId;

use super::{QueryText, Task, Tenant, ViewState, mode::ForkInput};
use crate::backlog::Backlog;

/// To compile and start a query takes about as long as to derive so many rows.
const QUERY_ROWS: u64 = 256;

pub(crate) struct Fork {
    pub(crate) tenant: Tenant,
    /// The views that lagged. It has neither their rows nor their readers.
    pub(crate) without: BTreeSet<ViewId>,
    /// Its tenant has passed the cuts up to this one, or it has a lead for its commits there.
    pub(crate) led: Cut,
    /// Whether it only waits for its engine to be emptied.
    pub(crate) is_dropped: bool,
}

/// What a fork knows of its tenant from the time when it was made.
pub(super) struct Origin {
    cut: Cut,
    /// The views for whose indexes the tenant was charged, or may be once a suspended query resumes.
    charged: BTreeSet<usize>,
}

impl Origin {
    /// In place of a fork's [affordable sizes](Engine::affordable_sizes). Its tenant may have no room left, and then fails a query for any
    /// growth of a public view whose index it is charged for. So the fork affords nothing there: it commits, and gets a lead, at each change.
    pub(super) fn sure_sizes(&self, fork: &Tenant, engine: &Engine) -> Vec<(usize, usize)> {
        // An index that is free here is charged there if the other queries have taken the free ones before it.
        let has_later_reader = |view| {
            let last = fork.views.get(&ViewId(view)).and_then(|state| state.readers.last());
            last.is_some_and(|&(start, _)| start > self.cut)
        };
        let may_be_charged =
            |&view: &usize| engine.has_charged_indexes(view) || self.charged.contains(&view) || has_later_reader(view);
        engine.searched_public_views().filter(may_be_charged).map(|view| (view, 0)).collect()
    }
}

impl Tenant {
    /// Whether a query reads any of these views, as far as it has been compiled.
    pub(crate) fn query_reads(&self, id: QueryId, views: &BTreeSet<ViewId>) -> bool {
        let Some(query) = self.queries.get(&id) else { return false };
        let mut states = views.iter().filter_map(|view| self.views.get(view));
        states.any(|state| state.readers.contains(&(query.registered, id)))
    }

    /// At most about how many rows a fork without these views has to copy and to derive.
    pub(crate) fn rows_to_fork(&self, without: &BTreeSet<ViewId>) -> u64 {
        let copied = self.views.iter().filter(|(view, _)| !without.contains(view));
        let copied = copied.map(|(_, state)| state.rows.unsigned_abs()).sum::<u64>();
        copied + self.usage.rows + self.usage.reads + QUERY_ROWS * self.queries.len() as u64
    }

    pub(super) fn fork_input(&self, without: BTreeSet<ViewId>, backlog: &Backlog) -> ForkInput {
        let staged = |state: &ViewState| {
            let pending = state.pending.filter(|&pending| pending < state.unstaged);
            pending.map(|from| backlog.spool.reader(state.queue, from, state.unstaged.previous())).unwrap_or_default()
        };
        let copied = self.views.iter().filter(|(view, _)| !without.contains(view));
        ForkInput { views: copied.map(|(&view, state)| (view, staged(state))).collect(), without }
    }

    /// Its fork, given an engine with the rows that it has applied.
    pub(crate) fn fork(&self, (engine, without): (Box<Engine>, BTreeSet<ViewId>), backlog: &mut Backlog) -> Fork {
        let mut fork = Tenant::with_engine(self.id.fork(), self.name.clone(), self.quotas, engine);
        fork.cut = self.cut.previous();
        let mut charged = BTreeSet::from_iter(self.affordable_sizes.iter().map(|&(view, _)| view));
        for (&view, state) in self.views.iter().filter(|(view, _)| !without.contains(view)) {
            let copy = fork.view_state(view);
            (copy.rows, copy.pending) = (state.rows, state.pending);
            backlog.spool.copy(state.queue, copy.queue);
        }
        for (&id, query) in self.queries.iter().filter(|&(&id, _)| !self.query_reads(id, &without)) {
            let Some(text) = query.text.clone().filter(|_| query.last_answered.is_none()) else { continue };
            if self.verdicts.is_in_gap(id, self.cut) || self.verdicts.last_bound(id) > self.cut {
                continue;
            }
            let start = query.registered.max(self.cut);
            let restored = (query.registered <= self.cut).then_some(Basis::Passed).or(text.restored);
            // A query that leaves the fork goes on in its tenant.
            fork.register(id, start, QueryText { restored, patience: Patience::new(1), ..text });
            (fork.queries[&id].first_cut, fork.queries[&id].trimmed) = (query.first_cut, query.trimmed);
            // One that is suspended is compiled when it resumes.
            if fork.suspensions.copy(id, &self.suspensions) {
                fork.uncompiled.remove(&(start, id));
                fork.queries.entry(id).and_modify(|copy| copy.answer_bytes = query.answer_bytes);
                for (&view, _) in self.views.iter().filter(|(_, it)| it.readers.contains(&(query.registered, id))) {
                    fork.view_state(view).readers.insert((start, id));
                    charged.insert(view.0);
                }
            }
        }
        fork.origin = Some(Box::new(Origin { cut: self.cut, charged }));
        fork.left_out = self.queries.keys().copied().filter(|id| !fork.queries.contains_key(id)).collect();
        Fork { tenant: fork, without, led: self.cut, is_dropped: false }
    }
}

impl Fork {
    /// Whether it evaluates all of these queries.
    pub(crate) fn has(&self, queries: &[QueryId]) -> bool {
        queries.iter().all(|query| self.tenant.queries.contains_key(query))
    }

    /// The lead that it needs before a task's results are published, if any.
    pub(crate) fn wanted_lead(&mut self, task: &Task, parent: &Tenant) -> Option<Lead> {
        if task.is_paused || task.output.committed <= self.led {
            return None;
        }
        let (left_out, without) = (&mut self.tenant.left_out, self.without.clone());
        left_out.extend(task.output.judged.iter().map(|&(id, ..)| id));
        left_out.extend(task.output.failures.iter().map(|&(id, _)| id));
        left_out.retain(|&id| parent.live(id).is_some() && !parent.query_reads(id, &without));
        let cuts = CutRange { after: task.input.cut.max(self.led), through: task.output.reached };
        Some(Lead { cuts, without, except: left_out.clone() })
    }

    /// Lets go of the queries that have failed here, or have turned out to read a view that it lacks.
    pub(crate) fn shed_queries(&mut self, history: &mut History) {
        let Fork { tenant, without, .. } = self;
        let is_shed = |&id: &QueryId| tenant.live(id).is_none() || tenant.query_reads(id, without);
        for id in Vec::from_iter(tenant.queries.keys().copied().filter(is_shed)) {
            tenant.end(id, None, history);
        }
    }

    /// Takes note of how far back its tenant still has each query's history.
    pub(crate) fn follow_history(&mut self, parent: &Tenant) {
        for (id, query) in &mut self.tenant.queries {
            query.since = parent.queries.get(id).map_or(query.since, |original| original.since);
        }
    }

    /// Ends all its queries and drops its backlog. Its last task then frees the rest.
    pub(crate) fn drop_all(&mut self, backlog: &mut Backlog, history: &mut History) {
        for id in Vec::from_iter(self.tenant.queries.keys().copied()) {
            self.tenant.end(id, None, history);
        }
        std::mem::take(&mut self.tenant.views).into_values().for_each(|state| backlog.spool.remove(state.queue));
        self.is_dropped = true;
    }
}
