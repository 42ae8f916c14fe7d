//! What format 8 adds to a snapshot: the state as [format 7](super::format7) has it, and then its [`Additions`].
//!
//! Only an entry of format 8 may give one of their fields another value than its default.

use cutwater_topology::{FORMAT_7, FORMAT_8};
use serde::{Deserialize, Serialize};

use super::{State, format7};

/// The fields of a [`State`] that earlier formats lack.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Additions {}

impl Additions {
    fn of(_state: &State) -> Additions {
        Additions {}
    }

    fn put_into(self, _state: &mut State) {}
}

#[derive(Serialize)]
#[serde(untagged)]
enum Stored<Earlier> {
    Earlier(Earlier),
    Format8(Earlier, Additions),
}

/// As in format 7, a state with additions is always stored with them.
pub(super) fn stored(state: &State, in_force: u32) -> (u32, impl Serialize) {
    let additions = Additions::of(state);
    if in_force < FORMAT_8 && additions == Additions::default() {
        let (format, earlier) = format7::stored(state, in_force);
        return (format, Stored::Earlier(earlier));
    }
    (in_force.max(FORMAT_8), Stored::Format8(format7::stored(state, FORMAT_7).1, additions))
}

pub(super) fn decode(bytes: &[u8]) -> postcard::Result<(State, &[u8])> {
    let (mut state, rest) = format7::decode(bytes)?;
    let (additions, rest): (Additions, _) = postcard::take_from_bytes(rest)?;
    additions.put_into(&mut state);
    Ok((state, rest))
}
