//! Named subscriptions: which queries each has had at each position, its cursor, its lease and what it holds back.
//!
//! A replay must find the queries of its own cuts. So a member that was removed is remembered until the floor has passed that, and
//! a deleted query is evaluated for as long, without its name.
//!
//! A lease is safe by its number, which is a position. Clocks decide only when the next may be taken.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use cutwater_log_client::registry::QueryAttribute;
use cutwater_protocol::{
    Position, QueryId,
    log::{
        QueryVersion, Reply,
        subscriptions::{
            Acknowledged, Action, Member, Outcome, Question, Record, SubscriptionCommand, SubscriptionName, Summary,
        },
    },
};
use cutwater_rows::{Effects, Sign};
use cutwater_topology::{Quota, QuotaExceeded};
use serde::{Deserialize, Serialize};

use super::{Cursor, Registry};

/// So many of the latest changes are remembered. A gateway that has missed more looks up all its readers' subscriptions.
const REMEMBERED_CHANGES: usize = 1024;
/// The most that a subscription, a member or a remembered change takes of a snapshot.
const ITEM_BYTES: u64 = 640;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Subscriptions {
    all: BTreeMap<SubscriptionName, Subscription>,
    /// What readers have to notice, after the position `forgotten`.
    changes: VecDeque<(Position, SubscriptionName)>,
    forgotten: Position,
    /// The registry's position at the floor, or an earlier one.
    floor: Position,
    /// The queries that are evaluated only for replays.
    pub(super) deleted: BTreeMap<String, BTreeSet<QueryId>>,
    /// How many members all have together.
    members: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Subscription {
    created: (Position, u64),
    has_all: bool,
    /// By query and the position that added it: its name, and the position that removed it.
    members: BTreeMap<(QueryId, Position), (String, Option<Position>)>,
    changed: Position,
    complete_from: Position,
    hold_above: Option<u64>,
    released: Option<Cursor>,
    held: Option<Cursor>,
    acked: Option<Acknowledged>,
    lease: Option<Lease>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lease {
    number: u64,
    attempt: u64,
    renewed: u64,
    lasts: Duration,
}

/// The names of a tenant's subscriptions.
fn of_tenant(tenant: &str) -> Range<SubscriptionName> {
    (tenant.to_owned(), String::new())..(format!("{tenant}\0"), String::new())
}

/// The name under which a subscription has its version. No query has it.
fn versioned(name: &str) -> String {
    format!("/{name}")
}

impl Subscription {
    fn members_at(&self, at: Position) -> impl Iterator<Item = (QueryId, &String)> {
        let spans = self.members.iter();
        let current = spans.filter(move |&(&(_, from), &(_, until))| from <= at && until.is_none_or(|it| at < it));
        current.map(|(&(id, _), (name, _))| (id, name))
    }

    fn ids_at(&self, at: Position) -> BTreeSet<QueryId> {
        self.members_at(at).map(|(id, _)| id).collect()
    }

    /// The last time that it had a query: from where, and until where.
    fn last_span(&self, id: QueryId) -> Option<(Position, Option<Position>)> {
        let (&(_, from), &(_, until)) = self.members.range((id, Position(0))..=(id, self.changed)).next_back()?;
        Some((from, until))
    }

    /// Returns whether it had the query.
    fn remove(&mut self, id: QueryId, next: Position) -> bool {
        let Some((from, None)) = self.last_span(id) else { return false };
        self.members.entry((id, from)).and_modify(|(_, until)| *until = Some(next));
        self.changed = next;
        true
    }

    /// A clock that was set back must not make a lease last.
    fn is_leased(&self, now: u64) -> bool {
        self.lease.is_some_and(|lease| Duration::from_millis(now.abs_diff(lease.renewed)) < lease.lasts)
    }

    fn summary(&self, name: &SubscriptionName, now: u64) -> Summary {
        let Subscription { created, has_all, hold_above, released, held, acked, lease, .. } = *self;
        let held = held.filter(|&held| Some(held) > released.max(acked.map(|acked| acked.cursor)));
        let (lease, is_leased) = (lease.map(|lease| lease.number), self.is_leased(now));
        Summary { name: name.clone(), created, has_all, hold_above, released, held, acked, lease, is_leased }
    }
}

impl Subscriptions {
    pub(super) fn bytes(&self) -> u64 {
        ITEM_BYTES * (self.members + (self.all.len() + self.changes.len()) as u64)
    }

    /// Whether the entry that would take this position has changed a subscription.
    pub(super) fn have_changed_at(&self, position: Position) -> bool {
        self.changes.back().is_some_and(|&(last, _)| last == position)
    }

    /// Adds a new query to those that have all.
    pub(super) fn on_registered(&mut self, tenant: &str, name: &str, id: QueryId) {
        let next = Position::from(id);
        self.members += self.update(of_tenant(tenant), next, |subscription| {
            if subscription.has_all {
                subscription.members.insert((id, next), (name.to_owned(), None));
                subscription.changed = next;
            }
            subscription.has_all
        });
    }

    pub(super) fn on_failed(&mut self, tenant: &str, id: QueryId, next: Position) {
        self.update(of_tenant(tenant), next, |subscription| subscription.last_span(id).is_some());
    }

    /// Removes a query from all. Returns whether it has to be evaluated still.
    pub(super) fn on_deleted(&mut self, tenant: &str, id: QueryId, next: Position) -> bool {
        self.update(of_tenant(tenant), next, |subscription| subscription.remove(id, next));
        self.may_replay(tenant, id)
    }

    pub(super) fn may_replay(&self, tenant: &str, id: QueryId) -> bool {
        let mut spans = self.all.range(of_tenant(tenant)).filter_map(|(_, subscription)| subscription.last_span(id));
        spans.any(|(_, until)| until.is_none_or(|until| until > self.floor))
    }

    /// Notes a change of those for which `change` says so, and returns how many they are.
    fn update(
        &mut self,
        names: Range<SubscriptionName>,
        next: Position,
        mut change: impl FnMut(&mut Subscription) -> bool,
    ) -> u64 {
        let changed =
            Vec::from_iter(self.all.range_mut(names).filter_map(|(name, it)| change(it).then(|| name.clone())));
        changed.iter().for_each(|name| self.note(next, name));
        changed.len() as u64
    }

    fn note(&mut self, next: Position, name: &SubscriptionName) {
        if self.changes.len() == REMEMBERED_CHANGES {
            self.forgotten = self.changes.pop_front().expect("there are some").0;
        }
        self.changes.push_back((next, name.clone()));
    }
}

impl Registry {
    /// The reply to `Request::Subscriptions`, at a time in milliseconds since 1970.
    pub fn ask(&self, question: Question, position: Position, now: u64) -> Reply {
        let Subscriptions { all, changes, forgotten, .. } = &self.subscriptions;
        Reply::Subscriptions(match question {
            Question::Lookup(name) => all.get(&name).map_or(Outcome::NoSuchSubscription, |subscription| {
                let members = subscription.members.iter().map(|(&(id, from), (name, until))| {
                    let query = self.queries.get(&id).map(|query| query.known.clone());
                    Member { id, name: name.clone(), from, until: *until, query }
                });
                let Subscription { changed, complete_from, .. } = *subscription;
                let summary = subscription.summary(&name, now);
                Outcome::Found(
                    Record { read_at: position, summary, changed, complete_from, members: members.collect() }.into(),
                )
            }),
            Question::List { from, limit } => {
                Outcome::Listed(all.range(from..).take(limit).map(|(name, it)| it.summary(name, now)).collect())
            }
            Question::Version(name) => {
                let query = all.get(&name).map(|subscription| QueryId(subscription.created.0.0));
                return Reply::Version(QueryVersion { requests: self.versions.requests(&name.0), query });
            }
            Question::ChangedAfter(after) => {
                let later = changes.range(changes.partition_point(|&(at, _)| at <= after)..);
                Outcome::Changed { through: position, names: (after >= *forgotten).then(|| later.cloned().collect()) }
            }
            Question::Rules(name, query, at) => all.get(&name).map_or(Outcome::NoSuchSubscription, |subscription| {
                let member = subscription.members_at(at.unwrap_or(position)).find(|(_, name)| **name == query);
                Outcome::Rules(member.and_then(|(id, _)| Some(self.queries.get(&id)?.text.clone())))
            }),
        })
    }

    pub(super) fn apply_to_subscription(&mut self, command: SubscriptionCommand, effects: &mut Effects) -> Reply {
        let SubscriptionCommand { name, action, now, quotas } = command;
        let (subscription, action) = match (self.subscriptions.all.get_mut(&name), action) {
            (_, Action::Define { queries, hold_above, version }) => {
                return self.define(&name, (queries, hold_above), version, now, quotas);
            }
            (_, Action::Delete(version)) => return self.delete_subscription(&name, version, effects),
            (None, _) => return Reply::Subscriptions(Outcome::NoSuchSubscription),
            (Some(subscription), action) => (subscription, action),
        };
        let (was_leased, latest) = (subscription.is_leased(now), subscription.lease);
        let (lease, acked, reply) = match action {
            Action::Hold(epoch, cut) => {
                subscription.held = Some((epoch, cut));
                return Reply::Done;
            }
            Action::Release(epoch, cut) => {
                subscription.released = subscription.released.max(Some((epoch, cut)));
                self.subscriptions.note(self.next, &name);
                return Reply::Done;
            }
            Action::Lease { lasts, number, attempt } => {
                let own = latest.filter(|lease| Some(lease.number) == number || lease.attempt == attempt);
                if own.is_none() && (was_leased || lasts.is_zero()) {
                    return Reply::Subscriptions(Outcome::Leased);
                }
                let number = own.map_or(self.next.0, |lease| lease.number);
                let lease = Lease { number, attempt, renewed: now, lasts };
                (Some(lease), None, Reply::Subscriptions(Outcome::Granted(number)))
            }
            Action::Acknowledge(acked, None) if !was_leased => (latest, acked, Reply::Done),
            Action::Acknowledge(acked, number) if number == latest.map(|lease| lease.number) => {
                (latest.map(|lease| Lease { renewed: now, ..lease }), acked, Reply::Done)
            }
            Action::Acknowledge(..) => return Reply::Subscriptions(Outcome::Leased),
            Action::Define { .. } | Action::Delete(_) => unreachable!("those have been applied"),
        };
        subscription.lease = lease;
        if !was_leased && subscription.is_leased(now) {
            self.subscriptions.note(self.next, &name);
        }
        acked.map_or(reply, |acked| self.acknowledge_subscription(&name, acked, effects))
    }

    /// The floor has come to a position. Drops the members and the deleted queries that no replay can need.
    pub(super) fn forget_members(&mut self, floor: Position, effects: &mut Effects) {
        let Subscriptions { all, members: count, .. } = &mut self.subscriptions;
        for Subscription { members, acked, complete_from, .. } in
            all.values_mut().filter(|it| it.changed > it.created.0)
        {
            members.retain(|&(_, from), &mut (_, until)| {
                let Some(until) = until.filter(|&until| until <= floor) else { return true };
                if acked.is_some_and(|acked| (from..until).contains(&acked.position)) {
                    return true;
                }
                (*complete_from, *count) = (until.max(*complete_from), *count - 1);
                false
            });
        }
        self.subscriptions.floor = self.subscriptions.floor.max(floor);
        for tenant in Vec::from_iter(self.subscriptions.deleted.keys().cloned()) {
            self.drop_deleted(tenant, effects);
        }
    }

    fn drop_deleted(&mut self, tenant: String, effects: &mut Effects) {
        let deleted = self.subscriptions.deleted.remove(&tenant).unwrap_or_default().into_iter();
        let (kept, dropped): (BTreeSet<_>, _) = deleted.partition(|&id| self.subscriptions.may_replay(&tenant, id));
        for id in dropped {
            self.queries[&id].emit(effects, Sign::Delete, QueryAttribute::Deleted);
            self.drop_query(id, effects);
        }
        self.subscriptions.deleted.extend((!kept.is_empty()).then_some((tenant, kept)));
    }

    fn define(
        &mut self,
        key @ (tenant, name): &SubscriptionName,
        (queries, hold_above): (Option<Vec<String>>, Option<u64>),
        version: QueryVersion,
        now: u64,
        (max_queries, max_members): (u64, u64),
    ) -> Reply {
        let (next, has_all) = (self.next, queries.is_none());
        let find = |name: String| self.find(tenant, &name).map(|query| query.known.id).ok_or(name);
        let wanted: BTreeSet<_> = match queries.map(|names| names.into_iter().map(find).collect()) {
            None => self.names.get(tenant).into_iter().flat_map(BTreeMap::values).copied().collect(),
            Some(Ok(ids)) => ids,
            Some(Err(name)) => return Reply::NoSuchQuery(name),
        };
        let existing = self.subscriptions.all.get(key);
        let present = existing.map(|it| it.ids_at(next)).unwrap_or_default();
        let is_same =
            existing.is_some_and(|it| (it.has_all, it.hold_above) == (has_all, hold_above)) && present == wanted;
        if !is_same && !self.versions.is_current(tenant, &versioned(name), version) {
            return Reply::Stale;
        }
        self.versions.advance(tenant, &versioned(name));

        // One that has all queries is charged for as many as there can be.
        let weight = |members: usize, has_all: bool| {
            (members as u64).max(if has_all { max_queries.min(max_members) } else { 1 })
        };
        let added = Vec::from_iter(wanted.difference(&present).copied());
        let before = existing.map_or(0, |it| weight(it.members.len(), it.has_all));
        let after = weight(existing.map_or(0, |it| it.members.len()) + added.len(), has_all);
        let own = self.subscriptions.all.range(of_tenant(tenant));
        let (count, total) =
            own.fold((0, 0), |(count, total), (_, it)| (count + 1, total + weight(it.members.len(), it.has_all)));
        let created = existing.is_none();
        if created && count >= max_queries {
            return Reply::QuotaExceeded(QuotaExceeded { quota: Quota::Queries, limit: max_queries });
        } else if after > before && total + after - before > max_members {
            return Reply::QuotaExceeded(QuotaExceeded { quota: Quota::WatchedQueries, limit: max_members });
        }

        let new =
            || Subscription { created: (next, now), changed: next, complete_from: next, ..Subscription::default() };
        let subscription = self.subscriptions.all.entry(key.clone()).or_insert_with(new);
        present.difference(&wanted).for_each(|&id| _ = subscription.remove(id, next));
        for &id in &added {
            subscription.members.insert((id, next), (self.queries[&id].name.clone(), None));
            subscription.changed = next;
        }
        subscription.held.take_if(|_| subscription.hold_above != hold_above);
        (subscription.has_all, subscription.hold_above) = (has_all, hold_above);
        let since = subscription.changed;
        self.subscriptions.members += added.len() as u64;
        if !is_same {
            self.subscriptions.note(next, key);
        }
        Reply::Subscriptions(Outcome::Defined { created, since })
    }

    fn delete_subscription(
        &mut self,
        key @ (tenant, name): &SubscriptionName,
        version: QueryVersion,
        effects: &mut Effects,
    ) -> Reply {
        let missing = Reply::Subscriptions(Outcome::NoSuchSubscription);
        if let Some(Subscription { created: (created, _), .. }) = self.subscriptions.all.get(key) {
            if version.query.is_some_and(|meant| Position::from(meant) != *created) {
                return missing;
            } else if !self.versions.is_current(tenant, &versioned(name), version) {
                return Reply::Stale;
            }
        }
        self.versions.advance(tenant, &versioned(name));
        let Some(subscription) = self.subscriptions.all.remove(key) else { return missing };
        self.subscriptions.members -= subscription.members.len() as u64;
        if let Some(acked) = subscription.acked {
            subscription.members_at(acked.position).for_each(|(id, _)| self.release_cursor(id, acked.cursor, effects));
        }
        self.drop_deleted(tenant.clone(), effects);
        self.subscriptions.note(self.next, key);
        Reply::Done
    }

    fn acknowledge_subscription(
        &mut self,
        name: &SubscriptionName,
        acked: Acknowledged,
        effects: &mut Effects,
    ) -> Reply {
        let subscription = &self.subscriptions.all[name];
        if subscription.acked.is_some_and(|earlier| earlier.cursor >= acked.cursor) {
            return Reply::Done;
        }
        let mut ids = subscription.ids_at(acked.position);
        ids.retain(|id| self.queries.contains_key(id));
        let is_sealed = Some(acked.cursor) < self.seal || ids.iter().any(|&id| self.is_sealed(id, acked.cursor));
        if is_sealed || acked.position < subscription.complete_from {
            return Reply::Gone;
        }
        if let Some(earlier) = subscription.acked {
            subscription
                .ids_at(earlier.position)
                .into_iter()
                .for_each(|id| self.release_cursor(id, earlier.cursor, effects));
        }
        ids.into_iter().for_each(|id| self.retain_cursor(id, acked.cursor, effects));
        self.subscriptions.all.entry(name.clone()).and_modify(|subscription| subscription.acked = Some(acked));
        Reply::Done
    }
}
