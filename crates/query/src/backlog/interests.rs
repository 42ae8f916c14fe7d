//! An index from the keys of public views to the tenants that read them, so that a change schedules only those tenants.
//!
//! A storm can make tenants read hundreds of thousands of new keys. So each task records its own, on whatever thread it
//! runs, and the index is divided under many locks (lock striping). Only a tenant's own tasks change its entries.
//!
//! On a full host, the holder of a lock may wait long for a core. So no task waits for it: it leaves its changes to the next holder.

use std::{
    collections::{BTreeSet, hash_map::Entry},
    sync::{Arc, Mutex, MutexGuard},
};

use cutwater_history::prefetch::prefetch;
use cutwater_tenant::Interest;
use cutwater_topology::ViewId;
use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use crate::tenant_id::TenantId;

const STRIPES: usize = 32;
/// So many changes are applied under a lock at once, and their cache misses overlap.
const BATCH_CHANGES: usize = 64;

/// The readers of each view and key. Some are listed twice, as to search a long list would take many cache misses.
type Readers = HashMap<(u32, u32), SmallVec<[TenantId; 2]>>;

#[derive(Default)]
struct Stripe {
    readers: Mutex<Readers>,
    /// The changes of the tasks that found `readers` locked, in order. Whoever locks that next applies them first.
    deferred: Mutex<Vec<(TenantId, Vec<Interest>)>>,
}

/// Clones share the index.
#[derive(Clone, Default)]
pub(crate) struct Interests(Arc<[Stripe; STRIPES]>);

impl Interests {
    /// Applies changes of a tenant's interests. Returns the views in which it reads new keys.
    pub(crate) fn update(&self, tenant: TenantId, changes: Vec<Interest>) -> BTreeSet<ViewId> {
        let by_stripe = changes.chunk_by(|one, next| stripe_of(one.key) == stripe_of(next.key));
        for batch in by_stripe.flat_map(|changes| changes.chunks(BATCH_CHANGES)) {
            let stripe = &self.0[stripe_of(batch[0].key)];
            match stripe.readers.try_lock() {
                Ok(readers) => apply(&mut stripe.caught_up(readers), tenant, batch),
                Err(_) => lock(&stripe.deferred).push((tenant, batch.to_vec())),
            }
        }
        changes.iter().filter(|change| change.begins).map(|change| ViewId(change.view)).dedup().collect()
    }

    /// The tenants that read any of these keys of a view.
    pub(crate) fn readers(&self, view: ViewId, keys: &[u32]) -> BTreeSet<TenantId> {
        let mut found = BTreeSet::new();
        for keys in keys.chunk_by(|&one, &next| stripe_of(one) == stripe_of(next)) {
            let stripe = &self.0[stripe_of(keys[0])];
            let readers = stripe.caught_up(lock(&stripe.readers));
            found.extend(keys.iter().filter_map(|&key| readers.get(&(view.0 as u32, key))).flatten());
        }
        found
    }
}

impl Stripe {
    fn caught_up<'a>(&self, mut readers: MutexGuard<'a, Readers>) -> MutexGuard<'a, Readers> {
        let deferred = std::mem::take(&mut *lock(&self.deferred));
        deferred.into_iter().for_each(|(tenant, batch)| apply(&mut readers, tenant, &batch));
        readers
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

fn apply(readers: &mut Readers, tenant: TenantId, batch: &[Interest]) {
    let key = |change: &Interest| (change.view as u32, change.key);
    batch.iter().filter_map(|change| readers.get(&key(change))?.last()).for_each(prefetch);
    for change in batch {
        if change.begins {
            add(readers.entry(key(change)).or_default(), tenant);
        } else if let Entry::Occupied(mut tenants) = readers.entry(key(change)) {
            tenants.get_mut().retain(|reader| *reader != tenant);
            if tenants.get().is_empty() {
                tenants.remove();
            }
        }
    }
}

/// A key is a hash already. A tenant's come in order, so neighbours share their high bits.
fn stripe_of(key: u32) -> usize {
    (key >> (u32::BITS - STRIPES.ilog2())) as usize
}

fn add(readers: &mut SmallVec<[TenantId; 2]>, tenant: TenantId) {
    if readers.len() == readers.capacity() {
        readers.sort_unstable();
        readers.dedup();
        readers.reserve(readers.len() / 2);
    }
    readers.push(tenant);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_that_find_their_stripe_locked_count_in_their_order() {
        let (interests, tenant) = (Interests::default(), TenantId(7));
        let change = |key, begins| Interest { view: 0, key, begins };
        let held = lock(&interests.0[0].readers);
        interests.update(tenant, vec![change(1, true), change(2, true)]);
        drop(held);
        interests.update(tenant, vec![change(2, false)]);
        let held = lock(&interests.0[0].readers);
        interests.update(tenant, vec![change(3, true)]);
        drop(held);
        assert_eq!([3, 2, 1].map(|key| interests.readers(ViewId(0), &[key]).contains(&tenant)), [true, false, true]);
    }
}
