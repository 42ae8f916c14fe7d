//! The operator's partial watches, in runs in which single tenants run away, and their checker.
//!
//! Some readers share a few queries. Each goes on from its cursor, from an earlier one, from its acknowledgement or from a snapshot, and now
//! and then takes its cursor to fewer queries or to a watch that is not partial. Two read subscriptions whose queries change, and of
//! which one may have a query that mixes tenants.

use std::{cell::OnceCell, collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_datalog::reference::{Rows, owned};
use cutwater_gateway::{Cursor, EventHeader, QueryChange, Reading, Reply, Request, Watch, WatchStart};
use cutwater_protocol::{
    Cut, Position,
    log::{
        Status,
        subscriptions::{Acknowledged, Action, Question},
    },
    watch::{Piece, PieceKind, RowRun},
};
use cutwater_rows::Sign;
use cutwater_topology::{NodeKind, Shard, SourceId};
use fastrand::Rng;

use crate::{
    cluster::{Cluster, alongside, join_all, task},
    failures::{Failures, STANDING_TIME, TRIGGER, mend, positions, symbol},
    history::Edit,
    oracle::Oracle,
    promises::Record,
    random_network::{Query, RELATIONS},
    scenario::{TENANTS, any_window, fail_on_timeout, random_duration},
    tenant_gaps::RECKLESS,
    transport::{Exchange, back_off, code, is_inconclusive, retry},
    writer::Writer,
};

/// The longest that a reader stays with one stream, and that it stays away.
const MAX_WATCH_TIME: Duration = Duration::from_secs(8);

type Queries = BTreeMap<String, Query>;

/// What a reader has after an event.
pub(crate) struct Answers {
    pub(crate) at: Arc<EventHeader>,
    rows: BTreeMap<String, (Query, Rows)>,
}

/// A whole event of a partial watch, or of another that has gone on from the cursor of one.
pub(crate) struct PartialEvent {
    pub(crate) kind: PieceKind,
    before: Option<Rc<Answers>>,
    pub(crate) after: Rc<Answers>,
}

struct Reader<'a> {
    cluster: &'a Cluster,
    rng: Rng,
    queries: &'a Queries,
    subscription: Option<String>,
    answers: Option<Rc<Answers>>,
}

/// Has readers come and go until the cluster is closing.
pub(crate) async fn read_at_random(cluster: &Cluster, mut rng: Rng) {
    let Some(queries) = &register(cluster, &mut rng, "random").await else { return };
    let mixed = &with_mixing(cluster, &mut rng, queries).await;
    let readers =
        [(None, queries, true), (None, queries, false), (Some("random"), queries, true), (Some("mixed"), mixed, true)];
    join_all(readers.map(|(name, queries, acks)| task(Reader::new(cluster, rng.fork(), queries, name).run(acks))))
        .await;
}

/// In a healthy cluster two tenants run away in turn, for longer than a short retention, and the operator's evaluators and the gateways
/// lose their disks. Partial watches must go on all the while, and a snapshot must be had.
pub(crate) async fn outlast_two_tenants(mut writers: Vec<Writer<'_>>, mut rng: Rng) {
    let cluster = writers[0].cluster;
    fail_on_timeout(cluster, "a partial watch does not begin");
    let Some(queries) = &register(cluster, &mut rng, "outlasting").await else { return };
    let mut readers = [None, Some("outlasting")].map(|name| Reader::new(cluster, rng.fork(), queries, name));
    readers[1].define(queries.keys().cloned().collect()).await;
    for reader in &mut readers {
        reader.reach(|at| at.behind.is_empty()).await;
    }
    let (mut latecomer, mended) = (Reader::new(cluster, rng.fork(), queries, None), OnceCell::new());
    let fail = async {
        cluster.is_mended.set(false);
        for (seq, tenant) in [1, 4].into_iter().zip(RECKLESS) {
            fail_on_timeout(cluster, "no partial snapshot is had while tenants wait");
            for writer in &mut writers {
                let row = [tenant, TRIGGER[1], TRIGGER[2]].map(symbol);
                let inserts = (0..RELATIONS.len()).map(|relation| (relation, row.to_vec())).collect();
                writer.write_edit(seq, Edit { inserts, ..Edit::default() }).await;
                cluster.sleep(STANDING_TIME / cluster.spec.sources as u32).await;
                writer.write(seq + 1, 2).await;
            }
            for node in cluster.nodes() {
                let reads = matches!(
                    cluster.node(node).kind,
                    NodeKind::Query { shard: Shard::Operator, .. } | NodeKind::Gateway
                );
                if reads && !cluster.world().is_down(node) && rng.u8(..4) > 0 {
                    cluster.world().kill(node);
                    rng.bool().then(|| cluster.world().disk(node).wipe());
                    cluster.start(node);
                    cluster.sleep(random_duration(&mut rng, Duration::from_secs(2))).await;
                }
            }
            let written = positions(&writers);
            latecomer.answers = None;
            latecomer.reach(|at| at.vector.includes(&written)).await;
        }
        fail_on_timeout(cluster, "a tenant does not catch up in a partial watch");
        mend(&mut writers, 7).await;
        mended.get_or_init(|| positions(&writers));
    };
    let is_whole = |at: &EventHeader| at.behind.is_empty() && mended.get().is_some_and(|it| at.vector.includes(it));
    join_all(readers.iter_mut().map(|reader| task(reader.reach(is_whole))).chain([task(fail)])).await;
}

/// Registers some queries over views with tenants, if the network has any.
async fn register(cluster: &Cluster, rng: &mut Rng, prefix: &str) -> Option<Queries> {
    let spec = cluster.history().revisions.present();
    let has_tenants =
        |query: &Query| query.keeps_tenants_apart() && query.views_read().iter().all(|&view| !spec.views[view].public);
    let candidates = (0..30).map(|_| spec.query(rng, Shard::OPERATOR)).filter(has_tenants);
    let queries = Queries::from_iter((0..3).map(|index| format!("{prefix}{index}")).zip(candidates));
    for (name, query) in &queries {
        register_one(cluster, rng, name, query).await;
    }
    (!queries.is_empty()).then_some(queries)
}

/// Those and one more, which mixes tenants. If it can, it reads no program, and so has no gaps of its own.
async fn with_mixing(cluster: &Cluster, rng: &mut Rng, queries: &Queries) -> Queries {
    let spec = cluster.history().revisions.present();
    let candidates = (0..30).map(|_| spec.query(rng, Shard::OPERATOR)).filter(Query::keeps_tenants_apart);
    let query =
        candidates.chain(queries.values().cloned()).min_by_key(|it| spec.programs_of(std::slice::from_ref(it)).len());
    let (name, query) = ("mixing".to_owned(), query.expect("there are some").mixing());
    register_one(cluster, rng, &name, &query).await;
    queries.clone().into_iter().chain([(name, query)]).collect()
}

async fn register_one(cluster: &Cluster, rng: &mut Rng, name: &str, query: &Query) {
    cluster.history().queries.insert(query.clone());
    let request = Request::register(&cluster.network, Shard::OPERATOR.into(), name.into(), query.text());
    retry(cluster, rng, request.expect("a sound query")).await;
}

impl<'a> Reader<'a> {
    fn new(cluster: &'a Cluster, rng: Rng, queries: &'a Queries, subscription: Option<&str>) -> Self {
        Reader { cluster, rng, queries, subscription: subscription.map(String::from), answers: None }
    }

    async fn run(mut self, mut acknowledges: bool) {
        let cluster = self.cluster;
        let (mut earlier, mut acked) = (None, None::<Rc<Answers>>);
        let act = async {
            self.define(self.queries.keys().cloned().collect()).await;
            loop {
                let (mut begin, mut partial_ok) = (None, true);
                match (self.rng.u8(..16), self.answers.clone()) {
                    (0, _) => self.answers = None,
                    (1, _) => cluster.sleep(random_duration(&mut self.rng, MAX_WATCH_TIME)).await,
                    (2 | 3, _) => std::mem::swap(&mut self.answers, &mut earlier),
                    (4, _) => partial_ok = false,
                    (5 | 6, Some(answers)) => self.change_queries(&answers).await,
                    (7 | 8, _) if acked.is_some() => (self.answers, begin) = (acked.clone(), Some(WatchStart::Acked)),
                    (9..=11, Some(answers))
                        if acknowledges
                            && (self.subscription.is_some() || answers.rows.len() == self.queries.len())
                            && acked.as_ref().is_none_or(|acked| acked.at.cut < answers.at.cut) =>
                    {
                        match self.acknowledge(&answers.at).await {
                            (Reply::Done, _) => acked = Some(answers),
                            (_, true) => (acked, acknowledges) = (None, false),
                            _ => {}
                        }
                    }
                    _ => {}
                }
                let end = cluster.now() + random_duration(&mut self.rng, MAX_WATCH_TIME);
                match self.follow(begin, partial_ok, end, |_| false).await {
                    None => {}
                    Some(ErrorCode::CursorGone) => {
                        let lost = self.answers.take().zip(acked.clone()).filter(|(own, acked)| Rc::ptr_eq(own, acked));
                        let lost = lost.filter(|_| partial_ok && cluster.spec.failures != Failures::Starved);
                        assert_eq!(
                            lost.map(|(own, _)| own.at.clone()),
                            None,
                            "promise 3: an acknowledged cursor is lost"
                        );
                    }
                    // A revision may make a view public, before a query is registered or after.
                    Some(ErrorCode::QueryFailed | ErrorCode::MixesTenants) if cluster.spec.is_revised => return,
                    Some(code) => panic!("a partial watch is refused with {code:?}"),
                }
            }
        };
        alongside(async { _ = cluster.wait(Duration::MAX, || cluster.closing.get().then_some(())).await }, act).await;
    }

    /// In a healthy cluster, follows one stream after another until it has `enough`. Only the floor may cost it its cursor.
    async fn reach(&mut self, enough: impl Fn(&EventHeader) -> bool) {
        while !self.answers.as_ref().is_some_and(|answers| enough(&answers.at)) {
            let end = self.cluster.now() + 2 * MAX_WATCH_TIME;
            let Some(code) = self.follow(None, true, end, &enough).await else { continue };
            let (lost, floor) = (self.answers.take().map(|answers| answers.at.clone()), self.status().await.floor);
            let is_old = code == ErrorCode::CursorGone && lost.as_ref().is_some_and(|at| at.cut < floor);
            assert!(is_old, "promise 3: a partial watch gets {code:?} after {lost:?}, with the floor at {floor}");
        }
    }

    async fn status(&mut self) -> Box<Status> {
        let (Reply::Status(status), _) = retry(self.cluster, &mut self.rng, Request::Status).await else {
            panic!("no status")
        };
        status
    }

    /// Gives its subscription other queries, or else forgets all but one.
    async fn change_queries(&mut self, answers: &Answers) {
        if self.subscription.is_some() {
            let some = self.queries.keys().filter(|_| self.rng.u8(..3) > 0).cloned().collect();
            return self.define(some).await;
        }
        let rows = self.rng.choice(answers.rows.clone()).into_iter().collect();
        self.answers = Some(Rc::new(Answers { at: answers.at.clone(), rows }));
    }

    async fn define(&mut self, queries: Vec<String>) {
        let Some(name) = self.subscription.clone().map(|name| (Shard::OPERATOR.to_owned(), name)) else { return };
        loop {
            let asking = Request::Subscriptions(Question::Version(name.clone()));
            let (Reply::Version(version), _) = retry(self.cluster, &mut self.rng, asking).await else {
                panic!("no version")
            };
            let define = Action::Define { queries: Some(queries.clone()), hold_above: None, version };
            let (reply, _) =
                retry(self.cluster, &mut self.rng, Request::ChangeSubscription(name.clone(), define)).await;
            if code(&reply) != Some(ErrorCode::VersionConflict) {
                return;
            }
        }
    }

    async fn acknowledge(&mut self, at: &EventHeader) -> (Reply, bool) {
        let (tenant, cursor) = (Shard::OPERATOR.to_owned(), cursor(at));
        let request = match self.subscription.clone() {
            None => Request::Acknowledge { tenant, queries: self.queries.keys().cloned().collect(), cursor },
            Some(name) => {
                let acked = Acknowledged {
                    cursor: (self.status().await.epoch, at.cut),
                    position: at.vector.registry(),
                    time: at.vector.time,
                    unchanged_since: at.cut,
                    behind: [cursor.behind(); 2],
                };
                Request::ChangeSubscription((tenant, name), Action::Acknowledge(Some(acked), None))
            }
        };
        retry(self.cluster, &mut self.rng, request).await
    }

    /// Applies the events of one stream, by default from its cursor, until it has `enough` or the time is up. Returns any refusal.
    async fn follow(
        &mut self,
        begin: Option<WatchStart>,
        partial_ok: bool,
        end: Duration,
        enough: impl Fn(&EventHeader) -> bool,
    ) -> Option<ErrorCode> {
        let after = self.answers.as_ref().map(|answers| WatchStart::After(cursor(&answers.at)));
        let had = |name: &&String| self.answers.as_ref().is_none_or(|answers| answers.rows.contains_key(*name));
        let mut names =
            Vec::from_iter(self.queries.keys().filter(had).filter(|_| self.subscription.is_none()).cloned());
        let watch = Watch {
            tenant: Shard::OPERATOR.into(),
            queries: names.clone(),
            begin: begin.or(after).unwrap_or(WatchStart::Snapshot { at_least: Vec::new() }),
            stale_ok: false,
            partial_ok,
            replay: cutwater_gateway::Replay::No,
            notices: true,
            progress: Duration::from_millis([10, 1000][self.rng.usize(..2)]),
            window: any_window(&mut self.rng),
        };
        let request = match self.subscription.clone() {
            Some(name) => {
                Request::ReadSubscription(watch, Reading { name, lease: None, renews: None, watched: None }.into())
            }
            None => Request::Watch(watch),
        };
        let (exchange, mut pieces) = (Exchange::open(self.cluster, &mut self.rng, request), Vec::new());
        loop {
            match exchange.next(end).await? {
                Reply::Queries(change) => QueryChange { names, .. } = *change,
                Reply::Opened(_) | Reply::Sources(_) | Reply::Notice(_) => {}
                Reply::Piece(at, piece) => {
                    exchange.credit(piece.weight());
                    assert!(partial_ok || at.behind.is_empty(), "a tenant is left behind unasked");
                    if pieces.push_mut(piece).last {
                        self.apply(&at, &names, std::mem::take(&mut pieces));
                        (!enough(&at)).then_some(())?;
                    }
                }
                reply => {
                    back_off(self.cluster, &mut self.rng).await;
                    return code(&reply).filter(|_| !is_inconclusive(&reply));
                }
            }
        }
    }

    fn apply(&mut self, at: &Arc<EventHeader>, names: &[String], pieces: Vec<Piece>) {
        let (kind, before) = (pieces[0].kind, self.answers.take());
        let had = |name: &String| before.as_ref().and_then(|before| before.rows.get(name)).cloned();
        let start = |name: &String| (name.clone(), had(name).unwrap_or((self.queries[name].clone(), Rows::new())));
        let mut rows = BTreeMap::from_iter(names.iter().map(start));
        for (query, sign, changes) in RowRun::join(pieces) {
            let (_, answer) = rows.get_mut(&names[query]).expect("just made");
            for row in changes.iter().map(|(_, row)| owned(row)) {
                let is_exact = if sign == Sign::Insert { answer.insert(row) } else { answer.remove(&row) };
                assert!(is_exact, "promise 2: the {kind:?} at {at:?} repeats a row, or deletes an absent one");
            }
        }
        let after = self.answers.insert(Rc::new(Answers { at: at.clone(), rows })).clone();
        self.cluster.history().partial_events.push(PartialEvent { kind, before, after });
    }
}

fn cursor(at: &EventHeader) -> Cursor {
    at.cursor.parse().expect("an event's id is a cursor")
}

impl Answers {
    /// The cut as of which they have a tenant's rows.
    fn cut_of(&self, tenant: &str) -> Cut {
        self.at.behind.iter().find(|behind| *behind.tenant == *tenant).map_or(self.at.cut, |behind| behind.cut)
    }
}

impl Record<'_> {
    /// Promises 2 and 3 hold for each tenant's rows at that tenant's cut, which is the same in every watch of the same queries.
    pub(crate) fn partial_answers_are_exact(&self, oracle: &mut Oracle) {
        let mut told = BTreeMap::new();
        for event @ PartialEvent { after, .. } in &self.history.partial_events {
            let (at, queries) = (&after.at, Vec::from_iter(after.rows.values().map(|(query, _)| query.clone())));
            let spec = self.spec_of(&self.state_of(at));
            let is_public = |query: &Query| query.views_read().iter().all(|&view| spec.views[view].public);
            let mixing = queries.iter().find(|query| !query.keeps_tenants_apart() || is_public(query));
            assert!(
                mixing.is_none() || at.behind.is_empty(),
                "promise 2: {mixing:?} leaves no tenant behind at {at:?}"
            );
            // A revision may have come before its registration, and have left it no tenants.
            if queries.iter().flat_map(Query::views_read).any(|&view| spec.views[view].public) {
                continue;
            }
            for behind in &at.behind {
                let named = |source: usize| behind.positions.get(source).copied().unwrap_or(Position(0));
                let is_right = |source| self.cuts[&behind.cut].position(SourceId(source)) == named(source);
                assert!((0..spec.sources).all(is_right), "promise 3: {behind:?} has another cut's positions");
            }
            let first = told.entry((at.cut, Vec::from_iter(after.rows.keys()))).or_insert(&at.behind);
            let is_same = **first == at.behind || self.spec.failures == Failures::Starved;
            assert!(is_same, "promise 3: {first:?} were behind in one watch, and another has {at:?}");
            for (query, rows) in after.rows.values().filter(|(query, _)| !query.keeps_tenants_apart()) {
                assert!(rows == oracle.answer(query, &self.state_of(at)), "promise 2: {query:?} is wrong at {at:?}");
            }
            TENANTS.iter().for_each(|tenant| self.rows_of_a_tenant_are_exact(oracle, event, tenant));
        }
    }

    fn rows_of_a_tenant_are_exact(&self, oracle: &mut Oracle, event: &PartialEvent, tenant: &'static str) {
        let PartialEvent { kind, before, after } = event;
        let (at, old, new) = (&after.at, before.as_ref().map(|before| before.cut_of(tenant)), after.cut_of(tenant));
        assert!(old <= Some(new) && before.as_ref().is_none_or(|it| it.at.cut < at.cut), "promise 3: {at:?} goes back");
        let own = |rows: &Rows| Rows::from_iter(rows.iter().filter(|row| row[0] == symbol(tenant)).cloned());
        for (name, (query, rows)) in &after.rows {
            // Unless it is merged, an event speaks of each cut since the one before.
            let had = before.as_ref().and_then(|before| before.rows.get(name)).filter(|_| *kind != PieceKind::Merged);
            for (cut, state) in self.states(had.and(old).unwrap_or(new)..=new) {
                let held = had.filter(|_| cut < at.cut).map_or(rows, |(_, rows)| rows);
                let waits = !oracle.has_answers(&[query.of(tenant)], &state);
                assert!(!waits, "promise 2: the {kind:?} at {at:?} speaks of cut {cut}, where {tenant} has run away");
                let is_right =
                    own(held) == own(oracle.answer(query, &state)) && (new == at.cut || own(held) == own(rows));
                assert!(is_right, "promise 2: by the {kind:?} at {at:?}, {query:?} is wrong for {tenant} at cut {cut}");
            }
        }
    }
}

#[cfg(test)]
mod tests;
