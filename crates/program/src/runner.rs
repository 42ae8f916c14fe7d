//! Runs a program's delta rules: inline while its steps are small, and on a worker thread while they are large.
//!
//! Receiving and serving a large cut take about as long as evaluating it. So the three are pipelined: the node's own
//! thread receives and serves while the evaluator runs. The evaluator's threads also decompress its input and compress
//! its result, which leaves the node's thread a fraction of the bytes to move.
//!
//! The queues before and after the evaluator each hold about `WORKER_STEPS` steps' worth of rows at most.

use std::collections::VecDeque;

use cutwater_engine::{DeltaRules, Evaluator, Exhausted, Part, Patience, Share, StepCost, WorkLimit, with_pulse};
use cutwater_plan::{RelationId, preserved::Preserved, profile::Profile};
use cutwater_protocol::Cut;
use cutwater_rows::Changes;
use cutwater_runtime::{Instant, Io, Job};
use cutwater_store::parallel::{Parallelism, parallel_map};
use cutwater_stream::{Arrival, Delta};

use crate::{
    evaluation::{Output, Steps},
    limits::Limits,
};

/// Inline, the evaluator takes in and puts out one step's worth of rows at a time. On a worker thread, this many.
const WORKER_STEPS: usize = 16;
/// This many cuts count as a step whatever their size, so that a backlog of small cuts is also taken in batches.
const CUTS_PER_STEP: usize = 256;
/// A step ends with the cut that takes it to this much work, so that what is finished is published, and the lag is reported.
const STEP_WORK: u64 = 20_000_000;

/// An evaluation from some cut on. Cuts go in as an inlet releases them, and their results come out in order.
///
/// The first result is of the first cut, and has all its rows.
pub(crate) struct Runner {
    steps: Steps,
    /// Until its first result every step counts as large. That may take long, and the node may have to end it meanwhile.
    is_loading: bool,
    /// Whether its last step was, or proved to be long work.
    was_large: bool,
    limits: Limits,
    patience: Patience,
    /// `None` while a worker thread has it or it is lent, and once it is exhausted.
    evaluator: Option<Box<DeltaRules>>,
    exhausted: Option<Exhausted>,
    worker: Option<Job<Returned>>,
    input: Vec<Arrival>,
    input_bytes: usize,
    /// All that it has been given while loading.
    load_bytes: u64,
    /// How many cuts the evaluator has been given, and has not finished the results of.
    unfinished: usize,
    /// How many cuts are in `input`.
    queued: usize,
    /// The cuts that have come, and whose results have not been taken whole.
    cuts: VecDeque<Cut>,
    output: VecDeque<Output>,
    output_bytes: usize,
    /// The evaluator's count of undefined expressions, as of its last return.
    undefined: u64,
    step_cost: StepCost,
    /// Its profile, as of when a worker thread last took it.
    profile: Profile,
}

/// What is called now and then while a small input proves to be long work, and holds the node's thread.
pub(crate) type Pulse<'a> = &'a mut dyn FnMut(&mut dyn Io);

/// The evaluator as it comes back from another thread, with what it has made.
type Returned = (Box<DeltaRules>, Vec<Output>);

impl Runner {
    pub(crate) fn new(share: &Share, tenants: &Preserved, limits: Limits, steps: Steps) -> Self {
        let (patience, evaluator) = (Patience::new(u64::MAX), DeltaRules::of_share(share, tenants, steps.parallelism));
        let evaluator = evaluator.on_idle_cores().grouping(&steps.tenant_columns);
        let evaluator = Box::new(evaluator.with_work(WorkLimit::until(patience.clone())));
        Runner {
            steps,
            is_loading: true,
            was_large: true,
            limits,
            patience,
            evaluator: Some(evaluator),
            exhausted: None,
            worker: None,
            input: Vec::new(),
            input_bytes: 0,
            load_bytes: 0,
            unfinished: 0,
            queued: 0,
            cuts: VecDeque::new(),
            output: VecDeque::new(),
            output_bytes: 0,
            undefined: 0,
            step_cost: StepCost::default(),
            profile: Profile::default(),
        }
    }

    /// Runs the evaluator, unless it is running already, has nothing to do, or its output is full.
    fn step(&mut self, io: &mut dyn Io, pulse: Pulse) {
        if let Some((evaluator, outputs)) = self.worker.as_mut().and_then(Job::finished) {
            self.worker = None;
            self.take_back(evaluator, outputs);
        }
        let (step_bytes, worker_bytes) = (self.steps.bytes, WORKER_STEPS * self.steps.bytes);
        if self.output_bytes >= worker_bytes || !self.has_work() {
            return;
        }
        let Some(mut evaluator) = self.evaluator.take() else { return self.pass_empty_cuts() };
        evaluator.limit(self.limits.memory, self.limits.ceiling, self.limits.work);
        evaluator.limit_texts(self.limits.texts);
        evaluator.limit_turns(self.limits.turn.clone());
        let is_large = self.is_large();
        self.was_large = is_large;
        let mut input = Vec::new();
        if self.unfinished == 0 {
            std::mem::swap(&mut input, &mut self.input);
            (self.unfinished, self.queued, self.input_bytes) = (self.queued, 0, 0);
        }
        let unfinished = self.unfinished;
        if is_large || self.limits.lacks_turns {
            self.profile = evaluator.profile();
            let steps = self.steps.clone();
            self.worker = Some(Job::start(io, move || {
                decompress(&mut input, steps.parallelism, step_bytes);
                push_input(input, &mut *evaluator);
                let parts = pull(&mut evaluator, unfinished, worker_bytes, is_large);
                (evaluator, steps.compress(parts))
            }));
            return;
        }
        push_input(input, &mut *evaluator);
        let mut on_long_work = || {
            self.was_large = true;
            pulse(io)
        };
        let parts = with_pulse(&mut on_long_work, || pull(&mut evaluator, unfinished, step_bytes, false));
        self.take_back(evaluator, parts.into_iter().map(Output::from));
    }

    /// The rows of a cut that is still coming wait until there are enough to share among threads.
    fn has_work(&self) -> bool {
        self.unfinished + self.queued > 0
            || 2 * self.input_bytes >= WORKER_STEPS * self.steps.bytes
            || self.has_large_commit()
    }

    /// That would hold up the node's thread while it serves the result. A step that did not is no reason to call the node busy.
    fn has_large_commit(&self) -> bool {
        self.was_large && self.evaluator.as_ref().is_some_and(|evaluator| evaluator.has_large_commit())
    }

    fn is_large(&self) -> bool {
        self.unfinished > 0 || self.input_bytes >= self.steps.bytes || self.is_loading || self.has_large_commit()
    }

    /// Takes the evaluator back, with what it has made.
    fn take_back(&mut self, evaluator: Box<DeltaRules>, outputs: impl IntoIterator<Item = Output>) {
        for output in outputs {
            match &output {
                Output::Rows(_, changes) => self.output_bytes += changes.weight(),
                Output::End(_) => (self.unfinished, self.is_loading) = (self.unfinished - 1, false),
            }
            self.output.push_back(output);
        }
        (self.undefined, self.step_cost) = (evaluator.undefined(), evaluator.step_cost());
        self.exhausted = evaluator.exhausted();
        self.evaluator = self.exhausted.is_none().then_some(evaluator);
    }
}

/// An evaluator is lent between cuts, to be written as an image or filled from one.
impl Runner {
    /// The evaluator, if all that it has been given has come out again.
    pub(crate) fn idle_evaluator(&self) -> Option<&DeltaRules> {
        self.evaluator.as_deref().filter(|_| self.cuts.is_empty() && self.input.is_empty())
    }

    pub(crate) fn lend(&mut self) -> Box<DeltaRules> {
        self.profile = self.idle_evaluator().expect("an evaluator between cuts").profile();
        self.evaluator.take().expect("it is here")
    }

    pub(crate) fn give_back(&mut self, evaluator: Box<DeltaRules>) {
        (self.undefined, self.is_loading) = (evaluator.undefined(), !evaluator.has_loaded());
        self.evaluator = Some(evaluator);
    }

    /// Whether rows wait for an evaluator that is lent.
    pub(crate) fn lacks_evaluator(&self) -> bool {
        self.is_lent() && !self.input.is_empty()
    }

    fn is_lent(&self) -> bool {
        self.evaluator.is_none() && self.worker.is_none() && self.exhausted.is_none()
    }

    /// Cuts without rows need no evaluator, but for the first.
    fn pass_empty_cuts(&mut self) {
        if self.is_lent()
            && !self.is_loading
            && self.input.iter().all(|it| matches!(it, Arrival::Cut(it) if it.changes.is_empty()))
        {
            self.output.extend(self.input.drain(..).map(|_| Output::End(StepCost::default())));
            (self.queued, self.input_bytes) = (0, 0);
        }
    }
}

/// Its worker thread would go on for nobody.
impl Drop for Runner {
    fn drop(&mut self) {
        self.patience.end();
    }
}

impl Runner {
    /// Whether it takes more input.
    pub(crate) fn has_room(&self) -> bool {
        self.input_bytes < WORKER_STEPS * self.steps.bytes
    }

    pub(crate) fn push(&mut self, arrival: Arrival) {
        let bytes = match &arrival {
            Arrival::Rows(_, changes) => changes.weight(),
            Arrival::Withdrawn => 0,
            Arrival::Cut(Delta { cut, changes }) => {
                self.cuts.push_back(*cut);
                self.queued += 1;
                self.steps.bytes.div_ceil(CUTS_PER_STEP)
                    + changes.iter().map(|(_, changes)| changes.weight()).sum::<usize>()
            }
        };
        self.input_bytes += bytes;
        self.load_bytes += if self.is_loading { bytes as u64 } else { 0 };
        self.input.push(arrival);
    }

    pub(crate) fn load_bytes(&self) -> u64 {
        self.load_bytes
    }

    /// Does some of its work, and says when to call it again if nothing else happens.
    pub(crate) fn run(&mut self, io: &mut dyn Io, pulse: Pulse) -> Instant {
        self.step(io, pulse);
        if self.evaluator.is_some() && self.has_work() { Instant::START } else { Instant::NEVER }
    }

    /// The first cut that has come, and whose result has not been taken whole.
    pub(crate) fn next_cut(&self) -> Option<Cut> {
        self.cuts.front().copied()
    }

    /// The next part of a result, with its cut.
    pub(crate) fn pop(&mut self) -> Option<(Cut, Output)> {
        let output = self.output.pop_front()?;
        let cut = self.cuts[0];
        match &output {
            Output::Rows(_, changes) => self.output_bytes -= changes.weight(),
            Output::End(_) => {
                self.cuts.pop_front();
            }
        }
        Some((cut, output))
    }

    /// If the next part is the end of a result: its cut, and what that has taken.
    pub(crate) fn next_end(&self) -> Option<(Cut, StepCost)> {
        let &Output::End(cost) = self.output.front()? else { return None };
        Some((self.cuts[0], cost))
    }

    /// What its latest step has taken.
    pub(crate) fn step_cost(&self) -> StepCost {
        self.step_cost
    }

    pub(crate) fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// The cut at which it has outgrown its memory or its work, once all that it made before has been taken.
    pub(crate) fn exhausted(&self) -> Option<(Cut, &Exhausted)> {
        let exhausted = self.exhausted.as_ref().filter(|_| self.output.is_empty())?;
        Some((self.cuts[0], exhausted))
    }

    /// Changes its limits. That is done only between cuts, though some rows of the next may have come.
    pub(crate) fn limit(&mut self, limits: Limits) {
        self.limits = limits;
    }

    /// How many times the limit of work its first cut may take.
    pub(crate) fn patience(&self) -> &Patience {
        &self.patience
    }

    /// Whether it is in a large step, or has one before it.
    pub(crate) fn has_large_step(&self) -> bool {
        self.has_work() && self.is_large()
    }

    /// The same, or else it counts the first rows of a large cut.
    pub(crate) fn is_busy(&self) -> bool {
        self.has_large_step() || self.worker.is_some()
    }

    /// Whether it waits for no other thread, so that only its inputs need wake the node.
    pub(crate) fn awaits_only_input(&self) -> bool {
        self.evaluator.is_some()
    }

    /// Does what no reader waits for, such as freeing the rows that the last cut deleted.
    pub(crate) fn tidy(&mut self) {
        if self.cuts.is_empty()
            && !self.has_large_commit()
            && let Some(evaluator) = &mut self.evaluator
        {
            pull(evaluator, 0, 0, false);
        }
    }

    pub(crate) fn profile(&self) -> Profile {
        self.evaluator.as_ref().map_or_else(|| self.profile.clone(), |evaluator| evaluator.profile())
    }

    /// The numbers for the node's report.
    pub(crate) fn counters(&self) -> Vec<(String, u64)> {
        let profile = self.profile();
        let sizes = [("program_rows", profile.rows()), ("program_memory_bytes", profile.bytes())];
        let counters = sizes.into_iter().chain([("undefined_expressions_total", self.undefined)]);
        counters.map(|(name, n)| (name.into(), n)).collect()
    }
}

fn push_input(input: Vec<Arrival>, evaluator: &mut dyn Evaluator) {
    for arrival in input {
        match arrival {
            Arrival::Rows(input, rows) => evaluator.push(Part::Rows(RelationId(input), rows.into_changes())),
            Arrival::Withdrawn => evaluator.withdraw(),
            Arrival::Cut(Delta { changes, .. }) => {
                for (input, rows) in changes {
                    evaluator.push(Part::Rows(RelationId(input), rows.into_changes()));
                }
                evaluator.push(Part::End);
            }
        }
    }
}

/// Pulls until `unfinished` results are complete, or reach this size, or have taken a step's work, or a large step's commit is next.
/// With none unfinished, runs the deferred cleanup.
fn pull(evaluator: &mut DeltaRules, mut unfinished: usize, limit: usize, is_large: bool) -> Vec<Output<Changes>> {
    let (mut parts, mut bytes, enough) = (Vec::new(), 0, evaluator.work() + STEP_WORK);
    if unfinished == 0 {
        assert_eq!(evaluator.pull(), None, "a result without a cut");
    }
    while unfinished > 0 && bytes < limit {
        let Some(part) = evaluator.pull() else {
            assert!(evaluator.exhausted().is_some(), "a cut without a result");
            break;
        };
        match &part {
            Part::Rows(_, changes) => bytes += changes.size(),
            Part::End if evaluator.work() >= enough || is_large && evaluator.has_large_commit() => unfinished = 0,
            Part::End => unfinished -= 1,
        }
        parts.push(match part {
            Part::Rows(relation, changes) => Output::Rows(relation, changes),
            Part::End => Output::End(evaluator.step_cost()),
        });
    }
    parts
}

/// Decompresses all payloads, with a thread for each few steps' worth.
fn decompress(input: &mut [Arrival], parallelism: Parallelism, step_bytes: usize) {
    let mut payloads = Vec::new();
    for arrival in input {
        match arrival {
            Arrival::Rows(_, rows) => payloads.push(rows),
            Arrival::Withdrawn => {}
            Arrival::Cut(delta) => payloads.extend(delta.changes.iter_mut().map(|(_, rows)| rows)),
        }
    }
    payloads.retain(|rows| rows.is_compressed());
    let steps = payloads.iter().map(|rows| rows.size()).sum::<usize>() / step_bytes;
    parallel_map(parallelism.with_at_most(steps / 4), payloads, |rows| *rows = rows.clone().into_changes().into());
}

#[cfg(test)]
mod tests {
    use cutwater_datalog::{File, compile};
    use cutwater_rows::{ChangesBuilder, Sign};

    use super::*;

    #[test]
    fn a_backlog_of_costly_cuts_takes_several_steps() {
        let text = ".decl n, out(n: number) .input n .output out out(x) :- n(x), i = range(0, 8000000), i * x = 1.";
        let plan = compile(&[File::new("p.dl", text)]).unwrap();
        let (mut evaluator, (input, _)) = (DeltaRules::new(&plan), plan.inputs().next().unwrap());
        for n in 2..7 {
            let mut rows = ChangesBuilder::default();
            rows.push_values(Sign::Insert, [n.into()]);
            evaluator.push(Part::Rows(input, rows.finish()));
            evaluator.push(Part::End);
        }
        assert!((1..5).contains(&pull(&mut evaluator, 5, usize::MAX, false).len()));
    }
}
