//! Brings the supervisor each new catalog, from a thread that follows the registry.

use std::{sync::Arc, thread};

use anyhow::{Context, Result};
use cutwater_log_client::CatalogFollower;
use cutwater_protocol::catalog::{CatalogTag, StoredCatalog};
use cutwater_runtime::{
    Address, Event, Fatal, Instant, Io, Link, NodeId, Role, Secrets,
    process::{ANY_CLUSTER, Config, Process},
};
use cutwater_topology::Catalog;

use crate::data_dir::DataDir;

/// A catalog with its stored form, or why no more will come.
pub type News = Result<(Arc<Catalog>, StoredCatalog), Fatal>;

/// What a host knows of its cluster.
#[derive(Clone)]
pub struct Known {
    /// Version 0, from the network and the flags of the first start.
    pub first: Arc<Catalog>,
    pub catalog: Arc<Catalog>,
    pub tag: CatalogTag,
}

struct Forwarder<F> {
    follower: CatalogFollower,
    deliver: F,
}

impl<F: FnMut(News) -> bool> Role for Forwarder<F> {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.follower.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if self.follower.take_news().is_some_and(|news| !(self.deliver)(Ok(news))) {
            return Err(Fatal::config("nobody wants the catalog"));
        }
        self.follower.poll(io)
    }
}

/// Delivers each catalog that differs from the one before, until that returns false.
pub fn follow(
    data: &DataDir,
    host: &str,
    secrets: Secrets,
    Known { first, catalog, tag }: Known,
    deliver: impl FnMut(News) -> bool + Send + 'static,
) -> Result<()> {
    let (me, mut addresses) = (NodeId::SUPERVISOR, catalog.layout.addresses());
    addresses.learn(me, &Address { host: host.to_owned(), ..Address::default() });
    let (dir, sockets) = (data.0.clone(), data.sockets());
    let config = Config { me, addresses, listen: false, secrets, fingerprint: ANY_CLUSTER, dir, sockets };
    let mut forwarder = Forwarder { follower: CatalogFollower::new(first, catalog, tag), deliver };
    let run = move || {
        let stop = Process::new(config).map_or_else(Fatal::from, |mut process| process.run(&mut forwarder));
        (forwarder.deliver)(Err(stop));
    };
    thread::Builder::new().name("catalog".into()).spawn(run).context("cannot follow the catalog").map(drop)
}
