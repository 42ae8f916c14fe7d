//! Tells a host that has missed the registry's moves from one of a history that was put back to before them.
//!
//! Both have the cluster's id, and the registry's earlier places. But only the second can have heard all three replicas at those
//! places *after* one of them had begun elsewhere. So a host keeps two times in its folder, and a [call](super::calls) has one.

use std::{io, sync::Arc, time::SystemTime};

use cutwater_runtime::{AddressBook, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::{data_dir::DataDir, saver::Saver};

/// Since when a host has had a replica of the registry that has moved there.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    replica: NodeId,
    incarnation: Incarnation,
    at: SystemTime,
}

impl Arrival {
    /// Whether it is of a move that these places lack, though that came before some time.
    pub fn was_missed(self, known: &AddressBook, by: Option<SystemTime>) -> bool {
        self.incarnation > known.incarnation(self.replica) && by > Some(self.at)
    }
}

/// What a host has seen of the registry. If its file is lost, the host only follows more calls.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    arrival: Option<Arrival>,
    /// How many moves of the registry's replicas it knows of.
    moves: u32,
    /// When it first heard all three at those places, in the latest run of `up` in which it did.
    whole_at: Option<SystemTime>,
}

/// That, on its way to the disk.
pub struct Sightings {
    seen: Seen,
    has_heard_whole: bool,
    file: Arc<Saver<Seen>>,
}

impl Sightings {
    pub fn recover(data: &DataDir) -> io::Result<Sightings> {
        let (seen, data) = (data.sightings().unwrap_or_default(), data.clone());
        // A full disk is reported by others.
        let file = Saver::start(move |seen: &Seen| data.save_sightings(seen).or(Ok(())))?;
        Ok(Sightings { seen, has_heard_whole: false, file })
    }

    pub fn arrival(&self) -> Option<Arrival> {
        self.seen.arrival
    }

    /// Takes note of the registry's places as this host knows them, and of whether it hears all three replicas there.
    pub fn update(&mut self, now: SystemTime, host: &str, registry: &AddressBook, is_whole: bool) {
        let here = registry.iter().find(|(_, it)| it.host == host && it.incarnation > Incarnation(0));
        let arrival = here.map(|(replica, address)| {
            let earlier = self.seen.arrival.filter(|it| (it.replica, it.incarnation) == (replica, address.incarnation));
            earlier.unwrap_or(Arrival { replica, incarnation: address.incarnation, at: now })
        });
        let is_spread = registry.iter().any(|(_, replica)| replica.host != host);
        let moves = registry.iter().map(|(_, replica)| replica.incarnation.0).sum();
        let is_same = moves == self.seen.moves;
        self.has_heard_whole &= is_same;
        let is_first = is_same && is_whole && is_spread && !std::mem::replace(&mut self.has_heard_whole, true);
        let whole_at = if is_first { Some(now) } else { self.seen.whole_at.filter(|_| is_same) };
        let seen = Seen { arrival, moves, whole_at };
        if std::mem::replace(&mut self.seen, seen) != seen {
            self.file.save(seen);
        }
    }

    /// Whether a caller's replica is of a move that this host's history, with these places, has undone.
    pub fn is_undone(&self, arrival: Arrival, known: &AddressBook) -> bool {
        arrival.was_missed(known, self.seen.whole_at)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cutwater_runtime::Address;

    use super::*;

    /// The registry's places, once so many replicas have moved.
    fn places(moved: usize) -> AddressBook {
        let place = |id| Address { host: format!("{id}"), port: 0, incarnation: Incarnation((id < moved).into()) };
        (0..3).map(|id| (NodeId(id), place(id))).collect()
    }

    /// Whether a host that heard its whole registry at this second, and then knows of these moves, refuses a replica that arrived at second 5.
    fn refuses(whole_at: u64, moved: usize) -> bool {
        let (folder, at) =
            (tempfile::tempdir().unwrap(), |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
        let data = DataDir(folder.path().to_owned());
        let mut sightings = Sightings::recover(&data).unwrap();
        sightings.update(at(whole_at), "0", &places(0), true);
        sightings.update(at(20), "0", &places(moved), moved == 0);
        sightings.is_undone(Arrival { replica: NodeId(2), incarnation: Incarnation(1), at: at(5) }, &places(moved))
    }

    #[test]
    fn a_move_is_undone_only_if_the_places_that_a_host_knows_were_whole_after_it() {
        assert_eq!([refuses(10, 0), refuses(1, 0), refuses(10, 1)], [true, false, false]);
    }

    #[test]
    #[should_panic(expected = "bug 167")]
    fn known_issue_a_host_that_was_put_back_follows_no_replica_that_has_moved_on_since() {
        assert!(refuses(1, 0), "bug 167: it sees just what a host that has missed that move sees");
    }
}
