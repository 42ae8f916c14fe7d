//! Load shedding: a gateway that is slow sends its clients to the others.
//!
//! Clients are divided into a few groups, and one more group goes at each tick at which the gateway is still slow. So one
//! that merely had too many keeps the rest, and the others are not hit by all at once. None goes unless most of the
//! other gateways have been prompt for seconds: when all are busy, moving clients about only adds to the work.
//!
//! When a gateway dies, its readers come to the others in a *rush*, which makes each of them slow for a while, though it has
//! long been prompt. To send more readers after them would only prolong that. So no shedding begins until a rush has had time to settle.
//!
//! A gateway whose host is about to stop sends all its clients away at once.
//!
//! Nobody is turned away for good. A stream is ended only if it began before the shedding did, and a connection is
//! redirected once; so a client that knows no other gateway is still served.

use std::time::Duration;

use cutwater_log_client::Pinger;
use cutwater_protocol::ping::Pong;
use cutwater_runtime::{Instant, Io, NodeId, slowness::Penalty};
use cutwater_topology::Layout;

/// Into how many groups the clients are divided.
const GROUPS: u64 = 4;
/// For how long a gateway counts as unhealthy after it was slow, the first time.
const FIRST_PENALTY: Duration = Duration::from_secs(1);
/// A rush is this many new streams within about a second, beyond `RUSH_FACTOR` times as many as usual.
const RUSH_STREAMS: f64 = 32.0;
const RUSH_FACTOR: f64 = 4.0;
/// What is usual is judged over about this long.
const USUAL_SECONDS: f64 = 20.0;
/// For how long after a rush no shedding begins. By then the gateways that it has made slow no longer count as prompt.
const SETTLING_TIME: Duration = Duration::from_secs(5);

/// Where a gateway's clients could go, and which of them should.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RedirectPolicy {
    /// The other gateways that are healthy.
    pub healthy: Vec<NodeId>,
    groups_shed: u64,
}

impl RedirectPolicy {
    /// Whether a client should go, given any number that it keeps for life.
    pub fn sheds(&self, client: u64) -> bool {
        client % GROUPS < self.groups_shed
    }
}

/// Detects a rush, by two exponentially weighted averages of the new streams in a second.
#[derive(Default)]
pub(super) struct RushDetector {
    /// The new streams since the last tick.
    pub(super) arrivals: u32,
    recent: f64,
    usual: f64,
    last_tick: Option<Instant>,
    last_rush: Option<Instant>,
}

impl RushDetector {
    /// Returns whether the last rush has had time to settle.
    fn tick(&mut self, now: Instant) -> bool {
        let seconds = (now - self.last_tick.replace(now).unwrap_or(now)).as_secs_f64();
        self.recent = self.recent / (1.0 + seconds) + f64::from(std::mem::take(&mut self.arrivals));
        let limit = RUSH_STREAMS + RUSH_FACTOR * self.usual;
        if self.recent > limit {
            self.last_rush = Some(now);
        }
        // One rush must not make the next seem usual.
        self.usual += (self.recent.min(limit) - self.usual) * seconds / (USUAL_SECONDS + seconds);
        self.last_rush.is_none_or(|rush| now - rush >= SETTLING_TIME)
    }
}

pub(super) struct LoadShedder {
    pub(super) rush: RushDetector,
    pub(super) pinger: Pinger,
    pub(super) policy: RedirectPolicy,
    pub(super) me: NodeId,
    other_gateways: usize,
    penalty: Penalty,
    /// When it began to shed, if it does.
    pub(super) since: Option<Instant>,
    /// When it was told that its host is about to stop.
    pub(super) stopping_since: Option<Instant>,
}

impl LoadShedder {
    pub(super) fn new(layout: &Layout, me: NodeId) -> Self {
        LoadShedder {
            rush: RushDetector::default(),
            pinger: Pinger::new(layout),
            policy: RedirectPolicy::default(),
            me,
            other_gateways: layout.gateways().len() - 1,
            penalty: Penalty::new(FIRST_PENALTY),
            since: None,
            stopping_since: None,
        }
    }

    pub(super) fn reconfigure(&mut self, layout: &Layout) {
        self.other_gateways = layout.gateways().len() - 1;
    }

    /// Pings and brings the policy up to date, if that is due. Returns whether the streams that it names are to end now.
    pub(super) fn poll(&mut self, io: &mut dyn Io, is_ready: bool) -> bool {
        let now = io.now();
        if now < self.pinger.due() {
            return false;
        }
        self.pinger.tick(io, is_ready && self.stopping_since.is_none() && !self.penalty.is_in_force(now));
        let is_slow = self.pinger.is_slow();
        if is_slow {
            self.penalty.impose(now);
        }
        let Pong { well: mut healthy, calm, .. } = self.pinger.latest(now);
        // The pong may still count this gateway, by an earlier ping.
        let calm = calm.saturating_sub(healthy.extract_if(.., |gateway| *gateway == self.me).count());
        if self.stopping_since.is_some() && !healthy.is_empty() {
            (self.policy, self.since) = (RedirectPolicy { healthy, groups_shed: GROUPS }, self.stopping_since);
            return true;
        }
        // Those who come back after they were sent away are no reason to stop.
        let has_settled = self.rush.tick(now) || self.since.is_some();
        let may_shed = has_settled && self.penalty.is_in_force(now) && 2 * calm > self.other_gateways;
        let groups_shed = if may_shed { GROUPS.min(self.policy.groups_shed + u64::from(is_slow)) } else { 0 };
        self.policy = RedirectPolicy { healthy, groups_shed };
        if groups_shed == 0 {
            self.since = None;
        } else if self.since.is_none() {
            tracing::warn!("slower than the other gateways; sending clients to them");
            self.since = Some(now);
        }
        may_shed && is_slow
    }
}
