//! Reading from the brokers, with librdkafka. It reconnects and follows leaders by itself.
//!
//! After most other errors it would go on beyond what it could not read. So only those that are known to lose nothing are
//! waited out, and any other stops the feed.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Range,
    path::Path,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rdkafka::{
    ClientConfig, ClientContext, Offset, TopicPartitionList,
    config::RDKafkaLogLevel,
    consumer::{BaseConsumer, Consumer, ConsumerContext},
    error::{KafkaError, RDKafkaErrorCode as Code},
    message::BorrowedMessage,
    topic_partition_list::TopicPartitionListElem,
};

use super::{
    Options, RESNAPSHOT,
    boundary::{Offsets, Partition},
    connection::Connection,
    describe::{Description, configuration, describe},
    headers::{Header, Scan, Span},
};

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const UNPOISONED: &str = "nothing panics while it logs";
/// The operator may change these. The group is never joined, and nothing is committed to it.
const DEFAULTS: [(&str, &str); 4] = [
    ("client.id", "cutwater"),
    ("group.id", "cutwater"),
    ("fetch.queue.backoff.ms", "10"),
    ("reconnect.backoff.max.ms", "1000"),
];
/// The feed is exact only with these.
const FIXED: [(&str, &str); 6] = [
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.partition.eof", "true"),
    ("allow.auto.create.topics", "false"),
    ("check.crcs", "true"),
];

/// What the brokers have not told, but may if they are asked again.
#[derive(Debug, thiserror::Error)]
#[error("cannot look up {0}")]
pub(super) struct Unanswered(String);

/// Why a record is [`Unanswered`], though the brokers have told that its partition reaches so far.
#[derive(Debug, thiserror::Error)]
#[error("the broker that serves it is behind, or away")]
struct Behind;

/// Whether something is [`Unanswered`] for a reason that no wrong option can be the cause of.
pub(super) fn is_passing(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().copied().or_else(|| error.downcast_ref::<KafkaError>()?.rdkafka_error_code());
    // The library drops its requests to a broker that another no longer lists.
    error.is::<Behind>() || code.is_some_and(|code| code == Code::DestroyBroker || is_transient(code))
}

/// A Kafka cluster.
pub(super) struct Brokers {
    config: ClientConfig,
    /// It fetches no records, so that a request for metadata never waits behind a long poll.
    metadata: BaseConsumer<Log>,
    /// Nor does this. For it a partition ends at its high watermark, and for the other before its first open transaction.
    uncommitted: BaseConsumer<Log>,
    /// These two are for headers. A connection goes by its broker's host and port.
    connections: BTreeMap<(String, u16), Connection>,
    scans: BTreeMap<Partition, Scan>,
}

/// Reads some partitions.
pub(super) struct Reader(BaseConsumer<Log>);

pub(super) enum Polled<'a> {
    Record(BorrowedMessage<'a>),
    /// Some partition has no more for now.
    End,
    Nothing,
}

impl Brokers {
    pub(super) fn connect(options: &Options) -> Result<Brokers> {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", &options.brokers);
        config.extend(DEFAULTS.into_iter().chain(FIXED).map(|(name, value)| (name.into(), value.into())));
        for (name, value) in &options.properties {
            let own = name.strip_prefix("topic.").unwrap_or(name);
            ensure!(FIXED.iter().all(|(fixed, _)| *fixed != own), "the feed sets the property `{name}` itself");
            config.set(name, value);
        }
        // The error's own text would show the property's value, which may be a password.
        let metadata = config.create_with_context(Log::default()).map_err(|error| match error {
            KafkaError::ClientConfig(_, reason, ..) => anyhow::Error::msg(reason),
            error => error.into(),
        })?;
        let uncommitted =
            config.clone().set("isolation.level", "read_uncommitted").create_with_context(Log::default())?;
        Ok(Brokers { config, metadata, uncommitted, connections: BTreeMap::new(), scans: BTreeMap::new() })
    }

    /// Fails unless a broker answers. Not every kind of broker has an id.
    pub(super) fn cluster_id(&self) -> Result<Option<String>> {
        let answer = self.metadata.fetch_metadata(None, REQUEST_TIMEOUT);
        self.log_errors();
        // As text, so that it does not count as passing: the options may be wrong.
        answer
            .map_err(|error| anyhow!("{error}"))
            .with_context(|| Unanswered("its brokers".into()))
            .with_context(|| format!("cannot reach Kafka at {}", self.config.get("bootstrap.servers").unwrap_or("")))?;
        Ok(self.metadata.client().fetch_cluster_id(REQUEST_TIMEOUT))
    }

    /// Any broker may be behind, but not on a partition that it has taken or served a record of. So all must agree.
    pub(super) fn describe(&self, topic: &str) -> Result<Description> {
        self.describe_through(&self.metadata, topic)
    }

    /// The client then knows the latest leaders that any broker does: of all answers, it keeps those of the highest epoch.
    fn describe_through(&self, consumer: &BaseConsumer<Log>, topic: &str) -> Result<Description> {
        let ask = || {
            let metadata = consumer.fetch_metadata(Some(topic), REQUEST_TIMEOUT)?;
            let brokers = Vec::from_iter(metadata.brokers().iter().map(|broker| broker.id()));
            let mut answers = describe(consumer.client(), &brokers, topic, REQUEST_TIMEOUT)?;
            answers.dedup();
            ensure!(answers.len() == 1, "the brokers do not agree on its id and partitions");
            Ok(answers.remove(0))
        };
        ask().inspect_err(|_| self.log_errors()).with_context(|| Unanswered(format!("topic `{topic}`")))
    }

    /// A leader that has not heard of its successor gives a reader no error, and no more records. So that asks all brokers
    /// too. Its requests wait behind its long polls, and the library heeds their answers though nobody waits for them.
    pub(super) fn redirect(&self, reader: &Reader, topic: &str) {
        if let Ok(metadata) = self.metadata.fetch_metadata(Some(topic), REFRESH_TIMEOUT) {
            let brokers = Vec::from_iter(metadata.brokers().iter().map(|broker| broker.id()));
            _ = describe(reader.0.client(), &brokers, topic, Duration::ZERO);
        }
    }

    pub(super) fn configuration(&self, topic: &str) -> Result<BTreeMap<String, String>> {
        let answer = configuration(self.metadata.client(), topic, REQUEST_TIMEOUT);
        answer.with_context(|| Unanswered(format!("the configuration of topic `{topic}`")))
    }

    /// The offsets that a partition has, up to its first open transaction.
    pub(super) fn kept(&self, partition: &Partition) -> Result<Range<i64>> {
        let answer = self.metadata.fetch_watermarks(&partition.topic, partition.number, REQUEST_TIMEOUT);
        let answer = answer.inspect_err(|_| refresh(&self.metadata, &partition.topic));
        answer.map(|(low, high)| low..high).with_context(|| Unanswered(format!("the offsets of {partition}")))
    }

    /// The same for each partition of a topic.
    pub(super) fn watermarks(&self, topic: &str, partitions: usize) -> Result<Vec<Range<i64>>> {
        (0..partitions as i32).map(|number| self.kept(&Partition { topic: topic.into(), number })).collect()
    }

    /// Where these partitions end, with the records of open transactions.
    pub(super) fn high_watermarks(&self, partitions: impl Iterator<Item = Partition>) -> Result<Offsets> {
        self.ends(&self.uncommitted, partitions)
    }

    /// Where they end before their first open transactions. Compaction looks no further.
    pub(super) fn stable_offsets(&self, partitions: impl Iterator<Item = Partition>) -> Result<Offsets> {
        self.ends(&self.metadata, partitions)
    }

    fn ends(&self, consumer: &BaseConsumer<Log>, partitions: impl Iterator<Item = Partition>) -> Result<Offsets> {
        let (mut ends, mut topics) = (TopicPartitionList::new(), BTreeSet::new());
        for Partition { topic, number } in partitions {
            ends.add_partition_offset(&topic, number, Offset::End)?;
            topics.insert(topic);
        }
        // A leader that has not heard of its successor tells its own old end, and no error.
        for topic in &topics {
            self.describe_through(consumer, topic)?;
        }
        let answer = consumer.offsets_for_times(ends, REQUEST_TIMEOUT).inspect_err(|_| self.log_errors());
        let ends = answer.with_context(|| Unanswered("where the topics end".into()))?;
        let offset = |end: &TopicPartitionListElem<'_>| match (end.error(), end.offset()) {
            (Ok(()), Offset::Offset(offset)) => Ok((partition_of(end), offset)),
            _ => bail!(Unanswered(format!("the end of {}", partition_of(end)))),
        };
        ends.elements().iter().map(offset).collect()
    }

    /// Looks at the first committed record from the start of `offsets` on. Gives `None` only if a fetch has gone through
    /// all of them, as the replica that serves it may be behind the one that told where the partition ends.
    pub(super) fn first_record<T>(
        &self,
        partition: &Partition,
        offsets: Range<i64>,
        look: impl FnOnce(&BorrowedMessage<'_>) -> T,
    ) -> Result<Option<T>> {
        let offset = offsets.start;
        let (reader, began) = (self.read(&Offsets::from([(partition.clone(), offset)]))?, Instant::now());
        while let Some(left) = REQUEST_TIMEOUT.checked_sub(began.elapsed()) {
            match reader.poll(left)? {
                Polled::Record(record) => return Ok(Some(look(&record))),
                Polled::End if reader.0.context().latest_end() >= Some(offsets.end) => return Ok(None),
                Polled::End | Polled::Nothing => {}
            }
        }
        Err(Behind).context(Unanswered(format!("{partition}, offset {offset}")))
    }

    /// What is at these offsets, which a reader has passed.
    pub(super) fn spans(&mut self, partition: &Partition, offsets: Range<i64>) -> Result<Vec<Span>> {
        let (mut scan, start) = (self.scans.remove(partition).unwrap_or_default(), offsets.start);
        let spans = scan.spans(offsets, |offset| self.headers(partition, offset));
        if spans.is_ok() {
            self.scans.insert(partition.clone(), scan);
        } else {
            let has_expired = self.kept(partition)?.start > start;
            ensure!(!has_expired, "{partition}: offset {start} has expired while the feed read it; {RESNAPSHOT}");
        }
        spans.with_context(|| Unanswered(format!("the headers of {partition}")))
    }

    /// Those of the batches from this offset on, from the partition's leader. The last reaches beyond the offset.
    fn headers(&mut self, partition: &Partition, offset: i64) -> Result<Vec<Header>> {
        let metadata = self.metadata.fetch_metadata(Some(&partition.topic), REQUEST_TIMEOUT)?;
        let own = metadata.topics().iter().flat_map(|topic| topic.partitions()).find(|it| it.id() == partition.number);
        let leader = metadata.brokers().iter().find(|it| own.is_some_and(|own| own.leader() == it.id()));
        let leader = leader.context("it has no leader")?;
        let address = (leader.host().to_owned(), leader.port().try_into()?);
        // The broker may have closed a connection that was idle.
        let reused = self.connections.remove(&address).and_then(|mut it| Some((it.fetch(partition, offset).ok()?, it)));
        let (data, connection) = match reused {
            Some(reused) => reused,
            None => {
                let mut connection = Connection::open(&self.config, &address.0, address.1)?;
                (connection.fetch(partition, offset)?, connection)
            }
        };
        self.connections.insert(address, connection);
        // An answer without records shows nothing: a broker also gives it if a read from tiered storage takes too long.
        let headers = Header::parse_all(data.records.unwrap_or_default())?;
        ensure!(headers.last().is_some_and(|last| last.offsets.end > offset), Behind);
        Ok(headers)
    }

    /// Reads these partitions, given the next offset of each.
    pub(super) fn read(&self, offsets: &Offsets) -> Result<Reader> {
        let mut assignment = TopicPartitionList::new();
        for (Partition { topic, number }, &offset) in offsets {
            assignment.add_partition_offset(topic, *number, Offset::Offset(offset))?;
        }
        let consumer: BaseConsumer<Log> = self.config.create_with_context(Log::default())?;
        consumer.assign(&assignment)?;
        Ok(Reader(consumer))
    }

    /// The library logs why a connection failed only as its errors are polled.
    pub(super) fn log_errors(&self) {
        for consumer in [&self.metadata, &self.uncommitted] {
            while consumer.poll(Duration::from_millis(1)).is_some() {}
        }
    }
}

impl Reader {
    pub(super) fn poll(&self, timeout: Duration) -> Result<Polled<'_>> {
        match self.0.poll(timeout) {
            Some(Ok(record)) => Ok(Polled::Record(record)),
            Some(Err(KafkaError::PartitionEOF(_))) => Ok(Polled::End),
            Some(Err(KafkaError::MessageConsumption(code))) if is_transient(code) => Ok(Polled::Nothing),
            Some(Err(KafkaError::MessageConsumption(Code::AutoOffsetReset | Code::LogTruncation))) => {
                let reason = self.0.context().latest_error();
                bail!(
                    "Kafka no longer has the records at which the feed left off ({reason}); to take what it has, {RESNAPSHOT}"
                )
            }
            Some(Err(error)) => bail!("cannot read from Kafka: {error}: {}", self.0.context().latest_error()),
            None => Ok(Polled::Nothing),
        }
    }

    /// Gives the offset after all that has been polled or passed over, for each partition that has moved.
    pub(super) fn for_each_position(&self, mut note: impl FnMut(&Partition, i64)) -> Result<()> {
        for position in self.0.position()?.elements() {
            if let Offset::Offset(offset) = position.offset() {
                note(&partition_of(&position), offset);
            }
        }
        Ok(())
    }
}

/// Passes on what the library says, less the ends of partitions and its many reports of one outage.
#[derive(Default)]
struct Log {
    /// The library tells the details of an error only to its context.
    latest_error: Mutex<String>,
    /// The offset at which a fetch last found a partition's end, which the crate `rdkafka` passes on only in that text.
    latest_end: Mutex<Option<i64>>,
    warned: Mutex<Option<Instant>>,
}

impl Log {
    fn latest_error(&self) -> String {
        self.latest_error.lock().expect(UNPOISONED).clone()
    }

    fn latest_end(&self) -> Option<i64> {
        *self.latest_end.lock().expect(UNPOISONED)
    }
}

impl ConsumerContext for Log {}

impl ClientContext for Log {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        // A failed connection is also reported as an error.
        if level as i32 <= RDKafkaLogLevel::Warning as i32 && facility != "FAIL" {
            tracing::warn!("{message}");
        } else {
            tracing::debug!("{message}");
        }
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() == Some(Code::PartitionEOF) {
            let offset = reason.split_once("at offset ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
            *self.latest_end.lock().expect(UNPOISONED) = offset;
            return;
        }
        // The library looks the group up, though the feed has no use for it.
        if error.rdkafka_error_code() == Some(Code::GroupAuthorizationFailed) {
            return;
        }
        reason.clone_into(&mut self.latest_error.lock().expect(UNPOISONED));
        let mut warned = self.warned.lock().expect(UNPOISONED);
        if warned.is_none_or(|warned| warned.elapsed() >= WARNING_INTERVAL) {
            *warned = Some(Instant::now());
            tracing::warn!("Kafka: {reason}");
        }
    }
}

/// Reads a file that has a `NAME=VALUE` on each line, but for blank ones and those that begin with `#`.
pub fn read_properties(path: &Path) -> Result<Vec<(String, String)>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let property = |(number, line): (usize, &str)| {
        let (name, value) = line.split_once('=').with_context(|| format!("{}:{number}: no `=`", path.display()))?;
        Ok((name.trim().to_owned(), value.trim().to_owned()))
    };
    let lines = (1..).zip(text.lines().map(str::trim));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).map(property).collect()
}

/// The library does not always learn of a new partition or leader from a request that has failed for want of it.
fn refresh(consumer: &BaseConsumer<Log>, topic: &str) {
    _ = consumer.fetch_metadata(Some(topic), REFRESH_TIMEOUT);
}

fn partition_of(element: &TopicPartitionListElem<'_>) -> Partition {
    Partition { topic: element.topic().into(), number: element.partition() }
}

fn is_transient(code: Code) -> bool {
    matches!(
        code,
        Code::AllBrokersDown
            | Code::BrokerTransportFailure
            | Code::Resolve
            | Code::OperationTimedOut
            | Code::RequestTimedOut
            | Code::NetworkException
            | Code::BrokerNotAvailable
            | Code::LeaderNotAvailable
            | Code::NotLeaderForPartition
            | Code::CoordinatorNotAvailable
            | Code::CoordinatorLoadInProgress
            | Code::NotCoordinator
            | Code::GroupAuthorizationFailed
            // The library also says these of a broker that goes away during a handshake.
            | Code::Authentication
            | Code::SSL
    )
}
