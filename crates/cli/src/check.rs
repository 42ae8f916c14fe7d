//! `cutwater check`: says whether `up` would take a network, and on request how its rules would run.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use cutwater_datalog::Diagnostic;
use cutwater_engine::{Division, explain};
use cutwater_topology::{Definition, Network};
use serde_json::json;

use crate::counted;

/// Check a network file and all its rules
#[derive(clap::Args)]
pub struct Check {
    /// The network file
    network: PathBuf,
    /// Also show how each rule of each program is evaluated
    #[arg(long)]
    explain: bool,
    /// Print the errors and warnings as JSON, for an editor
    #[arg(long, conflicts_with = "explain")]
    json: bool,
}

impl Check {
    pub fn run(self) -> Result<()> {
        let definition = Definition::read(&self.network)?;
        if self.json {
            return print_json(&definition);
        }
        let network = Network::check_new(&definition)?;
        let Network { sources, programs, views, .. } = &network;
        for warning in definition.warnings() {
            tell!("{warning}\n");
        }
        for note in network.notes_on_tenants() {
            crate::report(format!("{note}\n"))?;
        }
        if self.explain {
            for (id, program) in programs {
                let text = match programs.range(..id).find(|(_, earlier)| Arc::ptr_eq(&earlier.plan, &program.plan)) {
                    Some((_, earlier)) => format!("the same rules as {}\n", earlier.name),
                    None => explain(&program.plan),
                };
                crate::report(format!("// program {}\n{text}", program.name))?;
            }
        }
        for program in programs.values().filter(|program| program.workers > 1) {
            crate::report(format!("{} has {} workers", program.name, program.workers))?;
            Division::new(&program.plan).describe().iter().try_for_each(|line| crate::report(format!("  {line}")))?;
        }
        let parts =
            [counted(sources.len(), "source"), counted(programs.len(), "program"), counted(views.len(), "view")];
        crate::report(format!("{} is sound: {}", self.network.display(), parts.join(", ")))
    }
}

/// It fails after that if there are errors.
fn print_json(definition: &Definition) -> Result<()> {
    let describe = |diagnostic: &Diagnostic| {
        let Diagnostic { file, line, column, message, help, .. } = diagnostic;
        let rendered = diagnostic.to_string();
        json!({"file": file, "line": line, "column": column, "message": message, "help": help, "rendered": rendered})
    };
    let errors = Network::check_new(definition).err().unwrap_or_default().0;
    let [described, warnings] = [&errors, &definition.warnings()].map(|all| Vec::from_iter(all.iter().map(describe)));
    crate::report(json!({"errors": described, "warnings": warnings}).to_string())?;
    ensure!(errors.is_empty(), "the network has {}", counted(errors.len(), "error"));
    Ok(())
}
