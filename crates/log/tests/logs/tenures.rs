//! A server restarts with a clock that has gone back, while no mate that runs has heard of its last process.

use std::time::Duration;

use cutwater_runtime::NodeId;

use crate::cluster::{Cluster, SECOND, SOURCE};

const DELAY: Duration = Duration::from_millis(40);

/// Bug 397. One mate dies at each moment of the first start in turn. The other is on an old disk for a while.
#[test]
fn a_process_is_not_succeeded_by_the_one_that_ran_in_its_folder_before() {
    let [server, unaware, forgetful] = [0, 1, 2].map(NodeId);
    for moment in 0..12 {
        let mut cluster = Cluster::small();
        cluster.write(SOURCE);
        let old = cluster.snapshot(&[forgetful]);
        cluster.world.set_clock_error(server, 86_400_000);
        cluster.world.delay_messages(server, DELAY);
        cluster.world.restart(server);
        cluster.world.run_for(DELAY * moment / 2);
        cluster.world.kill(unaware);
        cluster.world.run_for(SECOND);

        let latest = cluster.snapshot(&[forgetful]);
        cluster.world.kill(server);
        cluster.world.set_clock_error(server, 0);
        cluster.world.delay_messages(server, Duration::ZERO);
        cluster.roll_back(&old);
        [server, unaware].into_iter().for_each(|it| cluster.world.start(it));
        cluster.settle();
        cluster.roll_back(&latest);
        cluster.world.run_for(SECOND);
        assert_eq!(cluster.world.fatal_errors(), [], "at moment {moment}");
        cluster.settle();
        cluster.write(SOURCE);
    }
}
