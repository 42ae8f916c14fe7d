//! The long pieces and pages that wait for their readers.
//!
//! A row is never divided, and nor is a transaction that is read back. So credit and buffers bound how many of them wait
//! for a reader that has stopped, and not how long those are. A reader of long ones therefore needs a seat, which counts
//! against its subject for as much as the longest.
//!
//! Beyond [`HOARD_BYTES`] it is the newcomer that is refused, while a seat is kept to the end of an event or a response.
//! So a crowd of honest readers gets through in turn. Readers that have stopped make way in time, and those of much
//! longer pieces are in nobody's way. But whatever the lengths, no seat is given or grows beyond [`MOST_BYTES`] in all.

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
/// That leaves out the seats that were given for pieces of over so many times the length of its own.
const MUCH_LONGER: usize = 8;
/// The limit with none left out. It holds for growth too, as a piece's text can be six times as long as the piece.
const MOST_BYTES: usize = 3 * HOARD_BYTES;
/// A seat will do for pieces of so many times the length that it was given for.
const LEEWAY: usize = 2;
/// While another needs its seat, a reader may take this long over a piece, and a second more for each [`SHORT_BYTES`].
const PATIENCE: Duration = Duration::from_secs(60);

/// What each subject's seats hold, by their numbers. No subject's is empty.
#[derive(Default)]
pub(super) struct Hoard(Mutex<HashMap<Subject, BTreeMap<u64, Item>>>);

struct Item {
    given_for: usize,
    /// The longest piece or text that the seat has had.
    bytes: usize,
    /// When its reader last took a piece. Those that only queue up say nothing of the reader.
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

/// Keeps a seat for one piece or page. A short one at the end of an event needs none.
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
            seat.hold(bytes, false)?;
            self.seat = Arc::downgrade(seat);
        }
        self.kept = seat.clone().filter(|_| !is_last);
        Ok(Room(seat.filter(|_| bytes > SHORT_BYTES || !is_last)))
    }

    fn take_seat(&self, bytes: usize) -> Result<Seat, Refusal> {
        let Reader { hoard, subject, guest, .. } = self;
        let (mut subjects, now) = (hoard.subjects(), Instant::now());
        let items = subjects.entry(subject.clone()).or_default();
        let rivals = others(items, guest).filter(|item| item.given_for <= MUCH_LONGER * bytes);
        if !(make_way(rivals, HOARD_BYTES, now) && make_way(others(items, guest), MOST_BYTES, now)) {
            return Err(no_room(subject));
        }
        let number = items.last_key_value().map_or(0, |(last, _)| last + 1);
        items.insert(number, Item { given_for: bytes, bytes, since: now, guest: guest.clone() });
        Ok(Seat { hoard: hoard.clone(), subject: subject.clone(), number, given_for: bytes })
    }
}

/// The seats of the other connections that are staying.
fn others<'a>(items: &'a BTreeMap<u64, Item>, guest: &'a Arc<Guest>) -> impl Iterator<Item = &'a Item> + Clone {
    items.values().filter(|item| !Arc::ptr_eq(&item.guest, guest) && !item.guest.is_dismissed())
}

/// Dismisses the overdue among some seats until they hold less than a limit. Returns whether they then do.
fn make_way<'a>(items: impl Iterator<Item = &'a Item> + Clone, limit: usize, now: Instant) -> bool {
    let mut held: usize = items.clone().map(|item| item.bytes).sum();
    for item in items.filter(|item| item.is_overdue(now)) {
        if held >= limit {
            item.guest.dismiss();
            held -= item.bytes;
        }
    }
    held < limit
}

fn no_room(subject: &Subject) -> Refusal {
    Code::Unavailable.because(format!("too much waits for other readers of `{subject}`; ask again"))
}

impl Seat {
    /// Holds a piece that has come, or a text that is taken, unless the seat would have to grow and cannot.
    fn hold(&self, bytes: usize, is_taken: bool) -> Result<(), Refusal> {
        let (mut subjects, now) = (self.hoard.subjects(), Instant::now());
        let items = subjects.get_mut(&self.subject).expect("its item's subject");
        let own = &items[&self.number];
        if bytes > own.bytes && !make_way(others(items, &own.guest), MOST_BYTES, now) {
            return Err(no_room(&self.subject));
        }
        let own = items.get_mut(&self.number).expect("its item");
        own.bytes = own.bytes.max(bytes);
        if is_taken {
            own.since = now;
        }
        Ok(())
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
    pub(super) fn fill(self, text: Vec<u8>) -> Result<Bytes, Refusal> {
        let Some(seat) = self.0 else { return Ok(text.into()) };
        seat.hold(text.len(), true)?;
        Ok(Bytes::from_owner(Filled { text, _seat: seat }))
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
    fn a_full_hoard_refuses_only_what_is_long_and_for_its_subjects_other_readers() {
        let hoard = Arc::default();
        let [mut first, mut second, mut other] = ["tenant:mal", "tenant:mal", "tenant:ann"].map(|s| reader(&hoard, s));
        let text = first.take_room(SHORT_BYTES + 1, true).unwrap().fill(vec![0; HOARD_BYTES]).unwrap();
        assert!(second.take_room(SHORT_BYTES + 1, true).is_err() && second.take_room(SHORT_BYTES, true).is_ok());
        assert!(first.take_room(HOARD_BYTES, true).is_ok() && other.take_room(HOARD_BYTES, true).is_ok());
        drop(text);
        assert!(second.take_room(HOARD_BYTES, true).is_ok());
        assert!(hoard.subjects().is_empty());
    }

    #[test]
    fn much_shorter_pieces_have_room_of_their_own_up_to_the_limit_on_all() {
        let hoard = Arc::default();
        let take = |bytes| reader(&hoard, "tenant:ann").take_room(bytes, true).ok();
        let fill = |bytes| Vec::from_iter(std::iter::from_fn(|| take(bytes)));
        let tiers = [256 << 20, 32 << 20, 16 << 20, 1 << 20, SHORT_BYTES + 1].map(fill);
        assert_eq!(tiers.each_ref().map(Vec::len), [1, 0, 16, 256, 0]);

        drop(tiers);
        let longest = take(256 << 20).unwrap();
        assert!(take((32 << 20) - 1).is_some());
        let _grown = longest.fill(vec![0; MOST_BYTES]).unwrap();
        assert!(take(SHORT_BYTES + 1).is_none());
    }

    #[test]
    fn a_short_piece_needs_no_seat() {
        let hoard = Arc::default();
        let take = |bytes| reader(&hoard, "tenant:ann").take_room(bytes, true).ok();
        let rooms = Vec::from_iter((0..HOARD_BYTES / SHORT_BYTES + 1).map_while(|_| take(SHORT_BYTES + 1)));
        assert!(rooms.len() == HOARD_BYTES / SHORT_BYTES && take(SHORT_BYTES).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_piece_that_is_taken_buys_time_and_one_that_only_queues_up_does_not() {
        let hoard = Arc::default();
        let [mut steady, mut stopped, mut newcomer] = [(); 3].map(|()| reader(&hoard, "tenant:ann"));
        let _rooms = [&mut steady, &mut stopped].map(|reader| reader.take_room(HOARD_BYTES / 2, false).unwrap());
        tokio::time::sleep(PATIENCE + Duration::from_secs((HOARD_BYTES / 2 / SHORT_BYTES) as u64)).await;
        steady.take_room(1, false).unwrap().fill(vec![0]).unwrap();
        let _queued = stopped.take_room(1, true).unwrap();
        assert!(newcomer.take_room(HOARD_BYTES, true).is_ok());
        assert!(stopped.guest.is_dismissed() && !steady.guest.is_dismissed());
    }

    #[test]
    fn seats_grow_only_up_to_the_limit_on_all() {
        let (hoard, length) = (Arc::default(), HOARD_BYTES / 8);
        let rooms = [(); 8].map(|()| reader(&hoard, "tenant:mal").take_room(length, true).unwrap());
        let texts = rooms.map(|room| room.fill(vec![0; 6 * length]));
        assert_eq!(texts.iter().flatten().count(), 4);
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
