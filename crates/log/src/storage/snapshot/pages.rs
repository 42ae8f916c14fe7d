//! A log's state as a sequence of pages: the form of snapshots, checkpoints and backups since format 10.
//!
//! ```text
//!   portable:    Begin            State…  Rows…                 End    in a backup, perhaps Held…
//!   checkpoint:  Begin  Manifest  State…  Segment…  Anchors…    End
//! ```
//!
//! A portable state has its rows, and a checkpoint says where they lie in the [heap](crate::heap). Either is written and read a page
//! at a time, so nobody holds a source's rows in memory.

use std::{io, sync::Arc};

use bytes::Bytes;
use cutwater_protocol::{Cut, Epoch, Position};
use cutwater_runtime::{decode, encode};
use lz4_flex::block as lz4;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{check_format, whole};
use crate::{
    heap::{Contents, Frozen, Heap, Hidden, Loader, RUN_BYTES, SavedSegment, Segment, Suspects, digest_of},
    machine::{Head, State},
    storage::{LogFiles, unreadable},
};

/// No value of an earlier format begins so.
const BEGIN: [u8; 2] = [0, 0];

/// It is positional, so new variants go at the end.
#[derive(Serialize, Deserialize)]
pub(crate) enum Page {
    /// A zero, the format, and what follows. In a backup it voids the log's earlier pages, which another leader may have sent.
    Begin(u8, u32, Outline),
    /// Some of the tagged encoding of all but a source's rows, compressed.
    State(Bytes),
    /// Some records of the heap, compressed.
    Rows(Bytes),
    End,
    /// A range of the entries that a hold keeps out of the cut.
    Held(Bytes),
    Manifest(Manifest),
    Segment(SavedSegment),
    Anchors(Vec<Anchor>),
    /// Some [`Hidden`] rows, compressed. They come among the `Rows` of a snapshot that version 0.6.0 took at another replica.
    Hidden(Bytes),
}

/// A source's position after the entry with some index.
pub(crate) type Anchor = (Position, u64);

/// What the pages of a state must come to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub(crate) head: Head,
    state_bytes: u64,
    state_checksum: u64,
    pub(crate) rows: Contents,
}

/// What a start must know of a checkpoint that it does not read.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// A cut that has all its entries. A stream that has come so far can go on from it.
    pub(super) published: (Epoch, Cut),
    pub(super) row_files: Vec<u64>,
}

impl Outline {
    /// The size of the state when it is not compressed.
    pub(super) fn plain_size(&self) -> u64 {
        self.state_bytes.saturating_add(self.rows.bytes)
    }
}

impl Page {
    /// Whether some bytes are a state's first page.
    pub(crate) fn is_begin(bytes: &[u8]) -> bool {
        bytes.starts_with(&BEGIN)
    }

    pub(super) fn rows(records: &[u8]) -> Page {
        Page::Rows(lz4::compress_prepend_size(records).into())
    }

    pub(super) fn hidden(rows: &Hidden) -> Page {
        Page::Hidden(lz4::compress_prepend_size(&rows.0).into())
    }

    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("every page can be encoded").into()
    }

    pub(crate) fn decode(what: &str, bytes: &[u8]) -> io::Result<Page> {
        if let Some(Ok((format, _))) = bytes.strip_prefix(&BEGIN).map(postcard::take_from_bytes) {
            check_format(format).map_err(|why| unreadable(what, why))?;
        }
        whole(postcard::take_from_bytes(bytes)).map_err(|why| unreadable(what, why))
    }
}

/// A state that no longer changes, ready to be written as pages.
pub(crate) struct Image {
    /// Without a source's rows.
    pub(crate) state: State,
    pub(crate) rows: Frozen,
}

impl Image {
    /// Its first page and those of its state, and the segments with its rows.
    pub(super) fn into_parts(self, format: u32) -> (Vec<Page>, Vec<Arc<Segment>>) {
        let (state, head) = (encode(&self.state), self.state.head);
        let (state_bytes, state_checksum) = (state.len() as u64, xxh3_64(&state));
        let begin = Page::Begin(0, format, Outline { head, state_bytes, state_checksum, rows: self.rows.contents });
        let pieces = state.chunks(RUN_BYTES).map(|piece| Page::State(lz4::compress_prepend_size(piece).into()));
        ([begin].into_iter().chain(pieces).collect(), self.rows.segments)
    }

    /// The portable form, encoded.
    pub(crate) fn into_pages(self, format: u32) -> impl Iterator<Item = io::Result<Bytes>> + Send {
        let (pages, segments) = self.into_parts(format);
        let rows = segments.into_iter().flat_map(|it| it.runs(RUN_BYTES)).map(|run| Ok(Page::rows(&run?.records)));
        pages.into_iter().map(Ok).chain(rows).chain([Ok(Page::End)]).map(|page| page.map(|page| page.encode()))
    }
}

/// A state that has been read.
pub(crate) struct Loaded {
    pub(crate) state: State,
    /// Those of a checkpoint.
    pub(crate) anchors: Vec<Anchor>,
    pub(crate) suspects: Suspects,
}

/// Makes a state of the pages after the first.
pub(crate) struct Assembler {
    what: String,
    outline: Outline,
    state: Vec<u8>,
    /// Without one, rows are only checked.
    heap: Option<Loader>,
    /// That of the rows which were only checked, unless they were by the checksums of their blocks or pages.
    digest: Option<u64>,
    anchors: Vec<Anchor>,
}

impl Assembler {
    pub(crate) fn new(what: &str, outline: Outline, heap: Option<Heap>) -> Assembler {
        let heap = heap.map(|heap| Loader::new(heap, &outline.rows));
        Assembler { what: what.to_owned(), outline, state: Vec::new(), heap, digest: Some(0), anchors: Vec::new() }
    }

    /// Takes a page before the end. Those of a checkpoint need the `files` of its log.
    pub(crate) fn take(&mut self, page: Page, files: Option<&LogFiles>) -> io::Result<()> {
        let plain = |bytes: &[u8]| lz4::decompress_size_prepended(bytes).map_err(|why| unreadable(&self.what, why));
        match (page, files, &mut self.heap) {
            (Page::State(bytes), ..) => self.state.extend(plain(&bytes)?),
            (Page::Rows(bytes), _, Some(heap)) => heap.copy(&plain(&bytes)?)?,
            (Page::Rows(bytes), _, None) => {
                let more = digest_of(&plain(&bytes)?);
                self.digest = self.digest.map(|sum| sum.wrapping_add(more));
            }
            (Page::Hidden(bytes), _, Some(heap)) => heap.add_hidden(Hidden(plain(&bytes)?)),
            (Page::Hidden(_), _, None) => self.digest = None,
            (Page::Segment(saved), Some(files), Some(heap)) => heap.adopt(Segment::open(files, saved)?)?,
            (Page::Segment(saved), Some(files), None) => {
                Segment::open(files, saved)?.check()?;
                self.digest = None;
            }
            (Page::Anchors(anchors), Some(_), _) => self.anchors.extend(anchors),
            _ => return Err(unreadable(&self.what, "a page is out of place")),
        }
        Ok(())
    }

    /// The state with the rows that it has been given, unless anything else is missing.
    pub(super) fn finish_with_some_rows(self) -> Option<State> {
        let is_whole = xxh3_64(&self.state) == self.outline.state_checksum;
        Some(is_whole.then(|| decode::<State>(&self.state))?.ok()?.with_heap(self.heap?.into_heap()))
    }

    pub(crate) fn finish(self) -> io::Result<Loaded> {
        let rows = match self.heap {
            Some(heap) => heap.finish(self.outline.rows.digest)?,
            None => self.digest.is_none_or(|it| it == self.outline.rows.digest).then(Default::default),
        };
        let Some((heap, suspects)) = rows.filter(|_| xxh3_64(&self.state) == self.outline.state_checksum) else {
            return Err(unreadable(&self.what, "its pages do not come to the checksum in the first"));
        };
        let state: State = decode(&self.state).map_err(|why| unreadable(&self.what, why))?;
        Ok(Loaded { state: state.with_heap(heap), anchors: self.anchors, suspects })
    }
}
