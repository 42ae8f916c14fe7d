//! Stories of a program at the edge of its limits, whose data is replaced, and which is rebuilt at random cuts.

use std::{ops::Range, time::Duration};

use cutwater_gateway::{Request, WatchStart};
use cutwater_protocol::{Cut, Position, log::Transaction, report::Failure};
use cutwater_rows::Sign;
use cutwater_runtime::simulated::World;
use cutwater_topology::{Network, Placement, ProgramId, Publisher, SourceId};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, alongside},
    failures::{symbol, tests::await_failures},
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::{ask, first_event, rows, status},
    scenario::fail_on_timeout,
    writer::encode,
};

const MEMORY: u64 = 128 << 10;
const RETENTION: Duration = Duration::from_secs(3);
/// How many rows one write has.
const STEP: usize = 20;

/// Each has a row for the view for each row of its input, and a kind of state of its own.
const RULES: [&str; 4] = [
    "e(t, a, b) :- l(t, a, b), l(t, c, _), n = range(0, 2), strlen(c) > n + strlen(b) - 60.",
    "e(t, a, b) :- l(t, a, b).",
    "e(t, a, least) :- l(t, a, _), least = min b : { l(t, _, b) }.",
    ".decl n(a: symbol, n: number) n(a, 0) :- l(_, a, _). n(a, n + 1) :- n(a, n), n < 3. e(t, a, b) :- l(t, a, b), n(a, 3).",
];

struct Story {
    cluster: Cluster,
    /// The numbers of the rows that the source has, and how many writes it has had.
    present: Range<usize>,
    position: u64,
    /// The latest cut of an answer.
    served: Cut,
}

impl Story {
    fn start(rule: &str, workers: u32, seed: u64) -> Story {
        let rules = format!(".decl l, e{COLUMNS} .input l .output e {rule}");
        let programs = vec![Program { rules, workers, inputs: vec![vec![(0, 0)]], runs_away: false }];
        let views = vec![View { from: vec![(1, 0)], public: true }];
        let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
        let mut network = Network::check(&spec.definition()).unwrap();
        network.programs.values_mut().for_each(|program| program.memory = MEMORY);
        let placement = Placement { shards: Some(1), ..Placement::default() };
        let cluster = Cluster::of(World::new(seed), network, spec, &placement, RETENTION);
        cluster.program_mode.set(Some(false));
        cluster.replay_steps.set(u32::MAX);
        let text = ".decl answer(n: number) .output answer answer(n) :- n = count : { v0(_, _, _) }.".into();
        let register = Request::register(&cluster.network, "ada".into(), "q".into(), text).unwrap();
        cluster.block_on(async { drop(ask(&cluster, register).await) });
        Story { cluster, present: 0..0, position: 0, served: Cut(0) }
    }

    /// Has the source hold these rows.
    fn write(&mut self, next: Range<usize>) {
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

    /// Waits for the right answer to the last write, or else for a failure.
    fn settle(&mut self) -> Option<Failure> {
        let (cluster, mut failure) = (&self.cluster, None);
        let is_answered = std::cell::Cell::new(false);
        let answer = async {
            let at_least = vec![(SourceId(0), Position(self.position))];
            let (header, pieces) = first_event(cluster, "ada", WatchStart::Answer { at_least }).await;
            assert_eq!(format!("{:?}", rows(pieces)[0].1), format!("[Number({})]", self.present.len()));
            self.served = header.cut;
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
        failure
    }

    /// Starts both copies again at once, some of their processes with empty disks, after some time for the floor to rise.
    fn rebuild(&self, rng: &mut Rng) {
        self.cluster.block_on(self.cluster.sleep(RETENTION * rng.u32(..3)));
        let loses_all = rng.bool();
        for node in self.cluster.layout.copies(Publisher::Program(ProgramId(0))) {
            self.cluster.world().kill(node);
            (loses_all || rng.u8(..4) == 0).then(|| self.cluster.world().disk(node).wipe());
            self.cluster.start(node);
        }
    }

    fn recover(&self) {
        self.cluster.block_on(await_failures(&self.cluster, 0));
    }
}

/// It grows until it fails, shrinks a little, and then has all its rows replaced twice over.
fn grow_and_churn(rule: &str, workers: u32, seed: u64) {
    let (rng, mut story) = (&mut Rng::with_seed(seed), Story::start(rule, workers, seed));
    let failure = loop {
        story.write(0..story.present.end + STEP);
        if let Some(failure) = story.settle() {
            break failure;
        }
        if rng.u8(..3) == 0 {
            story.rebuild(rng);
        }
    };
    assert!(failure.cut > story.served, "{rule} on {workers} has a gap at a served cut: {failure:?}");

    let size = (story.present.len() - STEP) * 17 / 20;
    story.write(0..size);
    story.recover();
    while story.present.start < 2 * size {
        let replaced = rng.usize(1..=STEP);
        story.write(story.present.start + replaced..story.present.end + replaced);
        assert_eq!(story.settle(), None, "{rule} on {workers} fails with {size} rows, with which it had passed");
        if rng.u8(..20) == 0 {
            story.rebuild(rng);
        }
    }
}

#[test]
fn what_has_passed_fails_neither_by_garbage_nor_by_a_rebuild() {
    (0..).zip(RULES).for_each(|(seed, rule)| grow_and_churn(rule, 1, seed));
}

#[test]
fn nor_does_it_with_workers() {
    (0..).zip(RULES).for_each(|(seed, rule)| grow_and_churn(rule, 2, seed));
}

/// The copies that start count far more than those did that served the cuts.
#[test]
fn a_gap_begins_at_no_cut_that_was_served_however_the_copies_count() {
    for (workers, seed) in [1, 2].into_iter().flat_map(|workers| (0..4).map(move |seed| (workers, seed))) {
        let (rng, mut story) = (&mut Rng::with_seed(seed), Story::start(RULES[1], workers, seed));
        story.cluster.is_short_of_memory.set(true);
        for writes in 1..10 {
            story.write(0..writes * STEP);
            if let Some(failure) = story.settle() {
                assert!(failure.cut > story.served, "{failure:?}");
                break;
            }
            story.rebuild(rng);
        }
    }
}

/// Every trial begins with a snapshot or with deltas that are many times the memory, and that cancel but for a few rows.
#[test]
fn only_the_net_effect_of_a_load_counts() {
    for workers in [1, 2] {
        let mut story = Story::start(RULES[1], workers, 0);
        story.write(0..30_000);
        assert!(story.settle().is_some());
        story.write(29_900..30_000);
        story.recover();
        assert_eq!(story.settle(), None);
    }
}
