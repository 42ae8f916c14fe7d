//! The state of the cluster, for load balancers, operators and the console.
//!
//! The cut log's leader knows only what each node last said of itself. Here that is put together with the network, to
//! say which views are late, and who is holding them or the floor back.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use axum::{Json, extract::State};
use cutwater_api::{
    ErrorCode, Subject,
    status::{
        FloorHolder, GATEWAY_MOVES, Gateway, Health, Hold, Inputs, Node, Pace, Program, ProgramFailure, Relation,
        Source, Status, Version, ViewStatus, WaitingTenant,
    },
};
use cutwater_plan::Constant;
use cutwater_protocol::{
    Cut, format_time, log,
    log::NodeStatus,
    report::{Cause, Failure, Progress, Report, SourceReport},
};
use cutwater_runtime::NodeId;
use cutwater_topology::{Catalog, GapScope, Network, NodeKind, Output, ProgramId, Publisher, Shard, SourceId};
use tokio::time::timeout;

use super::{
    problems::with_problems,
    queries::{describe_columns, describe_view},
    waiting::Waits,
};
use crate::{
    Refusal, Reply, Request,
    http::{
        AppState,
        extract::{Anonymous, Caller, Observer},
        problem::HttpError,
    },
};

/// A node reports every second, and is silent once it has not for this long.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// Whatever lags by more is late: it is the time within which notifications are promised.
pub(super) const MAX_LAG: Duration = Duration::from_secs(2);
/// How long a cut log that has given no status has to confirm a token.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const REGISTRY: &str = "the registry";

type Moves = [(&'static str, String); 1];
type Nodes = BTreeMap<NodeId, Node>;
type Programs = BTreeMap<ProgramId, Program>;

/// Ask whether this gateway can take writes and queries
///
/// One that is slower than the others says no, although it still serves every request.
#[utoipa::path(
    get, path = "/readyz", tag = "operations", security(()),
    responses((status = OK, description = "It can", content_type = "text/plain", body = String)),
)]
pub(super) async fn ready(State(app): State<Arc<AppState>>, _: Anonymous) -> Result<(Moves, &'static str), HttpError> {
    app.role.execute(Request::Ready).await?;
    Ok((gateway_moves(&app.catalog()), "ready\n"))
}

/// List the gateways
///
/// Any token but a monitor's will do. A client that finds its own gateway's address here may use the others when that one fails or is slow.
#[utoipa::path(
    get, path = "/v1/gateways", tag = "operations",
    responses((status = OK, description = "All of them, healthy or not", body = Vec<Gateway>)),
)]
pub(super) async fn list_gateways(
    State(app): State<Arc<AppState>>,
    caller: Caller,
) -> Result<(Moves, Json<Vec<Gateway>>), HttpError> {
    if caller.subject == Subject::Monitor {
        return Err(Refusal::new(ErrorCode::Forbidden, "a monitor may read only /metrics and /v1/status").into());
    }
    app.role.confirm_catalog().await?;
    let catalog = app.catalog();
    let nodes = catalog.layout.nodes.values().filter(|node| node.kind == NodeKind::Gateway);
    let gateways = nodes.map(|node| Gateway { url: node.url(app.redirector.tls), zone: node.zone.clone() });
    Ok((gateway_moves(&catalog), Json(gateways.collect())))
}

fn gateway_moves(catalog: &Catalog) -> Moves {
    [(GATEWAY_MOVES, catalog.gateways_changed_in.to_string())]
}

/// Read the state of the cluster
///
/// Nodes report once a second, so their cuts may be that much older than the cluster's.
#[utoipa::path(
    get, path = "/v1/status", tag = "operations",
    responses((status = OK, description = "Every node, and the network that they run", body = Status)),
)]
pub(super) async fn read_status(
    State(app): State<Arc<AppState>>,
    Observer(expiry): Observer,
) -> Result<Json<Status>, HttpError> {
    let (fetched, confirmed) = fetch_confirmed(&app).await;
    let catalog = app.catalog();
    let refusal = match fetched {
        Err(refusal) if refusal.code != ErrorCode::Unavailable => return Err(refusal.into()),
        Ok(reported) => {
            let mut status = describe_cluster(&catalog, &reported);
            if status.nodes.iter().any(|it| it.role == "log" && matches!(it.health, Health::Loading | Health::Silent)) {
                Waits::ask(&app).await?.add_to(&mut status, &catalog.layout);
            }
            return Ok(Json(with_problems(status)));
        }
        Err(refusal) => refusal,
    };
    let waits = Waits::ask(&app).await?;
    let waiting = waits.for_operator(|_| true);
    if waiting.is_empty() {
        return Err(waits.for_servers(&catalog.layout).unwrap_or(refusal).into());
    }
    let rest = match confirmed || expiry.is_own() {
        true => describe_cluster(&catalog, &log::Status::default()),
        false => Status { time: format_time(0), ..Status::default() },
    };
    Ok(Json(with_problems(Status { waiting, ..rest })))
}

/// The status, if the request's token is then known to be good; and whether it is. A deposed leader would give its status too.
pub(super) async fn fetch_confirmed(app: &AppState) -> (Result<log::Status, Refusal>, bool) {
    let confirm = || app.role.confirm_catalog();
    match fetch(app).await {
        Ok(status) => confirm().await.map_or_else(|refusal| (Err(refusal), false), |()| (Ok(status), true)),
        Err(refusal) => (Err(refusal), matches!(timeout(CONFIRMATION_TIMEOUT, confirm()).await, Ok(Ok(())))),
    }
}

pub(super) async fn fetch(app: &AppState) -> Result<log::Status, Refusal> {
    match app.role.call(Request::Status).await {
        Reply::Status(status) => Ok(*status),
        other => Err(other.into_refusal()),
    }
}

/// What has lately been reported of a source. Around a change of leader there may be two reports, or none.
pub(super) fn source_reports(status: &log::Status, source: SourceId) -> impl Iterator<Item = &SourceReport> {
    let recent = status.nodes.values().flatten().filter(|node| node.age <= REPORT_TIMEOUT);
    recent.flat_map(|node| &node.report.sources).filter(move |(id, _)| *id == source).map(|(_, report)| report)
}

pub(super) fn describe_cluster(catalog: &Catalog, status: &log::Status) -> Status {
    let (network, layout) = (catalog.network(), &catalog.layout);
    let node = |(id, node): (_, &cutwater_topology::Node)| {
        // The cut log's leader may have yet to hear of a move, and then has the report of the node's predecessor.
        let reported = status.of(id).filter(|reported| reported.report.incarnation >= node.incarnation);
        let mut described = describe_node(catalog, node, reported, status.cut);
        described.shares_zone_with =
            layout.replicas_in_zone_of(id).iter().map(|&it| layout.node(it).name.clone()).collect();
        (id, described)
    };
    let mut nodes: Nodes = layout.iter().map(node).collect();
    // For each program that is in a gap, for how many milliseconds.
    let (mut programs, mut gaps) = (Programs::new(), BTreeMap::new());
    let behind_tenants = network.behind_tenants(|id| status.tenant_failures.contains_key(&id));
    for (&id, program) in &network.programs {
        let copies = layout.copies(Publisher::Program(id));
        let failure = status.failures.get(&id);
        let inputs = program.inputs.iter().flat_map(|(_, outputs)| outputs);
        let waits = inputs.filter_map(|output| Some((output.publisher, *gaps.get(&output.publisher)?)));
        let waits = waits.chain(
            behind_tenants
                .get(&id)
                .filter(|gap| gap.0 == GapScope::All)
                .map(|&(_, cause)| (Publisher::Program(cause), status.tenant_failure_ages[&cause])),
        );
        // Within a gap the copies report cut after cut, but have no rows for any since it began.
        let lag = copies.iter().filter_map(|copy| nodes.get(copy)?.lag_ms).min().unwrap_or(0);
        let own = status.failure_ages.get(&id).map(|&age| (Publisher::Program(id), age.max(lag)));
        if let Some((cause, lasted)) = own.or(waits.min_by_key(|&(_, lasted)| Reverse(lasted))) {
            gaps.insert(Publisher::Program(id), lasted);
            let input = name_of(catalog, cause).filter(|_| failure.is_none());
            copies.iter().for_each(|copy| put_in_gap(nodes.get_mut(copy), input, lasted));
        }
        let reports = Vec::from_iter(copies.iter().filter_map(|copy| Some(&status.nodes.get(copy)?.as_ref()?.report)));
        let waiting = status.tenant_failures.get(&id).into_iter().flatten();
        let waiting_tenants = waiting.map(|logged| describe_tenant(logged, &reports)).collect();
        let described = describe_program(network, program, failure.map(describe_failure), &programs, &nodes, &copies);
        programs.insert(id, Program { waiting_tenants, ..described });
    }
    let source = |(index, source): (usize, &cutwater_topology::Source)| Source {
        name: source.name.clone(),
        relations: describe_relations(source),
        stale: status.stale.contains(&SourceId(index)),
        lacks_quorum: false,
        held_by: source_reports(status, SourceId(index)).flat_map(|report| report.holders.clone()).collect(),
        nodes: names(&nodes, &layout.copies(Publisher::Source(SourceId(index)))),
    };
    let view = |view: &cutwater_topology::View| {
        let (inputs, pace) = upstream(network, &programs, view.from.iter());
        ViewStatus { view: describe_view(network, view), inputs, pace }
    };
    Status {
        problems: Vec::new(),
        waiting: Vec::new(),
        lost_history_on: status.hosts.iter().filter(|it| it.1.has_lost_history).map(|it| it.0.clone()).collect(),
        archives: super::archive::describe_archives(status),
        revision: catalog.present().number,
        staged: super::revisions::describe_staged(catalog, status),
        format: catalog.format,
        cut: status.cut.0,
        time: format_time(status.time),
        floor: status.floor.0,
        floor_held_back_by: floor_holders(&nodes, status),
        stale: status.stale.iter().filter_map(|&source| catalog.source_name(source)).map(String::from).collect(),
        overloaded: !status.throttles.is_empty(),
        throttled: status
            .throttles
            .keys()
            .filter_map(|&source| catalog.source_name(source))
            .map(String::from)
            .collect(),
        shards: layout.shards,
        wanted_shards: layout.wanted_shards.unwrap_or(layout.shards),
        wanted_log_servers: 3 * catalog.wanted_log_sets() as u32,
        scaling_logs: catalog.logs.asked_in.is_some(),
        move_waits: status.move_waits.clone(),
        advised_log_servers: catalog.advised_log_servers(),
        wanted_gateways: catalog.wanted_gateways.unwrap_or_else(|| layout.gateways().len() as u32),
        hosts: super::hosts::describe_hosts(catalog, status),
        single_points_of_failure: super::hosts::describe_single_points(catalog),
        sources: network.sources.iter().enumerate().filter(|(_, source)| !source.is_removed).map(source).collect(),
        views: network.views.values().map(view).collect(),
        programs: programs.into_values().collect(),
        nodes: nodes.into_values().collect(),
    }
}

pub(super) fn describe_relations(source: &cutwater_topology::Source) -> Vec<Relation> {
    let describe = |(index, relation): (usize, &cutwater_plan::Relation)| {
        let name = |&column: &usize| relation.columns[column].name.clone();
        let key = source.keys.get(&index).map(|columns| columns.iter().map(name).collect());
        let default = |(column, value): (usize, &Constant)| match value {
            Constant::Symbol(text) if relation.json_columns.contains(&column) => (
                name(&column),
                cutwater_api::exact_json::from_slice(text.as_bytes()).unwrap_or_else(|_| text[..].into()),
            ),
            Constant::Symbol(text) => (name(&column), text[..].into()),
            Constant::Number(number) => (name(&column), (*number).into()),
            Constant::Placeholder { .. } => unreachable!("a default is a value"),
        };
        let defaults = (source.required_columns(index)..).zip(source.defaults_of(index)).map(default).collect();
        Relation { name: relation.name.clone(), columns: describe_source_columns(relation), key, defaults }
    };
    source.schema().map(describe).collect()
}

pub(super) fn describe_source_columns(relation: &cutwater_plan::Relation) -> Vec<cutwater_api::status::Column> {
    let mut columns = describe_columns(&relation.columns);
    relation.json_columns.iter().for_each(|&column| columns[column].r#type = relation.type_name(column));
    columns
}

fn describe_node(
    catalog: &Catalog,
    node: &cutwater_topology::Node,
    reported: Option<&NodeStatus>,
    latest: Cut,
) -> Node {
    // A program that has been replaced has nothing to do at any later cut.
    let finished = |reported: &NodeStatus| {
        let mut reported = NodeStatus { lag: Duration::ZERO, ..reported.clone() };
        reported.report.progress.as_mut().filter(|progress| progress.needs == Progress::NEEDS_NOTHING)?.cut = latest;
        Some(reported)
    };
    let finished = reported.and_then(finished);
    let reported = finished.as_ref().or(reported);
    let (role, program, shard) = match node.kind {
        NodeKind::Log { .. } => ("log", None, None),
        NodeKind::Program { program, .. } => ("program", catalog.program(program).map(|it| it.name.clone()), None),
        NodeKind::Query { shard: Shard::Tenants { index, .. }, .. } => ("query", None, Some(index.to_string())),
        NodeKind::Query { shard: Shard::Operator, .. } => ("query", None, Some("operator".into())),
        NodeKind::Gateway => ("gateway", None, None),
        NodeKind::Examiner => ("examiner", None, None),
        NodeKind::Relay { .. } => ("relay", None, None),
    };
    let health = match reported.filter(|reported| reported.age <= REPORT_TIMEOUT) {
        None => Health::Silent,
        Some(reported) if reported.report.failure.is_some() => Health::Failed,
        Some(reported) if reported.report.progress.is_none() => Health::Loading,
        Some(reported) if disk_wait(reported) > MAX_LAG => Health::Lagging,
        Some(reported) if reported.lag <= MAX_LAG && reported.report.is_rebuilding => Health::Loading,
        Some(reported) if reported.lag <= MAX_LAG => Health::Healthy,
        Some(reported) if reported.report.waiting_for.is_some() => Health::Waiting,
        Some(_) => Health::Lagging,
    };
    let loaded = reported.filter(|reported| reported.report.progress.is_some());
    let lag = loaded.map(|reported| if health == Health::Silent { reported.lag + reported.age } else { reported.lag });
    let awaited = reported.and_then(|reported| reported.report.waiting_for).filter(|_| health == Health::Waiting);
    Node {
        name: node.name.clone(),
        role: role.to_owned(),
        host: node.host.clone(),
        port: node.port,
        program,
        shard,
        health,
        cut: reported.and_then(|reported| Some(reported.report.progress?.cut.0)),
        lag_ms: lag.map(|lag| lag.as_millis() as u64),
        waiting_for: awaited.and_then(|publisher| Some(name_of(catalog, publisher)?.into())),
        why: None,
        shares_zone_with: Vec::new(),
        disk_is_full: reported
            .filter(|_| health != Health::Silent)
            .and_then(|reported| reported.report.log)
            .is_some_and(|log| log.available_bytes < catalog.network().limits.log_low_watermark),
        version: match node.kind {
            NodeKind::Program { program, .. } if catalog.span(program).is_staged => Some(Version::Staged),
            NodeKind::Program { program, .. } if !catalog.network().programs.contains_key(&program) => {
                Some(Version::Replaced)
            }
            _ => None,
        },
    }
}

/// For how long a log server had been waiting for its disk.
fn disk_wait(reported: &NodeStatus) -> Duration {
    reported.report.log.unwrap_or_default().disk_wait
}

/// Describes a copy as one that has been in a gap for so long: that of an input, or else its own.
fn put_in_gap(node: Option<&mut Node>, input: Option<&str>, lag_ms: u64) {
    let Some(node) = node else { return };
    node.lag_ms = node.lag_ms.max(Some(lag_ms));
    if node.health != Health::Silent {
        node.health = if input.is_some() { Health::Waiting } else { Health::Failed };
        node.waiting_for = input.map(String::from);
    }
}

fn describe_failure((failure, since): &(Failure, u64)) -> ProgramFailure {
    ProgramFailure {
        cut: failure.cut.0,
        time: format_time(*since),
        relation: failure.relation.clone(),
        out_of_work: matches!(failure.cause, Cause::Work | Cause::Delay),
        error: if let Cause::Error { message } = &failure.cause { Some(message.clone()) } else { None },
        relation_bytes: if let Cause::Memory { bytes } = failure.cause { bytes } else { 0 },
        memory: failure.memory,
    }
}

/// The cut log has since when it waits. The cause is that of its latest trial that has failed, if one of the program's copies tells of any.
fn describe_tenant((logged, since): &(Failure, u64), reports: &[&Report]) -> WaitingTenant {
    let tenant = logged.tenant.as_deref().unwrap_or_default().to_owned();
    let tried = reports.iter().filter_map(|report| report.trial_failures.get(&*tenant));
    let latest = [logged].into_iter().chain(tried).max_by_key(|it| (it.epoch, it.cut)).unwrap_or(logged);
    let failure = describe_failure(&(Failure { cut: logged.cut, ..latest.clone() }, *since));
    WaitingTenant { tenant, delayed_others: latest.cause == Cause::Delay, failure }
}

fn describe_program(
    network: &Network,
    program: &cutwater_topology::Program,
    failure: Option<ProgramFailure>,
    earlier: &Programs,
    nodes: &Nodes,
    copies: &[NodeId],
) -> Program {
    let (inputs, above) = upstream(network, earlier, program.inputs.iter().flat_map(|(_, outputs)| outputs));
    let lag_ms = copies.iter().filter_map(|copy| nodes[copy].lag_ms).min();
    let held_back_by = if copies.iter().any(|copy| nodes[copy].health == Health::Healthy) {
        BTreeSet::new()
    } else if above.held_back_by.is_empty() || failure.is_some() {
        BTreeSet::from_iter(names(nodes, copies))
    } else {
        above.held_back_by
    };
    Program {
        name: program.name.clone(),
        inputs,
        nodes: names(nodes, copies),
        failure,
        waiting_tenants: Vec::new(),
        pace: Pace { lag_ms, held_back_by },
    }
}

fn floor_holders(nodes: &Nodes, status: &log::Status) -> Vec<FloorHolder> {
    let holder = |node: &NodeId| {
        let tenant = status.of(*node).and_then(|reported| reported.report.slowest_tenant.clone());
        let reason = match nodes[node].health {
            Health::Silent => Hold::Silent,
            Health::Healthy | Health::Loading if tenant.is_some() => Hold::Tenant,
            Health::Loading => Hold::Loading,
            Health::Waiting => Hold::Waiting,
            Health::Failed => Hold::Failed,
            Health::Healthy | Health::Lagging => Hold::Lagging,
        };
        let tenant = tenant.filter(|tenant| reason == Hold::Tenant && tenant != Shard::OPERATOR);
        FloorHolder { name: nodes[node].name.clone(), reason, tenant }
    };
    let mut holders: Vec<_> = status.floor_holders.iter().filter(|node| nodes.contains_key(node)).map(holder).collect();
    if holders.iter().any(|holder| holder.reason != Hold::Waiting) {
        holders.retain(|holder| holder.reason != Hold::Waiting);
    }
    if status.seal_is_overdue {
        holders.push(FloorHolder { name: REGISTRY.into(), reason: Hold::Sealing, tenant: None });
    }
    holders
}

/// The publishers of some relations, and the pace of the worst. A source is never late: if down, it keeps its place.
fn upstream<'a>(network: &Network, programs: &Programs, outputs: impl Iterator<Item = &'a Output>) -> (Inputs, Pace) {
    let mut inputs = Inputs { input_sources: Vec::new(), input_programs: Vec::new() };
    let mut worst = Pace { lag_ms: Some(0), held_back_by: BTreeSet::new() };
    for publisher in outputs.map(|output| output.publisher).collect::<BTreeSet<_>>() {
        if let Publisher::Source(source) = publisher {
            inputs.input_sources.push(network.sources[source.0].name.clone());
        }
        let Publisher::Program(program) = publisher else { continue };
        let Program { name, pace, .. } = &programs[&program];
        inputs.input_programs.push(name.clone());
        worst.lag_ms = worst.lag_ms.zip(pace.lag_ms).map(|(worst, own)| worst.max(own));
        worst.held_back_by.extend(pace.held_back_by.iter().cloned());
    }
    (inputs, worst)
}

fn name_of(catalog: &Catalog, publisher: Publisher) -> Option<&str> {
    match publisher {
        Publisher::Cuts => Some("the cut log"),
        Publisher::Registry => Some(REGISTRY),
        Publisher::Source(source) => catalog.source_name(source),
        Publisher::Program(program) => Some(&catalog.program(program)?.name),
    }
}

fn names(nodes: &Nodes, chosen: &[NodeId]) -> Vec<String> {
    chosen.iter().map(|node| nodes[node].name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Epoch, report::Report};
    use cutwater_topology::{Definition, Layout, Placement};

    use super::*;

    const DIAMOND: &str = "
        sources.s.schema = 'source.dl'
        programs.left = { rules = 'copy.dl', inputs.a = ['s.b'] }
        programs.right = { rules = 'copy.dl', inputs.a = ['s.b'] }
        programs.join = { rules = 'copy.dl', inputs.a = ['left.b', 'right.b'] }
        views.joined.from = ['join.b']
        views.righted.from = ['right.b']";

    /// Each view's lag and who holds it back, when nodes have lagged and then been silent for so many seconds.
    fn check(seconds: impl Fn(&str) -> (u64, u64)) -> Vec<String> {
        let copy = ".decl a(x: number)\n.input a\n.decl b(x: number)\n.output b\nb(x) :- a(x).";
        let definition = Definition::new(DIAMOND, [("source.dl", ".decl b(x: number)"), ("copy.dl", copy)]);
        let network = Network::check(&definition).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (epoch, cut) = (Epoch { began: 1, nonce: 1 }, Cut(1));
        let reported = |node: &cutwater_topology::Node| {
            let report = Report { progress: Some(Progress { epoch, cut, needs: cut }), ..Report::default() };
            let (lag, age) = seconds(&node.name);
            Some(NodeStatus { report, age: Duration::from_secs(age), lag: Duration::from_secs(lag), cost: 0 })
        };
        let nodes = layout.iter().map(|(id, node)| (id, reported(node))).collect();
        let reported = log::Status { epoch, cut, floor: cut, nodes, ..log::Status::default() };
        let describe =
            |ViewStatus { view, pace, .. }| format!("{} {:?} {:?}", view.name, pace.lag_ms, pace.held_back_by);
        describe_cluster(&Catalog::first(network, layout), &reported).views.into_iter().map(describe).collect()
    }

    #[test]
    fn a_late_view_is_blamed_on_the_arm_that_stopped_and_not_on_the_fan_in_that_waits() {
        let views = check(|name| match name {
            "left-0" | "left-1" => (0, 30),
            "join-0" | "join-1" => (29, 1),
            _ => (0, 1),
        });
        assert_eq!(views, [r#"joined Some(29000) {"left-0", "left-1"}"#, "righted Some(0) {}"]);
    }

    #[test]
    fn one_silent_copy_holds_nothing_back() {
        let views = check(|name| (0, if name == "right-0" { 30 } else { 1 }));
        assert_eq!(views, ["joined Some(0) {}", "righted Some(0) {}"]);
    }
}
