//! How much a leader sends to a follower that acknowledges nothing.

use std::time::Duration;

use crate::cluster::{Cluster, LOG, SECOND, SOURCE, read_after};

const WRITES: u64 = 200;
const WRITE_BYTES: usize = cutwater_runtime::kib(100);

/// Bug 1215. The follower's disk hangs, so what it has written in the end is what it had been sent.
#[test]
fn reads_do_not_bring_a_slow_follower_its_whole_backlog() {
    let mut cluster = Cluster::small();
    cluster.world.run_for(10 * SECOND);
    let [leader, slow, _] = cluster.leader_first(LOG);
    cluster.world.delay_jobs(slow, 60 * SECOND);
    for write in Vec::from_iter((0..WRITES).map(|_| cluster.send_write(SOURCE, WRITE_BYTES))) {
        cluster.reply(write);
    }
    for _ in 0..WRITES {
        cluster.ask(read_after(WRITES, 1));
    }
    cluster.world.isolate(&[slow]);
    cluster.world.delay_jobs(slow, Duration::ZERO);
    cluster.world.run_for(70 * SECOND);
    let [sent, all] = [slow, leader].map(|server| cluster.world.disk(server).used_bytes());
    assert!((all / 100..all / 4).contains(&sent), "it has {sent} bytes, and its leader {all}");
    cluster.world.heal();
    cluster.settle();
}
