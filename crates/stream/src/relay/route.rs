//! What the two ends of one subscription keep of its way through a relay.
//!
//! At first progress takes both ways. The reader mutes the direct one once the relay has kept up with it, which shows that the whole
//! way works. It unmutes it at any doubt, and waits ever longer for a relay that is late again and again.

use std::time::Duration;

use cutwater_protocol::{Cut, Lineage};
use cutwater_runtime::{Instant, Io, Link, NodeId, slowness::Penalty};

use super::{HEARTBEAT, RelayEvent, SLEEP, SubscriptionId, Watermark};
use crate::frame::{Frame, Request};

/// A relay is late if progress takes this much longer through it than directly.
const LATE: Duration = HEARTBEAT.saturating_mul(2);
/// For how long it is then done without, the first time.
const FIRST_PENALTY: Duration = Duration::from_millis(200);
/// A reader that sleeps wakes by itself after so long.
const LONGEST_SLEEP: Duration = SLEEP.saturating_add(LATE);

/// The reader's end.
pub(crate) struct Route {
    /// The subscription's link, its relay, and its name there.
    way: Option<(Link, NodeId, SubscriptionId)>,
    is_muted: bool,
    /// The last progress that has come on the link.
    received: Option<Cut>,
    /// The latest watermark, until the progress that it follows has come.
    pending: Option<Watermark>,
    /// The last cut that a watermark has made whole.
    pub(crate) upper: Option<Cut>,
    /// The highest floor in such a watermark.
    pub(crate) floor: Cut,
    /// The earliest progress that has come on the link and not yet through the relay, and when.
    unconfirmed: Option<(Cut, Instant)>,
    /// Since when its reader sleeps, and whether it did so until the relay's last notice.
    asleep_since: Option<Instant>,
    has_slept: bool,
    /// How long before that notice the inputs had stalled, if that is why it came.
    stalled_for: Duration,
    penalty: Penalty,
    pub(crate) slack: Duration,
}

impl Route {
    pub(crate) fn new(slack: Duration) -> Route {
        let (way, is_muted, received, pending, upper, floor, unconfirmed) = Default::default();
        Route {
            way,
            is_muted,
            received,
            pending,
            upper,
            floor,
            unconfirmed,
            asleep_since: None,
            has_slept: false,
            stalled_for: Duration::ZERO,
            penalty: Penalty::new(FIRST_PENALTY),
            slack,
        }
    }

    /// The subscription is over.
    pub(crate) fn end(&mut self) {
        *self = Route { penalty: self.penalty.clone(), ..Route::new(self.slack) };
    }

    /// Has the publisher report the subscription on a link to this relay, unless it does, and returns its name there.
    pub(crate) fn through(&mut self, io: &mut dyn Io, link: Link, relay: NodeId) -> SubscriptionId {
        if let Some((_, _, id)) = self.way.filter(|&(_, present, _)| present == relay) {
            return id;
        }
        let id = SubscriptionId(io.random());
        io.send(link, &Request::Relay(relay, id));
        (self.way, self.is_muted, self.unconfirmed) = (Some((link, relay, id)), false, None);
        id
    }

    /// How much later than directly its progress may come.
    pub(crate) fn delay(&self) -> Duration {
        match self.asleep_since {
            _ if !self.is_muted => Duration::ZERO,
            None => HEARTBEAT,
            Some(_) => SLEEP,
        }
    }

    /// Until when silence says nothing, as the relay would tell of a stall.
    pub(crate) fn sleeps_until(&self) -> Instant {
        self.asleep_since.filter(|_| self.is_muted).map_or(Instant::START, |since| since + LONGEST_SLEEP + self.slack)
    }

    /// The most that the cuts were apart, if so long has passed since the last was heard of. A reader sleeps only while they flow.
    pub(crate) fn interval(&mut self, passed: Duration) -> Duration {
        let has_slept = std::mem::take(&mut self.has_slept) || self.asleep_since.is_some();
        if has_slept && passed <= LONGEST_SLEEP + self.slack { passed.min(HEARTBEAT) } else { passed }
    }

    /// How old the progress of the relay's last notice was.
    pub(crate) fn stalled_for(&self) -> Duration {
        self.stalled_for
    }

    pub(super) fn wake(&mut self) {
        self.has_slept |= self.asleep_since.take().is_some();
    }

    /// Whether the relay has yet to repeat some progress. Its word must then be read as it comes, or it would count as late.
    pub(crate) fn is_timing_relay(&self) -> bool {
        self.unconfirmed.is_some()
    }

    /// The relay, if the next progress is to come from there.
    pub(crate) fn awaited(&self) -> Option<NodeId> {
        self.way.filter(|_| self.is_muted && self.pending.is_none()).map(|(_, relay, _)| relay)
    }

    pub(crate) fn set_muted(&mut self, io: &mut dyn Io, is_muted: bool) {
        if let Some((link, ..)) = self.way.filter(|_| self.is_muted != is_muted) {
            io.send(link, &Request::Mute(is_muted));
            self.is_muted = is_muted;
        }
    }

    /// Progress has come on the link. Returns the last cut that is whole by either way.
    pub(crate) fn on_progress(&mut self, now: Instant, upper: Cut) -> Cut {
        self.received = Some(upper);
        self.apply_pending();
        if self.way.is_some() && !self.is_muted && self.upper < Some(upper) {
            self.unconfirmed.get_or_insert((upper, now));
        }
        self.upper.map_or(upper, |relayed| relayed.max(upper))
    }

    /// Takes what concerns this subscription of a relay's event.
    pub(crate) fn on_event(&mut self, io: &mut dyn Io, event: &RelayEvent) {
        if let Some(sleeps) = self.way.and_then(|(_, relay, _)| event.sleep_by(relay)) {
            self.stalled_for = if self.asleep_since.is_some() && !sleeps { HEARTBEAT } else { Duration::ZERO };
            self.wake();
            self.asleep_since = sleeps.then(|| io.now());
        }
        let Some(news) = self.way.and_then(|(_, relay, id)| event.news_of(relay, id)) else { return };
        let Some(watermark) = news else { return self.set_muted(io, false) };
        self.pending = Some(watermark);
        self.apply_pending();
        let confirmed = self.unconfirmed.take_if(|(cut, _)| *cut <= watermark.upper);
        if confirmed.is_some_and(|(_, came)| io.now() - came > LATE + self.slack) {
            self.penalty.impose(io.now());
        }
        if self.unconfirmed.is_none() && !self.penalty.is_in_force(io.now()) {
            self.set_muted(io, true);
        }
    }

    fn apply_pending(&mut self) {
        if let Some(applied) = self.pending.take_if(|watermark| Some(watermark.sent) <= self.received) {
            (self.upper, self.floor) = (self.upper.max(Some(applied.upper)), self.floor.max(applied.floor));
        }
    }
}

/// The publisher's end.
pub(crate) struct Relayed {
    pub(crate) relay: NodeId,
    id: SubscriptionId,
    pub(crate) is_muted: bool,
    /// The last progress that was sent on the link. `None` while rows of a later cut have been sent.
    pub(crate) sent: Option<Cut>,
    /// The floor of the last progress, whichever way that went.
    pub(crate) floor: Cut,
    last_rows: Cut,
    reported: Option<Watermark>,
}

/// A change of a watermark, on its way to a relay.
pub(crate) struct Report {
    pub(super) relay: NodeId,
    pub(super) news: (SubscriptionId, Option<Watermark>),
    /// Whether only its `upper` has moved.
    pub(super) is_bare: bool,
}

impl Relayed {
    pub(crate) fn new(relay: NodeId, id: SubscriptionId) -> Relayed {
        Relayed { relay, id, is_muted: false, sent: None, floor: Cut(0), last_rows: Cut(0), reported: None }
    }

    /// A frame is sent on the link. Progress may follow the first rows of a later cut.
    pub(crate) fn on_sent(&mut self, frame: &Frame) {
        match *frame {
            Frame::Rows(ref chunk) => (self.sent, self.last_rows) = (None, chunk.cut),
            Frame::Progress { upper, .. } if upper >= self.last_rows => self.sent = Some(upper),
            _ => self.sent = None,
        }
    }

    /// Whether some progress is left to the relay. The first cut of a branch must reach the reader itself.
    pub(crate) fn carries(&self, upper: Cut, lineage: &Lineage) -> bool {
        self.is_muted && self.sent.is_some_and(|sent| lineage.branch_at(sent) == lineage.branch_at(upper))
    }

    /// What to tell the relay, given the last cut of a reader that has been served all that there is.
    pub(crate) fn report(&mut self, served: Option<Cut>) -> Option<Report> {
        let watermark = self.sent.zip(served).map(|(sent, upper)| Watermark { sent, upper, floor: self.floor });
        let before = std::mem::replace(&mut self.reported, watermark);
        let is_bare =
            before.zip(watermark).is_some_and(|(before, now)| (before.sent, before.floor) == (now.sent, now.floor));
        (before != watermark).then_some(Report { relay: self.relay, news: (self.id, watermark), is_bare })
    }
}
