//! Ingest programs: they write to a source, send again what went unanswered, and read the log back.

use std::time::Duration;

use cutwater_datalog::plan::Constant;
use cutwater_gateway::{Code, Reply, Request};
use cutwater_log::{
    pages::Bookmark,
    protocol::{Stamp, Transaction},
};
use cutwater_network::SourceId;
use cutwater_rows::{Changes, ChangesBuilder, Sign};
use cutwater_stream::Position;
use fastrand::Rng;

use crate::{
    blueprint::RELATIONS,
    cluster::Cluster,
    desk::{attempt, code, insist},
    history::{Edit, Reading, Write},
    scenario::{TENANTS, any_window, span},
};

/// The longest pause between two writes.
const PAUSE: Duration = Duration::from_secs(3);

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
        for seq in 1.. {
            self.cluster.sleep(span(&mut self.rng, PAUSE)).await;
            if self.cluster.closing.get() || self.write(seq).await.is_none() {
                return;
            }
            if self.rng.u8(..10) == 0 {
                self.read_back().await;
            }
        }
    }

    /// Makes one write, and gives its position.
    pub(crate) async fn write(&mut self, seq: u64) -> Option<Position> {
        let (cluster, source, edit) = (self.cluster, self.source, self.edit());
        let other = SourceId(self.rng.usize(..cluster.blueprint.sources));
        let transaction = Transaction {
            stamp: self.producer.clone().map(|producer| Stamp { producer, seq }),
            follows: Vec::from_iter((self.rng.u8(..6) == 0).then(|| (other, cluster.history().position(other)))),
            deletes: encode(Sign::Delete, &edit.deletes),
            inserts: encode(Sign::Insert, &edit.inserts),
        };
        let (request, index) =
            (Request::Write { source, transaction: transaction.clone() }, cluster.history().writes.len());
        let first_sent = cluster.now();
        cluster.history().writes.push(Write { source, edit, transaction, first_sent, acknowledged: Vec::new() });
        let acknowledge = |reply| {
            let Reply::Written(position) = reply else { panic!("write {index} is answered with {reply:?}") };
            cluster.history().writes[index].acknowledged.push((position, cluster.now()));
            position
        };
        if self.producer.is_none() {
            return attempt(cluster, &mut self.rng, request).await.map(acknowledge);
        }
        let position = acknowledge(insist(cluster, &mut self.rng, request.clone()).await.0);
        match self.rng.u8(..16) {
            0 | 1 => _ = attempt(cluster, &mut self.rng, request).await.map(acknowledge),
            kind @ (2 | 3) => self.misuse(seq - u64::from(kind == 3)).await,
            _ => {}
        }
        Some(position)
    }

    /// Sends other changes under a `seq` that has been used.
    async fn misuse(&mut self, seq: u64) {
        let transaction = Transaction {
            stamp: self.producer.clone().map(|producer| Stamp { producer, seq }),
            inserts: encode(Sign::Insert, &[(0, vec![Constant::Symbol("misuse".into()); 3])]),
            ..Transaction::default()
        };
        let request = Request::Write { source: self.source, transaction };
        if let Some(reply) = attempt(self.cluster, &mut self.rng, request).await {
            assert_eq!(code(&reply), Some(Code::SeqConflict), "a used seq is answered with {reply:?}");
        }
    }

    async fn read_back(&mut self) {
        let (source, end) = (self.source, self.cluster.history().position(self.source));
        let after = Position(end.0.saturating_sub(self.rng.u64(1..12)));
        let (mut from, mut read) = (Bookmark::after(after), Vec::new());
        for _ in 0..self.rng.usize(1..5) {
            let request = Request::Read { source, from, limit: 20, bytes: any_window(&mut self.rng) };
            match attempt(self.cluster, &mut self.rng, request).await {
                Some(Reply::Page(page)) => {
                    let is_short = page.bytes.is_empty() && from.position() < end;
                    assert!(!is_short, "{source:?} ends at {from:?}, though {end:?} was acknowledged");
                    read.extend(page.bytes);
                    from = page.next;
                }
                Some(reply) => assert_eq!(code(&reply), Some(Code::LogGone), "a read is answered with {reply:?}"),
                None => break,
            }
        }
        self.cluster.history().readings.push(Reading { source, after, through: from.position(), bytes: read });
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
        edit
    }
}

fn encode(sign: Sign, rows: &[(usize, Vec<Constant>)]) -> Vec<(usize, Changes)> {
    let mut changes = RELATIONS.map(|_| ChangesBuilder::default());
    rows.iter().for_each(|(relation, row)| changes[*relation].push_values(sign, row.iter().map(Constant::value)));
    changes.iter_mut().map(ChangesBuilder::finish).enumerate().filter(|(_, changes)| !changes.is_empty()).collect()
}
