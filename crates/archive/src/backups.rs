//! The archive's backups: when one is due, and how it is stored.
//!
//! A backup is taken while records go on being added. It gets its name only once its run has come to its cut, in the same history.
//! So whichever is listed can be replayed from, and the records before it are needed only for earlier times.

use std::{
    io::{self, BufReader, Read, Write},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use cutwater_client::Client;
use cutwater_log::Backup;
use cutwater_protocol::log::archive::Point;
use serde::{Deserialize, Serialize};

use crate::{
    Archive,
    chain::Record,
    object::{Damage, Object, Writer},
};

pub(crate) const BACKUPS: &str = "backups";
/// A backup is due once the records since the last are as large as that, but no sooner than this after it, and no later than that.
const INTERVAL: [Duration; 2] = [Duration::from_secs(10 * 60), Duration::from_secs(24 * 3600)];
/// What a record counts for beyond its body: about what could be read in the time of its request.
const RECORD_BYTES: u64 = 64 << 10;
/// There are at least so many backups in the time that is kept, and so about one in so many parts is kept beyond it.
pub(crate) const BACKUPS_PER_KEEP: u32 = 4;

/// What a backup's name says. They are ordered as they were taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Listed {
    /// The last record before it was taken.
    pub(crate) record: u64,
    pub(crate) run: u64,
    /// That of its cut.
    pub(crate) time: u64,
}

impl Listed {
    /// Whether it is of a record's run, and not before a hole that is known there.
    pub(crate) fn counts_for(self, record: &Record) -> bool {
        self.run == record.run.number && self.record >= record.run.backups_from
    }

    fn name(self) -> String {
        format!("{BACKUPS}/{:012}-{:012}-{}", self.record, self.run, self.time)
    }

    fn parse(name: &str) -> Option<Listed> {
        let [record, run, time] = Vec::from_iter(name.split('-')).try_into().ok()?;
        Some(Listed { record: record.parse().ok()?, run: run.parse().ok()?, time: time.parse().ok()? })
    }
}

/// The header of a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The last record before it was taken.
    pub(crate) after: Record,
    pub(crate) point: Point,
    bytes: u64,
}

impl Manifest {
    /// Whether the next is due, now that the chain has come to this record.
    pub(crate) fn is_outdated(&self, last: &Record, keep: Option<Duration>) -> bool {
        let age = Duration::from_millis(last.steady().saturating_sub(self.after.steady()));
        let since =
            last.bytes.saturating_sub(self.after.bytes) + RECORD_BYTES * last.number.saturating_sub(self.after.number);
        age >= INTERVAL[0] && since >= self.bytes
            || age >= INTERVAL[1]
            || keep.is_some_and(|it| age >= it / BACKUPS_PER_KEEP)
    }
}

/// A backup whose parts are stored, and which has yet to get its name.
pub(crate) struct Draft {
    pub(crate) manifest: Manifest,
    pub(crate) body: Writer,
}

/// Writes what is read.
struct Tee<R, W>(R, W);

impl<R: Read, W: Write> Read for Tee<R, W> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1.write_all(&buffer[..count]).map(|()| count)
    }
}

impl Archive {
    /// Takes a backup after a record, and checks it as it passes.
    pub(crate) fn draft_backup(&self, client: Client, after: Record) -> Result<Draft> {
        let (from_cluster, mut to_verifier) = io::pipe()?;
        let download = thread::spawn(move || client.backup(&mut to_verifier));
        let mut body = Writer::new(&self.store, after.number);
        let verified = Backup::open(BufReader::new(Tee(from_cluster, &mut body))).and_then(Backup::verify);
        let verified = verified.and_then(|summary| body.flush().map(|()| summary));
        let error = match (verified, download.join().expect("a download does not panic")) {
            (Ok(summary), Ok(())) => {
                return Ok(Draft { manifest: Manifest { after, point: summary.point, bytes: body.bytes() }, body });
            }
            // A failure of either ends the other.
            (Err(error), Ok(()) | Err(cutwater_client::Error::Unusable(_))) => error.into(),
            (_, Err(error)) => error.into(),
        };
        body.abandon();
        Err(error)
    }

    /// Gives a backup its name. The chain has come to the `last` record.
    pub(crate) fn publish(&self, Draft { manifest, mut body }: Draft, last: u64) -> Result<()> {
        let listed =
            Listed { record: manifest.after.number, run: manifest.after.run.number, time: manifest.point.time };
        ensure!(self.has_record(last)?, "{} has lost its last record", self.name());
        let object = body.finish(&manifest).inspect_err(|_| body.abandon())?;
        self.store.create(&listed.name(), object).wait().map(drop)
    }

    /// Those that have not been pruned, in order.
    pub(crate) fn backups(&self) -> Result<Vec<Listed>> {
        let mut all = Vec::from_iter(self.store.list(BACKUPS)?.iter().filter_map(|name| Listed::parse(name)));
        let first = self.first_kept()?;
        all.retain(|backup| backup.record >= first);
        all.sort_unstable();
        Ok(all)
    }

    /// The header of the latest backup that counts for a record, unless there is none or that is not whole.
    pub(crate) fn latest_backup(&self, of: &Record) -> Result<Option<Manifest>> {
        let Some(latest) = self.backups()?.into_iter().rfind(|it| it.counts_for(of)) else { return Ok(None) };
        Ok(self.whole_backup(latest)?.ok().filter(|it| it.after.archive == of.archive))
    }

    /// The header of a backup, if its object is sound and its parts are there. Those are not read.
    pub(crate) fn whole_backup(&self, listed: Listed) -> Result<Result<Manifest, Damage>> {
        let checked = self.backup(listed).and_then(|object| {
            object.read(&self.store).and_then(|_| object.body.check_parts(&self.store)).map(|()| object.header)
        });
        checked.map(Ok).or_else(|error| error.downcast().map(Err))
    }

    pub(crate) fn backup(&self, listed: Listed) -> Result<Object<Manifest>> {
        Object::parse(listed.name(), self.store.get(&listed.name()).wait()?)
    }
}
