//! Follows the cut log for a log server, and tells each replica at which of its entries each cut ends.
//!
//! Any other node stops and starts afresh when it cannot go on following, at a new epoch or below the floor. A log
//! server must not, since a restart costs its logs a replica. It makes a new follower instead, and its streams begin
//! again if they must.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use cutwater_control::Standing;
use cutwater_log_client::{
    CutFollower, CutVector,
    cut_follower::{HEAD, TIME, log_in, slot, times_of},
};
use cutwater_protocol::{Cut, Lineage, SeenCut, report::Progress};
use cutwater_rows::Sign;
use cutwater_runtime::{Event, Instant, Io, Link, NodeId};
use cutwater_topology::{Layout, Publisher};

use crate::{
    machine::head_of,
    replica::{CutBoundaries, Replica},
    server::Resting,
};

/// Standbys get their cuts in batches. One ends with the first cut whose steady time is in a new period of so many milliseconds.
const BATCH_MILLISECONDS: u64 = 100;

pub(crate) struct CutDispatcher {
    layout: Arc<Layout>,
    me: NodeId,
    cut_follower: CutFollower,
    /// The links on which the follower has received anything.
    links: Vec<Link>,
    /// As of the latest cut.
    floor: Cut,
    lineage: Lineage,
    /// The last cut that ends a batch.
    pub(crate) batch_end: Cut,
}

impl CutDispatcher {
    pub(crate) fn new(layout: Arc<Layout>, me: NodeId) -> Self {
        let cut_follower = CutFollower::of(&[TIME, HEAD], &layout, me);
        CutDispatcher {
            layout,
            me,
            cut_follower,
            links: Vec::new(),
            floor: Cut(0),
            lineage: Lineage::default(),
            batch_end: Cut(0),
        }
    }

    pub(crate) fn latest(&self) -> Option<&CutVector> {
        self.cut_follower.latest_vector()
    }

    pub(crate) fn progress(&self) -> Option<Progress> {
        let cut = self.cut_follower.latest()?;
        Some(Progress { epoch: self.cut_follower.epoch()?, cut, needs: cut })
    }

    pub(crate) fn seen(&self) -> Option<SeenCut> {
        self.cut_follower.seen()
    }

    /// Whether its cuts have gone on without one that a host has seen.
    pub(crate) fn has_undone(&self, seen: SeenCut) -> bool {
        self.seen().is_some_and(|latest| seen.is_undone_by(latest, self.cut_follower.lineage()))
    }

    /// That of a node which has come to a cut, unless that is below the floor.
    pub(crate) fn standing(&self, cut: Cut) -> Option<Standing> {
        let latest = self.cut_follower.latest()?;
        let at = |cut: Cut| self.cut_follower.at(cut.min(latest));
        Some(Standing { reached: at(cut)?, in_hand: at(cut.min(latest).next())?, latest: at(latest)? })
    }

    /// How much older than the latest cut the first is that a node has yet to reach.
    pub(crate) fn lag(&self, progress: Progress) -> Duration {
        if self.cut_follower.epoch() != Some(progress.epoch) || progress.cut == Progress::NEEDS_NOTHING {
            return Duration::ZERO;
        }
        let oldest = self.cut_follower.first_where(|_| true);
        let Some(next) = oldest.map(|oldest| progress.cut.next().max(oldest)) else { return Duration::ZERO };
        self.cut_follower.at(next).zip(self.latest()).map_or(Duration::ZERO, |(next, latest)| latest.since(&next))
    }

    /// Takes an event on a link of `Service::Stream` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) {
        if !self.cut_follower.owns(link) {
            io.close(link);
            return;
        }
        if !self.links.contains(&link) {
            self.links.retain(|&link| self.cut_follower.owns(link));
            self.links.push(link);
        }
        if let Err(reason) = self.cut_follower.handle(io, link, event) {
            tracing::info!("following the cut log anew: {reason}");
            self.restart(io);
        }
    }

    /// Follows the cut log from the floor again. A new replica needs that, as its stream has to begin there.
    pub(crate) fn restart(&mut self, io: &mut dyn Io) {
        for &link in self.links.iter() {
            io.close(link);
        }
        *self = CutDispatcher::new(self.layout.clone(), self.me);
    }

    /// Tells the replicas of the cuts in which they have moved, and wakes them. A new floor or branch wakes all.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, replicas: &mut [Replica], resting: &mut Resting) -> Instant {
        let (before, disk) = (self.cut_follower.latest(), io.disk());
        let (mut time, mut steady) = self.latest().map_or((0, 0), |latest| (latest.time, latest.steady));
        let mut is_first = before.is_none();
        let CutDispatcher { cut_follower, batch_end, .. } = self;
        let deadline = cut_follower.poll_with(io, |epoch, delta| {
            let (period, mut heads) = (steady / BATCH_MILLISECONDS, BTreeMap::new());
            for (relation, changes) in &delta.changes {
                for (_, row) in changes.iter().filter(|&(sign, _)| sign == Sign::Insert) {
                    match *relation {
                        TIME => [time, steady] = times_of(row),
                        _ => heads.extend([head_of(row)]),
                    }
                }
            }
            if steady / BATCH_MILLISECONDS != period {
                *batch_end = delta.cut;
            }
            if std::mem::take(&mut is_first) {
                for replica in replicas.iter_mut().filter(|replica| replica.log != Publisher::Cuts) {
                    let head = heads.get(&slot(replica.log)).copied().unwrap_or_default();
                    *replica.boundaries_mut() = Some(CutBoundaries::new(epoch, delta.cut, head));
                }
                return resting.wake_all();
            }
            for (slot, head) in heads {
                if let Ok(index) = replicas.binary_search_by_key(&log_in(slot), |replica| replica.log) {
                    let boundaries = replicas[index].boundaries_mut().as_mut().expect("a new replica restarts it");
                    boundaries.extend(&*disk, delta.cut, head, time);
                    resting.wake(index);
                }
            }
        });
        if self.cut_follower.latest() != before {
            let (floor, lineage) = (self.cut_follower.floor(), self.cut_follower.lineage());
            let floor = if Some(floor) <= self.cut_follower.latest() { floor } else { self.floor };
            if (floor, lineage) != (self.floor, &self.lineage) {
                (self.floor, self.lineage) = (floor, lineage.clone());
                resting.wake_all();
            }
        }
        deadline
    }

    /// Tells a replica that is awake of the latest cut.
    pub(crate) fn update(&self, replica: &mut Replica) -> io::Result<()> {
        let Some(latest) = self.cut_follower.latest().filter(|_| replica.log != Publisher::Cuts) else { return Ok(()) };
        replica.follow_cuts(latest, self.floor, &self.lineage)
    }
}
