//! `cutwater write --file R.csv`: loads files of rows into relations, or with `--replace` makes the relations equal to them.
//!
//! Every file is copied, and the copy read through once before anything is written, so a bad line changes nothing.

use std::{
    fs::File,
    io,
    io::Seek,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use cutwater_client::{Client, Row};
use cutwater_feed::{Relation, Sink, begin_replacement, file, file::Format};
use indicatif::{ProgressBar, ProgressStyle};

use super::open;
use crate::logging::Logging;

#[derive(clap::Args)]
#[command(next_help_heading = "Files of rows")]
pub struct Load {
    // Deletes what the file lacks, in the same change; the gain was not measured. Off, as it deletes rows, and holds
    // the source until it is done. Give it when the file is the whole relation. See
    // journal/bug-36-two-replacements-mix-their-files.md.
    /// Make each file's relation equal to it. However large the files are, subscribers see one change
    #[arg(long, requires = "file")]
    replace: bool,
    /// The relation that the rows are for [default: each file's name, less its extension]
    #[arg(long, value_name = "NAME", requires = "file")]
    relation: Option<String>,
    /// What separates the columns of CSV [default: a comma, or in a .tsv file a tab]
    #[arg(long, value_name = "CHARACTER", requires = "file", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
}

struct Input<'a> {
    path: &'a Path,
    file: File,
    format: Format,
    relation: Relation,
}

impl Load {
    /// Whether these files hold rows, and not transactions in JSON.
    pub fn applies_to(&self, paths: &[PathBuf]) -> bool {
        let has_rows = |path: &PathBuf| matches!(extension(path), "csv" | "tsv" | "facts");
        self.replace || self.relation.is_some() || paths.iter().any(has_rows)
    }

    /// Gives the position of the last transaction.
    pub fn run(&self, connect: impl Fn() -> Result<Client>, source: &str, paths: &[PathBuf]) -> Result<u64> {
        // The sink waits for as long as it takes, and says for what.
        Logging::warnings().start();
        let client = connect()?;
        // A file may be written anew while the cluster is waited for. A pipe cannot, and may take long, so it is read afterwards.
        let copies = Vec::from_iter(paths.iter().map(|path| (!is_pipe(path)).then(|| spool(path))));
        let relations = Relation::list(&client, source)?;
        let inputs = paths.iter().zip(copies).map(|(path, copy)| self.open(path, copy, &relations));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        read_all(&inputs, "checking", |_, _| Ok(()))?;

        let mut sink = if self.replace {
            let replaced = Vec::from_iter(inputs.iter().map(|input| &input.relation));
            begin_replacement(connect()?, &client, source, &replaced, bytes_of(&inputs)?)?
        } else {
            Sink::open(client, source, &format!("load-{:016x}", getrandom::u64()?))?
        };
        self.write(&inputs, &mut sink).context("some of the rows may be written; it is safe to run the command again")
    }

    fn write(&self, inputs: &[Input], sink: &mut Sink) -> Result<u64> {
        read_all(inputs, "writing", |relation, row| {
            sink.insert(relation, row)?;
            if !self.replace && sink.is_half_full() {
                sink.commit(None)?;
            }
            Ok(())
        })?;
        sink.commit(None)?;
        Ok(sink.flush()?)
    }

    fn open<'a>(&self, path: &'a Path, copy: Option<Result<File>>, relations: &[Relation]) -> Result<Input<'a>> {
        let format = match (self.delimiter, extension(path)) {
            (Some(delimiter), _) => Format::Csv(delimiter),
            (None, "facts") => Format::Facts,
            (None, "tsv") => Format::Csv(b'\t'),
            (None, _) => Format::Csv(b','),
        };
        ensure!(self.relation.is_some() || path != "-", "name the relation with --relation");
        // As `eval` reads them, a network's files are named SOURCE.RELATION.facts.
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let name = self.relation.as_deref().or(stem.rsplit('.').next()).unwrap_or_default();
        let relation = Relation::find(relations, name)?;
        let file = copy.unwrap_or_else(|| spool(path)).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Input { path, file, format, relation })
    }
}

/// Whether an input is anything but a file. One that is missing is not, or it could be found half written later.
fn is_pipe(path: &Path) -> bool {
    if path == "-" { !Path::new("/dev/stdin").is_file() } else { path.exists() && !path.is_file() }
}

/// A copy of an input that nobody else can change, so that what is written is what was checked.
fn spool(path: &Path) -> Result<File> {
    let mut file = open(path)?;
    let stamp = |file: &File| file.metadata().map(|it| it.is_file().then(|| (it.len(), it.modified().ok())));
    let before = stamp(&file)?;
    let mut copy = tempfile::tempfile().context("there is no room for a copy; set TMPDIR")?;
    io::copy(&mut file, &mut copy).context("cannot copy it into the temporary folder, which TMPDIR names")?;
    ensure!(stamp(&file)? == before, "it changed while it was read; run the command again once it is whole");
    Ok(copy)
}

/// Gives `take` every row. On a terminal it shows how far it has come.
fn read_all(inputs: &[Input], doing: &'static str, mut take: impl FnMut(&Relation, Row) -> Result<()>) -> Result<()> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
    let bar = ProgressBar::new(bytes_of(inputs)?).with_style(style).with_message(doing);
    for Input { path, file, format, relation } in inputs {
        (&*file).rewind()?;
        let outcome = file::read(bar.wrap_read(file), *format, relation, |row| take(relation, row));
        outcome.with_context(|| path.display().to_string())?;
    }
    Ok(())
}

fn bytes_of(inputs: &[Input]) -> io::Result<u64> {
    inputs.iter().map(|input| Ok(input.file.metadata()?.len())).sum()
}

fn extension(path: &Path) -> &str {
    path.extension().and_then(|extension| extension.to_str()).unwrap_or_default()
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"\\t" => Ok(b'\t'),
        &[byte] => Ok(byte),
        _ => Err("give one ASCII character, or \\t"),
    }
}
