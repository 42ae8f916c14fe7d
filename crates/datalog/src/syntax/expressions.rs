//! Expressions, with Soufflé's operators and their precedence.

use std::net::Ipv4Addr;

use cutwater_plan::{Constant, Functor};
use cutwater_rows::Type;

use super::{
    Aggregate, Condition, Expression, Form, Formula, Name, Summary,
    cursor::{Parsed, Parser},
    tokens::{Kind, Token},
};
use crate::problem::{Problem, Span};

/// `-a * b` negates `a`, but `-a ^ b` negates the power.
const POWER: u8 = 10;
const ONLY_INTEGERS: &str = "the only numbers are signed integers of 64 bits";

/// The functor, and how tightly it binds.
pub(super) fn binary_operator(text: &str) -> Option<(Functor, u8)> {
    Some(match text {
        "lor" => (Functor::LogicalOr, 1),
        "lxor" => (Functor::LogicalXor, 2),
        "land" => (Functor::LogicalAnd, 3),
        "bor" => (Functor::BitOr, 4),
        "bxor" => (Functor::BitXor, 5),
        "band" => (Functor::BitAnd, 6),
        "bshl" => (Functor::ShiftLeft, 7),
        "bshr" => (Functor::ShiftRight, 7),
        "bshru" => (Functor::ShiftRightUnsigned, 7),
        "+" => (Functor::Add, 8),
        "-" => (Functor::Subtract, 8),
        "*" => (Functor::Multiply, 9),
        "/" => (Functor::Divide, 9),
        "%" => (Functor::Remainder, 9),
        "^" => (Functor::Power, POWER),
        _ => return None,
    })
}

impl<'t> Parser<'t> {
    pub(super) fn expression(&mut self) -> Parsed<Expression<'t>> {
        self.binding_at_least(0)
    }

    fn binding_at_least(&mut self, least: u8) -> Parsed<Expression<'t>> {
        let start = self.peek().span;
        let mut left = self.nested(Self::operand)?;
        while let Some((functor, binds)) = binary_operator(self.peek().text).filter(|&(_, binds)| binds >= least) {
            self.take();
            let right = self.nested(|parser| parser.binding_at_least((binds + 1).min(POWER)))?;
            left = self.node(start, Form::Apply(functor, vec![left, right]))?;
        }
        Ok(left)
    }

    /// The expression that began at `start` and has just ended.
    fn node(&mut self, start: Span, form: Form<'t>) -> Parsed<Expression<'t>> {
        let depth = 1 + match &form {
            Form::Variable(_) | Form::Wildcard | Form::Now | Form::Constant(_) => 0,
            Form::Apply(_, parts) | Form::Range(parts) => parts.iter().map(|part| part.depth).max().unwrap_or(0),
            Form::Cast(inner, _) => inner.depth,
            Form::Aggregate(_) => self.deepest,
        };
        self.deepest = self.deepest.max(depth);
        let span = self.since(start);
        if depth > self.limits.depth { Err(self.too_deep(span)) } else { Ok(Expression { form, span, depth }) }
    }

    fn operand(&mut self) -> Parsed<Expression<'t>> {
        let token = self.peek();
        let next = self.token(self.at + 1);
        let form = match token.text {
            "(" => {
                self.take();
                let inner = self.expression()?;
                return self.expect(")").map(|()| inner);
            }
            // The least number is not the negation of any.
            "-" if next.kind == Kind::Number && self.token(self.at + 2).text != "^" => {
                self.take();
                Form::Constant(Constant::Number(self.number(true)?))
            }
            "-" => self.prefixed(Functor::Negate)?,
            "bnot" => self.prefixed(Functor::BitNot)?,
            "lnot" => self.prefixed(Functor::LogicalNot)?,
            "count" if next.text == ":" => return self.aggregate(Summary::Count),
            "sum" if self.has_target() => return self.aggregate(Summary::Sum),
            "min" if self.has_target() => return self.aggregate(Summary::Min),
            "max" if self.has_target() => return self.aggregate(Summary::Max),
            _ if token.kind == Kind::Name && next.text == "(" => return self.call(),
            _ => self.leaf()?,
        };
        self.node(token.span, form)
    }

    fn leaf(&mut self) -> Parsed<Form<'t>> {
        let Token { kind, text, span } = self.peek();
        if let Ok(hole) = self.holes.binary_search(&span.start) {
            self.take();
            let kind = if kind == Kind::Symbol { Type::Symbol } else { Type::Number };
            return Ok(Form::Constant(Constant::Placeholder { hole, kind }));
        }
        match (kind, text) {
            (Kind::Number, _) => Ok(Form::Constant(Constant::Number(self.number(false)?))),
            (Kind::Symbol, _) => Ok(Form::Constant(Constant::Symbol(self.symbol()?.into()))),
            (_, "_") => self.expect("_").map(|()| Form::Wildcard),
            (_, "[" | "nil") => Err(self.no_records("records")),
            (_, "$") if self.token(self.at + 1).kind == Kind::Name => Err(self.no_records("algebraic data types")),
            (_, "$") => Err(not_repeatable(span, "`$`")),
            (_, "@") => Err(Problem::unsupported(span, "user-defined functors", "use the built-in ones")),
            (_, "mean") if self.has_target() => Err(no_mean(span)),
            _ => Ok(Form::Variable(self.name("a variable, a constant or an expression")?.text)),
        }
    }

    fn prefixed(&mut self, functor: Functor) -> Parsed<Form<'t>> {
        self.take();
        Ok(Form::Apply(functor, vec![self.binding_at_least(POWER)?]))
    }

    /// Whether the next word starts an aggregate, and is neither a variable nor the functor of `min(a, b)`.
    fn has_target(&self) -> bool {
        let next = self.token(self.at + 1);
        if next.text == "(" {
            let mut inside = std::iter::successors(Some(self.at + 2), |&index| Some(self.after(index)));
            return inside
                .find(|&index| matches!(self.token(index).text, "," | ")" | ""))
                .is_some_and(|index| self.token(index).text != ",");
        }
        matches!(next.kind, Kind::Name | Kind::Number | Kind::Symbol) || next.text == "-"
    }

    fn aggregate(&mut self, summary: Summary) -> Parsed<Expression<'t>> {
        let start = self.take().span;
        let outside = std::mem::take(&mut self.deepest);
        let one = Form::Constant(Constant::Number(1));
        let target = if summary == Summary::Count { self.node(start, one)? } else { self.expression()? };
        if !self.eat(":") {
            return Err(self.expected("`:`").help_unless_given("an aggregate is written `sum x : { r(_, x) }`"));
        }
        let braced = self.eat("{");
        let body = if braced { self.nested(Self::body)? } else { Formula::Condition(Condition::Atom(self.atom()?)) };
        if braced && !self.eat("}") {
            return Err(self.expected("`,` or `}`"));
        }
        let aggregate = self.node(start, Form::Aggregate(Box::new(Aggregate { summary, target, body })));
        self.deepest = self.deepest.max(outside);
        aggregate
    }

    fn call(&mut self) -> Parsed<Expression<'t>> {
        let name = self.name("a functor")?;
        if name.text == "as" {
            self.expect("(")?;
            let inner = Box::new(self.expression()?);
            self.expect(",")?;
            let kind = self.name("a type")?;
            self.expect(")")?;
            return self.node(name.span, Form::Cast(inner, kind));
        }
        if name.text == "now" {
            self.expect("(").and_then(|()| self.expect(")"))?;
            return self.node(name.span, Form::Now);
        }
        let (functor, arity) = functor(name)?;
        let arguments = self.list(Self::expression)?;
        let message = match (arity, functor, arguments.len()) {
            (_, None, 2 | 3) => return self.node(name.span, Form::Range(arguments)),
            (Some(arity), Some(functor), given) if given == arity => {
                return self.node(name.span, Form::Apply(functor, arguments));
            }
            (None, Some(functor), 1..) => return self.chain(name.span, functor, arguments),
            (_, None, _) => "`range` takes 2 or 3 arguments".to_owned(),
            (arity, ..) => format!("`{}` takes {}", name.text, crate::problem::counted(arity.unwrap_or(2), "argument")),
        };
        Err(Problem::new(self.since(name.span), message))
    }

    /// `cat(a, b, c)` as `cat(cat(a, b), c)`.
    fn chain(&mut self, start: Span, functor: Functor, mut arguments: Vec<Expression<'t>>) -> Parsed<Expression<'t>> {
        let first = arguments.remove(0);
        arguments.into_iter().try_fold(first, |left, right| self.node(start, Form::Apply(functor, vec![left, right])))
    }

    pub(super) fn number(&mut self, negative: bool) -> Parsed<i64> {
        let Token { kind: Kind::Number, text, span } = self.peek() else { return Err(self.expected("a number")) };
        self.take();
        let (digits, radix) = match text.split_at_checked(2) {
            Some(("0x", digits)) => (digits, 16),
            Some(("0b", digits)) => (digits, 2),
            _ => (text, 10),
        };
        let magnitude = i128::from_str_radix(digits, radix).ok();
        let magnitude = magnitude.or_else(|| text.parse::<Ipv4Addr>().ok().map(|address| address.to_bits().into()));
        let number = magnitude.and_then(|magnitude| (if negative { -magnitude } else { magnitude }).try_into().ok());
        number.ok_or_else(|| match text {
            _ if text.contains('.') => Problem::unsupported(span, "floats", ONLY_INTEGERS),
            _ if text.ends_with('u') => Problem::unsupported(span, "unsigned numbers", ONLY_INTEGERS),
            _ => Problem::new(span, "this is not a number that fits in 64 bits").help(ONLY_INTEGERS),
        })
    }

    pub(super) fn symbol(&mut self) -> Parsed<String> {
        let Token { kind: Kind::Symbol, text, span } = self.peek() else { return Err(self.expected("a symbol")) };
        self.take();
        let mut symbol = String::with_capacity(text.len());
        let mut rest = &text[1..text.len() - 1];
        while let Some((before, after)) = rest.split_once('\\') {
            let escape = after.chars().next().unwrap_or_default();
            let Some(index) = r#""'\abfnrtv"#.find(escape) else {
                return Err(Problem::new(span, format!(r"`\{}` is not an escape", escape.escape_debug()))
                    .help(r"write a backslash as `\\`, in patterns too"));
            };
            symbol.extend([before, &"\"'\\\x07\x08\x0c\n\r\t\x0b"[index..=index]]);
            rest = &after[1..];
        }
        Ok(symbol + rest)
    }
}

/// Whether the parentheses after this name are part of an expression.
pub(super) fn is_operator_or_functor(text: &str) -> bool {
    matches!(text, "as" | "bnot" | "lnot" | "sum")
        || binary_operator(text).is_some()
        || functor(Name { text, span: Span::default() }).is_ok()
}

/// The functor of this name, none for `range`, and how many arguments it takes if that is fixed.
fn functor(Name { text, span }: Name<'_>) -> Parsed<(Option<Functor>, Option<usize>)> {
    match text {
        "cat" => Ok((Some(Functor::Cat), None)),
        "min" => Ok((Some(Functor::Min), None)),
        "max" => Ok((Some(Functor::Max), None)),
        "strlen" => Ok((Some(Functor::Strlen), Some(1))),
        "substr" => Ok((Some(Functor::Substr), Some(3))),
        "to_number" => Ok((Some(Functor::ToNumber), Some(1))),
        "to_string" => Ok((Some(Functor::ToString), Some(1))),
        "range" => Ok((None, None)),
        "ord" | "autoinc" | "recursive_iteration_cnt" => Err(not_repeatable(span, &format!("`{text}`"))),
        "to_float" => Err(Problem::unsupported(span, "floats", ONLY_INTEGERS)),
        "to_unsigned" => Err(Problem::unsupported(span, "unsigned numbers", ONLY_INTEGERS)),
        "mean" => Err(no_mean(span)),
        _ => Err(Problem::new(span, format!("there is no functor `{text}`")).help(
            "the functors are cat, strlen, substr, to_number, to_string, min, max and range; an atom has no value",
        )),
    }
}

fn not_repeatable(span: Span, what: &str) -> Problem {
    Problem::new(span, format!("{what} is refused, as two copies would not agree on it"))
        .help("symbols can be compared as they are, and `count` can rank them")
}

fn no_mean(span: Span) -> Problem {
    Problem::new(span, "`mean` is not supported, as it gives a float").help("divide a `sum` by a `count`")
}
