//! Stories of hosts that the seeds would seldom tell, or of which they would not notice the wrong ending.
//!
//! Most take the place of a run's faults, so they too have its writers, its subscribers and its checkers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cutwater_gateway::{Reply, Request, Watch, WatchStart};
use cutwater_log::LogServer;
use cutwater_plan::Constant;
use cutwater_protocol::{
    log::Transaction,
    watch::{Piece, PieceKind},
};
use cutwater_rows::Sign;
use cutwater_runtime::{Incarnation, NodeId, simulated::World};
use cutwater_topology::{
    Cut, Epoch, HostChange, Node, NodeKind, Outcome, Placement, Publisher, SourceId, StageOptions,
};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, alongside},
    hosts::{host, index_of, joining, record, settle},
    nemesis::Nemesis,
    operator::Operator,
    random_network::{RandomNetwork, View},
    restarts::{ask, rows, watch},
    scenario::{fail_on_timeout, random_duration, recover, run_and_check},
    supervisors::{replace_host, supervise, supervisor_of},
    transport::{Exchange, is_inconclusive},
    writer::encode,
};

const SECOND: Duration = Duration::from_secs(1);
/// Ten times as long as nodes take to leave a silent host.
const LONG: Duration = Duration::from_secs(20);

pub(crate) fn start(seed: u64, spec: RandomNetwork, hosts: usize) -> Cluster {
    let placement = Placement { hosts: (0..hosts).map(host).collect(), shards: Some(1), ..Placement::default() };
    Cluster::new(World::new(seed), RandomNetwork { has_hosts: true, ..spec }, &placement, 5 * SECOND)
}

/// Tells a story on so many hosts, once they are at rest, to a few networks that have workers.
pub(crate) fn tell(hosts: usize, story: impl AsyncFn(&Cluster, &mut Rng)) {
    for seed in 0..3 {
        let mut rng = Rng::with_seed(seed);
        let mut spec = RandomNetwork::with_workers(&mut rng);
        (spec.failures, spec.has_feeds) = Default::default();
        spec.programs.iter_mut().for_each(|program| program.runs_away = false);
        run_and_check(&start(seed, spec, hosts), rng, async |cluster, mut rng| {
            cluster.sleep(LONG).await;
            fail_on_timeout(cluster, "the story does not end");
            story(cluster, &mut rng).await;
            cluster.closing.set(true);
            recover(cluster, &mut rng).await;
        });
    }
}

pub(crate) fn machines_of(cluster: &Cluster, host: &str) -> Vec<NodeId> {
    cluster.machines_on(index_of(host))
}

/// The hosts of the nodes of some kind.
pub(crate) fn hosts_of(cluster: &Cluster, is_wanted: impl Fn(&NodeKind) -> bool) -> BTreeSet<String> {
    cluster.catalog().layout.nodes.values().filter(|node| is_wanted(&node.kind)).map(|it| it.host.clone()).collect()
}

fn is_log(kind: &NodeKind) -> bool {
    matches!(kind, NodeKind::Log { .. })
}

#[test]
fn replicas_that_are_drained_at_once_move_one_after_another() {
    tell(6, async |cluster, rng| {
        let draining = hosts_of(cluster, is_log);
        for host in &draining {
            record(cluster, rng, &HostChange::Drain(host.clone())).await;
        }
        let replicas = cluster.layout.copies(Publisher::Cuts);
        let moved = || replicas.iter().filter(|&&id| cluster.catalog().layout.node(id).incarnation.0 > 0).count();
        for turn in 1..=3 {
            let is_new = |machine: &NodeId| {
                let is_recovering = cluster.world().try_role(*machine).is_some_and(LogServer::is_recovering);
                !replicas.contains(machine) && is_recovering
            };
            let newcomer = loop {
                match cluster.replicas(Publisher::Cuts).into_iter().find(is_new) {
                    Some(newcomer) => break newcomer,
                    None => cluster.sleep(SECOND / 10_000).await,
                }
            };
            cluster.world().pause(newcomer);
            cluster.sleep(5 * SECOND).await;
            assert_eq!(moved(), turn, "a replica has moved before the last has caught up");
            assert!(cluster.catalog().leaving.is_empty(), "a replica is leaving before the last has caught up");
            cluster.world().resume(newcomer);
            while is_new(&newcomer) {
                cluster.sleep(SECOND / 1000).await;
            }
        }
    });
}

#[test]
fn a_drain_and_a_replica_that_is_behind_do_not_turn_one_lost_disk_into_lost_writes() {
    for lossy_replica in 0..3 {
        tell(5, async |cluster, rng| {
            Nemesis { cluster, faults: &[], end: cluster.now() + 2 * LONG, lossy_replica }.amnesia_in_drain(rng).await;
        });
    }
}

#[test]
fn the_logs_go_on_and_no_replica_moves_if_another_is_paused_as_it_is_about_to() {
    for (leaving, paused) in [(0, 1), (1, 0), (1, 2)] {
        tell(4, async |cluster, rng| {
            let replicas = cluster.replicas(Publisher::Registry);
            record(cluster, rng, &HostChange::Drain(cluster.node(replicas[leaving]).host)).await;
            cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
            cluster.world().pause(replicas[paused]);
            cluster.wait(Duration::MAX, || cluster.catalog().leaving.is_empty().then_some(())).await;
            let written = cluster.history().acknowledged_writes();
            cluster.wait(Duration::MAX, || (cluster.history().acknowledged_writes() > written).then_some(())).await;
            assert_eq!(cluster.replicas(Publisher::Registry), replicas);
            cluster.world().resume(replicas[paused]);
        });
    }
}

#[test]
fn a_leaver_that_restarts_does_not_move_before_the_others_have_taken_over() {
    tell(4, async |cluster, rng| {
        let replicas @ [leaving, ahead, behind] = cluster.replicas(Publisher::Registry);
        record(cluster, rng, &HostChange::Drain(cluster.node(leaving).host)).await;
        cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
        cluster.world().block(ahead, behind);
        for _ in 0..3 {
            cluster.sleep(2 * SECOND).await;
            assert_eq!(cluster.replicas(Publisher::Registry), replicas);
            cluster.world().restart(leaving);
        }
        cluster.world().heal();
    });
}

#[test]
fn a_replica_whose_host_cannot_save_the_catalog_takes_over_from_no_other_but_can_be_drained() {
    tell(5, async |cluster, rng| {
        let replicas @ [leaving, full, _] = cluster.replicas(Publisher::Registry);
        let hosts = [leaving, full].map(|replica| cluster.node(replica).host);
        cluster.hosts[index_of(&hosts[1])].borrow_mut().is_full = true;
        record(cluster, rng, &HostChange::Drain(hosts[0].clone())).await;
        cluster.sleep(20 * SECOND).await;
        assert_eq!(cluster.replicas(Publisher::Registry), replicas);
        record(cluster, rng, &HostChange::Drain(hosts[1].clone())).await;
        let are_empty = || hosts.iter().all(|host| cluster.catalog().layout.nodes_on(host).next().is_none());
        cluster.wait(Duration::MAX, || are_empty().then_some(())).await;
    });
}

#[test]
fn a_new_evaluator_that_hangs_on_a_host_that_cannot_save_the_catalog_starts_elsewhere() {
    tell(3, async |cluster, rng| {
        record(cluster, rng, &HostChange::Shards(2)).await;
        let is_new = |id: &NodeId| cluster.catalog().layout.nodes.get(id).is_some_and(|it| it.kind.shards() == Some(2));
        let hung = loop {
            match cluster.nodes().iter().copied().find(is_new) {
                Some(evaluator) => break evaluator,
                None => cluster.sleep(SECOND / 10_000).await,
            }
        };
        cluster.world().pause(hung);
        let host = &cluster.hosts[index_of(&cluster.node(hung).host)];
        Arc::make_mut(&mut host.borrow_mut().catalog).is_unsaved = true;
        cluster.wait(Duration::MAX, || (cluster.catalog().layout.shards == 2).then_some(())).await;
        assert!(cluster.catalog().layout.node(hung).incarnation > Incarnation(0));
    });
}

#[test]
fn a_drain_ends_whichever_replicas_lose_power_during_the_handover() {
    for victims in [&[1][..], &[0, 2], &[1, 2], &[0, 1, 2]] {
        tell(4, async |cluster, rng| {
            let replicas = cluster.replicas(Publisher::Registry);
            record(cluster, rng, &HostChange::Drain(cluster.node(replicas[0]).host)).await;
            cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
            cluster.sleep(random_duration(rng, SECOND / 2)).await;
            victims.iter().for_each(|&victim| cluster.world().cut_power(replicas[victim]));
            victims.iter().for_each(|&victim| cluster.start(replicas[victim]));
            settle(cluster).await;
        });
    }
}

#[test]
fn a_replica_waits_for_the_other_host_of_its_zone_rather_than_share_a_zone() {
    tell(6, async |cluster, rng| {
        let leaving = cluster.replicas(Publisher::Registry)[1];
        let Node { host: drained, zone, .. } = cluster.node(leaving);
        let machines = cluster.machines_on((index_of(&drained) + 3) % 6);
        machines.iter().for_each(|&machine| cluster.world().cut_power(machine));
        cluster.sleep(4 * SECOND).await;
        record(cluster, rng, &HostChange::Drain(drained)).await;
        cluster.sleep(LONG).await;
        machines.iter().for_each(|&machine| cluster.start(machine));
        settle(cluster).await;
        assert_eq!(cluster.catalog().layout.node(leaving).zone, zone);
    });
}

/// Drains the host of the registry's first replica, and returns the three as it moves. All other hosts' supervisors are then down.
async fn move_a_replica_unheard(cluster: &Cluster, rng: &mut Rng) -> [NodeId; 3] {
    let replicas = cluster.replicas(Publisher::Registry);
    let leaving = cluster.catalog().layout.node(replicas[0]).host.clone();
    record(cluster, rng, &HostChange::Drain(leaving.clone())).await;
    let others = Vec::from_iter((0..cluster.hosts.len()).filter(|&it| it != index_of(&leaving)).map(supervisor_of));
    let has_moved = || cluster.catalog().layout.node(replicas[0]).host != leaving;
    // A log server moves once the others have the latest catalog, in which it is leaving, to a host that has been heard within
    // three seconds. If other nodes move first, they have to hear of that too.
    while !has_moved() {
        others.iter().for_each(|&supervisor| cluster.world().start(supervisor));
        let all_know =
            || cluster.catalogs().iter().all(|it| !it.leaving.is_empty() && it.version == cluster.catalog().version);
        cluster.wait(Duration::MAX, || all_know().then_some(())).await;
        assert!(!has_moved(), "the replica has moved too soon");
        others.iter().for_each(|&supervisor| cluster.world().kill(supervisor));
        let known = cluster.catalog().version;
        cluster.wait(Duration::MAX, || (cluster.catalog().version > known).then_some(())).await;
    }
    replicas
}

/// The replica that is left has not applied the move, and the empty one takes no catalog until it knows its cluster.
#[test]
fn the_registry_goes_on_if_its_leader_loses_its_disk_when_only_the_host_that_a_replica_leaves_has_heard_of_it() {
    for (lost, late) in [(1, 2), (2, 1)] {
        tell(4, async |cluster, rng| {
            let before = cluster.replicas(Publisher::Registry);
            cluster.world().delay_messages(before[late], SECOND / 20);
            move_a_replica_unheard(cluster, rng).await;
            cluster.world().break_links(before[late], 1.0);
            cluster.world().cut_power(before[lost]);
            cluster.world().disk(before[lost]).wipe();
            cluster.world().delay_messages(before[late], Duration::ZERO);
            cluster.machines().into_iter().for_each(|machine| cluster.start(machine));
        });
    }
}

/// Neither replica that stays may have applied the move, and they can do nothing without the third, which has been stopped.
#[test]
fn the_registry_goes_on_if_power_fails_when_only_the_host_that_a_replica_leaves_has_heard_of_it() {
    tell(4, async |cluster, rng| {
        let replicas = move_a_replica_unheard(cluster, rng).await;
        cluster.wait(Duration::MAX, || (!cluster.nodes().contains(&replicas[0])).then_some(())).await;
        cluster.machines().into_iter().for_each(|machine| cluster.world().cut_power(machine));
        cluster.machines().into_iter().for_each(|machine| cluster.start(machine));
    });
}

#[test]
fn workers_evaluators_and_examiners_leave_a_dead_host_and_no_server_leaves_another() {
    for role in [|kind: &NodeKind| kind.partition().of > 1, |kind: &NodeKind| *kind == NodeKind::Examiner] {
        tell(5, async |cluster, _| {
            let dead = hosts_of(cluster, role).pop_last().unwrap();
            let machines = machines_of(cluster, &dead);
            machines.iter().for_each(|&machine| cluster.world().cut_power(machine));
            cluster.sleep(LONG).await;
            assert!(!hosts_of(cluster, NodeKind::moves_by_itself).contains(&dead));
            let may_move = |it: &Node| it.kind.moves_by_itself() || it.host == dead;
            let has_moved = |id| cluster.catalog().layout.node(id).incarnation > Incarnation(0);
            assert!(cluster.layout.iter().all(|(id, node)| may_move(node) || !has_moved(id)));
            machines.iter().for_each(|&machine| cluster.start(machine));
        });
    }
}

/// Cuts the power of a replica's host, and gives its machines.
pub(crate) fn kill_host_of(cluster: &Cluster, replica: NodeId) -> Vec<NodeId> {
    let machines = machines_of(cluster, &cluster.node(replica).host);
    machines.iter().for_each(|&machine| cluster.world().cut_power(machine));
    machines
}

/// Restarts a log server without the note by which it could resume.
pub(crate) fn reboot(cluster: &Cluster, server: NodeId) {
    cluster.world().note(server).clear();
    cluster.world().restart(server);
}

pub(crate) async fn await_a_write(cluster: &Cluster) {
    let written = cluster.history().acknowledged_writes();
    cluster.wait(Duration::MAX, || (cluster.history().acknowledged_writes() > written).then_some(())).await;
}

#[test]
fn a_log_server_leaves_a_dead_host_so_that_the_restart_of_another_stops_nothing() {
    tell(6, async |cluster, _| {
        let [dead, restarted, _] = cluster.replicas(Publisher::Registry);
        let machines = kill_host_of(cluster, dead);
        cluster.sleep(LONG).await;
        reboot(cluster, restarted);
        cluster.sleep(SECOND).await;
        await_a_write(cluster).await;
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

#[test]
fn so_does_one_that_stays_dead_on_a_host_that_lives() {
    tell(6, async |cluster, _| {
        let [dead, restarted, _] = cluster.replicas(Publisher::Registry);
        cluster.world().cut_power(dead);
        cluster.sleep(LONG).await;
        reboot(cluster, restarted);
        cluster.sleep(SECOND).await;
        await_a_write(cluster).await;
    });
}

#[test]
fn a_dead_host_may_return_at_any_moment_of_its_log_servers_move_and_another_disk_be_lost() {
    for tenths in [0, 5, 12] {
        tell(6, async |cluster, _| {
            let [dead, wiped, _] = cluster.replicas(Publisher::Registry);
            let machines = kill_host_of(cluster, dead);
            cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
            cluster.sleep(tenths * SECOND / 10).await;
            machines.iter().for_each(|&machine| cluster.start(machine));
            cluster.world().kill(wiped);
            cluster.world().disk(wiped).wipe();
            cluster.start(wiped);
            cluster.sleep(SECOND).await;
            await_a_write(cluster).await;
        });
    }
}

#[test]
fn a_source_that_is_staged_while_a_log_host_is_dead_does_not_keep_its_log_server_there() {
    for timeout in [SECOND, 100 * LONG] {
        let spec = RandomNetwork { sources: 2, lacks_last_source: true, is_revised: true, ..RandomNetwork::default() };
        let cluster = &start(0, spec, 6);
        fail_on_timeout(cluster, "the log server stays on the dead host");
        let story = async {
            cluster.sleep(LONG).await;
            let [dead, restarted, _] = cluster.replicas(Publisher::Registry);
            kill_host_of(cluster, dead);
            let next = RandomNetwork { lacks_last_source: false, ..RandomNetwork::clone(&cluster.spec) };
            let (mut operator, options) = (
                Operator { cluster, rng: Rng::with_seed(0) },
                StageOptions { breaks_queries: false, drops_facts: true, timeout },
            );
            let id = operator.stage(&cluster.catalog(), next.into(), options).await.expect("no other change");
            assert!(cluster.catalog().leaving.is_empty() && cluster.nodes().contains(&dead));
            cluster.sleep(2 * LONG).await;
            let outcome = cluster.catalog().outcome(id).expect("the revision is decided");
            assert_eq!(matches!(outcome, Outcome::InForce { .. }), timeout > SECOND);
            reboot(cluster, restarted);
            write(cluster, Sign::Insert).await;
        };
        cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
    }
}

#[test]
fn no_replica_is_to_leave_while_the_disk_of_another_hangs() {
    for (leaving, hung) in [(0, 1), (2, 0)] {
        tell(4, async |cluster, rng| {
            let replicas = cluster.replicas(Publisher::Registry);
            cluster.world().delay_jobs(replicas[hung], 2 * LONG);
            cluster.sleep(6 * SECOND).await;
            record(cluster, rng, &HostChange::Drain(cluster.node(replicas[leaving]).host)).await;
            let is_marked = || (!cluster.catalog().leaving.is_empty()).then_some(());
            assert_eq!(cluster.wait(cluster.now() + LONG, is_marked).await, None);
            await_a_write(cluster).await;
            cluster.world().delay_jobs(replicas[hung], Duration::ZERO);
            settle(cluster).await;
        });
    }
}

/// Drains the host of one of a source's log servers, which have no other log, while nobody writes. The story gets those servers.
/// After it, the source must take a write.
fn drain_an_idle_replica(leaving: usize, story: impl AsyncFn(&Cluster, [NodeId; 3])) {
    let spec = RandomNetwork { sources: 1, has_hosts: true, ..RandomNetwork::default() };
    let placement = Placement { hosts: (0..7).map(host).collect(), log_servers: Some(6), ..Placement::default() };
    let cluster = &Cluster::new(World::new(0), spec, &placement, 5 * SECOND);
    fail_on_timeout(cluster, "the story does not end");
    let story = async {
        write(cluster, Sign::Insert).await;
        cluster.sleep(LONG).await;
        let replicas = cluster.replicas(Publisher::Source(SourceId(0)));
        record(cluster, &mut Rng::with_seed(0), &HostChange::Drain(cluster.node(replicas[leaving]).host)).await;
        story(cluster, replicas).await;
        cluster.limit.set((cluster.now() + LONG, "bug 150: the source waits for the disk that hangs"));
        write(cluster, Sign::Delete).await;
    };
    cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
}

#[test]
fn no_replica_leaves_while_the_disk_of_an_idle_one_hangs() {
    for (leaving, hung) in [(2, 1), (1, 2), (1, 0), (0, 1)] {
        // The first sync to hang is that for the drain, or that for the mark.
        for is_late in [false, true] {
            drain_an_idle_replica(leaving, async |cluster, replicas| {
                cluster.sleep(if is_late { 2 * SECOND } else { Duration::ZERO }).await;
                cluster.world().delay_jobs(replicas[hung], 10 * LONG);
                cluster.sleep(LONG).await;
                assert_eq!(cluster.replicas(Publisher::Source(SourceId(0))), replicas);
            });
        }
    }
}

#[test]
#[should_panic(expected = "bug 150")]
fn known_issue_a_source_goes_on_if_a_disk_begins_to_hang_after_the_takeover() {
    drain_an_idle_replica(2, async |cluster, [_, hung, _]| {
        cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
        cluster.wait(Duration::MAX, || cluster.catalog().leaving.is_empty().then_some(())).await;
        // A server saves the fence on its main thread, which only a real disk holds up.
        cluster.world().pause(hung);
        cluster.sleep(LONG).await;
    });
}

#[test]
#[should_panic(expected = "bug 150")]
fn known_issue_a_source_goes_on_if_a_replica_is_lost_after_the_takeover() {
    drain_an_idle_replica(2, async |cluster, [_, lost, _]| {
        cluster.wait(Duration::MAX, || (!cluster.catalog().leaving.is_empty()).then_some(())).await;
        cluster.wait(Duration::MAX, || cluster.catalog().leaving.is_empty().then_some(())).await;
        cluster.world().cut_power(lost);
        cluster.sleep(LONG).await;
    });
}

/// The supervisors count as free what a log server has in reserve.
#[test]
fn a_log_server_goes_to_no_host_where_another_has_too_little_available() {
    let cluster = &start(0, RandomNetwork { sources: 1, ..RandomNetwork::default() }, 3);
    fail_on_timeout(cluster, "the drain does not end");
    let story = async {
        write(cluster, Sign::Insert).await;
        let replicas @ [leaving, stayers @ ..] = cluster.replicas(Publisher::Registry);
        cluster.hosts.iter().for_each(|host| host.borrow_mut().free_bytes = Some(1 << 30));
        cluster.sleep(LONG).await;
        let size = cluster.world().disk(leaving).used_bytes();
        let limit = |free| stayers.iter().for_each(|&stayer| cluster.world().disk(stayer).limit_free_bytes(free));
        limit(Some(size));
        record(cluster, &mut Rng::with_seed(0), &HostChange::Drain(cluster.node(leaving).host)).await;
        cluster.sleep(LONG).await;
        assert_eq!(cluster.replicas(Publisher::Registry), replicas);
        limit(None);
        settle(cluster).await;
    };
    cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
}

#[test]
fn a_log_server_goes_to_no_host_that_does_not_say_what_is_free() {
    tell(6, async |cluster, _| {
        let replicas @ [dead, ..] = cluster.replicas(Publisher::Registry);
        cluster.hosts.iter().for_each(|host| host.borrow_mut().free_bytes = None);
        let machines = kill_host_of(cluster, dead);
        cluster.sleep(LONG).await;
        assert_eq!(cluster.replicas(Publisher::Registry), replicas, "bug 151: it has moved to an unknown disk");
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

#[test]
fn a_log_server_goes_only_to_a_host_that_has_room_for_its_logs() {
    tell(6, async |cluster, _| {
        let replicas @ [dead, ..] = cluster.replicas(Publisher::Registry);
        let spare = &cluster.hosts[(index_of(&cluster.node(dead).host) + 3) % 6];
        spare.borrow_mut().free_bytes = Some(cluster.network.limits.log_low_watermark + 1);
        let machines = kill_host_of(cluster, dead);
        cluster.sleep(LONG).await;
        assert_eq!(cluster.replicas(Publisher::Registry), replicas);
        spare.borrow_mut().free_bytes = Some(1 << 30);
        cluster.wait(Duration::MAX, || (cluster.replicas(Publisher::Registry) != replicas).then_some(())).await;
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

/// The registry compares only versions, and an undone catalog may have the same.
#[test]
fn a_leader_takes_no_step_from_an_undone_catalog() {
    let cluster = &start(0, RandomNetwork { sources: 1, ..RandomNetwork::default() }, 3);
    fail_on_timeout(cluster, "the story does not end");
    let story = async {
        let (rng, first) = (&mut Rng::with_seed(0), cluster.catalog());
        record(cluster, rng, &HostChange::Shards(1)).await;
        cluster.sleep(LONG).await;
        let present = cluster.catalog();
        let at = (Epoch { began: 0, nonce: 0 }, Cut(1));
        let staged = first.stage(
            first.network(),
            at,
            StageOptions { breaks_queries: false, drops_facts: true, timeout: SECOND },
        );
        let mut undone = staged.expect("nothing else is staged");
        undone.version = present.version;
        let undone = Arc::new(undone);
        for server in cluster.replicas(Publisher::Cuts) {
            cluster.world().with(server, |role: &mut LogServer, io| undone.configure(role, io)).unwrap();
        }
        cluster.sleep(LONG).await;
        assert_eq!(cluster.catalog().version, present.version);
    };
    cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
}

#[test]
fn a_log_server_whose_zone_is_dead_moves_into_a_mates_and_is_parted_again() {
    tell(4, async |cluster, _| {
        let zones = || BTreeSet::from_iter(cluster.replicas(Publisher::Registry).map(|it| cluster.node(it).zone)).len();
        let replicas = cluster.replicas(Publisher::Registry);
        let alone = replicas.into_iter().find(|&it| cluster.node(it).host == host(1).name).unwrap();
        let machines = kill_host_of(cluster, alone);
        cluster.sleep(LONG).await;
        assert_eq!((hosts_of(cluster, is_log), zones()), ([0, 2, 3].map(|index| host(index).name).into(), 2));
        machines.iter().for_each(|&machine| cluster.start(machine));
        cluster.wait(Duration::MAX, || (zones() == 3).then_some(())).await;
    });
}

#[test]
fn a_log_server_leaves_a_host_that_takes_no_logs_and_goes_to_no_other_such() {
    tell(9, async |cluster, _| {
        let Node { host: first, .. } = cluster.node(cluster.replicas(Publisher::Registry)[0]);
        let [own, refusing, last] = [0, 3, 6].map(|step| (index_of(&first) + step) % 9);
        for index in [refusing, own] {
            cluster.hosts[index].borrow_mut().takes_no_logs = true;
            cluster.sleep(LONG / 2).await;
        }
        assert_eq!(cluster.node(cluster.replicas(Publisher::Registry)[0]).host, host(last).name);
    });
}

#[test]
fn a_log_server_stays_on_a_dead_host_rather_than_share_a_host_and_so_does_its_gateway() {
    tell(3, async |cluster, _| {
        let servers = || hosts_of(cluster, |kind| !kind.moves_by_itself());
        let (replicas, before) =
            (cluster.replicas(Publisher::Registry), (servers(), cluster.catalog().gateways_changed_in));
        let machines = kill_host_of(cluster, replicas[1]);
        cluster.sleep(LONG).await;
        assert_eq!(cluster.replicas(Publisher::Registry), replicas);
        assert_eq!((servers(), cluster.catalog().gateways_changed_in), before);
        machines.iter().for_each(|&machine| cluster.start(machine));
    });
}

#[test]
fn a_log_host_that_has_joined_is_replaced_under_its_name_while_the_logs_wait_for_it() {
    tell(3, async |cluster, rng| {
        record(cluster, rng, &joining(3)).await;
        record(cluster, rng, &HostChange::Drain(host(0).name)).await;
        settle(cluster).await;
        cluster.sleep(LONG).await;
        let mut replicas = cluster.replicas(Publisher::Registry);
        replicas.sort_by_key(|&replica| cluster.node(replica).host);
        kill_host_of(cluster, replicas[2]);
        reboot(cluster, replicas[0]);
        cluster.sleep(LONG).await;
        assert_eq!(cluster.node(replicas[2]).host, host(3).name);
        replace_host(cluster, 3).await;
        await_a_write(cluster).await;
    });
}

#[test]
fn first_copies_leave_a_host_that_stays_slow() {
    let is_first_copy = |kind: &NodeKind| kind.moves_by_itself() && !kind.is_standby();
    tell(12, async |cluster, _| {
        let servers = hosts_of(cluster, |kind| !kind.moves_by_itself());
        let slow = hosts_of(cluster, is_first_copy).difference(&servers).next().unwrap().clone();
        let machines = machines_of(cluster, &slow);
        let before = cluster.catalog().layout.clone();
        machines.iter().for_each(|&machine| cluster.world().delay_messages(machine, SECOND));
        cluster.wait(Duration::MAX, || (!hosts_of(cluster, is_first_copy).contains(&slow)).then_some(())).await;
        for (id, node) in before.iter().filter(|(_, node)| node.host != slow) {
            assert_eq!(cluster.catalog().layout.node(id).host, node.host, "{} has left a healthy host", node.name);
        }
        machines.iter().for_each(|&machine| cluster.world().delay_messages(machine, Duration::ZERO));
    });
}

#[test]
fn only_its_log_servers_and_gateways_leave_a_zone_that_is_cut_off() {
    tell(9, async |cluster, _| {
        let before = cluster.catalog().layout.clone();
        let zone = Vec::from_iter([2, 5, 8].into_iter().flat_map(|index| machines_of(cluster, &host(index).name)));
        cluster.world().isolate(&zone);
        cluster.sleep(LONG).await;
        for (id, node) in before.iter() {
            let is_to_move = !node.kind.moves_by_itself() && node.zone == host(2).zone;
            let moves = cluster.catalog().layout.node(id).incarnation.0 - node.incarnation.0;
            assert_eq!(moves, u32::from(is_to_move), "{}", node.name);
        }
        cluster.world().heal();
        cluster.sleep(LONG).await;
    });
}

#[test]
fn hosts_that_join_take_nodes_and_then_all_is_still() {
    tell(1, async |cluster, rng| {
        for index in 1..3 {
            record(cluster, rng, &joining(index)).await;
        }
        cluster.sleep(2 * LONG).await;
        let version = cluster.catalog().version;
        assert!((1..3).all(|index| hosts_of(cluster, |_| true).contains(&host(index).name)));
        cluster.sleep(LONG).await;
        assert_eq!(cluster.catalog().version, version);
    });
}

/// Enough for many pieces.
const ROWS: usize = 2000;

#[test]
fn a_watch_finishes_its_event_at_the_old_evaluator_and_goes_on_at_the_new() {
    within_an_event(async |cluster, exchange, first| {
        cluster.wait(Duration::MAX, || (cluster.catalog().layout.shards == 3).then_some(())).await;
        cluster.sleep(2 * SECOND).await;
        assert_eq!(rows(finish(exchange, first).await.unwrap()).len(), ROWS);
        settle(cluster).await;
        write(cluster, Sign::Delete).await;
        assert_eq!(rows(finish(exchange, first_piece(exchange).await).await.unwrap()).len(), ROWS);
    });
}

#[test]
fn a_watch_that_is_still_within_its_event_when_the_old_evaluator_is_dropped_is_interrupted() {
    within_an_event(async |cluster, exchange, first| {
        // The gateway hears of it before the evaluator's host does, so no link breaks.
        let old = hosts_of(cluster, |kind| kind.shards() == Some(1));
        cluster.wait(Duration::MAX, || (cluster.catalog().layout.shards == 3).then_some(())).await;
        old.iter().for_each(|host| cluster.world().pause(supervisor_of(index_of(host))));
        settle(cluster).await;
        cluster.sleep(5 * SECOND).await;
        assert!(is_inconclusive(&finish(exchange, first).await.unwrap_err()));
    });
}

/// Asks for three shards in place of one, while a client has only the first piece of a large diff.
fn within_an_event(then: impl AsyncFnOnce(&Cluster, &Exchange, Piece)) {
    let views = vec![View { from: vec![(0, 0)], public: true }];
    let spec = RandomNetwork { sources: 1, views, ..RandomNetwork::default() };
    let cluster = &start(18, spec, 9);
    fail_on_timeout(cluster, "a watch neither goes on nor ends");
    let story = async {
        let text = ".decl answer(a: symbol) .output answer answer(a) :- v0(_, a, _).".into();
        ask(cluster, Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap()).await;
        let Request::Watch(usual) = watch("ada", WatchStart::Snapshot { at_least: Vec::new() }) else { unreachable!() };
        let exchange = Exchange::at(cluster, cluster.gateways()[0], Request::Watch(Watch { window: 100, ..usual }));
        finish(&exchange, first_piece(&exchange).await).await.unwrap();
        write(cluster, Sign::Insert).await;
        let first = first_piece(&exchange).await;
        assert!(first.kind == PieceKind::Diff && !first.last);
        record(cluster, &mut Rng::with_seed(0), &HostChange::Shards(3)).await;
        then(cluster, &exchange, first).await;
    };
    cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
}

pub(crate) async fn write(cluster: &Cluster, sign: Sign) {
    let row = |number: usize| (0, vec![Constant::Symbol(number.to_string().into()); 3]);
    let (changes, none) = (encode(sign, &Vec::from_iter((0..ROWS).map(row)), [0, 1]), Transaction::default());
    let transaction = if sign == Sign::Insert {
        Transaction { inserts: changes, ..none }
    } else {
        Transaction { deletes: changes, ..none }
    };
    ask(cluster, Request::Write { source: SourceId(0), batch: transaction.into() }).await;
}

async fn first_piece(exchange: &Exchange<'_>) -> Piece {
    loop {
        match exchange.next(Duration::MAX).await {
            Some(Reply::Piece(_, piece)) => return piece,
            reply => assert!(matches!(reply, Some(Reply::Opened(_))), "{reply:?}"),
        }
    }
}

/// The pieces of an event, or why the watch ended within it.
async fn finish(exchange: &Exchange<'_>, first: Piece) -> Result<Vec<Piece>, Reply> {
    let mut event = vec![first];
    while let Some(piece) = event.last().inspect(|piece| exchange.credit(piece.weight()))
        && !piece.last
    {
        match exchange.next(Duration::MAX).await.expect("no deadline") {
            Reply::Piece(_, piece) => event.push(piece),
            reply => return Err(reply),
        }
    }
    Ok(event)
}
