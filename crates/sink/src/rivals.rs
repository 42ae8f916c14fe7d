//! When a sink leaves its target to another cluster's, and when it takes one over.
//!
//! A cluster that was given up may return, and nobody may have told it anything. Its sink must not put the dead history back.

use anyhow::{Result, ensure};
use cutwater_api::{Descent, subscriptions::SubscriptionState};
use cutwater_client::{Client, Error, ErrorCode, EventKind};

const WAY_ON: &str = "so it is left as it is. Stop the cluster that is out of use. If the target is to follow this \
                      one, delete the cursor that the target has stored";

/// Fails if a target's cursor is of a cluster that has come after this one. The `state` must have been read before it.
pub(crate) fn give_way(client: &Client, state: &SubscriptionState, cursor: &str) -> Result<()> {
    ensure!(
        !is_of_successor(client, &state.name, cursor)?,
        "the target follows a cluster that has replaced this one by a restore, {WAY_ON}"
    );
    // The cluster may have got a new name since the first look, and another sink may have brought the target there.
    ensure!(
        !(is_displaced(state, cursor) && is_displaced(&client.subscription(&state.name)?.state, cursor)),
        "the target follows another cluster, which has replaced this one there since the subscription was first \
         acknowledged, {WAY_ON}"
    );
    Ok(())
}

/// The cluster from which an event takes the target, if it is a snapshot that replaces another's cursor. That cluster's sink may still
/// run. Whether to [give way](give_way) depends only on the names, so the snapshot may replace any cursor with the same.
pub(crate) fn ousted_by(kind: EventKind, cursor: &str, stored: &str) -> Option<Descent> {
    let (own, other) = (Descent::split(cursor).0, Descent::split(stored).0);
    (kind == EventKind::Snapshot && own.differs_from(other)).then_some(other)
}

fn is_of_successor(client: &Client, subscription: &str, cursor: &str) -> Result<bool> {
    // This request changes nothing, and looks at the cursor before the query.
    match client.columns(subscription, "any", cursor) {
        Err(Error::Refused(why)) if why.code == ErrorCode::ClusterReplaced => Ok(true),
        Err(Error::Refused(why)) if matches!(why.status, 400 | 404 | 410) => Ok(false),
        outcome => Ok(outcome.map(|_| false)?),
    }
}

/// Once a cursor with the cluster's present name is acknowledged, the target has had one. So a stranger's has come later.
fn is_displaced(state: &SubscriptionState, cursor: &str) -> bool {
    state.acked.as_deref().is_some_and(|acked| Descent::split(acked).0.excludes(Descent::split(cursor).0))
}
