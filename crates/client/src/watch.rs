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
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use cutwater_api::{ErrorCode, StreamError, Waiting};
use reqwest::Response;

use crate::{
    Attempt, Client, Error, Event, EventKind, Positions, Problem, RESPONSE_TIMEOUT, RETRY_INTERVAL,
    STREAM_IDLE_TIMEOUT, Trail, parse,
};

/// The codes of an `error` event after which another stream may do better. A fixed token that has expired is then refused.
const TRANSIENT: [ErrorCode; 2] = [ErrorCode::Unavailable, ErrorCode::TokenExpired];
/// The value of `after` that stands for the acknowledged cursor.
const ACKED: &str = "acked";

/// A stream that has lasted for this long is resumed at once. One that keeps breaking is given a pause.
const STEADY_STREAM: Duration = Duration::from_secs(1);

/// Where a watch begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    /// With a snapshot that includes at least these positions.
    Snapshot(Positions),
    /// With the diffs after a cursor.
    After(String),
    /// With the diffs after the queries' acknowledged cursor.
    Acked,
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
}

/// A stream's bytes, as they come.
struct Body<'a> {
    client: &'a Client,
    attempt: Attempt,
    response: Response,
    unread: Bytes,
    opened: Instant,
}

impl<'a> Watch<'a> {
    pub(crate) fn new(client: &'a Client, queries: Vec<String>, start: Start) -> Watch<'a> {
        let last_change = if let Start::After(cursor) = &start { cursor } else { ACKED }.to_owned();
        Watch { client, queries, start, last_change, stream: None, has_lost_stream: false, on_waiting: Box::new(drop) }
    }

    /// The same watch, which calls this when its queries wait for a failed program, and again if it reconnects meanwhile.
    pub fn on_waiting(self, on_waiting: impl FnMut(Waiting) + Send + 'a) -> Watch<'a> {
        Watch { on_waiting: Box::new(on_waiting), ..self }
    }

    /// Waits for the next event. After [`Error::Unavailable`] it may be called again, and goes on where it was.
    pub fn next_event(&mut self) -> Result<Event, Error> {
        let event = self.receive()?;
        self.client.sightings.note(&event.cut_info.history, 1);
        self.start = Start::After(event.cursor.clone());
        if event.kind != EventKind::Progress {
            self.last_change.clone_from(&event.cursor);
        }
        Ok(event)
    }

    /// Closes its connection, which counts against the tenant's quota. The next event is read by a new one.
    pub fn disconnect(&mut self) {
        self.has_lost_stream |= self.stream.take().is_some();
    }

    fn receive(&mut self) -> Result<Event, Error> {
        loop {
            let mut stream = match self.stream.take() {
                Some(stream) => stream,
                None => BufReader::new(self.open()?),
            };
            if let Some(event) = read_event(&mut stream, &mut self.on_waiting)? {
                self.stream = Some(stream);
                self.client.gateways.note_arrival();
                return Ok(event);
            }
            let Body { attempt, opened, .. } = stream.into_inner();
            self.client.gateways.note_failure(&attempt);
            self.has_lost_stream = true;
            if opened.elapsed() < STEADY_STREAM {
                thread::sleep(RETRY_INTERVAL);
            }
        }
    }

    fn open(&self) -> Result<Body<'a>, Error> {
        if let Some(name) = self.queries.iter().find(|name| name.contains(',')) {
            return Err(Error::Unusable(format!("{name:?} is no query's name; give each name by itself")));
        }
        let client = self.client;
        let request = |url| {
            let request =
                client.http.get(url).query(&[("queries", self.queries.join(",").as_str()), ("notices", "true")]);
            match &self.start {
                Start::Snapshot(at_least) => request.query(&client.snapshot_parameters(at_least)),
                Start::After(cursor) if *cursor == self.last_change => request.query(&[("after", cursor)]),
                Start::After(cursor) => request.query(&[("after", cursor), ("unchanged_since", &self.last_change)]),
                Start::Acked => request.query(&[("after", ACKED)]),
            }
        };
        let waits = matches!(&self.start, Start::Snapshot(at_least) if !at_least.is_empty() || !client.stale_ok);
        let within = if waits { RESPONSE_TIMEOUT } else { STREAM_IDLE_TIMEOUT };
        let mut trail = Trail { is_resuming: self.has_lost_stream, ..Trail::default() };
        let opened = client.retry(&["watch"], within, &mut trail, request, async |_, head| Ok(head));
        if let (Err(error), Start::Snapshot(at_least)) = (&opened, &self.start) {
            client.sightings.note_failure(at_least, error);
        }
        let (attempt, response) = opened?;
        Ok(Body { client, attempt, response, unread: Bytes::new(), opened: Instant::now() })
    }
}

impl Read for Body<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            let chunk = self.client.runtime.block_on(self.attempt.wait(STREAM_IDLE_TIMEOUT, self.response.chunk()));
            let Some(chunk) = chunk.map_err(io::Error::other)?.map_err(io::Error::other)? else { return Ok(0) };
            self.unread = chunk;
        }
        (&self.unread.split_to(buffer.len().min(self.unread.len()))[..]).read(buffer)
    }
}

/// The next whole event, or nothing if the stream is over and can be resumed.
fn read_event(stream: &mut impl BufRead, mut on_waiting: impl FnMut(Waiting)) -> Result<Option<Event>, Error> {
    let mut name = String::new();
    let mut cursor = String::new();
    let mut data = String::new();
    for line in stream.lines().map_while(Result::ok) {
        let (field, value) = line.split_once(':').unwrap_or((&line, ""));
        match field {
            "event" => value.trim().clone_into(&mut name),
            "id" => value.trim().clone_into(&mut cursor),
            "data" => data.push_str(value),
            _ if line.is_empty() && !data.is_empty() => {
                let kind = match name.as_str() {
                    "snapshot" => EventKind::Snapshot,
                    "diff" => EventKind::Diff,
                    "progress" => EventKind::Progress,
                    "error" => return resumable(parse::<StreamError>(&data)?.into()).map(|()| None),
                    other => {
                        if other == "waiting" {
                            on_waiting(parse(&data)?);
                        }
                        data.clear();
                        continue;
                    }
                };
                return Ok(Some(Event { kind, cursor, ..parse(&data)? }));
            }
            _ => {}
        }
    }
    Ok(None)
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
        let event = read_event(&mut DIFF.as_bytes(), drop).unwrap().unwrap();
        assert_eq!((event.kind, &*event.cursor, event.changes["a"].insert.len()), (EventKind::Diff, "c7", 1));
        for length in 0..DIFF.len() {
            assert_eq!(read_event(&mut &DIFF.as_bytes()[..length], drop).unwrap(), None);
        }
    }

    #[test]
    fn a_notice_is_handed_over_and_an_unknown_kind_is_ignored() {
        let (notice, mut told) = (Waiting::for_program(5), Vec::new());
        let data = serde_json::to_string(&notice).unwrap();
        let text = format!("event: waiting\ndata: {data}\n\nevent: later\ndata: ?\n\n{DIFF}");
        let event = read_event(&mut text.as_bytes(), |notice| told.push(notice)).unwrap().unwrap();
        assert_eq!((&*event.cursor, told), ("c7", vec![notice]));
    }

    #[test]
    fn only_some_errors_end_a_watch_for_good() {
        let ending = |code| format!("event: error\ndata: {{\"code\": \"{code}\", \"detail\": \"why\"}}\n\n");
        assert!(matches!(read_event(&mut ending("unavailable").as_bytes(), drop), Ok(None)));
        assert!(matches!(read_event(&mut ending("query_deleted").as_bytes(), drop), Err(Error::Refused(_))));
    }
}
