//! Fills an empty heap with the rows of a snapshot.
//!
//! A source takes no write until that is done. So threads read and hash a segment's runs, and then fill the parts of its tables' indexes.
//! Only the few rows whose hash another has too are compared, one by one.

use std::{collections::BTreeMap, hash::BuildHasher, io, sync::Arc};

use cutwater_store::parallel::{Parallelism, parallel_map};

use super::{
    Contents, Fate, Heap, Hidden, RUN_BYTES, SMALL_SEGMENT_BYTES, SMALL_SEGMENTS, Segment, Suspects, Table, TableId,
    identity, row_in,
    segment::{SEGMENT_BLOCKS, records},
    segments::RowId,
};

/// So many bytes of rows are worth a thread.
const THREAD_BYTES: u64 = cutwater_runtime::mib(1) as u64;
/// A server loads several sources at once, and its host may have other servers.
const MOST_THREADS: usize = 8;

/// Some rows on their way into the indexes.
#[derive(Default)]
struct Hashed {
    rows: BTreeMap<TableId, Vec<(u64, RowId)>>,
    digest: u64,
    bytes: u64,
}

impl Hashed {
    fn new(tables: &BTreeMap<TableId, Table>, bytes: &[u8], ids: impl Iterator<Item = RowId>) -> Hashed {
        let (mut hashed, mut buffer) = (Hashed { bytes: bytes.len() as u64, ..Hashed::default() }, Vec::new());
        for ((id, row, _), row_id) in records(bytes).zip(ids) {
            let table = tables.get(&id).expect("a snapshot lists the tables of its rows");
            let hash = table.hasher.hash_one(identity(&table.key, row, &mut buffer));
            hashed.rows.entry(id).or_default().push((hash, row_id));
            hashed.digest = hashed.digest.wrapping_add(id.digest(row));
        }
        hashed
    }
}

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
        self.index_all(
            &[Hashed::new(&self.heap.tables, bytes, ids.into_iter())],
            Parallelism::default().with_at_most(1),
        )?;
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
        let parallelism = Parallelism::default().with_at_most(MOST_THREADS.min((bytes / THREAD_BYTES) as usize));
        let number = self.heap.segments.add(segment);
        let (segment, tables) = (self.heap.segments.get(number), &self.heap.tables);
        let runs = parallel_map(parallelism, segment.run_starts(RUN_BYTES), |block| {
            let run = segment.run(block, RUN_BYTES)?;
            Ok(Hashed::new(tables, &run.records, run.places.iter().map(|&place| RowId::new(number, place))))
        });
        let runs = runs.into_iter().collect::<io::Result<Vec<_>>>()?;
        self.index_all(&runs, parallelism)?;
        self.heap.segments.count_as_dead(number, bytes - runs.iter().map(|run| run.bytes).sum::<u64>());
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

    /// Of two rows with one identity, the later stays.
    fn index_all(&mut self, runs: &[Hashed], parallelism: Parallelism) -> io::Result<()> {
        let Loader { heap: Heap { tables, segments, digest, .. }, unseen, dropped_digest, suspects, .. } = self;
        *digest = runs.iter().fold(*digest, |sum, run| sum.wrapping_add(run.digest));
        for (table_id, table) in tables {
            let lists = Vec::from_iter(runs.iter().filter_map(|run| Some(&run.rows.get(table_id)?[..])));
            let count = lists.iter().map(|list| list.len()).sum::<usize>();
            let doubtful = table.index.insert_distinct(&lists, parallelism.for_rows(count));
            unseen.entry(*table_id).and_modify(|rows| *rows = rows.saturating_sub(count as u64));
            table.rows += (count - doubtful.len()) as u64;
            for id in doubtful {
                let own = segments.read(id)?.to_vec();
                let (row, hash) = (row_in(&own), table.hash(row_in(&own)));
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
