//! The heap, its checkpoints and its snapshots against plain maps, on a disk that tears, fails, fills and rots.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use cutwater_protocol::{Cut, EntryId, Epoch, log::Scope};
use cutwater_rows::{Row, Sign, Value};
use cutwater_runtime::{Disk, Instant, simulated::SimulatedDisk};
use cutwater_topology::{FORMAT, Publisher, SourceId};
use fastrand::Rng;

use super::{
    Heap, SCRATCH_BYTES, SLACK_BYTES,
    segment::{BLOCK_ROWS, SEGMENT_BLOCKS, SEGMENT_BYTES},
};
use crate::{
    machine::State,
    storage::{Checkpoint, LogFiles, LogStore, Snapshot, is_damage},
};

const LOG: Publisher = Publisher::Source(SourceId(0));
/// The relation whose first column is a key.
const KEYED: usize = 2;

/// Each row, by its relation and what no two rows of that share.
type Model = BTreeMap<(usize, Vec<u8>), Vec<u8>>;

/// One replica of a source, less its entries.
struct Replica {
    rng: Rng,
    disk: Arc<SimulatedDisk>,
    store: LogStore,
    state: State,
    model: Model,
    /// The rows at each index for which a checkpoint was begun.
    saved: Vec<Model>,
    /// The index of the last snapshot that was said to be durable, and those of the checkpoints that have been removed.
    promised: u64,
    removed: BTreeSet<u64>,
    is_damaged: bool,
    /// What a backup holds.
    pin: Option<(Snapshot, u64)>,
}

fn files_on(disk: &Arc<SimulatedDisk>) -> LogFiles {
    LogFiles::new(disk.clone(), "log".to_owned())
}

fn assert_has(state: &State, model: &Model) -> io::Result<()> {
    let (mut rows, mut expected) = (Vec::new(), Vec::from_iter(model.iter().map(|(key, row)| (key.0, row.clone()))));
    for some in state.heap().unwrap().rows(|_, _| true) {
        let (relation, some) = some?;
        some.for_each(|_, row| rows.push((relation, row.as_bytes().to_vec())));
    }
    rows.sort();
    expected.sort();
    assert!(rows == expected && state.rows() == model.len() as u64, "other rows at {:?}", state.head.end);
    Ok(())
}

impl Replica {
    fn new(seed: u64) -> Replica {
        let disk = Arc::new(SimulatedDisk::new(seed));
        let store = LogStore::recover(files_on(&disk), None).unwrap();
        let state = State::new(LOG).with_heap(Heap::new(store.files.clone(), 0));
        let (rng, saved, (model, promised, removed, is_damaged, pin)) =
            (Rng::with_seed(seed), vec![Model::new()], Default::default());
        Replica { rng, disk, store, state, model, saved, promised, removed, is_damaged, pin }
    }

    /// Some keys are far busier than others, and a few rows are longer than a block.
    fn change(&mut self, count: usize) -> io::Result<()> {
        let (rng, heap, key_columns) = (&mut self.rng, self.state.heap_mut().unwrap(), vec![0]);
        let changes = Vec::from_iter((0..count).map(|_| {
            let (relation, keys) = (rng.usize(..3), if rng.bool() { 10 } else { 2000 });
            let (key, sign) = (rng.i64(0..keys), if rng.u8(..3) == 0 { Sign::Delete } else { Sign::Insert });
            let text = vec![rng.u8(b'a'..=b'b'); if key % 50 == 7 { 5000 } else { key as usize % 90 }];
            let is_null = relation == KEYED && sign == Sign::Delete && rng.bool();
            let row = Row::encode([key.into(), if is_null { Value::NULL } else { Value::Symbol(&text) }]);
            ((relation, (relation == KEYED).then_some(&key_columns)), sign, key, row)
        }));
        changes
            .iter()
            .take(rng.usize(..2 * count))
            .for_each(|(table, .., row)| heap.announce(*table, Row::from_bytes(row)));
        heap.prefetch();
        for (table, sign, key, row) in changes {
            let identity = (table.0, if table.0 == KEYED { Row::encode([key.into()]) } else { row.clone() });
            let old = self.model.get(&identity);
            let matches = old.is_some_and(|old| Row::from_bytes(&row).matches(Row::from_bytes(old)));
            let (gone, come) = match sign {
                Sign::Insert if !matches => (self.model.insert(identity, row.clone()), Some(row.clone())),
                Sign::Delete if matches => (self.model.remove(&identity), None),
                _ => (None, None),
            };
            let mut changed = Vec::new();
            heap.change(table, sign, Row::from_bytes(&row), |sign, row| changed.push((sign, row.as_bytes().to_vec())))?;
            let expected = [(Sign::Delete, gone), (Sign::Insert, come)].map(|(sign, row)| Some(sign).zip(row));
            assert!(changed.into_iter().eq(expected.into_iter().flatten()));
        }
        heap.tidy(50 * count)
    }

    /// Changes some rows of one size, each of which must take effect.
    fn change_each(&mut self, sign: Sign, numbers: std::ops::Range<usize>, bytes: usize) {
        for number in numbers {
            let (row, mut changes) = (Row::encode([(number as i64).into(), Value::Symbol(&vec![b'c'; bytes])]), 0);
            self.state.heap_mut().unwrap().change((0, None), sign, Row::from_bytes(&row), |_, _| changes += 1).unwrap();
            assert_eq!(changes, 1, "{sign:?} of row {number}");
            match sign {
                Sign::Insert => self.model.insert((0, row.clone()), row),
                Sign::Delete => self.model.remove(&(0, row)),
            };
        }
    }

    fn clear(&mut self, relation: usize) -> io::Result<()> {
        let mut gone = BTreeSet::new();
        self.state.heap_mut().unwrap().clear(relation, |row| assert!(gone.insert(row.as_bytes().to_vec())))?;
        assert!(gone == self.model.extract_if(.., |key, _| key.0 == relation).map(|(_, row)| row).collect());
        Ok(())
    }

    /// Reads a scope a page at a time while the rows change, and then clears it.
    fn read_and_clear(&mut self, relation: usize) -> io::Result<()> {
        let leading = [Value::Number(self.rng.i64(0..10)), Value::Symbol(b"aaa")];
        let scope = Scope { relation, prefix: Row::encode(leading.into_iter().take(self.rng.usize(..3))).into() };
        let is_in = |key: &(usize, Vec<u8>), row: &Vec<u8>| key.0 == relation && row.starts_with(&scope.prefix);
        let mut unread =
            BTreeSet::from_iter(self.model.iter().filter(|(key, row)| is_in(key, row)).map(|it| it.1.clone()));
        let mut selection = self.state.heap_mut().unwrap().select(scope.clone())?;
        while !selection.is_done() {
            self.change(20)?;
            let bytes = if scope.is_whole() { 50_000 } else { 10 };
            selection.next_page(bytes)?.for_each(|_, row| assert!(unread.remove(row.as_bytes())));
        }
        let mut gone = BTreeSet::new();
        self.state.heap_mut().unwrap().clear_scope(&scope, |row| assert!(gone.insert(row.as_bytes().to_vec())))?;
        assert!(
            unread.is_empty() && gone == self.model.extract_if(.., |key, row| is_in(key, row)).map(|it| it.1).collect()
        );
        Ok(())
    }

    fn checkpoint(&mut self) -> io::Result<()> {
        self.state.head.end = EntryId { term: 1, index: self.saved.len() as u64 };
        self.saved.push(self.model.clone());
        let Some(image) = self.state.freeze()? else { return Ok(()) };
        self.change(20)?;
        match Checkpoint::write(&self.store.files, FORMAT, image, (Epoch { began: 1, nonce: 1 }, Cut(1)), &[]) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            written => self.store.add_checkpoint(written?, Instant::START),
        }
    }

    fn promote(&mut self, through: u64) -> io::Result<()> {
        let through = crate::machine::Head { end: EntryId { term: 1, index: through }, ..self.state.head };
        let Some(checkpoint) = self.store.take_checkpoint(through) else { return Ok(()) };
        let base = checkpoint.head.end;
        if let Some(snapshot) = checkpoint.promote()? {
            self.promised = base.index;
            self.store.rebase(snapshot, base)?;
        }
        self.store.files.sweep_row_files()
    }

    /// Sends the snapshot to another replica.
    fn transfer(&mut self) -> io::Result<()> {
        let Some(snapshot) = self.store.snapshot() else { return Ok(()) };
        let files = files_on(&Arc::new(SimulatedDisk::new(0)));
        let (copy, mut next) = (Snapshot::create(&files, 1, 0)?, Some(0));
        while let Some(chunk) = next.map(|number| snapshot.chunk(number)).transpose()? {
            copy.append(&chunk.bytes)?;
            next = chunk.next;
        }
        assert_has(&copy.read(Some(Heap::new(files, 0))).unwrap().state, &self.saved[self.store.base().index as usize])
    }

    fn step(&mut self) -> io::Result<()> {
        let (count, index) = (self.rng.usize(1..1500), self.saved.len().saturating_sub(self.rng.usize(..4)) as u64);
        match self.rng.u8(..24) {
            0 => self.clear(count % 3),
            1..=5 => self.checkpoint(),
            6..=7 => self.promote(index),
            8 => {
                self.removed.insert(index);
                self.store.remove_checkpoints(|it| it.head.end.index == index)?;
                self.store.files.sweep_row_files()
            }
            9 => self.transfer(),
            10..=11 => {
                let next = self.store.checkpoints().last().map(|it| it.open().map(|file| (file, it.head.end.index)));
                let Some((pinned, index)) = std::mem::replace(&mut self.pin, next.transpose()?) else { return Ok(()) };
                assert_has(&pinned.read(Some(Heap::default()))?.state, &self.saved[index as usize])
            }
            12 => self.read_and_clear(count % 3),
            13 => {
                self.state.heap_mut().unwrap().begin_indexing();
                self.change(count)
            }
            _ => self.change(count),
        }
    }

    /// Every state on the disk is right or is known to be damaged, and none is lost that was promised. It goes on from any of them.
    fn restart(&mut self) {
        self.disk.repair();
        let files = files_on(&self.disk);
        let snapshot = Snapshot::recover(&files).unwrap().map(|(snapshot, state)| (snapshot, state.head.end));
        (self.store, self.pin) = (LogStore::recover(files.clone(), snapshot).unwrap(), None);
        let base = self.store.base().index;
        assert!(base >= self.promised || self.is_damaged, "the snapshot is lost");
        self.promised = base;
        self.store.remove_checkpoints(|it| it.head.end.index <= base).unwrap();
        files.sweep_row_files().unwrap();
        let mut heap = || Heap::new(files.clone(), self.rng.u64(..));
        let mut states = vec![match self.store.snapshot() {
            Some(snapshot) => snapshot.read(Some(heap())).unwrap().state,
            None => State::new(LOG).with_heap(heap()),
        }];
        let mut damaged = Vec::new();
        for checkpoint in self.store.checkpoints() {
            let index = checkpoint.head.end.index;
            match checkpoint.open().unwrap().read(Some(heap())) {
                Err(error) if is_damage(&error) && (self.is_damaged || self.removed.contains(&index)) => {
                    damaged.push(index)
                }
                read => states.push(read.unwrap().state),
            }
        }
        self.store.remove_checkpoints(|it| damaged.contains(&it.head.end.index)).unwrap();
        self.removed.extend(damaged);
        self.disk.sync_names().unwrap();
        states.iter().for_each(|state| assert_has(state, &self.saved[state.head.end.index as usize]).unwrap());
        self.state = states.swap_remove(self.rng.usize(..states.len()));
        (self.model, self.is_damaged) = (self.saved[self.state.head.end.index as usize].clone(), false);
    }
}

#[test]
fn it_does_as_a_map_does_whatever_befalls_its_disk() {
    for seed in 0..40 {
        let (mut replica, mut may_fail) = (Replica::new(seed), false);
        for _ in 0..200 {
            let (disk, fault) = (replica.disk.clone(), replica.rng.u8(..40));
            match fault {
                0 => disk.limit_free_bytes(Some(replica.rng.u64(..300_000))),
                1 => disk.limit_free_bytes(None),
                2 => disk.fail_next_sync(),
                3 => disk.lose_power_after(replica.rng.u64(..20)),
                4 => disk.corrupt(),
                _ => {}
            }
            may_fail |= matches!(fault, 2..=4);
            replica.is_damaged |= fault == 4;
            let outcome = replica.step();
            assert!(outcome.is_ok() || may_fail, "seed {seed}: {outcome:?}");
            if outcome.is_err() || fault == 5 {
                replica.rng.bool().then(|| disk.lose_power());
                replica.restart();
                may_fail = false;
            }
        }
    }
}

#[test]
fn the_power_may_fail_at_any_operation() {
    for operations in 0.. {
        let mut replica = Replica { rng: Rng::with_seed(0), ..Replica::new(operations) };
        replica.disk.lose_power_after(operations);
        let has_ended = (0..4).try_for_each(|round| {
            replica.change(4000)?;
            replica.checkpoint()?;
            replica.clear(round % 3)?;
            replica.promote(round as u64)
        });
        replica.disk.lose_power();
        replica.restart();
        if has_ended.is_ok() {
            return assert!(operations > 40 && replica.promised == 3);
        }
    }
}

#[test]
fn neither_churn_nor_restarts_make_its_files_grow() {
    let mut replica = Replica::new(0);
    for count in [[20_000; 5], [1; 5], [1; 5], [1; 5]].concat() {
        replica.change(count).and_then(|()| replica.checkpoint()).and_then(|()| replica.promote(u64::MAX)).unwrap();
        replica.restart();
        let live = replica.state.heap().unwrap().bytes();
        assert!(replica.disk.used_bytes() < live * 8 / 5 + SLACK_BYTES && replica.disk.list().unwrap().len() < 16);
    }
}

#[test]
fn rows_that_found_no_room_need_none_once_they_are_deleted() {
    let mut replica = Replica::new(0);
    replica.disk.limit_free_bytes(Some(50_000));
    replica.change(20_000).and_then(|()| replica.checkpoint()).unwrap();
    assert!(replica.store.checkpoints().is_empty());
    (0..3).try_for_each(|relation| replica.clear(relation)).and_then(|()| replica.checkpoint()).unwrap();
    assert_eq!(replica.store.checkpoints().len(), 1);
}

/// Bug 292. Short rows fill a segment's blocks, and long ones its bytes.
#[test]
fn a_checkpoint_a_compaction_and_a_restart_may_come_anywhere_near_the_end_of_a_segment() {
    for (bytes, edge) in [(1, SEGMENT_BLOCKS * BLOCK_ROWS), (200, SEGMENT_BYTES / 209)] {
        for (rows, restarts) in (edge - 20..edge + 20).flat_map(|rows| [(rows, false), (rows, true)]) {
            let mut replica = Replica::new(0);
            replica.change_each(Sign::Insert, 0..rows, bytes);
            replica.checkpoint().and_then(|()| replica.promote(u64::MAX)).unwrap();
            restarts.then(|| replica.restart());
            replica.change_each(Sign::Insert, rows..2 * rows + 99, bytes);
            replica.change_each(Sign::Delete, rows - 50..rows + 50, bytes);
            replica.checkpoint().and_then(|()| replica.promote(u64::MAX)).and_then(|()| replica.transfer()).unwrap();
            replica.restart();
            replica.change_each(Sign::Delete, rows + 50..2 * rows, bytes);
        }
    }
}

#[test]
fn a_bad_sector_matters_only_under_a_live_row() {
    let mut replica = Replica::new(0);
    replica.change_each(Sign::Insert, 0..100, 2000);
    replica.change_each(Sign::Delete, 40..60, 2000);
    replica.checkpoint().and_then(|()| replica.promote(u64::MAX)).unwrap();
    let name = replica.disk.list().unwrap().into_iter().find(|name| name.ends_with(".rows")).unwrap();
    for (row, matters) in [(50, false), (70, true)] {
        replica.disk.spoil_sector(&name, row * 2000);
        let checked = replica.store.snapshot().unwrap().read(None);
        assert_eq!([checked.is_err(), assert_has(&replica.state, &replica.model).is_err()], [matters; 2]);
    }
}

#[test]
fn a_checkpoint_keeps_anchors_of_several_pages() {
    for count in [(1 << 15) - 1, 1 << 15, (1 << 16) + 1] {
        let mut replica = Replica::new(0);
        let anchors = Vec::from_iter((0..count).map(|index| (cutwater_protocol::Position(index / 2), index)));
        let (image, published) = (replica.state.freeze().unwrap().unwrap(), (Epoch { began: 1, nonce: 1 }, Cut(1)));
        let checkpoint = Checkpoint::write(&replica.store.files, FORMAT, image, published, &anchors).unwrap();
        assert!(checkpoint.open().unwrap().read(None).unwrap().anchors == anchors);
    }
}

#[test]
fn a_scope_of_any_length_reads_only_its_own_rows_while_they_change() {
    let (mut replica, mut model) = (Replica::new(1), BTreeSet::new());
    let (rng, heap) = (&mut replica.rng, replica.state.heap_mut().unwrap());
    let draw =
        |rng: &mut Rng, columns| Row::encode([2, 1, 1, 9, 3, 2, 3, 9][..columns].iter().map(|&n| rng.i64(0..n).into()));
    for _ in 0..600 {
        for _ in 0..100 {
            let (row, sign) = (draw(rng, 8), if rng.u8(..4) == 0 { Sign::Delete } else { Sign::Insert });
            heap.change((0, None), sign, Row::from_bytes(&row), |_, _| {}).unwrap();
            _ = if sign == Sign::Insert { model.insert(row) } else { model.remove(&row) };
        }
        heap.tidy(1 << 20).unwrap();
        let columns = if rng.u8(..50) == 0 { rng.usize(1..4) } else { rng.usize(4..=8) };
        let (scope, mut gone) = (Scope { relation: 0, prefix: draw(rng, columns).into() }, BTreeSet::new());
        let read = heap.candidates(&scope).unwrap().len();
        heap.clear_scope(&scope, |row| assert!(gone.insert(row.as_bytes().to_vec()))).unwrap();
        assert!(gone == model.extract_if(.., |row| row.starts_with(&scope.prefix)).collect());
        assert!(read <= gone.len().max(16), "{read} rows are read for {}", gone.len());
    }
}

#[test]
fn a_selection_pins_only_the_dropped_files_that_it_has_yet_to_read() {
    let mut replica = Replica::new(1);
    replica.change_each(Sign::Insert, 0..2000, 1000);
    let heap = replica.state.heap_mut().unwrap();
    let one = heap.select(Scope { relation: 0, prefix: Row::encode([7.into()]).into() }).unwrap();
    let mut all = heap.select(0.into()).unwrap();
    assert_eq!(all.pinned_files().count(), 0);

    replica.clear(0).unwrap();
    replica.state.heap_mut().unwrap().flush().unwrap();
    let pinned = |selection: &super::Selection| selection.pinned_files().map(|(_, size)| size).sum::<u64>();
    assert!(one.pinned_files().count() == 1 && pinned(&all) >= 2_000_000);
    assert!(all.next_page(1_500_000).unwrap().len() > 1400 && pinned(&all) < 1_000_000);
}

#[test]
fn a_scratch_heap_has_its_rows_in_files_without_names_as_far_as_the_disk_has_room() {
    for has_room in [true, false] {
        let mut replica = Replica::new(1);
        let (files, names) = (replica.store.files.clone(), replica.disk.list().unwrap());
        replica.state = State::new(LOG).with_heap(Heap::scratch(files));
        replica.disk.limit_free_bytes((!has_room).then_some(SCRATCH_BYTES as u64));
        let rows = SCRATCH_BYTES / 10_000;
        for first in (0..2 * rows).step_by(10) {
            replica.change_each(Sign::Insert, first..first + 10, 10_000);
            replica.state.heap_mut().unwrap().tidy(0).unwrap();
        }
        replica.change_each(Sign::Delete, 5..100, 10_000);
        let segments = replica.state.heap().unwrap().segments.iter();
        let in_memory = segments.map(|(_, segment)| segment.writable_bytes()).sum::<usize>();
        assert_eq!(in_memory <= SCRATCH_BYTES, has_room, "{in_memory} bytes are in memory");
        assert_eq!(replica.disk.list().unwrap(), names);
        assert_has(&replica.state, &replica.model).unwrap();
    }
}
