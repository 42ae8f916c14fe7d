//! What an evaluator writes to the registry and fetches from it, with real logs.

use std::{sync::Arc, time::Duration};

use cutwater_log::{LogServer, Settings};
use cutwater_log_client::Client;
use cutwater_protocol::{
    Cut, CutRange, QueryId,
    log::{AnswerId, Command, Lead, Query, Registration, Reply, Request, Status, Tip, Transaction, Verdict},
    watch::{PIECE_BYTES, Start, Subscription},
};
use cutwater_query::QueryEvaluator;
use cutwater_rows::{ChangesBuilder, Sign, Value};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, simulated::World};
use cutwater_topology::{
    Catalog, Definition, Layout, Limits, Network, NodeKind, Placement, Publisher, Quotas, Shard, SourceId, ViewId,
};

use crate::fake_gateway::FakeGateway;

const NETWORK: &str = "sources.a.schema = 'note.dl'\nviews.notes = { from = ['a.note'], public = true }";
const RETENTION: Duration = Duration::from_secs(5);

struct User {
    client: Client<()>,
    reply: Option<Reply>,
}

impl Role for User {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let deadline = self.client.poll(io);
        self.reply = self.client.take_reply().map(|((), reply)| reply).or(self.reply.take());
        Ok(deadline)
    }
}

struct Cluster {
    world: World,
    user: NodeId,
    gateway: NodeId,
    evaluators: Vec<NodeId>,
    servers: Vec<NodeId>,
}

impl Cluster {
    /// A cluster in which the tenant `ann` has the query `q`, with these rules.
    fn new(rules: &str) -> Cluster {
        Cluster::with_quotas(rules, Quotas { rows: 10_000, ..Quotas::default() })
    }

    fn with_quotas(rules: &str, quotas: Quotas) -> Cluster {
        let mut network = Network::check(&Definition::new(NETWORK, [("note.dl", ".decl note(x: symbol)")])).unwrap();
        network.quotas.default = quotas;
        let layout = Arc::new(Layout::plan(&network, &Placement::default()).unwrap());
        let (network, mut world, mut gateways) = (Arc::new(network), World::new(1), Vec::new());
        let settings = Settings { retention: RETENTION, ..Settings::default() };
        for (me, node) in layout.iter() {
            let (network, layout) = (network.clone(), layout.clone());
            match node.kind {
                NodeKind::Log { .. } => world.add(&node.name, move |io| {
                    LogServer::new(io, Catalog::first(network.clone(), layout.clone()), me, settings)
                }),
                NodeKind::Query { .. } => world.add(&node.name, move |io| {
                    QueryEvaluator::new(io, Catalog::first(network.clone(), layout.clone()), me)
                }),
                _ if gateways.is_empty() => {
                    world.add("user", move |io| Ok(User { client: Client::new(io, layout.clone()), reply: None }))
                }
                _ => world.add("gateway", |_| Ok(FakeGateway::default())),
            };
            gateways.extend((node.kind == NodeKind::Gateway).then_some(me));
        }
        let evaluators = layout.evaluators(Shard::of(b"ann", layout.shards));
        let servers = layout.copies(Publisher::Registry).to_vec();
        let mut cluster = Cluster { world, user: gateways[0], gateway: gateways[1], evaluators, servers };
        let text = format!(".decl answer(x: symbol)\n.output answer\n{rules}");
        cluster.ask(Request::Change(Command::Register(Registration {
            tenant: "ann".into(),
            name: "q".into(),
            text,
            views: vec![ViewId(0)],
        })));
        cluster
    }

    /// Asks, and leaves time for all that follows from it.
    fn ask(&mut self, request: Request) -> Reply {
        self.world.with(self.user, |user: &mut User, io| user.client.submit(io, (), request, Duration::from_secs(30)));
        self.world.run_until(|world| world.role::<User>(self.user).reply.is_some());
        self.world.run_for(Duration::from_millis(500));
        self.world.with(self.user, |user: &mut User, _| user.reply.take().unwrap())
    }

    fn write(&mut self, deletes: &[String], inserts: &[String]) {
        let [deletes, inserts] = [deletes, inserts].map(|notes| {
            let mut rows = ChangesBuilder::default();
            notes.iter().for_each(|note| rows.push_values(Sign::Insert, [Value::from(note.as_str())]));
            vec![(0, rows.finish())]
        });
        let transaction = Transaction { deletes, inserts, ..Transaction::default() };
        assert!(matches!(
            self.ask(Request::Write { source: SourceId(0), batch: transaction.into() }),
            Reply::Written(..)
        ));
    }

    fn status(&mut self) -> Status {
        let Reply::Status(status) = self.ask(Request::Status) else { panic!("no status") };
        *status
    }

    fn query(&mut self) -> Query {
        let lookup = Request::Lookup { tenant: "ann".into(), names: vec!["q".into()] };
        let Reply::Found(mut found) = self.ask(lookup) else { panic!("no lookup") };
        found.remove(0).unwrap()
    }

    /// Acknowledges the latest cut, and returns it.
    fn acknowledge(&mut self) -> Cut {
        let (id, Status { epoch, cut, .. }) = (self.query().id, self.status());
        let names = vec!["q".into()];
        let ack = Command::AcknowledgeCursor {
            tenant: "ann".into(),
            names,
            cursor: (epoch, cut, Default::default()),
            registry: id.into(),
        };
        assert_eq!(self.ask(Request::Change(ack)), Reply::Done);
        cut
    }

    fn delay_jobs(&mut self, delay: Duration) {
        self.evaluators.iter().for_each(|&copy| self.world.delay_jobs(copy, delay));
    }

    fn register(&mut self, tenant: &str, name: &str, body: &str) {
        let text = format!(".decl answer(x: symbol) .output answer answer(x) :- {body}.");
        let registration = Registration { tenant: tenant.into(), name: name.into(), text, views: vec![ViewId(0)] };
        self.ask(Request::Change(Command::Register(registration)));
    }

    /// The answer of `q` that the registry has saved at a cut, as far as its first page goes.
    fn saved(&mut self, cut: Cut) -> Option<Vec<u8>> {
        let answer = AnswerId { tenant: "ann".into(), query: self.query().id, epoch: self.status().epoch, cut };
        let Reply::Fetched(bytes, _) = self.ask(Request::Fetch { answer, offset: 0 }) else { return None };
        Some(bytes.to_vec())
    }

    fn leave_free(&mut self, bytes: Option<u64>) {
        self.servers.iter().for_each(|&server| self.world.disk(server).limit_free_bytes(bytes));
    }
}

/// So many notes of a kilobyte.
fn bulk(count: usize) -> Vec<String> {
    (0..count).map(|note| format!("{note:01000}")).collect()
}

#[test]
fn a_query_that_fails_is_logged_as_failed_until_it_fits() {
    let mut cluster =
        Cluster::new(".decl n(i: number)\nn(0) :- notes(_).\nn(i + 1) :- n(i).\nanswer(to_string(i)) :- n(i).");
    assert_eq!(cluster.query().present_failure(), None);
    for number in [1, 3] {
        cluster.write(&[], &["x".into()]);
        cluster.world.run_for(Duration::from_secs(60));
        assert!(cluster.query().present_failure().unwrap().contains("quota `rows` of 10000"));
        assert_eq!(cluster.query().verdict.unwrap().0, number, "it has come back though it does not fit");

        cluster.write(&["x".into()], &[]);
        cluster.world.run_for(Duration::from_secs(20));
        assert_eq!(cluster.query().present_failure(), None);
        // That of a copy which comes late changes nothing.
        let (id, verdict) = (cluster.query().id, Verdict::Gap { first: Some(Cut(1)), reason: "late".into() });
        cluster.ask(Request::Change(Command::Judge { tenant: "ann".into(), id, number, verdict }));
        assert_eq!(cluster.query().present_failure(), None);
    }
}

/// Bug 1202.
#[test]
fn a_copy_that_stalls_between_its_claim_and_its_verdict_takes_back_no_cut_after_a_pass() {
    let mut cluster = Cluster::new(
        ".decl n(i: number) n(i) :- notes(x), i = range(0, 5000 * strlen(x)). answer(x) :- notes(x), n(0).",
    );
    let (id, Status { epoch, cut: after, .. }) = (cluster.query().id, cluster.status());
    let copy = cluster.evaluators[0];
    cluster.world.kill(cluster.evaluators[1]);
    cluster.world.pause(copy);
    cluster.write(&[], &["storm".into()]);
    cluster.write(&["storm".into()], &["a".into()]);
    let cuts = CutRange { after, through: cluster.status().cut };
    let ask_for =
        |cluster: &mut Cluster, lead| cluster.ask(Request::Change(Command::Lead { tenant: "ann".into(), epoch, lead }));
    // A lead that spares no query tells whether a cut has been claimed.
    while ask_for(&mut cluster, Lead { cuts, without: [ViewId(0)].into(), except: [id].into() }) == Reply::Done {
        cluster.world.resume(copy);
        while cluster.world.step(Duration::MAX) != Some(copy) {}
        cluster.world.pause(copy);
    }
    assert_eq!(cluster.query().verdict, None);
    assert_eq!(ask_for(&mut cluster, Lead::pass(cuts)), Reply::Done);
    cluster.write(&["a".into()], &["b".into()]);
    let served = cluster.acknowledge();
    cluster.write(&["b".into()], &["c".into()]);

    cluster.world.resume(copy);
    cluster.world.run_for(RETENTION);
    assert_eq!(cluster.world.fatal_errors(), [(copy, Fatal::OtherGaps.to_string())]);
    cluster.world.start(copy);
    cluster.world.run_for(10 * RETENTION);
    assert_eq!(cluster.query().verdict, None);
    assert!(cluster.saved(served).is_some_and(|bytes| bytes.ends_with(b"b") && bytes.len() == 3));
}

#[test]
fn an_acknowledged_answer_is_saved_in_pages_so_that_the_floor_can_pass_it() {
    let mut cluster = Cluster::new("answer(x) :- notes(x).");
    cluster.write(&[], &[bulk(1000), vec!["old".into()]].concat());
    let (id, cut) = (cluster.query().id, cluster.acknowledge());
    cluster.write(&["old".into()], &["brief".into()]);
    cluster.write(&["brief".into()], &["new".into()]);

    let changed = cluster.status().cut;
    cluster.world.run_for(4 * RETENTION);
    let Status { epoch, cut: known, floor, .. } = cluster.status();
    assert!(floor > changed);
    let Reply::Tip(Tip { lineage, .. }) = cluster.ask(Request::Tip) else { panic!("no tip") };
    cluster.write(&["new".into()], &["last".into()]);
    cluster.world.restart(cluster.evaluators[1]);
    for evaluator in cluster.evaluators.clone() {
        let (tenant, queries, start, progress) = ("ann".into(), vec![id], Start::After(cut), Duration::MAX);
        let wanted = Subscription {
            tenant,
            queries,
            epoch,
            known,
            branch: lineage.branch_at(known),
            not_before: floor,
            start,
            progress,
            credit: 1 << 20,
            min_piece_bytes: PIECE_BYTES,
            takes_chunks: true,
            read: None,
            partial: None,
            span: None,
        };
        let watch = cluster
            .world
            .with(cluster.gateway, |gateway: &mut FakeGateway, io| gateway.subscribe(io, evaluator, wanted));
        let lines = |world: &World| world.role::<FakeGateway>(cluster.gateway).watches[watch.0 as usize].lines.clone();
        cluster.world.run_until(|world| lines(world).len() >= 3);
        let [_, merged, exact, ..] = &lines(&cluster.world)[..] else { panic!("too few lines") };
        assert!(merged.starts_with("merged ") && merged.split(' ').skip(2).eq(["+0:new", "-0:old"]), "{merged:.99}");
        assert!(exact.starts_with("diff ") && exact.split(' ').skip(2).eq(["+0:last", "-0:new"]), "{exact:.99}");
    }
}

#[test]
fn one_log_disk_that_something_else_has_filled_costs_a_cursor_only_if_that_lasts_and_never_a_query() {
    let mut cluster = Cluster::new("answer(x) :- notes(x).");
    cluster.write(&[], &bulk(5000));
    let Limits { log_low_watermark, log_saving_grace, .. } = Limits::default();
    for (lasts, is_saved) in [(log_saving_grace, true), (5 * log_saving_grace, false)] {
        let (query, cut) = (cluster.query().id, cluster.acknowledge());
        cluster.world.disk(cluster.servers[2]).limit_free_bytes(Some(log_low_watermark / 8));
        cluster.world.run_for(lasts);
        assert_eq!(cluster.status().floor <= cut, is_saved);
        cluster.leave_free(None);
        cluster.world.run_for(Duration::from_secs(20));
        let Status { epoch, floor, .. } = cluster.status();
        assert!(floor > cut);
        let fetch = Request::Fetch { answer: AnswerId { tenant: "ann".into(), query, epoch, cut }, offset: 0 };
        assert_eq!(matches!(cluster.ask(fetch), Reply::Fetched(..)), is_saved);
        assert_eq!(cluster.query().failure, None);
    }
    assert_eq!(cluster.world.fatal_errors(), []);
}

#[test]
fn an_answer_that_a_quota_keeps_from_being_saved_costs_its_cursor_and_holds_no_floor() {
    // The answer is too large to keep, whether the floor passes it or the diffs from which it is worked out are trimmed.
    let small = Quotas { saved_answers: 10_000, ..Quotas::default() };
    for quotas in [small, Quotas { history: 10_000, ..small }] {
        let mut cluster = Cluster::with_quotas("answer(x) :- notes(x).", quotas);
        cluster.write(&[], &bulk(100));
        let (query, cut) = (cluster.query().id, cluster.acknowledge());
        cluster.write(&bulk(100), &[]);
        cluster.write(&[], &["new".into()]);
        cluster.world.run_for(4 * RETENTION);

        let Status { epoch, floor, .. } = cluster.status();
        assert!(floor > cut, "under {quotas:?}");
        let fetch = |cut| Request::Fetch { answer: AnswerId { tenant: "ann".into(), query, epoch, cut }, offset: 0 };
        assert_eq!(cluster.ask(fetch(cut)), Reply::Gone);

        let cut = cluster.acknowledge();
        cluster.world.run_for(4 * RETENTION);
        assert!(matches!(cluster.ask(fetch(cut)), Reply::Fetched(..)), "the query's next cursor lasts");
    }
}

#[test]
fn a_tenant_that_is_stuck_in_a_task_holds_the_floor_only_so_long_with_its_cursors() {
    const QUERIES: usize = 100;
    let mut cluster = Cluster::new("answer(x) :- notes(x), n = range(0, 300000 * strlen(x)), n * n = 1.");
    let names = Vec::from_iter((0..QUERIES).map(|name| name.to_string()));
    for name in names.clone() {
        let text = ".decl answer(x: symbol) .output answer answer(x) :- notes(x).".into();
        let registration = Registration { tenant: "ann".into(), name, text, views: vec![ViewId(0)] };
        cluster.ask(Request::Change(Command::Register(registration)));
    }
    // As with thousands of runaways before the cut, each of which has the whole quota of work.
    cluster.delay_jobs(Duration::from_secs(1 << 20));
    cluster.write(&[], &["before".into()]);
    let Status { epoch, cut, .. } = cluster.status();
    let registry = QueryId(u64::MAX);
    let ack = Command::AcknowledgeCursor {
        tenant: "ann".into(),
        names,
        cursor: (epoch, cut, Default::default()),
        registry: registry.into(),
    };
    assert_eq!(cluster.ask(Request::Change(ack)), Reply::Done);
    cluster.write(&[], &["x".into()]);

    let lag = Limits::default().tenant_lag;
    cluster.world.run_for(lag - 2 * RETENTION);
    assert!(cluster.status().floor <= cut);
    cluster.world.run_for(lag + 10 * RETENTION);
    assert!(cluster.status().floor > cut);
    assert_eq!((cluster.query().failure, cluster.world.fatal_errors()), (None, &[][..]));
}

/// Why a query has failed whose one cut takes a few quotas of work, and is taken while the evaluators are down. They cannot
/// tell it from a cut that they had passed with another past.
fn failure_after_a_replay(do_logs_start_last: bool) -> Option<String> {
    let rules = "answer(x) :- notes(x), i = range(strlen(x), 100000), i * i = 4.";
    let mut cluster = Cluster::with_quotas(rules, Quotas { work: 100_000, ..Quotas::default() });
    let logs = if do_logs_start_last { cluster.servers.clone() } else { Vec::new() };
    cluster.evaluators.iter().for_each(|&copy| cluster.world.kill(copy));
    cluster.write(&[], &["x".into()]);
    logs.iter().for_each(|&server| cluster.world.kill(server));
    for node in cluster.evaluators.iter().chain(&logs) {
        cluster.world.start(*node);
        cluster.world.run_for(Duration::from_millis(100));
    }
    cluster.world.run_for(2 * RETENTION);
    cluster.query().failure.map(|reason| reason.to_string())
}

#[test]
fn a_cut_that_is_replayed_has_a_margin_of_work() {
    assert_eq!(failure_after_a_replay(false), None);
}

#[test]
fn a_cut_that_is_replayed_has_that_margin_though_the_logs_start_last() {
    assert_eq!(failure_after_a_replay(true), None);
}

#[test]
fn an_answer_is_saved_while_other_tenants_have_every_thread() {
    let mut cluster = Cluster::new("answer(x) :- notes(x).");
    cluster.write(&[], &bulk(100));
    cluster.delay_jobs(Duration::from_secs(1 << 20));
    for other in neighbours().take(Limits::default().evaluator_threads) {
        cluster.register(&other, "q", "notes(x)");
    }
    cluster.delay_jobs(Duration::ZERO);
    let cut = cluster.acknowledge();
    // Its own next task waits for a thread too.
    cluster.write(&bulk(100), &[]);
    cluster.world.run_for(Limits::default().tenant_lag + 10 * RETENTION);
    assert!(cluster.saved(cut).is_some_and(|bytes| bytes.len() > 10_000));
}

#[test]
fn an_answer_is_saved_between_the_runaways_of_its_own_tenant() {
    let quotas = Quotas { work: 21_000_000, ..Quotas::default() };
    let mut cluster = Cluster::with_quotas("answer(x) :- notes(x).", quotas);
    cluster.write(&[], &["old".into()]);
    for name in ["a", "b", "c", "d"] {
        cluster.register("ann", name, r#"notes("new"), notes(x), i = range(0, 2000000000), i * i < strlen(x) - 9"#);
    }
    let (cut, turn) = (cluster.acknowledge(), 2 * Limits::default().tenant_lag);
    cluster.delay_jobs(turn);
    cluster.write(&["old".into()], &["new".into()]);
    cluster.world.run_for(2 * turn + 10 * RETENTION);
    assert!(cluster.saved(cut).is_some_and(|bytes| bytes.ends_with(b"old") && bytes.len() == 5));
}

/// A cluster with an acknowledged cut that its tenant will reach after three times `tenant_lag`.
fn with_a_tenant_behind_its_cursor() -> (Cluster, Cut) {
    let mut cluster = Cluster::new("answer(x) :- notes(x), n = range(0, 300000 * strlen(x)), n * n = 1.");
    let lag = Limits::default().tenant_lag;
    cluster.delay_jobs(3 * lag);
    cluster.write(&[], &["first".into()]);
    cluster.delay_jobs(Duration::ZERO);
    cluster.write(&["first".into()], &["old".into()]);
    let cut = cluster.acknowledge();
    cluster.write(&["old".into()], &["new".into()]);
    (cluster, cut)
}

#[test]
fn the_answer_of_a_tenant_that_is_far_behind_outlasts_the_disks_of_both_copies() {
    let (mut cluster, cut) = with_a_tenant_behind_its_cursor();
    while cluster.status().floor <= cut.next() {
        cluster.world.run_for(RETENTION);
    }
    cluster.evaluators.iter().for_each(|&copy| cluster.world.restart_empty(copy));
    cluster.world.run_for(10 * RETENTION);
    assert!(cluster.saved(cut).is_some_and(|bytes| bytes.ends_with(b"old") && bytes.len() == 5));
}

/// Bug 1053.
#[test]
fn a_tenant_that_is_far_behind_its_cursor_holds_the_floor_for_one_tenant_lag() {
    let (mut cluster, cut) = with_a_tenant_behind_its_cursor();
    cluster.world.run_for(Limits::default().tenant_lag + 10 * RETENTION);
    assert!(cluster.status().floor > cut.next() && cluster.saved(cut).is_some());
}

/// Runs for so long. Once a copy has kept its tenant's rows, its jobs do not end, so that nothing is saved from those.
fn run_with_endless_evaluations(cluster: &mut Cluster, mut left: Duration) {
    let (step, mut without_rows) = (Duration::from_millis(50), Vec::from_iter(cluster.evaluators.iter().copied()));
    while !without_rows.is_empty() {
        cluster.world.run_for(step);
        left -= step;
        let has_rows = |copy: &mut _| cluster.world.disk(*copy).image().keys().any(|name| name.ends_with(".rows"));
        for copy in Vec::from_iter(without_rows.extract_if(.., has_rows)) {
            cluster.world.delay_jobs(copy, Duration::from_secs(1 << 20));
        }
    }
    cluster.world.run_for(left);
}

/// A cluster with an acknowledged cut that the floor has passed, and that its tenant will reach within `tenant_lag`.
fn with_a_postponed_answer() -> (Cluster, Cut) {
    let (mut cluster, cut) = with_a_tenant_behind_its_cursor();
    run_with_endless_evaluations(&mut cluster, 2 * Limits::default().tenant_lag + 10 * RETENTION);
    cluster.delay_jobs(Duration::ZERO);
    assert!(cluster.status().floor > cut.next() && cluster.saved(cut).is_none());
    (cluster, cut)
}

#[test]
fn an_answer_that_its_tenant_comes_to_late_is_saved_after_the_floor_has_passed_it() {
    let (mut cluster, cut) = with_a_postponed_answer();
    cluster.world.run_for(Limits::default().tenant_lag);
    assert!(cluster.saved(cut).is_some_and(|bytes| bytes.ends_with(b"old") && bytes.len() == 5));
}

#[test]
fn a_postponed_answer_is_saved_although_both_copies_restart() {
    let (mut cluster, cut) = with_a_postponed_answer();
    cluster.evaluators.iter().for_each(|&copy| cluster.world.cut_power(copy));
    cluster.evaluators.iter().for_each(|&copy| cluster.world.start(copy));
    cluster.world.run_for(10 * RETENTION);
    assert!(cluster.saved(cut).is_some_and(|bytes| bytes.ends_with(b"old") && bytes.len() == 5));
    let files = cluster.evaluators.iter().flat_map(|&copy| cluster.world.disk(copy).image().into_keys());
    assert_eq!(files.filter(|name| name.ends_with(".rows")).count(), 0);
}

/// Bug 132.
#[test]
fn a_postponed_answer_is_saved_although_both_copies_lose_their_disks() {
    let (mut cluster, cut) = with_a_tenant_behind_its_cursor();
    // A tenant rests for as long as its rows took to keep. In that time they are sent to the registry, and nothing is evaluated.
    cluster.delay_jobs(2 * RETENTION);
    while !cluster.world.disk(cluster.evaluators[0]).image().keys().any(|name| name.ends_with(".rows")) {
        cluster.world.run_for(RETENTION / 10);
    }
    cluster.world.run_for(RETENTION);
    run_with_endless_evaluations(&mut cluster, Limits::default().tenant_lag);
    cluster.delay_jobs(Duration::ZERO);
    assert!(cluster.status().floor > cut.next() && cluster.saved(cut).is_none());

    cluster.evaluators.iter().for_each(|&copy| cluster.world.restart_empty(copy));
    cluster.world.run_for(10 * RETENTION);
    assert!(cluster.saved(cut).is_some_and(|bytes| bytes.ends_with(b"old") && bytes.len() == 5));
    let answer = AnswerId { tenant: "ann".into(), query: AnswerId::ROWS, epoch: cluster.status().epoch, cut };
    assert_eq!(cluster.ask(Request::Fetch { answer, offset: 0 }), Reply::Gone);
}

/// A cluster whose tenant has acknowledged many queries at a cut that it has reached, and has then begun a turn that does not end.
fn with_an_endless_turn() -> (Cluster, Cut) {
    let mut cluster = Cluster::new("answer(x) :- notes(x).");
    let names = Vec::from_iter((0..20).map(|name| name.to_string()));
    names.iter().for_each(|name| cluster.register("ann", name, r#"notes(x), x = "old""#));
    let other = neighbours().next().unwrap();
    cluster.register(&other, "q", r#"notes(x), x = "old""#);
    cluster.write(&[], &["old".into()]);
    let Status { epoch, cut, .. } = cluster.status();
    for (tenant, names) in [("ann".into(), names), (other, vec!["q".into()])] {
        let ack = Command::AcknowledgeCursor {
            tenant,
            names,
            cursor: (epoch, cut, Default::default()),
            registry: QueryId(u64::MAX).into(),
        };
        assert_eq!(cluster.ask(Request::Change(ack)), Reply::Done);
    }
    cluster.delay_jobs(Duration::from_secs(1 << 20));
    cluster.register("ann", "slow", "notes(x)");
    cluster.delay_jobs(Duration::ZERO);
    (cluster, cut)
}

#[test]
fn a_tenant_that_is_stuck_after_its_cursor_holds_the_floor_only_so_long() {
    let ((mut cluster, cut), lag) = (with_an_endless_turn(), Limits::default().tenant_lag);
    run_with_endless_evaluations(&mut cluster, lag - 2 * RETENTION);
    assert!(cluster.status().floor <= cut);
    cluster.world.run_for(22 * RETENTION);
    assert!(cluster.status().floor > cut);
}

#[test]
fn a_tenant_that_is_stuck_after_its_cursor_keeps_no_other_answer_from_being_saved() {
    let (mut cluster, cut) = with_an_endless_turn();
    cluster.world.run_for(4 * RETENTION);
    let (tenant, epoch) = (neighbours().next().unwrap(), cluster.status().epoch);
    let lookup = Request::Lookup { tenant: tenant.clone(), names: vec!["q".into()] };
    let Reply::Found(found) = cluster.ask(lookup) else { panic!("no lookup") };
    let answer = AnswerId { tenant, query: found[0].as_ref().unwrap().id, epoch, cut };
    assert!(matches!(cluster.ask(Request::Fetch { answer, offset: 0 }), Reply::Fetched(..)));
}

/// The names of other tenants of `ann`'s shard.
fn neighbours() -> impl Iterator<Item = String> {
    let shards = |name: &String| (1..=4).all(|of| Shard::of(name.as_bytes(), of) == Shard::of(b"ann", of));
    (0..).map(|n| format!("t{n}")).filter(shards)
}

/// Bug 396.
#[test]
fn an_evaluator_finishes_an_answer_only_if_its_own_begins_in_the_same_way() {
    for (begun, is_finished) in [("own rows", true), ("odd rows", false)] {
        let mut cluster = Cluster::new("answer(x) :- notes(x).");
        cluster.write(&[], &["own rows".into()]);
        let (query, cut) = (cluster.query().id, cluster.acknowledge());
        cluster.evaluators.iter().for_each(|&copy| cluster.world.kill(copy));
        let (epoch, mut rows) = (cluster.status().epoch, ChangesBuilder::default());
        rows.push_values(Sign::Insert, [Value::from(begun)]);
        let (answer, bytes) = (AnswerId { tenant: "ann".into(), query, epoch, cut }, rows.finish().pack());
        cluster.ask(Request::BeginSaving { answer: answer.clone(), size: bytes.len() as u64 });
        let piece = bytes.slice(..bytes.len() - 1);
        assert!(matches!(cluster.ask(Request::Change(Command::Save { answer, offset: 0, piece })), Reply::Saving(_)));

        cluster.evaluators.iter().for_each(|&copy| cluster.world.restart(copy));
        cluster.world.run_for(4 * RETENTION);
        assert_eq!(cluster.saved(cut).is_some(), is_finished);
    }
}
