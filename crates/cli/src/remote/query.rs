//! `cutwater query`: registers, replaces, lists and deletes a tenant's queries.

use std::{io, io::Write, path::PathBuf};

use anyhow::{Context, Result};
use cutwater_client::{Client, TenantQuery};

use super::{
    access::Owner,
    input,
    notation::{show_text, show_value},
    print_json, print_table,
};

/// A listing shows this many characters of a query's rules.
const PREVIEW_CHARACTERS: usize = 100;

/// Add, list or remove queries
#[derive(clap::Args)]
pub struct Query {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    owner: Owner,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Register a query
    Add {
        /// Its name
        name: String,
        #[command(flatten)]
        text: Text,
        /// Take the place of a query of this name that has other rules or has failed, at one cut and in its subscriptions too
        #[arg(long)]
        replace: bool,
    },
    /// List the queries
    #[command(alias = "ls")]
    List {
        /// Print JSON, with the whole text of each
        #[arg(long)]
        json: bool,
        /// Those of every tenant, for the operator
        #[arg(long)]
        all: bool,
    },
    /// Delete a query, and end its watches
    #[command(alias = "rm")]
    Remove {
        /// Its name
        name: String,
    },
}

/// Where a query's text is.
#[derive(clap::Args)]
pub(super) struct Text {
    /// The file with its rules [default: standard input]
    file: Option<PathBuf>,
    /// Its rules, in place of a file
    #[arg(long, value_name = "TEXT", conflicts_with = "file")]
    rules: Option<String>,
}

impl Text {
    pub fn read(self) -> Result<String> {
        let read = || {
            let text = input(self.file.as_deref(), "give the query's rules in a file, or with --rules")?;
            io::read_to_string(text).context("cannot read the rules")
        };
        self.rules.map_or_else(read, Ok)
    }
}

impl Query {
    pub fn run(self) -> Result<()> {
        let client = self.owner.client()?;
        match self.action {
            Action::Add { name, text, replace } => {
                let register = if replace { Client::replace_query } else { Client::add_query };
                for warning in register(&client, &name, &text.read()?)? {
                    tell!("{}\n", warning.rendered);
                }
                Ok(writeln!(io::stdout(), "added {name}")?)
            }
            Action::List { all: true, json: true } => print_json(&client.all_queries()?),
            Action::List { all: true, json: false } => {
                let line = |TenantQuery { tenant, name, text, failure }| {
                    let tenant = tenant.map_or("(operator)".to_owned(), |tenant| show_value(&tenant.into()));
                    format!(
                        "{tenant}\t{name}\t{}\t{}",
                        if failure.is_some() { "failed" } else { "live" },
                        preview(&text)
                    )
                };
                let lines = client.all_queries()?.into_iter().map(line);
                print_table(["TENANT\tNAME\tSTATE\tRULES".to_owned()].into_iter().chain(lines))
            }
            Action::List { json: true, .. } => print_json(&client.queries()?),
            Action::List { json: false, .. } => {
                let lines =
                    client.queries()?.into_iter().map(|query| format!("{}\t{}", query.name, preview(&query.text)));
                print_table(["NAME\tRULES".to_owned()].into_iter().chain(lines))
            }
            Action::Remove { name } => {
                client.remove_query(&name)?;
                Ok(writeln!(io::stdout(), "removed {name}")?)
            }
        }
    }
}

/// The start of a query's rules on one line, from the first line that is no declaration or comment.
fn preview(text: &str) -> String {
    let is_rule = |line: &&str| line.contains(":-") || !line.trim_start().starts_with(['.', '/']);
    let line = show_text(&text.lines().filter(is_rule).collect::<Vec<_>>().join(" "));
    match line.char_indices().nth(PREVIEW_CHARACTERS) {
        Some((end, _)) => format!("{}…", &line[..end]),
        None => line,
    }
}
