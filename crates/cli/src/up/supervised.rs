//! One node's process, across its restarts.
//!
//! A node must survive a crash at any moment, so it saves nothing as it stops: SIGKILL ends it, paused or not. The kernel
//! sends that too if `up` dies, as each node asks it to.

use std::{
    io,
    io::Write,
    mem,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::{
    node_process::{Launcher, NodeProcess},
    preflight::is_port_taken,
};
use crate::{Listing, data_dir::DataDir, node::IO_FAILURE};

/// A node that has run this long was not in a crash loop.
const STABLE_AFTER: Duration = Duration::from_secs(5);
/// This many deaths in a row are followed by an immediate restart. After that the backoff doubles, up to its maximum.
const IMMEDIATE_RESTARTS: u32 = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(3);
/// A port that is in use is tried again after this long, and given up once it has stayed so for the longer time.
const PORT_RETRY: Duration = Duration::from_millis(200);
const PORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A disk counts as failing for this long after a program or an evaluator has ended for it twice in a row.
const DISK_FAILING_FOR: Duration = Duration::from_secs(10);

pub struct Supervised {
    pub listing: Listing,
    pub process: Option<NodeProcess>,
    /// Whether that has been sent its configuration.
    is_configured: bool,
    /// When its process started or, if it has none, when the next one is due.
    pub start: Instant,
    deaths_in_a_row: u32,
    /// Whether its last process ended with [`IO_FAILURE`], and when it was last the second in a row to do so.
    has_failed_at_io: bool,
    failed_again_at: Option<Instant>,
    /// Since when it has been waiting for its port.
    port_taken_since: Option<Instant>,
}

impl Supervised {
    /// One that is due at this time.
    pub fn new(listing: Listing, start: Instant) -> Supervised {
        Supervised {
            listing,
            process: None,
            is_configured: false,
            start,
            deaths_in_a_row: 0,
            has_failed_at_io: false,
            failed_again_at: None,
            port_taken_since: None,
        }
    }

    /// Whether it has waited for its port for so long that it should get another.
    pub fn needs_port(&self) -> bool {
        self.port_taken_since.is_some_and(|at| at.elapsed() > PORT_TIMEOUT)
    }

    pub fn awaits_first_start(&self) -> bool {
        self.process.is_none() && self.deaths_in_a_row == 0 && self.port_taken_since.is_none()
    }

    pub fn keeps_failing_at_io(&self) -> bool {
        self.failed_again_at.is_some_and(|at| at.elapsed() < DISK_FAILING_FOR)
    }

    /// A configuration fits in a pipe, so this never waits. A process that has died meanwhile is noticed later.
    pub fn configure(&mut self, config: &[u8]) {
        if let Some(pipe) = self.process.as_mut().filter(|_| !self.is_configured).map(|it| &mut it.stdin) {
            self.is_configured = pipe.write_all(config).is_ok();
        }
    }

    /// Notices a death, and starts the node again if that is due. Says whether its process has changed.
    pub fn check_process(&mut self, launcher: &mut Launcher, data: &DataDir) -> Result<bool> {
        let before = self.listing.pid;
        if let Some(process) = &mut self.process
            && let Some(status) = process.try_wait()?
        {
            let has_failed_before = mem::replace(&mut self.has_failed_at_io, status.code() == Some(IO_FAILURE));
            self.failed_again_at = (has_failed_before && self.has_failed_at_io).then(Instant::now);
            self.schedule_restart(&status.to_string());
        }
        if self.process.is_none()
            && self.start <= Instant::now()
            && let Err(error) = self.spawn(launcher, data)
        {
            self.schedule_restart(&error.to_string());
        }
        Ok(self.listing.pid != before)
    }

    /// Has its process unpack the catalog again. One that has yet to be configured has yet to unpack any.
    pub fn announce_catalog(&mut self) {
        self.tell(b'\n');
    }

    /// Sends a byte to its process, and says whether it has one that is configured.
    pub fn tell(&mut self, byte: u8) -> bool {
        let pipe = self.process.as_mut().filter(|_| self.is_configured).map(|it| &mut it.stdin);
        pipe.is_some_and(|pipe| pipe.write_all(&[byte]).is_ok())
    }

    pub fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| matches!(process.try_wait(), Ok(None)))
    }

    fn schedule_restart(&mut self, reason: &str) {
        self.deaths_in_a_row = if self.start.elapsed() < STABLE_AFTER { self.deaths_in_a_row + 1 } else { 1 };
        let pause = backoff_after(self.deaths_in_a_row);
        tracing::warn!(node = self.listing.name, reason, ?pause, "a node has ended, and will be started again");
        self.process = None;
        self.listing.pid = None;
        self.start = Instant::now() + pause;
    }

    /// Starts its process, unless its port is in use. That also keeps it out of a folder that a killed process has yet to leave.
    pub fn spawn(&mut self, launcher: &mut Launcher, data: &DataDir) -> io::Result<()> {
        self.start = Instant::now();
        let Listing { name, host, port, .. } = &self.listing;
        if is_port_taken(host, *port) {
            if self.port_taken_since.is_none() {
                tracing::warn!(
                    node = name,
                    "port {port} is in use, and a node waits until it is free or is given another"
                );
            }
            self.port_taken_since.get_or_insert(self.start);
            self.start += PORT_RETRY;
            return Ok(());
        }
        self.port_taken_since = None;
        let process = launcher.start(&self.listing, data)?;
        self.listing.pid = Some(process.id());
        (self.process, self.is_configured) = (Some(process), false);
        Ok(())
    }
}

fn backoff_after(deaths_in_a_row: u32) -> Duration {
    let doubled = |times| MIN_BACKOFF.saturating_mul(2u32.saturating_pow(times)).min(MAX_BACKOFF);
    deaths_in_a_row.checked_sub(IMMEDIATE_RESTARTS + 1).map_or(Duration::ZERO, doubled)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crash_loop_is_slowed_down_and_never_stopped() {
        let pauses = [1, 3, 4, 5, 6, u32::MAX].map(|deaths| backoff_after(deaths).as_millis());
        assert_eq!(pauses, [0, 0, 100, 200, 400, 3000]);
    }
}
