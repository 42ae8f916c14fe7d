//! The cores that a host's nodes share: how long they have been idle, and whether a node has claimed them.
//!
//! A claim is a shared lock on the folder of the host's sockets. It touches no disk, and ends with its process.

use std::{
    cell::OnceCell,
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::{
    fs::{FlockOperation, fcntl_lock},
    param::clock_ticks_per_second,
    process::{FlockType, fcntl_getlk},
    thread::{CpuSet, sched_getaffinity},
    time::{ClockId, clock_gettime},
};

pub(super) struct Cores {
    /// How many the process may use while it is not pinned, and on which it may run. A quota makes the first fewer.
    pub(super) count: usize,
    own: CpuSet,
    counter: OnceCell<IdleCounter>,
    folder: Option<File>,
}

/// Where the idle time is read.
enum IdleCounter {
    /// In `/proc/uptime`, which is far cheaper to read than `/proc/stat`.
    Machine,
    OwnCores,
    /// It is what the process's cgroup has left of its quota, by this file.
    Quota(PathBuf),
}

impl Cores {
    pub(super) fn new(sockets: &Path) -> Cores {
        Cores {
            count: std::thread::available_parallelism().map_or(1, usize::from),
            own: sched_getaffinity(None).unwrap_or_default(),
            counter: OnceCell::new(),
            folder: File::open(sockets).ok(),
        }
    }

    pub(super) fn claim(&self, is_claimed: bool) {
        use FlockOperation::{NonBlockingLockShared, NonBlockingUnlock};
        let operation = if is_claimed { NonBlockingLockShared } else { NonBlockingUnlock };
        self.folder.iter().for_each(|folder| _ = fcntl_lock(folder, operation));
    }

    /// By any other process.
    pub(super) fn are_claimed(&self) -> bool {
        self.folder.as_ref().is_some_and(|it| matches!(fcntl_getlk(it, &FlockType::WriteLock.into()), Ok(Some(_))))
    }

    pub(super) fn idle_time(&self) -> Option<Duration> {
        match self.counter.get_or_init(|| self.find_counter()) {
            IdleCounter::Machine => {
                let seconds = fs::read_to_string("/proc/uptime").ok()?.split_whitespace().nth(1)?.parse().ok()?;
                Duration::try_from_secs_f64(seconds).ok()
            }
            IdleCounter::OwnCores => {
                let stat = fs::read_to_string("/proc/stat").ok()?;
                let own = idle_ticks(&stat).filter(|&(core, _)| self.has(core)).map(|(_, ticks)| ticks);
                Some(Duration::from_secs(own.sum()) / clock_ticks_per_second() as u32)
            }
            IdleCounter::Quota(file) => {
                let stat = fs::read_to_string(file).ok()?;
                let used = stat.lines().find_map(|line| line.strip_prefix("usage_usec "))?.parse().ok()?;
                let allowed = Duration::try_from(clock_gettime(ClockId::Monotonic)).ok()? * self.count as u32;
                allowed.checked_sub(Duration::from_micros(used))
            }
        }
    }

    fn has(&self, core: usize) -> bool {
        core < CpuSet::MAX_CPU && self.own.is_set(core)
    }

    fn find_counter(&self) -> IdleCounter {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let groups = read("/proc/self/cgroup");
        let group = groups.lines().find_map(|line| line.strip_prefix("0::"));
        match group.map(|group| PathBuf::from(format!("/sys/fs/cgroup{group}/cpu.stat"))) {
            Some(file) if self.count < self.own.count() as usize && file.exists() => IdleCounter::Quota(file),
            _ if idle_ticks(&read("/proc/stat")).all(|(core, _)| self.has(core)) => IdleCounter::Machine,
            _ => IdleCounter::OwnCores,
        }
    }
}

/// Each core in the text of `/proc/stat`, with the ticks in which it was idle or waited for a disk.
fn idle_ticks(stat: &str) -> impl Iterator<Item = (usize, u64)> {
    stat.lines().filter_map(|line| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        Some((fields.next()?.parse().ok()?, fields.skip(3).take(2).flat_map(str::parse::<u64>).sum()))
    })
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn the_sum_of_all_cores_is_no_core() {
        let stat = "cpu  9 9 9 70 3 9\ncpu0 1 2 3 40 1 6\ncpu17 1 2 3 30 2 6\nintr 5 0 0 0 0\n";
        assert_eq!(Vec::from_iter(idle_ticks(stat)), [(0, 41), (17, 32)]);
    }

    /// It runs itself as the other process.
    #[test]
    fn another_process_sees_a_claim_for_as_long_as_it_lasts() {
        const FOLDER: &str = "CUTWATER_TEST_CLAIMED_FOLDER";
        if let Some(folder) = std::env::var_os(FOLDER) {
            return assert!(Cores::new(Path::new(&folder)).are_claimed());
        }
        let folder = tempfile::tempdir().unwrap();
        let cores = Cores::new(folder.path());
        for is_claimed in [false, true, false] {
            cores.claim(is_claimed);
            let mut other = Command::new(std::env::current_exe().unwrap());
            other.arg("another_process_sees_a_claim_for_as_long_as_it_lasts").env(FOLDER, folder.path());
            assert_eq!(other.output().unwrap().status.success(), is_claimed);
        }
    }
}
