//! Sockets: TCP between hosts, and within a host Unix sockets, which spare each message the way through TCP and IP.
//!
//! The kernels find out when the machine at the other end has gone, with keep-alive probes, so a busy or paused process
//! is never mistaken for a dead one. The dialer gives up soon, as it is the one that must dial again, and after a
//! partition a new connection is faster than an old one that has backed off. The listener only has to tidy up.
//! Only workers wait for their old connections, which are worth far more than that.

use std::{
    collections::BTreeMap,
    io,
    io::{ErrorKind, Read, Write},
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    os::fd::{AsFd, BorrowedFd},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use mio::{
    Interest, Registry, Token,
    event::Source,
    net::{TcpListener, TcpStream, UnixListener, UnixStream},
};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, SockRef, TcpKeepalive, Type};

use super::socket_folder::LocalSockets;
use crate::Service;

const DIALER_KEEPALIVE: Duration = Duration::from_secs(1);
/// A relay's notices and a node's reports come more often than this, and find a dead machine by themselves.
const PERIODIC_KEEPALIVE: Duration = Duration::from_secs(5);
/// So do a reader's probes. There are thousands of such links, and most carry nothing else, so this holds at both ends.
const STREAM_KEEPALIVE: Duration = Duration::from_secs(25);
const DIALER_USER_TIMEOUT: Duration = Duration::from_secs(3);
const LISTENER_KEEPALIVE: Duration = Duration::from_secs(10);
/// Every reader of a log server may dial it at the same moment.
const BACKLOG: i32 = 4096;
/// A host's name is looked up again when it is dialed after this long, as its machine may have been replaced.
const DNS_TTL: Duration = Duration::from_secs(5);

/// A connection that never blocks.
pub(super) trait Socket: Read + Write + Source + AsFd + Send {
    /// Whether it is a Unix socket: one that stays within the host, and can pass file descriptors.
    fn is_local(&self) -> bool;

    /// Has the next read send no bare acknowledgement, unless a second segment awaits one. Linux forgets this whenever one has
    /// waited in vain for a reply to carry it.
    fn delay_ack(&self) {}
}

impl Socket for TcpStream {
    fn is_local(&self) -> bool {
        false
    }

    fn delay_ack(&self) {
        _ = rustix::net::sockopt::set_tcp_quickack(self, false);
    }
}

impl Socket for UnixStream {
    fn is_local(&self) -> bool {
        true
    }
}

/// Where other nodes reach this one.
pub(super) struct Listener {
    remote: TcpListener,
    local: Option<UnixListener>,
}

impl Listener {
    pub(super) fn bind(host: &str, port: u16, local: Option<&LocalSockets>) -> io::Result<Listener> {
        let address = SocketAddr::new(listening_address(host), port);
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let local = local.map_or(Ok(None), |local| local.listen(port, BACKLOG))?;
        Ok(Listener { remote: TcpListener::from_std(socket.into()), local })
    }

    pub(super) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.remote, token, Interest::READABLE)?;
        self.local.iter_mut().try_for_each(|local| registry.register(local, token, Interest::READABLE))
    }

    pub(super) fn accept(&self) -> io::Result<Box<dyn Socket>> {
        match self.local.as_ref().map(UnixListener::accept) {
            Some(Ok((stream, _))) => return Ok(Box::new(stream)),
            Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            Some(Err(_)) | None => {}
        }
        let (stream, _) = self.remote.accept()?;
        tune(&stream, LISTENER_KEEPALIVE)?;
        Ok(Box::new(stream))
    }
}

/// The address on which the nodes of a host listen. What a name means on the host itself is often only the loopback.
pub fn listening_address(host: &str) -> IpAddr {
    host.parse().unwrap_or(if host == "localhost" { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED }.into())
}

/// How many files this process may have open, sockets included.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(i32::MAX as u64) as usize
}

/// Opens connections, without ever waiting for a name to be looked up.
pub(super) struct Dialer {
    own_host: String,
    local: Option<LocalSockets>,
    lookups: BTreeMap<String, Lookup>,
    dns_ttl: Duration,
}

struct Lookup {
    began: Instant,
    found: Arc<Mutex<Option<IpAddr>>>,
}

impl Dialer {
    pub(super) fn new(own_host: &str, local: Option<LocalSockets>) -> Self {
        Dialer { own_host: own_host.to_owned(), local, lookups: BTreeMap::new(), dns_ttl: DNS_TTL }
    }

    pub(super) fn with_dns_ttl(self, dns_ttl: Duration) -> Self {
        Dialer { dns_ttl, ..self }
    }

    pub(super) fn dial(&mut self, host: &str, port: u16, service: Service) -> io::Result<Box<dyn Socket>> {
        if let Some(local) = self.local.as_ref().filter(|_| host == self.own_host)
            && let Some(stream) = local.dial(port)?
        {
            return Ok(Box::new(stream));
        }
        let address = self.resolve(host).ok_or(ErrorKind::HostUnreachable)?;
        let stream = TcpStream::connect(SocketAddr::new(address, port))?;
        let keepalive = match service {
            Service::Stream => STREAM_KEEPALIVE,
            Service::Report | Service::Relay => PERIODIC_KEEPALIVE,
            _ => DIALER_KEEPALIVE,
        };
        tune(&stream, keepalive)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(DIALER_USER_TIMEOUT))?;
        Ok(Box::new(stream))
    }

    /// A host's address, unless its name has yet to be looked up.
    pub(super) fn resolve(&mut self, host: &str) -> Option<IpAddr> {
        host.parse().ok().or_else(|| self.look_up(host))
    }

    fn look_up(&mut self, host: &str) -> Option<IpAddr> {
        // Lookups that hang must not pile up any faster for a short time to live.
        let ttl = |lookup: &Lookup| if Arc::strong_count(&lookup.found) > 1 { DNS_TTL } else { self.dns_ttl };
        if self.lookups.get(host).is_none_or(|lookup| lookup.began.elapsed() > ttl(lookup)) {
            let found = self.lookups.remove(host).map(|lookup| lookup.found).unwrap_or_default();
            self.lookups.insert(host.to_owned(), Lookup { began: Instant::now(), found: found.clone() });
            let host = host.to_owned();
            thread::spawn(move || {
                if let Some(address) = (host, 0).to_socket_addrs().into_iter().flatten().find(SocketAddr::is_ipv4) {
                    *found.lock().expect("no panic under the lock") = Some(address.ip());
                }
            });
        }
        *self.lookups[host].found.lock().expect("no panic under the lock")
    }
}

fn tune(stream: &TcpStream, keepalive: Duration) -> io::Result<()> {
    stream.set_nodelay(true)?;
    keep_alive(stream.as_fd(), keepalive)
}

/// Tunes a socket that was accepted, once it is known what it carries.
pub(super) fn tune_for(socket: &dyn Socket, service: Service) -> io::Result<()> {
    if service == Service::Stream && !socket.is_local() { keep_alive(socket.as_fd(), STREAM_KEEPALIVE) } else { Ok(()) }
}

fn keep_alive(socket: BorrowedFd<'_>, interval: Duration) -> io::Result<()> {
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(interval).with_interval(interval))
}
