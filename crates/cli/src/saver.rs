//! Writes a file on a thread of its own, so that a disk which fails or hangs holds nothing else up for long.
//!
//! Only the latest value waits to be written. It is tried until that succeeds. The same serves to read from such a disk.

use std::{
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::Result;

/// For how long a disk is waited for, before the work goes on without it.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// A write that has failed is tried again after this long.
pub const SAVE_RETRY: Duration = Duration::from_secs(1);

/// One file's way to the disk. Its thread lasts as long as the process.
pub struct Saver<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    unsaved: Option<Arc<T>>,
    /// How many writes have ended, well or not.
    attempts: u64,
}

impl<T: Send + Sync + 'static> Saver<T> {
    pub fn start(write: impl Fn(&T) -> Result<()> + Send + 'static) -> io::Result<Arc<Saver<T>>> {
        let saver =
            Arc::new(Saver { state: Mutex::new(State { unsaved: None, attempts: 0 }), changed: Condvar::new() });
        let own = saver.clone();
        thread::Builder::new().name("saver".into()).spawn(move || own.run(write))?;
        Ok(saver)
    }

    /// Has a value written, and waits for the first attempt: not beyond [`DISK_TIMEOUT`], and not at all if the last value is unsaved.
    pub fn save(&self, value: T) {
        let mut state = self.lock();
        let (is_behind, attempts) = (state.unsaved.replace(Arc::new(value)).is_some(), state.attempts);
        self.changed.notify_all();
        if !is_behind {
            let waited = self.changed.wait_timeout_while(state, DISK_TIMEOUT, |state| state.attempts == attempts);
            if waited.expect("no thread panics").1.timed_out() {
                tracing::warn!(
                    "the disk has taken over {DISK_TIMEOUT:?} for a small file, and is no longer waited for"
                );
            }
        }
    }

    /// Has a value written, and does not wait.
    pub fn save_later(&self, value: T) {
        self.lock().unsaved = Some(Arc::new(value));
        self.changed.notify_all();
    }

    /// Whether the latest value has been written.
    pub fn is_saved(&self) -> bool {
        self.lock().unsaved.is_none()
    }

    fn run(&self, write: impl Fn(&T) -> Result<()>) {
        loop {
            let state = self.changed.wait_while(self.lock(), |state| state.unsaved.is_none());
            let value = state.expect("no thread panics").unsaved.clone().expect("it was waited for");
            let is_written = write(&value).inspect_err(|error| tracing::error!("{error:#}")).is_ok();
            let mut state = self.lock();
            state.attempts += 1;
            state.unsaved.take_if(|latest| is_written && Arc::ptr_eq(latest, &value));
            self.changed.notify_all();
            if !is_written {
                drop(self.changed.wait_timeout(state, SAVE_RETRY));
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("no thread panics")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_write_that_ends_late_does_not_count_for_a_later_value() {
        let ((began, has_begun), (end, may_end)) = (mpsc::channel(), mpsc::channel());
        let saver = Saver::start(move |&value: &u8| began.send(value).map(|()| may_end.recv().unwrap())?).unwrap();
        saver.save(1);
        assert_eq!(has_begun.recv(), Ok(1));
        [2, 3].into_iter().for_each(|value| saver.save(value));
        for outcome in [Ok(()), Err(anyhow::anyhow!("the disk is full"))] {
            end.send(outcome).unwrap();
            assert_eq!((has_begun.recv(), saver.is_saved()), (Ok(3), false));
        }
        end.send(Ok(())).unwrap();
        drop(saver.changed.wait_while(saver.lock(), |state| state.unsaved.is_some()));
    }
}
