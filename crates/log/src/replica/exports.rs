//! A log's state at a kept cut, for a backup. It is made by a [`Replay`], and its pages are read ahead, on another thread.
//!
//! A backup reads one log after another, which may take longer than the retention. So it first *pins* each: the leader holds
//! the files of the replay open, which keeps them readable after a compaction has removed them. A pin is only a cache.
//! A backup tries several cuts, and pins the one that it has chosen a second time. Only the others make way for another backup.
//! It asks for the pins of the logs that it has yet to read again now and then, which keeps them.
//! Without a pin, as at a new leader, the state is made all the same while the floor has not passed the cut.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use bytes::Bytes;
use cutwater_protocol::log::{
    Reply, Tip,
    backup::{Export, Exported},
};
use cutwater_runtime::{Instant, Io, Job};

use super::{CutBoundaries, Replica, replay::Replay};
use crate::machine::Head;

/// A further pin takes the place of the oldest that is only tried, if there are so many of those.
const MAX_TRIED: usize = 4;
/// With so many in all, it takes that of any that is only tried, or else of the one that has gone unused for longest.
const MAX_PINS: usize = 32;
/// So many pages are read at a time.
const PAGES_AHEAD: usize = 32;
/// For how long a pin or a cursor is kept after it was last used.
const PIN_LASTS: Duration = Duration::from_secs(30 * 60);
/// The same for a pin that was tried and passed over.
const PASSED_PIN_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Exports {
    pins: VecDeque<Pin>,
    /// The one that was used last is at the back.
    cursors: VecDeque<Cursor>,
    /// A replay holds whole entries, so only one runs at a time. Its job has a clone of this, even if its backup is abandoned.
    turn: Arc<()>,
}

struct Pin {
    at: Tip,
    replay: Arc<Replay>,
    is_chosen: bool,
    /// Whether a backup has read its cut or a later one. Another may still be about to choose it.
    is_passed: bool,
    used: Instant,
}

type Pages = Box<dyn Iterator<Item = io::Result<Bytes>> + Send>;
/// Some pages, and the others.
type ReadAhead = io::Result<(Vec<Bytes>, Pages)>;

/// How far one backup has read.
struct Cursor {
    at: Tip,
    /// That of the first of the pages, which is kept until the next is asked for. The last page of all is empty.
    token: u64,
    /// The replay and the format of its pages, until it has had its turn.
    waiting: Option<(Arc<Replay>, u32)>,
    pages: VecDeque<Bytes>,
    /// The others, while they are not being read.
    rest: Option<Pages>,
    reading: Option<Job<ReadAhead>>,
    used: Instant,
}

impl Replica {
    /// Answers [`Request::Export`](cutwater_protocol::log::Request::Export).
    pub(super) fn export(&mut self, io: &mut dyn Io, Export { at, token, format, .. }: Export) -> io::Result<Reply> {
        if let Some(token) = token
            && let Some(page) = self.exports.page(io, &at, token)?
        {
            return Ok(Reply::Exported(page));
        }
        self.exports.pins.iter_mut().filter(|pin| pin.at == at && token.is_none()).for_each(|pin| pin.used = io.now());
        // Two backups that choose one cut have a pin each, as the first to finish drops its own.
        let is_for_it = |pin: &&mut Pin| pin.at == at && (token.is_some() || !pin.is_chosen);
        let head = match self.exports.pins.iter_mut().find(is_for_it) {
            Some(pin) => {
                pin.is_chosen = true;
                pin.replay.head
            }
            None => match self.replay_to(&at)? {
                Ok(replay) => self.exports.pin(io.now(), at.clone(), replay),
                Err(refusal) => return Ok(refusal),
            },
        };
        Ok(Reply::Exported(match token {
            None => Exported::Pinned { position: head.position, stable: self.last_stable.position },
            Some(_) => Exported::Pending(self.exports.begin(io, at, format)),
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
        if self.pins.len() == MAX_PINS || self.pins.iter().filter(|pin| !pin.is_chosen).count() >= MAX_TRIED {
            let spare = self.pins.iter().enumerate().min_by_key(|(_, pin)| (pin.is_chosen, pin.used));
            self.pins.remove(spare.expect("several pins").0);
        }
        let head = replay.head;
        self.pins.push_back(Pin { at, replay: replay.into(), is_chosen: false, is_passed: false, used: now });
        head
    }

    /// Begins to read a pinned state, and gives the token of its first page. A backup has then chosen its cut, so the pins of the
    /// earlier cuts that it tried go soon.
    fn begin(&mut self, io: &mut dyn Io, at: Tip, format: u32) -> u64 {
        self.pins.iter_mut().for_each(|other| other.is_passed |= other.at.cut <= at.cut);
        let pin = self.pins.iter_mut().find(|pin| pin.at == at).expect("a state that is pinned");
        (pin.is_chosen, pin.used) = (true, io.now());
        let (replay, token) = (pin.replay.clone(), io.random() / 2 + 1);
        let (waiting, pages) = (Some((replay, format)), VecDeque::new());
        let mut cursor = Cursor { at, token, waiting, pages, rest: None, reading: None, used: io.now() };
        self.offer_turn(io, &mut cursor);
        self.cursors.push_back(cursor);
        token
    }

    fn offer_turn(&self, io: &mut dyn Io, cursor: &mut Cursor) {
        let Some((replay, format)) = cursor.waiting.take_if(|_| Arc::strong_count(&self.turn) == 1) else { return };
        let turn = self.turn.clone();
        cursor.reading = Some(Job::start(io, move || {
            let image = replay.run();
            drop(turn);
            read_ahead(Box::new(image?.into_pages(format).chain([Ok(Bytes::new())])))
        }));
    }

    /// The page that a token names, if it is of one of the cursors.
    fn page(&mut self, io: &mut dyn Io, at: &Tip, token: u64) -> io::Result<Option<Exported>> {
        let is_its = |it: &Cursor| it.at == *at && (it.token..=it.token + 1).contains(&token);
        let Some(mut cursor) = self.cursors.iter().position(is_its).and_then(|index| self.cursors.remove(index)) else {
            return Ok(None);
        };
        if std::mem::replace(&mut cursor.token, token) < token {
            cursor.pages.pop_front();
        }
        self.offer_turn(io, &mut cursor);
        if let Some((pages, rest)) = cursor.reading.as_mut().and_then(Job::finished).transpose()? {
            (cursor.rest, cursor.reading) = ((pages.len() == PAGES_AHEAD).then_some(rest), None);
            cursor.pages.extend(pages);
        }
        if let Some(rest) = cursor.rest.take_if(|_| cursor.pages.len() <= PAGES_AHEAD) {
            cursor.reading = Some(Job::start(io, move || read_ahead(rest)));
        }
        let page = cursor.pages.front().cloned();
        if page.as_ref().is_some_and(Bytes::is_empty) {
            let pin = self.pins.iter().position(|pin| pin.at == *at && pin.is_chosen).map(|it| self.pins.remove(it));
            io.spawn(Box::new(move || drop((pin, cursor))));
        } else {
            self.cursors.push_back(Cursor { used: io.now(), ..cursor });
        }
        Ok(Some(page.map_or(Exported::Pending(token), |page| Exported::Page(page, token + 1))))
    }

    /// Drops what a backup has abandoned. A file that was removed is freed as it is closed, which takes a while.
    pub(super) fn expire(&mut self, io: &mut dyn Io) {
        let (now, are_many) = (io.now(), self.cursors.len() > MAX_PINS);
        if let Some(expired) = self.cursors.pop_front_if(|cursor| are_many || cursor.used + PIN_LASTS <= now) {
            io.spawn(Box::new(move || drop(expired)));
        }
        let lasts = |pin: &Pin| if pin.is_passed && !pin.is_chosen { PASSED_PIN_LASTS } else { PIN_LASTS };
        if let Some(expired) =
            self.pins.iter().position(|pin| pin.used + lasts(pin) <= now).map(|at| self.pins.remove(at))
        {
            io.spawn(Box::new(move || drop(expired)));
        }
    }
}

fn read_ahead(mut rest: Pages) -> ReadAhead {
    Ok((rest.by_ref().take(PAGES_AHEAD).collect::<io::Result<_>>()?, rest))
}
