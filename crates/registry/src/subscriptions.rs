//! Named subscriptions: which queries each has had at each position, its cursor, its lease and what it holds back.
//!
//! A replay must find the queries of its own cuts. So a member that was removed is remembered until the floor has passed that, and
//! a deleted query is evaluated for as long, without its name. The members at a cursor that outlasts the floor stay too: at the
//! acknowledged one, and at those before a gap.
//!
//! A lease is safe by its number, which is a position. Clocks decide only when the next may be taken.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Range, RangeInclusive},
    time::Duration,
};

use cutwater_log_client::registry::QueryAttribute;
use cutwater_protocol::{
    Cut, Epoch, Position, QueryId,
    log::{
        QueryVersion, Reply,
        subscriptions::{
            Acknowledged, Action, Member, Outcome, Question, Record, SealedSpan, SubscriptionCommand, SubscriptionName,
            Summary,
        },
    },
};
use cutwater_rows::{Effects, Sign};
use cutwater_topology::{Quota, QuotaExceeded};
use serde::{Deserialize, Deserializer, Serialize};

use super::{Cursor, Registered, Registry, cursors::Seals, gap_answers::GapAnswers, holds::Holds};

/// So many of the latest changes are remembered. A gateway that has missed more looks up all its readers' subscriptions.
const REMEMBERED_CHANGES: usize = 1024;
/// A subscription remembers so many gaps within which it has lost queries.
const REMEMBERED_WAITS: usize = 4;
/// The most that a subscription, a member or a remembered change takes of a snapshot.
const ITEM_BYTES: u64 = 640;
/// The same for a subscription's holds and releases.
const HOLDS_BYTES: u64 = 4096;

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
    /// The names of those that have a query as a member, or remember it as one.
    #[serde(skip)]
    by_query: BTreeSet<(QueryId, String)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Subscription {
    created: (Position, u64),
    has_all: bool,
    /// By query and the position that added it: its name, and the position that removed it.
    members: BTreeMap<(QueryId, Position), (String, Option<Position>)>,
    changed: Position,
    complete_from: Position,
    /// At most one for each change. `members` lacks none of theirs.
    #[serde(default)]
    sealed: Vec<SealedSpan>,
    /// The cursors at which its latest queries to be forgotten within gaps had their last answers. Nobody may be left to tell when
    /// those gaps are over, so they stay until a later cursor is acknowledged.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    waits: VecDeque<RangeInclusive<Cursor>>,
    hold_above: Option<u64>,
    #[serde(default, skip_serializing_if = "Holds::is_empty")]
    holds: Holds,
    /// What the entries and snapshots of formats 10 and 11 leave in place of that, until it is next changed.
    released: Option<Cursor>,
    held: Option<Cursor>,
    acked: Option<Acknowledged>,
    #[serde(default)]
    macs: Option<[u64; 2]>,
    lease: Option<Lease>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    snapshot_order: Option<Position>,
    #[serde(default)]
    series: u64,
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

/// What a subscription counts towards the quota `watched_queries`. One that has all queries is charged for as many as there can be.
fn weight(members: usize, has_all: bool, (max_queries, max_members): (u64, u64)) -> u64 {
    (members as u64).max(if has_all { max_queries.min(max_members) } else { 1 })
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

    /// Drops the members that no replay can need once the floor is at a position, and gives their queries.
    fn forget_members(&mut self, floor: Position, gap_answers: &GapAnswers) -> Vec<QueryId> {
        self.waits.retain(|wait| self.acked.is_none_or(|acked| acked.cursor < *wait.end()));
        let mut waiting = gap_answers.cursors(self.members.keys().map(|&(id, _)| id));
        waiting.extend(self.waits.iter().cloned());
        let is_waited_in = |span: &&SealedSpan| {
            waiting.iter().any(|it| *it.start() <= (span.epoch, span.last) && (span.epoch, span.first) <= *it.end())
        };
        let spans = self.sealed.iter().filter(is_waited_in).map(|span| span.position);
        let kept = BTreeSet::from_iter(spans.chain(self.acked.iter().chain(self.holds.pins()).map(|it| it.position)));
        let mut forgotten = Vec::new();
        self.members.retain(|&(id, from), &mut (_, until)| {
            let Some(until) = until.filter(|&until| until <= floor) else { return true };
            if kept.range(from..until).next().is_some() {
                return true;
            }
            self.complete_from = until.max(self.complete_from);
            forgotten.push(id);
            false
        });
        self.sealed.retain(|span| span.position >= self.complete_from || kept.contains(&span.position));
        forgotten
    }

    /// Notes which queries it had at some cuts. One that is between two of `positions` has the position of the earlier.
    fn on_sealed(&mut self, epoch: Epoch, positions: &[(Cut, Position)]) {
        let Some((&(from, lowest), &(through, _))) = positions.first().zip(positions.last()) else { return };
        self.sealed.retain_mut(|span| {
            span.last = span.last.min(Cut(from.0.saturating_sub(1)));
            span.epoch == epoch && span.first < from
        });
        let mut changes = BTreeSet::from([self.changed]);
        if self.changed > lowest {
            let bounds = self.members.iter().flat_map(|(&(_, added), &(_, until))| until.into_iter().chain([added]));
            changes.extend(bounds.filter(|&at| at > self.complete_from).chain([self.complete_from]));
        }
        let first_with = |change| positions.get(positions.partition_point(|&(_, at)| at < change)).map(|&(cut, _)| cut);
        let mut starts = changes.into_iter().map_while(|change| Some((change, first_with(change)?))).peekable();
        while let Some((position, first)) = starts.next() {
            let end = starts.peek().map_or(through.next(), |&(_, next)| next);
            match self.sealed.last_mut() {
                _ if first == end => {}
                Some(span) if span.position == position => span.last = end.previous(),
                _ => self.sealed.push(SealedSpan { position, epoch, first, last: end.previous() }),
            }
        }
    }

    /// A clock that was set back must not make a lease last.
    fn is_leased(&self, now: u64) -> bool {
        self.lease.is_some_and(|lease| Duration::from_millis(now.abs_diff(lease.renewed)) < lease.lasts)
    }

    /// Its holds, if it has those of an earlier format.
    fn earlier_holds(&self) -> Option<Holds> {
        let held = self.held.filter(|&held| self.acked.is_none_or(|acked| acked.cursor < held));
        self.released.or(self.held).map(|_| Holds::of_cursors(self.released, held))
    }

    fn adopt_earlier_holds(&mut self) {
        if let Some(holds) = self.earlier_holds() {
            (self.holds, self.released, self.held) = (holds, None, None);
        }
    }

    /// The answers that its held diffs have saved.
    fn pinned(&self) -> BTreeSet<(QueryId, Cursor)> {
        self.holds.pins().flat_map(|pin| self.members_at(pin.position).map(|(id, _)| (id, pin.cursor))).collect()
    }

    fn summary(&self, name: &SubscriptionName, now: u64) -> Summary {
        let Subscription { created, has_all, hold_above, acked, macs, lease, .. } = *self;
        let (lease, is_leased) = (lease.map(|lease| lease.number), self.is_leased(now));
        let earlier = self.earlier_holds();
        let holds = earlier.as_ref().unwrap_or(&self.holds);
        Summary {
            name: name.clone(),
            members: self.members.len(),
            created,
            has_all,
            hold_above,
            released: holds.released(),
            held: holds.first_held(),
            acked,
            macs,
            snapshot_order: self.snapshot_order,
            series: self.series,
            lease,
            is_leased,
        }
    }
}

impl Subscriptions {
    /// Reads them from a snapshot, which has no index.
    pub(super) fn indexed<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let read = Self::deserialize(from)?;
        let pairs = read.all.iter().flat_map(|((_, name), it)| it.members.keys().map(|&(id, _)| (id, name.clone())));
        Ok(Subscriptions { by_query: pairs.collect(), ..read })
    }

    pub(super) fn bytes(&self) -> u64 {
        ITEM_BYTES * (self.members + (self.all.len() + self.changes.len()) as u64) + HOLDS_BYTES * self.all.len() as u64
    }

    /// Whether the entry that would take this position has changed a subscription.
    pub(super) fn have_changed_at(&self, position: Position) -> bool {
        self.changes.back().is_some_and(|&(last, _)| last == position)
    }

    /// Adds a new query to those that have all.
    pub(super) fn on_registered(&mut self, tenant: &str, name: &str, id: QueryId) {
        let with_all = self.all.range(of_tenant(tenant)).filter(|(_, it)| it.has_all);
        self.add_new_query(with_all.map(|(key, _)| key.clone()).collect(), name, id);
    }

    /// Adds a new query to those that name the `old` one.
    pub(super) fn add_successor(&mut self, tenant: &str, (old, new): (QueryId, QueryId), name: &str) {
        self.add_new_query(self.naming(tenant, old).collect(), name, new);
    }

    fn add_new_query(&mut self, keys: Vec<SubscriptionName>, name: &str, id: QueryId) {
        let next = Position::from(id);
        for key in keys {
            let subscription = self.all.get_mut(&key).expect("one that exists");
            subscription.members.insert((id, next), (name.to_owned(), None));
            subscription.changed = next;
            self.members += 1;
            self.note(next, &key);
            self.by_query.insert((id, key.1));
        }
    }

    /// Those that have a query now, and not for having all.
    pub(super) fn naming(&self, tenant: &str, id: QueryId) -> impl Iterator<Item = SubscriptionName> {
        self.having(tenant, id).filter(move |key| {
            !self.all[key].has_all && self.all[key].last_span(id).is_some_and(|(_, until)| until.is_none())
        })
    }

    /// What all of a tenant's count towards its quota `watched_queries`.
    pub(super) fn charged(&self, tenant: &str, quotas: (u64, u64)) -> u64 {
        self.all.range(of_tenant(tenant)).map(|(_, it)| weight(it.members.len(), it.has_all, quotas)).sum()
    }

    pub(super) fn on_sealed(&mut self, epoch: Epoch, positions: &[(Cut, Position)]) {
        self.all.values_mut().for_each(|subscription| subscription.on_sealed(epoch, positions));
    }

    /// A query is about to be forgotten with its gap answers, but readers may still be waiting at those.
    pub(super) fn keep_waits(&mut self, tenant: &str, id: QueryId, gap_answers: &GapAnswers) {
        for wait in gap_answers.cursors([id].into_iter()) {
            for key in Vec::from_iter(self.having(tenant, id)) {
                let waits = &mut self.all.get_mut(&key).expect("one that is indexed").waits;
                match waits.iter_mut().find(|known| known.end() == wait.end()) {
                    Some(known) => *known = *known.start().min(wait.start())..=*wait.end(),
                    None => waits.push_front(wait.clone()),
                }
                waits.truncate(REMEMBERED_WAITS);
            }
        }
    }

    /// The latest few cuts at which any of a tenant's may be waiting for a query that has been forgotten. Only those keep their answers.
    pub(super) fn latest_waits(&self, tenant: &str) -> Vec<Cut> {
        let waits = self.all.range(of_tenant(tenant)).flat_map(|(_, it)| &it.waits);
        BTreeSet::from_iter(waits.map(|wait| *wait.end()))
            .into_iter()
            .rev()
            .take(REMEMBERED_WAITS)
            .map(|(_, cut)| cut)
            .collect()
    }

    /// Whether one that has a query may be waiting at a cut, for another that has been forgotten.
    pub(super) fn may_wait_with(&self, tenant: &str, id: QueryId, cut: Cut) -> bool {
        self.having(tenant, id).any(|key| self.all[&key].waits.iter().any(|wait| wait.end().1 == cut))
    }

    pub(super) fn on_failed(&mut self, tenant: &str, id: QueryId, next: Position) {
        Vec::from_iter(self.having(tenant, id)).iter().for_each(|key| self.note(next, key));
    }

    /// Removes a query from all. Returns whether it has to be evaluated still.
    pub(super) fn on_deleted(&mut self, tenant: &str, id: QueryId, next: Position) -> bool {
        for key in Vec::from_iter(self.having(tenant, id)) {
            if self.all.get_mut(&key).expect("one that is indexed").remove(id, next) {
                self.note(next, &key);
            }
        }
        self.may_replay(tenant, id)
    }

    pub(super) fn may_replay(&self, tenant: &str, id: QueryId) -> bool {
        let mut spans = self.having(tenant, id).filter_map(|key| self.all[&key].last_span(id));
        spans.any(|(_, until)| until.is_none_or(|until| until > self.floor))
    }

    /// Those that have one of a tenant's queries as a member, or remember it as one.
    fn having(&self, tenant: &str, id: QueryId) -> impl Iterator<Item = SubscriptionName> {
        let pairs = self.by_query.range((id, String::new())..).take_while(move |(other, _)| *other == id);
        pairs.map(|(_, name)| (tenant.to_owned(), name.clone()))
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
                let members = members.filter(|it| it.query.as_ref().is_none_or(|query| !query.has_parameters));
                let Subscription { changed, complete_from, .. } = *subscription;
                let summary = subscription.summary(&name, now);
                Outcome::Found(
                    Record {
                        read_at: position,
                        summary,
                        changed,
                        complete_from,
                        members: members.collect(),
                        sealed: subscription.sealed.clone(),
                    }
                    .into(),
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
            Question::Rules(name, query, at) => match all.get(&name) {
                Some(subscription) => return self.rules_in(subscription, &query, at.unwrap_or(position)),
                None => Outcome::NoSuchSubscription,
            },
        })
    }

    /// How many members a subscription has, past ones included.
    pub fn members_of(&self, name: &SubscriptionName) -> usize {
        self.subscriptions.all.get(name).map_or(0, |subscription| subscription.members.len())
    }

    fn rules_in(&self, subscription: &Subscription, query: &str, at: Position) -> Reply {
        let is_complete = at >= subscription.complete_from || subscription.acked.is_some_and(|it| it.position == at);
        let member = subscription.members_at(at).find(|(_, name)| *name == query);
        match member.map(|(id, _)| self.queries.get(&id)) {
            Some(Some(query)) => Reply::Subscriptions(Outcome::Rules(Some(query.text.clone()))),
            None if is_complete => Reply::Subscriptions(Outcome::Rules(None)),
            _ => Reply::Gone,
        }
    }

    pub(super) fn apply_to_subscription(&mut self, command: SubscriptionCommand, effects: &mut Effects) -> Reply {
        let SubscriptionCommand { name, action, now, quotas } = command;
        let (action, macs) = match action {
            Action::AcknowledgeCursor { acked, macs, lease } => (Action::Acknowledge(Some(acked), lease), Some(macs)),
            other => (other, None),
        };
        let (subscription, action) = match (self.subscriptions.all.get_mut(&name), action) {
            (_, Action::Define { queries, hold_above, version }) => {
                return self.define(&name, (queries, hold_above), version, (now, quotas), effects);
            }
            (_, Action::Delete(version)) => return self.delete_subscription(&name, version, effects),
            (None, _) => return Reply::Subscriptions(Outcome::NoSuchSubscription),
            (Some(subscription), Action::ResumeLease { lasts, number, attempt }) => {
                if subscription.lease.is_some_and(|latest| latest.number > number && latest.attempt != attempt) {
                    return Reply::Subscriptions(Outcome::Leased);
                }
                (subscription, Action::Lease { lasts, number: Some(number), attempt })
            }
            (Some(subscription), action) => (subscription, action),
        };
        let keeps_spare_pins = matches!(action, Action::NoteHeld(_));
        let (was_leased, latest) = (subscription.is_leased(now), subscription.lease);
        let (lease, acked, reply) = match action {
            Action::Hold(epoch, cut) => {
                subscription.held = Some((epoch, cut));
                return Reply::Done;
            }
            Action::HoldDiff(mut hold) | Action::NoteHeld(mut hold) => {
                subscription.adopt_earlier_holds();
                let is_alone = latest.is_some_and(|latest| hold.lease == Some(latest.number));
                hold.cursors.retain(|it| it.position >= subscription.complete_from);
                return self.change_holds(&name, effects, |holds| {
                    holds.hold(hold, is_alone);
                    holds.keeps_spare_pins |= keeps_spare_pins;
                });
            }
            Action::NoteResnapshot { lease, .. } if latest.is_some_and(|latest| latest.number == lease) => {
                return Reply::Done;
            }
            Action::BeginSeries(lease) if latest.is_some_and(|latest| latest.number == lease) => {
                subscription.series += 1;
                return Reply::Done;
            }
            Action::OrderSnapshot => {
                subscription.snapshot_order = Some(self.next);
                self.subscriptions.note(self.next, &name);
                return Reply::Done;
            }
            Action::Release(epoch, cut) => {
                subscription.released = subscription.released.max(Some((epoch, cut)));
                self.subscriptions.note(self.next, &name);
                return Reply::Done;
            }
            Action::ReleaseDiff(release) => {
                subscription.adopt_earlier_holds();
                self.subscriptions.note(self.next, &name);
                return self.change_holds(&name, effects, |holds| holds.release_range(release));
            }
            Action::ReleaseOnly(release) => {
                subscription.adopt_earlier_holds();
                self.subscriptions.note(self.next, &name);
                return self.change_holds(&name, effects, |holds| holds.release(release));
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
            Action::Acknowledge(..) | Action::NoteResnapshot { .. } | Action::BeginSeries(_) => {
                return Reply::Subscriptions(Outcome::Leased);
            }
            Action::Define { .. }
            | Action::Delete(_)
            | Action::ResumeLease { .. }
            | Action::AcknowledgeCursor { .. } => {
                unreachable!("those have been applied")
            }
        };
        subscription.lease = lease;
        if !was_leased && subscription.is_leased(now) {
            self.subscriptions.note(self.next, &name);
        }
        acked.map_or(reply, |acked| self.acknowledge_subscription(&name, acked, macs, effects))
    }

    /// The floor has come to a position. Drops the members and the deleted queries that no replay can need.
    pub(super) fn forget_members(&mut self, floor: Position, effects: &mut Effects) {
        let Subscriptions { all, members: count, by_query, .. } = &mut self.subscriptions;
        for ((_, name), subscription) in all.iter_mut().filter(|(_, it)| it.changed > it.created.0) {
            for id in subscription.forget_members(floor, &self.gap_answers) {
                *count -= 1;
                if subscription.last_span(id).is_none() {
                    by_query.remove(&(id, name.clone()));
                }
            }
        }
        self.subscriptions.floor = self.subscriptions.floor.max(floor);
        for (tenant, deleted) in self.subscriptions.deleted.clone() {
            self.drop_deleted(&tenant, deleted, effects);
        }
    }

    /// Drops those of some queries that are deleted, and that no replay can need.
    fn drop_deleted(&mut self, tenant: &str, queries: BTreeSet<QueryId>, effects: &mut Effects) {
        let Some(mut deleted) = self.subscriptions.deleted.remove(tenant) else { return };
        for id in queries {
            if deleted.contains(&id) && !self.subscriptions.may_replay(tenant, id) {
                deleted.remove(&id);
                self.queries[&id].emit(effects, Sign::Delete, QueryAttribute::Deleted);
                self.drop_query(id, effects);
            }
        }
        self.subscriptions.deleted.extend((!deleted.is_empty()).then(|| (tenant.to_owned(), deleted)));
    }

    fn define(
        &mut self,
        key @ (tenant, name): &SubscriptionName,
        (queries, hold_above): (Option<Vec<String>>, Option<u64>),
        version: QueryVersion,
        (now, quotas @ (max_queries, max_members)): (u64, (u64, u64)),
        effects: &mut Effects,
    ) -> Reply {
        let (next, has_all) = (self.next, queries.is_none());
        let find = |name: String| self.find(tenant, &name).map(|query| query.known.id).ok_or(name);
        let mut wanted: BTreeSet<_> = match queries.map(|names| names.into_iter().map(find).collect()) {
            None => self.names.get(tenant).into_iter().flat_map(BTreeMap::values).copied().collect(),
            Some(Ok(ids)) => ids,
            Some(Err(name)) => return Reply::NoSuchQuery(name),
        };
        let is_unwatchable = |it: &Registered| it.known.has_parameters && cutwater_datalog::spells_parameters(&it.text);
        let unwatchable = Vec::from_iter(wanted.extract_if(.., |id| is_unwatchable(&self.queries[id])));
        if let Some(id) = unwatchable.first().filter(|_| !has_all) {
            return Reply::HasParameters(self.queries[id].name.clone());
        }
        let existing = self.subscriptions.all.get(key);
        let present = existing.map(|it| it.ids_at(next)).unwrap_or_default();
        let is_same =
            existing.is_some_and(|it| (it.has_all, it.hold_above) == (has_all, hold_above)) && present == wanted;
        if !is_same && !self.versions.is_current(tenant, &versioned(name), version) {
            return Reply::Stale;
        }
        self.versions.advance(tenant, &versioned(name));

        let added = Vec::from_iter(wanted.difference(&present).copied());
        let before = existing.map_or(0, |it| weight(it.members.len(), it.has_all, quotas));
        let after = weight(existing.map_or(0, |it| it.members.len()) + added.len(), has_all, quotas);
        let count = self.subscriptions.all.range(of_tenant(tenant)).count() as u64;
        let total = self.subscriptions.charged(tenant, quotas);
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
            self.subscriptions.by_query.insert((id, name.clone()));
        }
        let has_new_limit = subscription.hold_above != hold_above;
        subscription.held.take_if(|_| has_new_limit);
        (subscription.has_all, subscription.hold_above) = (has_all, hold_above);
        let since = subscription.changed;
        self.subscriptions.members += added.len() as u64;
        if has_new_limit {
            self.change_holds(key, effects, Holds::forget_held);
        }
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
        subscription.pinned().into_iter().for_each(|(id, cursor)| self.release_cursor(id, cursor, effects));
        let queries = BTreeSet::from_iter(subscription.members.keys().map(|&(id, _)| id));
        queries.iter().for_each(|&id| _ = self.subscriptions.by_query.remove(&(id, name.clone())));
        self.drop_deleted(tenant, queries, effects);
        self.subscriptions.note(self.next, key);
        Reply::Done
    }

    /// Changes a subscription's holds, and with them the answers that are saved for it.
    fn change_holds(
        &mut self,
        name: &SubscriptionName,
        effects: &mut Effects,
        change: impl FnOnce(&mut Holds),
    ) -> Reply {
        let subscription = self.subscriptions.all.get_mut(name).expect("a subscription that exists");
        let before = subscription.pinned();
        change(&mut subscription.holds);
        // No diff up to its cursor counts as held, though a reader that is behind may still wait there.
        subscription.acked.inspect(|acked| subscription.holds.pass(acked.cursor));
        let after = subscription.pinned();
        for &(id, cursor) in after.difference(&before) {
            if self.queries.contains_key(&id) {
                self.retain_cursor(id, cursor, effects);
            }
        }
        before.difference(&after).for_each(|&(id, cursor)| self.release_cursor(id, cursor, effects));
        Reply::Done
    }

    /// Gives up some spare pins of a tenant, or else of any. Returns false if there are none.
    pub(super) fn drop_spare_pins(&mut self, tenant: Option<&str>, effects: &mut Effects) -> bool {
        let all = &self.subscriptions.all;
        let mut own = tenant.map_or(all.range::<SubscriptionName, _>(..), |tenant| all.range(of_tenant(tenant)));
        let name = own.find(|(_, it)| it.holds.has_spare_pins()).map(|(name, _)| name.clone());
        name.map(|name| self.change_holds(&name, effects, Holds::drop_spare_pins)).is_some()
    }

    fn acknowledge_subscription(
        &mut self,
        name: &SubscriptionName,
        mut acked: Acknowledged,
        macs: Option<[u64; 2]>,
        effects: &mut Effects,
    ) -> Reply {
        let subscription = &self.subscriptions.all[name];
        if subscription.acked.is_some_and(|earlier| earlier.cursor >= acked.cursor) {
            return Reply::Done;
        }
        // Its gateway knows nothing of a cut below the floor.
        let pin = subscription.holds.pins().find(|pin| pin.cursor == acked.cursor);
        pin.inspect(|pin| (acked.position, acked.time) = (pin.position, pin.time));
        let mut ids = subscription.ids_at(acked.position);
        ids.retain(|id| self.queries.contains_key(id));
        // Only entries from before format 11 have no MACs.
        let seals = macs.map_or(Seals::All, |_| Seals::for_cursor(acked.behind[1]));
        let is_sealed =
            Some(acked.cursor) < self.seal || ids.iter().any(|&id| self.is_too_late(id, acked.cursor, seals));
        let is_pinned = pin.is_some() && ids.iter().all(|&id| self.keeps_answer(id, acked.cursor));
        if !is_pinned && (is_sealed || acked.position < subscription.complete_from) {
            return Reply::Gone;
        }
        if let Some(earlier) = subscription.acked {
            subscription
                .ids_at(earlier.position)
                .into_iter()
                .for_each(|id| self.release_cursor(id, earlier.cursor, effects));
        }
        ids.into_iter().for_each(|id| self.retain_cursor(id, acked.cursor, effects));
        let subscription = self.subscriptions.all.get_mut(name).expect("it was there above");
        (subscription.acked, subscription.macs) = (Some(acked), macs);
        subscription.snapshot_order.take_if(|order| *order <= acked.position);
        self.change_holds(name, effects, |holds| holds.pass(acked.cursor))
    }
}
