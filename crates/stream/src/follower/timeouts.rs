//! How long a follower waits, and how often it probes.

use std::time::Duration;

use crate::frame::BUSY_INTERVAL;

/// How long a follower waits for the copy that it reads.
pub(super) struct Timeout {
    /// After this long without a frame, and again each time that it passes, the other copies are probed.
    pub(super) silence: Duration,
    /// How much later than at another copy a cut may come.
    pub(super) grace: Duration,
}

pub(super) const NORMAL_TIMEOUT: Timeout =
    Timeout { silence: Duration::from_millis(200), grace: Duration::from_millis(150) };
pub(super) const SHORT_TIMEOUT: Timeout =
    Timeout { silence: Duration::from_millis(70), grace: Duration::from_millis(30) };
/// The short timeouts apply for this long after a cut that came within their silence of the one before. That gives a
/// standby, which is a batch behind, the time to get ahead.
pub(super) const SHORT_TIMEOUT_LASTS: Duration = Duration::from_millis(300);
/// Fewer rows than this do not end a flow. Their progress follows at once, unless the copy has been cut off in between.
pub(super) const SMALL_CUT_BYTES: usize = 4 << 10;
/// For this long after a flow, a copy has only the short grace to answer a probe.
pub(super) const RESPONSE_EXPECTED: Duration = Duration::from_millis(800);
/// A silence is at least twice the mean interval between cuts, but never need be longer than this. An idle cluster's cuts come sooner.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(1);
/// The latest interval is one part in so many of that mean, as in TCP's smoothed round trip (RFC 6298).
pub(super) const INTERVAL_PARTS: u32 = 8;
/// The same while a standby's batches flow. Each stands for many cuts, so the mean would be seconds late in falling after a lull.
pub(super) const BATCH_INTERVAL_PARTS: u32 = 2;
/// A standby stops batching once it has been read for this long. Readers that only avoid a stall have gone back by then.
pub(super) const READ_FOR_LONG: Duration = Duration::from_secs(1);
/// A copy counts as busy for this long after it has said so.
pub(super) const BUSY_LASTS: Duration = BUSY_INTERVAL.saturating_mul(3);
/// Its grace meanwhile, unless its reader is a standby.
pub(super) const BUSY_GRACE: Duration = Duration::from_secs(1);
/// On crowded hosts, a standby that nobody reads allows this to any copy that answers its probes.
pub(super) const ANSWERING_GRACE: Duration = Duration::from_secs(2);
/// Once a copy has been out of reach for this long, the others are woken.
pub(super) const WAKE_AFTER: Duration = Duration::from_millis(300);
/// The other copies are probed this often even without silence, which finds a copy that sends but lags.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// But only this often while fewer than so many cuts come in between. Probes would be most of an idle cluster's packets.
pub(super) const QUIET_PROBE_INTERVAL: Duration = Duration::from_secs(20);
pub(super) const QUIET_CUTS: u64 = 50;
/// And this often while the copy being read is late, or is not the preferred one.
pub(super) const SHORT_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The grace period shrinks to [`LATE`] once a copy has been later than that so many times in a row.
pub(super) const LATE_ROUNDS: u32 = 3;
/// The grace period doubles with each failover that brought no cut, this many times at most. A copy may send nothing
/// for long while it filters a large cut for this reader, and every failover restarts that work.
pub(super) const GRACE_DOUBLINGS: u32 = 10;
/// The only copy that still has the next cut is given up after this long without a frame. The reader must then load again.
pub(super) const ONLY_COPY_SILENCE: Duration = Duration::from_secs(10);
/// The backoff before reconnecting once every copy has closed its link. It doubles up to `LONGEST_RETRY`.
pub(super) const FIRST_RETRY: Duration = Duration::from_millis(20);
pub(super) const LONGEST_RETRY: Duration = Duration::from_millis(500);
