//! Splits groups, so that a query is only ever judged alone.
//!
//! Sharing is optimistic. A whole group runs within the limits of one query, and is charged what its members would need alone.
//! While that is enough, no member can be beyond a quota. A group that meets any limit or error is split, and its parts make the
//! step again, until a query at fault runs alone. A tenant that is beyond its budget *dissolves* all its groups before the verdict.
//!
//! A query that *moves* so is compiled within the step, and rewound. Its last answer is kept meanwhile, and its diff is what
//! its next differs from that by.

use cutwater_plan::QueryId;
use cutwater_rows::{Changes, Sign, Tally};
use cutwater_store::table::codec::PIECE_BYTES;
use foldhash::HashSet;

use crate::{
    Outcome, Tenant,
    commit::{Commit, Interrupted},
    group::Diffs,
    query::{Query, Registration},
    read_set::QuerySlot,
    rebuild::{Basis, Rebuild},
    run::Started,
    shapes::{Batch, common_to},
};

/// Into how many parts a group is split. Each split may waste a quota of work on a runaway.
const PARTS: usize = 16;
/// The rewind of a query that moves. All of a tenant's may, so each has no more room than the tenant has had.
const MOVE: Rebuild = Rebuild { basis: Basis::Merged, ..Rebuild::REWIND };

type Queries = Vec<(QueryId, Registration)>;

impl Tenant {
    /// Splits a group whose run has failed. If some were joining, it is they who are split.
    pub(crate) fn split(&mut self, slot: QuerySlot, commit: &mut Commit) {
        let parts = |ids: &[QueryId]| Vec::from_iter(ids.chunks(ids.len().div_ceil(PARTS).max(1)).map(<[_]>::to_vec));
        let (members, joining) = self.move_members(slot, commit);
        if joining.is_empty() {
            self.parts.extend(parts(&members));
        } else {
            self.parts.push(members);
        }
        for queries in parts(&joining).into_iter().rev() {
            commit.batches.push_front(Batch { queries: queries.into(), is_apart: true });
        }
    }

    /// Has all queries run alone, and frees all that only groups needed. Returns whether there was any.
    pub(crate) fn dissolve(&mut self, commit: &mut Commit) -> bool {
        let groups = self.slots_where(|query| query.group.is_some());
        if groups.is_empty() && self.retired.is_empty() {
            return false;
        }
        for slot in groups {
            let (members, _) = self.move_members(slot, commit);
            self.parts.push(members);
        }
        self.stop_grouping(commit);
        self.release_retired(commit);
        self.sweep_now();
        true
    }

    /// Forms no group until the parts are merged.
    pub(crate) fn stop_grouping(&mut self, commit: &mut Commit) {
        (self.shapes.is_crowded, self.shapes.merge_at) = (true, Some(u64::MAX));
        commit.batches.clear();
    }

    /// Removes a group within a step. Returns the members that are to move, and those that are to be added again.
    fn move_members(&mut self, slot: QuerySlot, commit: &mut Commit) -> (Vec<QueryId>, Vec<QueryId>) {
        let rebuild = self.query(slot).rebuild.filter(|it| !it.rewinds && commit.joined != Some(slot)).unwrap_or(MOVE);
        let (members, joining) = self.disband(slot, rebuild);
        let new = HashSet::from_iter(joining.iter().filter(|(_, it)| !it.has_answered).map(|&(id, _)| id));
        if !new.is_empty() {
            commit.outcomes.retain(|(id, outcome)| !new.contains(id) || matches!(outcome, Outcome::Failed(_)));
        }
        commit.forget(slot);
        self.shapes.merge_at = Some(u64::MAX);
        let ids = [&members, &joining].map(|queries| Vec::from_iter(queries.iter().map(|&(id, _)| id)));
        self.moving.extend(members);
        self.added.extend(joining);
        ids.into()
    }

    /// Removes a group, and keeps the answers. Returns its members in order, and apart from them those that were joining.
    pub(crate) fn disband(&mut self, slot: QuerySlot, rebuild: Rebuild) -> (Queries, Queries) {
        let query = self.slots[slot as usize].as_mut().expect("a query in its slot");
        let group = query.group.as_mut().expect("a group");
        let mut joining = std::mem::take(&mut group.joining);
        joining.retain(|(id, _)| group.members.contains_key(id));
        let is_joining = HashSet::from_iter(joining.iter().map(|&(id, _)| id));
        let ids = group.members.keys().filter(|id| !is_joining.contains(id));
        let mut members = Vec::from_iter(ids.map(|&id| (id, group.registration(id, rebuild))));
        members.sort_unstable_by_key(|&(id, _)| id);
        for &(id, _) in members.iter().chain(&joining).filter(|(_, it)| it.has_answered) {
            self.last_answers.entry(id).or_insert_with(|| query.answer(id, &self.context.symbols));
        }
        self.retire(slot);
        (members, joining)
    }

    /// Compiles the parts that are to move, and has them wait for their runs.
    pub(crate) fn start_parts(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        while let Some(mut part) = self.parts.pop() {
            let is_group = !self.shapes.is_crowded && part.len() >= self.shapes.min_members.max(2);
            let ids = part.split_off(if is_group { 0 } else { part.len().saturating_sub(1) });
            self.parts.extend((!part.is_empty()).then_some(part));
            let queries = Vec::from_iter(ids.iter().filter_map(|id| self.moving.remove_entry(id)));
            let Some((_, first)) = queries.first() else { continue };
            let common = common_to(None, queries.iter().map(|(_, it)| it).filter(|_| is_group));
            let may_go_on = self.check_turn(commit).and(commit.check_ample_fuel());
            match may_go_on.and_then(|()| self.start(&queries, common, commit)) {
                Ok(Started::In(slot)) => {
                    let query = self.slots[slot as usize].as_mut().expect("a query in its slot");
                    query.group.iter_mut().for_each(|group| queries.iter().for_each(|(id, it)| group.insert(*id, it)));
                    first
                        .shape()
                        .zip(first.rules.instance())
                        .iter()
                        .for_each(|(key, it)| self.shapes.keep(key, &it.template));
                    self.slot_of.extend(queries.iter().map(|&(id, _)| (id, slot)));
                    commit.waiting.push(slot);
                }
                Ok(Started::Failed) => {}
                again @ (Ok(Started::Again) | Err(Interrupted)) => {
                    self.moving.extend(queries);
                    self.parts.push(ids);
                    again?;
                }
            }
        }
        Ok(())
    }

    /// Removes what is in a slot. Its indexes and summaries stay until those that take its place have been compiled.
    pub(crate) fn retire(&mut self, slot: QuerySlot) {
        let query = self.slots[slot as usize].as_mut().expect("a query in its slot");
        self.retired.push(std::mem::take(&mut query.refs));
        self.remove_query(slot);
    }

    pub(crate) fn release_retired(&mut self, commit: &mut Commit) {
        if !self.retired.is_empty() {
            std::mem::take(&mut self.retired).into_iter().for_each(|refs| self.views.release(refs));
            let summaries = &self.views.store.summaries;
            commit.summary_growths.retain(|&(table, _)| summaries.iter().any(|summary| summary.table == table));
            self.measure_views();
        }
    }

    /// Replaces the changes of those in a slot that have moved by the difference from their last answers.
    pub(crate) fn correct_diffs(&mut self, query: &Query, diffs: &mut Diffs) {
        diffs.retain(|(id, _)| !self.last_answers.contains_key(id));
        for id in query.ids() {
            let Some(last) = self.last_answers.remove(&id) else { continue };
            let lists = difference(&query.answer(id, &self.context.symbols), &last);
            diffs.extend((!lists.is_empty()).then_some((id, lists)));
        }
    }
}

/// The changes that lead from an earlier answer to another, as in an [`Outcome`].
pub fn difference(answer: &Changes, earlier: &Changes) -> Vec<Changes> {
    let (mut net, mut lists) = (Tally::default(), Vec::new());
    net.add_all(answer);
    net.subtract_all(earlier);
    for sign in [Sign::Delete, Sign::Insert] {
        let mut rows: Changes =
            net.iter().filter(|&(_, count)| count == sign.count()).map(|(row, _)| (sign, row)).collect();
        lists.extend(std::iter::from_fn(|| (!rows.is_empty()).then(|| rows.split_front(PIECE_BYTES))));
    }
    lists
}
