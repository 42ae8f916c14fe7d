//! The steps of a catalog that add and remove sets of log servers, and move sources' logs between them.
//!
//! ```text
//!   begin ── the new set copies ──▶ seal ── the old set stops, and the new one has its end ──▶ conclude: the logs are the new set's
//!     └──────────────────────────────┴──────────────────────────────────────────────────────▶ conclude: they stay
//! ```
//!
//! Each move has a higher *generation* than all before it. The catalog that concludes it says which set has each log in that generation.
//! As a rule that is the version that began it. But a log keeps its terms through a `recover`, after which versions are used again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cutwater_runtime::NodeId;
use serde::{Deserialize, Serialize};

use super::{Catalog, HostError};
use crate::{Layout, NodeKind, PlacementError, Publisher, SourceId};

/// Three log servers that have the same logs, in the order of their ids.
pub type LogSet = [NodeId; 3];

const SET: usize = 3;

/// How the log servers and the places of the logs have changed since the founding, and are to change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogPlaces {
    /// How many log servers the operator wants, if that was ever changed.
    pub wanted_servers: Option<u32>,
    /// The version in which that was last asked for, until there are so many and the logs are spread over them.
    pub asked_in: Option<u64>,
    /// How many hosts have joined since.
    pub gained_hosts: u32,
    /// The last version that has begun, sealed or concluded a move.
    pub changed_in: u64,
    /// The new sets that have yet to be heard running. They get no log, as three empty folders would pass for its loss.
    pub starting: BTreeSet<LogSet>,
    /// The logs of which a move has been concluded.
    pub moved: BTreeMap<SourceId, Place>,
    /// The move that is under way.
    pub moving: Option<LogMove>,
    /// Above the number in the name of any log server that has been removed. Its folder may be left.
    next_number: usize,
    /// By how much generations are ahead of versions.
    generation_lead: u64,
}

/// What is known of a log beside its servers, once a move of it has been concluded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its first set.
    pub home: LogSet,
    /// That of its last move, even if it stayed.
    pub generation: u64,
    /// How it came to its present set.
    pub arrival: Option<Arrival>,
}

/// How a set has taken over a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// That of the move.
    pub generation: u64,
    /// The index of the last entry that the set before it committed.
    pub index: u64,
    /// Those of the three processes that had all up to there on their disks.
    pub nonces: [u64; 3],
}

/// Some logs that are on their way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMove {
    /// Above that of any earlier move, and of any term of its logs.
    pub generation: u64,
    /// Where each is to go.
    pub to: BTreeMap<SourceId, LogSet>,
    /// Whether their present sets are to stop.
    pub is_sealing: bool,
}

impl LogPlaces {
    /// Whether a log has come to its set by a move that began after some version.
    pub fn has_arrived_since(&self, log: Publisher, version: u64) -> bool {
        self.place(log).and_then(|it| it.arrival).is_some_and(|it| it.generation > version + self.generation_lead)
    }

    /// The set that a log is on its way to.
    pub fn destination(&self, log: Publisher) -> Option<LogSet> {
        let Publisher::Source(source) = log else { return None };
        self.moving.as_ref()?.to.get(&source).copied()
    }

    /// That of a log of which a move has been concluded.
    pub fn place(&self, log: Publisher) -> Option<&Place> {
        if let Publisher::Source(source) = log { self.moved.get(&source) } else { None }
    }
}

impl Catalog {
    /// Records how many log servers are wanted. To ask for the present number again spreads the logs anew.
    pub(super) fn want_log_servers(&mut self, count: u32) -> Result<(), HostError> {
        let most = SET * (self.source_ids().count() + 1);
        if !(count as usize).is_multiple_of(SET) || !(1..=most).contains(&(count as usize)) {
            return Err(HostError::LogServers(most));
        }
        if self.logs.wanted_servers != Some(count) || self.logs.asked_in.is_none() {
            let logs = Arc::make_mut(&mut self.logs);
            (logs.wanted_servers, logs.asked_in, logs.gained_hosts) = (Some(count), Some(self.version), 0);
        }
        Ok(())
    }

    /// How many sets there are to be.
    pub fn wanted_log_sets(&self) -> usize {
        self.logs.wanted_servers.map_or_else(|| self.layout.log_sets().len(), |count| count as usize / SET)
    }

    /// The sets that are to have sources. The first has the built-in logs, and is among them only if no other is.
    pub fn sets_for_sources(&self) -> Vec<LogSet> {
        let sets = self.layout.log_sets();
        let others = sets.iter().take(self.wanted_log_sets()).skip(1).filter(|set| !self.logs.starting.contains(*set));
        let others = Vec::from_iter(others.copied());
        if others.is_empty() { sets.into_iter().take(1).collect() } else { others }
    }

    /// A number of log servers that would use the hosts that have joined, if there is one that spreads the writes further.
    pub fn advised_log_servers(&self) -> Option<u32> {
        let hosts = self.layout.hosts.iter().filter(|member| !member.is_draining).count();
        let sets = (hosts / SET).min(self.network().sources.len() + 1);
        // With two sets, all sources are still in one.
        (self.logs.gained_hosts as usize >= SET && sets > self.wanted_log_sets().max(2)).then_some((sets * SET) as u32)
    }

    /// Adds sets without logs, each on the hosts of three indexes.
    pub fn add_log_sets(&self, hosts: &[[usize; 3]]) -> Result<Catalog, PlacementError> {
        let mut next = self.next();
        let (layout, logs) = (Arc::make_mut(&mut next.layout), Arc::make_mut(&mut next.logs));
        logs.next_number = logs.next_number.max(SET * layout.log_sets().len());
        for hosts in hosts {
            let set = [0, 1, 2].map(|replica| NodeId(next.past.next.node + replica));
            for (id, &host) in set.into_iter().zip(hosts) {
                let (name, kind) = (format!("log-{}", logs.next_number), NodeKind::Log { logs: Vec::new() });
                layout.nodes.insert(id, layout.new_node(name, kind, host)?);
                logs.next_number += 1;
            }
            next.past.next.node += SET;
            logs.starting.insert(set);
        }
        Ok(next)
    }

    /// Lets these new sets have logs.
    pub fn open_log_sets(&self, sets: &[LogSet]) -> Catalog {
        self.with_logs(|logs| logs.starting.retain(|set| !sets.contains(set)))
    }

    /// Removes these sets, which have no log and are to get none.
    pub fn drop_log_sets(&self, sets: &[LogSet]) -> Catalog {
        let mut next = self.open_log_sets(sets);
        let logs = Arc::make_mut(&mut next.logs);
        logs.next_number = logs.next_number.max(SET * self.layout.log_sets().len());
        for server in sets.as_flattened() {
            assert!(self.layout.logs_at(*server).is_empty() && self.logs.moving.is_none(), "a set without logs");
            Arc::make_mut(&mut next.layout).nodes.remove(server);
        }
        next
    }

    /// Records that all is as the operator has asked.
    pub fn finish_scaling_logs(&self) -> Catalog {
        self.with_logs(|logs| logs.asked_in = None)
    }

    /// Has other sets copy some logs, whose terms are of the generation `latest` at most.
    pub fn begin_log_move(&self, to: BTreeMap<SourceId, LogSet>, latest: u64) -> Catalog {
        assert!(self.logs.moving.is_none(), "one move at a time");
        self.with_logs(|logs| {
            logs.generation_lead = logs.generation_lead.max(latest.saturating_sub(self.version));
            logs.changed_in = self.version + 1;
            logs.moving = Some(LogMove { generation: logs.changed_in + logs.generation_lead, to, is_sealing: false });
        })
    }

    /// Has the sets that those are leaving stop.
    pub fn seal_logs(&self) -> Catalog {
        self.with_logs(|logs| {
            logs.moving.as_mut().expect("a move is under way").is_sealing = true;
            logs.changed_in = self.version + 1;
        })
    }

    /// Ends the move. The logs that have `arrived` are their new sets' from now on, and the others stay.
    pub fn conclude_log_move(&self, arrived: &BTreeMap<SourceId, Arrival>) -> Catalog {
        let mut next = self.next();
        let (layout, logs) = (Arc::make_mut(&mut next.layout), Arc::make_mut(&mut next.logs));
        let LogMove { generation, to, .. } = logs.moving.take().expect("a move is under way");
        logs.changed_in = next.version;
        for (source, set) in to {
            let log = Publisher::Source(source);
            let home = layout.copies(log).try_into().expect("three replicas");
            let place = logs.moved.entry(source).or_insert(Place { home, generation, arrival: None });
            place.generation = generation;
            if let Some(&arrival) = arrived.get(&source) {
                place.arrival = Some(arrival);
                layout.give_log(log, set);
            }
        }
        next
    }

    fn with_logs(&self, change: impl FnOnce(&mut LogPlaces)) -> Catalog {
        let mut next = self.next();
        change(Arc::make_mut(&mut next.logs));
        next
    }
}

impl Layout {
    /// The sets of log servers. The first has the built-in logs.
    pub fn log_sets(&self) -> Vec<LogSet> {
        self.with_kind(|kind| matches!(kind, NodeKind::Log { .. })).as_chunks().0.to_vec()
    }

    /// A log server and its mates.
    pub fn set_of(&self, server: NodeId) -> Vec<NodeId> {
        match self.logs_at(server).first() {
            Some(&log) => self.copies(log),
            None => self.log_sets().into_iter().filter(|set| set.contains(&server)).flatten().collect(),
        }
    }

    /// The logs of a node, if it is a log server.
    pub fn logs_at(&self, server: NodeId) -> &[Publisher] {
        if let Some(NodeKind::Log { logs }) = self.nodes.get(&server).map(|node| &node.kind) { logs } else { &[] }
    }

    /// Gives a log its replicas, unless it has them, in that of some sets which has fewest.
    pub(super) fn add_log(&mut self, log: Publisher, sets: &[LogSet]) {
        if self.copies(log).is_empty() {
            let set = sets.iter().min_by_key(|set| self.logs_at(set[0]).len());
            set.into_iter().for_each(|&set| self.give_log(log, set));
        }
    }

    fn give_log(&mut self, log: Publisher, set: LogSet) {
        for (id, node) in &mut self.nodes {
            if let NodeKind::Log { logs } = &mut node.kind {
                logs.retain(|&held| held != log);
                if set.contains(id) {
                    logs.insert(logs.partition_point(|&held| held < log), log);
                }
            }
        }
    }
}
