//! One copy of a program: cuts come in through an inlet, go through the evaluator, and leave as a stream.
//!
//! The evaluator's state is never saved. A copy that starts loads its inputs' snapshots at the last cut that its own
//! stream holds, or as early as they allow if it holds none that is of use, and goes on from there.
//!
//! Each cut is one transaction, and its result is appended under the same cut. The evaluator takes in a large one while
//! it is still coming, and its result is sent while the rest is still being made. So the hops of a storm overlap.
//!
//! A standby copy defers large cuts while its host is busy, and evaluates them at a low priority, unless a first copy reads it.

mod runner;

use std::{sync::Arc, time::Duration};

use cutwater_engine::{DeltaRules, Parallelism};
use cutwater_log_client::Reporter;
use cutwater_protocol::{
    Cut,
    report::{Failure, Progress, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service};
use cutwater_stream::{Delta, Inlet, Input, Outlet, Payload, Selection, Sharding, Stream};
use cutwater_topology::{Audience, Layout, Network, NodeKind, Program, Publisher};

use self::runner::{Output, Runner};
use crate::deferral::Deferral;

/// A step is large from this size on, and this much of a result is written before its readers are served.
const STEP_BYTES: usize = cutwater_runtime::kib(256);
/// A report may be this late, so that it can share a wake-up with other work.
const REPORT_LEEWAY: Duration = Duration::from_millis(250);

/// The role of a program's copy.
pub struct ProgramNode {
    layout: Arc<Layout>,
    me: NodeId,
    publisher: Publisher,
    inlet: Inlet,
    runner: Runner,
    deferral: Deferral,
    outlet: Outlet,
    reporter: Reporter,
    /// The rows of the next result that have not been written to the stream.
    result: Vec<(usize, Payload)>,
    /// The last cut whose result has been written in full.
    cut: Option<Cut>,
}

impl ProgramNode {
    /// The node `me`, with whatever is intact of the stream on its disk.
    pub fn new(io: &mut dyn Io, network: Arc<Network>, layout: Arc<Layout>, me: NodeId) -> Result<Self, Fatal> {
        let NodeKind::Program { program, .. } = layout.node(me).kind else { panic!("{me:?} is no program") };
        let publisher = Publisher::Program(program);
        let program = &network.programs[&program];
        let stream = Stream::recover(io.disk(), "stream")?;
        let resume = stream.extent().map(|extent| (extent.epoch, extent.upper));
        let mut outlet = Outlet::default();
        outlet.offer(publisher, stream);
        let parallelism = Parallelism::new(network.limits.large_step_work);
        let evaluator = Box::new(DeltaRules::with_parallelism(&program.plan, parallelism).with_memory(program.memory));
        let shardings =
            (0..program.plan.relations.len()).map(|relation| sharding(&network, &layout, publisher, relation));
        Ok(ProgramNode {
            publisher,
            inlet: Inlet::resuming(inputs(program, &layout, me), resume),
            runner: Runner::new(evaluator, parallelism, shardings.collect(), STEP_BYTES),
            deferral: Deferral::default(),
            outlet,
            reporter: Reporter::new(&layout),
            result: Vec::new(),
            cut: None,
            layout,
            me,
        })
    }

    /// The same node, with steps of this size. With a few bytes, it treats small cuts as it would a storm.
    pub fn with_steps_of(mut self, bytes: usize) -> Self {
        self.runner.step_bytes = bytes;
        self
    }

    /// Writes some of the evaluator's results to the stream.
    fn write(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let mut bytes = 0;
        while let Some((cut, part)) = self.runner.pop() {
            if let Output::Rows(output, changes) = part {
                bytes += changes.size();
                self.result.push((output.0, changes));
            } else {
                let changes = std::mem::take(&mut self.result);
                self.publish(io, Delta { cut, changes })?;
            }
            // A snapshot is written whole.
            if bytes >= self.runner.step_bytes && self.cut.is_some() && !self.result.is_empty() {
                let changes = std::mem::take(&mut self.result);
                return self.outlet.stream_mut(self.publisher).extend(Delta { cut, changes });
            }
        }
        Ok(())
    }

    fn publish(&mut self, io: &mut dyn Io, delta: Delta<Payload>) -> Result<(), Fatal> {
        let cut = delta.cut;
        let epoch = self.inlet.epoch().expect("an inlet that has released a cut");
        let stream = self.outlet.stream_mut(self.publisher);
        if self.cut.replace(cut).is_some() {
            stream.append(delta)?;
        } else if stream.extent().is_none_or(|kept| (kept.epoch, kept.upper) != (epoch, cut)) {
            stream.begin(io, epoch, self.inlet.lineage(), delta)?;
        }
        stream.raise_floor(self.inlet.floor())
    }

    /// Passes the inputs' lineage on to the stream. If that was kept from an undone history, the inlet is waiting for
    /// its last cut, so the node starts again without it.
    fn follow_lineage(&mut self) -> Result<(), Fatal> {
        let Some(epoch) = self.inlet.epoch() else { return Ok(()) };
        if self.outlet.follow(self.publisher, epoch, self.inlet.lineage())? {
            return Ok(());
        }
        Err(Fatal::Restored("this copy's stream was"))
    }
}

/// How the shards divide a relation, if a view shows each tenant its own rows of it.
fn sharding(network: &Network, layout: &Layout, publisher: Publisher, relation: usize) -> Option<Sharding> {
    let output = cutwater_topology::Output { publisher, relation };
    network.views.values().filter(|view| view.from.contains(&output)).find_map(|view| match view.audience {
        Audience::Tenant { column } => Some(Sharding { column, shards: layout.shards }),
        _ => None,
    })
}

/// A program without inputs still has to move from cut to cut, and follows the cut log for that.
fn inputs(program: &Program, layout: &Layout, me: NodeId) -> Vec<Input> {
    if program.inputs.is_empty() {
        return Input::partitions(layout, me, Publisher::Cuts, &[]);
    }
    let wanted = program.inputs.iter().flat_map(|(input, from)| {
        from.iter().map(|output| (output.publisher, Selection::all(output.relation, input.0)))
    });
    Input::gather(layout, me, wanted)
}

impl Role for ProgramNode {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, link.dialed) {
            (Service::Stream, true) => self.inlet.handle(io, link, event)?,
            (Service::Stream, false) => {
                self.outlet.handle(io, link, event)?;
                let is_standby = |node| self.layout.node(node).kind.is_standby();
                self.deferral.set_unread_standby(io, is_standby(self.me) && self.outlet.readers().all(is_standby));
            }
            (Service::Report, true) => self.reporter.handle(link, &event),
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        while self.runner.has_room()
            && let Some(arrival) = self.inlet.release_early()
        {
            self.runner.push(arrival);
        }
        let is_full = !self.runner.has_room();
        // A copy that is still loading stands in for nobody yet, so it does not wait.
        let may_defer = self.cut.is_some() && self.runner.has_large_step();
        let deferred = if may_defer { self.deferral.defer(io) } else { None };
        if deferred.is_none() {
            self.runner.run(io);
        }
        self.follow_lineage()?;
        self.write(io)?;
        let behind = is_full || self.runner.is_behind();
        let report = || Report {
            progress: self.inlet.epoch().zip(self.cut).map(|(epoch, cut)| Progress { epoch, cut, needs: cut }),
            waiting_for: (!behind).then(|| self.inlet.slowest()),
            failure: self.inlet.epoch().zip(self.runner.exhausted()).map(|(epoch, (cut, exhausted))| Failure {
                epoch,
                cut,
                relation: exhausted.relation.clone(),
                bytes: exhausted.bytes,
            }),
            counters: vec![("undefined_expressions_total".to_owned(), self.runner.undefined)],
            ..Report::default()
        };
        let deadline =
            self.outlet.poll(io)?.min(self.reporter.poll(io, report) + REPORT_LEEWAY).min(self.inlet.poll(io));
        if self.outlet.is_caught_up() && self.runner.is_inline() {
            self.inlet.awaited().for_each(|link| io.defer_until_readable(link));
        }
        if !behind {
            io.flush();
            self.runner.tidy();
        }
        let has_made_room = is_full && self.runner.has_room();
        let can_run = deferred.is_none() && self.runner.can_run();
        let has_more = can_run || self.runner.has_output() || has_made_room;
        Ok(if has_more { Instant::START } else { deadline.min(deferred.unwrap_or(Instant::NEVER)) })
    }
}
