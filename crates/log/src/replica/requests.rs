//! The requests that a leader has accepted and not yet answered.
//!
//! A write waits for the positions that it follows, for its relations to be declared, for its [turn](super::turns) and for its [time](super::throttle). It is proposed, and is answered when its entry is applied. A read is
//! linearizable by ReadIndex (Ongaro's dissertation, §6.4): it waits until a majority has confirmed that this replica
//! still leads, and all that was then committed has been applied. A request is refused with [`Notice::Deposed`] only
//! when it is certain never to take effect.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use cutwater_log_client::CutVector;
use cutwater_protocol::{
    EntryId, Mark, Position,
    log::{Overload, Reply, Request, envelope::Notice},
};
use cutwater_runtime::{Instant, Io, Link};
use cutwater_topology::{CatalogStamp, SourceId, TableDigest};

use super::{
    declared::Declared,
    throttle::Throttle,
    turns::{Turn, Turns},
};
use crate::{
    consensus::{ConfirmedRead, Group},
    machine::{StateMachine, mark_entry, slices, slices::SLICE_BYTES},
};

/// A log refuses requests while it has this many bytes of them unanswered.
const IN_FLIGHT_BYTES: usize = cutwater_runtime::mib(128);
/// What a request counts for beyond its entry.
const REQUEST_BYTES: usize = 512;
/// How long a write waits for its relations to be declared, or for its turn. That is less than its gateway waits.
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(3);
/// No slice is proposed while so many entries are uncommitted. That is the most that another log's entry waits behind.
const SLICES_IN_FLIGHT: u64 = 16;
/// About so many transactions make up the mean size.
const SIZES_AVERAGED: u64 = 32;

/// Where a reply goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplyTo {
    pub(crate) link: Link,
    pub(crate) id: u64,
}

impl ReplyTo {
    pub(crate) fn reply(self, io: &mut dyn Io, reply: Reply) {
        io.send(self.link, &Notice::Reply { id: self.id, reply });
    }

    pub(crate) fn refuse_as_deposed(self, io: &mut dyn Io) {
        io.send(self.link, &Notice::Deposed { id: self.id });
    }
}

#[derive(Default)]
pub(super) struct Requests {
    /// The term for which requests are taken, if any.
    pub(super) term: Option<u64>,
    pub(super) declared: Declared,
    /// Whether it has proposed a mark in that term.
    is_marked: bool,
    bytes: usize,
    /// Those of a pipeline are in its order.
    waiting: Vec<WaitingWrite>,
    turns: Turns,
    pub(super) throttle: Throttle,
    /// The mean size of its recent transactions.
    pub(super) transaction_bytes: u64,
    queued: Vec<(ReplyTo, Bytes)>,
    /// How many slices of the first of those have been proposed.
    sliced: usize,
    /// By index and term, each with the size of its entry.
    proposed: BTreeMap<(u64, u64), (ReplyTo, usize)>,
    applied_term: u64,
    /// The writes that have been applied, and wait for [`Requests::confirm_writes`].
    unconfirmed: Vec<(ReplyTo, EntryId, Position, Mark)>,
    /// In the order of their rounds. Those of the round `self.round` have yet to be asked for.
    reads: VecDeque<Read>,
    round: u64,
    confirmed: VecDeque<ConfirmedRead>,
}

struct WaitingWrite {
    reply_to: ReplyTo,
    entry: Bytes,
    needs: Needs,
    deadline: Instant,
}

/// What must be there before a write is proposed.
pub(super) struct Needs {
    pub(super) follows: Vec<(SourceId, Position)>,
    /// How long it waits for those.
    pub(super) follows_timeout: Duration,
    pub(super) table: TableDigest,
    pub(super) widths: std::collections::BTreeMap<usize, usize>,
    pub(super) turn: Option<Turn>,
    pub(super) not_before: Instant,
}

impl Needs {
    fn are_met(&self, declared: &Declared, latest: Option<&CutVector>) -> bool {
        declared.has(self.table, &self.widths)
            && (self.follows.is_empty() || latest.is_some_and(|latest| latest.includes(&self.follows)))
    }
}

struct Read {
    round: u64,
    reply_to: ReplyTo,
    request: Request,
    /// That of its sender, if that is a gateway.
    catalog: Option<CatalogStamp>,
}

impl Requests {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The writes and commands that have yet to be answered.
    pub(super) fn unanswered(&self) -> impl Iterator<Item = ReplyTo> {
        let waiting = self.waiting.iter().map(|write| write.reply_to);
        waiting.chain(self.queued.iter().map(|it| it.0)).chain(self.proposed.values().map(|it| it.0))
    }

    /// When a write of so many transactions and bytes may be proposed, unless it is to be refused.
    pub(super) fn schedule(&mut self, now: Instant, transactions: usize, bytes: usize) -> Option<Instant> {
        let at = self.throttle.schedule(now, transactions, bytes)?;
        let kept = SIZES_AVERAGED.saturating_sub(transactions as u64) * u64::from(self.transaction_bytes > 0);
        self.transaction_bytes = (kept * self.transaction_bytes + bytes as u64) / (kept + transactions as u64).max(1);
        Some(at)
    }

    /// Takes an entry that has been [admitted](Requests::admit), to be proposed once it has what it needs.
    pub(super) fn write(
        &mut self,
        io: &mut dyn Io,
        reply_to: ReplyTo,
        entry: Bytes,
        needs: Needs,
        latest: Option<&CutVector>,
    ) {
        let timeout = if needs.follows.is_empty() { DECLARATION_TIMEOUT } else { needs.follows_timeout };
        let deadline = needs.not_before.max(io.now() + timeout);
        let write = WaitingWrite { reply_to, entry, needs, deadline };
        if self.is_ready(io.now(), &write, latest) {
            self.queue(io.now(), write);
        } else {
            let place = |write: &WaitingWrite| write.needs.turn.as_ref().map(|turn| turn.last);
            self.waiting.insert(self.waiting.partition_point(|other| place(other) <= place(&write)), write);
        }
    }

    fn is_ready(&self, now: Instant, WaitingWrite { needs, .. }: &WaitingWrite, latest: Option<&CutVector>) -> bool {
        now >= needs.not_before
            && needs.are_met(&self.declared, latest)
            && needs.turn.as_ref().is_none_or(|turn| self.turns.has_come(turn))
    }

    fn queue(&mut self, now: Instant, write: WaitingWrite) {
        write.needs.turn.into_iter().for_each(|turn| self.turns.on_queued(now, turn));
        self.queued.push((write.reply_to, write.entry));
    }

    /// Has the writes that wait for their turns look at what has been applied.
    pub(super) fn review_turns(&mut self, machine: &StateMachine) {
        self.waiting.iter_mut().filter_map(|write| write.needs.turn.as_mut()).for_each(|turn| turn.review(machine));
    }

    /// Takes an entry that needs nothing.
    pub(super) fn command(&mut self, io: &mut dyn Io, reply_to: ReplyTo, entry: Bytes) {
        if self.admit(io, reply_to, entry.len(), false) {
            self.queued.push((reply_to, entry));
        }
    }

    pub(super) fn read(&mut self, io: &mut dyn Io, reply_to: ReplyTo, request: Request, catalog: Option<CatalogStamp>) {
        if self.admit(
            io,
            reply_to,
            0,
            matches!(request, Request::Hold(_) | Request::LatestWrite { .. } | Request::Reach { .. }),
        ) {
            self.reads.push_back(Read { round: self.round, reply_to, request, catalog });
        }
    }

    /// Queues the writes that have what they need, and refuses those that have waited too long.
    pub(super) fn check_follows(&mut self, io: &mut dyn Io, latest: Option<&CutVector>) {
        self.turns.expire(io.now());
        for write in std::mem::take(&mut self.waiting) {
            if self.is_ready(io.now(), &write, latest) {
                self.queue(io.now(), write);
            } else if io.now() >= write.deadline {
                self.bytes -= REQUEST_BYTES + write.entry.len();
                let reply = if write.needs.are_met(&self.declared, latest) {
                    Reply::Overloaded(Overload::OutOfTurn)
                } else if self.declared.has(write.needs.table, &write.needs.widths) {
                    Reply::TimedOut
                } else {
                    Reply::Overloaded(Overload::Undeclared)
                };
                write.reply_to.reply(io, reply);
            } else {
                self.waiting.push(write);
            }
        }
    }

    /// Gives the group what is ready for it, or if it no longer leads in that term, refuses all of that.
    pub(super) fn submit(&mut self, io: &mut dyn Io, group: &mut Group, is_source: bool) {
        if self.term != group.leads() {
            (self.term, self.is_marked) = (group.leads(), false);
            self.step_down(io);
        }
        while !self.queued.is_empty() && group.takes_proposals() {
            if is_source && !std::mem::replace(&mut self.is_marked, true) {
                group.propose([mark_entry(io.random())].into_iter());
            } else if !self.propose(group) {
                break;
            }
        }
        if self.reads.back().is_some_and(|read| read.round == self.round) && group.begin_read(self.round) {
            self.round += 1;
        }
        if let Some(confirmed) = group.confirmed_read() {
            self.confirmed.push_back(confirmed);
        }
    }

    /// An entry has been applied, or with `Reply::Unknown`, a snapshot that ends in it.
    pub(super) fn applied(&mut self, io: &mut dyn Io, end: EntryId, reply: Reply) {
        if let Some((reply_to, size)) = self.proposed.remove(&(end.index, end.term)) {
            self.bytes -= REQUEST_BYTES + size;
            match reply {
                Reply::Written(position, mark) => self.unconfirmed.push((reply_to, end, position, mark)),
                reply => reply_to.reply(io, reply),
            }
        }
        let passed = self.proposed.first_key_value().is_some_and(|(&(index, _), _)| index <= end.index);
        if passed || std::mem::replace(&mut self.applied_term, end.term) < end.term {
            // Terms never fall along a log, so no entry of an earlier term can come after this one.
            let lost = |&(index, term): &(u64, u64), _: &mut _| index <= end.index || term < end.term;
            for ((index, _), (reply_to, size)) in self.proposed.extract_if(.., lost) {
                self.bytes -= REQUEST_BYTES + size;
                if index < end.index { reply_to.reply(io, Reply::Unknown) } else { reply_to.refuse_as_deposed(io) }
            }
        }
    }

    /// The last write that has been applied, unless it has been answered.
    pub(super) fn last_unconfirmed(&self) -> Option<(EntryId, Position)> {
        self.unconfirmed.last().map(|&(_, entry, position, _)| (entry, position))
    }

    /// Answers the writes that have been applied.
    pub(super) fn confirm_writes(&mut self, io: &mut dyn Io) {
        for (ReplyTo { link, id }, entry, position, mark) in self.unconfirmed.drain(..) {
            io.send(link, &Notice::Written { id, entry, position, mark });
        }
    }

    /// The next read that the state at this index may answer.
    pub(super) fn next_read(&mut self, applied: u64) -> Option<(ReplyTo, Request, Option<CatalogStamp>)> {
        loop {
            let round = self.confirmed.front().filter(|confirmed| confirmed.index <= applied)?.round;
            if let Some(read) = self.reads.pop_front_if(|read| read.round <= round) {
                self.bytes -= REQUEST_BYTES;
                return Some((read.reply_to, read.request, read.catalog));
            }
            self.confirmed.pop_front();
        }
    }

    /// Proposes the small entries at the front of the queue, or else more of a large one. Returns false if that must wait.
    fn propose(&mut self, group: &mut Group) -> bool {
        let small = self.queued.iter().take_while(|(_, entry)| entry.len() <= SLICE_BYTES).count();
        let (first, count) = if small > 0 {
            (group.propose(self.queued[..small].iter().map(|(_, entry)| entry.clone())), small)
        } else if group.uncommitted() >= SLICES_IN_FLIGHT {
            return false;
        } else if let Some(slice) = slices::slice(&self.queued[0].1, self.sliced) {
            self.sliced += 1;
            (group.propose([slice].into_iter()), 0)
        } else {
            (group.propose([slices::end_marker(std::mem::take(&mut self.sliced))].into_iter()), 1)
        };
        for (index, (reply_to, entry)) in (first.index..).zip(self.queued.drain(..count)) {
            self.proposed.insert((index, first.term), (reply_to, entry.len()));
        }
        true
    }

    /// Counts a request, or refuses it. One that `helps_to_release` the source has room of its own, as the others may wait for that.
    pub(super) fn admit(&mut self, io: &mut dyn Io, reply_to: ReplyTo, size: usize, helps_to_release: bool) -> bool {
        let room = self.bytes < IN_FLIGHT_BYTES * if helps_to_release { 2 } else { 1 };
        if room {
            self.bytes += REQUEST_BYTES + size;
        } else {
            reply_to.reply(io, Reply::Overloaded(Overload::InFlight));
        }
        room
    }

    /// Refuses what has not been proposed. The rest stays, as the next leader may yet commit it. Slices without an
    /// end marker have no effect.
    fn step_down(&mut self, io: &mut dyn Io) {
        let waiting = self.waiting.drain(..).map(|write| (write.reply_to, write.entry));
        let writes = waiting.chain(self.queued.drain(..)).map(|(reply_to, entry)| (reply_to, entry.len()));
        for (reply_to, size) in writes.chain(self.reads.drain(..).map(|read| (read.reply_to, 0))) {
            self.bytes -= REQUEST_BYTES + size;
            reply_to.refuse_as_deposed(io);
        }
        self.confirmed.clear();
        (self.sliced, self.turns) = Default::default();
    }
}
