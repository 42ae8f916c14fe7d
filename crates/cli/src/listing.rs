//! A node as `plan` prints it and as `nodes.json` holds it.

use std::path::PathBuf;

use cutwater_topology::{Catalog, Node, NodeKind, Publisher};
use serde::{Deserialize, Serialize};

/// One entry of `nodes.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Unique in the cluster.
    pub name: String,
    /// `log`, `program`, `query`, `gateway` or `examiner`.
    pub role: String,
    /// Its machine.
    pub host: String,
    /// Where it listens.
    pub port: u16,
    /// Its process, while it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// Where it stores all that it stores. A plan has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dir: Option<PathBuf>,
    /// The sources of which a log server has a replica.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sources: Option<Vec<String>>,
    /// The program of which it is a copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub program: Option<String>,
    /// Where a gateway serves HTTP.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
}

impl Listing {
    pub(crate) fn new(node: &Node, catalog: &Catalog, tls: bool) -> Listing {
        let source = |log: &Publisher| match log {
            Publisher::Source(source) => catalog.source_name(*source).map(String::from),
            _ => None,
        };
        let (role, sources, program) = match &node.kind {
            NodeKind::Log { logs } => ("log", Some(logs.iter().filter_map(source).collect()), None),
            NodeKind::Program { program, .. } => ("program", None, catalog.program(*program).map(|it| it.name.clone())),
            NodeKind::Query { .. } => ("query", None, None),
            NodeKind::Gateway => ("gateway", None, None),
            NodeKind::Examiner => ("examiner", None, None),
            NodeKind::Relay { .. } => ("relay", None, None),
        };
        Listing {
            name: node.name.clone(),
            role: role.to_owned(),
            host: node.host.clone(),
            port: node.port,
            pid: None,
            dir: None,
            sources,
            program,
            url: (node.kind == NodeKind::Gateway).then(|| node.url(tls)),
        }
    }

    /// An array with a node on each line, which suits both `jq` and `grep`.
    pub(crate) fn to_json<'a>(listings: impl IntoIterator<Item = &'a Listing>) -> String {
        let line = |listing| serde_json::to_string(listing).expect("a data folder's path is UTF-8");
        format!("[{}]\n", listings.into_iter().map(line).collect::<Vec<_>>().join(",\n "))
    }
}
