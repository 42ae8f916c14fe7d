//! A new version of a program *adopts* the tables that it shares with an image of the old, and derives only the others.
//!
//! Its first transaction is a load like any other, with all rows of every input. Before it, the adopted tables of inputs are counted down
//! to nothing. So to the adopted strata that transaction is the difference between the two inputs, whatever cut the image is of.
//!
//! Two tables are the same if the same rules fill them in the same way from tables that are the same. Equal rules alone are not enough:
//! what a row counts depends on which projections its rules read, and the planner decides that from the whole program.
//! A table that counts both an input's rows and derivations cannot be counted down, so it is not adopted, nor is any that follows from it.

use std::{collections::HashMap, io};

use cutwater_plan::{Fold, Literal, Plan, RelationId, Rule, Subsumption, preserved::Preserved};
use cutwater_rows::Type;
use cutwater_store::{image::Reader, parallel::Parallelism};

use super::{DeltaRules, blame::rewritten};
use crate::eval::{
    Derived,
    code::{Maintenance, Source},
    store::TableId,
};

/// A plan, and the columns by which it keeps tenants apart.
type Version<'a> = (&'a Plan, &'a Preserved);

/// What a new version can take from an old one.
pub struct Adoption {
    old: DeltaRules,
    new: (Plan, Preserved),
    /// For each table of the new, the old one that is the same.
    same: Vec<Option<TableId>>,
}

impl Adoption {
    /// `None` unless they share a table that takes more to make than to count an input.
    pub fn new(old: Version, new: Version, parallelism: Parallelism) -> Option<Adoption> {
        let [old_rules, new_rules] =
            [old, new].map(|(plan, tenants)| DeltaRules::with_tenants(plan, tenants, parallelism));
        let mut identities = Identities::default();
        let of_old = identities.of_tables(&rewritten(old.0, old.1).0, &old_rules);
        let find = |identity| of_old.iter().position(|&it| it == identity).map(|table| table as TableId);
        let same = Vec::from_iter(identities.of_tables(&rewritten(new.0, new.1).0, &new_rules).into_iter().map(find));
        let is_dear = |table: usize| {
            new_rules.derived.store.tables[table].index_count() > 0
                || !new_rules.loaders.all.iter().any(|loader| loader.table as usize == table)
        };
        let is_worthwhile = same.iter().enumerate().any(|(table, same)| same.is_some() && is_dear(table));
        is_worthwhile.then(|| Adoption { old: old_rules, new: (new.0.clone(), new.1.clone()), same })
    }

    /// Fills an evaluator of the new version, which has been given nothing yet, from an image of the old. An error leaves it as it was.
    pub fn fill(self, evaluator: &mut DeltaRules, from: &mut Reader) -> io::Result<()> {
        let Adoption { mut old, new: (plan, tenants), same } = self;
        old.read_tables(from)?;
        // The constants of its code must be words of the old symbols.
        let symbols = std::mem::take(&mut old.context.symbols);
        let planned = DeltaRules::with_symbols(&plan, &tenants, old.context.parallelism, symbols);
        let groups = std::mem::take(&mut evaluator.derived.code.groups);
        (evaluator.derived, evaluator.context.symbols) = (planned.derived, planned.context.symbols);
        evaluator.derived.code.groups = groups;
        evaluator.derived.adopt(old.derived, &same);

        let store = &mut evaluator.derived.store;
        for loader in evaluator.loaders.all.iter_mut().filter(|loader| same[loader.table as usize].is_some()) {
            store.tables[loader.table as usize].retract_all();
            loader.is_recounting = true;
        }
        evaluator.growth = store.size().bytes + evaluator.context.symbols.bytes() as i64;
        evaluator.scratch.adopted = same.iter().map(Option::is_some).collect();
        Ok(())
    }
}

/// Stands for all that a table's rows and counts follow from.
type Identity = usize;

/// Numbers the [`Origin`]s of both versions.
#[derive(Default)]
struct Identities {
    /// With how many tables of the same version have had that origin before. Each old table is adopted once, with all that follows from it.
    known: HashMap<(Origin, usize), Identity>,
    seen: HashMap<Origin, usize>,
    next: Identity,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Origin {
    /// It counts some columns of each of some inputs.
    Inputs(Box<[Type]>, Vec<(String, Box<[usize]>)>),
    Summary(Identity, Box<[usize]>, Option<Fold>),
    Stratum {
        /// An atom has its relation's place in the stratum, or else only whether that is an input.
        rules: Vec<Rule>,
        relations: Vec<(Box<[Type]>, Option<Subsumption>)>,
        /// The table that each atom reads, unless that is of the stratum.
        sources: Vec<Option<Identity>>,
        maintenance: Maintenance,
        /// The summaries that hold its rows in its place. No other could be made later.
        fed: Vec<(Box<[usize]>, Option<Fold>)>,
    },
    /// The table at this place in a stratum.
    Member(Identity, usize),
}

impl Identities {
    fn unique(&mut self) -> Identity {
        self.next += 1;
        self.next
    }

    fn of(&mut self, origin: Origin) -> Identity {
        let (unique, seen) = (self.unique(), self.seen.entry(origin.clone()).or_default());
        *seen += 1;
        *self.known.entry((origin, *seen)).or_insert(unique)
    }

    /// Those of one version's tables. The plan is as it has been rewritten.
    fn of_tables(&mut self, plan: &Plan, evaluator: &DeltaRules) -> Vec<Identity> {
        let (Derived { code, store, .. }, loaders) = (&evaluator.derived, &evaluator.loaders.all);
        let kinds = |table: TableId| Box::from(store.tables[table as usize].kinds());
        let inputs = |table: TableId| {
            let own = loaders.iter().filter(|loader| loader.table == table);
            Origin::Inputs(
                kinds(table),
                own.map(|it| (plan.relations[it.input.0].name.clone(), it.columns.clone())).collect(),
            )
        };
        self.seen.clear();
        let mut tables = Vec::from_iter(store.tables.iter().map(|_| self.unique()));
        for table in loaders.iter().map(|loader| loader.table).filter(|&it| it as usize >= plan.relations.len()) {
            tables[table as usize] = self.of(inputs(table));
        }
        for (stratum, compiled) in plan.strata.iter().zip(&code.strata) {
            for summary in &store.summaries[compiled.summaries.range()] {
                let shape = summary.shape.clone();
                tables[summary.table as usize] =
                    self.of(Origin::Summary(tables[shape.source as usize], shape.columns, shape.fold));
            }
            let (own, maintenance) = (code.numbers(compiled.tables), compiled.maintenance);
            let has_rules = !compiled.facts.range().is_empty() || !compiled.rules.range().is_empty();
            if compiled.has_input || maintenance == Maintenance::Stateless {
                if let (&[table], Maintenance::Counting, false) = (own, maintenance, has_rules) {
                    tables[table as usize] = self.of(inputs(table));
                }
                continue;
            }
            let triggers = code.rules[compiled.rules.range()].iter().flat_map(|it| &code.triggers[it.triggers.range()]);
            let sources = triggers.map(|trigger| {
                let (Source::Own(table) | Source::View(table)) = trigger.source;
                (!own.contains(&table)).then_some(tables[table as usize])
            });
            let shapes = store.summaries.iter().map(|summary| &summary.shape);
            let fed = shapes.filter(|it| maintenance == Maintenance::Summarized && own.contains(&it.source));
            let whole = self.of(Origin::Stratum {
                rules: stratum.rules.iter().map(|rule| anonymous(rule, &stratum.relations, plan)).collect(),
                relations: stratum
                    .relations
                    .iter()
                    .map(|it| (kinds(it.0 as TableId), plan.relations[it.0].pruning))
                    .collect(),
                sources: sources.collect(),
                maintenance,
                fed: fed.map(|shape| (shape.columns.clone(), shape.fold)).collect(),
            });
            own.iter().enumerate().for_each(|(at, &table)| tables[table as usize] = self.of(Origin::Member(whole, at)));
        }
        tables
    }
}

/// A rule without what depends on the rest of its program: its place in the text, and the numbers of its relations.
fn anonymous(rule: &Rule, stratum: &[RelationId], plan: &Plan) -> Rule {
    let mut rule = Rule { origin: None, ..rule.clone() };
    let atoms = rule.body.iter_mut().filter_map(|literal| match literal {
        Literal::Present(atom) | Literal::Absent(atom) => Some(atom),
        Literal::Aggregate(aggregate) => Some(&mut aggregate.atom),
        Literal::Range(_) | Literal::Test(..) | Literal::Let(..) => None,
    });
    for atom in atoms.chain([&mut rule.head]) {
        let outside = stratum.len() + usize::from(plan.relations[atom.relation.0].input);
        atom.relation.0 = stratum.iter().position(|&own| own == atom.relation).unwrap_or(outside);
    }
    rule
}
