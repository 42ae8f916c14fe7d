//! Which gateway a client uses: discovery, health checks and failover.
//!
//! A request may rightly take long, and a stream may rightly be quiet, so neither shows whether its gateway is slow or out
//! of reach. While one waits, a health check asks that gateway for `/readyz`. If the answer is late, it asks some other
//! gateways of each zone, all at once. The client moves only if one of those answers well before its own does, and what
//! waited is then sent again there. Each move doubles the lead that the next one needs, so the client cannot flap.
//! A stream waits only while its caller does. One that has yet to be read stays, as no other gateway may still have its events.
//! An *upload*, a request with a large body, may fill the link that the checks take too. So what waits for its gateway stays
//! until that has answered no check for as long as the upload had lasted before, which is what sending it again would cost.
//!
//! A client learns of the other gateways from its own, unless it reaches that by another name, as through a proxy. It asks
//! again when a check shows that a gateway has moved, and now and then while it is in use. An idle client checks too, less
//! often, or all the gateways that it knows might be gone before its next request.

use std::{
    collections::BTreeMap,
    future::pending,
    mem::take,
    sync::{
        Arc, Mutex, MutexGuard, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use cutwater_api::status;
use reqwest::{Url, header::CONNECTION};
use tokio::{
    select,
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{Credential, Error, TOKEN_TTL};

/// The time between two health checks.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The same while it is busy: while two answers or events have come within `BUSY_WINDOW`. Others would then soon be held up.
const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(80);
const BUSY_WINDOW: Duration = Duration::from_millis(800);
/// The same while the client is idle.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// By how much an answer must be late, and another gateway's ahead of it.
const MARGIN: Duration = Duration::from_millis(40);
/// The margin doubles with each move, this many times at most, until there has been none for `MARGIN_RESET`.
const MAX_DOUBLINGS: u32 = 6;
const MARGIN_RESET: Duration = Duration::from_secs(30);
/// On a new connection, an answer takes up to so many round trips.
const ROUND_TRIPS: u32 = 3;
/// How many other gateways of each zone are asked.
const CANDIDATES_PER_ZONE: usize = 2;
/// How long those have to answer.
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(1);
/// The least body of an upload, and the longest silence that one outlasts.
const UPLOAD_BYTES: usize = 256 << 10;
const UPLOAD_PATIENCE: Duration = Duration::from_secs(10);
/// A check shows no token, so its connection is closed after so many, before the gateway would close it.
const CHECKS_PER_CONNECTION: u32 = 16;
/// The list of gateways is asked for again after a request that goes well this much later.
const LIST_LASTS: Duration = Duration::from_secs(30);

/// The gateways that a client knows.
pub(crate) struct Gateways {
    /// How many of them the client was given.
    pub(crate) named: usize,
    list: Mutex<List>,
    credential: Credential,
    /// The latest that a gateway has named for the subject of that, if it is a secret.
    generation: AtomicU64,
    /// For the checks alone, so that they wait behind no request.
    http: reqwest::Client,
}

struct List {
    /// It only grows.
    gateways: Vec<Gateway>,
    current: usize,
    /// Whether the cluster has ever listed a gateway by the name that the client reaches it under.
    is_direct: bool,
    /// Whether a request has gone well since the list was last asked for.
    has_succeeded: bool,
    /// When the last two answers or events came, the earlier first.
    arrivals: [Option<Instant>; 2],
    /// When the list came, and how many moves of gateways it has.
    learned: Option<(Instant, u64)>,
    /// How many the current gateway has told of since the list was last asked for.
    moves: u64,
    /// When the client last moved for a faster gateway, and how often the margin has doubled.
    moved: Option<(Instant, u32)>,
}

struct Gateway {
    url: Url,
    zone: Option<String>,
    failed: Option<Instant>,
    /// Whether it was learned of and is no longer listed. Its address may be another's by now, and gets no token.
    is_gone: bool,
    /// The quickest answer to a check.
    round_trip: Option<Duration>,
    checks: u32,
    /// When it last answered one.
    heard: Option<Instant>,
    /// When each upload began, for as long as it lasts.
    uploads: Vec<Weak<Instant>>,
    /// Tells all who wait for it to give up.
    left: watch::Sender<()>,
}

/// A gateway's place in the list.
#[derive(Clone, Copy)]
pub(crate) struct GatewayIndex(usize);

/// A request's, or one read's, use of one gateway, which is checked for as long as this lasts.
pub(crate) struct Attempt {
    pub(crate) url: Url,
    index: usize,
    left: watch::Receiver<()>,
}

impl Attempt {
    pub(crate) fn gateway(&self) -> GatewayIndex {
        GatewayIndex(self.index)
    }

    /// Waits for something from the gateway, unless that is left first.
    pub(crate) async fn wait<T>(&self, within: Duration, answer: impl Future<Output = T>) -> Result<T, Error> {
        let mut left = self.left.clone();
        select! {
            biased;
            _ = left.changed() => Err(self.unavailable("another gateway answers sooner".to_owned())),
            answer = timeout(within, answer) => answer.map_err(|_| self.unavailable("operation timed out".to_owned())),
        }
    }

    /// Whether its gateway has been left for one that answers sooner.
    pub(crate) fn is_left(&self) -> bool {
        self.left.has_changed().unwrap_or(false)
    }

    pub(crate) fn unavailable(&self, reason: String) -> Error {
        Error::Unavailable { gateway: self.url.clone(), reason }
    }
}

impl Gateways {
    pub(crate) fn new(urls: Vec<Url>, credential: Credential, http: reqwest::Client) -> Gateways {
        let gateways = Vec::from_iter(urls.into_iter().map(Gateway::new));
        let named = gateways.len();
        let list = List {
            gateways,
            current: 0,
            is_direct: false,
            has_succeeded: false,
            arrivals: [None; 2],
            learned: None,
            moves: 0,
            moved: None,
        };
        Gateways { named, list: Mutex::new(list), credential, generation: AtomicU64::new(0), http }
    }

    /// The token for a request. One that is signed for it lasts so long.
    pub(crate) fn token(&self, ttl: Duration) -> Result<String, Error> {
        self.credential.token(self.generation(), ttl)
    }

    pub(crate) fn generation(&self) -> u64 {
        self.generation.load(Ordering::Relaxed)
    }

    /// Has tokens signed for this generation from now on, and says whether it is new. `None` without the secret.
    pub(crate) fn note_generation(&self, generation: u64) -> Option<bool> {
        self.credential.signs_for().map(|_| self.generation.fetch_max(generation, Ordering::Relaxed) < generation)
    }

    /// Begins to use the current gateway.
    pub(crate) fn attempt(&self) -> Attempt {
        let current = GatewayIndex(self.lock().current);
        self.attempt_at(current)
    }

    /// Begins to wait for a gateway again.
    pub(crate) fn attempt_at(&self, GatewayIndex(index): GatewayIndex) -> Attempt {
        let gateway = &self.lock().gateways[index];
        Attempt { url: gateway.url.clone(), index, left: gateway.left.subscribe() }
    }

    /// If the request is an upload, it counts as under way until the result is dropped.
    pub(crate) fn note_request(&self, attempt: &Attempt, request: &reqwest::Request) -> Option<Arc<Instant>> {
        request.body()?.as_bytes().filter(|body| body.len() >= UPLOAD_BYTES)?;
        let uploads = &mut self.lock().gateways[attempt.index].uploads;
        let began = Arc::new(Instant::now());
        uploads.retain(|upload| upload.strong_count() > 0);
        uploads.push(Arc::downgrade(&began));
        Some(began)
    }

    pub(crate) fn note_success(&self) {
        self.lock().has_succeeded = true;
        self.note_arrival();
    }

    /// An answer or an event has come.
    pub(crate) fn note_arrival(&self) {
        let mut list = self.lock();
        list.arrivals = [list.arrivals[1], Some(Instant::now())];
    }

    /// Turns from a gateway that has failed to one in the zone where a failure is longest ago.
    pub(crate) fn note_failure(&self, attempt: &Attempt) {
        let list = &mut *self.lock();
        list.gateways[attempt.index].failed = Some(Instant::now());
        if list.current == attempt.index {
            let rank = |&index: &usize| {
                let Gateway { zone, failed, is_gone, .. } = &list.gateways[index];
                let in_zone = list.gateways.iter().filter(|other| other.zone == *zone).map(|other| other.failed).max();
                (*is_gone, index == attempt.index, in_zone, *failed, fastrand::u32(..))
            };
            list.current = (0..list.gateways.len()).min_by_key(rank).expect("a gateway");
        }
    }

    /// Turns from a gateway that has not served a request. Returns whether that is to the `location` of its redirect.
    pub(crate) fn turn_from(&self, attempt: &Attempt, location: Option<&Url>) -> bool {
        let is_redirected = location.is_some_and(|location| self.follow(location));
        if !is_redirected {
            self.note_failure(attempt);
        }
        is_redirected
    }

    /// Turns to the gateway of a redirect, if it is a known one. No other may have the token.
    fn follow(&self, location: &Url) -> bool {
        let mut list = self.lock();
        let known =
            list.gateways.iter().position(|gateway| !gateway.is_gone && gateway.url.origin() == location.origin());
        known.inspect(|&index| list.current = index).is_some()
    }

    /// Checks the gateways that are in use, for ever.
    pub(crate) async fn monitor(self: Arc<Self>) {
        let mut checked = Instant::now();
        loop {
            let is_busy = self.lock().arrivals[0].is_some_and(|at| at.elapsed() < BUSY_WINDOW);
            sleep(if is_busy { BUSY_CHECK_INTERVAL } else { CHECK_INTERVAL }).await;
            let count = self.lock().gateways.len();
            for index in 0..count {
                if count > 1 && self.lock().is_in_use(index) {
                    self.check(index).await;
                    checked = Instant::now();
                }
            }
            let is_idle = checked.elapsed() >= IDLE_CHECK_INTERVAL;
            if is_idle {
                self.check_while_idle().await;
                checked = Instant::now();
            }
            self.discover(is_idle).await;
        }
    }

    /// Goes from gateway to gateway until one is ready, and so has told of any moves.
    async fn check_while_idle(self: &Arc<Self>) {
        let count = self.lock().gateways.len();
        for _ in 0..count {
            let attempt = self.attempt();
            if let Ok(Some(_)) = timeout(CANDIDATE_TIMEOUT, self.clone().ask(attempt.index)).await {
                return;
            }
            self.note_failure(&attempt);
        }
    }

    async fn check(self: &Arc<Self>, index: usize) {
        let doublings =
            self.lock().moved.filter(|(at, _)| at.elapsed() < MARGIN_RESET).map_or(0, |(_, doublings)| doublings);
        let margin = MARGIN * (1 << doublings);
        let usual = self.lock().gateways[index].round_trip.unwrap_or_default() * ROUND_TRIPS;
        let has_upload = self.lock().gateways[index].oldest_upload().is_some();
        let within = usual + 2 * margin + if has_upload { UPLOAD_PATIENCE } else { CANDIDATE_TIMEOUT };
        // The answer outlives the race. If all the others have moved, only it can say so, however late it is.
        let answer = tokio::spawn(timeout(within, self.clone().ask(index)));
        let own = async {
            if !matches!(answer.await, Ok(Ok(Some(_)))) {
                pending().await
            }
        };
        let others = async {
            sleep(usual + margin).await;
            let candidate = timeout(CANDIDATE_TIMEOUT, self.race(index)).await.ok()??;
            sleep(margin).await;
            Some(candidate)
        };
        let candidate = select! { biased; () = own => None, candidate = others => candidate };
        if let Some(candidate) = candidate {
            let mut list = self.lock();
            if list.current == index {
                list.current = candidate;
                list.moved = Some((Instant::now(), MAX_DOUBLINGS.min(doublings + 1)));
            }
            if !list.gateways[index].may_be_taking_upload() {
                list.gateways[index].left.send_replace(());
            }
        }
    }

    /// Of some gateways of each zone, the first to say that it is ready.
    async fn race(self: &Arc<Self>, suspect: usize) -> Option<usize> {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for (index, gateway) in
            self.lock().gateways.iter().enumerate().filter(|&(index, it)| index != suspect && !it.is_gone)
        {
            zones.entry(gateway.zone.clone()).or_default().push(index);
        }
        let candidates = zones.into_values().flat_map(|zone| fastrand::choose_multiple(zone, CANDIDATES_PER_ZONE));
        let mut answers = JoinSet::from_iter(candidates.map(|candidate| self.clone().ask(candidate)));
        loop {
            if let Ok(Some(candidate)) = answers.join_next().await? {
                return Some(candidate);
            }
        }
    }

    /// Gives its argument back if that gateway is ready.
    async fn ask(self: Arc<Self>, index: usize) -> Option<usize> {
        let (began, request) = (Instant::now(), self.lock().gateways[index].next_check(&self.http));
        let answer = request.send().await.ok()?.error_for_status().ok()?;
        let moves = moves_in(&answer);
        answer.bytes().await.ok()?;
        let list = &mut *self.lock();
        list.moves = if index == list.current { moves } else { list.moves };
        list.gateways[index].heard = Some(Instant::now());
        let round_trip = &mut list.gateways[index].round_trip;
        *round_trip = Some(began.elapsed().min(round_trip.unwrap_or(Duration::MAX)));
        Some(index)
    }

    /// Asks for the list of gateways, if there is a reason to.
    async fn discover(&self, is_idle: bool) -> Option<()> {
        let (own, token) = {
            let list = &mut *self.lock();
            let (has_succeeded, moves) = (take(&mut list.has_succeeded), take(&mut list.moves));
            let is_old = list.learned.is_none_or(|(at, _)| at.elapsed() >= LIST_LASTS);
            let is_due = has_succeeded && is_old || list.learned.map_or(is_idle, |(_, known)| known < moves);
            (list.gateways[list.current].url.clone(), is_due.then(|| self.token(TOKEN_TTL))?.ok()?)
        };
        let request = self.http.get(below(&own, &["v1", "gateways"])).bearer_auth(token).header(CONNECTION, "close");
        let answer = request.timeout(CANDIDATE_TIMEOUT).send().await.ok()?;
        let (moves, listed): (_, Vec<status::Gateway>) = (moves_in(&answer), answer.json().await.ok()?);
        let listed = Vec::from_iter(listed.into_iter().filter_map(|it| Some((Url::parse(&it.url).ok()?, it.zone))));
        let mut list = self.lock();
        list.is_direct |= listed.iter().any(|(url, _)| *url == own);
        let is_direct = list.is_direct;
        list.learned = Some((Instant::now(), moves));
        for known in list.gateways.iter_mut().skip(self.named).filter(|_| is_direct) {
            known.is_gone = !listed.iter().any(|(url, _)| *url == known.url);
        }
        for (url, zone) in listed.into_iter().filter(|_| is_direct) {
            match list.gateways.iter_mut().find(|known| known.url == url) {
                Some(known) => known.zone = zone,
                None => list.gateways.push(Gateway { zone, ..Gateway::new(url) }),
            }
        }
        Some(())
    }

    fn lock(&self) -> MutexGuard<'_, List> {
        self.list.lock().expect("nothing panics while it holds the list of gateways")
    }
}

impl List {
    /// Whether something waits for a gateway, or it has just answered.
    fn is_in_use(&self, index: usize) -> bool {
        self.gateways[index].left.receiver_count() > 0 || index == self.current && self.has_succeeded
    }
}

impl Gateway {
    fn new(url: Url) -> Gateway {
        Gateway {
            url,
            zone: None,
            failed: None,
            is_gone: false,
            round_trip: None,
            checks: 0,
            heard: None,
            uploads: Vec::new(),
            left: watch::Sender::new(()),
        }
    }

    fn oldest_upload(&self) -> Option<Instant> {
        self.uploads.iter().find_map(Weak::upgrade).map(|began| *began)
    }

    fn may_be_taking_upload(&self) -> bool {
        let times = self.oldest_upload().zip(self.heard);
        times.is_some_and(|(began, heard)| heard.elapsed() < heard.duration_since(began).min(UPLOAD_PATIENCE))
    }

    fn next_check(&mut self, http: &reqwest::Client) -> reqwest::RequestBuilder {
        self.checks = (self.checks + 1) % CHECKS_PER_CONNECTION;
        let request = http.get(below(&self.url, &["readyz"]));
        if self.checks == 0 { request.header(CONNECTION, "close") } else { request }
    }
}

fn moves_in(answer: &reqwest::Response) -> u64 {
    answer.headers().get(status::GATEWAY_MOVES).and_then(|moves| moves.to_str().ok()?.parse().ok()).unwrap_or(0)
}

/// The address of a path at a gateway.
pub(crate) fn below(gateway: &Url, path: &[&str]) -> Url {
    let mut url = gateway.clone();
    url.path_segments_mut().expect("an HTTP address has a path").pop_if_empty();
    // The library's own encoding of a segment drops tabs and ends of lines.
    let encode = |byte: u8| match byte {
        b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'-' | b'_' | b'.' => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    let segments = path.iter().filter(|&&segment| segment != "." && segment != "..");
    let rest =
        String::from_iter(segments.map(|segment| format!("/{}", String::from_iter(segment.bytes().map(encode)))));
    url.set_path(&format!("{}{rest}", url.path().trim_end_matches('/')));
    url
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, io::Write, net::TcpListener};

    use super::*;

    fn knowing(urls: impl IntoIterator<Item = String>) -> Arc<Gateways> {
        let urls = urls.into_iter().map(|url| url.parse().unwrap()).collect();
        let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
        Arc::new(Gateways::new(urls, Credential::Token(String::new()), http))
    }

    #[test]
    fn a_late_gateway_still_tells_of_moves_when_no_other_answers() {
        let late = TcpListener::bind("127.0.0.1:0").unwrap();
        let gateways = knowing([format!("http://{}", late.local_addr().unwrap())]);
        // A long margin gives the answer seconds to come, after the check has found no other gateway.
        gateways.lock().moved = Some((Instant::now(), MAX_DOUBLINGS));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(gateways.check(0));
        let (mut connection, _) = late.accept().unwrap();
        let answer = format!("HTTP/1.1 200 OK\r\n{}: 7\r\ncontent-length: 0\r\n\r\n", status::GATEWAY_MOVES);
        connection.write_all(answer.as_bytes()).unwrap();
        runtime.block_on(async {
            while Arc::strong_count(&gateways) > 1 {
                sleep(Duration::from_millis(1)).await;
            }
        });
        assert_eq!(gateways.lock().moves, 7);
    }

    #[test]
    fn a_zone_is_not_tried_twice_while_another_has_not_failed() {
        let gateways = knowing((0..12).map(|index| format!("http://gateway-{index}")));
        for (index, gateway) in gateways.lock().gateways.iter_mut().enumerate() {
            gateway.zone = Some((index / 4).to_string());
        }
        let tried = [(); 12].map(|()| {
            let attempt = gateways.attempt();
            gateways.note_failure(&attempt);
            attempt.index
        });
        assert_eq!(BTreeSet::from_iter(tried[..3].iter().map(|index| index / 4)).len(), 3);
        assert_eq!(BTreeSet::from(tried).len(), 12);
    }
}
