//! What a gateway and a query evaluator say to each other, on a link of `Service::Watch`.
//!
//! A gateway keeps no answers and no history, so each of its clients' streams is one watch at one copy of the tenant's
//! evaluator. All of them share one link, and each has credit of its own, so a slow reader delays only itself.
//!
//! ```text
//!   gateway                                evaluator
//!      │ ── Hello ───────────────────────────▶ │
//!      │ ◀── Heartbeat, ten times a second ─── │
//!      │ ── Subscribe ───────────────────────▶ │
//!      │ ◀── Accepted, Piece, Piece, … ─────── │   or, at any point, Ended
//!      │ ◀── Watermark, for all watches ────── │
//!      │ ── Credit, …, Cancel ───────────────▶ │
//! ```
//!
//! A message from an evaluator is a list of replies. A quiet watch costs none: the gateway makes its progress from the watermarks.
//!
//! The cuts of a watch's events rise strictly, and both copies send the same diffs. So a watch moves to the other copy
//! by subscribing there after its last whole event; the gateway says when to. Watches end with their link.

use std::time::Duration;

use bytes::Bytes;
use cutwater_rows::{Changes, Sign};
use cutwater_topology::RevisionId;
use serde::{Deserialize, Serialize};

use crate::{
    BehindFrom, BranchId, Cut, CutRange, Epoch, Partial, QueryId,
    log::subscriptions::Released,
    read::{Read, ReadRefusal},
};

/// How often an evaluator sends a heartbeat.
pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// A piece ends at this size, or sooner with its watch's credit, even within a row. Only a row of a chunk that is sent
/// plain may take it beyond.
pub const PIECE_BYTES: usize = cutwater_runtime::kib(32);
/// What a piece counts for beyond its rows: about what it takes to render an event without any.
const PIECE_OVERHEAD_BYTES: usize = 512;
/// The same for a run: about what it takes to hold one.
const RUN_OVERHEAD_BYTES: usize = 96;

/// A gateway's name for a watch. It is never used twice on one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WatchId(pub u64);

/// An evaluator's name for a tenant, for as long as that has a watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantKey(pub u64);

/// From a gateway. What concerns a watch that has ended is ignored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// The first message on a link, which starts the heartbeats.
    Hello,
    /// Starts a watch.
    Subscribe(WatchId, Subscription),
    /// Gives a watch more credit: the [`Piece::weight`] of what its client has taken.
    Credit(WatchId, usize),
    /// Takes back credit that was lent. Whatever has been spent of that is owed.
    Recall(WatchId, usize),
    /// Ends a watch. Replies that are under way still arrive.
    Cancel(WatchId),
    /// Asks for a [`Reply::Probed`] at once.
    Probe,
}

/// What to watch, and from where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// Whose queries they are.
    pub tenant: String,
    /// Which, each once.
    pub queries: Vec<QueryId>,
    /// The history to which all cuts here belong.
    pub epoch: Epoch,
    /// The gateway's latest cut, which includes the registrations. The evaluator reads the registry that far before it
    /// validates the subscription. So a query that it then lacks has been deleted, and it knows of acknowledgements.
    pub known: Cut,
    /// The branch of that cut. An evaluator that has it in another serves nothing: one of the two is of an undone history.
    pub branch: Option<BranchId>,
    /// No event is for an earlier cut: the gateway's floor, or for a snapshot whatever later cut its client asked for.
    pub not_before: Cut,
    /// The first event.
    pub start: Start,
    /// How often its client wants progress. Watermarks come several times as often.
    pub progress: Duration,
    /// The first credit. A piece is sent while any credit is left, so the last one may overdraw it.
    pub credit: isize,
    /// A piece may be this large however little credit is left.
    pub min_piece_bytes: usize,
    /// Whether the gateway has room to hold a coded chunk for it. If not, it is sent only plain rows.
    pub takes_chunks: bool,
    /// Only for the reader of a named subscription.
    pub span: Option<Box<Span>>,
    /// Only for a watch that goes on within the gaps of single tenants.
    pub partial: Option<Box<Partial>>,
    /// Only for an answer of one query, which then has these rows, in their order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read: Option<Box<Read>>,
}

/// The cuts for which a named subscription has the same queries. Its stream is one watch for each span, one after another.
///
/// Such a watch goes on when one of its queries is deleted, for as long as that is evaluated. It may have no query at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Unless the client is within the span already, its first event is at this cut, or at the first after it that can be served.
    pub first: Option<Cut>,
    /// That event has the whole answers of the last so many queries.
    pub added: usize,
    /// The first cut of the next span, which is no later than `known`. Before it the watch ends, with [`EndReason::Reached`].
    pub until: Option<Cut>,
    /// In place of a diff that has more than so many rows, [`Reply::Held`].
    pub hold_above: Option<u64>,
    /// Unless one of these covers it.
    pub released: Vec<Released>,
}

/// How a watch begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// With a snapshot at the tenant's latest cut, once that has all of the queries.
    Snapshot,
    /// The same, and with that the watch is over.
    Answer,
    /// With the diffs after this cut. If it is older than the history, and is the acknowledged cut of all of the
    /// queries or the last before a gap, those that are too old come merged.
    After(Cut),
    /// As [`Start::Answer`], but in place of waiting for a gap to end, [`EndReason::InGap`].
    StaleAnswer,
    /// With no event. Once the tenant has reached this cut, [`EndReason::InGap`] or [`EndReason::Checked`].
    Check(Cut),
    /// With a snapshot at this cut, or else at the first after it that can be served.
    SnapshotAt(Cut),
}

/// From an evaluator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The evaluator is alive, and has come this far.
    Heartbeat(Heartbeat),
    /// The watch can be served. This comes before its first event, for which it may then have to wait.
    Accepted(WatchId, TenantKey),
    /// Part of an event.
    Piece(WatchId, Piece),
    /// The watch is over. If this interrupts an event, that event never happened.
    Ended(WatchId, EndReason),
    /// How far all watches have come that were accepted before this, and had not ended.
    Watermark(Watermark),
    /// The epoch, and the last cut that every stream and every tenant has reached.
    Probed(Option<(Epoch, Cut)>),
    /// Between events: the watch has had all that comes before an open gap, which begins at this cut. One of its
    /// queries may be why it waits: that one's index, and what is to be said of it.
    Suspended(WatchId, Cut, Option<(usize, Obstacle)>),
    /// The next diff has these ends, and is held for having so many rows. Nothing follows.
    Held(WatchId, CutRange, u64),
    /// Between the events of a partial watch.
    Behind(WatchId, Box<BehindFrom>),
    /// Ahead of the rows of a read: more follow them, after this place in their order.
    NextPage(WatchId, Bytes),
}

/// For each watch of a link, a cut at which its queries have answers, and up to which all its events have been sent. Or else
/// one that is no later than its last event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// Those of single watches, in order.
    pub watches: Vec<(WatchId, Reached)>,
    /// Those of all other watches of some tenants, in order.
    pub tenants: Vec<(TenantKey, Reached)>,
    /// That of all the rest.
    pub rest: Reached,
}

impl Watermark {
    /// What it says of one watch.
    pub fn of(&self, watch: WatchId, tenant: TenantKey) -> Reached {
        fn find<K: Copy + Ord>(sorted: &[(K, Reached)], key: K) -> Option<Reached> {
            Some(sorted[sorted.binary_search_by_key(&key, |&(key, _)| key).ok()?].1)
        }
        find(&self.watches, watch).or_else(|| find(&self.tenants, tenant)).unwrap_or(self.rest)
    }
}

/// A cut of a [`Watermark`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    /// The cut.
    pub cut: Cut,
    /// The revision that is in force at it.
    pub revision: RevisionId,
}

impl Reached {
    /// The event that tells of it.
    pub fn progress(self) -> Piece {
        Piece { cut: self.cut, revision: self.revision, kind: PieceKind::Progress, runs: Vec::new(), last: true }
    }
}

/// How far a copy has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The history to which its cuts belong; `None` until it has loaded the registry.
    pub epoch: Option<Epoch>,
    /// The last cut that it has taken of the registry and then of each view; `None` for one that it has not loaded.
    pub streams: Vec<Option<Cut>>,
    /// The least cut of the tenants that are busy, or else the registry's.
    pub tenants: Cut,
}

impl Heartbeat {
    /// Of how many streams it lacks a cut that the other has.
    pub fn trails(&self, other: &Heartbeat) -> usize {
        let own = |stream: usize| self.epoch.zip(self.streams.get(stream).copied().flatten());
        other.streams.iter().enumerate().filter(|&(stream, &cut)| own(stream) < other.epoch.zip(cut)).count()
    }
}

/// An event, or some of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The event's cut.
    pub cut: Cut,
    /// The revision that is in force at it.
    pub revision: RevisionId,
    /// The event's kind.
    pub kind: PieceKind,
    /// Through all pieces of an event, these are in the order of their queries, and a query's inserts come before its
    /// deletes. Neighbours may have the same query and sign. None is empty, so a query without rows has none.
    pub runs: Vec<RowRun>,
    /// Whether it completes the event.
    pub last: bool,
}

impl Piece {
    /// How much credit it uses.
    pub fn weight(&self) -> usize {
        PIECE_OVERHEAD_BYTES + self.runs.iter().map(RowRun::weight).sum::<usize>()
    }
}

/// What an event says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PieceKind {
    /// The whole answers, as inserts.
    Snapshot,
    /// What one cut changed.
    Diff,
    /// The net effect of all cuts up to this one: from the acknowledged one, or across a gap.
    Merged,
    /// Nothing has changed up to this cut. A gateway makes those of a watch that has queries.
    Progress,
}

/// Rows of one query that all have one sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRun {
    /// An index into [`Subscription::queries`].
    pub query: usize,
    /// The sign of each row.
    pub sign: Sign,
    /// Their encoding, which may begin and end anywhere. Joined, an event's runs of one query and sign are a list.
    pub bytes: Bytes,
}

impl RowRun {
    /// The lists that all pieces of an event come to, for a reader that can hold them: each with its query and sign.
    pub fn join(pieces: impl IntoIterator<Item = Piece>) -> Vec<(usize, Sign, Changes)> {
        let runs = Vec::from_iter(pieces.into_iter().flat_map(|piece| piece.runs));
        let list = |runs: &[RowRun]| {
            let bytes = Vec::from_iter(runs.iter().map(|run| &run.bytes[..])).concat();
            (runs[0].query, runs[0].sign, Changes::from_bytes(bytes.into()))
        };
        runs.chunk_by(|one, next| (one.query, one.sign) == (next.query, next.sign)).map(list).collect()
    }

    /// How much credit it uses.
    pub fn weight(&self) -> usize {
        RUN_OVERHEAD_BYTES + self.bytes.len()
    }
}

/// Why a watch waits for one of its queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// The watch is partial, and waits all the same, as this says of the query.
    NotPartial(String),
    /// The query has failed for this reason, until it fits again.
    Failed(String),
}

/// Why a watch is over. A query is given as an index into [`Subscription::queries`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndReason {
    /// The query has been deleted.
    Deleted(usize),
    /// The query has failed, for this reason. The evaluator logs that, but the registry may not show it yet.
    Failed(usize, String),
    /// The query is younger than the cursor.
    Younger(usize),
    /// What comes next is no longer kept, or belongs to an earlier epoch.
    Gone,
    /// Its client took so long over an event that the rest was dropped. It may go on after its last whole one.
    Stalled,
    /// What comes next was dropped ahead of the floor, for the tenant's quota of history.
    Trimmed,
    /// One of the queries has no answer at the cut that was asked for.
    InGap,
    /// All the queries have an answer at the cut of a [`Start::Check`].
    Checked,
    /// The query had another meaning in the release that served the cursor.
    Reinterpreted(usize),
    /// All events of its [`Span`] have been sent, and the answers are still the same at this cut. A span without queries ends so
    /// at once, with progress up to the evaluator's latest cut.
    Reached(Cut),
    /// The watch is partial, and the query would wait with any tenant. This is to be said of it.
    Mixes(usize, String),
    /// As [`EndReason::Reached`], for a span that ends early, where the diffs of a failed query do.
    CutShort(Cut),
    /// Its read is refused.
    Refused(ReadRefusal),
}
