//! The gateway: what clients talk to. It is the only crate that serves HTTP.
//!
//! A gateway keeps nothing that matters: no registry, no answers and no history. So any gateway takes any request, and
//! losing one costs its clients a reconnection. It has two layers.
//!
//! ```text
//!   clients ══ HTTP ══▶ serve: tokens, JSON, events ── Request ──▶ Gateway ──▶ the logs' leaders
//!                       (a few threads)             ◀── Reply ───  (a role) ◀── the cut log, the query evaluators
//! ```
//!
//! [`Gateway`] makes every decision, and is a state machine like any other node, so the simulation runs it too.
//! [`serve`] only translates.

mod cursor;
mod http;
mod page_token;
mod quota_counter;
mod refusal;
mod role;
mod token;

pub use cursor::Cursor;
pub use http::{AuditFile, IdentityProvider, Options, Tls, Witness, openapi, serve};
pub use page_token::PageToken;
pub use quota_counter::QuotaShare;
pub use refusal::Refusal;
pub use role::{
    EventHeader, Examine, Gateway, QueryChange, QueryRead, Reading, RedirectPolicy, Replay, Reply, Request, RequestId,
    TenantBehind, Watch, WatchStart,
};
pub use token::{Issuer, Token};
