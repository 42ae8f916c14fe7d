//! Encoding responses: rows, events, answers and logs as JSON, a frame at a time.
//!
//! A response may have millions of rows, and a row millions of characters, so neither is ever held whole. Every encoder here
//! is incremental: it stops once its output has reached a limit, even within a row, and continues at the next call.

mod chunk;
mod events;
mod headers;
pub(crate) mod json;
mod log;
mod paged;
mod watch_body;

#[cfg(test)]
pub(super) use self::json::tests::any_split;
pub(super) use self::{
    headers::HeaderEncoders,
    json::{put_json, put_text},
    log::LogEncoder,
    paged::{PagedResponse, Step},
    watch_body::{AnswerBody, EventBody},
};
