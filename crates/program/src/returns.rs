//! How a tenant comes back at the end of its own gap.
//!
//! Its rows are inserted as one change, which costs the others least. But its trial has shown only that they can be evaluated from scratch,
//! and a change may take any multiple of that. So if that step fails, the copy tells nobody. It loads the cut with the tenant,
//! and writes the difference from its stream. Its rows may have changed since the trial, so it has a turn in that load too.

use std::{cell::RefCell, sync::Arc};

use cutwater_engine::{Cause, Exhausted, Patience};
use cutwater_protocol::{Cut, Tenants};
use cutwater_rows::Tally;
use cutwater_runtime::{Fatal, Io};
use cutwater_stream::{Delta, Payload, Stream};

use crate::{Pending, ProgramNode, gap::State};

/// A tenant that returns has a turn that is longer by so many times the work of its trial. The others may wait for two such: its step's and its load's.
const RETURN_MARGIN: u64 = 2;

/// The tenants that return at a cut which the evaluator has been given. It gets no later cut until that one is written.
pub(crate) struct Return {
    pub(crate) cut: Cut,
    pub(crate) tenants: Tenants,
}

impl ProgramNode {
    /// How much work a tenant has beyond the usual turn.
    pub(crate) fn extra_work(&self, tenant: &Arc<str>) -> u64 {
        let attempt = self.own_gaps.notice().and_then(|notice| notice.attempts.get(tenant));
        attempt.map_or(0, |attempt| attempt.work.saturating_mul(RETURN_MARGIN))
    }

    /// The cut that it is loading for a tenant's return.
    pub(crate) fn return_load(&self) -> Option<Cut> {
        let State::Evaluating { resumes_at: Some((_, cut)) } = self.state else { return None };
        let follows_rows = self.outlet.stream(self.publisher).gaps().is_some_and(|gaps| !gaps.all.is_open());
        (self.cut.is_none() && self.runner.next_cut().is_none_or(|next| next == cut) && follows_rows).then_some(cut)
    }

    /// Loads the cut of a step that has failed, if that may be for a tenant's return.
    pub(crate) fn load_for_return(
        &mut self,
        io: &mut dyn Io,
        cut: Cut,
        exhausted: &Exhausted,
    ) -> Result<Option<Pending>, Fatal> {
        let is_the_cause = |it: &&Return| {
            it.cut == cut && !matches!(exhausted.cause, Cause::Error { .. }) && exhausted.tenants.is_subset(&it.tenants)
        };
        let Some(Return { tenants, .. }) = self.absences.returning.as_ref().filter(is_the_cause) else {
            return Ok(None);
        };
        tracing::info!(%cut, ?tenants, "loads again, as a return is too much for one change");
        let extra_work = tenants.iter().map(|tenant| self.extra_work(tenant)).fold(0, u64::saturating_add);
        self.light_return = (!self.is_heavy(cut, &exhausted.cause)).then_some(cut);
        self.take_back(io)?;
        self.publish_unchanged_before(io, cut)?;
        self.load_patience = Patience::LOAD.saturating_add(extra_work / self.setup.work.max(1));
        let start = self.inlet.epoch().map(|epoch| (epoch, cut));
        Ok(Some(self.load(io, start, start)))
    }
}

/// Given all the rows of a stream's next cut, deletes the others from the stream, and leaves those that are new.
pub(crate) fn reduce_to_difference(stream: &mut Stream, all: &mut Delta<Payload>) -> Result<(), Fatal> {
    let relations = all.changes.iter().map(|&(relation, _)| relation + 1).max().unwrap_or(0);
    let mut unmatched = Vec::from_iter((0..relations).map(|_| RefCell::new(Tally::default())));
    for (relation, rows) in &all.changes {
        unmatched[*relation].get_mut().subtract_all(&rows.clone().into_changes());
    }
    stream.delete(all.cut, |relation, rows| match unmatched.get(relation) {
        Some(unmatched) => unmatched.borrow_mut().cancel(&rows),
        None => rows,
    })?;
    all.changes.retain_mut(|(relation, rows)| {
        let unmatched = unmatched[*relation].get_mut();
        *rows = rows.clone().into_changes().filter(|row| unmatched.count(row) != 0).into();
        rows.size() > 0
    });
    Ok(())
}
