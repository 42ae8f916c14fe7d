//! A source: its current rows, which turn any write into an exact delta, and each [producer's](super::producers) latest write.
//!
//! A producer whose latest write was `continued` *holds* the source. Its writes are applied and answered like any others,
//! but no cut may end in the log until nobody holds it. The last such place is what Kafka calls the last stable offset.
//!
//! A transaction that is `alone` has a [`Stop`] before and after it, even within a batch. Behind a hold it has none.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use cutwater_protocol::{
    Mark, Position, Stop,
    log::{
        Overload, Reply, Scope,
        batch::{Arrival, Change, Header, Lists, Preamble},
    },
};
use cutwater_rows::{Arity, Changes, ChangesBuilder, Row, Sign, Tally};
use cutwater_topology::{Declaration, Quota, QuotaExceeded, RelationTable};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{
    Effects, Head, fence,
    fence::Fence,
    marks,
    marks::Marks,
    misses::{Misses, matches},
    pipelines::Pipelines,
    producers::{Checkpoints, Producers, TenantProducers},
    relations,
    replacements::Replacements,
    rooms::Rooms,
    tenants::Facts,
};
use crate::{heap::Heap, storage::unreadable};

/// What a leader proposes in place of a write whose scoped clear would hold up the log. It has every replica begin the index for that.
pub(crate) const INDEXING_ENTRY: &[u8] = &[7];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Source {
    /// A snapshot has the rows in pages of their own.
    #[serde(skip)]
    pub(super) heap: Heap,
    pub(super) producers: Producers,
    pub(super) checkpoints: Checkpoints,
    #[serde(default)]
    pub(super) marks: Marks,
    /// A snapshot is made only where there are none.
    #[serde(skip)]
    pub(super) holders: Holders,
    /// What the indexes stand for. It is empty until the first declaration.
    pub(super) table: Arc<RelationTable>,
    #[serde(default, skip_serializing_if = "Pipelines::is_empty")]
    pub(super) pipelines: Pipelines,
    /// How many of the latest transactions have changed no row. Those before format 10 never count, as its snapshots do not tell.
    #[serde(default)]
    pub(super) unchanged: u64,
    #[serde(default, skip_serializing_if = "Fence::is_unset")]
    pub(crate) fence: Fence,
    /// Whether it has ever confirmed a heartbeat. Snapshots before format 11 do not tell, so no reply may depend on it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_heartbeats: bool,
    #[serde(default, skip_serializing_if = "TenantProducers::is_empty")]
    pub(super) tenant_producers: TenantProducers,
    #[serde(default, skip_serializing_if = "Rooms::is_empty")]
    pub(super) rooms: Rooms,
    /// The position of the first write whose producer is known by its owner too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) owned_from: Option<Position>,
    #[serde(skip)]
    pub(super) facts: Facts,
    #[serde(skip)]
    pub(super) misses: Misses,
}

/// The producers whose latest write to a source was `continued`. A clone shares their names.
#[derive(Clone, Default)]
pub(crate) struct Holders {
    pub(crate) names: Arc<BTreeSet<String>>,
    /// Whether another has ended its transaction since the source was last free.
    pub(crate) has_one_ended: bool,
    /// What those that do not hold it have written since then.
    pub(crate) bytes_behind: u64,
    /// How many rows each relation had then, which readers still see.
    pub(crate) rows_before: Arc<BTreeMap<usize, u64>>,
    pub(crate) replacements: Replacements,
}

impl Holders {
    /// Whether a write waits behind them, and is no part of any transaction that holds the source.
    pub(crate) fn keep_out(&self, header: &Header) -> bool {
        let is_by_holder = || header.idempotency_key.as_ref().is_some_and(|key| self.names.contains(&key.producer));
        !self.names.is_empty() && !header.continued && !is_by_holder()
    }

    fn on_write(&mut self, producer: &str, continued: bool) {
        match (self.names.contains(producer), continued) {
            (false, true) => _ = Arc::make_mut(&mut self.names).insert(producer.to_owned()),
            (true, false) => {
                Arc::make_mut(&mut self.names).remove(producer);
                self.has_one_ended = true;
                if self.names.is_empty() {
                    *self = Holders::default();
                }
            }
            _ => {}
        }
    }
}

/// Whether a tenant's transaction has changed anything on balance. It could choose rows that leave the heap's digest as it was.
struct NetChange {
    arrival: Option<Arrival>,
    /// Of the hashes of the rows that have come, less those that have gone.
    sum: u64,
}

impl NetChange {
    fn note(&mut self, relation: usize, sign: Sign, row: Row<'_>) {
        let Some(Arrival { salt, .. }) = self.arrival else { return };
        let hash = Sha256::new_with_prefix([salt, relation as u64].map(u64::to_le_bytes).as_flattened());
        let hash = u64::from_le_bytes(
            *hash.chain_update(row.as_bytes()).finalize().first_chunk().expect("a digest is longer"),
        );
        self.sum = if sign == Sign::Insert { self.sum.wrapping_add(hash) } else { self.sum.wrapping_sub(hash) };
    }
}

impl Source {
    pub(super) fn apply(&mut self, entry: &[u8], head: &mut Head, effects: &mut Effects) -> io::Result<Reply> {
        if let [marks::TAG, mark @ ..] = entry {
            self.marks.begin(head.position, mark);
            return Ok(Reply::Done);
        }
        if let [fence::TAG, stamp @ ..] = entry {
            self.fence.raise(stamp);
            return Ok(Reply::Done);
        }
        if entry == INDEXING_ENTRY {
            self.heap.begin_indexing();
            return Ok(Reply::Overloaded(Overload::Indexing));
        }
        if let [relations::TAG, table @ ..] = entry {
            let table = RelationTable::decode(table);
            return Ok(self.declare(table.unwrap_or_else(|why| panic!("{}", unreadable("an entry of a log", why)))));
        }
        let batch = Preamble::decode(entry).unwrap_or_else(|why| panic!("{}", unreadable("an entry of a log", why)));
        if let Err(fenced) = self.fence.check(batch.catalog) {
            return Ok(Reply::Overloaded(fenced));
        }
        let end = Position(head.position.0 + batch.count as u64);
        let is_behind = self.holders.keep_out(&batch.header);
        let was_held = !self.holders.names.is_empty();
        let next = match self.next_write(&batch, entry, end) {
            Ok(next) => next,
            Err(reply) => {
                self.has_heartbeats |= matches!(reply, Reply::Written(..)) && batch.is_heartbeat;
                return Ok(reply);
            }
        };
        if let Some(refusal) = self.refusal(&batch, entry, *head)? {
            return Ok(refusal);
        }
        if let Some(Err(refusal)) = next.map(|next| self.note_write(&batch, next)) {
            return Ok(Reply::ProducerRefused(refusal));
        }
        if let Some(key) = batch.header.idempotency_key.as_ref().filter(|_| batch.may_hold()) {
            self.holders.on_write(&key.producer, batch.header.continued);
            self.holders.replacements.on_write(&batch);
            if batch.header.continued && !was_held {
                self.holders.rows_before = Arc::new(self.rows_by_relation());
            }
        }
        self.has_heartbeats |= batch.is_heartbeat;
        self.holders.bytes_behind += if is_behind { entry.len() as u64 } else { 0 };
        self.apply_transactions(&batch, entry, (*head, was_held), effects)?;
        (head.position, head.mark) = (end, self.marks.of(end));
        Ok(Reply::Written(end, head.mark))
    }

    /// Why a batch that is no retry does not apply to the rows as they are, if it does not.
    fn refusal(&mut self, batch: &Preamble, entry: &[u8], head: Head) -> io::Result<Option<Reply>> {
        let as_it_is = Position(head.position.0 - self.unchanged)..=head.position;
        if batch.if_position.is_some_and(|position| !as_it_is.contains(&position)) {
            return Ok(Some(Reply::Changed(head.position)));
        }
        // Entries before format 13 keep their effect.
        let heeds_locks = batch.is_owned || self.owned_from.is_some();
        if heeds_locks && let Some(holder) = self.holders.replacements.in_the_way_of(batch) {
            return Ok(Some(Reply::BeingReplaced(batch.tenant.is_none().then(|| holder.to_owned()))));
        }
        let Some(tenant) = &batch.tenant else { return Ok(None) };
        let exceeded = QuotaExceeded { quota: Quota::Facts, limit: tenant.facts };
        Ok(self.exceeds_quota(tenant, batch, entry)?.then_some(Reply::QuotaExceeded(exceeded)))
    }

    fn declare(&mut self, table: RelationTable) -> Reply {
        // A row is abridged by its relation's key and defaults.
        self.misses = Misses::default();
        // One that was emptied before format 10 may have another key than its index is to have.
        self.heap.forget_empty_tables();
        match relations::extend(&self.table, &self.rows_by_relation().into_keys().collect(), table) {
            Ok(table) => self.table = Arc::new(table),
            Err(why) => return Reply::Contradicted(why),
        }
        Reply::Done
    }

    /// Tells the heap which rows an entry will change.
    pub(super) fn announce(&mut self, entry: &[u8]) {
        if !matches!(entry, [] | [marks::TAG | relations::TAG | fence::TAG, ..] | INDEXING_ENTRY)
            && let Ok(batch) = Preamble::decode(entry)
        {
            batch.for_each_change(entry, |_, Change { relation, row, .. }| {
                let table = (relation, batch.keys.get(&relation));
                if !self.misses.knows(table, row) {
                    self.heap.announce(table, row)
                }
            });
        }
    }

    /// Applies a batch that begins at a head, and notes its stops.
    pub(super) fn apply_transactions(
        &mut self,
        batch: &Preamble,
        entry: &[u8],
        (mut head, was_held): (Head, bool),
        effects: &mut Effects,
    ) -> io::Result<()> {
        let may_stop = (batch.has_notes || batch.are_changes_alone) && self.holders.names.is_empty();
        let (mut clears, mark) = (batch.clears.iter().peekable(), self.marks.of(Position(head.position.0 + 1)));
        for (number, (note, lists)) in batch.transactions(entry).enumerate() {
            let (before, count, digest) = (head, effects.count, self.heap.digest());
            head = Head { position: Position(head.position.0 + 1), mark, ..head };
            let mut net = NetChange { arrival: batch.arrival, sum: 0 };
            if may_stop {
                effects.mark_stable(before.ordinal());
                effects.in_memory.begin_entry(head.ordinal());
            }
            while let Some((_, cleared)) = clears.next_if(|&&(by, _)| by == number) {
                self.clear(cleared, effects, &mut net)?;
            }
            self.apply_lists(batch, lists, effects, &mut net)?;
            let is_change = effects.count > count;
            // Entries before format 11 name no catalog, and their snapshots count a row that is taken out and put back.
            let is_net_change = is_change && (batch.catalog.is_none() || self.heap.digest() != digest || net.sum != 0);
            self.unchanged = if is_net_change || mark == Mark::NONE { 0 } else { self.unchanged + 1 };
            // All of a batch that ends a hold is the last part of its transaction, unless the batch itself says otherwise.
            let is_by_source = batch.are_changes_alone && if was_held { number + 1 == batch.count } else { is_change };
            if may_stop && (note.alone || is_by_source) {
                let is_cause = !was_held || note.alone && number > 0;
                effects.stops.extend(is_cause.then_some(Stop { head: before, note: None }));
                effects.stops.push(Stop { head, note: is_cause.then_some(note) });
            }
        }
        Ok(())
    }

    fn apply_lists(
        &mut self,
        batch: &Preamble,
        lists: Lists<'_>,
        effects: &mut Effects,
        net: &mut NetChange,
    ) -> io::Result<()> {
        let (mut outcome, mut last) = (Ok(()), None);
        lists.for_each_change(|Change { relation, sign, row }| {
            if outcome.is_err() {
                return;
            }
            last.take_if(|(known, _)| *known != relation);
            let (_, arity) = last.get_or_insert_with(|| (relation, self.arity_with_defaults(relation)));
            let (table, arity) = ((relation, batch.keys.get(&relation)), arity.as_ref());
            if sign == Sign::Insert {
                self.misses.forget(table, row);
            } else if self.misses.has(table, arity, row) {
                return;
            }
            let changed = |sign, row: Row<'_>| {
                self.facts.note(relation, sign, row);
                net.note(relation, sign, row);
                effects.push(relation, sign, row);
            };
            let missed = Cell::new(None);
            let goes = |old: Row<'_>| {
                let goes = matches(arity, row, old);
                missed.set((!goes).then(|| Misses::abridged(arity, old)).flatten());
                goes
            };
            outcome = self.heap.change_if(table, sign, arity.map_or(row, |it| it.trim(row)), goes, changed);
            if let Some(abridged) = missed.take() {
                self.misses.keep(table, row, abridged);
            }
            effects.spill_if_entry_is_large();
        });
        outcome
    }

    /// That of a relation, if it has defaults.
    pub(super) fn arity_with_defaults(&self, relation: usize) -> Option<Arity> {
        self.table.get(relation).filter(|it| !it.defaults.is_empty()).map(Declaration::arity)
    }

    fn clear(&mut self, scope: &Scope, effects: &mut Effects, net: &mut NetChange) -> io::Result<()> {
        self.heap.clear_scope(scope, |row| {
            self.facts.note(scope.relation, Sign::Delete, row);
            net.note(scope.relation, Sign::Delete, row);
            effects.push(scope.relation, Sign::Delete, row);
            effects.spill_if_large();
        })
    }

    pub(super) fn without_rows(&self) -> Source {
        Source {
            heap: Heap::default(),
            producers: self.producers.clone(),
            checkpoints: self.checkpoints.clone(),
            marks: self.marks.clone(),
            holders: self.holders.clone(),
            table: self.table.clone(),
            pipelines: self.pipelines.clone(),
            unchanged: self.unchanged,
            fence: self.fence,
            has_heartbeats: self.has_heartbeats,
            tenant_producers: self.tenant_producers.clone(),
            rooms: self.rooms.clone(),
            owned_from: self.owned_from,
            facts: Facts::default(),
            misses: Misses::default(),
        }
    }

    /// The mark under which a position was written.
    pub(crate) fn mark_of(&self, position: Position) -> Mark {
        self.marks.of(position)
    }

    /// Up to which position it is as it was under a mark, if it is at `head`.
    pub(crate) fn reach(&self, mark: Mark, head: Position) -> Position {
        self.marks.reach(mark, head)
    }

    /// How many rows there are at each index that has any.
    pub(crate) fn rows_by_relation(&self) -> BTreeMap<usize, u64> {
        let mut counts = BTreeMap::new();
        self.heap.rows_by_relation().for_each(|(relation, rows)| *counts.entry(relation).or_default() += rows);
        counts
    }

    /// The same, but a delete counts only once the source is free.
    pub(crate) fn rows_now_or_before_hold(&self) -> BTreeMap<usize, u64> {
        let mut counts = self.rows_by_relation();
        for (&relation, &before) in &*self.holders.rows_before {
            counts.entry(relation).and_modify(|now| *now = before.max(*now)).or_insert(before);
        }
        counts
    }

    pub(super) fn rows(&self) -> u64 {
        self.heap.rows_by_relation().map(|(_, rows)| rows).sum()
    }

    /// Its rows as they would be after some exact changes, as inserts.
    pub(super) fn rows_after(
        &self,
        changes: Vec<(usize, Changes)>,
    ) -> impl Iterator<Item = io::Result<(usize, Changes)>> {
        let (mut gone, mut come) = (BTreeMap::<usize, Tally>::new(), Vec::new());
        for (relation, changes) in changes {
            let (gone, mut rows) = (gone.entry(relation).or_default(), ChangesBuilder::default());
            changes.for_each(
                |sign, row| if sign == Sign::Insert { rows.push(sign, row) } else { _ = gone.add(sign, row) },
            );
            come.push(Ok((relation, rows.finish())));
        }
        self.heap.rows(move |relation, row| gone.get(&relation).is_none_or(|gone| gone.count(row) == 0)).chain(come)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::log::batch::BatchBuilder;
    use cutwater_rows::Value;
    use cutwater_runtime::simulated::SimulatedDisk;
    use cutwater_topology::{Definition, Network, Publisher, SourceId};

    use super::*;
    use crate::{
        machine::{State, Taken},
        storage::LogFiles,
    };

    #[test]
    fn a_delete_finds_a_row_whether_or_not_either_spells_its_default_out() {
        let text = "sources.s = { schema = 's.dl', defaults.r.zone = 0 }";
        let network = Network::check(&Definition::new(text, [("s.dl", ".decl r(vm: number, zone: number)")])).unwrap();
        let is_deleted = |has_key: bool, inserted: &[i64], deleted: &[i64]| {
            let (mut source, mut head, mut batch) = (Source::default(), Head::default(), BatchBuilder::default());
            if has_key {
                batch.declare_key(0, &[0]);
            }
            let list = |sign, row: &[i64]| {
                let row = Row::encode(row.iter().map(|&number| number.into()));
                [(0, Changes::from_iter([(sign, Row::from_bytes(&row))]))]
            };
            batch.push_transaction(&[], &list(Sign::Insert, inserted));
            batch.push_transaction(&list(Sign::Delete, deleted), &[]);
            for entry in
                [relations::declaration(&network.sources[0].table()), batch.finish(Header::default()).into_parts().1]
            {
                source.apply(&entry, &mut head, &mut Effects::default()).unwrap();
            }
            source.rows() == 0
        };
        let rows: [&[i64]; 3] = [&[7], &[7, 0], &[7, 1]];
        for has_key in [false, true] {
            let outcomes = rows.map(|inserted| rows.map(|deleted| is_deleted(has_key, inserted, deleted)));
            assert_eq!(outcomes, [[true, true, false], [true, true, false], [false, false, true]]);
        }
    }

    #[test]
    fn a_small_write_that_deletes_long_rows_by_their_keys_keeps_few_in_memory() {
        let files = LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned());
        let (mut source, mut head, mut effects) = (Source::default(), Head::default(), Effects::default());
        for (sign, text) in [(Sign::Insert, Value::Symbol(&vec![b'a'; 1 << 20])), (Sign::Delete, Value::NULL)] {
            let rows = Vec::from_iter((0..50).map(|key: i64| Row::encode([key.into(), text])));
            let list = [(0, Changes::from_iter(rows.iter().map(|row| (sign, Row::from_bytes(row)))))];
            let (mut batch, (deletes, inserts)) =
                (BatchBuilder::default(), list.split_at((sign == Sign::Delete).into()));
            batch.declare_key(0, &[0]);
            batch.push_transaction(deletes, inserts);
            effects = Effects::new(files.clone(), &State::new(Publisher::Source(SourceId(0))));
            effects.in_memory.begin_entry(1);
            source.apply(&batch.finish(Header::default()).into_parts().1, &mut head, &mut effects).unwrap();
        }
        assert!(source.rows() == 0 && effects.weight() < 17 << 20);
        let Taken::InPieces(mut pieces) = effects.take_through(1) else { panic!("nothing was spilled") };
        let (mut growth, mut is_last) = (0, false);
        while !is_last {
            let piece;
            (piece, is_last) = pieces.take_next().unwrap();
            growth += piece.iter().map(|(_, changes)| changes.growth()).sum::<i64>();
        }
        assert_eq!(growth, -50);
    }
}
