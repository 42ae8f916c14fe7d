//! `cutwater show`: any relation of a source or a program, as the `.facts` that `eval` and `write` read.

use std::io;

use anyhow::{Context, Result, bail};
use cutwater_api::Subject;
use cutwater_client::RelationRows;
use cutwater_rows::{Row, Value};

use super::{
    access::Access,
    notation::{show_row, show_stamp},
    print_json,
};
use crate::{
    counted,
    eval::files::{Format, write_rows},
};

/// Print any relation of a source or a program, inner ones too, as .facts
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cutwater show eu1.link > facts/eu1.link.facts")]
pub struct Show {
    /// The source or program, and its relation
    #[arg(value_name = "NODE.RELATION")]
    relation: String,
    /// Read it at this cursor [default: at the latest cut]
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true)]
    at: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

impl Show {
    pub fn run(self) -> Result<()> {
        let (node, relation) = self.relation.split_once('.').context("write SOURCE.RELATION or PROGRAM.RELATION")?;
        let shown = self.access.client(Subject::Operator)?.relation_rows(node, relation, self.at.as_deref())?;
        if self.json {
            return print_json(&shown);
        }
        let RelationRows { cursor, cut_info, rows, .. } = shown;
        let is_unwritable =
            |value: &serde_json::Value| value.as_str().is_some_and(|it| it.contains(cutwater_files::NOT_IN_FACTS));
        if let Some(row) = rows.iter().find(|row| row.iter().any(is_unwritable)) {
            bail!(".facts cannot hold the tab or line break, NUL or Ctrl-Z in {}; use --json", show_row(relation, row));
        }
        if let Some(row) =
            rows.iter().find(|row| row.first().and_then(|it| it.as_str()).is_some_and(|it| it.starts_with('\u{feff}')))
        {
            bail!(".facts cannot hold the byte order mark at the start of {}; use --json", show_row(relation, row));
        }
        let encoded = Vec::from_iter(rows.iter().map(|row| Row::encode(row.iter().map(value))));
        write_rows(io::stdout().lock(), encoded.iter().map(|row| Row::from_bytes(row)).collect(), &[], Format::PLAIN)?;
        tell!("{} at {}  --at {cursor}", counted(rows.len(), "row"), show_stamp(&cut_info));
        Ok(())
    }
}

fn value(value: &serde_json::Value) -> Value<'_> {
    value.as_i64().map_or_else(|| value.as_str().unwrap_or_default().into(), Value::Number)
}
