//! Starts new queries, and puts those of one shape into groups.
//!
//! The first few of a shape run alone. Once there are enough, those that are cheap to build again *move* into a `group`, and
//! later ones join that until it is full. Groups are what runs side by side, and what is built again when one is split, so a
//! large shape has many. The parts that a split has left are merged once they have had the time to cost as much as the split did.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use cutwater_datalog::shape::{Instance, Literals, Skeleton, Template};
use cutwater_plan::{Constant, QueryId};
use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;

use crate::{
    Tenant,
    commit::{Commit, Interrupted},
    query::{Query, Registration},
    read_set::QuerySlot,
    rebuild::{Basis, Rebuild},
    run::Started,
};

/// A shape with so many queries gets a group.
pub(crate) const MIN_MEMBERS: usize = 4;
/// A group is full with so many members, or so many rows.
const MAX_MEMBERS: usize = 1 << 14;
const MAX_ROWS: i64 = 1 << 17;
/// A group begins with at most so many members. It then grows by this factor at a time, so that it is seen to fill.
const FIRST_MEMBERS: usize = 8;
const GROWTH: usize = 8;
/// A query stays alone if it has taken this much work to build.
const MAX_MOVED_WORK: u64 = 1 << 20;

/// What the queries of a shape have in common: their skeleton, and the view of each input.
pub(crate) type ShapeKey = (Arc<Skeleton>, Arc<[usize]>);

#[derive(Default)]
pub(crate) struct Shapes {
    by_key: HashMap<ShapeKey, Shape>,
    /// How many groups there are.
    pub groups: usize,
    /// See [`MIN_MEMBERS`].
    pub min_members: usize,
    /// If a group has been split, the tenant's work at which the parts are merged.
    pub merge_at: Option<u64>,
    /// Whether no group is formed until then, as the tenant has been short of room.
    pub is_crowded: bool,
}

/// Where the queries of one shape run.
#[derive(Default)]
struct Shape {
    /// It is kept only once there has been a group, as most shapes that have one query never get another.
    template: Option<Arc<Template>>,
    alone: BTreeSet<QuerySlot>,
    /// The oldest first.
    groups: Vec<QuerySlot>,
}

/// The literals that some queries of a shape all have.
#[derive(Clone)]
pub(crate) struct Common {
    /// Those of one of them.
    literals: Literals,
    /// By hole.
    varies: Box<[bool]>,
}

/// Queries that start together. They have one shape.
pub(crate) struct Batch {
    pub queries: VecDeque<QueryId>,
    /// Whether they have been part of a group that was split, and so join no other.
    pub is_apart: bool,
}

impl Common {
    pub fn of(literals: &Literals) -> Common {
        Common { literals: literals.clone(), varies: literals.iter().map(|_| false).collect() }
    }

    /// Takes in another query.
    pub fn widen(&mut self, literals: &Literals) {
        let pairs = self.literals.iter().zip(literals.iter());
        self.varies.iter_mut().zip(pairs).for_each(|(varies, (own, other))| *varies |= own != other);
    }

    fn admits(&self, literals: &Literals) -> bool {
        let pairs = self.literals.iter().zip(literals.iter());
        self.varies.iter().zip(pairs).all(|(&varies, (own, other))| varies || own == other)
    }

    /// By hole.
    pub fn constants(&self) -> Vec<Option<Constant>> {
        self.literals.constants().into_iter().zip(&self.varies).map(|(it, varies)| (!varies).then_some(it)).collect()
    }
}

impl Shapes {
    pub fn insert(&mut self, query: &Query, slot: QuerySlot) {
        let Some(shape) = query.shape.clone().map(|key| self.by_key.entry(key).or_default()) else { return };
        match &query.group {
            Some(group) => {
                shape.template = Some(group.template.clone());
                shape.groups.push(slot);
                self.groups += 1;
            }
            None => _ = shape.alone.insert(slot),
        }
    }

    pub fn remove(&mut self, query: &Query, slot: QuerySlot) {
        let Some(key) = &query.shape else { return };
        let shape = self.by_key.get_mut(key).expect("the shape of a query");
        if !shape.alone.remove(&slot) {
            shape.groups.retain(|&group| group != slot);
            self.groups -= 1;
        }
        if shape.alone.is_empty() && shape.groups.is_empty() {
            self.by_key.remove(key);
        }
    }

    /// Keeps the template of a query that has left a group, so that it can join one again.
    pub fn keep(&mut self, key: &ShapeKey, template: &Arc<Template>) {
        self.by_key.get_mut(key).into_iter().for_each(|shape| shape.template = Some(template.clone()));
    }
}

impl Tenant {
    /// Has a shape get a group once it has so many queries. That changes no answer.
    pub fn group_from(&mut self, queries: usize) {
        self.shapes.min_members = queries;
    }

    /// Divides the queries that are to be added into batches, in the order of their first ids.
    ///
    /// Each is judged as it comes. So those that come back from a gap come shape by shape whether or not they share a plan, which
    /// depends on the tenant's past.
    pub(crate) fn plan_batches(&mut self, first_resumed: &mut HashMap<ShapeKey, QueryId>) -> VecDeque<Batch> {
        let resumed_shape =
            |it: &Registration| it.rebuild.filter(|it| it.basis < Basis::Passed).and_then(|_| it.shape());
        for (shape, id) in self.added.iter().filter_map(|(&id, added)| Some((resumed_shape(added)?, id))) {
            first_resumed.entry(shape).or_insert(id);
        }
        let mut by_shape = IndexMap::<_, (usize, Arc<Template>), RandomState>::default();
        let may_recruit = self.shapes.merge_at.is_none() && !self.shapes.by_key.is_empty();
        for added in self.added.values().take_while(|_| may_recruit) {
            if let Some((key, instance)) = added.shape().zip(added.rules.instance()) {
                by_shape.entry(key).or_insert_with(|| (0, instance.template.clone())).0 += 1;
            }
        }
        by_shape.iter().for_each(|(key, (count, template))| self.recruit(key, template, *count));
        let mut batches = IndexMap::<_, VecDeque<_>, RandomState>::default();
        for (&id, added) in &self.added {
            let shape = added.shape().filter(|_| !self.shapes.is_crowded).ok_or(id);
            batches.entry(shape).or_default().push_back(id);
        }
        let mut planned = Vec::new();
        for (shape, queries) in batches {
            let has_group = shape.is_ok_and(|key| self.shapes.by_key.get(&key).is_some_and(|it| !it.groups.is_empty()));
            if has_group || queries.len() >= self.shapes.min_members {
                planned.push(queries);
            } else {
                planned.extend(queries.into_iter().map(|id| VecDeque::from([id])));
            }
        }
        let place = |id| resumed_shape(&self.added[&id]).map_or(id, |shape| first_resumed[&shape]);
        planned.sort_by_cached_key(|queries| (place(queries[0]), queries[0]));
        planned.into_iter().map(|queries| Batch { queries, is_apart: false }).collect()
    }

    /// Has the cheap queries of a shape that run alone added again, if they can be in a group with so many that are new.
    fn recruit(&mut self, key: &ShapeKey, template: &Arc<Template>, new: usize) {
        let Some(Shape { alone, .. }) = self.shapes.by_key.get(key) else { return };
        let is_cheap = |query: &Query| query.size.rows < MAX_ROWS / GROWTH as i64 && query.build_work < MAX_MOVED_WORK;
        let cheap = Vec::from_iter(alone.iter().copied().filter(|&slot| is_cheap(self.query(slot))));
        if cheap.len() + new < self.shapes.min_members {
            return;
        }
        for slot in cheap {
            let Query { id, literals, patience, .. } = self.query(slot);
            let instance = Instance { template: template.clone(), literals: literals.clone().expect("it has a shape") };
            let moved = Registration::moved(instance, key.1.clone(), Rebuild::new(Basis::Passed), patience.clone());
            let id = *id;
            self.last_answers.insert(id, self.answer(id));
            self.added.insert(id, moved);
            self.retire(slot);
        }
    }

    /// Has the parts of the groups that were split added again, if that is due and there is room. Only between steps.
    pub(crate) fn merge_parts(&mut self, commit: &Commit) -> Result<(), Interrupted> {
        if self.shapes.merge_at.is_none_or(|due| self.work < due) || !self.has_ample_room() {
            return Ok(());
        }
        commit.check_ample_fuel()?;
        (self.shapes.merge_at, self.shapes.is_crowded) = (None, false);
        let keys = self.slots.iter().flatten().filter_map(|query| query.shape.clone());
        for key in indexmap::IndexSet::<_, RandomState>::from_iter(keys) {
            let Shape { template: Some(template), groups, .. } = &self.shapes.by_key[&key] else { continue };
            let (template, before) = (template.clone(), self.added.len());
            let open = Vec::from_iter(groups.iter().copied().filter(|&slot| room_for_members(self.query(slot)) > 0));
            for &slot in open.iter().filter(|_| open.len() > 1) {
                let (members, _) = self.disband(slot, Rebuild::new(Basis::Passed));
                self.added.extend(members);
            }
            self.recruit(&key, &template, self.added.len() - before);
        }
        Ok(())
    }

    /// Has the first queries of a batch wait for their first run.
    pub(crate) fn start_some(&mut self, batch: &mut Batch, commit: &mut Commit) -> Result<(), Interrupted> {
        while batch.queries.pop_front_if(|id| !self.added.contains_key(id)).is_some() {}
        let left = || batch.queries.iter().filter_map(|id| Some((*id, self.added.get(id)?))).take(MAX_MEMBERS);
        let Some((_, first)) = left().next() else { return Ok(()) };
        let shape = first.shape().filter(|_| !batch.is_apart).and_then(|key| self.shapes.by_key.get(&key));
        let newest = shape.and_then(|shape| shape.groups.last().copied());
        let common = newest.and_then(|slot| Some(&self.query(slot).group.as_ref()?.common));
        let is_admitted =
            |it: &Registration| common.zip(it.rules.instance()).is_some_and(|(all, it)| all.admits(&it.literals));
        let room = newest.map_or(0, |slot| room_for_members(self.query(slot)));
        let mut queries = Vec::from_iter(left().take(room).take_while(|(_, it)| is_admitted(it)).map(|(id, _)| id));
        let (joined, mut group) = (newest.filter(|_| !queries.is_empty()), None);
        if joined.is_none() {
            // A batch that is too small for a new group waits alone for more.
            if !self.shapes.is_crowded
                && left().nth(self.shapes.min_members.max(1 + usize::from(batch.is_apart)) - 1).is_some()
            {
                group = common_to(common.cloned(), left().map(|(_, it)| it));
            }
            let count = [1, if batch.is_apart { MAX_MEMBERS } else { FIRST_MEMBERS }][usize::from(group.is_some())];
            queries.extend(left().take(count).map(|(id, _)| id));
        }
        // Those that have only moved are judged with any that are new.
        commit.basis = queries.iter().map(|id| self.added[id].rebuild.map(|it| it.basis)).min().flatten();
        let queries = Vec::from_iter(queries.into_iter().filter_map(|id| self.added.remove_entry(&id)));
        let slot = match joined.map_or_else(|| self.start(&queries, group, commit), |slot| Ok(Started::In(slot))) {
            Ok(Started::In(slot)) => slot,
            Ok(Started::Failed) => return Ok(()),
            again @ (Ok(Started::Again) | Err(Interrupted)) => {
                self.added.extend(queries);
                return again.map(drop);
            }
        };
        self.slot_of.extend(queries.iter().map(|&(id, _)| (id, slot)));
        let query = self.slots[slot as usize].as_mut().expect("a query in its slot");
        if let Some(group) = &mut query.group {
            queries.iter().for_each(|(id, registration)| group.insert(*id, registration));
            (group.joining, commit.joined) = (queries, Some(slot));
            query.rebuild = commit.basis.map(Rebuild::new);
        }
        let view_rows = self.views_size.rows;
        let is_cheaper =
            |it: &mut Box<Query>| it.group.as_ref().is_some_and(|group| group.is_cheaper_anew(view_rows, it.size.rows));
        if let Some(mut query) = self.slots[slot as usize].take_if(is_cheaper) {
            self.restart(&mut query, slot);
            self.slots[slot as usize] = Some(query);
        }
        commit.waiting.push(slot);
        Ok(())
    }
}

/// What some queries have in common, also with any others. `None` if they have no shape.
pub(crate) fn common_to<'a>(
    mut common: Option<Common>,
    queries: impl Iterator<Item = &'a Registration>,
) -> Option<Common> {
    for Instance { literals, .. } in queries.filter_map(|query| query.rules.instance()) {
        common.get_or_insert_with(|| Common::of(literals)).widen(literals);
    }
    common
}

/// How many may join a group at once.
fn room_for_members(group: &Query) -> usize {
    let members = group.group.as_ref().map_or(1, |group| group.members.len());
    let by_rows = (MAX_ROWS - group.size.rows).max(0) as usize * members / group.size.rows.max(1) as usize;
    by_rows.min(MAX_MEMBERS.saturating_sub(members)).min((GROWTH - 1) * members)
}
