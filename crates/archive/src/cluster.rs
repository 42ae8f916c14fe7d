//! What an archiver asks of its cluster, through any gateway.

use std::{
    collections::VecDeque,
    io::{self, BufRead, Write},
};

use anyhow::{Result, bail};
use cutwater_client::Client;
use cutwater_protocol::{
    Cut,
    log::{
        Tip,
        archive::{Answer, ArchiveChange, Archives, Call, Point, SPANS_PER_CALL, Span, SpanPage},
    },
};
use cutwater_runtime::{decode, encode, record};
use cutwater_topology::Publisher;

/// No stored page is longer.
const PAGE_BYTES: usize = cutwater_runtime::mib(256);

pub(crate) struct Cluster(pub(crate) Client);

/// What some cuts have come to.
pub(crate) struct Copied {
    pub(crate) last: Point,
    /// The latest steady time that they have logged.
    pub(crate) steady: Option<u64>,
    /// Whether they have moved any log.
    pub(crate) has_entries: bool,
}

impl Cluster {
    /// Asks how it is, and may have it change a note.
    pub(crate) fn ask(&self, change: Option<ArchiveChange>) -> Result<(Archives, Tip)> {
        let Answer::Cluster(archives, tip) = self.call(&Call::Cluster(change))? else {
            bail!("the answer is of another kind")
        };
        Ok((archives, tip))
    }

    /// Writes the segment of the cuts after one, up to another of the tip's history.
    pub(crate) fn copy(&self, after: Point, (tip, cut): (&Tip, Cut), out: &mut impl Write) -> Result<Copied> {
        let through = Point { cut, branch: tip.lineage.branch_at(cut), ..after };
        let span = |log| Span { log, after: after.cut, through, token: None };
        let (mut moved, mut time, mut steady) = (std::collections::BTreeSet::new(), after.time, None);
        self.read([span(Publisher::Cuts)].into(), out, |page| {
            let (logs, page_time, page_steady) = cutwater_log::scan_cuts(page)?;
            moved.extend(logs);
            (time, steady) = (time.max(page_time), steady.max(page_steady));
            Ok(())
        })?;
        self.read(moved.iter().copied().map(span).collect(), out, |_| Ok(()))?;
        Ok(Copied { last: Point { time, ..through }, steady, has_entries: !moved.is_empty() })
    }

    /// Writes all pages of some spans, which are read side by side.
    fn read(
        &self,
        mut spans: VecDeque<Span>,
        out: &mut impl Write,
        mut look: impl FnMut(&SpanPage) -> Result<()>,
    ) -> Result<()> {
        while !spans.is_empty() {
            let asked = Vec::from_iter(spans.drain(..spans.len().min(SPANS_PER_CALL)));
            let pages = match self.call(&Call::Read(asked.clone()))? {
                Answer::Pages(pages) if pages.len() == asked.len() => pages,
                _ => bail!("the answer is of another kind"),
            };
            for (span, page) in asked.into_iter().zip(pages) {
                look(&page)?;
                let mut bytes = Vec::new();
                record::put(&mut bytes, &record::compress(&page));
                out.write_all(&bytes)?;
                spans.extend(page.next.map(|next| Span { token: Some(next), ..span }));
            }
        }
        Ok(())
    }

    fn call(&self, call: &Call) -> Result<Answer> {
        Ok(decode(&self.0.call_for_archive(encode(call).into())?)?)
    }
}

/// The pages of a segment that [`Cluster::copy`] has written.
pub(crate) fn read_segment(mut segment: impl BufRead) -> impl Iterator<Item = io::Result<SpanPage>> {
    std::iter::from_fn(move || match segment.fill_buf() {
        Ok([]) => None,
        Ok(_) => Some(record::read_next(&mut segment, PAGE_BYTES).and_then(|bytes| record::decompress(&bytes))),
        Err(error) => Some(Err(error)),
    })
}
