//! A group's part in a [`Transfer`]: serving its snapshot to a follower, and installing a leader's.
//!
//! A replica fetches one snapshot at a time. Its own log stays as it is until all of that is durable. A transfer that is
//! abandoned counts until its sync has ended, or a disk that hangs would be filled with one snapshot after another.
//!
//! The leader compacts nothing while its snapshot is fetched, nor while the follower then asks it not to: until that has loaded it and
//! got the entries since. One whose disk hangs must not fill the leader's, so it asks for a limited time, which doubles with each snapshot.

use std::io;

use cutwater_runtime::Io;
use raft::{
    ProgressState,
    prelude::{Message, MessageType},
};

use super::{Group, SNAPSHOT_TIMEOUT_TICKS};
use crate::{
    consensus::{
        Members, PeerMessage, Peers,
        transfer::{Transfer, offered_index},
    },
    machine::State,
};

/// For how long a follower may ask for its first snapshot to be kept.
const FIRST_CATCH_UP_TICKS: u32 = 300;

/// A follower's way from the last chunk of a snapshot to the end of the log.
#[derive(Default)]
pub(super) struct CatchUp {
    /// The sender of the snapshot, and its index.
    snapshot: (u64, u64),
    ticks: u32,
    allowed_ticks: u32,
}

impl Group {
    /// Whether it is too far behind for entries, and is fetching or loading a snapshot.
    pub(crate) fn needs_snapshot(&self) -> bool {
        self.abandoned.is_some() || self.transfer.as_ref().is_some_and(|it| offered_index(&it.offer) > self.committed())
    }

    pub(super) fn ask_to_keep_snapshot(&mut self, peers: &mut Peers) {
        let loading = self.transfer.as_ref().filter(|transfer| transfer.loading.is_some());
        let loading = loading.map(|transfer| (transfer.offer.from, offered_index(&transfer.offer)));
        if let Some(snapshot) = loading.filter(|&it| it != self.catch_up.snapshot) {
            let allowed_ticks = self.catch_up.allowed_ticks.saturating_mul(2).max(FIRST_CATCH_UP_TICKS);
            self.catch_up = CatchUp { snapshot, ticks: 0, allowed_ticks };
        }
        let CatchUp { snapshot: (sender, index), ticks, allowed_ticks } = self.catch_up;
        if ticks < allowed_ticks {
            self.catch_up.ticks += 1;
            if loading.is_some() || self.raft.raft_log.last_index() < self.leader_commit {
                self.send_to(peers, sender, PeerMessage::KeepSnapshot { index });
            }
        }
    }

    pub(super) fn keep_snapshot(&mut self, index: u64) {
        if self.store().base().index == index {
            self.snapshot_in_flight_ticks = SNAPSHOT_TIMEOUT_TICKS;
        }
    }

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
        // Or a folder from before the snapshot would reach the note.
        self.probe_disk();
        self.is_ahead_of_wal = true;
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

    /// Asks for the next chunk, or after the last for time.
    pub(super) fn fetch(&mut self, peers: &mut Peers) {
        if let Some(transfer) = &self.transfer
            && let Some(request) = transfer.request()
        {
            self.send_to(peers, transfer.offer.from, request);
        } else {
            self.ask_to_keep_snapshot(peers);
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
