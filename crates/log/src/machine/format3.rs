//! The state in a snapshot of format 3, and how it becomes the present one.
//!
//! A type that has not changed since is used as it is. One that changes leaves its old definition here, with a `From`.

use std::collections::BTreeMap;

use cutwater_protocol::{Cut, EntryId, Epoch, Lineage};
use serde::Deserialize;

use super::{Head, registry::Format3Registry, rows::RowSet, source, source::Producers};

#[derive(Deserialize)]
pub(super) struct State {
    head: Head,
    machine: StateMachine,
}

#[derive(Deserialize)]
enum StateMachine {
    Source(Source),
    Registry(Format3Registry),
    Cuts(Cuts),
}

#[derive(Deserialize)]
struct Source {
    relations: BTreeMap<usize, RowSet>,
    producers: Producers,
}

impl From<Source> for source::Source {
    fn from(Source { relations, producers }: Source) -> Self {
        source::Source { relations, producers, ..Default::default() }
    }
}

#[derive(Deserialize)]
pub(super) struct Cuts {
    epoch: Option<Epoch>,
    cut: Cut,
    entry: EntryId,
    time: u64,
    heads: Vec<Head>,
    floor: Cut,
    lagging: bool,
}

impl From<Cuts> for super::Cuts {
    fn from(Cuts { epoch, cut, entry, time, heads, floor, lagging }: Cuts) -> Self {
        let (lineage, failed) = (Lineage::default(), BTreeMap::new());
        super::Cuts { epoch, cut, entry, time, heads, floor, lagging, lineage, failed, ..Default::default() }
    }
}

impl From<State> for super::State {
    fn from(State { head, machine }: State) -> Self {
        let machine = match machine {
            StateMachine::Source(source) => super::StateMachine::Source(source.into()),
            StateMachine::Registry(registry) => super::StateMachine::Registry(registry.into()),
            StateMachine::Cuts(cuts) => super::StateMachine::Cuts(cuts.into()),
        };
        super::State { head, machine, partial_entry: Vec::new() }
    }
}
