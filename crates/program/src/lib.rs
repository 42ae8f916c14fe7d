//! One copy of a program: cuts come in through an inlet, go through the evaluator, and leave as a stream.
//!
//! A copy that starts loads its inputs' snapshots at the last cut that its own stream holds, or as early as they allow if it holds
//! none that is of use, and goes on from there. One of its [`images`] spares it that load.
//!
//! Each cut is one transaction, and its result is appended under the same cut. The evaluator takes in a large one while
//! it is still coming, and its result is sent while the rest is still being made. So the hops of a storm overlap.
//! What the evaluator cannot take yet waits in [`staging`].
//!
//! A standby copy defers its cuts while its host is busy with a storm, and evaluates large ones at a low priority, unless a first copy reads it.
//! Either copy tells its readers while large work holds it up, so that they stay.
//!
//! A copy may be several workers. Each is a node like this, with its own [`Share`] of the program, and knows nothing of the others.
//!
//! [`gap`] has what a copy does when it outgrows its [`limits`] of memory or work, or an input has, [`tenants`] how that can stop one tenant alone,
//! [`blame`] which, [`load_turns`] when in a load, [`returns`] how that tenant comes back, and [`span`] where a version begins and ends.

mod blame;
mod evaluation;
mod filter;
mod gap;
mod images;
mod limits;
mod load_turns;
mod permits;
mod returns;
mod runner;
mod span;
mod staging;
mod tenant_trials;
mod tenants;
mod trial;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cutwater_engine::{Patience, Share, Turn};
use cutwater_log_client::Reporter;
use cutwater_protocol::{
    Cut, Epoch, Marks,
    report::{Progress, Report},
};
use cutwater_rows::Partition;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, deferral::Deferral};
use cutwater_store::parallel::Parallelism;
use cutwater_stream::{Arrival, Delta, Inlet, Input, Outlet, Payload, Policy, RelayClient, Scopes, Selection, Stream};
use cutwater_topology::{Audience, Catalog, Network, NodeKind, Program, ProgramId, Publisher, Span};

pub use self::images::{ImageCounts, Imaging, Room, discard_images};
use self::{
    blame::Rounds,
    evaluation::{Output, Steps},
    gap::{OwnGaps, State},
    images::Images,
    limits::Standing,
    runner::Runner,
    staging::Staging,
    tenant_trials::TenantTrials,
    tenants::{Absences, Intake},
};

/// A step is large from this size on, and this much of a result is written before its readers are served.
const STEP_BYTES: usize = cutwater_runtime::kib(256);
/// A report may be this late, so that it can share a wake-up with other work: in an idle cluster, with every second cut.
const REPORT_LEEWAY: Duration = Duration::from_millis(750);

/// Progress that leaves a program nothing to do waits at its relay for at least this long, so that the cut's rows go first.
const RELAY_LINGER: Duration = Duration::from_millis(15);

/// The role of a program's copy.
pub struct ProgramNode {
    setup: Setup,
    publisher: Publisher,
    span: Span,
    /// Whether it has come to the end of that.
    is_finished: bool,
    /// Whether a revision, staged or not, has another version in its place.
    is_superseded: bool,
    /// How many times the limit of work its next load may take.
    load_patience: u64,
    /// The last cut of its stream when it last began to load.
    published: Option<(Epoch, Cut)>,
    me: NodeId,
    inlet: Inlet,
    runner: Staging,
    images: Option<Box<Images>>,
    deferral: Deferral,
    outlet: Outlet,
    /// Its relay, through which it reads the logs, and those of the programs that it reads.
    relay_of: BTreeMap<ProgramId, NodeId>,
    relays: RelayClient,
    reporter: Reporter,
    own_gaps: OwnGaps,
    absences: Absences,
    rounds: Rounds,
    /// While it replays a cut that was too much for the program's limits: the last cut before those that were new until then.
    turns_after: Option<Cut>,
    tenant_trials: TenantTrials,
    state: State,
    /// The rows of the next result that have not been written to the stream.
    result: Vec<(usize, Payload)>,
    /// Whether others have, so that the stream ends in the middle of a cut.
    is_mid_cut: bool,
    full_steps: u64,
    /// The last cut whose result has been written in full; `None` while it loads.
    cut: Option<Cut>,
    /// The last cut that the inlet has released with any rows.
    last_change: Cut,
    /// Whether it has released rows of the next cut already. They may be all that the cut has.
    has_early_rows: bool,
    /// Whether the inlet has released a cut that the evaluator was not given, as it is within a gap.
    has_skipped: bool,
    /// The cut for which it has asked for a permit.
    heavy_cut: Option<(Epoch, Cut)>,
    /// The cut of the last return whose step has failed, unless that was heavy.
    light_return: Option<Cut>,
    fell_behind: Option<String>,
}

/// What it takes to begin evaluating at some cut. The layout is not kept, as it would be a good part of a small program.
struct Setup {
    inputs: Vec<Input>,
    scopes: Scopes,
    /// How much of a step one tenant may take, unless it would help nobody to leave one out.
    turn: Option<Arc<Turn>>,
    /// The work of a turn, even so. A later process may have turns, and relies on this one's permits.
    turn_work: u64,
    kind: NodeKind,
    program: Program,
    share: Share,
    /// The base of its limit of work.
    work: u64,
    /// The most `memory` that it has had, and so may need for a replay.
    highest_memory: u64,
    /// Two more limits on its memory: that of its process, and one for new cuts.
    ulimit: u64,
    new_cut_memory: u64,
    /// Whether the program's `memory` has been lowered to what the process can hold.
    is_ulimited: bool,
    /// How much of the disk its images leave free.
    disk_reserve: u64,
    policy: Policy,
    steps: Steps,
}

/// What a poll has left to do.
struct Pending {
    /// Whether the copy has cuts that it has not dealt with.
    is_behind: bool,
    deadline: Instant,
}

impl Setup {
    fn inlet(&self, start: Option<(Epoch, Cut)>) -> Inlet {
        self.inlet_of(self.inputs.clone(), start)
    }

    fn inlet_of(&self, inputs: Vec<Input>, start: Option<(Epoch, Cut)>) -> Inlet {
        Inlet::resuming(inputs, start).scoped(&self.scopes).taken_early()
    }

    /// It has the limits of a new cut, and its patience is to be lowered before it runs.
    fn runner(&self) -> Staging {
        Staging::new(
            Runner::new(&self.share, &self.program.tenant_columns, self.limits(Standing::New), self.steps.clone()),
            self.program.memory,
        )
    }
}

impl ProgramNode {
    /// The node `me`, with whatever is intact of the stream on its disk.
    pub fn new(io: &mut dyn Io, catalog: Arc<Catalog>, me: NodeId) -> Result<Self, Fatal> {
        let (layout, kind) = (&catalog.layout, catalog.layout.node(me).kind.clone());
        let NodeKind::Program { program, copy, .. } = kind else { panic!("{me:?} is no program") };
        let relay_of = catalog.relays_for(program, copy);
        let network = catalog.network_of(program).expect("a program that has nodes");
        let is_superseded = catalog.is_superseded(program);
        let (publisher, span) = (Publisher::Program(program), catalog.span(program));
        let turn = Turn {
            time: network.programs[&program].tenant_turn.unwrap_or(network.limits.tenant_turn),
            work: network.limits.tenant_turn_work,
            work_of: [].into(),
        };
        let turn = network.goes_on_without_a_tenant(program).then(|| Arc::new(turn));
        let highest_memory = catalog.highest_memory(program);
        let program = network.programs[&program].clone();
        let policy = Policy::new(layout, publisher, copy, me);
        let stream = Stream::recover(io.disk(), "stream")?.with_policy(policy);
        let published = stream.extent().map(|extent| (extent.epoch, extent.upper));
        let absent = stream.gaps().map(|gaps| gaps.tenants_at(Cut(u64::MAX))).unwrap_or_default();
        io.set_background(span.is_staged);
        let mut outlet = Outlet::default();
        outlet.offer(publisher, stream);
        let parallelism = Parallelism::new(network.limits.large_step_work);
        let tenant_columns =
            (0..program.plan.relations.len()).map(|it| tenant_column(network, publisher, it)).collect();
        let steps = Steps { bytes: STEP_BYTES, parallelism, tenant_columns, shards: Arc::new(layout.shards.into()) };
        let work = program.work(&network.limits);
        let share = Share::new(&program.plan, kind.partition());
        let inputs = inputs(&program, &share, &catalog, me);
        let setup = Setup {
            scopes: Scopes::new(&catalog, &inputs, |selection| program.tenant_column(selection.label)),
            turn,
            turn_work: network.limits.tenant_turn_work,
            inputs,
            kind,
            program,
            share,
            work,
            highest_memory,
            ulimit: u64::MAX,
            new_cut_memory: u64::MAX,
            is_ulimited: false,
            policy,
            disk_reserve: network.limits.evaluator_free_bytes.max(network.limits.log_low_watermark).saturating_mul(2),
            steps,
        };
        Ok(ProgramNode {
            publisher,
            span,
            is_finished: false,
            is_superseded,
            load_patience: Patience::LOAD,
            published,
            me,
            inlet: setup.inlet(published.max(span.since)),
            runner: setup.runner(),
            images: None,
            deferral: Deferral::default(),
            outlet,
            relay_of,
            relays: RelayClient::new(RELAY_LINGER),
            reporter: Reporter::new(&catalog).with_jitter(),
            own_gaps: OwnGaps::default(),
            absences: Absences::without([].into(), &absent),
            rounds: Rounds::default(),
            turns_after: None,
            tenant_trials: TenantTrials::default(),
            state: State::Evaluating { resumes_at: None },
            result: Vec::new(),
            is_mid_cut: false,
            full_steps: 0,
            cut: None,
            last_change: Cut(0),
            has_early_rows: false,
            has_skipped: false,
            heavy_cut: None,
            light_return: None,
            fell_behind: None,
            setup,
        })
    }

    /// The same node, with steps of this size. With a few bytes, it treats small cuts as it would a storm.
    pub fn with_steps_of(mut self, bytes: usize) -> Self {
        self.setup.steps.bytes = bytes;
        self.runner = self.setup.runner();
        self
    }

    /// The same node, which fails beyond so many bytes even if its program may have more, and never takes over a quarter more.
    pub fn with_at_most(mut self, memory: u64) -> Self {
        self.setup.is_ulimited = memory < self.setup.program.memory;
        self.setup.program.memory = memory.min(self.setup.program.memory);
        self.setup.ulimit = memory;
        self.runner = self.setup.runner();
        self
    }

    /// The same node, which fails at a new cut beyond so many bytes, as if it counted them otherwise than the other copies.
    pub fn with_new_cuts_within(mut self, memory: u64) -> Self {
        self.setup.new_cut_memory = memory;
        self.runner = self.setup.runner();
        self
    }

    /// The same node, with this base for its limit of work, whatever its memory.
    pub fn with_work_of(mut self, work: u64) -> Self {
        self.setup.work = work;
        self.runner = self.setup.runner();
        self
    }

    /// Changes whenever it has written as many rows as one step may, or has taken a reader past a block of them.
    pub fn odometer(&self) -> u64 {
        self.full_steps + self.outlet.blocks_passed()
    }

    /// What it lacked when it last fell behind its inputs, if it ever has.
    pub fn fell_behind(&self) -> Option<&str> {
        self.fell_behind.as_deref()
    }

    /// Takes cuts through the evaluator and into the stream, up to the next gap.
    fn evaluate(&mut self, io: &mut dyn Io) -> Result<Pending, Fatal> {
        let mut gap = self.gap_start();
        if self.has_skipped && gap.is_none() {
            return self.fall_behind(io, "the floor has passed a gap that this copy was about to enter");
        }
        if self.has_missed_a_gap() {
            return self.reload(io, self.own_gaps.tenants_at(self.unwritten_from().unwrap_or_default()));
        }
        if let Some((cut, delay)) = self.take_delay() {
            return self.fail(io, cut, delay);
        }
        while gap.is_none() && self.runner.has_room() {
            match self.take_in(io)? {
                Intake::Nothing => break,
                Intake::Again => {}
                Intake::Arrival(arrival) => self.give(arrival),
                Intake::Gap(cut) => (gap, self.has_skipped) = (Some(cut), true),
                Intake::Reload(absent) => return self.reload(io, &absent | &self.absences.undeleted),
            }
        }
        self.apply_limits();
        let (is_full, admissible) = (!self.runner.has_room(), self.admissible());
        if self.deferral.is_unread_standby() && self.inlet.is_held_up(io.now()) {
            self.deferral.note_wait(io);
        }
        // A copy that is still loading stands in for nobody yet, so it does not wait.
        let deferred = match self.cut.filter(|_| !self.is_awaited()) {
            Some(_) if self.runner.has_large_step() => self.deferral.defer(io),
            Some(_) if self.runner.next_cut().is_some() => self.deferral.rest(io),
            _ => None,
        };
        let is_before_gap = |runner: &Staging| gap.is_none_or(|gap| runner.next_cut().is_some_and(|next| next < gap));
        let deadline = match deferred {
            None if is_before_gap(&self.runner) && self.awaited_permit().is_none() => self.run(io)?,
            _ => deferred.unwrap_or(Instant::NEVER),
        };
        self.follow_lineage()?;
        self.write(io, is_before_gap)?;
        if let Some(gap) = gap.filter(|_| !is_before_gap(&self.runner)) {
            return self.enter_gap(io, gap);
        }
        if let Some((cut, exhausted)) = self.runner.exhausted().map(|(cut, it)| (cut, it.clone())) {
            if let Some(pending) = self.load_without_adopting(io) {
                return Ok(pending);
            }
            return self.load_for_return(io, cut, &exhausted)?.map_or_else(|| self.fail(io, cut, exhausted), Ok);
        }
        let has_made_room = is_full && self.runner.has_room() || self.admissible() != admissible;
        let can_write = self.runner.has_output() && self.awaited_permit().is_none();
        let deadline = if can_write || has_made_room { Instant::START } else { deadline };
        let deadline = deadline.min(self.tell_busy(io, deferred.is_some()));
        Ok(Pending { is_behind: is_full || has_made_room || self.runner.next_cut().is_some(), deadline })
    }

    /// Lets the runner work. It may hold this thread for long, and the readers then hear of that meanwhile.
    fn run(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let ProgramNode { runner, outlet, deferral, span, .. } = self;
        runner.run(io, &mut |io| {
            deferral.claim(io, !span.is_staged);
            outlet.tell_busy(io);
            io.flush();
        })
    }

    /// Tells its readers if large work holds it up: its own, that of others for which it rests, or an input's. Returns when to do so again.
    fn tell_busy(&mut self, io: &mut dyn Io, is_deferred: bool) -> Instant {
        let is_held_up = is_deferred || self.runner.lacks_evaluator() || self.inlet.is_held_up(io.now());
        let is_busy = self.cut.is_some() && (is_held_up || self.runner.is_busy());
        if is_busy { self.outlet.tell_busy(io) } else { Instant::NEVER }
    }

    /// The first cut whose result has yet to be written, if that is known.
    fn unwritten_from(&self) -> Option<Cut> {
        self.cut.map(Cut::next).or(self.runner.next_cut())
    }

    /// Goes on with the trials of the tenants that wait, while it evaluates the others.
    fn try_tenants(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let Some(notice) = self.own_gaps.notice().filter(|_| self.state.is_evaluating() && self.cut.is_some()) else {
            return Ok(Instant::NEVER);
        };
        // A trial that fails has a revision refused, so there it may take as much as a load.
        self.tenant_trials.least_patience = if self.span.is_staged { Patience::LOAD } else { 1 };
        let reported = self.tenant_trials.evaluable();
        let deadline = self.tenant_trials.poll(io, &self.setup, (notice, &self.inlet), || self.runner.profile())?;
        if self.tenant_trials.evaluable() != reported {
            self.reporter.expedite();
        }
        Ok(deadline)
    }

    /// Whether the stream has the rows of a cut already, from an earlier process or group.
    fn has_finished(&self, cut: Cut) -> bool {
        self.is_kept(cut) && !self.outlet.stream(self.publisher).gaps().is_some_and(|gaps| gaps.all.contains(cut))
    }

    /// What the inlet has next, up to a cut. Nothing is taken before the program's gaps are known.
    fn release(&mut self, limit: Cut) -> Option<Arrival> {
        let notice = self.own_gaps.of(self.inlet.epoch()?)?;
        // An open gap may have ended since the notice, and before the cut at which the copy loads.
        if notice.gaps.is_open() && self.inlet.start().is_some_and(|start| start > notice.cut) {
            return None;
        }
        // A worker that has yet to enter an open gap waits to hear whether that has its next cut.
        let limit = if notice.gaps.is_open() && self.state.is_evaluating() { limit.min(notice.cut) } else { limit };
        // A gap begins at a fence.
        let Publisher::Program(program) = self.publisher else { unreachable!("it publishes a program's stream") };
        let fence = self.inlet.lineage().fence_after(program, notice.cut);
        if fence.zip(self.inlet.start()).is_some_and(|(fence, start)| start >= fence) {
            return None;
        }
        let arrival = self.inlet.release_early(fence.map_or(limit, |fence| limit.min(fence.previous())))?;
        match &arrival {
            Arrival::Rows(..) => self.has_early_rows = true,
            Arrival::Withdrawn => self.has_early_rows = false,
            Arrival::Cut(Delta { cut, changes }) => {
                if std::mem::take(&mut self.has_early_rows) || !changes.is_empty() {
                    self.last_change = *cut;
                }
            }
        }
        Some(arrival)
    }

    /// Writes some of the evaluator's results to the stream, for as long as they are `wanted`.
    fn write(&mut self, io: &mut dyn Io, is_wanted: impl Fn(&Staging) -> bool) -> Result<(), Fatal> {
        let mut bytes = 0;
        while is_wanted(&self.runner)
            && self.awaited_permit().is_none()
            && let Some((cut, part)) = self.runner.pop()
        {
            self.delete_left_out(cut)?;
            if let Output::Rows(output, changes) = part {
                bytes += changes.size();
                self.result.push((output.0, changes));
            } else {
                let changes = std::mem::take(&mut self.result);
                self.publish(io, cut, Some(changes))?;
            }
            // A snapshot is written whole.
            if bytes >= self.setup.steps.bytes && self.cut.is_some() && !self.result.is_empty() && !self.is_kept(cut) {
                let changes = std::mem::take(&mut self.result);
                self.is_mid_cut = true;
                self.full_steps += 1;
                return self.outlet.stream_mut(self.publisher).extend(Delta { cut, changes });
            }
        }
        Ok(())
    }

    /// Writes the changes of a cut, or all its rows if it is the first since loading. With `None`, it is within a gap.
    fn publish(&mut self, io: &mut dyn Io, cut: Cut, rows: Option<Vec<(usize, Payload)>>) -> Result<(), Fatal> {
        let epoch = self.inlet.epoch().expect("an inlet that has released a cut");
        // A revision waits for this report. And it shows how much memory has been enough, should the next process have less.
        if self.cut.is_none() {
            self.reporter.expedite();
        }
        let resumes = self.cut.is_none()
            && matches!(self.state, State::Evaluating { resumes_at } | State::Failed { resumes_at, .. } if resumes_at == Some((epoch, cut)));
        (self.load_patience, self.is_mid_cut) = (Patience::LOAD, false);
        if let Some(rows) = rows.as_deref().filter(|_| self.cut.is_none()) {
            self.note_load(io, cut, rows);
        }
        let is_next = self.cut.replace(cut).is_some() || resumes;
        let is_kept = self.is_kept(cut);
        let stream = self.outlet.stream_mut(self.publisher);
        let was_in_gap = stream.gaps().is_some_and(|gaps| gaps.all.is_open());
        let follows_gap = resumes && was_in_gap || matches!(self.state, State::InGap(_));
        let marks = if rows.is_some() { self.absences.by_cut.at(cut) } else { Marks::All };
        let agrees = stream.extent().is_some_and(|kept| cut < kept.since)
            || stream.gaps().is_some_and(|gaps| gaps.at(cut) == marks);
        let mut delta = Delta { cut, changes: rows.unwrap_or_default() };
        match marks {
            _ if is_kept && agrees => {}
            _ if is_kept || is_next && was_in_gap != follows_gap => return stream.discard().and(Err(Fatal::OtherGaps)),
            _ if !is_next => stream.begin_marked(io, (epoch, self.inlet.lineage()), delta, &marks)?,
            Marks::All if !was_in_gap => stream.open_gap(cut)?,
            _ if resumes && !was_in_gap => {
                returns::reduce_to_difference(stream, &mut delta)?;
                stream.append_marked(delta, &marks)?
            }
            _ => stream.append_marked(delta, &marks)?,
        }
        self.absences.by_cut.forget_through(cut);
        self.absences.departures.remove(&cut);
        self.absences.returning.take_if(|it| it.cut <= cut);
        stream.raise_floor(self.inlet.floor());
        Ok(())
    }

    /// Takes the stream up to just before the cut of a step that has failed. The cuts in between have changed nothing.
    fn publish_unchanged_before(&mut self, io: &mut dyn Io, cut: Cut) -> Result<(), Fatal> {
        if self.cut.is_some_and(|written| written.next() < cut) && !self.is_mid_cut {
            self.publish(io, cut.previous(), Some(Vec::new()))?;
        }
        Ok(())
    }

    /// Whether the stream has a cut already, from an earlier process or group.
    fn is_kept(&self, cut: Cut) -> bool {
        let kept = self.outlet.stream(self.publisher).extent();
        kept.is_some_and(|kept| Some(kept.epoch) == self.inlet.epoch() && kept.upper >= cut)
    }

    /// The last cut of its stream, if from there only the rows of its own inputs can change that.
    fn idle_after(&self) -> Option<Cut> {
        let is_alone = self.setup.kind.partition() == Partition::WHOLE;
        self.cut.filter(|&cut| {
            is_alone
                && Some(cut) > self.replays_through()
                && self.has_no_gap_after(cut)
                && self.absences.undeleted.is_empty()
        })
    }

    /// Keeps its relay, and those of its readers, up to date.
    fn tell_relays(&mut self, io: &mut dyn Io) {
        let is_relayed = self.cut.is_some() && !self.is_finished;
        self.relays.route(io, [&mut self.inlet], |input| match (input, self.publisher) {
            (Publisher::Program(id), _) | (_, Publisher::Program(id)) if is_relayed => self.relay_of.get(&id).copied(),
            _ => None,
        });
        let idle_after = self.idle_after();
        self.relays.poll(io, Some(&mut self.outlet), idle_after);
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

/// The column by which the shards divide a relation, if a view shows each tenant its own rows of it.
fn tenant_column(network: &Network, publisher: Publisher, relation: usize) -> Option<usize> {
    let output = cutwater_topology::Output { publisher, relation };
    network.views.values().filter(|view| view.from.contains(&output)).find_map(|view| match view.audience {
        Audience::Tenant { column } => Some(column),
        _ => None,
    })
}

/// A program or a worker without inputs still has to move from cut to cut, and follows the cut log for that.
fn inputs(program: &Program, share: &Share, catalog: &Catalog, me: NodeId) -> Vec<Input> {
    let layout = &catalog.layout;
    if share.inputs.is_empty() {
        return Input::partitions(layout, me, Publisher::Cuts, &[]);
    }
    let wanted = share.inputs.iter().flat_map(|&(input, keys)| {
        let from = program.inputs.iter().filter(move |(id, _)| *id == input).flat_map(|(_, from)| from);
        from.map(move |&output| {
            let arity = catalog.arity(output, program.plan.relations[input.0].columns.len());
            (output.publisher, Selection { keys, arity, ..Selection::all(output.relation, input.0) })
        })
    });
    Input::gather(layout, me, wanted)
}

impl Role for ProgramNode {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.on_event(io, link, event).inspect_err(|_| self.discard_images_for_good())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.take_turn(io).inspect_err(|_| self.discard_images_for_good())
    }
}

impl ProgramNode {
    fn on_event(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, link.dialed) {
            (Service::Stream, true)
                if let Some(images) = &mut self.images
                    && let Some(inlet) = images.audit_inlet().filter(|inlet| inlet.owns(link)) =>
            {
                inlet.handle(io, link, event).unwrap_or_else(|error| images.fail_audit(io, &error))
            }
            (Service::Stream, true) => {
                let fetch = self.absences.fetch.as_mut().map(|fetch| &mut fetch.inlet).filter(|inlet| inlet.owns(link));
                let trial = self.state.inlet_of(link).or_else(|| self.tenant_trials.inlet_of(link));
                match fetch.or(trial).unwrap_or(&mut self.inlet).handle(io, link, event) {
                    Err(Fatal::FellBehind(reason)) => _ = self.fall_behind(io, &reason)?,
                    outcome => outcome?,
                }
            }
            (Service::Stream, false) => {
                self.outlet.handle(io, link, event)?;
                self.set_priority(io);
            }
            (Service::Relay, true) => _ = self.inlet.on_relay_event(io, &self.relays.handle(link, event)?)?,
            (Service::Report, true) => {
                match self.reporter.handle(io, link, &event)? {
                    Some(notice) => self.own_gaps.on_notice(link, notice, self.setup.kind.partition().index),
                    None if matches!(event, Event::Closed) => self.own_gaps.on_closed(link),
                    None => {}
                }
                // A worker may have been well past the cut at which another has failed.
                if self.setup.kind.partition() == Partition::WHOLE {
                    self.own_gaps.check(self.outlet.stream_mut(self.publisher))?;
                }
            }
            (Service::Transfer, _) => self.on_transfer(io, link, event)?,
            (Service::Profile, false) if matches!(event, Event::Received(_)) => io.send(link, &self.runner.profile()),
            _ => io.close(link),
        }
        Ok(())
    }

    fn take_turn(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if let Some(end) = self.end_of_span() {
            return Ok(self.serve_only(io, end)?.min(self.deferral.claim(io, false)));
        }
        if self.setup.kind.is_standby() && !self.deferral.is_unread_standby() {
            self.set_priority(io);
        }
        let Pending { is_behind, deadline } = match self.state {
            _ if self.images.as_ref().is_some_and(|images| images.is_restoring()) => self.restore(io)?,
            State::Evaluating { .. } => self.evaluate(io)?,
            State::Failed { .. } => self.await_gap(io)?,
            State::InGap(_) => self.pass_gap(io)?,
        };
        let has_large_work = self.cut.is_some() && !self.span.is_staged && self.runner.is_busy();
        let deadline = deadline.min(self.try_tenants(io)?).min(self.deferral.claim(io, has_large_work));
        let deadline = deadline.min(self.tend_images(io)?);
        let heavy_cut = self.awaited_permit();
        if std::mem::replace(&mut self.heavy_cut, heavy_cut) != heavy_cut && heavy_cut.is_some() {
            self.reporter.expedite();
        }
        let (floor, is_reading_image) = (self.floor(), self.images.as_ref().is_some_and(|it| it.is_reading()));
        let report = || Report {
            heavy_cut,
            progress: self.inlet.epoch().zip(self.cut).map(|(epoch, cut)| Progress { epoch, cut, needs: cut }),
            waiting_for: (!is_behind).then(|| self.inlet.slowest()),
            // A failure below the floor is of a forgotten gap. The copy loads again, and may yet finish any later cut.
            failure: self.state.failure().filter(|failure| failure.cut >= floor),
            evaluable: self.state.evaluable(),
            evaluable_tenants: self.tenant_trials.evaluable(),
            failed_trials: self.tenant_trials.failed().take_while(|_| self.span.is_staged).collect(),
            trial_failures: self.tenant_trials.failures(),
            is_failure_final: matches!(self.state, State::Failed { is_final: true, .. }),
            is_failure_heavy: matches!(self.state, State::Failed { is_heavy: true, .. }),
            process_memory: self.setup.is_ulimited.then_some(self.setup.program.memory),
            counters: self
                .runner
                .counters()
                .into_iter()
                .chain(self.images.iter().flat_map(|it| it.counters()))
                .collect(),
            ..Report::default()
        };
        let deadline = deadline
            .min(self.outlet.poll(io)?)
            .min(self.reporter.poll(io, report) + REPORT_LEEWAY)
            .min(self.absences.fetch.as_mut().map_or(Instant::NEVER, |fetch| fetch.inlet.poll(io)))
            .min(if is_reading_image { Instant::NEVER } else { self.inlet.poll(io) });
        self.tell_relays(io);
        let deadline = if self.relays.wake(&mut self.inlet) { Instant::START } else { deadline };
        let awaits_others = self.absences.fetch.is_some() || self.tenant_trials.is_running() || heavy_cut.is_some();
        let awaits_others = awaits_others || self.images.as_ref().is_some_and(|images| images.is_auditing());
        if self.outlet.is_caught_up() && self.runner.awaits_only_input() && !awaits_others {
            self.inlet.awaited(&self.relays).for_each(|link| io.defer_until_readable(link));
        }
        if !is_behind {
            io.flush();
            self.runner.tidy();
        }
        Ok(deadline)
    }
}
