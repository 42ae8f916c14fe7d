//! Changing the network. A gateway only checks and stages a revision; the cut log's leader takes it from there.
//!
//! So a rollout goes on whatever becomes of its client or its gateway, and applying the same text again joins it.

use std::{sync::Arc, time::Duration};

use axum::{Json, body::Body, extract::State, response::Response};
use cutwater_api::{Apply, ErrorCode, NetworkText, Networks, Preview, Rollout, RolloutState};
use cutwater_protocol::{
    catalog::{BrokenQueries, CatalogChange},
    examine::Question,
    log,
    report::HostState,
};
use cutwater_runtime::Build;
use cutwater_topology::{
    Catalog, Definition, FORMAT, Network, NodeKind, Outcome, Publisher, Revision, RevisionId, Shard, StageError,
    StageOptions, VERSION,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    hosts,
    inside::examine,
    removals::{dropped_facts, spare_facts},
    revocations::fence_sources,
    status::{self, MAX_LAG, REPORT_TIMEOUT},
};
use crate::{
    Refusal, Reply, Request,
    http::{
        AppState,
        extract::{Expiry, Operator, PathParameter, QueryString},
        limits::Account,
        problem::HttpError,
    },
};

/// The largest network, with all its files.
const BODY_BYTES: usize = 16 << 20;
/// How long a revision has to catch up, unless the operator says otherwise.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
/// How long the registry's catalog may take to get to this gateway.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(5);
/// What a rollout takes of a disk: each of its four steps logs the whole catalog, and a log stores a byte up to five times.
const ROLLOUT_COPIES: u64 = 4 * 5;
/// A rollout of a catalog up to this size takes no more than the cuts of a moment, which always go on.
const SMALL_CATALOG_BYTES: usize = 16 << 10;
/// The size of a page of the registry's queries.
const PAGE_BYTES: usize = 256 << 10;
/// How often a change of the catalog is made again because another has come first.
pub(super) const ATTEMPTS: usize = 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Condition {
    /// What `GET /v1/network` gave. With it, an attempt that arrives late undoes no later request.
    version: Option<u64>,
}

impl Condition {
    /// Refuses to change any other catalog than the client has meant.
    pub(super) fn check(&self, catalog: &Catalog) -> Result<(), Refusal> {
        if self.version.is_none_or(|version| version == catalog.version) {
            return Ok(());
        }
        Err(Refusal::new(ErrorCode::VersionConflict, "the catalog has changed since that `version`; read it anew"))
    }
}

/// Apply a network
///
/// Its programs are built beside the present ones, and it then comes into force at one cut. Ask for its rollout until that has
/// ended. The text that is being built, or else is in force, changes nothing: so a request can be sent again.
#[utoipa::path(
    post, path = "/v1/revisions", tag = "revisions", request_body = Apply, params(Condition),
    responses((status = OK, description = "The network is staged, or was already", body = Rollout)),
)]
pub(super) async fn apply(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    expiry: Expiry,
    QueryString(condition): QueryString<Condition>,
    body: Body,
) -> Result<Json<Rollout>, HttpError> {
    let (body, _reservation) = account.read_body(body, BODY_BYTES).await?;
    expiry.check()?;
    let parse = move || {
        let Apply { text, break_queries, drop_facts, timeout_ms } = serde_json::from_slice(&body).map_err(bad_body)?;
        let network = check(&text)?;
        let timeout = timeout_ms.map_or(DEFAULT_TIMEOUT, Duration::from_millis);
        Ok::<_, HttpError>((
            Arc::new(network),
            StageOptions { breaks_queries: break_queries, drops_facts: drop_facts, timeout },
        ))
    };
    let (network, options) = account.run_blocking(parse).await?;
    for _ in 0..ATTEMPTS {
        let catalog = latest_catalog(&app).await?;
        if let Some(revision) = catalog.repeated_by(&network.definition) {
            return Ok(Json(describe(&app, &catalog, revision.id).await?));
        }
        condition.check(&catalog)?;
        let tip = match app.role.call(Request::Tip).await {
            Reply::Tip(tip) => tip,
            other => return Err(other.into_refusal().into()),
        };
        let (network, status) = (network.clone(), status::fetch(&app).await?);
        let checked_by = check_versions(&catalog, &status, &network.definition)?;
        let present = catalog.network().clone();
        let hosts = status.hosts.clone();
        let is_up = move |host: &str| hosts.get(host).is_some_and(|it| it.state != HostState::Silent);
        let latest = catalog.clone();
        let stage = move || {
            let mut next = latest.stage_on(&network, (tip.epoch, tip.cut), options, &is_up)?;
            next.staged.as_mut().expect("it has just been staged").checked_by = checked_by;
            Ok((CatalogChange::guarded(&next, &next), next))
        };
        let (change, next) = account.run_blocking(stage).await.map_err(refusal)?;
        hosts::check_open_files(&catalog, &next, &status)?;
        let staged = &next.staged.as_ref().expect("it has just been staged").revision.network;
        spare_users((&app, &account), present, staged.clone(), options).await?;
        check_room(change.catalog.bytes.len(), registry_room(&next, &status))?;
        match app.role.call(Request::SetCatalog(change)).await {
            Reply::Done => return Ok(Json(describe(&app, &next, RevisionId(next.version)).await?)),
            Reply::CatalogIsStale => {}
            other => return Err(other.into_refusal().into()),
        }
    }
    Err(keeps_changing().into())
}

/// Refuses a text that some host may not take, as its version is earlier than this one. Gives the version that the revision
/// needs of every host, unless they must take its text anyway.
fn check_versions(catalog: &Catalog, status: &log::Status, text: &Definition) -> Result<Option<String>, Refusal> {
    if catalog.revisions.iter().any(|revision| revision.network.definition.has_texts_of(text)) {
        return Ok(None);
    }
    let (layout, builds) = (&catalog.layout, hosts::builds(catalog, status));
    let is_up = |host: &String| status.hosts.get(host).is_some_and(|it| it.processes.is_some());
    let earlier = Vec::from_iter(builds.iter().filter(|(_, build)| build.is_earlier_than(VERSION)));
    // A host that has gone back may be down because it does not take the present network.
    let is_rollback = catalog.previous_definition().is_some_and(|previous| previous.has_texts_of(text));
    if is_rollback && !earlier.iter().any(|(host, _)| is_up(host)) {
        return Ok(None);
    }
    if let Some((host, Build { version, .. })) = earlier.first() {
        let detail = format!(
            "{host} runs version {version}, which may not take this network. Upgrade that host, or drain and stop it; or send \
             this to a gateway of that version, with --url"
        );
        return Err(Refusal::new(ErrorCode::RevisionConflict, detail));
    }
    // Only the latest format shuts the earlier versions out.
    let mut hosts = layout.hosts.iter().filter(|it| catalog.format < FORMAT && !it.is_draining).map(|it| &it.host.name);
    if let Some(host) = hosts.find(|&host| !builds.contains_key(host) && !is_up(host)) {
        let detail =
            format!("{host} is silent, and may run a version that does not take this network; start it, or drain it");
        return Err(Refusal::new(ErrorCode::Unavailable, detail));
    }
    Ok(Some(VERSION.to_owned()))
}

/// Refuses a network that drops facts or breaks queries without leave. If it does both, the refusal says both.
async fn spare_users(
    (app, account): (&AppState, &Arc<Account>),
    present: Arc<Network>,
    next: Arc<Network>,
    options: StageOptions,
) -> Result<(), Refusal> {
    let facts = if options.drops_facts { Ok(()) } else { spare_facts(app, &present, &next).await };
    let queries = if options.breaks_queries { Ok(()) } else { spare_queries((app, account), present, next).await };
    match (facts, queries) {
        (Err(facts), Err(queries)) if queries.code == ErrorCode::BreaksQueries => {
            let code = if facts.code == ErrorCode::HasFacts { facts.code } else { queries.code };
            Err(Refusal::new(code, format!("{}\nand {}", facts.detail, queries.detail)))
        }
        (facts, queries) => facts.and(queries),
    }
}

/// Refuses a network that lacks a view which some query names. The registry checks that too, atomically with the change.
/// But of a query that an earlier build has registered, it knows only the views that the answer needs.
async fn spare_queries(
    (app, account): (&AppState, &Arc<Account>),
    present: Arc<Network>,
    next: Arc<Network>,
) -> Result<(), Refusal> {
    let mut broken = BrokenQueries { first: Vec::new(), count: 0 };
    let mut from = present.views.versions().any(|(id, _)| !next.views.contains_key(&id)).then(log::QueryName::default);
    while let Some(first) = from {
        let page;
        (page, from) = match app.role.call(Request::Scan { from: first, bytes: PAGE_BYTES }).await {
            Reply::Scanned { queries, next } => (queries, next),
            other => return Err(other.into_refusal()),
        };
        let (present, next) = (present.clone(), next.clone());
        let names = account.run_blocking(move || broken_among(page, &present, &next)).await;
        broken.count += names.len();
        broken.first.extend(names.into_iter().take(BrokenQueries::NAMED - broken.first.len()));
    }
    if broken.count == 0 { Ok(()) } else { Err(Refusal::new(ErrorCode::BreaksQueries, broken.to_string())) }
}

fn broken_among(queries: Vec<log::RegisteredQuery>, present: &Network, next: &Network) -> Vec<log::QueryName> {
    let is_broken = |query: &log::RegisteredQuery| {
        query.known.failure.is_none()
            && present.view_lost_in(next, &query.text, query.tenant == Shard::OPERATOR).is_some()
    };
    queries.into_iter().filter(is_broken).map(|query| (query.tenant, query.name)).collect()
}

/// The least that is available on a disk of the registry, of those that have reported.
fn registry_room(catalog: &Catalog, status: &log::Status) -> u64 {
    let replicas = catalog.layout.copies(Publisher::Registry);
    replicas
        .iter()
        .filter_map(|&replica| status.of(replica)?.report.log)
        .map(|log| log.available_bytes)
        .min()
        .unwrap_or(u64::MAX)
}

/// No step of a rollout waits for the low watermark, as it may be what frees the disks. So all must fit before the first.
fn check_room(catalog_bytes: usize, available: u64) -> Result<(), Refusal> {
    if catalog_bytes <= SMALL_CATALOG_BYTES || ROLLOUT_COPIES * catalog_bytes as u64 <= available {
        return Ok(());
    }
    let detail = "a log server lacks the disk space for a network of this size; add room, and send the request again";
    Err(Refusal::at_limit(ErrorCode::Unavailable, "log_low_watermark", detail))
}

pub(super) fn keeps_changing() -> Refusal {
    Refusal::new(ErrorCode::Unavailable, "the catalog keeps changing; send the request again")
}

/// Preview a network
///
/// It changes nothing. An examiner evaluates what would be rebuilt, at the latest cut, and compares every answer. That can take
/// minutes, and no diff waits for it.
#[utoipa::path(
    post, path = "/v1/previews", tag = "revisions", request_body = NetworkText,
    responses((status = OK, description = "What applying it would do", body = Preview)),
)]
pub(super) async fn preview(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    expiry: Expiry,
    body: Body,
) -> Result<Response, HttpError> {
    let (body, _reservation) = account.read_body(body, BODY_BYTES).await?;
    let parse = move || check(&serde_json::from_slice(&body).map_err(bad_body)?);
    let network = account.run_blocking(parse).await?;
    let catalog = latest_catalog(&app).await?;
    let present = catalog.network().clone();
    let next = account.run_blocking(move || catalog.successor(catalog.network(), &network)).await.map_err(refusal)?;
    let dropped = dropped_facts(&app, &present, &next).await;
    let question = Question::Preview(Box::new(Definition::clone(&next.definition)), dropped);
    Ok(examine(&app, (Shard::OPERATOR.to_owned(), &account, expiry), question, (None, Vec::new())).await?)
}

fn bad_body(error: serde_json::Error) -> Refusal {
    Refusal::new(ErrorCode::BadBody, error.to_string())
}

fn check(text: &NetworkText) -> Result<Network, HttpError> {
    let files = text.files.iter().map(|(path, text)| (path.as_str(), text.as_str()));
    Network::check_new(&Definition::new(&text.network, files)).map_err(HttpError::bad_network)
}

/// Ask how far an applied network has come
#[utoipa::path(
    get, path = "/v1/rollouts/{id}", tag = "revisions",
    params(("id" = u64, Path, description = "From the answer to applying it")),
    responses((status = OK, description = "Its state", body = Rollout)),
)]
pub(super) async fn read_rollout(
    State(app): State<Arc<AppState>>,
    _: Operator,
    PathParameter(id): PathParameter<u64>,
) -> Result<Json<Rollout>, HttpError> {
    Ok(Json(describe(&app, &*latest_if_later(&app, id).await?, RevisionId(id)).await?))
}

/// Read the text of the network that is in force, and of the one before
///
/// To roll back, apply the one before.
#[utoipa::path(
    get, path = "/v1/network", tag = "revisions",
    responses((status = OK, description = "The two", body = Networks)),
)]
pub(super) async fn read_network(State(app): State<Arc<AppState>>, _: Operator) -> Result<Json<Networks>, HttpError> {
    let catalog = latest_catalog(&app).await?;
    let text = |definition: &Definition| NetworkText {
        network: definition.text().to_owned(),
        files: definition.files().map(|(path, text)| (path.to_owned(), text.to_owned())).collect(),
    };
    let (present, previous) = (text(&catalog.network().definition), catalog.previous_definition().map(text));
    Ok(Json(Networks { revision: catalog.present().number, present, previous, version: catalog.version }))
}

/// The catalog with every change that was answered before, at any gateway.
pub(super) async fn latest_catalog(app: &AppState) -> Result<Arc<Catalog>, Refusal> {
    match app.role.call(Request::CatalogVersion).await {
        Reply::CatalogVersion(version) => catalog_from(app, version).await,
        other => Err(other.into_refusal()),
    }
}

/// The gateway's catalog if it has at least this version, and else the latest, which may not either.
async fn latest_if_later(app: &AppState, version: u64) -> Result<Arc<Catalog>, Refusal> {
    let own = app.catalog();
    if own.version >= version { Ok(own) } else { latest_catalog(app).await }
}

/// The gateway's catalog, once that has at least this version.
async fn catalog_from(app: &AppState, version: u64) -> Result<Arc<Catalog>, Refusal> {
    let mut catalog = app.catalog.clone();
    let arrived = tokio::time::timeout(CATALOG_TIMEOUT, catalog.wait_for(|catalog| catalog.version >= version)).await;
    let stale = || Refusal::new(ErrorCode::Unavailable, "this gateway has yet to get the latest catalog; try again");
    arrived.ok().and_then(Result::ok).map(|catalog| catalog.clone()).ok_or_else(stale)
}

fn refusal(error: StageError) -> Refusal {
    let code = match error {
        StageError::Busy(_) | StageError::TooMany | StageError::TooLarge => ErrorCode::RevisionConflict,
        StageError::Incompatible { .. } | StageError::Placement(_) => ErrorCode::BadNetwork,
    };
    Refusal::new(code, error.to_string())
}

async fn describe(app: &AppState, catalog: &Catalog, id: RevisionId) -> Result<Rollout, Refusal> {
    let state = match (catalog.outcome(id), catalog.revision(catalog.latest_id(id))) {
        (Some(Outcome::InForce { number, cut }), _) => RolloutState::InForce { revision: number, cut: cut.0 },
        (Some(Outcome::Refused(reason)), _) => RolloutState::Refused { reason },
        (None, Some(&Revision { number, in_force_at: Some((_, cut)), .. })) => {
            RolloutState::InForce { revision: number, cut: cut.0 }
        }
        (None, Some(revision)) => building(catalog, revision, &status::fetch(app).await?),
        (None, None) => return Err(Refusal::new(ErrorCode::UnknownRevision, "no such rollout is remembered")),
    };
    if matches!(state, RolloutState::InForce { .. }) {
        confirm_fences(app, catalog).await?;
    }
    Ok(Rollout { id: id.0, state })
}

/// Makes sure that no gateway writes as before any revision that has come into force. A log that seems down may only be cut off.
async fn confirm_fences(app: &AppState, catalog: &Catalog) -> Result<(), Refusal> {
    let unfenced = fence_sources(app, catalog, |source| catalog.pending_fence(source)).await;
    if unfenced.is_empty() || status::fetch(app).await.is_ok_and(|status| is_nobody_cut_off(catalog, &status)) {
        return Ok(());
    }
    let why = format!(
        "the revision is in force, but the logs of `{}` have not confirmed it. So a gateway that is cut off with them may still \
         write by the earlier one. Apply the same network again when those logs are in reach, or when all lost hosts are drained",
        unfenced.join("`, `")
    );
    Err(Refusal::new(ErrorCode::Unavailable, why))
}

/// Whether every host is heard, and every gateway is past the pending fences. A log that is lost for good then needs none.
fn is_nobody_cut_off(catalog: &Catalog, status: &log::Status) -> bool {
    let needed = catalog.source_ids().filter_map(|source| catalog.pending_fence(source)).map(|it| it.version).max();
    let has_it = |&gateway: &_| status.of(gateway).map(|last| last.report.catalog) >= needed;
    let is_heard = |name| status.hosts.get(name).is_some_and(|it| it.state != HostState::Silent);
    catalog.layout.gateways().iter().all(has_it)
        && catalog.layout.hosts.iter().all(|member| catalog.layout.is_drained(member) || is_heard(&member.host.name))
}

pub(super) fn describe_staged(catalog: &Catalog, status: &log::Status) -> Option<Rollout> {
    let revision = &catalog.staged.as_ref()?.revision;
    Some(Rollout { id: revision.id.0, state: building(catalog, revision, status) })
}

fn building(catalog: &Catalog, revision: &Revision, status: &log::Status) -> RolloutState {
    let mut earlier = catalog.revisions.iter().rev().filter(|earlier| earlier.id < revision.id);
    let earlier = &earlier.next().unwrap_or(revision).network.programs;
    let new = || revision.network.programs.iter().filter(|(id, _)| !earlier.contains_key(id));
    let caught_up = catalog.layout.iter().filter_map(|(id, node)| {
        let NodeKind::Program { program, .. } = node.kind else { return None };
        let reported = status.of(id).filter(|reported| reported.age <= REPORT_TIMEOUT && reported.lag <= MAX_LAG)?;
        reported.report.progress.map(|_| program)
    });
    let caught_up = std::collections::BTreeSet::from_iter(caught_up);
    RolloutState::Building {
        revision: revision.number,
        programs: new().map(|(_, program)| program.name.clone()).collect(),
        caught_up: new().filter(|(id, _)| caught_up.contains(id)).count(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_is_broken_by_the_loss_of_a_view_that_it_names_whatever_the_registry_has_recorded() {
        let network = "sources.s.schema = 's.dl'
            views.kept = { from = 's.r', public = true }
            views.old = { from = 's.r', public = true }";
        let present = Network::check(&Definition::new(network, [("s.dl", ".decl r(a: number)")])).unwrap();
        let mut next = present.clone();
        next.views.retain(|_, view| view.name != "old");
        let query = |(name, rule): (&str, &str)| log::RegisteredQuery {
            is_deleted: false,
            tenant: "t".to_owned(),
            name: name.to_owned(),
            text: format!(".decl q, unused(a: number) .output q q(a) :- kept(a). {rule}"),
            known: log::Query {
                id: cutwater_protocol::QueryId(1),
                views: Vec::new(),
                acked: None,
                failure: None,
                acked_behind: Default::default(),
                has_parameters: false,
                verdict: None,
                ended: None,
            },
        };
        let queries = [("names", "unused(a) :- old(a)."), ("mentions", "unused(old) :- kept(old).")].map(query);
        assert_eq!(broken_among(queries.into(), &present, &next), [("t".to_owned(), "names".to_owned())]);
    }

    #[test]
    fn a_large_network_is_staged_only_if_all_its_steps_fit_the_disks() {
        let outcomes =
            [(1 << 10, 0), (1 << 20, 100 << 20), (1 << 20, 10 << 20)].map(|(size, room)| check_room(size, room));
        assert_eq!(
            outcomes.map(|outcome| outcome.err().and_then(|it| it.limit)),
            [None, None, Some("log_low_watermark")]
        );
    }
}
