//! Two clusters with one network, one secret and the same hosts.

use std::{fs, thread};

use fastrand::Rng;
use rustix::process::Signal;

use crate::{
    harness::refused,
    model::Model,
    three_hosts::{ADDRESSES, client, start_hosts, up},
};

const SECRET: [&str; 2] = ["--secret-file", "old"];

#[test]
fn a_host_on_its_folder_of_an_earlier_cluster_stops_and_is_refilled_on_an_empty_one() {
    let mut hosts = start_hosts();
    for host in &mut hosts {
        host.stop(Signal::TERM);
        fs::rename(host.path("data"), host.path("earlier")).unwrap();
    }
    hosts[0].init();
    thread::scope(|scope| {
        for (host, address) in hosts.iter_mut().zip(ADDRESSES) {
            scope.spawn(|| up(host, address, &SECRET));
        }
    });
    let port = hosts[0].port;
    let model = Model::with_clients(|subject| client(port, &ADDRESSES, "old", subject));
    let mut subscriber = model.subscribe();
    model.churn(&mut Rng::with_seed(1), 10);

    let host = &mut hosts[0];
    host.stop(Signal::TERM);
    fs::rename(host.path("data"), host.path("present")).unwrap();
    fs::rename(host.path("earlier"), host.path("data")).unwrap();
    let placement = ["--hosts", &ADDRESSES.join(","), "--host", ADDRESSES[0]];
    refused(host.up_command().args(placement).args(SECRET), "the logs in this folder are those of cluster");

    fs::rename(host.path("data"), host.path("earlier")).unwrap();
    up(host, ADDRESSES[0], &SECRET);
    model.churn(&mut Rng::with_seed(2), 10);
    subscriber.catch_up();
}
