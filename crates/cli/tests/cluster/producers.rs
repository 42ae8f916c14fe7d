//! The producer that batches by itself, in the client and behind `cutwater write`.

use std::{
    collections::VecDeque,
    fs,
    io::{BufRead, BufReader, Write},
    process::Stdio,
    sync::mpsc,
    thread,
    time::Duration,
};

use cutwater_client::{Client, Credential, Error, Producer, Receipt, Transaction};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, printed, refused},
    model::GATEWAYS,
};

/// It replaces the edge of the one before, and has its number as its checkpoint.
fn numbered(number: u64) -> Transaction {
    let (delete, insert) = (json!({"edge": [["acme", 0, number - 1]]}), json!({"edge": [["acme", 0, number]]}));
    serde_json::from_value(json!({"delete": delete, "insert": insert, "checkpoint": number.to_string()})).unwrap()
}

fn bad() -> Transaction {
    serde_json::from_value(json!({"insert": {"edge": [["too short"]]}})).unwrap()
}

fn producer(cluster: &Cluster) -> Producer {
    cluster.client("source:cloud", &GATEWAYS).into_producer("cloud")
}

/// The log must have the transactions numbered up to `count`, each once and in order. Gives the number of their batches.
#[track_caller]
fn assert_logged(cluster: &Cluster, count: u64) -> usize {
    let url = format!("{}/v1/sources/cloud/transactions?limit={}", cluster.node("gateway-1").url.unwrap(), count + 1);
    let token = printed(&mut cluster.command(&["token", "source:cloud"]));
    let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let text = http.get(url).bearer_auth(token.trim()).send().unwrap().error_for_status().unwrap().text().unwrap();
    let log = Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert!(log.iter().map(|logged| logged["insert"]["edge"][0][2].as_u64()).eq((1..=count).map(Some)));
    let ends = Vec::from_iter(log.iter().filter(|logged| logged["checkpoint"].is_string()));
    assert!(ends.iter().all(|logged| logged["checkpoint"] == logged["position"].to_string().as_str()));
    ends.len()
}

#[test]
fn each_transaction_is_written_once_and_in_order_while_a_gateway_and_each_log_server_are_killed() {
    let cluster = Cluster::start();
    let producer = producer(&cluster).with_buffer(64 << 10);
    let mut receipts = Vec::<Receipt>::new();
    for victim in ["log-0", "log-1", "log-2", "gateway-0"] {
        // So that the kill is sure to find a batch that has been sent, and not answered.
        cluster.signal(&[victim], Signal::STOP);
        let mut send = || receipts.push(producer.send(numbered(receipts.len() as u64 + 1)));
        thread::scope(|scope| {
            let (cluster, (sent, has_sent)) = (&cluster, mpsc::channel::<()>());
            let killing = scope.spawn(move || {
                // With a full buffer, the sends may be waiting for the paused node.
                _ = has_sent.recv_timeout(Duration::from_secs(2));
                cluster.restart(&[victim]);
            });
            (0..100).for_each(|_| send());
            drop(sent);
            while !killing.is_finished() {
                send();
            }
        });
        (0..1000).for_each(|_| send());
    }
    assert!(receipts.iter().map(|receipt| receipt.wait().unwrap()).eq(1..=receipts.len() as u64));
    assert_logged(&cluster, receipts.len() as u64);
}

#[test]
fn what_comes_up_during_one_request_goes_in_the_next_and_a_full_buffer_blocks() {
    let cluster = Cluster::start();
    let first = producer(&cluster);
    cluster.signal(&GATEWAYS, Signal::STOP);
    (1..=1000).for_each(|number| drop(first.send(numbered(number))));
    cluster.signal(&GATEWAYS, Signal::CONT);
    drop(first);
    assert!(assert_logged(&cluster, 1000) <= 2);

    let (cramped, mut unanswered) = (producer(&cluster).with_buffer(4000), VecDeque::new());
    for number in 1001..=1500 {
        unanswered.push_back(cramped.send(numbered(number)));
        while unanswered.pop_front_if(|receipt| receipt.is_done()).is_some() {}
        assert!(unanswered.len() < 16);
    }
}

#[test]
fn all_before_a_bad_transaction_is_written_and_nothing_after_it() {
    let cluster = Cluster::start();
    let producer = producer(&cluster);
    cluster.signal(&GATEWAYS, Signal::STOP);
    let receipts =
        Vec::from_iter((1..=100).map(|number| producer.send(if number == 38 { bad() } else { numbered(number) })));
    cluster.signal(&GATEWAYS, Signal::CONT);
    assert!(receipts[..37].iter().map(|receipt| receipt.wait().unwrap()).eq(1..=37));
    assert!(matches!(receipts[37].wait(), Err(Error::Refused(why)) if why.detail.contains("a row of edge")));
    assert!(receipts[38..].iter().all(|receipt| matches!(receipt.wait(), Err(Error::Aborted))));
    assert!(matches!(producer.send(numbered(101)).wait(), Err(Error::Aborted)));
    assert_logged(&cluster, 37);
}

#[test]
fn no_write_goes_without_a_producer_as_a_retry_would_then_be_applied_again() {
    let cluster = Cluster::start();
    let client = cluster.client("source:cloud", &GATEWAYS);
    assert_eq!(client.write_as_is("cloud", &numbered(1)).unwrap(), 1);
    let second = client.number(numbered(2));
    assert_eq!(second.seq, Some(2));
    assert_eq!([(); 2].map(|()| client.write("cloud", second.clone()).unwrap()), [2, 2]);
}

#[test]
fn a_token_that_has_expired_says_nothing_of_a_batch_that_an_earlier_attempt_may_have_written() {
    let cluster = Cluster::start();
    let token = printed(&mut cluster.command(&["token", "source:cloud", "--ttl", "0s"]));
    let gateways = vec![cluster.node("gateway-0").url.unwrap().parse().unwrap()];
    let client = Client::new(gateways, Credential::Token(token.trim().into()), None).unwrap();
    let outcome = client.into_producer("cloud").send(numbered(1)).wait();
    assert!(matches!(outcome, Err(Error::Unavailable { reason, .. }) if reason.contains("expired")));
}

#[test]
fn a_transaction_may_follow_one_that_its_own_producer_has_yet_to_send() {
    let cluster = Cluster::start();
    let producer = producer(&cluster);
    cluster.signal(&GATEWAYS, Signal::STOP);
    let follower = Transaction { follows: [("cloud".to_owned(), 3)].into(), ..numbered(4) };
    let receipts = [numbered(1), numbered(2), numbered(3), follower].map(|transaction| producer.send(transaction));
    cluster.signal(&GATEWAYS, Signal::CONT);
    assert_eq!(receipts.map(|receipt| receipt.wait().unwrap()), [1, 2, 3, 4]);
}

#[test]
fn the_command_prints_each_position_as_it_comes_and_stops_at_the_first_bad_transaction() {
    let cluster = Cluster::start();
    let line = |transaction: Transaction| format!("{}\n", json!(transaction));
    let mut piped = cluster.command(&["write", "cloud"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut output) = (piped.stdin.take().unwrap(), BufReader::new(piped.stdout.take().unwrap()).lines());
    for number in 1..=2 {
        input.write_all(line(numbered(number)).as_bytes()).unwrap();
        assert_eq!(output.next().unwrap().unwrap(), format!("cloud:{number}"));
    }
    drop(input);
    assert!(piped.wait().unwrap().success());

    let lines = (3..=5000).map(numbered).chain([bad(), numbered(5001)]).map(line);
    fs::write(cluster.path("many.jsonl"), String::from_iter(lines)).unwrap();
    refused(&mut cluster.command(&["write", "cloud", "--file", "many.jsonl"]), "stopped at transaction 4999");

    // One that names its own producer is a retry when it comes again.
    let own = Transaction { producer: Some("mine".into()), seq: Some(7), ..numbered(5001) };
    fs::write(cluster.path("twice.jsonl"), line(own).repeat(2)).unwrap();
    assert_eq!(printed(&mut cluster.command(&["write", "cloud", "--file", "twice.jsonl"])), "cloud:5001\n".repeat(2));
    assert_logged(&cluster, 5001);
}

#[test]
fn a_write_that_met_an_outage_is_in_the_log_once_after_flush() {
    let cluster = Cluster::start();
    let client = cluster.client("source:cloud", &GATEWAYS).with_timeout(Duration::ZERO);
    let logs = ["log-0", "log-1", "log-2"];
    cluster.signal(&logs, Signal::STOP);
    assert!(matches!(client.write("cloud", numbered(1)), Err(Error::Unavailable { .. })));
    cluster.signal(&logs, Signal::CONT);
    let client = client.with_timeout(Duration::from_secs(60));
    assert!(matches!(client.write("cloud", numbered(1)), Err(Error::Unresolved)));
    assert_eq!((client.flush("cloud").unwrap(), client.write("cloud", numbered(1)).unwrap()), (Some(1), 2));
}
