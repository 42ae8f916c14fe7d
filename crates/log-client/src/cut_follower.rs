//! The cuts, as a node that follows the cut log knows them: each cut's time and positions, from the floor on.
//!
//! The cut log's stream has three relations. `time(milliseconds)` has one row, and `head(slot, position, term, index)` one
//! for each log that has an entry in the cut. A cut replaces the rows that have moved. `lagging()` has its row while log
//! servers are to refuse writes.

use std::{collections::VecDeque, sync::Arc};

use cutwater_protocol::{Cut, Epoch, Lineage, Position};
use cutwater_rows::{Row, Sign, Value};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_stream::{Delta, Inlet, Input, Selection};
use cutwater_topology::{Layout, Publisher, SourceId};

/// The number of the relation `time`.
pub const TIME: usize = 0;
/// That of `head`.
pub const HEAD: usize = 1;
/// That of `lagging`.
pub const LAGGING: usize = 2;

/// A log's place in a cut's vector: the registry's is first, and then come the sources.
pub fn slot(log: Publisher) -> usize {
    match log {
        Publisher::Registry => 0,
        Publisher::Source(source) => 1 + source.0,
        Publisher::Cuts | Publisher::Program(_) => panic!("{log:?} has no position in a cut"),
    }
}

/// What a cut names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CutVector {
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
    /// By slot, up to the last log that has had an entry.
    positions: Vec<Position>,
}

impl CutVector {
    /// A source's position.
    pub fn position(&self, source: SourceId) -> Position {
        self.at(slot(Publisher::Source(source)))
    }

    /// The registry's position.
    pub fn registry(&self) -> Position {
        self.at(slot(Publisher::Registry))
    }

    /// Whether it includes all these positions.
    pub fn includes(&self, positions: &[(SourceId, Position)]) -> bool {
        positions.iter().all(|&(source, position)| self.position(source) >= position)
    }

    fn at(&self, slot: usize) -> Position {
        self.positions.get(slot).copied().unwrap_or_default()
    }
}

/// Follows the cut log.
pub struct CutFollower {
    inlet: Inlet,
    /// A cut that is not listed is the same as the one before it.
    vectors: VecDeque<(Cut, Arc<CutVector>)>,
    advanced: Option<Instant>,
}

impl CutFollower {
    /// A follower that knows no cut yet.
    pub fn new(layout: &Layout, me: NodeId) -> Self {
        CutFollower::of(&[TIME, HEAD], layout, me)
    }

    /// A follower of only these relations.
    pub fn of(relations: &[usize], layout: &Layout, me: NodeId) -> Self {
        let wanted = relations.iter().map(|&relation| (Publisher::Cuts, Selection::all(relation, relation)));
        let inlet = Inlet::new(Input::gather(layout, me, wanted));
        CutFollower { inlet, vectors: VecDeque::new(), advanced: None }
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

    /// When it last heard of a new cut.
    pub fn advanced(&self) -> Option<Instant> {
        self.advanced
    }

    /// What a cut names; `None` if it is yet to be heard of, or below the floor and forgotten.
    pub fn at(&self, cut: Cut) -> Option<&Arc<CutVector>> {
        let listed = self.vectors.partition_point(|&(listed, _)| listed <= cut).checked_sub(1)?;
        (Some(cut) <= self.latest()).then(|| &self.vectors[listed].1)
    }

    /// The earliest known cut that passes a test which, once a cut has passed it, all later ones pass.
    pub fn first_where(&self, test: impl Fn(&CutVector) -> bool) -> Option<Cut> {
        self.vectors.get(self.vectors.partition_point(|(_, vector)| !test(vector))).map(|&(cut, _)| cut)
    }

    /// Whether a link is one of its own.
    pub fn owns(&self, link: Link) -> bool {
        self.inlet.owns(link)
    }

    /// Takes an event on a link of `Service::Stream` that this node dialed.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.inlet.handle(io, link, event)
    }

    /// Takes in the cuts that have come, so call it before reading. Says when to be polled again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Instant {
        self.poll_with(io, |_, _| {})
    }

    /// The same, calling `on_delta` with each delta of the stream.
    pub fn poll_with(&mut self, io: &mut dyn Io, mut on_delta: impl FnMut(Epoch, &Delta)) -> Instant {
        while let Some((delta, epoch)) = self.inlet.release().zip(self.inlet.epoch()) {
            on_delta(epoch, &delta);
            self.extend(&delta);
            self.advanced = Some(io.now());
        }
        while self.vectors.get(1).is_some_and(|&(cut, _)| cut <= self.floor()) {
            self.vectors.pop_front();
        }
        self.inlet.poll(io)
    }

    fn extend(&mut self, delta: &Delta) {
        let mut vector = self.vectors.back().map_or_else(CutVector::default, |(_, vector)| CutVector::clone(vector));
        for (relation, changes) in &delta.changes {
            for (_, row) in changes.iter().filter(|&(sign, _)| sign == Sign::Insert) {
                if *relation == TIME {
                    [vector.time] = numbers(row);
                } else if *relation == HEAD {
                    let [slot, position] = numbers(row);
                    vector.positions.resize(vector.positions.len().max(slot as usize + 1), Position(0));
                    vector.positions[slot as usize] = Position(position);
                }
            }
        }
        self.vectors.push_back((delta.cut, Arc::new(vector)));
    }
}

/// The first columns of a row of numbers.
pub fn numbers<const N: usize>(row: Row<'_>) -> [u64; N] {
    let mut values = row.values();
    std::array::from_fn(|_| match values.next() {
        Some(Value::Number(number)) => number as u64,
        _ => panic!("{row:?} is no row of the cut log"),
    })
}
