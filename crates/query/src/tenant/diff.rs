//! The changes of answers.

use cutwater_history::DiffRows;
use cutwater_protocol::{Cut, QueryId};
use cutwater_rows::{Changes, Sign, Tally};

/// What one cut did to one answer.
pub(crate) struct Diff {
    pub(crate) query: QueryId,
    pub(crate) cut: Cut,
    /// A query's first answer has none.
    pub(crate) rows: DiffRows,
    /// By how many bytes the answer grew.
    pub(crate) growth: isize,
}

impl Diff {
    /// From the lists of an [`Outcome`](cutwater_tenant::Outcome).
    pub(super) fn new(query: QueryId, cut: Cut, lists: Vec<Changes>) -> Self {
        Diff { growth: Diff::first(query, cut, &lists).growth, query, cut, rows: DiffRows::new(lists) }
    }

    /// The same for a query's first answer.
    pub(super) fn first(query: QueryId, cut: Cut, lists: &[Changes]) -> Self {
        let sign = |list: &Changes| list.first_sign().expect("no list of an outcome is empty");
        let growth = lists.iter().map(|list| sign(list).count() as isize * list.size() as isize).sum();
        Diff { query, cut, rows: DiffRows::NONE, growth }
    }
}

/// The rows of one sign in the difference of two sets.
pub(super) fn rows_of_sign(net: &Tally, sign: Sign) -> Changes {
    net.iter().filter(|&(_, count)| count == sign.count()).map(|(row, _)| (sign, row)).collect()
}
