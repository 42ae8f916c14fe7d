//! Fills an empty heap with the rows of a snapshot.

use std::{collections::BTreeMap, io, sync::Arc};

use super::{
    Contents, Fate, Heap, Hidden, LOOKUP_BATCH, RUN_BYTES, SMALL_SEGMENT_BYTES, SMALL_SEGMENTS, Segment, Suspects,
    Table, TableId,
    segment::{SEGMENT_BLOCKS, records},
    segments::RowId,
};

/// A heap that has only some of its snapshot's rows.
pub(crate) struct Loader {
    heap: Heap,
    /// How many rows of each table are yet to come.
    unseen: BTreeMap<TableId, u64>,
    /// That of the rows which have given way to later ones.
    dropped_digest: u64,
    /// The first oversized segment and all after it, as the snapshot has them.
    disordered: Vec<Segment>,
    hidden: Hidden,
    suspects: Suspects,
}

impl Loader {
    pub(crate) fn new(mut heap: Heap, contents: &Contents) -> Loader {
        heap.tables = contents.tables.iter().map(|(&id, (key, rows))| (id, Table::new(key.as_ref(), *rows))).collect();
        let unseen = contents.tables.iter().map(|(&id, &(_, rows))| (id, rows)).collect();
        let (disordered, hidden, suspects) = Default::default();
        Loader { heap, unseen, dropped_digest: 0, disordered, hidden, suspects }
    }

    /// Copies in some records.
    pub(crate) fn copy(&mut self, bytes: &[u8]) -> io::Result<()> {
        let ids = Vec::from_iter(records(bytes).map(|(table, row, _)| self.heap.segments.append(table, row)));
        self.index_all(bytes, ids.into_iter())?;
        self.heap.tidy(0)
    }

    /// Takes some rows that were hidden at another replica.
    pub(crate) fn add_hidden(&mut self, hidden: Hidden) {
        self.hidden.0.extend(hidden.0);
    }

    /// Takes the rows of a segment where they lie, unless it is oversized.
    pub(crate) fn adopt(&mut self, mut segment: Segment) -> io::Result<()> {
        if segment.is_oversized() || !self.disordered.is_empty() {
            self.disordered.push(segment.clone());
        }
        if segment.is_oversized() {
            let runs = Arc::new(segment).runs(RUN_BYTES);
            let mut runs = runs.take_while(|run| !run.as_ref().is_ok_and(|run| run.is_hidden()));
            return runs.try_for_each(|run| self.copy(&run?.records));
        }
        // Only the sum can be trusted, as version 0.6.0 may have counted a row as gone twice, even to below zero.
        let bytes = segment.live_bytes.wrapping_add(segment.dead_bytes);
        (segment.live_bytes, segment.dead_bytes) = (bytes, 0);
        let (number, mut found) = (self.heap.segments.add(segment), 0);
        for run in self.heap.segments.get(number).clone().runs(RUN_BYTES) {
            let run = run?;
            found += run.records.len() as u64;
            self.index_all(&run.records, run.places.iter().map(|&place| RowId::new(number, place)))?;
        }
        self.heap.segments.count_as_dead(number, bytes - found);
        Ok(())
    }

    /// The rows that it has been given, be they all or not.
    pub(crate) fn into_heap(self) -> Heap {
        self.heap
    }

    /// [Repairs](super::repair) the rows. Gives nothing if they do not come to the snapshot's digest, and no hidden ones explain it.
    pub(crate) fn finish(self, digest: u64) -> io::Result<Option<(Heap, Suspects)>> {
        let Loader { mut heap, unseen, dropped_digest, disordered, mut hidden, mut suspects } = self;
        for (at, segment) in disordered.iter().enumerate() {
            let mut next = Some(SEGMENT_BLOCKS);
            while let Some(block) = next {
                next = hidden.add(&segment.run(block, RUN_BYTES)?, &disordered[at + 1..])?;
            }
        }
        suspects.has_struck = heap.digest.wrapping_add(dropped_digest).wrapping_add(hidden.digest()) != digest;
        if suspects.has_struck && hidden.0.is_empty() {
            return Ok(None);
        }
        suspects.repair(&mut heap, &hidden, &unseen)?;
        let small = heap.segments.iter().filter(|(_, segment)| segment.size() < SMALL_SEGMENT_BYTES);
        let small = Vec::from_iter(small.map(|(number, _)| (number, 0)));
        if small.len() > SMALL_SEGMENTS {
            heap.cleaning = small;
        }
        Ok(Some((heap, suspects)))
    }

    fn index_all(&mut self, bytes: &[u8], ids: impl Iterator<Item = RowId>) -> io::Result<()> {
        let Loader { heap: Heap { tables, segments, digest, .. }, unseen, dropped_digest, suspects, .. } = self;
        let (rows, mut hashes) = (Vec::from_iter(records(bytes).zip(ids)), Vec::new());
        for batch in rows.chunk_by(|one, other| one.0.0 == other.0.0).flat_map(|same| same.chunks(LOOKUP_BATCH)) {
            let table = tables.get_mut(&batch[0].0.0).expect("a snapshot lists the tables of its rows");
            unseen.entry(batch[0].0.0).and_modify(|rows| *rows = rows.saturating_sub(batch.len() as u64));
            hashes.splice(.., batch.iter().map(|&((_, row, _), _)| table.hash(row)));
            table.index.touch(hashes.iter().copied());
            for (&((table_id, row, _), id), &hash) in batch.iter().zip(&hashes) {
                *digest = digest.wrapping_add(table_id.digest(row));
                let Some((earlier, record)) = table.find(segments, hash, row, <[u8]>::to_vec)? else {
                    table.index.insert(hash, id);
                    table.rows += 1;
                    continue;
                };
                table.index.replace(hash, earlier, id);
                segments.remove(earlier, record.len());
                let gone = super::digest_of(&record);
                (*digest, *dropped_digest) = (digest.wrapping_sub(gone), dropped_digest.wrapping_add(gone));
                suspects.add(Fate::Dropped, &record);
            }
        }
        Ok(())
    }
}
