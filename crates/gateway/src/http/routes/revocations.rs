//! Revoking tokens.
//!
//! A gateway may be paused or cut off, so none is asked. Instead the logs come to refuse those that lack the revocation: the
//! registry with its entry, the cut log with a cut that requires its catalog, and each source with a fence.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, extract::State, http::StatusCode};
use cutwater_api::{ErrorCode, Revocation, Subject};
use cutwater_topology::{Catalog, CatalogStamp, SourceId};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    hosts::{change_catalog, read},
    status,
};
use crate::{
    Issuer, Refusal, Reply, Request,
    http::{
        AppState,
        extract::{Expiry, Operator},
        problem::HttpError,
        request_token,
    },
    token::SETTLING_TIME,
};

/// How long the cut log has to take a cut that requires the revocation, and how often the gateway looks for that.
const CUT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Revoke a subject's tokens
///
/// All that were issued before now are void, whoever has signed them, and so are all without `iat`. Their streams end within 5 s.
/// The answer takes 5 s, so that a token whose `iat` is after it is good. After a 503, send the request again.
#[utoipa::path(
    post, path = "/v1/revocations", tag = "operations", request_body = Revocation,
    responses((status = NO_CONTENT, description = "No gateway serves them any more")),
)]
pub(super) async fn revoke(
    State(app): State<Arc<AppState>>,
    operator: Operator,
    expiry: Expiry,
    body: Body,
) -> Result<StatusCode, HttpError> {
    let bad_body = |error: &dyn ToString| Refusal::new(ErrorCode::BadBody, error.to_string());
    let Revocation { subject } = read(&operator, &expiry, body).await?;
    let holder = subject.parse::<Subject>().map_err(|error| bad_body(&error))?;
    let issuers = match &app.oidc {
        Some(oidc) => oidc.read_clocks().await,
        None => vec![Issuer::Secret],
    };
    let now = match app.role.call(Request::Time).await {
        Reply::Time(now) => now,
        other => return Err(other.into_refusal().into()),
    };
    let settled = Instant::now() + SETTLING_TIME;
    let revoking = |catalog: &Catalog| {
        // One time stands for all providers, so it is that of the one whose clock is most ahead.
        let each = issuers.iter().map(|issuer| issuer.revoked_at(now, catalog.revocations.provider_lead));
        let revoked = each.max_by_key(|revoked| revoked.provider_until).expect("an issuer");
        catalog.revoke(&subject, revoked).map(Some).map_err(|error| bad_body(&error))
    };
    let catalog = change_catalog(&app, &operator, revoking).await?;
    tracing::info!(subject, "a subject's tokens are revoked");
    // The operator may have revoked this very token.
    request_token::set(None);
    await_cut(&app, catalog.version).await?;
    // Only for the sake of new tokens that name no generation. By then the gateways that live also pass the fences.
    sleep_until(settled).await;
    let can_use = |source: SourceId| match &holder {
        Subject::Source(own) => catalog.source_name(source) == Some(own),
        Subject::Operator => true,
        Subject::Tenant(_) => {
            catalog.network().sources.get(source.0).is_some_and(|it| it.is_open_to_tenants)
                || catalog.pending_fence(source).is_some()
        }
        Subject::Monitor => false,
    };
    let unfenced = fence_sources(&app, &catalog, |source| can_use(source).then(|| catalog.stamp())).await;
    if unfenced.is_empty() { Ok(StatusCode::NO_CONTENT) } else { Err(unsure(&app, &catalog, &unfenced).await.into()) }
}

/// Waits for a cut that requires this version of the catalog. All later ones do too.
async fn await_cut(app: &AppState, version: u64) -> Result<(), Refusal> {
    let deadline = Instant::now() + CUT_TIMEOUT;
    while Instant::now() < deadline {
        if matches!(app.role.call(Request::RequiredCatalog).await, Reply::CatalogVersion(it) if it >= version) {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
    let why = "the revocation is recorded, but no cut is known to require it. So a gateway that runs by an earlier catalog may still \
               serve the tokens' streams. Revoke them again when cuts are taken";
    Err(Refusal::new(ErrorCode::Unavailable, why))
}

/// Has the logs of some sources refuse the catalogs before a stamp. Gives the names of those that have not answered.
pub(super) async fn fence_sources<'a>(
    app: &AppState,
    catalog: &'a Catalog,
    stamp: impl Fn(SourceId) -> Option<CatalogStamp>,
) -> Vec<&'a str> {
    let fence = |(source, stamp)| async move {
        app.role.execute(Request::Fence(source, stamp)).await.err().and(catalog.source_name(source))
    };
    let sources = catalog.source_ids().filter(|&source| !catalog.is_only_staged(source));
    join_all(sources.filter_map(|source| Some((source, stamp(source)?))).map(fence))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Names the gateways that may still let the tokens use some sources.
async fn unsure(app: &AppState, catalog: &Catalog, unfenced: &[&str]) -> Refusal {
    let status = status::fetch(app).await.unwrap_or_default();
    let lacks_it = |&id: &_| status.of(id).is_none_or(|last| last.report.catalog < catalog.version);
    let lacking = catalog.layout.gateways().into_iter().filter(lacks_it).map(|id| catalog.layout.node(id));
    let gateways = String::from_iter(lacking.map(|node| format!("{} on {}, or ", node.name, node.host)));
    let why = format!(
        "the revocation is recorded, but the logs of `{}` have not confirmed it. So the tokens may still use those sources at \
         {gateways}any gateway that runs by an earlier catalog. Revoke them again when those logs are up",
        unfenced.join("`, `")
    );
    Refusal::new(ErrorCode::Unavailable, why)
}
