//! Joins a replica of the cut log to the two that decide its entries: the [`Sequencer`] and the [`Controller`].

use std::sync::Arc;

use cutwater_control::Controller;
use cutwater_protocol::{Cut, log::Reply, report::Report};
use cutwater_runtime::{Instant, Io, Link};
use cutwater_sequencer::{CutEntry, Cuts, Phase, Sequencer};
use cutwater_topology::Catalog;

use crate::{
    Settings,
    cut_dispatcher::CutDispatcher,
    machine::{StateMachine, encode_entry},
    replica::Replica,
};

pub(crate) struct Cutter {
    pub(crate) sequencer: Sequencer,
    pub(crate) controller: Controller,
}

impl Cutter {
    pub(crate) fn new(io: &mut dyn Io, catalog: &Arc<Catalog>, settings: &Settings) -> Self {
        let controller = Controller::new(io, catalog, settings.retention, settings.move_after);
        Cutter { sequencer: Sequencer::new(catalog, settings.aim()), controller }
    }

    /// Takes a later catalog.
    pub(crate) fn reconfigure(&mut self, catalog: &Arc<Catalog>) {
        self.sequencer.reconfigure(catalog);
        self.controller.reconfigure(catalog);
    }

    pub(crate) fn on_report(&mut self, now: Instant, link: Link, report: Report, dispatcher: &CutDispatcher) {
        if !self.controller.is_outdated(link.peer, &report) {
            self.sequencer.on_report(now, link.peer, &report, |progress| dispatcher.lag(progress));
            self.controller.on_report(
                now,
                link,
                report,
                |progress| dispatcher.lag(progress),
                |cut| dispatcher.standing(cut),
            );
        }
    }

    pub(crate) fn hold_floor(&mut self, now: Instant, replica: &Replica, at: Option<Cut>) -> Reply {
        cuts_of(replica).map_or(Reply::Unknown, |cuts| self.controller.hold_floor(now, cuts, at))
    }

    pub(crate) fn status(&self, now: Instant, replica: &Replica, dispatcher: &CutDispatcher) -> Reply {
        let status = |cuts| self.controller.status(now, cuts, &self.sequencer, |progress| dispatcher.lag(progress));
        cuts_of(replica).map_or(Reply::Unknown, status)
    }

    /// Lets the controller act, and proposes the cuts that are due to the cut log's `replica`. Says when the next is.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, replica: &mut Replica) -> Instant {
        let term = replica.group.term();
        let phase = self.sequencer.phase(replica.is_established().then_some(term), replica.head().end);
        let Some((StateMachine::Cuts(cuts), group)) = replica.machine_and_group() else { return Instant::NEVER };
        self.sequencer.follow(io.now(), cuts);
        self.sequencer.review_own_waits(io);
        let mut deadline = self.controller.poll(io, cuts, phase, &self.sequencer);
        let must_wait = phase == Phase::Proposing(term) && self.controller.owes_notices();
        if phase == Phase::Following || must_wait || !group.takes_proposals() {
            return deadline;
        }
        // A verdict or a new epoch waits until no cut is in flight, and so must not have new ones put before it.
        let has_verdict = self.controller.has_verdict() || self.sequencer.must_end_epoch(cuts);
        let due = self.sequencer.due(cuts, term, has_verdict, self.controller.next_floor(io.now(), cuts) > cuts.floor);
        let mut propose = |entry: &CutEntry| group.propose([encode_entry(entry)].into_iter());
        if io.now() < due {
            deadline = deadline.min(due);
        } else {
            let signals = self.controller.signals(io.now(), cuts);
            let entry = self.sequencer.next_entry(io, cuts, term, signals);
            self.sequencer.on_proposed(io.now(), &entry, propose(&entry));
        }
        if has_verdict { deadline } else { deadline.min(self.sequencer.propose_stops(io, cuts, term, propose)) }
    }
}

/// `None` while it replays.
pub(crate) fn cuts_of(replica: &Replica) -> Option<&Cuts> {
    if let Some(StateMachine::Cuts(cuts)) = replica.machine() { Some(cuts) } else { None }
}
