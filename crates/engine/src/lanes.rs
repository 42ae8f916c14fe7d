//! Spreads the part of a large task that only reads over a few threads.
//!
//! A task is a list of things to do. Its first turn is taken in place, and most tasks end within it. What is left then
//! is divided into lanes, which take their turns side by side. Between two turns, the caller applies what they found.
//!
//! The lanes, their turns and the order of their results depend on the task alone, never on the threads. A turn is of
//! limited size, so what waits to be applied is too.

use std::{
    ops::Range,
    sync::{LazyLock, Mutex},
    thread,
};

use smallvec::{SmallVec, smallvec};

/// With more, what the caller does between the turns would take nearly all of the time.
pub(crate) const LANES: usize = 6;
/// The work of a turn: a few milliseconds, against less than one to start and join the threads.
const TURN_WORK: usize = 256 << 10;
/// How many bytes of rows are encoded or decoded in the time of a unit of work.
const ROW_BYTES_PER_WORK: usize = 3;

static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
/// Held by the one task of this process that has threads. Any other takes all of its turns itself.
static THREADS: Mutex<()> = Mutex::new(());

/// How large tasks are divided. It changes no result, but for the order of rows.
#[derive(Clone, Copy, Debug)]
pub struct Grain {
    /// The work of a turn, which is at least 1.
    pub work: usize,
    /// How many threads may take turns at once, which is at least 1.
    pub threads: usize,
}

impl Default for Grain {
    fn default() -> Grain {
        Grain { work: TURN_WORK, threads: *CORES }
    }
}

impl Grain {
    /// How many bytes of rows are encoded or decoded in a turn.
    pub(crate) fn bytes(self) -> usize {
        ROW_BYTES_PER_WORK * self.work
    }
}

/// The places in a list that have yet to be done. A turn moves the start of its lane past those that it does.
#[derive(Default)]
pub(crate) struct Lanes {
    /// None is empty.
    left: SmallVec<[Range<usize>; 1]>,
    is_large: bool,
}

impl Lanes {
    /// A list of this length.
    pub fn new(length: usize) -> Lanes {
        Lanes { left: (length > 0).then_some(0..length).into_iter().collect(), is_large: false }
    }

    /// One that is known to need more than a turn.
    pub fn large(length: usize) -> Lanes {
        Lanes { is_large: true, ..Lanes::new(length) }
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// Has the first lane take a turn.
    #[inline]
    pub fn turn_here<T>(&mut self, turn: impl FnOnce(&mut Range<usize>) -> T) -> T {
        let result = turn(&mut self.left[0]);
        self.left.retain(|lane| lane.start < lane.end);
        self.is_large = true;
        result
    }

    /// Has every lane take a turn.
    pub fn turn<T: Send>(&mut self, grain: Grain, turn: impl Fn(&mut Range<usize>) -> T + Sync) -> SmallVec<[T; 1]> {
        if !self.is_large {
            return smallvec![self.turn_here(turn)];
        }
        self.divide();
        let lanes = std::mem::take(&mut self.left).into_vec();
        let (results, left) = side_by_side(grain, lanes, |mut lane| (turn(&mut lane), lane)).into_iter().unzip();
        self.left = left;
        self.left.retain(|lane| lane.start < lane.end);
        results
    }

    /// Fills the places of lanes that have ended, with halves of the longest.
    fn divide(&mut self) {
        let (length, lanes) = (self.left.iter().map(Range::len).sum::<usize>(), self.left.len());
        if let [only] = &self.left[..] {
            let (Range { start, end }, step) = (only.clone(), length.div_ceil(LANES));
            self.left = (start..end).step_by(step).map(|start| start..end.min(start + step)).collect();
            return;
        }
        for _ in lanes..LANES.min(length) {
            let longest = self.left.iter_mut().max_by_key(|lane| lane.len()).expect("a lane");
            let half = longest.start + longest.len() / 2..longest.end;
            longest.end = half.start;
            self.left.push(half);
        }
    }
}

/// Does some tasks, at once if threads are to be had, and returns their results in order.
pub(crate) fn side_by_side<T: Send, R: Send>(grain: Grain, mut tasks: Vec<T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
    let threads = THREADS.try_lock();
    let share = tasks.len().div_ceil(if threads.is_ok() { grain.threads } else { 1 });
    let run = |tasks: Vec<T>| Vec::from_iter(tasks.into_iter().map(&work));
    thread::scope(|scope| {
        let mut others = Vec::new();
        while tasks.len() > share {
            let last = tasks.split_off(tasks.len() - share);
            others.push(scope.spawn(|| run(last)));
        }
        let others = others.into_iter().rev().flat_map(|other| other.join().expect("a task that does not panic"));
        run(tasks).into_iter().chain(others).collect()
    })
}
