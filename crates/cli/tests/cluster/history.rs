//! Nobody is shown the past as if it were the present, or a history that was undone.

use std::{fs, process::Command};

use cutwater_client::{Client, Error, ErrorCode, Positions, Start};
use rustix::process::Signal;

use crate::{
    harness::{Cluster, printed, wait_for},
    model::{GATEWAYS, Model, QUERIES},
};

#[test]
fn restored_logs_refuse_an_undone_cursor_and_the_programs_forget_what_they_derived_from_it() {
    const LOGS: [&str; 3] = ["data/nodes/log-0", "data/nodes/log-1", "data/nodes/log-2"];
    let mut cluster = Cluster::start();
    let model = Model::new(&cluster);
    let mut subscriber = model.subscribe();
    let copy = |cluster: &Cluster, from: &str, to: &str| {
        printed(Command::new("cp").arg("-a").args([from, to].map(|name| cluster.path(name))))
    };
    cluster.stop(Signal::TERM);
    LOGS.iter().for_each(|log| _ = copy(&cluster, log, &format!("{log}.copy")));

    // With so short a retention the floor rises, and the programs write their latest cuts to disk.
    cluster.up(&["--retention", "1s"]);
    let write = ["write", "cloud", "-i", "edge(acme, 1, 2)", "-i", "edge(acme, 2, 3)"];
    assert_eq!(printed(&mut cluster.command(&write)), "cloud:1\n");
    model.tenant.answer("far", &Positions::from([("cloud".into(), 1)])).unwrap();
    // A cursor with no diff after it can be served exactly from below the floor, so only an earlier one shows where that is.
    let is_gone = |error| matches!(error, Error::Refused(problem) if problem.code == ErrorCode::CursorGone);
    wait_for("the floor to pass the write", || {
        let first = model.tenant.watch(&QUERIES, Start::After(subscriber.events[0].cursor.clone())).next_event();
        first.is_err_and(is_gone).then_some(())
    });
    let undone = model.tenant.answer("far", &Positions::new()).unwrap();
    cluster.stop(Signal::TERM);
    for log in LOGS {
        fs::remove_dir_all(cluster.path(log)).unwrap();
        copy(&cluster, &format!("{log}.copy"), log);
    }
    // The host itself would know better.
    printed(Command::new("find").arg(cluster.path("data")).args(["-name", "seen-by-*", "-delete"]));

    printed(&mut cluster.command(&["reseal", "--data", "data"]));
    cluster.up(&[]);
    let mut next = 4;
    loop {
        assert!(is_gone(model.tenant.watch(&QUERIES, Start::After(undone.cursor.clone())).next_event().unwrap_err()));
        // After a 503, a refusal for several queries leaves the outcome unknown, and the call is to be made again.
        let refusal = wait_for("the outcome of the acknowledgement", || {
            let error = model.tenant.acknowledge(&QUERIES, &undone.cursor).unwrap_err();
            Some(error).filter(|error| !matches!(error, Error::Unavailable { .. }))
        });
        assert!(is_gone(refusal));
        if subscriber.events.last().unwrap().cut_info.cut > undone.cut_info.cut {
            break;
        }
        model.write(&[], &[(next, next + 1), (next + 1, next + 2)]);
        subscriber.catch_up();
        next += 3;
    }
}

#[test]
fn an_answer_waits_for_a_view_that_is_held_back_unless_it_may_be_stale() {
    const LONG_ARM: [&str; 2] = ["reach-0", "reach-1"];
    let cluster = Cluster::start();
    let model = Model::new(&cluster);
    let rows = |client: &Client| client.answer("far", &Positions::new()).unwrap().rows.len();
    assert_eq!(rows(&model.tenant), 0);
    let other = cluster.client("tenant:other", &GATEWAYS);
    other.add_query("constant", ".decl c(n: number) .output c c(1).").unwrap();

    cluster.signal(&LONG_ARM, Signal::STOP);
    model.write(&[], &[(1, 2), (2, 3)]);
    other.answer("constant", &Positions::from([("cloud".into(), 1)])).unwrap();
    let mut waiting = cluster.command(&["answer", "far", "--tenant", "acme"]);
    let waiting = std::thread::spawn(move || printed(&mut waiting));
    assert_eq!(printed(&mut cluster.command(&["answer", "far", "--tenant", "acme", "--stale"])), "");
    for _ in 0..20 {
        assert_eq!(rows(&cluster.client("tenant:acme", &GATEWAYS).allowing_stale(true)), 0);
    }
    cluster.signal(&LONG_ARM, Signal::CONT);
    assert_eq!(waiting.join().unwrap(), "1   3\n");
}
