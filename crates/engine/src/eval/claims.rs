//! Finds the tenants that demand some rows of [shared](cutwater_plan::shared) relations, and so answer for their work and memory.
//!
//! No index serves that. So the sampled rows are collected as *claims*, and one pass over the demanding tables settles many.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cutwater_plan::RelationId;
use cutwater_store::table::Table;
use smallvec::SmallVec;

use super::store::TableId;

/// The words of one value.
pub type Words = SmallVec<[u32; 2]>;

/// As much of a shared row as leads to its tenants.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    pub relation: RelationId,
    /// By column.
    pub values: BTreeMap<usize, Words>,
}

/// A table whose rows demand those of a shared relation.
pub struct DemandingTable {
    pub table: TableId,
    pub tenant_column: usize,
    /// Some columns of the shared relation, each with the column of this table from which it is copied.
    pub columns: BTreeMap<usize, usize>,
}

/// The [demanders](cutwater_plan::shared::Demander) of each shared relation.
#[derive(Default)]
pub struct Demanders(pub BTreeMap<RelationId, Vec<Vec<DemandingTable>>>);

impl Demanders {
    /// About how many rows it takes to settle any claims.
    pub fn rows(&self, tables: &[Table]) -> usize {
        self.0.values().flatten().flatten().map(|it| tables[it.table as usize].held()).sum()
    }

    /// The symbols of the tenants of each claim.
    pub fn settle(&self, claims: &[&Claim], tables: &[Table]) -> Vec<BTreeSet<u32>> {
        let mut owners = BTreeMap::<Search, HashMap<Vec<u32>, BTreeSet<u32>>>::new();
        for (search, key) in claims.iter().flat_map(|claim| self.searches(claim, tables)).flatten() {
            owners.entry(search).or_default().entry(key).or_default();
        }
        for (Search { table, tenant_column, columns, only_touched }, owners) in &mut owners {
            let table = &tables[*table as usize];
            let offsets = Vec::from_iter(columns.iter().flat_map(|&column| table.offsets(column)));
            let (tenant_offset, mut key) = (table.offsets(*tenant_column).start, Vec::new());
            for row in table.ids().filter(|&row| !*only_touched || table.is_touched(row)) {
                key.clear();
                key.extend(table.key(row, &offsets));
                if let Some(tenants) = owners.get_mut(&key) {
                    tenants.insert(table.word(row, tenant_offset));
                }
            }
        }
        let in_all = |searches: Vec<(Search, Vec<u32>)>| {
            let sets = Vec::from_iter(searches.iter().map(|(search, key)| &owners[search][key]));
            let fewest = sets.iter().copied().min_by_key(|it| it.len()).into_iter().flatten().copied();
            fewest.filter(move |tenant| sets.iter().all(|it| it.contains(tenant)))
        };
        let tenants = |claim: &&Claim| {
            let by = |clue| self.searches(claim, tables).filter(move |it| Clue::of(it) == clue).flat_map(in_all);
            let mut found =
                [Clue::Values, Clue::Writes, Clue::Nothing].into_iter().map(|clue| BTreeSet::from_iter(by(clue)));
            found.find(|it| !it.is_empty()).unwrap_or_default()
        };
        claims.iter().map(tenants).collect()
    }

    /// For each demander of a claim, the searches that must all find a tenant, with their keys.
    fn searches(&self, claim: &Claim, tables: &[Table]) -> impl Iterator<Item = Vec<(Search, Vec<u32>)>> {
        let search = |&DemandingTable { table, tenant_column, ref columns }: &DemandingTable| {
            let known = columns.iter().filter_map(|(own, &column)| Some((column, claim.values.get(own)?)));
            let (columns, key): (Vec<_>, Vec<_>) = known.unzip();
            let key = Vec::from_iter(key.into_iter().flatten().copied());
            (Search { table, tenant_column, columns, only_touched: false }, key)
        };
        self.0.get(&claim.relation).into_iter().flatten().map(move |demander| {
            let mut searches = Vec::from_iter(demander.iter().map(search));
            // Where no value tells the tenants apart, those that have just written are the likeliest.
            if Clue::of(&searches) == Clue::Nothing {
                let written = searches.iter_mut().find(|(it, _)| !tables[it.table as usize].touched().is_empty());
                written.into_iter().for_each(|(search, _)| search.only_touched = true);
            }
            searches
        })
    }
}

/// What a demander's tenants are found by. One counts only if those before it have found nobody.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Clue {
    Values,
    Writes,
    Nothing,
}

impl Clue {
    fn of(searches: &[(Search, Vec<u32>)]) -> Clue {
        match searches {
            _ if searches.iter().any(|(_, key)| !key.is_empty()) => Clue::Values,
            _ if searches.iter().any(|(search, _)| search.only_touched) => Clue::Writes,
            _ => Clue::Nothing,
        }
    }
}

/// A pass over a demanding table, which compares some of its columns.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Search {
    table: TableId,
    tenant_column: usize,
    columns: Vec<usize>,
    only_touched: bool,
}
