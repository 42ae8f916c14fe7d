//! What a query that has ended still means for the cuts before its end.
//!
//! A copy drops such a query as soon as it hears of that, so that a runaway stops. Its twin may have judged earlier cuts with the query, and
//! no verdict may be stricter for the lack of it. As a rule the tenant only needs less. There are two exceptions, which last up to the query's
//! last cut: the texts of its views stay free, and a tenant beyond its quota keeps the size that it had.

use std::collections::BTreeMap;

use cutwater_protocol::{Cut, QueryId};
use cutwater_tenant::Tenant as Engine;
use cutwater_topology::{Network, Quotas, ViewId};

use super::Tenant;
use crate::backlog::Backlog;

#[derive(Default)]
pub(super) struct Departures {
    /// The own views that have lost a reader.
    views: BTreeMap<ViewId, Departure>,
    /// If the tenant has lost a query while it was beyond its quota.
    beyond_quota: Option<Departure>,
}

/// The cuts at which some queries were yet to end, and the last of those queries.
#[derive(Clone, Copy)]
struct Departure {
    first: Cut,
    last: Cut,
    query: QueryId,
}

impl Departures {
    /// The next cut after which one is over.
    pub(super) fn next_end(&self) -> Option<Cut> {
        self.views.values().chain(&self.beyond_quota).map(|departure| departure.last).min()
    }

    /// The cut from which on a view counts as read, if it does.
    pub(super) fn read_from(&self, view: ViewId) -> Option<Cut> {
        self.views.get(&view).map(|departure| departure.first)
    }

    /// Has an engine judge its next commits as if the queries were still there.
    pub(super) fn tell(&self, engine: &mut Engine) {
        engine.allow_for_departed(self.views.keys().map(|view| view.0).collect(), self.beyond_quota.is_some());
    }
}

impl Tenant {
    /// The registry ends a query at a cut, at which the tenant has these quotas.
    pub(crate) fn note_departure(
        &mut self,
        id: QueryId,
        cut: Cut,
        quotas: Quotas,
        network: &Network,
        backlog: &Backlog,
    ) {
        let Some(query) = self.live(id).filter(|query| self.cut.next().max(query.registered) < cut) else { return };
        let (key, departure) =
            ((query.registered, id), Departure { first: query.registered, last: cut.previous(), query: id });
        // To compile it would take the shared thread too long. A view too many only keeps more texts free.
        let text = self.uncompiled.get(&key).map(|text| text.rules.join());
        let is_named =
            |view| text.as_ref().zip(network.views.get(&view)).is_some_and(|(text, it)| text.contains(&it.name));
        for &view in backlog.views.keys().filter(|view| !backlog.public_views.contains_key(view)) {
            let readers = self.views.get(&view).map(|state| &state.readers);
            let has_other = readers.is_some_and(|all| all.range(..=(key.0, QueryId(u64::MAX))).any(|&it| it != key));
            if !has_other && (is_named(view) || readers.is_some_and(|all| all.contains(&key))) {
                self.view_state(view);
                let first = self.departures.read_from(view).map_or(key.0, |first| first.min(key.0));
                self.departures.views.insert(view, Departure { first, ..departure });
            }
        }
        if self.usage.rows > quotas.rows || self.usage.bytes > quotas.memory {
            self.departures.beyond_quota = Some(departure);
        }
    }

    /// Ends those whose last cut it has come to. That takes a commit of its own, as it does at a copy that has removed the query only now.
    pub(crate) fn end_departures(&mut self, backlog: &Backlog) {
        if self.departures.next_end().is_some() {
            self.catch_up(backlog);
            let Departures { views, beyond_quota } = &mut self.departures;
            let over = views.extract_if(.., |_, it| it.last <= self.cut).map(|(_, it)| it);
            self.removed.extend(over.chain(beyond_quota.take_if(|it| it.last <= self.cut)).map(|it| it.query));
        }
    }
}
