//! One plan for many queries of a shape, its *members*, with their constants as rows.
//!
//! This is the group optimization of NiagaraCQ (Chen et al., 2000). A hole in which the members differ is a *parameter*. A rule
//! reads its parameters from a relation that has a row for each member, so a changed row finds its members by a join. A relation
//! that depends on any is *tagged*: its last column says whose each row is. All others are derived once.
//!
//! A rule that begins by selecting rows with a parameter, and then joins them, keeps that *selection* as a relation. A change
//! of a later atom finds its members there, as it finds a single query in the read set.

use std::collections::BTreeSet;

use cutwater_plan::{
    Atom, Column, Constant, Literal, Plan, Relation, RelationId, Rule, Stratum, Term, Variable, declared_name,
};
use cutwater_rows::{ChangesBuilder, Sign, Type, Value};

use super::{fill, keys::Key, replace_constants};

/// The rules of a group of queries.
pub struct SharedPlan {
    /// It begins with the relations of a single query's, and its output is tagged. Each rule's last variable is the member.
    pub plan: Plan,
    /// The relations that have the members' constants. They are in no stratum.
    pub parameters: Vec<Parameters>,
    /// By relation of a single query.
    pub is_tagged: Vec<bool>,
    /// Whether a new member has to read all of a view, which a run from scratch does once for all.
    pub scans: bool,
}

/// A relation with some constants of each member, then any key by which they are searched, and then the member.
pub struct Parameters {
    /// Which it is.
    pub relation: RelationId,
    holes: Vec<usize>,
    key: Option<Key>,
}

impl Parameters {
    /// Writes the rows of a member, which has these constants by hole.
    pub fn write(&self, member: i64, constants: &[Constant], sign: Sign, rows: &mut ChangesBuilder) {
        let mut write = |key: &[i64]| {
            let own = self.holes.iter().map(|&hole| constants[hole].value());
            rows.push_values(sign, own.chain(key.iter().chain([&member]).map(|&number| Value::Number(number))));
        };
        match self.key {
            Some(key) => key.for_each(constants, write),
            None => write(&[]),
        }
    }
}

impl SharedPlan {
    /// Shares a template's plan, or a rewritten form of that. `common` has, by hole, any constant that all members have there.
    pub fn new(mut plan: Plan, common: &[Option<Constant>], public: &BTreeSet<RelationId>) -> SharedPlan {
        let mut is_tagged = Vec::from_iter(plan.relations.iter().map(|relation| relation.output));
        for stratum in &mut plan.strata {
            let mut varies = stratum.relations.iter().any(|relation| is_tagged[relation.0]);
            for rule in &mut stratum.rules {
                fill(rule, &|hole| common[hole].as_ref());
                replace_constants(rule, &mut |constant| {
                    varies |= constant.hole().is_some();
                    None
                });
                varies |= rule.body.iter().filter_map(Literal::atom).any(|atom| is_tagged[atom.relation.0]);
            }
            stratum.relations.iter().for_each(|relation| is_tagged[relation.0] = varies);
        }
        for (relation, _) in plan.relations.iter_mut().zip(&is_tagged).filter(|&(_, &is_tagged)| is_tagged) {
            relation.columns.push(Column { name: String::new(), kind: Type::Number });
        }
        let strata = std::mem::take(&mut plan.strata);
        let mut shared = SharedPlan { plan, parameters: Vec::new(), is_tagged, scans: false };
        for stratum in strata {
            let rules = stratum.rules.into_iter().map(|rule| RuleSharing::share(&mut shared, rule, public));
            let rules = rules.collect();
            shared.plan.strata.push(Stratum { rules, ..stratum });
        }
        shared
    }
}

/// One rule, while it is rewritten.
pub(super) struct RuleSharing<'a> {
    shared: &'a mut SharedPlan,
    head: RelationId,
    /// By variable, but for [`MEMBER`].
    pub types: Vec<Type>,
    /// The variable of each parameter, with its hole.
    holes: Vec<(Variable, usize)>,
}

/// The member, until it is known how many other variables there are.
const MEMBER: Variable = Variable(usize::MAX);

impl RuleSharing<'_> {
    fn share(shared: &mut SharedPlan, mut rule: Rule, public: &BTreeSet<RelationId>) -> Rule {
        let (head, types) = (rule.head.relation, std::mem::take(&mut rule.variables));
        let mut sharing = RuleSharing { shared, head, types, holes: Vec::new() };
        if !sharing.shared.is_tagged[head.0] {
            return sharing.finish(rule.head, rule.body);
        }
        let first = sharing.first_atom(&rule.body, public);
        replace_constants(&mut rule, &mut |it| it.hole().map(|hole| sharing.parameter(hole, it.kind())));
        let Rule { mut head, mut body, .. } = rule;
        for atom in body.iter_mut().filter_map(Literal::atom_mut).chain([&mut head]) {
            atom.terms.extend(sharing.shared.is_tagged[atom.relation.0].then_some(Term::Variable(MEMBER)));
        }
        if let Some(first) = first {
            body[..=first].rotate_right(1);
            sharing.select(&head, &mut body);
        }
        if first.is_some() && body[0].variables().contains(&MEMBER) {
            let parameters = sharing.parameters_of(&head, &body);
            if !parameters.is_empty() {
                body.insert(1, Literal::Present(sharing.add_parameters(&parameters, None)));
            }
        } else {
            sharing.begin_with_parameters(&head, &mut body);
        }
        sharing.finish(head, body)
    }

    /// The place of the atom at which a single query's join would begin, unless another is tagged.
    fn first_atom(&self, body: &[Literal], public: &BTreeSet<RelationId>) -> Option<usize> {
        let rank = |literal: &Literal| {
            let Literal::Present(Atom { relation, terms }) = literal else { return None };
            let constants = terms.iter().filter(|term| matches!(term, Term::Constant(_))).count();
            let is_derived = !self.shared.plan.relations[relation.0].input;
            Some((self.shared.is_tagged[relation.0], is_derived, !public.contains(relation), constants))
        };
        (0..body.len()).rev().filter(|&at| rank(&body[at]).is_some()).max_by_key(|&at| rank(&body[at]))
    }

    /// Replaces the first atom and its tests by their selection, if they have a parameter and other atoms follow.
    fn select(&mut self, head: &Atom, body: &mut Vec<Literal>) {
        let own = body[0].variables();
        let is_filter = |literal: &Literal| {
            let is_known = |variable: &Variable| own.contains(variable) || self.hole(*variable).is_some();
            matches!(literal, Literal::Test(..)) && literal.variables().iter().all(is_known)
        };
        let (mut selection, rest): (Vec<_>, Vec<_>) = body[1..].iter().cloned().partition(is_filter);
        selection.insert(0, body[0].clone());
        let varies = selection.iter().flat_map(Literal::variables).any(|variable| self.hole(variable).is_some());
        if own.contains(&MEMBER) || !varies || rest.iter().all(|literal| literal.atom().is_none()) {
            return;
        }
        let needed = BTreeSet::from_iter(rest.iter().flat_map(Literal::variables).chain(head.variables()));
        let kept = own.intersection(&needed).copied().filter(|&variable| self.hole(variable).is_none());
        let selected = self.add_relation("selection", &Vec::from_iter(kept.chain([MEMBER])));
        self.begin_with_parameters(&selected, &mut selection);
        self.add_rule(selected.clone(), selection);
        *body = [Literal::Present(selected)].into_iter().chain(rest).collect();
    }

    /// Makes a body hold for each member.
    fn begin_with_parameters(&mut self, head: &Atom, body: &mut Vec<Literal>) {
        // A rule of one atom needs no projection of it.
        if body.iter().filter_map(Literal::atom).count() == 1
            && let Literal::Present(atom) = &mut body[0]
        {
            for (column, term) in atom.terms.iter_mut().enumerate().filter(|(_, term)| **term == Term::Any) {
                *term =
                    Term::Variable(self.add_variable(self.shared.plan.relations[atom.relation.0].columns[column].kind));
            }
        }
        let parameters = self.parameters_of(head, body);
        let (front, has_symbols) = self.search_parameters(&parameters, body);
        // No index of a view has symbols in order. From scratch it is read once, and not once for each member.
        let is_keyed = |atom: &Atom| atom.variables().any(|variable| self.hole(variable).is_some());
        let is_scanned = matches!(body.first(), Some(Literal::Present(atom)) if !is_keyed(atom)) && has_symbols;
        self.shared.scans |= is_scanned;
        let at = usize::from(is_scanned);
        body.splice(at..at, front.into_iter().map(Literal::Present));
    }

    fn parameter(&mut self, hole: usize, kind: Type) -> Variable {
        let known = self.holes.iter().find(|&&(_, of)| of == hole).map(|&(variable, _)| variable);
        known.unwrap_or_else(|| {
            let variable = self.add_variable(kind);
            self.holes.push((variable, hole));
            variable
        })
    }

    /// If a variable is a parameter, its hole.
    pub fn hole(&self, variable: Variable) -> Option<usize> {
        self.holes.iter().find(|&&(of, _)| of == variable).map(|&(_, hole)| hole)
    }

    fn parameters_of(&self, head: &Atom, body: &[Literal]) -> Vec<Variable> {
        let all = BTreeSet::from_iter(body.iter().flat_map(Literal::variables).chain(head.variables()));
        all.into_iter().filter(|&variable| self.hole(variable).is_some()).collect()
    }

    pub fn add_variable(&mut self, kind: Type) -> Variable {
        self.types.push(kind);
        Variable(self.types.len() - 1)
    }

    /// The atom that binds some parameters, the columns of a key, and the member.
    pub fn add_parameters(&mut self, parameters: &[Variable], key: Option<(Key, &[Variable])>) -> Atom {
        let (holes, (key, columns)) = (Vec::from_iter(parameters.iter().filter_map(|&it| self.hole(it))), key.unzip());
        let variables = [parameters, columns.unwrap_or_default(), &[MEMBER]].concat();
        if let Some(known) = self.shared.parameters.iter().find(|known| known.holes == holes && known.key == key) {
            return Atom { relation: known.relation, terms: variables.into_iter().map(Term::Variable).collect() };
        }
        let atom = self.add_relation("parameters", &variables);
        self.shared.parameters.push(Parameters { relation: atom.relation, holes, key });
        atom
    }

    pub fn add_relation(&mut self, purpose: &str, variables: &[Variable]) -> Atom {
        let relations = &mut self.shared.plan.relations;
        let name = format!("{}#{purpose}{}", declared_name(&relations[self.head.0].name), relations.len());
        let kind = |variable: &Variable| self.types.get(variable.0).copied().unwrap_or(Type::Number);
        let columns = variables.iter().map(|variable| Column { name: String::new(), kind: kind(variable) });
        relations.push(Relation::internal(name, columns.collect()));
        Atom {
            relation: RelationId(relations.len() - 1),
            terms: variables.iter().copied().map(Term::Variable).collect(),
        }
    }

    /// Adds the only rule of a new relation, which comes before the stratum at hand.
    pub fn add_rule(&mut self, head: Atom, body: Vec<Literal>) {
        let (relations, rules) = (vec![head.relation], vec![self.finish(head, body)]);
        self.shared.plan.strata.push(Stratum { relations, rules, recursive: false });
    }

    fn finish(&self, mut head: Atom, mut body: Vec<Literal>) -> Rule {
        let terms = body.iter_mut().filter_map(Literal::atom_mut).chain([&mut head]).flat_map(|atom| &mut atom.terms);
        let member = Term::Variable(Variable(self.types.len()));
        terms.filter(|term| **term == Term::Variable(MEMBER)).for_each(|term| term.clone_from(&member));
        Rule { head, body, variables: [&self.types[..], &[Type::Number]].concat(), origin: None }
    }
}
