//! Looking inside: why a row is in an answer or is not, the rows of any relation, and every tenant's queries.

use std::sync::Arc;

use axum::{
    body::{Body, Bytes},
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use cutwater_api::{ErrorCode, Explanation, RelationRows, Subject, TenantQuery, Why};
use cutwater_datalog::MAX_COLUMNS;
use cutwater_protocol::Position;
use cutwater_protocol::{
    examine,
    examine::Question,
    log::{QueryName, RegisteredQuery},
};
use cutwater_topology::Shard;
use cutwater_topology::SourceId;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::mpsc::UnboundedReceiver;
use utoipa::IntoParams;

use crate::{
    Examine, Refusal, Reply, Request,
    http::{
        AppState,
        encode::{PagedResponse, Step, put_json},
        extract::{Expiry, Operator, OwnerWithBody, PathParameter, QueryString, query_name},
        limits::{Account, Window},
        problem::HttpError,
        role_handle::PendingRequest,
    },
};

/// How many nodes an explanation may be asked to have.
const MAX_NODES: usize = 100_000;

/// Explain a row
///
/// A derivation of the row at one cut, in terms of the rules as they are written; or with `absent`, what keeps it from being derived.
/// The operator's goes on through the programs, to the facts of the sources and the transactions that wrote or deleted them.
/// A tenant's does so only behind the views that have `explain`.
#[utoipa::path(
    post, path = "/v1/queries/{name}/why", tag = "queries",
    params(("name" = String, Path, description = "The query's name")),
    request_body = Why,
    responses((status = OK, description = "The row holds, or with `absent` does not, and this is why", body = Explanation)),
)]
pub(super) async fn explain_row(
    State(app): State<Arc<AppState>>,
    name: Result<PathParameter, HttpError>,
    OwnerWithBody(owner, body): OwnerWithBody,
) -> Result<Response, HttpError> {
    let bad_body = |detail: String| Refusal::new(ErrorCode::BadBody, detail);
    let Why { row, absent, cursor, tenant, relation, program, limit } =
        serde_json::from_slice(&body).map_err(|error| bad_body(error.to_string()))?;
    let asker = owner.tenant;
    if asker != Shard::OPERATOR && tenant.as_ref().is_some_and(|tenant| *tenant != asker) {
        let detail = "only the operator may ask about another's query";
        return Err(Refusal::new(ErrorCode::Forbidden, detail).into());
    }
    if tenant.as_ref().is_some_and(|name| format!("tenant:{name}").parse::<Subject>().is_err()) {
        return Err(bad_body("`tenant` is no tenant's name".to_owned()).into());
    }
    if program.is_some() && relation.is_none() {
        return Err(bad_body("give the `relation` of that `program`".to_owned()).into());
    }
    let limit = limit.unwrap_or(examine::DEFAULT_NODES);
    if !(1..=MAX_NODES).contains(&limit) {
        return Err(bad_body(format!("`limit` must be from 1 to {MAX_NODES}")).into());
    }
    let (tenant, query) = (tenant.unwrap_or_else(|| asker.clone()), query_name(&name?.0)?);
    if row.len() > MAX_COLUMNS {
        return Err(Refusal::new(ErrorCode::BadRow, "no relation has so many columns").into());
    }
    let row = examine::pattern(&row, absent).map_err(|detail| Refusal::new(ErrorCode::BadRow, detail))?;
    let why = examine::Why { tenant, query, program, relation, row, is_absent: absent, limit };
    Ok(examine(&app, (asker, &owner.account, owner.expiry), Question::Why(why), (cursor, Vec::new())).await?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct CutParameter {
    /// The cut to read. The default is the latest.
    cursor: Option<String>,
}

/// Read any relation of a source or a program
///
/// One that a program does not offer is evaluated for the request, from that program's inputs at the cut.
#[utoipa::path(
    get, path = "/v1/relations/{node}/{relation}", tag = "operations",
    params(
        ("node" = String, Path, description = "A source or a program"),
        ("relation" = String, Path, description = "A relation that it declares"),
        CutParameter,
    ),
    responses((status = OK, description = "Its rows at one cut", body = inline(RelationRows<String>))),
)]
pub(super) async fn read_relation(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    expiry: Expiry,
    PathParameter((node, relation)): PathParameter<(String, String)>,
    QueryString(CutParameter { cursor }): QueryString<CutParameter>,
) -> Result<Response, HttpError> {
    Ok(examine(
        &app,
        (Shard::OPERATOR.to_owned(), &account, expiry),
        Question::Show { node, relation },
        (cursor, Vec::new()),
    )
    .await?)
}

/// An examiner's document, as a response. A refusal after the first part aborts the connection.
pub(super) async fn examine(
    app: &AppState,
    (asker, account, expiry): (String, &Account, Expiry),
    question: Question,
    (cursor, at_least): (Option<String>, Vec<(SourceId, Option<Position>)>),
) -> Result<Response, Refusal> {
    let cursor = cursor.map(|cursor| cursor.parse()).transpose()?;
    let (request, replies) =
        app.role.stream(&asker.clone(), Request::Examine(Examine { asker, question, cursor, at_least }));
    let (first, rest) = Document { request, replies, window: account.page_window()? }.next_part().await?;
    expiry.check()?;
    let body = if rest.is_none() {
        Body::from(first)
    } else {
        let next = |rest: Option<Document>| async move {
            let Some(document) = rest else { return Ok(None) };
            document.request.credit(0);
            document.next_part().await.map(Some)
        };
        Body::from_stream(stream::iter([Ok(first)]).chain(stream::try_unfold(rest, next)))
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

/// What has yet to come of a document.
struct Document {
    request: PendingRequest,
    replies: UnboundedReceiver<Reply>,
    window: Window,
}

impl Document {
    async fn next_part(mut self) -> Result<(Bytes, Option<Document>), Refusal> {
        match self.replies.recv().await.unwrap_or(Reply::Interrupted) {
            Reply::Part { bytes, is_last } => Ok((self.window.frame(bytes), (!is_last).then_some(self))),
            other => Err(other.into_refusal()),
        }
    }
}

/// List every tenant's queries
#[utoipa::path(
    get, path = "/v1/tenants/queries", tag = "operations",
    responses((status = OK, description = "The queries, by tenant and then by name", body = Vec<TenantQuery>)),
)]
pub(super) async fn list_all_queries(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    expiry: Expiry,
) -> Result<Response, HttpError> {
    let listing = Listing { page: Vec::new(), next: Some(QueryName::default()), has_begun: false };
    Ok(listing.respond(app, (account, expiry), "application/json").await?)
}

struct Listing {
    page: Vec<RegisteredQuery>,
    /// Where the page after it begins.
    next: Option<QueryName>,
    has_begun: bool,
}

impl PagedResponse for Listing {
    async fn fetch(&mut self, app: &AppState, bytes: usize) -> Result<(), Refusal> {
        let from = self.next.take().expect("a page is needed only if there is one");
        (self.page, self.next) = match app.role.call(Request::Scan { from, bytes }).await {
            Reply::Scanned { queries, next } => (queries, next),
            other => return Err(other.into_refusal()),
        };
        Ok(())
    }

    fn render(&mut self, out: &mut Vec<u8>, _: usize) -> Step {
        for RegisteredQuery { tenant, name, text, known, .. } in self.page.drain(..) {
            out.push(if std::mem::replace(&mut self.has_begun, true) { b',' } else { b'[' });
            let tenant = Some(tenant).filter(|tenant| tenant != Shard::OPERATOR);
            put_json(out, &TenantQuery { tenant, name, text, failure: known.present_failure().map(str::to_owned) });
        }
        if self.next.is_some() {
            return Step::NeedsPage;
        }
        out.extend_from_slice(if self.has_begun { b"]" } else { b"[]" });
        Step::Done
    }
}
