//! The other sets that a server of the cut log has lost touch with, and the hosts that it must hear before those start again.
//!
//! A source takes writes while it is cut off from the cut log. Only the hosts that have [confirmed](super::confirmed) those then know
//! of them, and nobody else knows which hosts that are. So if two of a set's servers have been absent, and one of them starts, every
//! undrained host is summoned to testify anew. That server's [roll call](super::roll_call) waits until two of the cut log's have heard all.
//!
//! A server has been absent if its link has fallen silent, if it has had none for [`QUICK_RESTART`], or if this process has yet to hear
//! it. That holds until it is heard to have caught up. So a quick restart waits for no host.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{catalog::FromSupervisor, log::envelope::Notice};
use cutwater_runtime::{Instant, Io, Link, NodeId};
use cutwater_topology::Catalog;

use super::peers::UNHEARD_AFTER;

/// A server whose process ends and that is back within this time is taken to have its own volume.
const QUICK_RESTART: Duration = Duration::from_secs(30);

/// The link that there is to a server.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Contact {
    /// It is pending, as one of the two has yet to pass its roll call.
    Greeted(Link),
    CatchingUp,
    CaughtUp,
}

#[derive(Default)]
pub(crate) struct Absences {
    servers: BTreeMap<NodeId, Server>,
    awaited: BTreeSet<String>,
    /// When each supervisor was last asked for its testimony, and whether that has come.
    asked: BTreeMap<Link, (Instant, bool)>,
    /// Each host has told of all the writes that it had confirmed by then.
    testified: BTreeMap<String, Instant>,
    last_tick: Option<Instant>,
    /// When this process last came out of a long stall. What it reads just after that may be old.
    resumed: Option<Instant>,
}

#[derive(Default)]
struct Server {
    is_in_touch: bool,
    /// As of the last look, and since when.
    contact: Option<(Contact, Instant)>,
    /// When it last had a link, unless that is too long ago to matter.
    linked: Option<Instant>,
    /// The hosts that the operator does without for its present start.
    waived: BTreeSet<String>,
}

impl Absences {
    pub(crate) fn follow(&mut self, catalog: &Catalog) {
        self.awaited = catalog.witnesses().map(str::to_owned).collect();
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

    /// Looks at a server, which was last `heard` on an admitted link then. Call it at each tick, and when its standing changes.
    pub(super) fn observe(&mut self, now: Instant, node: NodeId, contact: Option<Contact>, heard: Instant) {
        let server = self.servers.entry(node).or_default();
        if server.linked.take_if(|linked| now - *linked >= QUICK_RESTART).is_some() {
            *server = Server::default();
        }
        let was_admitted = matches!(server.contact, Some((Contact::CatchingUp | Contact::CaughtUp, _)));
        if was_admitted && now - heard >= UNHEARD_AFTER {
            server.is_in_touch = false;
        } else if contact == Some(Contact::CaughtUp) && self.resumed.is_none_or(|at| heard - at >= UNHEARD_AFTER) {
            server.is_in_touch = true;
            server.waived.clear();
        }
        server.contact = contact.map(|new| server.contact.filter(|&(old, _)| old == new).unwrap_or((new, now)));
        server.linked = contact.map(|_| now).or(server.linked);
    }

    /// Lets one tick pass, and summons the hosts whose testimony is older than the greeting of a server that has been absent.
    pub(super) fn tick(&mut self, io: &mut dyn Io, starting: &[NodeId]) {
        if self.last_tick.replace(io.now()).is_some_and(|last| io.now() - last >= QUICK_RESTART) {
            self.resumed = Some(io.now());
            self.servers.clear();
        }
        let needed = starting.iter().filter_map(|&node| self.greeted(node)).max();
        for (&link, state) in self.asked.iter_mut().filter(|(_, (at, is_answered))| *is_answered && Some(*at) < needed)
        {
            io.send(link, &Notice::Summons);
            *state = (io.now(), false);
        }
    }

    /// Whether a log with these servers, beside this one, may have confirmed writes that this one was not told of.
    pub(super) fn has_lost_touch(&self, others: impl Iterator<Item = NodeId>) -> bool {
        others.filter(|node| !self.servers.get(node).is_some_and(|it| it.is_in_touch)).count() >= 2
    }

    /// The hosts that have not testified since a server's greeting, and are not waived.
    pub(super) fn unheard(&self, node: NodeId) -> Vec<String> {
        let greeted = self.greeted(node);
        let is_heard = |host: &String| greeted.is_some_and(|greeted| self.testified.get(host) >= Some(&greeted));
        let is_waived = |host: &String| self.servers.get(&node).is_some_and(|it| it.waived.contains(host));
        self.awaited.iter().filter(|host| !is_heard(host) && !is_waived(host)).cloned().collect()
    }

    /// Does without these hosts, for each server until it has caught up or has been away again.
    pub(super) fn waive(&mut self, hosts: &[String]) {
        self.servers.values_mut().for_each(|server| server.waived.extend(hosts.iter().cloned()));
    }

    fn greeted(&self, node: NodeId) -> Option<Instant> {
        if let (Contact::Greeted(_), since) = self.servers.get(&node)?.contact? { Some(since) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look at two servers has its second, their link, and the second at which they were last heard.
    fn has_lost_touch(looks: &[(u64, Option<Contact>, u64)]) -> bool {
        let (mut absences, servers) = (Absences::default(), [3, 4].map(NodeId));
        let at = |second| Instant::START + Duration::from_secs(second);
        for &(now, contact, heard) in looks {
            servers.iter().for_each(|&node| absences.observe(at(now), node, contact, at(heard)));
        }
        absences.has_lost_touch(servers.into_iter())
    }

    #[test]
    fn only_a_quick_restart_keeps_a_set_in_touch() {
        let (catching_up, caught_up) = (Some(Contact::CatchingUp), Some(Contact::CaughtUp));
        assert!(has_lost_touch(&[(1, catching_up, 1)]), "this process is new");
        assert!(!has_lost_touch(&[(1, caught_up, 1), (2, None, 1), (30, None, 1), (30, catching_up, 30)]));
        assert!(has_lost_touch(&[(1, caught_up, 1), (2, None, 1), (31, catching_up, 31)]), "they were away");
        assert!(has_lost_touch(&[(1, caught_up, 1), (4, None, 1), (5, catching_up, 5)]), "they fell silent");
        assert!(!has_lost_touch(&[(1, caught_up, 1), (4, caught_up, 1), (5, caught_up, 5)]));
    }
}
