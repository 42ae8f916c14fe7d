//! The writes that the hosts' gateways have confirmed, which a [roll call](super::roll_call) must find though no cut names them.
//!
//! A source's leader tells the cut log's servers of each before it answers, and the gateway's host does afterwards. Both do so again on
//! each new link. Such a server [notes](crate::noted_writes) them, and passes them on to each peer that starts.
//! A source's servers wait for [every host that the catalog has](super::summons), and listen for as long as any other takes to speak.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::ConfirmedWrite;
use cutwater_runtime::NodeId;
use cutwater_topology::{Layout, Publisher};
use serde::{Deserialize, Serialize};

use super::{TICK, branches::OwnHistory, witnesses::LISTENING_TIME};

/// What a gateway has confirmed reaches the servers within this time, if its host has its links.
const TELLING_TIME: Duration = Duration::from_secs(1);

/// Who knows of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Witness {
    /// It has the leader's word, in memory.
    Server(NodeId),
    /// Its gateway has noted it on disk.
    Host(String),
}

/// What one server has heard.
#[derive(Default)]
pub(crate) struct ConfirmedWrites {
    /// The furthest of each log, with a host for its witness if one has spoken.
    furthest: BTreeMap<Publisher, (Witness, ConfirmedWrite)>,
    /// The logs of which it has heard of a further one since [`ConfirmedWrites::take_news`].
    advanced: BTreeSet<Publisher>,
    /// What is left of the time in which it listens.
    listening: Duration,
}

impl ConfirmedWrites {
    /// For a server that hears the hosts only through others.
    pub(crate) fn listening(layout: &Layout) -> Self {
        ConfirmedWrites { listening: if layout.is_local() { TELLING_TIME } else { LISTENING_TIME }, ..Self::default() }
    }

    /// Takes a witness's word, unless that is left from a history that was given up.
    pub(super) fn hear(&mut self, witness: &Witness, write: &ConfirmedWrite, history: &OwnHistory) {
        let rank = |witness: &Witness, write: &ConfirmedWrite| (write.entry, matches!(witness, Witness::Host(_)));
        let is_passed = |(by, had): &(_, ConfirmedWrite)| rank(by, had) < rank(witness, write) || history.undoes(had);
        if self.furthest.get(&write.log).is_none_or(is_passed) && !history.undoes(write) {
            let had = self.furthest.insert(write.log, (witness.clone(), write.clone()));
            self.advanced.extend(had.is_none_or(|(_, had)| had != *write).then_some(write.log));
        }
    }

    /// Those that it has not had at the last call.
    pub(crate) fn take_news(&mut self) -> Vec<ConfirmedWrite> {
        std::mem::take(&mut self.advanced).iter().map(|log| self.furthest[log].1.clone()).collect()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &(Witness, ConfirmedWrite)> {
        self.furthest.values()
    }

    pub(super) fn by_log(&self) -> &BTreeMap<Publisher, (Witness, ConfirmedWrite)> {
        &self.furthest
    }

    /// Lets one tick pass. A server that has stalled has not listened meanwhile.
    pub(super) fn tick(&mut self) {
        self.listening = self.listening.saturating_sub(TICK);
    }

    pub(super) fn is_listening(&self) -> bool {
        !self.listening.is_zero()
    }
}
