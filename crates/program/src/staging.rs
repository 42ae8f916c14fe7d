//! Holds the rows of a load until it has come whole, on disk if they are many.
//!
//! A load comes as the inputs' snapshots and the deltas since, and only their net effect may count against the program's memory.
//!
//! What is too much for the memory is divided into buckets by the hashes of its rows, as in a Grace hash join. The evaluation
//! then gets the net effect of one bucket at a time, as fast as it takes them.

use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    io,
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use cutwater_engine::DeltaRules;
use cutwater_protocol::Cut;
use cutwater_rows::{ChangesBuilder, Row, Tally};
use cutwater_runtime::{Disk, Fatal, File, Instant, Io, decode_positional, kib, mib, record};
use cutwater_stream::{Arrival, Delta, Payload};
use foldhash::quality::FixedState;

use crate::runner::{Pulse, Runner};

/// Rows go to the disk once they take the program's memory divided by this, or as much as these bounds allow.
const MEMORY_SHARE: u64 = 8;
const LEAST_HELD_BYTES: usize = kib(1024);
const MOST_HELD_BYTES: usize = mib(512);
const BUCKETS: u64 = 64;
/// The file has this name only for a moment, so that nothing is left of it however the process ends.
const FILE_NAME: &str = "staged";
/// The size of the lists in which a net effect is passed on.
const LIST_BYTES: usize = kib(64);

/// While the rows of a large load go into the tables, the memory that held them is released this often. After a restart of the
/// cluster all programs load at once, and each would otherwise take 1.8 times its size.
const RELEASE_INTERVAL: Duration = Duration::from_millis(200);

/// Lists of changes, each with its input.
type Lists = Vec<(usize, Payload)>;

/// A runner, and the rows that wait for it. What does not concern those goes straight to the runner.
pub(crate) struct Staging {
    inner: Runner,
    /// Whether the first cut has yet to come.
    is_loading: bool,
    limit: usize,
    held: Lists,
    held_bytes: usize,
    spill: Option<Spill>,
    /// The cut that has come whole, while its rows are being read back.
    whole: Option<Cut>,
    /// The cut of a large load that is being evaluated, and when memory is next released.
    release: Option<(Cut, Instant)>,
}

/// The rows on disk.
struct Spill {
    file: Arc<dyn File>,
    /// For each bucket that has not been read back, the offset and the length of each of its records.
    buckets: BTreeMap<u64, Vec<(u64, usize)>>,
    /// A bucket that is too large is read several times, for some of its rows each. The first has had so many passes.
    passes: u64,
}

impl Staging {
    /// For an evaluation of a program that has this much memory.
    pub(crate) fn new(inner: Runner, memory: u64) -> Staging {
        let limit = ((memory / MEMORY_SHARE) as usize).clamp(LEAST_HELD_BYTES, MOST_HELD_BYTES);
        Staging {
            inner,
            is_loading: true,
            limit,
            held: Vec::new(),
            held_bytes: 0,
            spill: None,
            whole: None,
            release: None,
        }
    }

    fn hold(&mut self, input: usize, rows: Payload) {
        self.held_bytes += rows.size();
        self.held.push((input, rows));
    }

    fn take_held(&mut self) -> Lists {
        self.held_bytes = 0;
        std::mem::take(&mut self.held)
    }

    fn release_memory(&mut self, io: &mut dyn Io) -> Instant {
        if let Some((cut, _)) = self.release.take_if(|(_, due)| io.now() >= *due) {
            io.release_memory();
            let goes_on = self.inner.next_cut() == Some(cut) && self.inner.exhausted().is_none();
            self.release = goes_on.then(|| (cut, io.now() + RELEASE_INTERVAL));
        }
        self.release.map_or(Instant::NEVER, |(_, due)| due)
    }

    /// Writes what is too much, and passes on some of a cut that is whole.
    fn move_rows(&mut self, disk: &dyn Disk) -> Result<(), Fatal> {
        if self.held_bytes >= self.limit || self.whole.is_some() && !self.held.is_empty() {
            let held = self.take_held();
            let spill = self.spill.take().map_or_else(|| Spill::new(disk), Ok)?;
            self.spill.insert(spill).write(held)?;
        }
        let (Some(cut), Some(spill), true) = (self.whole, &mut self.spill, self.inner.has_room()) else {
            return Ok(());
        };
        if let Some(lists) = spill.read_next(self.limit)? {
            lists.into_iter().for_each(|(input, rows)| self.inner.push(Arrival::Rows(input, rows)));
        } else {
            (self.whole, self.spill) = (None, None);
            self.inner.push(Arrival::Cut(Delta { cut, changes: Vec::new() }));
        }
        Ok(())
    }
}

impl Spill {
    fn new(disk: &dyn Disk) -> io::Result<Spill> {
        let file = disk.create(FILE_NAME)?;
        disk.remove(FILE_NAME)?;
        Ok(Spill { file, buckets: BTreeMap::new(), passes: 0 })
    }

    fn write(&mut self, lists: Lists) -> io::Result<()> {
        let mut divided = BTreeMap::<(u64, usize), ChangesBuilder>::new();
        for (input, rows) in lists {
            for (sign, row) in rows.into_changes().iter() {
                divided.entry((hash(row) % BUCKETS, input)).or_default().push(sign, row);
            }
        }
        for ((bucket, input), mut rows) in divided {
            let mut bytes = Vec::new();
            record::put_value(&mut bytes, &(input, Payload::from(rows.finish())));
            self.buckets.entry(bucket).or_default().push((self.file.size(), bytes.len()));
            self.file.append(&bytes)?;
        }
        Ok(())
    }

    /// The net effect of some more rows, of about `limit` bytes at most; `None` after the last.
    fn read_next(&mut self, limit: usize) -> Result<Option<Lists>, Fatal> {
        let Some(bucket) = self.buckets.first_entry() else { return Ok(None) };
        let passes = bucket.get().iter().map(|&(_, length)| length).sum::<usize>().div_ceil(limit) as u64;
        let mut net = BTreeMap::<usize, Tally>::new();
        for &(offset, length) in bucket.get() {
            let (input, rows): (usize, Payload) = decode_positional(&record::read(&*self.file, offset, length)?)?;
            let rows = rows.into_changes().filter(|row| hash(row) / BUCKETS % passes == self.passes);
            net.entry(input).or_default().add_all(&rows);
        }
        self.passes = (self.passes + 1) % passes;
        if self.passes == 0 {
            bucket.remove();
        }
        Ok(Some(lists_of(net)))
    }
}

fn hash(row: Row<'_>) -> u64 {
    FixedState::default().hash_one(row)
}

/// The same rows, but for those that cancel. Each input's come together, so that its table gets its size at once.
fn net_effect(lists: Lists) -> Lists {
    let mut deleted = BTreeMap::<usize, Tally>::new();
    let mut kept = Vec::new();
    for (input, rows) in lists.into_iter().rev() {
        let deleted = deleted.entry(input).or_default();
        let is_untouched = deleted.is_empty() && rows.deleted_size() == 0;
        let rows = if is_untouched { rows } else { deleted.cancel(&rows.into_changes()).into() };
        kept.extend((rows.size() > 0).then_some((input, rows)));
    }
    kept.reverse();
    kept.extend(lists_of(deleted));
    kept.sort_by_key(|&(input, _)| input);
    kept
}

fn lists_of(net: BTreeMap<usize, Tally>) -> Lists {
    let mut lists = Vec::new();
    for (input, tally) in net {
        let mut rows = tally.to_changes();
        while !rows.is_empty() {
            lists.push((input, rows.split_front(LIST_BYTES).into()));
        }
    }
    lists
}

impl Staging {
    pub(crate) fn has_room(&self) -> bool {
        self.whole.is_none() && self.held_bytes < self.limit && self.inner.has_room()
    }

    pub(crate) fn push(&mut self, arrival: Arrival) {
        match arrival {
            _ if !self.is_loading => self.inner.push(arrival),
            Arrival::Rows(input, rows) => self.hold(input, rows),
            Arrival::Withdrawn => (self.held, self.held_bytes, self.spill) = (Vec::new(), 0, None),
            Arrival::Cut(Delta { cut, changes }) => {
                changes.into_iter().for_each(|(input, rows)| self.hold(input, rows));
                let is_load = std::mem::take(&mut self.is_loading);
                self.release = (self.held_bytes >= LEAST_HELD_BYTES).then_some((cut, Instant::START));
                if self.spill.is_some() {
                    self.whole = Some(cut);
                } else {
                    let held = self.take_held();
                    self.inner
                        .push(Arrival::Cut(Delta { cut, changes: if is_load { net_effect(held) } else { held } }));
                }
            }
        }
    }

    pub(crate) fn run(&mut self, io: &mut dyn Io, pulse: Pulse) -> Result<Instant, Fatal> {
        let was_whole = self.whole.is_some();
        if was_whole || self.held_bytes >= self.limit {
            self.move_rows(&*io.disk())?;
        }
        let deadline = self.inner.run(io, pulse).min(self.release_memory(io));
        Ok(if was_whole && self.inner.has_room() { Instant::START } else { deadline })
    }

    /// Goes on with the evaluator that it has lent, which has been restored in place of a load.
    pub(crate) fn resume(&mut self, evaluator: Box<DeltaRules>) {
        self.is_loading = false;
        self.inner.give_back(evaluator);
    }

    pub(crate) fn next_cut(&self) -> Option<Cut> {
        self.inner.next_cut().or(self.whole)
    }

    pub(crate) fn awaits_only_input(&self) -> bool {
        self.whole.is_none() && self.inner.awaits_only_input()
    }
}

impl Deref for Staging {
    type Target = Runner;

    fn deref(&self) -> &Runner {
        &self.inner
    }
}

impl DerefMut for Staging {
    fn deref_mut(&mut self) -> &mut Runner {
        &mut self.inner
    }
}
