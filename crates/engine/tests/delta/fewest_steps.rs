//! Explanations against the least heights that a naive evaluation of the rules, as they are written, finds.

use std::collections::BTreeMap;

use cutwater_datalog::{
    File,
    provenance::{Allowance, Premise, Prover, Rules, Step},
};
use cutwater_engine::{Budget, Patience, evaluate_ranked};
use cutwater_plan::{Constant, Plan, RankedRows, Tables};
use cutwater_rows::{ChangesBuilder, Sign};
use fastrand::Rng;

const DERIVED: [&str; 2] = ["r", "s"];
const INPUTS: [&str; 2] = ["e", "f"];
const VARIABLES: usize = 4;
const NUMBERS: i64 = 7;

/// The least height of each row, by its relation. An input's is 0.
type Heights = BTreeMap<(&'static str, Vec<i64>), usize>;
type Atom = (&'static str, [Term; 2]);

#[derive(Clone, Copy, PartialEq)]
enum Term {
    Any,
    Variable(usize),
    Successor(usize),
}

struct Rule {
    head: Atom,
    body: Vec<Atom>,
}

impl Rule {
    /// A chain of atoms, some of whose terms are then replaced.
    fn random(rng: &mut Rng) -> Rule {
        let link = |at| [Term::Variable(at), Term::Variable(at + 1)];
        let names = [DERIVED, INPUTS, INPUTS].concat();
        let mut body = Vec::from_iter((0..rng.usize(1..VARIABLES)).map(|at| (names[rng.usize(..6)], link(at))));
        for (_, terms) in &mut body {
            if rng.usize(..4) == 0 {
                terms[0] = Term::Any;
            }
            if rng.bool() {
                terms.reverse();
            }
        }
        let last = body.len();
        if rng.usize(..4) == 0 {
            body.push((names[rng.usize(..6)], [Term::Successor(rng.usize(1..=last)), Term::Any]));
        }
        let first = usize::from(!body[0].1.contains(&Term::Variable(0)));
        Rule { head: (DERIVED[rng.usize(..2)], [first, last].map(Term::Variable)), body }
    }

    fn text(&self) -> String {
        let term = |term| match term {
            Term::Any => "_".to_owned(),
            Term::Variable(at) => format!("v{at}"),
            Term::Successor(at) => format!("v{at} + 1"),
        };
        let atom = |&(name, terms): &Atom| format!("{name}({})", terms.map(term).join(", "));
        format!("{} :- {}.\n", atom(&self.head), Vec::from_iter(self.body.iter().map(atom)).join(", "))
    }

    /// The heads of all its instances over some rows.
    fn derive(&self, rows: &Heights) -> Vec<(&'static str, Vec<i64>)> {
        let instances = (0..NUMBERS.pow(VARIABLES as u32)).filter_map(|digits| {
            let variable = |at| digits / NUMBERS.pow(at as u32) % NUMBERS;
            let values = |term| match term {
                Term::Any => 0..=NUMBERS,
                Term::Variable(at) => variable(at)..=variable(at),
                Term::Successor(at) => variable(at) + 1..=variable(at) + 1,
            };
            let holds =
                |&(name, [a, b]): &Atom| values(a).any(|a| values(b).any(|b| rows.contains_key(&(name, vec![a, b]))));
            self.body.iter().all(holds).then(|| (self.head.0, self.head.1.map(|term| *values(term).start()).to_vec()))
        });
        instances.collect()
    }
}

/// Adds what follows from some rows, a step at a time.
fn saturate(heights: &mut Heights, derive: impl Fn(&Heights) -> Vec<(&'static str, Vec<i64>)>) {
    for height in 1.. {
        let before = heights.len();
        derive(heights).into_iter().for_each(|row| _ = heights.entry(row).or_insert(height));
        if heights.len() == before {
            return;
        }
    }
}

/// The explanation of each row that is `wanted` must be as high as `heights` says.
fn check(text: &str, heights: &Heights, wanted: impl Fn(&[i64]) -> bool) {
    let rules = Rules::of_program(vec![File::new("rules", text)]).unwrap_or_else(|errors| panic!("{errors}"));
    let plan = rules.plan(DERIVED).unwrap();
    let rows = |input: &str| {
        let rows = heights.keys().filter(|(name, _)| *name == input);
        rows.map(|(_, row)| row.iter().copied().map(Constant::Number).collect()).collect()
    };
    let tables = tables(&plan, rows);
    let mut prover = Prover::new(&rules, &plan, &tables, Allowance::new(u64::MAX, u64::MAX, || true));
    for ((name, row), &least) in heights.iter().filter(|&((_, row), &least)| least > 0 && wanted(row)) {
        let values = Vec::from_iter(row.iter().copied().map(Constant::Number));
        assert_eq!(height(&mut prover, name, &values), least, "{name}{row:?} in\n{text}{heights:?}");
    }
}

/// Evaluates a plan over the rows of each input.
pub fn tables(plan: &Plan, rows_of: impl Fn(&str) -> Vec<Vec<Constant>>) -> Tables {
    let inputs = Vec::from_iter(plan.inputs().map(|(id, input)| {
        let mut rows = ChangesBuilder::default();
        rows_of(&input.name).iter().for_each(|row| rows.push_values(Sign::Insert, row.iter().map(Constant::value)));
        (id, rows.finish())
    }));
    let mut tables = evaluate_ranked(plan, &inputs, Budget::default(), Patience::new(1)).unwrap();
    tables.extend(inputs.into_iter().map(|(id, rows)| (id, RankedRows { rows, ranks: Vec::new() })));
    tables
}

fn height(prover: &mut Prover, relation: &str, row: &[Constant]) -> usize {
    let Step::Derived(derivation) = prover.step(relation, row).unwrap().expect("a row that holds") else { return 0 };
    let below = derivation.premises.iter().map(|premise| match premise {
        Premise::Present(relation, row) => height(prover, relation, row),
        Premise::Absent(_) | Premise::Aggregate(_) => 0,
        obstacle => panic!("{obstacle:?} in a row that holds"),
    });
    1 + below.max().unwrap_or(0)
}

#[test]
fn a_recursion_is_explained_in_the_fewest_steps() {
    // The last two rules derive nothing, and make one recursion of all.
    const FIXED: &str = ".decl e, f, r, s, never(a: number, b: number)\n.input e, f, never\n.output r, s
        r(a, b) :- s(a, b), never(a, b).\ns(a, b) :- r(a, b), never(a, b).\n";
    for seed in 0..150 {
        let mut rng = Rng::with_seed(seed);
        let copy = [Term::Variable(0), Term::Variable(1)];
        let mut rules = vec![Rule { head: ("r", copy), body: vec![("e", copy)] }];
        rules.extend((0..5).map(|_| Rule::random(&mut rng)));
        let row = |at: usize| ((INPUTS[at.min(4) / 4], vec![rng.i64(0..NUMBERS), rng.i64(0..NUMBERS)]), 0);
        let mut heights = Heights::from_iter((0..12).map(row));
        saturate(&mut heights, |rows| rules.iter().flat_map(|rule| rule.derive(rows)).collect());
        check(&(FIXED.to_owned() + &String::from_iter(rules.iter().map(Rule::text))), &heights, |_| true);
    }
}

#[test]
fn of_the_cheapest_paths_one_with_the_fewest_hops_is_shown() {
    const TEXT: &str =
        ".decl e(a: number, b: number, cost: number)\n.input e\n.decl r(a: number, cost: number)\n.output r
        r(0, 0).\nr(b, n + cost) :- r(a, n), e(a, b, cost).\nr(a, n) <= r(a, m) :- m <= n.\n";
    for seed in 0..150 {
        let mut rng = Rng::with_seed(seed);
        let edges = Vec::from_iter((0..40).map(|_| [rng.i64(0..15), rng.i64(0..15), rng.i64(0..4)]));
        let mut heights = Heights::from_iter(edges.iter().map(|edge| (("e", edge.to_vec()), 0)));
        saturate(&mut heights, |rows| {
            let has = |a, n| rows.contains_key(&("r", vec![a, n]));
            let hops = |&[a, b, cost]: &[i64; 3]| (0..45).filter(move |&n| has(a, n)).map(move |n| vec![b, n + cost]);
            edges.iter().flat_map(hops).chain([vec![0, 0]]).map(|row| ("r", row)).collect()
        });
        check(TEXT, &heights, |row| (0..row[1]).all(|less| !heights.contains_key(&("r", vec![row[0], less]))));
    }
}
