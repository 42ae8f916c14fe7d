//! The [trials](super::trial) of the tenants that have open gaps in this program. Each is of one tenant's rows, beside the evaluation of the others'.
//!
//! A trial has the program's limit of work, and the memory that the other tenants leave. A runaway takes a minute to use those up, and must delay
//! neither its own correction nor another tenant. So there are two at most: every trial begins as the *short* one, and once its time is up
//! becomes the *long* one, or is given up if there is one already.

use std::{collections::BTreeMap, mem::discriminant, sync::Arc, time::Duration};

use cutwater_plan::profile::Profile;
use cutwater_protocol::{Cut, Epoch, GapNotice, report::Failure};
use cutwater_runtime::{Fatal, Instant, Io, Link};
use cutwater_stream::Inlet;

use crate::{
    Setup,
    filter::Filter,
    gap::PATIENCE_SHARE,
    limits::Standing,
    trial::{Outcome, Trial},
};

/// The time of a short trial, and the least pause between two of one tenant.
const SHORT: Duration = Duration::from_millis(500);
/// A short trial has more, by the time that the long one has taken divided by this.
const SHORT_SHARE: u32 = 4;
/// The pause doubles with each return that has failed, this many times at most, as each costs all tenants a load.
const MOST_DOUBLINGS: u32 = 7;
/// What did not fit is tried again once the others have freed the program's memory divided by this.
const FREED_SHARE: u64 = 16;

#[derive(Default)]
pub(crate) struct TenantTrials {
    waiting: BTreeMap<Arc<str>, Waiting>,
    short: Option<(Arc<str>, Box<Trial>)>,
    long: Option<(Arc<str>, Box<Trial>)>,
    /// A long trial is followed by a pause as long, before another may be.
    next_long: Instant,
    /// When next to look whether memory has been freed.
    next_look: Instant,
    /// How many times the limit of work a tenant's first trial may take.
    pub(crate) least_patience: u64,
}

#[derive(Default)]
struct Waiting {
    failed_at: Cut,
    is_open: bool,
    /// How often it has failed again without having been evaluated in between.
    relapses: u32,
    /// Whether its inputs have changed in the cut that is coming, and in any since its last trial began that was not cut short.
    is_changing: bool,
    has_changed: bool,
    /// Whether its last trial ended for lack of time or of work.
    needs_longer: bool,
    /// How many times the limit of work it has beyond the least.
    extra_patience: u64,
    /// When that may next be raised, and a trial be repeated for it.
    next_raise: Instant,
    /// What the other tenants held at its last trial.
    others_bytes: u64,
    /// When that began, and when the next may.
    last_began: Instant,
    due: Instant,
    /// The cut of that, and whether it has failed.
    tried: Option<(Epoch, Cut)>,
    has_failed: bool,
    /// Why the latest of its trials that have come to an end has failed.
    failure: Option<Failure>,
    succeeded: Option<(Epoch, Cut, u64)>,
}

impl TenantTrials {
    /// The cut that is coming changes a tenant's rows, or rows that are common to all.
    pub(crate) fn note_change(&mut self, tenant: Option<&str>) {
        match tenant {
            Some(tenant) => self.waiting.get_mut(tenant).into_iter().for_each(|it| it.is_changing = true),
            None => self.waiting.values_mut().for_each(|it| it.is_changing = true),
        }
    }

    /// That cut has been released.
    pub(crate) fn note_cut(&mut self) {
        self.waiting.values_mut().for_each(|it| it.has_changed |= std::mem::take(&mut it.is_changing));
    }

    /// For the node's report.
    pub(crate) fn evaluable(&self) -> BTreeMap<Arc<str>, (Epoch, Cut, u64)> {
        self.waiting
            .iter()
            .filter_map(|(tenant, it)| Some((tenant.clone(), it.succeeded.filter(|_| it.is_open)?)))
            .collect()
    }

    /// Likewise those whose rows have not changed since a trial failed, with its cut.
    pub(crate) fn failed(&self) -> impl Iterator<Item = (Arc<str>, (Epoch, Cut))> {
        let failed = self.waiting.iter().filter(|(_, it)| it.is_undecided() && it.has_failed && !it.has_changed);
        failed.filter_map(|(tenant, it)| Some((tenant.clone(), it.tried?)))
    }

    /// Likewise why they wait.
    pub(crate) fn failures(&self) -> BTreeMap<Arc<str>, Failure> {
        let undecided = self.waiting.iter().filter(|(_, it)| it.is_undecided());
        undecided.filter_map(|(tenant, it)| Some((tenant.clone(), it.failure.clone()?))).collect()
    }

    pub(crate) fn is_running(&self) -> bool {
        self.short.is_some() || self.long.is_some()
    }

    pub(crate) fn inlet_of(&mut self, link: Link) -> Option<&mut Inlet> {
        [&mut self.short, &mut self.long].into_iter().flatten().find_map(|(_, trial)| trial.inlet_of(link))
    }

    /// Gives up those that are running, and forgets what it knows.
    pub(crate) fn end(&mut self, io: &mut dyn Io) {
        let TenantTrials { short, long, .. } = std::mem::take(self);
        [short, long].into_iter().flatten().for_each(|(_, trial)| trial.give_up(io));
    }

    /// Goes on with the trials, and starts one at the inlet's last cut if there is a reason. `profile` gives that of the others' evaluator.
    pub(crate) fn poll(
        &mut self,
        io: &mut dyn Io,
        setup: &Setup,
        (notice, inlet): (&GapNotice, &Inlet),
        profile: impl Fn() -> Profile,
    ) -> Result<Instant, Fatal> {
        self.follow(io, notice);
        let (now, mut deadline) = (io.now(), Instant::NEVER);
        for is_long in [false, true] {
            let running = if is_long { &mut self.long } else { &mut self.short };
            let Some((tenant, trial)) = running else { continue };
            match trial.poll(io, setup)? {
                Outcome::Pending(next) => deadline = deadline.min(next),
                outcome => {
                    tracing::debug!(tenant = &**tenant, ?outcome, "a trial ends");
                    let waiting = self.waiting.get_mut(tenant).expect("it waits");
                    waiting.note_failure(tenant, trial.failure(setup));
                    waiting.conclude(now, trial, outcome);
                    self.next_long = if is_long { now + (now - trial.began) } else { self.next_long };
                    (*running, deadline) = (None, Instant::START);
                }
            }
        }
        let time = SHORT + self.long.as_ref().map_or(Duration::ZERO, |(_, long)| (now - long.began) / SHORT_SHARE);
        if let Some((tenant, trial)) = self.short.take_if(|(_, trial)| now >= trial.began + time) {
            if self.long.is_none() && (now >= self.next_long || !self.waiting[&tenant].needs_longer) {
                self.long = Some((tenant, trial));
            } else {
                let waiting = self.waiting.get_mut(&tenant).expect("it waits");
                (waiting.needs_longer, waiting.due) = (true, now + time);
                // The next short one has more time, so nobody waits for the long one's end.
                waiting.has_changed |= self.long.is_some();
                trial.give_up(io);
            }
        }
        Ok(deadline.min(match &self.short {
            Some((_, trial)) => trial.began + time,
            None => self.start(now, setup, inlet, profile),
        }))
    }

    fn follow(&mut self, io: &mut dyn Io, notice: &GapNotice) {
        self.waiting.retain(|tenant, _| notice.gaps.tenants.contains_key(tenant));
        for (tenant, gaps) in &notice.gaps.tenants {
            let (failed_at, known) = (notice.attempts[tenant].failed_at, self.waiting.get(tenant));
            if known.is_none_or(|it| it.failed_at != failed_at) {
                let relapses = known.filter(|_| gaps.contains(failed_at.previous())).map_or(0, |it| it.relapses + 1);
                let due = io.now() + SHORT * ((1 << relapses.min(MOST_DOUBLINGS)) - 1);
                self.waiting.insert(
                    tenant.clone(),
                    Waiting { failed_at, relapses, has_changed: true, due, ..Waiting::default() },
                );
            }
            self.waiting.entry(tenant.clone()).and_modify(|it| it.is_open = gaps.is_open());
        }
        for running in [&mut self.short, &mut self.long] {
            let is_needless =
                |(tenant, _): &mut (Arc<str>, _)| !self.waiting.get(tenant).is_some_and(Waiting::is_undecided);
            running.take_if(is_needless).into_iter().for_each(|(_, trial)| trial.give_up(io));
        }
    }

    /// Starts the trial that has been due for longest. Returns when to be called again.
    fn start(&mut self, now: Instant, setup: &Setup, inlet: &Inlet, profile: impl Fn() -> Profile) -> Instant {
        let Some(start @ (_, cut)) = inlet.epoch().zip(inlet.released()) else { return Instant::NEVER };
        if now >= self.next_look && self.waiting.values().any(Waiting::is_undecided) {
            let enough = tenants_bytes(setup, &profile()) + setup.program.memory / FREED_SHARE;
            self.waiting.values_mut().for_each(|it| it.has_changed |= it.others_bytes > enough);
            self.next_look = now + SHORT;
        }
        let (has_long, next_long) = (self.long.is_some(), self.next_long);
        let due = |it: &Waiting| match it.has_changed {
            true => Some(it.due),
            false => (it.needs_longer && !has_long).then(|| it.due.max(next_long).max(it.next_raise)),
        };
        let wanted = self
            .waiting
            .iter_mut()
            .filter(|(tenant, it)| it.is_undecided() && it.failed_at <= cut && !inlet.marks().include(tenant));
        let first =
            wanted.filter_map(|(tenant, it)| Some(((due(it)?, it.due), tenant, it))).min_by_key(|&(due, ..)| due);
        let Some(((due, _), tenant, waiting)) = first else { return Instant::NEVER };
        if now < due {
            return due;
        }
        waiting.has_failed &= !waiting.has_changed;
        (waiting.has_changed, waiting.others_bytes) = (false, tenants_bytes(setup, &profile()));
        (waiting.last_began, waiting.tried) = (now, Some(start));
        tracing::debug!(tenant = &**tenant, %cut, "a trial begins");
        let mut trial = Trial::new(
            now,
            setup,
            start,
            Filter::Only(tenant.clone()),
            waiting.extra_patience.saturating_add(self.least_patience),
        );
        trial.runner.limit(setup.limits(Standing::New).less(waiting.others_bytes));
        self.short = Some((tenant.clone(), trial));
        Instant::START
    }
}

impl Waiting {
    fn is_undecided(&self) -> bool {
        self.is_open && self.succeeded.is_none()
    }

    fn note_failure(&mut self, tenant: &str, failure: Option<Failure>) {
        let Some(failure) = failure.filter(|new| self.failure.as_ref().is_none_or(|old| old.cut <= new.cut)) else {
            return;
        };
        if self.failure.as_ref().is_none_or(|old| discriminant(&old.cause) != discriminant(&failure.cause)) {
            tracing::warn!(tenant, relation = failure.relation, cause = ?failure.cause, "fails by itself, and waits on");
        }
        self.failure = Some(failure);
    }

    fn conclude(&mut self, now: Instant, trial: &Trial, outcome: Outcome) {
        self.has_failed |= matches!(outcome, Outcome::Failed | Outcome::OutOfWork) && trial.began >= self.last_began;
        match outcome {
            Outcome::Evaluated(cut) if cut >= self.failed_at => {
                // A turn counts some work several times over.
                let work = trial.runner.profile().rules.values().map(|cost| cost.work).sum::<u64>();
                let work = work.max(trial.runner.step_cost().longest_turn).max(1);
                // Among the others' rows, its own may take more work. So it asks for twice as much after each return that has failed.
                self.succeeded = Some((trial.epoch, cut, work.saturating_mul(2u64.saturating_pow(self.relapses))))
            }
            Outcome::Failed if trial.began >= self.last_began => self.needs_longer = false,
            // A later one, of other rows, may have been given up for this one.
            Outcome::Failed => {}
            Outcome::OutOfWork => {
                self.needs_longer = true;
                if now >= self.next_raise {
                    self.extra_patience += 1 + self.extra_patience / PATIENCE_SHARE;
                    self.next_raise = now + SHORT * u32::try_from(self.extra_patience).unwrap_or(u32::MAX);
                }
            }
            Outcome::Evaluated(_) | Outcome::Inconclusive | Outcome::Pending(_) => self.has_changed = true,
        }
        self.due = self.due.max(now + SHORT);
    }
}

/// How much of an evaluator's memory is that of relations with tenants, and of their share of the symbols.
fn tenants_bytes(setup: &Setup, profile: &Profile) -> u64 {
    let program = &setup.program;
    let has_tenants =
        |name: &String| program.tenant_columns.keys().any(|id| program.plan.relations[id.0].name == *name);
    let tables: u64 = profile.relations.iter().filter(|(name, _)| has_tenants(name)).map(|(_, it)| it.bytes).sum();
    let all_tables = profile.bytes().saturating_sub(profile.symbol_bytes).max(1);
    (u128::from(profile.bytes()) * u128::from(tables) / u128::from(all_tables)) as u64
}
