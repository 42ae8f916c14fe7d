//! How a cluster whose registry has moved finds the hosts that look for it at its old places.
//!
//! An empty machine knows only the first layout. If the registry has left that, nothing that the machine can dial tells it from a
//! first start. So each host with a replica of the registry *calls* every host that is not drained, by UDP at its first port.
//!
//! | the host that is called | what it does |
//! |---|---|
//! | is about to start on an empty folder, or on the backup that began the caller's cluster | starts no node, and waits for its own registry or for one that it can follow |
//! | is of the caller's cluster or of none, and hears no majority of its registry | follows the caller's, if that has one or lacks this very host for it |
//! | has logs of another cluster, and no backup began that | stops, if the caller hears all three replicas |
//! | was one of two that were refilled from a replica which had moved away by then | stops, if the caller's registry has a majority, and its own has one or has been whole since |
//!
//! A call only says where to dial. The catalog comes on a link, and is judged like any other. But a host never dials the earlier
//! places again, and the caller may be left over from before a restore, with the same id and later moves. So only a host that knows
//! nothing better follows a call: see [`Standing::follows`], and [`Sightings`].

use std::{
    net::IpAddr,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use cutwater_log_client::{CatalogFollower, HostLogs};
use cutwater_protocol::{ClusterId, catalog::StoredCatalog};
use cutwater_runtime::{
    AddressBook, Event, Fatal, Incarnation, Instant, Io, Link, Role, Secrets,
    process::{Datagrams, Process},
};
use cutwater_topology::{Catalog, Layout, Member, NodeKind, Publisher};
use serde::{Deserialize, Serialize};

use super::{
    following::{self, Known},
    sightings::{Arrival, Sightings},
};
use crate::data_dir::DataDir;

const INTERVAL: Duration = Duration::from_millis(200);
/// For how long a new host listens before it starts any node. One that has just started also gives its own registry this long to answer.
const LISTENING_TIME: Duration = Duration::from_secs(1);
/// The same for a host that is given by name, which the callers have to look up again.
const NAMED_LISTENING_TIME: Duration = LISTENING_TIME.saturating_mul(2).saturating_add(Datagrams::DNS_TTL);
/// For how long a host that has a cluster goes without a majority of its registry before it follows a call.
const PATIENCE: Duration = Duration::from_secs(5);
/// A call that is older may be a replay, and stops nobody.
const MAX_AGE: Duration = Duration::from_secs(300);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Call {
    /// The host that is called.
    host: String,
    cluster: ClusterId,
    /// The digest of the caller's version 0, and whether that is of a backup.
    digest: [u8; 32],
    is_restored: bool,
    registry: AddressBook,
    /// Whether the caller hears most of the replicas name that cluster.
    has_majority: bool,
    /// Whether it hears all of them do so.
    is_whole: bool,
    sent: SystemTime,
    /// Those that the caller knows of. They are sent after the rest, where a version before 0.5.0 does not read them.
    #[serde(skip)]
    arrivals: Vec<Arrival>,
}

/// What a host that is called has of its own.
#[derive(Clone, Copy)]
struct Standing {
    cluster: Option<ClusterId>,
    digest: [u8; 32],
    is_restored: bool,
    has_entries: bool,
    /// For how long it has heard no majority of the registry that it knows.
    alone_for: Duration,
}

impl Standing {
    /// Whether the host gives up the registry's places that it knows for the caller's.
    fn follows(self, call: &Call) -> bool {
        let is_foreign = (self.is_restored || call.is_restored) && self.digest != call.digest;
        let is_lost = match self.cluster {
            Some(own) => own == call.cluster && self.alone_for >= PATIENCE,
            // Logs that have only a backup's entries name no cluster.
            None => (!self.has_entries || self.is_restored) && self.alone_for >= LISTENING_TIME,
        };
        let is_credible = match self.cluster {
            Some(_) if self.has_entries => call.is_whole,
            Some(_) => call.has_majority,
            None => call.has_majority || call.registry.iter().any(|(_, replica)| replica.host == call.host),
        };
        !is_foreign && is_lost && is_credible
    }
}

/// The calls of a running host, both ways.
pub struct Calls {
    host: String,
    datagrams: Datagrams,
    due: Instant,
    /// When this host last heard a majority of its registry, or else started.
    confirmed: Instant,
    /// Whether its nodes have yet to start. It is then of no cluster, though a host that has been down may have sent it a catalog.
    is_new: bool,
    has_followed: bool,
    sightings: Sightings,
    /// Until when it follows nobody, as it has been called from a history that its own has undone.
    wary_until: Instant,
}

impl Calls {
    /// A host whose port is in use can still call.
    pub fn open(data: &DataDir, host: &str, layout: &Layout, secrets: &Secrets) -> Option<Calls> {
        let port = layout.hosts[layout.host_index(host)?].port;
        let bind = |port| Datagrams::bind(host, port, secrets.clone());
        let warn =
            |error: &_| tracing::warn!(%error, "UDP port {port} cannot be opened, so no other host can call this one");
        let datagrams = bind(port).inspect_err(warn).or_else(|_| bind(0)).ok()?;
        Some(Calls {
            host: host.to_owned(),
            datagrams,
            due: Instant::START,
            confirmed: Instant::START,
            is_new: false,
            has_followed: false,
            sightings: Sightings::recover(data).ok()?,
            wary_until: Instant::START,
        })
    }

    /// Calls and answers, if that is due, and says when it next is. `logs` looks at this host's log servers.
    pub fn poll(
        &mut self,
        io: &mut dyn Io,
        follower: &mut CatalogFollower,
        logs: impl Fn(&Catalog) -> HostLogs,
    ) -> Result<Instant, Fatal> {
        if io.now() >= self.due {
            if follower.majority().is_some() {
                self.confirmed = io.now();
            }
            self.due = io.now() + INTERVAL;
            let known = registry_of(&follower.catalog().layout);
            let is_own = |call: &Call| Some(call.cluster) == follower.cluster();
            let mut calls = Vec::from_iter(self.receive());
            if !self.is_new {
                let alike = calls.iter().filter(|call| is_own(call) && call.registry == known);
                let told = Vec::from_iter(alike.flat_map(|call| &call.arrivals).copied());
                let is_whole = follower.cluster().is_some_and(|cluster| follower.is_named_by_all(cluster));
                self.sightings.update(io.wall_clock(), &self.host, &known, is_whole, &told);
            }
            self.call(io, follower);
            calls.retain(|call| !is_own(call) || call.is_ahead_of(follower.catalog()));
            let is_undone = |call: &&Call| call.arrivals.iter().any(|&it| self.sightings.is_undone(it, &known));
            let undone = calls.iter().filter(|call| is_own(call)).find(is_undone);
            if undone.is_some() || calls.iter().any(is_own) && follower.majority().is_some() {
                let refilled_at = logs(follower.catalog()).refilled_at;
                if let Some(call) = calls.iter().find(|call| is_own(call) && call.shows_split(&known, refilled_at)) {
                    return Err(split(call));
                }
            }
            if let Some(call) = undone {
                self.beware_of(io.now(), call, &known);
            }
            calls.retain(|call| io.now() >= self.wary_until || !is_own(call));
            if !calls.is_empty() {
                let logs = logs(follower.catalog());
                follower.set_logs(logs);
                let standing = Standing {
                    cluster: follower.cluster().filter(|_| !self.is_new),
                    digest: follower.catalog().cluster,
                    is_restored: follower.catalog().is_restored(),
                    has_entries: logs.have_entries,
                    alone_for: io.now() - self.confirmed,
                };
                self.has_followed |= calls.iter().any(|call| standing.follows(call));
                calls.iter().try_for_each(|call| answer(io, standing, logs, call))?;
            }
        }
        Ok(self.due)
    }

    /// The other hosts of that history call too, and may have got their replicas later.
    fn beware_of(&mut self, now: Instant, call: &Call, known: &AddressBook) {
        let was_wary = now < std::mem::replace(&mut self.wary_until, now + PATIENCE);
        if let Some(hosts) = call.hosts_to_stop(known).filter(|_| !was_wary) {
            tracing::warn!(
                "the registry had moved to {hosts} before this host's cluster went on from an old folder, and this host does not follow \
                 it. Stop those hosts; or, to join them and give up what was written since, start this one on an empty folder"
            );
        }
    }

    fn receive(&self) -> impl Iterator<Item = Call> {
        let calls = self.datagrams.receive().into_iter();
        calls
            .map(|(call, arrivals)| Call { arrivals: arrivals.unwrap_or_default(), ..call })
            .filter(|call| call.host == self.host)
    }

    fn call(&mut self, io: &dyn Io, follower: &CatalogFollower) {
        let layout = &follower.catalog().layout;
        let registry = registry_of(layout);
        let has_moved = registry.iter().any(|(_, replica)| replica.incarnation > Incarnation(0));
        let is_here = registry.iter().any(|(_, replica)| replica.host == self.host);
        let Some(cluster) = follower.cluster().filter(|_| has_moved && is_here) else { return };
        let mut call = Call {
            host: String::new(),
            cluster,
            digest: follower.catalog().cluster,
            is_restored: follower.catalog().is_restored(),
            registry,
            has_majority: follower.majority() == Some(cluster),
            is_whole: follower.is_named_by_all(cluster),
            sent: io.wall_clock(),
            arrivals: self.sightings.arrivals().to_vec(),
        };
        for Member { host, port, .. } in
            layout.hosts.iter().filter(|it| it.host.name != self.host && !layout.is_drained(it))
        {
            call.host.clone_from(&host.name);
            self.datagrams.send(&host.name, *port, &(&call, &call.arrivals));
        }
    }
}

fn answer(io: &mut dyn Io, standing: Standing, logs: HostLogs, call: &Call) -> Result<(), Fatal> {
    if standing.follows(call) {
        call.registry.iter().for_each(|(replica, address)| io.set_address(replica, address));
        return Ok(());
    }
    let age = io.wall_clock().duration_since(call.sent).unwrap_or_else(|early| early.duration());
    match logs.cluster.filter(|&own| own != call.cluster && call.is_whole && age < MAX_AGE && !standing.is_restored) {
        Some(own) => Err(Fatal::config(format!(
            "this host has the logs of cluster {own}, but belongs to cluster {}, which runs on {}. To have it rejoin that, start it \
             on an empty folder: what was written to {own} stays only in this one. To keep both, drain this host from that cluster",
            call.cluster,
            call.hosts()
        ))),
        None => Ok(()),
    }
}

fn split(call: &Call) -> Fatal {
    Fatal::config(format!(
        "this host's logs were refilled from a folder that the cluster had left by then, and that cluster runs on {}. To rejoin \
         it, start this host and the others that had those logs on empty folders: what they have acknowledged since stays only in \
         the present ones. To go on with these instead, stop that cluster's hosts",
        call.hosts()
    ))
}

impl Call {
    /// Whether the registry that the called host knows is a second one, which two empty replicas have made with a leftover. The
    /// three folders of a put-back were not refilled after the moves that it undoes. A replica that has not moved is needed by
    /// those that have, but not with the second history.
    fn shows_split(&self, known: &AddressBook, refilled_at: Option<SystemTime>) -> bool {
        let mut here = known.iter().filter(|(_, replica)| replica.host == self.host);
        let has_moved = here.any(|(node, replica)| self.registry.incarnation(node) > replica.incarnation);
        self.has_majority
            && self.arrivals.iter().any(|arrival| arrival.was_missed(known, refilled_at))
            && (has_moved || self.hosts_to_stop(known).is_some())
    }

    /// Those to which several replicas have moved from the known places. One alone is no cluster, and the registry may take its
    /// move over, after which its host is needed.
    fn hosts_to_stop(&self, known: &AddressBook) -> Option<String> {
        let moved = self.registry.iter().filter(|&(node, to)| {
            to.incarnation.0 > 0 && to.incarnation >= known.incarnation(node) && known.get(node) != Some(to)
        });
        let hosts = Vec::from_iter(moved.map(|(_, address)| &*address.host));
        (hosts.len() > 1).then(|| hosts.join(", "))
    }

    fn is_ahead_of(&self, catalog: &Catalog) -> bool {
        let known = registry_of(&catalog.layout);
        self.registry.iter().any(|(node, address)| address.incarnation > known.incarnation(node))
    }

    /// Higher for a call that is likelier to be right. A host that has been down calls by the catalog that it had then.
    fn rank(&self) -> (bool, u64) {
        (self.has_majority, self.registry.iter().map(|(_, replica)| u64::from(replica.incarnation.0)).sum())
    }

    fn hosts(&self) -> String {
        hosts_of(&self.registry)
    }
}

fn hosts_of(registry: &AddressBook) -> String {
    Vec::from_iter(registry.iter().map(|(_, replica)| &*replica.host)).join(", ")
}

fn registry_of(layout: &Layout) -> AddressBook {
    layout.copies(Publisher::Registry).into_iter().map(|replica| (replica, layout.node(replica).address())).collect()
}

/// Whether a host has nothing but the first layout to go by. Two such hosts and one that has been down would make a majority.
pub fn is_new(data: &DataDir, host: &str, catalog: &Catalog) -> Result<bool> {
    let servers = catalog.layout.nodes_on(host).filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. }));
    let folders = Vec::from_iter(servers.map(|(_, node)| data.node_dir(&node.name)));
    let is_empty = if folders.is_empty() {
        data.record()?.is_none()
    } else {
        following::host_logs(&folders) == HostLogs::default()
    };
    Ok(catalog.version == 0 && is_empty)
}

/// Listens for a running cluster that this host belongs to. If one calls, this waits for a registry. Says whether that has sent a
/// catalog, which is then `known` and saved.
pub fn listen(data: &DataDir, host: &str, secrets: Secrets, known: &mut Known) -> Result<bool> {
    let Some(calls) = Calls::open(data, host, &known.catalog.layout, &secrets) else { return Ok(false) };
    let hear = |_| {
        thread::sleep(INTERVAL);
        calls.receive()
    };
    let time =
        if host == "localhost" || host.parse::<IpAddr>().is_ok() { LISTENING_TIME } else { NAMED_LISTENING_TIME };
    // A backup is restored beside what is left of the cluster that it was taken of.
    let may_be_ours = |call: &Call| !known.catalog.is_restored() || call.digest == known.catalog.cluster;
    let heard = (0..time.div_duration_f32(INTERVAL) as u32).flat_map(hear).filter(may_be_ours);
    let Some(call) = heard.max_by_key(Call::rank) else { return Ok(false) };
    let follower = CatalogFollower::new(known.first.clone(), known.catalog.clone(), known.tag, None);
    let mut process = Process::new(following::config(data, host, secrets, &known.catalog))?;
    let next_warning = process.now() + WARNING_INTERVAL;
    let calls = Calls { is_new: true, confirmed: process.now(), ..calls };
    let mut search = Search { calls, follower, call, news: None, next_warning, is_over: false };
    let stop = process.run(&mut search);
    if !search.is_over {
        return Err(stop.into());
    }
    let Some((catalog, stored)) = search.news else { return Ok(false) };
    let hosts = hosts_of(&registry_of(&catalog.layout));
    tracing::info!("this host belongs to a cluster on {hosts}, and rejoins it");
    data.save_catalog(&stored)?;
    (known.catalog, known.tag) = (catalog, stored.tag);
    Ok(true)
}

/// The wait of a new host that has been called. It dials the first places, and follows calls like any host that has no cluster.
struct Search {
    calls: Calls,
    follower: CatalogFollower,
    /// The best that it heard as it listened.
    call: Call,
    news: Option<(Arc<Catalog>, StoredCatalog)>,
    next_warning: Instant,
    /// Whether it has a catalog, or has heard a registry at the first places that needs none.
    is_over: bool,
}

impl Role for Search {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.follower.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.news = self.follower.take_news().or(self.news.take());
        self.is_over = match self.follower.majority() {
            Some(_) => self.news.is_some() || !self.calls.has_followed,
            // A lone replica may be on a host that has been down.
            None => self.news.is_some() && !self.call.is_ahead_of(self.follower.catalog()),
        };
        if self.is_over {
            return Err(Fatal::config("the cluster has been found"));
        }
        if io.now() >= self.next_warning {
            self.next_warning = io.now() + WARNING_INTERVAL;
            tracing::warn!(
                "this host belongs to a cluster on {}, and waits for most of its registry. If a backup began that, start this host \
                 with --join. For a new cluster, stop those hosts first and start this one again, or use another secret",
                self.call.hosts()
            );
        }
        let due = self.calls.poll(io, &mut self.follower, |_| HostLogs::default())?;
        Ok(due.min(self.follower.poll(io)?))
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::{Address, NodeId};

    use super::*;

    const EMPTY: Standing =
        Standing { cluster: None, digest: [0; 32], is_restored: false, has_entries: false, alone_for: PATIENCE };
    const MEMBER: Standing = Standing { cluster: Some(ClusterId(1)), ..EMPTY };
    const LOG_HOST: Standing = Standing { has_entries: true, ..MEMBER };

    /// Whether the host follows a caller that hears one replica, two, and three.
    fn follows(host: Standing) -> [bool; 3] {
        follows_as(host, "spare")
    }

    /// The same, for a host of some name. The caller has a replica on `replica`.
    fn follows_as(host: Standing, name: &str) -> [bool; 3] {
        let replica = Address { host: "replica".into(), ..Address::default() };
        [1, 2, 3].map(|heard| host.follows(&call(name, AddressBook::from_iter([(NodeId(0), replica.clone())]), heard)))
    }

    fn call(host: &str, registry: AddressBook, heard: usize) -> Call {
        Call {
            host: host.into(),
            cluster: ClusterId(1),
            digest: [0; 32],
            is_restored: false,
            registry,
            has_majority: heard >= 2,
            is_whole: heard == 3,
            sent: SystemTime::UNIX_EPOCH,
            arrivals: Vec::new(),
        }
    }

    #[test]
    fn only_the_hosts_of_several_undone_moves_are_to_be_stopped() {
        let places = |moved: usize| {
            let place = |id| Address { host: format!("{id}"), port: 0, incarnation: Incarnation((id < moved).into()) };
            AddressBook::from_iter((0..3).map(|id| (NodeId(id), place(id))))
        };
        let to_stop = [1, 2].map(|moved| call("2", places(moved), 3).hosts_to_stop(&places(0)));
        assert_eq!(to_stop, [None, Some("0, 1".into())]);

        let mut moved_again = places(0);
        moved_again.learn(NodeId(1), &Address { host: "new".into(), port: 0, incarnation: Incarnation(1) });
        assert_eq!(call("2", places(2), 3).hosts_to_stop(&moved_again), Some("0, 1".into()));
    }

    #[test]
    fn a_lost_host_follows_a_majority_and_gives_up_logs_only_for_a_whole_registry() {
        assert_eq!(follows(EMPTY), [false, true, true]);
        assert_eq!(follows(MEMBER), [false, true, true]);
        assert_eq!(follows(LOG_HOST), [false, false, true]);
    }

    #[test]
    fn a_new_host_follows_a_lone_caller_that_needs_it() {
        let restored = Standing { is_restored: true, has_entries: true, ..EMPTY };
        assert_eq!([EMPTY, restored].map(|host| follows_as(host, "replica")), [[true; 3]; 2]);
        assert_eq!(follows(restored), [false, true, true]);
        assert_eq!(follows_as(LOG_HOST, "replica"), [false, false, true]);
    }

    #[test]
    fn a_host_that_hears_its_registry_follows_nobody() {
        for host in [EMPTY, MEMBER, LOG_HOST] {
            assert_eq!(follows(Standing { alone_for: INTERVAL, ..host }), [false; 3]);
        }
    }

    #[test]
    fn a_restored_host_does_not_follow_the_cluster_that_was_backed_up() {
        assert_eq!(follows(Standing { is_restored: true, digest: [1; 32], ..EMPTY }), [false; 3]);
    }
}
