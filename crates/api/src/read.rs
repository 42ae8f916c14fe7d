//! The documents for reading a query: its arguments and which rows are wanted, and a page of those.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Answer, Positions};

/// What to read of a query. Without `at_least` or `stale`, the rows reflect every write that has been acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Read {
    /// A value for each `.param` of the query.
    #[serde(
        skip_serializing_if = "BTreeMap::is_empty",
        deserialize_with = "serde_with::rust::maps_duplicate_key_is_error::deserialize"
    )]
    pub args: BTreeMap<String, serde_json::Value>,
    /// The names of some columns, with `-` before one that descends. The others break ties, from left to right.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub order: Vec<String>,
    /// At most so many rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub limit: Option<u64>,
    /// The `next` of a read with the same `args` and `order`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page: Option<String>,
    /// Positions that the rows must include. It waits up to 30 s for them, and for no other write.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub at_least: Positions,
    /// What came with those positions. One that a restore has undone is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub history: Option<String>,
    /// Whether the latest cut that is ready will do.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
}

/// Some rows of a query, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page {
    /// The rows, and their cut.
    #[serde(flatten)]
    pub answer: Answer,
    /// The `page` that has the following rows; `null` after the last.
    #[schema(required)]
    pub next: Option<String>,
}
