//! Ingest programs: they write batches to a source, send again what went unanswered, and read the log back.

use std::{collections::BTreeMap, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_datalog::reference::owned;
use cutwater_gateway::{Reply, Request};
use cutwater_plan::Constant;
use cutwater_protocol::{
    Position,
    log::{
        IdempotencyKey, LatestWrite, RowsRequest, Scope, Transaction,
        batch::{BatchBuilder, Header, Note},
        pages::PageToken,
    },
};
use cutwater_rows::{Changes, ChangesBuilder, Row, Sign, Value};
use cutwater_topology::SourceId;
use fastrand::Rng;

use crate::{
    causes::ALONE_SOURCE,
    cluster::Cluster,
    columns::with_defaults,
    failures::symbol,
    history::{Edit, LogRead, RowsRead, Write},
    random_network::{KEY, KEYED, RELATIONS},
    scenario::{TENANTS, any_window, random_duration},
    transport::{attempt, code, retry},
};

/// The longest pause between two writes.
const PAUSE: Duration = Duration::from_secs(3);
/// The most transactions in a batch.
const BATCH_TRANSACTIONS: u64 = 5;
/// The most `continued` writes of one transaction.
const PARTS: usize = 4;

/// Which part of a transaction a write is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Whole,
    Continued,
    Last,
}

pub(crate) struct Writer<'a> {
    pub(crate) cluster: &'a Cluster,
    pub(crate) rng: Rng,
    pub(crate) source: SourceId,
    /// Without a name as a producer it cannot send a write again, and stops at the first whose outcome is unknown.
    pub(crate) producer: Option<String>,
    /// What a row's second and third columns may hold.
    pub(crate) symbols: &'a [Constant],
}

impl Writer<'_> {
    pub(crate) async fn run(mut self) {
        let mut seq = 1;
        loop {
            self.cluster.sleep(random_duration(&mut self.rng, PAUSE)).await;
            let count = if self.rng.bool() { 1 } else { self.rng.u64(2..=BATCH_TRANSACTIONS) };
            if self.cluster.closing.get() {
                return;
            }
            if self.cluster.spec.has_feeds && self.producer.is_some() && self.rng.u8(..3) == 0 {
                for _ in 0..self.rng.usize(1..=PARTS) {
                    self.write_part(seq, count, Part::Continued).await;
                    self.cluster.sleep(random_duration(&mut self.rng, PAUSE)).await;
                    seq += count;
                }
                self.write_part(seq, count, Part::Last).await;
            } else if self.write(seq, count).await.is_none() {
                return;
            }
            seq += count;
            if self.rng.u8(..10) == 0 {
                self.read_back().await;
            } else if self.cluster.spec.has_feeds && self.rng.u8(..5) == 0 {
                self.read_rows().await;
            }
        }
    }

    /// Writes a batch of so many transactions, and gives the position of the last.
    pub(crate) async fn write(&mut self, seq: u64, count: u64) -> Option<Position> {
        self.write_part(seq, count, Part::Whole).await
    }

    /// Writes this one transaction.
    pub(crate) async fn write_edit(&mut self, seq: u64, edit: Edit) {
        self.send(seq, vec![edit], Part::Whole).await;
    }

    async fn write_part(&mut self, seq: u64, count: u64, part: Part) -> Option<Position> {
        let edits = (0..count).map(|_| self.edit()).collect();
        self.send(seq, edits, part).await
    }

    async fn send(&mut self, seq: u64, edits: Vec<Edit>, part: Part) -> Option<Position> {
        let (cluster, source, continued) = (self.cluster, self.source, part == Part::Continued);
        let (count, ids) = (edits.len() as u64, self.relation_ids().await);
        let other = SourceId(self.rng.usize(..cluster.spec.sources));
        // Any position may be followed, so one within a batch too.
        let followed = Position(cluster.history().position(other).0.saturating_sub(self.rng.u64(..3)));
        let header = Header {
            idempotency_key: self.producer.clone().map(|producer| IdempotencyKey { producer, seq }),
            // A producer that holds its source would wait for ever if it followed what it holds back.
            follows: Vec::from_iter((self.rng.u8(..6) == 0 && part == Part::Whole).then_some((other, followed))),
            checkpoint: (self.producer.is_some() && self.rng.bool()).then(|| format!("before {}", seq + count)),
            continued,
        };
        let (mut batch, index) = (BatchBuilder::default(), cluster.history().writes.len());
        batch.is_owned = true;
        if cluster.spec.has_feeds {
            batch.declare_key(ids[KEYED], &KEY);
        }
        for (number, edit) in (0..).zip(edits) {
            let transaction = Transaction {
                idempotency_key: self.producer.clone().map(|producer| IdempotencyKey { producer, seq: seq + number }),
                follows: header.follows.clone(),
                checkpoint: header.checkpoint.clone().filter(|_| number + 1 == count),
                continued,
                clears: edit.clears.iter().map(|clear| scope(clear, ids)).collect(),
                note: self.note(continued),
                deletes: encode(Sign::Delete, &edit.deletes, ids),
                inserts: encode(Sign::Insert, &edit.inserts, ids),
            };
            transaction.clears.iter().for_each(|scope| batch.clear(scope.clone()));
            batch.note = transaction.note.clone();
            batch.push_transaction(&transaction.deletes, &transaction.inserts);
            let (first_sent, acknowledged) = (cluster.now(), Vec::new());
            cluster.history().writes.push(Write { source, batch: index, edit, transaction, first_sent, acknowledged });
        }
        let batch = batch.finish(header.clone());
        let batch = if cluster.spec.has_causes && source == ALONE_SOURCE { batch.with_changes_alone() } else { batch };
        let request = Request::Write { source, batch };
        let acknowledge = |reply| {
            let Reply::Written(last, mark) = reply else { panic!("write {index} is answered with {reply:?}") };
            let now = cluster.now();
            for (write, position) in cluster.history().writes[index..].iter_mut().zip(last.0 + 1 - count..=last.0) {
                write.acknowledged.push((Position(position), now));
            }
            (last, mark)
        };
        if self.producer.is_none() {
            return attempt(cluster, &mut self.rng, request).await.map(|reply| acknowledge(reply).0);
        }
        let (position, mark) = acknowledge(retry(cluster, &mut self.rng, request.clone()).await.0);
        match self.rng.u8(..16) {
            0 | 1 => {
                let again = attempt(cluster, &mut self.rng, request).await.map(acknowledge);
                assert!(again.is_none_or(|(_, same)| same == mark), "a retry is answered with another mark");
            }
            2 | 3 => {
                let used = self.rng.u64(seq - 1..seq + count);
                self.reuse_seq(used).await;
            }
            4 => {
                self.confirm(LatestWrite {
                    earlier: Vec::new(),
                    seq: seq + count - 1,
                    position,
                    mark,
                    checkpoint: header.checkpoint,
                    continued,
                })
                .await
            }
            _ => {}
        }
        Some(position)
    }

    fn note(&mut self, continued: bool) -> Note {
        let (rng, has_causes) = (&mut self.rng, self.cluster.spec.has_causes);
        let meta = (has_causes && rng.bool()).then(|| format!(r#"{{"ticket":{}}}"#, rng.u8(..3)));
        Note { alone: has_causes && !continued && rng.u8(..3) == 0, meta }
    }

    /// What the cluster has numbered its source's [`RELATIONS`], once a revision has added that.
    async fn relation_ids(&self) -> [usize; 2] {
        let known = || {
            let catalog = self.cluster.catalogs().swap_remove(self.source.0);
            let relations = &catalog.network().sources.get(self.source.0)?.relations;
            let [e, f] = RELATIONS.map(|name| relations.iter().position(|relation| relation.name == name));
            Some([e?, f?])
        };
        self.cluster.wait(Duration::MAX, known).await.expect("no deadline")
    }

    /// Asks where it left off.
    async fn confirm(&mut self, latest: LatestWrite) {
        let request = Request::LatestWrite {
            source: self.source,
            tenant: None,
            producer: self.producer.clone().expect("a name"),
        };
        if let Some(reply) = attempt(self.cluster, &mut self.rng, request).await {
            assert_eq!(reply, Reply::LatestWrite(Some(latest)), "promise 1: a producer's latest write is another");
        }
    }

    /// Sends other changes under a `seq` that has been used.
    async fn reuse_seq(&mut self, seq: u64) {
        let transaction = Transaction {
            idempotency_key: self.producer.clone().map(|producer| IdempotencyKey { producer, seq }),
            inserts: encode(
                Sign::Insert,
                &[(0, vec![Constant::Symbol("misuse".into()); 3])],
                self.relation_ids().await,
            ),
            ..Transaction::default()
        };
        let request = Request::Write { source: self.source, batch: transaction.into() };
        if let Some(reply) = attempt(self.cluster, &mut self.rng, request).await {
            assert_eq!(code(&reply), Some(ErrorCode::SeqConflict), "a used seq is answered with {reply:?}");
        }
    }

    async fn read_back(&mut self) {
        let (source, end) = (self.source, self.cluster.history().position(self.source));
        let after = Position(end.0.saturating_sub(self.rng.u64(1..12)));
        let (mut from, mut read) = (PageToken::after(after), Vec::new());
        for _ in 0..self.rng.usize(1..5) {
            let request = Request::Read { source, from, limit: 20, bytes: any_window(&mut self.rng) };
            match attempt(self.cluster, &mut self.rng, request).await {
                Some(Reply::Page(page)) => {
                    let is_short = page.bytes.is_empty() && from.position() < end;
                    assert!(!is_short, "{source:?} ends at {from:?}, though {end:?} was acknowledged");
                    let cuts = page.cuts.0.into_iter().map(|inclusion| (source, inclusion));
                    self.cluster.history().inclusions.extend(cuts);
                    read.extend(page.bytes);
                    from = page.next;
                }
                Some(reply) => assert_eq!(code(&reply), Some(ErrorCode::LogGone), "a read is answered with {reply:?}"),
                None => break,
            }
        }
        self.cluster.history().log_reads.push(LogRead { source, after, through: from.position(), bytes: read });
    }

    async fn read_rows(&mut self) {
        let (source, ids) = (self.source, self.relation_ids().await);
        let (wanted, acknowledged) =
            (any_scope(&mut self.rng, self.symbols, 0), self.cluster.history().position(source));
        let (mut token, mut rows) = (None, Vec::new());
        loop {
            let request = RowsRequest { scope: scope(&wanted, ids), token, bytes: self.rng.usize(1..200) };
            let page = match attempt(self.cluster, &mut self.rng, Request::Rows(source, request)).await {
                Some(Reply::Rows(page)) => page,
                Some(reply) => {
                    let is_lost = token.is_some() && code(&reply) == Some(ErrorCode::LogGone);
                    return assert!(is_lost, "a read of rows is answered with {reply:?}");
                }
                None => return,
            };
            assert!(page.position >= acknowledged, "promise 1: rows of {source:?} lack an acknowledged write");
            rows.extend(page.rows.iter().map(|(_, row)| with_defaults(&owned(row))));
            token = page.next;
            if token.is_none() {
                let read = RowsRead { source, scope: wanted, position: page.position, rows };
                return self.cluster.history().rows_reads.push(read);
            }
        }
    }

    /// Any rows, whether they are there or not; now and then many, or none.
    fn edit(&mut self) -> Edit {
        let (rng, mut edit) = (&mut self.rng, Edit::default());
        let most = if rng.u8(..10) == 0 { 30 } else { 6 };
        for _ in 0..rng.usize(..most) {
            let tenant = Constant::Symbol(TENANTS[rng.usize(..TENANTS.len())].into());
            let [a, b] = [(); 2].map(|()| self.symbols[rng.usize(..self.symbols.len())].clone());
            let rows = if rng.u8(..5) < 2 { &mut edit.inserts } else { &mut edit.deletes };
            rows.push((rng.usize(..RELATIONS.len()), vec![tenant, a, b]));
        }
        if self.cluster.is_mended.get() {
            let reckless = self.cluster.spec.reckless();
            edit.inserts.retain(|(_, row)| reckless.iter().all(|tenant| row[0] != symbol(tenant)));
        }
        if self.cluster.spec.has_feeds {
            edit.clears = (0..RELATIONS.len()).filter(|_| rng.u8(..12) == 0).map(|it| (it, Vec::new())).collect();
            while rng.u8(..5) == 0 {
                edit.clears.push(any_scope(rng, self.symbols, 1));
            }
            let by_key = edit.deletes.iter_mut().filter(|(relation, _)| *relation == KEYED && rng.u8(..3) == 0);
            by_key.for_each(|(_, row)| row.truncate(KEY.len()));
        }
        self.cluster.history().revisions.present().widen_edit(&mut edit, rng);
        edit
    }
}

/// A relation, and values for at least so many of its leading columns.
fn any_scope(rng: &mut Rng, symbols: &[Constant], least: usize) -> (usize, Vec<Constant>) {
    let mut leading = vec![symbol(TENANTS[rng.usize(..TENANTS.len())])];
    leading.extend([(); 2].map(|()| symbols[rng.usize(..symbols.len())].clone()));
    leading.truncate(rng.usize(least..=3).min(rng.usize(1..=3)));
    (rng.usize(..RELATIONS.len()), leading)
}

fn scope((relation, leading): &(usize, Vec<Constant>), ids: [usize; 2]) -> Scope {
    Scope { relation: ids[*relation], prefix: Row::encode(leading.iter().map(Constant::value)).into() }
}

pub(crate) fn encode(sign: Sign, rows: &[(usize, Vec<Constant>)], ids: [usize; 2]) -> Vec<(usize, Changes)> {
    let mut changes = RELATIONS.map(|_| ChangesBuilder::default());
    for (relation, row) in rows {
        let null = (row.len() == KEY.len()).then_some(Value::NULL);
        changes[*relation].push_values(sign, row.iter().map(Constant::value).chain(null));
    }
    let lists = BTreeMap::from_iter(ids.into_iter().zip(changes.iter_mut().map(ChangesBuilder::finish)));
    lists.into_iter().filter(|(_, changes)| !changes.is_empty()).collect()
}
