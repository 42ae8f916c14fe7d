//! The HTTP interface as types: its documents, its error codes and its tokens. docs/interface.md is the contract.
//!
//! The gateway, the client and the tests all use these, and the OpenAPI document is derived from them. For speed the
//! gateway parses writes and renders events by hand, in one pass; its tests hold that code to these types.

mod ask;
mod descent;
mod error;
pub mod exact_json;
pub mod history;
mod hosts;
mod inside;
mod meta;
pub mod notation;
pub mod programs;
mod queries;
mod raw_json;
mod read;
mod revisions;
mod row;
mod sources;
pub mod status;
pub mod subscriptions;
mod token;

pub use ask::{Ask, Asked, QueryChange, Supposed};
pub use descent::Descent;
pub use error::{ErrorCode, Problem, RuleError, StreamError};
pub use hosts::{Join, Membership, Revocation, Scale, Shards};
pub use inside::{Explanation, ListedCut, RelationRows, Step, StepKind, TenantQuery, Why};
pub use meta::Meta;
pub use queries::{
    Acknowledgement, Answer, Behind, Cause, Change, CutInfo, Event, EventKind, NameVersion, Query, QueryDetails,
    QueryWarnings, Waiting,
};
pub use raw_json::RawJson;
pub use read::{Page, Read};
pub use revisions::{
    AnswerPreview, Apply, BrokenQuery, DroppedFacts, NetworkText, Networks, Preview, Rollout, RolloutState,
};
pub use row::{Positions, Row};
pub use sources::{
    Batch, BatchWritten, Changes, Clear, EarlierWrite, Logged, Pipelined, ProducerState, SourceRows, Transaction,
    WriteHeader, Written,
};
pub use token::{EXPECTED_SUBJECT, Grant, Subject, TokenError, Verifier, mint, mint_for_subscription, mint_own};

/// How Cutwater names itself in its requests. Some firewalls refuse one without that.
pub const USER_AGENT: &str = concat!("cutwater/", env!("CARGO_PKG_VERSION"));
