//! The end of the role's lease on its catalog, as the HTTP threads see it.
//!
//! They compare it with the clocks themselves, since after a pause they may run before the role does.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use cutwater_runtime::Instant as RoleInstant;

/// If the cuts' time stands still for so long, the clocks were set back, and it is no longer theirs.
const STANDSTILL: Duration = Duration::from_millis(500);

pub(crate) struct Lease {
    origin: Instant,
    /// In milliseconds since the origin.
    until: AtomicU64,
    /// And since 1970, as the monotonic clock stands still while a machine is suspended.
    until_time: AtomicU64,
    /// The origin by the latest cut's time, in milliseconds since 1970, or 0 if that is unknown.
    origin_time: AtomicU64,
    /// The same by the latest cut that came under the lease. Any other may have been an old one.
    leased_origin_time: AtomicU64,
}

impl Lease {
    /// The time by the cuts, which no single wrong clock decides, or else this host's.
    pub(crate) fn agreed_time(&self, now: SystemTime) -> SystemTime {
        self.time_by(&self.origin_time, now)
    }

    /// The same, but by no cut that has come since the lease ran out, unless it runs again.
    pub(crate) fn leased_time(&self, now: SystemTime) -> SystemTime {
        self.time_by(if self.is_running() { &self.origin_time } else { &self.leased_origin_time }, now)
    }

    fn time_by(&self, origin_time: &AtomicU64, now: SystemTime) -> SystemTime {
        match origin_time.load(Ordering::Relaxed) {
            0 => now,
            origin => UNIX_EPOCH + Duration::from_millis(origin) + self.origin.elapsed(),
        }
    }

    /// The earlier and the later of that and this host's time.
    pub(crate) fn time_bounds(&self, now: SystemTime) -> (SystemTime, SystemTime) {
        let agreed = self.agreed_time(now);
        (now.min(agreed), now.max(agreed))
    }

    pub(crate) fn is_running(&self) -> bool {
        self.origin.elapsed() < Duration::from_millis(self.until.load(Ordering::Acquire))
    }

    /// The same, and by the time of day too. After a step of that clock, this fails until the next renewal.
    pub(crate) fn is_running_at(&self, now: SystemTime) -> bool {
        self.is_running() && now < UNIX_EPOCH + Duration::from_millis(self.until_time.load(Ordering::Acquire))
    }
}

/// The role's end of a [`Lease`].
pub(crate) struct LeasePublisher {
    pub(crate) lease: Arc<Lease>,
    published: RoleInstant,
    /// The role's clock began no later than this. Each of its readings may be old.
    role_start: Instant,
    /// The latest cut's time, and when the first cut with that time came.
    cut_time: (u64, Instant),
}

impl LeasePublisher {
    pub(crate) fn new() -> Self {
        let origin = Instant::now();
        let lease = Arc::new(Lease {
            origin,
            until: AtomicU64::new(0),
            until_time: AtomicU64::new(0),
            origin_time: AtomicU64::new(0),
            leased_origin_time: AtomicU64::new(0),
        });
        LeasePublisher { lease, published: RoleInstant::START, role_start: origin, cut_time: (0, origin) }
    }

    /// Takes the time of a cut that has just come, in milliseconds since 1970.
    pub(crate) fn note_cut(&mut self, time: u64) {
        let age = self.lease.origin.elapsed().as_millis() as u64;
        if time != self.cut_time.0 {
            self.cut_time = (time, Instant::now());
        }
        let origin = if self.cut_time.1.elapsed() < STANDSTILL { time.saturating_sub(age) } else { 0 };
        self.lease.origin_time.store(origin, Ordering::Relaxed);
        if self.lease.is_running() {
            self.lease.leased_origin_time.store(origin, Ordering::Relaxed);
        }
    }

    /// The catalog that it is for must have been published before.
    pub(crate) fn publish(&mut self, role_now: RoleInstant, until: RoleInstant) {
        if std::mem::replace(&mut self.published, until) == until {
            return;
        }
        let (time, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        self.role_start = self.role_start.min(now - (role_now - RoleInstant::START));
        let until = self.role_start + (until - RoleInstant::START);
        self.lease.until_time.store((time + (until - now)).as_millis() as u64, Ordering::Release);
        self.lease.until.store((until - self.lease.origin).as_millis() as u64, Ordering::Release);
    }
}
