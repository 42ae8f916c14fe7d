//! The cuts, as a node that follows the cut log knows them: each cut's time and positions, from the floor on.
//!
//! The cut log's stream has six relations. `time(milliseconds, steady)` has one row, and `head(slot, position, mark, term, index)` one
//! for each log that has an entry in the cut. A cut replaces the rows that have moved.
//! `cause(source, meta)` has one at the cut of a transaction that is `alone`, and `stale(source)`
//! one for each source that is. `catalog(version)` names the catalog that a gateway needs to serve the cut, unless any will do.
//! The other is [the clock](cutwater_topology::Output::CLOCK).
//!
//! The floor may be held for days, so all but about `CUTS_IN_MEMORY` of the cuts wait on the node's disk.

use std::{cell::Cell, io, sync::Arc, time::Duration};

use cutwater_protocol::{Cause, Cut, Epoch, Lineage, Mark, Position, SeenCut, SourcePositions};
use cutwater_rows::{Row, Sign, Value};
use cutwater_runtime::{
    Disk, Event, Fatal, Instant, Io, Link, NodeId,
    paged::{PAGE_ITEMS, PagedQueue},
};
use cutwater_stream::{Delta, Inlet, Input, Selection};
use cutwater_topology::{Layout, Publisher, SourceId};
use serde::{Deserialize, Serialize};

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

/// How many pages of the latest cuts stay in memory, and how many of earlier ones that have been asked for.
const PAGES_IN_MEMORY: usize = 8;
/// The most cuts in memory, unless the disk is full: those, the oldest page and one that is filling.
pub const CUTS_IN_MEMORY: usize = (2 * PAGES_IN_MEMORY + 2) * PAGE_ITEMS;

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

/// What a cut names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutVector {
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
    /// Its steady time. Only two of these say how long it was from one cut to another, as the clocks may have been set.
    pub steady: u64,
    /// By slot, up to the last log that has had an entry.
    positions: Vec<(Position, Mark)>,
    /// Its only new transaction, if that was `alone`.
    pub cause: Option<Arc<Cause>>,
    /// The sources that have been silent for longer than expected.
    pub stale: Vec<SourceId>,
}

impl CutVector {
    /// How much later it was taken than another.
    pub fn since(&self, earlier: &CutVector) -> Duration {
        Duration::from_millis(self.steady.saturating_sub(earlier.steady))
    }

    /// A source's position.
    pub fn position(&self, source: SourceId) -> Position {
        self.at(slot(Publisher::Source(source))).0
    }

    /// The mark under which that was written.
    pub fn mark(&self, source: SourceId) -> Mark {
        self.at(slot(Publisher::Source(source))).1
    }

    /// The registry's position.
    pub fn registry(&self) -> Position {
        self.at(slot(Publisher::Registry)).0
    }

    /// The positions of all sources.
    pub fn sources(&self) -> SourcePositions {
        self.positions.iter().skip(slot(Publisher::Source(SourceId(0)))).map(|&(position, _)| position).collect()
    }

    /// Whether it includes all these positions.
    pub fn includes(&self, positions: &[(SourceId, Position)]) -> bool {
        positions.iter().all(|&(source, position)| self.position(source) >= position)
    }

    fn at(&self, slot: usize) -> (Position, Mark) {
        self.positions.get(slot).copied().unwrap_or_default()
    }
}

/// The vector with these positions of the sources, and nothing else.
impl FromIterator<Position> for CutVector {
    fn from_iter<I: IntoIterator<Item = Position>>(sources: I) -> Self {
        let positions = [Position(0)].into_iter().chain(sources).map(|position| (position, Mark::NONE)).collect();
        CutVector { positions, ..CutVector::default() }
    }
}

/// Follows the cut log.
pub struct CutFollower {
    inlet: Inlet,
    /// A cut that is not listed is the same as the one before it.
    vectors: PagedQueue<Cut, Arc<CutVector>>,
    /// Why some of those could not be read back.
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
            vectors: PagedQueue::new(PAGES_IN_MEMORY),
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

    /// The latest cut that it knows.
    pub fn latest(&self) -> Option<Cut> {
        self.vectors.back().map(|&(cut, _)| cut)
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
        let (_, vector) = self.or_fail(self.vectors.at(cut))??;
        (Some(cut) <= self.latest()).then_some(vector)
    }

    /// What the latest cut names.
    pub fn latest_vector(&self) -> Option<&CutVector> {
        self.vectors.back().map(|(_, vector)| &**vector)
    }

    /// The earliest known cut that passes a test which, once a cut has passed it, all later ones pass.
    pub fn first_where(&self, test: impl Fn(&CutVector) -> bool) -> Option<Cut> {
        let first = self.vectors.partition_point(|vector| !test(vector)).and_then(|index| self.vectors.get(index));
        self.or_fail(first)?.map(|(cut, _)| cut)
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
        self.vectors.count_in_memory()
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

    /// The same, calling `on_delta` with each delta of the stream.
    pub fn poll_with(&mut self, io: &mut dyn Io, mut on_delta: impl FnMut(Epoch, &Delta)) -> Instant {
        while let Some((delta, epoch)) = self.inlet.release().zip(self.inlet.epoch()) {
            on_delta(epoch, &delta);
            self.extend(&*io.disk(), &delta);
            self.advanced = Some(io.now());
        }
        let trimmed = self.vectors.trim(self.floor().min(self.kept_from));
        self.or_fail(trimmed);
        self.inlet.poll(io)
    }

    fn or_fail<T>(&self, read: io::Result<T>) -> Option<T> {
        read.map_err(|error| self.failure.set(Some(error))).ok()
    }

    fn extend(&mut self, disk: &dyn Disk, delta: &Delta) {
        let mut vector = self.latest_vector().cloned().unwrap_or_default();
        let mut new_cause = None;
        for (relation, changes) in &delta.changes {
            if *relation == CAUSE {
                let inserted = changes.iter().find(|&(sign, _)| sign == Sign::Insert);
                new_cause = Some(inserted.map(|(_, row)| Arc::new(cause_of(row))).or(new_cause.flatten()));
            }
            for (_, row) in changes.iter().filter(|&(sign, _)| sign == Sign::Insert) {
                if *relation == TIME {
                    [vector.time, vector.steady] = times_of(row);
                } else if *relation == CATALOG {
                    self.required_catalog = self.required_catalog.max(numbers::<1>(row)[0]);
                } else if *relation == HEAD {
                    let [slot, position, mark] = numbers(row);
                    vector.positions.resize(vector.positions.len().max(slot as usize + 1), Default::default());
                    vector.positions[slot as usize] = (Position(position), Mark(mark as u32));
                }
            }
        }
        for wanted in [Sign::Insert, Sign::Delete] {
            let changes = delta.changes.iter().filter(|(relation, _)| *relation == STALE).flat_map(|(_, it)| it.iter());
            for [source] in changes.filter(|&(sign, _)| sign == wanted).map(|(_, row)| numbers(row)) {
                let source = SourceId(source as usize);
                match wanted {
                    Sign::Insert => vector.stale.push(source),
                    Sign::Delete => _ = vector.stale.extract_if(.., |it| *it == source).next(),
                }
            }
        }
        vector.cause = new_cause.unwrap_or(vector.cause);
        self.vectors.push(disk, delta.cut, Arc::new(vector));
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
