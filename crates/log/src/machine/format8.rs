//! What format 8 adds to a snapshot: the state as [format 7](super::format7) has it, and then its [`Additions`].
//!
//! Only an entry of format 8 may give one of their fields another value than its default.

use std::collections::BTreeMap;

use cutwater_protocol::QueryId;
use serde::{Deserialize, Serialize};

use super::{State, StateMachine, format7, registry::LastingCursors};

/// The fields of a [`State`] that earlier formats lack.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Additions {
    cursors: LastingCursors,
    work: BTreeMap<QueryId, u64>,
}

impl Additions {
    fn of(state: &State) -> Additions {
        let mut additions = Additions::default();
        if let StateMachine::Registry(registry) = &state.machine {
            additions.cursors = registry.lasting.clone();
            additions.work = registry.work.clone();
        }
        additions
    }

    fn put_into(self, state: &mut State) {
        if let StateMachine::Registry(registry) = &mut state.machine {
            registry.lasting = self.cursors;
            registry.work = self.work;
        }
    }
}

pub(super) fn stored(state: &State) -> impl Serialize {
    (format7::stored(state), Additions::of(state))
}

pub(super) fn decode(bytes: &[u8]) -> postcard::Result<(State, &[u8])> {
    let (mut state, rest) = format7::decode(bytes)?;
    let (additions, rest): (Additions, _) = postcard::take_from_bytes(rest)?;
    additions.put_into(&mut state);
    Ok((state, rest))
}
