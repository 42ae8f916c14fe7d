//! What each subject is using of its quotas at this gateway.
//!
//! Whatever is counted is a semaphore, and whoever uses it holds a permit, so nothing is left counted when a client goes.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicU64, Ordering},
};

use cutwater_api::{ErrorCode, Subject};
use cutwater_topology::{Network, Quota, QuotaExceeded, QuotaTable, Quotas, Shard};
use foldhash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::{
    Capacity,
    rate::{REQUEST_BYTES, RateLimiter},
};
use crate::Refusal;

/// A large window keeps a lone reader of a large event busy. A small one bounds what thousands that are not read hold.
const LARGE_WINDOW_BYTES: usize = 1 << 20;
const SMALL_WINDOW_BYTES: usize = 64 << 10;
/// How many of a subject's streams have a large window, and how many of its other responses.
const LARGE_STREAM_WINDOWS: usize = 8;
const LARGE_READ_WINDOWS: usize = 2;
/// How many pages of a subject's listings or logs are fetched at a time. A page costs far more than the request for it.
const PAGE_FETCHES: usize = 4;

/// The accounts of the subjects that have made requests lately.
pub(crate) struct Accounts {
    source_body_bytes: usize,
    /// Its lock is taken only under that of the accounts.
    quotas: Mutex<QuotaTable>,
    capacity: Arc<Capacity>,
    by_subject: Mutex<HashMap<Subject, Arc<Account>>>,
}

impl Accounts {
    pub(crate) fn new(network: &Network, max_connections: usize) -> Self {
        let capacity = Capacity::new(&network.limits, max_connections).into();
        let (source_body_bytes, quotas) = (network.limits.source_body_bytes, network.quotas.clone().into());
        Accounts { source_body_bytes, quotas, capacity, by_subject: Mutex::default() }
    }

    /// Holds every subject to other quotas from now on. Whatever has been admitted stays.
    pub(crate) fn set_quotas(&self, table: &QuotaTable) {
        let accounts = self.by_subject.lock().expect("a panic ends the process");
        self.quotas.lock().expect("a panic ends the process").clone_from(table);
        for (subject, account) in accounts.iter() {
            let quotas = self.quotas_of(subject);
            for counter in [&account.connections, &account.streams, &account.watched_queries] {
                counter.limit.store(quotas.get(counter.quota), Ordering::Relaxed);
            }
            account.requests.set_rate(quotas.requests);
        }
    }

    pub(super) fn get(&self, subject: &Subject) -> Arc<Account> {
        let mut accounts = self.by_subject.lock().expect("a panic ends the process");
        // Idle accounts are forgotten when the table would have to grow, and then half of it is left free.
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, account| Arc::strong_count(account) > 1 || !account.requests.is_idle());
            let busy = accounts.len();
            accounts.reserve(busy);
        }
        accounts.entry(subject.clone()).or_insert_with(|| self.open(subject).into()).clone()
    }

    fn quotas_of(&self, subject: &Subject) -> Quotas {
        let quotas = self.quotas.lock().expect("a panic ends the process");
        match subject {
            Subject::Tenant(name) => quotas.of(name),
            Subject::Operator | Subject::Monitor => quotas.of(Shard::OPERATOR),
            other => quotas.of(&other.to_string()),
        }
    }

    fn open(&self, subject: &Subject) -> Account {
        let quotas = self.quotas_of(subject);
        Account {
            subject: subject.clone(),
            capacity: self.capacity.clone(),
            connections: QuotaCounter::new(quotas, Quota::Connections),
            streams: QuotaCounter::new(quotas, Quota::Streams),
            watched_queries: QuotaCounter::new(quotas, Quota::WatchedQueries),
            requests: RateLimiter::new(quotas.requests),
            large_bodies: Semaphore::new(self.source_body_bytes),
            large_stream_windows: Semaphore::new(LARGE_STREAM_WINDOWS).into(),
            large_read_windows: Semaphore::new(LARGE_READ_WINDOWS).into(),
            page_fetches: Semaphore::new(PAGE_FETCHES),
            blocking_threads: Semaphore::new(1).into(),
        }
    }
}

/// What is left of one subject's quotas.
pub(crate) struct Account {
    pub(super) subject: Subject,
    pub(super) capacity: Arc<Capacity>,
    connections: QuotaCounter,
    streams: QuotaCounter,
    watched_queries: QuotaCounter,
    requests: RateLimiter,
    /// A permit for each byte.
    pub(super) large_bodies: Semaphore,
    large_stream_windows: Arc<Semaphore>,
    /// Apart from those of streams, so that streams by the thousand do not slow a lone reader of an answer.
    large_read_windows: Arc<Semaphore>,
    page_fetches: Semaphore,
    blocking_threads: Arc<Semaphore>,
}

impl Account {
    pub(super) fn admit_connection(&self) -> Result<OwnedSemaphorePermit, QuotaExceeded> {
        self.connections.take(1)
    }

    /// Waits until the subject's rate allows a request whose target has this length.
    pub(crate) async fn admit_request(&self, target_bytes: usize) -> Result<(), Refusal> {
        self.throttle(REQUEST_BYTES + target_bytes).await
    }

    /// A source has no rate: its log bounds what it has in flight.
    pub(super) async fn throttle(&self, bytes: usize) -> Result<(), Refusal> {
        match self.subject {
            Subject::Source(_) => Ok(()),
            _ => Ok(self.requests.acquire(bytes).await?),
        }
    }

    /// Counts a stream and its queries, for as long as its window is kept.
    pub(crate) fn admit_stream(&self, queries: usize) -> Result<Window, Refusal> {
        let full = |_| {
            Refusal::at_limit(
                ErrorCode::Unavailable,
                "gateway_streams",
                "this gateway has no room for more streams; try another",
            )
        };
        let permits = vec![
            self.streams.take(1)?,
            self.watched_queries.take(queries)?,
            self.capacity.streams.clone().try_acquire_owned().map_err(full)?,
        ];
        Ok(Window::new(&self.large_stream_windows, permits))
    }

    /// The window for an answer, a log or a listing. The quota on connections bounds their number.
    pub(crate) fn read_window(&self) -> Window {
        Window::new(&self.large_read_windows, Vec::new())
    }

    /// Waits until one more page may be fetched, which it may for as long as the permit is kept.
    pub(crate) async fn page_permit(&self) -> SemaphorePermit<'_> {
        self.page_fetches.acquire().await.expect("it is never closed")
    }

    /// Does slow work off the HTTP threads. A subject has one job in the queue, so its thousands delay another's by only one.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let own = self.blocking_threads.clone().acquire_owned().await;
        let shared = self.capacity.blocking_threads.clone().acquire_owned().await;
        // The job goes on if its client hangs up, so it holds the account and the permits.
        let held = (self.clone(), own, shared);
        let job = move || {
            let _held = held;
            job()
        };
        tokio::task::spawn_blocking(job).await.expect("a panic ends the process")
    }
}

/// What is left of a quota that counts things.
struct QuotaCounter {
    /// It only counts: it has far more permits than any limit, which can then change.
    permits: Arc<Semaphore>,
    quota: Quota,
    limit: AtomicU64,
}

impl QuotaCounter {
    fn new(quotas: Quotas, quota: Quota) -> Self {
        QuotaCounter { permits: Semaphore::new(Semaphore::MAX_PERMITS).into(), quota, limit: quotas.get(quota).into() }
    }

    fn take(&self, amount: usize) -> Result<OwnedSemaphorePermit, QuotaExceeded> {
        let (permit, limit) =
            (self.permits.clone().try_acquire_many_owned(amount as u32), self.limit.load(Ordering::Relaxed));
        let used = Semaphore::MAX_PERMITS - self.permits.available_permits();
        permit.ok().filter(|_| used as u64 <= limit).ok_or(QuotaExceeded { quota: self.quota, limit })
    }
}

/// How much of a response is fetched ahead of its reader, and the permits that the response holds.
///
/// A reader that stops thus costs its window and its connection's write buffer, however long its rows are.
pub(crate) struct Window {
    pub(crate) bytes: usize,
    _permits: Vec<OwnedSemaphorePermit>,
}

impl Window {
    fn new(large_windows: &Arc<Semaphore>, mut permits: Vec<OwnedSemaphorePermit>) -> Self {
        let large = large_windows.clone().try_acquire_owned().ok();
        let bytes = if large.is_some() { LARGE_WINDOW_BYTES } else { SMALL_WINDOW_BYTES };
        permits.extend(large);
        Window { bytes, _permits: permits }
    }

    /// About how much text is made at a time.
    pub(crate) fn frame_bytes(&self) -> usize {
        self.bytes / 4
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::{FutureExt, future::join_all};
    use tokio::time::{Instant, advance, sleep};

    use super::*;

    fn accounts() -> Accounts {
        Accounts::new(&Network::default(), 100_000)
    }

    fn account(accounts: &Accounts, subject: &str) -> Arc<Account> {
        accounts.get(&subject.parse().unwrap())
    }

    /// How long after they all came each request was let in, or else the limit that refused it.
    async fn burst(accounts: &Accounts, subject: &str, requests: usize) -> Vec<Result<Duration, Option<&'static str>>> {
        let (account, began) = (account(accounts, subject), Instant::now());
        let request =
            async || account.admit_request(0).await.map(|()| began.elapsed()).map_err(|refusal| refusal.limit);
        tokio::task::unconstrained(join_all((0..requests).map(|_| request()))).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_spread_out_and_then_refused_and_delays_nobody_else() {
        let (accounts, streams) = (accounts(), Quotas::default().streams as usize);
        let [flood, tenant, source] = [("tenant:mal", 30_000), ("tenant:ann", 100), ("source:north", 30_000)]
            .map(|(subject, requests)| burst(&accounts, subject, requests));
        let (flood, tenant, source) = tokio::join!(flood, tenant, source);
        assert!(tenant.iter().chain(&source).all(|waited| *waited == Ok(Duration::ZERO)));
        assert!(flood[..2 * streams].iter().all(Result::is_ok));
        assert!(flood[streams].is_ok_and(|waited| waited > Duration::from_secs(2)));
        assert_eq!(flood.last(), Some(&Err(Some("requests"))));

        sleep(Duration::from_millis(250)).await;
        assert_eq!(burst(&accounts, "tenant:mal", 100).await, [Ok(Duration::ZERO); 100]);
    }

    #[test]
    fn too_many_streams_are_refused_for_their_tenant_alone_until_one_ends() {
        let accounts = accounts();
        let [ann, bob] = ["tenant:ann", "tenant:bob"].map(|subject| account(&accounts, subject));
        let mut streams = Vec::from_iter((0..10_000).map(|_| ann.admit_stream(1).unwrap()));
        assert_eq!(ann.admit_stream(1).err().unwrap().code, ErrorCode::TooManyStreams);
        assert!(bob.admit_stream(1).is_ok());
        streams.pop();
        assert!(ann.admit_stream(1).is_ok());
    }

    #[test]
    fn a_tenants_streams_together_name_only_so_many_queries() {
        let accounts = accounts();
        let [ann, bob] = ["tenant:ann", "tenant:bob"].map(|subject| account(&accounts, subject));
        let [first, _second] = [100_000; 2].map(|queries| ann.admit_stream(queries).unwrap());
        assert_eq!(ann.admit_stream(1).err().unwrap().limit, Some("watched_queries"));
        assert!(bob.admit_stream(1).is_ok());
        drop(first);
        assert!(ann.admit_stream(1).is_ok());
    }

    #[test]
    fn only_a_few_streams_have_a_large_window_and_they_leave_one_to_an_answer() {
        let ann = account(&accounts(), "tenant:ann");
        let streams = Vec::from_iter((0..100).map(|_| ann.admit_stream(1).unwrap()));
        assert_eq!(streams.iter().filter(|window| window.bytes == LARGE_WINDOW_BYTES).count(), LARGE_STREAM_WINDOWS);
        assert_eq!(ann.read_window().bytes, LARGE_WINDOW_BYTES);
        drop(streams);
        assert_eq!(ann.admit_stream(1).unwrap().bytes, LARGE_WINDOW_BYTES);
    }

    #[tokio::test]
    async fn a_tenant_fetches_a_few_pages_at_a_time_however_long_they_take() {
        let accounts = accounts();
        let [mal, ann] = ["tenant:mal", "tenant:ann"].map(|subject| account(&accounts, subject));
        let mut pages = join_all((0..PAGE_FETCHES).map(|_| mal.page_permit())).await;
        assert!(mal.page_permit().now_or_never().is_none() && ann.page_permit().now_or_never().is_some());
        pages.pop();
        assert!(mal.page_permit().now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn tenants_that_have_come_and_gone_are_forgotten_and_no_others() {
        let accounts = accounts();
        let connected = account(&accounts, "tenant:ann");
        for tenant in 0..10_000 {
            account(&accounts, &format!("tenant:{tenant}")).admit_request(0).await.unwrap();
            advance(Duration::from_millis(1)).await;
        }
        assert!(accounts.by_subject.lock().unwrap().len() < 100);
        assert!(Arc::ptr_eq(&connected, &account(&accounts, "tenant:ann")));
    }
}
