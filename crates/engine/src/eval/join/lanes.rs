//! Divides a long join among threads: a program's, or that of a query which runs alone and need record no read.
//!
//! A join can pause between two batches. All that is left of it is then its frame, its choice points and the changed rows that it has
//! yet to start from: a *lane*. A lane is split where its search has branched first, as in OR-parallel Prolog (Ali and Karlsson, 1990),
//! so even the join from a single row divides.
//!
//! The lanes go in *turns*, in which each does a fixed amount of work. On threads they only read the tables, and their derivations are counted
//! at the end of the turn. On one thread they run in order, and count at once. Rows, ids, work and verdicts are the same either way.

use std::{mem::swap, ops::Range};

use cutwater_store::{
    parallel::{Parallelism, parallel_map},
    symbols::Symbols,
    table::{
        Table,
        hash::RowId,
        words::{join_words, word_at},
    },
};

use super::{ChoicePoint, Context, Join, Remaining, Scratch, frame::Frame};
use crate::{
    budget::{COUNT_WORK, COUNTED_INDEXES, Meter, Metered, Size},
    eval::{
        code::{Maintenance, Op, Source, Span, Trigger},
        dred,
        store::{Store, size_of_table},
    },
};

const LANES: usize = 16;
/// A lane's turn is a morsel of work. If it encodes its rows, it is so many, to fill a chunk.
const ENCODING_MORSELS: usize = 2;

/// What a join runs: its steps, and unless it is from scratch, its trigger and the changed rows.
#[derive(Clone, Copy)]
pub(crate) struct Task<'t> {
    pub ops: Span,
    pub seeds: Option<(&'t Trigger, &'t [RowId])>,
}

/// A part of a join that has paused.
pub(crate) struct Lane {
    frame: Frame,
    choice_points: Vec<ChoicePoint>,
    made: Vec<u32>,
    /// Places among the changed rows.
    seeds: Range<usize>,
}

/// What a lane on another thread reads of its program or query.
#[derive(Clone, Copy)]
pub(crate) struct Borrowed<'a> {
    pub tables: &'a [Table],
    pub views: Option<&'a [Table]>,
    pub symbols: &'a Symbols,
}

/// What that lane has to show for its turn.
struct Harvest {
    scratch: Scratch,
    context: Context,
    work: i64,
}

impl Lane {
    fn is_done(&self) -> bool {
        self.choice_points.is_empty() && self.seeds.is_empty()
    }

    /// Gives away about half of what it has yet to do, if it can.
    fn split(&mut self) -> Option<Lane> {
        let (mut seeds, mut choice_points) = (0..0, Vec::new());
        if self.seeds.len() > usize::from(self.choice_points.is_empty()) {
            seeds = self.seeds.start + self.seeds.len() / 2..self.seeds.end;
            self.seeds.end = seeds.start;
        } else {
            let (has_several, first) = (self.choice_points.len() > 1, self.choice_points.first_mut()?);
            let half = first.rest.split().map(|rest| ChoicePoint { rest, ..*first });
            choice_points.push(half.or_else(|| has_several.then(|| self.choice_points.remove(0)))?);
        }
        Some(Lane { frame: self.frame.clone(), choice_points, made: Vec::new(), seeds })
    }

    fn swap_with(&mut self, scratch: &mut Scratch) {
        swap(&mut self.frame, &mut scratch.frame);
        swap(&mut self.choice_points, &mut scratch.choice_points);
        swap(&mut self.made, &mut scratch.made);
    }
}

impl Remaining {
    fn split(&mut self) -> Option<Remaining> {
        match self {
            Remaining::Rows(scan) => scan.split().map(Remaining::Rows),
            Remaining::Numbers { steps, next } if *next + 1 < steps.len() => {
                let (all, middle) = (steps.clone(), next.midpoint(steps.len()));
                steps.truncate(middle);
                Some(Remaining::Numbers { steps: all, next: middle })
            }
            _ => None,
        }
    }
}

impl Join<'_, '_> {
    /// Runs a join to its end.
    #[inline]
    pub(super) fn finish(&mut self, task: Task) -> Metered {
        let mut lanes = self.begin(task)?;
        while !lanes.is_empty() {
            self.take_turn(task, &mut lanes)?;
        }
        Ok(())
    }

    /// Runs a join until it has proved large. A query's goes to its end, unless it has many seeds and can be divided. Returns what is left of it.
    #[inline]
    pub fn begin(&mut self, task: Task) -> Metered<Vec<Lane>> {
        self.complete_indexes(task)?;
        self.tallied(task, |join| join.run_while_small(task))
    }

    #[inline]
    fn run_while_small(&mut self, task: Task) -> Metered<Vec<Lane>> {
        let mut seeds = 0..task.seeds.map_or(0, |(_, rows)| rows.len());
        let pause = match self.context.is_program {
            true => self.meter.work - self.context.large_work() as i64,
            false if seeds.len() >= self.context.large_rows() && self.reader.is_some() && self.is_divisible(task) => {
                i64::MAX
            }
            false => i64::MIN,
        };
        self.proceed(task.seeds.is_none().then(|| task.ops.range().start), (task, &mut seeds), pause)?;
        if seeds.is_empty() && self.scratch.choice_points.is_empty() {
            return Ok(Vec::new());
        }
        let mut lane = Lane { frame: self.scratch.frame.clone(), choice_points: Vec::new(), made: Vec::new(), seeds };
        lane.swap_with(self.scratch);
        self.abandon();
        self.scratch.has_had_lanes = true;
        self.context.turns += 1;
        self.flush().map(|()| vec![lane])
    }

    /// Splits the lanes if they are few, runs each for a while, and drops those that are done.
    pub fn take_turn(&mut self, task: Task, lanes: &mut Vec<Lane>) -> Metered {
        self.tallied(task, |join| join.run_turn(task, lanes))
    }

    fn run_turn(&mut self, task: Task, lanes: &mut Vec<Lane>) -> Metered {
        let (most, mut known) = (if self.is_divisible(task) { LANES } else { 1 }, 0);
        while std::mem::replace(&mut known, lanes.len()) < lanes.len() {
            for at in (0..lanes.len()).rev() {
                if let Some(half) = (lanes.len() < most).then(|| lanes[at].split()).flatten() {
                    lanes.insert(at + 1, half);
                }
            }
        }
        // Threads charge memory only at the end of the turn. The limit of work grows with that, so it too is looked at only then.
        let most_rows = lanes.len() * (self.turn_work() / COUNT_WORK + self.batch_rows());
        let head = &self.store.tables[self.head as usize];
        let Size { rows, bytes } = self.meter.headroom;
        let fits = (most_rows * head.row_bytes()) as i64 <= bytes && most_rows as i64 <= rows;
        let may_share = fits && lanes.len() > 1 && head.index_count() <= COUNTED_INDEXES;
        let checkpoint = self.meter.suspend_watchdog();
        self.context.turns += 1;
        let threads = || match self.maintenance {
            Maintenance::Stateless => Some(self.context.encoding_threads()).filter(|it| it.threads > 1),
            _ => self.context.threads(),
        };
        match may_share.then(threads).flatten() {
            Some(parallelism) => self.run_on_threads(task, lanes, parallelism)?,
            None => lanes.iter_mut().try_for_each(|lane| self.run_lane(task, lane).and_then(|()| self.flush()))?,
        }
        lanes.retain(|lane| !lane.is_done());
        self.meter.resume_watchdog(checkpoint)
    }

    /// It is not if it makes symbols or sieves, or records reads, or if its work depends on the rows that it has derived so far.
    fn is_divisible(&self, task: Task) -> bool {
        let scans_head =
            |op: &Op| matches!(op, Op::Scan { index: None, search, .. } if search.source == Source::Own(self.head));
        let is_serial = |op: &Op| op.changes_context() || matches!(op, Op::Read { .. }) || scans_head(op);
        !self.code.ops[task.ops.range()].iter().any(is_serial) && self.code.sieves_in(task.ops.range()).is_empty()
    }

    fn turn_work(&self) -> usize {
        self.context.parallelism.work * if self.maintenance == Maintenance::Stateless { ENCODING_MORSELS } else { 1 }
    }

    fn run_lane(&mut self, task: Task, lane: &mut Lane) -> Metered {
        lane.swap_with(self.scratch);
        self.proceed(None, (task, &mut lane.seeds), self.meter.work - self.turn_work() as i64)?;
        lane.swap_with(self.scratch);
        Ok(())
    }

    fn run_on_threads(&mut self, task: Task, lanes: &mut [Lane], parallelism: Parallelism) -> Metered {
        let Join { code, pass, head, maintenance, .. } = *self;
        let views = self.reader.as_ref().map(|reader| &reader.store.tables[..]);
        let borrowed = Some(Borrowed { tables: &self.store.tables, views, symbols: &self.context.symbols });
        let headroom = Size { bytes: self.meter.headroom.bytes / LANES as i64, ..self.meter.headroom };
        let threads = parallelism.for_bulk(lanes.len() * self.turn_work() / COUNT_WORK);
        let mut harvests = parallel_map(threads, lanes, |lane| {
            let (store, meter) = (&mut Store::default(), &mut Meter::new(Meter::UNLIMITED, headroom));
            let context = Context { parallelism, sampler: self.context.sampler.for_lane(), ..Context::default() };
            let mut harvest = Harvest { scratch: Scratch::default(), context, work: 0 };
            let Harvest { scratch, context, .. } = &mut harvest;
            scratch.outputs.resize_with(
                if maintenance == Maintenance::Stateless { head as usize + 1 } else { 0 },
                Default::default,
            );
            let (reader, shared) = (None, None);
            let mut join =
                Join { code, store, context, scratch, meter, reader, shared, borrowed, pass, head, maintenance };
            join.run_lane(task, lane).expect("a lane that only reads meets no limit");
            // What does not fit its share of the memory is left for the caller to encode.
            _ = join.flush();
            Harvest { work: Meter::UNLIMITED - meter.work, ..harvest }
        });
        for Harvest { context, work, .. } in &harvests {
            self.context.undefined += context.undefined;
            self.meter.spend(*work as usize)?;
        }
        let works = harvests.iter().map(|it| it.work as u64);
        self.context.overlapped_work += works.clone().sum::<u64>() - works.max().unwrap_or(0);
        let samplers = harvests.iter_mut().map(|it| std::mem::take(&mut it.context.sampler)).collect();
        self.context.sampler.merge(samplers, self.meter.work, &self.store.tables, &self.context.symbols)?;
        match maintenance {
            Maintenance::Counting | Maintenance::Dred => self.count_in_bulk(&harvests, parallelism),
            Maintenance::Stateless => harvests.iter_mut().try_for_each(|it| self.take_output(&mut it.scratch)),
            Maintenance::Summarized => {
                let offsets = 0..self.store.tables[head as usize].width();
                let mut batches = harvests.iter().flat_map(|it| it.scratch.derived.batches(offsets.clone()));
                batches.try_for_each(|(columns, rows)| {
                    self.store.summarize(head, (&columns, rows, pass.change), &self.context.symbols, self.meter)
                })
            }
        }
    }

    fn take_output(&mut self, lane: &mut Scratch) -> Metered {
        let encoded = lane.outputs.pop().expect("that of the head");
        self.meter.grow(Size { rows: 0, bytes: encoded.unstored_bytes.max(0) })?;
        self.scratch.outputs[self.head as usize].append(encoded);
        swap(&mut self.scratch.derived, &mut lane.derived);
        self.flush()
    }

    fn count_in_bulk(&mut self, harvests: &[Harvest], parallelism: Parallelism) -> Metered {
        let (table, change) = (&mut self.store.tables[self.head as usize], self.pass.change);
        let (before, touched) = (size_of_table(table), table.touched().len());
        let rows =
            (&Vec::from_iter(harvests.iter().map(|it| &it.scratch.derived))[..], &Vec::from_iter(0..table.width())[..]);
        if self.maintenance == Maintenance::Dred {
            let ranks = Vec::from_iter(harvests.iter().map(|it| it.scratch.ranks.columns(0..2)));
            let counted = table.count_in_bulk(parallelism, rows, |lane, at, row| {
                dred::count(row, join_words(&[0, 1].map(|word| word_at(ranks[lane][word], at))), change)
            });
            self.scratch.pending[self.head as usize].extend(counted.marked);
        } else {
            table.count_in_bulk(parallelism, rows, |_, _, row| (row.add(change), false).1);
            table.index_in_bulk(parallelism);
        }
        self.meter.spend_on_indexes(table.touched().len() - touched, table.index_count())?;
        self.meter.grow(size_of_table(table) - before)
    }
}
