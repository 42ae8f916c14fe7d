//! Random expressions as trees, and their text. A rule has `item(t, x, d)`, with a number and a document, and the parameter `p`.

use std::fmt::{self, Display};

use cutwater_plan::{
    Constant, Functor, Test,
    value::{Builtin, Members},
};
use fastrand::Rng;

pub const LARGE: i64 = 1 << 62;
const POINTERS: [&str; 4] = ["/a", "/a", "/b", ""];

pub enum Expression {
    Constant(Constant),
    Variable(String),
    Apply(&'static str, Functor, Vec<Expression>),
    Coalesce(Box<[Expression; 2]>),
    Range(Vec<Expression>),
    Generate(&'static str, Members, Vec<Expression>),
    Aggregate(Box<Aggregate>),
}

/// `summary target : { pair(t, key, own), condition }`
pub struct Aggregate {
    pub summary: &'static str,
    pub target: Expression,
    pub key: Option<Expression>,
    pub own: String,
    pub condition: Option<Condition>,
}

/// A test, or without one the atom `pair(t, …)`.
pub struct Condition {
    pub test: Option<Test>,
    pub operands: [Expression; 2],
    pub is_negated: bool,
}

pub struct Writer {
    rng: Rng,
    /// The variables of numbers that may be used.
    numbers: Vec<String>,
    aggregates: usize,
}

impl Writer {
    pub fn new(seed: u64) -> Writer {
        Writer { rng: Rng::with_seed(seed), numbers: vec!["p".into(), "x".into()], aggregates: 0 }
    }

    pub fn condition(&mut self, depth: u32, may_join: bool) -> Condition {
        let is_negated = self.rng.u8(..3) > 0;
        let (test, operands) = match self.rng.u8(..8) {
            0 | 1 if is_negated || may_join => (None, [self.number(depth), self.number(depth / 2)]),
            2 | 3 => (Some(Test::Equal), [self.symbol(depth / 2), self.symbol(depth)]),
            4 => (Some(Test::Matches), [self.symbol(depth), self.symbol(depth / 2)]),
            5 => (Some(Test::Less), [self.number(depth), self.number(depth / 2)]),
            _ => (Some(Test::Equal), [self.number(depth / 2), self.number(depth)]),
        };
        Condition { test, operands, is_negated }
    }

    pub fn number(&mut self, depth: u32) -> Expression {
        let below = depth.saturating_sub(1);
        match self.rng.u8(..if depth == 0 { 3 } else { 15 }) {
            0 => number(self.rng.i64(0..4)),
            1 | 2 => Expression::Variable(self.rng.choice(&self.numbers).unwrap().clone()),
            3..6 => self.arithmetic(below),
            6 => json("json_number", Builtin::JsonNumber, [self.document(below), self.pointer()]),
            7 | 8 => {
                let short = Expression::Apply("%", Functor::Remainder, vec![self.number(below), number(4)]);
                Expression::Range(vec![number(0), short])
            }
            9..12 => self.coalesce(below, Self::number),
            12 => Expression::Apply("strlen", Functor::Strlen, vec![self.symbol(below)]),
            _ => {
                let summary = self.rng.choice(["count", "sum", "sum", "min", "max"]).unwrap();
                self.aggregate(summary, below, Self::number)
            }
        }
    }

    fn arithmetic(&mut self, depth: u32) -> Expression {
        let operators = [("+", Functor::Add), ("*", Functor::Multiply), ("/", Functor::Divide), ("/", Functor::Divide)];
        let (name, functor) = self.rng.choice(operators).unwrap();
        Expression::Apply(name, functor, vec![self.number(depth), self.number(depth)])
    }

    fn symbol(&mut self, depth: u32) -> Expression {
        let below = depth.saturating_sub(1);
        match self.rng.u8(..if depth == 0 { 1 } else { 9 }) {
            0 => symbol(self.rng.choice(["a", "b", "a,b,a", "a,(", "("]).unwrap()),
            1 | 2 => json("json_text", Builtin::JsonText, [self.document(depth), self.pointer()]),
            3 => Expression::Generate("json_keys", Members::Keys, vec![self.document(below), self.pointer()]),
            4 => {
                let separator = symbol(self.rng.choice([",", ",", ""]).unwrap());
                Expression::Generate("split", Members::Pieces, vec![self.symbol(below), separator])
            }
            5 => Expression::Apply("to_string", Functor::ToString, vec![self.number(below)]),
            6 | 7 => self.coalesce(below, Self::symbol),
            _ => self.aggregate("min", below, |it, depth| {
                Expression::Apply("to_string", Functor::ToString, vec![it.number(depth)])
            }),
        }
    }

    fn document(&mut self, depth: u32) -> Expression {
        match self.rng.u8(..if depth == 0 { 2 } else { 5 }) {
            0 => Expression::Variable("d".into()),
            1 => Expression::Generate(
                "json_each",
                Members::Elements,
                vec![Expression::Variable("d".into()), self.pointer()],
            ),
            2 | 3 => {
                Expression::Generate("json_each", Members::Elements, vec![self.document(depth - 1), self.pointer()])
            }
            _ => json("json_value", Builtin::JsonValue, [self.document(depth - 1), self.pointer()]),
        }
    }

    fn pointer(&mut self) -> Expression {
        symbol(self.rng.choice(POINTERS).unwrap())
    }

    fn coalesce(&mut self, depth: u32, part: fn(&mut Self, u32) -> Expression) -> Expression {
        let first = std::iter::repeat_with(|| part(self, depth + 1)).find(|it| it.can_fall_back(true)).unwrap();
        Expression::Coalesce(Box::new([first, part(self, depth)]))
    }

    /// Of the variables outside, its target has only the parameter, as any other could become its own.
    fn aggregate(&mut self, summary: &'static str, depth: u32, part: fn(&mut Self, u32) -> Expression) -> Expression {
        self.aggregates += 1;
        let own = format!("y{}", self.aggregates);
        let key = match self.rng.u8(..5) {
            0 => None,
            1 => Some(self.arithmetic(0)),
            _ => Some(self.number(0)),
        };
        self.numbers.push(own.clone());
        let condition = (self.rng.u8(..3) == 0).then(|| self.condition(depth.max(1), false));
        let mut outer = std::mem::replace(&mut self.numbers, vec!["p".into(), own.clone(), own.clone()]);
        let target = if summary == "count" { number(1) } else { part(self, depth) };
        outer.pop();
        self.numbers = outer;
        Expression::Aggregate(Box::new(Aggregate { summary, target, key, own, condition }))
    }
}

fn number(number: i64) -> Expression {
    Expression::Constant(Constant::Number(number))
}

fn symbol(text: &str) -> Expression {
    Expression::Constant(Constant::Symbol(text.into()))
}

fn json(name: &'static str, builtin: Builtin, arguments: [Expression; 2]) -> Expression {
    Expression::Apply(name, Functor::Builtin(builtin), arguments.into())
}

impl Expression {
    /// Those of an aggregate are its own.
    pub fn parts(&self) -> &[Expression] {
        match self {
            Expression::Apply(_, _, parts) | Expression::Range(parts) | Expression::Generate(_, _, parts) => parts,
            Expression::Coalesce(parts) => &parts[..],
            _ => &[],
        }
    }

    pub fn generates(&self) -> bool {
        matches!(self, Expression::Range(_) | Expression::Generate(..)) || self.parts().iter().any(Self::generates)
    }

    /// Whether the language takes it before a fallback.
    fn can_fall_back(&self, is_whole: bool) -> bool {
        match self {
            Expression::Aggregate(aggregate) => matches!(aggregate.summary, "count" | "sum"),
            Expression::Range(_) | Expression::Generate(..) => !is_whole,
            _ => self.parts().iter().all(|part| part.can_fall_back(false)),
        }
    }
}

impl Display for Expression {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = Vec::from_iter(self.parts().iter().map(ToString::to_string));
        match self {
            Expression::Constant(constant) => write!(f, "{:?}", constant.value()),
            Expression::Variable(name) => write!(f, "{name}"),
            Expression::Apply(name, ..) if name.len() == 1 => write!(f, "({})", parts.join(&format!(" {name} "))),
            Expression::Apply(name, ..) | Expression::Generate(name, ..) => write!(f, "{name}({})", parts.join(", ")),
            Expression::Coalesce(_) => write!(f, "coalesce({})", parts.join(", ")),
            Expression::Range(_) => write!(f, "range({})", parts.join(", ")),
            Expression::Aggregate(aggregate) => {
                let Aggregate { summary, target, key, own, condition } = &**aggregate;
                let target = if *summary == "count" { String::new() } else { format!("({target})") };
                let key = key.as_ref().map_or("_".into(), ToString::to_string);
                let condition = condition.as_ref().map_or(String::new(), |it| format!(", {it}"));
                write!(f, "({summary} {target} : {{ pair(t, {key}, {own}){condition} }})")
            }
        }
    }
}

impl Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ([a, b], not) = (&self.operands, if self.is_negated { "!" } else { "" });
        match self.test {
            None => write!(f, "{not}pair(t, {a}, {b})"),
            Some(Test::Matches) => write!(f, "{not}match({a}, {b})"),
            Some(Test::Less) => write!(f, "{not}({a} < {b})"),
            Some(_) => write!(f, "{a} {not}= {b}"),
        }
    }
}
