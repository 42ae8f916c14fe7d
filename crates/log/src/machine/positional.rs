//! Snapshots and cuts as formats 3 to 9 stored them, and how they become the present ones.
//!
//! Their encoding names no fields, so these types never change. A present type that is used here as it is must leave its
//! definition here before it changes: the golden files tell. Each format appended to the one before, and so does each tuple here.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{
    BranchId, Cut, EntryId, Epoch, Gaps, Lineage, Mark, Position, QueryId,
    report::{self, Cause},
};
use cutwater_topology::ProgramId;
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    State, StateMachine,
    answers::Usage,
    catalog::CatalogState,
    cuts::{self, Cuts},
    format3_limits::Shares,
    keyed_rows::KeyedRows,
    registry::{LastingCursors, Registered, Registry},
    rows::RowSet,
    source::{Checkpoints, Producers, Source},
    versions::Versions,
};

/// Reads a snapshot's state from the start of `bytes`, and returns the rest too.
pub(super) fn decode_state(format: u32, bytes: &[u8]) -> postcard::Result<(State, &[u8])> {
    let (mut state, mut rest) = match format {
        3 => decode_as::<Source3, Registry3, Cuts3>(bytes),
        4 => decode_as::<Source4, Registry3, Cuts4>(bytes),
        _ => decode_as::<Source4, Registry5, Cuts5>(bytes),
    }?;
    let (mut added_in_7, mut added_in_8) = <(Additions7, Additions8)>::default();
    if format >= 7 {
        (added_in_7, rest) = postcard::take_from_bytes(rest)?;
    }
    if format >= 8 {
        (added_in_8, rest) = postcard::take_from_bytes(rest)?;
    }
    match &mut state.machine {
        StateMachine::Source(_) => {}
        StateMachine::Registry(registry) => {
            registry.versions = added_in_7.query_versions;
            (registry.lasting, registry.work) = (added_in_8.cursors, added_in_8.work);
        }
        StateMachine::Cuts(cuts) => cuts.held_generations = added_in_7.held_generations,
    }
    Ok((state, rest))
}

fn decode_as<S, R, C>(bytes: &[u8]) -> postcard::Result<(State, &[u8])>
where
    S: DeserializeOwned + Into<Source>,
    R: DeserializeOwned + Into<Registry>,
    C: DeserializeOwned + Into<Cuts>,
{
    let ((head, machine), rest) = postcard::take_from_bytes::<(Head, Machine<S, R, C>)>(bytes)?;
    let machine = match machine {
        Machine::Source(source) => StateMachine::Source(source.into()),
        Machine::Registry(registry) => StateMachine::Registry(registry.into()),
        Machine::Cuts(cuts) => StateMachine::Cuts(cuts.into()),
    };
    Ok((State { head: head.into(), machine, partial_entry: Vec::new() }, rest))
}

#[derive(Deserialize)]
enum Machine<S, R, C> {
    Source(S),
    Registry(R),
    Cuts(C),
}

#[derive(Default, Deserialize)]
struct Additions7 {
    query_versions: Versions,
    held_generations: BTreeMap<usize, u64>,
}

#[derive(Default, Deserialize)]
struct Additions8 {
    cursors: LastingCursors,
    work: BTreeMap<QueryId, u64>,
}

#[derive(Deserialize)]
struct Head(EntryId, Position);

impl From<Head> for super::Head {
    fn from(Head(end, position): Head) -> Self {
        super::Head { end, position, mark: Mark::NONE }
    }
}

#[derive(Deserialize)]
struct Source3(BTreeMap<usize, RowSet>, Producers);

#[derive(Deserialize)]
struct Source4(Source3, Checkpoints, BTreeMap<usize, KeyedRows>);

impl From<Source3> for Source {
    fn from(Source3(relations, producers): Source3) -> Self {
        Source { relations, producers, ..Source::default() }
    }
}

impl From<Source4> for Source {
    fn from(Source4(earlier, checkpoints, keyed_relations): Source4) -> Self {
        Source { checkpoints, keyed_relations, ..earlier.into() }
    }
}

#[derive(Deserialize)]
struct Registry3 {
    names: BTreeMap<String, BTreeMap<String, QueryId>>,
    queries: BTreeMap<QueryId, Registered>,
    seal: Option<(Epoch, Cut)>,
    unsaved: BTreeSet<((Epoch, Cut), QueryId)>,
    saved: Usage,
    shares: Shares,
    query_bytes: u64,
}

#[derive(Deserialize)]
struct Registry5(Registry3, CatalogState);

impl From<Registry3> for Registry {
    fn from(Registry3 { names, queries, seal, unsaved, saved, shares, query_bytes }: Registry3) -> Self {
        Registry { names, queries, seal, unsaved, saved, shares, query_bytes, ..Registry::default() }
    }
}

impl From<Registry5> for Registry {
    fn from(Registry5(earlier, catalog): Registry5) -> Self {
        Registry { catalog, ..earlier.into() }
    }
}

#[derive(Deserialize)]
struct Cuts3 {
    epoch: Option<Epoch>,
    cut: Cut,
    entry: EntryId,
    time: u64,
    heads: Vec<Head>,
    floor: Cut,
    lagging: bool,
}

#[derive(Deserialize)]
struct Cuts4(Cuts3, Lineage);

#[derive(Deserialize)]
struct Cuts5(Cuts4, BTreeMap<ProgramId, (Gaps, Failure, u64)>);

impl From<Cuts3> for Cuts {
    fn from(Cuts3 { epoch, cut, entry, time, heads, floor, lagging }: Cuts3) -> Self {
        let heads = heads.into_iter().map(Into::into).collect();
        Cuts { epoch, cut, entry, time, heads, floor, lagging, ..Cuts::default() }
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
            (program, cuts::ProgramGaps { gaps, failure: (failure.into(), time) })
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
        report::Failure { epoch, cut, relation, cause, memory }
    }
}

#[derive(Deserialize)]
pub(super) struct CutEntry {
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
            Begins::EpochWhileHeld(nonce, generations) => cuts::Begins::EpochWhileHeld(nonce, generations),
            Begins::Fence(program, failure, id) => cuts::Begins::Fence(program, failure.into(), id),
        };
        let heads = heads.into_iter().map(|(slot, head)| (slot, head.into())).collect();
        cuts::CutEntry { begins, time, heads, floor, lagging }
    }
}
