//! A shared-memory channel beside a Unix socket, for the small messages that every cut sends on every link.
//!
//! Through a socket, each message costs the sender and the receiver a system call. Through a shared page it costs them a cache
//! miss. The sender writes to the eventfd of the receiver's [`Notifier`] only if the receiver is asleep and this is the last
//! message that it awaits, much as virtio suppresses notifications.
//!
//! The channel is a single-producer, single-consumer buffer. With the socket it carries one stream of bytes, in one direction.
//! The sender uses the page only when the receiver has read all that went through the socket. So whatever is in the page precedes whatever
//! is in the socket, and a receiver that is far behind is served by the socket alone. A page is never used for a second link.

use std::{
    io,
    io::{IoSlice, IoSliceMut},
    mem::MaybeUninit,
    ops::Deref,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{
        Arc,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Relaxed, Release, SeqCst},
        },
    },
};

use memmap2::{MmapOptions, MmapRaw};
use rustix::{
    event::{EventfdFlags, eventfd},
    fs::{MemfdFlags, Mode, fchmod, ftruncate, memfd_create},
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
        recvmsg, sendmsg,
    },
};

const WORD_BYTES: usize = size_of::<u64>();
const PAGE_WORDS: usize = 512;

/// The words of a channel's page: its slot at the notifier, how much of the stream has been read, where in the stream
/// the page's bytes end and begin, and then those bytes.
const SLOT: usize = 0;
const READ_OFFSET: usize = 1;
const WRITE_OFFSET: usize = 2;
const START_OFFSET: usize = 3;
const BYTES: usize = 4;

/// The words of a notifier's page: the word of flags for which it is armed, the flags there that it waits for, and
/// then a flag for each slot that has a message.
const ARMED: usize = 0;
const AWAITED: usize = 1;
const FLAGS: usize = 2;
const SLOTS: usize = (PAGE_WORDS - FLAGS) * 64;

/// What a notifier is armed for, when that is not one word of flags.
const NO_SLOT: u64 = u64::MAX;
const ANY_SLOT: u64 = u64::MAX - 1;

/// What a sender needs: the channel's page, the notifier's page, and the notifier's eventfd.
pub(super) type ShmHandles = [OwnedFd; 3];

/// Memory that two or more processes share.
struct Page(MmapRaw);

/// Tells a process which of its channels have a message, and wakes it.
pub(super) struct Notifier {
    page: Page,
    files: Arc<NotifierFiles>,
    /// The connection that had each slot last. A message on one that has closed is only a spurious wake-up.
    slots: Vec<u64>,
}

struct NotifierFiles {
    page: OwnedFd,
    event_fd: OwnedFd,
}

/// The receiving end of a channel.
pub(super) struct ShmReceiver {
    page: Page,
    pub(super) slot: usize,
    read_offset: u64,
    /// Until the sender has been passed its handles.
    files: Option<(OwnedFd, Arc<NotifierFiles>)>,
}

/// The sending end.
pub(super) struct ShmSender {
    page: Page,
    notifier: Page,
    event_fd: OwnedFd,
    /// Whether it wakes only a receiver that waits for this very channel.
    pub(super) is_quiet: bool,
}

impl Page {
    fn create() -> io::Result<(Page, OwnedFd)> {
        let file = memfd_create("shm_channel", MemfdFlags::CLOEXEC)?;
        fchmod(&file, Mode::RUSR | Mode::WUSR)?;
        ftruncate(&file, (PAGE_WORDS * WORD_BYTES) as u64)?;
        Ok((Page::map(&file)?, file))
    }

    fn map(file: &OwnedFd) -> io::Result<Page> {
        MmapOptions::new().len(PAGE_WORDS * WORD_BYTES).map_raw(file).map(Page)
    }
}

impl Deref for Page {
    type Target = [AtomicU64; PAGE_WORDS];

    #[expect(unsafe_code, reason = "there is no safe way to share memory; journal/mailboxes.md has what it gains")]
    fn deref(&self) -> &Self::Target {
        // SAFETY: The mapping is aligned, has this size, and lives as long as `self`. Any bits are a valid atomic, and every
        // process reaches them only as atomics.
        unsafe { &*self.0.as_ptr().cast() }
    }
}

impl Notifier {
    pub(super) fn new() -> io::Result<Notifier> {
        let (page, file) = Page::create()?;
        page[ARMED].store(NO_SLOT, Relaxed);
        let event_fd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Notifier { page, files: Arc::new(NotifierFiles { page: file, event_fd }), slots: Vec::new() })
    }

    /// What becomes readable anew at each notification. It need never be read.
    pub(super) fn event_fd(&self) -> BorrowedFd<'_> {
        self.files.event_fd.as_fd()
    }

    /// A channel for a connection that has read so much, if one can be had.
    pub(super) fn add_receiver(
        &mut self,
        connection: u64,
        read_offset: u64,
        is_open: impl Fn(u64) -> bool,
    ) -> Option<ShmReceiver> {
        let slot = self.slots.iter().position(|&last| !is_open(last)).unwrap_or(self.slots.len());
        let (page, file) = Page::create().ok().filter(|_| slot < SLOTS)?;
        page[SLOT].store(slot as u64, Relaxed);
        page[READ_OFFSET].store(read_offset, Relaxed);
        match self.slots.get_mut(slot) {
            Some(last) => *last = connection,
            None => self.slots.push(connection),
        }
        Some(ShmReceiver { page, slot, read_offset, files: Some((file, self.files.clone())) })
    }

    /// Asks to be woken once all of these slots have a message or, without slots, once any has. Returns whether that is
    /// so already. Only the slots in the first one's word of flags count, so it may be woken early.
    ///
    /// A sender sets its flag and then looks at this, so at least one of the two sees what the other has done.
    pub(super) fn arm(&self, slots: impl Iterator<Item = usize>) -> bool {
        let in_one_word = |(word, flags), (other, flag)| (word, if other == word { flags | flag } else { flags });
        let Some((word, awaited)) = slots.map(flag_of).reduce(in_one_word) else {
            self.page[ARMED].store(ANY_SLOT, SeqCst);
            return self.flags().iter().any(|flags| flags.load(SeqCst) != 0);
        };
        self.page[AWAITED].store(awaited, Relaxed);
        self.page[ARMED].store(word as u64, SeqCst);
        self.flags()[word].load(SeqCst) & awaited == awaited
    }

    /// Disarms it, and adds the connections that have a message to a list.
    pub(super) fn drain(&self, connections: &mut Vec<u64>) {
        self.page[ARMED].store(NO_SLOT, Relaxed);
        for (flags, slots) in self.flags().iter().zip(self.slots.chunks(64)) {
            let mut flags = flags.swap(0, SeqCst);
            while flags != 0 {
                connections.push(slots[flags.trailing_zeros() as usize]);
                flags &= flags - 1;
            }
        }
    }

    fn flags(&self) -> &[AtomicU64] {
        &self.page[FLAGS..][..self.slots.len().div_ceil(64)]
    }
}

/// The word of flags in which a slot has its own, and that flag.
fn flag_of(slot: usize) -> (usize, u64) {
    (slot / 64, 1 << (slot % 64))
}

impl ShmReceiver {
    /// Passes the sender its handles, along with some bytes. Returns how many of those went: none, if the handles could not.
    pub(super) fn send_handles(&mut self, socket: impl AsFd, bytes: &[u8]) -> usize {
        let Some((page, notifier)) = self.files.take() else { return 0 };
        let handles = [page.as_fd(), notifier.page.as_fd(), notifier.event_fd.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&handles));
        sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL).unwrap_or(0)
    }

    /// Appends what is in the page, and then what has just been read from the socket.
    pub(super) fn take(&mut self, from_socket: &[u8], out: &mut Vec<u8>) {
        let length = self.page[WRITE_OFFSET].load(Acquire).saturating_sub(self.read_offset) as usize;
        let start = out.len();
        if length > 0 {
            let at = (self.read_offset - self.page[START_OFFSET].load(Relaxed)) as usize;
            let mut skipped = at % WORD_BYTES;
            for word in &self.page[BYTES..][at / WORD_BYTES..(at + length).div_ceil(WORD_BYTES)] {
                out.extend_from_slice(&word.load(Relaxed).to_ne_bytes()[std::mem::take(&mut skipped)..]);
            }
            out.truncate(start + length);
        }
        out.extend_from_slice(from_socket);
        self.read_offset += (out.len() - start) as u64;
        self.page[READ_OFFSET].store(self.read_offset, Release);
    }
}

/// Reads from a socket, and takes the handles that come with those bytes, if any do.
pub(super) fn read_with_handles(
    socket: impl AsFd,
    buffer: &mut [u8],
    handles: &mut Option<ShmHandles>,
) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let length = recvmsg(&socket, &mut [IoSliceMut::new(buffer)], &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    if let Some(RecvAncillaryMessage::ScmRights(files)) = control.drain().next() {
        *handles = Vec::from_iter(files).try_into().ok();
    }
    // A read stops at file descriptors, even refused ones, and what follows them would not be announced again.
    Ok(length + rustix::io::read(socket, &mut buffer[length..]).unwrap_or(0))
}

impl ShmSender {
    /// The handles must be from an authenticated peer: a page that shrinks would end this process.
    pub(super) fn open([page, notifier, event_fd]: ShmHandles) -> io::Result<ShmSender> {
        Ok(ShmSender { page: Page::map(&page)?, notifier: Page::map(&notifier)?, event_fd, is_quiet: false })
    }

    /// Puts the bytes at this offset of the stream into the page, if they fit and all that is unread is there too.
    pub(super) fn try_send(&self, offset: u64, bytes: &[u8]) -> bool {
        let start = match self.page[READ_OFFSET].load(Acquire) == offset {
            true => offset,
            false if self.page[WRITE_OFFSET].load(Relaxed) == offset => self.page[START_OFFSET].load(Relaxed),
            false => return false,
        };
        let at = (offset - start) as usize;
        if at + bytes.len() > (PAGE_WORDS - BYTES) * WORD_BYTES {
            return false;
        }
        self.page[START_OFFSET].store(start, Relaxed);
        let (mut rest, mut kept) = (bytes, at % WORD_BYTES);
        for word in &self.page[BYTES..][at / WORD_BYTES..(at + bytes.len()).div_ceil(WORD_BYTES)] {
            let (mut value, length) = (word.load(Relaxed).to_ne_bytes(), rest.len().min(WORD_BYTES - kept));
            value[kept..][..length].copy_from_slice(&rest[..length]);
            word.store(u64::from_ne_bytes(value), Relaxed);
            (rest, kept) = (&rest[length..], 0);
        }
        self.page[WRITE_OFFSET].store(offset + bytes.len() as u64, Release);

        let (word, flag) = flag_of(self.page[SLOT].load(Relaxed) as usize);
        let flags = self.notifier[FLAGS + word].fetch_or(flag, SeqCst);
        let armed = self.notifier[ARMED].load(SeqCst);
        let is_last = armed == word as u64 && self.notifier[AWAITED].load(Relaxed) & !flags == flag;
        if is_last || armed == ANY_SLOT && !self.is_quiet {
            rustix::io::write(&self.event_fd, &1u64.to_ne_bytes()).expect("a writable eventfd");
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    fn channel(notifier: &mut Notifier, connection: u64) -> (ShmReceiver, ShmSender) {
        let (dialed, accepted) = UnixStream::pair().unwrap();
        let mut receiver = notifier.add_receiver(connection, 0, |_| true).unwrap();
        assert_eq!(receiver.send_handles(&dialed, b"!"), 1);
        rustix::io::write(dialed, b"more").unwrap();
        let mut handles = None;
        assert_eq!(
            read_with_handles(accepted, &mut [0; 8], &mut handles).unwrap(),
            5,
            "a short read empties the socket"
        );
        (receiver, ShmSender::open(handles.unwrap()).unwrap())
    }

    fn is_notified(notifier: &Notifier) -> bool {
        rustix::io::read(notifier.event_fd(), &mut [0; 8]).is_ok()
    }

    #[test]
    fn nothing_is_sent_until_all_that_took_the_socket_has_been_read() {
        let (mut receiver, sender) = channel(&mut Notifier::new().unwrap(), 1);
        let mut stream = Vec::new();
        assert!(sender.try_send(0, b"sha") && sender.try_send(3, b"red, "));
        assert!(!sender.try_send(12, b", "));
        receiver.take(b"sent", &mut stream);
        assert!(!sender.try_send(14, b"shared"));
        receiver.take(b", ", &mut stream);
        assert!(!sender.try_send(14, &[0; PAGE_WORDS * WORD_BYTES]));
        assert!(sender.try_send(14, b"shared"));
        receiver.take(b"", &mut stream);
        receiver.take(b"", &mut stream);
        assert_eq!(stream, b"shared, sent, shared");
    }

    #[test]
    fn a_stream_arrives_whole_and_in_order_while_both_ends_run_at_once() {
        let (mut receiver, sender) = channel(&mut Notifier::new().unwrap(), 1);
        let mut rng = fastrand::Rng::with_seed(1);
        let sent = &Vec::from_iter((0..1 << 18).map(|_| rng.u8(..)));
        let ((socket, arrived), mut stream) = (std::sync::mpsc::sync_channel(0), Vec::new());
        std::thread::scope(|scope| {
            let sending = scope.spawn(move || {
                let mut offset = 0;
                while offset < sent.len() {
                    let bytes = &sent[offset..sent.len().min(offset + rng.usize(1..100))];
                    if !sender.try_send(offset as u64, bytes) {
                        socket.send(bytes).unwrap();
                    }
                    offset += bytes.len();
                }
            });
            while !sending.is_finished() {
                receiver.take(arrived.try_recv().unwrap_or_default(), &mut stream);
            }
        });
        receiver.take(b"", &mut stream);
        assert!(stream == *sent);
    }

    #[test]
    fn a_quiet_message_wakes_only_a_receiver_that_awaits_it() {
        let mut notifier = Notifier::new().unwrap();
        let senders = [6, 7].map(|connection| ShmSender { is_quiet: true, ..channel(&mut notifier, connection).1 });
        for (slot, awaited) in [(0, None), (1, Some(1))] {
            notifier.arm(awaited.into_iter());
            senders[slot].try_send(0, b"!");
            assert_eq!(is_notified(&notifier), awaited.is_some());
        }
    }

    #[test]
    fn only_the_last_awaited_message_wakes_the_receiver_and_none_is_missed() {
        let mut notifier = Notifier::new().unwrap();
        let senders = [6, 7, 8, 9].map(|connection| channel(&mut notifier, connection).1);
        senders[0].try_send(0, b"!");
        assert!(notifier.arm([].into_iter()));
        assert!(!notifier.arm([0, 2, 3].into_iter()));
        for slot in [3, 1, 2] {
            assert!(!is_notified(&notifier));
            senders[slot].try_send(0, b"!");
        }
        assert!(is_notified(&notifier));
        assert!(notifier.arm([0, 2, 3].into_iter()));

        let mut connections = Vec::new();
        notifier.drain(&mut connections);
        assert_eq!(connections, [6, 7, 8, 9]);
        assert!(!notifier.arm([].into_iter()));
    }
}
