//! An idempotent producer, like Kafka's: writes to a source in order, exactly once, and batches automatically.
//!
//! A producer's thread has a [few](crate::Pipeline) batches in flight, and the next is whatever has come up meanwhile. It keeps trying through
//! any outage, until the producer is dropped. Those who wait hear of the outage each time that the client's timeout is over.
//!
//! Any other failure stops the producer, as a later transaction may depend on an earlier one. So the log always has a
//! prefix of what was sent: all that precedes a refused transaction, and nothing that follows it. Once a restore has
//! undone some of its writes, the next is refused.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock},
    thread,
    thread::JoinHandle,
    time::Duration,
};

use crate::{
    Client, Credential, Error, ErrorCode, FirstAttempt, Pipeline, RESPONSE_TIMEOUT, RETRY_INTERVAL, Transaction,
    delivery::{Acknowledged, Delivered, Delivery, Encoded, Progress},
    history::Sightings,
};

/// A batch is no larger, unless it is one transaction.
const BATCH_BYTES: usize = 4 << 20;
/// Nor has it more transactions, so that it fits `alone_backlog` with room to spare.
const BATCH_TRANSACTIONS: usize = 1 << 14;
/// By default, callers block while so much has yet to be acknowledged.
const BUFFER_BYTES: usize = 32 << 20;
/// What a waiting transaction counts for, beyond its JSON.
const TRANSACTION_BYTES: usize = 256;

/// Writes to one source. Threads may share it. Dropping it is [closing](Producer::close) it, without the error.
pub struct Producer {
    shared: Arc<Shared>,
    sightings: Arc<Sightings>,
    buffer_bytes: usize,
    sender: Option<JoinHandle<Result<(), Error>>>,
}

/// What becomes of a transaction that was sent.
#[derive(Clone, Debug)]
pub struct Receipt {
    outcome: Arc<OnceLock<Result<u64, Error>>>,
    news: Arc<News>,
}

/// What the holders of a producer's receipts wait for.
#[derive(Debug, Default)]
struct News {
    /// How often the timeout has been over, and the latest error with it.
    outages: Mutex<(u64, Option<Error>)>,
    has_come: Condvar,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_work: Condvar,
    has_room: Condvar,
    news: Arc<News>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Pending>,
    /// The weight of those.
    waiting_bytes: usize,
    /// The same with the batches in flight.
    bytes: usize,
    /// Whether the last that was sent is `continued`.
    is_between_parts: bool,
    is_closed: bool,
    has_failed: bool,
}

struct Pending {
    transaction: Encoded,
    receipt: Receipt,
}

struct Batch {
    transactions: Vec<Pending>,
    progress: Progress,
}

/// What a producer's thread does next.
enum Task {
    /// Make a batch's first attempt, and not wait for it.
    SendAhead(Batch),
    /// See a batch through, after such an attempt or from its start.
    Finish(Batch, Option<Box<FirstAttempt>>),
}

impl Producer {
    pub(crate) fn start(client: Client, source: String) -> Producer {
        let (shared, sightings) = (Arc::<Shared>::default(), client.sightings.clone());
        let pipeline = Pipeline::new(client.producer.borrow().clone());
        let sender = Sender { shared: shared.clone(), client, source, pipeline, after: None };
        Producer { shared, sightings, buffer_bytes: BUFFER_BYTES, sender: Some(thread::spawn(move || sender.run())) }
    }

    /// Sets how much may be unacknowledged before [`Producer::send`] blocks.
    pub fn with_buffer(mut self, bytes: usize) -> Producer {
        self.buffer_bytes = bytes;
        self
    }

    /// Queues a transaction. It blocks only while the buffer is full, which it stays for as long as an outage lasts.
    /// Once a [`Credential::Token`] has expired there will never be room, and what is sent is [`Error::Aborted`].
    ///
    /// One that has its own `producer` and `seq` is sent by itself, so that its caller can send the same request again.
    /// So is one with a `producer` alone, which continues after that producer's latest write.
    pub fn send(&self, transaction: Transaction) -> Receipt {
        let receipt = Receipt { outcome: Arc::default(), news: self.shared.news.clone() };
        let mut pending = Pending { transaction: Encoded::new(transaction, &self.sightings), receipt: receipt.clone() };
        let is_full = |queue: &mut Queue| {
            !queue.has_failed && queue.bytes > 0 && queue.bytes + pending.weight() > self.buffer_bytes
        };
        let mut queue = self.shared.has_room.wait_while(self.shared.lock(), is_full).expect(UNPOISONED);
        if queue.has_failed {
            receipt.complete(Err(Error::Aborted));
        } else {
            let is_part = pending.transaction.is_part();
            pending.transaction.is_last_part = std::mem::replace(&mut queue.is_between_parts, is_part) && !is_part;
            let was_full = queue.has_full_batch();
            queue.bytes += pending.weight();
            queue.waiting_bytes += pending.weight();
            queue.waiting.push_back(pending);
            if queue.waiting.len() == 1 || queue.has_full_batch() != was_full {
                self.shared.has_work.notify_one();
            }
        }
        receipt
    }

    /// Waits until all that was sent is written, or gives the reason why it is not. It gives up on an outage after the
    /// client's timeout, with [`Error::InDoubt`] if an attempt may have arrived.
    pub fn close(mut self) -> Result<(), Error> {
        self.finish()
    }

    fn finish(&mut self) -> Result<(), Error> {
        self.shared.lock().is_closed = true;
        self.shared.has_work.notify_one();
        self.sender.take().map_or(Ok(()), |sender| sender.join().expect("a sender does not panic"))
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        _ = self.finish();
    }
}

impl Receipt {
    /// Waits for the transaction's position. After [`Error::Unavailable`] it is still being tried: wait again.
    /// After [`Error::Refused`] and [`Error::Aborted`] it is not in the log, and never will be.
    pub fn wait(&self) -> Result<u64, Error> {
        let outages = self.news.outages.lock().expect(UNPOISONED);
        let earlier = outages.0;
        let outages = self.news.has_come.wait_while(outages, |(count, _)| *count == earlier && !self.is_done());
        let outage = &outages.expect(UNPOISONED).1;
        self.outcome.get().cloned().unwrap_or_else(|| Err(outage.clone().expect("an outage that was counted")))
    }

    /// Whether it has its outcome, so that [`Receipt::wait`] would answer at once.
    pub fn is_done(&self) -> bool {
        self.outcome.get().is_some()
    }

    fn complete(&self, outcome: Result<u64, Error>) {
        self.outcome.set(outcome).expect("a transaction has one outcome");
    }
}

const UNPOISONED: &str = "nothing panics while it holds a producer's queue";

impl News {
    /// Tells of new outcomes, or of an outage.
    fn publish(&self, outage: Option<Error>) {
        let mut outages = self.outages.lock().expect(UNPOISONED);
        if outage.is_some() {
            *outages = (outages.0 + 1, outage);
        }
        self.has_come.notify_all();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect(UNPOISONED)
    }
}

impl Queue {
    fn has_full_batch(&self) -> bool {
        self.waiting_bytes >= BATCH_BYTES
    }

    /// Takes the first transaction that waits, and as many with it as can go.
    fn take_batch(&mut self) -> Vec<Pending> {
        let first = &self.waiting[0].transaction;
        let mut size = first.bytes();
        let joins = |next: &&Pending| {
            size += next.transaction.bytes();
            size <= BATCH_BYTES && first.can_share_a_batch(&next.transaction)
        };
        let count = 1 + self.waiting.iter().take(BATCH_TRANSACTIONS).skip(1).take_while(joins).count();
        self.waiting.drain(..count).inspect(|pending| self.waiting_bytes -= pending.weight()).collect()
    }
}

fn encoded(batch: &[Pending]) -> Vec<&Encoded> {
    batch.iter().map(|pending| &pending.transaction).collect()
}

impl Pending {
    fn weight(&self) -> usize {
        TRANSACTION_BYTES + self.transaction.bytes()
    }
}

/// A producer's thread.
struct Sender {
    shared: Arc<Shared>,
    client: Client,
    source: String,
    pipeline: Pipeline<Batch>,
    /// The latest write that has been acknowledged.
    after: Option<Acknowledged>,
}

impl Sender {
    fn run(mut self) -> Result<(), Error> {
        while let Some(task) = self.next_task() {
            match task {
                Task::SendAhead(batch) => self.send_ahead(batch),
                Task::Finish(batch, first_attempt) => self.finish(batch, first_attempt)?,
            }
        }
        Ok(())
    }

    /// Waits for something to do. `None` once nothing more will come.
    fn next_task(&mut self) -> Option<Task> {
        let mut queue = self.shared.lock();
        loop {
            if let Some((batch, first_attempt)) = self.pipeline.pop(&self.client) {
                return Some(Task::Finish(batch, Some(first_attempt.into())));
            }
            let mut delay = Duration::MAX;
            if let Some(next) = queue.waiting.front() {
                let latest = Some((self.client.producer.borrow().clone(), self.client.seq.get()));
                let follows_on =
                    !self.pipeline.is_empty() || self.after.as_ref().map(|after| &after.key) == latest.as_ref();
                if follows_on && !next.transaction.has_own_idempotency_key() {
                    delay = self.pipeline.delay(queue.has_full_batch());
                    if delay.is_zero() {
                        let acknowledged = self.after.clone().filter(|_| self.pipeline.is_empty());
                        let after = acknowledged.or(latest.map(|key| Acknowledged { key, history: None }));
                        return Some(Task::SendAhead(self.number(queue.take_batch(), after)));
                    }
                } else if self.pipeline.is_empty() {
                    return Some(Task::Finish(self.number(queue.take_batch(), self.after.clone()), None));
                }
            } else if queue.is_closed && self.pipeline.is_empty() {
                return None;
            }
            queue = self.shared.has_work.wait_timeout(queue, delay).expect(UNPOISONED).0;
        }
    }

    fn number(&self, transactions: Vec<Pending>, after: Option<Acknowledged>) -> Batch {
        Batch { progress: Progress::new(&self.client, &encoded(&transactions), after), transactions }
    }

    fn send_ahead(&mut self, Batch { transactions, mut progress }: Batch) {
        progress.place = Some(self.pipeline.place());
        let (delivery, shared) = (Delivery::new(&self.client, &self.source, progress), self.shared.clone());
        let (endpoint, body) = delivery.request(&encoded(&transactions));
        let batch = Batch { transactions, progress: delivery.progress };
        self.pipeline.post(&self.client, &["v1", "sources", &self.source, endpoint], (batch, body), false, move || {
            let _queue = shared.lock();
            shared.has_work.notify_one();
        });
    }

    fn finish(&mut self, mut batch: Batch, first_attempt: Option<Box<FirstAttempt>>) -> Result<(), Error> {
        if let Some(attempt) = first_attempt {
            if let Err(outage @ Error::Unavailable { .. }) = &attempt.outcome
                && attempt.took >= self.client.timeout.max(RESPONSE_TIMEOUT)
            {
                self.shared.news.publish(Some(outage.clone()));
            }
            batch.progress.resume(*attempt);
        }
        let outcome = self.write(&batch.transactions, batch.progress).map(|latest| self.after = latest);
        let mut queue = self.shared.lock();
        queue.bytes -= batch.transactions.iter().map(Pending::weight).sum::<usize>();
        if let Err(error) = &outcome {
            // What was sent ahead can have been written only behind this batch.
            let fate = if let Error::InDoubt(_) = error { error } else { &Error::Aborted };
            let ahead = self.pipeline.drain().flat_map(|batch| batch.transactions);
            ahead.for_each(|pending| pending.receipt.complete(Err(fate.clone())));
            let unsent = batch.transactions.iter().chain(&queue.waiting).filter(|pending| !pending.receipt.is_done());
            unsent.for_each(|pending| pending.receipt.complete(Err(Error::Aborted)));
            *queue = Queue { has_failed: true, ..Queue::default() };
            self.shared.news.publish(None);
        }
        self.shared.has_room.notify_all();
        outcome
    }

    /// An expired token or a full gateway is no verdict on a transaction.
    fn outage_if_passing(&self, error: Error) -> Error {
        match error {
            Error::Refused(why) if why.code == ErrorCode::TokenExpired || why.is_crowded() => {
                if why.code == ErrorCode::TokenExpired && matches!(self.client.credential, Credential::Token(_)) {
                    self.shared.lock().has_failed = true;
                    self.shared.has_room.notify_all();
                }
                self.client.gateways.attempt().unavailable(why.detail)
            }
            other => other,
        }
    }

    /// Writes a batch, or as much of it as precedes a bad transaction. Gives the latest write.
    fn write(&self, batch: &[Pending], progress: Progress) -> Result<Option<Acknowledged>, Error> {
        let transactions = encoded(batch);
        let (mut delivery, mut done) = (Delivery::new(&self.client, &self.source, progress), 0);
        while let rest @ [first, ..] = &batch[done..] {
            let is_last_try = self.shared.lock().is_closed;
            match delivery.attempt(&transactions[done..]).map_err(|error| self.outage_if_passing(error)) {
                Ok(Delivered { count, last, .. }) => {
                    let positions = last + 1 - count as u64..=last;
                    rest.iter().zip(positions).for_each(|(pending, position)| pending.receipt.complete(Ok(position)));
                    self.shared.news.publish(None);
                    done += count;
                }
                Err(outage @ Error::Unavailable { .. }) if !is_last_try => {
                    self.shared.news.publish(Some(outage));
                    thread::sleep(RETRY_INTERVAL);
                }
                Err(refusal @ Error::Refused(_)) => {
                    first.receipt.complete(Err(refusal.clone()));
                    return Err(refusal);
                }
                Err(error) => {
                    let error = delivery.give_up(&first.transaction, error);
                    rest.iter().for_each(|pending| pending.receipt.complete(Err(error.clone())));
                    return Err(error);
                }
            }
        }
        Ok(delivery.progress.after)
    }
}
