//! What a program's process does for the sake of its images.

use std::{fs, io::Read, panic, path::PathBuf, sync::LazyLock};

use cutwater_program::{Imaging, discard_images};
use cutwater_runtime::{Secrets, process::FileDisk};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// Has this process hash as the others of its cluster do, and discard the images in its folder if it panics. Its tables may be the cause.
pub fn prepare(rules: u64, secrets: &Secrets, folder: PathBuf) -> Imaging {
    cutwater_store::table::hash::seed(Some(xxh3_64(&Sha256::digest([b"hash tables", &secrets.current[..]].concat()))));
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        _ = FileDisk::open(&folder).and_then(|disk| discard_images(&disk));
        report(panic);
    }));
    Imaging::new(rules, || *BUILD)
}

/// A digest of the executable. Two builds of one version may lay out their tables otherwise. If it cannot be read, no other process has the same.
static BUILD: LazyLock<u64> = LazyLock::new(|| digest_of_executable().unwrap_or_else(|_| fastrand::u64(..)));

fn digest_of_executable() -> std::io::Result<u64> {
    let (mut file, mut digest, mut buffer) = (fs::File::open("/proc/self/exe")?, Xxh3::new(), vec![0; 64 << 10]);
    while let length @ 1.. = file.read(&mut buffer)? {
        digest.update(&buffer[..length]);
    }
    Ok(digest.digest())
}
