//! A gateway that is slower than the others, or reaches less than they do.

use std::time::Duration;

use cutwater_gateway::{Reading, Reply, Request, Watch, WatchStart};
use cutwater_protocol::{
    log::subscriptions::{Action, Question},
    watch::PieceKind,
};
use cutwater_runtime::NodeId;
use cutwater_topology::Publisher;

use crate::{
    ITEMS,
    simulated::{Cluster, watch, write},
};

const SECOND: Duration = Duration::from_secs(1);
const DELAY: Duration = Duration::from_millis(150);

/// Two gateways, of which the test uses the second.
fn start() -> (Cluster, NodeId) {
    let mut cluster = Cluster::with_gateways(2);
    cluster.register("acme", ITEMS);
    cluster.world.run_for(SECOND);
    let [other] = cluster.redirect_policy().healthy[..] else { panic!("the other gateway is not healthy") };
    (cluster, other)
}

#[test]
fn a_slow_gateway_sends_its_clients_away_serves_those_who_come_back_and_recovers() {
    let (mut cluster, other) = start();
    let watches = [(); 8].map(|()| cluster.follow("acme"));
    cluster.world.delay_messages(cluster.gateway, DELAY);
    for watch in watches {
        assert_eq!(cluster.next(watch), Reply::Interrupted);
    }
    assert!(
        (0..8).all(|client| cluster.redirect_policy().sheds(client)) && cluster.redirect_policy().healthy == [other]
    );
    assert!(matches!(cluster.call(Request::Ready), Reply::Refused(_)));

    let insistent = cluster.follow("acme");
    cluster.world.run_for(30 * SECOND);
    cluster.insert("acme", 0..3);
    assert_eq!(cluster.event(insistent), Ok((PieceKind::Diff, 3)));

    cluster.world.delay_messages(cluster.gateway, Duration::ZERO);
    cluster.world.run_for(3 * SECOND);
    assert!(!cluster.redirect_policy().sheds(0));
    assert_eq!(cluster.call(Request::Ready), Reply::Done);
}

/// Bug 651.
#[test]
fn a_slow_gateway_ends_no_stream_of_a_subscription() {
    let (mut cluster, _) = start();
    let name = || ("acme".into(), "s".into());
    let Reply::Version(version) = cluster.call(Request::Subscriptions(Question::Version(name()))) else { panic!() };
    cluster.call(Request::ChangeSubscription(name(), Action::Define { queries: None, hold_above: None, version }));
    let Request::Watch(plain) = watch("acme", WatchStart::Snapshot { at_least: Vec::new() }) else { unreachable!() };
    let reading = Reading { name: name().1, lease: None, renews: None, watched: None };
    let reader = cluster.submit(Request::ReadSubscription(Watch { queries: Vec::new(), ..plain }, reading.into()));
    let next_event = |cluster: &mut Cluster| loop {
        match cluster.event(reader) {
            Err(Reply::Opened(_) | Reply::Queries(_) | Reply::Sources(_)) => {}
            event => break event,
        }
    };
    assert_eq!(next_event(&mut cluster), Ok((PieceKind::Snapshot, 0)));

    cluster.world.delay_messages(cluster.gateway, DELAY);
    cluster.world.run_for(10 * SECOND);
    assert!((0..8).all(|client| cluster.redirect_policy().sheds(client)));
    cluster.insert("acme", 0..3);
    assert_eq!(next_event(&mut cluster), Ok((PieceKind::Diff, 3)));
}

#[test]
fn a_gateway_that_a_rush_of_readers_makes_slow_ends_no_stream_unless_it_stays_slow() {
    for (seconds, expected) in [(4, Ok((PieceKind::Diff, 3))), (15, Err(Reply::Interrupted))] {
        let (mut cluster, _) = start();
        let sound = cluster.follow("acme");
        (0..500).for_each(|_| _ = cluster.submit(watch("acme", WatchStart::Snapshot { at_least: Vec::new() })));
        cluster.world.delay_messages(cluster.gateway, DELAY);
        cluster.world.run_for(seconds * SECOND);
        cluster.world.delay_messages(cluster.gateway, Duration::ZERO);
        cluster.world.run_for(10 * SECOND);
        cluster.insert("acme", 0..3);
        assert_eq!(cluster.event(sound), expected);
    }
}

#[test]
fn readers_that_come_and_go_all_the_time_are_no_rush() {
    let (mut cluster, _) = start();
    for tick in 0..320 {
        let brief = [(); 10].map(|()| cluster.submit(watch("acme", WatchStart::Snapshot { at_least: Vec::new() })));
        cluster.world.delay_messages(cluster.gateway, if tick < 300 { Duration::ZERO } else { DELAY });
        cluster.world.run_for(SECOND / 10);
        brief.into_iter().for_each(|request_id| cluster.cancel(request_id));
    }
    assert!(cluster.redirect_policy().sheds(0));
}

#[test]
fn a_gateway_that_often_stands_still_sends_its_clients_away_but_not_one_that_did_so_once() {
    for (stops, sheds) in [(1, false), (20, true)] {
        let (mut cluster, _) = start();
        for _ in 0..stops {
            cluster.world.pause(cluster.gateway);
            cluster.world.run_for(20 * DELAY / stops);
            cluster.world.resume(cluster.gateway);
            cluster.world.run_for(DELAY / 5);
        }
        cluster.world.run_for(SECOND / 2);
        assert_eq!(cluster.redirect_policy().sheds(0), sheds);
    }
}

#[test]
fn gateways_that_are_slow_by_turns_do_not_pass_their_clients_back_and_forth() {
    let (mut cluster, other) = start();
    let mut watch = None;
    for slow in [other, cluster.gateway].repeat(10) {
        cluster.world.delay_messages(slow, DELAY);
        cluster.world.run_for(2 * SECOND);
        cluster.world.delay_messages(slow, Duration::ZERO);
        watch.get_or_insert_with(|| cluster.follow("acme"));
    }
    cluster.insert("acme", 0..3);
    assert_eq!(cluster.event(watch.unwrap()), Ok((PieceKind::Diff, 3)));
}

#[test]
fn clients_stay_if_the_other_gateway_is_no_better_or_only_a_log_server_is_slow() {
    for case in 0..3 {
        let (mut cluster, other) = start();
        let watch = cluster.follow("acme");
        match case {
            0 => cluster.world.kill(other),
            1 => cluster.world.delay_messages(other, DELAY),
            _ => {}
        }
        cluster.world.run_for(SECOND);
        cluster.world.delay_messages(if case < 2 { cluster.gateway } else { NodeId(0) }, DELAY);
        cluster.world.run_for(30 * SECOND);
        cluster.insert("acme", 0..3);
        assert_eq!(cluster.event(watch), Ok((PieceKind::Diff, 3)));
    }
}

#[test]
fn a_gateway_that_cannot_reach_a_leader_or_an_evaluator_is_not_ready_while_another_can() {
    for servers in [true, false] {
        let mut cluster = Cluster::with_gateways(3);
        cluster.register("acme", ITEMS);
        cluster.world.run_for(SECOND);
        let (logs, third) = (cluster.layout.copies(Publisher::Cuts), cluster.redirect_policy().healthy[0]);
        let mut refusals = 0;
        for peers in if servers { logs.iter().map(|&it| vec![it]).collect() } else { vec![cluster.evaluators()] } {
            // A leader would give way if more gateways reached its mates.
            let mates = logs.iter().filter(|it| servers && !peers.contains(it)).map(|&mate| (third, mate));
            for (gateway, peer) in mates.chain(peers.iter().map(|&peer| (cluster.gateway, peer))) {
                cluster.world.block(gateway, peer);
                cluster.world.block(peer, gateway);
            }
            cluster.world.run_for(15 * SECOND);
            let is_ready = cluster.call(Request::Ready) == Reply::Done;
            let requests = [write("acme", 0..1), watch("acme", WatchStart::Snapshot { at_least: Vec::new() })];
            let serves = requests.map(|request| {
                let request_id = cluster.submit(request);
                !matches!(cluster.next(request_id), Reply::Refused(_))
            });
            assert_eq!(is_ready, serves == [true; 2]);
            refusals += usize::from(!is_ready);
            cluster.world.heal();
            cluster.world.run_for(15 * SECOND);
            assert_eq!(cluster.call(Request::Ready), Reply::Done);
        }
        assert!(refusals > 0);
    }
}

#[test]
fn a_gateway_on_the_smaller_side_of_a_partition_is_not_ready_within_a_second() {
    let (mut cluster, _) = start();
    let (gateway, near) = (cluster.gateway, cluster.layout.copies(Publisher::Cuts)[0]);
    cluster.world.isolate(&[gateway, near]);
    cluster.world.run_for(SECOND * 7 / 10);
    let reply = cluster.call(Request::Ready);
    assert!(matches!(&reply, Reply::Refused(refusal) if refusal.detail.contains("no quorum")), "{reply:?}");
    cluster.world.heal();
    cluster.world.run_for(15 * SECOND);
    assert_eq!(cluster.call(Request::Ready), Reply::Done);
}

#[test]
fn an_evaluator_that_is_down_for_all_gateways_leaves_them_ready() {
    let (mut cluster, _) = start();
    cluster.evaluators().into_iter().for_each(|copy| cluster.world.kill(copy));
    for _ in 0..100 {
        cluster.world.run_for(SECOND / 10);
        assert_eq!(cluster.call(Request::Ready), Reply::Done);
    }
}
