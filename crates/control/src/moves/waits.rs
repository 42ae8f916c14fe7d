//! Why log servers or logs that are to move do not, in sentences for the status and the log.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_runtime::Instant;

use crate::hosts::FRESH;

/// Every move waits for a report or two, so a reason is told only once it has lasted for longer.
#[derive(Default)]
pub(crate) struct Waits {
    /// The reasons at the last look, each with its beginning.
    since: BTreeMap<String, Instant>,
    told: BTreeSet<String>,
}

impl Waits {
    /// Takes the reasons that a look has found.
    pub(super) fn update(&mut self, now: Instant, found: BTreeSet<String>) {
        let earlier = std::mem::take(&mut self.since);
        for why in found {
            let since = earlier.get(&why).copied().unwrap_or(now);
            self.since.insert(why, since);
        }
        let lasting = self.since.iter().filter(|&(_, &at)| now - at >= FRESH).map(|(why, _)| why.clone()).collect();
        let known = std::mem::replace(&mut self.told, lasting);
        self.told.difference(&known).for_each(|why| tracing::warn!("{why}"));
    }

    pub(crate) fn lasting(&self) -> Vec<String> {
        self.told.iter().cloned().collect()
    }
}
