//! Takes a log server off its host, in two steps.
//!
//! It is marked as leaving, and moves once both others report that they have taken over from it, so that it has no write's second
//! copy. The mark is taken back as soon as it could not move, as its logs may be doing without it. So it is while another replica's disk hangs.
//!
//! A server of a set that is still starting never moves, as its mates wait for it. That set has no log, and is [replaced](super::logs).

use cutwater_runtime::NodeId;

use super::{Plan, log_hosts::Seeker};

/// How urgent a log server's move is, and whether it is its turn.
#[derive(Clone, Copy)]
pub(super) struct Departure {
    /// Otherwise it only gets away from its mates.
    pub(super) must_leave: bool,
    pub(super) must_wait: bool,
    /// Whether the catalog is so new that the mates may lack it.
    pub(super) is_unsettled: bool,
}

impl Plan<'_> {
    /// Takes the next step for the log server of some index, or notes why one that must leave cannot.
    pub(super) fn move_log_server(&mut self, index: usize, copies: &[Vec<NodeId>], departure: Departure) {
        let id = self.nodes[index];
        if let Some(&set) = self.catalog.logs.starting.iter().find(|set| set.contains(&id)) {
            self.failed_sets.extend(departure.must_leave.then_some(set));
        } else if let Err(why) = self.hand_over(index, copies, departure)
            && departure.must_leave
        {
            self.waits.insert(why);
        }
    }

    fn hand_over(&mut self, index: usize, copies: &[Vec<NodeId>], departure: Departure) -> Result<(), String> {
        let (now, layout, id) = (self.now, self.layout, self.nodes[index]);
        let (name, own) = (&layout.node(id).name, &layout.node(id).host);
        let waits_for = |mate, trouble| format!("{name} waits to leave {own}, as {} {trouble}", layout.node(mate).name);
        let mates = Vec::from_iter(copies.iter().map(|copy| copy[0]).filter(|&mate| mate != id));
        if let Some((mate, trouble)) = mates.iter().find_map(|&mate| Some((mate, self.unfitness_of(mate, 0)?))) {
            return Err(waits_for(mate, trouble));
        }
        let suited = match departure.must_leave {
            _ if self.host_for_another_port(id).is_some() => Vec::new(),
            true => (self.hosts_for_log(Seeker::Leaving(id)))
                .map_err(|why| format!("a log server waits for a host, as {name} is to leave {own}: {why}"))?,
            false => self.hosts_further_from_siblings(id, copies),
        };
        if departure.must_wait {
            return Ok(());
        }
        let unaware = mates.iter().find_map(|&mate| Some((mate, self.unfitness_of(mate, self.catalog.version)?)));
        if let Some((mate, trouble)) = unaware.filter(|_| !departure.is_unsettled) {
            return Err(waits_for(mate, trouble));
        }
        let Some(host) = self.destination(index, suited) else { return Ok(()) };
        let taking_over =
            mates.iter().find(|&&it| self.hosts.seen(now, layout, it).is_some_and(|it| it.is_taking_over));
        if self.catalog.leaving.contains(&id) && unaware.is_none() && taking_over.is_none() {
            self.moves.push((id, host));
        } else {
            self.leaving.insert(id);
        }
        taking_over.map_or(Ok(()), |&mate| Err(waits_for(mate, "has yet to take over from it")))
    }

    fn unfitness_of(&self, server: NodeId, version: u64) -> Option<&'static str> {
        self.hosts.unfitness_of(self.now, self.layout, server, version)
    }
}
