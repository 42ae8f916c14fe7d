//! The types and relations of a text, by name. Their order in the text does not matter.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::{Column, Relation, RelationId, Variable, clock, goals::ARGUMENTS};
use cutwater_rows::Type;

use super::{Atom, Clause, Expression, Form, Literal, Ranges, Role};
use crate::{
    limits::{Budget, DECLARED_TERMS},
    problem::{Problem, Report, Span},
    syntax::{self, Declaration, Name, Text, TypeDeclaration},
    transfer::{Direction, Transfer},
};

const JSON: &str = "json";

pub(super) struct Declarations<'t, 'v> {
    pub role: Role<'v>,
    pub ranges: Ranges,
    /// Whether any rule so far does.
    pub negates_range: bool,
    pub counts_range: bool,
    pub changed_in_13: bool,
    pub relations: Vec<Relation>,
    pub transfers: Vec<Transfer>,
    /// The clauses that `eqrel` stands for.
    pub implied: Vec<Clause>,
    types: BTreeMap<&'t str, Type>,
    /// The subtypes of `json`, and that itself unless the text declares a type of its name.
    json_types: BTreeSet<&'t str>,
    ids: BTreeMap<&'t str, RelationId>,
    /// Names whose declarations had an error.
    damaged: BTreeSet<&'t str>,
}

impl<'t, 'v> Declarations<'t, 'v> {
    pub fn new(text: &Text<'t>, (role, ranges): (Role<'v>, Ranges), budget: &mut Budget, report: &mut Report) -> Self {
        let mut this = Declarations {
            role,
            ranges,
            negates_range: false,
            counts_range: false,
            changed_in_13: false,
            relations: Vec::new(),
            transfers: Vec::new(),
            implied: Vec::new(),
            types: BTreeMap::new(),
            json_types: BTreeSet::new(),
            ids: BTreeMap::new(),
            damaged: text.damaged.clone(),
        };
        this.declare_types(&text.types, report);
        for declaration in &text.relations {
            let first = declaration.names[0].span;
            let columns = declaration.names.len() * declaration.columns.len();
            let terms = DECLARED_TERMS * (declaration.names.len() + columns);
            if let Err(problem) = budget.spend(0, columns, first).and_then(|()| budget.hold(terms, first)) {
                report.add(problem);
                return this;
            }
            this.declare_relations(declaration, report);
        }
        this.declare_parameters(&text.parameters, report);
        for (name, transfer) in &text.transfers {
            this.add_transfer(*name, transfer, report);
        }
        this
    }

    /// Resolves each type once all its parts are resolved. What is left over is defined by itself.
    fn declare_types(&mut self, declarations: &[TypeDeclaration<'t>], report: &mut Report) {
        let mut indexes = BTreeMap::new();
        for (index, TypeDeclaration { name, .. }) in declarations.iter().enumerate() {
            if syntax::primitive(name.text).is_some() || *indexes.entry(name.text).or_insert(index) != index {
                report.add(declared_twice("type", *name));
            }
        }
        if !indexes.contains_key(JSON) {
            self.types.insert(JSON, Type::Symbol);
            self.json_types.insert(JSON);
        }
        let mut waiting = vec![0; declarations.len()];
        let mut users = vec![Vec::new(); declarations.len()];
        for (index, declaration) in declarations.iter().enumerate() {
            for &part in declaration.parts.iter().filter_map(|part| indexes.get(part.text)) {
                waiting[index] += 1;
                users[part].push(index);
            }
        }
        let mut ready: Vec<_> = (0..declarations.len()).filter(|&index| waiting[index] == 0).collect();
        while let Some(index) = ready.pop() {
            self.declare_type(&declarations[index], report);
            for &user in &users[index] {
                waiting[user] -= 1;
                if waiting[user] == 0 {
                    ready.push(user);
                }
            }
        }
        for (TypeDeclaration { name, .. }, _) in declarations.iter().zip(waiting).filter(|&(_, waiting)| waiting > 0) {
            self.damaged.insert(name.text);
            let message = format!("the type `{}` rests on a type that is defined by itself", name.text);
            report.add(Problem::new(name.span, message).help("every type must lead to `symbol` or `number`"));
        }
    }

    fn declare_type(&mut self, TypeDeclaration { name, parts }: &TypeDeclaration<'t>, report: &mut Report) {
        let kinds: Option<Vec<_>> = parts.iter().map(|&part| self.kind(part, report)).collect();
        match kinds.as_deref() {
            Some([first, rest @ ..]) if rest.iter().all(|kind| kind == first) => {
                self.types.insert(name.text, *first);
                if parts.iter().all(|part| self.json_types.contains(part.text)) {
                    self.json_types.insert(name.text);
                }
                return;
            }
            Some(_) => report.add(
                Problem::new(name.span, format!("the union `{}` mixes symbols and numbers", name.text))
                    .help("write the numbers as symbols, with `to_string`"),
            ),
            None => {}
        }
        self.damaged.insert(name.text);
    }

    /// What a type comes down to. If it gives none, an error has been reported.
    pub fn kind(&self, name: Name<'t>, report: &mut Report) -> Option<Type> {
        let kind = syntax::primitive(name.text).or_else(|| self.types.get(name.text).copied());
        if kind.is_none() && !self.damaged.contains(name.text) {
            let message = match name.text {
                "float" | "unsigned" => format!("the type `{}` is not supported", name.text),
                other => format!("there is no type `{other}`"),
            };
            report.add(
                Problem::new(name.span, message).help("the types are `symbol`, `number`, `json`, and those of `.type`"),
            );
        }
        kind
    }

    fn declare_relations(&mut self, declaration: &Declaration<'t>, report: &mut Report) {
        let Some(columns) = self.columns(&declaration.columns, ("relation", "column"), report) else {
            self.damaged.extend(declaration.names.iter().map(|name| name.text));
            return;
        };
        for &name in &declaration.names {
            if self.ids.contains_key(name.text) {
                report.add(declared_twice("relation", name));
                continue;
            }
            let relation = self.add(name.text, columns.clone(), false);
            let is_json = |&column: &usize| self.json_types.contains(declaration.columns[column].1.text);
            self.relations[relation.0].json_columns = (0..columns.len()).filter(is_json).collect();
            match &columns[..] {
                _ if !declaration.equivalence => {}
                [a, b] if a.kind == b.kind => self.implied.extend(equivalence(relation, a.kind, declaration.span)),
                _ => report.add(Problem::new(name.span, "an `eqrel` must have two columns of one type")),
            }
        }
    }

    fn declare_parameters(&mut self, parameters: &[(Name<'t>, Name<'t>)], report: &mut Report) {
        let Some((first, _)) = parameters.first() else { return };
        if !self.role.is_query() {
            report.add(Problem::new(first.span, "only a query has a `.param`").help("put the value in a source"));
        }
        match self.columns(parameters, ("query", "parameter"), report) {
            Some(columns) => _ = self.add(ARGUMENTS, columns, true),
            None => _ = self.damaged.insert(ARGUMENTS),
        }
    }

    fn columns(
        &self,
        written: &[(Name<'t>, Name<'t>)],
        (whole, part): (&str, &str),
        report: &mut Report,
    ) -> Option<Vec<Column>> {
        let most = self.role.limits().columns;
        if let Some((name, _)) = written.get(most) {
            report.add(Problem::new(name.span, format!("a {whole} may have at most {most} {part}s")));
            return None;
        }
        let mut columns = Vec::with_capacity(written.len());
        for (index, &(name, kind)) in written.iter().enumerate() {
            if written[..index].iter().any(|(earlier, _)| earlier.text == name.text) {
                report.add(declared_twice(part, name));
            }
            columns.extend(self.kind(kind, report).map(|kind| Column { name: name.text.to_owned(), kind }));
        }
        (columns.len() == written.len()).then_some(columns)
    }

    fn add(&mut self, name: &'t str, columns: Vec<Column>, input: bool) -> RelationId {
        let id = RelationId(self.relations.len());
        self.relations.push(Relation { input, ..Relation::internal(name.to_owned(), columns) });
        self.ids.insert(name, id);
        id
    }

    /// A declared relation, or else a view. If it gives none, an error has been reported.
    pub fn relation(&mut self, name: Name<'t>, report: &mut Report) -> Option<RelationId> {
        if let Some(&id) = self.ids.get(name.text) {
            return Some(id);
        }
        if self.damaged.contains(name.text) {
            return None;
        }
        let (what, help) = match self.role {
            Role::Query(views) => match views(name.text) {
                Some(columns) => return Some(self.add(name.text, columns, true)),
                None => ("view or relation", "use a view that is published to you, or declare it with `.decl`"),
            },
            Role::Program | Role::NewProgram | Role::Standalone => ("relation", "declare it with `.decl`"),
        };
        report.add(Problem::new(name.span, format!("there is no {what} `{}`", name.text)).help(help));
        None
    }

    /// The built-in input, which a text has only if it reads the time.
    pub fn clock(&mut self) -> RelationId {
        self.ids.get(clock::NAME).copied().unwrap_or_else(|| self.add(clock::NAME, clock::COLUMNS.to_vec(), true))
    }

    /// Whether there is a declared relation or a view of this name.
    pub fn has(&self, name: &str) -> bool {
        self.ids.contains_key(name) || matches!(self.role, Role::Query(views) if views(name).is_some())
    }

    /// As [`Declarations::relation`], but not a view.
    pub fn own_relation(&mut self, name: Name<'t>, report: &mut Report) -> Option<RelationId> {
        let id = self.relation(name, report)?;
        if self.role.is_query() && self.relations[id.0].input {
            let message = format!("`{}` is a view, which a query can only read", name.text);
            report.add(Problem::new(name.span, message).help("declare a relation, and derive it from the view"));
            return None;
        }
        Some(id)
    }

    fn add_transfer(&mut self, name: Name<'t>, transfer: &Transfer, report: &mut Report) {
        if self.role.is_query() && transfer.direction != Direction::Output {
            let help = "a query uses a view by its name, without declaring it";
            return report.add(Problem::new(name.span, "a query has no `.input` or `.printsize`").help(help));
        }
        let Some(id) = self.own_relation(name, report) else { return };
        if self.role.is_query()
            && let Some(first) = self.transfers.first().filter(|first| first.relation != name.text)
        {
            let label = format!("`{}` is its output already", first.relation);
            let help = "register a query for each, and watch them together";
            return report.add(Problem::new(name.span, "a query has only one output").label(label).help(help));
        }
        let relation = &mut self.relations[id.0];
        match transfer.direction {
            Direction::Input => relation.input = true,
            Direction::Output => relation.output = true,
            Direction::Size => relation.output |= matches!(self.role, Role::Standalone),
        }
        self.transfers.push(transfer.clone());
    }
}

fn declared_twice(what: &str, name: Name<'_>) -> Problem {
    Problem::new(name.span, format!("the {what} `{}` is declared twice", name.text))
        .help("remove or rename one of them")
}

/// Symmetry and transitivity, which together make a relation reflexive on what it mentions.
fn equivalence(relation: RelationId, kind: Type, span: Span) -> [Clause; 2] {
    let atom = |pair: [usize; 2]| {
        let arguments = pair.map(|index| Some(Expression::new(Form::Variable(Variable(index)), span))).into();
        Atom { relation, arguments, span }
    };
    let clause = |head, body: &[[usize; 2]]| {
        let body = body.iter().map(|&pair| Literal::Present(atom(pair))).collect();
        Clause { head: atom(head), body, variables: vec![kind; 3], rule: span }
    };
    [clause([1, 0], &[[0, 1]]), clause([0, 2], &[[0, 1], [1, 2]])]
}
