//! The requests about a subscription that name a cursor: acknowledging it, releasing its diff, and reading the columns there.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{Json, extract::State, http::StatusCode};
use cutwater_api::{
    ErrorCode,
    status::Column,
    subscriptions::{Release, SubscriptionAck},
};
use cutwater_log_client::CutVector;
use cutwater_protocol::{
    Cut, Position,
    log::{
        Tip,
        subscriptions::{self, Action, Outcome, Question, SubscriptionName, Summary},
    },
};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{await_cut, key, look_up, parse, summary, tip};
use crate::{
    Cursor, Refusal, Reply, Request,
    cursor::{ACKED, ReplayTag, Scope},
    http::{
        AppState,
        extract::{Owner, OwnerWithBody, PathParameter, QueryString, query_name},
        problem::HttpError,
        routes::queries::describe_columns,
    },
};

/// A quarter of the shortest lease.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// An acknowledgement under a lease waits so long for its check. The gateway renews the lease meanwhile, and only the reader's next
/// request shows that it is still there.
const LEASED_TIMEOUT: Duration = Duration::from_secs(2);

/// Acknowledge a subscription's cursor
///
/// `after=acked` resumes there, beyond the retention too, and the lag is counted from there. An older cursor changes nothing.
/// While a lease lasts, this needs its number.
#[utoipa::path(
    post, path = "/v1/subscriptions/{name}/acks", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name")),
    request_body = SubscriptionAck,
    responses((status = NO_CONTENT, description = "The acknowledgement is durable")),
)]
pub(in crate::http::routes) async fn acknowledge_subscription(
    State(app): State<Arc<AppState>>,
    name: Result<PathParameter, HttpError>,
    OwnerWithBody(owner, body): OwnerWithBody,
) -> Result<StatusCode, HttpError> {
    let name = key(&owner, &name?.0)?;
    let SubscriptionAck { cursor, unchanged_since, lease, next_series } = parse(&body)?;
    if next_series {
        let lease = lease.filter(|_| cursor.is_none() && unchanged_since.is_none());
        let lease = lease.ok_or_else(|| Refusal::new(ErrorCode::BadBody, "give `next_series` with only a `lease`"))?;
        app.role.execute(Request::ChangeSubscription(name, Action::BeginSeries(lease))).await?;
        return Ok(StatusCode::NO_CONTENT);
    }
    let id: String = match cursor {
        None if lease.is_some() && unchanged_since.is_none() => {
            renew(&app, &name, lease).await?;
            return Ok(StatusCode::NO_CONTENT);
        }
        None => return Err(Refusal::new(ErrorCode::BadBody, "missing field `cursor`").into()),
        Some(id) if ReplayTag::of(&id) == Some(ReplayTag::Provisional) => {
            renew(&app, &name, lease).await?;
            return Ok(StatusCode::NO_CONTENT);
        }
        Some(id) => id,
    };
    let cursor = id.parse()?;
    let given = unchanged_since.map(|since| since.parse()).transpose()?;
    let acknowledge = async {
        let record = look_up(&app, &owner, &summary(&app, name.clone()).await?).await?;
        let unchanged_since = match given {
            Some(since) => since,
            None => carried_since(&app, &id, &record.summary).await?.unwrap_or(cursor),
        };
        let outcome = app.role.execute(Request::AcknowledgeSubscription { record, cursor, unchanged_since, lease });
        if lease.is_none() {
            return outcome.await;
        }
        let why = "the acknowledgement has not completed in time, but the lease is renewed; send the request again";
        timeout(LEASED_TIMEOUT, outcome).await.unwrap_or_else(|_| Err(Refusal::new(ErrorCode::Unavailable, why)))
    };
    keeping_lease(&app, &name, lease, acknowledge).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn renew(app: &AppState, name: &SubscriptionName, lease: Option<u64>) -> Result<(), Refusal> {
    app.role.execute(Request::ChangeSubscription(name.clone(), Action::Acknowledge(None, lease))).await
}

/// Renews a reader's lease while its acknowledgement is being checked, and if that is refused. The reader has no other way to.
async fn keeping_lease(
    app: &AppState,
    name: &SubscriptionName,
    lease: Option<u64>,
    check: impl Future<Output = Result<(), Refusal>>,
) -> Result<(), Refusal> {
    let mut check = pin!(check);
    while lease.is_some() {
        let outcome = timeout(RENEWAL_INTERVAL, &mut check).await;
        if !matches!(outcome, Ok(Ok(()))) {
            renew(app, name, lease).await?;
        }
        if let Ok(outcome) = outcome {
            return outcome;
        }
    }
    check.await
}

/// Release a diff that is held for its size
///
/// Other diffs stay held. A cursor of no held diff, without `after`, lets all diffs up to it go.
#[utoipa::path(
    post, path = "/v1/subscriptions/{name}/release", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name")),
    request_body = Release,
    responses((status = NO_CONTENT, description = "That diff is held no more")),
)]
pub(in crate::http::routes) async fn release_diff(
    State(app): State<Arc<AppState>>,
    name: Result<PathParameter, HttpError>,
    OwnerWithBody(owner, body): OwnerWithBody,
) -> Result<StatusCode, HttpError> {
    let (name, Release { after, cursor }) = (key(&owner, &name?.0)?, parse(&body)?);
    let tip = tip(&app).await?;
    let through = resolve(&app, &name, &tip, cursor.parse()?).await?;
    let after = match after {
        Some(after) => Some(resolve(&app, &name, &tip, after.parse()?).await?),
        None => None,
    };
    if after >= Some(through) {
        return Err(Refusal::new(ErrorCode::BadBody, "`after` must be an earlier cursor than `cursor`").into());
    }
    let release = Action::ReleaseOnly(subscriptions::Release { epoch: tip.epoch, after, through });
    app.role.execute(Request::ChangeSubscription(name, release)).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::http::routes) struct ColumnParameters {
    /// The query's name.
    query: String,
    /// At which cut the subscription had it. By default, now.
    cursor: Option<String>,
}

/// Read the columns of one of a subscription's queries
#[utoipa::path(
    get, path = "/v1/subscriptions/{name}/columns", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name"), ColumnParameters),
    responses((status = OK, description = "Those of its answer, in order", body = Vec<Column>)),
)]
pub(in crate::http::routes) async fn read_columns(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    PathParameter(name): PathParameter,
    QueryString(ColumnParameters { query, cursor }): QueryString<ColumnParameters>,
) -> Result<Json<Vec<Column>>, HttpError> {
    let name = key(&owner, &name)?;
    let position = match cursor {
        Some(cursor) => Some(position_at(&app, name.clone(), &cursor).await?),
        None => None,
    };
    let question = Request::Subscriptions(Question::Rules(name, query_name(&query)?, position));
    let text = match owner.account.fetch(async move { app.role.call(question).await }).await {
        Reply::Subscriptions(Outcome::Rules(text)) => text,
        other => return Err(other.into_refusal().into()),
    };
    let text =
        text.ok_or_else(|| Refusal::new(ErrorCode::UnknownQuery, format!("the subscription has no query `{query}`")))?;
    let columns = owner.account.run_blocking(move || cutwater_datalog::query_columns(&text)).await;
    Ok(Json(describe_columns(&columns)))
}

/// A position of the registry at which a subscription had the queries that it has at a cursor.
async fn position_at(app: &AppState, name: SubscriptionName, cursor: &str) -> Result<Position, Refusal> {
    let tip = tip(app).await?;
    let cut = resolve(app, &name, &tip, cursor.parse()?).await?;
    if let Some(vector) = vector_at(app, cut).await? {
        return Ok(vector.registry());
    } else if let Reply::Position(Some(position)) = app.role.call(Request::ForgottenRegistry(cut)).await {
        return Ok(position);
    }
    let acked = summary(app, name).await?.acked.filter(|acked| acked.covers(tip.epoch, cut));
    let why = "the cursor is older than the retention, and is not the one that is acknowledged";
    acked.map(|acked| acked.position).ok_or_else(|| Refusal::at_limit(ErrorCode::CursorGone, "retention", why))
}

/// The subscription is read only for a cursor that no present secret has signed.
async fn resolve(app: &AppState, name: &SubscriptionName, tip: &Tip, cursor: Cursor) -> Result<Cut, Refusal> {
    match app.cursors.check(tip, cursor) {
        Some(cut) => Ok(cut),
        None => app.cursors.resolve(tip, cursor, Some(&summary(app, name.clone()).await?)),
    }
}

/// What a cut names, unless it is below the floor.
async fn vector_at(app: &AppState, cut: Cut) -> Result<Option<Arc<CutVector>>, Refusal> {
    let (first, vector) = await_cut(app, Request::Cuts { from: cut, limit: 1 }).await?;
    Ok((first == cut).then_some(vector))
}

/// The cursor since which an id says that a subscription has not changed. One that is void by now is left out, as the id goes on carrying it.
async fn carried_since(app: &AppState, id: &str, summary: &Summary) -> Result<Option<Cursor>, Refusal> {
    let kept = Cursor::kept_by(summary).map(|[since, _]| since);
    let since = match Scope::of_subscription(&summary.name.1).since_in(id) {
        None => return Ok(None),
        Some(ACKED) => return Ok(kept),
        Some(since) => since.parse()?,
    };
    let is_valid = Some(since) == kept || app.cursors.resolve(&tip(app).await?, since, Some(summary)).is_ok();
    Ok(is_valid.then_some(since))
}
