//! Why a row is in an answer: its derivation through the query and, for the operator, through the programs to the sources.
//!
//! The query is evaluated first, and the row is explained down to rows of views. Each of those comes from a source or a
//! program, where it is explained in the same way. Programs are taken downstream first, so each is evaluated once, for all the
//! rows that are wanted of it, and only one is in memory at a time. Last, the sources' logs tell who wrote each fact.
//!
//! A tenant's explanation ends with the query. No program is evaluated for it, and no log is read but the registry.

mod tree;
mod writers;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::Explanation;
use cutwater_datalog::{
    provenance::{Allowance, OverLimit, Prover, Step},
    reference::owned,
};
use cutwater_engine::OverBudget;
use cutwater_plan::{Constant, clock};
use cutwater_protocol::{
    examine::{Failure, Why},
    log,
};
use cutwater_rows::Row;
use cutwater_topology::{Network, Output, Publisher};

use self::tree::{Goal, Place, Tree};
use crate::{
    scope::{Evaluated, Scope, check_row, is_wider, program_named},
    task::Cluster,
};

pub(crate) async fn why(cluster: &Cluster, question: Why, is_operator: bool) -> Result<Vec<u8>, Failure> {
    let Why { tenant, query, program, relation, row, limit } = question;
    let network = &*cluster.network;
    let text = query_text(cluster, &tenant, &query).await?;
    let (place, scope, sources) = match &program {
        None => {
            let scope = Scope::of_query(network, &tenant, &text)?;
            let scope = if is_operator { scope.with_unlimited_inputs() } else { scope };
            let sources = scope.sources(network);
            (Place::Query, scope, sources)
        }
        Some(name) => {
            assert!(is_operator, "only the operator may ask about a program");
            let unknown = || Failure::UnknownRelation(format!("no program is called `{name}`"));
            let id = program_named(network, name).ok_or_else(unknown)?;
            (
                Place::Program(id),
                Scope::of_program(network, id)?,
                network.programs[&id].sources.iter().copied().collect(),
            )
        }
    };
    let root = match &relation {
        Some(name) => scope.relation(name, program.as_ref().unwrap_or(&query))?,
        None => scope.answer(),
    };
    check_row(root, &row)?;

    let memory = if is_operator { u64::MAX } else { scope.memory() };
    let mut explainer = Explainer { cluster, tree: Tree::new(network, limit, memory), is_operator };
    explainer.tree.want(place, &root.name, row);
    explainer.explain(place, &scope).await?;
    // Only a continuation may begin with a row that the relation no longer has.
    if relation.is_none() && explainer.tree.begins_with_subsumed() {
        return Err(not_there(cluster, &root.name));
    }
    while let Some(place @ Place::Program(id)) = explainer.tree.next_place() {
        explainer.explain(place, &Scope::of_program(network, id)?).await?;
    }
    let mut tree = explainer.tree;
    let writers = writers::find(cluster, tree.facts()).await;
    let (cursor, cut_info) = (cluster.at.cursor.clone(), cluster.describe_cut(sources));
    let explanation = Explanation { cursor, cut_info, nodes: tree.finish(&writers) };
    Ok(serde_json::to_vec(&explanation).expect("every document can be encoded"))
}

async fn query_text(cluster: &Cluster, tenant: &str, name: &str) -> Result<String, Failure> {
    let scan = log::Request::Scan { from: (tenant.to_owned(), name.to_owned()), bytes: 0 };
    let Some(log::Reply::Scanned { queries, .. }) = cluster.call(vec![scan]).await.pop() else {
        unreachable!("the reply to a scan")
    };
    let found = queries.into_iter().find(|query| query.tenant == tenant && query.name == name);
    let query = found.ok_or_else(|| Failure::UnknownQuery(name.to_owned()))?;
    match query.known.failure {
        Some(reason) => Err(Failure::QueryFailed(format!("the query `{name}` has failed: {reason}"))),
        None if query.known.has_parameters => Err(Failure::HasParameters(name.to_owned())),
        None if !cluster.includes(query.known.id) => Err(Failure::Gone),
        None => Ok(query.text),
    }
}

fn not_there(cluster: &Cluster, relation: &str) -> Failure {
    let help = "for a row that a diff deleted, ask at the cursor before that diff";
    Failure::UnknownRow(format!("`{relation}` has no such row at cut {}; {help}", cluster.at.cut))
}

struct Explainer<'c> {
    cluster: &'c Cluster,
    tree: Tree<'c>,
    is_operator: bool,
}

impl Explainer<'_> {
    /// Explains all the rows that are wanted of a query or a program, down to its inputs.
    async fn explain(&mut self, place: Place, scope: &Scope<'_>) -> Result<(), Failure> {
        let relations = Vec::from_iter(BTreeSet::from_iter(self.tree.goals(place).map(|goal| &*goal.relation)));
        let goals = Vec::from_iter(self.tree.goals(place).map(|goal| (&*goal.relation, &*goal.row)));
        let evaluated = scope.evaluate(self.cluster, &relations, &scope.rules.restrictions(&goals)).await?;
        let given = self.prove(place, scope, &evaluated)?;
        let network = &self.cluster.network;
        for (input, goals) in given {
            let origins = origins(&evaluated, &input, &goals);
            for (goal, (origin, row)) in goals.into_iter().zip(origins) {
                let origin = self.is_operator.then(|| self.want_output(network, origin, row));
                self.tree.settle_input(place, goal, origin);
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
        let (work, patience) = (scope.search_work, self.cluster.patience.clone());
        let allowance = Allowance::new(work, evaluated.room, move || patience.times() > 0);
        let mut prover = Prover::new(&scope.rules, &evaluated.plan, &evaluated.tables, allowance);
        let mut given = BTreeMap::<_, Vec<_>>::new();
        while let Some(goal) = self.tree.next_goal(place) {
            match prover.step(&goal.relation, &goal.row) {
                Ok(Some(Step::Derived(derivation))) => self.tree.settle_derived(place, goal, derivation),
                Ok(Some(Step::Given)) if goal.relation == clock::NAME => self.tree.settle_time(goal),
                Ok(Some(Step::Given)) => given.entry(goal.relation.clone()).or_default().push(goal),
                Ok(None) if goal.is_root() => return Err(not_there(self.cluster, &goal.relation)),
                Ok(None) => panic!("a premise, or a row of a program's stream, does not follow from the rules"),
                Err(_) if !goal.is_root() => {}
                Err(OverLimit::Work) => return Err(scope.failure(OverBudget::Work(work))),
                Err(OverLimit::Memory) => return Err(scope.failure(OverBudget::Bytes(evaluated.room))),
            }
        }
        Ok(given)
    }

    /// The node of a row that a source or a program offers.
    fn want_output(&mut self, network: &Network, output: Output, row: Vec<Constant>) -> usize {
        match output.publisher {
            Publisher::Source(source) => self.tree.add_fact(source, output.relation, row),
            Publisher::Program(id) => {
                let relation = &network.programs[&id].plan.relations[output.relation];
                self.tree.want(Place::Program(id), &relation.name, row)
            }
            Publisher::Cuts | Publisher::Registry => unreachable!("no input is a built-in log"),
        }
    }
}

/// For each of some rows of an input, the first relation of its union that has it, and the row as it is there. Sources come before programs.
fn origins(evaluated: &Evaluated, input: &str, goals: &[Goal]) -> Vec<(Output, Vec<Constant>)> {
    let (all, width) = (&evaluated.origins[input], goals[0].row.len());
    let ((last, rows), others) = all.split_last().expect("an origin");
    let searched = if is_wider(rows, width) { all } else { others };
    let encoded = Vec::from_iter(goals.iter().map(|goal| Row::encode(goal.row.iter().map(Constant::value))));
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
