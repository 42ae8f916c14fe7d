//! What stands between a socket and the HTTP library, to keep a connection's buffers small and its load known.
//!
//! The library has one limit for a head, for what it reads ahead and for what it queues to write, and long heads need
//! that to be large. So it is given only a little of the socket at a time, and a little of a response. What a client
//! can still make it hold is noted in the connection's `Load`, which is weighed whenever its task has had a turn.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::doorkeeper::{Guest, Scales};

/// The most that is read at once. The library doubles its buffer of 16 KiB if a read fills it.
const READ_BYTES: usize = 15 << 10;
/// No more of a response is made while this much of it waits for the socket.
pub(super) const QUEUE_BYTES: usize = 16 << 10;
/// What Linux takes in for a socket that is not read, unless fast reading has made it allow more.
const RECEIVE_BYTES: usize = 128 << 10;

/// What a connection's socket and its responses know of one another. Only its own task uses it.
pub(super) struct Meter {
    pub(super) guest: Arc<Guest>,
    scales: Arc<Scales>,
    /// Whether this turn has left the task waiting for the socket to bring more.
    listening: AtomicBool,
    /// What the kernel will take in if it has not.
    receive_bytes: AtomicUsize,
    /// What responses have yielded since the socket last had it all.
    queued: AtomicUsize,
}

impl Meter {
    pub(super) fn new(guest: Arc<Guest>, scales: Arc<Scales>) -> Arc<Meter> {
        let (listening, queued) = Default::default();
        Arc::new(Meter { guest, scales, listening, receive_bytes: RECEIVE_BYTES.into(), queued })
    }

    /// Has a conversation, and weighs its load after each turn.
    pub(super) async fn weigh<T>(&self, mut conversation: Pin<&mut impl Future<Output = T>>) -> T {
        poll_fn(|context| {
            self.listening.store(false, Relaxed);
            let outcome = conversation.as_mut().poll(context);
            let unread = if self.listening.load(Relaxed) { 0 } else { self.receive_bytes.load(Relaxed) };
            self.scales.weigh(&self.guest.load, unread);
            outcome
        })
        .await
    }

    /// Takes note of a response.
    pub(super) fn answer(self: Arc<Self>, body: Body) -> MeteredBody {
        self.guest.load.answered(body.size_hint().lower() as usize);
        MeteredBody { body, meter: self }
    }
}

/// A socket that is reset if its guest is dismissed, so that no client takes part of an answer for all of it.
pub(super) struct MeteredSocket<'a> {
    socket: TcpStream,
    meter: &'a Meter,
    /// What has been read since the kernel was asked how much it takes in.
    unchecked: usize,
}

impl<'a> MeteredSocket<'a> {
    pub(super) fn new(socket: TcpStream, meter: &'a Meter) -> Self {
        MeteredSocket { socket, meter, unchecked: 0 }
    }

    fn note_read(&mut self, bytes: usize) -> io::Result<()> {
        self.meter.guest.load.read(bytes);
        self.unchecked += bytes;
        // A source's buffers grow by right, and its large bodies are left in them until there is room.
        if self.unchecked >= RECEIVE_BYTES && !self.meter.guest.is_source() {
            self.unchecked = 0;
            self.meter.receive_bytes.store(SockRef::from(&self.socket).recv_buffer_size()?, Relaxed);
        }
        Ok(())
    }
}

impl Drop for MeteredSocket<'_> {
    fn drop(&mut self) {
        self.meter.scales.remove(&self.meter.guest.load);
        if self.meter.guest.is_dismissed() {
            drop(self.socket.set_zero_linger());
        }
    }
}

impl AsyncRead for MeteredSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let meter = self.meter;
        meter.listening.store(false, Relaxed);
        if !meter.scales.allow(&meter.guest.load) {
            // Those who have to go are gone within a round of the tasks.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let read = Pin::new(&mut (&mut self.socket).take(READ_BYTES as u64)).poll_read(context, buffer);
        meter.listening.store(read.is_pending(), Relaxed);
        ready!(read)?;
        Poll::Ready(self.note_read(buffer.filled().len() - before))
    }
}

impl AsyncWrite for MeteredSocket<'_> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Those above flush only once they have written all that they had.
    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.meter.queued.load(Relaxed) >= QUEUE_BYTES {
            context.waker().wake_by_ref();
        }
        self.meter.queued.store(0, Relaxed);
        self.meter.guest.load.sent();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// A response's body, which is not asked for more while [`QUEUE_BYTES`] of it wait. Its socket's flush wakes it.
pub(super) struct MeteredBody {
    body: Body,
    meter: Arc<Meter>,
}

impl HttpBody for MeteredBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let queued = self.meter.queued.load(Relaxed);
        if queued >= QUEUE_BYTES {
            return Poll::Pending;
        }
        Pin::new(&mut self.body).poll_frame(context).map_ok(|frame| {
            self.meter.queued.store(queued + frame.data_ref().map_or(0, Bytes::len), Relaxed);
            frame
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
