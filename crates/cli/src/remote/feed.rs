//! `cutwater feed`: keeps a source equal to data that lives elsewhere.

use std::path::PathBuf;

use anyhow::Result;
use cutwater_client::Client;
use cutwater_feed::{Relation, postgres};

use super::access::Access;
use crate::logging::Logging;

/// Keep a source equal to data that lives elsewhere
#[derive(clap::Args)]
pub struct Feed {
    #[command(subcommand)]
    upstream: Upstream,
}

#[derive(clap::Subcommand)]
enum Upstream {
    Postgres(Postgres),
    Kafka(Kafka),
}

/// Copy tables of Postgres, and then follow their changes by logical replication
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cutwater feed postgres eu1 --database postgres://feed@db/inventory --table placed")]
struct Postgres {
    /// A connection string, as in postgres://USER@HOST/DATABASE?sslmode=verify-full. The password may be in PGPASSWORD
    #[arg(long, value_name = "URL", env = "CUTWATER_POSTGRES", hide_env_values = true)]
    database: String,
    /// Feed a relation from a table [default: every relation, from the table of its name]
    #[arg(long = "table", value_name = "RELATION[=TABLE]")]
    tables: Vec<String>,
    /// The name of the replication slot and of the publication [default: cutwater_SOURCE]
    #[arg(long, value_name = "NAME", value_parser = parse_slot)]
    slot: Option<String>,
    /// Keep the LSN that the source stands for in this relation, whose one column is a symbol
    #[arg(long, value_name = "RELATION")]
    lsn_relation: Option<String>,
    #[command(flatten)]
    common: Common,
}

/// Read topics of Kafka as tables: JSON records by their keys, and only those that were committed
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cutwater feed kafka eu1 --brokers kafka:9092 --topic placed=cloud.placements")]
struct Kafka {
    /// Some of the brokers
    #[arg(long, value_name = "HOST:PORT,...", env = "CUTWATER_KAFKA")]
    brokers: String,
    /// Feed a relation from a topic [default: every relation, from the topic of its name]
    #[arg(long = "topic", value_name = "RELATION[=TOPIC]")]
    topics: Vec<String>,
    /// How a relation's topic spells its keys: as this example, or `any` [default: as the first key that makes a row]
    #[arg(long = "key", value_name = "RELATION=EXAMPLE")]
    keys: Vec<String>,
    /// Properties of librdkafka, as for TLS and SASL: a NAME=VALUE on each line
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    // Keeps a feed moving under transactions that always overlap; the gain was not measured. Off, as a diff may then
    // show half a transaction. Turn it on only if no subscriber relies on them. See
    // journal/bugs/bug-28-half-a-kafka-transaction.md.
    /// Let subscribers see part of a Kafka transaction, instead of waiting for as long as transactions overlap
    #[arg(long)]
    split_transactions: bool,
    #[command(flatten)]
    common: Common,
}

/// What every feed takes.
#[derive(clap::Args)]
struct Common {
    /// The source
    source: String,
    /// Let this value stand for null in a column. Without it, a null there is a bad row
    #[arg(long = "null", value_name = "RELATION.COLUMN=VALUE", value_parser = parse_null)]
    nulls: Vec<(String, String)>,
    // Keeps a feed moving past a row that does not fit; the gain was not measured. Off, as answers then lack that row.
    // Turn it on where a missing row does less harm than a stale source. No journal entry weighs it; journal/feeds.md
    // has the feeds' design.
    /// Leave out rows that do not fit their relation, with a warning, instead of stopping
    #[arg(long)]
    skip_bad_rows: bool,
    // Mends a source whose feed cannot go on from its checkpoint; the gain was not measured. Off, as it reads
    // everything at each start, which took 7.2 s for 5 million rows of Postgres. Give it once, when a feed stops and
    // asks for it. See journal/feeds.md.
    /// Read everything again. Subscribers see only the net change
    #[arg(long)]
    resnapshot: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    logging: Logging,
}

impl Feed {
    pub fn run(self) -> Result<()> {
        match self.upstream {
            Upstream::Postgres(postgres) => postgres.run(),
            Upstream::Kafka(kafka) => kafka.run(),
        }
    }
}

impl Common {
    /// Starts the log, and gives a client for the source.
    fn start(&self) -> Result<Client> {
        self.logging.start();
        self.access.client(format!("source:{}", self.source).parse()?)
    }
}

impl Postgres {
    fn run(self) -> Result<()> {
        let Postgres { database, mut tables, slot, lsn_relation, common } = self;
        let slot = slot.map_or_else(|| parse_slot(&format!("cutwater_{}", common.source)), Ok);
        let slot = slot.map_err(|why| anyhow::anyhow!("give --slot: {why}"))?;
        let client = common.start()?;
        if tables.is_empty() {
            let names = Relation::list(&client, &common.source)?.into_iter().map(|relation| relation.name);
            tables = names.filter(|name| Some(name) != lsn_relation.as_ref()).collect();
        }
        let (tables, Common { source, nulls, skip_bad_rows, resnapshot, .. }) =
            (tables.into_iter().map(split_pair).collect(), common);
        let options = postgres::Options { database, slot, tables, nulls, skip_bad_rows, resnapshot, lsn_relation };
        match postgres::run(client, &source, &options)? {}
    }
}

impl Kafka {
    #[cfg(feature = "kafka")]
    fn run(self) -> Result<()> {
        use cutwater_feed::kafka;

        let Kafka { brokers, mut topics, keys, config, split_transactions, common } = self;
        let properties = config.as_deref().map(kafka::read_properties).transpose()?.unwrap_or_default();
        let client = common.start()?;
        if topics.is_empty() {
            topics = Relation::list(&client, &common.source)?.into_iter().map(|relation| relation.name).collect();
        }
        let [topics, keys] = [topics, keys].map(|pairs| pairs.into_iter().map(split_pair).collect());
        let Common { source, nulls, skip_bad_rows, resnapshot, .. } = common;
        let options =
            kafka::Options { brokers, properties, topics, nulls, keys, skip_bad_rows, resnapshot, split_transactions };
        match kafka::run(client, &source, &options)? {}
    }

    #[cfg(not(feature = "kafka"))]
    fn run(self) -> Result<()> {
        anyhow::bail!("this binary was built without Kafka; build it with `cargo build --release --features kafka`")
    }
}

/// `RELATION=NAME`, or one name for both.
fn split_pair(text: String) -> (String, String) {
    let (relation, name) = text.split_once('=').unwrap_or((&text, &text));
    (relation.to_owned(), name.to_owned())
}

fn parse_slot(name: &str) -> Result<String, &'static str> {
    let is_valid =
        (1..64).contains(&name.len()) && name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    is_valid.then(|| name.to_owned()).ok_or("a slot's name matches [a-z0-9_]{1,63}")
}

fn parse_null(text: &str) -> Result<(String, String), &'static str> {
    let (column, value) = text.split_once('=').ok_or("write RELATION.COLUMN=VALUE")?;
    Ok((column.to_owned(), value.to_owned()))
}
