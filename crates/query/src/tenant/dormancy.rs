//! How a tenant gives up its rows when it becomes [dormant](crate::schedule), and takes them back.

use cutwater_rows::Changes;
use cutwater_topology::ViewId;

use super::{Tenant, state::State};
use crate::schedule::DORMANT_BYTES;

/// A tenant without queries becomes dormant again once it has no more rows than this.
const DORMANT_ROWS: i64 = 32;

impl Tenant {
    /// Gives a new tenant the rows that it had while it was dormant. Its first commit takes them in.
    pub(crate) fn wake(&mut self, lists: Vec<(ViewId, Changes)>) {
        for (view, rows) in lists {
            self.view_state(view).rows += rows.growth();
            let State::Idle(engine) = &mut self.state else { unreachable!("a new tenant has no task") };
            engine.change(view.0, &rows);
        }
    }

    /// All that is to be kept of a tenant without a backlog, if it can be removed. Of a fork or the operator, nothing is.
    pub(super) fn dormant_rows(&self) -> Option<Vec<(ViewId, Changes)>> {
        let State::Idle(engine) = &self.state else { return None };
        let most = if self.id.is_fork() || self.is_operator() { 0 } else { DORMANT_ROWS };
        if !self.queries.is_empty() || self.views.values().map(|state| state.rows.abs()).sum::<i64>() > most {
            return None;
        }
        let with_rows = self.views.iter().filter(|(_, state)| state.rows != 0);
        with_rows.map(|(&view, _)| Some((view, engine.rows_within(view.0, DORMANT_BYTES)?))).collect()
    }
}
