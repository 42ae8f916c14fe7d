//! What a gateway asks of an examiner, on a link of `Service::Examine`.
//!
//! A link carries one examination, and closing it cancels that. The answer is a JSON document of the HTTP interface, which
//! the gateway passes on unread. It comes a part at a time, each when the gateway asks for it.

use std::time::Duration;

use bytes::Bytes;
use cutwater_plan::Constant;
use cutwater_topology::{Definition, QuotaExceeded, RevisionId, SourceId};
use serde::{Deserialize, Serialize};

use crate::{Cut, Epoch, Lineage, Mark, Position, log::Transaction};

/// Until its first part, an examiner says this often that it is at work.
pub const HEARTBEAT: Duration = Duration::from_millis(500);
/// How many nodes an explanation gets before it is cut off, unless its asker says.
pub const DEFAULT_NODES: usize = 10_000;
/// The size of a part of a document.
pub const PART_BYTES: usize = cutwater_runtime::kib(64);

/// From a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Starts the examination, and asks for the first part.
    Begin(Box<Examination>),
    /// Asks for the next part.
    More,
}

/// A question about one cut. Whether its asker may ask it is settled before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Examination {
    /// A tenant, or `Shard::OPERATOR`.
    pub asker: String,
    /// What it wants to know.
    pub question: Question,
    /// The cut.
    pub at: ExaminedCut,
    /// The latest revision. That, or a later one, says what a tenant may still see of the cut.
    pub present: RevisionId,
}

/// A cut, as the gateway knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExaminedCut {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its history.
    pub lineage: Lineage,
    /// Its number.
    pub cut: Cut,
    /// Whether the asker has named it. If not, it is the latest.
    pub is_chosen: bool,
    /// The revision that is in force at it.
    pub revision: u64,
    /// Its cursor.
    pub cursor: String,
    /// When it was taken, as in RFC 3339.
    pub time: String,
    /// The same in whole seconds since 1970.
    pub seconds: u64,
    /// The registry's position.
    pub registry: Position,
    /// Each source's.
    pub positions: Vec<Position>,
    /// The mark of each of those.
    pub marks: Vec<Mark>,
    /// The sources that are stale at it.
    pub stale: Vec<SourceId>,
}

/// What can be asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Why a row holds, or none matches. For a tenant, the answer goes on only beyond views with `explain`.
    Why(Why),
    /// The rows of a relation.
    Show {
        /// A source or a program.
        node: String,
        /// One that it declares.
        relation: String,
    },
    /// What applying this network would do. The document also gets these relations that it would remove, with their rows if known.
    Preview(Box<Definition>, Vec<(String, Option<u64>)>),
    /// The answer of a query with this text, which has been checked.
    Ask(String),
    /// What these transactions would do, each of another source.
    Suppose(Vec<(SourceId, Transaction)>),
}

/// A row to explain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Why {
    /// Whose query it is.
    pub tenant: String,
    /// Its name.
    pub query: String,
    /// The program that has the row, if the query does not.
    pub program: Option<String>,
    /// The relation that has it, if that is not the query's answer.
    pub relation: Option<String>,
    /// The row, which need not fit. Where it has no value, any matches.
    pub row: Vec<Option<Constant>>,
    /// Whether the question is why no row matches.
    pub is_absent: bool,
    /// No further row is explained once there are this many nodes.
    pub limit: usize,
}

/// A row of a request, as that of a [`Why`].
pub fn pattern(row: &[serde_json::Value], is_absent: bool) -> Result<Vec<Option<Constant>>, &'static str> {
    let constant = |value: &serde_json::Value| match value {
        serde_json::Value::Null if is_absent => Ok(None),
        serde_json::Value::String(text) => Ok(Some(Constant::Symbol(text.as_str().into()))),
        other => (other.as_i64().map(|number| Some(Constant::Number(number))))
            .ok_or("a row has only strings and integers of 64 bits, and one that is absent also `null`"),
    };
    row.iter().map(constant).collect()
}

/// From an examiner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The examination is waiting for its turn, or under way.
    Working,
    /// Some of the document.
    Part {
        /// It may end anywhere.
        bytes: Bytes,
        /// Whether the document ends with it.
        is_last: bool,
    },
    /// There is no document.
    Failed(Failure),
}

/// Why a question has no answer. Each text is for the asker, and says what is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The tenant has no query of this name.
    UnknownQuery(String),
    /// The query has failed.
    QueryFailed(String),
    /// The same, but it comes back once it fits.
    QueryDoesNotFit(String),
    /// The query of this name has parameters.
    HasParameters(String),
    /// There is no such source, program or relation.
    UnknownRelation(String),
    /// The row does not fit its relation's columns.
    BadRow(String),
    /// The row is not in its relation at the cut.
    UnknownRow(String),
    /// A row does match.
    RowExists(String),
    /// That is not for the asker to see.
    Forbidden(String),
    /// A revision has since changed who may read the view of this name.
    Withheld(String),
    /// The cut is no longer kept, or is older than the query.
    Gone,
    /// The evaluation has outgrown one of the tenant's quotas.
    OverQuota(QuotaExceeded),
    /// It has outgrown another limit.
    TooLarge(String),
    /// The asker has as many examinations waiting as it may have.
    TooMany,
    /// The examiner lacks something for now.
    Unavailable(String),
    /// The cut is within a gap of a stream that is needed.
    InGap,
}
