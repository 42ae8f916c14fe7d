//! Lets a standby copy that nobody reads defer large work while its host is busy.
//!
//! A storm reaches both copies of a node at about the same time, and doubles the demand for cores just when tenants are
//! waiting. A low priority helps little: hardware threads share a core whatever their priorities, and all share the
//! memory. So the standby works only after a window in which a good part of the host's cores was idle. The windows have
//! random lengths, or hundreds of standbys would find the host idle at the same moment, and fill it together.
//!
//! If a first copy has stalled, all that depends on it waits, the host falls idle, and the standby goes on. It also goes
//! on as soon as somebody reads it, and after `MAX_DEFERRAL` whatever the host does. Only the time of its results
//! changes, never the results.

use std::{ops::Range, time::Duration};

use crate::{Instant, Io};

/// The host's idle time is measured over this long.
const WINDOW: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(400);
/// A host is busy while fewer than one in this many cores is idle.
const IDLE_SHARE: u32 = 3;
/// This long after a burst of large work began, none of it is deferred any more.
const MAX_DEFERRAL: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(4);
/// A burst is over once there has been no large work for this long.
const BURST_GAP: Duration = Duration::from_secs(1);

/// Decides when one node does its large work.
#[derive(Default)]
pub struct Deferral {
    is_unread_standby: bool,
    burst: Option<Burst>,
}

struct Burst {
    deadline: Instant,
    /// When there was large work last.
    last_seen: Instant,
    window: Range<Instant>,
    /// The host's idle time at the start of the window.
    idle_time: Duration,
    /// Whether the host was busy in the window before. At first, that is assumed.
    is_host_busy: bool,
}

impl Deferral {
    /// Says whether the node is a standby whose results nobody waits for. If so, its jobs also get a low priority.
    pub fn set_unread_standby(&mut self, io: &mut dyn Io, is_unread_standby: bool) {
        self.is_unread_standby = is_unread_standby;
        io.set_background(is_unread_standby);
    }

    /// Starts some jobs at a low priority, whether it is such a standby or not.
    pub fn in_background(&self, io: &mut dyn Io, start: impl FnOnce(&mut dyn Io)) {
        io.set_background(true);
        start(io);
        io.set_background(self.is_unread_standby);
    }

    /// To be called whenever there is large work. Returns until when it has to wait, or `None` if it may go on.
    pub fn defer(&mut self, io: &mut dyn Io) -> Option<Instant> {
        let now = io.now();
        let ongoing = self.burst.take().filter(|burst| now - burst.last_seen < BURST_GAP);
        if !self.is_unread_standby {
            return None;
        }
        let burst = self.burst.insert(ongoing.or_else(|| Burst::begin(io))?);
        burst.last_seen = now;
        if now >= burst.deadline {
            return None;
        }
        if now >= burst.window.end {
            let idle_time = io.host_idle_time()?;
            let enough = (now - burst.window.start) * io.cores() as u32 / IDLE_SHARE;
            burst.is_host_busy = idle_time < burst.idle_time + enough;
            (burst.window, burst.idle_time) = (now..after(io, WINDOW), idle_time);
        }
        burst.is_host_busy.then_some(burst.window.end.min(burst.deadline))
    }
}

impl Burst {
    /// `None` if the host does not tell its idle time.
    fn begin(io: &mut dyn Io) -> Option<Burst> {
        let (now, idle_time) = (io.now(), io.host_idle_time()?);
        let (deadline, window) = (after(io, MAX_DEFERRAL), now..after(io, WINDOW));
        Some(Burst { deadline, last_seen: now, window, idle_time, is_host_busy: true })
    }
}

/// A time that is a random one of these durations from now.
fn after(io: &mut dyn Io, Range { start, end }: Range<Duration>) -> Instant {
    io.now() + start + Duration::from_nanos(io.random() % (end - start).as_nanos() as u64)
}
