//! Writing to a source, and reading its log back.

use std::sync::Arc;

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    response::{IntoResponse, Response},
};
use cutwater_network::SourceId;
use cutwater_stream::Position;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    Desk, document,
    doorkeeper::Guest,
    extract::{Parameters, Segment, source_named},
    pages::Pages,
    problem::Problem,
    tour::Tourist,
    transaction,
};
use crate::{Code, Refusal, Reply, Request, Subject, token::Grant};

/// The largest transaction, as JSON.
const BODY_BYTES: usize = 64 << 20;
/// A body up to this size takes less time to parse than to hand to another thread.
const INLINE_BYTES: usize = 16 << 10;
const DEFAULT_LIMIT: usize = 1000;

/// A transaction is on disk at a majority of its log's replicas.
#[derive(Serialize, ToSchema)]
pub(super) struct Written {
    /// How many transactions the source has, up to and with this one.
    position: u64,
}

/// Write a transaction
///
/// Deletes apply first, then inserts. One bad row rejects the whole transaction. After a 503, or no answer, send the
/// same request again: with `producer` and `seq` it is applied once.
#[utoipa::path(
    post, path = "/v1/sources/{source}/transactions", tag = "sources",
    params(("source" = String, Path, description = "The source that the token names")),
    request_body = document::Transaction,
    responses(
        (status = OK, description = "The transaction is durable", body = Written),
        (status = TEMPORARY_REDIRECT, description = "Nothing changed. Send it to `Location`, and later writes to that gateway too"),
    ),
)]
pub(super) async fn write_transaction(
    State(desk): State<Arc<Desk>>,
    grant: Grant,
    Segment(name): Segment,
    tourist: Tourist,
    body: Body,
) -> Result<Response, Problem> {
    let source = own_source(&desk, &grant.subject, &name)?;
    let (body, _share) = desk.intake.read(body, BODY_BYTES).await?;
    if let Some(redirect) = tourist.onward(&desk, source) {
        return Ok(redirect.into_response());
    }
    let transaction = if body.len() <= INLINE_BYTES {
        let transaction = transaction::parse(&desk.network, source, &body)?;
        // A small body is part of the connection's buffer, which can be used again only once it is let go.
        drop(body);
        transaction
    } else {
        let network = desk.network.clone();
        desk.intake.work(&name, move || transaction::parse(&network, source, &body)).await?
    };
    match desk.courier.call(Request::Write { source, transaction }).await {
        Reply::Written(Position(position)) => Ok(Json(Written { position }).into_response()),
        other => Err(other.into_refusal().into()),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct LogParameters {
    /// The first transaction wanted is the one after this position.
    #[param(default = 0)]
    after: Option<u64>,
    /// How many are wanted at most.
    #[param(default = 1000)]
    limit: Option<usize>,
}

/// Read a source's log
#[utoipa::path(
    get, path = "/v1/sources/{source}/transactions", tag = "sources",
    params(("source" = String, Path, description = "The token's source, or any for the operator"), LogParameters),
    responses((
        status = OK, description = "A transaction on each line, in order",
        content_type = "application/x-ndjson", body = document::Logged,
    )),
)]
pub(super) async fn read_log(
    State(desk): State<Arc<Desk>>,
    grant: Grant,
    Segment(name): Segment,
    Parameters(LogParameters { after, limit }): Parameters<LogParameters>,
    Extension(guest): Extension<Arc<Guest>>,
) -> Result<Response, Problem> {
    let reader = desk.reader(grant.subject.clone(), guest);
    let subject =
        if grant.subject == Subject::Operator { Subject::Source(name.as_str().into()) } else { grant.subject };
    let source = own_source(&desk, &subject, &name)?;
    let log = Log { desk, source, after: after.unwrap_or(0), limit: limit.unwrap_or(DEFAULT_LIMIT) };
    Ok(log.respond(reader, "application/x-ndjson").await?)
}

fn own_source(desk: &Desk, subject: &Subject, name: &str) -> Result<SourceId, Refusal> {
    if !matches!(subject, Subject::Source(own) if **own == *name) {
        return Err(Code::Forbidden.because(format!("this needs a token for `source:{name}`, not `{subject}`")));
    }
    source_named(&desk.network, name).ok_or_else(|| Code::UnknownSource.because(format!("there is no source `{name}`")))
}

struct Log {
    desk: Arc<Desk>,
    source: SourceId,
    after: u64,
    limit: usize,
}

impl Pages for Log {
    async fn turn(self) -> Result<(Vec<u8>, Option<Log>), Refusal> {
        let Log { desk, source, after, limit } = self;
        let name = &desk.network.sources[source.0].name;
        let _permit = desk.pacer.admit_page(&Subject::Source(name.as_str().into())).await?;
        let page = match desk.courier.call(Request::Read { source, after: Position(after), limit }).await {
            Reply::Transactions(page) => page,
            other => return Err(other.into_refusal()),
        };
        let (count, network) = (page.len(), desk.network.clone());
        let render = move || {
            let mut out = Vec::new();
            for (transaction, offset) in page.iter().zip(1..) {
                transaction::put(&mut out, &network, source, after + offset, transaction);
            }
            out
        };
        let text = desk.intake.work(name, render).await;
        let rest = || Log { desk, source, after: after + count as u64, limit: limit - count };
        Ok((text, (0 < count && count < limit).then(rest)))
    }
}
