//! Finds out whether a server's catalog is the registry's, for the sake of the gateways that write to it.
//!
//! A server that holds only sources [admits](cutwater_runtime::process::CatalogCheck) a gateway that has the same catalog, so that
//! writes go on while the registry is down. But that catalog may have been undone by a restore, or have missed an `apply` while
//! its host was down, and the supervisor may be unable to say so.
//!
//! So after its start, and in each new epoch, a server compares its catalog with the registry's. Since format 9 it then tells its
//! peers which sources that has. One that has not been confirmed in that epoch goes by their word. One that has may
//! still have missed an `apply` since, so it admits the gateways that a peer's later version names, beside those that have its own.

use std::{sync::Arc, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    Epoch,
    log::{Reply, Request},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, Superseded};
use cutwater_topology::{Catalog, NodeKind, Publisher};
use serde::{Deserialize, Serialize};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const ASKING_INTERVAL: Duration = Duration::from_secs(1);

/// The sources of a catalog that the registry had in an epoch, or of a later one. The greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ConfirmedSources {
    epoch: Epoch,
    version: u64,
    digest: u64,
}

pub(crate) struct CatalogStanding {
    client: Client<Epoch>,
    next_asking: Instant,
    /// Of this server's catalog: its version, and the digests of its ids and of its sources.
    version: u64,
    ids: u64,
    sources: u64,
    /// The registry's last answer: the epoch that was known before the question, and the digest of the ids, unless it has version 0.
    answer: Option<(Epoch, Option<u64>)>,
    /// Whether this server's catalog has been the one in that answer.
    is_confirmed: bool,
    /// The latest that a peer has told of.
    heard: Option<ConfirmedSources>,
    /// The same, as the answer came. A registry that was put back answers in its old epoch at first, and has undone that word.
    heard_before_answer: Option<ConfirmedSources>,
}

impl CatalogStanding {
    /// `None` if every log server holds the registry.
    pub(crate) fn new(io: &mut dyn Io, catalog: &Arc<Catalog>) -> Option<Self> {
        let lacks_registry = |kind: &_| matches!(kind, NodeKind::Log { logs } if !logs.contains(&Publisher::Registry));
        catalog.layout.nodes.values().any(|node| lacks_registry(&node.kind)).then(|| CatalogStanding {
            client: Client::new(io, catalog.layout.clone()),
            next_asking: Instant::START,
            version: catalog.version,
            ids: catalog.ids_digest(),
            sources: catalog.sources_digest(),
            answer: None,
            is_confirmed: false,
            heard: None,
            heard_before_answer: None,
        })
    }

    /// Takes a later catalog.
    pub(crate) fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Catalog) {
        (self.version, self.ids, self.sources) = (catalog.version, catalog.ids_digest(), catalog.sources_digest());
        self.review(io);
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// Takes a peer's [word](CatalogStanding::word).
    pub(crate) fn on_word(&mut self, io: &mut dyn Io, word: ConfirmedSources) {
        self.heard = self.heard.max(Some(word));
        self.review(io);
    }

    /// What it can tell its peers.
    pub(crate) fn word(&self) -> Option<ConfirmedSources> {
        let own = |epoch| ConfirmedSources { epoch, version: self.version, digest: self.sources };
        self.later_word().or(self.confirmed_in().map(own))
    }

    /// Asks the registry, unless that has confirmed the catalog in the present `epoch`.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, epoch: Option<Epoch>) -> Instant {
        self.client.poll(io);
        if let Some((asked_in, reply)) = self.client.take_reply() {
            if let Reply::Catalog(stored) = reply {
                (self.answer, self.is_confirmed) = (Some((asked_in, Catalog::ids_digest_in(&stored.bytes))), false);
                self.heard_before_answer = self.heard;
                self.review(io);
            }
            let has_succeeded = self.confirmed_in() == Some(asked_in);
            self.next_asking = if has_succeeded { io.now() } else { io.now() + ASKING_INTERVAL };
        }
        if let Some(epoch) = epoch.filter(|_| epoch != self.confirmed_in() && io.now() >= self.next_asking) {
            self.client.submit(io, epoch, Request::Catalog, REPLY_TIMEOUT);
            self.next_asking = Instant::NEVER;
        }
        self.client.poll(io)
    }

    fn confirmed_in(&self) -> Option<Epoch> {
        self.answer.filter(|_| self.is_confirmed).map(|(epoch, _)| epoch)
    }

    fn later_word(&self) -> Option<ConfirmedSources> {
        let is_news = |word: &ConfirmedSources| word.version > self.version && self.heard > self.heard_before_answer;
        let confirmed_in = self.confirmed_in();
        self.heard.filter(|word| Some(word.epoch) > confirmed_in || Some(word.epoch) == confirmed_in && is_news(word))
    }

    fn review(&mut self, io: &mut dyn Io) {
        self.is_confirmed |= self.answer.is_some_and(|(_, ids)| ids.map_or(self.version == 0, |ids| ids == self.ids));
        let refuted_in = self.answer.filter(|_| !self.is_confirmed).map(|(epoch, _)| epoch);
        let word = self.later_word().filter(|word| Some(word.epoch) >= refuted_in);
        let sources = word.map(|word| word.digest);
        let is_only_behind = word.is_some_and(|word| Some(word.epoch) == self.confirmed_in());
        let is_superseded = refuted_in.is_some() || sources.is_some_and(|sources| sources != self.sources);
        io.set_superseded(is_superseded.then_some(Superseded { sources, is_only_behind }));
    }
}
