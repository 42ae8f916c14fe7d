//! A source's transactions, and what its log remembers of their producers.

use cutwater_rows::Changes;
use cutwater_topology::SourceId;
use serde::{Deserialize, Serialize};

use crate::{
    Mark, Position,
    log::{Scope, batch::Note},
};

/// A transaction by itself, as a page has it: the fields of a [`Header`](crate::log::batch::Header), and then its changes. The
/// [`Parser`](crate::log::pages::Parser) knows their order. To be written, it is made a [`Batch`](crate::log::batch::Batch) of one.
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
    /// What it empties first: the whole relations, and then the parts of others.
    pub clears: Vec<Scope>,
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

/// Why a source does not serve a tenant's producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProducerRefusal {
    /// It is temporary, and may have written and been forgotten. Nothing is ever written under its name again.
    Forgotten,
    /// The tenant's producers that are kept for ever have filled their room.
    TooMany,
    /// The temporary ones have, and none has been silent for long enough.
    TooFast,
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

impl LatestWrite {
    /// Whether a write with this `seq` can only be a retry or a conflict, so that the log never applies it.
    pub fn has_used(&self, seq: u64) -> bool {
        // The highest `seq` may be used again, to end a hold.
        seq <= self.seq && !(self.continued && seq == u64::MAX)
    }
}
