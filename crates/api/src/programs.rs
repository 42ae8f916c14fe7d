//! The documents of `/v1/programs`: a program's rules, and what they cost.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One of a program's files of rules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RuleFile {
    /// Its path, as the network file has it.
    pub name: String,
    /// Its contents.
    pub text: String,
}

/// The size of one copy of a program, and what it has cost since it started. Each list has the costliest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// The copy, or its workers.
    pub nodes: Vec<String>,
    /// The memory of its relations and symbols.
    pub bytes: u64,
    /// The relations that an output needs.
    pub relations: Vec<RelationProfile>,
    /// The rules that join, filter or compute. One that only copies an input counts for its relation alone.
    pub rules: Vec<RuleProfile>,
}

/// One relation of a program.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelationProfile {
    /// Its name.
    pub name: String,
    /// How many rows are stored. An input is stored with only the columns that rules read, and an output that needs
    /// no counting is not stored.
    pub rows: u64,
    /// The memory of those, with their indexes and all that planning has added for the relation's rules.
    pub bytes: u64,
    /// That of its rules, and of keeping its rows.
    #[serde(flatten)]
    pub cost: Cost,
}

/// One rule of a program.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RuleProfile {
    /// Where its head is.
    pub file: String,
    /// Counted from 1.
    pub line: usize,
    /// From its head to the end of that line.
    pub text: String,
    /// That of its joins.
    #[serde(flatten)]
    pub cost: Cost,
}

/// What some evaluation took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cost {
    /// By the clock, so it includes waiting for a core, and several threads count once.
    pub microseconds: u64,
    /// About how many rows were looked at or changed. It does not depend on the machine.
    pub work: u64,
    /// How many rule instances have met a malformed value, or another expression without a value.
    #[serde(default)]
    pub malformed: u64,
}
