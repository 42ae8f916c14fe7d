//! Brings the gateways to the number that the operator wants.

use std::time::Duration;

use cutwater_runtime::NodeId;
use cutwater_topology::{Catalog, Family, PlacementError};

use super::{GATEWAYS_LEARNED, Plan, SERVER_COST};

impl Plan<'_> {
    /// The next step, given for how long the catalog has been as it is. Gateways come all at once, and go one at a time.
    pub(super) fn scale_gateways(
        &mut self,
        families: &[Family],
        unchanged_for: Duration,
    ) -> Option<Result<Catalog, PlacementError>> {
        let (layout, wanted) = (self.layout, self.catalog.wanted_gateways? as usize);
        let gateways = layout.gateways();
        if gateways.len() < wanted {
            let family = families.iter().position(|family| gateways.contains(&family.copies[0][0]));
            let place = |copy| self.place(SERVER_COST, family, copy);
            let hosts: Option<Vec<_>> = (gateways.len()..wanted).map(place).collect();
            return Some(self.catalog.add_gateways(&hosts?));
        }
        let is_down = |id| self.hosts.lag(self.now, layout, &[id]).is_none();
        let dispensability = |&id: &NodeId| {
            let (node, all) = (layout.node(id), || gateways.iter().map(|&other| layout.node(other)));
            let on_host = all().filter(|other| other.host == node.host).count();
            (is_down(id), on_host, all().filter(|other| other.zone == node.zone).count(), node.port)
        };
        // One that has just died still has a fresh report. So each has to report anew, or fall silent.
        let due_for = unchanged_for.checked_sub(GATEWAYS_LEARNED)?;
        let is_known =
            |&id: &NodeId| self.hosts.seen(self.now, layout, id).is_none_or(|it| self.now - it.at <= due_for);
        let is_due =
            gateways.len() > wanted && gateways.iter().all(is_known) && !gateways.iter().all(|&id| is_down(id));
        let surplus = gateways.iter().copied().filter(|_| is_due).max_by_key(dispensability)?;
        Some(Ok(self.catalog.drop_gateway(surplus)))
    }
}
