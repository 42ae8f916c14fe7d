//! Writing several transactions as one batch, and asking where a producer left off.

use cutwater_protocol::{
    Position,
    log::{
        LatestWrite, Reply, Request, Transaction,
        batch::{Batch, BatchBuilder, Header},
        pages::PageToken,
    },
};
use cutwater_topology::SourceId;

use crate::cluster::{Cluster, LOG, SECOND, SOURCE, idempotency_key, padding, read_after, transactions};

fn header(seq: u64) -> Header {
    Header { idempotency_key: idempotency_key("p", seq), ..Header::default() }
}

fn batch_of(header: Header, transactions: &[Transaction]) -> Batch {
    let mut batch = BatchBuilder::default();
    batch.is_owned = true;
    transactions.iter().for_each(|each| batch.push_transaction(&each.deletes, &each.inserts));
    batch.finish(header)
}

/// So many new transactions, each with a row of this size besides its mark.
fn some(cluster: &mut Cluster, count: usize, bytes: usize) -> Vec<Transaction> {
    let transaction = |_| Transaction { deletes: vec![(1, padding(0, bytes))], ..cluster.transaction() };
    (0..count).map(transaction).collect()
}

fn write(cluster: &mut Cluster, batch: &Batch) -> Reply {
    cluster.ask(Request::Write { source: SOURCE, batch: batch.clone() })
}

fn restart_from_snapshots(cluster: &mut Cluster) {
    cluster.world.run_for(10 * SECOND);
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    assert_eq!(cluster.ask(read_after(0, 1)), Reply::Gone);
}

#[test]
fn only_the_very_same_batch_is_a_retry_and_any_other_use_of_its_seqs_conflicts() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    let [a, b, c, d] = [(); 4].map(|()| cluster.transaction());
    let batch = |seq, transactions: &[&Transaction]| {
        batch_of(header(seq), &Vec::from_iter(transactions.iter().copied().cloned()))
    };
    assert_eq!(write(&mut cluster, &batch(5, &[&a, &b, &c])), crate::written(3));
    restart_from_snapshots(&mut cluster);
    for other in [
        batch(4, &[&a, &b, &c]),
        batch(7, &[&a, &b, &c]),
        batch(5, &[&a, &b]),
        batch(6, &[&b, &c]),
        batch(7, &[&c]),
        batch(5, &[&c, &b, &a]),
        batch(5, &[&a, &b, &c, &d]),
        batch_of(Header { checkpoint: Some(String::new()), ..header(5) }, &[a.clone(), b.clone(), c.clone()]),
    ] {
        assert_eq!(write(&mut cluster, &other), Reply::Conflict);
    }
    assert_eq!(write(&mut cluster, &batch(5, &[&a, &b, &c])), crate::written(3));
    assert_eq!(write(&mut cluster, &batch(8, &[&d])), crate::written(4));
    cluster.settle();
}

#[test]
fn the_log_reads_back_from_and_to_any_position_within_batches_of_any_size() {
    let (mut cluster, mut sent) = (Cluster::small(), Vec::new());
    for (count, bytes) in [(3, 10), (1, 10), (2, 10), (7, 70_000), (1, 200_000), (1, 10), (4, 10)] {
        let header = Header { checkpoint: Some(format!("after {count}")), ..header(sent.len() as u64) };
        let batch = batch_of(header, &some(&mut cluster, count, bytes));
        (0..=count % 2).for_each(|_| drop(write(&mut cluster, &batch)));
        sent.extend(batch.transactions());
        if count == 2 {
            cluster.world.restart(cluster.leader_first(LOG)[0]);
        }
    }
    assert!(sent.iter().map(|each| each.idempotency_key.clone()).eq((0..19).map(|seq| idempotency_key("p", seq))));
    for (after, limit) in (0..=sent.len()).flat_map(|after| [1, 2, 100].map(|limit| (after, limit))) {
        let read = transactions(cluster.ask(read_after(after as u64, limit)));
        assert!(read.iter().eq(sent.iter().skip(after).take(limit)), "{limit} after {after}");
    }
}

#[test]
fn a_batch_whose_ends_alone_fill_several_slices_reads_back_in_pages() {
    let mut cluster = Cluster::small();
    let batch = batch_of(header(1), &some(&mut cluster, 70_000, 0));
    assert_eq!(write(&mut cluster, &batch), crate::written(70_000));
    let (mut from, mut read) = (PageToken::after(Position(30_000)), Vec::new());
    while from.position() < Position(70_000) {
        let request = Request::Read { source: SOURCE, from, limit: usize::MAX, bytes: 99_999 };
        let Reply::Page(page) = cluster.ask(request) else { panic!("no page") };
        read.extend(page.bytes);
        from = page.next;
    }
    let sent = batch.transactions().split_off(30_000);
    assert!(read.into_iter().eq(sent.iter().flat_map(|each| postcard::to_stdvec(each).unwrap())));
}

#[test]
fn a_write_may_follow_a_position_within_a_batch() {
    let mut cluster = Cluster::of(1, 3, 2, Default::default());
    let follower = Transaction { follows: vec![(SOURCE, Position(2))], ..cluster.transaction() };
    let waiting = cluster.send(Request::Write { source: SourceId(1), batch: follower.into() });
    cluster.world.run_for(3 * SECOND);
    assert!(!cluster.client().replies.contains_key(&waiting));
    let batch = batch_of(header(1), &some(&mut cluster, 3, 0));
    assert_eq!(write(&mut cluster, &batch), crate::written(3));
    assert_eq!(cluster.reply(waiting), crate::written(1));
    cluster.settle();
}

#[test]
fn a_consecutive_batch_is_applied_only_directly_after_its_producers_latest() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    let mut consecutive = |seq| {
        let (mut batch, Transaction { deletes, inserts, .. }) = (BatchBuilder::default(), cluster.transaction());
        batch.push_transaction(&deletes, &inserts);
        batch.require_consecutive();
        batch.finish(header(seq))
    };
    let [early, first, skipping, second] = [2, 1, 3, 2].map(&mut consecutive);
    assert_eq!(write(&mut cluster, &early), Reply::Conflict);
    assert_eq!(write(&mut cluster, &first), crate::written(1));
    assert_eq!(write(&mut cluster, &skipping), Reply::Conflict);
    assert_eq!(write(&mut cluster, &second.clone().without_precondition()), crate::written(2));
    assert_eq!(write(&mut cluster, &second), crate::written(2));
}

#[test]
fn a_checkpoint_is_kept_until_its_producers_next_write() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    let latest = |cluster: &mut Cluster| {
        cluster.ask(Request::LatestWrite { source: SOURCE, tenant: None, producer: "p".into() })
    };
    let left_off = |seq, position, checkpoint: Option<&str>| {
        let checkpoint = checkpoint.map(String::from);
        Reply::LatestWrite(Some(LatestWrite {
            earlier: Vec::new(),
            seq,
            position: Position(position),
            mark: cutwater_protocol::Mark::NONE,
            checkpoint,
            continued: false,
        }))
    };
    assert_eq!(latest(&mut cluster), Reply::LatestWrite(None));
    let batch = batch_of(Header { checkpoint: Some("0/16B3748".into()), ..header(5) }, &some(&mut cluster, 3, 0));
    write(&mut cluster, &batch);
    cluster.write(SOURCE);
    restart_from_snapshots(&mut cluster);
    let refused = batch_of(Header { checkpoint: Some("0/0".into()), ..header(1) }, &some(&mut cluster, 1, 0));
    assert_eq!(write(&mut cluster, &refused), Reply::Conflict);
    assert_eq!(latest(&mut cluster), left_off(7, 3, Some("0/16B3748")));

    let batch = batch_of(header(8), &some(&mut cluster, 1, 0));
    write(&mut cluster, &batch);
    assert_eq!(latest(&mut cluster), left_off(8, 5, None));
}
