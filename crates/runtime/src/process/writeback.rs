//! Sends a file's pages to the disk before the kernel would, without a sync.
//!
//! A sync commits the file system's journal and flushes the disk's cache, and a host has hundreds of streams. So each only sends its
//! pages, and one sync of the host's commits them all. A file goes in pieces, so that no sync of a log waits behind much of it.

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use super::housekeeping::Worker;

/// How much of a file is sent at a time, and how often at most. So a storm is not slowed down by it.
const PIECE_BYTES: u64 = 512 << 10;
const PIECE_INTERVAL: Duration = Duration::from_millis(100);
/// What is to be kept waits so long for more. Each file then costs the disk one write in this time.
const KEEP_DELAY: Duration = Duration::from_secs(3);

/// An offset and a length.
type Piece = (u64, u64);

/// How far one open file has been sent.
pub(super) struct Writeback(Mutex<State>);

struct State {
    /// How much is on the disk or on its way there, and since when.
    sent: u64,
    sent_at: Instant,
    /// How much is to be kept, while the worker has yet to send that.
    wanted: Option<u64>,
}

impl Writeback {
    /// That of a file which has this size.
    pub(super) fn new(size: u64) -> Writeback {
        Writeback(Mutex::new(State { sent: size, sent_at: Instant::now(), wanted: None }))
    }

    /// What the caller is to send of a file that has grown to this size, if a whole piece has gathered and is due.
    pub(super) fn take_whole_piece(&self, size: u64) -> Option<Piece> {
        let mut state = self.lock();
        (size >= state.sent + PIECE_BYTES && state.sent_at.elapsed() >= PIECE_INTERVAL).then(|| state.take(size))
    }

    /// Has a worker send the file up to this size, unless it is closed first.
    pub(super) fn keep(self: &Arc<Self>, size: u64, file: &Arc<File>, worker: &Worker) {
        if self.lock().wanted.replace(size).is_some() {
            return;
        }
        let (this, file) = (self.clone(), Arc::downgrade(file));
        worker.repeat_after(KEEP_DELAY, move || {
            let (file, (piece, has_more)) = (file.upgrade()?, this.take_kept_piece());
            piece.into_iter().for_each(|piece| start(&file, piece));
            has_more.then_some(PIECE_INTERVAL)
        });
    }

    /// The next piece of what is to be kept if one is due, and whether there is more.
    fn take_kept_piece(&self) -> (Option<Piece>, bool) {
        let mut state = self.lock();
        let is_due = |&wanted: &u64| wanted > state.sent && state.sent_at.elapsed() >= PIECE_INTERVAL;
        let piece = state.wanted.filter(is_due).map(|wanted| state.take(wanted));
        state.wanted = state.wanted.filter(|&wanted| wanted > state.sent);
        (piece, state.wanted.is_some())
    }

    pub(super) fn note_sync(&self, size: u64) {
        let mut state = self.lock();
        (state.sent, state.sent_at) = (size, Instant::now());
    }

    pub(super) fn truncate(&self, size: u64) {
        let mut state = self.lock();
        (state.sent, state.wanted) = (state.sent.min(size), state.wanted.map(|wanted| wanted.min(size)));
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no panic under the lock")
    }
}

impl State {
    fn take(&mut self, end: u64) -> Piece {
        let piece = (self.sent, (end - self.sent).min(PIECE_BYTES));
        (self.sent, self.sent_at) = (self.sent + piece.1, Instant::now());
        piece
    }
}

/// Begins to write a piece. An error is left for the file's next sync to report.
pub(super) fn start(file: &File, piece: Piece) {
    _ = sync_file_range(file, piece, libc::SYNC_FILE_RANGE_WRITE);
}

/// Writes all of a file, and waits for that.
pub(super) fn complete(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    match sync_file_range(file, (0, 0), flags) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => file.sync_data(),
        outcome => outcome,
    }
}

#[expect(unsafe_code, reason = "the call has no safe wrapper; journal/outlasting-a-loss-of-power.md has what it gains")]
fn sync_file_range(file: &File, (offset, length): Piece, flags: libc::c_uint) -> io::Result<()> {
    // SAFETY: It takes only numbers, and the file is open.
    let status = unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, length as i64, flags) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_kept_goes_once_and_in_pieces_and_again_after_a_truncation() {
        let writeback = Writeback::new(100);
        let pieces_through = |size| {
            writeback.lock().wanted = Some(size);
            Vec::from_iter(std::iter::from_fn(|| {
                writeback.lock().sent_at -= PIECE_INTERVAL;
                writeback.take_kept_piece().0
            }))
        };
        assert_eq!(pieces_through(PIECE_BYTES + 300), [(100, PIECE_BYTES), (PIECE_BYTES + 100, 200)]);
        assert_eq!((pieces_through(PIECE_BYTES + 300), writeback.lock().wanted), (Vec::new(), None));
        writeback.truncate(50);
        assert_eq!(pieces_through(70), [(50, 20)]);
    }
}
