//! When a follower asks the copies how far they have come.

use cutwater_runtime::{Instant, Io};
use cutwater_topology::Publisher;

use super::{
    Follower, Frontier, Survey,
    timeouts::{LONGEST_SILENCE, NORMAL_TIMEOUT, SHORT_TIMEOUT, Timeout, WAKE_AFTER},
};
use crate::frame::Request;

impl Follower {
    /// Wakes a program's copies, if somebody waits for cuts that have stopped, and one copy is out of reach.
    pub(super) fn wake_standbys(&self, io: &mut dyn Io) {
        let is_long = |since: Instant| io.now() - since >= WAKE_AFTER + self.slack;
        let waits =
            matches!(self.publisher, Publisher::Program(_)) && !self.is_unread_standby() && is_long(self.last_cut);
        if waits && self.copies.iter().filter_map(|copy| copy.unanswered_since).any(is_long) {
            let answering = self.copies.iter().filter(|copy| copy.unanswered_since.is_none_or(|it| !is_long(it)));
            Vec::from_iter(answering.filter_map(|copy| copy.link))
                .into_iter()
                .for_each(|link| io.send(link, &Request::Wake));
        }
    }

    /// Begins the survey, or ends it if that is due.
    pub(super) fn is_surveying(&mut self, io: &mut dyn Io) -> bool {
        match self.survey {
            Survey::Due => {
                (0..self.copies.len()).for_each(|copy| self.probe(io, copy));
                let until = io.now() + NORMAL_TIMEOUT.silence + self.slack;
                self.survey = Survey::Waiting { until, answers: 0, latest: None };
            }
            Survey::Waiting { until, answers, latest } => {
                if answers >= 2 || io.now() >= until || self.copies.iter().all(|copy| copy.probed.is_none()) {
                    (self.survey, self.surveyed) = (Survey::Over, latest);
                }
            }
            Survey::Over => {}
        }
        !matches!(self.survey, Survey::Over)
    }

    pub(super) fn end_of_silence(&self) -> Instant {
        let since = self.last_frame.max(self.probed);
        (since + self.timeout(since).silence + self.slack).max(self.route.sleeps_until())
    }

    /// From when the copy being read is unresponsive, unless it answers its probe.
    pub(super) fn unresponsive_at(&self, now: Instant) -> Instant {
        let probed = self.copies[self.current].probed.filter(|_| now < self.response_expected_until);
        let overdue = |probed: Instant| probed.max(self.last_frame) + SHORT_TIMEOUT.grace + self.slack;
        probed.map_or(Instant::NEVER, overdue).max(self.busy_until)
    }

    pub(super) fn next_probe(&self, now: Instant) -> Instant {
        self.end_of_silence().min(self.unresponsive_at(now).max(self.probed + SHORT_TIMEOUT.grace + self.least_slack))
    }

    pub(super) fn timeout(&self, at: Instant) -> Timeout {
        let Timeout { silence, grace } = if at < self.short_timeout_until { SHORT_TIMEOUT } else { NORMAL_TIMEOUT };
        Timeout { silence: (self.mean_interval * 2).clamp(silence, LONGEST_SILENCE), grace }
    }

    pub(super) fn is_recent(&self, frame: Instant, now: Instant) -> bool {
        now - frame < NORMAL_TIMEOUT.silence + self.slack
    }

    /// Whether streams are taking turns on the connection of the copy being read.
    pub(super) fn has_turns(&self, io: &dyn Io) -> bool {
        self.subscription().and_then(|link| io.last_turn(link)).is_some_and(|last| self.is_recent(last, io.now()))
    }

    pub(super) fn probe_other_copies(&mut self, io: &mut dyn Io, frontier: Frontier) {
        self.probed = io.now();
        self.frontiers_at_probes = [frontier, self.frontiers_at_probes[0]];
        self.late_rounds = if std::mem::take(&mut self.is_late) { self.late_rounds + 1 } else { 0 };
        for copy in 0..self.copies.len() {
            // A lone copy is probed itself, which closes the link if its machine has restarted.
            let is_asked = copy != self.current || self.copies.len() == 1 || self.stays_for_answers();
            if is_asked && self.copies[copy].probed.is_none() {
                self.probe(io, copy);
            }
        }
    }

    pub(super) fn probe(&mut self, io: &mut dyn Io, copy: usize) {
        self.copies[copy].probed = Some(io.now());
        self.copies[copy].unanswered_since.get_or_insert(io.now());
        let link = self.link(io, copy);
        io.send(link, &Request::Probe(self.publisher));
    }
}
