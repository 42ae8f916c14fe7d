//! Random traffic under random faults. `SEEDS=0..10000` searches longer.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use cutwater_log::Settings;
use cutwater_protocol::log::{Reply, Request};
use cutwater_runtime::{
    NodeId,
    simulated::{Latencies, Snapshot},
};
use cutwater_topology::SourceId;

use crate::{
    client::TestClient,
    cluster::{Cluster, SECOND, idempotency_key, padding, rows},
};

const SOURCES: usize = 3;
const STEPS: usize = 600;

struct Run {
    cluster: Cluster,
    backups: BTreeMap<NodeId, Snapshot>,
    /// The server whose disk went back last. No other may until it has recovered.
    damaged: Option<NodeId>,
    /// The machines of the servers that have moved, on which they run on.
    replaced: Vec<NodeId>,
}

impl Run {
    fn draw(&mut self, below: usize) -> usize {
        self.cluster.world.rng().usize(..below)
    }

    fn write(&mut self) {
        let (source, mut transaction) = (SourceId(self.draw(SOURCES)), self.cluster.transaction());
        transaction.deletes.push((1, rows([self.draw(8) as i64, self.draw(8) as i64])));
        transaction.inserts.push((1, rows([self.draw(8) as i64, self.draw(8) as i64])));
        if self.draw(20) == 0 {
            transaction.inserts.push((2, padding(self.draw(4) as i64, 140_000)));
        }
        if self.draw(2) == 0 {
            transaction.idempotency_key = idempotency_key(&format!("{:?}", transaction.inserts[0]), 1);
        }
        if self.draw(5) == 0 {
            let other = SourceId(self.draw(SOURCES));
            let latest = self.cluster.client().checker.acknowledged.keys().rfind(|(source, _)| *source == other);
            transaction.follows.extend(latest);
        }
        self.cluster.send(Request::Write { source, batch: transaction.into() });
    }

    fn inject_fault(&mut self) {
        let (server, other) = (self.draw(self.cluster.servers.len()), self.draw(self.cluster.client.0 + 1));
        let fault = self.draw(20);
        self.inflict(fault, self.cluster.servers[server], other);
    }

    fn inflict(&mut self, fault: usize, server: NodeId, other: usize) {
        let peer = self.cluster.servers.get(other).copied();
        let (peer, other) = (peer.unwrap_or(self.cluster.client), NodeId(other));
        let world = &mut self.cluster.world;
        self.damaged.take_if(|&mut damaged| Cluster::has_recovered(world, damaged));
        match fault {
            0 => world.restart(server),
            1 => world.cut_power(server),
            2 => world.disk(server).lose_power_after(other.0 as u64 * 7),
            3 => world.disk(server).fail_next_sync(),
            4 if world.is_running(server) => world.pause(server),
            5 => world.isolate(&[server]),
            6 if peer != server => world.block(server, peer),
            7 => world.break_links(server, 0.5),
            8 => world.set_clock_error(server, (other.0 as i64 - 2) * 86_400_000),
            9 => drop(self.backups.insert(server, world.disk(server).snapshot())),
            10..14 if self.damaged.is_none_or(|damaged| damaged == server) => {
                self.damaged = Some(server);
                world.kill(server);
                match self.backups.get(&server) {
                    Some(backup) if fault == 10 => {
                        world.disk(server).roll_back(backup.clone());
                        (other.0 % 2 == 0).then(|| world.disk(server).restore(world.disk(server).image()));
                    }
                    _ if fault == 11 => world.disk(server).wipe(),
                    _ => (0..3).for_each(|_| world.disk(server).corrupt()),
                }
                world.start(server);
            }
            14 if other.0 == 0 => self.cluster.servers.iter().for_each(|&server| world.cut_power(server)),
            15 => self.cluster.with_client(TestClient::read_afresh),
            _ => self.heal(),
        }
    }

    /// Moves a server, which counts as the loss of its disk, or spreads the news of a move, or troubles a replaced server.
    fn inject_move(&mut self) {
        let (seat, choice) = (self.draw(self.cluster.servers.len()), self.draw(8));
        let (server, world) = (self.cluster.servers[seat], &mut self.cluster.world);
        self.damaged.take_if(|&mut damaged| Cluster::has_recovered(world, damaged));
        match (choice, world.rng().choice(self.replaced.iter().copied())) {
            (0 | 1, _) if self.damaged.is_none_or(|damaged| damaged == server) => {
                self.replaced.push(server);
                self.damaged = Some(self.cluster.move_server(NodeId(seat)));
            }
            (2, Some(replaced)) => world.pause(replaced),
            (3, Some(replaced)) => world.resume(replaced),
            (4, Some(replaced)) => world.restart(replaced),
            (5, _) => self.cluster.tell_of_moves(self.cluster.client),
            _ => self.cluster.tell_of_moves(server),
        }
    }

    /// Takes a server away for long, and troubles the others before, during and after its return.
    /// Returns how often one has started in its absence.
    fn inject_absence(&mut self) -> usize {
        let (absent, kind, steps) = (self.draw(3), self.draw(3), 15 + self.draw(50));
        let (machine, mut starts) = (self.cluster.servers[absent], 0);
        match kind {
            0 => self.cluster.world.cut_power(machine),
            1 => self.cluster.world.pause(machine),
            _ => self.cluster.world.isolate(&[machine]),
        }
        for step in 0..steps + self.draw(30) {
            (step == steps).then(|| self.heal());
            self.write();
            let seat = (absent + 1 + self.draw(2)) % 3;
            let server = self.cluster.servers[seat];
            // At first the others are mostly left to commit what it lacks.
            if self.draw(if step >= 10 { 5 } else { 40 }) == 0 {
                let fault = [0, 0, 1, 2, 7, 9, 9, 10, 10, 10, 11, 12][self.draw(12)];
                let other = self.draw(4) | usize::from(self.draw(4) > 0);
                self.inflict(fault, server, other);
                self.cluster.world.start(server);
                starts += usize::from([0, 1, 10].contains(&fault) && step < steps);
            }
            let longest = if step < steps { 400 } else { 100 };
            let pause = Duration::from_millis(self.draw(longest) as u64);
            self.cluster.world.run_for(pause);
        }
        self.heal();
        starts
    }

    fn heal(&mut self) {
        self.cluster.world.heal();
        for &server in &self.cluster.servers {
            self.cluster.world.disk(server).repair();
            self.cluster.world.resume(server);
            self.cluster.world.start(server);
        }
    }
}

/// Returns the world's digest.
fn run(seed: u64, with_moves: bool) -> u32 {
    let settings = Settings { retention: SECOND * [2, 10, 600][seed as usize % 3], ..Settings::default() };
    let cluster = Cluster::of(seed, 3 + usize::from(seed.is_multiple_of(5)), SOURCES, settings);
    let mut run = Run { cluster, backups: BTreeMap::new(), damaged: None, replaced: Vec::new() };
    run.cluster.world.set_latencies(if seed.is_multiple_of(2) { Latencies::ROUGH } else { Latencies::CALM });
    let calm = 5 + run.draw(40);
    for _ in 0..STEPS {
        if run.draw(calm) == 0 {
            run.inject_fault()
        } else {
            run.write()
        }
        if with_moves && run.draw(calm) == 0 {
            run.inject_move();
        }
        let longest = if run.draw(3) == 0 { 600 } else { 5 };
        let pause = Duration::from_millis(run.draw(longest) as u64);
        run.cluster.world.run_for(pause);
    }
    converge(run, with_moves)
}

/// Heals all, and checks that all replicas have every write. Returns the world's digest.
fn converge(mut run: Run, with_moves: bool) -> u32 {
    run.heal();
    let Run { mut cluster, .. } = run;
    if with_moves {
        // A server that has yet to meet a fault of its disk may stop, and forget what it was told.
        for _ in 0..2 {
            cluster.servers.clone().into_iter().chain([cluster.client]).for_each(|at| cluster.tell_of_moves(at));
            cluster.world.run_for(SECOND);
        }
    }
    cluster.settle();
    for source in (0..SOURCES).map(SourceId) {
        let mut transaction = cluster.transaction();
        transaction.idempotency_key = idempotency_key("last", 1);
        assert!(matches!(cluster.ask(Request::Write { source, batch: transaction.into() }), Reply::Written(..)));
    }
    cluster.settle();
    let unexplained =
        cluster.world.fatal_errors().iter().find(|(_, reason)| !reason.contains("input or output failed"));
    assert_eq!(unexplained, None);
    cluster.world.digest()
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..30 };
    let (first, end) = seeds.split_once("..").expect("SEEDS=FIRST..END");
    first.parse().expect("a number")..end.parse().expect("a number")
}

#[test]
fn no_fault_loses_or_repeats_a_write_and_all_replicas_converge() {
    for seed in seeds() {
        run(seed, false);
    }
}

#[test]
fn nor_does_any_while_servers_move_and_their_predecessors_run_on() {
    for seed in seeds() {
        run(seed, true);
    }
}

#[test]
fn nor_while_one_server_is_absent_and_the_others_restart() {
    let mut starts = 0;
    for seed in seeds() {
        let retention = SECOND * [2, 10, 600][seed as usize % 3];
        let cluster = Cluster::of(seed, 3, SOURCES, Settings { retention, ..Settings::default() });
        let mut run = Run { cluster, backups: BTreeMap::new(), damaged: None, replaced: Vec::new() };
        run.cluster.world.set_latencies(if seed.is_multiple_of(2) { Latencies::ROUGH } else { Latencies::CALM });
        let with_moves = seed % 4 < 2;
        for _ in 0..8 {
            starts += run.inject_absence();
            (0..3).filter(|_| with_moves).for_each(|_| run.inject_move());
            let calm = Duration::from_millis(run.draw(4000) as u64);
            run.cluster.world.run_for(calm);
        }
        converge(run, with_moves);
    }
    assert!(starts >= seeds().count() / 2, "only {starts} servers have started in an absence");
    println!("{starts} servers have started in an absence");
}

#[test]
fn a_seed_repeats_exactly() {
    for with_moves in [false, true] {
        assert_eq!(run(0, with_moves), run(0, with_moves));
    }
}
