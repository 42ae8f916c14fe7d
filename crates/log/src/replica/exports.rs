//! A log's state at a kept cut, for a backup. It is made as a compaction makes it, on another thread.
//!
//! A backup reads one log after another, which may take longer than the retention. So it first *pins* each: the leader holds
//! the files of the replay open, which keeps them readable after a compaction has removed them. A pin is only a cache.
//! A backup tries several cuts, and pins the one that it has chosen a second time. Only the others make way for another backup.
//! It asks for the pins of the logs that it has yet to read again now and then, which keeps them.
//! Without a pin, as at a new leader, the state is made all the same while the floor has not passed the cut.

use std::{collections::VecDeque, io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use cutwater_protocol::log::{
    PAGE_BYTES, Reply, Tip,
    backup::{Export, Exported},
};
use cutwater_runtime::{Instant, Io, Job};

use super::{CutBoundaries, Replica, compaction::Replay};
use crate::{backup, machine::Head};

/// A further pin takes the place of the oldest that is only tried, if there are so many of those.
const MAX_TRIED: usize = 4;
/// With so many in all, it takes that of any that is only tried, or else of the one that has gone unused for longest.
const MAX_PINS: usize = 32;
/// For how long a pin is kept after it was last used.
const PIN_LASTS: Duration = Duration::from_secs(30 * 60);
/// The same for a state that has been made, which takes memory, and for a pin that was tried and passed over.
const STATE_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Exports(VecDeque<Pin>);

struct Pin {
    at: Tip,
    replay: Arc<Replay>,
    stage: Stage,
    is_chosen: bool,
    /// Whether a backup has read its cut or a later one. Another may still be about to choose it.
    is_passed: bool,
    used: Instant,
}

enum Stage {
    Pinned,
    Replaying(Job<io::Result<Bytes>>),
    Made(Bytes),
}

impl Replica {
    /// Answers [`Request::Export`](cutwater_protocol::log::Request::Export).
    pub(super) fn export(&mut self, io: &mut dyn Io, Export { at, offset, format, .. }: Export) -> io::Result<Reply> {
        self.exports.0.iter_mut().filter(|pin| pin.at == at && offset.is_none()).for_each(|pin| pin.used = io.now());
        // Two backups that choose one cut have a pin each, as the first to finish drops its own.
        let is_for_it = |pin: &&mut Pin| pin.at == at && (offset.is_some() || !pin.is_chosen);
        let head = match self.exports.0.iter_mut().find(is_for_it) {
            Some(pin) => {
                pin.is_chosen = true;
                pin.replay.head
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
                Replay::new(self.group.store_mut(), self.log, head).map(Ok)
            }
            _ => Ok(Err(Reply::Gone)),
        }
    }
}

impl Exports {
    fn pin(&mut self, now: Instant, at: Tip, replay: Replay) -> Head {
        if self.0.len() == MAX_PINS || self.0.iter().filter(|pin| !pin.is_chosen).count() >= MAX_TRIED {
            let spare = self.0.iter().enumerate().min_by_key(|(_, pin)| (pin.is_chosen, pin.used));
            self.0.remove(spare.expect("several pins").0);
        }
        let head = replay.head;
        self.0.push_back(Pin {
            at,
            replay: replay.into(),
            stage: Stage::Pinned,
            is_chosen: false,
            is_passed: false,
            used: now,
        });
        head
    }

    /// A page of a pinned state. A backup has then chosen its cut, so the pins of the earlier cuts that it tried go soon.
    fn page(&mut self, io: &mut dyn Io, at: &Tip, offset: u64, format: u32) -> io::Result<Exported> {
        let pins = self.0.iter().enumerate().filter(|(_, pin)| pin.at == *at);
        let (index, _) =
            pins.min_by_key(|(_, pin)| matches!(pin.stage, Stage::Pinned)).expect("a state that is pinned");
        let Pin { at, replay, stage, .. } = self.0.remove(index).expect("a pin that was found");
        self.0.iter_mut().for_each(|other| other.is_passed |= other.at.cut <= at.cut);
        let stage = match stage {
            Stage::Pinned => {
                let replay = replay.clone();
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
        self.0.push_back(Pin { at, replay, stage, is_chosen: true, is_passed: true, used: io.now() });
        Ok(reply)
    }

    /// Drops what a backup has abandoned. A file that was removed is freed as it is closed, which takes a while.
    pub(super) fn expire(&mut self, io: &mut dyn Io) {
        let now = io.now();
        for pin in self.0.iter_mut().filter(|pin| pin.used + STATE_LASTS <= now && !matches!(pin.stage, Stage::Pinned))
        {
            let stage = mem::replace(&mut pin.stage, Stage::Pinned);
            io.spawn(Box::new(move || drop(stage)));
        }
        let lasts = |pin: &Pin| if pin.is_passed && !pin.is_chosen { STATE_LASTS } else { PIN_LASTS };
        if let Some(expired) = self.0.iter().position(|pin| pin.used + lasts(pin) <= now).map(|at| self.0.remove(at)) {
            io.spawn(Box::new(move || drop(expired)));
        }
    }
}
