//! A log server's part in the [move of logs](crate::consensus::Group::enter_generation) between sets: it copies those that are to come, gives
//! of those that are to go, says how far each is, and deletes those that the catalog has left with another set.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    ClusterId,
    report::{MoveReport, Transit},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, ReconnectingLink, Service, decode};
use cutwater_topology::{Publisher, SourceId};

use super::LogServer;
use crate::{
    consensus::{Coverage, Piece, TICK, Want, first_term},
    replica::Replica,
    startup,
    storage::departures,
};

/// The pause after a piece that has brought all there was, while the log is being sealed. Before that it is a tick.
const SEALING_PAUSE: Duration = Duration::from_millis(10);
/// A giver is left if it has not answered by then.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// A copy is near its original if it has had all of that within this time.
const NEAR: Duration = Duration::from_secs(1);

type Question = (Option<ClusterId>, SourceId, Want);
type Answer = (SourceId, Option<Piece>);

pub(super) struct Moving {
    /// Tells this process from any other in its seat.
    nonce: u64,
    /// That of the move which the rest is of.
    generation: u64,
    /// That of the last to have been concluded.
    pub(super) concluded: u64,
    givers: BTreeMap<NodeId, ReconnectingLink>,
    copies: BTreeMap<SourceId, Copying>,
    pub(super) report: Option<MoveReport>,
}

struct Copying {
    /// The servers of the log, with the one to ask first.
    givers: Vec<NodeId>,
    /// The link on which an answer is awaited.
    asked_on: Option<Link>,
    /// When that is given up, or else when the next question is due.
    due: Instant,
    had_all: Option<Instant>,
}

impl Moving {
    pub(super) fn new(nonce: u64) -> Self {
        Moving { nonce, generation: 0, concluded: 0, givers: BTreeMap::new(), copies: BTreeMap::new(), report: None }
    }
}

impl LogServer {
    /// Tells each replica what the catalog says of its log's place. Call it with each catalog, before the replicas do anything by that.
    pub(super) fn place_logs(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let (catalog, moving) = (self.catalog.clone(), &mut self.moving);
        let (places, held) = (&catalog.logs, catalog.layout.logs_at(self.me));
        moving.concluded = places.moved.values().map(|place| place.generation).max().unwrap_or(0);
        let generation = places.moving.as_ref().map_or(0, |it| it.generation);
        if std::mem::replace(&mut moving.generation, generation) != generation {
            std::mem::take(&mut moving.givers).values().filter_map(|it| it.link()).for_each(|link| io.close(link));
            for source in std::mem::take(&mut moving.copies).into_keys() {
                let found = self.replicas.binary_search_by_key(&Publisher::Source(source), |replica| replica.log);
                found.map_or(Ok(()), |at| self.replicas[at].group.leave_giver())?;
            }
        }
        for Replica { log, group, .. } in &mut self.replicas {
            let (place, destination) = (places.place(*log), places.destination(*log));
            if place.is_none() && destination.is_none() {
                continue;
            }
            let arrival = place.and_then(|place| place.arrival);
            // A restart by the catalog before would find it dormant, with a promise to keep.
            let must_wait = catalog.is_unsaved && arrival.is_some_and(|it| group.term() < first_term(it.generation));
            if held.contains(log) && !must_wait {
                let has_copied = arrival.is_some_and(|it| it.nonces.contains(&moving.nonce));
                group.enter_generation(
                    place.map_or(0, |it| it.generation),
                    arrival.map_or(0, |it| it.index),
                    has_copied,
                );
                group
                    .seal_for(places.moving.as_ref().filter(|it| it.is_sealing).and(destination).and(Some(generation)));
            } else {
                group.make_dormant();
            }
            if let (Publisher::Source(source), Some(turn)) =
                (*log, destination.iter().flatten().position(|&it| it == self.me))
            {
                let mut givers = catalog.layout.copies(*log);
                givers.rotate_left(turn);
                moving.copies.entry(source).or_insert(Copying {
                    givers,
                    asked_on: None,
                    due: Instant::START,
                    had_all: None,
                });
            }
        }
        self.peers.follow_moves(&catalog);
        Ok(())
    }

    /// Whether the catalog has a replica's log with another set.
    pub(super) fn is_foreign(&self, replica: &Replica) -> bool {
        replica.group.is_dormant() && !self.catalog.layout.logs_at(self.me).contains(&replica.log)
    }

    /// Lets the logs that a note covers do without recovery. Those that have arrived since are not among them. An earlier catalog than
    /// the note's does not show which have left.
    pub(super) fn resume(&mut self, Coverage { last, generation, .. }: Coverage) {
        let (places, knows_the_moves) = (&self.catalog.logs, generation <= self.moving.concluded);
        for Replica { log, group, .. } in self.replicas.iter_mut().take_while(|it| Some(it.log) <= last) {
            let is_new = places.place(*log).and_then(|it| it.arrival).is_some_and(|it| it.generation > generation);
            if !group.is_dormant() && !is_new && (knows_the_moves || !matches!(log, Publisher::Source(_))) {
                group.resume();
            }
        }
    }

    /// Takes an event on a link of `Service::Copy`.
    pub(super) fn handle_copying(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match event {
            Event::Received(question) if !link.dialed => {
                let (cluster, source, want): Question = decode(&question)?;
                let is_sound =
                    |&at: &usize| !self.replicas[at].group.is_recovering() && !self.replicas[at].is_in_doubt();
                let found = self.find(Publisher::Source(source)).filter(is_sound);
                let mut piece = None;
                if let Some(at) = found.filter(|_| self.peers.has_caught_up() && self.peers.cluster() == cluster) {
                    self.resting.wake(at);
                    piece = self.replicas[at].group.give(want)?;
                }
                io.send(link, &(source, piece));
            }
            Event::Received(answer) => {
                let (source, piece): Answer = decode(&answer)?;
                self.on_piece(io, link, source, piece)?;
            }
            Event::Closed => self.lose_giver(io, link)?,
        }
        Ok(())
    }

    fn on_piece(&mut self, io: &mut dyn Io, link: Link, source: SourceId, piece: Option<Piece>) -> Result<(), Fatal> {
        let copying = self.moving.copies.get_mut(&source).filter(|copying| copying.asked_on == Some(link));
        let found = self.replicas.binary_search_by_key(&Publisher::Source(source), |replica| replica.log);
        let (Some(copying), Ok(at)) = (copying, found) else { return Ok(()) };
        let (group, is_refused) = (&mut self.replicas[at].group, piece.is_none());
        let is_sealing = self.catalog.logs.moving.as_ref().is_some_and(|it| it.is_sealing);
        self.resting.wake(at);
        let has_all = piece.map_or(Ok(false), |piece| group.take(io, self.moving.generation, piece))?;
        (copying.asked_on, copying.due) = (None, io.now());
        copying.had_all = has_all.then_some(io.now()).or(copying.had_all);
        if has_all || is_refused {
            copying.due = io.now() + if is_sealing { SEALING_PAUSE } else { TICK };
        }
        // Only the leader may know that the last entries are committed.
        if has_all && is_sealing || is_refused {
            copying.givers.rotate_left(1);
            group.leave_giver()?;
        }
        Ok(())
    }

    fn lose_giver(&mut self, io: &mut dyn Io, link: Link) -> Result<(), Fatal> {
        self.moving
            .givers
            .get_mut(&link.peer)
            .filter(|it| it.link() == Some(link))
            .into_iter()
            .for_each(|it| it.on_closed());
        for source in Vec::from_iter(self.moving.copies.keys().copied()) {
            let copying = self.moving.copies.get_mut(&source).expect("a log that it copies");
            // The next process there may have another snapshot.
            if link.dialed && copying.givers[0] == link.peer && copying.asked_on.is_none_or(|it| it == link) {
                copying.asked_on = Some(link);
                self.on_piece(io, link, source, None)?;
            }
        }
        Ok(())
    }

    /// Asks for the next pieces, and has the controller told of any progress. Says when to be polled again.
    pub(super) fn copy_logs(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let (now, mut deadline, mut silent) = (io.now(), Instant::NEVER, Vec::new());
        let Moving { generation, givers, copies, .. } = &mut self.moving;
        for (&source, copying) in copies.iter_mut().filter(|_| self.peers.has_caught_up() && !self.wal.is_full()) {
            let found = self.replicas.binary_search_by_key(&Publisher::Source(source), |replica| replica.log);
            if now < copying.due {
                deadline = deadline.min(copying.due);
            } else if let Some(link) = copying.asked_on {
                silent.push(link);
            } else if let Some(want) = found.ok().and_then(|at| self.replicas[at].group.want(*generation)) {
                let node = copying.givers[0];
                let giver = givers.entry(node).or_insert_with(|| ReconnectingLink::new(node, Service::Copy));
                giver.dial(io);
                let Some(link) = giver.link() else { continue };
                let question: Question = (self.peers.cluster(), source, want);
                io.send(link, &question);
                (copying.asked_on, copying.due) = (Some(link), now + ANSWER_TIMEOUT);
            }
        }
        for link in silent {
            io.close(link);
            self.lose_giver(io, link)?;
        }
        let report = self.describe_move(now);
        if std::mem::replace(&mut self.moving.report, report) != self.moving.report {
            self.reporter.expedite();
        }
        Ok(deadline)
    }

    fn describe_move(&self, now: Instant) -> Option<MoveReport> {
        let moving = self.catalog.logs.moving.as_ref().filter(|_| self.peers.has_caught_up())?;
        let transit = |&source: &SourceId| {
            let replica = &self.replicas[self.find(Publisher::Source(source))?];
            let transit = match self.moving.copies.get(&source) {
                None => Transit::Sealed(replica.group.attested_end(moving.generation)?),
                Some(_) if moving.is_sealing => Transit::Copied(replica.group.committed_end()?),
                Some(copying) => {
                    copying.had_all.filter(|&at| now - at < NEAR && !replica.is_replaying()).and(Some(Transit::Near))?
                }
            };
            Some((source, transit))
        };
        let logs = moving.to.keys().filter_map(transit).collect();
        Some(MoveReport { generation: moving.generation, nonce: self.moving.nonce, logs })
    }

    /// Deletes a log that the catalog has left with another set, if there is one that no thread works on.
    pub(super) fn drop_a_log(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let (catalog, me) = (&self.catalog, self.me);
        let generation_of_end = |replica: &Replica| {
            let generation = catalog.logs.place(replica.log).filter(|_| replica.group.is_dormant())?.generation;
            // One of a later generation has come back, by a catalog that this server lacks.
            let is_over =
                replica.group.term() < first_term(generation) && !startup::is_wanted(catalog, me, replica.log);
            (is_over && !replica.has_jobs()).then_some(generation)
        };
        let found = self.replicas.iter().enumerate().find_map(|(at, it)| Some((at, generation_of_end(it)?)));
        let Some((at, generation)) = found.filter(|_| !catalog.is_unsaved && self.adding.is_none()) else {
            return Ok(());
        };
        let mut replica = self.rearrange(|replicas| replicas.remove(at));
        replica.give_up_requests(io);
        self.outlet.withdraw(io, replica.log)?;
        let name = replica.group.store().files.log.clone();
        drop(replica);
        departures::record(&*io.disk(), &name, generation)?;
        tracing::info!(log = name, "has deleted a log that other servers have");
        Ok(())
    }

    /// Adds or removes replicas, and mends what goes by their indexes.
    pub(super) fn rearrange<T>(&mut self, change: impl FnOnce(&mut Vec<Replica>) -> T) -> T {
        let compacting = self.replicas.get(self.compacting).map(|replica| replica.log);
        let result = change(&mut self.replicas);
        self.replicas.sort_by_key(|replica| replica.log);
        self.compacting = compacting.and_then(|log| self.find(log)).unwrap_or(0);
        self.resting.wake_all();
        result
    }
}
