//! What each subject is using of its quotas at this gateway.

use std::sync::{Arc, Mutex, atomic::Ordering};

use bytes::Bytes;
use cutwater_api::{ErrorCode, Subject};
use cutwater_runtime::process::open_file_limit;
use cutwater_topology::{Catalog, Network, Quota, QuotaExceeded, QuotaTable, Quotas};
use foldhash::HashMap;
use futures_util::FutureExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    Capacity, max_connections,
    rate::{READ_BYTES, REQUEST_BYTES, RateLimiter},
};
use crate::{
    QuotaShare, Refusal,
    http::request_token,
    quota_counter::QuotaCounter,
    role::loans::{LARGE_WINDOW_BYTES, allowance},
};

/// A small window bounds what thousands that are not read hold. The role [lends](crate::role::loans) more to those that are.
const SMALL_WINDOW_BYTES: usize = 64 << 10;
const TINY_WINDOW_BYTES: usize = 4 << 10;
/// How many of a subject's streams have a large window from the start, and how many of its other responses.
const LARGE_STREAM_WINDOWS: usize = 8;
const LARGE_READ_WINDOWS: usize = 2;
/// How many of its connections may have grown their buffers before each counts like a small window.
const FREE_GROWN_BUFFERS: usize = 64;
/// How many pages of a subject's listings or logs are fetched at a time. A page costs far more than the request for it.
const PAGE_FETCHES: usize = 4;
/// How many of a tenant's writes are at the logs at a time, where they take room that all share. It is two pipelines.
const OWN_WRITES: usize = 32;
/// So many members of a subscription count as one more request.
const MEMBERS_PER_REQUEST: usize = 64;
/// How much of a tenant's bodies is held at a time. Its rate does not bound that, as they may wait for minutes.
pub(super) const SMALL_BODIES_BYTES: usize = 8 << 20;
/// The same for a source, of the bodies that need no reservation.
pub(super) const SMALL_WRITES_BYTES: usize = 64 << 20;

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

    /// How many connections the gateway takes.
    pub(crate) fn max_connections(&self) -> usize {
        self.capacity.connections.load(Ordering::Relaxed)
    }

    /// Keeps files for the nodes of this catalog from now on. Whatever has been admitted stays.
    pub(crate) fn reserve_files(&self, catalog: &Catalog) {
        let most = max_connections(&catalog.network().limits, open_file_limit(), &catalog.layout);
        self.capacity.connections.store(most, Ordering::Relaxed);
    }

    /// Holds every subject to other quotas from now on. Whatever has been admitted stays.
    pub(crate) fn set_quotas(&self, table: &QuotaTable) {
        let accounts = self.by_subject.lock().expect("a panic ends the process");
        self.quotas.lock().expect("a panic ends the process").clone_from(table);
        for (subject, account) in accounts.iter() {
            let quotas = self.quotas_of(subject);
            for counter in [
                &account.connections,
                &account.streams,
                &account.watched_queries,
                &account.read_windows.small,
                &account.grown_buffers.small,
            ] {
                counter.set_limit(quotas);
            }
            account.stream_windows.small.set_limit(without_loans(quotas));
            account.requests.set_rate(quotas.requests);
        }
    }

    pub(crate) fn get(&self, subject: &Subject) -> Arc<Account> {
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
            // No network may keep the operator from changing it, or from seeing what it does.
            Subject::Operator | Subject::Monitor => Quotas::default(),
            other => quotas.of(&other.to_string()),
        }
    }

    fn open(&self, subject: &Subject) -> Account {
        let quotas = self.quotas_of(subject);
        let small_bytes = if let Subject::Source(_) = subject { SMALL_WRITES_BYTES } else { SMALL_BODIES_BYTES };
        Account {
            subject: subject.clone(),
            capacity: self.capacity.clone(),
            connections: QuotaCounter::new(quotas, Quota::Connections),
            streams: QuotaCounter::new(quotas, Quota::Streams),
            watched_queries: QuotaCounter::new(quotas, Quota::WatchedQueries).into(),
            requests: RateLimiter::new(quotas.requests),
            small_bodies: Semaphore::new(small_bytes).into(),
            large_bodies: Semaphore::new(self.source_body_bytes),
            stream_windows: Windows::new(LARGE_STREAM_WINDOWS, without_loans(quotas)),
            read_windows: Windows::new(LARGE_READ_WINDOWS, quotas),
            grown_buffers: Windows::new(FREE_GROWN_BUFFERS, quotas),
            page_fetches: Semaphore::new(PAGE_FETCHES).into(),
            own_writes: Semaphore::new(OWN_WRITES).into(),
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
    watched_queries: Arc<QuotaCounter>,
    requests: RateLimiter,
    /// A permit for each byte, in both.
    pub(super) small_bodies: Arc<Semaphore>,
    pub(super) large_bodies: Semaphore,
    stream_windows: Windows,
    /// Apart from those of streams, so that streams by the thousand do not slow a lone reader of an answer.
    read_windows: Windows,
    grown_buffers: Windows,
    page_fetches: Arc<Semaphore>,
    own_writes: Arc<Semaphore>,
    blocking_threads: Arc<Semaphore>,
}

impl Account {
    pub(super) fn admit_connection(&self) -> Result<OwnedSemaphorePermit, QuotaExceeded> {
        self.connections.take(1)
    }

    /// Counts a connection that has read a long request. The refusal closes it, which frees its buffer.
    pub(super) fn admit_grown_buffer(&self) -> Result<Window, Refusal> {
        let refusal = |(exceeded, _)| Refusal { code: ErrorCode::TooManyConnections, ..Refusal::from(exceeded) };
        self.grown_buffers.take(Vec::new()).map_err(refusal)
    }

    /// Waits until the subject's rate allows a request whose target has this length. Reads share their calls to the logs, and count for less.
    pub(crate) async fn admit_request(&self, target_bytes: usize, is_read: bool) -> Result<(), Refusal> {
        self.throttle(if is_read { READ_BYTES } else { REQUEST_BYTES } + target_bytes).await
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
        let full = || {
            Refusal::at_limit(
                ErrorCode::Unavailable,
                "gateway_streams",
                "this gateway has no room for more streams; try another",
            )
        };
        let (stream, watched) = (self.streams.take(1)?, Some(QuotaShare::take(&self.watched_queries, queries)?));
        let permits = vec![stream, self.capacity.admit_stream().ok_or_else(full)?];
        Ok(Window { watched, ..self.stream_windows.take(permits).unwrap_or_else(|(_, tiny)| tiny) })
    }

    /// Waits until the subject's rate allows work on all of a subscription's members. It counts as if the request had named them.
    pub(crate) async fn admit_members(&self, members: usize) -> Result<(), Refusal> {
        self.admit_more(members / MEMBERS_PER_REQUEST).await
    }

    /// Counts a request as so many more.
    pub(crate) async fn admit_more(&self, requests: usize) -> Result<(), Refusal> {
        match requests {
            0 => Ok(()),
            requests => self.throttle(requests * REQUEST_BYTES).await,
        }
    }

    /// The window for an answer. The quota on connections bounds their number.
    pub(crate) fn read_window(&self) -> Window {
        self.read_windows.take(Vec::new()).unwrap_or_else(|(_, tiny)| tiny)
    }

    /// The window for a response whose parts would not fit a tiny one: a log, a listing or an explanation.
    pub(crate) fn page_window(&self) -> Result<Window, Refusal> {
        self.read_windows.take(Vec::new()).map_err(|(exceeded, _)| too_many_responses(exceeded))
    }

    /// Counts a response that was made whole, until it has been sent.
    pub(crate) fn admit_document(&self, text: Vec<u8>) -> Result<Bytes, Refusal> {
        if text.len() <= TINY_WINDOW_BYTES {
            return Ok(text.into());
        }
        let Windows { large, small } = &self.read_windows;
        let permit =
            large.clone().try_acquire_owned().or_else(|_| small.take(text.len())).map_err(too_many_responses)?;
        Ok(Bytes::from_owner(Counted(text, permit)))
    }

    /// Fetches a page, or the like, from a log. A log answers though the client has hung up, so the permit is held by a
    /// task that goes on too.
    pub(crate) async fn fetch<T: Send + 'static>(&self, fetch: impl Future<Output = T> + Send + 'static) -> T {
        let permit = self.page_permit().await;
        let fetch = request_token::scope(request_token::get(), fetch);
        tokio::spawn(fetch.inspect(|_| drop(permit))).await.expect("a panic ends the process")
    }

    /// The same for a tenant's write.
    pub(crate) async fn send_own_write<T: Send + 'static>(&self, write: impl Future<Output = T> + Send + 'static) -> T {
        let permit = self.own_writes.clone().acquire_owned().await.expect("it is never closed");
        let write = request_token::scope(request_token::get(), write);
        tokio::spawn(write.inspect(|_| drop(permit))).await.expect("a panic ends the process")
    }

    /// Waits until one more page may be fetched, which it may for as long as the permit is kept.
    pub(crate) async fn page_permit(&self) -> OwnedSemaphorePermit {
        self.page_fetches.clone().acquire_owned().await.expect("it is never closed")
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

fn without_loans(quotas: Quotas) -> Quotas {
    Quotas { memory: quotas.memory - allowance(quotas), ..quotas }
}

fn too_many_responses(exceeded: QuotaExceeded) -> Refusal {
    Refusal { code: ErrorCode::TooManyRequests, ..exceeded.into() }
}

/// The windows of one kind of a subject's responses. A few are large, the next come out of its `memory`, and the rest are tiny.
struct Windows {
    large: Arc<Semaphore>,
    small: QuotaCounter,
}

impl Windows {
    fn new(large: usize, quotas: Quotas) -> Self {
        Windows { large: Semaphore::new(large).into(), small: QuotaCounter::new(quotas, Quota::Memory) }
    }

    fn take(&self, permits: Vec<OwnedSemaphorePermit>) -> Result<Window, (QuotaExceeded, Window)> {
        let large = self.large.clone().try_acquire_owned().map(|permit| (LARGE_WINDOW_BYTES, permit));
        match large.or_else(|_| self.small.take(SMALL_WINDOW_BYTES).map(|permit| (SMALL_WINDOW_BYTES, permit))) {
            Ok((bytes, permit)) => {
                Ok(Window { bytes, permits: permits.into_iter().chain([permit]).collect(), watched: None })
            }
            Err(exceeded) => {
                Err((exceeded, Window { bytes: TINY_WINDOW_BYTES, permits: permits.into(), watched: None }))
            }
        }
    }
}

/// How much of a response is fetched ahead of its reader, and the permits that the response holds.
///
/// A reader that stops thus costs its window and the frames in its connection's write buffer, however long its rows are.
#[derive(Clone)]
pub(crate) struct Window {
    pub(crate) bytes: usize,
    permits: Arc<[OwnedSemaphorePermit]>,
    /// A stream's part of the quota `watched_queries`.
    pub(crate) watched: Option<QuotaShare>,
}

impl Window {
    /// About how much text is made at a time.
    pub(crate) fn frame_bytes(&self) -> usize {
        self.bytes / 4
    }

    /// A frame that keeps the permits until it has been sent, which may be long after its response has been made.
    pub(crate) fn frame(&self, text: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(Counted(text, (self.permits.clone(), self.watched.clone())))
    }
}

/// Some bytes, and what counts them until they are dropped.
pub(super) struct Counted<B, P>(pub(super) B, pub(super) P);

impl<B: AsRef<[u8]>, P> AsRef<[u8]> for Counted<B, P> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::future::join_all;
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
            async || account.admit_request(0, false).await.map(|()| began.elapsed()).map_err(|refusal| refusal.limit);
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

    #[test]
    fn a_tenants_windows_come_out_of_its_memory_until_their_last_frames_have_been_sent() {
        let (accounts, mut table) = (accounts(), QuotaTable::default());
        table.default.memory = 10 * SMALL_WINDOW_BYTES as u64;
        accounts.set_quotas(&table);
        let mal = account(&accounts, "tenant:mal");
        let streams = Vec::from_iter((0..100).map(|_| mal.admit_stream(1).unwrap()));
        assert_eq!(streams.iter().filter(|window| window.bytes > TINY_WINDOW_BYTES).count(), LARGE_STREAM_WINDOWS + 9);

        let mut unsent = Vec::from_iter((0..LARGE_READ_WINDOWS + 10).map(|_| mal.page_window().unwrap().frame("text")));
        assert_eq!(mal.page_window().err().unwrap().limit, Some("memory"));
        assert_eq!(mal.read_window().bytes, TINY_WINDOW_BYTES);
        unsent.pop();
        assert!(mal.page_window().is_ok());
    }

    #[test]
    fn a_stream_counts_as_the_queries_that_its_subscription_has_now() {
        let ann = account(&accounts(), "tenant:ann");
        let [first, second] = [1; 2].map(|queries| ann.admit_stream(queries).unwrap().watched.unwrap());
        assert!(first.resize(150_000).is_ok() && second.resize(150_000).is_err());
        assert!(first.resize(50_000).is_ok() && second.resize(150_000).is_ok());
        assert!(ann.admit_stream(1).is_err());
        drop(first);
        assert!(ann.admit_stream(50_000).is_ok());
    }

    #[test]
    fn unread_documents_come_out_of_a_tenants_memory_but_for_a_few() {
        let (accounts, mut table) = (accounts(), QuotaTable::default());
        table.default.memory = 250_000;
        accounts.set_quotas(&table);
        let mal = account(&accounts, "tenant:mal");
        let mut unsent = Vec::from_iter((0..10).map_while(|_| mal.admit_document(vec![0; 100_000]).ok()));
        assert_eq!(unsent.len(), LARGE_READ_WINDOWS + 2);
        unsent.pop();
        assert!(mal.admit_document(vec![0; 100_000]).is_ok());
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

    #[tokio::test]
    async fn a_page_counts_until_it_has_come_though_its_client_has_hung_up() {
        let mal = account(&accounts(), "tenant:mal");
        let fetch = || request_token::scope(None, mal.fetch(std::future::pending::<()>()));
        assert!((0..PAGE_FETCHES).all(|_| fetch().now_or_never().is_none()));
        assert!(mal.page_permit().now_or_never().is_none());
    }

    #[tokio::test]
    async fn no_quota_keeps_the_operator_or_the_monitor_out() {
        let (accounts, mut table) = (accounts(), QuotaTable::default());
        (table.default.requests, table.default.connections) = (0, 0);
        accounts.set_quotas(&table);
        for (subject, is_admitted) in [("operator", true), ("monitor", true), ("tenant:ann", false)] {
            let account = account(&accounts, subject);
            assert_eq!(
                [account.admit_connection().is_ok(), account.admit_request(0, false).await.is_ok()],
                [is_admitted; 2]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tenants_that_have_come_and_gone_are_forgotten_and_no_others() {
        let accounts = accounts();
        let connected = account(&accounts, "tenant:ann");
        for tenant in 0..10_000 {
            account(&accounts, &format!("tenant:{tenant}")).admit_request(0, false).await.unwrap();
            advance(Duration::from_millis(1)).await;
        }
        assert!(accounts.by_subject.lock().unwrap().len() < 100);
        assert!(Arc::ptr_eq(&connected, &account(&accounts, "tenant:ann")));
    }
}
