//! Samples of the entries that format 8 adds. They follow those of the earlier formats.

use cutwater_protocol::log::{Command, IdempotencyKey, Transaction, batch::Batch};

use crate::machine::CutEntry;

pub(super) fn batches() -> Vec<Batch> {
    let idempotency_key = Some(IdempotencyKey { producer: "exhausted".into(), seq: u64::MAX });
    let part =
        |continued| Transaction { idempotency_key: idempotency_key.clone(), continued, ..Transaction::default() };
    vec![part(true).into(), Batch::from(part(false)).into_release()]
}

pub(super) fn commands() -> Vec<Command> {
    Vec::new()
}

pub(super) fn cuts() -> Vec<CutEntry> {
    Vec::new()
}
