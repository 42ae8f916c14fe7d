//! How much of an event is sent ahead to a watch with a small window, by how its client reads.

use std::time::Duration;

use cutwater_gateway::{Reply, RequestId};

use crate::simulated::Cluster;

const SMALL: usize = 64 << 10;
const LARGE: usize = 1 << 20;
/// A window may be overdrawn by this much.
const PIECE: usize = 3 << 10;
/// Its `memory` leaves 4 MiB for loans.
const TENANT: &str = "modest";
/// Each item adds some megabytes.
const WIDE: &str = ".decl answer(n: number, m: number, s: symbol)\n.output answer
    answer(n, m, cat(to_string(m * 7919), \"PADDING\")) :- items(_, n), m = range(0, 800).";

fn with_watches(count: usize) -> (Cluster, Vec<RequestId>) {
    let (mut cluster, mut rng) = (Cluster::start(), fastrand::Rng::with_seed(1));
    cluster.register(TENANT, &WIDE.replace("PADDING", &String::from_iter((0..5000).map(|_| rng.alphanumeric()))));
    let watches = Vec::from_iter((0..count).map(|_| cluster.follow_with_window(TENANT, SMALL)));
    cluster.insert(TENANT, 0..1);
    (cluster, watches)
}

/// Takes pieces of at least this weight, and gives the weight of those that then come ahead of the client.
fn read(cluster: &mut Cluster, watch: RequestId, weight: usize) -> usize {
    let mut taken = 0;
    while taken < weight {
        let Reply::Piece(_, piece) = cluster.next(watch) else { panic!("the watch has ended") };
        taken += piece.weight();
    }
    cluster.world.run_for(Duration::from_millis(50));
    cluster.untaken(watch)
}

#[test]
fn a_window_grows_while_its_client_keeps_up_and_is_small_again_once_it_has_been_idle() {
    let (mut cluster, watches) = with_watches(1);
    assert!((LARGE..LARGE + PIECE).contains(&read(&mut cluster, watches[0], 2 * LARGE)));
    while !matches!(cluster.next(watches[0]), Reply::Piece(_, piece) if piece.last) {}

    cluster.world.run_for(Duration::from_secs(2));
    cluster.insert(TENANT, 1..2);
    cluster.world.run_for(Duration::from_secs(2));
    assert!((SMALL..SMALL + PIECE).contains(&cluster.untaken(watches[0])));
}

#[test]
fn clients_that_have_stalled_after_a_little_leave_a_large_window_to_one_that_reads() {
    let (mut cluster, watches) = with_watches(41);
    for &stalled in &watches[1..] {
        read(&mut cluster, stalled, LARGE / 4);
    }
    assert!(read(&mut cluster, watches[0], 2 * LARGE) >= LARGE);
}

#[test]
fn what_stalled_clients_have_been_lent_is_bounded_and_comes_back_when_they_read_it_or_go() {
    let (mut cluster, watches) = with_watches(9);
    let (stalled, others) = watches.split_at(7);
    let mut lent = 0;
    for &watch in stalled {
        lent += read(&mut cluster, watch, 2 * LARGE).saturating_sub(SMALL + PIECE);
        cluster.world.run_for(Duration::from_secs(2));
    }
    assert!((3 * LARGE..=4 * LARGE).contains(&lent), "{lent}");

    cluster.cancel(stalled[0]);
    assert!(read(&mut cluster, others[0], 2 * LARGE) > LARGE - SMALL);
    while !matches!(cluster.next(stalled[1]), Reply::Piece(_, piece) if piece.last) {}
    cluster.world.run_for(Duration::from_secs(2));
    assert!(read(&mut cluster, others[1], 2 * LARGE) > LARGE - SMALL);
}
