//! A tenant's turn in a load, which may be the first to meet its runaway: after a restore, and at the end of a gap for all.
//!
//! A load has all of each tenant's rows, so the turn grows with the load's size. Each tenant that is set aside costs the others another load,
//! so that part also grows with their number.
//!
//! It needs [permits](super::permits), which show only that nobody has finished a cut by as much work. So the cut must be one at which every copy loads.

use std::sync::Arc;

use cutwater_engine::Turn;
use cutwater_protocol::Cut;

use crate::{ProgramNode, Setup, gap::State, limits::Standing, tenants::REPLAY_TURNS};

/// The work that each byte of a load's rows adds to a turn. That is about what an ordinary program takes for them.
const WORK_PER_BYTE: u64 = 2;

impl Setup {
    /// The turn in a load of so many bytes, after so many have been given up for a tenant.
    pub(crate) fn load_turn(&self, bytes: u64, rounds: usize) -> Option<Turn> {
        let usual = self.turn.as_deref()?;
        let more = bytes * WORK_PER_BYTE * (1 + rounds as u64);
        Some(Turn { work: usual.work.saturating_mul(REPLAY_TURNS).saturating_add(more), ..usual.clone() })
    }
}

impl ProgramNode {
    /// The turn in its load, if that is of such a cut, and nobody has served it.
    pub(crate) fn load_turn(&self, standing: Standing) -> Option<Arc<Turn>> {
        let cut = self.runner.next_cut().filter(|&cut| standing != Standing::Finished && self.all_load_at(cut))?;
        let turn = self.setup.load_turn(self.runner.load_bytes(), self.rounds_at(cut))?;
        let longer = |tenant: &Arc<str>| (tenant.clone(), turn.work.saturating_add(self.extra_work(tenant)));
        let work_of = self.own_gaps.notice()?.attempts.keys().map(longer).collect();
        self.is_unpermitted(cut).then(|| Arc::new(Turn { work_of, ..turn }))
    }

    /// Whether a cut is the first of its epoch, or the first after a gap for all. A new version may adopt its rows instead.
    fn all_load_at(&self, cut: Cut) -> bool {
        let at = self.inlet.epoch().map(|epoch| (epoch, cut));
        let ends_gap = matches!(self.state, State::Evaluating { resumes_at } if resumes_at == at);
        (ends_gap || self.inlet.lineage().branch_at(cut).is_none()) && self.span.since < at
    }
}
