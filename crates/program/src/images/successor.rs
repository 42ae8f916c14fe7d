//! An evaluation from scratch that catches up with a copy's own, at a low priority, so as to take its place.
//!
//! It loads the inputs' snapshots at the cut where the copy was. Then it takes, round after round, all that the copy has been given since
//! the last as one transaction. The last round is so small that it runs between two cuts. It publishes nothing.

use std::io;

use cutwater_engine::{DeltaRules, Patience};
use cutwater_protocol::{Cut, Epoch, Marks, Tenants};
use cutwater_rows::Digest;
use cutwater_runtime::{Instant, Io, Job, mib};
use cutwater_stream::{Arrival, Inlet, SpillingTally};

use super::replay::{Backlog, Replay, doubt};
use crate::{
    Setup,
    filter::Filter,
    limits::Standing,
    staging::{Staging, tally_for_load},
};

/// The last round is of cuts for which the copy has done at most this much work: a few milliseconds.
const LAST_ROUND_WORK: u64 = 500_000;
/// One that has not caught up after so many rounds never will.
const MOST_ROUNDS: u32 = 64;
/// Nor will one that lags by more rows than the size of the tables, or by this much.
const LEAST_LAG_LIMIT: u64 = mib(16) as u64;

pub(super) struct Successor {
    /// Until it has released its snapshot, which is at `start` and without the `absent`.
    pub(super) inlet: Option<Inlet>,
    start: (Epoch, Cut),
    absent: Tenants,
    snapshot: SpillingTally,
    /// What the copy has been given since the last round began, and its work up to there.
    lag: Backlog,
    lag_limit: u64,
    work: u64,
    rounds: u32,
    /// That which has lent the evaluator. To drop it ends the job.
    runner: Staging,
    replay: Option<Replay>,
    job: Option<Job<io::Result<Replay>>>,
    room: Box<dyn Send>,
}

pub(super) enum Succession {
    Pending(Instant),
    /// It is at the copy's cut.
    Ready,
}

impl Successor {
    /// For a copy that is between cuts, with this inlet and evaluator.
    pub(super) fn new(
        setup: &Setup,
        (inlet, live): (&Inlet, &DeltaRules),
        absent: &Tenants,
        room: Box<dyn Send>,
    ) -> Successor {
        let start = inlet.epoch().zip(inlet.released()).expect("it is between cuts");
        let (mut runner, limits) = (setup.runner(), setup.limits(Standing::Finished));
        let (mut evaluator, ceiling) = (runner.lend(), limits.ceiling.saturating_sub(live.bytes()));
        evaluator.limit(limits.memory.min(ceiling), ceiling, limits.work.saturating_mul(Patience::LOAD));
        Successor {
            inlet: Some(Inlet::pinned(setup.inputs.clone(), start).scoped(&setup.scopes).taken_early()),
            start,
            absent: absent.clone(),
            snapshot: tally_for_load(setup.program.memory),
            lag: Backlog::default(),
            lag_limit: live.bytes().max(LEAST_LAG_LIMIT),
            work: live.work(),
            rounds: 0,
            runner,
            replay: Some(Replay::new(evaluator, Digest::default())),
            job: None,
            room,
        }
    }

    /// The copy's evaluator is given this.
    pub(super) fn record(&mut self, arrival: &Arrival) {
        self.lag.add(arrival.clone());
    }

    pub(super) fn give_up(self, io: &mut dyn Io) {
        self.inlet.iter().for_each(|inlet| inlet.close(io));
        let (replay, room) = (self.replay, self.room);
        io.spawn_in_background(Box::new(move || drop((replay, room))));
    }

    /// It gets the copy's inlet, and its evaluator if that is between cuts.
    pub(super) fn poll(
        &mut self,
        io: &mut dyn Io,
        setup: &Setup,
        own: &Inlet,
        live: Option<&DeltaRules>,
    ) -> io::Result<Succession> {
        if self.lag.bytes() > self.lag_limit || self.rounds > MOST_ROUNDS {
            return doubt("it cannot catch up");
        }
        if self.inlet.is_some() {
            return self.load(io, setup, own).map(Succession::Pending);
        }
        if let Some(replay) = self.job.as_mut().and_then(Job::finished) {
            (self.job, self.replay) = (None, Some(replay?));
        }
        let Some((live, replay)) = live.and_then(|live| Some((live, self.replay.take()?))) else {
            return Ok(Succession::Pending(Instant::NEVER));
        };
        let (lag, work) = (std::mem::take(&mut self.lag), live.work() - self.work);
        (self.work, self.rounds) = (live.work(), self.rounds + 1);
        if work <= LAST_ROUND_WORK && lag.bytes() <= setup.steps.bytes as u64 {
            self.replay = Some(replay.apply(lag)?);
            return Ok(Succession::Ready);
        }
        self.job = Some(Job::start_in_background(io, move || replay.apply(lag)));
        Ok(Succession::Pending(Instant::NEVER))
    }

    /// Takes what has come of the snapshot, and evaluates it once that is all.
    fn load(&mut self, io: &mut dyn Io, setup: &Setup, own: &Inlet) -> io::Result<Instant> {
        let (inlet, (epoch, cut)) = (self.inlet.as_mut().expect("it is loading"), self.start);
        while inlet.released().is_none()
            && let Some(arrival) = inlet.release_early(cut)
        {
            self.snapshot.take(Filter::Without(self.absent.clone()).apply(
                &setup.program.tenant_columns,
                arrival,
                |_| (),
            ));
            self.snapshot.spill_if_full(&*io.disk())?;
        }
        if inlet.released().is_none() {
            return if own.floor() > cut { doubt("the floor has passed its cut") } else { Ok(inlet.poll(io)) };
        }
        let lacks_rows = *inlet.marks() == Marks::All || !inlet.marks().tenants().is_subset(&self.absent);
        if lacks_rows || inlet.epoch() != Some(epoch) || inlet.check_against(epoch, own.lineage()).is_err() {
            return doubt("its snapshot has other gaps, or is of another history");
        }
        self.inlet.take().iter().for_each(|inlet| inlet.close(io));
        let (replay, disk) = (self.replay.take().expect("it has not begun"), io.disk());
        let snapshot = std::mem::replace(&mut self.snapshot, SpillingTally::new(0));
        self.job = Some(Job::start_in_background(io, move || replay.load(snapshot, &*disk)));
        Ok(Instant::NEVER)
    }

    /// Once it is ready: its runner, the digest of its outputs, and its hold on the host's memory.
    pub(super) fn finish(mut self) -> (Staging, Digest, Box<dyn Send>) {
        let Replay { evaluator, digest } = self.replay.expect("it is ready");
        self.runner.resume(evaluator);
        (self.runner, digest, self.room)
    }
}
