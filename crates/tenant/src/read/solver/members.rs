//! Finds the members of a document by a value in them, so that a read does not pair each with each row that it joins.
//!
//! In `address(t, vm), vm = json_text(json_each(d, ""), "/id")`, the range over the members is followed by some definitions and an equation.
//! The second time that it meets a document, the read works those out for all members, and keeps a hash table.

use std::collections::BTreeSet;

use cutwater_plan::{Expression, Functor, Literal, Range, Test, Variable, goals::Step, value::Builtin};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::{Bindings, Place, Solved, Solver, bound};
use crate::read::words::{Word, Words};

/// So many members are simply gone through.
pub(super) const FEW_MEMBERS: u64 = 16;

/// The indexes of the members that have a value.
type Indexes = SmallVec<[i64; 1]>;

/// By the address of a range's step, and the values from which its members follow. A document that has been met once has no table.
pub(super) type Members = HashMap<(usize, Words), Option<HashMap<Word, Indexes>>>;

/// What follows such a range.
struct Equation<'t> {
    definitions: &'t [Step],
    /// Its side that follows from the member, and the other.
    own: &'t Expression,
    other: Expression,
    /// What the member and its side follow from.
    given: BTreeSet<Variable>,
}

impl<'t> Solver<'t> {
    /// Those numbers of the range at a place for which the equation after it holds, if it has a table of them.
    pub(super) fn find_members(
        &mut self,
        place: Place<'t>,
        range: &Range,
        bindings: &mut Bindings,
    ) -> Solved<Option<Indexes>> {
        let steps = &place.clause.steps[place.step..];
        let Some(Equation { definitions, own, other, given }) = equation(range, &steps[1..]) else { return Ok(None) };
        let key = (steps.as_ptr().addr(), given.iter().map(|&it| bound(it, bindings)).collect());
        match self.members.get(&key) {
            None => {
                self.members.insert(key, None);
                return self.keep::<(usize, Words)>(given.len()).map(|()| None);
            }
            Some(None) => {
                let mut table = HashMap::<Word, Indexes>::default();
                for index in self.steps(range, bindings)?.into_iter().flatten() {
                    bindings[range.variable.0] = Some(Word::Number(index));
                    if let Some(value) = self.evaluate_after(definitions, own, bindings)? {
                        table.entry(value).or_default().push(index);
                        self.keep::<(Word, Indexes)>(0)?;
                    }
                }
                self.members.insert(key.clone(), Some(table));
            }
            Some(Some(_)) => {}
        }
        let wanted = self.evaluate(&other, bindings)?;
        let found = self.members[&key].as_ref().zip(wanted).and_then(|(table, wanted)| table.get(&wanted));
        Ok(Some(found.cloned().unwrap_or_default()))
    }

    fn evaluate_after(
        &mut self,
        definitions: &[Step],
        last: &Expression,
        bindings: &mut Bindings,
    ) -> Solved<Option<Word>> {
        self.spend(1 + definitions.len())?;
        for (variable, value) in definitions.iter().filter_map(definition) {
            let Some(value) = self.evaluate(value, bindings)? else { return Ok(None) };
            bindings[variable.0] = Some(value);
        }
        self.evaluate(last, bindings)
    }
}

fn equation<'t>(range: &Range, after: &'t [Step]) -> Option<Equation<'t>> {
    let Expression::Apply(Functor::Builtin(Builtin::Count(_)), _) = range.to else { return None };
    let (definitions, rest) = after.split_at(after.iter().map_while(definition).count());
    let variables = |expression: &Expression| {
        let mut variables = BTreeSet::new();
        expression.visit_variables(&mut |it| _ = variables.insert(it));
        variables
    };
    let defined = BTreeSet::from_iter(definitions.iter().flat_map(|it| &it.binds).copied().chain([range.variable]));
    let (own, other) = match &rest.first()?.literal {
        Literal::Test(Test::Equal, a, b) if variables(a).is_disjoint(&defined) => (b, a.clone()),
        Literal::Test(Test::Equal, a, b) => (a, b.clone()),
        Literal::Let(known, value) => (value, Expression::Variable(*known)),
        _ => return None,
    };
    if !variables(&other).is_disjoint(&defined) {
        return None;
    }
    let used = definitions.iter().filter_map(definition).map(|(_, value)| value);
    let used = used.chain([&range.from, &range.to, own]).chain(&range.step).flat_map(variables);
    Some(Equation { definitions, own, other, given: used.filter(|it| !defined.contains(it)).collect() })
}

fn definition(step: &Step) -> Option<(Variable, &Expression)> {
    match &step.literal {
        Literal::Let(variable, value) if !step.binds.is_empty() => Some((*variable, value)),
        _ => None,
    }
}
