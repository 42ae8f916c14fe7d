//! Naive evaluation of a plan, from scratch at each step. It shares no code with the engine, and unlike the reference evaluator
//! it has hash joins, so it can check thousands of rows.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cutwater_datalog::reference::owned;
use cutwater_plan::{Atom, Constant, Expression, Fold, Functor, Literal, Subsumption, Term, value::Patterns};

use super::*;

type Rows = BTreeSet<Vec<Constant>>;
type Binding = Vec<Option<Constant>>;

pub struct Naive<'a> {
    plan: &'a Plan,
    rows: Vec<Rows>,
}

impl<'a> Naive<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Naive { plan, rows: vec![Rows::new(); plan.relations.len()] }
    }

    /// As [`step_of`] does with an evaluator.
    pub fn step(&mut self, transaction: &Transaction) -> Vec<String> {
        for (input, changes) in transaction {
            for (_, row) in changes.iter() {
                if !self.rows[input.0].remove(&owned(row)) {
                    self.rows[input.0].insert(owned(row));
                }
            }
        }
        let output = self.plan.outputs().next().unwrap().0.0;
        let before = self.rows[output].clone();
        self.derive();
        let mut changes = ChangesBuilder::default();
        for row in before.symmetric_difference(&self.rows[output]) {
            let sign = if before.contains(row) { Sign::Delete } else { Sign::Insert };
            changes.push_values(sign, row.iter().map(Constant::value));
        }
        Vec::from_iter((!changes.is_empty()).then(|| format!("0: {}", written(&changes.finish()))))
    }

    fn derive(&mut self) {
        for stratum in &self.plan.strata {
            stratum.relations.iter().for_each(|relation| self.rows[relation.0].clear());
            let mut has_changed = true;
            while std::mem::take(&mut has_changed) {
                for rule in &stratum.rules {
                    let start = vec![vec![None; rule.variables.len()]];
                    let bindings = rule.body.iter().fold(start, |bindings, literal| self.join(bindings, literal));
                    let (head, mut rows) = (rule.head.relation.0, self.rows[rule.head.relation.0].clone());
                    let row = |binding| rule.head.terms.iter().filter_map(|term| known(term, binding)).collect();
                    rows.extend(bindings.iter().map(row));
                    self.plan.relations[head].pruning.into_iter().for_each(|pruning| keep_best(&mut rows, pruning));
                    has_changed |= stratum.recursive && rows != self.rows[head];
                    self.rows[head] = rows;
                }
            }
        }
    }

    fn join(&self, bindings: Vec<Binding>, literal: &Literal) -> Vec<Binding> {
        let key = |atom: &Atom, binding: &Binding| Vec::from_iter(atom.terms.iter().map(|term| known(term, binding)));
        let (mut index, mut joined) = (HashMap::<Binding, Vec<&[Constant]>>::new(), Vec::new());
        if let (Some(atom), Some(first)) = (literal.atom(), bindings.first()) {
            for row in &self.rows[atom.relation.0] {
                let own = key(atom, first).into_iter().zip(row).map(|(known, value)| known.map(|_| value.clone()));
                index.entry(own.collect()).or_default().push(row);
            }
        }
        for binding in bindings {
            let rows = literal.atom().and_then(|atom| index.get(&key(atom, &binding))).map_or(&[][..], |rows| rows);
            let result = match literal {
                Literal::Present(atom) => {
                    joined.extend(
                        rows.iter().filter_map(|row| atom.terms.iter().zip(*row).try_fold(binding.clone(), bind)),
                    );
                    continue;
                }
                Literal::Absent(_) => rows.is_empty().then_some(Constant::Number(1)),
                Literal::Test(test, a, b) => {
                    let holds = |(a, b): &(Constant, Constant)| {
                        test.holds(a.value(), b.value(), &mut Patterns::default()) == Some(true)
                    };
                    value(a, &binding).zip(value(b, &binding)).filter(holds).map(|(a, _)| a)
                }
                Literal::Let(_, expression) => value(expression, &binding),
                Literal::Aggregate(aggregate) => match (aggregate.yields, fold(aggregate.fold, rows)) {
                    (cutwater_plan::Yields::Lack, value) => Some(Constant::Number(value.is_none().into())),
                    (cutwater_plan::Yields::ValueOrDefault(kind), None) => Some(Constant::default_of(kind)),
                    (_, value) => value,
                },
                Literal::Range(_) => unimplemented!("no test needs it"),
            };
            let term = literal.result().map_or(Term::Any, Term::Variable);
            joined.extend(result.and_then(|result| bind(binding, (&term, &result))));
        }
        joined
    }
}

fn known(term: &Term, binding: &Binding) -> Option<Constant> {
    match term {
        Term::Variable(variable) => binding[variable.0].clone(),
        Term::Constant(constant) => Some(constant.clone()),
        Term::Any => None,
    }
}

fn bind(mut binding: Binding, (term, value): (&Term, &Constant)) -> Option<Binding> {
    let Term::Variable(variable) = term else { return Some(binding) };
    (binding[variable.0].get_or_insert_with(|| value.clone()) == value).then_some(binding)
}

fn value(expression: &Expression, binding: &Binding) -> Option<Constant> {
    match expression {
        Expression::Variable(variable) => binding[variable.0].clone(),
        Expression::Constant(constant) => Some(constant.clone()),
        Expression::Apply(Functor::Coalesce, arguments) => arguments.iter().find_map(|it| value(it, binding)),
        Expression::Apply(functor, arguments) => {
            let arguments = Option::<Vec<_>>::from_iter(arguments.iter().map(|it| value(it, binding)))?;
            Some(match functor.apply(&Vec::from_iter(arguments.iter().map(Constant::value)), &mut Vec::new())? {
                Value::Number(number) => Constant::Number(number),
                symbol => Constant::Symbol(symbol.to_string().into()),
            })
        }
    }
}

fn fold(fold: Fold, rows: &[&[Constant]]) -> Option<Constant> {
    let column = |column: usize| rows.iter().map(move |row| row[column].clone());
    let sum = |at| i64::try_from(column(at).map(|it| i128::from(number(&it))).sum::<i128>()).ok();
    match fold {
        Fold::Count => Some(Constant::Number(rows.len() as i64)),
        Fold::Sum(at) => sum(at).map(Constant::Number),
        Fold::Overflow(at) => sum(at).is_none().then_some(Constant::Number(0)),
        Fold::Min(at) => column(at).min(),
        Fold::Max(at) => column(at).max(),
        Fold::Nth { column: at, best, place } => {
            let mut numbers = Vec::from_iter(column(at));
            numbers.sort_by_key(|it| if let Constant::Number(number) = it { best.key(*number) } else { panic!() });
            numbers.into_iter().take(place as usize).next_back()
        }
    }
}

fn keep_best(rows: &mut Rows, Subsumption { column, best }: Subsumption) {
    let mut sorted = Vec::from_iter(std::mem::take(rows));
    sorted.sort_by_key(|row| !best.key(number(&row[column])));
    let groups =
        BTreeMap::from_iter(sorted.into_iter().map(|row| ([&row[..column], &row[column + 1..]].concat(), row)));
    rows.extend(groups.into_values());
}

fn number(constant: &Constant) -> i64 {
    if let Constant::Number(number) = constant { *number } else { panic!("{constant:?} is no number") }
}
