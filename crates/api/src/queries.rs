//! The documents of queries: their texts, their answers, and the events of a watch.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Meta, Positions, Row, RuleError, row::schema};

/// A registered query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Query {
    /// Unique among its tenant's.
    pub name: String,
    /// Its rules.
    pub text: String,
}

/// A registered query, and what its rules declare.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryDetails {
    /// Its name and its rules.
    #[serde(flatten)]
    pub query: Query,
    /// Those of its answer, in order.
    pub columns: Vec<crate::status::Column>,
    /// Those for which a read gives arguments.
    pub parameters: Vec<crate::status::Column>,
}

/// The present state of a query's name, on which a `PUT` or a `DELETE` can be made to depend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NameVersion {
    /// Opaque, and safe in a URL as it is.
    pub version: String,
    /// Whether a query has the name.
    pub exists: bool,
}

/// What is doubtful in a query that has been registered. Without any, the response has no body.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryWarnings {
    /// Such as a variable that is used only once.
    pub warnings: Vec<RuleError>,
}

/// A cut, and what it stands for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Cut)]
pub struct CutInfo {
    /// Its number.
    pub cut: u64,
    /// The revision of the network that is in force at it.
    pub revision: u64,
    /// When it was taken, as in RFC 3339.
    #[schema(format = DateTime)]
    pub time: String,
    /// Of at least each source that the queries depend on.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub positions: Positions,
    /// Opaque. Beside these positions in `at_least` or `follows`, it has one that a restore has undone refused.
    #[serde(default)]
    #[schema(required)]
    pub history: String,
    /// Those of these sources that have been silent for longer than expected. It is left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stale: Vec<String>,
    /// With `partial=ok`: the tenants that wait for a failed program, each with the earlier cut as of which the answers have its
    /// rows. It is left out if there are none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub behind: BTreeMap<String, Behind>,
}

/// The cut at which a waiting tenant's rows stay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Behind {
    /// Its number.
    pub cut: u64,
    /// Of at least each source that the queries depend on.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub positions: Positions,
}

/// The whole answer of a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// A watch that starts after it carries the changes since.
    pub cursor: String,
    /// The cut at which it holds.
    #[serde(flatten)]
    pub cut_info: CutInfo,
    /// In no particular order, unless they are a page.
    #[schema(value_type = Vec<schema::Row>)]
    pub rows: Vec<Row>,
}

/// One cut of a watch: a `snapshot`, a `diff` or `progress`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// What kind it is. This and the cursor come beside an event's data, not within it.
    #[serde(rename = "event", default)]
    #[schema(ignore)]
    pub kind: EventKind,
    /// A watch that starts after it carries the events that follow.
    #[serde(default)]
    #[schema(ignore)]
    pub cursor: String,
    /// Its cut.
    #[serde(flatten)]
    pub cut_info: CutInfo,
    /// Only if `positions=moved` is accepted: whether its positions and its history leave out the sources that are as in the event before it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub moved: bool,
    /// Whether it stands for several diffs that are no longer kept apart.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub merged: bool,
    /// The number of the reader's lease on a subscription.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease: Option<u64>,
    /// In a subscription's snapshot: all its queries.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub queries: Vec<String>,
    /// The queries that a subscription has from this cut on. Their whole answers are among the inserts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added: Vec<String>,
    /// Those that it has no more. Forget their answers first, as another query of the same name may be added.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<String>,
    /// In a diff, the only transaction that is new in its cut, if that was `alone`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<Cause>,
    /// By the name of the query. One that did not change may be missing.
    pub changes: BTreeMap<String, Change>,
}

/// The transaction of which a diff is the whole effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cause {
    /// Its source.
    pub source: String,
    /// Its position.
    pub position: u64,
    /// For the operator, its `meta`, if it has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub meta: Option<Meta>,
}

/// The kinds of event that have a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The whole answers, as inserts.
    Snapshot,
    /// An answer changed.
    Diff,
    /// The cut has advanced, and no answer changed.
    #[default]
    Progress,
}

/// The notice that a watch waits. Its stream goes on, and its next event ends the wait.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    /// What it waits for: `program_failed`, or in a subscription `query_failed` or `held`. Later releases may have more codes.
    pub code: String,
    /// The same, for a person.
    pub detail: String,
    /// The first cut at which one of its queries has no answer, or whose diff is held.
    pub since_cut: u64,
    /// With `held`: the cursor after which the diff begins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// With `held`: the cursor to release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// With `held`: how many rows the diff has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<u64>,
}

impl Waiting {
    /// That of a subscription, one of whose queries has had no answer since a cut.
    pub fn for_query(since_cut: u64, detail: String) -> Waiting {
        Waiting { code: "query_failed".to_owned(), detail, since_cut, after: None, cursor: None, rows: None }
    }

    /// That of a gap which began at a cut.
    pub fn for_program(since_cut: u64) -> Waiting {
        let detail = "a program cannot evaluate the facts that these queries depend on; the stream goes on once it can";
        let (code, detail) = ("program_failed".to_owned(), detail.to_owned());
        Waiting { code, detail, since_cut, after: None, cursor: None, rows: None }
    }
}

/// What one cut did to one answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Change {
    /// Rows that were absent.
    #[schema(value_type = Vec<schema::Row>)]
    pub insert: Vec<Row>,
    /// Rows that were present.
    #[schema(value_type = Vec<schema::Row>)]
    pub delete: Vec<Row>,
}

/// How far a subscriber has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// The names of the queries.
    pub queries: Vec<String>,
    /// The id of the last event that was applied.
    pub cursor: String,
}
