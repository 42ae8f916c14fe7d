//! What is left of a source's snapshot that may be damaged, for `recover`.

use std::{io, sync::Arc};

use cutwater_protocol::EntryId;

use super::{Assembler, KIND, Page, Snapshot, pages::Outline};
use crate::{
    heap::{Heap, RUN_BYTES, Segment},
    machine::State,
    storage::{LogFiles, damaged},
};

/// A snapshot whose first page is whole.
pub(crate) struct Remains {
    snapshot: Snapshot,
    outline: Outline,
}

impl Remains {
    /// The latest of a replica, be it set aside or not.
    pub(crate) fn find(files: &LogFiles) -> io::Result<Option<Remains>> {
        for name in files.list_with_damaged(KIND)?.into_iter().rev() {
            let snapshot = Snapshot::open(files, name)?;
            if let Some(first) = snapshot.records_from(0).next().ok().filter(|first| Page::is_begin(first))
                && let Page::Begin(.., outline) = Page::decode(&snapshot.name, &first)?
            {
                return Ok(Some(Remains { snapshot, outline }));
            }
        }
        Ok(None)
    }

    pub(crate) fn is_set_aside(&self) -> bool {
        self.snapshot.name.starts_with(damaged::PREFIX)
    }

    pub(crate) fn end(&self) -> EntryId {
        self.outline.head.end
    }

    /// That of all the rows that it had.
    pub(crate) fn digest(&self) -> u64 {
        self.outline.rows.digest
    }

    /// Its state, with the rows that are whole copied into this empty heap. There is none if more than rows is lost, or if they need
    /// a repair, which goes by their places.
    pub(crate) fn read(&self, heap: Heap) -> io::Result<Option<State>> {
        let Snapshot { files, name, file, .. } = &self.snapshot;
        let mut assembler = Assembler::new(name, self.outline.clone(), Some(heap));
        for record in damaged::whole_records(&**file)? {
            match Page::decode(name, &record) {
                Ok(page @ (Page::State(_) | Page::Rows(_))) => assembler.take(page, None)?,
                Ok(Page::Segment(saved)) if !saved.is_oversized() => {
                    for run in Arc::new(Segment::open_remains(files, saved)?).runs(RUN_BYTES) {
                        assembler.take(Page::rows(&run?.records), None)?;
                    }
                }
                Ok(Page::Segment(_) | Page::Hidden(_)) => return Ok(None),
                _ => {}
            }
        }
        Ok(assembler.finish_with_some_rows())
    }
}
