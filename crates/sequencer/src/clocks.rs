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

fn advanced((time, then): (u64, Instant), now: Instant) -> u64 {
    time + (now - then).as_millis() as u64
}

/// This server's clock, in milliseconds since 1970.
pub fn own_clock(io: &dyn Io) -> u64 {
    io.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
