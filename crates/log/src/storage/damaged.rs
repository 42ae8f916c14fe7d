//! What a start can make no use of after damage. It may be the last copy of confirmed writes.
//!
//! So a start sets such files aside, where it would remove them. If the log turns out to lack nothing, as after a loss of power, they go
//! at once. Otherwise they stay until the server has caught up, and `recover` takes from them what is whole.

use std::{io, sync::MutexGuard};

use bytes::Bytes;
use cutwater_runtime::{Disk, File, record};
use cutwater_topology::Publisher;

use super::{EntryRange, LogFiles, Wal, archive, wal, wal_file};

/// What their names begin with. The file's size follows, and then the name that it had.
pub(super) const PREFIX: &str = "damaged.";
/// What follows that if it is only the end of the file.
const TAIL: &str = ".tail";
/// No record of an archive or a write-ahead log is longer, and hardly one of a snapshot. It bounds only the search after damage.
const LONGEST_RECORD: usize = 2 << 20;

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

    /// Whether any of its files has been set aside.
    pub(crate) fn has_damaged_files(&self) -> io::Result<bool> {
        Ok(self
            .disk
            .list_prefixed(PREFIX)?
            .iter()
            .any(|name| original(name).and_then(|it| it.split('.').next()) == Some(&self.log)))
    }

    /// The parts of its archive that have been set aside, in order.
    pub(super) fn damaged_archives(&self) -> io::Result<Vec<String>> {
        Ok(self.list_with_damaged(archive::KIND)?.into_iter().filter(|name| name.starts_with(PREFIX)).collect())
    }

    /// Its files of one kind, with those that have been set aside, in order.
    pub(super) fn list_with_damaged(&self, kind: &str) -> io::Result<Vec<String>> {
        let plain = |name: &String| original(name).unwrap_or(name).to_owned();
        let is_own = |it: String| it.split('.').next() == Some(&self.log) && it.trim_end_matches(TAIL).ends_with(kind);
        let names = [self.list_all()?, self.disk.list_prefixed(PREFIX)?].concat();
        let mut names = Vec::from_iter(names.into_iter().filter(|name| is_own(plain(name))));
        names.sort_by_key(plain);
        Ok(names)
    }

    fn newly_set_aside(&self) -> MutexGuard<'_, Vec<String>> {
        self.set_aside.lock().expect("no panic under the lock")
    }
}

/// Shows `take` every whole range in some replicas' archives, again and again until it takes none.
pub(crate) fn offer_archives(
    replicas: &[LogFiles],
    mut take: impl FnMut(EntryRange) -> io::Result<bool>,
) -> io::Result<()> {
    let mut has_taken = true;
    while std::mem::take(&mut has_taken) {
        for files in replicas {
            for name in files.list_with_damaged(archive::KIND)? {
                for range in whole_ranges(&*files.disk.open(&name)?)? {
                    has_taken |= take(range)?;
                }
            }
        }
    }
    Ok(())
}

/// Every range of a log that is whole in a replica's write-ahead log. They need not have been committed.
pub(crate) fn ranges_written_ahead(
    replica: &LogFiles,
    is_its: impl Fn(Publisher) -> bool,
) -> io::Result<Vec<EntryRange>> {
    let (files, mut ranges) = (LogFiles::new(replica.disk.clone(), Wal::NAME.to_owned()), Vec::new());
    for name in files.list_with_damaged(wal::KIND)? {
        let records = whole_records(&*files.disk.open(&name)?)?.filter_map(|it| wal_file::decode(&name, &it).ok());
        ranges.extend(records.filter(|(log, ..)| is_its(*log)).map(|(.., range)| range));
    }
    Ok(ranges)
}

/// Every range of entries that is whole in a file, whatever lies between them.
pub(super) fn whole_ranges(file: &dyn File) -> io::Result<impl Iterator<Item = EntryRange> + use<>> {
    Ok(whole_records(file)?.filter_map(|payload| Some(archive::decode(payload).ok()?.0)))
}

/// Likewise the payload of every record.
pub(super) fn whole_records(file: &dyn File) -> io::Result<impl Iterator<Item = Bytes> + use<>> {
    let mut rest = file.read(0, file.size() as usize)?;
    Ok(std::iter::from_fn(move || {
        let longest = |at| if at == 0 { record::MAX_BYTES } else { LONGEST_RECORD };
        let found = |at| Some(at).zip(record::check(&rest[at..], longest(at)).ok()?);
        let (at, length) = (0..rest.len()).find_map(found)?;
        Some(rest.split_to(at + length).slice(at + record::HEADER_BYTES..))
    }))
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
