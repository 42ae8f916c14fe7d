//! What a tenant of the diamond should see, worked out from scratch, and a subscriber that holds every event to it.

use std::{cell::RefCell, collections::BTreeSet, time::Instant};

use cutwater_client::{Client, Event, EventKind, Start, Transaction, Watch};
use serde_json::json;

use crate::harness::{Cluster, TIMEOUT};

pub const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];
pub const QUERIES: [&str; 2] = ["far", "torn"];

type Edge = (i64, i64);
type Edges = BTreeSet<Edge>;

/// The source's only writer, and the tenant `acme`, which has a query over each view.
pub struct Model {
    writer: Client,
    pub tenant: Client,
    /// The edges at each position.
    history: RefCell<Vec<Edges>>,
}

impl Model {
    pub fn new(cluster: &Cluster) -> Model {
        Model::with_clients(|subject| cluster.client(subject, &GATEWAYS))
    }

    pub fn with_clients(client: impl Fn(&str) -> Client) -> Model {
        let (writer, tenant) = (client("source:cloud"), client("tenant:acme"));
        for view in QUERIES {
            tenant.add_query(view, &rules(view)).unwrap();
        }
        Model { writer, tenant, history: RefCell::new(vec![Edges::new()]) }
    }

    /// Goes on with other clients.
    pub fn change_clients(self, client: impl Fn(&str) -> Client) -> Model {
        Model { history: self.history, ..Model::with_clients(client) }
    }

    /// Forgets the writes after a position, as a restore does.
    pub fn go_back_to(self, position: u64) -> Model {
        self.history.borrow_mut().truncate(position as usize + 1);
        self
    }

    /// One transaction. Another tenant gets the reverse of each edge, which `acme` must never see.
    pub fn write(&self, delete: &[Edge], insert: &[Edge]) {
        let rows = |edges: &[Edge]| Vec::from_iter(edges.iter().flat_map(|&(a, b)| [("acme", a, b), ("other", b, a)]));
        let changes = json!({"delete": {"edge": rows(delete)}, "insert": {"edge": rows(insert)}});
        let position = self.writer.write("cloud", serde_json::from_value::<Transaction>(changes).unwrap()).unwrap();
        let mut history = self.history.borrow_mut();
        assert_eq!(position, history.len() as u64);
        let mut edges = history.last().unwrap().clone();
        edges.retain(|edge| !delete.contains(edge));
        edges.extend(insert);
        history.push(edges);
    }

    /// Random changes to a small graph, which is now and then cyclic.
    pub fn churn(&self, random: &mut fastrand::Rng, transactions: usize) {
        let mut edges = |count| Vec::from_iter((0..count).map(|_| (random.i64(0..8), random.i64(0..8))));
        (0..transactions).for_each(|_| self.write(&edges(8), &edges(2)));
    }

    /// A subscriber that has its snapshot.
    pub fn subscribe(&self) -> Subscriber<'_> {
        let watch = self.tenant.watch(&QUERIES, Start::Snapshot(Default::default()));
        let mut subscriber = Subscriber { model: self, watch, far: Edges::new(), events: Vec::new() };
        subscriber.take_event();
        subscriber
    }

    /// A subscriber that has had these events, and goes on after the last.
    pub fn resume(&self, events: &[Event]) -> Subscriber<'_> {
        let watch = self.tenant.watch(&QUERIES, Start::After(events.last().unwrap().cursor.clone()));
        let mut subscriber = Subscriber { model: self, watch, far: Edges::new(), events: Vec::new() };
        events.iter().for_each(|event| subscriber.apply(event.clone()));
        subscriber
    }

    /// The pairs that a path joins, and no edge.
    fn far(&self, position: u64) -> Edges {
        let edges = &self.history.borrow()[position as usize];
        let (mut reach, mut newest) = (edges.clone(), Vec::from_iter(edges.iter().copied()));
        while let Some((a, b)) = newest.pop() {
            let longer = edges.range((b, i64::MIN)..=(b, i64::MAX)).map(|&(_, c)| (a, c));
            newest.extend(longer.filter(|&pair| reach.insert(pair)));
        }
        &reach - edges
    }
}

pub fn rules(view: &str) -> String {
    format!(".decl answer(a: number, b: number)\n.output answer\nanswer(a, b) :- {view}(_, a, b).\n")
}

pub struct Subscriber<'a> {
    model: &'a Model,
    watch: Watch<'a>,
    /// The accumulated answer.
    pub far: Edges,
    pub events: Vec<Event>,
}

impl Subscriber<'_> {
    /// Takes events until one includes every write so far.
    pub fn catch_up(&mut self) {
        let (began, written) = (Instant::now(), self.model.history.borrow().len() as u64 - 1);
        while self.events.last().unwrap().cut_info.positions["cloud"] < written {
            assert!(began.elapsed() < TIMEOUT, "a write never arrived");
            self.take_event();
        }
    }

    pub fn diffs(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| event.kind == EventKind::Diff)
    }

    fn take_event(&mut self) {
        let event = self.watch.next_event().unwrap();
        self.apply(event);
    }

    fn apply(&mut self, event: Event) {
        assert_eq!(event.kind == EventKind::Snapshot, self.events.is_empty());
        assert!(self.events.last().is_none_or(|last| last.cut_info.cut < event.cut_info.cut));
        let change = |query| event.changes.get(query).cloned().unwrap_or_default();
        assert_eq!(change("torn"), Default::default(), "one arm of the diamond was ahead");
        let edge = |row: &Vec<serde_json::Value>| (row[0].as_i64().unwrap(), row[1].as_i64().unwrap());
        assert!(change("far").delete.iter().all(|row| self.far.remove(&edge(row))), "an absent row was deleted");
        assert!(change("far").insert.iter().all(|row| self.far.insert(edge(row))), "a present row was inserted");
        assert!(
            self.far == self.model.far(event.cut_info.positions["cloud"]),
            "a wrong answer at {:?}",
            event.cut_info
        );
        self.events.push(event);
    }
}
