//! Revoking tokens. [`Expiry`](crate::http::extract::Expiry) is what then refuses them.

use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use axum::{body::Body, extract::State, http::StatusCode};
use cutwater_api::{ErrorCode, Revocation, Subject};
use cutwater_topology::{Catalog, NodeKind};
use tokio::time::{sleep, timeout};

use super::{
    hosts::{change_catalog, read},
    status,
};
use crate::{
    Refusal,
    http::{
        AppState,
        extract::{Expiry, Operator},
        problem::HttpError,
    },
    role::REVOCATION_TIMEOUT,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Revoke a subject's tokens
///
/// All that were issued before now are void, whoever has signed them, and so are all without `iat`. Their streams end within 5 s.
/// A token that is issued after the answer is good.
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
    subject.parse::<Subject>().map_err(|error| bad_body(&error))?;
    let now = SystemTime::now();
    let revoking = |catalog: &Catalog| catalog.revoke(&subject, now).map(Some).map_err(|error| bad_body(&error));
    let catalog = change_catalog(&app, &operator, revoking).await?;
    tracing::info!(subject, "a subject's tokens are revoked");
    // A gateway that has yet to get the catalog by then has stopped serving.
    _ = timeout(2 * REVOCATION_TIMEOUT, wait_for_gateways(&app, &catalog)).await;
    // Most issuers round `iat` down to a second.
    let next_second = Duration::from_secs(now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() + 1);
    sleep((UNIX_EPOCH + next_second).duration_since(SystemTime::now().max(now)).unwrap_or_default()).await;
    Ok(StatusCode::NO_CONTENT)
}

async fn wait_for_gateways(app: &AppState, catalog: &Catalog) {
    let gateways = || catalog.layout.iter().filter(|(_, node)| node.kind == NodeKind::Gateway);
    while !status::fetch(app).await.is_ok_and(|status| {
        gateways().all(|(id, _)| status.of(id).is_some_and(|last| last.report.catalog >= catalog.version))
    }) {
        sleep(POLL_INTERVAL).await;
    }
}
