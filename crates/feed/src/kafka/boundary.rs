//! Finds boundaries: offsets, one for each partition, that no Kafka transaction has records on both sides of.
//!
//! A consumer is not told which records belong together. But it can rely on two things:
//!
//! - A record is only delivered once its transaction has ended. So all the rest of that transaction is below the high
//!   watermarks that are looked up after that, which are the record's *horizon*.
//! - The transaction's marker follows the record in its partition, below the horizon too, and takes an offset at which no
//!   record is delivered. So a record with no such *gap* between it and its horizon is *plain*: it is of no transaction.
//!
//! Offsets are therefore a boundary if they have reached the horizon of each record below them that may not be plain.
//! Compaction leaves gaps too. What has superseded their records is below the horizon, so a boundary must reach that as well.
//! Records share a horizon in batches: one is sealed and waits to be judged, while the next is read.
//!
//! That finds some boundaries, at no cost. Where the feed needs every one, a batch is *inspected*: the [headers](super::headers)
//! tell where each record's transaction ends in its partition, and which gaps are compaction's.

use std::{collections::BTreeMap, fmt, mem, ops::Range};

use super::headers::{Kind, Span};

/// Once so much has been read behind a sealed batch, that batch is no longer waited for, and counts as not plain
/// unless it is inspected.
const BATCH_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Partition {
    pub(super) topic: String,
    pub(super) number: i32,
}

/// A partition that is missing is at 0.
pub(super) type Offsets = BTreeMap<Partition, i64>;

pub(super) struct Record<T> {
    pub(super) partition: Partition,
    pub(super) offset: i64,
    /// Where its transaction ends in this partition, if an inspection has found it to be of one that must stay whole.
    pub(super) transaction_end: Option<i64>,
    pub(super) content: T,
}

pub(super) struct Batch<T> {
    pub(super) records: Vec<Record<T>>,
    /// The offsets that follow it.
    pub(super) ends: Offsets,
    /// Whether compaction may have removed some of its records.
    pub(super) may_lack_records: bool,
}

struct Sealed<T> {
    batch: Batch<T>,
    /// Where the batch before it ends.
    starts: Offsets,
    /// The first offset in each partition of which it has a record.
    firsts: Offsets,
    horizon: Offsets,
    /// The partitions of compacted topics in which it has a gap.
    suspects: Vec<Partition>,
    is_inspected: bool,
}

/// Keeps what has been read until it is known where a commit may end.
pub(super) struct Boundaries<T> {
    /// Whether every record is taken for plain.
    pub(super) splits_transactions: bool,
    read: Offsets,
    /// The end of each partition's latest gap.
    gaps: Offsets,
    /// Where the latest batch that was sealed ends.
    sealed_ends: Offsets,
    unsealed: Vec<Record<T>>,
    unsealed_bytes: usize,
    has_moved_since_seal: bool,
    sealed: Option<Sealed<T>>,
    /// What a boundary must reach, given all that has been released.
    needed: Offsets,
}

impl<T> Boundaries<T> {
    /// Reading begins at `read`, and no boundary comes before `needed`.
    pub(super) fn new(read: Offsets, needed: Offsets, splits_transactions: bool) -> Self {
        Boundaries {
            splits_transactions,
            sealed_ends: read.clone(),
            read,
            gaps: Offsets::new(),
            unsealed: Vec::new(),
            unsealed_bytes: 0,
            has_moved_since_seal: false,
            sealed: None,
            needed,
        }
    }

    pub(super) fn read(&self) -> &Offsets {
        &self.read
    }

    /// The records that have not been released.
    pub(super) fn pending(&self) -> impl Iterator<Item = &Record<T>> {
        self.sealed.iter().flat_map(|sealed| &sealed.batch.records).chain(&self.unsealed)
    }

    /// Whether a topic has a gap among what has been read since the latest seal.
    pub(super) fn has_unsealed_gap(&self, topic: &str) -> bool {
        self.unsealed_gaps().any(|partition| partition.topic == topic)
    }

    fn unsealed_gaps(&self) -> impl Iterator<Item = &Partition> {
        self.gaps.keys().filter(|partition| self.gaps[partition] > offset_in(&self.sealed_ends, partition))
    }

    /// Whether reading must wait for a seal.
    pub(super) fn is_full(&self) -> bool {
        self.unsealed_bytes >= BATCH_BYTES
    }

    pub(super) fn receive(&mut self, record: Record<T>, bytes: usize) {
        self.pass_over(&record.partition, record.offset);
        self.read.insert(record.partition.clone(), offset_in(&self.read, &record.partition).max(record.offset + 1));
        self.unsealed.push(record);
        self.unsealed_bytes += bytes + size_of::<Record<T>>();
        self.has_moved_since_seal = true;
    }

    /// Notes that a partition has no more records to deliver below this offset.
    pub(super) fn pass_over(&mut self, partition: &Partition, offset: i64) {
        if offset > offset_in(&self.read, partition) {
            self.read.insert(partition.clone(), offset);
            self.gaps.insert(partition.clone(), offset);
            self.has_moved_since_seal = true;
        }
    }

    pub(super) fn wants_seal(&self) -> bool {
        self.sealed.is_none() && self.has_moved_since_seal
    }

    /// The horizon is the high watermarks of all partitions, looked up after all that has been received.
    pub(super) fn seal(&mut self, horizon: Offsets, is_compacted: impl Fn(&str) -> bool) {
        assert!(self.sealed.is_none(), "one batch is sealed at a time");
        let suspects = Vec::from_iter(self.unsealed_gaps().filter(|it| is_compacted(&it.topic)).cloned());
        let (records, may_lack_records) = (mem::take(&mut self.unsealed), !suspects.is_empty());
        let batch = Batch { records, ends: self.read.clone(), may_lack_records };
        let mut firsts = Offsets::new();
        for Record { partition, offset, .. } in &batch.records {
            if !firsts.contains_key(partition) {
                firsts.insert(partition.clone(), *offset);
            }
        }
        (self.unsealed_bytes, self.has_moved_since_seal) = (0, false);
        let starts = mem::replace(&mut self.sealed_ends, self.read.clone());
        self.sealed = Some(Sealed { batch, starts, firsts, horizon, suspects, is_inspected: false });
    }

    /// Judges the sealed batch by what `scan` finds at its offsets, if that could give boundaries that the feed needs.
    /// One that splits transactions needs all but those after compaction. Another does only if it `needs_every_boundary`.
    pub(super) fn inspect<E>(
        &mut self,
        needs_every_boundary: bool,
        mut scan: impl FnMut(&Partition, Range<i64>) -> Result<Vec<Span>, E>,
    ) -> Result<(), E> {
        let finds_transactions =
            !self.splits_transactions && needs_every_boundary && (self.has_gap() || self.is_full());
        let Some(Sealed { batch, starts, horizon, suspects, is_inspected, .. }) = &mut self.sealed else {
            return Ok(());
        };
        if !finds_transactions && !self.splits_transactions {
            return Ok(());
        }
        // With each partition's spans, how many of its offsets have, or have had, a committed record that was not read.
        let mut scanned = BTreeMap::new();
        for (partition, &end) in batch.ends.iter().filter(|(it, _)| finds_transactions || suspects.contains(it)) {
            let start = offset_in(starts, partition);
            // Records that are known to be plain need no headers, which the broker may have removed since.
            let has_reached_horizon = offset_in(&self.read, partition) >= offset_in(horizon, partition);
            let plain = if has_reached_horizon { offset_in(&self.gaps, partition).clamp(start, end) } else { end };
            let mut spans = if start < plain { scan(partition, start..plain)? } else { Vec::new() };
            spans.extend((plain < end).then_some(Span { offsets: plain..end, kind: Kind::Plain }));
            let visible = spans.iter().filter(|span| span.kind != Kind::Hidden);
            scanned.insert(partition, (visible.map(|span| span.offsets.end - span.offsets.start).sum::<i64>(), spans));
        }
        let mut has_lost_header = false;
        for record in &mut batch.records {
            let Some((unread, spans)) = scanned.get_mut(&record.partition) else { continue };
            *unread -= 1;
            match spans[spans.partition_point(|span| span.offsets.end <= record.offset)].kind {
                Kind::Plain => {}
                Kind::Committed { end } => record.transaction_end = finds_transactions.then_some(end),
                Kind::Missing | Kind::Hidden | Kind::Open { .. } => has_lost_header = true,
            }
        }
        batch.may_lack_records = has_lost_header || suspects.iter().any(|partition| scanned[partition].0 > 0);
        *is_inspected = true;
        Ok(())
    }

    /// Whether the sealed batch has a gap in a compacted topic, or any gap after one of its records.
    fn has_gap(&self) -> bool {
        self.sealed.as_ref().is_some_and(|Sealed { suspects, firsts, .. }| {
            !suspects.is_empty() || firsts.iter().any(|(it, &first)| offset_in(&self.gaps, it) > first)
        })
    }

    /// Gives the sealed batch, once it is judged.
    pub(super) fn release(&mut self) -> Option<Batch<T>> {
        let Sealed { batch, is_inspected, .. } = self.sealed.as_ref()?;
        let needs_horizon = if *is_inspected || self.splits_transactions {
            batch.may_lack_records
        } else if self.has_gap() {
            true
        } else if self.awaited_by_sealed().next().is_some() {
            self.is_full().then_some(true)?
        } else {
            false
        };
        let Sealed { batch, horizon, .. } = self.sealed.take()?;
        if needs_horizon {
            horizon.iter().for_each(|(partition, &offset)| self.require(partition, offset));
        }
        Some(batch)
    }

    /// Lets no boundary come before this offset. It must be called with the `transaction_end` of each record that is passed.
    pub(super) fn require(&mut self, partition: &Partition, offset: i64) {
        self.needed.insert(partition.clone(), offset.max(offset_in(&self.needed, partition)));
    }

    /// For offsets that are within the batch that was released last, or at its end.
    pub(super) fn is_boundary(&self, offsets: &Offsets) -> bool {
        self.needed.iter().all(|(partition, &needed)| offset_in(offsets, partition) >= needed)
    }

    /// Whether nothing is waited for, given the end of the batch that was released last.
    pub(super) fn is_settled(&self, offsets: &Offsets) -> bool {
        self.sealed.is_none() && !self.has_moved_since_seal && self.is_boundary(offsets)
    }

    /// The partitions that must be read further before there can be another boundary.
    pub(super) fn awaited(&self) -> impl Iterator<Item = &Partition> {
        let behind = self.needed.iter().filter(|(partition, needed)| offset_in(&self.read, partition) < **needed);
        behind.map(|(partition, _)| partition).chain(self.awaited_by_sealed())
    }

    fn awaited_by_sealed(&self) -> impl Iterator<Item = &Partition> {
        self.sealed.iter().flat_map(|Sealed { firsts, horizon, .. }| {
            firsts.keys().filter(|partition| offset_in(&self.read, partition) < offset_in(horizon, partition))
        })
    }
}

pub(super) fn offset_in(offsets: &Offsets, partition: &Partition) -> i64 {
    offsets.get(partition).copied().unwrap_or(0)
}

impl fmt::Display for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "topic `{}`, partition {}", self.topic, self.number)
    }
}

#[cfg(test)]
mod tests;
