//! Who waits for what, in order, so that those who go on waiting cost nothing.

use std::collections::{BTreeMap, BTreeSet};

use super::Ticket;

/// Tickets, each with at most one key.
pub(super) struct Agenda<K> {
    in_order: BTreeSet<(K, Ticket)>,
    keys: BTreeMap<Ticket, K>,
}

impl<K: Copy + Ord> Agenda<K> {
    pub(super) fn new() -> Self {
        Agenda { in_order: BTreeSet::new(), keys: BTreeMap::new() }
    }

    /// Gives a ticket a key in place of the one it had, or takes it off.
    pub(super) fn set(&mut self, ticket: Ticket, key: Option<K>) {
        if let Some(earlier) = self.keys.remove(&ticket) {
            self.in_order.remove(&(earlier, ticket));
        }
        if let Some(key) = key {
            self.keys.insert(ticket, key);
            self.in_order.insert((key, ticket));
        }
    }

    pub(super) fn first(&self) -> Option<K> {
        self.in_order.first().map(|&(key, _)| key)
    }

    /// Takes off the first ticket whose key is within these bounds, both included.
    pub(super) fn take(&mut self, from: K, to: K) -> Option<Ticket> {
        let &(_, ticket) = self.in_order.range((from, Ticket(0))..=(to, Ticket(u64::MAX))).next()?;
        self.set(ticket, None);
        Some(ticket)
    }
}
