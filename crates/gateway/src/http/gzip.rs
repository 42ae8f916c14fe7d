//! Compression of watches and answers, for clients that accept gzip.
//!
//! A compressor has about 300 kB of state, and a gateway has tens of thousands of streams. So a response keeps only its checksum.
//! Each frame is deflated by itself, by the thread's one compressor, and ends with a sync flush. Together they are one gzip member, of
//! which a client can decode every event as it comes. A small frame is stored as it is, and so costs a diff no time.

use std::{
    cell::RefCell,
    io::Write,
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::{
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use flate2::{Compression, Crc, write::DeflateEncoder};
use hyper::body::{Body, Frame};

use super::limits::Window;

/// That of a member without a name or a time (RFC 1952).
const HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// An empty block that ends the member (RFC 1951).
const LAST_BLOCK: [u8; 2] = [3, 0];
/// An empty stored block. Go's inflater, for one, hands nothing on before this or 32 KiB.
const SYNC_FLUSH: [u8; 5] = [0, 0, 0, 0xff, 0xff];
/// A shorter frame takes a few packets either way.
const STORED_BYTES: u16 = 4096;

thread_local! {
    static COMPRESSOR: RefCell<DeflateEncoder<Vec<u8>>> = DeflateEncoder::new(Vec::new(), Compression::fast()).into();
}

/// How a response's body is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Coding {
    Identity,
    Gzip,
}

impl Coding {
    /// Gzip, if `Accept-Encoding` names it with a weight above zero.
    pub(super) fn accepted_by(request: &HeaderMap) -> Coding {
        let lists = request.get_all(header::ACCEPT_ENCODING).into_iter().filter_map(|list| list.to_str().ok());
        let names_gzip = lists.flat_map(|list| list.split(',')).any(|item| {
            let (coding, weight) = item.split_once(';').unwrap_or((item, "q=1"));
            let weight = weight.split_once('=').and_then(|(_, weight)| weight.trim().parse::<f32>().ok());
            coding.trim().eq_ignore_ascii_case("gzip") && weight > Some(0.0)
        });
        if names_gzip { Coding::Gzip } else { Coding::Identity }
    }

    /// A response with a body whose frames count against a window.
    pub(super) fn respond<B>(self, window: Window, body: B) -> Response
    where
        B: Body<Data = Bytes, Error: Into<axum::BoxError>> + Send + Unpin + 'static,
    {
        let vary = (header::VARY, "accept-encoding");
        if self == Coding::Identity {
            return ([vary], axum::body::Body::new(body)).into_response();
        }
        let body = Gzip { body, window, header: &HEADER, checksum: Some(Crc::new()) };
        ([vary, (header::CONTENT_ENCODING, "gzip")], axum::body::Body::new(body)).into_response()
    }
}

struct Gzip<B> {
    body: B,
    window: Window,
    /// Empty once it has been sent.
    header: &'static [u8],
    /// `None` once it has been sent.
    checksum: Option<Crc>,
}

impl<B: Body<Data = Bytes> + Unpin> Body for Gzip<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let Gzip { body, window, header, checksum } = &mut *self;
        let Some(crc) = checksum else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(body).poll_frame(context)).transpose()?;
        let mut out = std::mem::take(header).to_vec();
        if let Some(frame) = frame {
            let text = frame.into_data().expect("no response has trailers");
            crc.update(&text);
            deflate(&text, &mut out);
        } else {
            out.extend([&LAST_BLOCK[..], &crc.sum().to_le_bytes(), &crc.amount().to_le_bytes()].concat());
            *checksum = None;
        }
        Poll::Ready(Some(Ok(Frame::data(window.frame(out)))))
    }
}

/// Appends blocks that refer to no earlier ones.
fn deflate(text: &[u8], out: &mut Vec<u8>) {
    if let Ok(length @ ..STORED_BYTES) = u16::try_from(text.len()) {
        let [low, high] = length.to_le_bytes();
        let head = [0, low, high, !low, !high];
        out.reserve_exact(head.len() + text.len() + SYNC_FLUSH.len());
        return [&head, text, &SYNC_FLUSH].into_iter().for_each(|part| out.extend(part));
    }
    COMPRESSOR.with_borrow_mut(|compressor| {
        let flushed = compressor.write_all(text).and_then(|()| compressor.flush());
        out.extend(compressor.get_ref());
        flushed.and_then(|()| compressor.reset(Vec::new())).expect("a vector takes every write");
    });
}

#[cfg(test)]
mod tests {
    use std::io;

    use cutwater_topology::Network;
    use flate2::write::GzDecoder;
    use futures_util::stream;
    use http_body_util::{BodyExt, StreamBody};

    use super::*;
    use crate::http::limits::Accounts;

    fn accepting(list: &str) -> Coding {
        Coding::accepted_by(&HeaderMap::from_iter([(header::ACCEPT_ENCODING, list.parse().unwrap())]))
    }

    fn compressed(frames: Vec<io::Result<Vec<u8>>>) -> axum::body::Body {
        let window = Accounts::new(&Network::default(), 100).get(&"tenant:a".parse().unwrap()).read_window();
        let frames = stream::iter(frames.into_iter().map(|text| text.map(|it| Frame::data(Bytes::from(it)))));
        Coding::Gzip.respond(window, StreamBody::new(frames)).into_body()
    }

    #[test]
    fn gzip_is_used_only_if_it_is_named_and_not_refused() {
        for list in ["gzip", "deflate, GZip , br", "br;q=1.0, gzip; q=0.001"] {
            assert_eq!(accepting(list), Coding::Gzip, "{list}");
        }
        for list in ["", "identity", "br, zstd", "gzip;q=0", "gzip; Q=0.000, *", "gzipped", "gzip;q=x"] {
            assert_eq!(accepting(list), Coding::Identity, "{list}");
        }
    }

    #[tokio::test]
    async fn each_frame_decodes_as_it_comes_though_responses_share_the_compressor() {
        let texts = |tenant: &str| {
            let rows = |count| format!("[\"{tenant}\",\"vm\"],").repeat(count).into_bytes();
            vec![
                rows(1),
                rows(9000),
                vec![],
                (0..70_000).map(|seed| fastrand::Rng::with_seed(seed).u8(..)).collect(),
                rows(3),
                rows(400),
            ]
        };
        let open =
            |tenant| (compressed(texts(tenant).into_iter().map(Ok).collect()), GzDecoder::new(Vec::new()), tenant);
        let mut responses = ["acme", "bank"].map(open);
        for index in 0..=6 {
            for (body, decoder, tenant) in &mut responses {
                let sent = body.frame().await.unwrap().unwrap().into_data().unwrap();
                decoder.write_all(&sent).and_then(|()| decoder.flush()).unwrap();
                assert!(std::mem::take(decoder.get_mut()) == texts(tenant).get(index).cloned().unwrap_or_default());
                assert!(index == 6 || sent.ends_with(&SYNC_FLUSH[1..]), "frame {index} is not flushed");
                assert!(index != 1 || sent.len() < 9000, "{}", sent.len());
            }
        }
        for (mut body, decoder, _) in responses {
            assert!(body.frame().await.is_none());
            decoder.finish().unwrap();
        }
    }

    #[tokio::test]
    async fn a_body_that_fails_is_not_ended_as_a_whole_one() {
        let mut body = compressed(vec![Ok(b"{".to_vec()), Err(io::ErrorKind::Interrupted.into())]);
        assert!(body.frame().await.unwrap().is_ok());
        assert!(body.frame().await.unwrap().is_err());
    }
}
