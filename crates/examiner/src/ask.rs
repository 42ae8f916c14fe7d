//! The answer of a query that is not registered, at one cut.

use cutwater_protocol::examine::Failure;
use cutwater_topology::Shard;

use crate::{document::Document, scope::Scope, task::Cluster};

pub(crate) async fn ask(cluster: &Cluster, asker: &str, text: &str) -> Result<Document, Failure> {
    let scope = Scope::of_query(&cluster.network, asker, text)?;
    let scope = if asker == Shard::OPERATOR { scope.with_unlimited_inputs() } else { scope };
    let answer = scope.answer();
    let rows = scope.evaluate(cluster, &[&answer.name]).await?.rows(&answer.name);
    Ok(Document::of_rows(cluster, &Vec::from_iter(scope.sources(&cluster.network)), &answer.columns, &rows))
}
