//! The changes of answers.

use cutwater_protocol::{Cut, QueryId};
use cutwater_rows::{Changes, Sign, Tally};

/// What one cut did to one answer.
pub(crate) struct Diff {
    pub(crate) query: QueryId,
    pub(crate) cut: Cut,
    /// The inserts and then the deletes, as entries of one sign each. A query's first answer has none.
    pub(crate) entries: Vec<Changes>,
    /// By how many bytes the answer grew.
    pub(crate) growth: isize,
}

impl Diff {
    pub(super) fn new(query: QueryId, cut: Cut, mut entries: Vec<Changes>) -> Self {
        let sign = |entry: &Changes| entry.first_sign().expect("no list of an outcome is empty");
        let growth = entries.iter().map(|entry| sign(entry).count() as isize * entry.size() as isize).sum();
        let deletes = entries.partition_point(|entry| sign(entry) == Sign::Delete);
        entries.rotate_left(deletes);
        Diff { query, cut, entries, growth }
    }
}

/// The rows of one sign in the difference of two sets.
pub(super) fn rows_of_sign(net: &Tally, sign: Sign) -> Changes {
    net.iter().filter(|&(_, count)| count == sign.count()).map(|(row, _)| (sign, row)).collect()
}
