//! The cuts that a copy may finish only once the cut log says so.
//!
//! No gap may begin at a cut that a silent copy has served. Logging every cut before it is served would add a commit to each hop, so only
//! *heavy* ones are logged: those that take half the work of a tenant's turn, or add half the program's memory. The entry is a *permit*.
//!
//! So if one copy has taken a whole turn or added the whole memory, and there is no permit, no other has finished that cut.
//! Nor has an earlier process. So tenants have turns in a replay too, once that is past the last permit.

use cutwater_engine::Cause;
use cutwater_protocol::{Cut, Epoch};

use crate::{ProgramNode, limits::Standing};

/// A cut is heavy from a limit divided by this on. That is the margin for copies that count differently.
const HEAVY_SHARE: u64 = 2;

impl ProgramNode {
    /// The heavy cut that it has evaluated, and has no permit to finish.
    pub(crate) fn awaited_permit(&self) -> Option<(Epoch, Cut)> {
        let ((cut, cost), epoch) = self.runner.next_end().zip(self.inlet.epoch())?;
        let is_heavy = cost.longest_turn > self.setup.turn_work / HEAVY_SHARE
            || cost.growth > self.setup.limits(Standing::New).memory / HEAVY_SHARE
            || self.return_load() == Some(cut);
        let permit = || self.own_gaps.notice()?.permits.get(&self.setup.kind.partition().index).copied();
        let is_floor_permitted = self.own_gaps.of(epoch).is_none_or(|it| it.epoch != epoch || cut < it.permits_from);
        let needs_one = cut > self.floor() || cut == self.floor() && !is_floor_permitted;
        (is_heavy && needs_one && Some(cut) > permit() && !self.is_kept(cut)).then_some((epoch, cut))
    }

    /// The first cut that no earlier evaluation has published, if a tenant takes a whole turn in it.
    fn first_unpermitted(&self) -> Option<Cut> {
        let epoch = self.inlet.epoch().filter(|_| self.setup.turn.is_some() && !self.span.is_staged)?;
        let unpublished = self.published.filter(|&(of, _)| of == epoch).map_or(Cut(0), |(_, cut)| cut.next());
        Some(self.own_gaps.first_unpermitted(epoch)?.max(unpublished))
    }

    /// The last cut before that.
    pub(crate) fn permitted_through(&self) -> Option<Cut> {
        self.first_unpermitted().map(Cut::previous)
    }

    /// Whether nobody has served a cut, if a tenant takes a whole turn in it.
    pub(crate) fn is_unpermitted(&self, cut: Cut) -> bool {
        self.first_unpermitted().is_some_and(|first| cut >= first) && self.is_heavy(cut, &Cause::Delay)
    }

    /// Whether a failure shows that every copy needs a permit for its cut. That of a load says nothing of another copy's step.
    pub(crate) fn is_heavy(&self, cut: Cut, cause: &Cause) -> bool {
        let is_load_of_light_step = self.cut.is_none() && self.light_return == Some(cut);
        *cause == Cause::Delay && !is_load_of_light_step || self.has_grown_by_its_memory()
    }

    /// Whether its latest step has added as much as any copy may hold.
    fn has_grown_by_its_memory(&self) -> bool {
        self.cut.is_some()
            && !self.setup.is_ulimited
            && self.runner.step_cost().growth >= self.setup.limits(Standing::First).memory
    }
}
