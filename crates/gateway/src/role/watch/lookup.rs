//! How a watch opens: it finds its queries, has the cut log confirm their history, and has the floor held if it is to catch up.

use std::{collections::BTreeSet, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    log,
    log::{Query, Tip},
    watch::Start,
};

use super::{Context, Stage, WatchState, resume::AckedCursor};
use crate::{
    Refusal,
    role::{WatchStart, calls, calls::Purpose, cuts::Cuts, rounds::Question},
};

/// The pause between two lookups for a failure.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(50);

impl WatchState {
    pub(in crate::role) fn on_lookup(&mut self, context: &mut Context, reply: log::Reply) -> Result<(), Refusal> {
        if let Stage::Confirming(found) = &mut self.stage {
            let (found, tip) = (std::mem::take(found), context.shared.confirm(reply)?);
            return self.on_confirmed(context, &tip, found);
        }
        match (reply, &self.stage) {
            (log::Reply::FloorHeld { cut, lasts }, &Stage::Holding { is_at_released }) => {
                context.shared.cuts.holds.on_granted(cut, lasts);
                // A merged diff that went beyond a released cut would be held again.
                if let Some(released) =
                    self.released_before(cut, lasts, &context.shared.cuts).filter(|_| !is_at_released)
                {
                    self.stage = Stage::Holding { is_at_released: true };
                    context.shared.call(
                        context.io,
                        self.request_id,
                        Purpose::Lookup,
                        log::Request::HoldFloorAt(released),
                    );
                } else {
                    (self.catches_up_from, self.stage) = (Some(cut.min(self.tip)), Stage::Resolved);
                }
            }
            (reply, &Stage::Failing { since, .. }) => {
                let next_lookup = context.io.now() + LOOKUP_INTERVAL;
                self.stage = Stage::Failing { since, next_lookup };
                if let log::Reply::Found(found) = reply {
                    let queries = self.check(found)?;
                    if !queries.iter().map(|query| &query.id).eq(&self.ids) {
                        self.begin_again(context);
                    } else if queries.iter().any(|query| query.verdict.is_some()) && !self.is_within_event {
                        // It may have come back, and its evaluator have yet to hear of that.
                        self.stage = Stage::Idle { until: next_lookup };
                    }
                }
            }
            (log::Reply::Found(found), _) => self.confirm(context, found),
            (refused, _) => return Err(calls::refusal(Purpose::Lookup, refused)),
        }
        Ok(())
    }

    pub(super) fn look_up(&mut self, context: &mut Context) {
        if let Some(reader) = &mut self.reader {
            return reader.look_up(context, self.request_id);
        }
        let (tenant, names) = (self.request.tenant.clone(), self.request.queries.clone());
        if self.is_answer() {
            return context.shared.rounds.ask(Question::Lookup(tenant, names), self.request_id);
        }
        context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::Lookup { tenant, names });
    }

    /// Has the cut log confirm the history of what the lookup has found.
    pub(super) fn confirm(&mut self, context: &mut Context, found: Vec<Option<Query>>) {
        if self.is_answer() {
            self.freshen(context.shared, &found);
            context.shared.rounds.ask(Question::Tip, self.request_id);
        } else {
            context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::Tip);
        }
        self.stage = Stage::Confirming(found);
    }

    fn on_confirmed(&mut self, context: &mut Context, tip: &Tip, found: Vec<Option<Query>>) -> Result<(), Refusal> {
        let cuts = &context.shared.cuts;
        self.tip = tip.cut;
        if self.ack.is_some() {
            return self.resolve_ack(cuts, tip, found);
        }
        let acked = match self.summary() {
            Some(subscription) => subscription.acked.map(AckedCursor::from),
            None => self.adopt(cuts, tip, found)?,
        };
        self.stage = Stage::Resolved;
        if self.opened {
            return Ok(());
        }
        self.check_page(cuts, tip)?;
        self.settle_start(cuts, tip, acked)?;
        self.reader.iter_mut().for_each(|reader| reader.needs_locating = true);
        self.finish_replay(cuts);
        let start = acked.filter(|acked| acked.epoch == tip.epoch && self.start == Start::After(acked.cut));
        if start.is_some_and(|start| start.cut < cuts.follower.floor()) {
            self.stage = Stage::Holding { is_at_released: false };
            context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::HoldFloor);
        }
        Ok(())
    }

    /// The queries, if all exist and have not failed. Until the watch has opened, it goes on with one that has replaced its own.
    fn check(&self, found: Vec<Option<Query>>) -> Result<Vec<Query>, Refusal> {
        let mut queries = Vec::with_capacity(found.len());
        for (index, query) in found.into_iter().enumerate() {
            let same = |query: &Query| !self.opened || self.ids[index] == query.id;
            let query = query.filter(same).ok_or_else(|| self.deleted(index))?;
            if let Some(reason) = query.present_failure() {
                let detail = format!("the query `{}` has failed: {reason}", self.request.queries[index]);
                return Err(Refusal {
                    temporary: query.failure.is_none(),
                    ..Refusal::new(ErrorCode::QueryFailed, detail)
                });
            }
            if query.has_parameters && self.read.is_none() {
                return Err(calls::has_parameters(&self.request.queries[index]));
            }
            queries.push(query);
        }
        Ok(queries)
    }

    /// Records the queries that were found, now that their history is confirmed. Returns the cursor that all have acknowledged.
    fn adopt(&mut self, cuts: &Cuts, tip: &Tip, found: Vec<Option<Query>>) -> Result<Option<AckedCursor>, Refusal> {
        let queries = self.check(found).map_err(|missing| match self.request.begin {
            // The queries may have been undone with the cursor.
            WatchStart::After(cursor) | WatchStart::AfterProgress { cursor, .. } if !self.opened => {
                cuts.resolve(tip, cursor, None).err().unwrap_or(missing)
            }
            _ => missing,
        })?;
        self.ids = queries.iter().map(|query| query.id).collect();
        self.views = BTreeSet::from_iter(queries.iter().flat_map(|query| &query.views).copied()).into_iter().collect();
        Ok(AckedCursor::common_to(&queries))
    }
}
