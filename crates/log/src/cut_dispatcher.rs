//! Follows the cut log for a log server, and tells each replica at which of its entries each cut ends.
//!
//! Any other node stops and starts afresh when it cannot go on following, at a new epoch or below the floor. A log
//! server must not, since a restart costs its logs a replica. It makes a new follower instead, and its streams begin
//! again if they must.
//!
//! A replica that the server gains later is told of the earlier cuts from the follower's own history, some in each turn. The others go
//! on meanwhile.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use cutwater_control::Standing;
use cutwater_log_client::{
    CutFollower, CutVector,
    cut_follower::{HEAD, TIME, log_in, slot},
};
use cutwater_protocol::{Cut, Lineage, SeenCut, report::Progress};
use cutwater_runtime::{Disk, Event, Instant, Io, Link, NodeId};
use cutwater_topology::{Layout, Publisher};

use crate::{
    replica::{CutBoundaries, Replica},
    server::Resting,
};

/// Standbys get their cuts in batches. One ends with the first cut whose steady time is in a new period of so many milliseconds.
const BATCH_MILLISECONDS: u64 = 100;
/// New replicas are told of so many earlier cuts in one turn.
const CUTS_PER_TURN: usize = if cutwater_runtime::IS_CRAMPED { 3 } else { 2048 };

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
    backfill: Option<Backfill>,
}

/// The boundaries of new replicas, until they reach the latest cut.
struct Backfill {
    through: Cut,
    boundaries: BTreeMap<Publisher, CutBoundaries>,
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
            backfill: None,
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
        let oldest = self.cut_follower.first();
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

    /// Follows the cut log from the floor again.
    fn restart(&mut self, io: &mut dyn Io) {
        for &link in self.links.iter() {
            io.close(link);
        }
        *self = CutDispatcher::new(self.layout.clone(), self.me);
    }

    /// Begins to tell the replicas that know of no cut of those from the floor on, as their streams have to begin there.
    pub(crate) fn begin_backfill(&mut self, replicas: &[Replica]) {
        let Some((epoch, first)) = self.cut_follower.epoch().zip(self.cut_follower.first()) else { return };
        // A cut that cannot be read back has the follower begin anew at its next event.
        let Some(vector) = self.cut_follower.at(first) else { return };
        let new = replicas.iter().filter(|replica| replica.log != Publisher::Cuts && !replica.knows_cuts());
        let boundaries = new.map(|it| (it.log, CutBoundaries::new(epoch, first, vector.head(it.log)))).collect();
        (self.backfill, self.cut_follower.kept_from) = (Some(Backfill { through: first, boundaries }), first);
    }

    /// Tells them of some more.
    fn backfill(&mut self, disk: &dyn Disk, replicas: &mut [Replica], resting: &mut Resting) {
        let Some(Backfill { through, boundaries }) = &mut self.backfill else { return };
        for step in self.cut_follower.steps_after(*through).take(CUTS_PER_TURN) {
            for &(slot, head) in &step.heads {
                boundaries.entry(log_in(slot)).and_modify(|own| own.extend(disk, step.cut, head, step.time));
            }
            *through = step.cut;
        }
        let Some(done) = self.backfill.take_if(|it| Some(it.through) == self.cut_follower.latest()) else { return };
        self.cut_follower.kept_from = Cut(u64::MAX);
        for (log, boundaries) in done.boundaries {
            if let Ok(index) = replicas.binary_search_by_key(&log, |replica| replica.log) {
                *replicas[index].boundaries_mut() = Some(boundaries);
                resting.wake(index);
            }
        }
    }

    /// Tells the replicas of the cuts in which they have moved, and wakes them. A new floor or branch wakes all.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, replicas: &mut [Replica], resting: &mut Resting) -> Instant {
        let (before, disk) = (self.cut_follower.latest(), io.disk());
        let mut steady = self.latest().map_or(0, |latest| latest.steady);
        let mut is_first = before.is_none();
        let CutDispatcher { cut_follower, batch_end, .. } = self;
        let deadline = cut_follower.poll_with(io, |epoch, step| {
            if std::mem::replace(&mut steady, step.steady) / BATCH_MILLISECONDS != step.steady / BATCH_MILLISECONDS {
                *batch_end = step.cut;
            }
            if std::mem::take(&mut is_first) {
                let heads = BTreeMap::from_iter(step.heads.iter().copied());
                for replica in replicas.iter_mut().filter(|replica| replica.log != Publisher::Cuts) {
                    let head = heads.get(&slot(replica.log)).copied().unwrap_or_default();
                    *replica.boundaries_mut() = Some(CutBoundaries::new(epoch, step.cut, head));
                }
                return resting.wake_all();
            }
            for &(slot, head) in &step.heads {
                if let Ok(index) = replicas.binary_search_by_key(&log_in(slot), |replica| replica.log)
                    && let Some(boundaries) = replicas[index].boundaries_mut()
                {
                    boundaries.extend(&*disk, step.cut, head, step.time);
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
        self.backfill(&*disk, replicas, resting);
        if self.backfill.is_some() { Instant::START } else { deadline }
    }

    /// Tells a replica that is awake of the latest cut.
    pub(crate) fn update(&self, replica: &mut Replica) -> io::Result<()> {
        let Some(latest) = self.cut_follower.latest().filter(|_| replica.log != Publisher::Cuts) else { return Ok(()) };
        replica.follow_cuts(latest, self.floor, &self.lineage)
    }
}
