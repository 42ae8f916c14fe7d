//! Morsel-driven parallelism for large tasks (Leis, Boncz, Kemper and Neumann, 2014), made deterministic.
//!
//! A task is a list of items, and a *morsel* is a bounded amount of work on it. The first morsel runs on the calling
//! thread, and most tasks end within it. If much is left, it is divided into *partitions*, each of which runs one
//! morsel in parallel with the others. Then the caller applies their results, and the next morsels run.
//!
//! Unlike in the paper, no thread takes morsels from a shared queue: the partitions, their morsels and the order of the
//! results depend on the task alone, never on the threads. A morsel is bounded, so the results that wait to be applied
//! are too.

mod pool;

use std::{
    iter::repeat_n,
    ops::Range,
    sync::{Arc, Mutex},
    thread,
};

use rayon::{ThreadPool, prelude::*};
use smallvec::{SmallVec, smallvec};

/// Into how many parts a task is divided, and so the most threads that it can use.
pub const PARTITIONS: usize = 16;
/// The work of a morsel: a millisecond or two, against some tens of microseconds to wake the threads.
const MORSEL_WORK: usize = 128 << 10;
/// A task stays on the calling thread while the rest of it is estimated at fewer morsels than this.
const MIN_PARALLEL_MORSELS: usize = 3;
/// Of tasks that run side by side, one is divided too if it is more than all divided by this, and more than so many morsels.
const LARGE_SHARE: usize = 4;
const LARGE_MORSELS: usize = 4;
/// How many bytes of rows are encoded or decoded in the time of a unit of work.
const ROW_BYTES_PER_WORK: usize = 6;
/// About what it costs to find or make a row in a table, in units of work.
const ROW_WORK: usize = 8;
/// The least memory that is worth a thread to fill.
const FILLED_BYTES: usize = 256 << 10;

/// The results of all partitions' morsels take at most a sixth of this many bytes for each unit of a morsel's work.
const BUDGET_BYTES_PER_WORK: u64 = 8 << 10;
/// A small budget makes morsels no smaller than this.
const MIN_MORSEL_WORK: usize = 1 << 10;

/// A list for each partition.
pub(crate) type Buckets<T> = [Vec<T>; PARTITIONS];

/// How large tasks are divided. It changes no result, but for the order of rows.
#[derive(Clone, Copy, Debug)]
pub struct Parallelism {
    /// The work of a morsel, which is at least 1.
    pub work: usize,
    /// About how many threads may run morsels at once, which is at least 1.
    pub threads: usize,
}

impl Default for Parallelism {
    fn default() -> Parallelism {
        Parallelism::new(MORSEL_WORK)
    }
}

impl Parallelism {
    /// No task is large. Only for those that buffer nothing.
    pub const UNDIVIDED: Parallelism = Parallelism { work: usize::MAX / 64, threads: 1 };

    /// Morsels of this much work. They run on threads if the host has cores, unless they are too small to be worth
    /// waking one.
    pub fn new(work: usize) -> Parallelism {
        Parallelism { work, threads: if work >= MORSEL_WORK / PARTITIONS { pool::threads() } else { 1 } }
    }

    /// The same, with morsels whose results are a small part of so much memory. They are charged only once applied.
    pub fn within(self, bytes: u64) -> Parallelism {
        let work = ((bytes / BUDGET_BYTES_PER_WORK) as usize).max(MIN_MORSEL_WORK);
        if work < self.work { Parallelism::new(work).with_at_most(self.threads) } else { self }
    }

    /// How many bytes of rows are encoded or decoded in a morsel.
    pub(crate) fn bytes(self) -> usize {
        ROW_BYTES_PER_WORK * self.work
    }

    /// How many rows are counted in a morsel. Fewer are not worth dividing.
    #[inline]
    pub fn rows(self) -> usize {
        self.work.div_ceil(ROW_WORK)
    }

    /// The same, with no more threads than `rows` rows are worth. Waking a thread costs as much as a few thousand rows.
    pub fn for_rows(self, rows: usize) -> Parallelism {
        self.with_at_most(2 * rows / self.rows())
    }

    /// The same for a `part` of a `whole`, whose other parts run at the same time.
    pub fn for_share(self, part: usize, whole: usize) -> Parallelism {
        self.with_at_most(if self.is_worth_dividing(part, whole) { self.threads } else { 1 })
    }

    /// Whether so many rows would keep one thread busy long after others have finished the rest of the whole.
    pub fn is_worth_dividing(self, part: usize, whole: usize) -> bool {
        part > (whole / LARGE_SHARE).max(LARGE_MORSELS * self.rows())
    }

    /// The same, with at most `threads` threads, but at least one.
    pub fn with_at_most(self, threads: usize) -> Parallelism {
        Parallelism { threads: self.threads.min(threads).max(1), ..self }
    }

    /// Runs a short sequence of parallel phases from one of the pool's threads. That one does whatever the others have
    /// not taken, so on a busy host the phases do not each wait for threads to be woken.
    pub(crate) fn in_pool<R: Send>(self, phases: impl FnOnce() -> R + Send) -> R {
        match self.pool() {
            Some(pool) => pool.install(phases),
            None => phases(),
        }
    }

    fn pool(self) -> Option<Arc<ThreadPool>> {
        if self.threads > 1 { pool::get() } else { None }
    }
}

/// The ranges of a list that have yet to be processed. A morsel advances the start of its partition.
#[derive(Default)]
pub struct Partitions {
    /// None is empty.
    left: SmallVec<[Range<usize>; 1]>,
    is_large: bool,
}

impl Partitions {
    /// A list of this length.
    pub fn new(length: usize) -> Partitions {
        Partitions { left: (length > 0).then_some(0..length).into_iter().collect(), is_large: false }
    }

    /// One that is known to need more than a morsel.
    pub fn large(length: usize) -> Partitions {
        Partitions { is_large: true, ..Partitions::new(length) }
    }

    /// A list of rows. If they are many, it needs more than a morsel however little each takes.
    #[inline]
    pub fn of_rows(length: usize, parallelism: Parallelism) -> Partitions {
        Partitions { is_large: length > 2 * parallelism.rows(), ..Partitions::new(length) }
    }

    /// Whether nothing is left to do.
    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    /// Whether it is divided at all.
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// Runs a morsel of the first partition on the calling thread.
    #[inline]
    pub fn run_morsel<T>(&mut self, morsel: impl FnOnce(&mut Range<usize>) -> T) -> T {
        let start = self.left[0].start;
        let result = morsel(&mut self.left[0]);
        self.is_large |= self.left[0].len() >= MIN_PARALLEL_MORSELS * (self.left[0].start - start);
        self.left.retain(|partition| partition.start < partition.end);
        result
    }

    /// Runs a morsel of every partition.
    pub fn run_morsels<T: Send>(
        &mut self,
        parallelism: Parallelism,
        morsel: impl Fn(&mut Range<usize>) -> T + Sync,
    ) -> SmallVec<[T; 1]> {
        if !self.is_large {
            return smallvec![self.run_morsel(morsel)];
        }
        self.divide();
        let partitions = std::mem::take(&mut self.left).into_vec();
        let (results, left) =
            parallel_map(parallelism, partitions, |mut partition| (morsel(&mut partition), partition))
                .into_iter()
                .unzip();
        self.left = left;
        self.left.retain(|partition| partition.start < partition.end);
        results
    }

    /// Replaces the partitions that are finished, by halving the longest.
    fn divide(&mut self) {
        let (length, partitions) = (self.left.iter().map(Range::len).sum::<usize>(), self.left.len());
        if let [only] = &self.left[..] {
            let (Range { start, end }, step) = (only.clone(), length.div_ceil(PARTITIONS));
            self.left = (start..end).step_by(step).map(|start| start..end.min(start + step)).collect();
            return;
        }
        for _ in partitions..PARTITIONS.min(length) {
            let longest = self.left.iter_mut().max_by_key(|partition| partition.len()).expect("a partition");
            let half = longest.start + longest.len() / 2..longest.end;
            longest.end = half.start;
            self.left.push(half);
        }
    }
}

/// Does some tasks, at once if there are threads, and returns their results in order.
pub fn parallel_map<T: Send, R: Send>(
    parallelism: Parallelism,
    tasks: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let tasks = Vec::from_iter(tasks);
    let Some(pool) = parallelism.with_at_most(tasks.len()).pool() else {
        return tasks.into_iter().map(work).collect();
    };
    let share = if parallelism.threads < pool::threads() { (tasks.len() / parallelism.threads).max(1) } else { 1 };
    pool.install(|| tasks.into_par_iter().with_min_len(share).with_max_len(share).map(&work).collect())
}

/// The same for tasks that may take long, on the calling thread and others that end with the call.
pub fn map_on_new_threads<T: Send, R: Send>(
    parallelism: Parallelism,
    tasks: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let tasks = Vec::from_iter(tasks);
    let mut results = Vec::from_iter(tasks.iter().map(|_| None));
    let threads = parallelism.with_at_most(tasks.len()).threads;
    let queue = Mutex::new(tasks.into_iter().zip(&mut results));
    let next = || queue.lock().expect("no panic under the lock").next();
    let run = || std::iter::from_fn(next).for_each(|(task, result)| *result = Some(work(task)));
    thread::scope(|scope| {
        // If the host refuses a thread, the others do its part.
        (1..threads).for_each(|_| _ = thread::Builder::new().name("engine".into()).spawn_scoped(scope, run));
        run();
    });
    drop(queue);
    results.into_iter().flatten().collect()
}

/// Appends zeros. Most of the cost is in page faults, which threads can take side by side.
pub(crate) fn extend_with_zeros<T: Default + Clone + Send>(parallelism: Parallelism, list: &mut Vec<T>, count: usize) {
    if let Some(pool) = parallelism.with_at_most(count * size_of::<T>() / FILLED_BYTES).pool() {
        pool.install(|| {
            list.par_extend(rayon::iter::repeat_n(T::default(), count).with_min_len(FILLED_BYTES / size_of::<T>()))
        });
    } else {
        list.extend(repeat_n(T::default(), count));
    }
}

/// A copy of a list, with this capacity.
pub(crate) fn copy_with_capacity<T: Copy + Send + Sync>(
    parallelism: Parallelism,
    list: &[T],
    capacity: usize,
) -> Vec<T> {
    let mut copy = Vec::with_capacity(capacity);
    if let Some(pool) = parallelism.with_at_most(size_of_val(list) / FILLED_BYTES).pool() {
        pool.install(|| copy.par_extend(list.par_iter().copied().with_min_len(FILLED_BYTES / size_of::<T>())));
    } else {
        copy.extend_from_slice(list);
    }
    copy
}
