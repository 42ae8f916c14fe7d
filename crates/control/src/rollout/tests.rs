//! A rollout whose leader has changed.

use cutwater_protocol::{EntryId, report::Failure};
use cutwater_rows::Effects;
use cutwater_runtime::{Role, simulated::World};
use cutwater_sequencer::{Begins, CutEntry};
use cutwater_topology::{Definition, Layout, Network, Placement, StageOptions};

use super::*;

const REPLACED: ProgramId = ProgramId(0);

struct Idle;

impl Role for Idle {
    fn handle(&mut self, _: &mut dyn Io, _: Link, _: Event) -> Result<(), Fatal> {
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

/// A revision is staged, and a tenant waits in both versions of its program.
fn staged_beside_a_gap() -> (Arc<Catalog>, Cuts) {
    let network = |fact| {
        let rules = format!(".decl r(x: number) .output r r({fact}).");
        Network::check(&Definition::new("programs.p.rules = 'p.dl'", [("p.dl", &*rules)])).unwrap()
    };
    let mut cuts = Cuts::default();
    let mut apply = |begins| {
        cuts.apply(CutEntry { begins, ..CutEntry::default() }, EntryId::default(), &mut Effects::default());
        cuts.epoch.unwrap()
    };
    let epoch = apply(Begins::Epoch(7));
    let first = Catalog::first(network(1), Layout::plan(&network(1), &Placement::default()).unwrap());
    let options = StageOptions { breaks_queries: false, timeout: Duration::MAX };
    let catalog = first.stage(&network(2), (epoch, Cut(0)), options).unwrap();
    for &program in catalog.all_revisions().flat_map(|it| it.network.programs.keys()) {
        let (relation, memory, others) = Default::default();
        let tenant = Some("ada".into());
        let failure = Failure { epoch, cut: Cut(1), relation, cause: Cause::Work, memory, tenant, others };
        apply(Begins::Failure(program, failure));
    }
    (Arc::new(catalog), cuts)
}

/// Bug 290. While a program is being replaced, it takes back no tenant that would wait again.
#[test]
fn a_new_leader_assumes_a_commit_in_flight_until_it_has_had_the_registry_refuse_that() {
    let ((mut catalog, cuts), mut world) = (staged_beside_a_gap(), World::new(0));
    let nodes = Vec::from_iter(catalog.layout.iter().map(|(_, node)| world.add(&node.name, |_| Ok(Idle))));
    world.with(nodes[0], |_: &mut Idle, io| {
        let (mut rollout, health) = (Rollout::new(io, catalog.clone()), Health::new(&catalog.layout));
        let next_version = |rollout: &Rollout, now| {
            let step = rollout.next_step(now, &health, (cuts.epoch.unwrap(), &cuts))?;
            assert_eq!(step.revision, RevisionId::FIRST, "a revision that is not ready is committed");
            Some(step.catalog.tag.version)
        };
        // It leads as soon as it has started, and again after another has led.
        for has_followed in [false, true] {
            has_followed.then(|| rollout.poll(io, &health, None, |_| None));
            rollout.poll(io, &health, cuts.epoch.zip(Some(&cuts)), |_| None);
            assert!(rollout.is_replacing(REPLACED));
            assert_eq!(next_version(&rollout, io.now()), Some(catalog.version + 1));

            catalog = Arc::new(catalog.next());
            rollout.reconfigure(catalog.clone());
            assert!(!rollout.is_replacing(REPLACED));
            assert_eq!(next_version(&rollout, io.now()), None);
        }
        rollout.reconfigure(Arc::new(catalog.commit()));
        assert!(rollout.is_replacing(REPLACED));
    });
}
