//! The diffs of all queries, as a log-structured merge tree (O'Neil et al., 1996).
//!
//! Each query's newest entries are in memory. A *flush* writes some megabytes of them as a run, on another thread. That happens beyond
//! `Limits::spool_bytes`, and before a manifest. What was pushed in the last second or two may stay too, up to
//! `Limits::spool_burst_bytes`, because a burst is usually read at once.

use std::{collections::VecDeque, io, sync::Arc};

use cutwater_protocol::{Cut, QueryId};
use cutwater_rows::Changes;
use cutwater_runtime::{Instant, Io, Job};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use smallvec::SmallVec;

use crate::{
    burst::Burst,
    entry::{Entry, EntryId, Joiner},
    prefetch::{BATCH_DIFFS, likely_values, prefetch},
    queue::{Queue, Span},
    resident::{DiffRows, Resident},
    run::Run,
    runs::{Firsts, Runs},
};

/// A flush takes about so much out of memory. To gather it, and later to free it, holds up the role's thread.
const FLUSH_BYTES: usize = cutwater_runtime::mib(2);
/// What each query that it looks at counts for.
const QUEUE_BYTES: usize = 64;
const DROPPED_SHARE: usize = 64;

/// Those of all queries.
pub struct Diffs {
    /// None is empty, unless it is listed.
    queues: IndexMap<QueryId, Queue, RandomState>,
    pub(crate) runs: Runs,
    resident: usize,
    stored: usize,
    /// How much of that has been dropped since runs last were.
    dropped: usize,
    pub(crate) burst: Burst,
    /// The latest cut of any entry: now, and when the burst was last aged, and the time before.
    latest_cuts: [Cut; 3],
    /// The queries that have entries in memory, in the order in which they are flushed.
    pub(crate) unflushed: VecDeque<QueryId>,
    /// How many of the first of those the next manifest waits for.
    pub(crate) awaited: usize,
    flush: Option<Flush>,
    /// The number of the latest.
    flushes: u64,
}

struct Flush {
    began: Instant,
    /// For the first of the unflushed queries, the last entry that it takes, if any.
    taken: Vec<Option<EntryId>>,
    /// Whether the last of those has more that was to be taken.
    is_partial: bool,
    job: Job<io::Result<Run>>,
}

impl Diffs {
    /// The diffs that some runs have in these spans.
    pub(crate) fn new(runs: Runs, spans: Vec<(QueryId, Span)>) -> Self {
        let mut queues = IndexMap::<_, Queue, _>::default();
        for &(query, span) in &spans {
            let queue = queues.entry(query).or_default();
            queue.spans.push(span);
            (queue.last, queue.stored) = (Some(EntryId::end(span.last)), queue.stored + span.bytes);
        }
        let flushes = runs.live.last().map_or(0, |run| run.info.flush);
        let (stored, unflushed) = (spans.iter().map(|(_, span)| span.bytes).sum(), VecDeque::new());
        Diffs {
            queues,
            runs,
            resident: 0,
            stored,
            dropped: 0,
            burst: Burst::default(),
            latest_cuts: Default::default(),
            unflushed,
            awaited: 0,
            flush: None,
            flushes,
        }
    }

    /// How many bytes all queries have, in memory and on disk.
    pub fn size(&self) -> usize {
        self.resident + self.stored
    }

    /// The same for one query.
    pub fn size_of(&self, query: QueryId) -> usize {
        self.queues.get(&query).map_or(0, |queue| queue.resident + queue.stored)
    }

    /// How many bytes are in memory.
    pub fn resident(&self) -> usize {
        self.resident
    }

    /// Adds a query's diff at a cut, unless it has that. A tenant and its fork make the same diffs.
    pub fn push(&mut self, query: QueryId, cut: Cut, rows: DiffRows) {
        let queue = self.queues.entry(query).or_default();
        if queue.last >= Some(EntryId::start(cut)) {
            return;
        }
        let before = queue.resident;
        rows.split(cut, |entry| queue.push(entry));
        self.resident += queue.resident - before;
        self.burst.add(queue.resident - before);
        self.latest_cuts[0] = cut.max(self.latest_cuts[0]);
        if !std::mem::replace(&mut queue.is_listed, true) {
            self.unflushed.push_back(query);
        }
    }

    /// Brings the first and the last entry of some queries into the cache. The misses of each pass do not wait for one another.
    pub fn prefetch(&self, queries: impl Iterator<Item = QueryId>) {
        let queues = SmallVec::<[_; BATCH_DIFFS]>::from_iter(likely_values(&self.queues, queries));
        queues.iter().flat_map(|queue| [queue.tail.front(), queue.tail.back()]).flatten().for_each(prefetch);
    }

    /// A second has passed.
    pub(crate) fn age(&mut self) {
        self.burst.age();
        self.latest_cuts.copy_within(..2, 1);
    }

    /// No entry that came before the burst is beyond this cut.
    pub(crate) fn cut_before_burst(&self) -> Cut {
        self.latest_cuts[2]
    }

    /// A cut beyond which a query has no entry, and up to which it lacks none.
    pub fn end(&self, query: QueryId) -> Option<Cut> {
        Some(self.queues.get(&query)?.last?.cut)
    }

    /// The first entry at or after a position.
    pub fn next(&self, query: QueryId, from: EntryId) -> io::Result<Option<Entry>> {
        let Some(queue) = self.queues.get(&query).filter(|queue| queue.last >= Some(from)) else { return Ok(None) };
        let span = queue.spans.iter().find(|span| span.last >= from.cut);
        let first = span.map(|span| from.max(EntryId::start(span.first)));
        let stored = first.and_then(|first| stored(self.runs_from(queue, first.cut), query, first).next());
        Ok(stored.transpose()?.or_else(|| queue.tail_from(from).next().map(Resident::to_entry)))
    }

    /// The runs that may have any of a queue's entries from a cut on.
    fn runs_from(&self, queue: &Queue, from: Cut) -> &[Arc<Run>] {
        let flush = queue.first_flush(from);
        &self.runs.live[self.runs.live.partition_point(|run| run.info.flush < flush)..]
    }

    /// The first cut from `from` on that has an entry.
    pub fn next_cut(&self, query: QueryId, from: Cut) -> io::Result<Option<Cut>> {
        Ok(self.next(query, EntryId::start(from))?.map(|entry| entry.id.cut))
    }

    /// The last cut up to `through` that has an entry. As a rule that is the last of all, and else it is found by bisection.
    pub fn last_cut(&self, query: QueryId, through: Cut) -> io::Result<Option<Cut>> {
        let (mut found, mut left) = (None, 0..self.end(query).map_or(0, |end| end.min(through).0 + 1));
        let mut probe = left.end.saturating_sub(1);
        while !left.is_empty() {
            match self.next_cut(query, Cut(probe))?.filter(|cut| cut.0 < left.end) {
                Some(cut) => (found, left.start) = (Some(cut), cut.0 + 1),
                None => left.end = probe,
            }
            probe = left.start.midpoint(left.end);
        }
        Ok(found)
    }

    /// About how many bytes [`Diffs::drop_through`] would free.
    pub fn size_through(&self, query: QueryId, cut: Cut) -> usize {
        self.queues.get(&query).map_or(0, |queue| queue.sizes(Cut(0), cut).map(|span| span.bytes).sum())
    }

    /// The cut with which the entries from `from` on come to about this size, if they do.
    pub fn cut_at_size(&self, query: QueryId, from: Cut, mut bytes: usize) -> Option<Cut> {
        for Span { first, last, bytes: size, .. } in self.queues.get(&query)?.sizes(from, Cut(u64::MAX)) {
            if bytes <= size {
                return Some(Cut(first.0 + ((last.0 - first.0) as f64 * bytes as f64 / size as f64).ceil() as u64));
            }
            bytes -= size;
        }
        None
    }

    /// The diffs that take an answer from one cut to another. The reader works on any thread, and is unaffected by later changes.
    pub fn change(&self, query: QueryId, after: Cut, through: Cut) -> DiffReader {
        let from = after.next();
        let mut reader = DiffReader { query, span: None, runs: Vec::new(), tail: Vec::new(), size: 0 };
        if let Some(queue) = self.queues.get(&query) {
            let first = queue.spans.iter().find_map(|span| span.within(from, through));
            reader.span = first.map(|span| (span.first, through));
            reader.runs.extend(first.iter().flat_map(|span| self.runs_from(queue, span.first)).cloned());
            reader.tail.extend(queue.tail_from(EntryId::start(from)).take_while(|it| it.id().cut <= through).cloned());
            reader.size = queue.sizes(from, through).map(|span| span.bytes + span.saved).sum();
        }
        reader
    }

    /// Drops a query's entries up to a cut. Returns a cut up to that one, after which none was lost; `None` if none was at all.
    pub fn drop_through(&mut self, query: QueryId, cut: Cut) -> Option<Cut> {
        self.update(query, |queue| queue.drop_through(cut)).flatten()
    }

    /// Drops all of them.
    pub fn remove(&mut self, query: QueryId) {
        self.drop_through(query, self.end(query).unwrap_or_default());
    }

    /// Drops those of all other queries.
    pub(crate) fn retain(&mut self, is_kept: impl Fn(QueryId) -> bool) {
        let others = Vec::from_iter(self.queues.keys().copied().filter(|&query| !is_kept(query)));
        others.into_iter().for_each(|query| self.remove(query));
        // Cuts of another history may be used again.
        self.drop_runs();
    }

    /// Changes a queue, and keeps the totals.
    fn update<T>(&mut self, query: QueryId, change: impl FnOnce(&mut Queue) -> T) -> Option<T> {
        let queue = self.queues.get_mut(&query)?;
        let (resident, stored, outcome) = (queue.resident, queue.stored, change(queue));
        (self.resident, self.stored) = (self.resident + queue.resident - resident, self.stored + queue.stored - stored);
        self.dropped += stored.saturating_sub(queue.stored);
        if queue.resident + queue.stored == 0 && !queue.is_listed {
            self.queues.swap_remove(&query);
        }
        Some(outcome)
    }

    /// Drops the runs of which all has been dropped. That looks at every query, so it waits until it may free a good part.
    pub(crate) fn drop_runs(&mut self) {
        if self.runs.live.is_empty() || self.dropped < self.stored / DROPPED_SHARE {
            return;
        }
        self.runs.dropped += std::mem::take(&mut self.dropped);
        let firsts = self.queues.values().filter_map(|queue| Some(queue.spans.first()?.first));
        self.runs.drop_before(firsts.min().unwrap_or(Cut(u64::MAX)));
    }

    pub(crate) fn merge(&mut self, io: &mut dyn Io, room: usize) {
        let firsts =
            || Firsts::from_iter(self.queues.iter().filter_map(|(&id, it)| Some((id, it.spans.first()?.first))));
        self.runs.merge(io, self.stored, room, firsts);
    }

    /// What is on disk up to a cut.
    pub(crate) fn spans_through(&self, cut: Cut) -> Vec<(QueryId, Span)> {
        let all = self.queues.iter().flat_map(|(&query, queue)| queue.spans.iter().map(move |span| (query, span)));
        all.filter_map(|(query, span)| Some((query, span.within(Cut(0), cut)?))).collect()
    }

    pub(crate) fn flushing_since(&self) -> Option<Instant> {
        self.flush.as_ref().map(|flush| flush.began)
    }

    /// Starts to flush the next queries' entries up to a cut.
    pub(crate) fn start_flush(&mut self, io: &mut dyn Io, through: Cut) {
        let (mut entries, mut taken, mut bytes, mut is_partial) = (Vec::new(), Vec::new(), 0, false);
        while let Some(&query) = self.unflushed.get(taken.len()).filter(|_| bytes < FLUSH_BYTES) {
            if taken.len().is_multiple_of(BATCH_DIFFS) {
                self.prefetch(self.unflushed.range(taken.len()..).take(BATCH_DIFFS).copied());
            }
            let last = taken.push_mut(None);
            bytes += QUEUE_BYTES;
            for entry in self.queues[&query].tail.iter().take_while(|entry| entry.id().cut <= through) {
                is_partial = bytes >= FLUSH_BYTES && last.is_some();
                if is_partial {
                    break;
                }
                (*last, bytes) = (Some(entry.id()), bytes + entry.weight());
                entries.push((query, entry.clone()));
            }
        }
        if entries.is_empty() {
            return self.store(taken, false);
        }
        self.flushes += 1;
        let (id, flush, disk) = (io.random(), self.flushes, self.runs.disk.clone());
        let job = Job::start(io, move || {
            entries.sort_by_key(|&(query, _)| query);
            Run::write(&*disk, id, (0, flush), entries.into_iter().map(|(query, it)| Ok((query, it.to_entry()))))
        });
        self.flush = Some(Flush { began: io.now(), taken, is_partial, job });
    }

    /// If a flush has finished, takes its entries out of memory. Returns whether it has.
    pub(crate) fn finish_flush(&mut self) -> io::Result<bool> {
        let Some(run) = self.flush.as_mut().and_then(|flush| flush.job.finished()) else { return Ok(false) };
        let Flush { taken, is_partial, .. } = self.flush.take().expect("just seen");
        self.runs.live.push(Arc::new(run?));
        self.store(taken, is_partial);
        Ok(true)
    }

    fn store(&mut self, taken: Vec<Option<EntryId>>, is_partial: bool) {
        let finished = taken.len() - usize::from(is_partial);
        self.awaited = self.awaited.saturating_sub(finished);
        for (index, last) in taken.into_iter().enumerate() {
            if index.is_multiple_of(BATCH_DIFFS) {
                self.prefetch(self.unflushed.iter().take(BATCH_DIFFS).copied());
            }
            let (query, flush) = (self.unflushed[0], self.flushes);
            let is_listed = self.update(query, |queue| {
                last.into_iter().for_each(|last| queue.store_through(last, flush));
                queue.is_listed = index == finished || !queue.tail.is_empty();
                queue.is_listed
            });
            if index < finished {
                self.unflushed.pop_front();
                self.unflushed.extend(Some(query).filter(|_| is_listed == Some(true)));
            }
        }
    }
}

/// A query's entries on disk, from a position on.
fn stored(runs: &[Arc<Run>], query: QueryId, from: EntryId) -> impl Iterator<Item = io::Result<Entry>> {
    let later = runs.iter().filter(move |run| run.info.through >= from.cut);
    later.flat_map(move |run| run.range((query, from), query)).map(|found| Ok(found?.1))
}

/// The entries of one query in a range of cuts.
pub struct DiffReader {
    query: QueryId,
    /// The first and the last cut to read from the runs, if any.
    span: Option<(Cut, Cut)>,
    runs: Vec<Arc<Run>>,
    tail: Vec<Resident>,
    size: usize,
}

/// One without entries.
impl Default for DiffReader {
    fn default() -> Self {
        DiffReader { query: QueryId(0), span: None, runs: Vec::new(), tail: Vec::new(), size: 0 }
    }
}

impl DiffReader {
    /// About how many bytes they have, as plain rows. With 0, there are none.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Passes each list to `take`, with split ones joined again.
    pub fn drain(self, mut take: impl FnMut(&Changes)) -> io::Result<()> {
        let mut joiner = Joiner::default();
        let on_disk = self.span.into_iter().flat_map(|(first, last)| {
            let entries = stored(&self.runs, self.query, EntryId::start(first));
            entries.take_while(move |entry| !entry.as_ref().is_ok_and(|entry| entry.id.cut > last))
        });
        for entry in on_disk.chain(self.tail.iter().map(|entry| Ok(entry.to_entry()))) {
            joiner.push(entry?).iter().for_each(&mut take);
        }
        Ok(())
    }
}
