//! The beat: while many producers write, an HTTP thread works only at the multiples of a few milliseconds on the wall clock.
//!
//! A write by itself wakes a dozen threads, each with cold caches. On the beat all gateways pass their writes on at the same moment,
//! so every server behind them gets one batch, and syncs once. Clocks that differ cost some of that gain, and nothing else.
//!
//! The beat adds to each round trip, so it must not hold back a client that goes as fast as it is answered. There is none for a few
//! producers, nor while most requests are reads or follow their last answer at once, nor during a large transfer.

use std::{
    cell::RefCell,
    io,
    io::IoSlice,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    thread,
    time::{Duration, Instant, SystemTime},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::Notify,
};

/// The requests of this long decide whether there is a beat for the next as long.
const WINDOW: Duration = Duration::from_millis(250);
/// So many of a thread's connections must have written in it.
const CROWD: u32 = 12;
/// One in so many requests must be a write that came later than it could have.
const UNHURRIED_SHARE: u32 = 4;
/// A connection that moves so much within one beat is in a large transfer.
const TRANSFER_BYTES: usize = 16 << 10;
/// The thread does not rest for this long afterwards.
const TRANSFER_LASTS: Duration = Duration::from_millis(20);

thread_local! {
    static BEAT: RefCell<Option<Beat>> = const { RefCell::new(None) };
}

/// That of one thread.
struct Beat {
    period: Duration,
    window_ends: Instant,
    counts: Counts,
    is_crowded: bool,
    transfer_ends: Instant,
    /// Is told of each rest.
    rested: Arc<Notify>,
}

/// The requests of a window.
#[derive(Default)]
struct Counts {
    requests: u32,
    unhurried_writes: u32,
    writers: u32,
}

/// What the beat knows of a connection.
#[derive(Default)]
struct Client {
    last_answer: Option<Instant>,
    /// The end of the last window in which it has counted as a writer.
    counted_until: Option<Instant>,
    /// Since when it has moved how many bytes.
    moved: Option<(Instant, usize)>,
}

impl Beat {
    fn new(period: Duration, now: Instant) -> Self {
        let (counts, rested) = Default::default();
        Beat { period, window_ends: now + WINDOW, counts, is_crowded: false, transfer_ends: now, rested }
    }

    /// A connection's first request says nothing of its client's hurry, as that may open one for each.
    fn on_request(&mut self, now: Instant, client: &mut Client, is_write: bool) {
        self.review(now);
        self.counts.requests += 1;
        if is_write && client.last_answer.is_some_and(|at| now - at > self.period * 3 / 2) {
            self.counts.unhurried_writes += 1;
            self.counts.writers += u32::from(client.counted_until.replace(self.window_ends) != Some(self.window_ends));
        }
    }

    fn on_bytes(&mut self, now: Instant, client: &mut Client, bytes: usize) {
        let (since, before) = client.moved.filter(|&(since, _)| now - since < self.period).unwrap_or((now, 0));
        client.moved = Some((since, before + bytes));
        if before + bytes >= TRANSFER_BYTES {
            self.transfer_ends = now + TRANSFER_LASTS;
        }
    }

    fn review(&mut self, now: Instant) {
        if now >= self.window_ends {
            let Counts { requests, unhurried_writes, writers } = std::mem::take(&mut self.counts);
            self.is_crowded =
                now < self.window_ends + WINDOW && writers >= CROWD && unhurried_writes * UNHURRIED_SHARE >= requests;
            self.window_ends = now + WINDOW;
        }
    }

    /// For how long a thread rests that has nothing to do, given the time on the wall clock.
    fn rest(&mut self, now: Instant, wall: Duration) -> Option<Duration> {
        self.review(now);
        let into_period = Duration::from_nanos((wall.as_nanos() % self.period.as_nanos()) as u64);
        (self.is_crowded && now >= self.transfer_ends).then(|| self.period - into_period)
    }
}

fn with_beat<T>(act: impl FnOnce(&mut Beat, Instant) -> T) -> Option<T> {
    BEAT.with_borrow_mut(|beat| beat.as_mut().map(|beat| act(beat, Instant::now())))
}

/// Gives this thread a beat, and never returns. Its runtime has to call [`rest`] whenever it is about to park.
pub(super) async fn keep(period: Duration) {
    let beat = Beat::new(period, Instant::now());
    let rested = beat.rested.clone();
    BEAT.set(Some(beat));
    // A timer that ends during each rest keeps the runtime from parking after it, and so from waking between two beats.
    loop {
        rested.notified().await;
        while with_beat(|beat, _| beat.is_crowded) == Some(true) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

/// Sleeps until the next beat, if there is one.
pub(super) fn rest() {
    with_beat(|beat, now| {
        if let Some(rest) = beat.rest(now, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()) {
            thread::sleep(rest);
            beat.rested.notify_one();
        }
    });
}

/// A socket that tells its thread's beat what it carries.
pub(super) struct Observed<S> {
    socket: S,
    client: Client,
    /// Whether something has been written since the last read, so that the next one begins a request.
    is_answered: bool,
}

impl<S> Observed<S> {
    pub(super) fn new(socket: S) -> Self {
        Observed { socket, client: Client::default(), is_answered: true }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Observed<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (before, Observed { socket, client, is_answered }) = (into.filled().len(), &mut *self);
        let outcome = Pin::new(socket).poll_read(context, into);
        if let read @ [_, ..] = &into.filled()[before..] {
            with_beat(|beat, now| {
                if std::mem::take(is_answered) {
                    beat.on_request(now, client, read.starts_with(b"POST /v1/sources/"));
                }
                beat.on_bytes(now, client, read.len());
            });
        }
        outcome
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Observed<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Observed { socket, client, is_answered } = &mut *self;
        let outcome = Pin::new(socket).poll_write_vectored(context, slices);
        if let Poll::Ready(Ok(bytes)) = outcome {
            with_beat(|beat, now| {
                (*is_answered, client.last_answer) = (true, Some(now));
                beat.on_bytes(now, client, bytes);
            });
        }
        outcome
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A beat of 4 ms after a second of requests. Each group has so many clients, which wait for so many milliseconds after each answer.
    fn after(groups: &[(usize, u32, bool)]) -> (Beat, Instant) {
        let start = Instant::now();
        let mut beat = Beat::new(4 * MS, start);
        let clients = groups.iter().flat_map(|&(count, pause, is_write)| std::iter::repeat_n((pause, is_write), count));
        let mut clients = Vec::from_iter(clients.map(|habit| (habit, Client::default())));
        for tick in 0..=1000 {
            for ((_, is_write), client) in clients.iter_mut().filter(|((pause, _), _)| tick % pause == 0) {
                beat.on_request(start + tick * MS, client, *is_write);
                client.last_answer = Some(start + tick * MS);
            }
        }
        (beat, start + 1000 * MS)
    }

    fn rests(groups: &[(usize, u32, bool)]) -> bool {
        let (mut beat, now) = after(groups);
        beat.rest(now, Duration::ZERO).is_some()
    }

    #[test]
    fn a_crowd_of_producers_rests_until_the_next_multiple_on_the_wall_clock() {
        let (mut beat, now) = after(&[(100, 100, true), (2, 4, true)]);
        assert_eq!([4001, 4003, 4004].map(|wall| beat.rest(now, wall * MS)), [3, 1, 4].map(|rest| Some(rest * MS)));
        assert_eq!(beat.rest(now + 2 * WINDOW, MS), None, "the crowd has gone");
    }

    #[test]
    fn no_client_waits_for_a_beat_that_is_alone_or_would_be_held_back() {
        assert!(!rests(&[(1, 10, true)]) && !rests(&[(8, 10, true)]), "few producers");
        assert!(!rests(&[(100, 1, true)]) && !rests(&[(100, 4, true)]), "each writes as fast as it is answered");
        assert!(!rests(&[(100, 100, true), (100, 10, false)]), "mostly reads");
    }

    #[test]
    fn a_large_transfer_suspends_the_beat() {
        let ((mut beat, now), mut client) = (after(&[(100, 100, true)]), Client::default());
        (0..10).for_each(|step| beat.on_bytes(now + step * 4 * MS, &mut client, TRANSFER_BYTES / 2));
        let now = now + 37 * MS;
        assert!(beat.rest(now, MS).is_some());
        beat.on_bytes(now, &mut client, TRANSFER_BYTES / 2);
        assert_eq!([now, now + TRANSFER_LASTS].map(|now| beat.rest(now, MS)), [None, Some(3 * MS)]);
    }
}
