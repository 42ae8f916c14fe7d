//! The `cutwater` binary: parses the command line, runs the command, and turns its error into a line and a status.

use std::process::ExitCode;

use clap::Parser;
use cutwater::{Allocator, Cli, tell};
use cutwater_datalog::Diagnostics;
use cutwater_topology::LoadError;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> ExitCode {
    let Err(error) = Cli::parse().run() else { return ExitCode::SUCCESS };
    if error.is::<Diagnostics>() || matches!(error.downcast_ref(), Some(LoadError::Invalid(_))) {
        tell!("{error}");
    } else {
        tell!("error: {error:#}");
    }
    ExitCode::FAILURE
}
