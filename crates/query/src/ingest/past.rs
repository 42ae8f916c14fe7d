//! Reads one tenant's rows of some views at a past cut, from the streams, beside the evaluator's own subscriptions.

use std::sync::Arc;

use cutwater_protocol::{Cut, Epoch, Marks, Tenants};
use cutwater_rows::{Changes, Tally};
use cutwater_runtime::{Event, Instant, Io, Link};
use cutwater_stream::{Arrival, Delta, Inlet, Payload};
use cutwater_topology::{Network, RevisionId, ViewId};

use super::{InputStreams, NO_LIMIT, view::labelled};
use crate::{
    backlog::{Owner, partition_by_tenant},
    tenant::marks_for,
};

/// A tenant's rows of some views at one cut.
pub(crate) type ViewRows = Vec<(ViewId, Changes)>;

pub(crate) struct PastViews {
    tenant: Box<str>,
    epoch: Epoch,
    cut: Cut,
    /// The gaps that its reader can do with.
    pub(crate) lacks: Marks,
    views: Vec<PastView>,
    has_failed: bool,
    /// That of the catalog by which it has found the logs.
    logs_changed_in: u64,
}

struct PastView {
    id: ViewId,
    owner: Owner,
    inlet: Inlet,
    rows: Tally,
}

pub(crate) enum Reading {
    Pending(Instant),
    /// With `None`, the streams no longer have that cut, or it is within a gap.
    Over(Option<ViewRows>),
}

impl InputStreams {
    /// The network of a revision, unless that has been collected.
    pub(crate) fn network_of(&self, revision: RevisionId) -> Option<&Arc<Network>> {
        Some(&self.reader.catalog.revision(revision)?.network)
    }

    /// Begins to read views at a cut, given the network there and the tenants that may be missing. `None` if a program of theirs has been collected.
    pub(crate) fn read_past(
        &self,
        tenant: &str,
        views: impl IntoIterator<Item = ViewId>,
        network: &Network,
        (cut, lacks): (Cut, Tenants),
    ) -> Option<PastViews> {
        let epoch = self.origin?.epoch;
        let open = |id| {
            let view = network.views.get(&id)?;
            let owner = self.reader.owner(view.audience);
            let inlet = self
                .reader
                .inlet((owner, view.columns.len()), &labelled(&view.from), |inputs| Inlet::pinned(inputs, (epoch, cut)))
                .ok()?;
            Some(PastView { id, owner, inlet: inlet.taken_early(), rows: Tally::default() })
        };
        let views = views.into_iter().map(open).collect::<Option<_>>()?;
        let logs_changed_in = self.reader.catalog.logs.changed_in;
        Some(PastViews {
            logs_changed_in,
            tenant: tenant.into(),
            epoch,
            cut,
            lacks: Marks::Of(lacks),
            views,
            has_failed: false,
        })
    }
}

impl PastViews {
    pub(crate) fn owns(&self, link: Link) -> bool {
        self.views.iter().any(|view| view.inlet.owns(link))
    }

    /// Takes an event on one of its links. Whatever would stop the evaluator does so through its own subscriptions.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) {
        let mut unfinished = self.views.iter_mut().filter(|view| view.inlet.released().is_none());
        if let Some(view) = unfinished.find(|view| view.inlet.owns(link)) {
            self.has_failed |= view.inlet.handle(io, link, event).is_err();
        }
    }

    /// Takes in what has come. It goes by the lineage, the floor and the catalog of the evaluator's own `inputs`.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, inputs: &InputStreams) -> Reading {
        let (lineage, floor, catalog) = (inputs.lineage(), inputs.floor(), &inputs.reader.catalog);
        let have_logs_moved =
            std::mem::replace(&mut self.logs_changed_in, catalog.logs.changed_in) != self.logs_changed_in;
        let mut deadline = Instant::NEVER;
        for view in self.views.iter_mut().filter(|view| view.inlet.released().is_none()) {
            if have_logs_moved {
                view.inlet.follow_logs(io, &catalog.layout, inputs.reader.me);
            }
            deadline = deadline.min(view.poll(io, self.tenant.as_bytes()));
            self.has_failed |= marks_for(&self.tenant, view.inlet.marks().clone()).union(self.lacks.clone())
                != self.lacks
                || view.inlet.check_against(self.epoch, lineage).is_err();
        }
        let unfinished = || self.views.iter().filter(|view| view.inlet.released().is_none());
        if self.has_failed || floor > self.cut && unfinished().next().is_some() {
            unfinished().for_each(|view| view.inlet.close(io));
            return Reading::Over(None);
        }
        match unfinished().next() {
            Some(_) => Reading::Pending(deadline),
            None => Reading::Over(Some(self.views.drain(..).map(|view| (view.id, view.rows.to_changes())).collect())),
        }
    }
}

impl PastView {
    fn poll(&mut self, io: &mut dyn Io, tenant: &[u8]) -> Instant {
        while let Some(arrival) = self.inlet.release_early(NO_LIMIT) {
            match arrival {
                Arrival::Rows(_, rows) => self.add(tenant, rows),
                Arrival::Withdrawn => self.rows = Tally::default(),
                Arrival::Cut(Delta { changes, .. }) => {
                    changes.into_iter().for_each(|(_, rows)| self.add(tenant, rows));
                    self.inlet.close(io);
                    return Instant::NEVER;
                }
            }
        }
        self.inlet.poll(io)
    }

    fn add(&mut self, tenant: &[u8], rows: Payload) {
        let Owner::NamedIn(_) = self.owner else { return self.rows.add_all(&rows.into_changes()) };
        let delta = Delta { cut: Cut(0), changes: vec![(0, rows.into_changes())] };
        let own = partition_by_tenant(delta, self.owner).into_iter().filter(|it| *it.tenant == *tenant);
        own.flat_map(|partition| partition.changes).for_each(|rows| self.rows.add_all(&rows));
    }
}
