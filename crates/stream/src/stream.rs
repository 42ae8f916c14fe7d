//! One copy of a stream, as its publisher writes it.
//!
//! Within a gap a stream has a mark in place of all rows, or of one tenant's, and its cuts go on. So the marks say which value a cut
//! has. Keeping the rows from before the gap would not do: a copy that is rebuilt within it cannot know them.

use std::{io, sync::Arc};

use cutwater_protocol::{Cut, Epoch, Lineage, Marks, StreamGaps};
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, Fatal, Instant, Io, is_damage};

use crate::{
    Delta, Extent, Payload,
    compaction::{Policy, sealed_above_base},
    content::Content,
    files::{Manifest, SnapshotId, StreamFiles},
    fold::{HELD_BYTES, Layers, fold},
    frame::{Chunk, GAP},
    recovery::{Recovered, recover},
};

/// A stream, as its publisher writes it. An [`Outlet`](crate::Outlet) serves it.
pub struct Stream {
    files: StreamFiles,
    policy: Policy,
    content: Option<Content>,
}

/// The first snapshot of a stream, yet to be written. Any thread can do that.
pub struct Draft {
    files: StreamFiles,
    id: SnapshotId,
    lineage: Lineage,
}

/// The same, once it has been written.
pub struct FirstSnapshot(Manifest);

impl Draft {
    /// Writes these rows of these relations, as they come.
    pub fn write<Rows: Into<Payload>>(
        self,
        rows: impl IntoIterator<Item = io::Result<(usize, Rows)>>,
    ) -> io::Result<FirstSnapshot> {
        let (cut, mut gaps) = (self.id.cut, StreamGaps::default());
        let chunks = rows.into_iter().flat_map(|rows| match rows {
            Ok((relation, rows)) => {
                Chunk::split(cut, relation, rows).inspect(|it| it.note_marks(&mut gaps)).map(Ok).collect()
            }
            Err(error) => vec![Err(error)],
        });
        let snapshot = self.files.write_snapshot(self.id, chunks, |_| Ok(()))?.seal()?;
        let (segments, lineage) = (Vec::new(), self.lineage);
        Ok(FirstSnapshot(Manifest {
            snapshot,
            segments,
            since: cut,
            upper: cut,
            next_block: 0,
            floor: cut,
            gaps,
            lineage,
        }))
    }
}

impl Stream {
    /// The stream that an earlier process left under this name, as far as it is valid. A name has no dot.
    pub fn recover(disk: Arc<dyn Disk>, name: &str) -> Result<Stream, Fatal> {
        let files = StreamFiles { disk, name: name.to_owned() };
        let content = recover(&files)?.map(|found| Content::new(files.clone(), found)).transpose()?;
        Ok(Stream { files, policy: Policy::default(), content })
    }

    /// The same stream, which is compacted in this way.
    pub fn with_policy(self, policy: Policy) -> Stream {
        Stream { policy, ..self }
    }

    /// What it can serve; `None` until it has begun.
    pub fn extent(&self) -> Option<Extent> {
        self.content.as_ref().map(|content| content.extent)
    }

    /// Discards all that it holds, and begins with a snapshot, which must not be above the floor.
    pub fn begin(
        &mut self,
        io: &mut dyn Io,
        epoch: Epoch,
        lineage: &Lineage,
        snapshot: Delta<impl Into<Payload>>,
    ) -> Result<(), Fatal> {
        let written = self.draft(io, epoch, lineage, snapshot.cut)?.write(snapshot.changes.into_iter().map(Ok))?;
        self.begin_with(written)
    }

    /// The first half of that: discards all that it holds.
    pub fn draft(&mut self, io: &mut dyn Io, epoch: Epoch, lineage: &Lineage, cut: Cut) -> Result<Draft, Fatal> {
        self.discard()?;
        let id = SnapshotId { epoch, incarnation: io.random(), cut, branch: lineage.branch_at(cut) };
        Ok(Draft { files: self.files.clone(), id, lineage: lineage.clone() })
    }

    /// The second half: begins with what its last draft has written.
    pub fn begin_with(&mut self, FirstSnapshot(manifest): FirstSnapshot) -> Result<(), Fatal> {
        self.files.save_first_manifest(&manifest)?;
        let content = Content::new(self.files.clone(), Recovered { manifest, unsealed: Vec::new() })?;
        content.snapshot[0].file().keep();
        self.content.insert(content).held_until = Some(Instant::START);
        Ok(())
    }

    /// The same, at a cut that may be within gaps.
    pub fn begin_marked(
        &mut self,
        io: &mut dyn Io,
        (epoch, lineage): (Epoch, &Lineage),
        mut snapshot: Delta<Payload>,
        marks: &Marks,
    ) -> Result<(), Fatal> {
        snapshot.changes.extend(Chunk::marking(snapshot.cut, &Marks::default(), marks).map(|it| (GAP, it.changes)));
        self.begin(io, epoch, lineage, snapshot)
    }

    /// Discards all that it holds.
    pub fn discard(&mut self) -> Result<(), Fatal> {
        self.content = None;
        Ok(self.files.remove_all()?)
    }

    /// Its gaps, from its snapshot on; `None` until it has begun.
    pub fn gaps(&self) -> Option<&StreamGaps> {
        self.content.as_ref().map(|content| &content.gaps)
    }

    /// Adds the first cut of a gap, which deletes every row, those that the cut has been extended by too.
    pub fn open_gap(&mut self, cut: Cut) -> Result<(), Fatal> {
        self.delete(cut, |_, rows| rows)?;
        self.append_marked(Delta { cut, changes: Vec::new() }, &Marks::All)
    }

    /// Extends a cut by deleting those rows that `select` picks from each list of each relation's.
    pub fn delete(&mut self, cut: Cut, select: impl Fn(usize, Changes) -> Changes) -> Result<(), Fatal> {
        let deleted = self.try_to_delete(cut, select);
        self.discard_if_damaged(deleted)
    }

    /// Writes the cuts that it has only in memory, unless it is within one, and has them [kept](cutwater_runtime::File::keep).
    pub fn flush(&mut self) -> io::Result<()> {
        self.flush_lazily()?;
        self.content.iter().for_each(Content::keep);
        Ok(())
    }

    /// The same, but if they have no rows, they may stay in the kernel's cache. So an idle stream costs the disk little.
    pub fn flush_lazily(&mut self) -> io::Result<()> {
        self.content.as_mut().filter(|content| content.is_whole).map_or(Ok(()), Content::flush)
    }

    pub(crate) fn take_back(&mut self) -> Result<(), Fatal> {
        Ok(self.content.as_mut().map_or(Ok(()), Content::take_back)?)
    }

    fn try_to_delete(&mut self, cut: Cut, select: impl Fn(usize, Changes) -> Changes) -> Result<(), Fatal> {
        let content = self.content.as_ref().expect("a stream begins with a snapshot");
        let (snapshot, tail) = (content.snapshot.clone(), content.tail.chunks.clone());
        let mut deltas = sealed_above_base(&content.manifest, &self.files)?;
        deltas.extend(content.unsealed_blocks().cloned());
        let (disk, layers) = (self.files.disk.clone(), Layers { snapshot: &snapshot, deltas: &deltas, tail: &tail });
        for chunk in fold(&*disk, layers, cut, HELD_BYTES)? {
            let Chunk { relation, changes, .. } = chunk?;
            let selected = (relation != GAP).then(|| select(relation, changes.clone().into_changes()));
            if let Some(selected) = selected.filter(|rows| !rows.is_empty()) {
                let deletes =
                    if selected.size() == changes.size() { changes.negated() } else { selected.negated().into() };
                self.extend(Delta { cut, changes: vec![(relation, deletes)] })?;
            }
        }
        Ok(())
    }

    /// As [`Stream::append`], for a cut that is within exactly these gaps. Where one ends, the changes insert all the rows that it lacked.
    pub fn append_marked(&mut self, mut rows: Delta<Payload>, marks: &Marks) -> Result<(), Fatal> {
        let before = self.gaps().expect("a stream begins with a snapshot").at(rows.cut);
        rows.changes.extend(Chunk::marking(rows.cut, &before, marks).map(|it| (GAP, it.changes)));
        self.append(rows)
    }

    /// See [`Outlet::follow`](crate::Outlet::follow).
    pub(crate) fn follow(&mut self, epoch: Epoch, lineage: &Lineage) -> Result<bool, Fatal> {
        let Some(content) = self.content.as_mut().filter(|content| content.extent.epoch == epoch) else {
            return Ok(true);
        };
        if content.lineage.conflicts_with(Some(content.extent.upper), lineage) {
            return self.discard().map(|()| false);
        }
        if !content.lineage.extends(lineage) {
            self.files.save_lineage(content.incarnation, lineage)?;
            content.lineage = lineage.clone();
        }
        Ok(true)
    }

    /// Adds the exact changes of a cut, which may be none. The cuts between the last one and this changed nothing.
    pub fn append(&mut self, delta: Delta<impl Into<Payload>>) -> Result<(), Fatal> {
        self.add(delta, true)
    }

    /// Adds some of the changes of a cut, which readers get at once. [`Stream::append`] adds the last of them.
    pub fn extend(&mut self, delta: Delta<impl Into<Payload>>) -> Result<(), Fatal> {
        self.add(delta, false)
    }

    fn add(&mut self, Delta { cut, changes }: Delta<impl Into<Payload>>, ends: bool) -> Result<(), Fatal> {
        let content = self.content.as_mut().expect("a stream begins with a snapshot");
        let chunks = changes.into_iter().flat_map(|(relation, changes)| Chunk::split(cut, relation, changes));
        Ok(content.add(cut, chunks, ends)?)
    }

    /// Records the floor, passes it on to the readers, and in time writes it down and compacts what lies below it.
    pub fn raise_floor(&mut self, floor: Cut) {
        let Some(content) = self.content.as_mut().filter(|content| floor > content.floor) else { return };
        (content.floor, content.new_floors) = (floor, content.new_floors + 1);
        content.compaction.consider();
    }

    pub(crate) fn content(&self) -> Option<&Content> {
        self.content.as_ref()
    }

    /// Moves compaction along. `needed` gives the earliest cut from which on a reader must be served, if any.
    pub(crate) fn compact(&mut self, io: &mut dyn Io, needed: impl FnMut() -> Option<Cut>) -> Result<Instant, Fatal> {
        let Some(content) = &mut self.content else { return Ok(Instant::NEVER) };
        let deadline = content.compact(io, self.policy, needed);
        self.discard_if_damaged(deadline.map_err(Fatal::from))
    }

    /// Passes on the outcome of reading it. A start would not notice damage of a synced file, so that discards the stream first.
    pub(crate) fn discard_if_damaged<T>(&self, outcome: Result<T, Fatal>) -> Result<T, Fatal> {
        if matches!(&outcome, Err(Fatal::Io(error)) if is_damage(error)) {
            self.files.remove_all()?;
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use cutwater_rows::{ChangesBuilder, Sign, Value};
    use cutwater_runtime::simulated::World;

    use super::*;
    use crate::follower::tests::IdleRole;

    #[test]
    fn restarts_add_no_segments_and_keep_their_deltas() {
        let mut world = World::new(0);
        let publisher = world.add("publisher", |_| Ok(IdleRole));
        world.with(publisher, |_: &mut IdleRole, io| {
            let delta = |cut: u64, length| {
                let mut rows = ChangesBuilder::default();
                rows.push_values(Sign::Insert, [Value::Number(cut as i64), Value::Symbol(&vec![b'x'; length])]);
                Delta { cut: Cut(cut), changes: vec![(0, rows.finish())] }
            };
            let mut stream = Stream::recover(io.disk(), "stream").unwrap();
            stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), delta(1, 1 << 20)).unwrap();
            for cut in 2..100 {
                stream.append(delta(cut, 1)).unwrap();
                stream.raise_floor(Cut(cut));
                stream.content.as_mut().unwrap().write_floor().unwrap();
                stream = Stream::recover(io.disk(), "stream").unwrap();
            }
            for cut in 2..100 {
                let block = stream.content().unwrap().read(cut - 2, u64::MAX).unwrap().unwrap();
                let changes =
                    Vec::from_iter(block.chunks.iter().map(|it| (it.relation, it.changes.clone().into_changes())));
                assert_eq!(Delta { cut: block.upper, changes }, delta(cut, 1));
            }
            assert_eq!(io.disk().list().unwrap().len(), 3);
        });
    }

    #[test]
    fn its_files_reach_beyond_the_floor_though_it_has_had_no_turn() {
        let mut world = World::new(0);
        let publisher = world.add("publisher", |_| Ok(IdleRole));
        world.with(publisher, |_: &mut IdleRole, io| {
            let delta = |cut| Delta { cut: Cut(cut), changes: vec![(0, ChangesBuilder::default().finish())] };
            let mut stream = Stream::recover(io.disk(), "stream").unwrap();
            stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), delta(10)).unwrap();
            for cut in 11..=50 {
                stream.append(delta(cut)).unwrap();
                stream.raise_floor(Cut(cut - 10));
                stream.compact(io, || None).unwrap();
            }
            assert!(Stream::recover(io.disk(), "stream").unwrap().extent().unwrap().upper >= Cut(45));
        });
    }

    #[test]
    fn taking_back_a_deletion_keeps_the_earlier_cuts_though_it_has_found_no_row() {
        let mut world = World::new(0);
        let publisher = world.add("publisher", |_| Ok(IdleRole));
        world.with(publisher, |_: &mut IdleRole, io| {
            let (mut stream, mut row) = (Stream::recover(io.disk(), "stream").unwrap(), ChangesBuilder::default());
            let snapshot = Delta { cut: Cut(1), changes: vec![(0, row.finish())] };
            stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), snapshot).unwrap();
            row.push_values(Sign::Insert, [Value::Number(7)]);
            stream.append(Delta { cut: Cut(2), changes: vec![(0, row.finish())] }).unwrap();
            for finds_it in [false, true, false] {
                let seen = std::cell::Cell::new(0);
                let select = |_, rows: Changes| {
                    seen.set(seen.get() + rows.len());
                    rows.filter(|_| finds_it)
                };
                stream.delete(Cut(3), select).and_then(|()| stream.take_back()).unwrap();
                assert_eq!(seen.get(), 1);
            }
        });
    }

    /// A rule that repeats a long column makes such a row.
    #[test]
    fn a_row_may_be_longer_than_any_transaction() {
        let mut world = World::new(0);
        let publisher = world.add("publisher", |_| Ok(IdleRole));
        world.with(publisher, |_: &mut IdleRole, io| {
            let mut rows = ChangesBuilder::default();
            rows.push_values(Sign::Insert, [Value::Symbol(&vec![b'x'; 45 << 20]); 3]);
            let snapshot = Delta { cut: Cut(1), changes: vec![(0, rows.finish())] };
            let mut stream = Stream::recover(io.disk(), "stream").unwrap();
            stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), snapshot).unwrap();
            assert_eq!(Stream::recover(io.disk(), "stream").unwrap().extent(), stream.extent());
        });
    }
}
