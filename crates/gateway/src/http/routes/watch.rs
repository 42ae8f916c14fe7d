//! Reading a query's answer, and watching queries as a stream of server-sent events.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::{HeaderMap, HeaderName, header},
    response::{IntoResponse, Response},
};
use cutwater_api::ErrorCode;
use cutwater_protocol::Position;
use cutwater_topology::{Network, SourceId};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::judging::judged;
use crate::{
    Reading, Refusal, Replay, Watch, WatchStart,
    cursor::{ACKED, ReplayTag, Scope},
    http::{
        AppState,
        encode::{AnswerBody, EventBody},
        extract::{AsTenant, Expiry, Owner, PathParameter, QueryString, query_name, query_names},
        gzip, history,
        limits::{Account, Window},
        problem::HttpError,
    },
};

/// What stands for the snapshot that a subscription has an order for.
const ORDERED: &str = "resnapshot";
const DEFAULT_PROGRESS_MS: u64 = 1000;
const MIN_PROGRESS_MS: u64 = 10;
/// Without it, nginx keeps events back until some kilobytes have come.
const UNBUFFERED: (HeaderName, &str) = (HeaderName::from_static("x-accel-buffering"), "no");

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AnswerParameters {
    /// Positions that the answer must include, such as `eu1:907,us2:1203`. It waits up to 30 s for them.
    #[param(value_type = Option<Vec<String>>, explode = false)]
    at_least: Option<String>,
    /// What came with those positions. One that a restore has undone is refused.
    #[param(value_type = Option<Vec<String>>, explode = false)]
    history: Option<String>,
    /// With `ok`, the answer is of the latest cut that is ready. Without that or `at_least`, it waits up to 30 s for every write that has been acknowledged.
    #[param(inline)]
    stale: Option<Consent>,
    /// With `ok`, the operator's answer comes while single tenants wait for a failed program. Their rows stay as they were, and `behind` names them.
    /// The query must keep tenants apart. For a tenant it changes nothing.
    #[param(inline)]
    partial: Option<Consent>,
}

/// The one value of the parameters `stale` and `partial`.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Consent {
    Ok,
}

/// Read a query's answer
#[utoipa::path(
    get, path = "/v1/queries/{name}/answer", tag = "queries",
    params(("name" = String, Path, description = "The query's name"), AnswerParameters, AsTenant),
    responses((status = OK, description = "The answer at one cut", body = cutwater_api::Answer)),
)]
pub(super) async fn read_answer(
    State(app): State<Arc<AppState>>,
    Owner { tenant, account, expiry }: Owner,
    PathParameter(name): PathParameter,
    QueryString(parameters): QueryString<AnswerParameters>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let coding = gzip::Coding::accepted_by(&headers);
    drop(headers);
    let at_least = confirmed_at_least(&app, &account, parameters.at_least.as_deref()).await?;
    history::check(&app, &at_least, parameters.history.as_deref(), true).await?;
    let begin = WatchStart::Answer { at_least };
    let window = account.read_window();
    let (queries, stale_ok) = (vec![query_name(&name)?], parameters.stale.is_some());
    let watch = Watch {
        tenant,
        queries,
        begin,
        stale_ok,
        partial_ok: parameters.partial.is_some(),
        replay: Replay::No,
        notices: false,
        progress: Duration::MAX,
        window: window.bytes,
    };
    let body = AnswerBody::open(&app, watch, None, window.clone()).await?;
    expiry.check()?;
    Ok(([(header::CONTENT_TYPE, "application/json")], coding.respond(window, body)).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WatchParameters {
    /// The names of the queries, with commas between them.
    #[param(value_type = Vec<String>, explode = false)]
    queries: String,
}

/// Those that a watch shares with the events of a named subscription.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamParameters {
    /// The id of the last event that was applied, or `acked`. Without it the stream begins with a snapshot. For a subscription,
    /// `resnapshot` begins with the snapshot that is ordered.
    after: Option<String>,
    /// Whether the client may have applied events after `after`, as one that resumes from `acked` may. A merged diff would be wrong
    /// for it, so a snapshot comes in its place. Without it, a stream that resumes from `acked` gets both.
    replay: Option<bool>,
    /// If `after` is the id of a `progress` event: that of the last other event, or else the `after` with which the watch began.
    /// Should `after` have expired, the stream goes on from an acknowledged cursor that lies between the two.
    unchanged_since: Option<String>,
    /// Positions that the snapshot must include, such as `eu1:907,us2:1203`. It waits up to 30 s for them.
    #[param(value_type = Option<Vec<String>>, explode = false)]
    at_least: Option<String>,
    /// What came with those positions. One that a restore has undone is refused.
    #[param(value_type = Option<Vec<String>>, explode = false)]
    history: Option<String>,
    /// With `ok`, the snapshot is of the latest cut that is ready. Without, it waits up to 30 s for the cluster's latest cut.
    #[param(inline)]
    stale: Option<Consent>,
    /// With `ok`, the operator's stream goes on while single tenants wait for a failed program. Their rows stay as they were, and `behind` names them.
    /// The queries must keep tenants apart. For a tenant it changes nothing.
    #[param(inline)]
    partial: Option<Consent>,
    /// After this many milliseconds without an event, an advance of the cut is sent as `progress`.
    #[param(minimum = 10, default = 1000)]
    progress_ms: Option<u64>,
    /// Whether a `waiting` event says when the queries wait for a failed program. A snapshot then waits for that without a limit.
    #[param(default = false)]
    pub(super) notices: Option<bool>,
}

/// Watch queries
///
/// Each event is one cut, for all the queries together: first a `snapshot`, then a `diff` for each cut at which an
/// answer changed, and `progress` in between. An `error` has a `code` and a `detail`, and ends the stream. If the
/// stream ends without one, resume it at any gateway. With `notices`, a `waiting` event has a `Waiting` as its data, and no id.
/// Ignore events of other kinds.
#[utoipa::path(
    get, path = "/v1/watch", tag = "queries",
    params(
        WatchParameters, StreamParameters, AsTenant,
        ("Last-Event-ID" = Option<String>, Header, description = "The same as `after`, which it overrides"),
    ),
    responses((
        status = OK, description = "Server-sent events, each with this as its data",
        content_type = "text/event-stream", body = cutwater_api::Event,
    )),
)]
pub(super) async fn watch_queries(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    QueryString(watched): QueryString<WatchParameters>,
    QueryString(parameters): QueryString<StreamParameters>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let queries = query_names(watched.queries.split(','))?;
    let stream = parameters.check(&app, &owner, Scope::of_queries(&queries), queries, headers).await?;
    let window = owner.account.admit_stream(stream.watch.queries.len())?;
    respond(app, stream, None, window, owner.expiry).await
}

/// A stream that has been asked for.
pub(super) struct Stream {
    watch: Watch,
    coding: gzip::Coding,
    /// Whether its address has an `unchanged_since` that goes with the header. A client that reconnects may repeat the address
    /// beside a later id, so each id has to carry its own.
    carries_since: bool,
    takes_moved: bool,
    scope: Scope,
}

impl Stream {
    /// Opens it and ends it at once, to learn whether it is refused.
    pub(super) async fn try_out(
        &self,
        app: &Arc<AppState>,
        reading: Reading,
        window: &Window,
        expiry: &Expiry,
    ) -> Result<(), Refusal> {
        let watch = Watch { window: window.bytes, ..self.watch.clone() };
        EventBody::open(app.clone(), watch, Some(reading), window.clone(), expiry.clone()).await.map(drop)
    }
}

impl StreamParameters {
    pub(super) async fn check(
        self,
        app: &Arc<AppState>,
        owner: &Owner,
        scope: Scope,
        queries: Vec<String>,
        headers: HeaderMap,
    ) -> Result<Stream, HttpError> {
        let progress_ms = self.progress_ms.unwrap_or(DEFAULT_PROGRESS_MS);
        if progress_ms < MIN_PROGRESS_MS {
            return Err(Refusal::new(
                ErrorCode::BadRequest,
                format!("`progress_ms` must be {MIN_PROGRESS_MS} or more"),
            )
            .into());
        }
        let at_least = confirmed_at_least(app, &owner.account, self.at_least.as_deref()).await?;
        let last_event = headers.get("last-event-id").filter(|id| !id.is_empty());
        let last_event = last_event.map(|id| String::from_utf8_lossy(id.as_bytes()));
        let begin = match self.resumption(last_event.as_deref(), scope)? {
            Some(begin) => begin,
            None => {
                history::check(app, &at_least, self.history.as_deref(), true).await?;
                WatchStart::Snapshot { at_least }
            }
        };
        let (stale_ok, notices) = (self.stale.is_some(), self.notices.unwrap_or_default());
        let (tenant, progress) = (owner.tenant.clone(), Duration::from_millis(progress_ms));
        let replay = match (self.replay, last_event.as_deref().or(self.after.as_deref()).and_then(ReplayTag::of)) {
            (_, Some(ReplayTag::Provisional)) => Replay::Unfinished,
            (Some(true), _) => Replay::Asked,
            (None, Some(ReplayTag::Repeated)) => Replay::Presumed,
            // A reader acts first, and acknowledges later.
            (None, _) if begin == WatchStart::Acked => Replay::Presumed,
            _ => Replay::No,
        };
        let partial_ok = self.partial.is_some();
        let watch = Watch { tenant, queries, begin, stale_ok, partial_ok, replay, notices, progress, window: 0 };
        let carries_since = self.unchanged_since.is_some() && self.after.is_none();
        Ok(Stream {
            watch,
            coding: gzip::Coding::accepted_by(&headers),
            carries_since,
            takes_moved: accepts_moved(&headers),
            scope,
        })
    }

    /// Where the stream resumes, if it does. A browser that reconnects repeats the address, and adds the header. So the header is
    /// later than `after`, and what the address says of that is out of date.
    fn resumption(&self, last_event: Option<&str>, scope: Scope) -> Result<Option<WatchStart>, Refusal> {
        let Some(id) = last_event.or(self.after.as_deref()) else { return Ok(None) };
        let given = self.unchanged_since.as_deref().filter(|_| self.after.as_ref().is_none_or(|after| after == id));
        let since = scope.since_in(id).or(given);
        Ok(Some(match (id, since) {
            (ACKED, _) => WatchStart::Acked,
            _ if ReplayTag::of(id) == Some(ReplayTag::Provisional) => WatchStart::After(id.parse()?),
            (ORDERED, _) => WatchStart::Ordered,
            (_, None) => WatchStart::After(id.parse()?),
            (_, Some(ACKED)) => WatchStart::AfterProgress { cursor: id.parse()?, unchanged_since: None },
            (_, Some(since)) => {
                WatchStart::AfterProgress { cursor: id.parse()?, unchanged_since: Some(since.parse()?) }
            }
        }))
    }
}

/// Whether an event may leave out the positions that are as in the one before it. This is no parameter, which earlier versions would refuse.
fn accepts_moved(headers: &HeaderMap) -> bool {
    let values = headers.get_all(header::ACCEPT).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split([',', ';'])).any(|part| part.trim().eq_ignore_ascii_case("positions=moved"))
}

pub(super) async fn respond(
    app: Arc<AppState>,
    Stream { watch, coding, carries_since, takes_moved, scope }: Stream,
    reading: Option<Reading>,
    window: Window,
    expiry: Expiry,
) -> Result<Response, HttpError> {
    let since = match watch.begin {
        WatchStart::AfterProgress { unchanged_since, .. } => unchanged_since,
        WatchStart::After(cursor) => Some(cursor),
        _ => None,
    };
    let mut body =
        EventBody::open(app, Watch { window: window.bytes, ..watch }, reading, window.clone(), expiry).await?;
    body.carry_unchanged_since(scope, since.map_or(ACKED.to_owned(), |since| since.to_string()), carries_since);
    body.allow_moved(takes_moved);
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-store"), UNBUFFERED];
    Ok((headers, coding.respond(window, body)).into_response())
}

async fn confirmed_at_least(
    app: &Arc<AppState>,
    account: &Account,
    list: Option<&str>,
) -> Result<Vec<(SourceId, Position)>, HttpError> {
    judged((app, account), |catalog| async move { Ok(at_least(catalog.network(), list)?) }).await
}

/// The highest position that is listed for each source. A watch keeps this, so it must not grow with the list.
fn at_least(network: &Network, list: Option<&str>) -> Result<Vec<(SourceId, Position)>, Refusal> {
    let parse = |item: &str| {
        let (name, position) = item.split_once(':')?;
        Some((network.source_named(name)?, Position(position.parse().ok()?)))
    };
    let refuse = |item| {
        Refusal::new(ErrorCode::BadRequest, format!("`at_least` lists SOURCE:POSITION of known sources, not {item:?}"))
    };
    let mut highest = BTreeMap::new();
    for item in list.unwrap_or_default().split(',').filter(|item| !item.is_empty()) {
        let (source, position) = parse(item).ok_or_else(|| refuse(item))?;
        let known = highest.entry(source).or_insert(position);
        *known = position.max(*known);
    }
    Ok(highest.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use cutwater_topology::Definition;

    use super::*;

    #[test]
    fn at_least_keeps_only_the_highest_position_of_each_source() {
        let definition =
            Definition::new("sources.a.schema = 's.dl'\nsources.b.schema = 's.dl'", [("s.dl", ".decl f()")]);
        let kept = at_least(&Network::check(&definition).unwrap(), Some(&"b:2,a:0,b:7,b:3,".repeat(1000))).unwrap();
        assert_eq!(kept, [(SourceId(0), Position(0)), (SourceId(1), Position(7))]);
    }
}
