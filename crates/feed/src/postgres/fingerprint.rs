//! The fingerprint: a digest of the rows of the catalog on which it depends that the stream has every change of the tables.
//!
//! The stream is silent when a table is replaced, rewritten or out of the publication, or a label of an enum is renamed.
//! So the fingerprint is taken within the snapshot, is kept in the checkpoint, and is taken again before each write leaves.
//! It has the rows' `xmin`, so a change that has been undone still shows, and one that is equal now was equal all along.
//!
//! Postgres streams a commit before other sessions see it: for a moment, or for as long as it waits for a synchronous standby,
//! and a failover may then undo it. So a write also waits until its transactions can be seen.

use std::{
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use super::{
    connection::{Connection, literal},
    table::Table,
};

const QUERY: &str = include_str!("fingerprint.sql");
/// The shortest and the longest pause while a transaction is waited for.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// After so long the stream is given up. If it counts as a synchronous standby, that transaction waits for it.
const STREAMING_WAIT: Duration = Duration::from_secs(1);
const AWAITED: &str = "a transaction that waits for a standby, or alters a table, one of its types or the publication";
const UNPOISONED: &str = "nothing panics while it holds the commits";

/// Takes the fingerprint of some tables, on the connections for which it has been [prepared](prepare).
#[derive(Clone)]
pub(super) struct Fingerprinter {
    arguments: String,
    /// The ids of the transactions that have been streamed, and not yet been found visible.
    unseen: Arc<Mutex<Vec<u32>>>,
}

/// The answer to one query.
struct Reading {
    fingerprint: String,
    /// Whether a transaction is changing the rows.
    is_changing: bool,
    /// A `pg_snapshot`, unless the feed may not wait for commits.
    snapshot: String,
}

/// Is called once for each connection.
pub(super) fn prepare(sql: &mut Connection) -> Result<()> {
    sql.execute(&format!("PREPARE fingerprint (name, oid[], int2[], oid[], text[], bool) AS {QUERY}"))
}

impl Fingerprinter {
    pub(super) fn new(publication: &str, tables: &[Table]) -> Fingerprinter {
        let [mut oids, mut numbers, mut lacking, mut names] = [const { Vec::new() }; 4];
        for table in tables {
            oids.extend(table.attributes().map(|_| table.definition.oid.to_string()));
            numbers.extend(table.attributes().map(|attribute| attribute.number.to_string()));
            lacking.extend(table.left_out.iter().map(|_| table.definition.oid.to_string()));
            names.extend(table.left_out.iter().map(|name| format!("\"{}\"", name.to_ascii_lowercase())));
        }
        let arrays = [oids, numbers, lacking, names].map(|elements| literal(&format!("{{{}}}", elements.join(","))));
        Fingerprinter { arguments: format!("{}, {}", literal(publication), arrays.join(", ")), unseen: Arc::default() }
    }

    /// The fingerprint as the connection sees the catalog.
    pub(super) fn take(&self, sql: &mut Connection) -> Result<String> {
        Ok(self.query(sql, false)?.fingerprint)
    }

    /// The same with the columns that are not fed, which is what the checkpoints of versions up to 0.5.0 have.
    pub(super) fn take_with_all_columns(&self, sql: &mut Connection) -> Result<String> {
        Ok(self.query(sql, true)?.fingerprint)
    }

    /// Is called before the sink is given that commit.
    pub(super) fn note_commit(&self, xid: u32) {
        self.unseen.lock().expect(UNPOISONED).push(xid);
    }

    /// Fails unless every commit that the stream has sent so far can be seen, and the fingerprint has been this one up to there.
    pub(super) fn verify(&self, sql: &mut Connection, expected: &str) -> Result<()> {
        let began = Instant::now();
        self.settle(sql, |fingerprint, is_settled| {
            ensure!(fingerprint == expected, "a table, one of its types or the publication has been altered");
            ensure!(is_settled || began.elapsed() < STREAMING_WAIT, "there was {AWAITED}");
            Ok(())
        })
    }

    /// Waits for what [`Fingerprinter::verify`] has given up on.
    pub(super) fn await_transactions(&self, sql: &mut Connection) -> Result<()> {
        let mut has_warned = false;
        self.settle(sql, |_, is_settled| {
            if !is_settled && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("waiting for {AWAITED}");
            }
            Ok(())
        })
    }

    /// Takes the fingerprint until nothing is changing it, and the commits that were noted before can be seen.
    fn settle(&self, sql: &mut Connection, mut check: impl FnMut(&str, bool) -> Result<()>) -> Result<()> {
        let (commits, mut pause) = (self.unseen.lock().expect(UNPOISONED).clone(), FIRST_PAUSE);
        loop {
            let Reading { fingerprint, is_changing, snapshot } = self.query(sql, false)?;
            let is_settled = !is_changing && (snapshot.is_empty() || sees_all(&snapshot, &commits)?);
            check(&fingerprint, is_settled)?;
            if is_settled {
                let mut unseen = self.unseen.lock().expect(UNPOISONED);
                // Another thread may have been quicker.
                if unseen.starts_with(&commits) {
                    unseen.drain(..commits.len());
                }
                return Ok(());
            }
            thread::sleep(pause);
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    fn query(&self, sql: &mut Connection, all_columns: bool) -> Result<Reading> {
        let statement = format!("EXECUTE fingerprint ({}, {all_columns})", self.arguments);
        let [fingerprint, is_changing, unstable, snapshot] = sql.query(&statement)?.remove(0);
        ensure!(
            unstable.is_empty(),
            "the text of a `{unstable}` changes with the name of what it refers to, so such a column cannot be fed"
        );
        Ok(Reading { fingerprint, is_changing: is_changing == "t", snapshot })
    }
}

/// Whether a snapshot, written as `OLDEST:NEXT:RUNNING,…`, sees these transactions. The stream has only 32 bits of an id.
fn sees_all(snapshot: &str, commits: &[u32]) -> Result<bool> {
    let ids = snapshot.split([':', ',']).filter(|id| !id.is_empty()).map(|id| id.parse::<u64>().map(|id| id as u32));
    let ids = ids.collect::<Result<Vec<u32>, _>>()?;
    let ([_, next], running) = ids.split_first_chunk().context("Postgres has sent no snapshot")?;
    Ok(commits.iter().all(|id| id.wrapping_sub(*next).cast_signed() < 0 && !running.contains(id)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_is_seen_if_it_is_before_the_next_id_and_not_running_also_as_ids_wrap_around() {
        let seen = |id| sees_all("4294967294:4294967301:4294967294,4294967299", &[id]).unwrap();
        assert_eq!([u32::MAX - 1, u32::MAX, 3, 4, 5, 6].map(seen), [false, true, false, true, false, false]);
        assert!(sees_all("7:7:", &[6]).unwrap());
    }
}
