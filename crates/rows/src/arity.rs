//! Rows that have fewer or more last columns than their reader knows.
//!
//! A source stores a row without those of its last values that are defaults, as Postgres does with a column that was added to a table.
//! So a new column rewrites nothing, and equal rows still have equal bytes. Each reader has the rows fitted to its own columns.

use serde::{Deserialize, Serialize};

use crate::{Changes, ChangesBuilder, Chunk, Row, STREAM_CHUNK_BYTES, Value, packed};

/// How many columns a relation has, and the defaults of the last ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arity {
    width: usize,
    /// How many columns have no default.
    required: usize,
    /// As a row.
    defaults: Vec<u8>,
}

impl Arity {
    /// So many columns, and then one for each default.
    pub fn new<'v>(required: usize, defaults: impl IntoIterator<Item = Value<'v>>) -> Arity {
        let defaults = Row::encode(defaults);
        Arity { width: required + Row::from_bytes(&defaults).values().count(), required, defaults }
    }

    /// So many columns, with no default.
    pub fn exactly(width: usize) -> Arity {
        Arity::new(width, [])
    }

    /// Only the first so many of its columns.
    pub fn truncated(&self, width: usize) -> Arity {
        Arity::new(self.required.min(width), self.defaults().take(width.saturating_sub(self.required)))
    }

    /// Whether a row may lack any column.
    pub fn has_defaults(&self) -> bool {
        self.required < self.width
    }

    /// The default of a column.
    pub fn default_of(&self, column: usize) -> Option<Value<'_>> {
        self.defaults().nth(column.checked_sub(self.required)?)
    }

    /// A row as a source stores it: without the defaults at its end.
    pub fn trim<'r>(&self, row: Row<'r>) -> Row<'r> {
        let mut values = row.values();
        let mut length: usize = values.by_ref().take(self.required).map(Value::size).sum();
        let mut kept = length;
        for (value, default) in values.zip(self.defaults()) {
            length += value.size();
            kept = if value == default { kept } else { length };
        }
        assert_eq!(length, row.as_bytes().len(), "a row has more columns than its relation");
        Row::from_bytes(&row.as_bytes()[..kept])
    }

    /// Whether a row that is deleted by its key stands for a stored one. The columns that it lacks have their defaults, unless it has a
    /// [null](Value::NULL): its writer would then have made them null too, had it known of them.
    pub fn matches(&self, deleted: Row<'_>, stored: Row<'_>) -> bool {
        let has_null = deleted.values().any(|value| value == Value::NULL);
        let compared = self.values_of(deleted).take(if has_null { deleted.values().count() } else { self.width });
        compared.zip(self.values_of(stored)).all(|(wanted, value)| wanted == Value::NULL || wanted == value)
    }

    /// A value of a row for each column.
    pub fn values_of<'a>(&'a self, row: Row<'a>) -> impl Iterator<Item = Value<'a>> {
        let (mut own, mut defaults) = (row.values(), self.defaults());
        (0..self.width).map(move |column| {
            let default = if column < self.required { None } else { defaults.next() };
            own.next().or(default).expect("a row lacks only columns with defaults")
        })
    }

    /// The same for all rows of a list. Those that differ only in further columns then come several times. If all fit, nothing is copied.
    pub fn fit(&self, changes: &Changes) -> Changes {
        let fits = |chunk: Chunk| match chunk.is_coded() {
            true => chunk.width() == self.width,
            false => packed::entries(chunk.bytes).all(|(_, row)| row.values().count() == self.width),
        };
        if changes.chunks().all(fits) {
            return changes.clone();
        }
        let mut fitted = ChangesBuilder::default();
        for chunk in changes.chunks() {
            if chunk.is_coded() {
                self.fit_coded(chunk, &mut fitted);
            } else {
                chunk.for_each(|row| fitted.push_values(chunk.sign(), self.values_of(row)));
            }
        }
        fitted.finish()
    }

    fn fit_coded(&self, chunk: Chunk<'_>, out: &mut ChangesBuilder) {
        let kept = chunk.width().min(self.width);
        let (columns, defaults) = (chunk.decode(&Vec::from_iter(0..kept)), Vec::from_iter(self.defaults()));
        let (cells, mut rows) = (columns.cells(0..chunk.len()), 0..chunk.len());
        let cell = |row: usize, column: usize| if column < kept { cells[row * kept + column] } else { 0 };
        let value = |column: usize, cell: u32| match column < kept {
            true => columns.values()[cell as usize],
            false => defaults[column - self.required],
        };
        while !rows.is_empty() {
            rows.start += out.push_chunk(chunk.sign(), rows.clone(), self.width, STREAM_CHUNK_BYTES, cell, value);
        }
    }

    fn defaults(&self) -> impl Iterator<Item = Value<'_>> {
        Row::from_bytes(&self.defaults).values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sign;

    /// A value for each letter, where `_` is null.
    fn row(letters: &str) -> Vec<u8> {
        Row::encode(letters.as_bytes().chunks(1).map(|it| if it == b"_" { Value::NULL } else { Value::Symbol(it) }))
    }

    fn arity() -> Arity {
        Arity::new(2, ["x".into(), "y".into()])
    }

    #[test]
    fn a_row_is_stored_without_the_defaults_at_its_end() {
        for (sent, stored) in [("ax", "ax"), ("abx", "ab"), ("abxy", "ab"), ("abyy", "aby"), ("abxx", "abxx")] {
            assert_eq!(arity().trim(Row::from_bytes(&row(sent))).as_bytes(), row(stored), "{sent}");
        }
    }

    #[test]
    fn what_a_delete_lacks_is_the_default_unless_it_has_a_null() {
        let stored = ["ab", "abc", "abxd"];
        for (deleted, expected) in [
            ("ab", [true, false, false]),
            ("abcy", [false, true, false]),
            ("a_", [true, true, true]),
            ("a_x", [true, false, true]),
            ("a__y", [true, true, false]),
            ("ac__", [false, false, false]),
        ] {
            let matches = |stored| arity().matches(Row::from_bytes(&row(deleted)), Row::from_bytes(&row(stored)));
            assert_eq!(stored.map(matches), expected, "{deleted}");
        }
    }

    #[test]
    fn plain_and_coded_rows_of_mixed_widths_are_fitted_alike() {
        let rows = Vec::from_iter((0..3000).map(|at| row(&format!("a{}{}d", at % 7, at % 3)[..2 + at / 1000])));
        let plain = Changes::from_iter(rows.iter().map(|row| (Sign::Insert, Row::from_bytes(row))));
        let coded = plain.coded(STREAM_CHUNK_BYTES);
        assert!(coded.bytes().len() < plain.bytes().len());
        for width in 0..=4 {
            let whole = |bytes: &Vec<u8>| [&bytes[..], &row("..xy")[bytes.len()..]].concat()[..2 * width].to_vec();
            let expected = Vec::from_iter(rows.iter().map(whole));
            for list in [&plain, &coded] {
                let fitted = arity().truncated(width).fit(list);
                assert!(fitted.iter().map(|(_, row)| row.as_bytes()).eq(&expected), "{width}");
            }
        }
    }
}
