//! Which hosts are well: what the reports of their nodes and their supervisors show over time.
//!
//! A host is *silent* while none of its nodes reports, and *slow* while a third of its programs and evaluators trail their
//! other copies. One that stays so is *avoided*: those nodes leave it, and none comes for a while, twice as long each time.
//!
//! One that stays silent for twice as long is *dead*, and its log servers and gateways leave it too, however many hosts are unwell. So does a
//! log server that alone is silent, as on a failed disk, after twice as long again: it may be only slow to start.
//!
//! Time counts only while this replica keeps looking, as one that was paused or cut off finds everybody silent. All three
//! look while they get cuts, so a change of leader does not begin the count anew. No
//! host becomes avoided while a quarter of them are unwell: then the network or the load is at fault, and to rebuild so many
//! nodes would make it worse. Kubernetes stops evicting pods for the same reason.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    catalog::HostReport,
    report::{HostState, HostStatus},
};
use cutwater_runtime::{Incarnation, Instant, NodeId, deferral::MAX_STANDBY_LAG, slowness::Penalty};
use cutwater_topology::{Family, Layout, Node, NodeKind};

/// A node or a supervisor is silent once its last report is this old.
pub(super) const FRESH: Duration = Duration::from_secs(3);
/// A first copy trails if it lags by this much more than another.
const TRAILING: Duration = Duration::from_millis(250);
/// And a standby, which may defer its work and wait for another that does, by this much.
const STANDBY_TRAILING: Duration = MAX_STANDBY_LAG.saturating_add(Duration::from_secs(1));
/// A node still counts as trailing for this long after it was last seen to.
const TRAILING_GAP: Duration = Duration::from_secs(5);
/// One whose lag is this far below its mean over so many looks is catching up, and so is not slow.
const CATCHING_UP: Duration = Duration::from_secs(2);
const MEAN_LOOKS: u32 = 20;
/// Slowness is less certain than silence, and has to last so many times as long.
const SLOW_FACTOR: u32 = 2;
/// A log server has more to fetch than other nodes, and waits so many times as long for its host.
const DEAD_FACTOR: u32 = 2;
/// A host is first avoided for so many times as long as it had to be silent.
const PENALTY_FACTOR: u32 = 4;
/// Hosts are not left while one in so many is unwell, unless that is a single one.
const UNWELL_DIVISOR: usize = 4;

pub(super) struct Hosts {
    /// For how long a host may be silent.
    timeout: Duration,
    nodes: BTreeMap<NodeId, Seen>,
    hosts: BTreeMap<String, HostRecord>,
    /// The log servers that are silent, and since when their present incarnations have been.
    silent_logs: BTreeMap<(NodeId, Incarnation), Instant>,
    trailing: BTreeMap<NodeId, Trailing>,
    last_look: Instant,
}

/// A node's last report.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    pub(super) at: Instant,
    pub(super) incarnation: Incarnation,
    /// The version of its catalog; or 0 for a log server that may lose that by a restart, and so cannot take over by it.
    pub(super) catalog: u64,
    /// Of the cut that it needs. `None` while it loads or recovers.
    pub(super) lag: Option<Duration>,
    /// Whether it is an evaluator that has yet to build some tenant's queries. A slower tenant's lag hides that.
    pub(super) lacks_tenants: bool,
    /// Whether it is a log server that has yet to take over from one which that catalog marks as leaving.
    pub(super) is_taking_over: bool,
    pub(super) disk: LogDisk,
}

/// What a log server says of its disk.
#[derive(Clone, Copy, Default)]
pub(super) struct LogDisk {
    pub(super) is_hung: bool,
    /// The bytes that its logs take, with their reserve.
    pub(super) needed: u64,
    /// What is free there, and in no log server's reserve. `None` for any other node.
    pub(super) available: Option<u64>,
}

struct HostRecord {
    /// When its supervisor was last heard, and how many processes that had.
    supervisor: Option<(Instant, usize)>,
    /// What that said.
    report: HostReport,
    /// Since when it has been in the state that it is in.
    state: (HostState, Instant),
    penalty: Penalty,
    /// For a log server that has died alone there.
    log_penalty: Penalty,
}

/// A time in which a node has been behind its other copies.
struct Trailing {
    last_seen: Instant,
    lag: Duration,
    /// A moving average.
    mean_lag: Duration,
}

impl Hosts {
    pub(super) fn new(timeout: Duration) -> Self {
        let (nodes, hosts, silent_logs, trailing) = Default::default();
        Hosts { timeout, nodes, hosts, silent_logs, trailing, last_look: Instant::START }
    }

    pub(super) fn on_report(&mut self, node: NodeId, seen: Seen) {
        if self.nodes.insert(node, seen).is_some_and(|before| before.incarnation != seen.incarnation) {
            self.trailing.remove(&node);
        }
    }

    pub(super) fn on_supervisor(&mut self, now: Instant, host: &str, processes: usize, report: HostReport) {
        let is_news = |witness: &&String| !self.hosts.values().any(|it| it.report.lost_history_on.contains(*witness));
        for witness in report.lost_history_on.iter().filter(is_news) {
            tracing::error!(
                "confirmed writes may have been lost: the log servers have gone on from older folders than the host {witness} \
                 knows of. Keep that host's folder, and run `cutwater status`"
            );
        }
        let record = self.record(now, host);
        (record.supervisor, record.report) = (Some((now, processes)), report);
    }

    /// A free port on a node's host, if its supervisor has asked for another.
    pub(super) fn wanted_port(&self, now: Instant, layout: &Layout, id: NodeId) -> Option<u16> {
        let node = layout.node(id);
        let record = self.hosts.get(&node.host).filter(|record| record.processes(now).is_some())?;
        let taken = record.report.taken_ports.iter().find(|it| (it.node, it.incarnation) == (id, node.incarnation));
        taken.map(|taken| taken.free)
    }

    /// The last report of a node's present incarnation, unless that is silent.
    pub(super) fn seen(&self, now: Instant, layout: &Layout, node: NodeId) -> Option<Seen> {
        let is_fresh = |seen: &Seen| seen.incarnation == layout.node(node).incarnation && now - seen.at < FRESH;
        self.nodes.get(&node).copied().filter(is_fresh)
    }

    /// The lag of a copy, which is that of its worst worker. `None` unless all of those serve.
    pub(super) fn lag(&self, now: Instant, layout: &Layout, copy: &[NodeId]) -> Option<Duration> {
        copy.iter().try_fold(Duration::ZERO, |worst, &node| Some(worst.max(self.seen(now, layout, node)?.lag?)))
    }

    /// The same, if the copy could do another's work for every tenant.
    pub(super) fn lag_as_substitute(&self, now: Instant, layout: &Layout, copy: &[NodeId]) -> Option<Duration> {
        let lacks_tenants = |&node: &NodeId| self.seen(now, layout, node).is_some_and(|seen| seen.lacks_tenants);
        self.lag(now, layout, copy).filter(|_| !copy.iter().any(lacks_tenants))
    }

    /// Whether a host's programs and evaluators are to leave it.
    pub(super) fn is_avoided(&self, now: Instant, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|record| record.penalty.is_in_force(now))
    }

    /// Whether a node is silent, and so is the supervisor that would start it.
    pub(super) fn is_down_with_host(&self, now: Instant, layout: &Layout, node: NodeId) -> bool {
        self.seen(now, layout, node).is_none() && !self.is_supervised(now, &layout.node(node).host)
    }

    /// Whether a host's supervisor is heard.
    pub(super) fn is_supervised(&self, now: Instant, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|record| record.processes(now).is_some())
    }

    /// What keeps a log server from taking part in a move, for which its host must have saved a version of the catalog.
    pub(super) fn unfitness_of(
        &self,
        now: Instant,
        layout: &Layout,
        server: NodeId,
        version: u64,
    ) -> Option<&'static str> {
        match self.seen(now, layout, server) {
            None => Some("is silent"),
            Some(Seen { lag: None, .. }) => Some("has yet to catch up"),
            Some(seen) if seen.disk.is_hung => Some("has a disk that hangs"),
            Some(seen) => (seen.catalog < version).then_some("is on a host that has not saved the latest catalog"),
        }
    }

    /// Whether a log server has lately died alone on a host, as the next may.
    pub(super) fn has_lost_a_log(&self, now: Instant, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|record| record.log_penalty.is_in_force(now))
    }

    /// Whether a log server is to leave its host.
    pub(super) fn is_dead(&self, now: Instant, id: NodeId, server: &Node) -> bool {
        let timeout = self.timeout * DEAD_FACTOR * DEAD_FACTOR;
        self.is_host_dead(now, &server.host)
            || self.silent_logs.get(&(id, server.incarnation)).is_some_and(|&at| now - at >= timeout)
    }

    pub(super) fn is_host_dead(&self, now: Instant, host: &str) -> bool {
        let state = self.hosts.get(host).map(|record| record.state);
        state.is_some_and(|(state, since)| state == HostState::Silent && now - since >= self.timeout * DEAD_FACTOR)
    }

    /// Whether it is dead, and its supervisor is silent too.
    pub(super) fn is_gone(&self, now: Instant, host: &str) -> bool {
        self.is_host_dead(now, host) && self.hosts[host].processes(now).is_none()
    }

    pub(super) fn takes_no_logs(&self, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|record| record.report.takes_no_logs)
    }

    /// Whether a host could start a node now, and would run it well.
    pub(super) fn can_take_nodes(&self, now: Instant, host: &str) -> bool {
        self.can_start_nodes(now, host) && self.hosts[host].state.0 == HostState::Healthy
    }

    /// Whether it could start one, though it may be slow.
    pub(super) fn can_start_nodes(&self, now: Instant, host: &str) -> bool {
        let is_up = |record: &HostRecord| record.processes(now).is_some();
        self.hosts.get(host).filter(|record| !record.report.is_disk_failing).is_some_and(is_up)
            && !self.is_avoided(now, host)
    }

    /// What is free on a host's disk, if its supervisor says.
    pub(super) fn free_bytes(&self, host: &str) -> Option<u64> {
        self.hosts.get(host)?.report.free_bytes
    }

    /// Whether a node is silent, loading or trailing on a host that lives, and whose disk is failing. That may never let
    /// the node start. One that ends at its first write reports at every start, and so is seldom silent.
    pub(super) fn is_held_up_by_disk(&self, now: Instant, layout: &Layout, node: NodeId) -> bool {
        let record = self.hosts.get(&layout.node(node).host).filter(|record| record.processes(now).is_some());
        let follows_cuts = layout.node(node).kind != NodeKind::Examiner;
        let is_behind = |seen: Seen| follows_cuts && (seen.lag.is_none() || self.is_trailing(node));
        record.is_some_and(|record| record.report.is_disk_failing) && self.seen(now, layout, node).is_none_or(is_behind)
    }

    /// Whether a node has lately been behind its other copies.
    pub(super) fn is_trailing(&self, node: NodeId) -> bool {
        self.trailing.contains_key(&node)
    }

    pub(super) fn statuses(&self, now: Instant) -> BTreeMap<String, HostStatus> {
        let status = |record: &HostRecord| HostStatus {
            state: record.state.0,
            is_avoided: record.penalty.is_in_force(now),
            processes: record.processes(now),
            open_files: record.report.open_files,
            takes_no_logs: record.report.takes_no_logs,
            has_lost_history: false,
        };
        let mut statuses = BTreeMap::from_iter(self.hosts.iter().map(|(name, record)| (name.clone(), status(record))));
        let unheard = HostStatus {
            state: HostState::Silent,
            is_avoided: false,
            processes: None,
            open_files: None,
            takes_no_logs: false,
            has_lost_history: true,
        };
        let heard = self.hosts.values().filter(|record| record.processes(now).is_some());
        for host in heard.flat_map(|record| &record.report.lost_history_on) {
            statuses.entry(host.clone()).or_insert(unheard).has_lost_history = true;
        }
        statuses
    }

    /// Judges every host, and returns how many nodes each has. It is called about once a second.
    pub(super) fn watch<'a>(
        &mut self,
        now: Instant,
        layout: &'a Layout,
        families: &[Family],
    ) -> BTreeMap<&'a str, usize> {
        let unwatched = now - std::mem::replace(&mut self.last_look, now);
        if unwatched >= FRESH {
            let of_hosts = self.hosts.values_mut().map(|record| &mut record.state.1);
            of_hosts.chain(self.silent_logs.values_mut()).for_each(|since| *since = now.min(*since + unwatched));
        }
        self.nodes.retain(|node, _| layout.nodes.contains_key(node));
        self.find_silent_logs(now, layout);
        self.find_trailing(now, layout, families);
        let mut nodes = BTreeMap::<_, Vec<_>>::from_iter(layout.hosts.iter().map(|it| (&*it.host.name, Vec::new())));
        layout.iter().for_each(|(id, node)| nodes.entry(&node.host).or_default().push((id, node)));
        self.hosts.retain(|name, record| nodes.contains_key(name.as_str()) || record.processes(now).is_some());
        for (&name, nodes) in &nodes {
            let state = self.judge(now, layout, name, nodes);
            let record = self.record(now, name);
            if record.state.0 != state {
                record.state = (state, now);
            }
        }
        nodes.into_iter().map(|(name, nodes)| (name, nodes.len())).collect()
    }

    /// The same at the leader, which also decides which hosts are avoided.
    pub(super) fn look(&mut self, now: Instant, layout: &Layout, families: &[Family]) {
        let nodes = self.watch(now, layout, families);
        let draining = Vec::from_iter(layout.hosts.iter().filter(|it| it.is_draining).map(|it| &*it.host.name));
        let mut unwell = Vec::new();
        for (&name, &count) in &nodes {
            let HostRecord { state: (state, _), penalty, .. } = self.record(now, name);
            let is_idle = count == 0 && !draining.contains(&name);
            if *state == HostState::Silent && (is_idle || penalty.is_in_force(now)) {
                // It has nothing left to rebuild elsewhere. A revision may yet place a program there, which must leave at once.
                self.avoid_if_overdue(now, name);
            } else if *state != HostState::Healthy && count > 0 {
                unwell.push(name);
            }
        }
        let in_use = nodes.values().filter(|&&count| count > 0).count();
        if unwell.len() == 1 || unwell.len() * UNWELL_DIVISOR < in_use {
            unwell.into_iter().for_each(|name| self.avoid_if_overdue(now, name));
        }
    }

    fn avoid_if_overdue(&mut self, now: Instant, host: &str) {
        let timeout = self.timeout;
        let HostRecord { state: (state, since), penalty, .. } = self.record(now, host);
        // One sighting keeps a host slow for `TRAILING_GAP`, and must not be enough however short the timeout.
        let timeout = if *state == HostState::Slow { timeout.max(TRAILING_GAP) * SLOW_FACTOR } else { timeout };
        if now - *since >= timeout {
            if !penalty.is_in_force(now) {
                tracing::warn!(host, ?state, "programs and evaluators are to leave a host");
            }
            penalty.impose(now);
        }
    }

    fn judge(&self, now: Instant, layout: &Layout, host: &str, nodes: &[(NodeId, &Node)]) -> HostState {
        let is_heard = match nodes {
            [] => self.is_supervised(now, host),
            _ => nodes.iter().any(|&(node, _)| self.seen(now, layout, node).is_some()),
        };
        let is_slow = |node| self.trailing.get(node).is_some_and(|it| it.lag + CATCHING_UP > it.mean_lag);
        let slow = nodes.iter().filter(|(node, _)| is_slow(node)).count();
        let derived =
            nodes.iter().filter(|(_, node)| matches!(node.kind, NodeKind::Program { .. } | NodeKind::Query { .. }));
        match is_heard {
            false => HostState::Silent,
            true if slow > 0 && slow * 3 >= derived.count() => HostState::Slow,
            true => HostState::Healthy,
        }
    }

    fn find_silent_logs(&mut self, now: Instant, layout: &Layout) {
        let earlier = std::mem::take(&mut self.silent_logs);
        for (id, node) in layout.iter().filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. })) {
            if self.seen(now, layout, id).is_none() {
                let since = earlier.get(&(id, node.incarnation));
                self.silent_logs.insert((id, node.incarnation), since.copied().unwrap_or(now));
                if self.is_dead(now, id, node) && !self.is_host_dead(now, &node.host) {
                    self.record(now, &node.host).log_penalty.impose(now);
                }
            }
        }
    }

    fn find_trailing(&mut self, now: Instant, layout: &Layout, families: &[Family]) {
        for Family { copies } in families {
            for (worker, &node) in copies.iter().flat_map(|copy| copy.iter().enumerate()) {
                let lags = copies.iter().filter_map(|copy| self.lag(now, layout, &[copy[worker]]));
                let Some(best) = lags.min() else { continue };
                let kind = &layout.node(node).kind;
                let margin = layout.slack + if kind.is_standby() { STANDBY_TRAILING } else { TRAILING };
                let lag = self.lag(now, layout, &[node]).filter(|&lag| kind.moves_by_itself() && lag > best + margin);
                if let Some(lag) = lag {
                    let before = self.trailing.get(&node).map_or(lag, |trailing| trailing.mean_lag);
                    let mean_lag = moving_average(before, lag);
                    self.trailing.insert(node, Trailing { last_seen: now, lag, mean_lag });
                }
            }
        }
        self.trailing.retain(|_, trailing| now - trailing.last_seen < TRAILING_GAP);
    }

    fn record(&mut self, now: Instant, host: &str) -> &mut HostRecord {
        let penalty = Penalty::new(self.timeout * PENALTY_FACTOR);
        self.hosts.entry(host.to_owned()).or_insert(HostRecord {
            supervisor: None,
            report: HostReport::default(),
            state: (HostState::Silent, now),
            log_penalty: penalty.clone(),
            penalty,
        })
    }
}

fn moving_average(mean: Duration, lag: Duration) -> Duration {
    (mean * (MEAN_LOOKS - 1) + lag) / MEAN_LOOKS
}

impl HostRecord {
    fn processes(&self, now: Instant) -> Option<usize> {
        self.supervisor.filter(|&(at, _)| now - at < FRESH).map(|(_, processes)| processes)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_topology::{Definition, Network, Placement};

    use super::*;

    #[test]
    fn silence_adds_up_over_the_times_in_which_a_replica_has_looked() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let layout = Layout::plan(&Network::check(&definition).unwrap(), &Placement::default()).unwrap();
        let mut hosts = Hosts::new(Duration::from_secs(4));
        // It is stalled twice, and has looked for 8 s at 204.
        let first_dead = (1..=3).chain(100..=102).chain(200..300).find(|&second| {
            let now = Instant::START + Duration::from_secs(second);
            hosts.watch(now, &layout, &[]);
            hosts.is_dead(now, NodeId(0), layout.node(NodeId(0)))
        });
        assert_eq!(first_dead, Some(204));
    }

    #[test]
    fn a_node_that_has_moved_is_not_seen_by_the_report_of_its_predecessor() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let mut layout = Layout::plan(&Network::check(&definition).unwrap(), &Placement::default()).unwrap();
        let (mut hosts, node, at) = (Hosts::new(FRESH), NodeId(0), Instant::START);
        let (incarnation, disk) = (Incarnation(0), LogDisk::default());
        hosts.on_report(
            node,
            Seen { at, incarnation, catalog: 0, lag: None, lacks_tenants: false, is_taking_over: false, disk },
        );
        assert!(hosts.seen(at, &layout, node).is_some());
        layout.nodes.get_mut(&node).unwrap().incarnation = Incarnation(1);
        assert!(hosts.seen(at, &layout, node).is_none());
    }
}
