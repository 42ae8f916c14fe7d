//! Reads of a source's rows. Each page may wait for the disk, so it is made by the applier's next task, on another thread.
//!
//! Between two pages a read is kept here, with the rows as they were at its first. It is lost with the leader, or if it is abandoned.
//!
//! Such a read *pins* the files of its rows, also once later writes have emptied them. No write may be refused for that. So all reads together
//! pin little more than the largest does, none pins for long, and none on a disk that is low. One that has to go is broken off.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    io,
    time::Duration,
};

use cutwater_protocol::log::{Overload, Reply, RowsPage, RowsRequest, Scope};
use cutwater_rows::{Changes, Row, Value};
use cutwater_runtime::{Instant, Io, mib};

use super::requests::ReplyTo;
use crate::{
    heap::Selection,
    machine::{Head, State},
};

/// A task makes so many pages, and so delays its entries by no more.
const PAGES_PER_TASK: usize = 4;
/// A further request is refused while so many wait for a task.
const MAX_WAITING: usize = 1024;
/// With so many kept, a further one takes the place of the oldest of the account that has most.
const MAX_KEPT: usize = 256;
/// For how long one is kept after its last page.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// All together pin so much more than the largest. Beyond that, the account that pins most loses the read that began first.
const PINNED_SLACK: u64 = mib(64) as u64;
/// The same for their lists of rows, which are in memory.
const LISTED_SLACK: u64 = mib(512) as u64;
/// One that began so long ago pins nothing.
const PINNED_FOR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct RowReads {
    waiting: VecDeque<RowRead>,
    /// The oldest first.
    kept: VecDeque<Kept>,
}

/// A request for a page.
pub(super) struct RowRead {
    reply_to: ReplyTo,
    scope: Scope,
    bytes: usize,
    began: Instant,
    begun: Option<(Head, Selection)>,
}

/// A page that has been made, and the rest of its read.
pub(super) struct ReadPage {
    reply_to: ReplyTo,
    began: Instant,
    head: Head,
    rows: Changes,
    rest: Option<Selection>,
}

struct Kept {
    token: u64,
    /// When its first page was asked for, and when its last was made.
    began: Instant,
    since: Instant,
    head: Head,
    rest: Selection,
}

/// What a read keeps, each under an id and with its size.
type Pins = Vec<(u64, u64)>;

/// Their size, if each counts once.
fn size_of_pins<'a>(pins: impl IntoIterator<Item = &'a Pins>) -> u64 {
    BTreeMap::from_iter(pins.into_iter().flatten().copied()).into_values().sum()
}

impl Kept {
    fn account(&self) -> Option<Value<'_>> {
        Row::from_bytes(&self.rest.scope().prefix).values().next()
    }

    fn files(&self) -> Pins {
        self.rest.pinned_files().collect()
    }

    fn list(&self) -> Pins {
        vec![(self.token, self.rest.list_bytes())]
    }
}

impl RowRead {
    pub(super) fn execute(self, state: &mut State) -> io::Result<ReadPage> {
        let (head, mut selection) = match self.begun {
            Some(begun) => begun,
            None => (state.head, state.heap_mut().expect("only a source has rows").select(self.scope)?),
        };
        let rows = selection.next_page(self.bytes)?;
        let rest = Some(selection).filter(|rest| !rest.is_done());
        Ok(ReadPage { reply_to: self.reply_to, began: self.began, head, rows, rest })
    }
}

impl RowReads {
    /// Takes a request that the present state may answer.
    pub(super) fn push(
        &mut self,
        io: &mut dyn Io,
        reply_to: ReplyTo,
        RowsRequest { scope, token, bytes }: RowsRequest,
    ) {
        if token.is_none() && self.waiting.len() >= MAX_WAITING {
            return reply_to.reply(io, Reply::Overloaded(Overload::InFlight));
        }
        let kept = self.kept.iter().position(|kept| Some(kept.token) == token).and_then(|at| self.kept.remove(at));
        if token.is_some() && kept.is_none() {
            return reply_to.reply(io, Reply::Gone);
        }
        let began = kept.as_ref().map_or(io.now(), |kept| kept.began);
        self.waiting.push_back(RowRead {
            reply_to,
            scope,
            bytes,
            began,
            begun: kept.map(|kept| (kept.head, kept.rest)),
        });
    }

    pub(super) fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether some will have to expire.
    pub(super) fn are_kept(&self) -> bool {
        !self.kept.is_empty()
    }

    /// Those for the next task.
    pub(super) fn take(&mut self) -> Vec<RowRead> {
        self.waiting.drain(..self.waiting.len().min(PAGES_PER_TASK)).collect()
    }

    pub(super) fn answer(&mut self, io: &mut dyn Io, ReadPage { reply_to, began, head, rows, rest }: ReadPage) {
        let next = rest
            .map(|rest| self.kept.push_back_mut(Kept { token: io.random(), began, since: io.now(), head, rest }).token);
        reply_to.reply(io, Reply::Rows(RowsPage { position: head.position, mark: head.mark, rows, next }));
        if self.kept.len() > MAX_KEPT {
            let oldest = self.accounts().max_by_key(Vec::len).expect("some are kept")[0];
            let evicted = self.kept.remove(oldest);
            io.spawn(Box::new(move || drop(evicted)));
        }
    }

    /// The indexes of each account's reads.
    fn accounts(&self) -> impl Iterator<Item = Vec<usize>> {
        let mut accounts = BTreeMap::<_, Vec<usize>>::new();
        self.kept.iter().enumerate().for_each(|(at, kept)| accounts.entry(kept.account()).or_default().push(at));
        accounts.into_values()
    }

    /// Breaks off the reads that pin too much. This is due once a second.
    pub(super) fn limit_pins(&mut self, io: &mut dyn Io, is_disk_low: bool) {
        while let Some(at) = self.next_to_break_off(io.now(), is_disk_low) {
            let read = self.kept.remove(at).expect("just found");
            tracing::info!(
                bytes = size_of_pins([&read.files()]),
                "breaks off a slow read, which keeps rows that have gone"
            );
            io.spawn(Box::new(move || drop(read)));
        }
    }

    fn next_to_break_off(&self, now: Instant, is_disk_low: bool) -> Option<usize> {
        let may_not_pin = |kept: &Kept| is_disk_low || kept.began + PINNED_FOR <= now;
        let due = self.kept.iter().position(|kept| may_not_pin(kept) && !kept.files().is_empty());
        due.or_else(|| self.excess(Kept::files, PINNED_SLACK)).or_else(|| self.excess(Kept::list, LISTED_SLACK))
    }

    /// If all together keep over `slack` more than the largest: the first read that keeps any, of the account that keeps most.
    fn excess(&self, pins: fn(&Kept) -> Pins, slack: u64) -> Option<usize> {
        let pins = Vec::from_iter(self.kept.iter().map(pins));
        if size_of_pins(&pins) <= pins.iter().map(|own| size_of_pins([own])).max()? + slack {
            return None;
        }
        let of_account = |reads: Vec<usize>| {
            let first = reads.iter().filter(|&&at| !pins[at].is_empty()).map(|&at| (self.kept[at].began, at)).min()?;
            Some((size_of_pins(reads.iter().map(|&at| &pins[at])), Reverse(first)))
        };
        self.accounts().filter_map(of_account).max().map(|(_, Reverse((_, at)))| at)
    }

    /// Drops what has been abandoned. A file that was removed is freed as it is closed, which takes a while.
    pub(super) fn expire(&mut self, io: &mut dyn Io) {
        while let Some(expired) = self.kept.pop_front_if(|kept| kept.since + KEPT_FOR <= io.now()) {
            io.spawn(Box::new(move || drop(expired)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwater_rows::Sign;
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;
    use crate::{heap::Heap, storage::LogFiles};

    #[test]
    fn the_account_that_pins_most_loses_its_first_reads_and_none_pins_for_ever_or_on_a_low_disk() {
        let mut heap = Heap::new(LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned()), 0);
        let (mut reads, text) = (RowReads::default(), vec![b'x'; PINNED_SLACK as usize / 50]);
        // Each pins two fifths of the slack.
        for (token, account) in (0..).zip(["bob", "ann", "ann", "ann", "ann"]) {
            for number in 0..20 {
                let row = Row::encode([account.into(), number.into(), Value::Symbol(&text)]);
                heap.change((0, None), Sign::Insert, Row::from_bytes(&row), |_, _| {}).unwrap();
            }
            heap.flush().unwrap();
            let rest = heap.select(Scope { relation: 0, prefix: Row::encode([account.into()]).into() }).unwrap();
            let began = Instant::START + Duration::from_secs(token);
            reads.kept.push_front(Kept { token, began, since: began, head: Head::default(), rest });
            assert!(reads.kept[0].files().is_empty());
            heap.clear(0, |_| {}).and_then(|()| heap.flush()).unwrap();
        }
        let mut broken_off = |now, is_disk_low| {
            let next = || reads.next_to_break_off(now, is_disk_low).and_then(|at| reads.kept.remove(at));
            Vec::from_iter(std::iter::from_fn(next).map(|kept| kept.token))
        };
        assert_eq!(broken_off(Instant::START, false), [1, 2]);
        assert_eq!(broken_off(Instant::START + PINNED_FOR, false), [0]);
        assert_eq!(broken_off(Instant::START, true), [4, 3]);
    }
}
