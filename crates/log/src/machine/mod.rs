//! The replicated state machine of each kind of log (Raft §2): deterministic, and so the same at every replica.
//!
//! Applying an entry gives its reply, and records in [`Effects`] exactly which rows of the log's stream were inserted
//! and deleted.

mod answers;
mod catalog;
mod cuts;
mod effects;
mod format10;
mod format3;
mod format3_limits;
mod format4;
mod format7;
mod format8;
mod gap_answers;
mod keyed_rows;
mod registry;
mod relations;
mod rows;
pub(crate) mod slices;
mod source;
mod versions;

pub(crate) use cuts::{Begins, CutEntry, Cuts, head_of};
use cutwater_protocol::{EntryId, Position, log::Reply};
use cutwater_topology::{Publisher, RelationTable};
pub(crate) use effects::Effects;
pub(crate) use registry::Registry;
pub(crate) use relations::declaration;
use serde::{Deserialize, Serialize};
pub(crate) use source::Holders;

use self::slices::Part;
use crate::storage::unreadable;

/// How far a log has come. An entry that changes nothing, such as a repeated write, takes an index but no position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) end: EntryId,
    pub(crate) position: Position,
}

/// The state after a prefix of a log. A snapshot holds one, so its fields are part of the [`cutwater_topology::FORMAT`].
#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) head: Head,
    pub(crate) machine: StateMachine,
    /// What has come so far of an entry that is sliced.
    #[serde(skip)]
    pub(crate) partial_entry: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "there is one for each log")]
pub(crate) enum StateMachine {
    Source(source::Source),
    Registry(Registry),
    Cuts(Cuts),
}

impl State {
    /// The state of an empty log.
    pub(crate) fn new(log: Publisher) -> State {
        let machine = match log {
            Publisher::Source(_) => StateMachine::Source(source::Source::default()),
            Publisher::Registry => StateMachine::Registry(Registry::default()),
            Publisher::Cuts => StateMachine::Cuts(Cuts::default()),
            Publisher::Program(_) => panic!("a program has no log"),
        };
        State { head: Head::default(), machine, partial_entry: Vec::new() }
    }

    /// Reads a snapshot's state, in any format that has been written, from the start of `bytes`. Returns the rest too.
    pub(crate) fn decode(format: u32, bytes: &[u8]) -> postcard::Result<(State, &[u8])> {
        match format {
            3 => postcard::take_from_bytes::<format3::State>(bytes).map(|(state, rest)| (state.into(), rest)),
            4 => postcard::take_from_bytes::<format4::State>(bytes).map(|(state, rest)| (state.into(), rest)),
            5 | 6 => postcard::take_from_bytes(bytes),
            7 => format7::decode(bytes),
            8 | 9 => format8::decode(bytes),
            _ => format10::decode(bytes),
        }
    }

    /// What a snapshot holds of it while a format is in force, and the format that this is in.
    pub(crate) fn stored(&self, in_force: u32) -> (u32, impl Serialize) {
        (in_force, format10::stored(self))
    }

    /// Applies the next entry.
    pub(crate) fn apply(&mut self, end: EntryId, data: &[u8], effects: &mut Effects) -> Reply {
        assert_eq!(end.index, self.head.end.index + 1, "entries are applied in order");
        self.head.end = end;
        effects.begin_entry(end.index);
        let mut slices = std::mem::take(&mut self.partial_entry);
        let data = match Part::of(data) {
            Part::Whole(data) => data,
            Part::EndMarker(_) => &slices,
            Part::Slice(slice) => {
                slices.extend_from_slice(slice);
                self.partial_entry = slices;
                return Reply::Done;
            }
        };
        match &mut self.machine {
            _ if data.is_empty() => Reply::Done,
            StateMachine::Source(source) => source.apply(data, &mut self.head.position, effects),
            StateMachine::Registry(registry) => registry.apply(decode_entry(data), &mut self.head.position, effects),
            StateMachine::Cuts(cuts) => cuts.apply(decode_entry(data), end, effects),
        }
    }

    /// The producers whose latest write to this source was `continued`.
    pub(crate) fn holders(&self) -> Option<&Holders> {
        if let StateMachine::Source(source) = &self.machine { Some(&source.holders) } else { None }
    }

    /// The relations that this source has declared.
    pub(crate) fn table(&self) -> Option<&std::sync::Arc<RelationTable>> {
        if let StateMachine::Source(source) = &self.machine { Some(&source.table) } else { None }
    }

    /// How many rows it has, if it is a source's.
    pub(crate) fn rows(&self) -> u64 {
        if let StateMachine::Source(source) = &self.machine { source.rows() } else { 0 }
    }

    /// About what its rows take of its stream, and so what it takes to delete them all.
    pub(crate) fn row_bytes(&self) -> u64 {
        match &self.machine {
            StateMachine::Source(source) => source.row_bytes() + source.rows(),
            StateMachine::Registry(registry) => registry.row_bytes(),
            StateMachine::Cuts(_) => 0,
        }
    }

    /// Whether a cut may end here: not within a sliced entry, nor while a producer holds the source.
    pub(crate) fn is_stable(&self) -> bool {
        self.partial_entry.is_empty() && self.holders().is_none_or(|holders| holders.names.is_empty())
    }

    /// About what its snapshot and its stream's take together. That of the cut log is next to nothing.
    pub(crate) fn snapshot_bytes(&self) -> u64 {
        match &self.machine {
            StateMachine::Source(source) => source.snapshot_bytes(),
            StateMachine::Registry(registry) => registry.snapshot_bytes(),
            StateMachine::Cuts(_) => 0,
        }
    }

    /// Records every row that its stream has, as an insert.
    pub(crate) fn list_rows(&self, rows: &mut Effects) {
        match &self.machine {
            StateMachine::Source(source) => source.list_rows(rows),
            StateMachine::Registry(registry) => registry.list_rows(rows),
            StateMachine::Cuts(cuts) => cuts.list_rows(rows),
        }
    }
}

/// The data of an entry. Its first byte names its form, and a form that has been stored never changes.
pub(crate) fn encode_entry(entry: &impl Serialize) -> bytes::Bytes {
    postcard::to_stdvec(entry).expect("every entry can be encoded").into()
}

pub(crate) fn decode_entry<T: serde::de::DeserializeOwned>(data: &[u8]) -> T {
    postcard::from_bytes(data).unwrap_or_else(|why| panic!("{}", unreadable("an entry of a log", why)))
}
