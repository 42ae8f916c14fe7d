//! Rules and their bodies.

use cutwater_plan::Test;

use super::{
    Atom, Condition, Formula, Rule,
    cursor::{Parsed, Parser},
    expressions::binary_operator,
    test_named,
    tokens::Kind,
    wrong_arguments,
};
use crate::problem::Problem;

impl<'t> Parser<'t> {
    pub(super) fn rule(&mut self) -> Parsed<Rule<'t>> {
        if self.peek().text == "@" {
            return Err(Problem::unsupported(self.peek().span, "annotations", "make it a comment"));
        }
        let heads = self.separated(",", Self::atom)?;
        let better = if heads.len() == 1 && self.eat("<=") { Some(self.atom()?) } else { None };
        let has_body = self.eat(":-");
        let body = if has_body { self.body()? } else { Formula::All(Vec::new()) };
        if self.at_directive() || !self.eat(".") {
            let problem = self.expected(if has_body { "`,`, `;` or `.`" } else { "`:-` or `.`" });
            let problem = if self.at_directive() {
                Problem::new(self.since(heads[0].span), "this rule has no end")
            } else {
                problem
            };
            return Err(problem.help_unless_given("a rule is written `head(x) :- first(x, y), second(y).`"));
        }
        Ok(Rule { span: self.since(heads[0].span), heads, better, body })
    }

    pub(super) fn atom(&mut self) -> Parsed<Atom<'t>> {
        let relation = self.name("a relation")?;
        let arguments = self.list(Self::expression)?;
        Ok(Atom { relation, arguments, span: self.since(relation.span) })
    }

    pub(super) fn body(&mut self) -> Parsed<Formula<'t>> {
        self.separated(";", |parser| parser.separated(",", Self::literal).map(Formula::All)).map(Formula::Any)
    }

    fn literal(&mut self) -> Parsed<Formula<'t>> {
        if self.eat("!") {
            return Ok(Formula::Not(Box::new(self.nested(Self::literal)?)));
        }
        if self.peek().text == "(" && !self.is_operand(self.at) {
            self.take();
            let body = self.nested(Self::body)?;
            return if self.eat(")") { Ok(body) } else { Err(self.expected("`,`, `;` or `)`")) };
        }
        self.condition().map(Formula::Condition)
    }

    /// Whether what follows the parentheses at this index shows them to be part of an expression.
    fn is_operand(&self, index: usize) -> bool {
        let next = self.token(self.after(index)).text;
        next == ":" || comparison(next).is_some() || binary_operator(next).is_some()
    }

    fn condition(&mut self) -> Parsed<Condition<'t>> {
        let first = self.peek();
        if self.eat("true") || self.eat("false") {
            return Ok(Condition::Truth(first.text == "true", first.span));
        }
        if first.kind == Kind::Name && self.token(self.at + 1).text == "(" && !self.is_operand(self.at + 1) {
            let atom = self.atom()?;
            let Some(test) = test_named(first.text) else { return Ok(Condition::Atom(atom)) };
            self.tests.push(atom.relation);
            // Whether this one is a test depends on what is declared.
            if test == Test::CidrContains {
                return Ok(Condition::Atom(atom));
            }
            let wrong = |_| wrong_arguments(atom.relation, atom.span);
            return Ok(Condition::Test(test, atom.arguments.try_into().map_err(wrong)?));
        }
        let left = self.expression()?;
        let Some((test, swapped)) = comparison(self.peek().text) else {
            return Err(self
                .expected("a comparison")
                .help_unless_given("a body holds atoms, `r(x)`, and tests, `x < 3`"));
        };
        self.take();
        let right = self.expression()?;
        Ok(Condition::Test(test, Box::new(if swapped { [right, left] } else { [left, right] })))
    }
}

/// The test, and whether it takes its sides the other way round.
pub(super) fn comparison(text: &str) -> Option<(Test, bool)> {
    Some(match text {
        "=" => (Test::Equal, false),
        "!=" => (Test::NotEqual, false),
        "<" => (Test::Less, false),
        "<=" => (Test::LessOrEqual, false),
        ">" => (Test::Less, true),
        ">=" => (Test::LessOrEqual, true),
        _ => return None,
    })
}
