//! Refusals as problem documents (RFC 9457), each with the status that its code calls for.

use axum::{
    Json,
    extract::rejection::PathRejection,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use cutwater_api::{ErrorCode, Problem, RuleError, TokenError};
use cutwater_datalog::{Diagnostic, Diagnostics};

use super::metrics::LimitReached;
use crate::Refusal;

pub(crate) const MEDIA_TYPE: &str = "application/problem+json";
/// A detail may quote what a client sent, and is cut off at this length.
const DETAIL_BYTES: usize = 1000;
const QUERY_ERRORS_BYTES: usize = 16 << 10;

/// A request that failed, as a handler returns it.
#[derive(Debug)]
pub(crate) struct HttpError {
    refusal: Refusal,
    /// What is wrong with a query's text, if that is the reason.
    errors: Option<Vec<RuleError>>,
}

fn status(code: ErrorCode) -> StatusCode {
    match code {
        ErrorCode::BadRequest
        | ErrorCode::BadBody
        | ErrorCode::BadQuery
        | ErrorCode::BadArgument
        | ErrorCode::BadRow
        | ErrorCode::BadNetwork
        | ErrorCode::BadCursor => StatusCode::BAD_REQUEST,
        ErrorCode::BadToken | ErrorCode::TokenExpired => StatusCode::UNAUTHORIZED,
        ErrorCode::Forbidden => StatusCode::FORBIDDEN,
        ErrorCode::UnknownPath
        | ErrorCode::UnknownSource
        | ErrorCode::UnknownProducer
        | ErrorCode::UnknownQuery
        | ErrorCode::UnknownSubscription
        | ErrorCode::UnknownProgram
        | ErrorCode::UnknownRelation
        | ErrorCode::UnknownRow
        | ErrorCode::UnknownRevision
        | ErrorCode::UnknownHost
        | ErrorCode::QueryDeleted => StatusCode::NOT_FOUND,
        ErrorCode::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
        ErrorCode::BodyTooSlow => StatusCode::REQUEST_TIMEOUT,
        ErrorCode::SeqConflict
        | ErrorCode::QueryConflict
        | ErrorCode::Deadlock
        | ErrorCode::SourceChanged
        | ErrorCode::VersionConflict
        | ErrorCode::QueryFailed
        | ErrorCode::MixesTenants
        | ErrorCode::RowExists
        | ErrorCode::HasParameters
        | ErrorCode::ProgramFailed
        | ErrorCode::NotAcked
        | ErrorCode::LeaseConflict
        | ErrorCode::ClusterReplaced
        | ErrorCode::RevisionConflict
        | ErrorCode::HostConflict
        | ErrorCode::HasFacts
        | ErrorCode::BreaksQueries => StatusCode::CONFLICT,
        ErrorCode::CursorGone | ErrorCode::PositionGone | ErrorCode::LogGone | ErrorCode::ProducerForgotten => {
            StatusCode::GONE
        }
        ErrorCode::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        ErrorCode::TooManyQueries
        | ErrorCode::TooManyFacts
        | ErrorCode::TooManyStreams
        | ErrorCode::TooManyRequests
        | ErrorCode::TooMuchWork
        | ErrorCode::TooManyConnections => StatusCode::TOO_MANY_REQUESTS,
        ErrorCode::NotReached | ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        ErrorCode::Other => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

impl From<Refusal> for HttpError {
    fn from(refusal: Refusal) -> Self {
        HttpError { refusal, errors: None }
    }
}

impl From<Diagnostics> for HttpError {
    fn from(Diagnostics(diagnostics): Diagnostics) -> Self {
        let Diagnostic { line, column, ref message, .. } = diagnostics[0];
        let refusal = Refusal::new(ErrorCode::BadQuery, format!("line {line}, column {column}: {message}"));
        let errors = diagnostics.into_iter().map(rule_error).collect();
        HttpError { refusal, errors: Some(errors) }
    }
}

impl HttpError {
    /// The errors of a query: the first, and as many more as fit. A refusal has no window, and may stay unread.
    pub(crate) fn bad_query(diagnostics: Diagnostics) -> Self {
        let HttpError { refusal, errors } = diagnostics.into();
        HttpError { refusal, errors: Some(first_few(errors.unwrap_or_default())) }
    }

    /// Whether its client is to send the request again.
    pub(crate) fn is_temporary(&self) -> bool {
        matches!(status(self.refusal.code), StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS)
    }

    /// The errors of a network.
    pub(crate) fn bad_network(diagnostics: Diagnostics) -> Self {
        let HttpError { refusal, errors } = diagnostics.into();
        HttpError { refusal: Refusal { code: ErrorCode::BadNetwork, ..refusal }, errors }
    }
}

pub(crate) fn first_few(mut errors: Vec<RuleError>) -> Vec<RuleError> {
    let mut bytes = 0;
    errors.retain(|error| {
        let is_first = bytes == 0;
        bytes += serde_json::to_vec(error).expect("every document can be encoded").len();
        is_first || bytes <= QUERY_ERRORS_BYTES
    });
    errors
}

pub(crate) fn rule_error(diagnostic: Diagnostic) -> RuleError {
    let rendered = diagnostic.to_string();
    let Diagnostic { message, line, column, help, .. } = diagnostic;
    RuleError { message, line, column, help, rendered }
}

impl From<TokenError> for Refusal {
    fn from(error: TokenError) -> Self {
        // For both, clients are to get a new token and go on.
        let code = if matches!(error, TokenError::Expired | TokenError::Revoked) {
            ErrorCode::TokenExpired
        } else {
            ErrorCode::BadToken
        };
        Refusal::new(code, error.to_string())
    }
}

impl From<PathRejection> for HttpError {
    fn from(rejection: PathRejection) -> Self {
        Refusal::new(ErrorCode::BadRequest, rejection.body_text()).into()
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let HttpError { refusal: Refusal { code, mut detail, limit, temporary, generation }, errors } = self;
        if !matches!(code, ErrorCode::BreaksQueries | ErrorCode::HasFacts) {
            detail.truncate(detail.floor_char_boundary(DETAIL_BYTES));
        }
        let (status, first) = (status(code), errors.iter().flatten().next());
        let problem = Problem {
            title: status.canonical_reason().unwrap_or_default().to_owned(),
            status: status.as_u16(),
            code,
            detail,
            limit: limit.map(str::to_owned),
            temporary,
            generation,
            line: first.map(|error| error.line),
            column: first.map(|error| error.column),
            errors,
        };
        let mut response = (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], Json(problem)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        } else if code == ErrorCode::TooManyConnections {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response.extensions_mut().insert(code);
        if let Some(limit) = limit {
            response.extensions_mut().insert(LimitReached(limit));
        }
        response
    }
}
