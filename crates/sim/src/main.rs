//! Runs seeds of the simulation: many on all cores, or one with a trace.

use std::{
    num::NonZero,
    panic,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use clap::Parser;
use cutwater_sim::{
    Summary, run, run_packed, run_starved, run_with_causes, run_with_columns, run_with_failures, run_with_feeds,
    run_with_hosts, run_with_log_moves, run_with_revisions, run_with_tenant_gaps, run_with_trimming, run_with_verdicts,
    run_with_workers,
};
use tracing_subscriber::EnvFilter;

/// After this many seeds, and each time again, it says how far it has come.
const PROGRESS_SEEDS: u64 = 10_000;

/// Simulates a whole cluster under faults, and checks every promise. Build it with `--profile simulation`.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many run at once. By default one on each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Has writers use keys, clear relations, and send transactions in parts.
    #[arg(long)]
    feeds: bool,
    /// Has programs outgrow their memory, and recover.
    #[arg(long, conflicts_with = "feeds")]
    failures: bool,
    /// Gives programs workers, in runs of all those kinds.
    #[arg(long, conflicts_with_all = ["feeds", "failures"])]
    workers: bool,
    /// Applies, discards and rolls back revisions, in runs of all those kinds.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers"])]
    revisions: bool,
    /// Has hosts join, drain and die, nodes move, and the tenants divided anew, in runs of all those kinds.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers", "revisions"])]
    hosts: bool,
    /// With `--hosts`: also has sets of log servers come and go, and logs move between them.
    #[arg(long, requires = "hosts")]
    log_moves: bool,
    /// Gives tenants a quota `history` of a few diffs, in runs of several of those kinds.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers", "revisions", "hosts"])]
    trimming: bool,
    /// Has transactions, and a whole source, be `alone`
    #[arg(long, conflicts_with_all = ["feeds", "failures", "revisions", "hosts", "trimming", "starved"])]
    causes: bool,
    /// Has copies start with too little memory for the cuts that have been served, in runs of all kinds with failures.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers", "revisions", "hosts", "trimming"])]
    starved: bool,
    /// Has single tenants' rows run away in programs that keep tenants apart, in runs of all kinds with failures.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers", "revisions", "hosts", "trimming", "starved"])]
    tenants: bool,
    /// Has revisions add last columns to sources, programs and views, in runs of all kinds with revisions.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers", "revisions", "hosts", "trimming", "causes", "starved", "tenants"])]
    columns: bool,
    /// Packs waits, new queries, changes of a subscription and failures into single seconds, and compares replays.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers", "revisions", "hosts", "trimming", "causes", "starved", "tenants", "columns"])]
    packed: bool,
    /// Takes a tenant's queries beyond its quota and back, while its evaluators have faults.
    #[arg(long, conflicts_with_all = ["feeds", "failures", "workers", "revisions", "hosts", "trimming", "causes", "starved", "tenants", "columns", "packed"])]
    verdicts: bool,
    /// Goes on after a seed has failed.
    #[arg(long)]
    keep_going: bool,
    /// Prints each seed's checksum of all messages and their times. A change that keeps them all changes no behaviour.
    #[arg(long)]
    digests: bool,
    /// Prints what happens: `info` for faults, `debug` for requests, `trace` for messages, or a filter as in RUST_LOG.
    #[arg(long, conflicts_with = "count")]
    trace: Option<String>,
}

#[derive(Default)]
struct Outcome {
    passed: u64,
    failed: Vec<u64>,
    total: Summary,
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        count,
        threads,
        feeds,
        failures,
        workers,
        revisions,
        hosts,
        log_moves,
        trimming,
        causes,
        starved,
        tenants,
        columns,
        packed,
        verdicts,
        keep_going,
        digests,
        trace,
    } = Arguments::parse();
    if let Some(filter) = trace {
        tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(filter))
            .without_time()
            .with_ansi(false)
            .with_target(false)
            .init();
    }
    // One line for a failure, under the name of its thread, which is its seed.
    panic::set_hook(Box::new(|panic| {
        let (seed, reason) = (thread::current(), panic.payload_as_str().unwrap_or_default().replace('\n', " "));
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        println!("{} fails at {place}: {reason}", seed.name().unwrap_or_default());
    }));
    let run = match (feeds, failures) {
        (true, _) => run_with_feeds,
        (_, true) => run_with_failures,
        _ if workers => run_with_workers,
        _ if revisions => run_with_revisions,
        _ if log_moves => run_with_log_moves,
        _ if hosts => run_with_hosts,
        _ if causes => run_with_causes,
        _ if trimming => run_with_trimming,
        _ if starved => run_starved,
        _ if tenants => run_with_tenant_gaps,
        _ if columns => run_with_columns,
        _ if packed => run_packed,
        _ if verdicts => run_with_verdicts,
        _ => run,
    };
    let (next, outcome) = (AtomicU64::new(seed), Mutex::new(Outcome::default()));
    let work = || {
        for seed in
            std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|&next| next < seed + count)
        {
            let runner = thread::Builder::new().name(format!("seed {seed}")).spawn(move || run(seed));
            let result = runner.expect("a thread").join();
            if digests && let Ok(summary) = &result {
                println!("seed {seed}: {:08x}", summary.digest);
            }
            let mut outcome = outcome.lock().expect("a lock that nobody panics with");
            outcome.note(seed, result.ok());
            if !keep_going && !outcome.failed.is_empty() {
                return;
            }
        }
    };
    let threads = threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));

    let Outcome { passed, failed, total } = outcome.into_inner().expect("a lock that nobody panics with");
    println!("{passed} passed, with {total}");
    let Some(first) = failed.iter().min() else { return ExitCode::SUCCESS };
    println!("{} failed; the first is seed {first}", failed.len());
    ExitCode::FAILURE
}

impl Outcome {
    fn note(&mut self, seed: u64, summary: Option<Summary>) {
        let Some(summary) = summary else { return self.failed.push(seed) };
        summary.counts.into_iter().for_each(|(name, count)| *self.total.counts.entry(name).or_default() += count);
        self.passed += 1;
        if self.passed.is_multiple_of(PROGRESS_SEEDS) {
            println!("{} passed so far", self.passed);
        }
    }
}
