//! One trial: clients of every kind keep it busy and record all, while a test breaks it. Then the history is checked.

use std::{
    fs, mem, panic,
    panic::AssertUnwindSafe,
    path::Path,
    sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    thread::{Scope, ScopedJoinHandle},
    time::{Duration, Instant},
};

use cutwater_client::{EventKind, Positions};
use fastrand::Rng;
use reqwest::{Method, blocking, redirect::Policy};

use super::{
    checker::check,
    disks::SmallDisks,
    history::{History, Write},
    lanes::{Lanes, WIDE},
    oracle::{OPERATOR, TENANTS, TestQuery},
    raw_client::RawClient,
    readers::{Behaviour, Reader, create_and_delete},
    writers::{Size, produce, read_back, write_without_producer},
};
use crate::harness::{Cluster, LOG, TIMEOUT, wait_for};

/// So short that the floor races every resume and acknowledgement.
pub const RETENTION: Duration = Duration::from_secs(2);
/// A live stream carries something at least every 5 s.
const LONGEST_SILENCE: Duration = Duration::from_secs(7);
const WRITERS_PER_SOURCE: usize = 2;

pub struct Trial {
    /// Dropped first, so that the cluster's folder can go.
    pub small_disks: Option<SmallDisks>,
    pub cluster: Cluster,
    pub random: Rng,
    pub flags: Vec<&'static str>,
    /// With more than one, some writes and cuts are large.
    pub lanes: Lanes,
    /// Whether small writes change tolls too. A toll counts in every lane, so each of them then makes large diffs.
    pub has_small_tolls: bool,
    /// Empty until a fault needs them.
    pub logs: Vec<String>,
    /// Those of earlier loads.
    writes: Vec<Write>,
    seed: u64,
}

/// What the clients share.
pub struct Load {
    pub http: blocking::Client,
    pub gateways: Vec<String>,
    pub secret: Vec<u8>,
    pub lanes: Lanes,
    pub has_small_tolls: bool,
    history: Mutex<History>,
    acknowledged: Mutex<Positions>,
    /// Has the large writes sent at once.
    pub cue: Condvar,
    /// When the last fault was healed, and the clients began to finish.
    ended: OnceLock<Instant>,
}

impl Trial {
    pub fn prepare(seed: u64) -> Trial {
        let (cluster, flags) = (Cluster::prepare_for("estate"), vec!["--gateways", "3", "--shards", "2"]);
        Trial {
            cluster,
            random: Rng::with_seed(seed),
            small_disks: None,
            flags,
            lanes: Lanes(1),
            has_small_tolls: true,
            logs: Vec::new(),
            writes: Vec::new(),
            seed,
        }
    }

    pub fn start(seed: u64) -> Trial {
        let mut trial = Trial::prepare(seed);
        trial.up();
        trial
    }

    pub fn up(&mut self) {
        // Linux shares the CPU among sessions first. Without one of its own, it would split one share with all tests in Rust.
        let plain = self.cluster.up_command();
        let mut up = self.cluster.command_of("setsid", &[]);
        up.arg(plain.get_program()).args(plain.get_args());
        up.args(&self.flags).arg("--retention").arg(humantime::format_duration(RETENTION).to_string());
        self.cluster.run(self.cluster.log(&mut up));
    }

    /// Runs the clients beside `faults`, which must leave the cluster able to work, and checks their history.
    pub fn under_load(&mut self, faults: impl FnOnce(&mut Trial, &Load)) {
        let load = Load::new(self);
        mem::take(&mut self.writes).into_iter().for_each(|write| load.wrote(write));
        let all_finished = thread::scope(|scope| {
            let clients = start_clients(scope, &load, self.random.fork());
            // Whoever gives up, the record is to be left behind.
            let tried = panic::catch_unwind(AssertUnwindSafe(|| {
                load.await_traffic();
                faults(self, &load);
                load.await_traffic();
                self.await_floor(&load);
            }));
            load.ended.get_or_init(Instant::now);
            clients.into_iter().map(ScopedJoinHandle::join).chain([tried]).filter(Result::is_err).count() == 0
        });
        if all_finished {
            let mut last = Reader::new(self.caller(&load, OPERATOR), "last", TestQuery::open_to(OPERATOR));
            last.catch_up();
        }
        let history = mem::take(&mut *load.history());
        self.check_history(&history, all_finished);
        self.writes = history.writes;
    }

    pub fn caller<'a>(&mut self, load: &'a Load, subject: &'static str) -> RawClient<'a> {
        RawClient::new(load, subject, self.random.fork())
    }

    /// Waits until the floor has passed the present. If a fault could stop it for good, disks would fill unnoticed.
    pub fn await_floor(&mut self, load: &Load) {
        let mut reader = Reader::new(self.caller(load, TENANTS[2]), "floor", &[TestQuery::Notes]);
        reader.catch_up();
        let (began, resume) = (Instant::now(), format!("{}&after={}", reader.watched(), reader.cursor.unwrap().id));
        while !reader.caller.watch(&resume).is_err_and(|refusal| refusal.is_some_and(|it| it.status == 410)) {
            if began.elapsed() > TIMEOUT {
                let status = self.caller(load, OPERATOR).retry(Method::GET, "status", "").body;
                return reader.caller.report_violation(&format!("the floor no longer rises: {status}"));
            }
            reader.caller.rest(RETENTION / 4);
        }
    }

    fn check_history(&self, history: &History, all_finished: bool) {
        let (seed, log) = (self.seed, fs::read_to_string(self.cluster.path(LOG)).unwrap());
        let result = match log.find("panicked") {
            Some(at) => Err(format!("a node {}", log[at..].lines().take(2).collect::<String>())),
            None if all_finished => check(history),
            None => Err(format!("the test or a client gave up, with these complaints: {:?}", history.violations)),
        };
        if let Err(broken) = result {
            let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("record-{seed}.txt"));
            fs::write(&path, format!("{log}\n{history:#?}")).unwrap();
            panic!("seed {seed}: {broken}\nThe nodes' log and the record are in {}", path.display());
        }
        let events = Vec::from_iter(history.streams.iter().flat_map(|stream| &stream.events).map(|(_, event)| event));
        let diffs = events.iter().filter(|event| event.kind == EventKind::Diff).count();
        let merged = events.iter().filter(|event| event.merged).count();
        let gone = history.streams.iter().filter(|stream| stream.gone.is_some()).count();
        let (faults, writes, streams) = (history.faults.len(), history.writes.len(), history.streams.len());
        assert!(diffs > 0, "a record without a diff shows nothing");
        println!("seed {seed}: {faults} faults, {writes} writes, {streams} streams and answers, {diffs} diffs");
        println!("  {merged} merged diffs, {gone} cursors gone, {:?}", history.event_counts);
    }
}

fn start_clients<'a>(scope: &'a Scope<'a, '_>, load: &'a Load, mut random: Rng) -> Vec<ScopedJoinHandle<'a, ()>> {
    let mut clients = Vec::new();
    let mut start = |subject, live: Box<dyn FnOnce(RawClient<'a>, String) + Send>| {
        let (name, caller) = (format!("c{:x}", random.u32(..)), RawClient::new(load, subject, random.fork()));
        clients.push(scope.spawn(move || live(caller, name)));
    };
    // The operator would see every lane as well, at twice the cost.
    let (large, third) = if load.lanes == Lanes(1) { (None, OPERATOR) } else { (Some(Size::Large), WIDE) };
    for size in [Size::Small; WRITERS_PER_SOURCE].into_iter().chain(large) {
        start("cloud", Box::new(move |caller, name| produce(caller, name, size)));
        start("policy", Box::new(move |caller, name| produce(caller, name, size)));
        start("notes", Box::new(move |caller, name| write_without_producer(caller, name, size)));
    }
    start(OPERATOR, Box::new(|caller, _| read_back(caller)));
    for subject in [TENANTS[0], TENANTS[1], third] {
        start(subject, Box::new(create_and_delete));
        use Behaviour::*;
        for behaviour in [Steady, Flaky, Straggling, Acknowledging, Sleeping, Polling] {
            let subscribe = move |mut caller: RawClient, name: String| {
                let mut test_queries = TestQuery::open_to(subject).to_vec();
                caller.random.shuffle(&mut test_queries);
                if !matches!(behaviour, Steady | Polling) {
                    test_queries.truncate(caller.random.usize(1..=3));
                }
                Reader::new(caller, &name, &test_queries).live(behaviour);
            };
            start(subject, Box::new(subscribe));
        }
    }
    clients
}

impl Load {
    pub fn new(Trial { cluster, lanes, has_small_tolls, .. }: &Trial) -> Load {
        Load {
            lanes: *lanes,
            has_small_tolls: *has_small_tolls,
            http: blocking::Client::builder()
                .no_proxy()
                .redirect(Policy::none())
                .tls_certs_only(None)
                .timeout(LONGEST_SILENCE)
                .build()
                .unwrap(),
            gateways: cluster.nodes().into_iter().filter_map(|node| node.url).collect(),
            secret: fs::read(cluster.path("data/secret")).unwrap().trim_ascii().to_vec(),
            history: Mutex::default(),
            acknowledged: Mutex::new(["cloud", "policy", "notes"].map(|source| (source.to_owned(), 0)).into()),
            cue: Condvar::new(),
            ended: OnceLock::new(),
        }
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn count_event(&self, what: &'static str) {
        *self.history().event_counts.entry(what).or_default() += 1;
    }

    pub fn wrote(&self, write: Write) {
        let mut acknowledged = self.acknowledged.lock().unwrap();
        acknowledged.entry(write.source.to_owned()).and_modify(|at| *at = write.position.unwrap_or(0).max(*at));
        self.history().writes.push(write);
    }

    /// The highest position that each source has acknowledged.
    pub fn acknowledged(&self) -> Positions {
        self.acknowledged.lock().unwrap().clone()
    }

    pub fn await_cue(&self, longest: Duration) {
        drop(self.cue.wait_timeout(self.acknowledged.lock().unwrap(), longest));
    }

    pub fn is_running(&self) -> bool {
        self.ended.get().is_none()
    }

    /// While faults last anything may take any time. After the last one it may not.
    pub fn check_timeout(&self, what: &str) {
        assert!(self.ended.get().is_none_or(|ended| ended.elapsed() < TIMEOUT), "gave up waiting for {what}");
    }

    /// Waits until every log takes writes, and a new query sees them.
    pub fn await_traffic(&self) {
        let before = self.acknowledged();
        let has_moved = || self.acknowledged().iter().all(|(source, &at)| at > before[source]);
        wait_for("every source to take a write", || has_moved().then_some(()));
        let mut caller = RawClient::new(self, TENANTS[2], Rng::with_seed(before["cloud"]));
        let path = format!("queries/far/answer?at_least=cloud:{}", before["cloud"] + 1);
        wait_for("an answer", || {
            caller.pick_gateway();
            caller.call(Method::PUT, "queries/far", &TestQuery::Far.text())?;
            caller.call(Method::GET, &path, "")
        });
    }
}
