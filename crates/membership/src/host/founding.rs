//! When a host begins a cluster.
//!
//! It takes an order, and the word of every log host that it has no cluster:
//!
//! | the order | who begins | what the others must answer |
//! |---|---|---|
//! | a permit | the host of the first log server. The others get its catalog | that they have no backup either |
//! | a backup | each log host, by itself | that they have the same one |
//!
//! An answer may be out of date. So the log servers found the cluster only once all are linked and none has one, and a host that
//! has begun in vain takes the catalog of the cluster that they find.

use std::collections::BTreeSet;

use cutwater_runtime::Io;
use cutwater_topology::{Layout, NodeKind};

use super::Host;
use crate::{Environment, Known, Origin, State};

/// A host that begins nothing asks at one in so many ticks, as hundreds may be asking the same three.
const TICKS_BETWEEN_QUESTIONS: u64 = 5;

fn log_hosts(layout: &Layout) -> impl Iterator<Item = &str> {
    layout.nodes.values().filter(|node| matches!(node.kind, NodeKind::Log { .. })).map(|node| &*node.host)
}

fn list<'a>(hosts: impl Iterator<Item = &'a str>) -> Option<String> {
    Some(Vec::from_iter(BTreeSet::from_iter(hosts)).join(", ")).filter(|names| !names.is_empty())
}

impl<E: Environment> Host<E> {
    /// If this host has no cluster, the digest of the one that its backup would begin, if it has one.
    pub(super) fn unfounded(&self) -> Option<Option<[u8; 32]>> {
        let catalog = self.state.catalog();
        match self.state {
            State::Joining(_) | State::Member(_) => None,
            _ if catalog.is_restored() => Some(Some(catalog.cluster)),
            _ => (!self.logs.have_entries && self.logs.cluster.is_none()).then_some(None),
        }
    }

    /// Asks the other hosts, and begins the cluster if it may. Otherwise gives the reason why this host waits, if it does.
    pub(super) fn try_founding(&mut self, io: &mut dyn Io) -> Option<String> {
        let catalog = self.state.catalog().clone();
        let first = log_hosts(&catalog.layout).next().expect("a layout has log servers");
        let is_ordered = match self.state {
            State::Founding(_) | State::Member(_) => return None,
            State::Empty(_) => self.name == first && self.world.has_permit(),
            State::Restoring(_) => log_hosts(&catalog.layout).any(|host| host == self.name),
            State::Joining(_) => false,
        };
        let home = self.home();
        let mut asked = BTreeSet::from_iter(home.iter().map(|(_, replica)| &*replica.host));
        asked.extend(log_hosts(&catalog.layout).filter(|_| is_ordered));
        asked.remove(&*self.name);
        if is_ordered || self.ticks.is_multiple_of(TICKS_BETWEEN_QUESTIONS) {
            for member in catalog.layout.hosts.iter().filter(|member| asked.contains(&*member.host.name)) {
                self.calls.ask(&mut self.world, &member.host.name, member.port);
            }
        }
        if let Some(reason) = self.cluster_in_the_way() {
            return Some(reason);
        }
        let Some(backup) = self.unfounded().filter(|_| is_ordered) else { return Some(self.lacking(first)) };
        let (silent, others): (Vec<_>, Vec<_>) = asked
            .into_iter()
            .filter(|host| !self.calls.has_none(host, backup))
            .partition(|host| self.calls.is_silent(host));
        if let Some(hosts) = list(others.into_iter()) {
            return Some(format!(
                "no cluster is begun, as {hosts} cannot be part of it. For a new cluster, start every host on an empty folder; for \
                 a restored one, restore the same backup on every host, and give `up` the same flags"
            ));
        }
        if let Some(hosts) = list(silent.into_iter()) {
            return Some(format!(
                "this host begins the cluster once every log host has answered that it has none, and waits for {hosts}. Start \
                 `up` there with the same --hosts, --port and secret, and let UDP reach that port"
            ));
        }
        if self.is_local() || self.has_listened(io.now()) {
            self.change(io, Known::new(catalog), Origin::Own);
        }
        None
    }

    /// What to say if this host has heard of a cluster that may be its own.
    fn cluster_in_the_way(&self) -> Option<String> {
        let replicas = self.registry.replicas.iter().filter(|replica| replica.cluster.is_some());
        // A restored host has asked those itself, and they may be of the cluster that was backed up.
        let replicas = replicas.filter(|_| !self.state.catalog().is_restored()).map(|replica| &*replica.host);
        let hosts = list(self.announcements().map(|(host, _)| host).chain(replicas))?;
        Some(format!(
            "this host has no catalog, and waits for that of the cluster on {hosts}: start that cluster's log hosts. For a new \
             cluster, first stop those hosts or empty their folders, or use another secret"
        ))
    }

    /// What to say if it has heard of none, and may begin none.
    fn lacking(&self, first: &str) -> String {
        let home = self.home();
        let hosts = list(home.iter().map(|(_, replica)| &*replica.host)).unwrap_or_default();
        match self.state {
            State::Empty(_) => format!(
                "this host's folder is empty, and it waits for a cluster on {hosts}. If this is the first start of a new cluster, \
                 run `cutwater init --data DIR` once, on {first}. If not, start that cluster's other hosts, or give `up` --join"
            ),
            _ => format!("this host has no catalog, and waits for its cluster on {hosts}: start its log hosts"),
        }
    }
}
