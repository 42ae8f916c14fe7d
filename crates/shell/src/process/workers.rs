//! Threads for jobs. A job never waits for a thread: an fsync must not queue behind a tenant's runaway query.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex},
    thread,
    time::Duration,
};

/// A thread that has had no job for this long ends.
const LINGER: Duration = Duration::from_secs(1);

type Work = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct Workers {
    shared: Arc<Shared>,
    /// What a thread does before it ends.
    pub(super) last_chore: Option<fn()>,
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

impl Workers {
    pub(super) fn run(&self, work: Work) {
        let mut queue = self.shared.queue.lock().expect("no panic under the lock");
        if queue.work.len() < queue.idle {
            queue.work.push_back(work);
            drop(queue);
            self.shared.arrival.notify_one();
        } else {
            drop(queue);
            let (shared, last_chore) = (self.shared.clone(), self.last_chore);
            thread::spawn(move || {
                work();
                while let Some(work) = shared.next() {
                    work();
                }
                if let Some(chore) = last_chore {
                    chore();
                }
            });
        }
    }
}

impl Shared {
    fn next(&self) -> Option<Work> {
        let mut queue = self.queue.lock().expect("no panic under the lock");
        queue.idle += 1;
        let waited = self.arrival.wait_timeout_while(queue, LINGER, |queue| queue.work.is_empty());
        let (mut queue, _) = waited.expect("no panic under the lock");
        queue.idle -= 1;
        queue.work.pop_front()
    }
}
