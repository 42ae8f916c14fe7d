//! Random programs and random changes to their inputs, for testing the evaluators against [`crate::reference`].
//!
//! A seed gives the same case everywhere. Values are few, so that rows join, cycles form and extremes tie. Every
//! program terminates, as whatever a recursive rule computes is folded back into those few values.

mod rules;
mod subsumption;

use cutwater_plan::{Column, Constant, Relation};
use cutwater_rows::{Sign, Type};
use fastrand::Rng;

use crate::{diagnostic::File, reference::Database};

const WORDS: Vocabulary =
    Vocabulary { symbols: &["a", "b", "ab", "", "é", "1"], symbol_percent: 25, cidr_percent: 0, builtin_percent: 0 };
const ADDRESSES: Vocabulary = Vocabulary {
    symbols: &[
        "0.0.0.0/0",
        "10.0.0.0/9",
        "10.1.0.0/21",
        "10.1.4.0/22",
        "10.1.7.1",
        "10.1.8.1",
        "10.200.0.1",
        "::/1",
        "2001:db8::/126",
        "2001:db8::3",
        "a",
    ],
    symbol_percent: 70,
    cidr_percent: 60,
    builtin_percent: 0,
};
/// Symbols that are spelt like placeholders, sentinels, separators or the names that planning gives.
const LOOKALIKES: Vocabulary = Vocabulary {
    symbols: &["$0", "$1", "$2", "$3", "", "\n", "now()", "r0#errors"],
    symbol_percent: 70,
    cidr_percent: 0,
    builtin_percent: 0,
};
/// Documents, times, decimals, versions and addresses, some of them malformed.
const VALUES: Vocabulary = Vocabulary {
    symbols: &[
        r#"{"a": [1,2,2,null], "b": "a,B"}"#,
        r#"{"b":{"a":3},"a":"10.1.0.0/21"}"#,
        r#"[{"a":1},{"a":"a"},{"b":[]},"a"]"#,
        r#"{"a":9223372036854775807}"#,
        "{",
        "1",
        "a",
        " a,b,a",
        "1.5",
        "1.0.0-a",
        "10.1.7.1",
        "1970-01-01T00:00:03Z",
    ],
    symbol_percent: 65,
    cidr_percent: 0,
    builtin_percent: 75,
};
const MAX_INPUT_ROWS: usize = 14;

/// A change to the input of this name.
pub type Change = (String, Sign, Vec<Constant>);

/// What a case is about.
#[derive(Debug)]
struct Vocabulary {
    symbols: &'static [&'static str],
    /// How many of the columns hold symbols, and how many of the bodies test `cidr_contains`.
    symbol_percent: usize,
    cidr_percent: usize,
    /// How many of the expressions read real values.
    builtin_percent: usize,
}

/// Whether a sum or an expression may have terms that keep it from fitting.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Numbers {
    Any,
    Small,
}

/// A random program, and the present rows of its inputs.
#[derive(Debug)]
pub struct Case {
    /// The relations that it reads.
    pub inputs: Vec<Relation>,
    /// The relations that it derives.
    pub derived: Vec<Relation>,
    /// The rows of each input, after all the batches so far.
    pub rows: Database,
    rules: String,
    vocabulary: &'static Vocabulary,
    rng: Rng,
}

impl Case {
    /// A program that compiles, with empty inputs.
    pub fn new(seed: u64) -> Case {
        Case::checked(seed, Numbers::Any, &WORDS)
    }

    /// The same, mostly with symbols that an evaluator might take for its own.
    pub fn with_lookalikes(seed: u64) -> Case {
        Case::checked(seed, Numbers::Any, &LOOKALIKES)
    }

    /// The same, but it meets no error, whatever its inputs are.
    pub fn without_errors(seed: u64) -> Case {
        Case::checked(seed, Numbers::Small, &WORDS)
    }

    fn checked(seed: u64, numbers: Numbers, words: &'static Vocabulary) -> Case {
        let mut rng = Rng::with_seed(seed);
        let compiles = |case: &Case| crate::compile(&[case.program()]).is_ok();
        std::iter::repeat_with(|| Case::generate(rng.u64(..), numbers, words))
            .find(compiles)
            .expect("an endless search")
    }

    /// As [`Case::new`], but now and then an aggregate waits for its own result or its recursion, and is refused.
    pub fn unchecked(seed: u64) -> Case {
        Case::generate(seed, Numbers::Any, &WORDS)
    }

    fn generate(seed: u64, numbers: Numbers, words: &'static Vocabulary) -> Case {
        let mut rng = Rng::with_seed(seed);
        let vocabulary = match rng.usize(..5) {
            0 => &ADDRESSES,
            1 => &VALUES,
            _ => words,
        };
        let inputs =
            Vec::from_iter((0..rng.usize(2..5)).map(|index| vocabulary.relation(&mut rng, format!("in{index}"), true)));
        let (mut known, mut rules) = (inputs.clone(), String::new());
        for _ in 0..rng.usize(1..5) {
            let (lower, recursive) = (known.len(), rng.bool());
            for _ in 0..if recursive { rng.usize(1..3) } else { 1 } {
                let name = format!("r{}", known.len() - inputs.len());
                known.push(Relation { input: false, output: true, ..vocabulary.relation(&mut rng, name, !recursive) });
            }
            rules += &rules::stratum(&mut rng, (vocabulary, numbers), &known, lower, recursive);
        }
        let rows = inputs.iter().map(|input| (input.name.clone(), Default::default())).collect();
        Case { derived: known.split_off(inputs.len()), inputs, rows, rules, vocabulary, rng }
    }

    /// The program, in which every derived relation is an output.
    pub fn program(&self) -> File {
        let declare = |relation: &Relation| {
            format!(
                "{} .{} {}\n",
                declaration(relation),
                if relation.input { "input" } else { "output" },
                relation.name
            )
        };
        File::new("random.dl", self.inputs.iter().chain(&self.derived).map(declare).collect::<String>() + &self.rules)
    }

    /// The same rules as a query, whose views are the inputs and whose answer is one of the derived relations.
    pub fn query(&self, answer: &str) -> String {
        let declarations: Vec<_> = self.derived.iter().map(declaration).collect();
        format!("{}\n.output {answer}\n{}", declarations.join("\n"), self.rules)
    }

    /// Changes the inputs, and says how. A row may come and go within a batch, but never comes twice or goes twice.
    pub fn batch(&mut self) -> Vec<Change> {
        let Case { inputs, rows, vocabulary, rng, .. } = self;
        let (size, deleting) = match rng.usize(..8) {
            0 | 1 => (30, 10),
            2 => (20, 90),
            3..6 => (1, 50),
            _ => (rng.usize(..6), 40),
        };
        let change = |_| {
            let input = &inputs[rng.usize(..inputs.len())];
            let rows = rows.get_mut(&input.name).expect("an entry for each input");
            let deletes = rng.usize(..100) < deleting || rows.len() >= MAX_INPUT_ROWS;
            let present = rng.choice(rows.iter()).filter(|_| deletes).cloned();
            let row = present
                .unwrap_or_else(|| input.columns.iter().map(|column| vocabulary.constant(rng, column.kind)).collect());
            let sign = if rows.remove(&row) { Sign::Delete } else { Sign::Insert };
            if sign == Sign::Insert {
                rows.insert(row.clone());
            }
            (input.name.clone(), sign, row)
        };
        (0..size).map(change).collect()
    }
}

impl Vocabulary {
    /// An input with mostly one to three columns, but sometimes none, and sometimes more than a narrow tuple holds.
    fn relation(&self, rng: &mut Rng, name: String, may_be_wide: bool) -> Relation {
        let width = match rng.usize(..20) {
            0 => 0,
            1 if may_be_wide => rng.usize(4..20),
            1..6 => 1,
            6..16 => 2,
            _ => 3,
        };
        let columns = (0..width).map(|index| Column { name: format!("c{index}"), kind: self.kind(rng) }).collect();
        Relation { input: true, ..Relation::internal(name, columns) }
    }

    fn kind(&self, rng: &mut Rng) -> Type {
        if rng.usize(..100) < self.symbol_percent { Type::Symbol } else { Type::Number }
    }

    fn constant(&self, rng: &mut Rng, kind: Type) -> Constant {
        match kind {
            Type::Symbol => Constant::Symbol(pick(rng, self.symbols).into()),
            Type::Number if rng.usize(..25) == 0 => Constant::Number(pick(rng, &[-1, 1 << 32, i64::MAX, i64::MIN])),
            Type::Number => Constant::Number(rng.i64(0..5)),
        }
    }
}

fn declaration(relation: &Relation) -> String {
    let columns: Vec<_> = relation.columns.iter().map(|column| format!("{}: {}", column.name, column.kind)).collect();
    format!(".decl {}({})", relation.name, columns.join(", "))
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}
