//! What a log server says of itself: to its peers in gossip, and to the controller in reports.

use cutwater_protocol::report::{FloorHold, LogReport, Report};
use cutwater_runtime::{Instant, Io};

use super::LogServer;
use crate::{consensus::Gossip, cutter::cuts_of, replica::Replica};

impl LogServer {
    /// Tells the peers how it is: at each tick, and at once when its suspects or the cut log's leader have changed.
    pub(super) fn send_gossip(&mut self, io: &dyn Io) {
        let (cuts, others) = self.replicas.split_at(usize::from(self.cutter.is_some()));
        let gossip = Gossip {
            clock: cutwater_sequencer::own_clock(io),
            heads: others
                .iter()
                .filter(|replica| !replica.group.is_asleep())
                .map(|replica| (replica.log, replica.offer()))
                .collect(),
            leads_cuts: cuts.iter().any(|replica| replica.serving_term().is_some()),
            cuts_before_11: cuts.iter().filter(|it| it.is_established()).find_map(|it| cuts_of(it)?.cuts_before_11()),
            outdated_epoch: self.outdated_epoch,
            available_bytes: self.disk.space.available(),
            suspects: self.slow_peers.suspects().to_vec(),
            gateways: self.reach.gateways(),
            could_lead: self.slow_peers.could_lead() && self.peers.has_caught_up() && !self.is_stopping,
        };
        self.observe(&gossip);
        let told = Some((gossip.leads_cuts, gossip.cuts_before_11));
        let is_news = std::mem::replace(&mut self.told_leads_cuts, told) != told;
        self.peers.gossip(gossip, is_news);
    }

    pub(super) fn report(&mut self, io: &mut dyn Io) -> Instant {
        let count = |test: fn(&Replica) -> bool| self.replicas.iter().filter(|replica| test(replica)).count();
        let in_use = || self.replicas.iter().filter(|replica| replica.is_in_use(&self.catalog));
        let now = io.now();
        self.reporter.poll(io, || {
            let is_behind = |it: &Replica| {
                let lacks_entries = it.group.is_recovering() || it.group.needs_snapshot();
                !it.group.is_dormant() && (lacks_entries || it.is_replaying() || it.is_in_doubt())
            };
            // What is taken over by a mark that is unsaved would not outlast a restart.
            let unsaved = usize::from(self.catalog.is_unsaved);
            let taking_over = in_use()
                .filter(|replica| replica.group.is_taking_over())
                .count()
                .max(unsaved.min(self.catalog.leaving.len()));
            let counters = [
                ("logs_led", count(|replica| replica.serving_term().is_some())),
                ("logs_asleep", count(|replica| replica.group.is_asleep())),
                ("request_bytes_in_flight", self.replicas.iter().map(Replica::bytes_in_flight).sum()),
            ];
            let pace = self
                .cutter
                .as_ref()
                .map(|cutter| ("pace_microseconds", cutter.sequencer.interval().as_micros() as usize));
            let floor_hold = self
                .cutter
                .as_ref()
                .and_then(|it| it.controller.floor_held_at())
                .map(|cut| FloorHold { cut, lasts: None });
            let log = Some(LogReport {
                // Its folder counts only once it is sealed.
                catching_up: count(is_behind).max(usize::from(!self.peers.has_caught_up())),
                taking_over,
                is_catalog_unsaved: self.catalog.is_unsaved,
                available_bytes: self.disk.space.available(),
                needed_bytes: self.bytes_needed,
                disk_wait: self.wal.waited(now),
                is_disk_hung: self.wal.is_hung(now),
            });
            let counters =
                counters.into_iter().chain(pace).map(|(name, value)| (name.to_owned(), value as u64)).collect();
            let sources = self.replicas.iter().filter_map(Replica::report).collect();
            let is_ready = self.peers.has_caught_up() && !in_use().any(is_behind);
            let progress = self.cut_dispatcher.progress().filter(|_| is_ready);
            let unheard = self.peers.unheard_mates(now);
            Report {
                progress,
                floor_hold,
                log,
                moves: self.moving.report.clone(),
                unheard,
                counters,
                sources,
                is_stopping: self.is_stopping,
                ..Report::default()
            }
        })
    }
}
