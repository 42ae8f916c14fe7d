//! Projection pushdown: a variable that is no longer needed is dropped before the join continues.
//!
//! In `sg(x, y) :- arc(a, x), sg(a, b), arc(b, y)`, each `a` that links `x` to `b` would go through all the arcs of `b`
//! again. So the pairs of `x` and `b` become an *intermediate* relation. This is variable elimination, and as in
//! Yannakakis' algorithm (1981) the intermediate is semijoined with the atoms beside it, so that it holds no row that
//! they would drop.
//!
//! Without statistics an intermediate is a risk, as it may be far larger than the head. So there are only two kinds:
//! - A recursive relation joined with one atom, and no wider than the head. That is about as large as one more such
//!   relation.
//! - A single column, which has no more rows than the atom that it is from.
//!
//! A worker has memory to spare for a third: any that is no wider than the head, in a chain of many atoms. The paths through such a chain
//! can be exponentially many.

use std::collections::BTreeSet;

use cutwater_plan::{Atom, Literal, Rule, Term, Variable};

use super::{Rewriter, needed_of, size};
use crate::{budget::Metered, planner::order::is_optimized};

/// A chain of more atoms is long.
const SHORT_CHAIN_ATOMS: usize = 3;

/// An intermediate relation that could be factored out of a rule.
struct Intermediate {
    /// Two atoms, and the literals that only filter them.
    part: Vec<Literal>,
    rest: Vec<Literal>,
    kept: BTreeSet<Variable>,
    /// Whether neither atom has all of those.
    composes: bool,
}

impl Rewriter<'_> {
    /// Has each recursive atom with a `_` read a relation without that column. Other atoms read a summary of the `store`,
    /// which cannot follow a table from round to round.
    pub(super) fn project_wildcards(&mut self, rule: &mut Rule) -> Metered {
        if rule.body.iter().filter_map(Literal::atom).count() < 2 {
            return Ok(());
        }
        for at in 0..rule.body.len() {
            match &rule.body[at] {
                literal @ Literal::Present(atom) if self.is_recursive(literal) && atom.terms.contains(&Term::Any) => {
                    rule.body[at] = Literal::Present(self.projection(rule, atom)?);
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn projection(&mut self, rule: &Rule, atom: &Atom) -> Metered<Atom> {
        let (mut named, mut pattern) = (Vec::new(), atom.clone());
        for term in &mut pattern.terms {
            let Term::Variable(variable) = term else { continue };
            named.extend((!named.contains(variable)).then_some(*variable));
            variable.0 = named.iter().take_while(|&other| other != variable).count();
        }
        let known = self.projections.get(&pattern).copied();
        let add = || {
            let variables = named.iter().map(|variable| rule.variables[variable.0]).collect();
            let owner = Rule { head: atom.clone(), body: Vec::new(), variables, origin: None };
            let kept = pattern.variables().collect();
            self.add_relation(&owner, "some", &kept, vec![Literal::Present(pattern.clone())]).map(|atom| atom.relation)
        };
        let relation = known.map_or_else(add, Ok)?;
        self.projections.insert(pattern, relation);
        Ok(Atom { relation, terms: named.into_iter().map(Term::Variable).collect() })
    }

    /// Factors intermediates out of a rule for as long as it has any: first those with fewer recursive atoms, which are
    /// smaller.
    pub(super) fn project_intermediates(&mut self, rule: &mut Rule) -> Metered {
        let atoms = rule.body.iter().filter(|literal| matches!(literal, Literal::Present(_)));
        let links = atoms.filter(|atom| atom.variables().len() > 1).count();
        let widest = if self.shortens_chains && links > SHORT_CHAIN_ATOMS { rule.head.variables().count() } else { 0 };
        while is_optimized(rule) && rule.body.len() > 2 {
            self.meter.spend(rule.variables.len() * size(rule))?;
            let intermediates = (0..rule.variables.len()).filter_map(|variable| intermediate(rule, Variable(variable)));
            let worthwhile = intermediates.filter(|it| {
                self.extends_recursion(it, rule) || self.finds_keys(it) || it.composes && it.kept.len() <= widest
            });
            let recursive =
                |intermediate: &Intermediate| intermediate.part.iter().filter(|it| self.is_recursive(it)).count();
            let Some(Intermediate { mut part, rest, kept, composes }) = worthwhile.min_by_key(recursive) else {
                break;
            };
            if composes || !part.iter().any(|literal| self.is_anchor(literal)) {
                part.extend(rest.iter().filter_map(|literal| semijoin(literal, &kept)));
            }
            let intermediate = self.add_relation(rule, "intermediate", &kept, part)?;
            rule.body = [Literal::Present(intermediate)].into_iter().chain(rest).collect();
        }
        Ok(())
    }

    fn extends_recursion(&self, Intermediate { part, kept, composes, .. }: &Intermediate, rule: &Rule) -> bool {
        *composes && kept.len() <= rule.head.variables().count() && part.iter().any(|it| self.is_recursive(it))
    }

    /// The join must not start elsewhere, as it might then reach only a few of the keys. For the same reason a public
    /// view stays where it is.
    fn finds_keys(&self, Intermediate { part, rest, kept, .. }: &Intermediate) -> bool {
        let is_public = |atom: &Atom| self.public.as_ref().is_some_and(|public| public.contains(&atom.relation));
        let reads_public = part.iter().chain(rest).filter_map(Literal::atom).any(is_public);
        kept.len() == 1 && !reads_public && !rest.iter().any(|literal| self.is_anchor(literal))
    }

    /// Whether a join from scratch would rather start at this literal than at any input.
    fn is_anchor(&self, literal: &Literal) -> bool {
        let Literal::Present(atom) = literal else { return false };
        let is_querys_own = self.public.is_some() && !self.relations[atom.relation.0].input;
        atom.has_constant() || is_querys_own || self.is_recursive(literal)
    }
}

/// The intermediate that drops a variable, if exactly two atoms share it and the join continues from them.
fn intermediate(rule: &Rule, dropped: Variable) -> Option<Intermediate> {
    let has_it =
        |literal: &&Literal| matches!(literal, Literal::Present(atom) if atom.variables().any(|it| it == dropped));
    let [a, b] = Vec::from_iter(rule.body.iter().filter(has_it).map(Literal::variables)).try_into().ok()?;
    let joined = &a | &b;
    let (mut part, rest): (Vec<_>, Vec<_>) =
        rule.body.iter().cloned().partition(|it| it.variables().is_subset(&joined));
    // A filter may have had its variables from an atom of the rest.
    part.sort_by_key(|literal| !matches!(literal, Literal::Present(_)));
    let kept = needed_of(&part, &rest, &rule.head);
    let composes = !kept.is_subset(&a) && !kept.is_subset(&b);
    let goes_on = rest.iter().any(|literal| semijoin(literal, &kept).is_some());
    (goes_on && !kept.contains(&dropped)).then_some(Intermediate { part, rest, kept, composes })
}

/// What a positive atom says about these variables alone, if it has any of them.
fn semijoin(literal: &Literal, kept: &BTreeSet<Variable>) -> Option<Literal> {
    let Literal::Present(atom) = literal else { return None };
    let terms = atom.terms.iter().map(|term| match term {
        Term::Variable(variable) if !kept.contains(variable) => Term::Any,
        _ => term.clone(),
    });
    let projected = Atom { relation: atom.relation, terms: terms.collect() };
    atom.variables().any(|variable| kept.contains(&variable)).then_some(Literal::Present(projected))
}
