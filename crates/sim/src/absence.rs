//! One log server of a set is down for long, and the other two restart meanwhile.

use std::time::Duration;

use fastrand::Rng;

use crate::nemesis::{Fault, MAX_FAULT_TIME, Nemesis};

/// For how long the two commit without the third before the first restarts.
const HEAD_START: Duration = Duration::from_secs(2);

impl Nemesis<'_> {
    /// The lossy replica, be it the absent one or another, may return to any earlier step, or empty.
    pub(crate) async fn restart_in_absence(&self, rng: &mut Rng) {
        let (cluster, mut replicas) = (self.cluster, self.replicas(rng));
        let lossy = replicas[self.lossy_replica];
        rng.shuffle(&mut replicas);
        let [third, others @ ..] = replicas;
        self.announce(Fault::RestartInAbsence, &replicas);
        let mut snapshots = vec![cluster.world().disk(lossy).snapshot()];
        cluster.world().cut_power(third);
        cluster.sleep(HEAD_START.min(self.end.saturating_sub(cluster.now()))).await;
        for steps_left in (0..rng.u8(2..6)).rev() {
            snapshots.push(cluster.world().disk(lossy).snapshot());
            if steps_left == 0 {
                self.heal(&[third], false);
            }
            self.sleep_up_to(rng, MAX_FAULT_TIME / 3).await;
            let count = rng.usize(1..=2);
            let restarted = rng.choose_multiple(others.into_iter().chain((steps_left == 0).then_some(third)), count);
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
