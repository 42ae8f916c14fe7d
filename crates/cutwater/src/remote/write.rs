//! `cutwater write`: appends transactions to a source.

use std::{
    io::{self, BufReader, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use serde_json::json;

use super::{
    access::Access,
    input,
    notation::{parse_position, parse_row},
    print_json,
};
use crate::client::{Row, Transaction};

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
    /// Send the JSON transactions of a file in turn [default without rows: standard input]
    #[arg(long, short, conflicts_with_all = ["insert", "delete"])]
    file: Option<PathBuf>,
    /// Keep what is written out of every cut that lacks these positions
    #[arg(long, value_name = "SOURCE:N,…", value_delimiter = ',', value_parser = parse_position)]
    follows: Vec<(String, u64)>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

impl WriteRows {
    pub fn run(self) -> Result<()> {
        let client = self.access.client(format!("source:{}", self.source).parse()?)?;
        let send = |mut transaction: Transaction| {
            transaction.follows.extend(self.follows.iter().cloned());
            let position = client.write(&self.source, transaction)?;
            if self.json {
                print_json(&json!({ "position": position }))
            } else {
                Ok(writeln!(io::stdout(), "{}:{position}", self.source)?)
            }
        };
        if self.insert.is_empty() && self.delete.is_empty() {
            let text = input(self.file.as_deref(), "give rows with --insert or --delete, or transactions with --file")?;
            let transactions = serde_json::Deserializer::from_reader(BufReader::new(text)).into_iter();
            return transactions.zip(1..).try_for_each(|(transaction, number)| {
                let sent = transaction.map_err(anyhow::Error::from).and_then(send);
                sent.with_context(|| format!("stopped at transaction {number}"))
            });
        }
        let mut transaction = Transaction::default();
        for (rows, by_relation) in [(&self.insert, &mut transaction.insert), (&self.delete, &mut transaction.delete)] {
            for (relation, row) in rows.iter().cloned() {
                by_relation.entry(relation).or_default().push(row);
            }
        }
        send(transaction)
    }
}
