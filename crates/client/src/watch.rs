//! A watch that outlives its connections.
//!
//! When a stream breaks, falls silent or is at a slow gateway, the watch goes on at another, after the last event that it handed
//! out. An event that was cut off never happened, so no event is repeated and none is skipped.
//!
//! The cursor of a `progress` event does not outlast the retention, unless it is acknowledged. So with one, the
//! watch also names its last change, and the gateway can go on from any acknowledged cursor between the two.

use std::{
    io,
    io::{BufRead, BufReader, Read},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use cutwater_api::{ErrorCode, StreamError, Waiting};
use reqwest::Response;

use crate::{
    Client, Error, Event, EventKind, Positions, Problem, RESPONSE_TIMEOUT, RETRY_INTERVAL, STREAM_IDLE_TIMEOUT, Trail,
    event::{self, Part},
    gateways::GatewayIndex,
    parse, sse,
    subscriptions::{Acknowledger, Subscriber},
    vector::Vector,
};

/// The codes of an `error` event after which another stream may do better. A fixed token that has expired is then refused.
const TRANSIENT: [ErrorCode; 2] = [ErrorCode::Unavailable, ErrorCode::TokenExpired];
/// The value of `after` that stands for the acknowledged cursor.
const ACKED: &str = "acked";
/// And the one for the snapshot that is ordered.
const ORDERED: &str = "resnapshot";

/// How often a standby asks for the lease.
const STANDBY_INTERVAL: Duration = Duration::from_millis(250);
/// A stream that has lasted for this long is resumed at once. One that keeps breaking is given a pause.
const STEADY_STREAM: Duration = Duration::from_secs(1);

/// Where a watch begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    /// With a snapshot that includes at least these positions.
    Snapshot(Positions),
    /// With the diffs after a cursor.
    After(String),
    /// With the diffs after the queries' acknowledged cursor. Some may have been applied before, so it is a [`Start::Replay`].
    Acked,
    /// With the diffs after a cursor, some of which may have been applied before. A snapshot comes in place of a merged diff.
    Replay(String),
    /// With the snapshot that a subscription has an [order](Client::order_snapshot) for.
    Ordered,
}

/// The events of some queries, one cut at a time.
pub struct Watch<'a> {
    client: &'a Client,
    queries: Vec<String>,
    /// Where the next stream would begin.
    start: Start,
    /// The cursor of the last snapshot or diff, or else the `after` that the watch began with.
    last_change: String,
    stream: Option<BufReader<Body<'a>>>,
    has_lost_stream: bool,
    on_waiting: Box<dyn FnMut(Waiting) + Send + 'a>,
    /// If it reads a named subscription.
    subscriber: Option<Subscriber>,
    /// Whether `start` is the cursor of an event that it has handed out.
    has_delivered: bool,
    /// Whether it began as a replay, and has had no snapshot since.
    is_replay: bool,
    /// Whether its streams are to name only the positions that have moved, and the whole vector of the last event.
    takes_moved: bool,
    vector: Vector,
}

/// A stream's bytes, as they come.
struct Body<'a> {
    client: &'a Client,
    gateway: GatewayIndex,
    response: Response,
    unread: Bytes,
    opened: Instant,
}

impl<'a> Watch<'a> {
    pub(crate) fn new(
        client: &'a Client,
        queries: Vec<String>,
        subscriber: Option<Subscriber>,
        start: Start,
    ) -> Watch<'a> {
        let last_change =
            if let Start::After(cursor) | Start::Replay(cursor) = &start { Some(cursor.clone()) } else { None };
        let mut watch = Watch {
            client,
            queries,
            start: Start::Acked,
            last_change: String::new(),
            stream: None,
            has_lost_stream: false,
            on_waiting: Box::new(drop),
            subscriber,
            has_delivered: false,
            is_replay: false,
            takes_moved: true,
            vector: Vector::default(),
        };
        watch.seek(start, last_change);
        watch
    }

    /// The same watch, which calls this when it waits, as for a failed program, and again if it reconnects meanwhile.
    pub fn on_waiting(self, on_waiting: impl FnMut(Waiting) + Send + 'a) -> Watch<'a> {
        Watch { on_waiting: Box::new(on_waiting), ..self }
    }

    /// Waits for the next event. After [`Error::Unavailable`] it may be called again, and goes on where it was.
    pub fn next_event(&mut self) -> Result<Event, Error> {
        let (client, acknowledger) = (self.client, self.acknowledger().cloned());
        let mut event = self.read_next(|kind, cursor, data| {
            let event = parse_event(kind, cursor, data)?;
            // Its end may have come long after its beginning.
            acknowledger.iter().try_for_each(|acknowledger| acknowledger.check_lease(client)).map(|()| event)
        })?;
        self.client.sightings.note(&event.cut_info.history, 1);
        self.vector.complete(&mut event);
        Ok(event)
    }

    /// The same in bounded memory: `take` gets the event's head, and then its rows as they come. The event is whole when this
    /// succeeds. After any error, undo what you have taken of it. After [`Error::Interrupted`] the next may be another, or a snapshot.
    pub fn next_in_parts<E: From<Error>>(&mut self, mut take: impl FnMut(Part<'_>) -> Result<(), E>) -> Result<(), E> {
        let (client, acknowledger, mut has_begun) = (self.client, self.acknowledger().cloned(), false);
        while !has_begun {
            // A new stream needs none, as its first event has all positions.
            let mut vector = std::mem::take(&mut self.vector);
            let taken = self.read_from_stream(|kind, cursor, data| {
                event::read(data, |mut part| {
                    if let Part::Head(head) = &mut part {
                        (head.kind, head.cursor, has_begun) = (kind, cursor.to_owned(), true);
                        client.sightings.note(&head.cut_info.history, 1);
                        vector.complete(head);
                    }
                    take(part)
                })?;
                Ok::<_, E>(acknowledger.iter().try_for_each(|acknowledger| acknowledger.check_lease(client))?)
            });
            if let Some(()) = taken? {
                self.vector = vector;
                return Ok(());
            }
        }
        Err(Error::Interrupted.into())
    }

    /// The same for the event's text: `take` gets the kind, the cursor and the JSON as it comes. If that is cut off, reading it fails,
    /// and `take` is called anew. An event for which it fails otherwise comes again with the next call.
    pub fn next_with<T, E: From<Error>>(
        &mut self,
        take: impl FnMut(EventKind, &str, &mut dyn Read) -> Result<T, E>,
    ) -> Result<T, E> {
        self.take_whole_vectors();
        self.read_next(take)
    }

    /// Has its streams name all positions in each event, as [`Watch::next_with`] needs. Call it before [`Watch::connect`] to save a reconnection.
    pub fn take_whole_vectors(&mut self) {
        if std::mem::take(&mut self.takes_moved) {
            self.stream = None;
        }
    }

    fn read_next<T, E: From<Error>>(
        &mut self,
        mut take: impl FnMut(EventKind, &str, &mut dyn Read) -> Result<T, E>,
    ) -> Result<T, E> {
        loop {
            if let Some(taken) = self.read_from_stream(&mut take)? {
                return Ok(taken);
            }
        }
    }

    /// The next event of its stream, or nothing if that is over.
    fn read_from_stream<T, E: From<Error>>(
        &mut self,
        take: impl FnOnce(EventKind, &str, &mut dyn Read) -> Result<T, E>,
    ) -> Result<Option<T>, E> {
        let acknowledger = self.acknowledger().cloned();
        if self.has_delivered {
            self.mark_applied();
        }
        let mut stream = self.take_stream()?;
        if !self.has_delivered {
            // Whoever stored the cursor may have died before it acknowledged that, and the next event may be held for long.
            self.mark_applied();
        }
        let taken = read_event(&mut stream, &mut self.on_waiting, |kind, cursor, data| {
            acknowledger.iter().try_for_each(|acknowledger| acknowledger.check_lease(self.client))?;
            take(kind, cursor, data).map(|taken| (kind, cursor.to_owned(), taken))
        });
        if let Some((kind, cursor, taken)) = taken? {
            if kind != EventKind::Progress {
                self.last_change.clone_from(&cursor);
            }
            self.is_replay &= kind != EventKind::Snapshot;
            (self.stream, self.start, self.has_delivered) = (Some(stream), Start::After(cursor), true);
            self.client.gateways.note_arrival();
            return Ok(Some(taken));
        }
        let Body { gateway, opened, .. } = stream.into_inner();
        self.client.gateways.note_failure(&self.client.gateways.attempt_at(gateway));
        self.has_lost_stream = true;
        if opened.elapsed() < STEADY_STREAM {
            thread::sleep(RETRY_INTERVAL);
        }
        Ok(None)
    }

    /// Has the cursor that it stands at acknowledged. For an event's, asking for the next event does that too.
    pub fn mark_applied(&self) {
        if let (Some(acknowledger), Start::After(cursor) | Start::Replay(cursor)) = (self.acknowledger(), &self.start)
            && ![ACKED, ORDERED].contains(&cursor.as_str())
        {
            acknowledger.on_applied(cursor, Some(&*self.last_change).filter(|&since| since != ACKED));
        }
    }

    /// Opens its stream now. It does not wait for another reader's lease.
    pub fn connect(&mut self) -> Result<(), Error> {
        if self.stream.is_none() {
            self.stream = Some(BufReader::new(self.open()?));
        }
        Ok(())
    }

    /// Goes on from elsewhere, under the same lease. `unchanged_since` is the cursor of the last event that was no `progress`.
    pub fn seek(&mut self, start: Start, unchanged_since: Option<String>) {
        self.disconnect();
        self.is_replay = matches!(start, Start::Acked | Start::Replay(_));
        (self.start, self.last_change, self.has_delivered) = (start, unchanged_since.unwrap_or(ACKED.into()), false);
    }

    /// What acknowledges its events, if it reads a subscription.
    pub fn acknowledger(&self) -> Option<&Arc<Acknowledger>> {
        Some(&self.subscriber.as_ref()?.acknowledger)
    }

    /// Closes its connection, which counts against the tenant's quota. The next event is read by a new one.
    pub fn disconnect(&mut self) {
        self.has_lost_stream |= self.stream.take().is_some();
    }

    fn take_stream(&mut self) -> Result<BufReader<Body<'a>>, Error> {
        let wanted = self.stream.is_none().then(|| self.start.clone());
        loop {
            let Err(error) = self.connect() else { return Ok(self.stream.take().expect("it has connected")) };
            match (&error, self.acknowledger()) {
                (Error::Refused(why), Some(_)) if why.code == ErrorCode::NotAcked => {
                    self.start = Start::Snapshot(Positions::new())
                }
                (Error::Refused(why), Some(it)) if why.code == ErrorCode::LeaseConflict && it.is_standby() => {
                    // The other reader may be the first to acknowledge.
                    wanted.iter().for_each(|start| self.start.clone_from(start));
                    thread::sleep(STANDBY_INTERVAL);
                }
                _ => return Err(error),
            }
        }
    }

    fn open(&self) -> Result<Body<'a>, Error> {
        if let Some(name) = self.queries.iter().find(|name| name.contains(',')) {
            return Err(Error::Unusable(format!("{name:?} is no query's name; give each name by itself")));
        }
        let client = self.client;
        let request = |url| {
            let request = client.http.get(url).query(&[("notices", "true")]).query(client.partial_parameter());
            let request = match self.acknowledger() {
                Some(acknowledger) => acknowledger.ask_for_lease(request),
                None => request.query(&[("queries", self.queries.join(","))]),
            };
            let request = request.query(&[("replay", self.is_replay.then_some(true))]);
            let request =
                if self.takes_moved { request.header("accept", "text/event-stream; positions=moved") } else { request };
            match &self.start {
                Start::Snapshot(at_least) => request.query(&client.snapshot_parameters(at_least)),
                Start::After(cursor) | Start::Replay(cursor) => {
                    let since = Some(&self.last_change).filter(|&since| since != cursor);
                    request.query(&[("after", Some(cursor)), ("unchanged_since", since)])
                }
                Start::Acked => request.query(&[("after", ACKED)]),
                Start::Ordered => request.query(&[("after", ORDERED)]),
            }
        };
        let waits = matches!(&self.start, Start::Snapshot(at_least) if !at_least.is_empty() || !client.stale_ok);
        let within = if waits { RESPONSE_TIMEOUT } else { STREAM_IDLE_TIMEOUT };
        let mut trail = Trail { is_resuming: self.has_lost_stream, ..Trail::default() };
        let (asked, path) =
            (Instant::now(), self.acknowledger().map_or(vec!["watch"], |it| vec!["subscriptions", &it.name, "events"]));
        let opened = client.retry(&path, within, &mut trail, request, async |_, head| Ok(head));
        if let (Err(error), Start::Snapshot(at_least)) = (&opened, &self.start) {
            client.sightings.note_failure(at_least, error);
        }
        let (attempt, response) = opened?;
        self.acknowledger().inspect(|acknowledger| acknowledger.on_opened(&response, asked));
        Ok(Body { client, gateway: attempt.gateway(), response, unread: Bytes::new(), opened: Instant::now() })
    }
}

impl Read for Body<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            let attempt = self.client.gateways.attempt_at(self.gateway);
            let chunk = self.client.runtime.block_on(attempt.wait(STREAM_IDLE_TIMEOUT, self.response.chunk()));
            let Some(chunk) = chunk.map_err(io::Error::other)?.map_err(io::Error::other)? else { return Ok(0) };
            self.unread = chunk;
        }
        (&self.unread.split_to(buffer.len().min(self.unread.len()))[..]).read(buffer)
    }
}

/// The next whole event, or nothing if the stream is over and can be resumed.
fn read_event<T, E: From<Error>>(
    stream: &mut impl BufRead,
    mut on_waiting: impl FnMut(Waiting),
    take: impl FnOnce(EventKind, &str, &mut dyn Read) -> Result<T, E>,
) -> Result<Option<T>, E> {
    while let Some((name, cursor, mut data)) = sse::next_event(&mut *stream) {
        let kind = match name.as_str() {
            "snapshot" => EventKind::Snapshot,
            "diff" => EventKind::Diff,
            "progress" => EventKind::Progress,
            other => {
                match (other, io::read_to_string(data)) {
                    (_, Err(_)) => break,
                    ("error", Ok(text)) => return Ok(resumable(parse::<StreamError>(text)?.into()).map(|()| None)?),
                    ("waiting", Ok(text)) => on_waiting(parse(text)?),
                    _ => {}
                }
                continue;
            }
        };
        let taken = take(kind, &cursor, &mut data).inspect(|_| drop(io::copy(&mut data, &mut io::sink())));
        return if data.is_cut_off { Ok(None) } else { taken.map(Some) };
    }
    Ok(None)
}

fn parse_event(kind: EventKind, cursor: &str, data: &mut dyn Read) -> Result<Event, Error> {
    let text = io::read_to_string(data).map_err(|error| Error::Malformed(error.to_string()))?;
    Ok(Event { kind, cursor: cursor.to_owned(), ..parse(text)? })
}

fn resumable(problem: Problem) -> Result<(), Error> {
    if TRANSIENT.contains(&problem.code) { Ok(()) } else { Err(Error::Refused(Box::new(problem))) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIFF: &str = ": idle\nevent: diff\nid: c7\ndata: {\"cut\": 7, \"revision\": 1, \"time\": \"t\", \"positions\": {\"eu\": 3},\n\
                        : idle\ndata: \"history\": \"\", \"changes\": {\"a\": {\"insert\": [[\"é\", 1]], \"delete\": []}}}\n\n";

    #[test]
    fn an_event_counts_only_with_its_blank_line() {
        let event = read_event(&mut DIFF.as_bytes(), drop, parse_event).unwrap().unwrap();
        assert_eq!((event.kind, &*event.cursor, event.changes["a"].insert.len()), (EventKind::Diff, "c7", 1));
        for length in 0..DIFF.len() {
            assert_eq!(read_event(&mut &DIFF.as_bytes()[..length], drop, parse_event).unwrap(), None);
        }
    }

    #[test]
    fn a_notice_is_handed_over_and_an_unknown_kind_is_ignored() {
        let (notice, mut told) = (Waiting::for_program(5), Vec::new());
        let data = serde_json::to_string(&notice).unwrap();
        let text = format!("event: waiting\ndata: {data}\n\nevent: later\ndata: ?\n\n{DIFF}");
        let event = read_event(&mut text.as_bytes(), |notice| told.push(notice), parse_event).unwrap().unwrap();
        assert_eq!((&*event.cursor, told), ("c7", vec![notice]));
    }

    #[test]
    fn only_some_errors_end_a_watch_for_good() {
        let ending = |code| format!("event: error\ndata: {{\"code\": \"{code}\", \"detail\": \"why\"}}\n\n");
        assert!(matches!(read_event(&mut ending("unavailable").as_bytes(), drop, parse_event), Ok(None)));
        assert!(matches!(
            read_event(&mut ending("query_deleted").as_bytes(), drop, parse_event),
            Err(Error::Refused(_))
        ));
    }
}
