//! The promises of the interface, checked from outside in the manner of Jepsen:
//! clients record what they send and get back while nodes fail
//! under load, and the history is checked against each promise. `docs/guarantees.md` lists them.
//!
//! ```text
//!   writers, readers ─▶ raw_client ─▶ a cluster of `estate/` ◀── nemesis
//!                          └─▶ history ─▶ checker ◀── oracle
//! ```
//!
//! A seed picks the traffic and the faults, but not the timing, so a failure leaves its record behind. The long form is
//! chosen by naming seeds, as in `CUTWATER_SEEDS=100..108`: it tries each for minutes, and must be allowed to mount.

mod checker;
mod disks;
mod history;
mod lanes;
mod nemesis;
mod oracle;
mod raw_client;
mod readers;
mod trial;
mod writers;

use std::{
    env, fs, io,
    ops::Range,
    thread,
    time::{Duration, Instant},
};

use cutwater::Listing;
use cutwater_client::EventKind;
use reqwest::Method;
use serde_json::json;

use self::{
    disks::SmallDisks,
    lanes::Lanes,
    nemesis::Fault,
    oracle::{OPERATOR, TENANTS, TestQuery},
    readers::Reader,
    trial::{Load, Trial},
};
use crate::harness::{printed, wait_for};

const SHORT_RUN: Duration = Duration::from_secs(15);
const LONG_RUN: Duration = Duration::from_secs(150);
/// In the long form, this many clusters run at once.
const PARALLEL_CLUSTERS: usize = 8;
const LARGE_PARALLEL_CLUSTERS: usize = 4;
const LONG_MID_TRANSFER_ROUNDS: usize = 4;
/// A large write then has about 2.5 MB, which is more than a log sends ahead, and 8 MB. A cut may have several times that.
const FEW_LANES: Lanes = Lanes(1200);
const MANY_LANES: Lanes = Lanes(4000);
/// Where tolls change all the time, so many make it hard for a restarted evaluator to catch up.
const TOLLED_LANES: Lanes = Lanes(500);

/// The seeds of the long form, if that was asked for.
fn long_form() -> Option<Range<u64>> {
    let seeds = env::var("CUTWATER_SEEDS").ok()?;
    let range = seeds.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    Some(range.expect("CUTWATER_SEEDS is a range, such as 100..108"))
}

fn parallel_map(seeds: Range<u64>, at_once: usize, try_seed: impl Fn(u64) + Copy + Send) {
    for seeds in Vec::from_iter(seeds).chunks(at_once) {
        thread::scope(|scope| seeds.iter().for_each(|&seed| drop(scope.spawn(move || try_seed(seed)))));
    }
}

#[test]
fn every_promise_holds_under_two_faults_at_once() {
    let Some(seeds) = long_form() else {
        return Trial::start(1).under_load(|it, load| it.inject_random_faults(load, SHORT_RUN));
    };
    let try_seed = |seed: u64| {
        let mut trial = Trial::prepare(seed);
        if seed % 4 == 2 {
            trial.flags.extend(["--replicas", "1"]);
        }
        if seed % 2 == 1 {
            let plan = printed(trial.cluster.command(&["plan", "network.toml"]).args(&trial.flags));
            let nodes = serde_json::from_str::<Vec<Listing>>(&plan).unwrap().into_iter();
            let folders = nodes.map(|node| trial.cluster.path("data/nodes").join(node.name));
            trial.small_disks = Some(SmallDisks::mount(folders.collect()));
        }
        trial.up();
        trial.under_load(|trial, load| trial.inject_random_faults(load, LONG_RUN));
    };
    parallel_map(seeds, PARALLEL_CLUSTERS, try_seed);
}

#[test]
fn every_promise_holds_under_many_short_pauses() {
    let pauses = if long_form().is_some() { 600 } else { 60 };
    Trial::start(10).under_load(|trial, load| trial.stutter(load, pauses));
}

#[test]
fn a_large_write_or_cut_counts_whole_or_not_at_all_whoever_fails_in_the_middle_of_it() {
    let start = |seed: u64, lanes| {
        let mut trial = Trial::prepare(seed);
        (trial.lanes, trial.has_small_tolls) = (lanes, false);
        if seed % 4 == 2 {
            trial.flags.extend(["--replicas", "1"]);
        }
        if seed % 8 == 3 {
            trial.cluster.give_workers(&["reach", "far"], 2);
        }
        trial.up();
        trial
    };
    let Some(seeds) = long_form() else {
        return start(7, FEW_LANES).under_load(|it, load| it.fail_mid_transfer(load, 1));
    };
    parallel_map(seeds, LARGE_PARALLEL_CLUSTERS, |seed| {
        start(seed, if seed % 4 == 1 { MANY_LANES } else { FEW_LANES }).under_load(|trial, load| {
            trial.fail_mid_transfer(load, LONG_MID_TRANSFER_ROUNDS);
            trial.inject_random_faults(load, LONG_RUN / 5);
        });
    });
}

#[test]
fn the_floor_rises_after_faults_in_mid_transfer_while_small_writes_make_large_diffs() {
    let mut trial = Trial::prepare(7);
    trial.lanes = TOLLED_LANES;
    trial.up();
    trial.under_load(|trial, load| trial.fail_mid_transfer(load, 1));
}

#[test]
fn a_replica_that_returns_makes_no_majority_until_it_has_heard_both_others() {
    let all = [Fault::OldDisk, Fault::EmptyDisk, Fault::DamagedDisk, Fault::Kill];
    Trial::start(2).under_load(|trial, load| {
        let mut logs = trial.named(&["log"]);
        for &fault in if long_form().is_some() { &all[..] } else { &all[..1] } {
            trial.outage(load, fault, &logs);
            logs.swap(1, 2);
        }
    });
}

#[test]
fn an_acknowledged_cursor_outlives_the_retention_and_every_derived_disk() {
    Trial::start(3).under_load(|trial, load| {
        let test_queries = TestQuery::open_to(TENANTS[0]);
        let mut sleeper = Reader::new(trial.caller(load, TENANTS[0]), "sleeper", test_queries);
        sleeper.acknowledge_the_present();
        trial.await_floor(load);
        trial.inject_and_heal(load, Fault::EmptyDisk, [trial.derived(), trial.named(&["log-0"])].concat());
        for _ in 0..2 {
            let first = wait_for("an event", || sleeper.roll_back(3).into_iter().next());
            assert!(first.merged && first.kind == EventKind::Diff, "{first:?}");
            trial.restart_all(load);
        }
    });
}

#[test]
fn a_new_secret_voids_tokens_and_cursors_but_no_acknowledgement() {
    let mut trial = Trial::start(9);
    trial.under_load(|_, _| {});
    let before = Load::new(&trial);
    let mut old = Reader::new(trial.caller(&before, TENANTS[0]), "kept", &[TestQuery::Far]);
    let cursor = old.acknowledge_the_present();
    fs::write(trial.cluster.path("data/secret"), "another secret, which is long enough to be one").unwrap();
    trial.restart_all(&before);

    assert_eq!(old.caller.retry(Method::GET, "queries", "").status, 401);
    trial.under_load(|trial, load| {
        let mut new = old.with(trial.caller(load, TENANTS[0]));
        assert_eq!(new.caller.retry(Method::POST, "acks", &new.acknowledgement(&cursor)).status, 410);
        wait_for("an event after the acknowledged cursor", || new.roll_back(3).pop());
    });
}

#[test]
fn a_runaway_is_ended_and_stays_so_through_faults_while_a_large_query_goes_on() {
    // With its side and its count, the square of the long form is just under ten million derived rows.
    // The runaway reaches the default quota in either form. At one row a round, that takes four times the CPU.
    let (side, width) = if long_form().is_some() { (3161, 1) } else { (300, 64) };
    let runaway = format!(".decl n(x: number)\n.output n\nn(x) :- x = range(0, {width}).\nn(x + {width}) :- n(x).\n");
    let large = format!(
        ".decl side(a: number)\nside(a) :- a = range(0, {side}).\n.decl square(a: number, b: number)\n\
         square(a, b) :- side(a), side(b).\n.decl size(n: number)\n.output size\nsize(n) :- n = count : {{ square(_, _) }}.\n"
    );
    Trial::start(4).under_load(|trial, load| {
        let (mut greedy, mut whale) = (trial.caller(load, "greedy"), trial.caller(load, "whale"));
        greedy.retry(Method::PUT, "queries/runaway", &runaway);
        whale.retry(Method::PUT, "queries/large", &large);
        for fault in [Fault::Kill, Fault::EmptyDisk] {
            trial.inject_and_heal(load, fault, trial.named(&["query"]));
            let ended = wait_for("the runaway to end", || greedy.call(Method::GET, "queries/runaway/answer", ""));
            assert_eq!((ended.status, &ended.json()["code"]), (409, &json!("query_failed")));
            let answer = wait_for("the large query", || whale.call(Method::GET, "queries/large/answer", ""));
            assert_eq!(answer.json()["rows"], json!([[side * side]]), "{answer:?}");
        }
        let mut operator = trial.caller(load, OPERATOR);
        wait_for("the metrics to show that the square was really derived", || {
            let metrics = operator.call(Method::GET, "../metrics", "")?.body;
            let rows = metrics.lines().filter(|line| line.starts_with("cutwater_derived_rows{"));
            rows.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())
                .find(|&it| it >= f64::from(side * side))
        });
    });
}

#[test]
fn an_empty_disk_in_place_of_a_lost_one_ends_an_outage_and_loses_no_write() {
    let mut trial = Trial::start(5);
    trial.under_load(|trial, load| {
        let lost = trial.inject(load, Fault::Pause, trial.named(&["log-2"]));
        trial.forget_note("log-1");
        trial.inject_and_heal(load, Fault::Kill, trial.named(&["log-1"]));
        trial.heal(lost);
        trial.inject_and_heal(load, Fault::EmptyDisk, trial.named(&["log-2"]));
        load.await_traffic();
    });
}

#[test]
fn a_tenants_flood_is_spread_out_and_costs_it_no_right_answer_while_nodes_fail() {
    const CONNECTIONS: usize = 200;
    const EACH: usize = 60;
    /// A gateway lets in 1,000 requests at once, and then 4,000 a second.
    const AT_THE_SOONEST: Duration = Duration::from_micros(250 * (CONNECTIONS * EACH - 1001) as u64);
    Trial::start(8).under_load(|trial, load| {
        let (flooder, began) = (trial.caller(load, TENANTS[0]), Instant::now());
        let connections = Vec::from_iter((0..CONNECTIONS).map(|_| flooder.pipeline("status", EACH)));
        trial.inject_and_heal(load, Fault::Kill, trial.named(&["log-0"]));
        trial.inject_and_heal(load, Fault::EmptyDisk, trial.named(&["query"]));
        for connection in connections {
            assert_eq!(io::read_to_string(connection).unwrap().matches("HTTP/1.1 403").count(), EACH);
        }
        assert!(began.elapsed() >= AT_THE_SOONEST, "the flood was let in within {:?}", began.elapsed());
    });
}
