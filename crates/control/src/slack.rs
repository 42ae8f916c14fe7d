//! Slack: how much longer every node waits for a peer while the whole cluster is slow.
//!
//! The timeouts of readers suit a calm network. On a congested one they all expire, and each probe, change of copy and return
//! from a relay adds packets to the congestion. So the timeouts follow the round trips, as TCP's does (RFC 6298).
//!
//! One slow node must not raise the slack, or its readers would put up with it. So only what most gateways see counts, each
//! of most of the cut log's replicas, and for two reviews in a row.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::report::INTERVAL;
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Layout, SLACK_ROUND_TRIPS};

/// The timeouts allow for a round trip that is this much longer than the layout says.
const ALLOWED: Duration = Duration::from_millis(10);
/// A cut is as late as about so many of the longest round trips together: it waits for the slowest host at each of its steps.
const ROUND_TRIPS: u32 = 6;
/// The slack changes in steps of this, since each change is a message to each node.
const STEP: Duration = Duration::from_millis(20);
/// It adds up to twice this to a failover.
const MOST: Duration = Duration::from_millis(300);
/// A gateway's report counts for this long.
const FRESH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Slack {
    round_trips: BTreeMap<NodeId, (Instant, Duration)>,
    /// What the last two reviews have found.
    wanted: [Duration; 2],
    reviewed: Option<Instant>,
}

impl Slack {
    /// A gateway has reported its longest round trip.
    pub(crate) fn on_round_trip(&mut self, now: Instant, layout: &Layout, gateway: NodeId, round_trip: Duration) {
        self.round_trips.insert(gateway, (now, round_trip));
        if self.reviewed.is_some_and(|reviewed| now - reviewed < INTERVAL) {
            return;
        }
        self.round_trips.retain(|_, &mut (reported, _)| now - reported < FRESH);
        let mut times = Vec::from_iter(self.round_trips.values().map(|&(_, time)| time));
        // A gateway that says nothing is no witness of a slow cluster.
        times.resize(times.len().max(layout.gateways().len()), Duration::ZERO);
        times.sort();
        let excess = times[(times.len() - 1) / 2].saturating_sub(ALLOWED + layout.slack / SLACK_ROUND_TRIPS);
        let steps = excess.saturating_mul(ROUND_TRIPS).min(MOST).div_duration_f32(STEP) as u32;
        (self.wanted, self.reviewed) = ([STEP * steps, self.wanted[0]], Some(now));
    }

    /// What the nodes are to add to the layout's slack.
    pub(crate) fn get(&self, now: Instant) -> Duration {
        let is_fresh = self.reviewed.is_some_and(|reviewed| now - reviewed < FRESH);
        if is_fresh { self.wanted[0].min(self.wanted[1]) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use cutwater_topology::{Network, Placement};

    use super::*;

    /// The slack after each second, given each of three gateways' round trips in it. All are in milliseconds.
    fn slacks<const N: usize>(round_trip: u64, seconds: [[u64; 3]; N]) -> [u128; N] {
        let (ms, mut slack, mut now) = (Duration::from_millis, Slack::default(), Instant::START);
        let placement = Placement { gateways: Some(3), round_trip: ms(round_trip), ..Placement::default() };
        let layout = Layout::plan(&Network::default(), &placement).unwrap();
        seconds.map(|times| {
            now = now + INTERVAL;
            for (gateway, time) in layout.gateways().into_iter().zip(times) {
                slack.on_round_trip(now, &layout, gateway, ms(time));
            }
            slack.get(now).as_millis()
        })
    }

    #[test]
    fn it_follows_what_most_gateways_go_on_seeing_up_to_a_limit() {
        let (slow, worst, calm) = ([2, 35, 40], [9000; 3], [2; 3]);
        let seconds = [slow, slow, slow, worst, worst, worst, calm, calm];
        assert_eq!(slacks(0, seconds), [0, 0, 140, 140, 180, 300, 300, 0]);
    }

    #[test]
    fn one_slow_gateway_a_slow_second_or_a_known_distance_is_no_reason() {
        assert_eq!(slacks(0, [[900, 2, 2]; 4]), [0; 4]);
        assert_eq!(slacks(0, [[2; 3], [900; 3], [2; 3], [2; 3]]), [0; 4]);
        assert_eq!(slacks(80, [[85; 3]; 4]), [0; 4]);
    }
}
