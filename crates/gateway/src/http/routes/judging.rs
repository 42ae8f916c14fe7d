//! Judging a request by the revision that is in force, which a gateway may not have heard of.
//!
//! A handler decides by the gateway's catalog what a request means, and who may make it. The logs answer no gateway that lacks a
//! revision, so the role gets the later catalog before the handler gets a reply. If that has another revision, all that the
//! handler has decided is void, and it begins again.

use std::sync::Arc;

use cutwater_topology::Catalog;

use super::revisions::latest_catalog;
use crate::{
    Refusal,
    http::{AppState, limits::Account, problem::HttpError},
};

/// The outcome of an attempt that changes nothing, by the revision in force. An attempt that succeeds must have asked a log, or
/// else be followed by a call that a log judges itself.
pub(super) async fn judged<T, Attempt: Future<Output = Result<T, HttpError>>>(
    (app, account): (&Arc<AppState>, &Account),
    attempt: impl Fn(Arc<Catalog>) -> Attempt,
) -> Result<T, HttpError> {
    loop {
        let seen = app.catalog();
        let outcome = attempt(seen.clone()).await;
        let stands = match &outcome {
            Ok(_) => has_same_revision(&app.catalog(), &seen),
            Err(error) => error.is_temporary() || Box::pin(is_latest((app, account), &seen)).await?,
        };
        if stands {
            return outcome;
        }
    }
}

/// Whether a refusal by this catalog stands. No log may have been asked, and a client does not send a request again that it has
/// been told is wrong. If it does not, the gateway has the later catalog by now.
pub(super) async fn is_latest((app, account): (&Arc<AppState>, &Account), seen: &Catalog) -> Result<bool, Refusal> {
    let app = app.clone();
    let latest = account.fetch(async move { latest_catalog(&app).await }).await?;
    Ok(has_same_revision(&latest, seen))
}

/// Until the first cut of a revision is recorded, it is not known of which revision a cursor is.
fn has_same_revision(one: &Catalog, other: &Catalog) -> bool {
    let (one, other) = (one.present(), other.present());
    (one.id, one.in_force_at) == (other.id, other.in_force_at)
}
