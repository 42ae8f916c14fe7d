//! Reads of a source's rows. Each page may wait for the disk, so it is made by the applier's next task, on another thread.
//!
//! Between two pages a read is kept here, with the rows as they were at its first. It is lost with the leader, or if it is abandoned.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    time::Duration,
};

use cutwater_protocol::log::{Overload, Reply, RowsPage, RowsRequest, Scope};
use cutwater_rows::{Changes, Row};
use cutwater_runtime::{Instant, Io};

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
    begun: Option<(Head, Selection)>,
}

/// A page that has been made, and the rest of its read.
pub(super) struct ReadPage {
    reply_to: ReplyTo,
    head: Head,
    rows: Changes,
    rest: Option<Selection>,
}

struct Kept {
    token: u64,
    since: Instant,
    head: Head,
    rest: Selection,
}

impl RowRead {
    pub(super) fn execute(self, state: &mut State) -> io::Result<ReadPage> {
        let (head, mut selection) = match self.begun {
            Some(begun) => begun,
            None => (state.head, state.heap_mut().expect("only a source has rows").select(self.scope)?),
        };
        let rows = selection.next_page(self.bytes)?;
        Ok(ReadPage { reply_to: self.reply_to, head, rows, rest: Some(selection).filter(|rest| !rest.is_done()) })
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
        self.waiting.push_back(RowRead { reply_to, scope, bytes, begun: kept.map(|kept| (kept.head, kept.rest)) });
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

    pub(super) fn answer(&mut self, io: &mut dyn Io, ReadPage { reply_to, head, rows, rest }: ReadPage) {
        let next =
            rest.map(|rest| self.kept.push_back_mut(Kept { token: io.random(), since: io.now(), head, rest }).token);
        reply_to.reply(io, Reply::Rows(RowsPage { position: head.position, mark: head.mark, rows, next }));
        if self.kept.len() > MAX_KEPT {
            let mut accounts = BTreeMap::<_, Vec<usize>>::new();
            for (at, kept) in self.kept.iter().enumerate() {
                accounts.entry(Row::from_bytes(&kept.rest.scope().prefix).values().next()).or_default().push(at);
            }
            let oldest = accounts.into_values().max_by_key(Vec::len).expect("some are kept")[0];
            let evicted = self.kept.remove(oldest);
            io.spawn(Box::new(move || drop(evicted)));
        }
    }

    /// Drops what has been abandoned. A file that was removed is freed as it is closed, which takes a while.
    pub(super) fn expire(&mut self, io: &mut dyn Io) {
        while let Some(expired) = self.kept.pop_front_if(|kept| kept.since + KEPT_FOR <= io.now()) {
            io.spawn(Box::new(move || drop(expired)));
        }
    }
}
