//! What evaluating a program has cost, in the terms of its text. Evaluators make a profile, and gateways show it.

use std::{
    collections::BTreeMap,
    ops::{Add, AddAssign},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::plan::Origin;

/// An evaluator's present size, and its costs since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// By name. What planning has added to serve a relation counts as that relation's.
    pub relations: BTreeMap<String, RelationProfile>,
    /// The joins of each rule.
    pub rules: BTreeMap<Origin, Cost>,
    /// The memory of the symbols' texts, which all relations share.
    pub symbol_bytes: u64,
}

/// One relation's part of a [`Profile`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationProfile {
    /// How many rows are stored. An input is stored with only the columns that rules read, so it may have had more.
    pub rows: u64,
    /// The memory of those, with their indexes, projections and aggregates.
    pub bytes: u64,
    /// Keeping all of that up to date, and the rules that derive it.
    pub cost: Cost,
}

/// What some evaluation took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// By the clock, so it includes waiting for a core, and several threads count once.
    pub time: Duration,
    /// About how many rows were looked at or changed. It does not depend on the machine.
    pub work: u64,
    /// How many rule instances have met a malformed value, or another expression without a value.
    #[serde(default)]
    pub malformed: u64,
}

impl Profile {
    /// Adds the profile of another worker of the same copy.
    pub fn merge(&mut self, other: Profile) {
        for (name, RelationProfile { rows, bytes, cost }) in other.relations {
            let sum = self.relations.entry(name).or_default();
            *sum = RelationProfile { rows: sum.rows + rows, bytes: sum.bytes + bytes, cost: sum.cost + cost };
        }
        other.rules.into_iter().for_each(|(origin, cost)| *self.rules.entry(origin).or_default() += cost);
        self.symbol_bytes += other.symbol_bytes;
    }

    /// The rows of all relations.
    pub fn rows(&self) -> u64 {
        self.relations.values().map(|relation| relation.rows).sum()
    }

    /// The memory of all relations and symbols.
    pub fn bytes(&self) -> u64 {
        self.symbol_bytes + self.relations.values().map(|relation| relation.bytes).sum::<u64>()
    }
}

impl Add for Cost {
    type Output = Cost;

    fn add(self, other: Cost) -> Cost {
        Cost { time: self.time + other.time, work: self.work + other.work, malformed: self.malformed + other.malformed }
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Cost) {
        *self = *self + other;
    }
}
