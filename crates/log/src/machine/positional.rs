//! Snapshots as formats 3 to 9 stored them, and how they become the present ones.
//!
//! Their encoding names no fields, so these types never change. A present type that is used here as it is must leave its
//! definition here before it changes: the golden files tell. Each format appended to the one before, and so does each tuple here.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use cutwater_registry::positional::{self as registry, Additions7, Additions8, Registry3, Registry5};
use cutwater_rows::packed;
use cutwater_sequencer::positional::{Cuts3, Cuts4, Cuts5, Head};
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    Cuts, Registry, State, StateMachine,
    producers::{Checkpoints, Producers},
    source::Source,
};
use crate::heap::Heap;

/// Format 7 also has the generations of held sources, which are of no more use.
type HeldGenerations = BTreeMap<usize, u64>;

/// A state, and a source's rows apart from it.
pub(crate) struct Stored(State, Vec<Relation>);

/// Its index, its key, and its rows as a packed list.
type Relation = (usize, Option<Vec<usize>>, Bytes);

impl Stored {
    /// The state with its rows in this empty heap, or without them.
    pub(crate) fn into_state(self, heap: Option<Heap>) -> io::Result<State> {
        let Some(mut heap) = heap else { return Ok(self.0) };
        for (relation, key, rows) in self.1 {
            heap.add_table((relation, key.as_ref()));
            for (sign, row) in packed::entries(&rows) {
                heap.change((relation, key.as_ref()), sign, row, |_, _| {})?;
                if heap.is_untidy() {
                    heap.tidy(0)?;
                }
            }
        }
        Ok(self.0.with_heap(heap))
    }
}

/// Reads a snapshot's state from the start of `bytes`, and returns the rest too.
pub(crate) fn decode_state(format: u32, bytes: &[u8]) -> postcard::Result<(Stored, &[u8])> {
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
    if let StateMachine::Registry(machine) = &mut state.0.machine {
        registry::add(machine, added_in_7, added_in_8);
    }
    Ok((state, rest))
}

fn decode_as<S, R, C>(bytes: &[u8]) -> postcard::Result<(Stored, &[u8])>
where
    S: DeserializeOwned + Into<Source4>,
    R: DeserializeOwned + Into<Registry>,
    C: DeserializeOwned + Into<Cuts>,
{
    let ((head, machine), rest) = postcard::take_from_bytes::<(Head, Machine<S, R, C>)>(bytes)?;
    let mut relations = Vec::new();
    let machine = match machine {
        Machine::Source(source) => {
            let Source4(Source3(plain, producers), checkpoints, keyed) = source.into();
            relations.extend(plain.into_iter().map(|(index, rows)| (index, None, rows)));
            relations.extend(keyed.into_iter().map(|(index, (key, rows))| (index, Some(key), rows)));
            StateMachine::Source(Source { producers, checkpoints, ..Source::default() })
        }
        Machine::Registry(registry) => StateMachine::Registry(registry.into()),
        Machine::Cuts(cuts) => StateMachine::Cuts(cuts.into()),
    };
    Ok((Stored(State { head: head.into(), machine, partial_entry: Vec::new() }, relations), rest))
}

#[derive(Deserialize)]
enum Machine<S, R, C> {
    Source(S),
    Registry(R),
    Cuts(C),
}

#[derive(Deserialize)]
struct Source3(BTreeMap<usize, Bytes>, Producers);

#[derive(Deserialize)]
struct Source4(Source3, Checkpoints, BTreeMap<usize, (Vec<usize>, Bytes)>);

impl From<Source3> for Source4 {
    fn from(earlier: Source3) -> Self {
        Source4(earlier, Checkpoints::default(), BTreeMap::new())
    }
}
