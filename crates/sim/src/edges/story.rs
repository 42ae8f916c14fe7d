//! The cluster of the stories of a program at its limits, and their steps.

use std::{cell::Cell, ops::Range, time::Duration};

use cutwater_gateway::{Request, WatchStart};
use cutwater_protocol::{
    Cut, Position,
    log::{Status, Transaction},
    report::Failure,
};
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Network, Placement, ProgramId, Publisher, SourceId};
use fastrand::Rng;

use super::{LOW_ULIMIT, MEMORY, RETENTION, RULES, STEP};
use crate::{
    cluster::{Cluster, alongside},
    failures::{Failures, symbol, tests::await_failures},
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::{ask, first_event, rows, status},
    scenario::fail_on_timeout,
    writer::encode,
};

pub(super) struct Story {
    pub(super) cluster: Cluster,
    /// The numbers of the rows that the source has, and how many writes it has had.
    pub(super) present: Range<usize>,
    pub(super) position: u64,
    /// The latest cut of an answer.
    pub(super) served: Cut,
}

impl Story {
    pub(super) fn start(rule: &str, workers: u32, seed: u64) -> Story {
        Story::start_with(Failures::Never, rule, workers, seed)
    }

    pub(super) fn start_with(failures: Failures, rule: &str, workers: u32, seed: u64) -> Story {
        Story::start_on(None, failures, rule, workers, seed)
    }

    pub(super) fn start_on(
        log_servers: Option<usize>,
        failures: Failures,
        rule: &str,
        workers: u32,
        seed: u64,
    ) -> Story {
        let rules = format!(".decl l, e{COLUMNS} .input l .output e {rule}");
        let programs = vec![Program { rules, workers, inputs: vec![vec![(0, 0)]], runs_away: false }];
        let views = vec![View { from: vec![(1, 0)], public: true }];
        let spec = RandomNetwork { sources: 1, programs, views, failures, ..RandomNetwork::default() };
        let mut network = Network::check(&spec.definition()).unwrap();
        network.programs.values_mut().for_each(|program| program.memory = MEMORY);
        let placement = Placement { shards: Some(1), log_servers, ..Placement::default() };
        let cluster = Cluster::of(World::new(seed), network, spec, &placement, RETENTION);
        cluster.program_mode.set(Some(false));
        cluster.replay_steps.set(u32::MAX);
        let text = ".decl answer(n: number) .output answer answer(n) :- n = count : { v0(_, _, _) }.".into();
        let register = Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap();
        cluster.block_on(async { drop(ask(&cluster, register).await) });
        Story { cluster, present: 0..0, position: 0, served: Cut(0) }
    }

    /// Has the source hold these rows.
    pub(super) fn write(&mut self, next: Range<usize>) {
        let changes = |sign, from: &Range<usize>, but: &Range<usize>| {
            let row = |n: usize| [format!("t{}", n / 8), format!("{n:06}"), format!("{n:060}")].map(|it| symbol(&it));
            let rows = Vec::from_iter(from.clone().filter(|n| !but.contains(n)).map(|n| (0, row(n).into())));
            encode(sign, &rows, [0, 1])
        };
        let (inserts, deletes) =
            (changes(Sign::Insert, &next, &self.present), changes(Sign::Delete, &self.present, &next));
        let batch = Transaction { inserts, deletes, ..Transaction::default() }.into();
        fail_on_timeout(&self.cluster, "a write is not taken");
        self.cluster.block_on(async { drop(ask(&self.cluster, Request::Write { source: SourceId(0), batch }).await) });
        (self.present, self.position) = (next, self.position + 1);
    }

    /// The cut of the answer to the last write, which must be right.
    pub(super) async fn answer(&self) -> Cut {
        let at_least = vec![(SourceId(0), Position(self.position))];
        let (header, pieces) = first_event(&self.cluster, "ada", WatchStart::Answer { at_least }).await;
        assert_eq!(format!("{:?}", rows(pieces)[0].1), format!("[Number({})]", self.present.len()));
        header.cut
    }

    pub(super) fn await_answer(&mut self) {
        let mut served = self.served;
        fail_on_timeout(&self.cluster, "there is no answer");
        self.cluster.block_on(async { served = self.answer().await });
        self.served = served;
    }

    /// Waits for that answer, or else for a failure.
    pub(super) fn settle(&mut self) -> Option<Failure> {
        let (cluster, mut failure, mut served) = (&self.cluster, None, self.served);
        let is_answered = Cell::new(false);
        let answer = async {
            served = self.answer().await;
            is_answered.set(true);
        };
        let watch = async {
            while failure.is_none() && !is_answered.get() {
                cluster.sleep(Duration::from_millis(100)).await;
                failure = status(cluster).await.failures.pop_first().map(|(_, (failure, _))| failure);
            }
        };
        fail_on_timeout(cluster, "the program neither goes on nor fails");
        cluster.block_on(alongside(watch, answer));
        self.served = served;
        failure
    }

    /// Starts both copies again at once, some of their processes with empty disks, after some time for the floor to rise.
    pub(super) fn rebuild(&self, rng: &mut Rng) {
        self.cluster.block_on(self.cluster.sleep(RETENTION * rng.u32(..3)));
        let loses_all = rng.bool();
        for node in self.copies() {
            self.cluster.world().kill(node);
            (loses_all || rng.u8(..4) == 0).then(|| self.cluster.world().disk(node).wipe());
            self.cluster.start(node);
        }
    }

    /// Has it grow until it fails.
    pub(super) fn grow(&mut self) -> Failure {
        loop {
            self.write(0..self.present.end + STEP);
            if let Some(failure) = self.settle() {
                return failure;
            }
        }
    }

    /// One whose second copy has fallen silent, and that has then outgrown its memory by a little. Its results go in small steps.
    pub(super) fn alone_beyond_its_memory() -> (Story, NodeId) {
        let mut healthy = Story::start(RULES[1], 1, 0);
        healthy.grow();
        let mut story = Story::start(RULES[1], 1, 0);
        let [first, second] = story.copies()[..] else { panic!("two copies") };
        story.cluster.program_mode.set(Some(true));
        story.cluster.world().restart(first);
        let fitting = healthy.present.end - STEP;
        // So many rows are sure to fit only if they come as they did to the other.
        for end in (STEP..fitting).step_by(STEP) {
            story.write(0..end);
            assert_eq!(story.settle(), None);
        }
        story.write(0..fitting);
        assert_eq!(story.settle(), None);
        story.cluster.world().pause(second);
        story.cluster.block_on(story.cluster.sleep(2 * RETENTION));
        story.write(healthy.present);
        (story, first)
    }

    /// Starts some processes again with empty disks, and with at most so much memory.
    pub(super) fn starve(&self, nodes: &[NodeId], memory: u64) {
        self.cluster.ulimit.set(memory);
        for &node in nodes {
            self.cluster.world().kill(node);
            self.cluster.world().disk(node).wipe();
            self.cluster.start(node);
        }
        self.sleep(Duration::from_millis(100));
        self.cluster.ulimit.set(u64::MAX);
    }

    pub(super) fn sleep(&self, duration: Duration) {
        fail_on_timeout(&self.cluster, "time does not pass");
        self.cluster.block_on(self.cluster.sleep(duration));
    }

    /// The program's failure, once it is named.
    pub(super) fn failure(&self) -> Failure {
        let mut failures = Default::default();
        self.cluster.block_on(async {
            await_failures(&self.cluster, 1).await;
            failures = status(&self.cluster).await.failures;
        });
        failures.pop_first().unwrap().1.0
    }

    /// One that has served many rows from each worker, under this `ulimit`. The floor is at a cut with as many, or else with few.
    pub(super) fn grown(workers: u32, ulimit: u64, has_floor_followed: bool) -> Story {
        let mut story = Story::start(RULES[1], workers, 0);
        story.starve(&story.copies(), ulimit);
        story.write(0..1);
        story.sleep(3 * RETENTION);
        story.write(0..10 * STEP * workers as usize);
        assert_eq!(story.settle(), None);
        story.sleep(3 * RETENTION * u32::from(has_floor_followed));
        story
    }

    pub(super) fn status(&self) -> Status {
        let mut found = None;
        fail_on_timeout(&self.cluster, "there is no status");
        self.cluster.block_on(async { found = Some(status(&self.cluster).await) });
        found.unwrap()
    }

    pub(super) fn restart_logs(&self) {
        self.cluster.replicas(Publisher::Cuts).into_iter().for_each(|replica| self.cluster.world().restart(replica));
    }

    /// The copies lose their streams and most of their memory.
    pub(super) fn starve_as_the_logs_restart(&self) {
        self.copies().into_iter().for_each(|copy| self.cluster.world().kill(copy));
        self.restart_logs();
        self.starve(&self.copies(), LOW_ULIMIT);
    }

    /// The same, and their readers restart too.
    pub(super) fn restart_all_starved(&self) {
        let evaluators = self.cluster.nodes().into_iter().filter(|&it| self.cluster.node(it).kind.shards().is_some());
        evaluators.for_each(|node| self.cluster.world().restart(node));
        self.starve_as_the_logs_restart();
    }

    /// Checks that it is named, has no gap at a served cut even if the logs restart, and goes on once its copies have their memory again.
    pub(super) fn waits_for_more_memory(mut self) {
        self.failure();
        self.restart_logs();
        self.sleep(5 * RETENTION);
        assert!(self.failure().cut > self.served);
        self.starve(&self.copies(), u64::MAX);
        self.recover();
        assert_eq!(self.settle(), None);
        assert_eq!(self.cluster.world().fatal_errors(), []);
    }

    /// The workers of each copy.
    pub(super) fn first_and_second(&self) -> (Vec<NodeId>, Vec<NodeId>) {
        self.copies().into_iter().partition(|&it| !self.cluster.node(it).kind.is_standby())
    }

    pub(super) fn copies(&self) -> Vec<NodeId> {
        self.cluster.layout.copies(Publisher::Program(ProgramId(0)))
    }

    pub(super) fn recover(&self) {
        self.cluster.block_on(await_failures(&self.cluster, 0));
    }
}
