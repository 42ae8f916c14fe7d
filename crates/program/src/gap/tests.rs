//! A trial, against a stream that is written by hand.

use std::sync::Arc;

use cutwater_protocol::Lineage;
use cutwater_runtime::{Role, simulated::World};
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
