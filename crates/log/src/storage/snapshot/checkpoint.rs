//! A source's state at a committed entry after its snapshot. It shares the heap's files, and so takes about three bits for each row.
//!
//! A start goes on from the latest, and once the floor has passed one, a rename makes it the log's snapshot. Until then it is
//! dispensable, as the snapshot and the entries come to the same. It gets its name only once it and its rows are durable.

use std::io;

use cutwater_protocol::{Cut, Epoch};
use cutwater_runtime::Instant;

use super::{Anchor, Image, Known, Page, Snapshot, pages::Manifest};
use crate::{
    machine::Head,
    storage::{LogFiles, is_damage, unreadable},
};

pub(crate) const KIND: &str = "checkpoint";
const ANCHORS_PER_PAGE: usize = if cutwater_runtime::IS_CRAMPED { 2 } else { 1 << 15 };

/// A checkpoint's file, which is not kept open.
pub(crate) struct Checkpoint {
    files: LogFiles,
    name: String,
    known: Known,
    pub(crate) head: Head,
    /// A cut that has all its entries.
    pub(crate) published: (Epoch, Cut),
    pub(crate) size: u64,
    pub(crate) row_bytes: u64,
    /// When it was taken, if this process took it.
    pub(crate) taken: Option<Instant>,
    /// Whether it has an oversized segment, and so may have rows that a replay of its entries would delete.
    pub(crate) is_suspect: bool,
}

fn draft_name(files: &LogFiles) -> String {
    format!("{}.draft", files.log)
}

impl Checkpoint {
    /// Writes one whose rows have been [flushed](crate::heap::Heap::flush). It fails with `StorageFull` rather than take the last of
    /// the disk.
    pub(crate) fn write(
        files: &LogFiles,
        format: u32,
        image: Image,
        published: (Epoch, Cut),
        anchors: &[Anchor],
    ) -> io::Result<Checkpoint> {
        let name = files.name(image.state.head.end.index, KIND);
        let (mut pages, segments) = image.into_parts(format);
        let row_files = Vec::from_iter(segments.iter().filter_map(|segment| segment.row_file().cloned()));
        pages.insert(1, Page::Manifest(Manifest { published, row_files: row_files.iter().map(|it| it.id).collect() }));
        for segment in segments {
            pages.push(Page::Segment(segment.save()?));
        }
        pages.extend(anchors.chunks(ANCHORS_PER_PAGE).map(|some| Page::Anchors(some.to_vec())));
        files.disk.remove(&draft_name(files))?;
        let draft = Snapshot::open(files, draft_name(files))?;
        if let Err(error) = draft.write_pages(pages, row_files) {
            return draft.remove().and(Err(error));
        }
        // This also saves the names of its files of rows. Its own may be lost, which costs only time.
        draft.sync().and_then(|()| files.disk.rename(&draft.name, &name)).map_err(io::Error::other)?;
        Checkpoint::describe(&Snapshot { name, ..draft })
    }

    /// Those on the disk, in order. None of their rows are read.
    pub(in crate::storage) fn recover_all(files: &LogFiles) -> io::Result<Vec<Checkpoint>> {
        let mut found = Vec::new();
        for name in files.list(KIND)? {
            match Snapshot::open(files, name.clone()).and_then(|file| Checkpoint::describe(&file)) {
                Err(error) if is_damage(&error) => {
                    tracing::warn!("{name} is of no use: {error}");
                    files.disk.remove(&name)?;
                }
                checkpoint => found.push(checkpoint?),
            }
        }
        Ok(found)
    }

    fn describe(file @ Snapshot { files, name, .. }: &Snapshot) -> io::Result<Checkpoint> {
        let mut records = file.records_from(0);
        let (Page::Begin(.., outline), Page::Manifest(Manifest { published, row_files })) =
            (Page::decode(name, &records.next()?)?, Page::decode(name, &records.next()?)?)
        else {
            return Err(unreadable(name, "it has no manifest"));
        };
        let row_files = row_files.into_iter().map(|id| files.row_file(id)).collect();
        Ok(Checkpoint {
            files: files.clone(),
            name: name.clone(),
            known: Known { plain_size: outline.plain_size(), row_files },
            head: outline.head,
            published,
            size: file.size(),
            row_bytes: outline.rows.bytes,
            taken: None,
            is_suspect: file.is_suspect()?,
        })
    }

    /// Its file. That stays readable, with its rows, whatever becomes of the checkpoint.
    pub(crate) fn open(&self) -> io::Result<Snapshot> {
        let snapshot = Snapshot::open(&self.files, self.name.clone())?;
        snapshot.known.get_or_init(|| self.known.clone());
        Ok(snapshot)
    }

    /// Makes it a snapshot, durably. The entries before it will go, so one of an earlier process or of the wrong size is checked first,
    /// and given up if it is damaged.
    pub(crate) fn promote(self) -> io::Result<Option<Snapshot>> {
        let (snapshot, name) = (self.open()?, self.files.name(self.head.end.index, super::KIND));
        match (self.taken.is_none() || snapshot.size() != self.size).then(|| snapshot.read(None)) {
            Some(Err(error)) if is_damage(&error) => return Ok(None),
            checked => drop(checked.transpose()?),
        }
        let disk = &self.files.disk;
        disk.rename(&self.name, &name).and_then(|()| disk.sync_names()).map_err(io::Error::other)?;
        Ok(Some(Snapshot { name, ..snapshot }))
    }

    pub(in crate::storage) fn set_aside(self) -> io::Result<()> {
        self.files.set_aside(&self.name)
    }

    pub(in crate::storage) fn remove(self) -> io::Result<()> {
        self.files.disk.remove(&self.name)
    }
}
