//! Reads one tenant's rows of some views at a past cut, from the streams, beside the evaluator's own subscriptions.

use std::{io, sync::Arc};

use cutwater_protocol::{Cut, Epoch, Marks, Tenants};
use cutwater_rows::{Changes, ChangesBuilder};
use cutwater_runtime::{Disk, Event, Instant, Io, Link};
use cutwater_stream::{Arrival, Delta, Inlet, Payload, SpillingTally};
use cutwater_topology::{Network, RevisionId, ViewId};

use super::{InputStreams, NO_LIMIT, input::tally_for_snapshot, view::labelled};
use crate::{
    backlog::{Owner, partition_by_tenant},
    tenant::marks_for,
};

/// Rows are spilled only if the disk has room for so many times their size, as they may be written again when they are netted.
const SPILLS: u64 = 4;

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
    rows: SpillingTally,
}

/// All that has come of some views, yet to be netted. Any thread can do that.
pub(crate) struct PastRows {
    disk: Arc<dyn Disk>,
    views: Vec<(ViewId, SpillingTally)>,
}

impl PastRows {
    pub(crate) fn net(self) -> io::Result<ViewRows> {
        let net = |(view, rows): (ViewId, SpillingTally)| {
            let mut all = ChangesBuilder::default();
            for list in rows.into_lists(self.disk.clone()) {
                all.append(&list?.1.into_changes());
            }
            Ok((view, all.finish()))
        };
        self.views.into_iter().map(net).collect()
    }
}

pub(crate) enum Reading {
    Pending(Instant),
    /// With `None`, the streams no longer have that cut, or it is within a gap.
    Over(Option<PastRows>),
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
        let (epoch, views) = (self.origin?.epoch, Vec::from_iter(views));
        let open = |&id| {
            let view = network.views.get(&id)?;
            let owner = self.reader.owner(view.audience);
            let inlet = self
                .reader
                .inlet((owner, view.columns.len()), &labelled(&view.from), |inputs| Inlet::pinned(inputs, (epoch, cut)))
                .ok()?;
            Some(PastView { id, owner, inlet: inlet.taken_early(), rows: tally_for_snapshot(views.len()) })
        };
        let views = views.iter().map(open).collect::<Option<_>>()?;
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
            match view.poll(io, self.tenant.as_bytes()) {
                Ok(due) => deadline = deadline.min(due),
                Err(_) => self.has_failed = true,
            }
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
            None => {
                let views = self.views.drain(..).map(|view| (view.id, view.rows)).collect();
                Reading::Over(Some(PastRows { disk: io.disk(), views }))
            }
        }
    }
}

impl PastView {
    fn poll(&mut self, io: &mut dyn Io, tenant: &[u8]) -> io::Result<Instant> {
        while let Some(arrival) = self.inlet.release_early(NO_LIMIT) {
            match arrival {
                Arrival::Rows(_, rows) => self.add(tenant, rows),
                Arrival::Withdrawn => self.rows.clear(),
                Arrival::Cut(Delta { changes, .. }) => {
                    changes.into_iter().for_each(|(_, rows)| self.add(tenant, rows));
                    self.inlet.close(io);
                    return Ok(Instant::NEVER);
                }
            }
            // Answers are recomputed for a full disk too, and their rows then stay in memory.
            if self.rows.is_full() && io.disk().check_room_to_compact(SPILLS * self.rows.held_bytes() as u64).is_ok() {
                self.rows.spill_if_full(&*io.disk())?;
            }
        }
        Ok(self.inlet.poll(io))
    }

    fn add(&mut self, tenant: &[u8], rows: Payload) {
        let Owner::NamedIn(_) = self.owner else { return self.rows.hold(0, rows) };
        let delta = Delta { cut: Cut(0), changes: vec![(0, rows.into_changes())] };
        let own = partition_by_tenant(delta, self.owner).into_iter().filter(|it| *it.tenant == *tenant);
        own.flat_map(|partition| partition.changes).for_each(|rows| self.rows.hold(0, rows.into()));
    }
}
