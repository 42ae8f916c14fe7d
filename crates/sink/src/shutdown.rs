//! How a sink ends on SIGINT or SIGTERM: it lets the event that is under way take effect, acknowledges it, and gives the lease up.
//!
//! Only an acknowledged cursor outlasts the retention. A target that was left one event ahead would need a snapshot after that.

use std::{
    io, process,
    sync::{Arc, Condvar, Mutex, MutexGuard, Weak},
    thread,
    time::Duration,
};

use cutwater_client::Acknowledger;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

/// An event that is under way has so long. Supervisors commonly kill after twice that.
const GRACE: Duration = Duration::from_secs(5);
const UNPOISONED: &str = "a panic ends the process";

#[derive(Default)]
pub(crate) struct Shutdown {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    is_ending: bool,
    is_applying: bool,
    acknowledger: Weak<Acknowledger>,
}

/// The end waits until this is dropped.
pub(crate) struct Delay<'a>(&'a Shutdown);

impl Shutdown {
    /// Starts the thread that awaits a signal, and ends the process.
    pub(crate) fn on_signal() -> io::Result<Arc<Shutdown>> {
        let (mut signals, shutdown) = (Signals::new([SIGINT, SIGTERM])?, Arc::new(Shutdown::default()));
        let shared = shutdown.clone();
        thread::spawn(move || {
            signals.forever().next();
            shared.state().is_ending = true;
            let waited = shared.changed.wait_timeout_while(shared.state(), GRACE, |state| state.is_applying);
            let (state, _) = waited.expect(UNPOISONED);
            state.acknowledger.upgrade().inspect(|acknowledger| acknowledger.finish());
            process::exit(0);
        });
        Ok(shutdown)
    }

    pub(crate) fn finish_with(&self, acknowledger: Weak<Acknowledger>) {
        self.state().acknowledger = acknowledger;
    }

    /// An event is about to be applied. After a signal, this never returns.
    pub(crate) fn delay(&self) -> Delay<'_> {
        self.changed.wait_while(self.state(), |state| state.is_ending).expect(UNPOISONED).is_applying = true;
        Delay(self)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }
}

impl Drop for Delay<'_> {
    fn drop(&mut self) {
        self.0.state().is_applying = false;
        self.0.changed.notify_all();
    }
}
