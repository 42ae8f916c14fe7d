//! How the [throttles](Throttles) get from the cut log's leader to the sources' replicas.
//!
//! They are not stored. The leader repeats them while there are any, and they lapse if it does not.

use std::time::Duration;

use cutwater_protocol::log::Throttles;
use cutwater_runtime::Instant;
use cutwater_topology::Publisher;

use super::LogServer;
use crate::consensus::Envelope;

/// They outlast an election.
const LAPSE: Duration = Duration::from_secs(4);
const REPEAT: Duration = Duration::from_millis(300);

/// The last that a server has heard or sent, and when.
pub(super) struct LatestThrottles(Throttles, Instant);

impl Default for LatestThrottles {
    fn default() -> Self {
        LatestThrottles(Throttles::new(), Instant::START)
    }
}

impl LogServer {
    /// Call it at each tick.
    pub(super) fn review_throttles(&mut self, now: Instant) {
        let LatestThrottles(latest, since) = &self.throttles;
        match self.cutter.as_ref().filter(|_| self.replicas[0].serving_term().is_some()) {
            Some(cutter) if now - *since >= REPEAT => {
                let throttles = cutter.controller.throttles(now);
                if !(throttles.is_empty() && latest.is_empty()) {
                    self.peers.broadcast(&Envelope::Throttles(throttles.clone()), true);
                }
                self.set_throttles(now, throttles);
            }
            None if now - *since >= LAPSE => self.set_throttles(now, Throttles::new()),
            _ => {}
        }
    }

    pub(super) fn set_throttles(&mut self, now: Instant, throttles: Throttles) {
        self.cutter.iter_mut().for_each(|cutter| cutter.controller.on_throttles(now, &throttles));
        let LatestThrottles(before, _) = std::mem::replace(&mut self.throttles, LatestThrottles(throttles, now));
        for source in before.keys().chain(self.throttles.0.keys()) {
            if let Some(at) = self.find(Publisher::Source(*source)) {
                self.replicas[at].throttle(now, self.throttles.0.get(source).copied());
            }
        }
    }
}
