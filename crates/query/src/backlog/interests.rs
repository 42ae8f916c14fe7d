//! An index from the keys of public views to the tenants that read them, so that a change schedules only those tenants.
//!
//! A storm can make tenants read hundreds of thousands of new keys. So each task records its own, on whatever thread it
//! runs, and the index is divided under many locks (lock striping). Only a tenant's own tasks change its entries.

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
type Stripe = HashMap<(u32, u32), SmallVec<[TenantId; 2]>>;

/// Clones share the index.
#[derive(Clone)]
pub(crate) struct Interests(Arc<[Mutex<Stripe>; STRIPES]>);

impl Default for Interests {
    fn default() -> Self {
        Interests(Arc::new(std::array::from_fn(|_| Mutex::default())))
    }
}

impl Interests {
    /// Applies changes of a tenant's interests. Returns the views in which it reads new keys.
    pub(crate) fn update(&self, tenant: TenantId, changes: Vec<Interest>) -> BTreeSet<ViewId> {
        let key = |change: &Interest| (change.view as u32, change.key);
        let by_stripe = changes.chunk_by(|one, next| stripe_of(one.key) == stripe_of(next.key));
        for batch in by_stripe.flat_map(|changes| changes.chunks(BATCH_CHANGES)) {
            let mut stripe = self.stripe(batch[0].key);
            batch.iter().filter_map(|change| stripe.get(&key(change))?.last()).for_each(prefetch);
            for change in batch {
                if change.begins {
                    add(stripe.entry(key(change)).or_default(), tenant);
                } else if let Entry::Occupied(mut readers) = stripe.entry(key(change)) {
                    readers.get_mut().retain(|reader| *reader != tenant);
                    if readers.get().is_empty() {
                        readers.remove();
                    }
                }
            }
        }
        changes.iter().filter(|change| change.begins).map(|change| ViewId(change.view)).dedup().collect()
    }

    /// The tenants that read any of these keys of a view.
    pub(crate) fn readers(&self, view: ViewId, keys: &[u32]) -> BTreeSet<TenantId> {
        let mut readers = BTreeSet::new();
        for &key in keys {
            readers.extend(self.stripe(key).get(&(view.0 as u32, key)).into_iter().flatten());
        }
        readers
    }

    fn stripe(&self, key: u32) -> MutexGuard<'_, Stripe> {
        self.0[stripe_of(key)].lock().expect("a panic ends the process")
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
