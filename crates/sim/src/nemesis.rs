//! The nemesis, as Jepsen calls it: injects a run's faults, and heals them.
//!
//! Any number of faults overlap, with one limit. A write is on two disks of three, so only one replica of a log may
//! lose what it has synced, until all is healed and that one has caught up.

use std::time::Duration;

use cutwater_api::ErrorCode;
use cutwater_gateway::{Reply, Request, Watch, WatchStart};
use cutwater_log::LogServer;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{NodeKind, Publisher};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, alongside},
    history::Outage,
    hosts,
    scenario::random_duration,
    transport::{Exchange, code},
};

/// The longest that a fault lasts: longer than a link takes to time out, and than most runs' retention.
pub(crate) const MAX_FAULT_TIME: Duration = Duration::from_secs(14);
/// The most by which a slow node's messages are late, and for which it stands still at a time.
const MAX_DELAY: Duration = Duration::from_millis(400);
/// How often it looks whether an election is over.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Kill,
    PowerCut,
    /// Between two operations on the disk.
    PowerCutWithinStep,
    /// Of the log servers, at the moment when a client hears that its write is safe.
    PowerCutOnAcknowledgement,
    Pause,
    /// All that a node sends comes late.
    LateMessages,
    /// A node stands still and runs for a moment, by turns.
    Stutter,
    Partition,
    OneWayPartition,
    BrokenLinks,
    ClockJump,
    FullDisk,
    FailedSync,
    /// A log's three disks fail to save what has not been synced, and its servers restart. Later they all lose power.
    FailedWriteback,
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    /// One replica is down while another restarts, which leaves no majority that may count, unless the other two had paired.
    Outage,
    /// A replica misses some writes; then, of the two that have them, one loses its disk and the other goes down.
    Amnesia,
    /// The registry's leader is replaced without knowing it, and one gateway hears only from that one.
    DeposedLeader,
    /// A replica misses some writes while another is about to move; then the third loses its disk. Only where hosts change.
    AmnesiaInDrain,
    /// A log server starts on the disk of another cluster with the same network and layout.
    ForeignDisk,
    /// A log server's machine is cut off and replaced under its name, and then returns to one side of a partition.
    ReplacedHost,
    /// One replica is down for long, and the others restart meanwhile.
    RestartInAbsence,
}

impl Fault {
    /// Those that any run may have.
    pub(crate) const ALL: [Fault; 22] = [
        Fault::Kill,
        Fault::PowerCut,
        Fault::PowerCutWithinStep,
        Fault::PowerCutOnAcknowledgement,
        Fault::Pause,
        Fault::LateMessages,
        Fault::Stutter,
        Fault::Partition,
        Fault::OneWayPartition,
        Fault::BrokenLinks,
        Fault::ClockJump,
        Fault::FullDisk,
        Fault::FailedSync,
        Fault::FailedWriteback,
        Fault::EmptyDisk,
        Fault::OldDisk,
        Fault::CorruptDisk,
        Fault::Outage,
        Fault::Amnesia,
        Fault::DeposedLeader,
        Fault::ForeignDisk,
        Fault::ReplacedHost,
    ];
}

/// Injects the faults of one phase.
pub(crate) struct Nemesis<'a> {
    pub(crate) cluster: &'a Cluster,
    pub(crate) faults: &'a [Fault],
    pub(crate) end: Duration,
    /// Which of each log's three replicas may lose what it has synced.
    pub(crate) lossy_replica: usize,
}

impl Nemesis<'_> {
    /// Causes one fault after another, until the phase's end. Several of these run at once.
    pub(crate) async fn inject_faults(&self, mut rng: Rng) {
        while self.cluster.now() < self.end {
            self.sleep_up_to(&mut rng, MAX_FAULT_TIME / 4).await;
            let Some(&fault) = rng.choice(self.faults) else { continue };
            let nodes = self.targets(&mut rng);
            self.inject(&mut rng, fault, nodes).await;
        }
    }

    async fn inject(&self, rng: &mut Rng, fault: Fault, nodes: Vec<NodeId>) {
        let cluster = self.cluster;
        let each =
            |act: &mut dyn FnMut(&mut World, NodeId)| nodes.iter().for_each(|&node| act(&mut cluster.world(), node));
        use Fault::{
            Amnesia, AmnesiaInDrain, DeposedLeader, FailedWriteback, ForeignDisk, Outage, PowerCutOnAcknowledgement,
            ReplacedHost, RestartInAbsence,
        };
        if !matches!(
            fault,
            PowerCutOnAcknowledgement
                | FailedWriteback
                | Outage
                | Amnesia
                | AmnesiaInDrain
                | DeposedLeader
                | ForeignDisk
                | ReplacedHost
                | RestartInAbsence
        ) {
            self.announce(fault, &nodes);
        }
        // Half of all partitions are partial, so that some nodes hear both sides.
        let reach = if rng.bool() { 1.0 } else { 0.5 };
        match fault {
            Fault::Kill => each(&mut World::kill),
            Fault::PowerCut => each(&mut World::cut_power),
            Fault::PowerCutWithinStep => each(&mut |world, node| world.disk(node).lose_power_after(rng.u64(..20))),
            Fault::Pause => each(&mut World::pause),
            Fault::LateMessages => {
                let delay = random_duration(rng, MAX_DELAY);
                each(&mut |world, node| world.delay_messages(node, delay));
            }
            Fault::Stutter => return self.stutter(rng, &nodes).await,
            Fault::Partition => self.partition(&nodes, [true, true], reach),
            Fault::OneWayPartition => {
                self.partition(&nodes, if rng.bool() { [true, false] } else { [false, true] }, reach)
            }
            Fault::BrokenLinks => return each(&mut |world, node| world.break_links(node, rng.f32())),
            Fault::ClockJump => {
                return each(&mut |world, node| world.set_clock_error(node, rng.i64(-1000..1000) << rng.u8(..24)));
            }
            Fault::FullDisk => each(&mut |world, node| world.disk(node).limit_free_bytes(Some(rng.u64(..5000)))),
            Fault::FailedSync => each(&mut |world, node| world.disk(node).fail_next_sync()),
            Fault::FailedWriteback => return self.fail_writeback(rng).await,
            Fault::EmptyDisk | Fault::OldDisk | Fault::CorruptDisk => self.damage(rng, fault, &nodes).await,
            Fault::PowerCutOnAcknowledgement => return self.cut_power_on_acknowledgement(rng).await,
            Fault::Outage => return self.outage(rng).await,
            Fault::Amnesia => return self.amnesia(rng).await,
            Fault::AmnesiaInDrain => return self.amnesia_in_drain(rng).await,
            Fault::DeposedLeader => return self.depose_leader(rng).await,
            Fault::ForeignDisk => return self.foreign_disk(rng).await,
            Fault::ReplacedHost => return self.replace_host(rng).await,
            Fault::RestartInAbsence => return self.restart_in_absence(rng).await,
        }
        self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        self.heal(&nodes, matches!(fault, Fault::Partition | Fault::OneWayPartition));
    }

    /// Mostly one node, and a log server as often as not; or else all that share a kind or a host, or any few, or all.
    fn targets(&self, rng: &mut Rng) -> Vec<NodeId> {
        let (nodes, layout) = (self.cluster.nodes(), self.cluster.started.borrow());
        let one = if rng.bool() { self.replicas(rng)[rng.usize(..3)] } else { nodes[rng.usize(..nodes.len())] };
        match (rng.u8(..12), &layout.node(one).kind) {
            (0 | 1, NodeKind::Log { .. }) if self.cluster.spec.scales_logs => {
                let set = self.replicas(rng);
                rng.choose_multiple(set, 2 + usize::from(one.0 % 2 == 0))
            }
            (0 | 1, NodeKind::Log { logs }) => {
                rng.choose_multiple(self.cluster.replicas(logs[0]), 2 + usize::from(one.0 % 2 == 0))
            }
            (0 | 1, NodeKind::Program { program, .. }) => layout.copies(Publisher::Program(*program)),
            (0 | 1, NodeKind::Query { shard, .. }) => layout.evaluators(*shard),
            (2, _) => nodes.into_iter().filter(|_| rng.bool()).collect(),
            (3, NodeKind::Log { .. }) => nodes,
            (3, _) => nodes.into_iter().filter(|&node| !self.cluster.is_log_server(node)).collect(),
            (4..8, _) if self.cluster.spec.has_hosts => {
                self.cluster.machines_on(self.cluster.host_of(one, &layout.node(one).host))
            }
            _ => vec![one],
        }
    }

    /// The three servers of some log.
    pub(crate) fn replicas(&self, rng: &mut Rng) -> [NodeId; 3] {
        if self.cluster.spec.scales_logs {
            return rng.choice(self.cluster.log_sets()).expect("a set");
        }
        let logs = self.cluster.nodes().into_iter().filter_map(|node| self.cluster.logs_at(node).first().copied());
        let log = rng.choice(Vec::from_iter(logs)).expect("a log");
        self.cluster.replicas(log)
    }

    /// Cuts a side off from each other node with the chance `reach`.
    pub(crate) fn partition(&self, side: &[NodeId], [outward, inward]: [bool; 2], reach: f32) {
        let others = self.cluster.machines().into_iter().filter(|node| !side.contains(node));
        let mut world = self.cluster.world();
        for other in others {
            if world.rng().f32() < reach {
                side.iter().filter(|_| outward).for_each(|&node| world.block(node, other));
                side.iter().filter(|_| inward).for_each(|&node| world.block(other, node));
            }
        }
    }

    async fn stutter(&self, rng: &mut Rng, nodes: &[NodeId]) {
        let cluster = self.cluster;
        let (end, standing) =
            (self.end.min(cluster.now() + random_duration(rng, MAX_FAULT_TIME)), MAX_DELAY / rng.u32(1..8));
        while cluster.now() < end {
            nodes.iter().for_each(|&node| cluster.world().pause(node));
            cluster.sleep_until(end.min(cluster.now() + standing)).await;
            nodes.iter().for_each(|&node| cluster.world().resume(node));
            cluster.sleep_until(end.min(cluster.now() + standing / 5)).await;
        }
    }

    pub(crate) async fn damage(&self, rng: &mut Rng, fault: Fault, nodes: &[NodeId]) {
        let expendable = |node: &&NodeId| self.cluster.seat(**node).is_none_or(|seat| seat == self.lossy_replica);
        let backup = |&node| (node, self.cluster.world().disk(node).snapshot());
        let backups: Vec<_> = nodes.iter().filter(expendable).map(backup).collect();
        if fault == Fault::OldDisk {
            self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        }
        tracing::info!("the disks of {:?} are damaged", Vec::from_iter(backups.iter().map(|(node, _)| node.0)));
        if fault == Fault::CorruptDisk {
            for &(node, _) in &backups {
                (0..rng.u8(1..4)).for_each(|_| self.cluster.world().disk(node).corrupt());
            }
            // The node runs on for a while, but must have found the damage before another replica's disk may be lost.
            self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        }
        let mut world = self.cluster.world();
        for (node, backup) in backups {
            world.kill(node);
            let disk = world.disk(node);
            match fault {
                Fault::EmptyDisk => disk.wipe(),
                Fault::OldDisk => {
                    disk.roll_back(backup);
                    // A copy of the files, or a snapshot of the volume.
                    rng.bool().then(|| disk.restore(disk.image()));
                }
                _ => {}
            }
        }
    }

    async fn fail_writeback(&self, rng: &mut Rng) {
        let (cluster, replicas) = (self.cluster, self.replicas(rng));
        self.announce(Fault::FailedWriteback, &replicas);
        for node in replicas {
            cluster.world().kill(node);
            cluster.world().disk(node).fail_writeback();
            cluster.start(node);
        }
        self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        replicas.iter().for_each(|&node| cluster.world().cut_power(node));
        self.heal(&replicas, false);
    }

    async fn cut_power_on_acknowledgement(&self, rng: &mut Rng) {
        let (cluster, replicas) = (self.cluster, self.replicas(rng));
        let before = cluster.history().acknowledged_writes();
        cluster.wait(self.end, || (cluster.history().acknowledged_writes() > before).then_some(())).await;
        self.announce(Fault::PowerCutOnAcknowledgement, &replicas);
        replicas.iter().for_each(|&node| cluster.world().cut_power(node));
        self.sleep_up_to(rng, MAX_FAULT_TIME / 10).await;
        self.heal(&replicas, false);
    }

    async fn outage(&self, rng: &mut Rng) {
        let (cluster, mut replicas) = (self.cluster, self.replicas(rng));
        rng.shuffle(&mut replicas);
        let [down, restarted, _] = replicas;
        self.announce(Fault::Outage, &[down, restarted]);
        cluster.world().kill(down);
        cluster.world().kill(restarted);
        cluster.world().note(restarted).clear();
        cluster.start(restarted);
        let (began, deaths) = (cluster.now(), cluster.world().deaths(down));
        let version = cluster.catalog().version;
        let none_moves = || cluster.all_know(&replicas);
        let (none_was_moving, twins) = (none_moves(), cluster.impostors.twins_ended());
        self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        // Another fault's end may have started it meanwhile, or another machine may have had a replica's seat.
        if cluster.world().is_down(down)
            && cluster.world().deaths(down) == deaths
            && none_was_moving
            && none_moves()
            && twins == cluster.impostors.twins_started()
        {
            cluster
                .history()
                .outages
                .push(Outage { logs: cluster.logs_kept_at(down, version), time: began..cluster.now() });
        }
        self.heal(&[down], false);
    }

    async fn amnesia(&self, rng: &mut Rng) {
        let (cluster, mut replicas) = (self.cluster, self.replicas(rng));
        replicas.rotate_left(self.lossy_replica);
        rng.shuffle(&mut replicas[1..]);
        let [wiped, behind, intact] = replicas;
        self.announce(Fault::Amnesia, &replicas);
        for other in [wiped, intact] {
            cluster.world().block(other, behind);
        }
        self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        cluster.world().kill(wiped);
        cluster.world().disk(wiped).wipe();
        cluster.world().break_links(behind, 1.0);
        cluster.start(wiped);
        // The intact replica goes either at once, or just after it has told the wiped one where the log ends.
        if rng.bool() {
            cluster.world().heal();
            self.sleep_up_to(rng, MAX_FAULT_TIME / 100).await;
        }
        cluster.world().pause(intact);
        cluster.world().heal();
        self.sleep_up_to(rng, MAX_FAULT_TIME).await;
        self.heal(&[intact], false);
    }

    pub(crate) async fn amnesia_in_drain(&self, rng: &mut Rng) {
        let (cluster, mut replicas) = (self.cluster, self.replicas(rng));
        replicas.rotate_left(self.lossy_replica);
        rng.shuffle(&mut replicas[1..]);
        let ([wiped, behind, leaving], id) = (replicas, World::node(replicas[2]));
        let is_about_to_move = async {
            cluster.wait(self.end, || cluster.catalog().leaving.contains(&id).then_some(())).await;
        };
        alongside(is_about_to_move, hosts::drain(cluster, &mut rng.fork(), &cluster.node(leaving).host)).await;
        self.announce(Fault::AmnesiaInDrain, &replicas);
        for other in [wiped, leaving] {
            cluster.world().block(other, behind);
        }
        let has_moved = || (!cluster.nodes().contains(&leaving)).then_some(());
        cluster.wait(self.end.min(cluster.now() + MAX_FAULT_TIME / 2), has_moved).await;
        cluster.world().kill(wiped);
        cluster.world().disk(wiped).wipe();
        cluster.world().break_links(behind, 1.0);
        self.heal(&[wiped], true);
    }

    /// A query that is made at one gateway must be honoured at once by the other, or not answered for.
    async fn depose_leader(&self, rng: &mut Rng) {
        let (cluster, replicas) = (self.cluster, self.cluster.replicas(Publisher::Registry));
        let leads = |node: &NodeId| {
            let leading = cluster.world().try_role::<LogServer>(*node).map(LogServer::leading);
            leading.into_iter().flatten().any(|(log, _)| log == Publisher::Registry)
        };
        let Some(deposed) = replicas.iter().copied().find(leads) else { return };
        let (misled, other) = (cluster.gateways()[0], cluster.gateways()[1]);
        self.announce(Fault::DeposedLeader, &[deposed, misled]);
        cluster.world().pause(deposed);
        self.partition(&[deposed, misled], [true, true], 1.0);
        while cluster.now() < self.end && !replicas.iter().filter(|&&node| node != deposed).any(leads) {
            cluster.sleep(POLL_INTERVAL).await;
        }
        let (name, query) = (format!("at-{}", cluster.now().as_nanos()), cluster.spec.query(rng, "dee"));
        let request = Request::register(&cluster.network, query.tenant.into(), name.clone(), query.text());
        let reply = Exchange::at(cluster, other, request.expect("a sound query")).next(self.end).await;
        cluster.world().resume(deposed);
        if let Some(Reply::Registered { .. }) = reply {
            let watch = Watch {
                tenant: query.tenant.into(),
                queries: vec![name],
                begin: WatchStart::Acked,
                stale_ok: false,
                notices: false,
                partial_ok: false,
                replay: cutwater_gateway::Replay::No,
                progress: POLL_INTERVAL,
                window: usize::from(u16::MAX),
            };
            let reply = Exchange::at(cluster, misled, Request::Watch(watch)).next(self.end).await;
            assert_ne!(reply.as_ref().and_then(code), Some(ErrorCode::UnknownQuery), "a new query is not honoured");
        }
        self.heal(&[deposed], true);
    }

    pub(crate) fn announce(&self, fault: Fault, nodes: &[NodeId]) {
        let started = self.cluster.started.borrow();
        let names =
            Vec::from_iter(nodes.iter().map(|node| started.nodes.get(node).map_or("a supervisor", |it| &it.name)));
        tracing::info!("{fault:?} of {names:?}");
        self.cluster.history().faults += 1;
    }

    /// Lets some time pass, within the phase.
    pub(crate) async fn sleep_up_to(&self, rng: &mut Rng, longest: Duration) {
        self.cluster.sleep_until(self.end.min(self.cluster.now() + random_duration(rng, longest))).await;
    }

    /// Brings nodes back, and perhaps the network.
    pub(crate) fn heal(&self, nodes: &[NodeId], network: bool) {
        tracing::info!("heals {:?}, network: {network}", Vec::from_iter(nodes.iter().map(|node| node.0)));
        let cluster = self.cluster;
        if network {
            cluster.world().heal();
        }
        for &node in nodes {
            cluster.world().disk(node).repair();
            cluster.follow_advice(node);
            cluster.world().delay_messages(node, Duration::ZERO);
            cluster.world().resume(node);
            cluster.start(node);
        }
    }
}
