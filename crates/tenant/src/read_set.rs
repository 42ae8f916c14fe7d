//! The read set: the keys for which a tenant's queries have searched its views. `routing` uses it to lead a changed row
//! to the queries that it can affect, so the others are not run at all.
//!
//! Run from scratch, a rule reads an atom's table once for each result of the stages before it (see `planner::stages`).
//! The read set counts exactly those reads, whatever the history. A changed row that has none of their keys is part of
//! no derivation and blocks none, unless an earlier atom has changed too; and then the join from that atom finds it.
//!
//! It can have more entries than the views have rows, so they are small. Only a key's hash is stored, and a collision
//! costs a join that finds nothing. There is no index by query: the entries of a query that is removed or restarted
//! stay as garbage, which every lookup skips, until there is enough of it to pay for a scan.

use cutwater_engine::views::{PathId, READ_BYTES, ReadChange};
use cutwater_store::{
    parallel::{Parallelism, parallel_map},
    reserve,
    table::prefetch::prefetch,
};
use foldhash::HashMap;

use crate::read_keys::{Count, Keys, SubscriberId};

/// A query's place in its tenant.
pub(crate) type QuerySlot = u32;

/// Garbage is collected once it exceeds the live reads divided by this.
const GARBAGE_SHARE: usize = 4;
/// It is also collected at this many dead subscribers, which bounds what one lookup has to skip.
const MAX_DEAD_SUBSCRIBERS: usize = 4096;
/// For how many reads the memory is asked for ahead.
const AHEAD: usize = 16;

#[derive(Default)]
pub(crate) struct ReadSet {
    /// By access path.
    paths: Vec<Keys>,
    subscribers: Vec<Subscriber>,
    /// The subscribers that no read refers to.
    free: Vec<SubscriberId>,
    /// By query and then by trigger.
    subscriber_of: Vec<Vec<Option<SubscriberId>>>,
    /// The reads whose count has been zero during the present run. They stay until it ends, as many come back.
    emptied: Vec<(PathId, u32, SubscriberId)>,
    /// The reads that may have been removed since these were last taken, and whether any were forgotten besides.
    ended: Vec<(PathId, u32, SubscriberId)>,
    has_forgotten: bool,
    live: usize,
    dead_reads: usize,
    dead_subscribers: usize,
}

/// A trigger of a query, from the query's start until it is removed or restarted.
struct Subscriber {
    slot: QuerySlot,
    trigger: u32,
    reads: u32,
    is_live: bool,
}

impl ReadSet {
    /// The memory of the live reads, which does not depend on the history.
    pub fn bytes(&self) -> usize {
        READ_BYTES * self.live
    }

    pub fn len(&self) -> usize {
        self.live
    }

    /// Whether a key with this hash is read along a path, or was at some time during the present run.
    #[inline]
    pub fn has(&self, path: PathId, hash: u32) -> bool {
        self.readers(path, hash).any(|_| true)
    }

    /// Each query that reads a key with this hash along a path, with the trigger to run.
    #[inline]
    pub fn readers(&self, path: PathId, hash: u32) -> impl Iterator<Item = (QuerySlot, u32)> {
        self.counted_readers(path, hash).map(|(slot, trigger, _)| (slot, trigger))
    }

    /// The same, with how often each reads it.
    #[inline]
    pub fn counted_readers(&self, path: PathId, hash: u32) -> impl Iterator<Item = (QuerySlot, u32, Count)> + Clone {
        let reads = self.paths.get(path as usize).map_or(&[][..], |keys| keys.reads(hash));
        let subscribers = reads.iter().map(|&(id, count)| (&self.subscribers[id as usize], count));
        subscribers.filter(|(it, _)| it.is_live).map(|(it, count)| (it.slot, it.trigger, count))
    }

    /// Asks for the memory of some keys that are about to be looked up.
    #[inline]
    pub fn prefetch(&self, path: PathId, hashes: &[u32]) {
        if let Some(keys) = self.paths.get(path as usize) {
            hashes.iter().for_each(|&hash| keys.prefetch(hash));
        }
    }

    /// Asks for the lists from which any lookup starts.
    pub fn prefetch_parts(&self) {
        prefetch(&*self.paths);
        prefetch(&*self.subscribers);
        prefetch(&*self.subscriber_of);
    }

    /// The same for those of one query.
    pub fn prefetch_subscribers(&self, slot: QuerySlot) {
        self.subscriber_of.get(slot as usize).inspect(|own| prefetch(&own[..]));
    }

    /// Whether it is sure that no key is read along a path.
    pub fn is_unread(&self, path: PathId) -> bool {
        self.paths.get(path as usize).is_none_or(Keys::is_empty)
    }

    /// How many keys are read along a path, or a few more.
    pub fn keys(&self, path: PathId) -> usize {
        self.paths.get(path as usize).map_or(0, Keys::len)
    }

    /// The hashes of the keys that are read along a path, in order.
    pub fn hashes(&self, path: PathId) -> Vec<u32> {
        let all = self.paths.get(path as usize).into_iter().flat_map(Keys::hashes);
        let mut hashes = Vec::from_iter(all.filter(|&hash| self.has(path, hash)));
        hashes.sort_unstable();
        hashes
    }

    /// Counts a search that a run from scratch would now make (1), or no longer make (-1).
    #[inline]
    pub fn add(&mut self, (path, hash): (PathId, u32), slot: QuerySlot, trigger: u32, change: i32) {
        let subscriber = self.subscriber(slot, trigger);
        let (count, is_new) = entry(&mut self.paths, path).add(hash, subscriber, change);
        if is_new {
            self.subscribers[subscriber as usize].reads += 1;
            self.live += 1;
        }
        if count == 0 {
            self.emptied.push((path, hash, subscriber));
        }
    }

    /// The same with several searches of one query.
    #[inline]
    pub fn add_all(&mut self, slot: QuerySlot, reads: impl IntoIterator<Item = ReadChange>) {
        for ReadChange { path, hash, trigger, change } in reads {
            self.add((path, hash), slot, trigger, change);
        }
    }

    /// The same with the whole runs of several queries, and the paths side by side.
    pub fn add_runs(&mut self, runs: Vec<(QuerySlot, Vec<ReadChange>)>, parallelism: Parallelism) {
        let mut by_path = Vec::<Vec<_>>::new();
        for (slot, reads) in runs {
            for ReadChange { path, hash, trigger, change } in reads {
                let subscriber = self.subscriber(slot, trigger);
                self.ended.extend((change < 0).then_some((path, hash, subscriber)));
                entry(&mut by_path, path).push((hash, subscriber, change));
            }
        }
        self.paths.resize_with(self.paths.len().max(by_path.len()), Keys::default);
        let parallelism = parallelism.for_rows(by_path.iter().map(Vec::len).sum());
        let paths = self.paths.iter_mut().zip(by_path).filter(|(_, reads)| !reads.is_empty());
        let growths = parallel_map(parallelism, paths, |(keys, reads)| add_runs(keys, &reads));
        for (subscriber, growth) in growths.into_iter().flatten() {
            let reads = &mut self.subscribers[subscriber as usize].reads;
            (*reads, self.live) = (reads.strict_add_signed(growth), self.live.strict_add_signed(growth as isize));
        }
    }

    /// Ends a run: removes the reads that it no longer makes.
    pub fn commit(&mut self) {
        for (path, hash, subscriber) in std::mem::take(&mut self.emptied) {
            if self.paths[path as usize].remove_if_unread(hash, subscriber) {
                self.subscribers[subscriber as usize].reads -= 1;
                self.live -= 1;
                self.ended.push((path, hash, subscriber));
            }
        }
    }

    /// The keys along some paths that may have lost their last reader since the last call. `None` if any key may have.
    pub fn take_ended(&mut self, is_wanted: impl Fn(PathId) -> bool) -> Option<Vec<(PathId, u32)>> {
        let ended = std::mem::take(&mut self.ended).into_iter().filter(|&(path, ..)| is_wanted(path));
        let mut ended = Vec::from_iter(ended.map(|(path, hash, _)| (path, hash)));
        ended.sort_unstable();
        ended.dedup();
        (!std::mem::take(&mut self.has_forgotten)).then_some(ended)
    }

    /// Forgets the reads of a query, whose run may have been stopped half way.
    pub fn forget(&mut self, slot: QuerySlot) {
        self.commit();
        self.has_forgotten = true;
        for id in std::mem::take(entry(&mut self.subscriber_of, slot)).into_iter().flatten() {
            let subscriber = &mut self.subscribers[id as usize];
            subscriber.is_live = false;
            self.live -= subscriber.reads as usize;
            self.dead_reads += subscriber.reads as usize;
            self.dead_subscribers += 1;
        }
        let is_worth_a_scan =
            self.dead_reads + self.dead_subscribers > (self.live + self.subscribers.len()) / GARBAGE_SHARE;
        if is_worth_a_scan || self.dead_subscribers > MAX_DEAD_SUBSCRIBERS {
            self.collect_garbage();
        }
    }

    fn collect_garbage(&mut self) {
        let is_live = |id: SubscriberId| self.subscribers[id as usize].is_live;
        self.paths.iter_mut().for_each(|keys| keys.retain(is_live));
        self.ended.retain(|&(.., id)| is_live(id));
        self.free = (0..self.subscribers.len() as SubscriberId).rev().filter(|&id| !is_live(id)).collect();
        (self.dead_reads, self.dead_subscribers) = (0, 0);
    }

    #[inline]
    fn subscriber(&mut self, slot: QuerySlot, trigger: u32) -> SubscriberId {
        *entry(entry(&mut self.subscriber_of, slot), trigger).get_or_insert_with(|| {
            let subscriber = Subscriber { slot, trigger, reads: 0, is_live: true };
            let Some(id) = self.free.pop() else {
                reserve(&mut self.subscribers, 1);
                self.subscribers.push(subscriber);
                return self.subscribers.len() as SubscriberId - 1;
            };
            self.subscribers[id as usize] = subscriber;
            id
        })
    }
}

/// Counts the searches of whole runs, and removes the reads that are over. Returns how many each subscriber has gained.
fn add_runs(keys: &mut Keys, reads: &[(u32, SubscriberId, i32)]) -> HashMap<SubscriberId, i32> {
    let (mut growths, mut emptied) = (HashMap::<_, i32>::default(), Vec::new());
    for (at, &(hash, subscriber, change)) in reads.iter().enumerate() {
        keys.prefetch(reads.get(at + AHEAD).map_or(hash, |&(later, ..)| later));
        let (count, is_new) = keys.add(hash, subscriber, change);
        *growths.entry(subscriber).or_default() += i32::from(is_new);
        emptied.extend((count == 0).then_some((hash, subscriber)));
    }
    for (hash, subscriber) in emptied {
        *growths.entry(subscriber).or_default() -= i32::from(keys.remove_if_unread(hash, subscriber));
    }
    growths
}

/// An item of a list, which is extended with defaults if it is too short.
#[inline]
fn entry<T: Default>(list: &mut Vec<T>, index: u32) -> &mut T {
    if list.len() <= index as usize {
        reserve(list, index as usize + 1 - list.len());
        list.resize_with(index as usize + 1, T::default);
    }
    &mut list[index as usize]
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn it_agrees_with_a_map_of_counts_while_queries_are_forgotten_and_their_slots_reused() {
        let (mut reads, mut counts) = (ReadSet::default(), BTreeMap::<[u32; 4], i32>::new());
        let random = &mut fastrand::Rng::with_seed(1);
        for _ in 0..3000 {
            let slot = random.u32(..12);
            for _ in 0..random.usize(..30) {
                let [path, hash, trigger] = [2, 1 << random.u32(..7), 2].map(|bound| random.u32(..bound));
                let count = counts.entry([path, hash, slot, trigger]).or_default();
                let change = if *count > 0 && random.u8(..4) > 0 { -1 } else { 1 };
                *count += change;
                reads.add((path, hash), slot, trigger, change);
            }
            let is_forgotten = random.u8(..8) == 0;
            if is_forgotten {
                reads.forget(slot)
            } else {
                reads.commit()
            }
            counts.retain(|read, count| *count > 0 && !(is_forgotten && read[2] == slot));

            let keys = (0..2).flat_map(|path| reads.hashes(path).into_iter().map(move |hash| (path, hash)));
            let found = keys.flat_map(|(p, h)| reads.readers(p, h).map(move |(slot, trigger)| [p, h, slot, trigger]));
            assert!(BTreeSet::from_iter(found).iter().eq(counts.keys()));
            assert_eq!(reads.len(), counts.len());
        }
        assert!(reads.subscribers.len() < 200, "garbage is collected");
    }
}
