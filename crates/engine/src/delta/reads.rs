//! The keys that a tenant's queries have searched its views for, which lead from a changed row to those it can affect.
//!
//! Run from scratch, a rule searches an atom's table once for each way in which the literals before it hold. The table
//! here counts exactly those searches, whatever the history. A changed row that has none of their keys is part of no
//! derivation, and stops none, unless an earlier atom has changed too; and then the join from that atom finds it.
//!
//! Only a key's hash is kept. A collision costs a join that finds nothing.

use cutwater_rows::Type;

use super::{
    budget::{Meter, Metered, Size},
    join::BYTES_PER_WORK,
    slots::RowId,
    store::COUNT_WORK,
    table::{Batch, IndexId, Table, gather},
    views::{PathId, Views},
};
use crate::symbols::Symbols;

/// A query's place in its tenant.
pub(super) type Seat = u32;

/// The words of a read.
const PATH: u32 = 0;
const HASH: u32 = 1;
const SEAT: u32 = 2;
const TRIGGER: u32 = 3;

/// The indexes of the reads, in the order in which they are made.
const BY_KEY: IndexId = 0;
const BY_SEAT: IndexId = 1;

pub(super) struct Reads(Table);

/// Changed rows whose key a trigger has read.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Hit {
    seat: Seat,
    trigger: u32,
    /// Where the rows start and end in [`Routes::rows`].
    rows: (usize, usize),
}

/// Which changed rows concern which queries.
#[derive(Default)]
pub(super) struct Routes {
    /// In order.
    hits: Vec<Hit>,
    /// Each with the hash of its key. The rows of one key are together, and are listed once for all its readers.
    rows: Vec<(u32, RowId)>,
}

/// The part of the routes that leads to one query.
#[derive(Clone, Copy, Default)]
pub(super) struct Hits<'a> {
    hits: &'a [Hit],
    rows: &'a [(u32, RowId)],
}

impl Default for Reads {
    fn default() -> Reads {
        // The words are no symbols, but as wide.
        let mut table = Table::new([Type::Symbol; 4].into(), 0);
        assert_eq!([table.index(&[PATH, HASH]), table.index(&[SEAT])], [BY_KEY, BY_SEAT]);
        Reads(table)
    }
}

impl Reads {
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// Finds the readers of the views' changes. Its work is at most in proportion to those changes and to the reads.
    pub fn route(&self, views: &Views, symbols: &Symbols, meter: &mut Meter) -> Metered<Routes> {
        let Routes { mut hits, mut rows } = Routes::default();
        for (id, path) in views.paths().filter(|(_, path)| path.is_read) {
            let (table, mut start) = (&views.tables()[path.table as usize], rows.len());
            let first_read = |hash| self.0.first(BY_KEY, [id, hash].into_iter());
            meter.spend(table.touched().len())?;
            let hashed = table.touched().iter().map(|&row| {
                let (hash, _) = path.hash(gather(table.words(row), &path.offsets), symbols);
                (hash, row)
            });
            rows.extend(hashed.filter(|&(hash, _)| first_read(hash).is_some()));
            rows[start..].sort_by_key(|&(hash, _)| hash);
            for same_key in rows[start..].chunk_by(|a, b| a.0 == b.0) {
                let end = start + same_key.len();
                for read in std::iter::successors(first_read(same_key[0].0), |&read| self.0.next(BY_KEY, read)) {
                    let [seat, trigger] = [SEAT, TRIGGER].map(|word| self.0.words(read)[word as usize]);
                    hits.push(Hit { seat, trigger, rows: (start, end) });
                    meter.spend(COUNT_WORK)?;
                }
                start = end;
            }
        }
        hits.sort_unstable();
        Ok(Routes { hits, rows })
    }

    /// Forgets the reads of a query.
    pub fn forget(&mut self, seat: Seat) {
        let mut next = self.0.first(BY_SEAT, [seat].into_iter());
        while let Some(read) = next {
            self.0.add(read, -self.0.count(read));
            next = self.0.next(BY_SEAT, read);
        }
        self.0.commit();
    }
}

impl Routes {
    /// The queries that have hits, in descending order.
    pub fn seats(&self) -> Vec<Seat> {
        self.hits.chunk_by(|a, b| a.seat == b.seat).rev().map(|hits| hits[0].seat).collect()
    }

    pub fn to(&self, seat: Seat) -> Hits<'_> {
        let rest = &self.hits[self.hits.partition_point(|hit| hit.seat < seat)..];
        Hits { hits: &rest[..rest.partition_point(|hit| hit.seat == seat)], rows: &self.rows }
    }
}

impl<'a> Hits<'a> {
    /// The changed rows that a trigger has to see.
    pub fn of(self, trigger: usize) -> impl Iterator<Item = RowId> + use<'a> {
        let rest = &self.hits[self.hits.partition_point(|hit| (hit.trigger as usize) < trigger)..];
        let hits = rest.iter().take_while(move |hit| hit.trigger as usize == trigger);
        hits.flat_map(move |hit| &self.rows[hit.rows.0..hit.rows.1]).map(|&(_, row)| row)
    }
}

/// One query's access to the views, during one run.
pub(super) struct Reader<'a> {
    pub views: &'a Views,
    pub hits: Hits<'a>,
    pub seat: Seat,
    pub reads: &'a mut Reads,
    pub batch: &'a mut Batch,
}

impl Reader<'_> {
    /// Counts a search that a run from scratch would now make (1), or no longer make (-1).
    pub fn record(
        &mut self,
        path: PathId,
        key: impl Iterator<Item = u32>,
        trigger: u32,
        change: i64,
        symbols: &Symbols,
        meter: &mut Meter,
    ) -> Metered {
        let (hash, bytes) = self.views.path(path).hash(key, symbols);
        meter.spend(COUNT_WORK + bytes / BYTES_PER_WORK)?;
        if self.batch.push([path, hash, self.seat, trigger].into_iter(), change) { self.flush(meter) } else { Ok(()) }
    }

    /// Ends a run that has succeeded.
    pub fn finish(mut self, meter: &mut Meter) -> Metered {
        self.flush(meter)?;
        self.reads.0.commit();
        Ok(())
    }

    fn flush(&mut self, meter: &mut Meter) -> Metered {
        if self.batch.is_empty() {
            return Ok(());
        }
        let before = Size::of_bytes(self.reads.bytes());
        self.reads.0.add_all(self.batch);
        meter.grow(Size::of_bytes(self.reads.bytes()) - before)
    }
}
