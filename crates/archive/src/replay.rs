//! Makes the logs of a past time, from the latest backup before it and the records since; and restores them.
//!
//! A time that the archive does not cover is an error, and so is any damage on the way to it. Each names the last good time.
//! What is pruned while it is being read is no damage.

use std::{
    io::{BufReader, BufWriter, Write},
    path::Path,
    sync::Arc,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cutwater_log::Replayer;
use cutwater_protocol::{format_time, log::archive::SpanPage};
use cutwater_runtime::{encode, process::FileDisk};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Archive, Moment,
    backups::Listed,
    chain::{Head, Kind, Record, remember},
    cluster::read_segment,
    object::{Damage, Object, Writer},
    store::StoreError,
};

/// A restore is begun so often if what it reads is pruned.
const ATTEMPTS: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("{0} has been pruned of what was being read. Try again, if need be with a later time or a longer `--keep`")]
struct Pruned(String);

/// A bar on standard error, if that is a terminal.
fn progress(what: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {bar:30} {percent}%").expect("a template that is well formed");
    ProgressBar::new(length).with_style(style).with_message(what).with_finish(ProgressFinish::AndClear)
}

/// The pages of a record's body.
pub(crate) type Segment<'a> = &'a mut dyn Iterator<Item = std::io::Result<SpanPage>>;

/// What a replay is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Backup,
    /// The sources' rows at exactly its cut, even within a batch.
    Rows,
    /// Those, and the transactions since the backup.
    Writers,
}

/// The logs at one cut of a run.
pub(crate) struct Replay<'a> {
    archive: &'a Archive,
    pub(crate) logs: Replayer,
    /// The last record that has no later cut.
    passed: Record,
    /// The last time that two records have had, as the clocks were set back.
    stood_at: Option<u64>,
}

impl<'a> Replay<'a> {
    fn load(archive: &'a Archive, backup: Listed, scratch: &Path) -> Result<Replay<'a>> {
        let object = archive.backup(backup)?;
        let body = progress("reading a backup", object.body.bytes).wrap_read(object.read(&archive.store)?);
        if scratch.exists() {
            std::fs::remove_dir_all(scratch)?;
        }
        let logs = Replayer::load(BufReader::new(body), Arc::new(FileDisk::open(scratch)?))?;
        ensure!(logs.point() == object.header.point, Damage::of(&object.name, "is of another cut than it says"));
        Ok(Replay { archive, logs, passed: object.header.after, stood_at: None })
    }

    /// What names its cut even if the archive has no later one. A time does not if it stands, or has yet to come: later cuts have it too.
    pub(crate) fn moment(&self) -> Moment {
        let point = self.logs.point();
        let is_ahead = UNIX_EPOCH.elapsed().is_ok_and(|now| now.as_millis() < point.time.into());
        Moment { time: point.time, cut: (is_ahead || self.stood_at == Some(point.time)).then_some(point.cut) }
    }

    fn is_at(&self, time: Option<Moment>) -> bool {
        time.is_some_and(|it| it == self.moment() || it == self.logs.point().into())
    }

    /// Goes on to the last cut at or before a time, or without one to the head. Returns whether the archive is known to reach the time.
    pub(crate) fn advance(&mut self, time: Option<Moment>, head: &Head) -> Result<bool> {
        let limit = Moment::limit(time);
        self.read(time, head, |logs, segment| Ok(logs.advance(segment, limit)?))
    }

    /// The same, by a function that takes a segment and returns whether it has left cuts out.
    pub(crate) fn read(
        &mut self,
        time: Option<Moment>,
        head: &Head,
        mut take: impl FnMut(&mut Replayer, Segment) -> Result<bool>,
    ) -> Result<bool> {
        let began = self.logs.point().time;
        let bar = progress("replaying cuts", Moment::limit(time).0.min(head.record.last.time).saturating_sub(began));
        for object in self.archive.records(self.passed.number + 1..=head.number) {
            let (good, moment) = (self.logs.point(), self.moment());
            match object.and_then(|object| self.take_record(object, &mut take)) {
                Ok(None) => bar.set_position(self.logs.point().time - began),
                Ok(Some(true)) => return Ok(true),
                Ok(Some(false)) => break,
                Err(error) if StoreError::is_cause_of(&error) => return Err(self.archive.unreachable(error)),
                Err(_) if self.is_at(time) && self.logs.point() == good => return Ok(true),
                Err(error) => {
                    self.archive.check_kept(self.passed.number + 1)?;
                    bail!("{}: {error:#}. The last good time is {moment}", self.archive.name())
                }
            }
        }
        let (end, is_named) = (self.moment(), self.is_at(time));
        if !is_named && head.record.run.number != self.passed.run.number {
            let next = self.archive.backups()?.into_iter().find(|it| it.run > self.passed.run.number);
            let until =
                next.map_or("and no backup since".to_owned(), |next| format!("until {}", format_time(next.time)));
            bail!("{} has a gap after {end}, {until}. That is the last good time", self.archive.name());
        }
        Ok(time.is_none() || is_named)
    }

    /// If the replay ends here, gives whether that is for its limit, and not for the end of the run.
    fn take_record(
        &mut self,
        object: Object<Record>,
        take: &mut impl FnMut(&mut Replayer, Segment) -> Result<bool>,
    ) -> Result<Option<bool>> {
        let record = &object.header;
        ensure!(record.archive == self.passed.archive, Damage::of(&object.name, "is of another archive"));
        if record.kind != Kind::Cuts {
            return Ok(Some(false));
        }
        if record.last.cut > self.logs.point().cut {
            if take(&mut self.logs, &mut read_segment(BufReader::new(object.read(&self.archive.store)?)))? {
                return Ok(Some(true));
            }
            ensure!(self.logs.point() == record.last, Damage::of(&object.name, "is of another history"));
        }
        if record.last.time == self.passed.last.time {
            self.stood_at = Some(record.last.time);
        }
        self.passed = object.header;
        Ok(None)
    }
}

impl Archive {
    pub(crate) fn last_record(&self) -> Result<Head> {
        let head = self.head().map_err(|error| self.unreachable(error))?;
        head.with_context(|| format!("{} has no archive", self.name()))
    }

    fn unreachable(&self, error: anyhow::Error) -> anyhow::Error {
        error.context(format!("cannot read the archive {}", self.name()))
    }

    /// Fails if the objects of a record's number have been pruned, or are about to be. The backups go first.
    fn check_kept(&self, number: u64) -> Result<()> {
        let backups = self.backups().map_err(|error| self.unreachable(error))?;
        ensure!(backups.first().is_none_or(|first| first.record <= number), Pruned(self.name().to_owned()));
        Ok(())
    }

    /// Replays it to a time, as [`Replay::advance`] does. An earlier backup is taken in place of one that cannot be read, or from
    /// which the rows at that time are not known. The sources' rows go into a folder.
    pub(crate) fn seek(
        &self,
        (time, head): (Option<Moment>, &Head),
        scratch: &Path,
        purpose: Purpose,
    ) -> Result<(Replay<'_>, bool)> {
        let (name, backups) = (self.name(), self.backups()?);
        let first = backups.first().with_context(|| format!("{name} has no backup yet, so there is no good time"))?;
        let earlier = Vec::from_iter(backups.iter().rev().filter(|it| it.time <= Moment::limit(time).0));
        let latest =
            earlier.first().with_context(|| format!("{name} has nothing before {}", format_time(first.time)))?;
        let (mut failure, mut unfit) = (None, None);
        for &&backup in earlier.iter().filter(|it| it.run == latest.run) {
            let mut replay = match Replay::load(self, backup, &scratch.join(backup.record.to_string())) {
                Ok(replay) if (backup.time, replay.logs.point().cut) > Moment::limit(time) => {
                    failure.get_or_insert(anyhow!("it is of a later cut with that time"));
                    continue;
                }
                Ok(replay) => replay,
                Err(error) if StoreError::is_cause_of(&error) => return Err(self.unreachable(error)),
                Err(error) => {
                    self.check_kept(backup.record)?;
                    failure.get_or_insert(error);
                    continue;
                }
            };
            (purpose == Purpose::Writers).then(|| replay.logs.keep_transactions());
            match replay.advance(time, head) {
                Ok(reaches) if purpose == Purpose::Backup || replay.logs.knows_rows() => return Ok((replay, reaches)),
                Ok(reaches) if unfit.is_none() => unfit = Some((replay, reaches)),
                Err(error) if unfit.is_none() => return Err(error),
                _ => break,
            }
        }
        unfit.ok_or_else(|| {
            let has_earlier_run = backups[0].run < latest.run;
            let end =
                self.records(latest.run.saturating_sub(1)..=latest.run).flatten().next().filter(|_| has_earlier_run);
            let good = end.map_or("There is no good time before it".to_owned(), |it| {
                format!("The last good time is {}", format_time(it.header.last.time))
            });
            anyhow!(
                "{name}: its backup of {} cannot be read: {:#}. {good}",
                format_time(latest.time),
                failure.expect("one was tried")
            )
        })
    }

    /// Writes a backup of its last cut at or before a time, or of its last. It uses a folder for the rows.
    ///
    /// Unless that `is_copy`, the run ends: only a cluster that begins with this backup may add more. So whoever else restores it
    /// with the same arguments gets the same backup, until that cluster has.
    pub fn restore(&self, time: Option<Moment>, is_copy: bool, scratch: &Path, out: impl Write) -> Result<()> {
        let mut attempts = (1..=ATTEMPTS).map(|number| (number, self.replay_for_restore(time, is_copy, scratch)));
        let is_last = |(number, outcome): &(usize, Result<_>)| {
            *number == ATTEMPTS || !outcome.as_ref().is_err_and(|error| error.is::<Pruned>())
        };
        let (replay, head, id) = attempts.find(is_last).expect("one is the last").1?;
        let mut out = BufWriter::new(out);
        replay.logs.save(id, (!is_copy).then_some(head.record.last), &mut out)?;
        Ok(out.flush()?)
    }

    /// Gives the logs to restore, the head that they are of, and the backup's id.
    fn replay_for_restore(
        &self,
        time: Option<Moment>,
        is_copy: bool,
        scratch: &Path,
    ) -> Result<(Replay<'_>, Head, u64)> {
        let mut head = self.head_after(time)?;
        let (mut replay, reaches) = self.seek((time, &head), scratch, Purpose::Backup)?;
        ensure!(
            reaches,
            "{} has nothing after {}. Let its archiver catch up, or restore that time",
            self.name(),
            replay.moment()
        );
        let (mut point, mut has_lost) = (replay.logs.point(), false);
        let id = loop {
            let (after, epochs) = match &head.record.kind {
                Kind::Restored { after, epochs } => (*after, epochs.clone()),
                _ => (head.number, Vec::new()),
            };
            let id = xxh3_64(&encode(&(head.record.archive, point, (!is_copy).then_some(after))));
            if is_copy || epochs.contains(&id) || self.end_run(&head, after, epochs, id)? {
                break id;
            }
            head = self.last_record()?;
            // A race that is lost after a long replay says nothing of the next.
            if std::mem::replace(&mut has_lost, true) && head.record.kind == Kind::Cuts {
                self.ask_for_pause(head.number)?;
            }
            let is_plain = head.record.run.number == replay.passed.run.number && head.record.number == head.number;
            if time.is_none() && is_plain && head.record.last.cut > replay.logs.point().cut {
                // The rest is read once the run has ended, as more may be added than can be read meanwhile.
                point = head.record.last;
            } else if time.is_none_or(|time| time.time == point.time) {
                replay.advance(time, &head)?;
                point = replay.logs.point();
            }
        };
        if replay.logs.point() != point {
            replay.advance(time, &head)?;
        }
        Ok((replay, head, id))
    }

    /// Adds the record of a restore, unless another has come first.
    fn end_run(&self, head: &Head, after: u64, mut epochs: Vec<u64>, id: u64) -> Result<bool> {
        remember(&mut epochs, id);
        let record = Record {
            number: head.number + 1,
            writer: None,
            kind: Kind::Restored { after, epochs },
            ..head.record.clone()
        };
        let added = self.append(&record, Writer::new(&self.store, record.number));
        added.with_context(|| {
            format!("cannot end the old cluster's history in {}; `--as-copy` only reads it", self.name())
        })
    }
}
