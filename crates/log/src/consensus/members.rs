//! Who holds a log, and who should lead it.

use std::collections::BTreeMap;

use cutwater_runtime::{Fatal, NodeId};
use cutwater_topology::{Catalog, Publisher, SourceId};

/// A log's replicas, in the order in which they should lead. Raft knows them as 1, 2 and 3.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Members([NodeId; 3]);

impl Members {
    pub(super) const IDS: [u64; 3] = [1, 2, 3];
    pub(super) const FIRST: u64 = 1;

    /// The members of every log that the set of a server has, or would have if a move brought it there. Each log is led by the replica of
    /// its first set that leads fewest, and a server's logs have different successors. No move changes that for another log.
    pub(crate) fn in_set_of(catalog: &Catalog, me: NodeId) -> Result<BTreeMap<Publisher, Members>, Fatal> {
        let (layout, mut servers) = (&catalog.layout, BTreeMap::<Publisher, Vec<NodeId>>::new());
        layout
            .nodes
            .keys()
            .for_each(|&id| layout.logs_at(id).iter().for_each(|&log| servers.entry(log).or_default().push(id)));
        let (own, mut led, mut all) = (layout.set_of(me), BTreeMap::<NodeId, usize>::new(), BTreeMap::new());
        for (log, servers) in servers {
            let three = |servers: Vec<NodeId>| {
                <[NodeId; 3]>::try_from(servers).map_err(|_| Fatal::config(format!("{log:?} needs three replicas")))
            };
            let mut replicas = catalog.logs.place(log).map_or_else(|| three(servers), |place| Ok(place.home))?;
            replicas.sort_by_key(|replica| led.get(replica).copied());
            let [leader, successors @ ..] = &mut replicas;
            successors.sort();
            let led = led.entry(*leader).or_default();
            successors.rotate_left(*led % 2);
            *led += 1;
            if replicas.contains(&me) {
                all.insert(log, Members(replicas));
            } else if let Publisher::Source(SourceId(id)) = log
                && (catalog.logs.place(log).is_some() || catalog.logs.destination(log).is_some())
            {
                // Sources are often dealt out in turn, so the ids in one set may all be alike modulo three. The sums of their digits are not.
                let digits =
                    std::iter::successors(Some(id), |&rest| (rest >= 3).then_some(rest / 3)).map(|rest| rest % 3);
                let mut replicas = three(own.clone())?;
                replicas.rotate_left(digits.sum::<usize>() % 3);
                all.insert(log, Members(replicas));
            }
        }
        Ok(all)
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
