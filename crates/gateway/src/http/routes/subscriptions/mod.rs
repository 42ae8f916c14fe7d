//! Named subscriptions: defining and listing them, and reading their events.

mod cursors;

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use axum::{
    Json,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use cutwater_api::{
    ErrorCode, NameVersion,
    subscriptions::{Defined, LEASE, Queries, Subscription, SubscriptionDefinition, SubscriptionState},
};
use cutwater_log_client::CutVector;
use cutwater_protocol::{
    Cut, Epoch, Lineage,
    log::{
        QueryVersion, Tip,
        subscriptions::{Action, Outcome, Question, Record, SubscriptionName, Summary},
    },
};
use cutwater_topology::Shard;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use utoipa::{IntoParams, ToSchema};

pub(super) use self::cursors::*;
use super::{
    queries::{Condition, change, describe_version, version},
    watch::{StreamParameters, respond},
};
use crate::{
    Reading, Refusal, Reply, Request,
    cursor::Scope,
    http::{
        AppState,
        extract::{AsTenant, Operator, Owner, OwnerWithBody, PathParameter, QueryString, name_of, query_name},
        limits::Account,
        problem::HttpError,
    },
    role::{leased, unknown_subscription},
};

const LEASES: std::ops::RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_hours(1);
/// How many subscriptions are fetched at a time.
const PAGE: usize = 500;
/// How long a request waits for this gateway to hear of a cut, and how often it looks.
const CUT_TIMEOUT: Duration = Duration::from_secs(5);
const CUT_INTERVAL: Duration = Duration::from_millis(5);

fn key(owner: &Owner, name: &str) -> Result<SubscriptionName, Refusal> {
    Ok((owner.tenant.clone(), name_of("subscription", name)?))
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refusal> {
    serde_json::from_slice(body).map_err(|error| Refusal::new(ErrorCode::BadBody, error.to_string()))
}

/// Make or change a subscription
///
/// A change of its queries takes effect at one cut, for every reader and every replay.
#[utoipa::path(
    put, path = "/v1/subscriptions/{name}", tag = "subscriptions",
    params(("name" = String, Path, description = "A name of the tenant's own", pattern = "^[A-Za-z0-9_.-]{1,128}$"), Condition),
    request_body = SubscriptionDefinition,
    responses(
        (status = CREATED, description = "The subscription is new", body = Defined),
        (status = OK, description = "It was there already", body = Defined),
    ),
)]
pub(super) async fn define_subscription(
    State(app): State<Arc<AppState>>,
    name: Result<PathParameter, HttpError>,
    condition: Result<QueryString<Condition>, HttpError>,
    OwnerWithBody(owner, body): OwnerWithBody,
) -> Result<(StatusCode, Json<Defined>), HttpError> {
    let name = key(&owner, &name?.0)?;
    let SubscriptionDefinition { queries, hold_above } = parse(&body)?;
    let queries = match queries {
        Queries::Named(names) => Some(names.iter().map(|name| query_name(name)).collect::<Result<_, _>>()?),
        Queries::All(_) => None,
    };
    let define = |version| Action::Define { queries, hold_above, version };
    match change_subscription(&app, &owner, name, condition?.0, define).await? {
        Reply::Subscriptions(Outcome::Defined { created, since }) => {
            let (Cut(cut), _) = await_cut(&app, Request::FirstCut(since)).await?;
            Ok((if created { StatusCode::CREATED } else { StatusCode::OK }, Json(Defined { cut })))
        }
        other => Err(other.into_refusal().into()),
    }
}

/// Delete a subscription
///
/// Its streams end with an `error` event. Its queries stay.
#[utoipa::path(
    delete, path = "/v1/subscriptions/{name}", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name"), Condition),
    responses((status = NO_CONTENT, description = "The subscription is gone")),
)]
pub(super) async fn delete_subscription(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    PathParameter(name): PathParameter,
    QueryString(condition): QueryString<Condition>,
) -> Result<StatusCode, HttpError> {
    match change_subscription(&app, &owner, key(&owner, &name)?, condition, Action::Delete).await? {
        Reply::Done => Ok(StatusCode::NO_CONTENT),
        other => Err(other.into_refusal().into()),
    }
}

/// The registry's work grows with the subscription, however short the request is. So a tenant has only a few under way.
async fn change_subscription(
    app: &Arc<AppState>,
    owner: &Owner,
    name: SubscriptionName,
    condition: Condition,
    action: impl FnOnce(QueryVersion) -> Action,
) -> Result<Reply, Refusal> {
    let _turn = owner.account.page_permit().await;
    let ask = Request::Subscriptions(Question::Version(name.clone()));
    change(app, ask, condition, |version| Request::ChangeSubscription(name, action(version))).await
}

/// Order a snapshot
///
/// It takes effect at one cut. A reader that is before that cut gets a snapshot there, in place of the diffs that lead to it, held
/// ones too. The order is spent once that is acknowledged.
#[utoipa::path(
    post, path = "/v1/subscriptions/{name}/resnapshot", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name")),
    responses((status = NO_CONTENT, description = "The order is durable, and has its cut")),
)]
pub(super) async fn order_snapshot(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    PathParameter(name): PathParameter,
) -> Result<StatusCode, HttpError> {
    let name = key(&owner, &name)?;
    app.role.execute(Request::ChangeSubscription(name.clone(), Action::OrderSnapshot)).await?;
    // What is written after the response must be of a later cut.
    if let Some(position) = summary(&app, name).await?.snapshot_order {
        await_cut(&app, Request::FirstCut(position)).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Read the version of a subscription's name
///
/// It is used like that of a query's name.
#[utoipa::path(
    get, path = "/v1/subscriptions/{name}/version", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name")),
    responses((status = OK, description = "It includes every request that was answered before", body = NameVersion)),
)]
pub(super) async fn read_subscription_version(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    PathParameter(name): PathParameter,
) -> Result<Json<NameVersion>, HttpError> {
    Ok(describe_version(version(&app, Request::Subscriptions(Question::Version(key(&owner, &name)?))).await?))
}

/// Read a subscription's queries, cursor and lag
#[utoipa::path(
    get, path = "/v1/subscriptions/{name}", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name")),
    responses((status = OK, description = "The subscription", body = Subscription)),
)]
pub(super) async fn read_subscription(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    PathParameter(name): PathParameter,
) -> Result<Response, HttpError> {
    let (summary, tip) = (summary(&app, key(&owner, &name)?).await?, tip(&app).await?);
    let record = look_up(&app, &owner, &summary).await?;
    let mut queries = Vec::from_iter(record.members_at(record.read_at).map(|member| member.name.clone()));
    queries.sort_unstable();
    document(&owner.account, &Subscription { queries, state: describe(&app, &tip, summary) })
}

fn document(account: &Account, value: &impl Serialize) -> Result<Response, HttpError> {
    let text = account.admit_document(serde_json::to_vec(value).expect("every document can be encoded"))?;
    Ok(([(header::CONTENT_TYPE, "application/json")], text).into_response())
}

/// List the tenant's subscriptions
#[utoipa::path(
    get, path = "/v1/subscriptions", tag = "subscriptions", params(AsTenant),
    responses((status = OK, description = "In the order of their names", body = Vec<SubscriptionState>)),
)]
pub(super) async fn list_subscriptions(State(app): State<Arc<AppState>>, owner: Owner) -> Result<Response, HttpError> {
    describe_all(app, &owner.account, Some(owner.tenant)).await
}

/// List all tenants' subscriptions
#[utoipa::path(
    get, path = "/v1/tenants/subscriptions", tag = "operations",
    responses((status = OK, description = "In the order of their tenants and names", body = Vec<SubscriptionState>)),
)]
pub(super) async fn list_all_subscriptions(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
) -> Result<Response, HttpError> {
    describe_all(app, &account, None).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct LeaseParameters {
    /// Takes the lease, for this long after each renewal: from `1s` to `1h`.
    lease: Option<String>,
    /// The number of a lease that this reader had. If no other has been taken since, it goes on.
    lease_number: Option<u64>,
    /// An open stream renews its lease, and so does an acknowledgement. With `acks` only those do, so a reader that hangs loses it.
    #[param(inline)]
    renew: Option<Renew>,
}

/// The one value of the parameter `renew`.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Renew {
    Acks,
}

impl LeaseParameters {
    fn duration(&self) -> Result<Option<Duration>, Refusal> {
        let refuse = |why| Refusal::new(ErrorCode::BadRequest, why);
        if self.lease.is_none() && (self.lease_number.is_some() || self.renew.is_some()) {
            return Err(refuse("`lease_number` and `renew` need `lease`"));
        }
        let parse = |text: &str| {
            jiff::fmt::friendly::SpanParser::new()
                .parse_unsigned_duration(text)
                .ok()
                .filter(|lasts| LEASES.contains(lasts))
        };
        let lasts = self.lease.as_deref().map(parse);
        lasts.map(|lasts| lasts.ok_or_else(|| refuse("`lease` is a duration from `1s` to `1h`"))).transpose()
    }
}

/// Read a subscription's events
///
/// As a watch of its queries, with notices unless `notices=false`. The event of a cut at which the queries change has `added`, with
/// those whole answers as inserts, and `removed`. While another reader has the lease, it is refused.
#[utoipa::path(
    get, path = "/v1/subscriptions/{name}/events", tag = "subscriptions",
    params(
        ("name" = String, Path, description = "The subscription's name"), StreamParameters, LeaseParameters,
        ("Last-Event-ID" = Option<String>, Header, description = "The same as `after`, which it overrides"),
    ),
    responses((
        status = OK, description = "Server-sent events, each with this as its data",
        content_type = "text/event-stream", body = cutwater_api::Event,
        headers(("Cutwater-Lease" = u64, description = "The number of the lease")),
    )),
)]
pub(super) async fn read_events(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    PathParameter(name): PathParameter,
    QueryString(mut parameters): QueryString<StreamParameters>,
    QueryString(leasing): QueryString<LeaseParameters>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let (key, lasts) = (key(&owner, &name)?, leasing.duration()?);
    parameters.notices.get_or_insert(true);
    let stream = parameters.check(&app, &owner, Scope::of_subscription(&key.1), Vec::new(), headers).await?;
    // A standby asks several times a second, which must cost neither an entry nor all the queries.
    let summary = summary(&app, key.clone()).await?;
    if summary.is_leased && summary.lease != leasing.lease_number {
        return Err(leased().into());
    }
    let queries = look_up(&app, &owner, &summary).await.map(|record| record.members_at(record.read_at).count())?;
    let window = owner.account.admit_stream(queries)?;
    let reading = Reading { name, lease: None, renews: None, watched: window.watched.clone() };
    // A new lease deposes the other readers, which one that is refused must not. It reads anew under its lease, since the last
    // reader may acknowledge until then.
    if lasts.is_some() && leasing.lease_number.is_none_or(|own| Some(own) > summary.lease) {
        stream.try_out(&app, reading.clone(), &window, &owner.expiry).await?;
    }
    let lease = match lasts {
        Some(lasts) => Some(take_lease(&app, &key, lasts, leasing.lease_number).await?),
        None => None,
    };
    let reading = Reading { lease, renews: lasts.filter(|_| leasing.renew.is_none()), ..reading };
    let mut response = respond(app.clone(), stream, Some(reading), window, owner.expiry).await;
    match (&mut response, lease) {
        (Ok(response), Some(number)) => _ = response.headers_mut().insert(LEASE, number.into()),
        // Its client never learns the number, and would have to wait it out.
        (Err(_), Some(_)) if lease != leasing.lease_number => _ = take_lease(&app, &key, Duration::ZERO, lease).await,
        _ => {}
    }
    response
}

async fn take_lease(
    app: &AppState,
    name: &SubscriptionName,
    lasts: Duration,
    number: Option<u64>,
) -> Result<u64, Refusal> {
    let attempt = fastrand::u64(..);
    let action = match number {
        Some(number) => Action::ResumeLease { lasts, number, attempt },
        None => Action::Lease { lasts, number, attempt },
    };
    match app.role.call(Request::ChangeSubscription(name.clone(), action)).await {
        Reply::Subscriptions(Outcome::Granted(number)) => Ok(number),
        other => Err(other.into_refusal()),
    }
}

/// Give a lease up
///
/// A standby can then take over at once.
#[utoipa::path(
    delete, path = "/v1/subscriptions/{name}/leases/{number}", tag = "subscriptions",
    params(("name" = String, Path, description = "The subscription's name"), ("number" = u64, Path, description = "The lease's")),
    responses((status = NO_CONTENT, description = "The lease has ended")),
)]
pub(super) async fn end_lease(
    State(app): State<Arc<AppState>>,
    owner: Owner,
    PathParameter((name, number)): PathParameter<(String, u64)>,
) -> Result<StatusCode, HttpError> {
    take_lease(&app, &key(&owner, &name)?, Duration::ZERO, Some(number)).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn summary(app: &AppState, name: SubscriptionName) -> Result<Summary, Refusal> {
    list(app, name.clone(), 1).await?.pop().filter(|it| it.name == name).ok_or_else(unknown_subscription)
}

/// Fetches all its members, which count towards the owner's rate first.
async fn look_up(app: &Arc<AppState>, owner: &Owner, summary: &Summary) -> Result<Box<Record>, Refusal> {
    owner.account.admit_members(summary.members).await?;
    let (app, lookup) = (app.clone(), Request::Subscriptions(Question::Lookup(summary.name.clone())));
    match owner.account.fetch(async move { app.role.call(lookup).await }).await {
        Reply::Subscriptions(Outcome::Found(record)) => Ok(record),
        other => Err(other.into_refusal()),
    }
}

async fn list(app: &AppState, from: SubscriptionName, limit: usize) -> Result<Vec<Summary>, Refusal> {
    match app.role.call(Request::Subscriptions(Question::List { from, limit })).await {
        Reply::Subscriptions(Outcome::Listed(page)) => Ok(page),
        other => Err(other.into_refusal()),
    }
}

/// The subscriptions of a tenant, or of all.
pub(super) async fn summaries(app: &AppState, tenant: Option<&str>) -> Result<Vec<Summary>, Refusal> {
    let (mut all, mut from) = (Vec::new(), Some((tenant.unwrap_or_default().to_owned(), String::new())));
    while let Some(first) = from {
        let mut page = list(app, first, PAGE + 1).await?;
        page.retain(|summary| tenant.is_none_or(|tenant| summary.name.0 == tenant));
        from = page.drain(PAGE.min(page.len())..).next().map(|next| next.name);
        all.extend(page);
    }
    Ok(all)
}

/// The age of its acknowledged cut at a steady time, or else its own.
pub(super) fn lag(summary: &Summary, steady: u64) -> Duration {
    match summary.acked {
        Some(acked) => Duration::from_millis(steady.saturating_sub(acked.time)),
        None => (UNIX_EPOCH + Duration::from_millis(summary.created.1)).elapsed().unwrap_or_default(),
    }
}

async fn describe_all(app: Arc<AppState>, account: &Account, tenant: Option<String>) -> Result<Response, HttpError> {
    let states = account.fetch(async move {
        let (summaries, tip) = (summaries(&app, tenant.as_deref()).await?, tip(&app).await?);
        Ok::<_, Refusal>(Vec::from_iter(summaries.into_iter().map(|summary| describe(&app, &tip, summary))))
    });
    document(account, &states.await?)
}

fn describe(app: &AppState, tip: &Tip, summary: Summary) -> SubscriptionState {
    // A cursor of an earlier epoch must not get the present name, by which a sink knows that it has caught up with a restore or repair.
    let forgotten = Lineage::default();
    let lineage = |epoch| if epoch == tip.epoch { &tip.lineage } else { &forgotten };
    let cursor = |(epoch, cut): (Epoch, Cut), behind| app.cursors.name(epoch, lineage(epoch), cut, behind).to_string();
    SubscriptionState {
        all: summary.has_all,
        hold_above: summary.hold_above,
        held: summary.held.map(|(epoch, diff)| cursor((epoch, diff.through), Default::default())),
        held_after: (summary.held.filter(|(_, diff)| diff.after > Cut(0)))
            .map(|(epoch, diff)| cursor((epoch, diff.after), Default::default())),
        acked: summary.acked.map(|acked| cursor(acked.cursor, acked.behind[1])),
        unchanged_since: crate::Cursor::kept_by(&summary)
            .zip(summary.acked)
            .map(|([sent, _], acked)| app.cursors.with_descent(lineage(acked.cursor.0), sent).to_string())
            .or_else(|| summary.acked.map(|acked| cursor((acked.cursor.0, acked.unchanged_since), acked.behind[0]))),
        resnapshot: summary.snapshot_order.is_some(),
        series: summary.series,
        lag_ms: lag(&summary, tip.steady).as_millis() as u64,
        lease: summary.lease.filter(|_| summary.is_leased),
        tenant: Some(summary.name.0).filter(|tenant| tenant != Shard::OPERATOR),
        name: summary.name.1,
    }
}

async fn tip(app: &AppState) -> Result<Tip, Refusal> {
    match app.role.call(Request::ConfirmedTip).await {
        Reply::Tip(tip) => Ok(tip),
        other => Err(other.into_refusal()),
    }
}

/// Asks the role for a cut until it has heard of that. As a rule it has, or will within milliseconds.
async fn await_cut(app: &AppState, request: Request) -> Result<(Cut, Arc<CutVector>), Refusal> {
    for _ in 0..CUT_TIMEOUT.div_duration_f32(CUT_INTERVAL) as u32 {
        match app.role.call(request.clone()).await {
            Reply::Cuts(cuts) if cuts.is_empty() => tokio::time::sleep(CUT_INTERVAL).await,
            Reply::Cuts(mut cuts) => return Ok(cuts.swap_remove(0)),
            other => return Err(other.into_refusal()),
        }
    }
    Err(Refusal::new(ErrorCode::Unavailable, "this gateway is behind the cut log; send the request again"))
}
