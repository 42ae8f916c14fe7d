//! Lets a standby copy that nobody reads defer large work while its host is busy.
//!
//! A storm reaches both copies of a node at about the same time, and doubles the demand for cores just when tenants are
//! waiting. A low priority helps little: hardware threads share a core whatever their priorities, and all share the
//! memory. So the standby works only after a window in which a good part of the host's cores was idle. The windows have
//! random lengths, or hundreds of standbys would find the host idle at the same moment, and fill it together.
//!
//! If a first copy has stalled, all that depends on it waits, the host falls idle, and the standby goes on. It also goes
//! on as soon as somebody reads it, and after `MAX_DEFERRAL` whatever the host does, though an evaluator at first on one core.
//! Only the time of its results changes, never the results.

use std::{ops::Range, time::Duration};

use crate::{Instant, Io};

/// The host's idle time is measured over this long.
const WINDOW: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(400);
/// A host is busy while fewer than one in this many cores is idle.
const IDLE_SHARE: u32 = 3;
/// This long after a burst of large work began, none of it is deferred any more.
const MAX_DEFERRAL: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(4);
/// For this much longer it may be throttled. After that a standby that needs several cores catches up all the same.
const MAX_THROTTLING: Duration = Duration::from_secs(8);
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
        burst.observe_host(io)?.then_some(burst.window.end.min(burst.deadline))
    }

    /// Whether large work that is no longer deferred should keep to one core, as the host is still busy.
    pub fn is_throttled(&mut self, io: &mut dyn Io) -> bool {
        let end = |burst: &Burst| (burst.deadline + MAX_THROTTLING).min(burst.last_seen + BURST_GAP);
        let burst = self.burst.as_mut().filter(|burst| self.is_unread_standby && io.now() < end(burst));
        burst.and_then(|burst| burst.observe_host(io)) == Some(true)
    }
}

impl Burst {
    /// Begins the next window if that is due, and says whether the host was busy in the last.
    fn observe_host(&mut self, io: &mut dyn Io) -> Option<bool> {
        let now = io.now();
        if now >= self.window.end {
            let idle_time = io.host_idle_time()?;
            let enough = (now - self.window.start) * io.cores() as u32 / IDLE_SHARE;
            self.is_host_busy = idle_time < self.idle_time + enough;
            (self.window, self.idle_time) = (now..after(io, WINDOW), idle_time);
        }
        Some(self.is_host_busy)
    }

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Event, Fatal, Link, Role, simulated::World};

    impl Role for Deferral {
        fn handle(&mut self, _: &mut dyn Io, _: Link, _: Event) -> Result<(), Fatal> {
            Ok(())
        }

        fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
            Ok(Instant::NEVER)
        }
    }

    /// What becomes of large work that never ends, in order.
    fn phases(is_unread_standby: bool, is_host_busy: bool) -> Vec<&'static str> {
        let (mut world, mut phases) = (World::new(0), Vec::new());
        let node = world.add("node", |_| Ok(Deferral::default()));
        world.set_host_busy(node, is_host_busy);
        while world.now() < MAX_DEFERRAL.end + MAX_THROTTLING + BURST_GAP {
            phases.push(world.with(node, |deferral: &mut Deferral, io| {
                deferral.set_unread_standby(io, is_unread_standby);
                match deferral.defer(io) {
                    Some(_) => "deferred",
                    None if deferral.is_throttled(io) => "throttled",
                    None => "free",
                }
            }));
            world.run_for(WINDOW.start);
        }
        phases.dedup();
        phases
    }

    #[test]
    fn only_an_unread_standby_on_a_busy_host_is_throttled_and_not_for_ever() {
        assert_eq!(phases(true, true), ["deferred", "throttled", "free"]);
        assert_eq!(phases(true, false), ["deferred", "free"]);
        assert_eq!(phases(false, true), ["free"]);
    }
}
