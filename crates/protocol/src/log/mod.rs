//! What can be asked of the logs, and what they answer. The `Client` of `cutwater-log-client` carries both.
//!
//! Any request may be answered with [`Reply::Overloaded`] or [`Reply::Unknown`]. Each names its other replies.

pub mod backup;
pub mod batch;
pub mod envelope;
pub mod pages;
pub mod subscriptions;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cutwater_rows::Changes;
use cutwater_runtime::NodeId;
use cutwater_topology::{ProgramId, Publisher, QuotaExceeded, RelationTable, SourceId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{
    BehindDigest, Cut, Epoch, Lineage, Mark, Position, QueryId,
    catalog::{BrokenQueries, CatalogChange, StoredCatalog},
    log::{
        backup::{Export, Exported},
        batch::{Batch, Note},
        pages::{Page, PageToken},
        subscriptions::{Action, Outcome, Question, SubscriptionCommand},
    },
    report::HostStatus,
    report::{Failure, Report},
};

/// How long a write waits for the positions that it follows.
pub const FOLLOWS_TIMEOUT: Duration = Duration::from_secs(30);
/// The largest page that should be asked for.
pub const PAGE_BYTES: usize = cutwater_runtime::kib(256);

/// A request to the leader of one log. A tenant is a name, or `Shard::OPERATOR`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Appends to a source: [`Reply::Written`], [`Reply::Conflict`], [`Reply::Changed`] or [`Reply::TimedOut`].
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
    /// Begins to save an answer, or asks how far that has come. The leader makes it a [`Command::GrantWithin`], or if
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
    /// Asks for a producer's latest write, with every write that was answered before: [`Reply::LatestWrite`].
    LatestWrite {
        /// The source.
        source: SourceId,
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
    /// Asks for the catalog, with every change that was answered before: [`Reply::Catalog`].
    Catalog,
    /// Reads a log's state for a backup: [`Reply::Exported`] or [`Reply::Gone`].
    Export(Export),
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
}

/// A tenant, and the name of one of its queries.
pub type QueryName = (String, String);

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
            | Request::Hold(source) => Publisher::Source(*source),
            Request::Change(_)
            | Request::BeginSaving { .. }
            | Request::Lookup { .. }
            | Request::Subscriptions(_)
            | Request::Version { .. }
            | Request::List { .. }
            | Request::Scan { .. }
            | Request::Catalog
            | Request::CatalogVersion
            | Request::Fetch { .. } => Publisher::Registry,
            Request::Status | Request::Tip | Request::HoldFloor => Publisher::Cuts,
            Request::Export(export) => export.log,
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
            Request::Change(Command::Subscription(SubscriptionCommand { action, .. })) => {
                !matches!(action, Action::Define { .. } | Action::Delete(_))
            }
            _ => true,
        }
    }
}

/// A transaction by itself, as a page has it: the fields of a [`Header`](crate::log::batch::Header), and then its changes. The
/// [`Parser`](crate::log::pages::Parser) knows their order. To be written, it is made a [`Batch`] of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Makes a retry safe.
    pub idempotency_key: Option<IdempotencyKey>,
    /// Keeps it out of every cut that lacks these positions.
    pub follows: Vec<(SourceId, Position)>,
    /// What its producer wanted kept with it.
    pub checkpoint: Option<String>,
    /// Keeps it out of every cut until its producer writes without this.
    pub continued: bool,
    /// The indexes in the source of the relations that it empties first.
    pub clears: Vec<usize>,
    /// Its `alone` and its `meta`.
    pub note: Note,
    /// Each relation's index, with rows to delete. These apply before the inserts, whatever their sign.
    pub deletes: Vec<(usize, Changes)>,
    /// The same, with rows to insert.
    pub inserts: Vec<(usize, Changes)>,
}

/// A producer's name and sequence number, by which a retry is recognised, as with Kafka's idempotent producer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    /// The producer's name.
    pub producer: String,
    /// Rises with each of its transactions.
    pub seq: u64,
}

impl IdempotencyKey {
    /// Whether it leaves a gap after its producer's latest `seq`. That counts as 0 for a producer that has not written.
    pub fn skips_after(&self, latest: Option<u64>) -> bool {
        self.seq.saturating_sub(latest.unwrap_or(0)) > 1
    }
}

/// Where a producer left off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestWrite {
    /// That of its last transaction.
    pub seq: u64,
    /// That transaction's position.
    pub position: Position,
    /// The mark under which it was written.
    pub mark: Mark,
    /// The same three of the writes that were unanswered when it was sent, in order.
    pub earlier: Vec<(u64, Position, Mark)>,
    /// What came with it.
    pub checkpoint: Option<String>,
    /// Whether it was `continued`, so that the producer holds its source.
    pub continued: bool,
}

/// A query, as its tenant makes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// Whose.
    pub tenant: String,
    /// Its name.
    pub name: String,
    /// Its rules, which have been checked.
    pub text: String,
    /// The views that it names. Builds before 0.4.0 left out those that its answer does not need.
    pub views: Vec<ViewId>,
}

/// What a client knew of a query's name, when it set out to register or delete it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryVersion {
    /// How many such requests of its tenant the registry had answered.
    pub requests: u64,
    /// The query that had the name.
    pub query: Option<QueryId>,
}

/// Names a query's answer at its acknowledged cut, or at the last cut before a gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerId {
    /// Whose.
    pub tenant: String,
    /// Which.
    pub query: QueryId,
    /// The cursor's epoch.
    pub epoch: Epoch,
    /// Its cut.
    pub cut: Cut,
}

/// A piece of a query's answer at the last cut before a gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapAnswerPiece {
    /// Which answer.
    pub answer: AnswerId,
    /// The query has had that answer from this cut on.
    pub since: Cut,
    /// How many bytes the whole has.
    pub size: u64,
    /// Where the piece begins.
    pub offset: u64,
    /// About [`PAGE_BYTES`] at most.
    pub bytes: Bytes,
    /// How many bytes its tenant's gap answers may have together. The leader sets it.
    pub quota: u64,
    /// And all tenants'. The leader sets it too.
    pub capacity: u64,
}

/// How large all tenants' saved answers could be together, in format 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format3Allowance {
    /// For those that the registry has.
    pub memory: u64,
    /// For those, and the ones that it has lately dropped.
    pub disk: u64,
}

/// A transaction on the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Makes a query: [`Reply::Created`], [`Reply::Same`], [`Reply::Conflict`], [`Reply::QuotaExceeded`] or
    /// [`Reply::NoSuchView`]. The leader logs it as a [`Command::RegisterWithin`].
    Register(Registration),
    /// Deletes a query: [`Reply::Done`] or [`Reply::NoSuchQuery`].
    Delete {
        /// Whose.
        tenant: String,
        /// Its name.
        name: String,
    },
    /// Moves the acknowledged cut of all these queries or of none: [`Reply::Done`], [`Reply::NoSuchQuery`], or
    /// [`Reply::Gone`] if the cut is below the seal or older than one of them. An older cut changes nothing.
    Acknowledge {
        /// Whose.
        tenant: String,
        /// Which.
        names: Vec<String>,
        /// The cursor's epoch.
        epoch: Epoch,
        /// The cursor's cut.
        cut: Cut,
        /// The registry's position at that cut; 0 if the cut is below the floor.
        registry: Position,
    },
    /// Records that a query has failed, unless that is known or the query is gone: [`Reply::Done`].
    Fail {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// Why.
        reason: String,
    },
    /// Only in logs of format 3: as [`Command::GrantWithin`], but an answer beyond its tenant's share ends its query.
    Grant {
        /// Which.
        answer: AnswerId,
        /// How many bytes it has.
        size: u64,
        /// What the share is of.
        allowance: Format3Allowance,
    },
    /// Saves the next piece of an answer: the replies of [`Command::GrantWithin`], or [`Reply::Conflict`] if it is
    /// not the next. Any copy of the evaluator may go on where another has stopped, so all must have the same bytes.
    Save {
        /// Which.
        answer: AnswerId,
        /// Where the piece begins.
        offset: u64,
        /// About [`PAGE_BYTES`] at most. It may end within a row.
        piece: Bytes,
    },
    /// From the cut log: refuses acknowledgements below a cut from now on. [`Reply::Sealed`].
    Seal {
        /// The cut's epoch.
        epoch: Epoch,
        /// The floor to be.
        cut: Cut,
    },
    /// What a leader makes of [`Command::Register`].
    RegisterWithin {
        /// The query.
        registration: Registration,
        /// How many its tenant may have.
        quota: u64,
    },
    /// What a leader makes of [`Request::BeginSaving`]: [`Reply::Saving`]; or [`Reply::Done`] if the answer is whole, or the floor
    /// does not wait for it. If it does not fit, its cursor expires: [`Reply::QuotaExceeded`], or [`Reply::Gone`] for lack of space.
    GrantWithin {
        /// Which.
        answer: AnswerId,
        /// How many bytes it has.
        size: u64,
        /// How many its tenant's answers may have together.
        quota: u64,
        /// And all tenants'.
        capacity: u64,
    },
    /// Lets a cursor expire, as its answer cannot be saved: [`Reply::Gone`], or [`Reply::Done`] if the floor does not wait
    /// for that answer.
    Expire(AnswerId),
    /// Replaces the catalog: [`Reply::Done`]; [`Reply::Conflict`] if another version has come first; or [`Reply::WouldBreak`].
    SetCatalog(CatalogChange),
    /// As [`Command::Register`], but in place of making a query at a version that has passed, [`Reply::Stale`].
    RegisterAt {
        /// The query.
        registration: Registration,
        /// That of its name.
        version: QueryVersion,
        /// How many its tenant may have. The leader sets it.
        quota: u64,
        /// How many bytes their texts may have together. The leader sets it too.
        memory: u64,
    },
    /// As [`Command::Delete`], but [`Reply::NoSuchQuery`] if the version's query is gone, whatever has its
    /// name now. In place of deleting a query at a version that has passed, [`Reply::Stale`].
    DeleteAt {
        /// Whose.
        tenant: String,
        /// Its name.
        name: String,
        /// That of the name.
        version: QueryVersion,
    },
    /// As [`Command::Seal`], which only logs before format 8 have. The cursors of an earlier epoch expire, where that forgets them.
    SealAndExpire {
        /// The cut's epoch.
        epoch: Epoch,
        /// The floor to be.
        cut: Cut,
    },
    /// As [`Command::Seal`], for some queries whose diffs are to be dropped ahead of the floor.
    SealQueries {
        /// Whose.
        tenant: String,
        /// The cuts' epoch.
        epoch: Epoch,
        /// Each query, with the last cut whose diff it is to lose.
        cuts: Vec<(QueryId, Cut)>,
    },
    /// Lets the floor pass an answer that is to be saved later: [`Reply::Done`]. The leader refuses it, with
    /// [`Reply::Overloaded`], while the logs have room for the floor to wait.
    Postpone(AnswerId),
    /// Only in logs of formats 8 and 9: a [`Command::SaveGapAnswer`] without a note.
    SaveBareGapAnswer(GapAnswerPiece),
    /// Drops a tenant's gap answers at a cut: [`Reply::Done`].
    DropGapAnswers {
        /// Whose.
        tenant: String,
        /// The last cut before their gap.
        cut: Cut,
    },
    /// Only in logs of formats 8 and 9. Nothing reads the work that it records, but it may take a position.
    RecordWork {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// How much.
        work: u64,
    },
    /// As [`Command::SetCatalog`], but of any version, and only for a registry that has no catalog.
    ResumeCatalog(CatalogChange),
    /// Changes a named subscription.
    Subscription(SubscriptionCommand),
    /// What a leader makes of [`Command::SealAndExpire`].
    SealAbove {
        /// The cut's epoch.
        epoch: Epoch,
        /// The floor to be.
        cut: Cut,
        /// The registry's position at the present floor.
        floor: Position,
    },
    /// As [`Command::Fail`], for a query that has had answers.
    FailAfter {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// Why.
        reason: String,
        /// The last cut at which it has one.
        last: Cut,
    },
    /// Saves the next piece of an answer at the last cut before a gap, with the replies of [`Command::Save`].
    /// A first piece that has come before is answered with where to go on. The bytes are a note, for the evaluators to read.
    SaveGapAnswer(GapAnswerPiece, Bytes),
    /// As [`Command::Acknowledge`], for a cursor at which some tenants are behind.
    AcknowledgePartial {
        /// Whose.
        tenant: String,
        /// Which.
        names: Vec<String>,
        /// The cursor.
        cursor: (Epoch, Cut, BehindDigest),
        /// The registry's position at that cut; 0 if the cut is below the floor.
        registry: Position,
    },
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
    /// The query is not registered, or the answer not saved.
    QuotaExceeded(QuotaExceeded),
    /// Nothing changed: the tenant has no query of this name.
    NoSuchQuery(String),
    /// The command is durable.
    Done,
    /// The answer has been granted, and so many of its bytes are durable.
    Saving(u64),
    /// A piece of a saved answer.
    Fetched(Bytes),
    /// The seal is durable.
    Sealed {
        /// Whether the answer of every query that is acknowledged below it has been saved.
        settled: bool,
    },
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
    /// The branches of all cuts of the epoch, even of those below the floor.
    pub lineage: Lineage,
    /// The last cut that was taken in a format before 10, if any was. Up to there, a negated `range` was served with another meaning.
    #[serde(default)]
    pub last_earlier: Option<Cut>,
}

/// Why requests are refused for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overload {
    /// Backpressure: too many bytes wait for the disks, or for the client to read them.
    InFlight,
    /// A log server's disk is below its low watermark.
    Disk,
    /// A program or a query evaluator keeps falling further behind.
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
}

impl std::fmt::Display for Overload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Overload::InFlight => "too many requests are in flight",
            Overload::Disk => "a log server lacks disk space: it is below its low watermark",
            Overload::Lag => "writes come faster than they can be evaluated",
            Overload::Halted => "the log servers wait for their operator, and `cutwater status` says why",
            Overload::Held => "the producers that hold this source (its `held_by`) must first end their transactions",
            Overload::OutOfTurn => "the write before this one in its `pipeline` has not come",
            Overload::Backlog => "transactions that are `alone` come faster than they can be given cuts",
            Overload::Undeclared => "the source's log has not declared the relations that this gateway has",
        })
    }
}

/// What the registry knows of a query, besides its text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Its id.
    pub id: QueryId,
    /// The views that it names. Builds before 0.4.0 left out those that its answer does not need.
    pub views: Vec<ViewId>,
    /// Its acknowledged cursor, which may have expired, or be of an earlier epoch.
    pub acked: Option<(Epoch, Cut)>,
    /// Why it has failed, if it has.
    pub failure: Option<String>,
    /// Who is behind at its acknowledged cursor.
    #[serde(default, skip_serializing_if = "BehindDigest::is_nobody")]
    pub acked_behind: BehindDigest,
}

/// All that the registry knows of a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisteredQuery {
    /// Whose it is.
    pub tenant: String,
    /// Its name.
    pub name: String,
    /// Its rules.
    pub text: String,
    /// The rest.
    pub known: Query,
}

/// The cluster, as the leader of the cut log sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The epoch.
    pub epoch: Epoch,
    /// The latest cut.
    pub cut: Cut,
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
    /// The floor.
    pub floor: Cut,
    /// The copies of programs and of query evaluators that the floor has to wait for.
    pub floor_holders: Vec<NodeId>,
    /// Whether the floor's next step is overdue, as the registry has not sealed it or lacks answers that it would pass.
    pub seal_is_overdue: bool,
    /// Whether writes are refused with [`Overload::Lag`].
    pub lagging: bool,
    /// The sources that have been silent for longer than expected.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stale: Vec<SourceId>,
    /// The programs that have failed, and whose gaps are open, each with the time of the cut that said so.
    pub failures: BTreeMap<ProgramId, (Failure, u64)>,
    /// The same for the gaps of single tenants.
    #[serde(default)]
    pub tenant_failures: BTreeMap<ProgramId, Vec<(Failure, u64)>>,
    /// `None` for a node that has not been heard.
    pub nodes: BTreeMap<NodeId, Option<NodeStatus>>,
    /// By name.
    pub hosts: BTreeMap<String, HostStatus>,
    /// For how long history is kept.
    pub retention: Duration,
}

impl Status {
    /// A node's latest report, if it has been heard.
    pub fn of(&self, node: NodeId) -> Option<&NodeStatus> {
        self.nodes.get(&node)?.as_ref()
    }
}

/// A node's latest report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The report.
    pub report: Report,
    /// How long ago. A healthy node reports every second.
    pub age: Duration,
    /// For how long, at the time of the report, there had been a cut that it had not reached.
    pub lag: Duration,
    /// The thousandths of the time for which it has lately run, or waited to.
    pub cost: u64,
}
