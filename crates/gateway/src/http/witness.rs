//! Holds the answer to a write until the gateway's host has its note of that write on disk.
//!
//! The note shows the loss if the log's volumes are reverted, and it must outlast a loss of power to do so. But one disk that is slow,
//! full or hangs may stop no write. So no answer waits while a note has been unsynced for [`SYNC_TIMEOUT`].

use std::{collections::VecDeque, time::Duration};

use cutwater_protocol::Seen;
use cutwater_runtime::Instant;

/// The longest that an answer is held.
const SYNC_TIMEOUT: Duration = Duration::from_millis(500);
/// A disk that takes longer is logged at most this often.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Where a gateway's host notes what it has seen.
pub trait Witness: Send + Sync {
    /// Takes a note without waiting for the disk, and gives its number. The numbers rise from 1.
    fn note(&self, seen: Seen) -> u64;

    /// The number up to which the notes are durable. The gateway's process is woken when that rises.
    fn synced(&self) -> u64;

    /// Says whether answers wait for the notes. If none does, a long stream of them may be written in fewer batches.
    fn set_hurried(&self, is_hurried: bool);
}

/// Answers of type `T`. They need no limit of their own, as each is for a request that has been admitted.
pub(super) struct HeldAnswers<T> {
    /// Each with the number of its note, and its deadline.
    held: VecDeque<(u64, Instant, T)>,
    /// Nothing waits until the note of this number is synced.
    overdue: u64,
    next_warning: Instant,
}

impl<T> HeldAnswers<T> {
    pub(super) fn new() -> Self {
        HeldAnswers { held: VecDeque::new(), overdue: 0, next_warning: Instant::START }
    }

    pub(super) fn hold(&mut self, now: Instant, note: u64, answer: T) {
        self.held.push_back((note, now + SYNC_TIMEOUT, answer));
    }

    /// The answers that may be sent, now that the notes up to this one are `synced`.
    pub(super) fn release(&mut self, now: Instant, synced: u64) -> impl Iterator<Item = T> {
        let noted = self.held.partition_point(|&(note, ..)| note <= synced);
        if let Some(&(note, ..)) = self.held.get(noted).filter(|&&(_, deadline, _)| now >= deadline) {
            self.overdue = note;
            if now >= self.next_warning {
                self.next_warning = now + WARNING_INTERVAL;
                tracing::warn!(
                    "this host's disk has not noted a write within {SYNC_TIMEOUT:?}, so writes do not wait for it"
                );
            }
        }
        let count = if synced < self.overdue { self.held.len() } else { noted };
        self.held.drain(..count).map(|(.., answer)| answer)
    }

    /// When the first that is held is due at the latest.
    pub(super) fn deadline(&self) -> Option<Instant> {
        self.held.front().map(|&(_, deadline, _)| deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_waits_for_its_note_unless_the_disk_is_overdue() {
        let mut answers = HeldAnswers::new();
        let mut step = |milliseconds, note: Option<u64>, synced| {
            let now = Instant::START + Duration::from_millis(milliseconds);
            note.into_iter().for_each(|note| answers.hold(now, note, note));
            Vec::from_iter(answers.release(now, synced))
        };
        assert!(step(0, Some(1), 0).is_empty());
        assert_eq!(step(100, Some(2), 1), [1]);
        assert!(step(599, Some(3), 1).is_empty());
        assert_eq!(step(600, None, 1), [2, 3]);
        assert_eq!(step(700, Some(4), 1), [4]);
        assert!(step(800, Some(5), 2).is_empty());
        assert_eq!(step(801, None, 5), [5]);
    }
}
