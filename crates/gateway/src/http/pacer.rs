//! How fast one tenant's requests are let in, over however many connections they come.
//!
//! The threads of a gateway serve connections in turn, so a tenant with thousands would get thousands of turns for each
//! of another's. So each request books the next free moment of its tenant, and sleeps until then, which costs nothing.
//! A crowd of honest streams that all come at once is thus spread out and not refused.
//!
//! A request costs the registry in proportion to its size, so a long one takes several turns. A page costs its log
//! far more than the request for it, so only a few of one tenant's queries, or of one source, are fetched at a time.
//!
//! At most `PATIENCE / INTERVAL` requests of a tenant wait. A source's are not paced: its log bounds those in flight.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use foldhash::HashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::window::{Window, Windows};
use crate::{Code, Refusal, Subject};

/// The time that each turn uses up.
const INTERVAL: Duration = Duration::from_micros(250);
/// A request takes one turn, and one more for each so many bytes of its target or of its body.
const TURN_BYTES: usize = 512;
/// How many pages of one tenant's queries, or of one source's log, may be on their way from that log.
const PAGES: usize = 4;
/// How much unused time a tenant may save, and then spend at once.
const BURST: Duration = Duration::from_millis(250);
/// A request that would have to wait longer is refused. That leaves room for all of a tenant's streams, twice over.
const PATIENCE: Duration = Duration::from_secs(5);
/// A refusal comes only after this long, or a client that asks again at once would cost as much as if it were served.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// The tenants that have asked lately.
#[derive(Default)]
pub(super) struct Pacer(Mutex<HashMap<Subject, Account>>);

struct Account {
    /// The moment until which the tenant's time is used up.
    used_until: Instant,
    pages: Arc<Semaphore>,
    streams: Windows,
    /// Its other responses count apart, so that streams by the thousand do not slow a lone reader of an answer.
    readings: Windows,
}

impl Account {
    fn new(now: Instant) -> Account {
        let (streams, readings) = Default::default();
        Account { used_until: now, pages: Semaphore::new(PAGES).into(), streams, readings }
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.used_until <= now
            && Arc::strong_count(&self.pages) == 1
            && self.streams.is_empty()
            && self.readings.is_empty()
    }
}

impl Pacer {
    /// Waits until it is the turn of a request whose target has this length.
    pub(super) async fn admit(&self, subject: &Subject, bytes: usize) -> Result<(), Refusal> {
        self.wait(subject, 1 + bytes / TURN_BYTES).await
    }

    /// Waits for the further turns that a body of this length takes.
    pub(super) async fn admit_body(&self, subject: &Subject, bytes: usize) -> Result<(), Refusal> {
        self.wait(subject, bytes / TURN_BYTES).await
    }

    /// Waits until one more of a subject's pages may be fetched, which it may for as long as the permit is kept.
    pub(super) async fn await_page(&self, subject: &Subject) -> OwnedSemaphorePermit {
        let pages = account(&mut self.tenants(), subject, Instant::now()).pages.clone();
        pages.acquire_owned().await.expect("it is never closed")
    }

    /// The same for the first page of a response, which is refused if that takes too long.
    pub(super) async fn admit_page(&self, subject: &Subject) -> Result<OwnedSemaphorePermit, Refusal> {
        let permit = timeout(PATIENCE, self.await_page(subject)).await.ok();
        // It may as well be the log that is slow, as the client that is greedy.
        permit.ok_or_else(|| Code::Unavailable.because(format!("earlier pages of `{subject}` are still being fetched")))
    }

    /// The window for one more of a subject's streams.
    pub(super) fn open_stream(&self, subject: &Subject) -> Window {
        account(&mut self.tenants(), subject, Instant::now()).streams.open()
    }

    /// The same for an answer, a log or a listing.
    pub(super) fn open_reading(&self, subject: &Subject) -> Window {
        account(&mut self.tenants(), subject, Instant::now()).readings.open()
    }

    async fn wait(&self, subject: &Subject, turns: usize) -> Result<(), Refusal> {
        if turns == 0 || matches!(subject, Subject::Source(_)) {
            return Ok(());
        }
        let now = Instant::now();
        match self.book(subject, turns, now) {
            Some(turn) if turn <= now => {}
            Some(turn) => sleep_until(turn).await,
            None => {
                sleep(REFUSAL_PAUSE).await;
                let rate = Duration::from_secs(1).div_duration_f32(INTERVAL);
                let limit = format!("a tenant may send one gateway {rate:.0} short requests a second; send fewer");
                return Err(Code::TooManyRequests.because(limit));
            }
        }
        Ok(())
    }

    /// The moment at which a request may go on, unless that is too far off.
    fn book(&self, subject: &Subject, turns: usize, now: Instant) -> Option<Instant> {
        let mut tenants = self.tenants();
        let Account { used_until, .. } = account(&mut tenants, subject, now);
        let wait = used_until.saturating_duration_since(now + BURST);
        (wait < PATIENCE).then(|| {
            *used_until = now.max(*used_until) + INTERVAL * turns as u32;
            now + wait
        })
    }

    fn tenants(&self) -> MutexGuard<'_, HashMap<Subject, Account>> {
        self.0.lock().expect("no panic is survived")
    }
}

fn account<'a>(tenants: &'a mut HashMap<Subject, Account>, subject: &Subject, now: Instant) -> &'a mut Account {
    // Idle tenants are forgotten when the table would have to grow, and then half of it is left free.
    if tenants.len() == tenants.capacity() {
        tenants.retain(|_, account| !account.is_idle(now));
        let busy = tenants.len();
        tenants.reserve(busy);
    }
    tenants.entry(subject.clone()).or_insert_with(|| Account::new(now))
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;
    use crate::STREAMS_PER_TENANT;

    /// How long after they all came each request was let in, or else the code that it was refused with.
    async fn crowd(pacer: &Pacer, subject: &str, requests: usize) -> Vec<Result<Duration, Code>> {
        let (subject, began) = (subject.parse().unwrap(), Instant::now());
        let request = async || pacer.admit(&subject, 0).await.map(|()| began.elapsed()).map_err(|refusal| refusal.code);
        tokio::task::unconstrained(join_all((0..requests).map(|_| request()))).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_spread_out_and_then_refused_and_delays_nobody_else() {
        let pacer = Pacer::default();
        let [flood, tenant, source] = [("tenant:mal", 30_000), ("tenant:ann", 100), ("source:north", 30_000)]
            .map(|(subject, requests)| crowd(&pacer, subject, requests));
        let (flood, tenant, source) = tokio::join!(flood, tenant, source);
        assert!(tenant.iter().chain(&source).all(|waited| *waited == Ok(Duration::ZERO)));
        assert!(flood[..2 * STREAMS_PER_TENANT].iter().all(Result::is_ok));
        assert!(flood[STREAMS_PER_TENANT].is_ok_and(|waited| waited > Duration::from_secs(2)));
        assert_eq!(flood.last(), Some(&Err(Code::TooManyRequests)));

        sleep(BURST).await;
        assert_eq!(crowd(&pacer, "tenant:mal", 100).await, [Ok(Duration::ZERO); 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenant_fetches_a_few_pages_at_a_time_however_long_they_take() {
        let (pacer, mal) = (Pacer::default(), Subject::Tenant("mal".into()));
        let mut pages = join_all((0..PAGES).map(|_| pacer.admit_page(&mal))).await;
        for other in 0..100 {
            assert!(pacer.admit_page(&Subject::Tenant(other.to_string().into())).await.is_ok());
        }
        assert_eq!(pacer.admit_page(&mal).await.unwrap_err().code, Code::Unavailable);
        pages.pop();
        assert!(pacer.admit_page(&mal).await.is_ok());
    }

    #[test]
    fn tenants_that_have_come_and_gone_are_forgotten() {
        let (pacer, began) = (Pacer::default(), Instant::now());
        for tenant in 0..10_000 {
            pacer.book(&Subject::Tenant(tenant.to_string().into()), 1, began + INTERVAL * tenant);
        }
        assert!(pacer.0.lock().unwrap().len() < 100);
    }
}
