//! A program's [`Profile`]: the sizes of its tables and the laps of its stopwatch, under the names that its text has.

use cutwater_plan::{
    declared_name,
    profile::{Profile, RelationProfile},
};

use super::DeltaRules;
use crate::eval::{stopwatch::Account, store::TableId};

impl DeltaRules {
    pub(super) fn make_profile(&self) -> Profile {
        let (code, store, stopwatch) = (&self.derived.code, &self.derived.store, &self.context.stopwatch);
        let names = Vec::from_iter(self.table_relations().into_iter().map(|relation| &*self.relations[relation]));
        let mut profile = Profile { symbol_bytes: self.context.symbols.bytes() as u64, ..Profile::default() };
        for (table, name) in (0..).zip(&names) {
            let (size, sum) = (store.size_of(table), relation(&mut profile, name));
            // Any other table has some of the same rows again, or is the middle of a join.
            let is_own = declared_name(name) == *name;
            sum.rows = sum.rows.max(if is_own { size.rows as u64 } else { 0 });
            sum.bytes +=
                (size.bytes + self.scratch.outputs.get(table as usize).map_or(0, |it| it.unstored_bytes)).max(0) as u64;
            sum.cost += stopwatch.total(Account::Table(table));
        }
        for (index, (rule, origin)) in code.rules.iter().zip(&code.origins).enumerate() {
            let cost = stopwatch.total(Account::Rule(index));
            relation(&mut profile, names[rule.head as usize]).cost += cost;
            origin.iter().for_each(|origin| *profile.rules.entry(origin.clone()).or_default() += cost);
        }
        profile
    }

    /// The name of the relation that it has last worked on.
    pub(super) fn latest_relation(&self) -> &str {
        let table = match self.context.stopwatch.latest() {
            Some(Account::Rule(rule)) => self.derived.code.rules[rule].head,
            Some(Account::Table(table)) => table,
            None => return "",
        };
        &self.relations[self.table_relations()[table as usize]]
    }

    /// For each table, the index of the relation whose rows it has or summarizes.
    pub(super) fn table_relations(&self) -> Vec<usize> {
        let (code, store) = (&self.derived.code, &self.derived.store);
        let mut relations = Vec::from_iter(0..store.tables.len());
        let added = self.loaders.all.iter().filter(|loader| loader.table as usize >= self.relations.len());
        added.for_each(|loader| relations[loader.table as usize] = loader.input.0);
        let chosen = code.strata.iter().flat_map(|stratum| &stratum.prunings).map(|it| (it.chosen, it.candidates));
        let summaries = store.summaries.iter().map(|summary| (summary.table, summary.shape.source));
        let derived: Vec<(TableId, TableId)> = chosen.chain(summaries).collect();
        derived.into_iter().for_each(|(table, source)| relations[table as usize] = relations[source as usize]);
        relations
    }
}

fn relation<'p>(profile: &'p mut Profile, name: &str) -> &'p mut RelationProfile {
    profile.relations.entry(declared_name(name).to_owned()).or_default()
}
