//! Samples of what the registry keeps of named subscriptions, from format 10 on.

use std::time::Duration;

use cutwater_protocol::{
    Cut, Position,
    log::{
        Command, QueryVersion, Registration,
        subscriptions::{Acknowledged, Action, SubscriptionCommand},
    },
};

use super::EPOCH;

/// They leave one with a lease, a cursor, a held diff and a query that has been deleted.
pub(super) fn commands() -> Vec<Command> {
    let (tenant, name) = (|| "beta".to_owned(), || "q".to_owned());
    let on = |name: &str, action| {
        Command::Subscription(SubscriptionCommand {
            name: (tenant(), name.into()),
            action,
            now: EPOCH.began,
            quotas: (10, 200),
        })
    };
    let at = |requests| QueryVersion { requests, query: None };
    let acked = Acknowledged {
        cursor: (EPOCH, Cut(9000)),
        position: Position(300),
        time: EPOCH.began,
        unchanged_since: Cut(8000),
        behind: [0, u64::MAX - 4].map(cutwater_protocol::BehindDigest),
    };
    vec![
        Command::RegisterWithin {
            registration: Registration { tenant: tenant(), name: name(), text: name(), views: Vec::new() },
            quota: 10,
        },
        on("kept", Action::Define { queries: None, hold_above: Some(500), version: at(0) }),
        on("gone", Action::Define { queries: Some(vec![name()]), hold_above: None, version: at(1) }),
        on("gone", Action::Delete(at(2))),
        Command::Delete { tenant: tenant(), name: name() },
        on("kept", Action::Acknowledge(Some(acked), None)),
        on("kept", Action::Lease { lasts: Duration::from_secs(10), number: Some(1), attempt: u64::MAX }),
        on("kept", Action::Release(EPOCH, Cut(9001))),
        on("kept", Action::Hold(EPOCH, Cut(9002))),
        Command::SealAbove { epoch: EPOCH, cut: Cut(600), floor: Position(4) },
    ]
}
