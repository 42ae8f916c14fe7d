//! Divides a program among workers that never exchange a row.
//!
//! A relation is *divided* by a key of [preserved](cutwater_plan::preserved) columns, so that each worker has the rows of one
//! [`Partition`]. Any other relation is *replicated* at every worker if a divided one needs it. Otherwise it is *undivided*, and only the
//! first worker has it. So each row of an output comes from one worker.
//!
//! A recursion without a preserved column is undivided, with all that follows from it: to replicate it would gain nothing.
//!
//! A reader takes each partition of a stream from either copy. So the choice of keys is part of the format.

use std::{cmp::Reverse, collections::BTreeSet};

use cutwater_plan::{
    Constant, Expression, Functor, Literal, Plan, RelationId, Rule, Term, Test, declared_name,
    preserved::{Analysis, Preserved},
};
use cutwater_rows::{KeyRange, Partition};

use crate::planner::rewrite::shorten_chains;

type Relations = BTreeSet<RelationId>;

/// The keys by which a plan's relations are divided.
pub struct Division<'a> {
    plan: &'a Plan,
    /// By relation. It is empty for one that is not divided.
    keys: Vec<Vec<usize>>,
}

/// What one worker evaluates.
#[derive(Clone)]
pub struct Share {
    /// The relations of the program's plan keep their numbers in it.
    pub plan: Plan,
    /// The inputs that it reads, and which rows of each, unless all.
    pub inputs: Vec<(RelationId, Option<KeyRange>)>,
    /// By relation, how many workers hold each of its rows.
    pub(crate) holders: Vec<u32>,
    /// How many workers' memory and work it may take.
    pub weight: u32,
}

impl<'a> Division<'a> {
    /// Chooses the keys. The same plan always gets the same.
    pub fn new(plan: &'a Plan) -> Self {
        let recursive = plan.strata.iter().filter(|stratum| stratum.recursive).flat_map(|stratum| &stratum.relations);
        let (recursive, mut choices) = (Relations::from_iter(recursive.copied()), Analysis::new(plan).all());
        // Without statistics, recursions are taken to be the largest relations, and wide ones to be larger than narrow ones.
        choices.sort_by_cached_key(|choice| {
            let width = choice.keys().map(|id| plan.relations[id.0].columns.len()).sum::<usize>();
            Reverse((choice.keys().filter(|id| recursive.contains(id)).count(), choice.len(), width))
        });
        loop {
            let mut division = Division { plan, keys: vec![Vec::new(); plan.relations.len()] };
            choices.iter().for_each(|first| division.add(first, &choices, &recursive));
            let mut undivided = division.downstream(recursive.iter().copied().filter(|&id| !division.is_divided(id)));
            let errors = division.rules().filter(|rule| Some(rule.head.relation) == plan.errors);
            undivided.extend(errors.flat_map(|error| division.hidden_from(error)));
            if !undivided.iter().any(|&id| division.is_divided(id)) {
                return division;
            }
            choices.retain(|choice| !choice.keys().any(|id| undivided.contains(id)));
        }
    }

    /// The share of one of several workers.
    pub fn share(&self, partition: Partition) -> Share {
        let (everywhere, anywhere) = (self.needed(false), self.needed(true));
        let (needed, mut plan) = (if partition.index == 0 { &anywhere } else { &everywhere }, self.plan.clone());
        for stratum in &mut plan.strata {
            stratum.rules.retain(|rule| self.is_run(rule, needed, partition.index == 0));
            stratum.rules.iter_mut().for_each(|rule| self.restrict(rule, partition));
        }
        plan.strata.retain(|stratum| !stratum.rules.is_empty());
        for (relation, key) in plan.relations.iter_mut().zip(&self.keys) {
            relation.output &= partition.index == 0 || !key.is_empty();
        }
        let range = |id: RelationId| self.is_divided(id).then(|| KeyRange::new(&self.keys[id.0], partition));
        // A gap of any input is one of the program, so the first worker follows them all.
        let inputs = plan
            .inputs()
            .filter(|(id, _)| partition.index == 0 || needed.contains(id))
            .map(|(id, _)| (id, range(id)))
            .collect();
        let weight = if *needed == everywhere { 1 } else { partition.of };
        // A list of deadlines has no key, and yet each worker has its own.
        let all = (0..self.keys.len()).map(RelationId);
        let own = self.downstream(all.clone().filter(|&id| self.is_divided(id)));
        let holders = all.map(|id| if own.contains(&id) { 1 } else { partition.of / weight }).collect();
        Share { plan: shorten_chains(&plan), inputs, holders, weight }
    }

    /// For people: how the relations of the text are divided, in up to three lines.
    pub fn describe(&self) -> Vec<String> {
        let (everywhere, mut lists) = (self.needed(false), <[BTreeSet<String>; 3]>::default());
        for id in self.needed(true) {
            let (relation, key) = (&self.plan.relations[id.0], &self.keys[id.0]);
            let columns = Vec::from_iter(key.iter().map(|&column| &*relation.columns[column].name));
            match (declared_name(&relation.name) == relation.name, key.is_empty()) {
                (true, false) => lists[0].insert(format!("{} by ({})", relation.name, columns.join(", "))),
                (true, true) => lists[if everywhere.contains(&id) { 1 } else { 2 }].insert(relation.name.clone()),
                (false, _) => continue,
            };
        }
        let lines = ["divided", "whole on every worker", "whole on the first worker"].into_iter().zip(lists);
        let lines = lines.filter(|(_, list)| !list.is_empty());
        lines.map(|(heading, list)| format!("{heading}: {}", Vec::from_iter(list).join(", "))).collect()
    }

    fn is_divided(&self, relation: RelationId) -> bool {
        !self.keys[relation.0].is_empty()
    }

    fn rules(&self) -> impl DoubleEndedIterator<Item = &'a Rule> + use<'a> {
        self.plan.strata.iter().flat_map(|stratum| &stratum.rules)
    }

    /// Divides more relations by a column, if they are free and that divides any work, and by all others that can go with it.
    ///
    /// One value of a column may have most of the rows, so the key should be long. Only a recursion is worth replicating its inputs for that.
    fn add(&mut self, first: &Preserved, choices: &[Preserved], recursive: &Relations) {
        if first.keys().any(|&id| self.is_divided(id)) {
            return;
        }
        let rules = Vec::from_iter(self.rules().filter(|rule| first.contains_key(&rule.head.relation)));
        let recursions = Relations::from_iter(first.keys().copied().filter(|id| recursive.contains(id)));
        let multiplies = |rule: &&Rule| {
            rule.body.iter().filter(|literal| matches!(literal, Literal::Present(_) | Literal::Range(_))).count() > 1
        };
        let has_input = first.keys().any(|id| self.plan.relations[id.0].input);
        if recursions.is_empty() && !has_input && !rules.iter().any(multiplies) {
            return;
        }
        let required = if recursions.is_empty() { first.keys().copied().collect() } else { recursions };
        let mut key = vec![first];
        for other in choices.iter().filter(|other| required.iter().all(|id| other.contains_key(id))) {
            let is_new = key.iter().all(|taken| required.iter().any(|id| taken[id] != other[id]));
            let longer = [&key[..], &[other]].concat();
            let stays_early = |rule: &&Rule| !is_bound_by_one_atom(rule, &key) || is_bound_by_one_atom(rule, &longer);
            if is_new && longer.len() <= KeyRange::MAX_COLUMNS && rules.iter().all(stays_early) {
                key = longer;
            }
        }
        for id in first.keys() {
            self.keys[id.0] = Option::from_iter(key.iter().map(|choice| choice.get(id).copied())).unwrap_or_default();
        }
    }

    /// The divided relations whose rows may raise the suspicion of an overflow at another worker than the one that finds the error.
    ///
    /// All divided atoms of a rule of the text have the same variables in their keys. So the two are at one worker if the error follows from
    /// any such atom. Otherwise only parts of the rule are divided, and the error, which has parts of its own, may have another key or none.
    fn hidden_from(&self, error: &Rule) -> Relations {
        let inputs_of = |id: RelationId| self.rules().filter(move |rule| rule.head.relation == id).flat_map(read_by);
        let (mut unvisited, mut parts, mut suspects) =
            (Vec::from_iter(read_by(error)), Relations::new(), Relations::new());
        while let Some(id) = unvisited.pop() {
            let relation = &self.plan.relations[id.0];
            if relation.is_suspicion() {
                suspects.extend(inputs_of(id).filter(|&input| self.is_divided(input)));
            } else if declared_name(&relation.name) == relation.name {
                if self.is_divided(id) {
                    return Relations::new();
                }
            } else if parts.insert(id) {
                unvisited.extend(inputs_of(id));
            }
        }
        if suspects.is_disjoint(&parts) { suspects } else { Relations::new() }
    }

    /// These relations, and all that follow from them.
    fn downstream(&self, relations: impl Iterator<Item = RelationId>) -> Relations {
        let mut found = Relations::from_iter(relations);
        for stratum in &self.plan.strata {
            if stratum.rules.iter().flat_map(read_by).any(|id| found.contains(&id)) {
                found.extend(&stratum.relations);
            }
        }
        found
    }

    /// The relations of which a worker holds any rows, but for that of errors.
    fn needed(&self, is_first: bool) -> Relations {
        let outputs = self.plan.outputs().map(|(id, _)| id);
        let (mut needed, mut known) =
            (Relations::from_iter(outputs.filter(|&id| is_first || self.is_divided(id))), None);
        while known.replace(needed.len()) != Some(needed.len()) {
            for rule in self.rules().rev() {
                if self.is_run(rule, &needed, is_first) {
                    needed.extend(read_by(rule));
                }
            }
        }
        needed
    }

    fn is_run(&self, rule: &Rule, needed: &Relations, is_first: bool) -> bool {
        match Some(rule.head.relation) == self.plan.errors {
            true => is_first || read_by(rule).any(|id| self.is_divided(id)),
            false => needed.contains(&rule.head.relation),
        }
    }

    /// Has a rule test its head's partition as soon as it can, unless one of its atoms has only rows of that.
    fn restrict(&self, rule: &mut Rule, partition: Partition) {
        let is_divided =
            |literal: &Literal| matches!(literal, Literal::Present(atom) if self.is_divided(atom.relation));
        if !self.is_divided(rule.head.relation) || rule.body.iter().any(is_divided) {
            return;
        }
        let number = |number: u32| Expression::Constant(Constant::Number(number.into()));
        let (mut hash, mut place) = (number(0), 0);
        for &column in &self.keys[rule.head.relation.0] {
            let value = match &rule.head.terms[column] {
                Term::Variable(variable) => {
                    let binder = rule.body.iter().position(|literal| literal.variables().contains(variable));
                    place = place.max(1 + binder.expect("a plan's rules are grounded"));
                    Expression::Variable(*variable)
                }
                Term::Constant(constant) => Expression::Constant(constant.clone()),
                Term::Any => unreachable!("a head has no `_`"),
            };
            hash = Expression::Apply(Functor::KeyHash, vec![value, hash]);
        }
        let index = Expression::Apply(Functor::PartitionIndex, vec![hash, number(partition.of)]);
        rule.body.insert(place, Literal::Test(Test::Equal, index, number(partition.index)));
    }
}

impl Share {
    /// That of a worker of this plan. If it is the only one, that is the plan as it stands.
    pub fn new(plan: &Plan, partition: Partition) -> Share {
        if partition != Partition::WHOLE {
            return Division::new(plan).share(partition);
        }
        let inputs = plan.inputs().map(|(id, _)| (id, None)).collect();
        Share { plan: plan.clone(), inputs, holders: Vec::new(), weight: 1 }
    }
}

fn read_by(rule: &Rule) -> impl Iterator<Item = RelationId> {
    rule.body.iter().filter_map(Literal::atom).map(|atom| atom.relation)
}

/// Whether one atom has all the variables of the head's key. Otherwise each worker would do a whole join before it could drop any row.
fn is_bound_by_one_atom(rule: &Rule, key: &[&Preserved]) -> bool {
    let terms = key.iter().filter_map(|choice| choice.get(&rule.head.relation)).map(|&at| &rule.head.terms[at]);
    let variables = terms.filter(|term| matches!(term, Term::Variable(_)));
    let has_all = |terms: &[Term]| variables.clone().all(|variable| terms.contains(variable));
    rule.body.iter().any(|literal| matches!(literal, Literal::Present(atom) if has_all(&atom.terms)))
}
