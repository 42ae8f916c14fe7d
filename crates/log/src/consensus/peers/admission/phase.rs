//! The phases of a log server's process, and what takes it from one to the next.
//!
//! ```text
//!   Starting ── roll call, branch, tenure ──▶ CatchingUp ── logs recovered, folder sealed ──▶ CaughtUp
//!            └─ a note, and its voucher ────┘
//! ```

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::BranchId;
use cutwater_runtime::{Fatal, Incarnation, Instant, Io, NodeId};

use super::{Greeted, Peer, Peers, TICKS_TURNED_AWAY};
use crate::consensus::{
    Seal,
    roll_call::{Answer, Loss, Obstacle, RollCall, Stage},
    tenure::{Tenure, Tenures, retire},
};
use crate::storage::{Wal, survey};

/// A server tells of an obstacle once that has lasted for so long. By then no answer that it rests on is still on its way.
const OBSTACLE_LASTS: Duration = Duration::from_secs(1);

/// How far a process has come since its start. It never goes back to an earlier phase.
#[derive(Clone, Debug)]
pub(crate) enum Phase {
    /// It has no admitted link. It has been kept from its tenure by an obstacle of this kind since then.
    Starting {
        obstacle: Option<Obstacle>,
        since: Instant,
        /// Whether it has heard of a history that went on with its predecessor. An empty folder may be meant for that one.
        is_undone: bool,
    },
    /// It has its seat, and its logs recover.
    CatchingUp(Tenure),
    /// They have, and its folder is sealed.
    CaughtUp(Tenure),
}

impl Peers {
    /// Whether its logs have recovered since the start, and its folder is sealed.
    pub(crate) fn has_caught_up(&self) -> bool {
        matches!(self.phase, Phase::CaughtUp(_))
    }

    /// What has kept it from taking part for a while, if anything has.
    pub(crate) fn obstacle(&self, now: Instant) -> Option<&Obstacle> {
        let Phase::Starting { obstacle, since, .. } = &self.phase else { return None };
        obstacle.as_ref().filter(|_| now - *since >= OBSTACLE_LASTS)
    }

    /// The loss that it has found, or that another set has. While there is one, the cluster changes nothing.
    pub(crate) fn loss(&self, now: Instant) -> Option<&Loss> {
        let others = self.peers.values().filter(|peer| !peer.is_mate).filter_map(Peer::greeted);
        let mut told = others.filter(|it| self.is_witness(it)).filter_map(|it| it.standing.loss.as_ref());
        self.own_loss(now).or_else(|| told.next())
    }

    /// Whether it has no tenure, and has moved here in a history that another has gone on without.
    pub(crate) fn is_undone(&self) -> bool {
        matches!(self.phase, Phase::Starting { is_undone: true, .. })
    }

    pub(super) fn stage(&self) -> Stage {
        match self.phase {
            Phase::Starting { is_undone: true, .. } => Stage::Undone,
            Phase::Starting { .. } => Stage::Starting,
            Phase::CatchingUp(_) => Stage::CatchingUp,
            Phase::CaughtUp(_) => Stage::CaughtUp,
        }
    }

    pub(super) fn tenure(&self) -> Option<Tenure> {
        match self.phase {
            Phase::Starting { .. } => None,
            Phase::CatchingUp(tenure) | Phase::CaughtUp(tenure) => Some(tenure),
        }
    }

    /// The incarnations that have had tenures beside it, and its own.
    pub(super) fn seats(&self) -> BTreeMap<NodeId, Incarnation> {
        let mates = self.peers.keys().filter_map(|&mate| Some((mate, self.tenures.incarnation(mate)?)));
        mates.chain([(self.me, self.own_address.incarnation)]).collect()
    }

    pub(super) fn enter(&mut self, next: Phase) {
        match (&self.phase, &next) {
            (Phase::Starting { .. }, Phase::Starting { .. } | Phase::CatchingUp(_)) => {
                assert!(self.peers.values().all(|peer| peer.admitted.is_none()), "no link comes before the tenure");
            }
            (Phase::CatchingUp(before), Phase::CaughtUp(after)) => {
                assert!(before == after && self.sealer.seal == Seal::Intact, "one tenure, and a seal to show for it");
            }
            (before, after) => panic!("a log server goes from {before:?} to {after:?}"),
        }
        self.phase = next;
        let is_anchored = self.identity.cluster.is_some() && self.own.history.branches.is_some();
        assert!(self.tenure().is_none() || is_anchored, "a tenure is held in one cluster and one history");
    }

    fn own_loss(&self, now: Instant) -> Option<&Loss> {
        if let Some(Obstacle::Loss(loss)) = self.obstacle(now) { Some(loss) } else { None }
    }

    /// The other sets pass on nothing, or a loss would go round for ever.
    pub(super) fn loss_to_tell(&self, now: Instant) -> Option<&Loss> {
        if self.holds_cuts() { self.loss(now) } else { self.own_loss(now) }
    }

    /// Whether nothing has been promised from its seat that others would lack without it. So it is for a founder, and for the
    /// newcomer after a [handover](crate::consensus::group), until one of their processes has had a tenure.
    pub(super) fn is_first_in_seat(&self) -> bool {
        let Some(mates) = self.mates().collect::<Option<Vec<_>>>() else { return false };
        let last = |mate: &&Greeted| mate.standing.known.incarnation(self.me);
        let vouches = |mate: &&Greeted| mate.standing.seal == Seal::Intact && last(mate).is_some();
        mates.iter().all(|mate| last(mate) < Some(self.own_address.incarnation))
            && mates.iter().all(|mate| self.is_witness(mate))
            && self.sealer.seal != Seal::Intact
            && (self.identity.has_founder(&self.identity) && self.sealer.seal == Seal::Missing
                || mates.iter().any(vouches))
    }

    /// Takes a tenure once the roll call and the mates let it, and stops when another process has a later one.
    pub(super) fn settle_tenure(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let latest = self.heard_mates().filter_map(|greeted| greeted.standing.known.of(self.me)).max();
        if self.may_resume() {
            self.try_resuming(io, latest)?;
        }
        let heard = Vec::from_iter(self.heard_mates());
        let Phase::Starting { obstacle: before, since, .. } = &self.phase else {
            // One that has moved is for its supervisor to stop.
            let is_succeeded = latest > self.tenure() && latest.is_some_and(|it| it.incarnation == io.incarnation());
            return if is_succeeded { Err(Fatal::Succeeded) } else { Ok(()) };
        };
        let has_entries = self.history().logs.values().any(|log| log.end.index > 0);
        if has_entries && heard.iter().any(|greeted| greeted.turned_away >= TICKS_TURNED_AWAY) {
            return Err(retire(io));
        }
        let roll_call = self.roll_call();
        let is_free = heard.len() == self.mates().count() && heard.iter().all(|it| !it.standing.has_other);
        let obstacle = roll_call.check().err().map(|obstacle| self.explain(obstacle));
        if obstacle.is_none()
            && is_free
            && !(self.may_resume() || heard.iter().any(|it| it.standing.may_resume))
            // It is sealed first, as its tenure would show that it is no longer the first.
            && !self.is_first_in_seat()
            && self.identity.cluster.is_some()
            && let Some(tenure) = Tenure::after(io, latest, self.own.last_tenure)
        {
            let branch = roll_call.branch().map(|branch| (BranchId(io.random()), branch));
            // Its new tenure leaves no sign of that.
            if roll_call.is_outdated(self.me) {
                survey::note_damage(&*io.disk(), Wal::NAME)?;
                self.damaged.extend(self.own.history.logs.keys());
            }
            self.own.run_beside(&*io.disk(), tenure, self.seats(), branch)?;
            self.hosts = None;
            self.has_first_tenure = latest.is_some_and(|it| it.incarnation < tenure.incarnation);
            self.enter(Phase::CatchingUp(tenure));
            return Ok(());
        }
        let obstacle =
            obstacle.filter(|it| !(matches!(it, Obstacle::Loss(Loss::Unsealed(_))) && self.has_yet_to_begin()));
        let kind = |obstacle: &Option<Obstacle>| obstacle.as_ref().map(std::mem::discriminant);
        let since = if kind(before) == kind(&obstacle) { *since } else { io.now() };
        self.enter(Phase::Starting { obstacle, since, is_undone: self.is_undone() });
        Ok(())
    }

    fn heard_mates(&self) -> impl Iterator<Item = &Greeted> {
        self.mates().flatten().filter(|it| it.is_with(&self.identity))
    }

    /// Whether its set has had nothing to lose: it hears of no cluster, or its three founders have yet to seal their folders.
    fn has_yet_to_begin(&self) -> bool {
        let mut identities = self.peers.values().filter_map(Peer::greeted).map(Greeted::identity);
        let is_new = |mate: Option<&Greeted>| {
            mate.is_some_and(|it| {
                self.identity.has_founder(it.identity())
                    && it.standing.last_tenure.is_none()
                    && it.standing.seal != Seal::Broken
            })
        };
        let is_founder = self.identity.has_founder(&self.identity)
            && self.own.last_tenure.is_none()
            && self.sealer.seal != Seal::Broken;
        self.identity.is_blank && identities.all(|it| it.cluster.is_none())
            || is_founder && self.tenures == Tenures::default() && self.mates().all(is_new)
    }

    fn roll_call(&self) -> RollCall<'_> {
        let own = Answer {
            folder: self.identity.folder,
            seal: self.sealer.seal,
            incarnation: self.own_address.incarnation,
            damaged: &self.damaged,
            stage: self.stage(),
            has_first_tenure: self.has_first_tenure,
            branched: &self.own.branched,
            last_tenure: self.own.last_tenure,
            known: &self.tenures,
            history: self.history(),
            holdings: self.holdings,
            testimony: &self.testimony,
            unheard_hosts: &[],
        };
        let witnesses = self.peers.values().filter_map(Peer::greeted).filter(|it| self.is_witness(it));
        let answers = witnesses.map(|it| (it.link.peer, it.answer())).chain([(self.me, own)]).collect();
        let set = self.mate_ids().chain([self.me]).collect();
        RollCall::new(self.me, set, (&self.servers, &self.own_logs), answers, self.hosts.as_ref(), &self.confirmed)
    }

    /// A server that seems unheard may have been refused for its history. That counts unless it is one that has never had the seat.
    fn explain(&self, obstacle: Obstacle) -> Obstacle {
        let Obstacle::Unheard(unheard) = &obstacle else { return obstacle };
        let is_forked = |server: &&NodeId| {
            let forked = self.peers.get(server).and_then(|peer| peer.forked.as_ref());
            forked.is_some_and(|(address, _)| address.incarnation == self.fence.moved().incarnation(**server))
        };
        unheard.iter().find(is_forked).map_or(obstacle.clone(), |&server| Obstacle::Loss(Loss::Forked(self.me, server)))
    }
}
