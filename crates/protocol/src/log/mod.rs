//! What can be asked of the logs, and what they answer. The `Client` of `cutwater-log-client` carries both.
//!
//! Any request may be answered with [`Reply::Overloaded`] or [`Reply::Unknown`]. Each names its other replies.

pub mod archive;
pub mod backup;
pub mod batch;
pub mod envelope;
pub mod pages;
mod registry;
mod scope;
mod status;
pub mod subscriptions;
mod transaction;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cutwater_topology::{CatalogStamp, Publisher, QuotaExceeded, RelationTable, SourceId};
use serde::{Deserialize, Serialize};

pub use self::{registry::*, scope::*, status::*, transaction::*};
use crate::{
    Cut, Epoch, Lineage, Mark, Position, QueryId,
    catalog::{BrokenQueries, StoredCatalog},
    log::{
        archive::{ArchiveChange, Archives, Span, SpanPage},
        backup::{Export, Exported},
        batch::Batch,
        pages::{Page, PageToken},
        subscriptions::{Action, Outcome, Question, SubscriptionCommand},
    },
};

/// How long a write waits for the positions that it follows.
pub const FOLLOWS_TIMEOUT: Duration = Duration::from_secs(30);
/// The largest page that should be asked for.
pub const PAGE_BYTES: usize = cutwater_runtime::kib(256);

/// A request to the leader of one log. A tenant is a name, or `Shard::OPERATOR`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Appends to a source: [`Reply::Written`], [`Reply::Conflict`], [`Reply::Changed`], [`Reply::TimedOut`], [`Reply::QuotaExceeded`] or [`Reply::ProducerRefused`].
    Write {
        /// The source.
        source: SourceId,
        /// Its rows must fit the relations that it names: the log does not check them.
        batch: Batch,
    },
    /// Reads a source back: [`Reply::Page`] or [`Reply::Gone`].
    Read {
        /// The source.
        source: SourceId,
        /// Where the page is to begin.
        from: PageToken,
        /// How many transactions may end in it.
        limit: usize,
        /// How large it may be.
        bytes: usize,
    },
    /// Changes the registry.
    Change(Command),
    /// Finds queries by name, with every change that was answered before: [`Reply::Found`].
    Lookup {
        /// Whose.
        tenant: String,
        /// Which.
        names: Vec<String>,
    },
    /// Lists a tenant's queries, with every change that was answered before: [`Reply::Listed`].
    List {
        /// Whose.
        tenant: String,
        /// The last name of the page before.
        after: Option<String>,
        /// How large the page may be, unless it has only one query.
        bytes: usize,
    },
    /// Begins to save an answer, or asks how far that has come. The leader makes it a [`Command::GrantAnswer`], or if
    /// the disks have long had no room for the answer, a [`Command::Expire`].
    BeginSaving {
        /// Which.
        answer: AnswerId,
        /// How many bytes it has.
        size: u64,
    },
    /// Reads a piece of an answer that has been saved whole: [`Reply::Fetched`] or [`Reply::Gone`].
    Fetch {
        /// Which.
        answer: AnswerId,
        /// Where the piece before it ended.
        offset: u64,
    },
    /// Asks what the cut log knows of the cluster: [`Reply::Status`].
    Status,
    /// Asks for the latest cut, which is no earlier than any that anyone had heard of before: [`Reply::Tip`].
    Tip,
    /// Asks for a producer's latest write, with every write that was answered before: [`Reply::LatestWrite`] or [`Reply::ProducerRefused`].
    LatestWrite {
        /// The source.
        source: SourceId,
        /// The tenant whose producer it is, unless it is the source's own.
        tenant: Option<String>,
        /// The producer's name.
        producer: String,
    },
    /// Lists the queries of all tenants, with every change that was answered before: [`Reply::Scanned`].
    Scan {
        /// The first that is wanted, which need not exist.
        from: QueryName,
        /// How large the page may be, unless it has only one query.
        bytes: usize,
    },
    /// Lists the deleted queries that are still evaluated for a subscription, by tenant and id: [`Reply::Scanned`], without `next`. The last page is empty.
    ScanDeleted {
        /// The first that is wanted, which need not exist.
        from: (String, QueryId),
        /// How large the page may be, unless it has only one query.
        bytes: usize,
    },
    /// Asks for the catalog, with every change that was answered before: [`Reply::Catalog`].
    Catalog,
    /// Reads a log's state for a backup: [`Reply::Exported`] or [`Reply::Gone`].
    Export(Export),
    /// Reads a log's entries for an archive: [`Reply::Span`] or [`Reply::Gone`].
    Span(Span),
    /// Asks what the cut log has noted of the archives, and may have a later cut change that: [`Reply::Archives`].
    Archives(Option<ArchiveChange>),
    /// Asks for the version of a query's name, with every change that was answered before: [`Reply::Version`].
    Version {
        /// Whose.
        tenant: String,
        /// Which.
        name: String,
    },
    /// As [`Request::Catalog`], but asks for no more than [`Reply::CatalogVersion`].
    CatalogVersion,
    /// Asks what the producers that hold a source wait for: [`Reply::Hold`].
    Hold(SourceId),
    /// Keeps the floor, for one retention, from passing the cut at which it is due now: [`Reply::FloorHeld`].
    HoldFloor,
    /// The same at an earlier cut, unless that has been sealed.
    HoldFloorAt(Cut),
    /// Asks up to which position a source is as it was under a mark, with every write that was answered before: [`Reply::Reach`].
    Reach {
        /// The source.
        source: SourceId,
        /// The mark.
        mark: Mark,
    },
    /// Asks a source's leader of which epoch its cuts are: [`Reply::Epoch`].
    Epoch(SourceId),
    /// Records a source's relations in its log: [`Reply::Done`] or [`Reply::Contradicted`].
    Declare {
        /// The source.
        source: SourceId,
        /// All that it has had, and those that are staged.
        table: RelationTable,
    },
    /// Asks about named subscriptions.
    Subscriptions(Question),
    /// Counts a source's rows, with every write that was answered before: [`Reply::RowCounts`].
    CountRows(SourceId),
    /// Asks the cut log's leader for the time that the clocks of two of its servers have reached: [`Reply::Time`].
    Time,
    /// Has a source's log refuse the requests of any earlier catalog from now on: [`Reply::Done`].
    Fence(SourceId, CatalogStamp),
    /// Asks only whether the sender's catalog passes a source's fence, with every fence that was answered before: [`Reply::Done`].
    CheckFence(SourceId),
    /// Reads some of a source's rows, with every write that was answered before: [`Reply::Rows`] or [`Reply::Gone`].
    Rows(SourceId, RowsRequest),
}

impl Request {
    /// The log whose leader answers.
    pub fn log(&self) -> Publisher {
        match self {
            Request::Write { source, .. }
            | Request::Read { source, .. }
            | Request::LatestWrite { source, .. }
            | Request::Declare { source, .. }
            | Request::Reach { source, .. }
            | Request::Epoch(source)
            | Request::CountRows(source)
            | Request::Fence(source, _)
            | Request::CheckFence(source)
            | Request::Rows(source, _)
            | Request::Hold(source) => Publisher::Source(*source),
            Request::Change(_)
            | Request::BeginSaving { .. }
            | Request::Lookup { .. }
            | Request::Subscriptions(_)
            | Request::Version { .. }
            | Request::List { .. }
            | Request::Scan { .. }
            | Request::ScanDeleted { .. }
            | Request::Catalog
            | Request::CatalogVersion
            | Request::Fetch { .. } => Publisher::Registry,
            Request::Status | Request::Time | Request::Tip | Request::HoldFloor | Request::HoldFloorAt(_) => {
                Publisher::Cuts
            }
            Request::Export(export) => export.log,
            Request::Span(span) => span.log,
            Request::Archives(_) => Publisher::Cuts,
        }
    }

    /// How many bytes it has, encoded.
    pub fn size(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("every request can be encoded")
    }

    /// Whether it may be sent again when nobody knows what became of it.
    pub fn is_idempotent(&self) -> bool {
        match self {
            Request::Write { batch, .. } => batch.header().idempotency_key.is_some(),
            // The second would answer that the query is there already, or is not there: that nothing has changed.
            Request::Change(
                Command::Register(_) | Command::Delete { .. } | Command::RegisterAt { .. } | Command::DeleteAt { .. },
            ) => false,
            Request::Change(Command::ReplaceAt { .. }) => false,
            Request::Change(Command::Subscription(SubscriptionCommand { action, .. })) => {
                !matches!(action, Action::Define { .. } | Action::Delete(_))
            }
            _ => true,
        }
    }
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The batch is durable, and its last transaction has this position, under this mark.
    Written(Position, Mark),
    /// The last position that the log has as it was under the mark; 0 if it lacks the mark.
    Reach(Position),
    /// `None` if it has heard no cut.
    Epoch(Option<Epoch>),
    /// Nothing changed: the `seq` is old or was used for other changes, the name is that of another text, or the
    /// piece is not the next.
    Conflict,
    /// Nothing was written: no cut came to hold the positions to follow within [`FOLLOWS_TIMEOUT`].
    TimedOut,
    /// Some of a source's log.
    Page(Page),
    /// What was named is too old.
    Gone,
    /// The query is new.
    Created(QueryId),
    /// The query was there already, with the same text.
    Same(QueryId),
    /// The query is not registered, the answer not saved, or the batch not written.
    QuotaExceeded(QuotaExceeded),
    /// Nothing changed: the tenant has no query of this name.
    NoSuchQuery(String),
    /// The command is durable.
    Done,
    /// The answer has been granted, and so many of its bytes are durable.
    Saving(u64),
    /// A piece of a saved answer, and the size of the whole.
    Fetched(Bytes, u64),
    /// The seal is durable.
    Sealed,
    /// For each name, in order, its query if there is one.
    Found(Vec<Option<Query>>),
    /// A page of queries, in the order of their names.
    Listed {
        /// Each one's name and text.
        queries: Vec<(String, String)>,
        /// Whether another page follows.
        more: bool,
    },
    /// The state of the cluster.
    Status(Box<Status>),
    /// The latest cut.
    Tip(Tip),
    /// This attempt was refused. Try again later.
    Overloaded(Overload),
    /// No answer came. The request may or may not take effect.
    Unknown,
    /// A producer's latest write, if it has written.
    LatestWrite(Option<LatestWrite>),
    /// A page of all tenants' queries, in the order of their tenants and names.
    Scanned {
        /// The queries.
        queries: Vec<RegisteredQuery>,
        /// Where the next page begins, if one follows.
        next: Option<QueryName>,
    },
    /// The catalog.
    Catalog(StoredCatalog),
    /// Nothing changed: the query was compiled against a revision whose views are no longer all there.
    NoSuchView,
    /// Nothing changed, for the sake of these queries.
    WouldBreak(BrokenQueries),
    /// How far a log's state has come, for a backup.
    Exported(Exported),
    /// Some of a log's entries, for an archive.
    Span(SpanPage),
    /// What the cut log has noted of the archives.
    Archives(Archives),
    /// To a supervisor: this replica cannot recover, and would pass on the later catalog that it has.
    CatalogWanted,
    /// The version of a query's name.
    Version(QueryVersion),
    /// Nothing changed: another request for the name has been answered since its version was read.
    Stale,
    /// The version of the catalog.
    CatalogVersion(u64),
    /// What the producers that hold a source wait for.
    Hold(Hold),
    /// The index of each relation that has rows, and how many. While the source is held, no fewer than readers see.
    RowCounts(BTreeMap<usize, u64>),
    /// The floor is held.
    FloorHeld {
        /// Where. It is at least one retention old, and is not sealed.
        cut: Cut,
        /// For how long, which is the retention.
        lasts: Duration,
    },
    /// Nothing was declared: the log has other relations, for this reason.
    Contradicted(String),
    /// What has come of a request about named subscriptions.
    Subscriptions(Outcome),
    /// Nothing was written: the source is not as it was at the batch's `if_position`. It has this position now.
    Changed(Position),
    /// In milliseconds since 1970.
    Time(u64),
    /// Some copy has begun to save the answer. Only one whose own answer begins in the same way may go on.
    Begun(SavedPart),
    /// The query is new, and has taken the place of another.
    Replaced(QueryId),
    /// Nothing changed: a subscription would have had the query of this name, which has parameters.
    HasParameters(String),
    /// A page of a source's rows.
    Rows(RowsPage),
    /// The leads that have a cut.
    Leads(Vec<Lead>),
    /// Nothing changed: no fork of the tenant may begin before this cut.
    Claimed(Cut),
    /// Nothing was written, for the sake of a tenant's producer.
    ProducerRefused(ProducerRefusal),
    /// Nothing was written: it clears rows that an open replacement has cleared. Only the source is told which.
    BeingReplaced(Option<String>),
}

/// The first bytes of an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPart {
    /// How many.
    pub size: u64,
    checksum: u32,
}

impl SavedPart {
    /// That of some pieces, one after the other.
    pub fn of<'p>(pieces: impl IntoIterator<Item = &'p [u8]>) -> SavedPart {
        pieces.into_iter().fold(SavedPart::default(), SavedPart::followed_by)
    }

    /// The same with one more piece.
    pub fn followed_by(self, piece: &[u8]) -> SavedPart {
        SavedPart { size: self.size + piece.len() as u64, checksum: crc32c::crc32c_append(self.checksum, piece) }
    }

    /// Whether an answer begins with it.
    pub fn begins(self, answer: &[u8]) -> bool {
        self == SavedPart::of(answer.get(..self.size as usize))
    }
}

/// How far a source can be cut, and what must be in a cut before it can be cut further.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The furthest position that a cut could have now.
    pub stable: Position,
    /// What the latest writes of the producers that hold it follow, as far as its leader has seen those.
    pub awaited: Vec<(SourceId, Position)>,
}

/// The latest cut, and its history. The leader that answers has taken it itself, so no undone history has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The present epoch.
    pub epoch: Epoch,
    /// The cut.
    pub cut: Cut,
    /// Its steady time: milliseconds that go by at the same rate whatever is done to the clocks.
    pub steady: u64,
    /// The branches of all cuts of the epoch, even of those below the floor.
    pub lineage: Lineage,
    /// The last cut that was taken in a format before 10, if any was. Up to there, a negated `range` was served with another meaning.
    #[serde(default)]
    pub last_earlier: Option<Cut>,
    /// The same for a format before 11. Up to there, a `count` or `sum` had a way for each number of a `range`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_before_11: Option<Cut>,
    /// The same for a format before 13. Up to there, a generator or an aggregate could lose its meaning in a `coalesce`, a negation or a target.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_before_13: Option<Cut>,
}

/// Why requests are refused for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overload {
    /// Backpressure: too many bytes wait for the disks, or for the client to read them.
    InFlight,
    /// A log server's disk is below its low watermark.
    Disk,
    /// The source is [throttled](Throttles), and too many of its writes wait already.
    Lag,
    /// A transaction that has ended waits for other producers to release the source, so no new hold may begin.
    Held,
    /// The source's log has yet to declare the relations by which the write was encoded, or has others.
    Undeclared,
    /// History has gone back, or may have, so the cluster changes nothing.
    Halted,
    /// The write before this one in its pipeline has not come.
    OutOfTurn,
    /// Too many of the source's transactions wait for cuts of their own.
    Backlog,
    /// The gateway's catalog is earlier than the log requires: a source by its [fence](Request::Fence), and the others by the
    /// latest revision or revocation.
    Fenced,
    /// The source has yet to index its rows by their leading columns, for which no other write waits.
    Indexing,
}

impl std::fmt::Display for Overload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Overload::InFlight => "too many requests are in flight",
            Overload::Disk => "a log server lacks disk space: it is below its low watermark",
            Overload::Lag => "this source's writes come faster than they can be evaluated",
            Overload::Halted => "the log servers wait for their operator, and `cutwater status` says why",
            Overload::Held => "the producers that hold this source (its `held_by`) must first end their transactions",
            Overload::OutOfTurn => "the write before this one in its `pipeline` has not come",
            Overload::Backlog => "transactions that are `alone` come faster than they can be given cuts",
            Overload::Indexing => "the source is indexing its rows, so that it can find those of one account",
            Overload::Fenced => "this gateway has yet to get a new revision or revocation",
            Overload::Undeclared => "the source's log has not declared the relations that this gateway has",
        })
    }
}
