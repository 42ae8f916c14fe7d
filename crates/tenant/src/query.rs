//! What runs in one slot of a tenant, a query or a `group` of them: its rules, its tables, and its answer.

use std::{collections::BTreeSet, sync::Arc};

use cutwater_datalog::shape::{Instance, Literals, SharedPlan};
use cutwater_engine::{
    Patience,
    budget::{BYTES_PER_WORK, Budget, Limit, MAX_ROW_BYTES, Meter, Metered, Size},
    eval::{
        Derived,
        join::Context,
        store::{TableId, Uncounted},
    },
    planner::{self, InPlace, Inputs, rewrite::rewrite_within},
};
use cutwater_plan::{Plan, QueryId, RelationId};
use cutwater_rows::{Changes, ChangesBuilder, WATCH_CHUNK_BYTES};
use cutwater_store::{
    parallel::parallel_map,
    symbols::Symbols,
    table::{OLD, Table, codec, hash::RowId},
};

use crate::{
    group::{Diffs, Group},
    read::Prepared,
    rebuild::Rebuild,
    shapes::{Common, ShapeKey},
    views::{PathRefs, QueryCatalog, Views},
};

/// How many words of a row are hashed or copied for a unit of work. Planning can make rows of thousands.
const WORDS_PER_WORK: usize = 64;
/// How many indexes a row enters for a unit of work. Planning can give a table hundreds.
const INDEXES_PER_WORK: usize = 64;

/// A large diff is encoded in so many sections at once, of a morsel each.
const SECTIONS: usize = 16;

/// The rules of a query.
pub enum Rules {
    /// It always runs alone.
    Plan(Box<Plan>),
    /// It may share its plan with others of its shape.
    Instance(Instance),
}

impl From<&Plan> for Rules {
    fn from(plan: &Plan) -> Rules {
        Rules::Plan(Box::new(plan.clone()))
    }
}

impl From<&Instance> for Rules {
    fn from(instance: &Instance) -> Rules {
        match instance.template.plan.parameters() {
            Some(_) => Rules::Plan(instance.plan().into()),
            None => Rules::Instance(instance.clone()),
        }
    }
}

impl Rules {
    pub(crate) fn instance(&self) -> Option<&Instance> {
        if let Rules::Instance(instance) = self { Some(instance) } else { None }
    }
}

/// A query that waits to be compiled.
pub(crate) struct Registration {
    pub rules: Rules,
    /// The view of each input.
    pub views: Arc<[usize]>,
    pub rebuild: Option<Rebuild>,
    pub patience: Option<Patience>,
    /// Whether it only moves to another slot.
    pub has_answered: bool,
}

impl Registration {
    pub fn moved(
        instance: Instance,
        views: Arc<[usize]>,
        rebuild: Rebuild,
        patience: Option<Patience>,
    ) -> Registration {
        let (rules, rebuild) = (Rules::Instance(instance), Some(rebuild));
        Registration { rules, views, rebuild, patience, has_answered: true }
    }

    /// The plan to compile, for a group with its placeholders. It is dropped once that is done, so it may take all `bytes`,
    /// whatever else is in use.
    pub fn rewrite(&self, is_group: bool, views: &Views, bytes: i64, meter: &mut Meter) -> Metered<Plan> {
        let plan = match &self.rules {
            // Its rules run only in reads.
            Rules::Plan(plan) if plan.parameters().is_some() => {
                return Ok(Plan { relations: plan.relations.clone(), strata: Vec::new(), errors: None, ..**plan });
            }
            Rules::Plan(plan) => plan,
            Rules::Instance(instance) if is_group => &instance.template.plan,
            Rules::Instance(instance) => &instance.plan(),
        };
        meter.headroom.bytes = bytes;
        rewrite_within(plan, Some(self.public_inputs(plan, views)), meter)
    }

    fn public_inputs(&self, plan: &Plan, views: &Views) -> BTreeSet<RelationId> {
        let public = plan.inputs().zip(self.views.iter()).filter(|&(_, &view)| views.is_shared(view));
        public.map(|((input, _), _)| input).collect()
    }

    pub fn shape(&self) -> Option<ShapeKey> {
        Some((self.rules.instance()?.template.skeleton.clone(), self.views.clone()))
    }
}

pub(crate) struct Query {
    /// A group has that of its first member.
    pub id: QueryId,
    /// The view of each input.
    pub views: Arc<[usize]>,
    pub shape: Option<ShapeKey>,
    /// Those of one that has a shape.
    pub literals: Option<Literals>,
    pub group: Option<Box<Group>>,
    /// Whether it has been compiled within a step, and is yet to be rewound. No change has been routed to it.
    pub is_moving: bool,
    /// The work of its last run from scratch.
    pub build_work: u64,
    pub derived: Derived,
    /// If it has parameters.
    pub prepared: Option<Box<Prepared>>,
    pub refs: PathRefs,
    pub uncounted: Uncounted,
    /// If its next run is a rebuild, that.
    pub rebuild: Option<Rebuild>,
    /// What ends its run from another thread.
    pub patience: Option<Patience>,
    /// The factor on the work of each step of its joins, set by the table whose rows cost most.
    pub weight: i64,
    /// See [`InPlace::row_work`].
    row_work: u32,
    /// What it needed when it was last measured.
    pub size: Size,
    /// The size of the encoded answer.
    pub answer_bytes: i64,
    answer: TableId,
}

impl Query {
    /// Compiles a query, which has yet to run. Given what it has in `common` with others, it makes a group without members.
    pub fn new(
        (id, registration): (QueryId, &Registration),
        (plan, common): (Plan, Option<Common>),
        views: &mut Views,
        symbols: &mut Symbols,
        meter: &mut Meter,
    ) -> Metered<Query> {
        let Registration { rules, views: of_inputs, rebuild, patience, .. } = registration;
        let public = registration.public_inputs(&plan, views);
        let in_place = &InPlace::of(&plan, &public);
        let template = rules.instance().map(|instance| &instance.template);
        let shared = template
            .zip(common)
            .map(|(it, common)| (SharedPlan::new(plan.clone(), &common.constants(), &public), it, common));
        let (plan, parameters) =
            shared.as_ref().map_or((&plan, &[][..]), |(shared, ..)| (&shared.plan, &shared.parameters));

        let (mut refs, parameters) = (PathRefs::default(), &Vec::from_iter(parameters.iter().map(|it| it.relation)));
        let catalog = &mut QueryCatalog { views, refs: &mut refs };
        let prepared =
            if let Rules::Plan(rules) = rules { Prepared::new(rules, of_inputs, catalog, meter) } else { Ok(None) };
        let inputs = Inputs::Query { views: catalog, of_inputs, parameters, in_place };
        let (mut derived, prepared) =
            match prepared.and_then(|it| Ok((planner::compile(plan, inputs, symbols, meter)?, it))) {
                Ok((derived, prepared)) => (derived, prepared.map(Box::new)),
                Err(limit) => {
                    views.release(refs);
                    return Err(limit);
                }
            };
        let (answer, _) = plan.outputs().next().expect("a query has an output");
        let group = shared.map(|(shared, template, common)| {
            let answer = &mut derived.store.tables[answer.0];
            Box::new(Group::new((template.clone(), of_inputs.clone()), common, shared, answer))
        });
        Ok(Query {
            id,
            views: of_inputs.clone(),
            shape: registration.shape(),
            literals: rules.instance().map(|instance| instance.literals.clone()),
            is_moving: rebuild.is_some_and(|rebuild| rebuild.rewinds),
            build_work: 0,
            weight: derived.store.tables.iter().map(weight).fold(1, usize::max) as i64,
            derived,
            prepared,
            refs,
            row_work: in_place.row_work(),
            uncounted: Uncounted::All,
            rebuild: *rebuild,
            patience: patience.clone().filter(|_| group.is_none()),
            group,
            size: Size::default(),
            answer_bytes: 0,
            answer: answer.0 as TableId,
        })
    }

    /// The work that a run may do beside its quota, as it reads views in place. That is never more than a default quota.
    pub fn spare_work(&self, views: &Views) -> u64 {
        let tables = self.views.iter().take_while(|_| self.row_work > 0).filter_map(|&view| views.own_table(view));
        (tables.map(Table::held).sum::<usize>() as u64).saturating_mul(self.row_work.into()).min(Budget::default().work)
    }

    /// Its own id, or those of its members.
    pub fn ids(&self) -> impl Iterator<Item = QueryId> {
        let members = self.group.iter().flat_map(|group| group.members.keys().copied());
        members.chain(self.group.is_none().then_some(self.id))
    }

    /// The rows that the answer of one of those had at the last commit.
    pub fn answer(&self, id: QueryId, symbols: &Symbols) -> Changes {
        let (table, mut out) = (self.answer_table(), ChangesBuilder::default());
        let mut rows = self.group.as_ref().map_or_else(|| table.ids().collect(), |group| group.rows_of(id, table));
        rows.retain(|&row| table.flags(row) & OLD != 0);
        let (mut rows, columns) = (&rows[..], table.kinds().len() - usize::from(self.group.is_some()));
        while !rows.is_empty() {
            rows = &rows[codec::encode_columns(&mut out, (1, WATCH_CHUNK_BYTES), (table, columns), rows, symbols)..];
        }
        out.finish()
    }

    /// Ends a run, unless the answer grows by more than `room` bytes. Returns its changes, and by how much it has grown.
    pub fn finish(&mut self, room: i64, context: &Context, meter: &mut Meter) -> Metered<(Diffs, i64)> {
        let symbols = &context.symbols;
        meter.headroom.bytes = room;
        if self.gains_too_long_a_row(symbols) {
            return Err(Limit::Row);
        }
        let (diffs, growth) = match &self.group {
            Some(_) if self.gains_more_text_than(room as usize, symbols) => return Err(Limit::Bytes),
            Some(group) => group.changes(self.answer_table(), symbols, meter)?,
            None => {
                let (lists, growth) = self.changes(context, meter)?;
                (Vec::from_iter((!lists.is_empty()).then_some((self.id, lists))), growth)
            }
        };
        self.answer_bytes += growth;
        self.end_step();
        Ok((diffs, growth))
    }

    /// Makes what it has derived the state from which its next run starts.
    pub fn end_step(&mut self) {
        self.derived.store.commit();
        self.uncounted = Uncounted::Changes;
        self.group.iter_mut().for_each(|group| group.leaving = Vec::new());
    }

    /// The changes of the answer in this step, and by how many bytes they grow it. That is charged to the meter.
    fn changes(&self, context: &Context, meter: &mut Meter) -> Metered<(Vec<Changes>, i64)> {
        let symbols = &context.symbols;
        let (table, mut lists, mut growth, mut uncharged_bytes) = (self.answer_table(), Vec::new(), 0, 0);
        for sign in [-1, 1] {
            if sign > 0 && self.gains_more_text_than(meter.headroom.bytes.max(0) as usize, symbols) {
                return Err(Limit::Bytes);
            }
            let mut charge = |(rows, list): (usize, Changes)| {
                growth += sign * list.size() as i64;
                uncharged_bytes += list.size();
                meter.spend(rows + uncharged_bytes / BYTES_PER_WORK)?;
                uncharged_bytes %= BYTES_PER_WORK;
                meter.grow(Size { rows: 0, bytes: sign * list.size() as i64 })?;
                lists.push(list);
                Ok(())
            };
            let (rows, morsel) = (table.changed(sign), context.parallelism.rows());
            if rows.len() < context.large_rows() {
                encoded(table, &rows, sign, symbols).try_for_each(&mut charge)?;
                continue;
            }
            for batch in rows.chunks(SECTIONS * morsel) {
                let encode = |rows| Vec::from_iter(encoded(table, rows, sign, symbols));
                let sections = parallel_map(context.encoding_threads(), batch.chunks(morsel), encode);
                sections.into_iter().flatten().try_for_each(&mut charge)?;
            }
        }
        Ok((lists, growth))
    }

    /// Abandons a run that was stopped half way. The next one starts from scratch, and ends in the same changes.
    pub fn restart(&mut self) {
        // No view changes while members join a group, and a rewind would hide their first answers.
        if self.uncounted == Uncounted::Changes && self.group.as_ref().is_none_or(|group| group.joining.is_empty()) {
            self.rebuild = Some(Rebuild::REWIND);
        }
        self.derived.store.restart(self.answer);
        self.uncounted = Uncounted::All;
    }

    /// Forgets its answer, so that its next run gives all of it. Returns how large that was.
    pub fn clear_answer(&mut self) -> i64 {
        self.derived.store.tables[self.answer as usize].clear();
        std::mem::take(&mut self.answer_bytes)
    }

    /// Brings `size` up to date, and returns by how much it grew.
    pub fn measure(&mut self) -> Size {
        let Derived { code, store, .. } = &self.derived;
        let fixed = size_of::<Query>() + code.bytes() + self.prepared.as_ref().map_or(0, |it| it.bytes);
        let empty = fixed + size_of_val(&*store.tables) - code.uncharged_bytes;
        let surcharge = self.group.as_ref().map(|group| group.surcharge(store, empty)).unwrap_or_default();
        let size = store.need() + Size::of_bytes(fixed) - Size::of_bytes(code.uncharged_bytes) + surcharge;
        size - std::mem::replace(&mut self.size, size)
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

    /// This one keeps its old rows through a restart.
    pub fn answer_table(&self) -> &Table {
        &self.derived.store.tables[self.answer as usize]
    }
}

/// The lists of some rows of an answer, each with how many it has.
fn encoded(table: &Table, mut rows: &[RowId], sign: i64, symbols: &Symbols) -> impl Iterator<Item = (usize, Changes)> {
    std::iter::from_fn(move || {
        let mut list = (!rows.is_empty()).then(ChangesBuilder::default)?;
        let count = codec::encode_rows(&mut list, (sign, WATCH_CHUNK_BYTES), table, rows, symbols);
        rows = &rows[count..];
        Some((count, list.finish()))
    })
}

/// What a step counts for, if it may make or look up a row of this table.
fn weight(table: &Table) -> usize {
    table.width().div_ceil(WORDS_PER_WORK).max(table.index_count().div_ceil(INDEXES_PER_WORK))
}
