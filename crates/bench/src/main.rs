//! Plays a workload through the evaluators alone: one step at a time, and no log, stream or gateway.
//!
//! It shows what evaluating costs apart from everything else, so that it can be set beside the same rules written by
//! hand. It runs as fast as it can, and prints one JSON document.

mod cost;
mod programs;
mod queries;
mod workload;

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::Parser;
use cutwater_engine::Engine;
use cutwater_network::Network;
use serde_json::json;

use crate::{
    cost::{Schedule, peak_mib},
    programs::Programs,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Plays a workload through the evaluators alone, and reports their CPU time and memory.
#[derive(Parser)]
struct Arguments {
    /// A workload's folder.
    workload: PathBuf,
    /// How many cuts are taken of each second of traffic.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=1000))]
    cuts_per_second: u64,
    /// The evaluator for the programs: delta or dataflow.
    #[arg(long, default_value_t)]
    engine: Engine,
    /// First print how many rows each output of each program ends with.
    #[arg(long)]
    counts: bool,
    /// Leave out the queries. The programs' peak then lacks the views' changes, which are kept for the queries.
    #[arg(long)]
    no_queries: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let network = Network::load(&arguments.workload.join("network.toml")).map_err(|errors| anyhow!("{errors}"))?;
    let period_ms = 1000 / arguments.cuts_per_second;
    let cuts = workload::cuts(&arguments.workload, &network, period_ms)?;
    let schedule = Schedule { period_ms, marks: cuts.iter().map(|cut| cut.mark.clone()).collect() };

    let mut programs = Programs::new(&network, arguments.engine);
    let mut view_deltas = Vec::new();
    for (number, mut cut) in cuts.into_iter().enumerate() {
        programs.step(number, &mut cut.delta);
        if !arguments.no_queries {
            view_deltas.push(queries::view_delta(&network, &cut.delta));
        }
    }
    if arguments.counts {
        programs.counts().iter().for_each(|(output, rows)| println!("{output}\t{rows}"));
    }
    let mut report = json!({ "programs": programs.report(&schedule) });
    report["programs"]["peak_mib"] = peak_mib().into();
    if !arguments.no_queries {
        report["queries"] = queries::play(&network, &workload::queries(&arguments.workload)?, view_deltas, &schedule)?;
    }
    report["peak_mib"] = peak_mib().into();
    println!("{report}");
    Ok(())
}
