//! The rules that derive an error where a `sum` or an expression does not fit in 64 bits.
//!
//! In its own rule it has no value. It is an error if every literal that does not need that value holds. So
//!
//! ```text
//! alarm(t) :- armed(t), n = sum x : { load(t, x) }, n > 1000.
//! ```
//!
//! is joined by `alarm#overflow(t) :- armed(t), Overflow : load(t, _).`, and by a rule that turns any row of that into an error.
//!
//! A clause has such a rule for each of its [cases](super::cases). Those of expressions wait for a [suspicion](super::suspicion).

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use cutwater_plan::{Atom, Fold, Literal, RelationId, Rule, RuleError, Term};

use super::{
    Lowering,
    cases::{Case, Cases, Variables},
};
use crate::{
    check::{self, Clause},
    diagnostic::File,
    problem::Problem,
};

impl Lowering<'_> {
    /// Adds the relation of errors, if any of these clauses may overflow. They are in the order of their strata, each with its flat rules.
    pub(super) fn derive_errors<'c>(
        &mut self,
        clauses: impl Iterator<Item = (&'c Clause, Range<usize>)>,
        files: &[File],
    ) -> Result<Option<RelationId>, Problem> {
        let (mut errors, first_rule, mut beside_ranks) = (None, self.rules.len(), Vec::new());
        // These rules are none of the author's, so they take nothing from what the text may use.
        (self.budget, self.most_rules) = (self.error_budget, usize::MAX);
        for (rank, (clause, flat_rules)) in
            clauses.enumerate().filter(|(_, (it, _))| it.computes() || it.body.iter().any(check::Literal::may_fail))
        {
            self.enter(clause);
            self.recursion = None;
            let mut wanted = Variables::new();
            clause.head.visit_variables(&mut |variable| _ = wanted.insert(variable));
            let results = Vec::from_iter(clause.head.arguments.iter().flatten());
            let mut finder = Cases { budget: &mut self.budget, types: &mut self.types, span: self.span };
            let cases = finder.of_body(&clause.body, &results, &Variables::new(), &wanted)?;
            if cases.is_empty() {
                continue;
            }
            let name = self.relations[self.head.0].name.clone();
            let relation = *errors.get_or_insert_with(|| {
                self.relations.push(RuleError::relation(&name));
                RelationId(self.relations.len() - 1)
            });
            let head =
                Atom { relation, terms: crate::overflow_error::overflow_error(&name, clause, files).terms(rank) };
            let is_mixed = cases.iter().any(|case| !case.sums.is_empty() && !case.overflows.is_empty());
            let is_suspected =
                clause.computes() && !(cases.len() == 1 && self.is_as_cheap_as_a_suspicion(clause, flat_rules.clone()));
            let has_rank = self.is_query && self.rules[flat_rules.clone()].iter().any(Rule::is_ranked);
            let suspicion = is_suspected.then(|| self.derive_suspicion(flat_rules, is_mixed)).transpose()?;
            let types = self.types.clone();
            for case in cases {
                self.types.clone_from(&types);
                let (suspicion, first) = (suspicion.clone().filter(|_| !case.overflows.is_empty()), self.rules.len());
                let overflow = self.derive_case(case, suspicion.clone())?;
                beside_ranks.extend(suspicion.filter(|_| has_rank).map(|it| (first..self.rules.len(), it)));
                self.emit(head.clone(), vec![Literal::Present(overflow)])?;
            }
        }
        if let Some(errors) = errors {
            let shared = self.share_relations(first_rule, errors);
            beside_ranks.into_iter().for_each(|(rules, suspicion)| self.put_off_demands(rules, &suspicion, &shared));
        }
        Ok(errors)
    }

    /// A case may hide the limit of its clause's rank, and would then pair every row with every row. So it demands none without
    /// its suspicion. To make that a rank too would take more memory in a small group.
    fn put_off_demands(&mut self, rules: Range<usize>, suspicion: &Atom, shared: &BTreeSet<RelationId>) {
        for rule in
            self.rules[rules].iter_mut().filter(|rule| !rule.is_ranked() && !shared.contains(&rule.head.relation))
        {
            if self.relations[rule.head.relation.0].is_demand() {
                rule.body.insert(0, Literal::Present(suspicion.clone()));
            }
        }
    }

    /// Whether that is so of a clause's only case: if it joins nothing, or if the suspicion would have the same join.
    fn is_as_cheap_as_a_suspicion(&self, clause: &Clause, flat_rules: Range<usize>) -> bool {
        let mut reads = 0;
        clause.visit_reads(&mut |_, _| reads += 1);
        let enumerates =
            self.rules[flat_rules].iter().flat_map(|rule| &rule.body).any(|it| matches!(it, Literal::Range(_)));
        !enumerates && (reads <= 1 || self.is_query && !clause.body.iter().any(check::Literal::may_fail))
    }

    /// Adds a relation that has a row wherever the case holds.
    fn derive_case(&mut self, case: Case, suspicion: Option<Atom>) -> Result<Atom, Problem> {
        let mut body = self.body(&case.literals, &[])?;
        for sum in &case.sums {
            let Some(Literal::Aggregate(mut flat)) = self.aggregate(sum, &body)?.pop() else {
                unreachable!("a sum has no witnesses")
            };
            let Fold::Sum(column) = flat.fold else { unreachable!("it is a sum") };
            (flat.fold, flat.result) = (Fold::Overflow(column), self.add_variable(self.types[sum.result.0]));
            body.push(Literal::Aggregate(flat));
        }
        body.extend(self.without_aggregates(&case.overflows));
        body.extend(suspicion.map(Literal::Present));
        let head = self.add_relation("overflow", &Vec::from_iter(case.kept));
        self.emit(head.clone(), body)?;
        Ok(head)
    }

    /// Makes the rules from `first` on read an earlier relation, in place of one that planning has added with the same rule.
    /// So the rows of an aggregate are derived once. Returns the relations that have come to be shared.
    fn share_relations(&mut self, first: usize, errors: RelationId) -> BTreeSet<RelationId> {
        let (mut known, mut same) = (HashMap::new(), HashMap::new());
        for (at, Rule { head, body, variables, .. }) in self.rules.iter_mut().enumerate() {
            for atom in body.iter_mut().filter_map(Literal::atom_mut) {
                atom.relation = same.get(&atom.relation).copied().unwrap_or(atom.relation);
            }
            let is_added = head.relation.0 >= self.declared
                && head.relation != errors
                && !self.relations[head.relation.0].is_suspicion();
            if is_added && !self.domains.iter().any(|domain| domain.relation == head.relation) {
                let definition: (Vec<Term>, _, _) = (head.terms.clone(), body.clone(), variables.clone());
                let earlier = *known.entry(definition).or_insert(head.relation);
                same.extend((at >= first).then_some((head.relation, earlier)));
            }
        }
        same.into_iter().filter(|(later, earlier)| later != earlier).map(|(_, earlier)| earlier).collect()
    }
}
