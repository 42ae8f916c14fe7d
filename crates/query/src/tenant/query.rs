//! What a tenant knows of a query besides its answer: the extent of its history, its failure, and its acknowledged
//! cursors.

use std::{collections::BTreeMap, io, sync::Weak};

use cutwater_history::History;
use cutwater_log_client::registry::QueryAttribute;
use cutwater_protocol::{Behind, Cut, QueryId, SourcePositions, Tenants};
use cutwater_rows::{Changes, Sign};
use cutwater_runtime::decode;
use cutwater_topology::{Catalog, Correction, Epoch};

use super::{
    behind::{GapNote, split_prefix},
    compiled::QueryText,
};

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
    /// If a fork's diffs have been trimmed, the first and the last cut with the answer at which its tenant then stood.
    pub(super) unchanged: Option<(Cut, Cut)>,
    pub(crate) failure: Option<String>,
    /// If it has failed, or is about to, the cut up to which its diffs stay in the history, for the readers of named subscriptions.
    pub(crate) last_answered: Option<Cut>,
    /// Whether it is evaluated only for named subscriptions, as it has been deleted.
    pub(crate) is_deleted: bool,
    /// Its own cursor and those of named subscriptions, in no order.
    pub(super) acked: Vec<Acked>,
    /// Its archived answers at waits, by their cuts.
    pub(super) gap_answers: BTreeMap<Cut, Saved>,
    /// Its rules, from which it starts again after a gap, and its past answers are recomputed.
    pub(super) text: Option<QueryText>,
    pub(super) answer_bytes: usize,
    pub(super) plan_bytes: usize,
    /// The relation that may improve for ever, once it has been compiled.
    pub(super) improving: Option<Box<str>>,
    /// The present answer, for as long as somebody is reading it.
    pub(super) answer: Weak<Changes>,
}

/// An acknowledged cursor.
pub(super) struct Acked {
    cut: Cut,
    /// Whether this copy has no answer to save there.
    is_given_up: bool,
    /// The answer there, once the registry has it.
    saved: Option<Box<Saved>>,
}

impl Acked {
    /// Its query has failed.
    pub(super) fn forget_answer(&mut self) {
        self.saved = None;
    }
}

/// An answer that the registry has.
pub(crate) struct Saved {
    /// The first and the last cut at which the query had it. The registry knows it by the last.
    since: Cut,
    pub(crate) cut: Cut,
    pub(crate) size: usize,
    /// Its rows, if they have been fetched or there are none.
    pub(crate) rows: Option<Changes>,
    /// The tenants whose gaps it is in. Of an acknowledged answer, that is known only with its rows.
    pub(super) lacks: Option<Tenants>,
    /// With the rows of an acknowledged one, who is behind for each of the other queries that were acknowledged there, if that differs.
    pub(super) others: Vec<Behind>,
    /// Those of its cut, if it has a note.
    pub(super) positions: Option<SourcePositions>,
}

impl Saved {
    /// Whether it is known to lack any tenants.
    pub(super) fn is_partial(&self) -> bool {
        self.lacks.as_ref().is_some_and(|tenants| !tenants.is_empty())
    }

    fn new(since: Cut, cut: Cut, size: u64) -> Saved {
        Saved {
            since,
            cut,
            size: size as usize,
            rows: (size == 0).then(Changes::default),
            lacks: (size == 0).then(Tenants::new),
            others: Vec::new(),
            positions: None,
        }
    }
}

impl Query {
    /// Whether a correction changes its answer at any cut from the first of two through the second.
    pub(crate) fn is_reinterpreted(
        &self,
        catalog: &Catalog,
        correction: Correction,
        epoch: Epoch,
        cuts: [Cut; 2],
    ) -> bool {
        self.text.as_ref().is_some_and(|text| {
            catalog.is_reinterpreted((&text.rules.join(), text.compiler.is_operator), correction, epoch, cuts)
        })
    }

    /// The evaluator has [started late](crate::shortage). The answers from this cut on are to be had as if their diffs had been trimmed.
    pub(crate) fn pass_over(&mut self, first_cut: Cut) {
        (self.first_cut, self.trimmed) = (first_cut, self.since);
    }

    /// The cut since which it is known to have had the answer that it has at this one.
    pub(super) fn unchanged_since(&self, id: QueryId, cut: Cut, history: &History) -> io::Result<Cut> {
        Ok(match self.unchanged.filter(|&(first, last)| (first..=last).contains(&cut)) {
            Some((first, _)) => first,
            None => history.diffs.last_cut(id, cut)?.unwrap_or_default().max(self.since).min(cut),
        })
    }

    /// The acknowledged cuts whose answers have not been saved.
    pub(crate) fn unsaved(&self) -> impl Iterator<Item = Cut> {
        let is_unsaved = |acked: &&Acked| acked.saved.is_none() && !acked.is_given_up && self.failure.is_none();
        self.acked.iter().filter(is_unsaved).map(|acked| acked.cut)
    }

    /// The same, if the history leads back to them, and so has to go on doing so.
    pub(crate) fn savable(&self) -> impl Iterator<Item = Cut> {
        self.unsaved().filter(|&acked| acked >= self.since)
    }

    pub(crate) fn is_unsaved(&self, cut: Cut) -> bool {
        self.unsaved().any(|acked| acked == cut)
    }

    /// This copy does not save its answer at an acknowledged cut.
    pub(super) fn give_up(&mut self, cut: Cut) {
        self.acked.iter_mut().filter(|acked| acked.cut == cut).for_each(|acked| acked.is_given_up = true);
    }

    /// Whether a cut is acknowledged, or the registry has its answer there for a wait.
    pub(crate) fn is_pinned(&self, cut: Cut) -> bool {
        self.acked_cuts().any(|acked| acked == cut) || self.saved_at(cut).is_some()
    }

    /// Its answer at a cut, if the registry has that, whomever it lacks.
    pub(super) fn saved_at(&self, cut: Cut) -> Option<&Saved> {
        let own = self.gap_answers.get(&cut).or_else(|| self.acked_answer(cut));
        own.or_else(|| self.all_saved().find(|saved| (saved.since..=saved.cut).contains(&cut)))
    }

    pub(super) fn acked_answer(&self, cut: Cut) -> Option<&Saved> {
        self.acked.iter().find(|acked| acked.cut == cut)?.saved.as_deref()
    }

    /// The cuts of its acknowledged cursors.
    pub(super) fn acked_cuts(&self) -> impl Iterator<Item = Cut> {
        self.acked.iter().map(|acked| acked.cut)
    }

    /// The answer that the registry knows by this cut, unless it is in memory.
    pub(crate) fn unfetched(&self, cut: Cut) -> Option<&Saved> {
        self.all_saved().find(|saved| saved.cut == cut && saved.rows.is_none())
    }

    fn all_saved(&self) -> impl Iterator<Item = &Saved> {
        self.acked.iter().filter_map(|acked| acked.saved.as_deref()).chain(self.gap_answers.values())
    }

    /// Takes what the registry has given for a cut. Returns false if that is no answer which it lacks.
    ///
    /// A cut may have an acknowledged answer and a wait's. The first is the second with a prefix, and so serves for both.
    pub(crate) fn set_fetched(&mut self, cut: Cut, bytes: Vec<u8>) -> bool {
        let acked = self.acked.iter_mut().filter_map(|acked| acked.saved.as_deref_mut()).filter(|it| it.cut == cut);
        let served = acked.chain(self.gap_answers.get_mut(&cut)).skip_while(|saved| saved.size != bytes.len());
        let unfetched = Vec::from_iter(served.filter(|saved| saved.rows.is_none()));
        if unfetched.is_empty() {
            return false;
        }
        let (lacks, others, rows) = split_prefix(&Changes::from_bytes(bytes.into()));
        for saved in unfetched {
            (saved.rows, saved.others) = (Some(rows.clone()), others.clone());
            saved.lacks.get_or_insert(lacks.clone());
        }
        true
    }

    /// Applies a row of the registry about its acknowledgements, its saved answers or its work.
    pub(crate) fn apply_attribute(&mut self, sign: Sign, about: QueryAttribute<'_>) {
        let acked = self.acked.iter_mut();
        match (sign, about) {
            (Sign::Delete, QueryAttribute::Acked(_, cut)) => self.acked.retain(|acked| acked.cut != cut),
            (Sign::Insert, QueryAttribute::Acked(_, cut)) => {
                self.acked.reserve_exact(1);
                self.acked.push(Acked { cut, is_given_up: false, saved: None });
            }
            (Sign::Insert, QueryAttribute::Saved(cut, size)) if self.failure.is_none() => {
                acked.filter(|it| it.cut == cut).for_each(|it| it.saved = Some(Box::new(Saved::new(cut, cut, size))));
            }
            (Sign::Insert, QueryAttribute::Deleted) => self.is_deleted = true,
            (Sign::Insert, QueryAttribute::GapAnswer { since, cut, size, note, .. }) => {
                let note = (!note.is_empty()).then(|| decode(note).expect("a note that an evaluator has written"));
                let (lacks, positions) = note.map(|GapNote { lacks, positions }| (lacks, positions)).unzip();
                self.gap_answers.insert(
                    cut,
                    Saved { lacks: Some(lacks.unwrap_or_default()), positions, ..Saved::new(since, cut, size) },
                );
            }
            (Sign::Delete, QueryAttribute::GapAnswer { cut, .. }) => _ = self.gap_answers.remove(&cut),
            _ => {}
        }
    }
}
