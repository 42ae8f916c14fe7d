//! What a log server does with the messages of other log servers, and when one of them comes, goes or moves.

use std::io;

use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_topology::Publisher;

use super::LogServer;
use crate::{
    consensus::{Envelope, Gossip, PeerEvent, PeerMessage, Witness},
    replica::{Replica, await_repairs},
};

/// A Raft message without entries is no larger than this.
const HEARTBEAT_BYTES: usize = 128;

impl LogServer {
    pub(super) fn handle_peer(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        // A link that has closed is dialed again at once, and the testimony in that hello is the one that counts.
        if matches!(event, Event::Closed) {
            self.owes_stock = true;
        } else if self.peers.needs_logs(link) {
            self.count_logs()?;
            if self.peers.needs_testimony(link) {
                self.testify();
            }
        }
        let event = self.peers.handle(io, link, event)?;
        self.follow_peers(io.now())?;
        match event {
            PeerEvent::Received(envelopes) => {
                if !envelopes.is_empty() {
                    self.slow_peers.on_frame(io.now(), link.peer);
                }
                for envelope in envelopes {
                    self.on_envelope(io, link.peer, envelope)?;
                }
            }
            PeerEvent::Disconnected => self.on_disconnect(link.peer),
        }
        Ok(())
    }

    /// Gives the logs those messages of recovery whose senders' tenures have been [saved](crate::consensus::Peers::is_saved).
    pub(super) fn deliver_recovery_messages(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let mut waiting = std::mem::take(&mut self.recovery_messages).into_iter();
        waiting.try_for_each(|((peer, log, _), message)| self.deliver_recovery_message(io, peer, log, message))
    }

    /// The same for one, which takes the place of any of its kind that waits.
    fn deliver_recovery_message(
        &mut self,
        io: &mut dyn Io,
        peer: NodeId,
        log: Publisher,
        message: PeerMessage,
    ) -> Result<(), Fatal> {
        let Some(replica) = self.find(log) else { return Ok(()) };
        self.resting.wake(replica);
        let [one, other] = self.replicas[replica].group.members.other_than(self.me);
        let third = if one == peer { other } else { one };
        let kind = (peer, log, matches!(message, PeerMessage::RecoveryRequest));
        if !self.peers.is_saved(io.now(), peer, third) {
            self.recovery_messages.insert(kind, message);
            return Ok(());
        }
        self.recovery_messages.remove(&kind);
        self.replicas[replica].group.on_message(io, peer, message, &self.wal, &mut self.peers)
    }

    fn on_disconnect(&mut self, peer: NodeId) {
        self.recovery_messages.retain(|&(from, ..), _| from != peer);
        self.gossip.remove(&peer);
        self.wake_groups();
        self.slow_peers.on_link_change(peer, false);
        self.avoid_slow_replicas();
        for replica in &mut self.replicas {
            replica.group.on_disconnect(peer);
        }
    }

    pub(super) fn forget_moved_peers(&mut self) {
        for peer in self.peers.take_moved() {
            self.on_disconnect(peer);
            self.replicas.iter_mut().for_each(|replica| replica.group.on_moved(peer));
            self.name_leavers(false);
        }
    }

    /// Tells each log which of its replicas the catalog marks as leaving, unless that is known to have moved since.
    pub(super) fn name_leavers(&mut self, is_starting: bool) {
        let (catalog, moved) = (&self.catalog, self.peers.moved());
        let has_yet_to_move = |&id: &NodeId| moved.incarnation(id) <= catalog.layout.node(id).incarnation;
        for Replica { group, .. } in &mut self.replicas {
            let leaver = catalog.leaving.iter().copied().find(|&id| group.members.contains(id));
            group.set_leaver(leaver.filter(has_yet_to_move), is_starting);
        }
    }

    /// Has the logs that a drain concerns sync, so that a disk which hangs is reported before any replica is marked.
    pub(super) fn probe_disk_for_drains(&mut self) {
        let layout = &self.catalog.layout;
        for member in layout.hosts.iter().filter(|member| member.is_draining) {
            for (id, _) in layout.nodes_on(&member.host.name).filter(|&(id, _)| id != self.me) {
                let concerned = self.replicas.iter_mut().filter(|replica| replica.group.members.contains(id));
                concerned.for_each(|replica| replica.group.probe_disk());
            }
        }
    }

    /// Whether any of its replicas has yet to take over from one that is leaving.
    pub fn is_taking_over(&self) -> bool {
        self.replicas_in_use().any(|replica| replica.group.is_taking_over())
    }

    /// Those that sleep are left out. None of them is recovering or taking over.
    pub(super) fn replicas_in_use(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|replica| !replica.group.is_asleep() && replica.is_in_use(&self.catalog))
    }

    /// Tells the logs of the peers that no longer count, and then of those that have a new link.
    pub(super) fn follow_peers(&mut self, now: Instant) -> io::Result<()> {
        self.peers.take_resumed().into_iter().for_each(|coverage| self.resume(coverage));
        self.forget_moved_peers();
        for peer in self.peers.take_shut_out() {
            self.on_disconnect(peer);
            self.replicas.iter_mut().for_each(|replica| replica.group.on_shut_out(peer));
        }
        for peer in self.peers.take_admitted() {
            self.recovery_messages.retain(|&(from, ..), _| from != peer);
            self.told_leads_cuts = None;
            self.wake_groups();
            self.slow_peers.on_link_change(peer, true);
            self.peers.send(peer, &Envelope::Usage(self.disk.space.usage()));
            let is_alone = self.peers.is_alone_with(now, peer);
            for replica in &mut self.replicas {
                replica.forget_claim(peer);
                replica.group.on_connect(peer, &mut self.peers)?;
                if is_alone && replica.group.members.contains(peer) {
                    replica.group.hasten_election();
                }
            }
        }
        Ok(())
    }

    fn on_envelope(&mut self, io: &mut dyn Io, peer: NodeId, envelope: Envelope) -> Result<(), Fatal> {
        match envelope {
            Envelope::Log(log, message) => {
                let Some(replica) = self.find(log) else { return Ok(()) };
                self.resting.wake(replica);
                match &message {
                    PeerMessage::RecoveryRequest | PeerMessage::RecoveryState { .. } => {
                        return self.deliver_recovery_message(io, peer, log, message);
                    }
                    PeerMessage::Raft(bytes) if bytes.len() > HEARTBEAT_BYTES => {
                        self.disk.count_replicated(bytes.len())
                    }
                    _ => {}
                }
                self.replicas[replica].group.on_message(io, peer, message, &self.wal, &mut self.peers)?;
            }
            Envelope::HeadAdvanced(log, offer) => {
                if let Some(cutter) = &mut self.cutter {
                    cutter.sequencer.observe(log, offer);
                }
            }
            Envelope::Gossip(mut gossip) => {
                if let Some(cutter) = self.cutter.as_mut().filter(|_| self.replicas[0].group.members.contains(peer)) {
                    cutter.sequencer.clocks.observe(io.now(), peer, gossip.clock);
                }
                self.observe(&gossip);
                gossip.heads = Vec::new();
                if self.slow_peers.on_suspects(peer, std::mem::take(&mut gossip.suspects)) {
                    self.avoid_slow_replicas();
                }
                let leads_cuts = gossip.leads_cuts;
                if !self.gossip.insert(peer, gossip).is_some_and(|earlier| earlier.leads_cuts) && leads_cuts {
                    // The latest heads have gone to its predecessor.
                    for replica in self.replicas.iter().filter(|replica| replica.log != Publisher::Cuts) {
                        self.head_notifier.push(replica.log, replica.offer());
                    }
                }
            }
            Envelope::Moved(moved) => {
                self.peers.on_moved(io, &moved)?;
                self.forget_moved_peers();
            }
            Envelope::Standing(..) => return Err(Fatal::protocol("a standing that shares its frame")),
            Envelope::Usage(usage) => {
                let neighbours = self.disk.space.on_usage(io.now(), peer, usage);
                if self.cutter.is_some() {
                    self.peers.send(peer, &Envelope::Neighbours(neighbours));
                }
            }
            Envelope::Neighbours(neighbours) => self.disk.space.on_neighbours(io.now(), peer, neighbours),
            Envelope::Saved(tenures) => self.peers.on_saved(peer, tenures),
            Envelope::Claim(log, claim) => {
                if let Some(replica) = self.find(log) {
                    self.resting.wake(replica);
                    self.replicas[replica].on_claim(io.now(), peer, claim);
                }
            }
            Envelope::Confirmed(write) => self.peers.hear_confirmed(&Witness::Server(self.me), &write),
            Envelope::Throttles(throttles) => self.set_throttles(io.now(), throttles),
            Envelope::Ping => self.peers.send(peer, &Envelope::Pong),
            Envelope::Pong => self.slow_peers.on_pong(io.now(), peer),
        }
        Ok(())
    }

    pub(super) fn compare_rows(&mut self, io: &dyn Io, ticking: &[usize]) -> Result<(), Fatal> {
        let is_recovering = self.replicas_in_use().any(|replica| replica.group.is_recovering());
        let is_whole = self.peers.has_caught_up() && !is_recovering && self.catalog.leaving.is_empty();
        for &index in ticking {
            let replica = &mut self.replicas[index];
            if replica.group.is_dormant() {
                continue;
            }
            replica.compare_rows(io.now(), (self.me, is_whole), &mut self.peers, &mut self.outlet)?;
            if let outdated @ Some(_) = replica.outdated_epoch(self.cuts_before_11)?
                && outdated > self.outdated_epoch
            {
                self.outdated_epoch = outdated;
                tracing::error!(
                    "{}: this replica may have served other rows than it has after their repair. So a new history begins, in \
                     which subscribers must start from a snapshot",
                    replica.group.store().files.log
                );
            }
        }
        await_repairs(&mut self.replicas);
        Ok(())
    }

    pub(super) fn avoid_slow_replicas(&mut self) {
        let has_suspects = !self.slow_peers.suspects().is_empty();
        if std::mem::replace(&mut self.had_suspects, has_suspects) || has_suspects {
            for (index, Replica { group, .. }) in self.replicas.iter_mut().enumerate() {
                group.avoid(self.slow_peers.to_avoid(group.members));
                if !group.is_asleep() {
                    self.resting.wake(index);
                }
            }
        }
    }

    /// Takes what a peer or this server says of the logs.
    pub(super) fn observe(&mut self, gossip: &Gossip) {
        self.cuts_before_11 = self.cuts_before_11.max(gossip.cuts_before_11);
        let Some(cutter) = &mut self.cutter else { return };
        gossip.heads.iter().for_each(|(log, offer)| cutter.sequencer.observe(*log, offer.clone()));
        gossip.outdated_epoch.into_iter().for_each(|epoch| cutter.sequencer.end_epoch(epoch));
    }
}
