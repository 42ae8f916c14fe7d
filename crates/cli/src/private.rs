//! Whatever Cutwater stores is for its owner alone: a data folder has every tenant's rows, and often the secret.
//!
//! One umask covers all that a command and its children make. What an earlier version or a copy has left open is closed at each start.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use rustix::{fs::Mode, process::umask};
use walkdir::WalkDir;

/// The permissions of the group and of others.
const SHARED: u32 = 0o077;
const STICKY: u32 = 0o1000;

/// Whatever the umask was.
pub fn make_new_files_private() {
    umask(Mode::from_raw_mode(SHARED));
}

/// Closes a folder, and all that lies in those of its `entries` that exist. It may have other files, which are left as they are.
/// So is a folder that is meant to be shared, like /tmp.
pub fn close_folder(folder: &Path, entries: impl IntoIterator<Item = impl AsRef<Path>>) {
    let walk = |entry: &Path| WalkDir::new(folder.join(entry)).follow_links(true).max_depth(2).into_iter().flatten();
    let inside = entries.into_iter().flat_map(|entry| walk(entry.as_ref())).map(walkdir::DirEntry::into_path);
    for path in [folder.to_owned()].into_iter().chain(inside) {
        if let Err(error) = close(&path) {
            tracing::warn!(%error, "other users of this machine may read {}", path.display());
        }
    }
}

fn close(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    let mode = metadata.permissions().mode();
    let is_open = mode & SHARED != 0 && mode & STICKY == 0 && (metadata.is_file() || metadata.is_dir());
    if is_open { fs::set_permissions(path, Permissions::from_mode(mode & !SHARED)) } else { Ok(()) }
}
