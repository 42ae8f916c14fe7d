//! A trial and a failure, against a stream that is written by hand.

use std::sync::Arc;

use cutwater_protocol::{Lineage, Marks};
use cutwater_rows::{ChangesBuilder, Sign};
use cutwater_runtime::{Event, Role, simulated::World};
use cutwater_stream::{Delta, Input, Outlet};
use cutwater_topology::{Catalog, Definition, Layout, Network, NodeKind, Placement, Publisher};

use super::*;

const EPOCH: Epoch = Epoch { began: 2, nonce: 2 };

struct Upstream(Outlet);

impl Role for Upstream {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.0.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.0.poll(io)
    }
}

struct Trying(Box<Trial>, Outcome, Setup);

impl Role for Trying {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.0.inlet_of(link).map_or(Ok(()), |inlet| inlet.handle(io, link, event))
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if let Trying(trial, outcome @ Outcome::Pending(_), setup) = self {
            *outcome = trial.poll(io, setup)?;
        }
        Ok(if let Outcome::Pending(deadline) = self.1 { deadline } else { Instant::NEVER })
    }
}

/// Whether a trial in `EPOCH` succeeds, if the stream that it reads is of this epoch.
fn succeeds_over(epoch: Epoch) -> bool {
    let mut world = World::new(0);
    let upstream = world.add("upstream", move |io| {
        let (mut stream, mut outlet) = (Stream::recover(io.disk(), "stream")?, Outlet::default());
        stream.begin(io, epoch, &Lineage::default(), <Delta>::default())?;
        outlet.offer(Publisher::Cuts, stream);
        Ok(Upstream(outlet))
    });
    let copy = world.add("copy", move |io| {
        let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
        let network = Network::check(&definition).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let me = layout.iter().find(|(_, node)| matches!(node.kind, NodeKind::Program { .. })).unwrap().0;
        let mut setup = ProgramNode::new(io, Catalog::first(Arc::new(network), Arc::new(layout)), me)?.setup;
        setup.inputs = vec![Input { copies: vec![upstream], ..setup.inputs.remove(0) }];
        let trial = Trial::new(io.now(), &setup, (EPOCH, Cut(0)), Filter::Without(Tenants::new()), 1);
        Ok(Trying(trial, Outcome::Pending(Instant::START), setup))
    });
    world.run_until(|world| !matches!(world.role::<Trying>(copy).1, Outcome::Pending(_)));
    matches!(world.role::<Trying>(copy).1, Outcome::Evaluated(_))
}

/// A copy that starts on a disk from before a restore offers its old stream until it has loaded.
#[test]
fn a_trial_that_has_read_an_earlier_epoch_is_no_success() {
    assert!(succeeds_over(EPOCH));
    assert!(!succeeds_over(Epoch { began: 1, nonce: 1 }));
}

/// A copy that reports to nobody, and evaluates until it fails.
struct Evaluating(ProgramNode);

impl Role for Evaluating {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.0.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let Evaluating(node) = self;
        let deadline = if node.state.is_evaluating() { node.evaluate(io)?.deadline } else { Instant::NEVER };
        let inlets = node.absences.fetch.iter_mut().map(|fetch| &mut fetch.inlet).chain([&mut node.inlet]);
        Ok(inlets.map(|inlet| inlet.poll(io)).fold(deadline, Instant::min))
    }
}

/// The tenant that is named if a join runs away before it binds one, at the cut at which these return from an input's gaps.
fn named_beside(returning: Tenants) -> Option<Arc<str>> {
    let toml = "sources.s.schema = 's.dl'
        programs.p = { rules = 'p.dl', inputs = { e = 's.e', k = 's.k' } }
        programs.r = { rules = 'r.dl', inputs = { o = 'p.o', c = 'p.c' } }
        views.v = { from = 'r.r', tenant_column = 't' }";
    let first = ".decl e, o(t: symbol, x: number) .decl k, c(x: number) .input e, k .output o, c
        o(t, x) :- e(t, x). c(x) :- k(x).";
    let second = ".decl o, r(t: symbol, x: number) .decl c, odd(x: number) .input o, c .output r
        odd(i) :- c(x), i = range(0, x), i band 1 = 2. r(t, x) :- o(t, x), odd(x).";
    let files = [("s.dl", ".decl e(t: symbol, x: number) .decl k(x: number)"), ("p.dl", first), ("r.dl", second)];
    let network = Network::check(&Definition::new(toml, files)).unwrap();
    let layout = Layout::plan(&network, &Placement::default()).unwrap();
    let me = layout.iter().find(|(_, node)| node.name == "r-0").unwrap().0;
    let (&id, program) = network.programs.iter().find(|(_, it)| &*it.name == "p").unwrap();
    let common = program.plan.outputs().find(|(_, it)| it.name == "c").unwrap().0;
    let (catalog, mut world) = (Catalog::first(network, layout), World::new(0));
    let upstream = world.add("upstream", move |io| {
        let (mut stream, mut outlet) = (Stream::recover(io.disk(), "stream")?, Outlet::default());
        let empty = Delta { cut: Cut(0), changes: Vec::new() };
        stream.begin_marked(io, (EPOCH, &Lineage::default()), empty, &Marks::Of(returning.clone()))?;
        let mut row = ChangesBuilder::default();
        row.push_values(Sign::Insert, [i64::MAX.into()]);
        stream
            .append_marked(Delta { cut: Cut(1), changes: vec![(common.0, row.finish().into())] }, &Marks::default())?;
        outlet.offer(Publisher::Program(id), stream);
        Ok(Upstream(outlet))
    });
    let copy = world.add("copy", move |io| {
        let mut node = ProgramNode::new(io, catalog.clone(), me)?.with_work_of(100_000);
        node.setup.inputs[0].copies = vec![upstream];
        node.inlet = node.setup.inlet(None);
        let (cut, floor, gaps, attempts, delay, permits, lineage) = Default::default();
        node.own_gaps.notice = Some(GapNotice {
            epoch: EPOCH,
            last_before_13: None,
            cut,
            floor,
            gaps,
            attempts,
            delay,
            permits,
            permits_from: floor.next(),
            lineage,
        });
        Ok(Evaluating(node))
    });
    world.run_until(|world| world.role::<Evaluating>(copy).0.state.failure().is_some());
    let failure = world.role::<Evaluating>(copy).0.state.failure().unwrap();
    assert_eq!((failure.cut, failure.cause), (Cut(1), report::Cause::Work));
    failure.tenant
}

/// Bug 444.
#[test]
fn too_much_work_that_is_nobodys_is_first_blamed_on_a_tenant_that_returns() {
    assert_eq!([["ada".into()].into(), Tenants::new()].map(named_beside), [Some("ada".into()), None]);
}
