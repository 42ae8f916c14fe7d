//! Runs one worker of a copy that has several: its share of a dataflow, a step at a time on the node's own thread.
//!
//! A cut is a time of the dataflow, counted from the cut at which the `group` has loaded. Each worker gives it its own
//! partition of the inputs as they come, and a cut's result is there once all workers have finished with that cut.
//!
//! The times last for some years of cuts. At their end the group starts again, from its streams.
//!
//! Timely's channels have no limit. So a worker takes no step while one of its links is full, and is given only a few cuts
//! beyond the last that is complete. A worker that is slow or paused thus holds back all, and their inputs wait on disk.
//!
//! When one outgrows its memory or its work, or a rule meets an error, all halt. Some may know of more complete cuts than others, and have published those. The
//! others have then been sent all that it takes to know the same, so they catch up, and all fail at one cut.
//!
//! A worker's count includes the garbage of its indexes, which it cannot collect at will, and the rows of all the cuts that are under way.
//! If it may have outgrown its memory only by those, the group starts again instead, and takes those cuts one at a time.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use cutwater_dataflow::{Time, Worker};
use cutwater_datalog::{Plan, plan::RelationId, profile::Profile};
use cutwater_engine::{Exhausted, Part, Patience, WorkLimit};
use cutwater_protocol::Cut;
use cutwater_rows::{Changes, Partition};
use cutwater_runtime::{Fatal, Instant, Io};
use cutwater_stream::{Arrival, Delta, Payload};
use cutwater_topology::Program;

use crate::{
    evaluation::{Evaluation, Output, Steps},
    group::{Group, Halt},
    limits::Limits,
    window::{MAX_CUTS_IN_FLIGHT, Window},
};

/// The dataflow advances beyond each time that it is given, and keeps the greatest for "never".
const LAST_TIME: Time = Time::MAX - 2;
/// The input that waits comes to about this many steps, and the dataflow is given this much at a time.
const INPUT_STEPS: usize = 4;
/// Rows are counted after each slice of input, which need not be smaller than this.
const SLICE_BYTES: usize = 4096;
/// A link is full with this many steps' worth.
const LINK_STEPS: usize = 64;
/// Garbage is not worth a load while all that a worker holds is less than its memory divided by this.
const GARBAGE_SHARE: u64 = 16;
/// How often a full link is looked at, if nothing else wakes the node.
const FULL_LINK_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct WorkerRunner {
    plan: Arc<Plan>,
    limits: Limits,
    patience: Patience,
    /// What it held when its load was complete, and whether that has changed with a later cut, and was much.
    loaded_bytes: u64,
    has_garbage: bool,
    steps: Steps,
    worker: Worker,
    /// The first cut that has come, which is time 0, and the last.
    cuts: Option<(Cut, Cut)>,
    /// The cuts that the dataflow has yet to be given whole.
    input: VecDeque<Delta<Payload>>,
    input_bytes: usize,
    /// Whether more rows of the last of them are to come.
    is_open: bool,
    /// What is left of a list of the first of them.
    list: Option<(RelationId, Changes)>,
    /// The cuts that it has been given, and that are not complete.
    in_flight: Window,
    /// The first time that is not complete.
    upper: Time,
    /// The last time that the dataflow has begun.
    fed: Time,
    output: VecDeque<(Cut, Output)>,
    failure: Option<Halt>,
}

impl WorkerRunner {
    pub(crate) fn new(program: &Program, partition: Partition, limits: Limits, steps: Steps) -> Self {
        WorkerRunner {
            plan: program.plan.clone(),
            limits,
            patience: Patience::new(u64::MAX),
            loaded_bytes: 0,
            has_garbage: false,
            steps,
            worker: Worker::new(&program.plan, &program.unions(), partition),
            cuts: None,
            input: VecDeque::new(),
            input_bytes: 0,
            is_open: false,
            list: None,
            in_flight: Window::default(),
            upper: 0,
            fed: 0,
            output: VecDeque::new(),
            failure: None,
        }
    }

    fn cut_at(&self, time: Time) -> Cut {
        Cut(self.cuts.expect("a cut has come").0.0 + u64::from(time))
    }

    fn time_of(&self, cut: Cut) -> Time {
        Time::try_from(cut.0 - self.cut_at(0).0).expect("no cut is fed beyond the last time")
    }

    /// Gives the dataflow some of the input.
    fn feed(&mut self) {
        let (mut budget, mut room) = (INPUT_STEPS * self.steps.bytes, self.worker.pace(self.limits.memory));
        while budget > 0 && room > 0 && self.can_feed() && !self.worker.is_full() {
            let cut = self.input[0].cut;
            self.worker.advance_to(self.time_of(cut));
            self.fed = self.time_of(cut);
            if self.awaits_earlier_cuts() {
                return;
            }
            if let Some((input, mut rows)) = self.list.take() {
                let some = rows.split_front(budget.min(room.max(SLICE_BYTES)));
                self.worker.push(input, &some);
                budget = budget.saturating_sub(some.size());
                room = room.saturating_sub(some.len());
                self.list = (!rows.is_empty()).then_some((input, rows));
            } else if let Some((input, rows)) = self.input[0].changes.pop() {
                self.input_bytes -= rows.weight();
                self.list = Some((RelationId(input), rows.into_changes().expanded()));
            } else {
                self.worker.advance_to(self.time_of(cut.next()));
                self.in_flight.push(cut);
                self.input.pop_front();
            }
        }
    }

    fn is_behind(&self) -> bool {
        !(self.input.is_empty() && self.in_flight.is_empty() && self.output.is_empty())
    }

    fn can_feed(&self) -> bool {
        let lacks_rows = self.is_open && self.list.is_none() && self.input.iter().all(|next| next.changes.is_empty());
        let has_input = self.input.len() > usize::from(lacks_rows);
        has_input && self.in_flight.has_room() && !self.is_out_of_times() && !self.awaits_earlier_cuts()
    }

    /// Whether it has begun a cut that is to be under way alone, and those before it are not complete.
    fn awaits_earlier_cuts(&self) -> bool {
        self.input
            .front()
            .is_some_and(|next| self.is_retried(next.cut) && next.cut == self.cut_at(self.fed) && self.upper < self.fed)
    }

    /// The cut after those that were under way waits for them as well.
    fn is_retried(&self, cut: Cut) -> bool {
        self.limits.retried.as_ref().is_some_and(|cuts| (*cuts.start()..=cuts.end().next()).contains(&cut))
    }

    /// Whether a worker that has loaded just before its first incomplete cut, and has had that cut alone, might finish it.
    fn may_fit_afresh(&self) -> bool {
        let cut = self.cut_at(self.upper);
        let has_just_failed = self.limits.retried.as_ref().is_some_and(|cuts| *cuts.start() == cut);
        let may_blame_served_cut = self.limits.is_replay && !self.is_retried(cut);
        self.upper > 0 && !has_just_failed && (self.has_garbage || may_blame_served_cut)
    }

    fn is_out_of_times(&self) -> bool {
        self.input.front().is_some_and(|next| next.cut > self.cut_at(LAST_TIME))
    }

    /// Takes the results that are complete and before `limit`: the first, those that have rows, and the last.
    fn collect(&mut self, group: &Group, limit: Time) -> Result<(), Fatal> {
        let (mut results, upper) = self.worker.pull_before(limit);
        let lower = std::mem::replace(&mut self.upper, upper);
        if lower == upper {
            return Ok(());
        }
        let bytes = self.worker.bytes();
        self.loaded_bytes = if lower == 0 { bytes } else { self.loaded_bytes };
        self.has_garbage |= bytes != self.loaded_bytes && bytes > self.limits.memory / GARBAGE_SHARE;
        let last = self.cut_at(upper - 1);
        group.check_history(last)?;
        self.in_flight.complete(last);
        for time in (lower == 0).then_some(0).into_iter().chain([upper - 1]) {
            results.entry(time).or_default();
        }
        for (time, result) in results.into_iter().take_while(|&(time, _)| time < upper) {
            let parts = result.into_iter().map(|(output, rows)| Part::Rows(output, rows)).chain([Part::End]);
            let cut = self.cut_at(time);
            self.output.extend(self.steps.compress(parts.collect()).into_iter().map(|part| (cut, part)));
        }
        Ok(())
    }

    /// Halts, and once all workers have, catches up with the furthest.
    fn halt(&mut self, io: &mut dyn Io, group: &mut Group, exhausted: Exhausted) -> Result<(), Fatal> {
        group.halt(io, Halt { cut: self.cut_at(self.upper), exhausted });
        group.awaits_halts();
        let halts: Option<Vec<_>> = group.halts().collect();
        let Some(furthest) = halts.into_iter().flatten().max_by_key(|halt| halt.cut) else { return Ok(()) };
        let limit = self.time_of(furthest.cut);
        self.collect(group, limit)?;
        while self.upper < limit {
            assert!(!self.worker.is_idle(), "a worker learns what another has learnt");
            self.worker.step();
            self.collect(group, limit)?;
        }
        self.failure = Some(furthest.clone());
        Ok(())
    }
}

impl Evaluation for WorkerRunner {
    fn has_room(&self) -> bool {
        self.input_bytes < INPUT_STEPS * self.steps.bytes && self.input.len() < MAX_CUTS_IN_FLIGHT
    }

    fn push(&mut self, arrival: Arrival) {
        let Arrival::Cut(delta) = arrival else { unreachable!("a worker takes no early rows") };
        self.push_part(delta);
        self.is_open = false;
    }

    fn push_part(&mut self, mut part: Delta<Payload>) {
        self.cuts.get_or_insert((part.cut, part.cut)).1 = part.cut;
        self.input_bytes += part.changes.iter().map(|(_, rows)| rows.weight()).sum::<usize>();
        match self.input.back_mut().filter(|_| self.is_open) {
            Some(begun) => begun.changes.append(&mut part.changes),
            None => self.input.push_back(part),
        }
        self.is_open = true;
    }

    fn takes_early_rows(&self) -> bool {
        false
    }

    /// The other workers may have rows at the cuts that this one's inlet has passed over.
    fn end_before(&mut self, end: Cut) {
        if self.cuts.is_some_and(|(_, last)| last.next() < end) {
            self.push(Arrival::Cut(Delta { cut: end.previous(), changes: Vec::new() }));
        }
    }

    fn run(&mut self, io: &mut dyn Io, group: &mut Group) -> Result<Instant, Fatal> {
        if self.cuts.is_none() || self.failure.is_some() || group.is_lost() {
            return Ok(Instant::NEVER);
        }
        if self.has_output() {
            return Ok(Instant::START);
        }
        if self.is_out_of_times() && self.in_flight.is_empty() {
            group.give_up();
            return Ok(Instant::START);
        }
        group.receive().into_iter().for_each(|message| self.worker.receive(message));
        let mut exhausted = group.halts().flatten().next().map(|halt| halt.exhausted.clone());
        if exhausted.is_none() {
            if group.unsent(io) >= LINK_STEPS * self.steps.bytes {
                return Ok(io.now() + FULL_LINK_INTERVAL);
            }
            self.feed();
            self.worker.step();
            self.in_flight.count_step();
            let allowance = self.worker.allowance(self.limits.memory).min(self.limits.ceiling);
            exhausted = self.worker.outgrows(&self.plan, allowance);
            if let Some(Exhausted { relation, cause }) = exhausted.as_ref().filter(|_| self.may_fit_afresh()) {
                tracing::warn!(
                    relation,
                    ?cause,
                    "has filled its memory, perhaps with garbage, so its copy loads again"
                );
                group.give_up();
                return Ok(Instant::START);
            }
        }
        if let Some(exhausted) = exhausted {
            return self.halt(io, group, exhausted).map(|()| Instant::NEVER);
        }
        // Not before: with the messages of a step that was too much, another worker could complete its cut.
        self.worker.send(|partition, message| group.send(io, partition, message));
        self.worker.keep_within(self.limits.memory);
        self.collect(group, Time::MAX)?;
        let work = WorkLimit { base: self.limits.work, patience: self.patience.clone() };
        if let Some(exhausted) = self.worker.error().or_else(|| self.worker.overruns(&self.plan, &work)) {
            return self.halt(io, group, exhausted).map(|()| Instant::NEVER);
        }
        Ok(if self.can_feed() || !self.worker.is_idle() { Instant::START } else { Instant::NEVER })
    }

    fn next_cut(&self) -> Option<Cut> {
        let incomplete = || self.is_behind().then(|| self.cut_at(self.upper));
        self.output.front().map(|&(cut, _)| cut).or_else(incomplete)
    }

    fn pop(&mut self) -> Option<(Cut, Output)> {
        self.output.pop_front()
    }

    fn exhausted(&self) -> Option<(Cut, &Exhausted)> {
        self.failure.as_ref().filter(|_| self.output.is_empty()).map(|halt| (halt.cut, &halt.exhausted))
    }

    fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    fn limit(&mut self, limits: Limits) {
        self.limits = limits;
    }

    fn patience(&self) -> &Patience {
        &self.patience
    }

    fn has_large_step(&self) -> bool {
        self.input_bytes >= self.steps.bytes
    }

    fn awaits_only_input(&self) -> bool {
        !self.is_behind()
    }

    fn profile(&self) -> Profile {
        self.worker.profile(&self.plan)
    }

    fn undefined(&self) -> u64 {
        self.worker.undefined()
    }
}

#[cfg(test)]
mod tests {
    use cutwater_store::parallel::Parallelism;
    use cutwater_topology::{Definition, Network, ProgramId};

    use super::*;

    /// At 55 cuts a second, this cut comes 904 days after a copy has loaded.
    #[test]
    fn a_worker_outlives_four_billion_cuts() {
        let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
        let program = &Network::check(&definition).unwrap().programs[&ProgramId(0)];
        let steps = Steps {
            bytes: 1024,
            parallelism: Parallelism::default(),
            tenant_columns: [None].into(),
            shards: Arc::new(1.into()),
        };
        let mut runner = WorkerRunner::new(program, Partition { index: 0, of: 2 }, Limits::of_memory(u64::MAX), steps);
        for cut in [1, 1 << 31, u64::from(LAST_TIME) + 1, (1 << 32) + 1] {
            runner.push(Arrival::Cut(Delta { cut: Cut(cut), changes: Vec::new() }));
            runner.feed();
        }
        assert_eq!((runner.in_flight.len(), runner.is_out_of_times()), (3, true));
    }
}
