//! A *group*: queries of one shape, its *members*, which run as one query with their constants as rows.
//!
//! A member joins by a run in which its rows of parameters are inserted, and leaves by one in which they are deleted. Each row
//! of the group's answer ends with its member's id. `shapes` decides who is in which group.

use std::sync::Arc;

use cutwater_datalog::shape::{Instance, Literals, Parameters, SharedPlan, Template};
use cutwater_engine::{
    Patience,
    budget::{BYTES_PER_WORK, Meter, Metered, Size},
    eval::store::Store,
};
use cutwater_plan::QueryId;
use cutwater_rows::{Changes, ChangesBuilder, Sign, WATCH_CHUNK_BYTES};
use cutwater_store::{
    symbols::Symbols,
    table::{
        IndexId, Table,
        codec::{self, PIECE_BYTES},
        hash::RowId,
        words::{join_words, split_words},
    },
};
use foldhash::fast::RandomState;
use indexmap::IndexMap;

use crate::{
    query::{Registration, Rules},
    rebuild::Rebuild,
    shapes::Common,
};

/// A row finds its members by a key of symbols in the time of so many tests.
const SEARCH_TESTS: i64 = 8;

pub(crate) struct Group {
    pub template: Arc<Template>,
    views: Arc<[usize]>,
    /// What its plan has as constants.
    pub common: Common,
    pub members: IndexMap<QueryId, Member, RandomState>,
    /// Those among them that are being added, until the verdict on that.
    pub joining: Vec<(QueryId, Registration)>,
    /// Those that have been removed, until their rows have been.
    pub leaving: Vec<(QueryId, Literals)>,
    parameters: Vec<Parameters>,
    /// By relation of a single query. Those that sharing has added follow, up to `relations`.
    pub is_tagged: Vec<bool>,
    relations: usize,
    scans: bool,
    /// The answer's index by member, unless it has no other column.
    by_member: Option<IndexId>,
}

pub(crate) struct Member {
    literals: Literals,
    patience: Option<Patience>,
}

impl Group {
    /// One without members, whose plan has been compiled to a store with this answer.
    pub fn new(
        (template, views): (Arc<Template>, Arc<[usize]>),
        common: Common,
        SharedPlan { plan, parameters, is_tagged, scans }: SharedPlan,
        answer: &mut Table,
    ) -> Group {
        let key = Vec::from_iter(answer.offsets(answer.kinds().len() - 1));
        let by_member = answer.needs_index(&key).then(|| answer.index(&key, None));
        let ((members, joining, leaving), relations) = (Default::default(), plan.relations.len());
        Group { template, views, common, members, joining, leaving, parameters, is_tagged, relations, scans, by_member }
    }

    /// Adds a member, whose rows come with the next run from scratch.
    pub fn insert(&mut self, id: QueryId, Registration { rules, patience, .. }: &Registration) {
        let Rules::Instance(Instance { literals, .. }) = rules else { panic!("a member has a shape") };
        self.members.insert(id, Member { literals: literals.clone(), patience: patience.clone() });
    }

    pub fn remove(&mut self, id: QueryId) {
        self.leaving.extend(self.members.swap_remove(&id).map(|member| (id, member.literals)));
    }

    /// What a member needs to start again elsewhere.
    pub fn registration(&self, id: QueryId, rebuild: Rebuild) -> Registration {
        let Member { literals, patience } = &self.members[&id];
        let instance = Instance { template: self.template.clone(), literals: literals.clone() };
        Registration::moved(instance, self.views.clone(), rebuild, patience.clone())
    }

    /// Whether a run from scratch costs less than to add those that are joining, given the rows of the views and its own.
    pub fn is_cheaper_anew(&self, view_rows: i64, rows: i64) -> bool {
        self.scans
            && self.joining.len() as i64 * view_rows > SEARCH_TESTS * (view_rows + rows + self.members.len() as i64)
    }

    /// Stages the parameters for a run: all of them if that is from scratch, and otherwise their changes.
    pub fn stage(&self, is_from_scratch: bool, store: &mut Store, symbols: &mut Symbols) {
        let mut lists = Vec::new();
        let mut write = |sign, id: QueryId, literals: &Literals| {
            lists.resize_with(self.parameters.len(), ChangesBuilder::default);
            let constants = literals.constants();
            self.parameters.iter().zip(&mut lists).for_each(|(it, rows)| it.write(id.0 as i64, &constants, sign, rows));
        };
        if is_from_scratch {
            self.members.iter().for_each(|(&id, member)| write(Sign::Insert, id, &member.literals));
        } else {
            for (id, Registration { rules, .. }) in &self.joining {
                rules.instance().into_iter().for_each(|instance| write(Sign::Insert, *id, &instance.literals));
            }
            self.leaving.iter().for_each(|(id, literals)| write(Sign::Delete, *id, literals));
        }
        for (parameters, mut rows) in self.parameters.iter().zip(lists) {
            codec::load(&mut store.tables[parameters.relation.0], &[rows.finish()], symbols, |_| {});
        }
    }

    /// The tables into which that has staged them.
    pub fn tables_of_constants<'a>(&self, store: &'a Store) -> impl Iterator<Item = &'a Table> {
        self.parameters.iter().map(|parameters| &store.tables[parameters.relation.0])
    }

    /// What its members would need alone, beyond what it needs. Its code and its empty tables take `fixed_bytes`.
    pub fn surcharge(&self, store: &Store, fixed_bytes: usize) -> Size {
        let (own, others) = (self.is_tagged.len(), self.members.len().saturating_sub(1) as i64);
        let common =
            store.tables.iter().zip(&self.is_tagged).filter(|(table, is_tagged)| !**is_tagged && table.present() > 0);
        let common = common.map(|(table, _)| Size { rows: table.present() as i64, bytes: table.needed_bytes() as i64 });
        let each = common.fold(Size::of_bytes(fixed_bytes * own / self.relations), |all, size| all + size);
        let added = store.tables[own..self.relations].iter().map(Table::present).sum::<usize>() as i64;
        Size { rows: each.rows * others - added, bytes: each.bytes * others }
    }

    /// The rows of the answer, present or not, that are a member's.
    pub fn rows_of(&self, id: QueryId, answer: &Table) -> Vec<RowId> {
        answer.rows_with(self.by_member, &split_words(id.0 as i64)).collect()
    }

    /// The changes of each member's answer in this step, and by how many bytes they grow all. That is charged to the meter.
    /// Neighbouring lists share a buffer.
    pub fn changes(&self, answer: &Table, symbols: &Symbols, meter: &mut Meter) -> Metered<(Diffs, i64)> {
        let mut rows =
            Vec::from_iter(answer.changes().map(|(row, change)| (member_of(answer, row), change as i32, row)));
        rows.retain(|(id, ..)| self.leaving.is_empty() || self.members.contains_key(id));
        rows.sort_by_key(|&(id, change, _)| (id, change));
        let ids = Vec::from_iter(rows.iter().map(|&(.., row)| row));
        let (mut diffs, mut growth, mut done, mut end) = (Diffs::new(), 0, 0, 0);
        // The member and the size of each list that the buffer has so far.
        let (mut buffer, mut lists) = (ChangesBuilder::default(), Vec::new());
        while let Some(&(id, change, _)) = rows.get(done) {
            end += rows[end..].iter().take_while(|row| (row.0, row.1) == (id, change)).count();
            let (before, form, columns) = (buffer.size(), (change.into(), WATCH_CHUNK_BYTES), answer.kinds().len() - 1);
            let encoded = codec::encode_columns(&mut buffer, form, (answer, columns), &ids[done..end], symbols);
            let bytes = buffer.size() - before;
            meter.spend(encoded + bytes / BYTES_PER_WORK)?;
            meter.grow(Size { rows: 0, bytes: form.0 * bytes as i64 })?;
            (done, growth) = (done + encoded, growth + form.0 * bytes as i64);
            lists.push((id, bytes));
            if buffer.size() >= PIECE_BYTES || done == rows.len() {
                let mut buffer = buffer.finish();
                for own in std::mem::take(&mut lists).chunk_by(|a, b| a.0 == b.0) {
                    let parts = own.iter().map(|&(_, bytes)| buffer.split_front(bytes));
                    match diffs.last_mut() {
                        Some((last, earlier)) if *last == own[0].0 => earlier.extend(parts),
                        _ => diffs.push((own[0].0, parts.collect())),
                    }
                }
            }
        }
        Ok((diffs, growth))
    }
}

/// The changes of some answers.
pub(crate) type Diffs = Vec<(QueryId, Vec<Changes>)>;

/// Whose a row of a tagged relation is.
pub(crate) fn member_of(table: &Table, row: RowId) -> QueryId {
    QueryId(join_words(&[2, 1].map(|back| table.word(row, table.width() as u32 - back))) as u64)
}
