//! Decides when the queries that have failed get a [trial](crate::tenant::Trial), and proposes to end the gaps of those that fit.
//!
//! Each query backs off by itself, and for longer the more its trial has cost. So one that never fits takes about a tenth of a core
//! at most, at a low priority. A revision may have raised a quota, and has all tried at once.
//!
//! A trial may take minutes. So a query first gets a *short* one, and only if that is too little work does it queue for a long one.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use cutwater_engine::OverBudget;
use cutwater_protocol::{QueryId, log::Verdict};
use cutwater_runtime::{Instant, Io, Job};

use super::Tenants;
use crate::{
    events::TenantEvent,
    tenant::{Attempt, Candidate, Finding, Trial},
    tenant_id::TenantId,
};

/// So many tenants have a short trial at once, and as many a long one.
const MAX_RUNNING: usize = 2;
/// The work that a query may do in a short one.
const SHORT_WORK: u64 = 5_000_000;
/// The pause before a trial doubles from the first of these to the second.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// It also lasts so many times as long as the last trial. That counts for no more than its work explains, as it may have lacked a core.
const REST: u32 = 10;
const LEAST_WORK_PER_SECOND: u64 = 2_000_000;
/// The work of copying a row of a view.
const ROW_WORK: u64 = 16;
/// A query that fails again within this time of its return goes on backing off.
const PROBATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Trials {
    backoffs: BTreeMap<QueryId, Backoff>,
    /// The tenants that are due for a short trial and for a long one, the most urgent last.
    queues: [Vec<(TenantId, Vec<Candidate>)>; 2],
    running: BTreeMap<TenantId, Running>,
    /// Those whose jobs are to start.
    pub(super) prepared: Vec<(TenantId, Trial)>,
}

struct Running {
    candidates: Vec<Candidate>,
    is_long: bool,
    began: Instant,
    /// Once the tenant has copied its views.
    job: Option<Job<Vec<Finding>>>,
}

#[derive(Clone, Copy)]
struct Backoff {
    due: Instant,
    pause: Duration,
    /// How many quotas of work it is to have next. That doubles for one that may have grown over many cuts.
    quotas: u64,
    /// Whether its last trial has shown that a short one will not do.
    is_long: bool,
    /// Whether any has lacked memory, which it may share with its tenant's other queries.
    lacks_memory: bool,
    /// When it was last seen to wait for a trial.
    seen: Instant,
}

impl Trials {
    /// Has every query tried as soon as may be.
    pub(super) fn hasten(&mut self) {
        self.backoffs.values_mut().for_each(|it| (it.due, it.pause) = (Instant::START, FIRST_PAUSE));
    }
}

impl Tenants {
    /// Finds the queries that are due. This is due once a second.
    pub(super) fn review_trials(&mut self, now: Instant) {
        let Trials { backoffs, queues, running, .. } = &mut self.trials;
        *queues = Default::default();
        for id in self.upkeep.with_gaps.iter().filter(|id| !running.contains_key(id)) {
            let is_due = |candidate: &Candidate| {
                let first = Backoff {
                    due: now + FIRST_PAUSE,
                    pause: FIRST_PAUSE,
                    quotas: 1,
                    is_long: false,
                    lacks_memory: false,
                    seen: now,
                };
                backoffs.entry(candidate.query).and_modify(|it| it.seen = now).or_insert(first).due <= now
            };
            let mut due = Vec::from_iter(self.tenants[id].candidates(&self.backlog).filter(is_due));
            due.sort_by_key(|it| (backoffs[&it.query].pause, backoffs[&it.query].due));
            let Some(is_long) = due.first().map(|it| backoffs[&it.query].is_long) else { continue };
            due.retain(|it| backoffs[&it.query].is_long == is_long);
            queues[usize::from(is_long)].push((*id, due));
        }
        for queue in queues {
            queue.sort_by_key(|(_, due)| Reverse((backoffs[&due[0].query].pause, backoffs[&due[0].query].due)));
        }
        running
            .values()
            .flat_map(|it| &it.candidates)
            .for_each(|it| _ = backoffs.entry(it.query).and_modify(|it| it.seen = now));
        // A tenant that is long at a task keeps no other from its turn.
        running.retain(|id, _| self.tenants.get_mut(id).is_none_or(|tenant| tenant.to_try.take().is_none()));
        backoffs.retain(|_, backoff| now - backoff.seen < PROBATION);
    }

    /// Takes the findings of the trials that are over, and begins the next.
    pub(super) fn poll_trials(&mut self, io: &mut dyn Io) {
        for (id, trial) in std::mem::take(&mut self.trials.prepared) {
            let running = self.trials.running.get_mut(&id).expect("a trial that has begun");
            running.job = Some(Job::start_in_background(io, move || trial.run()));
        }
        let jobs = self.trials.running.iter_mut().filter_map(|(&id, it)| Some((id, it.job.as_mut()?.finished()?)));
        for (id, findings) in Vec::from_iter(jobs) {
            self.conclude(id, findings, io.now());
        }
        for (is_long, most_work) in [(false, SHORT_WORK), (true, u64::MAX)] {
            while self.trials.running.values().filter(|it| it.is_long == is_long).count() < MAX_RUNNING
                && let Some((id, candidates)) = self.trials.queues[usize::from(is_long)].pop()
            {
                let queries = candidates.iter().map(|it| (it.query, self.trials.backoffs[&it.query].quotas)).collect();
                let is_beside_others = candidates.iter().any(|it| self.trials.backoffs[&it.query].lacks_memory);
                let Some(tenant) = self.schedule(id) else { continue };
                tenant.to_try = Some(Attempt { queries, most_work, is_beside_others });
                self.trials.running.insert(id, Running { candidates, is_long, began: io.now(), job: None });
            }
        }
    }

    fn conclude(&mut self, id: TenantId, findings: Vec<Finding>, now: Instant) {
        let Running { candidates, is_long, began, .. } =
            self.trials.running.remove(&id).expect("a trial that has begun");
        let Some(tenant) = self.tenants.get(&id) else { return };
        let candidates = BTreeMap::from_iter(candidates.iter().map(|it| (it.query, it)));
        let all_work = findings.iter().map(|it| it.work).sum::<u64>() + ROW_WORK * tenant.usage.view_rows;
        let rest = REST * (now - began).min(Duration::from_millis(all_work / (LEAST_WORK_PER_SECOND / 1000)));
        // Those that it has not come to go to the back, or a tenant with many would keep its place and never rest.
        for query in candidates.keys() {
            let backoff = self.trials.backoffs.get_mut(query).filter(|it| it.due != Instant::START);
            backoff.into_iter().for_each(|backoff| backoff.due = if is_long { now + rest } else { now });
        }
        for Finding { query, outcome, work } in findings {
            let (candidate, backoff) = (candidates[&query], self.trials.backoffs.get_mut(&query).expect("it is seen"));
            let is_cut_short = !is_long && outcome == Err(OverBudget::Work(SHORT_WORK));
            backoff.is_long = is_cut_short || work > SHORT_WORK;
            if is_cut_short {
                continue;
            }
            // A revision has come meanwhile.
            if std::mem::replace(&mut backoff.due, now) != Instant::START || outcome.is_ok() {
                backoff.pause = (2 * backoff.pause).min(LONGEST_PAUSE);
                backoff.due = now + backoff.pause.max(rest);
            }
            match outcome {
                Ok(()) => {
                    let (tenant, number, verdict) = (tenant.name.clone(), candidate.number + 1, Verdict::Fits { work });
                    self.events.push(TenantEvent::Judged { tenant, query, number, verdict, failed_at: None });
                }
                Err(OverBudget::Work(_)) if candidate.has_grown => backoff.quotas = backoff.quotas.saturating_mul(2),
                Err(OverBudget::Bytes(_)) => backoff.lacks_memory = true,
                Err(_) => {}
            }
        }
    }
}
