//! The steps of a join that read tables: its start from changed rows, scans, lookups, and the record of what a query reads.

use cutwater_store::{
    buffer::Buffer,
    table::{
        Group, IndexId, NEW, NONE, OLD, Table, change_of,
        hash::RowId,
        words::{filter, gather, word_at},
    },
};

use super::{
    Join, Remaining, Scratch, Task,
    frame::Frame,
    pass::{BOTH, is_visible},
};
use crate::{
    budget::{Metered, SEEK_WORK},
    eval::{
        aggregate::{self, Reading},
        code::{Op, Pattern, RANK, Register, Search, Seed, Source, Span, Trigger},
        dred,
        store::size_of_table,
    },
    views::{KeySearch, PathId},
};

/// A join's sample is its changed rows divided by this. What it reserves is at most the memory that is left divided by that.
const SAMPLE_SHARE: usize = 16;
const RESERVED_SHARE: usize = 4;

/// For which later binding the rows of an interval index are asked for.
const INTERVALS_AHEAD: usize = 4;

/// What a `Scan` step would read, for each binding or for all alike.
#[derive(Clone)]
pub(super) struct Opened {
    /// There are none if it has no index, and reads the whole table.
    groups: Buffer<Group>,
    /// A column of how many rows that is.
    pub sizes: Buffer,
    bound: RowId,
}

/// A scan that is under way.
#[derive(Clone)]
pub(super) struct Scan {
    opened: Opened,
    /// The bindings that it is for, from `next` on. Of that one, so many members or records are done.
    bindings: Buffer,
    next: usize,
    done: usize,
    /// If it is for one binding, the members or records from this place on are left to another scan.
    end: usize,
    /// Whether it has yet to be offered to its step's sieve.
    is_new: bool,
}

/// The same in an interval index.
#[derive(Default)]
pub(super) struct IntervalScan {
    /// For each binding or for all alike, once it has begun.
    groups: Buffer<Group>,
    /// The rows that are left of the binding before `next`.
    rows: Vec<RowId>,
    next: usize,
}

impl Opened {
    /// The scan for all of so many bindings.
    pub fn all(self, bindings: usize) -> Scan {
        self.of(bindings, |_| true)
    }

    /// The same for some of them.
    #[inline]
    pub fn of(self, bindings: usize, is_wanted: impl Fn(usize) -> bool) -> Scan {
        let bindings = filter(bindings, |binding| is_wanted(binding) & (word_at(&self.sizes, binding) > 0));
        Scan { opened: self, bindings, next: 0, done: 0, end: usize::MAX, is_new: true }
    }
}

impl Scan {
    pub fn is_done(&self) -> bool {
        self.next == self.bindings.len()
    }

    pub fn without_sieve(self) -> Scan {
        Scan { is_new: false, ..self }
    }

    /// Gives away the second half of its bindings, or else of the rows of its last.
    pub fn split(&mut self) -> Option<Scan> {
        if self.next + 1 < self.bindings.len() {
            let other = Scan { next: self.next.midpoint(self.bindings.len()), done: 0, ..self.clone() };
            self.bindings.truncate(other.next);
            return Some(other);
        }
        let Opened { groups, sizes, bound } = &self.opened;
        let rows = if groups.is_empty() { *bound } else { word_at(sizes, *self.bindings.get(self.next)? as usize) };
        let middle = self.done.midpoint(self.end.min(rows as usize));
        let other = (middle > self.done).then(|| Scan { done: middle, ..self.clone() })?;
        self.end = middle;
        Some(other)
    }

    /// So many more rows at most, and the binding of each.
    fn take(&mut self, table: &Table, index: Option<IndexId>, most: usize) -> (Buffer, Buffer) {
        let [mut ids, mut parents] = [(); 2].map(|()| Buffer::new());
        let (Opened { groups, bound, .. }, index) = (&self.opened, index.map(|index| table.groups(index)));
        // Often each binding has one row.
        let rest = &self.bindings[self.next..];
        let only = |&binding: &u32| groups[(binding as usize).min(groups.len() - 1)].only();
        if index.is_some() && (2..=most).contains(&rest.len()) && rest.iter().all(|it| only(it).is_some()) {
            ids.extend(rest.iter().map(|binding| only(binding).unwrap_or(NONE)));
            parents.extend_from_slice(rest);
            self.next = self.bindings.len();
        }
        while let Some(&binding) = self.bindings.get(self.next).filter(|_| ids.len() < most) {
            let members = index.map(|index| index.members(&groups[(binding as usize).min(groups.len() - 1)]));
            let length = members.map_or(*bound as usize, <[_]>::len).min(self.end);
            let part = self.done..length.min(self.done + most - ids.len());
            match members.map(|members| &members[part.clone()]) {
                Some(&[only]) => ids.push(only),
                Some(members) => ids.extend_from_slice(members),
                None => ids.extend(table.ids_in(part.start as RowId..part.end as RowId)),
            }
            parents.resize(ids.len(), binding);
            (self.next, self.done) = if part.end == length { (self.next + 1, 0) } else { (self.next, part.end) };
        }
        (ids, parents)
    }
}

impl Join<'_, '_> {
    /// Finds the derivations that some rows gain or lose through one atom.
    pub fn seed(&mut self, trigger: &Trigger, rows: &[RowId]) -> Metered {
        self.prepare(rows.len());
        let task = |rows| Task { ops: trigger.ops, seeds: Some((trigger, rows)) };
        if rows.len() < SAMPLE_SHARE * self.batch_rows() || self.pass.change < 0 || self.context.is_program {
            return self.finish(task(rows));
        }
        // The others are taken to add as many rows to the head as those of a sample do.
        let ((sample, rest), head) = (rows.split_at(rows.len() / SAMPLE_SHARE), self.head as usize);
        let before = self.store.tables[head].held();
        self.finish(task(sample))?;
        let table = &mut self.store.tables[head];
        let (expected, size) = (rest.len().min((table.held() - before) * (SAMPLE_SHARE - 1)), size_of_table(table));
        if (RESERVED_SHARE * expected * table.row_bytes()) as i64 <= self.meter.headroom.bytes {
            table.reserve(expected);
            self.meter.grow(size_of_table(table) - size)?;
        }
        self.finish(task(rest))
    }

    /// Binds the variables of the rows that have the kind of change that this pass handles, and match. Returns whether any do.
    pub(super) fn bind_seeds(&mut self, trigger: &Trigger, rows: &[RowId]) -> bool {
        let (change, takes_all, mut undefined) = (self.pass.change, self.pass.takes_all, 0);
        let default = if let Seed::Fold { reading, .. } = trigger.seed { self.default_of(reading) } else { 0 };
        let (table, frame) = self.table(trigger.source);
        let mut values = Buffer::default();
        let with_change = |change| {
            let flags = table.flags_of(rows);
            let is_mixed = flags.iter().fold(false, |any, &flags| any | (change_of(flags) != change));
            is_mixed.then(|| filter(rows.len(), |at| change_of(flags[at]) == change))
        };
        let kept = match trigger.seed {
            _ if trigger.recursive || takes_all => None,
            Seed::Present => with_change(change),
            Seed::Absent => with_change(-change),
            Seed::Fold { reading, .. } => {
                values = Buffer::new();
                Some(filter(rows.len(), |at| {
                    let [old, new] =
                        [OLD, NEW].map(|time| aggregate::value(table, Some(rows[at]), time, reading, default));
                    undefined += u64::from(reading == Reading::Total && change > 0 && new.is_none());
                    (if change > 0 { new } else { old })
                        .filter(|_| old != new)
                        .map(|value| values.push(value))
                        .is_some()
                }))
            }
        };
        let kept = kept.filter(|kept| kept.len() < rows.len()).map(|kept| Buffer::from_iter(gather(rows, &kept)));
        let rows = kept.as_ref().map_or(rows, |kept| kept);
        let holds = !rows.is_empty() && {
            frame.descend(Buffer::default(), rows.len());
            if let Seed::Fold { result, .. } = trigger.seed {
                frame.bind_numbers(result, &values);
            }
            self.unify(trigger.source, (trigger.pattern, trigger.recursive), rows)
        };
        self.context.undefined += undefined;
        holds
    }

    /// Looks up what the `Scan` at this place would read.
    pub(super) fn open(&mut self, at: usize) -> Opened {
        let Op::Scan { search, index, .. } = self.code.ops[at] else { unreachable!("a scan") };
        let key = self.code.numbers(search.key);
        let (table, frame) = self.table(search.source);
        let groups = index.map_or_else(Buffer::default, |index| table.find_groups(index, &frame.read(key)));
        // A scan also meets vacant records. How many depends on the table's past, and no choice and no work may.
        let sizes = index.map_or_else(|| Buffer::of(table.held() as u32), |index| table.groups(index).sizes(&groups));
        Opened { groups, sizes, bound: table.bound() }
    }

    /// Goes on with the next batch of its rows.
    pub(super) fn scan(&mut self, at: usize, mut scan: Scan) -> Metered<bool> {
        let Op::Scan { search, pattern, .. } = self.code.ops[at] else { unreachable!("a scan") };
        let sizes = scan.bindings.iter().map(|&it| (it, word_at(&scan.opened.sizes, it as usize) as usize));
        if scan.is_new && self.leave_to_sieve(at, sizes) {
            return Ok(false);
        }
        scan.is_new = false;
        let (ids, parents) = self.next_rows(at, &mut scan);
        if !scan.is_done() {
            self.leave(at, Remaining::Rows(scan));
        }
        self.extend(search, pattern, ids, parents)
    }

    /// Takes that batch, with the binding of each row.
    #[inline]
    pub(super) fn next_rows(&mut self, at: usize, scan: &mut Scan) -> (Buffer, Buffer) {
        let Op::Scan { search, index, .. } = self.code.ops[at] else { unreachable!("a scan") };
        let most = self.batch_rows();
        scan.take(self.table(search.source).0, index, most)
    }

    /// Goes on with the next batch of the rows in an interval index.
    pub(super) fn scan_intervals(&mut self, at: usize, scan: IntervalScan) -> Metered<bool> {
        let IntervalScan { mut groups, mut rows, mut next } = scan;
        let Op::IntervalScan { search, index, pattern } = self.code.ops[at] else { unreachable!("an interval") };
        let (key, &ends) = self.code.numbers(search.key).split_last_chunk::<2>().expect("an interval after the key");
        let (most, mut ids, mut parents, mut runs) = (self.batch_rows(), Buffer::new(), Buffer::new(), 0);
        let (table, frame) = self.table(search.source);
        key.iter().for_each(|&register| frame.load(register));
        if groups.is_empty() {
            groups = if key.is_empty() { Buffer::of(Group::EMPTY) } else { table.find_groups(index, &frame.read(key)) };
            table.groups(index).sizes(&groups);
        }
        ends.iter().for_each(|&register| frame.load_number(register));
        let is_done = |rows: &[RowId], next| rows.is_empty() && next == frame.bindings();
        while ids.len() < most && !is_done(&rows, next) {
            if rows.is_empty() {
                let key = key.iter().map(|&register| word_at(frame.column(register), next));
                let (group, ends) = (&groups[next.min(groups.len() - 1)], ends.map(|end| frame.numbers(end).get(next)));
                groups.get(next + INTERVALS_AHEAD).inspect(|later| table.prefetch_interval(index, later));
                runs += table.search_interval(index, (key, group), ends, &mut rows);
                next += 1;
            }
            let first = rows.len().saturating_sub(most - ids.len());
            ids.extend(rows.drain(first..));
            parents.resize(ids.len(), next as u32 - 1);
        }
        if !is_done(&rows, next) {
            self.leave(at, Remaining::Listed(IntervalScan { groups, rows, next }));
        }
        self.meter.spend(SEEK_WORK * runs)?;
        self.extend(search, pattern, ids, parents)
    }

    /// Goes on with each of some rows that is visible and matches, together with its parent binding.
    pub(super) fn extend(
        &mut self,
        search: Search,
        pattern: Pattern,
        mut ids: Buffer,
        mut parents: Buffer,
    ) -> Metered<bool> {
        self.meter.spend(ids.len())?;
        let visibility = self.pass.visibility(search);
        let (table, frame) = self.table(search.source);
        let flags = table.flags_of(&ids);
        if flags.iter().fold(false, |any, &flags| any | !is_visible(visibility, flags)) {
            let kept = filter(ids.len(), |at| is_visible(visibility, flags[at]));
            [ids, parents] = [ids, parents].map(|all| gather(&all, &kept).collect());
        }
        if ids.is_empty() {
            return Ok(false);
        }
        // Often each binding has found one row.
        if parents.len() != frame.bindings() || !parents.is_sorted_by(|a, b| a < b) {
            frame.descend(parents, ids.len());
        }
        Ok(self.unify(search.source, (pattern, search.role.recursive), &ids))
    }

    /// Gives each binding the words of its row, and drops it unless they match. A recursive row also raises its rank.
    fn unify(&mut self, source: Source, (pattern, recursive): (Pattern, bool), ids: &[RowId]) -> bool {
        let [binds, checks] = [pattern.binds, pattern.checks].map(|pairs| self.code.numbers(pairs).as_chunks().0);
        let (table, frame) = self.table(source);
        for &[offset, register] in binds {
            match ids {
                &[id] => frame.bind_word(register, table.word(id, offset)),
                _ => frame.bind(register, table.column(ids, offset)),
            }
        }
        if recursive {
            raise_ranks(frame, table, ids);
        }
        if checks.is_empty() {
            return true;
        }
        let mut differences = Buffer::filled(0, ids.len());
        for &[offset, register] in checks {
            frame.load(register);
            let (words, wanted) = (table.column(ids, offset), frame.column(register));
            (0..)
                .zip(&mut *differences)
                .for_each(|(at, differs)| *differs |= word_at(&words, at) ^ word_at(wanted, at));
        }
        frame.retain(ids.len(), |at| differences[at] == 0)
    }

    pub(super) fn present(&mut self, search: Search) -> bool {
        let visibility = self.pass.visibility(search);
        let (table, frame, mut ids, flags) = self.look_up(search);
        let holds = frame.retain(ids.len(), |at| is_visible(visibility, flags[at]));
        if holds && search.role.recursive {
            let mut flags = flags.iter();
            ids.retain(|_| flags.next().is_some_and(|&flags| is_visible(visibility, flags)));
            raise_ranks(frame, table, &ids);
        }
        holds
    }

    pub(super) fn absent(&mut self, search: Search) -> bool {
        let visibility = self.pass.visibility(search);
        let (_, frame, _, flags) = self.look_up(search);
        frame.retain(flags.len(), |at| flags[at] & visibility == 0)
    }

    pub(super) fn fold(&mut self, search: Search, reading: Reading, result: Register) -> bool {
        let (visibility, mut undefined) = (self.pass.visibility(search), 0);
        let default = self.default_of(reading);
        let (groups, _, ids, _) = self.look_up(search);
        let value = |id: RowId| {
            let value = |time| aggregate::value(groups, Some(id).filter(|&id| id != NONE), time, reading, default);
            if visibility == BOTH && value(OLD) != value(NEW) {
                return None;
            }
            let value = value(if visibility == OLD { OLD } else { NEW });
            undefined += usize::from(reading == Reading::Total && value.is_none());
            value
        };
        let values = Vec::from_iter(ids.iter().copied().map(value));
        self.note_undefined(undefined, values.len());
        self.scratch.frame.bind_numbers(result, &Buffer::from_iter(values.iter().map(|value| value.unwrap_or(0))));
        self.scratch.frame.retain(values.len(), |at| values[at].is_some())
    }

    fn default_of(&self, reading: Reading) -> i64 {
        if let Reading::OrDefault(Some(symbol)) = reading { self.scratch.frame.column(symbol)[0].into() } else { 0 }
    }

    /// The id and the flags of the row that is each binding's key, or that of all.
    #[inline]
    fn look_up(&mut self, search: Search) -> (&Table, &mut Frame, Buffer, Buffer) {
        let key = self.code.numbers(search.key);
        let (table, frame) = self.table(search.source);
        let ids = table.find_all(&frame.read(key));
        let flags = table.flags_of(&ids);
        (table, frame, ids, flags)
    }

    /// Records a read for each binding, or leaves that to the caller. Drops those whose key needs a fetch that this join cannot make.
    pub(super) fn read(&mut self, path: PathId, key: Span, trigger: u32) -> Metered<bool> {
        let Scratch { frame, reads, is_dry_run, unfetched, .. } = self.scratch;
        let (count, change) = (frame.bindings(), self.pass.change as i32);
        let keys = frame.read(self.code.numbers(key));
        let search = &KeySearch { path, keys: &keys, count, trigger, change };
        if let Some(reader) = &mut self.reader {
            return reader
                .recorder
                .record(search, (reader.store, &mut self.context.symbols), self.meter)
                .map(|()| true);
        }
        let shared = self.shared.expect("a query reads views");
        if *is_dry_run && !shared.reader.reads.is_public(path) {
            return Ok(true);
        }
        let prepared = shared.reader.reads.prepare(search, shared.symbols, self.meter)?;
        drop(keys);
        for &(read, needs_fetch) in prepared.iter().filter(|(_, needs_fetch)| *needs_fetch || !*is_dry_run) {
            self.meter.grow(read.size())?;
            if needs_fetch { &mut *unfetched } else { &mut *reads }.push(read);
        }
        Ok(frame.retain(count, |at| !prepared[at].1))
    }
}

/// Each binding's rank is the highest among the rows that it has joined. These have joined now: one for each, or one for all.
fn raise_ranks(frame: &mut Frame, table: &Table, ids: &[RowId]) {
    let (ranks, [before]) = (dred::ranks(table, ids), frame.read_numbers([RANK]));
    if let ([_], Some(before)) = (ids, before.only()) {
        return frame.bind_numbers(RANK, &[ranks.fold(before, i64::max)]);
    }
    let mut ranks = Buffer::from_iter(ranks);
    if before.len() > 1 || before.get(0) > 0 {
        let (length, only) = (ranks.len().max(before.len()), ranks[0]);
        ranks.resize(length, only);
        (0..).zip(&mut *ranks).for_each(|(at, rank)| *rank = before.get(at).max(*rank));
    }
    frame.bind_numbers(RANK, &ranks);
}
