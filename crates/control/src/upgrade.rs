//! The gate of a rolling upgrade, as in CockroachDB's cluster version: the next format comes into force only once every host and
//! every node is up on a build that speaks it. Until then nothing is written that the earlier build cannot read, so any host can go back.
//!
//! A host that is drained and silent is not waited for, unless `--max-format` had it *hold* the format. So that a hold outlasts its
//! host, and gateways know which versions must take a new network, the catalog has the hosts' builds whenever they are of note.
//!
//! A host that goes back just as the format is raised is shut out, by the handshakes of its peers and by its own `up`.

use std::collections::BTreeMap;

use cutwater_protocol::{catalog::HostReport, report::Report};
use cutwater_runtime::{Build, Instant, NodeId};
use cutwater_topology::{Catalog, FORMAT, Member, Staged, VERSION};

use super::hosts::FRESH;

/// What this replica has heard of the builds that the hosts run.
#[derive(Default)]
pub(super) struct Builds {
    /// By host, the last, and when.
    heard: BTreeMap<String, (Build, Instant)>,
    /// When a supervisor last asked to end the holds of the hosts that are gone.
    holds_ended: Option<Instant>,
}

impl Builds {
    pub(super) fn on_node(&mut self, now: Instant, host: &str, build: &Build) {
        self.heard.insert(host.to_owned(), (build.clone(), now));
    }

    pub(super) fn on_supervisor(&mut self, now: Instant, host: &str, report: &HostReport) {
        self.on_node(now, host, &report.build);
        if report.ends_holds {
            self.holds_ended = Some(now);
        }
    }

    /// Why a staged revision must not come into force, if a host has gone back to a version that may not take it.
    pub(super) fn refusal(&self, now: Instant, catalog: &Catalog, staged: &Staged) -> Option<String> {
        let checked_by = staged.checked_by.as_ref()?;
        let (host, build) =
            self.known(now, catalog).into_iter().find(|(_, build)| build.is_earlier_than(checked_by))?;
        Some(format!(
            "{host} runs version {}, which may not take it; apply it once all hosts run one version",
            build.version
        ))
    }

    /// What a host runs, unless it is silent.
    fn running(&self, now: Instant, host: &str) -> Option<&Build> {
        self.heard.get(host).filter(|&&(_, at)| now - at < FRESH).map(|(build, _)| build)
    }

    /// The last build of each host that counts, as far as it is known.
    fn known(&self, now: Instant, catalog: &Catalog) -> BTreeMap<String, Build> {
        let do_holds_last = self.holds_ended.is_none_or(|at| now - at >= FRESH);
        let build_of = |member: &Member| {
            let name = &member.host.name;
            let last = catalog.builds.get(name).or(self.heard.get(name).map(|(build, _)| build));
            let holds = |build: &Build| do_holds_last && is_held(build) && build.formats.contains(catalog.format);
            let last = last.filter(|build| !catalog.layout.is_drained(member) || holds(build));
            Some((name.clone(), self.running(now, name).or(last)?.clone()))
        };
        catalog.layout.hosts.iter().filter_map(build_of).collect()
    }
}

/// Whether `--max-format` keeps it from this version's format.
fn is_held(build: &Build) -> bool {
    build.version == VERSION && build.formats.max < FORMAT
}

/// The next catalog, if the builds call for one. `report` gives a node's last, unless it is silent.
pub(super) fn next_step<'a>(
    now: Instant,
    catalog: &Catalog,
    builds: &Builds,
    report: impl Fn(NodeId) -> Option<&'a Report>,
) -> Option<Catalog> {
    let (format, layout, known) = (catalog.format + 1, &catalog.layout, builds.known(now, catalog));
    let is_ready = |report: &Report| report.progress.is_some() && report.build.formats.contains(format);
    let agrees = |member: &Member| match builds.running(now, &member.host.name) {
        Some(build) => build.formats.contains(format),
        None => layout.is_drained(member) && known.get(&member.host.name).is_none_or(|it| it.formats.contains(format)),
    };
    if layout.iter().all(|(id, _)| report(id).is_some_and(is_ready)) && layout.hosts.iter().all(agrees) {
        tracing::info!(format, "every node speaks the next format, which comes into force");
        return Some(catalog.with_format(format));
    }
    // No host is drained at version 0, which a cluster whose hosts are all held alike need not leave.
    let differ = known.values().any(|build| Some(build) != known.values().next());
    let noted = if differ || catalog.version > 0 && known.values().any(is_held) { known } else { BTreeMap::new() };
    (noted != catalog.builds).then(|| {
        let mut next = catalog.next();
        next.builds = noted;
        next
    })
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Cut, Epoch, report::Progress};
    use cutwater_runtime::Formats;
    use cutwater_topology::{Definition, HostChange, Layout, Network, Placement};

    use super::*;

    /// This version, if it also spoke the format before its own.
    fn held_to(max: u32) -> Build {
        Build { version: VERSION.to_owned(), formats: Formats { min: FORMAT - 1, max } }
    }

    fn up_on(max: u32) -> Report {
        let progress = Some(Progress { epoch: Epoch { began: 1, nonce: 1 }, cut: Cut(1), needs: Cut(1) });
        let build = Build { version: max.to_string(), formats: Formats { min: max - 1, max } };
        Report { progress, build, ..Report::default() }
    }

    /// A cluster that the build of format 8 has started.
    fn first() -> Catalog {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let network = Network::check(&definition).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let mut first = Catalog::clone(&Catalog::first(network, layout));
        first.format = 8;
        first
    }

    /// The format of the next catalog, given the report of one node and that of all others.
    fn next_format(catalog: &Catalog, (node, its): (NodeId, Option<Report>), others: Report) -> Option<u32> {
        let (mut builds, now) = (Builds::default(), Instant::START);
        builds.on_node(now, &catalog.layout.hosts[0].host.name, &others.build);
        next_step(now, catalog, &builds, |id| if id == node { its.as_ref() } else { Some(&others) }).map(|it| it.format)
    }

    /// A cluster in the format before the latest, whose nodes are all up and speak the latest. The host `spare` has none.
    struct Upgrade(Catalog);

    impl Upgrade {
        fn new() -> Upgrade {
            let member = Member { host: "spare".parse().unwrap(), port: 7400, is_draining: false };
            Upgrade(first().with_format(FORMAT - 1).change_hosts(&HostChange::Join(member)).unwrap().unwrap())
        }

        fn drain_spare(&mut self) {
            self.0 = self.0.change_hosts(&HostChange::Drain("spare".into())).unwrap().unwrap();
        }

        /// The format to which a leader comes that has just started, and hears this of the spare host.
        fn settle(&mut self, spare: Option<Build>, ends_holds: bool) -> u32 {
            let (mut builds, now, build) = (Builds::default(), Instant::START, held_to(FORMAT));
            let report = Report { build: build.clone(), ..up_on(FORMAT) };
            builds.on_supervisor(now, &self.0.layout.hosts[0].host.name, &host_report(build, ends_holds));
            if let Some(build) = spare {
                builds.on_supervisor(now, "spare", &host_report(build, false));
            }
            while let Some(next) = next_step(now, &self.0, &builds, |_| Some(&report)) {
                self.0 = Catalog::decode(&next.encode(), None).unwrap();
                self.0.format = next.format;
            }
            self.0.format
        }
    }

    fn host_report(build: Build, ends_holds: bool) -> HostReport {
        HostReport { build, ends_holds, ..HostReport::default() }
    }

    #[test]
    fn a_host_without_nodes_keeps_the_format_while_it_is_silent_old_or_held() {
        let mut upgrade = Upgrade::new();
        for spare in [None, Some(held_to(FORMAT - 1)), None] {
            assert_eq!(upgrade.settle(spare, false), FORMAT - 1);
        }
        assert_eq!(upgrade.settle(Some(held_to(FORMAT)), false), FORMAT);
        assert!(upgrade.0.builds.is_empty());
    }

    #[test]
    fn a_hold_outlasts_its_drained_host_until_it_is_ended() {
        for (spare, ends_holds) in [(Some(held_to(FORMAT)), false), (None, true)] {
            let mut upgrade = Upgrade::new();
            upgrade.settle(Some(held_to(FORMAT - 1)), false);
            assert_eq!(upgrade.settle(None, true), FORMAT - 1);
            upgrade.drain_spare();
            assert_eq!(upgrade.settle(None, false), FORMAT - 1);
            assert_eq!(upgrade.settle(spare, ends_holds), FORMAT);
        }
    }

    #[test]
    fn a_host_that_is_drained_and_gone_is_not_waited_for_just_because_it_was_old() {
        let mut upgrade = Upgrade::new();
        upgrade.settle(Some(up_on(FORMAT - 1).build), false);
        upgrade.drain_spare();
        assert_eq!(upgrade.settle(None, false), FORMAT);
    }

    #[test]
    fn any_one_node_that_is_old_silent_or_loading_keeps_the_format_as_it_is() {
        let catalog = first().next();
        for (node, _) in catalog.layout.iter() {
            for report in [Some(up_on(8)), None, Some(Report { progress: None, ..up_on(9) })] {
                assert_eq!(next_format(&catalog, (node, report), up_on(9)), None);
            }
            assert_eq!(next_format(&catalog, (node, Some(up_on(9))), up_on(9)), Some(9));
        }
    }
}
