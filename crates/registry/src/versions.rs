//! The versions of queries' names, which keep a late request from undoing a later one.
//!
//! A request that its client has given up may still arrive, at any time. So a client first reads the name's
//! [`QueryVersion`], and its request takes effect only if no other for that name has been answered since: optimistic
//! concurrency control, as with HTTP's `If-Match`. A request that changes nothing counts too, as its answer was believed.
//!
//! A deleted name must be remembered, and names are endless. So only a tenant's latest [`REMEMBERED`] requests are kept,
//! and a version from before them is stale for every name.

use std::collections::{BTreeMap, VecDeque};

use cutwater_protocol::log::QueryVersion;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const REMEMBERED: usize = 4096;
/// The most that one of those takes of a snapshot.
const REQUEST_BYTES: u64 = 5;

/// Each tenant's requests to register or delete a query.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Versions {
    tenants: BTreeMap<String, Requests>,
    remembered: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Requests {
    count: u64,
    /// The hashes of the latest ones' names, the last first. A collision costs only a retry.
    names: VecDeque<u32>,
}

impl Versions {
    pub(super) fn requests(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).map_or(0, |requests| requests.count)
    }

    /// Whether no request for this name has been answered since the version was read.
    pub(super) fn is_current(&self, tenant: &str, name: &str, version: QueryVersion) -> bool {
        let Some(Requests { count, names }) = self.tenants.get(tenant) else { return version.requests == 0 };
        let since = count.checked_sub(version.requests).filter(|&since| since <= names.len() as u64);
        let name = hash(name);
        since.is_some_and(|since| names.range(..since as usize).all(|&other| other != name))
    }

    /// Makes every version of this name stale.
    pub(super) fn advance(&mut self, tenant: &str, name: &str) {
        let Requests { count, names } = self.tenants.entry(tenant.to_owned()).or_default();
        if names.len() == REMEMBERED {
            names.pop_back();
        } else {
            self.remembered += 1;
        }
        names.push_front(hash(name));
        *count += 1;
    }

    pub(super) fn bytes(&self) -> u64 {
        REQUEST_BYTES * self.remembered
    }
}

fn hash(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_outlasts_other_names_requests_for_as_long_as_those_are_remembered() {
        let (mut versions, at) = (Versions::default(), |requests| QueryVersion { requests, query: None });
        versions.advance("ann", "q");
        assert!(!versions.is_current("ann", "q", at(0)) && versions.is_current("bob", "q", at(0)));
        assert!(!versions.is_current("ann", "q", at(2)), "a restore has undone it");
        (0..REMEMBERED).for_each(|_| versions.advance("ann", "other"));
        assert!(!versions.is_current("ann", "q", at(0)) && versions.is_current("ann", "q", at(1)));
        assert_eq!(versions.bytes(), REQUEST_BYTES * REMEMBERED as u64);
    }
}
