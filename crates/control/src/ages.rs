//! How old the cuts are: samples of what every unit had reached, and when.
//!
//! Time is this server's monotonic clock, added up over its starts. The time for which it was down does not count, so a cut is
//! never taken for older than it is. The samples are a cache: they are appended to a file without a sync, and whatever is
//! lost of that only makes the floor wait.
//!
//! The [holds](super::floor) of the floor run by the same clock and are in the same file, so that a restart does not end them.
//! To lose one would void cursors, so the file is synced for those, on another thread.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use cutwater_protocol::{BranchId, Cut, Epoch};
use cutwater_runtime::{Disk, File, Instant, Io, Job, decode_positional, record};
use cutwater_sequencer::Cuts;
use serde::{Deserialize, Serialize};

const FILE: &str = "cut-ages";
const NEW_FILE: &str = "cut-ages.new";
/// About so many samples are kept at most, however long the retention is.
const MAX_SAMPLES: u32 = 2048;
/// The file is written anew once it has so many records more than twice the samples.
const SPARE_RECORDS: usize = 64;

pub(super) struct Ages {
    pub(super) retention: Duration,
    epoch: Epoch,
    /// An instant, and the time that had been lived by then.
    origin: (Instant, Duration),
    /// Only the first can be older than the retention.
    samples: VecDeque<Sample>,
    /// Those of earlier starts, until this replica has come far enough to see that they are of its history.
    inherited: Vec<Sample>,
    /// Their cuts and their ends both rise.
    holds: VecDeque<Hold>,
    /// Those that the file lacks.
    unsaved_holds: Vec<Hold>,
    /// Whether holds have been written since the last sync began.
    needs_sync: bool,
    syncing: Option<Job<io::Result<()>>>,
    /// With the number of its records. `None` if it is to be written anew.
    file: Option<(Arc<dyn File>, usize)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sample {
    lived: Duration,
    reached: Cut,
    /// Restored logs use a cut's number again, for a younger cut.
    branch: Option<BranchId>,
}

/// The floor stays at or below a cut until so much time has been lived.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hold {
    cut: Cut,
    end: Duration,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// It comes first.
    Epoch(Epoch),
    Sample(Sample),
    /// So much time has been lived.
    Lived(Duration),
    /// From format 8 on.
    Hold(Hold),
}

impl Ages {
    /// Goes on from what the disk has of this epoch.
    pub(super) fn recover(disk: &dyn Disk, now: Instant, retention: Duration, epoch: Epoch) -> Self {
        let (mut lived, mut inherited, mut holds) = (Duration::ZERO, Vec::new(), VecDeque::new());
        let records = read(disk).unwrap_or_default();
        if matches!(records.first(), Some(Record::Epoch(stored)) if *stored == epoch) {
            for record in records {
                match record {
                    Record::Epoch(_) => {}
                    Record::Sample(sample) => {
                        lived = sample.lived;
                        inherited.push(sample);
                    }
                    Record::Lived(time) => lived = time,
                    Record::Hold(hold) => _ = add_hold(&mut holds, hold),
                }
            }
        }
        // The retention may have been lowered since.
        holds.iter_mut().for_each(|hold| hold.end = hold.end.min(lived + retention));
        Ages {
            retention,
            epoch,
            origin: (now, lived),
            samples: VecDeque::new(),
            inherited,
            holds,
            unsaved_holds: Vec::new(),
            needs_sync: false,
            syncing: None,
            file: None,
        }
    }

    /// Notes the time, and the cut that every unit has `reached`, if that is known.
    pub(super) fn note(&mut self, disk: &dyn Disk, now: Instant, cuts: &Cuts, reached: Option<Cut>) {
        let lived = self.lived(now);
        if self.inherited.last().is_some_and(|last| last.reached <= cuts.cut) {
            let is_ours = |sample: &Sample| sample.branch == cuts.lineage.branch_at(sample.reached);
            self.samples = self.inherited.drain(..).filter(is_ours).chain(self.samples.drain(..)).collect();
        }
        let is_due = self.samples.back().is_none_or(|last| lived - last.lived >= self.retention / MAX_SAMPLES);
        let sample = |reached| Sample { lived, reached, branch: cuts.lineage.branch_at(reached) };
        let sample = reached.filter(|_| is_due).map(sample);
        self.samples.extend(sample);
        while self.samples.get(1).is_some_and(|next| lived - next.lived >= self.retention) {
            self.samples.pop_front();
        }
        while self.holds.pop_front_if(|hold| hold.end <= lived).is_some() {}
        self.save(disk, sample, lived);
    }

    /// Holds the floor at a cut for so long.
    pub(super) fn hold(&mut self, now: Instant, cut: Cut, lasts: Duration) {
        let hold = Hold { cut, end: self.lived(now) + lasts };
        if !lasts.is_zero() && add_hold(&mut self.holds, hold) {
            self.unsaved_holds.push(hold);
        }
    }

    /// The earliest cut at which the floor is held.
    pub(super) fn held(&self) -> Option<Cut> {
        self.holds.front().map(|hold| hold.cut)
    }

    /// The earliest of those from a cut on.
    pub(super) fn held_from(&self, first: Cut) -> Option<Cut> {
        self.holds.iter().map(|hold| hold.cut).find(|&cut| cut >= first)
    }

    /// Saves the new holds without waiting for the next sample.
    pub(super) fn save_holds(&mut self, disk: &dyn Disk, now: Instant) {
        if !self.unsaved_holds.is_empty() {
            self.save(disk, None, self.lived(now));
        }
    }

    /// What every unit had reached one retention ago, once samples have been taken for so long.
    pub(super) fn due(&self, now: Instant) -> Option<Cut> {
        let is_old = |sample: &&Sample| self.lived(now) - sample.lived >= self.retention;
        self.samples.front().filter(is_old).map(|sample| sample.reached)
    }

    /// Begins to sync the holds that have been saved, unless the last sync is still going on.
    pub(super) fn sync_holds(&mut self, io: &mut dyn Io) {
        if let Some(outcome) = self.syncing.as_mut().and_then(Job::finished) {
            self.syncing = None;
            self.file.take_if(|_| outcome.is_err());
        }
        if let (true, None, Some((file, _))) = (self.needs_sync, &self.syncing, &self.file) {
            let (file, disk) = (file.clone(), io.disk());
            self.syncing = Some(Job::start(io, move || file.sync().and_then(|()| disk.sync_names())));
            self.needs_sync = false;
        }
    }

    fn lived(&self, now: Instant) -> Duration {
        self.origin.1 + (now - self.origin.0)
    }

    fn save(&mut self, disk: &dyn Disk, latest: Option<Sample>, lived: Duration) {
        // A replica that replays an earlier epoch has no sample of it, and leaves the file alone.
        if self.samples.is_empty() || self.write(disk, latest, lived).is_err() {
            self.file = None;
        }
        self.unsaved_holds.clear();
    }

    fn write(&mut self, disk: &dyn Disk, latest: Option<Sample>, lived: Duration) -> io::Result<()> {
        let (mut bytes, kept) = (Vec::new(), self.inherited.len() + self.samples.len() + self.holds.len());
        if let Some((file, records)) = self.file.as_mut().filter(|(_, records)| *records < 2 * kept + SPARE_RECORDS) {
            self.needs_sync |= !self.unsaved_holds.is_empty();
            *records += 1 + self.unsaved_holds.len();
            record::put_value(&mut bytes, &latest.map_or(Record::Lived(lived), Record::Sample));
            self.unsaved_holds.iter().for_each(|&hold| record::put_value(&mut bytes, &Record::Hold(hold)));
            return file.append(&bytes);
        }
        let samples = self.inherited.iter().chain(&self.samples).copied().map(Record::Sample);
        let holds = self.holds.iter().copied().map(Record::Hold);
        for record in [Record::Epoch(self.epoch)].into_iter().chain(samples).chain([Record::Lived(lived)]).chain(holds)
        {
            record::put_value(&mut bytes, &record);
        }
        let file = disk.create(NEW_FILE)?;
        file.append(&bytes)?;
        self.file = Some((file, kept));
        self.needs_sync = !self.holds.is_empty();
        disk.rename(NEW_FILE, FILE)
    }
}

/// Adds a hold in place of those that it implies. Returns false if it is itself implied by one.
fn add_hold(holds: &mut VecDeque<Hold>, hold: Hold) -> bool {
    let outlasted = holds.partition_point(|other| other.end < hold.end);
    if holds.get(outlasted).is_some_and(|other| other.cut <= hold.cut) {
        return false;
    }
    let first = holds.partition_point(|other| other.cut < hold.cut);
    holds.drain(first..holds.partition_point(|other| other.end <= hold.end));
    holds.insert(first, hold);
    true
}

/// The file's records, as far as they are sound.
fn read(disk: &dyn Disk) -> io::Result<Vec<Record>> {
    if !disk.list()?.iter().any(|name| name == FILE) {
        return Ok(Vec::new());
    }
    let file = disk.open(FILE)?;
    let mut scan = record::Scan::new(&*file);
    Ok(std::iter::from_fn(|| decode_positional(&scan.next_payload().ok()??).ok()).collect())
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };
    const SECOND: Duration = Duration::from_secs(1);

    /// Starts, and notes each of some cuts a second after the last. From cut 5 on they are of this branch.
    fn live(disk: &dyn Disk, retention: Duration, branch: u64, numbers: std::ops::Range<u64>) -> (Ages, Instant) {
        let (mut now, mut cuts) = (Instant::START, Cuts::default());
        let mut ages = Ages::recover(disk, now, retention, EPOCH);
        cuts.lineage.push(Cut(5), BranchId(branch));
        for cut in numbers.map(Cut) {
            (now, cuts.cut) = (now + SECOND, cut);
            ages.note(disk, now, &cuts, Some(cut));
        }
        (ages, now)
    }

    #[test]
    fn a_cut_of_restored_logs_is_not_as_old_as_the_undone_one_of_its_number() {
        for (branch, due) in [(1, Cut(9)), (2, Cut(4))] {
            let disk = SimulatedDisk::new(0);
            live(&disk, 10 * SECOND, 1, 0..10);
            let (ages, now) = live(&disk, 10 * SECOND, branch, 10..20);
            assert_eq!(ages.due(now), Some(due));
        }
    }

    #[test]
    fn holds_outlast_restarts_and_end_in_time() {
        let disk = SimulatedDisk::new(0);
        let (mut ages, now) = live(&disk, 10 * SECOND, 1, 0..20);
        for (cut, seconds) in [(12, 9), (11, 2), (10, 4), (13, 8), (11, 6)] {
            ages.hold(now, Cut(cut), seconds * SECOND);
        }
        ages.save_holds(&disk, now);
        let held = Vec::from_iter((20..29).map(|cut| live(&disk, 10 * SECOND, 1, cut..cut + 1).0.held()));
        let expected = [10, 10, 10, 11, 11, 12, 12, 12].map(|cut| Some(Cut(cut)));
        assert_eq!((&held[..8], held[8]), (&expected[..], None));
    }

    #[test]
    fn a_hold_ends_within_a_retention_that_has_been_lowered() {
        let disk = SimulatedDisk::new(0);
        let (mut ages, now) = live(&disk, 3600 * SECOND, 1, 0..20);
        ages.hold(now, Cut(10), 3600 * SECOND);
        ages.save_holds(&disk, now);
        let held = [20, 21].map(|cut| live(&disk, 2 * SECOND, 1, cut..cut + 1).0.held());
        assert_eq!(held, [Some(Cut(10)), None]);
    }

    #[test]
    fn a_long_retention_has_few_samples() {
        let disk = SimulatedDisk::new(0);
        let (ages, now) = live(&disk, 20_000 * SECOND, 1, 0..30_000);
        assert!(ages.samples.len() <= MAX_SAMPLES as usize + 1 && disk.used_bytes() < 200_000);
        assert!((Some(Cut(9_980))..Some(Cut(10_000))).contains(&ages.due(now)));
    }
}
