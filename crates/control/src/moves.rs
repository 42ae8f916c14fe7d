//! The mover: decides at the cut log's leader which nodes move to which hosts, and brings in new evaluators.
//!
//! Like the [rollout](super::rollout) it is a reconciler, whose every step is a compare-and-swap of the catalog. Its order is:
//!
//! 1. Every node leaves a host that is draining. Programs and evaluators leave one that is [avoided](super::hosts). A log
//!    server leaves if it or its host is dead, since its logs have no replica to spare. Gateways leave a dead host too, which then [retires](retirement).
//!    A node whose port something else has "moves" to another port of its host. A program or an evaluator that is silent,
//!    loading or trailing leaves a host whose disk is failing. Log servers, gateways and workers [leave their siblings](separation).
//!    A staged program whose hosts are all down gets a copy elsewhere at once: its revision waits, and it has yet to be built anyway.
//! 2. The evaluators of the wanted number of shards are added, are used once they have caught up, and the old ones are dropped.
//!    Relays are added if the network has too few, and gateways come or go as the operator wants. The only one is [replaced](gateways), not moved.
//!    So do sets of [log servers](logs).
//! 3. Once all has been calm for a while, copies that share a host or a zone are parted, and spare hosts are filled unless many are in use.
//!    If CPU has been short all that while, busy hosts are also relieved by the others. Otherwise uneven loads harm nobody.
//!
//! A node that moves starts empty. So one copy of a thing moves at a time, and only if another can do its work meanwhile. A log
//! server needs both others, as the fence does. Reports of an earlier incarnation never count, and a step is
//! void if any other has been taken since it was planned, so two leaders cannot move two replicas at once either.
//!
//! A log server moves in [two steps](log_servers), to [a host that suits it](log_hosts). If it cannot, [the status says why](waits).

mod gateways;
mod log_hosts;
mod log_servers;
mod logs;
mod retirement;
mod separation;
mod waits;

use std::{collections::BTreeSet, time::Duration};

use cutwater_runtime::{Incarnation, Instant, NodeId};
use cutwater_topology::{
    Balancer, Catalog, Cut, Duty, Family, Host, Layout, LogSet, Member, Node, NodeKind, Placed, PlacementError, Shard,
};

use self::{log_servers::Departure, logs::LogMover, waits::Waits};
use super::{
    health::Health,
    hosts::{FRESH, Hosts, LogDisk},
};

/// The time between two looks at the reports.
const INTERVAL: Duration = Duration::from_millis(500);
/// A copy can do another's work if it lags by at most this much more.
pub(super) const CAUGHT_UP: Duration = Duration::from_millis(500);
/// No node that works is moved while so many for each host are rebuilding.
const REBUILDS_PER_HOST: usize = 8;
/// Evaluators that are out of use are kept for this long, so that a watch can finish the event that it is in.
const OLD_EVALUATORS_KEPT: Duration = Duration::from_secs(10);
/// Clients have learned where one gateway has gone within this time, and only then does the next move. An idle one asks every 2 s,
/// and may first wait for a dead address.
const GATEWAYS_LEARNED: Duration = Duration::from_secs(5);
/// The least that a log server or a gateway, and an evaluator, count for. So an idle cluster keeps room for its load.
const SERVER_COST: u64 = 200;
const EVALUATOR_COST: u64 = 50;

pub(super) struct Mover {
    pub(super) hosts: Hosts,
    pub(super) logs: LogMover,
    /// For how long all must be calm before nodes move for balance, by which time their costs have settled.
    calm_needed: Duration,
    calm_since: Instant,
    /// Whether more copies had to be parted than may rebuild at once. The rest wait for no costs to settle.
    is_separating: bool,
    /// When CPU was last not short.
    last_ample: Instant,
    /// The version of the catalog, and since when it has been that.
    version: (u64, Instant),
    next_look: Instant,
    /// The cut at its last look as a follower, and when that was.
    followed: (Cut, Instant),
    pub(super) waits: Waits,
}

impl Mover {
    /// Nodes leave a host that has been silent for `timeout`.
    pub(super) fn new(timeout: Duration) -> Self {
        Mover {
            hosts: Hosts::new(timeout),
            logs: LogMover::new(),
            calm_needed: timeout / 2,
            calm_since: Instant::START,
            is_separating: false,
            last_ample: Instant::START,
            version: (0, Instant::START),
            next_look: Instant::START,
            followed: (Cut(0), Instant::START),
            waits: Waits::default(),
        }
    }

    /// At a follower that has this cut: keeps count of the hosts' silence, for when it leads.
    pub(super) fn follow(&mut self, now: Instant, layout: &Layout, cut: Cut) {
        if cut != self.followed.0 && now >= self.followed.1 + INTERVAL {
            self.followed = (cut, now);
            self.waits = Waits::default();
            self.hosts.watch(now, layout, &layout.families());
        }
    }

    /// The next catalog, if there is a step to take. Only the leader asks.
    pub(super) fn next_step(
        &mut self,
        now: Instant,
        (catalog, health): (&Catalog, &Health),
        is_short_of_cpu: bool,
        cost: impl Fn(NodeId) -> u64,
    ) -> Option<Catalog> {
        if let Some(next) = self.logs.advance(now, catalog, &self.hosts, health) {
            return Some(next);
        }
        if now < self.next_look {
            return None;
        }
        let was_leading = now - std::mem::replace(&mut self.next_look, now + INTERVAL) < 4 * INTERVAL;
        let (layout, families) = (&*catalog.layout, catalog.layout.families());
        self.hosts.look(now, layout, &families);
        if self.version.0 != catalog.version {
            self.version = (catalog.version, now);
        }
        let unchanged_for = now - self.version.1;
        let machines = Vec::from_iter(layout.hosts.iter().map(|member| member.host.clone()));
        let mut plan = Plan::new(now, catalog, &self.hosts, &machines, &families, cost)?;
        if !was_leading || plan.rebuilding > 0 || catalog.staged.is_some() || !catalog.leaving.is_empty() {
            self.calm_since = now;
        }
        if !was_leading || !is_short_of_cpu {
            self.last_ample = now;
        }
        plan.evacuate(&families, unchanged_for);
        if catalog.logs.moving.is_some() && !plan.leaving.is_empty() {
            return Some(self.logs.conclude(catalog, &Default::default()));
        }
        let is_at_rest = plan.moves.is_empty() && plan.leaving == catalog.leaving;
        let step = is_at_rest.then(|| {
            let step = plan.retire().map(Ok).or_else(|| plan.scale_gateways(&families, unchanged_for));
            let step = step.or_else(|| plan.reshard(unchanged_for)).or_else(|| plan.scale_logs(&mut self.logs));
            step.or_else(|| catalog.add_relays())
        });
        self.waits.update(now, std::mem::take(&mut plan.waits));
        if let Some(step) = step.flatten() {
            return or_log(step);
        }
        if is_at_rest && now - self.calm_since >= if self.is_separating { INTERVAL } else { self.calm_needed } {
            self.calm_since = now;
            self.is_separating = plan.balance(now - self.last_ample >= self.calm_needed);
        }
        for &(node, host) in &plan.moves {
            let Node { name, host: from, .. } = layout.node(node);
            tracing::info!(node = name, from, to = machines[host].name, "a node is to move");
        }
        if plan.moves.is_empty() && plan.leaving == catalog.leaving {
            return None;
        }
        let mut next = or_log(catalog.move_nodes(&plan.moves))?;
        for &(node, _) in plan.moves.iter().filter(|&&(node, host)| layout.node(node).host == machines[host].name) {
            self.hosts.wanted_port(now, layout, node).into_iter().for_each(|port| next.raise_port(node, port));
        }
        for &(id, _) in plan.moves.iter().filter(|&&(id, _)| plan.is_gateway_of_dead_host(id)) {
            next.note_home(id, &layout.node(id).host);
        }
        next.leaving = plan.leaving;
        Some(next)
    }
}

fn or_log(step: Result<Catalog, PlacementError>) -> Option<Catalog> {
    step.inspect_err(|error| tracing::warn!(%error, "cannot place a node")).ok()
}

/// The moves of one step.
struct Plan<'a> {
    now: Instant,
    catalog: &'a Catalog,
    layout: &'a Layout,
    hosts: &'a Hosts,
    balancer: Balancer<'a>,
    /// The balancer's nodes, in the order of the families and their copies.
    nodes: Vec<NodeId>,
    /// By host, whether it may be given nodes.
    is_open: Vec<bool>,
    /// How many programs and evaluators are loading or trailing, or have moved and are yet to be heard.
    rebuilding: usize,
    moves: Vec<(NodeId, usize)>,
    /// The log servers that are to be marked as leaving, or to stay so.
    leaving: BTreeSet<NodeId>,
    /// The sets that are starting, and have a server that must leave its host.
    failed_sets: BTreeSet<LogSet>,
    /// Why log servers or logs that are to move do not.
    waits: BTreeSet<String>,
}

impl<'a> Plan<'a> {
    /// `None` for a layout that does not list its hosts.
    fn new(
        now: Instant,
        catalog: &'a Catalog,
        hosts: &'a Hosts,
        machines: &'a [Host],
        families: &[Family],
        cost: impl Fn(NodeId) -> u64,
    ) -> Option<Self> {
        let layout = &*catalog.layout;
        let indexes = std::collections::BTreeMap::from_iter(machines.iter().map(|host| &host.name).zip(0..));
        let (mut nodes, mut placed, mut rebuilding) = (Vec::new(), Vec::new(), 0);
        for (family, Family { copies }) in families.iter().enumerate() {
            let all_serve = copies.iter().all(|copy| hosts.lag_as_substitute(now, layout, copy).is_some());
            for (copy, workers) in copies.iter().enumerate() {
                for &id in workers {
                    let Node { host, kind, incarnation, .. } = layout.node(id);
                    // A worker is placed for its memory, which the balance does not weigh.
                    let movable = all_serve && workers.len() == 1 && catalog.is_in_use(kind);
                    let (cost, duty) = (weigh(kind, cost(id)), Duty::of(kind));
                    placed.push(Placed { host: *indexes.get(host)?, cost, family: Some(family), copy, duty, movable });
                    nodes.push(id);
                    let is_behind =
                        |seen: super::hosts::Seen| seen.lag.is_none() || seen.lacks_tenants || hosts.is_trailing(id);
                    let is_rebuilding = hosts.seen(now, layout, id).map_or(*incarnation > Incarnation(0), is_behind);
                    rebuilding += usize::from(is_rebuilding && catalog.is_in_use(kind));
                }
            }
        }
        let is_member = |it: &Member| !it.is_draining && !catalog.is_joining(&it.host.name);
        let is_open = layout.hosts.iter().map(|it| is_member(it) && hosts.can_take_nodes(now, &it.host.name)).collect();
        let balancer = Balancer::new(machines, placed);
        let (moves, leaving, failed_sets, waits) = Default::default();
        Some(Plan {
            now,
            catalog,
            layout,
            hosts,
            balancer,
            nodes,
            is_open,
            rebuilding,
            moves,
            leaving,
            failed_sets,
            waits,
        })
    }

    fn evacuate(&mut self, families: &[Family], unchanged_for: Duration) {
        let draining = Vec::from_iter(self.layout.hosts.iter().filter(|it| it.is_draining).map(|it| &it.host.name));
        let mut indexes = 0..;
        for Family { copies } in families {
            let before = self.moves.len() + self.leaving.len();
            let marked = copies.iter().map(|copy| copy[0]).find(|id| self.catalog.leaving.contains(id));
            // Hosts that join together have all been heard by then, so no node moves twice.
            let crowded = self.copy_to_separate(copies, marked).filter(|_| marked.is_some() || unchanged_for >= FRESH);
            for (copy, workers) in copies.iter().enumerate() {
                let has_another_moved = self.moves.len() + self.leaving.len() > before;
                for ((worker, &id), index) in workers.iter().enumerate().zip(&mut indexes) {
                    let Node { host, kind, .. } = self.layout.node(id);
                    let lacks_port = self.hosts.wanted_port(self.now, self.layout, id).is_some();
                    let is_unsettled = unchanged_for < settling_time(kind);
                    let must_wait = has_another_moved || marked.map_or(is_unsettled, |marked| marked != id);
                    let lacks_disk = kind.moves_by_itself()
                        && unchanged_for >= FRESH
                        && self.hosts.is_held_up_by_disk(self.now, self.layout, id);
                    let is_to_leave = draining.contains(&host) && !self.is_dropped_by_drain(kind)
                        || self.leaves_unasked(id)
                        || lacks_port
                        || lacks_disk
                        || self.is_stranded(copies, worker);
                    let home = self.home_to_return_to(id, copies).filter(|_| !lacks_port);
                    let is_to_move = is_to_leave || home.is_some() || crowded == Some(copy);
                    if is_to_move && matches!(kind, NodeKind::Log { .. }) {
                        self.move_log_server(
                            index,
                            copies,
                            Departure { must_leave: is_to_leave, must_wait, is_unsettled },
                        );
                    } else if is_to_move && !must_wait && self.can_spare(copies, copy, worker) {
                        let suited = match home {
                            Some(home) => vec![home],
                            None if is_to_leave => self.open_hosts(),
                            None => self.hosts_further_from_siblings(id, copies),
                        };
                        let host = self.destination(index, suited);
                        self.moves.extend(host.map(|host| (id, host)));
                    }
                }
            }
        }
    }

    fn leaves_unasked(&self, id: NodeId) -> bool {
        let node @ Node { kind, host, .. } = self.layout.node(id);
        match kind {
            NodeKind::Log { .. } => self.hosts.is_dead(self.now, id, node) || self.hosts.takes_no_logs(host),
            NodeKind::Gateway => self.is_gateway_of_dead_host(id),
            _ => kind.moves_by_itself() && self.hosts.is_avoided(self.now, host),
        }
    }

    /// Whether this is a worker of a staged program, all of whose copies are on hosts that are down.
    fn is_stranded(&self, copies: &[Vec<NodeId>], worker: usize) -> bool {
        let NodeKind::Program { program, .. } = self.layout.node(copies[0][worker]).kind else { return false };
        self.catalog.span(program).is_staged
            && copies.iter().all(|copy| self.hosts.is_down_with_host(self.now, self.layout, copy[worker]))
    }

    /// Whether a copy, or this one of its workers, can start afresh without a loss.
    fn can_spare(&self, copies: &[Vec<NodeId>], copy: usize, worker: usize) -> bool {
        let lag = |copy: usize| self.hosts.lag_as_substitute(self.now, self.layout, &[copies[copy][worker]]);
        let mut others = (0..copies.len()).filter(|&other| other != copy).filter_map(lag);
        let own = self.hosts.lag(self.now, self.layout, &[copies[copy][worker]]);
        own.is_none_or(|own| self.has_room() && (copies.len() == 1 || others.any(|lag| lag <= own + CAUGHT_UP)))
    }

    fn disk_of(&self, server: NodeId) -> LogDisk {
        self.hosts.seen(self.now, self.layout, server).map(|seen| seen.disk).unwrap_or_default()
    }

    fn open_hosts(&self) -> Vec<usize> {
        (0..self.layout.hosts.len()).filter(|&host| self.is_open[host]).collect()
    }

    /// A node's own host, if it is to stay there and something else has its port.
    fn host_for_another_port(&self, id: NodeId) -> Option<usize> {
        let own = Some(self.host_of(id)).filter(|&own| !self.layout.hosts[own].is_draining);
        own.filter(|_| self.hosts.wanted_port(self.now, self.layout, id).is_some())
    }

    fn destination(&mut self, index: usize, suited: Vec<usize>) -> Option<usize> {
        let suited = BTreeSet::from_iter(suited);
        self.host_for_another_port(self.nodes[index])
            .or_else(|| self.balancer.destination(index, |host| suited.contains(&host)))
    }

    /// Says whether copies may be left to part.
    fn balance(&mut self, is_short_of_cpu: bool) -> bool {
        let (is_open, mut is_spare) = (self.is_open.clone(), self.balancer.underused(|host| self.is_open[host]));
        // These have hosts to themselves for the sake of storms, however little they do now.
        for server in self.layout.nodes.values().filter(|it| !it.kind.moves_by_itself() || it.kind.shards().is_some()) {
            is_spare[self.layout.host_index(&server.host).expect("a host of the cluster")] = false;
        }
        // Programs that wake together wait for one another, so their costs alone make a host seem busy.
        let fills_spare = !self.layout.uses_many_hosts();
        let relieves = |host: usize| is_open[host] && (is_short_of_cpu || (fills_spare && is_spare[host]));
        let mut are_apart = false;
        while self.has_room() {
            let separation = if are_apart { None } else { self.balancer.next_separation(|host| is_open[host]) };
            are_apart = separation.is_none();
            let Some((index, host)) = separation.or_else(|| self.balancer.next_move(relieves)) else {
                return false;
            };
            self.balancer.pin_family(index);
            self.moves.push((self.nodes[index], host));
        }
        !are_apart
    }

    fn has_room(&self) -> bool {
        self.rebuilding + self.moves.len() < REBUILDS_PER_HOST * self.layout.hosts.len()
    }

    /// The next step towards the wanted number of shards, given for how long the catalog has been as it is.
    fn reshard(&mut self, unchanged_for: Duration) -> Option<Result<Catalog, PlacementError>> {
        let (catalog, layout, wanted) = (self.catalog, self.layout, self.layout.wanted_shards?);
        let evaluators = |of| layout.iter().filter(move |(_, node)| node.kind.shards() == Some(of)).map(|(id, _)| id);
        if evaluators(wanted).next().is_none() {
            return Some(catalog.add_evaluators(&self.place_evaluators(wanted)?));
        }
        let seen = |node| self.hosts.seen(self.now, layout, node);
        if wanted != layout.shards {
            // A tenant that waits for something does so in either division.
            let present = evaluators(layout.shards).filter_map(|node| seen(node)?.lag).max().unwrap_or_default();
            let lag = |node| self.hosts.lag_as_substitute(self.now, layout, &[node]);
            let is_ready = |node| lag(node).is_some_and(|lag| lag <= present + CAUGHT_UP);
            return evaluators(wanted).all(is_ready).then(|| Ok(catalog.use_evaluators(wanted)));
        }
        let gateways = layout.iter().filter(|(_, node)| node.kind == NodeKind::Gateway);
        let all_know = gateways.filter_map(|(id, _)| seen(id)).all(|seen| seen.catalog >= catalog.version);
        catalog.drop_evaluators().filter(|_| all_know && unchanged_for >= OLD_EVALUATORS_KEPT).map(Ok)
    }

    /// Finds a host for a new node. It would rather be on one that is slow, as any is just after its start, than beside a sibling.
    fn place(&mut self, kind: &NodeKind, family: Option<usize>, copy: usize) -> Option<usize> {
        let can_start = |host: usize| {
            let Member { host, is_draining, .. } = &self.layout.hosts[host];
            !is_draining && !self.catalog.is_joining(&host.name) && self.hosts.can_start_nodes(self.now, &host.name)
        };
        let node = Placed { host: 0, cost: weigh(kind, 0), family, copy, duty: Duty::of(kind), movable: false };
        self.balancer.add(node, can_start, |host| self.is_open[host])
    }

    /// For each shard, the hosts of its copies.
    fn place_evaluators(&mut self, shards: u32) -> Option<Vec<Vec<usize>>> {
        let replicas = self.layout.evaluators(Shard::Operator).len();
        // There are no more families than nodes.
        let first_family = self.layout.nodes.len();
        let place = |(index, family)| {
            let shard = Shard::Tenants { index, of: shards };
            (0..replicas).map(|copy| self.place(&NodeKind::Query { shard, copy }, Some(family), copy)).collect()
        };
        (0..shards).zip(first_family..).map(place).collect()
    }
}

/// What a node of some measured cost counts for. A server counts double: it cannot catch up in batches.
fn weigh(kind: &NodeKind, cost: u64) -> u64 {
    match kind {
        NodeKind::Log { .. } | NodeKind::Gateway => (2 * cost).max(SERVER_COST),
        NodeKind::Query { shard: Shard::Tenants { .. }, .. } => cost.max(EVALUATOR_COST),
        NodeKind::Program { .. } | NodeKind::Query { .. } | NodeKind::Examiner | NodeKind::Relay { .. } => cost,
    }
}

/// For how long the catalog must have been as it is before a node moves.
fn settling_time(kind: &NodeKind) -> Duration {
    match kind {
        NodeKind::Gateway => GATEWAYS_LEARNED,
        // Its logs have no replica to spare until it runs, so it goes only to a host that has been heard since the drain began.
        NodeKind::Log { .. } => FRESH,
        NodeKind::Program { .. } | NodeKind::Query { .. } | NodeKind::Examiner | NodeKind::Relay { .. } => {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwater_topology::{Definition, Network, Placement, Publisher};

    use super::{super::hosts::Seen, *};

    #[test]
    fn a_replica_that_reports_no_need_does_not_make_its_log_need_no_room() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let network = Network::check(&definition).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (catalog, now) = (Catalog::first(Arc::new(network), Arc::new(layout)), Instant::START);
        let machines = Vec::from_iter(catalog.layout.hosts.iter().map(|member| member.host.clone()));
        let replicas = catalog.layout.copies(Publisher::Registry);
        for (reported, expected) in [([0, 700], 700), ([700, 0], 700), ([900, 700], 700)] {
            let mut hosts = Hosts::new(FRESH);
            for (&mate, needed) in replicas[1..].iter().zip(reported) {
                let (incarnation, disk) = (Incarnation(0), LogDisk { needed, ..LogDisk::default() });
                let lag = Some(Duration::ZERO);
                hosts.on_report(
                    mate,
                    Seen { at: now, incarnation, catalog: 0, lag, lacks_tenants: false, is_taking_over: false, disk },
                );
            }
            let plan = Plan::new(now, &catalog, &hosts, &machines, &catalog.layout.families(), |_| 0).unwrap();
            assert_eq!(plan.bytes_needed_by(replicas[0]), expected, "{reported:?}");
        }
    }

    #[test]
    fn an_evaluator_that_lacks_tenants_stands_in_for_no_other() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let network = Network::check(&definition).unwrap();
        let mut layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (wanted, now) = (layout.shards + 1, Instant::START);
        layout.wanted_shards = Some(wanted);
        let catalog = Catalog::first(network, layout).add_evaluators(&vec![vec![0, 0]; wanted as usize]).unwrap();
        let machines = Vec::from_iter(catalog.layout.hosts.iter().map(|member| member.host.clone()));
        let copies = Vec::from_iter(catalog.layout.evaluators(Shard::Operator).iter().map(|&id| vec![id]));
        for lacks_tenants in [false, true] {
            let mut hosts = Hosts::new(FRESH);
            let (incarnation, disk, lag) = (Incarnation(0), LogDisk::default(), Some(Duration::from_secs(30)));
            let seen = Seen { at: now, incarnation, catalog: 0, lag, lacks_tenants, is_taking_over: false, disk };
            catalog.layout.iter().for_each(|(id, _)| hosts.on_report(id, seen));
            let mut plan = Plan::new(now, &catalog, &hosts, &machines, &catalog.layout.families(), |_| 0).unwrap();
            plan.rebuilding = 0;
            assert_eq!([plan.can_spare(&copies, 0, 0), plan.reshard(FRESH).is_some()], [!lacks_tenants; 2]);
        }
    }

    #[test]
    fn new_evaluators_take_a_slow_host_only_to_be_apart() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let network = Network::check(&definition).unwrap();
        let machines: Vec<Host> = (0..3).map(|host| format!("h{host}").parse().unwrap()).collect();
        let layout = Layout::plan(&network, &Placement { hosts: machines.clone(), ..Placement::default() }).unwrap();
        let (catalog, mut hosts, now) = (Catalog::first(network, layout), Hosts::new(FRESH), Instant::START);
        machines.iter().for_each(|host| hosts.on_supervisor(now, &host.name, 1, Default::default()));
        for well in [1, 2] {
            let mut plan = Plan::new(now, &catalog, &hosts, &machines, &catalog.layout.families(), |_| 0).unwrap();
            plan.is_open = (0..3).map(|host| host < well).collect();
            for copies in plan.place_evaluators(4).unwrap() {
                assert_ne!(copies[0], copies[1]);
                assert_eq!(copies.iter().filter(|&&host| host < well).count(), well);
            }
        }
    }

    #[test]
    fn among_many_hosts_spare_ones_draw_nodes_only_if_cpu_is_short() {
        let moves = |used: usize, is_short_of_cpu| {
            let programs = (0..200).map(|it| format!("programs.p{it} = {{ rules = 'r', inputs.a = 's.a' }}\n"));
            let text = String::from_iter(programs) + "sources.s.schema = 'r'";
            let rules = ".decl a(n: number)\n.input a\n.decl b(n: number)\n.output b\nb(n) :- a(n).";
            let network = Network::check(&Definition::new(&text, [("r", rules)])).unwrap();
            let machines: Vec<Host> = (0..=used).map(|host| format!("h{host}").parse().unwrap()).collect();
            let placement = Placement { hosts: machines.clone(), ..Placement::default() };
            let mut layout = Layout::plan(&network, &placement).unwrap();
            let families = layout.families();
            for (index, id) in families.iter().flat_map(|family| family.copies.concat()).enumerate() {
                layout.nodes.get_mut(&id).unwrap().host.clone_from(&machines[index % used].name);
            }
            let (catalog, hosts) = (Catalog::first(Arc::new(network), Arc::new(layout)), Hosts::new(FRESH));
            let mut plan = Plan::new(Instant::START, &catalog, &hosts, &machines, &families, |_| 0).unwrap();
            let busy = |index| Placed {
                host: index % used,
                cost: 200,
                family: None,
                copy: 0,
                duty: Duty::Other,
                movable: true,
            };
            plan.balancer = Balancer::new(&machines, (0..plan.nodes.len()).map(busy).collect());
            plan.is_open.fill(true);
            plan.balance(is_short_of_cpu);
            !plan.moves.is_empty()
        };
        assert_eq!([moves(48, false), moves(49, false), moves(49, true)], [true, false, true]);
    }
}
