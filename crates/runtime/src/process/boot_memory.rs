//! A page of memory that outlasts its process and not the machine's boot: a file under [`root`], named after the node's folder.
//!
//! One process at a time has it, by a lock, so whoever reads it knows that the writer has ended. No other user can write it.

use std::{
    fs::{DirBuilder, File},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags, fstatfs, open, openat},
    process::geteuid,
};
use sha2::{Digest, Sha256};

use crate::record;

const SHARED_MEMORY: &str = "/dev/shm";
const TMPFS_MAGIC: i64 = 0x0102_1994;
const PAGE_BYTES: usize = 4096;
const PRIVATE: u32 = 0o700;
const PERMISSIONS: u32 = 0o777;

/// The folder that systemd gives a service, as it may clear that one's shared memory whenever it stops.
pub(super) fn root() -> PathBuf {
    let given = std::env::var_os("RUNTIME_DIRECTORY").and_then(|paths| std::env::split_paths(&paths).next());
    given.unwrap_or_else(|| SHARED_MEMORY.into())
}

pub(super) struct BootMemory(File);

impl BootMemory {
    /// That of the node with this `folder`. It has all its room from here on.
    pub(super) fn open(root: &Path, folder: &Path) -> io::Result<BootMemory> {
        let (user, flags) = (geteuid().as_raw(), OFlags::NOFOLLOW | OFlags::CLOEXEC);
        let path = root.join(format!("cutwater-{user}"));
        DirBuilder::new().mode(PRIVATE).create(&path).ok();
        let own = File::from(open(&path, flags | OFlags::DIRECTORY, Mode::empty())?);
        let found = own.metadata()?;
        if found.uid() != user || found.mode() & PERMISSIONS != PRIVATE {
            return Err(io::Error::other(format!("{} is open to another user", path.display())));
        }
        if i128::from(fstatfs(&own)?.f_type) != TMPFS_MAGIC.into() {
            return Err(io::Error::other(format!("{} is not in memory", path.display())));
        }
        let digest = Sha256::digest(folder.as_os_str().as_bytes());
        let name = String::from_iter(digest.iter().map(|byte| format!("{byte:02x}")));
        let file = File::from(openat(&own, name, flags | OFlags::RDWR | OFlags::CREATE, Mode::RUSR | Mode::WUSR)?);
        file.try_lock()?;
        if file.metadata()?.len() < PAGE_BYTES as u64 {
            file.write_all_at(&[0; PAGE_BYTES], 0)?;
        }
        Ok(BootMemory(file))
    }

    /// What was last written, unless that is torn.
    pub(super) fn read(&self) -> Option<Vec<u8>> {
        let mut page = [0; PAGE_BYTES];
        self.0.read_exact_at(&mut page, 0).ok()?;
        Some(record::read_next(&mut &page[..], PAGE_BYTES).ok()?.into())
    }

    pub(super) fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let mut page = Vec::with_capacity(record::HEADER_BYTES + bytes.len());
        record::put(&mut page, bytes);
        assert!(page.len() <= PAGE_BYTES, "a note fits in a page");
        self.0.write_all_at(&page, 0)
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn a_note_is_read_only_for_its_folder_once_its_writer_is_gone_and_where_no_other_user_can_write() {
        let root = tempfile::tempdir_in(SHARED_MEMORY).unwrap();
        let open = |folder: &str| BootMemory::open(root.path(), Path::new(folder));
        let writer = open("a").unwrap();
        [&b"a long note"[..], b"short"].into_iter().for_each(|note| writer.write(note).unwrap());
        assert!(open("a").is_err() && open("b").unwrap().read().is_none_or(|note| note.is_empty()));
        writer.0.unlock().unwrap();
        assert_eq!(open("a").unwrap().read().unwrap(), b"short");

        let own = fs::read_dir(&root).unwrap().next().unwrap().unwrap().path();
        fs::set_permissions(own, fs::Permissions::from_mode(0o702)).unwrap();
        assert!(open("c").is_err());
    }
}
