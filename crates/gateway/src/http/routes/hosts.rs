//! Changing the hosts. A gateway only records what the operator wants; the cut log's leader moves the nodes.
//!
//! So a change goes on whatever becomes of its client or its gateway, and each request can be sent again.

use std::{cmp::Reverse, collections::BTreeMap};
use std::{sync::Arc, time::Duration};

use axum::{Json, body::Body, extract::State, http::StatusCode};
use base64::{Engine, prelude::BASE64_STANDARD};
use cutwater_api::{ErrorCode, Join, Membership, Scale, Shards, status};
use cutwater_protocol::{catalog::CatalogChange, log, report::HostState};
use cutwater_runtime::{Build, process::open_file_limit};
use cutwater_topology::{Catalog, FailureDomain, Host, HostChange, HostError, Layout, Member, OPEN_FILES_REMEDY};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::revisions::{ATTEMPTS, Condition, keeps_changing, latest_catalog};
use crate::{
    Refusal, Reply, Request,
    http::{
        AppState,
        extract::{Expiry, Operator, PathParameter, QueryString},
        problem::HttpError,
    },
};

const BODY_BYTES: usize = 4 << 10;
/// For how long a host of the cluster waits for a log. That may be waiting for this very host.
const LOG_TIMEOUT: Duration = Duration::from_secs(2);

/// Have a host join
///
/// `cutwater up --join` sends this. A host that was draining takes nodes again.
#[utoipa::path(
    put, path = "/v1/hosts/{name}", tag = "hosts", request_body = Join,
    params(("name" = String, Path, description = "The name or address by which the other hosts reach it"), Condition),
    responses((status = OK, description = "It has joined", body = Membership)),
)]
pub(super) async fn join(
    State(app): State<Arc<AppState>>,
    operator: Operator,
    PathParameter(name): PathParameter<String>,
    QueryString(condition): QueryString<Condition>,
    expiry: Expiry,
    body: Body,
) -> Result<Json<Membership>, HttpError> {
    let Join { zone, port, tls } = read(&operator, &expiry, body).await?;
    let host = Host { name, zone };
    if host.to_string().parse().as_ref() != Ok(&host) || port == Some(0) {
        return Err(Refusal::new(ErrorCode::BadRequest, "that is no host's name, zone or port").into());
    }
    if tls.is_some_and(|tls| tls != app.redirector.tls) {
        return Err(Refusal::new(ErrorCode::HostConflict, Join::TLS_DIFFERS).into());
    }
    let joining = |layout: &Layout| {
        let port = port.unwrap_or(layout.hosts[layout.host_index(&host.name).unwrap_or(0)].port);
        HostChange::Join(Member { host: host.clone(), port, is_draining: false })
    };
    // A host that takes the place of one with nodes needs nothing recorded, but that a drain is off. Nor does one that changes
    // nothing, and the log servers may be waiting for either.
    let own = app.catalog();
    let has_nodes = own.layout.nodes_on(&host.name).next().is_some();
    let has_its_place = own.change_hosts(&joining(&own.layout)).is_ok_and(|next| has_nodes || next.is_none());
    let catalog = unless_stopped(change(&app, &operator, condition, joining), has_its_place.then_some(own)).await?;
    membership(&app, &operator, catalog).await
}

/// Read what a host needs to run its nodes
///
/// `cutwater up --join` asks for this when it starts again.
#[utoipa::path(
    get, path = "/v1/hosts/{name}", tag = "hosts",
    params(("name" = String, Path, description = "Its name")),
    responses((status = OK, description = "It is one of the hosts", body = Membership)),
)]
pub(super) async fn read_membership(
    State(app): State<Arc<AppState>>,
    operator: Operator,
    PathParameter(name): PathParameter<String>,
) -> Result<Json<Membership>, HttpError> {
    let own = Some(app.catalog()).filter(|own| own.layout.host_index(&name).is_some());
    let catalog = unless_stopped(latest_catalog(&app), own).await?;
    catalog.layout.host_index(&name).ok_or_else(|| refusal(HostError::Unknown(name)))?;
    membership(&app, &operator, catalog).await
}

/// Drain a host
///
/// Its nodes move to other hosts, each when another copy can do its work meanwhile. `/v1/status` shows how many are left.
#[utoipa::path(
    post, path = "/v1/hosts/{name}/drain", tag = "hosts",
    params(("name" = String, Path, description = "Its name"), Condition),
    responses((status = NO_CONTENT, description = "It is draining, or was already")),
)]
pub(super) async fn drain(
    State(app): State<Arc<AppState>>,
    operator: Operator,
    PathParameter(name): PathParameter<String>,
    QueryString(condition): QueryString<Condition>,
) -> Result<StatusCode, HttpError> {
    change(&app, &operator, condition, |_| HostChange::Drain(name.clone())).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Divide the tenants among another number of shards
///
/// New evaluators are built beside the present ones, and watches then go over to them. `/v1/status` shows the number in use.
#[utoipa::path(
    put, path = "/v1/shards", tag = "hosts", request_body = Shards, params(Condition),
    responses((status = NO_CONTENT, description = "That number is wanted from now on")),
)]
pub(super) async fn set_shards(
    State(app): State<Arc<AppState>>,
    operator: Operator,
    QueryString(condition): QueryString<Condition>,
    expiry: Expiry,
    body: Body,
) -> Result<StatusCode, HttpError> {
    let Shards { shards } = read(&operator, &expiry, body).await?;
    resize(&app, &operator, condition, HostChange::Shards(shards)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Change the number of gateways, or of log servers
///
/// New ones go to the hosts and zones that have fewest. `/v1/gateways` lists those that there are.
#[utoipa::path(
    put, path = "/v1/scale", tag = "hosts", request_body = Scale, params(Condition),
    responses((status = NO_CONTENT, description = "That number is wanted from now on")),
)]
pub(super) async fn scale(
    State(app): State<Arc<AppState>>,
    operator: Operator,
    QueryString(condition): QueryString<Condition>,
    expiry: Expiry,
    body: Body,
) -> Result<StatusCode, HttpError> {
    let change = match read(&operator, &expiry, body).await? {
        Scale { gateways: Some(count), log_servers: None } => HostChange::Gateways(count),
        Scale { gateways: None, log_servers: Some(count) } => HostChange::LogServers(count),
        _ => return Err(Refusal::new(ErrorCode::BadBody, "give either `gateways` or `log_servers`").into()),
    };
    resize(&app, &operator, condition, change).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) fn describe_hosts(catalog: &Catalog, reported: &log::Status) -> Vec<status::Host> {
    let (layout, mut nodes) = (&catalog.layout, BTreeMap::<_, usize>::new());
    layout.nodes.values().for_each(|node| *nodes.entry(&node.host).or_default() += 1);
    let builds = builds(catalog, reported);
    let describe = |Member { host, is_draining, .. }: &Member| {
        let reported = reported.hosts.get(&host.name);
        let health = match reported.map_or(HostState::Silent, |reported| reported.state) {
            HostState::Healthy => status::HostHealth::Healthy,
            HostState::Slow => status::HostHealth::Slow,
            HostState::Silent => status::HostHealth::Silent,
        };
        status::Host {
            name: host.name.clone(),
            zone: host.zone.clone(),
            health,
            draining: *is_draining,
            no_logs: reported.is_some_and(|reported| reported.takes_no_logs),
            moved: catalog.drained_from(&host.name).map(|node| node.name.clone()).collect(),
            avoided: reported.is_some_and(|reported| reported.is_avoided),
            nodes: nodes.get(&host.name).copied().unwrap_or(0),
            processes: reported.and_then(|reported| reported.processes),
            build: builds
                .get(&host.name)
                .map(|it| status::Build { version: it.version.clone(), max_format: it.formats.max }),
        }
    };
    layout.hosts.iter().map(describe).collect()
}

pub(super) fn describe_single_points(catalog: &Catalog) -> Vec<status::SinglePointOfFailure> {
    let describe = |(domain, takes_down)| {
        let (kind, name) = match domain {
            FailureDomain::Host(name) => ("host", name),
            FailureDomain::Zone(name) => ("zone", name),
        };
        status::SinglePointOfFailure { kind: kind.to_owned(), name: name.to_owned(), takes_down }
    };
    catalog.single_points_of_failure().into_iter().map(describe).collect()
}

/// What each host ran when it was last heard, as far as that is known.
pub(super) fn builds<'a>(catalog: &'a Catalog, reported: &'a log::Status) -> BTreeMap<&'a String, &'a Build> {
    // Of a host that has just been upgraded, some nodes may have yet to be heard again.
    let mut heard = Vec::from_iter(catalog.layout.iter().filter_map(|(id, node)| Some((&node.host, reported.of(id)?))));
    heard.sort_by_key(|(_, node)| Reverse(node.age));
    catalog.builds.iter().chain(heard.into_iter().map(|(host, node)| (host, &node.report.build))).collect()
}

pub(super) async fn read<T: DeserializeOwned>(
    Operator(account): &Operator,
    expiry: &Expiry,
    body: Body,
) -> Result<T, HttpError> {
    let (body, _reservation) = account.read_body(body, BODY_BYTES).await?;
    expiry.check()?;
    Ok(serde_json::from_slice(&body).map_err(|error| Refusal::new(ErrorCode::BadBody, error.to_string()))?)
}

/// Records a change, and gives a catalog that has it.
async fn change(
    app: &AppState,
    operator: &Operator,
    condition: Condition,
    wanted: impl Fn(&Layout) -> HostChange,
) -> Result<Arc<Catalog>, Refusal> {
    change_catalog(app, operator, |catalog| changed(catalog, &condition, &wanted(&catalog.layout))).await
}

/// Records a change that may add nodes.
async fn resize(app: &AppState, operator: &Operator, condition: Condition, wanted: HostChange) -> Result<(), Refusal> {
    let status = super::status::fetch(app).await?;
    let step = |catalog: &Catalog| {
        let next = changed(catalog, &condition, &wanted)?;
        next.map(|next| check_open_files(catalog, &next, &status).map(|()| next)).transpose()
    };
    change_catalog(app, operator, step).await.map(drop)
}

fn changed(catalog: &Catalog, condition: &Condition, wanted: &HostChange) -> Result<Option<Catalog>, Refusal> {
    let next = catalog.change_hosts(wanted).map_err(refusal)?;
    next.map(|next| condition.check(catalog).map(|()| next)).transpose()
}

/// Refuses to let the cluster grow beyond the open files of a host. That must come first, as a log stays once it is staged.
pub(super) fn check_open_files(catalog: &Catalog, next: &Catalog, status: &log::Status) -> Result<(), Refusal> {
    let staying = catalog.layout.hosts.iter().filter(|member| !member.is_draining).map(|member| &member.host.name);
    let heard = staying.filter_map(|name| Some((status.hosts.get(name)?.open_files?, &**name)));
    // Just after a start, no supervisor may have been heard.
    let (limit, host) = heard.min().unwrap_or((open_file_limit() as u64, "this gateway's host"));
    let needed = next.open_files_wanted();
    if needed <= limit.max(catalog.open_files_wanted()) {
        return Ok(());
    }
    let why = format!(
        "the cluster would need {needed} open files in a process, and the limit of {host} is {limit}: {OPEN_FILES_REMEDY}, and \
         restart that host"
    );
    Err(Refusal::at_limit(ErrorCode::HostConflict, "open_files", why))
}

/// Replaces the latest catalog with what a `step` makes of it, if anything, and gives the result.
pub(super) async fn change_catalog(
    app: &AppState,
    Operator(account): &Operator,
    step: impl Fn(&Catalog) -> Result<Option<Catalog>, Refusal>,
) -> Result<Arc<Catalog>, Refusal> {
    for _ in 0..ATTEMPTS {
        let catalog = latest_catalog(app).await?;
        let Some(next) = step(&catalog)? else { return Ok(catalog) };
        let (change, next) = account.run_blocking(move || (CatalogChange::to(&next), next)).await;
        match app.role.call(Request::SetCatalog(change)).await {
            Reply::Done => return Ok(Arc::new(next)),
            Reply::CatalogIsStale => {}
            other => return Err(other.into_refusal()),
        }
    }
    Err(keeps_changing())
}

/// The catalog that the registry gives; or, if that does not answer soon, this gateway's `own`, provided that it will do.
async fn unless_stopped(
    latest: impl Future<Output = Result<Arc<Catalog>, Refusal>>,
    own: Option<Arc<Catalog>>,
) -> Result<Arc<Catalog>, Refusal> {
    let Some(own) = own else { return latest.await };
    match timeout(LOG_TIMEOUT, latest).await {
        Ok(Err(refusal)) if refusal.code != ErrorCode::Unavailable => Err(refusal),
        Ok(Ok(latest)) => Ok(latest),
        // A host must be able to join a cluster that takes no cuts.
        _ => Ok(own),
    }
}

async fn membership(
    app: &AppState,
    Operator(account): &Operator,
    catalog: Arc<Catalog>,
) -> Result<Json<Membership>, HttpError> {
    let status = timeout(LOG_TIMEOUT, super::status::fetch(app)).await.ok().and_then(Result::ok);
    let retention_ms = status.map_or(app.retention, |status| status.retention).as_millis() as u64;
    let catalog = account.run_blocking(move || BASE64_STANDARD.encode(catalog.encode())).await;
    Ok(Json(Membership { catalog, retention_ms, tls: app.redirector.tls }))
}

fn refusal(error: HostError) -> Refusal {
    let code = match error {
        HostError::Unknown(_) => ErrorCode::UnknownHost,
        HostError::Taken(_) | HostError::Last(_) => ErrorCode::HostConflict,
        HostError::Shards | HostError::Gateways | HostError::LogServers(_) => ErrorCode::BadBody,
    };
    Refusal::new(code, error.to_string())
}
