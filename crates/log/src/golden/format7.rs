//! Samples of the entries that format 7 adds. They follow those of the earlier formats.

use cutwater_protocol::{
    QueryId,
    log::{
        Command, IdempotencyKey, QueryVersion, Registration,
        batch::{Batch, BatchBuilder, Header},
    },
};

use crate::machine::{Begins, CutEntry};

pub(super) fn batches() -> Vec<Batch> {
    let consecutive = |seq| {
        let mut batch = BatchBuilder::default();
        batch.end_transaction();
        batch.require_consecutive();
        let idempotency_key = Some(IdempotencyKey { producer: "consecutive".into(), seq });
        batch.finish(Header { idempotency_key, ..Header::default() })
    };
    vec![consecutive(1), consecutive(2)]
}

pub(super) fn commands() -> Vec<Command> {
    let (tenant, name) = ("acme".to_owned(), "versioned".to_owned());
    let registration =
        Registration { tenant: tenant.clone(), name: name.clone(), text: "rules".into(), views: Vec::new() };
    vec![
        Command::RegisterAt {
            registration,
            version: QueryVersion { requests: 0, query: None },
            quota: 300,
            memory: 4000,
        },
        Command::DeleteAt { tenant, name, version: QueryVersion { requests: 1, query: Some(QueryId(1)) } },
    ]
}

pub(super) fn cuts() -> Vec<CutEntry> {
    vec![CutEntry { begins: Begins::Epoch(u64::MAX - 3), ..CutEntry::default() }]
}
