//! How a watch opens: it finds its queries, has the cut log confirm their history, and settles where it starts.

use std::{collections::BTreeSet, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    BehindDigest, Cut, Epoch, log,
    log::{Query, Tip, subscriptions::Outcome},
    watch::Start,
};
use cutwater_topology::{Publisher, ViewId};

use super::{Context, Stage, WatchState, ending::gone};
use crate::{
    Refusal,
    role::{Shared, WatchStart, calls, calls::Purpose, cuts::Cuts},
};

/// The pause between two lookups for a failure.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(50);

impl WatchState {
    pub(in crate::role) fn on_lookup(&mut self, context: &mut Context, reply: log::Reply) -> Result<(), Refusal> {
        let reply = match reply {
            log::Reply::Subscriptions(Outcome::Found(record)) => {
                self.on_record(record)?;
                let Stage::LookingUp = self.stage else { return Ok(()) };
                log::Reply::Found(Vec::new())
            }
            reply => reply,
        };
        if let Stage::Confirming(found) = &mut self.stage {
            let (found, tip) = (std::mem::take(found), context.shared.confirm(reply)?);
            self.tip = tip.cut;
            // The cursor comes first: the queries may have been undone with it.
            if let WatchStart::After(cursor) | WatchStart::AfterProgress { cursor, .. } = self.request.begin
                && !self.opened
            {
                let cut = context.shared.cuts.resolve(&tip, cursor)?;
                if let Start::Check(_) = self.start {
                    // One at which tenants are behind is within a gap, and is checked when a watch resumes there.
                    self.adopt_for_check(
                        context.shared,
                        cut,
                        if cursor.behind().is_nobody() { found } else { Vec::new() },
                    );
                    return Ok(());
                }
                self.start_after(cut, cursor.behind())?;
            }
            let cuts = &context.shared.cuts;
            let acked =
                if self.reader.is_some() { self.find_start(cuts, &tip)? } else { self.adopt(cuts, &tip, found)? };
            self.stage = Stage::Resolved;
            if !self.opened && acked.is_some_and(|cut| self.start == Start::After(cut) && cut < cuts.follower.floor()) {
                self.stage = Stage::Holding;
                context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::HoldFloor);
            }
            return Ok(());
        }
        match (reply, &self.stage) {
            (log::Reply::FloorHeld { cut, lasts }, Stage::Holding) => {
                context.shared.cuts.holds.on_granted(cut, lasts);
                (self.catches_up_from, self.stage) = (Some(cut.min(self.tip)), Stage::Resolved);
            }
            (reply, &Stage::Failing { since, .. }) => {
                if let log::Reply::Found(found) = reply {
                    self.check(found)?;
                }
                self.stage = Stage::Failing { since, next_lookup: context.io.now() + LOOKUP_INTERVAL };
            }
            (log::Reply::Found(found), _) => {
                self.stage = Stage::Confirming(found);
                context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::Tip);
            }
            (refused, _) => return Err(calls::refusal(Purpose::Lookup, refused)),
        }
        Ok(())
    }

    pub(super) fn look_up(&mut self, context: &mut Context) {
        let request = match &mut self.reader {
            Some(reader) => reader.lookup(),
            None => log::Request::Lookup { tenant: self.request.tenant.clone(), names: self.request.queries.clone() },
        };
        context.shared.call(context.io, self.request_id, Purpose::Lookup, request);
    }

    /// The queries, if all exist, have not failed, and are the same as at an earlier lookup.
    fn check(&self, found: Vec<Option<Query>>) -> Result<Vec<Query>, Refusal> {
        let mut queries = Vec::with_capacity(found.len());
        for (index, query) in found.into_iter().enumerate() {
            let same = |query: &Query| self.ids.get(index).is_none_or(|&id| id == query.id);
            let query = query.filter(same).ok_or_else(|| self.deleted(index))?;
            if let Some(reason) = &query.failure {
                let name = &self.request.queries[index];
                return Err(Refusal::new(ErrorCode::QueryFailed, format!("the query `{name}` has failed: {reason}")));
            }
            queries.push(query);
        }
        Ok(queries)
    }

    /// Records the queries that were found, now that their history is confirmed. Returns the cut that all have acknowledged.
    fn adopt(&mut self, cuts: &Cuts, tip: &Tip, found: Vec<Option<Query>>) -> Result<Option<Cut>, Refusal> {
        let queries = self.check(found)?;
        let (acked, behind) = (queries[0].acked, queries[0].acked_behind);
        let acked = acked.filter(|_| queries.iter().all(|query| (query.acked, query.acked_behind) == (acked, behind)));
        self.use_acked(cuts, tip, acked, behind)?;
        self.ids = queries.iter().map(|query| query.id).collect();
        self.views = BTreeSet::from_iter(queries.iter().flat_map(|query| &query.views).copied()).into_iter().collect();
        Ok(acked.filter(|&(epoch, _)| epoch == tip.epoch).map(|(_, cut)| cut))
    }

    /// Starts at the acknowledged cursor, if the client has asked for that or the watch falls back to it.
    pub(super) fn use_acked(
        &mut self,
        cuts: &Cuts,
        tip: &Tip,
        acked: Option<(Epoch, Cut)>,
        behind: BehindDigest,
    ) -> Result<(), Refusal> {
        match (&self.request.begin, self.fell_back_from) {
            _ if self.opened => {}
            (WatchStart::AfterProgress { unchanged_since, .. }, Some(last)) => {
                let first = unchanged_since.map_or(Ok(Cut(0)), |cursor| cuts.resolve(tip, cursor))?;
                let acked = acked.filter(|(epoch, cut)| *epoch == tip.epoch && (first..last).contains(cut));
                acked.map_or(Ok(()), |(_, cut)| self.start_after(cut, behind))?;
            }
            (WatchStart::Acked, _) => {
                let why = match self.reader {
                    Some(_) => "the subscription has no acknowledged cursor",
                    None => "the queries do not all have one and the same acknowledged cursor",
                };
                let (epoch, cut) = acked.ok_or_else(|| Refusal::new(ErrorCode::NotAcked, why))?;
                if epoch != tip.epoch {
                    return Err(gone("the acknowledged cursor is of an earlier epoch"));
                }
                self.start_after(cut, behind)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Records which of an acknowledgement's queries may be in a gap at its cut. Only an evaluator can tell whether they are.
    fn adopt_for_check(&mut self, Shared { catalog, cuts, .. }: &Shared, cut: Cut, found: Vec<Option<Query>>) {
        let reads_a_program = |view: &ViewId| {
            let versions = catalog.revisions.iter().filter_map(|revision| revision.network.views.get(view));
            versions.flat_map(|view| &view.from).any(|output| matches!(output.publisher, Publisher::Program(_)))
        };
        // The registry refuses the others without a change, or has none to make.
        let is_in_time = cut >= cuts.follower.floor() && found.iter().all(Option::is_some);
        let moves = |query: &Query| is_in_time && query.failure.is_none() && query.acked < Some((cuts.epoch(), cut));
        let doubtful =
            found.into_iter().flatten().filter(|query| moves(query) && query.views.iter().any(reads_a_program));
        (self.ids, self.start, self.stage) =
            (doubtful.map(|query| query.id).collect(), Start::Check(cut), Stage::Resolved);
    }
}
