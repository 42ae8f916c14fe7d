//! Answers a host's probes: whether its nodes could serve alone, and whether the cluster would outlast it.
//!
//! A report counts only while its link is open. So a process that has ended counts for nothing at once, and its successor
//! only by its own word.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{catalog::ProbeResult, report::Report};
use cutwater_runtime::{Instant, Link, NodeId};
use cutwater_topology::{Catalog, FailureDomain};

use super::{
    health::{Health, LastReport},
    moves::CAUGHT_UP,
};

/// No host is stopped on the word of a node that has missed a report. That is sooner than the node counts as silent.
const PUNCTUAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Probes {
    /// The link of each node's last report, while that is open.
    links: BTreeMap<NodeId, Link>,
    /// The nodes that have caught up since they last loaded. They stay ready while they lag, as all standbys do in a storm.
    caught_up: BTreeSet<NodeId>,
}

impl Probes {
    pub(super) fn on_report(&mut self, link: Link, report: &Report) {
        if self.links.insert(link.peer, link) != Some(link) || !can_serve(report) {
            self.caught_up.remove(&link.peer);
        }
    }

    pub(super) fn on_closed(&mut self, link: Link) {
        if self.links.get(&link.peer) == Some(&link) {
            self.links.remove(&link.peer);
            self.caught_up.remove(&link.peer);
        }
    }

    pub(super) fn answer(&mut self, now: Instant, catalog: &Catalog, health: &Health, host: &str) -> ProbeResult {
        let layout = &*catalog.layout;
        let is_stopping = |id| health.fresh(now, id).is_some_and(|last| last.report.is_stopping);
        let stopping = BTreeSet::from_iter(layout.iter().filter(|&(id, _)| is_stopping(id)).map(|(_, it)| &it.host));
        let serving = |id| health.fresh(now, id).filter(|last| self.links.contains_key(&id) && can_serve(&last.report));
        let mut result = ProbeResult::default();
        for component in catalog.components() {
            let best = component.copies.iter().filter_map(|&id| Some(serving(id)?.lag)).min();
            let limit = best.unwrap_or_default() + CAUGHT_UP + layout.slack;
            let abreast = |id| serving(id).filter(|last| last.lag <= limit);
            for &id in component.copies.iter().filter(|&&id| layout.node(id).host == host) {
                self.caught_up.extend(abreast(id).map(|_| id));
                if serving(id).is_none() || !self.caught_up.contains(&id) {
                    result.unready.push(layout.node(id).name.clone());
                }
            }
            // The other replicas may have shut out a log server that is about to move.
            let stays = |id| !catalog.leaving.contains(&id) && !stopping.contains(&layout.node(id).host);
            let is_punctual = |last: &LastReport| now - last.at < PUNCTUAL;
            let takes_over = |id| stays(id) && abreast(id).is_some_and(is_punctual);
            if component.stops_with(FailureDomain::Host(host), takes_over) {
                result.would_stop.push(component.name);
            }
        }
        result.would_stop.dedup();
        result
    }
}

fn can_serve(report: &Report) -> bool {
    let is_hung = report.log.is_some_and(|log| log.is_disk_hung);
    report.progress.is_some() && report.failure.is_none() && !report.is_rebuilding && !is_hung
}
