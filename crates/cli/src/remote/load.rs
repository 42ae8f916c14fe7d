//! `cutwater write --file R.csv`: loads files of rows into relations, or with `--replace` makes the relations equal to them.
//!
//! Every file is copied, and the copy read through once before anything is written, so a bad line changes nothing.

use std::{collections::BTreeMap, fs::File, io, io::Seek, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cutwater_client::{Changes, Client, Error, Row, temporary_name};
use cutwater_feed::{
    ColumnType, Relation, Sink, SinkError, WRITE_BYTES, abandon_replacement, begin_replacement, clear_of,
};
use cutwater_files::{Column, Delimiter, Header, RowReader, Syntax};
use cutwater_rows::{Type, Value};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::{
    notation::{json_row, read_json_texts},
    row_file::Origin,
};
use crate::logging::Logging;

const HELD: &str = "whose later writes then reach no cut until the command has been run to its end";

#[derive(clap::Args)]
#[command(next_help_heading = "Files of rows")]
pub struct Load {
    /// Load the CSV that a bash command prints, if it succeeds. A pipe cannot tell an export that has failed halfway
    #[arg(long, value_name = "COMMAND", group = "rows", requires = "relation", conflicts_with_all = ["insert", "delete"])]
    from: Option<String>,
    // Deletes what the file lacks, in the same change; the gain was not measured. Off, as it deletes rows, and holds
    // the source until it is done. Give it when the file is the whole relation. See
    // journal/bugs/bug-36-two-replacements-mix-their-files.md.
    /// Make each file's relation equal to it. However large the files are, subscribers see one change
    #[arg(long, requires = "rows")]
    replace: bool,
    /// Replace only the rows with this value in a leading column, such as those of one account. Repeat it for further columns
    #[arg(long = "where", value_name = "COLUMN=VALUE", requires = "replace", value_parser = parse_condition)]
    conditions: Vec<(String, String)>,
    // Lets a replacement empty a relation. Off, as a failed export leaves the same file. Give it when the relation is
    // meant to be empty. See journal/one-reader-for-files.md.
    /// Let --replace take an input without rows
    #[arg(long, requires = "replace")]
    allow_empty: bool,
    /// The relation that the rows are for [default: each file's name, less its extension]
    #[arg(long, value_name = "NAME", requires = "rows")]
    relation: Option<String>,
    /// What separates the columns of CSV [default: the comma, semicolon, tab or bar that the first line shows]
    #[arg(long, value_name = "CHARACTER", requires = "rows", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// The first line is a header. If it has other names than the relation, the columns are taken in order
    #[arg(long, requires = "rows")]
    header: bool,
    /// The first line is a row, even if it names columns
    #[arg(long, requires = "rows", conflicts_with = "header")]
    no_header: bool,
    /// Ignore this column of the header, though its name is nearly that of one which gets its default
    #[arg(long, value_name = "NAME", requires = "header")]
    other_column: Vec<String>,
}

struct Input<'a> {
    origin: Origin<'a>,
    copy: File,
    syntax: Syntax<'static>,
    header: Header,
    other_columns: Vec<String>,
    relation: Relation,
    /// What `--where` gives its leading columns.
    leading: Row,
    /// What its rows come to in a write.
    bytes: u64,
    /// The row that takes most of a request's body, with that size.
    longest: Option<(usize, Row)>,
}

impl Load {
    /// Whether the input holds rows, and not transactions in JSON.
    pub fn applies_to(&self, paths: &[PathBuf]) -> bool {
        let has_rows = |path: &PathBuf| matches!(&*Origin::File(path).extension(), "csv" | "tsv" | "facts");
        let describes_rows = self.relation.is_some() || self.delimiter.is_some() || self.header || self.no_header;
        self.replace || describes_rows || paths.iter().any(has_rows)
    }

    /// Gives the position of the last transaction.
    pub fn run(&self, connect: impl Fn() -> Result<Client>, source: &str, paths: &[PathBuf]) -> Result<u64> {
        // The sink waits for as long as it takes, and says for what.
        Logging::warnings().start();
        let client = connect()?;
        let inputs = self.checked_inputs(&client, source, paths)?;
        let leading = inputs[0].conditions();
        ensure!(inputs.iter().all(|it| it.conditions() == leading), "the columns of --where differ in order or type");
        let replaced = (&Vec::from_iter(inputs.iter().map(|input| &input.relation))[..], &leading[..]);
        let (bytes, mut write_bytes) = (inputs.iter().map(|input| input.bytes).sum::<u64>(), WRITE_BYTES);
        loop {
            let sink = match self.replace {
                true => begin_replacement(&connect, &client, source, replaced, (bytes, write_bytes)),
                false => Sink::open(connect()?, source, &temporary_name("load", getrandom::u64()?))
                    .map(|sink| sink.with_writes(write_bytes, false))
                    .map_err(Into::into),
            };
            let is_indivisible =
                self.replace && bytes >= write_bytes as u64 && sink.as_ref().is_ok_and(|it| !it.has_parts());
            let advice = "some of the rows may be written; it is safe to run the command again";
            let error = match sink.and_then(|mut sink| self.write(&inputs, &mut sink).context(advice)) {
                Ok(position) => return Ok(position),
                Err(error) => error,
            };
            let Some(SinkError::Refused(refusal)) = error.downcast_ref() else { return Err(error) };
            let holder = if self.replace { abandon_replacement(&client, source, replaced) } else { Ok(None) };
            // A proxy may take far smaller bodies than a gateway does.
            if matches!(refusal, Error::Refused(why) if why.status == 413) && write_bytes > 1 {
                if is_indivisible {
                    bail!(
                        "a tenant's replacement must fit one write, so divide it by a further column of --where: {refusal}"
                    );
                }
                write_bytes = (bytes.min(write_bytes as u64) as usize / 4).max(1);
                tell!("warning: {refusal}; beginning again with writes of {write_bytes} bytes");
                continue;
            }
            return Err(match holder {
                Ok(None) => error,
                Ok(Some(name)) => error.context(format!("`{name}` holds the source, {HELD}")),
                Err(_) => error.context(format!("this command may still hold the source, {HELD}")),
            });
        }
    }

    /// All that it would write, as one transaction.
    pub fn changes(&self, client: &Client, source: &str, paths: &[PathBuf]) -> Result<Changes> {
        let (mut changes, bar) = (Changes::default(), ProgressBar::hidden());
        for input in self.checked_inputs(client, source, paths)? {
            let (name, columns) = (&input.relation.name, input.columns());
            changes.clear.extend(self.replace.then(|| clear_of(&input.relation, &input.conditions())));
            let (mut reader, rows) = (input.reader(&columns, &bar)?, changes.insert.entry(name.clone()).or_default());
            while let Some(values) = reader.next_row()? {
                rows.push(input.row(&values)?);
            }
            // Of the rows with one key, the last stays.
            *rows =
                BTreeMap::from_iter(rows.drain(..).map(|row| (json!(input.relation.key_of(&row)).to_string(), row)))
                    .into_values()
                    .collect();
            let json_columns = input.relation.json_columns();
            rows.iter_mut().for_each(|row| read_json_texts(row, &json_columns));
        }
        Ok(changes)
    }

    fn checked_inputs<'a>(&'a self, client: &Client, source: &str, paths: &'a [PathBuf]) -> Result<Vec<Input<'a>>> {
        // A file may be written anew while the cluster is waited for. The others cannot, and may take long, so they are read afterwards.
        let origins = paths.iter().map(|path| Origin::of(path)).chain(self.from.as_deref().map(Origin::Command));
        let copies = Vec::from_iter(origins.map(|it| (it, matches!(it, Origin::File(_)).then(|| it.copy()))));
        let relations = Relation::list(client, source)?;
        let inputs = copies.into_iter().map(|(origin, copy)| self.open(origin, copy, &relations));
        let mut inputs = inputs.collect::<Result<Vec<_>>>()?;
        let bar = progress(&inputs, "checking")?;
        for input in &mut inputs {
            (input.bytes, input.longest) = self.check(input, &bar).with_context(|| input.origin.to_string())?;
        }
        Ok(inputs)
    }

    fn open<'a>(&self, origin: Origin<'a>, copy: Option<Result<File>>, relations: &[Relation]) -> Result<Input<'a>> {
        let syntax = match (self.delimiter, &*origin.extension()) {
            (_, "json" | "jsonl" | "ndjson") => {
                bail!("{origin}: JSON holds transactions, so send it by itself, without the options for files of rows")
            }
            (_, "xlsx" | "xls" | "ods") => bail!("{origin}: a workbook is not read; save its sheet as CSV"),
            (Some(delimiter), _) => Syntax::Csv(Delimiter::Given(delimiter)),
            (None, "facts") => Syntax::Facts("\t"),
            (None, "tsv") => Syntax::Csv(Delimiter::Usually(b'\t')),
            (None, _) => Syntax::Csv(Delimiter::Usually(b',')),
        };
        let header = match (self.header, self.no_header) {
            (true, _) => Header::Present,
            (_, true) => Header::Absent,
            _ => Header::Unknown,
        };
        // As `eval` reads them, a network's files are named SOURCE.RELATION.facts.
        let named = origin.path().and_then(|path| path.file_stem()?.to_str()?.rsplit('.').next());
        let name = self.relation.as_deref().or(named).context("name the relation with --relation")?;
        let relation = Relation::find(relations, name)?;
        Ok(Input {
            origin,
            copy: copy.unwrap_or_else(|| origin.copy())?,
            syntax,
            header,
            other_columns: self.other_column.clone(),
            leading: self.leading(&relation)?,
            relation,
            bytes: 0,
            longest: None,
        })
    }

    fn leading(&self, relation: &Relation) -> Result<Row> {
        let value = |at| {
            let column = relation.columns.get(at).filter(|column: &&cutwater_feed::Column| column.default.is_none());
            let given =
                column.and_then(|column| Some((column, self.conditions.iter().find(|it| it.0 == column.name)?)));
            let (column, (_, text)) = given.with_context(|| {
                format!("--where must name leading columns of `{}`, each once and with none left out", relation.name)
            })?;
            column.parse(text.as_bytes()).context("--where does not fit")
        };
        (0..self.conditions.len()).map(value).collect()
    }

    /// Refuses an input with a bad line, or one that looks like what a failed export leaves. A replacement takes no doubtful line either.
    /// Gives what its rows come to, and the longest.
    fn check(&self, input: &Input, bar: &ProgressBar) -> Result<(u64, Option<(usize, Row)>)> {
        let (columns, mut longest, mut bytes) = (input.columns(), None, 0);
        let (mut reader, json_columns) = (input.reader(&columns, bar)?, input.relation.json_columns());
        loop {
            let Some(row) = reader.next_row()?.map(|values| input.row(&values)) else { break };
            let checked = row.and_then(|row| {
                ensure!(row.starts_with(&input.leading), "this row is not among those that --where replaces");
                input.relation.check_size(&row).map(|()| row)
            });
            let row = checked.with_context(|| format!("line {}", reader.line()))?;
            bytes += cutwater_feed::bytes_of(&row) as u64;
            let size = cutwater_feed::encoded_bytes_of(&row, &json_columns);
            longest = longest.filter(|&(most, _)| most >= size).or(Some((size, row)));
        }
        if matches!(input.origin, Origin::Pipe(_)) && reader.is_within_a_line() {
            let advice = "End it with a line break, or run the export with --from";
            bail!("line {} has no end, so the export may have broken off. {advice}", reader.line());
        }
        let may_be_empty = !self.replace || self.allow_empty;
        let name = &input.relation.name;
        ensure!(
            longest.is_some() || may_be_empty,
            "it has no rows, as after a failed export. To empty `{name}`, give --allow-empty"
        );
        if let Some(warning) = reader.warning() {
            ensure!(!self.replace, "{warning}. While that is in doubt, nothing is replaced");
            bar.suspend(|| tell!("warning: {}: {warning}", input.origin));
        }
        Ok((bytes, longest))
    }

    fn write(&self, inputs: &[Input], sink: &mut Sink) -> Result<u64> {
        let bar = progress(inputs, "writing")?;
        // No part can be taken back. So a row that is too long for a proxy is to be refused with the first, and comes again in its turn.
        let longest = inputs.iter().filter_map(|input| Some((input.longest.as_ref()?, &input.relation)));
        if let Some(((_, row), relation)) = longest.max_by_key(|((size, _), _)| size).filter(|_| sink.has_parts()) {
            sink.insert(relation, row.clone())?;
        }
        for input in inputs {
            let columns = input.columns();
            let mut reader = input.reader(&columns, &bar)?;
            while let Some(values) = reader.next_row()? {
                sink.insert(&input.relation, input.row(&values)?)?;
                if !self.replace && sink.is_half_full() {
                    sink.commit(None)?;
                }
            }
        }
        sink.commit(None)?;
        Ok(sink.flush()?)
    }
}

impl Input<'_> {
    /// Those of `--where`, as a write has them.
    fn conditions(&self) -> Vec<(String, serde_json::Value)> {
        let mut values = self.leading.clone();
        read_json_texts(&mut values, &self.relation.json_columns());
        self.relation.columns.iter().map(|column| column.name.clone()).zip(values).collect()
    }

    /// A row as a sink takes it.
    fn row(&self, values: &[Value]) -> Result<Row> {
        let mut row = json_row(values);
        for (value, column) in row.iter_mut().zip(&self.relation.columns).filter(|(_, it)| it.kind == ColumnType::Json)
        {
            *value = column.parse(value.as_str().unwrap_or_default().as_bytes())?;
        }
        Ok(row)
    }

    fn columns(&self) -> Vec<Column<'_>> {
        let kind = |kind| if kind == ColumnType::Number { Type::Number } else { Type::Symbol };
        let columns = self.relation.columns.iter().map(|column| {
            let default =
                column.default.as_ref().and_then(|it| it.as_str().map(Into::into).or(it.as_i64().map(Into::into)));
            Column { name: &column.name, kind: kind(column.kind), default }
        });
        columns.collect()
    }

    fn reader<'a>(&'a self, columns: &'a [Column], bar: &ProgressBar) -> io::Result<RowReader<'a>> {
        (&self.copy).rewind()?;
        Ok(RowReader::new(bar.wrap_read(&self.copy), columns, self.syntax, self.header)
            .with_other_columns(&self.other_columns))
    }
}

/// On a terminal it shows how far the reading has come.
fn progress(inputs: &[Input], doing: &'static str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
    Ok(ProgressBar::new(bytes_of(inputs)?).with_style(style).with_message(doing))
}

fn bytes_of(inputs: &[Input]) -> io::Result<u64> {
    inputs.iter().map(|input| Ok(input.copy.metadata()?.len())).sum()
}

fn parse_condition(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(column, value)| (column.into(), value.into())).ok_or("write it as in account=acme")
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"\\t" => Ok(b'\t'),
        b"\"" | b"\r" | b"\n" => Err("a quote or a line break cannot separate columns"),
        &[byte] => Ok(byte),
        _ => Err("give one ASCII character, or \\t"),
    }
}
