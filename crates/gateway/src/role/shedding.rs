//! Load shedding: a gateway that is slow sends its clients to the others.
//!
//! Clients are divided into a few groups, and one more group goes at each tick at which the gateway is still slow. So one
//! that merely had too many keeps the rest, and the others are not hit by all at once. None goes unless most of the
//! other gateways have been prompt for seconds: when all are busy, moving clients about only adds to the work.
//!
//! Nobody is turned away for good. A stream is ended only if it began before the shedding did, and a connection is
//! redirected once; so a client that knows no other gateway is still served.

use std::time::Duration;

use cutwater_log_client::Pinger;
use cutwater_protocol::ping::Pong;
use cutwater_runtime::{Instant, Io, NodeId, slowness::Penalty};
use cutwater_topology::{Layout, NodeKind};

/// Into how many groups the clients are divided.
const GROUPS: u64 = 4;
/// For how long a gateway counts as unhealthy after it was slow, the first time.
const FIRST_PENALTY: Duration = Duration::from_secs(1);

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

pub(super) struct LoadShedder {
    pub(super) pinger: Pinger,
    pub(super) policy: RedirectPolicy,
    me: NodeId,
    other_gateways: usize,
    penalty: Penalty,
    /// When it began to shed, if it does.
    pub(super) since: Option<Instant>,
}

impl LoadShedder {
    pub(super) fn new(layout: &Layout, me: NodeId) -> Self {
        LoadShedder {
            pinger: Pinger::new(layout),
            policy: RedirectPolicy::default(),
            me,
            other_gateways: layout.nodes.values().filter(|node| node.kind == NodeKind::Gateway).count() - 1,
            penalty: Penalty::new(FIRST_PENALTY),
            since: None,
        }
    }

    /// Pings and brings the policy up to date, if that is due. Returns whether the streams that it names are to end now.
    pub(super) fn poll(&mut self, io: &mut dyn Io, is_ready: bool) -> bool {
        let now = io.now();
        if now < self.pinger.due() {
            return false;
        }
        self.pinger.tick(io, is_ready && !self.penalty.is_in_force(now));
        let is_slow = self.pinger.is_slow();
        if is_slow {
            self.penalty.impose(now);
        }
        let Pong { well: mut healthy, calm } = self.pinger.latest(now);
        // The pong may still count this gateway, by an earlier ping.
        let calm = calm.saturating_sub(healthy.extract_if(.., |gateway| *gateway == self.me).count());
        let may_shed = self.penalty.is_in_force(now) && 2 * calm > self.other_gateways;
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
