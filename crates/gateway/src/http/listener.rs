//! Connections: accepting them, TLS, and assigning them to the HTTP threads.
//!
//! A connection stays on one thread for life. A slow or silent client costs one connection, for a
//! bounded time. The [`ConnectionLimiter`] bounds their number, and hyper what each of them buffers.

use std::{
    future::{poll_fn, ready},
    io,
    net::SocketAddr,
    os::fd::AsRawFd,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, SystemTime},
};

use axum::Router;
use futures_util::FutureExt;
use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, copy, sink},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    time::{Instant, interval_at, sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};

use super::{
    beat::Observed,
    heads::{HEAD_BYTES, Withholding, refuse_if_too_long},
    limits::{Connection, ConnectionLimiter},
    metrics::Metrics,
    redirects::RedirectState,
    request_token,
    revocable_body::RevocableBody,
    tls::CurrentConfig,
};

/// How many connections may wait to be accepted: all the clients of a gateway that died come at once.
const BACKLOG: u32 = 65_535;
/// How long a connection may be idle, or take to send the head of a request.
const HEAD_TIMEOUT: Duration = Duration::from_secs(75);
/// A reader that has stopped never comes to the end of its stream, so its connection looks for a revocation this often.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// How long the rest of a request is read and dropped, before its connection is closed (a lingering close).
const LINGER: Duration = Duration::from_secs(5);
/// What hyper may buffer, each way.
const BUFFER_BYTES: usize = HEAD_BYTES;
/// Neither TLS nor the kernel takes more for a client while it has this much unsent. What is on its way is extra.
const UNSENT_BYTES: usize = 16 << 10;
/// The pause after a failure to accept, as when the whole machine is out of files or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The gateways of a host always use about this many threads together, and one of them no more than half.
const MIN_THREADS_PER_HOST: usize = 6;
/// Beyond those, a gateway uses one more thread for this many connections.
const CONNECTIONS_PER_THREAD: usize = 400;

/// Listens, on the runtime that the caller has entered.
pub(crate) fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES as u32)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// How each connection is served.
pub(crate) struct Listener {
    pub(crate) tls: Option<CurrentConfig>,
    pub(crate) token_deadline: Duration,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) gateways_on_host: usize,
}

impl Listener {
    /// Gives each connection to the thread that has the fewest, among those that are in use.
    pub(crate) async fn accept(
        self,
        port: TcpListener,
        threads: Vec<(Handle, Router)>,
        mut limiter: ConnectionLimiter,
    ) {
        let listener = Arc::new(self);
        // A thread's connections each hold a clone of its counter.
        let counters = Vec::from_iter(threads.iter().map(|_| Arc::new(())));
        loop {
            match port.accept().await.and_then(|(socket, peer)| Ok((socket.into_std()?, peer))) {
                Ok((socket, peer)) => {
                    // One that is refused is closed at once: left in the backlog, its client would not turn to another gateway.
                    let Some(connection) = limiter.admit(peer.ip(), RedirectState::new(socket.as_raw_fd())) else {
                        continue;
                    };
                    let candidates = threads.iter().zip(&counters).take(listener.threads_in_use(limiter.open()));
                    let ((thread, router), counter) =
                        candidates.min_by_key(|(_, counter)| Arc::strong_count(counter)).expect("a thread");
                    let (serving, counted) =
                        (listener.clone().serve(socket, connection.into(), router.clone()), counter.clone());
                    thread.spawn(request_token::scope(None, serving).inspect(|_| drop(counted)));
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    /// Few threads are cheaper, as each is then woken for more at once. But a burst from many clients needs more.
    fn threads_in_use(&self, connections: usize) -> usize {
        connections.div_ceil(CONNECTIONS_PER_THREAD).max(MIN_THREADS_PER_HOST / self.gateways_on_host.max(2))
    }

    /// Serves a connection to its end, or until it has been without a valid token for too long.
    async fn serve(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        connection: Arc<Connection>,
        router: Router,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let mut socket = TcpStream::from_std(socket)?;
        let serving = async {
            let ending = match self.tls.as_ref().map(|current| current.borrow().clone()) {
                // Boxed, so that a plain connection's task is not as large as one with TLS.
                Some(tls) => Box::pin(serve_https(&mut socket, tls, &connection, router)).await?,
                None => serve_http(&mut socket, &connection, router).await,
            };
            io::Result::Ok(ending)
        };
        let ending = self.within_token_deadline(&connection, serving).await.unwrap_or_else(|| {
            self.metrics.count_refusal("token_deadline");
            Ok(if connection.expiry().is_some() { Ending::Reset } else { Ending::Close })
        });
        if ending? == Ending::Reset { socket.set_zero_linger() } else { Ok(()) }
    }

    /// The deadline counts from the connection's start, and then from the expiry of its latest token.
    async fn within_token_deadline<T>(&self, connection: &Connection, serving: impl Future<Output = T>) -> Option<T> {
        let (mut serving, mut deadline, mut known) = (pin!(serving), pin!(sleep(self.token_deadline)), None);
        let mut revocation_checks = interval_at(Instant::now() + REVOCATION_CHECK_INTERVAL, REVOCATION_CHECK_INTERVAL);
        poll_fn(|context| {
            if let Poll::Ready(outcome) = serving.as_mut().poll(context) {
                return Poll::Ready(Some(outcome));
            }
            while revocation_checks.poll_tick(context).is_ready() {
                connection.expire_if_revoked();
            }
            if let Some(expiry) = connection.expires().filter(|&expiry| known.replace(expiry) != Some(expiry)) {
                let left = expiry.duration_since(SystemTime::now()).unwrap_or_default();
                deadline.as_mut().reset(Instant::now() + left + self.token_deadline);
            }
            deadline.as_mut().poll(context).map(|()| None)
        })
        .await
    }
}

/// How a connection is to be ended.
#[derive(PartialEq, Eq)]
enum Ending {
    Close,
    /// A response has been broken off, and over HTTP/1.0 an orderly close would pass for its end.
    Reset,
}

async fn serve_https(
    socket: &mut TcpStream,
    tls: Arc<ServerConfig>,
    connection: &Arc<Connection>,
    router: Router,
) -> io::Result<Ending> {
    let handshake = TlsAcceptor::from(tls).accept_with(socket, |session| session.set_buffer_limit(Some(UNSENT_BYTES)));
    Ok(serve_http(handshake.await?, connection, router).await)
}

async fn serve_http(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    connection: &Arc<Connection>,
    router: Router,
) -> Ending {
    let (mut socket, router) = (Withholding::new(Observed::new(socket)), TowerToHyperService::new(router));
    let answer = |mut request: Request<Incoming>| {
        request_token::set(None);
        request.extensions_mut().insert(connection.clone());
        let response = match refuse_if_too_long(&request) {
            None => router.call(request).left_future(),
            Some(refusal) => ready(Ok(refusal)).right_future(),
        };
        response.map(|response| response.map(|response| RevocableBody::wrap(response, connection.clone())))
    };
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(&mut socket), service_fn(answer))
        .await;
    match served {
        // Closing on unread bytes resets the connection, and a client that is still sending would never see its refusal.
        Ok(()) => drop(timeout(LINGER, copy(&mut socket, &mut sink())).await),
        Err(error) if error.is_parse() => {
            let refuse = async { socket.refuse().await.and(copy(&mut socket, &mut sink()).await) };
            drop(timeout(LINGER, refuse).await);
        }
        Err(error) if error.is_user() => return Ending::Reset,
        Err(_) => {}
    }
    Ending::Close
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use axum::{Extension, body::Body, routing::get};
    use cutwater_api::Subject;
    use futures_util::{StreamExt, stream};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::http::{extract::Expiry, limits::Accounts};

    /// A connection with a small buffer, to a server that answers `GET /` with such a body.
    async fn connect(body: impl Fn() -> Body + Clone + Send + Sync + 'static) -> TcpStream {
        connect_to(Router::new().route("/", get(move || ready(body()))), HEAD_TIMEOUT).await
    }

    async fn connect_to(router: Router, token_deadline: Duration) -> TcpStream {
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let client = TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(8 << 10).unwrap();
        let client = client.connect(listener.local_addr().unwrap()).await.unwrap();
        let threads = vec![(Handle::current(), router)];
        let metrics = Arc::new(Metrics::new());
        let limiter = ConnectionLimiter::new(Accounts::new(&Default::default(), 32).into(), metrics.clone());
        tokio::spawn(
            Listener { tls: None, token_deadline, metrics, gateways_on_host: 1 }.accept(listener, threads, limiter),
        );
        client
    }

    #[tokio::test]
    async fn little_more_of_a_response_is_made_than_its_client_has_room_for() {
        const PART: &[u8] = &[b' '; 16 << 10];
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let parts = || stream::repeat(PART).inspect(|part| _ = MADE.fetch_add(part.len(), Relaxed));
        let mut client = connect(move || Body::from_stream(parts().map(io::Result::Ok))).await;
        client.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        for read in (1..=100).map(|parts| parts * PART.len()) {
            client.read_exact(&mut [0; PART.len()]).await.unwrap();
            tokio::task::yield_now().await;
            assert!(MADE.load(Relaxed) < read + (256 << 10), "{MADE:?} bytes were made, and {read} read");
        }
    }

    #[tokio::test]
    async fn a_body_that_is_broken_off_never_passes_for_whole() {
        let broken = || Body::from_stream(stream::iter([Ok("a line\n"), Err(io::Error::other("no more"))]));
        let mut client = connect(broken).await;
        client.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }

    #[tokio::test]
    async fn a_reader_that_has_stopped_loses_its_connection_once_its_token_has_expired() {
        let (held, mut released) = tokio::sync::mpsc::channel::<()>(1);
        let held = Arc::new(std::sync::Mutex::new(Some(held)));
        let endless = move |Extension(connection): Extension<Arc<Connection>>| {
            let (accounts, held) = (Accounts::new(&Default::default(), 32), held.lock().unwrap().take());
            connection
                .authenticate(
                    &Subject::Operator,
                    Expiry { at: SystemTime::now(), revocable: None, is_in_touch: None },
                    &accounts,
                )
                .unwrap();
            let parts = stream::repeat(&[b' '; 1024][..]).inspect(move |_| assert!(held.is_some()));
            ready(Body::from_stream(parts.map(io::Result::Ok)))
        };
        let mut client = connect_to(Router::new().route("/", get(endless)), Duration::from_secs(1)).await;
        client.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        assert_eq!(timeout(HEAD_TIMEOUT / 2, released.recv()).await, Ok(None));
        assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }

    #[tokio::test]
    async fn a_head_that_is_malformed_or_too_long_gets_a_problem_document_that_a_page_may_read() {
        let long = |bytes| "x".repeat(bytes);
        for (head, status) in [
            (format!("GET /{} HTTP/1.1", long(70_000)), 414),
            (format!("GET / HTTP/1.1\r\nLong: {}", long(90_000)), 431),
            (format!("GET / HTTP/1.1\r\nLong: {}", long(900_000)), 431),
            ("GET / HTTP/1.1\r\nNo field".to_owned(), 400),
        ] {
            let (mut client, mut response) = (connect(Body::empty).await, String::new());
            client.write_all(format!("{head}\r\n\r\n").as_bytes()).await.unwrap();
            client.read_to_string(&mut response).await.unwrap();
            let (head, body) = response.split_once("\r\n\r\n").unwrap();
            assert!(head.starts_with(&format!("HTTP/1.1 {status} ")) && head.contains("allow-origin: *"), "{head}");
            assert_eq!(serde_json::from_str::<cutwater_api::Problem>(body).unwrap().status, status);
        }
    }
}
