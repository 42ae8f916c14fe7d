//! The catalog by which a host's nodes go, in a file that is only in memory and that each inherits from `up`.
//!
//! So they start and hear of changes though the disk is full. Nobody waits for a reader, which may be paused: one that meets a
//! write finds a wrong checksum, and reads again.

use std::{
    fs::File,
    io,
    os::{
        fd::{AsRawFd, RawFd},
        unix::fs::FileExt,
    },
    thread,
    time::Duration,
};

use cutwater_runtime::record;
use cutwater_topology::{Catalog, PackedCatalog};
use rustix::fs::{MemfdFlags, Mode, fchmod, memfd_create};

const REREAD_INTERVAL: Duration = Duration::from_millis(10);
const DIGEST_BYTES: usize = 8;

/// It has [`Catalog::ids_digest`], and then one record: a byte for [`Catalog::is_unsaved`], and the packed catalog.
pub struct SharedCatalog(File);

impl SharedCatalog {
    /// An empty one, which this process's children inherit.
    pub fn new() -> io::Result<SharedCatalog> {
        let file = memfd_create("catalog", MemfdFlags::empty())?;
        fchmod(&file, Mode::RUSR | Mode::WUSR)?;
        Ok(SharedCatalog(file.into()))
    }

    /// The number by which a child opens it.
    pub fn descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }

    pub fn inherit(descriptor: RawFd) -> io::Result<SharedCatalog> {
        File::open(format!("/proc/self/fd/{descriptor}")).map(SharedCatalog)
    }

    pub fn write(&self, packed: &PackedCatalog, catalog: &Catalog, is_unsaved: bool) -> io::Result<()> {
        let mut bytes = catalog.ids_digest().to_le_bytes().to_vec();
        record::put(&mut bytes, &[&[u8::from(is_unsaved)], &packed.0[..]].concat());
        self.0.write_all_at(&bytes, 0)?;
        self.0.set_len(bytes.len() as u64)
    }

    /// That of the latest catalog, for which nothing is unpacked. One that meets a write may be wrong, and fails a handshake.
    pub fn digest(&self) -> Option<u64> {
        let mut bytes = [0; DIGEST_BYTES];
        self.0.read_exact_at(&mut bytes, 0).ok()?;
        Some(u64::from_le_bytes(bytes))
    }

    /// The latest catalog. It opens no file, so a node that is out of those gets it too.
    pub fn read(&self) -> Catalog {
        let attempt = || {
            let mut bytes = vec![0; self.0.metadata().ok()?.len() as usize];
            self.0.read_exact_at(&mut bytes, 0).ok()?;
            let record = bytes.get(DIGEST_BYTES..)?;
            let end = record::check(record, record.len()).ok()??;
            let (&is_unsaved, packed) = record[record::HEADER_BYTES..end].split_first()?;
            let mut catalog = PackedCatalog::unpack_from(packed)?;
            catalog.is_unsaved = is_unsaved != 0;
            Some(catalog)
        };
        loop {
            match attempt() {
                Some(catalog) => return catalog,
                None => thread::sleep(REREAD_INTERVAL),
            }
        }
    }
}
