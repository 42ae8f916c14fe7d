//! Times one program on one thread, in CPU seconds.
//!
//!     program RULES FOLDER    loads the folder's `.facts` files of numbers, and then deletes and inserts one fact, and 1%, at a time
//!     program FACTS           loads so many facts with names of their own in small cuts, and replaces them all; prints the longest cut

use std::{fs, ops::Range, time::Duration};

use cutwater_datalog::{File, compile, compile_standalone};
use cutwater_engine::{DeltaRules, Evaluator};
use cutwater_plan::RelationId;
use cutwater_rows::{Changes, ChangesBuilder, Sign, Value};
use cutwater_store::parallel::Parallelism;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CUT_FACTS: i64 = 1000;
const EXPOSURE: &str = ".decl vm, exposed(tenant: symbol, vm: symbol, subnet: symbol, port: number)
    .decl open(tenant: symbol, subnet: symbol) .input vm, open .output exposed
    exposed(tenant, vm, subnet, port) :- vm(tenant, vm, subnet, port), open(tenant, subnet).";

fn main() {
    match &Vec::from_iter(std::env::args())[1..] {
        [rules, folder] => update(rules, folder),
        facts => replace(facts[0].parse().unwrap()),
    }
    std::process::exit(0);
}

fn timed(program: &mut DeltaRules, input: Vec<(RelationId, Changes)>) -> f64 {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap().as_secs_f64();
    let start = now();
    program.step(vec![input]);
    now() - start
}

fn update(rules: &str, folder: &str) {
    let plan = compile_standalone(&[File::new(rules, fs::read_to_string(rules).unwrap())]).unwrap().0;
    let mut program = DeltaRules::with_parallelism(&plan, Parallelism::default().with_at_most(1));
    let read = |name| fs::read_to_string(format!("{folder}/{name}.facts")).unwrap();
    let texts = Vec::from_iter(plan.inputs().map(|(id, input)| (id, read(&input.name))));
    let changes = |sign, lines: &mut dyn Iterator<Item = &str>| {
        let mut list = ChangesBuilder::default();
        lines.for_each(|line| list.push_values(sign, line.split('\t').map(|it| Value::Number(it.parse().unwrap()))));
        list.finish()
    };
    let load = texts.iter().map(|(id, text)| (*id, changes(Sign::Insert, &mut text.lines()))).collect();
    print!("from scratch {:.3} s, {} MiB", timed(&mut program, load), program.profile().bytes() >> 20);
    let (input, lines) = (texts[0].0, Vec::from_iter(texts[0].1.lines()));
    for (name, size, times) in [("one fact", 1, 1000), ("1%", lines.len() / 100, 2)] {
        let (mut lines, mut seconds) = (lines.clone(), Vec::new());
        fastrand::Rng::with_seed(1).shuffle(&mut lines);
        for (lines, sign) in lines.chunks(size).take(times).flat_map(|it| [(it, Sign::Delete), (it, Sign::Insert)]) {
            seconds.push(timed(&mut program, vec![(input, changes(sign, &mut lines.iter().copied()))]));
        }
        seconds.sort_by(f64::total_cmp);
        let mean = seconds.iter().sum::<f64>() / seconds.len() as f64;
        print!("; {name}: mean {:.1} µs, median {:.1}", 1e6 * mean, 1e6 * seconds[times]);
    }
    println!();
}

fn replace(facts: i64) {
    let plan = compile(&[File::new("exposure.dl", EXPOSURE)]).unwrap();
    let mut program = DeltaRules::with_parallelism(&plan, Parallelism::default().with_at_most(1));
    let changes = |sign, numbers: Range<i64>| {
        let mut list = ChangesBuilder::default();
        for n in numbers.filter(|&n| n >= 0) {
            let names =
                [format!("tenant-{:06}", n % 500), format!("vm-{n:024}"), format!("subnet-{:07}", n / 500 % 200)];
            list.push_values(sign, names.iter().map(|name| name.as_str().into()).chain([Value::Number(n % 60_000)]));
        }
        (plan.inputs().next().unwrap().0, list.finish())
    };
    for (name, numbers) in [("loading", 0..facts), ("replacing", facts..2 * facts)] {
        let cut =
            |n| vec![changes(Sign::Delete, n - facts..n - facts + CUT_FACTS), changes(Sign::Insert, n..n + CUT_FACTS)];
        let seconds = Vec::from_iter(numbers.step_by(CUT_FACTS as usize).map(|n| timed(&mut program, cut(n))));
        let pages: i64 = fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap();
        let (all, longest) = (seconds.iter().sum::<f64>(), seconds.iter().copied().fold(0.0, f64::max));
        println!(
            "{name}: {all:.2} s, longest cut {:.1} ms, {} resident bytes a fact",
            1e3 * longest,
            4096 * pages / facts
        );
    }
}
