//! A group's part in a [`Transfer`]: serving its snapshot to a follower, and installing a leader's.
//!
//! A replica fetches one snapshot at a time. Its own log stays as it is until all of that is durable. A transfer that is
//! abandoned counts until its sync has ended, or a disk that hangs would be filled with one snapshot after another.

use std::io;

use cutwater_runtime::Io;
use raft::{
    ProgressState,
    prelude::{Message, MessageType},
};

use super::Group;
use crate::{
    consensus::{Members, Peers, transfer::Transfer},
    machine::State,
};

impl Group {
    /// Whether another replica is fetching the snapshot, or has just done so and needs the entries after it.
    pub(crate) fn has_snapshot_in_flight(&self) -> bool {
        self.snapshot_in_flight_ticks > 0
    }

    /// The state in a snapshot that has just replaced the log, if one has.
    pub(crate) fn install(&mut self) -> io::Result<Option<State>> {
        if self.has_abandoned_job() {
            return Ok(None);
        }
        let Some(transfer) = &mut self.transfer else { return Ok(None) };
        let Some(state) = transfer.finished()? else { return Ok(None) };
        let Transfer { offer, snapshot, .. } = self.transfer.take().expect("a transfer that has finished");
        self.step(offer);
        if self.raft.snap().is_none() {
            return snapshot.remove().map(|()| None);
        }
        let base = state.head.end;
        self.store_mut().rebase(snapshot, base)?;
        self.raft.raft_log.stable_snap(base.index);
        self.raft.on_persist_snap(base.index);
        Ok(Some(state))
    }

    pub(super) fn accept_offer(&mut self, io: &mut dyn Io, offer: Message, peers: &mut Peers) -> io::Result<()> {
        self.abandon_transfer_if(|transfer| !transfer.matches(&offer))?;
        if self.has_abandoned_job() {
            return Ok(());
        }
        match &mut self.transfer {
            Some(transfer) => transfer.offer = offer,
            None => self.transfer = Some(Transfer::start(io, &self.store().files, offer)?),
        }
        self.fetch(peers);
        Ok(())
    }

    pub(super) fn abandon_transfer_if(&mut self, is_over: impl Fn(&Transfer) -> bool) -> io::Result<()> {
        let Some(transfer) = self.transfer.take_if(|transfer| is_over(transfer)) else { return Ok(()) };
        self.abandoned = transfer.loading;
        transfer.snapshot.remove()
    }

    /// Whether that is still running. Its result is dropped as soon as it comes.
    fn has_abandoned_job(&mut self) -> bool {
        self.abandoned.take_if(|job| job.finished().is_some());
        self.abandoned.is_some()
    }

    pub(super) fn fetch(&self, peers: &mut Peers) {
        if let Some(transfer) = &self.transfer
            && let Some(request) = transfer.request()
        {
            self.send_to(peers, transfer.offer.from, request);
        }
    }

    pub(super) fn expire_snapshot_in_flight(&mut self) {
        self.snapshot_in_flight_ticks = self.snapshot_in_flight_ticks.saturating_sub(1);
        if self.snapshot_in_flight_ticks == 0 {
            Members::IDS.into_iter().for_each(|follower| self.withdraw_offer(follower, |_| true));
        }
    }

    /// Has Raft offer a follower the present snapshot, if the index of the one that it is to fetch `is_void`.
    pub(super) fn withdraw_offer(&mut self, follower: u64, is_void: impl Fn(u64) -> bool) {
        let progress = self.raft.prs().get(follower);
        if progress.is_some_and(|it| it.state == ProgressState::Snapshot && is_void(it.pending_snapshot)) {
            self.step(Message { from: follower, reject: true, ..self.local(MessageType::MsgSnapStatus) });
        }
    }
}
