//! Who may stay when the gateway has as many connections as it has open files for.
//!
//! To stop accepting would let whoever came first lock out all others, and a newcomer cannot be judged before it has
//! spoken. So everybody is let in, and room is made by dismissing those who deserve it least:
//!
//! 1. strangers, who have shown no good token, oldest first, once they have had [`GRACE`] to show one;
//! 2. the connections of whichever subject has most, down to a few for each;
//! 3. those that have gone longest without a request.
//!
//! Strangers beyond their share are a crowd. It displaces only a subject that has more than it, and then its own
//! oldest, who get no grace but a [`HEARING`]. So the door never waits for the clock, and an honest request that has
//! queued behind a flood is read.
//!
//! A stream is never dismissed, as the role keeps streams to their own share. A request tells all this through its own
//! connection's [`Guest`], which the doorkeeper reads only when the gateway is full.

use std::{
    cmp::Reverse,
    io,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use cutwater_network::{Duty, Layout};
use foldhash::HashMap;
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::{metrics::Metrics, tour::Visit};
use crate::Subject;

/// A gateway may have three links to a node (requests, cuts and reports), and each takes two files while it is dialed.
const FILES_PER_PEER: usize = 6;
/// For its threads' event queues, its port, lookups of names, and a newcomer who waits for room.
const OWN_FILES: usize = 64;
/// However few files there are, it takes this many connections.
const LEAST_CONNECTIONS: usize = 32;
/// Streams leave one connection in so many to other requests.
const UNSTREAMED_SHARE: usize = 4;
/// Strangers may have one connection in so many at the cost of others.
const STRANGERS_SHARE: usize = 16;
/// A subject with no more than one connection in so many has only a few.
const FEW_SHARE: usize = 256;
/// One connection in so many is dismissed at a time, as choosing them takes a look at all.
const BATCH_SHARE: usize = 128;
/// How long a new connection has for its handshake and the head of a request, before it can be dismissed.
const GRACE: Duration = Duration::from_millis(500);
/// In a flood it has only this long, of its own thread's time: enough to read what it has sent already.
const HEARING: Duration = Duration::from_millis(2);
/// The log is told no more often than this that the gateway is full.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// How many connections a gateway takes.
#[derive(Clone, Copy)]
pub(super) struct Capacity(pub(super) usize);

impl Capacity {
    /// What is left of so many open files once the gateway's own needs are met.
    pub(super) fn new(files: usize, layout: &Layout) -> Capacity {
        let peers = layout.nodes.iter().filter(|node| matches!(node.duty, Duty::Log { .. } | Duty::Query { .. }));
        Capacity(files.saturating_sub(OWN_FILES + FILES_PER_PEER * peers.count()).max(LEAST_CONNECTIONS))
    }

    pub(super) fn streams(self) -> usize {
        self.0 - self.share(UNSTREAMED_SHARE)
    }

    fn share(self, one_in: usize) -> usize {
        self.0.div_ceil(one_in)
    }
}

/// What is known of one connection.
pub(super) struct Guest {
    pub(super) visit: Visit,
    arrived: Instant,
    heard: AtomicBool,
    /// That of the first good token.
    subject: OnceLock<Subject>,
    /// The time of the last good token, in microseconds after `arrived`.
    last_asked: AtomicU64,
    /// How many [`Streaming`]s it has. One may outlive its stream by a moment.
    streams: AtomicU32,
    dismissed: AtomicBool,
}

/// Keeps a connection from being dismissed, for as long as the role counts its stream.
pub(super) struct Streaming(Arc<Guest>);

impl Guest {
    pub(super) fn new(visit: Visit, arrived: Instant) -> Arc<Guest> {
        let (heard, subject, last_asked, streams, dismissed) = Default::default();
        Arc::new(Guest { visit, arrived, heard, subject, last_asked, streams, dismissed })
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

    /// Notes a request with a good token.
    pub(super) fn asks(&self, subject: &Subject, now: Instant) {
        self.last_asked.store((now - self.arrived).as_micros() as u64, Relaxed);
        self.subject.get_or_init(|| subject.clone());
    }

    pub(super) fn streaming(self: Arc<Self>) -> Streaming {
        self.streams.fetch_add(1, Relaxed);
        Streaming(self)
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

/// Keeps a gateway's connections within its capacity.
pub(super) struct Doorkeeper {
    capacity: Capacity,
    /// Each with the task that has its socket. Some of them may have left.
    guests: Vec<(Arc<Guest>, JoinHandle<io::Result<()>>)>,
    metrics: Arc<Metrics>,
    warned: Option<Instant>,
}

impl Doorkeeper {
    pub(super) fn new(capacity: Capacity, metrics: Arc<Metrics>) -> Doorkeeper {
        metrics.most_connections.set(capacity.0 as i64);
        Doorkeeper { capacity, guests: Vec::new(), metrics, warned: None }
    }

    /// Returns once one more connection fits.
    pub(super) async fn make_room(&mut self) -> Place {
        while self.metrics.connections.get() >= self.capacity.0 as i64 {
            self.warn();
            self.forget_those_who_left();
            let guests = self.guests.iter().map(|(guest, _)| &**guest);
            let chosen = least_deserving(guests, self.capacity, Instant::now());
            chosen.iter().for_each(|guest| guest.dismissed.store(true, Relaxed));
            let dismissed = Vec::from_iter(self.guests.extract_if(.., |(guest, _)| guest.is_dismissed()));
            let count = dismissed.len();
            self.metrics.dismissed.inc_by(count as u64);
            dismissed.iter().for_each(|(_, task)| task.abort());
            for (_, task) in dismissed {
                drop(task.await);
            }
            if count < self.capacity.share(BATCH_SHARE) {
                sleep(HEARING).await;
            }
        }
        self.metrics.connections.inc();
        Place(self.metrics.connections.clone())
    }

    /// Takes note of a connection, which ends when its task does.
    pub(super) fn admit(&mut self, guest: Arc<Guest>, task: JoinHandle<io::Result<()>>) {
        if self.guests.len() as i64 > 2 * self.metrics.connections.get() {
            self.forget_those_who_left();
        }
        self.guests.push((guest, task));
    }

    fn forget_those_who_left(&mut self) {
        self.guests.retain(|(_, task)| !task.is_finished());
    }

    fn warn(&mut self) {
        if self.warned.is_none_or(|warned| warned.elapsed() >= WARNING_INTERVAL) {
            self.warned = Some(Instant::now());
            let connections = self.capacity.0;
            tracing::warn!(connections, "full, so closing connections; add gateways, or raise the limit on open files");
        }
    }
}

/// At most one batch of the guests of a full gateway, to be dismissed.
fn least_deserving<'a>(guests: impl Iterator<Item = &'a Guest>, capacity: Capacity, now: Instant) -> Vec<&'a Guest> {
    let (mut strangers, mut subjects) = (Vec::new(), HashMap::<_, Vec<_>>::default());
    for guest in guests.filter(|guest| guest.streams.load(Relaxed) == 0) {
        match guest.subject.get() {
            Some(subject) => subjects.entry(subject).or_default().push((guest.last_asked(), guest)),
            None => strangers.push(guest),
        }
    }
    let is_crowd = strangers.len() > capacity.share(STRANGERS_SHARE);
    let allowance = if is_crowd { strangers.len() } else { capacity.share(FEW_SHARE) };
    let mut known = Vec::new();
    for mut own in subjects.into_values() {
        own.sort_unstable_by_key(|&(asked, _)| Reverse(asked));
        let excess = (1..).map(|nth: usize| nth.saturating_sub(allowance));
        known.extend(excess.zip(own).filter(|&(excess, _)| excess > 0 || !is_crowd));
    }
    known.sort_unstable_by_key(|&(excess, (asked, _))| (Reverse(excess), asked));
    let known = known.into_iter().map(|(_, (_, guest))| guest);
    // Guests come in the order of their arrival.
    let heard = strangers.into_iter().filter(|stranger| stranger.heard.load(Relaxed));
    let (overdue, recent): (Vec<_>, Vec<_>) = heard.partition(|stranger| stranger.arrived + GRACE <= now);
    let recent = recent.into_iter().filter(|_| is_crowd);
    overdue.into_iter().chain(known).chain(recent).take(capacity.share(BATCH_SHARE)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Dismisses 4 at a time. A few are 2, and the strangers' share is 32.
    const CAPACITY: Capacity = Capacity(512);

    /// Guests arrive a millisecond apart: these subjects, and strangers who have been heard (`-`) or not (`?`).
    /// The chosen are named by their places.
    fn chosen(subjects: &[&str], streams: &[usize], after: Duration) -> Vec<u128> {
        let began = Instant::now();
        let arrive = |(subject, place): (&&str, u64)| {
            let guest = Guest::new(Visit::new(0), began + Duration::from_millis(place));
            guest.heard.store(*subject != "?", Relaxed);
            subject.parse().iter().for_each(|subject| guest.asks(subject, guest.arrived));
            guest
        };
        let guests = Vec::from_iter(subjects.iter().zip(0..).map(arrive));
        let _streams = Vec::from_iter(streams.iter().map(|&place| guests[place].clone().streaming()));
        let chosen = least_deserving(guests.iter().map(|guest| &**guest), CAPACITY, began + after);
        chosen.iter().map(|guest| (guest.arrived - began).as_millis()).collect()
    }

    #[test]
    fn strangers_go_first_then_whoever_has_most_then_whoever_is_idle_and_never_a_stream() {
        let [ann, mal] = ["tenant:ann", "tenant:mal"];
        let guests = [ann, "operator", ann, mal, mal, mal, "-", "-"];
        assert_eq!(chosen(&guests, &[], 2 * GRACE), [6, 7, 3, 0]);
        assert_eq!(chosen(&guests, &[0, 3], 2 * GRACE), [6, 7, 1, 2]);
    }

    #[test]
    fn a_newcomer_has_its_grace_and_in_a_crowd_only_its_hearing() {
        let guests = |heard| [vec!["operator", "?"], vec!["-"; heard]].concat();
        assert_eq!(chosen(&guests(31), &[], GRACE / 2), [0]);
        assert_eq!(chosen(&guests(31), &[], GRACE + Duration::from_millis(3)), [2, 3, 0]);
        assert_eq!(chosen(&guests(32), &[], GRACE / 2), [2, 3, 4, 5]);
    }

    #[test]
    fn a_crowd_that_has_yet_to_be_heard_displaces_nobody_who_has_fewer() {
        assert!(chosen(&[vec!["operator"], vec!["?"; 33]].concat(), &[], 2 * GRACE).is_empty());
    }

    #[test]
    fn a_crowd_displaces_whoever_has_more_than_it_before_its_own_that_are_not_overdue() {
        let guests = [vec!["operator"], vec!["tenant:mal"; 35], vec!["-"; 33]].concat();
        assert_eq!(chosen(&guests, &[], GRACE / 2), [1, 2, 36, 37]);
        assert_eq!(chosen(&guests, &[], 2 * GRACE), [36, 37, 38, 39]);
    }
}
