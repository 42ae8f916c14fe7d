//! Finds what an earlier process has left of a stream.
//!
//! It reads the manifest, and only those files that may not have been synced: the segments after it, and all of a small stream.
//! So a start reads nothing that grows with the retention, but for a line of the manifest for each segment.

use std::io;

use cutwater_protocol::Lineage;
use cutwater_runtime::{is_damage, segment};

use crate::files::{Block, BlockHeader, Manifest, StreamFiles, Unsealed, misplaced, read_chunks};

/// The valid part of a stream's files.
pub(crate) struct Recovered {
    pub(crate) manifest: Manifest,
    pub(crate) unsealed: Vec<Unsealed>,
}

/// A manifest whose files are whole, and the segments that go on from it without a hole, up to the end of a cut. All else is removed.
pub(crate) fn recover(files: &StreamFiles) -> io::Result<Option<Recovered>> {
    for name in files.list()?.iter().filter(|name| name.starts_with(&files.manifest_prefix())) {
        match read_manifest(files, name) {
            Ok(manifest) => {
                let unsealed = read_unsealed(files, &manifest)?;
                files.remove_others(files.list()?, &manifest, &unsealed)?;
                return Ok(Some(Recovered { manifest, unsealed }));
            }
            Err(error) if is_damage(&error) => {}
            Err(error) => return Err(error),
        }
    }
    files.remove_all().map(|()| None)
}

fn read_manifest(files: &StreamFiles, name: &str) -> io::Result<Manifest> {
    let (mut manifest, names) = (files.read::<Manifest>(name)?, files.list()?);
    if name != files.manifest(&manifest) || !manifest.files().all(|file| names.contains(&file.name)) {
        return Err(misplaced());
    }
    manifest.snapshot.blocks(&*files.disk)?;
    for file in manifest.files().filter(|file| !file.is_synced) {
        file.blocks(&*files.disk)?.iter().try_for_each(|block| read_chunks(block).map(drop))?;
    }
    if names.contains(&files.lineage())
        && let Ok((incarnation, lineage)) = files.read::<(u64, Lineage)>(&files.lineage())
        && incarnation == manifest.snapshot.first.incarnation
        && lineage.extends(&manifest.lineage)
    {
        manifest.lineage = lineage;
    }
    Ok(manifest)
}

fn read_unsealed(files: &StreamFiles, manifest: &Manifest) -> io::Result<Vec<Unsealed>> {
    let (names, mut segments) = (files.list()?, Vec::<Unsealed>::new());
    let BlockHeader { epoch, incarnation, .. } = manifest.snapshot.first;
    let place_after = |header: BlockHeader| (header.number + 1, header.upper());
    loop {
        let mut place =
            segments.last().map_or((manifest.next_block, manifest.upper), |it| place_after(it.last().header));
        let name = files.segment(place.0);
        if !names.contains(&name) {
            return Ok(segments);
        }
        let follows = |&Block { header, .. }: &Block| {
            std::mem::replace(&mut place, place_after(header)) == (header.number, header.after)
                && (header.epoch, header.incarnation) == (epoch, incarnation)
                && header.branch == manifest.lineage.branch_at(header.through)
        };
        let file = files.disk.open(&name)?;
        let scanned = segment::scan(&file).map_while(Result::ok);
        let decoded =
            scanned.map_while(|(block, bytes)| Some(block.with_header(postcard::take_from_bytes(&bytes).ok()?.0)));
        let mut blocks = Vec::from_iter(decoded.take_while(follows));
        while blocks.pop_if(|block| !block.header.whole).is_some() {}
        let Some(end) = blocks.last().map(Block::end) else { return Ok(segments) };
        if end < file.size() {
            // It is written to again, and what has been cut off must not come back among that.
            file.truncate(end).and_then(|()| file.sync())?;
        }
        segments.push(Unsealed { name, blocks });
    }
}
