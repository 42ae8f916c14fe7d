//! The room that a gateway has for the streams of all tenants together.
//!
//! The less is left, the fewer a tenant may have. So those who have many are refused first, and while there is any room
//! a tenant gets its first few. No stream is ever ended for the sake of another.

use std::time::Duration;

use cutwater_shell::Moment;

use crate::{Code, Refusal};

/// A tenant may have so many streams for each that there is still room for. On its own it gets eight ninths.
const HELD_PER_FREE: usize = 8;
/// The log is told no more often than this that streams are refused.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Room {
    streams: usize,
    free: usize,
    quiet_until: Moment,
}

impl Room {
    pub(super) fn new(streams: usize) -> Room {
        Room { streams, free: streams, quiet_until: Moment::START }
    }

    /// Takes the room for one more stream of a tenant that holds so many.
    pub(super) fn take(&mut self, held: usize, now: Moment) -> Result<(), Refusal> {
        if held / HELD_PER_FREE < self.free {
            self.free -= 1;
            return Ok(());
        }
        let Room { streams, free, .. } = *self;
        if now >= self.quiet_until {
            self.quiet_until = now + WARNING_INTERVAL;
            tracing::warn!(streams, free, "refusing streams; add gateways, or give them more open files and memory");
        }
        Err(if held > streams / 2 {
            Code::TooManyStreams.because("this tenant has most of the streams that fit this gateway; close some")
        } else {
            Code::Unavailable.because("this gateway is short of room for streams; try another")
        })
    }

    pub(super) fn give_back(&mut self) {
        self.free += 1;
    }
}
