//! Sends the catalog to the hosts' supervisors. [`cutwater_protocol::catalog`] has the protocol.
//!
//! The registry can lose entries, as when a disk is trusted by force, and the catalog then goes back. The fence never does, so a host
//! that went back to before a log server's move would stop the one that counts, and start one that is shut out. So the registry's
//! leader first puts such a move back into the catalog.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    ClusterId,
    catalog::{CatalogTag, Follow, FromSupervisor, StoredCatalog},
    log::{Command, Reply, Request, envelope::Notice},
};
use cutwater_runtime::{AddressBook, Event, Fatal, Instant, Io, Link, decode};
use cutwater_topology::Catalog;

use crate::{
    cutter::Cutter,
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
    /// What each has said of its catalog, and been told.
    introduced: BTreeMap<Link, Introduction>,
    /// The catalog with which they were last compared.
    compared: CatalogTag,
    /// While the replica is recovering or has no leader, when it is next to ask for a catalog.
    next_asking: Option<Instant>,
    /// The latest that it has been given since.
    relayed: StoredCatalog,
    /// A catalog of the registry that was found to have all of some moves.
    checked: (CatalogTag, AddressBook),
}

#[derive(Default)]
struct Introduction {
    /// The cluster that a supervisor's catalog is of, if it knows.
    cluster: Option<ClusterId>,
    /// Whether it can be told this server's cluster, and has yet to be.
    wants_cluster: bool,
    /// Whether it has offered the catalog of another network or layout.
    is_foreign: bool,
}

impl Supervisors {
    /// Takes an event on a link of `Service::Catalog`. Heartbeats are for the cutter.
    pub(crate) fn handle(
        &mut self,
        now: Instant,
        link: Link,
        event: Event,
        own: &Catalog,
        cutter: Option<&mut Cutter>,
    ) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            self.waiting.remove(&link);
            self.introduced.remove(&link);
            return Ok(());
        };
        let (message, rest) = postcard::take_from_bytes(&message).map_err(Fatal::malformed::<FromSupervisor>)?;
        match (message, cutter) {
            (FromSupervisor::Follow(follow), _) => {
                let first = || Introduction { wants_cluster: !rest.is_empty(), ..Introduction::default() };
                self.introduced.entry(link).or_insert_with(first).cluster =
                    if rest.is_empty() { None } else { decode(rest)? };
                self.waiting.insert(link, follow);
            }
            (FromSupervisor::Heartbeat { host, processes }, Some(cutter)) => {
                cutter.on_heartbeat(now, &host, processes, (!rest.is_empty()).then(|| decode(rest)).transpose()?);
            }
            (FromSupervisor::Catalog(later), _) if later.tag.version > self.relayed.tag.version => {
                let Some(sender) = self.introduced.get_mut(&link) else { return Ok(()) };
                // Until the cluster has an id, the digest is all there is to go by.
                sender.is_foreign = sender.cluster.is_none() && Catalog::digest_in(&later.bytes) != Some(own.cluster);
                if !sender.is_foreign && sender.cluster == self.cluster {
                    self.relayed = later;
                }
            }
            (FromSupervisor::Heartbeat { .. } | FromSupervisor::Catalog(_), _) => {}
        }
        Ok(())
    }

    /// Tells the supervisors this server's cluster, once it has one. Call it before each [`Supervisors::poll`].
    pub(crate) fn name_cluster(&mut self, io: &mut dyn Io, cluster: Option<ClusterId>) {
        let Some(cluster) = cluster else { return };
        if self.cluster.replace(cluster).is_none() {
            self.relayed = StoredCatalog::default();
        }
        for (&link, supervisor) in self.introduced.iter_mut().filter(|(_, it)| it.wants_cluster) {
            supervisor.wants_cluster = false;
            io.send(link, &Notice::Cluster(cluster));
        }
    }

    /// Answers those whose catalog is not the one in this server's replica of the registry: at each tick, and when that changes.
    /// `own` is this host's catalog, and `moved` what the fence knows.
    pub(crate) fn poll(
        &mut self,
        io: &mut dyn Io,
        registry: &mut Replica,
        own: &Catalog,
        moved: &AddressBook,
        ticked: bool,
    ) {
        let Some(StateMachine::Registry(state)) = registry.machine() else { return };
        if std::mem::replace(&mut self.compared, state.catalog.stored.tag) == self.compared && !ticked {
            return;
        }
        if registry.serving_term().is_some() && (self.checked.0, &self.checked.1) != (self.compared, moved) {
            if !registry.is_established() {
                return;
            }
            let bytes = moved.iter().next().and_then(|_| own.restore_moves(&state.catalog.stored.bytes, moved));
            if let Some(bytes) = bytes {
                let change = state.catalog.change_to(bytes, || own.network().views.keys().copied().collect());
                // The supervisor that gets the answer asks again.
                if let Some((link, Follow { id, .. })) = self.waiting.pop_first() {
                    tracing::warn!("the registry's catalog lacks the move of a log server, which is put back into it");
                    registry.accept(io, ReplyTo { link, id }, Request::Change(Command::SetCatalog(change)), None);
                }
                return;
            }
            self.checked = (self.compared, moved.clone());
        }
        if !registry.group.is_recovering() && registry.group.knows_leader() {
            (self.next_asking, self.relayed) = (None, StoredCatalog::default());
        }
        let next_asking = self.next_asking.get_or_insert(io.now() + ASKING_INTERVAL);
        let stored = std::cmp::max_by_key(&self.relayed, &state.catalog.stored, |stored| stored.tag.version).clone();
        self.waiting.retain(|&link, &mut Follow { id, has }| {
            let is_ours = self.introduced.get(&link).is_some_and(|it| it.cluster == self.cluster && !it.is_foreign);
            if has.version < stored.tag.version {
                ReplyTo { link, id }.reply(io, Reply::Catalog(stored.clone()));
            } else if has != stored.tag && registry.serving_term().is_some() {
                registry.accept(io, ReplyTo { link, id }, Request::Catalog, None);
            } else if has.version > stored.tag.version && is_ours && io.now() >= *next_asking {
                *next_asking = io.now() + ASKING_INTERVAL;
                ReplyTo { link, id }.reply(io, Reply::CatalogWanted);
            } else {
                return true;
            }
            false
        });
    }
}
