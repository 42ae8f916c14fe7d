//! The discrete-event scheduler: the one clock, and the queue of future actions.
//!
//! Each link, each machine, each role and the test draw from generators of their own. So one more message on a link changes
//! no other link's delays, no role's timeouts, and none of the faults that the test picks.
//!
//! `CUTWATER_SCHEDULE=N` gives every world other delays and timeouts, as a change to a protocol would. Each test must still pass.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ops::Range,
    time::Duration,
};

use fastrand::Rng;

use super::links::EndId;
use crate::NodeId;

/// How long things take. Within a range, short times are the more likely.
#[derive(Clone, Debug)]
pub struct Latencies {
    /// From sending a message to its arrival.
    pub message: Range<Duration>,
    /// From starting a [`Job`](crate::Job) to its end.
    pub job: Range<Duration>,
    /// From a node's having something to do to its doing it. What arrives meanwhile is handled in the same step.
    pub step: Range<Duration>,
    /// The chance that any of these is held up.
    pub hiccups: f32,
    /// By how much it then is.
    pub hiccup: Range<Duration>,
}

impl Latencies {
    /// A healthy cluster in one building.
    pub const CALM: Latencies = Latencies {
        message: Duration::from_micros(50)..Duration::from_millis(2),
        job: Duration::from_micros(100)..Duration::from_millis(5),
        step: Duration::from_micros(10)..Duration::from_micros(300),
        hiccups: 0.0,
        hiccup: Duration::from_millis(10)..Duration::from_secs(2),
    };

    /// Busy machines, slow disks, and a network that loses packets.
    pub const ROUGH: Latencies = Latencies {
        message: Duration::from_micros(50)..Duration::from_millis(30),
        job: Duration::from_micros(100)..Duration::from_millis(80),
        step: Duration::from_micros(10)..Duration::from_millis(5),
        hiccups: 0.003,
        ..Latencies::CALM
    };
}

pub(super) enum Action {
    /// A node handles its events and is polled.
    Step(NodeId),
    /// A node's deadline comes, unless it has named another since.
    Timer(NodeId),
    /// A node that stopped after so many deaths is started again.
    Restart(NodeId, u64),
    /// A job that a node began after so many deaths is done.
    Job(NodeId, u64, PendingJob),
    /// What is due at one end of a link arrives.
    Arrival(EndId),
    /// A link breaks, if its nodes are still partitioned.
    Timeout(EndId),
    /// One end finds that its link is dead.
    Reset(EndId),
}

pub(super) struct PendingJob {
    pub(super) work: Box<dyn FnOnce() + Send>,
    /// How many operations the node's disk had seen when it began.
    pub(super) began: u64,
}

pub(super) struct Scheduler {
    pub(super) now: Duration,
    seed: u64,
    pub(super) latencies: Latencies,
    /// The machines that have claimed cores. All share theirs.
    pub(super) claims: BTreeSet<NodeId>,
    /// By time, and then in the order of scheduling.
    scheduled: BTreeMap<(u64, u64), Action>,
    next_sequence: u64,
}

impl Scheduler {
    pub(super) fn new(seed: u64) -> Self {
        let schedule = env::var("CUTWATER_SCHEDULE").map_or(0, |number| number.parse::<u64>().expect("a number"));
        Scheduler {
            now: Duration::ZERO,
            seed: seed ^ schedule << 32,
            latencies: Latencies::CALM,
            claims: BTreeSet::new(),
            scheduled: BTreeMap::new(),
            next_sequence: 0,
        }
    }

    /// The generator of whatever these numbers name. It depends only on them and on the world's seed.
    pub(super) fn generator(&self, name: &[u64]) -> Rng {
        name.iter().fold(Rng::with_seed(self.seed), |mut rng, part| Rng::with_seed(rng.u64(..) ^ part))
    }

    pub(super) fn schedule(&mut self, time: Duration, action: Action) {
        self.next_sequence += 1;
        self.scheduled.insert((u64::try_from(time.as_nanos()).unwrap_or(u64::MAX), self.next_sequence), action);
    }

    pub(super) fn schedule_within(&mut self, rng: &mut Rng, range: Range<Duration>, action: Action) {
        self.schedule(self.now + pick(rng, range), action);
    }

    /// Moves the clock to the next action, or to `end` if that comes first.
    pub(super) fn advance(&mut self, end: Duration) -> Option<Action> {
        let Some(next) = self.scheduled.first_entry().filter(|next| Duration::from_nanos(next.key().0) <= end) else {
            self.now = self.now.max(end);
            return None;
        };
        self.now = self.now.max(Duration::from_nanos(next.key().0));
        Some(next.remove())
    }

    /// When something that begins now will end, with the current latencies.
    pub(super) fn after(&self, rng: &mut Rng, kind: impl Fn(&Latencies) -> &Range<Duration>) -> Duration {
        let is_spike = rng.f32() < self.latencies.hiccups;
        self.now + pick(rng, if is_spike { &self.latencies.hiccup } else { kind(&self.latencies) }.clone())
    }
}

fn pick(rng: &mut Rng, range: Range<Duration>) -> Duration {
    let spread = (range.end - range.start).as_nanos() as f64;
    range.start + Duration::from_nanos((spread * rng.f64() * rng.f64()) as u64)
}
