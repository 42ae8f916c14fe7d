//! Responses that are too long to hold, and are fetched page by page as the client reads.
//!
//! A page is no larger than the response's window, and the next is fetched only once it has all become text.

use std::{future::poll_fn, sync::Arc};

use axum::{
    body::{Body, Bytes},
    http::header,
    response::{IntoResponse, Response},
};
use cutwater_log::protocol::PAGE_BYTES;
use futures_util::{StreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use super::{Desk, window::Window};
use crate::{Refusal, Subject};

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
    fn turn(&mut self, desk: &Desk, bytes: usize) -> impl Future<Output = Result<(), Refusal>> + Send;

    /// Writes more of that page, until `out` is long enough.
    fn render(&mut self, out: &mut Vec<u8>, enough: usize) -> Pause;

    /// Its pages take turns with the subject's others, and once it has begun it waits for those however long they take.
    /// A refusal of the first page is the response. One of a later page breaks the connection off.
    async fn respond(
        self,
        desk: Arc<Desk>,
        subject: Subject,
        window: Window,
        content_type: &'static str,
    ) -> Result<Response, Refusal> {
        let mut reader = Reader { pages: self, desk, subject, window, pause: Pause::Spent };
        let first = reader.first().await?;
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
    desk: Arc<Desk>,
    subject: Subject,
    window: Window,
    pause: Pause,
}

impl<P: Pages> Reader<P> {
    async fn first(&mut self) -> Result<Bytes, Refusal> {
        let permit = self.desk.pacer.admit_page(&self.subject).await?;
        self.turn(permit).await
    }

    /// The next frame, which may be empty.
    async fn next(&mut self) -> Result<Option<Bytes>, Refusal> {
        poll_fn(|context| self.window.poll_sent(context)).await;
        match self.pause {
            Pause::Full => Ok(Some(self.render())),
            Pause::Spent => {
                let permit = self.desk.pacer.await_page(&self.subject).await;
                self.turn(permit).await.map(Some)
            }
            Pause::Over => Ok(None),
        }
    }

    /// Fetches a page, and makes its first frame.
    async fn turn(&mut self, permit: OwnedSemaphorePermit) -> Result<Bytes, Refusal> {
        self.pages.turn(&self.desk, self.window.bytes.min(PAGE_BYTES)).await?;
        drop(permit);
        Ok(self.render())
    }

    fn render(&mut self) -> Bytes {
        let mut text = Vec::new();
        self.pause = self.pages.render(&mut text, self.window.frame_bytes());
        self.window.send(text)
    }
}
