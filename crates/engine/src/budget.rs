//! A tenant's budget of rows, bytes and work, and the meter that stops a query when it is spent.
//!
//! Usage is counted, like fuel in a WebAssembly runtime, and never timed or asked of the allocator. So a query fails
//! because of its rules and its data, and not because of the machine or of other tenants. That matters because a failure
//! at one copy is recorded for all.
//!
//! Rows and bytes are judged by what the queries need once a commit is done (crate `tenant`, `verdict`), and work by the commit
//! alone (`rebuild`). The meter only ever stops a query, and so never changes an answer.

mod tally;

use std::ops::{Add, Sub};

use cutwater_plan::{RuleError, value::MAX_CAT_BYTES};

pub(crate) use self::tally::Tally;
use self::tally::Tallying;
use crate::{Patience, WorkLimit};

/// How many bytes of text are copied, compared or hashed for a unit of work.
pub const BYTES_PER_WORK: usize = 32;
/// The work of counting a row in a table, which is a search and often an insertion.
pub const COUNT_WORK: usize = 3;
/// The work of finding a place in an interval index.
pub(crate) const SEEK_WORK: usize = 12;
/// The work of entering a row in an index, beyond as many as an ordinary table may have.
const INDEX_WORK: usize = 4;
pub(crate) const COUNTED_INDEXES: usize = 8;
/// The work between two questions to a [`Watchdog`].
const CHECKPOINT_WORK: i64 = 1 << 14;
/// A step is long from this much work on: some milliseconds.
const LONG_WORK: i64 = 1 << 19;

scoped_tls_hkt::scoped_thread_local!(static mut PULSE: for<'a> &'a mut (dyn FnMut() + 'a));

/// Runs a task. While a program's step in it proves long, `pulse` is called every millisecond or so, as such a step cannot be interrupted.
pub fn with_pulse<T>(pulse: &mut dyn FnMut(), task: impl FnOnce() -> T) -> T {
    PULSE.set(pulse, task)
}
/// How many indexes one view may have. Without interval indexes, five columns can need no more.
pub const MAX_INDEXES: usize = 30;
/// The longest row of an answer, which goes in one piece to a gateway, and perhaps to the registry. Any row that was
/// written fits.
pub const MAX_ROW_BYTES: usize = 128 << 20;
/// So much of a text is of the order of what its row takes anyway.
const SHORT_TEXT_BYTES: usize = 256;

/// What a text of this length counts for in each row of a program's output that has it.
pub(crate) fn long_bytes(length: usize) -> i64 {
    length.saturating_sub(SHORT_TEXT_BYTES) as i64
}

/// The limits of one tenant.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The rows of all the relations of all its queries.
    pub rows: u64,
    /// The memory of its queries, of the summaries of its views, of the rows and indexes that it needs of public views,
    /// and of the symbols that
    /// are not in its own views. The encoded size of all its answers has the same limit.
    pub bytes: u64,
    /// The work of one query in one commit. A unit is about one lookup, or one row visited.
    pub work: u64,
}

impl Default for Budget {
    /// Ten million derived rows, with room for the relations that planning adds.
    fn default() -> Budget {
        Budget { rows: 12_000_000, bytes: 1 << 30, work: 500_000_000 }
    }
}

impl Budget {
    /// The higher of each limit.
    pub fn max(self, other: Budget) -> Budget {
        Budget { rows: self.rows.max(other.rows), bytes: self.bytes.max(other.bytes), work: self.work.max(other.work) }
    }

    /// Says which of its limits was met.
    pub fn exceeded(self, limit: Limit) -> OverBudget {
        match limit {
            Limit::Error => unreachable!("only the rules that met an error can name it"),
            Limit::Texts => unreachable!("an answer's texts count as its bytes"),
            Limit::Work => OverBudget::Work(self.work),
            Limit::Rows => OverBudget::Rows(self.rows),
            Limit::Bytes => OverBudget::Bytes(self.bytes),
            Limit::Symbol => OverBudget::Symbol(MAX_CAT_BYTES as u64),
            Limit::Row => OverBudget::Row(MAX_ROW_BYTES as u64),
            Limit::Indexes => OverBudget::Indexes(MAX_INDEXES as u64),
        }
    }
}

/// Why a query failed. Each number is the limit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverBudget {
    /// See [`Budget::rows`].
    #[error("the query took its tenant beyond the budget of {0} derived rows")]
    Rows(u64),
    /// See [`Budget::bytes`].
    #[error("the query took its tenant beyond the budget of {0} bytes")]
    Bytes(u64),
    /// See [`Budget::work`].
    #[error("the query needed more than its budget of {0} steps of work for one cut")]
    Work(u64),
    /// The tenant's queries search one view by too many sets of columns.
    #[error("the query took its tenant beyond the limit of {0} indexes on one view")]
    Indexes(u64),
    /// In a program, so long a symbol has no value. In a query it suggests unbounded recursion, so the query fails.
    #[error("the query made a symbol beyond the limit of {0} bytes")]
    Symbol(u64),
    /// A row of the answer is too long to be sent.
    #[error("the query's answer has a row beyond the limit of {0} bytes")]
    Row(u64),
    /// A rule has gone beyond the numbers.
    #[error(transparent)]
    Rule(RuleError),
}

/// Which limit was met. What was being done is left half done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// [`Budget::rows`].
    Rows,
    /// [`Budget::bytes`].
    Bytes,
    /// [`Budget::work`], or a [`WorkLimit`].
    Work,
    /// [`MAX_INDEXES`].
    Indexes,
    /// The length of a symbol.
    Symbol,
    /// [`MAX_ROW_BYTES`].
    Row,
    /// The long texts in a program's outputs.
    Texts,
    /// See [`Derived::error`](crate::eval::Derived::error).
    Error,
}

/// The result of anything that is metered.
pub type Metered<T = ()> = Result<T, Limit>;

/// An amount of rows and of memory, or a difference of two.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    /// Of derived relations.
    pub rows: i64,
    /// Of memory.
    pub bytes: i64,
}

impl Size {
    /// So much memory, and no rows.
    pub fn of_bytes(bytes: usize) -> Size {
        Size { rows: 0, bytes: bytes as i64 }
    }
}

impl Add for Size {
    type Output = Size;

    fn add(self, other: Size) -> Size {
        Size { rows: self.rows + other.rows, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Size {
    type Output = Size;

    fn sub(self, other: Size) -> Size {
        Size { rows: self.rows - other.rows, bytes: self.bytes - other.bytes }
    }
}

/// The work and memory that the current task may still use.
pub struct Meter {
    /// What is left of the work.
    pub work: i64,
    /// What is left of the rows and the memory.
    pub headroom: Size,
    /// The least that has been left of the memory.
    pub(crate) least_bytes: i64,
    /// Once less work than this is left, the `watchdog` is asked.
    checkpoint: i64,
    watchdog: Option<Watchdog>,
    /// While a join with sieves runs. Some of the work will then be given back.
    tallying: Option<Tallying>,
}

/// Holds a task to a program's [`WorkLimit`], which may change while it runs.
pub struct Watchdog {
    pub(crate) limit: WorkLimit,
    pub(crate) is_load: bool,
    /// The work that the meter had left when the cut began, and its headroom if nothing were held.
    pub work: i64,
    pub(crate) memory: i64,
}

impl Meter {
    /// More than can be used, and yet far from overflowing.
    pub const UNLIMITED: i64 = i64::MAX / 2;

    /// One that allows so much.
    pub fn new(work: i64, headroom: Size) -> Meter {
        Meter { work, headroom, least_bytes: headroom.bytes, checkpoint: 0, watchdog: None, tallying: None }
    }

    /// The same meter, which also stops when the watchdog says so. It must not be [`weighted`](Meter::weighted).
    pub fn watched_by(self, watchdog: Watchdog) -> Meter {
        Meter { checkpoint: self.work, watchdog: Some(watchdog), ..self }
    }

    /// The same meter, which also stops once a query's patience, if it has any, has been ended.
    pub fn until(self, patience: &Option<Patience>) -> Meter {
        let Some(patience) = patience.clone() else { return self };
        let (limit, work) = (WorkLimit::until(patience), self.work);
        Meter {
            checkpoint: (work - CHECKPOINT_WORK).max(0),
            ..self.watched_by(Watchdog { limit, is_load: false, work, memory: 0 })
        }
    }

    /// One that limits only the work.
    pub fn of_work(work: i64) -> Meter {
        Meter::new(work, Size { rows: Meter::UNLIMITED, bytes: Meter::UNLIMITED })
    }

    /// One that only counts.
    pub fn unlimited() -> Meter {
        Meter::of_work(Meter::UNLIMITED)
    }

    /// Charges for work.
    #[inline]
    pub fn spend(&mut self, work: usize) -> Metered {
        self.work -= work as i64;
        if self.work < self.checkpoint { self.check() } else { Ok(()) }
    }

    #[cold]
    fn check(&mut self) -> Metered {
        let rebate = self.rebate();
        let left = self.work + rebate;
        let allows = |Watchdog { limit, is_load, work, memory }: &Watchdog| {
            limit.allows((work - left) as u64, (memory - self.headroom.bytes).max(0) as u64, *is_load)
        };
        if left < 0 || !self.watchdog.as_ref().is_none_or(allows) {
            return Err(Limit::Work);
        }
        self.checkpoint = (self.work - CHECKPOINT_WORK).max(-rebate);
        if self.watchdog.as_ref().is_some_and(|it| it.work - self.work >= LONG_WORK) && PULSE.is_set() {
            PULSE.with(|pulse| pulse());
        }
        Ok(())
    }

    /// Leaves the watchdog unasked and the work unlimited, until it is resumed with what this returns.
    pub(crate) fn suspend_watchdog(&mut self) -> i64 {
        std::mem::replace(&mut self.checkpoint, i64::MIN)
    }

    pub(crate) fn resume_watchdog(&mut self, checkpoint: i64) -> Metered {
        self.checkpoint = checkpoint;
        self.spend(0)
    }

    /// Charges for rows that are inserted in or deleted from a table with this many indexes.
    #[inline]
    pub fn spend_on_indexes(&mut self, rows: usize, indexes: usize) -> Metered {
        self.spend(INDEX_WORK * rows * indexes.saturating_sub(COUNTED_INDEXES))
    }

    /// Does a task whose every unit of work counts `weight` times.
    pub fn weighted<T>(&mut self, weight: i64, task: impl FnOnce(&mut Meter) -> T) -> T {
        let (before, given) = (self.work, self.work / weight);
        (self.work, self.checkpoint) = (given, self.checkpoint / weight);
        let done = task(self);
        (self.work, self.checkpoint) = (before - weight * (given - self.work), self.checkpoint * weight);
        done
    }

    /// Charges for rows and memory, or gives them back.
    #[inline]
    pub fn grow(&mut self, growth: Size) -> Metered {
        self.headroom = self.headroom - growth;
        self.least_bytes = self.least_bytes.min(self.headroom.bytes);
        match self.headroom {
            Size { rows: ..0, .. } => Err(Limit::Rows),
            Size { bytes: ..0, .. } => Err(Limit::Bytes),
            _ => Ok(()),
        }
    }
}
