//! The clients of the sources: producers, writers that have no producer, and readers of the logs.

use std::time::{Duration, SystemTime};

use cutwater::client::Transaction;
use fastrand::Rng;
use reqwest::Method;
use serde_json::{Value, json};

use super::{
    caller::{Caller, Reply},
    record::{Page, Write},
    truth::TENANTS,
};

/// Few enough that cycles come and go all the time.
const NODES: i64 = 6;
const LONGEST_GAP: Duration = Duration::from_millis(40);
const PAGE_ENTRIES: u64 = 20;
/// Far enough to reach the floor.
const PAGES_BACK: u64 = 20;

/// Writes to `cloud` or `policy`, and sends each transaction until it is acknowledged; some even after that.
pub fn produce(mut caller: Caller, producer: String) {
    let path = format!("sources/{}/transactions", caller.subject);
    for seq in (1..).take_while(|_| caller.load.is_running()) {
        let mut transaction = changes(caller.subject, &mut caller.random);
        (transaction.producer, transaction.seq) = (Some(producer.clone()), Some(seq));
        if caller.random.u8(..10) == 0 {
            transaction.follows = caller.load.acknowledged();
            transaction.follows.remove(caller.subject);
        }
        let (sent, body) = (SystemTime::now(), json!(transaction).to_string());
        let first = position(&caller.insist(Method::POST, &path, &body));
        if caller.random.u8(..10) == 0 && position(&caller.insist(Method::POST, &path, &body)) != first {
            caller.complain(&format!("{body} was given two positions"));
        }
        caller.load.wrote(Write { source: caller.subject, transaction, sent, position: Some(first) });
        caller.rest(LONGEST_GAP);
    }
}

/// Writes new rows to `notes` without a producer, and sends none twice.
pub fn jot(mut caller: Caller, writer: String) {
    for id in (0..).take_while(|_| caller.load.is_running()) {
        let (sent, body) = (SystemTime::now(), json!({"insert": {"note": [[writer, id]]}}));
        caller.pick_gateway();
        let reply = caller.call(Method::POST, "sources/notes/transactions", &body.to_string());
        let (transaction, position) = (serde_json::from_value(body).unwrap(), reply.as_ref().map(position));
        caller.load.wrote(Write { source: "notes", transaction, sent, position });
        caller.rest(LONGEST_GAP);
    }
}

/// Reads pages from near the end of each log back to beyond its floor.
pub fn read_back(mut caller: Caller) {
    while caller.load.is_running() {
        let source = caller.random.choice(["cloud", "policy", "notes"]).unwrap();
        let end = caller.load.acknowledged()[source];
        let after = end.saturating_sub(PAGE_ENTRIES * caller.random.u64(..PAGES_BACK) + 1);
        let path = format!("sources/{source}/transactions?after={after}&limit={PAGE_ENTRIES}");
        let reply = caller.insist(Method::GET, &path, "");
        caller.expect(&reply, &[200, 410], &path);
        let entries = (reply.status == 200).then(|| Vec::from_iter(reply.body.lines().map(entry)));
        if entries.as_ref().is_some_and(|entries| (entries.len() as u64) < PAGE_ENTRIES.min(end - after)) {
            caller.complain(&format!("{path} lacks writes up to {end}, which had been acknowledged: {reply:?}"));
        }
        caller.load.record().pages.push(Page { source, after, came: SystemTime::now(), entries });
        caller.rest(4 * LONGEST_GAP);
    }
}

fn changes(source: &str, random: &mut Rng) -> Transaction {
    let mut rows = |count, symbols: &[&str], last| {
        let row = |_| json!([random.choice(symbols).unwrap(), random.i64(0..NODES), random.i64(0..last)]);
        Vec::from_iter((0..count).map(row))
    };
    let changes = match source {
        "cloud" => json!({"delete": {"edge": rows(6, &TENANTS, NODES)}, "insert": {"edge": rows(2, &TENANTS, NODES)}}),
        _ => json!({
            "delete": {"closed": rows(6, &TENANTS, NODES), "toll": rows(5, &["eu"], 3)},
            "insert": {"closed": rows(1, &TENANTS, NODES), "toll": rows(1, &["eu"], 3)},
        }),
    };
    serde_json::from_value(changes).unwrap()
}

fn position(reply: &Reply) -> u64 {
    reply.json()["position"].as_u64().unwrap_or_else(|| panic!("a good write answered {reply:?}"))
}

fn entry(line: &str) -> (u64, Transaction) {
    let mut entry: Value = serde_json::from_str(line).unwrap();
    let position = entry.as_object_mut().unwrap().remove("position").unwrap();
    (position.as_u64().unwrap(), serde_json::from_value(entry).unwrap())
}
