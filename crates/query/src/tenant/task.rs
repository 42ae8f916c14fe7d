//! A task: a tenant's engine together with a batch of work for it, which can run on any thread.
//!
//! Most tasks take microseconds, and run inline on the role's thread. One that is known to be heavy, or that runs out
//! of fuel, moves to the worker pool, so that no tenant waits for another. It changes only its own tenant's state.
//!
//! A task compiles new queries, then serves reads at the tenant's cut, then applies cuts. Each cut that changes anything
//! for the tenant is one commit. So the diffs are the same however the cuts are batched into tasks.
//!
//! One commit can run thousands of queries, each with the whole quota of work. So a task in the pool *pauses* between two
//! of them after each turn. That gives its thread to others, and lets it hear of deletions and read answers to be saved.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
};

use cutwater_history::DiffReader;
use cutwater_protocol::{Cut, QueryId};
use cutwater_rows::{Changes, Sign, Tally};
use cutwater_tenant::{Outcome, Pin, PublicView, Tenant as Engine, difference};
use cutwater_topology::ViewId;

use super::{
    combination::Combination,
    compiled::{CompiledQuery, Failure, QueryText},
    diff::{Diff, rows_of_sign},
    lists::Lists,
    mode::Mode,
    pages::Pages,
    reprieve::Reprieve,
    trial::Trial,
    verdicts::Leaving,
};
use crate::{
    backlog::Interests,
    earliest,
    events::{ReadResult, Requester, SignedRows},
    spool::SpoolReader,
    tenant_id::TenantId,
};

/// A task is light if it reads no more than this many bytes, for a tenant of no more than `LIGHT_ROWS` rows and
/// keys and `LIGHT_MEMORY`. A query that runs out of fuel starts again from scratch, and to free what one had is not
/// metered. Only a small tenant can afford either.
const LIGHT_BYTES: usize = cutwater_runtime::kib(8);
const LIGHT_ROWS: u64 = 50_000;
const LIGHT_MEMORY: u64 = cutwater_runtime::mib(64) as u64;
/// How many queries a light task may add and remove, and the size of the plans that it adds. Neither is metered.
const LIGHT_QUERIES: usize = 16;
const LIGHT_PLAN_BYTES: usize = cutwater_runtime::kib(256);
/// The work that a light task may do: a millisecond or two.
const LIGHT_FUEL: u64 = 50_000;
/// A task in the pool applies no further cut once it has done this much work, or made this many bytes of diffs.
const POOL_WORK: u64 = 2_000_000;
const DIFF_BYTES: usize = cutwater_runtime::mib(1);
/// A turn ends with the query that takes its commit to this much work, or with this many texts compiled.
const TURN_WORK: u64 = 20_000_000;
const TURN_TEXTS: usize = 256;
/// So many texts in a row of one shape count as one.
const KNOWN_TEXTS: usize = 32;
/// The cost of each further turn, as a number of bytes to read.
const TURN_BYTES: usize = cutwater_runtime::kib(256);
/// The fixed cost of a task, and that of compiling, starting or removing a query, each as a number of bytes to read.
const OPERATION_BYTES: usize = 1 << 10;
/// How many entries of the backlog the engine is given at a time: enough to share among threads.
const STAGED_ENTRIES: usize = 180;

pub(crate) struct Task {
    pub(crate) tenant: TenantId,
    pub(crate) engine: Box<Engine>,
    interests: Interests,
    pub(crate) input: TaskInput,
    pub(crate) output: TaskOutput,
    /// The cut whose commit has been staged.
    pub(super) staged: Option<Cut>,
    /// The queries that start with that commit.
    starting: BTreeSet<QueryId>,
    pub(super) reprieve: Reprieve,
    /// Whether any of its turns has been part of a long rebuild.
    pub(crate) has_long_rebuild: bool,
    /// Whether a turn has ended before it was done.
    pub(crate) is_paused: bool,
}

/// What a task is to do.
#[derive(Default)]
pub(crate) struct TaskInput {
    pub(crate) mode: Mode,
    /// The tenant's cut.
    pub(crate) cut: Cut,
    /// The last cut to apply.
    pub(crate) through: Cut,
    /// The last cut that may have been applied before the evaluator started.
    pub(crate) replayed: Cut,
    /// If earlier tasks have staged rows, their cut. No commit comes before it.
    pub(crate) first_commit: Option<Cut>,
    pub(crate) texts: VecDeque<(QueryId, QueryText)>,
    /// How many bytes the texts and plans of all its queries may take, unless these are restored.
    pub(crate) plan_quota: usize,
    /// The size of those that it has.
    pub(crate) plan_bytes: usize,
    pub(crate) reads: Vec<AsOfRead>,
    /// With any of these, it applies no cut.
    pub(super) pages: Pages,
    pub(super) lists: Option<Box<Lists>>,
    pub(crate) removed: Vec<QueryId>,
    /// The views whose rows are to be forgotten.
    pub(crate) closed: Vec<ViewId>,
    pub(crate) public_views: Vec<(ViewId, PublicView)>,
    /// For each of those, a version from which on it can be read, and its later flips.
    pub(crate) replays: Vec<(Pin, SpoolReader)>,
    /// The cuts that change any of those, each with the size of its changes.
    pub(crate) public_cuts: BTreeMap<Cut, usize>,
    /// Up to this cut, those are known to change no key that the tenant reads. With none, each takes a commit.
    pub(crate) unconcerned_through: Option<Cut>,
    pub(crate) changes: Vec<(ViewId, SpoolReader)>,
    /// In the order of their cuts.
    pub(crate) starts: VecDeque<QueryStart>,
    /// About how many bytes the reads go through.
    pub(crate) read_bytes: usize,
    /// The size of the rows that were staged ahead, whose queries have yet to run.
    pub(crate) staged_bytes: usize,
}

/// What a task has done.
#[derive(Default)]
pub(crate) struct TaskOutput {
    /// The last cut applied.
    pub(crate) reached: Cut,
    /// That of its last commit.
    pub(super) committed: Cut,
    pub(crate) compiled: Vec<(QueryId, CompiledQuery)>,
    /// Whole answers at the tenant's cut before the task. Those that are known already may be put here beforehand.
    pub(crate) answers: BTreeMap<QueryId, Arc<Changes>>,
    pub(crate) read_results: Vec<ReadResult>,
    /// In the order of their cuts.
    pub(crate) diffs: VecDeque<Diff>,
    /// The queries that cannot be compiled.
    pub(crate) failures: Vec<(QueryId, Failure)>,
    /// Those that have failed in the engine, each with its first cut without an answer.
    pub(super) judged: Vec<(QueryId, Cut, Failure)>,
    /// The same with their last answers, and those that have been suspended for a verdict.
    pub(super) left: Vec<Leaving>,
    pub(crate) trial: Option<Box<Trial>>,
    /// The public views of which the tenant has begun to read further keys.
    pub(crate) views_with_new_keys: BTreeSet<ViewId>,
    /// The engine of a fork, and the views that it is without.
    pub(crate) fork: Option<(Box<Engine>, BTreeSet<ViewId>)>,
    diff_bytes: usize,
}

/// A query, and the cut at which it starts.
pub(crate) struct QueryStart {
    pub(crate) cut: Cut,
    pub(crate) query: QueryId,
    pub(crate) compiled: Arc<CompiledQuery>,
}

/// A read of some answers as of one cut. They are computed by undoing the later diffs on the present answers.
pub(crate) struct AsOfRead {
    pub(crate) requester: Requester,
    pub(crate) cut: Cut,
    /// Each query, with its diffs since that cut.
    pub(crate) queries: Vec<(QueryId, DiffReader)>,
    /// In place of those, for any other change.
    pub(super) combinations: Vec<Combination>,
}

impl AsOfRead {
    /// One of no query yet.
    pub(super) fn new(requester: Requester, cut: Cut) -> Self {
        AsOfRead { requester, cut, queries: Vec::new(), combinations: Vec::new() }
    }
}

impl Task {
    pub(crate) fn new(
        tenant: TenantId,
        engine: Box<Engine>,
        interests: Interests,
        input: TaskInput,
        output: TaskOutput,
    ) -> Self {
        input.assert_fits_mode();
        let (staged, starting, reprieve, has_long_rebuild, is_paused) = Default::default();
        Task { tenant, engine, interests, input, output, staged, starting, reprieve, has_long_rebuild, is_paused }
    }

    /// Runs the task if it is light. Returns whether it has finished.
    pub(crate) fn try_inline(&mut self) -> io::Result<bool> {
        if self.is_light() { self.run(LIGHT_FUEL, LIGHT_FUEL / 2) } else { Ok(false) }
    }

    /// Runs a turn of the task. If a paused one has been given answers to save, that is all of the turn.
    pub(crate) fn run_in_pool(&mut self) -> io::Result<()> {
        if self.is_paused && self.saves() {
            return self.read_all();
        }
        self.is_paused = !self.run(u64::MAX, POOL_WORK)?;
        Ok(())
    }

    /// Whether its next turn only reads answers to be saved.
    pub(crate) fn saves(&self) -> bool {
        self.input.reads.last().is_some_and(|read| matches!(read.requester, Requester::Save(..)))
    }

    /// Takes some queries that have ended out of what it has yet to do.
    pub(super) fn forget(&mut self, ended: &[QueryId]) {
        let queries = BTreeSet::from_iter(ended.iter().copied());
        self.input.texts.retain(|(query, _)| !queries.contains(query));
        self.input.starts.retain(|start| !queries.contains(&start.query));
        for query in queries {
            self.input.mode.switch_mut().into_iter().for_each(|switch| _ = switch.forget(query));
            self.reprieve.spared.remove(&query);
            self.engine.remove(query);
        }
    }

    /// Whether all that it does without a meter takes little time.
    fn is_light(&self) -> bool {
        let TaskInput { texts, starts, removed, public_views, replays, .. } = &self.input;
        if !self.input.pages.is_empty() {
            return self.own_bytes() <= LIGHT_BYTES && replays.iter().all(|(pin, _)| pin.is_recent());
        }
        let has_few_operations = texts.is_empty() && starts.len() + removed.len() <= LIGHT_QUERIES;
        let builds_no_large_index = |(_, rows): &(_, PublicView)| {
            rows.held() as u64 <= LIGHT_ROWS || starts.is_empty() && rows.has_complete_indexes()
        };
        has_few_operations
            && !self.is_paused
            && matches!(self.input.mode, Mode::Advance | Mode::Stage(_))
            && self.own_bytes() + self.public_bytes() <= LIGHT_BYTES
            && starts.iter().map(|start| start.compiled.plan_bytes).sum::<usize>() <= LIGHT_PLAN_BYTES
            && self.rows() <= LIGHT_ROWS
            && self.engine.usage().bytes <= LIGHT_MEMORY
            && replays.iter().all(|(pin, _)| pin.is_recent())
            && public_views.iter().all(builds_no_large_index)
    }

    /// An estimate of its running time, as a number of bytes to read.
    pub(crate) fn cost(&self) -> u64 {
        if self.is_paused {
            return TURN_BYTES as u64;
        }
        let TaskInput { texts, starts, removed, .. } = &self.input;
        let operations = 1 + texts.len() + starts.len() + removed.len();
        // The engine goes through the changes of public views or through the tenant's rows, whichever is less.
        (self.own_bytes() + OPERATION_BYTES * operations) as u64 + self.rows().min(self.public_bytes() as u64)
    }

    /// How many rows the tenant has, and keys that it has read.
    fn rows(&self) -> u64 {
        let usage = self.engine.usage();
        usage.rows + usage.view_rows + usage.reads
    }

    /// How many bytes of the tenant's own rows the task goes through.
    fn own_bytes(&self) -> usize {
        let TaskInput { changes, read_bytes, staged_bytes, .. } = &self.input;
        changes.iter().map(|(_, rows)| rows.size()).sum::<usize>() + read_bytes + staged_bytes
    }

    /// By how many bytes public views change in it.
    fn public_bytes(&self) -> usize {
        self.input.public_cuts.values().sum()
    }

    /// Returns false if a commit needed more than `fuel`, or the turn is over. Applies no further cut after `enough` work.
    fn run(&mut self, fuel: u64, enough: u64) -> io::Result<bool> {
        self.engine.prefetch();
        let mut left = TURN_TEXTS * KNOWN_TEXTS;
        while let Some((query, text)) = self.input.texts.pop_front_if(|_| left >= KNOWN_TEXTS) {
            left -= KNOWN_TEXTS;
            let limit = text.restored.map_or(self.input.plan_quota, |basis| self.engine.rebuild_bytes(basis));
            match text.compile(limit.saturating_sub(self.input.plan_bytes)) {
                Ok(compiled) => {
                    let last = self.output.compiled.last().map(|(_, last)| &last.instance.template);
                    if last.is_some_and(|last| Arc::ptr_eq(last, &compiled.instance.template)) {
                        left += KNOWN_TEXTS - 1;
                    }
                    self.input.plan_bytes += compiled.plan_bytes;
                    self.output.compiled.push((query, compiled));
                }
                Err(reason) => self.output.failures.push((query, reason)),
            }
        }
        self.read_all()?;
        if !self.input.texts.is_empty() {
            return Ok(false);
        }
        if !self.input.pages.is_empty() {
            self.input.pin_public_views(self.input.cut)?;
            self.output.reached = self.input.cut;
            return self.input.pages.serve((&self.engine, &mut self.input.lists), self.input.cut, fuel);
        }
        match self.input.mode {
            Mode::Fork(ref fork) => self.output.fork = Some((fork.copy_engine(&self.engine)?, fork.without.clone())),
            Mode::Trial(_) => {
                let Mode::Trial(mut trial) = std::mem::take(&mut self.input.mode) else { unreachable!() };
                self.input.pin_public_views(self.input.cut)?;
                trial.copy_views(&mut self.engine, &mut self.input);
                self.output.trial = Some(trial);
            }
            Mode::Stage(cut) => {
                self.engine.set_replaying(cut <= self.input.replayed);
                self.stage_rows(cut)?;
            }
            Mode::Advance | Mode::Skip(..) | Mode::Switch(_) => {}
        }
        let before = self.engine.usage().work;
        while let Some(cut) = self.stage()? {
            let Some(outcomes) = self.engine.commit_in_turns(fuel, TURN_WORK) else {
                self.take_failures();
                return Ok(false);
            };
            self.record(cut, outcomes);
            let is_enough = self.engine.usage().work - before >= enough || self.output.diff_bytes >= DIFF_BYTES;
            // A task that has paused has done enough in its earlier turns. A failure may call for a reprieve at its cut.
            if self.is_paused || is_enough || !self.output.judged.is_empty() {
                return Ok(true);
            }
        }
        self.output.reached = self.input.through;
        Ok(true)
    }

    /// A query that has failed has no answer in the engine, so that must be taken before the next read, commit or no commit.
    fn take_failures(&mut self) {
        self.engine.take_failures().into_iter().for_each(|(query, reason)| self.fail(query, reason.into()));
    }

    fn fail(&mut self, query: QueryId, failure: Failure) {
        let cut = self.staged.unwrap_or_default().max(self.input.cut.next());
        let lost = self.engine.take_lost_answer(query);
        let last = self.input.mode.switch_mut().and_then(|switch| switch.forget(query));
        self.output.judged.push((query, cut, failure));
        if !self.reprieve.has_begun {
            let last = last.filter(|_| lost.is_empty()).unwrap_or_else(|| lost.into());
            self.output.left.push(Leaving::new(query, cut, last));
        } else if self.reprieve.spared.remove(&query).is_none() {
            let last = self.take_back(query, cut, &lost);
            self.output.left.push(Leaving::new(query, cut, last.into()));
        }
    }

    /// Undoes what the first commit at a cut has done to a query's answer, and returns the answer before that.
    fn take_back(&mut self, query: QueryId, cut: Cut, answer: &Changes) -> Changes {
        let mut net = Tally::default();
        net.add_all(answer);
        self.output.diffs.retain(|diff| {
            let is_undone = (diff.query, diff.cut) == (query, cut);
            if is_undone {
                diff.rows.to_lists().into_iter().for_each(|rows| net.subtract_all(&rows));
            }
            !is_undone
        });
        if self.starting.contains(&query) { Changes::default() } else { rows_of_sign(&net, Sign::Insert) }
    }

    fn read_all(&mut self) -> io::Result<()> {
        std::mem::take(&mut self.input.reads).into_iter().try_for_each(|read| self.read(read))
    }

    fn read(&mut self, AsOfRead { requester, cut, queries, combinations }: AsOfRead) -> io::Result<()> {
        let mut parts = Vec::new();
        for (index, (query, since)) in queries.into_iter().enumerate() {
            let present = &self.present_answer(query);
            if since.size() == 0 {
                parts.push(SignedRows { query: index, sign: Sign::Insert, rows: present.clone() });
                continue;
            }
            let mut net = Tally::default();
            net.add_all(present);
            since.drain(|diff| net.subtract_all(diff))?;
            parts.extend(signed_rows(index, &net));
        }
        for (index, combination) in combinations.into_iter().enumerate() {
            let query = combination.query;
            parts.extend(combination.rows(index, &mut || self.present_answer(query))?);
        }
        parts.retain(|part| !part.rows.is_empty());
        if let (Requester::Save(..), Some(SignedRows { rows, .. })) = (requester, parts.first_mut()) {
            *rows = Arc::new(super::past::sorted(rows));
        }
        self.output.read_results.push(ReadResult { requester, cut, parts });
        Ok(())
    }

    /// The same as [`Task::answer_before`], which it works out only once.
    fn present_answer(&mut self, query: QueryId) -> Arc<Changes> {
        let present = self.output.answers.get(&query).cloned().unwrap_or_else(|| self.answer_before(query));
        self.output.answers.insert(query, present.clone());
        present
    }

    /// A query's answer at the tenant's cut, whatever the task has done since.
    fn answer_before(&self, query: QueryId) -> Arc<Changes> {
        let switch = self.input.mode.switch().filter(|_| self.staged.is_some());
        if let Some(answer) = switch.and_then(|switch| switch.last_answer(query)) {
            return answer.clone();
        }
        let diffs = self.output.diffs.iter().filter(|diff| diff.query == query).flat_map(|diff| diff.rows.to_lists());
        let left = self.output.left.iter().find(|left| left.query == query);
        let unfinished = self.engine.unfinished_changes(query).iter().filter(|_| left.is_none());
        let mut later = diffs.chain(unfinished.cloned()).peekable();
        let latest = left.map_or_else(|| Arc::new(self.engine.answer(query)), |left| left.last_answer.clone());
        if later.peek().is_none() {
            return latest;
        }
        let mut net = Tally::default();
        net.add_all(&latest);
        later.for_each(|diff| net.subtract_all(&diff));
        Arc::new(rows_of_sign(&net, Sign::Insert))
    }

    /// Whether it is known which cuts since the engine's last commit have changed what it reads of public views.
    ///
    /// It is not if the engine may hold rows for a query that is no longer among a view's readers. And a fork commits at each change.
    fn knows_its_concerns(&self) -> bool {
        let TaskInput { mode, removed, cut, unconcerned_through, .. } = &self.input;
        matches!(mode, Mode::Advance)
            && removed.is_empty()
            && unconcerned_through >= &Some(*cut)
            && !self.tenant.is_fork()
    }

    /// The next cut that has anything for the engine.
    fn next_cut(&mut self) -> io::Result<Option<Cut>> {
        let knows_its_concerns = self.knows_its_concerns();
        let Task { engine, input, .. } = self;
        input.unconcerned_through.take_if(|_| !knows_its_concerns);
        if let Some(cut) = input.first_commit.take() {
            return Ok(Some(if input.mode.is_one_commit() { input.through } else { cut }));
        }
        let mut next = (!input.removed.is_empty()).then_some(Cut(0));
        for (_, changes) in &mut input.changes {
            next = earliest(next, changes.peek()?);
        }
        next = earliest(next, input.starts.front().map(|start| start.cut));
        // A commit may change which keys are read, so no cut beyond the next is passed over.
        while let Some(known) = input.unconcerned_through
            && let Some(public) = input.public_cuts.first_entry().filter(|it| next.is_none_or(|next| *it.key() <= next))
            && engine.affords_public(public.key().0)
            && (*public.key() <= known || !engine.may_read_changes_of(public.key().0))
        {
            public.remove();
        }
        next = earliest(next, input.public_cuts.keys().next().copied());
        // Rows up to the tenant's cut belong to views that no query reads yet, so one commit applies them all.
        let first = if input.mode.is_one_commit() { input.through } else { input.cut.min(input.through) };
        next = next.or((input.mode.switch().is_some() && self.output.reached < input.through).then_some(first));
        Ok(next.map(|next| next.max(first)))
    }

    /// Stages all changes of the next cut that has any, unless an interrupted commit has staged them already.
    fn stage(&mut self) -> io::Result<Option<Cut>> {
        if self.staged.is_some() {
            self.reprieve.stage(&mut self.engine, &mut self.output.failures);
            return Ok(self.staged);
        }
        let Some(cut) = self.next_cut()? else { return Ok(None) };
        self.starting.clear();
        let Task { engine, input, .. } = self;
        let skip = if let Mode::Skip(basis, _) = input.mode { Some(basis) } else { None };
        skip.into_iter().for_each(|basis| engine.rebuild(basis));
        engine.set_replaying(cut <= input.replayed);
        for query in input.removed.drain(..) {
            engine.remove(query);
        }
        input.closed.drain(..).for_each(|view| engine.clear(view.0));
        for (view, rows) in input.public_views.drain(..) {
            engine.share(view.0, &rows);
        }
        let concerning = input.public_cuts.extract_if(..=cut, |_, _| true).map(|(cut, _)| cut).min();
        let passed = input.unconcerned_through.map_or(Cut(0), |_| concerning.map_or(cut, Cut::previous));
        input.pin_public_views(cut)?;
        engine.advance_public_after(passed.0, cut.0);
        self.stage_rows(cut)?;
        self.staged = Some(cut);
        self.take_failures();
        let Task { engine, input, output, .. } = self;
        while let Some(QueryStart { query, compiled, .. }) = input.starts.pop_front_if(|start| start.cut <= cut) {
            let without = input.mode.switch().and_then(|switch| switch.without.get(&query));
            compiled.start(engine, query, skip.or(compiled.restored), without);
            self.starting.insert(query);
        }
        if let Some(switch) = input.mode.switch_mut() {
            switch.stage(engine, &mut output.failures);
        }
        Ok(self.staged)
    }

    /// Stages the changes of the tenant's own views up to a cut.
    fn stage_rows(&mut self, cut: Cut) -> io::Result<()> {
        for (view, changes) in &mut self.input.changes {
            let mut lists = Vec::new();
            changes.drain_through(cut, |changes| {
                self.input.lists.iter_mut().for_each(|kept| kept.note(*view, changes));
                lists.push(changes.clone());
                if lists.len() == STAGED_ENTRIES {
                    self.engine.change_all(view.0, &std::mem::take(&mut lists));
                }
            })?;
            self.engine.change_all(view.0, &lists);
        }
        Ok(())
    }

    fn record(&mut self, cut: Cut, outcomes: Vec<(QueryId, Outcome)>) {
        self.output.diffs.reserve(outcomes.len());
        for (query, outcome) in outcomes {
            let diff = match outcome {
                Outcome::Failed(reason) => {
                    self.fail(query, reason.into());
                    continue;
                }
                Outcome::Changed(_) if self.reprieve.spared.contains_key(&query) => continue,
                Outcome::Changed(_) if self.input.mode.switch().is_some_and(|switch| switch.resumes(query)) => {
                    continue;
                }
                Outcome::Changed(answer) if self.starting.contains(&query) => Diff::first(query, cut, &answer),
                Outcome::Changed(entries) => {
                    self.output.diff_bytes += entries.iter().map(Changes::size).sum::<usize>();
                    Diff::new(query, cut, entries)
                }
            };
            self.output.diffs.push_back(diff);
        }
        if self.reprieve.has_begun {
            self.record_reprieve(cut);
        } else if let Some(switch) = self.input.mode.switch() {
            self.output.diffs.extend(switch.diffs(&self.engine, cut));
            self.output
                .left
                .extend(switch.judged.iter().map(|&id| Leaving::new(id, cut, switch.suspended[&id].clone())));
        }
        self.output.views_with_new_keys.extend(self.interests.update(self.tenant, self.engine.take_interests()));
        if !self.output.views_with_new_keys.is_empty() {
            self.input.unconcerned_through = self.input.unconcerned_through.min(Some(cut));
        }
        (self.output.reached, self.output.committed, self.staged) = (cut, cut, None);
    }

    /// Gives the queries that are back the diffs that they would have had.
    fn record_reprieve(&mut self, cut: Cut) {
        let spared = std::mem::take(&mut self.reprieve.spared);
        for Leaving { query, last_answer, .. } in self.output.left.extract_if(.., |it| spared.contains_key(&it.query)) {
            let lists = difference(&self.engine.answer(query), &last_answer);
            let is_first = self.starting.contains(&query);
            self.output.diffs.push_back(if is_first {
                Diff::first(query, cut, &lists)
            } else {
                Diff::new(query, cut, lists)
            });
        }
    }
}

impl TaskInput {
    /// Makes their versions at a cut readable.
    fn pin_public_views(&mut self, cut: Cut) -> io::Result<()> {
        self.replays.iter_mut().try_for_each(|(pin, flips)| {
            pin.advance(cut.0, |after, take| {
                flips.drain_through(Cut(after), |_| {})?;
                flips.drain_through(cut, take)
            })
        })
    }

    fn assert_fits_mode(&self) {
        let TaskInput { cut, through, first_commit, starts, removed, changes, public_views, .. } = self;
        let commits_nothing = through == cut
            && first_commit.is_none()
            && starts.is_empty()
            && removed.is_empty()
            && public_views.is_empty();
        match self.mode {
            Mode::Advance => {
                assert!(first_commit.is_none_or(|first| first <= *through), "a task commits what has been staged")
            }
            Mode::Stage(staged) => {
                assert!(commits_nothing && staged == cut.next(), "only the next cut is staged ahead")
            }
            Mode::Skip(..) => assert!(through > cut, "a skip goes forward"),
            Mode::Switch(_) => assert!(*through == cut.next(), "a switch has a cut of its own"),
            Mode::Trial(_) => assert!(through == cut && changes.is_empty(), "a trial is at its tenant's cut"),
            Mode::Fork(_) => assert!(commits_nothing && changes.is_empty(), "a fork begins at its tenant's cut"),
        }
    }
}

/// The difference of two answers of one query, the inserts first.
pub(super) fn signed_rows(query: usize, net: &Tally) -> impl Iterator<Item = SignedRows> {
    let part = move |sign| SignedRows { query, sign, rows: Arc::new(rows_of_sign(net, sign)) };
    [Sign::Insert, Sign::Delete].map(part).into_iter().filter(|part| !part.rows.is_empty())
}
