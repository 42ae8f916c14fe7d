//! The token of the request that a task is serving.
//!
//! Whatever the task asks of the role goes with that token, so no handler can forget it. A connection is one task, and has one
//! request at a time.

use std::{cell::RefCell, sync::Arc};

use crate::Token;

tokio::task_local! {
    static TOKEN: RefCell<Option<Arc<Token>>>;
}

/// Runs a future for a token, or for none until one is [set].
pub(crate) fn scope<F: Future>(token: Option<Arc<Token>>, future: F) -> impl Future<Output = F::Output> {
    TOKEN.scope(RefCell::new(token), future)
}

pub(crate) fn set(token: Option<Arc<Token>>) {
    TOKEN.with(|present| present.replace(token));
}

pub(crate) fn get() -> Option<Arc<Token>> {
    TOKEN.with(|present| present.borrow().clone())
}
