//! A tenant's program: it registers queries, watches them, moves between gateways, acknowledges, and deletes them.
//!
//! Its queries are its own, and it does one thing after another, each at any gateway. So it knows what each reply must
//! be, and asserts that at once. Whether the rows are right is left to the checkers.

use std::{cell::RefMut, rc::Rc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_datalog::reference::{Rows, owned};
use cutwater_gateway::{Cursor, QueryRead, Reply, Request, Watch, WatchStart};
use cutwater_protocol::{
    Cut, Position,
    log::Registration,
    watch::{Piece, PieceKind, RowRun},
};
use cutwater_rows::Sign;
use cutwater_topology::SourceId;
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    history::{Accumulated, Event, Expiry},
    random_network::Query,
    scenario::{any_window, random_duration},
    transport::{Exchange, attempt, back_off, code, is_inconclusive, retry},
};

/// The longest that it stays with one stream, and that it stays away.
const MAX_WATCH_TIME: Duration = Duration::from_secs(12);
/// While it waits for something, it looks this often whether to go on waiting.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Subscriber<'a> {
    cluster: &'a Cluster,
    rng: Rng,
    tenant: &'static str,
    /// Its queries' names are made of this. The same names are in use at other tenants.
    index: usize,
    queries: Rc<[Query]>,
    pub(crate) accumulated: Option<Rc<Accumulated>>,
    acknowledged: Acknowledged,
    /// Whether one of the queries has failed.
    failed: bool,
}

enum Acknowledged {
    Nothing,
    At(Rc<Accumulated>),
    Unknown,
}

/// An open watch.
pub(crate) struct Stream<'a> {
    exchange: Exchange<'a>,
    at_least: Vec<(SourceId, Position)>,
    served_before: Option<Cut>,
    asked_fresh: Option<Duration>,
    sources: Vec<SourceId>,
    /// What has come of an event that is not whole yet.
    pieces: Vec<Piece>,
}

impl Stream<'_> {
    pub(crate) fn has_gateway_moved(&self) -> bool {
        self.exchange.has_gateway_moved()
    }
}

impl<'a> Subscriber<'a> {
    pub(crate) fn new(cluster: &'a Cluster, rng: Rng, tenant: &'static str, index: usize) -> Self {
        let (queries, acknowledged) = (Rc::default(), Acknowledged::Nothing);
        Subscriber { cluster, rng, tenant, index, queries, accumulated: None, acknowledged, failed: false }
    }

    pub(crate) fn queries(&self) -> &[Query] {
        &self.queries
    }

    pub(crate) async fn run(&mut self) {
        self.register(true).await;
        while !self.cluster.closing.get() {
            match self.rng.u8(..24) {
                _ if self.failed => {
                    // A runaway may have come back, but then only with the answer of a cut at which it has an end.
                    self.read_answer().await;
                    self.replace().await;
                }
                0 => self.replace().await,
                1 => self.list().await,
                2 => self.read_answer().await,
                3..=5 => self.cluster.sleep(random_duration(&mut self.rng, 2 * MAX_WATCH_TIME)).await,
                6..=9 => self.acknowledge().await,
                kind => {
                    let begin = if kind < 14 { self.fall_back() } else { self.resume_point() };
                    let (mut stream, end) =
                        (self.open(begin), self.cluster.now() + random_duration(&mut self.rng, MAX_WATCH_TIME));
                    self.follow(&mut stream, end, |_| false).await;
                }
            }
        }
    }

    /// Watches until it has these positions: from where it is, and then once more from where it has acknowledged.
    pub(crate) async fn catch_up(&mut self, positions: &[(SourceId, Position)]) {
        for again in [false, true] {
            if again {
                self.fall_back();
            }
            let arrived = |accumulated: &Accumulated| accumulated.event_header.vector.includes(positions);
            while !self.failed && !self.accumulated.as_deref().is_some_and(arrived) {
                let begin = self.resume_point();
                let mut stream = self.open(begin);
                self.follow(&mut stream, Duration::MAX, arrived).await;
            }
        }
    }

    /// Makes new queries under the present names.
    pub(crate) async fn register(&mut self, may_run_away: bool) {
        let added = self.cluster.history().revisions.present().added;
        let query = |_| {
            let query = self.cluster.spec.query(&mut self.rng, self.tenant);
            query.with_added(if added == 0 { 0 } else { self.rng.usize(..=added) })
        };
        let mut queries = Vec::from_iter((0..3).map(query));
        queries.truncate(self.rng.usize(1..=3));
        queries.iter_mut().for_each(|query| query.runaway &= may_run_away);
        self.cluster.history().queries.extend(queries.iter().cloned());
        (self.queries, self.accumulated, self.acknowledged, self.failed) =
            (queries.into(), None, Acknowledged::Nothing, false);
        for (name, query) in self.names().into_iter().zip(self.queries.clone().iter()) {
            // Its gateway finds its views.
            let query =
                Registration { tenant: self.tenant.into(), name: name.clone(), text: query.text(), views: Vec::new() };
            let (reply, is_indeterminate) = self.change(name, Request::Register(query, None)).await;
            let right = matches!(reply, Reply::Registered { created } if created || is_indeterminate);
            assert!(right, "a new query is answered with {reply:?}");
        }
    }

    /// Registers or deletes a query as the clients do, at its name's version. Gives the reply, and whether an attempt went unanswered.
    async fn change(&mut self, name: String, request: Request) -> (Reply, bool) {
        let mut is_indeterminate = false;
        loop {
            let asking = Request::Version { tenant: self.tenant.into(), name: name.clone() };
            let (Reply::Version(version), _) = retry(self.cluster, &mut self.rng, asking).await else {
                panic!("no version")
            };
            let (reply, was_unanswered) = retry(self.cluster, &mut self.rng, request.clone().at(Some(version))).await;
            is_indeterminate |= was_unanswered;
            if code(&reply) != Some(ErrorCode::VersionConflict) {
                return (reply, is_indeterminate);
            }
        }
    }

    /// Deletes its queries while it watches them, and makes others under the same names.
    async fn replace(&mut self) {
        let begin = self.resume_point();
        let mut stream = self.open(begin);
        let soon = self.cluster.now() + random_duration(&mut self.rng, POLL_INTERVAL);
        let watching = self.follow(&mut stream, soon, |_| false).await;
        for name in self.names() {
            let request = Request::Delete { tenant: self.tenant.into(), name: name.clone(), version: None };
            let (reply, is_indeterminate) = self.change(name, request).await;
            let right = reply == Reply::Done || is_indeterminate && code(&reply) == Some(ErrorCode::UnknownQuery);
            assert!(right, "a deletion is answered with {reply:?}");
        }
        self.expect(WatchStart::Snapshot { at_least: Vec::new() }, ErrorCode::UnknownQuery, "a deleted query").await;
        if watching {
            while self.take(&mut stream, Duration::MAX, &[ErrorCode::QueryDeleted, ErrorCode::UnknownQuery]).await
                == Some(true)
            {}
        }
        drop(stream);
        let stale = self.accumulated.take();
        self.register(true).await;
        if let Some(stale) = stale.filter(|_| self.queries.iter().all(|query| !query.runaway)) {
            self.expect(WatchStart::After(cursor(&stale)), ErrorCode::CursorGone, "a cursor older than its query")
                .await;
            self.expect(WatchStart::Acked, ErrorCode::NotAcked, "a new query's acknowledged cursor").await;
        }
    }

    async fn list(&mut self) {
        let mut queries: Vec<(String, String)> = Vec::new();
        loop {
            let after = queries.last().map(|(name, _)| name.clone());
            let request = Request::List { tenant: self.tenant.into(), after, bytes: any_window(&mut self.rng) };
            let Some(reply) = attempt(self.cluster, &mut self.rng, request).await else { return };
            let Reply::Listed { queries: page, more } = reply else { panic!("a listing is answered with {reply:?}") };
            queries.extend(page);
            if !more {
                break;
            }
        }
        for own in self.names().into_iter().zip(self.queries.iter().map(Query::text)) {
            assert!(queries.contains(&own), "{} is missing from a listing", own.0);
        }
        self.cluster.history().listings.push((self.tenant, queries.into_iter().map(|(_, text)| text).collect()));
    }

    /// Reads the answers with its own last writes in them, if it were the writer.
    async fn read_answer(&mut self) {
        let source = SourceId(self.rng.usize(..self.cluster.spec.sources));
        let (kept, at_least) = (self.accumulated.take(), vec![(source, self.cluster.history().position(source))]);
        let at_least = if self.rng.u8(..4) == 0 { at_least } else { Vec::new() };
        let mut stream = self.open(WatchStart::Answer { at_least });
        self.follow(&mut stream, self.cluster.now() + MAX_WATCH_TIME, |_| true).await;
        self.accumulated = kept;
    }

    pub(crate) async fn acknowledge(&mut self) {
        let Some(accumulated) = self.accumulated.clone() else { return };
        let request =
            Request::Acknowledge { tenant: self.tenant.into(), queries: self.names(), cursor: cursor(&accumulated) };
        let (reply, is_indeterminate) = retry(self.cluster, &mut self.rng, request).await;
        let cut = accumulated.event_header.cut;
        match (&reply, &self.acknowledged) {
            (Reply::Done, Acknowledged::At(known)) if known.event_header.cut >= cut => {}
            (Reply::Done, Acknowledged::Unknown) => {}
            (Reply::Done, _) => self.acknowledged = Acknowledged::At(accumulated),
            _ => {
                assert_eq!(code(&reply), Some(ErrorCode::CursorGone), "an acknowledgement is answered with {reply:?}");
                self.record_expiry(false).is_of_ack = true;
                if is_indeterminate {
                    self.acknowledged = Acknowledged::Unknown;
                }
            }
        }
    }

    /// Where to go on from what it holds; or now and then, and if it holds nothing, a snapshot that is no older.
    pub(crate) fn resume_point(&mut self) -> WatchStart {
        let sources = (0..self.cluster.spec.sources).map(SourceId);
        match self.accumulated.take_if(|_| self.rng.u8(..10) == 0) {
            Some(had) => WatchStart::Snapshot {
                at_least: sources.map(|id| (id, had.event_header.vector.position(id))).collect(),
            },
            None => self
                .accumulated
                .as_deref()
                .map(cursor)
                .map_or(WatchStart::Snapshot { at_least: Vec::new() }, WatchStart::After),
        }
    }

    /// Watches from its cursor, if it has one.
    pub(crate) fn resume(&mut self) -> Stream<'a> {
        let cursor = self.accumulated.as_deref().map(cursor);
        self.open(cursor.map_or(WatchStart::Snapshot { at_least: Vec::new() }, WatchStart::After))
    }

    /// Forgets all since its acknowledgement, as if it had crashed.
    fn fall_back(&mut self) -> WatchStart {
        let Acknowledged::At(accumulated) = &self.acknowledged else { return self.resume_point() };
        self.accumulated = Some(accumulated.clone());
        WatchStart::Acked
    }

    pub(crate) fn open(&mut self, begin: WatchStart) -> Stream<'a> {
        let at_least = match &begin {
            WatchStart::Snapshot { at_least } | WatchStart::Answer { at_least } => at_least.clone(),
            WatchStart::After(_) | WatchStart::AfterProgress { .. } | WatchStart::Acked | WatchStart::Ordered => {
                Vec::new()
            }
        };
        let is_snapshot = matches!(begin, WatchStart::Snapshot { .. } | WatchStart::Answer { .. });
        let watch = self.watch(begin);
        let served_before = self.cluster.history().served().filter(|_| is_snapshot && !watch.stale_ok);
        let is_answer = matches!(watch.begin, WatchStart::Answer { .. });
        let asked_fresh = (is_answer && at_least.is_empty() && !watch.stale_ok).then(|| self.cluster.now());
        let request = if is_answer && watch.queries.len() == 1 && self.rng.bool() {
            Request::ReadQuery(watch, QueryRead { read: Default::default(), page: None }.into())
        } else {
            Request::Watch(watch)
        };
        Stream {
            exchange: Exchange::open(self.cluster, &mut self.rng, request),
            asked_fresh,
            at_least,
            served_before,
            sources: Vec::new(),
            pieces: Vec::new(),
        }
    }

    /// Applies events until it has `enough` or the time is up, and says so; or until the stream ends.
    pub(crate) async fn follow(
        &mut self,
        stream: &mut Stream<'a>,
        end: Duration,
        enough: impl Fn(&Accumulated) -> bool,
    ) -> bool {
        let slow = !self.cluster.closing.get() && self.rng.u8(..6) == 0;
        while !self.accumulated.as_deref().is_some_and(&enough) && self.cluster.now() < end {
            if self.take(stream, end, &[]).await == Some(false) {
                back_off(self.cluster, &mut self.rng).await;
                return false;
            }
            if slow {
                self.cluster
                    .sleep_until(end.min(self.cluster.now() + random_duration(&mut self.rng, POLL_INTERVAL)))
                    .await;
            }
        }
        true
    }

    /// Takes one reply, if one comes in time, and says whether the stream goes on.
    async fn take(&mut self, stream: &mut Stream<'a>, deadline: Duration, expected: &[ErrorCode]) -> Option<bool> {
        let reply = stream.exchange.next(deadline).await?;
        let goes_on = matches!(reply, Reply::Opened(_) | Reply::Sources(_) | Reply::Piece(..) | Reply::Notice(_));
        match reply {
            Reply::Opened(sources) | Reply::Sources(sources) => stream.sources = sources,
            Reply::Notice(_) => assert!(stream.pieces.is_empty(), "a notice within an event"),
            Reply::Piece(event_header, piece) => {
                assert!(
                    piece.cut == event_header.cut && stream.pieces.iter().all(|first| first.cut == piece.cut),
                    "mixed events"
                );
                stream.exchange.credit(piece.weight());
                if stream.pieces.push_mut(piece).last {
                    self.apply(stream, Accumulated { event_header, answers: vec![Rows::new(); self.queries.len()] });
                }
            }
            reply if is_inconclusive(&reply) || code(&reply).is_some_and(|code| expected.contains(&code)) => {}
            reply if matches!(code(&reply), Some(ErrorCode::CursorGone | ErrorCode::NotAcked)) => {
                self.record_expiry(false);
                self.accumulated = None;
            }
            reply => {
                assert_eq!(code(&reply), Some(ErrorCode::QueryFailed), "a watch gets {reply:?}");
                self.cluster.history().failures.push(self.queries.clone());
                let is_final = self.queries.iter().all(|query| !query.runaway);
                if !std::mem::replace(&mut self.failed, true) && expected.is_empty() && is_final {
                    self.expect(WatchStart::Answer { at_least: Vec::new() }, ErrorCode::QueryFailed, "a failed query")
                        .await;
                }
            }
        }
        Some(goes_on)
    }

    fn apply(&mut self, stream: &mut Stream<'a>, mut after: Accumulated) {
        let (kind, before) = (stream.pieces[0].kind, self.accumulated.clone());
        if kind == PieceKind::Merged {
            self.record_expiry(true);
        }
        if let Some(before) = &before {
            after.answers.clone_from(&before.answers);
        }
        let mut redundant = false;
        for (query, sign, rows) in RowRun::join(stream.pieces.drain(..)) {
            for row in rows.iter().map(|(_, row)| owned(row)) {
                let answer = &mut after.answers[query];
                redundant |= !if sign == Sign::Insert { answer.insert(row) } else { answer.remove(&row) };
            }
        }
        let (queries, sources, at_least) = (self.queries.clone(), stream.sources.clone(), stream.at_least.clone());
        let after = self.accumulated.insert(Rc::new(after)).clone();
        let served_before = stream.served_before;
        self.cluster.history().events.push(Event {
            queries,
            kind,
            at: self.cluster.now(),
            sources,
            at_least,
            served_before,
            asked_fresh: stream.asked_fresh,
            before,
            after,
            redundant,
        });
    }

    /// Records that what it holds has turned out too old.
    fn record_expiry(&self, merged: bool) -> RefMut<'a, Expiry> {
        let cursor = self.accumulated.as_ref().expect("only a cursor can be too old").event_header.clone();
        let acknowledged = match &self.acknowledged {
            Acknowledged::Nothing => Some(false),
            Acknowledged::At(accumulated) => Some(accumulated.event_header.cut == cursor.cut),
            Acknowledged::Unknown => None,
        };
        let (at, next_event) = (self.cluster.now(), self.cluster.history().events.len());
        let queries = self.queries.clone();
        let latest = self.cluster.history().cuts.keys().next_back().copied().unwrap_or_default();
        let expiry = Expiry { queries, cursor, at, acknowledged, latest, is_of_ack: false, merged, next_event };
        RefMut::map(self.cluster.history(), |history| history.expiries.push_mut(expiry))
    }

    /// Asserts that a cursor of an undone history is taken nowhere.
    pub(crate) async fn expect_gone(&mut self, undone: &Accumulated) {
        let cursor = cursor(undone);
        let acknowledge = Request::Acknowledge { tenant: self.tenant.into(), queries: self.names(), cursor };
        for request in [Request::Watch(self.watch(WatchStart::After(cursor))), acknowledge] {
            let (reply, _) = retry(self.cluster, &mut self.rng, request).await;
            assert_eq!(code(&reply), Some(ErrorCode::CursorGone), "an undone cursor is answered with {reply:?}");
        }
    }

    /// Asks for a watch that must be refused, if it is answered at all.
    async fn expect(&mut self, begin: WatchStart, refusal: ErrorCode, what: &str) {
        let request = Request::Watch(self.watch(begin));
        if let Some(reply) = attempt(self.cluster, &mut self.rng, request).await {
            if code(&reply) == Some(ErrorCode::QueryFailed) && self.cluster.spec.is_revised {
                return self.cluster.history().failures.push(self.queries.clone());
            }
            assert_eq!(code(&reply), Some(refusal), "{what} is answered with {reply:?}");
        }
    }

    fn watch(&mut self, begin: WatchStart) -> Watch {
        let progress =
            Duration::from_millis(if self.cluster.closing.get() { 10 } else { [10, 1000, 5000][self.rng.usize(..3)] });
        Watch {
            tenant: self.tenant.into(),
            queries: self.names(),
            begin,
            stale_ok: self.rng.u8(..4) == 0,
            partial_ok: false,
            replay: cutwater_gateway::Replay::No,
            notices: true,
            progress,
            window: any_window(&mut self.rng),
        }
    }

    fn names(&self) -> Vec<String> {
        (0..self.queries.len()).map(|query| format!("q{}.{query}", self.index)).collect()
    }
}

fn cursor(accumulated: &Accumulated) -> Cursor {
    accumulated.event_header.cursor.parse().expect("an event's id is a cursor")
}
