//! Keeps the answers to heartbeats from widening a follower's window of appends.
//!
//! raft-rs sends one more append for each such answer, in case the others were lost. But every round of reads has heartbeats, at the pace of
//! the faster follower. The slower one would get an append for each, and its whole backlog would pile up on its link. So one answer a tick may do that.

use raft::{ProgressState, prelude::Message};

use super::Group;

impl Group {
    pub(super) fn on_heartbeat_response(&mut self, message: Message) {
        let (from, term) = (message.from, self.leads().filter(|&term| term == message.term));
        let waiting = self.raft.mut_prs().get_mut(from).filter(|it| term.is_some() && it.is_paused());
        let Some(progress) = waiting.filter(|_| std::mem::replace(&mut self.has_resent[from as usize - 1], true))
        else {
            return self.step(message);
        };
        // In this state nothing is sent, and the answer still counts for the lease and for reads.
        let before = (std::mem::replace(&mut progress.state, ProgressState::Snapshot), progress.paused);
        self.step(message);
        let progress = self.raft.mut_prs().get_mut(from).expect("a member");
        (progress.state, progress.paused) = before;
    }
}
