//! What the manual says of those trees, by walking them. It shares only the functors with the compiler.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{
    Constant, Functor,
    value::{Builtin, Fault, Members, Patterns, Steps},
};
use cutwater_rows::Value;

use super::tree::{Aggregate, Condition, Expression};

type Outcome = Result<Constant, Fault>;
/// An outcome, with the values that its generators have taken on the way.
type Way<T = Outcome> = (Vec<Constant>, T);

#[derive(Default)]
pub struct Interpreter {
    /// The rows of `pair` for the tenant at hand.
    pub pairs: Vec<[Constant; 2]>,
    pub variables: BTreeMap<String, Constant>,
    /// Whether a number has not fitted, and no `coalesce` has passed over that. It is an error unless other literals guard it.
    pub has_overflowed: bool,
    /// Whether the same may have happened to an aggregate's value, which is then unknown here.
    pub is_unsure: bool,
    /// Whether anything has been met that could be such a guard.
    has_guard: bool,
    is_caught: bool,
}

impl Interpreter {
    pub fn holds(&mut self, Condition { test, operands, is_negated }: &Condition) -> bool {
        let generates = operands.iter().any(Expression::generates);
        let has_parts = operands.iter().fold(true, |all, operand| all & self.has_fixed_parts(operand));
        let mut verdicts = Vec::new();
        for (_, outcomes) in self.product(operands) {
            let mut patterns = Patterns::default();
            let is_bad = |pattern: &Constant| {
                test.is_some_and(|it| {
                    it.has_pattern() && it.holds(pattern.value(), "".into(), &mut Patterns::default()).is_none()
                })
            };
            self.has_guard |= outcomes[0].as_ref().is_ok_and(is_bad);
            verdicts.push(match (&outcomes[..], test) {
                ([Ok(a), Ok(b)], None) => Ok(self.pairs.contains(&[a.clone(), b.clone()])),
                ([Ok(a), Ok(b)], Some(test)) => test.holds(a.value(), b.value(), &mut patterns).ok_or(Fault::Undefined),
                _ if outcomes.contains(&Err(Fault::Undefined)) => Err(Fault::Undefined),
                _ => Err(Fault::Missing),
            });
        }
        match (is_negated, generates) {
            (false, _) => verdicts.contains(&Ok(true)),
            (true, false) => verdicts.contains(&Ok(false)),
            (true, true) => {
                let is_bad = |(_, pattern): &Way| {
                    pattern.as_ref().is_ok_and(|it| {
                        test.is_some_and(|test| {
                            test.has_pattern() && test.holds(it.value(), "".into(), &mut Patterns::default()).is_none()
                        })
                    })
                };
                let has_bad_pattern = self.ways(&operands[0]).iter().any(is_bad);
                has_parts
                    && !has_bad_pattern
                    && !operands.iter().any(|it| self.generates_malformed(it))
                    && !verdicts.contains(&Ok(true))
                    && !verdicts.contains(&Err(Fault::Undefined))
            }
        }
    }

    /// Whether any part that generates has a malformed value, whatever the other parts have. Those of a `coalesce` are its own affair.
    fn generates_malformed(&mut self, expression: &Expression) -> bool {
        let parts = if matches!(expression, Expression::Coalesce(_)) { &[] } else { expression.parts() };
        expression.generates()
            && (self.ways(expression).iter().any(|(_, outcome)| *outcome == Err(Fault::Undefined))
                || parts.iter().any(|part| self.generates_malformed(part)))
    }

    /// Whether each part that generates nothing has a value. Those of a `coalesce` need none.
    fn has_fixed_parts(&mut self, expression: &Expression) -> bool {
        match expression {
            _ if !expression.generates() => self.ways(expression).iter().any(|(_, outcome)| outcome.is_ok()),
            Expression::Coalesce(_) => true,
            _ => expression.parts().iter().fold(true, |all, part| all & self.has_fixed_parts(part)),
        }
    }

    pub fn ways(&mut self, expression: &Expression) -> Vec<Way> {
        match expression {
            Expression::Constant(constant) => vec![(Vec::new(), Ok(constant.clone()))],
            Expression::Variable(name) => vec![(Vec::new(), Ok(self.variables[name].clone()))],
            Expression::Aggregate(aggregate) => Vec::from_iter(self.aggregate(aggregate).map(|it| (Vec::new(), it))),
            Expression::Coalesce(parts) => {
                let was_caught = std::mem::replace(&mut self.is_caught, true);
                let (first, mut ways) = (self.ways(&parts[0]), Vec::new());
                self.is_caught = was_caught;
                for (taken, outcome) in first {
                    let rest = if outcome.is_ok() { vec![(Vec::new(), outcome)] } else { self.ways(&parts[1]) };
                    ways.extend(rest.into_iter().map(|(further, outcome)| ([&taken[..], &further].concat(), outcome)));
                }
                ways
            }
            _ => {
                let mut ways = Vec::new();
                for (taken, arguments) in self.product(expression.parts()) {
                    let values = arguments.into_iter().collect::<Result<Vec<_>, _>>();
                    match values.and_then(|values| self.values(expression, &values)) {
                        Ok(values) => ways.extend(values.into_iter().map(|value| {
                            let is_generator = !matches!(expression, Expression::Apply(..));
                            (
                                Vec::from_iter(taken.iter().cloned().chain(is_generator.then(|| value.clone()))),
                                Ok(value),
                            )
                        })),
                        Err(fault) => ways.push((taken, Err(fault))),
                    }
                }
                ways
            }
        }
    }

    fn product(&mut self, expressions: &[Expression]) -> Vec<Way<Vec<Outcome>>> {
        let mut all: Vec<Way<Vec<Outcome>>> = vec![Default::default()];
        for expression in expressions {
            let ways = self.ways(expression);
            let longer = |(taken, outcomes): &Way<Vec<Outcome>>| {
                let with = |(more, outcome): &Way| {
                    ([&taken[..], more].concat(), [&outcomes[..], std::slice::from_ref(outcome)].concat())
                };
                Vec::from_iter(ways.iter().map(with))
            };
            all = all.iter().flat_map(longer).collect();
        }
        all
    }

    /// Those of a functor or a generator, given its arguments.
    fn values(&mut self, expression: &Expression, arguments: &[Constant]) -> Result<Vec<Constant>, Fault> {
        let builtin = |builtin, arguments: &[Constant]| apply(Functor::Builtin(builtin), arguments);
        let parsed = || Ok(vec![builtin(Builtin::Parse, &arguments[..1])?, arguments[1].clone()]);
        self.has_guard |= !matches!(expression, Expression::Apply(..));
        let values = match *expression {
            Expression::Apply(_, Functor::Builtin(it), _) => parsed().and_then(|at| Ok(vec![builtin(it, &at)?])),
            Expression::Apply(_, functor, _) => apply(functor, arguments).map(|value| vec![value]),
            Expression::Generate(_, Members::Pieces, _) => match [0, 1].map(|at| arguments[at].value().to_string()) {
                [_, separator] if separator.is_empty() => Err(Fault::Undefined),
                [text, separator] => Ok(text.split(&separator).map(|it| Constant::Symbol(it.into())).collect()),
            },
            Expression::Generate(_, members, _) => parsed().and_then(|at| {
                let member = |index| builtin(Builtin::Member(members), &[&at[..], &[Constant::Number(index)]].concat());
                (0..number(&builtin(Builtin::Count(members), &at)?)).map(member).collect()
            }),
            _ => Ok(Steps::new(number(&arguments[0]), number(&arguments[1]), None).map(Constant::Number).collect()),
        };
        values.inspect_err(|&fault| self.note(fault))
    }

    fn note(&mut self, fault: Fault) {
        self.has_overflowed |= fault == Fault::Overflow && !self.is_caught;
        self.has_guard |= fault != Fault::Overflow;
    }

    /// None for a `min` or `max` over nothing.
    fn aggregate(&mut self, Aggregate { summary, target, key, own, condition }: &Aggregate) -> Option<Outcome> {
        self.has_guard = true;
        let key = match key.as_ref().map(|key| self.ways(key).remove(0).1).transpose() {
            Ok(key) => key,
            Err(fault) => return Some(Err(fault)),
        };
        let (pairs, variables) = (self.pairs.clone(), self.variables.clone());
        let (mut inside, mut values) = (Interpreter { pairs, variables, ..Interpreter::default() }, Vec::new());
        for [_, value] in self.pairs.iter().filter(|[first, _]| key.as_ref().is_none_or(|key| key == first)) {
            inside.variables.insert(own.clone(), value.clone());
            if condition.as_ref().is_none_or(|condition| inside.holds(condition)) {
                let ways = inside.ways(target).into_iter().filter_map(|(taken, outcome)| Some((taken, outcome.ok()?)));
                values.extend(BTreeSet::from_iter(ways).into_iter().map(|(_, value)| value));
            }
        }
        self.is_unsure |= inside.is_unsure || inside.has_overflowed && inside.has_guard;
        let result = match *summary {
            _ if inside.has_overflowed => Err(Fault::Overflow),
            "min" => Ok(values.into_iter().min()?),
            "max" => Ok(values.into_iter().max()?),
            _ => {
                let sum = values.iter().map(|value| i128::from(number(value))).sum::<i128>();
                sum.try_into().map(Constant::Number).or(Err(Fault::Overflow))
            }
        };
        Some(result.inspect_err(|&fault| self.note(fault)))
    }
}

/// A parsed document is no text, so its bytes are kept as characters.
fn apply(functor: Functor, arguments: &[Constant]) -> Outcome {
    let takes_parsed = matches!(functor, Functor::Builtin(it) if it.takes_parsed());
    let parsed = Vec::from_iter(arguments[0].value().to_string().chars().map(|it| it as u8));
    let mut values = Vec::from_iter(arguments.iter().map(Constant::value));
    if takes_parsed {
        values[0] = Value::Symbol(&parsed);
    }
    match functor.apply(&values, &mut Vec::new()).ok_or_else(|| functor.fault(&values))? {
        Value::Number(number) => Ok(Constant::Number(number)),
        Value::Symbol(bytes) => Ok(Constant::Symbol(String::from_iter(bytes.iter().map(|&it| char::from(it))).into())),
    }
}

fn number(constant: &Constant) -> i64 {
    let Constant::Number(number) = constant else { panic!("{constant:?} is no number") };
    *number
}
