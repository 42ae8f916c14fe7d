//! Samples of the entries that format 7 adds. They follow those of the earlier formats.

use cutwater_protocol::log::{
    Command, IdempotencyKey,
    batch::{Batch, BatchBuilder, Header},
};

use crate::machine::CutEntry;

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
    Vec::new()
}

pub(super) fn cuts() -> Vec<CutEntry> {
    Vec::new()
}
