//! Holds what the hosts have seen against the history that the cluster has gone on with.
//!
//! A [roll call](crate::consensus) cannot wait for a host that no folder names, and the operator may waive any other. If such a host
//! then turns out to have seen a cut or a write that is gone, nothing brings that back. To halt would let any leftover of an abandoned history
//! stop a sound cluster. So the loss is reported, for as long as that host keeps its folder.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_protocol::{Ancestry, ConfirmedWrite, SeenCut, catalog::FromSupervisor, log::envelope::Notice};
use cutwater_runtime::{Io, Link};
use cutwater_topology::Publisher;

use crate::{consensus::Peers, cut_dispatcher::CutDispatcher};

/// By the links of the supervisors.
#[derive(Default)]
pub(crate) struct Testimonies(BTreeMap<Link, Testimony>);

#[derive(Default)]
struct Testimony {
    cuts: Vec<SeenCut>,
    /// The furthest of each log in each history.
    writes: BTreeMap<(Publisher, Arc<Ancestry>), ConfirmedWrite>,
    /// Whether the cluster has been found to lack any of those.
    is_undone: bool,
}

impl Testimonies {
    /// Takes a supervisor's message, or with `None` the end of its link. A heartbeat is answered, and gains the verdict.
    pub(crate) fn handle(
        &mut self,
        io: &mut dyn Io,
        link: Link,
        message: Option<&mut FromSupervisor>,
        cuts: &CutDispatcher,
        peers: &Peers,
    ) {
        let Some(message) = message else { return drop(self.0.remove(&link)) };
        let testimony = self.0.entry(link).or_default();
        match message {
            FromSupervisor::Confirmed { writes, .. } => writes.iter().for_each(|write| testimony.add(write)),
            FromSupervisor::Testimony { seen, .. } => {
                testimony.cuts.clone_from(seen);
                testimony.judge(io, link, cuts, peers);
            }
            FromSupervisor::Heartbeat { host, report, .. } => {
                testimony.judge(io, link, cuts, peers);
                if testimony.is_undone {
                    report.lost_history_on.insert(host.clone());
                }
                cuts.seen().into_iter().for_each(|latest| io.send(link, &Notice::LatestCut(latest)));
            }
            _ => {}
        }
    }
}

impl Testimony {
    fn add(&mut self, write: &ConfirmedWrite) {
        let key = (write.log, write.ancestry.clone());
        if self.writes.get(&key).is_none_or(|had| had.entry < write.entry) {
            self.writes.insert(key, write.clone());
        }
    }

    fn judge(&mut self, io: &mut dyn Io, link: Link, cuts: &CutDispatcher, peers: &Peers) {
        let cut = || self.cuts.iter().copied().find(|&it| cuts.has_undone(it)).map(Notice::Undone);
        let write = || self.writes.values().find(|it| peers.undoes(it)).cloned().map(Notice::WriteUndone);
        if !self.is_undone
            && let Some(notice) = cut().or_else(write)
        {
            io.send(link, &notice);
            self.is_undone = true;
        }
    }
}
