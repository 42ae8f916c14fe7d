//! `cutwater test`: runs the cases that are kept beside a network's rules, without a cluster.
//!
//! A cluster's answer at any cut equals the rules evaluated from scratch, so a case needs no more than that.

mod runner;
mod script;
mod sources;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cutwater_datalog::Diagnostics;
use cutwater_topology::Network;
use walkdir::WalkDir;

use self::{
    runner::{Failure, Runner},
    script::Script,
};
use crate::{counted, eval::files::read};

/// Test a network's rules against the cases in .test files
#[derive(clap::Args)]
pub struct Test {
    /// The network file
    #[arg(default_value = "network.toml")]
    network: PathBuf,
    /// Files of cases, or folders to search for them [default: the network file's folder]
    paths: Vec<PathBuf>,
    /// Run only the cases whose names contain this
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    case: String,
}

impl Test {
    pub fn run(self) -> Result<()> {
        let network = Network::load_new(&self.network)?;
        let (mut passed, mut failed) = (0, 0);
        for path in self.files()? {
            let file = read(&path)?;
            let script = Script::parse(&file).map_err(Diagnostics)?;
            let mut prepared = Runner::new(&network, &file);
            if let Err(Failure(reason)) = prepared.run(&script.setup) {
                failed += script.cases.len();
                crate::report(format!("FAILED  {}, before its first case\n\n{reason}\n", file.name))?;
                continue;
            }
            for case in script.cases.iter().filter(|case| case.name.contains(&self.case)) {
                match prepared.clone().run(&case.steps) {
                    Ok(()) => {
                        passed += 1;
                        crate::report(format!("ok      {}", case.name))?;
                    }
                    Err(Failure(reason)) => {
                        failed += 1;
                        crate::report(format!("FAILED  {}\n\n{reason}\n", case.name))?;
                    }
                }
            }
        }
        ensure!(failed == 0, "{failed} of {} failed", counted(passed + failed, "case"));
        ensure!(passed > 0, "no case was found: write some in a .test file beside the rules");
        crate::report(format!("{} passed", counted(passed, "case")))
    }

    fn files(&self) -> Result<Vec<PathBuf>> {
        let beside_network = [self.network.parent().filter(|it| *it != "").unwrap_or(Path::new(".")).to_owned()];
        let mut files = Vec::new();
        for root in if self.paths.is_empty() { &beside_network[..] } else { &self.paths } {
            for entry in WalkDir::new(root).sort_by_file_name() {
                let entry = entry.context("cannot search for cases")?;
                let is_test = entry.depth() == 0 || entry.path().extension().is_some_and(|it| it == "test");
                if is_test && entry.path().is_file() {
                    files.push(entry.into_path());
                }
            }
        }
        Ok(files)
    }
}
