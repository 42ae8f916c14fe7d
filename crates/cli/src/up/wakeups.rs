//! All that `up`'s main thread waits for, in one queue: signals, and the news of the host's role.

use std::{
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use cutwater_membership::{Known, Origin};
use cutwater_runtime::Fatal;
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};

pub enum Wakeup {
    Signal(i32),
    Catalog(Known, Origin),
    /// The host's role has ended.
    Stopped(Fatal),
}

/// The error by which SIGINT and SIGTERM end `up`, which is no failure.
#[derive(Debug, thiserror::Error)]
#[error("told to stop")]
pub struct Interrupted;

pub struct Wakeups {
    pub sender: Sender<Wakeup>,
    receiver: Receiver<Wakeup>,
}

impl Wakeups {
    /// Takes the signals that this process gets from now on.
    pub fn listen() -> Result<Wakeups> {
        let mut signals = Signals::new([SIGCHLD, SIGINT, SIGTERM]).context("cannot listen for signals")?;
        let (sender, receiver) = mpsc::channel();
        let own = sender.clone();
        thread::spawn(move || signals.forever().try_for_each(|signal| own.send(Wakeup::Signal(signal)).map_err(drop)));
        Ok(Wakeups { sender, receiver })
    }

    /// Waits until a catalog comes.
    pub fn wait_for_catalog(&self) -> Result<(Known, Origin)> {
        loop {
            if let Some(news) = self.wait(Duration::MAX)? {
                return Ok(news);
            }
        }
    }

    /// Waits at most so long for anything, and takes all that has come. Gives the latest catalog among that.
    pub fn wait(&self, timeout: Duration) -> Result<Option<(Known, Origin)>> {
        let mut latest = None;
        for wakeup in self.receiver.recv_timeout(timeout).into_iter().chain(self.receiver.try_iter()) {
            match wakeup {
                Wakeup::Signal(SIGCHLD) => {}
                Wakeup::Signal(_) => return Err(Interrupted.into()),
                Wakeup::Catalog(known, origin) => latest = Some((known, origin)),
                Wakeup::Stopped(why) => return Err(why).context("cannot follow the catalog"),
            }
        }
        Ok(latest)
    }
}
