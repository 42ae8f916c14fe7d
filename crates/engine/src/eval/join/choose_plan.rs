//! Adaptive join ordering: a choose-plan operator (Graefe and Ward, 1989) that decides anew for each partial result.
//!
//! In `zone(a, z), zone(b, z), talks(a, b)`, a join that has bound `a` and `z` may read the machines of that zone, or
//! those that `a` talks to. Which are fewer differs from key to key, and over time. So the planner writes both
//! branches, and the join takes the one with fewer rows, as Generic Join does (Ngo, Ré and Rudra, 2013). Unlike Generic
//! Join it binds an atom at a time and keeps no counts, so it is not worst-case optimal: it walks the index chains in
//! lockstep until one ends, which costs about as much as reading the shortest.
//!
//! The *preferred* branch is the one that the planner's heuristic suggests. A *connected* branch reaches the same
//! unbound variables through another atom. An *independent* one shares none of them: it multiplies the preferred
//! branch's cost by its own rows, so it goes first only if it has almost none, and may end the join early. Every branch
//! finds the same derivations.

use cutwater_store::table::{IndexId, Table, hash::RowId};
use smallvec::SmallVec;

use super::{ChoicePoint, Join, Remaining};
use crate::eval::code::{ChoosePlan, Code, Op};

/// A branch with no more rows than this is short.
const FEW_ROWS: usize = 8;
/// A connected branch is taken only if it has fewer rows than the preferred one by this factor.
const SWITCH_FACTOR: usize = 4;
/// An independent branch may have this many rows: one, and another that replaces it.
const MAX_INDEPENDENT_ROWS: usize = 2;

/// The rows that the step at some place would read.
#[derive(Clone, Copy)]
pub struct Branch<'t> {
    pub at: u32,
    pub table: &'t Table,
    pub index: Option<IndexId>,
    pub first: Option<RowId>,
}

impl Branch<'_> {
    /// Whether it is to be taken without a look at the others.
    #[inline(always)]
    pub fn is_short(self) -> bool {
        self.after(self.first, FEW_ROWS).is_none()
    }

    /// The row that is `steps` further along the chain.
    #[inline(always)]
    fn after(self, row: Option<RowId>, steps: usize) -> Option<RowId> {
        let mut row = row?;
        let Some(index) = self.index else {
            // A scan also meets vacant records. How many depends on the table's past, and the choice must not.
            return (row as usize + steps < self.table.held()).then(|| row + steps as RowId);
        };
        for _ in 0..steps {
            row = self.table.next(index, row)?;
        }
        Some(row)
    }
}

impl ChoosePlan {
    /// The branch to take, and the work of finding it.
    #[inline(never)]
    pub fn choose<'t>(
        self,
        code: &Code,
        preferred: Branch<'t>,
        open: impl Fn(u32) -> Branch<'t>,
    ) -> (Branch<'t>, usize) {
        let [connected, independent] = [self.connected, self.independent].map(|places| code.numbers(places));
        let mut work = FEW_ROWS + connected.len() + independent.len();
        if let Some(branch) =
            independent.iter().map(|&at| open(at)).find(|it| it.after(it.first, MAX_INDEPENDENT_ROWS).is_none())
        {
            return (branch, work);
        }
        let mut cursors = SmallVec::<[_; 4]>::new();
        for &at in connected {
            let branch = open(at);
            cursors.push((branch, branch.first));
        }
        let mut preferred_row = preferred.first.filter(|_| !cursors.is_empty());
        while preferred_row.is_some() {
            work += cursors.len() + SWITCH_FACTOR;
            for (branch, row) in &mut cursors {
                *row = branch.after(*row, 1);
                if row.is_none() {
                    return (*branch, work);
                }
            }
            preferred_row = preferred.after(preferred_row, SWITCH_FACTOR);
        }
        (preferred, work)
    }
}

impl Join<'_, '_> {
    /// The rows that the search at this place would read.
    #[inline(always)]
    fn branch(&self, at: u32) -> Branch<'_> {
        let Op::Scan { search, index, .. } = self.code.ops[at as usize] else { unreachable!("a branch is a search") };
        let (table, key) = self.key(search);
        Branch { at, table, index, first: table.first_in(index, &self.scratch.registers, key) }
    }

    /// Whether the search at this place would read fewer rows than this.
    pub(super) fn has_fewer_rows(&self, at: u32, rows: u64) -> bool {
        let branch = self.branch(at);
        rows > 0 && branch.after(branch.first, rows as usize - 1).is_none()
    }

    /// The best branch for the current bindings, and the work of finding it.
    #[inline(always)]
    pub(super) fn choose(&self, choose_plan: &ChoosePlan) -> (Branch<'_>, usize) {
        let preferred = self.branch(choose_plan.preferred);
        if preferred.is_short() {
            (preferred, 0)
        } else {
            choose_plan.choose(self.code, preferred, |at| self.branch(at))
        }
    }

    /// Leaves a choice among the rows of that branch.
    #[inline(always)]
    pub(super) fn choose_plan(&mut self, choose_plan: &ChoosePlan, rank: i64) {
        let (Branch { at, first: row, .. }, work) = self.choose(choose_plan);
        self.meter.work -= work as i64;
        if let (Op::Scan { search, index, pattern }, Some(_)) = (self.code.ops[at as usize], row) {
            let rest = Remaining::Rows { search, index, pattern, row };
            self.scratch.choice_points.push(ChoicePoint { next: at as usize + 1, rank, rest });
        }
    }
}
