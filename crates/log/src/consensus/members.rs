//! Who holds a log, and who should lead it.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_runtime::{Fatal, NodeId};
use cutwater_topology::{Layout, NodeKind, Publisher};

/// A log's replicas, in the order in which they should lead. Raft knows them as 1, 2 and 3.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Members([NodeId; 3]);

impl Members {
    pub(super) const IDS: [u64; 3] = [1, 2, 3];
    pub(super) const FIRST: u64 = 1;

    /// The members of every log. Each log is led by the replica that leads fewest, and a server's logs have different
    /// successors.
    pub(crate) fn of_all(layout: &Layout) -> Result<BTreeMap<Publisher, Members>, Fatal> {
        let mut logs = BTreeSet::<Publisher>::new();
        for node in layout.nodes.values() {
            if let NodeKind::Log { logs: held } = &node.kind {
                logs.extend(held);
            }
        }
        let mut led = BTreeMap::<NodeId, usize>::new();
        let members = |log| {
            let mut replicas: [NodeId; 3] =
                layout.copies(log).try_into().map_err(|_| Fatal::config(format!("{log:?} needs three replicas")))?;
            replicas.sort_by_key(|replica| led.get(replica).copied());
            let [leader, successors @ ..] = &mut replicas;
            successors.sort();
            let led = led.entry(*leader).or_default();
            successors.rotate_left(*led % 2);
            *led += 1;
            Ok((log, Members(replicas)))
        };
        logs.into_iter().map(members).collect()
    }

    pub(crate) fn contains(self, node: NodeId) -> bool {
        self.0.contains(&node)
    }

    /// The other two, for one of the three.
    pub(crate) fn other_than(self, node: NodeId) -> [NodeId; 2] {
        let at = self.0.iter().position(|&member| member == node).expect("a member");
        [1, 2].map(|step| self.0[(at + step) % 3])
    }

    /// The id that is neither of two.
    pub(super) fn third(one: u64, other: u64) -> u64 {
        Self::IDS.into_iter().find(|&id| id != one && id != other).expect("three ids")
    }

    pub(super) fn id(self, node: NodeId) -> Option<u64> {
        Self::IDS.into_iter().find(|&id| self.node(id) == node)
    }

    pub(super) fn node(self, id: u64) -> NodeId {
        self.0[id as usize - 1]
    }
}
