//! Incremental evaluation of plans: for each change of the inputs, the exact change of every output.
//!
//! The default evaluator uses delta rules: for each atom of each rule, a join that starts from that atom's changed
//! rows. It keeps no history and has no notion of time, so a step costs what its rows cost, however often steps come.
//! It runs a program as [`DeltaRules`]. The crate `tenant` runs queries with the same planner and interpreter, over [`views`].
//!
//! From the bottom up, above the tables of the crate `store`:
//! - [`budget`] counts work and memory.
//! - [`planner`] compiles a plan to bytecode: it rewrites rules, orders their joins, and picks indexes.
//! - [`eval`] runs that: counting, semi-naive evaluation, DRed, aggregates and subsumption.
//! - `program` evaluates a program's inputs, within a limit of `work`.
//! - `division` gives each worker of a program a plan of its own.

pub mod budget;
pub mod cost;
mod division;
pub mod eval;
pub mod planner;
mod program;
pub mod views;
mod work;

use std::sync::Arc;

use cutwater_plan::{RelationId, RuleError, declared_name, profile::Profile};
use cutwater_rows::Changes;
use serde::{Deserialize, Serialize};

pub use crate::{
    budget::{Budget, OverBudget, with_pulse},
    division::{Division, Share},
    eval::sampler::Turn,
    planner::explain,
    program::{DeltaRules, adoption::Adoption, ranked::evaluate_ranked},
    work::{Patience, WorkLimit},
};

/// Changes to some relations, which take effect together. A relation may be listed any number of times.
pub type Transaction = Vec<(RelationId, Changes)>;

/// What goes into an evaluator, and what comes out: transactions, a part at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Part {
    /// Some changes of one relation.
    Rows(RelationId, Changes),
    /// The rows since the last end are a whole transaction.
    End,
}

/// What one transaction has taken of a program.
#[derive(Clone, Copy, Debug, Default)]
pub struct StepCost {
    /// The most work of any one tenant, as a [`Turn`] counts it.
    pub longest_turn: u64,
    /// The most bytes that it has at any time added to what the program held.
    pub growth: u64,
}

/// Why an evaluator has stopped for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{cause}")]
pub struct Exhausted {
    /// The relation that took most of its memory, that it was busy with, or whose rule has met an error.
    pub relation: String,
    /// Which of those.
    pub cause: Cause,
    /// The tenants whose rows are the cause, in a program that keeps tenants apart.
    pub tenants: std::collections::BTreeSet<Arc<str>>,
}

/// What an evaluator has run into.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    /// The end of its memory.
    #[error("the evaluation outgrows its memory")]
    Memory {
        /// What the relation took, with its indexes.
        bytes: u64,
    },
    /// Its [`WorkLimit`].
    #[error("the evaluation takes too much work")]
    Work,
    /// The end of one tenant's [`Turn`].
    #[error("one tenant keeps the others waiting")]
    Delay,
    /// A [`RuleError`].
    #[error("{message}")]
    Error {
        /// What is wrong, and in which rule.
        message: String,
    },
}

impl From<RuleError> for Exhausted {
    fn from(RuleError { relation, message }: RuleError) -> Exhausted {
        Exhausted { relation, cause: Cause::Error { message }, tenants: [].into() }
    }
}

impl Exhausted {
    /// Whether it has met its [`WorkLimit`].
    pub fn is_of_work(&self) -> bool {
        self.cause == Cause::Work
    }

    /// One that has met that while it was busy with a relation.
    pub fn of_work(relation: &str) -> Exhausted {
        Exhausted { relation: declared_name(relation).to_owned(), cause: Cause::Work, tenants: [].into() }
    }

    /// One that has outgrown its memory, given the size of each relation. One that planning has added goes by the name of the one that it serves.
    pub fn largest_of<'a>(relations: impl Iterator<Item = (&'a str, usize)>) -> Exhausted {
        let (name, bytes) = relations.max_by_key(|&(_, bytes)| bytes).unwrap_or_default();
        Exhausted {
            relation: declared_name(name).to_owned(),
            cause: Cause::Memory { bytes: bytes as u64 },
            tenants: [].into(),
        }
    }
}

/// Keeps the outputs of one plan up to date: for each transaction that is pushed, one can be pulled.
///
/// Inputs are counted, so that an input can be the union of several sets: a row is present while it has been inserted
/// more often than deleted. Within a transaction only the net effect matters, and no count ends below zero.
///
/// Outputs are exact: no row is listed twice, inserted while present or deleted while absent, and no list is empty.
/// What holds over empty inputs, such as a fact or a count of 0, is part of the first transaction's result.
pub trait Evaluator {
    /// Queues some input. No rule sees a row before the end of its transaction.
    fn push(&mut self, part: Part);

    /// Takes back the rows that were pushed since the last end.
    fn withdraw(&mut self);

    /// Works until there is some output. `None` means that all is done that can be without more input, or that
    /// it is exhausted.
    fn pull(&mut self) -> Option<Part>;

    /// Set once it has outgrown its memory or its limit of work, or a rule has met an error. The result that was being pulled then never ends.
    fn exhausted(&self) -> Option<Exhausted> {
        None
    }

    /// How many rule instances have derived nothing because an expression had no value.
    fn undefined(&self) -> u64;

    /// Its size and what it has cost, as far as it can tell. Evaluation does not depend on it.
    fn profile(&self) -> Profile {
        Profile::default()
    }

    /// Applies each transaction in turn, and returns what each did to the outputs.
    fn step(&mut self, transactions: Vec<Transaction>) -> Vec<Transaction> {
        for transaction in transactions {
            transaction.into_iter().for_each(|(input, changes)| self.push(Part::Rows(input, changes)));
            self.push(Part::End);
        }
        let (mut results, mut result) = (Vec::new(), Vec::new());
        while let Some(part) = self.pull() {
            match part {
                Part::Rows(output, changes) => result.push((output, changes)),
                Part::End => results.push(std::mem::take(&mut result)),
            }
        }
        results
    }
}
