//! A priority queue of the requests that wait for a deadline or a position, so that only those that are due are looked at.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::RequestId;

/// Requests, each with at most one key.
pub(super) struct WaitQueue<K> {
    in_order: BTreeSet<(K, RequestId)>,
    keys: HashMap<RequestId, K>,
}

impl<K: Copy + Ord> WaitQueue<K> {
    pub(super) fn new() -> Self {
        WaitQueue { in_order: BTreeSet::new(), keys: HashMap::default() }
    }

    /// Gives a request id a key in place of the one it had, or removes it.
    pub(super) fn set(&mut self, request_id: RequestId, key: Option<K>) {
        if let Some(earlier) = self.keys.remove(&request_id) {
            self.in_order.remove(&(earlier, request_id));
        }
        if let Some(key) = key {
            self.keys.insert(request_id, key);
            self.in_order.insert((key, request_id));
        }
    }

    pub(super) fn first(&self) -> Option<K> {
        self.in_order.first().map(|&(key, _)| key)
    }

    /// Removes the first request id whose key is within these bounds, both included.
    pub(super) fn take(&mut self, from: K, to: K) -> Option<RequestId> {
        let &(_, request_id) = self.in_order.range((from, RequestId(0))..=(to, RequestId(u64::MAX))).next()?;
        self.set(request_id, None);
        Some(request_id)
    }
}
