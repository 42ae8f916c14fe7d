//! Tells a program that is too large from one whose processes have less memory than those that served its cuts.
//!
//! Under a `ulimit` that has been lowered, a copy is *starved*: it may be unable to replay what has been served, whatever its margin.
//! A gap there would void cursors. So the copy counts as one that is down, and the program waits for a process with more memory.
//!
//! That must not happen to a runaway under a `ulimit` that has always been low, as only a gap gets past it. So it takes evidence:
//! the reports of a process that had more, or else that the cut is a floor which has risen.

use std::collections::BTreeMap;

use cutwater_protocol::{
    Cut,
    report::{Failure, PROCESS_MEMORY, Report},
};
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Catalog, Layout, ProgramId, Publisher};

use super::health::Health;
use crate::machine::Cuts;

#[derive(Default)]
pub(super) struct Ulimits {
    /// The memory of each node's latest process.
    present: BTreeMap<NodeId, u64>,
    /// That of processes which have given way to one with less, each with the last cut that they may have served.
    former: BTreeMap<(ProgramId, u64), Cut>,
    latest: Cut,
    /// The floor, unless it is the first cut of its epoch. Some copy of each program in force has finished it.
    risen_floor: Option<Cut>,
}

impl Ulimits {
    pub(super) fn reconfigure(&mut self, layout: &Layout) {
        self.present.retain(|node, _| layout.nodes.contains_key(node));
    }

    pub(super) fn on_cut(&mut self, cuts: &Cuts) {
        (self.latest, self.risen_floor) = (cuts.cut, cuts.lineage.branch_at(cuts.floor).map(|_| cuts.floor));
        self.former.retain(|_, last| *last >= cuts.floor);
    }

    pub(super) fn on_report(&mut self, program: ProgramId, node: NodeId, report: &Report) {
        let memory = report.counters.iter().find(|(name, _)| name == PROCESS_MEMORY).map_or(u64::MAX, |it| it.1);
        if let Some(more) = self.present.insert(node, memory).filter(|&before| before > memory) {
            self.former.insert((program, more), self.latest);
        }
    }

    /// Whether a process with more memory than the one that has failed may have served the cut.
    pub(super) fn is_starved(
        &self,
        now: Instant,
        program: ProgramId,
        failure: &Failure,
        catalog: &Catalog,
        health: &Health,
    ) -> bool {
        if failure.is_of_work() || catalog.program(program).is_none_or(|it| it.memory <= failure.memory) {
            return false;
        }
        let mut former = self.former.range((program, failure.memory + 1)..=(program, u64::MAX));
        let mut silent = catalog
            .layout
            .copies(Publisher::Program(program))
            .into_iter()
            .filter(|&node| health.fresh(now, node).is_none());
        let began_before = catalog.span(program).since < Some((failure.epoch, failure.cut));
        former.any(|(_, &last)| failure.cut <= last)
            || silent.any(|node| self.present.get(&node) > Some(&failure.memory))
            || began_before && self.risen_floor == Some(failure.cut)
    }
}
