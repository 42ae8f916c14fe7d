//! Samples a process's resident set size (RSS), to notice when it has stopped growing.
//!
//! Growth leaves free memory behind: the buffers of a load, and the smaller arrays that tables had before. An allocator
//! gives that back only in the course of further work, of which most processes have little. So it is asked to, once.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use crate::Instant;

/// The time between two samples.
const INTERVAL: Duration = Duration::from_secs(1);
/// A process has grown if it has gained this part of its size since the last sample.
const GROWTH_DIVISOR: u64 = 16;

/// The resident size of this process, over time.
#[derive(Default)]
pub(super) struct RssMonitor {
    /// Kept open, as finding the file costs more than reading it.
    statm: Option<File>,
    sampled: Option<Instant>,
    pages: u64,
    is_growing: bool,
}

impl RssMonitor {
    /// Whether growth has come to an end since the last call.
    pub(super) fn has_settled(&mut self, now: Instant) -> bool {
        if self.sampled.is_some_and(|sampled| now - sampled < INTERVAL) {
            return false;
        }
        self.sampled = Some(now);
        self.own_pages().is_some_and(|pages| self.record(pages))
    }

    fn record(&mut self, pages: u64) -> bool {
        let was_growing = self.is_growing;
        self.is_growing = pages > self.pages + self.pages / GROWTH_DIVISOR;
        self.pages = pages;
        was_growing && !self.is_growing
    }

    /// The resident pages that no file backs.
    fn own_pages(&mut self) -> Option<u64> {
        self.statm = self.statm.take().or_else(|| File::open("/proc/self/statm").ok());
        let mut line = [0; 128];
        let length = self.statm.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut numbers =
            str::from_utf8(&line[..length]).ok()?.split(' ').skip(1).map_while(|it| it.parse::<u64>().ok());
        numbers.next()?.checked_sub(numbers.next()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_settles_once_after_each_period_of_growth() {
        let mut monitor = RssMonitor::default();
        let sizes = [100, 200, 201, 150, 151, 152, 300, 250, 250];
        assert_eq!(Vec::from_iter(sizes.into_iter().filter(|&pages| monitor.record(pages))), [201, 250]);
        assert!((0..2).all(|_| monitor.own_pages().is_some_and(|pages| pages > 0)));
    }
}
