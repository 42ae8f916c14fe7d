//! Sinks: they carry a subscription's events to a [`Target`], so that each takes effect there once.
//!
//! A sink is a client of the HTTP interface, and keeps nothing of its own. The target has the cursor, and takes an event only if that
//! follows it: a compare-and-set. That alone makes it exact. The lease only keeps two sinks from doing the same work.
//!
//! A sink that cannot reach its target gives its lease up, as a standby may be better placed.

pub mod http;
pub mod postgres;

use std::{
    io::Read,
    process,
    sync::{Arc, Mutex, Weak},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use cutwater_api::subscriptions::SubscriptionState;
use cutwater_client::{Acknowledger, Client, Consumer, Error, ErrorCode, EventKind, Start, Watch};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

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
    /// Whether to begin with a snapshot, whatever the target's cursor.
    pub resnapshot: bool,
}

/// How far a target has come.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// The cursor of its last event.
    pub cursor: String,
    /// That of the last one that was no `progress`.
    pub unchanged_since: String,
}

/// Where events take effect.
pub trait Target {
    /// Makes sure that it can be used. This is called before the lease is asked for.
    fn connect(&mut self, subscription: &SubscriptionState) -> Result<()>;

    /// Where it has come, unless it needs a snapshot.
    fn checkpoint(&mut self, subscription: &SubscriptionState) -> Result<Option<Checkpoint>>;

    /// Applies an event whole, or not at all. `data` is its JSON, of any length. Nothing may take effect before the end of that.
    fn apply(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read) -> Result<()>;
}

/// The failures of a target after which the sink goes on.
#[derive(Debug, thiserror::Error)]
enum Setback {
    /// It may pass.
    #[error("{0}")]
    Unreachable(String),
    /// The sink is to ask for its checkpoint again.
    #[error("the target is at another cursor")]
    Elsewhere,
    /// Only a snapshot can make it right.
    #[error("{0}")]
    Diverged(String),
}

/// Runs until a failure comes that would come again. On SIGINT or SIGTERM it gives the lease up, and ends the process.
pub fn run(client: &Client, options: &Options, target: impl Target) -> Result<()> {
    let mut sink = Sink {
        client,
        options,
        target,
        watch: None,
        needs_snapshot: options.resnapshot,
        backoff: BACKOFF[0],
        active: Arc::default(),
    };
    let (mut signals, active) = (Signals::new([SIGINT, SIGTERM])?, sink.active.clone());
    thread::spawn(move || {
        signals.forever().next();
        active.lock().expect("a panic ends the process").upgrade().inspect(|acknowledger| acknowledger.finish());
        process::exit(0);
    });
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
    watch: Option<(Watch<'a>, SubscriptionState)>,
    needs_snapshot: bool,
    backoff: Duration,
    /// That of the watch, for the thread that awaits a signal.
    active: Arc<Mutex<Weak<Acknowledger>>>,
}

impl<T: Target> Sink<'_, T> {
    fn step(&mut self) -> Result<()> {
        let Some((watch, _)) = &mut self.watch else { return self.take_over() };
        watch.next_with(|kind, cursor, data| self.target.apply(kind, cursor, data))?;
        (self.needs_snapshot, self.backoff) = (false, BACKOFF[0]);
        Ok(())
    }

    fn take_over(&mut self) -> Result<()> {
        let Options { subscription, lease, .. } = self.options;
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
        let watch = watch.on_waiting(|notice| tracing::warn!("waiting: {}", notice.detail));
        *self.active.lock().expect("a panic ends the process") =
            watch.acknowledger().map(Arc::downgrade).unwrap_or_default();
        self.watch = Some((watch, state));
        self.resume()?;
        tracing::info!(subscription, "this sink is active");
        Ok(())
    }

    /// Goes on from the target's checkpoint.
    fn resume(&mut self) -> Result<()> {
        let Some((watch, state)) = &mut self.watch else { return Ok(()) };
        match self.target.checkpoint(state)?.filter(|_| !self.needs_snapshot) {
            Some(Checkpoint { cursor, unchanged_since }) => watch.seek(Start::After(cursor), Some(unchanged_since)),
            None => watch.seek(Start::Snapshot(Default::default()), None),
        }
        Ok(watch.connect()?)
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
                (Some(ErrorCode::CursorGone), _) | (_, Some(Setback::Diverged(_))) => self.start_afresh(&error),
                (_, Some(Setback::Elsewhere)) => {
                    tracing::info!("{error:#}; going on from there");
                    self.pause();
                    self.resume()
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

    fn start_afresh(&mut self, why: &anyhow::Error) -> Result<()> {
        let has_brake = self.client.subscription(&self.options.subscription)?.state.hold_above.is_some();
        ensure!(
            self.needs_snapshot || !has_brake,
            "{why:#}. A snapshot would get round `hold_above`, so run the sink once with --resnapshot"
        );
        tracing::warn!("{why:#}; taking a snapshot");
        self.needs_snapshot = true;
        self.pause();
        self.resume()
    }

    fn pause(&mut self) {
        thread::sleep(self.backoff.mul_f32(0.5 + fastrand::f32() / 2.0));
        self.backoff = BACKOFF[1].min(2 * self.backoff);
    }
}
