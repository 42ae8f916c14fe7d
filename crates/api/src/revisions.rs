//! The documents by which the operator changes the network.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Change;

/// The text of a network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NetworkText {
    /// The network file.
    pub network: String,
    /// Each file that it names, by the path that it gives.
    pub files: BTreeMap<String, String>,
}

/// The network that is in force, and the one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Networks {
    /// The number of the revision that is in force.
    pub revision: u64,
    /// Its text.
    pub present: NetworkText,
    /// That of the revision before, unless this is the first.
    pub previous: Option<NetworkText>,
    /// The catalog's version, which rises with every change of the network or the hosts.
    pub version: u64,
}

/// A network to apply.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Apply {
    /// Its text.
    #[serde(flatten)]
    pub text: NetworkText,
    /// Whether it may end the queries that it breaks.
    #[serde(default)]
    pub break_queries: bool,
    /// Whether it may remove or rename sources and relations that have rows.
    #[serde(default)]
    pub drop_facts: bool,
    /// It is refused unless it has caught up within so many milliseconds. The default is ten minutes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
}

/// How far an applied network has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rollout {
    /// By which to ask again. Unlike a revision's number, it is not used again after a refusal.
    pub id: u64,
    /// Its state.
    #[serde(flatten)]
    pub state: RolloutState,
}

/// The state of a [`Rollout`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum RolloutState {
    /// Its programs are catching up, or the views are switching to them.
    Building {
        /// The number that it is to have.
        revision: u64,
        /// The programs that are new, changed, or downstream of those.
        programs: Vec<String>,
        /// How many of those have a copy that has caught up.
        caught_up: usize,
    },
    /// It has come into force.
    InForce {
        /// Its number.
        revision: u64,
        /// Its first cut.
        cut: u64,
    },
    /// It has been discarded, and has changed nothing.
    Refused {
        /// Why.
        reason: String,
    },
}

/// What applying a network would do, if it came into force at one cut.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// That cut.
    pub cut: u64,
    /// The revision that is in force at it, with which the network is compared.
    pub revision: u64,
    /// The programs that are new, changed, or downstream of those.
    pub rebuilt: Vec<String>,
    /// The relations with rows that would be removed, which takes `drop_facts`.
    #[serde(default)]
    pub dropped_facts: Vec<DroppedFacts>,
    /// The queries that would end.
    pub broken: Vec<BrokenQuery>,
    /// The queries that wait for a failed program, and of which a preview has too little work to tell whether they would go on.
    #[serde(default)]
    pub undecided: Vec<BrokenQuery>,
    /// Each other answer that would change, by tenant and then by name.
    pub queries: Vec<AnswerPreview>,
}

/// A relation with rows that a network would remove.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DroppedFacts {
    /// As `SOURCE.RELATION`.
    pub relation: String,
    /// How many rows it has; `null` if its source's log does not answer.
    #[schema(required)]
    pub rows: Option<u64>,
}

/// A query that a network would end, or might.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BrokenQuery {
    /// Whose it is; `null` for the operator's own.
    #[schema(required)]
    pub tenant: Option<String>,
    /// Its name.
    pub query: String,
    /// The view that it would lack, the quota that it would exceed, the error that it would meet, or why that is not known.
    pub reason: String,
}

/// How a network would change one answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AnswerPreview {
    /// Whose it is; `null` for the operator's own.
    #[schema(required)]
    pub tenant: Option<String>,
    /// The query's name.
    pub query: String,
    /// How many rows it would gain.
    pub inserts: usize,
    /// How many it would lose.
    pub deletes: usize,
    /// A few of each.
    pub sample: Change,
}
