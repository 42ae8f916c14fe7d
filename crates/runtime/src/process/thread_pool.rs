//! An unbounded thread pool for jobs. A job never waits for a thread: an fsync must not queue behind a tenant's runaway query.
//!
//! Each priority has threads of its own, because a thread may lower its priority but needs a privilege to raise it again.
//! With that, as root or under systemd's `LimitNICE`, the jobs that are running can be [hurried](ThreadPool::hurry).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use rustix::{
    process::{Pid, getpriority_process, setpriority_process},
    thread::gettid,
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
    threads: Vec<Pid>,
}

impl ThreadPool {
    pub(super) fn run(&mut self, work: Work) {
        let niceness = if self.is_background { BACKGROUND_NICENESS } else { 0 };
        let shared = self.by_niceness.entry(niceness).or_default();
        let mut queue = shared.lock();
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
                shared.lock().threads.push(gettid());
                work();
                while let Some(work) = shared.next() {
                    work();
                }
                shared.lock().threads.retain(|&thread| thread != gettid());
                if let Some(hook) = on_thread_exit {
                    hook();
                }
            });
        }
    }

    /// Gives the threads in the background the caller's priority, if the process may. They get no further jobs.
    pub(super) fn hurry(&mut self) {
        let (Some(shared), Ok(own)) = (self.by_niceness.remove(&BACKGROUND_NICENESS), getpriority_process(None)) else {
            return;
        };
        shared.lock().threads.iter().for_each(|&thread| _ = setpriority_process(Some(thread), own));
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no panic under the lock")
    }

    fn next(&self) -> Option<Work> {
        let mut queue = self.lock();
        queue.idle += 1;
        let waited = self.arrival.wait_timeout_while(queue, IDLE_TIMEOUT, |queue| queue.work.is_empty());
        let (mut queue, _) = waited.expect("no panic under the lock");
        queue.idle -= 1;
        queue.work.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_running_job_is_hurried_if_the_process_may_and_later_ones_are_not() {
        let niceness = || getpriority_process(None).unwrap();
        let (own, low) = (niceness(), (niceness() + BACKGROUND_NICENESS).min(19));
        let may = thread::spawn(move || setpriority_process(None, low).and(setpriority_process(None, own)).is_ok());
        let mut pool = ThreadPool { is_background: true, ..ThreadPool::default() };
        let ((ask, asked), (tell, told)) = (mpsc::channel(), mpsc::channel());
        let later = tell.clone();
        pool.run(Box::new(move || asked.iter().for_each(|()| tell.send(niceness()).unwrap())));
        let of_job = || ask.send(()).ok().and_then(|()| told.recv().ok());
        assert_eq!(of_job(), Some(low));
        pool.hurry();
        assert_eq!(of_job(), Some(if may.join().unwrap() { own } else { low }));
        drop(ask);
        pool.run(Box::new(move || later.send(niceness()).unwrap()));
        assert_eq!(told.recv(), Ok(low));
    }
}
