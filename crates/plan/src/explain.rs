//! A plan as text, for people: its rules in the order in which they are run, in nearly the syntax of the language.

use std::fmt;

use crate::plan::{
    Aggregate, Atom, Constant, Expression, Functor, Length, Literal, Plan, Range, Rule, Term, Variable, Yields,
};

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for stratum in &self.strata {
            for rule in &stratum.rules {
                let note = if stratum.recursive { " // recursive" } else { "" };
                writeln!(f, "{}{note}", self.rule_text(rule))?;
            }
        }
        Ok(())
    }
}

impl Plan {
    /// One of its rules, with the variables numbered.
    pub fn rule_text(&self, rule: &Rule) -> String {
        let body = list(rule.body.iter().map(|literal| self.literal_text(literal)));
        let neck = if body.is_empty() { "" } else { " :- " };
        format!("{}{neck}{body}.", self.atom(&rule.head))
    }

    fn atom(&self, atom: &Atom) -> String {
        format!("{}({})", self.relations[atom.relation.0].name, list(&atom.terms))
    }

    /// A literal of one of its rules.
    pub fn literal_text(&self, literal: &Literal) -> String {
        match literal {
            Literal::Present(atom) => self.atom(atom),
            Literal::Absent(atom) => format!("!{}", self.atom(atom)),
            Literal::Test(test, a, b) => format!("{test:?}({a}, {b})"),
            Literal::Let(variable, value) => format!("{variable} = {value}"),
            Literal::Range(Range { variable, from, to, step, length }) => {
                let length = match length {
                    Length::Any => String::new(),
                    Length::AtMost(most) => format!(" of at most {most}"),
                    Length::Over(most) => format!(" of over {most}"),
                };
                format!("{variable} = range({}){length}", list([from, to].into_iter().chain(step)))
            }
            Literal::Aggregate(Aggregate { result, fold, yields: Yields::Value, atom }) => {
                format!("{result} = {fold:?} : {}", self.atom(atom))
            }
            Literal::Aggregate(Aggregate { result, fold, yields, atom }) => {
                format!("{result} = {yields:?} of {fold:?} : {}", self.atom(atom))
            }
        }
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Term::Variable(variable) => variable.fmt(f),
            Term::Constant(constant) => constant.fmt(f),
            Term::Any => f.write_str("_"),
        }
    }
}

impl fmt::Display for Constant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.hole() {
            Some(hole) => write!(f, "${hole}"),
            None => write!(f, "{:?}", self.value()),
        }
    }
}

impl fmt::Display for Variable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{}", self.0)
    }
}

impl fmt::Display for Expression {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Expression::Variable(variable) => variable.fmt(f),
            Expression::Constant(constant) => constant.fmt(f),
            Expression::Apply(Functor::Builtin(builtin), arguments) => write!(f, "{builtin:?}({})", list(arguments)),
            Expression::Apply(functor, arguments) => write!(f, "{functor:?}({})", list(arguments)),
        }
    }
}

fn list(items: impl IntoIterator<Item: ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
