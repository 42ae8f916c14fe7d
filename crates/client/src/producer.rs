//! An idempotent producer, like Kafka's: writes to a source in order, exactly once, and batches automatically.
//!
//! A producer's thread has one batch in flight, and the next is whatever has come up meanwhile. A batch whose outcome is
//! unknown is only ever sent again unchanged, with the same `seq`, so the cluster can tell that it is a retry.
//!
//! The first failure stops the producer, as a later transaction may depend on an earlier one. So the log always has a
//! prefix of what was sent: all that precedes a refused transaction, and nothing that follows it.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock},
    thread,
    thread::JoinHandle,
};

use bytes::Bytes;
use cutwater_api::{ErrorCode, Written};
use reqwest::{Method, header::CONTENT_TYPE};
use serde::Serialize;

use crate::{Client, Error, Positions, Transaction, parse};

/// A batch is no larger, unless it is one transaction.
const BATCH_BYTES: usize = 4 << 20;
/// By default, callers block while so much has yet to be acknowledged.
const BUFFER_BYTES: usize = 32 << 20;
/// What a waiting transaction counts for, beyond its JSON.
const TRANSACTION_BYTES: usize = 256;

/// Writes to one source. Threads may share it. Dropping it waits until every transaction has its outcome.
pub struct Producer {
    shared: Arc<Shared>,
    buffer_bytes: usize,
    sender: Option<JoinHandle<()>>,
}

/// What becomes of a transaction that was sent.
#[derive(Clone, Debug, Default)]
pub struct Receipt(Arc<OnceLock<Result<u64, Error>>>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_work: Condvar,
    has_room: Condvar,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Pending>,
    /// The weight of those, and of the batch in flight.
    bytes: usize,
    is_closed: bool,
    has_failed: bool,
}

struct Pending {
    header: Header,
    /// The members `clear`, `delete` and `insert`, as JSON.
    changes: Vec<u8>,
    receipt: Receipt,
}

/// What a request says of its batch as a whole.
#[derive(Clone, Serialize)]
struct Header {
    producer: Option<String>,
    seq: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    consecutive: bool,
    follows: Positions,
    checkpoint: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    continued: bool,
}

impl Producer {
    pub(crate) fn start(client: Client, source: String) -> Producer {
        let shared = Arc::<Shared>::default();
        let sender = Sender { shared: shared.clone(), client, source };
        Producer { shared, buffer_bytes: BUFFER_BYTES, sender: Some(thread::spawn(move || sender.run())) }
    }

    /// Sets how much may be unacknowledged before [`Producer::send`] blocks.
    pub fn with_buffer(mut self, bytes: usize) -> Producer {
        self.buffer_bytes = bytes;
        self
    }

    /// Queues a transaction. It blocks only while the buffer is full.
    ///
    /// One that has its own `producer` and `seq` is sent by itself, so that its caller can send the same request again.
    pub fn send(&self, transaction: Transaction) -> Receipt {
        let Transaction { producer, seq, consecutive, follows, checkpoint, continued, clear, delete, insert } =
            transaction;
        let clear = if clear.is_empty() { Vec::new() } else { [&b"\"clear\":"[..], &to_json(&clear), b","].concat() };
        let changes = [&clear, &b"\"delete\":"[..], &to_json(&delete), b",\"insert\":", &to_json(&insert)].concat();
        let header = Header { producer, seq, consecutive, follows, checkpoint, continued };
        let pending = Pending { header, changes, receipt: Receipt::default() };
        let receipt = pending.receipt.clone();
        let is_full = |queue: &mut Queue| queue.bytes > 0 && queue.bytes + pending.weight() > self.buffer_bytes;
        let mut queue = self.shared.has_room.wait_while(self.shared.lock(), is_full).expect(UNPOISONED);
        if queue.has_failed {
            receipt.complete(Err(Error::Aborted));
        } else {
            queue.bytes += pending.weight();
            queue.waiting.push_back(pending);
            self.shared.has_work.notify_one();
        }
        receipt
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.shared.has_work.notify_one();
        self.sender.take().map(JoinHandle::join);
    }
}

impl Receipt {
    /// Waits for the transaction's position. Only after [`Error::Unavailable`] may it have been written all the same.
    pub fn wait(&self) -> Result<u64, Error> {
        self.0.wait().clone()
    }

    /// Whether [`Receipt::wait`] would answer at once.
    pub fn is_done(&self) -> bool {
        self.0.get().is_some()
    }

    fn complete(&self, outcome: Result<u64, Error>) {
        self.0.set(outcome).expect("a transaction has one outcome");
    }
}

const UNPOISONED: &str = "nothing panics while it holds a producer's queue";

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect(UNPOISONED)
    }
}

impl Pending {
    fn weight(&self) -> usize {
        TRANSACTION_BYTES + self.changes.len()
    }

    fn has_own_idempotency_key(&self) -> bool {
        self.header.producer.is_some() || self.header.seq.is_some()
    }

    fn can_share_a_batch(&self, other: &Pending) -> bool {
        let is_alike = self.header.follows == other.header.follows && self.header.continued == other.header.continued;
        !self.has_own_idempotency_key() && !other.has_own_idempotency_key() && is_alike
    }
}

/// A producer's thread.
struct Sender {
    shared: Arc<Shared>,
    client: Client,
    source: String,
}

impl Sender {
    fn run(self) {
        while let Some(batch) = self.next_batch() {
            let is_written = self.write(&batch);
            let mut queue = self.shared.lock();
            queue.bytes -= batch.iter().map(Pending::weight).sum::<usize>();
            if !is_written {
                let unsent = batch.iter().chain(&queue.waiting).filter(|pending| !pending.receipt.is_done());
                unsent.for_each(|pending| pending.receipt.complete(Err(Error::Aborted)));
                *queue = Queue { has_failed: true, is_closed: true, ..Queue::default() };
            }
            self.shared.has_room.notify_all();
        }
    }

    /// Waits for a transaction, and takes as many with it as can go. `None` once no more will come.
    fn next_batch(&self) -> Option<Vec<Pending>> {
        let is_idle = |queue: &mut Queue| queue.waiting.is_empty() && !queue.is_closed;
        let mut queue = self.shared.has_work.wait_while(self.shared.lock(), is_idle).expect(UNPOISONED);
        let first = queue.waiting.front()?;
        let mut size = first.changes.len();
        let joins = |next: &&Pending| {
            size += next.changes.len();
            size <= BATCH_BYTES && first.can_share_a_batch(next)
        };
        let count = 1 + queue.waiting.iter().skip(1).take_while(joins).count();
        Some(queue.waiting.drain(..count).collect())
    }

    /// Writes a batch, or as much of it as precedes a bad transaction. Returns whether that was all.
    fn write(&self, batch: &[Pending]) -> bool {
        let outcome = self.post(batch);
        let may_be_one_transactions_fault =
            |code: ErrorCode| matches!(code, ErrorCode::BadBody | ErrorCode::BodyTooLarge);
        if batch.len() > 1 && matches!(&outcome, Err(Error::Refused(why)) if may_be_one_transactions_fault(why.code)) {
            let (front, back) = batch.split_at(batch.len() / 2);
            return self.write(front) && self.write(back);
        }
        for (pending, from_end) in batch.iter().zip((0..batch.len() as u64).rev()) {
            pending.receipt.complete(outcome.clone().map(|last| last - from_end));
        }
        outcome.is_ok()
    }

    /// Gives the position of the last.
    fn post(&self, batch: &[Pending]) -> Result<u64, Error> {
        let (first, last) = (&batch[0], &batch[batch.len() - 1]);
        let mut header = Header { checkpoint: last.header.checkpoint.clone(), ..first.header.clone() };
        if !first.has_own_idempotency_key() {
            (header.producer, header.seq) = self.client.next_idempotency_key(batch.len());
        }
        let (endpoint, open, close) =
            if batch.len() == 1 { ("transactions", ",", "}") } else { ("batches", ",\"transactions\":[{", "}]}") };
        let changes = Vec::from_iter(batch.iter().map(|pending| &pending.changes[..])).join(&b"},{"[..]);
        let header = to_json(&header);
        let body = Bytes::from([&header[..header.len() - 1], open.as_bytes(), &changes, close.as_bytes()].concat());
        let answer = self.client.call(Method::POST, &["sources", &self.source, endpoint], |request| {
            request.header(CONTENT_TYPE, "application/json").body(body.clone())
        });
        // These say nothing of the batch, which an earlier attempt may have written.
        let is_inconclusive = |code: ErrorCode| matches!(code, ErrorCode::TokenExpired | ErrorCode::TooManyConnections);
        match answer {
            Err(Error::Refused(why)) if is_inconclusive(why.code) => {
                Err(self.client.gateways.attempt().unavailable(why.detail))
            }
            answer => Ok(parse::<Written>(answer?)?.position),
        }
    }
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("rows and names are JSON")
}
