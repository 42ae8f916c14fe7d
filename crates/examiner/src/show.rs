//! The rows of any relation of a source or a program, at one cut.
//!
//! What a stream carries is read from it. Any other relation of a program is evaluated from the inputs that it depends on.

use cutwater_protocol::examine::Failure;
use cutwater_rows::Changes;
use cutwater_topology::{Output, Publisher, Shard};

use crate::{
    document::Document,
    scope::{Scope, find_relation, program_named},
    task::{Cluster, Wanted},
};

pub(crate) async fn show(cluster: &Cluster, node: &str, name: &str) -> Result<Document, Failure> {
    let network = &*cluster.network;
    // A program may have the name of a source that has been removed.
    let program = program_named(network, node);
    if let Some(source) = network.source_named(node).filter(|_| program.is_none()) {
        let (relation, declared) = find_relation(&network.sources[source.0].relations, name, node)?;
        let rows = published(cluster, Output { publisher: Publisher::Source(source), relation }).await;
        return Ok(Document::of_rows(cluster, &[source], &declared.columns, &rows));
    }
    let unknown = || Failure::UnknownRelation(format!("no source or program is called `{node}`"));
    let id = program.ok_or_else(unknown)?;
    let (program, scope) = (&network.programs[&id], Scope::of_program(network, id, Shard::OPERATOR)?);
    let declared = scope.relation(name, node)?;
    let output = program.plan.outputs().find(|(_, output)| output.name == name).map(|(relation, _)| relation.0);
    let rows = match output {
        Some(relation) => published(cluster, Output { publisher: Publisher::Program(id), relation }).await,
        None => scope.evaluate(cluster, &[name]).await?.rows(name),
    };
    Ok(Document::of_rows(cluster, &program.sources, &declared.columns, &rows))
}

async fn published(cluster: &Cluster, output: Output) -> Changes {
    cluster.load([Wanted { output, having: None }]).await.into_values().next().expect("the rows that were asked for")
}
