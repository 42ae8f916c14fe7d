//! What a source remembers of the producers that have several writes in flight, as Kafka's brokers do of five.
//!
//! A write that is sent before its predecessor is answered applies only directly after a write of the same *pipeline*. Its `seq`
//! alone would not do: if the predecessor is refused, a fence or another writer may take its place. So the log always has a prefix of a
//! pipeline. And each write says how many before it may yet be retried, so only those are remembered.

use std::collections::BTreeMap;

use cutwater_protocol::log::batch::Pipelined;
use serde::{Deserialize, Serialize};

use super::source::{LastWrite, ProducerKey};

/// Those of the producers whose latest write was in one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Pipelines {
    /// The id of each, and the writes before the latest that were unanswered.
    by_producer: BTreeMap<ProducerKey, (u64, Vec<LastWrite>)>,
}

impl Pipelines {
    /// Whether a producer's write may come next, given whether its `seq` `is_next`.
    pub(super) fn admit(&self, producer: ProducerKey, place: Option<Pipelined>, is_next: bool) -> bool {
        let continues = |id| is_next && self.by_producer.get(&producer).is_some_and(|(own, _)| *own == id);
        place.is_none_or(|place| place.unanswered == 0 || continues(place.id))
    }

    /// A write has taken the place of its producer's `previous` one.
    pub(super) fn on_write(&mut self, producer: ProducerKey, place: Option<Pipelined>, previous: Option<LastWrite>) {
        let (_, mut earlier) = self.by_producer.remove(&producer).unwrap_or_default();
        if let Some(Pipelined { id, unanswered }) = place {
            earlier.extend(previous);
            earlier.drain(..earlier.len().saturating_sub(unanswered.into()));
            self.by_producer.insert(producer, (id, earlier));
        }
    }

    /// The writes before a producer's latest that may be retried.
    pub(super) fn earlier(&self, producer: ProducerKey) -> &[LastWrite] {
        self.by_producer.get(&producer).map_or(&[], |(_, earlier)| earlier)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_producer.is_empty()
    }
}
