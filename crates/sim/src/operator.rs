//! An operator, who applies revisions and rolls them back whatever state the cluster is in.
//!
//! It stages a network as the gateway's HTTP handler does, but by the catalog of any host, however stale. Some of its
//! revisions have too little time to catch up, or would break queries, or run away, and are discarded.

use std::{rc::Rc, sync::Arc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_gateway::{Reply, Request};
use cutwater_protocol::catalog::CatalogChange;
use cutwater_topology::{Catalog, Network, Outcome, RevisionId, StageError, StageOptions};
use fastrand::Rng;

use crate::{
    cluster::Cluster,
    random_network::RandomNetwork,
    scenario::{fail_on_timeout, random_duration},
    transport::{code, retry},
};

/// The longest pause between two applies.
const PAUSE: Duration = Duration::from_secs(10);
/// The longest of the timeouts that may run out.
const SHORT_TIMEOUT: Duration = Duration::from_secs(20);
/// No run lasts so long.
const PATIENT: StageOptions =
    StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::from_secs(3600) };
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Operator<'a> {
    pub(crate) cluster: &'a Cluster,
    pub(crate) rng: Rng,
}

impl Operator<'_> {
    /// Applies one revision after another, until it is dropped. It waits for none.
    pub(crate) async fn run(mut self) {
        loop {
            self.cluster.sleep(random_duration(&mut self.rng, PAUSE)).await;
            self.revise().await;
        }
    }

    /// Tries to stage a random change, or a rollback.
    pub(crate) async fn revise(&mut self) {
        let catalog = self.rng.choice(self.cluster.catalogs()).expect("a host");
        let rolls_back = self.rng.u8(..4) == 0;
        let next = match catalog.previous_definition().filter(|_| rolls_back) {
            Some(previous) => self.cluster.history().revisions.spec_of(previous),
            None => Rc::new(self.present(&catalog).revised(&mut self.rng)),
        };
        let timeout =
            if self.rng.u8(..3) == 0 { random_duration(&mut self.rng, SHORT_TIMEOUT) } else { PATIENT.timeout };
        let options = StageOptions { breaks_queries: self.rng.u8(..3) > 0, drops_facts: true, timeout };
        self.stage(&catalog, next, options).await;
    }

    /// In a cluster in which all is healed, applies a change that nothing can refuse, and waits until it is in force.
    pub(crate) async fn apply(&mut self, change: impl Fn(&mut RandomNetwork)) {
        loop {
            let catalog = settle(self.cluster).await;
            let mut next = RandomNetwork::clone(&self.present(&catalog));
            change(&mut next);
            if let Some(id) = self.stage(&catalog, Rc::new(next), PATIENT).await {
                let applied = || self.cluster.catalogs()[0].outcome(id);
                let outcome = self.cluster.wait(Duration::MAX, applied).await;
                assert!(matches!(outcome, Some(Outcome::InForce { .. })), "a sound revision ends as {outcome:?}");
                settle(self.cluster).await;
                return;
            }
            self.cluster.sleep(POLL_INTERVAL).await;
        }
    }

    fn present(&self, catalog: &Catalog) -> Rc<RandomNetwork> {
        self.cluster.history().revisions.spec_of(&catalog.network().definition)
    }

    /// Gives the revision's id, if it is known to have been staged.
    pub(crate) async fn stage(
        &mut self,
        catalog: &Catalog,
        spec: Rc<RandomNetwork>,
        options: StageOptions,
    ) -> Option<RevisionId> {
        let network = Network::check(&spec.definition()).unwrap_or_else(|errors| panic!("{errors}"));
        let Reply::Tip(tip) = retry(self.cluster, &mut self.rng, Request::Tip).await.0 else { panic!("no tip") };
        let next = match catalog.stage(&network, (tip.epoch, tip.cut), options) {
            Err(StageError::Busy(_)) => return None,
            Err(StageError::Incompatible { .. }) if spec.added < self.present(catalog).added => return None,
            staged => staged.expect("a network that fits"),
        };
        tracing::info!(
            "{:?} catalog {} is to stage, with {options:?}:\n{}",
            self.cluster.now(),
            next.version,
            spec.manifest()
        );
        self.cluster.history().revisions.propose(spec);
        let request = Request::SetCatalog(CatalogChange::guarded(&next, &next));
        match retry(self.cluster, &mut self.rng, request).await.0 {
            Reply::Done => Some(RevisionId(next.version)),
            Reply::CatalogIsStale => None,
            reply if code(&reply) == Some(ErrorCode::BreaksQueries) && !options.breaks_queries => None,
            reply => panic!("a revision is answered with {reply:?}"),
        }
    }
}

/// Waits until no revision is on its way, and every host has the same catalog. Gives that.
pub(crate) async fn settle(cluster: &Cluster) -> Arc<Catalog> {
    fail_on_timeout(cluster, "a revision neither comes into force nor is discarded");
    let settled = || {
        let catalog = cluster.catalog();
        let is_everywhere = cluster.catalogs().iter().all(|other| other.version == catalog.version);
        let is_decided = catalog.all_revisions().all(|revision| catalog.outcome(revision.id).is_some());
        (is_everywhere && is_decided).then_some(catalog)
    };
    cluster.wait(Duration::MAX, settled).await.expect("no deadline")
}
