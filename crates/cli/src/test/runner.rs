//! Runs the steps of a case: changes its sources, evaluates the network from scratch, and compares.

use std::{collections::BTreeSet, ops::Range, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cutwater_api::{Changes as Transaction, exact_json};
use cutwater_datalog::{Diagnostic, Diagnostics, File};
use cutwater_plan::Column;
use cutwater_rows::{Row, Sign};
use cutwater_topology::{Network, Output, Publisher, suggest};

use super::{
    script::{Line, Step},
    sources::{Sources, encode},
};
use crate::{
    eval::{
        evaluate,
        files::read,
        network::{Database, SourceRelation, read_facts},
    },
    remote::notation::read_json_texts,
    remote::notation::{json_row, show_row},
};

/// How many missing rows are shown, and how many unexpected ones.
const MAX_SHOWN_ROWS: usize = 20;

/// Why a case did not pass, for a person.
pub struct Failure(pub String);

/// A case, part of the way through.
#[derive(Clone)]
pub struct Runner<'a> {
    network: &'a Network,
    script: &'a File,
    sources: Sources,
    now: u64,
}

/// The rows that a view, a query or an output has.
struct Found {
    name: String,
    columns: Vec<Column>,
    rows: BTreeSet<Vec<u8>>,
}

impl<'a> Runner<'a> {
    pub fn new(network: &'a Network, script: &'a File) -> Runner<'a> {
        Runner { network, script, sources: Sources::default(), now: 0 }
    }

    /// Stops at the first step that fails.
    pub fn run(&mut self, steps: &[Line<Step>]) -> Result<(), Failure> {
        let mut derived = None;
        for Line { content: step, bytes } in steps {
            let changed = match step {
                Step::At { seconds } => {
                    self.now = *seconds;
                    Ok(())
                }
                Step::Load { folder } => self.load(folder),
                Step::Write { source, file } => self.write(source, file),
                Step::Change { sign, relation, row } => {
                    SourceRelation::find(self.network, relation).and_then(|relation| {
                        let mut row = row.clone();
                        read_json_texts(&mut row, &relation.relation.json_columns);
                        self.sources.change(&relation, *sign, &row)
                    })
                }
                Step::Expect { what, tenant, rows } => {
                    let database = derived
                        .take()
                        .map_or_else(|| Database::derive(self.network, self.now, self.sources.facts()), Ok);
                    let database = derived.insert(database.map_err(|error| self.failure(bytes, error))?);
                    let found = self.find(database, what, *tenant).map_err(|error| self.failure(bytes, error))?;
                    self.compare(bytes, &found, rows)?;
                    continue;
                }
            };
            changed.map_err(|error| self.failure(bytes, error))?;
            derived = None;
        }
        Ok(())
    }

    fn load(&mut self, folder: &str) -> Result<()> {
        for (relation, rows) in read_facts(self.network, &self.folder().join(folder))? {
            rows.iter().for_each(|(sign, row)| self.sources.change_encoded(&relation, sign, row));
        }
        Ok(())
    }

    fn write(&mut self, source: &str, file: &str) -> Result<()> {
        let file = read(&self.folder().join(file))?;
        let transactions = exact_json::transactions::<Transaction>(file.text.as_bytes());
        transactions.zip(1..).try_for_each(|(transaction, number)| {
            let applied = transaction.map_err(Into::into).and_then(|it| self.sources.apply(self.network, source, &it));
            applied.with_context(|| format!("transaction {number}"))
        })
    }

    fn find(&self, database: &Database, what: &str, tenant: Option<&str>) -> Result<Found> {
        match what.split_once('.') {
            _ if what.ends_with(".dl") => self.answer(database, what, tenant),
            Some((program, output)) => {
                ensure!(tenant.is_none(), "only views and queries are read as a tenant");
                self.output(database, program, output)
            }
            None => self.view(database, what, tenant),
        }
    }

    fn view(&self, database: &Database, name: &str, tenant: Option<&str>) -> Result<Found> {
        let views = &self.network.views;
        let Some(view) = views.values().find(|view| view.name == name) else {
            bail!("there is no view `{name}`: {}", suggest(name, views.values().map(|view| &*view.name)));
        };
        ensure!(view.audience.admits(tenant.is_none()), "only the operator may read `{name}`");
        Ok(Found::new(name, &view.columns, database.view(view, tenant)))
    }

    fn output(&self, database: &Database, program: &str, name: &str) -> Result<Found> {
        let programs = &self.network.programs;
        let Some((&id, found)) = programs.iter().find(|(_, it)| it.name == program) else {
            bail!("there is no program `{program}`: {}", suggest(program, programs.values().map(|it| &*it.name)));
        };
        let outputs = || found.plan.outputs();
        let Some((relation, output)) = outputs().find(|(_, output)| output.name == name) else {
            bail!("`{program}` has no output `{name}`: {}", suggest(name, outputs().map(|(_, it)| &*it.name)));
        };
        let from = Output { publisher: Publisher::Program(id), relation: relation.0 };
        Ok(Found::new(name, &output.columns, database.union(&[from], output.columns.len())))
    }

    fn answer(&self, database: &Database, file: &str, tenant: Option<&str>) -> Result<Found> {
        let File { name, text } = read(&self.folder().join(file))?;
        let (plan, views) = self.network.compile_new_query(&text, tenant.is_none()).map_err(|mut errors| {
            errors.0.iter_mut().for_each(|error| error.file.clone_from(&name));
            errors
        })?;
        anyhow::ensure!(plan.parameters().is_none(), "{name} has parameters; test it with constants in their places");
        let inputs = plan.inputs().zip(views).map(|((input, _), view)| {
            let rows = database.view(&self.network.views[&view], tenant);
            (input, rows.into_iter().map(|row| (Sign::Insert, row)).collect())
        });
        let derived = evaluate(&plan, inputs.collect())?;
        let (_, output) = plan.outputs().next().expect("a query has an output");
        Ok(Found::new(&output.name, &output.columns, derived.iter().flat_map(|(_, it)| it.iter()).map(|(_, row)| row)))
    }

    fn compare(
        &self,
        at: &Range<usize>,
        found: &Found,
        rows: &[Line<(String, cutwater_api::Row)>],
    ) -> Result<(), Failure> {
        let encoded = rows.iter().map(|Line { content: (name, row), bytes }| {
            let row = match *name == found.name {
                true => encode(name, &found.columns, row, |_| false),
                false => Err(anyhow!("the rows here are of `{}`", found.name)),
            };
            row.map_err(|error| self.failure(bytes, error))
        });
        let expected = encoded.collect::<Result<BTreeSet<_>, _>>()?;
        if expected == found.rows {
            return Ok(());
        }
        let Failure(heading) = self.failure(at, anyhow!("`{}` has other rows than expected", found.name));
        let missing = found.show("missing   ", expected.difference(&found.rows));
        Err(Failure(heading + &missing + &found.show("unexpected", found.rows.difference(&expected))))
    }

    fn failure(&self, at: &Range<usize>, error: anyhow::Error) -> Failure {
        Failure(match error.downcast::<Diagnostics>() {
            Ok(of_another_file) => of_another_file.to_string(),
            Err(error) => Diagnostic::new(self.script, at.clone(), format!("{error:#}")).to_string(),
        })
    }

    /// What the script's paths are relative to.
    fn folder(&self) -> &'a Path {
        Path::new(&self.script.name).parent().expect("a file is in a folder")
    }
}

impl Found {
    fn new<'r>(name: &str, columns: &[Column], rows: impl IntoIterator<Item = Row<'r>>) -> Found {
        let rows = rows.into_iter().map(|row| row.as_bytes().to_vec()).collect();
        Found { name: name.to_owned(), columns: columns.to_vec(), rows }
    }

    /// A line for each of the first rows, in the order of their values.
    fn show<'r>(&self, label: &str, rows: impl Iterator<Item = &'r Vec<u8>>) -> String {
        let mut rows = Vec::from_iter(rows.map(|row| Vec::from_iter(Row::from_bytes(row).values())));
        rows.sort_unstable();
        let shown = rows.iter().take(MAX_SHOWN_ROWS).map(|row| show_row(&self.name, &json_row(row)));
        let rest = (rows.len() > MAX_SHOWN_ROWS).then(|| format!("and {} more", rows.len() - MAX_SHOWN_ROWS));
        shown.chain(rest).map(|text| format!("\n{label}  {text}")).collect()
    }
}
