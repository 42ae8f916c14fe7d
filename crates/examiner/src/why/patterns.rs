//! Finds which of many patterns a row matches, with one lookup for each set of columns that they fix.

use std::collections::BTreeMap;

use cutwater_plan::Constant;
use cutwater_rows::{Changes, Row, Value};

pub(super) struct Patterns<'p> {
    /// By the columns that have values, and then by those values: the patterns' numbers.
    numbers: BTreeMap<Vec<usize>, BTreeMap<Vec<Value<'p>>, Vec<usize>>>,
    count: usize,
}

impl<'p> Patterns<'p> {
    pub fn new(patterns: impl Iterator<Item = &'p [Option<Constant>]>) -> Self {
        let mut all = Patterns { numbers: BTreeMap::new(), count: 0 };
        for pattern in patterns {
            let columns = (0..pattern.len()).filter(|&column| pattern[column].is_some()).collect();
            let key = pattern.iter().flatten().map(Constant::value).collect();
            all.numbers.entry(columns).or_default().entry(key).or_default().push(all.count);
            all.count += 1;
        }
        all
    }

    /// The numbers of those that a row matches.
    pub fn matching<'r>(&'r self, row: Row<'r>) -> impl Iterator<Item = usize> {
        let mut key = Vec::new();
        self.numbers.iter().flat_map(move |(columns, by_key)| {
            key.clear();
            key.extend(row.values().enumerate().filter(|(column, _)| columns.contains(column)).map(|(_, value)| value));
            let by_key: &BTreeMap<Vec<Value<'r>>, _> = by_key;
            by_key.get(&key).into_iter().flatten().copied()
        })
    }

    /// For each, whether any of some rows matches it.
    pub fn matched_in(&self, rows: &Changes) -> Vec<bool> {
        let mut matched = vec![false; self.count];
        if self.count > 0 {
            rows.iter().flat_map(|(_, row)| self.matching(row)).for_each(|number| matched[number] = true);
        }
        matched
    }
}
