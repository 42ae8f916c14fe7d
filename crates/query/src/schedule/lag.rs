//! Bounds how long a slow tenant holds the floor back.
//!
//! A tenant's queries may keep within their quota of work at each cut, and still need more than the time between two. Whether
//! they do depends on the machine, so it is no reason to end them. Instead the evaluator stops asking the floor to wait for a
//! tenant that is more than `Limits::tenant_lag` behind the streams. When the floor then passes the tenant, it skips to the floor
//! in one commit, as after a restart, and its cursors from before that have expired like anybody's. It does not skip again just
//! because the floor has risen meanwhile.
//!
//! The floor also waits for the answers that are acknowledged below its next step, the seal. So such a tenant skips as soon as that is
//! sealed, to each of those cuts in turn. The wait is then one commit for each, however many cuts lie between.

use std::{collections::VecDeque, time::Duration};

use cutwater_protocol::Cut;
use cutwater_runtime::Instant;

pub(crate) struct LagLimit {
    pub(crate) limit: Duration,
    /// Samples of the cut that had been ingested, going back as far as the limit.
    samples: VecDeque<(Instant, Cut)>,
    oldest: Cut,
}

impl LagLimit {
    pub(crate) fn new(limit: Duration) -> Self {
        LagLimit { limit, samples: VecDeque::new(), oldest: Cut(0) }
    }

    /// Records the cut that has been ingested. Returns the oldest cut at which a tenant may hold the floor.
    pub(crate) fn oldest(&mut self, now: Instant, ingested: Cut) -> Cut {
        self.samples.push_back((now, ingested));
        while let Some((_, cut)) = self.samples.pop_front_if(|&mut (sampled, _)| now - sampled >= self.limit) {
            self.oldest = self.oldest.max(cut);
        }
        self.oldest
    }
}
