//! One query of a tenant: its rules, its tables, and its answer.

use std::sync::Arc;

use cutwater_datalog::{Plan, QueryId};
use cutwater_engine::{
    Patience,
    budget::{BYTES_PER_WORK, Limit, MAX_ROW_BYTES, Meter, Metered, Size},
    eval::{
        Derived,
        store::{TableId, Uncounted},
    },
    planner::{self, Inputs, rewrite::rewrite_within},
};
use cutwater_rows::{Changes, ChangesBuilder, WATCH_CHUNK_BYTES};
use cutwater_store::{
    symbols::Symbols,
    table::{OLD, Table, codec},
};

use crate::{
    footprint::Footprints,
    rebuild::Rebuild,
    verdict::Need,
    views::{PathRefs, QueryCatalog, Views},
};

/// How many words of a row are hashed or copied for a unit of work. Planning can make rows of thousands.
const WORDS_PER_WORK: usize = 64;
/// How many indexes a row enters for a unit of work. Planning can give a table hundreds.
const INDEXES_PER_WORK: usize = 64;

/// A query that waits for the next commit.
pub(crate) struct Registration {
    pub plan: Plan,
    /// The view of each input.
    pub views: Box<[usize]>,
    pub rebuild: Option<Rebuild>,
    /// If it has been suspended, what all queries had then.
    pub before: Option<Arc<Footprints>>,
    pub patience: Option<Patience>,
}

impl Registration {
    /// The plan to compile. It is dropped once that is done, so it may take all `bytes`, whatever else is in use.
    pub fn rewrite(&self, views: &Views, bytes: i64, meter: &mut Meter) -> Metered<Plan> {
        let public = self.plan.inputs().zip(&self.views).filter(|&(_, &view)| views.is_shared(view));
        meter.headroom.bytes = bytes;
        rewrite_within(&self.plan, Some(public.map(|((input, _), _)| input).collect()), meter)
    }
}

pub(crate) struct Query {
    pub id: QueryId,
    pub derived: Derived,
    pub refs: PathRefs,
    pub uncounted: Uncounted,
    /// If its next run is a rebuild, that.
    pub rebuild: Option<Rebuild>,
    /// What ends its run from another thread.
    pub patience: Option<Patience>,
    /// The factor on the work of each step of its joins, set by the table whose rows cost most.
    pub weight: i64,
    /// What it needed when it was last measured.
    pub size: Size,
    /// The size of the encoded answer.
    pub answer_bytes: i64,
    answer: TableId,
}

impl Query {
    /// Compiles a query, which has yet to run.
    pub fn new(
        id: QueryId,
        (plan, registration): (&Plan, &Registration),
        views: &mut Views,
        symbols: &mut Symbols,
        meter: &mut Meter,
    ) -> Metered<Query> {
        let Registration { views: of_inputs, rebuild, patience, .. } = registration;
        let mut refs = PathRefs::default();
        let inputs = Inputs::Query { views: &mut QueryCatalog { views, refs: &mut refs }, of_inputs };
        let derived = match planner::compile(plan, inputs, symbols, meter) {
            Ok(derived) => derived,
            Err(limit) => {
                views.release(refs);
                return Err(limit);
            }
        };
        let (answer, _) = plan.outputs().next().expect("a query has an output");
        let weight = derived.store.tables.iter().map(weight).fold(1, usize::max) as i64;
        Ok(Query {
            id,
            derived,
            refs,
            uncounted: Uncounted::All,
            rebuild: *rebuild,
            patience: patience.clone(),
            weight,
            size: Size::default(),
            answer_bytes: 0,
            answer: answer.0 as TableId,
        })
    }

    /// The rows that the answer had at the last commit.
    pub fn answer(&self, symbols: &Symbols) -> Changes {
        let (table, mut out) = (self.answer_table(), ChangesBuilder::default());
        let mut rows = &Vec::from_iter(table.ids().filter(|&row| table.flags(row) & OLD != 0))[..];
        while !rows.is_empty() {
            rows = &rows[codec::encode_rows(&mut out, (1, WATCH_CHUNK_BYTES), table, rows, symbols)..];
        }
        out.finish()
    }

    /// Ends a run, unless the answer grows by more than `room` bytes. Returns its changes, and by how much it has grown.
    pub fn finish(&mut self, room: i64, symbols: &Symbols, meter: &mut Meter) -> Metered<(Vec<Changes>, i64)> {
        meter.headroom.bytes = room;
        let (changes, growth) = self.changes(symbols, meter)?;
        self.answer_bytes += growth;
        self.end_step();
        Ok((changes, growth))
    }

    /// Makes what it has derived the state from which its next run starts.
    pub fn end_step(&mut self) {
        self.derived.store.commit();
        self.uncounted = Uncounted::Changes;
    }

    /// The changes of the answer in this step, and by how many bytes they grow it. That is charged to the meter.
    fn changes(&self, symbols: &Symbols, meter: &mut Meter) -> Metered<(Vec<Changes>, i64)> {
        let (table, mut lists, mut growth, mut uncharged_bytes) = (self.answer_table(), Vec::new(), 0, 0);
        if self.gains_too_long_a_row(symbols) {
            return Err(Limit::Row);
        }
        for sign in [-1, 1] {
            if sign > 0 && self.gains_more_text_than(meter.headroom.bytes.max(0) as usize, symbols) {
                return Err(Limit::Bytes);
            }
            let mut rows = &table.changed(sign)[..];
            while !rows.is_empty() {
                let mut list = ChangesBuilder::default();
                let encoded = codec::encode_rows(&mut list, (sign, WATCH_CHUNK_BYTES), table, rows, symbols);
                rows = &rows[encoded..];
                growth += sign * list.size() as i64;
                uncharged_bytes += list.size();
                meter.spend(encoded + uncharged_bytes / BYTES_PER_WORK)?;
                uncharged_bytes %= BYTES_PER_WORK;
                meter.grow(Size { rows: 0, bytes: sign * list.size() as i64 })?;
                lists.push(list.finish());
            }
        }
        Ok((lists, growth))
    }

    /// Abandons a run that was stopped half way. The next one starts from scratch, and ends in the same changes.
    pub fn restart(&mut self) {
        if self.uncounted == Uncounted::Changes {
            self.rebuild = Some(Rebuild::REWIND);
        }
        self.derived.store.restart(self.answer);
        self.uncounted = Uncounted::All;
    }

    /// Brings `size` up to date, and returns by how much it grew.
    pub fn measure(&mut self) -> Size {
        let size = self.derived.store.need() + Size::of_bytes(size_of::<Query>() + self.derived.code.bytes());
        size - std::mem::replace(&mut self.size, size)
    }

    /// The size of its rows, each with its own copy of its texts. Only between steps.
    pub fn footprint(&self, symbols: &Symbols) -> Need {
        let texts = self.derived.store.tables.iter().map(|table| {
            let offsets = table.symbol_offsets();
            let words = table.ids().flat_map(|row| table.key(row, &offsets));
            words.map(|word| Symbols::bytes_of(symbols.text(word).len())).sum::<usize>()
        });
        Need { size: self.size + Size::of_bytes(texts.sum()), answers: self.answer_bytes }
    }

    /// Rows are measured before they are encoded, as one could take gigabytes. Unless some symbol is long, none need be.
    fn gains_too_long_a_row(&self, symbols: &Symbols) -> bool {
        self.answer_table().kinds().len() * symbols.longest() >= MAX_ROW_BYTES
            && self.gained_texts(symbols).any(|bytes| bytes >= MAX_ROW_BYTES)
    }

    /// The same for all rows together. A piece ends between rows, so it bounds the rest of their encoding but not this.
    fn gains_more_text_than(&self, room: usize, symbols: &Symbols) -> bool {
        let table = self.answer_table();
        table.touched().len() * table.kinds().len() * symbols.longest() > room
            && self.gained_texts(symbols).sum::<usize>() > room
    }

    /// The bytes of the symbols of each row that the answer gains in this step.
    fn gained_texts(&self, symbols: &Symbols) -> impl Iterator<Item = usize> {
        let (table, offsets) = (self.answer_table(), self.answer_table().symbol_offsets());
        let gained = table.changes().filter(|&(_, change)| change > 0);
        gained.map(move |(row, _)| table.key(row, &offsets).map(|word| symbols.text(word).len()).sum())
    }

    fn answer_table(&self) -> &Table {
        &self.derived.store.tables[self.answer as usize]
    }
}

/// What a step counts for, if it may make or look up a row of this table.
fn weight(table: &Table) -> usize {
    table.width().div_ceil(WORDS_PER_WORK).max(table.index_count().div_ceil(INDEXES_PER_WORK))
}
