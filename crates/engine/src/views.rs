//! How a query's rules reach tables that they share with other queries. This is all that the engine knows of tenants.
//!
//! A *view* is a table in a [`Store`] that is not the query's own. The planner asks a [`Catalog`] for the tables, summaries and
//! indexes that it needs. A run then tells a [`Recorder`] each key by which it searches, and is given as [`Hits`] the changed rows
//! that have such a key. The tables themselves are read directly, so a row costs no call through these traits.

use std::borrow::Cow;

use cutwater_rows::Type;
use cutwater_store::{
    symbols::Symbols,
    table::{IndexId, IntervalColumns, Table, hash::RowId, words::Column},
};

use crate::{
    budget::{Meter, Metered, Size},
    eval::store::{Store, SummaryShape, TableId},
};

/// What a read is charged. It takes about 20 bytes if its key has no other subscriber, and up to 100 if it has one.
pub const READ_BYTES: usize = 48;

/// Names one table of the views, and the columns by which it is read.
pub type PathId = u32;

/// The views, while one query is planned. What it returns lasts as long as that query.
pub trait Catalog {
    /// The tables of the views and of their summaries.
    fn tables(&self) -> &[Table];

    /// Whether a view holds only the keys that have been searched for.
    fn is_public(&self, view: usize) -> bool;

    /// The table of a view. If it is new, it has these columns.
    fn table(&mut self, view: usize, kinds: Box<[Type]>) -> TableId;

    /// The table of a summary, which is up to date.
    fn summary(&mut self, shape: SummaryShape, symbols: &Symbols, meter: &mut Meter) -> Metered<TableId>;

    /// An index by the words at these offsets. With `ends`, it is an interval index.
    fn index(
        &mut self,
        table: TableId,
        offsets: &[u32],
        ends: Option<IntervalColumns>,
        meter: &mut Meter,
    ) -> Metered<IndexId>;

    /// An index on one column of a view, for an atom that reads it [in place](crate::planner::InPlace). It counts against nothing.
    fn free_index(&mut self, table: TableId, column: usize, meter: &mut Meter) -> Metered<IndexId>;

    /// The path along which reads by the words at these offsets are recorded.
    fn path(&mut self, table: TableId, offsets: &[u32], meter: &mut Meter) -> Metered<PathId>;
}

/// The record of what queries have read, as any number of threads may look at it.
pub trait Reads: Sync {
    /// Whether a key has to be fetched before its first search along this path.
    fn is_public(&self, path: PathId) -> bool;

    /// Hashes the keys of a search, and charges for recording them. Also returns whether the rows of each have yet to be fetched.
    fn prepare(&self, search: &KeySearch, symbols: &Symbols, meter: &mut Meter) -> Metered<Vec<(ReadChange, bool)>>;
}

/// The same record, for the one query that runs.
pub trait Recorder: Reads {
    /// Records a search, and first fetches its rows into the store if it must.
    fn record(&mut self, search: &KeySearch, into: (&mut Store, &mut Symbols), meter: &mut Meter) -> Metered;
}

/// One query's access to the views, during one run.
pub struct Reader<'a> {
    /// The tables of the views.
    pub store: &'a mut Store,
    /// Their changes that concern it.
    pub hits: Hits<'a>,
    /// Where its reads go.
    pub recorder: &'a mut dyn Recorder,
}

/// The same for one of several threads, which neither fetches nor records.
#[derive(Clone, Copy)]
pub struct SharedReader<'a> {
    /// The tables of the views.
    pub tables: &'a [Table],
    /// Their changes that concern it.
    pub hits: Hits<'a>,
    /// What has been read so far.
    pub reads: &'a dyn Reads,
}

/// A batch of searches of a view that a run from scratch would now make, or no longer make.
pub struct KeySearch<'a> {
    /// Of which table, and by which columns.
    pub path: PathId,
    /// The words of the keys.
    pub keys: &'a [Column<'a>],
    /// How many keys those are.
    pub count: usize,
    /// What is to run when a row with such a key changes.
    pub trigger: u32,
    /// 1 or -1.
    pub change: i32,
}

/// One search of a [`KeySearch`], whose key has been hashed.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct ReadChange {
    pub path: PathId,
    pub hash: u32,
    pub trigger: u32,
    pub change: i32,
}

impl ReadChange {
    /// The most memory that it takes, while it waits to be recorded or afterwards.
    pub(crate) fn size(&self) -> Size {
        Size::of_bytes(if self.change > 0 { READ_BYTES } else { size_of::<ReadChange>() })
    }
}

/// Changed rows whose key a trigger has read.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Hit {
    /// Whose trigger it is, by any number that the caller likes.
    pub query: u32,
    /// As in the search.
    pub trigger: u32,
    /// Where the rows start and end in [`Hits::rows`].
    pub rows: (usize, usize),
}

/// The changed rows of views that concern one query.
#[derive(Clone, Copy, Default)]
pub struct Hits<'a> {
    /// In order.
    pub hits: &'a [Hit],
    /// What they refer to.
    pub rows: &'a [RowId],
}

impl<'a> Hits<'a> {
    /// The changed rows that a trigger has to see.
    #[inline]
    pub(crate) fn of(self, trigger: usize) -> Cow<'a, [RowId]> {
        let mut lists = self.from(trigger).map(|hit| &self.rows[hit.rows.0..hit.rows.1]);
        let mut rows = Cow::Borrowed(lists.next().unwrap_or_default());
        lists.for_each(|more| rows.to_mut().extend_from_slice(more));
        rows
    }

    /// Whether there are any.
    pub(crate) fn has(self, trigger: usize) -> bool {
        self.from(trigger).next().is_some()
    }

    /// How many all triggers have to see.
    pub fn rows(self) -> usize {
        self.hits.iter().map(|hit| hit.rows.1 - hit.rows.0).sum()
    }

    fn from(&self, trigger: usize) -> impl Iterator<Item = &Hit> {
        let rest = &self.hits[self.hits.partition_point(|hit| (hit.trigger as usize) < trigger)..];
        rest.iter().take_while(move |hit| hit.trigger as usize == trigger)
    }
}
