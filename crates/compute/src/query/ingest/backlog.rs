//! The backlog: rows that have been ingested, and that some tenant has yet to apply.
//!
//! Each tenant has a queue for each view that has rows of it. A public view is stored once for all tenants, with a
//! version for each cut that some tenant has yet to pass, and a change of it schedules only the tenants that read a
//! changed key.
//!
//! A queue holds only whole cuts, and all of them up to its view's upper.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use cutwater_engine::PublicView;
use cutwater_protocol::{Cut, Gaps};
use cutwater_runtime::{Disk, Io, Job};
use cutwater_topology::{Limits, ViewId};
use foldhash::HashMap;

use super::interests::Interests;
use crate::query::{spool::Spool, tenant::TenantId};

/// Identifies the queue of one tenant's rows of one view.
pub(crate) type QueueKey = (TenantId, ViewId);

/// One of the streams that an evaluator reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Upstream {
    Registry,
    View(ViewId),
}

pub(crate) struct Backlog {
    pub(crate) spool: Spool<QueueKey>,
    /// The registry's upper: the last cut ingested.
    pub(crate) registry: Cut,
    /// The upper of each view that is followed; `None` until its snapshot.
    pub(crate) views: HashMap<ViewId, Option<Cut>>,
    /// The gaps of each view that has any which a tenant has yet to pass.
    pub(crate) gaps: BTreeMap<ViewId, Gaps>,
    pub(crate) public_views: BTreeMap<ViewId, PublicBacklog>,
    pub(crate) interests: Interests,
    compaction: Option<Job<()>>,
}

/// A public view, with the versions that tenants may still read.
#[derive(Default)]
pub(crate) struct PublicBacklog {
    pub(crate) rows: PublicView,
    /// The cuts that changed it, each with the size of its changes.
    changed: BTreeMap<Cut, usize>,
}

impl Backlog {
    pub(crate) fn new(disk: Arc<dyn Disk>, limits: Limits) -> Self {
        Backlog {
            spool: Spool::new(disk, "backlog", limits),
            registry: Cut(0),
            views: HashMap::default(),
            gaps: BTreeMap::new(),
            public_views: BTreeMap::new(),
            interests: Interests::default(),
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

    /// The last cut ingested of a view.
    pub(crate) fn upper(&self, view: ViewId) -> Option<Cut> {
        self.views.get(&view).copied().flatten()
    }

    /// The stream that is furthest behind, with its upper.
    pub(crate) fn slowest(&self) -> (Option<Cut>, Upstream) {
        let views = self.views.iter().map(|(&view, &upper)| (upper, Upstream::View(view)));
        views.fold((Some(self.registry), Upstream::Registry), Ord::min)
    }

    /// Compacts the public views in the background: drops their versions before a cut that every tenant has reached.
    pub(crate) fn compact(&mut self, io: &mut dyn Io, passed: Cut) {
        self.gaps.retain(|_, gaps| {
            gaps.forget_through(passed);
            !gaps.is_empty()
        });
        if self.compaction.as_mut().is_some_and(|job| job.finished().is_none()) {
            return;
        }
        let mut views = Vec::new();
        for PublicBacklog { rows, changed, .. } in self.public_views.values_mut() {
            let forgotten = changed.extract_if(..=passed, |_, _| true).count();
            if forgotten > 0 {
                views.push(rows.clone());
            }
        }
        self.compaction = None;
        if !views.is_empty() {
            self.compaction = Some(Job::start(io, move || {
                for view in views {
                    view.forget_before(passed.0);
                }
            }));
        }
    }
}

impl PublicBacklog {
    /// Records a cut whose changes have this size.
    pub(crate) fn record(&mut self, cut: Cut, size: usize) {
        if size > 0 {
            self.changed.insert(cut, size);
        }
    }

    /// The cuts among these that changed it, each with the size of its changes.
    pub(crate) fn changes(&self, cuts: RangeInclusive<Cut>) -> impl Iterator<Item = (Cut, usize)> {
        let within = self.changed.range(*cuts.start()..).take_while(move |(cut, _)| cuts.contains(cut));
        within.map(|(&cut, &size)| (cut, size))
    }
}
