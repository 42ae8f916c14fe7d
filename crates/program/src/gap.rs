//! What a program's copy does when it has outgrown its memory or its limit of work or has met an error, or one of its inputs has.
//!
//! ```text
//!   Evaluating ──▶ Failed ──▶ InGap ──▶ Evaluating, from scratch at the gap's end
//!       └─────────────────────▲   an input is in a gap, or the cut log has already logged this one
//! ```
//!
//! A failure is data, as in Materialize's error collections: within a gap the stream goes on from cut to cut, with no rows
//! but a mark. So no reader stalls, the floor rises, and a copy can be rebuilt within a gap.
//!
//! A copy never decides on a gap by itself. It reports its failure, and the cut log says where the gap begins. Within it,
//! the copy tries the latest cut from scratch whenever its inputs have changed, and reports when one succeeds. The cut log
//! then says where the gap ends. Trials publish nothing, and run beside the stream.
//!
//! A silent copy may have served the cut at which this one has failed. The cut log's leader then closes the link of the reports,
//! and the copy replays that cut, so that it either gets past it or its failure is [final](super::limits). Its gap then begins at a later
//! cut, which is a *fence*: no copy takes that in before it has been told of it. A cut that needs a [permit](super::permits) is spared all that.
//!
//! A gap is of all workers. Those that have not failed may hear of it late, and enter it at the first cut that they have yet to write.
//! Their readers are in it from its beginning all the same, as they also read the worker that has failed.
//!
//! A cut that took too much work may only be long. So each trial that runs out of work gives the next more, and that is made
//! whether the inputs have changed or not: whatever has an end gets there. A trial of unchanged inputs gives way to any change.

use std::{sync::Arc, time::Duration};

use cutwater_engine::{Cause, Exhausted, Patience};
use cutwater_protocol::{
    Cut, Epoch, GapNotice, Gaps, Tenants,
    report::{self, Failure},
};
use cutwater_runtime::{Fatal, Instant, Io, Link};
use cutwater_stream::{Inlet, Stream};

use crate::{
    Pending, ProgramNode, Setup,
    blame::{MOST_OPEN, MOST_ROUNDS},
    filter::Filter,
    limits::{Limits, Standing},
    tenants::Absences,
    trial::{Outcome, Trial},
};

/// After a trial that has failed, the next waits for as long as that one took, and for this long times its patience at least.
const MIN_TRIAL_PAUSE: Duration = Duration::from_millis(500);
/// A trial that runs out of work raises the next one's limit by itself divided by this. A mended input may wait for a whole
/// trial and its pause, and so for about this share of the time for which the program has been failing.
pub(crate) const PATIENCE_SHARE: u64 = 4;
/// The load at a gap's end may take this many times the work of the last trial, as its cut is a later one.
const GAP_END_MARGIN: u64 = 2;
/// After a change of state, the node is polled again at once.
const AGAIN: Pending = Pending { is_behind: true, deadline: Instant::START };

pub(crate) enum State {
    /// `resumes_at` is the cut after the stream's last, if the copy is loading that: at the end of a gap, or for a tenant's return.
    Evaluating { resumes_at: Option<(Epoch, Cut)> },
    /// It has failed at the cut `tried`, and waits for a gap. From scratch that cut may still succeed, unless it `is_sure`.
    Failed {
        resumes_at: Option<(Epoch, Cut)>,
        failure: Failure,
        tried: Cut,
        is_sure: bool,
        is_final: bool,
        is_heavy: bool,
    },
    /// The gap is an input's, or else its own, in which it makes trials.
    InGap(Option<Trials>),
}

pub(crate) struct Trials {
    running: Option<Box<Trial>>,
    /// The last cut that has been too much, whether it would be so again, and when the next may be tried.
    tried: Cut,
    is_sure: bool,
    due: Instant,
    /// Whether the latest trial is of inputs that had been tried before.
    is_repeat: bool,
    /// How many times the limit of work a trial may take.
    patience: u64,
    /// The tenants that trials have failed for. Later ones leave them out, as they can have gaps of their own once this one has ended.
    blamed: Tenants,
    /// How many trials that has taken, and whether the inputs have changed since the first.
    rounds: usize,
    may_be_mended: bool,
    succeeded: Option<(Epoch, Cut)>,
}

/// The program's own gaps, as the cut log has last told of them.
#[derive(Default)]
pub(crate) struct OwnGaps {
    notice: Option<GapNotice>,
    /// The link on which that came, while it is open.
    link: Option<Link>,
    /// What the first notice of that epoch has said.
    first: Option<FirstNotice>,
    /// The latest cut at which another copy has stopped for a tenant. Everybody waits until this one has come there.
    awaited: Option<(Epoch, Cut)>,
}

/// How far the evaluations that ran before a notice can have come.
#[derive(Clone, Copy)]
struct FirstNotice {
    epoch: Epoch,
    cut: Cut,
    /// They have served no heavy cut from this one on.
    first_unpermitted: Cut,
}

impl OwnGaps {
    /// A deposed leader's notice may come late. But after a restore, which closes every link, cuts do go back.
    pub(crate) fn on_notice(&mut self, link: Link, notice: GapNotice, worker: u32) {
        let is_late = self.notice.as_ref().is_some_and(|known| (notice.epoch, notice.cut) < (known.epoch, known.cut));
        if !(is_late && self.link.is_some()) {
            if self.first_cut(notice.epoch).is_none_or(|first| notice.cut < first) {
                let first_unpermitted = notice.permits.get(&worker).map_or(notice.permits_from, |last| last.next());
                self.first = Some(FirstNotice { epoch: notice.epoch, cut: notice.cut, first_unpermitted });
            }
            self.awaited = notice.delay.as_ref().map(|it| (it.epoch, it.cut)).or(self.awaited);
            (self.notice, self.link) = (Some(notice), Some(link));
        }
    }

    pub(crate) fn on_closed(&mut self, link: Link) {
        self.link.take_if(|known| *known == link);
    }

    /// `None` until they are known. Those of a later epoch do no harm to a copy that is about to hear of it, and stop.
    pub(crate) fn of(&self, epoch: Epoch) -> Option<&GapNotice> {
        self.notice.as_ref().filter(|notice| notice.epoch >= epoch)
    }

    /// Fails if the stream has rows within a gap, which it has if the copy finished a cut while it was taken for dead.
    pub(crate) fn check(&self, stream: &mut Stream) -> Result<(), Fatal> {
        match (&self.notice, stream.extent(), stream.gaps()) {
            (Some(notice), Some(extent), Some(gaps))
                if notice.epoch == extent.epoch && !gaps.cover(&notice.gaps, extent.since, extent.upper) =>
            {
                stream.discard().and(Err(Fatal::OtherGaps))
            }
            _ => Ok(()),
        }
    }

    /// The latest cut when they were first told. Nothing that ran before then can have published a later one.
    pub(crate) fn first_cut(&self, epoch: Epoch) -> Option<Cut> {
        self.first.filter(|first| first.epoch == epoch).map(|first| first.cut)
    }

    /// The first cut that nothing which ran before then can have published if it is heavy.
    pub(crate) fn first_unpermitted(&self, epoch: Epoch) -> Option<Cut> {
        self.first.filter(|first| first.epoch == epoch).map(|first| first.first_unpermitted)
    }

    /// The cut up to which gaps have been forgotten.
    pub(crate) fn floor(&self, epoch: Option<Epoch>) -> Cut {
        self.notice.as_ref().filter(|notice| Some(notice.epoch) == epoch).map_or(Cut(0), |notice| notice.floor)
    }

    /// The first cut from this one on that is known to be within a gap. An open one may have ended just after the notice.
    fn first_within(&self, from: Cut) -> Option<Cut> {
        let notice = self.notice.as_ref()?;
        notice.gaps.all.first_within(from).filter(|&cut| cut <= notice.cut)
    }

    fn gaps(&self) -> Option<&Gaps> {
        self.notice.as_ref().map(|notice| &notice.gaps.all)
    }

    pub(crate) fn notice(&self) -> Option<&GapNotice> {
        self.notice.as_ref()
    }

    /// The tenants whose own gaps a cut is in.
    pub(crate) fn tenants_at(&self, cut: Cut) -> Tenants {
        self.notice.as_ref().map(|notice| notice.gaps.tenants_at(cut)).unwrap_or_default()
    }
}

impl State {
    pub(crate) fn failure(&self) -> Option<Failure> {
        if let State::Failed { failure, .. } = self { Some(failure.clone()) } else { None }
    }

    pub(crate) fn is_evaluating(&self) -> bool {
        matches!(self, State::Evaluating { .. })
    }

    pub(crate) fn evaluable(&self) -> Option<(Epoch, Cut)> {
        if let State::InGap(Some(trials)) = self { trials.succeeded } else { None }
    }

    /// Gives up the trial that is running, if any.
    pub(crate) fn end_trial(&mut self, io: &mut dyn Io) {
        if let State::InGap(Some(trials)) = self
            && let Some(trial) = trials.running.take()
        {
            trial.give_up(io);
        }
    }

    /// The inlet of a trial, if a link is one of its.
    pub(crate) fn inlet_of(&mut self, link: Link) -> Option<&mut Inlet> {
        let State::InGap(Some(Trials { running: Some(trial), .. })) = self else { return None };
        trial.inlet_of(link)
    }
}

impl ProgramNode {
    /// The first cut that has been released and not written, and that is within a gap of the program or of an input.
    pub(crate) fn gap_start(&self) -> Option<Cut> {
        let released = self.inlet.released()?;
        let next = self.unwritten_from().unwrap_or(released);
        self.own_gaps.gaps()?;
        let own = self.own_gaps.first_within(next).filter(|&cut| cut <= released);
        own.or(self.inlet.is_in_gap().then_some(released))
    }

    /// Whether it evaluates, and knows of no gap from this cut on.
    pub(crate) fn has_no_gap_after(&self, cut: Cut) -> bool {
        self.state.is_evaluating()
            && self.own_gaps.notice().is_some_and(|it| !it.gaps.is_open() && it.gaps.next_bound(cut).is_none())
    }

    pub(crate) fn fail(&mut self, io: &mut dyn Io, cut: Cut, exhausted: Exhausted) -> Result<Pending, Fatal> {
        let State::Evaluating { resumes_at } = self.state else { unreachable!("only an evaluation fails") };
        let epoch = self.inlet.epoch().expect("an inlet that has released a cut");
        // To delete a tenant's rows may take as much as to derive them.
        if self.absences.departures.contains(&cut) {
            return self.reload(io, self.absences.by_cut.tenants_at(cut));
        }
        let is_final = self.standing() != Standing::New && exhausted.cause != Cause::Delay;
        let Exhausted { relation, cause, tenants: mut others } = self.blame(cut, exhausted);
        let (is_of_work, tenant) = (cause == Cause::Work, others.pop_first());
        if tenant.is_some() {
            self.take_back(io)?;
        }
        match &cause {
            Cause::Delay => {
                tracing::warn!(%cut, tenant = tenant.as_deref(), relation, "keeps the other tenants waiting")
            }
            Cause::Work => tracing::warn!(%cut, tenant = tenant.as_deref(), relation, "takes too much work"),
            Cause::Memory { bytes } => {
                tracing::warn!(%cut, tenant = tenant.as_deref(), relation, bytes, "outgrows its memory")
            }
            Cause::Error { message } => {
                tracing::warn!(%cut, tenant = tenant.as_deref(), relation, error = message, "meets an error")
            }
        }
        let is_heavy = self.is_heavy(cut, &cause);
        // A step also holds what the cut has deleted.
        let is_sure = self.cut.is_none() && !is_of_work;
        // A reader that starts at an earlier cut must not wait until the gap begins.
        self.publish_unchanged_before(io, cut)?;
        // If an earlier process has finished the cut at which this one loads, it stands.
        let is_finished = self.has_finished(cut);
        if is_finished {
            self.cut = Some(cut);
        }
        let memory = self.setup.program.memory;
        let cause = reported(cause);
        let failure =
            Failure { epoch, cut: if is_finished { cut.next() } else { cut }, relation, cause, memory, tenant, others };
        self.drop_evaluator(io);
        self.state = State::Failed { resumes_at, failure, tried: cut, is_sure, is_final, is_heavy };
        self.reporter.expedite();
        Ok(AGAIN)
    }

    /// Waits for a gap to be logged. If the other copies go on instead, it starts again once the floor has passed it,
    /// or at once if it has been replaced before it, or the cut log doubts its failure.
    pub(crate) fn await_gap(&mut self, io: &mut dyn Io) -> Result<Pending, Fatal> {
        let State::Failed { ref failure, is_final, .. } = self.state else { unreachable!() };
        let (failed, is_of_work) = (failure.cut, failure.is_of_work());
        let is_delay = failure.cause == report::Cause::Delay;
        let left_out = self.own_gaps.tenants_at(failed);
        let may_succeed = !left_out.is_subset(&self.absences.by_cut.tenants_at(failed));
        while self.release(self.last_cut()).is_some() {}
        self.follow_lineage()?;
        let gap = self.own_gaps.first_within(self.cut.map_or(failed, Cut::next));
        match gap.filter(|&gap| gap <= failed && Some(gap) <= self.inlet.released()) {
            Some(gap) => self.enter_gap(io, gap),
            None if may_succeed => self.reload(io, &left_out | &self.absences.by_cut.tenants_at(failed)),
            None if self.floor() > failed || self.last_cut() < failed => {
                if is_of_work {
                    self.load_patience = Patience::LOAD.max(self.load_patience.saturating_mul(2));
                }
                Ok(self.start_again(io))
            }
            None if !is_final && self.own_gaps.link.is_none() && gap.is_none_or(|gap| gap > failed) => match self
                .is_mid_cut
            {
                // The replay would send those rows twice. Only a restart takes them back, from the stream and from its readers.
                true => Err(Fatal::FellBehind("this copy is to replay a cut of which it has sent a part".to_owned())),
                false => {
                    // The margin is no reason to let a tenant keep the others waiting.
                    let turns_after = self.turns_after.or(self.replays_through()).filter(|_| !is_delay);
                    let pending = self.start_again(io);
                    self.turns_after = turns_after;
                    Ok(pending)
                }
            },
            None => Ok(Pending { is_behind: false, deadline: Instant::NEVER }),
        }
    }

    pub(crate) fn enter_gap(&mut self, io: &mut dyn Io, cut: Cut) -> Result<Pending, Fatal> {
        let is_own = self.own_gaps.gaps().is_some_and(|gaps| gaps.contains(cut));
        tracing::info!(%cut, is_own, "a gap begins");
        let (tried, is_sure) = match self.state {
            State::Failed { tried, is_sure, .. } => (tried, is_sure),
            // A copy that has not failed here makes a trial, even if no input changes: it may have more memory than those that did.
            _ => {
                self.last_change = self.last_change.max(cut).max(Cut(1));
                (cut.previous(), true)
            }
        };
        self.drop_evaluator(io);
        self.tenant_trials.end(io);
        self.publish(io, cut, None)?;
        let trials = Trials {
            running: None,
            tried,
            is_sure,
            due: io.now(),
            is_repeat: false,
            patience: 1,
            blamed: Tenants::new(),
            rounds: 0,
            may_be_mended: false,
            succeeded: None,
        };
        self.state = State::InGap(is_own.then_some(trials));
        self.reporter.expedite();
        Ok(AGAIN)
    }

    /// Takes the stream as far through the gap as that is known to last, and loads again at its end.
    pub(crate) fn pass_gap(&mut self, io: &mut dyn Io) -> Result<Pending, Fatal> {
        let is_own = matches!(self.state, State::InGap(Some(_)));
        while (is_own || self.inlet.is_in_gap()) && self.release(self.last_cut()).is_some() {}
        self.follow_lineage()?;
        let known = self.inlet.epoch().zip(self.inlet.released()).zip(self.cut);
        let ((epoch, released), written) = known.expect("a gap begins at a cut that was released");
        let (through, end) = match self.own_gaps.of(epoch).filter(|_| is_own) {
            Some(notice) => (released.min(notice.cut), notice.gaps.all.first_outside(written.next())),
            None => (released, (!self.inlet.is_in_gap()).then_some(released)),
        };
        // The stream first goes through the whole gap, as the inputs of a version that has been replaced may stop before its end.
        let through = end.map_or(through, |end| through.min(end.previous()));
        if through > written {
            self.publish(io, through, None)?;
        }
        if let Some(end) = end.filter(|&end| through.max(written).next() >= end) {
            tracing::info!(cut = %end, "a gap ends");
            if let State::InGap(Some(trials)) = &self.state {
                self.load_patience = trials.patience.saturating_mul(GAP_END_MARGIN);
            }
            return Ok(self.load(io, Some((epoch, end)), Some((epoch, end))));
        }
        let mut deadline = Instant::NEVER;
        if let State::InGap(Some(trials)) = &mut self.state
            && trials.succeeded.is_none()
        {
            let has_changed = self.last_change > trials.tried;
            let latest = (!self.inlet.is_in_gap()).then_some((epoch, released));
            let absent = &self.own_gaps.tenants_at(released) | self.inlet.marks().tenants();
            deadline = trials.poll(io, &self.setup, latest, has_changed, absent)?;
            if trials.succeeded.is_some() {
                self.reporter.expedite();
            }
        }
        Ok(Pending { is_behind: false, deadline })
    }

    /// The highest floor that it has heard of.
    pub(crate) fn floor(&self) -> Cut {
        self.inlet.floor().max(self.own_gaps.floor(self.inlet.epoch()))
    }

    /// Begins to evaluate from scratch, at the stream's last cut unless the floor has passed that.
    pub(crate) fn start_again(&mut self, io: &mut dyn Io) -> Pending {
        let kept = self.outlet.stream(self.publisher).extent().map(|kept| (kept.epoch, kept.upper));
        let start = kept.max(self.inlet.epoch().map(|epoch| (epoch, self.floor()))).max(self.span.since);
        (self.published, self.turns_after) = (self.published.max(kept), None);
        // It may now get past a cut at which it has reported a failure. So it waits for a notice that follows its next report.
        if matches!(self.state, State::Failed { .. }) {
            self.reporter.reconnect(io);
            self.own_gaps = OwnGaps::default();
        }
        self.load(io, start, None)
    }

    /// No input has its next cut. It starts again, and as after a restart, replays the cuts that have been taken meanwhile.
    pub(crate) fn fall_behind(&mut self, io: &mut dyn Io, reason: &str) -> Result<Pending, Fatal> {
        tracing::warn!(reason, "has fallen behind its inputs, and loads again");
        self.fell_behind = Some(reason.to_owned());
        self.take_back(io)?;
        self.tenant_trials.end(io);
        let pending = self.start_again(io);
        self.reporter.reconnect(io);
        // The inputs may be of a new epoch, in which its cuts mean nothing.
        (self.own_gaps, self.rounds, self.last_change, self.light_return) = Default::default();
        self.load_patience = self.load_patience.max(Patience::LOAD);
        Ok(pending)
    }

    /// Loads again where it has come to, without these tenants, whether the stream has their rows there or not.
    pub(crate) fn reload(&mut self, io: &mut dyn Io, without: Tenants) -> Result<Pending, Fatal> {
        let (State::Evaluating { resumes_at } | State::Failed { resumes_at, .. }) = self.state else {
            unreachable!("it has no evaluator within a gap")
        };
        self.take_back(io)?;
        let epoch = self.inlet.epoch().expect("an inlet that has released a cut");
        let kept = self.outlet.stream(self.publisher).extent().map(|kept| (kept.epoch, kept.upper));
        let (start, resumes_at, guess) = match self.cut {
            Some(_) => (kept, None, self.absent_from_stream()),
            None => (self.absences.load.map(|cut| (epoch, cut)), resumes_at, Tenants::new()),
        };
        // As in `start_again`. But the cuts that it has not written are still new, as no earlier evaluation of its own has.
        if matches!(self.state, State::Failed { .. }) {
            self.reporter.reconnect(io);
            self.own_gaps = OwnGaps { first: self.own_gaps.first, ..OwnGaps::default() };
        }
        self.load(io, start, resumes_at);
        self.absences = Absences::without(without, &guess);
        Ok(AGAIN)
    }

    /// Whether another copy has stopped for a tenant, at a cut that this one has yet to finish.
    pub(crate) fn is_awaited(&self) -> bool {
        self.inlet.epoch().zip(self.runner.next_cut()).is_some_and(|next| Some(next) <= self.own_gaps.awaited)
    }

    /// The delay for which another copy has stopped, if this one can stop at that cut too.
    pub(crate) fn take_delay(&mut self) -> Option<(Cut, Exhausted)> {
        let (next, is_new) = (self.inlet.epoch().zip(self.runner.next_cut()), self.standing() == Standing::New);
        let is_next = |delay: &mut Failure| {
            is_new && delay.cause == report::Cause::Delay && Some((delay.epoch, delay.cut)) == next
        };
        let delay = self.own_gaps.notice.as_mut()?.delay.take_if(is_next)?;
        let absent = self.absences.by_cut.at(delay.cut);
        let tenants = Tenants::from_iter(delay.tenants().filter(|tenant| !absent.include(tenant)).cloned());
        (!tenants.is_empty())
            .then_some((delay.cut, Exhausted { relation: delay.relation, cause: Cause::Delay, tenants }))
    }

    /// Drops what the stream and its readers have of an unfinished cut.
    pub(crate) fn take_back(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        if std::mem::take(&mut self.is_mid_cut) { self.outlet.take_back(io, self.publisher) } else { Ok(()) }
    }

    /// Frees the evaluator, and all that is on its way into it or out of it.
    pub(crate) fn drop_evaluator(&mut self, io: &mut dyn Io) {
        self.absences.fetch.take().into_iter().for_each(|fetch| fetch.inlet.close(io));
        self.images.iter_mut().for_each(|images| images.forget(io));
        self.runner = self.setup.runner();
        self.result.clear();
    }

    /// Begins to evaluate from scratch, at a cut or as soon after it as the inputs allow.
    pub(crate) fn load(
        &mut self,
        io: &mut dyn Io,
        start: Option<(Epoch, Cut)>,
        resumes_at: Option<(Epoch, Cut)>,
    ) -> Pending {
        self.state.end_trial(io);
        let guess = match resumes_at {
            Some((_, end)) => &self.own_gaps.tenants_at(end) | self.inlet.marks().tenants(),
            None => self.absent_from_stream(),
        };
        std::mem::replace(&mut self.inlet, self.setup.inlet(start)).close(io);
        self.drop_evaluator(io);
        self.absences = Absences::without(Tenants::new(), &guess);
        self.tenant_trials.note_change(None);
        (self.cut, self.is_finished, self.has_skipped) = (None, false, false);
        self.state = State::Evaluating { resumes_at };
        AGAIN
    }
}

pub(crate) fn reported(cause: Cause) -> report::Cause {
    match cause {
        Cause::Memory { bytes } => report::Cause::Memory { bytes },
        Cause::Work => report::Cause::Work,
        Cause::Delay => report::Cause::Delay,
        Cause::Error { message } => report::Cause::Error { message },
    }
}

impl Trials {
    /// Goes on with the running trial, or starts one at the `latest` cut if there is a reason.
    fn poll(
        &mut self,
        io: &mut dyn Io,
        setup: &Setup,
        latest: Option<(Epoch, Cut)>,
        has_changed: bool,
        absent: Tenants,
    ) -> Result<Instant, Fatal> {
        let gives_way = self.is_repeat && has_changed;
        if self.running.is_none() {
            let Some(start @ (_, cut)) = latest.filter(|_| has_changed || !self.is_sure) else {
                return Ok(Instant::NEVER);
            };
            if io.now() < self.due && !gives_way {
                return Ok(self.due);
            }
            self.is_repeat = !has_changed;
            self.may_be_mended |= has_changed && self.rounds > 0;
            self.tried = cut;
            self.running =
                Some(Trial::new(io.now(), setup, start, Filter::Without(&absent | &self.blamed), self.patience));
        } else if let Some(trial) = self.running.as_ref().filter(|_| gives_way) {
            trial.runner.patience().end();
        }
        let trial = self.running.as_mut().expect("one has been started");
        // A trial that ends for a tenant's turn must be followed by one without that tenant.
        let may_blame = self.rounds < MOST_ROUNDS && absent.len() + self.blamed.len() < MOST_OPEN;
        let turn = setup.load_turn(trial.runner.load_bytes(), self.rounds).filter(|_| may_blame);
        trial.runner.limit(Limits { turn: turn.map(Arc::new), ..setup.limits(Standing::New) });
        let outcome = trial.poll(io, setup)?;
        let blamed = trial.runner.exhausted().map(|(_, it)| &it.tenants - &self.blamed).unwrap_or_default();
        let has_room = self.rounds < MOST_ROUNDS && absent.len() + self.blamed.len() + blamed.len() <= MOST_OPEN;
        match outcome {
            Outcome::Pending(deadline) => return Ok(deadline),
            Outcome::Evaluated(cut) => self.succeeded = Some((trial.epoch, cut)),
            Outcome::OutOfWork if trial.runner.patience().times() == 0 => {}
            Outcome::Failed | Outcome::OutOfWork if !blamed.is_empty() && has_room => {
                self.blamed.extend(blamed);
                (self.rounds, self.is_sure) = (self.rounds + 1, false);
            }
            // Tenants that have been mended since must not keep the room from others.
            Outcome::Failed | Outcome::OutOfWork if !blamed.is_empty() && self.may_be_mended => {
                (self.blamed, self.rounds, self.may_be_mended, self.is_sure) = Default::default();
            }
            Outcome::Failed => self.is_sure = true,
            Outcome::OutOfWork => {
                self.is_sure = false;
                self.patience = self.patience.saturating_add(self.patience.div_ceil(PATIENCE_SHARE));
            }
            Outcome::Inconclusive => self.tried = Cut(0),
        }
        let least = MIN_TRIAL_PAUSE * u32::try_from(self.patience).unwrap_or(u32::MAX);
        self.due = io.now() + least.max(io.now() - trial.began);
        self.running = None;
        Ok(Instant::START)
    }
}

#[cfg(test)]
mod tests;
