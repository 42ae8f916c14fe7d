//! The commands that talk to a running cluster.
//!
//! With no flags they find the cluster that runs on this machine and sign their own tokens with its secret. They print
//! for people, or with `--json` one document on each line.

mod access;
mod apply;
mod ask;
mod backup;
mod feed;
mod hosts;
mod load;
pub mod notation;
mod page;
mod preview;
mod profile;
mod query;
mod read;
mod revoke;
mod row_file;
mod show;
mod sink;
mod status;
mod subscription;
mod token;
mod why;
mod write;

use std::{
    fs, io,
    io::{IsTerminal, Read, Write},
    os::fd::AsFd,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use cutwater_files::decoded;
use serde::Serialize;
use tabwriter::TabWriter;

pub use self::{
    access::{Access, read_certificate},
    apply::{Apply, Rollback},
    ask::Ask,
    backup::TakeBackup,
    feed::Feed,
    hosts::{Drain, Reshard, Scale},
    page::ReadPage,
    profile::ShowProfile,
    query::Query,
    read::{Answer, Watch},
    revoke::Revoke,
    show::Show,
    sink::Sink,
    status::{Status, some_of},
    subscription::Subscription,
    token::Token,
    why::Why,
    write::WriteRows,
};

/// The text of a file, or else what is piped in. `missing` says what to do if there is neither.
fn input(file: Option<&Path>, missing: &'static str) -> Result<Box<dyn Read + Send>> {
    if let Some(path) = file {
        return Ok(Box::new(decoded(open(path).with_context(|| format!("cannot read {}", path.display()))?)));
    }
    ensure!(!io::stdin().is_terminal(), missing);
    Ok(Box::new(decoded(io::stdin())))
}

/// To open standard input anew would begin at its first byte, so that is read from where its descriptor stands.
fn open(path: &Path) -> io::Result<fs::File> {
    let is_stdin = ["-", "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"].iter().any(|name| path == *name);
    if is_stdin { Ok(io::stdin().as_fd().try_clone_to_owned()?.into()) } else { fs::File::open(path) }
}

pub fn print_json(document: &impl Serialize) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(document)?)?)
}

/// Lines with tabs in them, as aligned columns.
fn print_table(lines: impl IntoIterator<Item = String>) -> Result<()> {
    let mut table = TabWriter::new(io::stdout().lock());
    lines.into_iter().try_for_each(|line| writeln!(table, "{line}"))?;
    Ok(table.flush()?)
}
