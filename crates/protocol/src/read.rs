//! A read of one query: its arguments, and which of its rows are wanted. It travels as a [watch](crate::watch) of an answer.

use bytes::Bytes;
use cutwater_plan::Constant;
use serde::{Deserialize, Serialize};

/// What a client asks of a query. Only the evaluator knows whether it fits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// By the names of their parameters.
    pub arguments: Vec<(String, Constant)>,
    /// The other columns break ties, from left to right.
    pub order: Vec<SortColumn>,
    /// At most so many rows, and at least one.
    pub limit: Option<u64>,
    /// Only those beyond this place in the order, which an earlier read has given.
    pub after: Option<Bytes>,
}

/// A column by which rows are ordered.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortColumn {
    /// As the query declares it.
    pub name: String,
    /// Whether the greatest comes first.
    pub is_descending: bool,
}

/// Why a read is refused, with a sentence for its client. The query goes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadRefusal {
    /// The arguments are not those of the parameters.
    BadArgument(String),
    /// The order is not of the answer's columns.
    BadOrder(String),
    /// It is beyond a limit of one read.
    TooMuchWork(String),
    /// A rule fails for these arguments.
    RuleFailed(String),
}
