//! Tells when a standby has to stop yielding to the copies that are read.
//!
//! Its jobs have a low priority, so on a host that stays busy a heavy tenant would fall ever further behind. It would hold the
//! floor back, and a failover would wait for all that it has missed. So once work has waited for [`MAX_STANDBY_LAG`], the standby
//! works like a first copy until it has caught up.
//!
//! Loads and long rebuilds do not count. They have an end, and after a restart of all nodes the first copies need the cores.

use cutwater_protocol::Cut;
use cutwater_runtime::{Instant, deferral::MAX_STANDBY_LAG};

use super::{LagLimit, Tenants};
use crate::ingest::InputStreams;

pub(crate) struct Starvation {
    lag: LagLimit,
    /// The registry's cut at the last review.
    reviewed: Cut,
    pub(crate) is_starved: bool,
}

impl Starvation {
    pub(crate) fn new() -> Self {
        Starvation { lag: LagLimit::new(MAX_STANDBY_LAG), reviewed: Cut(0), is_starved: false }
    }

    /// This is due once a second.
    pub(crate) fn review(&mut self, now: Instant, inputs: &InputStreams, tenants: &Tenants) {
        let Some(loaded) = inputs.origin().map(|origin| origin.cut) else { return };
        let latest = tenants.backlog.registry;
        let (oldest, recent) = (self.lag.oldest(now, latest), std::mem::replace(&mut self.reviewed, latest));
        let overdue = loaded..if self.is_starved { recent } else { oldest };

        let (ingested, stream) = tenants.backlog.slowest();
        let to_ingest = ingested.filter(|_| inputs.waiting_for(stream, tenants.applied()).is_none());
        let working = tenants.working().filter(|&id| !tenants.pool.is_rebuilding(id)).filter_map(|id| tenants.get(id));
        self.is_starved = working.map(|tenant| tenant.cut).chain(to_ingest).any(|cut| overdue.contains(&cut));
    }
}
