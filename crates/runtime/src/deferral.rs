//! Lets a standby copy that nobody reads defer its work while its host is busy with a storm.
//!
//! A storm reaches both copies of a node at about the same time, and doubles the demand for cores just when tenants are
//! waiting. A low priority helps little: hardware threads share a core whatever their priorities, and all share the
//! memory. So the standby works only after a window in which a good part of the host's cores was idle. The windows have
//! random lengths, or hundreds of standbys would find the host idle at the same moment, and fill it together.
//!
//! It always defers large work in that way. While a copy that is read has large work, and so *claims* the host's cores, it
//! *rests*: it defers small work too, of which a wide storm has much.
//!
//! If a first copy has stalled, all that depends on it waits, the host falls idle, and the standby goes on. It also goes
//! on as soon as somebody reads it, and after `MAX_DEFERRAL` whatever the host does, though an evaluator at first on one core.
//! The time for which it has waited for a busy input counts towards that, or the deferrals of a chain of standbys would add up.
//! A storm that comes while it catches up with the last, as a restore does, has it rest again, for `SECOND_REST` in all.
//! Only the time of its results changes, never the results.

use std::{ops::Range, time::Duration};

use crate::{Instant, Io};

/// The host's idle time is measured over this long.
const WINDOW: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(400);
/// A host is busy while fewer than one in this many cores is idle.
const IDLE_SHARE: u32 = 3;
/// This long after a burst of large work began, none of it is deferred any more.
const MAX_DEFERRAL: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(4);
/// After that, it still yields for this long to claims that are new.
const SECOND_REST: Duration = Duration::from_millis(1500);
/// A standby that nobody reads waits this long for a busy one before it, which outlasts that one's deferral.
pub const STANDBY_BUSY_GRACE: Duration = MAX_DEFERRAL.end.saturating_mul(2);
/// So a standby on a healthy host may be this far behind its first copy.
pub const MAX_STANDBY_LAG: Duration = STANDBY_BUSY_GRACE.saturating_add(MAX_DEFERRAL.end);
/// For this much longer it may be throttled. After that a standby that needs several cores catches up all the same.
const MAX_THROTTLING: Duration = Duration::from_secs(8);
/// A burst is over once there has been no large work for this long.
const BURST_GAP: Duration = Duration::from_secs(1);
/// A claim outlasts its work by this much, which bridges the way to the next hop.
const CLAIM_LINGER: Duration = Duration::from_millis(60);
/// Work that lasts longer is no storm, and claims nothing more.
const MAX_CLAIM: Duration = MAX_DEFERRAL.end;
/// A standby looks for claims at most this often.
const CLAIM_CHECK: Duration = Duration::from_millis(50);

/// Decides when one node does its large work.
#[derive(Default)]
pub struct Deferral {
    is_unread_standby: bool,
    burst: Option<Burst>,
    claim: Option<Claim>,
    /// When it last looked for the claims of others, and whether there were any.
    seen_claims: Option<(Instant, bool)>,
}

struct Claim {
    since: Instant,
    /// `NEVER` while the work goes on.
    until: Instant,
    is_held: bool,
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
    /// Whether it has seen that no cores were claimed, so that any later claim is for other work.
    has_seen_lull: bool,
    /// For how long it has rested since the deadline, counting up to this time.
    second_rest: (Duration, Instant),
}

impl Deferral {
    /// Says whether the node is a standby whose results nobody waits for. If so, its jobs also get a low priority.
    pub fn set_unread_standby(&mut self, io: &mut dyn Io, is_unread_standby: bool) {
        if std::mem::replace(&mut self.is_unread_standby, is_unread_standby) && !is_unread_standby {
            io.hurry_jobs();
        }
        io.set_background(is_unread_standby);
    }

    /// Whether it has been said to be one.
    pub fn is_unread_standby(&self) -> bool {
        self.is_unread_standby
    }

    /// Claims the host's cores while the node has large work and is read. Returns when to be called again.
    pub fn claim(&mut self, io: &mut dyn Io, has_large_work: bool) -> Instant {
        let (now, is_needed) = (io.now(), has_large_work && !self.is_unread_standby);
        if is_needed {
            self.claim.get_or_insert(Claim { since: now, until: now, is_held: false });
        }
        let Some(claim) = &mut self.claim else { return Instant::NEVER };
        claim.until = if is_needed { Instant::NEVER } else { claim.until.min(now + CLAIM_LINGER) };
        let end = claim.until.min(claim.since + MAX_CLAIM);
        if std::mem::replace(&mut claim.is_held, now < end) != (now < end) {
            io.claim_cores(now < end);
        }
        self.claim.take_if(|claim| now >= claim.until);
        if now < end { end } else { Instant::NEVER }
    }

    /// To be called before any work. Returns until when it has to wait, or `None` if it may go on.
    pub fn rest(&mut self, io: &mut dyn Io) -> Option<Instant> {
        if !self.is_unread_standby {
            return None;
        }
        let claimed_until = self.look_for_claims(io)?;
        self.defer(io).map(|until| until.min(claimed_until))
    }

    /// If others have claimed the cores, when it next looks.
    fn look_for_claims(&mut self, io: &mut dyn Io) -> Option<Instant> {
        let recent = self.seen_claims.filter(|&(checked, _)| io.now() < checked + CLAIM_CHECK);
        let (checked, are_claimed) =
            *self.seen_claims.insert(recent.unwrap_or_else(|| (io.now(), io.are_cores_claimed())));
        self.burst.iter_mut().for_each(|burst| burst.has_seen_lull |= !are_claimed);
        are_claimed.then_some(checked + CLAIM_CHECK)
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
        self.burst = Some(ongoing.or_else(|| Burst::begin(io))?);
        let (claimed_until, burst) = (self.look_for_claims(io), self.burst.as_mut()?);
        burst.last_seen = now;
        if now >= burst.deadline {
            return claimed_until.filter(|&until| burst.rests_again(io, until));
        }
        burst.observe_host(io)?.then_some(burst.window.end.min(burst.deadline))
    }

    /// To be called while its next cut waits for an input that is busy, and perhaps deferring too.
    pub fn note_wait(&mut self, io: &mut dyn Io) {
        self.defer(io);
    }

    /// Whether large work that is no longer deferred should keep to one core, as the host is still busy.
    pub fn is_throttled(&mut self, io: &mut dyn Io) -> bool {
        let end = |burst: &Burst| (burst.deadline + MAX_THROTTLING).min(burst.last_seen + BURST_GAP);
        let burst = self.burst.as_mut().filter(|burst| self.is_unread_standby && io.now() < end(burst));
        burst.and_then(|burst| burst.observe_host(io)) == Some(true)
    }
}

impl Burst {
    /// Whether it may still rest for a claim until some time, which is then counted.
    fn rests_again(&mut self, io: &mut dyn Io, until: Instant) -> bool {
        let (rested, counted) = self.second_rest;
        let rested = rested + (until - counted.max(io.now()).min(until));
        let rests = self.has_seen_lull && rested <= SECOND_REST && self.observe_host(io) == Some(true);
        if rests {
            self.second_rest = (rested, until);
        }
        rests
    }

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
        let (has_seen_lull, second_rest) = (false, (Duration::ZERO, now));
        Some(Burst { deadline, last_seen: now, window, idle_time, is_host_busy: true, has_seen_lull, second_rest })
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

    /// For how long a standby rests, while another node has large work for so long, and perhaps dies then.
    fn rests_for(is_host_busy: bool, work: Duration, dies: bool) -> Duration {
        let mut world = World::new(0);
        let [first, standby] = ["first", "standby"].map(|name| world.add(name, |_| Ok(Deferral::default())));
        world.set_host_busy(standby, is_host_busy);
        world.with(standby, |deferral: &mut Deferral, io| deferral.set_unread_standby(io, true));
        loop {
            let has_work = world.now() < work;
            if has_work || !dies {
                world.with(first, |deferral: &mut Deferral, io| deferral.claim(io, has_work));
            } else {
                world.kill(first);
            }
            if world.with(standby, |deferral: &mut Deferral, io| deferral.rest(io)).is_none() {
                return world.now();
            }
            world.run_for(Duration::from_millis(10));
        }
    }

    #[test]
    fn a_standby_rests_only_while_a_busy_hosts_cores_are_claimed_and_not_for_ever() {
        let (second, step) = (Duration::from_secs(1), Duration::from_millis(10));
        assert_eq!(rests_for(true, Duration::ZERO, false), Duration::ZERO);
        assert!((second + CLAIM_LINGER..second + CLAIM_LINGER + CLAIM_CHECK).contains(&rests_for(true, second, false)));
        assert!((second..=second + CLAIM_CHECK).contains(&rests_for(true, second, true)));
        assert!(rests_for(false, second, false) <= WINDOW.end + step);
        assert!((MAX_DEFERRAL.start..=MAX_DEFERRAL.end).contains(&rests_for(true, Duration::MAX, false)));
    }

    #[test]
    fn a_standby_that_catches_up_yields_to_later_storms_but_not_for_ever() {
        let mut world = World::new(0);
        let [first, standby] = ["first", "standby"].map(|name| world.add(name, |_| Ok(Deferral::default())));
        world.set_host_busy(standby, true);
        world.with(standby, |deferral: &mut Deferral, io| deferral.set_unread_standby(io, true));
        let (step, mut rested) = (Duration::from_millis(10), Duration::ZERO);
        while world.now() < MAX_STANDBY_LAG {
            let (is_storm, is_late) = (world.now().as_secs().is_multiple_of(2), world.now() >= MAX_DEFERRAL.end);
            world.with(first, |deferral: &mut Deferral, io| deferral.claim(io, is_storm));
            let is_deferred = world.with(standby, |deferral: &mut Deferral, io| deferral.defer(io)).is_some();
            rested += step * u32::from(is_late && is_deferred);
            world.run_for(step);
        }
        assert!((SECOND_REST / 4..=SECOND_REST).contains(&rested), "{rested:?}");
    }

    #[test]
    fn a_standby_that_has_waited_out_an_inputs_deferral_adds_none_of_its_own() {
        let mut world = World::new(0);
        let node = world.add("node", |_| Ok(Deferral::default()));
        world.set_host_busy(node, true);
        world.with(node, |deferral: &mut Deferral, io| deferral.set_unread_standby(io, true));
        while world.now() < MAX_DEFERRAL.end {
            world.with(node, |deferral: &mut Deferral, io| deferral.note_wait(io));
            world.run_for(WINDOW.start);
        }
        assert_eq!(world.with(node, |deferral: &mut Deferral, io| deferral.defer(io)), None);
    }

    #[test]
    fn only_an_unread_standby_on_a_busy_host_is_throttled_and_not_for_ever() {
        assert_eq!(phases(true, true), ["deferred", "throttled", "free"]);
        assert_eq!(phases(true, false), ["deferred", "free"]);
        assert_eq!(phases(false, true), ["free"]);
    }
}
