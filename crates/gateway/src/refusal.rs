//! Why a request is refused, or a stream ends: a stable code for programs, and a sentence for people.

use cutwater_api::{ErrorCode, StreamError};
use cutwater_topology::{Quota, QuotaExceeded};

/// A request that was not carried out, or whose outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Refusal {
    /// What kind of refusal it is.
    pub code: ErrorCode,
    /// What is wrong, and what to do. Its wording may change.
    pub detail: String,
    /// The quota or other limit that was reached, if that is the reason.
    pub limit: Option<&'static str>,
    /// Whether a query has failed only until it fits again.
    pub temporary: bool,
    /// The subject's generation, if the token names an earlier one.
    pub generation: Option<u64>,
}

impl Refusal {
    pub(crate) fn new(code: ErrorCode, detail: impl Into<String>) -> Refusal {
        Refusal { code, detail: detail.into(), limit: None, temporary: false, generation: None }
    }

    /// A refusal at one of the limits in docs/limits.md, which the metrics count by this name.
    pub(crate) fn at_limit(code: ErrorCode, limit: &'static str, detail: impl Into<String>) -> Refusal {
        Refusal { limit: Some(limit), ..Refusal::new(code, detail) }
    }
}

impl From<&Refusal> for StreamError {
    fn from(Refusal { code, detail, limit, temporary, .. }: &Refusal) -> Self {
        StreamError { code: *code, detail: detail.clone(), limit: limit.map(str::to_owned), temporary: *temporary }
    }
}

impl From<QuotaExceeded> for Refusal {
    fn from(exceeded: QuotaExceeded) -> Refusal {
        let code = match exceeded.quota {
            Quota::Queries => ErrorCode::TooManyQueries,
            Quota::Facts => ErrorCode::TooManyFacts,
            Quota::Streams | Quota::WatchedQueries => ErrorCode::TooManyStreams,
            Quota::Requests => ErrorCode::TooManyRequests,
            Quota::Connections => ErrorCode::TooManyConnections,
            Quota::SavedAnswers => ErrorCode::CursorGone,
            _ => ErrorCode::QueryFailed,
        };
        Refusal::at_limit(code, exceeded.quota.key(), exceeded.to_string())
    }
}
