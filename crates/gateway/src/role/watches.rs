//! All the watches of a gateway, and which of them can go on.
//!
//! A watch is looked at only when something has come for it, the cuts have reached what it waits for, or its time is
//! up. So a cut costs nothing for the watches that it does not concern.

use std::sync::Arc;

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    Cut, CutRange, log,
    log::subscriptions::{Outcome, Question},
    watch,
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, decode_positional};
use cutwater_topology::{Layout, Publisher, SourceId};
use foldhash::fast::RandomState;
use indexmap::IndexMap;

use super::{
    QueryRead, Reading, RedirectPolicy, Reply, RequestId, Shared, Watch,
    calls::{self, Purpose},
    evaluators::{EvaluatorEvent, Evaluators},
    loans::Lender,
    progress_timers::ProgressTimers,
    wait_queue::WaitQueue,
    watch::{Ack, Context, LogPosition, Progress, Wait, WatchEnd, WatchState},
};
use crate::Refusal;

pub(super) struct Watches {
    evaluators: Evaluators,
    watches: IndexMap<RequestId, Box<WatchState>, RandomState>,
    /// Those for which something has come since the last poll.
    due: Vec<RequestId>,
    waiting_for_cuts: WaitQueue<LogPosition>,
    deadlines: WaitQueue<Instant>,
    progress: ProgressTimers,
    lender: Lender,
    /// The latest cut, at the last poll.
    latest: Option<Cut>,
    /// The floor then.
    floor: Cut,
}

impl Watches {
    pub(super) fn new(layout: &Layout) -> Self {
        Watches {
            evaluators: Evaluators::new(layout),
            watches: IndexMap::default(),
            due: Vec::new(),
            waiting_for_cuts: WaitQueue::new(),
            deadlines: WaitQueue::new(),
            progress: ProgressTimers::new(),
            lender: Lender::default(),
            latest: None,
            floor: Cut(0),
        }
    }

    pub(super) fn can_be_served(&self) -> bool {
        self.evaluators.have_loaded()
    }

    pub(super) fn are_within_reach(&self) -> bool {
        self.evaluators.are_within_reach()
    }

    pub(super) fn open(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        request_id: RequestId,
        watch: Watch,
        reading: Option<Reading>,
        read: Option<QueryRead>,
    ) {
        let context = &mut Context { io, shared, evaluators: &mut self.evaluators };
        self.watches.insert(request_id, Box::new(WatchState::new(context, request_id, watch, reading, read)));
    }

    /// Checks an acknowledgement, and sends it to the registry if it passes.
    pub(super) fn acknowledge(&mut self, io: &mut dyn Io, shared: &mut Shared, request_id: RequestId, ack: Ack) {
        let context = &mut Context { io, shared, evaluators: &mut self.evaluators };
        self.watches.insert(request_id, Box::new(WatchState::for_ack(context, request_id, ack)));
    }

    pub(super) fn credit(&mut self, io: &mut dyn Io, shared: &Shared, request_id: RequestId, weight: usize) {
        if let Some(watch) = self.watches.get_mut(&request_id) {
            watch.credit(io, weight, &mut self.lender, &shared.catalog.network().quotas);
        }
    }

    pub(super) fn remove(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        request_id: RequestId,
    ) -> Option<Box<WatchState>> {
        let mut watch = self.watches.swap_remove(&request_id)?;
        watch.unsubscribe(io, &mut self.evaluators);
        self.lender.settle(&watch.request.tenant, &mut watch.loan);
        watch.subscription().into_iter().for_each(|name| shared.subscription_changes.remove(name, request_id));
        self.waiting_for_cuts.set(request_id, None);
        self.deadlines.set(request_id, None);
        Some(watch)
    }

    pub(super) fn end_all(&mut self, io: &mut dyn Io, shared: &mut Shared, refusal: &Refusal) {
        while let Some(&request_id) = self.watches.keys().next() {
            self.end(io, shared, request_id, WatchEnd::Refused(refusal.clone()));
        }
    }

    /// Interrupts the streams that should go, and began before `since`. One that is within an event stays for now.
    ///
    /// A subscription's stays unless the gateway `is_stopping`. Its reader may be over a retention behind what it has been sent, and
    /// could not go on from there elsewhere.
    pub(super) fn shed(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        policy: &RedirectPolicy,
        since: Instant,
        is_stopping: bool,
    ) {
        let named = self.watches.iter().filter(|(request_id, _)| policy.sheds(request_id.0));
        let going = named.filter(|(_, watch)| watch.began < since && watch.is_between_events());
        let going = going.filter(|(_, watch)| is_stopping || !watch.is_of_subscription());
        for request_id in Vec::from_iter(going.map(|(&request_id, _)| request_id)) {
            self.remove(io, shared, request_id);
            shared.replies.push((request_id, Reply::Interrupted));
        }
    }

    /// Goes by the evaluators of a later catalog.
    pub(super) fn follow_evaluators(&mut self, io: &mut dyn Io, shared: &mut Shared) {
        for (request_id, reason) in self.evaluators.reconfigure(io, &shared.catalog.layout) {
            self.update(io, shared, request_id, |watch, context| watch.fail_over(context, reason));
        }
    }

    pub(super) fn on_lookup(&mut self, io: &mut dyn Io, shared: &mut Shared, request_id: RequestId, reply: log::Reply) {
        self.update(io, shared, request_id, |watch, context| watch.on_lookup(context, reply));
    }

    pub(super) fn on_stable(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        request_id: RequestId,
        source: SourceId,
        reply: &log::Reply,
    ) {
        self.update(io, shared, request_id, |watch, _| watch.on_stable(source, reply));
    }

    pub(super) fn on_hold_noted(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        request_id: RequestId,
        diff: CutRange,
    ) {
        if let Some(watch) = self.watches.get_mut(&request_id) {
            watch.on_hold_noted(&mut Context { io, shared, evaluators: &mut self.evaluators }, diff);
        }
    }

    /// Gives the reply to a lookup of a subscription to its readers.
    pub(super) fn on_record(&mut self, io: &mut dyn Io, shared: &mut Shared, number: u64, reply: log::Reply) {
        let record = match reply {
            log::Reply::Subscriptions(Outcome::Found(record)) => Ok(Arc::from(record)),
            refused => Err(calls::refusal(Purpose::Record(number), refused)),
        };
        for request_id in shared.subscription_lookups.on_reply(number) {
            self.update(io, shared, request_id, |watch, context| watch.on_record(context, record.clone()?));
        }
    }

    /// The registry has said which subscriptions have changed.
    pub(super) fn on_changes(&mut self, shared: &mut Shared, reply: log::Reply) {
        for (request_id, position) in shared.subscription_changes.on_reply(reply) {
            self.watches[&request_id].notice(position);
            self.due.push(request_id);
        }
    }

    pub(super) fn handle(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        link: Link,
        event: Event,
    ) -> Result<(), Fatal> {
        match event {
            Event::Received(message) => {
                let replies: Vec<watch::Reply> = decode_positional(&message)?;
                replies.into_iter().for_each(|reply| self.take(io, shared, link, Some(reply)));
            }
            Event::Closed => self.take(io, shared, link, None),
        }
        Ok(())
    }

    /// Takes an evaluator's reply, or with `None` the end of its link.
    fn take(&mut self, io: &mut dyn Io, shared: &mut Shared, link: Link, reply: Option<watch::Reply>) {
        match self.evaluators.handle(io, link, reply) {
            Some(EvaluatorEvent::Reply(request_id, reply)) => {
                let watch = self.watches.get_mut(&request_id).expect("a watch that ends is unsubscribed");
                watch.receive(reply, &self.evaluators);
                self.due.push(request_id);
            }
            Some(EvaluatorEvent::Watermark) => self.progress.on_watermark(io.now()),
            Some(EvaluatorEvent::Failovers(failovers)) => {
                for (request_id, reason) in failovers {
                    self.update(io, shared, request_id, |watch, context| watch.fail_over(context, reason));
                }
            }
            None => {}
        }
    }

    pub(super) fn poll(&mut self, io: &mut dyn Io, shared: &mut Shared) -> Instant {
        self.wake_for_cuts(shared);
        if let Some(request) = shared.subscription_changes.poll(&shared.cuts) {
            shared.call(io, RequestId(u64::MAX), Purpose::Changes, request);
        }
        if std::mem::replace(&mut self.floor, shared.cuts.follower.floor()) != self.floor {
            shared.cuts.forget_below_floor(self.watches.values().filter_map(|watch| watch.needs_cuts_from).min());
        }
        while let Some(request_id) = self.deadlines.take(Instant::START, io.now()) {
            self.due.push(request_id);
        }
        for request_id in std::mem::take(&mut self.due) {
            self.advance(io, shared, request_id);
        }
        while let Some(request_id) = self.progress.pop(io.now(), self.watches.len()) {
            let Some(watch) = self.watches.get_mut(&request_id) else { continue };
            match watch.make_progress(io.now(), &self.evaluators) {
                Progress::Made => self.advance(io, shared, request_id),
                Progress::NotDue(since, interval) => self.progress.set(request_id, since, interval),
                Progress::NoneKnown => self.progress.await_watermark(request_id),
            }
        }
        while let Some(request_id) = self.lender.pop(io.now()) {
            self.watches.get_mut(&request_id).into_iter().for_each(|watch| watch.review_loan(io, &mut self.lender));
        }
        for (number, name) in shared.subscription_lookups.poll(|reader| self.watches.contains_key(reader)) {
            let lookup = log::Request::Subscriptions(Question::Lookup(name));
            shared.call(io, RequestId(u64::MAX), Purpose::Record(number), lookup);
        }
        let next = self.progress.next(self.watches.len()).min(self.deadlines.first().unwrap_or(Instant::NEVER));
        let latest = shared.cuts.follower.epoch().zip(shared.cuts.follower.latest());
        self.evaluators.poll(io, latest).min(next).min(self.lender.deadline())
    }

    /// Has a watch go as far as it can, if it still exists.
    fn advance(&mut self, io: &mut dyn Io, shared: &mut Shared, request_id: RequestId) {
        let Some(watch) = self.watches.get_mut(&request_id) else { return };
        match watch.advance(&mut Context { io, shared, evaluators: &mut self.evaluators }) {
            Ok(Wait { position, deadline }) => {
                self.waiting_for_cuts.set(request_id, position);
                self.deadlines.set(request_id, (deadline < Instant::NEVER).then_some(deadline));
                if let Some((since, interval)) = watch.take_timer() {
                    self.progress.set(request_id, since, interval);
                }
            }
            Err(over) => self.end(io, shared, request_id, over),
        }
    }

    /// Makes due the watches that have a piece of a revision which the gateway did not know.
    pub(super) fn wake_for_catalog(&mut self) {
        self.due
            .extend(self.watches.iter().filter(|(_, watch)| watch.has_replies()).map(|(&request_id, _)| request_id));
    }

    /// Makes due the watches whose cut or position has been reached.
    fn wake_for_cuts(&mut self, shared: &Shared) {
        let follower = &shared.cuts.follower;
        let Some(latest) = follower.latest().filter(|&latest| self.latest != Some(latest)) else { return };
        self.latest = Some(latest);
        let vector = follower.at(latest).expect("the follower has its latest cut");
        let sources = (0..shared.catalog.network().sources.len()).map(SourceId);
        let positions = sources.map(|source| (Publisher::Source(source), vector.position(source).0));
        for (log, reached) in positions.chain([(Publisher::Registry, vector.registry().0), (Publisher::Cuts, latest.0)])
        {
            while let Some(request_id) = self.waiting_for_cuts.take((log, 0), (log, reached)) {
                self.due.push(request_id);
            }
        }
    }

    /// Updates a watch, if it still exists. It advances at the next poll.
    fn update(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        request_id: RequestId,
        action: impl FnOnce(&mut WatchState, &mut Context) -> Result<(), Refusal>,
    ) {
        let Some(watch) = self.watches.get_mut(&request_id) else { return };
        match action(watch, &mut Context { io, shared, evaluators: &mut self.evaluators }) {
            Ok(()) => self.due.push(request_id),
            Err(refusal) => self.end(io, shared, request_id, WatchEnd::Refused(refusal)),
        }
    }

    fn end(&mut self, io: &mut dyn Io, shared: &mut Shared, request_id: RequestId, over: WatchEnd) {
        let opened = self.remove(io, shared, request_id).is_some_and(|watch| watch.opened);
        let reply = match over {
            WatchEnd::Answered => return,
            WatchEnd::Checked(request) => return shared.call(io, request_id, Purpose::Acknowledge, *request),
            WatchEnd::Refused(refusal) if opened && refusal.code == ErrorCode::Unavailable => Reply::Interrupted,
            WatchEnd::Refused(refusal) => Reply::Refused(refusal),
        };
        shared.replies.push((request_id, reply));
    }
}
