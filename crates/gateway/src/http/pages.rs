//! Responses that are too long to hold, and are fetched page by page as the client reads.
//!
//! A page is no larger than the response's window, and the next is fetched only once it has all become text.

use std::future::poll_fn;

use axum::{
    body::{Body, Bytes},
    http::header,
    response::{IntoResponse, Response},
};
use cutwater_log::protocol::PAGE_BYTES;
use futures_util::{StreamExt, stream};

use super::window::Window;
use crate::Refusal;

/// Why a response has no more text for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pause {
    /// The frame is long enough.
    Full,
    /// It needs another page.
    Spent,
    /// It is whole.
    Over,
}

/// A place in a long response.
pub(super) trait Pages: Sized + Send + 'static {
    /// Fetches the next page, of about this size.
    fn turn(&mut self, bytes: usize) -> impl Future<Output = Result<(), Refusal>> + Send;

    /// Writes more of that page, until `out` is long enough.
    fn render(&mut self, out: &mut Vec<u8>, enough: usize) -> Pause;

    /// A refusal of the first page is the response. One of a later page breaks the connection off.
    async fn respond(self, window: Window, content_type: &'static str) -> Result<Response, Refusal> {
        let mut reader = Reader { pages: self, window, pause: Pause::Spent };
        let first = reader.next().await?.expect("a response has a frame");
        let body = if reader.pause == Pause::Over && reader.window.is_clear() {
            Body::from(first)
        } else {
            let next = |mut reader: Reader<Self>| async move {
                reader.next().await.map(|frame| frame.map(|frame| (frame, reader)))
            };
            Body::from_stream(stream::iter([Ok(first)]).chain(stream::try_unfold(reader, next)))
        };
        Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
    }
}

struct Reader<P> {
    pages: P,
    window: Window,
    pause: Pause,
}

impl<P: Pages> Reader<P> {
    /// The next frame, which may be empty.
    async fn next(&mut self) -> Result<Option<Bytes>, Refusal> {
        poll_fn(|context| self.window.poll_sent(context)).await;
        match self.pause {
            Pause::Full => {}
            Pause::Spent => self.pages.turn(self.window.bytes.min(PAGE_BYTES)).await?,
            Pause::Over => return Ok(None),
        }
        let mut text = Vec::new();
        self.pause = self.pages.render(&mut text, self.window.frame_bytes());
        Ok(Some(self.window.send(text)))
    }
}
