//! Runs a program's evaluator: in place while its steps are small, and on another thread while they are large.
//!
//! Receiving and serving a large cut take about as long as evaluating it. So the node's own thread does those, while the
//! evaluator works through what came before, or makes what is to go next.
//!
//! About `STEPS_ASIDE` steps' worth of rows at most wait on either side of the evaluator, besides what it has in hand.

use std::collections::VecDeque;

use cutwater_datalog::plan::RelationId;
use cutwater_engine::{Evaluator, Part};
use cutwater_shell::{Io, Job};
use cutwater_stream::{Arrival, Cut, Delta};

/// In place, the evaluator takes in and puts out a step's worth of rows at a time. On another thread, this many.
const STEPS_ASIDE: usize = 16;
/// So many cuts count as a step whatever their rows, so that a backlog of small ones is taken a part at a time too.
const CUTS_PER_STEP: usize = 256;

pub(super) struct Runner {
    pub(super) step_bytes: usize,
    /// `None` while it is aside.
    evaluator: Option<Box<dyn Evaluator>>,
    aside: Option<Job<(Box<dyn Evaluator + Send>, Pulled)>>,
    input: Vec<Arrival>,
    input_bytes: usize,
    /// How many cuts the evaluator has had, whose results it has not finished.
    owed: usize,
    /// The cuts that have come, and whose results have not been taken whole.
    cuts: VecDeque<Cut>,
    output: VecDeque<Part>,
    output_bytes: usize,
    /// As of when the evaluator was last here.
    pub(super) undefined: u64,
}

/// Some of the evaluator's output.
struct Pulled {
    parts: Vec<Part>,
    bytes: usize,
}

impl Runner {
    pub(super) fn new(evaluator: Box<dyn Evaluator>, step_bytes: usize) -> Self {
        Runner {
            step_bytes,
            evaluator: Some(evaluator),
            aside: None,
            input: Vec::new(),
            input_bytes: 0,
            owed: 0,
            cuts: VecDeque::new(),
            output: VecDeque::new(),
            output_bytes: 0,
            undefined: 0,
        }
    }

    /// Whether it takes more input.
    pub(super) fn has_room(&self) -> bool {
        self.input_bytes < STEPS_ASIDE * self.step_bytes
    }

    pub(super) fn push(&mut self, arrival: Arrival) {
        self.input_bytes += match &arrival {
            Arrival::Rows(_, changes) => changes.size(),
            Arrival::Withdrawn => 0,
            Arrival::Cut(Delta { cut, changes }) => {
                self.cuts.push_back(*cut);
                self.step_bytes.div_ceil(CUTS_PER_STEP)
                    + changes.iter().map(|(_, changes)| changes.size()).sum::<usize>()
            }
        };
        self.input.push(arrival);
    }

    /// Has the evaluator go on, unless it is aside or its output has no room.
    pub(super) fn run(&mut self, io: &mut dyn Io) {
        if let Some((evaluator, pulled)) = self.aside.as_mut().and_then(Job::finished) {
            self.aside = None;
            self.welcome(evaluator, pulled);
        }
        let aside_bytes = STEPS_ASIDE * self.step_bytes;
        if self.output_bytes >= aside_bytes {
            return;
        }
        let Some(mut evaluator) = self.evaluator.take() else { return };
        let is_large = self.owed > 0 || self.input_bytes >= self.step_bytes;
        if self.owed == 0 {
            self.hand_over(&mut *evaluator);
        }
        let owed = self.owed;
        if is_large {
            match evaluator.into_movable() {
                Ok(mut movable) => {
                    self.aside = Some(Job::start(io, move || {
                        let pulled = pull(&mut *movable, owed, aside_bytes);
                        (movable, pulled)
                    }));
                    return;
                }
                Err(unmovable) => evaluator = unmovable,
            }
        }
        let pulled = pull(&mut *evaluator, owed, self.step_bytes);
        self.welcome(evaluator, pulled);
    }

    /// The next part of a result, with its cut.
    pub(super) fn pop(&mut self) -> Option<(Cut, Part)> {
        let part = self.output.pop_front()?;
        let cut = self.cuts[0];
        match &part {
            Part::Rows(_, changes) => self.output_bytes -= changes.size(),
            Part::End => {
                self.cuts.pop_front();
            }
        }
        Some((cut, part))
    }

    /// Whether the evaluator is not aside, so that no other thread will wake the node.
    pub(super) fn is_here(&self) -> bool {
        self.evaluator.is_some()
    }

    /// Whether some cut has come whose result has not been taken.
    pub(super) fn is_behind(&self) -> bool {
        !self.cuts.is_empty()
    }

    /// Whether there is something to do without waiting for the other thread.
    pub(super) fn has_more(&self) -> bool {
        !self.output.is_empty() || self.is_here() && (self.owed > 0 || !self.input.is_empty())
    }

    /// Has the evaluator do what no reader waits for, such as freeing the rows that the last cut deleted.
    pub(super) fn tidy(&mut self) {
        if self.cuts.is_empty()
            && let Some(evaluator) = &mut self.evaluator
        {
            pull(&mut **evaluator, 0, 0);
        }
    }

    fn hand_over(&mut self, evaluator: &mut dyn Evaluator) {
        self.input_bytes = 0;
        for arrival in self.input.drain(..) {
            match arrival {
                Arrival::Rows(input, changes) => evaluator.push(Part::Rows(RelationId(input), changes)),
                Arrival::Withdrawn => evaluator.withdraw(),
                Arrival::Cut(Delta { changes, .. }) => {
                    for (input, rows) in changes {
                        evaluator.push(Part::Rows(RelationId(input), rows));
                    }
                    evaluator.push(Part::End);
                    self.owed += 1;
                }
            }
        }
    }

    /// Takes the evaluator back, with what it has made.
    fn welcome(&mut self, evaluator: Box<dyn Evaluator>, Pulled { parts, bytes }: Pulled) {
        self.owed -= parts.iter().filter(|&part| *part == Part::End).count();
        self.output.extend(parts);
        self.output_bytes += bytes;
        self.undefined = evaluator.undefined();
        self.evaluator = Some(evaluator);
    }
}

/// Pulls until the results that are owed are whole, or come to this size. With none owed, does all else that is due.
fn pull(evaluator: &mut dyn Evaluator, mut owed: usize, limit: usize) -> Pulled {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    if owed == 0 {
        assert_eq!(evaluator.pull(), None, "a result without a cut");
    }
    while owed > 0 && bytes < limit {
        let part = evaluator.pull().expect("a result for each cut");
        match &part {
            Part::Rows(_, changes) => bytes += changes.size(),
            Part::End => owed -= 1,
        }
        parts.push(part);
    }
    Pulled { parts, bytes }
}
