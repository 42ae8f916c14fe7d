//! Repairs the rows that version 0.6.0 has left in disorder.
//!
//! That version could let a segment outgrow its ids. Each further row, a *hidden* one, then had the id of its *twin* in a later segment.
//!
//! - A delete of a hidden row was ignored. Nothing shows that, so the row stays, as one of the [`Suspects`].
//! - An insert gave its key a second row. The later of the two is kept.
//! - Clearing its relation left it, and *struck* the twin: marked it as dead, of whatever relation it was.
//!
//! The tables' counts stayed right through a clearing. So they tell which tables were cleared, and how many rows of each were struck.

use std::{collections::BTreeMap, io};

use cutwater_rows::{Row, Sign};

use super::{
    Heap, RUN_BYTES, Segment, TableId,
    segment::{BLOCK_ROWS, Run, SEGMENT_BLOCKS, records},
};

/// Some hidden rows, each with its twin if that is dead.
#[derive(Default)]
pub(crate) struct Hidden(pub(crate) Vec<u8>);

impl Hidden {
    /// Adds the first blocks of a [hidden](Run::is_hidden) run, given the segments after its own. Gives the block to go on from.
    pub(crate) fn add(&mut self, run: &Run, later: &[Segment]) -> io::Result<Option<usize>> {
        let (rows, limit) = (Vec::from_iter(run.places.iter().zip(records(&run.records))), self.0.len() + RUN_BYTES);
        for same in rows.chunk_by(|one, other| one.0 / BLOCK_ROWS == other.0 / BLOCK_ROWS) {
            let block = same[0].0 / BLOCK_ROWS;
            if self.0.len() >= limit {
                return Ok(Some(block));
            }
            let twins = later.get(block / SEGMENT_BLOCKS - 1).map(|it| it.dead_records(block % SEGMENT_BLOCKS));
            let twins = twins.transpose()?.unwrap_or_default();
            for (place, (.., record)) in same {
                postcard::to_io(&(record, &twins[*place % BLOCK_ROWS]), &mut self.0).expect("bytes can be encoded");
            }
        }
        Ok(run.next)
    }

    pub(super) fn digest(&self) -> u64 {
        self.iter().fold(0, |sum, ((table, row, _), _)| sum.wrapping_add(table.digest(row)))
    }

    fn iter(&self) -> impl Iterator<Item = (Record<'_>, Option<Record<'_>>)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let ((own, twin), after) = postcard::take_from_bytes::<(&[u8], &[u8])>(rest).ok()?;
            rest = after;
            Some((records(own).next()?, records(twin).next()))
        })
    }
}

type Record<'a> = (TableId, Row<'a>, &'a [u8]);

/// What a repair has made of a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    /// It has given way to a later one, or its relation was cleared.
    Dropped,
    /// It stays, and may have been deleted.
    Kept,
    /// It stays dead, and may never have been deleted.
    Missing,
}

/// The rows of a snapshot that version 0.6.0 may have got wrong.
#[derive(Default)]
pub(crate) struct Suspects {
    records: BTreeMap<Fate, Vec<u8>>,
    /// Whether any may have been struck.
    pub(crate) has_struck: bool,
    /// At least so many rows of these relations were struck, and are not back.
    pub(crate) lacking: BTreeMap<usize, u64>,
}

impl Suspects {
    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Whether the heap has other rows than that version had.
    pub(crate) fn change_rows(&self) -> bool {
        self.has_struck || self.records.contains_key(&Fate::Dropped)
    }

    /// Each with its relation.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (usize, Row<'_>, Fate)> {
        let each = self.records.iter();
        each.flat_map(|(&fate, bytes)| records(bytes).map(move |(table, row, _)| (table.relation(), row, fate)))
    }

    pub(super) fn add(&mut self, fate: Fate, record: &[u8]) {
        self.records.entry(fate).or_default().extend_from_slice(record);
    }

    /// Completes a heap that has all live rows but the hidden ones. Each table's count is above those by so many `unseen` rows.
    pub(super) fn repair(
        &mut self,
        heap: &mut Heap,
        hidden: &Hidden,
        unseen: &BTreeMap<TableId, u64>,
    ) -> io::Result<()> {
        let unseen = |table| unseen.get(&table).copied().unwrap_or(0);
        let (rows, mut hidden_rows) = (Vec::from_iter(hidden.iter().map(|(own, _)| own.2)), BTreeMap::new());
        // Any other row with a hidden row's key came after it, or it would have been replaced.
        for (table, row, record) in rows.into_iter().rev().flat_map(records) {
            *hidden_rows.entry(table).or_insert(0) += 1;
            let stays = unseen(table) > 0 && insert_if_absent(heap, table, row)?;
            self.add(if stays { Fate::Kept } else { Fate::Dropped }, record);
        }
        if !self.has_struck {
            return Ok(());
        }
        let hidden_rows = |table| hidden_rows.get(&table).copied().unwrap_or(0);
        // Each with whether the table of its hidden row shows that it was cleared.
        let mut twins = BTreeMap::from_iter(heap.tables.keys().map(|&table| (table, Vec::new())));
        for ((other, ..), twin) in hidden.iter() {
            if let Some((table, row, record)) = twin
                && unseen(table) > 0
                && is_absent(heap, table, row)?
            {
                twins.entry(table).or_default().push((row, record, unseen(other) < hidden_rows(other)));
            }
        }
        for (table, twins) in twins {
            let mut lacking = unseen(table).saturating_sub(hidden_rows(table));
            // If there are more, some were rightly deleted, and nothing tells which.
            let are_known = twins.iter().filter(|&&(.., was_cleared)| was_cleared).count() as u64 == lacking;
            for (row, record, was_cleared) in twins.into_iter().rev() {
                let is_back = are_known && was_cleared && insert_if_absent(heap, table, row)?;
                self.add(if is_back { Fate::Kept } else { Fate::Missing }, record);
                lacking -= u64::from(is_back);
            }
            if lacking > 0 {
                *self.lacking.entry(table.relation()).or_default() += lacking;
            }
        }
        Ok(())
    }
}

/// Whether no row has this one's key.
fn is_absent(heap: &mut Heap, id: TableId, row: Row<'_>) -> io::Result<bool> {
    let table = heap.tables.get_mut(&id).expect("a table that has a count");
    let hash = table.hash(row);
    Ok(table.find(&mut heap.segments, hash, row, |_| ())?.is_none())
}

fn insert_if_absent(heap: &mut Heap, id: TableId, row: Row<'_>) -> io::Result<bool> {
    if !is_absent(heap, id, row)? {
        return Ok(false);
    }
    let key = heap.tables[&id].key.clone();
    heap.change((id.relation(), key.as_ref()), Sign::Insert, row, |_, _| {})?;
    heap.tidy(0).map(|()| true)
}
