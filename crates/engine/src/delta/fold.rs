//! Aggregates, kept up to date without reading a group again.
//!
//! An aggregate is a table with a row for each group that is not empty. That row counts the group's members, and its
//! notes hold their sum, and the aggregate's value before and after the step. For `min` and `max`, the members' values
//! are also kept in order.

use std::collections::BTreeMap;

use cutwater_datalog::plan::Fold;
use cutwater_rows::Type;

use super::{
    table::{NEW, OLD, Table},
    words::{join_words, split_words},
};
use crate::{slots::RowId, symbols::Symbols};

/// The notes of a group: two optional values, of three words each, and a sum of four.
pub(super) const NOTES: u32 = 10;
const OLD_VALUE: usize = 0;
const NEW_VALUE: usize = 3;
const SUM: usize = 6;

/// About what an entry of a B-tree takes, beyond the bytes of its key.
const ENTRY_BYTES: usize = 64;

/// The value of a group, as a number or a symbol's word, at the time [`OLD`] or [`NEW`].
#[inline]
pub(super) fn value(groups: &Table, group: Option<RowId>, time: u32, zero_over_nothing: bool) -> Option<i64> {
    let Some(id) = group.filter(|&id| groups.flags(id) & time != 0) else { return zero_over_nothing.then_some(0) };
    let notes = &groups.notes(id)[if time == OLD && groups.is_touched(id) { OLD_VALUE } else { NEW_VALUE }..];
    (notes[2] != 0).then(|| join_words(notes))
}

/// Whether the value of an empty group is 0. If not, it has none.
pub(super) fn zero_over_nothing(fold: Fold) -> bool {
    matches!(fold, Fold::Count | Fold::Sum(_))
}

/// The column whose values are folded.
pub(super) fn column(fold: Fold) -> Option<usize> {
    match fold {
        Fold::Count => None,
        Fold::Sum(column) | Fold::Min(column) | Fold::Max(column) => Some(column),
    }
}

/// What an aggregate needs beside its table.
pub(super) struct Folder {
    fold: Fold,
    /// That of the folded column.
    kind: Type,
    /// By the group's words, a zero, and bytes that sort as the value does: the value, and how many members have it.
    ordered: BTreeMap<Box<[u8]>, (i64, i64)>,
    bytes: usize,
    key: Vec<u8>,
}

impl Folder {
    pub fn new(fold: Fold, kind: Type) -> Folder {
        Folder { fold, kind, ordered: BTreeMap::new(), bytes: 0, key: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn clear(&mut self) {
        *self = Folder::new(self.fold, self.kind);
    }

    /// Counts a member that comes (1) or goes (-1).
    #[inline]
    pub fn add(&mut self, groups: &mut Table, id: RowId, value: i64, change: i64, symbols: &Symbols) {
        if !groups.is_touched(id) {
            groups.notes_mut(id).copy_within(NEW_VALUE..SUM, OLD_VALUE);
        }
        groups.add(id, change);
        groups.touch(id);
        match self.fold {
            Fold::Count => {}
            Fold::Sum(_) => {
                let sum = sum(groups, id) + i128::from(value) * i128::from(change);
                let halves = [split_words(sum as i64), split_words((sum >> 64) as i64)];
                groups.notes_mut(id)[SUM..].copy_from_slice(halves.as_flattened());
            }
            Fold::Min(_) | Fold::Max(_) => self.add_in_order(groups.words(id), value, change, symbols),
        }
    }

    /// Works out the new value of each group that was touched, after all its members are counted.
    pub fn finish(&self, groups: &mut Table) {
        (0..groups.touched().len()).for_each(|at| self.settle(groups, groups.touched()[at]));
    }

    /// Works out the new value of one group.
    #[inline]
    pub fn settle(&self, groups: &mut Table, id: RowId) {
        let bound = |last| prefix(groups.words(id), last).collect::<Box<_>>();
        let value = match self.fold {
            _ if groups.flags(id) & NEW == 0 => None,
            Fold::Count => Some(groups.count(id)),
            Fold::Sum(_) => sum(groups, id).try_into().ok(),
            Fold::Min(_) => self.ordered.range(bound(0)..).next().map(|(_, &(value, _))| value),
            Fold::Max(_) => self.ordered.range(..bound(1)).next_back().map(|(_, &(value, _))| value),
        };
        let [low, high] = split_words(value.unwrap_or(0));
        groups.notes_mut(id)[NEW_VALUE..SUM].copy_from_slice(&[low, high, value.is_some().into()]);
    }

    fn add_in_order(&mut self, group: &[u32], value: i64, change: i64, symbols: &Symbols) {
        self.key.clear();
        self.key.extend(prefix(group, 0));
        match self.kind {
            Type::Number => self.key.extend((value ^ i64::MIN).to_be_bytes()),
            Type::Symbol => self.key.extend_from_slice(symbols.text(value as u32)),
        }
        match self.ordered.get_mut(&*self.key) {
            Some((_, members)) if *members + change != 0 => *members += change,
            Some(_) => {
                self.ordered.remove(&*self.key);
                self.bytes -= ENTRY_BYTES + self.key.len();
            }
            None => {
                self.ordered.insert(self.key[..].into(), (value, change));
                self.bytes += ENTRY_BYTES + self.key.len();
            }
        }
    }
}

/// With 0, what all the keys of a group start with; with 1, what comes just after them.
fn prefix(group: &[u32], last: u8) -> impl Iterator<Item = u8> {
    group.iter().flat_map(|word| word.to_be_bytes()).chain([last])
}

fn sum(groups: &Table, id: RowId) -> i128 {
    let notes = &groups.notes(id)[SUM..];
    i128::from(join_words(&notes[2..])) << 64 | i128::from(join_words(notes) as u64)
}
