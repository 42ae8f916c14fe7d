//! `/metrics`: this gateway's own metrics, and those of the cluster, from the nodes' reports to the cut log.
//!
//! They follow Prometheus's text format and its conventions for names. docs/monitoring.md lists them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use cutwater_api::{
    ErrorCode,
    status::{ArchiveState, Health, Node, Status},
};
use cutwater_protocol::{log, log::subscriptions::Summary, report::Report};
use cutwater_runtime::NodeId;
use cutwater_topology::{Network, Shard, SourceId};
use prometheus::{CounterVec, Gauge, GaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};

use super::{
    status,
    status::{describe_cluster, source_reports},
    subscriptions,
};
use crate::http::{
    AppState,
    extract::Observer,
    metrics::{new_registry, register},
    problem::HttpError,
};

/// The name and the help text of each number that nodes put in their reports.
const REPORTED: &[(&str, &str)] = &[
    ("logs_asleep", "Logs of a log server that are idle, and exchange no heartbeats."),
    ("logs_led", "Logs of which a log server is the leader."),
    ("catalog_unsaved", "Whether the host of a log server has failed to save its catalog."),
    ("logs_taking_over", "Replicas on a log server that have yet to take over from one that is to move."),
    ("logs_catching_up", "Replicas on a log server that are still recovering or replaying; 1 if it is silent."),
    ("log_disk_available_bytes", "Free space on a log server's disk."),
    ("log_disk_needed_bytes", "Space that a log server's logs take, with their reserve."),
    ("log_disk_is_hung", "Whether a log server's present sync has lasted far longer than its last (1 or 0)."),
    ("log_disk_wait_microseconds", "Time for which a log server's present sync has lasted."),
    ("request_bytes_in_flight", "Bytes of the requests that a log server has accepted and not yet answered."),
    ("pace_microseconds", "Least time between two cuts, at the cut log's leader. It grows while CPU is short."),
    ("floor_held_cut", "Earliest cut at which a gateway or a log server has the floor held for a subscriber."),
    ("floor_held_microseconds", "Time for which a gateway still has the floor held."),
    ("undefined_expressions_total", "Rule instances skipped as an expression had no value, as in a division by zero."),
    ("program_rows", "Rows that a copy or a worker of a program stores."),
    ("program_memory_bytes", "Memory of those rows, their indexes and their symbols, which `memory` limits."),
    ("image_bytes", "Size of a program's images on its disk, with their tails."),
    ("images_written_total", "Images that a copy of a program has written."),
    ("images_restored_total", "Whether a copy of a program has started from an image."),
    ("audits_total", "How often a copy of a program has replaced its tables by an evaluation from scratch."),
    ("program_failure_is_final", "Whether a copy of a program has failed even with a replay's margin."),
    ("program_process_limit_bytes", "Memory that a process of a program may hold under its `ulimit`."),
    ("tenants", "Tenants on a query evaluator."),
    ("busy_tenants", "Tenants that are in a query evaluator's pool for long evaluations."),
    ("queued_tenants", "Tenants that wait for one of a query evaluator's worker threads."),
    ("queries", "Queries on a query evaluator."),
    (
        "suspended_queries",
        "Queries on a query evaluator that wait for a failed program, or until they fit their quotas.",
    ),
    ("watches", "Watches that gateways have open at a query evaluator."),
    ("forked_tenants", "Tenants whose other queries a query evaluator takes ahead of those that read a lagging view."),
    ("forks_total", "Forks of tenants that a query evaluator has made."),
    ("public_rows", "Rows of public views that a query evaluator holds, of all versions together."),
    ("view_rows", "Rows of views that a query evaluator holds for its tenants."),
    ("derived_rows", "Rows that the queries on a query evaluator have derived."),
    ("history_bytes", "Bytes of the diffs that a query evaluator keeps, so that watches can resume."),
    ("history_is_full", "Whether a query evaluator has no room for more diffs, and so lags (1 or 0)."),
    ("failed_queries_total", "Queries that a query evaluator has stopped for exceeding a quota."),
    ("skipped_cuts_total", "Cuts at which a relay has answered for a program, which was not woken."),
    ("examinations_total", "Requests that an examiner has worked on, such as `why` and `show`."),
];
/// The series of subscriptions are left out if the registry takes longer.
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(1);
/// Of all tenants' subscriptions, only so many have series: those that lag most.
const TENANTS_SUBSCRIPTIONS: usize = 100;
const NODE_LABELS: [&str; 2] = ["node", "role"];

/// Read the metrics
///
/// Those of connections, requests, diffs and streams are this gateway's own. The rest are the cluster's, and are left
/// out while the cut log cannot be asked.
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = OK, description = "Prometheus's text format", content_type = "text/plain", body = String)),
)]
pub(super) async fn read_metrics(
    State(app): State<Arc<AppState>>,
    Observer(expiry): Observer,
) -> Result<Response, HttpError> {
    let (cluster, (reported, confirmed)) = (new_registry(), status::fetch_confirmed(&app).await);
    if let Some(refusal) = reported.as_ref().err().filter(|refusal| refusal.code != ErrorCode::Unavailable) {
        return Err(refusal.clone().into());
    }
    gauge(
        &cluster,
        "cut_log_up",
        "Whether the cut log's leader answered this gateway (1 or 0).",
        reported.is_ok().into(),
    );
    if let Ok(reported) = reported {
        let catalog = app.catalog();
        let status = describe_cluster(&catalog, &reported);
        add_progress(&cluster, &status);
        add_failures(&cluster, &status);
        add_hosts(&cluster, &status);
        add_archives(&cluster, &status);
        if let Ok(Ok(all)) = tokio::time::timeout(REGISTRY_TIMEOUT, subscriptions::summaries(&app, None)).await {
            add_subscriptions(&cluster, all, reported.steady, app.epoch());
        }
        add_sources(&cluster, catalog.network(), &reported);
        add_reported(&cluster, catalog.layout.nodes.keys().zip(&status.nodes), &reported);
    }
    // A token that may have been revoked learns only that the cut log has not answered, as anybody can from `/readyz`.
    let own = (confirmed || expiry.is_own()).then(|| app.metrics.registry.gather());
    let families = [own.unwrap_or_default(), cluster.gather()].concat();
    let text = TextEncoder::new().encode_to_string(&families).expect("a gathered family has a name and a series");
    Ok(([(header::CONTENT_TYPE, TEXT_FORMAT)], text).into_response())
}

fn gauge(registry: &Registry, name: &str, help: &str, value: f64) {
    register(registry, Gauge::new(name, help)).set(value);
}

/// A gauge with a series for each node whose value is known.
fn node_gauge<'a>(registry: &Registry, options: Opts, values: impl Iterator<Item = (&'a Node, Option<f64>)>) {
    let family = register(registry, GaugeVec::new(options, &NODE_LABELS));
    for (node, value) in values.filter_map(|(node, value)| Some((node, value?))) {
        family.with_label_values(&[&node.name, &node.role]).set(value);
    }
}

/// How far the cluster, each node and each view have come.
fn add_progress(registry: &Registry, status: &Status) {
    gauge(registry, "cut", "Number of the latest cut.", status.cut as f64);
    gauge(registry, "revision", "Number of the revision that is in force.", status.revision as f64);
    gauge(registry, "floor_cut", "Number of the cut below which history may be gone.", status.floor as f64);
    let help = "Whether some source is throttled because its writes come faster than they can be evaluated (1 or 0).";
    gauge(registry, "overloaded", help, status.overloaded.into());

    let seconds = |milliseconds: u64| milliseconds as f64 / 1000.0;
    let per_node = |name: &str, help: &str, value: &dyn Fn(&Node) -> Option<f64>| {
        node_gauge(registry, Opts::new(name, help), status.nodes.iter().map(|node| (node, value(node))));
    };
    let help = "Whether a node has reported in the last 3 seconds (1 or 0).";
    per_node("node_up", help, &|node| Some((node.health != Health::Silent).into()));
    per_node("node_cut", "Number of the last cut that a node has processed.", &|node| Some(node.cut? as f64));
    let help = "Age of the oldest cut that a node has not processed.";
    per_node("node_lag_seconds", help, &|node| node.lag_ms.map(seconds));

    let options = Opts::new("view_lag_seconds", "Lag of a view's slowest input, in that input's best copy.");
    let lags = register(registry, GaugeVec::new(options, &["view"]));
    for view in &status.views {
        // While no copy of an input has loaded, the view does not advance at all.
        lags.with_label_values(&[&view.view.name]).set(view.pace.lag_ms.map_or(f64::INFINITY, seconds));
    }
}

/// How far each source has come and how large it is, as its leader says.
fn add_sources(registry: &Registry, network: &Network, status: &log::Status) {
    let family = |name, help| register(registry, GaugeVec::new(Opts::new(name, help), &["source"]));
    let positions = family("source_position", "Transactions that have been written to a source.");
    let rows = family("source_rows", "Rows in a source's relations.");
    let bytes = family("source_stored_bytes", "Bytes of a source's snapshot and history, on one replica's disk.");
    let stale = family("source_stale", "Whether a source has been silent for longer than expected (1 or 0).");
    let holders =
        family("source_holders", "Producers whose continued writes keep a source's transactions out of the cuts.");
    for (index, source) in network.sources.iter().enumerate() {
        stale.with_label_values(&[&source.name]).set(status.stale.contains(&SourceId(index)).into());
        let Some(report) = source_reports(status, SourceId(index)).max_by_key(|it| it.position) else { continue };
        holders.with_label_values(&[&source.name]).set(report.holders.len() as f64);
        for (family, value) in [(&positions, report.position.0), (&rows, report.rows), (&bytes, report.stored_bytes)] {
            family.with_label_values(&[&source.name]).set(value as f64);
        }
    }
}

/// How many hosts there are, and a series for each host or zone that the cluster would not outlast.
fn add_hosts(registry: &Registry, status: &Status) {
    let hosts = status.hosts.iter().filter(|host| !host.draining).count();
    gauge(registry, "hosts", "Hosts that are not draining or drained.", hosts as f64);
    let help = "Sets of log servers, programs and evaluators, and the gateways, that would stop with one host or zone.";
    let family = register(registry, GaugeVec::new(Opts::new("single_point_of_failure", help), &["kind", "name"]));
    for point in &status.single_points_of_failure {
        family.with_label_values(&[&point.kind, &point.name]).set(point.takes_down.len() as f64);
    }
}

/// How far the reader of each named subscription has come. The operator's have an empty `tenant`. A diff is held only in its `epoch`.
fn add_subscriptions(registry: &Registry, all: Vec<Summary>, steady: u64, epoch: u32) {
    let (operators, mut tenants): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.name.0 == Shard::OPERATOR);
    tenants.sort_by_cached_key(|summary| subscriptions::lag(summary, steady));
    let family = |name, help| register(registry, GaugeVec::new(Opts::new(name, help), &["tenant", "subscription"]));
    let lags = family("subscription_lag_seconds", "Age of the cut that a subscription's reader has acknowledged.");
    let held = family("subscription_held", "Whether a subscription holds a diff back for its size (1 or 0).");
    for summary @ Summary { name: (tenant, name), .. } in
        operators.iter().chain(tenants.iter().rev().take(TENANTS_SUBSCRIPTIONS))
    {
        lags.with_label_values(&[tenant, name]).set(subscriptions::lag(summary, steady).as_secs_f64());
        held.with_label_values(&[tenant, name]).set(summary.held.is_some_and(|(own, _)| own.digest() == epoch).into());
    }
}

/// Some series for each archive.
fn add_archives(registry: &Registry, status: &Status) {
    let family = |name, help| register(registry, GaugeVec::new(Opts::new(name, help), &["archive"]));
    let lags = family("archive_lag_seconds", "Time since the last cut that a restore from an archive would have.");
    let lost = family("archive_writes_lost", "Whether an archive has cuts that the cluster lacks (1 or 0).");
    let options = Opts::new("archive_gaps_total", "Times that an archive has had to begin anew, with a gap.");
    let gaps = register(registry, CounterVec::new(options, &["archive"]));
    for archive in &status.archives {
        lags.with_label_values(&[&archive.url]).set(archive.lag_ms as f64 / 1000.0);
        lost.with_label_values(&[&archive.url]).set((archive.state == ArchiveState::WritesLost).into());
        gaps.with_label_values(&[&archive.url]).inc_by(archive.gaps as f64);
    }
}

/// A series for each program that has failed.
fn add_failures(registry: &Registry, status: &Status) {
    let failures = || status.programs.iter().filter_map(|program| Some((&program.name, program.failure.as_ref()?)));
    gauge(
        registry,
        "failed_programs",
        "Programs that have outgrown their memory, or their limit of work.",
        failures().count() as f64,
    );
    let options =
        Opts::new("program_failure_cut", "Number of the cut at which a program has failed, with its largest relation.");
    let cuts = register(registry, GaugeVec::new(options, &["program", "relation"]));
    for (program, failure) in failures() {
        cuts.with_label_values(&[program, &failure.relation]).set(failure.cut as f64);
    }
    let waiting = status.programs.iter().flat_map(|program| &program.waiting_tenants).map(|it| &it.tenant);
    let help = "Tenants that wait for a program which goes on for the others.";
    gauge(registry, "waiting_tenants", help, std::collections::BTreeSet::from_iter(waiting).len() as f64);
}

/// A report's counters, and those of its fields that are metrics too.
fn numbers(report: &Report) -> BTreeMap<&str, u64> {
    let microseconds = |time: Duration| time.as_micros() as u64;
    let of_log = report.log.into_iter().flat_map(|log| {
        [
            ("logs_catching_up", log.catching_up as u64),
            ("logs_taking_over", log.taking_over as u64),
            ("catalog_unsaved", log.is_catalog_unsaved.into()),
            ("log_disk_available_bytes", log.available_bytes),
            ("log_disk_needed_bytes", log.needed_bytes),
            ("log_disk_is_hung", log.is_disk_hung.into()),
            ("log_disk_wait_microseconds", microseconds(log.disk_wait)),
        ]
    });
    let at_times = [
        ("floor_held_cut", report.floor_hold.map(|hold| hold.cut.0)),
        ("floor_held_microseconds", report.floor_hold.and_then(|hold| hold.lasts).map(microseconds)),
        ("program_failure_is_final", report.is_failure_final.then_some(1)),
        ("program_process_limit_bytes", report.process_memory),
    ];
    let counters = report.counters.iter().map(|(name, value)| (name.as_str(), *value));
    counters.chain(of_log).chain(at_times.into_iter().filter_map(|(name, value)| Some((name, value?)))).collect()
}

/// The numbers in the nodes' reports.
fn add_reported<'a>(
    registry: &Registry,
    nodes: impl Iterator<Item = (&'a NodeId, &'a Node)> + Clone,
    status: &log::Status,
) {
    let reports = || nodes.clone().filter_map(|(&id, node)| Some((node, &status.of(id)?.report)));
    let numbers = Vec::from_iter(reports().map(|(node, report)| (node, numbers(report))));
    for name in numbers.iter().flat_map(|(_, numbers)| numbers.keys()) {
        debug_assert!(REPORTED.iter().any(|(known, _)| known == name), "`{name}` needs a help text");
    }
    let help = "Cores that a node has lately used or waited for. Nodes are placed by it.";
    let costs = nodes.clone().map(|(&id, node)| (node, status.of(id).map(|last| last.cost as f64 / 1000.0)));
    node_gauge(registry, Opts::new("node_cost_cores", help), costs);
    let options = Opts::new("node_cpu_seconds_total", "CPU time of a node's process.");
    let times = register(registry, CounterVec::new(options, &NODE_LABELS));
    reports()
        .for_each(|(node, it)| times.with_label_values(&[&node.name, &node.role]).inc_by(it.cpu_time.as_secs_f64()));
    for &(name, help) in REPORTED {
        let values = numbers.iter().filter_map(|(node, numbers)| Some((*node, *numbers.get(name)? as f64)));
        // Hosts are replaced by this one, so a dead machine's last word must not stand. The later value of a node counts.
        let is_unknown =
            |node: &&Node| name == "logs_catching_up" && node.role == "log" && node.health == Health::Silent;
        let values = values.chain(nodes.clone().map(|(_, node)| node).filter(is_unknown).map(|node| (node, 1.0)));
        if name.ends_with("_total") {
            let family = register(registry, CounterVec::new(Opts::new(name, help), &NODE_LABELS));
            values.for_each(|(node, value)| family.with_label_values(&[&node.name, &node.role]).inc_by(value));
        } else {
            // Reports hold integers, and Prometheus has times in seconds.
            let divisor = if name.ends_with("_microseconds") { 1e6 } else { 1.0 };
            let options = Opts::new(name.replace("_microseconds", "_seconds"), help);
            node_gauge(registry, options, values.map(|(node, value)| (node, Some(value / divisor))));
        }
    }
}
