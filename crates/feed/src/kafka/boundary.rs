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
//! Records share a horizon in batches: one is sealed and waits to be judged, while the next is read.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, mem,
};

/// Once so much has been read behind a sealed batch, that batch is no longer waited for, and counts as not plain.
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
    pub(super) content: T,
}

pub(super) struct Batch<T> {
    pub(super) records: Vec<Record<T>>,
    /// The offsets that follow it.
    pub(super) ends: Offsets,
}

struct Sealed<T> {
    batch: Batch<T>,
    /// The first offset in each partition of which it has a record.
    firsts: Offsets,
    horizon: Offsets,
}

/// Keeps what has been read until it is known where a commit may end.
pub(super) struct Boundaries<T> {
    /// Whether every record is taken for plain.
    splits_transactions: bool,
    read: Offsets,
    /// The end of each partition's latest gap.
    gaps: Offsets,
    unsealed: Vec<Record<T>>,
    unsealed_bytes: usize,
    /// The topics that have a gap among it.
    unsealed_gaps: BTreeSet<String>,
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
            read,
            gaps: Offsets::new(),
            unsealed: Vec::new(),
            unsealed_bytes: 0,
            unsealed_gaps: BTreeSet::new(),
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
        self.unsealed_gaps.contains(topic)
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
            self.unsealed_gaps.insert(partition.topic.clone());
            self.has_moved_since_seal = true;
        }
    }

    pub(super) fn wants_seal(&self) -> bool {
        self.sealed.is_none() && self.has_moved_since_seal
    }

    /// The horizon is the high watermarks of all partitions, looked up after all that has been received.
    pub(super) fn seal(&mut self, horizon: Offsets) {
        assert!(self.sealed.is_none(), "one batch is sealed at a time");
        let batch = Batch { records: mem::take(&mut self.unsealed), ends: self.read.clone() };
        let mut firsts = Offsets::new();
        for Record { partition, offset, .. } in &batch.records {
            if !firsts.contains_key(partition) {
                firsts.insert(partition.clone(), *offset);
            }
        }
        (self.unsealed_bytes, self.has_moved_since_seal) = (0, false);
        self.unsealed_gaps.clear();
        self.sealed = Some(Sealed { batch, firsts, horizon });
    }

    /// Gives the sealed batch, once it is judged.
    pub(super) fn release(&mut self) -> Option<Batch<T>> {
        let has_gap = self.sealed.as_ref()?.firsts.iter().any(|(it, &first)| offset_in(&self.gaps, it) > first);
        let is_plain = self.splits_transactions || (!has_gap && self.awaited_by_sealed().next().is_none());
        if !is_plain && !has_gap && !self.is_full() {
            return None;
        }
        let Sealed { batch, horizon, .. } = self.sealed.take()?;
        if !is_plain {
            for (partition, offset) in horizon {
                let needed = self.needed.entry(partition).or_default();
                *needed = offset.max(*needed);
            }
        }
        Some(batch)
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
mod tests {
    use super::*;

    const PARTITIONS: usize = 3;

    #[derive(Clone, Copy, PartialEq)]
    enum Entry {
        Plain,
        Of(usize),
        Marker(usize),
    }

    /// Kafka and a feed, in which every step is taken on one partition at a time.
    struct Model {
        logs: [Vec<Entry>; PARTITIONS],
        /// The open transaction of each producer.
        open: [usize; 2],
        transactions: usize,
        /// Markers that are on their way.
        markers: Vec<(usize, usize)>,
        boundaries: Boundaries<()>,
        /// The part of a horizon that has been looked up. The feed reads nothing meanwhile.
        horizon: Offsets,
        committed: Offsets,
    }

    fn partition(number: usize) -> Partition {
        Partition { topic: "vms".into(), number: number as i32 }
    }

    impl Model {
        fn new() -> Model {
            Model {
                logs: Default::default(),
                open: [0, 1],
                transactions: 2,
                markers: Vec::new(),
                boundaries: Boundaries::new(Offsets::new(), Offsets::new(), false),
                horizon: Offsets::new(),
                committed: Offsets::new(),
            }
        }

        fn end_transaction(&mut self, producer: usize) {
            let ended = mem::replace(&mut self.open[producer], self.transactions);
            self.transactions += 1;
            let touched = (0..PARTITIONS).filter(|&it| self.logs[it].contains(&Entry::Of(ended)));
            self.markers.extend(touched.map(|it| (it, ended)));
        }

        fn write_marker(&mut self, choice: usize) {
            if !self.markers.is_empty() {
                let (number, transaction) = self.markers.remove(choice % self.markers.len());
                self.logs[number].push(Entry::Marker(transaction));
            }
        }

        fn read(&mut self, number: usize) {
            let (log, partition) = (&self.logs[number], partition(number));
            let offset = offset_in(self.boundaries.read(), &partition);
            match log.get(offset as usize).filter(|_| self.horizon.is_empty()) {
                None => {}
                Some(Entry::Of(transaction)) if !log.contains(&Entry::Marker(*transaction)) => {}
                Some(Entry::Marker(_)) => self.boundaries.pass_over(&partition, offset + 1),
                Some(_) => self.boundaries.receive(Record { partition, offset, content: () }, 0),
            }
        }

        fn look_up_and_commit(&mut self) {
            if self.boundaries.wants_seal() {
                let next = self.horizon.len();
                self.horizon.insert(partition(next), self.logs[next].len() as i64);
            }
            if self.horizon.len() == PARTITIONS {
                self.boundaries.seal(mem::take(&mut self.horizon));
            }
            if let Some(batch) = self.boundaries.release().filter(|batch| self.boundaries.is_boundary(&batch.ends)) {
                self.committed = batch.ends;
            }
        }

        fn run_feed(&mut self, steps: usize) {
            for _ in 0..steps {
                (0..PARTITIONS * 4).for_each(|it| self.read(it % PARTITIONS));
                (0..PARTITIONS).for_each(|_| self.look_up_and_commit());
            }
        }

        fn committed(&self, number: usize) -> usize {
            offset_in(&self.committed, &partition(number)) as usize
        }

        fn is_whole(&self) -> bool {
            let taken = (0..PARTITIONS).flat_map(|it| &self.logs[it][..self.committed(it)]);
            let is_left = |entry| (0..PARTITIONS).any(|it| self.logs[it][self.committed(it)..].contains(entry));
            !taken.filter(|entry| matches!(entry, Entry::Of(_))).any(is_left)
        }
    }

    #[test]
    fn no_boundary_is_within_a_transaction_and_there_is_one_once_all_have_ended() {
        for seed in 1..=2000_u64 {
            let (mut model, mut state) = (Model::new(), seed);
            let mut below = |bound: usize| {
                state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                (state >> 33) as usize % bound
            };
            for _ in 0..300 {
                match below(30) {
                    0 => model.logs[below(PARTITIONS)].push(Entry::Plain),
                    1..3 => model.logs[below(PARTITIONS)].push(Entry::Of(model.open[below(2)])),
                    3..6 => model.end_transaction(below(2)),
                    6..10 => model.write_marker(below(10)),
                    10..20 => model.read(below(PARTITIONS)),
                    _ => model.look_up_and_commit(),
                }
                assert!(model.is_whole(), "seed {seed}");
            }
            (0..2).for_each(|producer| model.end_transaction(producer));
            (0..model.markers.len()).for_each(|_| model.write_marker(0));
            model.run_feed(30);
            assert!((0..PARTITIONS).all(|it| model.committed(it) == model.logs[it].len()), "seed {seed}");
        }
    }

    #[test]
    fn plain_records_that_never_pause_do_not_hold_a_transaction_up() {
        let mut model = Model::new();
        (0..2).for_each(|number| model.logs[number].push(Entry::Of(0)));
        model.end_transaction(0);
        (0..2).for_each(|_| model.write_marker(0));
        for _ in 0..10 {
            (0..PARTITIONS * 4).for_each(|it| model.read(it % PARTITIONS));
            model.logs.iter_mut().for_each(|log| log.push(Entry::Plain));
            (0..PARTITIONS).for_each(|_| model.look_up_and_commit());
        }
        assert!((0..PARTITIONS).all(|it| model.committed(it) > 2));
    }
}
