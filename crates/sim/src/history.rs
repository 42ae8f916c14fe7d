//! The history of a run: what clients sent, what they got back and when, and the cuts that the recorder heard of.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use cutwater_datalog::reference::Rows;
use cutwater_gateway::EventHeader;
use cutwater_log_client::CutVector;
use cutwater_plan::Constant;
use cutwater_protocol::{
    Cut, Position,
    log::{Transaction, pages::Inclusion},
    watch::PieceKind,
};
use cutwater_topology::{Publisher, SourceId};

use crate::{partial::PartialEvent, random_network::Query, revisions::Revisions};

/// Some pages of a log, as they were read back.
pub(crate) struct LogRead {
    pub(crate) source: SourceId,
    pub(crate) after: Position,
    /// The last transaction that they are said to have whole.
    pub(crate) through: Position,
    pub(crate) bytes: Vec<u8>,
}

/// All pages of a read of a source's rows.
pub(crate) struct RowsRead {
    pub(crate) source: SourceId,
    pub(crate) scope: (usize, Vec<Constant>),
    pub(crate) position: Position,
    pub(crate) rows: Vec<Vec<Constant>>,
}

#[derive(Default)]
pub(crate) struct History {
    pub(crate) rows_reads: Vec<RowsRead>,
    pub(crate) writes: Vec<Write>,
    pub(crate) log_reads: Vec<LogRead>,
    /// The cuts that those named.
    pub(crate) inclusions: Vec<(SourceId, Inclusion)>,
    pub(crate) events: Vec<Event>,
    pub(crate) partial_events: Vec<PartialEvent>,
    pub(crate) expiries: Vec<Expiry>,
    /// Every query that a subscriber has had.
    pub(crate) queries: BTreeSet<Query>,
    /// Each tenant's listings: the texts.
    pub(crate) listings: Vec<(&'static str, Vec<String>)>,
    /// The queries of each watch that was refused or ended because one of them failed.
    pub(crate) failures: Vec<Rc<[Query]>>,
    pub(crate) outages: Vec<Outage>,
    /// From a write to its event, in a healthy cluster.
    pub(crate) delays: Vec<Duration>,
    pub(crate) cuts: BTreeMap<Cut, Arc<CutVector>>,
    pub(crate) revisions: Revisions,
    pub(crate) floor: Cut,
    pub(crate) faults: usize,
    pub(crate) restores: usize,
    /// How often the cluster has waited for its operator, and then gone on.
    pub(crate) waits: usize,
    pub(crate) recoveries: usize,
    /// The most logs at a time whose last move had been given up. A later move leaves no sign of that in the catalog.
    pub(crate) stayed_logs: u64,
    /// The most forks of tenants that the evaluators have told of at once. A restart forgets them.
    pub(crate) forks: usize,
    /// The most cuts that the relays have together reported to have answered for.
    pub(crate) skipped_cuts: usize,
    /// A cut of a cluster at rest, and the programs that its status named as failed.
    pub(crate) standing: Option<(Cut, BTreeSet<usize>)>,
    /// The tenants that it named as waiting.
    pub(crate) standing_tenants: crate::tenant_gaps::Absent,
}

/// How far the record had come, at a time when no client was at work.
pub(crate) struct Checkpoint {
    writes: usize,
    events: usize,
    expiries: usize,
    cut: Option<Cut>,
}

/// One transaction, however often it was sent.
pub(crate) struct Write {
    pub(crate) source: SourceId,
    /// The index among the writes of its batch's first transaction.
    pub(crate) batch: usize,
    pub(crate) edit: Edit,
    pub(crate) transaction: Transaction,
    pub(crate) first_sent: Duration,
    /// Each time that it was acknowledged: at which position, and when.
    pub(crate) acknowledged: Vec<(Position, Duration)>,
}

/// The rows of a transaction, each with its relation.
#[derive(Debug, Default)]
pub(crate) struct Edit {
    /// Each with the values of some leading columns. Those without any come first.
    pub(crate) clears: Vec<(usize, Vec<Constant>)>,
    /// One from a relation with a key may lack its last column, which is then sent as null.
    pub(crate) deletes: Vec<(usize, Vec<Constant>)>,
    pub(crate) inserts: Vec<(usize, Vec<Constant>)>,
}

/// A whole event.
pub(crate) struct Event {
    pub(crate) queries: Rc<[Query]>,
    pub(crate) kind: PieceKind,
    pub(crate) at: Duration,
    /// The sources whose positions it names.
    pub(crate) sources: Vec<SourceId>,
    /// For a snapshot, the positions that were asked for.
    pub(crate) at_least: Vec<(SourceId, Position)>,
    /// For a snapshot that may not be stale, the latest cut that any client had been served when it was asked for.
    pub(crate) served_before: Option<Cut>,
    /// For an answer that has to be fresh, when it was asked for.
    pub(crate) asked_fresh: Option<Duration>,
    /// What it was applied to, unless it is a snapshot.
    pub(crate) before: Option<Rc<Accumulated>>,
    pub(crate) after: Rc<Accumulated>,
    /// Whether it inserted a row that was there, or deleted one that was not.
    pub(crate) redundant: bool,
}

/// A subscriber's accumulated answers, and the last event that went into them.
pub(crate) struct Accumulated {
    pub(crate) event_header: Arc<EventHeader>,
    pub(crate) answers: Vec<Rows>,
}

/// A cursor was found to be too old for exact diffs.
#[derive(Debug)]
pub(crate) struct Expiry {
    pub(crate) queries: Rc<[Query]>,
    pub(crate) cursor: Arc<EventHeader>,
    pub(crate) at: Duration,
    /// Whether it was the acknowledged one; `None` if an acknowledgement's outcome is unknown.
    pub(crate) acknowledged: Option<bool>,
    /// The latest cut that had been heard of.
    pub(crate) latest: Cut,
    /// Whether it was an acknowledgement that was refused.
    pub(crate) is_of_ack: bool,
    /// Whether the diffs came merged, and were not refused.
    pub(crate) merged: bool,
    /// How many events there had been, which is the index of those diffs.
    pub(crate) next_event: usize,
}

/// A time during which one replica of some logs was down, and had been since before another one started.
pub(crate) struct Outage {
    pub(crate) logs: Vec<Publisher>,
    pub(crate) time: Range<Duration>,
}

/// How much happened in a run that passed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A checksum of every message and of its time.
    pub digest: u32,
    /// Named counts, which show that runs do reach what they are meant to.
    pub counts: BTreeMap<&'static str, u64>,
}

impl History {
    pub(crate) fn acknowledged_writes(&self) -> usize {
        self.writes.iter().filter(|write| !write.acknowledged.is_empty()).count()
    }

    pub(crate) fn batches(&self) -> impl Iterator<Item = &[Write]> {
        self.writes.chunk_by(|a, b| a.batch == b.batch)
    }

    /// The latest cut of which any client has had an event.
    pub(crate) fn served(&self) -> Option<Cut> {
        self.events.iter().map(|event| event.after.event_header.cut).max()
    }

    pub(crate) fn checkpoint(&self) -> Checkpoint {
        let cut = self.cuts.keys().next_back().copied();
        Checkpoint { writes: self.writes.len(), events: self.events.len(), expiries: self.expiries.len(), cut }
    }

    /// Forgets what a restore has undone.
    pub(crate) fn roll_back(&mut self, Checkpoint { writes, events, expiries, cut }: Checkpoint) {
        self.writes.truncate(writes);
        self.events.truncate(events);
        self.expiries.truncate(expiries);
        self.cuts.retain(|&heard, _| Some(heard) <= cut);
        self.restores += 1;
    }

    /// The highest position that has been acknowledged at a source.
    pub(crate) fn position(&self, source: SourceId) -> Position {
        let writes = self.writes.iter().filter(|write| write.source == source);
        writes.flat_map(|write| &write.acknowledged).map(|&(position, _)| position).max().unwrap_or_default()
    }

    pub(crate) fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let events = |kind| self.events.iter().filter(|event| event.kind == kind).count();
        let behind =
            |kind| self.partial_events.iter().filter(|it| it.kind == kind && !it.after.at.behind.is_empty()).count();
        let counts = [
            ("faults", self.faults),
            ("recoveries", self.recoveries),
            ("restores", self.restores),
            ("waits for the operator", self.waits),
            ("writes", self.acknowledged_writes()),
            ("batches of several", self.batches().filter(|batch| batch.len() > 1).count()),
            ("continued writes", self.writes.iter().filter(|write| write.transaction.continued).count()),
            ("cuts", self.cuts.len()),
            ("cuts with a cause", self.cuts.values().filter(|vector| vector.cause.is_some()).count()),
            ("snapshots", events(PieceKind::Snapshot)),
            ("fresh answers", self.events.iter().filter(|event| event.asked_fresh.is_some()).count()),
            ("diffs", events(PieceKind::Diff)),
            ("merged diffs", events(PieceKind::Merged)),
            (
                "diffs across gaps",
                self.expiries.iter().filter(|it| it.merged && it.acknowledged == Some(false)).count(),
            ),
            ("tenants named as waiting", self.standing_tenants.len()),
            ("diffs with tenants behind", behind(PieceKind::Diff)),
            ("snapshots with tenants behind", behind(PieceKind::Snapshot)),
            ("cursors too old", self.expiries.iter().filter(|expiry| !expiry.merged).count()),
            ("forks", self.forks),
            ("cuts skipped by relays", self.skipped_cuts),
            ("queries given up", self.failures.len()),
        ];
        counts.into_iter().chain(self.revisions.counts()).map(|(name, count)| (name, count as u64))
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.counts.iter().map(|(name, count)| format!("{count} {name}"))).join(", "))
    }
}
