//! What follows from the nodes' reports: how far the floor may rise, and which copy of each unit is furthest.
//!
//! A *unit* is a program, one worker's partition of it, or a shard of tenants, with all its copies. It has come as far as its best copy.
//!
//! A program that is staged or has been replaced is no unit: it has no source throttled, and holds the floor only while it lives.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{Cut, Epoch, log::NodeStatus, report::Report};
use cutwater_runtime::{Incarnation, Instant, NodeId};
use cutwater_topology::{Layout, NodeKind, ProgramId};

/// A node is silent once its last report is this old.
pub(super) const FRESH: Duration = Duration::from_secs(4);
/// For so long a node's report shows that it has moved, though the catalog here does not say so. A move may also have been undone.
const MOVE_BELIEVED: Duration = Duration::from_secs(60);

pub(super) struct Health {
    units: Vec<Vec<NodeId>>,
    /// The copies of the programs of other revisions than the present one, and the evaluators that are not in use.
    others: Vec<NodeId>,
    nodes: BTreeMap<NodeId, Option<LastReport>>,
}

pub(super) struct LastReport {
    pub(super) report: Report,
    pub(super) at: Instant,
    pub(super) lag: Duration,
    /// The latest incarnation that has reported, and when it last did.
    latest: (Incarnation, Instant),
}

impl Health {
    pub(super) fn new(layout: &Layout) -> Self {
        let (units, others, nodes) = Default::default();
        let mut health = Health { units, others, nodes };
        health.reconfigure(layout, |_| false);
        health
    }

    /// Takes a later layout, and keeps the reports of the nodes that stay.
    pub(super) fn reconfigure(&mut self, layout: &Layout, is_of_another_revision: impl Fn(ProgramId) -> bool) {
        self.others.clear();
        let mut programs = BTreeMap::<_, Vec<_>>::new();
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for (id, node) in layout.iter() {
            match node.kind {
                NodeKind::Program { program, .. } if is_of_another_revision(program) => self.others.push(id),
                NodeKind::Program { program, partition, .. } => {
                    programs.entry((program, partition)).or_default().push(id)
                }
                NodeKind::Query { .. } if node.kind.shards().is_some_and(|of| of != layout.shards) => {
                    self.others.push(id)
                }
                NodeKind::Query { shard, .. } => shards.entry(shard).or_default().push(id),
                NodeKind::Log { .. } | NodeKind::Gateway | NodeKind::Examiner | NodeKind::Relay { .. } => {}
            }
        }
        self.units = programs.into_values().chain(shards.into_values()).collect();
        let mut kept =
            |id, incarnation| self.nodes.remove(&id).flatten().filter(|last| last.report.incarnation >= incarnation);
        self.nodes = layout.iter().map(|(id, node)| (id, kept(id, node.incarnation))).collect();
    }

    pub(super) fn forget_progress(&mut self, node: NodeId) {
        if let Some(Some(last)) = self.nodes.get_mut(&node) {
            last.report.progress = None;
        }
    }

    /// Takes a report from a node that lags by so much.
    pub(super) fn on_report(&mut self, now: Instant, node: NodeId, report: Report, lag: Duration) {
        let Some(last) = self.nodes.get_mut(&node) else { return };
        let later = last.as_ref().map(|last| last.latest);
        let later = later.filter(|&(incarnation, at)| incarnation > report.incarnation && now - at < MOVE_BELIEVED);
        // Its successor may be serving the cut at which it has failed.
        if later.is_some() && report.failure.is_some() {
            return;
        }
        let latest = later.unwrap_or((report.incarnation, now));
        *last = Some(LastReport { report, at: now, lag, latest });
    }

    /// The last cut that every unit has reached, but not above `latest`. `None` if a unit has no fresh report of any.
    pub(super) fn reached(&self, now: Instant, epoch: Epoch, latest: Cut) -> Option<Cut> {
        let best = |unit: &Vec<NodeId>| self.live(now, unit).filter_map(|last| last.needs(epoch)).max();
        self.units.iter().map(best).fold(Some(latest), Option::min)
    }

    /// The cut below which every unit has its pins archived, by any of its copies. A program has none.
    pub(super) fn upper(&self, now: Instant, epoch: Epoch) -> Option<Cut> {
        let upper = |last: &LastReport| last.needs(epoch).and(last.report.upper.or(Some(Cut(u64::MAX))));
        let best = |unit: &Vec<NodeId>| self.live(now, unit).filter_map(upper).max();
        self.units.iter().map(best).fold(Some(Cut(u64::MAX)), Option::min)
    }

    /// Whether the floor may rise to a cut now.
    pub(super) fn allows(&self, now: Instant, epoch: Epoch, floor: Cut) -> bool {
        self.allowed(now, epoch, floor) == Some(floor)
    }

    /// How far towards a cut the floor may rise now: to the least that a live copy needs. Not at all if a unit has none.
    /// A copy that has failed needs nothing: it starts again from the floor, if the others go on without it.
    pub(super) fn allowed(&self, now: Instant, epoch: Epoch, floor: Cut) -> Option<Cut> {
        let working = |last: &&LastReport| last.report.failure.is_none();
        let least =
            |unit: &Vec<NodeId>| self.live(now, unit).filter(working).map(|last| last.needs(epoch)).min().flatten();
        let others = self.live(now, &self.others).filter(working).map(|last| last.needs(epoch));
        self.units.iter().map(least).chain(others).fold(Some(floor), Option::min)
    }

    /// The copies that the floor has to wait for, given the cut that it is `due` at and the `lag` of a node at any cut.
    ///
    /// Those are all copies of a silent unit, a copy that is loading, the copies of a unit that has only late ones, and
    /// a late copy that is short of even the cut that is due. The last goes for a copy that is of no unit too.
    pub(super) fn holders(&self, now: Instant, epoch: Epoch, due: Cut, lag: impl Fn(Cut) -> Duration) -> Vec<NodeId> {
        let is_late = |last: &LastReport| last.needs(epoch).is_none_or(|needs| lag(needs) >= FRESH);
        let is_short =
            |last: &LastReport| is_late(last) && last.needs(epoch) < Some(due) && last.report.failure.is_none();
        let mut holders = Vec::new();
        for unit in &self.units {
            let (is_silent, are_all_late) = (self.live(now, unit).count() == 0, self.live(now, unit).all(is_late));
            let holds = |last: &LastReport| are_all_late || is_short(last);
            holders.extend(unit.iter().filter(|&&node| self.fresh(now, node).map_or(is_silent, holds)));
        }
        holders.extend(self.others.iter().filter(|&&node| self.fresh(now, node).is_some_and(is_short)));
        holders
    }

    /// The live copy of each unit that has come furthest.
    pub(super) fn best_copies(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let cut =
            move |node: &NodeId| Some((self.fresh(now, *node)?.report.progress.map(|progress| progress.cut), *node));
        self.units.iter().filter_map(move |unit| Some(unit.iter().filter_map(cut).max()?.1))
    }

    /// A node's last report, and whether it is fresh.
    pub(super) fn last_report(&self, now: Instant, node: NodeId) -> Option<(&Report, bool)> {
        let last = self.nodes.get(&node)?.as_ref()?;
        Some((&last.report, now - last.at < FRESH))
    }

    pub(super) fn statuses(&self, now: Instant, cost: impl Fn(NodeId) -> u64) -> BTreeMap<NodeId, Option<NodeStatus>> {
        let status = |node, last: &LastReport| NodeStatus {
            report: last.report.clone(),
            age: now - last.at,
            lag: last.lag,
            cost: cost(node),
        };
        self.nodes.iter().map(|(&node, last)| (node, last.as_ref().map(|last| status(node, last)))).collect()
    }

    fn live<'a>(&'a self, now: Instant, unit: &'a [NodeId]) -> impl Iterator<Item = &'a LastReport> {
        unit.iter().filter_map(move |&node| self.fresh(now, node))
    }

    /// A node's last report, unless it is silent.
    pub(super) fn fresh(&self, now: Instant, node: NodeId) -> Option<&LastReport> {
        self.nodes[&node].as_ref().filter(|last| now - last.at < FRESH)
    }
}

impl LastReport {
    fn needs(&self, epoch: Epoch) -> Option<Cut> {
        self.report.progress.filter(|progress| progress.epoch == epoch).map(|progress| progress.needs)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::report::Progress;
    use cutwater_rows::Partition;
    use cutwater_topology::Node;

    use super::*;
    use crate::floor::Floor;

    const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };

    fn two_copies() -> Health {
        copies_with(1)
    }

    fn copies_with(workers: u32) -> Health {
        Health::new(&layout_with(workers))
    }

    fn layout_with(workers: u32) -> Layout {
        let kinds = [0, 1].into_iter().flat_map(|copy| {
            Partition::all(workers).map(move |partition| NodeKind::Program { program: ProgramId(0), copy, partition })
        });
        let node = |kind| Node {
            name: String::new(),
            host: String::new(),
            zone: None,
            port: 0,
            incarnation: Default::default(),
            kind,
        };
        Layout { nodes: Layout::number(kinds.map(node)), ..Layout::default() }
    }

    fn at(cut: u64) -> Report {
        Report { progress: Some(Progress { epoch: EPOCH, cut: Cut(cut), needs: Cut(cut) }), ..Report::default() }
    }

    #[test]
    fn a_copy_that_is_rebuilding_holds_the_floor_for_as_long_as_it_lives() {
        let (mut health, now) = (two_copies(), Instant::START);
        health.on_report(now, NodeId(0), at(100), Duration::ZERO);
        for rebuilding in [Report::default(), at(49)] {
            health.on_report(now, NodeId(1), rebuilding, Duration::ZERO);
            assert_eq!(health.reached(now, EPOCH, Cut(200)), Some(Cut(100)));
            assert!(!health.allows(now, EPOCH, Cut(50)));
        }
        health.on_report(now + FRESH, NodeId(0), at(100), Duration::ZERO);
        assert!(health.allows(now + FRESH, EPOCH, Cut(50)));
    }

    #[test]
    fn the_floor_waits_for_each_partition_and_for_each_worker_that_lives() {
        let (mut health, now) = (copies_with(2), Instant::START);
        let allowed = [(0, at(100)), (2, at(100)), (3, at(100)), (1, Report::default())].map(|(node, report)| {
            health.on_report(now, NodeId(node), report, Duration::ZERO);
            health.allows(now, EPOCH, Cut(50))
        });
        assert_eq!(allowed, [false, false, true, false]);
    }

    #[test]
    fn the_floor_follows_a_copy_that_stays_more_than_a_retention_behind_the_other() {
        let (mut health, mut now) = (two_copies(), Instant::START);
        let disk = cutwater_runtime::simulated::SimulatedDisk::new(0);
        let mut floor = Floor::new(&disk, Instant::START, Duration::from_secs(10), EPOCH);
        for second in 100..200 {
            now = now + Duration::from_secs(1);
            health.on_report(now, NodeId(0), at(second), Duration::ZERO);
            health.on_report(now, NodeId(1), at(second - 30), Duration::from_secs(30));
            floor.sample(&disk, now, &health, &cutwater_sequencer::Cuts { cut: Cut(second), ..Default::default() });
            assert_eq!(floor.highest(now, &health), (second >= 110).then_some(Cut(second - 30)));
        }
    }

    /// Which of two copies hold the floor when it is due at cut 50, and a cut has been taken each second up to 100.
    fn holders(reports: [Option<Report>; 2]) -> Vec<usize> {
        let (mut health, now) = (two_copies(), Instant::START);
        for (node, report) in reports.into_iter().enumerate() {
            report.into_iter().for_each(|report| health.on_report(now, NodeId(node), report, Duration::ZERO));
        }
        let holders = health.holders(now, EPOCH, Cut(50), |cut| Duration::from_secs(100 - cut.0));
        holders.into_iter().map(|node| node.0).collect()
    }

    #[test]
    fn a_copy_is_named_as_holding_the_floor_only_if_the_other_does_not_make_up_for_it() {
        for harmless in [None, Some(at(99)), Some(at(50))] {
            assert!(holders([Some(at(100)), harmless]).is_empty());
        }
        for holding in [Report::default(), at(49)] {
            assert_eq!(holders([Some(at(100)), Some(holding)]), [1]);
        }
        assert_eq!(holders([Some(at(90)), None]), [0]);
        assert_eq!(holders([Some(at(90)), Some(at(80))]), [0, 1]);
        assert_eq!(holders([None, None]), [0, 1]);
    }

    #[test]
    fn a_staged_version_has_no_write_refused_and_holds_the_floor_only_while_it_lives() {
        let (mut health, mut now) = (Health::new(&layout_with(1)), Instant::START);
        health.reconfigure(&layout_with(1), |_| true);
        for second in 1..20 {
            now = now + Duration::from_secs(1);
            health.on_report(now, NodeId(0), at(second), Duration::from_secs(second));
            assert_eq!(health.best_copies(now).count(), 0);
        }
        assert!(!health.allows(now, EPOCH, Cut(50)) && health.allows(now + FRESH, EPOCH, Cut(50)));
    }

    #[test]
    fn a_staged_version_is_named_while_it_holds_the_floor() {
        let (mut health, now) = (two_copies(), Instant::START);
        health.reconfigure(&layout_with(1), |_| true);
        for (report, holds) in [(Report::default(), true), (at(49), true), (at(50), false), (at(100), false)] {
            health.on_report(now, NodeId(0), report, Duration::ZERO);
            let holders = |now| health.holders(now, EPOCH, Cut(50), |cut| Duration::from_secs(100 - cut.0));
            assert_eq!(health.allows(now, EPOCH, Cut(50)), !holds);
            assert_eq!(holders(now), Vec::from_iter(holds.then_some(NodeId(0))));
            assert_eq!(holders(now + FRESH), []);
        }
    }
}
