//! Which atoms of a query read their view *in place*, although they ignore some of its columns.
//!
//! A projection is a copy of its view, which every changed row enters, read or not. Queries that each show other columns would have a
//! copy each. But without one, a join meets every row that the projection has only once, and how many those are is not known beforehand.
//!
//! So only a *guard* is read in place: an atom that has every variable of its rule's other atoms. A row of it then leads to one
//! derivation at most, and to a few lookups. So the further work is linear in the view, and the query is allowed that beside its quota.
//! A guard is also searched by one column at most. A view has only so many such indexes, and they count against nothing.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Atom, Expression, Literal, Plan, RelationId, Rule, Term, Test};

use cutwater_rows::Type;

use super::{interval, order::is_optimized};

/// More than the work of a guard's row, for each term of its rule and each atom from which a join starts.
const TERM_WORK: usize = 8;

/// An input, and the columns of it that an atom names.
type Projection = (RelationId, Box<[usize]>);

/// The projections that a query does without, each with the most work that this adds for a row of its view.
#[derive(Default)]
pub struct InPlace(BTreeMap<Projection, usize>);

impl InPlace {
    /// Those that only guards would read, in a plan that is not shared. A shared plan goes by that, so it needs no fewer than its members would.
    pub fn of(plan: &Plan, public: &BTreeSet<RelationId>) -> InPlace {
        let (mut spared, mut needed) = (BTreeMap::new(), BTreeSet::new());
        for (stratum, rule) in plan.strata.iter().flat_map(|it| it.rules.iter().map(move |rule| (it, rule))) {
            let atoms = rule.body.iter().filter_map(Literal::atom).count();
            for (at, literal) in rule.body.iter().enumerate() {
                let is_own_view =
                    |atom: &Atom| plan.relations[atom.relation.0].input && !public.contains(&atom.relation);
                match literal {
                    Literal::Present(_) if atoms == 1 => {}
                    Literal::Present(atom) if is_own_view(atom) && !stratum.recursive && is_guard(rule, at, atom) => {
                        let work = TERM_WORK * atoms * rule.body.iter().map(Literal::size).sum::<usize>();
                        *spared.entry(projection(atom)).or_default() += work;
                    }
                    Literal::Present(atom) | Literal::Absent(atom) => _ = needed.insert(projection(atom)),
                    _ => {}
                }
            }
        }
        spared.retain(|projection, _| !needed.contains(projection));
        InPlace(spared)
    }

    pub(super) fn has(&self, atom: &Atom) -> bool {
        !self.0.is_empty() && self.0.contains_key(&projection(atom))
    }

    /// The most work that this adds to a run, for each row of the query's views.
    pub fn row_work(&self) -> u32 {
        self.0.values().sum::<usize>().try_into().unwrap_or(u32::MAX)
    }
}

fn projection(atom: &Atom) -> Projection {
    (atom.relation, (0..atom.terms.len()).filter(|&column| atom.terms[column] != Term::Any).collect())
}

/// Whether the atom at this place ignores a column, is a guard with a key of at most one, and has others to show.
fn is_guard(rule: &Rule, at: usize, atom: &Atom) -> bool {
    if !atom.terms.contains(&Term::Any) || !is_optimized(rule) {
        return false;
    }
    let (own, mut keys) = (BTreeSet::from_iter(atom.variables()), BTreeSet::new());
    for literal in rule.body.iter().enumerate().filter(|&(other, _)| other != at).map(|(_, literal)| literal) {
        // A functor's work may depend on the length of a text, and a range multiplies the rows.
        let is_plain = literal.expressions().all(|it| !matches!(it, Expression::Apply(..)));
        match literal {
            Literal::Present(_) | Literal::Absent(_) | Literal::Aggregate(_) => {
                if !literal.atom().into_iter().flat_map(Atom::variables).all(|it| own.contains(&it)) {
                    return false;
                }
                keys.extend(literal.variables());
            }
            Literal::Test(Test::Equal, ..) | Literal::Let(..) if is_plain => keys.extend(literal.variables()),
            Literal::Test(Test::NotEqual, ..) if is_plain => {}
            Literal::Test(Test::Less | Test::LessOrEqual, ..) if is_plain && has_only_numbers(rule, literal) => {}
            _ => return false,
        }
    }
    let is_key = |term: &&Term| !matches!(term, Term::Variable(it) if !keys.contains(it));
    let (key, shown): (Vec<_>, Vec<_>) = atom.terms.iter().filter(|&term| *term != Term::Any).partition(is_key);
    // Two comparisons may call for an interval index.
    key.len() <= 1 && !shown.is_empty() && rule.body.iter().filter_map(interval::comparison).count() <= 1
}

fn has_only_numbers(rule: &Rule, literal: &Literal) -> bool {
    literal.variables().iter().all(|variable| rule.variables[variable.0] == Type::Number)
}
