//! What each cut from the floor on names, at a cost that goes by what has moved and not by the number of sources.
//!
//! A cut is kept as a *step*: the heads that it has moved. Now and then one has all heads, like a key frame of a film, and a cut's
//! vector is made from the last such step and those since. They come no more often than the steps between them pay for.

use std::{cell::RefCell, io, sync::Arc, time::Duration};

use cutwater_protocol::{Cause, Cut, Head, Mark, Position, SourcePositions};
use cutwater_runtime::{
    Disk,
    paged::{PAGE_ITEMS, PagedQueue},
};
use cutwater_topology::{Publisher, SourceId};
use serde::{Deserialize, Serialize};

use crate::cut_follower::slot;

/// How many pages of the latest cuts stay in memory, and how many of earlier ones that have been asked for.
const PAGES_IN_MEMORY: usize = 8;
/// The most cuts in memory, unless the disk is full: those, the oldest page and one that is filling.
pub const CUTS_IN_MEMORY: usize = (2 * PAGES_IN_MEMORY + 2) * PAGE_ITEMS;
/// A step costs about as much as so many heads, beside those that it has.
const STEP_HEADS: usize = if cutwater_runtime::IS_CRAMPED { 1 } else { 4 };
/// How many vectors are kept once they have been made.
const CACHED_VECTORS: usize = if cutwater_runtime::IS_CRAMPED { 2 } else { 64 };

/// What a cut names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CutVector {
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
    /// Its steady time. Only two of these say how long it was from one cut to another, as the clocks may have been set.
    pub steady: u64,
    /// By slot, up to the last log that has had an entry.
    heads: Vec<Head>,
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
        self.head(Publisher::Source(source)).position
    }

    /// The mark under which that was written.
    pub fn mark(&self, source: SourceId) -> Mark {
        self.head(Publisher::Source(source)).mark
    }

    /// The registry's position.
    pub fn registry(&self) -> Position {
        self.head(Publisher::Registry).position
    }

    /// The positions of all sources.
    pub fn sources(&self) -> SourcePositions {
        self.heads.iter().skip(slot(Publisher::Source(SourceId(0)))).map(|head| head.position).collect()
    }

    /// Whether it includes all these positions.
    pub fn includes(&self, positions: &[(SourceId, Position)]) -> bool {
        positions.iter().all(|&(source, position)| self.position(source) >= position)
    }

    /// How far a log has come.
    pub fn head(&self, log: Publisher) -> Head {
        self.heads.get(slot(log)).copied().unwrap_or_default()
    }
}

/// The vector with these positions of the sources, and nothing else.
impl FromIterator<Position> for CutVector {
    fn from_iter<I: IntoIterator<Item = Position>>(sources: I) -> Self {
        let heads = [Position(0)].into_iter().chain(sources).map(|position| Head { position, ..Head::default() });
        CutVector { heads: heads.collect(), ..CutVector::default() }
    }
}

/// What a cut has changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    /// Its cut.
    pub cut: Cut,
    /// As in its vector.
    pub time: u64,
    /// Likewise.
    pub steady: u64,
    /// The heads that it has moved, by their slots, and perhaps others.
    pub heads: Vec<(usize, Head)>,
    pub(crate) cause: Option<Arc<Cause>>,
    /// Unless they are those of the cut before.
    pub(crate) stale: Option<Vec<SourceId>>,
    /// How many steps back the last one is that has everything.
    pub(crate) since_whole: usize,
}

impl Step {
    fn apply(&self, vector: &mut CutVector) {
        (vector.time, vector.steady, vector.cause) = (self.time, self.steady, self.cause.clone());
        self.stale.iter().for_each(|stale| vector.stale.clone_from(stale));
        for &(slot, head) in &self.heads {
            vector.heads.resize(vector.heads.len().max(slot + 1), Head::default());
            vector.heads[slot] = head;
        }
    }
}

pub(crate) struct CutHistory {
    /// A cut that is not listed is the same as the one before it. The first has everything.
    steps: PagedQueue<Cut, Arc<Step>>,
    /// The steps before this cut are forgotten, or kept only to make later vectors.
    first: Cut,
    /// It is changed in place, unless it has been given out.
    latest: Arc<CutVector>,
    /// What the steps have cost since the last that has everything, in heads.
    cost: usize,
    /// A step's vector is at its cut modulo the length, if anywhere.
    cache: RefCell<Vec<Option<Cached>>>,
}

type Cached = (Cut, Arc<CutVector>);

impl CutHistory {
    pub(crate) fn new() -> Self {
        let (steps, cache) = (PagedQueue::new(PAGES_IN_MEMORY), RefCell::new(vec![None; CACHED_VECTORS]));
        CutHistory { steps, first: Cut(0), latest: Arc::default(), cost: 0, cache }
    }

    pub(crate) fn first(&self) -> Option<Cut> {
        self.steps.back().map(|_| self.first)
    }

    pub(crate) fn latest(&self) -> Option<(Cut, &CutVector)> {
        self.steps.back().map(|&(cut, _)| (cut, &*self.latest))
    }

    pub(crate) fn count_in_memory(&self) -> usize {
        self.steps.count_in_memory()
    }

    /// Adds a later cut.
    pub(crate) fn push(&mut self, disk: &dyn Disk, mut step: Step) {
        let latest = Arc::make_mut(&mut self.latest);
        step.apply(latest);
        self.cost += STEP_HEADS + step.heads.len() + step.stale.as_ref().map_or(0, Vec::len);
        match self.steps.back() {
            Some((_, before)) if self.cost < latest.heads.len() + latest.stale.len() => {
                step.since_whole = before.since_whole + 1;
            }
            before => {
                self.first = if before.is_none() { step.cut } else { self.first };
                step.heads = latest.heads.iter().copied().enumerate().collect();
                (step.stale, step.since_whole, self.cost) = (Some(latest.stale.clone()), 0, 0);
            }
        }
        self.steps.push(disk, step.cut, Arc::new(step));
    }

    /// Forgets all before the last cut that is at most this.
    pub(crate) fn trim(&mut self, cut: Cut) -> io::Result<()> {
        if cut > self.first
            && let Some((index, step)) = self.find(cut)?
        {
            self.first = step.cut;
            let whole = self.step(index - step.since_whole)?.cut;
            self.steps.trim(whole)?;
        }
        Ok(())
    }

    /// `None` if a cut is yet to come, or forgotten.
    pub(crate) fn at(&self, cut: Cut) -> io::Result<Option<Arc<CutVector>>> {
        let is_known = self.latest().is_some_and(|(latest, _)| (self.first..=latest).contains(&cut));
        if is_known { self.make(cut).map(Some) } else { Ok(None) }
    }

    /// The earliest cut that passes a test which, once a cut has passed it, all later ones pass.
    pub(crate) fn first_where(&self, test: impl Fn(&CutVector) -> bool) -> io::Result<Option<Cut>> {
        let failure = RefCell::new(Ok(()));
        let fails = |cut| self.make(cut).map_err(|error| failure.replace(Err(error))).is_ok_and(|it| !test(&it));
        let index = self.steps.partition_point(|step| step.cut < self.first || fails(step.cut))?;
        failure.into_inner()?;
        Ok(self.steps.get(index)?.map(|(cut, _)| cut))
    }

    /// The steps of the cuts after one.
    pub(crate) fn after(&self, cut: Cut) -> io::Result<impl Iterator<Item = io::Result<Arc<Step>>>> {
        Ok((self.steps.count_through(cut)?..self.steps.count()).map(|index| self.step(index)))
    }

    fn make(&self, cut: Cut) -> io::Result<Arc<CutVector>> {
        if self.latest().is_some_and(|(latest, _)| cut >= latest) {
            return Ok(self.latest.clone());
        }
        let (last, step) = self.find(cut)?.expect("a cut that is known");
        let cached = &mut self.cache.borrow_mut()[step.cut.0 as usize % CACHED_VECTORS];
        if let Some((_, vector)) = cached.as_ref().filter(|(of, _)| *of == step.cut) {
            return Ok(vector.clone());
        }
        let mut vector = CutVector::default();
        (last - step.since_whole..=last).try_for_each(|index| self.step(index).map(|step| step.apply(&mut vector)))?;
        Ok(cached.insert((step.cut, Arc::new(vector))).1.clone())
    }

    /// The last step that is not after a cut, and its index.
    fn find(&self, cut: Cut) -> io::Result<Option<(usize, Arc<Step>)>> {
        self.steps.count_through(cut)?.checked_sub(1).map(|index| Ok((index, self.step(index)?))).transpose()
    }

    fn step(&self, index: usize) -> io::Result<Arc<Step>> {
        Ok(self.steps.get(index)?.expect("a step that is kept").1)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    /// Each moves one of some logs, and a cut is left out between them.
    fn steps(logs: usize, count: u64) -> impl Iterator<Item = Step> {
        (1..=count).map(move |number| Step {
            cut: Cut(2 * number),
            time: number,
            heads: vec![((number * number) as usize % logs, Head { position: Position(number), ..Head::default() })],
            stale: number.is_multiple_of(70).then(|| vec![SourceId(number as usize); number as usize % 3]),
            ..Step::default()
        })
    }

    #[test]
    fn it_gives_what_a_whole_vector_for_each_cut_would() {
        for logs in [1, 7, 300] {
            let (disk, mut history, mut plain) = (SimulatedDisk::new(0), CutHistory::new(), Vec::<CutVector>::new());
            for step in steps(logs, 3000) {
                let mut vector = plain.last().cloned().unwrap_or_default();
                step.apply(&mut vector);
                plain.push(vector);
                history.push(&disk, step);
            }
            for floor in [0, 2, 1001, 4000] {
                history.trim(Cut(floor)).unwrap();
                let first = (floor / 2 * 2).max(2);
                for cut in (first - 2..first + 200).chain(5900..6003) {
                    let expected = (first..=6000).contains(&cut).then(|| &plain[cut as usize / 2 - 1]);
                    assert_eq!(history.at(Cut(cut)).unwrap().as_deref(), expected, "{logs} {floor} {cut}");
                    let found = history.first_where(|vector| 2 * vector.time >= cut).unwrap();
                    assert_eq!(found, Some(Cut(cut.next_multiple_of(2).max(first))).filter(|_| cut <= 6000));
                }
            }
        }
    }

    #[test]
    fn a_cut_costs_a_few_heads_however_many_sources_there_are() {
        let (disk, mut history) = (SimulatedDisk::new(0), CutHistory::new());
        steps(2399, 10_000).for_each(|step| history.push(&disk, step));
        let heads: usize = history.after(Cut(0)).unwrap().map(|step| step.unwrap().heads.len()).sum();
        assert!(heads <= 10_000 * (2 + STEP_HEADS), "{heads}");
    }
}
