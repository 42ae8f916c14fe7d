//! Which queries an earlier release gave other answers, because of a form whose meaning has since been corrected.
//!
//! An acknowledged cursor outlasts the revision of its cut. So the catalog remembers of a revision that it drops which
//! views were behind such a form.

use std::collections::BTreeSet;

use cutwater_datalog::earlier;
use cutwater_plan::Plan;
use serde::{Deserialize, Serialize};

use super::{Catalog, Revision};
use crate::{Cut, Epoch, Network, Output, Publisher};

/// Some forms of rules that earlier releases read otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Correction {
    /// A `range` under a negation.
    NegatedRange,
    /// A `range` within a `count` or `sum`, before format 11.
    CountedRange,
    /// A generator or an aggregate within a `coalesce`, a negation or a target, before format 13.
    Expressions,
}

/// A view that was behind a corrected form in revisions that have been dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CorrectedView {
    name: String,
    correction: Correction,
    /// From the first of those revisions to the last.
    period: Period,
}

/// The cuts from one to before another. Either end may be open.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Period {
    since: Option<(Epoch, Cut)>,
    until: Option<(Epoch, Cut)>,
}

impl Correction {
    pub(crate) const ALL: [Correction; 3] =
        [Correction::NegatedRange, Correction::CountedRange, Correction::Expressions];

    pub(crate) fn applies_to(self, plan: &Plan) -> bool {
        match self {
            Correction::NegatedRange => plan.negates_range,
            Correction::CountedRange => plan.counts_range,
            Correction::Expressions => plan.changed_in_13,
        }
    }

    /// The names of the views that depend on a program with such a form.
    fn views_in(self, network: &Network) -> impl Iterator<Item = &str> {
        let is_behind = |from: &[Output], programs: &BTreeSet<_>| {
            from.iter().any(|output| matches!(output.publisher, Publisher::Program(id) if programs.contains(&id)))
        };
        let mut programs = BTreeSet::new();
        for (&id, program) in &network.programs {
            if program.plan.has(self) || program.inputs.iter().any(|(_, from)| is_behind(from, &programs)) {
                programs.insert(id);
            }
        }
        network.views.versions().filter(move |(_, view)| is_behind(&view.from, &programs)).map(|(_, view)| &*view.name)
    }
}

impl Catalog {
    /// Whether a query, or a program that it depends on, has a corrected form at any cut from `first` through `last`.
    pub fn is_reinterpreted(
        &self,
        (text, is_operator): (&str, bool),
        correction: Correction,
        epoch: Epoch,
        [first, last]: [Cut; 2],
    ) -> bool {
        let overlaps =
            |Period { since, until }| since <= Some((epoch, last)) && until.is_none_or(|until| (epoch, first) < until);
        let dropped = self.past.corrected.iter().filter(|it| it.correction == correction && overlaps(it.period));
        let kept = self.periods().filter(|&(_, period)| overlaps(period));
        let kept = kept.flat_map(|(revision, _)| correction.views_in(&revision.network));
        let names = BTreeSet::from_iter(dropped.map(|view| &*view.name).chain(kept));
        let judge = |Revision { network, .. }: &Revision| {
            let (plan, views) = network.compile_query(text, is_operator).ok()?;
            Some(correction.applies_to(&plan) || views.iter().any(|view| names.contains(&*network.views[view].name)))
        };
        (earlier::may_have_changed(text) || !names.is_empty())
            && self.revisions.iter().rev().find_map(judge).unwrap_or(false)
    }

    /// What is to be remembered once so many of the revisions have been dropped.
    pub(super) fn corrected_without(&self, dropped: usize) -> Vec<CorrectedView> {
        let mut corrected = self.past.corrected.clone();
        for (revision, period) in self.periods().take(dropped) {
            for correction in Correction::ALL {
                for name in correction.views_in(&revision.network) {
                    match corrected.iter_mut().find(|it| it.name == name && it.correction == correction) {
                        Some(known) => known.period.until = period.until,
                        None => corrected.push(CorrectedView { name: name.to_owned(), correction, period }),
                    }
                }
            }
        }
        // The queries that read a view have ended with it.
        let views = self.revisions[dropped..].iter().flat_map(|revision| revision.network.views.versions());
        let names = BTreeSet::from_iter(views.map(|(_, view)| &view.name));
        corrected.retain(|view| names.contains(&view.name));
        corrected
    }

    /// Each committed revision, with the cuts at which it may be in force.
    fn periods(&self) -> impl Iterator<Item = (&Revision, Period)> {
        let ends = self.revisions[1..].iter().map(|next| next.in_force_at).chain([None]);
        let periods = self.revisions.iter().zip(ends);
        periods.map(|(it, until)| (it, Period { since: it.in_force_at.or(it.staged_at), until }))
    }
}
