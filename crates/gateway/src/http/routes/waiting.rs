//! What `/v1/status` says of log servers that wait.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::{
    ErrorCode,
    status::{Health, Status},
};
use cutwater_protocol::Waiting;
use cutwater_runtime::NodeId;
use cutwater_topology::{Layout, NodeKind, Publisher};

use crate::{Refusal, Reply, Request, http::AppState};

/// Of the log servers that wait for others, and of those that are out of reach.
const MAX_SERVERS_QUOTED: usize = 12;
/// A server that cannot write ends, and no gateway learns why.
const IF_THE_HOST_RUNS: &str = "Where such a host is running, read its log first, as its disk may be full or failing";

/// The log servers that this gateway reaches, each with what it waits for.
pub(super) struct Waits(BTreeMap<NodeId, Option<Waiting>>);

impl Waits {
    pub(super) async fn ask(app: &AppState) -> Result<Waits, Refusal> {
        match app.role.call(Request::Waiting).await {
            Reply::Waiting(said) => Ok(Waits(said)),
            other => Err(other.into_refusal()),
        }
    }

    /// What those of the servers that are `chosen` have for the operator, each text once.
    pub(super) fn for_operator(&self, chosen: impl Fn(NodeId) -> bool) -> Vec<String> {
        let said = self.0.iter().filter(|&(&id, _)| chosen(id)).filter_map(|(_, waiting)| waiting.as_ref());
        let halted = BTreeSet::from_iter(said.filter(|waiting| matches!(waiting, Waiting::ForOperator(_))));
        halted.into_iter().map(|waiting| waiting.text().to_owned()).collect()
    }

    /// Who waits for whom, and who is out of reach. It is a refusal, as another gateway may reach those.
    pub(super) fn for_servers(&self, layout: &Layout) -> Option<Refusal> {
        let said = self.0.values().flatten().take(MAX_SERVERS_QUOTED).map(|waiting| waiting.text().to_owned());
        let servers = layout.iter().filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. }));
        let silent = servers.filter(|(id, _)| !self.0.contains_key(id)).take(MAX_SERVERS_QUOTED);
        let whys =
            Vec::from_iter(said.chain(silent.map(|(_, it)| format!("{} on {} does not answer", it.name, it.host))));
        let advice = Waiting::FOR_SERVERS_ADVICE;
        let detail = format!("this gateway hears no cuts: {}. {IF_THE_HOST_RUNS}. {advice}", whys.join("; "));
        (!whys.is_empty()).then(|| Refusal::new(ErrorCode::Unavailable, detail))
    }

    /// Adds them to the status of a cluster whose cuts go on.
    pub(super) fn add_to(&self, status: &mut Status, layout: &Layout) {
        let (mut unwell, mut absent) = (BTreeSet::new(), BTreeSet::new());
        // The cut log has just answered. If most of its servers have not, this gateway is the slow one.
        let of_cuts = layout.copies(Publisher::Cuts);
        let is_prompt = of_cuts.iter().filter(|id| self.0.contains_key(id)).count() > of_cuts.len() / 2;
        for (id, node) in layout.nodes.keys().zip(&mut status.nodes).filter(|(_, it)| it.health != Health::Healthy) {
            unwell.insert(id);
            node.why = self.0.get(id).and_then(Option::as_ref).map(|waiting| waiting.text().to_owned());
            // A new leader of the cut log has heard no reports yet, so silence alone proves nothing.
            if node.why.is_some() || is_prompt && !self.0.contains_key(id) {
                absent.insert(&node.name);
            }
        }
        for source in &mut status.sources {
            source.lacks_quorum = source.nodes.iter().filter(|it| absent.contains(it)).count() > source.nodes.len() / 2;
        }
        let sets = layout.families().into_iter().map(|family| family.copies.concat());
        let stopped = sets.filter(|set| set.iter().filter(|id| unwell.contains(id)).count() > set.len() / 2);
        let stopped = BTreeSet::from_iter(stopped.flatten());
        status.waiting = self.for_operator(|id| stopped.contains(&id));
    }
}
