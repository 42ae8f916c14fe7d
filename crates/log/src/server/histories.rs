//! What a log server does so that its logs and the cut log stay of one history, or begin an epoch together.

use std::{io, time::Duration};

use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::Epoch;
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Publisher, SourceId};

use super::LogServer;
use crate::{
    consensus::{Envelope, generation},
    machine::StateMachine,
    replica::Replica,
};

/// A leader of the cut log from which no cut has come for this long is waiting to begin an epoch.
const EPOCH_IS_DUE_AFTER: Duration = Duration::from_secs(2);

impl LogServer {
    /// Call it ahead of the gossip, which confirms the heads.
    pub(super) fn tick_histories(&mut self, now: Instant) -> io::Result<()> {
        if self.replicas.iter().any(Replica::is_unverified)
            && let Some(named) = self.replicas[0].heads_named()?
        {
            let has_catalog = self.restore_check.has_confirmed_catalog();
            let mut logs =
                self.replicas[1..].iter_mut().filter(|replica| has_catalog || replica.log == Publisher::Registry);
            logs.try_for_each(|replica| replica.compare_with(&named))?;
        }
        let leads_cuts = self.replicas[0].log == Publisher::Cuts && self.replicas[0].serving_term().is_some();
        if leads_cuts {
            self.tell_generations();
        }
        let has_leader = leads_cuts || self.gossip.values().any(|gossip| gossip.leads_cuts);
        let is_overdue = has_leader && self.cut_dispatcher.is_silent(now);
        self.cuts_overdue_since = is_overdue.then(|| self.cuts_overdue_since.unwrap_or(now));
        let epoch_is_due = self.cuts_overdue_since.is_some_and(|since| now - since >= EPOCH_IS_DUE_AFTER);
        for replica in self.replicas.iter_mut().filter(|replica| replica.log != Publisher::Cuts) {
            replica.set_epoch_is_due(epoch_is_due);
            replica.check_latest_cut()?;
            replica.tick_confirmation()?;
            if !replica.is_verified() && self.vouched.values().any(|logs| logs.contains(&replica.log)) {
                replica.on_vouched_for();
            }
            if let Some(generation) = replica.held_generation() {
                let (log, head) = (replica.log, replica.last_stable);
                self.cutter.iter_mut().for_each(|cutter| cutter.observe_held(log, head, generation));
                for server in self.catalog.layout.copies(Publisher::Cuts).into_iter().filter(|&it| it != self.me) {
                    self.peers.send(server, &Envelope::Held { log, head, generation });
                }
            }
        }
        if let Some(epoch) = self.restore_check.epoch_to_end(&self.cut_dispatcher) {
            self.cutter.iter_mut().for_each(|cutter| cutter.end_epoch(epoch));
            for server in self.catalog.layout.copies(Publisher::Cuts).into_iter().filter(|&it| it != self.me) {
                self.peers.send(server, &Envelope::CutsUndone(epoch));
            }
        }
        self.tell_continuity();
        if let Some(StateMachine::Cuts(cuts)) = self.replicas[0].machine().filter(|_| has_leader) {
            self.read_gate.tick(cuts);
        }
        Ok(())
    }

    /// Tells the cut log's servers whether the logs that it leads are in doubt.
    fn tell_continuity(&mut self) {
        let led = self.replicas.iter().filter(|it| it.log != Publisher::Cuts && it.serving_term().is_some());
        let logs = Vec::from_iter(led.map(|replica| (replica.log, replica.is_continuous())));
        if logs.is_empty() {
            return;
        }
        self.on_continuity(&logs);
        let envelope = Envelope::Continuity(logs);
        for server in self.catalog.layout.copies(Publisher::Cuts).into_iter().filter(|&it| it != self.me) {
            self.peers.send(server, &envelope);
        }
    }

    pub(super) fn on_continuity(&mut self, logs: &[(Publisher, bool)]) {
        logs.iter().for_each(|&(log, is_continuous)| self.read_gate.on_word(log, is_continuous));
    }

    /// Whether it leads the cut log, and a gateway's question for the tip has to wait.
    pub(super) fn withholds_tip(&self) -> bool {
        let replica = &self.replicas[0];
        let is_run = |slot: usize| slot == 0 || self.catalog.source_name(SourceId(slot - 1)).is_some();
        let is_open =
            || matches!(replica.machine(), Some(StateMachine::Cuts(cuts)) if self.read_gate.is_open(cuts, is_run));
        replica.serving_term().is_some() && !(replica.is_established() && is_open())
    }

    /// No cut shows the generation of a source that was held as the epoch began. Its replicas are told, as they may have gone back.
    fn tell_generations(&mut self) {
        let Some(StateMachine::Cuts(cuts)) = self.replicas[0].machine() else { return };
        let Some(epoch) = cuts.epoch else { return };
        let sources = (0..).map(SourceId).take_while(|&source| self.catalog.source_name(source).is_some());
        let unshown = sources.map(Publisher::Source).filter_map(|log| {
            let recorded = cuts.generation(slot(log));
            (recorded > generation(cuts.head(slot(log)).end.term)).then_some((log, recorded))
        });
        for (log, generation) in Vec::from_iter(unshown) {
            self.on_generation(log, epoch, generation);
            for server in self.catalog.layout.copies(log).into_iter().filter(|&it| it != self.me) {
                self.peers.send(server, &Envelope::Generation { log, epoch, generation });
            }
        }
    }

    pub(super) fn on_generation(&mut self, log: Publisher, epoch: Epoch, generation: u64) {
        if let Some(at) = self.find(log) {
            self.replicas[at].on_generation(epoch, generation);
        }
    }

    /// Tells a replica that is recovering that its log has not gone back, so that it can lead while the cut log is down.
    pub(super) fn vouch(&mut self, peer: NodeId, at: usize) {
        if self.replicas[at].is_verified() {
            self.peers.send(peer, &Envelope::Verified(self.replicas[at].log));
        }
    }
}
