//! The documents of named subscriptions.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The response to a request for a lease has its number in this header, as the first event may be long in coming.
pub const LEASE: &str = "cutwater-lease";

/// What a subscription is to have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubscriptionDefinition {
    /// Its queries.
    pub queries: Queries,
    /// A diff of more rows than this is held until it is released.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_above: Option<u64>,
}

/// A subscription is as it was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Defined {
    /// The first cut at which it has those queries, or the oldest that is kept.
    pub cut: u64,
}

/// The queries of a subscription.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "`queries` must be a list of names, or \"*\"")]
pub enum Queries {
    /// These.
    Named(Vec<String>),
    /// All that the tenant has, at any time.
    All(Wildcard),
}

/// The string `*`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum Wildcard {
    /// Its one value.
    #[serde(rename = "*")]
    Star,
}

/// A subscription, and how far its reader has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Subscription {
    /// Its queries at present.
    pub queries: Vec<String>,
    /// The rest.
    #[serde(flatten)]
    pub state: SubscriptionState,
}

/// A subscription without its queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubscriptionState {
    /// Whose it is. The operator's has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// Unique among its tenant's.
    pub name: String,
    /// Whether it has all queries, at any time.
    pub all: bool,
    /// A diff of more rows than this is held until it is released.
    pub hold_above: Option<u64>,
    /// The cursor of the earliest diff that is held, once a reader has come to it.
    pub held: Option<String>,
    /// The cursor after which that diff begins.
    pub held_after: Option<String>,
    /// The acknowledged cursor.
    pub acked: Option<String>,
    /// The reader that acknowledged it had had only progress since this cursor.
    pub unchanged_since: Option<String>,
    /// The age of the acknowledged cursor's cut, or without one, of the subscription.
    pub lag_ms: u64,
    /// The number of the lease, while one lasts.
    pub lease: Option<u64>,
    /// Whether a snapshot has been ordered, and no reader has acknowledged it yet.
    #[serde(default)]
    pub resnapshot: bool,
    /// How often its readers have acknowledged with `next_series`. A webhook's sink puts that into its ids.
    #[serde(default)]
    pub series: u64,
}

/// How far a subscription's reader has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubscriptionAck {
    /// The id of the last event that was applied. It may be left out to renew a lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// If that event was `progress`: the id of the last other one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchanged_since: Option<String>,
    /// The number of the reader's lease, which this renews.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease: Option<u64>,
    /// Raises the subscription's `series`. It needs a lease, and takes no cursor.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub next_series: bool,
}

/// Which diff may go, whatever its size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Release {
    /// The cursor after which it begins. By default, that of the held diff which ends at `cursor`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// The cursor at which it ends.
    pub cursor: String,
}
