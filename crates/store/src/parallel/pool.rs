//! The process's pool of threads for large steps.
//!
//! Hundreds of programs share a host, and most never have a large step. So the pool is started by the first that needs
//! it, and ends once it has been idle for a moment. A process at rest has none of its threads, nor their memory.
//!
//! Threads inherit the niceness of the one that starts them, and cannot shed it. So callers of each niceness have a pool.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock, Mutex},
    thread,
    time::{Duration, Instant},
};

use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::{
    process::{getpid, getpriority_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use crate::{parallel::MAX_THREADS, ulimit::ulimit};

/// The pool ends when it has had no work for between once and twice this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// Each cut wakes hundreds of programs for a moment, even on a host that is half idle. So cores that were idle count as such for this long.
const IDLE_MEMORY: Duration = Duration::from_millis(50);
/// Under a `ulimit`, it has a thread for each so many bytes of that. Their stacks then take a sixteenth.
const ULIMIT_PER_THREAD: u64 = 32 << 20;

/// The cores that the process had when it made its first evaluator. A thread that starts the pool later may have been
/// pinned to a few of them.
static CORES: LazyLock<(usize, Option<CpuSet>)> =
    LazyLock::new(|| (thread::available_parallelism().map_or(1, usize::from), sched_getaffinity(None).ok()));

/// By niceness: the pool, and when it was last given work.
static POOLS: Mutex<BTreeMap<i32, (Arc<ThreadPool>, Instant)>> = Mutex::new(BTreeMap::new());

/// How many threads the pool has while it runs.
pub(crate) fn threads() -> usize {
    let affordable = ulimit().map_or(usize::MAX, |bytes| (bytes / ULIMIT_PER_THREAD).max(1) as usize);
    CORES.0.min(MAX_THREADS).min(affordable)
}

/// How many of the process's cores no other thread of the host wants, now or at a recent call. If that is unknown, all.
pub(crate) fn spare_cores() -> usize {
    static MOST: Mutex<Option<(usize, Instant)>> = Mutex::new(None);
    let runnable = || std::fs::read_to_string("/proc/loadavg").ok()?.split([' ', '/']).nth(3)?.parse::<u32>().ok();
    let spare = |(runnable, cores): (u32, CpuSet)| (cores.count() + 1).saturating_sub(runnable) as usize;
    let now = runnable().zip(CORES.1).map_or(CORES.0, spare);
    let mut most = MOST.lock().expect("no panic under the lock");
    most.take_if(|(cores, seen)| *cores <= now || seen.elapsed() >= IDLE_MEMORY);
    most.get_or_insert_with(|| (now, Instant::now())).0
}

/// Whether the calling thread has a lower priority than its process, as the jobs of a standby that nobody reads have.
pub fn is_in_background() -> bool {
    getpriority_process(None).ok() > getpriority_process(Some(getpid())).ok()
}

/// The caller's pool, which is started if need be. `None` if the host refuses the threads.
pub(crate) fn get() -> Option<Arc<ThreadPool>> {
    let niceness = getpriority_process(None).unwrap_or(0);
    let mut pools = POOLS.lock().expect("no panic under the lock");
    let pool = pools.remove(&niceness).map(|(pool, _)| pool).or_else(|| start(niceness))?;
    pools.insert(niceness, (pool.clone(), Instant::now()));
    Some(pool)
}

fn start(niceness: i32) -> Option<Arc<ThreadPool>> {
    let unpin = |_| CORES.1.iter().for_each(|cores| _ = sched_setaffinity(None, cores));
    let pool = ThreadPoolBuilder::new().num_threads(threads()).thread_name(|_| "engine".into()).start_handler(unpin);
    let pool = pool.build().ok()?;
    thread::Builder::new().spawn(move || end_when_idle(niceness)).ok()?;
    Some(Arc::new(pool))
}

fn end_when_idle(niceness: i32) {
    loop {
        thread::sleep(IDLE_TIMEOUT);
        let mut pools = POOLS.lock().expect("no panic under the lock");
        let (pool, used) = &pools[&niceness];
        if Arc::strong_count(pool) == 1 && used.elapsed() >= IDLE_TIMEOUT {
            pools.remove(&niceness);
            return;
        }
    }
}
