//! Refusing a position that a restore has undone, by the `history` that came with it.
//!
//! A claim *vouches* for the positions of its source up to its own. Such a position stands exactly if the log still has it
//! as it was under the claim's mark, whatever the epoch. Of any other position the history does not know, as that may have been
//! written since. It is refused if the history shows any restore at all, as it cannot be told from one that was undone.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::{
    ErrorCode,
    history::{self, Claim, Item},
};
use cutwater_protocol::{Mark, Position};
use cutwater_topology::{Network, SourceId};
use futures_util::future::try_join_all;

use super::AppState;
use crate::{Refusal, Reply, Request};

/// The log is asked once for each mark, so a request may name no more for one source.
const MARKS_PER_SOURCE: usize = 8;

/// The epoch for the histories of a source's positions. A gateway takes writes before it has heard a cut, and then asks the leader.
pub(super) async fn epoch(app: &AppState, source: SourceId) -> u32 {
    if app.epoch() == 0
        && let Reply::Epoch(Some(epoch)) = app.role.call(Request::Epoch(source)).await
    {
        return epoch.digest();
    }
    app.epoch()
}

/// The history of one position that a source's leader has just given.
pub(super) fn of(
    app: &AppState,
    epoch: u32,
    source: SourceId,
    Position(position): Position,
    Mark(mark): Mark,
) -> String {
    let network = app.network();
    history::to_string(epoch, [Claim { source: &network.sources[source.0].name, position, mark }])
}

/// Refuses a write unless its producer's write before it stands. The `seq` cannot tell: after a restore, another producer
/// of that name may have come to the same one.
pub(super) async fn check_previous(app: &AppState, source: SourceId, previous: &str) -> Result<(), Refusal> {
    let name = app.network().sources[source.0].name.clone();
    let own = |item| match item {
        Item::Claim(Claim { source, position, .. }) if *source == *name => Some(position),
        _ => None,
    };
    let Some(position) = history::parse(previous).flatten().filter_map(own).max() else {
        let why = format!("`previous` must be the `history` of a write to `{name}`");
        return Err(Refusal::new(ErrorCode::BadBody, why));
    };
    check(app, &[(source, Position(position))], Some(previous), false).await.map_err(|refusal| match refusal.code {
        ErrorCode::PositionGone => Refusal::new(
            ErrorCode::SeqConflict,
            format!("a restore has undone this producer's write `{name}:{position}`; read its latest write, and go on from there with a new producer"),
        ),
        _ => refusal,
    })
}

/// Refuses unless all these positions stand. If the caller `confirms` the gateway's cuts afterwards, those may tell.
pub(super) async fn check(
    app: &AppState,
    positions: &[(SourceId, Position)],
    history: Option<&str>,
    confirms: bool,
) -> Result<(), Refusal> {
    let Some(history) = history else { return Ok(()) };
    let needed = needed(&app.network(), app.epoch(), positions, history)?;
    let stands = async |((source, mark), position)| {
        let request = Request::Reach { source, mark, enough: confirms.then_some(position) };
        match app.role.call(request).await {
            Reply::Reach(reach) if reach >= position => Ok(()),
            Reply::Reach(_) => {
                // A source's log knows nothing of a tenant's revocations.
                if confirms {
                    app.role.confirm_catalog().await?;
                }
                Err(gone(&format!("`{}:{}`", app.network().sources[source.0].name, position.0)))
            }
            other => Err(other.into_refusal()),
        }
    };
    try_join_all(needed.into_iter().map(stands)).await.map(drop)
}

/// How far each log must still be as it was under a mark.
fn needed(
    network: &Network,
    epoch: u32,
    positions: &[(SourceId, Position)],
    history: &str,
) -> Result<BTreeMap<(SourceId, Mark), Position>, Refusal> {
    let malformed = |why| Refusal::new(ErrorCode::BadRequest, why);
    let (mut claims, mut is_foreign) = (BTreeMap::<_, BTreeSet<_>>::new(), false);
    for item in history::parse(history) {
        match item.ok_or_else(|| malformed("that is no `history`; send the one that came with the positions"))? {
            Item::Epoch(given) => is_foreign |= given != epoch && given != 0 && epoch != 0,
            Item::Claim(Claim { source, position, mark }) => match network.source_named(source) {
                Some(source) => _ = claims.entry(source).or_default().insert((Position(position), Mark(mark))),
                None => is_foreign = true,
            },
        }
    }
    // No leader answers for a source that has been removed, and nothing is written to it again.
    let is_live = |source: SourceId| !network.sources[source.0].is_removed;
    let (mut needed, mut is_all_vouched_for) = (BTreeMap::new(), true);
    let mut need = |source, mark, position: Position| {
        let known = needed.entry((source, mark)).or_insert(position);
        *known = position.max(*known);
    };
    for &(source, position) in positions.iter().filter(|&&(source, position)| is_live(source) && position.0 > 0) {
        let later = claims.get(&source).into_iter().flat_map(|claims| claims.range((position, Mark::NONE)..));
        let Some(&(nearest, _)) = later.clone().next() else {
            if is_foreign {
                return Err(gone(&format!("what came before `{}:{}`", network.sources[source.0].name, position.0)));
            }
            is_all_vouched_for = false;
            continue;
        };
        later.take_while(|&&(at, _)| at == nearest).for_each(|&(_, mark)| need(source, mark, position));
    }
    for (&source, claims) in claims.iter().filter(|&(&source, _)| !is_all_vouched_for && is_live(source)) {
        claims.iter().for_each(|&(position, mark)| need(source, mark, position));
    }
    needed.retain(|_, position| position.0 > 0);
    let marks_of = |source| needed.range((source, Mark::NONE)..=(source, Mark(u32::MAX))).count();
    if claims.keys().any(|&source| marks_of(source) > MARKS_PER_SOURCE) {
        return Err(malformed("this joins too many histories; send only those that came with the positions"));
    }
    Ok(needed)
}

fn gone(what: &str) -> Refusal {
    let why =
        format!("by its `history`, a restore has undone {what}, or that is of another cluster; read or write anew");
    Refusal::new(ErrorCode::PositionGone, why)
}

#[cfg(test)]
mod tests {
    use cutwater_topology::Definition;

    use super::*;

    /// What must stand for `a:5` in the epoch 1, as source, position and mark.
    fn needed_for(history: &str) -> Result<Vec<(usize, u64, u32)>, ErrorCode> {
        let definition =
            Definition::new("sources.a.schema = 's.dl'\nsources.b.schema = 's.dl'", [("s.dl", ".decl f()")]);
        let needed = needed(&Network::check(&definition).unwrap(), 1, &[(SourceId(0), Position(5))], history);
        let flat = |((source, mark), position): ((SourceId, Mark), Position)| (source.0, position.0, mark.0);
        needed.map(|needed| needed.into_iter().map(flat).collect()).map_err(|refusal| refusal.code)
    }

    #[test]
    fn a_position_is_judged_by_the_nearest_claims_that_vouch_for_it_in_any_epoch() {
        assert_eq!(needed_for("2,a:7:1,b:9:2"), Ok(vec![(0, 5, 1)]));
        assert_eq!(needed_for("1,a:9:3,a:4:4,2,a:5:1,a:5:2,gone:1:1"), Ok(vec![(0, 5, 1), (0, 5, 2)]));
    }

    #[test]
    fn a_position_that_no_claim_vouches_for_needs_the_whole_history_to_stand() {
        assert_eq!(needed_for("1,a:4:1,b:9:2"), Ok(vec![(0, 4, 1), (1, 9, 2)]));
        assert_eq!([needed_for(""), needed_for("0,a:0:0")], [Ok(vec![]), Ok(vec![])]);
        assert_eq!(["2,a:4:1", "1,gone:1:1"].map(needed_for), [(); 2].map(|()| Err(ErrorCode::PositionGone)));
    }

    #[test]
    fn what_is_no_history_or_joins_too_many_is_refused() {
        let many = String::from_iter((0..=MARKS_PER_SOURCE).map(|mark| format!("a:5:{mark},")));
        assert_eq!(["a:5", "none", &many].map(needed_for), [(); 3].map(|()| Err(ErrorCode::BadRequest)));
    }
}
