//! Plays a workload through all its programs, and prints the CPU time of each marked write.
//!
//!     cargo run --release -p cutwater-tenant --example replay -- WORKLOAD [--queries] [--marks] [--cut-ms 18] [--work] [--threads 1]
//!
//! The time is that of loading, evaluating, encoding and committing. No disk, socket or compression is in it. Two builds print
//! equal digests if every output had the same changes at every cut. With more threads, it is that of the one which does all that is not divided.
//! With `--marks` it leaves out the steady traffic.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs,
    hash::BuildHasher,
    path::Path,
};

use cutwater_datalog::shape::Templates;
use cutwater_engine::{Budget, DeltaRules, Evaluator};
use cutwater_plan::QueryId;
use cutwater_rows::{Changes, ChangesBuilder, Row, STREAM_CHUNK_BYTES, Sign, Value};
use cutwater_store::parallel::Parallelism;
use cutwater_tenant::{Interest, Outcome, PublicView, Tenant};
use cutwater_topology::{Audience, Network, Output, Publisher, SourceId, ViewId};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The changes of one cut.
type Streams = HashMap<Output, Vec<Changes>>;
/// A cut's mark, and its transactions as JSON.
type Cut = (String, Vec<(SourceId, String)>);

#[derive(Default)]
struct Total {
    cuts: u64,
    /// Of the programs and of the queries: the CPU time of the calling thread, that of all, and the wall time.
    seconds: [[f64; 3]; 2],
    /// The most CPU time that one tenant has taken at a cut.
    largest: f64,
    rows: u64,
    digest: u64,
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let flag = |name| arguments.iter().position(|argument| argument == name);
    let folder = Path::new(&arguments[1]);
    let network = Network::load(&folder.join("network.toml")).unwrap();
    let parallelism =
        Parallelism::default().with_at_most(flag("--threads").map_or(1, |at| arguments[at + 1].parse().unwrap()));
    let mut programs =
        Vec::from_iter(network.programs.values().map(|it| DeltaRules::with_parallelism(&it.plan, parallelism)));
    let mut tenants = flag("--queries").map(|_| Tenants::new(folder, &network, parallelism));
    let (mut facts, mut totals) = (HashMap::new(), BTreeMap::<String, Total>::new());
    let cut_ms = flag("--cut-ms").map_or(18, |at| arguments[at + 1].parse().unwrap());
    let cuts =
        cuts(folder, &network, cut_ms).into_iter().filter(|(mark, _)| mark != "steady" || flag("--marks").is_none());
    for (cut, (mark, transactions)) in (1..).zip(cuts) {
        let (mut streams, total) =
            (effects(&network, &mut facts, transactions), totals.entry(mark.clone()).or_default());
        total.cuts += 1;
        for ((&id, program), evaluator) in network.programs.iter().zip(&mut programs) {
            let wired = program.inputs.iter().flat_map(|(input, from)| from.iter().map(move |from| (*input, from)));
            let lists = wired
                .flat_map(|(input, from)| streams.get(from).into_iter().flatten().map(move |it| (input, it.clone())));
            let input = Vec::from_iter(lists);
            if input.is_empty() && cut > 1 {
                continue;
            }
            for (output, list) in timed(&mark, &mut total.seconds[0], || evaluator.step(vec![input])).remove(0) {
                let output = Output { publisher: Publisher::Program(id), relation: output.0 };
                total.note((cut, id.0, output.relation), &list);
                streams.entry(output).or_default().push(list);
            }
        }
        tenants.iter_mut().for_each(|tenants| tenants.commit(&network, (cut, &mark), &streams, total));
    }
    for (mark, Total { cuts, seconds: [[programs, all, wall], [queries, ..]], largest, rows, digest }) in totals {
        println!(
            "{mark:10} programs {programs:7.3} s (all threads {all:.3}, wall {wall:.3}), queries {queries:7.3} s (the largest {largest:.3}), {cuts} cuts, {rows} rows, digest {digest:016x}"
        );
    }
    for (program, evaluator) in network.programs.values().zip(&programs).filter(|_| flag("--work").is_some()) {
        evaluator
            .profile()
            .relations
            .iter()
            .for_each(|(name, it)| println!("work {} {name} {}", program.name, it.cost.work));
    }
    println!("the programs hold {} MiB", programs.iter().map(|it| it.profile().bytes()).sum::<u64>() >> 20);
    let usages = tenants.iter().flat_map(|it| it.0.values()).map(|(tenant, _)| tenant.usage());
    let (bytes, work) = usages.fold((0, 0), |(bytes, work), it| (bytes + it.bytes, work + it.work));
    println!("the tenants are charged {} MiB, and have done {work} units of work", bytes >> 20);
    std::process::exit(0);
}

fn timed<T>(mark: &str, seconds: &mut [f64; 3], task: impl FnOnce() -> T) -> T {
    // A profile tells the marks apart by the name of the thread.
    let name = |name: &str| rustix::thread::set_name(&std::ffi::CString::new(name).unwrap()).unwrap();
    let clocks = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime, ClockId::Monotonic];
    let now = |clock| std::time::Duration::try_from(clock_gettime(clock)).unwrap().as_secs_f64();
    name(mark);
    seconds.iter_mut().zip(clocks).rev().for_each(|(seconds, clock)| *seconds -= now(clock));
    let done = task();
    seconds.iter_mut().zip(clocks).for_each(|(seconds, clock)| *seconds += now(clock));
    name("replay");
    done
}

impl Total {
    fn note(&mut self, place: (u64, usize, usize), list: &Changes) {
        for entry in list.clone().iter() {
            self.digest = self.digest.wrapping_add(foldhash::quality::FixedState::default().hash_one((place, entry)));
            self.rows += 1;
        }
    }
}

fn lines(path: &Path) -> Vec<String> {
    fs::read_to_string(path).unwrap_or_default().lines().map(String::from).collect()
}

fn json(line: &str) -> serde_json::Value {
    serde_json::from_str(line).unwrap()
}

/// The load, and then the traffic in cuts of so many milliseconds. A marked transaction has a cut of its own.
fn cuts(folder: &Path, network: &Network, cut_ms: u64) -> Vec<Cut> {
    let of = |part: &'static str| {
        let sources = network.sources.iter().enumerate();
        let read = move |name: &str| lines(&folder.join(format!("{part}/{name}.jsonl")));
        sources.flat_map(move |(id, source)| read(&source.name).into_iter().map(move |line| (SourceId(id), line)))
    };
    let mut traffic = Vec::from_iter(of("run").map(|transaction| {
        let fields = json(&transaction.1);
        (fields["at_ms"].as_u64().unwrap(), fields["mark"].as_str().unwrap_or("steady").to_owned(), transaction)
    }));
    traffic.sort_by_key(|&(at, ..)| at);
    let (mut cuts, mut began) = (vec![("load".to_owned(), Vec::from_iter(of("load")))], 0);
    for (at, mark, transaction) in traffic {
        match cuts.last_mut() {
            Some((last, transactions)) if *last == mark && at < began + cut_ms => transactions.push(transaction),
            _ => (began, _) = (at, cuts.push_mut((mark, vec![transaction]))),
        }
    }
    cuts
}

/// The net effect of some transactions on the sources' rows.
fn effects(
    network: &Network,
    facts: &mut HashMap<Output, HashSet<Vec<u8>>>,
    lines: Vec<(SourceId, String)>,
) -> Streams {
    let mut changed = HashMap::<Output, Vec<(Sign, Vec<u8>)>>::new();
    for (source, line) in lines {
        let transaction = json(&line);
        for (field, sign) in [("delete", Sign::Delete), ("insert", Sign::Insert)] {
            for (name, rows) in transaction[field].as_object().into_iter().flatten() {
                let relation = network.sources[source.0].relation_named(name).unwrap();
                let output = Output { publisher: Publisher::Source(source), relation };
                let (facts, changed) = (facts.entry(output).or_default(), changed.entry(output).or_default());
                for values in rows.as_array().unwrap().iter().map(|row| row.as_array().unwrap().iter()) {
                    let row = Row::encode(
                        values.map(|it| it.as_i64().map_or_else(|| it.as_str().unwrap().into(), Value::Number)),
                    );
                    if if sign == Sign::Insert { facts.insert(row.clone()) } else { facts.remove(&row) } {
                        changed.push((sign, row));
                    }
                }
            }
        }
    }
    let net = |(output, changed): (Output, Vec<(Sign, Vec<u8>)>)| {
        let (mut seen, mut lists) = (HashSet::new(), [(); 2].map(|()| ChangesBuilder::default()));
        for (sign, row) in &changed {
            if seen.insert(row) && facts[&output].contains(row) == (*sign == Sign::Insert) {
                lists[*sign as usize].push(*sign, Row::from_bytes(row));
            }
        }
        (output, lists.iter_mut().filter(|list| !list.is_empty()).map(as_sent).collect())
    };
    changed.into_iter().map(net).collect()
}

fn as_sent(list: &mut ChangesBuilder) -> Changes {
    list.finish().coded(STREAM_CHUNK_BYTES)
}

/// Each tenant, with the views that it reads; the public views; and who reads each of their keys.
struct Tenants(
    BTreeMap<String, (Tenant, HashSet<ViewId>)>,
    BTreeMap<ViewId, PublicView>,
    HashMap<(usize, u32), HashSet<String>>,
);

impl Tenants {
    fn new(folder: &Path, network: &Network, parallelism: Parallelism) -> Tenants {
        let (mut all, templates) = (Tenants(BTreeMap::new(), BTreeMap::new(), HashMap::new()), Templates::default());
        let new =
            || (Tenant::with_parallelism(Budget { bytes: 8 << 30, ..Budget::default() }, parallelism), HashSet::new());
        for (id, query) in (0..).zip(lines(&folder.join("queries.jsonl")).iter().map(|line| json(line))) {
            // The operator's queries are left out.
            let Some(tenant) = query["tenant"].as_str() else { continue };
            let text = query["text"].as_str().unwrap();
            let find = network.view_finder(text, false);
            let instance = templates.compile(text, &|name| Some(&network.views[&find(name)?].columns)).unwrap();
            let views = Vec::from_iter(instance.template.plan.inputs().filter_map(|(_, input)| find(&input.name)));
            let (tenant, read) = all.0.entry(tenant.into()).or_insert_with(new);
            for &view in views.iter().filter(|view| network.views[view].audience == Audience::Public) {
                tenant.share(view.0, all.1.entry(view).or_default());
            }
            tenant.add(QueryId(id), &instance, &Vec::from_iter(views.iter().map(|view| view.0)));
            read.extend(views);
        }
        all
    }

    fn commit(&mut self, network: &Network, (cut, mark): (u64, &str), streams: &Streams, total: &mut Total) {
        let lists = |view: &ViewId| network.views[view].from.iter().filter_map(|from| streams.get(from)).flatten();
        let (mut concerned, mut concerns_all) = (HashSet::new(), cut == 1);
        for (view, public) in &self.1 {
            let keys = timed(mark, &mut total.seconds[1], || public.publish(cut, lists(view))).keys;
            concerns_all |= keys.is_none();
            concerned
                .extend(keys.into_iter().flatten().filter_map(|key| self.2.get(&(view.0, key))).flatten().cloned());
        }
        let mut divided = HashMap::<&[u8], BTreeMap<ViewId, ChangesBuilder>>::new();
        for (id, view) in &network.views {
            let Audience::Tenant { column } = view.audience else { continue };
            for (sign, row) in lists(id).flat_map(Changes::iter) {
                let Some(Value::Symbol(tenant)) = row.values().nth(column) else { unreachable!("a tenant's name") };
                divided.entry(tenant).or_default().entry(*id).or_default().push(sign, row);
            }
        }
        for (name, (tenant, read)) in &mut self.0 {
            let own = divided.get_mut(name.as_bytes()).into_iter().flatten().filter(|(view, _)| read.contains(view));
            let own = Vec::from_iter(own.map(|(view, list)| (view.0, as_sent(list))));
            if own.is_empty() && !concerns_all && !concerned.contains(name) {
                continue;
            }
            let before = total.seconds[1][0];
            let (outcomes, interests) = timed(&format!("{mark}?"), &mut total.seconds[1], || {
                tenant.prefetch();
                tenant.advance_public_after(cut - u64::from(concerns_all || concerned.contains(name)), cut);
                own.iter().for_each(|(view, list)| tenant.change(*view, list));
                (tenant.commit(u64::MAX).unwrap(), tenant.take_interests())
            });
            total.largest = total.largest.max(total.seconds[1][0] - before);
            for Interest { view, key, begins } in interests {
                let readers = self.2.entry((view, key)).or_default();
                _ = if begins { readers.insert(name.clone()) } else { readers.remove(name) };
            }
            for (query, outcome) in outcomes {
                let Outcome::Changed(lists) = outcome else { panic!("{query:?}: {outcome:?}") };
                lists.iter().for_each(|list| total.note((cut, usize::MAX, query.0 as usize), list));
            }
        }
    }
}
