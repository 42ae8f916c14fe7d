//! Writing to a source, and reading its log back.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Json,
    body::{Body, Bytes},
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use cutwater_api::{
    BatchWritten, EarlierWrite, ErrorCode, ProducerState, Subject, Written,
    status::{NETTED_HEADER, Relation},
};
use cutwater_protocol::{
    Position,
    log::{
        LatestWrite,
        batch::{ALONE_BACKLOG, Batch, Header},
        pages::PageToken,
    },
};
use cutwater_topology::{Catalog, Network, Source, SourceId};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    judging::{is_latest, judged},
    own_facts,
    revisions::latest_catalog,
    status::describe_relations,
};
use crate::{
    Refusal, Reply, Request,
    http::{
        AppState,
        deadlock::is_deadlocked,
        decode,
        decode::{BodyKind, Write},
        encode::{LogEncoder, PagedResponse, Step},
        extract::{Caller, Expiry, PathParameter, QueryString},
        history,
        limits::Account,
        problem::HttpError,
        redirects::{RedirectCheck, Redirected},
    },
    role::fenced,
};

/// The largest write, as JSON.
const BODY_BYTES: usize = 64 << 20;
/// A body up to this size takes less time to parse than to hand to another thread.
const INLINE_BYTES: usize = 16 << 10;
const DEFAULT_LIMIT: usize = 1000;

/// Write a transaction
///
/// Deletes apply first, then inserts. One bad row rejects the whole transaction. After a 503, or no answer, send the
/// same request again: with `producer` and `seq` it is applied once.
#[utoipa::path(
    post, path = "/v1/sources/{source}/transactions", tag = "sources",
    params(("source" = String, Path, description = "The source that the token names"), Redirected),
    request_body = cutwater_api::Transaction,
    responses(
        (status = OK, description = "The transaction is durable", body = Written),
        (status = TEMPORARY_REDIRECT, description = "Nothing changed. Send it to `Location`, and later writes to that gateway too"),
    ),
)]
pub(super) async fn write_transaction(
    State(app): State<Arc<AppState>>,
    caller: Caller,
    PathParameter(name): PathParameter,
    redirect: RedirectCheck,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, HttpError> {
    let source = own_source(&app, &caller, &name).await?;
    // The headers are part of the connection's buffer, and are let go at once.
    let is_netted = { headers }.get(NETTED_HEADER).is_some_and(|value| value == "true");
    write(&app, source, (BodyKind::Transaction, is_netted), redirect, caller, body).await
}

/// Write a batch of transactions
///
/// They are logged all or none, at consecutive positions. One bad row rejects the whole batch. After a 503, or no answer,
/// send the same request again: with `producer` and `seq` it is applied once.
#[utoipa::path(
    post, path = "/v1/sources/{source}/batches", tag = "sources",
    params(("source" = String, Path, description = "The source that the token names"), Redirected),
    request_body = cutwater_api::Batch,
    responses(
        (status = OK, description = "The batch is durable", body = BatchWritten),
        (status = TEMPORARY_REDIRECT, description = "Nothing changed. Send it to `Location`, and later writes to that gateway too"),
    ),
)]
pub(super) async fn write_batch(
    State(app): State<Arc<AppState>>,
    caller: Caller,
    PathParameter(name): PathParameter,
    redirect: RedirectCheck,
    body: Body,
) -> Result<Response, HttpError> {
    let source = own_source(&app, &caller, &name).await?;
    write(&app, source, (BodyKind::Batch, false), redirect, caller, body).await
}

async fn write(
    app: &Arc<AppState>,
    source: SourceId,
    (body_kind, is_netted): (BodyKind, bool),
    redirect: RedirectCheck,
    Caller { account, expiry, subject }: Caller,
    body: Body,
) -> Result<Response, HttpError> {
    let tenant = if let Subject::Tenant(name) = &subject { Some(&**name) } else { None };
    let (mut body, _reservation) = match tenant {
        Some(_) => (Box::pin(account.read_own_write(body)).await?, None),
        None => account.read_body(body, BODY_BYTES).await?,
    };
    expiry.check()?;
    if let Some(redirect) = redirect.target(app, source, body_kind.endpoint()) {
        return Ok(redirect.into_response());
    }
    if body.len() <= INLINE_BYTES {
        // A small body is part of the connection's buffer, which can be used again only once it is let go.
        body = Bytes::copy_from_slice(&body);
    }
    loop {
        if let Some(response) =
            try_write(app, source, (body_kind, &body, is_netted), (&account, &expiry, tenant)).await?
        {
            return Ok(response);
        }
    }
}

/// Writes by the gateway's catalog. `None` if a later one has come meanwhile, and the log demands that.
async fn try_write(
    app: &Arc<AppState>,
    source: SourceId,
    (body_kind, body, is_netted): (BodyKind, &Bytes, bool),
    (account, expiry, tenant): (&Arc<Account>, &Expiry, Option<&str>),
) -> Result<Option<Response>, HttpError> {
    // The write names this catalog to its log, so its token is checked by none that is earlier.
    let seen = app.catalog();
    expiry.check()?;
    let parsed = if body.len() <= INLINE_BYTES {
        parse(&seen, (source, tenant), body_kind, body)
    } else {
        let (seen, body, tenant) = (seen.clone(), body.clone(), tenant.map(str::to_owned));
        account.run_blocking(move || parse(&seen, (source, tenant.as_deref()), body_kind, &body)).await
    };
    let Write { batch, history, previous } = match parsed {
        Ok(write) => write,
        Err((_, Some(write))) if Box::pin(has_used_seq(app, source, &write.batch)).await? => *write,
        Err((refusal, _)) => {
            let stands = Box::pin(is_latest((app, account), &seen)).await;
            expiry.check()?;
            return if stands? { Err(refusal.into()) } else { Ok(None) };
        }
    };
    if tenant.is_some() {
        Box::pin(account.admit_more(own_facts::requests_in(&batch))).await?;
        expiry.check()?;
    }
    check_producer_is_named(app, source, &batch).await?;
    let has_last_seq = batch.header().idempotency_key.as_ref().is_some_and(|key| key.seq == u64::MAX);
    let batch = if has_last_seq { batch.into_release() } else { batch };
    let is_alone = seen.writes_alone(source);
    if is_alone && is_netted && !Box::pin(has_used_seq(app, source, &batch)).await? {
        let why = "this source is `alone`, and the write is netted; write each of its changes by itself";
        return Err(Refusal::new(ErrorCode::SourceChanged, why).into());
    }
    let expected = seen.network().sources[source.0].expect_every.unwrap_or(Source::EXPECTED_WITH_HEARTBEATS);
    let expect_every_ms = (batch.is_heartbeat() && expected != Source::NEVER).then_some(expected);
    let batch = if is_alone { batch.with_changes_alone() } else { batch };
    if batch.count() > ALONE_BACKLOG
        && batch.count_alone() > ALONE_BACKLOG
        && !Box::pin(has_used_seq(app, source, &batch)).await?
    {
        if is_alone && !seen.network().sources[source.0].is_alone {
            let why = "a revision is about to make this source `alone`; send the request again";
            return Err(Refusal::at_limit(ErrorCode::Unavailable, "alone_backlog", why).into());
        }
        let why =
            format!("a batch may have {ALONE_BACKLOG} transactions that are `alone`, or whose source is; divide it");
        return Err(Refusal::at_limit(ErrorCode::BodyTooLarge, "alone_backlog", why).into());
    }
    // Boxed, or every write would carry the room for these waits.
    if history.is_some() {
        let own = batch.if_position().map(|position| (source, position));
        let named = Vec::from_iter(batch.header().follows.iter().copied().chain(own));
        if let Err(refusal) = Box::pin(history::check(app, &named, history.as_deref(), false)).await {
            // That tells of other sources, whose logs know nothing of this one's revocations.
            app.role.execute(Request::CheckFence(source)).await?;
            return Err(refusal.into());
        }
    }
    if let Some(previous) = &previous {
        Box::pin(history::check_previous(app, source, previous)).await?;
    }
    let count = batch.count() as u64;
    let waiting = (!batch.header().follows.is_empty()).then(|| batch.header().clone());
    let (request, sender) = (Request::Write { source, batch }, tenant.map(|_| app.clone()));
    let reply = match sender {
        Some(app) => Box::pin(account.send_own_write(async move { app.role.call(request).await })).await,
        None => app.role.call(request).await,
    };
    let (position, mark) = match reply {
        Reply::Written(position, mark) => (position, mark),
        Reply::Refused(refusal) if refusal == fenced() && app.catalog().version > seen.version => return Ok(None),
        other => return Err(explain_refusal(app, source, waiting, other.into_refusal()).await.into()),
    };
    let (position, history) = (position.0, history::of(app, history::epoch(app, source).await, source, position, mark));
    Ok(Some(match body_kind {
        BodyKind::Transaction => Json(Written { position, history, alone: is_alone, expect_every_ms }).into_response(),
        BodyKind::Batch => Json(BatchWritten { first: position + 1 - count, position, history }).into_response(),
    }))
}

/// Reads a write. One that is refused only for what a revision has removed or closed comes with its refusal, as it may be a retry.
fn parse(
    catalog: &Catalog,
    (id, tenant): (SourceId, Option<&str>),
    body_kind: BodyKind,
    body: &[u8],
) -> Result<Write, (Refusal, Option<Box<Write>>)> {
    let parse_by = |source: &Source| {
        let write = decode::parse((catalog.network(), Some(catalog.stamp())), source, body_kind, body)?;
        let Some(tenant) = tenant else { return Ok(write) };
        Ok(Write { batch: own_facts::own_batch(catalog.network(), id, tenant, write.batch)?, ..write })
    };
    let (closed, source) = (catalog.closed_relations(id), &catalog.network().sources[id.0]);
    let parsed = if source.is_removed {
        let why = format!("the source `{}` has been removed, and takes no writes", source.name);
        Err(Refusal::new(ErrorCode::UnknownSource, why))
    } else {
        parse_by(source)
    };
    let write = parsed.map_err(|refusal| {
        let as_before = || parse_by(&Source { removed_relations: BTreeSet::new(), ..source.clone() }).ok();
        let has_lost_any = source.is_removed || !source.removed_relations.is_empty();
        (refusal, has_lost_any.then(as_before).flatten().map(Box::new))
    })?;
    if !closed.is_empty() && write.batch.inserts_into(&closed) {
        let why = "a revision is about to remove a relation of this write; send the request again";
        return Err((Refusal::new(ErrorCode::Unavailable, why), Some(Box::new(write))));
    }
    Ok(write)
}

/// Whether a write's producer has used its `seq`. The log then only says whether it is a retry, and never applies it.
async fn has_used_seq(app: &AppState, source: SourceId, batch: &Batch) -> Result<bool, Refusal> {
    let Some(key) = &batch.header().idempotency_key else { return Ok(false) };
    let (tenant, producer) = (batch.tenant_name().map(str::to_owned), key.producer.clone());
    match app.role.call(Request::LatestWrite { source, tenant, producer }).await {
        Reply::LatestWrite(latest) => Ok(latest.is_some_and(|latest| latest.has_used(key.seq))),
        other => Err(other.into_refusal()),
    }
}

/// Tells a producer whose write was `waiting` for what it follows if no repetition could succeed.
async fn explain_refusal(app: &AppState, source: SourceId, waiting: Option<Header>, refusal: Refusal) -> Refusal {
    if refusal.code == ErrorCode::NotReached
        && let Some(Header { idempotency_key: Some(key), follows, .. }) = waiting
        && Box::pin(is_deadlocked(source, key.producer, follows, |request| app.role.call(request))).await
    {
        let why = "this producer holds the source, and no cut can have the positions in `follows` until it has released that. \
                   End the transaction without them";
        return Refusal::new(ErrorCode::Deadlock, why);
    }
    refusal
}

/// Only a producer that has written under the empty name may go on with it, as it may hold its source.
async fn check_producer_is_named(app: &AppState, source: SourceId, batch: &Batch) -> Result<(), Refusal> {
    if batch.header().idempotency_key.as_ref().is_none_or(|key| !key.producer.is_empty()) {
        return Ok(());
    }
    match app.role.call(Request::LatestWrite { source, tenant: None, producer: String::new() }).await {
        Reply::LatestWrite(Some(_)) => Ok(()),
        Reply::LatestWrite(None) => Err(Refusal::new(ErrorCode::BadBody, "a producer's name may not be empty")),
        other => Err(other.into_refusal()),
    }
}

/// Ask where a producer left off
///
/// The answer includes every write that was acknowledged before.
#[utoipa::path(
    get, path = "/v1/sources/{source}/producers/{producer}", tag = "sources",
    params(
        ("source" = String, Path, description = "The token's source, or any for the operator"),
        ("producer" = String, Path, description = "The name under which it writes"),
    ),
    responses((status = OK, description = "Its latest write", body = ProducerState)),
)]
pub(super) async fn read_producer(
    State(app): State<Arc<AppState>>,
    caller: Caller,
    PathParameter((name, producer)): PathParameter<(String, String)>,
) -> Result<Json<ProducerState>, HttpError> {
    let reader = reader(caller, &name);
    let attempt = async |catalog: Arc<Catalog>| {
        let source = source_for(catalog.network(), &reader.subject, &name)?;
        let producer = own_facts::producer_of(&reader.subject, &producer);
        let tenant = if let Subject::Tenant(name) = &reader.subject { Some(name.to_string()) } else { None };
        Ok((source, app.role.call(Request::LatestWrite { source, tenant, producer }).await))
    };
    let (source, reply) = judged((&app, &reader.account), &attempt).await?;
    match reply {
        Reply::LatestWrite(Some(LatestWrite { seq, position, mark, earlier, checkpoint, continued })) => {
            let epoch = history::epoch(&app, source).await;
            let history = |position, mark| history::of(&app, epoch, source, position, mark);
            let describe =
                |(seq, at, mark): (_, Position, _)| EarlierWrite { seq, position: at.0, history: history(at, mark) };
            let (earlier, history) = (earlier.into_iter().map(describe).collect(), history(position, mark));
            Ok(Json(ProducerState { seq, position: position.0, history, earlier, checkpoint, continued }))
        }
        Reply::LatestWrite(None) => {
            Err(Refusal::new(ErrorCode::UnknownProducer, format!("`{producer}` has not written to `{name}`")).into())
        }
        other => Err(other.into_refusal().into()),
    }
}

/// List a source's relations
#[utoipa::path(
    get, path = "/v1/sources/{source}/relations", tag = "sources",
    params(("source" = String, Path, description = "The token's source, or any for the operator")),
    responses((status = OK, description = "Each with its columns and its key", body = Vec<Relation>)),
)]
pub(super) async fn list_relations(
    State(app): State<Arc<AppState>>,
    caller: Caller,
    PathParameter(name): PathParameter,
) -> Result<Json<Vec<Relation>>, HttpError> {
    let reader = reader(caller, &name);
    own_source(&app, &reader, &name).await?;
    // A feed takes the list for all that it has to write, so it must not be of a gateway that has missed a revision.
    let asker = app.clone();
    reader.account.fetch(async move { latest_catalog(&asker).await }).await?;
    let source = own_source(&app, &reader, &name).await?;
    Ok(Json(describe_relations(&app.network().sources[source.0])))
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
    /// Gives `cut` and `time` for every transaction, and not only for those with `meta` or `alone`.
    #[param(default = false)]
    cuts: Option<bool>,
}

/// Read a source's log
#[utoipa::path(
    get, path = "/v1/sources/{source}/transactions", tag = "sources",
    params(("source" = String, Path, description = "The token's source, or any for the operator"), LogParameters),
    responses((
        status = OK, description = "A transaction on each line, in order",
        content_type = "application/x-ndjson", body = cutwater_api::Logged,
    )),
)]
pub(super) async fn read_log(
    State(app): State<Arc<AppState>>,
    caller: Caller,
    PathParameter(name): PathParameter,
    QueryString(LogParameters { after, limit, cuts }): QueryString<LogParameters>,
) -> Result<Response, HttpError> {
    let reader = reader(caller, &name);
    if let Subject::Tenant(_) = reader.subject {
        let why = format!("the log has every tenant's rows, so this needs a token for `source:{name}`");
        return Err(Refusal::new(ErrorCode::Forbidden, why).into());
    }
    let source = own_source(&app, &reader, &name).await?;
    let (after, limit) = (Position(after.unwrap_or(0)), limit.unwrap_or(DEFAULT_LIMIT));
    let mut encoder = LogEncoder::new(app.catalog(), source, after);
    encoder.names_all_cuts = cuts.unwrap_or_default();
    let log = Log { source, from: PageToken::after(after), limit, encoder };
    Ok(log.respond(app, (reader.account, reader.expiry), "application/x-ndjson").await?)
}

/// The operator reads a source as the source itself does.
pub(super) fn reader(caller: Caller, source: &str) -> Caller {
    if caller.subject == Subject::Operator {
        Caller { subject: Subject::Source(source.into()), ..caller }
    } else {
        caller
    }
}

/// [`source_for`] a caller. Its log refuses a gateway that lacks a revocation.
async fn own_source(app: &Arc<AppState>, caller: &Caller, name: &str) -> Result<SourceId, HttpError> {
    let attempt = |catalog: Arc<Catalog>| async move { Ok(source_for(catalog.network(), &caller.subject, name)?) };
    let source = judged((app, &caller.account), attempt).await?;
    caller.expiry.check()?;
    Ok(source)
}

/// The source of this name, if the subject is that source, or is a tenant that has [its own rows](own_facts) there.
pub(super) fn source_for(network: &Network, subject: &Subject, name: &str) -> Result<SourceId, Refusal> {
    match subject {
        Subject::Tenant(_) => own_facts::open_source(network, name),
        Subject::Source(own) if **own == *name => network
            .source_named(name)
            .ok_or_else(|| Refusal::new(ErrorCode::UnknownSource, format!("there is no source `{name}`"))),
        _ => {
            Err(Refusal::new(ErrorCode::Forbidden, format!("this needs a token for `source:{name}`, not `{subject}`")))
        }
    }
}

struct Log {
    source: SourceId,
    from: PageToken,
    /// How many transactions are yet to end; 0 at the log's end.
    limit: usize,
    encoder: LogEncoder,
}

impl PagedResponse for Log {
    async fn fetch(&mut self, app: &AppState, bytes: usize) -> Result<(), Refusal> {
        let Log { source, from, limit, .. } = *self;
        let page = match app.role.call(Request::Read { source, from, limit, bytes }).await {
            Reply::Page(page) => page,
            other => return Err(other.into_refusal()),
        };
        let ended = (page.next.position().0 - from.position().0) as usize;
        (self.from, self.limit) = (page.next, if page.bytes.is_empty() { 0 } else { limit - ended });
        self.encoder.catalog = app.catalog();
        self.encoder.feed(page);
        Ok(())
    }

    fn render(&mut self, out: &mut Vec<u8>, limit_bytes: usize) -> Step {
        match (self.encoder.render(out, limit_bytes), self.limit) {
            (Some(true), _) => Step::FrameFull,
            (Some(false), 0) => Step::Done,
            (Some(false), _) => Step::NeedsPage,
            (None, _) => Step::Stale,
        }
    }
}
