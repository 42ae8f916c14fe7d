//! The `webhook-id`s, by which a receiver may drop repetitions.
//!
//! A diff has the same id whichever sink sends it, and no other subscription's has that. But a snapshot or a part may take a receiver
//! back, and the diffs from there must not pass for repetitions. So each such event begins a new *series* of ids. The subscription
//! keeps its number, which rises before the event is sent, and the event is acknowledged before the next is.

use std::ops::Range;

use cutwater_api::subscriptions::SubscriptionState;
use sha2::{Digest, Sha256};

#[derive(Default)]
pub(super) struct Ids {
    /// Stands for the tenant and the subscription, whose names may not fit a header.
    owner: String,
    pub(super) series: u64,
    /// How often the receiver has refused the event at hand within this series.
    pub(super) attempt: usize,
}

impl Ids {
    pub(super) fn of(SubscriptionState { tenant, name, series, .. }: &SubscriptionState) -> Ids {
        let names = serde_json::json!([tenant, name]).to_string();
        Ids { owner: format!("{:.24x}", Sha256::digest(names)), series: *series, attempt: 0 }
    }

    pub(super) fn diff(&self, cursor: &str) -> String {
        let attempt = if self.attempt > 0 { format!("-again{}", self.attempt) } else { String::new() };
        format!("{cursor}-{}-{}{attempt}", self.owner, self.series)
    }

    pub(super) fn snapshot(&self, cursor: &str) -> String {
        format!("{}-snapshot", self.diff(cursor))
    }

    pub(super) fn part(&self, cursor: &str, rows: &Range<usize>) -> String {
        format!("{}-{}-{}", self.diff(cursor), rows.start, rows.end)
    }

    /// Each sink needs an answer of its own.
    pub(super) fn question(&self, cursor: &str, lease: u64) -> String {
        format!("{}-{lease}-question", self.diff(cursor))
    }
}
