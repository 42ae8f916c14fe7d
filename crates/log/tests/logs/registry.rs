//! Queries, acknowledgements, and how they hold the floor.

use cutwater_log_client::registry::{QueryAttribute, RELATIONS, RegistryRow};
use cutwater_protocol::{
    Cut, Position, QueryId,
    catalog::{CatalogChange, CatalogTag, StoredCatalog},
    log::{AnswerId, Command, GapAnswerPiece, Query, Registration, Reply, Request},
};
use cutwater_runtime::simulated::Latencies;
use cutwater_topology::{Limits, Publisher, Quota, QuotaExceeded, Quotas, RevisionId, ViewId};

use crate::{
    client::TestClient,
    cluster::{Cluster, SECOND},
};

pub const TENANT: &str = "acme";

pub fn register(name: &str, text: &str) -> Request {
    let (tenant, name, text) = (TENANT.to_owned(), name.to_owned(), text.to_owned());
    Request::Change(Command::Register(Registration { tenant, name, text, views: vec![ViewId(3)] }))
}

pub fn delete(name: &str) -> Request {
    Request::Change(Command::Delete { tenant: TENANT.to_owned(), name: name.to_owned() })
}

pub fn begin(answer: &AnswerId, size: usize) -> Request {
    Request::BeginSaving { answer: answer.clone(), size: size as u64 }
}

pub fn save(answer: &AnswerId, offset: usize, piece: &[u8]) -> Request {
    Request::Change(Command::Save { answer: answer.clone(), offset: offset as u64, piece: piece.to_vec().into() })
}

/// Gives each of these tenants a query, named by its place among them, whose answer the floor then waits for.
pub fn awaited(cluster: &mut Cluster, tenants: &[&str]) -> Vec<AnswerId> {
    let mut queries = Vec::new();
    for (name, tenant) in tenants.iter().enumerate() {
        let (tenant, name) = (tenant.to_string(), name.to_string());
        let query = Registration { tenant: tenant.clone(), name: name.clone(), text: String::new(), views: Vec::new() };
        let Reply::Created(id) = cluster.ask(Request::Change(Command::Register(query))) else { panic!("no query") };
        queries.push((tenant, name, id));
    }
    cluster.settle();
    let (epoch, cut) = cluster.client().cut_follower.epoch().zip(cluster.client().cut_follower.latest()).unwrap();
    for (tenant, name, id) in queries.clone() {
        let ack = Command::AcknowledgeCursor {
            tenant,
            names: vec![name],
            cursor: (epoch, cut, Default::default()),
            registry: Position::from(id),
        };
        assert_eq!(cluster.ask(Request::Change(ack)), Reply::Done);
    }
    cluster.until(|client| seal(client) > Some(cut));
    queries.into_iter().map(|(tenant, _, query)| AnswerId { tenant, query, epoch, cut }).collect()
}

/// Registers a query, and returns it with a cut that has it.
pub fn create(cluster: &mut Cluster, name: &str) -> (QueryId, Cut) {
    let Reply::Created(id) = cluster.ask(register(name, "rules")) else { panic!("{name} was not created") };
    let first =
        move |client: &TestClient| client.cut_follower.first_where(|point| point.registry() >= Position::from(id));
    cluster.until(|client| first(client).is_some());
    (id, first(cluster.client()).unwrap())
}

pub fn acknowledge(cluster: &mut Cluster, names: &[&str], cut: Cut) -> Reply {
    acknowledge_as(cluster, TENANT, names, cut)
}

pub fn acknowledge_as(cluster: &mut Cluster, tenant: &str, names: &[&str], cut: Cut) -> Reply {
    let cut_follower = &cluster.client().cut_follower;
    let (epoch, registry) =
        (cut_follower.epoch().unwrap(), cut_follower.at(cut).map_or(Position(0), |point| point.registry()));
    let (tenant, names) = (tenant.to_owned(), names.iter().map(|&name| name.to_owned()).collect());
    cluster.ask(Request::Change(Command::AcknowledgeCursor {
        tenant,
        names,
        cursor: (epoch, cut, Default::default()),
        registry,
    }))
}

fn lookup(cluster: &mut Cluster, tenant: &str, name: &str) -> Option<Query> {
    match cluster.ask(Request::Lookup { tenant: tenant.to_owned(), names: vec![name.to_owned()] }) {
        Reply::Found(mut found) => found.remove(0),
        other => panic!("{other:?}"),
    }
}

fn acked(cluster: &mut Cluster, name: &str) -> Option<Cut> {
    lookup(cluster, TENANT, name).unwrap().acked.map(|(_, cut)| cut)
}

fn facts(client: &TestClient) -> Vec<RegistryRow<'_>> {
    let rows = &client.readers.last().expect("a reader of the registry").rows;
    (0..RELATIONS).flat_map(|relation| rows.of(relation).map(move |row| RegistryRow::decode(relation, row))).collect()
}

/// What an evaluator that has read the registry would report: the seal, or the first cursor below it whose answer is unsaved.
pub fn upper(client: &TestClient) -> Cut {
    let about_queries = facts(client).into_iter().filter_map(|fact| match fact {
        RegistryRow::Query { id, about, .. } => Some((id, about)),
        _ => None,
    });
    let facts = Vec::from_iter(about_queries);
    let is_over =
        |id| facts.iter().any(|it| it.0 == id && matches!(it.1, QueryAttribute::Saved(..) | QueryAttribute::Failed(_)));
    let unsaved = facts.iter().filter_map(|&(id, about)| match about {
        QueryAttribute::Acked(_, cut) if !is_over(id) => Some(cut),
        _ => None,
    });
    unsaved.fold(seal(client).unwrap_or_default(), Cut::min)
}

fn seal(client: &TestClient) -> Option<Cut> {
    facts(client).into_iter().find_map(|fact| if let RegistryRow::Seal(cut) = fact { Some(cut) } else { None })
}

#[test]
fn a_query_is_known_by_its_registration_and_belongs_to_its_tenant() {
    let mut cluster = Cluster::small();
    assert_eq!(cluster.ask(register("a", "one")), Reply::Created(QueryId(1)));
    assert_eq!(cluster.ask(register("a", "one")), Reply::Same(QueryId(1)));
    assert_eq!(cluster.ask(register("a", "two")), Reply::Conflict);
    assert_eq!(lookup(&mut cluster, "other", "a"), None);
    assert_eq!(cluster.ask(delete("a")), Reply::Done);
    assert_eq!(cluster.ask(delete("a")), Reply::NoSuchQuery("a".to_owned()));
    assert_eq!(cluster.ask(register("a", "two")), Reply::Created(QueryId(3)));

    for (id, reason) in [(1, "of the query before"), (3, "too large"), (3, "said again")] {
        let (tenant, reason) = (TENANT.to_owned(), reason.to_owned());
        assert_eq!(cluster.ask(Request::Change(Command::Fail { tenant, id: QueryId(id), reason })), Reply::Done);
    }
    let (id, failure) = (QueryId(3), Some("too large".to_owned()));
    assert_eq!(
        lookup(&mut cluster, TENANT, "a"),
        Some(Query {
            id,
            views: vec![ViewId(3)],
            acked: None,
            failure,
            acked_behind: Default::default(),
            ended: None,
            has_parameters: false,
            verdict: None
        })
    );
    let rows = [QueryAttribute::Registered { name: "a", text: "two" }, QueryAttribute::Failed("too large")];
    cluster.until(|client| facts(client) == rows.map(|about| RegistryRow::Query { tenant: TENANT, id, about }));
}

#[test]
fn a_tenant_has_so_many_queries_at_most_and_they_are_listed_in_pages() {
    let (mut cluster, text) = (Cluster::small(), "x".repeat(100));
    let limit = Quotas::default().queries;
    let names: Vec<_> = (0..limit).map(|number| format!("q{number:05}")).collect();
    for name in &names {
        cluster.send(register(name, &text));
    }
    assert_eq!(
        cluster.ask(register("more", &text)),
        Reply::QuotaExceeded(QuotaExceeded { quota: Quota::Queries, limit })
    );

    let (mut listed, mut pages) = (Vec::<String>::new(), 0);
    loop {
        let request = Request::List { tenant: TENANT.to_owned(), after: listed.last().cloned(), bytes: 100_000 };
        let Reply::Listed { queries, more } = cluster.ask(request) else { panic!("no list") };
        listed.extend(queries.into_iter().map(|(name, _)| name));
        pages += 1;
        if !more {
            return assert!(listed == names && pages > 1);
        }
    }
}

#[test]
fn a_leader_that_has_been_deposed_unawares_answers_no_lookup() {
    let mut cluster = Cluster::small();
    let [deposed, others @ ..] = cluster.leader_first(Publisher::Registry);
    cluster.world.pause(deposed);
    others.iter().for_each(|&other| cluster.world.block(other, deposed));
    create(&mut cluster, "a");

    others.iter().for_each(|&other| cluster.world.block(other, cluster.client));
    cluster.world.restart(cluster.client);
    cluster.world.resume(deposed);
    let request_id = cluster.send(Request::Lookup { tenant: TENANT.to_owned(), names: vec!["a".to_owned()] });
    cluster.world.run_for(5 * SECOND);
    cluster.world.heal();
    assert!(matches!(cluster.reply(request_id), Reply::Found(found) if found[0].is_some()));
}

#[test]
fn a_lookup_is_answered_in_the_end_after_all_have_restarted_on_slow_disks() {
    let mut cluster = Cluster::small();
    for number in 0..12 {
        cluster.ask(register(&format!("large{number}"), &"x".repeat(1 << 20)));
    }
    create(&mut cluster, "last");
    cluster.world.set_latencies(Latencies { job: SECOND / 2..SECOND, ..Latencies::CALM });
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    assert!(lookup(&mut cluster, TENANT, "last").is_some());
}

#[test]
fn a_leader_that_is_still_replaying_answers_no_lookup() {
    let mut cluster = Cluster::small();
    // Each takes a job to replay, and together they take far longer than an election.
    for number in 0..40 {
        cluster.ask(register(&format!("large{number}"), &"x".repeat(1 << 20)));
    }
    create(&mut cluster, "last");
    cluster.world.set_latencies(Latencies { job: SECOND / 6..SECOND / 5, ..Latencies::CALM });
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    assert!(lookup(&mut cluster, TENANT, "last").is_some());
}

#[test]
fn an_acknowledgement_moves_all_its_queries_or_none_and_never_back() {
    let mut cluster = Cluster::small();
    let [(_, early), (_, late)] = ["a", "b"].map(|name| create(&mut cluster, name));
    assert_eq!(acknowledge(&mut cluster, &["a", "b"], early), Reply::Gone);
    assert_eq!(acknowledge(&mut cluster, &["a", "c"], late), Reply::NoSuchQuery("c".to_owned()));
    assert_eq!(acked(&mut cluster, "a"), None);
    assert_eq!(acknowledge(&mut cluster, &["a", "b"], late), Reply::Done);
    assert_eq!(acknowledge(&mut cluster, &["a", "b"], early), Reply::Done);
    assert_eq!(["a", "b"].map(|name| acked(&mut cluster, name)), [Some(late); 2]);
}

#[test]
fn the_floor_passes_an_acknowledged_cut_only_once_its_answer_is_saved_whole() {
    let mut cluster = Cluster::keeping(5 * SECOND);
    create(&mut cluster, "late");
    let (id, cut) = create(&mut cluster, "a");
    acknowledge(&mut cluster, &["a"], cut);

    // The cut is still above the floor, but an acknowledgement there could no longer be waited for.
    cluster.until(|client| seal(client) > Some(cut));
    assert_eq!(acknowledge(&mut cluster, &["late"], cut), Reply::Gone);
    let answer = AnswerId { tenant: TENANT.to_owned(), query: id, epoch: cluster.status().epoch, cut };
    let fetch = |offset| Request::Fetch { answer: answer.clone(), offset };
    let steps = [
        (begin(&answer, 5), Reply::Saving(0)),
        (save(&answer, 0, b"ab"), Reply::Saving(2)),
        (save(&answer, 0, b"abc"), Reply::Conflict),
        (save(&answer, 3, b"de"), Reply::Conflict),
        (fetch(0), Reply::Gone),
        (begin(&answer, 5), begun(b"ab")),
        (save(&answer, 2, b"cde"), Reply::Done),
    ];
    for (request, reply) in steps {
        cluster.world.run_for(10 * SECOND);
        assert!(cluster.status().floor <= cut);
        assert!(cluster.status().seal_is_overdue);
        assert_eq!(cluster.ask(request), reply);
    }
    cluster.until(|client| client.cut_follower.floor() > cut);
    assert!(!cluster.status().seal_is_overdue);

    // The answer outlives the entries that saved it, and every disk in turn.
    cluster.world.run_for(20 * SECOND);
    for server in cluster.servers.clone() {
        cluster.restart_on(server, None);
        cluster.settle();
    }
    cluster.with_client(TestClient::read_afresh);
    cluster.settle();
    let is_saved = |fact: &&RegistryRow| matches!(fact, RegistryRow::Query { about: QueryAttribute::Saved(..), .. });
    assert_eq!(facts(cluster.client()).iter().filter(is_saved).count(), 1);
    for (offset, piece) in [(0, "ab"), (2, "cde")] {
        assert_eq!(cluster.ask(fetch(offset)), Reply::Fetched(piece.into(), 5));
    }
    assert_eq!(acknowledge(&mut cluster, &["a"], cut), Reply::Done);

    let latest = cluster.client().cut_follower.latest().unwrap();
    acknowledge(&mut cluster, &["a"], latest);
    cluster.until(|client| facts(client).iter().filter(is_saved).count() == 0);
    assert_eq!(cluster.ask(fetch(0)), Reply::Gone);
}

#[test]
fn a_tenants_saved_answers_have_a_quota_together() {
    let mut cluster = Cluster::keeping(5 * SECOND);
    let answers = awaited(&mut cluster, &[TENANT, TENANT, TENANT, TENANT, TENANT, TENANT, "other"]);
    // Three of these answers fit. Each counts once, before any piece of it has come.
    let limit = Quotas::default().saved_answers;
    let ask = |cluster: &mut Cluster, query: usize| cluster.ask(begin(&answers[query], limit as usize / 3));
    assert!([0, 0, 1, 2].into_iter().all(|query| ask(&mut cluster, query) == Reply::Saving(0)));
    assert_eq!(ask(&mut cluster, 3), Reply::QuotaExceeded(QuotaExceeded { quota: Quota::SavedAnswers, limit }));
    assert_eq!(ask(&mut cluster, 6), Reply::Saving(0));

    let latest = cluster.client().cut_follower.latest().unwrap();
    acknowledge(&mut cluster, &["1"], latest);
    cluster.ask(delete("2"));
    assert!([4, 5].into_iter().all(|query| ask(&mut cluster, query) == Reply::Saving(0)));
    assert_eq!(acked(&mut cluster, "0"), Some(answers[0].cut));
}

#[test]
fn tenants_that_take_all_their_quotas_stay_within_the_registrys_capacity() {
    let mut cluster = Cluster::keeping(5 * SECOND);
    let tenants = Vec::from_iter((0..30).map(|tenant| tenant.to_string()));
    let answers = awaited(&mut cluster, &Vec::from_iter(tenants.iter().map(String::as_str)));
    let quota = Quotas::default().saved_answers;
    let replies = Vec::from_iter(answers.iter().map(|answer| cluster.ask(begin(answer, quota as usize))));
    let fit = (Limits::default().log_saved_answers / quota) as usize;
    assert_eq!(replies, [vec![Reply::Saving(0); fit], vec![Reply::Gone; 30 - fit]].concat());
}

#[test]
fn a_cursor_that_has_expired_holds_no_floor_and_its_query_can_be_acknowledged_again() {
    let mut cluster = Cluster::keeping(5 * SECOND);
    let answer = &awaited(&mut cluster, &[TENANT])[0];
    assert!(matches!(cluster.ask(begin(answer, 1 << 40)), Reply::QuotaExceeded(_)));
    cluster.until(|client| client.cut_follower.floor() > answer.cut);

    // The expiry outlives its entry, and a late copy of the evaluator does not undo it.
    cluster.world.run_for(20 * SECOND);
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    assert_eq!(cluster.ask(begin(answer, 0)), Reply::Done);
    cluster.with_client(TestClient::read_afresh);
    cluster.settle();
    let is_acked = |fact: &RegistryRow| {
        matches!(fact, RegistryRow::Query { about: QueryAttribute::Acked(..) | QueryAttribute::Saved(..), .. })
    };
    assert!(!facts(cluster.client()).iter().any(is_acked));
    let query = lookup(&mut cluster, TENANT, "0").unwrap();
    assert_eq!((query.acked, query.failure), (Some((answer.epoch, answer.cut)), None));

    let latest = cluster.client().cut_follower.latest().unwrap();
    assert_eq!(acknowledge(&mut cluster, &["0"], latest), Reply::Done);
    cluster.until(|client| facts(client).iter().any(is_acked) && seal(client) > Some(latest));
    assert_eq!(cluster.ask(begin(&AnswerId { cut: latest, ..answer.clone() }, 1)), Reply::Saving(0));
}

#[test]
fn a_replay_under_other_quotas_decides_as_the_leader_did() {
    let mut cluster = Cluster::small();
    let within = |name, quota| {
        let Request::Change(Command::Register(registration)) = register(name, "") else { unreachable!() };
        Request::Change(Command::RegisterWithin { registration, quota })
    };
    assert_eq!(cluster.ask(within("a", 1)), Reply::Created(QueryId(1)));
    assert!(matches!(cluster.ask(within("b", 1)), Reply::QuotaExceeded(_)));
    assert_eq!(cluster.ask(within("a", 0)), Reply::Same(QueryId(1)));
    cluster.servers.iter().for_each(|&server| cluster.world.restart(server));
    cluster.settle();
    assert_eq!(cluster.ask(register("b", "")), Reply::Created(QueryId(2)));
}

#[test]
fn a_query_that_is_deleted_or_has_failed_no_longer_holds_the_floor() {
    let mut cluster = Cluster::keeping(5 * SECOND);
    let [_, (id, cut)] = ["deleted", "failed"].map(|name| create(&mut cluster, name));
    acknowledge(&mut cluster, &["deleted", "failed"], cut);
    cluster.until(|client| seal(client) > Some(cut));
    cluster.ask(delete("deleted"));
    cluster.ask(Request::Change(Command::Fail { tenant: TENANT.to_owned(), id, reason: String::new() }));
    cluster.until(|client| client.cut_follower.floor() > cut);
}

#[test]
fn a_query_is_either_found_by_the_revision_that_removes_its_view_or_refused_after_it() {
    let mut cluster = Cluster::small();
    let catalog = StoredCatalog { tag: CatalogTag { version: 1, checksum: 0 }, ..StoredCatalog::default() };
    let change =
        CatalogChange { catalog, revision: RevisionId(1), views: Vec::new(), spares_queries_of: Some(Vec::new()) };
    let commit = || Request::Change(Command::SetCatalog(change.clone()));

    create(&mut cluster, "early");
    assert!(matches!(cluster.ask(commit()), Reply::WouldBreak(broken) if broken.count == 1));
    cluster.ask(delete("early"));
    assert_eq!([commit(), commit()].map(|commit| cluster.ask(commit)), [Reply::Done, Reply::Conflict]);
    assert_eq!(cluster.ask(register("late", "rules")), Reply::NoSuchView);
}

/// The reply to the first of some requests, all of which a leader commits. Its replies are lost, and it dies.
fn first_reply_after_a_failover(cluster: &mut Cluster, requests: Vec<Request>) -> Reply {
    // The client looks for the leader when it first needs it.
    cluster.status();
    let leader = cluster.leader(Publisher::Registry).unwrap();
    cluster.world.block(leader, cluster.client);
    let ids = Vec::from_iter(requests.into_iter().map(|request| cluster.send(request)));
    cluster.world.run_for(SECOND / 2);
    cluster.world.kill(leader);
    cluster.reply(ids[0])
}

#[test]
fn a_change_of_the_catalog_that_was_sent_twice_is_not_said_to_conflict_with_the_next() {
    let mut cluster = Cluster::small();
    let change = |version| {
        let catalog = StoredCatalog { tag: CatalogTag { version, checksum: 0 }, ..StoredCatalog::default() };
        let change = CatalogChange { catalog, revision: RevisionId(1), views: Vec::new(), spares_queries_of: None };
        Request::Change(Command::SetCatalog(change))
    };
    assert_eq!(first_reply_after_a_failover(&mut cluster, vec![change(1), change(2)]), Reply::Unknown);
    assert_eq!(cluster.ask(change(1)), Reply::Conflict);
}

#[test]
fn an_acknowledgement_that_was_sent_twice_is_not_refused_for_a_query_that_has_gone_between() {
    let mut cluster = Cluster::small();
    let [_, (id, cut)] = ["a", "b"].map(|name| create(&mut cluster, name));
    let (epoch, names) = (cluster.client().cut_follower.epoch().unwrap(), vec!["a".into(), "b".into()]);
    let ack = Request::Change(Command::AcknowledgeCursor {
        tenant: TENANT.into(),
        names,
        cursor: (epoch, cut, Default::default()),
        registry: id.into(),
    });
    assert_eq!(first_reply_after_a_failover(&mut cluster, vec![ack.clone(), delete("b")]), Reply::Unknown);
    assert_eq!(cluster.ask(ack), Reply::NoSuchQuery("b".into()));
}

/// The request, at the present version of the name `a`.
fn at_present(cluster: &mut Cluster, request: Request) -> Request {
    let Reply::Version(version) = cluster.ask(Request::Version { tenant: TENANT.into(), name: "a".into() }) else {
        panic!("no version")
    };
    Request::Change(match request {
        Request::Change(Command::Register(registration)) => {
            Command::RegisterAt { registration, version, quota: 0, memory: 0 }
        }
        Request::Change(Command::Delete { tenant, name }) => Command::DeleteAt { tenant, name, version },
        other => panic!("{other:?} has no version"),
    })
}

#[test]
fn an_attempt_that_comes_late_undoes_no_request_that_was_answered_since() {
    let cluster = &mut Cluster::small();
    let now = |cluster: &mut Cluster, request| {
        let request = at_present(cluster, request);
        cluster.ask(request)
    };
    let late = at_present(cluster, register("a", "one"));
    assert_eq!(now(cluster, delete("a")), Reply::NoSuchQuery("a".into()));
    assert_eq!(cluster.ask(late), Reply::Stale);

    let late = at_present(cluster, register("a", "one"));
    assert_eq!(cluster.ask(late.clone()), Reply::Created(QueryId(1)));
    assert_eq!(cluster.ask(late.clone()), Reply::Same(QueryId(1)));
    let late_deletion = at_present(cluster, delete("a"));
    assert_eq!(now(cluster, register("a", "one")), Reply::Same(QueryId(1)));
    assert_eq!(cluster.ask(late_deletion.clone()), Reply::Stale);

    assert_eq!(now(cluster, delete("a")), Reply::Done);
    assert_eq!(cluster.ask(late), Reply::Stale);
    assert_eq!(now(cluster, register("a", "two")), Reply::Created(QueryId(3)));
    assert_eq!(cluster.ask(late_deletion), Reply::NoSuchQuery("a".into()));
    assert_eq!(lookup(cluster, TENANT, "a").unwrap().id, QueryId(3));
}

/// Bug 396.
#[test]
fn no_evaluator_is_told_to_go_on_with_an_answer_that_is_unlike_its_own() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    let acked = awaited(&mut cluster, &[TENANT]).remove(0);
    assert_eq!(cluster.ask(begin(&acked, 4)), Reply::Saving(0));
    assert_eq!(cluster.ask(save(&acked, 0, b"ab")), Reply::Saving(2));
    assert_eq!([0, 5, 4].map(|size| cluster.ask(begin(&acked, size))), [Reply::Stale, Reply::Stale, begun(b"ab")]);

    let answer = AnswerId { cut: Cut(u64::MAX), ..acked };
    let mut first_piece = |size: u64, note: &'static str| {
        let (answer, bytes) = (answer.clone(), vec![1; size as usize / 2].into());
        let piece = GapAnswerPiece { answer, since: Cut(0), size, offset: 0, bytes, quota: 0, capacity: 0 };
        cluster.ask(Request::Change(Command::SaveWait(piece, note.into())))
    };
    assert_eq!(first_piece(4, "lacks a"), Reply::Saving(2));
    assert_eq!(first_piece(0, "lacks a"), Reply::Stale);
    assert_eq!(first_piece(4, "lacks b"), Reply::Stale);
    assert_eq!(first_piece(4, "lacks a"), begun(&[1, 1]));
}

/// An evaluator that has seen the answer there may have let the floor pass since the other copy asked for that.
#[test]
fn the_answers_of_a_wait_are_dropped_ahead_of_the_floor_only_until_the_seal_comes() {
    let mut cluster = Cluster::keeping(2 * SECOND);
    let acked = awaited(&mut cluster, &[TENANT]).remove(0);
    for (cut, unless_sealed, stays) in
        [(Cut(u64::MAX), true, false), (acked.cut, true, true), (acked.cut, false, false)]
    {
        let answer = AnswerId { cut, ..acked.clone() };
        let fetch = Request::Fetch { answer: answer.clone(), offset: 0 };
        let piece = GapAnswerPiece { answer, since: cut, size: 1, offset: 0, bytes: "x".into(), quota: 0, capacity: 0 };
        assert_eq!(cluster.ask(Request::Change(Command::SaveWait(piece, "".into()))), Reply::Done);
        cluster.ask(Request::Change(Command::DropWait { tenant: TENANT.into(), cut, unless_sealed }));
        assert_eq!(matches!(cluster.ask(fetch), Reply::Fetched(..)), stays);
    }
}

fn begun(bytes: &[u8]) -> Reply {
    Reply::Begun(cutwater_protocol::log::SavedPart::of([bytes]))
}
