//! Runs a program's evaluator: inline while its steps are small, and on a worker thread while they are large.
//!
//! Receiving and serving a large cut take about as long as evaluating it. So the three are pipelined: the node's own
//! thread receives and serves while the evaluator runs. The evaluator's threads also decompress its input and compress
//! its result, which leaves the node's thread a fraction of the bytes to move.
//!
//! The queues before and after the evaluator each hold about `WORKER_STEPS` steps' worth of rows at most.

use std::{collections::VecDeque, sync::Arc};

use cutwater_datalog::{plan::RelationId, profile::Profile};
use cutwater_engine::{Evaluator, Exhausted, Parallelism, Part, parallel_map};
use cutwater_protocol::Cut;
use cutwater_rows::Changes;
use cutwater_runtime::{Io, Job};
use cutwater_stream::{Arrival, Delta, Payload, Sharding};

/// Inline, the evaluator takes in and puts out one step's worth of rows at a time. On a worker thread, this many.
const WORKER_STEPS: usize = 16;
/// Rows are compressed if they come to a step divided by this.
const COMPRESSED_SHARE: usize = 16;
/// This many cuts count as a step whatever their size, so that a backlog of small cuts is also taken in batches.
const CUTS_PER_STEP: usize = 256;

pub(super) struct Runner {
    pub(super) step_bytes: usize,
    /// Whether it takes every step for a large one, so that the node's own thread is never held up.
    pub(super) is_trial: bool,
    parallelism: Parallelism,
    /// By relation, if shards read it.
    shardings: Arc<[Option<Sharding>]>,
    /// `None` while a worker thread has it, and once it is exhausted.
    evaluator: Option<Box<dyn Evaluator>>,
    exhausted: Option<Exhausted>,
    worker: Option<Job<Returned>>,
    input: Vec<Arrival>,
    input_bytes: usize,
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
    /// Its profile, as of when a worker thread last took it.
    profile: Profile,
}

/// The evaluator as it comes back from another thread, with what it has made.
type Returned = (Box<dyn Evaluator + Send>, Vec<Output>);

/// A part of a result.
pub(super) enum Output {
    Rows(RelationId, Payload),
    End,
}

impl Runner {
    pub(super) fn new(
        evaluator: Box<dyn Evaluator>,
        parallelism: Parallelism,
        shardings: Arc<[Option<Sharding>]>,
        step_bytes: usize,
    ) -> Self {
        Runner {
            step_bytes,
            is_trial: false,
            parallelism,
            shardings,
            evaluator: Some(evaluator),
            exhausted: None,
            worker: None,
            input: Vec::new(),
            input_bytes: 0,
            unfinished: 0,
            queued: 0,
            cuts: VecDeque::new(),
            output: VecDeque::new(),
            output_bytes: 0,
            undefined: 0,
            profile: Profile::default(),
        }
    }

    /// Whether it takes more input.
    pub(super) fn has_room(&self) -> bool {
        self.input_bytes < WORKER_STEPS * self.step_bytes
    }

    pub(super) fn push(&mut self, arrival: Arrival) {
        self.input_bytes += match &arrival {
            Arrival::Rows(_, changes) => changes.weight(),
            Arrival::Withdrawn => 0,
            Arrival::Cut(Delta { cut, changes }) => {
                self.cuts.push_back(*cut);
                self.queued += 1;
                self.step_bytes.div_ceil(CUTS_PER_STEP)
                    + changes.iter().map(|(_, changes)| changes.weight()).sum::<usize>()
            }
        };
        self.input.push(arrival);
    }

    /// Runs the evaluator, unless it is running already, has nothing to do, or its output is full.
    pub(super) fn run(&mut self, io: &mut dyn Io) {
        if let Some((evaluator, outputs)) = self.worker.as_mut().and_then(Job::finished) {
            self.worker = None;
            self.take_back(evaluator, outputs);
        }
        let (step_bytes, worker_bytes) = (self.step_bytes, WORKER_STEPS * self.step_bytes);
        if self.output_bytes >= worker_bytes || !self.has_work() {
            return;
        }
        let Some(mut evaluator) = self.evaluator.take() else { return };
        let is_large = self.is_large();
        let mut input = Vec::new();
        if self.unfinished == 0 {
            std::mem::swap(&mut input, &mut self.input);
            (self.unfinished, self.queued, self.input_bytes) = (self.queued, 0, 0);
        }
        let unfinished = self.unfinished;
        if is_large {
            match evaluator.into_movable() {
                Ok(mut movable) => {
                    self.profile = movable.profile();
                    let (parallelism, shardings) = (self.parallelism, self.shardings.clone());
                    self.worker = Some(Job::start(io, move || {
                        decompress(&mut input, parallelism, step_bytes);
                        push_input(input, &mut *movable);
                        let parts = pull(&mut *movable, unfinished, worker_bytes);
                        (movable, compress(parts, &shardings, parallelism, step_bytes))
                    }));
                    return;
                }
                Err(unmovable) => evaluator = unmovable,
            }
        }
        push_input(input, &mut *evaluator);
        let parts = pull(&mut *evaluator, unfinished, step_bytes);
        self.take_back(evaluator, parts.into_iter().map(Output::from));
    }

    /// The first cut that has come, and whose result has not been taken whole.
    pub(super) fn next_cut(&self) -> Option<Cut> {
        self.cuts.front().copied()
    }

    /// Drops the evaluator, and all that was queued before and after it.
    pub(super) fn stop(&mut self) {
        (self.evaluator, self.worker, self.exhausted) = (None, None, None);
        (self.input, self.cuts, self.output) = Default::default();
        (self.input_bytes, self.output_bytes, self.unfinished, self.queued) = (0, 0, 0, 0);
    }

    /// The next part of a result, with its cut.
    pub(super) fn pop(&mut self) -> Option<(Cut, Output)> {
        let output = self.output.pop_front()?;
        let cut = self.cuts[0];
        match &output {
            Output::Rows(_, changes) => self.output_bytes -= changes.weight(),
            Output::End => {
                self.cuts.pop_front();
            }
        }
        Some((cut, output))
    }

    /// The cut at which the evaluator has outgrown its memory, once all that it made before has been taken.
    pub(super) fn exhausted(&self) -> Option<(Cut, &Exhausted)> {
        let exhausted = self.exhausted.as_ref().filter(|_| self.output.is_empty())?;
        Some((self.cuts[0], exhausted))
    }

    pub(super) fn profile(&self) -> Profile {
        self.evaluator.as_ref().map_or_else(|| self.profile.clone(), |evaluator| evaluator.profile())
    }

    /// The numbers for the node's report.
    pub(super) fn counters(&self) -> Vec<(String, u64)> {
        let profile = self.profile();
        let sizes = [("program_rows", profile.rows()), ("program_memory_bytes", profile.bytes())];
        sizes
            .into_iter()
            .chain([("undefined_expressions_total", self.undefined)])
            .map(|(name, n)| (name.into(), n))
            .collect()
    }

    /// Whether no worker thread has the evaluator, so that none will wake the node.
    pub(super) fn is_inline(&self) -> bool {
        self.evaluator.is_some()
    }

    /// Whether some cut has come whose result has not been taken.
    pub(super) fn is_behind(&self) -> bool {
        !self.cuts.is_empty()
    }

    /// Whether [`Runner::pop`] has anything.
    pub(super) fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Whether the evaluator has work, and no worker thread has it.
    pub(super) fn can_run(&self) -> bool {
        self.is_inline() && self.has_work()
    }

    /// Whether the evaluator is in a large step, or has one before it.
    pub(super) fn has_large_step(&self) -> bool {
        self.has_work() && self.is_large()
    }

    /// Has the evaluator do what no reader waits for, such as freeing the rows that the last cut deleted.
    pub(super) fn tidy(&mut self) {
        if self.cuts.is_empty()
            && let Some(evaluator) = &mut self.evaluator
        {
            pull(&mut **evaluator, 0, 0);
        }
    }

    /// The rows of a cut that is still coming wait until there are enough to share among threads.
    fn has_work(&self) -> bool {
        self.unfinished + self.queued > 0 || 2 * self.input_bytes >= WORKER_STEPS * self.step_bytes
    }

    fn is_large(&self) -> bool {
        self.unfinished > 0 || self.input_bytes >= self.step_bytes || self.is_trial
    }

    /// Takes the evaluator back, with what it has made.
    fn take_back(&mut self, evaluator: Box<dyn Evaluator>, outputs: impl IntoIterator<Item = Output>) {
        for output in outputs {
            match &output {
                Output::Rows(_, changes) => self.output_bytes += changes.weight(),
                Output::End => self.unfinished -= 1,
            }
            self.output.push_back(output);
        }
        self.undefined = evaluator.undefined();
        self.exhausted = evaluator.exhausted();
        self.evaluator = self.exhausted.is_none().then_some(evaluator);
    }
}

impl From<Part> for Output {
    fn from(part: Part) -> Output {
        match part {
            Part::Rows(relation, changes) => Output::Rows(relation, changes.into()),
            Part::End => Output::End,
        }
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

/// Pulls until `unfinished` results are complete, or reach this size. With none unfinished, runs the deferred cleanup.
fn pull(evaluator: &mut dyn Evaluator, mut unfinished: usize, limit: usize) -> Vec<Part> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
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
            Part::End => unfinished -= 1,
        }
        parts.push(part);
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

/// Compresses the rows of each relation a step's worth at a time, with a thread for each. Much less is left plain.
fn compress(
    parts: Vec<Part>,
    shardings: &[Option<Sharding>],
    parallelism: Parallelism,
    step_bytes: usize,
) -> Vec<Output> {
    let size = |lists: &[Changes]| lists.iter().map(Changes::size).sum::<usize>();
    // An end is `None`.
    let (mut groups, mut bytes) = (Vec::<Option<(RelationId, Vec<Changes>)>>::new(), 0);
    for part in parts {
        let Part::Rows(relation, changes) = part else {
            groups.push(None);
            continue;
        };
        bytes += changes.size();
        match groups.last_mut() {
            Some(Some((same, lists))) if *same == relation && size(lists) < step_bytes => lists.push(changes),
            _ => groups.push(Some((relation, vec![changes]))),
        }
    }
    let outputs = parallel_map(parallelism.with_at_most(bytes / step_bytes / 2), groups, |group| {
        let Some((relation, lists)) = group else { return vec![Output::End] };
        let payloads = match size(&lists) < step_bytes / COMPRESSED_SHARE {
            true => lists.into_iter().map(Payload::from).collect(),
            false => Payload::compress(&lists, shardings[relation.0]),
        };
        payloads.into_iter().map(|rows| Output::Rows(relation, rows)).collect()
    });
    outputs.into_iter().flatten().collect()
}
