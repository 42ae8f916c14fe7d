//! Connections: accepting them, TLS, and dealing them out to the HTTP threads.
//!
//! A connection stays on one thread for life. Whatever a client sends or withholds costs one connection, for a
//! bounded time. The [`Doorkeeper`] bounds their number, and the sum of what their [`Meter`]s show.

use std::{
    io,
    net::SocketAddr,
    os::fd::AsRawFd,
    path::PathBuf,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::Router;
use futures_util::{
    TryFutureExt,
    future::{Either, select},
};
use hyper::{
    Request,
    body::{Body as _, Incoming},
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
    time::{sleep, timeout},
};
use tokio_rustls::{
    LazyConfigAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        server::Acceptor,
    },
};

use super::{
    doorkeeper::{Doorkeeper, Guest, Place, Scales},
    meter::Meter,
    tour::Visit,
};

/// How many connections may wait to be accepted: all the clients of a gateway that died come at once.
const BACKLOG: u32 = 65_535;
/// How long a connection may be idle, or take over the head of a request.
const HEAD_TIMEOUT: Duration = Duration::from_secs(75);
/// How long a TLS handshake may take.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the rest of a request is read and dropped, once its connection is done with.
const LINGER: Duration = Duration::from_secs(5);
/// The longest head of a request.
const HEAD_BYTES: usize = 128 << 10;
/// Neither TLS nor the kernel takes more for a client while it has this much unsent. What is on its way is extra.
const UNSENT_BYTES: usize = 16 << 10;
/// The pause after a failure to accept, as when the whole machine is out of files or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// So many threads are always in use, if there are as many.
const LEAST_THREADS: usize = 3;
/// Beyond those, one is in use for each so many connections.
const CONNECTIONS_A_THREAD: usize = 1500;

/// The files with which a gateway serves HTTPS, and no plain HTTP.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tls {
    /// The certificate and then its chain, in PEM.
    pub certificate: PathBuf,
    /// The private key, in PEM.
    pub key: PathBuf,
}

impl Tls {
    /// Finds out whether the files can be used, so that a supervisor can refuse before any node starts.
    pub fn check(&self) -> io::Result<()> {
        self.config().map(drop)
    }

    pub(super) fn config(&self) -> io::Result<Arc<ServerConfig>> {
        let (certificate, key) = (self.certificate.display(), self.key.display());
        let chain = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .map_err(|error| io::Error::other(format!("cannot read a PEM certificate from {certificate}: {error}")))?;
        let private = PrivateKeyDer::from_pem_file(&self.key)
            .map_err(|error| io::Error::other(format!("cannot read a PEM private key from {key}: {error}")))?;
        let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private))
            .map_err(|error| io::Error::other(format!("cannot serve {certificate} with the key {key}: {error}")))?;
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        Ok(Arc::new(config))
    }
}

/// Listens, on the runtime that the caller has entered.
pub(super) fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES as u32)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Deals connections to the threads that are in use, in turn and for ever.
pub(super) async fn accept(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    threads: Vec<(Handle, Router)>,
    mut doorkeeper: Doorkeeper,
) {
    let scales = doorkeeper.scales();
    for turn in 0.. {
        let Either::Right((accepted, _)) = select(pin!(scales.tip()), pin!(listener.accept())).await else {
            doorkeeper.lighten().await;
            continue;
        };
        match accepted.and_then(|(socket, from)| Ok((socket.into_std()?, from))) {
            Ok((socket, from)) => {
                let place = doorkeeper.make_room().await;
                let (thread, router) = &threads[turn % in_use(threads.len(), doorkeeper.connections())];
                let guest = Guest::new(Visit::new(socket.as_raw_fd()), from.ip(), Instant::now());
                let task =
                    thread.spawn(open(socket, guest.clone(), scales.clone(), place, tls.clone(), router.clone()));
                doorkeeper.admit(guest, task);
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
fn in_use(threads: usize, connections: usize) -> usize {
    connections.div_ceil(CONNECTIONS_A_THREAD).max(LEAST_THREADS).min(threads)
}

async fn open(
    socket: std::net::TcpStream,
    guest: Arc<Guest>,
    scales: Arc<Scales>,
    _place: Place,
    tls: Option<Arc<ServerConfig>>,
    router: Router,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let meter = Meter::new(TcpStream::from_std(socket)?, guest, scales);
    let conversation = pin!(async {
        match tls {
            // Boxed, so that a plain connection's task is not as large as one with TLS.
            Some(tls) => Box::pin(converse_securely(&meter, tls, router)).await,
            None => converse(&meter, &meter.guest, router).await,
        }
    });
    meter.guest.hear(pin!(meter.weigh(conversation))).await
}

async fn converse_securely(meter: &Meter, tls: Arc<ServerConfig>, router: Router) -> io::Result<()> {
    let handshake = async {
        let hello = LazyConfigAcceptor::new(Acceptor::default(), meter).await?;
        meter.guest.greets();
        hello.into_stream_with(tls, |session| session.set_buffer_limit(Some(UNSENT_BYTES))).await
    };
    converse(timeout(HANDSHAKE_TIMEOUT, handshake).await??, &meter.guest, router).await
}

async fn converse(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    guest: &Arc<Guest>,
    router: Router,
) -> io::Result<()> {
    let router = TowerToHyperService::new(router);
    let answer = |mut request: Request<Incoming>| {
        guest.load.head_ends();
        request.extensions_mut().insert(guest.clone());
        router.call(request).inspect_ok(|response| guest.load.answered(response.body().size_hint().lower() as usize))
    };
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .max_buf_size(HEAD_BYTES)
        .serve_connection(TokioIo::new(&mut socket), service_fn(answer))
        .await
        .inspect_err(|error| {
            // A body has been broken off, and over HTTP/1.0 an orderly close would pass for its end.
            if error.is_user() {
                guest.dismiss();
            }
        })
        .map_err(io::Error::other)?;
    // Closing on unread bytes resets the connection, and a client that is still sending would never see its refusal.
    guest.load.excuse();
    timeout(LINGER, copy(&mut socket, &mut sink())).await?.map(drop)
}

#[cfg(test)]
mod tests {
    use std::{
        future::ready,
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use axum::{body::Body, routing::get};
    use futures_util::{StreamExt, stream};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::http::{doorkeeper::Capacity, metrics::Metrics};

    /// A connection with a small buffer, to a server that answers `GET /` with such a body.
    async fn connect(body: impl Fn() -> Body + Clone + Send + Sync + 'static) -> TcpStream {
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let client = TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(8 << 10).unwrap();
        let client = client.connect(listener.local_addr().unwrap()).await.unwrap();
        let threads = vec![(Handle::current(), Router::new().route("/", get(move || ready(body()))))];
        tokio::spawn(accept(listener, None, threads, Doorkeeper::new(Capacity(32), Arc::new(Metrics::new()))));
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
            assert!(MADE.load(Relaxed) < read + 2 * HEAD_BYTES, "{MADE:?} bytes were made, and {read} read");
        }
    }

    #[tokio::test]
    async fn a_body_that_is_broken_off_never_passes_for_whole() {
        let broken = || Body::from_stream(stream::iter([Ok("a line\n"), Err(io::Error::other("no more"))]));
        let mut client = connect(broken).await;
        client.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}
