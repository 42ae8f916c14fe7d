//! What a program's process does for the sake of its images.

use std::{
    fs,
    io::Read,
    panic,
    path::PathBuf,
    sync::{LazyLock, OnceLock},
};

use cutwater_program::{Imaging, Room, discard_images};
use cutwater_runtime::{Disk, Secrets, process::FileDisk};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// Has this process hash as the others of its cluster do, and discard the images in its folder if it panics. Its tables may be the cause.
pub fn prepare(rules: u64, secrets: &Secrets, folder: PathBuf) -> Imaging {
    cutwater_store::table::hash::seed(Some(xxh3_64(&Sha256::digest([b"hash tables", &secrets.current[..]].concat()))));
    NODES.get_or_init(|| folder.join(".."));
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        _ = FileDisk::open(&folder).and_then(|disk| discard_images(&disk));
        report(panic);
    }));
    Imaging { folder_of, ..Imaging::new(rules, || *BUILD, room) }
}

/// The folder that has those of all the host's nodes. A program locks it while it has two sets of tables.
static NODES: OnceLock<PathBuf> = OnceLock::new();

fn folder_of(node: &str) -> Option<Box<dyn Disk>> {
    let path = Some(NODES.get()?.join(node)).filter(|path| path.is_dir())?;
    Some(Box::new(FileDisk::open(&path).ok()?))
}

fn room(bytes: u64) -> Room {
    let Some(folder) = NODES.get().and_then(|path| fs::File::open(path).ok()) else { return Room::Lacking };
    match folder.try_lock() {
        Err(fs::TryLockError::WouldBlock) => Room::Taken,
        Ok(()) if Some(bytes) <= crate::memory::of_host().map(|memory| memory.spare) => Room::Granted(Box::new(folder)),
        _ => Room::Lacking,
    }
}

/// A digest of the executable. Two builds of one version may lay out their tables otherwise. If it cannot be read, no other process has the same.
static BUILD: LazyLock<u64> = LazyLock::new(|| digest_of_executable().unwrap_or_else(|_| fastrand::u64(..)));

/// What precedes the linker's own digest among an executable's headers: `NT_GNU_BUILD_ID`, and the note's name.
const BUILD_ID_NOTE: &[u8] = b"\x03\0\0\0GNU\0";

fn digest_of_executable() -> std::io::Result<u64> {
    let (mut file, mut digest, mut buffer) = (fs::File::open("/proc/self/exe")?, Xxh3::new(), vec![0; 64 << 10]);
    let mut is_first = true;
    while let length @ 1.. = file.read(&mut buffer)? {
        digest.update(&buffer[..length]);
        // Hundreds of programs start together, and to read it all takes each 10 ms.
        if std::mem::take(&mut is_first) && buffer[..length].windows(BUILD_ID_NOTE.len()).any(|it| it == BUILD_ID_NOTE)
        {
            break;
        }
    }
    Ok(digest.digest())
}
