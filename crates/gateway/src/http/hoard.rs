//! The long pieces and pages that wait for their readers.
//!
//! A row is never divided, and nor is a transaction that is read back. So credit and buffers bound how many of them wait
//! for a reader that has stopped, and not how long those are. A reader of long ones therefore needs a seat, which counts
//! against its subject for as much as the longest.
//!
//! Beyond [`HOARD_BYTES`] it is the newcomer that is refused, while a seat is kept to the end of an event or a response.
//! So a crowd of honest readers gets through in turn. Readers that have stopped make way in time, and those of much
//! longer pieces are in nobody's way.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use tokio::time::Instant;

use super::doorkeeper::Guest;
use crate::{Code, Refusal, Subject};

/// What is no longer than this needs no seat. Any piece of ordinary rows is shorter.
const SHORT_BYTES: usize = 128 << 10;
/// A reader gets no seat while its subject's other connections have this much.
const HOARD_BYTES: usize = 256 << 20;
/// Seats do not count against a piece if they are over so many times as long.
const MUCH_LONGER: usize = 8;
/// A seat will do for pieces of so many times the length that it was given for.
const LEEWAY: usize = 2;
/// While another needs its seat, a reader may take this long over a piece, and a second more for each [`SHORT_BYTES`].
const PATIENCE: Duration = Duration::from_secs(60);

/// What each subject's seats hold, by their numbers. No subject's is empty.
#[derive(Default)]
pub(super) struct Hoard(Mutex<HashMap<Subject, BTreeMap<u64, Item>>>);

struct Item {
    /// The longest piece or text that the seat has had.
    bytes: usize,
    /// When it got its latest piece.
    since: Instant,
    guest: Arc<Guest>,
}

/// Who reads a response.
pub(super) struct Reader {
    hoard: Arc<Hoard>,
    subject: Subject,
    guest: Arc<Guest>,
    seat: Weak<Seat>,
    /// The same, while an event or a response is under way.
    kept: Option<Arc<Seat>>,
}

/// Counts until it is dropped.
struct Seat {
    hoard: Arc<Hoard>,
    subject: Subject,
    number: u64,
    given_for: usize,
}

/// Keeps a seat for one piece or page. A short one needs none.
#[derive(Default)]
pub(super) struct Room(Option<Arc<Seat>>);

impl Hoard {
    fn subjects(&self) -> MutexGuard<'_, HashMap<Subject, BTreeMap<u64, Item>>> {
        self.0.lock().expect("no panic is survived")
    }
}

impl Item {
    fn is_overdue(&self, now: Instant) -> bool {
        now - self.since >= PATIENCE + Duration::from_secs((self.bytes / SHORT_BYTES) as u64)
    }
}

impl Reader {
    pub(super) fn new(hoard: Arc<Hoard>, subject: Subject, guest: Arc<Guest>) -> Reader {
        Reader { hoard, subject, guest, seat: Weak::new(), kept: None }
    }

    /// Takes the room for a piece or a page of this length, which may be the last of its event or response.
    pub(super) fn take_room(&mut self, bytes: usize, is_last: bool) -> Result<Room, Refusal> {
        let seat = match self.seat.upgrade().filter(|seat| bytes <= LEEWAY * seat.given_for) {
            None if bytes > SHORT_BYTES => Some(Arc::new(self.take_seat(bytes)?)),
            seat => seat,
        };
        if let Some(seat) = &seat {
            seat.note(bytes);
            self.seat = Arc::downgrade(seat);
        }
        self.kept = seat.clone().filter(|_| !is_last);
        Ok(Room(seat.filter(|_| bytes > SHORT_BYTES)))
    }

    fn take_seat(&self, bytes: usize) -> Result<Seat, Refusal> {
        let Reader { hoard, subject, guest, .. } = self;
        let (mut subjects, now) = (hoard.subjects(), Instant::now());
        let items = subjects.entry(subject.clone()).or_default();
        let others = items.values().filter(|item| !Arc::ptr_eq(&item.guest, guest) && !item.guest.is_dismissed());
        let rivals = others.filter(|item| item.bytes <= MUCH_LONGER * bytes);
        let mut held: usize = rivals.clone().map(|item| item.bytes).sum();
        for item in rivals.filter(|item| item.is_overdue(now)) {
            if held >= HOARD_BYTES {
                item.guest.dismiss();
                held -= item.bytes;
            }
        }
        if held >= HOARD_BYTES {
            return Err(
                Code::Unavailable.because(format!("too much waits for other readers of `{subject}`; ask again"))
            );
        }
        let number = items.last_key_value().map_or(0, |(last, _)| last + 1);
        items.insert(number, Item { bytes, since: now, guest: guest.clone() });
        Ok(Seat { hoard: hoard.clone(), subject: subject.clone(), number, given_for: bytes })
    }
}

impl Seat {
    /// Its reader has got on to a piece or a text of this length.
    fn note(&self, bytes: usize) {
        let mut subjects = self.hoard.subjects();
        let item = subjects.get_mut(&self.subject).and_then(|items| items.get_mut(&self.number)).expect("its item");
        item.bytes = item.bytes.max(bytes);
        item.since = Instant::now();
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut subjects = self.hoard.subjects();
        let items = subjects.get_mut(&self.subject).expect("its item's subject");
        items.remove(&self.number);
        if items.is_empty() {
            subjects.remove(&self.subject);
        }
    }
}

impl Room {
    /// Gives the room to the text, which may be longer than what it was taken for. It is free once that has been sent.
    pub(super) fn fill(self, text: Vec<u8>) -> Bytes {
        let Some(seat) = self.0 else { return text.into() };
        seat.note(text.len());
        Bytes::from_owner(Filled { text, _seat: seat })
    }
}

struct Filled {
    text: Vec<u8>,
    _seat: Arc<Seat>,
}

impl AsRef<[u8]> for Filled {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::http::tour::Visit;

    fn reader(hoard: &Arc<Hoard>, subject: &str) -> Reader {
        let guest = Guest::new(Visit::new(-1), Ipv4Addr::LOCALHOST.into(), std::time::Instant::now());
        Reader::new(hoard.clone(), subject.parse().unwrap(), guest)
    }

    #[test]
    fn a_full_hoard_refuses_only_its_subjects_other_readers_of_pieces_about_as_long() {
        let hoard = Arc::default();
        let [mut first, mut second, mut other] = ["tenant:mal", "tenant:mal", "tenant:ann"].map(|s| reader(&hoard, s));
        let text = first.take_room(SHORT_BYTES + 1, true).unwrap().fill(vec![0; HOARD_BYTES]);
        let about_as_long = HOARD_BYTES / MUCH_LONGER;
        assert!(second.take_room(about_as_long, true).is_err() && second.take_room(about_as_long - 1, true).is_ok());
        assert!(first.take_room(HOARD_BYTES, true).is_ok() && other.take_room(HOARD_BYTES, true).is_ok());
        drop(text);
        assert!(second.take_room(HOARD_BYTES, true).is_ok());
        assert!(hoard.subjects().is_empty());
    }

    #[test]
    fn a_short_piece_needs_no_seat() {
        let hoard = Arc::default();
        let take = |bytes| reader(&hoard, "tenant:ann").take_room(bytes, true).ok();
        let rooms = Vec::from_iter((0..HOARD_BYTES / SHORT_BYTES + 1).map_while(|_| take(SHORT_BYTES + 1)));
        assert!(rooms.len() == HOARD_BYTES / SHORT_BYTES && take(SHORT_BYTES).is_some());
    }

    #[test]
    fn a_reader_keeps_its_seat_to_the_end_of_its_event_but_not_for_a_far_longer_piece() {
        let hoard = Arc::default();
        let [mut first, mut second, mut third] = [(); 3].map(|()| reader(&hoard, "tenant:ann"));
        let length = HOARD_BYTES / 4;
        assert!(first.take_room(length, false).is_ok() && first.take_room(1, false).is_ok());
        let full = second.take_room(HOARD_BYTES, true).unwrap();
        assert!(first.take_room(LEEWAY * length, false).is_ok());
        assert!(first.take_room(LEEWAY * length + 1, false).is_err() && third.take_room(length, true).is_err());
        assert!(first.take_room(length, true).is_ok() && first.take_room(length, true).is_err());
        drop(full);
        assert!(hoard.subjects().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn the_reader_that_stopped_first_makes_way_once_it_has_had_its_time() {
        let hoard = Arc::default();
        let [mut first, mut second, mut third] = [(); 3].map(|()| reader(&hoard, "tenant:ann"));
        let _rooms = [&mut first, &mut second].map(|reader| reader.take_room(HOARD_BYTES / 2, true).unwrap());
        tokio::time::sleep(PATIENCE).await;
        assert!(third.take_room(HOARD_BYTES, true).is_err() && !first.guest.is_dismissed());
        tokio::time::sleep(Duration::from_secs((HOARD_BYTES / 2 / SHORT_BYTES) as u64)).await;
        assert!(third.take_room(HOARD_BYTES, true).is_ok());
        assert!(first.guest.is_dismissed() && !second.guest.is_dismissed());
    }
}
