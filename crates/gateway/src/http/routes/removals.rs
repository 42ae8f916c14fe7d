//! The facts that a network would drop, as the sources' logs count them now. A rollout counts again before its commit.

use cutwater_api::ErrorCode;
use cutwater_topology::{HasFacts, Network, SourceId};
use futures_util::future::join_all;

use crate::{Refusal, Reply, Request, http::AppState};

/// The relations that the `next` network lacks and that may have rows, as `SOURCE.RELATION`. One whose log does not answer has no count.
pub(super) async fn dropped_facts(app: &AppState, present: &Network, next: &Network) -> Vec<(String, Option<u64>)> {
    let count = |source| async move {
        let lost = present.relations_lost_in(next, source);
        let reply = if lost.is_empty() { None } else { Some(app.role.call(Request::CountRows(source)).await) };
        Vec::from_iter(lost.into_iter().filter_map(|relation| {
            let rows = if let Some(Reply::RowCounts(counts)) = &reply { Some(*counts.get(&relation)?) } else { None };
            Some((present.relation_path(source, relation), rows))
        }))
    };
    join_all((0..present.sources.len()).map(SourceId).map(count)).await.concat()
}

/// Refuses a network unless it is known to drop none.
pub(super) async fn spare_facts(app: &AppState, present: &Network, next: &Network) -> Result<(), Refusal> {
    let dropped = dropped_facts(app, present, next).await;
    let counted = Vec::from_iter(dropped.iter().filter_map(|(relation, rows)| Some((relation.clone(), (*rows)?))));
    if !counted.is_empty() {
        return Err(Refusal::new(ErrorCode::HasFacts, HasFacts(&counted).to_string()));
    }
    let Some((relation, _)) = dropped.first() else { return Ok(()) };
    let why = format!(
        "it would remove `{relation}`, whose log does not say whether that has rows. Apply it when the log is back, or give \
         `--drop-facts`"
    );
    Err(Refusal::new(ErrorCode::Unavailable, why))
}
