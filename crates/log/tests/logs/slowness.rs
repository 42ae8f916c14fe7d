//! Leaders that are slow, but never silent for long.

use std::{collections::BTreeSet, time::Duration};

use cutwater_log::LogServer;
use cutwater_protocol::{
    Position,
    log::{Request, Transaction},
};
use cutwater_runtime::{Disk, NodeId, simulated::World};
use cutwater_topology::Publisher;

use crate::cluster::{Cluster, LOG, SECOND, SOURCE};

const DELAY: Duration = Duration::from_millis(150);

/// Lets some time pass, in which a server is slow in one way or another.
type Slowness = fn(&mut World, NodeId, Duration);

fn late_messages(world: &mut World, server: NodeId, time: Duration) {
    world.delay_messages(server, DELAY);
    world.run_for(time);
    world.delay_messages(server, Duration::ZERO);
}

fn stutter(world: &mut World, server: NodeId, time: Duration) {
    let end = world.now() + time;
    while world.now() < end {
        world.pause(server);
        world.run_for(DELAY);
        world.resume(server);
        world.run_for(DELAY / 5);
    }
}

fn term(cluster: &Cluster, log: Publisher) -> u64 {
    let leading = cluster.world.role::<LogServer>(cluster.leader(log).expect("a leader")).leading();
    leading.into_iter().find(|led| led.0 == log).expect("a term").1
}

/// A cluster in which each log has its preferred leader.
fn calm_cluster() -> Cluster {
    let mut cluster = Cluster::small();
    cluster.world.run_for(10 * SECOND);
    cluster
}

#[test]
fn leadership_leaves_a_slow_replica_stays_away_while_it_is_slow_and_then_returns() {
    for (slowness, log) in
        [late_messages as Slowness, stutter].into_iter().flat_map(|s| [(s, LOG), (s, Publisher::Cuts)])
    {
        let mut cluster = calm_cluster();
        let [slow, ..] = cluster.leader_first(log);
        slowness(&mut cluster.world, slow, 2 * SECOND);
        assert_ne!(cluster.leader(log), Some(slow));
        let successors_term = term(&cluster, log);
        for _ in 0..60 {
            cluster.send_write(SOURCE, 0);
            slowness(&mut cluster.world, slow, SECOND);
        }
        assert_eq!(term(&cluster, log), successors_term);
        cluster.world.run_for(10 * SECOND);
        assert_eq!(cluster.leader(log), Some(slow));
        cluster.settle();
    }
}

#[test]
fn a_paused_leader_is_replaced_before_its_lease_is_over() {
    let mut cluster = calm_cluster();
    let [paused, ..] = cluster.leader_first(LOG);
    cluster.world.pause(paused);
    cluster.world.run_for(SECOND * 7 / 10);
    assert!(cluster.leader(LOG).is_some());
}

/// Lets some time pass, with a write in every 5 ms.
fn write_for(cluster: &mut Cluster, time: Duration) {
    for _ in 0..time.as_millis() / 5 {
        cluster.send_write(SOURCE, 0);
        cluster.world.run_for(SECOND / 200);
    }
}

/// Either follower may be the one that has the leader's last entries.
#[test]
fn a_busy_leader_that_stops_is_replaced_within_150_ms() {
    let faults = [World::kill, World::pause, |world: &mut World, server| world.isolate(&[server])];
    for (fault, log) in faults.into_iter().flat_map(|fault| [(fault, LOG), (fault, Publisher::Cuts)]) {
        for behind in 1..3 {
            let mut cluster = calm_cluster();
            cluster.world.run_for(10 * SECOND);
            write_for(&mut cluster, SECOND / 4);
            let servers = cluster.leader_first(log);
            cluster.world.block(servers[0], servers[behind]);
            write_for(&mut cluster, SECOND / 50);
            fault(&mut cluster.world, servers[0]);
            write_for(&mut cluster, Duration::from_millis(150));
            assert!(cluster.leader(log).is_some_and(|leader| leader != servers[0]), "{log:?}, {behind}");
        }
    }
}

#[test]
fn a_pause_of_all_servers_changes_no_leader() {
    let mut cluster = calm_cluster();
    let before = term(&cluster, LOG);
    for round in 0..20 {
        cluster.world.run_for(20 * SECOND);
        write_for(&mut cluster, SECOND / 5 + round * SECOND / 200);
        let [leader, followers @ ..] = cluster.leader_first(LOG);
        cluster.world.pause(leader);
        cluster.world.run_for(SECOND / 25);
        followers.into_iter().for_each(|server| cluster.world.pause(server));
        cluster.world.run_for(SECOND / 5);
        followers.into_iter().for_each(|server| cluster.world.resume(server));
        cluster.world.run_for(SECOND / 20);
        cluster.world.resume(leader);
    }
    assert_eq!(term(&cluster, LOG), before);
}

/// One of them at a time waits for a core: often for up to 50 ms, and now and then for 150.
#[test]
fn busy_hosts_change_no_leader() {
    let (mut cluster, mut rng) = (calm_cluster(), fastrand::Rng::with_seed(0));
    let before = term(&cluster, LOG);
    for turn in 1..400 {
        let server = cluster.servers[rng.usize(..3)];
        cluster.world.pause(server);
        write_for(&mut cluster, Duration::from_millis(if turn % 40 == 0 { 150 } else { rng.u64(..=50) }));
        cluster.world.resume(server);
        write_for(&mut cluster, SECOND / 20);
    }
    assert_eq!(term(&cluster, LOG), before);
}

#[test]
fn a_slow_follower_or_a_slow_network_changes_no_leader() {
    for slow in [&[1][..], &[2], &[1, 2], &[0, 1, 2]] {
        let mut cluster = calm_cluster();
        let (servers, before) = (cluster.leader_first(LOG), term(&cluster, LOG));
        slow.iter().for_each(|&index| cluster.world.delay_messages(servers[index], DELAY));
        cluster.world.run_for(30 * SECOND);
        assert_eq!(term(&cluster, LOG), before);
    }
}

#[test]
fn leadership_moves_ever_more_rarely_if_whoever_leads_becomes_slow() {
    let mut cluster = calm_cluster();
    let mut elections_in = |seconds| {
        let before = term(&cluster, LOG);
        let mut leader = cluster.leader(LOG).expect("a leader");
        for _ in 0..seconds * 10 {
            late_messages(&mut cluster.world, leader, SECOND / 10);
            leader = cluster.leader(LOG).unwrap_or(leader);
        }
        cluster.write(SOURCE);
        term(&cluster, LOG) - before
    };
    assert!(elections_in(300) > 0);
    assert!(elections_in(600) <= 15);
}

#[test]
fn a_slow_replica_is_needed_again_once_another_has_failed() {
    for fault in [World::kill, World::pause, |world: &mut World, server| world.delay_jobs(server, 3600 * SECOND)] {
        for failing in 1..3 {
            let mut cluster = calm_cluster();
            let servers = cluster.leader_first(LOG);
            cluster.world.delay_messages(servers[0], DELAY);
            cluster.world.run_for(2 * SECOND);
            fault(&mut cluster.world, servers[failing]);
            cluster.write(SOURCE);
        }
    }
}

#[test]
fn a_server_whose_disk_hangs_says_so_and_leads_nothing_until_that_is_over() {
    for log in [LOG, Publisher::Registry, Publisher::Cuts] {
        let mut cluster = calm_cluster();
        let [hung, ..] = cluster.leader_first(log);
        cluster.world.delay_jobs(hung, 60 * SECOND);
        cluster.write(SOURCE);
        cluster.world.run_for(6 * SECOND);
        for _ in 0..40 {
            assert_eq!(cluster.world.role::<LogServer>(hung).leading(), []);
            cluster.write(SOURCE);
            cluster.world.run_for(SECOND);
        }
        assert!(cluster.status().of(hung).unwrap().report.log.unwrap().disk_wait > 40 * SECOND);
        cluster.world.delay_jobs(hung, Duration::ZERO);
        cluster.world.run_for(30 * SECOND);
        assert_eq!(cluster.leader(log), Some(hung));
        cluster.settle();
    }
}

#[test]
fn a_server_whose_disk_hangs_lets_a_mate_recover_if_the_third_has_saved_its_tenure() {
    for [hung, restarted] in [[0, 1], [1, 0], [1, 2], [2, 1]] {
        let mut cluster = calm_cluster();
        let servers = cluster.leader_first(LOG);
        cluster.world.delay_jobs(servers[hung], 3600 * SECOND);
        cluster.write(SOURCE);
        cluster.world.restart(servers[restarted]);
        cluster.world.run_for(10 * SECOND);
        assert!(Cluster::has_recovered(&cluster.world, servers[restarted]));
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

/// Bug 253. Each of its campaigns raises its term, which the third learns from a refusal before the restarted one's vote has come.
#[test]
fn a_replica_that_cannot_save_its_own_vote_does_not_spoil_the_elections_of_the_others() {
    for hung in [1, 2] {
        let mut cluster = calm_cluster();
        let servers = cluster.leader_first(LOG);
        let before = cluster.world.disk(servers[0]).image();
        cluster.write(SOURCE);
        cluster.world.run_for(SECOND);
        cluster.world.delay_jobs(servers[hung], 3600 * SECOND);
        // The leader comes back without that write, so it can vote and cannot campaign.
        cluster.world.delay_messages(servers[0], SECOND / 50);
        cluster.restart_on(servers[0], Some(before));
        cluster.world.run_for(10 * SECOND);
        assert!(Cluster::has_recovered(&cluster.world, servers[0]));
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

#[test]
fn two_that_restart_do_not_wait_for_an_entry_that_only_the_memory_of_a_hung_leader_has() {
    let mut cluster = calm_cluster();
    cluster.write(SOURCE);
    cluster.world.run_for(SECOND);
    let [hung, mates @ ..] = cluster.leader_first(LOG);
    cluster.world.delay_jobs(hung, 3600 * SECOND);
    mates.into_iter().for_each(|mate| cluster.world.kill(mate));
    let request_id = cluster.send_write(SOURCE, 0);
    cluster.world.run_for(3 * SECOND);
    mates.into_iter().for_each(|mate| cluster.world.start(mate));
    cluster.world.run_for(15 * SECOND);
    assert!(mates.into_iter().all(|mate| Cluster::has_recovered(&cluster.world, mate)));
    cluster.reply(request_id);
    cluster.write(SOURCE);
}

/// The two have committed it without the leader's disk, and are then put back to before it.
#[test]
fn two_that_restart_do_wait_for_a_committed_entry_that_only_the_memory_of_a_hung_leader_has() {
    let mut cluster = calm_cluster();
    cluster.write(SOURCE);
    cluster.world.run_for(SECOND);
    let [hung, mates @ ..] = cluster.leader_first(LOG);
    let volumes = cluster.snapshot(&mates);
    cluster.world.delay_jobs(hung, 30 * SECOND);
    assert_eq!(cluster.write(SOURCE), Position(2));
    mates.into_iter().for_each(|mate| cluster.world.kill(mate));
    cluster.world.run_for(3 * SECOND);
    cluster.roll_back(&volumes);
    cluster.world.run_for(15 * SECOND);
    assert!(mates.into_iter().all(|mate| cluster.leader(LOG) != Some(mate)), "one leads without the entry");
    cluster.world.delay_jobs(hung, Duration::ZERO);
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.write(SOURCE), Position(3));
    cluster.settle();
}

#[test]
fn a_follower_whose_disk_hangs_fetches_no_snapshot_while_it_is_syncing_another() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    cluster.world.run_for(10 * SECOND);
    let [_, hung, _] = cluster.leader_first(LOG);
    cluster.world.delay_jobs(hung, 200 * SECOND);
    let mut fetched = BTreeSet::new();
    for second in 0..120 {
        if second % 20 == 19 {
            cluster.world.break_links(hung, 1.0);
        }
        cluster.send_write(SOURCE, 20_000);
        cluster.world.run_for(SECOND);
        let files = cluster.world.disk(hung).image().into_keys();
        fetched.extend(files.filter(|name| name.starts_with("source-") && name.ends_with(".state")));
    }
    // One may be of its own compaction.
    assert!((1..=2).contains(&fetched.len()), "{fetched:?}");
    cluster.world.delay_jobs(hung, Duration::ZERO);
    cluster.world.run_for(200 * SECOND);
    cluster.settle();
}

/// Bug 322.
#[test]
fn a_snapshot_that_takes_long_to_load_is_fetched_once() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    cluster.world.run_for(10 * SECOND);
    let [_, slow, _] = cluster.leader_first(LOG);
    cluster.world.isolate(&[slow]);
    let mut fetched = BTreeSet::new();
    for tenth in 0..800 {
        if tenth == 150 {
            cluster.world.delay_jobs(slow, 15 * SECOND);
            cluster.world.heal();
        } else if !fetched.is_empty() && tenth % 30 == 29 {
            cluster.world.delay_jobs(slow, Duration::ZERO);
        }
        cluster.send_write(SOURCE, 5_000);
        cluster.world.run_for(SECOND / 10);
        // Only the name of one that is fetched has a nonce.
        let files = cluster.world.disk(slow).list().unwrap().into_iter().filter(|name| name.split('.').count() == 4);
        fetched.extend(files.filter(|name| name.starts_with("source-") && name.ends_with(".state")));
    }
    assert_eq!(fetched.len(), 1, "{fetched:?}");
    cluster.settle();
}

#[test]
fn no_server_recovers_before_a_disk_has_its_tenure() {
    let mut cluster = calm_cluster();
    let [restarted, mates @ ..] = cluster.leader_first(LOG);
    mates.into_iter().for_each(|mate| cluster.world.delay_jobs(mate, 30 * SECOND));
    cluster.world.restart(restarted);
    cluster.world.run_for(20 * SECOND);
    assert!(!Cluster::has_recovered(&cluster.world, restarted));
    mates.into_iter().for_each(|mate| cluster.world.delay_jobs(mate, Duration::ZERO));
    cluster.world.run_until(|world| Cluster::has_recovered(world, restarted));
}

#[test]
fn disks_that_are_all_slow_change_no_leader() {
    let mut cluster = calm_cluster();
    let before = term(&cluster, LOG);
    for (server, milliseconds) in cluster.leader_first(LOG).into_iter().zip([3500, 3000, 2700]) {
        cluster.world.delay_jobs(server, Duration::from_millis(milliseconds));
    }
    for _ in 0..100 {
        cluster.send_write(SOURCE, 0);
        cluster.world.run_for(SECOND);
    }
    assert_eq!(term(&cluster, LOG), before);
}

#[test]
fn a_write_that_a_deposed_leader_gives_back_has_all_its_time_at_the_next() {
    let mut cluster = calm_cluster();
    let [deposed, ..] = cluster.leader_first(LOG);
    let waiting = Transaction { follows: vec![(SOURCE, Position(1))], ..cluster.transaction() };
    let request_id = cluster.send(Request::Write { source: SOURCE, batch: waiting.into() });
    cluster.world.run_for(SECOND / 10);
    cluster.world.pause(deposed);
    cluster.world.run_for(SECOND * 7 / 10);
    cluster.world.resume(deposed);
    cluster.world.run_for(2 * SECOND);
    cluster.write(SOURCE);
    assert_eq!(cluster.reply(request_id), crate::written(2));
}

#[test]
fn a_refill_waits_for_no_timeout_if_a_compaction_replaces_the_snapshot_on_offer() {
    let write_for = |cluster: &mut Cluster, tenths: u32| {
        for _ in 0..tenths {
            cluster.send_write(SOURCE, 5_000);
            cluster.world.run_for(SECOND / 10);
        }
    };
    for phase in 0..20 {
        let mut cluster = Cluster::keeping(2 * SECOND);
        cluster.world.run_for(4 * SECOND);
        for server in cluster.leader_first(LOG) {
            cluster.world.delay_jobs(server, SECOND / 10);
        }
        write_for(&mut cluster, 60 + phase);
        let [_, follower, _] = cluster.leader_first(LOG);
        cluster.restart_on(follower, None);
        write_for(&mut cluster, 45);
        assert!(Cluster::has_recovered(&cluster.world, follower), "{phase}");
    }
}
