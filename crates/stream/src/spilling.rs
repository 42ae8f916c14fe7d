//! The net effect of more changes than fit in memory.
//!
//! What is too much is divided into buckets on the disk by the hashes of its rows, as in a Grace hash join. Equal rows meet in one
//! bucket, so the net effect is read back a bucket at a time. One that is still too large is divided again, by another hash.

use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    io,
    sync::{Arc, Mutex},
};

use cutwater_protocol::Cut;
use cutwater_rows::{ChangesBuilder, Row, Sign, Tally};
use cutwater_runtime::{Disk, File, IS_CRAMPED, kib, record};
use foldhash::quality::FixedState;

use crate::{Arrival, Delta, Payload};

const BUCKETS: u64 = if IS_CRAMPED { 3 } else { 64 };
/// A bucket is divided so many times at most. No hash divides the changes of one row.
const MAX_DEPTH: u64 = 3;
/// What a row takes in a [`Tally`] besides its bytes, and about what a list takes besides its rows.
const ROW_OVERHEAD: usize = 24;
const LIST_OVERHEAD: usize = size_of::<(usize, Payload)>();
/// The size of the lists in which a net effect is passed on.
const LIST_BYTES: usize = kib(64);
/// A file has this name only for a moment, so that nothing is left of it however the process ends.
const FILE_NAME: &str = "spilled.draft";

/// Lists of changes, each with its label.
pub type Lists = Vec<(usize, Payload)>;

/// Changes under labels, of which only about a limit are ever in memory.
pub struct SpillingTally {
    limit: usize,
    /// How often its rows have been divided before.
    depth: u64,
    held: Lists,
    held_bytes: usize,
    file: Option<Arc<dyn File>>,
    /// Those that have not been read back.
    buckets: BTreeMap<u64, Bucket>,
    /// The bucket that is being read back, if it was too large.
    divided: Option<Box<SpillingTally>>,
}

#[derive(Default)]
struct Bucket {
    /// The offset and the length of each.
    records: Vec<(u64, usize)>,
    /// The most that its rows take in a [`Tally`].
    weight: usize,
}

impl SpillingTally {
    /// One that is full with so many bytes of plain rows.
    pub fn new(limit: usize) -> SpillingTally {
        let (depth, held, held_bytes, file, buckets, divided) = Default::default();
        SpillingTally { limit, depth, held, held_bytes, file, buckets, divided }
    }

    /// Takes some changes, which stay in memory until [`SpillingTally::spill_if_full`].
    pub fn hold(&mut self, label: usize, rows: Payload) {
        self.held_bytes += rows.size() + LIST_OVERHEAD;
        self.held.push((label, rows));
    }

    /// The same for what an inlet has released early of its snapshot. Gives the cut once that is whole.
    pub fn take(&mut self, arrival: Arrival) -> Option<Cut> {
        match arrival {
            Arrival::Rows(label, rows) => self.hold(label, rows),
            Arrival::Withdrawn => self.clear(),
            Arrival::Cut(Delta { cut, changes }) => {
                changes.into_iter().for_each(|(label, rows)| self.hold(label, rows));
                return Some(cut);
            }
        }
        None
    }

    /// Moves what it holds to the disk, if that has come to its limit. After an error it is of no use.
    pub fn spill_if_full(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.is_full() { self.spill(disk) } else { Ok(()) }
    }

    /// Forgets all changes.
    pub fn clear(&mut self) {
        *self = SpillingTally::new(self.limit);
    }

    /// The size of what it has in memory.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Whether that has come to its limit.
    pub fn is_full(&self) -> bool {
        self.held_bytes >= self.limit
    }

    /// Whether any changes have gone to the disk.
    pub fn has_spilled(&self) -> bool {
        self.file.is_some()
    }

    /// Takes the net effect of some of its rows; `None` once there are no more. Nothing may be added meanwhile.
    ///
    /// Unless it has spilled, that is all of them, and a delete cancels only an insert that came before it.
    pub fn take_part(&mut self, disk: &dyn Disk) -> io::Result<Option<Lists>> {
        let Some(file) = self.file.clone() else {
            return Ok(Some(self.take_unspilled()).filter(|lists| !lists.is_empty()));
        };
        self.spill(disk)?;
        loop {
            if let Some(lists) = self.divided.as_mut().map_or(Ok(None), |divided| divided.take_part(disk))? {
                return Ok(Some(lists));
            }
            self.divided = None;
            let Some((_, bucket)) = self.buckets.pop_first() else { return Ok(None) };
            self.divided = self.divide_if_large(&bucket, &*file, disk)?.map(Box::new);
            if self.divided.is_none() {
                let mut net = BTreeMap::<usize, Tally>::new();
                bucket.read(&*file, |label, rows| {
                    net.entry(label).or_default().add_all(&rows.into_changes());
                    Ok(())
                })?;
                return Ok(Some(lists_of(net)));
            }
        }
    }

    /// In place of its parts, for changes that were added newest first: which of the inserts no delete cancels.
    pub(crate) fn into_survivors(mut self, disk: &dyn Disk) -> io::Result<Survivors> {
        self.spill(disk)?;
        let (file, mut buckets) = (self.file.take().expect("it has just spilled"), BTreeMap::new());
        while let Some((index, bucket)) = self.buckets.pop_first() {
            if let Some(divided) = self.divide_if_large(&bucket, &*file, disk)? {
                buckets.insert(index, divided.into_survivors(disk)?);
                continue;
            }
            let (mut deleted, mut survivors) = (BTreeMap::<usize, Tally>::new(), BTreeMap::<usize, Bits>::new());
            bucket.read(&*file, |label, rows| {
                let (deleted, survivors) = (deleted.entry(label).or_default(), survivors.entry(label).or_default());
                rows.into_changes().for_each(|sign, row| match sign {
                    Sign::Delete => _ = deleted.add(sign, row),
                    Sign::Insert => survivors.push(!deleted.take_delete(row)),
                });
                Ok(())
            })?;
            buckets.insert(index, Survivors::Listed(survivors));
        }
        Ok(Survivors::Divided(self.depth, buckets))
    }

    fn divide_if_large(&self, bucket: &Bucket, file: &dyn File, disk: &dyn Disk) -> io::Result<Option<SpillingTally>> {
        if bucket.weight <= self.limit || self.depth == MAX_DEPTH {
            return Ok(None);
        }
        let mut divided = SpillingTally { depth: self.depth + 1, ..SpillingTally::new(self.limit) };
        bucket.read(file, |label, rows| {
            divided.hold(label, rows);
            divided.spill_if_full(disk)
        })?;
        divided.spill(disk).map(|()| Some(divided))
    }

    /// All parts, one after another.
    pub fn into_lists(mut self, disk: Arc<dyn Disk>) -> impl Iterator<Item = io::Result<(usize, Payload)>> {
        std::iter::from_fn(move || self.take_part(&*disk).transpose()).flat_map(|part| {
            let (lists, failure) = part.map_or_else(|error| (Vec::new(), Some(error)), |lists| (lists, None));
            lists.into_iter().map(Ok).chain(failure.map(Err))
        })
    }

    /// For one that has not spilled: its rows, but for the inserts that later deletes cancel. Each label's come together, and a list
    /// that loses no row keeps its form.
    pub fn take_unspilled(&mut self) -> Lists {
        assert!(!self.has_spilled(), "some rows are on the disk");
        let (mut deleted, mut kept) = (BTreeMap::<usize, Tally>::new(), Vec::new());
        for (label, rows) in self.take_held().into_iter().rev() {
            let deleted = deleted.entry(label).or_default();
            let is_untouched = deleted.is_empty() && rows.deleted_size() == 0;
            let rows = if is_untouched { rows } else { deleted.cancel(&rows.into_changes()).into() };
            kept.extend((rows.size() > 0).then_some((label, rows)));
        }
        kept.reverse();
        kept.extend(lists_of(deleted));
        kept.sort_by_key(|&(label, _)| label);
        kept
    }

    /// Moves what it holds to the disk.
    fn spill(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let mut divided = BTreeMap::<_, ChangesBuilder>::new();
        for (label, rows) in self.take_held() {
            rows.into_changes().for_each(|sign, row| {
                divided.entry((bucket_of(row, self.depth), label)).or_default().push(sign, row);
            });
        }
        let file = self.file.take().map_or_else(|| unnamed_file(disk), Ok)?;
        let file = self.file.insert(file);
        for ((bucket, label), mut rows) in divided {
            let (bucket, rows, mut bytes) = (self.buckets.entry(bucket).or_default(), rows.finish(), Vec::new());
            bucket.weight += rows.size() + ROW_OVERHEAD * rows.len();
            record::put_value(&mut bytes, &(label, Payload::compress(&[rows], None)));
            bucket.records.push((file.size(), bytes.len()));
            file.append(&bytes)?;
        }
        Ok(())
    }

    fn take_held(&mut self) -> Lists {
        self.held_bytes = 0;
        std::mem::take(&mut self.held)
    }
}

impl Bucket {
    fn read(&self, file: &dyn File, mut take: impl FnMut(usize, Payload) -> io::Result<()>) -> io::Result<()> {
        self.records.iter().try_for_each(|&(offset, length)| {
            let (label, lists): (usize, Vec<Payload>) = record::value(&record::read(file, offset, length)?)?;
            lists.into_iter().try_for_each(|rows| take(label, rows))
        })
    }
}

fn bucket_of(row: Row<'_>, depth: u64) -> u64 {
    FixedState::with_seed(depth).hash_one(row) % BUCKETS
}

/// A bit for each insert of a [`SpillingTally`]. With those, its lists can be filtered as they are, and keep their order and their chunks.
pub(crate) enum Survivors {
    /// By bucket, at a depth.
    Divided(u64, BTreeMap<u64, Survivors>),
    /// By label.
    Listed(BTreeMap<usize, Bits>),
}

impl Survivors {
    /// Whether an insert stays. It must be asked once for each, in the order in which they were added.
    pub(crate) fn has_next(&mut self, label: usize, row: Row<'_>) -> bool {
        match self {
            Survivors::Divided(depth, buckets) => {
                buckets.get_mut(&bucket_of(row, *depth)).expect("a row that was added").has_next(label, row)
            }
            Survivors::Listed(labels) => labels.get_mut(&label).expect("a row that was added").pop(),
        }
    }
}

/// A queue of bits.
#[derive(Default)]
pub(crate) struct Bits {
    bytes: Vec<u8>,
    pushed: usize,
    popped: usize,
}

impl Bits {
    fn push(&mut self, bit: bool) {
        self.bytes.resize(self.pushed / 8 + 1, 0);
        self.bytes[self.pushed / 8] |= u8::from(bit) << (self.pushed % 8);
        self.pushed += 1;
    }

    fn pop(&mut self) -> bool {
        let at = self.popped;
        self.popped += 1;
        self.bytes[at / 8] >> (at % 8) & 1 == 1
    }
}

fn unnamed_file(disk: &dyn Disk) -> io::Result<Arc<dyn File>> {
    // Two threads must not open the same file.
    static NAME: Mutex<()> = Mutex::new(());
    let _held = NAME.lock();
    disk.create(FILE_NAME).and_then(|file| disk.remove(FILE_NAME).map(|()| file))
}

/// The rows of some tallies, each under its label.
pub(crate) fn lists_of(tallies: impl IntoIterator<Item = (usize, Tally)>) -> Lists {
    let mut lists = Vec::new();
    for (label, tally) in tallies {
        let mut rows = tally.to_changes();
        while !rows.is_empty() {
            lists.push((label, rows.split_front(LIST_BYTES).into()));
        }
    }
    lists
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    #[test]
    fn each_row_comes_in_one_part_with_its_sum_and_no_part_exceeds_the_limit() {
        for limit in [2_000, 50_000] {
            let (disk, mut random) = (SimulatedDisk::new(0), fastrand::Rng::with_seed(1));
            let (mut tally, mut model) = (SpillingTally::new(limit), BTreeMap::<_, i64>::new());
            for _ in 0..if IS_CRAMPED { 50 } else { 3000 } {
                let (label, mut rows) = (random.usize(..2), ChangesBuilder::default());
                for _ in 0..20 {
                    let number = if random.bool() { 7 } else { random.i64(0..20_000) };
                    let sign = if random.bool() { Sign::Insert } else { Sign::Delete };
                    rows.push_values(sign, ["a tenant's name".into(), number.into()]);
                    *model.entry((label, number.to_string())).or_default() += sign.count();
                }
                tally.hold(label, rows.finish().into());
                tally.spill_if_full(&disk).unwrap();
                assert!(tally.held_bytes() < limit);
            }
            tally.spill(&disk).unwrap();
            while let Some(part) = tally.take_part(&disk).unwrap() {
                let mut sums = BTreeMap::<_, i64>::new();
                for (label, rows) in part {
                    let count = |sign: Sign, row: Row<'_>| {
                        *sums.entry((label, row.value(1).to_string())).or_default() += sign.count();
                    };
                    rows.into_changes().for_each(count);
                }
                assert!(sums.len() * ROW_OVERHEAD <= limit);
                sums.into_iter().for_each(|(row, sum)| assert_eq!(model.remove(&row), Some(sum)));
            }
            assert!(model.values().all(|&sum| sum == 0) && disk.list().unwrap().is_empty());
        }
    }
}
