//! Runs the queries that a large commit affects side by side.
//!
//! They are divided into a few *groups*, each of which one thread runs in order. Meanwhile all that the tenant's queries
//! share is only read. So the reads of a query are recorded afterwards, and the rows of public views that it is going
//! to search for are fetched beforehand: a *dry run* of its joins lists their keys, like the reconnaissance query of
//! Calvin (Thomson et al., 2012).
//!
//! Each group may use an equal share of the tenant's unused memory. A query that outgrows that share is not failed. It
//! is restarted, and runs alone afterwards, as do those that make symbols or whose keys no dry run can tell. So do the
//! rest of a group that has done all the work that one query may, so that a turn can end.
//!
//! The groups, the shares and the order of the results depend on the tenant alone, never on the threads. So neither
//! does a verdict.

use std::{cmp::Reverse, collections::BTreeSet, mem::take};

use cutwater_engine::{
    budget::{Limit, Meter, Metered, OverBudget, Size},
    eval::{
        Run,
        join::{Context, Scratch, Shared},
        store::Uncounted,
    },
    views::{READ_BYTES, ReadChange, SharedReader},
};
use cutwater_plan::QueryId;
use cutwater_store::parallel::{Parallelism, map_on_new_threads};

use crate::{
    Outcome, Tenant, clamp_amount,
    commit::Commit,
    group::Diffs,
    query::Query,
    read_set::QuerySlot,
    routing::{AllReads, QueryRecorder, Routes},
    verdict::{Growth, Need},
};

/// Into how many groups the queries are divided. With more, each would have less memory.
const GROUPS: usize = 8;
/// The memory that a query is expected to need for a changed row that concerns it.
const BYTES_PER_SEED: usize = 128;

/// A query that has left its slot to run in a group.
struct Member {
    slot: QuerySlot,
    query: Box<Query>,
    /// From how many rows its joins start.
    seeds: usize,
    /// How many more dry runs may find keys to fetch.
    dry_runs: usize,
}

/// What a run has left for the tenant to apply.
struct Ran<T> {
    result: Metered<T>,
    reads: Vec<ReadChange>,
    unfetched: Vec<ReadChange>,
    work: u64,
    undefined: u64,
}

impl Tenant {
    /// Runs those of the waiting queries that can run side by side, if that is worth some threads. The others go on
    /// waiting.
    pub(crate) fn run_in_parallel(&mut self, commit: &mut Commit) {
        let Some(routes) = commit.routes.take() else { return };
        let mut members = self.take_members(&commit.waiting, &routes);
        let (mut done, mut overworked) = Default::default();
        if members.len() > 1 && self.fetch_ahead(&mut members, &routes).is_ok() {
            (done, overworked) = self.run_members(&mut members, &routes, commit);
        }
        for Member { slot, mut query, .. } in members {
            let size = query.measure();
            self.queries_size = self.queries_size + size;
            let growth = Growth { query: query.id, need: Need { size, answers: 0 } };
            commit.growths.extend(query.group.is_none().then_some(growth));
            self.slots[slot as usize] = Some(query);
        }
        self.reads.commit();
        for id in overworked {
            self.fail(id, OverBudget::Work(self.budget.work), &mut commit.outcomes);
        }
        commit.waiting.retain(|slot| !done.contains(slot) && self.slots[*slot as usize].is_some());
        commit.routes = Some(routes);
    }

    /// The queries that only read what is shared, and are likely to fit in a share. The largest come first.
    fn take_members(&mut self, waiting: &[QuerySlot], routes: &Routes) -> Vec<Member> {
        let (share, mut members) = (self.share_of_headroom(), Vec::new());
        for &slot in waiting {
            let (query, seeds) = (self.slots[slot as usize].as_ref().expect("a waiting query"), routes.rows_of(slot));
            let expected = query.size + Size { rows: seeds as i64, bytes: (BYTES_PER_SEED * seeds) as i64 };
            let fits = expected.rows <= share.rows && expected.bytes <= share.bytes;
            let is_incremental = query.uncounted == Uncounted::Changes
                && query.group.as_ref().is_none_or(|group| group.leaving.is_empty());
            if let Some(dry_runs) = query
                .derived
                .dry_runs(&AllReads { views: &self.views, reads: &self.reads }, routes.to(slot))
                .filter(|_| fits && is_incremental)
            {
                members.extend(self.slots[slot as usize].take().map(|query| Member { slot, query, seeds, dry_runs }));
            }
        }
        members.sort_by_key(|member| Reverse(member.seeds));
        members
    }

    /// Fetches the keys that the members will read. Those of one public view may lead to those of another, so it can
    /// take several rounds. All of them together have the work of one query.
    fn fetch_ahead(&mut self, members: &mut [Member], routes: &Routes) -> Metered {
        let meter = &mut Meter::new(clamp_amount(self.budget.work), self.share_of_headroom());
        let fetched = self.fetch_in_rounds(members, routes, meter);
        self.work += (clamp_amount(self.budget.work) - meter.work) as u64;
        self.measure_views();
        fetched
    }

    fn fetch_in_rounds(&mut self, members: &mut [Member], routes: &Routes, meter: &mut Meter) -> Metered {
        loop {
            let mut unsure = Vec::from_iter(members.iter_mut().filter(|member| member.dry_runs > 0));
            if unsure.is_empty() {
                return Ok(());
            }
            let (share, work) = (self.share_of_headroom(), meter.work / GROUPS as i64);
            let groups = self.in_groups(&mut unsure, |group, parallelism| {
                let meter = &mut Meter::new(work, share);
                let dry_run = |member: &mut &mut Member| {
                    let ran =
                        self.run_shared(member, (routes, parallelism), meter, |query, run| query.derived.dry_run(run));
                    member.dry_runs = if ran.unfetched.is_empty() { 0 } else { member.dry_runs - 1 };
                    (member.slot, ran)
                };
                Vec::from_iter(group.iter_mut().map(dry_run))
            });
            for (slot, Ran { result, unfetched, work, .. }) in groups.into_iter().flatten() {
                meter.spend(work as usize).and(result)?;
                let mut recorder = QueryRecorder { views: &mut self.views, reads: &mut self.reads, slot };
                recorder.fetch_ahead(unfetched, &mut self.context.symbols, meter)?;
            }
        }
    }

    /// Runs the members and applies their results. Returns the slots of those that need no other run, and the queries that are out of work.
    fn run_members(
        &mut self,
        members: &mut [Member],
        routes: &Routes,
        commit: &mut Commit,
    ) -> (BTreeSet<QuerySlot>, Vec<QueryId>) {
        let share = self.share_of_headroom();
        let answer_share = self.headroom(None, None).answers / GROUPS as i64;
        let groups = self.in_groups(&mut Vec::from_iter(members), |group, parallelism| {
            let (mut headroom, mut answer_room, mut work) = (share, answer_share, 0);
            let run = |member: &mut &mut Member| {
                (work < self.budget.work).then(|| {
                    let ran = self.run_member(member, (routes, parallelism), (&mut headroom, &mut answer_room));
                    work += ran.work;
                    (member.slot, member.query.group.is_none().then_some(member.query.id), ran)
                })
            };
            Vec::from_iter(group.iter_mut().map_while(run))
        });
        let (mut done, mut restarted, mut runs) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut overworked = Vec::new();
        for (slot, id, Ran { result, reads, work, undefined, .. }) in groups.into_iter().flatten() {
            self.work += work;
            match (result, id) {
                (Ok((diffs, growth)), _) => {
                    let bytes = reads.iter().map(|read| i64::from(read.change) * READ_BYTES as i64).sum();
                    let need = Need { answers: growth, ..Need::of_bytes(bytes) };
                    commit.growths.extend(id.map(|query| Growth { query, need }));
                    runs.push((slot, reads));
                    self.answer_bytes += growth;
                    self.context.undefined += undefined;
                    commit.outcomes.extend(diffs.into_iter().map(|(id, lists)| (id, Outcome::Changed(lists))));
                    done.insert(slot);
                }
                (Err(Limit::Work), Some(id)) => overworked.push(id),
                (Err(_), _) => restarted.push(slot),
            }
        }
        self.reads.add_runs(runs, self.context.parallelism);
        restarted.into_iter().for_each(|slot| self.reads.forget(slot));
        (done, overworked)
    }

    /// Brings a member up to date within what is left of its group's shares, or else restarts it.
    fn run_member(
        &self,
        member: &mut Member,
        plan: (&Routes, Parallelism),
        (headroom, answer_room): (&mut Size, &mut i64),
    ) -> Ran<(Diffs, i64)> {
        let work = self.step_work().saturating_add(member.query.spare_work(&self.views));
        let meter = &mut Meter::new(clamp_amount(work), *headroom).until(&member.query.patience);
        let mut ran = self.run_shared(member, plan, meter, |query, run| {
            let Run { context, scratch, meter, shared, .. } = run;
            query.derived.run(Uncounted::Changes, Run { context, scratch, meter, reader: None, shared })?;
            debug_assert!(scratch.unfetched.is_empty(), "the dry runs have missed a key");
            if !scratch.unfetched.is_empty() {
                // Alone, it can fetch what it lacks.
                return Err(Limit::Bytes);
            }
            let left = meter.headroom;
            let (changes, growth) = query.finish(*answer_room, &self.context, meter)?;
            (*headroom, *answer_room) = (left, *answer_room - growth);
            Ok((changes, growth))
        });
        if ran.result.is_err() {
            member.query.restart();
            ran.reads = Vec::new();
        }
        ran
    }

    /// Does a task for a member, which may only read the tenant.
    fn run_shared<T>(
        &self,
        Member { slot, query, .. }: &mut Member,
        (routes, parallelism): (&Routes, Parallelism),
        meter: &mut Meter,
        task: impl FnOnce(&mut Query, Run) -> Metered<T>,
    ) -> Ran<T> {
        let reads = &AllReads { views: &self.views, reads: &self.reads };
        let reader = SharedReader { tables: self.views.tables(), hits: routes.to(*slot), reads };
        let shared = Some(&Shared { symbols: &self.context.symbols, reader });
        let context = &mut Context { parallelism, threading: self.context.threading, ..Context::default() };
        let scratch = &mut Scratch::default();
        let before = meter.work;
        let result =
            meter.weighted(query.weight, |meter| task(query, Run { context, scratch, meter, reader: None, shared }));
        let (reads, unfetched) = (take(&mut scratch.reads), take(&mut scratch.unfetched));
        Ran { result, reads, unfetched, work: (before - meter.work) as u64, undefined: context.undefined }
    }

    /// Divides members into groups of about as many seeds (LPT scheduling; Graham, 1969), and does a task for each group.
    fn in_groups<R: Send>(
        &self,
        members: &mut Vec<&mut Member>,
        task: impl Fn(&mut [&mut Member], Parallelism) -> R + Sync,
    ) -> Vec<R> {
        let mut groups: [(usize, Vec<&mut Member>); GROUPS] = Default::default();
        for member in members.drain(..) {
            let (seeds, group) = groups.iter_mut().min_by_key(|(seeds, _)| *seeds).expect("a group");
            *seeds += member.seeds;
            group.push(member);
        }
        let (all, parallelism) = (groups.iter().map(|(seeds, _)| seeds).sum::<usize>(), self.context.parallelism);
        let groups = groups.into_iter().filter(|(_, group)| !group.is_empty());
        // A query may run for seconds, and so must not occupy the pool that all tenants share.
        map_on_new_threads(parallelism.for_rows(all), groups, |(_, mut group)| task(&mut group, parallelism))
    }

    fn share_of_headroom(&self) -> Size {
        let Size { rows, bytes } = self.room();
        Size { rows: rows / GROUPS as i64, bytes: bytes / GROUPS as i64 }
    }
}
