//! Brings the log servers to the number that the operator wants, and spreads the sources' logs over them by the bytes that they take.
//!
//! Logs move a few at a time, and only while all their servers, old and new, and those of the cut log are well and have saved the catalog.
//! A move that is held up is concluded without them, as a log takes no write while it is sealed. So is one during which a server is to move.
//!
//! A new set gets logs once all three of its servers run. If one has to leave its host before that, the set is dropped and placed anew.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{
    Position,
    report::{Report, SourceReport, Transit},
};
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Arrival, Catalog, Duty, LogMove, LogSet, Placed, PlacementError, Publisher, SourceId};

use super::{Plan, SERVER_COST, log_hosts::Seeker};
use crate::{health::Health, hosts::Hosts};

/// One move has at most so many logs, and no more after the one that takes it to this size.
const LOGS_PER_MOVE: usize = 32;
const BYTES_PER_MOVE: u64 = 256 << 20;
/// To copy may take so long, and a second more for each so many bytes.
const COPY_TIME: Duration = Duration::from_secs(60);
const COPY_BYTES_PER_SECOND: u64 = 128 << 10;
/// Logs stay sealed for at most about this long.
const SEALED_TIME: Duration = Duration::from_secs(4);
/// The pause after a move that has failed. It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// A rate is the mean of about this time.
const RATE_TIME: Duration = Duration::from_secs(20);
/// What a transaction weighs beyond its bytes, and what a log does by itself, in bytes a second.
const TRANSACTION_BYTES: u64 = 256;
const IDLE_RATE: f64 = 1000.0;

pub(crate) struct LogMover {
    loads: BTreeMap<SourceId, Load>,
    /// The last version that has begun, sealed or concluded a move, and since when that has been known.
    changed: (u64, Instant),
    pause: Duration,
    /// By host, a port that was free when that of a new server was not.
    free_ports: BTreeMap<String, u16>,
}

/// A source, as its leader has last reported it.
struct Load {
    at: Instant,
    position: Position,
    /// In bytes a second.
    rate: f64,
    stored_bytes: u64,
    generation: u64,
}

/// A log, for the choice of its set.
#[derive(Clone, Copy)]
struct Weighed {
    source: SourceId,
    set: LogSet,
    weight: f64,
    /// A log moves only once for the balance, so that loads which change cannot keep it from ending.
    has_moved: bool,
}

impl LogMover {
    pub(super) fn new() -> Self {
        LogMover {
            loads: BTreeMap::new(),
            changed: (0, Instant::START),
            pause: Duration::ZERO,
            free_ports: BTreeMap::new(),
        }
    }

    pub(crate) fn on_report(&mut self, now: Instant, report: &Report) {
        for (source, report) in &report.sources {
            let &SourceReport { position, stored_bytes, generation, .. } = report;
            let load =
                self.loads.entry(*source).or_insert(Load { at: now, position, rate: 0.0, stored_bytes, generation });
            let bytes = position.0.saturating_sub(load.position.0) * (report.transaction_bytes + TRANSACTION_BYTES);
            let kept = (-(now - load.at).div_duration_f64(RATE_TIME)).exp();
            let rate = load.rate * kept + bytes as f64 / RATE_TIME.as_secs_f64();
            *load = Load { at: now, position: position.max(load.position), rate, stored_bytes, generation };
        }
    }

    /// The next step of the move that is under way, if one is due.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        hosts: &Hosts,
        health: &Health,
    ) -> Option<Catalog> {
        if self.changed.0 != catalog.logs.changed_in {
            self.changed = (catalog.logs.changed_in, now);
        }
        let (LogMove { generation, to, is_sealing }, layout) = (catalog.logs.moving.as_ref()?, &catalog.layout);
        let report = |server| {
            hosts.seen(now, layout, server)?;
            health.fresh(now, server)?.report.moves.as_ref().filter(|it| it.generation == *generation)
        };
        let transit = |server, source| report(server)?.logs.get(&source).copied();
        let mut servers = to.iter().flat_map(|(&source, set)| concerned(catalog, source, *set));
        let waited = (now - self.changed.1).saturating_sub(2 * layout.slack);
        if *is_sealing {
            let arrival = |(&source, set): (&SourceId, &LogSet)| {
                let sealed =
                    |server| if let Transit::Sealed(end) = transit(server, source)? { Some(end) } else { None };
                let end = layout.copies(Publisher::Source(source)).into_iter().find_map(sealed)?;
                let has_copied = set.iter().all(|&server| transit(server, source) == Some(Transit::Copied(end)));
                let nonces = set.map(|server| report(server).map_or(0, |it| it.nonce));
                has_copied.then_some((source, Arrival { generation: *generation, index: end.index, nonces }))
            };
            let arrived = BTreeMap::from_iter(to.iter().filter_map(arrival));
            return (arrived.len() == to.len() || waited >= SEALED_TIME).then(|| self.conclude(catalog, &arrived));
        }
        let bytes = to.keys().map(|source| self.stored_bytes(*source)).sum::<u64>();
        if waited >= COPY_TIME + Duration::from_secs(bytes / COPY_BYTES_PER_SECOND)
            || servers.clone().any(|server| hosts.seen(now, layout, server).is_none())
        {
            return Some(self.conclude(catalog, &BTreeMap::new()));
        }
        let are_near = to.iter().all(|(&source, set)| set.iter().all(|&it| transit(it, source) == Some(Transit::Near)));
        let is_ready = |server| hosts.unfitness_of(now, layout, server, catalog.logs.changed_in).is_none();
        (are_near && servers.all(is_ready)).then(|| catalog.seal_logs())
    }

    pub(super) fn conclude(&mut self, catalog: &Catalog, arrived: &BTreeMap<SourceId, Arrival>) -> Catalog {
        let stayed = catalog.logs.moving.as_ref().map_or(0, |moving| moving.to.len()) - arrived.len();
        tracing::info!(moved = arrived.len(), stayed, "a move of logs ends");
        self.pause = if stayed == 0 { Duration::ZERO } else { (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE) };
        catalog.conclude_log_move(arrived)
    }

    fn stored_bytes(&self, source: SourceId) -> u64 {
        self.loads.get(&source).map_or(0, |load| load.stored_bytes)
    }

    fn weigh(&self, catalog: &Catalog, asked_in: u64) -> Vec<Weighed> {
        let weighed = |set: LogSet, &log: &Publisher| {
            let Publisher::Source(source) = log else { return None };
            let weight = IDLE_RATE + self.loads.get(&source).map_or(0.0, |load| load.rate);
            let has_moved = catalog.logs.has_arrived_since(log, asked_in);
            Some(Weighed { source, set, weight, has_moved })
        };
        let sets = catalog.layout.log_sets().into_iter();
        sets.flat_map(|set| catalog.layout.logs_at(set[0]).iter().filter_map(move |log| weighed(set, log))).collect()
    }
}

/// The servers that a log's move depends on.
fn concerned(catalog: &Catalog, source: SourceId, to: LogSet) -> impl Iterator<Item = NodeId> + Clone {
    [Publisher::Source(source), Publisher::Cuts].into_iter().flat_map(|log| catalog.layout.copies(log)).chain(to)
}

/// Which logs go where, the heaviest first: all that are in none of the `sets`, and those that leave a set with much more than another.
fn spread(mut logs: Vec<Weighed>, sets: &[LogSet]) -> Vec<(SourceId, LogSet)> {
    let mut loads = BTreeMap::from_iter(sets.iter().map(|&set| (set, 0.0)));
    logs.iter().for_each(|log| loads.get_mut(&log.set).into_iter().for_each(|load| *load += log.weight));
    logs.sort_by(|a, b| sets.contains(&a.set).cmp(&sets.contains(&b.set)).then(b.weight.total_cmp(&a.weight)));
    let mut moves = Vec::new();
    for Weighed { source, set, weight, has_moved } in logs {
        let (&lightest, &least) = loads.iter().min_by(|a, b| a.1.total_cmp(b.1)).expect("a set for sources");
        let gains = |&own: &f64| !has_moved && own - least > weight + (weight / 2.0).max(own / 10.0);
        if loads.get(&set).is_none_or(gains) {
            loads.get_mut(&set).into_iter().for_each(|load| *load -= weight);
            loads.insert(lightest, least + weight);
            moves.push((source, lightest));
        }
    }
    moves
}

impl Plan<'_> {
    /// The next step towards what the operator has asked for, unless logs or servers are moving.
    pub(super) fn scale_logs(&mut self, mover: &mut LogMover) -> Option<Result<Catalog, PlacementError>> {
        let (now, catalog) = (self.now, self.catalog);
        let asked_in = catalog.logs.asked_in.filter(|_| catalog.logs.moving.is_none() && catalog.leaving.is_empty())?;
        if !self.failed_sets.is_empty() {
            return Some(Ok(self.drop_failed_sets(mover)));
        }
        let (sets, wanted) = (self.layout.log_sets(), catalog.wanted_log_sets());
        if sets.len() < wanted {
            return self.add_log_sets(wanted - sets.len(), mover);
        }
        let starting = Vec::from_iter(sets[..wanted].iter().copied().filter(|set| catalog.logs.starting.contains(set)));
        if !starting.is_empty() {
            return self.are_ready(starting.concat()).then(|| Ok(catalog.open_log_sets(&starting)));
        }
        mover.free_ports.clear();
        let moves = spread(mover.weigh(catalog, asked_in), &catalog.sets_for_sources());
        if moves.is_empty() {
            let step = match &sets[wanted..] {
                [] => catalog.finish_scaling_logs(),
                surplus => catalog.drop_log_sets(surplus),
            };
            return self.are_ready(sets[..wanted].concat()).then_some(Ok(step));
        }
        let (mut to, mut bytes) = (BTreeMap::new(), 0);
        for (source, set) in moves {
            // Sets may share a disk, and a log needs about as much again in reserve.
            let needed = catalog.network().limits.log_low_watermark + 2 * (bytes + mover.stored_bytes(source));
            if to.len() < LOGS_PER_MOVE
                && bytes < BYTES_PER_MOVE
                && self.are_ready(concerned(catalog, source, set))
                && self.have_room(set, needed)
            {
                to.insert(source, set);
                bytes += mover.stored_bytes(source);
            }
        }
        if !to.is_empty() && now - mover.changed.1 < mover.pause {
            self.waits.insert("the logs wait to move again, as their last move was cut short".to_owned());
            return None;
        }
        let latest = mover.loads.values().map(|load| load.generation).max().unwrap_or(0);
        (!to.is_empty()).then(|| Ok(catalog.begin_log_move(to, latest)))
    }

    /// Whether these servers are well, and would know after a restart where the logs are. If not, the wait is noted.
    fn are_ready(&mut self, servers: impl IntoIterator<Item = NodeId>) -> bool {
        let (now, layout, hosts, version) = (self.now, self.layout, self.hosts, self.catalog.logs.changed_in);
        self.wait_for_none(servers, |server| hosts.unfitness_of(now, layout, server, version))
    }

    /// Likewise, whether each has so many bytes available.
    fn have_room(&mut self, set: LogSet, needed: u64) -> bool {
        let short = set.map(|server| (self.disk_of(server).available < Some(needed)).then_some(server));
        self.wait_for_none(short.into_iter().flatten(), |_| Some("has too little room"))
    }

    fn wait_for_none(
        &mut self,
        servers: impl IntoIterator<Item = NodeId>,
        trouble: impl Fn(NodeId) -> Option<&'static str>,
    ) -> bool {
        let describe = |server| {
            let (node, trouble) = (self.layout.node(server), trouble(server)?);
            Some(format!("the logs wait to move, as {} on {} {trouble}", node.name, node.host))
        };
        let waits = Vec::from_iter(servers.into_iter().filter_map(describe));
        let is_free = waits.is_empty();
        self.waits.extend(waits);
        is_free
    }

    fn drop_failed_sets(&self, mover: &mut LogMover) -> Catalog {
        let failed = Vec::from_iter(self.failed_sets.iter().copied());
        for &server in failed.as_flattened() {
            let node = self.layout.node(server);
            tracing::warn!(node = node.name, "a new log server is dropped, as its set cannot start where it is");
            mover
                .free_ports
                .extend(self.hosts.wanted_port(self.now, self.layout, server).map(|it| (node.host.clone(), it)));
        }
        self.catalog.drop_log_sets(&failed)
    }

    fn add_log_sets(&mut self, count: usize, mover: &LogMover) -> Option<Result<Catalog, PlacementError>> {
        let hosts = self.place_log_sets(count)?;
        Some(self.catalog.add_log_sets(&hosts).map(|mut next| {
            for server in next.layout.log_sets().split_off(self.layout.log_sets().len()).concat() {
                let free = mover.free_ports.get(&next.layout.node(server).host);
                free.into_iter().for_each(|&port| next.raise_port(server, port));
            }
            next
        }))
    }

    /// For each new set, the hosts of its servers. Those would rather be where there is no other log server.
    pub(super) fn place_log_sets(&mut self, count: usize) -> Option<Vec<[usize; 3]>> {
        let mut used = BTreeSet::from_iter(self.layout.log_sets().into_iter().flatten().map(|id| self.host_of(id)));
        let mut sets = Vec::new();
        // There are no more families than nodes.
        for family in (self.layout.nodes.len()..).take(count) {
            let mut set = [0; 3];
            for copy in 0..set.len() {
                let suited = self.hosts_for_log(Seeker::New(&set[..copy]));
                let describe = |why| format!("a log server waits for a host, as a new set is to start: {why}");
                let suited = suited.map_err(|why| self.waits.insert(describe(why))).ok()?;
                let node =
                    Placed { host: 0, cost: SERVER_COST, family: Some(family), copy, duty: Duty::Log, movable: false };
                let suits = |host| suited.contains(&host);
                set[copy] = self.balancer.add(node, suits, |host| suits(host) && !used.contains(&host))?;
                used.insert(set[copy]);
            }
            sets.push(set);
        }
        Some(sets)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(number: usize) -> LogSet {
        [0, 1, 2].map(|replica| NodeId(3 * number + replica))
    }

    /// The loads of sets 1 to 3 after the moves, and how many there were, for logs of some weights in some sets.
    fn spread_over_three(logs: &[(usize, f64)]) -> ([f64; 3], usize) {
        let weighed = |(id, &(at, weight))| Weighed { source: SourceId(id), set: set(at), weight, has_moved: false };
        let (logs, sets) = (Vec::from_iter(logs.iter().enumerate().map(weighed)), [1, 2, 3].map(set));
        let moves = BTreeMap::from_iter(spread(logs.clone(), &sets));
        let load =
            |set| logs.iter().filter(|it| *moves.get(&it.source).unwrap_or(&it.set) == set).map(|it| it.weight).sum();
        (sets.map(load), moves.len())
    }

    #[test]
    fn logs_are_spread_by_their_weights_with_no_needless_move() {
        assert_eq!(spread_over_three(&[(0, 1.0); 12]), ([4.0; 3], 12));
        assert_eq!(spread_over_three(&[(1, 1.0); 12]), ([4.0; 3], 8));
        assert_eq!(spread_over_three(&[(0, 1.0), (0, 1.0), (0, 8.0), (0, 2.0)]), ([8.0, 2.0, 2.0], 4));
        assert_eq!(spread_over_three(&[(1, 1.0), (1, 1.1), (2, 0.9), (3, 1.0)]).1, 0);
    }
}
