//! The cuts, as a node that follows the cut log knows them: each cut's time and positions, from the floor on.
//!
//! The cut log's stream has six relations. `time(milliseconds, steady)` has one row, and `head(slot, position, mark, term, index)` one
//! for each log that has an entry in the cut. A cut replaces the rows that have moved.
//! `cause(source, meta)` has one at the cut of a transaction that is `alone`, and `stale(source)`
//! one for each source that is. `catalog(version)` names the catalog that a gateway needs to serve the cut, unless any will do.
//! The other is [the clock](cutwater_topology::Output::CLOCK).
//!
//! The floor may be held for days, so all but about `CUTS_IN_MEMORY` of the cuts wait on the node's disk.

use std::{cell::Cell, io, sync::Arc};

use cutwater_protocol::{Cause, Cut, EntryId, Epoch, Head, Lineage, Mark, Position, SeenCut};
use cutwater_rows::{Row, Sign, Value};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_stream::{Delta, Inlet, Input, Selection};
use cutwater_topology::{Layout, Publisher, SourceId};

use crate::cut_history::CutHistory;
pub use crate::cut_history::{CUTS_IN_MEMORY, CutVector, Step};

/// The number of the relation `time`.
pub const TIME: usize = 0;
/// That of `head`.
pub const HEAD: usize = 1;
/// That of `cause`. Its `meta` is empty if there is none.
pub const CAUSE: usize = 3;
/// That of `stale`.
pub const STALE: usize = 5;
/// That of `catalog`.
pub const CATALOG: usize = 6;

/// A log's place in a cut's vector: the registry's is first, and then come the sources.
pub fn slot(log: Publisher) -> usize {
    match log {
        Publisher::Registry => 0,
        Publisher::Source(source) => 1 + source.0,
        Publisher::Cuts | Publisher::Program(_) => panic!("{log:?} has no position in a cut"),
    }
}

/// The log in a slot.
pub fn log_in(slot: usize) -> Publisher {
    slot.checked_sub(1).map_or(Publisher::Registry, |source| Publisher::Source(SourceId(source)))
}

/// Follows the cut log.
pub struct CutFollower {
    inlet: Inlet,
    history: CutHistory,
    /// Why some of that could not be read back.
    failure: Cell<Option<io::Error>>,
    advanced: Option<Instant>,
    required_catalog: u64,
    /// It forgets no cut from this one on, whatever the floor.
    pub kept_from: Cut,
}

impl CutFollower {
    /// A follower that knows no cut yet.
    pub fn new(layout: &Layout, me: NodeId) -> Self {
        CutFollower::of(&[TIME, HEAD, CAUSE, STALE, CATALOG], layout, me)
    }

    /// A follower of only these relations.
    pub fn of(relations: &[usize], layout: &Layout, me: NodeId) -> Self {
        CutFollower::with_inlet(Inlet::new(inputs(relations, layout, me)))
    }

    /// A follower of the positions alone, whose first cut is this one.
    pub fn pinned(layout: &Layout, me: NodeId, start: (Epoch, Cut)) -> Self {
        CutFollower::with_inlet(Inlet::pinned(inputs(&[HEAD], layout, me), start))
    }

    fn with_inlet(inlet: Inlet) -> Self {
        CutFollower {
            inlet,
            history: CutHistory::new(),
            failure: Cell::new(None),
            advanced: None,
            required_catalog: 0,
            kept_from: Cut(u64::MAX),
        }
    }

    /// The epoch of its cuts. When a new one begins, [`CutFollower::handle`] stops the node.
    pub fn epoch(&self) -> Option<Epoch> {
        self.inlet.epoch()
    }

    /// The branches of its cuts. When a restore undoes one of those, [`CutFollower::handle`] stops the node.
    pub fn lineage(&self) -> &Lineage {
        self.inlet.lineage()
    }

    /// The floor.
    pub fn floor(&self) -> Cut {
        self.inlet.floor()
    }

    /// The earliest cut that it knows. That is not above the floor.
    pub fn first(&self) -> Option<Cut> {
        self.history.first()
    }

    /// The latest cut that it knows.
    pub fn latest(&self) -> Option<Cut> {
        self.history.latest().map(|(cut, _)| cut)
    }

    /// The same, as a witness names it.
    pub fn seen(&self) -> Option<SeenCut> {
        let (cut, time) = (self.latest()?, self.latest_vector()?.time);
        Some(SeenCut { epoch: self.epoch()?, time, cut, branch: self.lineage().branch_at(cut) })
    }

    /// When it last heard of a new cut.
    pub fn advanced(&self) -> Option<Instant> {
        self.advanced
    }

    /// The version of the catalog that its latest cut requires. No earlier cut requires a later one.
    pub fn required_catalog(&self) -> u64 {
        self.required_catalog
    }

    /// What a cut names; `None` if it is yet to be heard of, or below the floor and forgotten.
    pub fn at(&self, cut: Cut) -> Option<Arc<CutVector>> {
        self.or_fail(self.history.at(cut))?
    }

    /// What the known cuts after one have changed.
    pub fn steps_after(&self, cut: Cut) -> impl Iterator<Item = Arc<Step>> {
        self.or_fail(self.history.after(cut)).into_iter().flatten().map_while(|step| self.or_fail(step))
    }

    /// What the latest cut names.
    pub fn latest_vector(&self) -> Option<&CutVector> {
        self.history.latest().map(|(_, vector)| vector)
    }

    /// The earliest known cut that passes a test which, once a cut has passed it, all later ones pass.
    pub fn first_where(&self, test: impl Fn(&CutVector) -> bool) -> Option<Cut> {
        self.or_fail(self.history.first_where(test))?
    }

    /// The later of `from` and [`CutFollower::first_where`]. It makes no search, which may read the disk, if `from` passes.
    pub fn first_from(&self, from: Cut, test: impl Fn(&CutVector) -> bool) -> Option<Cut> {
        if self.at(from).is_some_and(|vector| test(&vector)) {
            return Some(from);
        }
        Some(self.first_where(test)?.max(from))
    }

    /// How many cuts it has in memory.
    pub fn cuts_in_memory(&self) -> usize {
        self.history.count_in_memory()
    }

    /// Fails if a cut could not be read back from the disk, and so was said to be unknown. The node must then stop.
    pub fn check(&self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    /// Whether a link is one of its own.
    pub fn owns(&self, link: Link) -> bool {
        self.inlet.owns(link)
    }

    /// Takes an event on a link of `Service::Stream` that this node dialed.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.check()?;
        self.inlet.handle(io, link, event)
    }

    /// Closes its links.
    pub fn close(self, io: &mut dyn Io) {
        self.inlet.close(io);
    }

    /// Takes in the cuts that have come, so call it before reading. Says when to be polled again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Instant {
        self.poll_with(io, |_, _| {})
    }

    /// The same, calling `on_step` with what each cut has changed. The first has all heads, and the others only those that have moved.
    pub fn poll_with(&mut self, io: &mut dyn Io, mut on_step: impl FnMut(Epoch, &Step)) -> Instant {
        while let Some((delta, epoch)) = self.inlet.release().zip(self.inlet.epoch()) {
            let step = self.read_step(&delta);
            on_step(epoch, &step);
            self.history.push(&*io.disk(), step);
            self.advanced = Some(io.now());
        }
        let trimmed = self.history.trim(self.floor().min(self.kept_from));
        self.or_fail(trimmed);
        self.inlet.poll(io)
    }

    fn or_fail<T>(&self, read: io::Result<T>) -> Option<T> {
        read.map_err(|error| self.failure.set(Some(error))).ok()
    }

    fn read_step(&mut self, delta: &Delta) -> Step {
        let none = CutVector::default();
        let before = self.history.latest().map_or(&none, |(_, vector)| vector);
        let mut step = Step { cut: delta.cut, time: before.time, steady: before.steady, ..Step::default() };
        let mut new_cause = None;
        for (relation, changes) in &delta.changes {
            if *relation == CAUSE {
                let inserted = changes.iter().find(|&(sign, _)| sign == Sign::Insert);
                new_cause = Some(inserted.map(|(_, row)| Arc::new(cause_of(row))).or(new_cause.flatten()));
            }
            for (_, row) in changes.iter().filter(|&(sign, _)| sign == Sign::Insert) {
                if *relation == TIME {
                    [step.time, step.steady] = times_of(row);
                } else if *relation == CATALOG {
                    self.required_catalog = self.required_catalog.max(numbers::<1>(row)[0]);
                } else if *relation == HEAD {
                    step.heads.push(head_of(row));
                }
            }
        }
        for wanted in [Sign::Insert, Sign::Delete] {
            let changes = delta.changes.iter().filter(|(relation, _)| *relation == STALE).flat_map(|(_, it)| it.iter());
            for [source] in changes.filter(|&(sign, _)| sign == wanted).map(|(_, row)| numbers(row)) {
                let (source, stale) =
                    (SourceId(source as usize), step.stale.get_or_insert_with(|| before.stale.clone()));
                match wanted {
                    Sign::Insert => stale.push(source),
                    Sign::Delete => _ = stale.extract_if(.., |it| *it == source).next(),
                }
            }
        }
        Step { cause: new_cause.unwrap_or_else(|| before.cause.clone()), ..step }
    }
}

fn inputs(relations: &[usize], layout: &Layout, me: NodeId) -> Vec<Input> {
    Input::gather(layout, me, relations.iter().map(|&relation| (Publisher::Cuts, Selection::all(relation, relation))))
}

fn cause_of(row: Row<'_>) -> Cause {
    let (Some(Value::Symbol(meta)), [source]) = (row.values().nth(1), numbers(row)) else {
        panic!("{row:?} is no cause")
    };
    Cause { source: SourceId(source as usize), meta: (!meta.is_empty()).then(|| String::from_utf8_lossy(meta).into()) }
}

/// The slot and the head in a row of `head`.
pub fn head_of(row: Row<'_>) -> (usize, Head) {
    let [slot, position, mark, term, index] = numbers(row);
    (slot as usize, Head { end: EntryId { term, index }, position: Position(position), mark: Mark(mark as u32) })
}

/// The time and the steady time in a row of `time`. Until a steady time has been logged, it has one number for both.
pub fn times_of(row: Row<'_>) -> [u64; 2] {
    if row.values().nth(1).is_some() { numbers(row) } else { [numbers::<1>(row)[0]; 2] }
}

/// The first columns of a row of numbers.
pub fn numbers<const N: usize>(row: Row<'_>) -> [u64; N] {
    let mut values = row.values();
    std::array::from_fn(|_| match values.next() {
        Some(Value::Number(number)) => number as u64,
        _ => panic!("{row:?} is no row of the cut log"),
    })
}
