//! Incremental aggregates: a change to a group is applied without reading the group again.
//!
//! An aggregate is a table with a row for each non-empty group. The row's count is the group's size, and its payload
//! holds the aggregate's value before and after the step, and the running sum or the root of the group's heap. `count`
//! and `sum` are self-maintainable (Mumick et al., 1997); `min` and `max` are not, so they keep their values in
//! `heaps`.

use cutwater_plan::{Extreme, Fold};
use cutwater_rows::Type;
use cutwater_store::{
    symbols::Symbols,
    table::{
        NEW, OLD, Record, Table,
        hash::RowId,
        words::{join_words, split_words},
    },
};

use crate::eval::{
    code::Register,
    heaps::{Heaps, Root},
};

/// The payload of a group: two optional values, of three words each, and a sum or a heap's root, of four.
pub(crate) const PAYLOAD_WORDS: u32 = 10;
const OLD_VALUE: usize = 0;
const NEW_VALUE: usize = 3;
const STATE: usize = 6;

/// How a rule reads an aggregate's table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    /// An empty group has no value.
    Extreme,
    /// An empty group has the value 0, and a sum that does not fit has none.
    Total,
    /// Only a sum that does not fit has a value, which is 0.
    Overflow,
    /// Any group without a value has 0, or the symbol in this register.
    OrDefault(Option<Register>),
    /// A group has 1 if it has no value, or else 0.
    Lack {
        /// Whether an empty group has one.
        is_total: bool,
    },
}

impl Reading {
    pub fn of(fold: Fold) -> Reading {
        match fold {
            Fold::Count | Fold::Sum(_) => Reading::Total,
            Fold::Min(_) | Fold::Max(_) | Fold::Nth { .. } => Reading::Extreme,
            Fold::Overflow(_) => Reading::Overflow,
        }
    }
}

/// The value of a group, as a number or a symbol's word, at the time [`OLD`] or [`NEW`]. `default` is that of the reading, or else 0.
#[inline]
pub(crate) fn value(groups: &Table, group: Option<RowId>, time: u32, reading: Reading, default: i64) -> Option<i64> {
    let Some(id) = group.filter(|&id| groups.flags(id) & time != 0) else {
        return match reading {
            Reading::Extreme | Reading::Overflow => None,
            Reading::Total | Reading::OrDefault(_) => Some(default),
            Reading::Lack { is_total } => Some((!is_total).into()),
        };
    };
    let payload = &groups.payload(id)[if time == OLD && groups.is_touched(id) { OLD_VALUE } else { NEW_VALUE }..];
    let value = (payload[2] != 0).then(|| join_words(payload));
    match reading {
        Reading::Extreme | Reading::Total => value,
        Reading::Overflow => value.is_none().then_some(0),
        Reading::OrDefault(_) => value.or(Some(default)),
        Reading::Lack { .. } => Some(value.is_none().into()),
    }
}

/// The fold whose table this one reads.
pub(crate) fn stored(fold: Fold) -> Fold {
    if let Fold::Overflow(column) = fold { Fold::Sum(column) } else { fold }
}

/// The column whose values are folded.
pub(crate) fn column(fold: Fold) -> Option<usize> {
    match fold {
        Fold::Count => None,
        Fold::Sum(column)
        | Fold::Overflow(column)
        | Fold::Min(column)
        | Fold::Max(column)
        | Fold::Nth { column, .. } => Some(column),
    }
}

/// What an aggregate needs beside its table.
pub(crate) enum Accumulator {
    Count,
    Sum,
    /// With the place of the value that is wanted.
    Extreme(Heaps, u64),
}

impl Accumulator {
    /// `kind` is that of the folded column.
    pub fn new(fold: Fold, kind: Type) -> Accumulator {
        match fold {
            Fold::Count => Accumulator::Count,
            Fold::Sum(_) | Fold::Overflow(_) => Accumulator::Sum,
            Fold::Min(_) => Accumulator::Extreme(Heaps::new(Extreme::Least, kind), 1),
            Fold::Max(_) => Accumulator::Extreme(Heaps::new(Extreme::Greatest, kind), 1),
            Fold::Nth { best, place, .. } => Accumulator::Extreme(Heaps::new(best, kind), place),
        }
    }

    pub fn heaps(&self) -> Option<&Heaps> {
        if let Accumulator::Extreme(heaps, _) = self { Some(heaps) } else { None }
    }

    /// Forgets the members of each group, but not their number or the aggregate's value.
    pub fn clear(&mut self, groups: &mut Table) {
        groups.update_all(&Vec::from_iter(groups.ids()), |_, group| *state(group) = Root::default());
        if let Accumulator::Extreme(heaps, _) = self {
            heaps.clear();
        }
    }

    /// Applies the insertion (1) or deletion (-1) of a member.
    #[inline]
    pub fn add(&mut self, group: &mut Record, value: i64, change: i64, symbols: &Symbols) {
        add_member(group, change);
        self.add_value(group, value, change, symbols);
    }

    /// The same for a member that its group has counted already.
    #[inline]
    pub fn add_value(&mut self, group: &mut Record, value: i64, change: i64, symbols: &Symbols) {
        let state = state(group);
        match self {
            Accumulator::Count => {}
            Accumulator::Sum => add_to_sum(state, value, change),
            Accumulator::Extreme(heaps, _) => heaps.add(state, value, change, symbols),
        }
    }

    /// Works out the new values of some groups, after all their members are counted.
    pub fn finish(&mut self, groups: &mut Table, ids: &[RowId], symbols: &Symbols) {
        groups.update_all(ids, |_, group| {
            let value = match self {
                _ if group.flags() & NEW == 0 => {
                    *state(group) = Root::default();
                    None
                }
                Accumulator::Count => Some(group.count()),
                Accumulator::Sum => sum(state(group)).try_into().ok(),
                Accumulator::Extreme(heaps, 1) => Some(heaps.best(state(group), symbols)),
                Accumulator::Extreme(heaps, place) => Some(heaps.nth(state(group), *place, symbols)),
            };
            let [low, high] = split_words(value.unwrap_or(0));
            group.payload()[NEW_VALUE..STATE].copy_from_slice(&[low, high, value.is_some().into()]);
        });
    }
}

/// As [`Accumulator::add`] for a sum, or with a value of 0 for a count.
#[inline]
pub(crate) fn add_to_total(group: &mut Record, value: i64, change: i64) {
    add_member(group, change);
    add_to_sum(state(group), value, change);
}

#[inline]
fn add_member(group: &mut Record, change: i64) {
    if !group.is_touched() {
        group.payload().copy_within(NEW_VALUE..STATE, OLD_VALUE);
    }
    group.add(change);
    group.touch();
}

#[inline]
fn add_to_sum(state: &mut Root, value: i64, change: i64) {
    let sum = sum(state) + i128::from(value) * i128::from(change);
    state.copy_from_slice([split_words(sum as i64), split_words((sum >> 64) as i64)].as_flattened());
}

#[inline]
fn state<'a>(group: &'a mut Record) -> &'a mut Root {
    group.payload().last_chunk_mut().expect("the payload of a group")
}

fn sum(words: &[u32]) -> i128 {
    i128::from(join_words(&words[2..])) << 64 | i128::from(join_words(words) as u64)
}
