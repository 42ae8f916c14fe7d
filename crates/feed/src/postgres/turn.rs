//! Which of several feeds has the slot. An advisory lock decides, and lasts as long as its connection to Postgres.
//!
//! A feed may keep that connection while it is cut off from the cluster. So a standby shares a second lock for as long as it
//! reaches the cluster itself, and a feed that sees that lock, and does not, gives way. An outage of the cluster changes nothing.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use cutwater_client::{Client, Error};

use super::{
    catalog::{self, STANDBY_POLL},
    connection::{Connection, literal},
    publication,
};
use crate::{PRODUCER, Sink};

/// How often a feed looks for a standby, and how often each of them then asks the cluster.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// For how long after an answer of the cluster a standby says that it is ready.
const READY_FOR: Duration = Duration::from_secs(8);
/// For how long a standby must be ready, and the cluster silent, before a feed gives way.
const GIVE_WAY_AFTER: Duration = Duration::from_secs(15);
/// The first pause while a sink is being opened.
const FIRST_PAUSE: Duration = Duration::from_millis(5);

#[derive(Debug, thiserror::Error)]
#[error("the cluster is out of reach, so the replication slot is left to a standby that reaches it")]
pub(super) struct CutOff;

pub(super) struct Turn<'a> {
    client: &'a Client,
    source: &'a str,
    slot: &'a str,
    reach: Reach,
    /// When it last looked for a standby that is ready, and since when it has found one.
    looked: Instant,
    wanted_since: Option<Instant>,
}

/// What is known of the way to the cluster.
#[derive(Default)]
struct Reach {
    /// A request may take long to fail, and Postgres must be attended to meanwhile.
    request: Option<JoinHandle<Result<(), Error>>>,
    asked: Option<Instant>,
    answered: Option<Instant>,
}

impl<'a> Turn<'a> {
    pub(super) fn new(client: &'a Client, source: &'a str, slot: &'a str) -> Self {
        Turn { client, source, slot, reach: Reach::default(), looked: Instant::now(), wanted_since: None }
    }

    /// Waits until this connection has the slot to itself, and then takes the producer over. So a standby fences nobody.
    pub(super) fn take(&mut self, connection: &mut Connection, fed: &[&str]) -> Result<Sink> {
        self.stand_by(connection)?;
        catalog::await_readers(connection, self.slot)?;
        let (client, source) = (self.client.sibling(), self.source.to_owned());
        let (fed, waiting) = (Vec::from_iter(fed.iter().map(|&name| name.to_owned())), Arc::new(()));
        let waiter = Arc::downgrade(&waiting);
        let opening = thread::spawn(move || {
            let fed = Vec::from_iter(fed.iter().map(String::as_str));
            Sink::open_for_feed(client, &source, &fed, || waiter.strong_count() > 0)
        });
        let mut pause = FIRST_PAUSE;
        while !opening.is_finished() {
            publication::protect(connection, self.slot, &[])?;
            self.check(connection)?;
            thread::sleep(pause);
            pause = STANDBY_POLL.min(2 * pause);
        }
        Ok(opening.join().expect("opening a sink does not panic")?)
    }

    /// Fails with [`CutOff`] if the feed is to give way. It is called all the while that the feed may be waiting for the cluster.
    pub(super) fn check(&mut self, sql: &mut Connection) -> Result<()> {
        if self.looked.elapsed() < ASK_EVERY {
            return Ok(());
        }
        let is_wanted =
            sql.exists(&format!("SELECT 1 WHERE NOT pg_try_advisory_xact_lock({})", self.key("standby")))?;
        // Time for which it has not asked says nothing about the cluster.
        if !is_wanted || self.looked.elapsed() >= READY_FOR {
            (self.reach, self.wanted_since) = Default::default();
        }
        if is_wanted {
            let since = *self.wanted_since.get_or_insert_with(Instant::now);
            ensure!(self.ask_cluster().unwrap_or(since).max(since).elapsed() < GIVE_WAY_AFTER, CutOff);
        }
        self.looked = Instant::now();
        Ok(())
    }

    fn stand_by(&mut self, connection: &mut Connection) -> Result<()> {
        let try_lock = format!("SELECT 1 WHERE pg_try_advisory_lock({})", self.key("feed"));
        let (mut is_waiting, mut is_ready) = (!connection.exists(&try_lock)?, false);
        if is_waiting {
            tracing::warn!(slot = self.slot, "standing by, as another feed has the replication slot");
        }
        // A statement that waited would hold a snapshot, and so hold up `VACUUM` and `CREATE INDEX CONCURRENTLY`.
        while is_waiting {
            thread::sleep(STANDBY_POLL);
            is_waiting = !connection.exists(&try_lock)?;
            if is_ready != (is_waiting && self.ask_cluster().is_some_and(|answered| answered.elapsed() < READY_FOR)) {
                is_ready = !is_ready;
                let verb = if is_ready { "lock" } else { "unlock" };
                connection.execute(&format!("SELECT pg_advisory_{verb}_shared({})", self.key("standby")))?;
            }
        }
        Ok(())
    }

    /// Sends a request if one is due, and gives the time of the last answer. A refusal is an answer too.
    fn ask_cluster(&mut self) -> Option<Instant> {
        let Reach { request, asked, answered } = &mut self.reach;
        match request.take_if(|it| it.is_finished()).map(|it| it.join().expect("a request does not panic")) {
            Some(Err(error @ Error::Unavailable { .. })) => tracing::warn!("waiting for the cluster: {error}"),
            Some(_) => *answered = Some(Instant::now()),
            None => {}
        }
        if request.is_none() && asked.is_none_or(|asked| asked.elapsed() >= ASK_EVERY) {
            let (client, source) = (self.client.sibling().with_timeout(Duration::ZERO), self.source.to_owned());
            *request = Some(thread::spawn(move || client.producer_state(&source, PRODUCER).map(drop)));
            *asked = Some(Instant::now());
        }
        *answered
    }

    fn key(&self, holder: &str) -> String {
        format!("hashtextextended({}, 0)", literal(&format!("cutwater {holder} {}", self.slot)))
    }
}
