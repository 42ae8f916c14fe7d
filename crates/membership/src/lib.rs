//! Which cluster a host belongs to, and which catalog it goes by. [`Host`] is the role of a host's supervisor.
//!
//! An empty folder looks the same at a first start as after the loss of a disk. So a host runs no node until it has a catalog, and
//! it gets one in only two ways: a replica of the registry sends it, or the operator has ordered a new cluster, by `init` or
//! `restore`, and every log host has answered that it has none. The network file and the flags only say where to ask.
//!
//! | module | what it knows |
//! |---|---|
//! | `state` | the [`State`]s of a host, and what holds at each change |
//! | `registry` | the links to the registry's replicas, and what they offer |
//! | `calls` | the datagrams by which hosts find a registry that has moved, and ask before they found |
//! | `inquiry` | whether a host's catalog is the latest, while the registry is down |
//! | `verdict` | whether a catalog may be taken |
//! | `host` | the loop that drives them |
//!
//! There are no sockets, threads or clocks here. All goes through [`Io`](cutwater_runtime::Io) and an [`Environment`], so the
//! simulation runs the same code as `up`.

mod calls;
mod host;
mod inquiry;
mod registry;
mod state;
mod verdict;

use std::collections::BTreeSet;

use cutwater_protocol::{
    ClusterId, ConfirmedWrite, History, SeenCut, Succession,
    catalog::{HostReport, ProbeResult},
};
use cutwater_runtime::{CatalogCheck, NodeId};
use cutwater_topology::{Catalog, Layout, NodeKind, Publisher};

pub use self::{
    calls::Call,
    host::Host,
    inquiry::Inquiry,
    registry::places_of,
    state::{Known, State},
    verdict::PASSING_OVER,
};

/// What the folders of a host's log servers hold.
#[derive(Clone, Debug, Default)]
pub struct HostLogs {
    /// The cluster that most of them name.
    pub cluster: Option<ClusterId>,
    /// Whether any has an entry.
    pub have_entries: bool,
    /// The branches of each.
    pub histories: Vec<History>,
}

/// Where a catalog has come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The host's own order, with which it begins a cluster. Its permit lasts until the log servers have founded that.
    Own,
    /// The cluster. A permit is to be withdrawn before the catalog is saved, and a backup is of no use any more.
    Cluster,
}

/// The world of a host, beyond its links.
pub trait Environment {
    /// Whether its folder has a permit to found a cluster.
    fn has_permit(&mut self) -> bool;

    /// Looks at the folders of the log servers that a catalog gives it.
    fn logs(&mut self, catalog: &Catalog) -> HostLogs;

    /// Sends a datagram, which may be lost, repeated or late.
    fn send(&mut self, host: &str, port: u16, call: &Call);

    /// The datagrams that have come.
    fn receive(&mut self) -> Vec<Call>;

    /// How many processes it has, and how it is; `None` until it has started its nodes.
    fn heartbeat(&mut self) -> Option<(usize, HostReport)>;

    /// A new number for a probe, if somebody waits for one's result.
    fn next_probe(&mut self) -> Option<u64> {
        None
    }

    /// The cut log's leader has answered the probe of this number.
    fn on_probed(&mut self, _id: u64, _result: ProbeResult) {}

    /// Begins to read the latest cuts that the host has seen.
    fn read_cuts(&mut self) {}

    /// Those cuts, once the last read that was begun has succeeded.
    fn seen_cuts(&mut self) -> Option<Vec<SeenCut>> {
        Some(Vec::new())
    }

    /// The latest writes that its gateways had confirmed at the last read that has succeeded. It begins the next, if that has ended.
    fn confirmed_writes(&mut self) -> BTreeSet<ConfirmedWrite> {
        BTreeSet::new()
    }

    /// Has the host remember a cut, for [`Environment::seen_cuts`].
    fn note_cut(&mut self, _seen: SeenCut) {}

    /// The same for a cut that the cluster has gone on without, which no later one is to replace.
    fn note_undone(&mut self, _seen: SeenCut) {}

    /// And for such a write.
    fn note_undone_write(&mut self, _write: ConfirmedWrite) {}

    /// Says which log servers of its cluster other hosts have taken over. Its own name them in their roll calls, once they start.
    fn note_successions(&mut self, successions: Vec<Succession>);

    /// Has the host save a catalog, and run its nodes by it. None starts before the first call, which may give the one that it has.
    fn go_by(&mut self, known: Known, origin: Origin);
}

/// How the node `me` is kept from those that go by a catalog of another history. `host_digest` reads the
/// [digest of the ids](Catalog::ids_digest) in its host's latest catalog.
pub fn catalog_check(
    layout: &Layout,
    me: NodeId,
    host_digest: impl Fn() -> Option<u64> + Send + 'static,
) -> CatalogCheck {
    let kind = &layout.node(me).kind;
    CatalogCheck {
        registry: layout.copies(Publisher::Registry),
        is_log_server: matches!(kind, NodeKind::Log { .. }),
        is_gateway: *kind == NodeKind::Gateway,
        host_digest: Box::new(host_digest),
    }
}
