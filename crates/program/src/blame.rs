//! Which tenants are set aside for a failure, and when it is one for all instead.
//!
//! An error names all tenants that have it. A runaway names one, and each *round* of failing and loading again costs everybody time.
//! So after some rounds at one cut, all tenants whose rows that cut changes are set aside together, and their trials tell them apart.
//! If it fails even then, a common row may have set them off, or the cut is a load. So all tenants that have rows are set aside next.
//! If there are too many, or it still fails, the failure is for all.

use cutwater_engine::{Cause, Exhausted};
use cutwater_protocol::{Cut, Tenants};

use crate::ProgramNode;

/// How many rounds one cut may take, before its tenants are no longer told apart.
pub(crate) const MOST_ROUNDS: usize = 16;
/// After so many, all tenants are set aside.
const LAST_ROUND: usize = MOST_ROUNDS + 1;
/// So many tenants may wait for one program. Every notice lists them.
pub(crate) const MOST_OPEN: usize = 4096;

/// The rounds of the last cut that has failed for a tenant.
#[derive(Default)]
pub(crate) struct Rounds {
    cut: Cut,
    /// The first tenant that each has named.
    named: Tenants,
    /// Those whose rows it changes, and at last all that have any. They are noted only for its closing rounds.
    pub(crate) suspects: Tenants,
}

impl ProgramNode {
    pub(crate) fn rounds_at(&self, cut: Cut) -> usize {
        if self.rounds.cut != cut {
            return 0;
        }
        self.rounds.named.intersection(&self.own_gaps.tenants_at(cut)).count()
    }

    /// The cut that is about to have one of its two closing rounds.
    pub(crate) fn closing_round(&self) -> Option<Cut> {
        Some(self.rounds.cut)
            .filter(|&cut| self.cut < Some(cut) && (MOST_ROUNDS..=LAST_ROUND).contains(&self.rounds_at(cut)))
    }

    /// Whether the tenants of the rows that come next are suspects. Those of a load are only in the last round.
    pub(crate) fn notes_suspects(&self) -> bool {
        self.closing_round().is_some_and(|cut| self.cut.is_some() || self.rounds_at(cut) == LAST_ROUND)
    }

    /// Whether so many more tenants may have gaps from this cut on.
    pub(crate) fn may_leave_out(&self, cut: Cut, more: usize) -> bool {
        self.own_gaps.tenants_at(cut).len() + more <= MOST_OPEN && self.rounds_at(cut) <= LAST_ROUND
    }

    /// A failure as it is to be reported. It names nobody if it is for all.
    pub(crate) fn blame(&mut self, cut: Cut, mut failure: Exhausted) -> Exhausted {
        // A return brings all of a tenant's rows at once, and their join may do most of its work before it binds the tenant.
        if failure.tenants.is_empty() && failure.cause == Cause::Work && self.absences.last_back.0 == cut {
            failure.tenants = self.absences.last_back.1.clone();
        }
        let Some(first) = failure.tenants.first() else { return failure };
        // There are only so many that have had a gap, and a revision must not fail for them.
        let is_known = self.own_gaps.notice().is_some_and(|notice| notice.attempts.contains_key(first));
        let suspects = &(&self.rounds.suspects | &failure.tenants) - &self.absences.latest;
        if self.closing_round() == Some(cut) && self.may_leave_out(cut, suspects.len()) {
            failure = Exhausted { cause: Cause::Delay, tenants: suspects, ..failure };
        } else if failure.cause != Cause::Delay && !self.may_leave_out(cut, failure.tenants.len()) {
            failure.tenants.clear();
        }
        if self.rounds.cut != cut {
            self.rounds = Rounds { cut, ..Rounds::default() };
        }
        self.rounds.named.extend(failure.tenants.first().filter(|_| !(is_known && self.cut.is_none())).cloned());
        failure
    }
}
