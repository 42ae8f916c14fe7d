//! Makes one whole snapshot of a source from replicas that are each damaged in other rows.
//!
//! Replicas have their snapshots at different entries, and their rows in different places. But what an entry does to one row depends on
//! no other. So some of the rows at one entry, replayed, are some of the rows at a later one. Those of all replicas are united at the
//! latest snapshot, and count only if they come to its digest.
//!
//! Only a conditional write depends on all rows: on whether any has changed. So there are two attempts, as that cannot be known.

use std::{cmp::Reverse, io};

use cutwater_protocol::EntryId;
use cutwater_topology::FORMAT;

use crate::{
    heap::Heap,
    machine::State,
    storage::{EntryRange, LogFiles, Remains, Snapshot, damaged},
};

/// Gives a replica whose snapshot is damaged a whole one, if the `replicas` of its history, with itself, have all its rows.
pub(super) fn mend_snapshot(own: &LogFiles, replicas: &[LogFiles]) -> io::Result<()> {
    if !Remains::find(own)?.is_some_and(|it| it.is_set_aside()) {
        return Ok(());
    }
    let scratch = ["united", "replayed"].map(|name| LogFiles::new(own.disk.clone(), name.to_owned()));
    let mut attempts = [false, true].into_iter().map(|assumes_changes| unite(replicas, &scratch, assumes_changes));
    if let Some(state) = attempts.find_map(Result::transpose).transpose()? {
        let snapshot = Snapshot::create(own, state.head.end.index, 0)?;
        state.into_image().into_pages(FORMAT).try_for_each(|page| snapshot.append(&page?))?;
    }
    scratch.iter().try_for_each(LogFiles::sweep_row_files)
}

fn unite(
    replicas: &[LogFiles],
    [for_union, for_replay]: &[LogFiles; 2],
    assumes_changes: bool,
) -> io::Result<Option<State>> {
    let mut all = replicas.iter().filter_map(|it| Remains::find(it).transpose()).collect::<io::Result<Vec<_>>>()?;
    all.sort_by_key(|remains| Reverse(remains.end()));
    let mut union: Option<(State, u64)> = None;
    for remains in all {
        let files = if union.is_some() { for_replay } else { for_union };
        files.sweep_row_files()?;
        let Some(mut state) = remains.read(Heap::new(files.clone(), 0))? else { continue };
        match &mut union {
            None => union = Some((state, remains.digest())),
            Some((union, _)) => {
                if replay_to(union.head.end, &mut state, replicas, assumes_changes)?
                    && let Some((rows, more)) = union.heap_mut().zip(state.heap())
                {
                    rows.insert_all(more)?;
                }
            }
        }
        if let Some((whole, _)) = union.take_if(|(state, digest)| state.heap().map(Heap::digest) == Some(*digest)) {
            return Ok(Some(whole));
        }
    }
    Ok(None)
}

/// Returns whether the replicas have all the entries that this takes.
fn replay_to(end: EntryId, state: &mut State, replicas: &[LogFiles], assumes_changes: bool) -> io::Result<bool> {
    damaged::offer_archives(replicas, |range| {
        let applied = state.head.end;
        if !(range.after.index..range.end().index.min(end.index)).contains(&applied.index) {
            return Ok(false);
        }
        let range = range.between(applied.index, end.index);
        if range.after != applied {
            return Ok(false);
        }
        for entry in range.entries {
            state.replay(&EntryRange { after: state.head.end, entries: vec![entry] }, |_, _| {})?;
            if assumes_changes {
                state.assume_changed();
            }
        }
        Ok(true)
    })?;
    Ok(state.head.end == end)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwater_protocol::log::batch::{BatchBuilder, Header};
    use cutwater_rows::{Changes, Row, Sign};
    use cutwater_runtime::{Disk, simulated::SimulatedDisk};
    use cutwater_topology::{Publisher, SourceId};

    use super::*;
    use crate::{
        recover::{Folder, folders::Survivors, replay::to_end},
        storage::{Checkpoint, Entry, EntryRange, LogStore},
    };

    const LOG: Publisher = Publisher::Source(SourceId(0));
    const NAME: &str = "source-s";

    /// The first inserts many rows, and each of the others deletes one and replaces one.
    fn entries() -> EntryRange {
        let list = |sign, keys: std::ops::Range<i64>, value: i64| {
            let rows = Vec::from_iter(keys.map(|key| Row::encode([key.into(), value.into()])));
            [(0, Changes::from_iter(rows.iter().map(|row| (sign, Row::from_bytes(row)))))]
        };
        let entries = (0..40).map(|n| {
            let (mut batch, key) = (BatchBuilder::default(), 10 * n);
            batch.declare_key(0, &[0]);
            let inserted = if n == 0 { 0..400 } else { key + 1..key + 2 };
            batch.push_transaction(&list(Sign::Delete, key..key + 1, 0), &list(Sign::Insert, inserted, n));
            Entry { term: 1, data: batch.finish(Header::default()).into_parts().1 }
        });
        EntryRange { after: EntryId::default(), entries: entries.collect() }
    }

    /// One with its snapshot at an index, and a wrong byte so many percent into its files of some kinds.
    fn replica((base, percent): (u64, usize), kinds: &[&str]) -> Folder {
        let disk = Arc::new(SimulatedDisk::new(0));
        let files = LogFiles::new(disk.clone(), NAME.to_owned());
        let mut state = State::new(LOG).with_heap(Heap::new(files.clone(), 100));
        state.replay(&entries().between(0, base), |_, _| {}).unwrap();
        let checkpoint = Checkpoint::write(&files, FORMAT, state.freeze().unwrap().unwrap(), Default::default(), &[]);
        let snapshot = checkpoint.unwrap().promote().unwrap().unwrap();
        let mut store = LogStore::recover(files, Some((snapshot, state.head.end))).unwrap();
        store.append(entries().between(base, u64::MAX));
        (base..=40).for_each(|index| store.archive_through(index).unwrap());
        for name in disk.list().unwrap().iter().filter(|name| kinds.iter().any(|kind| name.ends_with(kind))) {
            let file = disk.open(name).unwrap();
            let mut bytes = file.read(0, file.size() as usize).unwrap().to_vec();
            bytes[file.size() as usize * percent / 100] ^= 1;
            disk.create(name).unwrap().append(&bytes).unwrap();
        }
        Folder { name: format!("{base} {percent}"), disk, catalog: None, is_whole: false, is_serving: false }
    }

    fn recovered(replicas: [(u64, usize); 3], kinds: &[&str]) -> Option<(EntryId, u64)> {
        let survivors = Survivors::read(replicas.map(|it| replica(it, kinds)).into(), &[], &mut Vec::new()).ok()?;
        let state = to_end(LOG, survivors.furthest(NAME)?).unwrap();
        Some((state.head.end, state.heap()?.digest()))
    }

    #[test]
    fn replicas_that_are_damaged_in_different_places_give_every_row_wherever_their_snapshots_are() {
        let mut whole = State::new(LOG);
        whole.replay(&entries(), |_, _| {}).unwrap();
        for replicas in [[(5, 20), (5, 50), (5, 80)], [(1, 20), (12, 50), (25, 80)], [(25, 20), (1, 40), (12, 90)]] {
            for kinds in [&["rows"][..], &["entries"], &["rows", "entries"]] {
                let expected = (whole.head.end, whole.heap().unwrap().digest());
                assert_eq!(recovered(replicas, kinds), Some(expected), "{replicas:?} {kinds:?}");
            }
        }
    }

    #[test]
    fn rows_that_no_replica_has_are_not_passed_over() {
        assert_eq!(recovered([(5, 50); 3], &["rows"]), None);
    }
}
