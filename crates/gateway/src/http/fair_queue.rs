//! A fair queue: weighted round-robin among tenants, for the pieces that wait to be handed to their streams.
//!
//! A thread runs its tasks in the order in which they were woken. If it woke all of a tenant's ten thousand streams at
//! once, every other client would wait behind them at each step. So each tenant is served one quantum in each round, as in
//! deficit round-robin (Shreedhar and Varghese, 1995). No deficit is carried over: the last item may exceed the quantum.
//!
//! A tenant's items stay in order. Credit bounds how many there are.

use std::collections::VecDeque;

use foldhash::HashMap;

/// The weight that a tenant is served in a round: one large piece, or some dozens of small events.
const QUANTUM: usize = 32 << 10;

pub(crate) struct FairQueue<T> {
    /// What the next round serves, in order. As a rule that is all, and no tenant needs a queue.
    ready: Vec<T>,
    /// The weight of those, by tenant.
    weights: HashMap<u64, usize>,
    /// What is beyond a tenant's quantum.
    backlogs: HashMap<u64, VecDeque<(usize, T)>>,
}

impl<T> FairQueue<T> {
    pub(crate) fn new() -> Self {
        FairQueue { ready: Vec::new(), weights: HashMap::default(), backlogs: HashMap::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    /// Tenants are known by their hashes.
    pub(crate) fn push(&mut self, tenant: u64, weight: usize, item: T) {
        let taken = self.weights.entry(tenant).or_default();
        if *taken < QUANTUM {
            *taken += weight;
            self.ready.push(item);
        } else {
            self.backlogs.entry(tenant).or_default().push_back((weight, item));
        }
    }

    /// One round: serves every tenant a quantum.
    pub(crate) fn serve(&mut self, serve: impl FnMut(T)) {
        self.ready.drain(..).for_each(serve);
        self.weights.clear();
        self.backlogs.retain(|&tenant, items| {
            let taken = self.weights.entry(tenant).or_default();
            while let Some((weight, item)) = items.pop_front_if(|_| *taken < QUANTUM) {
                *taken += weight;
                self.ready.push(item);
            }
            !items.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_a_backlog_goes_ahead_of_another_by_one_quantum_at_most() {
        let mut queue = FairQueue::new();
        (0..5).for_each(|item| queue.push(1, QUANTUM / 2, item));
        queue.push(2, 1, 9);
        let rounds = std::iter::from_fn(|| {
            let mut served = Vec::new();
            queue.serve(|item| served.push(item));
            served.sort_unstable();
            (!served.is_empty()).then_some(served)
        });
        assert_eq!(rounds.collect::<Vec<_>>(), [vec![0, 1, 9], vec![2, 3], vec![4]]);
    }
}
