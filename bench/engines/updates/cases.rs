//! Three programs under a stream of updates, for any engine. An *update* replaces one row.
//!
//!     CASE THREADS [FACTS [PHASES]]        as in `auction 4 2000000 1x2000,1000x100,100000x4`
//!
//! After the load, each phase makes so many updates in each of so many steps. Engines must print the same sums.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// A narrower row ends with zeros.
pub type Row = [i64; 4];

/// What runs a case.
pub trait Engine {
    /// Inserts (1) or deletes (-1) a row of an input.
    fn push(&mut self, input: usize, row: Row, change: i64);
    /// Returns once every changed row of the step has been [noted](note).
    fn step(&mut self);
}

#[derive(Clone)]
pub struct Case {
    pub name: String,
    pub threads: usize,
    /// The number of edges or bids.
    facts: i64,
    phases: String,
}

static SUM: AtomicU64 = AtomicU64::new(0);

/// What a changed row of an output adds to the sum.
pub fn checksum(output: usize, row: impl IntoIterator<Item = i64>, change: i64) -> u64 {
    row.into_iter().fold(output as u64, |hash, value| mix(hash ^ value as u64)).wrapping_mul(change as u64)
}

/// Adds some checksums to the sum.
pub fn note(checksums: u64) {
    SUM.fetch_add(checksums, Relaxed);
}

impl Case {
    pub fn from_arguments() -> Case {
        let argument = |at, default: &str| std::env::args().nth(at).unwrap_or(default.into());
        let (name, phases) = (argument(1, "auction"), argument(4, "1x2000,1000x100,100000x4"));
        Case {
            name,
            threads: argument(2, "1").parse().unwrap(),
            facts: argument(3, "2000000").parse().unwrap(),
            phases,
        }
    }

    /// Runs all phases, and gives a line about each.
    pub fn run(&self, engine: &mut impl Engine) -> Vec<String> {
        let mut lines = vec![measure("load", || {
            self.load(engine);
            engine.step();
        })];
        let mut done = 0;
        for phase in self.phases.split(',') {
            let (batch, steps) = phase.split_once('x').expect("BATCHxSTEPS");
            let [batch, steps] = [batch, steps].map(|it| it.parse::<i64>().unwrap());
            lines.push(measure(phase, || {
                for _ in 0..steps {
                    (done..done + batch).for_each(|number| self.update(number, engine));
                    done += batch;
                    engine.step();
                }
            }));
        }
        lines
    }

    fn load(&self, engine: &mut impl Engine) {
        let mut insert = |input, rows: &mut dyn Iterator<Item = Row>| rows.for_each(|row| engine.push(input, row, 1));
        match &*self.name {
            "fga" => {
                insert(0, &mut (0..1000).map(|it| [it, it % 2, 0, 0]));
                insert(1, &mut (0..1000).map(|it| [100 + it, it % 100, 0, 0]).chain((0..100_000).map(file)));
                insert(2, &mut (0..3000).map(member));
                insert(3, &mut (0..100).map(|it| [pick(7, it, 100), it, 0, 0]));
                insert(
                    4,
                    &mut BTreeSet::from_iter((0..1000).map(|it| [it % 100, 100 + pick(8, it, 1000), 0, 0])).into_iter(),
                );
            }
            "reach" => {
                insert(0, &mut (0..10).map(|it| [it, 0, 0, 0]));
                insert(1, &mut (0..self.facts).map(edge));
            }
            "auction" => {
                insert(0, &mut (0..self.facts / 20).map(|it| [it, it % 5, pick(7, it, 200), 800 + pick(8, it, 200)]));
                insert(1, &mut (0..self.facts).map(|it| self.bid(it)));
            }
            other => panic!("there is no case {other}"),
        }
    }

    fn update(&self, number: i64, engine: &mut impl Engine) {
        let (members, files) = (number / 115, number - number / 115);
        let (input, old, new) = match &*self.name {
            "fga" if number % 115 == 114 => (2, member(members), member(members + 3000)),
            "fga" => (1, file(files), file(files + 100_000)),
            "reach" => (1, edge(number), edge(number + self.facts)),
            _ => (1, self.bid(number), self.bid(number + self.facts)),
        };
        engine.push(input, old, -1);
        engine.push(input, new, 1);
    }

    fn bid(&self, number: i64) -> Row {
        [number, pick(4, number, self.facts / 20), pick(5, number, 1_000_000), pick(6, number, 1000)]
    }
}

fn measure(name: &str, task: impl FnOnce()) -> String {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (began, used) = (Instant::now(), cpu());
    task();
    let [wall, cpu] = [began.elapsed(), cpu() - used].map(|time| time.as_secs_f64());
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<u64>().ok());
    format!(
        "{name:9} wall {wall:.3} s, CPU {cpu:.3} s, peak {} MiB, sum {:016x}",
        peak.unwrap() >> 10,
        SUM.load(Relaxed)
    )
}

fn file(number: i64) -> Row {
    [1100 + number % 100_000, 100 + pick(1, number, 1000), 0, 0]
}

fn member(number: i64) -> Row {
    [number % 3000, zipf(2, number, 1000), zipf(3, number, 100), 0]
}

/// A permutation of all pairs of 2^20 nodes, so that no edge comes twice.
fn edge(number: i64) -> Row {
    let (a, b) = (0..4).fold((number >> 20, number & 0xfffff), |(a, b), round| (b, a ^ pick(10 + round, b, 1 << 20)));
    [a, b, 0, 0]
}

fn zipf(salt: u64, number: i64, bound: i64) -> i64 {
    let harmonic = (bound as f64).ln() + 0.5772 + 0.5 / bound as f64;
    let mut left = pick(salt, number, 1 << 40) as f64 / (1u64 << 40) as f64 * harmonic;
    let is_drawn = |rank: &i64| {
        left -= 1.0 / (rank + 1) as f64;
        left < 0.0
    };
    (0..bound).find(is_drawn).unwrap_or(bound - 1)
}

fn pick(salt: u64, number: i64, bound: i64) -> i64 {
    (mix(mix(salt) ^ number as u64) % bound as u64) as i64
}

/// SplitMix64.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
