//! The turns that run on threads of their own, and those that wait for one.
//!
//! A storm that reaches every tenant must not start a thread for each, so only a few turns run at once. But a runaway
//! keeps its thread for many seconds, and a few of them must not keep a new query waiting. So a turn that has proven
//! long no longer counts among the few. A tenant has at most one turn here.

use std::{collections::VecDeque, io, time::Duration};

use cutwater_shell::{Io, Job, Moment};

use super::{tenant::TenantId, turn::Turn};

/// How many turns run at once that are younger than `LONG`, and how many in all.
const FRESH_TURNS: usize = 8;
const TURNS: usize = 32;
const LONG: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Aside {
    /// Each with the moment at which it started.
    running: Vec<(TenantId, Moment, Job<io::Result<Turn>>)>,
    in_line: VecDeque<(TenantId, Turn)>,
}

impl Aside {
    /// Whose turns they are.
    pub(super) fn tenants(&self) -> impl Iterator<Item = TenantId> {
        self.running.iter().map(|running| running.0).chain(self.in_line.iter().map(|waiting| waiting.0))
    }

    /// Puts a turn at the end of the line.
    pub(super) fn push(&mut self, tenant: TenantId, turn: Turn) {
        self.in_line.push_back((tenant, turn));
    }

    /// Starts the turns for which there is room. The node wakes for each heartbeat, so this needs no deadline.
    pub(super) fn start(&mut self, io: &mut dyn Io) {
        let now = io.now();
        while let Some((tenant, turn)) = self.in_line.pop_front_if(|_| {
            self.running.len() < TURNS
                && self.running.iter().filter(|running| now - running.1 < LONG).count() < FRESH_TURNS
        }) {
            self.running.push((tenant, now, Job::start(io, move || turn.run_aside())));
        }
    }

    /// A turn that is over.
    pub(super) fn take_finished(&mut self) -> Option<(TenantId, io::Result<Turn>)> {
        let (index, turn) =
            self.running.iter_mut().enumerate().find_map(|(index, (.., job))| Some((index, job.finished()?)))?;
        Some((self.running.remove(index).0, turn))
    }
}
