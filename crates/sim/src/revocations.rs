//! A tenant's tokens are revoked while one gateway hears of no catalog, and is perhaps paused.
//!
//! From the first cut that requires the revocation, the revoked token must get nothing there and change nothing, though the gateway
//! cannot tell by any clock. Once the catalog comes, that token is told why, and a good one has noticed no more than a delay.

use std::{sync::Arc, time::Duration};

use cutwater_api::{ErrorCode, Grant, Subject};
use cutwater_gateway::{Examine, Issuer, Reply, Request, Token, WatchStart};
use cutwater_protocol::{Cut, catalog::CatalogChange, examine::Question, log::Transaction};
use cutwater_rows::{ChangesBuilder, Sign};
use cutwater_runtime::{NodeId, simulated::World};
use cutwater_topology::{Catalog, Placement, Publisher, SourceId};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    random_network::{RandomNetwork, View},
    restarts::{ask, watch},
    scenario::{fail_on_timeout, random_duration},
    transport::{Exchange, SimulatedGateway, code, is_inconclusive},
};

const QUERY: &str = ".decl answer(a: symbol) .output answer answer(a) :- v0(_, a, _).";
const MOMENT: Duration = Duration::from_millis(300);
/// Longer than a gateway waits for its catalog.
const LONG: Duration = Duration::from_secs(12);

struct Story<'a> {
    cluster: &'a Cluster,
    /// The gateway that takes the revocation, and the one that misses it.
    informed: NodeId,
    outdated: NodeId,
}

impl<'a> Story<'a> {
    /// `ada` and `bob` each have the query `q`.
    fn tell(seed: u64, story: impl AsyncFn(&Story<'_>)) {
        let views = vec![View { from: vec![(0, 0)], public: true }];
        let spec = RandomNetwork { sources: 1, views, ..RandomNetwork::default() };
        let placement = Placement { gateways: Some(2), ..Placement::default() };
        let cluster = &Cluster::new(World::new(seed), spec, &placement, Duration::from_secs(600));
        let [informed, outdated] = cluster.gateways()[..] else { panic!("two gateways") };
        fail_on_timeout(cluster, "the story does not end");
        cluster.block_on(async {
            for tenant in ["ada", "bob"] {
                ask(cluster, Request::register(&cluster.network, tenant.into(), "q".into(), QUERY.into()).unwrap())
                    .await;
            }
            story(&Story { cluster, informed, outdated }).await;
        });
    }

    /// Sends a request to the outdated gateway, with a token of the first generation.
    fn send(&self, tenant: &str, request: Request) -> Exchange<'a> {
        let grant = Grant::new(Subject::Tenant(tenant.into()), None, 0.0, std::time::UNIX_EPOCH);
        let token = Token { grant: Grant { generation: Some(0), ..grant }, issuer: Issuer::Secret };
        Exchange::with_token(self.cluster, self.outdated, request, Some(token.into()))
    }

    /// A stream at the outdated gateway that has had its snapshot.
    async fn follow(&self, tenant: &str) -> Exchange<'a> {
        loop {
            let stream = self.send(tenant, watch(tenant, WatchStart::Snapshot { at_least: Vec::new() }));
            if let Some(Reply::Opened(_)) = stream.next(Duration::MAX).await {
                assert!(matches!(stream.next(Duration::MAX).await, Some(Reply::Piece(..))));
                return stream;
            }
            self.cluster.sleep(MOMENT).await;
        }
    }

    /// What the informed gateway answers.
    async fn ask(&self, request: Request) -> Reply {
        loop {
            match Exchange::at(self.cluster, self.informed, request.clone()).next(Duration::MAX).await {
                Some(reply) if !is_inconclusive(&reply) => return reply,
                _ => self.cluster.sleep(MOMENT).await,
            }
        }
    }

    /// Revokes the tokens of `ada`, as the HTTP handler does.
    async fn revoke(&self) -> Arc<Catalog> {
        let Reply::Time(now) = self.ask(Request::Time).await else { panic!("no time") };
        let catalog =
            Arc::new(self.cluster.catalog().revoke("tenant:ada", Issuer::Secret.revoked_at(now, None)).unwrap());
        assert_eq!(self.ask(Request::SetCatalog(CatalogChange::to(&catalog))).await, Reply::Done);
        self.inform(self.informed, &catalog);
        while self.ask(Request::RequiredCatalog).await != Reply::CatalogVersion(catalog.version) {
            self.cluster.sleep(Duration::from_millis(1)).await;
        }
        catalog
    }

    fn inform(&self, gateway: NodeId, catalog: &Arc<Catalog>) {
        self.cluster.world().with(gateway, |role: &mut SimulatedGateway, io| catalog.configure(role, io)).unwrap();
    }

    async fn write(&self) {
        let mut rows = ChangesBuilder::default();
        rows.push_values(Sign::Insert, ["a".into(), "later".into(), "row".into()]);
        let batch = Transaction { inserts: vec![(0, rows.finish())], ..Transaction::default() }.into();
        assert!(matches!(self.ask(Request::Write { source: SourceId(0), batch }).await, Reply::Written(..)));
    }

    /// A tenant's requests of each kind, all at once.
    fn try_all(&self, tenant: &str) -> Vec<Exchange<'a>> {
        let Request::Watch(answer) = watch(tenant, WatchStart::Answer { at_least: Vec::new() }) else { unreachable!() };
        let requests = [
            Request::Watch(cutwater_gateway::Watch { stale_ok: true, ..answer.clone() }),
            Request::Watch(answer),
            Request::List { tenant: tenant.into(), after: None, bytes: 1000 },
            Request::register(&self.cluster.network, tenant.into(), "new".into(), QUERY.into()).unwrap(),
            Request::Examine(Examine {
                asker: tenant.into(),
                question: Question::Ask(QUERY.into()),
                cursor: None,
                at_least: Vec::new(),
            }),
            Request::ConfirmCatalog,
        ];
        requests.map(|request| self.send(tenant, request)).into()
    }

    async fn queries_of(&self, tenant: &str) -> Vec<String> {
        match self.ask(Request::List { tenant: tenant.into(), after: None, bytes: 1000 }).await {
            Reply::Listed { queries, .. } => queries.into_iter().map(|(name, _)| name).collect(),
            other => panic!("{other:?} is no list"),
        }
    }
}

#[test]
fn a_revoked_token_gets_nothing_at_a_gateway_that_lacks_the_revocation() {
    for seed in 0..24 {
        Story::tell(seed, async |story| {
            let (cluster, mut rng) = (story.cluster, Rng::with_seed(seed));
            let stream = story.follow("ada").await;
            let is_paused = rng.bool();
            if is_paused {
                cluster.world().pause(story.outdated);
            }
            let catalog = story.revoke().await;
            if rng.bool() {
                cluster.world().restart(cluster.replicas(Publisher::Cuts)[rng.usize(..3)]);
            }
            story.write().await;
            cluster.sleep(MOMENT).await;
            let mut attempts = story.try_all("ada");
            attempts.push(story.send("ada", Request::Delete { tenant: "ada".into(), name: "q".into(), version: None }));
            if is_paused {
                cluster.world().resume(story.outdated);
            }
            cluster.sleep(MOMENT).await;
            attempts.push(story.send("ada", Request::Cuts { from: Cut(0), limit: usize::MAX }));
            cluster.sleep(random_duration(&mut rng, LONG)).await;
            if rng.bool() {
                story.inform(story.outdated, &catalog);
            }
            for attempt in attempts.iter().chain([&stream]) {
                let reply = attempt.next(cluster.now() + LONG).await.expect("a revoked token's request does not end");
                let is_refused = is_inconclusive(&reply) || code(&reply) == Some(ErrorCode::TokenExpired);
                assert!(is_refused, "seed {seed}: a revoked token gets {reply:?}");
            }
            assert_eq!(story.queries_of("ada").await, ["q"], "seed {seed}: a revoked token has changed the queries");
        });
    }
}

#[test]
fn once_the_catalog_comes_a_revoked_token_is_told_so_and_another_is_served() {
    Story::tell(0, async |story| {
        let streams = [story.follow("ada").await, story.follow("bob").await];
        let catalog = story.revoke().await;
        story.write().await;
        let [mut void, mut good] = ["ada", "bob"].map(|tenant| story.try_all(tenant));
        story.cluster.sleep(MOMENT).await;
        story.inform(story.outdated, &catalog);
        let [of_ada, of_bob] = streams;
        void.push(of_ada);
        good.push(of_bob);
        for (void, good) in void.iter().zip(&good) {
            assert_eq!(code(&void.next(Duration::MAX).await.unwrap()), Some(ErrorCode::TokenExpired));
            let reply = good.next(Duration::MAX).await.unwrap();
            assert!(!matches!(reply, Reply::Refused(_) | Reply::Interrupted), "a good token gets {reply:?}");
        }
        assert_eq!([story.queries_of("ada").await, story.queries_of("bob").await], [vec!["q"], vec!["new", "q"]]);
    });
}

#[test]
fn a_stream_whose_gateway_hears_no_cuts_is_not_told_of_a_later_deletion() {
    Story::tell(0, async |story| {
        let stream = story.follow("ada").await;
        story
            .cluster
            .replicas(Publisher::Cuts)
            .into_iter()
            .for_each(|log| story.cluster.world().block(log, story.outdated));
        story.revoke().await;
        story.ask(Request::Delete { tenant: "ada".into(), name: "q".into(), version: None }).await;
        assert_eq!(stream.next(Duration::MAX).await, Some(Reply::Interrupted));
    });
}
