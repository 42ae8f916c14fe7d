//! Revoking tokens. [`Expiry`](crate::http::extract::Expiry) is what then refuses them.
//!
//! A gateway may be paused or cut off, so none is asked. Each serves under a lease, which it cannot renew without the revocation.
//! Without a lease it serves only sources, whose logs are told to refuse it.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, extract::State, http::StatusCode};
use cutwater_api::{ErrorCode, Revocation, Subject};
use cutwater_topology::{Catalog, CatalogStamp, SourceId};
use futures_util::future::join_all;
use tokio::time::sleep;

use super::{
    hosts::{change_catalog, read},
    status,
};
use crate::{
    Refusal, Request,
    http::{
        AppState,
        early_tokens::void_until,
        extract::{Expiry, Operator},
        problem::HttpError,
    },
    role::LEASE_TERM,
};

/// Allows for a gateway whose clock is slow.
const CLOCK_MARGIN: Duration = Duration::from_millis(500);

/// Revoke a subject's tokens
///
/// All that were issued before now are void, whoever has signed them, and so are all without `iat`. Their streams end within 5 s.
/// A token that is issued after the answer is good. The answer takes about 6 s. After a 503, send the request again.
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
    let until = void_until(&app, &subject).await?;
    let revoking = |catalog: &Catalog| catalog.revoke(&subject, until).map(Some).map_err(|error| bad_body(&error));
    let catalog = change_catalog(&app, &operator, revoking).await?;
    tracing::info!(subject, "a subject's tokens are revoked");
    sleep(LEASE_TERM + CLOCK_MARGIN).await;
    // By now the gateways that live have the catalog, so the fences refuse none of their writes.
    let can_use = |source| match &holder {
        Subject::Source(own) => catalog.source_name(source) == Some(own),
        Subject::Operator => true,
        Subject::Tenant(_) | Subject::Monitor => false,
    };
    let unfenced = fence_sources(&app, &catalog, |source| can_use(source).then(|| catalog.stamp())).await;
    if unfenced.is_empty() { Ok(StatusCode::NO_CONTENT) } else { Err(unsure(&app, &catalog, &unfenced).await.into()) }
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
