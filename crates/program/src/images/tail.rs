//! The *tail* of an image: the input that the evaluator has had since. Without it an image would expire when the floor passes its cut.
//!
//! It is lists of rows, and now and then an entry which says that those before are all up to some cut. Only so much counts. That entry is
//! written whenever the floor rises, so the inputs still have whatever the file lacks.

use std::{io, sync::Arc};

use cutwater_protocol::{BranchId, Cut, Lineage};
use cutwater_runtime::{File, kib, mib, record, record::Scan};
use cutwater_stream::{Arrival, Payload};
use serde::{Deserialize, Serialize};

use super::files::ImageId;

/// Rows are written once they come to this size.
const BUFFER_BYTES: usize = kib(64);
/// A tail is given up beyond the size of the tables divided by this. Most rows have then changed, and a load takes no longer.
const LIMIT_SHARE: u64 = 4;
const LEAST_LIMIT: u64 = mib(4) as u64;
/// What an entry counts for beyond its rows.
const ENTRY_WEIGHT: u64 = 16;

#[derive(Serialize, Deserialize)]
enum Entry<Rows> {
    Rows(usize, Rows),
    /// With where it belongs, so that a stale or misplaced one is noticed.
    Through {
        cut: Cut,
        branch: Option<BranchId>,
        nonce: u64,
        offset: u64,
    },
}

pub(super) struct Tail {
    file: Arc<dyn File>,
    nonce: u64,
    buffer: Vec<u8>,
    /// The last cut that has been added, unless an entry says so already.
    unmarked: Option<(Cut, Option<BranchId>)>,
    /// The size of all its rows, when they are not compressed.
    weight: u64,
    limit: u64,
    floor: Cut,
}

impl Tail {
    /// An empty one, for tables of this size.
    pub(super) fn new(file: Arc<dyn File>, id: ImageId, bytes: u64) -> Tail {
        let limit = (bytes / LIMIT_SHARE).max(LEAST_LIMIT);
        Tail { file, nonce: id.nonce, buffer: Vec::new(), unmarked: None, weight: 0, limit, floor: Cut(0) }
    }

    /// Shows `visit` the rows that its file has up to some cut of this lineage, which is no later than `last`, and drops the rest.
    /// Returns that cut, if there is any.
    pub(super) fn recover(
        &mut self,
        (last, lineage): (Cut, &Lineage),
        mut visit: impl FnMut(usize, Payload),
    ) -> io::Result<Option<Cut>> {
        let (mut scan, mut lists, mut through, mut end) = (Scan::new(&*self.file), Vec::new(), None, 0);
        loop {
            let start = scan.offset();
            match scan.next_value::<Entry<Payload>>() {
                Ok(Entry::Rows(input, rows)) => lists.push((input, rows)),
                Ok(Entry::Through { cut, branch, nonce, offset })
                    if cut <= last && (branch, nonce, offset) == (lineage.branch_at(cut), self.nonce, start) =>
                {
                    self.weight += lists.iter().map(|(_, rows)| weight(rows)).sum::<u64>();
                    lists.drain(..).for_each(|(input, rows)| visit(input, rows));
                    (through, end) = (Some(cut), scan.offset());
                }
                Ok(Entry::Through { .. }) | Err(_) => break,
            }
        }
        if end < self.file.size() {
            // It is written to again, and what has been cut off must not come back among that.
            self.file.truncate(end).and_then(|()| self.file.sync())?;
        }
        Ok(through)
    }

    /// After an error it is of no more use. Rows that are withdrawn are one, as some may have been written.
    pub(super) fn add(&mut self, arrival: &Arrival, lineage: &Lineage) -> io::Result<()> {
        match arrival {
            Arrival::Withdrawn => return Err(io::ErrorKind::Interrupted.into()),
            Arrival::Rows(input, rows) => {
                self.mark();
                self.add_rows(*input, rows);
            }
            Arrival::Cut(delta) => {
                delta.changes.iter().for_each(|(input, rows)| self.add_rows(*input, rows));
                self.unmarked = Some((delta.cut, lineage.branch_at(delta.cut)));
            }
        }
        if self.buffer.len() >= BUFFER_BYTES && !self.is_too_long() { self.flush() } else { Ok(()) }
    }

    fn add_rows(&mut self, input: usize, rows: &Payload) {
        self.weight += weight(rows);
        if !self.is_too_long() {
            record::put_value(&mut self.buffer, &Entry::Rows(input, rows));
        }
    }

    fn mark(&mut self) {
        if let Some((cut, branch)) = self.unmarked.take().filter(|_| !self.is_too_long()) {
            let offset = self.size();
            record::put_value(&mut self.buffer, &Entry::<()>::Through { cut, branch, nonce: self.nonce, offset });
            self.weight += ENTRY_WEIGHT;
        }
    }

    /// Writes what it holds. If that has rows, it is to outlast a loss of power.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        let has_rows = !self.buffer.is_empty();
        self.mark();
        if !self.buffer.is_empty() {
            self.file.append(&std::mem::take(&mut self.buffer))?;
        }
        if has_rows {
            self.file.keep();
        }
        Ok(())
    }

    /// Writes what it holds, if the floor has risen.
    pub(super) fn follow_floor(&mut self, floor: Cut) -> io::Result<()> {
        if std::mem::replace(&mut self.floor, floor) < floor {
            self.flush()?;
            self.file.keep();
        }
        Ok(())
    }

    pub(super) fn file(&self) -> Arc<dyn File> {
        self.file.clone()
    }

    /// Its size, with what has yet to be written.
    pub(super) fn size(&self) -> u64 {
        self.file.size() + self.buffer.len() as u64
    }

    /// What the work of counting its rows goes by.
    pub(super) fn weight(&self) -> u64 {
        self.weight
    }

    /// Whether it has stopped taking rows.
    pub(super) fn is_too_long(&self) -> bool {
        self.weight > self.limit
    }

    pub(super) fn is_half_full(&self) -> bool {
        self.weight > self.limit / 2
    }

    /// Whether it could take rows of this size.
    pub(super) fn has_room_for(&self, bytes: u64) -> bool {
        self.weight + bytes <= self.limit
    }
}

fn weight(rows: &Payload) -> u64 {
    ENTRY_WEIGHT + rows.size() as u64
}
