//! What answers, queries and writes may take of a small disk, or of a full one.

use std::time::Duration;

use cutwater_log::Settings;
use cutwater_protocol::log::{AnswerId, Command, Overload, PAGE_BYTES, Registration, Reply, Request, Transaction};
use cutwater_rows::{ChangesBuilder, Sign, Value};
use cutwater_topology::{Limits, SourceId};

use crate::{
    cluster::{Cluster, SECOND, SOURCE, idempotency_key, network, noise, padding, read_after},
    registry::{TENANT, acknowledge, acknowledge_as, awaited, begin, create, delete, register, save},
};

/// Saves an answer of so many pages as far as that goes, and returns the last reply.
fn save_pages(cluster: &mut Cluster, answer: &AnswerId, pages: usize) -> Reply {
    let mut reply = cluster.ask(begin(answer, pages * PAGE_BYTES));
    while let Reply::Saving(offset) = reply {
        reply = cluster.ask(save(answer, offset as usize, &noise(offset, PAGE_BYTES)));
    }
    reply
}

/// A cluster whose low watermark is 4 MiB.
fn with_low_watermark(servers: usize, sources: usize, retention: Duration) -> Cluster {
    let mut network = network(sources);
    network.limits.log_low_watermark = 4 << 20;
    Cluster::running(network, 1, servers, Settings { retention, ..Settings::default() }, |_| None)
}

/// The same, with one source and a short retention.
fn small_disks() -> Cluster {
    with_low_watermark(3, 1, 5 * SECOND)
}

fn resize(cluster: &mut Cluster, bytes: u64) {
    cluster.servers.iter().for_each(|&server| cluster.world.disk(server).resize(bytes));
    cluster.world.run_for(2 * SECOND);
}

/// Writes a page at a time as fast as it can, until not even a pause makes room for more.
fn fill(cluster: &mut Cluster, source: SourceId, sign: Sign) {
    let mut has_paused = false;
    for number in 0.. {
        let mut transaction = cluster.transaction();
        let rows = if sign == Sign::Insert { &mut transaction.inserts } else { &mut transaction.deletes };
        rows.push((1, padding(number, PAGE_BYTES)));
        match cluster.ask(Request::Write { source, batch: transaction.into() }) {
            Reply::Written(..) => has_paused = false,
            Reply::Overloaded(Overload::Disk) if has_paused => return,
            Reply::Overloaded(Overload::Disk) => {
                cluster.world.run_for(3 * SECOND);
                has_paused = true;
            }
            other => panic!("{other:?}"),
        }
    }
}

fn grace() -> Duration {
    Limits::default().log_saving_grace
}

fn is_saved(cluster: &mut Cluster, answer: &AnswerId) -> bool {
    matches!(cluster.ask(Request::Fetch { answer: answer.clone(), offset: 0 }), Reply::Fetched(..))
}

fn leave_free(cluster: &mut Cluster, bytes: u64) {
    cluster.servers.iter().for_each(|&server| cluster.world.disk(server).limit_free_bytes(Some(bytes)));
    cluster.world.run_for(2 * SECOND);
}

#[test]
fn a_tenant_that_saves_and_deletes_in_turn_has_no_write_refused_on_a_small_disk() {
    let mut cluster = small_disks();
    let answers = awaited(&mut cluster, &[TENANT; 40]);
    resize(&mut cluster, 32 << 20);
    save_and_delete_in_turn(&mut cluster, &answers, &[4]);
}

/// Saves each answer at the first of these numbers of pages that fits, deletes its query, and writes.
fn save_and_delete_in_turn(cluster: &mut Cluster, answers: &[AnswerId], sizes: &[usize]) {
    let mut saved = 0;
    for (name, answer) in answers.iter().enumerate() {
        saved += usize::from(sizes.iter().any(|&pages| save_pages(cluster, answer, pages) == Reply::Done));
        cluster.ask(delete(&name.to_string()));
        cluster.world.run_for(SECOND);
        cluster.write(SOURCE);
    }
    assert!(saved >= 8, "only {saved} answers were saved");
    assert_eq!(cluster.world.fatal_errors(), []);
}

#[test]
fn a_disk_that_fills_in_the_middle_of_an_answer_costs_time_and_no_server() {
    let mut cluster = small_disks();
    let answer = &awaited(&mut cluster, &[TENANT])[0];
    assert_eq!(cluster.ask(begin(answer, 32 * PAGE_BYTES)), Reply::Saving(0));
    leave_free(&mut cluster, 12 << 20);
    for _ in 0..100 {
        assert_eq!(save_pages(&mut cluster, answer, 32), Reply::Overloaded(Overload::Disk));
        assert_eq!(cluster.world.fatal_errors(), []);
        assert!(cluster.status().floor <= answer.cut);
        cluster.world.run_for(SECOND / 5);
    }
    leave_free(&mut cluster, 1 << 30);
    assert_eq!(save_pages(&mut cluster, answer, 32), Reply::Done);
    assert!(is_saved(&mut cluster, answer));
    cluster.world.run_for(30 * SECOND);
    cluster.write(SOURCE);
    assert_eq!(cluster.world.fatal_errors(), []);
}

#[test]
fn a_nearly_full_disk_takes_a_small_answer_and_has_a_large_one_wait() {
    let mut cluster = small_disks();
    let answers = awaited(&mut cluster, &[TENANT, "other"]);
    leave_free(&mut cluster, 5 << 20);
    assert_eq!(save_pages(&mut cluster, &answers[0], 1), Reply::Overloaded(Overload::Disk));
    assert_eq!(cluster.ask(begin(&answers[1], 3)), Reply::Saving(0));
    assert_eq!(cluster.ask(save(&answers[1], 0, b"abc")), Reply::Done);
}

#[test]
fn disks_that_a_source_has_filled_take_writes_again_though_an_answer_never_fits() {
    let mut cluster = small_disks();
    let answer = &awaited(&mut cluster, &[TENANT])[0];
    resize(&mut cluster, 64 << 20);
    fill(&mut cluster, SOURCE, Sign::Delete);
    let began = cluster.world.now();
    while save_pages(&mut cluster, answer, 12) != Reply::Gone {
        assert!(cluster.status().floor <= answer.cut && cluster.world.now() - began < grace() + SECOND);
        cluster.world.run_for(SECOND / 5);
    }
    assert!(cluster.world.now() - began >= grace());
    cluster.world.run_for(30 * SECOND);
    cluster.write(SOURCE);
    assert_eq!(cluster.world.fatal_errors(), []);
}

#[test]
fn answers_that_find_no_room_share_one_grace_period_and_those_of_the_next_seal_have_another() {
    let mut cluster = small_disks();
    let answers = awaited(&mut cluster, &[TENANT, "other"]);
    let reply = cluster.ask(begin(&answers[1], 32 * PAGE_BYTES));
    assert_eq!((reply, cluster.ask(save(&answers[1], 0, b"abc"))), (Reply::Saving(0), Reply::Saving(3)));
    leave_free(&mut cluster, 12 << 20);
    assert_eq!(save_pages(&mut cluster, &answers[0], 32), Reply::Overloaded(Overload::Disk));
    cluster.world.run_for(grace());
    cluster.write(SOURCE);
    assert_eq!(save_pages(&mut cluster, &answers[0], 32), Reply::Gone);
    assert_eq!(cluster.ask(save(&answers[1], 3, b"def")), Reply::Gone);
    cluster.until(|client| client.cut_follower.floor() > answers[0].cut);

    let later = &awaited(&mut cluster, &["third"])[0];
    assert_eq!(save_pages(&mut cluster, later, 32), Reply::Overloaded(Overload::Disk));
}

#[test]
fn new_rows_are_refused_while_their_snapshots_will_still_fit() {
    let mut cluster = with_low_watermark(6, 4, 60 * SECOND);
    resize(&mut cluster, 32 << 20);
    fill(&mut cluster, SourceId(3), Sign::Insert);
    let filled = cluster.status().cut;
    cluster.world.run_for(90 * SECOND);
    assert_eq!(cluster.world.fatal_errors(), []);
    assert!(cluster.status().floor > filled);
}

#[test]
fn an_answer_that_is_dropped_leaves_the_disk_though_little_else_is_logged() {
    let mut cluster = small_disks();
    let answer = &awaited(&mut cluster, &[TENANT])[0];
    assert_eq!(save_pages(&mut cluster, answer, 16), Reply::Done);
    cluster.world.run_for(20 * SECOND);
    // With the answer in the snapshot, that leaves no room for the next.
    leave_free(&mut cluster, 8 << 20);
    assert_eq!(cluster.ask(register("new", "")), Reply::Overloaded(Overload::Disk));
    cluster.ask(delete("0"));
    cluster.world.run_for(30 * SECOND);
    cluster.write(SOURCE);
}

#[test]
fn new_queries_do_not_use_up_the_reserve_of_a_full_disk() {
    let mut cluster = with_low_watermark(3, 1, 600 * SECOND);
    create(&mut cluster, "old");
    leave_free(&mut cluster, 3 << 20);
    let text = "x".repeat(64 << 10);
    let request_ids = Vec::from_iter((0..100).map(|name| cluster.send(register(&name.to_string(), &text))));
    let replies = Vec::from_iter(request_ids.into_iter().map(|request_id| cluster.reply(request_id)));
    assert_eq!(cluster.world.fatal_errors(), []);
    assert!(replies.iter().all(|reply| *reply == Reply::Overloaded(Overload::Disk)));
    assert_eq!(cluster.ask(delete("old")), Reply::Done);
}

#[test]
fn acknowledgements_and_vain_deletions_are_refused_on_a_full_disk_until_there_is_room() {
    let mut cluster = with_low_watermark(3, 1, 600 * SECOND);
    let (_, cut) = create(&mut cluster, "old");
    create(&mut cluster, "unwanted");
    leave_free(&mut cluster, 3 << 20);
    let long = "x".repeat(32 << 10);
    for tenant in (0..100).map(|tenant| tenant.to_string()) {
        assert_eq!(acknowledge_as(&mut cluster, &tenant, &[&long], cut), Reply::Overloaded(Overload::Disk));
        let vain = Request::Change(Command::Delete { tenant, name: long.clone() });
        assert_eq!(cluster.ask(vain), Reply::Overloaded(Overload::Disk));
        cluster.world.run_for(SECOND / 4);
        assert_eq!(cluster.world.fatal_errors(), []);
    }
    assert_eq!(cluster.ask(delete("unwanted")), Reply::Done);
    leave_free(&mut cluster, 1 << 30);
    assert_eq!(acknowledge(&mut cluster, &["old"], cut), Reply::Done);
}

#[test]
fn a_tenant_that_saves_and_deletes_in_turn_has_no_write_refused_on_a_disk_that_is_mostly_full() {
    let mut cluster = small_disks();
    let answers = awaited(&mut cluster, &[TENANT; 40]);
    leave_free(&mut cluster, 32 << 20);
    save_and_delete_in_turn(&mut cluster, &answers, &[8, 4, 2, 1]);
}

#[test]
fn the_pieces_of_an_answer_stop_short_of_the_end_of_a_disk() {
    let mut cluster = small_disks();
    let answer = &awaited(&mut cluster, &[TENANT])[0];
    let mut reply = cluster.ask(begin(answer, 32 * PAGE_BYTES));
    leave_free(&mut cluster, 12 << 20);
    cluster.ask(begin(answer, 32 * PAGE_BYTES));
    while let Reply::Saving(offset) = reply {
        reply = cluster.ask(save(answer, offset as usize, &noise(offset, PAGE_BYTES)));
    }
    assert_eq!(reply, Reply::Overloaded(Overload::Disk));
    assert_eq!(cluster.world.fatal_errors(), []);
}

fn write(cluster: &mut Cluster, source: SourceId, transaction: Transaction) -> Reply {
    cluster.ask(Request::Write { source, batch: transaction.into() })
}

/// Inserts pages that compress well, a few in each second, until the floor has passed them and no more fit. Then clears them.
/// Each step is followed by `after_step`.
fn fill_and_clear(cluster: &mut Cluster, source: SourceId, after_step: impl Fn(&mut Cluster)) {
    let (mut refusals, mut pages) = (0, 0);
    while refusals < 60 {
        let (mut transaction, mut rows) = (cluster.transaction(), ChangesBuilder::default());
        rows.push_values(Sign::Insert, [Value::Number(pages), Value::Symbol(&[b'x'; PAGE_BYTES])]);
        transaction.inserts.push((1, rows.finish()));
        let is_written = matches!(write(cluster, source, transaction), Reply::Written(..));
        (refusals, pages) = if is_written { (0, pages + 1) } else { (refusals + 1, pages) };
        cluster.world.run_for(SECOND / 4);
        after_step(cluster);
        assert_eq!(cluster.world.fatal_errors(), []);
    }
    assert!(pages >= 8, "only {pages} pages were taken");
    let clear = Transaction { clears: vec![1.into()], ..cluster.transaction() };
    assert!(matches!(write(cluster, source, clear), Reply::Written(..)));
    for _ in 0..120 {
        cluster.world.run_for(SECOND / 4);
        after_step(cluster);
    }
    assert_eq!(cluster.world.fatal_errors(), []);
    assert!(cluster.servers.iter().all(|&server| cluster.world.disk(server).used_bytes() < 1 << 20));
}

#[test]
fn rows_that_compress_well_are_taken_only_while_they_can_be_compacted_and_cleared() {
    let mut cluster = small_disks();
    resize(&mut cluster, 32 << 20);
    fill_and_clear(&mut cluster, SOURCE, |_| {});
}

#[test]
fn servers_on_one_volume_leave_room_for_one_another() {
    let mut cluster = with_low_watermark(6, 4, 5 * SECOND);
    for server in cluster.servers.clone() {
        cluster.world.disk(server).put_on_volume(1);
        cluster.world.restart(server);
    }
    cluster.settle();
    let share = |cluster: &mut Cluster| {
        let disks = Vec::from_iter(cluster.servers.iter().map(|&server| cluster.world.disk(server)));
        let used = disks.iter().map(|disk| disk.used_bytes()).sum();
        let free = u64::checked_sub(64 << 20, used).expect("the volume has overflowed");
        disks.iter().for_each(|disk| disk.limit_free_bytes(Some(free)));
    };
    share(&mut cluster);
    fill_and_clear(&mut cluster, SourceId(3), share);
}

#[test]
fn a_compaction_without_room_is_put_off_until_there_is() {
    let (mut cluster, mut rng) = (small_disks(), fastrand::Rng::with_seed(0));
    for tenant in (0..32).map(|number| format!("tenant-{number}")) {
        let text = String::from_iter((0..PAGE_BYTES).map(|_| rng.alphanumeric()));
        let registration = Registration { tenant, name: "large".into(), text, views: vec![] };
        assert!(matches!(cluster.ask(Request::Change(Command::Register(registration))), Reply::Created(_)));
    }
    let is_compacted = |cluster: &Cluster| {
        let mut files = cluster.world.disk(cluster.servers[0]).image().into_iter();
        files.any(|(name, bytes)| name.starts_with("registry") && name.ends_with(".state") && bytes.len() > 5 << 20)
    };
    cluster.world.run_for(2 * SECOND);
    leave_free(&mut cluster, 5 << 20);
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.world.fatal_errors(), []);
    assert!(!is_compacted(&cluster));
    leave_free(&mut cluster, 1 << 30);
    cluster.world.run_for(30 * SECOND);
    assert!(is_compacted(&cluster));
    cluster.settle();
}

#[test]
fn a_source_is_compacted_without_room_for_a_copy_of_its_rows() {
    let mut cluster = small_disks();
    for _ in 0..32 {
        let request_id = cluster.send_write(SOURCE, PAGE_BYTES);
        cluster.reply(request_id);
    }
    cluster.world.run_for(2 * SECOND);
    leave_free(&mut cluster, 5 << 20);
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.world.fatal_errors(), []);
    assert_eq!(cluster.ask(read_after(0, 1)), Reply::Gone);
    cluster.settle();
}

fn loaders_part(cluster: &mut Cluster, seq: u64, continued: bool) -> Reply {
    let mut part = Transaction { idempotency_key: idempotency_key("loader", seq), continued, ..cluster.transaction() };
    part.inserts.push((1, padding(-(seq as i64), PAGE_BYTES)));
    write(cluster, SOURCE, part)
}

#[test]
fn what_others_write_to_a_held_source_leaves_room_for_its_holder_and_for_other_sources() {
    let mut cluster = with_low_watermark(3, 2, 5 * SECOND);
    resize(&mut cluster, 64 << 20);
    loaders_part(&mut cluster, 1, true);
    fill(&mut cluster, SOURCE, Sign::Delete);
    let request_id = cluster.send_write(SourceId(1), 4 * PAGE_BYTES);
    assert!(matches!(cluster.reply(request_id), Reply::Written(..)));
    assert!((2..6).all(|seq| matches!(loaders_part(&mut cluster, seq, seq < 5), Reply::Written(..))));
    cluster.world.run_for(30 * SECOND);
    cluster.write(SOURCE);
    assert_eq!(cluster.world.fatal_errors(), []);
}

#[test]
fn the_write_that_releases_a_source_is_taken_below_the_low_watermark() {
    let mut cluster = small_disks();
    loaders_part(&mut cluster, 1, true);
    resize(&mut cluster, 64 << 20);
    fill(&mut cluster, SOURCE, Sign::Delete);
    leave_free(&mut cluster, 8 << 20);
    assert_eq!(loaders_part(&mut cluster, 2, true), Reply::Overloaded(Overload::Disk));
    assert!(matches!(loaders_part(&mut cluster, 2, false), Reply::Written(..)));
    cluster.world.run_for(30 * SECOND);
    cluster.write(SOURCE);
    assert_eq!(cluster.world.fatal_errors(), []);
}

#[test]
fn a_tenant_that_registers_and_deletes_in_turn_leaves_room_for_the_sources_and_for_other_tenants() {
    let mut cluster = with_low_watermark(3, 1, 100 * SECOND);
    resize(&mut cluster, 64 << 20);
    let text = "x".repeat(PAGE_BYTES);
    for _ in 0..100 {
        if let Reply::Created(_) = cluster.ask(register("large", &text)) {
            cluster.ask(delete("large"));
        }
        cluster.world.run_for(SECOND / 2);
    }
    let request_id = cluster.send_write(SOURCE, 4 * PAGE_BYTES);
    assert!(matches!(cluster.reply(request_id), Reply::Written(..)));
    let registration = Registration { tenant: "other".into(), name: "large".into(), text: text.clone(), views: vec![] };
    assert!(matches!(cluster.ask(Request::Change(Command::Register(registration))), Reply::Created(_)));
    cluster.world.run_for(200 * SECOND);
    assert!(matches!(cluster.ask(register("large", &text)), Reply::Created(_)));
}
