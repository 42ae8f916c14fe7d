//! A program's [image](cutwater_store::image). Its code is not in it: planning that again gives the same steps and the same tables.
//!
//! To restore one is a load that has its tables already. Like a load it gives all the rows of its outputs, and derives those that are not stored.

use std::io;

use cutwater_plan::RelationId;
use cutwater_rows::{Changes, ChangesBuilder};
use cutwater_store::{
    image::{Image, Reader, Writer},
    parallel::parallel_map,
    table::codec,
};

use super::{DeltaRules, Phase};
use crate::{
    Evaluator,
    eval::{Derived, store::Uncounted},
};

/// A thread encodes the rows of so many records in a row.
const SECTION_ROWS: u32 = 64 << 10;

impl DeltaRules {
    /// About the size of its tables and symbols, as of its last commit.
    pub fn bytes(&self) -> u64 {
        self.held as u64
    }

    /// Whether it has begun its first result, or has been restored.
    pub fn has_loaded(&self) -> bool {
        self.uncounted == Uncounted::Changes
    }

    /// Writes all that it has derived. It must have given its last result whole, and have been given no row since.
    pub fn save(&mut self, to: &mut Writer) -> io::Result<()> {
        assert!(self.input.is_empty() && self.pull().is_none(), "an image in the middle of a step");
        assert!(matches!(self.phase, Phase::Counting), "an image of an exhausted evaluator");
        // Rows have been counted, and withdrawn.
        if !self.is_up_to_date {
            return Err(io::ErrorKind::Interrupted.into());
        }
        self.derived.save(to)?;
        self.context.symbols.save(to)?;
        self.collector.save(to)?;
        self.context.undefined.save(to)
    }

    /// Has a new evaluator go on where one of the same plan was saved. Returns what `map` makes of each part of its outputs.
    pub fn restore<T: Send>(
        &mut self,
        from: &mut Reader,
        map: impl Fn(RelationId, Changes) -> T + Sync,
    ) -> io::Result<Vec<T>> {
        self.read_tables(from)?;
        let undefined = Image::load(from)?;
        self.held = self.derived.store.size().bytes + self.context.symbols.bytes() as i64;
        let is_within_limits = self.metered(Derived::derive_unstored).is_ok() && self.fits();
        if !is_within_limits {
            return Err(io::Error::other("it exceeds the program's limits"));
        }
        let parts = self.map_outputs(map);
        (self.uncounted, self.is_up_to_date, self.context.undefined) = (Uncounted::Changes, true, undefined);
        self.commit();
        Ok(parts)
    }

    /// Reads its tables and its symbols, and checks them.
    pub(super) fn read_tables(&mut self, from: &mut Reader) -> io::Result<()> {
        self.derived.restore(from)?;
        (self.context.symbols, self.collector) = (Image::load(from)?, Image::load(from)?);
        let (tables, parallelism) = (&self.derived.store.tables, self.context.parallelism);
        let is_sound = self.context.symbols.is_sound(parallelism) && tables.iter().all(|it| it.is_sound(parallelism));
        if is_sound {
            Ok(())
        } else {
            Err(io::Error::new(io::ErrorKind::InvalidData, "a table was corrupt when it was saved"))
        }
    }

    /// Takes the pieces that have been derived, and encodes the outputs that are stored.
    fn map_outputs<T: Send>(&mut self, map: impl Fn(RelationId, Changes) -> T + Sync) -> Vec<T> {
        let (parallelism, symbols, mut parts) = (self.context.parallelism, &self.context.symbols, Vec::new());
        for &id in &self.outputs {
            let (output, table) = (&mut self.scratch.outputs[id.0], &self.derived.store.tables[id.0]);
            output.cut(1);
            parts.extend(parallel_map(parallelism, output.pieces.drain(..), |piece| map(id, piece)));
            let group = self.derived.code.groups.get(id.0).copied().flatten();
            let sections = parallel_map(parallelism, (0..table.bound()).step_by(SECTION_ROWS as usize), |first| {
                let rows = Vec::from_iter(table.ids_in(first..table.bound().min(first.saturating_add(SECTION_ROWS))));
                let (mut rows, mut parts) = (&rows[..], Vec::new());
                while !rows.is_empty() {
                    let mut piece = ChangesBuilder::default();
                    rows = &rows[codec::encode_groups(&mut piece, (1, group), table, rows, symbols)..];
                    parts.push(map(id, piece.finish()));
                }
                parts
            });
            parts.extend(sections.into_iter().flatten());
        }
        parts
    }
}
