//! What a source remembers of the producers that have several writes in flight, as Kafka's brokers do of five.
//!
//! A write that is sent before its predecessor is answered applies only directly after a write of the same *pipeline*. Its `seq`
//! alone would not do: if the predecessor is refused, a fence or another writer may take its place. So the log always has a prefix of a
//! pipeline. And each write says how many before it may yet be retried, so only those are remembered.

use std::collections::BTreeMap;

use cutwater_protocol::log::batch::Pipelined;
use serde::{Deserialize, Serialize};

use super::producers::{LastWrite, ProducerKey};

/// Those of the producers whose latest write was in one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Pipelines {
    /// The id of each, and the writes before the latest that were unanswered.
    by_producer: BTreeMap<ProducerKey, (u64, Vec<LastWrite>)>,
}

/// The writes that may yet be retried once one has this place, given its producer's previous one and those before that.
pub(super) fn unanswered(place: Option<Pipelined>, previous: Option<(LastWrite, &[LastWrite])>) -> Vec<LastWrite> {
    let Some((place, (last, earlier))) = place.zip(previous) else { return Vec::new() };
    let answered = (earlier.len() + 1).saturating_sub(place.unanswered.into());
    earlier.iter().copied().chain([last]).skip(answered).collect()
}

impl Pipelines {
    /// Whether a producer's write may come next, given whether its `seq` `is_next`.
    pub(super) fn admit(&self, producer: ProducerKey, place: Option<Pipelined>, is_next: bool) -> bool {
        let continues = |id| is_next && self.by_producer.get(&producer).is_some_and(|(own, _)| *own == id);
        place.is_none_or(|place| place.unanswered == 0 || continues(place.id))
    }

    /// A producer's latest write has this place, and these [`unanswered`] ones before it.
    pub(super) fn set(&mut self, producer: ProducerKey, place: Option<Pipelined>, earlier: Vec<LastWrite>) {
        match place {
            Some(Pipelined { id, .. }) => self.by_producer.insert(producer, (id, earlier)),
            None => self.by_producer.remove(&producer),
        };
    }

    /// The writes before a producer's latest that may be retried.
    pub(super) fn earlier(&self, producer: ProducerKey) -> &[LastWrite] {
        self.by_producer.get(&producer).map_or(&[], |(_, earlier)| earlier)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_producer.is_empty()
    }
}
