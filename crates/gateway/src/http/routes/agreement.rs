//! Waits for the log servers to find that the catalog has lost no source or relation.
//!
//! If the registry has been put back from a copy, their folders may have sources and relations that it lacks, until they have put those
//! back. Their ids must not be given out meanwhile, nor a backup be taken without their names. Most servers of a set have recorded
//! whatever has taken a write, so the word of most of them is enough.

use std::{sync::Arc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_protocol::{log::Status, report::SOURCES_AGREED};
use cutwater_runtime::NodeId;
use cutwater_topology::{Catalog, Network, NodeKind, Publisher, SourceId};
use tokio::time::{Instant, sleep};

use super::{revisions::latest_catalog, status};
use crate::{Refusal, http::AppState};

const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The latest catalog, once the servers of each of the `logs` that matter by it have agreed with it.
pub(super) async fn agreed_catalog(
    app: &AppState,
    logs: impl Fn(&Catalog) -> Vec<Publisher>,
) -> Result<Arc<Catalog>, Refusal> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let catalog = latest_catalog(app).await?;
        let logs = logs(&catalog);
        if logs.is_empty() {
            return Ok(catalog);
        }
        match check(&catalog, &status::fetch(app).await?, &logs) {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            verdict => return verdict.map(|()| catalog),
        }
    }
}

/// A log of each set of servers.
pub(super) fn all_sets(catalog: &Catalog) -> Vec<Publisher> {
    let first_log = |kind: &NodeKind| if let NodeKind::Log { logs } = kind { logs.first().copied() } else { None };
    catalog.layout.iter().filter_map(|(_, node)| first_log(&node.kind)).collect()
}

/// The logs whose servers may know of an id that a network would be given. For a new source that can be any.
pub(super) fn logs_concerned(catalog: &Catalog, network: &Network) -> Vec<Publisher> {
    if !network.sources.iter().all(|source| catalog.knows_source(&source.name)) {
        return all_sets(catalog);
    }
    let extended = network.sources.iter().filter(|source| catalog.lacks_relation_of(source));
    let id = |name: &str| (0..).map(SourceId).find(|&id| catalog.source_name(id) == Some(name));
    extended.filter_map(|source| id(&source.name)).map(Publisher::Source).collect()
}

fn check(catalog: &Catalog, status: &Status, logs: &[Publisher]) -> Result<(), Refusal> {
    let digest = catalog.source_table_digest();
    let has_agreed = |server: NodeId| {
        status.of(server).is_some_and(|last| {
            match last.report.counters.iter().find(|(name, _)| name == SOURCES_AGREED) {
                Some(&(_, agreed)) => agreed == digest,
                // That is all that version 0.4.0 says.
                None => last.report.progress.is_some() && last.report.catalog <= catalog.version,
            }
        })
    };
    for &log in logs {
        let servers = catalog.layout.copies(log);
        let awaited = servers.iter().filter(|&&server| !has_agreed(server));
        let awaited = Vec::from_iter(awaited.map(|&server| format!("`{}`", catalog.layout.node(server).name)));
        if 2 * awaited.len() > servers.len() {
            let detail = format!(
                "{} have yet to find that the catalog lacks none of their sources and relations; start them, and send the request again",
                awaited.join(", ")
            );
            return Err(Refusal::new(ErrorCode::Unavailable, detail));
        }
    }
    Ok(())
}
