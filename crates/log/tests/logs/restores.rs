//! Some logs are put back from copies, and others are not.

use std::{collections::BTreeSet, time::Duration};

use cutwater_log::{LogServer, Settings, trust_disk};
use cutwater_protocol::{
    Epoch, Position,
    log::{Reply, Request, Transaction, pages::PageToken},
};
use cutwater_runtime::{
    Disk, NodeId,
    simulated::{Image, World},
};
use cutwater_topology::{Definition, Network, Publisher, SourceId};

use crate::{
    checker::MARKS,
    client::TestClient,
    cluster::{Cluster, LOG, SECOND, SOURCE, idempotency_key, network, transactions},
};

/// The only source that has no server in common with the cut log and the registry.
const APART: SourceId = SourceId(3);
const OF_CUTS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const OF_SOURCE: [NodeId; 3] = [NodeId(3), NodeId(4), NodeId(5)];

fn cluster(seed: u64, retention: Duration) -> Cluster {
    let mut cluster = Cluster::of(seed, 6, 4, Settings { retention, ..Settings::default() });
    cluster.write(APART);
    cluster.settle();
    cluster
}

fn copy(cluster: &Cluster, servers: [NodeId; 3]) -> [(NodeId, Image); 3] {
    servers.map(|server| (server, cluster.world.disk(server).image()))
}

/// Also restarts the client, whose checker would take what is undone for broken promises.
fn put_back(cluster: &mut Cluster, copies: [(NodeId, Image); 3]) -> Epoch {
    let epoch = cluster.status().epoch;
    cluster.world.kill(cluster.client);
    copies.iter().for_each(|&(server, _)| cluster.world.kill(server));
    copies.into_iter().for_each(|(server, copy)| cluster.restart_on(server, Some(copy)));
    cluster.world.start(cluster.client);
    epoch
}

fn remove(disk: &dyn Disk, prefixes: &[&str]) {
    let names = disk.list().unwrap().into_iter().filter(|name| prefixes.iter().any(|it| name.starts_with(it)));
    names.for_each(|name| disk.remove(&name).unwrap());
}

/// Waits for a later epoch than this, in which every replica has exactly so many writes.
fn assert_new_epoch(cluster: &mut Cluster, before: Epoch, writes: usize) {
    cluster.until(|client| client.cut_follower.epoch() > Some(before));
    cluster.settle();
    let mut readers = cluster.client().readers.iter().filter(|reader| reader.log == Publisher::Source(APART));
    assert!(readers.all(|reader| reader.rows.of(MARKS).len() == writes));
}

fn read_all(cluster: &mut Cluster) -> Vec<Transaction> {
    let from = PageToken::after(Position(0));
    transactions(cluster.ask(Request::Read { source: APART, from, limit: 100, bytes: usize::MAX }))
}

fn write_part(cluster: &mut Cluster, seq: u64, continued: bool) -> Reply {
    let part = Transaction { idempotency_key: idempotency_key("parts", seq), continued, ..cluster.transaction() };
    cluster.ask(Request::Write { source: APART, batch: part.into() })
}

#[test]
fn a_source_that_is_put_back_takes_no_write_until_a_new_epoch_has_begun() {
    for elections in 0..3 {
        let mut cluster = cluster(elections, 600 * SECOND);
        let copies = copy(&cluster, OF_SOURCE);
        for _ in 0..elections {
            OF_SOURCE.into_iter().for_each(|server| cluster.world.restart(server));
            cluster.settle();
        }
        (0..3).for_each(|_| _ = cluster.write(APART));
        cluster.settle();
        let epoch = put_back(&mut cluster, copies);
        // Until then the cuts of the old epoch have another write at that position.
        let transaction = cluster.transaction();
        let sent = cluster.send(Request::Write { source: APART, batch: transaction.into() });
        assert_eq!(cluster.reply(sent), crate::written(2));
        assert!(cluster.status().epoch > epoch);
        assert_new_epoch(&mut cluster, epoch, 2);
    }
}

#[test]
fn a_source_or_the_registry_that_loses_its_files_beside_the_cut_log_begins_an_epoch() {
    for (log, position) in [("source-s0.", 1), ("registry.", 2)] {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        // By then the write-ahead log has none of it.
        cluster.world.run_for(10 * SECOND);
        let copies = copy(&cluster, OF_CUTS);
        let epoch = put_back(&mut cluster, copies);
        for server in OF_CUTS {
            cluster.world.kill(server);
            remove(cluster.world.disk(server), &[log, &format!("stream-{log}")]);
        }
        OF_CUTS.into_iter().for_each(|server| cluster.world.start(server));
        assert_eq!(cluster.write(SOURCE), Position(position));
        cluster.until(|client| client.cut_follower.epoch() > Some(epoch));
        cluster.settle();
    }
}

#[test]
fn a_source_that_is_put_back_to_when_it_was_held_begins_an_epoch_too() {
    let mut cluster = cluster(1, 600 * SECOND);
    write_part(&mut cluster, 1, true);
    cluster.world.run_for(SECOND);
    let copies = copy(&cluster, OF_SOURCE);
    write_part(&mut cluster, 2, false);
    cluster.settle();
    let epoch = put_back(&mut cluster, copies);
    assert_new_epoch(&mut cluster, epoch, 1);
    assert_eq!(write_part(&mut cluster, 2, false), crate::written(3));
    assert_new_epoch(&mut cluster, epoch, 3);
}

#[test]
fn a_source_that_is_put_back_to_before_an_epoch_that_it_was_held_in_goes_on() {
    for lacks_a_cut in [false, true] {
        let mut cluster = cluster(1, 600 * SECOND);
        let earlier = copy(&cluster, OF_SOURCE);
        cluster.write(APART);
        write_part(&mut cluster, 1, true);
        cluster.world.run_for(SECOND);
        let (held, first) = (copy(&cluster, OF_SOURCE), cluster.status().epoch);
        trust_disk(cluster.world.disk(OF_SOURCE[0])).unwrap();
        cluster.until(|client| client.cut_follower.epoch() > Some(first));
        cluster.world.run_for(SECOND);
        put_back(&mut cluster, if lacks_a_cut { earlier } else { held });
        let writes = if lacks_a_cut { 2 } else { 4 };
        assert_eq!(write_part(&mut cluster, 2, false), crate::written(writes as u64));
        cluster.with_client(TestClient::read_afresh);
        assert_new_epoch(&mut cluster, first, writes);
    }
}

#[test]
fn a_cut_log_that_is_put_back_begins_an_epoch_with_every_write() {
    for (retention, loses_streams) in [(600 * SECOND, false), (SECOND, false), (SECOND, true)] {
        let mut cluster = cluster(1, retention);
        let copies = copy(&cluster, OF_CUTS);
        for _ in 0..10 {
            cluster.write(APART);
            cluster.world.run_for(SECOND);
        }
        let epoch = put_back(&mut cluster, copies);
        for server in OF_SOURCE.into_iter().filter(|_| loses_streams) {
            cluster.world.kill(server);
            remove(cluster.world.disk(server), &["stream-"]);
            cluster.world.start(server);
        }
        // Until the epoch a source may serve undone cuts, which these readers, unlike a node, do not tell by their branch.
        let readers = cluster.with_client(|client| std::mem::take(&mut client.readers));
        assert_eq!(cluster.write(APART), Position(12));
        cluster.until(|client| client.cut_follower.epoch() > Some(epoch));
        cluster.with_client(|client| client.readers = readers);
        cluster.with_client(TestClient::read_afresh);
        assert_new_epoch(&mut cluster, epoch, 12);
    }
}

#[test]
fn a_cut_log_that_is_put_back_to_an_earlier_epoch_begins_a_later_one() {
    let mut cluster = Cluster::of(1, 6, 4, Settings::default());
    let (copies, first) = (copy(&cluster, OF_CUTS), cluster.status().epoch);
    trust_disk(cluster.world.disk(OF_CUTS[0])).unwrap();
    assert_new_epoch(&mut cluster, first, 0);
    cluster.write(APART);
    cluster.settle();
    let second = put_back(&mut cluster, copies);
    assert_new_epoch(&mut cluster, second, 1);
}

#[test]
fn one_folder_of_a_history_that_a_restore_has_undone_is_refilled() {
    for (servers, undone_writes) in [OF_SOURCE, OF_CUTS].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 5)]) {
        let mut cluster = cluster(1, 600 * SECOND);
        let first = [OF_CUTS, OF_SOURCE].map(|servers| copy(&cluster, servers));
        let mut branch_off = |writes| {
            cluster.world.kill(cluster.client);
            first.iter().flatten().for_each(|&(server, _)| cluster.world.kill(server));
            first.iter().flatten().for_each(|(server, copy)| cluster.restart_on(*server, Some(copy.clone())));
            cluster.world.start(cluster.client);
            (0..writes).for_each(|_| _ = cluster.write(APART));
            // By then they are archived, and so known to be committed at the next start.
            cluster.world.run_for(10 * SECOND);
            (copy(&cluster, servers), read_all(&mut cluster))
        };
        let (([undone, ..], _), ([_, second, third], kept)) = (branch_off(undone_writes), branch_off(2));
        put_back(&mut cluster, [undone, second, third]);
        // Until it is refilled it serves undone cuts, which this client, unlike a node, does not tell by their branch.
        cluster.world.kill(cluster.client);
        cluster.world.run_for(10 * SECOND);
        cluster.world.start(cluster.client);
        assert_eq!(read_all(&mut cluster), kept);
        // The checker compares the streams of all three replicas.
        assert_eq!(cluster.write(APART), Position(4));
        cluster.settle();
    }
}

/// A cluster that was put back from a copy after three writes, and has taken two others. Also gives the folders that this undid,
/// which went on for so long after their writes.
fn restored(retention: Duration, undone_for: Duration) -> (Cluster, [(NodeId, Image); 3]) {
    let mut cluster = cluster(1, retention);
    cluster.world.run_for(10 * SECOND);
    let first = copy(&cluster, OF_SOURCE);
    (0..3).for_each(|_| _ = cluster.write(APART));
    cluster.world.run_for(undone_for);
    let undone = copy(&cluster, OF_SOURCE);
    put_back(&mut cluster, first);
    (0..2).for_each(|_| _ = cluster.write(APART));
    cluster.world.run_for(10 * SECOND);
    (cluster, undone)
}

fn is_set_aside(cluster: &Cluster, server: NodeId) -> bool {
    cluster.world.disk(server).list().unwrap().iter().any(|name| name.starts_with("superseded-1-source-s3."))
}

#[test]
fn two_folders_of_an_undone_history_outvote_the_third_until_the_operator_chooses() {
    // With no time for a checkpoint, the two do not know that their writes are committed.
    for (undone_for, keeps_undone) in [(10 * SECOND, true), (10 * SECOND, false), (SECOND / 100, true)] {
        let (mut cluster, [first, second, _]) = restored(600 * SECOND, undone_for);
        let [.., third] = copy(&cluster, OF_SOURCE);
        put_back(&mut cluster, [first, second, third]);
        cluster.world.kill(cluster.client);
        cluster.world.run_for(20 * SECOND);
        OF_SOURCE.into_iter().for_each(|server| cluster.world.restart(server));
        cluster.world.run_for(20 * SECOND);

        let given_up = if keeps_undone { OF_SOURCE[2] } else { OF_SOURCE[0] };
        cluster.world.disk(given_up).open("source-s3.condemned").unwrap();
        cluster.world.restart(given_up);
        cluster.world.run_for(20 * SECOND);
        cluster.world.start(cluster.client);
        assert_eq!(read_all(&mut cluster).len(), if keeps_undone { 4 } else { 3 });
        assert!(is_set_aside(&cluster, given_up));
    }
}

#[test]
fn a_log_that_gives_way_to_another_history_is_kept_and_can_be_put_back() {
    // With the short retention, only a snapshot is left of the entries by which the histories differ.
    for (retention, undone_for, put_back_at_once) in [(600 * SECOND, 10 * SECOND, 1), (SECOND, SECOND / 100, 2)] {
        let (mut cluster, undone) = restored(retention, undone_for);
        (0..5).for_each(|_| _ = cluster.write(APART));
        cluster.world.run_for(20 * SECOND);
        cluster.world.kill(cluster.client);
        for (server, folder) in undone.into_iter().take(put_back_at_once) {
            cluster.restart_on(server, Some(folder));
        }
        cluster.world.run_for(20 * SECOND);
        assert!(OF_SOURCE[..put_back_at_once].iter().all(|&server| is_set_aside(&cluster, server)));

        for server in OF_SOURCE {
            cluster.world.kill(server);
            let disk = cluster.world.disk(server);
            remove(disk, &["source-s3.", "stream-source-s3."]);
            for name in disk.list().unwrap().iter().filter(|name| name.starts_with("superseded-1-source-s3.")) {
                disk.rename(name, &name["superseded-1-".len()..]).unwrap();
            }
        }
        OF_SOURCE.into_iter().for_each(|server| cluster.world.start(server));
        cluster.world.run_for(20 * SECOND);
        cluster.world.start(cluster.client);
        assert_eq!(cluster.write(APART), Position(5));
    }
}

/// The same, once the cluster has compacted its log beyond the ends of the undone folders.
fn restored_long_ago() -> (Cluster, [(NodeId, Image); 3]) {
    let (mut cluster, undone) = restored(SECOND, 10 * SECOND);
    (0..10).for_each(|_| _ = cluster.write(APART));
    cluster.world.run_for(20 * SECOND);
    cluster.world.kill(cluster.client);
    (cluster, undone)
}

#[test]
fn folders_of_an_undone_history_that_come_back_one_at_a_time_are_kept_though_only_a_snapshot_tells_of_the_other() {
    let (mut cluster, undone) = restored_long_ago();
    for (server, folder) in undone {
        cluster.restart_on(server, Some(folder));
        cluster.world.run_for(20 * SECOND);
        assert!(is_set_aside(&cluster, server));
    }
}

#[test]
fn a_log_is_kept_though_its_server_stops_just_as_it_has_fetched_the_snapshot_of_another_history() {
    let (mut cluster, [(server, folder), second, _]) = restored_long_ago();
    cluster.world.delay_jobs(server, SECOND);
    cluster.restart_on(server, Some(folder.clone()));
    cluster.restart_on(second.0, Some(second.1));
    cluster.world.run_until(|world| {
        let is_fetched = |name: &String| name.starts_with("source-s3.") && name.contains(".state");
        let disk = world.disk(server);
        let mut names = disk.list().unwrap().into_iter().filter(is_fetched);
        names.any(|name| !folder.contains_key(&name) && disk.open(&name).unwrap().size() > 0)
    });
    cluster.world.delay_jobs(server, Duration::ZERO);
    cluster.world.restart(server);
    cluster.world.run_for(20 * SECOND);
    assert!(is_set_aside(&cluster, server));
    assert!(!cluster.world.disk(server).list().unwrap().iter().any(|name| name.ends_with(".draft")));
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
    let (published, copies) = (earlier.status().cut, copy(&earlier, OF_CUTS));
    put_back(&mut cluster, copies);
    let sent = cluster.send_write(SOURCE, 0);
    cluster.world.run_for(5 * SECOND);
    assert!(
        cluster.world.fatal_errors().iter().any(|(_, error)| error.contains("`earlier` where the catalog has `later`"))
    );
    assert!(!matches!(cluster.client().replies.get(&sent), Some(Reply::Written(..))));
    assert!(cluster.client().readers.iter().all(|reader| reader.log != LOG || reader.cut <= Some(published)));
}

#[test]
fn restarts_begin_no_epoch_and_one_replica_that_restarts_needs_no_cut_log() {
    let mut cluster = cluster(1, SECOND);
    let epoch = cluster.status().epoch;
    for servers in [OF_SOURCE, OF_CUTS] {
        servers.into_iter().for_each(|server| cluster.world.restart(server));
        cluster.write(APART);
        cluster.settle();
    }
    OF_CUTS.into_iter().for_each(|server| cluster.world.kill(server));
    // Only this one shares no other log with those that are down.
    let server = OF_SOURCE[2];
    cluster.world.restart(server);
    let leads = |world: &World| world.try_role::<LogServer>(server).is_some_and(|it| !it.leading().is_empty());
    cluster.world.run_until(leads);
    cluster.write(APART);
    OF_CUTS.into_iter().for_each(|server| cluster.world.start(server));
    cluster.settle();
    assert_eq!(cluster.status().epoch, epoch);
}

#[test]
fn a_source_that_is_held_as_a_disk_is_trusted_begins_no_second_epoch_at_its_release() {
    let mut cluster = cluster(1, 600 * SECOND);
    let first = cluster.status().epoch;
    write_part(&mut cluster, 1, true);
    [OF_CUTS[0], OF_SOURCE[0]].into_iter().for_each(|server| trust_disk(cluster.world.disk(server)).unwrap());
    cluster.until(|client| client.cut_follower.epoch() > Some(first));
    cluster.world.run_for(10 * SECOND);
    let second = cluster.status().epoch;
    write_part(&mut cluster, 2, false);
    cluster.settle();
    assert_eq!(cluster.status().epoch, second);
}

#[test]
fn an_epoch_begins_though_a_source_has_a_backlog_and_a_new_leader() {
    let mut cluster = cluster(1, 600 * SECOND);
    let epoch = cluster.status().epoch;
    cluster.world.kill(OF_CUTS[0]);
    cluster.world.restart(OF_CUTS[1]);
    for _ in 0..20 {
        let sent = cluster.send_write(APART, 1 << 20);
        cluster.world.run_for(SECOND / 4);
        cluster.with_client(|client| client.replies.remove(&sent));
    }
    let leader = cluster.leader(Publisher::Source(APART)).unwrap();
    cluster.world.restart(leader);
    cluster.world.run_for(5 * SECOND);
    trust_disk(cluster.world.disk(OF_CUTS[1])).unwrap();
    cluster.until(|client| client.cut_follower.epoch() > Some(epoch));
}

/// How many epochs after this one the client comes to see, in the ten seconds after each step.
fn count_epochs(cluster: &mut Cluster, before: Epoch, steps: &[&dyn Fn(&mut World)]) -> usize {
    let (client, mut seen) = (cluster.client, BTreeSet::new());
    cluster.with_client(|client| client.readers.clear());
    for step in steps {
        step(&mut cluster.world);
        cluster.world.try_run_until(10 * SECOND, |world| {
            seen.extend(world.role::<TestClient>(client).cut_follower.epoch().filter(|&epoch| epoch > before));
            false
        });
    }
    seen.len()
}

/// Takes the first source back to before its first write. It notices at once, as it is beside the cut log.
fn lose_first_source(world: &mut World) {
    OF_CUTS.into_iter().for_each(|server| world.kill(server));
    OF_CUTS.into_iter().for_each(|server| remove(world.disk(server), &["source-s0.", "stream-source-s0."]));
    OF_CUTS.into_iter().for_each(|server| world.start(server));
}

fn part(world: &mut World, some: &[NodeId], others: &[NodeId]) {
    for (&one, &other) in some.iter().flat_map(|one| others.iter().map(move |other| (one, other))) {
        world.block(one, other);
        world.block(other, one);
    }
}

#[test]
fn logs_that_are_put_back_together_begin_one_epoch_though_one_starts_late() {
    for seed in 0..10 {
        let mut cluster = cluster(seed, 600 * SECOND);
        let copies = copy(&cluster, OF_SOURCE);
        [SOURCE, APART].into_iter().for_each(|source| _ = cluster.write(source));
        cluster.world.run_for(10 * SECOND);
        let (epoch, late) = (put_back(&mut cluster, copies), OF_SOURCE[2]);
        cluster.world.kill(late);
        let epochs = count_epochs(&mut cluster, epoch, &[&lose_first_source, &|world| world.start(late)]);
        assert_eq!(epochs, 1, "seed {seed}");
    }
}

/// The cut log is put back. Only one replica of a source has known the undone cuts, and it is cut off from its mates.
fn epochs_with_a_lone_witness() -> usize {
    // These three share no log with the cut log's servers.
    let mut cluster = Cluster::of(1, 9, 7, Settings::default());
    let [mates @ .., witness] = [6, 7, 8].map(NodeId);
    cluster.write(SOURCE);
    part(&mut cluster.world, &mates, &OF_CUTS);
    cluster.world.run_for(10 * SECOND);
    let copies = copy(&cluster, OF_CUTS);
    cluster.world.run_for(5 * SECOND);
    let epoch = put_back(&mut cluster, copies);
    part(&mut cluster.world, &mates, &[witness]);
    let let_the_epoch_begin = |world: &mut World| {
        world.heal();
        part(world, &mates, &[witness]);
    };
    count_epochs(&mut cluster, epoch, &[&lose_first_source, &let_the_epoch_begin, &World::heal])
}

#[test]
fn a_replica_that_has_known_undone_cuts_begins_no_second_epoch_though_its_mates_hear_of_that_late() {
    assert_eq!(epochs_with_a_lone_witness(), 1);
}

#[test]
fn a_cut_log_that_is_put_back_begins_an_epoch_though_all_servers_restart_once_that_is_noticed() {
    let mut cluster = Cluster::of(1, 9, 7, Settings::default());
    let copies = copy(&cluster, OF_CUTS);
    cluster.world.run_for(5 * SECOND);
    let epoch = put_back(&mut cluster, copies);
    // The epoch waits for the source that is on these alone.
    [6, 7, 8].into_iter().for_each(|server| cluster.world.kill(NodeId(server)));
    let restart_all = |world: &mut World| {
        (0..9).for_each(|server| world.kill(NodeId(server)));
        (0..9).for_each(|server| remove(world.disk(NodeId(server)), &["stream-"]));
        (0..9).for_each(|server| world.start(NodeId(server)));
    };
    assert_eq!(count_epochs(&mut cluster, epoch, &[&|_| (), &restart_all]), 1);
}
