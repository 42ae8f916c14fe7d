//! The serving end: sends each reader what it lacks of a stream, as far as its credit goes.
//!
//! A reader that keeps up is served from the tail in memory, and one that does not from disk, a few blocks at a time.
//! All that is kept for a reader is its position, as for a consumer of Kafka, so a slow one costs the publisher nothing
//! and delays nobody. Hundreds that are behind at once, as after a restart of the cluster, share a budget for each poll
//! in round robin, so that a log server still answers writes. The cut log and the registry have one each, as all else waits for them.
//!
//! A log server may have thousands of streams, of which few have rows in a cut. The others are *quiet*: the outlet itself adds
//! each cut to those that are read, and to the rest once they are asked for. A poll passes over them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{Cut, Epoch, Lineage, Marks};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, decode};
use cutwater_topology::Publisher;

use crate::{
    Delta, Payload, Selection, Stream,
    content::{Content, ReadBlock},
    files::{BLOCK_BYTES, relation_bits},
    frame::{BATCH_WAIT, BUSY_INTERVAL, CREDIT_BYTES, Chunk, Frame, GAP, Request},
    relay::{Relayed, Report},
    snapshot::{SnapshotPart, SnapshotRead},
};

/// How many blocks one reader is served before the node attends to anything else.
const BLOCKS_PER_TURN: usize = 16;
/// The same while it loads, if it has asked for short turns.
const BLOCKS_PER_SHORT_TURN: usize = 1;
/// And about how much all the readers that are behind are served together.
const CATCH_UP_BYTES: isize = cutwater_runtime::mib(2) as isize;
/// A log server has hundreds of readers that take batches. Once a poll has sent so many, the other streams' wait for the next.
const BATCHES_PER_TURN: usize = 8;
/// Compaction waits for a reader below the floor while that reader is served at least this often.
const SLOW_READER_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for one that has yet to come from its snapshot to the end of the stream. It may be long at work on the snapshot, and would be again.
const LOADING_READER_TIMEOUT: Duration = Duration::from_secs(300);
/// A node counts as read for this long after it has been woken.
const AWAKE_FOR: Duration = Duration::from_millis(600);

/// The streams of one node, and their readers.
#[derive(Default)]
pub struct Outlet {
    offers: BTreeMap<Publisher, Offer>,
    /// Those that the next poll looks at, and when it is to look at each of the others again.
    polled: BTreeSet<Publisher>,
    timers: BTreeSet<(Instant, Publisher)>,
    /// The cut that the quiet streams have reached.
    passed: Cut,
    subscriptions: BTreeMap<Link, Publisher>,
    /// For each budget, the first reader that is behind for which the last poll had nothing left.
    next_behind: [Option<ReaderId>; 3],
    /// The last cut that ends a batch.
    batch_end: Cut,
    /// What relays have yet to be told.
    reports: Vec<Report>,
    /// When the readers were last told that the node is busy, and when one last woke it.
    told_busy: Option<Instant>,
    woken: Option<Instant>,
}

/// Readers are served in the order of these.
type ReaderId = (Publisher, Link);

/// What one poll may still send to the readers that are behind.
struct CatchUpBudget {
    /// Those before this one had their turn at the last poll.
    first: Option<ReaderId>,
    left: isize,
    /// The first for which nothing was left.
    next: Option<ReaderId>,
}

struct Offer {
    stream: Stream,
    readers: BTreeMap<Link, Reader>,
    /// Whether a reader may have something to be sent.
    is_dirty: bool,
    /// Whether the readers that keep up and wait for every cut have been served since that last became so.
    is_sent_ahead: bool,
    is_withheld: bool,
    is_quiet: bool,
    batch: Batch,
}

/// The cuts that wait to be sent to the readers that take them in batches.
struct Batch {
    after: Cut,
    due: Instant,
}

struct Reader {
    selections: Vec<Selection>,
    /// The bits of the relations whose chunks it is sent.
    relations: u64,
    /// The last cut that the reader has whole.
    frontier: Option<(Epoch, Cut)>,
    /// Until it has one: where it wants its snapshot, and what is left to send of that.
    wanted: Option<(Epoch, Cut)>,
    snapshot: Option<SnapshotRead>,
    /// The marks with which it has its frontier, until this has been checked.
    marks: Option<Marks>,
    /// The lineage that it was sent last.
    lineage: Option<Lineage>,
    in_batches: bool,
    is_standby: bool,
    in_short_turns: bool,
    /// Whether its last turn took it to the end of the stream.
    caught_up: bool,
    /// Whether it began with a snapshot, and has never caught up.
    is_loading: bool,
    next: Next,
    credit: isize,
    served: Instant,
    relayed: Option<Relayed>,
}

/// What to send a reader next, within one incarnation of the stream.
#[derive(Clone, Copy)]
enum Next {
    Undecided,
    Snapshot,
    Deltas { incarnation: u64, block: u64, chunk: usize },
    Nothing,
}

impl Outlet {
    /// Serves a stream from now on.
    pub fn offer(&mut self, publisher: Publisher, stream: Stream) {
        let batch = Batch { after: Cut(0), due: Instant::NEVER };
        let (readers, is_dirty, is_sent_ahead, is_withheld, is_quiet) = Default::default();
        self.offers.insert(publisher, Offer { stream, readers, is_dirty, is_sent_ahead, is_withheld, is_quiet, batch });
        self.polled.insert(publisher);
    }

    /// A stream that is on offer.
    pub fn stream(&self, publisher: Publisher) -> &Stream {
        &self.offers[&publisher].stream
    }

    /// A stream that is on offer, to write to. Its readers are served at the next poll.
    pub fn stream_mut(&mut self, publisher: Publisher) -> &mut Stream {
        let offer = self.offers.get_mut(&publisher).expect("a stream that is on offer");
        offer.mark_dirty();
        self.polled.insert(publisher);
        &mut offer.stream
    }

    /// Says whether a stream is quiet: whether it has no rows in any cut that is [passed](Outlet::pass) from now on.
    pub fn set_quiet(&mut self, publisher: Publisher, is_quiet: bool) -> Result<(), Fatal> {
        let offer = self.offers.get_mut(&publisher).expect("a stream that is on offer");
        offer.catch_up(self.passed)?;
        offer.is_quiet = is_quiet;
        self.polled.insert(publisher);
        Ok(())
    }

    /// The quiet streams have come to a cut.
    pub fn pass(&mut self, io: &mut dyn Io, cut: Cut) -> Result<(), Fatal> {
        self.passed = cut;
        for (&publisher, offer) in self.offers.iter_mut().filter(|(_, it)| it.is_quiet && !it.readers.is_empty()) {
            offer.catch_up(cut)?;
            offer.send_now(io, &mut self.reports)?;
            if offer.readers.values().any(|reader| !reader.caught_up || reader.in_batches) {
                self.polled.insert(publisher);
            }
        }
        Ok(())
    }

    /// Tells a stream of new branches, before it gets any cut of theirs. If they show that it holds cuts of an undone
    /// history, it discards all that it holds, and this returns false.
    pub fn follow(&mut self, publisher: Publisher, epoch: Epoch, lineage: &Lineage) -> Result<bool, Fatal> {
        let is_known = self.stream(publisher).content().is_none_or(|content| content.lineage.extends(lineage));
        if is_known { Ok(true) } else { self.stream_mut(publisher).follow(epoch, lineage) }
    }

    /// Drops the rows of a stream's unfinished cut. Its readers lose their links, and so drop those that they have been sent.
    pub fn take_back(&mut self, io: &mut dyn Io, publisher: Publisher) -> Result<(), Fatal> {
        self.close_readers(io, publisher);
        self.stream_mut(publisher).take_back()
    }

    /// While a stream is withheld, it has no readers, and to them it is not on offer.
    pub fn withhold(&mut self, io: &mut dyn Io, publisher: Publisher, is_withheld: bool) {
        self.offers.get_mut(&publisher).expect("a stream that is on offer").is_withheld = is_withheld;
        if is_withheld {
            self.close_readers(io, publisher);
        }
    }

    /// Serves a stream no more, and deletes it.
    pub fn withdraw(&mut self, io: &mut dyn Io, publisher: Publisher) -> Result<(), Fatal> {
        self.close_readers(io, publisher);
        self.polled.remove(&publisher);
        self.timers.retain(|&(_, of)| of != publisher);
        self.offers.remove(&publisher).expect("a stream that is on offer").stream.discard()
    }

    fn close_readers(&mut self, io: &mut dyn Io, publisher: Publisher) {
        for link in Vec::from_iter(self.offers[&publisher].readers.keys().copied()) {
            io.close(link);
            self.unsubscribe(link);
        }
    }

    /// Has a batch end at a cut, once a stream has that. If all publishers name the same cuts, a fan-in gets its inputs' batches together.
    pub fn end_batch_at(&mut self, cut: Cut) {
        self.batch_end = cut;
    }

    /// Takes an event on a link of `Service::Stream` that another node dialed.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            self.unsubscribe(link);
            return Ok(());
        };
        match decode(&message)? {
            Request::Subscribe {
                publisher,
                selections,
                after,
                wanted,
                marks,
                in_batches,
                is_standby,
                in_short_turns,
            } => {
                // The reader may have heard of a new source before this node has.
                let Some(offer) = self.offers.get_mut(&publisher).filter(|offer| !offer.is_withheld) else {
                    io.close(link);
                    return Ok(());
                };
                let credit = CREDIT_BYTES as isize;
                let reader = Reader {
                    relations: relation_bits(selections.iter().map(|selection| selection.relation).chain([GAP])),
                    selections,
                    frontier: after,
                    wanted,
                    snapshot: None,
                    marks: after.map(|_| marks),
                    lineage: None,
                    in_batches,
                    is_standby,
                    in_short_turns,
                    caught_up: false,
                    is_loading: after.is_none(),
                    next: Next::Undecided,
                    credit,
                    served: io.now(),
                    relayed: None,
                };
                offer.catch_up(self.passed)?;
                offer.readers.insert(link, reader);
                self.polled.insert(publisher);
                offer.mark_dirty();
                self.subscriptions.insert(link, publisher);
            }
            Request::Credit(bytes) => {
                if let Some(reader) = self.reader_mut(link) {
                    reader.credit += bytes as isize;
                }
            }
            Request::Relay(relay, id) => {
                let earlier = self.reader_mut(link).and_then(|reader| {
                    reader.set_muted(io, link, false);
                    reader.relayed.replace(Relayed::new(relay, id))
                });
                self.reports.extend(earlier.and_then(|mut earlier| earlier.report(None)));
            }
            Request::Mute(is_muted) => {
                self.reader_mut(link).into_iter().for_each(|it| it.set_muted(io, link, is_muted))
            }
            Request::Unsubscribe => {
                self.unsubscribe(link);
                io.set_quiet(link, false);
                io.send_positional(link, &Frame::Unsubscribed);
            }
            Request::Wake => self.woken = Some(io.now()),
            Request::Probe(publisher) => {
                let mut offer = self.offers.get_mut(&publisher).filter(|offer| !offer.is_withheld);
                offer.iter_mut().try_for_each(|offer| offer.catch_up(self.passed))?;
                io.send_positional(link, &Frame::Extent(offer.and_then(|offer| offer.stream.extent())));
            }
        }
        Ok(())
    }

    fn unsubscribe(&mut self, link: Link) {
        if let Some(offer) = self.subscriptions.remove(&link).and_then(|publisher| self.offers.get_mut(&publisher)) {
            self.reports.extend(offer.readers.remove(&link).and_then(|reader| reader.relayed?.report(None)));
        }
    }

    /// The reader on a link, which is served at the next poll.
    fn reader_mut(&mut self, link: Link) -> Option<&mut Reader> {
        let publisher = *self.subscriptions.get(&link)?;
        let offer = self.offers.get_mut(&publisher)?;
        self.polled.insert(publisher);
        offer.mark_dirty();
        offer.readers.get_mut(&link)
    }

    pub(crate) fn take_reports(&mut self) -> impl Iterator<Item = Report> {
        self.reports.drain(..)
    }

    /// Whether every reader takes its bare progress from this relay.
    pub(crate) fn is_muted_for(&self, relay: NodeId) -> bool {
        let is_muted = |relayed: &Relayed| relayed.is_muted && relayed.relay == relay;
        let mut readers = self.offers.values().flat_map(|offer| offer.readers.values());
        readers.all(|reader| !reader.in_batches && reader.relayed.as_ref().is_some_and(is_muted))
    }

    /// Whether any reader but a standby copy has subscribed, or waits to.
    pub fn is_read(&self, now: Instant) -> bool {
        self.woken.is_some_and(|woken| now < woken + AWAKE_FOR)
            || self.offers.values().flat_map(|offer| offer.readers.values()).any(|reader| !reader.is_standby)
    }

    /// Tells the readers that large work holds the next cut up, unless it just has. Returns when to say so again.
    pub fn tell_busy(&mut self, io: &mut dyn Io) -> Instant {
        if let Some(due) = self.told_busy.map(|told| told + BUSY_INTERVAL).filter(|&due| io.now() < due) {
            return due;
        }
        self.subscriptions.keys().for_each(|&link| io.send_positional(link, &Frame::Busy));
        *self.told_busy.insert(io.now()) + BUSY_INTERVAL
    }

    /// Whether every reader has all that there is, and so needs nothing until there is more.
    pub fn is_caught_up(&self) -> bool {
        self.offers.values().flat_map(|offer| offer.readers.values()).all(|reader| reader.caught_up)
    }

    /// Queues what is new in a stream for the readers that wait for every cut, ahead of the poll. One flush then sends that of all streams.
    pub fn send_now(&mut self, io: &mut dyn Io, publisher: Publisher) -> Result<(), Fatal> {
        self.offers.get_mut(&publisher).expect("a stream that is on offer").send_now(io, &mut self.reports)
    }

    /// The sum of the numbers of the blocks that its readers have come to.
    pub fn blocks_passed(&self) -> u64 {
        let readers = self.offers.values().flat_map(|offer| offer.readers.values());
        readers.map(|reader| if let Next::Deltas { block, .. } = reader.next { block } else { 0 }).sum()
    }

    /// Serves the readers, and compacts.
    pub fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let (now, mut deadline, mut batches) = (io.now(), Instant::NEVER, 0);
        let mut budgets = self.next_behind.map(|first| CatchUpBudget { first, left: CATCH_UP_BYTES, next: None });
        while let Some(&(_, publisher)) = self.timers.first().filter(|&&(due, _)| due <= now) {
            self.timers.pop_first();
            self.polled.insert(publisher);
        }
        let mut passed_over = Vec::new();
        for &publisher in &self.polled {
            let Offer { stream, readers, is_dirty, is_sent_ahead, is_quiet, batch, .. } =
                self.offers.get_mut(&publisher).expect("a stream that is on offer");
            if (std::mem::take(is_dirty) || now >= batch.due)
                && let Some(content) = stream.content()
            {
                *is_dirty = batches >= BATCHES_PER_TURN;
                let batch_is_due = !*is_dirty && batch.end_at(content.extent.upper, self.batch_end, now);
                for (&link, reader) in readers.iter_mut() {
                    let is_due = if reader.in_batches { batch_is_due } else { !*is_sent_ahead };
                    if !reader.caught_up {
                        let budget = &mut budgets[CatchUpBudget::index(publisher)];
                        *is_dirty |= stream.discard_if_damaged(budget.serve(io, (publisher, link), reader, content))?;
                    } else if is_due {
                        batches += usize::from(reader.in_batches);
                        *is_dirty |= stream.discard_if_damaged(reader.serve(io, link, content))?;
                    }
                    self.reports.extend(reader.report());
                }
            }
            let takes_batches = stream.content().is_some() && readers.values().any(|reader| reader.in_batches);
            let needed = || readers.values_mut().filter_map(|reader| reader.hold(now)).min();
            let due = stream.compact(io, needed)?.min(if takes_batches { batch.due } else { Instant::NEVER });
            if *is_quiet && !*is_dirty && !stream.content().is_some_and(Content::is_compacting) {
                passed_over.push(publisher);
                self.timers.extend((due < Instant::NEVER).then_some((due, publisher)));
            }
            deadline = deadline.min(if *is_dirty { now } else { due });
        }
        passed_over.iter().for_each(|publisher| _ = self.polled.remove(publisher));
        self.next_behind = budgets.map(|budget| budget.next);
        Ok(self.timers.first().map_or(deadline, |&(due, _)| due.min(deadline)))
    }
}

impl Offer {
    fn mark_dirty(&mut self) {
        (self.is_dirty, self.is_sent_ahead) = (true, false);
    }

    /// Adds the cuts that have passed a quiet stream by.
    fn catch_up(&mut self, passed: Cut) -> Result<(), Fatal> {
        if self.is_quiet && self.stream.extent().is_some_and(|extent| extent.upper < passed) {
            self.mark_dirty();
            self.stream.append(Delta::<Payload> { cut: passed, changes: Vec::new() })?;
        }
        Ok(())
    }

    fn send_now(&mut self, io: &mut dyn Io, reports: &mut Vec<Report>) -> Result<(), Fatal> {
        let Some(content) = self.stream.content() else { return Ok(()) };
        for (&link, reader) in self.readers.iter_mut().filter(|(_, reader)| reader.caught_up && !reader.in_batches) {
            self.stream.discard_if_damaged(reader.serve(io, link, content))?;
            reports.extend(reader.report());
        }
        self.is_sent_ahead = true;
        Ok(())
    }
}

impl CatchUpBudget {
    fn index(publisher: Publisher) -> usize {
        match publisher {
            Publisher::Cuts => 0,
            Publisher::Registry => 1,
            Publisher::Source(_) | Publisher::Program(_) => 2,
        }
    }

    /// Gives a reader that is behind its turn, if that has come. Returns whether it could be sent more at once.
    fn serve(&mut self, io: &mut dyn Io, id: ReaderId, reader: &mut Reader, content: &Content) -> Result<bool, Fatal> {
        let credit = reader.credit;
        if credit <= 0 {
            return Ok(false);
        }
        if self.left <= 0 {
            self.next.get_or_insert(id);
            return Ok(true);
        }
        if Some(id) < self.first {
            return Ok(true);
        }
        let (_, link) = id;
        let has_more = reader.serve(io, link, content)?;
        // A turn that has sent little of its blocks has still read them all.
        self.left -= if has_more { (BLOCKS_PER_TURN * BLOCK_BYTES) as isize } else { credit - reader.credit };
        Ok(has_more)
    }
}

impl Batch {
    /// Starts the next batch after `upper` if this one is due, and returns whether it was. A lone cut is no batch.
    fn end_at(&mut self, upper: Cut, end: Cut, now: Instant) -> bool {
        let is_due = now >= self.due || self.after.next() < end && end <= upper;
        if is_due {
            *self = Batch { after: upper, due: Instant::NEVER };
        } else if upper != self.after {
            self.due = self.due.min(now + BATCH_WAIT);
        }
        is_due
    }
}

impl Reader {
    /// The cut from which on the stream is kept for it. One that has been too slow for that lets go of its snapshot too.
    fn hold(&mut self, now: Instant) -> Option<Cut> {
        if now - self.served >= if self.is_loading { LOADING_READER_TIMEOUT } else { SLOW_READER_TIMEOUT } {
            self.snapshot = None;
            return None;
        }
        self.frontier.map(|(_, cut)| cut).or(self.snapshot.as_ref().map(|snapshot| snapshot.cut))
    }

    /// Takes one turn, and returns whether there is more that could be sent at once.
    fn serve(&mut self, io: &mut dyn Io, link: Link, content: &Content) -> Result<bool, Fatal> {
        let extent = content.extent;
        self.caught_up = false;
        // A reader that is ahead is told too: its cuts may be of an undone history.
        if self.frontier.is_some() || self.lineage.is_some() {
            self.send_lineage(io, link, content);
        }
        for _ in 0..if self.in_short_turns && self.is_loading { BLOCKS_PER_SHORT_TURN } else { BLOCKS_PER_TURN } {
            if self.credit <= 0 {
                return Ok(false);
            }
            self.next = match self.next {
                Next::Nothing => return Ok(false),
                Next::Undecided => match self.frontier {
                    None => {
                        let wanted = self.wanted.filter(|&(epoch, _)| epoch == extent.epoch);
                        let at =
                            self.snapshot.insert(SnapshotRead::new(content, wanted.map_or(Cut(0), |it| it.1))?).cut;
                        self.send(io, link, Frame::Begin { epoch: extent.epoch, since: extent.since, at });
                        self.send_lineage(io, link, content);
                        Next::Snapshot
                    }
                    Some(frontier) if frontier > (extent.epoch, extent.upper) => return Ok(false),
                    Some(frontier) if frontier < (extent.epoch, extent.since) => self.send_gone(io, link),
                    // Two copies that agree on this have the same rows at that cut, whatever gaps they had before.
                    Some((_, cut)) if self.marks.take().is_some_and(|marks| marks != content.gaps.at(cut)) => {
                        self.send_gone(io, link)
                    }
                    Some((_, cut)) => {
                        Next::Deltas { incarnation: content.incarnation, block: content.block_after(cut)?, chunk: 0 }
                    }
                },
                Next::Snapshot => self.send_snapshot_part(io, link, content)?,
                Next::Deltas { incarnation, block, chunk } if incarnation == content.incarnation => {
                    match content.read(block, self.relations)? {
                        Some(ReadBlock { chunks, upper, is_tail }) => {
                            self.send_block(io, link, content, &chunks[chunk.min(chunks.len())..], Some(upper));
                            if is_tail {
                                self.next = Next::Deltas { incarnation, block, chunk: chunks.len() };
                                (self.caught_up, self.is_loading) = (true, false);
                                return Ok(false);
                            }
                            Next::Deltas { incarnation, block: block + 1, chunk: 0 }
                        }
                        // The block held nothing above `since`, so the reader has lost nothing if it has come that far.
                        None => Next::Undecided,
                    }
                }
                Next::Deltas { .. } => self.send_gone(io, link),
            };
        }
        Ok(true)
    }

    fn send_snapshot_part(&mut self, io: &mut dyn Io, link: Link, content: &Content) -> Result<Next, Fatal> {
        let Some(mut snapshot) = self.snapshot.take() else { return Ok(self.send_gone(io, link)) };
        match snapshot.next(content, self.relations)? {
            SnapshotPart::Rows(chunks) => self.send_block(io, link, content, &chunks, None),
            SnapshotPart::Undo(chunks) => {
                let selected = chunks.iter().flat_map(|chunk| self.selections.iter().filter_map(|it| it.apply(chunk)));
                self.send(io, link, Frame::Undo(selected.collect()));
            }
            SnapshotPart::End(mark) => {
                self.send_block(io, link, content, mark.as_slice(), Some(snapshot.cut));
                return Ok(Next::Undecided);
            }
            SnapshotPart::Gone => return Ok(self.send_gone(io, link)),
        }
        self.snapshot = Some(snapshot);
        Ok(Next::Snapshot)
    }

    /// Sends the selected rows of cuts that the reader lacks, and then the progress that they complete.
    fn send_block(&mut self, io: &mut dyn Io, link: Link, content: &Content, chunks: &[Chunk], upper: Option<Cut>) {
        let frontier = self.frontier.map(|(_, cut)| cut);
        for chunk in chunks.iter().filter(|chunk| Some(chunk.cut) > frontier) {
            if chunk.relation == GAP {
                self.send(io, link, Frame::Rows(chunk.clone()));
            }
            for selection in 0..self.selections.len() {
                if let Some(selected) = self.selections[selection].apply(chunk) {
                    self.send(io, link, Frame::Rows(selected));
                }
            }
        }
        if let Some(upper) = upper.filter(|&upper| Some(upper) > frontier) {
            self.relayed.iter_mut().for_each(|relayed| relayed.floor = content.floor);
            if !self.relayed.as_ref().is_some_and(|relayed| relayed.carries(upper, &content.lineage)) {
                self.send(io, link, Frame::Progress { upper, floor: content.floor });
            }
            self.frontier = Some((content.extent.epoch, upper));
        }
    }

    /// A reader that turns from its relay is sent the progress that was left to that.
    fn set_muted(&mut self, io: &mut dyn Io, link: Link, is_muted: bool) {
        let Some(relayed) = &mut self.relayed else { return };
        relayed.is_muted = is_muted;
        io.set_quiet(link, is_muted);
        let floor = relayed.floor;
        if let Some((sent, (_, upper))) = relayed.sent.zip(self.frontier)
            && !is_muted
            && sent < upper
        {
            self.send(io, link, Frame::Progress { upper, floor });
        }
    }

    /// What its relay is to be told, after a turn.
    fn report(&mut self) -> Option<Report> {
        self.relayed.as_mut()?.report(self.frontier.filter(|_| self.caught_up).map(|(_, cut)| cut))
    }

    fn send_lineage(&mut self, io: &mut dyn Io, link: Link, content: &Content) {
        if self.lineage.as_ref() != Some(&content.lineage) {
            self.lineage = Some(content.lineage.clone());
            io.send_positional(link, &Frame::Lineage(content.extent.epoch, content.lineage.clone()));
        }
    }

    fn send_gone(&mut self, io: &mut dyn Io, link: Link) -> Next {
        io.send_positional(link, &Frame::Gone);
        Next::Nothing
    }

    fn send(&mut self, io: &mut dyn Io, link: Link, frame: Frame) {
        self.credit -= frame.weight() as isize;
        self.served = io.now();
        self.relayed.iter_mut().for_each(|relayed| relayed.on_sent(&frame));
        io.send_positional(link, &frame);
    }
}

#[cfg(test)]
mod tests {
    use cutwater_rows::{ChangesBuilder, Sign, Value};
    use cutwater_runtime::{Service, simulated::World};

    use super::*;
    use crate::{Delta, follower::tests::IdleRole};

    const READERS: usize = 100;
    const SOURCE: Publisher = Publisher::Source(cutwater_topology::SourceId(0));

    /// Runs a test on an outlet with large streams of the cut log and of a source. It is also given a way to subscribe a reader.
    fn with_large_streams(test: impl FnOnce(&mut Outlet, &mut dyn Io, &dyn Fn(&mut Outlet, &mut dyn Io, Publisher))) {
        let mut world = World::new(0);
        let [publisher, reader] = ["publisher", "reader"].map(|name| world.add(name, |_| Ok(IdleRole)));
        world.with(publisher, |_: &mut IdleRole, io| {
            let mut outlet = Outlet::default();
            for (publisher, name) in [(Publisher::Cuts, "cuts"), (SOURCE, "source")] {
                let mut rows = ChangesBuilder::default();
                (0..200_000).for_each(|row| rows.push_values(Sign::Insert, [Value::Number(row << 32)]));
                let mut stream = Stream::recover(io.disk(), name).unwrap();
                let snapshot = Delta { cut: Cut(1), changes: vec![(0, rows.finish())] };
                stream.begin(io, Epoch { began: 1, nonce: 1 }, &Lineage::default(), snapshot).unwrap();
                outlet.offer(publisher, stream);
            }
            test(&mut outlet, io, &|outlet, io, publisher| {
                let request = Request::Subscribe {
                    publisher,
                    selections: vec![Selection::all(0, 0)],
                    after: None,
                    wanted: None,
                    marks: Marks::default(),
                    in_batches: false,
                    is_standby: false,
                    in_short_turns: false,
                };
                let link = io.connect(reader, Service::Stream);
                outlet.handle(io, link, Event::Received(cutwater_runtime::encode(&request).into())).unwrap();
            });
        });
    }

    /// How many readers of a stream have used up their credit.
    fn served(outlet: &Outlet, publisher: Publisher) -> usize {
        outlet.offers[&publisher].readers.values().filter(|reader| reader.credit <= 0).count()
    }

    #[test]
    fn many_readers_that_are_behind_are_served_in_turn_and_not_in_one_poll() {
        with_large_streams(|outlet, io, subscribe| {
            (0..READERS).for_each(|_| subscribe(outlet, io, Publisher::Cuts));
            outlet.poll(io).unwrap();
            assert!((1..READERS / 2).contains(&served(outlet, Publisher::Cuts)));
            assert!((0..READERS).any(|_| outlet.poll(io).unwrap() == Instant::NEVER));
            assert_eq!(served(outlet, Publisher::Cuts), READERS);
        });
    }

    #[test]
    fn a_reader_of_the_cut_log_does_not_wait_for_a_round_of_the_sources_readers() {
        with_large_streams(|outlet, io, subscribe| {
            (0..READERS).for_each(|_| subscribe(outlet, io, SOURCE));
            outlet.poll(io).unwrap();
            subscribe(outlet, io, Publisher::Cuts);
            outlet.poll(io).unwrap();
            assert!(served(outlet, SOURCE) < READERS && served(outlet, Publisher::Cuts) == 1);
        });
    }
}
