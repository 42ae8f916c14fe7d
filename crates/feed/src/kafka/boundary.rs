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

use std::{
    collections::{BTreeMap, VecDeque},
    fmt, mem,
    ops::Range,
    time::{Duration, Instant},
};

/// Once so much has been read behind a sealed batch, that batch is no longer waited for, and counts as not plain
/// unless a look ahead has found no gap up to its horizon.
const BATCH_BYTES: usize = 16 << 20;
/// Where transactions may be split, a gap among offsets that are younger is taken for a marker's. Kafka's cleaner sleeps for as long.
const TOO_YOUNG_TO_COMPACT: Duration = Duration::from_secs(15);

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
    /// Whether it has a gap in a compacted topic.
    may_lack_records: bool,
}

/// Keeps what has been read until it is known where a commit may end.
pub(super) struct Boundaries<T> {
    /// Whether every record is taken for plain.
    pub(super) splits_transactions: bool,
    read: Offsets,
    /// The end of each partition's latest gap.
    gaps: Offsets,
    /// A look ahead has found no gap from what was read then up to these.
    gapless: Offsets,
    unsealed: Vec<Record<T>>,
    unsealed_bytes: usize,
    /// The start of each partition's first gap among it.
    unsealed_gaps: Offsets,
    /// A horizon for each second of [`TOO_YOUNG_TO_COMPACT`], if transactions may be split.
    recent_horizons: VecDeque<(Instant, Offsets)>,
    has_moved_since_seal: bool,
    sealed: Option<Sealed<T>>,
    /// What a boundary must reach, given all that has been released.
    needed: Offsets,
    /// The same, without what only transactions need.
    needed_by_state: Offsets,
}

impl<T> Boundaries<T> {
    /// Reading begins at `read`, and no boundary comes before `needed`.
    pub(super) fn new(read: Offsets, needed: Offsets, splits_transactions: bool) -> Self {
        Boundaries {
            splits_transactions,
            read,
            gaps: Offsets::new(),
            gapless: Offsets::new(),
            unsealed: Vec::new(),
            unsealed_bytes: 0,
            unsealed_gaps: Offsets::new(),
            recent_horizons: VecDeque::new(),
            has_moved_since_seal: false,
            sealed: None,
            needed_by_state: needed.clone(),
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
        self.unsealed_gaps.keys().any(|partition| partition.topic == topic)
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
        let start = offset_in(&self.read, partition);
        if offset > start {
            self.read.insert(partition.clone(), offset);
            self.gaps.insert(partition.clone(), offset);
            self.unsealed_gaps.entry(partition.clone()).or_insert(start);
            self.has_moved_since_seal = true;
        }
    }

    pub(super) fn wants_seal(&self) -> bool {
        self.sealed.is_none() && self.has_moved_since_seal
    }

    /// The horizon is the high watermarks of all partitions, looked up after all that has been received.
    pub(super) fn seal(&mut self, horizon: Offsets, is_compacted: impl Fn(&str) -> bool) {
        assert!(self.sealed.is_none(), "one batch is sealed at a time");
        let batch = Batch { records: mem::take(&mut self.unsealed), ends: self.read.clone() };
        let mut firsts = Offsets::new();
        for Record { partition, offset, .. } in &batch.records {
            if !firsts.contains_key(partition) {
                firsts.insert(partition.clone(), *offset);
            }
        }
        (self.unsealed_bytes, self.has_moved_since_seal) = (0, false);
        self.recent_horizons.retain(|(sealed, _)| sealed.elapsed() < TOO_YOUNG_TO_COMPACT);
        let is_young = |it, start| self.recent_horizons.front().is_some_and(|(_, ends)| start >= offset_in(ends, it));
        let may_lack_records =
            self.unsealed_gaps.iter().any(|(it, &start)| is_compacted(&it.topic) && !is_young(it, start));
        self.unsealed_gaps.clear();
        if self.splits_transactions && self.recent_horizons.back().is_none_or(|(last, _)| last.elapsed().as_secs() > 0)
        {
            self.recent_horizons.push_back((Instant::now(), horizon.clone()));
        }
        self.sealed = Some(Sealed { batch, firsts, horizon, may_lack_records });
    }

    /// If there is no room to read up to the sealed batch's horizon, has `first_gap` search the offsets that lead there.
    pub(super) fn look_ahead<E>(
        &mut self,
        first_gap: impl Fn(&Partition, Range<i64>) -> Result<i64, E>,
    ) -> Result<(), E> {
        let Some(Sealed { horizon, .. }) = self.sealed.as_ref().filter(|_| self.is_full()) else { return Ok(()) };
        for partition in Vec::from_iter(self.awaited_by_sealed().cloned()) {
            let end = first_gap(&partition, self.seen(&partition)..offset_in(horizon, &partition))?;
            self.gapless.insert(partition, end);
        }
        Ok(())
    }

    /// The offset below which all gaps are known.
    fn seen(&self, partition: &Partition) -> i64 {
        offset_in(&self.read, partition).max(offset_in(&self.gapless, partition))
    }

    /// Gives the sealed batch, once it is judged.
    pub(super) fn release(&mut self) -> Option<Batch<T>> {
        let Sealed { firsts, may_lack_records, .. } = self.sealed.as_ref()?;
        let has_gap = *may_lack_records || firsts.iter().any(|(it, &first)| offset_in(&self.gaps, it) > first);
        let is_plain =
            (self.splits_transactions && !may_lack_records) || (!has_gap && self.awaited_by_sealed().next().is_none());
        if !is_plain && !has_gap && !self.is_full() {
            return None;
        }
        let Sealed { batch, horizon, may_lack_records, .. } = self.sealed.take()?;
        if may_lack_records {
            raise(&mut self.needed_by_state, &horizon);
        }
        if !is_plain {
            raise(&mut self.needed, &horizon);
        }
        Some(batch)
    }

    /// For offsets that are within the batch that was released last, or at its end.
    pub(super) fn is_boundary(&self, offsets: &Offsets) -> bool {
        // With more partitions, one may have given a transaction's records, and have its marker beyond the horizon.
        let is_past_markers =
            self.needed.len() == 1 && reaches(&self.read, &self.needed) && reaches(offsets, &self.gaps);
        reaches(offsets, if is_past_markers { &self.needed_by_state } else { &self.needed })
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
            firsts.keys().filter(|partition| self.seen(partition) < offset_in(horizon, partition))
        })
    }
}

fn reaches(offsets: &Offsets, needed: &Offsets) -> bool {
    needed.iter().all(|(partition, &needed)| offset_in(offsets, partition) >= needed)
}

fn raise(offsets: &mut Offsets, least: &Offsets) {
    for (partition, &offset) in least {
        offsets.insert(partition.clone(), offset.max(offset_in(offsets, partition)));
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
                self.boundaries.seal(mem::take(&mut self.horizon), |_| false);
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
    fn a_gap_in_a_compacted_topic_is_no_boundary_before_its_horizon() {
        let mut boundaries = Boundaries::<()>::new(Offsets::new(), Offsets::new(), false);
        let horizon = Offsets::from([(partition(0), 100)]);
        boundaries.pass_over(&partition(0), 10);
        boundaries.seal(horizon.clone(), |_| true);
        let batch = boundaries.release().unwrap();
        assert!(!boundaries.is_boundary(&batch.ends) && boundaries.is_boundary(&horizon));
    }

    #[test]
    fn markers_in_a_compacted_topic_do_not_hold_up_a_feed_that_splits_transactions_and_keeps_up() {
        let mut boundaries = Boundaries::<()>::new(Offsets::new(), Offsets::new(), true);
        let commits = [10, 20, 30, 40].map(|offset| {
            boundaries.pass_over(&partition(0), offset);
            boundaries.seal(Offsets::from([(partition(0), offset + 5)]), |_| true);
            let batch = boundaries.release().unwrap();
            boundaries.is_boundary(&batch.ends)
        });
        assert_eq!(commits, [false, false, true, true]);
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
