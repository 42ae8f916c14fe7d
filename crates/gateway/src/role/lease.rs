//! The lease (Gray and Cheriton, 1989) under which a gateway trusts its catalog.
//!
//! Twice a second it asks the registry which version it needs: one with every revocation, and with the present revision. If it has
//! that, it may serve for [`LEASE_TERM`] from when it *asked*. So however long it was paused or cut off, it serves by no catalog
//! that was outdated a term ago, and `revoke` has only to wait for that long.

use std::{collections::VecDeque, time::Duration};

use cutwater_protocol::log::Reply;
use cutwater_runtime::Instant;

/// It outlasts an election, and the time for which a gateway does without cuts.
pub(crate) const LEASE_TERM: Duration = Duration::from_secs(5);
/// The time between two questions.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct CatalogLease {
    /// When it ends.
    pub(super) until: Instant,
    due: Instant,
    /// When the question was sent that is in flight.
    asked: Option<Instant>,
    /// The answers that name a catalog which has yet to come: its version, and when the lease would then end.
    offers: VecDeque<(u64, Instant)>,
}

impl CatalogLease {
    /// When to ask next.
    pub(super) fn due(&self) -> Instant {
        if self.asked.is_some() { Instant::NEVER } else { self.due }
    }

    pub(super) fn on_asked(&mut self, now: Instant) {
        (self.asked, self.due) = (Some(now), now + RENEWAL_INTERVAL);
        self.offers.retain(|&(_, until)| until > now);
    }

    /// Takes the registry's reply, at a gateway whose catalog has the version `own`.
    pub(super) fn on_reply(&mut self, reply: &Reply, own: u64) {
        if let (Some(asked), &Reply::CatalogVersion(required)) = (self.asked.take(), reply) {
            self.offers.push_back((required, asked + LEASE_TERM));
            self.on_catalog(own);
        }
    }

    pub(super) fn on_catalog(&mut self, own: u64) {
        while let Some((_, until)) = self.offers.pop_front_if(|&mut (required, _)| required <= own) {
            self.until = until;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_needs_the_required_catalog_and_counts_from_the_question() {
        let (mut lease, at) = (CatalogLease::default(), |seconds| Instant::START + Duration::from_secs(seconds));
        for (asked, reply) in [(1, Reply::CatalogVersion(3)), (2, Reply::CatalogVersion(4)), (3, Reply::Unknown)] {
            lease.on_asked(at(asked));
            lease.on_reply(&reply, 3);
            assert_eq!(lease.until, at(1) + LEASE_TERM);
        }
        lease.on_catalog(4);
        assert_eq!(lease.until, at(2) + LEASE_TERM);
    }
}
