//! One copy of a program: cuts come in through an inlet, go through the evaluator, and leave as a stream.
//!
//! The evaluator's state is never saved. A copy that starts loads its inputs' snapshots at the last cut that its own
//! stream holds, or as early as they allow if it holds none that is of use, and goes on from there.
//!
//! Each cut is one transaction, and its result is appended under the same cut.

use std::sync::Arc;

use cutwater_datalog::plan::RelationId;
use cutwater_engine::{Engine, Evaluator, Transaction};
use cutwater_log::{Progress, Report, Reporter};
use cutwater_network::{Duty, Layout, Network, Producer, Program};
use cutwater_shell::{Event, Io, Link, Moment, NodeId, Role, Service, Stop};
use cutwater_stream::{Cut, Delta, Inlet, Input, Outlet, Selection, Stream};

/// A step takes the cuts that are due until their rows come to this size. Readers are served between steps.
const STEP_BYTES: usize = 256 << 10;

/// The role of a program's copy.
pub struct ProgramNode {
    producer: Producer,
    inlet: Inlet,
    evaluator: Box<dyn Evaluator>,
    outlet: Outlet,
    reporter: Reporter,
    /// The last cut that the evaluator has had.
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
            cut: None,
        })
    }

    /// Evaluates some of the cuts that are due, and returns whether that may have left any.
    fn step(&mut self, io: &mut dyn Io) -> Result<bool, Stop> {
        let (mut cuts, mut transactions, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < STEP_BYTES
            && let Some(Delta { cut, changes }) = self.inlet.release()
        {
            bytes += changes.iter().map(|(_, changes)| changes.size()).sum::<usize>();
            cuts.push(cut);
            transactions.push(changes.into_iter().map(|(input, changes)| (RelationId(input), changes)).collect());
        }
        if !cuts.is_empty() {
            for (cut, outputs) in cuts.into_iter().zip(self.evaluator.step(transactions)) {
                self.publish(io, cut, outputs)?;
            }
        }
        Ok(bytes >= STEP_BYTES)
    }

    fn publish(&mut self, io: &mut dyn Io, cut: Cut, outputs: Transaction) -> Result<(), Stop> {
        let delta = Delta { cut, changes: outputs.into_iter().map(|(output, changes)| (output.0, changes)).collect() };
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
        let behind = self.step(io)?;
        let report = || Report {
            progress: self.inlet.epoch().zip(self.cut).map(|(epoch, cut)| Progress { epoch, cut, needs: cut }),
            waiting_for: (!behind).then(|| self.inlet.slowest()),
            counters: vec![("undefined_expressions_total".to_owned(), self.evaluator.undefined())],
        };
        let deadline = self.outlet.poll(io)?.min(self.reporter.poll(io, report)).min(self.inlet.poll(io));
        if let Some(link) = self.inlet.awaited().filter(|_| self.outlet.is_caught_up()) {
            io.expect(link);
        }
        Ok(if behind { Moment::START } else { deadline })
    }
}
