//! What format 10 adds to a snapshot: the state as [format 8](super::format8) has it, and then a source's relations.

use std::sync::Arc;

use cutwater_topology::RelationTable;
use serde::Serialize;

use super::{State, StateMachine, format8};

pub(super) fn stored(state: &State) -> impl Serialize {
    (format8::stored(state), state.table().map(|table| table.encode()).unwrap_or_default())
}

pub(super) fn decode(bytes: &[u8]) -> postcard::Result<(State, &[u8])> {
    let (mut state, rest) = format8::decode(bytes)?;
    let (table, rest) = postcard::take_from_bytes(rest)?;
    if let StateMachine::Source(source) = &mut state.machine {
        source.table = Arc::new(RelationTable::decode(table).map_err(|_| postcard::Error::SerdeDeCustom)?);
    }
    Ok((state, rest))
}
