//! The cuts at which a gateway has the floor held, for the subscribers that are catching up.
//!
//! A report asks for each hold once, and the cut log keeps it for a retention. But a replica that was down has missed that,
//! and may lead next. So every report also repeats the earliest hold, with the time that it has left.

use std::{collections::VecDeque, time::Duration};

use cutwater_protocol::{
    Cut,
    report::{FloorHold, INTERVAL},
};
use cutwater_runtime::Instant;

/// A repeated hold lasts so much longer if another follows it, since only a later report tells of that one.
const OVERLAP: Duration = INTERVAL.saturating_mul(2);

#[derive(Default)]
pub(super) struct Holds {
    /// The cut log's leader has last granted a hold at this cut, and for so long.
    granted: Option<(Cut, Duration)>,
    /// Whether only the leader knows of that, so that the next report should not wait.
    pub(super) is_urgent: bool,
    /// The earliest cut at which the next report is to hold the floor.
    next: Option<Cut>,
    /// Those that have been reported, each with its end. Both rise.
    reported: VecDeque<(Cut, Instant)>,
}

impl Holds {
    /// The cut log's leader has granted a hold.
    pub(super) fn on_granted(&mut self, cut: Cut, lasts: Duration) {
        self.is_urgent |= self.granted.replace((cut, lasts)) != Some((cut, lasts));
        self.hold(cut);
    }

    /// Has the floor held at a cut for one retention, from the next report on.
    pub(super) fn hold(&mut self, cut: Cut) {
        self.next = Some(self.next.map_or(cut, |next| next.min(cut)));
    }

    /// For a report: the cut of its new hold, and the earliest that still lasts.
    pub(super) fn report(&mut self, now: Instant) -> (Option<Cut>, Option<FloorHold>) {
        while self.reported.pop_front_if(|&mut (_, end)| end <= now).is_some() {}
        if let (Some(cut), Some((_, lasts))) = (self.next, self.granted) {
            self.reported.truncate(self.reported.partition_point(|&(held, _)| held < cut));
            self.reported.push_back((cut, now + lasts));
        }
        let earliest = self
            .reported
            .front()
            .zip(self.reported.back())
            .map(|(&(cut, end), &(_, last_end))| FloorHold { cut, lasts: Some((end + OVERLAP).min(last_end) - now) });
        (self.next.take(), earliest)
    }
}
