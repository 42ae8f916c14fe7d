//! Runs independent tasks side by side, such as the queries of one tenant.
//!
//! How a task is divided, and the order of the results, depend on the task alone, never on the threads.

mod pool;

use std::{
    sync::{Arc, Mutex},
    thread,
};

use rayon::ThreadPool;

pub use self::pool::is_in_background;
use crate::table::words::BATCH_ROWS;

/// The most threads that a task can use.
const MAX_THREADS: usize = 16;
/// The work of a *morsel*, the least that is worth a thread: about a millisecond, against some tens of microseconds to wake one.
const MORSEL_WORK: usize = 128 << 10;
/// About what it costs to find or make a row in a table, in units of work.
const ROW_WORK: usize = 8;

/// Threads count so many morsels of rows at once.
pub const BULK_MORSELS: usize = 32;
/// In a phase of a step that has woken the threads already, so many rows are worth one.
const BULK_ROWS: usize = 4 << 10;

/// A batch is charged only once it is made. So a morsel has no more than a unit of work for so many bytes of a budget.
const BUDGET_BYTES_PER_WORK: u64 = 8 << 10;
/// A small budget makes morsels no smaller than this.
const MIN_MORSEL_WORK: usize = 1 << 10;

/// How large tasks are divided. It changes no result, but for the order of rows.
#[derive(Clone, Copy, Debug)]
pub struct Parallelism {
    /// The work of a morsel, which is at least 1.
    pub work: usize,
    /// About how many threads may run at once, which is at least 1.
    pub threads: usize,
}

impl Default for Parallelism {
    fn default() -> Parallelism {
        Parallelism::new(MORSEL_WORK)
    }
}

impl Parallelism {
    /// Morsels of this much work. They run on threads if the host has cores, unless they are too small to be worth
    /// waking one.
    pub fn new(work: usize) -> Parallelism {
        Parallelism { work, threads: if work >= MORSEL_WORK / MAX_THREADS { pool::threads() } else { 1 } }
    }

    /// The same, with batches that are a small part of so much memory.
    pub fn within(self, bytes: u64) -> Parallelism {
        let work = ((bytes / BUDGET_BYTES_PER_WORK) as usize).max(MIN_MORSEL_WORK);
        if work < self.work { Parallelism::new(work).with_at_most(self.threads) } else { self }
    }

    /// How many rows are counted in a morsel. Fewer are not worth dividing.
    #[inline]
    pub fn rows(self) -> usize {
        self.work.div_ceil(ROW_WORK)
    }

    /// The most rows of a batch.
    #[inline]
    pub fn batch_rows(self) -> usize {
        self.rows().min(BATCH_ROWS)
    }

    /// The same, with no more threads than `rows` rows are worth. Waking a thread costs as much as a few thousand rows.
    pub fn for_rows(self, rows: usize) -> Parallelism {
        self.with_at_most(2 * rows / self.rows())
    }

    /// The same for one of many phases, which follow closely on one another.
    pub fn for_bulk(self, rows: usize) -> Parallelism {
        self.with_at_most(rows / BULK_ROWS)
    }

    /// The same, with at most `threads` threads, but at least one.
    pub fn with_at_most(self, threads: usize) -> Parallelism {
        Parallelism { threads: self.threads.min(threads).max(1), ..self }
    }

    /// The same, with no more threads than the host has cores to spare for the caller.
    pub fn on_spare_cores(self) -> Parallelism {
        if self.threads > 1 { self.with_at_most(pool::spare_cores()) } else { self }
    }

    fn pool(self) -> Option<Arc<ThreadPool>> {
        if self.threads > 1 { pool::get() } else { None }
    }
}

/// Does some tasks, at once if there are threads, and returns their results in order.
///
/// The calling thread begins at once, and each other takes a task only once it has woken. So on a busy host few tasks wait for a core.
pub fn parallel_map<T: Send, R: Send>(
    parallelism: Parallelism,
    tasks: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let tasks = Vec::from_iter(tasks);
    let parallelism = parallelism.with_at_most(tasks.len());
    let Some(pool) = parallelism.pool() else { return tasks.into_iter().map(work).collect() };
    map_from_queue(tasks, work, |run| {
        pool.in_place_scope(|scope| {
            (1..parallelism.threads).for_each(|_| scope.spawn(|_| run()));
            run();
        })
    })
}

/// The same for tasks that may take long, on the calling thread and others that end with the call.
pub fn map_on_new_threads<T: Send, R: Send>(
    parallelism: Parallelism,
    tasks: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let tasks = Vec::from_iter(tasks);
    let threads = parallelism.with_at_most(tasks.len()).threads;
    map_from_queue(tasks, work, |run| {
        thread::scope(|scope| {
            // If the host refuses a thread, the others do its part.
            (1..threads).for_each(|_| _ = thread::Builder::new().name("engine".into()).spawn_scoped(scope, run));
            run();
        })
    })
}

/// `on_threads` is to call its argument on any number of threads. Each then takes tasks until none is left.
fn map_from_queue<T: Send, R: Send>(
    tasks: Vec<T>,
    work: impl Fn(T) -> R + Sync,
    on_threads: impl FnOnce(&(dyn Fn() + Sync)),
) -> Vec<R> {
    let mut results = Vec::from_iter(tasks.iter().map(|_| None));
    let queue = Mutex::new(tasks.into_iter().zip(&mut results));
    let next = || queue.lock().expect("no panic under the lock").next();
    on_threads(&|| std::iter::from_fn(next).for_each(|(task, result)| *result = Some(work(task))));
    drop(queue);
    results.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn tasks_run_at_once_and_their_results_come_in_order() {
        let (parallelism, barrier) = (Parallelism { threads: 2, ..Parallelism::default() }, Barrier::new(2));
        assert_eq!(parallel_map(parallelism, 0..6, |task| (barrier.wait(), task).1), [0, 1, 2, 3, 4, 5]);
    }
}
