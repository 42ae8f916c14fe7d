//! The documents for looking inside a network: why a row holds or does not, and what a relation has.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CutInfo, Row, row::schema, status::Column};

/// A row to explain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Why {
    /// A row of the query's answer, or of `relation`. With `absent`, `null` stands for any value.
    #[schema(value_type = Vec<Option<schema::Value>>)]
    pub row: Row,
    /// Whether to explain why no row matches. If one does, that is `409 row_exists`, unless `relation` is given and `row` has a `null`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub absent: bool,
    /// The cut at which it is to hold. The default is the latest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// Whose query it is, if the operator asks about a tenant's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// To go on from a node that is `truncated`: its relation. Without `program`, that is one of the query's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relation: Option<String>,
    /// And its program, if it has one. A tenant may give only what lies behind a view with `explain`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub program: Option<String>,
    /// No further row is explained once there are this many nodes. With `absent`, the nodes are those that lead to the likeliest causes.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 100_000, default = 10_000)]
    pub limit: Option<usize>,
}

/// Why a row holds at a cut, or why none matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// Names the cut.
    pub cursor: String,
    /// The cut.
    #[serde(flatten)]
    pub cut_info: CutInfo,
    /// The first is the row that was asked about. A row that several steps use is there once, and none rests on itself. With `absent`,
    /// the causes come next, the likeliest first.
    pub nodes: Vec<Step>,
}

/// One node of an explanation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Step {
    /// Its name in the query, program or source that has the row. It is empty for an aggregate without atoms.
    pub relation: String,
    /// `null` stands for any value.
    #[schema(value_type = Vec<Option<schema::Value>>)]
    pub row: Row,
    /// The program whose relation that is. A node of the query has none, and nor has a fact.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub program: Option<String>,
    /// What it says of the row.
    #[serde(flatten)]
    pub kind: StepKind,
    /// Whether it has further premises. They are behind its last, if that is `truncated`, or else take a higher `limit` or fewer nulls.
    /// For a pattern of a source, it says that the memory did not do to search all deletions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub partial: bool,
    /// The premises that are left out because they lead back to this node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub circular: Vec<usize>,
    /// For the operator, in a `fact` or one that is `missing`: its transaction's `meta`, if that has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub meta: Option<crate::Meta>,
}

/// What a node says of its row. Premises are indexes of nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum StepKind {
    /// A rule derives it.
    Rule {
        /// One for each atom and aggregate of the alternative that holds, in the order of the text. A row of a program's
        /// input is the node of the source or program that it comes from.
        premises: Vec<usize>,
        /// In a program, the rule's file, as the network file names it.
        #[serde(skip_serializing_if = "Option::is_none")]
        file: Option<String>,
        /// Where the rule begins, from 1.
        line: usize,
        /// The rule, as it is written.
        text: String,
        /// Whether the recursion derived it on the way to a better row, which has subsumed it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        subsumed: bool,
    },
    /// `now()` has the row's one value.
    Time,
    /// A view has it.
    View {
        /// For the operator, or with `explain`, the row of a program or a source that the view has it from.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        premises: Vec<usize>,
    },
    /// A source has it.
    Fact {
        /// Which.
        source: String,
        /// The last transaction up to the cut that inserted it; `null` if that is no longer kept.
        #[schema(required)]
        position: Option<u64>,
        /// The cut at which that transaction took effect, unless it is older than the retention.
        #[serde(skip_serializing_if = "Option::is_none")]
        cut: Option<u64>,
        /// When that cut was taken, as in RFC 3339.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(format = DateTime)]
        time: Option<String>,
    },
    /// The relation has no such row.
    Absent {
        /// With `absent`: the rules that fail, the relations that it comes from, or the facts that it has lost.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        premises: Vec<usize>,
        /// The source, if the relation is one's.
        #[serde(skip_serializing_if = "Option::is_none")]
        source: Option<String>,
    },
    /// The relation has such rows, but another might have led on.
    NoOther {
        /// Why it has no other, as for a row that is `absent`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        premises: Vec<usize>,
        /// The source, if the relation is one's.
        #[serde(skip_serializing_if = "Option::is_none")]
        source: Option<String>,
    },
    /// A rule derives no such row, or no other. Below an `aggregate`, it is that one's body.
    FailedRule {
        /// What stops its instances, the likeliest cause first.
        premises: Vec<usize>,
        /// In a program, the rule's file.
        #[serde(skip_serializing_if = "Option::is_none")]
        file: Option<String>,
        /// Where the rule begins, from 1.
        line: usize,
        /// The rule, as it is written.
        text: String,
    },
    /// No fact of a source matches.
    Missing {
        /// Which.
        source: String,
        /// The transaction that deleted it; `null` if none within the retention did.
        #[schema(required)]
        position: Option<u64>,
        /// The cut at which that transaction took effect.
        #[serde(skip_serializing_if = "Option::is_none")]
        cut: Option<u64>,
        /// When that cut was taken, as in RFC 3339.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(format = DateTime)]
        time: Option<String>,
    },
    /// A test stops an instance of the rule above. Up to three examples are given of each.
    FailedTest {
        /// The test; or a computation that does not have the value that is needed.
        text: String,
        /// Those of its sides or arguments, and then any that is needed. `null` means that there is none.
        #[schema(value_type = Vec<Option<schema::Value>>)]
        values: Row,
    },
    /// The relation has this row, which a negation forbids.
    BlockedBy {
        /// Why it holds.
        premises: Vec<usize>,
    },
    /// A `min`, a `max` or a subsumption prefers another row.
    Outranked {
        /// The aggregate, if it is one.
        #[serde(skip_serializing_if = "Option::is_none")]
        text: Option<String>,
        /// The better value.
        #[schema(value_type = schema::Value)]
        value: serde_json::Value,
        /// Why that is reached.
        premises: Vec<usize>,
    },
    /// An aggregate has a value. The node's row is the first atom of its body.
    Aggregate {
        /// The aggregate, as it is written.
        text: String,
        /// Its result.
        #[schema(value_type = schema::Value)]
        value: serde_json::Value,
        /// For a `min` or a `max`, those of one way to reach that value. With `absent`, also those of a `count` or a `sum`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        premises: Vec<usize>,
        /// For a `count` or a `sum`, the row of that atom in each of its first 20 ways.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        #[schema(value_type = Vec<schema::Row>)]
        rows: Vec<Row>,
    },
    /// The explanation is cut off here. To go on, ask at the same cursor with its `relation`, `row`, `program` and `absent`.
    Truncated {
        /// Whether the question is why no such row is there, or no other: some may be. If not, it holds.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        absent: bool,
    },
}

/// The premises of a kind, by reference or mutably.
macro_rules! premises_of {
    ($kind:expr) => {
        match $kind {
            StepKind::Rule { premises, .. }
            | StepKind::View { premises }
            | StepKind::Aggregate { premises, .. }
            | StepKind::Absent { premises, .. }
            | StepKind::NoOther { premises, .. }
            | StepKind::FailedRule { premises, .. }
            | StepKind::BlockedBy { premises }
            | StepKind::Outranked { premises, .. } => Some(premises),
            StepKind::Fact { .. }
            | StepKind::Missing { .. }
            | StepKind::FailedTest { .. }
            | StepKind::Time
            | StepKind::Truncated { .. } => None,
        }
    };
}

impl StepKind {
    /// The nodes on which it rests.
    pub fn premises(&self) -> &[usize] {
        premises_of!(self).map_or(&[], Vec::as_slice)
    }

    /// The same, unless it is of a kind that has none.
    pub fn premises_mut(&mut self) -> Option<&mut Vec<usize>> {
        premises_of!(self)
    }

    /// The source whose relation its row is in, if any.
    pub fn source(&self) -> Option<&str> {
        match self {
            StepKind::Fact { source, .. } | StepKind::Missing { source, .. } => Some(source),
            StepKind::Absent { source, .. } | StepKind::NoOther { source, .. } => source.as_deref(),
            _ => None,
        }
    }
}

/// All rows of one relation of a source, a program or a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelationRows<Rows = Vec<Row>> {
    /// Names the cut.
    pub cursor: String,
    /// The cut.
    #[serde(flatten)]
    pub cut_info: CutInfo,
    /// Its columns.
    pub columns: Vec<Column>,
    /// Sorted by their values.
    #[schema(value_type = Vec<schema::Row>)]
    pub rows: Rows,
}

/// A query of any tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantQuery {
    /// Whose it is; `null` for the operator's own.
    #[schema(required)]
    pub tenant: Option<String>,
    /// Unique among that tenant's.
    pub name: String,
    /// Its rules.
    pub text: String,
    /// Why it has failed, if it has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failure: Option<String>,
}

/// A cut that has been taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedCut {
    /// Its number.
    pub cut: u64,
    /// When it was taken, as in RFC 3339.
    #[schema(format = DateTime)]
    pub time: String,
    /// Of every source.
    #[schema(value_type = std::collections::BTreeMap<String, u64>)]
    pub positions: crate::Positions,
}
