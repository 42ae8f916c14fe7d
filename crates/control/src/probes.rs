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
use cutwater_topology::{Catalog, FailureDomain, NodeKind, Publisher};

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
        let is_punctual = |last: &LastReport| now - last.at < PUNCTUAL;
        let all_say = |copies: &[NodeId], it: &dyn Fn(&Report) -> bool| {
            let last = |id| health.fresh(now, id).filter(|last| self.links.contains_key(&id) && is_punctual(last));
            copies.iter().all(|&id| last(id).is_some_and(|last| it(&last.report)))
        };
        // A program whose copies all wait for more memory has stopped already, and so have its readers, which wait for it or cannot
        // load without it. Only restarts can give them that, so neither probe may hold those up.
        let is_any_starved = catalog.components().any(|it| all_say(&it.copies, &|report| report.failure.is_some()));
        let has_stopped = |copies: &[NodeId], inputs: &BTreeSet<Publisher>| {
            let waits = |report: &Report| report.waiting_for.is_some_and(|input| inputs.contains(&input));
            is_any_starved && all_say(copies, &|report| report.log.is_none() && (!can_serve(report) || waits(report)))
        };
        let mut stopped = BTreeSet::new();
        loop {
            let before = stopped.len();
            for component in catalog.components().take_while(|_| is_any_starved) {
                if let NodeKind::Program { program, .. } = layout.node(component.copies[0]).kind
                    && has_stopped(&component.copies, &stopped)
                {
                    stopped.insert(Publisher::Program(program));
                }
            }
            if stopped.len() == before {
                break;
            }
        }
        let mut result = ProbeResult::default();
        for component in catalog.components() {
            if has_stopped(&component.copies, &stopped) {
                continue;
            }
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
            // Replicas that both reach the leader are no quorum unless they reach each other.
            let is_left = |id: &NodeId| component.copies.contains(id) && layout.node(*id).host != host;
            let hears_the_rest = |last: &LastReport| !last.report.unheard.iter().any(is_left);
            let takes_over =
                |id| stays(id) && abreast(id).is_some_and(|last| is_punctual(last) && hears_the_rest(last));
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

#[cfg(test)]
mod tests {
    use cutwater_protocol::{
        Cut, Epoch,
        report::{Cause, Failure},
    };
    use cutwater_runtime::Service;
    use cutwater_topology::{Definition, Layout, Network, Placement, ProgramId};

    use super::*;

    /// Bug 372.
    #[test]
    fn a_program_keeps_no_host_from_stopping_once_all_its_copies_have_failed() {
        let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
        let network = Network::check(&definition).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (mut health, copies) = (Health::new(&layout), layout.copies(Publisher::Program(ProgramId(0))));
        let (mut probes, catalog) = (Probes::default(), Catalog::first(network, layout));
        let name = catalog.components().find(|it| it.copies.contains(&copies[0])).unwrap().name;
        let would_stop = [copies[0], copies[1]].map(|peer| {
            let failure = Failure {
                epoch: Epoch { began: 1, nonce: 1 },
                cut: Cut(5),
                relation: "r".into(),
                cause: Cause::Memory { bytes: 2 },
                memory: 1,
                tenant: None,
                others: [].into(),
            };
            let report = Report { failure: Some(failure), ..Report::default() };
            probes.on_report(Link { serial: 0, peer, service: Service::Report, dialed: false }, &report);
            health.on_report(Instant::START, peer, report, Duration::ZERO);
            probes.answer(Instant::START, &catalog, &health, &catalog.layout.node(peer).host).would_stop.contains(&name)
        });
        assert_eq!(would_stop, [true, false]);
    }
}
