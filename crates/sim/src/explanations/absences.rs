//! Deletes one fact, and asks why a row that has gone is absent. The fact must be in the tree, and mostly among the first causes.
//!
//! The networks are of two kinds: those of any random rules, and those that keep tenants apart, whose views have `explain`.

use std::collections::BTreeMap;

use cutwater_api::{ErrorCode, Explanation, Step, StepKind};
use cutwater_datalog::{File, random::Case};
use cutwater_gateway::Cursor;
use cutwater_plan::Constant;
use cutwater_protocol::examine::{Question, Why};
use cutwater_topology::Shard;
use fastrand::Rng;
use test_case::test_matrix;

use super::{
    Counts, LONG_RETENTION, Run, TENANT,
    checker::{Checker, pattern},
    model::{Edit, Model, Source, State, Wiring},
};

/// How many facts are deleted in each network.
const DELETIONS: usize = 8;
/// Every relation of a network that keeps tenants apart has these columns, and numbers below this.
const COLUMNS: &str = "(t: symbol, a: number, b: number)";
const NUMBERS: i64 = 7;
const OTHER_TENANT: &str = "globex";

/// A source's index, and one of its facts.
type Fact = (usize, (String, Vec<Constant>));

#[test_matrix([false, true])]
fn a_deleted_fact_is_always_among_the_causes_and_mostly_among_the_first_five(keeps_tenants_apart: bool) {
    let usual = if keeps_tenants_apart { 60 } else { 25 };
    let rows = std::env::var("ABSENT_ROWS").map_or(usual, |rows| rows.parse().expect("a number"));
    let mut counts = Counts::new();
    for seed in 0.. {
        if counts.get("gone") >= Some(&rows) {
            break;
        }
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let (model, facts) = if keeps_tenants_apart { apart(&mut rng) } else { of_any_rules(&mut rng) };
        let run = Run::new(&mut rng, seed, model, LONG_RETENTION, &mut counts);
        run.cluster.block_on(run.delete_and_ask(&mut rng, facts));
        counts = run.counts.into_inner();
    }
    println!("{counts:?}");
    assert!(10 * counts["among the first five"] >= 9 * counts["gone"], "{counts:?}");
    let kinds = ["missing", "no other", "failed rule", "failed test", "blocked by", "outranked", "aggregate", "opened"];
    assert!(kinds.iter().all(|kind| counts.contains_key(kind)), "{counts:?}");
}

fn of_any_rules(rng: &mut Rng) -> (Model, Vec<Fact>) {
    let mut cases = Vec::from_iter((0..rng.usize(1..=4)).map(|_| Case::without_errors(rng.u64(..))));
    let (model, mut facts) = (Model::random(rng, &cases), Vec::new());
    for (source, case) in cases.iter_mut().enumerate() {
        (0..10).for_each(|_| drop(case.batch()));
        facts.extend(
            case.rows.iter().flat_map(|(name, rows)| rows.iter().map(move |row| (source, (name.clone(), row.clone())))),
        );
    }
    (model, facts)
}

/// A chain of programs, each of which reads `x`, `y` and `z` from the one before or from a source, and the public `open`.
fn apart(rng: &mut Rng) -> (Model, Vec<Fact>) {
    const BODIES: [&str; 11] = [
        "P(t, a, b)",
        "P(t, a, c), Q(t, c, b)",
        "P(t, a, c), Q(t, c, b), a != b",
        "P(t, a, b). H(t, a, b) :- H(t, a, c), Q(t, c, b)",
        "P(t, a, b). H(t, a, b) :- H(t, a, c), H(t, c, b), !Q(t, c, c)",
        "P(t, a, b), !Q(t, a, b)",
        "P(t, a, b), open(b)",
        "P(t, a, _), b = count : { Q(t, a, _) }",
        "P(t, a, b), n = count : { Q(t, b, _) }, n >= 2",
        "P(t, a, b), b = min m : { P(t, a, m) }",
        "(P(t, b, a) ; Q(t, a, b), a < b)",
    ];
    let schema = format!(".decl x, y, z{COLUMNS} .decl open(b: number)");
    let relations = cutwater_datalog::schema(&[File::new("", &schema)]).expect("a schema");
    let mut model = Model { is_explained: true, ..Model::default() };
    model.sources = Vec::from([(); 2].map(|()| Source { relations: relations.clone(), log: Vec::new() }));
    let offer = |node: &str, relation: &str| (node.to_owned(), relation.to_owned());
    for index in 0..rng.usize(1..=3) {
        let mut text = format!("{schema} .input x, y, z, open .decl u, v, w{COLUMNS} .output u, v, w\n");
        for (place, head) in ["u", "v", "w"].into_iter().enumerate() {
            let [p, q] = [(); 2].map(|()| ["x", "y", "z", "u", "v"][rng.usize(..3 + place)]);
            let rule = format!("H(t, a, b) :- {}.\n", BODIES[rng.usize(..BODIES.len())]);
            text += &rule.replace('H', head).replace('P', p).replace('Q', q);
        }
        let mut wiring = Wiring::from([("open".to_owned(), vec![offer("s0", "open")])]);
        for (input, output) in [("x", "u"), ("y", "v"), ("z", "w")] {
            let given = (index == 0 || rng.u8(..4) == 0).then(|| offer(&format!("s{}", rng.u8(..2)), input));
            let derived = index.checked_sub(1).map(|earlier| offer(&format!("p{earlier}"), output));
            wiring.insert(input.to_owned(), given.into_iter().chain(derived).collect());
        }
        model.programs.push((text, wiring));
    }
    for view in ["u", "v", "w"] {
        model.views.insert(view.to_owned(), vec![offer(&format!("p{}", model.programs.len() - 1), view)]);
        model.tenant_columns.insert(view.to_owned(), (0, "t".to_owned()));
        model.view_declarations += &format!(" .decl {view}{COLUMNS} .input {view}");
        model
            .queries
            .push(format!(".decl answer(a: number, b: number) .output answer answer(a, b) :- {view}(_, a, b)."));
    }
    model.views.insert("open".to_owned(), vec![offer("s0", "open")]);
    model.view_declarations += " .decl open(b: number) .input open";
    let open = (1..NUMBERS).map(|number| (0, ("open".to_owned(), vec![Constant::Number(number)])));
    let own = Vec::from_iter((0..90).map(|_| fact_of(TENANT, rng)));
    (model, open.chain(own).chain((0..90).map(|_| fact_of(OTHER_TENANT, rng))).collect())
}

fn fact_of(tenant: &str, rng: &mut Rng) -> Fact {
    let [a, b] = [(); 2].map(|()| Constant::Number(rng.i64(0..NUMBERS)));
    (rng.usize(..2), (["x", "y", "z"][rng.usize(..3)].to_owned(), vec![Constant::Symbol(tenant.into()), a, b]))
}

impl Run {
    /// Half of the facts are put back, and the others stay to be mistaken for causes. So do those that go just after each.
    async fn delete_and_ask(&self, rng: &mut Rng, mut facts: Vec<Fact>) {
        self.register(rng).await;
        facts.sort();
        facts.dedup();
        self.change(rng, &[], &facts).await;
        rng.shuffle(&mut facts);
        let mut before = self.states(rng).await;
        for _ in 0..DELETIONS {
            let Some(fact) = std::iter::from_fn(|| facts.pop()).find(|fact| self.is_needed(fact, &before)) else {
                return;
            };
            self.change(rng, std::slice::from_ref(&fact), &[]).await;
            let after = self.states(rng).await;
            let gone = before.iter().zip(&after).enumerate().flat_map(|(query, ((_, before), (_, after)))| {
                (&before.answer() - &after.answer()).into_iter().map(move |row| (query, row))
            });
            if let Some((query, row)) = rng.choice(Vec::from_iter(gone)) {
                let (tenant, name) = (TENANT.to_owned(), format!("q{query}"));
                let row = row.into_iter().map(Some).collect();
                let why = Why { tenant, query: name, row, is_absent: true, limit: 10_000, ..Why::default() };
                let refused = self.ask::<Explanation>(rng, (TENANT, before[query].0), Question::Why(why.clone())).await;
                assert_eq!(refused, Err(ErrorCode::RowExists));
                let others = Vec::from_iter(facts.iter().rev().take(rng.usize(..3)).cloned());
                facts.truncate(facts.len() - others.len());
                self.find(rng, &after[query], &why, &fact, others).await;
            }
            if rng.bool() {
                self.change(rng, &[], &[fact]).await;
            }
            before = self.states(rng).await;
        }
    }

    /// Whether an answer would lose a row without a fact.
    fn is_needed(&self, (source, fact): &Fact, states: &[(Cursor, State)]) -> bool {
        let mut model = self.model.borrow_mut();
        model.sources[*source].log.push([vec![fact.clone()], Vec::new()]);
        let written = Vec::from_iter(model.sources.iter().map(|source| source.log.len()));
        let loses = |(query, (_, state)): (usize, &(Cursor, State))| {
            !state.answer().is_subset(&model.state(written.clone(), query, TENANT).answer())
        };
        let is_needed = states.iter().enumerate().any(loses);
        model.sources[*source].log.pop();
        is_needed
    }

    async fn find(&self, rng: &mut Rng, (cursor, state): &(Cursor, State), why: &Why, fact: &Fact, others: Vec<Fact>) {
        let (source, (relation, row)) = fact;
        let is_it = |node: &Step| {
            let StepKind::Missing { source: name, position, .. } = &node.kind else { return false };
            (name, *position) == (&format!("s{source}"), Some(state.positions[*source] as u64))
                && node.relation == *relation
                && pattern(&node.row).iter().flatten().eq(row)
        };
        let is_explained = self.model.borrow().is_explained;
        let asker = if is_explained { TENANT } else { Shard::OPERATOR };
        let nodes = self.why_not(rng, (asker, *cursor), state, why).await;
        assert!(nodes.iter().any(is_it), "promise 10: {fact:?} is not in {nodes:#?}");
        self.count("gone");
        let leaves = nodes.iter().filter(|node| node.kind.premises().is_empty());
        leaves.take(5).filter(|node| is_it(node)).for_each(|_| self.count("among the first five"));

        // With a small limit, each mark leads on.
        let (mut open, mut asked) = (vec![Why { limit: rng.usize(1..12), ..why.clone() }], Vec::new());
        while let Some(why) = open.pop().filter(|_| asked.len() < 6) {
            let nodes = self.why_not(rng, (asker, *cursor), state, &why).await;
            let mark = |node: Step| {
                let StepKind::Truncated { absent: is_absent } = node.kind else { return None };
                let (program, relation, row) = (node.program, Some(node.relation), pattern(&node.row));
                Some(Why { program, relation, row, is_absent, ..why.clone() }).filter(|it| !asked.contains(it))
            };
            open.extend(rng.choice(Vec::from_iter(nodes.into_iter().filter_map(mark))));
            asked.push(why);
            self.count("opened");
        }
        if !is_explained {
            self.why_not(rng, (TENANT, *cursor), state, why).await;
            return self.change(rng, &others, &[]).await;
        }

        // Whatever another tenant writes, the tree stays the same to the letter.
        let [old, new] = [(); 2].map(|()| Vec::from_iter((0..30).map(|_| fact_of(OTHER_TENANT, rng))));
        self.change(rng, &old, &new).await;
        let query = why.query[1..].parse::<usize>().expect("a query's name");
        let (cursor, state) = self.states(rng).await.swap_remove(query);
        assert_eq!(self.why_not(rng, (TENANT, cursor), &state, why).await, nodes, "promise 6");
        self.change(rng, &others, &[]).await;
    }

    /// Asks, and checks every step.
    async fn why_not(&self, rng: &mut Rng, (asker, cursor): (&str, Cursor), state: &State, why: &Why) -> Vec<Step> {
        let explanation: Explanation =
            self.ask(rng, (asker, cursor), Question::Why(why.clone())).await.expect("a tree");
        let model = self.model.borrow();
        let reaches_sources = asker == Shard::OPERATOR || model.is_explained;
        Checker { model: &model, state, explanation: &explanation, reaches_sources, keeps_everything: true }.check();
        let json = serde_json::to_string(&explanation).expect("a document");
        assert!(!json.contains(OTHER_TENANT), "promise 6: {json}");
        explanation.nodes.iter().for_each(|node| self.count_kind(&node.kind));
        explanation.nodes
    }

    /// Writes one transaction to each source that has some of these facts.
    async fn change(&self, rng: &mut Rng, deletes: &[Fact], inserts: &[Fact]) {
        let mut edits = BTreeMap::<usize, Edit>::new();
        for (list, facts) in [deletes, inserts].into_iter().enumerate() {
            facts.iter().for_each(|(source, fact)| edits.entry(*source).or_default()[list].push(fact.clone()));
        }
        for (source, edit) in edits {
            self.write(rng, source, edit).await;
        }
    }

    /// For each of the tenant's queries, at a cut that has every write.
    async fn states(&self, rng: &mut Rng) -> Vec<(Cursor, State)> {
        let written = Vec::from_iter(self.model.borrow().sources.iter().map(|source| source.log.len()));
        let cursor = loop {
            let (cursor, positions) = self.cursor(rng, TENANT, 0).await;
            if positions == written {
                break cursor;
            }
            self.cluster.sleep(std::time::Duration::from_millis(20)).await;
        };
        let model = self.model.borrow();
        (0..model.queries.len()).map(|query| (cursor, model.state(written.clone(), query, TENANT))).collect()
    }
}
