//! Requests that one log answers: how long to wait, and what the log's reply means to a client.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    CutRange, log,
    log::{
        FOLLOWS_TIMEOUT,
        batch::Batch,
        subscriptions::{Action, Outcome, SubscriptionCommand, SubscriptionName},
    },
};

use super::{Reply, RequestId};
use crate::{Refusal, Token};

/// How long a log has to answer. That is time enough to elect a leader.
pub(super) const TIMEOUT: Duration = Duration::from_secs(5);
/// A write gets one more second for this many bytes.
const BYTES_PER_SECOND: usize = cutwater_runtime::mib(1);

/// A request in flight at a log.
#[derive(Debug)]
pub(super) struct CallTag {
    pub(super) request_id: RequestId,
    pub(super) purpose: Purpose,
    /// That of the request, whose client may have gone.
    pub(super) token: Option<Arc<Token>>,
}

/// What a call is for, as far as that changes the meaning of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Source,
    Registry,
    Catalog,
    /// The reply is for a watch, and not for its client.
    Lookup,
    /// An acknowledgement. Once it is durable, the gateway's history has yet to be confirmed.
    Acknowledge,
    /// The tip, once an acknowledgement is durable. That counts if the gateway's history is still the present one.
    Confirm,
    /// The tip and then the catalog's version, which settle the cut of an examination and its revision.
    Examine,
    /// The tip, for a client, if the gateway's history is the present one.
    Tip,
    /// Which subscriptions have changed. It is for no single request.
    Changes,
    /// The lookup of a subscription that has this number, for all the readers that wait for it.
    Record(u64),
    /// The call of this number that [reads share](super::rounds).
    Round(u64),
    /// The cluster's time. It is for no single request.
    Clock,
    /// The note that a reader is held at this diff.
    Held(CutRange),
    /// Nobody waits for the reply.
    Unanswered,
}

pub(super) fn timeout(batch: &Batch) -> Duration {
    let follows = if batch.header().follows.is_empty() { Duration::ZERO } else { FOLLOWS_TIMEOUT };
    TIMEOUT + follows + Duration::from_secs((batch.size() / BYTES_PER_SECOND) as u64)
}

pub(super) fn interpret(purpose: Purpose, reply: log::Reply) -> Reply {
    match reply {
        log::Reply::Done => Reply::Done,
        log::Reply::Written(position, mark) => Reply::Written(position, mark),
        log::Reply::Epoch(epoch) => Reply::Epoch(epoch),
        log::Reply::Reach(position) => Reply::Reach(position),
        log::Reply::LatestWrite(write) => Reply::LatestWrite(write),
        log::Reply::Hold(hold) => Reply::Hold(hold),
        log::Reply::RowCounts(counts) => Reply::RowCounts(counts),
        log::Reply::Rows(page) => Reply::Rows(page),
        log::Reply::Page(page) => Reply::Page(page),
        log::Reply::Version(version) => Reply::Version(version),
        log::Reply::Created(_) => Reply::Registered { created: true },
        log::Reply::Same(_) => Reply::Registered { created: false },
        log::Reply::Replaced(_) => Reply::Replaced,
        log::Reply::Listed { queries, more } => Reply::Listed { queries, more },
        log::Reply::Scanned { queries, next } => Reply::Scanned { queries, next },
        log::Reply::Status(status) => Reply::Status(status),
        log::Reply::Tip(tip) => Reply::Tip(tip),
        log::Reply::Catalog(catalog) => Reply::CatalogVersion(catalog.tag.version),
        log::Reply::CatalogVersion(version) => Reply::CatalogVersion(version),
        log::Reply::Conflict if purpose == Purpose::Catalog => Reply::CatalogIsStale,
        log::Reply::Time(time) => Reply::Time(UNIX_EPOCH + Duration::from_millis(time)),
        log::Reply::Span(page) => Reply::Span(page),
        log::Reply::Archives(archives) => Reply::Archives(archives),
        log::Reply::Exported(exported) => Reply::Exported(exported),
        log::Reply::Subscriptions(outcome) if !matches!(outcome, Outcome::NoSuchSubscription | Outcome::Leased) => {
            Reply::Subscriptions(outcome)
        }
        refused => Reply::Refused(refusal(purpose, refused)),
    }
}

pub(super) fn refusal(purpose: Purpose, reply: log::Reply) -> Refusal {
    match reply {
        log::Reply::Conflict if purpose == Purpose::Source => Refusal::new(
            ErrorCode::SeqConflict,
            "this producer has sent a later `seq`, or this one with other changes, or a `consecutive` write skips one",
        ),
        log::Reply::Conflict => {
            let why = "a query of this name has another text; to replace it, give `replace=true` or `--replace`";
            Refusal::new(ErrorCode::QueryConflict, why)
        }
        log::Reply::Changed(position) => Refusal::new(
            ErrorCode::SourceChanged,
            format!("the source is not as it was at the position in `if_positions`; it is at {} now", position.0),
        ),
        log::Reply::BeingReplaced(holder) => Refusal::new(
            ErrorCode::SourceChanged,
            holder.map_or("the source is replacing some of these rows itself; try again when it has finished".into(), |holder| {
                format!(
                    "some of these rows are being replaced by the producer `{holder}`. Wait for that command to end, \
                     or if it was broken off, run it again for the relations in that name"
                )
            }),
        ),
        log::Reply::Stale => Refusal::new(
            ErrorCode::VersionConflict,
            "another request for this name has been answered since its version was read",
        ),
        log::Reply::Gone if purpose == Purpose::Source => {
            Refusal::new(ErrorCode::LogGone, "this part of the log is older than the retention, and is gone")
        }
        log::Reply::Gone => {
            Refusal::new(ErrorCode::CursorGone, "the cursor is older than the retention or one of the queries")
        }
        log::Reply::TimedOut => Refusal::new(
            ErrorCode::NotReached,
            format!("the positions in `follows` were not reached within {FOLLOWS_TIMEOUT:?}"),
        ),
        log::Reply::QuotaExceeded(exceeded) if purpose == Purpose::Source => exceeded.into(),
        log::Reply::QuotaExceeded(exceeded) => Refusal { code: ErrorCode::TooManyQueries, ..exceeded.into() },
        log::Reply::ProducerRefused(log::ProducerRefusal::Forgotten) => Refusal::new(
            ErrorCode::ProducerForgotten,
            "the source has forgotten temporary producers that were made as late as this one, and cannot tell what it has written; \
             go on under a new name. If this one is new, its maker's clock is behind",
        ),
        log::Reply::ProducerRefused(log::ProducerRefusal::TooMany) => Refusal::at_limit(
            ErrorCode::TooManyFacts,
            "facts",
            "this tenant has as many producers and checkpoints as its quota `facts` allows; use a name that has written before, \
             or a temporary one, which ends in `~made~` and the milliseconds since 1970",
        ),
        log::Reply::ProducerRefused(log::ProducerRefusal::TooFast) => Refusal::at_limit(
            ErrorCode::TooManyRequests,
            "facts",
            "this tenant makes more producers in a minute than its quota `facts` allows; use each for more writes, or send the request again later",
        ),
        log::Reply::NoSuchView => {
            Refusal::new(ErrorCode::Unavailable, "a new revision has changed the views; send the request again")
        }
        log::Reply::WouldBreak(broken) => Refusal::new(ErrorCode::BreaksQueries, broken.to_string()),
        log::Reply::HasParameters(name) => has_parameters(&name),
        log::Reply::NoSuchQuery(name) => unknown_query(&name),
        log::Reply::Subscriptions(Outcome::NoSuchSubscription) => unknown_subscription(),
        log::Reply::Subscriptions(Outcome::Leased) => leased(),
        log::Reply::Overloaded(why) => {
            let limit = match why {
                log::Overload::InFlight => "in_flight_bytes",
                log::Overload::Disk => "log_low_watermark",
                log::Overload::Lag => "evaluation_lag",
                log::Overload::Held => "held_by",
                log::Overload::Undeclared => "declared_relations",
                log::Overload::OutOfTurn => "pipeline",
                log::Overload::Indexing => "indexing",
                log::Overload::Backlog => "alone_backlog",
                log::Overload::Halted => return Refusal::new(ErrorCode::Unavailable, why.to_string()),
                log::Overload::Fenced => return fenced(),
            };
            Refusal::at_limit(ErrorCode::Unavailable, limit, format!("{why}; send the request again later"))
        }
        log::Reply::Unknown => {
            Refusal::new(ErrorCode::Unavailable, "the log did not answer; send the same request again")
        }
        other => panic!("{other:?} is no reply to a gateway's call for {purpose:?}"),
    }
}

pub(super) fn new_epoch() -> Refusal {
    Refusal::new(ErrorCode::Unavailable, "a new epoch has begun; send the request again")
}

pub(crate) fn fenced() -> Refusal {
    Refusal::new(ErrorCode::Unavailable, log::Overload::Fenced.to_string())
}

pub(crate) fn unknown_query(name: &str) -> Refusal {
    Refusal::new(ErrorCode::UnknownQuery, format!("there is no query `{name}`"))
}

pub(super) fn has_parameters(name: &str) -> Refusal {
    let why = format!(
        "the query `{name}` has parameters, so it can only be read: `POST /v1/queries/{name}/read`, or `cutwater read`"
    );
    Refusal::new(ErrorCode::HasParameters, why)
}

pub(crate) fn unknown_subscription() -> Refusal {
    Refusal::new(ErrorCode::UnknownSubscription, "the token's subject has no subscription of this name")
}

pub(crate) fn leased() -> Refusal {
    Refusal::new(ErrorCode::LeaseConflict, "another reader has the subscription's lease, or has had a later one")
}

pub(super) fn change_subscription(name: SubscriptionName, action: Action) -> log::Request {
    log::Request::Change(log::Command::Subscription(SubscriptionCommand { name, action, now: 0, quotas: (0, 0) }))
}
