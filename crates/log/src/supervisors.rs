//! Sends the catalog to the hosts' supervisors. [`cutwater_protocol::catalog`] has the protocol.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    catalog::{CatalogTag, Follow, FromSupervisor, StoredCatalog},
    log::{Reply, Request},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, decode};

use crate::{
    cutter::Cutter,
    machine::StateMachine,
    replica::{Replica, ReplyTo},
};

/// A replica that is recovering asks one supervisor for a later catalog this often. An ordinary restart is over by then.
const ASKING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Supervisors {
    /// Those that have yet to get an answer.
    waiting: BTreeMap<Link, Follow>,
    /// The catalog with which they were last compared.
    compared: CatalogTag,
    /// While the replica is recovering, when it is next to ask for a catalog.
    next_asking: Option<Instant>,
    /// The latest that it has been given since.
    relayed: StoredCatalog,
}

impl Supervisors {
    /// Takes an event on a link of `Service::Catalog`. Heartbeats are for the cutter.
    pub(crate) fn handle(
        &mut self,
        now: Instant,
        link: Link,
        event: Event,
        cutter: Option<&mut Cutter>,
    ) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            self.waiting.remove(&link);
            return Ok(());
        };
        match (decode(&message)?, cutter) {
            (FromSupervisor::Follow(follow), _) => drop(self.waiting.insert(link, follow)),
            (FromSupervisor::Heartbeat { host, processes }, Some(cutter)) => cutter.on_heartbeat(now, &host, processes),
            (FromSupervisor::Catalog(later), _) if later.tag.version > self.relayed.tag.version => self.relayed = later,
            (FromSupervisor::Heartbeat { .. } | FromSupervisor::Catalog(_), _) => {}
        }
        Ok(())
    }

    /// Answers those whose catalog is not the one in this server's replica of the registry: at each tick, and when that changes.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, registry: &mut Replica, ticked: bool) {
        let Some(StateMachine::Registry(state)) = registry.machine() else { return };
        if std::mem::replace(&mut self.compared, state.catalog.stored.tag) == self.compared && !ticked {
            return;
        }
        if !registry.group.is_recovering() {
            (self.next_asking, self.relayed) = (None, StoredCatalog::default());
        }
        let next_asking = self.next_asking.get_or_insert(io.now() + ASKING_INTERVAL);
        let stored = std::cmp::max_by_key(&self.relayed, &state.catalog.stored, |stored| stored.tag.version).clone();
        self.waiting.retain(|&link, &mut Follow { id, has }| {
            if has.version < stored.tag.version {
                ReplyTo { link, id }.reply(io, Reply::Catalog(stored.clone()));
            } else if has != stored.tag && registry.serving_term().is_some() {
                registry.accept(io, ReplyTo { link, id }, Request::Catalog, None);
            } else if has.version > stored.tag.version && io.now() >= *next_asking {
                *next_asking = io.now() + ASKING_INTERVAL;
                ReplyTo { link, id }.reply(io, Reply::CatalogWanted);
            } else {
                return true;
            }
            false
        });
    }
}
