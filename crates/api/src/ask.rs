//! The documents for asking without changing anything: a query that is evaluated once, and what a write would do.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BrokenQuery, Change, Changes, CutInfo, Positions, RelationRows, Row};

/// A question. It has either `rules` or `suppose`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ask<Transactions = BTreeMap<String, Changes>> {
    /// The text of a query.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rules: Option<String>,
    /// A transaction for each of some sources. Only the operator may give this.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Changes>>)]
    pub suppose: Option<Transactions>,
    /// The cut to ask about. The default is one with every write that has been acknowledged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// In place of that, positions that the cut must include. It waits up to 30 s for them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub at_least: Positions,
    /// What came with those positions. One that a restore has undone is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub history: Option<String>,
    /// Whether the latest cut will do, whichever writes it lacks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
}

/// The answer to a question.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Asked<Rows = Vec<Row>> {
    /// For `rules`.
    Rows(#[schema(inline)] RelationRows<Rows>),
    /// For `suppose`.
    Supposed(Supposed),
}

/// What some transactions would do, if they alone were new in the cut after this one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Supposed {
    /// Names the cut.
    pub cursor: String,
    /// The cut, with the position of every source.
    #[serde(flatten)]
    pub cut_info: CutInfo,
    /// The queries whose answers would change, by tenant and then by name.
    pub queries: Vec<QueryChange>,
    /// Those that would be ended, by a quota or an error.
    pub broken: Vec<BrokenQuery>,
}

/// The diff that one query would get.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryChange {
    /// Whose it is; `null` for the operator's own.
    #[schema(required)]
    pub tenant: Option<String>,
    /// The query's name.
    pub query: String,
    /// Its diff.
    #[serde(flatten)]
    pub change: Change,
}
