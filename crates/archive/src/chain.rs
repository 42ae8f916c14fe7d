//! The chain of numbered records, and how one is added.
//!
//! A *run* is a record that begins one, and those after it that have the following cuts of one history. Between two runs is a gap.
//!
//! Pruning frees numbers, which a writer that was paused could take again. So the pruner first says, in `pruned/`, from which
//! number on records count, and a writer looks there after it has written. What it has left below that is never read.

use std::{io::Write, ops::RangeInclusive};

use anyhow::{Result, ensure};
use cutwater_protocol::{ClusterId, log::archive::Point};
use serde::{Deserialize, Serialize};

use crate::{
    Archive,
    object::{Damage, HEADER_BYTES, Object, Writer},
    store::{SMALL_REQUESTS, Store},
};

const CUTS: &str = "cuts";
const PRUNED: &str = "pruned";
const ENDINGS: &str = "endings";
/// A folder has so many records or folders, which is one page of a listing. They are three deep.
const FAN_OUT: u64 = 1000;
const DEPTH: u32 = 3;
/// So many records are fetched ahead of a replay.
const RECORDS_AHEAD: usize = 16;
/// A record names no more of the earlier clusters, or of the restores.
const MAX_NAMED: usize = 64;

/// The header of a record. It has all that the next one is decided by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The archive's random id.
    pub(crate) archive: u64,
    pub(crate) number: u64,
    /// The random id of the process that wrote it, unless that was about to end.
    pub(crate) writer: Option<u64>,
    pub(crate) kind: Kind,
    pub(crate) run: Run,
    /// The last cut so far.
    pub(crate) last: Point,
    /// The size of all records' bodies so far.
    pub(crate) bytes: u64,
    /// The steady time of its last cut, unless that is from before format 13.
    #[serde(default)]
    pub(crate) logged_steady: Option<u64>,
}

impl Record {
    /// The steady time of its last cut. Only those of one run can be compared.
    pub(crate) fn steady(&self) -> u64 {
        self.logged_steady.unwrap_or(self.last.time)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// A run begins after its cut. It has no body.
    Begins,
    /// Its body has the entries of the cuts since the record before.
    Cuts,
    /// The run has ended with the record of this number, as the archive has been restored. Only a cluster whose epoch has one of
    /// these nonces may begin the next.
    Restored { after: u64, epochs: Vec<u64> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    /// The number of its first record.
    pub(crate) number: u64,
    pub(crate) cluster: ClusterId,
    /// The other clusters that have had runs, the latest last.
    pub(crate) former: Vec<ClusterId>,
    /// Until it has a backup, a restore lacks all writes after this time.
    pub(crate) after_time: u64,
    /// The same as a steady time, from format 13 on.
    #[serde(default)]
    pub(crate) after_steady: Option<u64>,
    /// How many runs have begun other than with a restore, after the first, and how many holes have been found.
    pub(crate) gaps: u64,
    /// No backup from before this record counts, as a [hole](crate::holes) has been found there.
    #[serde(default)]
    pub(crate) backups_from: u64,
    /// Whether `gaps` has the holes that versions before format 13 may have left anywhere in the archive.
    #[serde(default)]
    pub(crate) is_surveyed: bool,
}

impl Run {
    /// Until it has a backup, a restore lacks all writes after this steady time.
    pub(crate) fn complete_through(&self) -> u64 {
        self.after_steady.unwrap_or(self.after_time)
    }
}

/// Adds to a list of ids, whose oldest makes way.
pub(crate) fn remember<T: PartialEq>(ids: &mut Vec<T>, id: T) {
    ids.retain(|other| *other != id);
    ids.drain(..ids.len().saturating_sub(MAX_NAMED - 1));
    ids.push(id);
}

/// The end of the chain.
#[derive(Clone, Debug)]
pub(crate) struct Head {
    /// That of the last record.
    pub(crate) number: u64,
    /// The last whose header can be read.
    pub(crate) record: Record,
}

fn name_of(number: u64) -> String {
    format!("{CUTS}/{:03}/{:03}/{:03}", number / FAN_OUT / FAN_OUT, number / FAN_OUT % FAN_OUT, number % FAN_OUT)
}

impl Archive {
    /// Makes sure that the store can be written, and that it refuses to create an object twice.
    pub(crate) fn is_fit(&self) -> Result<bool> {
        let create = || self.store.create(&format!("{PRUNED}/0"), Vec::new()).wait();
        Ok(!create()? || !create()?)
    }

    /// The number of the first record that counts.
    pub(crate) fn first_kept(&self) -> Result<u64> {
        Ok(self.numbers_in(PRUNED)?.last().map_or(0, |&(number, _)| number))
    }

    /// `None` if it has no record.
    pub(crate) fn head(&self) -> Result<Option<Head>> {
        let Some(number) = self.last_in(CUTS, 0, DEPTH)? else { return Ok(None) };
        let mut damage = None;
        for earlier in (number.saturating_sub(FAN_OUT)..=number).rev() {
            match self.header(earlier) {
                Ok(object) => return Ok(Some(Head { number, record: object.header })),
                Err(error) => _ = damage.get_or_insert(error.downcast::<Damage>()?),
            }
        }
        Err(damage.expect("a record was tried").into())
    }

    /// Some records, with their bodies.
    pub(crate) fn records(&self, numbers: RangeInclusive<u64>) -> impl Iterator<Item = Result<Object<Record>>> + use<> {
        let objects = self.store.for_each(numbers.clone().map(name_of), RECORDS_AHEAD, Store::get);
        objects.zip(numbers).map(|((name, bytes), number)| parse(number, name, bytes?))
    }

    /// Some records, whose bodies cannot be read.
    pub(crate) fn headers(&self, numbers: Vec<u64>) -> impl Iterator<Item = Result<Object<Record>>> + use<> {
        let names = numbers.clone().into_iter().map(name_of);
        let starts = self.store.for_each(names, SMALL_REQUESTS, |store, name| store.get_start(name, HEADER_BYTES));
        starts.zip(numbers).map(|((name, bytes), number)| parse(number, name, bytes?))
    }

    /// One of those.
    pub(crate) fn header(&self, number: u64) -> Result<Object<Record>> {
        self.headers(vec![number]).next().expect("an outcome for each number")
    }

    /// Whether the store has a record. If it lacks the last, a folder may have been unmounted, or a bucket emptied.
    pub(crate) fn has_record(&self, number: u64) -> Result<bool> {
        self.store.has(&name_of(number))
    }

    /// Whether it has a sound record with this number and this writer.
    pub(crate) fn has_record_of(&self, (number, writer): (u64, Option<u64>)) -> Result<bool> {
        match self.header(number) {
            Ok(object) => Ok(object.header.writer == writer),
            Err(error) => error.downcast::<Damage>().map(|_| false),
        }
    }

    /// Adds a record, unless the chain no longer ends just before it. After an error, it may be there all the same.
    pub(crate) fn append(&self, record: &Record, mut body: Writer) -> Result<bool> {
        let has_previous = || record.number.checked_sub(1).map_or(Ok(true), |it| self.has_record(it));
        // The parts are looked for only once this is known to be the place of the chain.
        body.flush()?;
        if !has_previous()? {
            body.abandon();
            return Ok(false);
        }
        // It may be this very record that is there, if the answer to an earlier attempt was lost.
        if !self.store.create(&name_of(record.number), body.finish(record)?).wait()?
            && !body.is_that_of(&self.header(record.number)?)
        {
            body.abandon();
            return Ok(false);
        }
        self.store.hand_over(&name_of(record.number), CUTS);
        Ok(has_previous()? && self.first_kept()? <= record.number)
    }

    /// Asks the archivers to add nothing for a while, now that the chain has come to a record.
    pub(crate) fn ask_for_pause(&self, number: u64) -> Result<()> {
        let name = format!("{ENDINGS}/{number}");
        self.store.create(&name, Vec::new()).wait().map(|_| self.store.hand_over(&name, CUTS))
    }

    /// The record at which that was last asked.
    pub(crate) fn pause_asked_at(&self) -> Result<Option<u64>> {
        Ok(self.numbers_in(ENDINGS)?.last().map(|&(number, _)| number))
    }

    /// Says that no record before this counts.
    pub(crate) fn mark_pruned(&self, first: u64) -> Result<()> {
        self.store.create(&format!("{PRUNED}/{first}"), Vec::new()).wait()?;
        self.store.delete_numbered(PRUNED, |number| (1..first).contains(&number))
    }

    /// Deletes the records before a number.
    pub(crate) fn delete_records(&self, first: u64) -> Result<()> {
        self.store.delete_numbered(ENDINGS, |number| number < first)?;
        self.delete_in(CUTS, 0, DEPTH, first)
    }

    /// A folder at some depth has the numbers that begin with its `digits`.
    fn delete_in(&self, folder: &str, digits: u64, depth: u32, first: u64) -> Result<()> {
        if depth == 1 {
            return self.store.delete_numbered(folder, |number| digits * FAN_OUT + number < first);
        }
        let within = self.numbers_in(folder)?.into_iter().map(|(number, name)| (digits * FAN_OUT + number, name));
        let mut earlier = within.filter(|(digits, _)| digits * FAN_OUT.pow(depth - 1) < first);
        earlier.try_for_each(|(digits, name)| self.delete_in(&name, digits, depth - 1, first))
    }

    /// The greatest of those.
    fn last_in(&self, folder: &str, digits: u64, depth: u32) -> Result<Option<u64>> {
        for (number, name) in self.numbers_in(folder)?.into_iter().rev() {
            let digits = digits * FAN_OUT + number;
            let last = if depth == 1 { Some(digits) } else { self.last_in(&name, digits, depth - 1)? };
            if last.is_some() {
                return Ok(last);
            }
        }
        Ok(None)
    }

    /// What is in a folder and is named by a number, in order.
    fn numbers_in(&self, folder: &str) -> Result<Vec<(u64, String)>> {
        let numbered = |name: String| Some((name.parse::<u32>().ok()?.into(), format!("{folder}/{name}")));
        let mut numbers = Vec::from_iter(self.store.list(folder)?.into_iter().filter_map(numbered));
        numbers.sort_unstable();
        Ok(numbers)
    }
}

fn parse(number: u64, name: String, bytes: Option<bytes::Bytes>) -> Result<Object<Record>> {
    let object = Object::<Record>::parse(name, bytes)?;
    ensure!(object.header.number == number, Damage::of(&object.name, "is out of place"));
    Ok(object)
}

#[cfg(test)]
pub(crate) mod tests {
    use cutwater_protocol::{Cut, Epoch};

    use super::*;

    pub(crate) fn record(number: u64) -> Record {
        let last = Point { epoch: Epoch { began: 5, nonce: 1 }, cut: Cut(number), branch: None, time: number };
        let run = Run {
            number: 0,
            cluster: ClusterId(1),
            former: Vec::new(),
            after_time: 0,
            after_steady: None,
            gaps: 0,
            backups_from: 0,
            is_surveyed: true,
        };
        Record { archive: 1, number, writer: None, kind: Kind::Cuts, run, last, bytes: 0, logged_steady: None }
    }

    fn with_records(numbers: RangeInclusive<u64>) -> (tempfile::TempDir, Archive) {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::open(folder.path().to_str().unwrap()).unwrap();
        for number in numbers {
            let object = Writer::new(&archive.store, number).finish(&record(number)).unwrap();
            archive.store.create(&name_of(number), object).wait().unwrap();
        }
        (folder, archive)
    }

    fn append(archive: &Archive, number: u64) -> bool {
        archive.append(&record(number), Writer::new(&archive.store, number)).unwrap()
    }

    #[test]
    fn only_the_next_number_can_be_added_and_only_once() {
        let (_folder, archive) = with_records(999_998..=999_999);
        assert_eq!(
            [1_000_001, 999_999, 1_000_000, 1_000_000].map(|it| append(&archive, it)),
            [false, false, true, false]
        );
        assert_eq!(archive.head().unwrap().unwrap().record.number, 1_000_000);
    }

    #[test]
    fn a_writer_that_wakes_amid_pruning_adds_nothing_that_counts() {
        let (_folder, archive) = with_records(997..=1003);
        archive.mark_pruned(1002).unwrap();
        archive.store.delete([name_of(999)]).unwrap();
        assert!(!append(&archive, 999) && !append(&archive, 0));
        archive.delete_records(1002).unwrap();
        let left = Vec::from_iter(archive.records(0..=1003).flatten().map(|it| it.header.number));
        assert_eq!((left, archive.head().unwrap().unwrap().number), (vec![1002, 1003], 1003));
    }
}
