//! The replicated state machine of each kind of log (Raft §2): deterministic, and so the same at every replica.
//!
//! Applying an entry gives its reply, and records in [`Effects`] exactly which rows of the log's stream were inserted
//! and deleted.

mod effects;
mod fence;
mod marks;
mod misses;
mod pipelines;
pub(crate) mod positional;
mod producers;
mod relations;
mod replacements;
mod rooms;
pub(crate) mod slices;
mod source;
mod tenants;
mod write_digest;

use std::{borrow::Cow, io};

pub(crate) use cutwater_protocol::Head;
use cutwater_protocol::{
    EntryId,
    log::{Command, Reply},
};
pub(crate) use cutwater_registry::Registry;
use cutwater_rows::Changes;
use cutwater_rows::Sign;
use cutwater_runtime::{Fatal, decode, decode_positional, encode_unnamed_into};
pub(crate) use cutwater_sequencer::{Begins, CutEntry, Cuts};
use cutwater_topology::{CatalogStamp, Publisher, RelationTable};
pub(crate) use effects::{Effects, Pieces, Taken};
pub(crate) use fence::fence_entry;
pub(crate) use marks::mark_entry;
pub(crate) use relations::declaration;
use serde::{Deserialize, Serialize};
pub(crate) use source::{Holders, INDEXING_ENTRY, Source};

use self::slices::Part;
use crate::{
    heap::{Frozen, Heap},
    storage::{EntryRange, Image, unreadable},
};

/// The first byte of a tagged entry. That of a positional one is the number of a variant, which is far smaller.
const TAGGED_ENTRY: u8 = 0xfd;

/// Rows with their relations, a few at a time.
type Rows<'a> = Box<dyn Iterator<Item = io::Result<(usize, Changes)>> + 'a>;

/// The state after a prefix of a log. A snapshot holds one, by the names of its fields.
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

impl StateMachine {
    /// Whether a gateway with this catalog may read the state.
    pub(crate) fn admits(&self, catalog: CatalogStamp) -> bool {
        match self {
            StateMachine::Source(source) => source.fence.check(Some(catalog)).is_ok(),
            StateMachine::Registry(registry) => catalog.version >= registry.catalog.required_version(),
            StateMachine::Cuts(cuts) => catalog.version >= cuts.required_catalog,
        }
    }
}

impl State {
    /// The state of an empty log. A source keeps its rows in memory unless it is given [another heap](State::with_heap).
    pub(crate) fn new(log: Publisher) -> State {
        let machine = match log {
            Publisher::Source(_) => StateMachine::Source(source::Source::default()),
            Publisher::Registry => StateMachine::Registry(Registry::default()),
            Publisher::Cuts => StateMachine::Cuts(Cuts::default()),
            Publisher::Program(_) => panic!("a program has no log"),
        };
        State { head: Head::default(), machine, partial_entry: Vec::new() }
    }

    /// Gives a source its rows.
    pub(crate) fn with_heap(mut self, heap: Heap) -> State {
        if let StateMachine::Source(source) = &mut self.machine {
            (source.heap, source.facts, source.misses) = (heap, Default::default(), Default::default());
        }
        self
    }

    pub(crate) fn heap(&self) -> Option<&Heap> {
        if let StateMachine::Source(source) = &self.machine { Some(&source.heap) } else { None }
    }

    pub(crate) fn heap_mut(&mut self) -> Option<&mut Heap> {
        if let StateMachine::Source(source) = &mut self.machine { Some(&mut source.heap) } else { None }
    }

    /// Has a source take its latest transaction for one that changed a row.
    pub(crate) fn assume_changed(&mut self) {
        if let StateMachine::Source(source) = &mut self.machine {
            source.unchanged = 0;
        }
    }

    /// A source's state as it is, with all its rows in files, unless the disk has no room for them.
    pub(crate) fn freeze(&mut self) -> io::Result<Option<Image>> {
        let StateMachine::Source(source) = &mut self.machine else { panic!("only a source has checkpoints") };
        let machine = StateMachine::Source(source.without_rows());
        let state = State { head: self.head, machine, partial_entry: Vec::new() };
        Ok(source.heap.flush()?.then(|| Image { state, rows: source.heap.freeze() }))
    }

    pub(crate) fn into_image(mut self) -> Image {
        let rows = self.heap_mut().map_or_else(Frozen::default, |heap| std::mem::take(heap).freeze());
        Image { state: self, rows }
    }

    /// Fetches the rows that the next entries will look up, and returns whether they can be applied without waiting for the disk.
    pub(crate) fn prefetch(&mut self, range: &EntryRange) -> bool {
        let StateMachine::Source(source) = &mut self.machine else { return true };
        for entry in &range.entries {
            if let Part::Whole(whole) = Part::of(&entry.data) {
                source.announce(whole);
            }
        }
        source.heap.prefetch()
    }

    /// Applies the next entry. If that fails, as a source's rows cannot be read, the state is of no more use.
    pub(crate) fn apply(&mut self, end: EntryId, data: &[u8], effects: &mut Effects) -> io::Result<Reply> {
        assert_eq!(end.index, self.head.end.index + 1, "entries are applied in order");
        self.head.end = end;
        effects.in_memory.begin_entry(self.head.ordinal());
        effects.deleted_bytes = 0;
        let Some(data) = &Part::assemble(&mut self.partial_entry, data) else { return Ok(Reply::Done) };
        Ok(match &mut self.machine {
            _ if data.is_empty() => Reply::Done,
            StateMachine::Source(source) => {
                if let Cow::Owned(sliced) = data {
                    source.announce(sliced);
                    source.heap.prefetch();
                }
                source.apply(data, &mut self.head, effects)?
            }
            StateMachine::Registry(registry) => {
                registry.apply(decode_entry(data), &mut self.head.position, &mut effects.in_memory)
            }
            StateMachine::Cuts(cuts) => cuts.apply(decode_entry(data), end, &mut effects.in_memory),
        })
    }

    /// Applies entries whose effects nobody needs. `applied` is shown the state after each, and a write that has taken positions.
    pub(crate) fn replay(
        &mut self,
        range: &EntryRange,
        mut applied: impl FnMut(&State, Option<&[u8]>),
    ) -> io::Result<()> {
        self.prefetch(range);
        let mut effects = Effects::default();
        for (end, data) in range.iter() {
            let sliced = matches!(Part::of(data), Part::EndMarker(_)).then(|| self.partial_entry.clone());
            let before = self.head.position;
            self.apply(end, data, &mut effects)?;
            effects.drop_through(self.head.ordinal());
            applied(self, (self.head.position > before).then(|| sliced.as_deref().unwrap_or(data)));
        }
        self.heap_mut().map_or(Ok(()), |heap| heap.tidy(range.weight()))
    }

    /// Applies entries until one removes a row that `is_wanted`, or has too many effects to tell. Gives its index.
    pub(crate) fn replay_until_removal(
        &mut self,
        range: &EntryRange,
        is_wanted: impl Fn(usize, &[u8]) -> bool,
    ) -> io::Result<Option<u64>> {
        self.prefetch(range);
        for (end, data) in range.iter() {
            let mut effects = Effects::default();
            self.apply(end, data, &mut effects)?;
            let kept = || effects.in_memory.between(0, u64::MAX);
            if effects.deleted_bytes > 0 && (kept().count() as u64) < effects.count
                || kept().any(|(relation, sign, row)| sign == Sign::Delete && is_wanted(relation, row.as_bytes()))
            {
                return Ok(Some(end.index));
            }
        }
        self.heap_mut().map_or(Ok(()), |heap| heap.tidy(range.weight())).map(|()| None)
    }

    /// The producers whose latest write to this source was `continued`.
    pub(crate) fn holders(&self) -> Option<&Holders> {
        if let StateMachine::Source(source) = &self.machine { Some(&source.holders) } else { None }
    }

    /// Whether this source has ever confirmed a heartbeat.
    pub(crate) fn has_heartbeats(&self) -> bool {
        matches!(&self.machine, StateMachine::Source(source) if source.has_heartbeats)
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
            StateMachine::Source(source) => source.heap.bytes() + source.rows(),
            StateMachine::Registry(registry) => registry.row_bytes(),
            StateMachine::Cuts(_) => 0,
        }
    }

    /// Whether a cut may end here: not within a sliced entry, nor while a producer holds the source.
    pub(crate) fn is_stable(&self) -> bool {
        self.partial_entry.is_empty() && self.holders().is_none_or(|holders| holders.names.is_empty())
    }

    /// About what its snapshot and its stream's take together. That of the cut log is next to nothing, and a source writes none.
    pub(crate) fn snapshot_bytes(&self) -> u64 {
        match &self.machine {
            StateMachine::Registry(registry) => registry.snapshot_bytes(),
            StateMachine::Source(_) | StateMachine::Cuts(_) => 0,
        }
    }

    /// Every row that its stream had before the latest effects, as an insert.
    pub(crate) fn rows_before(&self, latest: &Effects) -> io::Result<Rows<'_>> {
        let mut rows = latest.undone()?;
        match &self.machine {
            StateMachine::Source(source) => return Ok(Box::new(source.rows_after(rows.take_through(u64::MAX)))),
            StateMachine::Registry(registry) => registry.list_rows(&mut rows),
            StateMachine::Cuts(cuts) => cuts.list_rows(&mut rows),
        }
        Ok(Box::new(rows.take_through(u64::MAX).into_iter().map(Ok)))
    }
}

/// What the registry or the cut log applies. The first byte of its data names its form, and a form that has been stored stays readable.
pub(crate) trait LogEntry: Sized {
    fn encode(&self) -> Vec<u8>;
    fn decode(data: &[u8]) -> Result<Self, Fatal>;
}

/// A command is positional, so it changes only by new variants at the end.
impl LogEntry for Command {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every command can be encoded")
    }

    fn decode(data: &[u8]) -> Result<Self, Fatal> {
        decode_positional(data)
    }
}

/// There are hundreds of cuts a second, so their fields go without names.
impl LogEntry for CutEntry {
    fn encode(&self) -> Vec<u8> {
        let mut data = vec![TAGGED_ENTRY];
        encode_unnamed_into(&mut data, self);
        data
    }

    fn decode(data: &[u8]) -> Result<Self, Fatal> {
        match data {
            [TAGGED_ENTRY, tagged @ ..] => decode(tagged),
            _ => decode_positional::<cutwater_sequencer::positional::CutEntry>(data).map(Into::into),
        }
    }
}

pub(crate) fn encode_entry(entry: &impl LogEntry) -> bytes::Bytes {
    entry.encode().into()
}

pub(crate) fn decode_entry<T: LogEntry>(data: &[u8]) -> T {
    T::decode(data).unwrap_or_else(|why| panic!("{}", unreadable("an entry of a log", why)))
}
