//! What a cluster outlasts: which of its logs, programs and tenants would stop with a host or a zone.
//!
//! `status` asks that of the layout alone, and `/stoppable` of the copies that serve at the moment.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_runtime::NodeId;

use crate::{Catalog, Family, Layout, Node, NodeKind, Shard};

/// Machines that may be lost together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailureDomain<'a> {
    /// The host of this name.
    Host(&'a str),
    /// All hosts of this zone.
    Zone(&'a str),
}

impl FailureDomain<'_> {
    fn of(node: &Node) -> impl Iterator<Item = FailureDomain<'_>> {
        [FailureDomain::Host(&node.host)].into_iter().chain(node.zone.as_deref().map(FailureDomain::Zone))
    }
}

/// A [`Family`], or the workers of one partition in it, without which some writes or diffs wait.
pub struct Component<'a> {
    /// For the operator, as in `the program reach`.
    pub name: String,
    /// The nodes that stand in for one another.
    pub copies: Vec<NodeId>,
    /// How many of those it takes.
    needed: usize,
    layout: &'a Layout,
}

impl Component<'_> {
    /// Whether it has a node in a domain, and too few copies outside that which `serve`.
    pub fn stops_with(&self, domain: FailureDomain, serves: impl Fn(NodeId) -> bool) -> bool {
        let is_within = |&node: &NodeId| FailureDomain::of(self.layout.node(node)).any(|it| it == domain);
        let (lost, left): (Vec<_>, Vec<_>) = self.copies.iter().copied().partition(is_within);
        !lost.is_empty() && left.into_iter().filter(|&copy| serves(copy)).count() < self.needed
    }
}

impl Catalog {
    /// Whether it is a program of the present revision, or an evaluator to which watches go.
    pub fn is_in_use(&self, kind: &NodeKind) -> bool {
        match kind {
            NodeKind::Program { program, .. } => self.network().programs.contains_key(program),
            NodeKind::Query { .. } => kind.shards().is_none_or(|of| of == self.layout.shards),
            NodeKind::Log { .. } | NodeKind::Gateway | NodeKind::Examiner | NodeKind::Relay { .. } => false,
        }
    }

    /// Each set of log servers, the gateways, and the evaluators and programs that are in use.
    pub fn components(&self) -> impl Iterator<Item = Component<'_>> {
        let layout = &*self.layout;
        let by_partition = |Family { copies }| {
            (0..copies[0].len()).map(move |worker| Vec::from_iter(copies.iter().map(|copy| copy[worker])))
        };
        layout.families().into_iter().flat_map(by_partition).filter_map(move |copies| {
            let (name, needed) = match &layout.node(copies[0]).kind {
                NodeKind::Log { .. } => {
                    let servers = Vec::from_iter(copies.iter().map(|&copy| &*layout.node(copy).name));
                    (format!("the logs of {}", servers.join("/")), copies.len() / 2 + 1)
                }
                NodeKind::Gateway => ("the gateways".to_owned(), 1),
                kind if !self.is_in_use(kind) => return None,
                NodeKind::Program { program, .. } => (format!("the program {}", self.program(*program)?.name), 1),
                NodeKind::Query { shard: Shard::Tenants { index, .. }, .. } => {
                    (format!("the tenants of shard {index}"), 1)
                }
                NodeKind::Query { shard: Shard::Operator, .. } => ("the operator's queries".to_owned(), 1),
                NodeKind::Examiner | NodeKind::Relay { .. } => return None,
            };
            Some(Component { name, copies, needed, layout })
        })
    }

    /// The hosts and zones whose loss would stop something though all else is well, each with the names of that. A zone that has all hosts is left out.
    pub fn single_points_of_failure(&self) -> BTreeMap<FailureDomain<'_>, Vec<String>> {
        let mut points = BTreeMap::<_, Vec<_>>::new();
        for component in self.components() {
            let nodes = component.copies.iter().map(|&id| self.layout.node(id));
            for domain in BTreeSet::from_iter(nodes.flat_map(FailureDomain::of)) {
                if component.stops_with(domain, |_| true) {
                    points.entry(domain).or_default().push(component.name.clone());
                }
            }
        }
        points.values_mut().for_each(Vec::dedup);
        let hosts = || self.layout.hosts.iter().filter(|member| !self.layout.is_drained(member));
        points.retain(|domain, _| match domain {
            FailureDomain::Host(_) => true,
            FailureDomain::Zone(zone) => hosts().any(|member| member.host.zone.as_deref() != Some(zone)),
        });
        points
    }
}
