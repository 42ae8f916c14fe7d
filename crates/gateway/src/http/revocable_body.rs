//! Breaks a long response off once its token is revoked, or the gateway has long been unable to tell.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::{
    body::{Body, Bytes},
    http::{Response, header},
};
use cutwater_api::TokenError;
use hyper::body::{Frame, SizeHint};

use super::limits::Connection;

/// At most so much is sent between two checks.
const FRAME_BYTES: usize = 256 << 10;

pub(super) struct RevocableBody {
    body: Body,
    /// The rest of its latest frame.
    unsent: Bytes,
    /// `None` for a stream of events, which ends by itself with an `error`.
    connection: Option<Arc<Connection>>,
    /// The first frame always goes, as it may be the refusal of that token.
    has_begun: bool,
}

impl RevocableBody {
    pub(super) fn wrap(response: Response<Body>, connection: Arc<Connection>) -> Response<RevocableBody> {
        let is_stream = response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
        let connection = (!is_stream).then_some(connection);
        response.map(|body| RevocableBody { body, unsent: Bytes::new(), connection, has_begun: false })
    }

    fn may_be_revoked(&self) -> bool {
        self.connection
            .as_ref()
            .and_then(|connection| connection.expiry())
            .is_some_and(|expiry| expiry.is_out_of_touch() || expiry.is_revoked())
    }
}

impl hyper::body::Body for RevocableBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => self.unsent = data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        if std::mem::replace(&mut self.has_begun, true) && self.may_be_revoked() {
            return Poll::Ready(Some(Err(axum::Error::new(TokenError::Revoked))));
        }
        let length = self.unsent.len().min(FRAME_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.unsent.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map(|rest| SizeHint::with_exact(rest + self.unsent.len() as u64)).unwrap_or_default()
    }
}
