//! Feeds a source from Kafka: each topic is a relation, read as a table in which a key's latest record is its row.
//!
//! As in Kafka Connect's exactly-once sinks, the offsets are stored atomically with the rows, as the checkpoint, and never
//! in a consumer group. So at every cut, the relations hold exactly the committed records below the checkpoint's offsets.
//!
//! The snapshot, which is all that the topics hold at first, is one commit of the [`Sink`], so subscribers do not see old
//! history replayed. Every later commit fits one write: partitions interleave differently each time that they are read, so
//! a feed could not repeat a commit of which the source had a part.

mod checkpoint;
mod consumer;
mod topic;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use cutwater_client::Client;
use rdkafka::{Message, message::BorrowedMessage};

pub use self::consumer::read_properties;
use self::{
    checkpoint::Checkpoint,
    consumer::{Brokers, Polled, REQUEST_TIMEOUT, Reader},
    topic::{Change, Topic},
};
use crate::{Sink, SinkError};

/// A commit is closed at this size, so that with one more row it is still less than the sink sends in one write.
const COMMIT_BYTES: usize = 1 << 20;
/// How long a poll waits while there is nothing to commit.
const IDLE_POLL: Duration = Duration::from_millis(200);
/// How often the brokers are asked for new partitions.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(3);
/// Reading waits meanwhile, so one broker that hangs must not hold it up for long.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// What an operator can always do about a feed that has stopped.
const RESNAPSHOT: &str = "run the feed once with --resnapshot";

/// What to copy, and from where.
pub struct Options {
    /// `HOST:PORT` of some brokers, with commas between.
    pub brokers: String,
    /// Further properties of librdkafka, such as those for TLS and SASL.
    pub properties: Vec<(String, String)>,
    /// Each relation's name, with that of its topic.
    pub topics: Vec<(String, String)>,
    /// `RELATION.COLUMN`, with the text that stands for a null or missing field in it.
    pub nulls: Vec<(String, String)>,
    /// Whether a record that does not fit is left out. If not, it stops the feed.
    pub skip_bad_rows: bool,
    /// Whether to begin with a snapshot, whatever the checkpoint.
    pub resnapshot: bool,
}

/// Feeds the source until there is an error that only the operator can mend. A lost connection is none.
pub fn run(mut client: Client, source: &str, options: &Options) -> Result<Infallible> {
    let relations = Vec::from_iter(options.topics.iter().map(|(relation, _)| &**relation));
    loop {
        let mut sink = Sink::open_for_feed(client, source, &relations)?;
        let Err(error) = Feed::start(&mut sink, options).and_then(Feed::stream);
        if sink.is_held() {
            tracing::warn!("the source has part of a snapshot, and stays as it was until this feed goes on");
        }
        client = sink.close()?;
        let Some(SinkError::Rewound) = error.downcast_ref() else { return Err(error) };
        tracing::warn!("beginning again: {error}");
    }
}

struct Feed<'a> {
    sink: &'a mut Sink,
    brokers: Brokers,
    /// By their names.
    topics: BTreeMap<String, Topic>,
    skip_bad_rows: bool,
    /// How far the sink has been given the topics, committed or not.
    read: Checkpoint,
    /// About the size of what it has been given since the last commit.
    uncommitted_bytes: usize,
}

impl<'a> Feed<'a> {
    /// Finds out where the last feed left off, or else takes a snapshot.
    fn start(sink: &'a mut Sink, options: &Options) -> Result<Self> {
        let topics = Topic::map_all(sink, options)?;
        let brokers = Brokers::connect(options)?;
        let mut read = Checkpoint::new(brokers.cluster_id()?, &topics);
        let resumed = sink.checkpoint().filter(|_| !options.resnapshot).map(|text| read.resume(text)).transpose()?;
        let mut feed = Feed { sink, brokers, topics, skip_bad_rows: options.skip_bad_rows, read, uncommitted_bytes: 0 };
        feed.discover_partitions(|brokers, topic| brokers.partitions(topic, REQUEST_TIMEOUT))?;
        match resumed {
            Some(()) => feed.check_offsets()?,
            None => feed.snapshot()?,
        }
        Ok(feed)
    }

    /// Fails if records have expired unread, or a topic has become shorter. Not every broker would refuse such a fetch.
    fn check_offsets(&self) -> Result<()> {
        for (topic, offsets) in self.read.offsets() {
            for (partition, (offset, kept)) in
                offsets.iter().zip(self.brokers.watermarks(topic, offsets.len())?).enumerate()
            {
                let place = format!("topic `{topic}`, partition {partition}");
                let is_kept = (kept.start..=kept.end).contains(offset);
                ensure!(
                    is_kept,
                    "{place}: the feed left off at offset {offset}, but Kafka has {kept:?}; to take that, {RESNAPSHOT}"
                );
            }
        }
        Ok(())
    }

    /// Says whether there are new ones. They are read from offset 0.
    fn discover_partitions(&mut self, count: impl Fn(&Brokers, &str) -> Result<usize>) -> Result<bool> {
        let mut has_grown = false;
        for topic in self.topics.keys() {
            has_grown |= self.read.grow(topic, count(&self.brokers, topic)?)?;
        }
        Ok(has_grown)
    }

    /// Replaces the relations by what the topics hold. The topics take turns, as the end of a partition does not name its topic.
    fn snapshot(&mut self) -> Result<()> {
        let mut ends = Vec::new();
        for (topic, offsets) in self.read.offsets_mut() {
            let watermarks = self.brokers.watermarks(topic, offsets.len())?;
            *offsets = watermarks.iter().map(|range| range.start).collect();
            ends.push((topic.to_owned(), watermarks));
        }
        self.sink.restart();
        self.topics.values().for_each(|topic| self.sink.clear(&topic.relation));
        for (topic, watermarks) in ends {
            let reader = self.brokers.read(self.read.offsets().filter(|(name, _)| *name == topic))?;
            let mut unfinished = BTreeSet::from_iter((0..watermarks.len()).filter(|&it| !watermarks[it].is_empty()));
            while !unfinished.is_empty() {
                match reader.poll(IDLE_POLL)? {
                    Polled::Record(record) => {
                        self.apply(&record)?;
                        let partition = record.partition() as usize;
                        if record.offset() + 1 >= watermarks[partition].end {
                            unfinished.remove(&partition);
                        }
                    }
                    Polled::End(partition) => _ = unfinished.remove(&partition),
                    Polled::Nothing => {}
                }
            }
            self.catch_up_with(&reader)?;
        }
        self.commit()?;
        tracing::info!(position = self.sink.flush()?, "the snapshot is written");
        Ok(())
    }

    fn stream(mut self) -> Result<Infallible> {
        loop {
            let reader = self.brokers.read(self.read.offsets())?;
            let outcome = self.read_until_partitions_are_added(&reader);
            // All that precedes a bad record is kept, so the next feed begins at that record.
            self.commit()?;
            outcome?;
        }
    }

    /// Commits whenever no more has come. The sink joins commits while it waits for the cluster.
    fn read_until_partitions_are_added(&mut self, reader: &Reader) -> Result<()> {
        let mut discovered = Instant::now();
        loop {
            match reader.poll(if self.uncommitted_bytes == 0 { IDLE_POLL } else { Duration::ZERO })? {
                Polled::Record(record) => {
                    self.apply(&record)?;
                    if self.uncommitted_bytes < COMMIT_BYTES {
                        continue;
                    }
                }
                Polled::End(_) | Polled::Nothing => self.catch_up_with(reader)?,
            }
            self.commit()?;
            if discovered.elapsed() >= DISCOVERY_INTERVAL {
                // The reader reports whatever keeps the brokers from answering.
                if self.discover_partitions(|brokers, topic| {
                    Ok(brokers.partitions(topic, DISCOVERY_TIMEOUT).unwrap_or(0))
                })? {
                    return Ok(());
                }
                discovered = Instant::now();
            }
        }
    }

    fn apply(&mut self, record: &BorrowedMessage<'_>) -> Result<()> {
        let (name, partition, offset) = (record.topic(), record.partition(), record.offset());
        let (topic, place) = (&self.topics[name], || format!("topic `{name}`, partition {partition}, offset {offset}"));
        let change = match topic.convert(record.key(), record.payload()) {
            Ok(change) => Some(change),
            Err(error) if self.skip_bad_rows => {
                tracing::warn!("leaving out {}: {error:#}", place());
                topic.convert(record.key(), None).ok()
            }
            Err(error) => bail!("{}: {error:#}. To go on, leave the record out with --skip-bad-rows", place()),
        };
        self.uncommitted_bytes += change.as_ref().map_or(1, Change::bytes);
        match change {
            Some(Change::Upsert(row)) => self.sink.insert(&topic.relation, row)?,
            Some(Change::Delete(key)) => self.sink.delete(&topic.relation, &key)?,
            None => {}
        }
        self.read.advance(name, partition, offset + 1);
        Ok(())
    }

    /// Moves the offsets past aborted records and transaction markers, or their expiry would look like a loss.
    fn catch_up_with(&mut self, reader: &Reader) -> Result<()> {
        reader.for_each_position(|topic, partition, offset| self.read.advance(topic, partition, offset))
    }

    /// Writes nothing if nothing has been read, but still fails if the sink has.
    fn commit(&mut self) -> Result<()> {
        let checkpoint = self.read.to_json();
        self.uncommitted_bytes = 0;
        if self.sink.checkpoint() == Some(&checkpoint) {
            self.sink.durable_checkpoint()?;
        } else {
            self.sink.commit(Some(checkpoint))?;
        }
        Ok(())
    }
}
