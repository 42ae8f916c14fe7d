//! The documents that describe the cluster: those of `/v1/status`, `/v1/views` and `/v1/gateways`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Rollout;

/// The header of a write that may be the net effect of several changes. A source that is `alone` refuses it.
pub const NETTED_HEADER: &str = "cutwater-netted";

/// The header of `/readyz` and `/v1/gateways` with a number that rises whenever a gateway comes, goes or moves.
pub const GATEWAY_MOVES: &str = "cutwater-gateway-moves";

/// A gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Gateway {
    /// Its address.
    pub url: String,
    /// The zone of its host, if hosts have zones.
    pub zone: Option<String>,
}

/// The cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// What the other members say is amiss, in sentences, with the worst first.
    #[serde(default)]
    pub problems: Vec<ClusterProblem>,
    /// Why the log servers change nothing, and the ways on, if history has gone back or may have. Otherwise this is left out.
    /// If no cuts are taken meanwhile, the cut and the floor are 0, and every node is `silent`.
    /// If the gateway cannot tell whether the token has been revoked, all other members are empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting: Vec<String>,
    /// The running hosts that know of a history which the cluster has lost, as it has gone on from older folders. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_history_on: Vec<String>,
    /// The archives that follow the cluster, or have done so. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<Archive>,
    /// The number of the revision that is in force.
    pub revision: u64,
    /// The revision that is being built, if any.
    pub staged: Option<Rollout>,
    /// The format in which nodes store and send their data.
    pub format: u32,
    /// The latest cut.
    pub cut: u64,
    /// When it was taken.
    #[schema(format = DateTime)]
    pub time: String,
    /// The cut below which history may be gone.
    pub floor: u64,
    /// Who keeps the floor from rising as it should, and so history from being dropped. Those that only wait for an
    /// input are left out, unless nobody else is to blame.
    pub floor_held_back_by: Vec<FloorHolder>,
    /// Whether some source's writes come faster than they can be evaluated.
    pub overloaded: bool,
    /// The sources whose writes are delayed for that, or refused.
    #[serde(default)]
    pub throttled: Vec<String>,
    /// The sources that have been silent for longer than expected.
    pub stale: Vec<String>,
    /// Among how many shards the tenants are divided.
    pub shards: u32,
    /// Among how many they are to be.
    pub wanted_shards: u32,
    /// How many gateways there are to be.
    #[serde(default)]
    pub wanted_gateways: u32,
    /// How many log servers there are to be.
    #[serde(default)]
    pub wanted_log_servers: u32,
    /// Whether log servers have yet to come or go for that, or logs to move.
    #[serde(default)]
    pub scaling_logs: bool,
    /// Why log servers or logs that are to move have not for some seconds, in sentences. Left out if none waits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub move_waits: Vec<String>,
    /// A number of log servers that would spread the writes over the hosts that have joined.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advised_log_servers: Option<u32>,
    /// Every machine.
    pub hosts: Vec<Host>,
    /// The hosts and zones that the cluster would not outlast, as its nodes are placed now.
    #[serde(default)]
    pub single_points_of_failure: Vec<SinglePointOfFailure>,
    /// Every process.
    pub nodes: Vec<Node>,
    /// Every source.
    pub sources: Vec<Source>,
    /// Each comes after those that it reads.
    pub programs: Vec<Program>,
    /// Every view.
    pub views: Vec<ViewStatus>,
}

/// Something that is amiss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterProblem {
    /// How bad it is.
    pub severity: Severity,
    /// What it is, for people.
    pub text: String,
    /// The source that it is about, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// The program that it is about, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub program: Option<String>,
    /// The shard whose queries it holds back, if any, as in `nodes`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<String>,
}

/// How bad a problem is, from the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The operator must act: the cluster waits for that, or writes may have been lost.
    Critical,
    /// Some writes or answers are held back.
    Error,
    /// Something does not keep up, but nobody waits for it.
    Warning,
    /// All keeps up, but the placement has a weakness or is changing.
    Notice,
}

/// An archive, as its archiver has last described it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Archive {
    /// Where it is.
    pub url: String,
    /// Whether the cluster may add to it.
    pub state: ArchiveState,
    /// Its last cut.
    pub cut: u64,
    /// When that was taken.
    #[schema(format = DateTime)]
    pub time: String,
    /// A restore from it would lack the writes of so many milliseconds at most.
    pub lag_ms: u64,
    /// How often it has had to begin anew, with a gap.
    pub gaps: u64,
}

/// What a cluster is to an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveState {
    /// The cluster's cuts go into it.
    Following,
    /// It has been restored, and takes no more of this cluster.
    Replaced,
    /// It has cuts that the cluster lacks, and takes no more.
    WritesLost,
}

/// A machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    /// Its name or address.
    pub name: String,
    /// Its zone, if hosts have zones.
    pub zone: Option<String>,
    /// How it is now.
    pub health: HostHealth,
    /// Whether the operator wants no node on it.
    pub draining: bool,
    /// Whether it runs with `--no-logs`. If not, this is left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_logs: bool,
    /// The nodes that have left it since its drain began. If none has, this is left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moved: Vec<String>,
    /// Whether it has lately been silent or slow for so long that programs and evaluators leave it, and none comes.
    pub avoided: bool,
    /// How many nodes it is to run.
    pub nodes: usize,
    /// How many it does, unless its `up` is silent.
    pub processes: Option<usize>,
    /// What it ran when it was last heard. That of a host without nodes is known only during an upgrade.
    pub build: Option<Build>,
}

/// A host or a zone whose loss would stop something, though all else is well.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SinglePointOfFailure {
    /// `host` or `zone`.
    pub kind: String,
    /// Its name.
    pub name: String,
    /// What would stop, in words, such as `the gateways` or `the program reach`.
    pub takes_down: Vec<String>,
}

/// A version of Cutwater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Build {
    /// As in `0.2.0`.
    pub version: String,
    /// The latest format that it speaks, or that its `--max-format` allows.
    pub max_format: u32,
}

/// How a machine is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostHealth {
    /// It is heard, and keeps up.
    Healthy,
    /// A third of its programs and evaluators are behind their other copies.
    Slow,
    /// None of its nodes reports or, if it has none, its `up` does not.
    Silent,
}

/// One process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    /// Its name.
    pub name: String,
    /// `log`, `program`, `query`, `gateway`, `relay` or `examiner`.
    pub role: String,
    /// Its host.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// The program of which it is a copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub program: Option<String>,
    /// Whose queries it evaluates: `operator`, or the number of a shard of the tenants.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shard: Option<String>,
    /// How it is.
    pub health: Health,
    /// The last cut that it has dealt with.
    pub cut: Option<u64>,
    /// For how long there has been a cut that it has not reached.
    pub lag_ms: Option<u64>,
    /// The source or program that it waits for, if its health is `waiting`.
    pub waiting_for: Option<String>,
    /// Why a log server takes no part, if it waits for others or for the operator. Otherwise this is left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
    /// Whether it runs a version of its program that is not in force. If it does not, this is left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<Version>,
    /// The log servers with the same logs that are in its zone, though the hosts are in three zones. If none is, this is left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shares_zone_with: Vec<String>,
    /// Whether it is a log server whose disk is below the low watermark, so that its logs refuse writes. If not, this is left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_is_full: bool,
}

/// Why a version of a program is not in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Version {
    /// Its revision is being built.
    Staged,
    /// A revision has replaced or removed it. It evaluates nothing more, and goes once the floor has passed that revision's cut.
    Replaced,
}

/// How a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It keeps up.
    Healthy,
    /// It is loading its snapshots, or rebuilding its tenants from them.
    Loading,
    /// It is late, and the lag is its own.
    Lagging,
    /// It is late because an input is.
    Waiting,
    /// It has outgrown its memory, or its program has.
    Failed,
    /// It has not reported for a while, or ever.
    Silent,
}

/// Somebody that the floor has to wait for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FloorHolder {
    /// A node, or `the registry`.
    pub name: String,
    /// Why.
    pub reason: Hold,
    /// With the reason `tenant`: which. It is left out for the operator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
}

/// Why the floor has to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Hold {
    /// No copy of its program or shard has reported for a while.
    Silent,
    /// It is loading its snapshots.
    Loading,
    /// It is late, and the lag is its own.
    Lagging,
    /// It is late because an input is.
    Waiting,
    /// It has outgrown its memory, and its program is not yet known to have failed.
    Failed,
    /// It keeps up, but one of its tenants does not.
    Tenant,
    /// The registry has no leader, or the answers at old acknowledged cursors are still being saved in it.
    Sealing,
}

/// A replicated log of transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Source {
    /// Its name.
    pub name: String,
    /// Its relations.
    pub relations: Vec<Relation>,
    /// The log servers that hold it.
    pub nodes: Vec<String>,
    /// The producers whose latest write was `continued`, and who so keep its new transactions out of every cut.
    pub held_by: BTreeSet<String>,
    /// Whether it has been silent for longer than expected.
    pub stale: bool,
    /// Whether it takes no writes, as two of its log servers are out of reach or wait for others.
    #[serde(default)]
    pub lacks_quorum: bool,
}

/// A relation of a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Relation {
    /// Its name.
    pub name: String,
    /// Its columns, in order.
    pub columns: Vec<Column>,
    /// The names of its key's columns, if it has a key. Under one without columns it has at most one row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<Vec<String>>,
    /// By the name of each last column that a row may lack, the value that it then has.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(serialize_with = "crate::exact_json::ExactValues::serialize")]
    #[schema(value_type = BTreeMap<String, crate::row::schema::SourceValue>)]
    pub defaults: BTreeMap<String, serde_json::Value>,
}

/// Rules over sources and other programs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Program {
    /// Its name.
    pub name: String,
    /// What it reads.
    #[serde(flatten)]
    pub inputs: Inputs,
    /// Its copies.
    pub nodes: Vec<String>,
    /// Set while it has failed. What depends on it waits until a write or a revision lets it be evaluated again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<ProgramFailure>,
    /// The tenants that wait for it, while it goes on for the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting_tenants: Vec<WaitingTenant>,
    /// How it keeps up.
    #[serde(flatten)]
    pub pace: Pace,
}

/// A tenant whose rows a program has left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WaitingTenant {
    /// Its name.
    pub tenant: String,
    /// Whether it only kept the others waiting for too long. It comes back by itself if its rows fit the program's limits.
    /// Once they prove not to, this is false, and the other members say why.
    pub delayed_others: bool,
    /// Since when, and why.
    #[serde(flatten)]
    pub failure: ProgramFailure,
}

/// Where a program has outgrown its `memory` or its limit of work, or has met an error.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProgramFailure {
    /// The first cut that it could not evaluate.
    pub cut: u64,
    /// When that was recorded.
    #[schema(format = DateTime)]
    pub time: String,
    /// Whether that cut took too much work, and not too much memory.
    #[serde(default)]
    pub out_of_work: bool,
    /// If a rule has met an error, such as a sum that does not fit: what is wrong, and in which rule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Its largest relation at that cut, that on which it was working, or that of the rule.
    pub relation: String,
    /// How much of the memory that relation had taken, in bytes. It is 0 unless the program ran out of memory.
    pub relation_bytes: u64,
    /// Its `memory` in bytes, or less if the system limits its process to less.
    pub memory: u64,
}

/// A view, and how it keeps up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ViewStatus {
    /// What it is.
    #[serde(flatten)]
    pub view: View,
    /// What it reads.
    #[serde(flatten)]
    pub inputs: Inputs,
    /// How it keeps up.
    #[serde(flatten)]
    pub pace: Pace,
}

/// What a program or a view reads directly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Inputs {
    /// The sources.
    pub input_sources: Vec<String>,
    /// The programs.
    pub input_programs: Vec<String>,
}

/// How a program keeps up in its best copy, or a view in its worst input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pace {
    /// Unknown while no copy has loaded.
    pub lag_ms: Option<u64>,
    /// If it is late: the nodes, at it or upstream, that are late though none of their inputs is.
    pub held_back_by: BTreeSet<String>,
}

/// A relation that queries can use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct View {
    /// Its name.
    pub name: String,
    /// Its columns, in order.
    pub columns: Vec<Column>,
    /// Whether every tenant sees every row.
    pub public: bool,
    /// If given, a tenant sees only the rows that hold its name in this column.
    pub tenant_column: Option<String>,
    /// The sources on which it depends.
    pub sources: Vec<String>,
}

/// A column of a relation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// `symbol` or `number`; or in a source, `json`.
    pub r#type: String,
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Hold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
