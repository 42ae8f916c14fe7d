//! The rows of any relation of a source or a program, at one cut.
//!
//! What a stream carries is read from it. Any other relation of a program is evaluated from the inputs that it depends on.

use cutwater_api::{RelationRows, status};
use cutwater_datalog::plan::Column;
use cutwater_protocol::examine::Failure;
use cutwater_rows::{Changes, Row};
use cutwater_topology::{Output, Publisher, SourceId};
use serde::{Serialize, Serializer};

use crate::{
    scope::{Scope, find_relation, program_named, to_json},
    task::{Cluster, Wanted},
};

pub(crate) async fn show(cluster: &Cluster, node: &str, name: &str) -> Result<Vec<u8>, Failure> {
    let network = &*cluster.network;
    // A program may have the name of a source that has been removed.
    let program = program_named(network, node);
    if let Some(source) = network.source_named(node).filter(|_| program.is_none()) {
        let (relation, declared) = find_relation(&network.sources[source.0].relations, name, node)?;
        let rows = published(cluster, Output { publisher: Publisher::Source(source), relation }).await;
        return Ok(document(cluster, &[source], &declared.columns, &rows));
    }
    let unknown = || Failure::UnknownRelation(format!("no source or program is called `{node}`"));
    let id = program.ok_or_else(unknown)?;
    let (program, scope) = (&network.programs[&id], Scope::of_program(network, id)?);
    let declared = scope.relation(name, node)?;
    let output = program.plan.outputs().find(|(_, output)| output.name == name).map(|(relation, _)| relation.0);
    let rows = match output {
        Some(relation) => published(cluster, Output { publisher: Publisher::Program(id), relation }).await,
        None => scope.evaluate(cluster, &[name], &[]).await?.rows(name),
    };
    Ok(document(cluster, &program.sources, &declared.columns, &rows))
}

async fn published(cluster: &Cluster, output: Output) -> Changes {
    cluster.load([Wanted { output, having: None }]).await.into_values().next().expect("the rows that were asked for")
}

pub(crate) fn document(cluster: &Cluster, sources: &[SourceId], columns: &[Column], rows: &Changes) -> Vec<u8> {
    let mut rows = Vec::from_iter(rows.iter().map(|(_, row)| JsonRow(row)));
    rows.sort_unstable_by(|a, b| a.0.values().cmp(b.0.values()));
    let column = |column: &Column| status::Column { name: column.name.clone(), r#type: column.kind.to_string() };
    let document = RelationRows {
        cursor: cluster.at.cursor.clone(),
        cut_info: cluster.describe_cut(sources.iter().copied()),
        columns: columns.iter().map(column).collect(),
        rows,
    };
    serde_json::to_vec(&document).expect("every document can be encoded")
}

/// A row that stays encoded until it is written.
struct JsonRow<'a>(Row<'a>);

impl Serialize for JsonRow<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.values().map(to_json))
    }
}
