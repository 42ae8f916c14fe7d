//! The long pieces and pages that wait for their readers.
//!
//! A row is never divided, and nor is a transaction that is read back. So credit and buffers bound how many of them wait
//! for a reader that has stopped, and not how long those are. Each long one is counted here against its subject, for
//! exactly as long as it is in memory.
//!
//! Beyond [`HOARD_BYTES`] it is the newcomer that is refused, so that a crowd of honest readers gets through in turn. But
//! readers that have kept it waiting for [`PATIENCE`] are dismissed, so those that have stopped lock nobody out for long.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use tokio::time::Instant;

use super::doorkeeper::Guest;
use crate::{Code, Refusal, Subject};

/// What is no longer than this is not counted. Any piece of ordinary rows is shorter.
const SHORT_BYTES: usize = 128 << 10;
/// A reader gets nothing long while this much waits for its subject's other connections.
const HOARD_BYTES: usize = 256 << 20;
/// How long a reader may take over one piece or page while another needs the room.
const PATIENCE: Duration = Duration::from_secs(60);

/// What waits for each subject's readers, from the oldest to the newest. No subject's is empty.
#[derive(Default)]
pub(super) struct Hoard(Mutex<HashMap<Subject, BTreeMap<u64, Item>>>);

struct Item {
    bytes: usize,
    since: Instant,
    guest: Arc<Guest>,
}

/// Who reads a response.
#[derive(Clone)]
pub(super) struct Reader {
    pub(super) hoard: Arc<Hoard>,
    pub(super) subject: Subject,
    pub(super) guest: Arc<Guest>,
}

/// The room of one piece or page, which it has until this is dropped. A short one needs none.
#[derive(Default)]
pub(super) struct Room(Option<Box<(Reader, u64)>>);

impl Hoard {
    fn subjects(&self) -> MutexGuard<'_, HashMap<Subject, BTreeMap<u64, Item>>> {
        self.0.lock().expect("no panic is survived")
    }
}

impl Reader {
    /// Takes the room for a piece or a page of this length.
    pub(super) fn take_room(&self, bytes: usize) -> Result<Room, Refusal> {
        if bytes <= SHORT_BYTES {
            return Ok(Room::default());
        }
        let (mut subjects, now) = (self.hoard.subjects(), Instant::now());
        let items = subjects.entry(self.subject.clone()).or_default();
        let others = items.values().filter(|item| !Arc::ptr_eq(&item.guest, &self.guest) && !item.guest.is_dismissed());
        let mut held: usize = others.clone().map(|item| item.bytes).sum();
        for item in others.take_while(|item| now - item.since >= PATIENCE) {
            if held >= HOARD_BYTES {
                item.guest.dismiss();
                held -= item.bytes;
            }
        }
        if held >= HOARD_BYTES {
            let subject = &self.subject;
            return Err(
                Code::Unavailable.because(format!("too much waits for other readers of `{subject}`; ask again"))
            );
        }
        let number = items.last_key_value().map_or(0, |(last, _)| last + 1);
        items.insert(number, Item { bytes, since: now, guest: self.guest.clone() });
        Ok(Room(Some(Box::new((self.clone(), number)))))
    }
}

impl Room {
    /// Gives the room to the text, which may be longer than what it was taken for. It is free once that has been sent.
    pub(super) fn fill(self, text: Vec<u8>) -> Bytes {
        let Some((Reader { hoard, subject, .. }, number)) = self.0.as_deref() else { return text.into() };
        hoard.subjects().get_mut(subject).and_then(|items| items.get_mut(number)).expect("its item").bytes = text.len();
        Bytes::from_owner(Filled { text, _room: self })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let Some((Reader { hoard, subject, .. }, number)) = self.0.as_deref() else { return };
        let mut subjects = hoard.subjects();
        let items = subjects.get_mut(subject).expect("its item's subject");
        items.remove(number);
        if items.is_empty() {
            subjects.remove(subject);
        }
    }
}

struct Filled {
    text: Vec<u8>,
    _room: Room,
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
        Reader { hoard: hoard.clone(), subject: subject.parse().unwrap(), guest }
    }

    #[test]
    fn a_full_hoard_refuses_only_what_is_long_and_for_its_subjects_other_readers() {
        let hoard = Arc::default();
        let [first, second, other] = ["tenant:mal", "tenant:mal", "tenant:ann"].map(|subject| reader(&hoard, subject));
        let text = first.take_room(SHORT_BYTES + 1).unwrap().fill(vec![0; HOARD_BYTES]);
        assert!(second.take_room(SHORT_BYTES + 1).is_err() && second.take_room(SHORT_BYTES).is_ok());
        assert!(first.take_room(HOARD_BYTES).is_ok() && other.take_room(HOARD_BYTES).is_ok());
        drop(text);
        assert!(second.take_room(HOARD_BYTES).is_ok());
        assert!(hoard.subjects().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn the_reader_that_stopped_first_makes_way_once_it_has_had_its_time() {
        let hoard = Arc::default();
        let [first, second, third] = [(); 3].map(|()| reader(&hoard, "tenant:ann"));
        let _rooms = [&first, &second].map(|reader| reader.take_room(HOARD_BYTES / 2).unwrap());
        assert!(third.take_room(HOARD_BYTES).is_err() && !first.guest.is_dismissed());
        tokio::time::sleep(PATIENCE).await;
        assert!(third.take_room(HOARD_BYTES).is_ok());
        assert!(first.guest.is_dismissed() && !second.guest.is_dismissed());
    }
}
