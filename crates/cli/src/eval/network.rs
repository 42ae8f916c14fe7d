//! A whole network, evaluated from scratch in one process: each program in turn, over the outputs of those before it.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::Path,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cutwater_datalog::Diagnostics;
use cutwater_plan::{Relation, clock};
use cutwater_rows::{Arity, Changes, Row, Value};
use cutwater_topology::{Audience, Network, Output, Publisher, SourceId, View, suggest};

use super::{
    evaluate,
    files::{Format, open, read_rows},
};

/// The rows of every relation that a source or a program offers.
pub struct Database(BTreeMap<Output, Vec<Changes>>);

impl Database {
    /// Evaluates every program, given the time and the rows of the sources.
    pub fn derive(network: &Network, now: u64, facts: impl IntoIterator<Item = (Output, Changes)>) -> Result<Database> {
        let mut database = Database(facts.into_iter().map(|(output, rows)| (output, vec![rows])).collect());
        database.0.insert(Output::CLOCK, vec![clock::rows(now)]);
        for (&id, program) in &network.programs {
            let inputs = program.inputs.iter().flat_map(|(input, from)| {
                let arity = Arity::exactly(program.plan.relations[input.0].columns.len());
                database.lists(from).map(move |rows| (*input, arity.fit(rows)))
            });
            let outputs = evaluate(&program.plan, inputs.collect());
            for (relation, rows) in outputs.with_context(|| format!("the program `{}` fails", program.name))? {
                let output = Output { publisher: Publisher::Program(id), relation: relation.0 };
                database.0.entry(output).or_default().push(rows);
            }
        }
        Ok(database)
    }

    /// The set union of some relations, with their first so many columns.
    pub fn union(&self, from: &[Output], width: usize) -> Vec<Row<'_>> {
        let mut rows = Vec::from_iter(self.lists(from).flat_map(Changes::iter).map(|(_, row)| row.prefix(width)));
        rows.sort_unstable();
        rows.dedup();
        rows
    }

    /// The rows of a view that a tenant sees, or else the operator. The view must admit that reader.
    pub fn view(&self, view: &View, tenant: Option<&str>) -> Vec<Row<'_>> {
        let mut rows = self.union(&view.from, view.columns.len());
        if let (Audience::Tenant { column }, Some(tenant)) = (view.audience, tenant) {
            rows.retain(|row| row.values().nth(column) == Some(Value::from(tenant)));
        }
        rows
    }

    fn lists(&self, from: &[Output]) -> impl Iterator<Item = &Changes> {
        from.iter().filter_map(|output| self.0.get(output)).flatten()
    }
}

/// A relation of a source.
pub struct SourceRelation<'n> {
    pub output: Output,
    pub relation: &'n Relation,
    /// The indexes of its key's columns, if it has a key.
    pub key: Option<&'n [usize]>,
    pub arity: Arity,
}

impl<'n> SourceRelation<'n> {
    /// The one that `SOURCE.RELATION` names.
    pub fn find(network: &'n Network, name: &str) -> Result<SourceRelation<'n>> {
        let (source_name, name) = name.split_once('.').context("name a source's relation as SOURCE.RELATION")?;
        let Some((id, source)) = network.sources.iter().enumerate().find(|(_, it)| it.name == source_name) else {
            let sources = network.sources.iter().map(|source| &*source.name);
            bail!("there is no source `{source_name}`: {}", suggest(source_name, sources));
        };
        let index = source.relations.iter().position(|relation| relation.name == name).ok_or_else(|| {
            let relations = source.relations.iter().map(|relation| &*relation.name);
            anyhow!("`{source_name}` has no relation `{name}`: {}", suggest(name, relations))
        })?;
        Ok(SourceRelation {
            output: Output { publisher: Publisher::Source(SourceId(id)), relation: index },
            relation: &source.relations[index],
            key: source.keys.get(&index).map(Vec::as_slice),
            arity: source.arity(index),
        })
    }

    /// No source could hold two rows with one key.
    fn check_key(&self, rows: &Changes) -> Result<()> {
        let Some(columns) = self.key else { return Ok(()) };
        let (mut keys, mut key) = (HashSet::new(), Vec::new());
        for row in HashSet::<Row>::from_iter(rows.iter().map(|(_, row)| row)) {
            row.project(columns, &mut key);
            ensure!(keys.insert(key.clone()), "two rows have the key {:?}", Row::from_bytes(&key));
        }
        Ok(())
    }
}

/// Reads each `SOURCE.RELATION.facts` of a folder. A relation without a file is empty, so a file that names no relation
/// is pointed out: its name may be misspelt.
pub fn read_facts<'n>(network: &'n Network, folder: &Path) -> Result<Vec<(SourceRelation<'n>, Changes)>> {
    let listing = fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> = listing.with_context(|| format!("cannot read {}", folder.display()))?;
    paths.sort();
    let (mut facts, mut errors) = (Vec::new(), Vec::new());
    for path in paths {
        if !path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("facts")) {
            continue;
        }
        match SourceRelation::find(network, &path.file_stem().unwrap_or_default().to_string_lossy()) {
            Err(reason) => tell!("warning: {} is not read: {reason}", path.display()),
            Ok(found) => {
                let rows =
                    read_rows((&path, open(&path)?), (found.relation, &found.arity), Format::PLAIN, &mut errors)?;
                found.check_key(&rows).with_context(|| path.display().to_string())?;
                facts.push((found, rows));
            }
        }
    }
    if errors.is_empty() { Ok(facts) } else { Err(Diagnostics(errors).into()) }
}
