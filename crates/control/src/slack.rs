//! Finds that the cluster is *crowded*, so that all nodes are to have [slack](cutwater_runtime::slack).
//!
//! It is if the nodes of several hosts queue for cores, or if packets queue on the way of most gateways. One host or gateway alone
//! is no crowd, unless it is the only one: it is slow, and its peers must not put up with that.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::report::{INTERVAL, Report};
use cutwater_runtime::{Instant, NodeId, slack::LASTS};
use cutwater_topology::{Layout, SLACK_ROUND_TRIPS};

/// A host is crowded if its nodes together wait for a core for this share of the time.
const WAITING: f64 = 0.5;
/// The timeouts allow for a round trip that is this much longer than the layout says.
const ALLOWED: Duration = Duration::from_millis(20);
/// A report counts for this long.
const FRESH: Duration = Duration::from_secs(3);
/// A node's slack is renewed once less than this is left of it.
const RENEWAL: Duration = LASTS.saturating_sub(Duration::from_secs(5));

#[derive(Default)]
pub(crate) struct Crowding {
    samples: BTreeMap<NodeId, Sample>,
    /// When that was last judged, and the verdict.
    reviewed: Option<(Instant, bool)>,
}

struct Sample {
    at: Instant,
    /// For how long the node has waited for a core in all, and the share of the time since its report before.
    waited: Duration,
    waiting: f64,
    round_trip: Option<Duration>,
}

impl Crowding {
    /// Takes a report, and returns whether its node's slack is to be renewed.
    pub(crate) fn on_report(&mut self, now: Instant, layout: &Layout, node: NodeId, report: &Report) -> bool {
        let waited = report.cpu_wait.time;
        let share = |last: &Sample| waited.saturating_sub(last.waited).div_duration_f64((now - last.at).max(INTERVAL));
        let waiting = self.samples.get(&node).map_or(0.0, share);
        self.samples.insert(node, Sample { at: now, waited, waiting, round_trip: report.round_trip });
        if self.reviewed.is_none_or(|(reviewed, _)| now - reviewed >= INTERVAL / 4) {
            self.samples.retain(|node, sample| now - sample.at < FRESH && layout.nodes.contains_key(node));
            self.reviewed = Some((now, self.lacks_cores(layout) || self.is_congested(layout)));
        }
        report.slack_lasts < RENEWAL && self.reviewed.is_some_and(|(_, is_crowded)| is_crowded)
    }

    fn lacks_cores(&self, layout: &Layout) -> bool {
        let mut hosts = BTreeMap::<&str, f64>::new();
        for (id, node) in layout.iter() {
            *hosts.entry(&node.host).or_default() += self.samples.get(&id).map_or(0.0, |sample| sample.waiting);
        }
        hosts.values().filter(|&&waiting| waiting >= WAITING).count() >= hosts.len().min(2)
    }

    fn is_congested(&self, layout: &Layout) -> bool {
        let limit = Some(ALLOWED + layout.slack / SLACK_ROUND_TRIPS);
        let witnesses = self.samples.values().filter(|sample| sample.round_trip > limit).count();
        2 * witnesses > layout.gateways().len()
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::CpuWait;
    use cutwater_topology::{Host, Network, Placement};

    use super::*;

    /// Whether a cluster with a gateway on each host is found crowded. Each has a round trip, and a wait for a core in each second.
    /// All are in milliseconds.
    fn is_crowded(round_trip: u64, gateways: &[(u64, u64)]) -> bool {
        let ms = Duration::from_millis;
        let hosts = (0..gateways.len()).map(|index| format!("h{index}").parse::<Host>().unwrap()).collect();
        let placement =
            Placement { hosts, gateways: Some(gateways.len()), round_trip: ms(round_trip), ..Placement::default() };
        let layout = Layout::plan(&Network::default(), &placement).unwrap();
        let (mut crowding, mut renews) = (Crowding::default(), false);
        for second in 0..3 {
            for (gateway, &(round_trip, waited)) in layout.gateways().into_iter().zip(gateways) {
                let cpu_wait = CpuWait { time: ms(9000 + waited * second), count: 1 };
                let report = Report { cpu_wait, round_trip: Some(ms(round_trip)), ..Report::default() };
                let now = Instant::START + INTERVAL * second as u32;
                renews = crowding.on_report(now, &layout, gateway, &report);
                assert!(!crowding.on_report(
                    now,
                    &layout,
                    NodeId(0),
                    &Report { slack_lasts: LASTS, ..Report::default() }
                ));
            }
        }
        // A gateway that has no more queues ends it, once the others' reports are old.
        let (first, waited) = (layout.gateways()[0], gateways[0].1);
        let calm = Report { cpu_wait: CpuWait { time: ms(9000 + waited * 2), count: 1 }, ..Report::default() };
        assert!(!crowding.on_report(Instant::START + INTERVAL * 2 + FRESH, &layout, first, &calm));
        renews
    }

    #[test]
    fn queues_for_cores_on_two_hosts_or_on_the_only_one_are_a_crowd() {
        assert!(is_crowded(0, &[(2, 0), (2, 0), (2, 0), (2, 600), (2, 600)]));
        assert!(is_crowded(0, &[(2, 600)]));
        assert!(!is_crowded(0, &[(2, 100), (2, 100), (2, 1000)]));
    }

    #[test]
    fn long_round_trips_of_most_gateways_are_one_too_unless_the_distance_is_known() {
        assert!(is_crowded(0, &[(2, 0), (35, 0), (40, 0)]));
        assert!(!is_crowded(0, &[(900, 0), (2, 0), (2, 0)]));
        assert!(!is_crowded(80, &[(85, 0); 3]));
    }
}
