//! The state of the cluster, which `cutwater status` shows.

use std::{collections::BTreeMap, time::Duration};

use cutwater_runtime::NodeId;
use cutwater_topology::{ProgramId, SourceId};
use serde::{Deserialize, Serialize};

use crate::{
    Cut, Epoch, Gaps,
    log::archive::ArchiveNote,
    report::{Failure, HostStatus, Report},
};

/// The sources that feed an overloaded program or shard, each with the bytes that it may write in a second.
pub type Throttles = BTreeMap<SourceId, u64>;

/// What a transaction counts for against a throttle, beyond its bytes.
pub const TRANSACTION_BYTES: u64 = 64;

/// The cluster, as the leader of the cut log sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The epoch.
    pub epoch: Epoch,
    /// The latest cut.
    pub cut: Cut,
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
    /// Its steady time.
    pub steady: u64,
    /// The floor.
    pub floor: Cut,
    /// The copies of programs and of query evaluators that the floor has to wait for.
    pub floor_holders: Vec<NodeId>,
    /// Whether the floor's next step is overdue, as the registry has not sealed it or lacks answers that it would pass.
    pub seal_is_overdue: bool,
    /// The sources whose writes are slowed.
    pub throttles: Throttles,
    /// The sources that have been silent for longer than expected.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stale: Vec<SourceId>,
    /// The programs that have failed, and whose gaps are open, each with the time of the cut that said so.
    pub failures: BTreeMap<ProgramId, (Failure, u64)>,
    /// The same for the gaps of single tenants.
    #[serde(default)]
    pub tenant_failures: BTreeMap<ProgramId, Vec<(Failure, u64)>>,
    /// For how many milliseconds each of the `failures` has lasted.
    pub failure_ages: BTreeMap<ProgramId, u64>,
    /// The same for the oldest of each program's `tenant_failures`.
    pub tenant_failure_ages: BTreeMap<ProgramId, u64>,
    /// Each program's own gaps for all that end above the floor, whether they are open or not.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub gaps: BTreeMap<ProgramId, Gaps>,
    /// `None` for a node that has not been heard.
    pub nodes: BTreeMap<NodeId, Option<NodeStatus>>,
    /// By name.
    pub hosts: BTreeMap<String, HostStatus>,
    /// Why log servers or logs that are to move do not, in sentences.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub move_waits: Vec<String>,
    /// The archives that it has noted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ArchiveNote>,
    /// For how long history is kept.
    pub retention: Duration,
}

impl Status {
    /// A node's latest report, if it has been heard.
    pub fn of(&self, node: NodeId) -> Option<&NodeStatus> {
        self.nodes.get(&node)?.as_ref()
    }
}

/// A node's latest report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The report.
    pub report: Report,
    /// How long ago. A healthy node reports every second.
    pub age: Duration,
    /// For how long, at the time of the report, there had been a cut that it had not reached.
    pub lag: Duration,
    /// The thousandths of the time for which it has lately run, or waited to.
    pub cost: u64,
}
