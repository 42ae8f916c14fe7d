//! What every node tells the cut log, on a link of `Service::Report`.
//!
//! The floor, the pace, the throttling of writes under overload and the cluster's status all follow from these reports.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cutwater_runtime::{Build, Incarnation};
use cutwater_topology::{Publisher, RevisionId, SourceId};
use serde::{Deserialize, Serialize};

use crate::{Cut, Epoch, GapNotice, Position, Tenants};

/// The time between two reports.
pub const INTERVAL: Duration = Duration::from_secs(1);

/// A node's progress and metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// `None` while it is loading its snapshots, which holds the floor where it is.
    pub progress: Option<Progress>,
    /// The input that it waits for, if it has done all that it was given. `None` says that its lag is its own.
    pub waiting_for: Option<Publisher>,
    /// Where a program's copy has failed, until a gap takes it beyond that cut.
    pub failure: Option<Failure>,
    /// Whether that is beyond what any evaluation may have taken for that cut.
    pub is_failure_final: bool,
    /// Whether it is beyond what any evaluation may have taken without a permit.
    pub is_failure_heavy: bool,
    /// A heavy cut that a program's copy has evaluated, and may finish only once the cut log has recorded that.
    pub heavy_cut: Option<(Epoch, Cut)>,
    /// The memory that a process of a program may count, if its `ulimit` makes that less than the program's.
    pub process_memory: Option<u64>,
    /// A cut within its gap that a program's copy has been able to evaluate from scratch.
    pub evaluable: Option<(Epoch, Cut)>,
    /// The same for tenants that have gaps of their own, each with the work that it took.
    pub evaluable_tenants: BTreeMap<Arc<str>, (Epoch, Cut, u64)>,
    /// In a staged version, the tenants whose rows have not changed since their trials failed, each with the cut that was tried.
    pub failed_trials: BTreeMap<Arc<str>, (Epoch, Cut)>,
    /// Why the latest trial of each tenant that waits has failed. That may have another cause than its gap began with.
    pub trial_failures: BTreeMap<Arc<str>, Failure>,
    /// Which incarnation of its node it is, which the reporter fills in.
    pub incarnation: Incarnation,
    /// The version of its catalog, which the reporter fills in.
    pub catalog: u64,
    /// The build that it runs, likewise.
    pub build: Build,
    /// The latest revision that a query evaluator has seen come into force, with the first cut at which it had that.
    pub in_force: Option<(RevisionId, Cut)>,
    /// The staged revision, once a query evaluator could switch to it without a wait.
    pub prepared: Option<RevisionId>,
    /// A query evaluator has archived all pins below this cut that the floor is to wait for.
    pub upper: Option<Cut>,
    /// The tenant whose cut a query evaluator needs, if that is behind the evaluator's own.
    pub slowest_tenant: Option<String>,
    /// Whether a query evaluator has yet to bring some tenant to where it would have been, but for its start; or a gateway
    /// to find the logs and evaluators.
    pub is_rebuilding: bool,
    /// Whether it is handing over, as its host is about to stop.
    pub is_stopping: bool,
    /// The earliest cut at which a gateway, or a replica of the cut log, has the floor held.
    pub floor_hold: Option<FloorHold>,
    /// What only a log server has.
    pub log: Option<LogReport>,
    /// A log server's part in the move of logs that its catalog has.
    pub moves: Option<MoveReport>,
    /// The servers that share a log with a log server, and that it does not hear.
    pub unheard: Vec<cutwater_runtime::NodeId>,
    /// The sources that a log server leads.
    pub sources: Vec<(SourceId, SourceReport)>,
    /// Its [`Clock::cpu_wait`](cutwater_runtime::Clock::cpu_wait), which the reporter fills in. The pace of cuts follows it.
    pub cpu_wait: cutwater_runtime::CpuWait,
    /// Its [`Clock::cpu_time`](cutwater_runtime::Clock::cpu_time), likewise. With the wait, it is what the node costs its host.
    pub cpu_time: Duration,
    /// For how long it still has [slack](cutwater_runtime::slack), likewise. The leader answers if that is to be renewed.
    pub slack_lasts: Duration,
    /// A gateway's longest round trip to the cut log since its last report, at the middle one of the three replicas.
    pub round_trip: Option<Duration>,
    /// Named numbers for `/metrics`, such as `undefined_expressions_total`. A name that ends in `_total` only rises.
    /// Nothing is decided by them.
    pub counters: Vec<(String, u64)>,
}

/// What the cut log's leader says on the same link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// To a program's copy: its gaps.
    Gaps(Box<GapNotice>),
    /// The cluster is crowded, so the node is to have [slack](cutwater_runtime::slack).
    Crowded,
}

/// A hold on the floor, for a subscriber that catches up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloorHold {
    /// The floor must not pass this.
    pub cut: Cut,
    /// For how long a gateway's hold is still to last. A replica repeats its own for as long as it does.
    pub lasts: Option<Duration>,
}

/// How a log server is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogReport {
    /// How many of its replicas are recovering or replaying.
    pub catching_up: usize,
    /// How many have yet to take over from one that is leaving.
    pub taking_over: usize,
    /// Whether its host has failed to save its catalog.
    pub is_catalog_unsaved: bool,
    /// What is free on its disk, and in no log server's reserve.
    pub available_bytes: u64,
    /// What its logs take of a disk, with their reserve.
    pub needed_bytes: u64,
    /// For how long its present sync has lasted.
    pub disk_wait: Duration,
    /// Whether that is far longer than the last.
    pub is_disk_hung: bool,
}

/// How far a log server is with the move of some logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveReport {
    /// That of the move.
    pub generation: u64,
    /// Tells its process from any other.
    pub nonce: u64,
    /// The logs of which it has something to say.
    pub logs: std::collections::BTreeMap<SourceId, Transit>,
}

/// What a server says of a log that is moving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transit {
    /// Its copy keeps up with the log.
    Near,
    /// Its copy ends with this entry, which is on its disk.
    Copied(crate::EntryId),
    /// The old set has committed this entry, and will commit no other.
    Sealed(crate::EntryId),
}

/// A program could not evaluate a cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The epoch of its cut.
    pub epoch: Epoch,
    /// The cut that it could not finish.
    pub cut: Cut,
    /// The name of its largest relation, or of that on which it was working.
    pub relation: String,
    /// What went wrong there.
    pub cause: Cause,
    /// Its program's `memory`, unless the process has a lower limit of its own.
    pub memory: u64,
    /// The tenant whose rows are the cause, if the program can go on without them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<Arc<str>>,
    /// More tenants, whose gaps are to begin with that one's.
    #[serde(default, skip_serializing_if = "Tenants::is_empty")]
    pub others: Tenants,
}

/// Why a program has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// It has outgrown its memory.
    Memory {
        /// How much the relation had taken.
        bytes: u64,
    },
    /// The cut took too much work.
    Work,
    /// A rule has no result, as when a sum overflows.
    Error {
        /// What is wrong, and in which rule.
        message: String,
    },
    /// One tenant's part of the cut has kept the others waiting for too long. It may well be within the program's limits.
    Delay,
}

impl Failure {
    /// All whose gaps are to begin with it. There are none if it is for all.
    pub fn tenants(&self) -> impl Iterator<Item = &Arc<str>> {
        self.tenant.iter().chain(&self.others)
    }

    /// Whether the cut took too much work.
    pub fn is_of_work(&self) -> bool {
        self.cause == Cause::Work
    }
}

/// A source, as its leader has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceReport {
    /// That of its last transaction.
    pub position: Position,
    /// How many rows its relations have.
    pub rows: u64,
    /// The size of its snapshot and its history, on one replica's disk.
    pub stored_bytes: u64,
    /// The mean size of its recent transactions.
    pub transaction_bytes: u64,
    /// Some of the producers that hold it out of the cuts, with a `continued` write.
    pub holders: Vec<String>,
    /// That of its last entry's term.
    #[serde(default)]
    pub generation: u64,
}

/// How far a node has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The epoch of its cuts.
    pub epoch: Epoch,
    /// The last cut that it has dealt with. Its lag is measured from here.
    pub cut: Cut,
    /// The floor must not pass this: for a query evaluator the cut of its slowest tenant, and otherwise `cut`. A
    /// gateway names the earliest cut that it has just sent to a watch that is catching up, which holds for one retention.
    pub needs: Cut,
}

impl Progress {
    /// What a program needs that has been replaced, and has come to the cut at which it was.
    pub const NEEDS_NOTHING: Cut = Cut(u64::MAX);
}

/// What the reports show of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    /// How it is now.
    pub state: HostState,
    /// Whether it has lately been silent or slow for so long that programs and evaluators leave it.
    pub is_avoided: bool,
    /// How many processes its supervisor has, unless that is silent.
    pub processes: Option<usize>,
    /// How many files each may open, by the last that was heard of it.
    pub open_files: Option<u64>,
    /// Whether it had `--no-logs` then.
    #[serde(default)]
    pub takes_no_logs: bool,
    /// Whether it knows of a history that the cluster has lost. The catalog may then not list it.
    pub has_lost_history: bool,
}

/// How a host is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostState {
    /// It is heard, and keeps up.
    Healthy,
    /// Many of its nodes trail their other copies.
    Slow,
    /// None of its nodes reports or, if it has none, its supervisor does not.
    Silent,
}
