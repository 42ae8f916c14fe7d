//! Who may stay when the gateway has as many connections as it can take, or they hold as much as they may.
//!
//! To stop accepting would let whoever came first lock out all others, and a newcomer cannot be judged before it has
//! spoken. So everybody is let in, and room is made by the [`dismissal`] of those who deserve it least. The door never
//! waits for the clock, but nobody goes before a [`HEARING`], so an honest request that has queued behind a flood is read.
//!
//! A request says who it is through its own connection's [`Guest`], which the doorkeeper reads only when the gateway is
//! full. The number of streams is not its concern, as the role keeps them to their own share.
//!
//! So memory is bounded in two parts: a little for each connection, by their number, and any [`load`] beyond that, by its sum.

mod dismissal;
mod load;

use std::{
    io,
    net::IpAddr,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use cutwater_network::{Duty, Layout};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    task::{AbortHandle, JoinHandle},
    time::{sleep, timeout},
};

pub(super) use self::load::{Load, Scales};
use super::{metrics::Metrics, tour::Visit};
use crate::Subject;

/// A gateway may have three links to a node (requests, cuts and reports), and each takes two files while it is dialed.
const FILES_PER_PEER: usize = 6;
/// For its threads' event queues, its port, lookups of names, and a newcomer who waits for room.
const OWN_FILES: usize = 64;
/// It takes one connection for each so many bytes of memory: what one can hold uncounted, and its part of all budgets.
const MEMORY_PER_CONNECTION: usize = 192 << 10;
/// However few files there are, it takes this many connections.
const LEAST_CONNECTIONS: usize = 32;
/// Streams leave one connection in so many to other requests.
const UNSTREAMED_SHARE: usize = 4;
/// One connection in so many is dismissed at a time, as choosing them takes a look at all.
const BATCH_SHARE: usize = 128;
/// A new connection has at least this long, of its own thread's time: enough to read what it has sent already.
const HEARING: Duration = Duration::from_millis(2);
/// The log is told no more often than this that the gateway is full.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// How many connections a gateway takes.
#[derive(Clone, Copy)]
pub(super) struct Capacity(pub(super) usize);

impl Capacity {
    /// What is left of so many open files once the gateway's own needs are met, if so much memory is enough for them.
    pub(super) fn new(files: usize, memory: usize, layout: &Layout) -> Capacity {
        let peers = layout.nodes.iter().filter(|node| matches!(node.duty, Duty::Log { .. } | Duty::Query { .. }));
        let files = files.saturating_sub(OWN_FILES + FILES_PER_PEER * peers.count());
        Capacity(files.min(memory / MEMORY_PER_CONNECTION).max(LEAST_CONNECTIONS))
    }

    pub(super) fn streams(self) -> usize {
        self.0 - self.share(UNSTREAMED_SHARE)
    }

    fn batch(self) -> usize {
        self.share(BATCH_SHARE)
    }

    fn share(self, one_in: usize) -> usize {
        self.0.div_ceil(one_in)
    }
}

/// What is known of one connection.
pub(super) struct Guest {
    pub(super) visit: Visit,
    pub(super) load: Load,
    address: IpAddr,
    arrived: Instant,
    heard: AtomicBool,
    /// Whether it has sent a whole TLS hello.
    greeted: AtomicBool,
    /// That of the first good token.
    subject: OnceLock<Subject>,
    /// The time of the last good token, in microseconds after `arrived`.
    last_asked: AtomicU64,
    /// How many [`Streaming`]s it has. One may outlive its stream by a moment.
    streams: AtomicU32,
    dismissed: AtomicBool,
    /// The task that has its socket.
    task: OnceLock<AbortHandle>,
}

/// Keeps the doorkeeper from dismissing a connection to make way for another, for as long as the role counts its stream.
pub(super) struct Streaming(Arc<Guest>);

impl Guest {
    pub(super) fn new(visit: Visit, address: IpAddr, arrived: Instant) -> Arc<Guest> {
        let (load, heard, greeted, subject, last_asked, streams, dismissed, task) = Default::default();
        Arc::new(Guest { visit, load, address, arrived, heard, greeted, subject, last_asked, streams, dismissed, task })
    }

    /// Has the conversation with this guest, and notes when it has had its hearing.
    pub(super) async fn hear<T>(&self, mut conversation: Pin<&mut impl Future<Output = T>>) -> T {
        // The turn in which the time runs out has polled the socket too, however busy the thread is.
        if let Ok(outcome) = timeout(HEARING, &mut conversation).await {
            return outcome;
        }
        self.heard.store(true, Relaxed);
        conversation.await
    }

    pub(super) fn greets(&self) {
        self.greeted.store(true, Relaxed);
    }

    /// Notes a request with a good token.
    pub(super) fn asks(&self, subject: &Subject, now: Instant) {
        self.last_asked.store((now - self.arrived).as_micros() as u64, Relaxed);
        self.subject.get_or_init(|| subject.clone());
    }

    pub(super) fn is_source(&self) -> bool {
        matches!(self.subject.get(), Some(Subject::Source(_)))
    }

    pub(super) fn streaming(self: Arc<Self>) -> Streaming {
        self.streams.fetch_add(1, Relaxed);
        Streaming(self)
    }

    /// Has its connection reset.
    pub(super) fn dismiss(&self) {
        self.dismissed.store(true, Relaxed);
        self.task.get().inspect(|task| task.abort());
    }

    pub(super) fn is_dismissed(&self) -> bool {
        self.dismissed.load(Relaxed)
    }

    fn last_asked(&self) -> Instant {
        self.arrived + Duration::from_micros(self.last_asked.load(Relaxed))
    }
}

impl Drop for Streaming {
    fn drop(&mut self) {
        self.0.streams.fetch_sub(1, Relaxed);
    }
}

/// Counts as an open connection until it is dropped.
pub(super) struct Place(Gauge);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.dec();
    }
}

/// Keeps a gateway's connections within its capacity, and their loads within the budget.
pub(super) struct Doorkeeper {
    capacity: Capacity,
    /// Each with the task that has its socket. Some of them may have left.
    guests: Vec<(Arc<Guest>, JoinHandle<io::Result<()>>)>,
    scales: Arc<Scales>,
    metrics: Arc<Metrics>,
    warned: Option<Instant>,
}

impl Doorkeeper {
    pub(super) fn new(capacity: Capacity, metrics: Arc<Metrics>) -> Doorkeeper {
        metrics.most_connections.set(capacity.0 as i64);
        Doorkeeper { capacity, guests: Vec::new(), scales: Arc::default(), metrics, warned: None }
    }

    pub(super) fn scales(&self) -> Arc<Scales> {
        self.scales.clone()
    }

    pub(super) fn connections(&self) -> usize {
        self.metrics.connections.get() as usize
    }

    /// Returns once one more connection fits.
    pub(super) async fn make_room(&mut self) -> Place {
        while self.connections() >= self.capacity.0 {
            self.warn("full, so closing connections; add gateways, or give them more open files and memory");
            let capacity = self.capacity;
            if self.dismiss(|guests| dismissal::choose(guests, capacity, Instant::now())).await < capacity.batch() {
                sleep(HEARING).await;
            }
        }
        self.metrics.connections.inc();
        Place(self.metrics.connections.clone())
    }

    /// Dismisses enough connections to rid the scales of their excess.
    pub(super) async fn lighten(&mut self) {
        self.warn("long requests hold too much memory, so closing connections of whoever has most");
        let excess = self.scales.excess();
        self.dismiss(|guests| dismissal::choose_by_weight(guests, excess)).await;
    }

    /// Takes note of a connection, which ends when its task does.
    pub(super) fn admit(&mut self, guest: Arc<Guest>, task: JoinHandle<io::Result<()>>) {
        if self.guests.len() > 2 * self.connections() {
            self.forget_those_who_left();
        }
        guest.task.get_or_init(|| task.abort_handle());
        self.guests.push((guest, task));
    }

    /// Returns how many were chosen, once they are gone.
    async fn dismiss(&mut self, choose: impl FnOnce(Vec<&Guest>) -> Vec<&Guest>) -> usize {
        self.forget_those_who_left();
        choose(self.guests.iter().map(|(guest, _)| &**guest).collect()).iter().for_each(|guest| guest.dismiss());
        let dismissed = Vec::from_iter(self.guests.extract_if(.., |(guest, _)| guest.is_dismissed()));
        let count = dismissed.len();
        self.metrics.dismissed.inc_by(count as u64);
        for (_, task) in dismissed {
            drop(task.await);
        }
        count
    }

    fn forget_those_who_left(&mut self) {
        self.guests.retain(|(_, task)| !task.is_finished());
    }

    fn warn(&mut self, message: &str) {
        if self.warned.is_none_or(|warned| warned.elapsed() >= WARNING_INTERVAL) {
            self.warned = Some(Instant::now());
            tracing::warn!(connections = self.connections(), "{message}");
        }
    }
}
