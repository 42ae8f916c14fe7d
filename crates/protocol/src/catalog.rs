//! The catalog in the registry, and how it gets to each host's supervisor, on a link of `Service::Catalog`.
//!
//! A supervisor tells each replica of the registry which catalog it [has](Follow). A replica sends a
//! [`Reply::Catalog`](crate::log::Reply::Catalog) once it has applied a later one, and needs no majority for that, as whatever
//! it has applied is committed. Version 0 is no entry: every host has stored it since the founding, and a replica sends its host's.
//! Only a leader sends one that is not later, after a linearizable read, which shows the host that it has another history. Each
//! `Follow` gets at most one [`Notice`](crate::log::envelope::Notice).
//!
//! A replica that has moved starts only once its new host has the catalog that says so, and the other two cannot recover from a
//! restart without it. They may not have applied that catalog, though some supervisor has acted on it. So a replica that stays
//! in recovery [asks](crate::log::Reply::CatalogWanted) a supervisor for its later catalog, and passes that on if its own log
//! has it. Any other may be left from a history that was undone.
//!
//! No catalog goes from one cluster to another. A supervisor names the [`ClusterId`] of its catalog, and only one of the replica's own
//! cluster is asked for it. A replica tells each supervisor its own id and its [`History`]: at first, at each new branch,
//! and ahead of each catalog.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use cutwater_runtime::{Build, Incarnation, NodeId};
use cutwater_topology::{Catalog, Network, RevisionId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{ClusterId, ConfirmedWrite, History, SeenCut};

/// Names a catalog without its contents. The default is that of a registry which has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogTag {
    /// Its version.
    pub version: u64,
    /// Tells it from one with that version in a history that was undone.
    pub checksum: u32,
}

impl CatalogTag {
    /// That of a catalog's stored form.
    pub fn of(version: u64, bytes: &[u8]) -> CatalogTag {
        CatalogTag { version, checksum: crc32c::crc32c(bytes) }
    }
}

/// From a supervisor to each replica of the registry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromSupervisor {
    /// It wants any other catalog than the one that it has.
    Follow(Follow),
    /// Its catalog, which was asked for.
    Catalog(StoredCatalog),
    /// Once a second, so that the cut log knows which hosts could start a node.
    Heartbeat {
        /// Its host's name.
        host: String,
        /// How many processes it has.
        processes: usize,
        /// How it is.
        report: HostReport,
    },
    /// On each link when the replica has named its cluster, and again after each summons. One that is starting may wait for it, and one that has gone on
    /// [says](crate::log::envelope::Notice::Undone) if it lacks a cut.
    Testimony {
        /// Its host's name.
        host: String,
        /// The latest cut that each witness on that host has seen.
        seen: Vec<SeenCut>,
        /// The branches of the registry's set in the folders of its log servers, if those are of the replica's cluster.
        histories: Vec<History>,
    },
    /// Before the testimony, and whenever there are new ones.
    Confirmed {
        /// Its host's name.
        host: String,
        /// The latest writes that its gateways have confirmed, as far as they are new on this link.
        writes: Vec<ConfirmedWrite>,
    },
    /// Asks the cut log's leader for a [`Notice::Probed`](crate::log::envelope::Notice::Probed). Other replicas do not answer.
    Probe {
        /// The number that the answer is to have.
        id: u64,
        /// Its host's name.
        host: String,
    },
    /// On a new link, with each heartbeat, and in answer to a [claim](crate::log::envelope::Notice::Claim).
    Arbiter {
        /// Its host's name.
        host: String,
        /// What it has granted that replica's server.
        word: crate::ArbiterWord,
    },
}

/// What the reports show of a host at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeResult {
    /// The names of its nodes that could not serve alone.
    pub unready: Vec<String>,
    /// The names of the logs, programs and so on that would stop with it.
    pub would_stop: Vec<String>,
}

/// What a supervisor says of its host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostReport {
    /// What it runs, as far as its `--max-format` lets it.
    pub build: Build,
    /// Whether its `--max-format` names the latest format, which ends the holds of hosts that are drained and gone.
    pub ends_holds: bool,
    /// Whether it has failed to save its catalog, or a program or an evaluator keeps ending for its files.
    pub is_disk_failing: bool,
    /// Whether it has been started with `--no-logs`.
    #[serde(default)]
    pub takes_no_logs: bool,
    /// The nodes that need another port.
    pub taken_ports: Vec<TakenPort>,
    /// What is free on the disk of its data folder, if that is known.
    pub free_bytes: Option<u64>,
    /// How many files each of its processes may open.
    pub open_files: Option<u64>,
    /// Its `--retention`, or the default; but none if it has joined without that flag.
    pub retention: Option<Duration>,
    /// The hosts that are known to have a history which the cluster has lost. The replica that hears this may add the sender.
    pub lost_history_on: BTreeSet<String>,
}

/// A node cannot start, as something else has its port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakenPort {
    /// Which node.
    pub node: NodeId,
    /// Which incarnation of it.
    pub incarnation: Incarnation,
    /// The next port of its host that is free.
    pub free: u16,
}

/// A catalog as the registry has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCatalog {
    /// Which.
    pub tag: CatalogTag,
    /// For [`Catalog::decode`]; none in a registry that is still at version 0.
    pub bytes: Bytes,
    /// At a host, the cluster whose registry it came from, if that is known.
    #[serde(skip)]
    pub cluster: Option<ClusterId>,
}

impl StoredCatalog {
    /// The stored form of a catalog.
    pub fn new(catalog: &Catalog) -> StoredCatalog {
        let bytes = Bytes::from(catalog.encode());
        StoredCatalog { tag: CatalogTag::of(catalog.version, &bytes), bytes, cluster: None }
    }

    /// As a host keeps it: with its cluster last, which a build before format 7 neither writes nor reads.
    pub fn to_file(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, self.cluster)).expect("every catalog can be encoded")
    }

    /// Reads what [`StoredCatalog::to_file`] has written.
    pub fn from_file(bytes: &[u8]) -> postcard::Result<StoredCatalog> {
        let (stored, rest) = postcard::take_from_bytes(bytes)?;
        Ok(StoredCatalog { cluster: postcard::from_bytes(rest).ok().flatten(), ..stored })
    }

    /// Whether its bytes are those that its tag names.
    pub fn is_intact(&self) -> bool {
        self.tag.checksum == crc32c::crc32c(&self.bytes)
    }
}

/// The entry that replaces the catalog. It repeats the little that the registry has to understand of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The new catalog. Its version must be the next.
    pub catalog: StoredCatalog,
    /// Its present revision.
    pub revision: RevisionId,
    /// That revision's views. A query that reads any other fails.
    pub views: Vec<ViewId>,
    /// If given, nothing changes unless all live queries read only these views.
    pub spares_queries_of: Option<Vec<ViewId>>,
}

impl CatalogChange {
    /// The change to a catalog, from the version before it.
    pub fn to(next: &Catalog) -> CatalogChange {
        let (revision, views) = (next.present().id, views_of(next.network()));
        CatalogChange { catalog: StoredCatalog::new(next), revision, views, spares_queries_of: None }
    }

    /// The same, but refused if the revision that is staged in `staging` would break a query, and may not.
    pub fn guarded(next: &Catalog, staging: &Catalog) -> CatalogChange {
        let guarded = staging.staged.as_ref().filter(|staged| !staged.options.breaks_queries);
        CatalogChange { spares_queries_of: guarded.map(|it| views_of(&it.revision.network)), ..CatalogChange::to(next) }
    }
}

fn views_of(network: &Network) -> Vec<ViewId> {
    let mut views = Vec::from_iter(network.views.versions().map(|(id, _)| id));
    views.sort_unstable();
    views
}

/// The queries that a network would break.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenQueries {
    /// The tenant and the name of the first ones.
    pub first: Vec<(String, String)>,
    /// How many there are.
    pub count: usize,
}

impl BrokenQueries {
    /// Why the queries end if the revision is applied all the same.
    pub const REASON: &str =
        "a revision of the network has removed a view that it reads, or changed its column types or audience";
    /// How many are named.
    pub const NAMED: usize = 100;
}

impl std::fmt::Display for BrokenQueries {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "it would break queries, as it removes a view that they read or changes its column types or audience; ",
        )?;
        f.write_str("`--break-queries` ends them:")?;
        for (tenant, name) in &self.first {
            let owner = if tenant == cutwater_topology::Shard::OPERATOR { "the operator" } else { tenant };
            write!(f, "\n  `{name}` of {owner}")?;
        }
        match self.count - self.first.len() {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more"),
        }
    }
}

/// From a supervisor.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Follow {
    /// The number that the answer is to have.
    pub id: u64,
    /// The catalog that it has, or `None` if it wants any.
    pub has: Option<CatalogTag>,
    /// The cluster that its catalog is of, if that has an id.
    pub cluster: Option<ClusterId>,
}
