//! Samples of the entries that format 8 adds. They follow those of the earlier formats.

use cutwater_protocol::{
    BranchId, Cut, QueryId,
    catalog::CatalogChange,
    log::{AnswerId, Command, GapAnswerPiece, IdempotencyKey, Transaction, batch::Batch},
    report::{Cause, Failure},
};
use cutwater_topology::ProgramId;

use super::EPOCH;
use crate::machine::{Begins, CutEntry};

pub(super) fn batches() -> Vec<Batch> {
    let idempotency_key = Some(IdempotencyKey { producer: "exhausted".into(), seq: u64::MAX });
    let part =
        |continued| Transaction { idempotency_key: idempotency_key.clone(), continued, ..Transaction::default() };
    vec![part(true).into(), Batch::from(part(false)).into_release()]
}

pub(super) fn commands() -> Vec<Command> {
    let (tenant, query, epoch) = ("acme".to_owned(), QueryId(1), EPOCH);
    let answer = AnswerId { tenant: tenant.clone(), query, epoch, cut: Cut(900) };
    let (since, bytes) = (Cut(850), "rows".into());
    let piece = GapAnswerPiece { answer: answer.clone(), since, size: 4, offset: 0, bytes, quota: 300, capacity: 4000 };
    vec![
        Command::SealAndExpire { epoch, cut: Cut(800) },
        Command::SealQueries { tenant: tenant.clone(), epoch, cuts: vec![(query, Cut(810))] },
        Command::Postpone(answer),
        Command::SaveBareGapAnswer(piece),
        Command::DropGapAnswers { tenant: tenant.clone(), cut: Cut(899) },
        Command::RecordWork { tenant, id: query, work: 1 << 33 },
        Command::ResumeCatalog(CatalogChange {
            catalog: Default::default(),
            revision: Default::default(),
            views: Vec::new(),
            spares_queries_of: None,
        }),
    ]
}

pub(super) fn cuts() -> Vec<CutEntry> {
    let failure = Failure {
        tenant: None,
        others: [].into(),
        epoch: EPOCH,
        cut: Cut(3),
        relation: "depth".into(),
        cause: Cause::Memory { bytes: 1 << 31 },
        memory: 1 << 30,
    };
    let begins = Begins::Fence(ProgramId(301), failure, BranchId::fence(ProgramId(301), 7));
    vec![CutEntry { begins, ..CutEntry::default() }]
}
