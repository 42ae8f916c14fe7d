//! All the watches of a gateway: which of them can go on, and how many a tenant may have.
//!
//! A watch is looked at only when something has come for it, the chain has reached what it waits for, or its time is
//! up. So a cut costs nothing for the watches that it does not concern.

use std::collections::BTreeMap;

use cutwater_log::protocol;
use cutwater_network::{Layout, Producer, SourceId};
use cutwater_node::watch::Start;
use cutwater_shell::{Event, Io, Link, Moment, Stop};
use cutwater_stream::Cut;

use super::{
    Begin, Cluster, Reply, Ticket, Watch,
    agenda::Agenda,
    evaluators::{Evaluators, News},
    room::Room,
    watch::{Around, Mark, Over, Wait, Watching},
};
use crate::{Code, Refusal};

/// How many streams a tenant may have at one gateway, and how many answers it may be reading besides.
pub const STREAMS_PER_TENANT: usize = 10_000;
/// How many queries those streams may name together. Each costs memory here, and work at the evaluator for each diff.
pub const WATCHED_PER_TENANT: usize = 200_000;

pub(super) struct Watches {
    evaluators: Evaluators,
    watches: BTreeMap<Ticket, Box<Watching>>,
    held: BTreeMap<Quota, Held>,
    pub(super) room: Room,
    /// Those for which something has come since the last poll.
    due: Vec<Ticket>,
    for_chain: Agenda<Mark>,
    deadlines: Agenda<Moment>,
    /// The chain's latest cut, at the last poll.
    latest: Option<Cut>,
}

/// What a watch is counted against: a tenant's streams, or the answers that it is reading.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Quota {
    tenant: String,
    of_answers: bool,
}

/// What is counted against a quota.
#[derive(Clone, Copy, Default)]
struct Held {
    watches: usize,
    queries: usize,
}

impl Quota {
    fn of(watch: &Watch) -> Self {
        Quota { tenant: watch.tenant.clone(), of_answers: matches!(watch.begin, Begin::Answer { .. }) }
    }
}

impl Watches {
    pub(super) fn new(layout: &Layout) -> Self {
        Watches {
            evaluators: Evaluators::new(layout),
            watches: BTreeMap::new(),
            held: BTreeMap::new(),
            room: Room::new(usize::MAX),
            due: Vec::new(),
            for_chain: Agenda::new(),
            deadlines: Agenda::new(),
            latest: None,
        }
    }

    pub(super) fn can_be_served(&self) -> bool {
        self.evaluators.have_loaded()
    }

    pub(super) fn open(
        &mut self,
        io: &mut dyn Io,
        cluster: &mut Cluster,
        ticket: Ticket,
        watch: Watch,
        start: Start,
    ) -> Result<(), Refusal> {
        let quota = Quota::of(&watch);
        let held = self.held.get(&quota).copied().unwrap_or_default();
        let (nth, queries) = (held.watches + 1, held.queries + watch.queries.len());
        if nth > STREAMS_PER_TENANT {
            let limit = format!("a tenant may have {STREAMS_PER_TENANT} streams at one gateway; close some");
            return Err(Code::TooManyStreams.because(limit));
        }
        if queries > WATCHED_PER_TENANT {
            let limit = format!("a tenant's streams at one gateway may name {WATCHED_PER_TENANT} queries in all");
            return Err(Code::TooManyStreams.because(limit));
        }
        if !quota.of_answers {
            self.room.take(nth - 1, io.now())?;
        }
        let around = &mut Around { io, cluster, evaluators: &mut self.evaluators };
        self.watches.insert(ticket, Box::new(Watching::new(around, ticket, watch, start)));
        self.held.insert(quota, Held { watches: nth, queries });
        Ok(())
    }

    pub(super) fn credit(&mut self, io: &mut dyn Io, ticket: Ticket, weight: usize) {
        if let Some(watching) = self.watches.get_mut(&ticket) {
            watching.credit(io, weight);
        }
    }

    pub(super) fn remove(&mut self, io: &mut dyn Io, ticket: Ticket) -> Option<Box<Watching>> {
        let mut watching = self.watches.remove(&ticket)?;
        watching.unsubscribe(io, &mut self.evaluators);
        self.for_chain.set(ticket, None);
        self.deadlines.set(ticket, None);
        let quota = Quota::of(&watching.wanted);
        if !quota.of_answers {
            self.room.give_back();
        }
        if let Some(Held { watches: watches @ 2.., queries }) = self.held.remove(&quota) {
            self.held.insert(quota, Held { watches: watches - 1, queries: queries - watching.wanted.queries.len() });
        }
        Some(watching)
    }

    pub(super) fn end_all(&mut self, io: &mut dyn Io, cluster: &mut Cluster, refusal: &Refusal) {
        while let Some(&ticket) = self.watches.keys().next() {
            self.end(io, cluster, ticket, Over::Refused(refusal.clone()));
        }
    }

    pub(super) fn looked_up(&mut self, io: &mut dyn Io, cluster: &mut Cluster, ticket: Ticket, reply: protocol::Reply) {
        self.act(io, cluster, ticket, |watching, around| watching.looked_up(around, reply));
    }

    pub(super) fn handle(
        &mut self,
        io: &mut dyn Io,
        cluster: &mut Cluster,
        link: Link,
        event: Event,
    ) -> Result<(), Stop> {
        match self.evaluators.handle(io, link, event)? {
            Some(News::Said(ticket, reply)) => {
                self.watches.get_mut(&ticket).expect("a watch that ends gives up its seat").hear(reply);
                self.due.push(ticket);
            }
            Some(News::Moves(moves)) => {
                for (ticket, urge) in moves {
                    self.act(io, cluster, ticket, |watching, around| watching.relocate(around, urge));
                }
            }
            None => {}
        }
        Ok(())
    }

    pub(super) fn poll(&mut self, io: &mut dyn Io, cluster: &mut Cluster) -> Moment {
        self.follow_chain(cluster);
        while let Some(ticket) = self.deadlines.take(Moment::START, io.now()) {
            self.due.push(ticket);
        }
        for ticket in std::mem::take(&mut self.due) {
            let Some(watching) = self.watches.get_mut(&ticket) else { continue };
            match watching.advance(&mut Around { io, cluster, evaluators: &mut self.evaluators }) {
                Ok(Wait { chain, deadline }) => {
                    self.for_chain.set(ticket, chain);
                    self.deadlines.set(ticket, (deadline < Moment::NEVER).then_some(deadline));
                }
                Err(over) => self.end(io, cluster, ticket, over),
            }
        }
        self.evaluators.poll(io).min(self.deadlines.first().unwrap_or(Moment::NEVER))
    }

    /// Makes due the watches whose cut or position the chain has reached.
    fn follow_chain(&mut self, cluster: &Cluster) {
        let chain = &cluster.cuts.chain;
        let Some(latest) = chain.latest().filter(|&latest| self.latest != Some(latest)) else { return };
        self.latest = Some(latest);
        let point = chain.at(latest).expect("the chain has its latest cut");
        let sources = (0..cluster.network.sources.len()).map(SourceId);
        let positions = sources.map(|source| (Producer::Source(source), point.position(source).0));
        for (log, reached) in positions.chain([(Producer::Registry, point.registry().0), (Producer::Cuts, latest.0)]) {
            while let Some(ticket) = self.for_chain.take((log, 0), (log, reached)) {
                self.due.push(ticket);
            }
        }
    }

    /// Lets a watch, if it is still there, take note of something. It goes on at the next poll.
    fn act(
        &mut self,
        io: &mut dyn Io,
        cluster: &mut Cluster,
        ticket: Ticket,
        action: impl FnOnce(&mut Watching, &mut Around) -> Result<(), Refusal>,
    ) {
        let Some(watching) = self.watches.get_mut(&ticket) else { return };
        match action(watching, &mut Around { io, cluster, evaluators: &mut self.evaluators }) {
            Ok(()) => self.due.push(ticket),
            Err(refusal) => self.end(io, cluster, ticket, Over::Refused(refusal)),
        }
    }

    fn end(&mut self, io: &mut dyn Io, cluster: &mut Cluster, ticket: Ticket, over: Over) {
        let opened = self.remove(io, ticket).is_some_and(|watching| watching.opened);
        let reply = match over {
            Over::Answered => return,
            Over::Refused(refusal) if opened && refusal.code == Code::Unavailable => Reply::Interrupted,
            Over::Refused(refusal) => Reply::Refused(refusal),
        };
        cluster.replies.push((ticket, reply));
    }
}
