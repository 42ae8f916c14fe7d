//! `cutwater check`: says whether `up` would take a network, and on request how its rules would run.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use cutwater_engine::{Division, explain};
use cutwater_topology::{Definition, Network};

use crate::counted;

/// Check a network file and all its rules
#[derive(clap::Args)]
pub struct Check {
    /// The network file
    network: PathBuf,
    /// Also show how each rule of each program is evaluated
    #[arg(long)]
    explain: bool,
}

impl Check {
    pub fn run(self) -> Result<()> {
        let definition = Definition::read(&self.network)?;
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
