//! Looks rows up by any set of their columns. An index is built when it is first searched.

use std::{collections::BTreeMap, hash::BuildHasher, rc::Rc};

use cutwater_plan::RankedRows;
use cutwater_rows::{Row, Value};
use foldhash::fast::FixedState;

use super::{
    allowance::{Allowance, Charge, OverLimit},
    search::BYTES_PER_WORK,
};

/// The work of entering a row in an index.
const ENTRY_WORK: usize = 8;
/// A table of no more rows is scanned.
const SCANNED_ROWS: usize = 4;

/// The hash of each row's key with the row's number, sorted.
type Index = Rc<[(u32, u32)]>;

pub(super) struct IndexedRows<'a> {
    given: &'a RankedRows,
    /// Decoded with the first search.
    rows: Option<Vec<Row<'a>>>,
    indexes: BTreeMap<Vec<usize>, Index>,
    charges: Vec<Charge>,
    pub least_rank: u64,
}

/// The numbers of the rows that may have a key: all that do, and now and then another.
pub(super) struct Matches {
    index: Option<Index>,
    places: std::ops::Range<usize>,
}

impl<'a> IndexedRows<'a> {
    pub fn new(given: &'a RankedRows) -> Self {
        let least_rank = given.ranks.iter().copied().min().unwrap_or(0);
        IndexedRows { given, rows: None, indexes: BTreeMap::new(), charges: Vec::new(), least_rank }
    }

    /// `columns` must rise, and `key` has a value for each.
    pub fn search<'v>(
        &mut self,
        columns: &[usize],
        key: impl Iterator<Item = Value<'v>>,
        allowance: &mut Allowance,
    ) -> Result<Matches, OverLimit> {
        if self.rows.is_none() {
            self.charges.push(allowance.charge(size_of::<Row>() * self.given.rows.iter().count())?);
        }
        let rows = self.rows.get_or_insert_with(|| self.given.rows.iter().map(|(_, row)| row).collect());
        if columns.is_empty() || rows.len() <= SCANNED_ROWS {
            return Ok(Matches { index: None, places: 0..rows.len() });
        }
        if !self.indexes.contains_key(columns) {
            allowance.spend(ENTRY_WORK * rows.len() + self.given.rows.size() / BYTES_PER_WORK)?;
            self.charges.push(allowance.charge(size_of::<(u32, u32)>() * rows.len())?);
            let entry = |(row, number): (&Row, u32)| {
                let values = row.values().enumerate().filter(|(column, _)| columns.contains(column));
                (hash(values.map(|(_, value)| value)), number)
            };
            let mut entries = Vec::from_iter(rows.iter().zip(0..).map(entry));
            entries.sort_unstable();
            self.indexes.insert(columns.to_vec(), entries.into());
        }
        let (index, hash) = (self.indexes[columns].clone(), hash(key));
        let places = index.partition_point(|entry| entry.0 < hash)..index.partition_point(|entry| entry.0 <= hash);
        Ok(Matches { index: Some(index), places })
    }

    /// The number of the row that begins with these values.
    pub fn find(&mut self, values: &[Value<'_>], allowance: &mut Allowance) -> Result<Option<usize>, OverLimit> {
        let mut matches = self.search(&Vec::from_iter(0..values.len()), values.iter().copied(), allowance)?;
        Ok(matches.find(|&number| self.row(number).values().zip(values).all(|(a, b)| a == *b)))
    }

    /// A row that a search has given.
    pub fn row(&self, number: usize) -> Row<'a> {
        self.rows.as_ref().expect("a search has decoded the rows")[number]
    }

    pub fn rank(&self, number: usize) -> u64 {
        self.given.ranks.get(number).copied().unwrap_or(0)
    }
}

impl Matches {
    pub fn none() -> Matches {
        Matches { index: None, places: 0..0 }
    }

    pub fn remaining(&self) -> usize {
        self.places.len()
    }
}

impl Iterator for Matches {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        self.places.next().map(|place| self.index.as_ref().map_or(place, |index| index[place].1 as usize))
    }
}

/// The seed is fixed, as the number of matches decides the order of a search.
fn hash<'v>(key: impl Iterator<Item = Value<'v>>) -> u32 {
    (key.fold(0, |hash, value| FixedState::with_seed(0).hash_one((hash, value))) >> 32) as u32
}
