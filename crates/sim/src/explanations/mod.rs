//! Asks a cluster why, and what, while it is written to and its nodes fail, and checks every answer.
//!
//! The networks of the other runs have a few simple rules. Here each program and query is one of `datalog::random`, so it has
//! any of the language. `EXPLANATION_SEEDS=N` runs more of them.

mod absences;
mod checker;
mod model;
mod questions;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_api::{ErrorCode, Explanation, RelationRows, StepKind};
use cutwater_datalog::{File, random::Case, reference::Rows};
use cutwater_gateway::{Cursor, Examine, Reply, Request, Watch, WatchStart};
use cutwater_plan::Constant;
use cutwater_protocol::{
    examine::{Question, Why},
    log::{IdempotencyKey, Transaction},
};
use cutwater_runtime::{IS_CRAMPED, simulated::World};
use cutwater_topology::{Network, Placement, Shard, SourceId};
use fastrand::Rng;
use serde::de::DeserializeOwned;
use test_case::test_matrix;

use self::{
    checker::{Checker, pattern, row},
    model::{Edit, Model, Source, State},
};
use crate::{
    cluster::{Cluster, join_all, task},
    nemesis::{Fault, Nemesis},
    random_network::RandomNetwork,
    scenario::{fail_on_timeout, random_duration},
    transport::{Exchange, back_off, code, is_inconclusive, retry},
};

/// Its name is one of the symbols of the random programs.
const TENANT: &str = "a";
const LONG_RETENTION: Duration = Duration::from_secs(600);
/// How many rows of each answer are explained.
const ROWS: usize = 12;
/// How many seeds a test may run beyond its share, to see enough.
const MORE_SEEDS: u64 = 32;

/// How often each thing has come up.
type Counts = BTreeMap<&'static str, usize>;

/// How much a seed explains is a matter of timing. So each of the eight parts runs its share of the seeds, and then more until it
/// has seen enough.
#[test_matrix(1..=8)]
fn every_step_holds_in_random_networks_and_none_rests_on_itself(part: u64) {
    let usual = if IS_CRAMPED { 144 } else { 128 };
    let share = std::env::var("EXPLANATION_SEEDS").map_or(usual, |seeds| seeds.parse().expect("a number")) / 8;
    let kinds = [
        "rule",
        "view",
        "fact",
        "absent",
        "aggregate",
        "truncated",
        "not there",
        "gone",
        "relations",
        "asked",
        "supposed",
    ];
    let is_enough = |counts: &Counts| kinds.iter().all(|kind| counts.contains_key(kind)) && counts["rows"] >= 500;
    let mut counts = Counts::new();
    let more = (0..MORE_SEEDS).map(|index| 8 * share + MORE_SEEDS * (part - 1) + index);
    for (index, seed) in (0..).zip(((part - 1) * share..part * share).chain(more)) {
        if index >= share && is_enough(&counts) {
            break;
        }
        println!("seed {seed}");
        run_random(seed, &mut counts);
    }
    assert!(is_enough(&counts), "{counts:?}");
}

/// What the random programs seldom have: long recursions, inputs with rules or passed on, several heads, `eqrel`, and rows
/// that need subsumed ones.
#[test]
fn deep_recursions_and_the_rarer_forms_are_explained_too() {
    let relations = cutwater_datalog::schema(&[File::new("", ".decl edge, level(a: number, b: number)")]).unwrap();
    let wiring = |node: &str, names: &[&str]| {
        names.iter().map(|&name| (name.to_owned(), vec![(node.to_owned(), name.to_owned())])).collect()
    };
    let views = ["edge", "level", "same", "path", "odd", "dist", "ends"];
    let query = |view| format!(".decl answer(a: number, b: number) .output answer answer(a, b) :- {view}(a, b).");
    let mut counts = Counts::new();
    // Which rows are asked about is a matter of timing, so their mean depth needs several seeds.
    for seed in 0..6 {
        let model = Model {
            sources: vec![Source { relations: relations.clone(), log: Vec::new() }],
            programs: vec![(include_str!("graphs.dl").to_owned(), wiring("s0", &["edge", "level"]))],
            views: wiring("p0", &views),
            queries: views.map(query).into(),
            view_declarations: format!(" .decl {0}(a: number, b: number) .input {0}", views.join(", ")),
            ..Model::default()
        };
        // A ring, whose shortcuts come and go.
        let row = |name: &str, a, b| (name.to_owned(), vec![Constant::Number(a), Constant::Number(b)]);
        let edit = |rng: &mut Rng| {
            let [old, new] = [(); 2].map(|()| rng.i64(0..3) * 3).map(|from| row("edge", from, (from + 4) % 9));
            let ring = (0..9).map(|from| row("edge", from, (from + 1) % 9));
            (0, [vec![old], ring.chain([new, row("level", 1, 20)]).collect()])
        };
        Run::play(seed, model, edit, &mut counts);
    }
    assert!(counts["subsumed"] > 0 && counts["rule"] + counts["subsumed"] > 4 * counts["rows"], "{counts:?}");
}

fn run_random(seed: u64, counts: &mut Counts) {
    let mut rng = Rng::with_seed(seed);
    let mut cases = Vec::from_iter((0..rng.usize(1..=4)).map(|_| Case::without_errors(rng.u64(..))));
    let model = Model::random(&mut rng, &cases);
    let edit = |rng: &mut Rng| {
        let source = rng.usize(..cases.len());
        let touched = BTreeSet::from_iter(cases[source].batch().into_iter().map(|(input, _, row)| (input, row)));
        let (inserts, deletes) = touched.into_iter().partition(|(input, row)| cases[source].rows[input].contains(row));
        (source, [deletes, inserts])
    };
    Run::play(seed, model, edit, counts);
}

struct Run {
    cluster: Cluster,
    model: RefCell<Model>,
    counts: RefCell<Counts>,
}

impl Run {
    fn new(rng: &mut Rng, seed: u64, model: Model, retention: Duration, counts: &mut Counts) -> Run {
        let network = Network::check(&model.definition()).unwrap_or_else(|errors| panic!("{errors}"));
        // The nemesis wants one, but only for the fault that is left out.
        let unused = RandomNetwork::new(rng);
        let cluster = Cluster::of(World::new(seed), network, unused, &Placement::default(), retention);
        Run { cluster, model: RefCell::new(model), counts: RefCell::new(std::mem::take(counts)) }
    }

    /// Odd seeds have faults, and every fourth a short retention.
    fn play(seed: u64, model: Model, edit: impl FnMut(&mut Rng) -> (usize, Edit), counts: &mut Counts) {
        let mut rng = Rng::with_seed(seed);
        let retention = if seed % 4 == 3 { Duration::from_secs(2) } else { LONG_RETENTION };
        let run = Run::new(&mut rng, seed, model, retention, counts);
        let faults =
            Vec::from_iter(Fault::ALL.into_iter().filter(|&fault| seed % 2 == 1 && fault != Fault::DeposedLeader));
        let cluster = &run.cluster;
        cluster.block_on(async {
            run.register(&mut rng).await;
            let nemesis =
                Nemesis { cluster, faults: &faults, end: cluster.now() + Duration::from_secs(15), lossy_replica: 0 };
            let (mut for_faults, for_writes) = (rng.fork(), rng.fork());
            let faults = async {
                join_all([(); 2].map(|()| task(nemesis.inject_faults(for_faults.fork())))).await;
                nemesis.heal(&cluster.nodes(), true);
                cluster.closing.set(true);
                fail_on_timeout(cluster, "a question is never answered");
            };
            let askers = [(TENANT, TENANT), (Shard::OPERATOR, TENANT), (Shard::OPERATOR, Shard::OPERATOR)];
            let askers = askers.map(|(asker, tenant)| task(run.keep_asking(rng.fork(), asker, tenant)));
            join_all(askers.into_iter().chain([task(faults), task(run.keep_writing(for_writes, edit))])).await;
        });
        *counts = run.counts.into_inner();
    }

    async fn register(&self, rng: &mut Rng) {
        let queries = self.model.borrow().queries.clone();
        for (index, text) in queries.into_iter().enumerate() {
            for tenant in [TENANT, Shard::OPERATOR] {
                let request =
                    Request::register(&self.cluster.network, tenant.into(), format!("q{index}"), text.clone());
                retry(&self.cluster, rng, request.expect("a sound query")).await;
            }
        }
    }

    async fn keep_writing(&self, mut rng: Rng, mut edit: impl FnMut(&mut Rng) -> (usize, Edit)) {
        while !self.cluster.closing.get() {
            let (index, edit) = edit(&mut rng);
            self.write(&mut rng, index, edit).await;
            self.cluster.sleep(random_duration(&mut rng, Duration::from_secs(1))).await;
        }
    }

    async fn write(&self, rng: &mut Rng, index: usize, edit: Edit) {
        let transaction = {
            let source = &mut self.model.borrow_mut().sources[index];
            let transaction = source.transaction(&edit);
            source.log.push(edit);
            let idempotency_key = Some(IdempotencyKey { producer: "writer".into(), seq: source.log.len() as u64 });
            Transaction { idempotency_key, ..transaction }
        };
        retry(&self.cluster, rng, Request::Write { source: SourceId(index), batch: transaction.into() }).await;
    }

    /// Takes a cursor, lets the cluster move on, and asks about that cursor.
    async fn keep_asking(&self, mut rng: Rng, asker: &str, tenant: &str) {
        loop {
            let is_last = self.cluster.closing.get();
            let query = rng.usize(..self.model.borrow().queries.len());
            let (cursor, positions) = self.cursor(&mut rng, tenant, query).await;
            let state = self.model.borrow().state(positions, query, tenant);
            self.cluster.sleep(random_duration(&mut rng, Duration::from_secs(8))).await;
            let answer = state.answer();
            let ask = |row: Vec<Constant>, limit| {
                let (tenant, query) = (tenant.to_owned(), format!("q{query}"));
                Why { tenant, query, row: row.into_iter().map(Some).collect(), limit, ..Why::default() }
            };
            for row in rng.choose_multiple(answer.iter().cloned(), ROWS) {
                let why = ask(row, if rng.u8(..4) == 0 { rng.usize(1..12) } else { 10_000 });
                self.explain(&mut rng, (asker, cursor), &state, why).await;
            }
            if let Some(other) = near_miss(&mut rng, &answer) {
                let refused =
                    self.ask::<Explanation>(&mut rng, (asker, cursor), Question::Why(ask(other.clone(), 10))).await;
                assert!(matches!(refused, Err(ErrorCode::UnknownRow | ErrorCode::CursorGone)), "{refused:?}");
                self.count("not there");
                let why = Why { is_absent: true, ..ask(other, rng.usize(1..200)) };
                self.explain(&mut rng, (asker, cursor), &state, why).await;
            }
            if asker == Shard::OPERATOR {
                self.show(&mut rng, cursor, &state).await;
            }
            self.ask_once(&mut rng, (tenant, cursor), query, &state).await;
            self.suppose(&mut rng, (tenant, cursor), query, &state).await;
            if is_last {
                return;
            }
        }
    }

    /// Asks why, and goes on from each mark. A row that is explained in one piece must not come back in a later one.
    async fn explain(&self, rng: &mut Rng, (asker, cursor): (&str, Cursor), state: &State, why: Why) {
        let mut open = vec![(why, Vec::new())];
        while let Some((why, mut above)) = open.pop() {
            let explanation: Explanation = match self.ask(rng, (asker, cursor), Question::Why(why.clone())).await {
                Ok(explanation) => explanation,
                Err(code) => return assert_eq!(code, ErrorCode::CursorGone, "{why:?}"),
            };
            assert_eq!(pattern(&explanation.nodes[0].row), why.row);
            let (reaches_sources, keeps_everything) =
                (asker == Shard::OPERATOR, self.cluster.retention == LONG_RETENTION);
            Checker {
                model: &self.model.borrow(),
                state,
                explanation: &explanation,
                reaches_sources,
                keeps_everything,
            }
            .check();
            if why.is_absent {
                return self.count("absences");
            }
            self.count(if above.is_empty() { "rows" } else { "continuations" });
            above.push((why.program.clone(), why.relation.clone(), why.row.clone()));
            let mut marks = Vec::new();
            for node in explanation.nodes {
                self.count_kind(&node.kind);
                marks.extend(
                    matches!(node.kind, StepKind::Truncated { .. })
                        .then(|| (node.program, Some(node.relation), pattern(&node.row))),
                );
            }
            assert!(marks.iter().all(|mark| !above.contains(mark)), "promise 10: going on leads back to {marks:?}");
            open.extend(
                rng.choice(marks).map(|(program, relation, row)| (Why { program, relation, row, ..why }, above)),
            );
        }
    }

    async fn show(&self, rng: &mut Rng, cursor: Cursor, state: &State) {
        let nodes = Vec::from_iter(state.sources.keys().chain(state.units.keys()).filter(|name| !name.is_empty()));
        let node = rng.choice(nodes).expect("a source");
        let (relation, expected) = rng.choice(state.rows(node)).expect("a relation");
        let question = Question::Show { node: node.clone(), relation: relation.clone() };
        if let Ok(RelationRows { rows, .. }) = self.ask::<RelationRows>(rng, (Shard::OPERATOR, cursor), question).await
        {
            assert!(
                rows.iter().map(|values| row(values)).eq(expected.iter().cloned()),
                "{node}.{relation} is {rows:?}"
            );
            self.count("relations");
        }
    }

    /// The cursor of an answer, with each source's position.
    async fn cursor(&self, rng: &mut Rng, tenant: &str, query: usize) -> (Cursor, Vec<usize>) {
        let (queries, begin) = (vec![format!("q{query}")], WatchStart::Answer { at_least: Vec::new() });
        let watch = Watch {
            tenant: tenant.into(),
            queries,
            begin,
            stale_ok: false,
            notices: false,
            partial_ok: false,
            replay: cutwater_gateway::Replay::No,
            progress: Duration::MAX,
            window: 1 << 20,
        };
        loop {
            let exchange = Exchange::open(&self.cluster, rng, Request::Watch(watch.clone()));
            let deadline = self.cluster.now() + Duration::from_secs(8);
            if let Some(Reply::Opened(_)) = exchange.next(deadline).await
                && let Some(Reply::Piece(header, _)) = exchange.next(deadline).await
            {
                let sources = (0..self.cluster.network.sources.len()).map(SourceId);
                let positions = sources.map(|source| header.vector.position(source).0 as usize).collect();
                return (header.cursor.parse().expect("a cursor"), positions);
            }
            back_off(&self.cluster, rng).await;
        }
    }

    /// Asks until there is a document or a refusal.
    async fn ask<T: DeserializeOwned>(
        &self,
        rng: &mut Rng,
        (asker, cursor): (&str, Cursor),
        question: Question,
    ) -> Result<T, ErrorCode> {
        let request =
            Request::Examine(Examine { asker: asker.to_owned(), question, cursor: Some(cursor), at_least: Vec::new() });
        loop {
            let (exchange, mut document) = (Exchange::open(&self.cluster, rng, request.clone()), Vec::new());
            let deadline = self.cluster.now() + Duration::from_secs(35);
            while let Some(reply) = exchange.next(deadline).await.filter(|reply| !is_inconclusive(reply)) {
                let Reply::Part { bytes, is_last } = reply else {
                    let code = code(&reply).expect("a refusal");
                    if code == ErrorCode::CursorGone {
                        assert_ne!(self.cluster.retention, LONG_RETENTION, "a cursor is gone within the retention");
                        self.count("gone");
                    }
                    return Err(code);
                };
                document.extend(bytes);
                if is_last {
                    return Ok(serde_json::from_slice(&document).expect("a document of the interface"));
                }
                exchange.credit(0);
            }
            self.count("retries");
            back_off(&self.cluster, rng).await;
        }
    }

    fn count_kind(&self, kind: &StepKind) {
        self.count(match kind {
            StepKind::Rule { subsumed: true, .. } => "subsumed",
            StepKind::Rule { .. } => "rule",
            StepKind::View { .. } => "view",
            StepKind::Fact { .. } => "fact",
            StepKind::Time => "time",
            StepKind::Absent { .. } => "absent",
            StepKind::NoOther { .. } => "no other",
            StepKind::FailedRule { .. } => "failed rule",
            StepKind::Missing { .. } => "missing",
            StepKind::FailedTest { .. } => "failed test",
            StepKind::BlockedBy { .. } => "blocked by",
            StepKind::Outranked { .. } => "outranked",
            StepKind::Aggregate { .. } => "aggregate",
            StepKind::Truncated { .. } => "truncated",
        });
    }

    fn count(&self, name: &'static str) {
        *self.counts.borrow_mut().entry(name).or_default() += 1;
    }
}

/// A row that is not in an answer, though all but one of its values are those of one that is.
fn near_miss(rng: &mut Rng, answer: &Rows) -> Option<Vec<Constant>> {
    let mut row = rng.choice(answer)?.clone();
    let column = rng.choice(0..row.len())?;
    row[column] = match row[column] {
        Constant::Number(number) => Constant::Number(number.wrapping_add(1)),
        _ => Constant::Symbol("b".into()),
    };
    (!answer.contains(&row)).then_some(row)
}
