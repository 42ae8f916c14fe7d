//! Refusing a request whose head is malformed or too long, with a problem document that a page may read.
//!
//! hyper answers most of those by itself, with a bare status, and has no hook for that. So its socket withholds that answer,
//! and the listener sends this module's in its place.

use std::{
    io,
    io::IoSlice,
    pin::Pin,
    task::{Context, Poll},
};

use axum::response::{IntoResponse, Response};
use cutwater_api::{ErrorCode, Problem};
use hyper::{HeaderMap, Request, StatusCode, Uri, header};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::problem::MEDIA_TYPE;

/// The longest head of a request. Its target may have 64 KiB, which is hyper's limit.
pub(super) const HEAD_BYTES: usize = 80 << 10;
/// hyper's own answers are shorter than this.
const BARE_BYTES: usize = 160;

const HEADERS: [(header::HeaderName, &str); 3] =
    [(header::CONTENT_TYPE, MEDIA_TYPE), (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"), (header::CONNECTION, "close")];

/// The refusal of a head that is too long. hyper lets one pass if it has come in few reads.
pub(super) fn refuse_if_too_long<B>(request: &Request<B>) -> Option<Response> {
    let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
    let is_too_long = head_bytes(request.uri(), request.headers()) > HEAD_BYTES;
    is_too_long.then(|| (status, HEADERS, document(status)).into_response())
}

/// About how long the head of a request is.
pub(super) fn head_bytes(uri: &Uri, headers: &HeaderMap) -> usize {
    let headers = headers.iter().map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
    uri.path_and_query().map_or(0, |target| target.as_str().len()) + headers.sum::<usize>()
}

fn document(status: StatusCode) -> String {
    let detail = match status {
        StatusCode::BAD_REQUEST => "this is no well-formed HTTP/1.1 request",
        StatusCode::URI_TOO_LONG => "a request's target may be 64 KiB; divide a watch of so many names among several",
        _ => "a request's head may be 80 KiB, with 100 fields",
    };
    let problem = Problem {
        title: status.canonical_reason().unwrap_or_default().to_owned(),
        status: status.as_u16(),
        code: ErrorCode::BadRequest,
        detail: detail.to_owned(),
        limit: None,
        temporary: false,
        generation: None,
        line: None,
        column: None,
        errors: None,
    };
    serde_json::to_string(&problem).expect("every document can be encoded")
}

/// A socket that withholds hyper's answer to a head that it cannot parse. Nothing of hyper's can be written after that.
pub(super) struct Withholding<S> {
    socket: S,
    withheld: Option<StatusCode>,
}

impl<S: AsyncWrite + Unpin> Withholding<S> {
    pub(super) fn new(socket: S) -> Self {
        Withholding { socket, withheld: None }
    }

    /// Sends a refusal in place of the answer that was withheld, if any.
    pub(super) async fn refuse(&mut self) -> io::Result<()> {
        let Some(status) = self.withheld else { return Ok(()) };
        let (headers, body) = (HEADERS.map(|(name, value)| format!("{name}: {value}\r\n")).concat(), document(status));
        let response = format!("HTTP/1.1 {status}\r\n{headers}content-length: {}\r\n\r\n{body}", body.len());
        self.socket.write_all(response.as_bytes()).await?;
        self.socket.shutdown().await
    }
}

/// The status, if these bytes are all of a refusal without a body. Every refusal of the gateway's own has one.
fn bare_refusal(bytes: &[u8]) -> Option<StatusCode> {
    let text = str::from_utf8(Some(bytes).filter(|it| it.len() < BARE_BYTES && it.starts_with(b"HTTP/1."))?).ok()?;
    let status = text.split(' ').nth(1)?.parse().ok().filter(StatusCode::is_client_error)?;
    (text.contains("\r\ncontent-length: 0\r\n") && text.ends_with("\r\n\r\n")).then_some(status)
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Withholding<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.withheld.is_some() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if let [only] = slices
            && let Some(status) = bare_refusal(only)
        {
            self.withheld = Some(status);
            return Poll::Ready(Ok(only.len()));
        }
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.withheld.is_some() { Poll::Ready(Ok(())) } else { Pin::new(&mut self.socket).poll_shutdown(context) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Withholding<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, into)
    }
}
