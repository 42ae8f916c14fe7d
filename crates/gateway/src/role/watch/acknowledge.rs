//! The check of an acknowledgement, for some queries or for a subscription. It is a watch without events, because the registry
//! knows neither branches nor gaps.
//!
//! The cursor must be of the present history, and each query whose cursor it moves must have an answer there. The registry then
//! refuses only what is too old.

use std::time::Duration;

use cutwater_protocol::{
    Cut, Position, QueryId, log,
    log::{
        Command, Query, Tip,
        subscriptions::{Acknowledged, Action, Record},
    },
    watch::Start,
};
use cutwater_topology::{Catalog, Publisher, ViewId};

use super::{Context, Stage, WatchEnd, WatchState};
use crate::{
    Cursor, Refusal,
    role::{RequestId, Shared, Watch, WatchStart, calls, cuts::Cuts},
};

/// An acknowledgement that is being checked.
pub(in crate::role) struct Ack {
    pub(in crate::role) tenant: String,
    pub(in crate::role) cursor: Cursor,
    pub(in crate::role) target: AckTarget,
}

/// Whose cursor it moves.
pub(in crate::role) enum AckTarget {
    /// These queries', with what their lookup has found.
    Queries(Vec<String>, Vec<Option<Query>>),
    Subscription {
        record: Box<Record>,
        unchanged_since: Cursor,
        lease: Option<u64>,
    },
}

impl Ack {
    /// The cut of its cursor.
    fn resolve(&mut self, cuts: &Cuts, tip: &Tip) -> Result<Cut, Refusal> {
        let AckTarget::Subscription { record, unchanged_since: since, .. } = &mut self.target else {
            return cuts.resolve(tip, self.cursor, None);
        };
        let resolve = |cursor| cuts.resolve(tip, cursor, Some(&record.summary));
        let (cut, first) = (resolve(self.cursor)?, resolve(*since)?);
        if first > cut || first == cut && since.behind() != self.cursor.behind() {
            *since = self.cursor;
        }
        Ok(cut)
    }

    /// The queries that may be in a gap at its cut. Only an evaluator can tell whether they are.
    fn doubtful(&self, Shared { catalog, cuts, .. }: &Shared, cut: Cut) -> Vec<QueryId> {
        // A cursor at which tenants are behind is within a gap, and is checked when a watch resumes there.
        let is_checked = cut >= cuts.follower.floor() && self.cursor.behind().is_nobody();
        let Some(vector) = cuts.follower.at(cut).filter(|_| is_checked) else { return Vec::new() };
        let queries: Option<Vec<_>> = match &self.target {
            AckTarget::Queries(_, found) => found.iter().map(|it| it.as_ref().map(|it| (it, it.acked))).collect(),
            AckTarget::Subscription { record, .. } => {
                let acked = record.summary.acked.map(|acked| acked.cursor);
                record.members_at(vector.registry()).map(|member| Some((member.query.as_ref()?, acked))).collect()
            }
        };
        // The registry refuses the others without a change, or has none to make.
        let moving = queries.into_iter().flatten().filter(|&(_, acked)| acked < Some((cuts.epoch(), cut)));
        let live = moving.map(|(query, _)| query).filter(|query| query.failure.is_none());
        let has_gaps = |it: &&Query| it.verdict.is_some() || it.views.iter().any(|view| reads_a_program(catalog, view));
        live.filter(has_gaps).map(|query| query.id).collect()
    }

    /// What the registry is asked. It needs its own position at the cut, to tell which queries there were.
    fn into_request(self, cuts: &Cuts, cut: Cut) -> log::Request {
        let (Ack { tenant, cursor, target }, epoch) = (self, cuts.epoch());
        let (position, time) = cuts.follower.at(cut).map_or((Position(0), 0), |it| (it.registry(), it.steady));
        match target {
            AckTarget::Queries(names, _) => {
                let cursor = (epoch, cut, cursor.behind());
                log::Request::Change(Command::AcknowledgeCursor { tenant, names, cursor, registry: position })
            }
            AckTarget::Subscription { record, unchanged_since: since, lease } => {
                let (behind, macs) = ([since, cursor].map(Cursor::behind), [since, cursor].map(Cursor::mac));
                let acked = Acknowledged { cursor: (epoch, cut), position, time, unchanged_since: since.cut(), behind };
                calls::change_subscription(record.summary.name, Action::AcknowledgeCursor { acked, macs, lease })
            }
        }
    }
}

fn reads_a_program(catalog: &Catalog, view: &ViewId) -> bool {
    let versions = catalog.revisions.iter().filter_map(|revision| revision.network.views.get(view));
    versions.flat_map(|view| &view.from).any(|output| matches!(output.publisher, Publisher::Program(_)))
}

impl WatchState {
    /// One that only checks an acknowledgement.
    pub(in crate::role) fn for_ack(context: &mut Context, request_id: RequestId, ack: Ack) -> Self {
        let names = if let AckTarget::Queries(names, _) = &ack.target { Some(names.clone()) } else { None };
        let needs_lookup = names.is_some();
        let request = Watch {
            tenant: ack.tenant.clone(),
            queries: names.unwrap_or_default(),
            begin: WatchStart::After(ack.cursor),
            stale_ok: true,
            partial_ok: false,
            replay: crate::Replay::No,
            notices: false,
            progress: Duration::MAX,
            window: 0,
        };
        let unstarted = WatchState::unstarted(context, request_id, request);
        let mut watch = WatchState { start: Start::Check(Cut(0)), ack: Some(ack.into()), ..unstarted };
        if needs_lookup {
            watch.look_up(context)
        } else {
            watch.confirm(context, Vec::new())
        }
        watch
    }

    /// The cut log has confirmed the history of the queries that were found for an acknowledgement.
    pub(super) fn resolve_ack(&mut self, cuts: &Cuts, tip: &Tip, found: Vec<Option<Query>>) -> Result<(), Refusal> {
        let ack = self.ack.as_mut().expect("the check of an acknowledgement");
        if let AckTarget::Queries(names, known) = &mut ack.target {
            if let Some(index) = found.iter().position(|query| query.as_ref().is_some_and(|it| it.has_parameters)) {
                return Err(calls::has_parameters(&names[index]));
            }
            *known = found;
        }
        (self.start, self.stage) = (Start::Check(ack.resolve(cuts, tip)?), Stage::Resolved);
        Ok(())
    }

    /// Chooses the queries to ask an evaluator about, once the gateway has the cut. Without any, the check is over.
    pub(super) fn begin_check(&mut self, shared: &Shared, cut: Cut) -> Result<(), WatchEnd> {
        self.ids = self.ack.as_ref().expect("the check of an acknowledgement").doubtful(shared, cut);
        if self.ids.is_empty() { Err(self.checked(&shared.cuts)) } else { Ok(()) }
    }

    pub(super) fn checked(&mut self, cuts: &Cuts) -> WatchEnd {
        let (Start::Check(cut), Some(ack)) = (self.start, self.ack.take()) else {
            panic!("only an acknowledgement's cursor is checked")
        };
        WatchEnd::Checked(ack.into_request(cuts, cut).into())
    }
}
