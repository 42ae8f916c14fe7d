//! The backlog: rows that have been ingested, and that some tenant has yet to apply.
//!
//! Each tenant has a queue for each view that has rows of it. A public view is stored once for all tenants, and a change
//! of it schedules only the tenants that read a changed key. It has one queue, of the cuts that some reader has yet to
//! pass. Only the last few of those are versions in memory: a tenant that lags restores the others from the queue.
//!
//! A queue holds only whole cuts, and all of them up to its view's upper.

mod interests;
mod partition;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use cutwater_protocol::{Cut, StreamGaps};
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, Io, Job};
use cutwater_tenant::{Pin, PublicView};
use cutwater_topology::{Correction, Limits, ViewId};
use foldhash::HashMap;

pub(crate) use self::{
    interests::Interests,
    partition::{Owner, Partition, partition_by_tenant},
};
use crate::{
    spool::{Spool, SpoolReader},
    tenant_id::TenantId,
};

/// Identifies the queue of one tenant's rows of one view.
pub(crate) type QueueKey = (TenantId, ViewId);

/// The owner of the queues of public views.
const EVERYONE: TenantId = TenantId(u64::MAX);
/// The changes of a public view's recent versions come to `Limits::spool_bytes` divided by this, as a short row takes
/// many times its size there.
const RECENT_SHARE: usize = 4;

/// One of the streams that an evaluator reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Upstream {
    Registry,
    View(ViewId),
}

pub(crate) struct Backlog {
    pub(crate) spool: Spool<QueueKey>,
    /// Whether it is of the operator's evaluator, which follows only the views that are read.
    pub(crate) is_operators: bool,
    /// The registry's upper: the last cut ingested.
    pub(crate) registry: Cut,
    /// The last cut that may have been taken before the evaluator started. Until the cut log has said, any may.
    pub(crate) replayed: Cut,
    /// The last cut that a format before 10 has taken, if any. Until the cut log has said, it is the greatest.
    pub(crate) last_earlier: Option<Cut>,
    /// The same for a format before 11.
    pub(crate) last_before_11: Option<Cut>,
    /// The same for a format before 13.
    pub(crate) last_before_13: Option<Cut>,
    /// A tenant before this cut is too slow to hold the floor.
    pub(crate) released: Cut,
    /// The cut to which the floor is about to rise, or has risen.
    pub(crate) sealed: Cut,
    /// The upper of each view that is followed; `None` until its snapshot.
    pub(crate) views: HashMap<ViewId, Option<Cut>>,
    /// The gaps of each view that has any which a tenant has yet to pass.
    pub(crate) gaps: BTreeMap<ViewId, StreamGaps>,
    /// For the operator, those within the cuts that a late start has passed over.
    pub(crate) passed_gaps: BTreeMap<ViewId, StreamGaps>,
    pub(crate) public_views: BTreeMap<ViewId, PublicBacklog>,
    pub(crate) interests: Interests,
    recent_bytes: usize,
    compaction: Option<Job<()>>,
}

/// A public view, with the versions that tenants may still read.
#[derive(Default)]
pub(crate) struct PublicBacklog {
    pub(crate) rows: PublicView,
    /// The cuts that changed it, each with the size of its changes.
    changed: BTreeMap<Cut, usize>,
    /// The tenants that pay for an index of it, by the number of its rows that they can afford.
    pub(crate) payers: BTreeSet<(usize, TenantId)>,
}

impl Backlog {
    /// Each correction, after the last cut that was served without it. The earliest comes first.
    pub(crate) fn changes_of_meaning(&self) -> [(Option<Cut>, Correction); 3] {
        [
            (self.last_earlier, Correction::NegatedRange),
            (self.last_before_11, Correction::CountedRange),
            (self.last_before_13, Correction::Expressions),
        ]
    }

    pub(crate) fn new(disk: Arc<dyn Disk>, limits: Limits) -> Self {
        Backlog {
            spool: Spool::new(disk, "backlog", limits),
            is_operators: false,
            registry: Cut(0),
            replayed: Cut(u64::MAX),
            last_earlier: Some(Cut(u64::MAX)),
            last_before_11: Some(Cut(u64::MAX)),
            last_before_13: Some(Cut(u64::MAX)),
            released: Cut(0),
            sealed: Cut(0),
            views: HashMap::default(),
            gaps: BTreeMap::new(),
            passed_gaps: BTreeMap::new(),
            public_views: BTreeMap::new(),
            interests: Interests::default(),
            recent_bytes: limits.spool_bytes / RECENT_SHARE,
            compaction: None,
        }
    }

    /// Adds a view, whose snapshot is yet to come.
    pub(crate) fn add_view(&mut self, view: ViewId, public: bool) {
        self.views.insert(view, None);
        if public {
            self.public_views.insert(view, PublicBacklog::default());
        }
    }

    /// Forgets a view whose rows were all in one queue.
    pub(crate) fn remove_view(&mut self, queue @ (_, view): QueueKey) {
        self.spool.remove(queue);
        self.views.remove(&view);
        self.gaps.remove(&view);
    }

    /// The last cut ingested of a view.
    pub(crate) fn upper(&self, view: ViewId) -> Option<Cut> {
        self.views.get(&view).copied().flatten()
    }

    /// The stream that is furthest behind, with its upper.
    pub(crate) fn slowest(&self) -> (Option<Cut>, Upstream) {
        let views = self.views.iter().map(|(&view, &upper)| (upper, Upstream::View(view)));
        views.fold((Some(self.registry), Upstream::Registry), Ord::min)
    }

    /// Queues the rows that a public view has gained and lost at a cut.
    pub(crate) fn publish(&mut self, view: ViewId, cut: Cut, flips: Vec<Changes>) {
        let changed = &mut self.public_views.get_mut(&view).expect("a public view").changed;
        for flips in flips {
            *changed.entry(cut).or_default() += flips.size();
            self.spool.push((EVERYONE, view), cut, flips);
        }
    }

    /// What a task needs to read a public view at any cut from one through another.
    pub(crate) fn replay(&self, view: ViewId, from: Cut, through: Cut) -> (Pin, SpoolReader) {
        let pin = self.public_views[&view].rows.pin(from.0);
        let flips = self.spool.reader((EVERYONE, view), Cut(pin.version()).next(), through);
        (pin, flips)
    }

    /// The cut with which a public view's changes from `from` on come to about this size, if they do.
    pub(crate) fn public_cut_at_size(&self, view: ViewId, from: Cut, bytes: usize) -> Option<Cut> {
        self.spool.cut_at_plain_size((EVERYONE, view), from, bytes)
    }

    /// Forgets the gaps up to a cut that every tenant has reached, and what no reader of each public view needs.
    /// `needed` gives the cuts at which those stand. The versions are freed in the background.
    pub(crate) fn compact(&mut self, io: &mut dyn Io, passed: Cut, needed: impl Fn(ViewId) -> Vec<Cut>) {
        self.gaps.retain(|_, gaps| {
            gaps.forget_through(passed);
            !gaps.is_empty()
        });
        for (&view, public) in &mut self.public_views {
            let recent = public.last_cut_beyond(self.recent_bytes).unwrap_or_default();
            let oldest = Cut(public.rows.retain(needed(view).into_iter().map(|cut| cut.0), recent.0));
            public.changed.extract_if(..=oldest, |_, _| true).for_each(drop);
            self.spool.drop_through((EVERYONE, view), oldest);
        }
        if self.compaction.as_mut().is_none_or(|job| job.finished().is_some()) {
            let views = self.public_views.values().map(|public| &public.rows).filter(|rows| rows.has_garbage());
            let views = Vec::from_iter(views.cloned());
            self.compaction =
                (!views.is_empty()).then(|| Job::start(io, move || views.iter().for_each(PublicView::compact)));
        }
    }
}

impl PublicBacklog {
    /// The tenants that may be beyond their quota for its size at a cut.
    pub(crate) fn overdrawn(&self, cut: Cut) -> impl Iterator<Item = TenantId> {
        self.payers.range(..(self.rows.size(cut.0), TenantId(0))).map(|&(_, tenant)| tenant)
    }

    /// The last cut whose changes, with all later ones, come to more than this size.
    fn last_cut_beyond(&self, mut bytes: usize) -> Option<Cut> {
        let is_beyond = |&(_, &size): &(&Cut, &usize)| bytes.checked_sub(size).map(|left| bytes = left).is_none();
        self.changed.iter().rev().find(is_beyond).map(|(&cut, _)| cut)
    }

    /// The cuts among these that changed it, each with the size of its changes.
    pub(crate) fn changes(&self, cuts: RangeInclusive<Cut>) -> impl DoubleEndedIterator<Item = (Cut, usize)> {
        let within = (!cuts.is_empty()).then(|| self.changed.range(cuts));
        within.into_iter().flatten().map(|(&cut, &size)| (cut, size))
    }
}
