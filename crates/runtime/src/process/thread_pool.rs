//! An unbounded thread pool for jobs. A job never waits for a thread: an fsync must not queue behind a tenant's runaway query.
//!
//! Each priority has threads of its own, because a thread may lower its priority but needs a privilege to raise it again.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Condvar, Mutex},
    thread,
    time::Duration,
};

/// A thread that has had no job for this long ends.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The niceness of a job in the background. Of a core that it shares, a thread gets a third as much for each five.
const BACKGROUND_NICENESS: i32 = 13;

type Work = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct ThreadPool {
    by_niceness: BTreeMap<i32, Arc<Shared>>,
    pub(super) is_background: bool,
    /// What a thread does before it ends.
    pub(super) on_thread_exit: Option<fn()>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    arrival: Condvar,
}

/// There is never more work than there are idle threads.
#[derive(Default)]
struct Queue {
    work: VecDeque<Work>,
    idle: usize,
}

impl ThreadPool {
    pub(super) fn run(&mut self, work: Work) {
        let niceness = if self.is_background { BACKGROUND_NICENESS } else { 0 };
        let shared = self.by_niceness.entry(niceness).or_default();
        let mut queue = shared.queue.lock().expect("no panic under the lock");
        if queue.work.len() < queue.idle {
            queue.work.push_back(work);
            drop(queue);
            shared.arrival.notify_one();
        } else {
            drop(queue);
            let (shared, on_thread_exit) = (shared.clone(), self.on_thread_exit);
            thread::spawn(move || {
                // On Linux this concerns the calling thread, and those that it starts.
                _ = rustix::process::nice(niceness);
                work();
                while let Some(work) = shared.next() {
                    work();
                }
                if let Some(hook) = on_thread_exit {
                    hook();
                }
            });
        }
    }
}

impl Shared {
    fn next(&self) -> Option<Work> {
        let mut queue = self.queue.lock().expect("no panic under the lock");
        queue.idle += 1;
        let waited = self.arrival.wait_timeout_while(queue, IDLE_TIMEOUT, |queue| queue.work.is_empty());
        let (mut queue, _) = waited.expect("no panic under the lock");
        queue.idle -= 1;
        queue.work.pop_front()
    }
}
