//! Expressions, with Soufflé's operators and their precedence.

use std::net::Ipv4Addr;

use cutwater_plan::{
    Constant, Functor,
    value::{Builtin, Members},
};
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
            Form::Apply(_, parts) | Form::Range(parts) | Form::Generate(_, parts) => {
                parts.iter().map(|part| part.depth).max().unwrap_or(0)
            }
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
        let callee = callee(name)?;
        let mut arguments = self.list(Self::expression)?;
        let wanted = match (callee, arguments.len()) {
            (Callee::Range, 2 | 3) => return self.node(name.span, Form::Range(arguments)),
            (Callee::Generator(members), 2) => return self.node(name.span, Form::Generate(members, arguments)),
            (Callee::Fixed(functor, arity), given) if given == arity => {
                if matches!(functor, Functor::Builtin(builtin) if builtin.takes_parsed()) {
                    let Expression { span, depth, .. } = arguments[0];
                    let form = Form::Apply(Functor::Builtin(Builtin::Parse), vec![arguments.remove(0)]);
                    arguments.insert(0, Expression { form, span, depth });
                }
                return self.node(name.span, Form::Apply(functor, arguments));
            }
            (Callee::Chain(Functor::Coalesce), 2..) => {
                arguments[..arguments.len() - 1].iter().try_for_each(|argument| can_fall_back(argument, true))?;
                return self.chain(name.span, Functor::Coalesce, arguments);
            }
            (Callee::Chain(functor), 1..) => return self.chain(name.span, functor, arguments),
            (Callee::Range, _) => "2 or 3 arguments".to_owned(),
            (Callee::Fixed(_, arity), _) => crate::problem::counted(arity, "argument"),
            (Callee::Generator(_) | Callee::Chain(_), _) => "2 arguments".to_owned(),
        };
        let message = format!("`{}` takes {wanted}", name.text);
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
        || callee(Name { text, span: Span::default() }).is_ok()
}

/// What a name before parentheses stands for, in an expression.
#[derive(Clone, Copy)]
enum Callee {
    /// With so many arguments.
    Fixed(Functor, usize),
    /// With any number, which it takes two at a time.
    Chain(Functor),
    Range,
    Generator(Members),
}

fn callee(Name { text, span }: Name<'_>) -> Parsed<Callee> {
    let builtin = |builtin: Builtin| Ok(Callee::Fixed(Functor::Builtin(builtin), builtin.parameters().len()));
    match text {
        "cat" => Ok(Callee::Chain(Functor::Cat)),
        "min" => Ok(Callee::Chain(Functor::Min)),
        "max" => Ok(Callee::Chain(Functor::Max)),
        "coalesce" => Ok(Callee::Chain(Functor::Coalesce)),
        "strlen" => Ok(Callee::Fixed(Functor::Strlen, 1)),
        "substr" => Ok(Callee::Fixed(Functor::Substr, 3)),
        "to_number" => Ok(Callee::Fixed(Functor::ToNumber, 1)),
        "to_string" => Ok(Callee::Fixed(Functor::ToString, 1)),
        "range" => Ok(Callee::Range),
        "json_each" => Ok(Callee::Generator(Members::Elements)),
        "json_keys" => Ok(Callee::Generator(Members::Keys)),
        "split" => Ok(Callee::Generator(Members::Pieces)),
        "json_text" => builtin(Builtin::JsonText),
        "json_number" => builtin(Builtin::JsonNumber),
        "json_value" => builtin(Builtin::JsonValue),
        "json_pointer" => builtin(Builtin::JsonPointer),
        "to_time" => builtin(Builtin::ToTime),
        "from_time" => builtin(Builtin::FromTime),
        "to_decimal" => builtin(Builtin::ToDecimal),
        "semver_key" => builtin(Builtin::SemverKey),
        "lower" => builtin(Builtin::Lower),
        "upper" => builtin(Builtin::Upper),
        "trim" => builtin(Builtin::Trim),
        "cidr_length" => builtin(Builtin::CidrLength),
        "ip_family" => builtin(Builtin::IpFamily),
        "ip_first" => builtin(Builtin::IpFirst),
        "ip_last" => builtin(Builtin::IpLast),
        "ip_next" => builtin(Builtin::IpNext),
        "ip_text" => builtin(Builtin::IpText),
        "ord" | "autoinc" | "recursive_iteration_cnt" => Err(not_repeatable(span, &format!("`{text}`"))),
        "to_float" => Err(Problem::unsupported(span, "floats", ONLY_INTEGERS)),
        "to_unsigned" => Err(Problem::unsupported(span, "unsigned numbers", ONLY_INTEGERS)),
        "mean" => Err(no_mean(span)),
        _ => Err(Problem::new(span, format!("there is no functor `{text}`"))
            .help("docs/language.md and docs/values.md list the functors; an atom or a test has no value")),
    }
}

/// Refuses an argument of `coalesce` that looks as if the next stood in for it, though it gives no row in place of no value.
fn can_fall_back(Expression { form, span, .. }: &Expression<'_>, is_whole: bool) -> Parsed<()> {
    let what = match form {
        Form::Aggregate(aggregate) if aggregate.summary.selects() => "a `min` or `max` over nothing",
        Form::Range(_) | Form::Generate(..) if is_whole => "a generator that finds nothing",
        Form::Apply(_, parts) => return parts.iter().try_for_each(|part| can_fall_back(part, false)),
        Form::Cast(inner, _) => return can_fall_back(inner, is_whole),
        _ => return Ok(()),
    };
    Err(Problem::new(*span, format!("{what} gives no row, so `coalesce` cannot stand in for it"))
        .help("derive it in a relation of its own, and add a rule for where that has no row"))
}

fn not_repeatable(span: Span, what: &str) -> Problem {
    Problem::new(span, format!("{what} is refused, as two copies would not agree on it"))
        .help("symbols can be compared as they are, and `count` can rank them")
}

fn no_mean(span: Span) -> Problem {
    Problem::new(span, "`mean` is not supported, as it gives a float").help("divide a `sum` by a `count`")
}
