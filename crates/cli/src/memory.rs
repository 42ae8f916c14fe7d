//! How much memory this process has, and may have.

use cutwater_query::Memory;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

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
