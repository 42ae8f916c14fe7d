//! Which history a cut belongs to.
//!
//! When all replicas of the logs are put back to an older copy, none of them can tell: terms, positions and cut numbers
//! are simply used again. So each leader of the cut log begins a *branch* under a random id, as PostgreSQL begins a
//! timeline. The restored logs go on in a branch that the undone history never had.
//!
//! Two cuts of one epoch with the same number and the same branch are the same cut, and so are all cuts before them.
//!
//! Every stream tells of a branch before any of its cuts. So one can also be a *fence* for a program, which reaches even a
//! copy that the leader cannot: no copy takes that cut in until the leader has told it of the cut.

use std::sync::Arc;

use cutwater_topology::ProgramId;
use serde::{Deserialize, Serialize};

use crate::Cut;

/// The random id of the cuts that one leader took in one term, or of a [`Branch`](crate::Branch) of a set of log servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BranchId(pub u64);

impl BranchId {
    /// That of a fence. Its upper half names the program. Any other id has that by chance once in four billion times, which at
    /// worst has a copy wait for the next leader.
    pub fn fence(program: ProgramId, random: u32) -> BranchId {
        BranchId(!(program.0 as u64) << 32 | u64::from(random))
    }

    fn fences(self, program: ProgramId) -> bool {
        self == BranchId::fence(program, self.0 as u32)
    }
}

/// The branches of an epoch as far as they are known, each with its first cut, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Arc<Vec<(Cut, BranchId)>>", into = "Arc<Vec<(Cut, BranchId)>>")]
pub struct Lineage {
    branches: Arc<Vec<(Cut, BranchId)>>,
    /// The last of them again. Lineages are compared for every frame, and this spares that two cache misses for each.
    last: Option<(Cut, BranchId)>,
}

impl From<Arc<Vec<(Cut, BranchId)>>> for Lineage {
    fn from(branches: Arc<Vec<(Cut, BranchId)>>) -> Lineage {
        Lineage { last: branches.last().copied(), branches }
    }
}

impl From<Lineage> for Arc<Vec<(Cut, BranchId)>> {
    fn from(lineage: Lineage) -> Self {
        lineage.branches
    }
}

/// A branch has only one past, so the last one stands for all.
impl PartialEq for Lineage {
    fn eq(&self, other: &Lineage) -> bool {
        self.last == other.last
    }
}

impl Eq for Lineage {}

impl Lineage {
    /// Adds a branch that begins at a cut after all others.
    pub fn push(&mut self, first: Cut, id: BranchId) {
        Arc::make_mut(&mut self.branches).push((first, id));
        self.last = Some((first, id));
    }

    /// The branch of a cut; `None` before the first, where the epoch alone names the history.
    #[inline]
    pub fn branch_at(&self, cut: Cut) -> Option<BranchId> {
        if let Some((_, id)) = self.last.filter(|&(first, _)| first <= cut) {
            return Some(id);
        }
        self.branches[..self.branches.partition_point(|&(first, _)| first <= cut)].last().map(|&(_, id)| id)
    }

    /// The ids of its branches, in order. No other cluster has any of them.
    pub fn ids(&self) -> impl Iterator<Item = BranchId> {
        self.branches.iter().map(|&(_, id)| id)
    }

    /// The first of a program's fences after a cut.
    #[inline]
    pub fn fence_after(&self, program: ProgramId, cut: Cut) -> Option<Cut> {
        self.last.filter(|&(first, _)| first > cut)?;
        let later = self.branches.iter().rev().take_while(|&&(first, _)| first > cut);
        later.filter(|(_, id)| id.fences(program)).map(|&(first, _)| first).last()
    }

    /// Whether it has all the branches of another, and perhaps later ones.
    #[inline]
    pub fn extends(&self, other: &Lineage) -> bool {
        self == other
            || self.branches.get(..other.branches.len()).is_some_and(|start| start.last() == other.last.as_ref())
    }

    /// Whether `other` shows that this lineage, followed up to the cut `upper`, is of another history. One that merely
    /// knows fewer branches shows nothing.
    #[inline]
    pub fn conflicts_with(&self, upper: Option<Cut>, other: &Lineage) -> bool {
        if self.extends(other) {
            return false;
        }
        !other.extends(self) || upper >= Some(other.branches[self.branches.len()].0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineage(branches: &[(u64, u64)]) -> Lineage {
        Arc::new(Vec::from_iter(branches.iter().map(|&(first, id)| (Cut(first), BranchId(id))))).into()
    }

    #[test]
    fn only_cuts_from_the_fork_on_conflict() {
        let (copied, undone, restored) = (lineage(&[(1, 7)]), lineage(&[(1, 7), (5, 8)]), lineage(&[(1, 7), (5, 9)]));
        assert!(!copied.conflicts_with(Some(Cut(4)), &restored));
        assert!(copied.conflicts_with(Some(Cut(5)), &restored));
        assert!(undone.conflicts_with(Some(Cut(5)), &restored));
        assert!(!restored.conflicts_with(Some(Cut(9)), &copied));
        assert_eq!([0, 4, 5].map(|cut| restored.branch_at(Cut(cut))), [None, Some(BranchId(7)), Some(BranchId(9))]);
    }
}
