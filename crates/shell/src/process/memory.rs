//! How much memory a process can count on: the machine's, or less if a control group that it is in has a limit.

use std::{fs, path::Path};

/// How many bytes of memory this process may use. Other processes may want the same ones.
pub fn memory_limit() -> usize {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = least_limit(&groups, Path::new("/sys/fs/cgroup")).unwrap_or(usize::MAX);
    limit.min((machine.totalram as usize).saturating_mul(machine.mem_unit as usize))
}

/// The least limit of the listed groups and of those that they are in, under either version of control groups.
fn least_limit(groups: &str, mount: &Path) -> Option<usize> {
    let files = groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
        ("", group) => Some((mount.to_owned(), group, "memory.max")),
        ("memory", group) => Some((mount.join("memory"), group, "memory.limit_in_bytes")),
        _ => None,
    });
    files
        .flat_map(|(root, group, file)| Path::new(group).ancestors().map(move |group| root.join(group).join(file)))
        .filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok())
        .min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_any_enclosing_group_holds() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in
            [("a/b/memory.max", "max\n"), ("a/memory.max", "7\n"), ("memory/memory.limit_in_bytes", "5\n")]
        {
            let file = mount.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, limit).unwrap();
        }
        assert_eq!(least_limit("0::/a/b\n", mount.path()), Some(7));
        assert_eq!(least_limit("4:memory:/seen/from/the/host\n0::/a/b\n", mount.path()), Some(5));
        assert_eq!(least_limit("1:cpu:/a\n0::/\n", mount.path()), None);
    }
}
