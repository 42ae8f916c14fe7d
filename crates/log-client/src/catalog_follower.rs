//! Follows the catalog for a host's supervisor. [`cutwater_protocol::catalog`] has the protocol.
//!
//! While the catalog does not change, it costs only the heartbeats.
//!
//! A replica may be a leftover of another cluster, and so may this host. A host goes with its logs if they name a cluster, and
//! else with most of the replicas, or else with its catalog. It takes no catalog of another, and stops if most replicas are of one.
//! Nor does a log host take one of a second history, by which it would stop a log server that the first depends on.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use cutwater_protocol::{
    ClusterId,
    catalog::{CatalogTag, Follow, FromSupervisor, HostReport, StoredCatalog},
    log::{Reply, envelope::Notice},
    report::INTERVAL,
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, ReconnectingLink, Role, Service, decode};
use cutwater_topology::{Catalog, Publisher};

/// A replica whose catalog was refused is asked again after this long.
const REFUSAL_LASTS: Duration = Duration::from_secs(1);

const OF_ANOTHER_CLUSTER: &str = "a log server belongs to another cluster, and its catalog is not taken: start every host on its \
                                  own folder, or restore the same backup on every host, and give `up` the same flags";
const OF_ANOTHER_HISTORY: &str = "a log server has gone on from before the other two moved, and its catalog is not taken. If its \
                                  cluster was put back from a copy, stop this host. If not, start that one on an empty folder";

/// What a host says while it goes by the catalog from before a revision was staged.
pub const PASSING_OVER: &str = "this version does not take the network that is being applied, and goes on without it. If \
                                `cutwater status` still shows that as being built, start the later version on this host";

/// What the folders of a host's log servers hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostLogs {
    /// The cluster that most of them name.
    pub cluster: Option<ClusterId>,
    /// Whether any has an entry.
    pub have_entries: bool,
    /// When its replica of the registry and another were both refilled from the third, if they were.
    pub refilled_at: Option<SystemTime>,
}

struct Replica {
    link: ReconnectingLink,
    /// The cluster that it has named on this link.
    cluster: Option<ClusterId>,
    /// When to send it a `Follow` again, if its catalog was refused.
    retry: Instant,
    /// Whether a refusal has been logged for this link.
    is_reported: bool,
}

/// Keeps a link to each replica of the registry, and takes whichever catalog comes first.
pub struct CatalogFollower {
    /// What the cluster runs while the registry has no catalog, if this host knows that.
    first: Option<Arc<Catalog>>,
    catalog: Arc<Catalog>,
    /// Its id rises with each catalog, so that an answer to an earlier one is ignored.
    follow: Follow,
    /// That of the catalog, if it is known.
    cluster: Option<ClusterId>,
    logs: HostLogs,
    replicas: Vec<Replica>,
    news: Option<StoredCatalog>,
    next_heartbeat: Instant,
}

impl CatalogFollower {
    /// A follower for a host whose version 0 is `first`, and that has the `catalog` with this tag, from this `cluster`.
    pub fn new(first: Arc<Catalog>, catalog: Arc<Catalog>, has: CatalogTag, cluster: Option<ClusterId>) -> Self {
        let link = |replica| Replica {
            link: ReconnectingLink::new(replica, Service::Catalog),
            cluster: None,
            retry: Instant::NEVER,
            is_reported: false,
        };
        let replicas = catalog.layout.copies(Publisher::Registry).into_iter().map(link).collect();
        CatalogFollower {
            first: Some(first).filter(|_| !catalog.is_restored()),
            catalog,
            follow: Follow { id: 0, has },
            cluster,
            logs: HostLogs::default(),
            replicas,
            news: None,
            next_heartbeat: Instant::START,
        }
    }

    /// The same for a host that has joined, and cannot work out version 0. If the registry goes back to that, it keeps its nodes
    /// running until a catalog has been stored, as the registry may need one of them for that.
    pub fn without_first(self) -> Self {
        CatalogFollower { first: None, ..self }
    }

    /// The latest catalog.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// The cluster that this host goes with, if it knows of any.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.logs.cluster.or(self.majority()).or(self.cluster)
    }

    /// Whether every replica is heard, and is of this cluster.
    pub fn is_named_by_all(&self, cluster: ClusterId) -> bool {
        self.replicas.iter().all(|replica| replica.cluster == Some(cluster))
    }

    /// Says what the host's logs are by now. Call it before each event.
    pub fn set_logs(&mut self, logs: HostLogs) {
        self.logs = logs;
    }

    /// The latest catalog with its stored form, if it has changed since the last call.
    pub fn take_news(&mut self) -> Option<(Arc<Catalog>, StoredCatalog)> {
        self.news.take().map(|stored| (self.catalog.clone(), stored))
    }

    /// Tells the replicas how many processes the host has, and how it is, if that is due. Says when it next is.
    pub fn heartbeat(&mut self, io: &mut dyn Io, host: &str, processes: usize, report: &HostReport) -> Instant {
        if io.now() >= self.next_heartbeat {
            self.next_heartbeat = io.now() + INTERVAL;
            let heartbeat = FromSupervisor::Heartbeat { host: host.to_owned(), processes, report: report.clone() };
            for link in self.links() {
                if io.unsent(link) == 0 {
                    io.send(link, &heartbeat);
                }
            }
        }
        self.next_heartbeat
    }

    fn links(&self) -> impl Iterator<Item = Link> {
        self.replicas.iter().filter_map(|replica| replica.link.link())
    }

    fn send_follow(&self, io: &mut dyn Io, link: Link) {
        io.send(link, &FromSupervisor::Follow(self.follow, self.cluster));
    }

    /// The cluster that two replicas have named.
    pub fn majority(&self) -> Option<ClusterId> {
        let named = || self.replicas.iter().filter_map(|replica| replica.cluster);
        named().find(|&cluster| named().filter(|&other| other == cluster).count() > 1)
    }

    /// The catalog that a replica has sent, unless it may be another cluster's.
    fn accept(&self, stored: &StoredCatalog) -> Result<Option<Arc<Catalog>>, Fatal> {
        let is_possible = match (self.cluster(), stored.cluster) {
            (Some(expected), Some(named)) => expected == named,
            (Some(_), None) => false,
            (None, named) => named.is_none() || !self.logs.have_entries,
        };
        let has_own_digest = stored.tag.version == 0 || Catalog::digest_in(&stored.bytes) == Some(self.catalog.cluster);
        let is_of_own_logs = self.logs.cluster.is_some() && self.logs.cluster == stored.cluster;
        if !(is_possible && (has_own_digest || is_of_own_logs || !self.logs.have_entries)) {
            return Ok(None);
        }
        // An empty host that was given a later network has worked out a version 0 that its cluster never had.
        let is_of_another = self.cluster.zip(stored.cluster).is_some_and(|(own, named)| own != named);
        let first = self.first.as_ref().filter(|first| first.cluster == self.catalog.cluster || is_of_another);
        let catalog = match stored.tag.version {
            0 => first.map(|first| Arc::new(first.with_moves_of(&self.catalog))),
            _ => Some(Arc::new(Catalog::decode_unless_staged(&stored.bytes, Some(&self.catalog))?)),
        };
        Ok(catalog.filter(|catalog| !self.catalog.is_foreign_to(catalog)))
    }

    fn adopt(&mut self, io: &mut dyn Io, catalog: Arc<Catalog>, stored: StoredCatalog) {
        self.follow = Follow { id: self.follow.id + 1, has: stored.tag };
        if catalog.version < stored.tag.version {
            tracing::warn!("{PASSING_OVER}");
        } else {
            (self.catalog, self.cluster) = (catalog, stored.cluster);
            self.news = Some(stored);
        }
        for replica in self.catalog.layout.copies(Publisher::Registry) {
            io.set_address(replica, &self.catalog.layout.node(replica).address());
        }
        self.replicas.iter_mut().for_each(|replica| replica.retry = Instant::NEVER);
        self.links().for_each(|link| self.send_follow(io, link));
    }

    fn refuse(&mut self, now: Instant, at: usize, link: Link, why: &str) {
        let replica = &mut self.replicas[at];
        replica.retry = now + REFUSAL_LASTS;
        if !std::mem::replace(&mut replica.is_reported, true) {
            tracing::warn!(host = self.catalog.layout.node(link.peer).host, "{why}");
        }
    }
}

impl Role for CatalogFollower {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Some(at) = self.replicas.iter().position(|replica| replica.link.link() == Some(link)) else {
            return Ok(());
        };
        let replica = &mut self.replicas[at];
        let Event::Received(message) = event else {
            replica.link.on_closed();
            (replica.cluster, replica.retry, replica.is_reported) = (None, Instant::NEVER, false);
            return Ok(());
        };
        match decode(&message)? {
            Notice::Cluster(cluster) => replica.cluster = Some(cluster),
            Notice::Reply { id, .. } | Notice::Deposed { id } if id != self.follow.id => {}
            Notice::Reply { reply: Reply::Catalog(stored), .. } if stored.tag != self.follow.has => {
                let stored = StoredCatalog { cluster: replica.cluster, ..stored };
                match self.accept(&stored)? {
                    Some(catalog) if self.logs.cluster.is_some() && catalog.undoes_moves_of(&self.catalog) => {
                        self.refuse(io.now(), at, link, OF_ANOTHER_HISTORY);
                    }
                    Some(catalog) => self.adopt(io, catalog, stored),
                    None if stored.tag.version == 0 && stored.cluster.is_some() && stored.cluster == self.cluster => {
                        self.replicas[at].retry = io.now() + REFUSAL_LASTS;
                    }
                    None => self.refuse(io.now(), at, link, OF_ANOTHER_CLUSTER),
                }
            }
            Notice::Reply { reply: Reply::CatalogWanted, .. } if self.catalog.version == self.follow.has.version => {
                io.send(link, &FromSupervisor::Catalog(StoredCatalog::new(&self.catalog)));
                self.send_follow(io, link);
            }
            _ => self.send_follow(io, link),
        }
        match self.logs.cluster.zip(self.majority()) {
            Some((ClusterId(found), ClusterId(expected))) if found != expected => {
                Err(Fatal::OtherCluster { found, expected })
            }
            _ => Ok(()),
        }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let (mut deadline, mut due) = (Instant::NEVER, Vec::new());
        for replica in &mut self.replicas {
            if io.now() >= replica.retry {
                replica.retry = Instant::NEVER;
                due.extend(replica.link.link());
            }
            due.extend(replica.link.dial(io));
            deadline = deadline.min(replica.link.deadline()).min(replica.retry);
        }
        due.into_iter().for_each(|link| self.send_follow(io, link));
        Ok(deadline)
    }
}
