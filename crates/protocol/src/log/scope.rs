//! The rows of a source's relation that begin with some values, such as those of one account.

use bytes::Bytes;
use cutwater_rows::{Changes, Row};
use serde::{Deserialize, Serialize};

use crate::{Mark, Position};

/// What a transaction clears, or a read asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The relation's index in its source.
    pub relation: usize,
    /// The values of some leading columns that have no defaults, as a row. Without any, it is the whole relation.
    pub prefix: Bytes,
}

impl Scope {
    /// Whether it has a row of its relation. No value's encoding begins with another's.
    pub fn has(&self, row: Row<'_>) -> bool {
        row.as_bytes().starts_with(&self.prefix)
    }

    /// Whether a row can be in both.
    pub fn overlaps(&self, other: &Scope) -> bool {
        self.relation == other.relation
            && (self.prefix.starts_with(&other.prefix) || other.prefix.starts_with(&self.prefix))
    }

    /// Whether it is all of its relation.
    pub fn is_whole(&self) -> bool {
        self.prefix.is_empty()
    }
}

impl From<usize> for Scope {
    fn from(relation: usize) -> Scope {
        Scope { relation, prefix: Bytes::new() }
    }
}

/// A read of the rows of a scope. Its pages are all of one position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsRequest {
    /// Which.
    pub scope: Scope,
    /// The `next` of the page before. It is good once, and only at the leader that gave it.
    pub token: Option<u64>,
    /// The page ends with the rows that take it to this size.
    pub bytes: usize,
}

/// Some of those rows, in no order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsPage {
    /// At which the source had them.
    pub position: Position,
    /// That of the position.
    pub mark: Mark,
    /// As they are stored. There may be none, though more follow.
    pub rows: Changes,
    /// Unless it is the last page.
    pub next: Option<u64>,
}
