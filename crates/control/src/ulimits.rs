//! Tells a program that is too large from one whose processes have less memory than those that served its cuts.
//!
//! Under a `ulimit` that has been lowered, a copy is *starved*: it may be unable to replay what has been served, whatever its margin.
//! A gap there would void cursors. So the copy counts as one that is down, and the program waits for a process with more memory.
//!
//! That must never happen to a runaway, or under a `ulimit` that has always been low, as only a gap gets past those. So it takes proof:
//! a copy with more memory has reported that it finished the cut. That one *may* have finished it is not enough.
//! A copy may end or be cut off before it has reported a cut, so its readers' word that they have had it will do in place of its own.
//!
//! The hosts restart to lower the limit, so what was reported is kept in a file. That is a cache, and is not synced. Without it
//! a gap may begin too early. The fence of a starved program says that the proof was there.

use std::{collections::BTreeMap, io, time::Duration};

use cutwater_protocol::{
    BranchId, Cut, Epoch,
    report::{self, Cause, Failure, Progress},
};
use cutwater_runtime::{Disk, Instant, Io, Job, decode_positional, record};
use cutwater_sequencer::Cuts;
use cutwater_topology::{Audience, Catalog, NodeKind, Output, ProgramId, Publisher};

use super::health::Health;

const FILE: &str = "cuts-finished";
const NEW_FILE: &str = "cuts-finished.new";
/// Within this time each reader reports what it has had.
const READERS_HEARD: Duration = report::INTERVAL.saturating_mul(2);

/// The bit of a fence's id which says that its program was starved.
const STARVED: u32 = 1;

/// For a program and a worker's index, the last cut that a copy with so much memory is known to have finished.
type Finished = BTreeMap<((ProgramId, u32), u64), (Epoch, Cut)>;

#[derive(Default)]
pub(super) struct Ulimits {
    finished: Finished,
    /// When that is next to be saved, once the file has been read.
    next_save: Option<Instant>,
    saving: Option<Job<()>>,
    /// The last failure of each program about which its readers have been waited for, and since when.
    asked: BTreeMap<(ProgramId, u32), ((Epoch, Cut), Instant)>,
    latest: Cut,
    /// The logged failures of starved programs, each at the cut of its fence.
    waiting: BTreeMap<ProgramId, Failure>,
}

impl Ulimits {
    pub(super) fn on_cut(&mut self, cuts: &Cuts) {
        if std::mem::replace(&mut self.latest, cuts.cut) != cuts.cut {
            self.finished.retain(|_, (_, last)| *last >= cuts.floor);
        }
        self.asked.retain(|_, ((_, cut), _)| *cut >= cuts.floor);
        self.waiting.clear();
        for (program, (failure, _)) in cuts.failures() {
            let is_fenced = cuts.lineage.fence_after(program, failure.cut.previous()) == Some(failure.cut);
            if is_fenced && cuts.lineage.branch_at(failure.cut).is_some_and(|id| id.0 as u32 & STARVED != 0) {
                self.waiting.insert(program, failure.clone());
            }
        }
    }

    /// Reads the file the first time, and from then on writes it twice for each report.
    pub(super) fn save(&mut self, io: &mut dyn Io) {
        let (disk, now) = (io.disk(), io.now());
        self.saving.take_if(|job| job.finished().is_some());
        match self.next_save {
            Some(due) if now < due || self.saving.is_some() => return,
            Some(_) if self.finished.is_empty() => {}
            Some(_) => {
                let finished = self.finished.clone();
                self.saving = Some(Job::start(io, move || _ = write(&*disk, &finished)));
            }
            None => read(&*disk).into_iter().flatten().for_each(|(key, reached)| self.note(key, reached)),
        }
        self.next_save = Some(now + report::INTERVAL / 2);
    }

    fn note(&mut self, key: ((ProgramId, u32), u64), reached: (Epoch, Cut)) {
        let last = self.finished.entry(key).or_insert(reached);
        *last = reached.max(*last);
    }

    pub(super) fn on_progress(&mut self, worker: (ProgramId, u32), memory: u64, progress: Progress) {
        // After a restore, a copy may still tell of cuts that have been undone.
        self.note((worker, memory), (progress.epoch, progress.cut.min(self.latest)));
    }

    /// Whether a copy with more memory than the one that has failed has finished the cut, or the log says so.
    /// `None` while the program's readers may yet say that.
    pub(super) fn is_starved(
        &mut self,
        now: Instant,
        (worker @ (program, _), failure): ((ProgramId, u32), &Failure),
        catalog: &Catalog,
        health: &Health,
    ) -> Option<bool> {
        if !matches!(failure.cause, Cause::Memory { .. })
            || catalog.program(program).is_none_or(|it| it.memory <= failure.memory)
        {
            return Some(false);
        }
        if self.waiting.get(&program).is_some_and(|it| failure.cut < it.cut && failure.memory <= it.memory) {
            return Some(true);
        }
        let last_with = |memories| {
            let finished = self.finished.range(memories).map(|(_, &last)| last);
            finished.filter(|&(epoch, _)| epoch == failure.epoch).map(|(_, cut)| cut).max()
        };
        let Some(roomier) = last_with((worker, failure.memory + 1)..=(worker, u64::MAX)) else { return Some(false) };
        // If a copy with no more memory has finished the cut, the readers may have it from that one.
        if failure.cut <= roomier || last_with((worker, 0)..=(worker, failure.memory)) >= Some(failure.cut) {
            return Some(failure.cut <= roomier);
        }
        let at = (failure.epoch, failure.cut);
        if has_been_read(now, (program, at), catalog, health) {
            return Some(true);
        }
        let asked = self.asked.entry(worker).or_insert((at, now));
        if asked.0 != at {
            *asked = (at, now);
        }
        (now - asked.1 >= READERS_HEARD).then_some(false)
    }
}

/// Whether a node that reads a program has come to a cut. It may have read another version before the present revision.
fn has_been_read(now: Instant, (program, at): (ProgramId, (Epoch, Cut)), catalog: &Catalog, health: &Health) -> bool {
    let has = |from: &[Output]| from.iter().any(|output| output.publisher == Publisher::Program(program));
    let present = catalog.present();
    let is_in_force = present.staged_at.is_none() || present.in_force_at.is_some_and(|first| first <= at);
    // The tenants' evaluators open every view but the operator's.
    let mut opened = present.network.views.values().filter(|view| view.audience != Audience::Operator);
    let is_viewed = is_in_force && opened.any(|view| has(&view.from));
    catalog.layout.iter().any(|(id, node)| {
        let reads = match node.kind {
            NodeKind::Program { program: reader, .. } => {
                catalog.program(reader).is_some_and(|it| it.inputs.iter().any(|(_, from)| has(from)))
            }
            _ => is_viewed && node.kind.shards().is_some(),
        };
        let progress = health.last_report(now, id).and_then(|(report, _)| report.progress);
        reads && progress.is_some_and(|it| it.epoch == at.0 && it.cut >= at.1)
    })
}

fn read(disk: &dyn Disk) -> Option<Finished> {
    let file = disk.list().ok()?.iter().find(|name| *name == FILE).map(|name| disk.open(name))?.ok()?;
    decode_positional(&record::Scan::new(&*file).next_payload().ok()??).ok()
}

fn write(disk: &dyn Disk, finished: &Finished) -> io::Result<()> {
    let mut bytes = Vec::new();
    record::put_value(&mut bytes, finished);
    disk.create(NEW_FILE)?.append(&bytes)?;
    disk.rename(NEW_FILE, FILE)
}

/// The id of a new fence.
pub(super) fn fence(program: ProgramId, is_starved: bool, random: u32) -> BranchId {
    BranchId::fence(program, if is_starved { random | STARVED } else { random & !STARVED })
}
