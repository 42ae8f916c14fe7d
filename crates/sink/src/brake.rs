//! When a sink may take a snapshot.
//!
//! A snapshot is never held, so it would get round a subscription's `hold_above`. With that, a sink asks for one only as the
//! subscription's first event. Otherwise it takes the one that the operator has ordered, which is of the order's own cut.

use anyhow::Result;
use cutwater_api::subscriptions::SubscriptionState;
use cutwater_client::{Error, ErrorCode, Start, Watch};

use crate::Checkpoint;

/// Opens a watch at a target's checkpoint, or else at a snapshot. A `fault` says why the checkpoint is of no use.
pub(crate) fn resume(
    watch: &mut Watch,
    state: &SubscriptionState,
    checkpoint: Option<Checkpoint>,
    fault: Option<String>,
) -> Result<()> {
    let is_lost = checkpoint.is_none() && (state.acked.is_some() || state.held.is_some());
    let lost = || is_lost.then(|| "the subscription has been read before, but the target has no cursor".to_owned());
    match (fault.or_else(lost), checkpoint) {
        (Some(why), _) if state.hold_above.is_some() => return take_ordered(watch, &state.name, &why),
        (Some(why), _) => {
            tracing::warn!("{why}; taking a snapshot");
            watch.seek(Start::Snapshot(Default::default()), None);
        }
        (None, None) => watch.seek(Start::Snapshot(Default::default()), None),
        (None, Some(Checkpoint { cursor, unchanged_since, may_be_ahead })) => {
            watch.seek(if may_be_ahead { Start::Replay(cursor) } else { Start::After(cursor) }, Some(unchanged_since))
        }
    }
    Ok(watch.connect()?)
}

fn take_ordered(watch: &mut Watch, subscription: &str, why: &str) -> Result<()> {
    watch.seek(Start::Ordered, None);
    match watch.connect() {
        Err(Error::Refused(refusal)) if refusal.code == ErrorCode::CursorGone => anyhow::bail!(
            "{why}. A snapshot would get round `hold_above`, and {}. Order one with `cutwater subscription resnapshot \
             {subscription}`, and start the sink again",
            refusal.detail
        ),
        outcome => outcome?,
    }
    tracing::warn!("{why}; taking the snapshot that is ordered");
    Ok(())
}
