//! A sink's thread: numbers its writes, sees each through, and notices a log that was put back.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use cutwater_api::{ProducerState, Transaction, Written};
use cutwater_client::{Client, Error, ErrorCode, PIPELINE_DEPTH, Pipeline};

use super::{BEFORE_MARK, CHECK_EVERY, CHECKPOINT_BYTES, Encoded, MARK_BYTES, Shared, SinkError, Task, Write, retry};
use crate::changeset::Changeset;

/// How often a new sink tries to take the producer over. Writes of its dead predecessor may still be on their way.
const TAKEOVER_ATTEMPTS: usize = PIPELINE_DEPTH + 2;
/// After a longer silence the log may have been put back, and another sink have come to the same `seq`. So a sink looks first.
const TRUSTED_FOR: Duration = Duration::from_millis(250);
/// An idle feed writes at least this often, and at least so many times within its source's `expect_every`.
const HEARTBEAT_EVERY: Duration = Duration::from_secs(10);
const HEARTBEATS_PER_PERIOD: u64 = 3;

pub(super) struct Writer {
    pub(super) client: Client,
    source: String,
    producer: String,
    mark: u64,
    pipeline: Pipeline<Encoded>,
    /// Its latest write, and when the source was last known to have that.
    latest: ProducerState,
    confirmed: Instant,
    /// That of its latest write. The next is refused if a restore has undone that, however late it comes.
    history: Option<String>,
    pub(super) is_alone: bool,
    /// Whether its writes count as heartbeats, and when the next is due.
    pub(super) is_feed: bool,
    next_heartbeat: Instant,
}

impl Writer {
    pub(super) fn new(client: Client, source: &str, producer: &str) -> Writer {
        // It repeats its requests itself, as it may have to look at the log between two attempts.
        let client = client.with_timeout(Duration::ZERO);
        let (latest, confirmed) = (ProducerState::default(), Instant::now());
        let mark = fastrand::u64(..);
        let pipeline = Pipeline::new(format!("{mark:016x}"));
        Writer {
            client,
            source: source.into(),
            producer: producer.into(),
            mark,
            pipeline,
            latest,
            confirmed,
            history: None,
            is_alone: false,
            is_feed: false,
            next_heartbeat: confirmed,
        }
    }

    /// Writes an empty transaction that leaves the checkpoint, and any hold on the source, as they are.
    pub(super) fn take_over(&mut self, is_wanted: impl Fn() -> bool) -> Result<ProducerState, SinkError> {
        for _ in 0..TAKEOVER_ATTEMPTS {
            let latest = retry(|| {
                let latest = self.client.producer_state(&self.source, &self.producer);
                if is_wanted() { latest } else { Err(Error::Unusable("the sink is no longer wanted".into())) }
            })?;
            self.history = latest.as_ref().map(|latest| latest.history.clone());
            (self.latest, self.confirmed) = (comparable(latest), Instant::now());
            let (checkpoint, continued) = (unmarked_checkpoint(&self.latest), self.latest.continued);
            let empty =
                Write { changes: Changeset::default(), checkpoint: checkpoint.clone(), continued, is_netted: false };
            match self.finish(&self.encode(empty), None) {
                Err(SinkError::Fenced(_) | SinkError::Rewound) => {}
                written => return written.map(|_| ProducerState { checkpoint, ..self.latest.clone() }),
            }
        }
        Err(SinkError::Fenced(self.producer.clone()))
    }

    pub(super) fn run(mut self, shared: &Arc<Shared>) -> Client {
        if let Err(failure) = self.serve(shared) {
            shared.update(|queue| queue.failure = Some(failure));
        }
        self.client
    }

    fn serve(&mut self, shared: &Arc<Shared>) -> Result<(), SinkError> {
        loop {
            match shared.next_task(&self.client, &mut self.pipeline, self.next_heartbeat) {
                Task::Write(write) => {
                    shared.ask_guard()?;
                    self.send_ahead(write, shared.clone())?;
                }
                Task::Finish(write, written) => {
                    let (position, is_writing) = (self.finish(&write, written)?, !self.pipeline.is_empty());
                    shared.update(|it| {
                        it.is_alone = self.is_alone;
                        (it.position, it.checkpoint, it.is_writing) = (position, write.checkpoint, is_writing)
                    });
                }
                Task::Check if !self.pipeline.is_empty() => {}
                Task::Check | Task::Heartbeat if self.is_rewound().unwrap_or(false) => return Err(SinkError::Rewound),
                Task::Check => shared.ask_guard()?,
                Task::Heartbeat => {
                    shared.ask_guard()?;
                    let written = self.client.heartbeat(&self.source);
                    self.next_heartbeat =
                        written.map_or(Instant::now() + CHECK_EVERY, |it| next_heartbeat(it.expect_every_ms));
                }
                Task::Stop => return Ok(()),
            }
        }
    }

    /// Numbers a write after those in flight.
    fn encode(&self, Write { changes, checkpoint, continued, is_netted }: Write) -> Encoded {
        let (place, unmarked) = (self.pipeline.place(), checkpoint.as_deref().unwrap_or_default());
        let has_mark = continued && unmarked.len() + MARK_BYTES <= CHECKPOINT_BYTES;
        let marked = has_mark.then(|| format!("{unmarked}{BEFORE_MARK}{:016x}", self.mark)).or(checkpoint.clone());
        let seq = self.latest.seq + 1 + u64::from(place.unanswered);
        let json = changes.encode(Transaction {
            producer: Some(self.producer.clone()),
            seq: Some(seq),
            consecutive: true,
            previous: self.history.clone().filter(|_| place.unanswered == 0),
            heartbeat: self.is_feed,
            pipeline: Some(place),
            checkpoint: marked.clone(),
            continued,
            ..Transaction::default()
        });
        let state = ProducerState { seq, checkpoint: marked, continued, ..Default::default() };
        Encoded { json: json.into(), is_netted, encoded: Instant::now(), state, checkpoint }
    }

    fn send_ahead(&mut self, write: Write, shared: Arc<Shared>) -> Result<(), SinkError> {
        let write = self.encode(write);
        // One that has a predecessor in flight applies only directly after that.
        if self.pipeline.is_empty() && self.confirmed.elapsed() >= TRUSTED_FOR && retry(|| self.is_rewound())? {
            return Err(SinkError::Rewound);
        }
        let (json, is_netted) = (write.json.clone(), write.is_netted);
        self.pipeline.send_netted(&self.client, &self.source, (write, json), is_netted, move || shared.update(|_| ()));
        Ok(())
    }

    /// Sees the earliest write through, unless its first attempt has shown it `written`.
    fn finish(&mut self, write: &Encoded, written: Option<Written>) -> Result<u64, SinkError> {
        if written.is_some() {
            self.confirmed = write.encoded;
        }
        let written = written.map_or_else(|| retry(|| self.attempt(write)), |it| Ok(Some(it)));
        let written = written.map_err(|error| match error {
            Error::Refused(why) if why.code == ErrorCode::SourceChanged && write.is_netted => SinkError::BecameAlone,
            other => other.into(),
        })?;
        if let Some(Written { position, history, alone, expect_every_ms }) = written {
            self.history = Some(history);
            (self.is_alone, self.next_heartbeat) = (alone, next_heartbeat(expect_every_ms));
            self.latest = ProducerState { position, ..write.state.clone() };
            return Ok(position);
        }
        let is_rewound = retry(|| self.state())?.seq <= self.latest.seq;
        Err(if is_rewound { SinkError::Rewound } else { SinkError::Fenced(self.producer.clone()) })
    }

    /// Sends a write. `None` if it does not directly follow the producer's latest.
    fn attempt(&mut self, write: &Encoded) -> Result<Option<Written>, Error> {
        if self.confirmed.elapsed() >= TRUSTED_FOR && self.is_rewound()? {
            return Ok(None);
        }
        let sent = Instant::now();
        match self.client.post_netted(&self.source, write.json.clone(), write.is_netted) {
            Err(Error::Refused(why)) if why.code == ErrorCode::SeqConflict => Ok(None),
            Ok(written) => {
                self.confirmed = sent;
                Ok(Some(written))
            }
            Err(error) => Err(error),
        }
    }

    /// Whether the log has lost its latest write. If the log has a later one, the next write finds out whose that is.
    fn is_rewound(&self) -> Result<bool, Error> {
        self.state().map(|state| state.seq <= self.latest.seq && state != self.latest)
    }

    fn state(&self) -> Result<ProducerState, Error> {
        self.client.producer_state(&self.source, &self.producer).map(comparable)
    }
}

/// A state is compared with what a write has left, of which only the position is known.
fn comparable(state: Option<ProducerState>) -> ProducerState {
    ProducerState { history: String::new(), earlier: Vec::new(), ..state.unwrap_or_default() }
}

fn next_heartbeat(expect_every_ms: Option<u64>) -> Instant {
    Instant::now()
        + Duration::from_millis(expect_every_ms.unwrap_or(u64::MAX) / HEARTBEATS_PER_PERIOD).min(HEARTBEAT_EVERY)
}

pub(crate) fn unmarked_checkpoint(state: &ProducerState) -> Option<String> {
    let text = state.checkpoint.as_deref()?;
    let is_mark = |mark: &str| state.continued && mark.len() + BEFORE_MARK.len() == MARK_BYTES;
    let unmarked = text.rsplit_once(BEFORE_MARK).filter(|(_, mark)| is_mark(mark)).map_or(text, |(before, _)| before);
    (!unmarked.is_empty()).then(|| unmarked.into())
}
