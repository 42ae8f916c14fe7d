//! The files of an image.
//!
//! ```text
//!   image.CUT-HISTORY-NONCE          when its tables were last derived from scratch, and the evaluator at that cut
//!   image.CUT-HISTORY-NONCE.draft    the same, until it is whole
//!   image.CUT-HISTORY-NONCE.tail     the input since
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
use cutwater_runtime::{Disk, File, kib, transfer::Prefix};
use cutwater_store::{
    image::{Image, Label, Reader, Writer},
    parallel::Parallelism,
    table::hash::seed,
};
use cutwater_stream::Stream;
use cutwater_topology::Program;
use foldhash::quality::FixedState;

use crate::ProgramNode;

const PREFIX: &str = "image.";
/// A writer gives up only between two blocks. One takes about a tenth of a millisecond.
const BLOCK_BYTES: usize = kib(256);

/// Names an image. A cut may have had several, and the nonce keeps one's tail from another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ImageId {
    pub(super) cut: Cut,
    /// A digest of the cut's epoch and branch.
    pub(super) history: u64,
    pub(super) nonce: u64,
}

/// An image's file, and its tail's.
type Files = (Arc<dyn File>, Arc<dyn File>);

impl ImageId {
    /// The whole images in a folder, the oldest first. It removes what is left of any other.
    pub(super) fn list(disk: &dyn Disk) -> Vec<ImageId> {
        let names = Vec::from_iter(disk.list().into_iter().flatten().filter(|name| name.starts_with(PREFIX)));
        let ids = Vec::from_iter(names.iter().filter_map(|name| ImageId::parse(name)));
        let is_used = |name: &String| ids.iter().any(|id| [id.name(""), id.name(".tail")].contains(name));
        names.iter().filter(|name| !is_used(name)).for_each(|name| _ = disk.remove(name));
        ids
    }

    /// The latest image in the folder of another node, which goes on working.
    pub(super) fn latest_in(disk: &dyn Disk) -> Option<Prefix> {
        let id = disk.list().ok()?.iter().filter_map(|name| ImageId::parse(name)).max()?;
        Prefix::whole(disk, id.name("")).ok().filter(|it| it.length > 0)
    }

    pub(super) fn parse(name: &str) -> Option<ImageId> {
        let mut numbers = name.strip_prefix(PREFIX)?.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
        let id = ImageId { cut: Cut(numbers.next()??), history: numbers.next()??, nonce: numbers.next()?? };
        (id.name("") == name).then_some(id)
    }

    fn name(self, suffix: &str) -> String {
        format!("{PREFIX}{:016x}-{:016x}-{:016x}{suffix}", self.cut.0, self.history, self.nonce)
    }

    pub(super) fn offer(self, file: Arc<dyn File>) -> Prefix {
        Prefix { name: self.name(""), length: file.size(), file }
    }

    pub(super) fn offer_tail(self, file: Arc<dyn File>) -> Prefix {
        Prefix { name: self.name(".tail"), ..self.offer(file) }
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

/// The [`ImageId::history`] of one of a stream's cuts.
pub(super) fn history(stream: &Stream, cut: Cut) -> u64 {
    let epoch = stream.extent().map(|extent| (extent.epoch.began, extent.epoch.nonce));
    let branch = stream.lineage().and_then(|lineage| lineage.branch_at(cut)).map(|branch| branch.0);
    FixedState::default().hash_one((epoch, branch))
}

impl ProgramNode {
    /// What gives the label of an image of this worker of some version. That may take a moment, as the build is read for it.
    pub(super) fn labeller(&self, id: ImageId, rules: u64, program: &Program) -> impl FnOnce() -> Label + Send + use<> {
        let (state, build) = (FixedState::default(), self.images.as_ref().expect("it has images").imaging.build);
        let digest =
            state.hash_one((id, rules, &program.tenant_columns, self.setup.kind.partition().index, seed(None)));
        move || Label { digest: state.hash_one((digest, build())), block_bytes: BLOCK_BYTES }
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

/// Has the evaluator's part of an image taken. Returns when its tables were last derived from scratch too.
pub(super) fn read<T>(
    label: Label,
    file: &dyn File,
    parallelism: Parallelism,
    take: impl FnOnce(&mut Reader) -> io::Result<T>,
) -> io::Result<(SystemTime, T)> {
    let read_at = &|offset, into: &mut [u8]| file.read_into(offset, into);
    let mut reader = Reader::new(label, (read_at, file.size()), parallelism)?;
    Ok((UNIX_EPOCH + Duration::from_secs(u64::load(&mut reader)?), take(&mut reader)?))
}
