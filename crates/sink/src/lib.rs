//! Sinks: they carry a subscription's events to a [`Target`], so that each takes effect there once.
//!
//! A sink is a client of the HTTP interface, and keeps nothing of its own. The target has the cursor, and takes an event only if that
//! follows it: a compare-and-set. That alone makes it exact. The lease only keeps two sinks from doing the same work.
//!
//! A sink that cannot reach its target gives its lease up, as a standby may be better placed.

mod brake;
pub mod http;
mod lease;
pub mod postgres;
mod rivals;
mod shutdown;

use std::{io::Read, sync::Arc, thread, time::Duration};

use anyhow::Result;
use cutwater_api::subscriptions::SubscriptionState;
use cutwater_client::{Client, Consumer, Error, ErrorCode, EventKind, Start, Watch};

pub use self::lease::Lease;
use self::shutdown::Shutdown;

/// How often a standby asks whether the lease is free.
const STANDBY_INTERVAL: Duration = Duration::from_millis(200);
/// The pause after a failure doubles from the first of these to the second.
const BACKOFF: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];

/// What every sink is told.
pub struct Options {
    /// The subscription's name.
    pub subscription: String,
    /// The duration of its lease.
    pub lease: Duration,
}

/// How far a target has come.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// The cursor of its last event.
    pub cursor: String,
    /// That of the last one that was no `progress`.
    pub unchanged_since: String,
    /// Whether later events may have taken effect too, as the target itself has not named that cursor.
    pub may_be_ahead: bool,
}

/// Where events take effect.
pub trait Target {
    /// Makes sure that it can be used. This is called before the lease is asked for.
    fn connect(&mut self, subscription: &SubscriptionState) -> Result<()>;

    /// Where it has come, unless it has no cursor.
    fn checkpoint(&mut self, subscription: &SubscriptionState) -> Result<Option<Checkpoint>>;

    /// The cursor that it had at that call, even if that is of no use as a checkpoint. A snapshot would replace just this.
    fn stored_cursor(&self) -> Option<&str>;

    /// Whether it does not know its cursor yet. It then takes the next event only as the occasion to find that out.
    fn must_ask(&self) -> bool {
        false
    }

    /// Applies an event. `data` is its JSON, of any length. Nothing may take effect before the end of that.
    fn apply(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read, lease: &Lease) -> Result<()>;
}

/// The failures of a target after which the sink goes on.
#[derive(Debug, thiserror::Error)]
enum Setback {
    /// It may pass.
    #[error("{0}")]
    Unreachable(String),
    /// The sink is to ask for its checkpoint again.
    #[error("{0}")]
    Again(String),
    /// Only a snapshot can make it right.
    #[error("{0}")]
    Diverged(String),
}

impl Setback {
    fn elsewhere() -> Setback {
        Setback::Again("the target is at another cursor".to_owned())
    }
}

/// Runs until a failure comes that would come again. On SIGINT or SIGTERM it gives the lease up, and ends the process.
pub fn run(client: &Client, options: &Options, target: impl Target) -> Result<()> {
    let mut sink = Sink { client, options, target, watch: None, backoff: BACKOFF[0], shutdown: Shutdown::on_signal()? };
    loop {
        if let Err(error) = sink.step() {
            sink.recover(error)?;
        }
    }
}

struct Sink<'a, T> {
    client: &'a Client,
    options: &'a Options,
    target: T,
    /// While it has the lease, or asks for it.
    watch: Option<Watch<'a>>,
    backoff: Duration,
    shutdown: Arc<Shutdown>,
}

impl<T: Target> Sink<'_, T> {
    fn step(&mut self) -> Result<()> {
        let Some(watch) = &mut self.watch else { return self.take_over() };
        let acknowledger = watch.acknowledger().cloned().expect("it is a subscription's");
        let lease = Lease::new(self.client, &acknowledger);
        let applying = watch.next_with(|kind, cursor, data| {
            let applying = self.shutdown.delay();
            self.target.apply(kind, cursor, data, &lease).map(|()| applying)
        })?;
        watch.mark_applied();
        drop(applying);
        lease.on_applied()?;
        self.backoff = BACKOFF[0];
        Ok(())
    }

    fn take_over(&mut self) -> Result<()> {
        let Options { subscription, lease } = self.options;
        let mut state = self.client.subscription(subscription)?.state;
        self.target.connect(&state)?;
        if state.lease.is_some() {
            tracing::info!(subscription, "standing by, as another reader has the lease");
        }
        while state.lease.is_some() {
            thread::sleep(STANDBY_INTERVAL);
            state = self.client.subscription(subscription)?.state;
        }
        let watch = self.client.subscribe(subscription, Start::Acked, Consumer::Leased(*lease));
        let mut watch = watch.on_waiting(|notice| tracing::warn!("waiting: {}", notice.detail));
        watch.take_whole_vectors();
        self.shutdown.finish_with(watch.acknowledger().map(Arc::downgrade).unwrap_or_default());
        self.watch = Some(watch);
        self.resume(None)?;
        tracing::info!(subscription, "this sink is active");
        Ok(())
    }

    /// Goes on from the target's checkpoint, unless there is a `fault` with that. Only this asks for a snapshot.
    fn resume(&mut self, mut fault: Option<String>) -> Result<()> {
        let Some(watch) = &mut self.watch else { return Ok(()) };
        // This is read first, so that the target has whatever it shows as acknowledged.
        let state = self.client.subscription(&self.options.subscription)?.state;
        let checkpoint = match self.target.checkpoint(&state) {
            Err(error) if matches!(error.downcast_ref(), Some(Setback::Diverged(_))) => {
                fault = Some(error.to_string());
                None
            }
            checkpoint => checkpoint?,
        };
        if let Some(cursor) = self.target.stored_cursor() {
            rivals::give_way(self.client, &state, cursor)?;
        }
        if self.target.must_ask() {
            watch.seek(Start::Snapshot(Default::default()), None);
            return Ok(watch.connect()?);
        }
        brake::resume(watch, &state, checkpoint, fault)?;
        // The last sink may have died before it acknowledged this, and the next event may be held for longer than the retention.
        watch.mark_applied();
        Ok(())
    }

    fn recover(&mut self, mut error: anyhow::Error) -> Result<()> {
        loop {
            let refusal = if let Some(Error::Refused(why)) = error.downcast_ref() { Some(why) } else { None };
            let is_passing = matches!(error.downcast_ref(), Some(Error::Unavailable { .. }))
                || matches!(error.downcast_ref(), Some(Setback::Unreachable(_)))
                || refusal.is_some_and(|why| why.status == 429);
            let next = match (refusal.map(|why| why.code), error.downcast_ref()) {
                (Some(ErrorCode::LeaseConflict), _) => {
                    self.watch = None;
                    Ok(())
                }
                (Some(ErrorCode::CursorGone), _) | (_, Some(Setback::Diverged(_))) => {
                    self.pause();
                    self.resume(Some(format!("{error:#}")))
                }
                (_, Some(Setback::Again(_))) => {
                    tracing::info!("{error:#}; going on from the target's cursor");
                    self.pause();
                    self.resume(None)
                }
                _ if is_passing => {
                    tracing::warn!("{error:#}; trying again");
                    self.watch = None;
                    self.pause();
                    Ok(())
                }
                _ => return Err(error),
            };
            let Err(next) = next else { return Ok(()) };
            error = next;
        }
    }

    fn pause(&mut self) {
        thread::sleep(self.backoff.mul_f32(0.5 + fastrand::f32() / 2.0));
        self.backoff = BACKOFF[1].min(2 * self.backoff);
    }
}
