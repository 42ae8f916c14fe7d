//! Several writes of one producer in flight, for one that is far from the cluster or has much to write.
//!
//! Only each write's *first attempt* is made ahead. Its owner takes their ends in order. If one has failed, the owner goes on with
//! that write as if it were the only one, as all before it have been answered, and nothing new is sent meanwhile. The log applies a
//! write only after its predecessor, so none behind one that is refused is ever written.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cutwater_api::{Pipelined, Written};

use crate::{Client, Error, RESPONSE_TIMEOUT, Trail, execute, gateways::below, parse, root_cause, writes::with_write};

/// The most writes in flight.
pub const PIPELINE_DEPTH: usize = 8;
/// Writes that are not full get a place for each such part of the quickest round trip. So a nearby producer has one, and its
/// batches grow when the cluster is busy.
const ROUND_TRIP_PER_WRITE: Duration = Duration::from_millis(8);
/// While answers take longer, the link or the cluster has enough to do with one write.
const CONGESTED: Duration = Duration::from_secs(1);

/// The writes that are in flight, each with a `T` of its owner's.
pub struct Pipeline<T> {
    id: String,
    writes: VecDeque<(T, Arc<OnceLock<FirstAttempt>>)>,
    last_sent: Instant,
    /// How long the quickest and the latest first attempt have taken.
    round_trips: Option<(Duration, Duration)>,
}

/// How a write's first attempt has ended.
#[derive(Clone)]
pub struct FirstAttempt {
    /// A failure says nothing of the write, as it may be due to those before it.
    pub outcome: Result<Written, Error>,
    pub(crate) trail: Trail,
    pub(crate) took: Duration,
}

impl<T> Pipeline<T> {
    /// One whose id no other writer of its producer's name may have.
    pub fn new(id: String) -> Self {
        Pipeline { id, writes: VecDeque::new(), last_sent: Instant::now(), round_trips: None }
    }

    /// The member `pipeline` of the next write.
    pub fn place(&self) -> Pipelined {
        Pipelined { id: self.id.clone(), unanswered: self.writes.len() as u8 }
    }

    /// Whether no write is in flight.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// For how long the next write is to be held back, unless an attempt ends. They are spread over a round trip.
    pub fn delay(&self, is_full: bool) -> Duration {
        let (quickest, latest) = self.round_trips.unwrap_or_default();
        let places = if is_full { PIPELINE_DEPTH } else { quickest.div_duration_f64(ROUND_TRIP_PER_WRITE) as usize };
        let places = places.min(PIPELINE_DEPTH);
        let has_failed = self.writes.iter().any(|(_, end)| end.get().is_some_and(|end| end.outcome.is_err()));
        if self.is_empty() {
            Duration::ZERO
        } else if self.writes.len() >= places || has_failed || latest > CONGESTED {
            Duration::MAX
        } else {
            (latest / places as u32).saturating_sub(self.last_sent.elapsed())
        }
    }

    /// Makes the first attempt at a transaction whose JSON has the present [place](Pipeline::place), and calls `on_end` after it.
    pub fn send(&mut self, client: &Client, source: &str, write: (T, Bytes), on_end: impl FnOnce() + Send + 'static) {
        self.send_netted(client, source, write, false, on_end);
    }

    /// The same for one that may be [netted](Client::post_netted).
    pub fn send_netted(
        &mut self,
        client: &Client,
        source: &str,
        write: (T, Bytes),
        is_netted: bool,
        on_end: impl FnOnce() + Send + 'static,
    ) {
        self.post(client, &["v1", "sources", source, "transactions"], write, is_netted, on_end);
    }

    pub(crate) fn post(
        &mut self,
        client: &Client,
        path: &[&str],
        (write, body): (T, Bytes),
        is_netted: bool,
        on_end: impl FnOnce() + Send + 'static,
    ) {
        let (http, gateways, attempt) = (client.http.clone(), client.gateways.clone(), client.gateways.attempt());
        let request = with_write(http.post(below(&attempt.url, path)), body, is_netted);
        let (mut trail, end, sent) = (Trail::default(), Arc::<OnceLock<_>>::default(), Instant::now());
        let request = client.authorize(&attempt, request, &trail);
        self.writes.push_back((write, end.clone()));
        self.last_sent = sent;
        client.runtime.spawn(async move {
            let exchange = async {
                let response = execute(&http, &gateways, &attempt, request?, &mut trail).await?;
                parse(response.bytes().await.map_err(|error| attempt.unavailable(root_cause(&error)))?)
            };
            let outcome = attempt.wait(RESPONSE_TIMEOUT, exchange).await.flatten();
            if let Err(Error::Unavailable { .. }) = outcome {
                gateways.turn_from(&attempt, trail.location.as_ref());
            }
            _ = end.set(FirstAttempt { outcome, trail, took: sent.elapsed() });
            on_end();
        });
    }

    /// The earliest write, if its first attempt has ended.
    pub fn pop(&mut self, client: &Client) -> Option<(T, FirstAttempt)> {
        let end = self.writes.front()?.1.get()?.clone();
        end.outcome.iter().for_each(|written| client.sightings.note(&written.history, 1));
        if end.outcome.is_ok() || end.took > CONGESTED {
            self.round_trips =
                Some((self.round_trips.map_or(end.took, |(quickest, _)| quickest.min(end.took)), end.took));
        }
        self.writes.pop_front().map(|(write, _)| (write, end))
    }

    /// Gives up all writes.
    pub(crate) fn drain(&mut self) -> impl Iterator<Item = T> {
        self.writes.drain(..).map(|(write, _)| write)
    }
}
