//! Copy selection: which copy of an evaluator to watch, decided by comparing the heartbeats of all of them.
//!
//! A quiet watch says nothing about its copy: the tenant may be busy with a large change, or held back by a view, and
//! then it is so at every copy. So a heartbeat tells how far the copy has taken each *stream*, and a copy is left only
//! for one that is demonstrably better: one that sends heartbeats while it is silent, or that had cuts which it still lacks a
//! while later. The way back is stricter: a copy that has restarted has its streams long before its largest tenants
//! have been through them, so watches go back only once those are as far as at the copy that they are at.
//!
//! Heartbeats alone take half a second to show that a copy is paused or cut off. So once one is overdue while cuts come, the
//! copies are *probed*. The one in use has *stalled* if it does not answer, and another has finished a cut that was taken since.

use std::{collections::VecDeque, time::Duration};

use cutwater_protocol::{
    Cut, Epoch,
    watch::{HEARTBEAT, Heartbeat},
};
use cutwater_runtime::{Instant, slowness::Penalty};

/// Watches that move have to catch up, which makes their new copy trail in its turn. So they stay there this long for each that
/// has moved, up to the maximum, unless its link closes.
const STAY_PER_WATCH: Duration = Duration::from_micros(400);
const MAX_STAY: Duration = Duration::from_secs(2);
/// A copy is silent once another has been heard this much later than it.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
/// A silent copy is lost after this long. Until then it may only be busy; one that has died has closed its link.
const LOSS_TIMEOUT: Duration = Duration::from_secs(10);
/// How many of its own heartbeats later than at another copy a cut may come.
const GRACE_BEATS: usize = 4;
/// On crowded hosts the copy in use has so many, as long as it is heard. In a storm each copy trails the other now and then.
const CROWDED_GRACE_BEATS: usize = 20;
/// The copies are probed once a heartbeat is this late, and nothing else has come for `QUIET`.
const OVERDUE: Duration = Duration::from_millis(15);
const QUIET: Duration = Duration::from_millis(70);
/// The time between two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// For how long a copy that has stalled is avoided, the first time.
const FIRST_PENALTY: Duration = Duration::from_secs(1);

/// A cut in its history.
pub(crate) type Progress = Option<(Epoch, Cut)>;

/// What a gateway has heard from the copies of one evaluator, which it numbers from 0.
#[derive(Debug)]
pub(crate) struct CopySelector {
    copies: Vec<Option<Heartbeats>>,
    best: usize,
    /// Until when that stays the best, for the watches that have moved there.
    stay_until: Instant,
    /// What is added to every timeout and grace.
    slack: Duration,
    is_crowded: bool,
    quiet: Quiet,
    /// The copy that has stalled, until its penalty is over.
    stalled: Option<usize>,
    penalty: Penalty,
}

/// The time since anything came from the best copy.
#[derive(Debug)]
struct Quiet {
    since: Instant,
    /// The gateway's latest cut then.
    cut: Progress,
    probes: usize,
    next_probe: Instant,
}

impl Quiet {
    fn new(since: Instant, cut: Progress) -> Self {
        Quiet { since, cut, probes: 0, next_probe: since + QUIET }
    }
}

#[derive(Debug)]
struct Heartbeats {
    received: Instant,
    /// The latest first, as far back as any grace goes.
    recent: VecDeque<Heartbeat>,
}

impl CopySelector {
    /// No copy has sent a heartbeat yet.
    pub(crate) fn new(copies: usize, slack: Duration) -> Self {
        CopySelector {
            copies: (0..copies).map(|_| None).collect(),
            best: 0,
            stay_until: Instant::START,
            slack,
            is_crowded: false,
            quiet: Quiet::new(Instant::NEVER, None),
            stalled: None,
            penalty: Penalty::new(FIRST_PENALTY),
        }
    }

    /// Takes the layout's slack, and that for crowded hosts.
    pub(crate) fn set_slack(&mut self, of_layout: Duration, of_crowding: Duration) {
        (self.slack, self.is_crowded) = (of_layout + of_crowding, !of_crowding.is_zero());
    }

    /// Any message has come, while this was the gateway's `latest` cut.
    pub(crate) fn hear(&mut self, copy: usize, now: Instant, latest: Progress) {
        if copy == self.best {
            self.quiet = Quiet::new(now, latest);
        }
    }

    /// When all copies are to be probed, unless the best is heard by then.
    pub(crate) fn probe_due(&self, latest: Progress) -> Instant {
        let Some(best) = self.copies[self.best].as_ref().filter(|_| latest > self.quiet.cut) else {
            return Instant::NEVER;
        };
        let due = (best.received + HEARTBEAT + OVERDUE).max(self.quiet.next_probe) + self.slack;
        if due - self.quiet.since < SILENCE_TIMEOUT + self.slack { due } else { Instant::NEVER }
    }

    /// They have been.
    pub(crate) fn on_probe(&mut self, now: Instant) {
        (self.quiet.probes, self.quiet.next_probe) = (self.quiet.probes + 1, now + PROBE_INTERVAL);
    }

    /// A copy has answered a probe. Only by the second has the best had its time, whatever pauses the gateway has had.
    pub(crate) fn on_reached(&mut self, copy: usize, now: Instant, reached: Progress) {
        if copy != self.best && self.quiet.probes > 1 && reached > self.quiet.cut {
            self.stalled = Some(self.best);
            self.penalty.impose(now);
            self.choose();
        }
    }

    /// A heartbeat has come.
    pub(crate) fn receive(&mut self, copy: usize, now: Instant, heartbeat: Heartbeat) {
        let longest_grace = self.grace(self.best);
        let heartbeats = self.copies[copy].get_or_insert(Heartbeats { received: now, recent: VecDeque::new() });
        heartbeats.received = now;
        heartbeats.recent.push_front(heartbeat);
        heartbeats.recent.truncate(longest_grace + 1);
        self.stalled.take_if(|_| !self.penalty.is_in_force(now));
        self.choose();
    }

    /// So many watches are moving to a copy that has just become the best.
    pub(crate) fn on_move(&mut self, watches: usize) {
        self.stay_until = self.last_heartbeat() + MAX_STAY.min(STAY_PER_WATCH * watches as u32);
    }

    fn last_heartbeat(&self) -> Instant {
        self.copies.iter().flatten().map(|heartbeats| heartbeats.received).max().unwrap_or(Instant::START)
    }

    /// The link to a copy has closed.
    pub(crate) fn disconnect(&mut self, copy: usize) {
        self.copies[copy] = None;
        self.choose();
    }

    /// Whether a copy is busy, paused, cut off or dead, rather than merely behind. Leaving it between events costs nothing.
    pub(crate) fn is_silent(&self, copy: usize) -> bool {
        self.is_silent_for(copy, SILENCE_TIMEOUT + self.slack)
    }

    /// Whether a copy is not worth waiting for even within an event, when leaving it costs the client its stream.
    pub(crate) fn is_lost(&self, copy: usize) -> bool {
        self.is_silent_for(copy, SILENCE_TIMEOUT + self.slack + LOSS_TIMEOUT)
    }

    /// The first of the copies that are least behind. It changes only with `receive` and `disconnect`.
    pub(crate) fn best(&self) -> usize {
        self.best
    }

    /// Measured against the other copies and not the clock, so that a gateway's own pause makes no copy seem silent.
    fn is_silent_for(&self, copy: usize, time: Duration) -> bool {
        let own = self.copies[copy].as_ref();
        own.is_none_or(|own| self.copies.iter().flatten().any(|other| other.received - own.received > time))
    }

    fn choose(&mut self) {
        if self.last_heartbeat() < self.stay_until && self.copies[self.best].is_some() {
            return;
        }
        let rank = |&copy: &usize| {
            let streams = self.lag(copy, Heartbeat::trails);
            let tenants = self.lag(copy, |own, other| usize::from(copy != self.best && own.tenants < other.tenants));
            (self.is_silent(copy), streams, self.stalled == Some(copy), tenants, copy)
        };
        let best = (0..self.copies.len()).min_by_key(rank).expect("a copy");
        if std::mem::replace(&mut self.best, best) != best {
            self.quiet = Quiet::new(Instant::NEVER, None);
        }
    }

    /// By how much a copy `trails` where any was a while ago.
    fn lag(&self, copy: usize, trails: impl Fn(&Heartbeat, &Heartbeat) -> usize) -> usize {
        let Some(latest) = self.copies[copy].as_ref().and_then(|heartbeats| heartbeats.recent.front()) else {
            return usize::MAX;
        };
        let leads = self.copies.iter().flatten().filter_map(|other| other.recent.get(self.grace(copy)));
        leads.map(|ahead| trails(latest, ahead)).max().unwrap_or(0)
    }

    /// By how many of another's heartbeats a copy may trail. They are counted, so that the gateway's own pause ends no grace.
    fn grace(&self, copy: usize) -> usize {
        let beats = if self.is_crowded && copy == self.best { CROWDED_GRACE_BEATS } else { GRACE_BEATS };
        beats + self.slack.div_duration_f32(HEARTBEAT).ceil() as usize
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::slack::SLACK;

    use super::*;

    /// The best copy, after each copy has told of these two streams at each of ten beats.
    fn best(slack: Duration, streams: impl Fn(usize, u64) -> Option<[Option<u64>; 2]>) -> usize {
        let mut copies = CopySelector::new(2, slack);
        for (beat, copy) in (0..10).flat_map(|beat| [(beat, 0), (beat, 1)]) {
            let Some(cuts) = streams(copy, beat) else { continue };
            let epoch = Some(Epoch { began: 1, nonce: 1 });
            let streams = cuts.iter().map(|cut| cut.map(Cut)).collect();
            let heartbeat = Heartbeat { epoch, streams, tenants: Cut(0) };
            copies.receive(copy, Instant::START + HEARTBEAT * beat as u32, heartbeat);
        }
        copies.best()
    }

    #[test]
    fn a_copy_is_kept_while_it_is_a_little_behind_or_a_view_lags_at_both() {
        assert_eq!(best(Duration::ZERO, |copy, beat| Some([Some(beat + 2 * copy as u64); 2])), 0);
        assert_eq!(best(Duration::ZERO, |_, beat| Some([Some(beat), Some(0)])), 0);
    }

    #[test]
    fn a_copy_is_left_when_it_falls_silent_rebuilds_or_lags_alone() {
        assert_eq!(best(Duration::ZERO, |copy, beat| (copy == 1 || beat < 4).then_some([Some(0); 2])), 1);
        assert_eq!(best(Duration::ZERO, |copy, beat| Some([(copy == 1).then_some(beat); 2])), 1);
        assert_eq!(best(Duration::ZERO, |copy, beat| Some([Some(beat), Some(beat * copy as u64)])), 1);
    }

    #[test]
    fn many_watches_do_not_go_back_and_forth_between_copies_that_they_make_trail() {
        for (watches, expected) in [(1, 20..100), (5000, 1..6)] {
            let (mut copies, mut moves) = (CopySelector::new(2, Duration::ZERO), 0);
            for (beat, copy) in (10..110).flat_map(|beat| [(beat, 0), (beat, 1)]) {
                let (epoch, best) = (Some(Epoch { began: 1, nonce: 1 }), copies.best());
                let streams = vec![Some(Cut(u64::from(beat) - if copy == best { 10 } else { 0 }))];
                copies.receive(copy, Instant::START + HEARTBEAT * beat, Heartbeat { epoch, streams, tenants: Cut(0) });
                if copies.best() != best {
                    copies.on_move(watches);
                    moves += 1;
                }
            }
            assert!(expected.contains(&moves), "{watches} watches have moved {moves} times");
            let best = copies.best();
            copies.on_move(watches);
            copies.disconnect(best);
            assert_ne!(copies.best(), best);
        }
    }

    #[test]
    fn a_busy_tenant_is_no_reason_to_leave_a_copy_but_one_not_to_go_back() {
        let (mut copies, mut beats) = (CopySelector::new(2, Duration::ZERO), 0..);
        let mut best_after = |copies: &mut CopySelector, is_busy: bool| {
            for (beat, copy) in beats.by_ref().take(10).flat_map(|beat| [(beat, 0), (beat, 1)]) {
                let (epoch, cut) = (Some(Epoch { began: 1, nonce: 1 }), Cut(u64::from(beat)));
                let tenants = if copy == 0 && is_busy { Cut(0) } else { cut };
                let heartbeat = Heartbeat { epoch, streams: vec![Some(cut)], tenants };
                copies.receive(copy, Instant::START + HEARTBEAT * beat, heartbeat);
            }
            copies.best()
        };
        assert_eq!(best_after(&mut copies, true), 0);
        copies.disconnect(0);
        assert_eq!(best_after(&mut copies, true), 1);
        assert_eq!(best_after(&mut copies, false), 0);
    }

    /// After how many milliseconds the first copy is left once it stands still, given the cut that the other has reached by then.
    /// There is a cut in each millisecond.
    fn left_after(reached: impl Fn(u64) -> u64) -> u64 {
        let (mut copies, epoch) = (CopySelector::new(2, Duration::ZERO), Epoch { began: 1, nonce: 1 });
        let is_left = |&time: &u64| {
            let (now, latest) = (Instant::START + Duration::from_millis(time), Some((epoch, Cut(time))));
            for copy in (0..2).filter(|&copy| time % 100 == 0 && (copy == 1 || time == 0)) {
                copies.receive(copy, now, Heartbeat::default());
                copies.hear(copy, now, latest);
            }
            if now >= copies.probe_due(latest) {
                copies.on_probe(now);
                copies.on_reached(1, now, Some((epoch, Cut(reached(time)))));
            }
            copies.best() == 1
        };
        (0..).find(is_left).unwrap()
    }

    #[test]
    fn a_copy_that_stands_still_is_left_early_only_for_one_that_has_gone_on() {
        assert!(left_after(|time| time) <= 150);
        assert!(left_after(|_| 0) > 400);
    }

    #[test]
    fn on_crowded_hosts_a_copy_that_is_heard_is_left_late_and_returned_to_only_when_it_is_near() {
        let (mut copies, mut beats) = (CopySelector::new(2, Duration::ZERO), 100..);
        copies.set_slack(Duration::ZERO, SLACK);
        let bests = [15, 30, 15, 5].map(|behind| {
            for (beat, copy) in beats.by_ref().take(50).flat_map(|beat| [(beat, 0), (beat, 1)]) {
                let streams = vec![Some(Cut(u64::from(if copy == 0 { beat - behind } else { beat })))];
                let heartbeat = Heartbeat { epoch: Some(Epoch { began: 1, nonce: 1 }), streams, tenants: Cut(0) };
                copies.receive(copy, Instant::START + HEARTBEAT * beat, heartbeat);
            }
            copies.best()
        });
        assert_eq!(bests, [0, 1, 1, 0]);
    }

    #[test]
    fn a_copy_that_is_far_away_may_be_later_by_the_slack() {
        let late = |copy, beat| Some([Some(beat + 6 * copy as u64); 2]);
        assert_eq!((best(Duration::ZERO, late), best(3 * HEARTBEAT, late)), (1, 0));
    }
}
