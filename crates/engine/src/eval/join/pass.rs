//! Which version of each table a join sees.
//!
//! This is the delta rule for a join (Blakeley, Larson and Tompa, 1986): the change of `a, b, c` is the sum of one join
//! from the changes of each atom, in which the atoms before it and those after it see different versions. A row's flags
//! say which versions have it, so a version is a *visibility mask*. Deletions and insertions are separate passes, so no
//! join pairs a deleted row with an inserted one, and each gained or lost derivation is found exactly once.

use cutwater_store::table::{FRONTIER, NEW, OLD};

use crate::eval::code::{Search, Source};

/// The rows that were present before the step, and still are.
pub(super) const BOTH: u32 = OLD | NEW;

/// Whether joins look for gained or for lost derivations, and so which rows they see.
#[derive(Clone, Copy)]
pub struct Pass {
    /// 1 or -1.
    pub change: i64,
    /// By whether an atom is recursive, and then by whether it is before the changed one.
    masks: [[u32; 2]; 2],
    /// Whether a query sees its views as they were before the step.
    pub is_rewound: bool,
    /// A join from scratch may end with the reads of the stage that has this trigger's atom.
    pub last_read: Option<u32>,
    /// Whether a join starts from all the rows that it is given, changed or not.
    pub takes_all: bool,
    /// A table whose atoms count as being before all others, and whether the changed atom is one of those.
    pub first: Option<Source>,
    pub is_from_first: bool,
}

impl Pass {
    pub const FROM_SCRATCH: Pass = Pass::new(1, NEW, NEW);
    /// From the changes of lower strata.
    pub const DELETE: Pass = Pass::new(-1, BOTH, OLD);
    pub const INSERT: Pass = Pass::new(1, BOTH, NEW);
    /// From the frontier of a recursion, once the passes from below have counted their derivations.
    pub const OVERDELETE: Pass = Pass::new(-1, BOTH, BOTH);
    pub const DERIVE: Pass = Pass::FROM_SCRATCH;
    /// From subsumed rows that are dropped, once all gains have been counted.
    pub const PRUNE: Pass = Pass::new(-1, NEW, NEW);

    /// `earlier` and `later` are the flags that a row of a lower stratum needs, before the changed atom and after it.
    pub(super) const fn new(change: i64, earlier: u32, later: u32) -> Pass {
        Pass {
            change,
            masks: [[later, earlier], [NEW, NEW | FRONTIER]],
            is_rewound: false,
            last_read: None,
            takes_all: false,
            first: None,
            is_from_first: false,
        }
    }

    /// The visibility mask of an atom. A row is visible if it has all of these flags but `FRONTIER`, which it must not
    /// have.
    #[inline]
    pub(crate) fn visibility(&self, Search { source, role, .. }: Search) -> u32 {
        let is_first = self.first == Some(source);
        let is_earlier = if is_first == self.is_from_first || role.recursive { role.earlier } else { is_first };
        if self.time(source) == OLD { OLD } else { self.masks[usize::from(role.recursive)][usize::from(is_earlier)] }
    }

    /// The same pass in a run that may be rewound.
    pub fn within(self, run: Pass) -> Pass {
        Pass { is_rewound: run.is_rewound, ..self }
    }

    /// The flag of the rows that a table has for a join from scratch.
    #[inline]
    pub fn time(&self, source: Source) -> u32 {
        if self.is_rewound && matches!(source, Source::View(_)) { OLD } else { NEW }
    }
}

#[inline]
pub(super) fn is_visible(visibility: u32, flags: u32) -> bool {
    flags & visibility == visibility & !FRONTIER
}
