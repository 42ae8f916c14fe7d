//! The files by which a replica remembers that its snapshot had [`Suspects`].
//!
//! One lists them for the operator, who removes it, and one beside that counts the missing rows. The others are empty. One is named for its [`Trust`], and stays until the
//! other replicas have confirmed its rows. One says that it has been examined for what the repair changes, and one that an epoch may have to end for that.

use std::io;

use cutwater_rows::Value;
use cutwater_topology::RelationTable;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::LogFiles;
use crate::heap::{Fate, RUN_BYTES, Suspects};

/// What the names of all begin with.
pub(super) const PREFIX: &str = "suspect-rows.";
const EXAMINED: &str = "examined";
/// An index follows.
const CHANGED: &str = "changed-at-";

/// How far a replica's rows can be trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Trust {
    /// It is known to lack some.
    Lacking,
    Suspect,
    #[default]
    Sound,
}

impl Trust {
    pub(crate) fn after(suspects: &Suspects) -> Trust {
        if suspects.lacking.is_empty() { Trust::Suspect } else { Trust::Lacking }
    }
}

impl LogFiles {
    /// Writes them, and says so.
    pub(crate) fn note_suspects(&self, suspects: &Suspects, table: &RelationTable) -> io::Result<()> {
        self.disk.open(&self.mark(Trust::after(suspects)))?;
        self.note_change(suspects.change_rows().then_some(0))?;
        let name = self.suspect_file("jsonl");
        tracing::error!(
            "{}: version 0.6.0 may have ignored deletes of some rows, which {name} in this node's folder lists. See \"Rows \
             that 0.6.0 failed to delete\" in docs/upgrading.md",
            self.log
        );
        if suspects.has_struck {
            let log = &self.log;
            tracing::error!("{log}: version 0.6.0 may have removed rows that nobody deleted. Load the source afresh");
        }
        for (&index, rows) in &suspects.lacking {
            let relation = table.get(index).map_or_else(|| index.to_string(), |it| it.name.to_string());
            tracing::error!("{}: at least {rows} rows of {relation} could not be put back at this replica", self.log);
        }
        if let Err(error) = self.list_suspects(&name, suspects, table) {
            tracing::error!("{name} is incomplete: {error}");
        }
        Ok(())
    }

    fn list_suspects(&self, name: &str, suspects: &Suspects, table: &RelationTable) -> io::Result<()> {
        let count = self.disk.create(&self.suspect_file("missing"))?;
        count.append(&suspects.lacking.values().sum::<u64>().to_le_bytes())?;
        count.sync()?;
        let (file, mut lines) = (self.disk.create(name)?, String::new());
        let write = |lines: &mut String| {
            self.disk.check_room_to_compact(lines.len() as u64)?;
            file.append(std::mem::take(lines).as_bytes())
        };
        suspects.iter().try_for_each(|(index, row, fate)| {
            let (relation, row) = match table.get(index) {
                Some(it) => (json!(it.name), Vec::from_iter(it.arity().values_of(row).map(to_json))),
                None => (json!(index), Vec::from_iter(row.values().map(to_json))),
            };
            let (dropped, missing) = (fate == Fate::Dropped, fate == Fate::Missing);
            lines +=
                &format!("{}\n", json!({"relation": relation, "row": row, "dropped": dropped, "missing": missing}));
            if lines.len() >= RUN_BYTES { write(&mut lines) } else { Ok(()) }
        })?;
        write(&mut lines).and_then(|()| file.sync())
    }

    /// How many rows a repair has found missing, until the operator removes its list. The snapshot may have been replaced since.
    pub(crate) fn noted_missing(&self) -> io::Result<Option<u64>> {
        let ([list, count], names) =
            (["jsonl", "missing"].map(|end| self.suspect_file(end)), self.disk.list_prefixed(&self.suspect_file(""))?);
        if !names.contains(&list) || !names.contains(&count) {
            return Ok(None);
        }
        let bytes = self.disk.open(&count)?.read(0, size_of::<u64>()).ok();
        Ok(bytes.and_then(|bytes| Some(u64::from_le_bytes(*bytes.first_chunk()?))))
    }

    /// It is sound unless it has had suspects, and has yet to be confirmed.
    pub(crate) fn trust(&self) -> io::Result<Trust> {
        let names = self.disk.list_prefixed(&self.suspect_file(""))?;
        Ok([Trust::Lacking, Trust::Suspect].into_iter().find(|&it| names.contains(&self.mark(it))).unwrap_or_default())
    }

    pub(crate) fn end_suspicion(&self) -> io::Result<()> {
        [Trust::Suspect, Trust::Lacking].into_iter().try_for_each(|it| self.disk.remove(&self.mark(it)))
    }

    fn mark(&self, trust: Trust) -> String {
        self.suspect_file(if trust == Trust::Lacking { "lacking" } else { "unconfirmed" })
    }

    pub(crate) fn has_listed_suspects(&self) -> io::Result<bool> {
        Ok(self.disk.list_prefixed(&self.suspect_file(""))?.contains(&self.suspect_file("jsonl")))
    }

    /// Notes the index of the first entry after which its rows may differ from those that it has served, or that there is none.
    pub(crate) fn note_change(&self, first: Option<u64>) -> io::Result<()> {
        if let Some(index) = first {
            self.disk.open(&self.suspect_file(&format!("{CHANGED}{index}")))?;
            self.disk.sync_names()?;
        }
        self.disk.open(&self.suspect_file(EXAMINED))?;
        self.disk.sync_names()
    }

    /// Whether either has ever been noted.
    pub(crate) fn is_examined(&self) -> io::Result<bool> {
        Ok(self.disk.list_prefixed(&self.suspect_file(""))?.contains(&self.suspect_file(EXAMINED)))
    }

    pub(crate) fn first_change(&self) -> io::Result<Option<u64>> {
        let start = self.suspect_file(CHANGED);
        Ok(self
            .disk
            .list_prefixed(&self.suspect_file(""))?
            .iter()
            .filter_map(|name| name.strip_prefix(&start)?.parse().ok())
            .min())
    }

    pub(crate) fn forget_changes(&self) -> io::Result<()> {
        let start = self.suspect_file(CHANGED);
        self.disk
            .list_prefixed(&self.suspect_file(""))?
            .iter()
            .filter(|name| name.starts_with(&start))
            .try_for_each(|name| self.disk.remove(name))
    }

    fn suspect_file(&self, end: &str) -> String {
        format!("{PREFIX}{}.{end}", self.log)
    }
}

fn to_json(value: Value<'_>) -> serde_json::Value {
    if let Value::Number(number) = value { number.into() } else { value.to_string().into() }
}
