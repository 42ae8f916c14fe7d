//! Runs that pack waits, new queries, changes of a subscription and failures into one second, and check that replays agree.
//!
//! Other runs spread those over minutes, so that two seldom meet. Here one reader of each kind follows the operator's subscription
//! throughout, and others go back to its cursors. Within the retention each of them must get the same diffs, whatever has failed since.

use std::{cell::RefCell, collections::BTreeSet, sync::Arc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_datalog::reference::owned;
use cutwater_gateway::{EventHeader, QueryChange, Reading, Reply, Request, TenantBehind, Watch, WatchStart};
use cutwater_plan::Constant;
use cutwater_protocol::{
    Cut,
    log::{
        Transaction,
        subscriptions::{Action, Question, Release, SubscriptionName},
    },
    watch::{Piece, PieceKind, RowRun},
};
use cutwater_rows::Sign;
use cutwater_runtime::simulated::{Latencies, World};
use cutwater_topology::{NodeKind, Placement, Shard, SourceId};
use fastrand::Rng;

use crate::{
    Summary,
    cluster::{Cluster, alongside, join_all, task},
    failures::symbol,
    random_network::{COLUMNS, Program, RandomNetwork, View},
    scenario::{TENANTS, any_window, fail_on_timeout, random_duration},
    transport::{Exchange, back_off, code, is_inconclusive, retry},
    writer::encode,
};

const SECOND: Duration = Duration::from_secs(1);
const BURSTS: usize = 4;
/// With these last columns, a row makes its tenant wait for the program, and makes the frail queries overflow.
const WAITS: [&str; 2] = ["0", "1"];
const FAILS: [&str; 2] = ["1", "0"];
/// The program's view, the source's, both, and one that mixes tenants.
const BODIES: [&str; 6] = [
    "answer(t, a, b) :- v0(t, a, b).",
    "answer(t, a, b) :- v0(t, a, b).",
    "answer(t, a, b) :- v1(t, a, b).",
    "answer(t, a, b) :- v1(t, a, b).",
    "answer(t, a, b) :- v1(t, a, b), !v0(t, b, a).",
    r#"answer("all", a, b) :- v0(_, a, b)."#,
];

/// What a reader is told at a cut.
#[derive(Clone, Debug, PartialEq)]
struct Event {
    cut: Cut,
    kind: PieceKind,
    behind: Vec<TenantBehind>,
    added: BTreeSet<String>,
    removed: BTreeSet<String>,
    /// Each with its query, and whether it is an insert.
    rows: BTreeSet<(String, bool, Vec<Constant>)>,
}

/// Events that have come one after another, each while the cursor before it was within the retention.
type Events = Vec<(Arc<EventHeader>, Event)>;

/// The readers of one kind.
struct Readers<'a> {
    cluster: &'a Cluster,
    partial_ok: bool,
    /// What the first of them has had.
    originals: RefCell<Vec<Events>>,
    /// Each begins with an event of the original that has this index.
    replays: RefCell<Vec<(usize, Events)>>,
}

/// Runs a seed of this kind, and panics if two readings of a subscription differ.
pub fn run_packed(seed: u64) -> Summary {
    let mut rng = Rng::with_seed(seed);
    let cluster = &start(seed, Duration::from_secs([5, 10, 600][rng.usize(..3)]));
    let readers = [true, false].map(|partial_ok| {
        let (originals, replays) = Default::default();
        Readers { cluster, partial_ok, originals, replays }
    });
    cluster.block_on(async {
        fail_on_timeout(cluster, "a subscription is not read");
        define(cluster, &mut rng, Some(Vec::new())).await;
        let following = readers.iter().map(|readers| task(readers.follow(rng.fork())));
        let mut reading = Vec::from_iter(following);
        reading.extend([0, 0, 1].map(|kind| task(readers[kind].keep_replaying(rng.fork()))));
        alongside(disturb(cluster, &readers, rng.fork()), join_all(reading)).await;
    });
    let compared = Vec::from_iter(readers.iter().flat_map(Readers::replays_agree));
    let count = |test: fn(&Event) -> bool| compared.iter().filter(|event| test(event)).count() as u64;
    let counts = [
        ("replayed diffs", count(|_| true)),
        ("replayed diffs that are merged", count(|event| event.kind == PieceKind::Merged)),
        ("replayed diffs that add queries", count(|event| !event.added.is_empty())),
        ("replayed diffs with tenants behind", count(|event| !event.behind.is_empty())),
    ];
    Summary { digest: cluster.world().digest(), counts: counts.into() }
}

fn overflow(relation: &str, body: &str, [a, b]: [&str; 2]) -> String {
    format!(r#"{relation}(t, "", "") :- {body}(t, "{a}", "{b}"), {} + strlen(t) < 0."#, i64::MAX)
}

fn start(seed: u64, retention: Duration) -> Cluster {
    let fails = overflow("e", "l", WAITS);
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b). {fails}");
    let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: false }];
    let views = [1, 0].map(|node| View { from: vec![(node, 0)], public: false }).into();
    let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
    Cluster::new(World::new(seed), spec, &Placement { shards: Some(1), ..Placement::default() }, retention)
}

fn name() -> SubscriptionName {
    (Shard::OPERATOR.into(), "packed".into())
}

/// Bursts, with restarts between them. In the end nothing waits, and some replays go all the way.
async fn disturb(cluster: &Cluster, readers: &[Readers<'_>], mut rng: Rng) {
    let mut queries = Vec::new();
    for _ in 0..BURSTS {
        fail_on_timeout(cluster, "a request is not answered");
        cluster.world().set_latencies(if rng.u8(..4) == 0 { Latencies::ROUGH } else { Latencies::CALM });
        let end = cluster.now() + SECOND;
        let writing = task(write_until(cluster, rng.fork(), end));
        join_all([writing, task(change_until(cluster, rng.fork(), &mut queries, end))]).await;
        cluster.sleep(random_duration(&mut rng, 8 * SECOND)).await;
        for node in cluster.nodes() {
            match (&cluster.node(node).kind, rng.u8(..6)) {
                (NodeKind::Query { .. }, 0) => cluster.world().restart_empty(node),
                (NodeKind::Query { .. } | NodeKind::Gateway, 1) => cluster.world().restart(node),
                _ => {}
            }
        }
        cluster.sleep(random_duration(&mut rng, 4 * SECOND)).await;
    }
    fail_on_timeout(cluster, "a reader does not go on once nothing waits");
    for tenant in TENANTS {
        write(cluster, &mut rng, Sign::Delete, tenant, WAITS).await;
    }
    register(cluster, &mut rng, "last", BODIES[2]).await;
    let reached =
        |readers: &Readers| readers.originals.borrow().iter().flatten().any(|(_, event)| event.added.contains("last"));
    // A request that was abandoned may yet change the subscription.
    while !readers.iter().all(reached) {
        define(cluster, &mut rng, Some(vec!["last".into()])).await;
        cluster.sleep(SECOND).await;
    }
    let replays = readers.iter().cycle().take(8).map(|readers| task(readers.replay(rng.fork(), 3 * SECOND)));
    join_all(Vec::from_iter(replays)).await;
}

async fn write_until(cluster: &Cluster, mut rng: Rng, end: Duration) {
    while cluster.now() < end {
        let (tenant, sign) = (TENANTS[rng.usize(..3)], if rng.bool() { Sign::Insert } else { Sign::Delete });
        match rng.u8(..12) {
            0..=2 => write(cluster, &mut rng, sign, TENANTS[1 + usize::from(tenant == TENANTS[2])], WAITS).await,
            3 => {
                write(cluster, &mut rng, Sign::Insert, tenant, FAILS).await;
                cluster.sleep(random_duration(&mut rng, SECOND / 5)).await;
                write(cluster, &mut rng, Sign::Delete, tenant, FAILS).await;
            }
            other => write(cluster, &mut rng, sign, tenant, ["2", ["2", "3"][usize::from(other % 2)]]).await,
        }
        cluster.sleep(random_duration(&mut rng, SECOND / 5)).await;
    }
}

async fn write(cluster: &Cluster, rng: &mut Rng, sign: Sign, tenant: &str, [a, b]: [&str; 2]) {
    let rows = encode(sign, &[(0, [tenant, a, b].map(symbol).into())], [0, 1]);
    let (inserts, deletes) = if sign == Sign::Insert { (rows, Vec::new()) } else { (Vec::new(), rows) };
    let batch = Transaction { inserts, deletes, ..Transaction::default() }.into();
    retry(cluster, rng, Request::Write { source: SourceId(0), batch }).await;
}

/// Registers and deletes queries, and gives the subscription some of the latest.
async fn change_until(cluster: &Cluster, mut rng: Rng, queries: &mut Vec<String>, end: Duration) {
    while cluster.now() < end {
        match rng.u8(..12) {
            0..=3 => {
                let (name, body) = (format!("q{}", rng.u32(..)), BODIES[rng.usize(..BODIES.len())]);
                let frail = if rng.bool() { overflow("answer", "v1", FAILS) } else { String::new() };
                register(cluster, &mut rng, queries.push_mut(name), &format!("{body} {frail}")).await;
            }
            4 if !queries.is_empty() => {
                let (tenant, name) = (name().0, queries.remove(rng.usize(..queries.len())));
                retry(cluster, &mut rng, Request::Delete { tenant, name, version: None }).await;
            }
            _ => {
                let some = queries.iter().rev().take(4).filter(|_| rng.bool()).cloned().collect();
                let queries = (rng.u8(..16) > 0).then_some(some);
                define(cluster, &mut rng, queries).await;
            }
        }
        cluster.sleep(random_duration(&mut rng, SECOND / 5)).await;
    }
}

async fn register(cluster: &Cluster, rng: &mut Rng, query: &str, rules: &str) {
    let text = format!(".decl answer{COLUMNS} .output answer {rules}");
    let request = Request::register(&cluster.network, name().0, query.into(), text);
    retry(cluster, rng, request.expect("a sound query")).await;
}

async fn define(cluster: &Cluster, rng: &mut Rng, queries: Option<Vec<String>>) {
    loop {
        let (reply, _) = retry(cluster, rng, Request::Subscriptions(Question::Version(name()))).await;
        let Reply::Version(version) = reply else { panic!("{reply:?} is no version") };
        let define = Action::Define { queries: queries.clone(), hold_above: (rng.u8(..8) == 0).then_some(2), version };
        let (reply, _) = retry(cluster, rng, Request::ChangeSubscription(name(), define)).await;
        if code(&reply) != Some(ErrorCode::VersionConflict) {
            return;
        }
    }
}

impl Readers<'_> {
    /// Reads one stream after another, each from the last event.
    async fn follow(&self, mut rng: Rng) {
        let mut last = None;
        loop {
            let record = |at, event, follows_on: bool| {
                let mut originals = self.originals.borrow_mut();
                originals.extend((!follows_on).then(Events::new));
                originals.last_mut().expect("a snapshot comes first").push((at, event));
            };
            self.read(&mut rng, &mut last, Duration::MAX, record).await;
        }
    }

    async fn keep_replaying(&self, mut rng: Rng) {
        loop {
            self.cluster.sleep(random_duration(&mut rng, 2 * SECOND)).await;
            self.replay(rng.fork(), SECOND).await;
        }
    }

    /// Reads for a while from a cursor that the first reader has had.
    async fn replay(&self, mut rng: Rng, lasts: Duration) {
        let originals = self.originals.borrow().len();
        let Some(original) = originals.checked_sub(1) else { return };
        let start = {
            let events = &self.originals.borrow()[original];
            // Most events are progress, and most of that is far from any burst.
            let is_diff = |&index: &usize| events[index].1.kind != PieceKind::Progress;
            let recent = (0..events.len()).filter(is_diff).filter(|&index| self.is_within_retention(&events[index].0));
            let Some(index) = rng.choice(Vec::from_iter(recent)) else { return };
            events[(index + rng.usize(..3)).saturating_sub(1).min(events.len() - 1)].clone()
        };
        let (mut last, mut events, mut is_exact) = (Some(start.0.clone()), vec![start], true);
        let record = |at, event, follows_on: bool| {
            is_exact &= follows_on;
            events.extend(is_exact.then_some((at, event)));
        };
        self.read(&mut rng, &mut last, self.cluster.now() + lasts, record).await;
        self.replays.borrow_mut().push((original, events));
    }

    fn is_within_retention(&self, at: &EventHeader) -> bool {
        let now = self.cluster.history().cuts.values().next_back().map_or(0, |latest| latest.time);
        Duration::from_millis(now.saturating_sub(at.vector.time)) + SECOND < self.cluster.retention
    }

    /// Records the events of one stream, each with whether the one before it was still within the retention.
    async fn read(
        &self,
        rng: &mut Rng,
        last: &mut Option<Arc<EventHeader>>,
        end: Duration,
        mut record: impl FnMut(Arc<EventHeader>, Event, bool),
    ) {
        let after = last.as_ref().map(|at| WatchStart::After(at.cursor.parse().expect("an event's id is a cursor")));
        let watch = Watch {
            tenant: name().0,
            queries: Vec::new(),
            begin: after.unwrap_or(WatchStart::Snapshot { at_least: Vec::new() }),
            stale_ok: false,
            partial_ok: self.partial_ok,
            replay: cutwater_gateway::Replay::No,
            notices: true,
            progress: Duration::from_millis([10, 1000][rng.usize(..2)]),
            window: any_window(rng),
        };
        let reading = Reading { name: name().1, lease: None, renews: None, watched: None };
        let exchange = Exchange::open(self.cluster, rng, Request::ReadSubscription(watch, reading.into()));
        let (mut change, mut pieces) = (QueryChange { names: Vec::new(), added: 0, removed: Vec::new() }, Vec::new());
        while let Some(reply) = exchange.next(end).await {
            let follows_on = last.as_ref().is_some_and(|at| self.is_within_retention(at));
            match reply {
                Reply::Queries(next) => change = *next,
                Reply::Notice(notice) if notice.code == "held" => self.release(rng, Cut(notice.since_cut)).await,
                Reply::Opened(_) | Reply::Sources(_) | Reply::Notice(_) => {}
                Reply::Piece(at, piece) => {
                    exchange.credit(piece.weight());
                    if pieces.push_mut(piece).last {
                        let event = Event::new(&at, &mut change, std::mem::take(&mut pieces));
                        record(last.insert(at).clone(), event, follows_on);
                    }
                }
                reply if is_inconclusive(&reply) => return back_off(self.cluster, rng).await,
                reply => {
                    let is_old = code(&reply) == Some(ErrorCode::CursorGone) && !follows_on;
                    assert!(is_old, "promise 3: a reader gets {reply:?} after {last:?}");
                    return *last = None;
                }
            }
        }
    }

    async fn release(&self, rng: &mut Rng, through: Cut) {
        let (Reply::Status(status), _) = retry(self.cluster, rng, Request::Status).await else { panic!("no status") };
        let release = Action::ReleaseOnly(Release { epoch: status.epoch, after: None, through });
        retry(self.cluster, rng, Request::ChangeSubscription(name(), release)).await;
    }

    /// Promise 3: as far as both have come, a replay has the diffs of the original. Returns those.
    fn replays_agree(&self) -> Vec<Event> {
        let (originals, mut compared) = (self.originals.borrow(), Vec::new());
        for (original, replay) in self.replays.borrow().iter() {
            let last_cut = |events: &Events| events.last().expect("each begins with an event").1.cut;
            let (original, after) = (&originals[*original], replay[0].1.cut);
            let cuts = after.next()..=last_cut(original).min(last_cut(replay));
            let is_compared = |event: &&Event| cuts.contains(&event.cut) && event.kind != PieceKind::Progress;
            let [first, again] =
                [original, replay].map(|events| Vec::from_iter(events.iter().map(|it| &it.1).filter(is_compared)));
            let same = first.iter().zip(&again).take_while(|(first, again)| first == again).count();
            let (first, again, partial_ok) = (first.get(same), again.get(same), self.partial_ok);
            assert!(
                first == again,
                "promise 3: a replay after cut {after} has {again:?} in place of {first:?}, with partial_ok {partial_ok}"
            );
            compared.extend(replay.iter().map(|it| &it.1).filter(is_compared).cloned());
        }
        compared
    }
}

impl Event {
    /// Only the first event after a change of the queries tells of that.
    fn new(at: &EventHeader, change: &mut QueryChange, pieces: Vec<Piece>) -> Event {
        let (kind, names, mut rows) = (pieces[0].kind, &change.names, BTreeSet::new());
        for (query, sign, changes) in RowRun::join(pieces) {
            rows.extend(changes.iter().map(|(_, row)| (names[query].clone(), sign == Sign::Insert, owned(row))));
        }
        let added = names[names.len() - std::mem::take(&mut change.added)..].iter().cloned().collect();
        Event { cut: at.cut, kind, behind: at.behind.clone(), added, removed: change.removed.drain(..).collect(), rows }
    }
}

/// Few seeds have this story.
#[test]
fn a_span_that_waited_for_an_added_query_is_replayed_alike_once_that_has_failed() {
    let (cluster, rng) = (&start(0, 600 * SECOND), &mut Rng::with_seed(0));
    let readers = &Readers { cluster, partial_ok: true, originals: RefCell::default(), replays: RefCell::default() };
    let has_had = async |is_wanted: fn(&Event) -> bool| {
        while !readers.originals.borrow().iter().flatten().any(|(_, event)| is_wanted(event)) {
            cluster.sleep(SECOND / 10).await;
        }
    };
    cluster.block_on(async {
        fail_on_timeout(cluster, "the story does not end");
        register(cluster, rng, "sound", BODIES[0]).await;
        register(cluster, rng, "last", BODIES[2]).await;
        define(cluster, rng, Some(vec!["sound".into()])).await;
        let following = readers.follow(rng.fork());
        let story = async {
            has_had(|_| true).await;
            write(cluster, rng, Sign::Insert, "bob", WAITS).await;
            has_had(|event| !event.behind.is_empty()).await;
            register(cluster, rng, "frail", &format!("{} {}", BODIES[2], overflow("answer", "v1", FAILS))).await;
            define(cluster, rng, Some(vec!["sound".into(), "frail".into()])).await;
            cluster.sleep(SECOND).await;
            write(cluster, rng, Sign::Delete, "bob", WAITS).await;
            has_had(|event| event.added.contains("frail")).await;
            write(cluster, rng, Sign::Insert, "ada", FAILS).await;
            cluster.sleep(SECOND).await;
            define(cluster, rng, Some(vec!["last".into()])).await;
            has_had(|event| event.added.contains("last")).await;
            join_all(Vec::from_iter((0..20).map(|_| task(readers.replay(rng.fork(), 3 * SECOND))))).await;
        };
        alongside(story, following).await;
    });
    assert!(readers.replays_agree().iter().any(|event| event.added.contains("frail")));
}

/// Bug 1232.
#[test]
fn a_partial_replay_keeps_its_diffs_though_another_reader_has_released_their_sum() {
    let (cluster, rng) = (&start(0, 600 * SECOND), &mut Rng::with_seed(0));
    let [partial, strict] = &[true, false].map(|partial_ok| {
        let (originals, replays) = Default::default();
        Readers { cluster, partial_ok, originals, replays }
    });
    let has_had = async |readers: &Readers<'_>, is_wanted: fn(&Event) -> bool| {
        while !readers.originals.borrow().iter().flatten().any(|(_, event)| is_wanted(event)) {
            cluster.sleep(SECOND / 10).await;
        }
    };
    cluster.block_on(async {
        fail_on_timeout(cluster, "the story does not end");
        register(cluster, rng, "sound", BODIES[0]).await;
        let (reply, _) = retry(cluster, rng, Request::Subscriptions(Question::Version(name()))).await;
        let Reply::Version(version) = reply else { panic!("{reply:?} is no version") };
        let define = Action::Define { queries: Some(vec!["sound".into()]), hold_above: Some(2), version };
        retry(cluster, rng, Request::ChangeSubscription(name(), define)).await;
        let following = join_all([partial, strict].map(|readers| task(readers.follow(rng.fork()))));
        let story = async {
            has_had(partial, |_| true).await;
            has_had(strict, |_| true).await;
            write(cluster, rng, Sign::Insert, "bob", WAITS).await;
            has_had(partial, |event| !event.behind.is_empty()).await;
            for b in ["2", "3", "4"] {
                write(cluster, rng, Sign::Insert, "ada", ["2", b]).await;
                cluster.sleep(SECOND).await;
            }
            write(cluster, rng, Sign::Delete, "bob", WAITS).await;
            has_had(strict, |event| event.rows.len() == 3).await;
            join_all(Vec::from_iter((0..20).map(|_| task(partial.replay(rng.fork(), 3 * SECOND))))).await;
        };
        alongside(story, following).await;
    });
    assert!(partial.replays_agree().iter().any(|event| event.rows.len() == 1));
}
