//! The fingerprint: a digest of the rows of the catalog on which it depends that the stream has every change of the tables.
//!
//! The stream is silent when a table is replaced, rewritten or out of the publication, or a label of an enum is renamed.
//! So the fingerprint is taken within the snapshot, is kept in the checkpoint, and is taken again before each write leaves.
//! It has the rows' `xmin`, so a change that has been undone still shows, and one that is equal now was equal all along.

use std::{thread, time::Duration};

use anyhow::{Result, bail, ensure};

use super::{
    connection::{Connection, literal},
    table::Table,
};

const QUERY: &str = include_str!("fingerprint.sql");
/// The pause while a transaction is changing one of the rows.
const POLL_EVERY: Duration = Duration::from_millis(50);
/// After so many pauses the stream is given up. If it counts as a synchronous standby, that transaction waits for it.
const STREAMING_POLLS: u32 = 20;

/// Takes the fingerprint of some tables, on the connections for which it has been [prepared](prepare).
#[derive(Clone)]
pub(super) struct Fingerprinter {
    statement: String,
}

/// Is called once for each connection.
pub(super) fn prepare(sql: &mut Connection) -> Result<()> {
    sql.execute(&format!("PREPARE fingerprint (name, oid[], int2[]) AS {QUERY}"))
}

impl Fingerprinter {
    pub(super) fn new(publication: &str, tables: &[Table]) -> Fingerprinter {
        let (mut oids, mut numbers) = (Vec::new(), Vec::new());
        for Table { definition, places, .. } in tables {
            oids.extend(places.iter().map(|_| definition.oid.to_string()));
            numbers.extend(places.iter().map(|&place| definition.columns[place].number.to_string()));
        }
        let (publication, oids, numbers) = (literal(publication), oids.join(","), numbers.join(","));
        Fingerprinter { statement: format!("EXECUTE fingerprint ({publication}, '{{{oids}}}', '{{{numbers}}}')") }
    }

    /// The fingerprint as the connection sees the catalog.
    pub(super) fn take(&self, sql: &mut Connection) -> Result<String> {
        self.query(sql).map(|(fingerprint, _)| fingerprint)
    }

    /// Fails unless it has been this one up to every commit that the stream has sent so far.
    ///
    /// A commit is streamed before other sessions see it, so this waits a while for a transaction that is changing the rows.
    pub(super) fn verify(&self, sql: &mut Connection, expected: &str) -> Result<()> {
        for _ in 0..STREAMING_POLLS {
            let (fingerprint, is_changing) = self.query(sql)?;
            ensure!(fingerprint == expected, "a table, one of its types or the publication has been altered");
            if !is_changing {
                return Ok(());
            }
            thread::sleep(POLL_EVERY);
        }
        bail!("a table, one of its types or the publication was being altered")
    }

    /// Waits until no transaction is changing the rows.
    pub(super) fn await_writers(&self, sql: &mut Connection) -> Result<()> {
        let mut is_changing = || self.query(sql).map(|(_, is_changing)| is_changing);
        if is_changing()? {
            tracing::warn!("waiting for a transaction that alters a table, one of its types or the publication");
            while is_changing()? {
                thread::sleep(POLL_EVERY);
            }
        }
        Ok(())
    }

    fn query(&self, sql: &mut Connection) -> Result<(String, bool)> {
        let [fingerprint, is_changing, unstable] = sql.query(&self.statement)?.remove(0);
        ensure!(
            unstable.is_empty(),
            "the text of a `{unstable}` changes with the name of what it refers to, so such a column cannot be fed"
        );
        Ok((fingerprint, is_changing == "t"))
    }
}
