//! Filters and divides lists. Coded rows stay coded, and what depends on a value is worked out once for each in a dictionary.

use crate::{
    Changes, ChangesBuilder, Chunk, Row, Value,
    chunk::Selector,
    packed::{self, take_entry},
};

impl Changes {
    /// The entries whose rows are wanted. If that is all of them, nothing is copied.
    #[inline]
    pub fn filter(&self, is_wanted: impl FnMut(Row<'_>) -> bool) -> Changes {
        self.select(
            is_wanted,
            |is_wanted, row| is_wanted(row),
            |is_wanted, chunk, marks| chunk.for_each(|row| marks.push(is_wanted(row))),
        )
    }

    /// The same, by the value of one column.
    #[inline]
    pub fn filter_by<'a>(&'a self, column: usize, is_wanted: impl FnMut(Value<'a>) -> bool) -> Changes {
        self.select(
            remembering_last(is_wanted),
            |is_wanted, row| is_wanted(row.value(column)),
            |is_wanted, chunk, marks| {
                let columns = chunk.decode(&[column]);
                columns.get(0).codes.expand(&Vec::from_iter(columns.values().iter().copied().map(is_wanted)), marks);
            },
        )
    }

    /// Keeps the plain rows that are `wanted`, and the rows of coded chunks for which `mark` appends true.
    #[inline]
    pub(crate) fn select<'a, S>(
        &'a self,
        mut state: S,
        is_wanted: impl Fn(&mut S, Row<'a>) -> bool,
        mark: impl Fn(&mut S, Chunk<'a>, &mut Vec<bool>),
    ) -> Changes {
        let (mut selected, mut rest, mut marks) = (ChangesBuilder::default(), &self.bytes()[..], Vec::new());
        // Neighbouring entries that are wanted whole, and have yet to be copied.
        let (mut run, mut length, mut size) = (rest, 0, 0);
        while let Some(entry) = Chunk::take_entry(&mut rest) {
            marks.clear();
            let is_whole = if entry.is_coded() {
                mark(&mut state, entry, &mut marks);
                !marks.contains(&false)
            } else {
                is_wanted(&mut state, take_entry(&mut { entry.bytes }).1)
            };
            if is_whole {
                (length, size) = (length + entry.bytes.len(), size + entry.size());
                continue;
            }
            if length > 0 {
                selected.push_entries(size, |bytes| bytes.extend_from_slice(&run[..length]));
            }
            (run, length, size) = (rest, 0, 0);
            if marks.contains(&true) {
                let rows = Vec::from_iter((0..marks.len()).filter(|&row| marks[row]).map(|row| row as u16));
                Selector::new(entry).copy(&rows, &mut selected);
            }
        }
        if size == self.size() {
            return self.clone();
        }
        selected.push_entries(size, |bytes| bytes.extend_from_slice(run));
        selected.finish()
    }
}

/// Divides lists into numbered parts, by the value of one column. The rows of a part keep their order.
pub struct Divider {
    column: usize,
    list_bytes: usize,
    parts: Vec<Part>,
}

#[derive(Default)]
struct Part {
    full: Vec<Changes>,
    last: ChangesBuilder,
}

impl Divider {
    /// Each list of a part will end with the entry that takes its stored size to `list_bytes`.
    pub fn new(column: usize, list_bytes: usize) -> Self {
        Divider { column, list_bytes, parts: Vec::new() }
    }

    /// Adds each row of a list to its part.
    #[inline]
    pub fn add<'a>(&mut self, changes: &'a Changes, part_of: impl FnMut(Value<'a>) -> usize) {
        let mut part_of = remembering_last(part_of);
        for chunk in changes.chunks() {
            if chunk.is_coded() {
                self.add_coded(chunk, &mut part_of);
                continue;
            }
            for (sign, row) in packed::entries(chunk.bytes) {
                self.list_of(part_of(row.value(self.column))).push(sign, row);
            }
        }
    }

    /// The lists of each part, up to the last that has any. No list is empty.
    pub fn finish(self) -> impl Iterator<Item = Vec<Changes>> {
        self.parts.into_iter().map(|Part { mut full, mut last }| {
            if !last.is_empty() {
                full.reserve_exact(1);
                full.push(last.finish());
            }
            full
        })
    }

    fn add_coded<'a>(&mut self, chunk: Chunk<'a>, part_of: impl FnMut(Value<'a>) -> usize) {
        let columns = chunk.decode(&[self.column]);
        let of_values = Vec::from_iter(columns.values().iter().copied().map(part_of));
        let mut parts = of_values.clone();
        parts.sort_unstable();
        parts.dedup();
        if let [part] = parts[..] {
            return self.list_of(part).push_entries(chunk.size(), |bytes| bytes.extend_from_slice(chunk.bytes));
        }
        // A counting sort of the rows, by the ranks of their parts.
        let ranks = Vec::from_iter(of_values.iter().map(|&part| parts.partition_point(|&other| other < part)));
        let (codes, mut next, mut rows) = (columns.get(0).codes, vec![0; parts.len() + 1], vec![0; chunk.len()]);
        codes.for_each(|_, code| next[ranks[code] + 1] += 1);
        (1..next.len()).for_each(|rank| next[rank] += next[rank - 1]);
        codes.for_each(|row, code| {
            rows[next[ranks[code]]] = row as u16;
            next[ranks[code]] += 1;
        });
        let (mut selector, mut start) = (Selector::new(chunk), 0);
        for (part, end) in parts.into_iter().zip(next) {
            selector.copy(&rows[start..end], self.list_of(part));
            start = end;
        }
    }

    #[inline]
    fn list_of(&mut self, part: usize) -> &mut ChangesBuilder {
        if part >= self.parts.len() {
            self.parts.resize_with(part + 1, Part::default);
        }
        let Part { full, last } = &mut self.parts[part];
        if last.stored_size() >= self.list_bytes {
            full.push(last.finish());
        }
        last
    }
}

/// Neighbouring rows tend to share a value, and to compare one costs less than most functions of it.
#[inline]
fn remembering_last<'a, T: Copy>(mut function: impl FnMut(Value<'a>) -> T) -> impl FnMut(Value<'a>) -> T {
    let mut last = None;
    move |value| match last {
        Some((same, result)) if same == value => result,
        _ => last.insert((value, function(value))).1,
    }
}
