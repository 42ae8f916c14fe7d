//! The index from a query to its watches.

use std::collections::{BTreeMap, hash_map::Entry};

use cutwater_history::prefetch::prefetch;
use cutwater_protocol::QueryId;
use foldhash::HashMap;

use crate::events::WatchKey;

#[derive(Default)]
pub(super) struct Subscribers(HashMap<QueryId, Watchers>);

/// Each with the query's index among its own. As a rule there is one, and there may be tens of thousands.
enum Watchers {
    One(WatchKey, u32),
    Many(BTreeMap<WatchKey, u32>),
}

impl Subscribers {
    pub(super) fn insert(&mut self, key: WatchKey, queries: &[QueryId]) {
        for (index, &query) in (0..).zip(queries) {
            let add = |watchers: &mut Watchers| match watchers {
                &mut Watchers::One(first, at) => *watchers = Watchers::Many([(first, at), (key, index)].into()),
                Watchers::Many(all) => _ = all.insert(key, index),
            };
            self.0.entry(query).and_modify(add).or_insert(Watchers::One(key, index));
        }
    }

    pub(super) fn remove(&mut self, key: WatchKey, queries: &[QueryId]) {
        for &query in queries {
            let Entry::Occupied(mut entry) = self.0.entry(query) else { continue };
            match entry.get_mut() {
                Watchers::Many(all) if all.len() > 1 => _ = all.remove(&key),
                _ => _ = entry.remove(),
            }
        }
    }

    pub(super) fn prefetch(&self, queries: impl Iterator<Item = QueryId>) {
        queries.filter_map(|query| self.0.get(&query)).for_each(prefetch);
    }

    /// Visits a query's watches in order, each with the query's index among its own.
    pub(super) fn for_each(&self, query: QueryId, mut visit: impl FnMut(WatchKey, u32)) {
        match self.0.get(&query) {
            None => {}
            Some(&Watchers::One(key, index)) => visit(key, index),
            Some(Watchers::Many(all)) => all.iter().for_each(|(&key, &index)| visit(key, index)),
        }
    }
}
