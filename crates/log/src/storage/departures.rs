//! The logs that have left a folder for another set of servers.
//!
//! An empty file names each, with the generation in which it left. It is durable before anything is deleted, so no start takes what is left
//! for the log, and no earlier catalog begins the log anew. When the log comes back it gets another name, as the write-ahead
//! log may still have records from before, which would pass for signs of damage.

use std::{collections::BTreeMap, io};

use cutwater_runtime::Disk;

use super::{survey, suspect_rows};

const PREFIX: &str = "departed.";
const RETURNED: &str = "returned.";

/// Those that are gone, by their names.
pub(crate) fn read(disk: &dyn Disk) -> io::Result<BTreeMap<String, u64>> {
    read_under(disk, PREFIX)
}

/// The last departure of each log, even if it has come back.
pub(crate) fn read_all(disk: &dyn Disk) -> io::Result<BTreeMap<String, u64>> {
    Ok(read_under(disk, RETURNED)?.into_iter().chain(read(disk)?).collect())
}

fn read_under(disk: &dyn Disk, prefix: &str) -> io::Result<BTreeMap<String, u64>> {
    let parse = |name: &String| {
        let (log, generation) = name.strip_prefix(prefix)?.split_once('.')?;
        Some((log.to_owned(), generation.parse().ok()?))
    };
    Ok(disk.list_prefixed(prefix)?.iter().filter_map(parse).collect())
}

/// Records that a log has left, and deletes its files.
pub(crate) fn record(disk: &dyn Disk, log: &str, generation: u64) -> io::Result<()> {
    disk.open(&format!("{PREFIX}{log}.{generation}"))?;
    disk.sync_names()?;
    clear(disk, log)
}

/// Deletes the files of a log that has left.
pub(crate) fn clear(disk: &dyn Disk, log: &str) -> io::Result<()> {
    for prefix in ["", RETURNED, survey::STREAM, suspect_rows::PREFIX] {
        disk.list_prefixed(&format!("{prefix}{log}."))?.iter().try_for_each(|name| disk.remove(name))?;
    }
    Ok(())
}

/// Makes room for a log, if that has left before.
pub(crate) fn forget(disk: &dyn Disk, log: &str) -> io::Result<()> {
    for name in disk.list_prefixed(&format!("{PREFIX}{log}."))? {
        clear(disk, log)?;
        disk.sync_names()?;
        disk.rename(&name, &name.replacen(PREFIX, RETURNED, 1))?;
        disk.sync_names()?;
    }
    Ok(())
}
