//! The entries and the snapshots of the cut log as formats 3 to 9 have them.
//!
//! Their encoding names no fields, so these types never change. A present type that is used here as it is must leave its
//! definition here before it changes: the golden files of `cutwater-log` tell.

use std::collections::BTreeMap;

use cutwater_protocol::{
    BranchId, Cut, EntryId, Epoch, Gaps, Lineage, Mark, Position,
    report::{self, Cause},
};
use cutwater_topology::ProgramId;
use serde::Deserialize;

use crate::cuts::{self, Cuts};

/// How far a log has come.
#[derive(Deserialize)]
pub struct Head(EntryId, Position);

impl From<Head> for cutwater_protocol::Head {
    fn from(Head(end, position): Head) -> Self {
        cutwater_protocol::Head { end, position, mark: Mark::NONE }
    }
}

/// The latest cut, in format 3.
#[derive(Deserialize)]
pub struct Cuts3 {
    epoch: Option<Epoch>,
    cut: Cut,
    entry: EntryId,
    time: u64,
    heads: Vec<Head>,
    floor: Cut,
    lagging: bool,
}

/// In format 4.
#[derive(Deserialize)]
pub struct Cuts4(Cuts3, Lineage);

/// From format 5 on.
#[derive(Deserialize)]
pub struct Cuts5(Cuts4, BTreeMap<ProgramId, (Gaps, Failure, u64)>);

impl From<Cuts3> for Cuts {
    fn from(Cuts3 { epoch, cut, entry, time, heads, floor, lagging }: Cuts3) -> Self {
        let heads = heads.into_iter().map(Into::into).collect();
        Cuts { epoch, cut, entry, time, heads, floor, lagging, last_earlier: Some(cut), ..Cuts::default() }
    }
}

impl From<Cuts4> for Cuts {
    fn from(Cuts4(earlier, lineage): Cuts4) -> Self {
        Cuts { lineage, ..earlier.into() }
    }
}

impl From<Cuts5> for Cuts {
    fn from(Cuts5(earlier, failed): Cuts5) -> Self {
        let failed = failed.into_iter().map(|(program, (gaps, failure, time))| {
            let failure = (failure.into(), time);
            (program, cuts::ProgramGaps { attempt: Default::default(), gaps, failure, failed_steady: None })
        });
        Cuts { failed: failed.collect(), ..earlier.into() }
    }
}

#[derive(Deserialize)]
struct Failure {
    epoch: Epoch,
    cut: Cut,
    relation: String,
    /// The highest number if the cut took too much work.
    bytes: u64,
    memory: u64,
}

impl From<Failure> for report::Failure {
    fn from(Failure { epoch, cut, relation, bytes, memory }: Failure) -> Self {
        let cause = if bytes == u64::MAX { Cause::Work } else { Cause::Memory { bytes } };
        report::Failure { epoch, cut, relation, cause, memory, tenant: None, others: [].into() }
    }
}

/// An entry.
#[derive(Deserialize)]
pub struct CutEntry {
    begins: Begins,
    time: u64,
    heads: Vec<(usize, Head)>,
    floor: Cut,
    lagging: bool,
}

#[derive(Deserialize)]
enum Begins {
    Nothing,
    Epoch(u64),
    Branch(BranchId),
    Failure(ProgramId, Failure),
    Recovery(ProgramId),
    EpochWhileHeld(u64, BTreeMap<usize, u64>),
    Fence(ProgramId, Failure, BranchId),
}

impl From<CutEntry> for cuts::CutEntry {
    fn from(CutEntry { begins, time, heads, floor, lagging }: CutEntry) -> Self {
        let begins = match begins {
            Begins::Nothing => cuts::Begins::Nothing,
            Begins::Epoch(nonce) => cuts::Begins::Epoch(nonce),
            Begins::Branch(id) => cuts::Begins::Branch(id),
            Begins::Failure(program, failure) => cuts::Begins::Failure(program, failure.into()),
            Begins::Recovery(program) => cuts::Begins::Recovery(program),
            Begins::EpochWhileHeld(nonce, _generations) => cuts::Begins::Epoch(nonce),
            Begins::Fence(program, failure, id) => cuts::Begins::Fence(program, failure.into(), id),
        };
        let heads = heads.into_iter().map(|(slot, head)| (slot, head.into())).collect();
        cuts::CutEntry { begins, time, heads, floor, lagging, is_earlier: true, ..Default::default() }
    }
}
