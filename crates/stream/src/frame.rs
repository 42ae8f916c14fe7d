//! What a reader and a publisher say to each other.
//!
//! A link carries one subscription at a time. Its chunks come in the order of their cuts, and a cut is whole once progress
//! has reached it or a later cut has begun. Silence means nothing.

use std::time::Duration;

use cutwater_protocol::{Cut, Epoch, Lineage, Marks, StreamGaps};
use cutwater_rows::{Arity, ChangesBuilder, KeyRange, Sign, Value};
use cutwater_runtime::NodeId;
use cutwater_topology::{Publisher, Shard};
use serde::{Deserialize, Serialize};

use crate::{Payload, relay::SubscriptionId};

/// A chunk ends with the row, or the coded chunk, that takes it to this size as plain rows.
pub(crate) const CHUNK_BYTES: usize = cutwater_runtime::kib(64);
/// How much a publisher may send before the reader has asked for more.
pub(crate) const CREDIT_BYTES: usize = cutwater_runtime::kib(512);
/// The longest that a cut waits for the end of its batch.
pub(crate) const BATCH_WAIT: Duration = Duration::from_millis(120);
/// How often a publisher says that it is busy.
pub(crate) const BUSY_INTERVAL: Duration = Duration::from_millis(150);
/// What a frame counts for beyond its rows: about what it takes to hold one.
const FRAME_BYTES: usize = 96;
/// The relation that has a row, a *mark*, for each gap that its stream is in: a tenant's name, or the empty symbol for all.
/// It comes last in a cut, and every reader gets it.
pub(crate) const GAP: usize = usize::MAX;

/// From a reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Send these parts of a stream: the cuts after the given one, or else a snapshot and all that follows. That is
    /// at the cut that is `wanted` or before it, unless the stream begins later.
    /// If `in_batches`, new cuts wait for the end of a batch, but no longer than [`BATCH_WAIT`].
    /// `marks` are those with which the reader has the given cut.
    Subscribe {
        publisher: Publisher,
        selections: Vec<Selection>,
        after: Option<(Epoch, Cut)>,
        wanted: Option<(Epoch, Cut)>,
        marks: Marks,
        in_batches: bool,
        is_standby: bool,
        #[serde(default)]
        in_short_turns: bool,
    },
    /// Send this many bytes more.
    Credit(usize),
    /// Say how far a stream has come, without sending any of it.
    Probe(Publisher),
    /// Report the progress of this subscription to a relay too, under this name.
    Relay(NodeId, SubscriptionId),
    /// Leave bare progress to that relay, or send it again.
    Mute(bool),
    /// End the subscription, and say so.
    Unsubscribe,
    /// Somebody waits for this copy, so work as if this reader had subscribed.
    Wake,
}

/// From a publisher.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Frame {
    /// The snapshot at the cut `at` follows, as the chunks of that cut. It could have been as early as `since`.
    Begin { epoch: Epoch, since: Cut, at: Cut },
    /// Some rows of a cut.
    Rows(Chunk),
    /// Every cut up to `upper` has been sent whole. The floor travels down the network with it.
    Progress { upper: Cut, floor: Cut },
    /// What the reader needs next has been compacted, or belongs to an earlier epoch. Or the reader has come through
    /// a copy with other gaps.
    Gone,
    /// The answer to [`Request::Probe`]; `None` if the stream has not begun.
    Extent(Option<Extent>),
    /// The branches of the cuts that follow. It comes early in a subscription, and again before a new branch's first cut.
    Lineage(Epoch, Lineage),
    /// More of a snapshot: changes that take the rows which have come back towards its cut. With none, it shows that work goes on.
    Undo(Vec<Chunk>),
    /// The answer to [`Request::Unsubscribe`]. Nothing of that subscription follows.
    Unsubscribed,
    /// The next cut is held up by large work, here or upstream. It is said again after each [`BUSY_INTERVAL`].
    Busy,
}

impl Frame {
    /// How much credit it uses.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Frame::Rows(chunk) => chunk.weight(),
            Frame::Undo(chunks) => FRAME_BYTES + chunks.iter().map(Chunk::weight).sum::<usize>(),
            Frame::Progress { .. } => FRAME_BYTES,
            Frame::Begin { .. }
            | Frame::Gone
            | Frame::Extent(_)
            | Frame::Lineage(..)
            | Frame::Unsubscribed
            | Frame::Busy => 0,
        }
    }
}

/// Some changes of one relation at one cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub(crate) cut: Cut,
    pub(crate) relation: usize,
    pub(crate) changes: Payload,
}

impl Chunk {
    pub(crate) fn weight(&self) -> usize {
        FRAME_BYTES + self.changes.weight()
    }

    /// The chunk that changes a stream's marks, unless they are the same.
    pub(crate) fn marking(cut: Cut, before: &Marks, after: &Marks) -> Option<Chunk> {
        // The mark of a gap for all is a number, so that no name can be taken for it.
        fn values(marks: &Marks) -> std::collections::BTreeSet<Value<'_>> {
            match marks {
                Marks::All => [Value::Number(0)].into(),
                Marks::Of(tenants) => tenants.iter().map(|name| Value::from(&**name)).collect(),
            }
        }
        (before != after).then(|| {
            let (before, after, mut rows) = (values(before), values(after), ChangesBuilder::default());
            before.difference(&after).for_each(|&mark| rows.push_values(Sign::Delete, [mark]));
            after.difference(&before).for_each(|&mark| rows.push_values(Sign::Insert, [mark]));
            Chunk { cut, relation: GAP, changes: rows.finish().into() }
        })
    }

    /// If it is such a chunk, records what it says.
    pub(crate) fn note_marks(&self, gaps: &mut StreamGaps) {
        if self.relation == GAP {
            for (sign, row) in self.changes.clone().into_changes().iter() {
                let own = match row.value(0) {
                    Value::Number(_) => &mut gaps.all,
                    name => gaps.tenants.entry(name.to_string().into()).or_default(),
                };
                own.set(self.cut, sign == Sign::Insert);
            }
        }
    }

    /// Divides any number of changes into chunks.
    pub(crate) fn split(cut: Cut, relation: usize, changes: impl Into<Payload>) -> impl Iterator<Item = Chunk> {
        changes.into().split().map(move |changes| Chunk { cut, relation, changes })
    }
}

/// What a copy of a stream can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The history to which its cuts belong.
    pub epoch: Epoch,
    /// The earliest cut whose rows it can give. That is never above the floor.
    pub since: Cut,
    /// The last cut that it has whole.
    pub upper: Cut,
}

/// Some rows of one relation that a reader wants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The publisher's number for the relation.
    pub relation: usize,
    /// The number under which the reader gets its rows.
    pub label: usize,
    /// If given, only the rows that name a tenant of this shard in this column.
    pub tenants: Option<(usize, Shard)>,
    /// If given, only these rows, which are one worker's.
    pub keys: Option<KeyRange>,
    /// If given, the rows are [fitted](Arity::fit) to these columns. A row may then come several times, as in a union.
    pub arity: Option<Arity>,
}

impl Selection {
    /// All rows of a relation.
    pub fn all(relation: usize, label: usize) -> Self {
        Selection { relation, label, tenants: None, keys: None, arity: None }
    }

    /// What it selects of a chunk, if anything.
    pub(crate) fn apply(&self, chunk: &Chunk) -> Option<Chunk> {
        if chunk.relation != self.relation {
            return None;
        }
        let mut changes = chunk.changes.clone();
        // Rows are fitted first only if they may lack a column by which they are selected.
        if let Some(arity) = self.arity.as_ref().filter(|arity| arity.has_defaults()) {
            changes = arity.fit(&changes.into_changes()).into();
        }
        if let Some((column, shard)) = self.tenants {
            changes = changes.of_shard(column, shard);
        }
        if let Some(keys) = self.keys {
            changes = keys.select(&changes.into_changes()).into();
        }
        if let Some(arity) = self.arity.as_ref().filter(|arity| !arity.has_defaults()) {
            changes = arity.fit(&changes.into_changes()).into();
        }
        (changes.size() > 0).then_some(Chunk { cut: chunk.cut, relation: self.label, changes })
    }
}
