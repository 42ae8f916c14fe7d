//! The parser: turns text into a syntax tree with source spans.
//!
//! It is recursive descent with panic-mode recovery: after an error it skips to the next statement. What
//! Soufflé has and this language lacks is recognised here, to be refused by name.
//!
//! No tree is deeper than twice [`Limits::depth`], so later stages may walk it recursively.

mod cursor;
mod expressions;
pub(crate) mod literals;
mod rules;
mod statements;
mod tokens;

use std::collections::BTreeSet;

use cutwater_plan::{Constant, Functor, Test, value::Members};
use cutwater_rows::Type;

pub(crate) use self::tokens::{return_in_comment, token_spans};
use crate::{
    diagnostic::File,
    limits::Limits,
    problem::{Problem, Report, Span},
    transfer::Transfer,
};

/// Reads the files as one.
pub(crate) fn parse<'t>(files: &'t [File], limits: &'static Limits, report: &mut Report) -> Text<'t> {
    parse_with_holes(files, &[], limits, report)
}

/// The same, with a placeholder for each literal that begins at one of the `holes`. Only a single file can have any.
pub(crate) fn parse_with_holes<'t>(
    files: &'t [File],
    holes: &'t [u32],
    limits: &'static Limits,
    report: &mut Report,
) -> Text<'t> {
    let mut text = Text::default();
    for (index, file) in (0..).zip(files) {
        if file.text.len() > limits.bytes {
            let message = format!("the text is longer than {} bytes", limits.bytes);
            report.add(Problem::new(Span { file: index, start: 0, end: 0 }, message).help("put rows in a source"));
        } else {
            let mut parser = cursor::Parser::new(index, &file.text, limits);
            parser.holes = holes;
            parser.statements(&mut text, report);
        }
    }
    text.rules.shrink_to_fit();
    if (1..=limits.columns).contains(&text.parameters.len()) {
        text.rules.iter_mut().for_each(|rule| bind_parameters(rule, &text.parameters));
    }
    text
}

/// Gives a rule the atom of the arguments, if it names any parameter.
fn bind_parameters<'t>(rule: &mut Rule<'t>, parameters: &[(Name<'t>, Name<'t>)]) {
    let used = crate::lints::first_uses(rule, parameters.iter().map(|(name, _)| name.text));
    let Some(&span) = used.iter().flatten().next() else { return };
    let argument = |((name, _), used): (&(Name<'t>, _), Option<Span>)| {
        let form = if used.is_some() { Form::Variable(name.text) } else { Form::Wildcard };
        Expression { form, span: used.unwrap_or(span), depth: 1 }
    };
    let arguments = parameters.iter().zip(used).map(argument).collect();
    let atom = Atom { relation: Name { text: cutwater_plan::goals::ARGUMENTS, span }, arguments, span };
    let body = std::mem::replace(&mut rule.body, Formula::All(Vec::new()));
    rule.body = Formula::All(vec![Formula::Condition(Condition::Atom(atom)), body]);
}

/// Whether a text has this name before a parenthesis.
pub(crate) fn calls(text: &str, name: &str) -> bool {
    text.contains(name) && tokens::tokens(0, text).windows(2).any(|pair| [pair[0].text, pair[1].text] == [name, "("])
}

/// A part of a text without its comments and line breaks.
pub(crate) fn on_one_line(text: &str) -> String {
    let (mut line, mut end) = (String::new(), 0);
    for token in tokens::tokens(0, text) {
        line.extend((token.span.start > end).then_some(' '));
        line += token.text;
        end = token.span.end;
    }
    line
}

/// The statements of all the files, by kind.
#[derive(Debug, Default)]
pub(crate) struct Text<'t> {
    pub types: Vec<TypeDeclaration<'t>>,
    pub relations: Vec<Declaration<'t>>,
    pub transfers: Vec<(Name<'t>, Transfer)>,
    /// Each with its type.
    pub parameters: Vec<(Name<'t>, Name<'t>)>,
    pub rules: Vec<Rule<'t>>,
    /// Each place at which a body has the name of a test.
    pub tests: Vec<Name<'t>>,
    /// Names in declarations that could not be read. That they are unknown is not worth a second error.
    pub damaged: BTreeSet<&'t str>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Name<'t> {
    pub text: &'t str,
    pub span: Span,
}

/// `.type name <: part`, or `.type name = part | part`.
#[derive(Debug)]
pub(crate) struct TypeDeclaration<'t> {
    pub name: Name<'t>,
    pub parts: Vec<Name<'t>>,
}

/// `.decl name, name(column: type, …)`
#[derive(Debug)]
pub(crate) struct Declaration<'t> {
    pub names: Vec<Name<'t>>,
    pub columns: Vec<(Name<'t>, Name<'t>)>,
    /// Whether it is marked `eqrel`.
    pub equivalence: bool,
    pub span: Span,
}

/// A fact is a rule whose body is the empty conjunction.
#[derive(Debug)]
pub(crate) struct Rule<'t> {
    pub heads: Vec<Atom<'t>>,
    /// In a subsumptive rule, `head <= better :- body.`
    pub better: Option<Atom<'t>>,
    pub body: Formula<'t>,
    pub span: Span,
}

#[derive(Debug)]
pub(crate) struct Atom<'t> {
    pub relation: Name<'t>,
    pub arguments: Vec<Expression<'t>>,
    pub span: Span,
}

/// A body, or a part of one.
#[derive(Debug)]
pub(crate) enum Formula<'t> {
    Condition(Condition<'t>),
    Not(Box<Formula<'t>>),
    All(Vec<Formula<'t>>),
    Any(Vec<Formula<'t>>),
}

#[derive(Debug)]
pub(crate) enum Condition<'t> {
    Atom(Atom<'t>),
    Test(Test, Box<[Expression<'t>; 2]>),
    Truth(bool, Span),
}

#[derive(Debug)]
pub(crate) struct Expression<'t> {
    pub form: Form<'t>,
    pub span: Span,
    /// Of the tree below it.
    depth: usize,
}

#[derive(Debug)]
pub(crate) enum Form<'t> {
    Variable(&'t str),
    Wildcard,
    /// `now()`
    Now,
    Constant(Constant),
    Apply(Functor, Vec<Expression<'t>>),
    Cast(Box<Expression<'t>>, Name<'t>),
    Range(Vec<Expression<'t>>),
    /// `json_each`, `json_keys` or `split`, with its two arguments.
    Generate(Members, Vec<Expression<'t>>),
    Aggregate(Box<Aggregate<'t>>),
}

impl Form<'_> {
    /// Whether it may have several values.
    pub fn generates(&self) -> bool {
        matches!(self, Form::Range(_) | Form::Generate(..))
    }

    /// Whether it is a `min` or a `max` over a body.
    pub fn selects(&self) -> bool {
        matches!(self, Form::Aggregate(aggregate) if aggregate.summary.selects())
    }
}

/// `summary target : { body }`. The target of a `count` is 1.
#[derive(Debug)]
pub(crate) struct Aggregate<'t> {
    pub summary: Summary,
    pub target: Expression<'t>,
    pub body: Formula<'t>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Summary {
    Count,
    Sum,
    Min,
    Max,
}

impl Summary {
    /// Whether the result is one of the targets, which then has witnesses.
    pub fn selects(self) -> bool {
        matches!(self, Summary::Min | Summary::Max)
    }
}

/// The built-in type of this name.
pub(crate) fn primitive(name: &str) -> Option<Type> {
    match name {
        "symbol" => Some(Type::Symbol),
        "number" => Some(Type::Number),
        _ => None,
    }
}

/// The test that is written as an atom of this name.
pub(crate) fn test_named(name: &str) -> Option<Test> {
    match name {
        "contains" => Some(Test::Contains),
        "match" => Some(Test::Matches),
        "cidr_contains" => Some(Test::CidrContains),
        _ => None,
    }
}

/// The error for such a test with other than two arguments.
pub(crate) fn wrong_arguments(test: Name<'_>, atom: Span) -> Problem {
    Problem::new(atom, format!("`{}` takes 2 arguments", test.text))
}
