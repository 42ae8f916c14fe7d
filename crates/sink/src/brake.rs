//! When a sink may take a snapshot.
//!
//! A snapshot is never held, so it would get round a subscription's `hold_above`. With that, a sink takes one only as the
//! subscription's first event, or on the operator's order. An order is for what the operator could see when giving it.
//! A supervisor would give it anew at each restart, so the subscription remembers that of its last sink, which counts only once.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use cutwater_api::subscriptions::SubscriptionState;
use sha2::{Digest, Sha256};

use crate::{Checkpoint, Options, Target};

/// An order lasts for so much longer than it may take the lease of a dead sink to end.
const ORDER_LASTS: Duration = Duration::from_secs(300);

pub(crate) struct Brake {
    /// That of `--resnapshot`, until it is carried out or lapses.
    order: Option<Order>,
    /// What the subscription is to remember of this sink's flag.
    pub(crate) digest: Option<u32>,
}

struct Order {
    given: Instant,
    lasts: Duration,
    /// Where the subscription stood when the sink first saw it.
    place: Option<Place>,
    /// Whether it may be this sink that has told the subscription of it.
    is_noted: bool,
}

#[derive(Clone, PartialEq)]
enum Place {
    Held(String),
    Acked(Option<String>),
}

impl Brake {
    pub(crate) fn new(options: &Options) -> Brake {
        let (given, lasts) = (Instant::now(), options.lease.saturating_add(ORDER_LASTS));
        let digest = options
            .resnapshot
            .as_ref()
            .map(|word| u32::from_be_bytes(*Sha256::digest(word).first_chunk().expect("a digest has 32 bytes")).max(1));
        Brake { order: digest.map(|_| Order { given, lasts, place: None, is_noted: false }), digest }
    }

    /// Lets the order lapse if it is old or was the last sink's too, or another reader has gone on since.
    pub(crate) fn observe(&mut self, state: &SubscriptionState) {
        let Some(Order { given, lasts, place, is_noted }) = &mut self.order else { return };
        let present = state.held.clone().map_or_else(|| Place::Acked(state.acked.clone()), Place::Held);
        let has_moved = *place.get_or_insert_with(|| present.clone()) != present;
        if state.hold_above.is_some() && state.resnapshot == self.digest && !*is_noted {
            tracing::warn!(
                "--resnapshot has lapsed, as the last sink had it too. For another snapshot, give {}",
                new_flag(state)
            );
            self.order = None;
        } else if state.hold_above.is_some() && (has_moved || given.elapsed() > *lasts) {
            tracing::warn!("--resnapshot has lapsed, as it could now pass a diff that came after it was given");
            self.order = None;
        }
    }

    /// The checkpoint to go on from, or none for a snapshot. A `fault` says why the target's is of no use.
    pub(crate) fn choose(
        &mut self,
        state: &SubscriptionState,
        target: &impl Target,
        checkpoint: Option<Checkpoint>,
        fault: Option<String>,
    ) -> Result<Option<Checkpoint>> {
        self.observe(state);
        if self.order.is_some() || target.must_ask() {
            return Ok(None);
        }
        let is_lost = checkpoint.is_none() && (state.acked.is_some() || state.held.is_some());
        let lost = || is_lost.then(|| "the subscription has been read before, but the target has no cursor".to_owned());
        let Some(why) = fault.or_else(lost) else { return Ok(checkpoint) };
        ensure!(
            state.hold_above.is_none(),
            "{why}. A snapshot would get round `hold_above`, so run the sink once with {}",
            new_flag(state)
        );
        tracing::warn!("{why}; taking a snapshot");
        Ok(None)
    }

    /// Whether the subscription has yet to be told the [digest](Brake::digest). The caller does so before it applies any event.
    pub(crate) fn begin_noting(&mut self, state: &SubscriptionState) -> bool {
        self.order.iter_mut().for_each(|order| order.is_noted = true);
        state.resnapshot != self.digest
    }

    /// Whether the subscription may remember an order that has not been carried out.
    pub(crate) fn is_unspent(&self) -> bool {
        self.order.as_ref().is_some_and(|order| order.is_noted)
    }

    /// An event has taken effect. If there was an order, it was that snapshot.
    pub(crate) fn on_applied(&mut self) {
        self.order = None;
    }
}

/// A flag that the subscription takes for a new order.
fn new_flag(state: &SubscriptionState) -> String {
    let word = state.resnapshot.map(|_| format!("={}", UNIX_EPOCH.elapsed().unwrap_or_default().as_millis()));
    format!("--resnapshot{}", word.unwrap_or_default())
}
