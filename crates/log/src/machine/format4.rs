//! The state in a snapshot of format 4, and how it becomes the present one. It had no gaps and no catalog.

use cutwater_protocol::Lineage;
use serde::Deserialize;

use super::{Head, format3, registry::Format3Registry, source::Source};

#[derive(Deserialize)]
pub(super) struct State {
    head: Head,
    machine: StateMachine,
}

#[derive(Deserialize)]
enum StateMachine {
    Source(Source),
    Registry(Format3Registry),
    Cuts(format3::Cuts, Lineage),
}

impl From<State> for super::State {
    fn from(State { head, machine }: State) -> Self {
        let machine = match machine {
            StateMachine::Source(source) => super::StateMachine::Source(source),
            StateMachine::Registry(registry) => super::StateMachine::Registry(registry.into()),
            StateMachine::Cuts(cuts, lineage) => super::StateMachine::Cuts(super::Cuts { lineage, ..cuts.into() }),
        };
        super::State { head, machine, partial_entry: Vec::new() }
    }
}
