//! Shows that compaction has removed no tombstone before the feed read it, which would leave a deleted row in the source.
//!
//! Kafka keeps a tombstone for at least its topic's `delete.retention.ms`, and then leaves a gap among the offsets. So once the
//! feed has read all that a topic had at some time, it holds a *lease*: no gap that it meets within that retention was a
//! tombstone. It renews the lease as it reads, and keeps it in the checkpoint. A gap without a lease needs a snapshot.

use std::{collections::BTreeMap, time::SystemTime};

use serde::{Deserialize, Serialize};

use super::boundary::{Offsets, Partition, offset_in};

/// Kafka's own default, which is assumed where the brokers have no request for a configuration.
const DEFAULT_RETENTION_MS: u64 = 24 * 60 * 60 * 1000;
/// How often a lease is renewed in its term. Each time takes a write, though the topic be idle.
const RENEWALS: u64 = 16;

#[derive(Debug, thiserror::Error)]
#[error("topic `{0}` may have lost tombstones that the feed had not read within its `delete.retention.ms`")]
pub(super) struct Lapsed(pub(super) String);

/// In milliseconds, by the feed's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Lease {
    since: u64,
    /// The shortest retention that the topic has been seen to have since then.
    term: u64,
}

/// A lease that holds once the feed has read to these ends, which were looked up after it began.
pub(super) struct Renewal {
    /// `None` for a topic that is no longer compacted.
    pub(super) lease: Option<Lease>,
    pub(super) ends: Offsets,
}

impl Lease {
    pub(super) fn from_now(term: u64) -> Lease {
        Lease { since: now(), term }
    }

    /// What is left of a lease, given the topic's retention. A compacted topic that has none gets a lapsed one.
    pub(super) fn limited(lease: Option<Lease>, retention: Option<u64>) -> Option<Lease> {
        let Some(term) = retention else { return lease };
        Some(lease.map_or(Lease { since: 0, term: 0 }, |lease| Lease { term: term.min(lease.term), ..lease }))
    }

    pub(super) fn has_lapsed(self) -> bool {
        now().abs_diff(self.since) >= self.term
    }

    pub(super) fn is_due(self) -> bool {
        now().abs_diff(self.since) >= self.term / RENEWALS
    }
}

impl Renewal {
    pub(super) fn awaited<'a>(&'a self, offsets: &'a Offsets) -> impl Iterator<Item = &'a Partition> {
        self.ends
            .iter()
            .filter(|(partition, end)| offset_in(offsets, partition) < **end)
            .map(|(partition, _)| partition)
    }
}

/// For how long a topic with this configuration keeps tombstones. `None` if it is not compacted.
pub(super) fn retention(configuration: &BTreeMap<String, String>) -> Option<u64> {
    let is_compacted = configuration.get("cleanup.policy").is_none_or(|policy| policy.contains("compact"));
    let retention = configuration.get("delete.retention.ms").and_then(|text| text.parse().ok());
    is_compacted.then_some(retention.unwrap_or(DEFAULT_RETENTION_MS))
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
