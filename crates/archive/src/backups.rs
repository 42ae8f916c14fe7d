//! The archive's backups: when one is due, how it is stored, and what it lets be pruned.
//!
//! A backup is taken while records go on being added. It gets its name only once its run has come to its cut, in the same history.
//! So whichever is listed can be replayed from, and the records before it are needed only for earlier times.

use std::{
    io::{self, BufReader, Read, Write},
    thread,
    time::Duration,
};

use anyhow::Result;
use cutwater_client::Client;
use cutwater_log::Backup;
use cutwater_protocol::log::archive::Point;
use serde::{Deserialize, Serialize};

use crate::{
    Archive,
    chain::Record,
    object::{Object, PARTS, Writer},
};

const BACKUPS: &str = "backups";
/// A backup is due once the records since the last are as large as that, but no sooner than this after it, and no later than that.
const INTERVAL: [Duration; 2] = [Duration::from_secs(10 * 60), Duration::from_secs(24 * 3600)];
/// What a record counts for beyond its body: about what could be read in the time of its request.
const RECORD_BYTES: u64 = 64 << 10;
/// There are at least so many backups in the time that is kept, and so about one in so many parts is kept beyond it.
const BACKUPS_PER_KEEP: u32 = 4;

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
        let age = Duration::from_millis(last.last.time.saturating_sub(self.point.time));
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

    pub(crate) fn publish(&self, Draft { manifest, mut body }: Draft) -> Result<()> {
        let listed =
            Listed { record: manifest.after.number, run: manifest.after.run.number, time: manifest.point.time };
        self.store.create(&listed.name(), body.finish(&manifest)?).wait().map(drop)
    }

    /// Those that have not been pruned, in order.
    pub(crate) fn backups(&self) -> Result<Vec<Listed>> {
        let (mut all, first) = (self.all_backups()?, self.first_kept()?);
        all.retain(|backup| backup.record >= first);
        Ok(all)
    }

    fn all_backups(&self) -> Result<Vec<Listed>> {
        let mut all = Vec::from_iter(self.store.list(BACKUPS)?.iter().filter_map(|name| Listed::parse(name)));
        all.sort_unstable();
        Ok(all)
    }

    /// The header of the latest backup of a record's run, unless there is none or its object is damaged. Its parts are not read.
    pub(crate) fn latest_backup(&self, of: &Record) -> Result<Option<Manifest>> {
        let Some(latest) = self.backups()?.into_iter().rfind(|it| it.run == of.run.number) else { return Ok(None) };
        let object = Object::<Manifest>::parse(latest.name(), self.store.get(&latest.name()).wait()?).ok();
        let manifest = object.filter(|object| object.read(&self.store).is_ok()).map(|object| object.header);
        Ok(manifest.filter(|it| it.after.archive == of.archive))
    }

    pub(crate) fn backup(&self, listed: Listed) -> Result<Object<Manifest>> {
        Object::parse(listed.name(), self.store.get(&listed.name()).wait()?)
    }

    /// Deletes what only the times before this need. If that is interrupted, the next does the rest.
    pub(crate) fn prune(&self, time: u64) -> Result<()> {
        let backups = self.backups()?;
        let Some(&Listed { record: first, .. }) = backups.iter().take_while(|it| it.time <= time).last() else {
            return Ok(());
        };
        self.mark_pruned(first)?;
        self.store.delete(self.all_backups()?.into_iter().filter(|it| it.record < first).map(Listed::name))?;
        self.delete_records(first)?;
        let is_earlier =
            |name: &String| name.split_once('-').and_then(|(it, _)| it.parse().ok()).is_some_and(|it: u64| it < first);
        self.store.delete(self.store.list(PARTS)?.into_iter().filter(is_earlier).map(|name| format!("{PARTS}/{name}")))
    }
}
