//! Feeds a source from Kafka: each topic is a relation, read as a table in which a key's latest record is its row.
//!
//! As in Kafka Connect's exactly-once sinks, the offsets are stored atomically with the rows, as the checkpoint, and never
//! in a consumer group. So at every cut, the relations hold exactly the committed records below the checkpoint's offsets.
//!
//! A commit ends only at a [boundary], so that no cut has part of a Kafka transaction, and nothing is given to the [`Sink`]
//! before the topics' [continuity] and [tombstones] have been checked. The snapshot, which is all that the topics hold at first,
//! is one commit, so subscribers do not see old history replayed.
//!
//! To a source that is `alone`, a commit ends at every boundary. Only within one partition can all be found, so there a feed of
//! several stops at a transaction. A snapshot that nobody asked for ends where the source left off, and so skips no state.
//!
//! Partitions interleave differently each time that they are read, so a feed cannot repeat a commit of which the source has
//! a part. Its first commit then reaches to where the topics end when it starts, which is beyond any such part.

mod boundary;
mod checkpoint;
mod connect;
mod connection;
mod consumer;
mod continuity;
mod debezium;
mod describe;
mod headers;
mod resume;
mod spelling;
mod tombstones;
mod topic;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use cutwater_client::Client;
use rdkafka::{Message, message::BorrowedMessage};

pub use self::consumer::read_properties;
use self::{
    boundary::{Batch, Boundaries, Offsets, Partition, Record, offset_in},
    checkpoint::Checkpoint,
    consumer::{Brokers, Polled, Reader, Unanswered, WARNING_INTERVAL, is_passing},
    continuity::{Unproven, Witness},
    resume::{Attempts, Outdated, Start},
    spelling::Spelling,
    tombstones::{Lapsed, Lease, Renewal},
    topic::{AmbiguousKey, Change, Topic},
};
use crate::{Relation, Sink, SinkError};

/// So much is read before the feed tries to commit, which is well below what the sink sends in one write.
const COMMIT_BYTES: usize = 1 << 20;
/// How long a poll waits while there is nothing to do, and the pause before the brokers are asked again.
const IDLE_POLL: Duration = Duration::from_millis(200);
/// How often the topics are looked up while nothing is read.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// After so long without that, Kafka may have been put back and have grown again, as while no feed runs.
const LONG_ABSENCE: Duration = Duration::from_secs(6);
/// What an operator can always do about a feed that has stopped.
const RESNAPSHOT: &str = "run the feed once with --resnapshot";
/// Why a feed stops that cannot end a snapshot where its source left off.
const SKIPS_STATES: &str =
    "it cannot end where the feed left off, and could skip states of this source, which is `alone`. To allow that";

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
    /// A relation's name, with an example of how its topic spells keys, or `any`.
    pub keys: Vec<(String, String)>,
    /// Whether a record that does not fit is left out. If not, it stops the feed.
    pub skip_bad_rows: bool,
    /// Whether to begin with a snapshot, whatever the checkpoint.
    pub resnapshot: bool,
    /// Whether a cut may have part of a Kafka transaction. If not, the feed waits for as long as transactions overlap.
    pub split_transactions: bool,
}

/// Feeds the source until there is an error that only the operator can mend. A lost connection is none.
pub fn run(mut client: Client, source: &str, options: &Options) -> Result<Infallible> {
    let relations = Vec::from_iter(options.topics.iter().map(|(relation, _)| &**relation));
    let mut attempts = Attempts { is_snapshot_ordered: options.resnapshot, ..Attempts::default() };
    let (mut widths, mut has_begun) = (BTreeMap::new(), false);
    loop {
        let mut sink = Sink::open_for_feed(client, source, &relations, || true)?;
        let Ok(narrowed) = Relation::narrow(sink.relations(), &relations, &mut widths) else {
            (client, attempts.is_rewound) = (sink.close()?, true);
            while let Err(lost) = Relation::narrow(&Relation::list(&client, source)?, &relations, &mut widths) {
                tracing::warn!("{lost}");
                thread::sleep(CHECK_INTERVAL);
            }
            continue;
        };
        let error = loop {
            let Err(error) = Feed::start(&mut sink, &narrowed, options, &mut attempts).and_then(Feed::stream);
            // The brokers have then answered once, so the options are right.
            has_begun |= is_passing(&error);
            if !(error.is::<Unanswered>() && has_begun) {
                break error;
            }
            tracing::warn!("waiting for Kafka: {error:#}");
            thread::sleep(CHECK_INTERVAL);
        };
        if sink.is_held() {
            tracing::warn!("the source has part of a change, and stays as it was until this feed goes on");
        }
        let needs_snapshot = error.is::<Outdated>() || (error.is::<Lapsed>() && !resume::is_snapshot(&sink));
        let is_doubt = needs_snapshot || error.is::<Unproven>();
        let reads_again = is_doubt || matches!(error.downcast_ref(), Some(SinkError::BecameAlone));
        client = sink.close()?;
        ensure!(
            is_doubt || !error.is::<Lapsed>(),
            "{error}; make that longer than a snapshot takes, and then {RESNAPSHOT}"
        );
        let is_rewound = matches!(error.downcast_ref(), Some(SinkError::Rewound));
        if !reads_again && !is_rewound {
            return Err(error);
        }
        attempts.is_rewound |= is_rewound;
        tracing::warn!("beginning again: {error}");
        (attempts.doubt, has_begun) = (needs_snapshot.then(|| error.to_string()), true);
    }
}

struct Feed<'a> {
    sink: &'a mut Sink,
    attempts: &'a mut Attempts,
    brokers: Brokers,
    /// By their names.
    topics: BTreeMap<String, Topic>,
    skip_bad_rows: bool,
    /// Whether this run began with a snapshot that was ordered, and so has no row that was made of an [`AmbiguousKey`].
    has_fresh_rows: bool,
    /// Whether it has looked for every boundary since its latest commit, as the source was `alone` then.
    is_alone: bool,
    /// Where the open snapshot must end, if the source is to have every state from there on. Later records are read again.
    limit: Option<Offsets>,
    /// What has been read, and not yet given to the sink.
    boundaries: Boundaries<Content>,
    /// How far the sink has been given the topics, committed or not.
    given: Checkpoint,
    /// By the names of their topics.
    renewals: BTreeMap<String, Renewal>,
    /// When the topics were last looked up.
    checked: Instant,
    /// When the feed last had nothing to wait for, or said what it waits for.
    reported: Instant,
}

/// What is kept of a record.
struct Content {
    /// `None` for a record that is left out. An error stops the feed when it gets there.
    change: Result<Option<Change>>,
    /// Whether it does not fit its relation.
    is_bad: bool,
    /// That of its key.
    spelling: Spelling,
    witness: Witness,
}

impl<'a> Feed<'a> {
    /// Finds out where the last feed left off, or else begins a snapshot.
    fn start(
        sink: &'a mut Sink,
        relations: &[Relation],
        options: &Options,
        attempts: &'a mut Attempts,
    ) -> Result<Self> {
        let topics = Topic::map_all(relations, options)?;
        let brokers = Brokers::connect(options)?;
        let mut given = Checkpoint::new(brokers.cluster_id()?, &topics);
        let mut limit = None;
        let (is_snapshot, unasked) = match attempts.choose_start(sink, &brokers, &topics, &given)? {
            Start::Resumed(stored) => {
                given = stored;
                (false, None)
            }
            Start::Snapshot(unasked) => {
                if let Some(why) = &unasked {
                    tracing::warn!("taking a snapshot, unless records have expired: {why}");
                    if sink.is_alone()? {
                        limit = Some(resume::left_off(sink, &brokers, &topics, &given, why)?);
                    }
                }
                topics.keys().try_for_each(|name| given.update(name, brokers.describe(name)?))?;
                (true, unasked)
            }
        };
        for (name, topic) in &topics {
            let retention = retention(&brokers, name, topic)?;
            let limited = Lease::limited(given.topic(name).lease, retention);
            given.set_lease(name, if is_snapshot { retention.map(Lease::from_now) } else { limited });
        }
        let mut needed = Offsets::new();
        for name in topics.keys().filter(|_| is_snapshot || sink.is_held()) {
            for (number, kept) in (0..).zip(brokers.watermarks(name, given.topic(name).offsets.len())?) {
                let partition = Partition { topic: name.clone(), number };
                if is_snapshot {
                    given.advance(&partition, kept.start);
                }
                let end = limit.as_ref().map_or(kept.end, |limit| offset_in(limit, &partition));
                needed.insert(partition, end);
            }
        }
        // This comes after all that can fail, as another attempt must find the checkpoint, and check it again.
        if is_snapshot {
            attempts.admit_snapshot(&mut given, unasked.as_ref())?;
            resume::restart(sink, unasked.is_some());
            topics.values().for_each(|topic| sink.clear(&topic.relation));
        }
        let boundaries = Boundaries::new(given.offsets(), needed, options.split_transactions);
        let (skip_bad_rows, renewals, now) = (options.skip_bad_rows, BTreeMap::new(), Instant::now());
        let (has_fresh_rows, is_alone) = (options.resnapshot, limit.is_some() || !is_snapshot && sink.is_alone()?);
        if is_alone && !is_snapshot && sink.is_held() {
            tracing::warn!("the source has part of a change, so all that the topics have now becomes one write");
        }
        Ok(Feed {
            sink,
            attempts,
            brokers,
            topics,
            skip_bad_rows,
            has_fresh_rows,
            is_alone,
            limit,
            boundaries,
            given,
            renewals,
            checked: now,
            reported: now,
        })
    }

    fn stream(mut self) -> Result<Infallible> {
        // A snapshot of empty topics reads nothing, and so would seal no batch.
        self.commit_at_boundary()?;
        loop {
            let mut offsets = self.given.offsets();
            offsets.extend(self.boundaries.read().clone());
            let (reader, had_limit) = (self.brokers.read(&offsets)?, self.limit.is_some());
            while self.given.offsets().len() == offsets.len() && self.limit.is_some() == had_limit {
                self.step(&reader)?;
            }
        }
    }

    fn step(&mut self, reader: &Reader) -> Result<()> {
        self.read(reader)?;
        if self.boundaries.is_boundary(&self.given.offsets()) {
            self.is_alone = self.sink.is_alone()?;
        }
        match self.look_up(reader) {
            Err(error) if error.is::<Unanswered>() => {
                self.report(|_| format!("waiting for Kafka: {error:#}"));
                thread::sleep(IDLE_POLL);
                // Without its inspection, the batch could become one write.
                if self.is_alone {
                    return Ok(());
                }
            }
            Err(error) => return Err(error),
            Ok(()) if self.boundaries.is_settled(&self.given.offsets()) => self.reported = Instant::now(),
            Ok(()) => self.report(Feed::why_it_waits),
        }
        if let Some(batch) = self.boundaries.release() {
            self.apply(batch)?;
        }
        // It fails if the sink has, though there is nothing to write.
        self.sink.durable_checkpoint()?;
        Ok(())
    }

    /// Reads until no more has come, or there is enough for a commit.
    fn read(&mut self, reader: &Reader) -> Result<()> {
        let (mut timeout, mut bytes) = (if self.boundaries.wants_seal() { Duration::ZERO } else { IDLE_POLL }, 0);
        while bytes < COMMIT_BYTES && !self.boundaries.is_full() {
            match reader.poll(timeout)? {
                Polled::Record(record) => bytes += self.receive(&record),
                Polled::End => {}
                Polled::Nothing => break,
            }
            timeout = Duration::ZERO;
        }
        // That moves the offsets past aborted records and transaction markers.
        reader.for_each_position(|partition, offset| self.boundaries.pass_over(partition, offset))
    }

    /// Gives about the size of the record's change.
    fn receive(&mut self, record: &BorrowedMessage<'_>) -> usize {
        let (partition, offset) =
            (Partition { topic: record.topic().into(), number: record.partition() }, record.offset());
        let topic = &self.topics[&partition.topic];
        let converted = topic.convert(record.key(), record.payload());
        let is_bad = converted.is_err();
        let mut change = match converted {
            Ok(change) => Ok(Some(change)),
            Err(error) if error.is::<AmbiguousKey>() && !(self.skip_bad_rows && self.has_fresh_rows) => Err(anyhow!(
                "{partition}, offset {offset}: {error:#}. To leave such records out, give both --skip-bad-rows and --resnapshot"
            )),
            Err(error) if self.skip_bad_rows => {
                tracing::warn!("leaving out {partition}, offset {offset}: {error:#}");
                Ok(topic.leave_out(record.key(), record.payload()))
            }
            Err(error) => Err(anyhow!(
                "{partition}, offset {offset}: {error:#}. To go on, leave the record out with --skip-bad-rows"
            )),
        };
        if self.given.origin.is_none() && topic.has_decoded_inner_decimals() {
            change = Err(Outdated(partition.topic.clone()).into());
        }
        let bytes = change.as_ref().ok().and_then(Option::as_ref).map_or(1, Change::bytes);
        let content =
            Content { change, is_bad, spelling: topic.spelling_of(record.key()), witness: Witness::of(record) };
        self.boundaries.receive(Record { partition, offset, transaction_end: None, content }, bytes);
        bytes
    }

    /// Asks the brokers what is needed to go on. Nothing is read meanwhile, so their answers are later than every record.
    fn look_up(&mut self, reader: &Reader) -> Result<()> {
        if self.checked.elapsed() >= CHECK_INTERVAL {
            self.brokers.log_errors();
            self.check_topics()?;
            self.topics.keys().for_each(|name| self.brokers.redirect(reader, name));
            self.pass_over_removed_records()?;
            self.renew_leases()?;
            if self.checked.elapsed() >= LONG_ABSENCE {
                // The reason may be a topic that has just been made anew.
                self.check_histories().or_else(|error| self.check_topics().and(Err(error)))?;
            }
            self.checked = Instant::now();
            if self.boundaries.is_settled(&self.given.offsets()) {
                self.sink.note_connected();
            }
        }
        while self.boundaries.wants_seal() {
            let partitions = self.given.offsets().into_keys();
            let horizon = match self.boundaries.splits_transactions {
                true => self.brokers.stable_offsets(partitions),
                false => self.brokers.high_watermarks(partitions),
            };
            self.check_topics()?;
            self.check_leases()?;
            // A partition that has just been found may have the rest of a transaction.
            let horizon = horizon?;
            if horizon.len() == self.given.offsets().len() {
                self.boundaries.seal(horizon, |topic| self.given.topic(topic).lease.is_some());
            }
        }
        self.boundaries.inspect(self.is_alone, |partition, offsets| self.brokers.spans(partition, offsets))
    }

    /// Fails unless the topics are the same as before, and finds their new partitions.
    fn check_topics(&mut self) -> Result<()> {
        for name in self.topics.keys() {
            let description = self.brokers.describe(name)?;
            let next = self.boundaries.pending().find(|record| record.partition.topic == *name);
            let next = next.map(|record| record.content.witness);
            continuity::check(&self.brokers, name, self.given.topic(name), &description, next)?;
            self.given.update(name, description)?;
        }
        Ok(())
    }

    fn check_histories(&self) -> Result<()> {
        self.topics.keys().try_for_each(|name| {
            let known = self.given.topic(name);
            let kept = self.brokers.watermarks(name, known.offsets.len())?;
            continuity::check_history(&self.brokers, name, known, &kept)
        })
    }

    /// Fails if a gap that has just been read may have been a tombstone.
    fn check_leases(&self) -> Result<()> {
        for name in self.topics.keys().filter(|name| self.boundaries.has_unsealed_gap(name)) {
            ensure!(!self.given.topic(name).lease.is_some_and(Lease::has_lapsed), Lapsed(name.clone()));
        }
        Ok(())
    }

    fn renew_leases(&mut self) -> Result<()> {
        for (name, topic) in &self.topics {
            let (retention, known) = (retention(&self.brokers, name, topic)?, self.given.topic(name));
            let (mut lease, offsets) = (known.lease, self.given.offsets());
            if lease.is_some_and(Lease::is_due) && !self.renewals.contains_key(name) {
                let lease = retention.map(Lease::from_now);
                let ends = self.brokers.high_watermarks(offsets.keys().filter(|it| it.topic == *name).cloned())?;
                self.renewals.insert(name.clone(), Renewal { lease, ends });
            }
            if self.renewals.get(name).is_some_and(|renewal| renewal.awaited(&offsets).next().is_none()) {
                lease = self.renewals.remove(name).and_then(|renewal| renewal.lease);
            }
            self.given.set_lease(name, Lease::limited(lease, retention));
        }
        self.commit_at_boundary()
    }

    /// A reader's position stays before the last records of a partition if they have been compacted away.
    fn pass_over_removed_records(&mut self) -> Result<()> {
        let renewing = self.renewals.values().flat_map(|renewal| renewal.awaited(self.boundaries.read()));
        for partition in Vec::from_iter(self.boundaries.awaited().chain(renewing).cloned()) {
            let (offset, end) = (offset_in(self.boundaries.read(), &partition), self.brokers.kept(&partition)?.end);
            if offset < end {
                let next = self.brokers.first_record(&partition, offset..end, |record| record.offset())?;
                self.boundaries.pass_over(&partition, next.unwrap_or(end));
                if next.is_some() {
                    // The reader is merely behind.
                    break;
                }
            }
        }
        Ok(())
    }

    fn apply(&mut self, Batch { mut records, mut ends, may_lack_records }: Batch<Content>) -> Result<()> {
        if let Some(limit) = &self.limit {
            ensure!(
                self.boundaries.is_boundary(limit),
                "the source needs a snapshot, but Kafka has compacted records away, so {SKIPS_STATES}, {RESNAPSHOT}"
            );
            records.retain(|record| record.offset < offset_in(limit, &record.partition));
            ends.iter_mut().for_each(|(partition, end)| *end = offset_in(limit, partition).min(*end));
        }
        let is_alone = self.is_alone && self.limit.is_none();
        if is_alone && may_lack_records {
            tracing::warn!(
                "Kafka has compacted records away before the feed read them, so all that the topics have now becomes one \
                 write. To see every state, make `min.compaction.lag.ms` longer than the feed is ever behind"
            );
        }
        for Record { partition, offset, transaction_end, content } in records {
            if is_alone {
                // The marker that ends a transaction may lie just before.
                self.given.advance(&partition, offset);
                self.commit_at_boundary()?;
            }
            if let Some(end) = transaction_end.filter(|_| self.limit.is_none()) {
                ensure!(
                    self.given.offsets().len() == 1,
                    "{partition}, offset {offset}: this record is of a transaction, and Kafka does not tell which records \
                     of other partitions are of it too. So the feed cannot write each transaction by itself, as a source \
                     that is `alone` needs. To write each record by itself, give --split-transactions. To keep \
                     transactions whole, feed one partition, or a source that is not `alone`"
                );
                self.boundaries.require(&partition, end);
            }
            let admitted = match content.change {
                Ok(Some(change)) => self.admit(change, &content.spelling, &partition, offset),
                other => other,
            };
            let relation = &self.topics[&partition.topic].relation;
            match admitted {
                Ok(Some(Change::Upsert(row))) => self.sink.insert(relation, row)?,
                Ok(Some(Change::Delete(key))) => self.sink.delete(relation, &key)?,
                Ok(Some(Change::Move { from, to })) => {
                    self.sink.delete(relation, &from)?;
                    self.sink.insert(relation, to)?;
                }
                Ok(Some(Change::Truncate)) => self.sink.clear(relation),
                Ok(None) => {}
                // What precedes a bad record is kept if it is whole, so the next feed begins at that record.
                Err(error) => return self.commit_at_boundary().and(Err(error)),
            }
            if content.is_bad {
                self.given.note_skipped(&partition.topic, &self.topics[&partition.topic]);
            }
            self.given.advance(&partition, offset + 1);
            self.given.set_witness(&partition.topic, content.witness);
        }
        ends.iter().for_each(|(partition, &offset)| self.given.advance(partition, offset));
        self.commit_at_boundary()
    }

    /// Judges what a record does not show by itself. `None` if it is left out.
    fn admit(
        &mut self,
        change: Change,
        spelling: &Spelling,
        partition: &Partition,
        offset: i64,
    ) -> Result<Option<Change>> {
        let (topic, known) = (&self.topics[&partition.topic], self.given.topic(&partition.topic));
        let (why, may_skip) = match (&change, known.spelling.difference(spelling)) {
            (Change::Truncate, _) if known.offsets.len() > 1 => (
                "this is Debezium's TRUNCATE, which has no order with the records of the topic's other partitions"
                    .into(),
                true,
            ),
            (_, Some(difference)) => {
                let name = &topic.relation.name;
                let why = format!(
                    "the key differs from the topic's other keys in {difference}, so two keys could become one row. Name \
                     the right spelling with --key {name}=EXAMPLE, or let all be one with --key {name}=any"
                );
                // Such a delete has no row to delete. But which of two spellings makes rows is not for their order to decide.
                (why, matches!(change, Change::Delete(_)) || topic.given_spelling().is_some())
            }
            (Change::Upsert(_), None) => {
                self.given.learn_spelling(&partition.topic, spelling);
                return Ok(Some(change));
            }
            _ => return Ok(Some(change)),
        };
        let advice = if may_skip { ". To leave the record out, give --skip-bad-rows" } else { "" };
        ensure!(may_skip && self.skip_bad_rows, "{partition}, offset {offset}: {why}{advice}");
        tracing::warn!("leaving out {partition}, offset {offset}: {why}");
        Ok(None)
    }

    /// The sink joins commits while it waits for the cluster.
    fn commit_at_boundary(&mut self) -> Result<()> {
        if !self.boundaries.is_boundary(&self.given.offsets()) {
            return Ok(());
        }
        let (checkpoint, is_snapshot) = (self.given.to_json(), resume::is_snapshot(self.sink));
        if self.sink.checkpoint() != Some(&checkpoint) {
            // The sink would not mark this write as netted.
            ensure!(
                self.is_alone || resume::may_skip_states(self.sink) || !self.sink.is_alone()?,
                SinkError::BecameAlone
            );
            self.sink.commit(Some(checkpoint))?;
            self.reported = Instant::now();
        }
        if is_snapshot {
            tracing::info!(position = self.sink.flush()?, "the snapshot is written");
            self.attempts.note_snapshot_written();
            if self.limit.take().is_some() {
                let splits_transactions = self.boundaries.splits_transactions;
                self.boundaries = Boundaries::new(self.given.offsets(), Offsets::new(), splits_transactions);
            }
            self.is_alone = self.sink.is_alone()?;
        }
        Ok(())
    }

    fn report(&mut self, why: impl FnOnce(&Self) -> String) {
        if self.reported.elapsed() >= WARNING_INTERVAL {
            tracing::warn!("{}", why(self));
            self.reported = Instant::now();
        }
    }

    fn why_it_waits(&self) -> String {
        let place = self.boundaries.awaited().next().map_or("a partition".into(), Partition::to_string);
        format!(
            "the source stays as it is until the feed has read to a point at which no Kafka transaction was open: {place} \
             has more to read, or an open transaction. If transactions always overlap, and subscribers may see part of \
             one, run the feed with --split-transactions"
        )
    }
}

/// For how long the topic keeps tombstones, if it removes them and they could delete a row.
fn retention(brokers: &Brokers, name: &str, topic: &Topic) -> Result<Option<u64>> {
    Ok(if topic.relation.has_key_columns() { tombstones::retention(&brokers.configuration(name)?) } else { None })
}
