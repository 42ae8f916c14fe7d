//! What a client has made its connection hold, beyond the little that every connection may.
//!
//! Only a connection's own task changes its [`Load`], and an ordinary request touches nothing that is shared. Loads beyond
//! [`FREE_BYTES`] are summed on the gateway's [`Scales`]. When that is over [`BUDGET_BYTES`], no long request is read
//! further until the doorkeeper has dismissed some connections of whoever has most.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tokio::sync::Notify;

/// So much of a connection's load is not counted.
const FREE_BYTES: usize = 16 << 10;
/// What is counted of all connections may come to this.
const BUDGET_BYTES: usize = 512 << 20;
/// So much room is made at a time, as choosing whom to dismiss takes a look at all.
const BATCH_BYTES: usize = BUDGET_BYTES / 16;

/// The bytes that one connection holds.
#[derive(Default)]
pub(in crate::http) struct Load {
    /// What has been read since the last response was made.
    request: AtomicUsize,
    /// Whether the rest of this request is not counted.
    excused: AtomicBool,
    /// The buffer that a head was read into never shrinks.
    longest_head: AtomicUsize,
    /// A response that was made in one piece, until the socket has taken it.
    response: AtomicUsize,
    /// What it has on the scales.
    weight: AtomicUsize,
}

impl Load {
    pub(in crate::http) fn read(&self, bytes: usize) {
        if !self.excused.load(Relaxed) {
            self.request.store(self.request.load(Relaxed) + bytes, Relaxed);
        }
    }

    pub(in crate::http) fn head_ends(&self) {
        self.longest_head.store(self.longest_head.load(Relaxed).max(self.request.load(Relaxed)), Relaxed);
    }

    /// Counts so many bytes that were made of this request's head as part of it.
    pub(in crate::http) fn keep(&self, bytes: usize) {
        self.read(bytes);
        self.head_ends();
    }

    /// Stops counting this request, as it has room elsewhere or is not kept.
    pub(in crate::http) fn excuse(&self) {
        self.excused.store(true, Relaxed);
        self.request.store(0, Relaxed);
    }

    pub(in crate::http) fn answered(&self, bytes: usize) {
        self.excused.store(false, Relaxed);
        self.request.store(0, Relaxed);
        self.response.store(bytes, Relaxed);
    }

    pub(in crate::http) fn sent(&self) {
        self.response.store(0, Relaxed);
    }

    pub(in crate::http) fn weight(&self) -> usize {
        self.weight.load(Relaxed)
    }
}

/// The sum of all connections' weights.
#[derive(Default)]
pub(in crate::http) struct Scales {
    total: AtomicUsize,
    tipped: Notify,
}

impl Scales {
    /// Brings a load's weight up to date, with so many bytes that the kernel may hold for it.
    pub(in crate::http) fn weigh(&self, load: &Load, unread: usize) {
        let request = load.request.load(Relaxed).max(load.longest_head.load(Relaxed));
        self.set(load, (request + load.response.load(Relaxed) + unread).saturating_sub(FREE_BYTES));
    }

    pub(in crate::http) fn remove(&self, load: &Load) {
        self.set(load, 0);
    }

    /// Whether more may be read for a connection just now.
    pub(in crate::http) fn allow(&self, load: &Load) -> bool {
        load.request.load(Relaxed) <= FREE_BYTES || self.excess() == 0
    }

    /// How much weight has to go.
    pub(super) fn excess(&self) -> usize {
        self.total.load(Relaxed).checked_sub(BUDGET_BYTES).map_or(0, |over| over + BATCH_BYTES)
    }

    /// Returns once there is an excess.
    pub(in crate::http) async fn tip(&self) {
        while self.excess() == 0 {
            self.tipped.notified().await;
        }
    }

    fn set(&self, load: &Load, weight: usize) {
        let before = load.weight();
        if weight != before {
            load.weight.store(weight, Relaxed);
            self.total.fetch_add(weight.wrapping_sub(before), Relaxed);
            if self.excess() > 0 {
                self.tipped.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn weight(load: &Load) -> usize {
        Scales::default().weigh(load, 0);
        load.weight()
    }

    #[test]
    fn a_body_counts_until_it_is_answered_a_response_until_it_is_sent_and_a_head_for_ever() {
        let load = Load::default();
        load.read(FREE_BYTES + 1);
        load.head_ends();
        load.read(20);
        assert_eq!(weight(&load), 21);
        load.answered(300);
        assert_eq!(weight(&load), 301);
        load.sent();
        assert_eq!(weight(&load), 1);
    }

    #[test]
    fn what_is_kept_of_a_head_counts_with_it_and_not_again_for_the_next() {
        let load = Load::default();
        for _ in 0..2 {
            load.read(FREE_BYTES);
            load.head_ends();
            load.keep(20);
            load.answered(0);
            assert_eq!(weight(&load), 20);
        }
    }

    #[test]
    fn an_excuse_is_for_one_request() {
        let load = Load::default();
        load.excuse();
        load.read(BUDGET_BYTES);
        assert_eq!(weight(&load), 0);
        load.answered(0);
        load.read(FREE_BYTES + 1);
        assert_eq!(weight(&load), 1);
    }

    #[test]
    fn while_there_is_an_excess_only_short_requests_are_read() {
        let (scales, [hog, long, short]) = (Scales::default(), <[Load; 3]>::default());
        long.read(FREE_BYTES + 1);
        scales.weigh(&hog, 2 * BUDGET_BYTES);
        assert!(scales.allow(&short) && !scales.allow(&long));
        scales.remove(&hog);
        assert!(scales.allow(&long));
    }
}
