//! History never goes back: the seals, the roll call and the branches.

use std::{sync::Arc, time::Duration};

use cutwater_log::{LogServer, Settings, read_history, reseal};
use cutwater_protocol::{
    Position, Waiting,
    catalog::CatalogChange,
    log::{Command, Overload, Reply, Request, Transaction, pages::PageToken},
};
use cutwater_runtime::{
    Disk, NodeId,
    simulated::{Snapshot, World},
};
use cutwater_topology::{Definition, Network, Reconfigure, SourceId};

use crate::{
    cluster::{Cluster, LOG, SECOND, SOURCE, idempotency_key, network, transactions},
    recovery::{LINKS_CLOSE, assert_stopped},
};

/// The only source that has no server in common with the cut log and the registry.
const APART: SourceId = SourceId(3);
const OF_CUTS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const OF_SOURCE: [NodeId; 3] = [NodeId(3), NodeId(4), NodeId(5)];
const ALL: [NodeId; 6] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

/// Two sets of three, and one write.
fn cluster(retention: Duration) -> Cluster {
    let mut cluster = Cluster::in_sets(Settings { retention, ..Settings::default() });
    cluster.write(APART);
    cluster.settle();
    cluster
}

pub fn remove(disk: &dyn Disk, prefixes: &[&str]) {
    let names = disk.list().unwrap().into_iter().filter(|name| prefixes.iter().any(|it| name.starts_with(it)));
    names.for_each(|name| disk.remove(&name).unwrap());
}

fn read_all(cluster: &mut Cluster) -> Vec<Transaction> {
    let from = PageToken::after(Position(0));
    transactions(cluster.ask(Request::Read { source: APART, from, limit: 100, bytes: usize::MAX }))
}

/// Long after any timeout, the servers lead no log, one of them says these words to the operator, and no write is taken.
#[track_caller]
pub fn assert_waits(cluster: &mut Cluster, servers: &[NodeId], words: &str) {
    cluster.world.run_for(4 * LINKS_CLOSE);
    let roles = Vec::from_iter(servers.iter().map(|&server| cluster.world.role::<LogServer>(server)));
    assert!(roles.iter().all(|server| server.leading().is_empty()), "a log has a leader");
    let said = Vec::from_iter(roles.iter().map(|server| server.waiting()));
    assert!(said.iter().any(|it| matches!(it, Some(Waiting::ForOperator(why)) if why.contains(words))), "{said:?}");
    assert_stopped(cluster);
}

/// With the latest volumes back, the next write takes the next position, in the same epoch.
#[track_caller]
fn assert_goes_on(cluster: &mut Cluster, latest: &[(NodeId, Snapshot)], position: u64) {
    cluster.roll_back(latest);
    cluster.settle();
    assert_eq!(cluster.write(APART), Position(position));
    cluster.settle();
    assert_eq!(cluster.world.fatal_errors().iter().find(|(_, why)| !why.contains("has been resealed")), None);
}

/// Stops some servers, and gives their volumes.
pub fn stop(cluster: &mut Cluster, servers: &[NodeId]) -> Vec<(NodeId, Snapshot)> {
    servers.iter().for_each(|&server| cluster.world.kill(server));
    cluster.snapshot(servers)
}

#[test]
fn two_lost_disks_are_not_refilled_from_a_third_that_is_behind() {
    for (set, restarts) in [(OF_SOURCE, false), (OF_SOURCE, true), (OF_CUTS, false), (OF_CUTS, true)] {
        let (mut cluster, [behind, lost @ ..]) = (cluster(600 * SECOND), set);
        cluster.world.isolate(&[behind]);
        cluster.write(APART);
        cluster.world.run_for(LINKS_CLOSE);
        let latest = stop(&mut cluster, &lost);
        lost.into_iter().for_each(|server| cluster.restart_on(server, None));
        restarts.then(|| cluster.world.restart(behind));
        cluster.world.heal();
        assert_waits(&mut cluster, &set, "fewer than two");
        // One of the two is enough.
        assert_goes_on(&mut cluster, &latest[..1], 3);
    }
}

pub type Change = fn(&mut Vec<u8>);

/// Replaces the bytes of a server's files whose names end so, and keeps its seal.
pub fn spoil(disk: &dyn Disk, end: &str, change: Change) {
    for name in disk.list().unwrap().iter().filter(|name| name.ends_with(end)) {
        let file = disk.open(name).unwrap();
        let mut bytes = file.read(0, file.size() as usize).unwrap().to_vec();
        change(&mut bytes);
        disk.remove(name).unwrap();
        if !bytes.is_empty() {
            disk.open(name).unwrap().append(&bytes).unwrap();
        }
    }
}

/// How many bytes come before the zeros at the end.
fn written(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
}

/// Bug 263. The file of lengths may be damaged too.
#[test]
fn a_write_ahead_log_that_is_cut_short_shows_without_its_file_of_lengths() {
    let cuts: [Change; 3] = [
        |bytes| bytes.truncate(written(bytes) - 1),
        |bytes| bytes.truncate(written(bytes) / 2),
        |bytes| bytes.truncate(1),
    ];
    for cut in cuts {
        let (mut cluster, [damaged, lost, behind]) = (Cluster::small(), OF_CUTS);
        cluster.world.kill(behind);
        (0..20).for_each(|_| _ = cluster.write(SOURCE));
        let latest = stop(&mut cluster, &[lost]);
        cluster.world.cut_power(damaged);
        spoil(cluster.world.disk(damaged), ".ahead", cut);
        spoil(cluster.world.disk(damaged), ".length", |bytes| *bytes = vec![0]);
        cluster.restart_on(lost, None);
        [damaged, behind].into_iter().for_each(|server| cluster.world.start(server));
        assert_waits(&mut cluster, &OF_CUTS, "damaged");
        cluster.roll_back(&latest);
        assert_eq!(cluster.write(SOURCE), Position(21));
    }
}

/// Bug 263.
#[test]
fn a_write_ahead_log_whose_end_is_zeroed_shows_after_a_loss_of_power() {
    for writes in 1..8 {
        let (mut cluster, [damaged, lost, behind]) = (Cluster::small(), OF_CUTS);
        cluster.world.kill(behind);
        (0..writes).for_each(|_| _ = cluster.write(SOURCE));
        let last = cluster.send_write(SOURCE, 5000);
        cluster.reply(last);
        cluster.world.cut_power(damaged);
        stop(&mut cluster, &[lost]);
        spoil(cluster.world.disk(damaged), ".ahead", |bytes| {
            let start = written(bytes).saturating_sub(4000);
            bytes[start..].fill(0);
        });
        cluster.restart_on(lost, None);
        [damaged, behind].into_iter().for_each(|server| cluster.world.start(server));
        assert_waits(&mut cluster, &OF_CUTS, "damaged");
    }
}

#[test]
fn a_folder_that_has_lost_entries_counts_as_sealed_only_once_it_has_caught_up() {
    let flip: Change = |bytes| {
        let middle = written(bytes) / 2;
        bytes[middle] ^= 1;
    };
    let halve: Change = |bytes| bytes.truncate(written(bytes) / 2);
    let zero_the_end: Change =
        |bytes| bytes.iter_mut().rev().skip_while(|byte| **byte == 0).take(20).for_each(|byte| *byte = 0);
    let cases: [(_, _, Change); 6] = [
        (0, ".ahead", halve),
        (0, ".ahead", zero_the_end),
        (0, ".ahead", flip),
        (0, ".ahead", Vec::clear),
        (10, ".entries", flip),
        (10, ".entries", Vec::clear),
    ];
    for (seconds, end, change) in cases {
        let (mut cluster, [damaged, lost, behind]) = (Cluster::small(), OF_CUTS);
        cluster.world.kill(behind);
        cluster.write(SOURCE);
        let checkpoint =
            cluster.world.disk(damaged).list().unwrap().into_iter().find(|it| it.ends_with(".ahead")).unwrap();
        cluster.world.run_until(|world| !world.disk(damaged).list().unwrap().contains(&checkpoint));
        (0..20).for_each(|_| _ = cluster.write(SOURCE));
        cluster.world.run_for(seconds * SECOND);
        let latest = stop(&mut cluster, &[lost]);
        cluster.world.kill(damaged);
        spoil(cluster.world.disk(damaged), end, change);
        // Its first start leaves nothing of the damage to be found again.
        cluster.world.start(damaged);
        cluster.world.restart(damaged);
        cluster.restart_on(lost, None);
        cluster.world.start(behind);
        assert_waits(&mut cluster, &OF_CUTS, "damaged");

        cluster.roll_back(&latest);
        cluster.settle();
        assert_eq!(cluster.write(SOURCE), Position(22));
        cluster.world.restart(damaged);
        cluster.restart_on(lost, None);
        cluster.settle();
    }
}

#[test]
fn copies_from_before_an_upgrade_are_not_sealed_beside_a_folder_that_has_gone_on() {
    let (mut cluster, [behind, others @ ..]) = (Cluster::small(), OF_CUTS);
    cluster.world.run_for(SECOND);
    let mut copies = others.map(|server| cluster.world.disk(server).image());
    copies.iter_mut().for_each(|copy| copy.retain(|name, _| !name.starts_with("seal") && name != "branches"));
    cluster.world.kill(behind);
    cluster.write(SOURCE);
    let latest = stop(&mut cluster, &others);
    others.into_iter().zip(copies).for_each(|(server, copy)| cluster.restart_on(server, Some(copy)));
    cluster.world.start(behind);
    assert_waits(&mut cluster, &OF_CUTS, "outdated");
    cluster.roll_back(&latest);
    assert_eq!(cluster.write(SOURCE), Position(2));
}

/// Bug 256. The third has let the others recover, and has no entry that they have made since.
#[test]
fn nor_are_they_beside_one_that_has_stopped_just_after_the_upgrade() {
    let (mut cluster, [first, second, behind]) = (Cluster::small(), OF_CUTS);
    let others = [first, second];
    cluster.world.run_for(SECOND);
    stop(&mut cluster, &OF_CUTS);
    OF_CUTS.into_iter().for_each(|server| remove(cluster.world.disk(server), &["seal", "branche"]));
    let copies = others.map(|server| cluster.world.disk(server).image());
    OF_CUTS.into_iter().for_each(|server| cluster.world.start(server));
    cluster.world.run_until(|world| others.iter().all(|&server| Cluster::has_recovered(world, server)));
    cluster.world.cut_power(behind);
    cluster.write(SOURCE);
    let latest = stop(&mut cluster, &others);
    others.into_iter().zip(copies).for_each(|(server, copy)| cluster.restart_on(server, Some(copy)));
    cluster.world.start(behind);
    assert_waits(&mut cluster, &OF_CUTS, "outdated");
    cluster.roll_back(&latest);
    assert_eq!(cluster.write(SOURCE), Position(2));
}

#[test]
fn a_clone_of_a_mates_folder_counts_as_sealed_only_once_it_has_caught_up() {
    for is_of_earlier_format in [false, true] {
        let (mut cluster, [behind, lost, cloned]) = (Cluster::small(), OF_CUTS);
        cluster.world.run_for(SECOND);
        cluster.world.kill(behind);
        cluster.write(SOURCE);
        is_of_earlier_format.then(|| remove(cluster.world.disk(behind), &["seal", "branches"]));
        let latest = stop(&mut cluster, &[lost, cloned]);
        cluster.roll_back(&[(cloned, cluster.world.disk(behind).snapshot())]);
        cluster.restart_on(lost, None);
        cluster.world.start(behind);
        assert_waits(&mut cluster, &OF_CUTS, "fewer than two");

        // Beside a folder that has gone on, both of the earlier format are outdated.
        cluster.roll_back(&latest[..1 + usize::from(is_of_earlier_format)]);
        cluster.settle();
        cluster.world.restart(cloned);
        cluster.world.restart(behind);
        cluster.restart_on(lost, None);
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

/// One set, so no other server could know better.
#[test]
fn a_sealed_folder_does_not_count_once_its_server_has_run_in_another() {
    let (mut cluster, [behind, others @ ..]) = (Cluster::small(), OF_CUTS);
    let mut originals = Vec::new();
    for server in others {
        originals.extend(stop(&mut cluster, &[server]));
        cluster.restart_on(server, Some(cluster.world.disk(server).image()));
        cluster.settle();
    }
    cluster.world.kill(behind);
    cluster.write(SOURCE);
    let latest = stop(&mut cluster, &others);
    cluster.roll_back(&originals);
    cluster.world.start(behind);
    assert_waits(&mut cluster, &OF_CUTS, "outdated");
    cluster.roll_back(&latest[..1]);
    assert_eq!(cluster.write(SOURCE), Position(2));
    cluster.settle();
}

#[test]
fn a_server_starts_anew_if_the_latest_folder_is_put_in_place_while_it_waits() {
    let mut cluster = Cluster::small();
    let copies = OF_CUTS.map(|server| cluster.world.disk(server).image());
    cluster.write(SOURCE);
    let latest = stop(&mut cluster, &OF_CUTS);
    OF_CUTS.into_iter().zip(copies).for_each(|(server, copy)| cluster.restart_on(server, Some(copy)));
    assert_waits(&mut cluster, &OF_CUTS, "is a copy");
    latest.into_iter().for_each(|(server, volume)| cluster.world.disk(server).roll_back(volume));
    assert_eq!(cluster.write(SOURCE), Position(2));
}

#[test]
fn a_server_that_runs_seals_no_copy_that_is_put_in_place_of_its_folder() {
    let mut cluster = Cluster::small();
    let copies = OF_CUTS.map(|server| cluster.world.disk(server).image());
    cluster.write(SOURCE);
    cluster.world.run_for(10 * SECOND);
    OF_CUTS.into_iter().zip(copies).for_each(|(server, copy)| cluster.world.disk(server).restore(copy));
    cluster.world.run_for(10 * SECOND);
    OF_CUTS.into_iter().for_each(|server| cluster.world.restart(server));
    assert_waits(&mut cluster, &OF_CUTS, "is a copy");
}

#[test]
fn founders_with_slow_disks_raise_no_alarm() {
    let mut cluster = Cluster::small();
    cluster.world.kill(cluster.client);
    stop(&mut cluster, &OF_CUTS);
    for server in OF_CUTS {
        cluster.world.delay_jobs(server, 3 * SECOND);
        cluster.restart_on(server, None);
    }
    cluster.world.run_until(|world| {
        let said = OF_CUTS.map(|server| world.role::<LogServer>(server).waiting());
        assert!(!said.iter().any(|it| matches!(it, Some(Waiting::ForOperator(_)))), "{said:?}");
        OF_CUTS.iter().all(|&server| Cluster::has_recovered(world, server))
    });
}

/// The hello of a server that dials names no tenure.
#[test]
fn a_server_that_restarts_alone_begins_no_branch() {
    let mut cluster = Cluster::small();
    let branches =
        |world: &World, server| Vec::from_iter(read_history(world.disk(server)).branches.unwrap().into_keys());
    for server in OF_CUTS {
        let before = branches(&cluster.world, server);
        cluster.world.restart(server);
        cluster.settle();
        assert_eq!(branches(&cluster.world, server), before);
    }
}

#[test]
fn a_cut_log_that_has_lost_every_disk_waits() {
    let mut cluster = cluster(600 * SECOND);
    let latest = stop(&mut cluster, &OF_CUTS);
    OF_CUTS.into_iter().for_each(|server| cluster.restart_on(server, None));
    assert_waits(&mut cluster, &OF_CUTS, "fewer than two");
    assert_goes_on(&mut cluster, &latest, 2);
}

#[test]
fn copies_of_all_folders_wait_though_no_server_knows_better() {
    let mut cluster = cluster(600 * SECOND);
    let copies = ALL.map(|server| cluster.world.disk(server).image());
    cluster.write(APART);
    let latest = stop(&mut cluster, &ALL);
    ALL.into_iter().zip(copies).for_each(|(server, copy)| cluster.restart_on(server, Some(copy)));
    assert_waits(&mut cluster, &ALL, "is a copy");
    assert_goes_on(&mut cluster, &latest, 3);
}

#[test]
fn a_copy_is_not_taken_for_a_folder_of_an_earlier_format_if_it_lacks_its_seal() {
    let mut cluster = cluster(600 * SECOND);
    stop(&mut cluster, &ALL);
    for server in ALL {
        remove(cluster.world.disk(server), &["seal-"]);
        cluster.world.start(server);
    }
    assert_waits(&mut cluster, &ALL, "is a copy");
    ALL.into_iter().for_each(|server| _ = reseal(cluster.world.disk(server)).unwrap());
    assert_goes_on(&mut cluster, &[], 2);
}

#[test]
fn a_seal_is_renewed_while_its_server_runs() {
    let mut cluster = Cluster::small();
    let seals =
        |world: &World| Vec::from_iter(world.disk(NodeId(0)).image().into_keys().filter(|it| it.starts_with("seal-")));
    let before = seals(&cluster.world);
    cluster.world.run_for(5 * SECOND);
    assert!(seals(&cluster.world).iter().all(|seal| !before.contains(seal)));
}

#[test]
fn a_folder_that_is_half_refilled_is_not_sealed_by_a_restart_or_by_the_operator() {
    let mut cluster = cluster(600 * SECOND);
    for request_id in [(); 40].map(|()| cluster.send_write(APART, 100_000)) {
        cluster.reply(request_id);
    }
    let [refilled, lost, third] = OF_SOURCE;
    cluster.restart_on(refilled, None);
    cluster.world.run_until(|world| world.disk(refilled).used_bytes() > 1_000_000);
    // The refill stalls for longer than it would take to make a seal.
    [lost, third].into_iter().for_each(|mate| cluster.world.pause(mate));
    cluster.world.run_for(SECOND);
    cluster.world.resume(third);
    let latest = stop(&mut cluster, &[refilled, lost]);
    assert_eq!(reseal(cluster.world.disk(refilled)).unwrap(), Some(cutwater_log::Seal::Missing));
    cluster.world.start(refilled);
    cluster.restart_on(lost, None);
    assert_waits(&mut cluster, &OF_SOURCE, "not yet refilled");
    assert_goes_on(&mut cluster, &latest, 42);
}

#[test]
fn a_set_whose_volumes_have_gone_back_is_found_out_by_the_other() {
    let sets = [(OF_SOURCE, "entries of the source s3, up to position 4"), (OF_CUTS, "their cut log ends at")];
    for (set, words) in sets {
        for (retention, all_restart) in [(600 * SECOND, false), (600 * SECOND, true), (SECOND, true)] {
            let mut cluster = cluster(retention);
            let old = cluster.snapshot(&set);
            (0..3).for_each(|_| _ = cluster.write(APART));
            cluster.world.run_for(10 * SECOND);
            let latest = stop(&mut cluster, &set);
            ALL.into_iter().filter(|_| all_restart).for_each(|server| cluster.world.kill(server));
            cluster.roll_back(&old);
            ALL.into_iter().for_each(|server| cluster.world.start(server));
            assert_waits(&mut cluster, &set, words);
            assert_goes_on(&mut cluster, &latest, 5);
        }
    }
}

/// Bug 331.
#[test]
fn a_set_that_loses_power_still_knows_the_cuts_of_its_last_second() {
    for phase in 0..8 {
        let mut cluster = cluster(600 * SECOND);
        // Each earlier loss of power changes how the last one tears the files.
        for _ in 0..phase {
            cluster.world.cut_power(OF_SOURCE[0]);
            cluster.world.start(OF_SOURCE[0]);
            cluster.settle();
        }
        cluster.world.run_for(LINKS_CLOSE + SECOND * phase / 8);
        let old = cluster.snapshot(&OF_CUTS);
        cluster.write(APART);
        cluster.world.run_for(SECOND / 4);
        let latest = stop(&mut cluster, &OF_CUTS);
        OF_SOURCE.into_iter().for_each(|server| cluster.world.cut_power(server));
        // One witness is enough.
        OF_SOURCE[1..].iter().for_each(|&server| remove(cluster.world.disk(server), &["recent-cuts"]));
        cluster.roll_back(&old);
        OF_SOURCE.into_iter().for_each(|server| cluster.world.start(server));
        assert_waits(&mut cluster, &OF_CUTS, "their cut log ends at");
        assert_goes_on(&mut cluster, &latest, 3);
    }
}

/// The cut log's servers have not applied their last cuts, as they do not know them to be committed.
#[test]
fn the_roll_call_counts_the_cuts_that_were_taken_just_before_a_stop() {
    let mut cluster = cluster(600 * SECOND);
    let old = cluster.snapshot(&OF_SOURCE);
    cluster.write(APART);
    cluster.settle();
    let latest = stop(&mut cluster, &ALL);
    cluster.roll_back(&old);
    OF_CUTS.into_iter().for_each(|server| cluster.world.start(server));
    assert_waits(&mut cluster, &OF_SOURCE, "up to position 2");
    assert_goes_on(&mut cluster, &latest, 3);
}

/// The folders keep their seals, and the cut log.
#[test]
fn a_source_or_the_registry_that_loses_its_files_beside_the_cut_log_waits() {
    for log in ["source-s0.", "registry."] {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        let later = cluster.catalog().next();
        assert_eq!(cluster.ask(Request::Change(Command::SetCatalog(CatalogChange::to(&later)))), Reply::Done);
        // By then the write-ahead log has none of it.
        cluster.world.run_for(10 * SECOND);
        let latest = stop(&mut cluster, &OF_CUTS);
        for server in OF_CUTS {
            remove(cluster.world.disk(server), &[log, &format!("stream-{log}")]);
            cluster.world.start(server);
        }
        assert_waits(&mut cluster, &OF_CUTS, "cutwater recover");
        cluster.roll_back(&latest);
        assert_eq!(cluster.write(SOURCE), Position(2));
    }
}

#[test]
fn a_source_that_has_gone_back_to_when_it_was_held_waits() {
    let mut cluster = cluster(600 * SECOND);
    write_part(&mut cluster, 1, true);
    cluster.world.run_for(SECOND);
    let old = cluster.snapshot(&OF_SOURCE);
    write_part(&mut cluster, 2, false);
    cluster.settle();
    let latest = stop(&mut cluster, &OF_SOURCE);
    cluster.roll_back(&old);
    assert_waits(&mut cluster, &OF_SOURCE, "up to position 3");
    assert_goes_on(&mut cluster, &latest, 4);
}

fn write_part(cluster: &mut Cluster, seq: u64, continued: bool) -> Reply {
    let part = Transaction { idempotency_key: idempotency_key("parts", seq), continued, ..cluster.transaction() };
    cluster.ask(Request::Write { source: APART, batch: part.into() })
}

/// No cut names the write, as its source is held.
#[test]
fn a_set_that_has_gone_back_to_before_its_last_start_is_found_out_by_its_branch() {
    let mut cluster = cluster(600 * SECOND);
    write_part(&mut cluster, 1, true);
    let old = stop(&mut cluster, &OF_SOURCE);
    cluster.roll_back(&old);
    assert_eq!(write_part(&mut cluster, 2, true), crate::written(3));
    cluster.world.run_for(SECOND);
    let latest = stop(&mut cluster, &OF_SOURCE);
    cluster.roll_back(&old);
    assert_waits(&mut cluster, &OF_SOURCE, "a later start");
    cluster.roll_back(&latest);
    cluster.world.run_for(LINKS_CLOSE);
    assert_eq!(write_part(&mut cluster, 3, false), crate::written(4));
}

#[test]
fn two_volumes_that_have_gone_back_beside_a_third_that_is_behind_are_found_out() {
    let (mut cluster, [behind, others @ ..]) = (cluster(600 * SECOND), OF_SOURCE);
    let old = cluster.snapshot(&others);
    cluster.world.isolate(&[behind]);
    cluster.write(APART);
    cluster.world.run_for(LINKS_CLOSE);
    let latest = stop(&mut cluster, &others);
    cluster.roll_back(&old);
    cluster.world.heal();
    assert_waits(&mut cluster, &OF_SOURCE, "up to position 2");
    assert_goes_on(&mut cluster, &latest, 3);
}

#[test]
fn the_cluster_changes_nothing_while_one_set_waits() {
    let mut cluster = cluster(SECOND);
    let latest = stop(&mut cluster, &OF_SOURCE[1..]);
    OF_SOURCE[1..].iter().for_each(|&server| cluster.restart_on(server, None));
    assert_waits(&mut cluster, &OF_SOURCE, "fewer than two");
    let (cut, batch) = (cluster.status().cut, cluster.transaction().into());
    assert_eq!(cluster.ask(Request::Write { source: SOURCE, batch }), Reply::Overloaded(Overload::Halted));
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.status().cut, cut);
    assert_goes_on(&mut cluster, &latest, 2);
}

#[test]
fn a_set_that_has_restarted_waits_for_the_servers_that_could_know_better() {
    for (cold, witnesses) in [(OF_SOURCE, OF_CUTS), (OF_CUTS, OF_SOURCE)] {
        let mut cluster = cluster(600 * SECOND);
        stop(&mut cluster, &witnesses[1..]);
        cold.into_iter().for_each(|server| cluster.world.restart(server));
        cluster.world.run_for(4 * LINKS_CLOSE);
        for server in cold.map(|server| cluster.world.role::<LogServer>(server)) {
            assert!(server.leading().is_empty() && matches!(server.waiting(), Some(Waiting::ForServers(_))));
        }
        cluster.world.start(witnesses[1]);
        cluster.world.run_until(|world| cold.iter().all(|&server| Cluster::has_recovered(world, server)));
    }
}

#[test]
fn one_replica_that_restarts_needs_no_cut_log() {
    let (mut cluster, server) = (cluster(SECOND), OF_SOURCE[2]);
    stop(&mut cluster, &OF_CUTS);
    cluster.world.restart(server);
    cluster.world.run_until(|world| Cluster::has_recovered(world, server));
    cluster.world.kill(OF_SOURCE[0]);
    assert_eq!(cluster.write(APART), Position(2));
}

#[test]
fn a_registry_that_is_behind_a_hosts_catalog_waits() {
    let mut cluster = Cluster::small();
    let old = cluster.snapshot(&OF_CUTS);
    let later = Arc::new(cluster.catalog().next());
    assert_eq!(cluster.ask(Request::Change(Command::SetCatalog(CatalogChange::to(&later)))), Reply::Done);
    let latest = stop(&mut cluster, &OF_CUTS);
    let start_on = |cluster: &mut Cluster, volumes| {
        cluster.roll_back(volumes);
        cluster.world.with(OF_CUTS[0], |server: &mut LogServer, io| server.reconfigure(io, &later)).unwrap();
    };
    start_on(&mut cluster, &old);
    assert_waits(&mut cluster, &OF_CUTS, "version 1 of the catalog");
    start_on(&mut cluster, &latest);
    assert_eq!(cluster.write(SOURCE), Position(1));
}

/// Takes every volume back, which nobody can notice, and writes. Gives the volumes, once they know those writes to be committed.
pub fn branch_off(cluster: &mut Cluster, from: &[(NodeId, Snapshot)], writes: usize) -> Vec<(NodeId, Snapshot)> {
    // Its checker would take what is undone for broken promises.
    cluster.world.kill(cluster.client);
    cluster.roll_back(from);
    cluster.world.start(cluster.client);
    (0..writes).for_each(|_| _ = cluster.write(APART));
    cluster.world.run_for(10 * SECOND);
    cluster.snapshot(&ALL)
}

#[test]
fn a_reader_of_a_history_that_is_undone_is_not_given_the_rest_of_another() {
    // Within a transaction, and between two.
    for bytes in [2, usize::MAX] {
        let mut cluster = cluster(600 * SECOND);
        let first = cluster.snapshot(&ALL);
        branch_off(&mut cluster, &first, 2);
        let read = |from| Request::Read { source: APART, from, limit: 1, bytes };
        let Reply::Page(page) = cluster.ask(read(PageToken::after(Position(2)))) else { panic!("no page") };
        assert!(matches!(cluster.ask(read(page.next)), Reply::Page(_)));
        let restarted = branch_off(&mut cluster, &first, 0);
        assert_eq!(cluster.ask(read(page.next)), Reply::Gone);
        // With later terms, and with the same.
        for volumes in [&restarted, &first] {
            branch_off(&mut cluster, volumes, 3);
            assert_eq!(cluster.ask(read(page.next)), Reply::Gone);
        }
    }
}

#[test]
fn a_folder_of_another_history_takes_no_part_and_is_left_as_it_is() {
    for (at, undone_writes) in [0, 2, 3, 5].into_iter().flat_map(|at| [(at, 1), (at, 2), (at, 5)]) {
        let mut cluster = cluster(600 * SECOND);
        let first = cluster.snapshot(&ALL);
        let undone = branch_off(&mut cluster, &first, undone_writes);
        branch_off(&mut cluster, &first, 2);
        let kept = read_all(&mut cluster);

        cluster.roll_back(&undone[at..=at]);
        let archives = |world: &World| {
            Vec::from_iter(world.disk(ALL[at]).image().into_iter().filter(|(name, _)| name.ends_with(".entries")))
        };
        let before = archives(&cluster.world);
        assert_eq!(cluster.write(APART), Position(4));
        cluster.world.run_for(LINKS_CLOSE);
        assert_eq!(read_all(&mut cluster)[..3], kept);
        let server = cluster.world.role::<LogServer>(ALL[at]);
        assert!(matches!(server.waiting(), Some(Waiting::ForOperator(why)) if why.contains("different histories")));
        assert_eq!(archives(&cluster.world), before);

        cluster.restart_on(ALL[at], None);
        cluster.settle();
    }
}

#[test]
fn folders_of_two_histories_wait_until_they_are_of_one() {
    // Two of a set, and a whole set.
    for mixed in [0..2, 3..5, 0..3, 3..6] {
        let mut cluster = cluster(600 * SECOND);
        let first = cluster.snapshot(&ALL);
        let undone = branch_off(&mut cluster, &first, 5);
        branch_off(&mut cluster, &first, 2);
        let latest = stop(&mut cluster, &ALL);
        cluster.roll_back(&undone[mixed]);
        ALL.into_iter().for_each(|server| cluster.world.start(server));
        assert_waits(&mut cluster, &ALL, "different histories");
        assert_goes_on(&mut cluster, &latest, 4);
    }
}

#[test]
fn an_old_disk_catches_up_with_branches_that_it_lacks_and_so_does_one_that_has_lost_their_file() {
    let (mut cluster, server) = (cluster(600 * SECOND), OF_SOURCE[0]);
    let old = cluster.snapshot(&[server]);
    for _ in 0..3 {
        ALL.into_iter().for_each(|server| cluster.world.restart(server));
        cluster.write(APART);
    }
    assert_goes_on(&mut cluster, &old, 5);
    cluster.world.kill(server);
    cluster.world.disk(server).remove("branches").unwrap();
    cluster.world.start(server);
    assert_goes_on(&mut cluster, &[], 6);
}

/// A server has synced a branch, and lost its disk before the others have heard of it. Later that disk comes back.
#[test]
fn a_branch_that_was_never_taken_forks_nothing() {
    for server in OF_CUTS {
        let mut cluster = Cluster::small();
        let count = |world: &World, server| read_history(world.disk(server)).branches.unwrap().len();
        let before = count(&cluster.world, server);
        OF_CUTS.into_iter().for_each(|server| cluster.world.restart(server));
        cluster.world.run_until(|world| OF_CUTS.iter().any(|&it| count(world, it) > before));
        let first = OF_CUTS.into_iter().find(|&it| count(&cluster.world, it) > before).unwrap();
        let lone = stop(&mut cluster, &[first]);
        stop(&mut cluster, &OF_CUTS);
        cluster.restart_on(first, None);
        OF_CUTS.into_iter().for_each(|server| cluster.world.start(server));
        cluster.write(SOURCE);
        cluster.settle();
        cluster.roll_back(&lone);
        cluster.settle();
        cluster.world.restart(server);
        cluster.settle();
    }
}

#[test]
fn rows_whose_index_another_relation_has_taken_are_not_published() {
    let with_schema = |schema| {
        let definition = Definition::new("[sources.s0]\nschema = 's.dl'", [("s.dl", schema)]);
        let sources = Network::check(&definition).unwrap().sources;
        Cluster::running(Network { sources, ..network(1) }, 1, 3, Settings::default(), |_| None)
    };
    let (mut earlier, mut cluster) = (with_schema(".decl earlier(x: number)"), with_schema(".decl later(x: number)"));
    earlier.write(SOURCE);
    earlier.settle();
    let (published, copies) = (earlier.status().cut, earlier.snapshot(&OF_CUTS));
    cluster.world.kill(cluster.client);
    cluster.roll_back(&copies);
    cluster.world.start(cluster.client);
    let sent = cluster.send_write(SOURCE, 0);
    cluster.world.run_for(5 * SECOND);
    assert!(
        cluster.world.fatal_errors().iter().any(|(_, error)| error.contains("`earlier` where the catalog has `later`"))
    );
    assert!(!matches!(cluster.client().replies.get(&sent), Some(Reply::Written(..))));
    assert!(cluster.client().readers.iter().all(|reader| reader.log != LOG || reader.cut <= Some(published)));
}
