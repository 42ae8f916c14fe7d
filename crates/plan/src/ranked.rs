//! A plan's relations as an evaluator has computed them, with the round that derived each recursive row.

use std::collections::BTreeMap;

use cutwater_rows::Changes;

use crate::plan::RelationId;

/// The rows of one relation of a plan, each once.
#[derive(Clone, Debug, Default)]
pub struct RankedRows {
    /// As inserts.
    pub rows: Changes,
    /// One for each row, if the relation is recursive.
    pub ranks: Vec<u64>,
}

/// The rows of a plan's inputs, outputs and pruned relations. One that is missing is empty.
pub type Tables = BTreeMap<RelationId, RankedRows>;
