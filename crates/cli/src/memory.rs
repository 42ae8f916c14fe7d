//! How much memory this process has, and may have, and whether earlier ones have run out of it.

use std::{fs, io, path::Path, sync::OnceLock};

use cutwater_query::{Gauge, Memory, Reading};
use rustix::process::{Resource, getrlimit};
use signal_hook::{consts::SIGABRT, low_level::pipe};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// A file in a node's folder, with a byte for each of its processes that has aborted.
const ABORTS_FILE: &str = "aborts";

/// Its length when this process started.
static ABORTS: OnceLock<u64> = OnceLock::new();

/// The lower of `ulimit -d` and `-v`. Both count what is mapped, whether it is used or not.
pub fn ulimit() -> Option<u64> {
    [Resource::Data, Resource::As].into_iter().filter_map(|resource| getrlimit(resource).current).min()
}

/// What is resident, and what the machine and this process's cgroups have free, counting the cache of files.
pub fn of_host() -> Option<Memory> {
    let (mut system, me) = (System::new().ok()?, sysinfo::Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let wanted = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, wanted);
    let process = system.process(me);
    let of_groups = process.and_then(|it| it.cgroup_limits()).map(|it| it.total_memory.saturating_sub(it.rss));
    let spare = system.available_memory().min(of_groups.unwrap_or(u64::MAX));
    Some(Memory { used: process.map_or(0, |process| process.memory()), spare })
}

/// The same, within its [`ulimit`].
pub fn of_process() -> Option<Memory> {
    let Memory { used, spare } = of_host()?;
    Some(Memory { used, spare: ulimit().map_or(spare, |limit| spare.min(limit.saturating_sub(used))) })
}

/// The gauge for the node with this folder. A process that runs out of memory either aborts, as an allocation fails, or is killed by the kernel.
pub fn gauge(dir: &Path) -> Gauge {
    ABORTS.get_or_init(|| {
        count_aborts(dir).inspect_err(|error| tracing::warn!(%error, "cannot count its aborts")).unwrap_or(0)
    });
    || Some(Reading { memory: of_process()?, ends: ABORTS.get()? + kernel_kills().unwrap_or(0) })
}

/// Returns those so far, and has this process add its own.
fn count_aborts(dir: &Path) -> io::Result<u64> {
    let file = fs::File::options().create(true).append(true).open(dir.join(ABORTS_FILE))?;
    let earlier = file.metadata()?.len();
    pipe::register(SIGABRT, file)?;
    Ok(earlier)
}

/// How many processes the kernel has killed since it started, for lack of memory in the host or in any cgroup.
fn kernel_kills() -> Option<u64> {
    fs::read_to_string("/proc/vmstat").ok()?.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}
