//! Sends the catalog to the hosts' supervisors. [`cutwater_protocol::catalog`] has the protocol.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_control::Controller;
use cutwater_protocol::{
    ClusterId, History, ToldBranches,
    catalog::{CatalogTag, Follow, FromSupervisor, StoredCatalog},
    log::{Reply, Request, envelope::Notice},
};
use cutwater_runtime::{Instant, Io, Link};
use cutwater_topology::Catalog;

use crate::{
    consensus::Peers,
    machine::StateMachine,
    replica::{Replica, ReplyTo},
};

/// A replica that is recovering, or has no leader, asks one supervisor for a later catalog this often. An ordinary restart is over by then.
const ASKING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Supervisors {
    /// That of this server, once it knows.
    cluster: Option<ClusterId>,
    /// Those that have yet to get an answer.
    waiting: BTreeMap<Link, Follow>,
    /// Those that have been told this server's cluster and history, and the version of that.
    told: (BTreeSet<Link>, u64),
    told_branches: BTreeMap<Link, ToldBranches>,
    /// Those that have handed on the catalog of another network or history.
    foreign: BTreeSet<Link>,
    /// The catalog with which they were last compared, unless one has asked since.
    compared: Option<CatalogTag>,
    /// While the replica is recovering or has no leader, when it is next to ask for a catalog.
    next_asking: Option<Instant>,
    /// The latest that it has been given since.
    relayed: StoredCatalog,
    /// Its host's version 0, once a supervisor has wanted that.
    first: Option<StoredCatalog>,
    /// The latest stored catalog that has been vouched for, and the digest of its ids.
    vouched: (CatalogTag, Option<u64>),
}

impl Supervisors {
    /// Takes a message on a link of `Service::Catalog`, or with `None` its end. Heartbeats are for the controller, and probes too if it `leads`. `own` is this host's catalog, and `logged` are
    /// those in the registry's latest entries.
    pub(crate) fn handle(
        &mut self,
        io: &mut dyn Io,
        link: Link,
        message: Option<FromSupervisor>,
        (own, logged): (&Catalog, &[CatalogTag]),
        controller: Option<&mut Controller>,
        leads: bool,
    ) {
        let Some(message) = message else {
            self.waiting.remove(&link);
            self.told.0.remove(&link);
            self.told_branches.remove(&link);
            self.foreign.remove(&link);
            return;
        };
        match (message, controller) {
            (FromSupervisor::Follow(follow), _) => {
                self.waiting.insert(link, follow);
                self.compared = None;
            }
            (FromSupervisor::Heartbeat { host, processes, report }, Some(controller)) => {
                controller.on_heartbeat(io.now(), &host, processes, report);
            }
            (FromSupervisor::Probe { id, host }, Some(controller)) if leads => {
                let result = controller.probe(io.now(), &host);
                io.send(link, &Notice::Probed(id, result));
            }
            (FromSupervisor::Catalog(later), _) if later.tag.version > self.relayed.tag.version => {
                let follows = |it: Catalog| it.cluster == own.cluster && !it.undoes_moves_of(own);
                if logged.contains(&later.tag)
                    && Catalog::decode_unless_staged(&later.bytes, Some(own)).is_ok_and(follows)
                {
                    self.relayed = later;
                } else {
                    self.foreign.insert(link);
                }
            }
            _ => {}
        }
    }

    /// Tells the supervisors this server's cluster, once it has one. Call it before each [`Supervisors::poll`].
    pub(crate) fn name_cluster(&mut self, io: &mut dyn Io, peers: &Peers) {
        if self.told.1 != peers.history_version() {
            (self.told, self.compared) = ((BTreeSet::new(), peers.history_version()), None);
        }
        let Some(cluster) = peers.cluster().filter(|_| self.cluster.is_none() || self.compared.is_none()) else {
            return;
        };
        if self.cluster.replace(cluster).is_none() {
            self.relayed = StoredCatalog::default();
        }
        for &link in self.waiting.keys().filter(|&&link| self.told.0.insert(link)) {
            io.send(link, &describe(cluster, peers.history(), self.told_branches.entry(link).or_default()));
        }
    }

    /// Has a node that [is not confirmed](cutwater_runtime::CatalogCheck) link to this server only by the registry's catalog.
    /// A recovering replica may have an undone one. Version 0, which only a host knows, is never undone. Gives the digest.
    pub(crate) fn vouch(&mut self, io: &mut dyn Io, registry: &Replica, own: &Catalog) -> Option<u64> {
        match registry.machine().filter(|_| !registry.group.is_recovering()) {
            Some(StateMachine::Registry(state)) if state.catalog.stored.tag.version > 0 => {
                let StoredCatalog { tag, bytes, .. } = &state.catalog.stored;
                if self.vouched.0 != *tag {
                    self.vouched = (*tag, Catalog::ids_digest_in(bytes));
                }
            }
            _ if own.version > 0 => self.vouched = Default::default(),
            _ if matches!(self.vouched, (CatalogTag { version: 0, .. }, Some(_))) => {}
            _ => self.vouched = (CatalogTag::default(), Some(own.ids_digest())),
        }
        io.vouch_for(self.vouched.1);
        self.vouched.1
    }

    /// Answers those whose catalog is not the one in this server's replica of the registry: at each tick, and when either changes.
    /// `own` is this host's catalog, and `history` this server's.
    pub(crate) fn poll(
        &mut self,
        io: &mut dyn Io,
        registry: &mut Replica,
        (own, history): (&Catalog, &History),
        ticked: bool,
    ) {
        let Some(StateMachine::Registry(state)) = registry.machine() else { return };
        if self.compared.replace(state.catalog.stored.tag) == self.compared && !ticked {
            return;
        }
        if !registry.group.is_recovering() && registry.group.knows_leader() {
            (self.next_asking, self.relayed) = (None, StoredCatalog::default());
        }
        let next_asking = self.next_asking.get_or_insert(io.now() + ASKING_INTERVAL);
        let stored = std::cmp::max_by_key(&self.relayed, &state.catalog.stored, |stored| stored.tag.version).clone();
        self.waiting.retain(|&link, &mut Follow { id, has, cluster }| {
            let (version, asker) = (stored.tag.version, ReplyTo { link, id });
            let is_ahead = has.is_some_and(|has| has.version > version);
            let is_ours = cluster == self.cluster && !self.foreign.contains(&link);
            if version > 0 && has.is_none_or(|has| has.version < version) {
                let told = self.told_branches.entry(link).or_default();
                self.cluster.inspect(|&cluster| io.send(link, &describe(cluster, history, told)));
                asker.reply(io, Reply::Catalog(stored.clone()));
            } else if has.is_none() && own.version == 0 {
                asker.reply(io, Reply::Catalog(self.first.get_or_insert_with(|| StoredCatalog::new(own)).clone()));
            } else if has.is_some_and(|has| has.version > 0 && has != stored.tag) && registry.serving_term().is_some() {
                registry.accept(io, asker, (Request::Catalog, None), None);
            } else if is_ahead && is_ours && io.now() >= *next_asking {
                *next_asking = io.now() + ASKING_INTERVAL;
                asker.reply(io, Reply::CatalogWanted);
            } else {
                return true;
            }
            false
        });
    }
}

fn describe(cluster: ClusterId, History { branches, logs, seats }: &History, told: &mut ToldBranches) -> Notice {
    let news = branches.as_ref().and_then(|all| told.news(all.iter().map(|(&id, branch)| (id, branch))));
    Notice::Cluster(cluster, History { branches: None, logs: logs.clone(), seats: seats.clone() }, news)
}
