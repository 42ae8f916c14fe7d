//! A log's entries between two kept cuts, for an archive.

use std::io;

use cutwater_protocol::log::{
    PAGE_BYTES, Reply,
    archive::{Span, SpanPage},
};
use cutwater_topology::FORMAT;

use super::{CutBoundaries, Replica, replay::Replay};

/// A page of a span has about this size.
const SPAN_PAGE_BYTES: usize = 4 * PAGE_BYTES;

impl Replica {
    /// Answers [`Request::Span`](cutwater_protocol::log::Request::Span).
    pub(super) fn read_span(&mut self, Span { log, after, through, token }: Span) -> io::Result<Reply> {
        let has_heard = |known: &&CutBoundaries| (known.epoch, known.upper) >= (through.epoch, through.cut);
        let Some(boundaries) = self.boundaries.as_ref().filter(has_heard) else { return Ok(Reply::Unknown) };
        let is_same_history =
            boundaries.epoch == through.epoch && boundaries.lineage.branch_at(through.cut) == through.branch;
        let heads = boundaries.head_at(after)?.zip(boundaries.head_at(through.cut)?);
        let Some((first, last)) = heads.filter(|_| is_same_history && after <= through.cut) else {
            return Ok(Reply::Gone);
        };
        if last > self.positions.head {
            return Ok(Reply::Unknown);
        }
        let (start, store) = (token.unwrap_or(first.end.index), self.group.store());
        let is_kept = store.contains(last.end) && (token.is_some() || store.contains(first.end));
        if !is_kept || !(store.base().index..=last.end.index).contains(&start) {
            return Ok(Reply::Gone);
        }
        let range = store.read(start, last.end.index, SPAN_PAGE_BYTES)?;
        let mut state = Vec::new();
        if self.is_source() && token.is_none() && first.position.0 == 0 {
            let without_rows = Replay::new(self.group.store_mut(), log, first)?.run()?;
            state = without_rows.into_pages(FORMAT).collect::<io::Result<_>>()?;
        }
        let next = Some(range.end().index).filter(|&end| end < last.end.index);
        let entries = postcard::to_stdvec(&range).expect("entries can be encoded").into();
        Ok(Reply::Span(SpanPage { log, state, entries, next }))
    }
}
