//! `cutwater sink`: carries a subscription's diffs to where they are acted on.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cutwater_sink::{Options, http, postgres};
use cutwater_topology::ByteSize;
use reqwest::Url;

use super::{
    access::{Owner, read_certificate},
    read::Partial,
};
use crate::{data_dir::read_secret, logging::Logging};

/// Carry a subscription's diffs into Postgres or to a webhook. Run two, and one is a standby
#[derive(clap::Args)]
pub struct Sink {
    #[command(subcommand)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Target {
    /// Keep a table equal to each answer, with one transaction for each event
    #[command(after_help = "Example:\n  cutwater sink postgres quarantine --database postgres://sink@db/firewall")]
    Postgres {
        /// A connection string, as in postgres://USER@HOST/DATABASE?sslmode=verify-full. The password may be in PGPASSWORD
        #[arg(long, value_name = "URL", env = "CUTWATER_POSTGRES", hide_env_values = true)]
        database: String,
        /// The schema of all its tables [default: the first of the search path]
        #[arg(long, value_name = "NAME")]
        schema: Option<String>,
        /// Keep a query's answer in this table [default: the table of its name]
        #[arg(long = "table", value_name = "QUERY=TABLE", value_parser = parse_table)]
        tables: Vec<(String, String)>,
        /// Also append each insert and delete to this table, with its cut and time
        #[arg(long, value_name = "TABLE")]
        changes: Option<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Send one POST for each diff, in order and at least once
    #[command(after_help = "Example:\n  cutwater sink http quarantine --to https://firewall/diffs --key-file key")]
    Http {
        /// The receiver
        #[arg(long, value_name = "URL", env = "CUTWATER_SINK_TO", hide_env_values = true)]
        to: Url,
        /// Sign each POST with this key, as in Standard Webhooks. During a rotation, give two
        #[arg(long, value_name = "FILE", env = "CUTWATER_SINK_KEY_FILE")]
        key_file: Vec<PathBuf>,
        /// Send the headers in this file, as in `Authorization: Bearer TOKEN`. It is read again for each POST
        #[arg(long, value_name = "FILE", env = "CUTWATER_SINK_HEADER_FILE")]
        header_file: Option<PathBuf>,
        /// Reach the receiver through this proxy. HTTPS_PROXY and the like are not heeded
        #[arg(long, value_name = "URL", env = "CUTWATER_SINK_PROXY", hide_env_values = true)]
        proxy: Option<Url>,
        /// For how long to try again when a receiver that has worked refuses an event, as with 401 or 404
        #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
        retry_refusals: Duration,
        /// Trust only this certificate for the receiver, in PEM
        #[arg(long, value_name = "FILE")]
        to_ca_cert: Option<PathBuf>,
        /// Send a larger event in parts, which the receiver must keep until the last [default: none is divided]
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        max_body: Option<u64>,
        #[command(flatten)]
        common: Common,
    },
}

/// What every sink takes.
#[derive(clap::Args)]
struct Common {
    /// The subscription
    subscription: String,
    /// A standby takes over so long after this sink has died
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    lease: Duration,
    #[command(flatten)]
    partial: Partial,
    #[command(flatten)]
    owner: Owner,
    #[command(flatten)]
    logging: Logging,
}

impl Sink {
    pub fn run(self) -> Result<()> {
        let (Target::Postgres { common, .. } | Target::Http { common, .. }) = &self.target;
        common.logging.start();
        let client = common.owner.client()?.allowing_partial(common.partial.is_ok);
        let options = Options { subscription: common.subscription.clone(), lease: common.lease };
        match self.target {
            Target::Postgres { database, schema, tables, changes, .. } => {
                let layout = postgres::Layout { schema, tables: tables.into_iter().collect(), changes };
                cutwater_sink::run(&client, &options, postgres::Database::new(&client, &options, &database, layout)?)
            }
            Target::Http { to: url, key_file, header_file, proxy, retry_refusals, to_ca_cert, max_body, .. } => {
                let keys = key_file.iter().map(|path| read_secret(path)).collect::<Result<_>>()?;
                let root = to_ca_cert.as_deref().map(read_certificate).transpose()?;
                let receiver = http::Receiver { url, keys, header_file, root, proxy, max_body, retry_refusals };
                cutwater_sink::run(&client, &options, http::Webhook::new(&options, receiver)?)
            }
        }
    }
}

fn parse_table(text: &str) -> Result<(String, String), &'static str> {
    let (query, table) = text.split_once('=').ok_or("write QUERY=TABLE")?;
    Ok((query.to_owned(), table.to_owned()))
}

fn parse_size(text: &str) -> Result<u64, &'static str> {
    let size = text.parse().ok().or_else(|| text.parse().ok().map(|ByteSize(bytes)| bytes));
    size.filter(|&bytes| bytes >= 1 << 10).ok_or("write a size of at least 1KiB, as in 1MiB")
}
