//! `cutwater ask` and `cutwater write --preview`: questions that change nothing.

use std::io::{BufWriter, Write};

use anyhow::Result;
use cutwater_api::{QueryChange, Supposed};
use cutwater_protocol::examine::Question;

use super::{
    access::Owner,
    notation::show_stamp,
    preview::{describe_queries, owner},
    print_json,
    query::Text,
    read::{HEADING, print_change, print_rows},
};
use crate::counted;

/// Print the answer of a query, without registering it
#[derive(clap::Args)]
pub struct Ask {
    #[command(flatten)]
    text: Text,
    /// Ask at this cursor, or with --archive also at this time [default: at a cut with every acknowledged write, or the archive's last]
    #[arg(long, value_name = "CURSOR|TIME", allow_hyphen_values = true)]
    at: Option<String>,
    /// Ask this archive, and no cluster
    #[arg(long, value_name = "URL", conflicts_with = "stale")]
    archive: Option<String>,
    /// Take the latest cut, and do not wait for any write
    #[arg(long, conflicts_with = "at")]
    stale: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    owner: Owner,
}

impl Ask {
    pub fn run(self) -> Result<()> {
        let at = self.at.as_deref();
        let answer = match &self.archive {
            Some(url) => {
                crate::archive::examine(url, at, self.owner.tenant.as_deref(), Question::Ask(self.text.read()?))?
            }
            None => self.owner.client()?.allowing_stale(self.stale).ask(&self.text.read()?, at)?,
        };
        if self.json { print_json(&answer) } else { print_rows(&answer.rows, &answer.cut_info) }
    }
}

pub(super) fn print_supposed(Supposed { cut_info, queries, broken, .. }: &Supposed) -> Result<()> {
    let mut out = BufWriter::new(anstream::stdout());
    for own in queries.chunk_by(|a, b| a.tenant == b.tenant) {
        writeln!(out, "{HEADING}# {}{HEADING:#}", owner(&own[0].tenant))?;
        own.iter().try_for_each(|QueryChange { query, change, .. }| print_change(&mut out, query, change))?;
    }
    out.flush()?;
    describe_queries("it would end", broken);
    let (answers, stamp) = (counted(queries.len(), "answer"), show_stamp(cut_info));
    tell!("it would change {answers} at {stamp}; nothing is written");
    Ok(())
}
