//! Which cuts a program's copy may have served on its old host, after it has moved.
//!
//! Such a *predecessor* runs on until its host hears of the move, and its reports no longer count. But a node that has the later catalog
//! refuses its links. So once all log servers and programs have that, no predecessor gets another cut.

use std::time::Duration;

use cutwater_protocol::{Cut, Epoch};
use cutwater_runtime::{Incarnation, Instant, NodeId};
use cutwater_topology::{Catalog, NodeKind};

use super::health::Health;

/// The time between two looks at the reports of all nodes.
const INTERVAL: Duration = Duration::from_millis(100);

/// What one leader has found out.
#[derive(Default)]
pub(super) struct Predecessors {
    /// A version of the catalog, and the latest cut at the time when all were seen to have it.
    known_to_all: Option<(u64, (Epoch, Cut))>,
    next_look: Instant,
}

impl Predecessors {
    /// At the leader, whose latest cut is this.
    pub(super) fn review(&mut self, now: Instant, latest: (Epoch, Cut), catalog: &Catalog, health: &Health) {
        if self.last_cut(catalog).is_some() || now < self.next_look {
            return;
        }
        self.next_look = now + INTERVAL;
        let has_it = |node| health.last_report(now, node).is_some_and(|(report, _)| report.catalog >= catalog.version);
        let publishes = |kind: &NodeKind| matches!(kind, NodeKind::Log { .. } | NodeKind::Program { .. });
        if catalog.layout.iter().all(|(id, node)| !publishes(&node.kind) || has_it(id)) {
            self.known_to_all = Some((catalog.version, latest));
        }
    }

    /// Whether a predecessor of a node may have had a cut.
    pub(super) fn may_have_had(
        &self,
        now: Instant,
        (node, cut): (NodeId, (Epoch, Cut)),
        catalog: &Catalog,
        health: &Health,
    ) -> bool {
        let known = catalog.layout.node(node).incarnation;
        let has_moved_since = health.last_report(now, node).is_some_and(|(report, _)| report.incarnation > known);
        has_moved_since || known > Incarnation(0) && self.last_cut(catalog).is_none_or(|last| cut <= last)
    }

    fn last_cut(&self, catalog: &Catalog) -> Option<(Epoch, Cut)> {
        self.known_to_all.filter(|&(version, _)| version == catalog.version).map(|(_, cut)| cut)
    }
}
