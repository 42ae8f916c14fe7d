//! Replays a replica to its end.
//!
//! A source that is held there cannot be cut there. The backup has its state from before the hold, and the entries since, so
//! that its producers go on where they were.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use cutwater_protocol::{Position, log::batch::Preamble};
use cutwater_topology::{Catalog, FORMAT, Network, Publisher, RelationTable, SourceId};

use super::{
    Finding, SourceSummary,
    folders::{Furthest, Survivors},
};
use crate::{
    backup::Pages,
    heap::{Heap, Suspects},
    machine::{Head, State, StateMachine},
    startup::SOURCE,
    storage::{LogStore, Page},
};

const READ_BYTES: usize = cutwater_runtime::mib(1);

#[derive(Default)]
pub(super) struct RecoveredSource {
    pub(super) table: RelationTable,
    /// Where a cut can end.
    pub(super) stable: Head,
    /// That of its last transaction.
    pub(super) position: Position,
    from: Option<String>,
    /// By index, at the end.
    rows: BTreeMap<usize, u64>,
    holders: Vec<String>,
    /// If its rows were repaired, how many are known to be missing.
    repaired: Option<u64>,
    /// The last position of each write that follows another source, and what it follows.
    follows: Vec<(Position, SourceId, Position)>,
}

/// Applies the entries up to an index. `applied` is shown the state after each, and a write that has taken positions.
/// The suspects are those of the snapshot.
fn replay(
    log: Publisher,
    store: &LogStore,
    through: u64,
    mut applied: impl FnMut(&State, Option<&[u8]>),
) -> io::Result<(State, Suspects)> {
    // The files that it has are numbered at random, and no two replays of a log run at once.
    let heap = Heap::new(store.files.clone(), 0);
    let (mut state, suspects) = match store.snapshot() {
        Some(snapshot) => snapshot.read(Some(heap)).map(|it| (it.state, it.suspects))?,
        None => (State::new(log).with_heap(heap), Suspects::default()),
    };
    applied(&state, None);
    while state.head.end.index < through {
        state.replay(&store.read(state.head.end.index, through, READ_BYTES)?, &mut applied)?;
        store.files.sweep_row_files()?;
    }
    Ok((state, suspects))
}

/// Slices that have no end are left out, as a new leader would void them.
pub(super) fn to_end(log: Publisher, Furthest { store, .. }: Furthest) -> io::Result<State> {
    Ok(State { partial_entry: Vec::new(), ..replay(log, store, store.end().index, |_, _| {})?.0 })
}

/// With its part of the backup, which is empty if no replica is left.
pub(super) fn source<'a>(
    id: SourceId,
    name: String,
    survivors: &'a Survivors,
    network: &Network,
    latest: Option<&Catalog>,
) -> io::Result<(RecoveredSource, Pages<'a>)> {
    let mut source = RecoveredSource::default();
    let stored = format!("{SOURCE}{name}");
    source.table.source = name;
    let Some(Furthest { folder, store }) = survivors.furthest(&stored) else {
        return Ok((source, Box::new(std::iter::empty())));
    };
    let log = Publisher::Source(id);
    let (last, suspects) = replay(log, store, store.end().index, |state, write| {
        source.stable = if state.is_stable() { state.head } else { source.stable };
        let follows = write.and_then(|write| Preamble::decode(write).ok()).map(|write| write.header.follows);
        source.follows.extend(follows.into_iter().flatten().map(|(other, at)| (state.head.position, other, at)));
    })?;
    source.repaired =
        (!suspects.is_empty()).then(|| suspects.lacking.values().sum()).or(survivors.noted_missing(&stored)?);
    let StateMachine::Source(machine) = &last.machine else { panic!("a source's state") };
    (source.position, source.rows, source.from) =
        (last.head.position, machine.rows_by_relation(), Some(folder.name.clone()));
    source.holders = last.holders().iter().flat_map(|holders| holders.names.iter().cloned()).collect();
    source.table.relations = match last.table().filter(|table| !table.relations.is_empty()) {
        Some(declared) => declared.relations.clone(),
        None => folder.undeclared_table(&source.table.source)?.unwrap_or_default().relations,
    };
    let used = source.rows.keys().last().map_or(0, |last| last + 1);
    source.table.relations.resize(source.table.relations.len().max(used), None);
    let (mut next, end) = (source.stable.end.index, store.end().index);
    let stable = if last.is_stable() {
        last
    } else {
        drop(last);
        replay(log, store, next, |_, _| {})?.0
    };
    let StateMachine::Source(machine) = &stable.machine else { panic!("a source's state") };
    let with_rows = source.rows.keys().copied().chain(machine.rows_by_relation().into_keys()).collect();
    let was_only_staged =
        |at| latest.is_some_and(|it| at >= it.lasting_relations(id) || it.relation_name(id, at).is_none());
    source.release_unused_names(network, &with_rows, was_only_staged);
    let held = std::iter::from_fn(move || {
        let range = (next < end).then(|| store.read(next, end, READ_BYTES))?.inspect(|range| next = range.end().index);
        Some(
            range.map(|range| Page::Held(postcard::to_stdvec(&range).expect("entries can be encoded").into()).encode()),
        )
    });
    Ok((source, Box::new(stable.into_image().into_pages(FORMAT).chain(held))))
}

impl RecoveredSource {
    /// Lets the network give other columns to a relation without rows, which may only have been staged.
    /// Any later network may too, if it is known that it `was_only_staged`.
    fn release_unused_names(
        &mut self,
        network: &Network,
        with_rows: &BTreeSet<usize>,
        was_only_staged: impl Fn(usize) -> bool,
    ) {
        let named =
            network.source_named(&self.table.source).map(|id| network.sources[id.0].table()).unwrap_or_default();
        for (at, relation) in self.table.relations.iter_mut().enumerate().filter(|(at, _)| !with_rows.contains(at)) {
            relation.take_if(|old| match named.iter().find(|(_, new)| new.name == old.name) {
                Some((_, new)) => new.extends(old).is_err(),
                None => was_only_staged(at),
            });
        }
    }

    pub(super) fn summary(&self) -> Option<SourceSummary> {
        let (name, rows) = (self.table.source.clone(), self.rows.values().sum());
        Some(SourceSummary { name, position: self.position.0, rows, from: self.from.clone()? })
    }

    /// Tells of its rows that no query can read, and of its writes that follow what `all` sources no longer have.
    pub(super) fn report(&self, all: &[RecoveredSource], network: &Network, findings: &mut Vec<Finding>) {
        let source = || self.table.source.clone();
        let named = network.source_named(&self.table.source).map(|id| &network.sources[id.0]);
        for (&index, &rows) in &self.rows {
            let relation = self.table.get(index).map(|relation| relation.name.clone());
            if named.zip(relation.as_ref()).is_none_or(|(source, name)| source.relation_named(name).is_none()) {
                findings.push(Finding::RowsWithoutPlace { source: source(), relation, rows });
            }
        }
        findings.extend(self.repaired.map(|missing| Finding::RowsRepaired { source: source(), missing }));
        if !self.holders.is_empty() {
            let (after, producers) = (self.stable.position.0, self.holders.clone());
            findings.push(Finding::Held { source: source(), after, producers });
        }
        for &(Position(position), SourceId(id), at) in &self.follows {
            if all.get(id).is_none_or(|followed| followed.stable.position < at) {
                let follows = all.get(id).map_or(format!("source {id}"), |followed| followed.table.source.clone());
                findings.push(Finding::FollowsLost { source: source(), position, follows, follows_position: at.0 });
            }
        }
    }
}
