//! What `cutwater archive` needs of a cluster, beside backups: the logs' entries, and a note of how far it has come.

use std::sync::Arc;

use axum::{
    body::Body,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use cutwater_api::{
    ErrorCode,
    status::{Archive, ArchiveState},
};
use cutwater_protocol::{
    format_time,
    log::{
        self,
        archive::{Answer, ArchiveChange, ArchiveNote, Call, NAME_BYTES, SPANS_PER_CALL, Span, SpanPage, Standing},
    },
};
use cutwater_runtime::{decode, encode};
use cutwater_topology::Publisher;
use futures_util::future::try_join_all;

use crate::{
    Refusal, Reply, Request,
    http::{
        AppState,
        extract::{Expiry, Operator},
        problem::HttpError,
    },
};

const BODY_BYTES: usize = 16 << 10;

/// Serve an archiver
///
/// This is for `cutwater archive`. Both bodies are MessagePack, and are no part of the contract.
#[utoipa::path(
    post, path = "/v1/archive", tag = "operations",
    request_body(content_type = "application/octet-stream", content = String),
    responses((
        status = OK, description = "The latest cut, or entries of the logs",
        content_type = "application/octet-stream", body = String,
    )),
)]
pub(super) async fn serve_archiver(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    expiry: Expiry,
    body: Body,
) -> Result<Response, HttpError> {
    let (body, _reservation) = account.read_body(body, BODY_BYTES).await?;
    expiry.check()?;
    let answer = match decode(&body).map_err(|_| bad_body())? {
        Call::Cluster(change) if change.iter().all(|it| it.name().len() <= NAME_BYTES) => cluster(&app, change).await?,
        Call::Read(spans) if spans.len() <= SPANS_PER_CALL => {
            Answer::Pages(try_join_all(spans.into_iter().map(|span| read(&app, span))).await?)
        }
        _ => return Err(bad_body().into()),
    };
    let body = account.run_blocking(move || encode(&answer)).await;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

fn bad_body() -> Refusal {
    Refusal::new(ErrorCode::BadBody, "this is no request of this version's `cutwater archive`")
}

async fn cluster(app: &AppState, change: Option<ArchiveChange>) -> Result<Answer, Refusal> {
    // The cut log takes a change from any gateway, so the token must be known to be good by then.
    if change.is_some() {
        app.role.confirm_catalog().await?;
    }
    let archives = match app.role.call(Request::Archives(change)).await {
        Reply::Archives(archives) => archives,
        other => return Err(other.into_refusal()),
    };
    match app.role.call(Request::Tip).await {
        Reply::Tip(tip) => Ok(Answer::Cluster(archives, tip)),
        other => Err(other.into_refusal()),
    }
}

async fn read(app: &AppState, span: Span) -> Result<SpanPage, Refusal> {
    if matches!(span.log, Publisher::Program(_)) {
        return Err(bad_body());
    }
    if app.catalog().layout.copies(span.log).is_empty() {
        return Err(Refusal::new(ErrorCode::Unavailable, "this gateway has yet to hear of a source; try again"));
    }
    match app.role.call(Request::Span(span)).await {
        Reply::Span(page) => Ok(page),
        other => Err(other.into_refusal()),
    }
}

/// For the status.
pub(super) fn describe_archives(status: &log::Status) -> Vec<Archive> {
    let is_ambiguous = |name| status.archives.iter().filter(|it| it.name == name).count() > 1;
    let describe = |note: &ArchiveNote| Archive {
        url: match &note.endpoint {
            Some(endpoint) if is_ambiguous(note.name.clone()) => format!("{} (at {endpoint})", note.name),
            _ => note.name.clone(),
        },
        state: match note.standing {
            Standing::Continues => ArchiveState::Following,
            Standing::Replaced => ArchiveState::Replaced,
            Standing::Behind => ArchiveState::WritesLost,
        },
        cut: note.last.cut.0,
        time: format_time(note.last.time),
        lag_ms: status.steady.saturating_sub(note.complete_through),
        gaps: note.gaps,
    };
    let mut archives = Vec::from_iter(status.archives.iter().map(describe));
    archives.sort_by(|a, b| a.url.cmp(&b.url));
    archives
}
