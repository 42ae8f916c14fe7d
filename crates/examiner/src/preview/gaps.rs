//! What a preview does about programs that have failed at its cut.
//!
//! A query that would still wait for one gets no diff. One that would go on gets a merged diff from its last answer, which
//! is that of the cut before it began to wait. Once the streams have dropped that cut, the answer is the one that the registry has
//! saved there. If it had no room for that, the whole new answer is counted. Above the floor, only a tenant's gap can hide that cut's
//! rows. A query whose answer has not been saved there is then undecided.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use cutwater_log_client::{
    Download,
    registry::{self, QueryAttribute, RegistryRow},
};
use cutwater_protocol::{
    Cut, Gaps, QueryId,
    examine::Failure,
    log::{self, AnswerId, RegisteredQuery},
};
use cutwater_rows::{Changes, Sign};
use cutwater_topology::{Catalog, Network, Outage, Output, ProgramId, Publisher, Revision, Shard, ViewId};

use crate::task::{Cluster, Wanted};

/// What the cut log knows of failed programs.
pub(super) struct Failed {
    /// Those that have failed at the cut and are yet to be mended, each with the first cut of its gap.
    pub open: BTreeMap<ProgramId, Cut>,
    /// Their gaps and those of all others, as far as they end above the floor.
    gaps: BTreeMap<ProgramId, Gaps>,
    pub floor: Cut,
}

/// The queries that are answered before a revision or after it, each list by tenant.
#[derive(Default)]
pub(super) struct Groups {
    /// Those that do not wait at present.
    pub current: Vec<RegisteredQuery>,
    /// Those among them that would begin to.
    pub leaving: BTreeSet<QueryId>,
    /// Those that would go on, by the last cut before they began to wait.
    pub resuming: BTreeMap<Cut, Vec<RegisteredQuery>>,
}

impl Failed {
    pub async fn fetch(cluster: &Cluster) -> Failed {
        let Some(log::Reply::Status(status)) = cluster.call(vec![log::Request::Status]).await.pop() else {
            unreachable!("the reply to a request for the status")
        };
        let starts = status.failures.iter().map(|(&program, (failure, _))| (program, failure.cut));
        let open = starts.filter(|(id, cut)| *cut <= cluster.at.cut && cluster.network.programs.contains_key(id));
        Failed { open: open.collect(), gaps: status.gaps, floor: status.floor }
    }

    /// Takes over the starts of gaps that have moved back since, and returns whether any has. While a copy is silent, a gap first
    /// begins at a later cut than the one that fails.
    pub async fn move_back(&mut self, cluster: &Cluster) -> bool {
        if self.open.is_empty() {
            return false;
        }
        let mut earlier = Failed::fetch(cluster).await.open;
        earlier.retain(|program, start| self.open.get(program).is_some_and(|known| *start < *known));
        self.open.extend(&earlier);
        earlier.iter().for_each(|(&program, &start)| self.gaps.entry(program).or_default().insert((start, None)));
        !earlier.is_empty()
    }

    pub fn has(&self, program: ProgramId) -> bool {
        self.open.contains_key(&program)
    }

    /// Sorts queries by what the failures mean for them. Each is left with the views that it reads, as it does not wait for one that
    /// it only names.
    pub fn group(
        &self,
        (cluster, catalog): (&Cluster, &Catalog),
        (next, after): (&Network, &Outage),
        queries: Vec<RegisteredQuery>,
    ) -> Groups {
        let present = &*cluster.network;
        let before = present.outage(|program| self.has(program));
        let revisions = catalog.revisions.iter().rev().filter(|it| it.number <= cluster.at.revision);
        let past =
            Vec::from_iter(revisions.map(|it| (it, it.network.outage(|program| self.gaps.contains_key(&program)))));
        let mut groups = Groups::default();
        for mut query in queries {
            let waits = |query: &RegisteredQuery| {
                [(present, &before), (next, after)].map(|(network, outage)| !behind(query, network, outage).is_empty())
            };
            if waits(&query) != [false; 2]
                && let Ok((_, read)) = present.compile_query(&query.text, query.tenant == Shard::OPERATOR)
            {
                query.known.views = read;
            }
            match waits(&query) {
                [false, will_wait] => {
                    groups.leaving.extend(will_wait.then_some(query.known.id));
                    groups.current.push(query);
                }
                [true, false] => groups.resuming.entry(self.last_cut(&query, cluster, &past)).or_default().push(query),
                [true, true] => {}
            }
        }
        groups
    }

    /// The cut after which a query has been in gaps without a break. Some may have ended since. A revision may have put it behind one
    /// that had begun before, or moved it from one to another. `past` has the latest revision first.
    fn last_cut(&self, query: &RegisteredQuery, cluster: &Cluster, past: &[(&Revision, Outage)]) -> Cut {
        let mut last = cluster.at.cut;
        for (revision, outage) in past {
            let programs = behind(query, &revision.network, outage).into_iter();
            let gaps = programs.fold(Gaps::default(), |all, program| all.union(&self.gaps[&program]));
            let outside = gaps.last_outside(last);
            match revision.in_force_at.filter(|&since| since > (cluster.at.epoch, outside)) {
                Some((_, since)) => last = since.previous(),
                None => return outside,
            }
        }
        last
    }
}

/// The programs of an outage that a query depends on in a network.
fn behind(query: &RegisteredQuery, network: &Network, outage: &Outage) -> BTreeSet<ProgramId> {
    let views = query.known.views.iter().filter_map(|view| network.views.get(view));
    outage.behind(views.flat_map(|view| &view.from))
}

/// Takes out of a group those that were registered after its `last` cut. They have never had an answer.
///
/// `None` if the registry has dropped that cut. The views' rows there must then not be used, though their streams may still have them.
pub(super) async fn take_unanswered(
    cluster: &Cluster,
    group: &mut Vec<RegisteredQuery>,
    last: Cut,
) -> Result<Option<Vec<RegisteredQuery>>, Failure> {
    let all = Wanted { output: Output { publisher: Publisher::Registry, relation: registry::QUERY }, having: None };
    let rows = match cluster.load_at([all], last).await {
        Err(Failure::Gone | Failure::InGap) => return Ok(None),
        rows => rows?,
    };
    let mut younger = BTreeSet::from_iter(group.iter().map(|query| query.known.id));
    for (_, row) in rows[&all].iter() {
        if let RegistryRow::Query { id, .. } = RegistryRow::decode(registry::QUERY, row) {
            younger.remove(&id);
        }
    }
    Ok(Some(group.extract_if(.., |query| younger.contains(&query.known.id)).collect()))
}

/// The latest gap answers of these queries among some cuts. Where two gaps overlap, a query's is from before the first.
pub(super) async fn answers_at(
    cluster: &Cluster,
    queries: &[RegisteredQuery],
    cuts: RangeInclusive<Cut>,
) -> BTreeMap<QueryId, Changes> {
    let saved = Wanted { output: Output { publisher: Publisher::Registry, relation: registry::SAVED }, having: None };
    let mut latest = BTreeMap::new();
    for (_, row) in cluster.load([saved]).await[&saved].iter() {
        if let RegistryRow::Query { id, about: QueryAttribute::GapAnswer { epoch, cut, .. }, .. } =
            RegistryRow::decode(registry::SAVED, row)
            && epoch == cluster.at.epoch
            && cuts.contains(&cut)
        {
            latest.entry(id).and_modify(|it| *it = cut.max(*it)).or_insert(cut);
        }
    }
    let mut answers = BTreeMap::new();
    for query in queries {
        let Some(&cut) = latest.get(&query.known.id) else { continue };
        let id = AnswerId { tenant: query.tenant.clone(), query: query.known.id, epoch: cluster.at.epoch, cut };
        answers.extend(fetch(cluster, id).await.map(|answer| (query.known.id, answer)));
    }
    answers
}

/// The rows of a saved answer, unless it has been dropped meanwhile. Any deletes before them only say who is behind.
async fn fetch(cluster: &Cluster, answer: AnswerId) -> Option<Changes> {
    let mut download = Download::default();
    loop {
        let request = download.request(answer.clone());
        let log::Reply::Fetched(piece, size) = cluster.call(vec![request]).await.pop()? else { return None };
        if let Some(bytes) = download.push(&piece, size) {
            return Some(Changes::from_bytes(bytes.into()).iter().filter(|&(sign, _)| sign == Sign::Insert).collect());
        }
    }
}

/// The rows that some views had at an earlier cut, if they are still known.
pub(super) async fn rows_at(
    (cluster, catalog): (&Cluster, &Catalog),
    views: &BTreeSet<ViewId>,
    cut: Cut,
) -> Result<Option<BTreeMap<ViewId, Vec<Changes>>>, Failure> {
    let mut revisions = catalog.revisions.iter().rev();
    let then = revisions.find(|it| it.number == 1 || it.in_force_at.is_some_and(|at| at <= (cluster.at.epoch, cut)));
    let Some(then) = then.map(|it| &it.network).filter(|it| views.iter().all(|view| it.views.contains_key(view)))
    else {
        return Ok(None);
    };
    let wanted = |view: &ViewId| then.views[view].from.iter().map(|&output| Wanted { output, having: None });
    match cluster.load_at(Vec::from_iter(views.iter().flat_map(wanted)), cut).await {
        Ok(rows) => {
            let fit = |id, wanted: Wanted| then.fit(wanted.output, then.views[id].columns.len(), &rows[&wanted]);
            Ok(Some(views.iter().map(|id| (*id, wanted(id).map(|it| fit(id, it)).collect())).collect()))
        }
        Err(Failure::Gone | Failure::InGap) => Ok(None),
        Err(other) => Err(other),
    }
}
