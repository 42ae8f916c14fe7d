//! What a tenant knows of a query besides its answer: the extent of its history, its failure, and its acknowledged
//! cursor.

use std::{collections::BTreeMap, sync::Weak};

use cutwater_log_client::registry::QueryAttribute;
use cutwater_protocol::Cut;
use cutwater_rows::{Changes, Sign};
use cutwater_topology::Network;

use super::compiled::QueryText;

/// What is known of a query besides its answer.
#[derive(Default)]
pub(crate) struct Query {
    /// The cut of its registration, or the one at which the evaluator started if that is later.
    pub(crate) registered: Cut,
    /// The same, but a start from a manifest does not count.
    pub(crate) first_cut: Cut,
    /// The history has every diff after this cut.
    pub(crate) since: Cut,
    /// The last cut whose diff was dropped for the quota of history, ahead of the floor.
    pub(crate) trimmed: Cut,
    /// The registry waits for no answer that is acknowledged below this cut, and takes no such acknowledgement.
    pub(crate) sealed: Cut,
    pub(crate) failure: Option<String>,
    pub(crate) acked: Option<Cut>,
    /// Whether the floor may pass the acknowledged cut before the answer there has been saved.
    pub(crate) is_postponed: bool,
    /// That answer, once the registry has it.
    pub(super) saved: Option<Box<Saved>>,
    /// The registry's gap answers, by their cuts.
    pub(super) gap_answers: BTreeMap<Cut, Saved>,
    /// Its rules while it is live, from which it starts again after a gap.
    pub(super) text: Option<QueryText>,
    pub(super) answer_bytes: usize,
    pub(super) plan_bytes: usize,
    /// The present answer, for as long as somebody is reading it.
    pub(super) answer: Weak<Changes>,
}

/// An answer that the registry has.
pub(crate) struct Saved {
    /// The first and the last cut at which the query had it. The registry knows it by the last.
    since: Cut,
    pub(crate) cut: Cut,
    pub(crate) size: usize,
    /// Its rows, if they have been fetched or there are none.
    pub(crate) rows: Option<Changes>,
}

impl Saved {
    fn new(since: Cut, cut: Cut, size: u64) -> Saved {
        Saved { since, cut, size: size as usize, rows: (size == 0).then(Changes::default) }
    }
}

impl Query {
    /// Whether an earlier release gave it other answers in a network.
    pub(crate) fn is_reinterpreted(&self, network: &Network) -> bool {
        self.text
            .as_ref()
            .is_some_and(|text| network.depends_on_negated_range(&text.rules.join(), text.compiler.is_operator))
    }

    /// The acknowledged cut, unless the answer there has been saved.
    pub(crate) fn unsaved(&self) -> Option<Cut> {
        self.acked.filter(|_| self.saved.is_none() && self.failure.is_none())
    }

    /// The same, if the history leads back to that answer, and so has to go on doing so.
    pub(crate) fn savable(&self) -> Option<Cut> {
        self.unsaved().filter(|&acked| acked >= self.since)
    }

    /// The same, if the diffs that lead back to that answer are lacking without a seal, as in an evaluator that has missed a gap.
    pub(crate) fn unsavable(&self) -> Option<Cut> {
        self.unsaved().filter(|acked| (self.sealed..self.trimmed).contains(acked))
    }

    /// Whether the registry has its answer at a cut that the history has passed, or is about to show that it has.
    pub(crate) fn has_saved(&self, cut: Cut) -> bool {
        let is_lost = self.unsavable().is_some() || self.is_postponed && self.savable().is_none();
        self.saved_at(cut).is_some() || self.acked == Some(cut) && !is_lost
    }

    /// Its answer at a cut, if the registry has that.
    pub(crate) fn saved_at(&self, cut: Cut) -> Option<&Saved> {
        self.saved
            .as_deref()
            .into_iter()
            .chain(self.gap_answers.values())
            .find(|saved| (saved.since..=saved.cut).contains(&cut))
    }

    /// The answer that the registry knows by this cut, unless it is in memory.
    pub(crate) fn unfetched(&self, cut: Cut) -> Option<&Saved> {
        self.saved
            .as_deref()
            .into_iter()
            .chain(self.gap_answers.get(&cut))
            .find(|saved| saved.cut == cut && saved.rows.is_none())
    }

    /// That answer has been fetched.
    pub(crate) fn set_fetched(&mut self, cut: Cut, rows: &Changes) {
        let both = self.saved.as_deref_mut().into_iter().chain(self.gap_answers.get_mut(&cut));
        both.filter(|saved| saved.cut == cut).for_each(|saved| saved.rows = Some(rows.clone()));
    }

    /// Applies a row of the registry about its acknowledgement, its saved answers or its work.
    pub(crate) fn apply_attribute(&mut self, sign: Sign, about: QueryAttribute<'_>) {
        match (sign, about) {
            (Sign::Delete, QueryAttribute::Acked(..)) => {
                self.acked = None;
                self.saved = None;
            }
            (Sign::Insert, QueryAttribute::Acked(_, cut)) => self.acked = Some(cut),
            (Sign::Insert, QueryAttribute::Saved(cut, size)) if self.acked == Some(cut) => {
                self.saved = Some(Box::new(Saved::new(cut, cut, size)));
            }
            (_, QueryAttribute::Postponed(_)) => self.is_postponed = sign == Sign::Insert,
            (Sign::Insert, QueryAttribute::GapAnswer { since, cut, size, .. }) => {
                self.gap_answers.insert(cut, Saved::new(since, cut, size));
            }
            (Sign::Delete, QueryAttribute::GapAnswer { cut, .. }) => _ = self.gap_answers.remove(&cut),
            _ => {}
        }
    }
}
