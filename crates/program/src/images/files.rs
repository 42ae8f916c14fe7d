//! The files of an image.
//!
//! ```text
//!   image.CUT-NONCE          when its tables were last derived from scratch, and the evaluator at that cut
//!   image.CUT-NONCE.draft    the same, until it is whole
//!   image.CUT-NONCE.tail     the input since
//! ```
//!
//! Nothing in an image says what it is of. Its reader must come to the same label as its writer, or no checksum fits.

use std::{
    hash::BuildHasher,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use cutwater_engine::DeltaRules;
use cutwater_protocol::Cut;
use cutwater_rows::Digest;
use cutwater_runtime::{Disk, File, kib};
use cutwater_store::{
    image::{Image, Label, Reader, Writer},
    parallel::Parallelism,
    table::hash::seed,
};
use foldhash::quality::FixedState;

use crate::ProgramNode;

const PREFIX: &str = "image.";
/// A writer gives up only between two blocks. One takes about a tenth of a millisecond.
const BLOCK_BYTES: usize = kib(256);

/// Names an image. A cut may have had several, and the nonce keeps one's tail from another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ImageId {
    pub(super) cut: Cut,
    pub(super) nonce: u64,
}

/// An image's file, and its tail's.
type Files = (Arc<dyn File>, Arc<dyn File>);

impl ImageId {
    /// The whole images in a folder, the oldest first. It removes what is left of any other.
    pub(super) fn list(disk: &dyn Disk) -> Vec<ImageId> {
        let names = Vec::from_iter(disk.list().into_iter().flatten().filter(|name| name.starts_with(PREFIX)));
        let parse = |name: &String| {
            let (cut, nonce) = name[PREFIX.len()..].split_once('-')?;
            let id = ImageId { cut: Cut(cut.parse().ok()?), nonce: u64::from_str_radix(nonce, 16).ok()? };
            (id.name("") == *name).then_some(id)
        };
        let ids = Vec::from_iter(names.iter().filter_map(parse));
        let is_used = |name: &String| ids.iter().any(|id| [id.name(""), id.name(".tail")].contains(name));
        names.iter().filter(|name| !is_used(name)).for_each(|name| _ = disk.remove(name));
        ids
    }

    fn name(self, suffix: &str) -> String {
        format!("{PREFIX}{:020}-{:016x}{suffix}", self.cut.0, self.nonce)
    }

    pub(super) fn create(self, disk: &dyn Disk) -> io::Result<Files> {
        let create = || Ok((disk.create(&self.name(".draft"))?, disk.create(&self.name(".tail"))?));
        create().inspect_err(|_| self.remove(disk))
    }

    pub(super) fn open(self, disk: &dyn Disk) -> io::Result<Files> {
        Ok((disk.open(&self.name(""))?, disk.open(&self.name(".tail"))?))
    }

    pub(super) fn publish(self, disk: &dyn Disk) -> io::Result<()> {
        disk.rename(&self.name(".draft"), &self.name(""))
    }

    /// One that stays says nothing false, and the next start removes it.
    pub(super) fn remove(self, disk: &dyn Disk) {
        ["", ".draft", ".tail"].into_iter().for_each(|suffix| _ = disk.remove(&self.name(suffix)));
    }
}

/// Removes the images in a program's folder, so that its next process loads from scratch.
pub fn discard_images(disk: &dyn Disk) -> io::Result<()> {
    let names = Vec::from_iter(disk.list()?.into_iter().filter(|name| name.starts_with(PREFIX)));
    names.iter().try_for_each(|name| disk.remove(name))?;
    if names.is_empty() { Ok(()) } else { disk.sync_names() }
}

impl ProgramNode {
    /// What gives the label of an image at one of its stream's cuts. That may take a moment, as the build is read for it.
    pub(super) fn labeller(&self, id: ImageId) -> impl FnOnce() -> Label + Send + use<> {
        let (stream, imaging) =
            (self.outlet.stream(self.publisher), self.images.as_ref().expect("it has images").imaging);
        let epoch = stream.extent().map(|extent| (extent.epoch.began, extent.epoch.nonce));
        let branch = stream.lineage().and_then(|lineage| lineage.branch_at(id.cut)).map(|branch| branch.0);
        let program = (imaging.rules, self.setup.kind.partition().index, &self.setup.program.tenant_columns);
        let state = FixedState::default();
        let digest = state.hash_one((id, epoch, branch, program, seed(None)));
        move || Label { digest: state.hash_one((digest, (imaging.build)())), block_bytes: BLOCK_BYTES }
    }
}

/// Fails with `Interrupted` once it is told to `stop`.
pub(super) fn write(
    evaluator: &mut DeltaRules,
    loaded_at: SystemTime,
    label: Label,
    file: &dyn File,
    stop: &AtomicBool,
) -> io::Result<()> {
    let append = &mut |block: &[u8]| match stop.load(Relaxed) {
        true => Err(io::ErrorKind::Interrupted.into()),
        false => file.append(block),
    };
    let mut writer = Writer::new(label, append);
    loaded_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().save(&mut writer)?;
    evaluator.save(&mut writer)?;
    writer.finish()
}

/// Fills a new evaluator. Returns when its tables were last derived from scratch, and the digest of its outputs.
pub(super) fn read(
    evaluator: &mut DeltaRules,
    label: Label,
    file: &dyn File,
    parallelism: Parallelism,
) -> io::Result<(SystemTime, Digest)> {
    let read_at = &|offset, into: &mut [u8]| file.read_into(offset, into);
    let mut reader = Reader::new(label, (read_at, file.size()), parallelism)?;
    let loaded_at = UNIX_EPOCH + Duration::from_secs(u64::load(&mut reader)?);
    let digests = evaluator.restore(&mut reader, |output, rows| Digest::of(output.0, &rows))?;
    Ok((loaded_at, digests.into_iter().sum()))
}
