//! An index from the keys of public views to the tenants that read them, so that a change schedules only those tenants.
//!
//! A storm can make tenants read hundreds of thousands of new keys. So each task records its own, on whatever thread it
//! runs, and the index is divided under many locks (lock striping). Only a tenant's own tasks change its entries.

use std::{
    collections::{BTreeSet, hash_map::Entry},
    sync::{Arc, Mutex, MutexGuard},
};

use cutwater_tenant::Interest;
use cutwater_topology::ViewId;
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::tenant_id::TenantId;

const STRIPES: usize = 256;

/// The readers of each key, in order.
type Stripe = HashMap<(ViewId, u32), SmallVec<[TenantId; 2]>>;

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
        let mut views_with_new_keys = BTreeSet::new();
        for Interest { view, key, begins } in changes {
            let mut stripe = self.stripe(key);
            if begins {
                let readers = stripe.entry((ViewId(view), key)).or_default();
                if let Err(place) = readers.binary_search(&tenant) {
                    readers.insert(place, tenant);
                }
                views_with_new_keys.insert(ViewId(view));
            } else if let Entry::Occupied(mut readers) = stripe.entry((ViewId(view), key)) {
                if let Ok(place) = readers.get().binary_search(&tenant) {
                    readers.get_mut().remove(place);
                }
                if readers.get().is_empty() {
                    readers.remove();
                }
            }
        }
        views_with_new_keys
    }

    /// The tenants that read any of these keys of a view.
    pub(crate) fn readers(&self, view: ViewId, keys: &[u32]) -> BTreeSet<TenantId> {
        let mut readers = BTreeSet::new();
        for &key in keys {
            readers.extend(self.stripe(key).get(&(view, key)).into_iter().flatten());
        }
        readers
    }

    /// A key is a hash already.
    fn stripe(&self, key: u32) -> MutexGuard<'_, Stripe> {
        self.0[key as usize % STRIPES].lock().expect("a panic ends the process")
    }
}
