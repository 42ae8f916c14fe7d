//! Runs in which storms take a tenant's queries beyond its quota and back, while its evaluators restart, lose their disks and pause.
//!
//! In some, two of the queries read a program that fails now and then, or that stands still, so that the others are forked.
//!
//! Every event must have the answers of its position, any two readings must agree, and each query must come back by itself.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use cutwater_api::ErrorCode;
use cutwater_datalog::reference::owned;
use cutwater_gateway::{EventHeader, Reading, Reply, Request, Watch, WatchStart};
use cutwater_protocol::{
    Cut,
    log::{
        Transaction,
        subscriptions::{Action, Question},
    },
    watch::{Piece, PieceKind, RowRun},
};
use cutwater_rows::Sign;
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Network, NodeKind, Placement, ProgramId, Publisher, SourceId};
use fastrand::Rng;

use crate::{
    Summary,
    cluster::{Cluster, alongside, join_all, task},
    failures::symbol,
    random_network::{COLUMNS, Program, RandomNetwork, View},
    scenario::{any_window, fail_on_timeout, random_duration},
    transport::{Exchange, back_off, code, is_inconclusive, retry},
    writer::encode,
};

const SECOND: Duration = Duration::from_secs(1);
const LONG_RETENTION: Duration = Duration::from_secs(3600);
const TENANT: &str = "ada";
/// Each has the rows of its name. The last never has many.
const QUERIES: [&str; 5] = ["a", "b", "c", "d", "calm"];
/// A row with the last makes the program fail.
const KEYS: [&str; 6] = ["a", "b", "c", "d", "calm", "fails"];
const QUOTA_ROWS: u64 = 60;

/// By key, the numbers that its rows have.
type State = [Range<usize>; KEYS.len()];
/// For each list of queries and each cut with a diff, whether that was merged, and the cursor before it.
type Diffs = BTreeMap<(Vec<usize>, Cut), (bool, Cut)>;

/// What befalls the program that the queries `c` and `d` read.
#[derive(Clone, Copy, PartialEq)]
enum Upstream {
    Nothing,
    Fails,
    Lags,
}

struct Run {
    cluster: Cluster,
    program: Upstream,
    /// By position.
    states: RefCell<Vec<State>>,
    diffs: RefCell<Diffs>,
}

/// What a reader has.
#[derive(Clone)]
struct Version {
    at: Arc<EventHeader>,
    answers: BTreeMap<usize, BTreeSet<usize>>,
}

/// Runs a seed of this kind, and panics if it breaks a promise.
pub fn run_with_verdicts(seed: u64) -> Summary {
    let rng = &mut Rng::with_seed(seed);
    let fails = format!(r#"e(t, "", "") :- l(t, "fails", _), {} + strlen(t) < 0."#, i64::MAX);
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b). {fails}");
    let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: false }];
    let views = [0, 1].map(|node| View { from: vec![(node, 0)], public: rng.u8(..4) == 0 }).into();
    let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
    let program = [Upstream::Nothing, Upstream::Fails, Upstream::Lags][rng.usize(..3)];
    let mut network = Network::check(&spec.definition()).unwrap();
    network.quotas.default.rows = QUOTA_ROWS;
    let (placement, retention) =
        (Placement { shards: Some(1), ..Placement::default() }, [3 * SECOND, LONG_RETENTION][rng.usize(..2)]);
    let cluster = Cluster::of(World::new(seed), network, spec, &placement, retention);
    let run = &Run { cluster, program, states: vec![State::default()].into(), diffs: RefCell::default() };
    run.cluster.block_on(async {
        run.register().await;
        let all = Vec::from_iter(0..QUERIES.len());
        let readers = [(&all[..], true), (&all, true), (&all, false), (&[0], false), (&[0], false), (&[1, 4], false)];
        let mut tasks =
            Vec::from_iter(readers.map(|(queries, is_named)| task(run.follow(queries, is_named, rng.fork()))));
        let weather = alongside(run.storms(rng.fork()), run.faults(rng.fork()));
        tasks.push(task(async {
            if program == Upstream::Lags {
                run.fill_the_quota_unseen().await;
            }
            weather.await
        }));
        join_all(tasks).await;
    });
    Summary { digest: run.cluster.world().digest(), counts: [("merged diffs", run.readings_agree() as u64)].into() }
}

impl Run {
    async fn register(&self) {
        fail_on_timeout(&self.cluster, "a query is not registered");
        for name in QUERIES {
            let view = usize::from(matches!(name, "c" | "d"));
            let text = format!(r#".decl answer(b: symbol) .output answer answer(b) :- v{view}(_, "{name}", b)."#);
            ask(&self.cluster, Request::register(&self.cluster.network, TENANT.into(), name.into(), text).unwrap())
                .await;
        }
        let name = (TENANT.to_owned(), "all".to_owned());
        let Reply::Version(version) = ask(&self.cluster, Request::Subscriptions(Question::Version(name.clone()))).await
        else {
            panic!("no version")
        };
        let define = Action::Define { queries: None, hold_above: None, version };
        ask(&self.cluster, Request::ChangeSubscription(name, define)).await;
    }

    /// While the program stands still, `c` takes most of the quota, and then a fork gives the same room to `a`.
    async fn fill_the_quota_unseen(&self) {
        self.cluster.sleep(SECOND).await;
        let _paused = self.pause_the_program();
        let mut state = State::default();
        for query in [2, 0] {
            state[query] = 0..QUOTA_ROWS as usize * 2 / 3;
            self.write(state.clone()).await;
            self.cluster.sleep(3 * SECOND).await;
        }
    }

    fn pause_the_program(&self) -> Vec<Paused<'_>> {
        let copies = self.cluster.layout.copies(Publisher::Program(ProgramId(0)));
        copies.into_iter().map(|node| Paused::new(&self.cluster, node)).collect()
    }

    /// In the end all fit.
    async fn storms(&self, mut rng: Rng) {
        for _ in 0..60 {
            fail_on_timeout(&self.cluster, "a write is not answered");
            let mut state = self.states.borrow().last().expect("the first").clone();
            for (query, rows) in state.iter_mut().take(QUERIES.len()).enumerate() {
                let most = if query < 4 && rng.u8(..6) == 0 { 80 } else { 6 };
                if rng.u8(..3) == 0 {
                    let start = rng.usize(..4);
                    *rows = start..start + rng.usize(..most);
                }
            }
            state[QUERIES.len()] = 0..usize::from(self.program == Upstream::Fails && rng.u8(..5) == 0);
            self.write(state).await;
            let longest = [SECOND / 100, SECOND / 4, 6 * SECOND][rng.usize(..3)];
            self.cluster.sleep(random_duration(&mut rng, longest)).await;
        }
        self.write(std::array::from_fn(|key| if key < QUERIES.len() { 2..5 } else { 0..0 })).await;
        self.cluster.closing.set(true);
        fail_on_timeout(&self.cluster, "a query that fits does not come back");
    }

    async fn write(&self, state: State) {
        let last = self.states.borrow().last().expect("the first").clone();
        let rows = |sign, of: &State, but: &State| {
            let numbers = (0..KEYS.len()).flat_map(|at| of[at].clone().map(move |number| (at, number)));
            let numbers = numbers.filter(|(at, number)| !but[*at].contains(number));
            let row = |(at, number): (usize, usize)| (0, [TENANT, KEYS[at], &number.to_string()].map(symbol).into());
            encode(sign, &Vec::from_iter(numbers.map(row)), [0, 1])
        };
        let (inserts, deletes) = (rows(Sign::Insert, &state, &last), rows(Sign::Delete, &last, &state));
        self.states.borrow_mut().push(state);
        let batch = Transaction { inserts, deletes, ..Transaction::default() }.into();
        let (reply, was_unanswered) =
            retry(&self.cluster, &mut Rng::with_seed(0), Request::Write { source: SourceId(0), batch }).await;
        assert!(!was_unanswered && code(&reply).is_none(), "only evaluators have faults: {reply:?}");
    }

    async fn faults(&self, mut rng: Rng) {
        let cluster = &self.cluster;
        let is_evaluator = |&node: &_| matches!(cluster.node(node).kind, NodeKind::Query { .. });
        let evaluators = Vec::from_iter(cluster.nodes().into_iter().filter(is_evaluator));
        loop {
            cluster.sleep(random_duration(&mut rng, 8 * SECOND)).await;
            if self.program == Upstream::Lags && rng.bool() {
                let _paused = self.pause_the_program();
                cluster.sleep(random_duration(&mut rng, 20 * SECOND)).await;
            }
            for &node in &evaluators {
                match rng.u8(..8) {
                    0 => cluster.world().restart_empty(node),
                    1 | 2 => cluster.world().restart(node),
                    3 => {
                        let _paused = Paused::new(cluster, node);
                        cluster.sleep(random_duration(&mut rng, 3 * SECOND)).await;
                    }
                    _ => {}
                }
            }
        }
    }

    /// Reads until it has the last write. Now and then it goes back to an earlier version.
    async fn follow(&self, queries: &[usize], is_named: bool, mut rng: Rng) {
        let (mut versions, mut acknowledged) = (Vec::<Version>::new(), None);
        let position = |version: &Version| version.at.vector.position(SourceId(0)).0 as usize;
        while !self.cluster.closing.get()
            || versions.last().is_none_or(|it| position(it) + 1 < self.states.borrow().len())
        {
            if self.cluster.retention == LONG_RETENTION && rng.u8(..6) == 0 && !self.cluster.closing.get() {
                versions.truncate(rng.usize(..=versions.len()).max(1));
            }
            let is_gone = !self.read((queries, is_named), &mut versions, &mut rng).await;
            if is_gone {
                assert!(self.cluster.retention < LONG_RETENTION, "promise 3: a cursor is gone within the retention");
                assert_ne!(
                    versions.last().map(|it| it.at.cut),
                    acknowledged,
                    "promise 3: an acknowledged cursor is gone"
                );
            }
            versions.retain(|_| !is_gone);
            // A query has one cursor of its own, which only this reader moves.
            if let Some(last) = versions.last().filter(|_| queries == [1, 4]) {
                let (queries, cursor) = (names(queries), last.at.cursor.parse().expect("a cursor"));
                let acknowledge = Request::Acknowledge { tenant: TENANT.into(), queries, cursor };
                if retry(&self.cluster, &mut rng, acknowledge).await.0 == Reply::Done {
                    acknowledged = acknowledged.max(Some(last.at.cut));
                }
            }
        }
    }

    /// Follows one stream for a while. Returns false if its cursor is gone.
    async fn read(&self, (queries, is_named): (&[usize], bool), versions: &mut Vec<Version>, rng: &mut Rng) -> bool {
        let after = versions.last().map(|last| WatchStart::After(last.at.cursor.parse().expect("a cursor")));
        let watch = Watch {
            tenant: TENANT.into(),
            queries: if is_named { Vec::new() } else { names(queries) },
            begin: after.unwrap_or(WatchStart::Snapshot { at_least: Vec::new() }),
            stale_ok: rng.bool(),
            partial_ok: false,
            replay: cutwater_gateway::Replay::No,
            notices: true,
            progress: Duration::from_millis([10, 1000][rng.usize(..2)]),
            window: any_window(rng),
        };
        let reading = Reading { name: "all".into(), lease: None, renews: None, watched: None };
        let request = if is_named { Request::ReadSubscription(watch, reading.into()) } else { Request::Watch(watch) };
        let (exchange, mut pieces) = (Exchange::open(&self.cluster, rng, request), Vec::new());
        let end = self.cluster.now() + random_duration(rng, 10 * SECOND);
        while let Some(reply) = exchange.next(end).await {
            match reply {
                Reply::Opened(_) | Reply::Sources(_) => {}
                Reply::Queries(change) => assert_eq!(change.names, names(queries)),
                Reply::Notice(notice) if notice.code == "program_failed" => assert!(self.program == Upstream::Fails),
                Reply::Notice(notice) => assert!(is_named && notice.code == "query_failed", "{notice:?}"),
                Reply::Piece(at, piece) => {
                    exchange.credit(piece.weight());
                    if pieces.push_mut(piece).last {
                        versions.push(self.apply(queries, versions.last(), at, std::mem::take(&mut pieces)));
                    }
                }
                reply if code(&reply) == Some(ErrorCode::CursorGone) => return false,
                reply => {
                    let has_failed = !is_named && code(&reply) == Some(ErrorCode::QueryFailed);
                    assert!(has_failed || is_inconclusive(&reply), "a reader gets {reply:?}");
                    back_off(&self.cluster, rng).await;
                    break;
                }
            }
        }
        true
    }

    /// Promise 2.
    fn apply(&self, queries: &[usize], last: Option<&Version>, at: Arc<EventHeader>, pieces: Vec<Piece>) -> Version {
        let (kind, mut answers) = (pieces[0].kind, last.map(|last| last.answers.clone()).unwrap_or_default());
        for (index, sign, rows) in RowRun::join(pieces) {
            for number in rows.iter().map(|(_, row)| owned(row)[0].to_string().trim_matches('"').parse().unwrap()) {
                let answer = answers.entry(queries[index]).or_default();
                let has_effect = if sign == Sign::Insert { answer.insert(number) } else { answer.remove(&number) };
                assert!(has_effect, "promise 2: a redundant row at cut {}", at.cut);
            }
        }
        let state = &self.states.borrow()[at.vector.position(SourceId(0)).0 as usize];
        for &query in queries {
            let expected = BTreeSet::from_iter(state[query].clone());
            assert_eq!(*answers.entry(query).or_default(), expected, "promise 2: query {query} at cut {}", at.cut);
        }
        let rows = answers.values().map(BTreeSet::len).sum::<usize>() as u64;
        assert!(
            rows <= QUOTA_ROWS || self.cluster.retention < LONG_RETENTION,
            "promise 7: {rows} rows at cut {}",
            at.cut
        );
        if let Some(last) = last.filter(|_| kind != PieceKind::Progress) {
            let mut diffs = self.diffs.borrow_mut();
            let is_merged = kind == PieceKind::Merged;
            let (was_merged, after) = diffs.entry((queries.into(), at.cut)).or_insert((is_merged, last.at.cut));
            (*was_merged, *after) = (*was_merged || is_merged, last.at.cut.min(*after));
        }
        Version { at, answers }
    }

    /// Promise 3: within the retention, no reader has gone past a diff that another has had. Returns how many were merged.
    fn readings_agree(&self) -> usize {
        let diffs = self.diffs.borrow();
        for ((queries, cut), &(_, after)) in diffs.iter().filter(|_| self.cluster.retention == LONG_RETENTION) {
            let passed = diffs.range((queries.clone(), after.next())..(queries.clone(), *cut)).next();
            assert_eq!(passed, None, "promise 3: another reader goes from cut {after} to {cut}");
        }
        diffs.values().filter(|&&(is_merged, _)| is_merged).count()
    }
}

/// A node's pause, which ends even if its task does not go on.
struct Paused<'a>(&'a Cluster, NodeId);

impl<'a> Paused<'a> {
    fn new(cluster: &'a Cluster, node: NodeId) -> Self {
        cluster.world().pause(node);
        Paused(cluster, node)
    }
}

impl Drop for Paused<'_> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.0.world().resume(self.1);
        }
    }
}

async fn ask(cluster: &Cluster, request: Request) -> Reply {
    let (reply, _) = retry(cluster, &mut Rng::with_seed(0), request).await;
    assert_eq!(code(&reply), None, "{reply:?}");
    reply
}

fn names(queries: &[usize]) -> Vec<String> {
    queries.iter().map(|&query| QUERIES[query].to_owned()).collect()
}
