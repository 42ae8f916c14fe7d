//! For how long a write waits for its diff while a node or a zone fails, with a write in every few milliseconds.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use cutwater_gateway::{Reply, Request, WatchStart};
use cutwater_protocol::log::{IdempotencyKey, Transaction};
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Host, Placement, SourceId};
use tracing::{Event, Subscriber};
use tracing_subscriber::{
    Layer, Registry,
    layer::{Context, SubscriberExt},
};

use crate::{
    cluster::{Cluster, alongside},
    failures::symbol,
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::{ask, rows, watch},
    transport::Exchange,
    writer::encode,
};

const SECOND: Duration = Duration::from_secs(1);
const WRITE_INTERVAL: Duration = Duration::from_millis(5);
/// As many programs as the reference network has in a row.
const DEPTH: usize = 6;

/// Three zones of two hosts.
fn start(seed: u64) -> Cluster {
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).");
    let program = |from| Program { rules: rules.clone(), workers: 1, inputs: vec![vec![(from, 0)]], runs_away: false };
    let (programs, views) = ((0..DEPTH).map(program).collect(), vec![View { from: vec![(DEPTH, 0)], public: true }]);
    let host = |index| Host { zone: Some(format!("z{}", index % 3)), ..crate::hosts::host(index) };
    let placement =
        Placement { hosts: (0..6).map(host).collect(), shards: Some(1), gateways: Some(3), ..Placement::default() };
    let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
    let cluster = Cluster::new(World::new(seed), spec, &placement, 600 * SECOND);
    // With small steps a standby would take a few rows for a storm, and defer them.
    cluster.program_mode.set(Some(false));
    cluster.nodes().into_iter().for_each(|node| cluster.world().restart(node));
    cluster
}

/// The longest wait of a client of this gateway, in the two seconds after a fault.
fn longest_wait(cluster: &Cluster, gateway: NodeId, fault: impl FnOnce(&mut World)) -> Duration {
    longest_wait_during(cluster, gateway, async { fault(&mut cluster.world()) })
}

/// The same, for faults that take their time.
fn longest_wait_during(cluster: &Cluster, gateway: NodeId, faults: impl Future<Output = ()>) -> Duration {
    let (unseen, mut longest) = (RefCell::new(Vec::new()), Duration::ZERO);
    let write_for = async |time| {
        let end = cluster.now() + time;
        while cluster.now() < end {
            let name = format!("{:?}", cluster.now());
            let row = Vec::from(["t", "a", &name].map(symbol));
            let inserts = encode(Sign::Insert, &[(0, row.clone())], [0, 1]);
            let idempotency_key = Some(IdempotencyKey { producer: name, seq: 1 });
            let batch = Transaction { idempotency_key, inserts, ..Transaction::default() }.into();
            Exchange::at(cluster, gateway, Request::Write { source: SourceId(0), batch });
            unseen.borrow_mut().push((row, cluster.now()));
            cluster.sleep(WRITE_INTERVAL).await;
        }
    };
    cluster.block_on(async {
        let text = format!(".decl q{COLUMNS} .output q q(t, a, b) :- v0(t, a, b).");
        ask(cluster, Request::register(&cluster.network, "t".into(), "q".into(), text).unwrap()).await;
        cluster.sleep(20 * SECOND).await;
        let stream = Exchange::at(cluster, gateway, watch("t", WatchStart::Snapshot { at_least: Vec::new() }));
        let story = async {
            write_for(SECOND).await;
            alongside(faults, write_for(3600 * SECOND)).await;
            write_for(2 * SECOND).await;
            let all_seen = || unseen.borrow().is_empty().then_some(());
            cluster.wait(cluster.now() + 5 * SECOND, all_seen).await.expect("every write has its diff");
        };
        let read = async {
            let mut pieces = Vec::new();
            loop {
                let Some(Reply::Piece(_, piece)) = stream.next(Duration::MAX).await else { continue };
                stream.credit(piece.weight());
                if !pieces.push_mut(piece).last {
                    continue;
                }
                for (_, seen) in rows(std::mem::take(&mut pieces)) {
                    for (_, sent) in unseen.borrow_mut().extract_if(.., |(row, _)| *row == seen) {
                        longest = longest.max(cluster.now() - sent);
                    }
                }
            }
        };
        alongside(story, read).await;
    });
    longest
}

#[track_caller]
fn assert_within(limit: Duration, waits: Vec<(String, Duration)>) {
    println!("{waits:.0?}");
    assert!(waits.iter().all(|&(_, wait)| wait <= limit));
}

/// The same cluster, whose nodes all queue for cores.
fn start_crowded(seed: u64) -> Cluster {
    let cluster = start(seed);
    cluster.nodes().into_iter().for_each(|node| cluster.world().set_waiting_for_cores(node));
    cluster
}

fn each_node(start: fn(u64) -> Cluster, fault: fn(&mut World, NodeId)) -> Vec<(String, Duration)> {
    let wait = |node: NodeId| {
        let cluster = &start(node.0 as u64);
        let gateway = cluster.gateways().into_iter().find(|&gateway| gateway != node).unwrap();
        (cluster.node(node).name, longest_wait(cluster, gateway, |world| fault(world, node)))
    };
    start(0).nodes().into_iter().map(wait).collect()
}

#[test]
fn no_diff_takes_over_250_ms_when_a_node_is_killed() {
    assert_within(SECOND / 4, each_node(start, World::kill));
}

#[test]
fn no_diff_takes_over_250_ms_when_a_node_is_paused() {
    assert_within(SECOND / 4, each_node(start, World::pause));
}

fn each_zone(start: fn(u64) -> Cluster) -> Vec<(String, Duration)> {
    let wait = |index| {
        let (cluster, zone) = (&start(index), format!("z{}", index % 3));
        let inside =
            Vec::from_iter(cluster.nodes().into_iter().filter(|&it| cluster.node(it).zone.as_ref() == Some(&zone)));
        let gateway = cluster.gateways().into_iter().find(|gateway| !inside.contains(gateway)).unwrap();
        (zone, longest_wait(cluster, gateway, |world| world.isolate(&inside)))
    };
    (0..6).map(wait).collect()
}

#[test]
fn no_diff_takes_over_500_ms_when_a_zone_is_cut_off() {
    assert_within(SECOND / 2, each_zone(start));
}

#[test]
fn crowded_hosts_add_nothing_to_the_wait_after_a_kill() {
    assert_within(SECOND / 4, each_node(start_crowded, World::kill));
}

#[test]
fn crowded_hosts_add_at_most_500_ms_to_the_wait_after_a_pause() {
    assert_within(SECOND / 4 + SECOND / 2, each_node(start_crowded, World::pause));
}

#[test]
fn crowded_hosts_add_at_most_500_ms_to_the_wait_when_a_zone_is_cut_off() {
    assert_within(SECOND / 2 + SECOND / 2, each_zone(start_crowded));
}

/// Collects the changes of copy and of leader that are logged.
#[derive(Clone, Default)]
struct Alarms(Arc<Mutex<BTreeSet<&'static str>>>);

impl<S: Subscriber> Layer<S> for Alarms {
    fn on_event(&self, event: &Event, _: Context<S>) {
        let line = format!("{event:?}");
        let kinds = ["a reader changes copy", "watches change copy", "the leader is slow"];
        self.0.lock().unwrap().extend(kinds.into_iter().filter(|kind| line.contains(kind)));
    }
}

/// The kinds of alarm that there are while one node after another stands still for 400 ms.
fn alarms_at_stalls(cluster: &Cluster) -> Vec<&'static str> {
    let (alarms, gateway) = (Alarms::default(), cluster.gateways()[0]);
    let stalls = async {
        let _guard = tracing::subscriber::set_default(Registry::default().with(alarms.clone()));
        for node in cluster.nodes() {
            cluster.world().pause(node);
            cluster.sleep(SECOND * 2 / 5).await;
            cluster.world().resume(node);
            cluster.sleep(SECOND * 3 / 5).await;
        }
    };
    longest_wait_during(cluster, gateway, stalls);
    Vec::from_iter(alarms.0.lock().unwrap().clone())
}

#[test]
fn stalls_that_move_readers_watches_and_leaders_move_none_on_crowded_hosts() {
    assert_eq!(alarms_at_stalls(&start_crowded(0)), [""; 0]);
    assert_eq!(alarms_at_stalls(&start(0)).len(), 3);
}

#[test]
fn timeouts_grow_while_all_nodes_are_slow_and_not_while_one_is() {
    let cluster = &start(0);
    let slacks_after = |slow: &[NodeId], delay| {
        let mut world = cluster.world();
        slow.iter().for_each(|&node| world.delay_messages(node, Duration::from_millis(delay)));
        world.run_for(20 * SECOND);
        Vec::from_iter(cluster.nodes().into_iter().map(|node| world.slack(node)))
    };
    for node in cluster.nodes() {
        assert_eq!(slacks_after(&[node], 100).into_iter().max(), Some(Duration::ZERO));
        slacks_after(&[node], 0);
    }
    assert!(slacks_after(&cluster.nodes(), 20).into_iter().min() >= Some(Duration::from_millis(160)));
    assert_eq!(slacks_after(&cluster.nodes(), 0).into_iter().max(), Some(Duration::ZERO));
}
