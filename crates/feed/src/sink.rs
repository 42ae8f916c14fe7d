//! The sink: writes upstream transactions of any size to a source, each whole, with a checkpoint.
//!
//! A thread has a [few](Pipeline) writes in flight, and the next is the net effect of all that was committed meanwhile. A transaction
//! that outgrows one write goes in `continued` parts, which carry the checkpoint from *before* it. A feed that resumes
//! there sends the transaction again from its start, over the parts that arrived, and only then do cuts move on.
//!
//! To a source that is `alone`, each transaction goes in a write of its own, as every state of it is to be seen. A feed's write that
//! was made up for another source says that it is netted, and is refused if a revision has come between. The feed then reads it again.
//!
//! Each write is `consecutive`, so it succeeds only if the sink's last write is still the producer's latest: a
//! compare-and-set. Of two sinks with one producer's name, one is therefore fenced before their writes can interleave.
//! And nothing is written on top of a log that has been put back, which lacks some of what the sink has written. In
//! such a log another sink may come to the same `seq`. A checkpoint says what the source has only after a whole transaction,
//! so that of a part also has a random *mark* of its sink.

mod writer;

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use bytes::Bytes;
use cutwater_api::{ProducerState, Written};
use cutwater_client::{Client, Error, Pipeline, Row};

use self::writer::Writer;
pub(crate) use self::writer::unmarked_checkpoint;
use crate::{PRODUCER, Relation, changeset::Changeset, hold};

/// A write is closed at this size. Even if JSON must escape every byte, two such fit a request.
pub const WRITE_BYTES: usize = 4 << 20;
/// The longest checkpoint that a cluster keeps.
pub(crate) const CHECKPOINT_BYTES: usize = 4096;
/// What comes between a part's checkpoint and its mark, and the size of both that and the mark.
const BEFORE_MARK: &str = " #";
pub(crate) const MARK_BYTES: usize = BEFORE_MARK.len() + 16;
/// The caller blocks while so many writes wait behind those in flight.
const QUEUED_WRITES: usize = 2;
/// How often an idle sink asks whether the source still has its last write.
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// The pause between two attempts while the cluster is unavailable, and that between two warnings of it.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(100);
const WARN_EVERY: Duration = Duration::from_secs(5);
const UNPOISONED: &str = "nothing panics while it holds a sink's queue";

/// Why a sink has stopped. While the cluster is unavailable it does not stop, but waits.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SinkError {
    /// Somebody else writes as the same producer.
    #[error("another process is writing to this source as the producer `{0}`, so this one stops")]
    Fenced(String),
    /// The source's log is no longer the one that the sink has written to. A new sink finds what is left.
    #[error("the source has lost writes that it had acknowledged, as in a restore, so they must be made again")]
    Rewound,
    /// A feed's write may have had several transactions, and was refused for that. A new sink keeps them apart.
    #[error("the source has become `alone`, so the latest changes must be read again and written one by one")]
    BecameAlone,
    /// The sink's [guard](Sink::set_guard) has kept a write from leaving, for this reason.
    #[error("{0}")]
    Vetoed(String),
    /// The source is held with part of a transaction in a relation that the feed would not make whole.
    #[error(
        "the relation `{0}` has part of a transaction or a snapshot, which subscribers would see if the feed went on \
         without it. Feed it too, or empty it first with `cutwater write --replace --allow-empty`"
    )]
    Partial(String),
    /// The cluster refused a request.
    #[error(transparent)]
    Refused(#[from] Error),
}

/// Writes to one source as one producer. What has not been [flushed](Sink::flush) is lost when it is dropped.
pub struct Sink {
    relations: Vec<Relation>,
    /// The part of the open transaction that has not been queued.
    open: Changeset,
    checkpoint: Option<String>,
    is_held: bool,
    /// The size at which a write is closed.
    write_bytes: usize,
    has_parts: bool,
    shared: Arc<Shared>,
    /// `None` only once it has been joined.
    writer: Option<JoinHandle<Client>>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
    guard: Mutex<Option<Guard>>,
}

type Guard = Box<dyn FnMut() -> anyhow::Result<()> + Send>;

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Write>,
    is_writing: bool,
    /// Whether the source is, as of the last answer.
    is_alone: bool,
    is_closed: bool,
    /// Whether the upstream system has answered since the thread last looked.
    is_connected: bool,
    failure: Option<SinkError>,
    /// Those of the latest write that was acknowledged.
    position: u64,
    checkpoint: Option<String>,
}

/// What a sink's thread does next.
enum Task {
    Write(Write),
    /// The first attempt at the earliest write in flight has ended, with its answer if it has succeeded.
    Finish(Box<Encoded>, Option<Written>),
    /// There has long been no write, which would show that the log was put back.
    Check,
    Heartbeat,
    Stop,
}

struct Write {
    changes: Changeset,
    checkpoint: Option<String>,
    continued: bool,
    /// Whether it may hide a state that subscribers of a source that is `alone` would see.
    is_netted: bool,
}

/// A write that has its `seq`.
struct Encoded {
    json: Bytes,
    is_netted: bool,
    encoded: Instant,
    /// The producer's after it, but for the position.
    state: ProducerState,
    /// Its checkpoint, without a mark.
    checkpoint: Option<String>,
}

impl Sink {
    /// Takes a producer over from whoever had it, with an empty transaction.
    pub fn open(client: Client, source: &str, producer: &str) -> Result<Sink, SinkError> {
        let mut writer = Writer::new(client, source, producer);
        let state = writer.take_over(|| true)?;
        let relations = Relation::list(&writer.client, source)?;
        Ok(Sink::start(writer, state, relations))
    }

    /// The same for a feed of these relations. It fails if the last feed has left part of a transaction in another.
    /// It fences no sink that is opened after `is_wanted` has turned false.
    pub(crate) fn open_for_feed(
        client: Client,
        source: &str,
        fed: &[&str],
        is_wanted: impl Fn() -> bool,
    ) -> Result<Sink, SinkError> {
        let mut writer = Writer::new(client, source, PRODUCER);
        writer.is_feed = true;
        let state = writer.take_over(is_wanted)?;
        if state.continued {
            // That includes a relation that has been removed, as it has its rows again if it is added again.
            let partial = hold::partial_relations(&writer.client, source, state.position)?;
            if let Some(name) = partial.into_iter().find(|name| !fed.contains(&&**name)) {
                return Err(SinkError::Partial(name));
            }
        }
        let relations = Relation::list(&writer.client, source)?;
        Ok(Sink::start(writer, state, relations))
    }

    fn start(writer: Writer, state: ProducerState, relations: Vec<Relation>) -> Sink {
        let ProducerState { position, checkpoint, continued, .. } = state;
        let queue = Mutex::new(Queue {
            is_alone: writer.is_alone,
            position,
            checkpoint: checkpoint.clone(),
            ..Queue::default()
        });
        let shared = Arc::new(Shared { queue, ..Shared::default() });
        let given = shared.clone();
        let writer = Some(thread::spawn(move || writer.run(&given)));
        Sink {
            relations,
            open: Changeset::default(),
            checkpoint,
            is_held: continued,
            write_bytes: WRITE_BYTES,
            has_parts: true,
            shared,
            writer,
        }
    }

    /// Flushes it, and gives back its client for another sink. What has not been sent of the open transaction is forgotten.
    pub fn close(mut self) -> Result<Client, SinkError> {
        match self.flush() {
            Ok(_) | Err(SinkError::Rewound | SinkError::BecameAlone | SinkError::Vetoed(_)) => {}
            Err(error) => return Err(error),
        }
        let writer = self.writer.take().expect("a sink is closed once");
        drop(self);
        Ok(writer.join().expect("a writer does not panic"))
    }

    /// The source's relations, as they were when it was opened.
    pub fn relations(&self) -> &[Relation] {
        &self.relations
    }

    /// Closes each write at a smaller size than [`WRITE_BYTES`], for a proxy that takes no such bodies.
    /// Unless it `has_parts`, a transaction goes in one write whatever its size, as a tenant's must.
    pub fn with_writes(mut self, bytes: usize, has_parts: bool) -> Sink {
        (self.write_bytes, self.has_parts) = (bytes.min(WRITE_BYTES), has_parts);
        self
    }

    /// Whether a transaction that outgrows one write goes in parts.
    pub fn has_parts(&self) -> bool {
        self.has_parts
    }

    /// Has `guard` called before a write leaves, and now and then while there is none or the caller waits. An error stops the sink.
    pub fn set_guard(&mut self, guard: impl FnMut() -> anyhow::Result<()> + Send + 'static) {
        *self.shared.guard.lock().expect(UNPOISONED) = Some(Box::new(guard));
    }

    /// Has the parts of the open transaction carry this checkpoint. It must name the same place as the latest commit's.
    pub fn set_checkpoint_of_parts(&mut self, checkpoint: String) {
        self.checkpoint = Some(checkpoint);
    }

    /// That of the latest commit: where reading goes on.
    pub fn checkpoint(&self) -> Option<&str> {
        self.checkpoint.as_deref()
    }

    /// The latest checkpoint that the cluster has acknowledged. The upstream system may forget what precedes it.
    pub fn durable_checkpoint(&self) -> Result<Option<String>, SinkError> {
        Ok(self.wait_until(|_| true)?.checkpoint.clone())
    }

    /// Whether the source has part of a transaction, from this sink or an earlier one. The next commit makes that part
    /// visible, so it must not come before all of that transaction has been given again, or its relations cleared.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Whether the source is `alone`, as of the last answer. The caller should then commit wherever it may.
    pub fn is_alone(&self) -> Result<bool, SinkError> {
        Ok(self.wait_until(|_| true)?.is_alone)
    }

    /// Says that the upstream system has just answered. A sink that has long written nothing then sends a heartbeat.
    pub(crate) fn note_connected(&self) {
        self.shared.update(|queue| queue.is_connected = true);
    }

    /// Empties a relation.
    pub fn clear(&mut self, relation: &Relation) {
        self.open.clear(relation, relation.name.clone().into());
    }

    /// Empties some of a relation. The sink must be given no row beyond that.
    pub(crate) fn clear_some(&mut self, relation: &Relation, cleared: cutwater_api::Clear) {
        self.open.clear(relation, cleared);
    }

    /// Inserts a row. In a relation with a key, it replaces the row that has the same key.
    pub fn insert(&mut self, relation: &Relation, row: Row) -> Result<(), SinkError> {
        self.open.set(relation, relation.key_of(&row), Some(row));
        self.send_part_if_full()
    }

    /// Inserts a row of a snapshot, which costs less. The transaction must have cleared the relation, and nothing else in it
    /// may have the row's key.
    pub(crate) fn load(&mut self, relation: &Relation, row: &Row) -> Result<(), SinkError> {
        self.open.load(relation, row);
        self.send_part_if_full()
    }

    /// Deletes a row. In a relation with a key, the other columns are ignored, and may be null.
    pub fn delete(&mut self, relation: &Relation, row: &Row) -> Result<(), SinkError> {
        self.open.set(relation, relation.key_of(row), None);
        self.send_part_if_full()
    }

    /// Ends the open transaction. It does not wait for the cluster, unless the queue is full.
    pub fn commit(&mut self, checkpoint: Option<String>) -> Result<(), SinkError> {
        // A snapshot or a load follows no checkpoint, and has only one state.
        let follows_checkpoint = std::mem::replace(&mut self.checkpoint, checkpoint).is_some();
        self.send(false, follows_checkpoint)
    }

    /// Whether the open transaction is large. A caller who may commit at any row should then, and so never holds the source.
    pub fn is_half_full(&self) -> bool {
        self.open.bytes() >= self.write_bytes / 2
    }

    /// Waits for at most so long until the next row or commit will not block, and says whether that is so.
    pub(crate) fn await_room(&self, time: Duration) -> Result<bool, SinkError> {
        Ok(self.wait_for(time, |queue| queue.waiting.len() < QUEUED_WRITES)?.is_some())
    }

    /// The same until every commit is durable.
    pub(crate) fn await_flush(&self, time: Duration) -> Result<bool, SinkError> {
        Ok(self.wait_for(time, Queue::is_flushed)?.is_some())
    }

    /// Forgets the checkpoint and the open transaction, to begin a snapshot. Its parts will carry no checkpoint.
    pub fn restart(&mut self) {
        self.open = Changeset::default();
        self.checkpoint = None;
    }

    /// Waits until every commit is durable, and gives the position of the latest.
    pub fn flush(&self) -> Result<u64, SinkError> {
        Ok(self.wait_until(Queue::is_flushed)?.position)
    }

    fn send_part_if_full(&mut self) -> Result<(), SinkError> {
        if self.has_parts && self.open.bytes() >= self.write_bytes { self.send(true, false) } else { Ok(()) }
    }

    fn send(&mut self, continued: bool, may_be_several: bool) -> Result<(), SinkError> {
        self.is_held = continued;
        let (is_alone, changes) = (self.is_alone()?, std::mem::take(&mut self.open));
        let is_netted = may_be_several && !is_alone;
        let write = Write { changes, checkpoint: self.checkpoint.clone(), continued, is_netted };
        // A part joins no whole transaction, which it would keep out of the cuts.
        let joins = |last: &Write| {
            !continued && !is_alone && last.changes.bytes() < self.write_bytes && last.changes.can_append()
        };
        let mut queue =
            self.wait_until(|queue| queue.waiting.len() < QUEUED_WRITES || queue.waiting.back().is_some_and(joins))?;
        match queue.waiting.back_mut().filter(|last| joins(last)) {
            Some(last) => {
                last.changes.append(write.changes);
                (last.checkpoint, last.continued, last.is_netted) = (write.checkpoint, continued, is_netted);
            }
            None => queue.waiting.push_back(write),
        }
        self.shared.changed.notify_all();
        Ok(())
    }

    fn wait_until(&self, condition: impl Fn(&Queue) -> bool) -> Result<MutexGuard<'_, Queue>, SinkError> {
        loop {
            if let Some(queue) = self.wait_for(CHECK_EVERY, &condition)? {
                return Ok(queue);
            }
        }
    }

    fn wait_for(
        &self,
        time: Duration,
        condition: impl Fn(&Queue) -> bool,
    ) -> Result<Option<MutexGuard<'_, Queue>>, SinkError> {
        if let Some(queue) = self.shared.wait_for(time, |queue| queue.failure.is_some() || condition(queue)) {
            return queue.failure.clone().map_or(Ok(Some(queue)), Err);
        }
        // The caller reads nothing meanwhile, so only the guard can tell that its upstream wants to shut down.
        if let Err(veto) = self.shared.ask_guard() {
            self.shared.update(|queue| _ = queue.failure.get_or_insert(veto));
        }
        Ok(None)
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.shared.update(|queue| queue.is_closed = true);
    }
}

impl Queue {
    fn is_flushed(&self) -> bool {
        self.waiting.is_empty() && !self.is_writing
    }
}

impl Shared {
    /// `None` if the condition has not come to hold in that time.
    fn wait_for(&self, time: Duration, condition: impl Fn(&Queue) -> bool) -> Option<MutexGuard<'_, Queue>> {
        let queue = self.queue.lock().expect(UNPOISONED);
        let waited = self.changed.wait_timeout_while(queue, time, |queue| !condition(queue));
        Some(waited.expect(UNPOISONED).0).filter(|queue| condition(queue))
    }

    fn update(&self, change: impl FnOnce(&mut Queue)) {
        change(&mut self.queue.lock().expect(UNPOISONED));
        self.changed.notify_all();
    }

    fn ask_guard(&self) -> Result<(), SinkError> {
        let verdict = self.guard.lock().expect(UNPOISONED).as_mut().map_or(Ok(()), |guard| guard());
        verdict.map_err(|why| SinkError::Vetoed(format!("{why:#}")))
    }

    fn next_task(&self, client: &Client, pipeline: &mut Pipeline<Encoded>, heartbeat: Instant) -> Task {
        let (mut queue, began) = (self.queue.lock().expect(UNPOISONED), Instant::now());
        loop {
            if queue.is_closed || queue.failure.is_some() {
                return Task::Stop;
            }
            if let Some((write, attempt)) = pipeline.pop(client) {
                return Task::Finish(write.into(), attempt.outcome.ok());
            }
            let delay = queue.waiting.front().map(|next| pipeline.delay(next.changes.bytes() >= WRITE_BYTES / 2));
            if let Some(write) = queue.waiting.pop_front_if(|_| delay == Some(Duration::ZERO)) {
                queue.is_writing = true;
                self.changed.notify_all();
                return Task::Write(write);
            }
            if std::mem::take(&mut queue.is_connected) && pipeline.is_empty() && Instant::now() >= heartbeat {
                return Task::Heartbeat;
            }
            let Some(left) = CHECK_EVERY.checked_sub(began.elapsed()) else { return Task::Check };
            queue = self.changed.wait_timeout(queue, delay.map_or(left, |delay| delay.min(left))).expect(UNPOISONED).0;
        }
    }
}

/// Repeats a request for as long as the cluster is unavailable, or the source is at its quota of connections or requests.
pub(crate) fn retry<T>(mut request: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let mut warned = Instant::now();
    loop {
        match request() {
            Err(error) if is_transient(&error) => {
                if warned.elapsed() >= WARN_EVERY {
                    tracing::warn!("waiting for the cluster: {error}");
                    warned = Instant::now();
                }
                thread::sleep(RETRY_AFTER);
            }
            outcome => return outcome,
        }
    }
}

fn is_transient(error: &Error) -> bool {
    matches!(error, Error::Unavailable { .. }) || matches!(error, Error::Refused(why) if why.is_crowded())
}
