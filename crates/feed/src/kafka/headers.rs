//! What is at each offset of a partition, as the headers of its record batches tell.
//!
//! A header has the batch's offsets, and the producer if it is of a transaction. A producer has one transaction at a time, which
//! its next marker ends. So headers show where a transaction ends in a partition, and which gaps were never committed records.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use kafka_protocol::records::RecordBatchDecoder;

/// Where a batch has its format's number, and from where its checksum covers it.
const MAGIC_AT: usize = 16;
const ATTRIBUTES_AT: usize = 21;
const TRANSACTIONAL: u16 = 0x10;
const CONTROL: u16 = 0x20;
/// The key of a marker that aborts.
const ABORT: [u8; 4] = [0; 4];

/// Some offsets in a row that are alike.
#[derive(Clone, Debug)]
pub(super) struct Span {
    pub(super) offsets: Range<i64>,
    pub(super) kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// Records of no transaction.
    Plain,
    /// Records of a transaction that has none from `end` on.
    Committed { end: i64 },
    /// Records of a transaction whose marker has not been seen.
    Open { producer: i64 },
    /// A marker, or aborted records.
    Hidden,
    /// Compaction has left no header.
    Missing,
}

/// That of a record batch.
pub(super) struct Header {
    pub(super) offsets: Range<i64>,
    pub(super) content: Content,
}

#[derive(Clone, Copy)]
pub(super) enum Content {
    Plain,
    Transactional { producer: i64 },
    Marker { producer: i64, aborts: bool },
}

/// Goes through one partition, and keeps what it has had to read ahead.
#[derive(Default)]
pub(super) struct Scan {
    /// They follow each other up to `next`.
    spans: VecDeque<Span>,
    next: i64,
    /// By its producer, where each open transaction begins.
    open: BTreeMap<i64, i64>,
}

impl Scan {
    /// Covers exactly these offsets, which a consumer has passed. None is `Open`, as it reads on to their markers.
    /// `fetch` gives the headers from an offset on, of which the last must reach beyond it.
    pub(super) fn spans(
        &mut self,
        offsets: Range<i64>,
        mut fetch: impl FnMut(i64) -> Result<Vec<Header>>,
    ) -> Result<Vec<Span>> {
        while self.spans.pop_front_if(|span| span.offsets.end <= offsets.start).is_some() {}
        if self.spans.front().is_none_or(|span| span.offsets.start > offsets.start) {
            *self = Scan { next: offsets.start, ..Scan::default() };
        }
        loop {
            let within = self.spans.iter().take_while(|span| span.offsets.start < offsets.end);
            if self.next >= offsets.end && !within.clone().any(|span| matches!(span.kind, Kind::Open { .. })) {
                let clip = |Span { offsets: own, kind }: &Span| Span {
                    offsets: own.start.max(offsets.start)..own.end.min(offsets.end),
                    kind: *kind,
                };
                return Ok(within.map(clip).collect());
            }
            fetch(self.next)?.into_iter().for_each(|header| self.push(header));
        }
    }

    fn push(&mut self, Header { offsets, content }: Header) {
        if offsets.end <= self.next {
            return;
        }
        self.extend(offsets.start, Kind::Missing);
        let kind = match content {
            Content::Plain => Kind::Plain,
            Content::Transactional { producer } => {
                self.open.entry(producer).or_insert(self.next);
                Kind::Open { producer }
            }
            Content::Marker { producer, aborts } => {
                self.close(producer, aborts);
                Kind::Hidden
            }
        };
        self.extend(offsets.end, kind);
    }

    fn extend(&mut self, end: i64, kind: Kind) {
        if end > self.next {
            self.spans.push_back(Span { offsets: self.next..end, kind });
            self.next = end;
        }
    }

    fn close(&mut self, producer: i64, aborts: bool) {
        let Some(start) = self.open.remove(&producer) else { return };
        let mut last = None;
        for span in self.spans.iter_mut().rev().take_while(|span| span.offsets.end > start) {
            if span.kind == (Kind::Open { producer }) {
                let end = *last.get_or_insert(span.offsets.end);
                span.kind = if aborts { Kind::Hidden } else { Kind::Committed { end } };
            } else if span.kind == Kind::Missing {
                // The consumer may have fetched these before they were removed, and they may be of this transaction.
                last.get_or_insert(span.offsets.end);
            }
        }
    }
}

impl Header {
    /// Those of the batches that a fetch has given, of which the last may be cut short.
    pub(super) fn parse_all(mut batches: Bytes) -> Result<Vec<Header>> {
        let mut headers = Vec::new();
        while let Some(length) = batches.get(8..12).map(|mut it| 12 + it.get_u32() as usize)
            && length <= batches.len()
        {
            headers.push(Header::parse(batches.split_to(length))?);
        }
        Ok(headers)
    }

    /// The library's own headers lack a batch's last offset, and it would decompress the records to give that.
    fn parse(mut batch: Bytes) -> Result<Header> {
        ensure!(batch.len() > ATTRIBUTES_AT, "a batch is too short");
        let (start, mut fields) = ((&batch[..]).get_i64(), &batch[ATTRIBUTES_AT..]);
        if batch[MAGIC_AT] < 2 {
            // These formats have no transactions, and name only the last offset.
            return Ok(Header { offsets: 0..start.saturating_add(1), content: Content::Plain });
        }
        ensure!((&batch[MAGIC_AT + 1..]).get_u32() == crc32c::crc32c(fields), "a batch fails its checksum");
        let (attributes, last, _timestamps, producer) =
            (fields.try_get_u16()?, fields.try_get_u32()?, fields.try_get_u128()?, fields.try_get_i64()?);
        let content = if attributes & CONTROL != 0 {
            let records = RecordBatchDecoder::decode(&mut batch)?.records;
            Content::Marker { producer, aborts: records.first().is_some_and(|it| it.key.as_deref() == Some(&ABORT)) }
        } else if attributes & TRANSACTIONAL != 0 {
            Content::Transactional { producer }
        } else {
            Content::Plain
        };
        Ok(Header { offsets: start..start.saturating_add(i64::from(last) + 1), content })
    }
}
