//! What a log server does with its clients' requests: each is checked against its limits, and queued at the log that it leads.

use cutwater_protocol::{
    Ancestry,
    log::{
        Overload, Reply, Request,
        envelope::{Call, Notice},
    },
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, decode};
use cutwater_topology::CatalogStamp;

use super::LogServer;
use crate::{
    admission::{HoldPart, Room, with_quota},
    cutter::cuts_of,
    machine::StateMachine,
    replica::ReplyTo,
};

impl LogServer {
    pub(super) fn handle_client(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            self.clients.remove(&link);
            return Ok(());
        };
        self.hear_client(io.now(), link.peer);
        match decode::<Call>(&message)? {
            Call::Hello { client } => {
                for (older, _) in self.clients.extract_if(.., |_, nonce| *nonce == client) {
                    io.close(older);
                }
                self.clients.insert(link, client);
                self.ancestry.iter().for_each(|it| io.send(link, &Notice::Ancestry(Ancestry::clone(it))));
                io.send(link, &Notice::Leading(self.leading()));
            }
            Call::Ask { id, term, request, catalog } => {
                self.handle_request(io, ReplyTo { link, id }, term, request, catalog)
            }
            Call::Beat => {}
        }
        Ok(())
    }

    /// Tells the clients which history its logs are of, if that has changed. Call it before any write is answered.
    pub(super) fn name_ancestry(&mut self, io: &mut dyn Io) {
        let Some(cluster) = self.peers.cluster() else { return };
        let version = (self.peers.history_version(), self.peers.history().logs.keys().next().copied());
        if self.ancestry_version.replace(version) == Some(version) {
            return;
        }
        let ancestry = Ancestry::new(cluster, self.me, self.peers.history());
        if self.ancestry.as_deref() != Some(&ancestry) {
            let notice = Notice::Ancestry(Ancestry::clone(self.ancestry.insert(ancestry.into())));
            self.clients.keys().for_each(|&link| io.send(link, &notice));
        }
    }

    fn handle_request(
        &mut self,
        io: &mut dyn Io,
        reply_to: ReplyTo,
        term: u64,
        request: Request,
        catalog: Option<CatalogStamp>,
    ) {
        let Some(at) = self.find(request.log()).filter(|&at| self.replicas[at].serving_term() == Some(term)) else {
            return reply_to.refuse_as_deposed(io);
        };
        self.resting.wake(at);
        self.replicas[at].group.wake();
        if let (Request::Status, Some(cutter)) = (&request, &self.cutter) {
            let status = cutter.status(io.now(), &self.replicas[at], &self.cut_dispatcher);
            reply_to.reply(io, status);
        } else if let (Request::HoldFloor | Request::HoldFloorAt(_), Some(cutter)) = (&request, &mut self.cutter) {
            let cut = if let Request::HoldFloorAt(cut) = request { Some(cut) } else { None };
            let held = cutter.hold_floor(io.now(), &self.replicas[at], cut);
            reply_to.reply(io, held);
        } else if let (Request::Archives(change), Some(cutter)) = (&request, &mut self.cutter) {
            let known = self.peers.cluster().zip(cuts_of(&self.replicas[at]));
            let reply = known.map(|(cluster, cuts)| cutter.controller.archives(cluster, cuts, change.clone()));
            reply_to.reply(io, reply.unwrap_or(Reply::Unknown));
        } else if let (Request::Time, Some(cutter)) = (&request, &self.cutter) {
            let time = cutter.sequencer.clocks.time(io.now(), cutwater_sequencer::own_clock(io));
            reply_to.reply(io, if cutter.sequencer.clocks.has_any() { Reply::Time(time) } else { Reply::Unknown });
        } else if let Request::Epoch(_) = request {
            let epoch = self.cut_dispatcher.seen().map(|seen| seen.epoch).or(self.latest_cut.epoch);
            reply_to.reply(io, Reply::Epoch(epoch));
        } else if let Request::Declare { source, table } = &request
            && let Some(own) = self.catalog.source_name(*source).filter(|&own| own != table.source)
        {
            // Its files go by that name.
            reply_to.reply(io, Reply::Contradicted(format!("it is the log of `{own}`")));
        } else {
            match self.admit(io.now(), at, reply_to, request) {
                Ok(request) => {
                    if let Request::Write { .. } = request
                        && let layout = &self.catalog.layout
                        && layout.nodes.contains_key(&reply_to.link.peer)
                    {
                        self.replicas[at].group.count_write(|replica| layout.are_near(replica, reply_to.link.peer));
                    }
                    self.replicas[at].accept(io, reply_to, (request, catalog), self.cut_dispatcher.latest());
                }
                Err(overload) => reply_to.reply(io, Reply::Overloaded(overload)),
            }
        }
    }

    /// Checks a request against this server's limits, and gives it as it is to be logged.
    fn admit(&mut self, now: Instant, at: usize, reply_to: ReplyTo, request: Request) -> Result<Request, Overload> {
        let is_change = matches!(
            request,
            Request::Write { .. }
                | Request::Declare { .. }
                | Request::Fence(..)
                | Request::Change(_)
                | Request::BeginSaving { .. }
        );
        if is_change && self.announcer.is_halted() {
            return Err(Overload::Halted);
        }
        let replica = &mut self.replicas[at];
        // The state machine decides. But a write that it is sure to refuse should take no room, nor its turn in a pipeline.
        if let (Request::Write { batch, .. }, Some(StateMachine::Source(source))) = (&request, replica.machine()) {
            source.fence.check(batch.catalog())?;
        }
        if matches!(&request, Request::Write { batch, .. } if !replica.admit_to_backlog(reply_to, batch)) {
            return Err(Overload::Backlog);
        }
        if let Request::Write { batch, .. } = &request
            && !replica.holds.admit(now, batch)
        {
            return Err(Overload::Held);
        }
        let space = &self.disk.space;
        let mut room = Room { available: space.available(), spare: space.spare() };
        for (&peer, gossip) in self.gossip.iter().filter(|&(&peer, _)| replica.group.members.contains(peer)) {
            room.available = room.available.min(gossip.available_bytes);
            room.spare = room.spare.min(space.spare_at(peer).unwrap_or(gossip.available_bytes));
        }
        let hold = if let Request::Write { batch, .. } = &request { replica.hold_part(batch) } else { HoldPart::None };
        let registry =
            if let Some(StateMachine::Registry(registry)) = replica.machine() { Some(registry) } else { None };
        match request {
            Request::Write { .. } if self.wal.is_full() => Err(Overload::InFlight),
            request => self.disk.admit(now, with_quota(request, self.catalog.network()), (room, hold), registry),
        }
    }
}
