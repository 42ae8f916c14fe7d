//! Reads a view's gaps within the cuts that a [late start](crate::shortage) has passed over, and none of its rows.
//!
//! The operator's readers may have cursors within those, at which tenants are behind.

use std::{collections::VecDeque, ops::Range};

use cutwater_protocol::{Cut, Epoch, Marks, StreamGaps};
use cutwater_runtime::{Event, Fatal, Io, Link};
use cutwater_stream::Inlet;
use cutwater_topology::{Output, Publisher, ViewId};

use super::{
    input::{InputStream, ROUND_BYTES},
    view::Reader,
};
use crate::{backlog::Owner, revisions::Revisions};

pub(super) struct PassedGaps {
    owner: Owner,
    epoch: Epoch,
    /// What is yet to be read: the cuts of each revision, and the relations of programs that the view has there.
    spans: VecDeque<(Range<Cut>, Vec<Output>)>,
    /// For the first of those.
    pub(super) stream: Option<InputStream>,
    gaps: StreamGaps,
}

impl PassedGaps {
    pub(super) fn new(reader: &Reader, revisions: &Revisions, view: ViewId, (owner, epoch): (Owner, Epoch)) -> Self {
        let Range { mut start, end } = reader.passed_over.clone().expect("a late start");
        let mut spans = VecDeque::new();
        for (revision, until) in revisions.before(end).into_iter().chain([(revisions.id_at(end), end)]) {
            let found = reader.catalog.revision(revision).and_then(|revision| revision.network.views.get(&view));
            let from = found.into_iter().flat_map(|view| &view.from).copied();
            let from = Vec::from_iter(from.filter(|it| matches!(it.publisher, Publisher::Program(_))));
            spans.extend((start < until && !from.is_empty()).then_some((start..until, from)));
            start = until;
        }
        PassedGaps { owner, epoch, spans, stream: None, gaps: StreamGaps::default() }
    }

    /// Takes an event on one of its links. Should the floor overtake it, it goes on from there.
    pub(super) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match self.stream.as_mut().map_or(Ok(()), |stream| stream.handle(io, link, event)) {
            Err(Fatal::FellBehind(_)) => self.close(io),
            outcome => outcome?,
        }
        Ok(())
    }

    /// Whether [`PassedGaps::advance`] may get further.
    pub(super) fn has_more(&self) -> bool {
        self.stream.as_ref().zip(self.spans.front()).is_none_or(|(it, (cuts, _))| it.has_more(cuts.end.previous()))
    }

    /// Takes a round's worth, and gives the gaps once it has all. A program is collected only when the `floor` has passed its cuts.
    pub(super) fn advance(
        &mut self,
        io: &mut dyn Io,
        reader: &Reader,
        floor: Cut,
    ) -> Result<Option<StreamGaps>, Fatal> {
        let Some((cuts, from)) = self.spans.front() else { return Ok(Some(std::mem::take(&mut self.gaps))) };
        let last = cuts.end.previous();
        if floor <= last {
            let stream = match &mut self.stream {
                Some(stream) => stream,
                none => {
                    let open = |inputs| Inlet::resuming(inputs, Some((self.epoch, cuts.start)));
                    none.insert(InputStream::new(reader.inlet_of_gaps(self.owner, from, open)?))
                }
            };
            // A round ends with the first change of the marks.
            if let Some(delta) = stream.release_round(last, ROUND_BYTES).last() {
                self.gaps.set(delta.cut.min(cuts.end), stream.inlet.marks());
            }
            if stream.cut() < Some(last) {
                return Ok(None);
            }
        }
        self.gaps.set(cuts.end, &Marks::default());
        self.close(io);
        self.spans.pop_front();
        Ok(None)
    }

    pub(super) fn close(&mut self, io: &mut dyn Io) {
        self.stream.take().inspect(|stream| stream.inlet.close(io));
    }
}
