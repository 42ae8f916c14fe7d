//! The gate of a rolling upgrade, as in CockroachDB's cluster version: the next format comes into force only once every node
//! is up on a build that speaks it. Until then nothing is written that the earlier build cannot read, so any host can go back.
//!
//! A host that goes back just as the format is raised is shut out, by the handshakes of its peers and by its own `up`.

use cutwater_protocol::report::Report;
use cutwater_runtime::NodeId;
use cutwater_topology::{Catalog, NodeKind};

/// The next catalog, if the builds call for one. `report` gives a node's last, unless it is silent.
pub(super) fn next_step<'a>(catalog: &Catalog, report: impl Fn(NodeId) -> Option<&'a Report>) -> Option<Catalog> {
    let format = catalog.format + 1;
    let is_ready = |report: &Report| report.progress.is_some() && report.build.formats.contains(format);
    if catalog.layout.iter().all(|(id, _)| report(id).is_some_and(is_ready)) {
        tracing::info!(format, "every node speaks the next format, which comes into force");
        return Some(catalog.with_format(format));
    }
    // Another build may work out another version 0, so a host that lost its folder would not find its way back.
    let planner = catalog.planner.as_ref().filter(|_| catalog.version == 0)?;
    let log_servers = catalog.layout.iter().filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. }));
    log_servers.filter_map(|(id, _)| report(id)).any(|report| report.build != *planner).then(|| catalog.next())
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Cut, Epoch, report::Progress};
    use cutwater_runtime::{Build, Formats};
    use cutwater_topology::{Definition, Layout, Network, Placement};

    use super::*;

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
        (first.format, first.planner) = (8, Some(up_on(8).build));
        first
    }

    /// The format of the next catalog, given the report of one node and that of all others.
    fn next_format(catalog: &Catalog, (node, its): (NodeId, Option<Report>), others: Report) -> Option<u32> {
        next_step(catalog, |id| if id == node { its.as_ref() } else { Some(&others) }).map(|next| next.format)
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

    #[test]
    fn the_first_catalog_goes_into_the_registry_once_a_log_server_runs_another_build() {
        assert_eq!(next_format(&first(), (NodeId(0), None), up_on(8)), None);
        assert_eq!(next_format(&first(), (NodeId(0), Some(up_on(9))), up_on(8)), Some(8));
    }
}
