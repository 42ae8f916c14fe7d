//! Gives each expression that may overflow a literal of its own, a *computation*: `v = expression`, with a new variable.
//!
//! "The literals that need its value" are then those that cannot be run without that literal, as for an aggregate.

use cutwater_plan::{Constant, Functor, Test, Variable};
use cutwater_rows::Type;

use super::{Aggregate, Clause, Expression, Form, Literal, Purpose, folding};
use crate::syntax::Summary;

/// The body with its computations, though not with those within its aggregates. `types` gains their variables.
pub(crate) fn with_computations(body: &[Literal], types: &mut Vec<Type>) -> Vec<Literal> {
    let mut literals = Vec::with_capacity(body.len());
    for mut literal in body.iter().cloned() {
        let expressions = match &mut literal {
            Literal::Present(atom) | Literal::Absent(atom) => Vec::from_iter(atom.arguments.iter_mut().flatten()),
            Literal::Test(_, sides) => Vec::from_iter(sides),
            Literal::Range(_, bounds) => Vec::from_iter(bounds),
            Literal::Aggregate(_) => Vec::new(),
        };
        for expression in expressions.into_iter().filter(|it| it.may_overflow()) {
            let name = Expression::new(Form::Variable(Variable(types.len())), expression.span);
            types.push(expression.kind(types));
            literals.push(Literal::Test(Test::Equal, [name.clone(), std::mem::replace(expression, name)]));
        }
        literals.push(literal);
    }
    literals
}

impl Clause {
    /// Whether any of its expressions may overflow.
    pub fn computes(&self) -> bool {
        self.head.arguments.iter().flatten().any(Expression::may_overflow) || self.body.iter().any(Literal::computes)
    }
}

impl Literal {
    /// Whether any of its expressions may overflow, within an aggregate too.
    pub fn computes(&self) -> bool {
        match self {
            Literal::Present(atom) | Literal::Absent(atom) => {
                atom.arguments.iter().flatten().any(Expression::may_overflow)
            }
            Literal::Test(_, sides) => sides.iter().any(Expression::may_overflow),
            Literal::Range(_, bounds) => bounds.iter().any(Expression::may_overflow),
            Literal::Aggregate(it) => it.purpose == Purpose::Plain && it.computes(),
        }
    }

    /// Whether it may meet an error: an expression or a sum that does not fit.
    pub fn may_fail(&self) -> bool {
        match self {
            Literal::Aggregate(it) => it.purpose == Purpose::Plain && it.may_overflow(),
            _ => self.computes(),
        }
    }

    /// The variables that have no value if this aggregate or computation fails.
    pub fn results(&self) -> Vec<Variable> {
        match self {
            Literal::Aggregate(aggregate) => aggregate.results().collect(),
            Literal::Test(_, [name, _]) => Vec::from_iter(name.variable()),
            _ => Vec::new(),
        }
    }

    /// In a body [`with_computations`]: its expression, if it is one.
    pub fn computation(&self) -> Option<&Expression> {
        if let Literal::Test(Test::Equal, [_, value]) = self {
            Some(value).filter(|it| it.may_overflow())
        } else {
            None
        }
    }
}

impl Aggregate {
    fn computes(&self) -> bool {
        self.target.may_overflow() || self.body.iter().any(Literal::computes)
    }

    /// Whether its total may, or anything in it.
    pub fn may_overflow(&self) -> bool {
        self.summary == Summary::Sum || self.target.may_overflow() || self.body.iter().any(Literal::may_fail)
    }
}

impl Expression {
    pub fn may_overflow(&self) -> bool {
        let mut found = false;
        folding::expression(self).visit_overflows(&mut |_, _| found = true);
        found
    }

    /// Whether it may have no value for another reason.
    pub fn may_be_undefined(&self) -> bool {
        let Form::Apply(functor, arguments) = &self.form else { return false };
        let only_overflows = match functor {
            Functor::Negate | Functor::Add | Functor::Subtract | Functor::Multiply | Functor::Saturating(..) => true,
            Functor::Divide | Functor::Remainder => {
                matches!(arguments[1].form, Form::Constant(Constant::Number(divisor)) if divisor != 0)
            }
            _ => false,
        };
        functor.partial().is_some() && !only_overflows || arguments.iter().any(Expression::may_be_undefined)
    }

    fn kind(&self, types: &[Type]) -> Type {
        match &self.form {
            Form::Variable(variable) => types[variable.0],
            Form::Constant(constant) => constant.kind(),
            Form::Apply(functor, arguments) => functor.result(arguments[0].kind(types)),
        }
    }
}
