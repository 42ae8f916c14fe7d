//! The rows of *dormant* tenants: those that have no query, and few rows.
//!
//! A [`Tenant`](crate::tenant::Tenant) takes some kilobytes, and any row of a view may name a new one. So until a name has a query, or
//! rows that are worth as much, only those are kept, as a list for each view. No query can start before the registry's cut, which no
//! view has passed. So a list need only be the net effect of all that has come.

use cutwater_rows::{Changes, ChangesBuilder, Tally};
use cutwater_runtime::{IS_CRAMPED, kib};
use cutwater_topology::ViewId;
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::backlog::Partition;

/// The most that a dormant tenant has of a view, as plain rows.
pub(crate) const DORMANT_BYTES: usize = if IS_CRAMPED { 64 } else { kib(4) };

/// The [bytes](Changes::bytes) of each list. None is empty.
type Lists = SmallVec<[(ViewId, Box<[u8]>); 1]>;

#[derive(Default)]
pub(super) struct Dormant {
    tenants: HashMap<Box<[u8]>, Lists>,
    rows: i64,
}

impl Dormant {
    /// How many tenants it has, and how many rows.
    pub(super) fn counts(&self) -> (u64, u64) {
        (self.tenants.len() as u64, self.rows as u64)
    }

    /// Applies a partition, unless that is too much for a dormant tenant. Returns whether it has.
    pub(super) fn receive(&mut self, view: ViewId, Partition { tenant, changes, growth }: &Partition) -> bool {
        let kept = self.tenants.get(tenant).and_then(|lists| lists.iter().find(|(of, _)| *of == view));
        let kept = kept.map(|(_, bytes)| Changes::from_bytes(bytes.to_vec().into()));
        let lists = || kept.iter().chain(changes);
        if lists().map(Changes::size).sum::<usize>() > DORMANT_BYTES {
            return false;
        }
        let rows = if changes.iter().map(Changes::len).sum::<usize>() as i64 == *growth {
            let mut all = ChangesBuilder::default();
            lists().for_each(|rows| all.append(rows));
            all.finish()
        } else {
            let mut net = Tally::default();
            lists().for_each(|rows| net.add_all(rows));
            net.to_changes()
        };
        self.rows -= kept.map_or(0, |kept| kept.growth());
        self.set(tenant, view, &rows);
        true
    }

    /// Gives a tenant these rows of a view, and counts them.
    pub(super) fn set(&mut self, tenant: &[u8], view: ViewId, rows: &Changes) {
        let lists = self.tenants.entry(tenant.into()).or_default();
        lists.retain(|(of, _)| *of != view);
        lists.extend((!rows.is_empty()).then(|| (view, rows.bytes()[..].into())));
        self.rows += rows.growth();
        if lists.is_empty() {
            self.take(tenant);
        }
    }

    /// Removes a tenant, and returns its rows.
    pub(super) fn take(&mut self, tenant: &[u8]) -> Vec<(ViewId, Changes)> {
        let lists = self.tenants.remove(tenant).into_iter().flatten();
        let lists = Vec::from_iter(lists.map(|(view, bytes)| (view, Changes::from_bytes(bytes.into()))));
        self.rows -= lists.iter().map(|(_, rows)| rows.growth()).sum::<i64>();
        if self.tenants.len() < self.tenants.capacity() / 8 {
            self.tenants.shrink_to(2 * self.tenants.len());
        }
        lists
    }
}
