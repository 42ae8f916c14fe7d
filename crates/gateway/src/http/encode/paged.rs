//! Responses that are too long to hold, and are fetched page by page as the client reads.
//!
//! A page is no larger than the response's window, and the next is fetched only once it has all become text.

use std::sync::Arc;

use axum::{
    body::{Body, Bytes},
    http::header,
    response::{IntoResponse, Response},
};
use cutwater_api::ErrorCode;
use cutwater_protocol::log::PAGE_BYTES;
use futures_util::{StreamExt, stream};

use crate::Refusal;
use crate::http::{
    AppState,
    extract::Expiry,
    limits::{Account, Window},
};

/// Why rendering has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// The frame is long enough.
    FrameFull,
    /// It needs another page.
    NeedsPage,
    /// The response is complete.
    Done,
    /// It names something of a revision that this gateway has yet to hear of.
    Stale,
}

/// A long response, and how far it has been written.
pub(crate) trait PagedResponse: Sized + Send + 'static {
    /// Fetches the next page, of about this size.
    fn fetch(&mut self, app: &AppState, bytes: usize) -> impl Future<Output = Result<(), Refusal>> + Send;

    /// Writes more of that page, until `out` is long enough.
    fn render(&mut self, out: &mut Vec<u8>, limit_bytes: usize) -> Step;

    /// A refusal of the first page is the response. One of a later page aborts the connection.
    async fn respond(
        self,
        app: Arc<AppState>,
        (account, expiry): (Arc<Account>, Expiry),
        content_type: &'static str,
    ) -> Result<Response, Refusal> {
        let pager =
            Pager { response: self, app, window: account.page_window()?, account, expiry, step: Step::NeedsPage };
        let (first, pager) = pager.next_frame().await?;
        let body = if pager.step == Step::Done {
            Body::from(first)
        } else {
            let next = |pager: Pager<Self>| async move {
                if pager.step == Step::Done {
                    return Ok(None);
                }
                pager.next_frame().await.map(Some)
            };
            Body::from_stream(stream::iter([Ok(first)]).chain(stream::try_unfold(pager, next)))
        };
        Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
    }
}

struct Pager<P> {
    response: P,
    app: Arc<AppState>,
    account: Arc<Account>,
    expiry: Expiry,
    window: Window,
    step: Step,
}

impl<P: PagedResponse> Pager<P> {
    /// Fetches a page if the last is used up, and makes a frame, which may be empty.
    async fn next_frame(mut self) -> Result<(Bytes, Self), Refusal> {
        if self.step == Step::NeedsPage {
            let (account, bytes) = (self.account.clone(), self.window.bytes.min(PAGE_BYTES));
            self = account.fetch(async move { self.response.fetch(&self.app, bytes).await.map(|()| self) }).await?;
            self.expiry.check()?;
        }
        let mut text = Vec::new();
        self.step = self.response.render(&mut text, self.window.frame_bytes());
        if self.step == Step::Stale {
            return Err(Refusal::new(ErrorCode::Unavailable, "this gateway has yet to get a new revision; try again"));
        }
        Ok((self.window.frame(text), self))
    }
}
