//! Snapshots as formats 3 to 9 stored them, and how they become the present ones.
//!
//! Their encoding names no fields, so these types never change. A present type that is used here as it is must leave its
//! definition here before it changes: the golden files tell. Each format appended to the one before, and so does each tuple here.

use std::collections::BTreeMap;

use cutwater_registry::positional::{self as registry, Additions7, Additions8, Registry3, Registry5};
use cutwater_sequencer::positional::{Cuts3, Cuts4, Cuts5, Head};
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    Cuts, Registry, State, StateMachine,
    keyed_rows::KeyedRows,
    rows::RowSet,
    source::{Checkpoints, Producers, Source},
};

/// Format 7 also has the generations of held sources, which are of no more use.
type HeldGenerations = BTreeMap<usize, u64>;

/// Reads a snapshot's state from the start of `bytes`, and returns the rest too.
pub(super) fn decode_state(format: u32, bytes: &[u8]) -> postcard::Result<(State, &[u8])> {
    let (mut state, mut rest) = match format {
        3 => decode_as::<Source3, Registry3, Cuts3>(bytes),
        4 => decode_as::<Source4, Registry3, Cuts4>(bytes),
        _ => decode_as::<Source4, Registry5, Cuts5>(bytes),
    }?;
    let (mut added_in_7, mut added_in_8) = <(Additions7, Additions8)>::default();
    if format >= 7 {
        ((added_in_7, _), rest) = postcard::take_from_bytes::<(_, HeldGenerations)>(rest)?;
    }
    if format >= 8 {
        (added_in_8, rest) = postcard::take_from_bytes(rest)?;
    }
    if let StateMachine::Registry(machine) = &mut state.machine {
        registry::add(machine, added_in_7, added_in_8);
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
