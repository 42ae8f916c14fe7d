//! What a client can ask of a gateway, and what it gets back. Whether its subject may ask it is settled before.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use cutwater_datalog::Diagnostics;
use cutwater_log_client::CutVector;
use cutwater_plan::profile::Profile;
use cutwater_protocol::{
    Cut, Epoch, Mark, Position, Waiting,
    catalog::CatalogChange,
    log::{
        Hold, LatestWrite, QueryName, QueryVersion, RegisteredQuery, Registration, Status, Tip,
        archive::{ArchiveChange, Archives, Span, SpanPage},
        backup::{Export, Exported},
        batch::Batch,
        pages::{Page, PageToken},
        subscriptions::{Action, Outcome, Question, Record, SubscriptionName},
    },
    watch::Piece,
};
use cutwater_runtime::NodeId;
use cutwater_topology::{CatalogStamp, Network, Shard, SourceId};

use super::{EventHeader, Examine, QueryRead};
use crate::{Cursor, Refusal};

/// A client's name for a request, which its replies carry. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Each request names its reply, in place of which may come [`Reply::Refused`].
///
/// A tenant is a name, or `Shard::OPERATOR`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Asks whether the gateway can take writes and queries: [`Reply::Done`].
    Ready,
    /// Makes sure that this gateway has every revocation that has succeeded, and that its token is good by that: [`Reply::Tip`].
    /// What no log has answered may be passed on only after this.
    ConfirmCatalog,
    /// Asks which catalog the latest cut that this gateway has heard requires: [`Reply::CatalogVersion`].
    RequiredCatalog,
    /// Has a source's log refuse the gateways that have an earlier catalog: [`Reply::Done`].
    Fence(SourceId, CatalogStamp),
    /// Asks a source's log whether this gateway's catalog passes its fence: [`Reply::Done`].
    CheckFence(SourceId),
    /// Appends to a source: [`Reply::Written`].
    Write {
        /// The source.
        source: SourceId,
        /// Its rows must fit the source's schema.
        batch: Batch,
    },
    /// Asks what the producers that hold a source wait for: [`Reply::Hold`].
    Hold(SourceId),
    /// Counts a source's rows: [`Reply::RowCounts`].
    CountRows(SourceId),
    /// Reads some of them: [`Reply::Rows`].
    Rows(SourceId, cutwater_protocol::log::RowsRequest),
    /// Asks where a producer left off: [`Reply::LatestWrite`].
    LatestWrite {
        /// The source.
        source: SourceId,
        /// The tenant whose producer it is, unless it is the source's own.
        tenant: Option<String>,
        /// The producer's name.
        producer: String,
    },
    /// Asks up to which position a source's log is as it was under a mark: [`Reply::Reach`].
    Reach {
        /// The source.
        source: SourceId,
        /// The mark.
        mark: Mark,
        /// If the gateway's latest cut shows this much, its log is not asked. That cut may be of an undone history.
        enough: Option<Position>,
    },
    /// Asks a source's leader for the epoch: [`Reply::Epoch`].
    Epoch(SourceId),
    /// Reads a source back: [`Reply::Page`].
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
    /// Asks for the version of a query's name: [`Reply::Version`].
    Version {
        /// Whose.
        tenant: String,
        /// The name.
        name: String,
    },
    /// Makes a query: [`Reply::Registered`]. See [`Request::register`], and [`Request::at`] for the version.
    Register(Registration, Option<QueryVersion>),
    /// The same, or else [`Reply::Replaced`] if it takes the place of another. See [`Request::replacing`].
    Replace(Registration, QueryVersion),
    /// Deletes a query: [`Reply::Done`].
    Delete {
        /// Whose.
        tenant: String,
        /// Its name.
        name: String,
        /// See [`Request::at`].
        version: Option<QueryVersion>,
    },
    /// Lists a tenant's queries: [`Reply::Listed`].
    List {
        /// Whose.
        tenant: String,
        /// The last name of the page before.
        after: Option<String>,
        /// How large the page may be, unless it has only one query.
        bytes: usize,
    },
    /// Acknowledges a cursor for some queries: [`Reply::Done`].
    Acknowledge {
        /// Whose.
        tenant: String,
        /// Their names, each once.
        queries: Vec<String>,
        /// The cursor.
        cursor: Cursor,
    },
    /// Watches queries, or reads their answers: [`Reply::Opened`], then any number of [`Reply::Piece`]. It ends with a
    /// refusal or [`Reply::Interrupted`], or with the last piece of an answer.
    Watch(Watch),
    /// Asks a program's node what it holds and has cost: [`Reply::Profile`].
    Profile(NodeId),
    /// Asks for the state of the cluster: [`Reply::Status`].
    Status,
    /// Asks what the log servers wait for: [`Reply::Waiting`].
    Waiting,
    /// Lists all tenants' queries: [`Reply::Scanned`].
    Scan {
        /// The first that is wanted.
        from: QueryName,
        /// How large the page may be, unless it has only one query.
        bytes: usize,
    },
    /// Has an examiner answer a question: a [`Reply::Part`], and another for each credit, up to the last.
    Examine(Examine),
    /// Asks for the latest cut: [`Reply::Tip`].
    Tip,
    /// Lists the cuts that this gateway knows: [`Reply::Cuts`].
    Cuts {
        /// The first that is wanted.
        from: Cut,
        /// How many.
        limit: usize,
    },
    /// Asks for a source's position at the last cut that this gateway has heard: [`Reply::Position`].
    Position(SourceId),
    /// Asks for the version of the catalog, which the gateway may have yet to get: [`Reply::CatalogVersion`].
    CatalogVersion,
    /// Asks for the cluster's time: [`Reply::Time`].
    Time,
    /// Tells it the time of an identity provider: [`Reply::Done`].
    NoteClock(crate::Issuer),
    /// Replaces the catalog: [`Reply::Done`], or [`Reply::CatalogIsStale`] if another version has come first.
    SetCatalog(CatalogChange),
    /// Reads a log's state for a backup: [`Reply::Exported`].
    Export(Export),
    /// Reads a log's entries for an archive: [`Reply::Span`].
    Span(Span),
    /// Asks what the cut log has noted of the archives, and may change that: [`Reply::Archives`].
    Archives(Option<ArchiveChange>),
    /// As [`Request::Watch`], of the queries that a named subscription has at each cut. [`Reply::Queries`] names them.
    ReadSubscription(Watch, Box<Reading>),
    /// Asks about named subscriptions: [`Reply::Subscriptions`] or [`Reply::Version`].
    Subscriptions(Question),
    /// Changes one: [`Reply::Subscriptions`] or [`Reply::Done`].
    ChangeSubscription(SubscriptionName, Action),
    /// The registry's position at a cut below the floor, if the gateway still knows that: [`Reply::Position`].
    ForgottenRegistry(Cut),
    /// As [`Request::Acknowledge`], for a named subscription.
    AcknowledgeSubscription {
        /// What a lookup has found of it, after the client sent the cursor.
        record: Box<Record>,
        /// The cursor.
        cursor: Cursor,
        /// The reader has had only progress since this one.
        unchanged_since: Cursor,
        /// The number of its lease, which is renewed.
        lease: Option<u64>,
    },
    /// As [`Request::Tip`], but refused unless this gateway's cuts lead to that.
    ConfirmedTip,
    /// Asks for the first cut that this gateway knows to include a position of the registry: [`Reply::Cuts`].
    FirstCut(Position),
    /// As [`Request::Watch`] of one query's answer, which then has the rows that are asked for. [`Reply::NextPage`] precedes them if more follow.
    ReadQuery(Watch, Box<QueryRead>),
}

impl Request {
    /// Checks a query's text against the views that the tenant may read. That is too slow for a role's thread.
    pub fn register(network: &Network, tenant: String, name: String, text: String) -> Result<Request, Diagnostics> {
        network.compile_new_query(&text, tenant == Shard::OPERATOR)?;
        let views = network.views_named_in(&text, tenant == Shard::OPERATOR);
        Ok(Request::Register(Registration { tenant, name, text, views }, None))
    }

    /// Has a registration or a deletion depend on a version of its name. Without one, it may arrive late and undo a later one.
    pub fn at(mut self, known: Option<QueryVersion>) -> Request {
        if let Request::Register(_, version) | Request::Delete { version, .. } = &mut self {
            *version = known;
        }
        self
    }

    /// Has a registration replace the query that has its name at a version.
    pub fn replacing(self, version: QueryVersion) -> Request {
        if let Request::Register(registration, _) = self { Request::Replace(registration, version) } else { self }
    }
}

/// Whether a client may have applied events after its cursor. A merged diff that could cover those does not lead it to the right rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replay {
    /// It is exactly at its cursor.
    No,
    /// It says that it may have, and gets a snapshot in place of such a diff.
    Asked,
    /// It does not say, and may count on such a diff. A snapshot follows that.
    Presumed,
    /// Its cursor is that of such a diff, and the snapshot has yet to come.
    Unfinished,
}

/// What to watch, and from where.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Watch {
    /// Whose queries they are.
    pub tenant: String,
    /// Their names: each once, and at least one unless it reads a named subscription.
    pub queries: Vec<String>,
    /// The first event.
    pub begin: WatchStart,
    /// Whether a snapshot may be of an older cut than one that has been served already, here or at another gateway.
    pub stale_ok: bool,
    /// Whether it goes on while single tenants wait. Only the operator's can.
    pub partial_ok: bool,
    /// Whether its client may have applied events after its cursor.
    pub replay: Replay,
    /// Whether its client is told when it waits for a gap to end.
    pub notices: bool,
    /// After this long without an event, an advance of the cut is an event too.
    pub progress: Duration,
    /// The weight of the pieces that may be on their way to the client. More is lent to one that keeps up.
    pub window: usize,
}

/// Which named subscription a watch reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    /// Its name.
    pub name: String,
    /// The number of the reader's lease. The watch ends once another is taken.
    pub lease: Option<u64>,
    /// The lease's duration, if the gateway is to renew it.
    pub renews: Option<Duration>,
    /// The stream's part of the quota `watched_queries`. It follows the subscription, and the stream ends if it cannot grow.
    pub watched: Option<crate::QuotaShare>,
}

/// The queries of a named subscription, from one event on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryChange {
    /// They take the place of [`Watch::queries`].
    pub names: Vec<String>,
    /// That event has the whole answers of the last so many.
    pub added: usize,
    /// Those that the client had, and has no more.
    pub removed: Vec<String>,
}

/// How a watch begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchStart {
    /// With a snapshot.
    Snapshot {
        /// The positions that it must include.
        at_least: Vec<(SourceId, Position)>,
    },
    /// With a snapshot, and with that the watch is over.
    Answer {
        /// The positions that it must include. Without any, it has every acknowledged write, unless it may be stale.
        at_least: Vec<(SourceId, Position)>,
    },
    /// With the snapshot that its subscription has an order for.
    Ordered,
    /// With the diffs after a cursor.
    After(Cursor),
    /// The same. If that cursor has expired, it goes on from an acknowledged one at which the answers were the same.
    AfterProgress {
        /// That of the client's last event.
        cursor: Cursor,
        /// The client has had only progress since this one, or else since one that was acknowledged.
        unchanged_since: Option<Cursor>,
    },
    /// With the diffs after the cursor that all the queries have acknowledged.
    Acked,
}

/// What comes of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// It is so, and durably if it was a change.
    Done,
    /// The batch is durable, and its last transaction has this position, under this mark.
    Written(Position, Mark),
    /// The log is as it was under the mark, at least up to here.
    Reach(Position),
    /// `None` if that leader has heard no cut.
    Epoch(Option<Epoch>),
    /// A producer's latest write, if it has written.
    LatestWrite(Option<LatestWrite>),
    /// What the producers that hold a source wait for.
    Hold(Hold),
    /// The index of each relation that has rows, and how many.
    RowCounts(BTreeMap<usize, u64>),
    /// A page of a source's rows.
    Rows(cutwater_protocol::log::RowsPage),
    /// Some of a source's log.
    Page(Page),
    /// The version of a query's name.
    Version(QueryVersion),
    /// The query exists, with this text.
    Registered {
        /// Whether it is new.
        created: bool,
    },
    /// The query has taken the place of another, in its subscriptions too.
    Replaced,
    /// A page of queries, in the order of their names.
    Listed {
        /// Each one's name and text.
        queries: Vec<(String, String)>,
        /// Whether another page follows.
        more: bool,
    },
    /// A page of all tenants' queries.
    Scanned {
        /// In the order of their tenants and names.
        queries: Vec<RegisteredQuery>,
        /// Where the next page begins, if one follows.
        next: Option<QueryName>,
    },
    /// Some of an examiner's document.
    Part {
        /// It may end anywhere.
        bytes: bytes::Bytes,
        /// Whether the document ends with it.
        is_last: bool,
    },
    /// A node's profile.
    Profile(Profile),
    /// The state of the cluster.
    Status(Box<Status>),
    /// The log servers that have answered, each with what it waits for.
    Waiting(BTreeMap<NodeId, Option<Waiting>>),
    /// How far a log's state has come.
    Exported(Exported),
    /// Some of a log's entries.
    Span(SpanPage),
    /// What the cut log has noted of the archives.
    Archives(Archives),
    /// The watch can be served. Its queries depend on these sources, which are in order.
    Opened(Vec<SourceId>),
    /// From the next piece on, which is of another revision, they depend on these.
    Sources(Vec<SourceId>),
    /// The latest cut.
    Tip(Tip),
    /// Some cuts, in order.
    Cuts(Vec<(Cut, Arc<CutVector>)>),
    /// A source's position, if a cut has been heard.
    Position(Option<Position>),
    /// The version of the registry's catalog.
    CatalogVersion(u64),
    /// The time that the clocks of two of the cut log's servers have reached.
    Time(SystemTime),
    /// The change was not made, or was made by an earlier attempt.
    CatalogIsStale,
    /// An event or some of one, whose runs index [`Watch::queries`]. Give its weight back as credit once it is used.
    Piece(Arc<EventHeader>, Piece),
    /// Where the rows of a read end.
    NextPage(Box<crate::PageToken>),
    /// Between events: why the watch waits.
    Notice(Box<cutwater_api::Waiting>),
    /// The next event of a named subscription, and those after it, are of these queries.
    Queries(Box<QueryChange>),
    /// What has come of a request about named subscriptions.
    Subscriptions(Outcome),
    /// The watch is over through no fault of its own: resume it after its last whole event, at any gateway.
    Interrupted,
    /// The request is refused, or the watch is over for good.
    Refused(Refusal),
}

impl Reply {
    /// Whether its request is known to have no further one.
    pub(super) fn is_last(&self) -> bool {
        match self {
            Reply::Opened(_)
            | Reply::Sources(_)
            | Reply::Piece(..)
            | Reply::Notice(_)
            | Reply::Queries(_)
            | Reply::NextPage(_) => false,
            Reply::Part { is_last, .. } => *is_last,
            _ => true,
        }
    }
}
