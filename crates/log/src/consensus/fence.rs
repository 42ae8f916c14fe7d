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
//! Rule 6 holds only within one history. So the moves of a peer that is of [another](cutwater_protocol::History) are not believed.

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
