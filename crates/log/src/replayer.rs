//! Carries a backup forward by the entries in an archive, to the states of all logs at a later cut.
//!
//! The entries come in *segments*: the pages of the cut log for some cuts, and then those of each log that these have moved.
//! They are applied by the code that the replicas run, so the states are theirs. The sources' rows lie in files.
//!
//! After each segment, every log must be where the cut says, under the same random mark. So no entry of another history passes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{self, Read, Write},
    sync::Arc,
};

use bytes::Bytes;
use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{
    Cut, EntryId,
    log::{
        Reply,
        archive::{Point, SpanPage},
        backup::Header,
        pages::PageToken,
    },
};
use cutwater_rows::Changes;
use cutwater_runtime::Disk;
use cutwater_topology::{Catalog, FORMAT, Output, Publisher, SourceId};

use crate::{
    Backup,
    backup::{self, Pages, catalog_of, invalid, point_of, state_of},
    heap::Heap,
    machine::{CutEntry, Cuts, Effects, Head, LogEntry, Registry, State, StateMachine, Taken},
    replica::{CutBoundaries, ReplayedLog},
    storage::{EntryRange, LogFiles},
};

/// The logs that the cuts in a page of the cut log move, and the latest of their times and of their steady times.
pub fn scan_cuts(page: &SpanPage) -> io::Result<(BTreeSet<Publisher>, u64, Option<u64>)> {
    let (mut moved, mut time, mut steady) = (BTreeSet::new(), 0, None);
    for (_, data) in entries_of(page)?.iter().filter(|(_, data)| !data.is_empty()) {
        let entry = CutEntry::decode(data).map_err(invalid)?;
        moved.extend(entry.heads.iter().map(|&(slot, _)| log_in(slot)));
        (time, steady) = (entry.time.max(time), entry.steady.max(steady));
    }
    Ok((moved, time, steady))
}

fn entries_of(page: &SpanPage) -> io::Result<EntryRange> {
    EntryRange::decode(&page.entries).map_err(invalid)
}

fn log_in(slot: usize) -> Publisher {
    slot.checked_sub(1).map_or(Publisher::Registry, |id| Publisher::Source(SourceId(id)))
}

/// All logs at one cut. After an error it is of no more use.
pub struct Replayer {
    header: Header,
    scratch: Scratch,
    cuts: Log,
    /// The registry, and the sources but for some that have taken no write.
    logs: BTreeMap<Publisher, Log>,
    /// If it [keeps the transactions](Replayer::keep_transactions): where the cuts end in each log that they have moved.
    boundaries: Option<BTreeMap<Publisher, CutBoundaries>>,
}

/// Where the sources' rows lie.
struct Scratch {
    disk: Arc<dyn Disk>,
    files: BTreeMap<Publisher, LogFiles>,
    heaps: u64,
}

impl Scratch {
    fn files(&mut self, log: Publisher) -> LogFiles {
        let name = format!("log{}", self.files.len());
        self.files.entry(log).or_insert_with(|| LogFiles::new(self.disk.clone(), name)).clone()
    }

    fn heap(&mut self, log: Publisher) -> Heap {
        self.heaps += 1;
        Heap::new(self.files(log), self.heaps << 32)
    }
}

struct Log {
    state: State,
    /// That of the backup. The effects of what is before it are not known.
    began: Head,
    /// Those after the cut, which may end within an entry.
    effects: Effects,
    files: LogFiles,
    /// The entries that wait for [`Replayer::step`].
    queue: VecDeque<(EntryId, Bytes)>,
    kept: Option<ReplayedLog>,
}

impl Log {
    fn new(state: State, files: LogFiles) -> Log {
        let effects = Effects::new(files.clone(), &state);
        Log { began: state.head, state, effects, files, queue: VecDeque::new(), kept: None }
    }

    /// Those of a page's entries that come next, up to an index.
    fn next_of(&self, page: &SpanPage, through: u64) -> io::Result<EntryRange> {
        let end = self.queue.back().map_or(self.state.head.end, |&(end, _)| end);
        let range = entries_of(page)?.between(end.index, through);
        if range.entries.is_empty() || range.after == end { Ok(range) } else { Err(misfit()) }
    }

    /// Applies an entry, and keeps its effects.
    fn apply(&mut self, end: EntryId, data: &[u8]) -> io::Result<()> {
        self.state.apply(end, data, &mut self.effects)?;
        self.effects.stops.clear();
        if self.state.is_stable() {
            self.effects.mark_stable(self.state.head.ordinal());
        }
        self.effects.spill_if_large();
        self.state.heap_mut().map_or(Ok(()), |heap| heap.tidy(data.len()))
    }

    /// Applies a page as far as a head. Only the entry in which that lies keeps its effects.
    fn advance(&mut self, page: &SpanPage, head: Head, keeps_entries: bool) -> io::Result<()> {
        if keeps_entries && self.kept.is_none() {
            self.kept = Some(ReplayedLog::new(
                LogFiles::new(self.files.disk.clone(), format!("{}-kept", self.files.log)),
                self.state.head,
            )?);
        }
        let mut range = self.next_of(page, head.end.index)?;
        let last = (range.end() == head.end).then(|| range.entries.pop()).flatten();
        let mut heads = Vec::new();
        self.state.replay(&range, |state, _| heads.push(state.head))?;
        if let Some(last) = last {
            self.effects.mark_stable(self.state.head.ordinal());
            self.apply(head.end, &last.data)?;
            heads.push(self.state.head);
            range.entries.push(last);
        }
        self.kept.as_mut().map_or(Ok(()), |kept| kept.extend(range, heads))?;
        self.files.sweep_row_files()
    }

    fn check(&self, head: Head) -> io::Result<()> {
        let own = self.state.head;
        let fits = own.end == head.end && (own == head || own.position > head.position);
        if fits && self.state.is_stable() { Ok(()) } else { Err(misfit()) }
    }
}

fn misfit() -> io::Error {
    invalid("its entries do not follow from those before")
}

impl Replayer {
    /// Reads a backup, and puts its rows on an empty disk.
    pub fn load(backup: impl Read, disk: Arc<dyn Disk>) -> io::Result<Replayer> {
        let mut scratch = Scratch { disk, files: BTreeMap::new(), heaps: 0 };
        let (header, states) = Backup::open(backup)?.load(|log| scratch.heap(log))?;
        let mut logs = BTreeMap::from_iter(states.into_iter().map(|(log, it)| (log, Log::new(it, scratch.files(log)))));
        let cuts = logs.remove(&Publisher::Cuts).expect("a backup has the cut log");
        point_of(&cuts.state)?;
        Ok(Replayer { header, scratch, cuts, logs, boundaries: None })
    }

    /// Has [`Replayer::advance`] keep the sources' transactions on the disk, for [`Replayer::read`].
    pub fn keep_transactions(&mut self) {
        self.boundaries = Some(BTreeMap::new());
    }

    /// Answers [`Request::Read`](cutwater_protocol::log::Request::Read). What is before the backup is gone.
    pub fn read(&self, source: SourceId, from: PageToken, limit: usize, bytes: usize) -> io::Result<Reply> {
        let log = Publisher::Source(source);
        let Some(Log { kept: Some(kept), state: State { machine: StateMachine::Source(source), .. }, .. }) =
            self.logs.get(&log)
        else {
            return Ok(Reply::Gone);
        };
        kept.read((source, self.boundaries.as_ref().and_then(|all| all.get(&log))), from, limit, bytes)
    }

    /// Its cut.
    pub fn point(&self) -> Point {
        point_of(&self.cuts.state).expect("a backup has a cut")
    }

    /// The cut log's state.
    pub fn cuts(&self) -> &Cuts {
        let StateMachine::Cuts(cuts) = &self.cuts.state.machine else { panic!("the cut log's state") };
        cuts
    }

    /// The registry's.
    pub fn registry(&self) -> &Registry {
        let StateMachine::Registry(it) = &self.logs[&Publisher::Registry].state.machine else {
            panic!("the registry's state")
        };
        it
    }

    /// The catalog. Its network is compiled anew.
    pub fn catalog(&self) -> io::Result<Catalog> {
        catalog_of(&self.logs[&Publisher::Registry].state, &self.header)
    }

    /// Takes the cuts of a segment that it lacks, up to a time and number, and holds only a page at a time. Returns whether it has left any out.
    pub fn advance(
        &mut self,
        segment: impl Iterator<Item = io::Result<SpanPage>>,
        limit: (u64, Cut),
    ) -> io::Result<bool> {
        let (before, mut is_limited) = (self.cuts().cut, false);
        for page in segment {
            let page = page?;
            if page.log != Publisher::Cuts {
                let head = self.cuts().head(slot(page.log));
                let keeps_entries = self.boundaries.is_some() && page.log != Publisher::Registry;
                self.log_of(&page)?.advance(&page, head, keeps_entries)?;
            } else if !is_limited {
                for (end, data) in self.cuts.next_of(&page, u64::MAX)?.iter() {
                    is_limited = is_limited || self.take_cut(end, data, limit)?.is_none();
                }
                if is_limited && self.cuts().cut == before {
                    return Ok(true);
                }
            }
        }
        for slot in 0..self.cuts().heads.len() {
            let head = self.cuts().head(slot);
            match self.logs.get_mut(&log_in(slot)) {
                Some(log) => log.check(head).map(|()| log.effects.drop_through(head.ordinal()))?,
                None if head.position.0 == 0 => {}
                None => return Err(misfit()),
            }
        }
        Ok(is_limited)
    }

    /// Keeps all of a segment that it lacks in memory, for [`Replayer::step`].
    pub fn enqueue(&mut self, segment: impl Iterator<Item = io::Result<SpanPage>>) -> io::Result<()> {
        for page in segment {
            let page = page?;
            let log = if page.log == Publisher::Cuts { &mut self.cuts } else { self.log_of(&page)? };
            let range = log.next_of(&page, u64::MAX)?;
            log.queue.extend(range.iter().map(|(end, data)| (end, data.clone())));
        }
        Ok(())
    }

    /// Whether any cut is queued.
    pub fn has_queued(&self) -> bool {
        !self.cuts.queue.is_empty()
    }

    /// Takes the next cut that is queued, unless it is after those. Gives the exact changes of the sources' rows.
    pub fn step(&mut self, limit: (u64, Cut)) -> io::Result<Option<Vec<(Output, Changes)>>> {
        let (before, mut changes) = (self.cuts().cut, Vec::new());
        while self.cuts().cut == before {
            let Some((end, data)) = self.cuts.queue.front().cloned() else { return Ok(None) };
            let Some(moved) = self.take_cut(end, &data, limit)? else { return Ok(None) };
            self.cuts.queue.pop_front();
            for publisher in moved {
                let head = self.cuts().head(slot(publisher));
                let log = self.logs.get_mut(&publisher).ok_or_else(misfit)?;
                while let Some((end, data)) = log.queue.pop_front_if(|(end, _)| end.index <= head.end.index) {
                    log.apply(end, &data)?;
                }
                log.check(head)?;
                log.files.sweep_row_files()?;
                let lists = all_of(log.effects.take_through(head.ordinal()))?;
                let lists = lists.into_iter().filter(|_| publisher != Publisher::Registry);
                changes.extend(lists.map(|(relation, rows)| (Output { publisher, relation }, rows)));
            }
        }
        Ok(Some(changes))
    }

    /// The rows of a source that it has at the cut, as inserts, a few of one relation at a time.
    pub fn rows(&self, source: SourceId) -> io::Result<impl Iterator<Item = io::Result<(usize, Changes)>>> {
        let log = self.logs.get(&Publisher::Source(source));
        Ok(log.map(|log| log.state.rows_before(&log.effects)).transpose()?.into_iter().flatten())
    }

    /// Whether [`Replayer::rows`] are those of the cut. They are not while that is within a batch which the backup has whole.
    pub fn knows_rows(&self) -> bool {
        self.logs.iter().all(|(&publisher, log)| log.began.position <= self.cuts().head(slot(publisher)).position)
    }

    /// Writes a backup of its cut, with this id, for a restore that `replaces` the history of a later cut. As any backup, it has all
    /// of a batch within which its cut ends.
    pub fn save(mut self, id: u64, replaces: Option<Point>, out: impl Write) -> io::Result<()> {
        let (catalog, point) = (self.catalog()?, self.point());
        self.logs.retain(|&log, it| {
            it.state.head.position.0 > 0 || !matches!(log, Publisher::Source(id) if catalog.is_only_staged(id))
        });
        let sources = self.logs.keys().map(|&log| slot(log)).fold(catalog.lasting_sources(), usize::max);
        // Whether a new leader's first entry has followed the cut depends on the limit, and all hosts must come to one state.
        self.cuts.state.head.end = self.cuts().entry;
        let StateMachine::Cuts(cuts) = &mut self.cuts.state.machine else { panic!("the cut log's state") };
        cuts.replaces = replaces.filter(|it| it.epoch != point.epoch).and_then(|it| it.branch);
        self.logs.insert(Publisher::Cuts, self.cuts);
        let pages = Header::logs(sources).map(|log| {
            let state = self.logs.remove(&log).map(|log| log.state);
            Box::new(state.into_iter().flat_map(|state| state.into_image().into_pages(FORMAT))) as Pages
        });
        backup::write(out, &Header { id, at: (point.epoch, point.cut), sources, ..self.header }, pages)
    }

    /// Applies an entry of the cut log, unless it is after those. Gives the logs that it moves. A new leader's first has no data,
    /// and is no cut.
    fn take_cut(&mut self, end: EntryId, data: &[u8], limit: (u64, Cut)) -> io::Result<Option<Vec<Publisher>>> {
        let entry = if data.is_empty() { CutEntry::default() } else { CutEntry::decode(data).map_err(invalid)? };
        if (self.cuts().time.max(entry.time), self.cuts().cut.next()) > limit {
            return Ok(None);
        }
        let (before, heads) =
            (self.point(), Vec::from_iter(entry.heads.iter().map(|&(slot, _)| self.cuts().head(slot))));
        self.cuts.state.apply(end, data, &mut Effects::default())?;
        for (&(slot, _), earlier) in entry.heads.iter().zip(heads) {
            let (&Cuts { cut, time, .. }, head) = (self.cuts(), self.cuts().head(slot));
            if let Some(all) = &mut self.boundaries {
                let own =
                    all.entry(log_in(slot)).or_insert_with(|| CutBoundaries::new(before.epoch, before.cut, earlier));
                own.extend(&*self.scratch.disk, cut, head, time);
            }
        }
        Ok(Some(entry.heads.iter().map(|&(slot, _)| log_in(slot)).collect()))
    }

    /// The log of a page, which begins with the page's state if it has none yet.
    fn log_of(&mut self, page: &SpanPage) -> io::Result<&mut Log> {
        if !self.logs.contains_key(&page.log) {
            let state = state_of(page.state.clone(), || Some(self.scratch.heap(page.log)))?;
            self.logs.insert(page.log, Log::new(state, self.scratch.files(page.log)));
        }
        Ok(self.logs.get_mut(&page.log).expect("a log that has just been added"))
    }
}

fn all_of(taken: Taken) -> io::Result<Vec<(usize, Changes)>> {
    let (mut all, mut pieces) = match taken {
        Taken::Whole(changes) => return Ok(changes),
        Taken::InPieces(pieces) => (Vec::new(), pieces),
    };
    loop {
        let (piece, is_last) = pieces.take_next()?;
        all.extend(piece);
        if is_last {
            return Ok(all);
        }
    }
}
