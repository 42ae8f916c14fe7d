//! The fence: how a replica moves to another host without a change of Raft's members.
//!
//! The newcomer takes its predecessor's seat under a higher incarnation, and [recovers](super::recovery) as after the loss of a
//! disk. The predecessor may run on, even as the leader, and must never again be part of a majority. Raft's own changes of
//! membership cannot do that here, as a replica would read who its peers are from a disk that may be old. The rules are:
//!
//! 1. A server writes a higher incarnation to its disk, and drops its link to the lower, before it acts on the news.
//! 2. Servers tell one another all the moves that they know, ahead of any request for recovery and any answer.
//! 3. A recovering replica forgets the answer of one that has since moved.
//! 4. The newcomer takes a later [tenure](super::tenure) than its predecessor. Otherwise its mates could each forget the move in
//!    turn, and recover from the other before that one knew.
//! 5. A server knows all the moves in its layout.
//! 6. Of a log's replicas, one moves at a time. That is for whoever changes the layout to ensure.
//!
//! Rule 6 does not hold across a put-back of all folders to before two moves. The two newcomers of the history that was undone may
//! come up again, and dial the third replica. If it believed them, it would make a majority with them, and its mates another. But
//! a real newcomer's mates take no tenure without it, and hand on its move with theirs. So a server does not answer a hello that
//! has news of several moves, if it knows a later tenure of one of the sender's mates than the sender does. That is as safe as any
//! partition, and ends when the server learns of the moves from its catalog. A move to another place than the known one, under the
//! same incarnation, is news too. A blank server knows no tenures, so it goes by those in every hello, and waits a while for them.
//!
//! Nor does it answer one if its folder was [refilled](super::identity) after such a move. It was so from a predecessor, and the
//! newcomers, which have only restarted, would give up their history for that one's. They wait until its folder is empty.

use std::io;

use cutwater_runtime::{Address, AddressBook, Io, NodeId};

use crate::storage::small_file;

const FILE: &str = "moved-servers";

/// What one log server knows of those that have moved.
pub(super) struct Fence {
    /// As it is on the disk.
    moved: AddressBook,
}

impl Fence {
    /// Reads the disk. A damaged file counts as an old one.
    pub(super) fn recover(io: &mut dyn Io) -> io::Result<Self> {
        let moved: AddressBook = small_file::read(&*io.disk(), FILE)?.unwrap_or_default();
        moved.iter().for_each(|(node, address)| io.set_address(node, address));
        Ok(Fence { moved })
    }

    pub(super) fn moved(&self) -> &AddressBook {
        &self.moved
    }

    /// Those of some moves that are later than the known ones, or that another history has made in their stead.
    pub(super) fn unknown<'a>(&'a self, moves: &'a AddressBook) -> impl Iterator<Item = (NodeId, &'a Address)> {
        moves.iter().filter(|&(node, to)| {
            self.moved.get(node).is_none_or(|known| to.incarnation >= known.incarnation && to != known)
        })
    }

    /// Takes some addresses, and returns the servers of which they are news. It waits for the disk, which a move is rare
    /// enough for.
    pub(super) fn learn(&mut self, io: &mut dyn Io, addresses: &AddressBook) -> io::Result<Vec<NodeId>> {
        let is_news = |&(node, address): &(NodeId, &Address)| address.incarnation > self.moved.incarnation(node);
        let news = Vec::from_iter(addresses.iter().filter(is_news));
        for &(node, address) in &news {
            self.moved.learn(node, address);
            io.set_address(node, address);
        }
        if !news.is_empty() {
            small_file::write(&*io.disk(), FILE, &self.moved)?;
        }
        Ok(news.into_iter().map(|(node, _)| node).collect())
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::{Incarnation, decode_positional};

    use super::*;

    #[test]
    fn the_stored_form_stays_readable() {
        let address = Address { host: "b".to_owned(), port: 7401, incarnation: Incarnation(3) };
        assert_eq!(
            decode_positional::<AddressBook>(b"\x01\x02\x01b\xe9\x39\x03").unwrap(),
            AddressBook::from_iter([(NodeId(2), address)])
        );
    }
}
