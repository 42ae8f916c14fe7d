//! What a log server says in a [roll call](crate::consensus), and what it tells the operator while it waits.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{ConfirmedWrite, SeenCut, Succession, Waiting};
use cutwater_runtime::{Event, Instant, Io, Link, NodeId};
use cutwater_topology::{Catalog, Publisher, Roster, SourceId};

use super::LogServer;
use crate::{
    consensus::{Holdings, Lack, Loss, Obstacle, Seal, Testimony},
    replica::Replica,
};

/// How often it logs why it waits.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);
/// The hosts of a cluster start within about this time of each other, which is not worth a warning.
const USUAL_START: Duration = Duration::from_secs(10);
const RECOVER: &str = "run `cutwater recover`, which says what is lost, and restore its backup as a new cluster";

/// Tells the log and the gateways why a server waits.
#[derive(Default)]
pub(super) struct Announcer {
    waiting: Option<Waiting>,
    next_complaint: Option<Instant>,
    /// The gateways that have asked.
    links: BTreeSet<Link>,
}

impl Announcer {
    /// Takes an event on a link of `Service::Waiting`.
    pub(super) fn handle(&mut self, io: &mut dyn Io, link: Link, event: &Event) {
        if let Event::Received(_) = event {
            self.links.insert(link);
            io.send(link, &self.waiting);
        } else {
            self.links.remove(&link);
        }
    }

    /// Whether the cluster may have lost confirmed writes. It then changes nothing.
    pub(super) fn is_halted(&self) -> bool {
        matches!(self.waiting, Some(Waiting::ForOperator(_)))
    }

    fn announce(&mut self, io: &mut dyn Io, waiting: Option<Waiting>) {
        if self.waiting != waiting {
            self.links.iter().for_each(|&link| io.send(link, &waiting));
            let was_halted = self.is_halted();
            self.waiting = waiting;
            if was_halted != self.is_halted() || self.waiting.is_none() {
                self.next_complaint = None;
            }
        }
        let patience = if self.is_halted() { Duration::ZERO } else { USUAL_START };
        let Some(waiting) = &self.waiting else { return };
        if io.now() >= *self.next_complaint.get_or_insert(io.now() + patience) {
            self.next_complaint = Some(io.now() + COMPLAINT_INTERVAL);
            match waiting {
                Waiting::ForServers(why) => tracing::warn!("{why}. {}", Waiting::FOR_SERVERS_ADVICE),
                Waiting::ForOperator(why) => tracing::error!("{why}"),
            }
        }
    }
}

impl LogServer {
    /// Why it takes no part, or changes nothing, if that has lasted.
    pub fn waiting(&self) -> Option<&Waiting> {
        self.announcer.waiting.as_ref()
    }

    /// The same new server, which testifies to the moves that other hosts have told its own of.
    pub fn with_successions(mut self, mut successions: Vec<Succession>) -> io::Result<Self> {
        let known = self.catalog.layout.addresses();
        successions.retain(|it| it.address.incarnation > known.incarnation(it.server));
        self.successions = successions;
        self.take_stock().map(|()| self)
    }

    /// Tells its [`Peers`](crate::consensus::Peers) how far its logs have come, and what it knows of the others.
    pub(super) fn take_stock(&mut self) -> io::Result<()> {
        self.count_logs().map(|()| self.testify())
    }

    /// The first half of that, whose cost goes by its own logs.
    pub(super) fn count_logs(&mut self) -> io::Result<()> {
        self.replicas.iter_mut().try_for_each(Replica::look_ahead)?;
        let cuts = self.replicas.first().and_then(Replica::last_cut);
        let holdings = Holdings {
            cut: cuts.and_then(|it| {
                Some(SeenCut { epoch: it.epoch?, time: it.time, cut: it.cut, branch: it.lineage.branch_at(it.cut) })
            }),
            catalog: self.replicas.iter().flat_map(Replica::catalogs_ahead).map(|it| it.version).max().unwrap_or(0),
            has_parked_logs: self.has_parked_logs,
        };
        let logs = self.replicas.iter().map(|replica| (replica.log, replica.group.log_end())).collect();
        self.peers.set_logs(logs, holdings);
        Ok(())
    }

    /// The second half, which at a server of the cut log goes through all logs.
    pub(super) fn testify(&mut self) {
        let cuts = self.replicas.first().and_then(Replica::last_cut);
        let is_known = |&source: &SourceId| cuts.is_some() && self.catalog.source_name(source).is_some();
        let sources = (0..).map(SourceId).take_while(is_known);
        let head = |log| {
            let head = cuts?.head(slot(log)).max(self.cutter.as_ref()?.sequencer.furthest(log));
            (head.end.index > 0).then_some((log, (head.end, head.position)))
        };
        let heads = sources.map(Publisher::Source).chain([Publisher::Registry]).filter_map(head).collect();
        let testimony = Testimony {
            heads,
            cut: self.cut_dispatcher.seen().map(|seen| seen.cut).unwrap_or_default().max(self.latest_cut.cut),
            catalog: self.catalog.version,
            logs_moved_in: self.catalog.logs.changed_in,
            are_logs_moving: self.catalog.logs.moving.is_some(),
            successions: self.successions.clone(),
            roster: self.latest_roster(),
        };
        self.peers.set_testimony(testimony);
    }

    /// If it hears the hosts: the roster of its host's catalog, or of a later one in its replica of the registry.
    fn latest_roster(&mut self) -> Option<Arc<Roster>> {
        self.peers.summons.as_ref()?;
        let logged = self.replicas.iter().take(2).find_map(Replica::latest_catalog_ahead);
        let later = logged.filter(|it| it.tag.version > self.catalog.version);
        let basis = (self.catalog.version, later.map(|it| it.tag));
        self.roster.take_if(|_| self.roster_basis != basis);
        self.roster_basis = basis;
        let read = || later.and_then(|it| self.catalog.roster_in(&it.bytes)).unwrap_or_else(|| self.catalog.roster());
        Some(self.roster.get_or_insert_with(|| read().into()).clone())
    }

    /// Notes the confirmed writes that it has heard of, but for those of its own logs, which would go back with the notes.
    pub(super) fn note_writes(&mut self, io: &mut dyn Io, ticked: bool) {
        let is_of_another_set = |write: &ConfirmedWrite| {
            self.replicas
                .binary_search_by_key(&write.log, |it| it.log)
                .map_or(true, |at| self.replicas[at].group.is_dormant())
        };
        let mut new = self.peers.confirmed.take_news();
        new.retain(is_of_another_set);
        let all = self.peers.confirmed.iter().map(|(_, write)| write).filter(|write| is_of_another_set(write));
        self.noted_writes.note(&*io.disk(), new, all);
        if ticked {
            self.noted_writes.sync(io);
        }
    }

    pub(super) fn announce_waiting(&mut self, io: &mut dyn Io) {
        let (catalog, now) = (&*self.catalog, io.now());
        let waiting = match (self.peers.loss(now), self.peers.obstacle(now)) {
            (Some(loss), _) => Some(Waiting::ForOperator(describe(catalog, loss))),
            (None, Some(Obstacle::Unheard(servers))) => Some(Waiting::ForServers(format!(
                "{} waits to hear from {}",
                name(catalog, self.me),
                names(catalog, servers),
            ))),
            (None, Some(Obstacle::UnheardHosts(hosts))) => Some(Waiting::ForServers(format!(
                "{} waits to hear from every host, as any may know of writes that its folder lacks, and has yet to hear {} (if \
                 those cannot be started, and no folder has gone back, run `cutwater do-without` on {})",
                name(catalog, self.me),
                hosts.join(", "),
                match self.cutter {
                    Some(_) => "its host".to_owned(),
                    None => format!("two of the hosts of {}", names(catalog, &catalog.layout.copies(Publisher::Cuts))),
                },
            ))),
            (None, Some(Obstacle::OldCatalogs(servers))) => Some(Waiting::ForServers(format!(
                "{} waits for the latest catalog to reach {}",
                name(catalog, self.me),
                names(catalog, servers),
            ))),
            _ => None,
        };
        self.announcer.announce(io, waiting);
    }
}

/// Who is behind whom, and the ways on.
fn describe(catalog: &Catalog, loss: &Loss) -> String {
    match loss {
        Loss::Unsealed(seals) => {
            let describe = |&(server, seal): &(NodeId, Seal)| {
                let state = match seal {
                    Seal::Intact => "sealed",
                    Seal::Broken => "a copy",
                    Seal::Damaged => "damaged or outdated",
                    Seal::Missing => "empty, or not yet refilled",
                };
                format!("that of {} is {state}", name(catalog, server))
            };
            format!(
                "confirmed writes may be lost, as fewer than two of a log's three folders are sealed: {}. Nothing has been \
                 changed. Start the hosts on their latest folders. If copies are the latest, as after a move to new disks, run \
                 `cutwater reseal` on their hosts. If the latest are gone, {RECOVER}",
                Vec::from_iter(seals.iter().map(describe)).join("; "),
            )
        }
        Loss::Behind { servers, witness, lacks } => describe_lack(catalog, servers, &name(catalog, *witness), *lacks),
        Loss::BehindHost { servers, host, lacks } => {
            describe_lack(catalog, servers, &format!("the host {host}"), *lacks)
        }
        Loss::Moved { servers, server, host } => format!(
            "history has gone back: {} has moved to {host}, and {} are from before that. Nothing has been changed. Start the \
             hosts on their latest folders. If those are gone, {RECOVER}",
            catalog.layout.nodes.get(server).map_or("a log server", |node| &node.name),
            names(catalog, servers),
        ),
        Loss::Forked(one, other) => format!(
            "the folders of {} and {} have different histories, as when a cluster has gone on from folders that were put back. \
             Nothing has been changed. Start the hosts on folders of one history, or one of a log's three on an empty one. Or \
             {RECOVER}",
            name(catalog, *one.min(other)),
            name(catalog, *one.max(other)),
        ),
    }
}

fn describe_lack(catalog: &Catalog, servers: &[NodeId], witness: &str, lacks: Lack) -> String {
    let lacks = match lacks {
        Lack::Entries { log: Publisher::Source(source), position } => {
            let source = catalog.source_name(source).map_or(format!("number {}", source.0), str::to_owned);
            format!("entries of the source {source}, up to position {}, that they lack", position.0)
        }
        Lack::Entries { .. } => "entries of the registry that they lack".to_owned(),
        Lack::Branch => "a later start of theirs, and they lack all since".to_owned(),
        Lack::Cuts { has, known } => format!("cut {}, and their cut log ends at cut {}", known.0, has.0),
        Lack::Catalog { has, known } => format!("version {known} of the catalog, and their registry has {has}"),
    };
    format!(
        "history has gone back: {} are behind {witness}, which knows of {lacks}. Nothing has been changed. Start the hosts on \
         their latest folders. If those are gone, {RECOVER}",
        names(catalog, servers),
    )
}

fn names<'a>(catalog: &Catalog, servers: impl IntoIterator<Item = &'a NodeId>) -> String {
    Vec::from_iter(servers.into_iter().map(|&server| name(catalog, server))).join(", ")
}

fn name(catalog: &Catalog, server: NodeId) -> String {
    let node = catalog.layout.nodes.get(&server);
    node.map_or(format!("the log server with the id {}", server.0), |node| format!("{} on {}", node.name, node.host))
}
