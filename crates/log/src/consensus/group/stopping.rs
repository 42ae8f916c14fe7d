//! A replica whose host is about to stop transfers its leadership (Raft dissertation §3.10), and asks for it no more.

use raft::prelude::{Message, MessageType};

use super::Group;
use crate::consensus::Members;

impl Group {
    pub(crate) fn begin_stopping(&mut self) {
        self.is_stopping = true;
    }

    /// Turns to this replica, if it leads and no transfer is under way.
    pub(crate) fn resign_to(&mut self, node: cutwater_runtime::NodeId) {
        if let Some(from) = self.members.id(node).filter(|_| self.takes_proposals()) {
            self.step(Message { from, ..self.local(MessageType::MsgTransferLeader) });
        }
    }

    /// Turns to the follower that has most, unless a transfer is under way. Raft gives that up after an election's timeout.
    pub(super) fn resign_if_stopping(&mut self) {
        if !self.is_stopping || !self.takes_proposals() {
            return;
        }
        let followers = Members::IDS.into_iter().filter(|&id| id != self.raft.id && Some(id) != self.leaver());
        let fitness = |&id: &u64| (self.avoided != Some(id), self.raft.prs().get(id).map(|it| it.matched));
        let from = followers.max_by_key(fitness).expect("a follower stays");
        self.step(Message { from, ..self.local(MessageType::MsgTransferLeader) });
    }
}
