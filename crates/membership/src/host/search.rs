//! Where a host dials the registry: at *home*, where its catalog has that, or on a *visit* to places that have been announced.
//!
//! A visit ends with a catalog, which says where home is from then on, or else after a while. So a wrong announcement costs only time.

use std::{net::IpAddr, time::Duration};

use cutwater_protocol::{ClusterId, History};
use cutwater_runtime::{AddressBook, Instant, Io};
use cutwater_topology::NodeKind;

use super::Host;
use crate::{Environment, State, calls::Announcement, registry::Replica};

/// For how long a host without a catalog listens for announcements, before it takes the word of those at the first places.
const LISTENING_TIME: Duration = Duration::from_secs(1);
/// The same for a host that is given by name, which the callers have to look up again.
const NAMED_LISTENING_TIME: Duration = Duration::from_secs(3);
/// For how long a log host that has a catalog listens as it starts: for two announcements.
const RESUMING_TIME: Duration = Duration::from_millis(500);
/// How long a visit lasts, and for how long a host that has a catalog waits for the next one at home before it makes one.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Search {
    /// When the visit is over, if it is on one.
    visit_ends: Option<Instant>,
    /// At home, since when it has heard of better places.
    called_since: Option<Instant>,
    /// Whether it has refused a catalog at the present places.
    pub(super) has_refused: bool,
    /// The places at which a visit has ended so.
    refused: Vec<AddressBook>,
    /// The histories that it has last heard at home: of a majority, or else of its own replica.
    pub(super) witnesses: Vec<(ClusterId, History)>,
}

impl Search {
    pub(super) fn is_at_home(&self) -> bool {
        self.visit_ends.is_none()
    }
}

impl<E: Environment> Host<E> {
    pub(super) fn go_home(&mut self, io: &mut dyn Io) {
        self.registry.dial_at(io, self.home());
        (self.search.visit_ends, self.search.called_since, self.search.has_refused) = (None, None, false);
    }

    /// A lone replica on another host may be what is left of another history, and so may one that has forked from the other two.
    pub(super) fn note_witnesses(&mut self) {
        let replicas = || self.registry.replicas.iter().filter(|it| it.cluster.is_some() && self.search.is_at_home());
        let agree = |one: &Replica, other: &Replica| {
            one.cluster == other.cluster && !one.history.is_forked_from(&other.history)
        };
        let counts = |it: &&Replica| it.host == self.name || replicas().filter(|other| agree(it, other)).count() > 1;
        let heard = Vec::from_iter(replicas().filter(counts).filter_map(|it| Some((it.cluster?, it.history.clone()))));
        if !heard.is_empty() {
            self.search.witnesses = heard;
        }
    }

    pub(super) fn visit(&mut self, io: &mut dyn Io, places: AddressBook) {
        self.registry.dial_at(io, places);
        self.registry.follow(io, &self.state);
        (self.search.visit_ends, self.search.has_refused) = (Some(io.now() + PATIENCE), false);
    }

    /// Begins or ends a visit, if that is due.
    pub(super) fn search(&mut self, io: &mut dyn Io) {
        if let Some(end) = self.search.visit_ends {
            if self.search.has_refused {
                self.search.refused.push(self.registry.places.clone());
            }
            if self.search.has_refused || io.now() >= end {
                self.go_home(io);
            }
            return;
        }
        let Some(places) = self.better_places() else { return self.search.called_since = None };
        let waited = io.now() - *self.search.called_since.get_or_insert(io.now());
        let patience = match self.state.known() {
            None => LISTENING_TIME,
            Some(_) if self.is_starting => Duration::ZERO,
            Some(_) => PATIENCE,
        };
        if waited >= patience {
            self.visit(io, places);
        }
    }

    /// The announcements that may be of this host's cluster, each with its caller.
    pub(super) fn announcements(&self) -> impl Iterator<Item = (&str, &Announcement)> {
        let (own, cluster) = (self.state.catalog(), self.logs.cluster.or(self.state.cluster()));
        let is_bound = own.is_restored() || self.logs.have_entries || matches!(self.state, State::Joining(_));
        self.calls.announcements().filter(move |(_, it)| match cluster {
            Some(cluster) => it.cluster == cluster,
            None => !is_bound || it.digest == own.cluster,
        })
    }

    /// The best that have been announced, if they are better than those that it dials.
    fn better_places(&self) -> Option<AddressBook> {
        let places = &self.registry.places;
        let is_better = |it: &&Announcement| match (self.state.cluster(), self.registry.majority()) {
            (Some(_), _) => it.is_ahead_of(places),
            // The two may have been left behind together.
            (None, Some(heard)) => it.cluster == heard && it.has_majority && it.is_ahead_of(places),
            (None, None) => it.is_credible_to(&self.name) && it.registry != *places,
        };
        let announced = self.announcements().map(|(_, it)| it).filter(|it| !self.search.refused.contains(&it.registry));
        announced.filter(is_better).max_by_key(|it| it.rank()).map(|it| it.registry.clone())
    }

    /// Whether a host may start its nodes by the catalog in its folder. It waits for one visit at most.
    pub(super) fn may_resume(&self, now: Instant) -> bool {
        let is_settled = self.search.is_at_home() || now - self.started >= PATIENCE;
        !self.listens_at_start() || now - self.started >= RESUMING_TIME && is_settled
    }

    /// A log host does, for moves that its folder lacks.
    fn listens_at_start(&self) -> bool {
        let mut nodes = self.state.catalog().layout.nodes_on(&self.name);
        nodes.any(|(_, node)| matches!(node.kind, NodeKind::Log { .. })) && !self.is_local()
    }

    /// No other machine can have joined a cluster on the loopback address.
    pub(super) fn is_local(&self) -> bool {
        self.state.catalog().layout.is_local()
    }

    pub(super) fn has_listened(&self, now: Instant) -> bool {
        let is_address = self.name == "localhost" || self.name.parse::<IpAddr>().is_ok();
        now - self.started >= if is_address { LISTENING_TIME } else { NAMED_LISTENING_TIME }
    }

    /// Whether a host knows enough to judge a replica's catalog. One that has none starts its log servers by the first that it
    /// takes, so it does not take that of a replica which may have been left behind while it can do better.
    pub(super) fn has_heard_enough(&self, now: Instant, replica: &Replica) -> bool {
        let is_unopposed = || self.registry.named().all(|other| Some(other) == replica.cluster);
        match (&self.state, replica.cluster) {
            (State::Member(_) | State::Joining(_), _) if self.is_starting && self.listens_at_start() => {
                now - self.started >= RESUMING_TIME
            }
            (State::Founding(_) | State::Member(_) | State::Joining(_), _) => true,
            (_, None) => is_unopposed() && self.announcements().next().is_none(),
            (_, Some(_)) => {
                let is_best = !self.search.is_at_home() || self.better_places().is_none();
                self.has_listened(now) && is_best && (self.registry.majority().is_some() || is_unopposed())
            }
        }
    }
}
