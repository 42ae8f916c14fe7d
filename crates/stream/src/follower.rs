//! Subscribes to one stream at one of its copies, and fails over to another copy that is further ahead.
//!
//! Silence alone never counts as a failure: it only makes the follower *probe* the other copies for how far they have
//! come. It fails over if one of them had a cut that, a grace period later, has still not arrived. So a dead, paused,
//! partitioned or slow copy costs a fraction of a second, and copies that are all busy with the same large cut cost
//! nothing. The probe is sent when a hedged request would be (Dean and Barroso, "The Tail at Scale", 2013), but asks
//! for no rows.
//!
//! When cuts that came in quick succession stop, usually a link or a host has stalled for a moment. A cut crosses
//! thousands of links, so that is common, and the follower then uses shorter timeouts. When cuts have lately been far
//! apart, as in an idle or a crowded cluster, a like pause is no silence. Probes would otherwise outnumber the cuts.
//!
//! After a flow the copy being read is probed too. One that answers only waits for its own inputs. One that does not is
//! *unresponsive*: the others are probed often, and it has had its grace by the time one of them is ahead. So when a zone is
//! lost, the timeouts of all hops run side by side, and not one after another.
//!
//! A storm is no failure. A copy with large work says that it is *busy*, as do all that wait for it, and it then has far longer to match
//! another's lead. That lapses soon after the copy has stopped. Standbys may be resting by then, so a reader that cannot reach one copy
//! of a program *wakes* the others.
//!
//! Streams that share a connection send large cuts in turns. One that waits for its next turn is not left. One that has had none yet may be,
//! and its link is then closed, which drops what is queued for it.
//!
//! A copy that is always a little late is left too, once it has been late several times in a row. The follower returns
//! to its preferred copy when that keeps up and answers in time, but waits twice as long whenever it has had to leave
//! again.
//!
//! A standby takes its cuts in batches. Once it has been read in a first copy's place for a while, it subscribes again as a first copy
//! does. The standbys that it reads then do the same.
//!
//! The link to a copy that is left stays open. A host that is short of CPU makes thousands of readers change copy, and a handshake for
//! each would make it shorter still.
//!
//! A log's replica that was cut off when a disk was trusted goes on offering the epoch that is over, as do the programs that reach
//! no other. A reader that began there would have to stop for the new one, and would begin there again. So it first *surveys* the
//! copies, and passes over an earlier epoch.

mod probes;
mod timeouts;

use std::time::Duration;

use cutwater_protocol::{Cut, Epoch, Marks, StreamGaps};
use cutwater_runtime::{
    Instant, Io, Link, NodeId, Service,
    deferral::STANDBY_BUSY_GRACE,
    slowness::{LATE, Penalty},
};
use cutwater_topology::{GapScope, Layout, Publisher};

use self::timeouts::*;
use crate::{
    Extent, Input, Selection,
    frame::{BATCH_WAIT, CREDIT_BYTES, Request},
    rejoin::{Recent, Rejoin},
    relay::Route,
};

/// The last cut that a reader has whole; `None` until it has a whole snapshot.
pub(crate) type Frontier = Option<(Epoch, Cut)>;

pub(crate) struct Follower {
    publisher: Publisher,
    /// The names of its copies.
    names: Vec<String>,
    /// The copy from which a cut came last.
    sender: Option<usize>,
    /// Why it has last left a copy, for the log.
    why: &'static str,
    selections: Vec<Selection>,
    /// Whether its reader is a standby copy, since when that has been read as a first one, and whether it subscribes as a standby.
    is_of_standby: bool,
    read_since: Option<Instant>,
    standby: bool,
    pub(crate) in_short_turns: bool,
    /// The gaps among the cuts that have come.
    pub(crate) gaps: StreamGaps,
    /// What one tenant's gap among those means for the reader.
    pub(crate) scope: GapScope,
    /// What has lately come, if the stream is one of several workers'.
    pub(crate) recent: Option<Recent>,
    /// The copy that the next subscription is to rejoin, and how far the present one has come with that.
    to_rejoin: Option<usize>,
    pub(crate) rejoin: Option<Box<Rejoin>>,
    /// Where the reader wants its snapshot.
    pub(crate) wanted: Option<(Epoch, Cut)>,
    /// The subscription's way through a relay.
    pub(crate) route: Route,
    /// The preferred one first.
    copies: Vec<CopyLink>,
    /// Whether it has dialed a link that its inlet does not know of yet.
    pub(crate) has_dialed: bool,
    /// What is added to every silence and grace, and the layout's part of that.
    slack: Duration,
    least_slack: Duration,
    /// The copy that is being read, or that is to be tried next.
    current: usize,
    subscribed: bool,
    /// The credit that has been used and not given again.
    used_credit: usize,
    /// When a frame last came, or the reader last held back its credit.
    last_frame: Instant,
    /// When rows last came of a cut that is still unfinished.
    mid_cut: Option<Instant>,
    /// The weight of those rows.
    unfinished: usize,
    /// When a cut last ended.
    last_cut: Instant,
    /// The moving average of the time between two cuts.
    mean_interval: Duration,
    short_timeout_until: Instant,
    response_expected_until: Instant,
    /// Until when the copy being read counts as busy.
    busy_until: Instant,
    probed: Instant,
    /// The reader's frontier at the last probe, and at the one before. By the time of an answer it is often further.
    frontiers_at_probes: [Frontier; 2],
    candidate: Option<Candidate>,
    /// Whether a cut has come late since the last probe, and between how many probes in a row before that.
    is_late: bool,
    late_rounds: u32,
    /// Delays the return to the preferred copy.
    penalty: Penalty,
    /// The reader's frontier at the last failover.
    frontier_at_failover: Frontier,
    /// How many failovers there have been at that frontier.
    failovers: u32,
    /// For each copy, the last frontier at which it lacked what came next.
    gone: Vec<Frontier>,
    retry_at: Instant,
    disconnects: u32,
    survey: Survey,
    /// The latest epoch that the survey has found, and its last cut.
    surveyed: Option<(Epoch, Cut)>,
}

/// At most one copy is left behind, so two answers are enough.
enum Survey {
    Due,
    Waiting { until: Instant, answers: usize, latest: Option<(Epoch, Cut)> },
    Over,
}

struct CopyLink {
    node: NodeId,
    link: Option<Link>,
    /// When it was probed, if it has yet to answer.
    probed: Option<Instant>,
    /// Since when it has not answered, on this link or earlier ones.
    unanswered_since: Option<Instant>,
    /// Whether what comes on the link may still be of a subscription that has ended.
    is_unsubscribing: bool,
}

impl CopyLink {
    fn new(node: NodeId) -> CopyLink {
        CopyLink { node, link: None, probed: None, unanswered_since: None, is_unsubscribing: false }
    }
}

/// A copy to fail over to, unless the current one matches its lead.
struct Candidate {
    copy: usize,
    /// How far that copy had come, and the end of the current one's grace.
    lead: (Epoch, Cut),
    deadline: Instant,
    /// After this the cut is late, even if it comes by the deadline.
    due: Instant,
}

impl Follower {
    pub(crate) fn new(input: Input) -> Self {
        Follower {
            publisher: input.publisher,
            names: input.names,
            sender: None,
            why: "",
            selections: input.selections,
            is_of_standby: input.standby,
            read_since: None,
            standby: input.standby,
            in_short_turns: false,
            gaps: StreamGaps::default(),
            scope: GapScope::All,
            recent: None,
            to_rejoin: None,
            rejoin: None,
            wanted: None,
            route: Route::new(input.slack),
            gone: vec![None; input.copies.len()],
            copies: input.copies.into_iter().map(CopyLink::new).collect(),
            has_dialed: false,
            slack: input.slack,
            least_slack: input.slack,
            current: 0,
            subscribed: false,
            used_credit: 0,
            last_frame: Instant::START,
            mid_cut: None,
            unfinished: 0,
            last_cut: Instant::START,
            mean_interval: Duration::ZERO,
            short_timeout_until: Instant::START,
            response_expected_until: Instant::START,
            busy_until: Instant::START,
            probed: Instant::START,
            frontiers_at_probes: [None; 2],
            candidate: None,
            is_late: false,
            late_rounds: 0,
            penalty: Penalty::new(SHORT_PROBE_INTERVAL),
            frontier_at_failover: None,
            failovers: 0,
            retry_at: Instant::START,
            disconnects: 0,
            survey: Survey::Over,
            surveyed: None,
        }
    }

    /// The same, for a reader that does not know its epoch yet.
    pub(crate) fn surveying(input: Input) -> Self {
        Follower { survey: if input.copies.len() > 1 { Survey::Due } else { Survey::Over }, ..Follower::new(input) }
    }

    /// Has it survey even a single copy.
    pub(crate) fn survey(&mut self) {
        self.survey = Survey::Due;
    }

    /// The last cut of an epoch that the survey has found.
    pub(crate) fn surveyed_in(&self, epoch: Epoch) -> Option<Cut> {
        self.surveyed.filter(|&(surveyed, _)| surveyed == epoch).map(|(_, cut)| cut)
    }

    /// Says whether a first copy or a watch reads its reader.
    pub(crate) fn set_read(&mut self, now: Instant, is_read: bool) {
        self.read_since = is_read.then(|| self.read_since.unwrap_or(now));
    }

    /// Whether another copy has offered a later epoch than this.
    pub(crate) fn has_seen_later_than(&self, epoch: Epoch) -> bool {
        self.surveyed.is_some_and(|(surveyed, _)| surveyed > epoch)
    }

    pub(crate) fn publisher(&self) -> Publisher {
        self.publisher
    }

    /// The name of the copy that it reads.
    pub(crate) fn copy_name(&self) -> &str {
        &self.names[self.current]
    }

    /// The copy at the other end of a link, if the link is one of this follower's.
    pub(crate) fn copy_on(&self, link: Link) -> Option<usize> {
        self.copies.iter().position(|copy| copy.link == Some(link))
    }

    /// Its links to all the copies.
    pub(crate) fn links(&self) -> impl Iterator<Item = Link> {
        self.copies.iter().filter_map(|copy| copy.link)
    }

    /// The link on which the stream comes.
    pub(crate) fn subscription(&self) -> Option<Link> {
        self.copies[self.current].link.filter(|_| self.subscribed)
    }

    /// Whether it is within a cut, or its copy has fallen silent.
    pub(crate) fn is_mid_cut_or_silent(&self) -> bool {
        self.mid_cut.is_some() || self.probed >= self.last_frame + self.timeout(self.last_frame).silence + self.slack
    }

    /// A frame of the subscription has come.
    pub(crate) fn on_frame(&mut self, now: Instant, weight: usize, mid_cut: bool) {
        self.used_credit += weight;
        self.last_frame = now;
        self.mid_cut = mid_cut.then_some(now);
        self.disconnects = 0;
        self.unfinished = if mid_cut { self.unfinished + weight } else { 0 };
        if mid_cut && self.unfinished < SMALL_CUT_BYTES {
            return;
        }
        let interval = if mid_cut { Duration::MAX } else { self.route.interval(now - self.last_cut) };
        let flows = !self.standby && interval < SHORT_TIMEOUT.silence;
        self.short_timeout_until = if flows { now + SHORT_TIMEOUT_LASTS } else { Instant::START };
        let batches_flow = self.standby && interval < NORMAL_TIMEOUT.silence;
        self.response_expected_until =
            if flows || batches_flow { now + RESPONSE_EXPECTED + 2 * self.slack } else { Instant::START };
        if !mid_cut {
            let interval = interval.min(LONGEST_SILENCE);
            self.last_cut = now;
            let parts = if batches_flow { BATCH_INTERVAL_PARTS } else { INTERVAL_PARTS };
            self.mean_interval = (self.mean_interval * (parts - 1) + interval) / parts;
        }
    }

    /// A relay has told of progress. Silence counts from when that was made.
    pub(crate) fn on_relayed(&mut self, now: Instant) {
        self.on_frame(now, 0, false);
        self.last_frame = Instant::START + (now - Instant::START).saturating_sub(self.route.stalled_for());
    }

    /// The copy being read has said that it is busy. It may be resting, as it cannot know that this standby is being read.
    pub(crate) fn on_busy(&mut self, io: &mut dyn Io) {
        let now = io.now();
        if self.standby && self.read_since.is_some() {
            let link = self.link(io, self.current);
            io.send(link, &Request::Wake);
        }
        (self.busy_until, self.short_timeout_until) = (now + BUSY_LASTS + self.slack, Instant::START);
        self.copies[self.current].unanswered_since.iter_mut().for_each(|since| *since = now);
    }

    /// Whether that copy is busy, and its cuts have stopped.
    pub(crate) fn is_held_up(&self, now: Instant) -> bool {
        now < self.busy_until && now - self.last_cut >= SHORT_TIMEOUT.grace
    }

    fn is_unread_standby(&self) -> bool {
        self.is_of_standby && self.read_since.is_none()
    }

    /// Until when the copy being read may miss a lead, as it is busy. A standby that is read waits for no other, which may be resting.
    fn excused_until(&self, candidate: &Candidate) -> Instant {
        let grace = if self.is_of_standby { STANDBY_BUSY_GRACE } else { BUSY_GRACE };
        let is_patient = self.current == 0 && (self.is_unread_standby() || !self.is_of_standby);
        let overdue =
            self.copies[self.current].probed.map_or(Instant::NEVER, |at| at + SHORT_TIMEOUT.grace + self.slack);
        let answers_until = if self.stays_for_answers() { overdue } else { Instant::START };
        let excused =
            self.busy_until.min(candidate.due + grace).max(answers_until.min(candidate.due + ANSWERING_GRACE));
        if is_patient { excused } else { Instant::START }
    }

    /// Standbys are the first to be starved on crowded hosts. They would all turn to the first copies, which have enough to do.
    fn stays_for_answers(&self) -> bool {
        self.is_unread_standby() && self.slack > self.least_slack
    }

    /// Logs a change of copy once the new one has sent a cut, so that failed attempts leave no lines.
    pub(crate) fn log_failover(&mut self, cut: Cut) {
        if let Some(left) = self.sender.replace(self.current).filter(|&left| left != self.current) {
            let (from, to) = (&self.names[left], &self.names[self.current]);
            tracing::info!(stream = ?self.publisher, from, to, %cut, why = self.why, "a reader changes copy");
        }
    }

    /// Cancels a pending failover, as the current copy is sending cuts below the floor. Any other may compact those at
    /// any moment.
    pub(crate) fn cancel_failover(&mut self) {
        self.candidate = None;
    }

    /// Whether it has left its preferred copy, and is timing that one's answer. Left unread until a standby's next batch, the
    /// answer would count as late, and the reader would stay away for good.
    pub(crate) fn is_timing_preferred(&self) -> bool {
        !self.standby && self.current != 0 && self.copies[0].probed.is_some()
    }

    /// A copy has answered a probe.
    pub(crate) fn on_extent(&mut self, now: Instant, copy: usize, extent: Option<Extent>, frontier: Frontier) {
        let probed = self.copies[copy].probed.take();
        self.copies[copy].unanswered_since = None;
        if let Survey::Waiting { answers, latest, .. } = &mut self.survey {
            *answers += 1;
            *latest = extent.map(|extent| (extent.epoch, extent.upper)).max(*latest);
            self.surveyed = self.surveyed.max(*latest);
            return;
        }
        let Some(Extent { epoch, since, upper }) = extent.filter(|_| copy != self.current) else { return };
        let is_sending = self.is_recent(self.last_frame, now);
        let may_go_on = |of: Epoch| is_sending || of == epoch && now - self.last_frame < ONLY_COPY_SILENCE;
        if frontier.is_some_and(|frontier| frontier < (epoch, since) && may_go_on(frontier.0)) {
            // That copy has compacted what comes next, which the current one keeps for as long as it is being read.
            return;
        }
        // While cuts flow, a standby's inputs are a batch behind those of the first copies.
        let expected = self.frontiers_at_probes[usize::from(self.standby && is_sending)];
        let wait = if self.standby { BATCH_WAIT } else { Duration::ZERO };
        let keeps_up = expected.is_some_and(|frontier| (epoch, upper) >= frontier);
        // An answer may lie unread until the next cut wakes the reader, so it is late only if a further one has come.
        let is_overtaken = self.frontiers_at_probes[0].map(|(epoch, cut)| (epoch, cut.next())) < frontier;
        if copy == 0 && is_overtaken && probed.is_some_and(|probed| now - probed > LATE + self.slack + wait) {
            self.penalty.impose(now);
        }
        // By the time of the probe, and not of its answer, which the reader's own pause may have delayed.
        let has_had_grace = self.failovers_at(frontier) == 0 && probed >= Some(self.unresponsive_at(now));
        if copy == 0 && keeps_up && self.mid_cut.is_none() && !self.penalty.is_in_force(now) {
            // Back to the preferred copy: the deadline is now, and no copy can reach that cut.
            self.candidate = Some(Candidate { copy, lead: (epoch, Cut(u64::MAX)), deadline: now, due: now });
        } else if Some((epoch, upper)) > frontier && (self.candidate.is_none() || has_had_grace) {
            let timeout = if self.is_mid_cut_or_silent() { self.timeout(now) } else { NORMAL_TIMEOUT };
            let grace = if self.late_rounds >= LATE_ROUNDS { timeout.grace.min(LATE) } else { timeout.grace };
            let grace = (grace + self.slack) * (1 << self.failovers_at(frontier).min(GRACE_DOUBLINGS));
            let wait = wait + self.route.delay();
            let due = now + LATE + self.slack + wait;
            let deadline = if has_had_grace { now } else { now + grace + wait };
            self.candidate = Some(Candidate { copy, lead: (epoch, upper), deadline, due });
        }
    }

    /// Whether a copy's frames are to be ignored, but for its answers to probes.
    pub(crate) fn is_unsubscribing(&self, copy: usize) -> bool {
        self.copies[copy].is_unsubscribing
    }

    /// That is over.
    pub(crate) fn on_unsubscribed(&mut self, copy: usize) {
        self.copies[copy].is_unsubscribing = false;
    }

    /// The link to a copy has closed.
    pub(crate) fn on_closed(&mut self, now: Instant, copy: usize) {
        let CopyLink { node, unanswered_since, .. } = self.copies[copy];
        self.copies[copy] = CopyLink { unanswered_since, ..CopyLink::new(node) };
        if copy == self.current {
            (self.subscribed, self.busy_until) = (false, Instant::START);
            self.route.end();
            (self.current, self.why) = ((copy + 1) % self.copies.len(), "closed");
            self.disconnects += 1;
            let rounds = self.disconnects / self.copies.len() as u32;
            let wait = if rounds == 0 { Duration::ZERO } else { FIRST_RETRY * (1 << (rounds - 1).min(8)) };
            self.retry_at = now + wait.min(LONGEST_RETRY);
        }
    }

    /// Its log has moved to these servers. It leaves the others as if their links had closed.
    pub(crate) fn relocate(&mut self, io: &mut dyn Io, Input { copies, names, .. }: &Input) {
        self.links().for_each(|link| io.close(link));
        self.on_closed(io.now(), self.current);
        self.copies = copies.iter().copied().map(CopyLink::new).collect();
        (self.names, self.gone) = (names.clone(), vec![None; copies.len()]);
        (self.current, self.sender, self.candidate, self.disconnects, self.retry_at) = (0, None, None, 0, io.now());
    }

    /// Whether it follows a source's log, which has left its servers.
    pub(crate) fn has_left(&self, layout: &Layout) -> bool {
        matches!(self.publisher, Publisher::Source(_)) && !layout.logs_at(self.copies[0].node).contains(&self.publisher)
    }

    /// A copy lacks what comes after the frontier. Returns whether it has said so before.
    pub(crate) fn note_gone(&mut self, copy: usize, frontier: Frontier) -> bool {
        std::mem::replace(&mut self.gone[copy], frontier) == frontier
    }

    /// Subscribes to the same copy again from an earlier cut, and returns true, unless it cannot or has just tried that.
    pub(crate) fn try_to_rejoin(&mut self, io: &mut dyn Io, frontier: Frontier) -> bool {
        let reaches_back = self.recent.as_ref().zip(frontier).is_some_and(|(recent, (_, last))| recent.after < last);
        if !reaches_back || self.rejoin.is_some() {
            return false;
        }
        self.to_rejoin = Some(self.current);
        self.unsubscribe(io);
        true
    }

    /// The reader has closed the link to a copy, whose snapshot it cannot use. If no copy's will do, the epoch that the survey
    /// has found may be one that a restore has undone since.
    pub(crate) fn on_refused(&mut self, now: Instant, copy: usize) {
        self.on_closed(now, copy);
        if self.surveyed.is_some() && self.disconnects >= self.copies.len() as u32 {
            self.survey = Survey::Due;
        }
    }

    /// Subscribes after `frontier` if there is no subscription, or a better one to be had. Returns whether it did.
    pub(crate) fn resubscribe(&mut self, io: &mut dyn Io, frontier: Frontier) -> bool {
        self.slack = self.least_slack + io.slack();
        self.route.slack = self.slack;
        if self.is_surveying(io) {
            return false;
        }
        let now = io.now();
        let is_excused = self.candidate.as_ref().is_some_and(|candidate| now < self.excused_until(candidate));
        let is_matched = |it: &Candidate| frontier >= Some(it.lead);
        if let Some(candidate) = self.candidate.take_if(|it| is_matched(it) || now >= it.deadline && !is_excused) {
            let still_sending = self.mid_cut.is_some_and(|last| self.is_recent(last, now) || self.has_turns(io));
            if !is_matched(&candidate) && !still_sending && candidate.copy != self.current {
                if self.current == 0 {
                    self.penalty.impose(now);
                }
                self.why = match self.copies[self.current].unanswered_since {
                    _ if candidate.lead.1 == Cut(u64::MAX) => "returns",
                    _ if now < self.busy_until => "busy",
                    Some(_) => "silent",
                    None => "behind",
                };
                self.leave(io);
                self.current = candidate.copy;
                self.failovers = self.failovers_at(frontier) + 1;
                self.frontier_at_failover = frontier;
            } else {
                self.is_late |= now > candidate.due && !still_sending && !is_excused;
            }
        }
        let standby = self.is_of_standby && self.read_since.is_none_or(|since| now - since < READ_FOR_LONG);
        if standby != self.standby
            && self.subscribed
            && frontier.is_some()
            && self.mid_cut.is_none()
            && self.rejoin.is_none()
        {
            self.leave(io);
        }
        if self.subscribed || now < self.retry_at {
            return false;
        }
        self.standby = standby;
        // Batches are made once, at the logs or at a first copy, and pass down the standby copies of programs as they are.
        let in_batches = self.standby && (self.current != 0 || !matches!(self.publisher, Publisher::Program(_)));
        let link = self.link(io, self.current);
        let selections = self.selections.clone();
        let after = self.rewind(frontier);
        let (publisher, is_standby, marks, wanted) = (self.publisher, self.standby, self.marks_at(after), self.wanted);
        let in_short_turns = self.in_short_turns;
        io.send(
            link,
            &Request::Subscribe { publisher, selections, after, wanted, marks, in_batches, is_standby, in_short_turns },
        );
        self.subscribed = true;
        (self.is_late, self.late_rounds) = (false, 0);
        self.used_credit = 0;
        self.last_frame = now;
        self.mid_cut = None;
        true
    }

    /// Forgets what has come beyond the frontier, and returns the cut after which to subscribe.
    fn rewind(&mut self, frontier: Frontier) -> Frontier {
        self.gaps.set(frontier.map_or(Cut(0), |(_, cut)| cut.next()), &self.marks_at(frontier));
        let rejoins = self.to_rejoin.take() == Some(self.current);
        self.rejoin = None;
        let Some((recent, (epoch, last))) = self.recent.as_mut().zip(frontier) else { return frontier };
        recent.rewind(last);
        self.rejoin = rejoins.then(|| Box::new(Rejoin::new(recent, &self.gaps, last)));
        Some((epoch, self.rejoin.as_ref().map_or(last, |rejoin| rejoin.from)))
    }

    fn marks_at(&self, frontier: Frontier) -> Marks {
        frontier.map(|(_, cut)| self.gaps.at(cut)).unwrap_or_default()
    }

    /// Returns credit if more is `wanted`, probes the other copies if that is due, and says when to be polled again.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, frontier: Frontier, wanted: bool) -> Instant {
        let now = io.now();
        if let Survey::Waiting { until, .. } = self.survey {
            return until;
        }
        if !self.subscribed {
            return self.retry_at;
        }
        if !wanted {
            // Silence says nothing about a copy while the reader itself applies backpressure.
            self.last_frame = now;
            self.candidate = None;
            return Instant::NEVER;
        }
        if self.used_credit >= CREDIT_BYTES / 2 {
            let link = self.link(io, self.current);
            io.send(link, &Request::Credit(std::mem::take(&mut self.used_credit)));
        }
        if now >= self.end_of_silence() {
            self.route.set_muted(io, false);
        }
        let is_quiet = frontier < self.frontiers_at_probes[0].map(|(epoch, cut)| (epoch, Cut(cut.0 + QUIET_CUTS)));
        let interval = match self.current {
            0 if !self.is_late && is_quiet => QUIET_PROBE_INTERVAL,
            0 if !self.is_late => PROBE_INTERVAL,
            _ => SHORT_PROBE_INTERVAL,
        };
        let is_unprobed = self.copies[self.current].probed.is_none();
        let is_expected = now < self.response_expected_until.max(self.busy_until) && is_unprobed;
        if now >= self.end_of_silence() && is_expected {
            self.probe(io, self.current);
        }
        if now >= self.next_probe(now).min(self.probed + interval) {
            self.probe_other_copies(io, frontier);
            self.wake_standbys(io);
        }
        // Only silence needs a timer. The periodic probes can wait until a frame wakes the reader.
        let deadline = |candidate: &Candidate| candidate.deadline.max(self.excused_until(candidate));
        let held_up = Some(self.last_cut + SHORT_TIMEOUT.grace).filter(|&at| now < at && at < self.busy_until);
        self.candidate.iter().map(deadline).chain(held_up).fold(self.next_probe(now), Instant::min)
    }

    fn failovers_at(&self, frontier: Frontier) -> u32 {
        if self.frontier_at_failover == frontier { self.failovers } else { 0 }
    }

    /// Ends the subscription. The next one starts after whatever frontier the reader then has.
    pub(crate) fn unsubscribe(&mut self, io: &mut dyn Io) {
        let copy = &mut self.copies[self.current];
        if let Some(link) = copy.link.take() {
            io.close(link);
        }
        *copy = CopyLink::new(copy.node);
        self.on_ended();
    }

    /// The same, but keeps the link, unless that may have a large cut under way or has yet to confirm the end of the subscription before.
    fn leave(&mut self, io: &mut dyn Io) {
        let is_kept = self.mid_cut.is_none() && !self.has_turns(io) && !self.is_unsubscribing(self.current);
        let Some(link) = self.subscription().filter(|_| is_kept) else { return self.unsubscribe(io) };
        io.send(link, &Request::Unsubscribe);
        self.copies[self.current].is_unsubscribing = true;
        self.on_ended();
    }

    fn on_ended(&mut self) {
        (self.subscribed, self.busy_until) = (false, Instant::START);
        self.route.end();
        self.retry_at = Instant::START;
    }

    /// Whether another follows the same stream, or the same partition of one.
    pub(crate) fn has_stream_of(&self, other: &Follower) -> bool {
        self.publisher == other.publisher && self.copies[0].node == other.copies[0].node
    }

    fn link(&mut self, io: &mut dyn Io, copy: usize) -> Link {
        let CopyLink { node, link, .. } = &mut self.copies[copy];
        self.has_dialed |= link.is_none();
        *link.get_or_insert_with(|| io.connect(*node, Service::Stream))
    }
}

#[cfg(test)]
mod stories;

#[cfg(test)]
pub(crate) mod tests;
