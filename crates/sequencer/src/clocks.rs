//! The time of a cut: the latest that the clocks of two of the cut log's three servers have reached.
//!
//! Rules read that time, and it never goes back. So one clock that is wrong must neither advance it nor hold it up.

use std::{collections::BTreeMap, time::SystemTime};

use cutwater_runtime::{Instant, Io, NodeId};

/// A reading that is behind the earlier ones by up to so many milliseconds was delayed on its way. Beyond that, its clock was set back.
const LONGEST_DELAY: u64 = 1000;

/// The other two servers' clocks, each as it was at some instant.
#[derive(Default)]
pub struct Clocks(BTreeMap<NodeId, (u64, Instant)>);

impl Clocks {
    /// Takes a reading that has just come.
    pub fn observe(&mut self, now: Instant, server: NodeId, reading: u64) {
        // Each reading takes a millisecond off the estimate, which is more than clocks drift between two.
        let expected = self.0.get(&server).map_or(0, |&clock| advanced(clock, now).saturating_sub(1));
        let was_delayed = (reading..=reading + LONGEST_DELAY).contains(&expected);
        self.0.insert(server, (if was_delayed { expected } else { reading }, now));
    }

    /// Until then no cut can be taken.
    pub fn has_any(&self) -> bool {
        !self.0.is_empty()
    }

    /// The second latest of them and of this server's `own`.
    pub fn time(&self, now: Instant, own: u64) -> u64 {
        let others = self.0.values().map(|&clock| advanced(clock, now));
        others.fold((own, 0), |(first, second), time| (first.max(time), second.max(first.min(time)))).1
    }
}

/// The time of a cut for which the clock is not past the last cut's, as after it was set back. Each is given with its steady time.
///
/// It is a millisecond later, so that a time still names one cut. But it gains only one in every two, so the clock catches up.
pub(crate) fn creep([last, last_steady]: [u64; 2], [clock, steady]: [u64; 2]) -> Option<u64> {
    (clock <= last && steady / 2 > last_steady / 2).then_some(last + 1)
}

fn advanced((time, then): (u64, Instant), now: Instant) -> u64 {
    time + (now - then).as_millis() as u64
}

/// This server's clock, in milliseconds since 1970.
pub fn own_clock(io: &dyn Io) -> u64 {
    io.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_was_set_back_catches_up_with_the_time_however_many_cuts_there_are() {
        for cuts_per_millisecond in [1, 5] {
            let mut last = [100, 0];
            for now in (1..=201).flat_map(|now| vec![now; cuts_per_millisecond]) {
                last = [creep(last, [now, now]).unwrap_or(now).max(last[0]), now];
            }
            assert_eq!(last[0], 201);
        }
        assert_eq!(creep([100, 0], [10, 2]), Some(101));
    }
}
