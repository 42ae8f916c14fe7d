//! A log's state at a kept cut, for a backup. It is made as a compaction makes it, on another thread.
//!
//! A backup reads one log after another, which may take longer than the retention. So it first *pins* each: the leader holds
//! the files of the replay open, which keeps them readable after a compaction has removed them. A pin is only a cache.
//! A backup tries several cuts, and pins the one that it has chosen a second time. Only the others make way for another backup.
//! Without a pin, as at a new leader, the state is made all the same while the floor has not passed the cut.

use std::{collections::VecDeque, io, time::Duration};

use bytes::Bytes;
use cutwater_protocol::log::{
    PAGE_BYTES, Reply, Tip,
    backup::{Export, Exported},
};
use cutwater_runtime::{Instant, Io, Job};

use super::{CutBoundaries, Replica, compaction::Replay};
use crate::{
    backup,
    machine::{Head, State},
};

/// A further pin takes the place of the oldest, if possible of one that is not chosen.
const MAX_PINS: usize = 4;
/// For how long a pin is kept after it was last used.
const PIN_LASTS: Duration = Duration::from_secs(30 * 60);
/// The same for a state that has been made, which takes memory.
const STATE_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Exports(VecDeque<Pin>);

struct Pin {
    at: Tip,
    head: Head,
    stage: Stage,
    is_chosen: bool,
    expires: Instant,
}

enum Stage {
    Pinned(Box<Replay>),
    Replaying(Job<io::Result<Bytes>>),
    Made(Bytes),
}

impl Replica {
    /// Answers [`Request::Export`](cutwater_protocol::log::Request::Export).
    pub(super) fn export(&mut self, io: &mut dyn Io, Export { at, offset, format, .. }: Export) -> io::Result<Reply> {
        // Two backups that choose one cut have a pin each, as the first to finish drops its own.
        let is_for_it = |pin: &&mut Pin| pin.at == at && (offset.is_some() || !pin.is_chosen);
        let head = match self.exports.0.iter_mut().find(is_for_it) {
            Some(pin) => {
                pin.is_chosen = true;
                pin.head
            }
            None => match self.replay_to(&at)? {
                Ok(replay) => self.exports.pin(io.now(), at.clone(), replay),
                Err(refusal) => return Ok(refusal),
            },
        };
        Ok(Reply::Exported(match offset {
            None => Exported::Pinned { position: head.position, stable: self.last_stable.position },
            Some(offset) => self.exports.page(io, &at, offset, format)?,
        }))
    }

    fn replay_to(&mut self, at: &Tip) -> io::Result<Result<Replay, Reply>> {
        let has_heard = |known: &&CutBoundaries| (known.epoch, known.upper) >= (at.epoch, at.cut);
        let Some(boundaries) = self.boundaries.as_ref().filter(has_heard) else { return Ok(Err(Reply::Unknown)) };
        let is_same_history =
            boundaries.epoch == at.epoch && boundaries.lineage.branch_at(at.cut) == at.lineage.branch_at(at.cut);
        match boundaries.head_at(at.cut)? {
            Some(head) if is_same_history && self.group.store().contains(head.end) && head <= self.positions.head => {
                Replay::new(self.group.store_mut(), State::new(self.log), head).map(Ok)
            }
            _ => Ok(Err(Reply::Gone)),
        }
    }
}

impl Exports {
    fn pin(&mut self, now: Instant, at: Tip, replay: Replay) -> Head {
        if self.0.len() == MAX_PINS {
            self.0.remove(self.0.iter().position(|pin| !pin.is_chosen).unwrap_or(0));
        }
        let head = replay.head;
        self.0.push_back(Pin {
            at,
            head,
            stage: Stage::Pinned(replay.into()),
            is_chosen: false,
            expires: now + PIN_LASTS,
        });
        head
    }

    /// A page of a pinned state. A backup has then chosen its cut, so the pins of the earlier cuts that it tried go.
    fn page(&mut self, io: &mut dyn Io, at: &Tip, offset: u64, format: u32) -> io::Result<Exported> {
        let pins = self.0.iter().enumerate().filter(|(_, pin)| pin.at == *at);
        let (index, _) =
            pins.min_by_key(|(_, pin)| matches!(pin.stage, Stage::Pinned(_))).expect("a state that is pinned");
        let Pin { at, head, stage, .. } = self.0.remove(index).expect("a pin that was found");
        self.0.retain(|other| other.at.cut > at.cut || other.is_chosen);
        let stage = match stage {
            Stage::Pinned(replay) => {
                Stage::Replaying(Job::start(io, move || Ok(backup::encode(format, &replay.run()?))))
            }
            Stage::Replaying(mut job) => job.finished().transpose()?.map_or(Stage::Replaying(job), Stage::Made),
            made => made,
        };
        let reply = match &stage {
            Stage::Made(state) if offset >= state.len() as u64 => return Ok(Exported::Page(Bytes::new())),
            Stage::Made(state) => {
                Exported::Page(state.slice(offset as usize..state.len().min(offset as usize + PAGE_BYTES)))
            }
            _ => Exported::Pending,
        };
        self.0.push_back(Pin { at, head, stage, is_chosen: true, expires: io.now() + STATE_LASTS });
        Ok(reply)
    }

    /// Drops what a backup has abandoned. A file that was removed is freed as it is closed, which takes a while.
    pub(super) fn expire(&mut self, io: &mut dyn Io) {
        if let Some(expired) = self.0.iter().position(|pin| pin.expires <= io.now()).map(|at| self.0.remove(at)) {
            io.spawn(Box::new(move || drop(expired)));
        }
    }
}
