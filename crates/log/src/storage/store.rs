//! One replica's log: a snapshot, then the archive on disk, then a short tail in memory.
//!
//! The tail holds whatever is not known to be committed, and the latest entries, which are about to be sent or applied.

use std::{collections::VecDeque, io, sync::Arc};

use cutwater_protocol::EntryId;
use cutwater_runtime::{File, Instant};
use serde::{Deserialize, Serialize};

use super::{
    ArchiveIndex, Block, Checkpoint, Entry, EntryRange, LogFiles, Snapshot,
    archive::{Archive, CompressedRange},
    damaged, read_entries, snapshot, survey,
};

/// A block ends with the entry that takes it to this size, and one is written once the tail holds two.
const BLOCK_BYTES: usize = cutwater_runtime::kib(64);

/// A replica's term, and whom it has voted for in it: Raft's `currentTerm` and `votedFor`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub(crate) term: u64,
    pub(crate) candidate: u64,
}

pub(crate) struct LogStore {
    pub(crate) files: LogFiles,
    /// As last given to the write-ahead log.
    pub(crate) vote: Vote,
    snapshot: Option<Snapshot>,
    /// Those after the snapshot, in order.
    checkpoints: Vec<Checkpoint>,
    /// The snapshot's end, and then the first entry of each later term.
    terms: Vec<EntryId>,
    archive: Archive,
    /// The index of the last entry before the tail.
    archived: u64,
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// The next blocks of the archive, as far as another thread has compressed them ahead.
    compressed: VecDeque<CompressedRange>,
    /// The furthest entry that a record has named, and that was missing when that was replayed.
    missed: EntryId,
    /// The latest entry of a record that did not fit when it was replayed.
    skipped: EntryId,
}

impl LogStore {
    /// What the archive adds to a snapshot. The write-ahead log has the rest, for [`LogStore::replay`].
    pub(crate) fn recover(files: LogFiles, snapshot: Option<(Snapshot, EntryId)>) -> io::Result<LogStore> {
        let (snapshot, base) = snapshot.unzip();
        let base = base.unwrap_or_default();
        let index = ArchiveIndex::recover(&files, base)?;
        let mut terms = [&[base], &index.terms[..]].concat();
        let mut archived = base.index.max(index.end());
        let archive = Archive::recover(files.clone(), base, &index, |range| {
            for (end, _) in range.iter() {
                record_term(&mut terms, end);
            }
            archived = range.end().index;
        })?;
        let vote = Vote::default();
        files.find_row_files()?;
        Ok(LogStore {
            checkpoints: Checkpoint::recover_all(&files)?,
            files,
            vote,
            snapshot,
            terms,
            archive,
            archived,
            tail: VecDeque::new(),
            tail_bytes: 0,
            compressed: VecDeque::new(),
            missed: EntryId::default(),
            skipped: EntryId::default(),
        })
    }

    /// Takes from a record of the write-ahead log what is new and fits.
    pub(crate) fn replay(&mut self, vote: Vote, range: EntryRange) {
        if vote.term >= self.vote.term {
            self.vote = vote;
        }
        // A checkpoint names the end of the archive, even if no entry follows that.
        if range.after.index > self.end().index {
            self.missed = self.missed.max(range.after);
        }
        let range = range.between(self.archived, u64::MAX);
        let known = range.iter().take_while(|&(end, _)| self.contains(end)).count() as u64;
        let after = range.after.index + known;
        let range = range.between(after, u64::MAX);
        if range.entries.is_empty() {
            return;
        }
        if self.contains(range.after) {
            self.append(range);
        } else {
            self.skipped = self.skipped.max(range.end());
        }
    }

    /// The last entry that the replay has had to leave out, unless a later record has brought it, or a later term has replaced it.
    pub(crate) fn skipped(&self) -> Option<EntryId> {
        Some(self.skipped).filter(|&skipped| skipped > self.end())
    }

    /// Whether the replay has shown that entries are gone. Those that the archive has replaced with a later term's are not missed.
    pub(crate) fn has_lost_entries(&self) -> bool {
        self.missed > self.end()
    }

    pub(crate) fn snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    /// Removes the checkpoints that are suspect or whose last entries it lacks, and the rows that only a process had. Call it once all
    /// has been replayed. If entries are lost, it [sets them aside](super::damaged) instead.
    pub(crate) fn remove_leftovers(&mut self, is_wal_damaged: bool) -> io::Result<()> {
        let is_within = |end: EntryId| end > self.base() && self.contains(end);
        if self.checkpoints.iter().any(|it| it.is_suspect) {
            tracing::error!(
                "{}: version 0.6.0 may have ignored recent deletes, which are applied again. See \"Rows that 0.6.0 failed to \
                 delete\" in docs/upgrading.md",
                self.files.log
            );
        }
        let sound = self.checkpoints.iter().filter(|it| !it.is_suspect);
        let kept = Vec::from_iter(sound.map(|it| it.head.end).filter(|&end| is_within(end)));
        self.checkpoints.extract_if(.., |it| !kept.contains(&it.head.end)).try_for_each(Checkpoint::set_aside)?;
        self.files.take_unheld_row_files().iter().try_for_each(|file| self.files.set_aside(&file.name))?;
        if self.has_lost_entries() || is_wal_damaged {
            self.files.disk.sync_names()
        } else {
            self.files.remove_newly_set_aside()
        }
    }

    /// Has the next start do without its snapshot and its checkpoints, as after damage. The process must then end.
    pub(crate) fn give_up_states(&mut self) -> io::Result<()> {
        survey::note_damage(&*self.files.disk, &self.files.log)?;
        self.remove_checkpoints(|_| true)?;
        self.files.list(snapshot::KIND)?.iter().try_for_each(|name| self.files.set_aside(name))?;
        self.files.disk.sync_names()
    }

    /// For `recover`: goes on beyond damage from the latest checkpoint that is whole, with the entries that were set aside.
    pub(crate) fn bridge_damage(&mut self) -> io::Result<()> {
        let archives = self.files.damaged_archives()?;
        let end = self.end();
        while self.end() == end
            && let Some(checkpoint) = self.checkpoints.pop_if(|it| !archives.is_empty() && it.head.end > end)
        {
            let base = checkpoint.head.end;
            checkpoint.promote()?.map_or(Ok(()), |snapshot| self.rebase(snapshot, base))?;
        }
        for name in archives {
            damaged::whole_ranges(&*self.files.disk.open(&name)?)?.for_each(|range| self.replay(self.vote, range));
        }
        Ok(())
    }

    /// For `recover`: goes on with whatever fits of the archives of some replicas of its history. They have only committed entries.
    pub(crate) fn extend_from(&mut self, replicas: &[LogFiles]) -> io::Result<()> {
        damaged::offer_archives(replicas, |range| {
            let before = self.end();
            self.replay(self.vote, range);
            Ok(self.end() > before)
        })
    }

    /// Likewise with ranges that may have been replaced. As in an election, the later end wins.
    pub(crate) fn extend_by(&mut self, mut ranges: Vec<EntryRange>) {
        ranges.sort_by_key(EntryRange::end);
        for range in ranges {
            if range.end() > self.end() && self.contains(range.after) {
                self.replay(self.vote, range);
            }
        }
    }

    pub(crate) fn checkpoints(&self) -> &[Checkpoint] {
        &self.checkpoints
    }

    /// The index of the latest checkpoint or else of the snapshot, about what another checkpoint would take, and the size of its rows.
    pub(crate) fn last_saved(&self) -> (u64, u64, u64) {
        match (self.checkpoints.last(), &self.snapshot) {
            (Some(last), _) => (last.head.end.index, last.size, last.row_bytes),
            (None, Some(it)) => (self.base().index, if it.shares_rows() { it.size() } else { 0 }, it.plain_size()),
            (None, None) => (0, 0, 0),
        }
    }

    /// The size of what a start or a backup would copy or replay, and a checkpoint would spare them: the entries since the last, and
    /// the rows of a portable snapshot.
    pub(crate) fn unsaved_bytes(&self) -> u64 {
        let portable = self.snapshot.as_ref().filter(|it| self.checkpoints.is_empty() && !it.shares_rows());
        self.bytes_after(self.last_saved().0) + portable.map_or(0, Snapshot::plain_size)
    }

    pub(crate) fn add_checkpoint(&mut self, mut checkpoint: Checkpoint, now: Instant) -> io::Result<()> {
        checkpoint.taken = Some(now);
        self.checkpoints.push(checkpoint);
        let base = self.base();
        self.remove_checkpoints(|checkpoint| checkpoint.head.end <= base)
    }

    /// Hands over the last checkpoint up to an index.
    pub(crate) fn take_checkpoint(&mut self, through: cutwater_protocol::Head) -> Option<Checkpoint> {
        let last = self.checkpoints.iter().rposition(|checkpoint| checkpoint.head <= through)?;
        Some(self.checkpoints.remove(last))
    }

    pub(crate) fn remove_checkpoints(&mut self, goes: impl Fn(&Checkpoint) -> bool) -> io::Result<()> {
        self.checkpoints.extract_if(.., |checkpoint| goes(checkpoint)).try_for_each(Checkpoint::remove)
    }

    /// The size of all its files.
    pub(crate) fn bytes(&self) -> u64 {
        let states = self.snapshot.iter().map(Snapshot::size).chain(self.checkpoints.iter().map(|it| it.size));
        states.sum::<u64>() + self.files.row_file_bytes() + self.archive.bytes()
    }

    /// The size of its snapshot and its archive, were they not compressed.
    pub(crate) fn plain_bytes(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, Snapshot::plain_size) + self.archive.plain_bytes_after(0)
    }

    /// About the size of the entries after an index, and no less.
    pub(crate) fn bytes_after(&self, index: u64) -> u64 {
        let tail = self.tail.iter().skip(index.saturating_sub(self.archived) as usize).map(Entry::weight);
        self.archive.plain_bytes_after(index) + tail.sum::<usize>() as u64
    }

    /// The last entry that is in the snapshot.
    pub(crate) fn base(&self) -> EntryId {
        self.terms[0]
    }

    /// The index up to which entries are in the snapshot or the archive, and so are committed.
    pub(crate) fn archived(&self) -> u64 {
        self.archived
    }

    pub(crate) fn end(&self) -> EntryId {
        EntryId { term: self.terms[self.terms.len() - 1].term, index: self.archived + self.tail.len() as u64 }
    }

    /// The entry at an index, from the base to the end.
    pub(crate) fn at(&self, index: u64) -> Option<EntryId> {
        let first = self.terms.iter().rfind(|first| first.index <= index)?;
        (index <= self.end().index).then_some(EntryId { term: first.term, index })
    }

    pub(crate) fn contains(&self, end: EntryId) -> bool {
        self.at(end.index) == Some(end)
    }

    /// Entries above `after` and up to `through`: at least one if there is any, and no more than about `bytes`.
    pub(crate) fn read(&self, after: u64, through: u64, bytes: usize) -> io::Result<EntryRange> {
        let mut range = EntryRange::empty(self.at(after).expect("an index within the log"));
        let mut weight = 0;
        let mut next = after;
        while next < through && weight < bytes {
            let more = if next < self.archived {
                let block = self.archive.blocks(next, through).next().expect("a block for each archived entry");
                read_entries(&self.files, block)?.between(next, through).entries
            } else {
                self.read_tail(next, through, bytes - weight)
            };
            next += more.len() as u64;
            weight += more.iter().map(Entry::weight).sum::<usize>();
            range.entries.extend(more);
        }
        Ok(range)
    }

    /// Puts entries in place of all that follow `range.after`.
    pub(crate) fn append(&mut self, range: EntryRange) {
        let kept = range.after.index.checked_sub(self.archived).expect("committed entries are never replaced");
        self.tail_bytes -= self.tail.drain(kept as usize..).map(|entry| entry.weight()).sum::<usize>();
        while self.terms.pop_if(|first| first.index > range.after.index).is_some() {}
        for (end, _) in range.iter() {
            record_term(&mut self.terms, end);
        }
        self.tail_bytes += range.weight();
        self.tail.extend(range.entries);
    }

    /// Moves committed entries to the archive, in full blocks, while the tail is long.
    pub(crate) fn shorten_tail(&mut self, committed: u64) -> io::Result<()> {
        while self.tail_bytes >= 2 * BLOCK_BYTES {
            let entries = self.read_tail(self.archived, committed, BLOCK_BYTES);
            if entries.iter().map(Entry::weight).sum::<usize>() < BLOCK_BYTES {
                break;
            }
            self.archive_block(entries)?;
        }
        Ok(())
    }

    /// The full blocks of the tail, up to a committed index, that have yet to be compressed.
    pub(crate) fn uncompressed_blocks(&self, committed: u64) -> Vec<EntryRange> {
        let block_after = |index: u64| {
            let entries = self.read_tail(index, committed.max(index), BLOCK_BYTES);
            Some(EntryRange { after: self.at(index)?, entries }).filter(|range| range.weight() >= BLOCK_BYTES)
        };
        let first = block_after(self.compressed_through());
        std::iter::successors(first, |range| block_after(range.end().index)).collect()
    }

    /// Keeps those until they are archived, unless that has happened meanwhile.
    pub(crate) fn add_compressed(&mut self, blocks: Vec<CompressedRange>) {
        for block in blocks {
            if block.after.index == self.compressed_through() && self.contains(block.end) {
                self.compressed.push_back(block);
            }
        }
    }

    fn compressed_through(&self) -> u64 {
        self.compressed.back().map_or(self.archived, |last| last.end.index)
    }

    /// Moves all entries up to a committed index to the archive.
    pub(crate) fn archive_through(&mut self, index: u64) -> io::Result<()> {
        while self.archived < index {
            self.archive_block(self.read_tail(self.archived, index, BLOCK_BYTES))?;
        }
        Ok(())
    }

    /// Archives all that is committed. Gives the rest, which a new write-ahead log must hold, and the files to sync.
    pub(crate) fn checkpoint(&mut self, committed: u64) -> io::Result<(EntryRange, Vec<Arc<dyn File>>)> {
        self.archive_through(committed)?;
        Ok((self.read(self.archived, self.end().index, usize::MAX)?, self.archive.take_unsynced()))
    }

    /// The blocks that take the state at one index to that at a committed one.
    pub(crate) fn blocks_between(&mut self, after: u64, through: u64) -> io::Result<Vec<Block>> {
        self.archive_through(through)?;
        Ok(if after < through { self.archive.blocks(after, through).cloned().collect() } else { Vec::new() })
    }

    /// The archive's index, if it is due to be written.
    pub(crate) fn take_index(&mut self) -> Option<ArchiveIndex> {
        self.archive.take_index(&self.terms)
    }

    /// At most so many of the blocks that the start has not read.
    pub(crate) fn take_unchecked(&mut self, count: usize) -> Vec<Block> {
        self.archive.take_unchecked(count)
    }

    /// Starts the log at a later snapshot, which is durable. The entries after it stay if they follow on from it.
    pub(crate) fn rebase(&mut self, snapshot: Snapshot, base: EntryId) -> io::Result<()> {
        if base.index > self.archived {
            self.archived = base.index;
            self.tail = VecDeque::new();
            self.tail_bytes = 0;
            self.compressed.clear();
            self.terms.clear();
        }
        self.terms.retain(|first| first.index > base.index);
        self.terms.insert(0, base);
        self.archive.drop_through(base.index)?;
        self.remove_checkpoints(|checkpoint| checkpoint.head.end.index <= base.index)?;
        self.snapshot.replace(snapshot).map_or(Ok(()), Snapshot::remove)
    }

    fn read_tail(&self, after: u64, through: u64, bytes: usize) -> Vec<Entry> {
        let mut weight = 0;
        let wanted = |entry: &&Entry| {
            let room = weight < bytes;
            weight += entry.weight();
            room
        };
        let indexes = (after - self.archived) as usize..(through - self.archived) as usize;
        self.tail.range(indexes).take_while(wanted).cloned().collect()
    }

    fn archive_block(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        let range = EntryRange { after: self.at(self.archived).expect("the entry before the tail"), entries };
        let ahead = self.compressed.pop_front().filter(|block| (block.after, block.end) == (range.after, range.end()));
        self.archive.append(ahead.unwrap_or_else(|| {
            self.compressed.clear();
            CompressedRange::new(&range)
        }))?;
        self.tail.drain(..range.entries.len());
        self.tail_bytes -= range.weight();
        self.archived = range.end().index;
        Ok(())
    }
}

fn record_term(terms: &mut Vec<EntryId>, entry: EntryId) {
    if terms.last().is_none_or(|last| last.term != entry.term) {
        terms.push(entry);
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    /// The terms of the log that these records leave. Each is the term and index before it, and its entries' terms.
    fn replayed(records: &[((u64, u64), &[u64])]) -> Vec<u64> {
        let files = LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned());
        let mut store = LogStore::recover(files, None).unwrap();
        for &((term, index), terms) in records {
            let entries = terms.iter().map(|&term| Entry { term, data: Default::default() }).collect();
            store.replay(Vote::default(), EntryRange { after: EntryId { term, index }, entries });
        }
        (1..=store.end().index).map(|index| store.at(index).unwrap().term).collect()
    }

    #[test]
    fn the_records_of_many_checkpoints_are_few_blocks_in_memory_also_after_a_restart() {
        let files = LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned());
        let mut store = LogStore::recover(files.clone(), None).unwrap();
        for index in 1..=1000u64 {
            let entries = vec![Entry { term: 1, data: index.to_string().into() }];
            store.append(EntryRange { after: store.end(), entries });
            store.checkpoint(index).unwrap();
        }
        for mut store in [store, LogStore::recover(files, None).unwrap()] {
            assert!(store.blocks_between(0, 1000).unwrap().len() < 10);
            let read = store.read(499, 501, usize::MAX).unwrap();
            assert_eq!(Vec::from_iter(read.entries.into_iter().map(|entry| entry.data)), ["500", "501"]);
        }
    }

    #[test]
    fn blocks_that_were_compressed_ahead_are_archived_once_wherever_a_checkpoint_falls() {
        for (checkpoint, is_late) in (0..=20).flat_map(|index| [(index, false), (index, true)]) {
            let files = LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned());
            let mut store = LogStore::recover(files.clone(), None).unwrap();
            let data = || (0..20).map(|byte| bytes::Bytes::from(vec![byte; BLOCK_BYTES / 3]));
            store.append(EntryRange {
                after: store.end(),
                entries: data().map(|data| Entry { term: 1, data }).collect(),
            });
            let mut blocks = Vec::from_iter(store.uncompressed_blocks(20).iter().map(CompressedRange::new));
            assert_eq!(blocks.len(), 6);
            let late = blocks.split_off(if is_late { 0 } else { 4 });
            store.add_compressed(blocks);
            store.checkpoint(checkpoint).unwrap();
            store.add_compressed(late);
            store.add_compressed(store.uncompressed_blocks(20).iter().map(CompressedRange::new).collect());
            store.checkpoint(20).unwrap();
            let read = LogStore::recover(files, None).unwrap().read(0, 20, usize::MAX).unwrap();
            assert!(read.entries.into_iter().map(|entry| entry.data).eq(data()) && store.compressed.is_empty());
        }
    }

    #[test]
    fn entries_are_lost_only_if_no_later_term_has_replaced_them() {
        for (archived_term, is_lost) in [(1, true), (2, false)] {
            let files = LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned());
            let mut store = LogStore::recover(files, None).unwrap();
            let entries = vec![Entry { term: archived_term, data: Default::default() }];
            store.append(EntryRange { after: EntryId::default(), entries });
            store.replay(Vote::default(), EntryRange::empty(EntryId { term: 1, index: 2 }));
            assert_eq!(store.has_lost_entries(), is_lost);
        }
    }

    #[test]
    fn a_record_that_does_not_fit_is_missed_only_if_no_later_term_has_replaced_it() {
        let range = |after, term| EntryRange { after, entries: vec![Entry { term, data: Default::default() }] };
        for (term, index, is_missed) in [(1, 1, false), (1, 2, false), (2, 2, true), (3, 1, true)] {
            let files = LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned());
            let mut store = LogStore::recover(files, None).unwrap();
            store.append(range(EntryId::default(), 2));
            store.replay(Vote::default(), range(EntryId { term, index }, term));
            assert_eq!(store.skipped().is_some(), is_missed);
        }
    }

    #[test]
    fn a_record_replaces_only_entries_that_conflict_with_it() {
        assert_eq!(replayed(&[((0, 0), &[1, 1, 1]), ((0, 0), &[1])]), [1, 1, 1]);
        assert_eq!(replayed(&[((0, 0), &[1, 1, 1]), ((0, 0), &[1, 2])]), [1, 2]);
    }

    #[test]
    fn a_record_after_one_that_was_lost_is_not_joined_to_what_that_had_replaced() {
        assert_eq!(replayed(&[((0, 0), &[1, 1]), ((2, 2), &[2])]), [1, 1]);
        assert_eq!(replayed(&[((0, 0), &[1]), ((1, 2), &[1])]), [1]);
    }
}
