//! Which process has a log server's seat, when two machines answer to one name.
//!
//! A host is replaced under its name without any change of the layout, even while the registry is stopped. The old machine may
//! run on or return, and the new one may have a copy of its folder, so neither an incarnation nor a folder's id tells them
//! apart. Instead every process takes a *tenure* as it starts, above all that its mates know of. Three rules then hold:
//!
//! 1. A server drops its link to a mate as soon as it knows of a later tenure. It exchanges no message of recovery with that
//!    one until the tenure is on its disk, or, if its disk has stalled, on that of the third server.
//! 2. Servers tell one another all the tenures that they know, ahead of any request for recovery and any answer.
//! 3. A recovering replica forgets the answer of a process whose tenure is over.
//!
//! These are the crash vectors of Michael et al. ("Recovering Shared Objects Without Stable Storage", 2017). A server can forget a
//! tenure only by restarting, and so by taking a new one itself. Its earlier answer is then void.
//!
//! So a process that has recovered is known to both its mates' disks, unless one has stalled. That one acknowledges nothing, so all
//! that is committed meanwhile is on the other two disks. For a predecessor to count again, the third server must lose its disk too.
//! The predecessor is then a second old disk among three, which no log survives.
//!
//! A process that [resumes](super::note) needs only one mate, as its predecessor has ended, and both know of those before that.
//!
//! That alone is safe, but two machines would take the seat from each other for ever. So a process takes no tenure while a mate
//! still hears the one that has it. If that lasts, its folder is marked as replaced, and no server starts on it again.

use std::collections::BTreeMap;

pub(crate) use cutwater_protocol::Tenure;
use cutwater_runtime::{Disk, Fatal, Incarnation, Io, NodeId};
use serde::{Deserialize, Serialize};

use super::branches::{OwnHistory, is_of_another_server};
use crate::storage::small_file;

pub(super) const FILE: &str = "tenures";

/// The greatest tenure that is known of each of some seats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenures(BTreeMap<NodeId, Tenure>);

impl Tenures {
    /// Reads the disk. A file that is damaged counts as an old one.
    pub(super) fn recover(disk: &dyn Disk) -> Tenures {
        small_file::read(disk, FILE).ok().flatten().unwrap_or_default()
    }

    pub(super) fn of(&self, seat: NodeId) -> Option<Tenure> {
        self.0.get(&seat).copied()
    }

    pub(super) fn incarnation(&self, seat: NodeId) -> Option<Incarnation> {
        self.of(seat).map(|tenure| tenure.incarnation)
    }

    pub(super) fn learn_all(&mut self, other: &Tenures) {
        other.0.iter().for_each(|(&seat, &tenure)| _ = self.learn(seat, Some(tenure)));
    }

    /// Takes a tenure, and returns whether it is news.
    pub(super) fn learn(&mut self, seat: NodeId, tenure: Option<Tenure>) -> bool {
        let news = tenure.filter(|_| tenure > self.of(seat));
        news.map(|tenure| self.0.insert(seat, tenure)).is_some()
    }
}

/// Whether one folder knows that a server has run elsewhere since it last ran in its `own`, or that is a clone of another's.
pub fn has_run_since(server: NodeId, own: &dyn Disk, witness: &dyn Disk) -> bool {
    is_of_another_server(own, server)
        || OwnHistory::recover(own, server)
            .last_tenure
            .is_some_and(|last| Tenures::recover(witness).of(server) > Some(last))
}

/// The mark is for one incarnation, as a later move may bring the server back to this folder.
fn mark(io: &dyn Io) -> String {
    format!("replaced-{}", io.incarnation().0)
}

/// Marks this folder as replaced, and gives the reason to stop.
pub(super) fn retire(io: &dyn Io) -> Fatal {
    let marked = io.disk().open(&mark(io)).and_then(|_| io.disk().sync_names());
    marked.map_or_else(Fatal::from, |()| Fatal::Replaced { mark: mark(io) })
}

/// Fails if this folder is marked as replaced.
pub(crate) fn check_not_retired(io: &dyn Io) -> Result<(), Fatal> {
    let mark = mark(io);
    if io.disk().list()?.contains(&mark) { Err(Fatal::Replaced { mark }) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_form_stays_readable() {
        let tenures: Tenures = cutwater_runtime::decode_positional(b"\x01\x02\x03\x04\x05").unwrap();
        let tenure = format!("{:?}", tenures.of(NodeId(2)).unwrap());
        assert_eq!(tenure, "Tenure { incarnation: Incarnation(3), number: 4, nonce: 5 }");
    }
}
