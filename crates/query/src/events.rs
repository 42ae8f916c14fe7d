//! The interface of the tenants: the reads that can be requested of them, and the events that they emit.
//!
//! The watches and the registry client are connected to the tenants by these types alone.

use std::sync::Arc;

use cutwater_protocol::{
    Cut, QueryId,
    log::{Lead, Verdict},
    read::{Read, ReadRefusal},
    watch::WatchId,
};
use cutwater_rows::{Changes, Sign};
use cutwater_topology::ViewId;

use crate::{
    tenant::{Combination, Page},
    tenant_id::TenantId,
};

/// Identifies a watch among those of all gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct WatchKey {
    /// The serial of its link.
    pub(crate) link: u64,
    pub(crate) id: WatchId,
}

/// Who has requested a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Requester {
    Watch(WatchKey),
    /// The archiving of a pin.
    Save(Pin),
}

/// What to read once a tenant has reached a cut. A request for a query that has ended is dropped.
pub(crate) enum ReadRequest {
    /// No rows, only the notice that these queries have reached the cut.
    Progress(Arc<[QueryId]>),
    /// These answers at the tenant's cut.
    Latest(Arc<[QueryId]>),
    /// These answers as of the requested cut, or of the start of their history if that is later.
    AsOf(Arc<[QueryId]>),
    /// Some rows of this one query, at the tenant's cut.
    Page(Arc<[QueryId]>, Arc<Read>),
    /// A combination for each of some queries. If the history no longer has what one needs, only the notice that the cut has been reached.
    Combined(Arc<[QueryId]>, Vec<Combination>),
}

impl ReadRequest {
    pub(crate) fn queries(&self) -> &[QueryId] {
        match self {
            ReadRequest::Progress(queries)
            | ReadRequest::Latest(queries)
            | ReadRequest::AsOf(queries)
            | ReadRequest::Page(queries, _)
            | ReadRequest::Combined(queries, _) => queries,
        }
    }
}

/// Something that has happened to a tenant, for the evaluator to dispatch.
pub(crate) enum TenantEvent {
    /// These queries have diffs at these cuts, which their tenant may have yet to reach.
    Diffs(Vec<(QueryId, Cut)>),
    /// A query's history has changed in any other way: a gap has ended, its tenant has skipped some cuts, or an answer at a wait has come or gone.
    Changed(QueryId),
    /// A query has been deleted or has failed.
    Ended(QueryId),
    /// A query has been deleted, and goes on for named subscriptions alone.
    Deleted(QueryId),
    /// This evaluator has given a query up, and the registry has yet to hear of it.
    Failed { tenant: Arc<str>, query: QueryId, reason: String, last_answered: Option<Cut> },
    /// This evaluator proposes a verdict. One that begins a gap has the cut of the failure.
    Judged { tenant: Arc<str>, query: QueryId, number: u64, verdict: Verdict, failed_at: Option<Cut> },
    /// A task is held until the registry has answered this.
    Held(TenantId, Petition),
    /// These pins are to be archived now.
    PinsDue(Vec<Pin>),
    /// Nobody waits any more at this last cut before a gap. If the floor has yet to come there, its answers are needed again at the seal.
    WaitOver { tenant: TenantId, cut: Cut, unless_sealed: bool },
    /// A watch waits for this saved answer.
    FetchAnswer(SavedAnswer),
    /// A query that starts at this cut reads this view.
    OpenView(ViewId, Cut),
    /// The last query of the operator that read this view has ended.
    CloseView(TenantId, ViewId),
    /// The cut of a [`ReadRequest::Progress`] has been reached.
    CutReached(WatchKey),
    /// A watch's read has to wait for a gap to end.
    ReadSuspended(WatchKey),
    /// A [`ReadRequest::Page`] has been served at this cut.
    PageRead(WatchKey, Cut, Result<Page, ReadRefusal>),
    /// Its task has had no work left for it.
    PagePutOff(WatchKey),
    /// Any other read has completed.
    ReadCompleted(ReadResult),
}

/// What a task needs of the registry before its results are published.
pub(crate) enum Petition {
    /// A fork is to serve these cuts.
    Lead(Lead),
    /// A query has failed at this cut.
    Claim(Cut),
}

/// A cut at which a query's answer is to outlast its diffs. They are ordered by their cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pin {
    pub(crate) cut: Cut,
    pub(crate) tenant: TenantId,
    pub(crate) kind: PinKind,
    pub(crate) query: QueryId,
}

/// Why it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PinKind {
    /// The cut is acknowledged.
    Ack,
    /// It is the last before a gap of any of the tenant's queries.
    Wait,
}

/// A query's answer at a cut, which the registry has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SavedAnswer {
    pub(crate) tenant: TenantId,
    pub(crate) query: QueryId,
    pub(crate) cut: Cut,
}

/// The rows of a completed read.
pub(crate) struct ReadResult {
    pub(crate) requester: Requester,
    pub(crate) cut: Cut,
    /// By query, the inserts before the deletes. None is empty.
    pub(crate) parts: Vec<SignedRows>,
}

/// All rows of one query that have one sign.
pub(crate) struct SignedRows {
    /// An index into the request's queries.
    pub(crate) query: usize,
    pub(crate) sign: Sign,
    /// Shared by all reads of the same answer.
    pub(crate) rows: Arc<Changes>,
}
