//! The feed's checkpoint: an LSN, a checksum of each table's definition, and what shows that Postgres goes on from there.
//!
//! ```text
//! 0/16B3748 9f2c01aa 5be07731 values=77d01c3e catalog=8d1f03c2a47be610 last=0/16B3510:731:852481805125000 earlier=0/16B3540
//! ```
//!
//! The checksums let a feed that starts again tell that a table was changed, or replaced, while it was away. Version 0.2.0
//! wrote nothing after them, so its checkpoints show no continuity, and lead to a snapshot. Versions up to 0.5.0 wrote
//! no `values`, and their checksums and fingerprint cover the columns that are not fed too.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result, bail, ensure};

use super::{RESNAPSHOT, connection::Lsn, table::Table};

/// How many LSNs before its own a checkpoint keeps. Postgres saves a slot only now and then, so a restart takes it back.
const EARLIER_LSNS: usize = 16;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Checkpoint {
    pub(super) lsn: Lsn,
    checksums: Vec<u32>,
    /// A checksum of how the tables' values become the relations'. If that changes, old rows would differ from new ones.
    values: Option<u32>,
    /// The [fingerprint](super::fingerprint) of the catalog.
    pub(super) catalog: Option<String>,
    /// The latest transaction that the stream has sent, if there was one since the snapshot.
    pub(super) last: Option<Commit>,
    /// The LSNs of the latest checkpoints since that transaction, or since the snapshot.
    pub(super) earlier: Vec<Lsn>,
    /// In the checkpoint of a part, the transaction of which it is one.
    pub(super) partial: Option<Commit>,
}

/// What tells a transaction from any in another history of the same database.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Commit {
    /// Where its commit record begins.
    pub(super) lsn: Lsn,
    pub(super) xid: u32,
    /// In microseconds.
    pub(super) time: i64,
}

impl Checkpoint {
    /// That of a snapshot.
    pub(super) fn new(lsn: Lsn, tables: &[Table], catalog: String) -> Checkpoint {
        Checkpoint::at(lsn).of(tables, catalog)
    }

    /// The same place in the log, with these tables and this fingerprint.
    pub(super) fn of(self, tables: &[Table], catalog: String) -> Checkpoint {
        let checksums = tables.iter().map(Table::checksum).collect();
        Checkpoint { checksums, values: Some(checksum_of_values(tables)), catalog: Some(catalog), ..self }
    }

    /// Whether it is of a version up to 0.5.0.
    pub(super) fn covers_all_columns(&self) -> bool {
        self.values.is_none()
    }

    /// Whether the source's rows are known to have been made as these tables would make them.
    pub(super) fn has_values_of(&self, tables: &[Table]) -> bool {
        self.values.map_or(tables.iter().all(Table::has_only_plain_values), |it| it == checksum_of_values(tables))
    }

    fn at(lsn: Lsn) -> Checkpoint {
        let (checksums, earlier) = (Vec::new(), Vec::new());
        Checkpoint { lsn, checksums, values: None, catalog: None, last: None, earlier, partial: None }
    }

    pub(super) fn parse(text: &str) -> Result<Checkpoint> {
        let checkpoint = text.parse().ok();
        checkpoint.with_context(|| {
            format!("this source was fed from elsewhere, up to {text:?}; to replace that, {RESNAPSHOT}")
        })
    }

    /// Moves it to the end of its partial transaction.
    pub(super) fn complete(&mut self, end: Lsn) {
        (self.lsn, self.last) = (end, self.partial.take());
        self.earlier.clear();
    }

    /// Moves it over log that has no change of the tables.
    pub(super) fn advance(&mut self, lsn: Lsn) {
        self.earlier.push(std::mem::replace(&mut self.lsn, lsn));
        self.earlier.drain(..self.earlier.len().saturating_sub(EARLIER_LSNS));
    }

    /// Fails unless these are the tables that the source holds.
    pub(super) fn check_tables(&self, tables: &[Table]) -> Result<()> {
        for table in tables {
            let (name, is_known) = (&table.definition.name, self.has_table(table));
            ensure!(
                is_known,
                "table {name} has changed since the snapshot, or was not in it with these columns; {RESNAPSHOT}"
            );
        }
        ensure!(tables.len() == self.checksums.len(), "the snapshot had more tables than these; {RESNAPSHOT}");
        Ok(())
    }

    /// Whether the snapshot had this table, with these columns.
    pub(super) fn has_table(&self, table: &Table) -> bool {
        let checksum = if self.covers_all_columns() { table.checksum_of_all_columns() } else { table.checksum() };
        self.checksums.contains(&checksum)
    }
}

/// The order of the tables does not matter.
fn checksum_of_values(tables: &[Table]) -> u32 {
    tables.iter().map(Table::checksum_of_values).fold(0, u32::wrapping_add)
}

impl FromStr for Checkpoint {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Checkpoint> {
        let mut words = text.split(' ');
        let mut checkpoint = Checkpoint::at(words.next().unwrap_or_default().parse()?);
        for word in words {
            match word.split_once('=') {
                None => checkpoint.checksums.push(u32::from_str_radix(word, 16)?),
                Some(("values", value)) => checkpoint.values = Some(u32::from_str_radix(value, 16)?),
                Some(("catalog", value)) => checkpoint.catalog = Some(value.into()),
                Some(("last", value)) => checkpoint.last = Some(value.parse()?),
                Some(("earlier", value)) => checkpoint.earlier.push(value.parse()?),
                Some(("partial", value)) => checkpoint.partial = Some(value.parse()?),
                Some((name, _)) => bail!("a checkpoint has no `{name}`"),
            }
        }
        Ok(checkpoint)
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lsn.fmt(f)?;
        self.checksums.iter().try_for_each(|checksum| write!(f, " {checksum:08x}"))?;
        self.values.iter().try_for_each(|values| write!(f, " values={values:08x}"))?;
        self.catalog.iter().try_for_each(|catalog| write!(f, " catalog={catalog}"))?;
        self.last.iter().try_for_each(|commit| write!(f, " last={commit}"))?;
        self.earlier.iter().try_for_each(|lsn| write!(f, " earlier={lsn}"))?;
        self.partial.iter().try_for_each(|commit| write!(f, " partial={commit}"))
    }
}

impl FromStr for Commit {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Commit> {
        let [lsn, xid, time] = Vec::from_iter(text.split(':'))[..] else { bail!("{text:?} is no commit") };
        Ok(Commit { lsn: lsn.parse()?, xid: xid.parse()?, time: time.parse()? })
    }
}

impl fmt::Display for Commit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.lsn, self.xid, self.time)
    }
}
