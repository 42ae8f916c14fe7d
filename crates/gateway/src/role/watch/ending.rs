//! What a watch does when its evaluator ends it.

use cutwater_api::ErrorCode;
use cutwater_protocol::watch::{EndReason, Start};
use cutwater_topology::{Quota, QuotaExceeded};

use super::{Context, Stage, WatchState};
use crate::{
    Refusal,
    role::{
        calls::{new_epoch, unknown_query},
        evaluators::FailoverReason,
    },
};

impl WatchState {
    /// The evaluator has ended the subscription. The watch ends too, unless it has somewhere to go on.
    pub(super) fn on_ended(&mut self, context: &mut Context, ending: EndReason) -> Result<(), Refusal> {
        let is_check = matches!(self.start, Start::Check(_));
        if matches!(ending, EndReason::Gone | EndReason::Trimmed) && self.try_elsewhere(context) {
            return Ok(());
        }
        match ending {
            EndReason::InGap if is_check => Err(Refusal::new(
                ErrorCode::CursorGone,
                "one of the queries has no answer at this cursor, as it or a program that it reads had failed; acknowledge \
                 each query at a cursor of its own stream",
            )),
            EndReason::InGap if self.read.is_some() => Err(Refusal::new(
                ErrorCode::Unavailable,
                "a program that the query reads has failed, and a read has no earlier rows",
            )),
            EndReason::InGap => Err(Refusal::new(
                ErrorCode::Unavailable,
                "a program that the query reads has failed, and no earlier answer is within the retention",
            )),
            EndReason::Reinterpreted(query) => Err(gone(&format!(
                "the cursor is from before the upgrade, and the query `{}` depends on a rule whose meaning has been corrected",
                self.request.queries[query]
            ))),
            EndReason::Mixes(query, why) => Err(Refusal::new(ErrorCode::MixesTenants, self.not_partial(query, &why))),
            EndReason::Refused(refusal) => Err(refusal.into()),
            EndReason::Checked | EndReason::Reached(_) | EndReason::CutShort(_) => unreachable!("that is no refusal"),
            _ if is_check => {
                Err(Refusal::new(ErrorCode::Unavailable, "one of the queries has just ended; send the request again"))
            }
            EndReason::Deleted(query) if self.reader.is_some() => Err(self.deleted(query)),
            EndReason::Younger(query) => {
                Err(gone(&format!("the cursor is older than the query `{}`", self.request.queries[query])))
            }
            EndReason::Gone | EndReason::Trimmed if self.opened => Err(below_the_floor()),
            EndReason::Gone if matches!(self.start, Start::After(_)) => Err(beyond_retention()),
            EndReason::Gone => Err(new_epoch()),
            EndReason::Trimmed => {
                let limit = context.shared.catalog.network().quotas.of(&self.request.tenant).history;
                let exceeded = QuotaExceeded { quota: Quota::History, limit };
                Err(expired(Quota::History.key(), &format!("what comes next is no longer kept: {exceeded}")))
            }
            EndReason::Stalled => self.fail_over(context, FailoverReason::Lost),
            // A client that is told of a failure must find it when it reads the query, at any gateway. And neither
            // news names a cut, so only the registry can tell whether the client may have it.
            EndReason::Failed(..) | EndReason::Deleted(_) => {
                self.unsubscribe(context.io, context.evaluators);
                self.stage = Stage::Failing { since: context.io.now(), next_lookup: context.io.now() };
                Ok(())
            }
        }
    }

    pub(super) fn not_partial(&self, query: usize, why: &str) -> String {
        format!("`partial=ok` cannot leave a tenant behind, as the query `{}` {why}", self.request.queries[query])
    }

    pub(super) fn deleted(&self, query: usize) -> Refusal {
        let name = &self.request.queries[query];
        if self.opened {
            Refusal::new(ErrorCode::QueryDeleted, format!("the query `{name}` was deleted"))
        } else {
            unknown_query(name)
        }
    }
}

/// For a stream that has been served. Its cut may be past the client's cursor, by progress that was withheld. If that cursor is
/// acknowledged, it is still good: that is for the client's next request to find.
pub(super) fn below_the_floor() -> Refusal {
    Refusal::new(ErrorCode::Unavailable, "the watch has fallen below the floor")
}

pub(super) fn beyond_retention() -> Refusal {
    expired(
        "retention",
        "what comes next is no longer kept; beyond the retention a cursor lasts only if it is acknowledged, and its \
                 answer fits the tenant's quota `saved_answers` and the logs' disks",
    )
}

pub(super) fn gone(why: &str) -> Refusal {
    Refusal::new(ErrorCode::CursorGone, format!("{why}; start from a snapshot"))
}

/// By its `limit` a client tells this from a cursor that was undone, after which it must not go on from an earlier one.
fn expired(limit: &'static str, why: &str) -> Refusal {
    Refusal { limit: Some(limit), ..gone(why) }
}
