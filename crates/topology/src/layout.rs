//! The nodes of a cluster: what each does, and where it listens.
//!
//! Every host works the layout out for itself, from the network and the flags, and all arrive at the same one.

use std::{collections::BTreeMap, fmt, net::Ipv6Addr, time::Duration};

use cutwater_rows::Partition;
use cutwater_runtime::{Address, AddressBook, Incarnation, NodeId};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{
        self,
        value::{MapAccessDeserializer, SeqAccessDeserializer},
    },
};

use crate::{Host, ProgramId, Publisher};

/// Every node of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// A first layout numbers them from 0. An id is never used again.
    #[serde(deserialize_with = "by_id_or_in_order")]
    pub nodes: BTreeMap<NodeId, Node>,
    /// Among how many shards the tenants are divided.
    pub shards: u32,
    /// What is added to each wait after which a silent node is passed over, to allow for the way between hosts.
    pub slack: Duration,
    /// The machines, with nodes or without.
    #[serde(default)]
    pub hosts: Vec<Member>,
    /// Among how many shards the operator wants the tenants divided, if that was ever changed.
    #[serde(default)]
    pub wanted_shards: Option<u32>,
}

/// A machine that belongs to a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its name and zone.
    pub host: Host,
    /// The first of its nodes' ports.
    pub port: u16,
    /// Whether its nodes are to leave it, and no others to come.
    pub is_draining: bool,
}

/// One process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Unique in the cluster, such as `log-0` or `reach_eu1-1`.
    pub name: String,
    /// The name or address of its machine.
    pub host: String,
    /// Its machine's zone, if one was given.
    pub zone: Option<String>,
    /// Where it listens: for HTTP if it is a gateway, and otherwise for other nodes.
    pub port: u16,
    /// How many times it has moved.
    #[serde(default)]
    pub incarnation: Incarnation,
    /// What it does.
    #[serde(rename = "duty")] // The name under which data folders have it.
    pub kind: NodeKind,
}

impl Node {
    /// Where other nodes find it.
    pub fn address(&self) -> Address {
        Address { host: self.host.clone(), port: self.port, incarnation: self.incarnation }
    }

    /// Its host and port, as a URL has them.
    pub fn authority(&self) -> String {
        let Node { host, port, .. } = self;
        if host.parse::<Ipv6Addr>().is_ok() { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    }

    /// Where it serves HTTP, if it is a gateway.
    pub fn url(&self, tls: bool) -> String {
        format!("{}://{}", if tls { "https" } else { "http" }, self.authority())
    }
}

/// What a node does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeKind {
    /// It holds a replica of each of some logs.
    Log {
        /// Sources, and perhaps the cut log and the registry.
        logs: Vec<Publisher>,
    },
    /// It is a copy of a program, or one of that copy's workers.
    Program {
        /// Which program.
        program: ProgramId,
        /// Which copy, from 0.
        copy: usize,
        /// Which worker: it has these rows of each relation that is divided.
        #[serde(default)]
        partition: Partition,
    },
    /// It is a copy of a query evaluator.
    Query {
        /// Whose queries it evaluates.
        shard: Shard,
        /// Which copy, from 0.
        copy: usize,
    },
    /// It serves HTTP.
    Gateway,
    /// It looks inside the network at one cut, when asked. It stores nothing, and no other node depends on it.
    Examiner,
    /// It carries the bare progress of some programs, and answers for those that get no rows. It stores nothing, and all works without it.
    Relay {
        /// Which of its copy's relays, from 0.
        index: usize,
        /// Which copy of the programs it serves.
        copy: usize,
    },
}

impl NodeKind {
    /// Whether no diff waits for it while all is well: it is a copy other than the first, or an examiner.
    pub fn is_standby(&self) -> bool {
        matches!(
            self,
            NodeKind::Program { copy: 1.., .. }
                | NodeKind::Query { copy: 1.., .. }
                | NodeKind::Relay { copy: 1.., .. }
                | NodeKind::Examiner
        )
    }

    /// Whether it leaves a host as soon as that is silent or slow. Log servers hold data, and clients know gateways.
    pub fn moves_by_itself(&self) -> bool {
        !matches!(self, NodeKind::Log { .. } | NodeKind::Gateway)
    }

    /// If it is an evaluator of tenants, among how many shards those are divided.
    pub fn shards(&self) -> Option<u32> {
        if let NodeKind::Query { shard: Shard::Tenants { of, .. }, .. } = self { Some(*of) } else { None }
    }

    /// The rows that it reads and publishes: all of them, unless it is one of several workers.
    pub fn partition(&self) -> Partition {
        if let NodeKind::Program { partition, .. } = self { *partition } else { Partition::WHOLE }
    }
}

/// Nodes that stand in for one another: a log's servers, a program's or an evaluator's copies, the gateways or the examiners.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Family {
    /// Each is one node, or the workers of one copy.
    pub copies: Vec<Vec<NodeId>>,
}

/// Whose queries an evaluator has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Shard {
    /// The tenants whose names fall into one of several parts.
    Tenants {
        /// Which part, from 0.
        index: u32,
        /// How many parts there are.
        of: u32,
    },
    /// The operator's, which see every row and so cannot share a tenant's views.
    Operator,
}

impl Shard {
    /// The owner of the operator's queries, wherever a tenant's name is expected. No tenant's name is empty.
    pub const OPERATOR: &str = "";

    /// The shard of a tenant, or of the operator, among `shards`.
    pub fn of(tenant: &[u8], shards: u32) -> Shard {
        if tenant.is_empty() {
            return Shard::Operator;
        }
        // A checksum is linear, so names that differ in a counter need mixing to spread evenly.
        let mixed = crc32c::crc32c(tenant).wrapping_mul(0x9e37_79b1);
        Shard::Tenants { index: ((u64::from(mixed) * u64::from(shards)) >> 32) as u32, of: shards }
    }

    /// Whether this is the shard of a tenant, or of the operator.
    pub fn contains(self, tenant: &[u8]) -> bool {
        match self {
            Shard::Tenants { of, .. } => self == Shard::of(tenant, of),
            Shard::Operator => tenant.is_empty(),
        }
    }
}

impl Layout {
    /// One node.
    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[&id]
    }

    /// Every node, in the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().map(|(&id, node)| (id, node))
    }

    /// Numbers the nodes of a first layout.
    pub fn number(nodes: impl IntoIterator<Item = Node>) -> BTreeMap<NodeId, Node> {
        (0..).map(NodeId).zip(nodes).collect()
    }

    /// Where every node is.
    pub fn addresses(&self) -> AddressBook {
        self.iter().map(|(id, node)| (id, node.address())).collect()
    }

    /// Whether two nodes are in the same zone. Without zones, all are.
    pub fn are_near(&self, a: NodeId, b: NodeId) -> bool {
        self.node(a).zone == self.node(b).zone
    }

    /// The nodes that offer a stream: a log's three replicas, or a program's copies in order, each with all its workers.
    pub fn copies(&self, publisher: Publisher) -> Vec<NodeId> {
        self.with_kind(|kind| match kind {
            NodeKind::Log { logs } => logs.contains(&publisher),
            NodeKind::Program { program, .. } => publisher == Publisher::Program(*program),
            NodeKind::Query { .. } | NodeKind::Gateway | NodeKind::Examiner | NodeKind::Relay { .. } => false,
        })
    }

    /// The workers of a node's copy, in the order of their partitions. Any other node is a group by itself.
    pub fn group(&self, node: NodeId) -> Vec<NodeId> {
        let NodeKind::Program { program, copy, partition: Partition { of: 2.., .. } } = self.node(node).kind else {
            return vec![node];
        };
        let mut workers = self.with_kind(
            |kind| matches!(*kind, NodeKind::Program { program: p, copy: c, .. } if (p, c) == (program, copy)),
        );
        workers.sort_by_key(|&worker| self.node(worker).kind.partition());
        workers
    }

    /// Every node, in its family.
    pub fn families(&self) -> Vec<Family> {
        let mut families = BTreeMap::<_, BTreeMap<usize, Vec<NodeId>>>::new();
        for (id, node) in self.iter() {
            let (family, copy) = match node.kind {
                NodeKind::Log { ref logs } if logs.is_empty() => {
                    ((usize::MAX - self.set_of(id)[0].0, None, None), id.0)
                }
                NodeKind::Log { ref logs } => ((0, logs.first().copied(), None), id.0),
                NodeKind::Gateway => ((1, None, None), id.0),
                NodeKind::Query { shard, copy } => ((2, None, Some(shard)), copy),
                NodeKind::Program { program, copy, .. } => ((3, Some(Publisher::Program(program)), None), copy),
                NodeKind::Examiner => ((4, None, None), id.0),
                // No relay stands in for another.
                NodeKind::Relay { copy, .. } => ((5 + id.0, None, None), copy),
            };
            families.entry(family).or_default().entry(copy).or_default().push(id);
        }
        families.into_values().map(|copies| Family { copies: copies.into_values().collect() }).collect()
    }

    /// The copies of a shard's query evaluator, in order.
    pub fn evaluators(&self, wanted: Shard) -> Vec<NodeId> {
        self.with_kind(|kind| matches!(kind, NodeKind::Query { shard, .. } if *shard == wanted))
    }

    /// The examiners. Any of them can take any request.
    pub fn examiners(&self) -> Vec<NodeId> {
        self.with_kind(|kind| *kind == NodeKind::Examiner)
    }

    /// The copies of a stream, in the order in which `reader` would rather read them.
    ///
    /// A copy reads the same copy of each program, so that one slow node delays only one of the ways to a tenant.
    /// A log server that lacks the cut log reads its first replica, which leads if it can, and so has each cut soonest.
    /// Other readers spread over the copies, and take one in their own zone if there is one.
    pub fn copies_for(&self, reader: NodeId, publisher: Publisher) -> Vec<NodeId> {
        let mut copies = self.copies(publisher);
        let (count, is_log_server) = (copies.len(), matches!(self.node(reader).kind, NodeKind::Log { .. }));
        if let (NodeKind::Program { copy, .. } | NodeKind::Query { copy, .. }, Publisher::Program(_)) =
            (&self.node(reader).kind, publisher)
        {
            let workers = self.node(copies[0]).kind.partition().of as usize;
            copies.rotate_left(copy * workers % count);
        } else if publisher != Publisher::Cuts || !is_log_server || copies.contains(&reader) {
            let first = copies.iter().position(|&copy| copy == reader).unwrap_or(reader.0 % count);
            copies.rotate_left(first);
            copies.sort_by_key(|&copy| !self.are_near(reader, copy));
        }
        copies
    }

    pub(crate) fn with_kind(&self, wanted: impl Fn(&NodeKind) -> bool) -> Vec<NodeId> {
        self.iter().filter(|(_, node)| wanted(&node.kind)).map(|(id, _)| id).collect()
    }
}

/// Data folders of format 3 have the nodes as an array.
fn by_id_or_in_order<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<NodeId, Node>, D::Error> {
    struct Nodes;

    impl<'de> de::Visitor<'de> for Nodes {
        type Value = BTreeMap<NodeId, Node>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("nodes")
        }

        fn visit_map<A: de::MapAccess<'de>>(self, by_id: A) -> Result<Self::Value, A::Error> {
            BTreeMap::deserialize(MapAccessDeserializer::new(by_id))
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, in_order: A) -> Result<Self::Value, A::Error> {
            Vec::deserialize(SeqAccessDeserializer::new(in_order)).map(Layout::number)
        }
    }

    if deserializer.is_human_readable() {
        deserializer.deserialize_any(Nodes)
    } else {
        deserializer.deserialize_map(Nodes)
    }
}
