//! The runs of a history, their merges, and the manifest that names them.
//!
//! Runs are in the order of time, and only neighbours are merged, as in Cassandra's time-window compaction. So each query's entries
//! rise from run to run, and the floor frees room by whole files. No merge makes a run of more than a quarter of the history.
//! Diffs that go ahead of the floor leave garbage everywhere. Once that is half of the runs, a *sweep* writes each of them anew.
//!
//! A run's file stays for as long as a manifest names it, be that the one on disk or one that is being written.

use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

use cutwater_protocol::{Cut, QueryId};
use cutwater_runtime::{Disk, Io, Job};
use foldhash::HashMap;
use itertools::Itertools;

use crate::{
    manifest::Manifest,
    run::{Run, file_name},
};

/// So many runs of one level make one of the next.
const FAN_IN: usize = 8;
/// A merged run has at most the history's size divided by this, or `SLACK_BYTES`.
const RUN_SHARE: usize = 4;
/// So much garbage is not worth avoiding.
const SLACK_BYTES: usize = cutwater_runtime::mib(8);

/// For each query that has diffs on disk, the first cut of those.
pub(crate) type Firsts = Vec<(QueryId, Cut)>;

pub(crate) struct Runs {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) live: Vec<Arc<Run>>,
    /// The ids of the others that still have a file.
    obsolete: Vec<u64>,
    /// At most one of each level, so that a long merge holds up no short one.
    merges: Vec<Merge>,
    /// The runs that a sweep has yet to write anew, and how much has been dropped since the last began.
    unswept: BTreeSet<u64>,
    pub(crate) dropped: usize,
    /// The manifest on disk, and the next.
    saved: Option<Named>,
    saving: Option<(Named, Job<io::Result<()>>)>,
}

/// A manifest's cut, and its runs.
struct Named(Cut, BTreeSet<u64>);

struct Merge {
    inputs: Vec<Arc<Run>>,
    job: Job<io::Result<Run>>,
}

impl Runs {
    /// The runs of a manifest at a cut, if there is one.
    pub(crate) fn new(disk: Arc<dyn Disk>, kept: Option<(Cut, Vec<Run>)>) -> Runs {
        let saved = kept.as_ref().map(|(cut, runs)| Named(*cut, runs.iter().map(|run| run.info.id).collect()));
        let live = kept.into_iter().flat_map(|(_, runs)| runs).map(Arc::new).collect();
        let (obsolete, merges, unswept) = Default::default();
        Runs { disk, live, obsolete, merges, unswept, dropped: 0, saved, saving: None }
    }

    /// Drops the runs that have nothing from this cut on.
    pub(crate) fn drop_before(&mut self, cut: Cut) {
        let is_passed = |run: &mut Arc<Run>| run.info.through < cut && !is_merging(&self.merges, run);
        self.obsolete.extend(self.live.extract_if(.., is_passed).map(|run| run.info.id));
    }

    /// Takes the results of the jobs that have finished, and removes the files that are of no more use. Returns whether a merge has.
    pub(crate) fn collect(&mut self) -> io::Result<bool> {
        let merged = self.merges.iter_mut().enumerate().find_map(|(index, merge)| Some((index, merge.job.finished()?)));
        let has_merged = merged.is_some();
        if let Some((index, run)) = merged {
            let (inputs, run) = (self.merges.remove(index).inputs, run?);
            let first =
                self.live.iter().position(|it| Arc::ptr_eq(it, &inputs[0])).expect("the inputs of a merge stay");
            self.obsolete.extend(self.live.splice(first..first + inputs.len(), [Arc::new(run)]).map(|it| it.info.id));
            self.drop_before(Cut(1));
        }
        if let Some(outcome) = self.saving.as_mut().and_then(|(_, job)| job.finished()) {
            let (named, _) = self.saving.take().expect("just seen");
            self.saved = outcome.map(|()| Some(named))?;
        }
        let named = self.saved.iter().chain(self.saving.iter().map(|(named, _)| named));
        let unnamed = self.obsolete.extract_if(.., |id| !named.clone().any(|named| named.1.contains(id)));
        unnamed.into_iter().try_for_each(|id| self.disk.remove(&file_name(id))).map(|()| has_merged)
    }

    /// Starts the merge that is due, if any, and if it fits into so much room. `stored` is how much of the runs is no garbage.
    pub(crate) fn merge(&mut self, io: &mut dyn Io, stored: usize, room: usize, firsts: impl FnOnce() -> Firsts) {
        if size(&self.live) > 2 * stored + SLACK_BYTES && self.dropped > stored / 2 {
            (self.unswept, self.dropped) = (self.live.iter().map(|run| run.info.id).collect(), 0);
        }
        let room = room.saturating_sub(self.merges.iter().map(|merge| size(&merge.inputs)).sum());
        let Some(range) = self.next_merge(stored, room) else { return };
        let (inputs, id, disk) = (self.live[range].to_vec(), io.random(), self.disk.clone());
        let level = inputs[0].info.level + u8::from(inputs.len() > 1);
        // The newest runs have little garbage, and to tell it takes a look at every query.
        let firsts = (level > 1 || inputs.len() == 1).then(firsts);
        let runs = inputs.clone();
        self.merges
            .push(Merge { inputs, job: Job::start_in_background(io, move || merge(&*disk, id, level, &runs, firsts)) });
    }

    fn next_merge(&self, stored: usize, room: usize) -> Option<Range<usize>> {
        let is_free = |run: &Arc<Run>| self.merges.iter().all(|merge| merge.inputs[0].info.level != run.info.level);
        let is_to_sweep = |run: &Arc<Run>| self.unswept.contains(&run.info.id) && run.info.bytes.min(stored) <= room;
        if let Some(index) = self.live.iter().position(|run| is_free(run) && is_to_sweep(run)) {
            return Some(index..index + 1);
        }
        let most = (stored / RUN_SHARE).max(SLACK_BYTES).min(room);
        let are_alike = |runs: &[Arc<Run>]| runs.iter().map(|run| run.info.level).all_equal();
        let first =
            self.live.windows(FAN_IN).position(|runs| is_free(&runs[0]) && are_alike(runs) && size(runs) <= most)?;
        Some(first..first + FAN_IN)
    }

    pub(crate) fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    /// Has the runs synced, and then named by this manifest.
    pub(crate) fn save(&mut self, io: &mut dyn Io, mut manifest: Manifest) {
        let (runs, disk, cut) = (self.live.clone(), self.disk.clone(), manifest.resume.cut);
        manifest.runs = runs.iter().map(|run| run.info.up_to(cut)).collect();
        let named = Named(cut, runs.iter().map(|run| run.info.id).collect());
        let job =
            Job::start(io, move || runs.iter().try_for_each(|run| run.sync()).and_then(|()| manifest.write(&*disk)));
        self.saving = Some((named, job));
    }

    /// Removes the manifest if its cut is before this one, or if it keeps files while the disk `lacks_room`.
    pub(crate) fn review_manifest(&mut self, floor: Cut, lacks_room: bool) -> io::Result<()> {
        let is_in_the_way = |saved: &mut Named| saved.0 < floor || lacks_room && !self.obsolete.is_empty();
        if self.saving.is_none() && self.saved.take_if(is_in_the_way).is_some() {
            Manifest::remove(&*self.disk)?;
        }
        Ok(())
    }
}

fn is_merging(merges: &[Merge], run: &Arc<Run>) -> bool {
    merges.iter().flat_map(|merge| &merge.inputs).any(|input| Arc::ptr_eq(input, run))
}

fn size(runs: &[Arc<Run>]) -> usize {
    runs.iter().map(|run| run.info.bytes).sum()
}

fn merge(disk: &dyn Disk, id: u64, level: u8, runs: &[Arc<Run>], firsts: Option<Firsts>) -> io::Result<Run> {
    let firsts = firsts.map(HashMap::from_iter);
    // An error comes at once.
    let merged = runs.iter().map(|run| run.entries()).kmerge_by(|a, b| {
        let [a, b] = [a, b].map(|it| it.as_ref().ok().map(|(query, entry)| (*query, entry.id)));
        a < b
    });
    let kept = merged.filter_ok(|(query, entry)| {
        firsts.as_ref().is_none_or(|firsts| firsts.get(query).is_some_and(|&first| first <= entry.id.cut))
    });
    Run::write(disk, id, (level, runs[runs.len() - 1].info.flush), kept)
}
