//! A named subscription changes at random, while its queries fail, wait, are replaced and are deleted, nodes restart, and readers come and go.
//!
//! After every event, a reader must have just the queries that the registry has at that cut, each with its answer there.

mod replays;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cutwater_api::ErrorCode;
use cutwater_datalog::reference::owned;
use cutwater_gateway::{EventHeader, QueryChange, Reading, Reply, Request, Watch, WatchStart};
use cutwater_plan::Constant;
use cutwater_protocol::{
    Cut, Epoch, Position, QueryId,
    log::{
        IdempotencyKey, Transaction,
        subscriptions::{Acknowledged, Action, Member, Outcome, Question, Release, SubscriptionName},
    },
    watch::{Piece, RowRun},
};
use cutwater_rows::Sign;
use cutwater_runtime::simulated::World;
use cutwater_topology::{Placement, SourceId};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, join_all, task},
    failures::TRIGGER,
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::{STALLING, ask, status, watch},
    transport::{Exchange, code, is_inconclusive, retry},
    writer::encode,
};

/// So many are run, from the one in `SEED` or else from 0.
const SEEDS: u64 = 14;
const RETENTION: Duration = Duration::from_secs(6);
const DURATION: Duration = Duration::from_secs(60);
const HOLD_ABOVE: u64 = 3;
const SOURCE: SourceId = SourceId(0);
/// Each answer is its query's name and the source's position. `v0` is of a program that fails at times, and the last query fails soon.
const QUERIES: [(&str, &str); 4] = [
    ("a", "v0(_, n, n)"),
    ("b", "v1(_, n, n)"),
    ("c", "v1(n, n, _)"),
    ("d", "v1(n, n, n), 0 < sum 9223372036854775807 : { v1(m, m, m), x = range(0, 1 + to_number(m) % 20 / 19) }"),
];

fn name() -> SubscriptionName {
    ("t".into(), "s".into())
}

fn symbol(text: &str) -> Constant {
    Constant::Symbol(text.into())
}

struct Story<'a> {
    cluster: &'a Cluster,
    epoch: Epoch,
    /// Whether the subscription has `hold_above` all the time.
    holds: bool,
    /// All that the registry has ever listed.
    members: RefCell<BTreeMap<(QueryId, Position), Member>>,
    /// The queries that readers have had, by the registry's position.
    seen: RefCell<BTreeSet<(Position, Vec<String>)>>,
}

/// What a reader has after an event.
#[derive(Clone, Default)]
struct Answers {
    at: Option<Arc<EventHeader>>,
    rows: BTreeMap<String, BTreeSet<Vec<Constant>>>,
}

fn start(seed: u64) -> Cluster {
    let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b).");
    let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: true }];
    let views = [1, 0].map(|node| View { from: vec![(node, 0)], public: true }).into();
    let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
    Cluster::new(World::new(seed), spec, &Placement { shards: Some(1), ..Placement::default() }, RETENTION)
}

#[test]
fn a_fresh_cursor_is_good_at_a_gateway_that_has_yet_to_hear_of_its_cut() {
    let (cluster, rng) = (&start(0), &mut Rng::with_seed(0));
    cluster.limit.set((4 * DURATION, "a reader gets no event"));
    let read = |begin| {
        let Request::Watch(plain) = watch("t", begin) else { unreachable!() };
        let reading = Reading { name: name().1, lease: None, renews: None, watched: None };
        Request::ReadSubscription(Watch { queries: Vec::new(), ..plain }, reading.into())
    };
    cluster.block_on(async {
        let (epoch, (members, seen)) = (status(cluster).await.epoch, Default::default());
        Story { cluster, epoch, holds: false, members, seen }.define(rng, None, None).await;
        cluster.world().set_latencies(STALLING);
        while cluster.now() < 2 * DURATION {
            ask(cluster, Request::Write { source: SOURCE, batch: Transaction::default().into() }).await;
            let exchange = Exchange::open(cluster, rng, read(WatchStart::Snapshot { at_least: Vec::new() }));
            while let Some(reply) = exchange.next(Duration::MAX).await.filter(|reply| !is_inconclusive(reply)) {
                if let Reply::Piece(at, _) = reply {
                    ask(cluster, read(WatchStart::After(at.cursor.parse().expect("a cursor")))).await;
                    break;
                }
            }
        }
    });
}

#[test]
fn every_reader_has_the_queries_and_answers_of_its_cut() {
    tell_stories(false);
}

#[test]
fn a_replaced_query_keeps_its_place_in_a_subscription() {
    tell_stories(true);
}

fn tell_stories(replaces: bool) {
    let first = std::env::var("SEED").map_or(0, |seed| seed.parse().expect("a number"));
    for seed in first..first + SEEDS {
        println!("seed {seed}");
        let cluster = &start(seed);
        cluster.limit.set((4 * DURATION, "a reader does not catch up"));
        cluster.block_on(async {
            let (story, rng) = (
                &Story {
                    cluster,
                    epoch: status(cluster).await.epoch,
                    holds: false,
                    members: RefCell::default(),
                    seen: RefCell::default(),
                },
                &mut Rng::with_seed(seed),
            );
            story.define(rng, None, None).await;
            let readers = [true, false, false].map(|acknowledges| task(story.read(rng.fork(), acknowledges)));
            let others = [
                task(story.write(rng.fork())),
                task(story.change(rng.fork(), replaces)),
                task(story.restart(rng.fork())),
            ];
            join_all(readers.into_iter().chain(others).chain([task(story.note_members())])).await;
            story.check_queries();
        });
    }
}

impl Story<'_> {
    /// Sleeps for up to so many milliseconds, and says whether the story goes on.
    async fn pause(&self, rng: &mut Rng, longest: u64) -> bool {
        self.cluster.sleep(Duration::from_millis(rng.u64(..longest) >> rng.u8(..6))).await;
        self.goes_on()
    }

    /// A reader may by chance spend most of `DURATION` in its pauses, or waiting for a query that has failed.
    fn goes_on(&self) -> bool {
        self.cluster.now() < DURATION || !self.has_seen_enough()
    }

    fn has_seen_enough(&self) -> bool {
        self.seen.borrow().iter().filter(|(_, names)| !names.is_empty()).count() > 10
    }

    async fn write(&self, mut rng: Rng) {
        let rows = |sign, seq: u64, trigger: bool| {
            let rows = [Some(vec![symbol(&seq.to_string()); 3]), trigger.then(|| TRIGGER.map(symbol).into())];
            encode(sign, &Vec::from_iter(rows.into_iter().flatten().map(|row| (0, row))), [0, 1])
        };
        let mut fails = false;
        for seq in 1.. {
            let goes_on = self.pause(&mut rng, 500).await;
            fails = goes_on && rng.u8(..100) < if fails { 90 } else { 1 };
            let idempotency_key = Some(IdempotencyKey { producer: "writer".into(), seq });
            let (deletes, inserts) = (rows(Sign::Delete, seq - 1, true), rows(Sign::Insert, seq, fails));
            let batch = Transaction { idempotency_key, deletes, inserts, ..Transaction::default() }.into();
            ask(self.cluster, Request::Write { source: SOURCE, batch }).await;
            if !goes_on {
                return;
            }
        }
    }

    async fn restart(&self, mut rng: Rng) {
        while self.pause(&mut rng, 15_000).await {
            let node = rng.choice(self.cluster.nodes()).expect("there are nodes");
            self.cluster.world().restart(node);
        }
    }

    async fn change(&self, mut rng: Rng, replaces: bool) {
        while self.pause(&mut rng, 2000).await {
            let (query, body) = rng.choice(QUERIES).expect("there are queries");
            let text = format!(".decl answer(q: symbol, n: symbol) .output answer answer(\"{query}\", n) :- {body}.");
            if replaces && rng.bool() {
                self.replace(&mut rng, query, text).await;
                continue;
            }
            let request = match rng.u8(..4) {
                0 => Request::Delete { tenant: name().0, name: query.into(), version: None },
                _ => Request::register(&self.cluster.network, name().0, query.into(), text).expect("a good query"),
            };
            retry(self.cluster, &mut rng, request).await;
            if rng.bool() {
                let some = QUERIES.iter().filter(|_| rng.bool()).map(|&(name, _)| name.to_owned()).collect();
                let (queries, hold_above) =
                    ((rng.u8(..4) > 0).then_some(some), (rng.u8(..4) == 0).then_some(HOLD_ABOVE));
                self.define(&mut rng, queries, hold_above).await;
            }
        }
        self.define(&mut rng, Some(Vec::new()), None).await;
    }

    /// If the subscription had the query, it must have the new one from the position at which the old one has left.
    async fn replace(&self, rng: &mut Rng, query: &str, text: String) {
        let reply = ask(self.cluster, Request::Version { tenant: name().0, name: query.into() }).await;
        let Reply::Version(version) = reply else { panic!("{reply:?}") };
        let old = self.lookup().await.into_iter().find(|it| it.name == query && it.until.is_none());
        let edited =
            Request::register(&self.cluster.network, name().0, query.into(), format!("{text} // {}", rng.u8(..)));
        retry(self.cluster, rng, edited.expect("a good query").replacing(version)).await;
        let members = self.lookup().await;
        let before = old.and_then(|old| members.iter().find(|it| (it.id, it.from) == (old.id, old.from)));
        if let Some(end) = before.and_then(|it| it.until) {
            assert!(members.iter().any(|it| it.name == query && it.from == end), "a replacement has left a gap");
        }
    }

    async fn lookup(&self) -> Vec<Member> {
        let reply = ask(self.cluster, Request::Subscriptions(Question::Lookup(name()))).await;
        let Reply::Subscriptions(Outcome::Found(record)) = reply else { panic!("{reply:?}") };
        record.members
    }

    async fn define(&self, rng: &mut Rng, queries: Option<Vec<String>>, hold_above: Option<u64>) {
        let hold_above = hold_above.or(self.holds.then_some(HOLD_ABOVE));
        loop {
            let reply = ask(self.cluster, Request::Subscriptions(Question::Version(name()))).await;
            let Reply::Version(version) = reply else { panic!("{reply:?}") };
            let define =
                Request::ChangeSubscription(name(), Action::Define { queries: queries.clone(), hold_above, version });
            if code(&retry(self.cluster, rng, define).await.0) != Some(ErrorCode::VersionConflict) {
                return;
            }
        }
    }

    /// Looks often enough to see each member's end before the registry forgets it.
    async fn note_members(&self) {
        let mut end = 2 * DURATION;
        while self.cluster.now() < end {
            if self.goes_on() {
                end = end.max(self.cluster.now() + DURATION);
            }
            let members = self.lookup().await;
            self.members.borrow_mut().extend(members.into_iter().map(|member| ((member.id, member.from), member)));
            self.cluster.sleep(RETENTION / 4).await;
        }
    }

    /// Reads one stream after another, each from a checkpoint. One that has been acknowledged must stay good.
    async fn read(&self, mut rng: Rng, acknowledges: bool) {
        let (mut checkpoint, mut last) = (Answers::default(), None);
        loop {
            if !self.pause(&mut rng, if acknowledges { 25_000 } else { 2000 }).await && last.is_none() {
                last = Some(status(self.cluster).await.cut);
            }
            let cursor = checkpoint.at.as_ref().map(|at| at.cursor.parse().expect("an event's id is a cursor"));
            let begin = cursor.map_or(WatchStart::Snapshot { at_least: Vec::new() }, WatchStart::After);
            let Request::Watch(plain) = watch("t", begin) else { unreachable!() };
            let (progress, window) = (Duration::from_millis(rng.u64(10..300)), 1 << rng.u8(10..20));
            let watch = Watch { queries: Vec::new(), notices: true, progress, window, ..plain };
            let reading = Reading { name: name().1, lease: None, renews: None, watched: None };
            let exchange = Exchange::open(self.cluster, &mut rng, Request::ReadSubscription(watch, reading.into()));
            let (mut answers, mut change, mut pieces) = (checkpoint.clone(), None, Vec::new());
            for _ in 0..rng.u8(2..) {
                match exchange.next(Duration::MAX).await.expect("no deadline") {
                    Reply::Queries(next) => change = Some(next),
                    Reply::Notice(notice) if notice.code == "held" => {
                        let through = Cut(notice.since_cut);
                        let release = Action::ReleaseOnly(Release { epoch: self.epoch, after: None, through });
                        ask(self.cluster, Request::ChangeSubscription(name(), release)).await;
                    }
                    Reply::Opened(_) | Reply::Sources(_) | Reply::Notice(_) => {}
                    Reply::Piece(at, piece) => {
                        exchange.credit(piece.weight());
                        if !pieces.push_mut(piece).last {
                            continue;
                        }
                        answers.apply(
                            at.clone(),
                            change.as_mut().expect("queries come first"),
                            std::mem::take(&mut pieces),
                        );
                        self.seen.borrow_mut().insert((at.vector.registry(), answers.rows.keys().cloned().collect()));
                        if last.is_some_and(|last| at.cut >= last) {
                            return;
                        } else if rng.u8(..8) == 0 && (!acknowledges || self.acknowledge(&mut rng, &at).await) {
                            checkpoint = answers.clone();
                        }
                    }
                    reply if code(&reply) == Some(ErrorCode::CursorGone) && !acknowledges => {
                        checkpoint = Answers::default();
                        break;
                    }
                    reply => {
                        assert!(is_inconclusive(&reply), "{reply:?} after {cursor:?}");
                        break;
                    }
                }
            }
        }
    }

    async fn acknowledge(&self, rng: &mut Rng, EventHeader { cut, vector, .. }: &EventHeader) -> bool {
        let acked = Acknowledged {
            cursor: (self.epoch, *cut),
            position: vector.registry(),
            time: vector.time,
            unchanged_since: *cut,
            behind: Default::default(),
        };
        let request = Request::ChangeSubscription(name(), Action::Acknowledge(Some(acked), None));
        retry(self.cluster, rng, request).await.0 == Reply::Done
    }

    fn check_queries(&self) {
        assert!(self.has_seen_enough(), "too little has happened");
        let (members, seen) = (self.members.take(), self.seen.take());
        for (at, names) in seen {
            let listed = members.values().filter(|it| it.from <= at && it.until.is_none_or(|until| at < until));
            assert_eq!(
                BTreeSet::from_iter(&names),
                listed.clone().map(|member| &member.name).collect(),
                "at {at:?}, of {:?}",
                Vec::from_iter(listed.map(|it| (it.id, it.from, it.until)))
            );
        }
    }
}

impl Answers {
    fn apply(
        &mut self,
        at: Arc<EventHeader>,
        QueryChange { names, added, removed }: &mut QueryChange,
        pieces: Vec<Piece>,
    ) {
        removed.drain(..).for_each(|name| assert!(self.rows.remove(&name).is_some(), "`{name}` is removed twice"));
        for name in &names[names.len() - std::mem::take(added)..] {
            assert!(self.rows.insert(name.clone(), BTreeSet::new()).is_none(), "`{name}` is added twice");
        }
        for (query, sign, rows) in RowRun::join(pieces) {
            let answer = self.rows.get_mut(&names[query]).expect("rows of a query that the reader has");
            for row in rows.iter().map(|(_, row)| owned(row)) {
                assert!(if sign == Sign::Insert { answer.insert(row) } else { answer.remove(&row) }, "an inexact diff");
            }
        }
        let position = symbol(&at.vector.position(SOURCE).0.to_string());
        for (name, answer) in self.rows.iter().filter(|_| at.vector.position(SOURCE).0 > 0) {
            assert_eq!(*answer, [vec![symbol(name), position.clone()]].into(), "at cut {}", at.cut);
        }
        assert!(self.at.replace(at.clone()).is_none_or(|earlier| earlier.cut < at.cut), "cuts must rise");
    }
}
