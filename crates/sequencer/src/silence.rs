//! Which sources are expected to be written to, and how often. The cuts record that, so each says by itself which are stale.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_log_client::cut_follower::slot;
use cutwater_topology::{Network, Publisher, Source, SourceId};
use serde::{Deserialize, Serialize};

/// By slot.
pub type Expectations = BTreeMap<usize, Expectation>;

/// What is expected of one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expectation {
    /// It is stale once its position has not moved for so many milliseconds.
    pub every: u64,
    /// Whether it has ever had a heartbeat.
    pub has_heartbeats: bool,
}

/// What a sequencer knows of that.
#[derive(Default)]
pub(crate) struct Silence {
    /// What the network file says, by slot.
    configured: BTreeMap<usize, u64>,
    /// The slots of the sources whose replicas have told of a heartbeat.
    pub(crate) with_heartbeats: BTreeSet<usize>,
}

impl Silence {
    pub(crate) fn reconfigure(&mut self, network: &Network) {
        let configured = |(index, source): (usize, &Source)| {
            let every = if source.is_removed { Source::NEVER } else { source.expect_every? };
            Some((slot(Publisher::Source(SourceId(index))), every))
        };
        self.configured = network.sources.iter().enumerate().filter_map(configured).collect();
    }

    /// What the next cut is to record, unless the latest has just that.
    pub(crate) fn change(&self, recorded: &Expectations) -> Option<Expectations> {
        let expectation = |&slot: &usize| {
            let has_heartbeats =
                self.with_heartbeats.contains(&slot) || recorded.get(&slot).is_some_and(|it| it.has_heartbeats);
            let every =
                self.configured.get(&slot).copied().or(has_heartbeats.then_some(Source::EXPECTED_WITH_HEARTBEATS))?;
            Some((slot, Expectation { every, has_heartbeats }))
        };
        let slots = self.configured.keys().chain(&self.with_heartbeats).chain(recorded.keys());
        let differs = slots.clone().any(|slot| expectation(slot).map(|it| it.1) != recorded.get(slot).copied());
        differs.then(|| slots.filter_map(expectation).collect())
    }
}
