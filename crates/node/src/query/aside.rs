//! The turns that run on threads of their own, and those that wait for one.
//!
//! A storm that reaches every tenant must not start a thread for each, so only a few turns run at once. But a runaway
//! keeps its thread for many seconds, and must not keep a new query waiting. So a turn that has proven long no longer
//! counts among the few. And once long turns have all the threads that they may have, the others still run, on a ration
//! of fuel: only one that uses it up waits for them. A tenant has at most one turn here.

use std::{collections::VecDeque, io, time::Duration};

use cutwater_shell::{Io, Job, Moment};

use super::{tenant::TenantId, turn::Turn};

/// How many turns run at once that are younger than `LONG`.
const FRESH_TURNS: usize = 8;
const LONG: Duration = Duration::from_millis(250);
/// How many turns run at once with all the fuel that they want, and how many more with a ration.
const UNRATIONED_TURNS: usize = 32;
const RATIONED_TURNS: usize = 16;

#[derive(Default)]
pub(super) struct Aside {
    running: Vec<Running>,
    in_line: VecDeque<Waiting>,
    /// Those for which a ration was not enough.
    hungry: VecDeque<Waiting>,
}

struct Waiting {
    tenant: TenantId,
    turn: Turn,
}

struct Running {
    tenant: TenantId,
    started: Moment,
    is_rationed: bool,
    /// The turn, and whether it is over.
    job: Job<io::Result<(Turn, bool)>>,
}

impl Aside {
    /// Whose turns they are.
    pub(super) fn tenants(&self) -> impl Iterator<Item = TenantId> {
        let waiting = self.in_line.iter().chain(&self.hungry).map(|waiting| waiting.tenant);
        self.running.iter().map(|running| running.tenant).chain(waiting)
    }

    /// Puts a turn at the end of the line.
    pub(super) fn push(&mut self, tenant: TenantId, turn: Turn) {
        self.in_line.push_back(Waiting { tenant, turn });
    }

    /// Starts the turns for which there is room. The node wakes for each heartbeat, so this needs no deadline.
    pub(super) fn start(&mut self, io: &mut dyn Io) {
        loop {
            let must_ration = self.running.len() - self.rationed() >= UNRATIONED_TURNS;
            let Some(Waiting { tenant, mut turn }) = self.next(io.now(), must_ration) else { return };
            let job = Job::start(io, move || turn.run_aside(must_ration).map(|is_over| (turn, is_over)));
            self.running.push(Running { tenant, started: io.now(), is_rationed: must_ration, job });
        }
    }

    /// A turn that is over.
    pub(super) fn take_finished(&mut self) -> io::Result<Option<(TenantId, Turn)>> {
        let finished = |(index, running): (usize, &mut Running)| Some((index, running.job.finished()?));
        while let Some((index, ran)) = self.running.iter_mut().enumerate().find_map(finished) {
            let tenant = self.running.remove(index).tenant;
            let (turn, is_over) = ran?;
            if is_over {
                return Ok(Some((tenant, turn)));
            }
            self.hungry.push_back(Waiting { tenant, turn });
        }
        Ok(None)
    }

    fn rationed(&self) -> usize {
        self.running.iter().filter(|running| running.is_rationed).count()
    }

    /// The next turn for which there is room.
    fn next(&mut self, now: Moment, must_ration: bool) -> Option<Waiting> {
        if !must_ration && !self.hungry.is_empty() {
            return self.hungry.pop_front();
        }
        // Beside rationed turns the others do not count, or a stream of runaways could keep all the fresh places.
        let is_fresh = |running: &&Running| now - running.started < LONG && (running.is_rationed || !must_ration);
        let fresh = self.running.iter().filter(is_fresh).count();
        if fresh < FRESH_TURNS && self.rationed() < RATIONED_TURNS { self.in_line.pop_front() } else { None }
    }
}
