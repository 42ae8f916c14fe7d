//! Structured logs, on standard error. `up` and its nodes share one.
//!
//! A terminal gets only warnings, so a healthy cluster writes nothing there. A file also gets elections, changes of copy
//! and what becomes of queries. Neither gets colours.

use std::{io, io::IsTerminal};

use serde::{Deserialize, Serialize};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Logging")]
pub struct Logging {
    /// What to log: a level, and perhaps others for some parts, as in `info,cutwater_log=debug` [default: `warn` on a
    /// terminal, else `info`]
    #[arg(long, value_name = "FILTER", env = "CUTWATER_LOG", value_parser = checked_filter)]
    log: Option<String>,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

impl Logging {
    /// For a command that has no flags for its log.
    pub fn warnings() -> Logging {
        Logging { log: Some("warn".into()), log_json: false }
    }

    /// Starts this process's log.
    pub fn start(&self) {
        let is_terminal = io::stderr().is_terminal();
        // A log that can't be written is no reason to end a node.
        let lines = fmt::layer().with_writer(io::stderr).with_ansi(false).log_internal_errors(false);
        let lines =
            if self.log_json { lines.json().flatten_event(true).with_span_list(false).boxed() } else { lines.boxed() };
        let filter = self.log.as_deref().unwrap_or(if is_terminal { "warn" } else { "info" });
        let filter: Targets = filter.parse().expect("a filter that the command line has checked");
        // At `info` this library logs every message to Postgres.
        let filter = filter.with_target("pg_walstream", tracing::Level::WARN);
        // This one quotes its errors whole, and a store's may have credentials.
        let filter = filter.with_target("object_store", tracing::level_filters::LevelFilter::OFF);
        // The span that names a node is kept whatever the filter.
        tracing_subscriber::registry()
            .with(lines)
            .with(filter.with_target("cutwater::node", tracing::Level::WARN))
            .init();
    }
}

fn checked_filter(text: &str) -> Result<String, tracing_subscriber::filter::ParseError> {
    text.parse::<Targets>().map(|_| text.to_owned())
}
