//! Finds the members of a document by a value in them, so that a read does not pair each with each row that it joins.
//!
//! In `address(t, vm), vm = json_text(json_each(d, ""), "/id")`, the range over the members is followed by some definitions and an equation.
//! From the second time that it meets a document, the read keeps those in a hash table. It fills that only as far as it would have gone
//! through the members anyway, and is charged no more for that. The tables count against no quota, and stop growing when their room is full.

use std::collections::BTreeSet;

use cutwater_plan::{
    Expression, Functor, Literal, Range, Test, Variable,
    goals::Step,
    value::{Builtin, Steps},
};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::{Bindings, Place, Solved, Solver, bound};
use crate::read::words::{Word, Words};

/// So many members are simply gone through.
pub(super) const FEW_MEMBERS: u64 = 16;

/// The indexes of the members that have a value.
type Indexes = SmallVec<[i64; 1]>;

/// The room is so many bytes, and this share of the read's memory, up to a limit.
const LEAST_ROOM: usize = 16 << 20;
const ROOM_SHARE: i64 = 4;
const MOST_ROOM: i64 = 1 << 30;
/// About what a document takes, and a member.
const DOCUMENT_BYTES: usize = 256;
const MEMBER_BYTES: usize = 2 * size_of::<(Word, Indexes)>();

#[derive(Default)]
pub(super) struct Members {
    /// By the address of a range's step, and the values from which its members follow, the place of their table.
    places: HashMap<(usize, Words), usize>,
    tables: Vec<Table>,
    bytes: usize,
}

struct Table {
    indexes: HashMap<Word, Indexes>,
    /// The members that it has yet to have.
    rest: std::ops::Range<i64>,
}

/// A search of one document for the members with a value.
pub(super) struct Search<'t> {
    equation: Equation<'t>,
    table: usize,
    wanted: Option<Word>,
    /// It is done with the members before this.
    next: i64,
}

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
    /// A search for those of a range's numbers for which the equation after it holds, if it has met their document before.
    pub(super) fn find_members(
        &mut self,
        place: Place<'t>,
        (range, all): (&Range, &Steps),
        bindings: &Bindings,
    ) -> Solved<Option<Search<'t>>> {
        let steps = &place.clause.steps[place.step..];
        let Some(equation) = equation(range, &steps[1..]) else { return Ok(None) };
        let key = (steps.as_ptr().addr(), equation.given.iter().map(|&it| bound(it, bindings)).collect());
        let next = all.clone().next().unwrap_or_default();
        if let Some(&table) = self.members.places.get(&key) {
            return Ok(Some(Search { wanted: self.evaluate(&equation.other, bindings)?, equation, table, next }));
        }
        if self.take_room(DOCUMENT_BYTES) {
            self.members.places.insert(key, self.members.tables.len());
            self.members.tables.push(Table { indexes: HashMap::default(), rest: next..next + all.remaining() as i64 });
        }
        Ok(None)
    }

    /// The next member that may have the value.
    pub(super) fn next_member(
        &mut self,
        search: &mut Search,
        range: &Range,
        bindings: &mut Bindings,
    ) -> Solved<Option<i64>> {
        let Some(wanted) = search.wanted else { return Ok(None) };
        let Table { indexes, rest } = &self.members.tables[search.table];
        let mut found = indexes.get(&wanted).and_then(|it| it.get(it.partition_point(|&it| it < search.next))).copied();
        let mut rest = rest.start.max(search.next)..rest.end;
        while found.is_none()
            && let Some(index) = rest.next()
        {
            if index != self.members.tables[search.table].rest.start || !self.take_room(MEMBER_BYTES) {
                found = Some(index);
                break;
            }
            bindings[range.variable.0] = Some(Word::Number(index));
            let work = self.limits.work;
            let value = self.evaluate_after(search.equation.definitions, search.equation.own, bindings)?;
            let table = &mut self.members.tables[search.table];
            table.rest.start += 1;
            value.into_iter().for_each(|value| table.indexes.entry(value).or_default().push(index));
            // Its steps are about to be charged again.
            if value == Some(wanted) {
                (found, self.limits.work) = (Some(index), work);
            }
        }
        search.next = found.map_or(rest.end, |index| index + 1);
        Ok(found)
    }

    fn take_room(&mut self, bytes: usize) -> bool {
        let room = LEAST_ROOM + (self.limits.bytes / ROOM_SHARE).clamp(0, MOST_ROOM) as usize;
        let fits = self.members.bytes + bytes <= room;
        self.members.bytes += if fits { bytes } else { 0 };
        fits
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
    let Expression::Apply(Functor::Builtin(Builtin::Count(_)), _) = range.step.is_none().then_some(&range.to)? else {
        return None;
    };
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
    let used = used.chain([&range.from, &range.to, own]).flat_map(variables);
    Some(Equation { definitions, own, other, given: used.filter(|it| !defined.contains(it)).collect() })
}

fn definition(step: &Step) -> Option<(Variable, &Expression)> {
    match &step.literal {
        Literal::Let(variable, value) if !step.binds.is_empty() => Some((*variable, value)),
        _ => None,
    }
}
