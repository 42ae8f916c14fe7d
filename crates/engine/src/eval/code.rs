//! The bytecode that the planner writes and a join interprets: sequences of small operations on registers.
//!
//! All the rules of a program or query share a few arrays and refer to spans of them, so a query that runs for one row
//! finds its code in a few cache lines.

use std::{collections::BTreeMap, ops::Range};

use cutwater_plan::{Functor, Length, Origin, RelationId, Test};
use cutwater_rows::Type;
use cutwater_store::table::IndexId;

use crate::{
    eval::{aggregate::Reading, pruning::Pruning, store::TableId},
    views::PathId,
};

/// The place of a word among those that a join has at hand. A number takes two.
pub type Register = u32;

/// The registers of the highest rank among the rows that a binding has joined.
pub const RANK: Register = 0;
/// In a lookahead, the register of the binding that it is for.
pub const ORIGIN: Register = 2;

/// A part of one of the arrays of [`Code`].
#[derive(Clone, Copy, Default)]
pub struct Span {
    start: u32,
    end: u32,
}

impl Span {
    pub fn new(range: Range<usize>) -> Span {
        Span { start: range.start as u32, end: range.end as u32 }
    }

    #[inline]
    pub fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// A table that a rule reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// One of the program's or the query's.
    Own(TableId),
    /// One of the tenant's.
    View(TableId),
}

/// Where an atom is relative to the changed one that a join starts from, in a fixed order of the rule's atoms. When
/// several atoms of a derivation change at once, only the join from the first of them finds it.
#[derive(Clone, Copy)]
pub struct AtomRole {
    pub earlier: bool,
    /// Whether its table belongs to the rule's stratum.
    pub recursive: bool,
}

/// A search of a table.
#[derive(Clone, Copy)]
pub struct Search {
    pub source: Source,
    pub role: AtomRole,
    /// The register of each word of the key.
    pub key: Span,
}

/// What to do with the words of a row. Both are pairs of an offset in the row and a register.
#[derive(Clone, Copy, Default)]
pub struct Pattern {
    /// The words to copy.
    pub binds: Span,
    /// The words that must then be equal.
    pub checks: Span,
}

/// A register, and what it holds.
#[derive(Clone, Copy)]
pub struct Operand {
    pub register: Register,
    pub kind: Type,
}

/// Within a `coalesce`, a step drops no binding. It has two numbers that are 1 or 0: whether it is to be run for the binding, and
/// then whether it has a value.
#[derive(Clone, Copy)]
pub struct Guard {
    pub before: Register,
    pub after: Register,
}

/// The registers of a range's first number, limit and step.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub from: Register,
    pub to: Register,
    pub step: Option<Register>,
    pub length: Length,
}

/// The first step of each branch that a join may take. `join::choose_plan` defines the three kinds.
#[derive(Clone, Copy, Default)]
pub struct ChoosePlan {
    pub preferred: u32,
    pub connected: Span,
    pub independent: Span,
}

/// One step of a join. Execution continues at the next step once for each way in which it holds.
#[derive(Clone, Copy)]
pub enum Op {
    /// Holds for each row that fits the pattern: among those with the key in the index, or without one, among all.
    Scan { search: Search, index: Option<IndexId>, pattern: Pattern },
    /// The same with an interval index. The last two registers of the key hold the endpoints of the interval.
    IntervalScan { search: Search, index: IndexId, pattern: Pattern },
    /// Adds and subtracts the numbers in some registers. A sum that does not fit becomes the nearest that does.
    Endpoint { added: Span, subtracted: Span, result: Register },
    /// Continues at one of several `Scan` steps, each of which is followed by the rest of the join.
    ChoosePlan(ChoosePlan),
    /// Holds if the key is a row.
    Present(Search),
    /// Holds if the key is no row.
    Absent(Search),
    /// Loads the value of the group that has the key.
    Fold { search: Search, reading: Reading, result: Register },
    /// Adds a key of a view to the query's read set, with the trigger to run when a row with that key changes.
    Read { path: PathId, key: Span, trigger: u32 },
    /// Holds if the two values are equal or, if not `equal`, differ.
    Compare { a: Operand, b: Register, equal: bool },
    /// Any other test.
    Test { test: Test, a: Operand, b: Register },
    /// A functor of one or two numbers.
    Arithmetic { functor: Functor, a: Register, b: Register, result: Register },
    /// Any other functor, and any within a `coalesce`.
    Apply { functor: Functor, arguments: [Option<Operand>; 3], result: Register, guard: Option<Guard> },
    /// Takes the first value where the number in `condition` is not 0, and elsewhere the second.
    Select { condition: Register, first: Operand, second: Register, result: Register },
    /// Holds for each number of the range.
    Enumerate { bounds: Bounds, result: Register },
    /// Continues at the `Scan` at this place, if that reads far fewer rows than the range has numbers.
    ScanIfFewer { bounds: Bounds, scan: u32 },
    /// Continues at this place.
    Jump(u32),
    /// Holds if the number is in the range.
    InRange { bounds: Bounds, number: Register },
    /// Gains or loses a derivation of the row whose words are in these registers. The last step of every join.
    Derive(Span),
}

impl Op {
    /// The table that it searches, if any.
    pub fn source(&self) -> Option<Source> {
        match self {
            Op::Scan { search, .. }
            | Op::IntervalScan { search, .. }
            | Op::Present(search)
            | Op::Absent(search)
            | Op::Fold { search, .. } => Some(search.source),
            _ => None,
        }
    }

    /// Whether it may hold more than once.
    pub fn multiplies(&self) -> bool {
        matches!(self, Op::Scan { .. } | Op::IntervalScan { .. } | Op::Enumerate { .. })
    }

    /// Whether it holds once at most, and does nothing else.
    pub fn is_filter(&self) -> bool {
        let is_lookup = matches!(self, Op::Present(_) | Op::Absent(_) | Op::Fold { .. });
        is_lookup
            || matches!(
                self,
                Op::Compare { .. }
                    | Op::Test { .. }
                    | Op::Arithmetic { .. }
                    | Op::Apply { .. }
                    | Op::Select { .. }
                    | Op::InRange { .. }
            )
    }

    /// Whether its work depends on the lengths of texts.
    pub fn reads_texts(&self) -> bool {
        matches!(self, Op::Apply { .. } | Op::Test { a: Operand { kind: Type::Symbol, .. }, .. })
    }

    /// Whether it may make a symbol or compile a pattern.
    pub fn changes_context(&self) -> bool {
        self.makes_symbol() || matches!(self, Op::Test { test, .. } if test.has_pattern())
    }

    /// Whether it may make a symbol.
    pub fn makes_symbol(&self) -> bool {
        matches!(self, Op::Apply { functor, arguments: [Some(first), ..], .. } if functor.result(first.kind) == Type::Symbol)
    }
}

/// How a `Scan`, or the `Enumerate` of a document's members, can leave out rows that the steps behind it would drop. `join::sieves`
/// says more.
#[derive(Default)]
pub struct Sieve {
    /// The place of that step.
    pub at: u32,
    /// The registers that decide what it finds, and what follows from that: words, and symbols that may be temporary.
    pub key: Vec<Register>,
    pub texts: Vec<Register>,
    /// How many of the steps behind it are concerned, and how many of those come before the first that depends on the binding.
    pub length: u8,
    pub front: u8,
    /// A bit for each *gate*: a step of the row that the join comes to only once a binding has passed steps of its own.
    pub gates: u64,
    /// A bit for each step behind a test of both sides. Neither side can tell whether the join would come to those.
    pub uncertain: u64,
    /// A bit for each of them that can be run for a row alone, and the same for a binding.
    pub row_steps: u64,
    pub binding_steps: u64,
    /// The registers that have no value while the row's steps are run alone, and the same for the binding's.
    pub unbound: [Vec<Register>; 2],
    /// Without one, any row that passes its own steps fits any binding.
    pub tie: Option<Tie>,
    /// The row's and the binding's terms of the sums that need both, each with the place of its sum among those steps.
    pub addends: [Vec<(u8, Register)>; 2],
    /// Whether one changed row may come to a row or member many times.
    pub is_repeated: bool,
}

impl Sieve {
    pub const MOST_STEPS: usize = u64::BITS as usize;
    pub const MOST_ADDENDS: usize = 4;
    pub const MOST_GATES: u32 = 3;

    /// The first gate from this place on, or else the end of its steps.
    pub fn next_gate(&self, place: u8) -> u8 {
        (place..self.length).find(|place| self.gates >> place & 1 == 1).unwrap_or(self.length)
    }
}

/// A row can fit a binding only if their spans overlap. Each has a first value and a last.
pub struct Tie {
    pub order: Order,
    pub row: [Terms; 2],
    pub binding: [Terms; 2],
}

/// A value, or numbers to add up, each with its sign.
pub type Terms = Vec<(i8, Operand)>;

/// What the values of a tie are compared as.
#[derive(Clone, Copy)]
pub enum Order {
    Values,
    /// They have to be equal.
    Hashes,
    /// Each is a block of addresses.
    Addresses,
}

/// Which changes of a table start a join, and how.
#[derive(Clone, Copy)]
pub enum Seed {
    /// An inserted row gains derivations, and a deleted one loses them.
    Present,
    /// The reverse.
    Absent,
    /// A group whose value changes loses the derivations with the old value, and gains those with the new.
    Fold { reading: Reading, result: Register },
}

/// What one rule does when one of its atoms changes.
pub struct Trigger {
    pub source: Source,
    pub recursive: bool,
    pub seed: Seed,
    pub pattern: Pattern,
    /// The steps of the join, with all its branches.
    pub ops: Span,
}

pub struct Rule {
    pub head: TableId,
    /// The steps of the join that finds all its derivations from scratch.
    pub ops: Span,
    pub triggers: Span,
    pub twin: Option<Twin>,
}

/// Planning has a rule with a range of varying length begin twice: for its short ranges, and to find its long ones.
/// The text asks for that work once, so only the costlier of the two is charged.
#[derive(Clone, Copy)]
pub enum Twin {
    Short,
    Long,
}

/// How a stratum keeps its rows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Maintenance {
    /// Not at all: they are an output that no rule reads, and none can have two derivations.
    Stateless,
    /// Only in their summaries, which are all that rules read of them. None can have two derivations.
    Summarized,
    /// With the number of their derivations.
    Counting,
    /// With that and a rank, as they are recursive.
    Dred,
}

pub struct Stratum {
    pub maintenance: Maintenance,
    /// Whether an input is loaded straight into one of its tables.
    pub has_input: bool,
    /// The summaries that it is the first to read, among those of the program's or query's store.
    pub summaries: Span,
    pub tables: Span,
    pub prunings: Box<[Pruning]>,
    /// The rules that have no atom, and so run only once; and the others.
    pub facts: Span,
    pub rules: Span,
}

/// A compiled program or query.
#[derive(Default)]
pub struct Code {
    pub strata: Vec<Stratum>,
    pub rules: Vec<Rule>,
    /// Of each of a program's rules.
    pub origins: Vec<Option<Origin>>,
    pub triggers: Vec<Trigger>,
    pub ops: Vec<Op>,
    /// For each of those in a program that keeps tenants apart, the register of the tenant, if it has been or is being bound.
    pub tenant_registers: Vec<Option<Register>>,
    /// In the order of their steps. They count against no quota.
    pub sieves: Vec<Sieve>,
    /// For those that derive a shared relation: that relation, and the registers of the columns which lead to its tenants, once all are known.
    pub claim_registers: BTreeMap<usize, (RelationId, BTreeMap<usize, Range<Register>>)>,
    /// The registers and offsets of keys, patterns and heads.
    pub numbers: Vec<u32>,
    /// The constants, and room for all other values.
    pub registers: Vec<u32>,
    /// The symbols among the constants.
    pub symbols: Vec<u32>,
    /// The table of the plan's errors, if it has one.
    pub errors: Option<TableId>,
    /// For each of a program's relations, the column by which many of its changes are to be grouped, if any.
    pub groups: Box<[Option<usize>]>,
    /// The most bindings of a batch. They are fewer if its joins have very many registers.
    pub batch_rows: usize,
    /// How much of it, and of its empty tables, counts against no quota.
    pub uncharged_bytes: usize,
}

impl Code {
    #[inline]
    pub fn numbers(&self, span: Span) -> &[u32] {
        &self.numbers[span.range()]
    }

    /// Those of the steps at these places.
    #[inline]
    pub fn sieves_in(&self, ops: Range<usize>) -> &[Sieve] {
        let [start, end] = [ops.start, ops.end].map(|at| self.sieves.partition_point(|it| (it.at as usize) < at));
        &self.sieves[start..end]
    }

    pub fn add_numbers(&mut self, numbers: impl IntoIterator<Item = u32>) -> Span {
        let start = self.numbers.len();
        self.numbers.extend(numbers);
        Span::new(start..self.numbers.len())
    }

    pub fn bytes(&self) -> usize {
        let Code {
            strata,
            rules,
            triggers,
            ops,
            tenant_registers: _,
            sieves: _,
            claim_registers: _,
            numbers,
            registers,
            symbols,
            origins: _,
            errors: _,
            groups: _,
            batch_rows: _,
            uncharged_bytes: _,
        } = self;
        let words = numbers.len() + registers.len() + symbols.len();
        size_of_val(&**strata) + size_of_val(&**rules) + size_of_val(&**triggers) + size_of_val(&**ops) + 4 * words
    }

    pub fn shrink_to_fit(&mut self) {
        self.strata.shrink_to_fit();
        self.rules.shrink_to_fit();
        self.triggers.shrink_to_fit();
        self.ops.shrink_to_fit();
        self.sieves.shrink_to_fit();
        self.numbers.shrink_to_fit();
    }
}
