//! Raises the floor, the cut below which history may be dropped: Materialize's `since`, or Kafka's low watermark.
//!
//! Each step chooses a cut, and seals it in the registry, so that nothing more is acknowledged below it. It is published once every shard
//! reports an `upper` there: its pins below that cut are archived.
//!
//! The floor is a cut that every unit had reached one retention ago. That [age](super::ages) is measured on this node's monotonic
//! clock and never by the cuts' own times, which a jump of the calendar would make a day old at once. All three replicas keep
//! the samples, so that a new leader need not wait a whole retention.
//!
//! A subscriber that resumes from a saved answer gets events that are a retention old already. So that it can acknowledge them, or
//! resume from them, the floor is *held* at each for one retention after it was sent. A hold begins where the floor is due, and not
//! where it is, so the holds of many subscribers do not add up. A gateway renews one for at most `Limits::tenant_lag`.
//! Holds are saved with the ages, and gateways and replicas repeat theirs for a replica that has missed them.

use std::{collections::BTreeMap, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    Cut, Epoch,
    log::{Command, Reply, Request},
    report,
};
use cutwater_runtime::{Disk, Instant, Io, NodeId};
use cutwater_sequencer::Cuts;

use super::{ages::Ages, health::Health};

/// The floor rises at most this many times in one retention.
pub const FLOOR_STEPS: u32 = 10;
/// The time between two samples, and between two questions to the registry.
const INTERVAL: Duration = Duration::from_millis(500);
/// A replica's hold is honoured for so long after its report, which bridges the time to the next.
const PEER_HOLD: Duration = report::INTERVAL.saturating_mul(2);
const SEAL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Floor {
    retention: Duration,
    epoch: Epoch,
    ages: Ages,
    next_sample: Instant,
    next_step: Instant,
    /// The next floor.
    candidate: Cut,
    /// The highest cut that is sealed, or about to be.
    sealed: Cut,
    asking: bool,
    /// The highest cut that the registry is known to have sealed.
    confirmed: Cut,
    /// The floor at the last sample.
    published: Cut,
    /// The earliest hold that each replica has last reported, and when. These are not repeated, or they would never end.
    peer_holds: BTreeMap<NodeId, (Cut, Instant)>,
    /// At the leader: where it waits for an [archive](super::archives).
    pub(super) archived: Option<Cut>,
}

impl Floor {
    pub(super) fn set_retention(&mut self, retention: Duration) {
        if std::mem::replace(&mut self.retention, retention) != retention {
            (self.ages.retention, self.next_step) = (retention, Instant::START);
        }
    }

    pub(super) fn new(disk: &dyn Disk, now: Instant, retention: Duration, epoch: Epoch) -> Self {
        Floor {
            retention,
            epoch,
            ages: Ages::recover(disk, now, retention, epoch),
            next_sample: Instant::START,
            next_step: Instant::START,
            candidate: Cut(0),
            sealed: Cut(0),
            asking: false,
            confirmed: Cut(0),
            published: Cut(0),
            peer_holds: BTreeMap::new(),
            archived: None,
        }
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The floor that the next cut may publish, if it is above the `current` one.
    pub(super) fn to_publish(&self, now: Instant, health: &Health, current: Cut) -> Cut {
        let next = self.candidate;
        if next > current && self.is_archived(now, health) && health.allows(now, self.epoch, next) {
            next
        } else {
            current
        }
    }

    /// Whether the candidate is sealed, and all pins below it are archived.
    fn is_archived(&self, now: Instant, health: &Health) -> bool {
        self.confirmed >= self.candidate && health.upper(now, self.epoch) >= Some(self.candidate)
    }

    /// Chooses no floor above a cut for so long, or for one retention if that is less.
    pub(super) fn hold(&mut self, now: Instant, cut: Cut, lasts: Duration) {
        self.ages.hold(now, cut, lasts.min(self.retention));
    }

    /// The earliest cut at which this replica has been asked to hold the floor, and which that has not passed. The leader
    /// ignores any other, which would hide the later ones.
    pub(super) fn held(&self) -> Option<Cut> {
        self.ages.held_from(self.published)
    }

    /// A replica has reported its earliest hold.
    pub(super) fn on_peer_hold(&mut self, now: Instant, peer: NodeId, cut: Cut) {
        self.peer_holds.insert(peer, (cut, now));
    }

    /// At the leader: holds the floor where it is due, or where it has been sealed already, and returns that cut.
    pub(super) fn hold_where_due(&mut self, now: Instant, current: Cut) -> Cut {
        self.hold_from(now, self.due(now).unwrap_or_default().max(current))
    }

    /// The same at a cut from the floor on.
    pub(super) fn hold_from(&mut self, now: Instant, cut: Cut) -> Cut {
        let cut = cut.max(self.sealed);
        self.hold(now, cut, self.retention);
        cut
    }

    /// The registry has answered the seal of a cut, or has failed to.
    pub(super) fn on_seal_reply(&mut self, (epoch, cut): (Epoch, Cut), reply: &Reply) {
        self.asking = false;
        if epoch == self.epoch && *reply == Reply::Sealed {
            self.confirmed = self.confirmed.max(cut);
        }
    }

    /// Has the new holds written and synced.
    pub(super) fn save_holds(&mut self, io: &mut dyn Io) {
        self.ages.save_holds(&*io.disk(), io.now());
        self.ages.sync_holds(io);
    }

    pub(super) fn is_sample_due(&self, now: Instant) -> bool {
        now >= self.next_sample
    }

    /// Takes a sample if one is due, and returns whether it did.
    pub(super) fn sample(&mut self, disk: &dyn Disk, now: Instant, health: &Health, cuts: &Cuts) -> bool {
        if !self.is_sample_due(now) {
            return false;
        }
        (self.next_sample, self.published) = (now + INTERVAL, cuts.floor);
        self.ages.note(disk, now, cuts, health.reached(now, self.epoch, cuts.cut));
        true
    }

    /// What every unit had reached one retention ago, once this node has been taking samples for so long.
    pub(super) fn due(&self, now: Instant) -> Option<Cut> {
        self.ages.due(now)
    }

    /// The highest cut that could be the floor. A copy that stays behind the other holds it back, but does not stop it.
    pub(super) fn highest(&self, now: Instant, health: &Health) -> Option<Cut> {
        let due = self.due(now)?;
        health.allowed(now, self.epoch, self.ages.held().map_or(due, |held| held.min(due)))
    }

    /// At the leader: whether the next step is late because this one waits for its seal, or for the pins below that.
    pub(super) fn is_overdue(&self, now: Instant, health: &Health, current: Cut) -> bool {
        let waits = self.candidate > current && health.allows(now, self.epoch, self.candidate);
        waits && !self.is_archived(now, health) && now >= self.next_step + SEAL_TIMEOUT
    }

    /// At the leader: chooses the next floor if that is due, and asks the registry to seal it.
    pub(super) fn seal(&mut self, io: &mut dyn Io, health: &Health, client: &mut Client<(Epoch, Cut)>, current: Cut) {
        self.choose(io.now(), health, current);
        let (epoch, cut) = (self.epoch, self.candidate);
        if cut > current.max(self.confirmed) && !self.asking {
            self.asking = true;
            client.submit(io, (epoch, cut), Request::Change(Command::SealAndExpire { epoch, cut }), SEAL_TIMEOUT);
        }
    }

    /// A copy that was silent at the last choice may need less. It may also wait for the floor to rise that far, so the choice is lowered.
    /// So it is for a pin whose answers lack room until the floor has passed those of an earlier one.
    fn choose(&mut self, now: Instant, health: &Health, current: Cut) {
        if now < self.next_step {
            return;
        }
        let chosen = if self.candidate > current {
            let upper = health.upper(now, self.epoch).filter(|&upper| upper > current).unwrap_or(self.candidate);
            health
                .allowed(now, self.epoch, self.candidate.min(upper))
                .filter(|&cut| current < cut && cut < self.candidate)
        } else {
            // A replica that has been down for long may bring back a hold that the floor has passed.
            let held = self.peer_holds.values().filter(|&&(cut, at)| cut >= current && now - at < PEER_HOLD);
            let held = held.map(|&(cut, _)| cut).chain(self.archived);
            self.highest(now, health).map(|highest| held.fold(highest, Cut::min))
        };
        if let Some(cut) = chosen {
            (self.candidate, self.sealed) = (cut, self.sealed.max(cut));
            self.next_step = now + self.retention / FLOOR_STEPS;
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use cutwater_protocol::report::{Progress, Report};
    use cutwater_topology::{Definition, Layout, Network, Placement};

    use super::*;

    #[test]
    fn the_floor_rises_to_what_a_returning_copy_needs_though_a_later_cut_was_chosen() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let layout = Layout::plan(&Network::check(&definition).unwrap(), &Placement::default()).unwrap();
        let returning = layout.iter().find(|(_, node)| node.kind.shards().is_some()).unwrap().0;
        let (epoch, retention, current) = (Epoch { began: 1, nonce: 1 }, Duration::from_secs(10), Cut(62));
        let needing = |cut| Report { progress: Some(Progress { epoch, cut, needs: cut }), ..Report::default() };
        for is_later_cut_sealed in [false, true] {
            let (disk, mut health, mut now) = (SimulatedDisk::new(0), Health::new(&layout), Instant::START);
            let mut floor = Floor::new(&disk, now, retention, epoch);
            for cut in (100..130).map(Cut) {
                now = now + Duration::from_secs(1);
                for &node in layout.nodes.keys().filter(|&&node| node != returning) {
                    health.on_report(now, node, needing(cut), Duration::ZERO);
                }
                floor.sample(&disk, now, &health, &Cuts { cut, floor: current, ..Cuts::default() });
                floor.choose(now, &health, current);
            }
            assert_eq!(floor.candidate, Cut(100));
            floor.on_seal_reply((epoch, Cut(100)), if is_later_cut_sealed { &Reply::Sealed } else { &Reply::Unknown });

            health.on_report(now, returning, needing(Cut(96)), Duration::ZERO);
            floor.choose(now, &health, current);
            if !is_later_cut_sealed {
                assert_eq!((floor.candidate, floor.to_publish(now, &health, current)), (Cut(96), current));
                floor.on_seal_reply((epoch, Cut(96)), &Reply::Sealed);
            }
            assert_eq!(floor.to_publish(now, &health, current), Cut(96));
            assert!(floor.hold_where_due(now, current) >= Cut(100), "no hold begins below the seal");
        }
    }

    #[test]
    fn a_hold_that_the_floor_has_passed_does_not_hide_a_later_one() {
        let (disk, retention, health) =
            (SimulatedDisk::new(0), Duration::from_secs(10), Health::new(&cutwater_topology::Layout::default()));
        let mut floor = Floor::new(&disk, Instant::START, retention, Epoch { began: 1, nonce: 1 });
        floor.hold(Instant::START, Cut(5), retention / 2);
        floor.hold(Instant::START, Cut(20), retention);
        for (step, published, reported) in [(1, 5, Some(Cut(5))), (2, 6, Some(Cut(20))), (3, 21, None)] {
            let cuts = Cuts { cut: Cut(30), floor: Cut(published), ..Cuts::default() };
            floor.sample(&disk, Instant::START + INTERVAL * step, &health, &cuts);
            assert_eq!(floor.held(), reported);
        }
    }
}
