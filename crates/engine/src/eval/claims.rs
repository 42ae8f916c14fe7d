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

/// The demanding tables of each shared relation.
#[derive(Default)]
pub struct Demanders(pub BTreeMap<RelationId, Vec<DemandingTable>>);

impl Demanders {
    /// About how many rows it takes to settle any claims.
    pub fn rows(&self, tables: &[Table]) -> usize {
        self.0.values().flatten().map(|it| tables[it.table as usize].held()).sum()
    }

    /// The symbols of the tenants of each claim.
    pub fn settle(&self, claims: &[&Claim], tables: &[Table]) -> Vec<BTreeSet<u32>> {
        // By demanding table and the columns that are compared, the places of the claims with each key.
        let mut searches = BTreeMap::<_, HashMap<Vec<u32>, Vec<usize>>>::new();
        for (at, claim) in claims.iter().enumerate() {
            for demanding in self.0.get(&claim.relation).into_iter().flatten() {
                let known =
                    demanding.columns.iter().filter_map(|(own, &column)| Some((column, claim.values.get(own)?)));
                let (columns, key): (Vec<_>, Vec<_>) = known.unzip();
                let search = searches.entry((demanding.table, demanding.tenant_column, columns)).or_default();
                search.entry(key.into_iter().flatten().copied().collect()).or_default().push(at);
            }
        }
        let mut tenants = vec![BTreeSet::new(); claims.len()];
        for ((table, tenant_column, columns), search) in searches {
            let table = &tables[table as usize];
            let offsets = Vec::from_iter(columns.into_iter().flat_map(|column| table.offsets(column)));
            // Where no value tells the tenants apart, those that have just written are the likeliest.
            let only_touched = offsets.is_empty() && !table.touched().is_empty();
            let (tenant_offset, mut key) = (table.offsets(tenant_column).start, Vec::new());
            let mut found = BTreeMap::<usize, (&[usize], BTreeSet<u32>)>::new();
            for row in table.ids().filter(|&row| !only_touched || table.is_touched(row)) {
                key.clear();
                key.extend(table.key(row, &offsets));
                if let Some(places) = search.get(&key) {
                    found
                        .entry(places[0])
                        .or_insert((places, BTreeSet::new()))
                        .1
                        .insert(table.word(row, tenant_offset));
                }
            }
            for (places, owners) in found.into_values() {
                places.iter().for_each(|&at| tenants[at].extend(&owners));
            }
        }
        tenants
    }
}
