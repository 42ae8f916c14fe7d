//! Takes what a rule reads of a document into a relation of its own, if the rule joins the document's row with many others.
//!
//! In `account(a, d), vm(a, v), r = json_text(d, "/Region")`, the join from each changed machine would parse the document again.
//! So `parsed(a, r)` is derived once for each account, and the machines are joined with that. The members of an array get there too,
//! so a join can find them by their key.
//!
//! No document is parsed that a join from scratch would not have reached. If that comes to the document by way of other atoms,
//! a second relation has the rows that it reaches, as in magic sets (Bancilhon et al., 1986).

use std::collections::BTreeSet;

use cutwater_plan::{Atom, Expression, Functor, Literal, Partial, Rule, Term, Test, Variable, value::Builtin};
use cutwater_rows::Type;

use super::{Rewriter, needed_of, size};
use crate::{
    budget::Metered,
    planner::order::{Bindings, Origin, RuleInfo, is_optimized},
};

type Variables = BTreeSet<Variable>;

/// An atom that has a document, and all that follows from one of its rows alone.
struct Owner {
    /// Its place in the body.
    at: usize,
    columns: Variables,
    /// The places of the computations and tests, each as it runs after the atom and those before it.
    computed: Vec<(usize, Literal)>,
    /// The columns, and what those bind.
    known: Variables,
}

impl Rewriter<'_> {
    pub(super) fn extract_documents(&mut self, rule: &mut Rule) -> Metered {
        while is_optimized(rule) && rule.body.iter().any(parses) {
            self.meter.spend(rule.body.len() * size(rule))?;
            let Some((owner, before)) = self.find_document(rule)? else { break };
            self.extract(rule, owner, &before)?;
        }
        Ok(())
    }

    /// The first owner that is worth it, and the places of the literals that a join from scratch takes before it parses.
    fn find_document(&mut self, rule: &Rule) -> Metered<Option<(Owner, Vec<usize>)>> {
        let origins = rule.body.iter().map(|it| it.atom().map(|atom| self.origin(atom))).collect();
        let info = RuleInfo::new(rule, origins, self.public.is_some());
        let order = Bindings::nothing(rule.variables.len()).order(&info, (0..rule.body.len()).collect(), self.meter)?;
        let find = |place: usize| {
            let (before, mut owners) = (&order[..place], order[..place].iter().filter_map(|&at| Owner::new(rule, at)));
            let owner = owners.find(|owner| owner.computes(order[place]))?;
            let multiplies =
                |it: &Literal| matches!(it, Literal::Present(_)) && !it.variables().is_subset(&owner.columns);
            // The rest of the rule would search such a view by another key, and so might copy more of it.
            let is_public = |&at: &usize| at != owner.at && info.origins[at] == Some(Origin::Public);
            (rule.body.iter().any(multiplies) && !before.iter().any(is_public)).then(|| (owner, before.to_vec()))
        };
        Ok((0..order.len()).filter(|&place| parses(&rule.body[order[place]])).find_map(find))
    }

    fn extract(&mut self, rule: &mut Rule, owner: Owner, before: &[usize]) -> Metered {
        let only_filters = |at: usize| before.contains(&at) && rule.body[at].variables().is_subset(&owner.columns);
        let is_taken = |at: usize| owner.computes(at) || only_filters(at) && rule.body[at].atom().is_some();
        let (taken, rest): (Vec<_>, Vec<_>) = (0..rule.body.len()).partition(|&at| is_taken(at));
        let literals = |places: &[usize]| Vec::from_iter(places.iter().map(|&at| rule.body[at].clone()));
        let (mut rest, mut computed) =
            (literals(&rest), Vec::from_iter(owner.computed.iter().map(|(_, it)| it.clone())));
        for expression in rest.iter_mut().flat_map(Literal::expressions_mut) {
            name_members(expression, &owner.known, &mut rule.variables, &mut computed);
        }
        let kept = needed_of(&[literals(&taken), computed.clone()].concat(), &rest, &rule.head);
        let mut body = if before.iter().all(|at| taken.contains(at)) {
            let lookups = taken.iter().copied().filter(|&at| at != owner.at && !owner.computes(at));
            literals(&Vec::from_iter([owner.at].into_iter().chain(lookups)))
        } else {
            let used = &kept | &computed.iter().flat_map(Literal::variables).collect();
            let reached = &used & &owner.columns;
            let way = with_wildcards(runnable(literals(before)), &reached);
            vec![Literal::Present(self.add_relation(rule, "documents", &reached, way)?)]
        };
        body.extend(computed);
        let parsed = self.add_relation(rule, "parsed", &kept, body)?;
        rule.body = [Literal::Present(parsed)].into_iter().chain(rest).collect();
        Ok(())
    }

    fn origin(&self, atom: &Atom) -> Origin {
        let is_public = self.public.as_ref().is_some_and(|public| public.contains(&atom.relation));
        Origin::of(&self.relations[atom.relation.0], is_public, self.members.contains(&atom.relation))
    }
}

impl Owner {
    /// `None` unless the literal at this place is a positive atom.
    fn new(rule: &Rule, at: usize) -> Option<Owner> {
        let Literal::Present(atom) = &rule.body[at] else { return None };
        let columns = Variables::from_iter(atom.variables());
        let mut owner = Owner { at, known: columns.clone(), columns, computed: Vec::new() };
        // Any other range may be long, and only meant to be tested.
        let is_local = |literal: &Literal| match literal {
            Literal::Range(range) => counts_members(&range.to),
            _ => literal.atom().is_none(),
        };
        let next = |owner: &Owner| {
            let left = rule.body.iter().enumerate().filter(|&(at, it)| is_local(it) && !owner.computes(at));
            { left }.find_map(|(at, literal)| Some((at, run_after(literal, &owner.known)?)))
        };
        while let Some((at, literal)) = next(&owner) {
            owner.known.extend(literal.result());
            owner.computed.push((at, literal));
        }
        Some(owner)
    }

    fn computes(&self, at: usize) -> bool {
        self.computed.iter().any(|&(place, _)| place == at)
    }
}

/// Gives a variable to each part of an expression that reads a document and needs only `known` ones, so that the document need not be
/// kept for it. Within a `coalesce`, a part that has no value would not end the rule's instance.
fn name_members(expression: &mut Expression, known: &Variables, kinds: &mut Vec<Type>, named: &mut Vec<Literal>) {
    if applies(expression, Builtin::takes_parsed) && is_known(expression, known) {
        let variable = Variable(kinds.len());
        kinds.push(kind_of(expression, kinds));
        named.push(Literal::Let(variable, std::mem::replace(expression, Expression::Variable(variable))));
    } else if let Expression::Apply(functor, arguments) = expression
        && *functor != Functor::Coalesce
    {
        arguments.iter_mut().for_each(|argument| name_members(argument, known, kinds, named));
    }
}

fn kind_of(expression: &Expression, kinds: &[Type]) -> Type {
    match expression {
        Expression::Variable(variable) => kinds[variable.0],
        Expression::Constant(constant) => constant.kind(),
        Expression::Apply(functor, arguments) => functor.result(kind_of(&arguments[0], kinds)),
    }
}

fn is_known(expression: &Expression, known: &Variables) -> bool {
    let mut is_known = true;
    expression.visit_variables(&mut |variable| is_known &= known.contains(&variable));
    is_known
}

/// A literal as it runs once some variables are known, if it can: an equation may then bind one of its sides.
fn run_after(literal: &Literal, known: &Variables) -> Option<Literal> {
    let has = |expression: &Expression| is_known(expression, known);
    let solved = |unknown: &Expression, value: &Expression| match unknown {
        Expression::Variable(variable) if has(value) => Some(Literal::Let(*variable, value.clone())),
        _ => None,
    };
    match literal {
        _ if literal.expressions().all(has) => Some(literal.clone()),
        Literal::Test(Test::Equal, a, b) => solved(a, b).or_else(|| solved(b, a)),
        Literal::Let(variable, value) => solved(value, &Expression::Variable(*variable)),
        _ => None,
    }
}

/// Literals in the order of a join, as a body.
fn runnable(mut literals: Vec<Literal>) -> Vec<Literal> {
    let mut known = Variables::new();
    for literal in &mut literals {
        *literal = run_after(literal, &known).expect("a join's order is grounded");
        known.extend(literal.variables());
    }
    literals
}

/// Puts `_` for each variable that one positive atom mentions once, unless it is to be kept.
fn with_wildcards(mut body: Vec<Literal>, kept: &Variables) -> Vec<Literal> {
    let mut mentions = Vec::from_iter(kept.iter().copied());
    body.iter().for_each(|literal| literal.visit_variables(&mut |variable| mentions.push(variable)));
    let is_lone = |term: &Term| mentions.iter().filter(|&&it| Term::Variable(it) == *term).count() == 1;
    for literal in &mut body {
        let Literal::Present(atom) = literal else { continue };
        atom.terms.iter_mut().filter(|term| is_lone(term)).for_each(|term| *term = Term::Any);
    }
    body
}

fn parses(literal: &Literal) -> bool {
    literal.expressions().any(|expression| applies(expression, Builtin::parses))
}

fn counts_members(bound: &Expression) -> bool {
    applies(bound, |builtin| matches!(builtin, Builtin::Count(_)))
}

fn applies(expression: &Expression, is_wanted: fn(Builtin) -> bool) -> bool {
    let Expression::Apply(functor, arguments) = expression else { return false };
    let is_itself = match *functor {
        Functor::Builtin(it) | Functor::Total(Partial::Builtin(it)) | Functor::FaultOf(Partial::Builtin(it)) => {
            is_wanted(it)
        }
        _ => false,
    };
    is_itself || arguments.iter().any(|argument| applies(argument, is_wanted))
}
