//! The answer of a query that is not registered, at one cut.

use cutwater_protocol::examine::Failure;
use cutwater_topology::Catalog;

use crate::{document::Document, scope::Scope, task::Cluster};

pub(crate) async fn ask(cluster: &Cluster, catalog: &Catalog, asker: &str, text: &str) -> Result<Document, Failure> {
    let scope = Scope::of_query(&cluster.network, asker, text)?.asked_by(asker, &cluster.network, catalog)?;
    let answer = scope.answer();
    let rows = scope.evaluate(cluster, &[&answer.name]).await?.rows(&answer.name);
    Ok(Document::of_rows(cluster, &Vec::from_iter(scope.sources(&cluster.network)), &answer.columns, &rows))
}
