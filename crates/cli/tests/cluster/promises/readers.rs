//! The clients of the queries: subscribers of several behaviours, and tenants that make and delete queries.

use std::time::{Duration, SystemTime};

use cutwater_client::{Answer, Change, Event, EventKind, Query};
use reqwest::Method;
use serde_json::json;

use super::{
    history::{Base, Cursor, Stream, includes},
    oracle::TestQuery,
    raw_client::{RawClient, Reply, at_least},
    trial::RETENTION,
};
use crate::harness::wait_for;

/// A subscriber hangs up after this many events at most, if only to look at the time.
const STEADY_EVENTS: usize = 200;
const FLAKY_EVENTS: usize = 8;
const LONGEST_GAP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// Watches every query and asks for all progress, so that nearly every cut is on record.
    Steady,
    /// Hangs up after a few events, and resumes anywhere.
    Flaky,
    /// Comes back when its cursor is about as old as the retention.
    Straggling,
    /// Acknowledges, and rolls back to that.
    Acknowledging,
    /// Acknowledges a cursor that the floor is about to pass, and comes back when it may have.
    Sleeping,
    /// Keeps no cursor, and asks for answers that hold the latest acknowledged writes.
    Polling,
}

/// A subscriber, with queries of its own.
pub struct Reader<'a> {
    pub caller: RawClient<'a>,
    queries: Vec<(String, TestQuery)>,
    /// Of the last event that it has applied.
    pub cursor: Option<Cursor>,
    acked: Option<Cursor>,
}

impl<'a> Reader<'a> {
    /// Registers a query for each of the test queries.
    pub fn new(mut caller: RawClient<'a>, name: &str, test_queries: &[TestQuery]) -> Reader<'a> {
        let queries =
            Vec::from_iter(test_queries.iter().map(|&test_query| (format!("{name}.{test_query:?}"), test_query)));
        for (name, test_query) in &queries {
            let reply = caller.retry(Method::PUT, &format!("queries/{name}"), &test_query.text());
            assert!(matches!(reply.status, 200 | 201), "{reply:?}");
        }
        Reader { caller, queries, cursor: None, acked: None }
    }

    /// The same subscriber, with another token.
    pub fn with(self, caller: RawClient<'_>) -> Reader<'_> {
        Reader { caller, queries: self.queries, cursor: self.cursor, acked: self.acked }
    }

    /// Behaves in its way while the load runs, and then until it has seen every acknowledged write.
    pub fn live(mut self, behaviour: Behaviour) {
        while self.caller.load.is_running() {
            let few = self.caller.random.usize(1..=FLAKY_EVENTS);
            match behaviour {
                Behaviour::Steady => drop(self.resume(STEADY_EVENTS)),
                Behaviour::Flaky => drop(self.resume(few)),
                Behaviour::Straggling => {
                    self.resume(STEADY_EVENTS / few);
                    self.caller.rest(2 * RETENTION);
                }
                Behaviour::Acknowledging => {
                    self.roll_back(4 * few);
                    self.acknowledge();
                    self.resume(few);
                }
                Behaviour::Sleeping => {
                    self.roll_back(STEADY_EVENTS / few);
                    self.caller.rest(3 * RETENTION / 2);
                    self.acknowledge();
                    self.caller.rest(RETENTION);
                }
                Behaviour::Polling => self.poll(),
            }
            self.caller.rest(LONGEST_GAP);
        }
        self.catch_up();
    }

    pub fn catch_up(&mut self) {
        let written = self.caller.load.acknowledged();
        for events in 1.. {
            if self.cursor.as_ref().is_some_and(|cursor| includes(&cursor.cut_info, &written)) {
                return;
            }
            self.caller.load.check_timeout("the last write to reach a subscriber");
            self.resume(events);
        }
    }

    /// Goes on after its cursor or, if it has none, with a snapshot. Gives the events.
    pub fn resume(&mut self, events: usize) -> Vec<Event> {
        let base = self.cursor.clone().map_or_else(|| Base::AtLeast(self.caller.load.acknowledged()), Base::After);
        self.follow(base, events)
    }

    /// Goes on after the acknowledged cursor, if there is one.
    pub fn roll_back(&mut self, events: usize) -> Vec<Event> {
        match self.acked.clone() {
            Some(acked) => self.follow(Base::Acked(acked), events),
            None => self.resume(events),
        }
    }

    /// Acknowledges its cursor. If that is too old, it is recorded like a stream that was refused.
    pub fn acknowledge(&mut self) {
        let Some(cursor) = self.cursor.clone() else { return };
        let reply = self.caller.retry(Method::POST, "acks", &self.acknowledgement(&cursor));
        self.caller.expect(&reply, &[204, 410], "an acknowledgement");
        if reply.status != 204 {
            self.caller.load.count_event("acknowledgements that came too late");
            self.cursor = None;
            self.record_event(Base::After(cursor), &[], true);
        } else if self.acked.as_ref().is_none_or(|acked| acked.cut_info.cut < cursor.cut_info.cut) {
            self.acked = Some(cursor);
        }
    }

    /// Catches up and acknowledges, until that is in time. Gives the cursor.
    pub fn acknowledge_the_present(&mut self) -> Cursor {
        wait_for("an acknowledgement", || {
            self.catch_up();
            self.acknowledge();
            self.cursor.clone()
        })
    }

    pub fn acknowledgement(&self, cursor: &Cursor) -> String {
        json!({"queries": self.names(), "cursor": cursor.id}).to_string()
    }

    /// The parameter that names its queries.
    pub fn watched(&self) -> String {
        format!("queries={}", self.names().join(","))
    }

    fn names(&self) -> Vec<&str> {
        self.queries.iter().map(|(name, _)| &**name).collect()
    }

    fn follow(&mut self, base: Base, limit: usize) -> Vec<Event> {
        let start = match &base {
            Base::AtLeast(positions) => at_least(positions),
            Base::After(cursor) => format!("after={}", cursor.id),
            Base::Acked(_) => "after=acked&replay=false".to_owned(),
        };
        self.caller.pick_gateway();
        let (mut events, parameters) = (Vec::new(), format!("{}&progress_ms=10&{start}", self.watched()));
        let gone = match self.caller.watch(&parameters) {
            Ok(mut stream) => {
                for event in stream.by_ref().take(limit) {
                    // Once the writers have stopped, events are too rare to wait for many.
                    let is_enough =
                        !self.caller.load.is_running() && includes(&event.cut_info, &self.caller.load.acknowledged());
                    events.push((SystemTime::now(), event));
                    if is_enough {
                        break;
                    }
                }
                if stream.error.as_ref().is_some_and(|code| code != "unavailable" && code != "cursor_gone") {
                    self.caller.report_violation(&format!("{parameters} ended with {:?}", stream.error));
                }
                stream.error.is_some_and(|code| code == "cursor_gone")
            }
            Err(refusal) => refusal.inspect(|reply| self.caller.expect(reply, &[410], &parameters)).is_some(),
        };
        self.cursor = events.last().map(|(_, event)| Cursor::of(event)).or(self.cursor.take()).filter(|_| !gone);
        self.record_event(base, &events, gone);
        events.into_iter().map(|(_, event)| event).collect()
    }

    fn record_event(&self, base: Base, events: &[(SystemTime, Event)], gone: bool) {
        let (subject, queries, gone) = (self.caller.subject, self.queries.clone(), gone.then(SystemTime::now));
        self.caller.load.history().streams.push(Stream { subject, queries, base, events: events.to_vec(), gone });
    }

    fn poll(&mut self) {
        let (name, test_query) = self.caller.random.choice(&self.queries).unwrap().clone();
        self.caller.pick_gateway();
        read_answer(&mut self.caller, &name, test_query);
    }
}

/// Asks the present gateway once, and records what it says. Gives the answer's cursor.
fn read_answer(caller: &mut RawClient, name: &str, test_query: TestQuery) -> Option<Cursor> {
    let written = caller.load.acknowledged();
    let path = format!("queries/{name}/answer?{}", at_least(&written));
    let reply = caller.call(Method::GET, &path, "")?;
    caller.expect(&reply, &[200], &path);
    let Answer { cursor, cut_info, rows } = serde_json::from_value(caller.load.lanes.narrow(&reply.body)).ok()?;
    let changes = [(name.to_owned(), Change { insert: rows, delete: Vec::new() })].into();
    let event = Event { kind: EventKind::Snapshot, cursor, cut_info, changes, ..Event::default() };
    let (cursor, events) = (Cursor::of(&event), vec![(SystemTime::now(), event)]);
    let (subject, queries) = (caller.subject, vec![(name.to_owned(), test_query)]);
    caller.load.history().streams.push(Stream { subject, queries, base: Base::AtLeast(written), events, gone: None });
    caller.load.count_event("answers");
    Some(cursor)
}

/// Makes and deletes one query after another under one name, and asks every gateway about it straight after each step.
///
/// A request whose outcome was unknown may take effect at any later time, so after one the name is not used again.
pub fn create_and_delete(mut caller: RawClient, prefix: String) {
    let mut earlier: Option<Cursor> = None;
    while caller.load.is_running() {
        let (indeterminate, test_query) =
            (caller.indeterminate, *caller.random.choice(TestQuery::open_to(caller.subject)).unwrap());
        let name = format!("{prefix}.{indeterminate}");
        let path = format!("queries/{name}");
        let made = caller.retry(Method::PUT, &path, &test_query.text());
        let is_sure = caller.indeterminate == indeterminate;
        caller.expect(&made, if is_sure { &[201] } else { &[200, 201] }, &format!("PUT {path}"));
        earlier = is_honoured(&mut caller, &name, test_query, earlier.as_ref());

        let watch = caller.watch(&format!("queries={name}"));
        let deleted = caller.retry(Method::DELETE, &path, "");
        caller.expect(
            &deleted,
            if caller.indeterminate == indeterminate { &[204] } else { &[204, 404] },
            &format!("DELETE {path}"),
        );
        if is_sure {
            is_gone(&mut caller, &name);
            watch.into_iter().flatten().for_each(|_| caller.load.check_timeout("a deleted query's watch to end"));
        }
        earlier = earlier.filter(|_| caller.indeterminate == indeterminate);
        caller.load.count_event("queries made and deleted");
        caller.rest(LONGEST_GAP);
    }
}

/// Every gateway must know the query, keep it from other tenants, and refuse a cursor of its earlier namesake.
fn is_honoured(caller: &mut RawClient, name: &str, test_query: TestQuery, earlier: Option<&Cursor>) -> Option<Cursor> {
    let mut cursor = None;
    for gateway in gateways_from_the_next(caller) {
        caller.gateway = gateway;
        cursor = read_answer(caller, name, test_query).or(cursor);
        if listed(caller, name).is_some_and(|text| text != Some(test_query.text())) {
            caller.report_violation(&format!("{name} was made, and is not listed with its text"));
        }
        is_unknown(&mut caller.neighbour(), name);
        if let Some(earlier) = earlier {
            match caller.watch(&format!("queries={name}&after={}", earlier.id)).map(|mut events| events.next()) {
                Ok(Some(event)) => {
                    caller.report_violation(&format!("{name} took a cursor from before it was made: {event:?}"))
                }
                Err(Some(reply)) => {
                    caller.expect(&reply, &[410], &format!("{name}, after a cursor older than itself,"))
                }
                Ok(None) | Err(None) => {}
            }
        }
    }
    cursor
}

fn is_gone(caller: &mut RawClient, name: &str) {
    for gateway in gateways_from_the_next(caller) {
        caller.gateway = gateway;
        is_unknown(caller, name);
    }
}

fn is_unknown(caller: &mut RawClient, name: &str) {
    let answer = caller.call(Method::GET, &format!("queries/{name}/answer"), "");
    let watch = caller.watch(&format!("queries={name}"));
    let watch = watch.map_or_else(|refusal| refusal, |_| Some(Reply { status: 200, body: "a stream".to_owned() }));
    for reply in answer.iter().chain(&watch) {
        caller.expect(reply, &[404], &format!("reading {name}, which it does not have,"));
    }
    if listed(caller, name).flatten().is_some() {
        caller.report_violation(&format!("{name}, which it does not have, is listed"));
    }
}

/// If the gateway gives a listing, the text that it has under this name.
fn listed(caller: &mut RawClient, name: &str) -> Option<Option<String>> {
    let queries: Vec<Query> = serde_json::from_value(caller.call(Method::GET, "queries", "")?.json()).unwrap();
    Some(queries.into_iter().find(|query| query.name == name).map(|query| query.text))
}

/// The one that took the last request comes last, as it has had the best chance to know.
fn gateways_from_the_next(caller: &RawClient) -> Vec<usize> {
    let count = caller.load.gateways.len();
    (1..=count).map(|step| (caller.gateway + step) % count).collect()
}
