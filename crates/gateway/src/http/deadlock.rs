//! Finds a deadlock among producers that hold their sources and follow one another's.
//!
//! A write waits until a cut has what it follows, and no cut has more of a source while a producer holds it. So a holder may wait
//! for a holder, and they for the first. This looks for such a cycle in the wait-for graph, once a write has waited in vain.

use std::collections::{BTreeMap, btree_map::Entry};

use cutwater_protocol::{
    Position,
    log::{Hold, LatestWrite},
};
use cutwater_topology::SourceId;

use crate::{Reply, Request};

/// Whether a producer holds a source, and what it `follows` can be in no cut before it has released that.
pub(super) async fn is_deadlocked<Call: Future<Output = Reply>>(
    source: SourceId,
    producer: String,
    mut follows: Vec<(SourceId, Position)>,
    call: impl Fn(Request) -> Call,
) -> bool {
    let latest = call(Request::LatestWrite { source, tenant: None, producer }).await;
    if !matches!(latest, Reply::LatestWrite(Some(LatestWrite { continued: true, .. }))) {
        return false;
    }
    let mut holds = BTreeMap::<SourceId, Hold>::new();
    while let Some((followed, position)) = follows.pop() {
        let hold = match holds.entry(followed) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => match call(Request::Hold(followed)).await {
                Reply::Hold(hold) => unknown.insert(hold),
                _ => continue,
            },
        };
        if position > hold.stable {
            if followed == source {
                return true;
            }
            follows.append(&mut hold.awaited);
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures_util::FutureExt;

    use super::*;

    /// Each source is held after position 1, and its holder follows these. The write is that of the first one's holder.
    fn check(graph: &[&[(usize, u64)]], is_holder: bool) -> bool {
        let awaited =
            |source: usize| Vec::from_iter(graph[source].iter().map(|&(id, at)| (SourceId(id), Position(at))));
        let call = |request| {
            let latest = LatestWrite {
                earlier: Vec::new(),
                seq: 1,
                position: Position(2),
                mark: Default::default(),
                checkpoint: None,
                continued: is_holder,
            };
            ready(match request {
                Request::Hold(source) => Reply::Hold(Hold { stable: Position(1), awaited: awaited(source.0) }),
                _ => Reply::LatestWrite(Some(latest)),
            })
        };
        is_deadlocked(SourceId(0), "loader".into(), awaited(0), call).now_or_never().unwrap()
    }

    #[test]
    fn only_a_holder_that_waits_for_itself_is_deadlocked() {
        assert!(check(&[&[(0, 3)]], true));
        assert!(check(&[&[(1, 2)], &[(0, 2)]], true));
        assert!(check(&[&[(1, 2), (1, 1)], &[(2, 2)], &[(1, 2), (0, 2)]], true));
        assert!(!check(&[&[(1, 2)], &[(0, 2)]], false));
        assert!(!check(&[&[(1, 2)], &[]], true));
        assert!(!check(&[&[(1, 2)], &[(0, 1)]], true));
        assert!(!check(&[&[(1, 1)], &[(0, 2)]], true));
        assert!(!check(&[&[(1, 2)], &[(2, 2)], &[(1, 2)]], true));
    }
}
