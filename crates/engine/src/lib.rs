//! Plans to incremental evaluators: for each change of the inputs, the exact change of every output.

mod dataflow;
mod delta;
mod slots;
pub mod symbols;

use cutwater_datalog::plan::RelationId;
use cutwater_rows::Changes;

pub use crate::{
    dataflow::Dataflow,
    delta::{Budget, DeltaRules, Outcome, OverBudget, Tenant, Usage},
};

/// Changes to some relations, which take effect together. A relation may be listed any number of times.
pub type Transaction = Vec<(RelationId, Changes)>;

/// Keeps the outputs of one plan up to date.
pub trait Evaluator {
    /// Applies each transaction in turn, and returns what each did to the outputs.
    ///
    /// Inputs are counted, so that an input can be the union of several sets: a row is present while it has been
    /// inserted more often than deleted. Within a transaction only the net effect matters, and no count ends below zero.
    ///
    /// Outputs are exact: no row is listed twice, inserted while present or deleted while absent, and no list is empty.
    /// What holds over empty inputs, such as a fact or a count of 0, is part of the first transaction's result.
    fn step(&mut self, transactions: Vec<Transaction>) -> Vec<Transaction>;

    /// How many rule instances have derived nothing because an expression had no value.
    fn undefined(&self) -> u64;
}
