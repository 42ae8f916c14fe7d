//! The limits that the registry's entries of format 3 were held to, before there were quotas.
//!
//! Whether an entry was refused decides the positions of all later ones, so an old log must be replayed by the old rules.
//! Nothing here decides an entry that is written now, and none of it may change.

use std::collections::VecDeque;

use cutwater_protocol::log::Format3Allowance;
use serde::{Deserialize, Serialize};

use super::answers::{Answer, Usage};

/// How many queries a tenant could have.
pub(super) const QUERIES: u64 = 10_000;
/// Why a query was ended whose answer was beyond its tenant's share.
pub(super) const TOO_LARGE: &str = "the query's cursor was acknowledged longer ago than the retention, and its answer there is larger \
    than what is left of the tenant's share of saved answers";
/// For how many seals a dropped answer still counted against the disks.
const LINGERING_SEALS: usize = 12;

/// What answers take of the disks, with those that were lately dropped.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Shares {
    disk: Usage,
    /// The tenants and sizes of the answers that were dropped since each of the last seals, the latest first.
    lingering: VecDeque<Vec<(String, u64)>>,
}

impl Shares {
    /// A tenant could have as great a part of what is left as that is of the whole, both in `memory` and on disk.
    pub(super) fn allows(&self, memory: &Usage, tenant: &str, size: u64, allowance: Format3Allowance) -> bool {
        let fits = |usage: &Usage, whole: u64| {
            let Some(left @ 1..) = whole.checked_sub(usage.total + size).map(u128::from) else { return false };
            u128::from(usage.of(tenant) + size) * u128::from(whole) <= left * left
        };
        size == 0 || fits(&self.disk, allowance.disk) && fits(memory, allowance.memory)
    }

    pub(super) fn grant(&mut self, tenant: &str, size: u64) {
        self.disk.add(tenant, size);
    }

    pub(super) fn release(&mut self, tenant: &str, answer: &Answer) {
        self.disk.subtract(tenant, answer.size - answer.end());
        if let Some(latest) = self.lingering.front_mut() {
            latest.push((tenant.to_owned(), answer.end()));
        }
    }

    pub(super) fn note_seal(&mut self) {
        self.lingering.push_front(Vec::new());
        for (tenant, size) in self.lingering.drain(self.lingering.len().min(LINGERING_SEALS)..).flatten() {
            self.disk.subtract(&tenant, size);
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{
        Cut, Epoch, Position, QueryId,
        log::{AnswerId, Command, Registration, Reply},
    };

    use super::*;
    use crate::{Effects, Registry};

    #[test]
    fn old_entries_are_refused_as_they_were() {
        let (mut registry, mut position) = (Registry::default(), Position(0));
        let mut apply = |command| {
            let mut effects = Effects::default();
            effects.begin_entry(1);
            registry.apply(command, &mut position, &mut effects)
        };
        let (tenant, epoch, cut) = (|| "acme".to_owned(), Epoch { began: 1, nonce: 1 }, Cut(1));
        for name in 0..=10_000 {
            let query =
                Registration { tenant: tenant(), name: name.to_string(), text: String::new(), views: Vec::new() };
            assert_eq!(matches!(apply(Command::Register(query)), Reply::Created(_)), name < 10_000);
        }
        let names = vec!["0".into(), "1".into()];
        apply(Command::Acknowledge { tenant: tenant(), names, epoch, cut, registry: Position(2) });
        apply(Command::Seal { epoch, cut: cut.next() });
        for (query, size, reply) in [(1, 382, Reply::Done), (2, 381, Reply::Saving(0))] {
            let answer = AnswerId { tenant: tenant(), query: QueryId(query), epoch, cut };
            assert_eq!(
                apply(Command::Grant { answer, size, allowance: Format3Allowance { memory: 1000, disk: 2000 } }),
                reply
            );
        }
        let Reply::Found(found) = registry.lookup("acme", &["0".into()]) else { panic!("no lookup") };
        assert_eq!(found[0].as_ref().unwrap().failure.as_deref(), Some(TOO_LARGE));
    }
}
