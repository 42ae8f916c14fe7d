//! What stands between a socket and the HTTP library, to keep a connection's buffers small and its load known.
//!
//! The library has one limit for a head and for what it reads ahead, and long heads need that to be large. So it is given
//! only a little of the socket at a time. What a client can still make it hold is noted in the connection's `Load`,
//! which is weighed whenever its task has had a turn.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::doorkeeper::{Guest, Scales};

/// The most that is read at once. The library doubles its buffer of 16 KiB if a read fills it.
const READ_BYTES: u64 = 15 << 10;
/// What Linux takes in for a socket that is not read, unless fast reading has made it allow more.
const RECEIVE_BYTES: usize = 128 << 10;
/// A byte in the kernel counts for so many, as all the sockets of a machine share a tenth of its memory.
const KERNEL_WEIGHT: usize = 4;

/// A guest's socket. It is reset if the guest is dismissed, so that no client takes part of an answer for all of it.
pub(super) struct Meter {
    pub(super) guest: Arc<Guest>,
    scales: Arc<Scales>,
    /// Only the connection's own task takes the lock.
    socket: Mutex<TcpStream>,
    /// Whether the socket was read in this turn.
    was_read: AtomicBool,
}

impl Meter {
    pub(super) fn new(socket: TcpStream, guest: Arc<Guest>, scales: Arc<Scales>) -> Meter {
        Meter { guest, scales, socket: Mutex::new(socket), was_read: false.into() }
    }

    /// Has a conversation, and weighs its load after each turn.
    pub(super) async fn weigh<T>(&self, mut conversation: Pin<&mut impl Future<Output = T>>) -> T {
        poll_fn(|context| {
            self.was_read.store(false, Relaxed);
            let outcome = conversation.as_mut().poll(context);
            self.scales.weigh(&self.guest.load, self.unread(context));
            outcome
        })
        .await
    }

    /// A socket in which anything is left for a whole turn counts as full, since it can fill without waking the task again.
    fn unread(&self, context: &mut Context<'_>) -> usize {
        let socket = &*self.socket();
        if socket.poll_read_ready(context).is_pending() {
            0
        } else if self.was_read.load(Relaxed) {
            context.waker().wake_by_ref();
            0
        } else if self.guest.is_source() {
            // Its large bodies wait there by right, however far the kernel has let its buffer grow.
            RECEIVE_BYTES
        } else {
            KERNEL_WEIGHT * SockRef::from(socket).recv_buffer_size().unwrap_or(RECEIVE_BYTES)
        }
    }

    fn socket(&self) -> MutexGuard<'_, TcpStream> {
        self.socket.lock().expect("no panic is survived")
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.scales.remove(&self.guest.load);
        if self.guest.is_dismissed() {
            drop(self.socket().set_zero_linger());
        }
    }
}

impl AsyncRead for &Meter {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if !self.scales.allow(&self.guest.load) {
            // Those who have to go are gone within a round of the tasks.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut (&mut *self.socket()).take(READ_BYTES)).poll_read(context, buffer))?;
        self.was_read.store(true, Relaxed);
        self.guest.load.read(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for &Meter {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.socket()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.socket()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Those above flush only once they have written all that they had.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.guest.load.sent();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, pin::pin, time::Instant};

    use futures_util::FutureExt;
    use tokio::{io::AsyncWriteExt, net::TcpListener};

    use super::*;
    use crate::http::tour::Visit;

    #[tokio::test]
    async fn what_is_left_in_a_socket_counts_only_once_it_is_no_longer_being_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, from) = listener.accept().await.unwrap();
        client.write_all(b"two").await.unwrap();
        socket.readable().await.unwrap();
        let meter = Meter::new(socket, Guest::new(Visit::new(0), from.ip(), Instant::now()), Arc::default());
        let conversation = pin!(async {
            (&meter).read_u8().await.unwrap();
            pending::<()>().await
        });
        let mut weighing = pin!(meter.weigh(conversation));
        let mut turn = || weighing.as_mut().now_or_never().is_none() && meter.guest.load.weight() > 0;
        assert_eq!([turn(), turn()], [false, true]);
    }
}
