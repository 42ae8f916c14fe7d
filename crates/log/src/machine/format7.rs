//! What format 7 adds to a snapshot: the state as formats 5 and 6 have it, and then its [`Additions`].
//!
//! A field that is new in format 7 is `#[serde(skip)]` where it lives, and is copied to and from here. So one set of types
//! writes all three formats. Only an entry of format 7 may give such a field another value than its default.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{State, StateMachine, versions::Versions};

/// The fields of a [`State`] that earlier formats lack.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Additions {
    query_versions: Versions,
    /// The cut log's.
    held_generations: BTreeMap<usize, u64>,
}

impl Additions {
    fn of(state: &State) -> Additions {
        let mut additions = Additions::default();
        if let StateMachine::Registry(registry) = &state.machine {
            additions.query_versions = registry.versions.clone();
        }
        if let StateMachine::Cuts(cuts) = &state.machine {
            additions.held_generations = cuts.held_generations.clone();
        }
        additions
    }

    fn put_into(self, state: &mut State) {
        if let StateMachine::Registry(registry) = &mut state.machine {
            registry.versions = self.query_versions;
        }
        if let StateMachine::Cuts(cuts) = &mut state.machine {
            cuts.held_generations = self.held_generations;
        }
    }
}

pub(super) fn stored(state: &State) -> impl Serialize {
    (state, Additions::of(state))
}

pub(super) fn decode(bytes: &[u8]) -> postcard::Result<(State, &[u8])> {
    let ((mut state, additions), rest): ((State, Additions), _) = postcard::take_from_bytes(bytes)?;
    additions.put_into(&mut state);
    Ok((state, rest))
}
