//! What a tenant knows of a query besides its answer: the extent of its history, its failure, and its acknowledged
//! cursor.

use std::sync::Weak;

use cutwater_log_client::registry::QueryAttribute;
use cutwater_protocol::Cut;
use cutwater_rows::{Changes, Sign};

use super::QueryText;

/// What is known of a query besides its answer.
#[derive(Default)]
pub(crate) struct Query {
    /// The cut of its registration, or the one at which the evaluator started if that is later.
    pub(crate) registered: Cut,
    /// The history has every diff after this cut.
    pub(crate) since: Cut,
    /// The last cut whose diff was dropped for the quota of history, ahead of the floor.
    pub(crate) trimmed: Cut,
    pub(crate) failure: Option<String>,
    pub(crate) acked: Option<Cut>,
    /// The size of the answer at the acknowledged cut, once the registry has it.
    pub(crate) saved_size: Option<usize>,
    /// That answer, if it has been fetched or is empty.
    pub(crate) saved: Option<Changes>,
    /// Its rules while it is live, from which it starts again after a gap.
    pub(super) text: Option<QueryText>,
    pub(super) answer_bytes: usize,
    pub(super) plan_bytes: usize,
    /// The present answer, for as long as somebody is reading it.
    pub(super) answer: Weak<Changes>,
}

impl Query {
    /// The acknowledged cut, unless the answer there has been saved.
    pub(crate) fn unsaved(&self) -> Option<Cut> {
        self.acked.filter(|_| self.saved_size.is_none() && self.failure.is_none())
    }

    /// The same, if the diffs that lead back to that answer were dropped for the quota of history.
    pub(crate) fn unsavable(&self) -> Option<Cut> {
        self.unsaved().filter(|&acked| acked < self.trimmed)
    }

    /// The acknowledged cut, if the answer there has been saved and is not in memory.
    pub(crate) fn unfetched(&self) -> Option<Cut> {
        self.acked.filter(|_| self.saved_size.is_some() && self.saved.is_none())
    }

    /// Applies a row of the registry about its acknowledgement.
    pub(crate) fn apply_attribute(&mut self, sign: Sign, about: QueryAttribute<'_>) {
        match (sign, about) {
            (Sign::Delete, QueryAttribute::Acked(..)) => {
                self.acked = None;
                self.saved_size = None;
                self.saved = None;
            }
            (Sign::Insert, QueryAttribute::Acked(_, cut)) => self.acked = Some(cut),
            (Sign::Insert, QueryAttribute::Saved(cut, size)) if self.acked == Some(cut) => {
                self.saved_size = Some(size as usize);
                self.saved = (size == 0).then(Changes::default);
            }
            _ => {}
        }
    }
}
