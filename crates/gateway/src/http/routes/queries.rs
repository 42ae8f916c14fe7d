//! A tenant's queries: registering, listing, deleting and acknowledging them, and the views that they may use.

use std::{collections::VecDeque, sync::Arc};

use axum::{
    Json,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use cutwater_api::{
    Acknowledgement, ErrorCode, NameVersion, Query, QueryDetails, QueryWarnings, RuleError,
    status::{Column, View},
};
use cutwater_datalog::{
    Diagnostic, Diagnostics, File, has_parameters, query_columns, query_parameters, query_warnings, scan_warning,
};
use cutwater_plan as plan;
use cutwater_protocol::{QueryId, log::QueryVersion};
use cutwater_topology::{Audience, Catalog, Network, Shard};
use serde::Deserialize;
use utoipa::IntoParams;

use super::judging::judged;
use crate::{
    Refusal, Reply, Request,
    cursor::ReplayTag,
    http::{
        AppState,
        encode::{PagedResponse, Step, put_json, put_text},
        extract::{AsTenant, Owner, OwnerWithBody, PathParameter, QueryString, query_name, query_names},
        problem::{HttpError, first_few, rule_error},
    },
    role::unknown_query,
};

/// A query's text is written in parts of this size.
const TEXT_BYTES: usize = 1 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Condition {
    /// What `GET /v1/queries/{name}/version` gave. With it, an attempt that arrives late undoes no later request.
    version: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct RegisterParameters {
    /// What `GET /v1/queries/{name}/version` gave. With it, an attempt that arrives late undoes no later request.
    version: Option<String>,
    /// Takes the place of a query of this name that has another text or has failed, at one cut and in its subscriptions too.
    #[param(default = false)]
    replace: Option<bool>,
}

impl Condition {
    fn parse(&self) -> Result<Option<QueryVersion>, Refusal> {
        let parse = |text: &str| {
            let (requests, query) = text.split_once('.')?;
            let query = Some(QueryId(query.parse().ok()?)).filter(|id| id.0 > 0);
            Some(QueryVersion { requests: requests.parse().ok()?, query })
        };
        let refusal = || Refusal::new(ErrorCode::BadRequest, "`version` is not one that a gateway gave");
        self.version.as_deref().map(|text| parse(text).ok_or_else(refusal)).transpose()
    }
}

/// Read the version of a query's name
///
/// A name has one whether or not a query has the name. Give it with every attempt of the `PUT` or `DELETE` that follows.
#[utoipa::path(
    get, path = "/v1/queries/{name}/version", tag = "queries",
    params(("name" = String, Path, description = "The query's name")),
    responses((status = OK, description = "It includes every request that was answered before", body = NameVersion)),
)]
pub(super) async fn read_version(
    State(app): State<Arc<AppState>>,
    Owner { tenant, .. }: Owner,
    PathParameter(name): PathParameter,
) -> Result<Json<NameVersion>, HttpError> {
    Ok(describe_version(version(&app, Request::Version { tenant, name: query_name(&name)? }).await?))
}

pub(super) fn describe_version(QueryVersion { requests, query }: QueryVersion) -> Json<NameVersion> {
    Json(NameVersion { version: format!("{requests}.{}", query.map_or(0, |id| id.0)), exists: query.is_some() })
}

pub(super) async fn version(app: &AppState, of_name: Request) -> Result<QueryVersion, Refusal> {
    match app.role.call(of_name).await {
        Reply::Version(version) => Ok(version),
        other => Err(other.into_refusal()),
    }
}

/// Changes a query or a subscription, at the version that the client gives or else at the present one.
///
/// The second protects against a stall behind the gateway: a request is dropped when its client hangs up, so one that
/// stalls before the version has come is never sent, and one that stalls later has a version from before the client's retry.
pub(super) async fn change(
    app: &AppState,
    of_name: Request,
    condition: Condition,
    request: impl FnOnce(QueryVersion) -> Request,
) -> Result<Reply, Refusal> {
    if let Some(given) = condition.parse()? {
        return Ok(app.role.call(request(given)).await);
    }
    let present = version(app, of_name).await?;
    match app.role.call(request(present)).await {
        // Only the client can tell whether it still means it.
        Reply::Refused(refusal) if refusal.code == ErrorCode::VersionConflict => {
            Err(Refusal::new(ErrorCode::Unavailable, "another request for this name came between; send this one again"))
        }
        reply => Ok(reply),
    }
}

/// Register a query
///
/// It uses views by name, declares only its own relations, and has one `.output`. A name that has another text is a
/// conflict, unless it is to be replaced. Errors in the text come with their lines and columns.
#[utoipa::path(
    put, path = "/v1/queries/{name}", tag = "queries",
    params(("name" = String, Path, description = "A name of the tenant's own", pattern = "^[A-Za-z0-9_.-]{1,128}$"), RegisterParameters),
    request_body(content = String, content_type = "text/plain", description = "The rules"),
    responses(
        (status = CREATED, description = "The query is new. There is a body only if there are warnings", body = QueryWarnings),
        (status = OK, description = "The query was there already with the same text, or has replaced another. Likewise", body = QueryWarnings),
    ),
)]
pub(super) async fn register_query(
    State(app): State<Arc<AppState>>,
    name: Result<PathParameter, HttpError>,
    parameters: Result<QueryString<RegisterParameters>, HttpError>,
    OwnerWithBody(owner, body): OwnerWithBody,
) -> Result<Response, HttpError> {
    let name = query_name(&name?.0)?;
    let attempt = |catalog: Arc<Catalog>| {
        let (tenant, name, body) = (owner.tenant.clone(), name.clone(), body.clone());
        // Rendering the errors is slow too.
        owner.account.run_blocking(move || check(catalog.network(), tenant, name, &body))
    };
    let (request, warnings) = judged((&app, &owner.account), attempt).await?;
    owner.expiry.check()?;
    let of_name = Request::Version { tenant: owner.tenant.clone(), name: name.clone() };
    let RegisterParameters { version, replace } = parameters?.0;
    let at = |version| if replace == Some(true) { request.replacing(version) } else { request.at(Some(version)) };
    let status = match change(&app, of_name, Condition { version }, at).await? {
        Reply::Registered { created: true } => {
            tracing::info!(tenant = owner.tenant, query = name, "a query is registered");
            StatusCode::CREATED
        }
        Reply::Replaced => {
            tracing::info!(tenant = owner.tenant, query = name, "a query is replaced");
            StatusCode::OK
        }
        Reply::Registered { created: false } => StatusCode::OK,
        Reply::Refused(refusal) if refusal.code == ErrorCode::HasParameters => {
            let why = format!(
                "a subscription names `{name}`, and cannot follow a query with parameters; take it out of those that \
                 `GET /v1/subscriptions` lists, or give the new query another name"
            );
            return Err(Refusal::new(refusal.code, why).into());
        }
        other => return Err(other.into_refusal().into()),
    };
    Ok(if warnings.is_empty() {
        status.into_response()
    } else {
        (status, Json(QueryWarnings { warnings })).into_response()
    })
}

/// The request that registers a query, and the warnings about its text.
fn check(network: &Network, tenant: String, name: String, body: &[u8]) -> Result<(Request, Vec<RuleError>), HttpError> {
    let text = text(body).map_err(HttpError::bad_query)?;
    let is_operator = tenant == Shard::OPERATOR;
    let request = Request::register(network, tenant, name, text.clone()).map_err(HttpError::bad_query)?;
    let prepared = has_parameters(&text).then(|| network.compile_query(&text, is_operator).ok()).flatten();
    let warnings = prepared.and_then(|(plan, _)| scan_warning(&text, &plan)).into_iter().chain(query_warnings(&text));
    Ok((request, first_few(warnings.map(rule_error).collect())))
}

fn text(body: &[u8]) -> Result<String, Diagnostics> {
    std::str::from_utf8(body).map(String::from).map_err(|error| {
        let file = File::new("query", String::from_utf8_lossy(body));
        let at = error.valid_up_to();
        Diagnostic::new(&file, at..at + char::REPLACEMENT_CHARACTER.len_utf8(), "this is not UTF-8").into()
    })
}

/// Read a query's rules, columns and parameters
#[utoipa::path(
    get, path = "/v1/queries/{name}", tag = "queries",
    params(("name" = String, Path, description = "The query's name"), AsTenant),
    responses((status = OK, description = "The query as it is now", body = QueryDetails)),
)]
pub(super) async fn describe_query(
    State(app): State<Arc<AppState>>,
    Owner { tenant, account, expiry }: Owner,
    PathParameter(name): PathParameter,
) -> Result<Response, HttpError> {
    let name = query_name(&name)?;
    let first = Request::List { tenant, after: Some(just_before(&name)), bytes: 0 };
    let found = match account.fetch(async move { app.role.call(first).await }).await {
        Reply::Listed { queries, .. } => queries.into_iter().find(|(listed, _)| *listed == name),
        other => return Err(other.into_refusal().into()),
    };
    let (name, text) = found.ok_or_else(|| unknown_query(&name))?;
    let describe = move || {
        let [columns, parameters] = [query_columns(&text), query_parameters(&text)].map(|it| describe_columns(&it));
        serde_json::to_vec(&QueryDetails { query: Query { name, text }, columns, parameters })
    };
    let document = account.run_blocking(describe).await.expect("every document can be encoded");
    expiry.check()?;
    Ok(([(header::CONTENT_TYPE, "application/json")], account.admit_document(document)?).into_response())
}

/// What sorts before a query's name, and after all names before that. They are ASCII, and `~` is above all their characters.
fn just_before(name: &str) -> String {
    let (start, last) = name.split_at(name.len() - 1);
    format!("{start}{}~", char::from(last.as_bytes()[0] - 1))
}

/// Delete a query
///
/// Its watches end with an `error` event.
#[utoipa::path(
    delete, path = "/v1/queries/{name}", tag = "queries",
    params(("name" = String, Path, description = "The query's name"), Condition),
    responses((status = NO_CONTENT, description = "The query is gone")),
)]
pub(super) async fn delete_query(
    State(app): State<Arc<AppState>>,
    Owner { tenant, .. }: Owner,
    PathParameter(name): PathParameter,
    QueryString(condition): QueryString<Condition>,
) -> Result<StatusCode, HttpError> {
    let request = Request::Delete { tenant: tenant.clone(), name: query_name(&name)?, version: None };
    let of_name = Request::Version { tenant: tenant.clone(), name: name.clone() };
    match change(&app, of_name, condition, |version| request.at(Some(version))).await? {
        Reply::Done => {
            tracing::info!(tenant, query = name, "a query is deleted");
            Ok(StatusCode::NO_CONTENT)
        }
        other => Err(other.into_refusal().into()),
    }
}

/// List the tenant's queries
#[utoipa::path(
    get, path = "/v1/queries", tag = "queries", params(AsTenant),
    responses((status = OK, description = "The queries, in the order of their names", body = Vec<Query>)),
)]
pub(super) async fn list_queries(
    State(app): State<Arc<AppState>>,
    Owner { tenant, account, expiry }: Owner,
) -> Result<Response, HttpError> {
    let listing = Listing { tenant, page: VecDeque::new(), more: true, after: None, written: None };
    Ok(listing.respond(app, (account, expiry), "application/json").await?)
}

struct Listing {
    tenant: String,
    /// The names and texts that have yet to be written, and whether there are more than those.
    page: VecDeque<(String, String)>,
    more: bool,
    /// The last name that was written whole.
    after: Option<String>,
    /// How much of the next text has been written, once it has begun.
    written: Option<usize>,
}

impl PagedResponse for Listing {
    async fn fetch(&mut self, app: &AppState, bytes: usize) -> Result<(), Refusal> {
        let request = Request::List { tenant: self.tenant.clone(), after: self.after.clone(), bytes };
        (self.page, self.more) = match app.role.call(request).await {
            Reply::Listed { queries, more } => (queries.into(), more),
            other => return Err(other.into_refusal()),
        };
        Ok(())
    }

    fn render(&mut self, out: &mut Vec<u8>, limit_bytes: usize) -> Step {
        while let Some((name, text)) = self.page.front() {
            if out.len() >= limit_bytes {
                return Step::FrameFull;
            }
            let start = self.written.take().unwrap_or_else(|| {
                out.extend_from_slice(if self.after.is_none() { b"[{\"name\":" } else { b",{\"name\":" });
                put_json(out, name);
                out.extend_from_slice(b",\"text\":\"");
                0
            });
            let end = text.floor_char_boundary(start + TEXT_BYTES);
            put_text(out, &text.as_bytes()[start..end]);
            if end < text.len() {
                self.written = Some(end);
            } else {
                out.extend_from_slice(b"\"}");
                self.after = self.page.pop_front().map(|(name, _)| name);
            }
        }
        if self.more {
            return Step::NeedsPage;
        }
        out.extend_from_slice(if self.after.is_none() { b"[]" } else { b"]" });
        Step::Done
    }
}

/// Acknowledge a cursor
///
/// It stays good for as long as the queries exist, and `after=acked` resumes there. An older cursor changes nothing.
#[utoipa::path(
    post, path = "/v1/acks", tag = "queries",
    request_body = Acknowledgement,
    responses((status = NO_CONTENT, description = "The acknowledgement is durable")),
)]
pub(super) async fn acknowledge(
    State(app): State<Arc<AppState>>,
    OwnerWithBody(owner, body): OwnerWithBody,
) -> Result<StatusCode, HttpError> {
    let Acknowledgement { queries, cursor } =
        serde_json::from_slice(&body).map_err(|error| Refusal::new(ErrorCode::BadBody, error.to_string()))?;
    let queries = query_names(queries.iter().map(String::as_str))?;
    let (tag, cursor) = (ReplayTag::of(&cursor), cursor.parse()?);
    if tag != Some(ReplayTag::Provisional) {
        app.role.execute(Request::Acknowledge { tenant: owner.tenant, queries, cursor }).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

pub(super) fn describe_view(network: &Network, view: &cutwater_topology::View) -> View {
    View {
        name: view.name.clone(),
        columns: describe_columns(&view.columns),
        public: view.audience == Audience::Public,
        tenant_column: match view.audience {
            Audience::Tenant { column } => Some(view.columns[column].name.clone()),
            Audience::Public | Audience::Operator => None,
        },
        sources: view.sources.iter().map(|source| network.sources[source.0].name.clone()).collect(),
    }
}

pub(super) fn describe_columns(columns: &[plan::Column]) -> Vec<Column> {
    columns.iter().map(|column| Column { name: column.name.clone(), r#type: column.kind.to_string() }).collect()
}

/// List the views that the tenant's queries may use
#[utoipa::path(
    get, path = "/v1/views", tag = "queries", params(AsTenant),
    responses((status = OK, description = "The views, in the order of their names", body = Vec<View>)),
)]
pub(super) async fn list_views(State(app): State<Arc<AppState>>, owner: Owner) -> Result<Response, HttpError> {
    let catalog = owner.account.fetch(async move { super::revisions::latest_catalog(&app).await }).await?;
    owner.expiry.check()?;
    let (window, mut text) = (owner.account.page_window()?, Vec::new());
    let network = catalog.network();
    let readable = network.views.values().filter(|view| view.audience.admits(owner.tenant == Shard::OPERATOR));
    put_json(&mut text, &Vec::from_iter(readable.map(|view| describe_view(network, view))));
    Ok(([(header::CONTENT_TYPE, "application/json")], window.frame(text)).into_response())
}
