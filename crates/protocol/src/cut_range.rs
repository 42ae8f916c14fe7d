//! The two ends of a diff.

use serde::{Deserialize, Serialize};

use crate::Cut;

/// The cuts after one, up to and including another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutRange {
    /// The last cut before it.
    pub after: Cut,
    /// Its last cut.
    pub through: Cut,
}

impl CutRange {
    /// Whether it has every cut of another.
    pub fn contains(self, other: CutRange) -> bool {
        self.after <= other.after && other.through <= self.through
    }

    /// Whether the two have a cut in common.
    pub fn overlaps(self, other: CutRange) -> bool {
        self.after < other.through && other.after < self.through
    }
}
