//! `cutwater check`: says whether `up` would take a network, and on request how its rules would run.

use std::{io, io::Write, path::PathBuf, sync::Arc};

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
            writeln!(io::stderr(), "{warning}\n")?;
        }
        for note in network.notes_on_tenants() {
            writeln!(io::stdout(), "{note}\n")?;
        }
        if self.explain {
            for (id, program) in programs {
                let text = match programs.range(..id).find(|(_, earlier)| Arc::ptr_eq(&earlier.plan, &program.plan)) {
                    Some((_, earlier)) => format!("the same rules as {}\n", earlier.name),
                    None => explain(&program.plan),
                };
                writeln!(io::stdout(), "// program {}\n{text}", program.name)?;
            }
        }
        for program in programs.values().filter(|program| program.workers > 1) {
            writeln!(io::stdout(), "{} has {} workers", program.name, program.workers)?;
            Division::new(&program.plan).describe().iter().try_for_each(|line| writeln!(io::stdout(), "  {line}"))?;
        }
        let parts =
            [counted(sources.len(), "source"), counted(programs.len(), "program"), counted(views.len(), "view")];
        Ok(writeln!(io::stdout(), "{} is sound: {}", self.network.display(), parts.join(", "))?)
    }
}
