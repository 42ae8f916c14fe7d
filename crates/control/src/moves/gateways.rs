//! Brings the gateways to the number that the operator wants.
//!
//! Clients learn of gateways only from gateways. So the only one does not move off a host that is draining: a second is added,
//! and the first is dropped once that serves, and clients have had the time to hear of it.

use std::time::Duration;

use cutwater_runtime::NodeId;
use cutwater_topology::{Catalog, Family, NodeKind, PlacementError};

use super::{GATEWAYS_LEARNED, Plan};

/// A gateway that is drained stays for so long beside its successor. An idle client asks for news only every 2 s.
const SUCCESSOR_LEARNED: Duration = Duration::from_secs(6);

impl Plan<'_> {
    /// Whether a node of this kind leaves a draining host by being dropped, and not by a move.
    pub(super) fn is_dropped_by_drain(&self, kind: &NodeKind) -> bool {
        let is_only_or_surplus =
            |count| count == 1 || self.catalog.wanted_gateways.is_some_and(|it| count > it as usize);
        *kind == NodeKind::Gateway && is_only_or_surplus(self.layout.gateways().len())
    }

    /// The next step, given for how long the catalog has been as it is. Gateways come all at once, and go one at a time.
    pub(super) fn scale_gateways(
        &mut self,
        families: &[Family],
        unchanged_for: Duration,
    ) -> Option<Result<Catalog, PlacementError>> {
        let (layout, gateways) = (self.layout, self.layout.gateways());
        let is_draining = |id| layout.hosts.iter().any(|it| it.is_draining && it.host.name == layout.node(id).host);
        let needs_successor = matches!(gateways[..], [only] if is_draining(only));
        let wanted_gateways = self.catalog.wanted_gateways.or(needs_successor.then_some(1));
        let wanted = (wanted_gateways? as usize).max(1 + usize::from(needs_successor));
        if gateways.len() < wanted {
            let family = families.iter().position(|family| gateways.contains(&family.copies[0][0]));
            let place = |copy| self.place(&NodeKind::Gateway, family, copy);
            let hosts: Option<Vec<_>> = (gateways.len()..wanted).map(place).collect();
            return Some(self.catalog.add_gateways(&hosts?).map(|mut next| {
                next.wanted_gateways = wanted_gateways;
                next
            }));
        }
        let is_down = |id| self.hosts.lag(self.now, layout, &[id]).is_none();
        let dispensability = |&id: &NodeId| {
            let (node, all) = (layout.node(id), || gateways.iter().map(|&other| layout.node(other)));
            let on_host = all().filter(|other| other.host == node.host).count();
            (is_draining(id), is_down(id), on_host, all().filter(|other| other.zone == node.zone).count(), node.port)
        };
        let surplus = gateways.iter().copied().filter(|_| gateways.len() > wanted).max_by_key(dispensability)?;
        // One that has just died still has a fresh report. So each has to report anew, or fall silent.
        let due_for =
            unchanged_for.checked_sub(if is_draining(surplus) { SUCCESSOR_LEARNED } else { GATEWAYS_LEARNED })?;
        let is_known =
            |&id: &NodeId| self.hosts.seen(self.now, layout, id).is_none_or(|it| self.now - it.at <= due_for);
        let is_due = gateways.iter().all(is_known) && gateways.iter().any(|&id| id != surplus && !is_down(id));
        is_due.then(|| Ok(self.catalog.drop_gateway(surplus)))
    }
}
