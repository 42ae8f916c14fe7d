//! How many cuts are on their way through the network, judged by how far the query evaluators are behind.
//!
//! Cuts queue for more than CPU: for packets, for a disk, or for one busy thread. Whatever the cause, each further cut makes that
//! queue longer, and reaches nobody sooner.
//!
//! An evaluator that stands still shows no queue. It is paused, or waits for a program that is, and fewer cuts would help neither. Nor
//! does a long wait for a program, which is then overloaded. A long lag of its own is a queue, which fewer cuts shorten.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    Cut,
    report::{Progress, Report},
};
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Layout, NodeKind, Shard};

use crate::contention::FRESH;

/// The last report of each first copy of the tenants' evaluators.
#[derive(Default)]
pub(super) struct Transit(BTreeMap<NodeId, Option<Sample>>);

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    progress: Progress,
    lag: Duration,
    is_waiting: bool,
}

impl Transit {
    pub(super) fn reconfigure(&mut self, layout: &Layout) {
        let counts = |kind: &NodeKind| matches!(kind, NodeKind::Query { shard, copy: 0 } if *shard != Shard::Operator);
        let nodes = layout.iter().filter(|(_, node)| counts(&node.kind));
        self.0 = nodes.map(|(id, _)| (id, self.0.get(&id).copied().flatten())).collect();
    }

    /// `lag` says how much older than the latest cut the first is that a node has yet to reach. Here the last that it has reached counts.
    pub(super) fn on_report(
        &mut self,
        now: Instant,
        node: NodeId,
        report: &Report,
        lag: impl FnOnce(Progress) -> Duration,
    ) {
        let Some(last) = self.0.get_mut(&node) else { return };
        *last = report.progress.map(|progress| {
            let has_advanced = last.is_some_and(|last| last.progress.cut < progress.cut);
            let before = Progress { cut: Cut(progress.cut.0.saturating_sub(1)), ..progress };
            let lag = if has_advanced { lag(before) } else { Duration::ZERO };
            Sample { at: now, progress, lag, is_waiting: report.waiting_for.is_some() }
        });
    }

    /// The lag that over half of them have. A silent one has none, so one slow shard alone slows no other's cuts.
    pub(super) fn lag(&self, now: Instant, longest_wait: Duration) -> Duration {
        let counts = |it: &Sample| now - it.at < FRESH && !(it.is_waiting && it.lag > longest_wait);
        let lag = |sample: &Option<Sample>| sample.filter(counts).map_or(Duration::ZERO, |it| it.lag);
        let mut lags = Vec::from_iter(self.0.values().map(lag));
        lags.sort_unstable();
        lags.get(lags.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Epoch, report::INTERVAL};
    use cutwater_topology::{ProgramId, Publisher};

    use super::*;

    /// The lag in milliseconds, some seconds after each evaluator has advanced by so many cuts, and is so many milliseconds behind.
    fn after(seconds: u32, evaluators: &[(u64, u64)]) -> u128 {
        after_waiting(None, seconds, evaluators)
    }

    fn after_waiting(waiting_for: Option<Publisher>, seconds: u32, evaluators: &[(u64, u64)]) -> u128 {
        let mut transit = Transit((0..evaluators.len()).map(|node| (NodeId(node), None)).collect());
        for (node, &(advance, lag)) in evaluators.iter().enumerate() {
            for cut in [Cut(7), Cut(7 + advance)] {
                let progress = Progress { epoch: Epoch { began: 1, nonce: 1 }, cut, needs: cut };
                let report = Report { progress: Some(progress), waiting_for, ..Report::default() };
                transit.on_report(Instant::START, NodeId(node), &report, |_| Duration::from_millis(lag));
            }
        }
        transit.lag(Instant::START + INTERVAL * seconds, Duration::from_millis(600)).as_millis()
    }

    #[test]
    fn only_a_lag_that_most_evaluators_share_counts() {
        assert_eq!(after(0, &[(9, 200), (9, 30), (9, 900)]), 200);
        assert_eq!(after(0, &[(9, 0), (9, 900)]), 0);
    }

    #[test]
    fn a_long_lag_is_a_queue_only_if_it_is_the_evaluators_own() {
        let program = Some(Publisher::Program(ProgramId(0)));
        assert_eq!([500, 1000].map(|lag| after_waiting(program, 0, &[(9, lag)])), [500, 0]);
        assert_eq!(after(0, &[(9, 1000)]), 1000);
    }

    #[test]
    fn evaluators_that_stand_still_or_are_silent_show_no_queue() {
        assert_eq!([after(0, &[(0, 900)]), after(9, &[(9, 900)]), after(0, &[])], [0; 3]);
    }
}
