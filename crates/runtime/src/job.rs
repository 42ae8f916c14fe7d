//! Slow work, such as an fsync or a compaction, moved off a role's thread.

use std::sync::mpsc;

use crate::Jobs;

/// The result of work on another thread. Jobs never wait for one another, so a role limits how many it starts.
#[derive(Debug)]
pub struct Job<T>(mpsc::Receiver<T>);

impl<T: Send + 'static> Job<T> {
    /// Starts the work. The role is polled once it has finished.
    pub fn start(jobs: &mut dyn Jobs, work: impl FnOnce() -> T + Send + 'static) -> Self {
        Job::spawned_by(|work| jobs.spawn(work), work)
    }

    /// The same at a low priority, for work that nobody waits for.
    pub fn start_in_background(jobs: &mut dyn Jobs, work: impl FnOnce() -> T + Send + 'static) -> Self {
        Job::spawned_by(|work| jobs.spawn_in_background(work), work)
    }

    fn spawned_by(spawn: impl FnOnce(Box<dyn FnOnce() + Send>), work: impl FnOnce() -> T + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::sync_channel(1);
        // The role may have dropped the job, and then wants no result.
        spawn(Box::new(move || drop(sender.send(work()))));
        Job(receiver)
    }

    /// The result, once, when the work has finished.
    pub fn finished(&mut self) -> Option<T> {
        self.0.try_recv().ok()
    }
}
