//! Why a row is in an answer, or why none matches: the steps through the query, and on through the programs to the sources.
//!
//! The query is evaluated first, and the row is explained down to rows of views. Each of those comes from a source or a
//! program, where it is explained in the same way. Programs are taken downstream first, so each is evaluated once, for all the
//! rows that are wanted of it, and only one at a time. Those that do not read each other load their inputs together. Last, the sources' logs tell who wrote each fact.
//!
//! Why a row is absent takes two more passes: `deletions` finds the facts that were there, and `causes` ranks all that was found.
//!
//! A tenant's explanation ends with the query, but for the views that have `explain`. Behind those, each program is given that
//! tenant's rows and those of public views, and no others. So nothing that is said can depend on another tenant's.

mod causes;
mod deletions;
mod patterns;
mod tree;
mod writers;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::{Explanation, StepKind};
use cutwater_datalog::{
    provenance::{Allowance, OverLimit, Prover, Step},
    reference::owned,
};
use cutwater_engine::OverBudget;
use cutwater_plan::{Constant, clock};
use cutwater_protocol::{
    Cut,
    examine::{Failure, Why},
    log,
};
use cutwater_rows::Row;
use cutwater_topology::{Catalog, Network, Output, ProgramId, Publisher, Shard, View};

use self::{
    deletions::Lack,
    patterns::Patterns,
    tree::{Goal, Place, Tree},
};
use crate::{
    scope::{Evaluated, Scope, Slice, check_row, is_wider, program_named},
    task::{Cluster, Wanted},
};

/// How many rows and numbers are tried in one alternative of a rule that fails. The row that was asked about gets more, so that
/// going on from a mark gets further.
const CHOICES: usize = 20_000;
const CHOICES_AT_ROOT: usize = 1_000_000;
/// The most that programs load together, and that as a share of the asker's memory. Beyond it, each loads by itself.
const BYTES_TOGETHER: u64 = 256 << 20;
const SHARE_TOGETHER: u64 = 4;

pub(crate) async fn why(cluster: &Cluster, catalog: &Catalog, question: Why, asker: &str) -> Result<Vec<u8>, Failure> {
    let Why { tenant, query, program, relation, mut row, is_absent, limit } = question;
    let network = &*cluster.network;
    let text = query_text(cluster, &tenant, &query).await?;
    let viewer =
        (asker != Shard::OPERATOR).then(|| Tenant { name: asker, views: catalog.network().still_explained(network) });
    let (place, scope, sources) = match &program {
        None => {
            let scope = Scope::of_query(network, &tenant, &text)?.asked_by(asker, network, catalog)?;
            let sources = scope.sources(network);
            (Place::Query, scope, sources)
        }
        Some(name) => {
            let id = program_named(network, name);
            if let Some(viewer) = &viewer {
                viewer.admit(network, id, relation.as_deref(), &mut row)?;
            }
            let id = id.ok_or_else(|| Failure::UnknownRelation(format!("no program is called `{name}`")))?;
            let sources = network.programs[&id].sources.iter().copied().collect();
            (Place::Program(id), Scope::of_program(network, id, asker)?, sources)
        }
    };
    let root = match &relation {
        Some(name) => scope.relation(name, program.as_ref().unwrap_or(&query))?,
        None => scope.answer(),
    };
    check_row(root, &row)?;
    let root = root.name.clone();

    let memory = if viewer.is_none() { u64::MAX } else { scope.memory() };
    // Only a continuation may ask why there is no other row, or begin with a row that the relation no longer has.
    let may_have_rows = relation.is_some() && row.contains(&None);
    let tree = Tree::new(network, (!is_absent).then_some(limit), memory);
    let mut explainer = Explainer { cluster, tree, viewer, is_absent, may_have_rows, memory, lacks: Vec::new() };
    explainer.tree.want(place, &root, row, is_absent);
    explainer.explain(&[(place, scope)]).await?;
    if relation.is_none() && explainer.tree.begins_with_subsumed() {
        return Err(not_there(cluster, &root));
    }
    while let programs @ [_, ..] = &explainer.tree.next_programs()[..] {
        let scope = |&id: &ProgramId| Ok((Place::Program(id), Scope::of_program(network, id, asker)?));
        explainer.explain(&programs.iter().map(scope).collect::<Result<Vec<_>, _>>()?).await?;
    }
    let Explainer { mut tree, viewer, lacks, .. } = explainer;
    // A relation may have been scrubbed before a revision made it public.
    let public_after = if viewer.is_some() { revision_began(cluster, catalog) } else { Cut(0) };
    let losses = deletions::find(cluster, &lacks, &mut tree, (memory, public_after)).await?;
    let mut nodes = tree.into_nodes();
    if is_absent {
        nodes = causes::select(nodes, &losses, limit);
    }
    writers::attach(cluster, &mut nodes).await;
    let mut nodes = Vec::from_iter(nodes.into_iter().map(|node| node.step));
    if viewer.is_some() {
        nodes.iter_mut().for_each(|node| node.meta = None);
    }
    let (cursor, cut_info) = (cluster.at.cursor.clone(), cluster.describe_cut(sources));
    Ok(serde_json::to_vec(&Explanation { cursor, cut_info, nodes }).expect("every document can be encoded"))
}

async fn query_text(cluster: &Cluster, tenant: &str, name: &str) -> Result<String, Failure> {
    let scan = log::Request::Scan { from: (tenant.to_owned(), name.to_owned()), bytes: 0 };
    let Some(log::Reply::Scanned { queries, .. }) = cluster.call(vec![scan]).await.pop() else {
        unreachable!("the reply to a scan")
    };
    let found = queries.into_iter().find(|query| query.tenant == tenant && query.name == name);
    let query = found.ok_or_else(|| Failure::UnknownQuery(name.to_owned()))?;
    let describe = |reason| format!("the query `{name}` has failed: {reason}");
    match query.known.failure.as_deref() {
        Some(reason) => Err(Failure::QueryFailed(describe(reason))),
        None if let Some(reason) = cluster.gap_of(&query.known) => Err(Failure::QueryDoesNotFit(describe(reason))),
        None if query.known.has_parameters => Err(Failure::HasParameters(name.to_owned())),
        None if !cluster.includes(query.known.id) => Err(Failure::Gone),
        None => Ok(query.text),
    }
}

/// The cut at which the examined cut's revision came into force, unless it is the first or began in an earlier epoch.
fn revision_began(Cluster { at, .. }: &Cluster, catalog: &Catalog) -> Cut {
    let revision = catalog.revisions.iter().find(|revision| revision.number == at.revision);
    let began = revision.expect("the examined revision").in_force_at;
    began.filter(|&(epoch, _)| epoch == at.epoch).map_or(Cut(0), |(_, cut)| cut)
}

fn not_there(cluster: &Cluster, relation: &str) -> Failure {
    let help = "ask why it is `absent`, or at the cursor before the diff that deleted it";
    Failure::UnknownRow(format!("`{relation}` has no such row at cut {}; {help}", cluster.at.cut))
}

/// An asker who is not the operator.
struct Tenant<'c> {
    name: &'c str,
    /// Those that had `explain` at the cut, and behind which nothing has been closed since.
    views: Vec<&'c View>,
}

impl Tenant<'_> {
    /// Refuses a question about a program, unless an explanation could lead there. The words do not tell what exists.
    fn admit(
        &self,
        network: &Network,
        program: Option<ProgramId>,
        relation: Option<&str>,
        row: &mut [Option<Constant>],
    ) -> Result<(), Failure> {
        let upstream = network.upstream(self.views.iter().copied());
        let is_behind =
            |(id, name): &(ProgramId, &str)| upstream.relations.get(id).is_some_and(|it| it.contains(*name));
        let is_own = program.zip(relation).filter(is_behind).is_some_and(|(id, name)| {
            confine(row, network.programs[&id].tenant_column_of(name).map(|column| (column, self.name)))
        });
        let detail = "of the programs, a tenant may ask only about its own rows behind a view with `explain`";
        if is_own { Ok(()) } else { Err(Failure::Forbidden(detail.to_owned())) }
    }
}

/// Narrows a pattern to a tenant's rows, if only those are wanted. Returns false if it matches none of them.
fn confine(row: &mut [Option<Constant>], having: Option<(usize, &str)>) -> bool {
    let Some((column, tenant)) = having else { return true };
    let name = Constant::Symbol(tenant.into());
    row.get_mut(column).is_none_or(|value| *value.get_or_insert_with(|| name.clone()) == name)
}

struct Explainer<'c> {
    cluster: &'c Cluster,
    tree: Tree<'c>,
    viewer: Option<Tenant<'c>>,
    /// Whether the question is why a row is absent, and whether its pattern may match any.
    is_absent: bool,
    may_have_rows: bool,
    /// The asker's.
    memory: u64,
    lacks: Vec<Lack>,
}

impl Explainer<'_> {
    /// Explains all the rows that are wanted of a query or of some programs, down to their inputs.
    async fn explain(&mut self, scopes: &[(Place, Scope<'_>)]) -> Result<(), Failure> {
        let goals = Vec::from_iter(scopes.iter().map(|&(place, _)| Vec::from_iter(self.tree.goals(place).cloned())));
        let mut slices = Vec::new();
        for ((_, scope), goals) in scopes.iter().zip(&goals) {
            let relations = Vec::from_iter(BTreeSet::from_iter(goals.iter().map(|goal| &*goal.relation)));
            let goals = Vec::from_iter(goals.iter().map(|goal| (&*goal.relation, &*goal.row)));
            slices.push(scope.slice(&relations, scope.rules.restrictions(&goals))?);
        }
        let (wanted, bytes) =
            (Vec::from_iter(slices.iter().flat_map(Slice::wanted)), BYTES_TOGETHER.min(self.memory / SHARE_TOGETHER));
        let together = if slices.len() > 1 { self.cluster.load_together(wanted, bytes).await } else { None };
        for ((place, scope), slice) in scopes.iter().zip(slices) {
            let evaluated = match &together {
                Some(loaded) => slice.evaluate(self.cluster, loaded.clone())?,
                None => slice.load_and_evaluate(self.cluster).await?,
            };
            self.explain_in(*place, scope, &evaluated)?;
        }
        Ok(())
    }

    fn explain_in(&mut self, place: Place, scope: &Scope, evaluated: &Evaluated) -> Result<(), Failure> {
        for (input, goals) in self.prove(place, scope, evaluated)? {
            let is_named = |view: &&View| view.name == input;
            let is_open = place != Place::Query || self.viewer.as_ref().is_none_or(|it| it.views.iter().any(is_named));
            let (absent, present): (Vec<_>, Vec<_>) = goals.into_iter().partition(|goal| goal.is_absent);
            for (goal, (origin, row)) in present.iter().zip(origins(evaluated, &input, &present)) {
                let origin = is_open.then(|| self.want_output(origin, row));
                self.tree.settle_input(place, goal, origin);
            }
            if is_open {
                self.look_upstream(place, scope.origins(&input), &evaluated.origins[&input], &absent);
            }
        }
        Ok(())
    }

    /// Takes steps, breadth first, until only rows of inputs are left or the tree is full. Returns those rows, by input.
    fn prove(
        &mut self,
        place: Place,
        scope: &Scope,
        evaluated: &Evaluated,
    ) -> Result<BTreeMap<String, Vec<Goal>>, Failure> {
        let (work, patience, allotment) = (scope.search_work, self.cluster.patience.clone(), self.cluster.allotment);
        let allowance = Allowance::new(work, evaluated.room, move || patience.times() > 0);
        let prover = Prover::new(&scope.rules, &evaluated.plan, &evaluated.tables, allowance);
        let mut prover = if self.is_absent { prover.thorough(CHOICES) } else { prover };
        let mut given = BTreeMap::<_, Vec<_>>::new();
        let room = self.tree.room_for_a_place();
        while let Some(goal) = self.tree.next_goal(place, room) {
            match self.take_step(place, &mut prover, &goal)? {
                Ok(false) => {}
                Ok(true) => given.entry(goal.relation.clone()).or_default().push(goal),
                Err(OverLimit::Memory) if evaluated.is_cramped && (goal.is_root() || allotment.is_share) => {
                    return Err(allotment.exceeded());
                }
                Err(_) if !goal.is_root() => {}
                Err(OverLimit::Work) => return Err(scope.failure(OverBudget::Work(work))),
                Err(OverLimit::Memory) => return Err(scope.failure(OverBudget::Bytes(evaluated.room))),
            }
        }
        Ok(given)
    }

    /// Returns whether the goal is left to where an input comes from.
    fn take_step(
        &mut self,
        place: Place,
        prover: &mut Prover,
        goal: &Goal,
    ) -> Result<Result<bool, OverLimit>, Failure> {
        let Goal { relation, row, .. } = goal;
        if goal.is_absent {
            let absence = prover.absence(relation, row, if goal.is_root() { CHOICES_AT_ROOT } else { CHOICES });
            if goal.is_root() && !self.may_have_rows && absence.as_ref().is_ok_and(|absence| absence.has_rows) {
                let cut = self.cluster.at.cut;
                return Err(Failure::RowExists(format!(
                    "`{relation}` has such a row at cut {cut}; ask without `absent`"
                )));
            }
            return Ok(absence.map(|absence| {
                let is_input = absence.is_input && relation != clock::NAME;
                self.tree.settle_absent(place, goal, absence);
                is_input
            }));
        }
        match prover.step(relation, &Vec::from_iter(row.iter().flatten().cloned())) {
            Ok(Some(Step::Derived(derivation))) => self.tree.settle_derived(place, goal, derivation),
            Ok(Some(Step::Given)) if relation == clock::NAME => self.tree.settle_time(goal),
            Ok(Some(Step::Given)) => return Ok(Ok(true)),
            Ok(None) if goal.is_root() => return Err(not_there(self.cluster, relation)),
            Ok(None) => panic!("a premise, or a row of a program's stream, does not follow from the rules"),
            Err(limit) => return Ok(Err(limit)),
        }
        Ok(Ok(false))
    }

    /// The node of a row that a source or a program offers.
    fn want_output(&mut self, output: Output, row: Vec<Constant>) -> usize {
        let (_, relation) = self.cluster.network.relation_of(output).expect("no input is a built-in log");
        match output.publisher {
            Publisher::Source(source) => self.tree.add_fact(source, output.relation, row, None),
            publisher => self.tree.want(publisher.into(), &relation.name, row.into_iter().map(Some).collect(), false),
        }
    }

    /// Asks each relation of which an input is the union why it lacks some rows.
    fn look_upstream(
        &mut self,
        place: Place,
        from: &[Wanted],
        rows: &[(Output, cutwater_rows::Changes)],
        goals: &[Goal],
    ) {
        let mut premises = vec![Vec::new(); goals.len()];
        for (&Wanted { output, having }, (_, rows)) in from.iter().zip(rows) {
            let (_, relation) = self.cluster.network.relation_of(output).expect("no input is a built-in log");
            let (first, at) = (self.lacks.len(), Place::from(output.publisher));
            for (goal, premises) in goals.iter().zip(&mut premises) {
                let mut row = goal.row.clone();
                row.resize(relation.columns.len(), None);
                if confine(&mut row, having) {
                    let node = self.tree.want(at, &relation.name, row.clone(), true);
                    premises.push(node);
                    let (tenant_column, is_in_view) = (having.map(|(column, _)| column), place == Place::Query);
                    if is_in_view || matches!(at, Place::Source(_)) {
                        self.lacks.push(Lack { node, output, row, tenant_column, is_in_view });
                    }
                }
            }
            if let Place::Source(id) = at {
                let (lacks, source) = (&self.lacks[first..], &self.cluster.network.sources[id.0].name);
                let matched = Patterns::new(lacks.iter().map(|lack| &*lack.row)).matched_in(rows);
                for (lack, has_rows) in lacks.iter().zip(matched) {
                    let kind = match has_rows {
                        true => StepKind::NoOther { premises: Vec::new(), source: Some(source.clone()) },
                        false => StepKind::Missing { source: source.clone(), position: None, cut: None, time: None },
                    };
                    self.tree.settle(lack.node, kind);
                }
            }
        }
        goals.iter().zip(premises).for_each(|(goal, premises)| self.tree.add_origins(place, goal, premises));
    }
}

/// For each of some rows of an input, the first relation of its union that has it, and the row as it is there. Sources come before programs.
fn origins(evaluated: &Evaluated, input: &str, goals: &[Goal]) -> Vec<(Output, Vec<Constant>)> {
    let Some(width) = goals.first().map(|goal| goal.row.len()) else { return Vec::new() };
    let all = &evaluated.origins[input];
    let ((last, rows), others) = all.split_last().expect("an origin");
    let searched = if is_wider(rows, width) { all } else { others };
    let encoded = Vec::from_iter(goals.iter().map(|goal| Row::encode(goal.row.iter().flatten().map(Constant::value))));
    let mut found = BTreeMap::from_iter(encoded.iter().map(|row| (&row[..], None)));
    for (output, rows) in searched {
        for (_, row) in rows.iter() {
            if let Some(origin) = found.get_mut(row.prefix(width).as_bytes()) {
                origin.get_or_insert((*output, row));
            }
        }
    }
    let origins = encoded.iter().map(|row| found[&row[..]].unwrap_or((*last, Row::from_bytes(row))));
    origins.map(|(output, row)| (output, owned(row))).collect()
}
