//! On a crowded host, a standby that nobody reads takes its turns at a low priority.
//!
//! Hundreds of standbys are woken by the same batch. At the usual priority they fill every run queue for tens of milliseconds, and a
//! cut waits behind them at each hop. They still get a tenth of any core that they share, so none starves.
//!
//! A thread needs a privilege to raise its priority again. So the role moves to a second thread, and back with the turn in which it is read.

use std::thread;

use super::{Process, thread_pool::lower_priority};
use crate::{Fatal, Role};

const NICENESS: i32 = 10;
/// As much as a main thread usually has. Little of it is ever touched.
const STACK_BYTES: usize = crate::mib(8);

impl Process {
    /// Drives a role until it stops, as [`Process::run`] does. If this is a standby [among many](Process::pin_among), it yields to the
    /// others for as long as it asks for its jobs to run [in the background](crate::Jobs::set_background).
    pub fn run_yielding(&mut self, role: &mut (dyn Role + Send)) -> Fatal {
        loop {
            if let Err(fatal) = if self.yields() { self.turns_on_another_thread(role) } else { self.turn(role) } {
                return self.stop(fatal);
            }
        }
    }

    fn yields(&self) -> bool {
        self.may_yield && self.thread_pool.is_background
    }

    fn turns_on_another_thread(&mut self, role: &mut (dyn Role + Send)) -> Result<(), Fatal> {
        // Each thread has an affinity of its own, so the role moves only between threads that may run anywhere.
        self.unpin();
        self.thread_pool.is_caller_yielding = true;
        let span = tracing::Span::current();
        let turns = || {
            let _named = span.enter();
            lower_priority(NICENESS);
            while self.yields() {
                self.turn(role)?;
            }
            self.unpin();
            Ok(())
        };
        let builder = thread::Builder::new().name("standby".into()).stack_size(STACK_BYTES);
        let ended = thread::scope(|scope| builder.spawn_scoped(scope, turns).map(|thread| thread.join()));
        self.thread_pool.is_caller_yielding = false;
        // Without room for a thread, it stays where it is.
        self.may_yield = ended.is_ok();
        ended.map_or(Ok(()), |joined| joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    }
}
