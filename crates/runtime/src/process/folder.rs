//! A folder that is held open.
//!
//! Its files are found through the descriptor, and not by the path. So if another folder takes its place, a process neither reads
//! some files of each, nor writes into one what it has read from the other.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, renameat, unlinkat};

pub(super) struct Folder {
    pub(super) handle: fs::File,
    /// Where it was when it was opened.
    pub(super) path: PathBuf,
}

impl Folder {
    /// Makes it if there is none.
    pub(super) fn open(path: &Path) -> io::Result<Folder> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        Ok(Folder { handle: fs::File::open(&path)?, path })
    }

    /// Fails if it is no longer at its path, where the next start would look for it.
    pub(super) fn check_in_place(&self) -> io::Result<()> {
        let (own, there) = (self.handle.metadata()?, fs::metadata(&self.path)?);
        if (own.dev(), own.ino()) == (there.dev(), there.ino()) {
            return Ok(());
        }
        Err(io::Error::other(format!("{} has been replaced while it was in use", self.path.display())))
    }

    pub(super) fn list(&self) -> io::Result<BTreeSet<String>> {
        let names = Dir::read_from(&self.handle)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name: &io::Result<String>| !matches!(name.as_deref(), Ok("." | ".."))).collect()
    }

    /// Opens a file to read and write, and makes it if there is none.
    pub(super) fn open_file(&self, name: &str) -> io::Result<fs::File> {
        self.open_with(name, OFlags::RDWR | OFlags::CREATE)
    }

    /// A descriptor that only keeps a file from being freed, and has its metadata.
    pub(super) fn hold(&self, name: &str) -> io::Result<fs::File> {
        self.open_with(name, OFlags::PATH | OFlags::NOFOLLOW)
    }

    pub(super) fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.handle, from, &self.handle, to)?)
    }

    pub(super) fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.handle, name, AtFlags::empty())?)
    }

    fn open_with(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        Ok(openat(&self.handle, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, process::FileDisk};

    #[test]
    fn a_folder_that_takes_the_place_of_a_roles_is_noticed_and_neither_read_nor_changed() {
        let root = tempfile::tempdir().unwrap();
        let [path, other, aside] = ["node", "other", "aside"].map(|name| root.path().join(name));
        for (folder, text) in [(&path, "own"), (&other, "not")] {
            fs::create_dir(folder).unwrap();
            ["a", "b"].into_iter().for_each(|name| fs::write(folder.join(name), text).unwrap());
        }
        let disk = FileDisk::for_role(&path).unwrap();
        fs::rename(&path, &aside).and_then(|()| fs::rename(&other, &path)).unwrap();

        assert_eq!(disk.open("a").unwrap().read(0, 3).unwrap(), "own");
        disk.create("c").and_then(|_| disk.rename("c", "a")).and_then(|()| disk.remove("b")).unwrap();
        assert!(disk.sync_names().unwrap_err().to_string().contains("replaced") && disk.list().is_err());
        assert_eq!(FileDisk::open(&path).unwrap().list().unwrap(), ["a", "b"]);
        assert_eq!(fs::read(path.join("a")).unwrap(), b"not");
    }
}
