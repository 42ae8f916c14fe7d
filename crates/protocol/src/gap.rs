//! Gaps: the ranges of cuts at which a program has no value, because it or one that it reads has failed. A gap is for all, or for one tenant.
//!
//! The cut log decides both ends of a failed program's gap, and tells its copies. All that lies downstream learns of the
//! gap from the streams. docs/model.md has the argument.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{Cut, Epoch, Lineage, report::Failure};

/// Some gaps. Each begins at its first cut, and ends at the first cut after it. The last may still be open.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps {
    /// Beginnings and ends in turn, rising strictly.
    bounds: Vec<Cut>,
}

/// The names of some tenants.
pub type Tenants = BTreeSet<Arc<str>>;

/// The gaps of a stream: those that are for all, and those of single tenants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamGaps {
    /// Within these it has no rows.
    pub all: Gaps,
    /// Within these it lacks one tenant's. None is empty.
    pub tenants: BTreeMap<Arc<str>, Gaps>,
}

/// Which gaps a stream is in at one cut. With the logs and the rules, that determines its rows there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marks {
    /// One for all.
    All,
    /// Those of these tenants, which as a rule are none.
    Of(Tenants),
}

/// A program's own gaps, as the cut log's leader tells its copies on their links of `Service::Report`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapNotice {
    /// The epoch of these cuts.
    pub epoch: Epoch,
    /// The latest cut. An open gap lasts through this one at least.
    pub cut: Cut,
    /// The floor, which an input that has been replaced no longer tells of.
    pub floor: Cut,
    /// All that end above it.
    pub gaps: StreamGaps,
    /// More about each tenant that has any. For a staged version, also about those that have gaps in other programs.
    pub attempts: BTreeMap<Arc<str>, Attempt>,
    /// Where another copy has stopped for one tenant, if that is news.
    pub delay: Option<Failure>,
    /// For each worker, by its index, the last heavy cut that it is permitted to finish, if that needs a permit.
    pub permits: BTreeMap<u32, Cut>,
    /// The first cut that does.
    pub permits_from: Cut,
    /// The last cut that a format before 13 has taken, if any.
    pub last_before_13: Option<Cut>,
    /// The branches of the cuts, for a version that has been replaced and follows no input any more.
    pub lineage: Lineage,
}

/// How a tenant has last fared in a program.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// The cut of its latest failure. Only a trial of that or a later one ends its gap.
    pub failed_at: Cut,
    /// The work of the trial that ended its last gap.
    pub work: u64,
}

impl Default for Marks {
    fn default() -> Marks {
        Marks::Of(Tenants::new())
    }
}

impl Marks {
    /// The tenants that have marks of their own.
    pub fn tenants(&self) -> &Tenants {
        static NONE: Tenants = Tenants::new();
        if let Marks::Of(tenants) = self { tenants } else { &NONE }
    }

    /// Whether a tenant's rows are missing.
    pub fn include(&self, tenant: &str) -> bool {
        *self == Marks::All || self.tenants().contains(tenant)
    }

    /// Those of the union of two streams.
    pub fn union(self, other: Marks) -> Marks {
        match (self, other) {
            (Marks::Of(mut tenants), Marks::Of(others)) => {
                tenants.extend(others);
                Marks::Of(tenants)
            }
            _ => Marks::All,
        }
    }
}

impl StreamGaps {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.tenants.is_empty()
    }

    /// Whether any has yet to end.
    pub fn is_open(&self) -> bool {
        self.each().any(Gaps::is_open)
    }

    /// Those that a cut is in.
    pub fn at(&self, cut: Cut) -> Marks {
        if self.all.contains(cut) { Marks::All } else { Marks::Of(self.tenants_at(cut)) }
    }

    /// The tenants whose own gaps a cut is in.
    pub fn tenants_at(&self, cut: Cut) -> Tenants {
        self.tenants.iter().filter(|(_, gaps)| gaps.contains(cut)).map(|(tenant, _)| tenant.clone()).collect()
    }

    /// The cuts at which a tenant's rows are missing.
    pub fn of(&self, tenant: &str) -> Gaps {
        self.tenants.get(tenant).map_or_else(|| self.all.clone(), |own| own.union(&self.all))
    }

    /// Whether a cut is one of those.
    pub fn lack(&self, tenant: &str, cut: Cut) -> bool {
        self.all.contains(cut) || self.tenants.get(tenant).is_some_and(|own| own.contains(cut))
    }

    /// The cuts at which any rows are missing.
    pub fn any(&self) -> Gaps {
        self.tenants.values().fold(self.all.clone(), |any, own| any.union(own))
    }

    /// Says which gaps `from` and all cuts after it are in, whatever was said of them before.
    pub fn set(&mut self, from: Cut, marks: &Marks) {
        self.all.set(from, *marks == Marks::All);
        marks.tenants().iter().for_each(|tenant| _ = self.tenants.entry(tenant.clone()).or_default());
        self.tenants.retain(|tenant, gaps| {
            gaps.set(from, marks.tenants().contains(tenant));
            !gaps.is_empty()
        });
    }

    /// The first cut after this one at which any begins or ends.
    pub fn next_bound(&self, after: Cut) -> Option<Cut> {
        self.each().filter_map(|gaps| gaps.next_bound(after)).min()
    }

    /// Whether, from `first` to `last`, these lack all the rows that the others lack.
    pub fn cover(&self, others: &StreamGaps, first: Cut, last: Cut) -> bool {
        self.all.cover(&others.all, first, last) && self.cover_tenants(others, first, last)
    }

    /// The same, but for the others' gaps for all.
    pub fn cover_tenants(&self, others: &StreamGaps, first: Cut, last: Cut) -> bool {
        others.tenants.iter().all(|(tenant, gaps)| self.of(tenant).cover(gaps, first, last))
    }

    /// Forgets those that have ended by this cut, and returns where the last of them did.
    pub fn forget_through(&mut self, cut: Cut) -> Option<Cut> {
        let mut end = self.all.forget_through(cut);
        self.tenants.retain(|_, gaps| {
            end = end.max(gaps.forget_through(cut));
            !gaps.is_empty()
        });
        end
    }

    fn each(&self) -> impl Iterator<Item = &Gaps> {
        self.tenants.values().chain([&self.all])
    }
}

impl Gaps {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.bounds.is_empty()
    }

    /// Whether the last has yet to end.
    pub fn is_open(&self) -> bool {
        self.bounds.len() % 2 == 1
    }

    /// The first cut of that one.
    pub fn open_since(&self) -> Option<Cut> {
        self.bounds.last().copied().filter(|_| self.is_open())
    }

    /// Their beginnings and ends, in turn.
    pub fn bounds(&self) -> impl Iterator<Item = Cut> {
        self.bounds.iter().copied()
    }

    /// The beginning of each, and its end unless it is open.
    pub fn iter(&self) -> impl Iterator<Item = (Cut, Option<Cut>)> {
        self.bounds.chunks(2).map(|gap| (gap[0], gap.get(1).copied()))
    }

    /// Adds such a gap, which may overlap others.
    pub fn insert(&mut self, (first, end): (Cut, Option<Cut>)) {
        *self = self.union(&Gaps { bounds: [first].into_iter().chain(end).collect() });
    }

    /// Whether a cut is within one.
    pub fn contains(&self, cut: Cut) -> bool {
        self.bounds_through(cut) % 2 == 1
    }

    /// Says whether `from` and all cuts after it are within a gap, whatever was said of them before.
    pub fn set(&mut self, from: Cut, is_gap: bool) {
        self.bounds.truncate(self.bounds.partition_point(|&bound| bound < from));
        if self.is_open() != is_gap {
            self.bounds.push(from);
        }
    }

    /// The first cut after this one at which a gap begins or ends.
    pub fn next_bound(&self, after: Cut) -> Option<Cut> {
        self.bounds.get(self.bounds_through(after)).copied()
    }

    /// The first cut from this one on that is within a gap.
    pub fn first_within(&self, from: Cut) -> Option<Cut> {
        if self.contains(from) { Some(from) } else { self.next_bound(from) }
    }

    /// The first cut from this one on that is within none; `None` if it is in the open one.
    pub fn first_outside(&self, from: Cut) -> Option<Cut> {
        if self.contains(from) { self.next_bound(from) } else { Some(from) }
    }

    /// The last cut up to this one that is within none.
    pub fn last_outside(&self, through: Cut) -> Cut {
        if self.contains(through) { self.bounds[self.bounds_through(through) - 1].previous() } else { through }
    }

    /// Whether these have every cut from `first` to `last` that the others have.
    pub fn cover(&self, others: &Gaps, first: Cut, last: Cut) -> bool {
        let bounds = self.bounds.iter().chain(&others.bounds).chain([&first]);
        bounds.filter(|cut| (first..=last).contains(cut)).all(|&cut| self.contains(cut) || !others.contains(cut))
    }

    /// The cuts that are within these or within the others.
    pub fn union(&self, others: &Gaps) -> Gaps {
        let mut union = Gaps::default();
        for &bound in BTreeSet::from_iter(self.bounds.iter().chain(&others.bounds)) {
            union.set(bound, self.contains(bound) || others.contains(bound));
        }
        union
    }

    /// Forgets those that have ended by this cut, and returns where the last of them did.
    pub fn forget_through(&mut self, cut: Cut) -> Option<Cut> {
        self.bounds.drain(..self.bounds_through(cut) / 2 * 2).next_back()
    }

    fn bounds_through(&self, cut: Cut) -> usize {
        self.bounds.partition_point(|&bound| bound <= cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gaps(bounds: &[u64]) -> Gaps {
        Gaps { bounds: bounds.iter().copied().map(Cut).collect() }
    }

    #[test]
    fn a_gap_has_its_beginning_and_lacks_its_end() {
        let gaps = gaps(&[3, 5, 7]);
        let each =
            |find: &dyn Fn(Cut) -> Option<Cut>| [2, 3, 4, 5, 6, 7, 8].map(|cut| find(Cut(cut)).map_or(0, |it| it.0));
        assert_eq!(each(&|cut| gaps.first_within(cut)), [3, 3, 4, 7, 7, 7, 8]);
        assert_eq!(each(&|cut| gaps.first_outside(cut)), [2, 5, 5, 5, 6, 0, 0]);
        assert_eq!(each(&|cut| Some(gaps.last_outside(cut))), [2, 2, 2, 5, 6, 6, 6]);
    }

    #[test]
    fn a_gap_that_begins_where_one_ended_is_the_same_gap() {
        let mut reopened = gaps(&[3, 5]);
        reopened.set(Cut(5), true);
        assert_eq!(reopened, gaps(&[3]));
        assert_eq!(gaps(&[3, 5, 9]).union(&gaps(&[5, 7])), gaps(&[3, 7, 9]));
    }

    #[test]
    fn only_the_cuts_that_are_asked_about_must_be_covered() {
        let (own, others) = (gaps(&[4, 6]), gaps(&[3, 7]));
        let covers = [(0, 2), (0, 3), (4, 5), (4, 6), (7, 9)].map(|(a, b)| own.cover(&others, Cut(a), Cut(b)));
        assert_eq!(covers, [true, false, true, false, true]);
    }
}
