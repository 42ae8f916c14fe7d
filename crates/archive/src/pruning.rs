//! Deletes what only the times before `--keep` need.
//!
//! Those are times of the calendar, so a clock that is ahead could have all deleted. Time therefore counts only as far as both the
//! cluster's clock and this machine's have come, and a leap of the latter only once it has lasted. A machine may also
//! start under a wrong clock, so the first reading is reckoned from an earlier record and the steady time since.

use std::{
    thread::{self, JoinHandle},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;

use crate::{
    Archive,
    backups::{BACKUPS, BACKUPS_PER_KEEP},
    chain::Record,
    object::{Damage, PARTS},
};

/// It prunes at least this often, as a store that is full takes no backup until then.
const LONGEST_INTERVAL: Duration = Duration::from_mins(10);
/// A leap of the clock is believed after once to twice this.
const DOUBT: Duration = Duration::from_hours(1);
/// So many records span at least that.
const DOUBT_RECORDS: u64 = DOUBT.as_secs();

pub(crate) struct Pruner {
    keep: Duration,
    /// Two readings of this machine's clock, the earlier first.
    readings: [(Duration, Instant); 2],
    /// Whether the first of those has been checked against the archive.
    is_checked: bool,
    /// When the last job began.
    began: Option<Instant>,
    job: Option<JoinHandle<()>>,
}

fn read_clock() -> (Duration, Instant) {
    (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now())
}

impl Pruner {
    pub(crate) fn new(keep: Duration) -> Pruner {
        Pruner { keep, readings: [read_clock(); 2], is_checked: false, began: None, job: None }
    }

    /// Before it first prunes, it must see the chain's last record and the cluster's steady time.
    pub(crate) fn check_clock(&mut self, archive: &Archive, last: &Record, steady: u64) -> Result<()> {
        if self.is_checked {
            return Ok(());
        }
        let earlier = match archive.header(last.number.saturating_sub(DOUBT_RECORDS).max(archive.first_kept()?)) {
            Ok(object) => object.header,
            Err(error) => error.downcast::<Damage>().map(|_| last.clone())?,
        };
        let reckoned = Duration::from_millis(earlier.last.time + steady.saturating_sub(earlier.steady()));
        (self.readings[0], self.is_checked) = ((reckoned, Instant::now()), true);
        Ok(())
    }

    /// Waits for the job, if there is one.
    pub(crate) fn finish(&mut self) {
        self.job.take().into_iter().for_each(|job| job.join().expect("pruning does not panic"));
    }

    /// There is another backup, so it is due at once.
    pub(crate) fn hasten(&mut self) {
        self.began = None;
    }

    /// Begins to prune if that is due, given the time of a late cut.
    pub(crate) fn poll(&mut self, archive: &Archive, time: u64) {
        let interval = LONGEST_INTERVAL.min(self.keep / BACKUPS_PER_KEEP);
        if self.began.is_some_and(|it| it.elapsed() < interval) || self.job.as_ref().is_some_and(|it| !it.is_finished())
        {
            return;
        }
        let reading = read_clock();
        if self.readings[1].1.elapsed() >= DOUBT {
            self.readings = [self.readings[1], reading];
        }
        let own = self.readings.iter().map(|(time, then)| *time + then.elapsed()).fold(reading.0, Duration::min);
        let oldest = own.min(Duration::from_millis(time)).saturating_sub(self.keep).as_millis() as u64;
        let archive = archive.clone();
        let prune =
            move || archive.prune(oldest).unwrap_or_else(|error| tracing::warn!("pruning has failed: {error:#}"));
        (self.began, self.job) = (Some(reading.1), Some(thread::spawn(prune)));
    }
}

impl Archive {
    /// Deletes what is before the latest whole backup up to a time. If that is interrupted, the next does the rest.
    fn prune(&self, time: u64) -> Result<()> {
        let backups = self.backups()?;
        for &backup in backups[..backups.iter().take_while(|it| it.time <= time).count()].iter().rev() {
            if self.whole_backup(backup)?.is_ok() {
                return self.delete_before(backup.record);
            }
        }
        Ok(())
    }

    /// Only records must wait for the mark, for which a full store has no room until the rest is gone.
    fn delete_before(&self, first: u64) -> Result<()> {
        self.store.delete_numbered(BACKUPS, |record| record < first)?;
        self.store.delete_numbered(PARTS, |record| record < first)?;
        self.mark_pruned(first)?;
        self.delete_records(first)
    }
}
