//! A host's links to the replicas of the registry. [`cutwater_protocol::catalog`] has the protocol.
//!
//! It only keeps what each replica has said last. While the catalog does not change, it costs nothing but the heartbeats.

use cutwater_protocol::{
    ClusterId, History,
    catalog::{CatalogTag, Follow, FromSupervisor, ProbeResult, StoredCatalog},
    log::{Reply, envelope::Notice},
};
use cutwater_runtime::{AddressBook, Instant, Io, Link, ReconnectingLink, Service};
use cutwater_topology::{Catalog, Layout, Publisher};

use crate::State;

/// A link with so much to send is backed up. Less may have been put on it just now.
const UNSENT_BYTES: usize = 64 << 10;

/// Where a layout has the replicas of the registry.
pub fn places_of(layout: &Layout) -> AddressBook {
    layout.copies(Publisher::Registry).into_iter().map(|replica| (replica, layout.node(replica).address())).collect()
}

/// A catalog that a replica has sent.
pub(crate) struct Offer {
    pub(crate) stored: StoredCatalog,
    /// The [digest](Catalog::cluster) of its cluster's first catalog.
    pub(crate) digest: Option<[u8; 32]>,
    /// Whether it is no later than the one that the host had. Only a leader sends such a one, when the two differ.
    pub(crate) is_behind: bool,
}

pub(crate) struct Replica {
    link: ReconnectingLink,
    pub(crate) host: String,
    /// The last that was sent on this link.
    follow: Follow,
    /// The cluster that it has named on this link.
    pub(crate) cluster: Option<ClusterId>,
    /// Which history of that it has.
    pub(crate) history: History,
    /// Its latest, until that is judged for good.
    pub(crate) offer: Option<Offer>,
    /// Whether a refusal has been logged for this link.
    pub(crate) is_reported: bool,
}

#[derive(Default)]
pub(crate) struct Registry {
    /// Where it dials.
    pub(crate) places: AddressBook,
    pub(crate) replicas: Vec<Replica>,
    /// The last answer to a probe, until it is taken.
    pub(crate) probed: Option<(u64, ProbeResult)>,
}

impl Registry {
    /// Dials these places from now on. Links to those that stay are kept.
    pub(crate) fn dial_at(&mut self, io: &mut dyn Io, places: AddressBook) {
        let mut earlier = std::mem::take(&mut self.replicas);
        io.forget_addresses();
        for (node, address) in places.iter() {
            io.set_address(node, address);
            let stays = |it: &mut Replica| it.link.peer() == node && self.places.get(node) == Some(address);
            let kept = earlier.extract_if(.., stays).next();
            self.replicas.push(kept.unwrap_or_else(|| Replica {
                link: ReconnectingLink::new(node, Service::Catalog),
                host: address.host.clone(),
                follow: Follow::default(),
                cluster: None,
                history: History::default(),
                offer: None,
                is_reported: false,
            }));
        }
        earlier.iter().filter_map(|replica| replica.link.link()).for_each(|link| io.close(link));
        self.places = places;
    }

    /// Drops the offers, and tells every replica what the host has by now.
    pub(crate) fn follow(&mut self, io: &mut dyn Io, state: &State) {
        self.replicas.iter_mut().for_each(|replica| replica.start_over(io, state));
    }

    /// The cluster that two replicas have named.
    pub(crate) fn majority(&self) -> Option<ClusterId> {
        self.named().find(|&cluster| self.named().filter(|&other| other == cluster).count() > 1)
    }

    pub(crate) fn named(&self) -> impl Iterator<Item = ClusterId> {
        self.replicas.iter().filter_map(|replica| replica.cluster)
    }

    /// Sends a heartbeat or a probe on each link that is not backed up.
    pub(crate) fn broadcast(&self, io: &mut dyn Io, message: &FromSupervisor) {
        self.free_links(io).into_iter().for_each(|link| io.send(link, message));
    }

    /// Those that are not backed up.
    pub(crate) fn free_links(&self, io: &mut dyn Io) -> Vec<Link> {
        let links = self.replicas.iter().filter_map(|replica| replica.link.link());
        links.filter(|&link| io.unsent(link) < UNSENT_BYTES).collect()
    }

    /// The cluster that has been named on a link.
    pub(crate) fn cluster_on(&self, link: Link) -> Option<ClusterId> {
        self.replicas.iter().find(|it| it.link.link() == Some(link))?.cluster
    }

    /// Takes what has come on a link, or with `None` its end.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, notice: Option<Notice>, state: &State) {
        let Some(replica) = self.replicas.iter_mut().find(|it| it.link.link() == Some(link)) else { return };
        let Some(notice) = notice else {
            replica.link.on_closed();
            (replica.cluster, replica.offer, replica.is_reported) = (None, None, false);
            return;
        };
        let has = replica.follow.has;
        match notice {
            Notice::Cluster(cluster, history, news) => {
                let mut branches = replica.history.branches.take().filter(|_| replica.cluster.is_some());
                news.into_iter().for_each(|news| news.apply(&mut branches));
                replica.history = History { branches, ..history };
                if replica.cluster.replace(cluster).is_none() && replica.cluster != state.cluster() {
                    replica.start_over(io, state);
                }
            }
            Notice::Probed(id, result) => self.probed = Some((id, result)),
            Notice::Reply { id, .. } | Notice::Deposed { id } if id != replica.follow.id => {}
            Notice::Reply { reply: Reply::Catalog(stored), .. } if Some(stored.tag) != has => {
                replica.ask(io, Some(stored.tag), state);
                let own = has.filter(|&has| state.known().is_some_and(|known| known.stored.tag == has));
                let is_behind = own.is_some_and(|own| stored.tag.version <= own.version);
                replica.offer = Some(Offer { digest: Catalog::digest_in(&stored.bytes), is_behind, stored });
            }
            Notice::Reply { reply: Reply::CatalogWanted, .. } => {
                state.known().inspect(|known| io.send(link, &FromSupervisor::Catalog(known.stored.clone())));
                replica.ask(io, has, state);
            }
            _ => replica.ask(io, has, state),
        }
    }

    /// Dials, and says when that is next due.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, state: &State) -> Instant {
        for replica in &mut self.replicas {
            if replica.link.dial(io).is_some() {
                replica.start_over(io, state);
            }
        }
        self.replicas.iter().map(|replica| replica.link.deadline()).min().unwrap_or(Instant::NEVER)
    }
}

impl Replica {
    /// Versions compare only within a cluster. So a replica that may be of another is asked for whatever it has.
    fn start_over(&mut self, io: &mut dyn Io, state: &State) {
        let is_comparable = |stored: &&StoredCatalog| match stored.cluster {
            Some(own) => self.cluster.is_none_or(|named| named == own),
            None => self.cluster.is_none() && stored.tag.version > 0,
        };
        let has = state.known().map(|known| &known.stored).filter(is_comparable).map(|stored| stored.tag);
        self.offer = None;
        self.ask(io, has, state);
    }

    fn ask(&mut self, io: &mut dyn Io, has: Option<CatalogTag>, state: &State) {
        self.follow = Follow { id: self.follow.id + 1, has, cluster: state.cluster() };
        self.link.link().inspect(|&link| io.send(link, &FromSupervisor::Follow(self.follow)));
    }
}
