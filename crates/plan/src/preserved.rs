//! Finds the columns that a plan's rules preserve.
//!
//! Give some relations one column each. The rules *preserve* those columns if every rule that reads such a relation has a variable in its
//! column, and the same variable in the column of its head. Rows with different values there are then never combined, so the plan
//! falls into parts that need no exchange. A relation without a column is *common*: it follows from common relations alone, and any part may read it.
//!
//! The relation of [errors](Plan::errors) needs no column, as an error in any part is one of the whole.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    clock,
    plan::{Atom, Literal, Plan, RelationId, Rule, Term},
};

/// A column for each relation that is not common.
pub type Preserved = BTreeMap<RelationId, usize>;

/// A rule that does not preserve a column: it drops it, or combines rows that differ in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unpreserved<'a> {
    /// The rule, whose `origin` leads to its text.
    pub rule: &'a Rule,
    /// The relation that it reads.
    pub relation: RelationId,
    /// That relation's column.
    pub column: usize,
}

/// What is asked of the rules of [prefilters](crate::plan::Relation::is_prefilter).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prefilters {
    /// The same as of any other, so that the parts can be evaluated apart.
    Preserve,
    /// They may drop any column. To leave a part out of one evaluation still changes no other part's outputs.
    MayDrop,
    /// The same, but for the rules of [domains](crate::plan::Relation::is_domain).
    MayDropButDomains,
}

/// Which rules read and derive each relation of a plan.
pub struct Analysis<'a> {
    plan: &'a Plan,
    prefilters: Prefilters,
    /// By relation.
    readers: Vec<Vec<(&'a Rule, &'a Atom)>>,
    writers: Vec<Vec<&'a Rule>>,
    /// For each column that is lost whatever the others are, the rule that drops it, at once or further on.
    dropped: BTreeMap<(RelationId, usize), Unpreserved<'a>>,
}

impl<'a> Analysis<'a> {
    /// Takes time in proportion to the plan's size, times its widest relation's.
    pub fn new(plan: &'a Plan) -> Self {
        Analysis::with(plan, Prefilters::Preserve)
    }

    /// The same, with this rule for prefilters.
    pub fn with(plan: &'a Plan, prefilters: Prefilters) -> Self {
        let (readers, writers) = (vec![Vec::new(); plan.relations.len()], vec![Vec::new(); plan.relations.len()]);
        let mut analysis = Analysis { plan, prefilters, readers, writers, dropped: BTreeMap::new() };
        let rules = plan.strata.iter().flat_map(|stratum| &stratum.rules);
        for rule in rules.filter(|rule| !clock::is_of_deadlines(&plan.relations[rule.head.relation.0].name)) {
            analysis.writers[rule.head.relation.0].push(rule);
            atoms(rule).for_each(|atom| analysis.readers[atom.relation.0].push((rule, atom)));
        }
        analysis.find_dropped();
        analysis
    }

    /// These columns, all that the rules copy them into, and as many as can be of those that they are copied from.
    /// Of two columns of one relation, the last counts.
    pub fn follow(&self, columns: impl IntoIterator<Item = (RelationId, usize)>) -> Result<Preserved, Unpreserved<'a>> {
        let mut preserved = self.downstream(&Preserved::new(), columns.into_iter().collect())?;
        let (mut unvisited, mut tried) = (Vec::from_iter(preserved.keys().copied()), BTreeSet::new());
        while let Some(head) = unvisited.pop() {
            for (rule, atom) in self.writers[head.0].iter().flat_map(|rule| atoms(rule).map(move |atom| (rule, atom))) {
                for column in self.columns_with(atom, &rule.head.terms[preserved[&head]]) {
                    if !preserved.contains_key(&atom.relation)
                        && tried.insert((atom.relation, column))
                        && let Ok(added) = self.downstream(&preserved, [(atom.relation, column)].into())
                    {
                        unvisited.extend(added.keys());
                        preserved.extend(added);
                    }
                }
            }
        }
        Ok(preserved)
    }

    /// Choices of columns, each as from [`Analysis::follow`]. Together they have every preserved column of a derived relation.
    pub fn all(&self) -> Vec<Preserved> {
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        for &relation in self.plan.strata.iter().flat_map(|stratum| &stratum.relations) {
            for column in (0..self.plan.relations[relation.0].columns.len()).map(|column| (relation, column)) {
                if !self.plan.only_signals_errors(relation)
                    && !seen.contains(&column)
                    && let Ok(preserved) = self.follow([column])
                {
                    seen.extend(preserved.clone());
                    all.push(preserved);
                }
            }
        }
        all
    }

    /// Adds to some `new` columns all that the rules copy them into, beyond those that are `known`.
    fn downstream(&self, known: &Preserved, mut new: Preserved) -> Result<Preserved, Unpreserved<'a>> {
        let mut unvisited = Vec::from_iter(new.clone());
        while let Some((relation, column)) = unvisited.pop() {
            self.dropped.get(&(relation, column)).map_or(Ok(()), |&dropped| Err(dropped))?;
            for &(rule, atom) in &self.readers[relation.0] {
                let (term, head) = (&atom.terms[column], &rule.head);
                let chosen = |atom: &Atom| known.get(&atom.relation).or(new.get(&atom.relation)).copied();
                let agrees = |other: &Atom| chosen(other).is_none_or(|column| other.terms[column] == *term);
                if self.may_drop(rule) {
                    if let Some(column) = self.columns_with(head, term).next().filter(|_| chosen(head).is_none()) {
                        new.insert(head.relation, column);
                        unvisited.push((head.relation, column));
                    }
                } else if self.plan.only_signals_errors(head.relation) {
                    if !atoms(rule).all(agrees) {
                        return Err(Unpreserved { rule, relation, column });
                    }
                } else if !agrees(head) {
                    return Err(Unpreserved { rule, relation, column });
                } else if chosen(head).is_none() {
                    let column = self.columns_with(head, term).next().expect("the column is not dropped");
                    new.insert(head.relation, column);
                    unvisited.push((head.relation, column));
                }
            }
        }
        Ok(new)
    }

    /// Goes from the heads to the bodies, until a fixed point.
    fn find_dropped(&mut self) {
        let mut unvisited = BTreeSet::from_iter((0..self.writers.len()).map(RelationId));
        while let Some(head) = unvisited.pop_last() {
            for rule in self.writers[head.0].clone() {
                for (atom, column) in atoms(rule).flat_map(|atom| (0..atom.terms.len()).map(move |it| (atom, it))) {
                    if !self.dropped.contains_key(&(atom.relation, column))
                        && let Some(dropped) = self.drops(rule, atom, column)
                    {
                        self.dropped.insert((atom.relation, column), dropped);
                        unvisited.insert(atom.relation);
                    }
                }
            }
        }
    }

    fn may_drop(&self, rule: &Rule) -> bool {
        let head = &self.plan.relations[rule.head.relation.0];
        match self.prefilters {
            Prefilters::Preserve => false,
            Prefilters::MayDrop => head.is_prefilter(),
            Prefilters::MayDropButDomains => head.is_prefilter() && !head.is_domain(),
        }
    }

    fn drops(&self, rule: &'a Rule, atom: &Atom, column: usize) -> Option<Unpreserved<'a>> {
        if self.may_drop(rule) {
            return None;
        }
        let (term, here) = (&atom.terms[column], Unpreserved { rule, relation: atom.relation, column });
        // Subsumption compares rows that differ in its column.
        let is_compared = self.plan.relations[atom.relation.0].pruning.is_some_and(|it| it.column == column);
        if self.plan.only_signals_errors(rule.head.relation) {
            // A part must not take the rows of another for absent.
            // That does no harm to a suspicion, which may hold too often.
            let is_positive = Some(rule.head.relation) != self.plan.errors
                || rule.body.iter().all(|it| matches!(it, Literal::Present(_)) || it.atom().is_none());
            let is_joined_by_it = matches!(term, Term::Variable(_)) || atoms(rule).count() == 1;
            return (is_compared || !is_positive || !is_joined_by_it).then_some(here);
        }
        if is_compared || !matches!(term, Term::Variable(_)) {
            return Some(here);
        }
        let Some(first) = rule.head.terms.iter().position(|other| other == term) else { return Some(here) };
        self.columns_with(&rule.head, term).next().is_none().then(|| self.dropped[&(rule.head.relation, first)])
    }

    /// The columns that are not dropped, and in which an atom has this term, if it is a variable.
    fn columns_with(&self, atom: &Atom, term: &Term) -> impl Iterator<Item = usize> {
        let has_it = move |&column: &usize| matches!(term, Term::Variable(_)) && atom.terms[column] == *term;
        (0..atom.terms.len()).filter(has_it).filter(|&column| !self.dropped.contains_key(&(atom.relation, column)))
    }
}

fn atoms(rule: &Rule) -> impl Iterator<Item = &Atom> {
    rule.body.iter().filter_map(Literal::atom)
}
