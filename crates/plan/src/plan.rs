//! What the evaluators run: flat rules, in strata.
//!
//! The language has disjunctions, several heads, expressions in any argument and aggregates over whole bodies. A plan
//! has none of these, so that each evaluator needs to know only a few kinds of literal.
//!
//! A plan is well typed, every rule is grounded, and whatever a rule negates or aggregates is in an earlier stratum.

use std::{collections::BTreeSet, sync::Arc};

use cutwater_rows::{Type, Value};
use serde::{Deserialize, Serialize};

use crate::value::Builtin;

/// A rule as it is written: one of those whose head is of this relation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The relation's name.
    pub relation: Arc<str>,
    /// Its place among them, counted from 0.
    pub number: u32,
}

/// A relation's index in [`Plan::relations`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId(pub usize);

/// A variable's index in [`Rule::variables`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Variable(pub usize);

/// A program or a query, ready to be evaluated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    /// The inputs, the outputs and all that they need: declared relations, views, and those that planning added.
    pub relations: Vec<Relation>,
    /// Each stratum reads only inputs, earlier strata and itself. A relation that is no input and in no stratum is empty.
    pub strata: Vec<Stratum>,
    /// If a rule can meet an error, the relation that has a row for each that does. It is no output. While it has any row the
    /// outputs mean nothing, and an evaluator reports the [`RuleError`](crate::RuleError) in their place.
    pub errors: Option<RelationId>,
    /// Whether its text does, and so had another meaning in version 0.5.0.
    pub negates_range: bool,
    /// Whether a `count` or `sum` in its text has a literal that several numbers of a range may satisfy. Before 0.7.0, each of them counted.
    pub counts_range: bool,
    /// Whether its text has a generator, an aggregate or a parameter in a place where that could mean something else before format 13.
    pub changed_in_13: bool,
}

impl Plan {
    /// The relations that are fed from outside.
    pub fn inputs(&self) -> impl Iterator<Item = (RelationId, &Relation)> {
        self.numbered().filter(|(_, relation)| relation.input)
    }

    /// The relations whose changes are reported. A query has exactly one.
    pub fn outputs(&self) -> impl Iterator<Item = (RelationId, &Relation)> {
        self.numbered().filter(|(_, relation)| relation.output)
    }

    /// For each relation, whether it is derived only to find errors.
    pub fn checks(&self) -> Vec<bool> {
        let mut checks =
            Vec::from_iter(self.relations.iter().map(|it| self.errors.is_some() && !it.output && !it.input));
        for stratum in self.strata.iter().rev() {
            if stratum.relations.iter().any(|relation| !checks[relation.0]) {
                let reads = stratum.rules.iter().flat_map(|rule| &rule.body).filter_map(Literal::atom);
                reads.for_each(|atom| checks[atom.relation.0] = false);
            }
        }
        checks
    }

    /// The name of a subsumed relation whose recursion computes with its number, if there is one.
    pub fn improving_relation(&self) -> Option<&str> {
        let computes =
            |rule: &Rule| rule.body.iter().flat_map(Literal::expressions).any(|it| matches!(it, Expression::Apply(..)));
        let strata = self.strata.iter().filter(|stratum| stratum.rules.iter().any(computes));
        let mut relations = strata.flat_map(|stratum| &stratum.relations).map(|id| &self.relations[id.0]);
        relations.find(|relation| relation.pruning.is_some()).map(|relation| declared_name(&relation.name))
    }

    /// Whether a relation only says that there is an error, or that there may be one. Each part of the inputs can have its own rows of that.
    pub fn only_signals_errors(&self, relation: RelationId) -> bool {
        Some(relation) == self.errors || self.relations[relation.0].is_suspicion()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let columns = |relation: &Relation| {
            size_of_val(&*relation.columns) + relation.columns.iter().map(|column| column.name.len()).sum::<usize>()
        };
        let relations = self.relations.iter().map(|relation| size_of::<Relation>() + columns(relation));
        relations.chain(self.strata.iter().flat_map(|stratum| &stratum.rules).map(Rule::bytes)).sum()
    }

    fn numbered(&self) -> impl Iterator<Item = (RelationId, &Relation)> {
        self.relations.iter().enumerate().map(|(index, relation)| (RelationId(index), relation))
    }
}

/// A named set of rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Relation {
    /// Unique among the inputs, and among the outputs.
    pub name: String,
    /// There may be none.
    pub columns: Vec<Column>,
    /// Whether its rows come from outside. An input is the head of no rule, and is no output: where the text has it
    /// otherwise, the plan has a second relation of the same name, and a rule that copies the input into it.
    pub input: bool,
    /// Whether its changes are reported.
    pub output: bool,
    /// If set, an evaluator leaves out a row whose group has a better one, or the recursion might never end. It may
    /// keep some such rows: outside the relation's stratum, nothing depends on any but the best. The relation is
    /// recursive, and has at least two columns.
    pub pruning: Option<Subsumption>,
    /// The columns that are declared `json`, in order. Whatever enters one from outside is stored in canonical form.
    #[serde(default)]
    pub json_columns: Vec<usize>,
}

impl Relation {
    /// A relation that is neither an input nor an output.
    pub fn internal(name: String, columns: Vec<Column>) -> Relation {
        Relation { name, columns, input: false, output: false, pruning: None, json_columns: Vec::new() }
    }

    /// The type of a column, as it is declared.
    pub fn type_name(&self, column: usize) -> String {
        if self.json_columns.contains(&column) { "json".to_owned() } else { self.columns[column].kind.to_string() }
    }

    /// Whether planning has added it, to have a row while some rule may overflow.
    pub fn is_suspicion(&self) -> bool {
        self.name.contains("#suspicion")
    }

    /// Whether planning has added it, to hold the long ranges that have passed some guards.
    pub fn is_of_long_ranges(&self) -> bool {
        self.name.contains("#long")
    }

    /// Whether planning has added it, to hold the groups of an aggregate that its rule can ask about.
    pub fn is_demand(&self) -> bool {
        self.name.contains("#demand")
    }

    /// Whether planning has added it, to hold at least the values of a recursive relation's column, for a demand.
    pub fn is_domain(&self) -> bool {
        self.name.contains("#domain")
    }

    /// Whether it is a *prefilter*: one of those four. It only spares work, and other rules repeat its conditions.
    pub fn is_prefilter(&self) -> bool {
        self.is_suspicion() || self.is_of_long_ranges() || self.is_demand() || self.is_domain()
    }
}

/// A relation that planning has added is named `NAME#…`, after the declared one that it serves. This is that name.
pub fn declared_name(name: &str) -> &str {
    name.split('#').next().unwrap_or(name)
}

/// Of the rows that differ only in one column of numbers, a *group*, only the best counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subsumption {
    /// The column's index.
    pub column: usize,
    /// Which number is the best.
    pub best: Extreme,
}

/// One end of the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Extreme {
    Least,
    Greatest,
}

impl Extreme {
    /// A key by which numbers sort from this end.
    #[inline]
    pub fn key(self, number: i64) -> i64 {
        match self {
            Extreme::Least => number,
            Extreme::Greatest => !number,
        }
    }
}

/// One column of a relation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    /// As declared.
    pub name: String,
    /// With subtypes and unions resolved.
    pub kind: Type,
}

/// Relations that depend on one another, and all the rules that derive them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stratum {
    /// One relation, unless the stratum is mutually recursive.
    pub relations: Vec<RelationId>,
    /// A fact is a rule with an empty body.
    pub rules: Vec<Rule>,
    /// Whether a rule reads one of `relations`.
    pub recursive: bool,
}

/// `head :- body.`
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rule {
    /// Its terms are variables and constants.
    pub head: Atom,
    /// In an order that can be run from left to right, and a good one for evaluating from scratch. Any order will do
    /// in which each literal comes after those that bind what it needs.
    pub body: Vec<Literal>,
    /// The type of each variable.
    pub variables: Vec<Type>,
    /// In a program, the rule of the text that it is all or part of.
    pub origin: Option<Origin>,
}

impl Rule {
    /// Whether it is confined to the first few of a group.
    pub fn is_ranked(&self) -> bool {
        self.body.iter().any(|it| matches!(it, Literal::Aggregate(it) if matches!(it.fold, Fold::Nth { .. })))
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let atoms =
            self.body.iter().filter_map(Literal::atom).chain([&self.head]).map(|atom| size_of_val(&*atom.terms));
        let arguments = self.body.iter().flat_map(Literal::expressions).map(Expression::argument_bytes);
        size_of::<Rule>() + size_of_val(&*self.body) + atoms.chain(arguments).sum::<usize>()
    }
}

/// A relation with a term for each column.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Atom {
    /// The relation.
    pub relation: RelationId,
    /// A variable may be repeated.
    pub terms: Vec<Term>,
}

impl Atom {
    /// Its variables, column by column.
    pub fn variables(&self) -> impl Iterator<Item = Variable> {
        self.terms.iter().filter_map(|term| if let Term::Variable(variable) = term { Some(*variable) } else { None })
    }

    /// Whether any column has to equal a constant.
    pub fn has_constant(&self) -> bool {
        self.terms.iter().any(|term| matches!(term, Term::Constant(_)))
    }
}

/// What an atom asks of one column.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Term {
    /// That it equal the variable.
    Variable(Variable),
    /// That it equal the constant.
    Constant(Constant),
    /// Nothing: `_`, or a variable that is used nowhere else.
    Any,
}

/// A value written in a rule.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Constant {
    /// A symbol.
    Symbol(Arc<str>),
    /// A number.
    Number(i64),
    /// What the template of a query's shape has in place of a literal. No text can spell one, and no plan that runs has one.
    #[serde(skip)]
    Placeholder {
        /// The literal's index among the holes.
        hole: usize,
        /// Its type.
        kind: Type,
    },
}

impl Constant {
    /// 0, or the empty symbol.
    pub fn default_of(kind: Type) -> Constant {
        if kind == Type::Symbol { Constant::Symbol("".into()) } else { Constant::Number(0) }
    }

    /// Its type.
    pub fn kind(&self) -> Type {
        match self {
            Constant::Symbol(_) => Type::Symbol,
            Constant::Number(_) => Type::Number,
            Constant::Placeholder { kind, .. } => *kind,
        }
    }

    /// If it is a placeholder, its hole.
    pub fn hole(&self) -> Option<usize> {
        if let Constant::Placeholder { hole, .. } = self { Some(*hole) } else { None }
    }

    /// The constant as a column of a row.
    pub fn value(&self) -> Value<'_> {
        match self {
            Constant::Symbol(text) => Value::Symbol(text.as_bytes()),
            Constant::Number(number) => Value::Number(*number),
            Constant::Placeholder { .. } => unreachable!("a placeholder has no value"),
        }
    }
}

/// One condition of a rule. Where a literal would bind a variable that is already bound, it tests for equality instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Literal {
    /// Holds for each matching row, and binds the atom's variables.
    Present(Atom),
    /// Holds if no row matches. Needs the atom's variables.
    Absent(Atom),
    /// Holds if both sides have a value and pass the test. Needs their variables.
    Test(Test, Expression, Expression),
    /// Binds the variable, if the expression has a value. Needs the expression's variables.
    Let(Variable, Expression),
    /// Binds a variable to each number of a range.
    Range(Range),
    /// Binds a variable to a summary of the matching rows.
    Aggregate(Aggregate),
}

impl Literal {
    /// The atom that it reads.
    pub fn atom(&self) -> Option<&Atom> {
        match self {
            Literal::Present(atom) | Literal::Absent(atom) => Some(atom),
            Literal::Aggregate(aggregate) => Some(&aggregate.atom),
            Literal::Test(..) | Literal::Let(..) | Literal::Range(_) => None,
        }
    }

    /// The same, to be changed.
    pub fn atom_mut(&mut self) -> Option<&mut Atom> {
        match self {
            Literal::Present(atom) | Literal::Absent(atom) => Some(atom),
            Literal::Aggregate(aggregate) => Some(&mut aggregate.atom),
            Literal::Test(..) | Literal::Let(..) | Literal::Range(_) => None,
        }
    }

    /// The expressions that it evaluates.
    pub fn expressions(&self) -> impl Iterator<Item = &Expression> {
        let expressions = match self {
            Literal::Test(_, a, b) => [Some(a), Some(b), None],
            Literal::Let(_, value) => [Some(value), None, None],
            Literal::Range(range) => [Some(&range.from), Some(&range.to), range.step.as_ref()],
            Literal::Present(_) | Literal::Absent(_) | Literal::Aggregate(_) => [None; 3],
        };
        expressions.into_iter().flatten()
    }

    /// The same, to be changed.
    pub fn expressions_mut(&mut self) -> impl Iterator<Item = &mut Expression> {
        let expressions = match self {
            Literal::Test(_, a, b) => [Some(a), Some(b), None],
            Literal::Let(_, value) => [Some(value), None, None],
            Literal::Range(range) => [Some(&mut range.from), Some(&mut range.to), range.step.as_mut()],
            Literal::Present(_) | Literal::Absent(_) | Literal::Aggregate(_) => [None, None, None],
        };
        expressions.into_iter().flatten()
    }

    /// The variable that it computes.
    pub fn result(&self) -> Option<Variable> {
        match self {
            Literal::Let(variable, _) => Some(*variable),
            Literal::Range(range) => Some(range.variable),
            Literal::Aggregate(aggregate) => Some(aggregate.result),
            Literal::Present(_) | Literal::Absent(_) | Literal::Test(..) => None,
        }
    }

    /// How many terms and operators it has.
    pub fn size(&self) -> usize {
        fn nodes(expression: &Expression) -> usize {
            1 + if let Expression::Apply(_, arguments) = expression { arguments.iter().map(nodes).sum() } else { 0 }
        }
        1 + self.atom().map_or(0, |atom| atom.terms.len()) + self.expressions().map(nodes).sum::<usize>()
    }

    /// The variables that it needs or binds.
    pub fn variables(&self) -> BTreeSet<Variable> {
        let mut variables = BTreeSet::new();
        self.visit_variables(&mut |variable| _ = variables.insert(variable));
        variables
    }

    /// Visits every mention of a variable.
    pub fn visit_variables(&self, visit: &mut impl FnMut(Variable)) {
        self.visit_operands(visit);
        self.result().into_iter().for_each(visit);
    }

    /// Visits every mention of a variable but the result.
    pub fn visit_operands(&self, visit: &mut impl FnMut(Variable)) {
        self.atom().into_iter().flat_map(Atom::variables).for_each(&mut *visit);
        self.expressions().for_each(|expression| expression.visit_variables(visit));
    }
}

/// `variable = range(from, to, step)`. Needs the variables of its expressions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Range {
    /// What it binds.
    pub variable: Variable,
    /// The first number.
    pub from: Expression,
    /// The number before which it ends.
    pub to: Expression,
    /// Without it, 1 or -1, whichever leads towards `to`.
    pub step: Option<Expression>,
    /// With any other length it has no numbers.
    pub length: Length,
}

/// How many numbers a range may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Length {
    /// As in the text.
    Any,
    /// It is short.
    AtMost(u32),
    /// It is long, so an atom that can bind its variable should come first.
    Over(u32),
}

/// `result = fold : { atom }`, over the rows of one relation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    /// What it binds.
    pub result: Variable,
    /// How the rows are summed up.
    pub fold: Fold,
    /// What it gives where the fold has no value.
    pub yields: Yields,
    /// Its variables are the group, and are needed. Rows that differ only in a [`Term::Any`] column each count.
    pub atom: Atom,
}

/// What an aggregate gives for a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Yields {
    /// The fold's value. Without one, the literal does not hold.
    Value,
    /// That, or else the [default](Constant::default_of) of its type.
    ValueOrDefault(Type),
    /// 1 if the fold has no value, or else 0.
    Lack,
}

/// A summary of a group of rows. A column is given by its index in the atom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fold {
    /// How many rows there are; 0 for none.
    Count,
    /// The exact sum of a column of numbers; 0 for none, and no value if that sum does not fit in 64 bits.
    Sum(usize),
    /// 0 if that sum does not fit, and otherwise no value.
    Overflow(usize),
    /// The least of a column of numbers or symbols; no value for none.
    Min(usize),
    /// The greatest of a column of numbers or symbols; no value for none.
    Max(usize),
    /// The number of the row at a place in their order, or of the last if there are fewer; no value for none.
    Nth {
        /// A column of numbers.
        column: usize,
        /// The end at which the order begins.
        best: Extreme,
        /// From 1.
        place: u64,
    },
}

/// A test of two values of one type. Symbols compare by bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    /// `a = b`
    Equal,
    /// `a != b`
    NotEqual,
    /// `a < b`, and `b > a`
    Less,
    /// `a <= b`, and `b >= a`
    LessOrEqual,
    /// `contains(a, b)`: a is within b.
    Contains,
    /// `!contains(a, b)`
    NotContains,
    /// `match(a, b)`: the pattern a matches all of b. A bad pattern has no value.
    Matches,
    /// `!match(a, b)`
    NotMatches,
    /// The pattern a is bad, whatever b is. No text can spell it.
    BadPattern,
    /// `cidr_contains(a, b)`: the address or block b lies within the block a. It fails if either is something else.
    CidrContains,
    /// `!cidr_contains(a, b)`
    NotCidrContains,
    /// `starts_with(a, b)`: a begins with b.
    StartsWith,
    /// `!starts_with(a, b)`
    NotStartsWith,
}

/// A computation that has one value, or none. Its depth is limited, so it may be walked recursively.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expression {
    /// A bound variable.
    Variable(Variable),
    /// A constant.
    Constant(Constant),
    /// A functor and its arguments.
    Apply(Functor, Vec<Expression>),
}

impl Expression {
    /// Visits each functor that may overflow, with its arguments.
    pub fn visit_overflows<'e>(&'e self, visit: &mut impl FnMut(Functor, &'e [Expression])) {
        let Expression::Apply(functor, arguments) = self else { return };
        let caught = usize::from(*functor == Functor::Coalesce);
        arguments[caught..].iter().for_each(|argument| argument.visit_overflows(visit));
        let may_overflow = match (functor, &arguments[..]) {
            (Functor::Divide, [_, Expression::Constant(divisor)]) => *divisor == Constant::Number(-1),
            (Functor::Raise { overflows }, _) => *overflows,
            (Functor::Remainder | Functor::Cat | Functor::Substr | Functor::Builtin(_), _) => false,
            _ => functor.partial().is_some(),
        };
        if may_overflow {
            visit(*functor, arguments);
        }
    }

    /// Visits every mention of a variable.
    pub fn visit_variables(&self, visit: &mut impl FnMut(Variable)) {
        match self {
            Expression::Variable(variable) => visit(*variable),
            Expression::Constant(_) => {}
            Expression::Apply(_, arguments) => arguments.iter().for_each(|argument| argument.visit_variables(visit)),
        }
    }

    fn argument_bytes(&self) -> usize {
        let Expression::Apply(_, arguments) = self else { return 0 };
        size_of_val(&**arguments) + arguments.iter().map(Expression::argument_bytes).sum::<usize>()
    }
}

/// An operator or a built-in function. The variants are named after what they are in the language.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Functor {
    Negate,
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Power,
    BitNot,
    BitAnd,
    BitOr,
    BitXor,
    ShiftLeft,
    ShiftRight,
    ShiftRightUnsigned,
    LogicalNot,
    LogicalAnd,
    LogicalOr,
    LogicalXor,
    /// Of two numbers or two symbols.
    Min,
    /// Of two numbers or two symbols.
    Max,
    /// Of two symbols.
    Cat,
    Strlen,
    Substr,
    ToNumber,
    ToString,
    /// Arithmetic whose result stops at this end of the numbers. Beyond the other end it has no value, as usual.
    Saturating(Arithmetic, Extreme),
    /// How many keys a symbol has in a join on `cidr_contains`.
    CidrKeyCount(CidrSide),
    /// Of a symbol, and an index below that count: the key.
    CidrKey(CidrSide),
    /// Of a symbol and a length: a hash of at most so many of its first bytes.
    PrefixHash,
    /// Of a symbol and an offset: a number that sorts like its next eight bytes.
    BytesAt,
    /// Of a number, `from` and `to`: 1 if the number is in `range(from, to)`, or else 0.
    InRange,
    /// Of a number, `from` and `step`: 1 if some number of such steps lead there, or else 0.
    OnStep,
    /// Of a number, `to` and `step`: 1 if it comes before `to` in the direction of the step, or else 0.
    Before,
    /// Of a value, and the hash of the values before it in a key: the hash of all those.
    KeyHash,
    /// Of the hash of a key, and a number of partitions: the index of the one that has it.
    PartitionIndex,
    /// Of the time and a constant: their sum, which cannot overflow. Lowering replaces it.
    Offset,
    /// The same as that functor, but where that has no value, this has an arbitrary one.
    Total(Partial),
    /// Of that functor's arguments: its [`Fault`](crate::value::Fault) as a number, or 0 if it has a value.
    FaultOf(Partial),
    /// The first of two numbers that is not 0, or else 0.
    FirstNonzero,
    /// One that reads JSON, a time, a decimal, a version, a text or an address.
    Builtin(Builtin),
    /// The first of two values of one type, or if that has none for any reason, the second. It alone does not need all its arguments,
    /// so each evaluator has a case for it.
    Coalesce,
    /// Of any value: 0.
    Zero,
    /// Of three numbers: the second if the first is 0, or else the third.
    IfZero,
    /// Of any value, and the number of a [`Fault`](crate::value::Fault): that value if the number is 0. Otherwise it has that fault.
    Raise {
        /// Whether the fault may be an overflow.
        overflows: bool,
    },
}

/// The functors of a text that have no value for some arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Partial {
    Negate,
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Power,
    Saturating(Arithmetic, Extreme),
    Cat,
    Substr,
    ToNumber,
    Builtin(Builtin),
    Raise,
}

/// One of the arguments of `cidr_contains`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum CidrSide {
    Block,
    Address,
}

/// The operations that can saturate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
}
