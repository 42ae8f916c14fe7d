//! What a source knows of its producers: the latest write of each, by which it tells a retry.
//!
//! Producers are idempotent, as Kafka's are: a batch is applied only if its first `seq` is beyond its producer's latest.
//! A `consecutive` batch must also leave no gap, which makes it a compare-and-set, even in a log that was put back.
//! A retry may come at any time, so a producer is forgotten only if it can still be [told from a new one](super::rooms).
//!
//! A producer is known by a SHA-256 of its owner and its name, so no name can be made to stand for another. Entries before format 13
//! use an *earlier key*, a weak hash of the name alone. What they have left stays as it is, and a producer goes on from there.

use std::collections::BTreeMap;

use cutwater_protocol::{
    Position,
    log::{LatestWrite, Overload, ProducerRefusal, Reply, batch::Preamble},
};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_128;

use super::{Source, rooms::bytes_of, write_digest::digest};

/// About what a producer takes of a snapshot, less its checkpoint.
const PRODUCER_BYTES: u64 = 40;
/// An entry before format 13 leaves a tenant so many producers, and forgets the one that has been silent for longest.
const EARLIER_PRODUCERS: usize = 1024;

pub(super) type Producers = IndexMap<ProducerKey, LastWrite, RandomState>;
/// A hash, so that each producer takes the same few bytes.
pub(super) type ProducerKey = u128;

/// That of a tenant's producer, or of the source's own. Snapshots hold these, so it may never change.
fn key_of(tenant: Option<&str>, name: &str) -> ProducerKey {
    let hash = postcard::to_io(&(tenant, name), Sha256::new()).expect("names can be encoded").finalize();
    u128::from_le_bytes(*hash.first_chunk().expect("a digest is longer"))
}

fn earlier_key_of(name: &str) -> ProducerKey {
    xxh3_128(name.as_bytes())
}

/// The `seq` and the position are those of the batch's last transaction. There may be millions, so they are stored without names.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "(u64, u64, Position)", into = "(u64, u64, Position)")]
pub(super) struct LastWrite {
    seq: u64,
    digest: u64,
    position: Position,
}

impl From<(u64, u64, Position)> for LastWrite {
    fn from((seq, digest, position): (u64, u64, Position)) -> Self {
        LastWrite { seq, digest, position }
    }
}

impl From<LastWrite> for (u64, u64, Position) {
    fn from(LastWrite { seq, digest, position }: LastWrite) -> Self {
        (seq, digest, position)
    }
}

/// Those of the producers whose latest write had one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Checkpoints {
    texts: BTreeMap<ProducerKey, String>,
    bytes: u64,
}

impl Checkpoints {
    fn set(&mut self, producer: ProducerKey, checkpoint: Option<String>) {
        let size = |text: &Option<String>| text.as_ref().map_or(0, |text| PRODUCER_BYTES + text.len() as u64);
        self.bytes += size(&checkpoint);
        self.bytes -= size(&self.texts.remove(&producer));
        self.texts.extend(checkpoint.map(|text| (producer, text)));
    }
}

/// The earlier keys of each tenant's producers, the one that has been silent for longest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TenantProducers(BTreeMap<String, Vec<ProducerKey>>);

impl TenantProducers {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn has(&self, tenant: &str, producer: ProducerKey) -> bool {
        self.0.get(tenant).is_some_and(|own| own.contains(&producer))
    }

    /// A producer has written. Gives the one that is to be forgotten for that, if any.
    fn on_write(&mut self, tenant: &str, producer: ProducerKey) -> Option<ProducerKey> {
        let own = self.0.entry(tenant.to_owned()).or_default();
        own.retain(|&other| other != producer);
        own.push(producer);
        (own.len() > EARLIER_PRODUCERS).then(|| own.remove(0))
    }
}

/// Where a producer's next write is to be noted, and where its latest is, if it has one.
#[derive(Clone, Copy)]
struct Keys {
    next: ProducerKey,
    latest: Option<ProducerKey>,
}

/// A write that is new, and in its producer's order.
pub(super) struct NextWrite {
    keys: Keys,
    write: LastWrite,
}

impl Source {
    /// Whether a batch that would end at this position is its producer's next write, if it has a producer. Or else its reply.
    pub(super) fn next_write(&self, batch: &Preamble, entry: &[u8], end: Position) -> Result<Option<NextWrite>, Reply> {
        let Some(idempotency_key) = &batch.header.idempotency_key else { return Ok(None) };
        let name = &idempotency_key.producer;
        let keys = if batch.is_owned {
            self.keys_of(batch.tenant_name(), name).map_err(Reply::ProducerRefused)?
        } else {
            let next = earlier_key_of(name);
            Keys { next, latest: self.producers.contains_key(&next).then_some(next) }
        };
        let seq = idempotency_key.seq.saturating_add(batch.count as u64 - 1);
        let write = LastWrite { seq, digest: digest(batch, entry, batch.catalog.is_some()), position: end };
        let (known, last) = (keys.latest.unwrap_or(keys.next), keys.latest.map(|key| &self.producers[&key]));
        let may_reuse_seq = batch.is_release && batch.may_hold() && self.holders.names.contains(name);
        if let Some(last) = last.filter(|last| idempotency_key.seq <= last.seq && !may_reuse_seq) {
            let last = self.pipelines.earlier(known).iter().find(|it| it.seq == write.seq).unwrap_or(last);
            // The first attempt may be from before format 11.
            let is_retry =
                write.seq == last.seq && (write.digest == last.digest || digest(batch, entry, false) == last.digest);
            return Err(match is_retry {
                true => Reply::Written(last.position, self.marks.of(last.position)),
                false => Reply::Conflict,
            });
        }
        let skips = idempotency_key.skips_after(last.map(|last| last.seq));
        // Its predecessor had its turn, but was refused, and may come again.
        if skips && batch.pipelined.is_some_and(|place| place.unanswered > 0) {
            return Err(Reply::Overloaded(Overload::OutOfTurn));
        }
        if batch.is_consecutive && skips || !self.pipelines.admit(known, batch.pipelined, !skips) {
            return Err(Reply::Conflict);
        }
        Ok(Some(NextWrite { keys, write }))
    }

    /// Makes a write its producer's latest, unless its tenant has no room for that.
    pub(super) fn note_write(&mut self, batch: &Preamble, next: NextWrite) -> Result<(), ProducerRefusal> {
        let NextWrite { keys: Keys { next: key, latest }, write } = next;
        let previous = latest.map(|known| (self.producers[&known], self.pipelines.earlier(known)));
        let earlier = super::pipelines::unanswered(batch.pipelined, previous);
        let forgotten = match (&batch.tenant, batch.arrival, &batch.header.idempotency_key) {
            (Some(tenant), Some(arrival), Some(own)) => {
                let Source { rooms, checkpoints, pipelines, producers, .. } = self;
                let size_of = |key| match producers.contains_key(&key) {
                    true => bytes_of(checkpoints.texts.get(&key), pipelines.earlier(key).len()),
                    false => 0,
                };
                let size = bytes_of(batch.header.checkpoint.as_ref(), earlier.len());
                rooms.admit(tenant, arrival.time, (key, &own.producer, size), latest.is_none(), size_of)?
            }
            (Some(tenant), ..) => Vec::from_iter(self.tenant_producers.on_write(&tenant.name, key)),
            (None, ..) => Vec::new(),
        };
        for other in forgotten {
            self.producers.swap_remove(&other);
            self.pipelines.set(other, None, Vec::new());
            self.checkpoints.set(other, None);
        }
        if batch.is_owned {
            self.owned_from.get_or_insert(write.position);
        }
        self.producers.insert(key, write);
        self.pipelines.set(key, batch.pipelined, earlier);
        self.checkpoints.set(key, batch.header.checkpoint.clone());
        Ok(())
    }

    fn keys_of(&self, tenant: Option<&str>, name: &str) -> Result<Keys, ProducerRefusal> {
        let next = key_of(tenant, name);
        if self.producers.contains_key(&next) {
            return Ok(Keys { next, latest: Some(next) });
        }
        if tenant.is_some_and(|tenant| self.rooms.may_have_forgotten(tenant, name)) {
            return Err(ProducerRefusal::Forgotten);
        }
        let earlier = earlier_key_of(name);
        let is_earlier = |last: &LastWrite| self.owned_from.is_none_or(|from| last.position < from);
        let is_own = self.producers.get(&earlier).is_some_and(is_earlier)
            && tenant.is_none_or(|tenant| self.tenant_producers.has(tenant, earlier));
        Ok(Keys { next, latest: is_own.then_some(earlier) })
    }

    /// That of a tenant's producer, or of the source's own, if it has written.
    pub(crate) fn latest_write(
        &self,
        tenant: Option<&str>,
        name: &str,
    ) -> Result<Option<LatestWrite>, ProducerRefusal> {
        let Some(key) = self.keys_of(tenant, name)?.latest else { return Ok(None) };
        let LastWrite { seq, position, .. } = self.producers[&key];
        let (checkpoint, continued) =
            (self.checkpoints.texts.get(&key).cloned(), tenant.is_none() && self.holders.names.contains(name));
        let describe = |write: &LastWrite| (write.seq, write.position, self.marks.of(write.position));
        let earlier = self.pipelines.earlier(key).iter().map(describe).collect();
        Ok(Some(LatestWrite { seq, position, mark: self.marks.of(position), earlier, checkpoint, continued }))
    }
}

#[cfg(test)]
mod tests;
