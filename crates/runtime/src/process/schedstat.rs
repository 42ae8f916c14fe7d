//! What Linux's scheduler has counted of a thread and of its process; see `Documentation/scheduler/sched-stats.rst`.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use rustix::time::{ClockId, clock_gettime};

use crate::CpuWait;

/// Kept open, as finding the file costs more than reading it.
pub(super) struct SchedulerStats(File);

impl SchedulerStats {
    /// Those of the calling thread, if the kernel keeps any.
    pub(super) fn open() -> Option<Self> {
        File::open("/proc/thread-self/schedstat").ok().map(SchedulerStats)
    }

    /// For how long the thread has waited in a run queue.
    pub(super) fn run_delay(&self) -> Option<CpuWait> {
        let mut line = [0; 64];
        let length = self.0.read_at(&mut line, 0).ok()?;
        let mut numbers = str::from_utf8(&line[..length]).ok()?.split_whitespace().skip(1).flat_map(str::parse);
        Some(CpuWait { time: Duration::from_nanos(numbers.next()?), count: numbers.next()? })
    }
}

/// For how long the threads of this process have run.
pub(super) fn process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
