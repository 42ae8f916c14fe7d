//! Rollouts beside tenants that wait.

use cutwater_protocol::{
    EntryId,
    report::{Failure, Progress},
};
use cutwater_rows::Effects;
use cutwater_runtime::{Role, simulated::World};
use cutwater_sequencer::{Begins, CutEntry};
use cutwater_topology::{Definition, Layout, Network, Outcome, Placement, StageOptions};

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
    let options = StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::MAX };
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

/// Bug 569. The tenant's rows in `p` never change, so it has only this one trial there.
#[test]
fn a_trial_that_failed_while_its_tenant_waited_elsewhere_refuses_the_revision_once_that_wait_is_over() {
    let network = |added: u8| {
        let text = "sources.s.schema = 's.dl'
            programs.p = { rules = 'p.dl', inputs.i = 's.e' }
            programs.q = { rules = 'q.dl', inputs.i = 's.f' }
            views.v = { from = ['p.o', 'q.o'], tenant_column = 't' }";
        let rules =
            |added| format!(".decl i, o(t: symbol, x: number) .input i .output o o(t, x + {added}) :- i(t, x).");
        let files = [("s.dl", ".decl e, f(t: symbol, x: number)"), ("p.dl", &rules(added)), ("q.dl", &rules(1))];
        Network::check(&Definition::new(text, files)).unwrap()
    };
    let apply = |cuts: &mut Cuts, begins| {
        cuts.apply(CutEntry { begins, ..CutEntry::default() }, EntryId::default(), &mut Effects::default());
        cuts.cut
    };
    let mut cuts = Cuts::default();
    apply(&mut cuts, Begins::Epoch(7));
    let epoch = cuts.epoch.unwrap();
    let first = Catalog::first(network(1), Layout::plan(&network(1), &Placement::default()).unwrap());
    let options = StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::MAX };
    let catalog = Arc::new(first.stage(&network(2), (epoch, Cut(0)), options).unwrap());
    let revision = &catalog.staged.as_ref().unwrap().revision;
    let named = |name| *revision.network.programs.iter().find(|(_, it)| &*it.name == name).unwrap().0;
    let (staged, staying) = (named("p"), named("q"));
    for program in [staying, staged] {
        let (relation, memory, others) = Default::default();
        let failure =
            Failure { epoch, cut: Cut(1), relation, cause: Cause::Work, memory, tenant: Some("ada".into()), others };
        apply(&mut cuts, Begins::Failure(program, failure));
    }
    let tried = cuts.cut;

    let mut world = World::new(0);
    let nodes = Vec::from_iter(catalog.layout.iter().map(|(_, node)| world.add(&node.name, |_| Ok(Idle))));
    world.with(nodes[0], |_: &mut Idle, io| {
        let mut rollout = Rollout::new(io, catalog.clone());
        rollout.staged_since = Some((revision.id, io.now()));
        // The evaluators are silent, so nothing is committed.
        let outcome = |cuts: &Cuts, staged_has: Cut, others_have: Cut| {
            let mut health = Health::new(&catalog.layout);
            for (id, node) in catalog.layout.iter() {
                let NodeKind::Program { program, .. } = node.kind else { continue };
                let cut = if program == staged { staged_has } else { others_have };
                let failed_trials = (program == staged).then(|| ("ada".into(), (epoch, tried))).into_iter().collect();
                let report =
                    Report { progress: Some(Progress { epoch, cut, needs: cut }), failed_trials, ..Report::default() };
                health.on_report(io.now(), id, report, Duration::ZERO);
            }
            let change = rollout.next_step(io.now(), &health, (epoch, cuts))?;
            Catalog::decode(&change.catalog.bytes, None).unwrap().outcome(revision.id)
        };
        assert_eq!(outcome(&cuts, tried, tried), None, "a tenant that waits anyway keeps a revision out");

        let served = apply(&mut cuts, Begins::TenantRecovery(staying, "ada".into(), 1));
        assert_eq!(outcome(&cuts, tried, served), None, "the write that has ended the wait may mend the new rules too");
        assert_eq!(outcome(&cuts, served, tried), None, "the old rules may fail there too");
        let outcome = outcome(&cuts, served, served);
        assert!(
            matches!(&outcome, Some(Outcome::Refused(why)) if why.contains("its rows fail the new rules")),
            "{outcome:?}"
        );
    });
}
