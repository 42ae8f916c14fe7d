//! How a log server takes a later catalog. If that adds many logs, it opens a few in each turn, and goes by the earlier one meanwhile.

use std::{collections::VecDeque, sync::Arc};

use cutwater_runtime::{Fatal, Io};
use cutwater_topology::{Catalog, Publisher};

use super::LogServer;
use crate::{consensus::Members, replica::Replica, startup};

const LOGS_PER_TURN: usize = if cutwater_runtime::IS_CRAMPED { 1 } else { 16 };

/// A catalog that it has yet to take.
pub(super) struct Adding {
    catalog: Arc<Catalog>,
    opened: Vec<Replica>,
    unopened: VecDeque<(Publisher, Members)>,
}

impl LogServer {
    pub(super) fn begin_adding(&mut self, io: &dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        let opened = self.adding.take().map(|earlier| earlier.opened).unwrap_or_default();
        let mut unopened = VecDeque::from(startup::logs_of(&*io.disk(), catalog, self.me)?);
        unopened
            .retain(|&(log, _)| self.find(log).is_none() && opened.iter().all(|replica: &Replica| replica.log != log));
        self.adding = Some(Adding { catalog: catalog.clone(), opened, unopened });
        Ok(())
    }

    /// Opens some more, and takes the catalog after the last. Returns whether there are more yet.
    pub(super) fn add_logs(&mut self, io: &mut dyn Io) -> Result<bool, Fatal> {
        let Some(Adding { catalog, opened, unopened }) = &mut self.adding else { return Ok(false) };
        for log in unopened.drain(..unopened.len().min(LOGS_PER_TURN)) {
            opened.push(startup::add_log(io, catalog, self.me, &mut self.outlet, log)?);
        }
        let Some(Adding { catalog, opened, .. }) = self.adding.take_if(|it| it.unopened.is_empty()) else {
            return Ok(true);
        };
        self.wake_groups();
        self.follow(io, &catalog.layout)?;
        self.peers.hosts.iter_mut().for_each(|hosts| hosts.follow(&catalog));
        self.peers.summons.iter_mut().for_each(|summons| summons.follow(&catalog));
        if !opened.is_empty() {
            self.rearrange(|replicas| replicas.extend(opened));
            startup::save_source_names(&*io.disk(), &self.replicas)?;
            self.cut_dispatcher.begin_backfill(&self.replicas);
            self.has_parked_logs = startup::has_parked_logs(&*io.disk(), &self.replicas)?;
        }
        if let Some(cutter) = &mut self.cutter {
            cutter.reconfigure(&catalog);
        }
        self.reporter.reconfigure(&catalog);
        self.head_notifier.follow(&catalog.layout);
        self.catalog = catalog;
        self.place_logs(io)?;
        self.name_leavers(false);
        self.probe_disk_for_drains();
        Ok(false)
    }
}
