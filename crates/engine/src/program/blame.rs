//! Whose rows have made a step fail, in a program that keeps tenants apart.
//!
//! It is an estimate, which two copies need not share: the cut log records one tenant for all of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cutwater_plan::{
    Literal, Plan, RelationId, Rule, Term,
    preserved::{Analysis, Prefilters, Preserved},
    shared::{Demander, Origin, shared},
};
use cutwater_rows::Owner;
use cutwater_store::table::Table;

use super::{DeltaRules, loader::InputLoader};
use crate::{
    budget::Limit,
    eval::{
        claims::{Claim, Demanders, DemandingTable},
        store::TableId,
    },
    planner::rewrite::{keep_tenants_of_computed_demands, rewrite},
};

/// About so many rows of each table are looked at.
const SAMPLED_ROWS: usize = 1 << 12;

/// A program's plan as it is evaluated, and the tenants' columns in that.
pub(super) fn rewritten(plan: &Plan, tenants: &Preserved) -> (Plan, Preserved) {
    let rewritten = rewrite(&keep_tenants_of_computed_demands(plan, tenants), None);
    let tenants = tenant_columns(&rewritten, RelationId(plan.relations.len()), tenants);
    (rewritten, tenants)
}

/// The tenants' columns in a rewritten plan, from those that it had before relations were added to it.
fn tenant_columns(plan: &Plan, first_added: RelationId, before: &Preserved) -> Preserved {
    if before.is_empty() {
        return Preserved::new();
    }
    let follow = |prefilters| Analysis::with(plan, prefilters).follow(before.clone());
    follow(Prefilters::Preserve).or_else(|_| follow(Prefilters::MayDrop)).unwrap_or_else(|_| {
        // An added relation has dropped the tenant, as a semijoin with `finding(_, c)` does. The others keep theirs.
        let rules = plan.strata.iter().flat_map(|it| &it.rules).filter(|rule| rule.head.relation >= first_added);
        let mut columns = before.clone();
        while let Some((relation, column)) = rules.clone().find_map(|rule| new_column(rule, &columns)) {
            columns.insert(relation, column);
        }
        columns
    })
}

/// The column of its head into which a rule copies a tenant, unless the head has one already.
fn new_column(rule: &Rule, columns: &Preserved) -> Option<(RelationId, usize)> {
    let head = Some(&rule.head).filter(|head| !columns.contains_key(&head.relation))?;
    let atoms = rule.body.iter().filter_map(Literal::atom);
    let tenants = atoms.filter_map(|atom| Some(&atom.terms[*columns.get(&atom.relation)?]));
    let mut variables = tenants.filter(|term| matches!(term, Term::Variable(_)));
    Some((head.relation, variables.find_map(|tenant| head.terms.iter().position(|term| term == tenant))?))
}

/// The tables in which the demanders of the shared relations are. An input may have several, each with some of its columns.
pub(super) fn demanders(plan: &Plan, tenants: &Preserved, loaders: &[InputLoader]) -> Demanders {
    let table = |Origin { relation, columns }: &Origin| {
        let tenant_column = tenants[relation];
        if !plan.relations[relation.0].input {
            return Some(DemandingTable { table: relation.0 as TableId, tenant_column, columns: columns.clone() });
        }
        let tables = loaders.iter().filter(|loader| loader.input == *relation).filter_map(|loader| {
            let place = |column| loader.columns.iter().position(|&it| it == column);
            let columns = columns.iter().filter_map(|(&own, &column)| Some((own, place(column)?))).collect();
            Some(DemandingTable { table: loader.table, tenant_column: place(tenant_column)?, columns })
        });
        tables.max_by_key(|it| it.columns.len())
    };
    let tables = |demander: &Demander| demander.iter().filter_map(table).collect();
    Demanders(shared(plan, tenants).iter().map(|(&id, all)| (id, all.iter().map(tables).collect())).collect())
}

/// Where the tenants are in a program's tables.
#[derive(Default)]
pub(super) struct TenantTables {
    /// The column of each table that has one.
    columns: BTreeMap<TableId, usize>,
    /// The tables whose rows are errors, the first to be reported first.
    errors: Vec<TableId>,
}

impl TenantTables {
    pub fn new(plan: &Plan, tenants: &Preserved, loaders: &[InputLoader]) -> TenantTables {
        let loaded = loaders.iter().filter_map(|loader| {
            Some((loader.table, loader.columns.iter().position(|column| Some(column) == tenants.get(&loader.input))?))
        });
        let rules = plan.strata.iter().flat_map(|it| &it.rules).filter(|rule| Some(rule.head.relation) == plan.errors);
        TenantTables {
            columns: tenants.iter().map(|(relation, &column)| (relation.0 as TableId, column)).chain(loaded).collect(),
            errors: rules
                .flat_map(|rule| &rule.body)
                .filter_map(Literal::atom)
                .map(|it| it.relation.0 as TableId)
                .collect(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }
}

impl DeltaRules {
    /// The tenants without whose rows it would not have met a limit. Only an error has several, and a delay in a load.
    pub(super) fn blame(&self, limit: Limit) -> BTreeSet<Arc<str>> {
        let (sampler, symbols) = (&self.context.sampler, &self.context.symbols);
        let tenants = match limit {
            _ if self.tenant_tables.is_empty() => Vec::new(),
            // The lanes of a join run several runaways side by side, and each would cost another load.
            Limit::Work if sampler.delaying.is_some() && self.earlier_work.is_none() => {
                Vec::from_iter(sampler.nearly_delaying(symbols).map(|word| symbols.text(word)))
            }
            Limit::Work => Vec::from_iter(sampler.delaying.or(sampler.busiest()).map(|word| symbols.text(word))),
            Limit::Error => self.tenants_of_error().unwrap_or_default(),
            _ => Vec::from_iter(self.largest_tenant()),
        };
        let names = BTreeSet::from_iter(tenants.into_iter().map(|symbol| Owner::of(symbol).name()));
        names.into_iter().map(Arc::from).collect()
    }

    fn tenants_of_error(&self) -> Option<Vec<&[u8]>> {
        let table = |id: TableId| &self.derived.store.tables[id as usize];
        let &first = self.tenant_tables.errors.iter().find(|&&id| table(id).present() > 0)?;
        let offset = table(first).offsets(*self.tenant_tables.columns.get(&first)?).start;
        Some(table(first).present_ids().map(|row| self.context.symbols.text(table(first).word(row, offset))).collect())
    }

    /// If a table has the rows of a shared relation, or sums them up: that relation, and its columns that lead to the tenants, each with the table's own.
    fn claimed_columns(&self, table: TableId) -> Option<(RelationId, BTreeSet<(usize, usize)>)> {
        let shape = self.derived.store.summaries.iter().find(|it| it.table == table).map(|it| &it.shape);
        let relation = RelationId(shape.map_or(table, |shape| shape.source) as usize);
        let place = |own| shape.map_or(Some(own), |shape| shape.columns.iter().position(|&it| it == own));
        let columns =
            self.context.sampler.demanders.0.get(&relation)?.iter().flatten().flat_map(|it| it.columns.keys());
        Some((relation, columns.filter_map(|&own| Some((own, place(own)?))).collect()))
    }

    /// Unless it has less than belongs to no tenant, and the rest would not fit without it.
    fn largest_tenant(&self) -> Option<&[u8]> {
        let (store, symbols) = (&self.derived.store, &self.context.symbols);
        let (mut sizes, mut columns) = (BTreeMap::<&[u8], i64>::new(), self.tenant_tables.columns.clone());
        for summary in &store.summaries {
            let column = summary.shape.columns.iter().position(|it| Some(it) == columns.get(&summary.shape.source));
            columns.extend(column.map(|column| (summary.table, column)));
        }
        // Symbols are divided as the texts of the rows are, and what is not stored as its sampled rows are.
        let (mut texts, mut all_texts) = (BTreeMap::<&[u8], i64>::new(), 0);
        let mut claims = BTreeMap::<Claim, [i64; 2]>::new();
        let mut charge = |tenant, [bytes, text]: [i64; 2]| {
            *sizes.entry(symbols.text(tenant)).or_default() += bytes;
            *texts.entry(symbols.text(tenant)).or_default() += text;
        };
        for (id, table) in (0..).zip(&store.tables) {
            let (step, offsets) = (sampling_step(table), table.symbol_offsets());
            let (tenant_offset, claimed) =
                (columns.get(&id).map(|&it| table.offsets(it).start), self.claimed_columns(id));
            for row in table.ids().step_by(step) {
                let text = (step * table.key(row, &offsets).map(|word| symbols.text(word).len()).sum::<usize>()) as i64;
                let bytes = (step * table.bytes() / table.held()) as i64;
                all_texts += text;
                if let Some(offset) = tenant_offset {
                    charge(table.word(row, offset), [bytes, text]);
                } else if let Some((relation, claimed)) = &claimed {
                    let words = |column| table.offsets(column).map(|offset| table.word(row, offset)).collect();
                    let values = claimed.iter().map(|&(own, column)| (own, words(column))).collect();
                    let sum = claims.entry(Claim { relation: *relation, values }).or_default();
                    *sum = [sum[0] + bytes, sum[1] + text];
                }
            }
        }
        let settled = self.context.sampler.demanders.settle(&Vec::from_iter(claims.keys()), &store.tables);
        for (sum, tenants) in claims.values().zip(settled) {
            tenants.iter().for_each(|&tenant| charge(tenant, sum.map(|it| it / tenants.len() as i64)));
        }
        let mut add_share = |tenant, bytes: i64, part: i64, whole: i64| {
            *sizes.entry(tenant).or_default() +=
                (i128::from(bytes) * i128::from(part) / i128::from(whole.max(1))) as i64;
        };
        texts.into_iter().for_each(|(tenant, text)| add_share(tenant, symbols.bytes() as i64, text, all_texts));
        let unstored = |of_tenants: bool| {
            let outputs = (0..).zip(&self.scratch.outputs).filter(|(id, _)| columns.contains_key(id) == of_tenants);
            outputs.map(|(_, output)| output.unstored_bytes).sum::<i64>()
        };
        let sampled = || self.context.sampler.unstored.iter().filter(|(_, bytes)| **bytes > 0);
        let (of_tenants, all_sampled) = (unstored(true), sampled().map(|(_, bytes)| bytes).sum());
        sampled().for_each(|(tenant, &bytes)| add_share(tenant, of_tenants, bytes, all_sampled));

        let total = store.size().bytes + symbols.bytes() as i64 + of_tenants + unstored(false);
        let common = total - sizes.values().sum::<i64>();
        let (tenant, size) = sizes.into_iter().max_by_key(|&(_, size)| size)?;
        (size >= common || total - size <= self.memory).then_some(tenant)
    }
}

/// It is odd, as rows often come in pairs.
fn sampling_step(table: &Table) -> usize {
    (table.held() / SAMPLED_ROWS) | 1
}
