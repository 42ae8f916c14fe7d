//! The bodies of the responses that come from a watch: an answer, or a stream of events.
//!
//! Backpressure: hyper asks a body for more only while its write buffer has room, and only then is more rendered. A piece's
//! credit is returned once all of it has been. So a reader that stops holds up its own watch at the evaluator, and nothing else.

use std::{
    convert::Infallible,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use cutwater_api::TokenError;
use cutwater_protocol::watch::PieceKind;
use hyper::body::{Body, Frame};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, Sleep, sleep_until},
};

use super::{
    events::{AnswerEncoder, EventEncoder, PartialPiece},
    headers::HeaderEncoder,
};
use crate::{
    QueryRead, Reading, Refusal, Reply, Request, Watch,
    cursor::Scope,
    http::{AppState, extract::Expiry, limits::Window, role_handle::PendingRequest},
};

/// An idle stream gets a comment this often: well within the 5 s that clients are promised.
const KEEP_ALIVE: Duration = Duration::from_secs(4);
/// Credit is returned once it comes to this, or to a frame, and so is less than half of the window.
const CREDIT_BYTES: usize = 8 << 10;

/// Receives the replies of an open watch, and returns credit for them. Dropping it cancels the watch.
struct WatchReceiver {
    app: Arc<AppState>,
    request: PendingRequest,
    replies: UnboundedReceiver<Reply>,
    window: Window,
    /// The piece that has been rendered in part.
    partial: Option<PartialPiece>,
    /// The weight of the pieces that were rendered since credit was last returned.
    consumed: usize,
}

impl WatchReceiver {
    async fn open(
        app: &Arc<AppState>,
        tenant: String,
        request: Request,
        window: Window,
    ) -> Result<(Self, Arc<HeaderEncoder>), Refusal> {
        let (request, mut replies) = app.role.stream(&tenant, request);
        match replies.recv().await.unwrap_or(Reply::Interrupted) {
            Reply::Opened(sources) => Ok((
                WatchReceiver { app: app.clone(), request, replies, window, partial: None, consumed: 0 },
                app.headers.get(&app.catalog(), sources),
            )),
            other => Err(other.into_refusal()),
        }
    }

    /// The next piece, or the end. A change of the sources goes straight into the `headers`.
    fn poll_reply(&mut self, context: &mut Context<'_>, mut headers: Option<&mut Arc<HeaderEncoder>>) -> Poll<Reply> {
        loop {
            match ready!(self.replies.poll_recv(context)).unwrap_or(Reply::Interrupted) {
                Reply::Sources(sources) => {
                    *headers.as_deref_mut().expect("an answer is of one cut") =
                        self.app.headers.get(&self.app.catalog(), sources);
                }
                reply => return Poll::Ready(reply),
            }
        }
    }

    /// Makes a frame of a piece. Keeps the rest for the next, or else returns credit for it.
    fn render(&mut self, mut piece: PartialPiece, render: impl FnOnce(&mut PartialPiece, usize) -> Vec<u8>) -> Bytes {
        let mut text = render(&mut piece, self.window.frame_bytes());
        if piece.is_done {
            self.consumed += piece.weight;
        } else {
            // Several such frames may wait for a reader that has stopped.
            text.shrink_to_fit();
            self.partial = Some(piece);
        }
        if self.consumed >= CREDIT_BYTES.min(self.window.frame_bytes()) {
            self.request.credit(std::mem::take(&mut self.consumed));
        }
        self.window.frame(text)
    }
}

fn frame<E>(bytes: Bytes) -> Option<Result<Frame<Bytes>, E>> {
    Some(Ok(Frame::data(bytes)))
}

/// A query's answer, as one JSON document.
pub(crate) struct AnswerBody {
    receiver: WatchReceiver,
    encoder: AnswerEncoder,
    has_last_piece: bool,
}

impl AnswerBody {
    pub(crate) async fn open(
        app: &Arc<AppState>,
        watch: Watch,
        read: Option<QueryRead>,
        window: Window,
    ) -> Result<Self, Refusal> {
        let (tenant, is_page) = (watch.tenant.clone(), read.is_some());
        let request = match read {
            Some(read) => Request::ReadQuery(watch, read.into()),
            None => Request::Watch(watch),
        };
        let (receiver, headers) = WatchReceiver::open(app, tenant, request, window).await?;
        Ok(AnswerBody { receiver, encoder: AnswerEncoder::new(headers, is_page), has_last_piece: false })
    }
}

impl Body for AnswerBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let AnswerBody { receiver, encoder, has_last_piece } = &mut *self;
        let piece = match receiver.partial.take() {
            Some(piece) => piece,
            None if *has_last_piece => return Poll::Ready(None),
            None => match ready!(receiver.poll_reply(context, encoder.headers.as_mut())) {
                Reply::Piece(header, piece) => PartialPiece::new(header, piece),
                Reply::NextPage(token) => {
                    encoder.next = Some(Some(token.to_string()));
                    return self.poll_frame(context);
                }
                // An error aborts the connection, so that part of an answer cannot be taken for all of it.
                _ => return Poll::Ready(Some(Err(io::ErrorKind::Interrupted.into()))),
            },
        };
        *has_last_piece = piece.last;
        Poll::Ready(frame(receiver.render(piece, |piece, limit_bytes| encoder.render(piece, limit_bytes))))
    }
}

/// A stream of server-sent events, which ends when its token expires or is revoked.
pub(crate) struct EventBody {
    receiver: WatchReceiver,
    encoder: EventEncoder,
    expires: Instant,
    expiry: Expiry,
    /// For the next keep-alive, or the token's expiry.
    timer: Pin<Box<Sleep>>,
    /// Diffs of earlier cuts are a backlog, whose delay says nothing about the cluster.
    opened: SystemTime,
    has_ended: bool,
}

impl EventBody {
    pub(crate) async fn open(
        app: Arc<AppState>,
        watch: Watch,
        reading: Option<Reading>,
        window: Window,
        expiry: Expiry,
    ) -> Result<Self, Refusal> {
        let is_for_operator = watch.tenant == cutwater_topology::Shard::OPERATOR;
        let (queries, lease) = (watch.queries.clone(), reading.as_ref().and_then(|reading| reading.lease));
        let tenant = watch.tenant.clone();
        let request = match reading {
            Some(reading) => Request::ReadSubscription(watch, reading.into()),
            None => Request::Watch(watch),
        };
        let (receiver, headers) = WatchReceiver::open(&app, tenant, request, window).await?;
        let (now, opened) = (Instant::now(), SystemTime::now());
        let expires = now + expiry.at.duration_since(opened).unwrap_or_default();
        let timer = Box::pin(sleep_until(expires.min(now + KEEP_ALIVE)));
        app.metrics.streams.inc();
        let mut encoder = EventEncoder::new(headers, queries);
        (encoder.lease, encoder.is_for_operator) = (lease, is_for_operator);
        Ok(EventBody { receiver, encoder, expires, expiry, timer, opened, has_ended: false })
    }

    /// Says since when nothing had changed where it begins, and whether every id is to say the same of itself.
    pub(crate) fn carry_unchanged_since(&mut self, scope: Scope, first: String, always: bool) {
        self.encoder.scope = scope;
        (self.encoder.unchanged_since, self.encoder.always_carries_since) = (first, always);
    }

    /// Says whether its events may leave out the positions that have not moved.
    pub(crate) fn allow_moved(&mut self, is_allowed: bool) {
        self.encoder.takes_moved = is_allowed;
    }

    fn end(&mut self, refusal: &Refusal) -> Option<Bytes> {
        self.has_ended = true;
        self.encoder.render_error(refusal).map(Bytes::from)
    }

    fn render(&mut self, piece: PartialPiece) -> Option<Bytes> {
        Some(self.receiver.render(piece, |piece, limit_bytes| self.encoder.render(piece, limit_bytes)))
    }

    fn poll_text(&mut self, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        if let Some(piece) = self.receiver.partial.take() {
            return Poll::Ready(self.render(piece));
        }
        let reply = self.receiver.poll_reply(context, Some(&mut self.encoder.headers));
        if reply.is_pending() {
            ready!(self.timer.as_mut().poll(context));
        }
        let now = Instant::now();
        self.timer.as_mut().reset(self.expires.min(now + KEEP_ALIVE));
        Poll::Ready(match reply {
            _ if now >= self.expires => self.end(&TokenError::Expired.into()),
            _ if let Some(refusal) = self.expiry.stream_refusal() => self.end(&refusal),
            Poll::Pending => Some(Bytes::from_static(self.encoder.comment())),
            Poll::Ready(Reply::Piece(header, piece)) => {
                if piece.last && piece.kind == PieceKind::Diff && header.taken() > self.opened {
                    header.age().into_iter().for_each(|age| self.receiver.app.metrics.observe_diff(age));
                }
                self.render(PartialPiece::new(header, piece))
            }
            Poll::Ready(Reply::Notice(notice)) => Some(self.encoder.render_waiting(&notice).into()),
            Poll::Ready(Reply::Queries(change)) => {
                self.encoder.change_queries(*change);
                return self.poll_text(context);
            }
            Poll::Ready(Reply::Refused(refusal)) => self.end(&refusal),
            Poll::Ready(_) => None,
        })
    }
}

impl Body for EventBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.has_ended { Poll::Ready(None) } else { self.poll_text(context).map(|text| text.and_then(frame)) }
    }
}

impl Drop for EventBody {
    fn drop(&mut self) {
        self.receiver.app.metrics.streams.dec();
    }
}
