//! The rows of a scope as they were at one time, to be read a page at a time whatever becomes of the heap.
//!
//! It keeps only the segments that it has yet to read.

use std::io;

use cutwater_protocol::log::Scope;
use cutwater_rows::{Changes, ChangesBuilder, Sign};

use super::{
    Heap, ROWS_INDEXED_AT_ONCE, records,
    segments::{RowId, Segments},
};

/// A page ends once so many times its size has been read, whatever it has by then.
const SCANNED_PAGES: usize = 16;

pub(crate) struct Selection {
    scope: Scope,
    segments: Segments,
    rest: Rest,
}

/// What has yet to be read, the last first.
enum Rest {
    Rows(Vec<RowId>),
    /// Each with its next block.
    Segments(Vec<(usize, usize)>),
}

impl Heap {
    /// Until a large heap has been indexed, this has to read all its rows. So does a whole relation.
    pub(crate) fn select(&mut self, scope: Scope) -> io::Result<Selection> {
        let is_small = self.rows_by_relation().map(|(_, rows)| rows).sum::<u64>() <= ROWS_INDEXED_AT_ONCE;
        if !scope.is_whole() {
            self.begin_indexing();
        }
        let rest = if self.is_indexed() || is_small && !scope.is_whole() {
            Rest::Rows(self.candidates(&scope)?.into_iter().rev().collect())
        } else {
            Rest::Segments(self.segments.iter().map(|(number, _)| (number, 0)).collect())
        };
        let segments = match &rest {
            Rest::Rows(ids) => {
                self.segments.frozen(ids.chunk_by(|a, b| a.segment() == b.segment()).map(|same| same[0].segment()))
            }
            Rest::Segments(unread) => self.segments.frozen(unread.iter().map(|&(number, _)| number)),
        };
        Ok(Selection { scope, segments, rest })
    }
}

impl Selection {
    pub(crate) fn scope(&self) -> &Scope {
        &self.scope
    }

    pub(crate) fn is_done(&self) -> bool {
        match &self.rest {
            Rest::Rows(rows) => rows.is_empty(),
            Rest::Segments(segments) => segments.is_empty(),
        }
    }

    /// The files that it keeps on the disk though the heap has dropped them, each by its id and with its size.
    pub(crate) fn pinned_files(&self) -> impl Iterator<Item = (u64, u64)> {
        self.segments.dropped()
    }

    /// The memory that its list of rows takes.
    pub(crate) fn list_bytes(&self) -> u64 {
        if let Rest::Rows(ids) = &self.rest { (ids.capacity() * size_of::<RowId>()) as u64 } else { 0 }
    }

    /// The next rows, of about so many bytes.
    pub(crate) fn next_page(&mut self, bytes: usize) -> io::Result<Changes> {
        let (Selection { scope, segments, rest }, mut page) = (self, ChangesBuilder::default());
        let mut take = |some: &[u8]| {
            let wanted = records(some).filter(|&(table, row, _)| table.relation() == scope.relation && scope.has(row));
            let taken: usize = wanted.inspect(|&(_, row, _)| page.push(Sign::Insert, row)).map(|it| it.2.len()).sum();
            taken.max(some.len().div_ceil(SCANNED_PAGES))
        };
        let (mut taken, bytes) = (0, bytes.max(1));
        while taken < bytes {
            match rest {
                Rest::Rows(ids) => {
                    let Some(id) = ids.pop() else { break };
                    taken += take(segments.read(id)?);
                }
                Rest::Segments(unread) => {
                    let Some((number, block)) = unread.pop() else { break };
                    let run = segments.get(number).run(block, bytes)?;
                    unread.extend(run.next.map(|next| (number, next)));
                    taken += take(&run.records);
                }
            }
        }
        segments.release(|number| match &*rest {
            Rest::Rows(ids) => ids.last().is_some_and(|next| number >= next.segment()),
            Rest::Segments(unread) => unread.last().is_some_and(|&(next, _)| number <= next),
        });
        Ok(page.finish())
    }
}
