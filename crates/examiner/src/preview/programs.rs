//! The programs that a network would rebuild, evaluated in turn at the cut.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::RelationId;
use cutwater_protocol::examine::Failure;
use cutwater_rows::Changes;
use cutwater_topology::{Network, Outage, Output, Program, ProgramId, Publisher};

use super::trial::Trial;
use crate::task::{Cluster, Wanted};

/// The rows of some relations of the present network and of the next. What both have is the same in both.
#[derive(Default)]
pub(super) struct Relations(BTreeMap<Output, Vec<Changes>>);

impl Relations {
    /// Loads those that it lacks. One that no stream has yet is empty.
    pub async fn load(&mut self, cluster: &Cluster, outputs: impl IntoIterator<Item = &Output>) -> Result<(), Failure> {
        let present = &cluster.network;
        let is_published = |output: &&Output| match output.publisher {
            Publisher::Source(id) => present.sources.get(id.0).is_some_and(|it| output.relation < it.relations.len()),
            Publisher::Program(id) => present.programs.contains_key(&id),
            Publisher::Cuts | Publisher::Registry => true,
        };
        let missing = outputs.into_iter().filter(is_published).filter(|output| !self.0.contains_key(output));
        let missing = Vec::from_iter(missing.map(|&output| Wanted { output, having: None }));
        let loaded = cluster.load_at(missing, cluster.at.cut).await?;
        self.0.extend(loaded.into_iter().map(|(wanted, rows)| (wanted.output, vec![rows])));
        Ok(())
    }

    /// The rows of each in turn, with so many of their `next` columns. A row of their union may come several times.
    pub fn rows<'a>(
        &self,
        next: &Network,
        outputs: impl IntoIterator<Item = &'a Output>,
        width: usize,
    ) -> Vec<Changes> {
        let lists = |&output| self.0.get(&output).into_iter().flatten().map(move |rows| next.fit(output, width, rows));
        outputs.into_iter().flat_map(lists).collect()
    }
}

/// Returns at least those relations of the new programs that views have. Any other is dropped after its last reader.
pub(super) async fn evaluate(cluster: &Cluster, next: &Network, outage: &Outage) -> Result<Relations, Failure> {
    let rebuilt =
        || next.programs.iter().filter(|&(id, _)| !cluster.network.programs.contains_key(id) && !outage.includes(*id));
    let in_views = BTreeSet::from_iter(next.views.values().flat_map(|view| &view.from));
    let last_reader = BTreeMap::from_iter(rebuilt().flat_map(|(&id, it)| inputs(it).map(move |input| (input, id))));
    let mut relations = Relations::default();
    for (&id, program) in Vec::from_iter(rebuilt()) {
        relations.load(cluster, Vec::from_iter(inputs(program))).await?;
        run(cluster, next, id, &mut relations)?;
        relations.0.retain(|output, _| in_views.contains(output) || last_reader.get(output) > Some(&id));
    }
    Ok(relations)
}

fn inputs(program: &Program) -> impl Iterator<Item = &Output> {
    program.inputs.iter().flat_map(|(_, from)| from)
}

/// With the evaluator that its copies would have, and within their memory and work.
fn run(cluster: &Cluster, next: &Network, id: ProgramId, relations: &mut Relations) -> Result<(), Failure> {
    let program = &next.programs[&id];
    let rows = |(input, from): &(RelationId, Vec<Output>)| {
        let lists = relations.rows(next, from, program.plan.relations[input.0].columns.len());
        Vec::from_iter(lists.into_iter().map(|rows| (*input, rows)))
    };
    let input = Vec::from_iter(program.inputs.iter().flat_map(rows));
    for (relation, rows) in Trial::new(cluster, program).step(input)? {
        let output = Output { publisher: Publisher::Program(id), relation: relation.0 };
        relations.0.entry(output).or_default().push(rows);
    }
    Ok(())
}
