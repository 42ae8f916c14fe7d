//! Quotas: how much one tenant may use, from `[quotas.*]` in the network file.
//!
//! A quota is a fixed number. It depends neither on other tenants nor on how full a machine is, so a tenant that stays within
//! its own is never refused on its account, and the quotas may add up to more than the machines have. What a node as a whole
//! can take is in [`Limits`](crate::Limits).
//!
//! Quotas are no part of the data: they may change from one start to the next, and differ between hosts meanwhile. So nothing
//! that replicas replay may look one up. Check it before proposing an entry, or put it in the entry.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::ByteSize;

/// The quotas of one tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// Registered queries.
    pub queries: u64,
    /// Open streams, at each gateway.
    pub streams: u64,
    /// Open connections, at each gateway.
    pub connections: u64,
    /// Queries that its streams name together, at each gateway. Each is work at an evaluator for every diff.
    pub watched_queries: u64,
    /// Requests a second, at each gateway. A long one counts as several.
    pub requests: u64,
    /// Bytes of answers kept for acknowledged cursors that are older than the retention.
    pub saved_answers: u64,
    /// Rows in all the relations of all its queries.
    pub rows: u64,
    /// Bytes of memory that its queries take at an evaluator.
    pub memory: u64,
    /// Work of one query at one cut. A unit is about one lookup, or one row visited.
    pub work: u64,
    /// Bytes of diffs kept for resuming, at an evaluator. Beyond this the oldest go before the retention is over.
    pub history: u64,
    /// Rows that it may bring its own to, in each source that it writes. A long row counts as several.
    #[serde(default = "default_facts")]
    pub facts: u64,
}

fn default_facts() -> u64 {
    100_000
}

impl Default for Quotas {
    fn default() -> Quotas {
        Quotas {
            queries: 10_000,
            streams: 10_000,
            // One for each stream, and some for other requests.
            connections: 12_000,
            watched_queries: 200_000,
            requests: 4_000,
            saved_answers: 256 << 20,
            // Ten million derived rows, with room for the relations that planning adds.
            rows: 12_000_000,
            memory: 1 << 30,
            work: 500_000_000,
            history: 2 << 30,
            facts: default_facts(),
        }
    }
}

impl Quotas {
    /// The higher of each quota.
    pub fn max(mut self, other: Quotas) -> Quotas {
        for quota in Quota::ALL {
            *self.field(quota) = self.get(quota).max(other.get(quota));
        }
        self
    }

    /// The value of one quota.
    pub fn get(mut self, quota: Quota) -> u64 {
        *self.field(quota)
    }

    /// Fails if `total`, which includes what is being asked for, is beyond a quota.
    pub fn check(self, quota: Quota, total: u64) -> Result<(), QuotaExceeded> {
        let limit = self.get(quota);
        if total <= limit { Ok(()) } else { Err(QuotaExceeded { quota, limit }) }
    }

    pub(crate) fn field(&mut self, quota: Quota) -> &mut u64 {
        match quota {
            Quota::Queries => &mut self.queries,
            Quota::Streams => &mut self.streams,
            Quota::Connections => &mut self.connections,
            Quota::WatchedQueries => &mut self.watched_queries,
            Quota::Requests => &mut self.requests,
            Quota::SavedAnswers => &mut self.saved_answers,
            Quota::Rows => &mut self.rows,
            Quota::Memory => &mut self.memory,
            Quota::Work => &mut self.work,
            Quota::History => &mut self.history,
            Quota::Facts => &mut self.facts,
        }
    }
}

/// Names a field of [`Quotas`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each is described at its field")]
pub enum Quota {
    Queries,
    Streams,
    Connections,
    SavedAnswers,
    Rows,
    Memory,
    Work,
    History,
    WatchedQueries,
    Requests,
    Facts,
}

impl Quota {
    /// Every quota.
    pub const ALL: [Quota; 11] = {
        use Quota::*;
        [Queries, Streams, Connections, SavedAnswers, Rows, Memory, Work, History, WatchedQueries, Requests, Facts]
    };

    /// Its key in the network file, which is also its name in errors and metrics.
    pub fn key(self) -> &'static str {
        match self {
            Quota::Queries => "queries",
            Quota::Streams => "streams",
            Quota::Connections => "connections",
            Quota::SavedAnswers => "saved_answers",
            Quota::Rows => "rows",
            Quota::Memory => "memory",
            Quota::Work => "work",
            Quota::History => "history",
            Quota::WatchedQueries => "watched_queries",
            Quota::Requests => "requests",
            Quota::Facts => "facts",
        }
    }

    /// Whether it counts bytes, and so is written like `"256MiB"`.
    pub(crate) fn is_size(self) -> bool {
        matches!(self, Quota::SavedAnswers | Quota::Memory | Quota::History)
    }
}

/// A tenant has asked for more than one of its quotas allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct QuotaExceeded {
    /// Which.
    pub quota: Quota,
    /// Its value.
    pub limit: u64,
}

impl fmt::Display for QuotaExceeded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let QuotaExceeded { quota, limit } = *self;
        let limit = if quota.is_size() { ByteSize(limit).to_string() } else { limit.to_string() };
        let key = quota.key();
        write!(f, "the tenant's quota `{key}` of {limit} is exceeded; the operator can raise `{key}` under [quotas]")
    }
}

/// The quotas of every tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaTable {
    /// For each tenant that is not named.
    pub default: Quotas,
    /// By the tenant's name.
    pub named: BTreeMap<String, Quotas>,
}

impl QuotaTable {
    /// The quotas of a tenant, or of the [operator](crate::Shard::OPERATOR).
    pub fn of(&self, tenant: &str) -> Quotas {
        *self.named.get(tenant).unwrap_or(&self.default)
    }

    /// The higher of each quota of each tenant.
    pub(crate) fn max(&self, other: &QuotaTable) -> QuotaTable {
        let (default, names) = (self.default.max(other.default), self.named.keys().chain(other.named.keys()));
        let named = names.map(|name| (name.clone(), self.of(name).max(other.of(name))));
        QuotaTable { default, named: named.filter(|&(_, quotas)| quotas != default).collect() }
    }
}
