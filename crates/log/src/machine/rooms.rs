//! The memory that a tenant's producers may take of a source, and which of them are forgotten.
//!
//! No bounded memory can tell every old name from every new one. So a producer is forgotten only if it is *temporary*: its name says
//! when it was made. The source keeps the latest such time among those that it has forgotten. A name that it does not know is new if
//! it was made later, and is refused otherwise. That holds whatever the clocks say, which decide only who is refused.
//!
//! Any other producer is kept for ever, and a further one is refused once they fill their room. Each kind has a room of its own.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::log::{ProducerRefusal, batch::ByTenant};
use serde::{Deserialize, Serialize};

use super::producers::ProducerKey;

/// What comes before the milliseconds since 1970 with which a temporary producer's name ends.
const MADE: &str = "~made~";
/// What a producer counts for, less its checkpoint. A room has this for each of the tenant's quota of `facts`.
const PRODUCER_BYTES: u64 = 64;
/// What each unanswered write of a pipeline adds.
const WRITE_BYTES: u64 = 24;
/// No room is smaller. It holds over 1,024 producers of any size.
const LEAST_ROOM_BYTES: u64 = 5 << 20;
/// A producer is kept for so many milliseconds after it was made and has written. A new one's clock may be as far behind.
const KEPT_FOR: u64 = 60_000;

/// What a producer with this checkpoint and so many unanswered writes takes of a room.
pub(super) fn bytes_of(checkpoint: Option<&String>, unanswered: usize) -> u64 {
    PRODUCER_BYTES + checkpoint.map_or(0, String::len) as u64 + WRITE_BYTES * unanswered as u64
}

fn made(name: &str) -> Option<u64> {
    name.rsplit_once(MADE)?.1.parse().ok()
}

/// Those of each tenant.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Rooms(BTreeMap<String, Room>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Room {
    lasting_bytes: u64,
    temporary_bytes: u64,
    /// From when on each temporary producer has been silent, and when it was made.
    temporary: BTreeMap<ProducerKey, (u64, u64)>,
    by_silence: BTreeSet<(u64, ProducerKey)>,
    /// When the youngest of those that are forgotten was made.
    forgotten: Option<u64>,
}

impl Rooms {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a name that the source does not know may have written all the same.
    pub(super) fn may_have_forgotten(&self, tenant: &str, name: &str) -> bool {
        made(name).is_some_and(|made| self.0.get(tenant).is_some_and(|room| room.forgotten >= Some(made)))
    }

    /// Has a producer take so many bytes from `now` on. Gives those that are to be forgotten for that. A refusal changes nothing.
    pub(super) fn admit(
        &mut self,
        tenant: &ByTenant,
        now: u64,
        (key, name, bytes): (ProducerKey, &str, u64),
        is_new: bool,
        size_of: impl Fn(ProducerKey) -> u64,
    ) -> Result<Vec<ProducerKey>, ProducerRefusal> {
        let size = tenant.facts.saturating_mul(PRODUCER_BYTES).max(LEAST_ROOM_BYTES);
        // New producers leave room for the others' checkpoints to grow.
        let fits = |total: u64| bytes <= size_of(key) || total <= if is_new { size } else { size.saturating_mul(2) };
        let room = self.0.entry(tenant.name.clone()).or_default();
        let Some(made) = made(name) else {
            let total = room.lasting_bytes + bytes - size_of(key);
            room.lasting_bytes = fits(total).then_some(total).ok_or(ProducerRefusal::TooMany)?;
            return Ok(Vec::new());
        };
        let before = room.temporary_bytes;
        let (mut total, mut forgotten) = (before + bytes - size_of(key), Vec::new());
        let silent = room.by_silence.iter().take_while(|(since, _)| since.saturating_add(KEPT_FOR) <= now);
        // After a quota was lowered, one write takes no more away than it adds.
        let most = size.max(before);
        for &(_, other) in silent.filter(|&&(_, other)| other != key) {
            if total <= most {
                break;
            }
            total -= size_of(other);
            forgotten.push(other);
        }
        if total > before && !fits(total) {
            return Err(ProducerRefusal::TooFast);
        }
        for &other in &forgotten {
            room.forgotten = room.forgotten.max(room.remove(other));
        }
        room.remove(key);
        room.temporary.insert(key, (now.max(made), made));
        room.by_silence.insert((now.max(made), key));
        room.temporary_bytes = total;
        Ok(forgotten)
    }
}

impl Room {
    /// Gives when a temporary producer was made, if it was there.
    fn remove(&mut self, key: ProducerKey) -> Option<u64> {
        let (since, made) = self.temporary.remove(&key)?;
        self.by_silence.remove(&(since, key));
        Some(made)
    }
}
