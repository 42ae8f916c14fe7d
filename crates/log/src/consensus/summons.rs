//! How a server of the cut log hears the hosts on behalf of another set's server that starts.
//!
//! A source takes writes while it is cut off from the cut log. Only the hosts that have [confirmed](super::confirmed) those then know
//! of them, and nobody else can tell such a partition from a restart. So whenever such a server greets this
//! one, every undrained host is summoned to testify anew. If its [roll call](super::roll_call) needs the hosts, it waits until two of the
//! cut log's servers have heard all that have, or have had, a gateway. `tests/witness_model.rs` searches that.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{catalog::FromSupervisor, log::envelope::Notice};
use cutwater_runtime::{Instant, Io, Link, NodeId};
use cutwater_topology::{Catalog, Roster};

#[derive(Default)]
pub(crate) struct Summons {
    /// That of its host's catalog.
    roster: Roster,
    /// When each supervisor was last asked for its testimony, and whether that has come.
    asked: BTreeMap<Link, (Instant, bool)>,
    /// Each host has told of all the writes that it had confirmed by then.
    testified: BTreeMap<String, Instant>,
    /// The hosts that the operator does without for each server's present start.
    waived: BTreeMap<NodeId, BTreeSet<String>>,
}

impl Summons {
    pub(crate) fn follow(&mut self, catalog: &Catalog) {
        self.roster = catalog.roster();
    }

    /// Takes a supervisor's message, or with `None` the end of its link. A host testifies unasked after its first.
    pub(crate) fn hear(&mut self, now: Instant, link: Link, message: Option<&FromSupervisor>) {
        let Some(message) = message else {
            self.asked.remove(&link);
            return;
        };
        let (asked, has_answered) = self.asked.entry(link).or_insert((now, false));
        if let FromSupervisor::Testimony { host, .. } = message {
            *has_answered = true;
            let testified = self.testified.entry(host.clone()).or_insert(*asked);
            *testified = (*testified).max(*asked);
        }
    }

    /// Summons the hosts that were last asked before a greeting.
    pub(super) fn send(&mut self, io: &mut dyn Io, greeted: Instant) {
        for (&link, state) in self.asked.iter_mut().filter(|(_, (at, is_answered))| *is_answered && *at < greeted) {
            io.send(link, &Notice::Summons);
            *state = (io.now(), false);
        }
    }

    /// The hosts that are not waived for a server, and have not testified since it has `greeted` this one. If the `latest` roster here is
    /// not its host's, any host may have a gateway.
    pub(super) fn unheard(&self, server: NodeId, greeted: Option<Instant>, latest: Option<&Roster>) -> Vec<String> {
        let is_heard = |host: &String| greeted.is_some_and(|greeted| self.testified.get(host) >= Some(&greeted));
        let is_waived = |host: &String| self.waived.get(&server).is_some_and(|hosts| hosts.contains(host));
        let awaited = match latest.filter(|it| it.version > self.roster.version) {
            Some(later) => self.roster.witnesses.union(&later.gateway_witnesses).collect(),
            None => Vec::from_iter(&self.roster.gateway_witnesses),
        };
        awaited.into_iter().filter(|host| !is_heard(host) && !is_waived(host)).cloned().collect()
    }

    /// Does without these hosts for a server's start.
    pub(super) fn waive(&mut self, server: NodeId, hosts: &[String]) {
        self.waived.entry(server).or_default().extend(hosts.iter().cloned());
    }

    /// A server has passed its roll call.
    pub(super) fn on_admitted(&mut self, server: NodeId) {
        self.waived.remove(&server);
    }
}
