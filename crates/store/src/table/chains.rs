//! Enters very many new rows in an index, on several threads.
//!
//! Each partition links its own rows into a chain for each key. A chain whose key is new becomes the key's chain, and any
//! other is spliced in behind that one's first row. So the work that is shared is by the chain, and not by the row.

use super::{
    IndexId, NO_ROW, Table,
    bulk::RecordSlice,
    distinct::{KeyRef, distinct},
    slots::Slots,
};
use crate::{
    parallel::{Buckets, Parallelism, parallel_map},
    table::{
        hash::{RowId, hash, region},
        words::{BATCH_ROWS, gather},
    },
};

/// New rows that have one key, and are linked to one another.
#[derive(Clone, Copy)]
pub(super) struct Chain {
    hash: u32,
    first: RowId,
    last: RowId,
}

impl RecordSlice<'_> {
    /// Links its new rows for the index with this pair of links and this key.
    pub fn chains(&mut self, pair: u32, key: &[u32]) -> Vec<Chain> {
        let (links, mut by_key, mut chains) = (self.layout.links(pair), Slots::<u64>::default(), Vec::<Chain>::new());
        for &id in self.ids {
            let hash = hash(gather(self.words(id), key));
            let has_key = |chain: u32| same_key(key, self.words(id), self.words(chains[chain as usize].last));
            let previous = match by_key.find(hash, has_key) {
                Some(chain) => {
                    let previous = std::mem::replace(&mut chains[chain as usize].last, id);
                    self.record(previous)[links + 1] = id;
                    previous
                }
                None => {
                    by_key.insert(hash, chains.len() as u32);
                    chains.push(Chain { hash, first: id, last: id });
                    NO_ROW
                }
            };
            self.record(id)[links..][..2].copy_from_slice(&[previous, NO_ROW]);
        }
        chains
    }
}

impl Table {
    /// Adds the chains of each partition to an index.
    pub(super) fn add_chains(&mut self, index: IndexId, chains: &[Vec<Chain>], parallelism: Parallelism) {
        let parallelism = parallelism.for_rows(chains.iter().map(Vec::len).sum());
        let (key, heads) = (&self.indexes[index as usize].key, &self.indexes[index as usize].heads);
        let located = parallel_map(parallelism, chains.iter().enumerate(), |(partition, chains)| {
            let (mut splices, mut missing) = (Vec::new(), Buckets::default());
            heads.find_all(
                chains.len(),
                |at| chains[at].hash,
                |id| self.peek(id),
                |at, id| same_key(key, self.words(chains[at].first), self.words(id)),
                |at, hash, head| match head {
                    Some(head) => splices.push((head, chains[at])),
                    None => missing[region(hash)].push((hash, KeyRef::new(partition, at))),
                },
            );
            (splices, missing)
        });
        let (mut splices, missing): (Vec<_>, Vec<_>) = located.into_iter().unzip();

        if missing.iter().flatten().any(|bucket| !bucket.is_empty()) {
            let chain = |place: KeyRef| chains[place.partition()][place.at()];
            let same = |a, b| same_key(key, self.words(chain(a).first), self.words(chain(b).first));
            let regions = distinct(&missing, same, parallelism);
            let new = parallel_map(parallelism, 0..chains.len(), |partition| {
                let head = |&(hash, place): &(u32, KeyRef)| (hash, chain(place).first);
                let heads = std::array::from_fn(|region| regions[region].firsts[partition].iter().map(head).collect());
                let repeats = regions.iter().flat_map(|region| &region.repeats[partition]);
                (heads, Vec::from_iter(repeats.map(|&(place, first)| (chain(first).first, chain(place)))))
            });
            let (heads, repeats): (Vec<_>, Vec<_>) = new.into_iter().unzip();
            self.indexes[index as usize].heads.insert_all(&heads, parallelism);
            splices.extend(repeats);
        }
        splices.iter().for_each(|splices| self.splice(index, splices));
    }

    /// Puts each chain behind the first row of another.
    fn splice(&mut self, index: IndexId, splices: &[(RowId, Chain)]) {
        for group in splices.chunks(BATCH_ROWS) {
            let peek = |&(head, Chain { first, last, .. })| self.peek(head) ^ self.peek(first) ^ self.peek(last);
            std::hint::black_box(group.iter().map(peek).fold(0, |all, word| all ^ word));
            for &(head, Chain { first, last, .. }) in group {
                self.connect(index, last, self.next(index, head).unwrap_or(NO_ROW));
                self.connect(index, head, first);
            }
        }
    }
}

#[inline]
fn same_key(key: &[u32], a: &[u32], b: &[u32]) -> bool {
    key.iter().all(|&offset| a[offset as usize] == b[offset as usize])
}
