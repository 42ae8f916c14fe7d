//! Reading a query: for some arguments, in an order, and a page at a time.

use std::{future::ready, sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use cutwater_api::{ErrorCode, Positions};
use cutwater_plan::Constant;
use cutwater_protocol::{
    Position,
    read::{Read, SortColumn},
};
use cutwater_topology::{Catalog, Network, SourceId};
use serde_json::Value;

use super::judging::judged;
use crate::{
    QueryRead, Refusal, Replay, Watch, WatchStart,
    http::{
        AppState,
        encode::AnswerBody,
        extract::{AsTenant, Owner, OwnerWithBody, PathParameter, query_name},
        gzip, history,
        problem::HttpError,
    },
};

/// Read a query
///
/// Its rows for some arguments, in order, at one cut. They reflect every write that was acknowledged before the request.
/// A row that stays throughout comes in exactly one page, and no page is of an earlier cut than the one before it.
#[utoipa::path(
    post, path = "/v1/queries/{name}/read", tag = "queries",
    params(("name" = String, Path, description = "The query's name"), AsTenant),
    request_body = cutwater_api::Read,
    responses((status = OK, description = "A page of its rows", body = cutwater_api::Page)),
)]
pub(super) async fn read_query(
    State(app): State<Arc<AppState>>,
    name: Result<PathParameter, HttpError>,
    headers: HeaderMap,
    OwnerWithBody(Owner { tenant, account, expiry }, body): OwnerWithBody<true>,
) -> Result<Response, HttpError> {
    let (queries, coding) = (vec![query_name(&name?.0)?], gzip::Coding::accepted_by(&headers));
    let asked: cutwater_api::Read = match body.trim_ascii() {
        [] => Default::default(),
        json => serde_json::from_slice(json).map_err(|error| Refusal::new(ErrorCode::BadBody, error.to_string()))?,
    };
    drop(headers);
    let named = |catalog: Arc<Catalog>| ready(positions(catalog.network(), &asked.at_least).map_err(HttpError::from));
    let at_least = judged((&app, &account), named).await?;
    let read = parse(&asked)?;
    history::check(&app, &at_least, asked.history.as_deref(), true).await?;
    let window = account.read_window();
    let watch = Watch {
        tenant,
        queries,
        begin: WatchStart::Answer { at_least },
        stale_ok: asked.stale,
        partial_ok: false,
        replay: Replay::No,
        notices: false,
        progress: Duration::MAX,
        window: window.bytes,
    };
    let body = AnswerBody::open(&app, watch, Some(read), window.clone()).await?;
    expiry.check()?;
    Ok(([(header::CONTENT_TYPE, "application/json")], coding.respond(window, body)).into_response())
}

fn parse(asked: &cutwater_api::Read) -> Result<QueryRead, Refusal> {
    let argument = |(name, value): (&String, &Value)| match (value.as_str(), value.as_i64()) {
        (Some(text), _) => Ok((name.clone(), Constant::Symbol(text.into()))),
        (_, Some(number)) => Ok((name.clone(), Constant::Number(number))),
        _ => Err(Refusal::new(
            ErrorCode::BadArgument,
            format!("the argument {name:?} is neither a string nor an integer of 64 bits"),
        )),
    };
    let column = |text: &String| {
        let descending = text.strip_prefix('-');
        SortColumn { name: descending.unwrap_or(text).to_owned(), is_descending: descending.is_some() }
    };
    if asked.limit == Some(0) {
        return Err(Refusal::new(ErrorCode::BadBody, "`limit` must be 1 or more"));
    }
    let arguments = asked.args.iter().map(argument).collect::<Result<_, _>>()?;
    let read = Read { arguments, order: asked.order.iter().map(column).collect(), limit: asked.limit, after: None };
    Ok(QueryRead { read, page: asked.page.as_deref().map(str::parse).transpose()? })
}

/// Those of an `at_least` in a body.
pub(super) fn positions(network: &Network, named: &Positions) -> Result<Vec<(SourceId, Position)>, Refusal> {
    let position = |(name, &position): (&String, &u64)| match network.source_named(name) {
        Some(source) => Ok((source, Position(position))),
        None => Err(Refusal::new(ErrorCode::BadBody, format!("`at_least` names {name:?}, which is no source"))),
    };
    named.iter().map(position).collect()
}
