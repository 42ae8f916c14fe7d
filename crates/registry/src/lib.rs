//! The registry: every tenant's queries and subscriptions, with their cursors, failures and saved answers; and the catalog.
//!
//! A limit or a time comes in the entry that is held to it, so all replicas decide alike.

mod answers;
mod catalog;
mod cursors;
mod earlier;
mod format3_limits;
mod gap_answers;
mod holds;
mod kept_rows;
mod leads;
pub mod positional;
mod replacement;
mod subscriptions;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_log_client::registry::{QueryAttribute, RegistryRow};
use cutwater_protocol::{
    BehindDigest, Cut, Epoch, Position, QueryId,
    catalog::{BrokenQueries, CatalogChange},
    log::{Command, Overload, Query, QueryName, QueryVersion, RegisteredQuery, Registration, Reply, Verdict},
};
use cutwater_rows::{Effects, Row, Sign};
use cutwater_topology::{Quota, QuotaExceeded, RevisionId, ViewId};
use serde::{Deserialize, Serialize};

pub use self::catalog::CatalogState;
use self::{
    answers::{Saving, Usage},
    catalog::are_among,
    cursors::{Cursors, Seals},
    gap_answers::GapAnswers,
    kept_rows::KeptRows,
    leads::Leads,
    subscriptions::Subscriptions,
    versions::Versions,
};

/// About what a query takes of a snapshot beyond its names and its text.
const QUERY_BYTES: usize = 128;
/// For the last cut of a query that has an answer until its failure is in a cut.
const UNTIL_CUT: Cut = Cut(u64::MAX);

type Cursor = (Epoch, Cut);

/// The state after a prefix of the log.
#[derive(Default, Serialize, Deserialize)]
pub struct Registry {
    /// Each tenant's queries, by name.
    names: BTreeMap<String, BTreeMap<String, QueryId>>,
    #[serde(deserialize_with = "with_parameters")]
    queries: BTreeMap<QueryId, Registered>,
    seal: Option<Cursor>,
    /// The acknowledged cursors whose answers would have to be saved, were the floor to pass them.
    unsaved: BTreeSet<(Cursor, QueryId)>,
    /// The answers that have been granted, at their full sizes.
    saved: Usage,
    shares: format3_limits::Shares,
    /// What the queries take of a snapshot, without their answers.
    query_bytes: u64,
    /// The catalog.
    pub catalog: CatalogState,
    versions: Versions,
    /// The bytes of each tenant's texts, once they have been added up.
    #[serde(skip)]
    texts: Option<Usage>,
    cursors: Cursors,
    /// The seals of single queries that formats 8 to 11 have made, while they are above that of all.
    seals: BTreeMap<QueryId, Cursor>,
    gap_answers: GapAnswers,
    #[serde(deserialize_with = "Subscriptions::indexed")]
    subscriptions: Subscriptions,
    /// The position that the entry which is being applied would take.
    #[serde(skip)]
    next: Position,
    /// What formats 8 and 9 have recorded of some queries. It decides which of their entries take a position.
    work: BTreeMap<QueryId, u64>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    kept_rows: KeptRows,
    #[serde(default, skip_serializing_if = "Leads::is_empty")]
    leads: Leads,
}

#[derive(Serialize, Deserialize)]
struct Registered {
    tenant: String,
    name: String,
    text: String,
    known: Query,
    /// If it has failed while subscriptions needed its diffs, the cut up to which it is still evaluated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_answered: Option<Cut>,
}

/// Up to format 12, a query could be registered with `. param`, and was then taken to have no parameters. Entries keep their effect,
/// so subscriptions may have it as a member, which their readers are not told of.
fn with_parameters<'d, D: serde::Deserializer<'d>>(from: D) -> Result<BTreeMap<QueryId, Registered>, D::Error> {
    let mut queries = BTreeMap::<QueryId, Registered>::deserialize(from)?;
    for query in queries.values_mut().filter(|query| !cutwater_datalog::spells_parameters(&query.text)) {
        query.known.has_parameters = cutwater_datalog::has_parameters(&query.text);
    }
    Ok(queries)
}

impl Registry {
    /// A command takes a position only if it changes something.
    pub fn apply(&mut self, command: Command, position: &mut Position, effects: &mut Effects) -> Reply {
        let next = QueryId(position.0 + 1);
        self.next = Position::from(next);
        let reply = match command {
            Command::Subscription(command) => self.apply_to_subscription(command, effects),
            Command::SealAbove { epoch, cut, floor } => {
                self.forget_members(floor, effects);
                self.seal((epoch, cut), true, effects)
            }
            Command::SealCuts { epoch, cut, floor, positions } => {
                self.forget_members(floor, effects);
                self.leads.forget_before(floor);
                self.subscriptions.on_sealed(epoch, &positions);
                self.seal((epoch, cut), true, effects)
            }
            Command::RegisterWithin { registration, quota } => self.register(next, registration, quota, effects),
            Command::Delete { tenant, name } => self.delete(&tenant, name, effects),
            Command::RegisterAt { registration, version, quota, memory } => {
                self.register_at(next, registration, version, (quota, memory), effects)
            }
            Command::ReplaceAt { registration, version, quotas } => {
                self.replace_at(next, registration, version, quotas, effects)
            }
            Command::DeleteAt { tenant, name, version } => self.delete_at(&tenant, name, version, effects),
            Command::Acknowledge { tenant, names, epoch, cut, registry } => {
                self.acknowledge(&tenant, names, (epoch, cut, BehindDigest::default()), registry, Seals::All, effects)
            }
            Command::AcknowledgePartial { tenant, names, cursor, registry } => {
                self.acknowledge(&tenant, names, cursor, registry, Seals::All, effects)
            }
            Command::AcknowledgeCursor { tenant, names, cursor, registry } => {
                let seals = Seals::for_cursor(cursor.2);
                self.acknowledge(&tenant, names, cursor, registry, seals, effects)
            }
            Command::Fail { tenant, id, reason } => self.fail(&tenant, id, reason, None, effects),
            Command::FailAfter { tenant, id, reason, last } => self.fail(&tenant, id, reason, Some(last), effects),
            Command::Judge { tenant, id, number, verdict } => self.judge(&tenant, id, (number, verdict), None, effects),
            Command::JudgeAt { tenant, id, number, verdict, at } => {
                self.judge(&tenant, id, (number, verdict), Some(at), effects)
            }
            Command::Lead { tenant, epoch, lead } => self.leads.lead(tenant, epoch, lead, self.next),
            Command::Claim { tenant, epoch, cut } => self.leads.claim(tenant, epoch, cut, self.next),
            Command::GrantAnswer { answer, size, quota, capacity } => {
                self.grant_within(&answer, size, quota, capacity, effects)
            }
            Command::Save { answer, offset, piece } => self.save(&answer, offset, piece, effects),
            Command::Expire(answer) if self.sealed(&answer).is_some() || self.bytes_to_come(&answer).is_some() => {
                self.expire(&answer, Reply::Gone, effects)
            }
            Command::Seal { epoch, cut } => self.seal((epoch, cut), false, effects),
            Command::SealAndExpire { epoch, cut } => self.seal((epoch, cut), true, effects),
            Command::SaveWait(piece, note) => self.save_wait(piece, note, effects),
            Command::DropWait { cut, unless_sealed: true, .. } if self.seal.is_some_and(|(_, seal)| cut < seal) => {
                Reply::Done
            }
            Command::DropWait { tenant, cut, .. } => {
                let is_spared = self.subscriptions.latest_waits(&tenant).contains(&cut);
                self.drop_wait(&tenant, cut, is_spared, effects)
            }
            Command::SaveRows(piece) => self.save_rows(piece),
            Command::Fenced { catalog, .. } if catalog < self.catalog.required_version() => {
                Reply::Overloaded(Overload::Fenced)
            }
            Command::Fenced { command, .. } => return self.apply(*command, position, effects),
            Command::SetCatalog(change) if self.catalog.is_followed_by(&change) => self.set_catalog(change, effects),
            Command::ResumeCatalog(change) if self.catalog.stored.tag.version == 0 => self.set_catalog(change, effects),
            Command::SetCatalog(_) | Command::ResumeCatalog(_) => Reply::Conflict,
            Command::Expire(_) => Reply::Done,
            earlier @ (Command::Register(_)
            | Command::Grant { .. }
            | Command::GrantWithin { .. }
            | Command::SealQueries { .. }
            | Command::Postpone(_)
            | Command::SaveBareGapAnswer(_)
            | Command::SaveFormat10GapAnswer(..)
            | Command::SaveGapAnswer(..)
            | Command::DropGapAnswers { .. }
            | Command::RecordIssue { .. }
            | Command::RecordWork { .. }) => self.apply_earlier(earlier, effects),
        };
        if effects.entry_had_effect() || self.subscriptions.have_changed_at(self.next) {
            position.0 += 1;
        }
        reply
    }

    /// Whether a tenant has a query of this name.
    pub fn has(&self, tenant: &str, name: &str) -> bool {
        self.find(tenant, name).is_some()
    }

    /// The version of a query's name.
    pub fn version(&self, tenant: &str, name: &str) -> QueryVersion {
        QueryVersion { requests: self.versions.requests(tenant), query: self.find(tenant, name).map(|it| it.known.id) }
    }

    /// The reply to `Request::Lookup`.
    pub fn lookup(&self, tenant: &str, names: &[String]) -> Reply {
        Reply::Found(names.iter().map(|name| self.find(tenant, name).map(|query| query.known.clone())).collect())
    }

    /// The reply to `Request::List`, of about `room` bytes.
    pub fn list(&self, tenant: &str, after: Option<String>, room: usize) -> Reply {
        use std::ops::Bound::{Excluded, Unbounded};
        let range = (after.map_or(Unbounded, Excluded), Unbounded);
        let mut ids = self.names.get(tenant).into_iter().flat_map(|names| names.range(range.clone())).peekable();
        let (mut queries, mut bytes) = (Vec::new(), 0);
        let size = |(name, id): &(&String, &QueryId)| name.len() + self.queries[id].text.len();
        while let Some(query @ (name, id)) = ids.next_if(|query| bytes == 0 || bytes + size(query) <= room) {
            bytes += size(&query);
            queries.push((name.clone(), self.queries[id].text.clone()));
        }
        Reply::Listed { queries, more: ids.peek().is_some() }
    }

    /// The reply to `Request::Scan`, of about `room` bytes.
    pub fn scan(&self, (tenant, name): QueryName, room: usize) -> Reply {
        let tenants = self.names.range(tenant.clone()..);
        let ids =
            tenants.flat_map(|(it, names)| names.range(if *it == tenant { name.clone() } else { String::new() }..));
        let (queries, next) = self.page(ids.map(|(_, id)| id), room);
        Reply::Scanned { queries, next: next.map(|query| (query.tenant.clone(), query.name.clone())) }
    }

    /// The reply to `Request::ScanDeleted`, of about `room` bytes.
    pub fn scan_deleted(&self, (tenant, first): (String, QueryId), room: usize) -> Reply {
        let tenants = self.subscriptions.deleted.range(tenant.clone()..);
        let ids = tenants.flat_map(|(it, ids)| ids.range(if *it == tenant { first } else { QueryId(0) }..));
        Reply::Scanned { queries: self.page(ids, room).0, next: None }
    }

    /// As many of some queries as fit, but at least one, and the next.
    fn page<'i>(
        &self,
        ids: impl Iterator<Item = &'i QueryId>,
        room: usize,
    ) -> (Vec<RegisteredQuery>, Option<&Registered>) {
        let (mut rest, mut queries, mut bytes) = (ids.map(|id| &self.queries[id]).peekable(), Vec::new(), 0);
        while let Some(query) = rest.next_if(|query| bytes == 0 || bytes + query.bytes() <= room as u64) {
            bytes += query.bytes();
            let (tenant, name, text) = (query.tenant.clone(), query.name.clone(), query.text.clone());
            queries.push(RegisteredQuery {
                tenant,
                name,
                text,
                is_deleted: self.is_deleted(query),
                known: query.known.clone(),
            });
        }
        (queries, rest.next())
    }

    /// About what its snapshot and its stream's take together. The answers are not in the stream.
    pub fn snapshot_bytes(&self) -> u64 {
        let answers = self.saved.total + self.gap_answers.bytes() + self.kept_row_bytes();
        2 * self.query_bytes
            + answers
            + self.catalog.stored.bytes.len() as u64
            + self.versions.bytes()
            + self.subscriptions.bytes()
            + self.leads.bytes()
    }

    /// About what its rows take of its stream.
    pub fn row_bytes(&self) -> u64 {
        self.query_bytes
    }

    /// Records every row that its stream has, as an insert.
    pub fn list_rows(&self, rows: &mut Effects) {
        if let Some((_, cut)) = self.seal {
            emit(rows, Sign::Insert, RegistryRow::Seal(cut));
        }
        self.emit_revision(rows, Sign::Insert);
        for query in self.queries.values() {
            query.emit_all(rows, Sign::Insert);
        }
        self.cursors.keys().for_each(|&(id, cursor)| self.emit_cursor(id, cursor, rows, Sign::Insert));
        for id in self.subscriptions.deleted.values().flatten() {
            self.queries[id].emit(rows, Sign::Insert, QueryAttribute::Deleted);
        }
        self.gap_answers.list_rows(rows);
        self.work.iter().for_each(|(id, &work)| self.queries[id].emit(rows, Sign::Insert, QueryAttribute::Work(work)));
    }

    fn find(&self, tenant: &str, name: &str) -> Option<&Registered> {
        Some(&self.queries[self.names.get(tenant)?.get(name)?])
    }

    fn texts(&mut self) -> &Usage {
        self.texts.get_or_insert_with(|| {
            let mut texts = Usage::default();
            self.queries.values().for_each(|query| texts.add(&query.tenant, query.text.len() as u64));
            texts
        })
    }

    fn register_at(
        &mut self,
        id: QueryId,
        registration: Registration,
        version: QueryVersion,
        (quota, memory): (u64, u64),
        effects: &mut Effects,
    ) -> Reply {
        let Registration { tenant, name, text, .. } = &registration;
        if !self.has(tenant, name) && !self.versions.is_current(tenant, name, version) {
            return Reply::Stale;
        }
        self.versions.advance(tenant, name);
        if !self.has(tenant, name) && self.texts().of(tenant) + text.len() as u64 > memory {
            return Reply::QuotaExceeded(QuotaExceeded { quota: Quota::Memory, limit: memory });
        }
        self.register(id, registration, quota, effects)
    }

    fn register(&mut self, id: QueryId, registration: Registration, quota: u64, effects: &mut Effects) -> Reply {
        let Registration { tenant, name, text, views } = registration;
        if let Some(query) = self.find(&tenant, &name) {
            return if query.text == text { Reply::Same(query.known.id) } else { Reply::Conflict };
        }
        if !self.catalog.has_views(&views) {
            return Reply::NoSuchView;
        }
        let named = self.names.get(&tenant).map_or(0, BTreeMap::len);
        let deleted = self.subscriptions.deleted.get(&tenant).map_or(0, BTreeSet::len);
        if named.max((named + deleted) / 2) as u64 >= quota {
            return Reply::QuotaExceeded(QuotaExceeded { quota: Quota::Queries, limit: quota });
        }
        self.names.entry(tenant.clone()).or_default().insert(name.clone(), id);
        let has_parameters = cutwater_datalog::has_parameters(&text);
        if !(has_parameters && cutwater_datalog::spells_parameters(&text)) {
            self.subscriptions.on_registered(&tenant, &name, id);
        }
        let known = Query {
            id,
            views,
            acked: None,
            failure: None,
            acked_behind: BehindDigest::default(),
            ended: None,
            has_parameters,
            verdict: None,
        };
        let query = Registered { tenant, name, text, known, last_answered: None };
        query.emit_all(effects, Sign::Insert);
        self.query_bytes += query.bytes();
        if let Some(texts) = &mut self.texts {
            texts.add(&query.tenant, query.text.len() as u64);
        }
        self.queries.insert(id, query);
        Reply::Created(id)
    }

    /// A new revision and the failures of the queries that it breaks are one entry, and so take effect at one cut.
    fn set_catalog(&mut self, change: CatalogChange, effects: &mut Effects) -> Reply {
        if let Some(views) = &change.spares_queries_of
            && let spared = (|| self.broken_by(views).filter(|query| !self.is_deleted(query)))
            && let count @ 1.. = spared().count()
        {
            let first = spared().take(BrokenQueries::NAMED).map(|it| (it.tenant.clone(), it.name.clone()));
            return Reply::WouldBreak(BrokenQueries { first: first.collect(), count });
        }
        if change.revision == self.catalog.revision {
            self.catalog = change.into();
            return Reply::Done;
        }
        for (tenant, id) in Vec::from_iter(self.broken_by(&change.views).map(|it| (it.tenant.clone(), it.known.id))) {
            self.fail(&tenant, id, BrokenQueries::REASON.to_owned(), Some(UNTIL_CUT), effects);
        }
        self.emit_revision(effects, Sign::Delete);
        self.catalog = change.into();
        self.emit_revision(effects, Sign::Insert);
        Reply::Done
    }

    /// For a catalog with other ids: gives each live query the views that `bind` finds for its tenant and its text, or else ends it.
    /// Returns how many queries there are, and those that it has ended. Deleted ones count for neither.
    pub fn bind_views(
        &mut self,
        position: Position,
        bind: impl Fn(&str, &str) -> Option<Vec<ViewId>>,
    ) -> (usize, Vec<QueryName>) {
        self.next = position;
        let mut ended = Vec::new();
        for id in Vec::from_iter(self.queries.keys().copied()) {
            let query = self.queries.get_mut(&id).expect("a query that exists");
            let views = bind(&query.tenant, &query.text);
            query.known.views = views.clone().unwrap_or_default();
            if views.is_none() && query.known.failure.is_none() {
                let (tenant, name) = (query.tenant.clone(), query.name.clone());
                ended.extend((!self.is_deleted(&self.queries[&id])).then(|| (tenant.clone(), name)));
                self.fail(&tenant, id, BrokenQueries::REASON.to_owned(), None, &mut Effects::default());
            }
        }
        (self.names.values().map(BTreeMap::len).sum(), ended)
    }

    /// The live queries that read any but these views.
    fn broken_by(&self, views: &[ViewId]) -> impl Iterator<Item = &Registered> {
        self.queries.values().filter(|query| query.known.failure.is_none() && !are_among(&query.known.views, views))
    }

    fn is_deleted(&self, query: &Registered) -> bool {
        self.subscriptions.deleted.get(&query.tenant).is_some_and(|deleted| deleted.contains(&query.known.id))
    }

    fn emit_revision(&self, effects: &mut Effects, sign: Sign) {
        if self.catalog.revision != RevisionId::FIRST {
            emit(effects, sign, RegistryRow::Revision(self.catalog.revision));
        }
    }

    fn delete_at(&mut self, tenant: &str, name: String, version: QueryVersion, effects: &mut Effects) -> Reply {
        if let Some(query) = self.find(tenant, &name) {
            if version.query.is_some_and(|meant| meant != query.known.id) {
                return Reply::NoSuchQuery(name);
            }
            if !self.versions.is_current(tenant, &name, version) {
                return Reply::Stale;
            }
        }
        self.versions.advance(tenant, &name);
        self.delete(tenant, name, effects)
    }

    fn delete(&mut self, tenant: &str, name: String, effects: &mut Effects) -> Reply {
        let Some(id) = self.names.get_mut(tenant).and_then(|names| names.remove(&name)) else {
            return Reply::NoSuchQuery(name);
        };
        if self.names[tenant].is_empty() {
            self.names.remove(tenant);
        }
        if self.subscriptions.on_deleted(tenant, id, self.next) {
            self.subscriptions.deleted.entry(tenant.to_owned()).or_default().insert(id);
            self.queries[&id].emit(effects, Sign::Insert, QueryAttribute::Deleted);
        } else {
            self.drop_query(id, effects);
        }
        Reply::Done
    }

    /// Forgets a query that has no name any more.
    fn drop_query(&mut self, id: QueryId, effects: &mut Effects) {
        for cursor in self.cursors_of(id) {
            self.reset_cursor(id, cursor, Saving::Expired, effects);
            self.cursors.remove(&(id, cursor));
        }
        self.seals.remove(&id);
        self.subscriptions.keep_waits(&self.queries[&id].tenant, id, &self.gap_answers);
        self.gap_answers.drop_of(id, |_, _| true, effects);
        let query = self.queries.remove(&id).expect("a query that has a name");
        query.emit_all(effects, Sign::Delete);
        if let Some(work) = self.work.remove(&id) {
            query.emit(effects, Sign::Delete, QueryAttribute::Work(work));
        }
        self.query_bytes -= query.bytes();
        if let Some(texts) = &mut self.texts {
            texts.subtract(&query.tenant, query.text.len() as u64);
        }
    }

    fn acknowledge(
        &mut self,
        tenant: &str,
        names: Vec<String>,
        (epoch, cut, behind): (Epoch, Cut, BehindDigest),
        registry: Position,
        seals: Seals,
        effects: &mut Effects,
    ) -> Reply {
        let (cursor, mut moving) = ((epoch, cut), BTreeSet::new());
        for name in names {
            let Some(Registered { known, .. }) = self.find(tenant, &name) else { return Reply::NoSuchQuery(name) };
            if known.acked < Some(cursor) {
                moving.insert(known.id);
            }
        }
        if moving.iter().any(|&id| self.is_too_late(id, cursor, seals) || registry < Position::from(id)) {
            return Reply::Gone;
        }
        for id in moving {
            self.move_cursor(id, Some(cursor), effects);
            self.queries.entry(id).and_modify(|query| query.known.acked_behind = behind);
        }
        Reply::Done
    }

    /// The first verdict of each number wins. A gap leaves the query's cursors and saved answers as they are.
    fn judge(
        &mut self,
        tenant: &str,
        id: QueryId,
        (number, verdict): (u64, Verdict),
        at: Option<Cursor>,
        effects: &mut Effects,
    ) -> Reply {
        if let Some(query) = self.queries.get_mut(&id).filter(|query| query.is_live_for(tenant))
            && number == query.known.verdict.as_ref().map_or(1, |(last, _)| last + 1)
            && (number % 2 == 1) == matches!(verdict, Verdict::Gap { .. })
        {
            if at.is_some_and(|at| !self.leads.admit_verdict(tenant, at, self.next)) {
                return Reply::Stale;
            }
            query.emit_verdict(effects, Sign::Delete);
            query.known.verdict = Some((number, verdict));
            query.emit_verdict(effects, Sign::Insert);
        }
        Reply::Done
    }

    fn fail(&mut self, tenant: &str, id: QueryId, reason: String, last: Option<Cut>, effects: &mut Effects) -> Reply {
        if let Some(query) = self.queries.get_mut(&id).filter(|query| query.is_live_for(tenant)) {
            query.last_answered = last.filter(|_| self.subscriptions.may_replay(tenant, id));
            (query.known.failure, query.known.ended) = (Some(reason), last.map(|last| (self.next, last)));
            query.emit_failure(effects, Sign::Insert);
            for cursor in self.cursors_of(id) {
                self.reset_cursor(id, cursor, Saving::NotBegun, effects);
            }
            self.subscriptions.on_failed(tenant, id, self.next);
            // Its diffs are replayed, and a reader may come to those from before a gap.
            let is_replayed = self.queries[&id].last_answered.is_some();
            self.gap_answers.drop_of(id, |_, lasts| !(lasts && is_replayed), effects);
        }
        Reply::Done
    }
}

impl Registered {
    fn bytes(&self) -> u64 {
        (QUERY_BYTES + self.tenant.len() + 2 * self.name.len() + self.text.len()) as u64
    }

    fn is_live_for(&self, tenant: &str) -> bool {
        self.tenant == tenant && self.known.failure.is_none()
    }

    fn emit_all(&self, effects: &mut Effects, sign: Sign) {
        self.emit(effects, sign, QueryAttribute::Registered { name: &self.name, text: &self.text });
        self.emit_failure(effects, sign);
        self.emit_verdict(effects, sign);
    }

    fn emit_verdict(&self, effects: &mut Effects, sign: Sign) {
        match self.known.verdict {
            Some((number, Verdict::Gap { first, ref reason })) => {
                self.emit(effects, sign, QueryAttribute::Gap(number, first, reason));
            }
            Some((number, Verdict::Fits { work })) => self.emit(effects, sign, QueryAttribute::Fits(number, work)),
            None => {}
        }
    }

    fn emit_failure(&self, effects: &mut Effects, sign: Sign) {
        match (&self.known.failure, self.last_answered) {
            (Some(reason), Some(last)) => self.emit(effects, sign, QueryAttribute::FailedAfter(last, reason)),
            (Some(reason), None) => self.emit(effects, sign, QueryAttribute::Failed(reason)),
            (None, _) => {}
        }
    }

    fn emit(&self, effects: &mut Effects, sign: Sign, about: QueryAttribute<'_>) {
        emit(effects, sign, RegistryRow::Query { tenant: &self.tenant, id: self.known.id, about });
    }
}

fn emit(effects: &mut Effects, sign: Sign, fact: RegistryRow<'_>) {
    let (relation, row) = fact.encode();
    effects.push(relation, sign, Row::from_bytes(&row));
}
