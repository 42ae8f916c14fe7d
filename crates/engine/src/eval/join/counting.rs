//! The last step of a join: counts a batch of derivations in the table of its head, or encodes them if that is not stored.

use cutwater_rows::{Changes, ChangesBuilder};
use cutwater_store::table::{codec::PIECE_BYTES, words::few};

use super::{Join, Scratch};
use crate::{
    budget::{COUNT_WORK, Metered, Size},
    eval::{
        code::{Maintenance, RANK, Span},
        dred,
        store::size_of_table,
    },
};

/// If a batch might not fit, so many of its rows are counted before they are charged.
const CAUTIOUS_ROWS: usize = 64;

/// The encoded changes of one of a program's outputs, in pieces. So a large result is never copied to make room for more.
#[derive(Default)]
pub(crate) struct Output {
    pub pieces: Vec<Changes>,
    pub last: ChangesBuilder,
    /// If it is not stored, the size of all the rows that it has.
    pub unstored_bytes: i64,
}

impl Output {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.last.is_empty()
    }

    /// Adds what a lane has encoded.
    pub fn append(&mut self, mut other: Output) {
        self.last.append(&other.last.finish());
        self.cut(PIECE_BYTES);
        self.pieces.append(&mut other.pieces);
        self.unstored_bytes += other.unstored_bytes;
    }

    /// Ends the last piece if it has at least this size.
    pub fn cut(&mut self, bytes: usize) {
        if self.last.size() >= bytes {
            self.pieces.push(self.last.finish());
        }
    }
}

impl Join<'_, '_> {
    /// Gains or loses a derivation for each binding, of the row whose words are in these registers.
    pub(super) fn derive(&mut self, registers: Span) -> Metered {
        let (Scratch { frame, pending, derived, ranks, is_dry_run, .. }, head) =
            (&mut *self.scratch, self.head as usize);
        let (rows, registers, change) = (frame.bindings(), self.code.numbers(registers), self.pass.change);
        self.meter.spend(COUNT_WORK * rows)?;
        if *is_dry_run {
            return Ok(());
        }
        frame.load_number(RANK);
        registers.iter().for_each(|&register| frame.load(register));
        let columns = registers.iter().map(|&register| frame.column(register));
        if self.borrowed.is_some() {
            derived.add(&few(columns), rows);
            // Mostly they are all the same.
            let words = [RANK, RANK + 1].map(|register| frame.column(register));
            ranks.add(
                &words.map(|it| if it.iter().fold(true, |same, word| same & (*word == it[0])) { &it[..1] } else { it }),
                rows,
            );
            return Ok(());
        }
        let table = &mut self.store.tables[head];
        if self.context.symbols.has_temporaries() {
            table
                .symbol_offsets()
                .iter()
                .for_each(|&at| self.context.symbols.keep(frame.column(registers[at as usize])));
        }
        if self.maintenance == Maintenance::Stateless {
            let is_full = derived.add(&few(columns), rows);
            return if is_full { self.flush() } else { Ok(()) };
        }
        if self.maintenance == Maintenance::Summarized {
            return self.store.summarize(self.head, (&few(columns), rows, change), &self.context.symbols, self.meter);
        }
        let step = if (rows * table.row_bytes()) as i64 <= self.meter.headroom.bytes { rows } else { CAUTIOUS_ROWS };
        for part in (0..rows).step_by(step).map(|first| first..rows.min(first + step)) {
            let columns = few(columns.clone().map(|column| column.get(part.clone()).unwrap_or(column)));
            let (before, touched) = (size_of_table(table), table.touched().len());
            if self.maintenance == Maintenance::Dred {
                // No join sees a new row before the next round, so it enters the indexes only then.
                let (ids, ranks, pending) =
                    (table.insert_unindexed(&columns, part.len()), frame.numbers(RANK), &mut pending[head]);
                table.update_all(&ids, |at, row| {
                    if dred::count(row, ranks.get(part.start + at), change) {
                        pending.push(row.id);
                    }
                });
            } else {
                table.add_all(&columns, part.len(), change);
            }
            self.meter.spend_on_indexes(table.touched().len() - touched, table.index_count())?;
            self.meter.grow(size_of_table(table) - before)?;
        }
        Ok(())
    }

    /// Encodes the derivations of an output that is not stored. It must be called at the end of a rule.
    ///
    /// What a program inserts there counts as its memory, as a start from scratch would hold it all.
    #[inline]
    pub fn flush(&mut self) -> Metered {
        let (Scratch { derived, outputs, .. }, head) = (&mut *self.scratch, self.head as usize);
        while !derived.is_empty() && self.maintenance == Maintenance::Stateless {
            let (tables, symbols) =
                self.borrowed.map_or((&self.store.tables[..], &self.context.symbols), |it| (it.tables, it.symbols));
            let (output, change) = (&mut outputs[head], self.pass.change);
            let before = output.last.size();
            let group = self.code.groups.get(head).copied().flatten();
            derived.encode(&mut output.last, (change, group), tables[head].kinds(), symbols);
            let bytes = output.last.size() - before;
            output.unstored_bytes += change * bytes as i64;
            output.cut(PIECE_BYTES);
            self.meter.grow(Size::of_bytes(if change > 0 { bytes } else { 0 }))?;
        }
        Ok(())
    }
}
