//! Backpressure: the sources that feed an overloaded program or shard are throttled to the rate that it works off.
//!
//! A copy is *overloaded* once its lag has kept growing. If it is its unit's best, the unit's sources share what it has lately worked off:
//! less while its backlog is longer than the aim, and more while it is shorter. The shares are max-min fair by bytes, so a source
//! that writes little is left alone. So is one that only meets the overload further downstream. A copy that has caught up throttles
//! nothing: what it has lately worked off then says how much was written, and not how much it could do.
//!
//! None of this is stored. Each replica of the cut log works it out from the reports, and the leader's word goes to the sources' servers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use cutwater_log_client::CutVector;
use cutwater_protocol::{
    Cut,
    log::{TRANSACTION_BYTES, Throttles},
    report::Report,
};
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Catalog, NodeKind, Output, ProgramId, Publisher, SourceId};

use crate::health::{FRESH, Health};

/// A copy with no more lag than this keeps up.
const KEEPING_UP: Duration = Duration::from_millis(250);
/// A copy is overloaded once it has come to a later cut so many times with more lag than ever since it last kept up,
/// and each time with at least `LAG_LIMIT`. One large cut, however long it takes, counts once. A storm loses ground for some seconds,
/// in which so few bytes are worked off that every source would be throttled. Only some of the lag need be
/// its own: on a machine that is short of CPU, each hop adds a little, and often waits for the one before.
const PEAKS: u32 = 4;
const LAG_LIMIT: Duration = Duration::from_secs(2);
/// It stays so until it has kept up for this long. Meanwhile any lag throttles its sources again.
const CALM: Duration = Duration::from_secs(4);
/// Such lag is enough by itself for so long after one of its sources was throttled. The copy may have been silent meanwhile, or this
/// replica of the cut log may have started since.
const RELAPSE: Duration = Duration::from_secs(15);
/// The backlog that keeps it busy between two reports, in the time that it takes to work off.
const AIM: Duration = Duration::from_secs(1);
/// About how long it takes to come back to that. It is well above the time from a report to its effect, or the rate would swing.
const HORIZON: Duration = Duration::from_secs(3);
/// Rates are of at least this time, and of as much more as it took to work off a write.
const WINDOW: Duration = Duration::from_secs(3);
const MAX_SAMPLES: usize = 16;
/// No source waits longer than this for a transaction of its usual size.
const LONGEST_INTERVAL: Duration = Duration::from_secs(60);

/// How far a copy has come, in the positions of the cuts.
pub struct Standing {
    /// At the last cut that it has dealt with.
    pub reached: Arc<CutVector>,
    /// At the cut that it is working on.
    pub in_hand: Arc<CutVector>,
    /// At the latest cut.
    pub latest: Arc<CutVector>,
}

#[derive(Default)]
pub(super) struct Overloads {
    /// Of the copies that do not keep up, or have lately been overloaded.
    backlogs: BTreeMap<NodeId, Backlog>,
    /// The size of each source's recent transactions.
    sizes: BTreeMap<SourceId, u64>,
    /// The sources that any view depends on, which are those of each shard.
    viewed: Vec<SourceId>,
    /// When each source was last throttled, if that was lately, and how.
    throttled: BTreeMap<SourceId, (Instant, u64)>,
}

/// How the lag of a copy has developed since it last kept up.
struct Backlog {
    /// Never empty.
    samples: VecDeque<Sample>,
    /// Those of its sources' transactions, as of the last sample. Later ones are of writes that no sample has.
    sizes: BTreeMap<SourceId, u64>,
    /// The last cut that it was seen to come to, and when.
    advanced: (Cut, Instant),
    /// When it last did not keep up.
    behind: Instant,
    /// The most lag with which it has come to a cut, and how often that has risen beyond the limit.
    peak: (Duration, u32),
    /// Whether it has been seen behind an input.
    is_own: bool,
    is_waiting: bool,
    is_overloaded: bool,
}

struct Sample {
    at: Instant,
    lag: Duration,
    standing: Standing,
}

impl Overloads {
    pub(super) fn reconfigure(&mut self, catalog: &Catalog) {
        self.backlogs.retain(|node, _| catalog.layout.nodes.contains_key(node));
        let views = catalog.network().views.values();
        self.viewed = BTreeSet::from_iter(views.flat_map(|view| view.sources.iter().copied())).into_iter().collect();
    }

    /// These are in force, on the word of whichever replica leads.
    pub(super) fn on_throttles(&mut self, now: Instant, throttles: &Throttles) {
        self.throttled.retain(|_, (at, _)| now - *at < RELAPSE);
        self.throttled.extend(throttles.iter().map(|(&source, &rate)| (source, (now, rate))));
    }

    /// Takes a report from a node that lags by so much. `standing` is asked for only if that matters.
    pub(super) fn on_report(
        &mut self,
        (now, catalog): (Instant, &Catalog),
        (node, report): (NodeId, &Report),
        lag: Duration,
        standing: impl FnOnce(Cut) -> Option<Standing>,
    ) {
        self.sizes.extend(report.sources.iter().map(|(source, report)| (*source, report.transaction_bytes)));
        let is_calm = |backlog: &Backlog| !backlog.is_overloaded || now - backlog.behind >= CALM;
        let earlier =
            self.backlogs.remove(&node).filter(|it| now - it.last().at < FRESH && !(lag <= KEEPING_UP && is_calm(it)));
        let sources = self.sources(catalog, node);
        let Some(progress) = report.progress.filter(|_| !sources.is_empty() && (lag > KEEPING_UP || earlier.is_some()))
        else {
            return;
        };
        let Some(standing) = standing(progress.cut) else { return };
        let mut backlog = earlier.unwrap_or_else(|| Backlog::new(now));
        backlog.is_waiting = report.waiting_for.is_some();
        let was_throttled = |source| self.throttled.get(source).is_some_and(|&(at, _)| now - at < RELAPSE);
        backlog.is_overloaded |= lag >= LAG_LIMIT && !backlog.is_waiting && sources.iter().any(was_throttled);
        backlog.sizes = sources.iter().filter_map(|&source| Some((source, *self.sizes.get(&source)?))).collect();
        backlog.extend(progress.cut, Sample { at: now, lag, standing }, sources);
        self.backlogs.insert(node, backlog);
    }

    /// What follows from the units whose best copies are overloaded. One that is silent, or held up by a silent input, never is.
    pub(super) fn throttles(&self, now: Instant, catalog: &Catalog, health: &Health) -> Throttles {
        let mut throttles = Throttles::new();
        if !self.backlogs.values().any(|backlog| backlog.is_overloaded) {
            return throttles;
        }
        let backlogs = health.best_copies(now).filter_map(|node| Some((node, self.backlogs.get(&node)?)));
        let overloaded = Vec::from_iter(backlogs.filter(|(_, backlog)| backlog.holds_back(now)));
        for &(node, backlog) in &overloaded {
            let upstream = upstream_of(catalog, node);
            let explains = |&(other, theirs): &(NodeId, &Backlog)| {
                matches!(catalog.layout.node(other).kind, NodeKind::Program { program, .. } if upstream.contains(&program))
                    && (backlog.is_waiting || backlog.last().lag <= theirs.last().lag + AIM)
            };
            if !overloaded.iter().any(explains) {
                let sources = self.sources(catalog, node);
                // A copy that has just taken over may be long at one cut.
                let as_before = || sources.iter().filter_map(|&it| Some((it, self.throttled.get(&it)?.1))).collect();
                for (source, rate) in backlog.shares(sources).unwrap_or_else(as_before) {
                    let least = throttles.entry(source).or_insert(rate);
                    *least = rate.min(*least);
                }
            }
        }
        throttles
    }

    fn sources<'a>(&'a self, catalog: &'a Catalog, node: NodeId) -> &'a [SourceId] {
        match catalog.layout.nodes.get(&node).map(|node| &node.kind) {
            Some(NodeKind::Program { program, .. }) => catalog.program(*program).map_or(&[], |it| &it.sources),
            Some(NodeKind::Query { .. }) => &self.viewed,
            _ => &[],
        }
    }
}

impl Backlog {
    fn new(now: Instant) -> Self {
        let (samples, sizes, peak, is_own, is_waiting, is_overloaded) = Default::default();
        Backlog { samples, sizes, advanced: (Cut(0), now), behind: now, peak, is_own, is_waiting, is_overloaded }
    }

    fn last(&self) -> &Sample {
        self.samples.back().expect("never empty")
    }

    fn extend(&mut self, cut: Cut, sample: Sample, sources: &[SourceId]) {
        self.is_own |= !self.is_waiting;
        if sample.lag > KEEPING_UP {
            self.behind = sample.at;
        }
        if cut != self.advanced.0 {
            self.advanced = (cut, sample.at);
            let is_peak = sample.lag > self.peak.0 && sample.lag >= LAG_LIMIT;
            self.peak = (sample.lag.max(self.peak.0), self.peak.1 + u32::from(is_peak));
            self.is_overloaded |= self.is_own && self.peak.1 >= PEAKS && sample.lag >= LAG_LIMIT;
        }
        let suffices = |first: &Sample| {
            let (before, after) = (&first.standing.reached, &sample.standing.reached);
            sample.at - first.at >= WINDOW && sources.iter().any(|&it| before.position(it) < after.position(it))
        };
        while self.samples.get(1).is_some_and(suffices) {
            self.samples.pop_front();
        }
        if self.samples.len() == MAX_SAMPLES {
            self.samples.remove(1);
        }
        self.samples.push_back(sample);
    }

    fn holds_back(&self, now: Instant) -> bool {
        self.is_overloaded && self.last().lag > KEEPING_UP && (now - self.advanced.1 < FRESH || !self.is_waiting)
    }

    /// The sources that come near their shares, each with the bytes that it may write in a second. `None` if it has yet to work any off.
    fn shares(&self, sources: &[SourceId]) -> Option<Vec<(SourceId, u64)>> {
        let size = |source| (TRANSACTION_BYTES + self.sizes.get(&source).unwrap_or(&0)) as f64;
        let bytes = |source, from: &CutVector, to: &CutVector| {
            to.position(source).0.saturating_sub(from.position(source).0) as f64 * size(source)
        };
        let total = |from, to| sources.iter().map(|&source| bytes(source, from, to)).sum::<f64>();
        let (first, Sample { at, standing: last, .. }) = (&self.samples[0], self.last());
        let (done, window) = (total(&first.standing.reached, &last.reached), *at - first.at);
        if done == 0.0 || window.is_zero() {
            return None;
        }
        let worked_off = done / window.as_secs_f64();
        let backlog_seconds = total(&last.in_hand, &last.latest) / worked_off;
        let allowed = worked_off * (AIM + HORIZON).as_secs_f64() / (backlog_seconds + HORIZON.as_secs_f64());
        let demand = |source| bytes(source, &first.standing.reached, &last.latest) / (window + first.lag).as_secs_f64();
        let mut demands = Vec::from_iter(sources.iter().map(|&it| (it, demand(it))).filter(|&(_, rate)| rate > 0.0));
        demands.sort_by(|one, other| one.1.total_cmp(&other.1));
        let (share, greatest) = (fair_share(allowed, &demands), demands.last().map_or(0.0, |&(_, rate)| rate));
        let rate = |source| share.max(size(source) / LONGEST_INTERVAL.as_secs_f64()).ceil() as u64;
        let near = demands.into_iter().filter(|&(_, rate)| 2.0 * rate >= share.min(greatest));
        Some(near.map(|(source, _)| (source, rate(source))).collect())
    }
}

/// The most that any of some rising demands gets of a total, if the small ones are met in full. The last gets all that is left.
fn fair_share(mut total: f64, demands: &[(SourceId, f64)]) -> f64 {
    for (met, &(_, demand)) in demands.iter().enumerate() {
        let others = demands.len() - met - 1;
        if others == 0 || demand * (others + 1) as f64 >= total {
            return total / (others + 1) as f64;
        }
        total -= demand;
    }
    total
}

/// The programs that a program or an evaluator reads, through any path.
fn upstream_of(catalog: &Catalog, node: NodeId) -> BTreeSet<ProgramId> {
    let inputs = |program| catalog.program(program).into_iter().flat_map(|it| &it.inputs).flat_map(|(_, from)| from);
    let mut unvisited: Vec<&Output> = match catalog.layout.node(node).kind {
        NodeKind::Program { program, .. } => inputs(program).collect(),
        _ => catalog.network().views.values().flat_map(|view| &view.from).collect(),
    };
    let mut upstream = BTreeSet::new();
    while let Some(output) = unvisited.pop() {
        if let Publisher::Program(program) = output.publisher
            && upstream.insert(program)
        {
            unvisited.extend(inputs(program));
        }
    }
    upstream
}

#[cfg(test)]
mod tests;
