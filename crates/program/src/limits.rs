//! What a copy may take for a cut, which depends on whether anybody may have served that cut.
//!
//! A gap at a served cut would void cursors. Yet no two evaluations count quite alike: a load does at once what many steps have done.
//! So only a *new* cut is held to the program's limits. A copy that starts is told the latest
//! cut, and *replays* those up to there with a margin. If one exceeds even that, no evaluation can have finished it, and the failure is *final*.
//! The margin is on top of the highest `memory` that the program has had, as a restart may have lowered that.
//!
//! The first new cut is held to the limits again. So a program that has come to exceed them fails there, where it costs no cursor.
//!
//! The long texts of its outputs are counted exactly, and need no margin. But the cuts before format 13 were served without that limit.

use std::sync::Arc;

use cutwater_engine::{Patience, Turn};
use cutwater_protocol::Cut;

use crate::{ProgramNode, Setup};

/// A replay may exceed the memory by itself divided by this, and may take so many times the work.
const REPLAY_MEMORY_SHARE: u64 = 2;
const REPLAY_WORK: u64 = 2;
/// A load at a cut that is known to have been finished does end. So it may take so many times the memory, and the patience.
const FINISHED_MEMORY: u64 = 8;
const FINISHED_PATIENCE: u64 = 64;
/// The long texts of the outputs take the memory of their readers. So even a small program may have so many bytes of them.
const LEAST_TEXTS: u64 = 1 << 30;

/// What is known of a cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// No earlier process of this copy has published it.
    New,
    /// It is the very first, which every evaluation comes to in the same way.
    First,
    /// It may have been served, and may as well have no value.
    Replayed,
    /// The copy loads at it, and some evaluation has finished it.
    Finished,
}

/// The limits of an evaluation, for the cuts that it has been given.
#[derive(Clone)]
pub(crate) struct Limits {
    pub(crate) memory: u64,
    /// What the process must not exceed even for a moment.
    pub(crate) ceiling: u64,
    /// The long texts of one tenant in the stored outputs.
    pub(crate) texts: u64,
    /// The base of the limit of work.
    pub(crate) work: u64,
    /// How much of a step one tenant may take.
    pub(crate) turn: Option<Arc<Turn>>,
    /// Whether tenants go without their usual turns, as in a replay. The node must then be free to hear of a gap during any step.
    pub(crate) lacks_turns: bool,
}

impl Limits {
    /// The same, beside another evaluation that holds so many bytes.
    pub(crate) fn less(self, bytes: u64) -> Limits {
        Limits { memory: self.memory.saturating_sub(bytes), ceiling: self.ceiling.saturating_sub(bytes), ..self }
    }
}

impl Setup {
    pub(crate) fn limits(&self, standing: Standing) -> Limits {
        let bases = match standing {
            Standing::New => [self.program.memory, self.work],
            _ => [self.highest_memory, self.work.max(self.highest_memory)],
        };
        let [memory, work] = bases.map(|it| it.saturating_mul(self.share.weight.into()));
        let texts = if standing == Standing::Finished { u64::MAX } else { memory.max(LEAST_TEXTS).min(self.ulimit) };
        let (memory, ceiling) = (memory.min(self.ulimit), self.ulimit.saturating_add(self.ulimit / 4));
        let (memory, work) = match standing {
            Standing::New => (memory.min(self.new_cut_memory), work),
            Standing::First => (memory, work),
            Standing::Replayed => {
                (memory.saturating_add(memory / REPLAY_MEMORY_SHARE), work.saturating_mul(REPLAY_WORK))
            }
            Standing::Finished => (memory.saturating_mul(FINISHED_MEMORY), work),
        };
        Limits { memory: memory.min(ceiling), ceiling, texts, work, turn: None, lacks_turns: false }
    }
}

impl ProgramNode {
    /// The last cut that an earlier evaluation may have published. Nobody is served by a staged version.
    pub(crate) fn replays_through(&self) -> Option<Cut> {
        let epoch = self.inlet.epoch().filter(|_| !self.span.is_staged)?;
        self.own_gaps.first_cut(epoch).max(self.published.filter(|&(of, _)| of == epoch).map(|(_, cut)| cut))
    }

    /// The last cut that an earlier evaluation may have published, whatever the texts of its outputs.
    fn last_with_any_texts(&self) -> Option<Cut> {
        self.own_gaps.notice()?.last_before_13.min(self.replays_through())
    }

    /// The last cut that the evaluator can be given now, as the next has other limits. `None` while it has its load, or a tenant's return.
    pub(crate) fn admissible(&self) -> Option<Cut> {
        if self.absences.returning.is_some() {
            return None;
        }
        let Some(written) = self.cut else { return self.inlet.released().is_none().then_some(self.last_cut()) };
        let replays =
            [self.permitted_through(), self.replays_through(), self.last_with_any_texts()].into_iter().flatten();
        let bounds = replays.filter(|&last| written < last).chain(self.closing_round());
        Some(bounds.fold(self.last_cut(), Cut::min))
    }

    /// That of the cuts which the evaluator has, or gets next.
    pub(crate) fn standing(&self) -> Standing {
        match (self.unwritten_from(), self.cut) {
            (Some(load), None) if self.has_finished(load) || self.is_risen_floor(load) => Standing::Finished,
            (Some(Cut(0)), None) if !self.span.is_staged => Standing::First,
            (Some(cut), _) if Some(cut) <= self.replays_through() => Standing::Replayed,
            _ => Standing::New,
        }
    }

    /// Whether a cut is the floor, and not the first of its epoch, which has no branch. The floor rises only to a cut that some copy
    /// of each program in force has reached.
    fn is_risen_floor(&self, cut: Cut) -> bool {
        let began_before = self.span.since < self.inlet.epoch().map(|epoch| (epoch, cut));
        cut == self.floor() && self.inlet.lineage().branch_at(cut).is_some() && began_before && !self.span.is_staged
    }

    /// Tells the evaluator its limits. A revision waits for the version that it replaces, or for its gap, so that has little patience.
    pub(crate) fn apply_limits(&mut self) {
        let standing = self.standing();
        let turn = self.turn(standing);
        let lacks_turns = standing == Standing::Replayed && self.setup.turn.is_some();
        let limits = self.setup.limits(standing);
        let has_any_texts =
            self.unwritten_from().zip(self.last_with_any_texts()).is_some_and(|(cut, last)| cut <= last);
        let texts = if has_any_texts { u64::MAX } else { limits.texts };
        self.runner.limit(Limits { turn, lacks_turns, texts, ..limits });
        if self.cut.is_none() && self.runner.next_cut().is_some() {
            self.runner.patience().lower_to(match standing {
                Standing::Finished => FINISHED_PATIENCE.saturating_mul(self.load_patience.max(Patience::LOAD)),
                _ if self.is_superseded => 1,
                _ => self.load_patience,
            });
        }
    }
}
