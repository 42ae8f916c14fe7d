//! Three hosts: what can be read of their traffic, and changing their secret.

use std::{collections::BTreeSet, fs, ops::Range, os::fd::OwnedFd};

use cutwater_api::ErrorCode;
use cutwater_client::{Error, Start};
use rustix::{
    io::Errno,
    net::{AddressFamily, RecvFlags, SocketType, eth, recv, socket},
    process::Signal,
};
use serde_json::json;

use crate::{
    harness::{Cluster, refused, wait_for},
    model::{Model, QUERIES, Subscriber, rules},
    three_hosts::{ADDRESSES, client, start_hosts, under_load, up},
};

/// The TCP segments that have come to a packet socket, to or from one of these ports: that port's host, the port, and the payload.
fn captured(capture: &OwnedFd, ports: Range<u16>) -> Vec<([u8; 4], u16, Vec<u8>)> {
    const TCP: u8 = 6;
    let (mut segments, mut packet) = (Vec::new(), vec![0; 1 << 16]);
    while let Ok((length, _)) = recv(capture, &mut packet[..], RecvFlags::DONTWAIT) {
        let (ip, tcp) = packet[..length].split_at(usize::from(packet[0] & 15) * 4);
        for end in (0..2).filter(|_| ip[9] == TCP) {
            let port = u16::from_be_bytes([tcp[2 * end], tcp[2 * end + 1]]);
            let payload = &tcp[usize::from(tcp[12] >> 4) * 4..];
            if ports.contains(&port) && !payload.is_empty() {
                segments.push((ip[12 + 4 * end..][..4].try_into().unwrap(), port, payload.to_vec()));
            }
        }
    }
    segments
}

#[test]
fn a_capture_of_the_traffic_between_three_hosts_holds_no_rows_text() {
    const TEXT: &str = "a-confidential-name";
    /// So many packets with the text must be captured between the clients and their gateways, which serve plain HTTP here.
    const SIGHTINGS: usize = 100;
    let hosts = start_hosts();
    let capture = match socket(AddressFamily::PACKET, SocketType::DGRAM, Some(eth::IP)) {
        // The runtime's tests have a relay that looks at one link, and needs no privilege.
        Err(Errno::PERM) => return eprintln!("skipped: capturing packets takes root, or CAP_NET_RAW"),
        capture => capture.unwrap(),
    };
    let gateway_port = hosts[0].port;
    let ports = gateway_port..hosts.iter().flat_map(Cluster::nodes).map(|node| node.port + 1).max().unwrap();
    let writer = client(gateway_port, &ADDRESSES, "old", "source:cloud");
    let tenant = client(gateway_port, &ADDRESSES[1..], "old", &format!("tenant:{TEXT}"));
    tenant.add_query("far", &rules("far")).unwrap();
    let mut watch = tenant.watch(&["far"], Start::Snapshot(Default::default()));

    let (mut sightings, mut hosts_seen, mut next) = (0, BTreeSet::new(), 0);
    wait_for("enough packets", || {
        let path = json!({"insert": {"edge": [[TEXT, next, next + 1], [TEXT, next + 1, next + 2]]}});
        let position = writer.write("cloud", serde_json::from_value(path).unwrap()).unwrap();
        next += 3;
        // A packet socket's buffer is small, so it is emptied often.
        let mut segments = captured(&capture, ports.clone());
        while watch.next_event().unwrap().cut_info.positions["cloud"] < position {}
        segments.extend(captured(&capture, ports.clone()));
        for (host, port, payload) in segments {
            let has_text = payload.windows(TEXT.len()).any(|window| window == TEXT.as_bytes());
            if port == gateway_port {
                sightings += usize::from(has_text);
            } else {
                assert!(!has_text, "a row can be read at {host:?}, port {port}");
                hosts_seen.insert(host);
            }
        }
        (sightings >= SIGHTINGS && hosts_seen.len() == hosts.len()).then_some(())
    });
}

/// Restarts one host after another with these flags, under load.
fn roll(hosts: &mut [Cluster; 3], secret_flags: &[&str], model: &Model, subscriber: &mut Subscriber) {
    for (host, address) in hosts.iter_mut().zip(ADDRESSES) {
        under_load(model, subscriber, || {
            assert!(host.stop(Signal::TERM));
            up(host, address, secret_flags);
        });
    }
}

#[test]
fn the_secret_is_changed_one_host_at_a_time_under_load_without_a_lost_write_or_a_void_cursor() {
    let mut hosts = start_hosts();
    let port = hosts[0].port;
    let model = Model::with_clients(|subject| client(port, &ADDRESSES, "old", subject));
    let mut subscriber = model.subscribe();
    roll(&mut hosts, &["--secret-file", "old", "--accept-secret-file", "new"], &model, &mut subscriber);
    roll(&mut hosts, &["--secret-file", "new", "--accept-secret-file", "old"], &model, &mut subscriber);

    // The overlap: each gateway takes either secret's tokens, and a cursor from before the change.
    let events = subscriber.events.clone();
    let old_cursor = || Start::After(events[0].cursor.clone());
    let first_event = |address, secret, start| {
        client(port, &[address], secret, "tenant:acme").watch(&QUERIES, start).next_event().map_err(|error| match error
        {
            Error::Refused(problem) => problem.code,
            error => panic!("{error}"),
        })
    };
    for address in ADDRESSES {
        assert!(["old", "new"].iter().all(|secret| first_event(address, secret, old_cursor()).is_ok()));
    }
    drop(subscriber);
    let model = model.change_clients(|subject| client(port, &ADDRESSES, "new", subject));
    model.resume(&events[..1]).catch_up();

    let mut subscriber = model.resume(&events);
    roll(&mut hosts, &["--secret-file", "new"], &model, &mut subscriber);
    for address in ADDRESSES {
        assert_eq!(first_event(address, "old", old_cursor()).err(), Some(ErrorCode::BadToken));
        assert_eq!(first_event(address, "new", old_cursor()).err(), Some(ErrorCode::CursorGone));
    }
}

#[test]
fn a_short_secret_is_taken_only_from_a_cluster_that_is_changing_it() {
    let mut cluster = Cluster::prepare();
    fs::write(cluster.path("short"), "x".repeat(31) + "\n").unwrap();
    fs::write(cluster.path("long"), "y".repeat(32)).unwrap();
    let rounds = [["short", "long"], ["long", "short"]].map(|[a, b]| ["--secret-file", a, "--accept-secret-file", b]);
    for flags in [&rounds[0][..2], &rounds[0], &rounds[1]] {
        refused(cluster.up_command().args(flags), "fewer than 32 bytes");
    }
    cluster.up(&["--secret-file", "long"]);
    assert!(cluster.stop(Signal::TERM));
    refused(cluster.up_command().args(["--secret-file", "short"]), "Change the secret");
    for flags in rounds {
        cluster.up(&flags);
        assert!(cluster.stop(Signal::TERM));
    }
}
