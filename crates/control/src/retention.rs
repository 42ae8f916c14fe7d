//! Gives the hosts that have joined the retention of the others.
//!
//! The retention is a flag of each host, but one that has joined need not have it. Once such a host is heard, the catalog records
//! the longest that any host was given, and every log server goes by that.

use std::{collections::BTreeMap, time::Duration};

use cutwater_runtime::Instant;
use cutwater_topology::Catalog;

use super::hosts::FRESH;

/// By host, the retention that it has last said to be its own, if it has one, and when.
#[derive(Default)]
pub(super) struct Retentions(BTreeMap<String, (Option<Duration>, Instant)>);

impl Retentions {
    pub(super) fn on_supervisor(&mut self, now: Instant, host: &str, retention: Option<Duration>) {
        self.0.insert(host.to_owned(), (retention, now));
    }

    /// The next catalog, if it is to have another retention. That falls only while every host is heard.
    pub(super) fn next_step(&self, now: Instant, catalog: &Catalog) -> Option<Catalog> {
        let hosts = catalog.layout.hosts.iter().filter(|member| !catalog.layout.is_drained(member));
        let said =
            |name: &String| self.0.get(name).filter(|(_, at)| now - *at < FRESH).map(|(retention, _)| *retention);
        let said = Vec::from_iter(hosts.map(|member| said(&member.host.name)));
        let longest = said.iter().copied().flatten().flatten().max()?;
        let is_due = match catalog.retention {
            None => said.contains(&Some(None)),
            Some(recorded) => longest > recorded || longest < recorded && !said.contains(&None),
        };
        let mut next = is_due.then(|| catalog.next())?;
        next.retention = Some(longest);
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_topology::{Definition, Layout, Network, Placement};

    use super::*;

    /// The minutes that are recorded next, given those that are, and what some of three hosts say.
    fn step(recorded: Option<u64>, said: &[Option<u64>]) -> Option<u64> {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let (network, names) = (Network::check(&definition).unwrap(), ["a", "b", "c"]);
        let placement = Placement { hosts: names.map(|name| name.parse().unwrap()).into(), ..Placement::default() };
        let mut catalog = Catalog::first(network.clone(), Layout::plan(&network, &placement).unwrap()).next();
        catalog.retention = recorded.map(Duration::from_mins);
        let mut retentions = Retentions::default();
        for (host, minutes) in names.into_iter().zip(said) {
            retentions.on_supervisor(Instant::START, host, minutes.map(Duration::from_mins));
        }
        Some(retentions.next_step(Instant::START, &catalog)?.retention?.as_secs() / 60)
    }

    #[test]
    fn the_longest_is_recorded_once_a_host_lacks_one_and_falls_only_while_all_are_heard() {
        assert_eq!(step(None, &[Some(1), Some(2), Some(1)]), None);
        assert_eq!(step(None, &[Some(1), Some(2), None]), Some(2));
        assert_eq!(step(Some(2), &[None, None, None]), None);
        assert_eq!(step(Some(2), &[Some(3)]), Some(3));
        assert_eq!(step(Some(2), &[Some(1), None]), None);
        assert_eq!(step(Some(2), &[Some(1), None, None]), Some(1));
    }
}
