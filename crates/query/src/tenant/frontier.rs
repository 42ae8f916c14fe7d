//! A tenant's frontier: how far it may advance, and the task that takes it there.
//!
//! A tenant's cut is the least of the registry's and those of the views that its queries read, and nothing is applied
//! for it beyond that. This is what keeps a diff free of glitches. So a query registered at cut n holds its tenant at
//! n - 1 until each of its views has reached n, and starts with all of them at exactly n. The cut is computed only on
//! demand, so an idle tenant costs nothing.
//!
//! The views of a storm come one after the other. While a tenant waits for the last, it *stages ahead* the large ones
//! that have come: their rows go into its tables, but no query runs. It then makes no commit before that cut's.

use std::{collections::BTreeSet, sync::Arc};

use cutwater_history::History;
use cutwater_protocol::{Cut, Marks, QueryId};
use cutwater_rows::Changes;
use cutwater_store::table::prefetch::prefetch;
use cutwater_tenant::Basis;
use cutwater_topology::ViewId;

use super::{
    Tenant, ViewState,
    mode::Mode,
    state::State,
    task::{AsOfRead, QueryStart, Task, TaskInput, TaskOutput},
};
use crate::{
    backlog::{Backlog, Upstream},
    earliest,
    events::{ReadRequest, Requester, TenantEvent},
    registry_client::Refusal,
};

/// A task takes the cuts of each view until they reach this size.
const TASK_BYTES: usize = cutwater_runtime::mib(1);
/// A task takes reads until the answers that it has to build reach this size, or its tenant's quota of memory.
const READ_BYTES: usize = cutwater_runtime::mib(64);

/// How far a tenant may advance, and whether it has anything to apply.
pub(crate) struct Frontier {
    /// The first cut that changes something for it.
    pub(crate) pending: Option<Cut>,
    /// The last cut that may be applied.
    limit: Cut,
    /// The stream that sets the limit.
    slowest: Upstream,
}

/// What a tenant's last skip has cost. The floor rises during a skip, so one that always skipped again might never catch up.
#[derive(Clone, Copy, Default)]
pub(super) enum Skip {
    /// It has been above the floor since.
    #[default]
    None,
    /// It goes to this cut.
    Running(Cut),
    /// The floor has risen by so many cuts meanwhile. The tenant goes on cut by cut, unless it falls twice as far below.
    Lost(u64),
}

impl Skip {
    /// The floor for a tenant whose next cut is `pending`, less what it may trail that by.
    fn excuse(&mut self, pending: Option<Cut>, floor: Cut) -> Cut {
        let lost = match *self {
            Skip::Running(cut) if pending.is_some_and(|it| it < floor) => floor.0.saturating_sub(cut.0),
            Skip::Lost(cuts) if pending.is_some_and(|it| it < floor) => cuts,
            _ => 0,
        };
        *self = if lost > 0 { Skip::Lost(lost) } else { Skip::None };
        Cut(floor.0.saturating_sub(2 * lost))
    }
}

/// What a tenant can do next.
pub(crate) enum Step {
    /// Run this task.
    Task(Box<Task>),
    /// Wait until a stream has reached a cut.
    Wait(Upstream, Cut),
    /// Nothing, until it is scheduled again.
    Idle,
    /// Be removed: it has no queries, and only these few rows.
    Remove(Vec<(ViewId, Changes)>),
}

impl Tenant {
    /// Advances the cut over all cuts that changed nothing for this tenant.
    pub(crate) fn catch_up(&mut self, backlog: &Backlog) -> Frontier {
        let own = [
            self.unstarted.keys().next().map(|&(cut, _)| cut),
            self.public_cuts.map(|(first, _)| first),
            self.next_switch(backlog),
            self.next_failure().map(Cut::next),
            self.departures.next_end().map(Cut::next),
        ];
        let pending = self.views.values().map(|state| state.pending).chain(own).flatten().min();
        let (limit, slowest) = self.limit(backlog);
        self.cut = self.cut.max(pending.map_or(limit, |pending| pending.previous().min(limit)));
        self.halted_at = (pending == Some(self.cut.next())).then_some(self.cut);
        Frontier { pending, limit, slowest }
    }

    /// Decides what to do next, and completes the reads that only waited for a cut.
    pub(crate) fn step(&mut self, backlog: &Backlog, history: &History, events: &mut Vec<TenantEvent>) -> Step {
        match self.state {
            State::Idle(_) => self.begin_task(backlog, history, events),
            State::Running => Step::Idle,
            State::Paused(_) => {
                let mut task = self.state.resume();
                self.departures.tell(&mut task.engine);
                task.forget(&self.removed);
                self.take_reads(true, history, &mut task.input, &mut task.output, events);
                Step::Task(task)
            }
        }
    }

    fn begin_task(&mut self, backlog: &Backlog, history: &History, events: &mut Vec<TenantEvent>) -> Step {
        let Frontier { pending, limit, slowest } = self.catch_up(backlog);
        if let (State::Idle(engine), true) = (&self.state, pending.is_some_and(|it| it <= limit)) {
            prefetch(&**engine);
        }
        let mut input = TaskInput { cut: self.cut, through: self.cut, ..TaskInput::default() };
        let mut output = TaskOutput::default();
        self.take_reads(true, history, &mut input, &mut output, events);
        if !input.reads.is_empty() {
            return self.lend_engine(backlog, input, output);
        }
        if let Some(without) = self.to_fork.take() {
            input.mode = Mode::Fork(Box::new(self.fork_input(without, backlog)));
            return self.lend_engine(backlog, input, output);
        }
        if let Some(wanted) = self.to_try.take() {
            input.mode = Mode::Trial(Box::new(self.plan_trial(wanted, backlog, &mut input)));
            return self.lend_engine(backlog, input, output);
        }
        let is_commit_due = !self.removed.is_empty() || pending.is_some_and(|it| it <= limit);
        let has_own_work = is_commit_due && self.staged_ahead <= Some(limit) || !self.uncompiled.is_empty();
        if !(std::mem::take(&mut self.has_read_pages) && has_own_work) {
            self.take_reads(false, history, &mut input, &mut output, events);
        }
        if !input.pages.is_empty() {
            let read = self.views.iter().filter(|(_, state)| state.read_from(self.cut) == Some(self.cut));
            let public = read.filter(|(view, _)| backlog.public_views.contains_key(view));
            input.replays.extend(public.map(|(&view, _)| backlog.replay(view, self.cut, self.cut)));
            self.has_read_pages = true;
            return self.lend_engine(backlog, input, output);
        }
        input.texts = self.uncompiled.iter().map(|(&(_, query), text)| (query, text.clone())).collect();
        (input.plan_bytes, input.plan_quota) = (self.plan_bytes, self.quotas.memory as usize);
        let has_other_work = input.reads.len() + input.texts.len() > 0;
        let commits = (has_other_work || is_commit_due) && self.staged_ahead <= Some(limit);
        if commits {
            // The floor may be waiting for an answer of a tenant that is too slow to hold it otherwise.
            let floor = history.floor.max(backlog.sealed.min(backlog.released));
            // A fork makes every diff, as it cannot let cursors expire.
            let floor = if self.id.is_fork() { Cut(0) } else { floor.min(limit) };
            self.choose_cuts(pending, limit, (floor, history.floor), backlog, &mut input);
            self.close_unread_views(backlog, &mut input, events);
            self.take_cuts(backlog, &mut input);
        }
        if commits || self.take_ahead(backlog, &mut input) || has_other_work {
            return self.lend_engine(backlog, input, output);
        }
        let requested =
            [&self.pending_reads, &self.saves].into_iter().filter_map(|reads| Some(reads.keys().next()?.0)).min();
        match self.staged_ahead.or(earliest(pending, requested)) {
            Some(cut) => Step::Wait(slowest, cut),
            None => self.dormant_rows().map_or(Step::Idle, Step::Remove),
        }
    }

    fn lend_engine(&mut self, backlog: &Backlog, mut input: TaskInput, output: TaskOutput) -> Step {
        (input.replayed, input.lists) = (backlog.replayed, self.lists.take());
        let mut engine = self.state.start();
        self.departures.tell(&mut engine);
        Step::Task(Box::new(Task::new(self.id, engine, backlog.interests.clone(), input, output)))
    }

    /// The last cut that may be applied, and the stream that sets it.
    fn limit(&self, backlog: &Backlog) -> (Cut, Upstream) {
        let mut limit = earliest(self.next_failure(), self.departures.next_end()).unwrap_or(backlog.registry);
        let mut slowest = Upstream::Registry;
        if let Some((start, _)) = self.uncompiled.keys().next() {
            limit = limit.min(start.previous());
        }
        for (&view, state) in &self.views {
            let upper = backlog.upper(view).unwrap_or_default();
            // A view holds nothing back before its first reader starts.
            if upper < limit
                && let Some(start) = self.awaited_from(view, state)
                && start.previous() < limit
            {
                limit = upper.max(start.previous());
                slowest = Upstream::View(view);
            }
        }
        (limit, slowest)
    }

    /// Decides how far a task goes, and whether it does so in one commit.
    /// It may skip to `floor`, and the cluster's is `published`.
    fn choose_cuts(
        &mut self,
        pending: Option<Cut>,
        limit: Cut,
        (floor, published): (Cut, Cut),
        backlog: &Backlog,
        input: &mut TaskInput,
    ) {
        let pending = pending.map(|pending| pending.max(self.cut.next()));
        let is_below = |floor| pending.is_some_and(|pending| pending < floor);
        let (excused, saved) =
            (self.skip.excuse(pending, floor), if is_below(floor) { self.skip_limit(floor, published) } else { floor });
        // The floor may be waiting for an answer that is to be saved.
        let skips = is_below(saved) && (is_below(excused) || saved < floor);
        input.through = if skips { saved } else { self.batch_end(backlog, limit) };
        input.through = input.through.max(self.staged_ahead.unwrap_or_default());
        let switch = self.next_switch(backlog).filter(|&switch| switch <= input.through);
        if skips {
            self.skip = Skip::Running(saved);
            input.through = switch.map_or(input.through, |_| saved);
            // Unless the tenant was too slow to hold the floor, only another copy's verdicts can have let that pass.
            let basis = if self.cut < backlog.released { Basis::Merged } else { Basis::Passed };
            input.mode = Mode::Skip(basis, switch.map(|_| Box::new(self.switch_at(saved, backlog))));
        } else if let Some(switch) = switch.filter(|&switch| switch == self.cut.next()) {
            (input.through, input.mode) = (switch, Mode::Switch(Box::new(self.switch_at(switch, backlog))));
        } else if let Some(switch) = switch {
            input.through = switch.previous();
        }
    }

    /// The last of the cuts up to `limit` that fit in one task.
    fn batch_end(&self, backlog: &Backlog, limit: Cut) -> Cut {
        // No cut is divided, and as a rule there is only one.
        if limit <= self.cut.next() && self.views.values().all(|it| it.pending.is_none_or(|cut| cut >= limit)) {
            return limit;
        }
        let end = |state: &ViewState| backlog.spool.cut_at_plain_size(state.queue, state.pending?, TASK_BYTES);
        let public_end =
            |&view| backlog.public_cut_at_size(view, self.views.get(&view)?.read_from(self.cut)?.next(), TASK_BYTES);
        self.views
            .values()
            .filter_map(end)
            .chain(backlog.public_views.keys().filter_map(public_end))
            .fold(limit, Cut::min)
    }

    /// Gives a task the large views that have reached the next cut, to stage ahead. Returns whether there are any.
    fn take_ahead(&mut self, backlog: &Backlog, input: &mut TaskInput) -> bool {
        let next = self.cut.next();
        let State::Idle(engine) = &self.state else { unreachable!("it has no task yet") };
        let large = self.views.iter_mut().filter(|(_, it)| [it.pending, it.large] == [Some(next); 2]);
        // A failure may call for a reprieve, which needs a commit.
        for (&view, state) in large.filter(|(view, _)| !engine.has_charged_indexes(view.0)) {
            (state.large, state.unstaged) = (None, next.next());
            let rows = backlog.spool.reader(state.queue, next, next);
            self.staged_bytes += rows.size();
            input.changes.push((view, rows));
            (input.mode, self.staged_ahead) = (Mode::Stage(next), Some(next));
        }
        matches!(input.mode, Mode::Stage(_))
    }

    /// The operator follows a view only while one of its queries reads that, or it would come to hold every row there is.
    /// The task that removes the last of them forgets the view's rows.
    fn close_unread_views(&mut self, backlog: &Backlog, input: &mut TaskInput, events: &mut Vec<TenantEvent>) {
        if backlog.is_operators && !self.id.is_fork() && !self.removed.is_empty() {
            let is_unread = |&view: &_, state: &mut ViewState| {
                state.readers.is_empty() && self.departures.read_from(view).is_none()
            };
            input.closed.extend(self.views.extract_if(.., is_unread).map(|(view, _)| view));
            events.extend(input.closed.iter().map(|&view| TenantEvent::CloseView(self.id, view)));
        }
    }

    /// Gives a task the queries to start and remove, and the cuts to apply.
    fn take_cuts(&mut self, backlog: &Backlog, input: &mut TaskInput) {
        (input.first_commit, input.staged_bytes) = (self.staged_ahead, std::mem::take(&mut self.staged_bytes));
        input.removed = std::mem::take(&mut self.removed);
        let starts = self.unstarted.iter().take_while(|((cut, _), _)| *cut <= input.through);
        let starts = starts.filter(|((_, query), _)| input.mode.switch().is_none_or(|it| !it.suspends(*query)));
        input.starts.extend(starts.map(|(&(cut, query), compiled)| QueryStart {
            cut,
            query,
            compiled: compiled.clone(),
        }));
        input.unconcerned_through = Some(self.public_cuts.map_or(input.through, |(first, _)| first.previous()));
        for (&view, state) in &mut self.views {
            state.taken = backlog.upper(view).map(|upper| upper.min(input.through));
            if let Some(public) = backlog.public_views.get(&view) {
                let Some(from) = state.read_from(self.cut).filter(|&from| from <= input.through) else { continue };
                input.public_views.push((view, public.rows.clone()));
                input.replays.push(backlog.replay(view, from, input.through));
                // Any of these cuts may matter, as the ones before it may change which keys are read.
                for (cut, size) in public.changes(from.next()..=input.through) {
                    *input.public_cuts.entry(cut).or_default() += size;
                }
            } else if let (Some(pending), Some(taken)) = (state.pending, state.taken)
                && pending <= taken
            {
                input.changes.push((view, backlog.spool.reader(state.queue, pending.max(state.unstaged), taken)));
            }
        }
    }

    /// A query's present answer, if no task has to work that out.
    pub(super) fn known_answer(&self, id: QueryId) -> Option<Arc<Changes>> {
        self.suspensions.answers.get(&id).cloned().or_else(|| self.queries[&id].answer.upgrade())
    }

    /// Gives a task the reads whose cut has been reached, as many as fit: those of saves, or else those of watches.
    fn take_reads(
        &mut self,
        of_saves: bool,
        history: &History,
        input: &mut TaskInput,
        output: &mut TaskOutput,
        events: &mut Vec<TenantEvent>,
    ) {
        let mut counted = BTreeSet::new();
        let enough = input.read_bytes + READ_BYTES.min(self.quotas.memory.max(1) as usize);
        while input.read_bytes < enough && !input.pages.is_full() {
            let reads = if of_saves { &mut self.saves } else { &mut self.pending_reads };
            let Some(due) = reads.first_entry().filter(|due| due.key().0.max(history.start) <= self.cut) else {
                return;
            };
            let ((requested, requester), mut request) = due.remove_entry();
            if let ReadRequest::Combined(_, combinations) = &mut request {
                let read =
                    AsOfRead { combinations: std::mem::take(combinations), ..AsOfRead::new(requester, requested) };
                if self.take_combinations(read, history, input, output) {
                    continue;
                }
            }
            let (ids, not_before) = match &request {
                ReadRequest::Latest(ids) | ReadRequest::Page(ids, _) => (ids, self.cut),
                ReadRequest::AsOf(ids) => (ids, requested),
                ReadRequest::Progress(_) | ReadRequest::Combined(..) => {
                    if let Requester::Watch(key) = requester {
                        events.push(TenantEvent::CutReached(key));
                    }
                    continue;
                }
            };
            let Some(queries) = ids.iter().map(|&id| self.live(id)).collect::<Option<Vec<_>>>() else { continue };
            // A fork's diffs may have been trimmed since the request, and the history then begins beyond this cut.
            let first = queries.iter().map(|query| query.since.min(self.cut)).fold(requested, Cut::max);
            let (gaps, cut) = (self.suspensions.gaps_of(ids), first.max(not_before));
            let cut = match (&request, requester) {
                (ReadRequest::Latest(_), _) => Some(gaps.last_outside(cut)).filter(|&cut| cut >= first),
                (ReadRequest::Page(..), _) => Some(cut)
                    .filter(|_| !self.suspensions.answers.contains_key(&ids[0]))
                    .filter(|&cut| !gaps.contains(cut)),
                // Only an evaluator that has missed a gap can have served such a cursor.
                (_, Requester::Save(pin)) if self.suspensions.marks_at(pin.query, requested) == Marks::All => {
                    self.give_up(pin, Refusal::Final);
                    continue;
                }
                (_, Requester::Save(..)) => Some(cut),
                (_, Requester::Watch(_)) => gaps.first_outside(cut),
            };
            let Some(cut) = cut else {
                if let Requester::Watch(key) = requester {
                    events.push(TenantEvent::ReadSuspended(key));
                }
                self.suspensions.reads.insert((requested, requester), request);
                continue;
            };
            if let (ReadRequest::Page(_, read), Requester::Watch(key)) = (&request, requester) {
                self.take_page((key, ids[0], read.clone()), history, &mut input.pages);
                continue;
            }
            let mut read = AsOfRead { queries: Vec::with_capacity(ids.len()), ..AsOfRead::new(requester, cut) };
            for (&id, query) in ids.iter().zip(queries) {
                let since = history.diffs.change(id, cut, self.cut);
                if let Some(answer) = self.known_answer(id) {
                    output.answers.insert(id, answer);
                }
                // The present answer is built once, however many read it.
                let is_made = since.size() == 0 && (output.answers.contains_key(&id) || !counted.insert(id));
                if !is_made {
                    input.read_bytes += query.answer_bytes + since.size();
                }
                read.queries.push((id, since));
            }
            input.reads.push(read);
        }
    }
}
