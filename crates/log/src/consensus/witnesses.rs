//! The hosts as witnesses in a [roll call](super::roll_call) of the cut log's servers.
//!
//! Those may have gone back together with every other log server that they know of. But any host may have served later cuts, or have
//! taken over a log server since. So each undrained host that has run must say which cuts it has seen, and which branches its logs have.
//! Only the operator may do without one that has a log server or has had a gateway. The others are *bystanders*, which only repeat
//! what those have seen. Of a thousand some always stay down, so after a while half of them will do. Hosts that have retired are not
//! awaited at all. Both hold only if all three folders are sealed: two may be left from a history that the lost third had given up.
//! A host that has joined since is in none of their catalogs, so they also listen for as long as one that runs takes to dial them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use cutwater_protocol::{History, SeenCut};
use cutwater_runtime::{Disk, NodeId};
use cutwater_topology::{Catalog, Layout, Roster};

use super::TICK;

/// A host dials ten times a second. Where nothing answered, as while a machine was off, TCP tries again within this time.
pub(super) const LISTENING_TIME: Duration = Duration::from_secs(2);

/// What the hosts have told this process.
#[derive(Default)]
pub(crate) struct HostWitnesses {
    /// That of its host's catalog.
    roster: Roster,
    /// What is left of the time in which it waits for all bystanders.
    patience: Duration,
    heard: BTreeMap<String, BTreeSet<SeenCut>>,
    /// Those in each host's log folders.
    histories: BTreeMap<String, Vec<History>>,
    /// What is left of the time in which it listens for hosts that it does not know.
    listening: Duration,
}

impl HostWitnesses {
    /// A waiver that is already there was meant for another start, as in a snapshot.
    pub(crate) fn new(disk: &dyn Disk, layout: &Layout, patience: Duration) -> io::Result<Self> {
        Waiver(disk).withdraw()?;
        // No other machine can have joined a cluster on the loopback address.
        let listening = if layout.is_local() { Duration::ZERO } else { LISTENING_TIME };
        Ok(HostWitnesses { listening, patience, ..HostWitnesses::default() })
    }

    pub(crate) fn follow(&mut self, catalog: &Catalog) {
        self.roster = catalog.roster();
    }

    pub(crate) fn hear(&mut self, host: String, seen: Vec<SeenCut>, histories: Vec<History>) {
        self.histories.insert(host.clone(), histories);
        self.heard.entry(host).or_default().extend(seen);
    }

    /// Lets one tick pass. A server that has stalled has not listened meanwhile.
    pub(super) fn tick(&mut self) {
        self.listening = self.listening.saturating_sub(TICK);
        self.patience = self.patience.saturating_sub(TICK);
    }

    pub(super) fn is_listening(&self) -> bool {
        !self.listening.is_zero()
    }

    /// Counts the hosts in a waiver as heard.
    pub(super) fn waive(&mut self, hosts: &[String]) {
        for host in hosts {
            self.heard.entry(host.clone()).or_default();
        }
    }

    /// Those that it waits for by its own roster, or by any later one that is `known`.
    pub(super) fn unheard<'a>(&'a self, known: impl Iterator<Item = &'a Roster>, are_all_sealed: bool) -> Vec<String> {
        let unheard_of = |Roster { witnesses, bystanders, retired, .. }: &'a Roster| {
            let heard = bystanders.iter().filter(|&host| self.heard.contains_key(host)).count();
            let are_enough = self.patience.is_zero() && 2 * heard >= bystanders.len();
            let is_spared = move |host: &String| retired.contains(host) || are_enough && bystanders.contains(host);
            let is_settled = move |host: &String| self.heard.contains_key(host) || are_all_sealed && is_spared(host);
            witnesses.iter().chain(retired).filter(move |host| !is_settled(host))
        };
        let rosters = known.filter(|it| it.version > self.roster.version).chain([&self.roster]);
        BTreeSet::from_iter(rosters.flat_map(unheard_of)).into_iter().cloned().collect()
    }

    /// The hosts whose logs have gone on with a predecessor of a `server` that has this history.
    pub(super) fn without_move(&self, server: NodeId, history: &History) -> impl Iterator<Item = &str> {
        let all = self.histories.iter();
        all.filter(move |(_, own)| own.iter().any(|it| it.has_undone_move(history, server))).map(|(host, _)| &**host)
    }

    /// The hosts that have seen cuts after the `last` of the log, with those cuts.
    pub(super) fn ahead_of(&self, last: SeenCut) -> impl Iterator<Item = (&str, SeenCut)> {
        let all = self.heard.iter().flat_map(|(host, seen)| seen.iter().rev().map(move |&it| (&**host, it)));
        all.filter(move |(_, seen)| seen.is_after(last))
    }
}

/// The operator's word, in a log server's folder, that the starts which it now hears the hosts for need not wait for some of those.
pub struct Waiver<'a>(pub &'a dyn Disk);

impl Waiver<'_> {
    /// It is one empty file for each host, so that a server can take what another user has left.
    const PREFIX: &'static str = "without-";
    const RECEIPT: &'static str = "waiver-taken";

    /// Leaves it for the server, which takes it at its next tick.
    pub fn give(&self, hosts: &[String]) -> io::Result<()> {
        hosts.iter().try_for_each(|host| self.0.open(&Self::file(host)).map(drop))
    }

    /// Whether a server has taken one since the last call. One that starts removes a waiver without taking it.
    pub fn was_taken(&self) -> io::Result<bool> {
        let has_receipt = self.hosts()?.is_empty() && self.0.list()?.iter().any(|name| name == Self::RECEIPT);
        if has_receipt { self.0.remove(Self::RECEIPT).map(|()| true) } else { Ok(false) }
    }

    /// For the server: gives the hosts that it names, and leaves a receipt in its place.
    pub(super) fn take(&self) -> io::Result<Vec<String>> {
        let hosts = self.withdraw()?;
        for host in &hosts {
            tracing::warn!("does without the host {host} for this start, on the operator's word");
            self.0.open(Self::RECEIPT)?;
        }
        Ok(hosts)
    }

    /// Removes it, and gives the hosts that it has named.
    pub fn withdraw(&self) -> io::Result<Vec<String>> {
        let hosts = self.hosts()?;
        hosts.iter().try_for_each(|host| self.0.remove(&Self::file(host))).map(|()| hosts)
    }

    fn hosts(&self) -> io::Result<Vec<String>> {
        Ok(self.0.list()?.iter().filter_map(|name| Some(name.strip_prefix(Self::PREFIX)?.to_owned())).collect())
    }

    fn file(host: &str) -> String {
        format!("{}{host}", Self::PREFIX)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::empty;

    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    #[test]
    fn it_does_without_bystanders_only_after_its_patience_and_once_half_have_answered() {
        let mut witnesses = HostWitnesses::new(&SimulatedDisk::new(0), &Layout::default(), TICK).unwrap();
        witnesses.roster.bystanders = ["a", "b", "c", "d"].map(str::to_owned).into();
        witnesses.roster.witnesses = &witnesses.roster.bystanders | &["gateway".to_owned()].into();
        witnesses.roster.retired = ["retired".to_owned()].into();
        let hear = |witnesses: &mut HostWitnesses, host: &str| witnesses.hear(host.to_owned(), Vec::new(), Vec::new());
        ["a", "b"].into_iter().for_each(|host| hear(&mut witnesses, host));
        assert_eq!(witnesses.unheard(empty(), true), ["c", "d", "gateway"]);
        witnesses.tick();
        assert_eq!(witnesses.unheard(empty(), true), ["gateway"]);
        assert_eq!(witnesses.unheard(empty(), false), ["c", "d", "gateway", "retired"]);
        witnesses.heard.remove("b");
        assert_eq!(witnesses.unheard(empty(), true), ["b", "c", "d", "gateway"]);
    }

    #[test]
    fn a_waiver_counts_only_for_the_process_that_it_was_given_to() {
        let (disk, hosts) = (SimulatedDisk::new(0), ["gone".to_owned()]);
        Waiver(&disk).give(&hosts).unwrap();
        let mut witnesses = HostWitnesses::new(&disk, &Layout::default(), Duration::ZERO).unwrap();
        witnesses.roster.witnesses = hosts.clone().into();
        witnesses.waive(&Waiver(&disk).take().unwrap());
        assert!(witnesses.unheard(empty(), true) == hosts && !Waiver(&disk).was_taken().unwrap());
        Waiver(&disk).give(&hosts).unwrap();
        witnesses.waive(&Waiver(&disk).take().unwrap());
        assert!(witnesses.unheard(empty(), true).is_empty() && Waiver(&disk).was_taken().unwrap());
    }
}
