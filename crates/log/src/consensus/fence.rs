//! The fence: how a replica moves to another host without a change of Raft's members.
//!
//! The newcomer takes its predecessor's seat under a higher incarnation, and [recovers](super::recovery) as after the loss of a
//! disk. The predecessor may run on, even as the leader, and must never again be part of a majority. Raft's own changes of
//! membership cannot do that here, as a replica would read who its peers are from a disk that may be old. The rules are:
//!
//! 1. A server writes a higher incarnation to its disk, and drops its link to the lower, before it acts on the news.
//! 2. Servers tell one another all the moves that they know, ahead of any request for recovery and any answer.
//! 3. A recovering replica forgets the answer of one that has since moved.
//! 4. An answer to a replica that has moved counts only if it is *witnessed*: the third replica has told the sender that it
//!    knows of the move too. Otherwise each could forget the move in turn, and recover from the other before that one knew.
//! 5. A server knows all the moves in its layout.
//! 6. Of a log's replicas, one moves at a time. That is for whoever changes the layout to ensure.
//!
//! `tests/fence_model.rs` searches a model of these exhaustively, and loses a write without any one of them.

use std::{collections::BTreeMap, io};

use cutwater_runtime::{Address, AddressBook, Disk, Incarnation, Io, NodeId, decode, record};

use crate::storage::unreadable;

const FILE: &str = "moved-servers";
const NEW_FILE: &str = "moved-servers.new";

/// What one log server knows of those that have moved.
pub(super) struct Fence {
    /// As it is on the disk.
    moved: AddressBook,
    /// What each peer's latest incarnation last said that it knows.
    told: BTreeMap<NodeId, AddressBook>,
}

impl Fence {
    /// Reads the disk. A damaged file counts as an old one.
    pub(super) fn recover(io: &mut dyn Io) -> io::Result<Self> {
        let moved = read(&*io.disk())?.unwrap_or_default();
        moved.iter().for_each(|(node, address)| io.set_address(node, address));
        Ok(Fence { moved, told: BTreeMap::new() })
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
            self.told.remove(&node);
            io.set_address(node, address);
        }
        if !news.is_empty() {
            write(&*io.disk(), &self.moved)?;
        }
        Ok(news.into_iter().map(|(node, _)| node).collect())
    }

    /// A peer has said which moves it knows.
    pub(super) fn on_told(&mut self, peer: NodeId, moved: AddressBook) {
        self.told.insert(peer, moved);
    }

    /// Whether a peer has said that it knows the latest incarnation of a server. All know the first.
    pub(super) fn is_witnessed(&self, server: NodeId, by: NodeId) -> bool {
        let known = self.told.get(&by).map_or(Incarnation(0), |told| told.incarnation(server));
        known >= self.moved.incarnation(server)
    }
}

fn read(disk: &dyn Disk) -> io::Result<Option<AddressBook>> {
    if !disk.list()?.iter().any(|name| name == FILE) {
        return Ok(None);
    }
    match record::Scan::new(&*disk.open(FILE)?).next_payload() {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        payload => payload?.map(|payload| decode(&payload).map_err(|why| unreadable(FILE, why))).transpose(),
    }
}

fn write(disk: &dyn Disk, moved: &AddressBook) -> io::Result<()> {
    let (file, mut bytes) = (disk.create(NEW_FILE)?, Vec::new());
    record::put_value(&mut bytes, moved);
    file.append(&bytes)?;
    file.sync()?;
    disk.rename(NEW_FILE, FILE)?;
    disk.sync_names()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_form_stays_readable() {
        let address = Address { host: "b".to_owned(), port: 7401, incarnation: Incarnation(3) };
        assert_eq!(
            decode::<AddressBook>(b"\x01\x02\x01b\xe9\x39\x03").unwrap(),
            AddressBook::from_iter([(NodeId(2), address)])
        );
    }
}
