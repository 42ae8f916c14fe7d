//! Stories of the pace: how many cuts a cluster takes for a steady stream of writes, as its load and its queues change.

use std::{cell::Cell, time::Duration};

use cutwater_rows::Sign;
use cutwater_runtime::{IS_CRAMPED, NodeId};
use cutwater_topology::{NodeKind, Publisher};

use crate::{
    cluster::{Cluster, alongside, join_all, task},
    failures::tests::write,
    stalls::{PASS_ON, SOURCE, nodes, program, start},
};

const SECOND: Duration = Duration::from_secs(1);
const WRITERS: usize = 3;

/// Tells a story of a cluster with one program and `--wait 20ms`, whose pace is 4 ms under load.
fn while_written(has_new_rows: bool, story: impl AsyncFnOnce(&Cluster, &[NodeId])) {
    let cluster = &start(vec![program(PASS_ON, &[SOURCE], false)], 2, 600 * SECOND);
    cluster.wait.set(Duration::from_millis(20));
    cluster.layout.copies(Publisher::Cuts).into_iter().for_each(|server| cluster.world().restart(server));
    let (programs, count) = (nodes(cluster, |kind| matches!(kind, NodeKind::Program { .. })), &Cell::new(0));
    let next = || count.replace(count.get() + u64::from(has_new_rows));
    let writer = |_| {
        task(async {
            loop {
                write(cluster, Sign::Insert, &[["a", "b", &next().to_string()]]).await;
            }
        })
    };
    cluster.block_on(alongside(story(cluster, &programs), join_all((0..WRITERS).map(writer))));
}

/// How many cuts it takes in a second, once so many have passed.
async fn cuts_after(cluster: &Cluster, seconds: u32) -> u64 {
    let latest = || cluster.history().cuts.keys().next_back().map_or(0, |cut| cut.0);
    cluster.sleep(seconds * SECOND).await;
    let before = latest();
    cluster.sleep(SECOND).await;
    latest() - before
}

#[test]
fn the_pace_slows_for_a_load_and_further_while_cuts_queue_and_then_comes_back() {
    // New rows would outrun a cramped link's credit, and that is an overload, and no queue of cuts.
    while_written(!IS_CRAMPED, async |cluster, programs| {
        let delay = |delay| programs.iter().for_each(|&node| cluster.world().delay_messages(node, delay));
        let light = cuts_after(cluster, 4).await;
        assert!(light > 300, "{light}");

        cluster.world().set_cores_used(programs[0], 3);
        let loaded = cuts_after(cluster, 4).await;
        assert!((200..=255).contains(&loaded), "{loaded}");

        delay(Duration::from_millis(45));
        let queued = cuts_after(cluster, 6).await;
        assert!((15..=35).contains(&queued), "{queued}");

        delay(Duration::ZERO);
        let drained = cuts_after(cluster, 10).await;
        assert!((200..=255).contains(&drained), "{drained}");
    });
}

#[test]
fn a_program_that_stands_still_does_not_slow_the_pace() {
    while_written(true, async |cluster, programs| {
        let gateways = nodes(cluster, |kind| *kind == NodeKind::Gateway);
        cluster.world().set_cores_used(gateways[0], 3);
        cluster.sleep(4 * SECOND).await;
        programs.iter().for_each(|&node| cluster.world().pause(node));
        let cuts = cuts_after(cluster, 6).await;
        assert!((200..=255).contains(&cuts), "{cuts}");
    });
}
