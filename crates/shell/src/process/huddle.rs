//! Keeps the hundreds of small processes of a crowded host to a few of its cores.
//!
//! Left alone, the kernel gives each one that wakes an idle core, which takes an interrupt and has cold caches. For a turn
//! of microseconds that is much of the cost. On a few cores such turns follow one another instead.
//!
//! A process that has real work has the whole machine, from then until it has been quiet for a while. All of this is
//! advice, and where the kernel refuses it nothing is lost but speed.

use std::{ops::Range, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::Moment;

/// On fewer cores, there are seldom idle ones to be woken.
const FEWEST_CORES: usize = 16;
/// A host is crowded if it has this many processes that could huddle for each core.
const CROWD_A_CORE: usize = 4;
/// A turn that takes this long is real work.
const LONG_TURN: Duration = Duration::from_millis(20);
/// For how long after real work a process may run anywhere.
const ROAMING: Duration = Duration::from_secs(2);

/// The small processes of a host, of which this is one.
#[derive(Clone, Copy, Debug)]
pub struct Crowd {
    /// How many there are.
    pub size: usize,
    /// Whether this one works in large batches, which must not get in the others' way.
    pub apart: bool,
}

pub(super) struct Huddle {
    few: CpuSet,
    all: CpuSet,
    roams_until: Option<Moment>,
}

impl Huddle {
    /// The calling thread's place in a crowd, if the host has cores enough, and is crowded enough, for that to pay.
    pub(super) fn join(crowd: Crowd) -> Option<Huddle> {
        let all = sched_getaffinity(None).ok()?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).collect();
        let mut few = CpuSet::new();
        for &core in cores[crowd.share_of(cores.len())?].iter() {
            few.set(core);
        }
        // Or each process would give way to the first reader that it wakes, with the others still to be told.
        scheduler::set_self_policy(scheduler::Policy::Batch, 0).ok()?;
        Some(Huddle { few, all, roams_until: Some(Moment::START + ROAMING) })
    }

    /// There is real work to do.
    pub(super) fn roam(&mut self, now: Moment) {
        if self.roams_until.replace(now + ROAMING).is_none() {
            _ = sched_setaffinity(None, &self.all);
        }
    }

    /// A turn is over.
    pub(super) fn note_turn(&mut self, began: Moment, now: Moment) {
        if now - began >= LONG_TURN {
            self.roam(now);
        } else if self.roams_until.take_if(|until| now >= *until).is_some() {
            _ = sched_setaffinity(None, &self.few);
        }
    }
}

impl Crowd {
    /// Its cores among so many. The lower half is left to the servers, and to the interrupts that the first core takes.
    fn share_of(self, cores: usize) -> Option<Range<usize>> {
        let share = if self.apart { cores / 2..cores * 5 / 8 } else { cores * 5 / 8..cores };
        (cores >= FEWEST_CORES && self.size >= CROWD_A_CORE * cores).then_some(share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_on_a_large_host_huddles_and_those_that_keep_apart_share_no_core_with_the_rest() {
        let share = |size, apart, cores| Crowd { size, apart }.share_of(cores);
        assert_eq!((share(800, true, 32), share(800, false, 32)), (Some(16..20), Some(20..32)));
        assert_eq!((share(800, false, 8), share(40, false, 32)), (None, None));
    }

    #[test]
    fn real_work_has_every_core_until_it_has_been_over_for_a_while() {
        let (all, mut few) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        few.set(rustix::thread::sched_getcpu());
        let mut huddle = Huddle { few, all, roams_until: Some(Moment::START) };
        let mut after_turn = |began, length| {
            huddle.note_turn(Moment::START + began, Moment::START + began + length);
            sched_getaffinity(None).unwrap()
        };
        assert_eq!(after_turn(Duration::ZERO, Duration::ZERO), few);
        assert_eq!(after_turn(Duration::ZERO, LONG_TURN), all);
        assert_eq!(after_turn(ROAMING, Duration::ZERO), all);
        assert_eq!(after_turn(2 * ROAMING, Duration::ZERO), few);
    }
}
