//! Structured logs, on standard error. `up` and its nodes share one, and a healthy cluster writes nothing to it.

use std::io;

use serde::{Deserialize, Serialize};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Logging")]
pub struct Logging {
    /// What to log: a level, and perhaps others for some parts, as in `info,cutwater_log=debug`
    #[arg(long, value_name = "FILTER", env = "CUTWATER_LOG", default_value = "warn", value_parser = checked_filter)]
    log: String,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

impl Logging {
    /// Starts this process's log.
    pub fn start(&self) {
        // A log that can't be written is no reason to end a node.
        let lines = fmt::layer().with_writer(io::stderr).log_internal_errors(false);
        let lines =
            if self.log_json { lines.json().flatten_event(true).with_span_list(false).boxed() } else { lines.boxed() };
        let filter: Targets = self.log.parse().expect("a filter that the command line has checked");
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
