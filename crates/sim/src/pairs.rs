//! One log server of a set is down for long enough that the other two pair, and those then restart.

use std::time::Duration;

use cutwater_log::LogServer;
use cutwater_runtime::NodeId;
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    nemesis::{Fault, MAX_FAULT_TIME, Nemesis},
};

/// In the runs that have pairs. Many other faults last longer than this too.
pub(crate) const PAIR_AFTER: Duration = Duration::from_secs(2);

impl Cluster {
    pub(crate) fn partner_of(&self, server: NodeId) -> Option<NodeId> {
        self.world().try_role::<LogServer>(server)?.partner()
    }
}

impl Nemesis<'_> {
    /// The lossy replica, be it a partner or the third, may return to any earlier step, or empty.
    pub(crate) async fn restart_in_pair(&self, rng: &mut Rng) {
        let (cluster, mut replicas) = (self.cluster, self.replicas(rng));
        let lossy = replicas[self.lossy_replica];
        rng.shuffle(&mut replicas);
        let [third, partners @ ..] = replicas;
        self.announce(Fault::RestartInPair, &replicas);
        let mut snapshots = vec![cluster.world().disk(lossy).snapshot()];
        cluster.world().cut_power(third);
        let have_paired = || partners.iter().all(|&server| cluster.partner_of(server).is_some()).then_some(());
        cluster.wait(self.end.min(cluster.now() + 3 * PAIR_AFTER), have_paired).await;
        for steps_left in (0..rng.u8(2..6)).rev() {
            snapshots.push(cluster.world().disk(lossy).snapshot());
            if steps_left == 0 {
                self.heal(&[third], false);
            }
            self.sleep_up_to(rng, MAX_FAULT_TIME / 3).await;
            let count = rng.usize(1..=2);
            let restarted = rng.choose_multiple(partners.into_iter().chain((steps_left == 0).then_some(third)), count);
            restarted.iter().for_each(|&server| cluster.world().kill(server));
            match rng.u8(..8) {
                _ if !restarted.contains(&lossy) => {}
                0 => cluster.world().disk(lossy).wipe(),
                1..5 => cluster.world().disk(lossy).roll_back(snapshots[rng.usize(..snapshots.len())].clone()),
                _ => {}
            }
            self.heal(&restarted, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwater_rows::Sign;
    use cutwater_topology::{Outcome, Publisher, StageOptions};

    use super::*;
    use crate::{
        cluster::alongside,
        moves::{kill_host_of, start, write},
        operator::Operator,
        random_network::RandomNetwork,
        scenario::fail_on_timeout,
        supervisors::supervise,
    };

    #[test]
    fn a_source_is_added_before_or_after_a_pair_forms_and_the_partners_restart() {
        for wait in [Duration::ZERO, 3 * PAIR_AFTER] {
            let next = RandomNetwork { sources: 2, is_revised: true, has_pairs: true, ..RandomNetwork::default() };
            let cluster = &start(0, RandomNetwork { lacks_last_source: true, ..next }, 3);
            fail_on_timeout(cluster, "the logs wait for the dead host");
            let story = async {
                cluster.sleep(MAX_FAULT_TIME).await;
                let [third, partners @ ..] = cluster.replicas(Publisher::Registry);
                kill_host_of(cluster, third);
                cluster.sleep(wait).await;
                let next = RandomNetwork { lacks_last_source: false, ..RandomNetwork::clone(&cluster.spec) };
                let options = StageOptions { breaks_queries: false, timeout: 3 * MAX_FAULT_TIME };
                let mut operator = Operator { cluster, rng: Rng::with_seed(0) };
                let id = operator.stage(&cluster.catalog(), next.into(), options).await.expect("no other change");
                let outcome = cluster.wait(Duration::MAX, || cluster.catalog().outcome(id)).await;
                assert!(matches!(outcome, Some(Outcome::InForce { .. })), "{outcome:?}");
                for (server, sign) in partners.into_iter().zip([Sign::Insert, Sign::Delete]) {
                    cluster.world().restart(server);
                    write(cluster, sign).await;
                }
            };
            cluster.block_on(alongside(story, supervise(cluster, Rng::with_seed(0))));
        }
    }
}
