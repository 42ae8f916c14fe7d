//! Which rows of the inputs an explanation can do without.
//!
//! In `exposed(t, e, db) :- breach(t, e, db), store(t, db)`, a row of `exposed` for `acme` rests only on rows that have `acme`
//! too. A column *carries* a value if that holds throughout the rules. To explain rows that share the value, the input rows that
//! lack it in such a column can be left out. This is selection pushing (Aho and Ullman, "Universality of Data Retrieval
//! Languages", 1979): the case of magic sets in which a binding never changes, so no rule is rewritten.
//!
//! The columns that carry a value are the largest set such that each goal has the value in them, and in every clause:
//! 1. such a column of any atom that it reads has a variable that the head has in such a column;
//! 2. such a column of the head has a variable that a positive atom, outside aggregates, has in such a column.
//!
//! By 1, a row of the slice is derived from the slice alone, negations and aggregates included. By 2, no other row is derived.

use std::collections::BTreeSet;

use cutwater_plan::{Constant, RelationId, Variable};

use super::Rules;
use crate::check::{Atom, Clause, Literal};

/// How many of the goals' values are tried. Each takes a few passes over the clauses.
const TRIED_VALUES: usize = 16;
/// A value is given up after so many passes, as a long chain of rules can take one for each.
const PASSES: usize = 64;

type Columns = BTreeSet<(RelationId, usize)>;

/// Of an input, only the rows with a value in a column are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restriction<'a> {
    /// The input's name.
    pub input: &'a str,
    /// The column's index.
    pub column: usize,
    /// The value.
    pub value: &'a Constant,
}

impl Rules {
    /// Those under which some rows, each with the name of its relation, hold or are absent for the same reasons as without.
    pub fn restrictions<'a>(&'a self, goals: &[(&str, &'a [Option<Constant>])]) -> Vec<Restriction<'a>> {
        let goals = Vec::from_iter(goals.iter().filter_map(|&(name, row)| Some((self.find(name)?, row))));
        let (program, needed) = (&self.program, self.program.dependencies(goals.iter().map(|(relation, _)| *relation)));
        let clauses = Vec::from_iter(program.clauses.iter().filter(|clause| needed.contains(&clause.head.relation)));
        let columns = |&id: &RelationId| (0..program.relations[id.0].columns.len()).map(move |column| (id, column));
        let mut restrictions = Vec::new();
        for value in goals.first().into_iter().flat_map(|(_, row)| *row).flatten().take(TRIED_VALUES) {
            // A row that is left out might have subsumed one that is kept.
            let candidates = needed.iter().filter(|id| !program.subsumptions.contains_key(id));
            let mut carried = Columns::from_iter(candidates.flat_map(columns));
            for (relation, row) in &goals {
                (0..row.len())
                    .filter(|&at| row[at].as_ref() != Some(value))
                    .for_each(|at| _ = carried.remove(&(*relation, at)));
            }
            let is_settled = (0..PASSES).any(|_| {
                let before = carried.len();
                clauses.iter().for_each(|clause| drop_violations(clause, &mut carried));
                carried.len() == before
            });
            if !is_settled {
                continue;
            }
            let inputs = carried.into_iter().map(|(id, at)| (&program.relations[id.0], at)).filter(|it| it.0.input);
            restrictions.extend(inputs.map(|(input, column)| Restriction { input: &input.name, column, value }));
        }
        restrictions
    }
}

fn drop_violations(clause: &Clause, carried: &mut Columns) {
    let in_head = BTreeSet::from_iter(variables(&clause.head, carried));
    clause.visit_reads(&mut |atom, _| keep_only(atom, &in_head, carried));
    let positive = clause.body.iter().filter_map(|it| if let Literal::Present(atom) = it { Some(atom) } else { None });
    let in_body = BTreeSet::from_iter(positive.flat_map(|atom| variables(atom, carried)));
    keep_only(&clause.head, &in_body, carried);
}

/// Those that an atom has in its carried columns.
fn variables(atom: &Atom, carried: &Columns) -> impl Iterator<Item = Variable> {
    let arguments = atom.arguments.iter().enumerate().filter(|(column, _)| carried.contains(&(atom.relation, *column)));
    arguments.filter_map(|(_, argument)| argument.as_ref()?.variable())
}

/// A column in which the atom has anything but one of these variables is not carried.
fn keep_only(atom: &Atom, allowed: &BTreeSet<Variable>, carried: &mut Columns) {
    for (column, argument) in atom.arguments.iter().enumerate() {
        if !argument.as_ref().and_then(|it| it.variable()).is_some_and(|variable| allowed.contains(&variable)) {
            carried.remove(&(atom.relation, column));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::diagnostic::File;

    /// What explaining `goal(1, 2)` needs, as in `edge.0=1`.
    #[track_caller]
    fn check(rules: &str, expected: &str) {
        let text = format!(".decl edge, cut, goal(a: number, b: number) .input edge, cut .output goal {rules}");
        let (rules, row) =
            (Rules::of_program(vec![File::new("", text)]).unwrap(), [1, 2].map(Constant::Number).map(Some));
        let show = |it: &Restriction| format!("{}.{}={}", it.input, it.column, it.value.value());
        assert_eq!(Vec::from_iter(rules.restrictions(&[("goal", &row)]).iter().map(show)).join(" "), expected);
    }

    #[test]
    fn a_value_is_carried_through_joins_negations_aggregates_and_recursions() {
        check("goal(a, b) :- edge(b, a), !cut(a, _).", "edge.1=1 cut.0=1 edge.0=2");
        check("goal(a, n) :- edge(a, _), n = count : { cut(_, a) }.", "edge.0=1 cut.1=1");
        check("goal(a, b) :- edge(a, b). goal(a, c) :- goal(a, b), cut(b, c).", "edge.0=1");
    }

    #[test]
    fn a_value_is_not_carried_where_rows_with_others_matter() {
        check("goal(a, b) :- edge(a, b). goal(a, c) :- goal(a, b), edge(b, c).", "");
        check("goal(a, m) :- m = min b : { edge(a, b) }.", "");
        check("goal(a + 1, 0) :- edge(a, _).", "");
        check("goal(a, b) :- edge(a, b). goal(a, b) <= goal(a, c) :- c <= b.", "");
        // Without the rest of `cut`, this would have no end.
        check("goal(0, 2). goal(a, 2) :- goal(b, _), a = b + 1, !cut(a, _).", "");
    }
}
