//! What a start can make no use of after damage. It may be the last copy of confirmed writes.
//!
//! So a start sets such files aside, where it would remove them. If the log turns out to lack nothing, as after a loss of power, they go
//! at once. Otherwise they stay until the server has caught up, and `recover` takes from them what is whole.

use std::{io, sync::MutexGuard};

use cutwater_runtime::{Disk, File, record};

use super::{EntryRange, LogFiles, archive};

/// What their names begin with. The file's size follows, and then the name that it had.
pub(super) const PREFIX: &str = "damaged.";
/// What follows that if it is only the end of the file.
const TAIL: &str = ".tail";
/// No record of an archive is longer, which bounds the search for the next one.
const LONGEST_RECORD: usize = 1 << 20;

impl LogFiles {
    pub(super) fn set_aside(&self, name: &str) -> io::Result<()> {
        let aside = format!("{PREFIX}{}.{name}", self.disk.open(name)?.size());
        self.disk.rename(name, &aside).map(|()| self.newly_set_aside().push(aside))
    }

    /// Copies what lies beyond an offset, if there is room, before the file is truncated there.
    pub(super) fn set_tail_aside(&self, name: &str, file: &dyn File, offset: u64) -> io::Result<()> {
        let size = file.size() - offset;
        if size == 0 || self.disk.check_room_to_compact(size).is_err() {
            return Ok(());
        }
        let aside = format!("{PREFIX}{size}.{name}{TAIL}");
        let copy = self.disk.create(&aside)?;
        self.newly_set_aside().push(aside);
        copy.append(&file.read(offset, size as usize)?).and_then(|()| copy.sync())
    }

    /// Removes what this start has set aside.
    pub(super) fn remove_newly_set_aside(&self) -> io::Result<()> {
        self.newly_set_aside().drain(..).try_for_each(|name| self.disk.remove(&name))
    }

    /// The parts of its archive that have been set aside, in order.
    pub(super) fn damaged_archives(&self) -> io::Result<Vec<String>> {
        let is_own =
            |it: &str| it.split('.').next() == Some(&self.log) && it.trim_end_matches(TAIL).ends_with(archive::KIND);
        let mut names = Vec::from_iter(self.disk.list()?.into_iter().filter(|name| original(name).is_some_and(is_own)));
        names.sort_by(|one, other| original(one).cmp(&original(other)));
        Ok(names)
    }

    fn newly_set_aside(&self) -> MutexGuard<'_, Vec<String>> {
        self.set_aside.lock().expect("no panic under the lock")
    }
}

/// Every range of entries that is whole in a file, whatever lies between them.
pub(super) fn whole_ranges(file: &dyn File) -> io::Result<impl Iterator<Item = EntryRange> + use<>> {
    let mut rest = file.read(0, file.size() as usize)?;
    let payloads = std::iter::from_fn(move || {
        let found = |at| Some(at).zip(record::check(&rest[at..], LONGEST_RECORD).ok()?);
        let (at, length) = (0..rest.len()).find_map(found)?;
        Some(rest.split_to(at + length).slice(at + record::HEADER_BYTES..))
    });
    Ok(payloads.filter_map(|payload| Some(archive::decode(payload).ok()?.0)))
}

/// Gives the whole files their names again, in a copy of a folder.
pub(crate) fn put_back(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list()?;
    let is_free = |it: &&str| !it.ends_with(TAIL) && !names.iter().any(|name| name == it);
    names.iter().try_for_each(|name| original(name).filter(is_free).map_or(Ok(()), |it| disk.rename(name, it)))
}

/// The server has caught up.
pub(crate) fn remove_all(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.starts_with(PREFIX)).try_for_each(|name| disk.remove(name))
}

fn original(name: &str) -> Option<&str> {
    Some(name.strip_prefix(PREFIX)?.split_once('.')?.1)
}
