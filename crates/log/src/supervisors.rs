//! Sends the catalog to the hosts' supervisors. [`cutwater_protocol::catalog`] has the protocol.
//!
//! The registry can lose entries, as when a disk is trusted by force, and the catalog then goes back. The fence never does, so a host
//! that went back to before a log server's move would stop the one that counts, and start one that is shut out. So the registry's
//! leader first puts such a move back into the catalog. So it does with a gateway's move that its host knows of, as the host that a
//! gateway has left may be gone.
//!
//! Version 0 is not stored, and a host that has joined or been restored cannot work it out. Such a host keeps its catalog until
//! the leader has stored one. If the leader's own host is one of them, it asks the others for version 0. If none has that, as
//! after a restore or once all the first hosts are gone, a registry that has lost its catalog takes the host's as it is.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    ClusterId,
    catalog::{CatalogChange, CatalogTag, Follow, FromSupervisor, StoredCatalog},
    log::{Command, Reply, Request, envelope::Notice},
};
use cutwater_runtime::{AddressBook, Event, Fatal, Instant, Io, Link, decode};
use cutwater_topology::Catalog;

use crate::{
    consensus::generation,
    cutter::Cutter,
    machine::StateMachine,
    replica::{Replica, ReplyTo},
};

/// A replica that is recovering, or has no leader, asks one supervisor for a later catalog this often. An ordinary restart is over by then.
const ASKING_INTERVAL: Duration = Duration::from_secs(5);
/// For how long a leader waits for some host to send version 0.
const FIRST_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// Version 0, if a supervisor has sent it.
    first: Option<Catalog>,
    /// In which term, and since when, it has led a registry that needs a catalog.
    lacking_since: Option<(u64, Instant)>,
    /// The latest stored catalog that has been vouched for, and the digest of its ids.
    vouched: (CatalogTag, Option<u64>),
}

#[derive(Default)]
struct Introduction {
    /// The cluster that a supervisor's catalog is of, if it knows.
    cluster: Option<ClusterId>,
    /// Whether it can be told this server's cluster, and has yet to be.
    wants_cluster: bool,
    /// Whether it has offered the catalog of another network, layout or history.
    is_foreign: bool,
    /// Whether it has been told to go back to version 0.
    is_sent_back: bool,
    /// Whether it has been asked for version 0.
    is_asked_for_first: bool,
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
        match (decode(&message)?, cutter) {
            (FromSupervisor::Follow(follow, cluster), _) => {
                let first = || Introduction { wants_cluster: true, ..Introduction::default() };
                self.introduced.entry(link).or_insert_with(first).cluster = cluster;
                self.waiting.insert(link, follow);
            }
            (FromSupervisor::Heartbeat { host, processes, report }, Some(cutter)) => {
                cutter.on_heartbeat(now, &host, processes, report);
            }
            (FromSupervisor::Catalog(first), _) if first.tag.version == 0 && self.first.is_none() => {
                self.first = Catalog::decode(&first.bytes, Some(own)).ok().filter(|first| first.cluster == own.cluster);
            }
            (FromSupervisor::Catalog(later), _) if later.tag.version > self.relayed.tag.version => {
                let Some(sender) = self.introduced.get_mut(&link) else { return Ok(()) };
                // Until the cluster has an id, the digest is all there is to go by.
                sender.is_foreign = sender.cluster.is_none() && Catalog::digest_in(&later.bytes) != Some(own.cluster);
                sender.is_foreign |= Catalog::decode(&later.bytes, Some(own)).is_ok_and(|it| it.undoes_moves_of(own));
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

    /// Has a node that [is not confirmed](cutwater_runtime::process::CatalogCheck) link to this server only by the registry's catalog.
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
        let has_moves = moved.iter().next().is_some() || own.has_moved_gateway();
        let is_first = self.compared.version == 0;
        let needs_catalog = is_first && (has_moves || own.is_restored() || self.is_first_refused());
        if registry.serving_term().is_some()
            && (needs_catalog || (self.checked.0, &self.checked.1) != (self.compared, moved))
        {
            if !registry.is_established() {
                return;
            }
            let known = self.first.as_ref().filter(|_| is_first).unwrap_or(own);
            let bytes =
                (needs_catalog || has_moves).then(|| known.restore_moves(&state.catalog.stored.bytes, moved)).flatten();
            let views = || known.network().views.keys().copied().collect();
            let command = bytes.map(|bytes| Command::SetCatalog(state.catalog.change_to(bytes, views)));
            let command = command.or_else(|| self.resume(io.now(), registry.group.term(), own, needs_catalog));
            if let Some(command) = command {
                // The supervisor that gets the answer asks again.
                if let Some((link, Follow { id, .. })) = self.waiting.pop_first() {
                    tracing::warn!("the registry's catalog has gone back, and is stored anew");
                    registry.accept(io, ReplyTo { link, id }, Request::Change(command), None);
                }
                return;
            }
            self.checked = (self.compared, moved.clone());
            if needs_catalog {
                self.ask_for_first(io);
            }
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
                self.introduced.entry(link).and_modify(|it| it.is_sent_back = stored.tag.version == 0);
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

    /// Whether a host of this cluster has kept a later catalog, though it was told to go back to version 0.
    fn is_first_refused(&self) -> bool {
        let was_told =
            |it: &Introduction| it.is_sent_back && it.cluster.is_none_or(|named| Some(named) == self.cluster);
        self.waiting.iter().any(|(link, it)| it.has.version > 0 && self.introduced.get(link).is_some_and(was_told))
    }

    /// Once nobody has sent version 0 for long, the change to the host's catalog. Only in a new generation, whose epoch is after all the
    /// cuts that the catalog names.
    fn resume(&mut self, now: Instant, term: u64, own: &Catalog, needs_catalog: bool) -> Option<Command> {
        let is_possible = needs_catalog && generation(term) > 0;
        let since = self.lacking_since.filter(|&(earlier, _)| earlier == term).map_or(now, |(_, since)| since);
        self.lacking_since = is_possible.then_some((term, since));
        let is_due = is_possible && (own.is_restored() || now - since >= FIRST_TIMEOUT);
        is_due.then(|| Command::ResumeCatalog(CatalogChange::to(&own.next())))
    }

    /// Asks each supervisor that has version 0 for it, once.
    fn ask_for_first(&mut self, io: &mut dyn Io) {
        for (&link, supervisor) in self.introduced.iter_mut().filter(|(_, it)| !it.is_asked_for_first) {
            if let Some(&Follow { id, .. }) = self.waiting.get(&link).filter(|follow| follow.has.version == 0) {
                supervisor.is_asked_for_first = true;
                self.waiting.remove(&link);
                ReplyTo { link, id }.reply(io, Reply::CatalogWanted);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwater_topology::{Definition, Layout, Network, Placement};

    use super::*;
    use crate::consensus::first_term;

    #[test]
    fn the_leader_of_a_lost_registry_that_hears_of_no_version_0_stores_its_hosts_catalog() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let network = Network::check(&definition).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (own, mut supervisors) = (Catalog::first(network, layout), Supervisors::default());
        let times = [Instant::START, Instant::START + FIRST_TIMEOUT];
        assert!(times.into_iter().any(|now| supervisors.resume(now, first_term(1), &own, true).is_some()));
    }
}
