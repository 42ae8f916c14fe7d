//! The diamond on three hosts, each with its own address on the loopback.

use std::{fs, thread};

use cutwater_client::{Client, Credential};
use fastrand::Rng;

use crate::{
    harness::{Cluster, TIMEOUT},
    model::{Model, Subscriber},
};

pub const ADDRESSES: [&str; 3] = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];

/// Each has a gateway on its first port, and files with the secrets `old` and `new`.
pub fn start_hosts() -> [Cluster; 3] {
    start_hosts_by(|host, address| up(host, address, &["--secret-file", "old"]))
}

pub fn up(host: &mut Cluster, address: &str, secret_flags: &[&str]) {
    host.up(&[&["--hosts", &ADDRESSES.join(","), "--host", address], secret_flags].concat());
}

/// The same, but each is started in this way, given its address.
pub fn start_hosts_by(start: impl Fn(&mut Cluster, &str) + Sync) -> [Cluster; 3] {
    let mut hosts = ADDRESSES.map(|_| Cluster::prepare());
    let port = hosts[0].port;
    hosts[0].init();
    thread::scope(|scope| {
        for (host, address) in hosts.iter_mut().zip(ADDRESSES) {
            host.port = port;
            ["old", "new"].iter().for_each(|secret| fs::write(host.path(secret), secret_named(secret)).unwrap());
            scope.spawn(|| start(host, address));
        }
    });
    hosts
}

fn secret_named(name: &str) -> String {
    format!("the {name} secret, which is long enough to be one")
}

/// A client of these hosts' gateways, whose tokens are signed with the secret of this name.
pub fn client(port: u16, addresses: &[&str], secret: &str, subject: &str) -> Client {
    let urls = addresses.iter().map(|address| format!("http://{address}:{port}").parse().unwrap()).collect();
    let credential = Credential::Secret(secret_named(secret).into(), subject.parse().unwrap());
    Client::new(urls, credential, None).unwrap().with_timeout(TIMEOUT)
}

/// Does something on another thread, while the model writes without a pause and the subscriber checks each event.
pub fn under_load(model: &Model, subscriber: &mut Subscriber, work: impl FnOnce() + Send) {
    let mut random = Rng::with_seed(subscriber.events.len() as u64);
    let mut load = || {
        model.churn(&mut random, 10);
        subscriber.catch_up();
    };
    thread::scope(|scope| {
        let work = scope.spawn(work);
        while !work.is_finished() {
            load();
        }
    });
    load();
}
