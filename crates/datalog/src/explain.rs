//! A plan as text, for people: its rules in the order in which they are run, in nearly the syntax of the language.

use std::fmt;

use crate::plan::{Aggregate, Atom, Expression, Literal, Plan, Range, Term, Variable};

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for stratum in &self.strata {
            for rule in &stratum.rules {
                let body = list(rule.body.iter().map(|literal| self.literal(literal)));
                let neck = if body.is_empty() { "" } else { " :- " };
                let note = if stratum.recursive { " // recursive" } else { "" };
                writeln!(f, "{}{neck}{body}.{note}", self.atom(&rule.head))?;
            }
        }
        Ok(())
    }
}

impl Plan {
    fn atom(&self, atom: &Atom) -> String {
        let terms = atom.terms.iter().map(|term| match term {
            Term::Variable(variable) => variable.to_string(),
            Term::Constant(constant) => format!("{:?}", constant.value()),
            Term::Any => "_".to_owned(),
        });
        format!("{}({})", self.relations[atom.relation.0].name, list(terms))
    }

    fn literal(&self, literal: &Literal) -> String {
        match literal {
            Literal::Present(atom) => self.atom(atom),
            Literal::Absent(atom) => format!("!{}", self.atom(atom)),
            Literal::Test(test, a, b) => format!("{test:?}({a}, {b})"),
            Literal::Let(variable, value) => format!("{variable} = {value}"),
            Literal::Range(Range { variable, from, to, step }) => {
                format!("{variable} = range({})", list([from, to].into_iter().chain(step)))
            }
            Literal::Aggregate(Aggregate { result, fold, atom }) => {
                format!("{result} = {fold:?} : {}", self.atom(atom))
            }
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
            Expression::Constant(constant) => write!(f, "{:?}", constant.value()),
            Expression::Apply(functor, arguments) => write!(f, "{functor:?}({})", list(arguments)),
        }
    }
}

fn list(items: impl IntoIterator<Item: ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
