//! Errors: a stable code for programs, and a sentence for people.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, de::value::StrDeserializer};
use utoipa::ToSchema;

/// The kinds of error. Their names do not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Code)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A parameter, a header or a name is missing or malformed.
    BadRequest,
    /// The body is not the JSON that the request takes, or a row does not fit the schema.
    BadBody,
    /// A query's text has errors.
    BadQuery,
    /// An argument of a read is missing, unknown or of the wrong type.
    BadArgument,
    /// The row to explain does not fit its relation's columns.
    BadRow,
    /// A network has errors, or cannot follow the present one.
    BadNetwork,
    /// The string is no cursor, or no `next` of this read.
    BadCursor,
    /// The token is missing, malformed or forged.
    BadToken,
    /// The token has expired.
    TokenExpired,
    /// The token's subject may not do this.
    Forbidden,
    /// Nothing is served at this path.
    UnknownPath,
    /// The network has no such source.
    UnknownSource,
    /// The network has no such program.
    UnknownProgram,
    /// No producer of this name has written to the source.
    UnknownProducer,
    /// The tenant has no such query.
    UnknownQuery,
    /// The tenant has no such subscription, or it was deleted while it was read.
    UnknownSubscription,
    /// There is no such source, program or relation to look into.
    UnknownRelation,
    /// The row to explain does not hold at that cut.
    UnknownRow,
    /// The cluster does not remember such a revision.
    UnknownRevision,
    /// The cluster has no such host.
    UnknownHost,
    /// The path does not take this method.
    WrongMethod,
    /// The body took too long to arrive.
    BodyTooSlow,
    /// The producer has sent a later `seq`, or this one with other changes; or a `consecutive` write skips one.
    SeqConflict,
    /// A transaction after the position in `if_positions` has changed the source, or the source has no such position.
    SourceChanged,
    /// The producer holds its source, and what its write follows is held until it has released that.
    Deadlock,
    /// A query of this name has another text.
    QueryConflict,
    /// Another request for a query's name has been answered, or the catalog has changed, since the `version` was read.
    VersionConflict,
    /// Another network is being applied, or a host runs an earlier version than the gateway.
    RevisionConflict,
    /// Another host has that name, the host to drain is the last, or a host allows too few open files for the change.
    HostConflict,
    /// A network would break queries.
    BreaksQueries,
    /// A network would remove or rename a source or a relation that has rows.
    HasFacts,
    /// The query exceeded a quota, or a revision has broken it, and it is no longer evaluated.
    QueryFailed,
    /// A program on which an explanation, a relation or a preview depends has failed at that cut.
    ProgramFailed,
    /// With `partial=ok`: the query does not keep tenants apart.
    MixesTenants,
    /// The query has parameters, so it can only be read.
    HasParameters,
    /// A row matches the one whose absence was to be explained.
    RowExists,
    /// The query was deleted while it was watched.
    QueryDeleted,
    /// The queries do not all have the same acknowledged cursor.
    NotAcked,
    /// Another reader has the subscription's lease, or has had a later one.
    LeaseConflict,
    /// The cursor is of a cluster that has replaced this one by a restore. A snapshot from here would take its reader back.
    ClusterReplaced,
    /// What follows the cursor cannot be served exactly.
    CursorGone,
    /// A restore has undone a position in `at_least` or `follows`, as its `history` shows.
    PositionGone,
    /// This part of the log is no longer kept.
    LogGone,
    /// A tenant's temporary producer may have written and been forgotten. Nothing is written under its name again.
    ProducerForgotten,
    /// The body, or a row in it, is too large.
    BodyTooLarge,
    /// The tenant has as many queries as it may have.
    TooManyQueries,
    /// The write would leave the tenant with more facts or producers in its source than it may have.
    TooManyFacts,
    /// The tenant has as many streams at this gateway as it may have, or they name as many queries.
    TooManyStreams,
    /// The tenant has more requests waiting at this gateway than it may have.
    TooManyRequests,
    /// The token's subject has as many connections to this gateway as it may have.
    TooManyConnections,
    /// Evaluating from scratch, to read a query, explain a row, show a relation or preview a network, takes more than a quota or a limit allows.
    TooMuchWork,
    /// The positions in `follows` or `at_least` were not reached in time.
    NotReached,
    /// The cluster cannot answer now. The outcome is unknown: send the same request again.
    Unavailable,
    /// A code of a later version, as an older client reads it. No gateway sends this.
    #[serde(skip)]
    Other,
}

fn known_or_other<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ErrorCode, D::Error> {
    let name = String::deserialize(deserializer)?;
    Ok(ErrorCode::deserialize(StrDeserializer::<D::Error>::new(&name)).unwrap_or(ErrorCode::Other))
}

/// An error, as in RFC 9457.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The name of the status.
    pub title: String,
    /// The status of the response.
    pub status: u16,
    /// Stable, for programs to tell errors apart.
    #[serde(deserialize_with = "known_or_other")]
    pub code: ErrorCode,
    /// What is wrong, and what to do. Its wording may change.
    pub detail: String,
    /// The quota or other limit that was reached, if that is the reason.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<String>,
    /// With `query_failed`: the query comes back by itself once it fits, and a watch can then resume.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub temporary: bool,
    /// With `token_expired`, for a revoked token that has the claim `cutwater_generation`: what a new one must have there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generation: Option<u64>,
    /// With `bad_query`: the line of the first error, from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<usize>,
    /// With `bad_query`: the column of the first error, in characters from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<usize>,
    /// With `bad_query`: every error.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub errors: Option<Vec<RuleError>>,
}

/// One error or warning in a query's text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RuleError {
    /// What is wrong.
    pub message: String,
    /// From 1.
    pub line: usize,
    /// In characters, from 1.
    pub column: usize,
    /// What to do.
    pub help: Option<String>,
    /// All of this with an excerpt of the text, for a terminal.
    pub rendered: String,
}

impl Problem {
    /// Whether it is a `429` that only asks for the same request later.
    pub fn is_crowded(&self) -> bool {
        self.status == 429 && self.code != ErrorCode::TooManyFacts
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(errors) = &self.errors else { return f.write_str(&self.detail) };
        f.write_str("the rules were refused")?;
        errors.iter().try_for_each(|error| write!(f, "\n\n{}", error.rendered))
    }
}

/// The data of an `error` event, which ends a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = Refusal)]
pub struct StreamError {
    /// Stable, for programs to tell errors apart.
    #[serde(deserialize_with = "known_or_other")]
    pub code: ErrorCode,
    /// What is wrong, and what to do. Its wording may change.
    pub detail: String,
    /// The quota or other limit that was reached, if that is the reason.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<String>,
    /// With `query_failed`: the query comes back by itself once it fits, and a watch can then resume.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub temporary: bool,
}

/// The error came within a response whose status was 200.
impl From<StreamError> for Problem {
    fn from(StreamError { code, detail, limit, temporary }: StreamError) -> Self {
        Problem {
            title: "OK".to_owned(),
            status: 200,
            code,
            detail,
            limit,
            temporary,
            generation: None,
            line: None,
            column: None,
            errors: None,
        }
    }
}
