//! One copy of a program: cuts come in through an inlet, go through the evaluator, and leave as a stream.
//!
//! The evaluator's state is never saved. A copy that starts loads its inputs' snapshots at the last cut that its own
//! stream holds, or as early as they allow if it holds none that is of use, and goes on from there.
//!
//! Each cut is one transaction, and its result is appended under the same cut. A large one is counted while it is still
//! coming, and its result is sent while the rest is still being made. So the hops of a storm overlap.

use std::{collections::VecDeque, sync::Arc};

use cutwater_datalog::plan::RelationId;
use cutwater_engine::{Engine, Evaluator, Part};
use cutwater_log::{Progress, Report, Reporter};
use cutwater_network::{Duty, Layout, Network, Producer, Program};
use cutwater_shell::{Event, Io, Link, Moment, NodeId, Role, Service, Stop};
use cutwater_stream::{Arrival, Cut, Delta, Inlet, Input, Outlet, Selection, Stream};

/// A step takes in, and puts out, rows of about this size at most. Readers are served between steps.
const STEP_BYTES: usize = 256 << 10;

/// The role of a program's copy.
pub struct ProgramNode {
    producer: Producer,
    inlet: Inlet,
    evaluator: Box<dyn Evaluator>,
    outlet: Outlet,
    reporter: Reporter,
    /// The cuts that the evaluator has had, and whose results are not yet whole.
    due: VecDeque<Cut>,
    /// The last cut whose result is.
    cut: Option<Cut>,
}

impl ProgramNode {
    /// The node `me`, with whatever is sound of the stream on its disk.
    pub fn new(
        io: &mut dyn Io,
        network: Arc<Network>,
        layout: Arc<Layout>,
        me: NodeId,
        engine: Engine,
    ) -> Result<Self, Stop> {
        let Duty::Program { program, .. } = layout.node(me).duty else { panic!("{me:?} is no program") };
        let (producer, program) = (Producer::Program(program), &network.programs[program.0]);
        let stream = Stream::recover(io.disk(), "stream")?;
        let resume = stream.extent().map(|extent| (extent.epoch, extent.upper));
        let mut outlet = Outlet::default();
        outlet.offer(producer, stream);
        Ok(ProgramNode {
            producer,
            inlet: Inlet::resuming(inputs(program, &layout, me), resume),
            evaluator: engine.start(&program.plan, &program.unions()),
            outlet,
            reporter: Reporter::new(&layout),
            due: VecDeque::new(),
            cut: None,
        })
    }

    /// Hands the evaluator some of what has come, and returns whether that may have left any.
    fn feed(&mut self) -> bool {
        let mut bytes = 0;
        while bytes < STEP_BYTES {
            let (rows, cut) = match self.inlet.release_early() {
                None => return false,
                Some(Arrival::Withdrawn) => {
                    self.evaluator.withdraw();
                    continue;
                }
                Some(Arrival::Rows(input, changes)) => (vec![(input, changes)], None),
                Some(Arrival::Cut(Delta { cut, changes })) => (changes, Some(cut)),
            };
            for (input, changes) in rows {
                bytes += changes.size();
                self.evaluator.push(Part::Rows(RelationId(input), changes));
            }
            if let Some(cut) = cut {
                self.evaluator.push(Part::End);
                self.due.push_back(cut);
            }
        }
        true
    }

    /// Writes some results of the cuts that are due to the stream, and returns whether that has left any.
    fn evaluate(&mut self, io: &mut dyn Io) -> Result<bool, Stop> {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while let Some(&cut) = self.due.front() {
            // A snapshot is written whole.
            if bytes >= STEP_BYTES && self.cut.is_some() {
                self.outlet.stream_mut(self.producer).extend(Delta { cut, changes })?;
                return Ok(true);
            }
            if let Part::Rows(output, rows) = self.evaluator.pull().expect("a result for each cut") {
                bytes += rows.size();
                changes.push((output.0, rows));
            } else {
                self.due.pop_front();
                self.publish(io, Delta { cut, changes: std::mem::take(&mut changes) })?;
            }
        }
        Ok(false)
    }

    fn publish(&mut self, io: &mut dyn Io, delta: Delta) -> Result<(), Stop> {
        let cut = delta.cut;
        let epoch = self.inlet.epoch().expect("an inlet that has released a cut");
        let stream = self.outlet.stream_mut(self.producer);
        if self.cut.replace(cut).is_some() {
            stream.append(delta)?;
        } else if stream.extent().is_none_or(|kept| (kept.epoch, kept.upper) != (epoch, cut)) {
            stream.begin(io, epoch, delta)?;
        }
        stream.raise_floor(self.inlet.floor())
    }
}

/// A program without inputs still has to move from cut to cut, and follows the cut log for that.
fn inputs(program: &Program, layout: &Layout, me: NodeId) -> Vec<Input> {
    if program.inputs.is_empty() {
        return vec![Input::new(layout, me, Producer::Cuts, Vec::new())];
    }
    let wanted = program.inputs.iter().flat_map(|(input, from)| {
        from.iter().map(|output| (output.producer, Selection::all(output.relation, input.0)))
    });
    Input::gather(layout, me, wanted)
}

impl Role for ProgramNode {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Stop> {
        match (link.service, link.dialed) {
            (Service::Stream, true) => self.inlet.handle(io, link, event)?,
            (Service::Stream, false) => self.outlet.handle(io, link, event)?,
            (Service::Report, true) => self.reporter.handle(link, &event),
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Moment, Stop> {
        let is_busy = !self.due.is_empty() || self.feed();
        let behind = self.evaluate(io)? || is_busy;
        let report = || Report {
            progress: self.inlet.epoch().zip(self.cut).map(|(epoch, cut)| Progress { epoch, cut, needs: cut }),
            waiting_for: (!behind).then(|| self.inlet.slowest()),
            counters: vec![("undefined_expressions_total".to_owned(), self.evaluator.undefined())],
        };
        let deadline = self.outlet.poll(io)?.min(self.reporter.poll(io, report)).min(self.inlet.poll(io));
        if let Some(link) = self.inlet.awaited().filter(|_| self.outlet.is_caught_up()) {
            io.expect(link);
        }
        if self.due.is_empty() {
            // Nobody need wait while the evaluator tidies up after the last cut, and counts what it has of the next.
            io.flush();
            assert_eq!(self.evaluator.pull(), None, "a result without a cut");
        }
        Ok(if behind { Moment::START } else { deadline })
    }
}
