//! Spreads a large join over lanes.
//!
//! Counting a derivation changes nothing that a search of the same pass can see. So lanes can search side by side, look
//! up or encode the rows that they derive, and leave only the counting to their caller.
//!
//! A join is charged the same work as without lanes. One that makes or reads texts, or records reads, is not spread.

use std::ops::{Deref, DerefMut, Range};

use cutwater_rows::{Changes, Type};

use super::{
    budget::{Meter, Metered},
    code::{Keeping, Op, Trigger},
    codec::Pieces,
    join::{Context, Join, Scratch},
    store::{Store, size_of_table},
    words::Batch,
};
use crate::{
    lanes::{Grain, Lanes},
    slots::RowId,
};

/// A turn ends between two rows. A lane gives up one that takes this many times a turn's work, as it must hold all that
/// it derives. Its caller need not.
const OVERRUN: usize = 8;
/// For the same reason, turns are shorter in proportion if a derived row has more words than this.
const USUAL_WIDTH: usize = 8;

/// The tables, as a join has them. A lane only reads.
pub(super) enum Access<'a> {
    Write(&'a mut Store),
    Read(&'a Store),
}

impl Deref for Access<'_> {
    type Target = Store;

    #[inline(always)]
    fn deref(&self) -> &Store {
        match self {
            Access::Write(store) => store,
            Access::Read(store) => store,
        }
    }
}

impl DerefMut for Access<'_> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Store {
        let Access::Write(store) = self else { unreachable!("a lane only reads") };
        store
    }
}

/// What has come of a lane's turn.
#[derive(Default)]
struct Found {
    /// Derivations to count or, if they are not kept, their encoding.
    batch: Batch,
    encoded: Vec<Changes>,
    work: usize,
    undefined: u64,
    /// The places of the rows that it leaves to its caller.
    given_up: Range<usize>,
}

impl Join<'_, '_> {
    /// Finds the derivations that some rows gain or lose through one atom.
    pub fn seed_all(&mut self, trigger: &Trigger, rows: &[RowId]) -> Metered {
        let mut lanes = Lanes::new(rows.len());
        while !lanes.is_empty() {
            self.turn(trigger, rows, &mut lanes)?;
        }
        Ok(())
    }

    /// Goes on with that for a turn.
    pub fn turn(&mut self, trigger: &Trigger, rows: &[RowId], lanes: &mut Lanes) -> Metered {
        if lanes.is_large() && self.only_reads(trigger) {
            self.turn_in_lanes(trigger, rows, lanes)
        } else {
            lanes.turn_here(|lane| self.seed_some(trigger, rows, lane))
        }
    }

    fn only_reads(&self, trigger: &Trigger) -> bool {
        self.code.ops[trigger.ops.range()].iter().all(|op| match op {
            Op::Read { .. } | Op::Apply { .. } => false,
            Op::Test { a, .. } => a.kind == Type::Number,
            _ => true,
        })
    }

    #[inline(never)]
    fn turn_in_lanes(&mut self, trigger: &Trigger, rows: &[RowId], lanes: &mut Lanes) -> Metered {
        let (mut found, head) = (self.search_in_lanes(trigger, rows, lanes), self.head as usize);
        let table = &mut self.store.tables[head];
        let (before, touched) = (size_of_table(table), table.touched().len());
        table.admit(&mut Vec::from_iter(found.iter_mut().map(|found| &mut found.batch)), self.context.grain);
        self.meter.spend_on_indexes(table.touched().len() - touched, table.index_count())?;
        self.meter.grow(size_of_table(table) - before)?;
        for Found { batch, encoded, work, undefined, mut given_up } in found {
            self.meter.spend(work)?;
            self.context.undefined += undefined;
            if !encoded.is_empty() {
                self.scratch.outputs[head].full.extend(encoded);
            }
            let uncounted = std::mem::replace(&mut self.scratch.derived, batch);
            self.flush()?;
            self.scratch.derived = uncounted;
            while !given_up.is_empty() {
                self.seed_some(trigger, rows, &mut given_up)?;
            }
        }
        Ok(())
    }

    fn search_in_lanes(&self, trigger: &Trigger, rows: &[RowId], lanes: &mut Lanes) -> Vec<Found> {
        let &Join { code, pass, head, keeping, .. } = self;
        let (store, registers) = (&*self.store, &self.scratch.registers);
        let (table, Context { symbols, grain, .. }) = (&store.tables[head as usize], &*self.context);
        let grain = Grain { work: grain.work.div_ceil(table.width().div_ceil(USUAL_WIDTH).max(1)), ..*grain };
        let lent_views = self.reader.as_ref().map_or(&[][..], |reader| reader.views.tables());
        let search = |lane: &mut Range<usize>| {
            let (first, allowed) = (lane.start, (OVERRUN * grain.work) as i64);
            let (context, scratch) = (&mut Context { grain, ..Context::default() }, &mut Scratch::default());
            scratch.registers.clone_from(registers);
            let (store, meter) = (Access::Read(store), &mut Meter::of_work(allowed));
            let mut join = Join { code, store, context, scratch, meter, reader: None, lent_views, pass, head, keeping };
            if join.seed_some(trigger, rows, lane).is_err() {
                return Found { given_up: first..lane.start, ..Found::default() };
            }
            let (mut batch, mut pieces) = (std::mem::take(&mut scratch.derived), Pieces::default());
            match keeping {
                Keeping::Nothing => pieces.add_batch(&mut batch, pass.change, table, symbols),
                Keeping::Counts | Keeping::Ranks => table.locate(&mut batch),
            }
            let (work, undefined) = ((allowed - meter.work) as usize, context.undefined);
            Found { batch, encoded: pieces.finish(), work, undefined, given_up: 0..0 }
        };
        lanes.turn(grain, search).into_vec()
    }
}
