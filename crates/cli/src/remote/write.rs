//! `cutwater write`: appends transactions to a source.

use std::{fmt, io, io::Write, path::PathBuf, sync::mpsc, thread, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use cutwater_client::{Changes, Client, Error, Meta, Producer, Row, Subject, Transaction};
use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor, value::MapAccessDeserializer},
};
use serde_json::json;

use super::{
    access::Access,
    ask::print_supposed,
    input,
    load::Load,
    notation::{as_json, greatest, parse_position, parse_row, read_json_texts},
    print_json,
};
use crate::unless_unread;

/// How long a batch is repeated. A long input should outlast a failover, and the refusals of a cluster that it overloads.
const STREAM_TIMEOUT: Duration = Duration::from_secs(60);
/// Reading waits while the positions of so many transactions have yet to be printed.
const UNPRINTED_TRANSACTIONS: usize = 1 << 16;

/// Write to a source, and print the position of each transaction
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cutwater write eu1 -d 'placed(vm-1, subnet-4)' -i 'placed(vm-1, subnet-9)'")]
pub struct WriteRows {
    /// The source
    source: String,
    /// Insert a row. A bare integer is a number; quote it to make it a symbol
    #[arg(long, short, value_name = "ROW", value_parser = parse_row)]
    insert: Vec<(String, Row)>,
    /// Delete a row. All the rows of one command are one transaction, and deletes apply first
    #[arg(long, short, value_name = "ROW", value_parser = parse_row)]
    delete: Vec<(String, Row)>,
    /// Load the rows of .csv, .tsv or .facts files. Or send the JSON transactions of any other file, in order and in
    /// batches, up to the first bad one [default without rows: standard input]
    #[arg(long, short, group = "rows", conflicts_with_all = ["insert", "delete"])]
    file: Vec<PathBuf>,
    #[command(flatten)]
    terms: Terms,
    /// Write nothing, and print the diff that each query would get. It is for the operator
    #[arg(long, conflicts_with = "positions")]
    preview: bool,
    /// Write as this tenant, to a source that has a `tenant_column`
    #[arg(long, value_name = "NAME", conflicts_with = "preview")]
    tenant: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    access: Access,
}

/// What the command line says of each transaction.
#[derive(Clone, Default, PartialEq, clap::Args)]
#[command(group(clap::ArgGroup::new("positions").multiple(true)))]
struct Terms {
    /// Keep what is written out of every cut that lacks these positions
    #[arg(long, group = "positions", value_name = "SOURCE:N,…", value_delimiter = ',', value_parser = parse_position)]
    follows: Vec<(String, u64)>,
    /// Write only if no transaction after this position has changed the source
    #[arg(long, group = "positions", value_name = "SOURCE:N", value_parser = parse_position)]
    if_positions: Option<(String, u64)>,
    /// Refuse those positions if a restore has undone one. `--json` prints this beside positions
    #[arg(long, value_delimiter = ',', requires = "positions")]
    history: Vec<String>,
    /// Log this JSON object with each transaction that has no `meta`. Only the operator and the source see it
    #[arg(long, value_name = "JSON", value_parser = parse_meta)]
    meta: Option<Meta>,
    /// Give each transaction a cut of its own, whose diffs name it as their cause
    #[arg(long)]
    alone: bool,
}

/// A transaction that is given as a JSON object. By itself it would also be read from an array, such as a row, member by member.
struct Object(Transaction);

impl<'de> Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Object, D::Error> {
        deserializer.deserialize_map(ObjectVisitor)
    }
}

struct ObjectVisitor;

impl<'de> Visitor<'de> for ObjectVisitor {
    type Value = Object;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(r#"a transaction, such as {"insert": {"RELATION": [ROW, …]}}"#)
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Object, A::Error> {
        Transaction::deserialize(MapAccessDeserializer::new(members)).map(Object)
    }
}

impl WriteRows {
    pub fn run(self) -> Result<()> {
        if self.preview {
            return self.preview();
        }
        let connect = || match &self.tenant {
            Some(name) => {
                let tenant: Subject = format!("tenant:{name}").parse().context("--tenant names no tenant")?;
                Ok(self.access.client(tenant.clone())?.acting_only_as(&tenant))
            }
            None => self.access.client(format!("source:{}", self.source).parse()?),
        };
        // The clients of one process share the histories that they are given.
        let witness = self.json.then(connect).transpose()?;
        if self.load.applies_to(&self.file) {
            ensure!(self.terms.follows.is_empty(), "--follows is for transactions, and not for files of rows");
            ensure!(self.terms == Terms::default(), "--meta, --alone and --if-positions are not for files of rows");
            return self.print(witness.as_ref(), self.load.run(connect, &self.source, &self.file)?);
        }
        let client = connect()?;
        if self.insert.is_empty() && self.delete.is_empty() {
            ensure!(self.terms.if_positions.is_none(), "in JSON, give each transaction its own `if_positions`");
            return self.stream(witness.as_ref(), client.with_timeout(STREAM_TIMEOUT).into_producer(&self.source));
        }
        let mut transaction = self.given_rows(&client)?;
        self.terms.add_to(&mut transaction);
        self.print(witness.as_ref(), client.write(&self.source, transaction)?)
    }

    /// Those of the command line.
    fn given_rows(&self, client: &Client) -> Result<Transaction> {
        let may_have_json =
            self.insert.iter().chain(&self.delete).flat_map(|(_, row)| row).any(|it| as_json(it).is_some());
        let relations = if may_have_json { client.relations(&self.source)? } else { Vec::new() };
        let mut transaction = Transaction::default();
        for (rows, by_relation) in [(&self.insert, &mut transaction.insert), (&self.delete, &mut transaction.delete)] {
            for (relation, mut row) in rows.iter().cloned() {
                let columns =
                    relations.iter().filter(|it| it.name == relation).flat_map(|it| it.columns.iter().enumerate());
                read_json_texts(
                    &mut row,
                    &Vec::from_iter(columns.filter(|(_, it)| it.r#type == "json").map(|(at, _)| at)),
                );
                by_relation.entry(relation).or_default().push(row);
            }
        }
        Ok(transaction)
    }

    /// The transactions of the file, or else of standard input.
    fn transactions(&self) -> Result<impl Iterator<Item = serde_json::Result<Object>> + Send + use<>> {
        ensure!(self.file.len() <= 1, "give one file of transactions at a time");
        let text = input(
            self.file.first().map(PathBuf::as_path),
            "give rows with --insert or --delete, or transactions with --file",
        )?;
        Ok(cutwater_api::exact_json::transactions(text))
    }

    fn preview(&self) -> Result<()> {
        let client = self.access.client(Subject::Operator)?;
        let rows_of =
            |Transaction { clear, delete, insert, .. }| Changes { clear, delete, insert, ..Changes::default() };
        let changes = if self.load.applies_to(&self.file) {
            self.load.changes(&client, &self.source, &self.file)?
        } else if self.insert.is_empty() && self.delete.is_empty() {
            let mut transactions = self.transactions()?;
            let Object(first) = transactions.next().context("the input has no transaction")??;
            ensure!(
                transactions.next().is_none(),
                "--preview takes one transaction, and the input goes on after the first"
            );
            rows_of(first)
        } else {
            rows_of(self.given_rows(&client)?)
        };
        let supposed = client.suppose([(self.source.clone(), changes)].into(), None)?;
        if self.json { print_json(&supposed) } else { print_supposed(&supposed) }
    }

    /// Sends the transactions of the input. It is read on another thread, so that a pipe that is idle delays no position.
    fn stream(&self, witness: Option<&Client>, producer: Producer) -> Result<()> {
        let transactions = self.transactions()?;
        let terms = self.terms.clone();
        let (sent, receipts) = mpsc::sync_channel(UNPRINTED_TRANSACTIONS);
        let reader = thread::spawn(move || {
            let send = |Object(mut transaction)| {
                terms.add_to(&mut transaction);
                producer.send(transaction)
            };
            for transaction in transactions {
                let is_last = transaction.is_err();
                if sent.send(transaction.map(send)).is_err() || is_last {
                    break;
                }
            }
        });
        for (receipt, number) in receipts.iter().zip(1..) {
            let position = receipt.map_err(anyhow::Error::from).and_then(|receipt| Ok(receipt.wait()?));
            let position = position.map_err(|error| match error.downcast_ref() {
                Some(Error::Unavailable { .. } | Error::InDoubt(_)) => error.context(format!(
                    "stopped at transaction {number}: it and some after it may be written, so look before you send them again"
                )),
                None if number == 1 && error.downcast_ref().is_some_and(serde_json::Error::is_syntax) => {
                    error.context("the input is not JSON (for CSV, give --relation), so it stopped at transaction 1")
                }
                _ => error.context(format!("stopped at transaction {number}")),
            });
            self.print(witness, position?)
                .with_context(|| format!("stopped after transaction {number}, and some later ones may be written"))?;
        }
        reader.join().map_err(|_| anyhow!("the input was not read to its end"))
    }

    /// The input is written whether or not its positions are read. With a `witness` they are printed as JSON.
    fn print(&self, witness: Option<&Client>, position: u64) -> Result<()> {
        let line = witness.map_or(format!("{}:{position}", self.source), |witness| {
            let history = witness.history_of(&[(self.source.clone(), position)].into());
            json!({ "position": position, "history": history }).to_string()
        });
        unless_unread(
            writeln!(io::stdout(), "{line}").with_context(|| format!("cannot print {line}, which is written")),
        )
    }
}

impl Terms {
    /// Adds them to what a transaction says itself.
    fn add_to(&self, transaction: &mut Transaction) {
        transaction.follows =
            greatest(std::mem::take(&mut transaction.follows).into_iter().chain(self.follows.clone()));
        let items = Vec::from_iter(transaction.history.take().into_iter().chain(self.history.clone()));
        transaction.history = (!items.is_empty()).then(|| items.join(","));
        transaction.if_positions.extend(self.if_positions.clone());
        transaction.meta = transaction.meta.take().or_else(|| self.meta.clone());
        transaction.alone |= self.alone;
    }
}

fn parse_meta(text: &str) -> Result<Meta, String> {
    text.parse().map_err(|why| format!(r#"give a JSON object, such as '{{"user": "ann"}}': {why}"#))
}
