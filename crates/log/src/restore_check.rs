//! Notices that some logs were put back from a copy while others were not.
//!
//! The three replicas of a log cannot tell that they have all gone back, and would use its terms, indexes and positions again.
//! Only the cut log can show it. So after a start, a source or the registry takes no write until it has been *verified*: it has
//! every entry that the cuts name, up to a cut that the cut log's leader has confirmed as its latest. The other way round, a log
//! shows that the cut log has gone back if it has published a cut that was undone, or been compacted beyond the floor.
//!
//! A log that has gone back begins a new generation, as after `trust-disk`, and the cut log answers that with a new epoch. If only
//! the cut log has, the server asks it to end that very epoch, which does nothing if it comes late.
//! `replica/continuity.rs` has the verdicts. This module gets what they need from the cut log, in rounds.

use std::{io, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    Cut, Epoch,
    log::{Reply, Request, Tip},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link};
use cutwater_stream::Outlet;
use cutwater_topology::Catalog;

use crate::{
    cut_dispatcher::CutDispatcher,
    replica::{Evidence, Replica, Verdict},
    storage::small_file,
};

/// Has the epoch that has lost cuts. What showed that, such as a stream, may be gone after a restart.
const UNDONE_FILE: &str = "undone-epoch";
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long the replicas are compared with one reply, and how long it is until a question is asked again.
const ROUND: Duration = Duration::from_millis(500);

pub(crate) struct RestoreCheck {
    client: Client<()>,
    /// The version of the catalog that this server started by, until the registry is known to have it. If the registry has gone
    /// back, so will the host, and a write to a source or a relation of the later catalog could never appear.
    unconfirmed_catalog: Option<u64>,
    /// An epoch that has lost cuts which a replica here has known.
    undone: Option<Epoch>,
    round: Option<Round>,
    next_round: Instant,
}

struct Round {
    /// The latest epoch that this server had heard of before it asked.
    epoch: Option<Epoch>,
    /// The index of each replica's snapshot by then.
    bases: Vec<u64>,
    /// The cut log's reply, and when the round is over.
    tip: Option<(Tip, Instant)>,
    /// The floor at that cut or later. The cut log's stream may tell of it late, so it is asked for if a verdict hangs on it.
    floor: Option<Cut>,
    is_asking: bool,
}

impl RestoreCheck {
    pub(crate) fn new(io: &mut dyn Io, catalog: &Catalog) -> Self {
        RestoreCheck {
            client: Client::new(io, catalog.layout.clone()),
            unconfirmed_catalog: Some(catalog.version).filter(|&version| version > 0),
            undone: small_file::read(&*io.disk(), UNDONE_FILE).ok().flatten(),
            round: None,
            next_round: Instant::START,
        }
    }

    /// Whether the registry is known to have the catalog that this server started by, or a later one.
    pub(crate) fn has_confirmed_catalog(&self) -> bool {
        self.unconfirmed_catalog.is_none()
    }

    /// The present epoch, if it has lost cuts.
    pub(crate) fn epoch_to_end(&self, cuts: &CutDispatcher) -> Option<Epoch> {
        self.undone.filter(|&undone| cuts.progress().is_some_and(|known| known.epoch == undone))
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// Goes on with a round, or begins one if the catalog or a replica is in doubt, or the cuts have stopped. The replicas are judged at each
    /// reply, and whenever `is_due`.
    pub(crate) fn poll(
        &mut self,
        io: &mut dyn Io,
        replicas: &mut [Replica],
        cuts: &mut CutDispatcher,
        outlet: &Outlet,
        mut is_due: bool,
    ) -> io::Result<Instant> {
        // Such a stream is about to be discarded, and may be all that shows the restore.
        for replica in replicas.iter() {
            if let Some(epoch) = replica.undone_epoch(outlet) {
                note_undone(io, &mut self.undone, epoch, replica);
            }
        }
        self.client.poll(io);
        while let Some(((), reply)) = self.client.take_reply() {
            self.on_reply(io, reply, replicas, cuts);
            is_due = true;
        }
        if is_due {
            self.judge(io, replicas, cuts)?;
        }
        let is_wanted = || {
            self.unconfirmed_catalog.is_some()
                || replicas.iter().any(Replica::awaits_verdict)
                || cuts.is_silent(io.now())
        };
        if self.round.is_none() && io.now() >= self.next_round && is_wanted() {
            let published = replicas.iter().filter_map(|replica| outlet.stream(replica.log).extent());
            let epoch = published.map(|extent| extent.epoch).chain(cuts.progress().map(|known| known.epoch)).max();
            let bases = replicas.iter().map(|replica| replica.group.store().base().index).collect();
            self.round = Some(Round { epoch, bases, tip: None, floor: None, is_asking: true });
            let request = if self.unconfirmed_catalog.is_some() { Request::Catalog } else { Request::Tip };
            self.client.submit(io, (), request, REPLY_TIMEOUT);
        }
        Ok(self.client.poll(io))
    }

    fn on_reply(&mut self, io: &mut dyn Io, reply: Reply, replicas: &mut [Replica], cuts: &mut CutDispatcher) {
        let round = self.round.as_mut().expect("a round lasts until its reply");
        match (reply, &round.tip) {
            (Reply::Catalog(stored), _) => {
                self.unconfirmed_catalog.take_if(|version| stored.tag.version >= *version);
                self.client.submit(io, (), Request::Tip, REPLY_TIMEOUT);
            }
            (Reply::Tip(tip), _) => {
                if round.epoch > Some(tip.epoch) {
                    replicas.iter_mut().for_each(|replica| replica.on_cuts_undone(tip.epoch));
                    if cuts.progress().is_some_and(|known| known.epoch > tip.epoch) {
                        cuts.restart(io);
                    }
                }
                (round.tip, round.is_asking) = (Some((tip, io.now() + ROUND)), false);
            }
            (Reply::Status(status), Some((tip, _))) if status.epoch == tip.epoch && status.cut >= tip.cut => {
                (round.floor, round.is_asking) = (Some(status.floor), false);
            }
            _ => (self.round, self.next_round) = (None, io.now() + ROUND),
        }
    }

    fn judge(&mut self, io: &mut dyn Io, replicas: &mut [Replica], cuts: &CutDispatcher) -> io::Result<()> {
        let Some(Round { bases, tip: Some((tip, end)), floor, is_asking: is_asking @ false, .. }) = &mut self.round
        else {
            return Ok(());
        };
        if cuts.has_reached(tip) {
            for (replica, &base) in replicas.iter_mut().zip(&*bases).filter(|(replica, _)| replica.awaits_verdict()) {
                let evidence = Evidence { tip, base, floor: *floor, has_catalog: self.unconfirmed_catalog.is_none() };
                let verdict = replica.judge(evidence)?;
                *is_asking |= verdict == Verdict::NeedsFloor;
                if verdict == Verdict::CutsUndone {
                    note_undone(io, &mut self.undone, tip.epoch, replica);
                }
            }
        }
        if *is_asking {
            self.client.submit(io, (), Request::Status, REPLY_TIMEOUT);
        } else if io.now() >= *end {
            self.round = None;
        }
        Ok(())
    }
}

/// Records, durably, that a replica has known cuts which an epoch has lost.
fn note_undone(io: &mut dyn Io, undone: &mut Option<Epoch>, epoch: Epoch, replica: &Replica) {
    if undone.replace(epoch) != Some(epoch) {
        if let Err(error) = small_file::write(&*io.disk(), UNDONE_FILE, &epoch) {
            tracing::warn!(%error, "{UNDONE_FILE} cannot be written");
        }
        replica.warn_of_restore();
    }
}
