//! Follows the catalog for a host's supervisor. [`cutwater_protocol::catalog`] has the protocol.
//!
//! While the catalog does not change, it costs only the heartbeats.

use std::sync::Arc;

use cutwater_protocol::{
    catalog::{CatalogTag, Follow, FromSupervisor, StoredCatalog},
    log::{Reply, envelope::Notice},
    report::INTERVAL,
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, ReconnectingLink, Role, Service, decode};
use cutwater_topology::{Catalog, Publisher};

/// Keeps a link to each replica of the registry, and takes whichever catalog comes first.
pub struct CatalogFollower {
    /// What the cluster runs while the registry has no catalog.
    first: Arc<Catalog>,
    catalog: Arc<Catalog>,
    /// Its id rises with each catalog, so that an answer to an earlier one is ignored.
    follow: Follow,
    replicas: Vec<ReconnectingLink>,
    news: Option<StoredCatalog>,
    next_heartbeat: Instant,
}

impl CatalogFollower {
    /// A follower for a host whose version 0 is `first`, and that has the `catalog` with this tag.
    pub fn new(first: Arc<Catalog>, catalog: Arc<Catalog>, has: CatalogTag) -> Self {
        let link = |replica| ReconnectingLink::new(replica, Service::Catalog);
        let replicas = catalog.layout.copies(Publisher::Registry).into_iter().map(link).collect();
        CatalogFollower {
            first,
            catalog,
            follow: Follow { id: 0, has },
            replicas,
            news: None,
            next_heartbeat: Instant::START,
        }
    }

    /// The latest catalog with its stored form, if it has changed since the last call.
    pub fn take_news(&mut self) -> Option<(Arc<Catalog>, StoredCatalog)> {
        self.news.take().map(|stored| (self.catalog.clone(), stored))
    }

    /// Tells the replicas how many processes the host has, if that is due. Says when it next is.
    pub fn heartbeat(&mut self, io: &mut dyn Io, host: &str, processes: usize) -> Instant {
        if io.now() >= self.next_heartbeat {
            self.next_heartbeat = io.now() + INTERVAL;
            let heartbeat = FromSupervisor::Heartbeat { host: host.to_owned(), processes };
            for link in self.replicas.iter().filter_map(ReconnectingLink::link) {
                if io.unsent(link) == 0 {
                    io.send(link, &heartbeat);
                }
            }
        }
        self.next_heartbeat
    }

    fn adopt(&mut self, io: &mut dyn Io, stored: StoredCatalog) -> Result<(), Fatal> {
        let catalog = match stored.tag.version {
            0 => (!self.catalog.is_restored()).then(|| self.first.clone()),
            _ => Some(Arc::new(Catalog::decode(&stored.bytes, Some(&self.catalog))?)),
        };
        let Some(catalog) = catalog.filter(|catalog| !self.catalog.is_foreign_to(catalog)) else {
            tracing::warn!(
                "a log server belongs to another cluster: restore the same backup on every host, and give `up` the same flags"
            );
            return Ok(());
        };
        self.catalog = catalog;
        self.follow = Follow { id: self.follow.id + 1, has: stored.tag };
        self.news = Some(stored);
        for replica in self.catalog.layout.copies(Publisher::Registry) {
            io.set_address(replica, &self.catalog.layout.node(replica).address());
        }
        self.replicas
            .iter()
            .filter_map(ReconnectingLink::link)
            .for_each(|link| io.send(link, &FromSupervisor::Follow(self.follow)));
        Ok(())
    }
}

impl Role for CatalogFollower {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.link() == Some(link)) else {
            return Ok(());
        };
        let Event::Received(message) = event else {
            replica.on_closed();
            return Ok(());
        };
        match decode(&message)? {
            Notice::Reply { id, .. } | Notice::Deposed { id } if id != self.follow.id => {}
            Notice::Reply { reply: Reply::Catalog(stored), .. } if stored.tag != self.follow.has => {
                self.adopt(io, stored)?
            }
            Notice::Reply { reply: Reply::CatalogWanted, .. } => {
                io.send(link, &FromSupervisor::Catalog(StoredCatalog::new(&self.catalog)));
                io.send(link, &FromSupervisor::Follow(self.follow));
            }
            _ => io.send(link, &FromSupervisor::Follow(self.follow)),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let mut deadline = Instant::NEVER;
        for replica in &mut self.replicas {
            if let Some(link) = replica.dial(io) {
                io.send(link, &FromSupervisor::Follow(self.follow));
            }
            deadline = deadline.min(replica.deadline());
        }
        Ok(deadline)
    }
}
