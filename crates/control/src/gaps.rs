//! Decides where the gap of a failed program begins and ends, and tells the program's copies.
//!
//! Copies count their memory a little differently, so one may finish a cut at which another fails. Cuts that anybody has
//! served must stay, so a gap begins only once every copy has failed, at the latest of their cuts. Until then a failed
//! copy counts as one that is down. A silent copy is waited for only if it is known to have finished that cut.
//!
//! But it may have finished the cut without saying so. So while a copy is silent, only a failure counts that is *final*: one beyond
//! a margin, which no copy can have stayed within. The leader closes the link of any other, and that copy replays its cut with the margin.
//! The program is beyond its limits all the same, so a gap begins at the next cut. A *fence* in the lineage keeps the silent copy out of that.
//!
//! A failure that only a [lowered `ulimit`](super::ulimits) has caused is not final either, and gets a fence too. The cuts
//! before it then wait for a process that can evaluate them.
//!
//! A gap ends once any copy has evaluated a later cut from scratch, and it ends at the very cut that says so. No copy
//! passes a cut of an open gap before it has been told of that cut, so all of them end it at the same one.
//!
//! Workers are judged partition by partition. A gap of the program begins if any partition calls for that, and ends once all do.
//!
//! All of that holds for a failure that names a tenant too, and the gap is then that tenant's alone. A tenant's *delay* is no reason to stop
//! a copy for good. The others are asked to stop at that cut as well, and if one has finished it, the first replays it.
//!
//! A delay has no margin, as it is a matter of time. But no copy finishes a *heavy* cut before the log has its *permit*. So a silent copy
//! that has none has not served the cut of a delay, nor that of a runaway which has added the whole memory in one step.
//! A copy that loads or replays may not stop for a delay. So one that has not stopped after a while counts as silent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cutwater_protocol::{
    Attempt, Cut, Epoch, GapNotice, Gaps,
    report::{Cause, Failure, Notice, Report},
};
use cutwater_runtime::{Instant, Io, Link, NodeId};
use cutwater_sequencer::{Begins, Cuts};
use cutwater_topology::{Catalog, Layout, NodeKind, ProgramId, Publisher};

use super::{
    health::{FRESH, Health},
    predecessors::Predecessors,
    ulimits::{Ulimits, fence},
};

/// No notice is queued behind this many bytes that a copy has not taken.
const UNSENT_BYTES: usize = cutwater_runtime::kib(16);
/// A fence stays in the lineage for the rest of the epoch. So a program may have a burst of them, and then one in each interval.
const FENCE_BURST: u32 = 16;
const FENCE_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct GapKeeper {
    /// By then every live node has been heard.
    has_heard_all: Instant,
    /// The links on which programs report, and those of them that are owed a notice.
    links: BTreeSet<(ProgramId, Link)>,
    owed: BTreeSet<(ProgramId, Link)>,
    /// The term in which the copies were last told, that of the latest cut then, and the epoch; and the cut.
    told: Option<(u64, u64, Epoch)>,
    told_cut: Cut,
    /// What the latest reports call for.
    verdicts: BTreeMap<Subject, Verdict>,
    /// The heavy cut for which each worker has asked for a permit, and the permits of which the copies have been told.
    heavy_cuts: BTreeMap<(ProgramId, u32), (Epoch, Cut)>,
    told_permits: BTreeMap<ProgramId, BTreeMap<u32, Cut>>,
    /// The delay of which each copy is to hear with its next notice.
    delays: BTreeMap<NodeId, Failure>,
    /// Since when each link has reported a heavy delay.
    delayed_since: BTreeMap<Link, Instant>,
    /// The links of the copies that are to replay the cut at which they have failed.
    doubted: BTreeSet<Link>,
    /// When each program has its whole burst of fences again.
    refilled: BTreeMap<ProgramId, Instant>,
    pub(super) ulimits: Ulimits,
    pub(super) predecessors: Predecessors,
}

/// Whose gap it is: a program's, for one tenant or for all.
type Subject = (ProgramId, Option<Arc<str>>);

enum Verdict {
    Failed(Failure),
    /// The worker with this index has failed at a heavy cut, and a copy is silent. That counts unless the worker has a permit.
    FailedIfUnpermitted(Failure, u32),
    /// It has failed at a cut that may have been served.
    Fenced {
        failure: Failure,
        is_starved: bool,
    },
    /// A trial of this cut has succeeded, with so much work.
    Evaluable(Epoch, Cut, u64),
}

impl GapKeeper {
    pub(super) fn new(now: Instant) -> Self {
        let (links, owed, told, told_cut, verdicts, delays, doubted, refilled, ulimits) = Default::default();
        GapKeeper {
            has_heard_all: now + FRESH,
            links,
            owed,
            told,
            told_cut,
            verdicts,
            heavy_cuts: BTreeMap::new(),
            told_permits: BTreeMap::new(),
            delays,
            delayed_since: BTreeMap::new(),
            doubted,
            refilled,
            ulimits,
            predecessors: Predecessors::default(),
        }
    }

    /// A report has come on a link, and is in `health`.
    pub(super) fn on_report(&mut self, now: Instant, link: Link, catalog: &Catalog, health: &Health) {
        let layout = &catalog.layout;
        let Some(program) = program_of(layout, link) else { return };
        if self.links.insert((program, link)) {
            self.owed.insert((program, link));
        }
        let last = health.last_report(now, link.peer);
        let worker = (program, layout.node(link.peer).kind.partition().index);
        if let Some((&Report { progress: Some(progress), process_memory, .. }, _)) = last {
            self.ulimits.on_progress(worker, process_memory.unwrap_or(u64::MAX), progress);
        }
        let Some((report, _)) = last else { return };
        if report.is_failure_heavy && report.failure.as_ref().is_some_and(|it| it.cause == Cause::Delay) {
            self.delayed_since.entry(link).or_insert(now);
        } else {
            self.delayed_since.remove(&link);
        }
        if let Some(heavy_cut) = report.heavy_cut {
            let latest = self.heavy_cuts.entry(worker).or_insert(heavy_cut);
            *latest = heavy_cut.max(*latest);
            self.owed.insert((program, link));
        }
        let tenants = report.evaluable_tenants.keys().cloned().map(Some);
        for tenant in tenants.chain(report.evaluable.map(|_| None)) {
            let evaluable = |copy| {
                let (report, _) = health.last_report(now, copy)?;
                let for_all = report.evaluable.map(|(epoch, cut)| (epoch, cut, 0));
                tenant.as_ref().map_or(for_all, |tenant| report.evaluable_tenants.get(tenant).copied())
            };
            let latest = |worker| copies_of(layout, worker).into_iter().filter_map(evaluable).max();
            let trials = Vec::from_iter(layout.group(link.peer).into_iter().map(latest));
            if let Some(&Some((epoch, cut, _))) = trials.iter().min() {
                let work = trials.iter().flatten().map(|&(.., work)| work).max().unwrap_or(0);
                self.verdicts.insert((program, tenant), Verdict::Evaluable(epoch, cut, work));
            }
        }
        if report.failure.is_some()
            && let Some(verdict) = self.judge(now, (program, link), report, catalog, health)
        {
            self.verdicts.insert((program, verdict.failure().and_then(|it| it.tenant.clone())), verdict);
        }
    }

    /// A copy has stopped for a tenant. No other may now defer its work.
    fn on_delay(
        &mut self,
        now: Instant,
        (program, link): (ProgramId, Link),
        delay: &Failure,
        copies: &[NodeId],
        health: &Health,
    ) {
        for (copy, (report, _)) in copies.iter().filter_map(|&copy| Some((copy, health.last_report(now, copy)?))) {
            if report.progress.is_some_and(|it| (it.epoch, it.cut) >= (delay.epoch, delay.cut)) {
                self.doubted.extend((delay.cause == Cause::Delay).then_some(link));
            } else if report.failure.is_none() {
                self.delays.insert(copy, delay.clone());
                self.owed.extend(self.links.iter().filter(|&&(of, open)| of == program && open.peer == copy));
            }
        }
    }

    /// What follows from the report of a copy that has failed.
    fn judge(
        &mut self,
        now: Instant,
        (program, link): (ProgramId, Link),
        report: &Report,
        catalog: &Catalog,
        health: &Health,
    ) -> Option<Verdict> {
        let copies = copies_of(&catalog.layout, link.peer);
        if let Some(delay) = report.failure.as_ref().filter(|failure| failure.tenant.is_some()) {
            self.on_delay(now, (program, link), delay, &copies, health);
        }
        if now < self.has_heard_all && copies.iter().any(|&copy| health.last_report(now, copy).is_none()) {
            return None;
        }
        let is_overdue = self.delayed_since.get(&link).is_some_and(|&since| now - since >= FRESH);
        let failure = failure_of_all(now, &copies, health, is_overdue)?;
        let worker = (program, catalog.layout.node(link.peer).kind.partition().index);
        // A revision waits for the version that it replaces, or for its gap. That is the way on if a `ulimit` cannot be raised.
        let is_superseded = catalog.is_superseded(program);
        let is_starved = !is_superseded && self.ulimits.is_starved(now, (worker, &failure), catalog, health)?;
        let has_predecessor =
            |copy| self.predecessors.may_have_had(now, (copy, (failure.epoch, failure.cut)), catalog, health);
        if catalog.span(program).is_staged
            || !is_starved && is_unserved(now, &copies, &failure, health, has_predecessor)
        {
            return Some(Verdict::Failed(failure));
        }
        if !is_starved && report.is_failure_heavy && report.failure.as_ref().is_some_and(|it| it.cut == failure.cut) {
            return Some(Verdict::FailedIfUnpermitted(failure, worker.1));
        }
        self.doubted.extend((!report.is_failure_final).then_some(link));
        let may_fence =
            !is_superseded && self.refilled.get(&program).is_none_or(|&at| at < now + FENCE_BURST * FENCE_INTERVAL);
        (may_fence && failure.cause != Cause::Delay && (is_starved || !report.is_failure_final))
            .then_some(Verdict::Fenced { failure, is_starved })
    }

    pub(super) fn on_closed(&mut self, link: Link) {
        self.links.retain(|&(_, open)| open != link);
        self.owed.retain(|&(_, open)| open != link);
        self.delayed_since.remove(&link);
    }

    /// At any replica but the leader. Reports come again, so it need not keep what follows from them.
    pub(super) fn follow(&mut self) {
        self.verdicts.clear();
        self.heavy_cuts.clear();
        self.doubted.clear();
        self.predecessors = Predecessors::default();
    }

    /// At the leader: tells each copy once, and at every cut while its program has gaps.
    ///
    /// A copy that starts may get past the cut at which it had failed. So it is told nothing while a gap may be about to begin: while
    /// there is a verdict, or a cut `is_proposed`.
    pub(super) fn lead(
        &mut self,
        io: &mut dyn Io,
        term: u64,
        epoch: Epoch,
        (cuts, catalog): (&Cuts, &Catalog),
        is_proposed: bool,
    ) {
        self.review_permits(epoch, cuts, &catalog.layout);
        for link in std::mem::take(&mut self.doubted) {
            io.close(link);
            self.on_closed(link);
        }
        let now = Some((term, cuts.entry.term, epoch));
        if std::mem::replace(&mut self.told, now) != now {
            self.owed.clone_from(&self.links);
        }
        let told_cut = std::mem::replace(&mut self.told_cut, cuts.cut);
        if told_cut != cuts.cut && !(cuts.failed.is_empty() && cuts.failed_tenants.is_empty()) {
            let is_news = |gaps: &Gaps| gaps.is_open() || gaps.next_bound(told_cut).is_some();
            let has_news = |program| {
                cuts.failed.contains_key(&program) || cuts.tenants_of(program).any(|(_, it)| is_news(&it.gaps))
            };
            self.owed.extend(self.links.iter().filter(|&&(program, _)| has_news(program)));
        }
        self.owed.retain(|&(program, link)| {
            let may_fail =
                is_proposed || self.verdicts.iter().any(|(subject, it)| subject.0 == program && it.failure().is_some());
            let waits = may_fail || io.unsent(link) >= UNSENT_BYTES;
            if !waits {
                let notice =
                    GapNotice { delay: self.delays.remove(&link.peer), ..notice(program, epoch, cuts, catalog) };
                io.send(link, &Notice::Gaps(notice.into()));
            }
            waits
        });
        self.delays.retain(|&copy, _| self.owed.iter().any(|(_, link)| link.peer == copy));
        self.verdicts.retain(|&(program, ref tenant), verdict| {
            let gaps = match tenant {
                Some(tenant) => cuts.stream_gaps(program).tenants.remove(tenant).unwrap_or_default(),
                None => cuts.gaps(program),
            };
            // A staged program that fails has its revision refused instead.
            if verdict.failure().is_some_and(|failure| catalog.span(program).is_staged && !cuts.excuses(failure)) {
                return false;
            }
            match *verdict {
                // A copy that has failed below the floor starts again from the floor.
                Verdict::Failed(ref failure) | Verdict::FailedIfUnpermitted(ref failure, _) => {
                    failure.epoch == epoch && failure.cut >= cuts.floor && !gaps.contains(failure.cut)
                }
                Verdict::Fenced { ref failure, .. } => {
                    failure.epoch == epoch
                        && failure.cut >= cuts.floor
                        && !gaps.contains(failure.cut)
                        && !gaps.is_open()
                }
                Verdict::Evaluable(of, cut, _) => {
                    let mut own = cuts.tenants_of(program).filter(|(name, _)| Some(*name) == tenant.as_ref());
                    of == epoch && gaps.first_outside(cut).is_none() && own.all(|(_, it)| cut >= it.attempt.failed_at)
                }
            }
        });
    }

    /// Tells the copies of new permits, and has them replay a cut that a silent copy may have finished in spite of their delay.
    fn review_permits(&mut self, epoch: Epoch, cuts: &Cuts, layout: &Layout) {
        self.heavy_cuts.retain(|&(program, worker), &mut (of, cut)| {
            of == epoch && cut <= cuts.cut && !cuts.is_permitted(program, worker, cut)
        });
        if self.told_permits != cuts.permits {
            let is_news = |program| self.told_permits.get(program) != cuts.permits.get(program);
            self.owed.extend(self.links.iter().filter(|(program, _)| is_news(program)));
            self.told_permits.clone_from(&cuts.permits);
        }
        self.verdicts.retain(|&(program, _), verdict| match *verdict {
            Verdict::FailedIfUnpermitted(ref failure, worker) if cuts.is_permitted(program, worker, failure.cut) => {
                let is_copy = |link: &Link| {
                    program_of(layout, *link) == Some(program)
                        && layout.node(link.peer).kind.partition().index == worker
                };
                self.doubted.extend(self.links.iter().map(|&(_, link)| link).filter(is_copy));
                false
            }
            _ => true,
        });
    }

    /// At the leader: ends the open gaps of versions that are gone, which have no copies to do so.
    pub(super) fn forget_removed(&mut self, epoch: Epoch, cuts: &Cuts, catalog: &Catalog) {
        let removed = cuts.failures().filter(|&(program, _)| catalog.has_dropped(program));
        self.verdicts.extend(removed.map(|(program, _)| ((program, None), Verdict::Evaluable(epoch, cuts.cut, 0))));
        for &program in cuts.failed_tenants.keys().filter(|&&program| catalog.has_dropped(program)) {
            let open = cuts.tenants_of(program).filter(|(_, it)| it.gaps.is_open());
            self.verdicts.extend(
                open.map(|(tenant, _)| ((program, Some(tenant.clone())), Verdict::Evaluable(epoch, cuts.cut, 0))),
            );
        }
    }

    /// At the leader: takes no tenant back into a version that is being replaced, while one that stays lacks it. It would wait again at once.
    pub(super) fn keep_tenants_out(&mut self, cuts: &Cuts, is_being_replaced: impl Fn(ProgramId) -> bool) {
        let waits_after = |tenant: &Arc<str>| {
            let mut staying = cuts.failed_tenants.iter().filter(|&(&program, _)| !is_being_replaced(program));
            staying.any(|(_, tenants)| tenants.get(tenant).is_some_and(|it| it.gaps.is_open()))
        };
        self.verdicts.retain(|(program, tenant), verdict| {
            verdict.failure().is_some() || !is_being_replaced(*program) || !tenant.as_ref().is_some_and(waits_after)
        });
    }

    pub(super) fn owes_notices(&self) -> bool {
        !self.owed.is_empty()
    }

    /// Whether a gap is to begin or to end, or a permit to be logged.
    pub(super) fn has_verdict(&self) -> bool {
        !(self.verdicts.is_empty() && self.heavy_cuts.is_empty())
    }

    /// What the next cut is to say of that.
    pub(super) fn take_verdict(&mut self, io: &mut dyn Io) -> Begins {
        if let Some(((program, worker), (_, cut))) = self.heavy_cuts.pop_first() {
            return Begins::Permit(program, worker, cut);
        }
        match self.verdicts.pop_first() {
            Some(((program, _), Verdict::Failed(failure) | Verdict::FailedIfUnpermitted(failure, _))) => {
                Begins::Failure(program, failure)
            }
            Some(((program, _), Verdict::Fenced { failure, is_starved })) => {
                self.refilled.retain(|_, at| *at > io.now());
                let at = self.refilled.entry(program).or_insert(io.now());
                *at = *at + FENCE_INTERVAL;
                Begins::Fence(program, failure, fence(program, is_starved, io.random() as u32))
            }
            Some(((program, None), Verdict::Evaluable(..))) => Begins::Recovery(program),
            Some(((program, Some(tenant)), Verdict::Evaluable(.., work))) => {
                Begins::TenantRecovery(program, tenant, work)
            }
            None => Begins::Nothing,
        }
    }
}

impl Verdict {
    fn failure(&self) -> Option<&Failure> {
        if let Verdict::Failed(failure) | Verdict::FailedIfUnpermitted(failure, _) | Verdict::Fenced { failure, .. } =
            self
        {
            Some(failure)
        } else {
            None
        }
    }
}

fn notice(program: ProgramId, epoch: Epoch, cuts: &Cuts, catalog: &Catalog) -> GapNotice {
    let elsewhere = cuts.failed_tenants.values().filter(|_| catalog.span(program).is_staged).flat_map(BTreeMap::keys);
    let own = cuts.tenants_of(program).map(|(tenant, it)| (tenant.clone(), it.attempt));
    let layout = &catalog.layout;
    let workers =
        layout.copies(Publisher::Program(program)).into_iter().map(|it| layout.node(it).kind.partition().index);
    GapNotice {
        epoch,
        cut: cuts.cut,
        floor: cuts.floor,
        gaps: cuts.stream_gaps(program),
        attempts: elsewhere.map(|tenant| (tenant.clone(), Attempt::default())).chain(own).collect(),
        delay: None,
        permits: workers.filter_map(|worker| Some((worker, cuts.permit(program, worker)?))).collect(),
        permits_from: cuts.permits_from(),
        last_before_13: cuts.last_before_13(),
        lineage: cuts.lineage.clone(),
    }
}

fn program_of(layout: &Layout, link: Link) -> Option<ProgramId> {
    if let NodeKind::Program { program, .. } = layout.nodes.get(&link.peer)?.kind { Some(program) } else { None }
}

/// The nodes that evaluate what this one does, and itself.
fn copies_of(layout: &Layout, node: NodeId) -> Vec<NodeId> {
    let NodeKind::Program { program, partition, .. } = layout.node(node).kind else { return vec![node] };
    let all = layout.copies(Publisher::Program(program)).into_iter();
    all.filter(|&other| layout.node(other).kind.partition() == partition).collect()
}

/// The latest failure among some copies, unless one of them has finished its cut, or may yet. Once it `is_overdue`, none is waited for.
fn failure_of_all(now: Instant, copies: &[NodeId], health: &Health, is_overdue: bool) -> Option<Failure> {
    let reports = || copies.iter().filter_map(|&node| health.last_report(now, node));
    let failures = reports().filter_map(|(report, _)| report.failure.clone());
    let latest = failures.max_by_key(|it| (it.epoch, it.cut, it.memory))?;
    let has_finished = |report: &Report| {
        report.progress.is_some_and(|progress| (progress.epoch, progress.cut) >= (latest.epoch, latest.cut))
    };
    let is_awaited = |report: &Report, is_fresh| is_fresh && !is_overdue || has_finished(report);
    reports().all(|(report, is_fresh)| report.failure.is_some() || !is_awaited(report, is_fresh)).then_some(latest)
}

/// Whether nobody can have served the cut of a failure that has stopped all copies: each is heard to say so, or for one it is final.
/// A [predecessor](super::predecessors) that may have had the cut counts as a silent copy.
fn is_unserved(
    now: Instant,
    copies: &[NodeId],
    failure: &Failure,
    health: &Health,
    has_predecessor: impl Fn(NodeId) -> bool,
) -> bool {
    let failed = |node| {
        let (report, is_fresh) = health.last_report(now, node)?;
        Some((report, report.failure.as_ref().filter(|own| is_fresh && own.epoch == failure.epoch)?))
    };
    let is_beyond_margin =
        |&node: &_| failed(node).is_some_and(|(report, own)| report.is_failure_final && own.cut == failure.cut);
    copies.iter().all(|&node| failed(node).is_some() && !has_predecessor(node)) || copies.iter().any(is_beyond_margin)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cutwater_protocol::report::Progress;
    use cutwater_runtime::{Incarnation, Service};
    use cutwater_topology::{Definition, Network, Placement};

    use super::*;

    const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };

    fn at(cut: u64) -> Report {
        Report { progress: Some(Progress { epoch: EPOCH, cut: Cut(cut), needs: Cut(cut) }), ..Report::default() }
    }

    fn failed_at(cut: u64) -> Report {
        let failure = Failure {
            tenant: None,
            others: [].into(),
            epoch: EPOCH,
            cut: Cut(cut),
            relation: String::new(),
            cause: Cause::Memory { bytes: 0 },
            memory: 0,
        };
        Report { failure: Some(failure), ..at(cut - 1) }
    }

    /// Where a gap begins if one copy has failed at cut 10, and the other said this so long ago.
    fn begins(other: Report, age: Duration) -> Option<u64> {
        let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
        let layout = Layout::plan(&Network::check(&definition).unwrap(), &Placement::default()).unwrap();
        let (mut health, now) = (Health::new(&layout), Instant::START + age);
        let copies = layout.copies(Publisher::Program(ProgramId(0)));
        health.on_report(Instant::START, copies[0], other, Duration::ZERO);
        health.on_report(now, copies[1], failed_at(10), Duration::ZERO);
        failure_of_all(now, &copies, &health, false).map(|failure| failure.cut.0)
    }

    #[test]
    fn no_gap_begins_while_another_copy_may_finish_the_cut() {
        for other in [Report::default(), at(9), at(10), at(50)] {
            assert_eq!(begins(other, Duration::ZERO), None);
        }
    }

    #[test]
    fn a_gap_begins_where_the_copy_that_came_furthest_has_failed() {
        assert_eq!([5, 10, 50].map(|cut| begins(failed_at(cut), Duration::ZERO)), [Some(10), Some(10), Some(50)]);
    }

    #[test]
    fn a_gap_ends_only_at_a_cut_that_every_partition_can_evaluate() {
        let toml = "programs.p = { rules = 'p.dl', workers = 2 }";
        let network = Network::check(&Definition::new(toml, [("p.dl", ".decl r(x: number) .output r")])).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let workers = layout.group(layout.copies(Publisher::Program(ProgramId(0)))[0]);
        let (mut keeper, mut health) = (GapKeeper::new(Instant::START), Health::new(&layout));
        let catalog = Catalog::first(network, layout);
        let ends = [(workers[0], 20), (workers[1], 15)].map(|(peer, cut)| {
            let report = Report { evaluable: Some((EPOCH, Cut(cut))), ..at(cut) };
            health.on_report(Instant::START, peer, report, Duration::ZERO);
            let link = Link { serial: 0, peer, service: Service::Report, dialed: false };
            keeper.on_report(Instant::START, link, &catalog, &health);
            let Verdict::Evaluable(_, end, _) = keeper.verdicts.values().next()? else { panic!("nothing has failed") };
            Some(end.0)
        });
        assert_eq!(ends, [None, Some(15)]);
    }

    #[test]
    fn while_a_copy_is_silent_only_a_final_failure_shows_that_its_cut_was_not_served() {
        let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
        let layout = Layout::plan(&Network::check(&definition).unwrap(), &Placement::default()).unwrap();
        let (mut health, now) = (Health::new(&layout), Instant::START + FRESH);
        let copies = layout.copies(Publisher::Program(ProgramId(0)));
        health.on_report(Instant::START, copies[0], at(9), Duration::ZERO);
        let is_sure = [false, true].map(|is_failure_final| {
            health.on_report(now, copies[1], Report { is_failure_final, ..failed_at(10) }, Duration::ZERO);
            is_unserved(now, &copies, &failed_at(10).failure.unwrap(), &health, |_| false)
        });
        assert_eq!(is_sure, [false, true]);
    }

    #[test]
    fn the_failure_of_a_copy_that_has_moved_does_not_count_though_the_catalog_lacks_the_move() {
        let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
        let layout = Layout::plan(&Network::check(&definition).unwrap(), &Placement::default()).unwrap();
        let (mut health, copies) = (Health::new(&layout), layout.copies(Publisher::Program(ProgramId(0))));
        health.on_report(Instant::START, copies[0], Report { incarnation: Incarnation(1), ..at(1) }, Duration::ZERO);
        health.on_report(Instant::START, copies[0], at(4), Duration::ZERO);
        let begins = [1, 60].map(|seconds| {
            let now = Instant::START + Duration::from_secs(seconds);
            health.on_report(now, copies[0], failed_at(5), Duration::ZERO);
            health.on_report(now, copies[1], failed_at(10), Duration::ZERO);
            failure_of_all(now, &copies, &health, false).map(|failure| failure.cut.0)
        });
        assert_eq!(begins, [None, Some(10)]);
    }

    /// Bug 398.
    #[test]
    fn a_copy_that_runs_on_after_its_move_may_have_served_the_cut_at_which_all_others_have_failed() {
        let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
        let network = Network::check(&definition).unwrap();
        let mut layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (copies, logs) = (layout.copies(Publisher::Program(ProgramId(0))), layout.copies(Publisher::Cuts));
        layout.nodes.get_mut(&copies[0]).unwrap().incarnation = Incarnation(1);
        let (mut keeper, mut health) = (GapKeeper::new(Instant::START), Health::new(&layout));
        let catalog = Catalog::first(network, layout).next();
        // There is a cut in each second. One log server hears of the move only at cut 600.
        let is_sure = [(1, 1), (500, 490), (600, 590), (700, 600), (800, 601)].map(|(latest, failed)| {
            let now = Instant::START + Duration::from_secs(latest);
            for (id, node) in catalog.layout.iter() {
                let report = if copies.contains(&id) { failed_at(failed) } else { Report::default() };
                let catalog = u64::from(id != logs[0] || latest >= 600);
                health.on_report(now, id, Report { catalog, incarnation: node.incarnation, ..report }, Duration::ZERO);
            }
            keeper.predecessors.review(now, (EPOCH, Cut(latest)), &catalog, &health);
            let link = Link { serial: 0, peer: copies[1], service: Service::Report, dialed: false };
            let verdict = keeper.judge(now, (ProgramId(0), link), &failed_at(failed), &catalog, &health);
            matches!(verdict.expect("a gap begins, there or at a fence"), Verdict::Failed(_))
        });
        assert_eq!(is_sure, [false, false, false, false, true]);
    }

    /// Bug 448.
    #[test]
    fn a_copy_that_does_not_stop_for_a_heavy_delay_comes_to_count_as_silent() {
        let begins = |other: Report, is_failure_heavy| {
            let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r")]);
            let network = Network::check(&definition).unwrap();
            let layout = Layout::plan(&network, &Placement::default()).unwrap();
            let (mut health, copies) = (Health::new(&layout), layout.copies(Publisher::Program(ProgramId(0))));
            let (mut keeper, catalog) = (GapKeeper::new(Instant::START), Catalog::first(network, layout));
            let failure =
                failed_at(10).failure.map(|it| Failure { tenant: Some("t".into()), cause: Cause::Delay, ..it });
            let link = Link { serial: 0, peer: copies[1], service: Service::Report, dialed: false };
            [Instant::START, Instant::START + FRESH].map(|now| {
                health.on_report(now, copies[0], other.clone(), Duration::ZERO);
                let delayed = Report { failure: failure.clone(), is_failure_heavy, ..at(9) };
                health.on_report(now, copies[1], delayed, Duration::ZERO);
                keeper.on_report(now, link, &catalog, &health);
                keeper.verdicts.values().next().map(|it| matches!(it, Verdict::FailedIfUnpermitted(..)))
            })
        };
        assert_eq!(begins(Report::default(), true), [None, Some(true)]);
        assert_eq!(begins(Report::default(), false), [None, None]);
        assert_eq!(begins(at(10), true), [None, None]);
    }

    #[test]
    fn a_silent_copy_is_waited_for_only_if_it_has_finished_the_cut() {
        assert_eq!([at(9), at(10)].map(|other| begins(other, FRESH)), [Some(10), None]);
    }
}
