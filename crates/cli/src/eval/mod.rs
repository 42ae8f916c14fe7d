//! `cutwater eval`: runs one program over files, as `souffle` does, or a whole network. It needs no cluster, and uses the
//! evaluator that a cluster's programs use.

pub mod files;
pub mod network;

use std::{
    fs, io,
    io::Write,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use cutwater_datalog::{
    Diagnostics,
    transfer::{Direction, Transfer},
};
use cutwater_engine::{DeltaRules, Evaluator, Transaction};
use cutwater_plan::{Plan, Relation, RelationId, clock};
use cutwater_rows::Arity;
use cutwater_topology::Network;

use self::{
    files::{Format, open, read, read_rows, write_file, write_rows},
    network::Database,
};

/// Evaluate rules or a network once, over files of facts
#[derive(clap::Args)]
pub struct Eval {
    /// The rules, of which several files are read as one; or a network's .toml file
    #[arg(required = true)]
    rules: Vec<PathBuf>,
    /// Where each input R is read from, as R.facts; for a network as SOURCE.R.facts
    #[arg(short = 'F', long, value_name = "DIR", default_value = ".")]
    fact_dir: PathBuf,
    /// Where each output or view R is written, as R.csv
    #[arg(short = 'D', long, value_name = "DIR", default_value = ".")]
    output_dir: PathBuf,
    /// What `now()` is: seconds since 1970, or a time like 2027-01-04T09:30:00Z [default: the present]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    now: Option<u64>,
}

impl Eval {
    pub fn run(self) -> Result<()> {
        match &self.rules[..] {
            [path] if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("toml")) => {
                self.run_network(path)
            }
            _ => self.run_program(),
        }
    }

    fn run_network(&self, path: &Path) -> Result<()> {
        let network = Network::load_new(path)?;
        let facts = network::read_facts(&network, &self.fact_dir)?;
        self.make_output_dir()?;
        let database =
            Database::derive(&network, self.now()?, facts.into_iter().map(|(relation, rows)| (relation.output, rows)))?;
        network.views.values().try_for_each(|view| {
            let path = self.output_dir.join(format!("{}.csv", view.name));
            write_file(&path, database.view(view, None), &view.columns, Format::PLAIN)
        })
    }

    fn run_program(&self) -> Result<()> {
        let rules = self.rules.iter().map(|path| read(path)).collect::<Result<Vec<_>>>()?;
        let (plan, transfers) = cutwater_datalog::compile_standalone(&rules)?;
        let (inputs, outputs): (Vec<_>, Vec<_>) = transfers.iter().partition(|it| it.direction == Direction::Input);
        let facts = self.read_inputs(&plan, &inputs)?;
        self.make_output_dir()?;

        let derived = evaluate(&plan, facts)?;
        for transfer in outputs {
            let ((id, output), format) = (named(plan.outputs(), transfer), Format::of(transfer));
            let lists = derived.iter().filter(|(relation, _)| *relation == id).map(|(_, rows)| rows);
            let rows = lists.clone().flat_map(|rows| rows.iter()).map(|(_, row)| row);
            match &transfer.file {
                _ if transfer.direction == Direction::Size => {
                    writeln!(io::stdout(), "{}\t{}", output.name, lists.map(|rows| rows.len()).sum::<usize>())?
                }
                None => write_rows(io::stdout().lock(), rows.collect(), &output.columns, format)?,
                Some(file) => write_file(&self.output_dir.join(file), rows.collect(), &output.columns, format)?,
            }
        }
        Ok(())
    }

    fn now(&self) -> Result<u64> {
        self.now.map_or_else(|| Ok(UNIX_EPOCH.elapsed()?.as_secs()), Ok)
    }

    fn make_output_dir(&self) -> Result<()> {
        fs::create_dir_all(&self.output_dir).with_context(|| format!("cannot make {}", self.output_dir.display()))
    }

    fn read_inputs(&self, plan: &Plan, transfers: &[&Transfer]) -> Result<Transaction> {
        let (mut facts, mut errors) = (Vec::new(), Vec::new());
        if let Some((id, _)) = plan.inputs().find(|(_, input)| input.name == clock::NAME) {
            facts.push((id, clock::rows(self.now()?)));
        }
        for transfer in transfers {
            let (id, input) = named(plan.inputs(), transfer);
            let format = Format::of(transfer);
            let rows = match transfer.file.as_ref().map(|file| self.fact_dir.join(file)) {
                Some(path) => read_rows(
                    (&path, open(&path)?),
                    (input, &Arity::exactly(input.columns.len())),
                    format,
                    &mut errors,
                )?,
                None => read_rows(
                    (Path::new("stdin"), io::stdin()),
                    (input, &Arity::exactly(input.columns.len())),
                    format,
                    &mut errors,
                )?,
            };
            facts.push((id, rows));
        }
        if errors.is_empty() { Ok(facts) } else { Err(Diagnostics(errors).into()) }
    }
}

/// In seconds since 1970.
pub fn parse_time(text: &str) -> Result<u64, &'static str> {
    text.parse().or_else(|_| crate::archive::parse_time(text).map(|milliseconds| milliseconds / 1000))
}

/// A plan's outputs over these inputs, in which a row may be repeated.
pub fn evaluate(plan: &Plan, inputs: Transaction) -> Result<Transaction> {
    let mut evaluator = DeltaRules::new(plan);
    let outputs = evaluator.step(vec![inputs]).concat();
    evaluator.exhausted().map_or(Ok(outputs), |failure| Err(failure.into()))
}

fn named<'p>(
    mut relations: impl Iterator<Item = (RelationId, &'p Relation)>,
    transfer: &Transfer,
) -> (RelationId, &'p Relation) {
    relations.find(|(_, relation)| relation.name == transfer.relation).expect("a relation for each directive")
}
