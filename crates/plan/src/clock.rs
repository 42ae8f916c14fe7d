//! The built-in input from which rules with `now()` learn the time.
//!
//! Its rows are `(index, shift)`. One, with the shift [`EXACT`], has the time itself, and says what `now()` means. The others cover the
//! seconds that have come, by aligned intervals as in a segment tree: each stands for those that give its index when shifted right.
//! A plan reads only those. So a deadline is looked up under a few keys, and a second that passes changes about two rows.

use std::sync::LazyLock;

use cutwater_rows::{Changes, ChangesBuilder, Sign, Type, Value};

use crate::plan::Column;

/// The input's name. No text can declare it.
pub const NAME: &str = "now()";
/// The shift in the row that has the time itself.
pub const EXACT: i64 = -1;
/// Times have this many bits, which lasts until the year 4147. The intervals' shifts are the multiples of the step below that.
pub const BITS: i64 = 36;
/// The difference between one shift and the next.
pub const STEP: i64 = 6;
/// A time that never comes.
pub const NEVER: i64 = (1 << BITS) - 1;
/// In the name of each relation that holds the deadlines of one comparison.
pub const DUE: &str = "due";

/// The input's columns.
pub static COLUMNS: LazyLock<[Column; 2]> =
    LazyLock::new(|| ["index", "shift"].map(|name| Column { name: name.to_owned(), kind: Type::Number }));

/// Its rows at a time, in seconds since 1970, as inserts.
pub fn rows(seconds: u64) -> Changes {
    changes(None, seconds)
}

/// What turns its rows at one time, or none at all, into those at another.
pub fn changes(before: Option<u64>, after: u64) -> Changes {
    let mut changes = ChangesBuilder::default();
    for shift in (0..BITS).step_by(STEP as usize).chain([EXACT]) {
        let indexes = |seconds: u64| {
            let next = seconds.min(NEVER as u64 - 1) as i64 + 1;
            if shift == EXACT { next - 1..next } else { next >> (shift + STEP) << STEP..next >> shift }
        };
        let (old, new) = (before.map_or(0..0, indexes), indexes(after));
        for (sign, own, other) in [(Sign::Delete, &old, &new), (Sign::Insert, &new, &old)] {
            for index in own.clone().filter(|index| !other.contains(index)) {
                changes.push_values(sign, [index, shift].map(Value::Number));
            }
        }
    }
    changes.finish()
}

/// Whether a relation only lists the deadlines that are looked up. More rows in it change no output, so it needs no tenant's column.
pub fn is_of_deadlines(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|(_, purpose)| purpose.starts_with(DUE))
}
