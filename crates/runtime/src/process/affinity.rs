//! CPU affinity for the hundreds of small processes of a crowded host, which share a few of its cores.
//!
//! Left alone, the kernel gives each process that wakes an idle core. That takes an interrupt, the core's caches are cold,
//! and in a virtual machine the core may first have to wait for its host. For a turn of microseconds that is much of the
//! cost. On a few cores such turns follow one another instead.
//!
//! Jobs run anywhere, and a role that has large work is unpinned until it has had none for a while. All of this is advice: if the kernel
//! refuses it, or the operator has set another affinity since, nothing is lost but speed.

use std::{ops::Range, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::LONG_TURN;
use crate::Instant;

/// On fewer cores, there are seldom idle ones to be woken.
const MIN_CORES: usize = 16;
/// A host is crowded if it has this many small processes for each core.
const MIN_PROCESSES_PER_CORE: usize = 4;
/// For how long after large work a process may run anywhere.
const UNPINNED_FOR: Duration = Duration::from_secs(2);

/// The small processes of a host, of which this is one.
#[derive(Clone, Copy, Debug)]
pub struct SmallProcesses {
    /// How many there are.
    pub count: usize,
    /// Whether this one is a standby. Those work in batches, which must not get in the others' way.
    pub is_standby: bool,
    /// Whether it is a relay. That wakes the others, which is cheapest from their cores, and many wait for each of its turns.
    pub is_relay: bool,
}

/// The affinity of the thread that made it.
pub(super) struct Affinity {
    few: CpuSet,
    all: CpuSet,
    unpinned_until: Option<Instant>,
}

impl Affinity {
    /// `None` unless the host is large and crowded enough for pinning to pay. On any crowded one, a program ceases to preempt others.
    pub(super) fn new(processes: SmallProcesses) -> Option<Affinity> {
        let all = sched_getaffinity(None).ok()?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)));
        if processes.crowd(cores.len()) && !processes.is_relay {
            // Or each process would be preempted by the first reader that it wakes, with the others still to be told.
            scheduler::set_self_policy(scheduler::Policy::Batch, 0).ok()?;
        }
        let mut few = CpuSet::new();
        cores[processes.share_of(cores.len())?].iter().for_each(|&core| few.set(core));
        Some(Affinity { few, all, unpinned_until: Some(Instant::START + UNPINNED_FOR) })
    }

    /// There is large work to do.
    pub(super) fn unpin(&mut self, now: Instant) {
        if self.unpinned_until.replace(now + UNPINNED_FOR).is_none() {
            change(&self.few, &self.all);
        }
    }

    /// What unpins another thread, which has inherited the affinity.
    pub(super) fn unpinning(&self) -> impl FnOnce() + Send + use<> {
        let (few, all) = (self.few, self.all);
        move || change(&few, &all)
    }

    /// A turn is over.
    pub(super) fn note_turn(&mut self, turn: Range<Instant>) {
        if turn.end - turn.start >= LONG_TURN {
            self.unpin(turn.end);
        } else if self.unpinned_until.take_if(|until| turn.end >= *until).is_some() {
            change(&self.all, &self.few);
        }
    }
}

fn change(from: &CpuSet, to: &CpuSet) {
    if sched_getaffinity(None).is_ok_and(|present| present == *from) {
        _ = sched_setaffinity(None, to);
    }
}

impl SmallProcesses {
    fn crowd(self, cores: usize) -> bool {
        self.count >= MIN_PROCESSES_PER_CORE * cores
    }

    /// Its cores among so many. The lower half is left to the servers, and to the interrupts that the first core takes.
    fn share_of(self, cores: usize) -> Option<Range<usize>> {
        let share = if self.is_standby { cores / 2..cores * 5 / 8 } else { cores * 5 / 8..cores };
        (cores >= MIN_CORES && self.crowd(cores)).then_some(share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_and_crowded_host_pins_and_its_standbys_share_no_core_with_the_first_copies() {
        let share = |count, is_standby, cores| SmallProcesses { count, is_standby, is_relay: false }.share_of(cores);
        assert_eq!([share(800, true, 32), share(800, false, 32)], [Some(16..20), Some(20..32)]);
        assert_eq!([share(800, false, 8), share(100, false, 32)], [None, None]);
    }

    #[test]
    fn a_process_is_unpinned_for_a_while_after_a_long_turn_but_never_from_the_cores_of_its_operator() {
        let (all, mut few) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        few.set(rustix::thread::sched_getcpu());
        let mut affinity = Affinity { few, all, unpinned_until: Some(Instant::START) };
        let mut after_turn = |began: Duration, length| {
            affinity.note_turn(Instant::START + began..Instant::START + began + length);
            sched_getaffinity(None).unwrap()
        };
        assert_eq!(after_turn(Duration::ZERO, Duration::ZERO), few);
        assert_eq!(after_turn(Duration::ZERO, LONG_TURN), all);
        assert_eq!(after_turn(UNPINNED_FOR, Duration::ZERO), all);
        sched_setaffinity(None, &few).unwrap();
        change(&all, &all);
        assert_eq!(sched_getaffinity(None).unwrap(), few);
    }
}
