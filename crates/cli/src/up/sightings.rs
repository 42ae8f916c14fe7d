//! Tells a host that has missed the registry's moves from one of a history that was put back to before them.
//!
//! Both have the cluster's id, and the registry's earlier places. But only the second can have heard all three replicas at those
//! places *after* one of them had begun elsewhere. So a host keeps in its folder when it heard that, and when each
//! replica that has moved began. A [call](super::calls) has the latter, and so hands them on to the hosts that get a replica next.

use std::{cmp::Reverse, io, sync::Arc, time::SystemTime};

use cutwater_runtime::{AddressBook, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::{data_dir::DataDir, saver::Saver};

/// So many of the latest are kept, which fit a datagram.
const MAX_ARRIVALS: usize = 48;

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
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// Those of its own history that it knows of, the latest first.
    #[serde(default)]
    arrivals: Vec<Arrival>,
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

    pub fn arrivals(&self) -> &[Arrival] {
        &self.seen.arrivals
    }

    /// Takes note of the registry's places as this host knows them, of whether it hears all three replicas there, and of what it was
    /// `told` by callers that know the same places.
    pub fn update(&mut self, now: SystemTime, host: &str, registry: &AddressBook, is_whole: bool, told: &[Arrival]) {
        let here = registry.iter().filter(|(_, it)| it.host == host && it.incarnation > Incarnation(0));
        let own = here.map(|(replica, address)| Arrival { replica, incarnation: address.incarnation, at: now });
        let all = self.seen.arrivals.iter().chain(told).copied().chain(own);
        let mut arrivals = Vec::from_iter(all.filter(|it| it.incarnation <= registry.incarnation(it.replica)));
        arrivals.sort_by_key(|it| (it.replica, it.incarnation, it.at));
        arrivals.dedup_by_key(|it| (it.replica, it.incarnation));
        arrivals.sort_by_key(|it| Reverse(it.at));
        arrivals.truncate(MAX_ARRIVALS);
        let is_spread = registry.iter().any(|(_, replica)| replica.host != host);
        let moves = registry.iter().map(|(_, replica)| replica.incarnation.0).sum();
        let is_same = moves == self.seen.moves;
        self.has_heard_whole &= is_same;
        let is_first = is_same && is_whole && is_spread && !std::mem::replace(&mut self.has_heard_whole, true);
        let whole_at = if is_first { Some(now) } else { self.seen.whole_at.filter(|_| is_same) };
        let seen = Seen { arrivals, moves, whole_at };
        if self.seen != seen {
            self.seen = seen.clone();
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
        sightings.update(at(whole_at), "0", &places(0), true, &[]);
        sightings.update(at(20), "0", &places(moved), moved == 0, &[]);
        sightings.is_undone(Arrival { replica: NodeId(2), incarnation: Incarnation(1), at: at(5) }, &places(moved))
    }

    #[test]
    fn a_move_is_undone_only_if_the_places_that_a_host_knows_were_whole_after_it() {
        assert_eq!([refuses(10, 0), refuses(1, 0), refuses(10, 1)], [true, false, false]);
    }

    #[test]
    fn a_host_that_was_put_back_follows_no_replica_that_has_moved_on_since() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [mut put_back, mut second, mut third] =
            folders.each_ref().map(|folder| Sightings::recover(&DataDir(folder.path().to_owned())).unwrap());
        let moved_to = |host: &str, times| {
            AddressBook::from_iter([(
                NodeId(0),
                Address { host: host.into(), port: 0, incarnation: Incarnation(times) },
            )])
        };
        second.update(at(5), "second", &moved_to("second", 1), true, &[]);
        put_back.update(at(10), "0", &places(0), true, &[]);
        third.update(at(12), "third", &moved_to("second", 1), true, second.arrivals());
        third.update(at(15), "third", &moved_to("third", 2), true, &[]);
        let undone = third.arrivals().iter().map(|&arrival| put_back.is_undone(arrival, &places(0)));
        assert_eq!(Vec::from_iter(undone), [false, true]);

        third.update(at(20), "third", &places(0), true, &[]);
        assert!(third.arrivals().is_empty(), "a host that has gone back forgets the moves");
    }
}
