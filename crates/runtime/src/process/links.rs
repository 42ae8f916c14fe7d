//! All of a process's connections, and the events that come of them.
//!
//! Whatever goes wrong on a connection closes that connection and nothing else. Unauthenticated connections are limited in
//! number and in time, and each connection gets a bounded share of a turn, so no input on the port stalls the node.
//! Nor do connections take the files that the role has reserved.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    io::ErrorKind,
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use rustix::io::Errno;

use super::{
    Config,
    connection::Connection,
    noise::{Credentials, Dialect},
    shm_channel::Notifier,
    socket::{Dialer, Listener, open_file_limit},
    socket_folder::LocalSockets,
};
use crate::{
    Address, AddressBook, CatalogCheck, Event, Link, NodeId, Service,
    channels::{Connections, is_multiplexed},
};

/// Connections whose dialer has yet to authenticate. One more closes the oldest.
const MAX_UNAUTHENTICATED: usize = 4096;
/// Nor may they have more than one in so many of the files that the process may open.
const UNAUTHENTICATED_FILES_DIVISOR: usize = 4;
/// Whatever the role reserves, connections may have one in so many. It reserves for the worst case, which a host may not allow.
const LEAST_FILES_DIVISOR: usize = 2;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A peer that is refused is dialed many times a second, and warned of this often.
const REFUSAL_WARNING_INTERVAL: Duration = Duration::from_mins(1);
const READ_BYTES: usize = 64 << 10;
/// A turn that moves this much is worth its wake-up.
const BULK_BYTES: usize = 128 << 10;
const READS_PER_TURN: usize = 16;
/// A trunk has the share of several links, or one channel's bulk would keep another's progress from the role for whole turns.
const TRUNK_READS_PER_TURN: usize = 16 * READS_PER_TURN;
const ACCEPTS_PER_TURN: usize = 128;
const EVENTS_PER_TURN: usize = 1024;
/// The wait after the listener has failed, as it does when the process is out of files.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The waker and the notifier only end a wait.
const WAKER: Token = Token(usize::MAX);
const LISTENER: Token = Token(usize::MAX - 1);

pub(super) struct Links {
    poll: Poll,
    readiness: Events,
    pub(super) addresses: AddressBook,
    credentials: Credentials,
    /// When it last warned of each peer that a handshake has refused.
    refused: BTreeMap<NodeId, Instant>,
    pub(super) catalog_check: Option<CatalogCheck>,
    /// The digest of the registry's catalog, at one of its replicas.
    pub(super) vouched: Option<u64>,
    dialer: Dialer,
    notifier: Notifier,
    listener: Option<Listener>,
    /// How soon to accept again without being told to.
    accept_within: Option<Duration>,
    connections: HashMap<u64, Connection>,
    next_serial: u64,
    unauthenticated: VecDeque<(u64, Instant)>,
    /// How many files the process may open, and how many of those are kept from connections.
    file_limit: usize,
    pub(super) reserved_files: usize,
    /// Connections with something to read, and whether their peer has hung up.
    readable: Vec<(u64, bool)>,
    /// Connections with a message in shared memory.
    shm_readable: Vec<u64>,
    writable: Vec<u64>,
    /// Connections whose socket was full at the last write.
    blocked: BTreeSet<u64>,
    events: VecDeque<(Link, Event)>,
    buffer: Box<[u8]>,
    /// How many bytes came and were queued in the last turn.
    bytes_moved: usize,
}

impl Links {
    pub(super) fn new(config: Config) -> io::Result<(Links, mio::Waker)> {
        let poll = Poll::new()?;
        let waker = mio::Waker::new(poll.registry(), WAKER)?;
        let notifier = Notifier::new()?;
        poll.registry().register(&mut SourceFd(&notifier.event_fd().as_raw_fd()), WAKER, Interest::READABLE)?;
        let Address { host, port, incarnation } =
            config.addresses.get(config.me).expect("a node knows its own address");
        let local = LocalSockets::open(&config.sockets);
        let mut listener = config.listen.then(|| Listener::bind(host, *port, local.as_ref())).transpose()?;
        if let Some(listener) = &mut listener {
            listener.register(poll.registry(), LISTENER)?;
        }
        let dialect = Dialect { sends: config.format, speaks: config.build.formats };
        let links = Links {
            poll,
            readiness: Events::with_capacity(EVENTS_PER_TURN),
            credentials: Credentials::new(config.me, *incarnation, &config.secrets, config.fingerprint, dialect),
            refused: BTreeMap::new(),
            catalog_check: None,
            vouched: None,
            dialer: Dialer::new(host, local),
            notifier,
            addresses: config.addresses,
            listener,
            accept_within: None,
            connections: HashMap::default(),
            next_serial: 0,
            unauthenticated: VecDeque::new(),
            file_limit: open_file_limit(),
            reserved_files: 0,
            readable: Vec::new(),
            shm_readable: Vec::new(),
            writable: Vec::new(),
            blocked: BTreeSet::new(),
            events: VecDeque::new(),
            buffer: vec![0; READ_BYTES].into(),
            bytes_moved: 0,
        };
        Ok((links, waker))
    }

    pub(super) fn dial(&mut self, peer: NodeId, service: Service) -> Link {
        let link = Link { serial: self.serial(), peer, service, dialed: true };
        let Some(Address { host, port, incarnation }) = self.addresses.get(peer) else {
            self.events.push_back((link, Event::Closed));
            return link;
        };
        let socket = self.dialer.dial(host, *port, service);
        let is_local = socket.as_ref().is_ok_and(|socket| socket.is_local());
        match socket.and_then(|socket| {
            Connection::new(socket, link.serial, Some(link), &self.credentials, self.poll.registry())
        }) {
            Ok(mut connection) => {
                connection.incarnation = *incarnation;
                self.connections.insert(link.serial, connection);
                if is_local {
                    self.offer_channel(link.serial, 0);
                }
                self.writable.push(link.serial);
            }
            Err(error) => {
                let (host, port) = (host.clone(), *port);
                match Errno::from_io_error(&error) {
                    Some(Errno::MFILE) if self.takes_warning(peer) => {
                        tracing::warn!(host, port, %error, "could not dial")
                    }
                    _ => tracing::debug!(host, port, %error, "could not dial"),
                }
                self.events.push_back((link, Event::Closed));
            }
        }
        link
    }

    /// Gives a connection that has read so much a channel from its peer, if one can be had.
    fn offer_channel(&mut self, serial: u64, read: u64) {
        let receiver = self.notifier.add_receiver(serial, read, |last| self.connections.contains_key(&last));
        if let Some((connection, receiver)) = self.connections.get_mut(&serial).zip(receiver) {
            connection.offer(receiver);
        }
    }

    /// Returns whether the address is news.
    pub(super) fn set_address(&mut self, node: NodeId, address: &Address) -> bool {
        let is_news = self.addresses.learn(node, address);
        if is_news {
            self.close_if(|connection| {
                connection.link.is_some_and(|link| link.peer == node) && connection.incarnation < address.incarnation
            });
        }
        is_news
    }

    pub(super) fn set_format(&mut self, format: u32) {
        self.credentials.dialect.sends = format;
        self.close_if(|connection| connection.peer_speaks.is_some_and(|formats| !formats.contains(format)));
    }

    fn close_if(&mut self, is_over: impl Fn(&Connection) -> bool) {
        let closed = self.connections.extract_if(|_, connection| is_over(connection));
        self.events.extend(closed.filter_map(|(_, connection)| Some((connection.link?, Event::Closed))));
    }

    pub(super) fn send(&mut self, link: Link, message: &[u8]) {
        let Some(connection) = self.connections.get_mut(&link.serial) else { return };
        let listed = connection.can_write();
        connection.queue(message);
        self.bytes_moved += message.len();
        if !listed && connection.can_write() {
            self.writable.push(link.serial);
        }
    }

    pub(super) fn set_quiet(&mut self, link: Link, is_quiet: bool) {
        if let Some(connection) = self.connections.get_mut(&link.serial) {
            connection.set_quiet(is_quiet);
        }
    }

    pub(super) fn unsent(&self, link: Link) -> usize {
        self.connections.get(&link.serial).map_or(0, Connection::unsent)
    }

    pub(super) fn arriving(&self, link: Link) -> usize {
        self.connections.get(&link.serial).map_or(0, Connection::arriving)
    }

    pub(super) fn close(&mut self, link: Link) {
        self.connections.remove(&link.serial);
        self.events.retain(|&(other, _)| other != link);
    }

    pub(super) fn close_all(&mut self) {
        self.connections.clear();
        self.events.clear();
    }

    pub(super) fn next_event(&mut self) -> Option<(Link, Event)> {
        self.events.pop_front()
    }

    pub(super) fn flush(&mut self) {
        for index in 0..self.writable.len() {
            let serial = self.writable[index];
            let Some(connection) = self.connections.get_mut(&serial) else { continue };
            match connection.write(self.poll.registry()) {
                Ok(()) if connection.is_blocked() => {
                    self.blocked.insert(serial);
                }
                Ok(()) => {}
                Err(error) => self.fail(serial, &error),
            }
        }
        self.writable.clear();
        self.blocked.retain(|serial| self.connections.get(serial).is_some_and(Connection::is_blocked));
    }

    /// Whether the last turn was part of a large transfer.
    pub(super) fn is_bulk_transfer(&self) -> bool {
        self.bytes_moved >= BULK_BYTES
    }

    /// Whether an event or a write is waiting, which should not be put off to save a wake-up.
    pub(super) fn has_urgent_work(&self) -> bool {
        !self.events.is_empty() || !self.blocked.is_empty()
    }

    /// Waits until each of some links has something or the timeout has passed, and reads what has come on any.
    ///
    /// It sleeps through messages in other links' shared memory and, while it waits for a link that has none, through all else.
    pub(super) fn wait_for(&mut self, links: &[Link], timeout: Duration) -> io::Result<()> {
        if !self.unauthenticated.is_empty() {
            return self.wait(Some(timeout));
        }
        let (mut left, mut is_ready) = (timeout, false);
        let connections = links.iter().filter_map(|link| self.connections.get(&link.serial));
        for connection in connections.clone().filter(|connection| connection.slot().is_none()) {
            let began = Instant::now();
            connection.await_input(left);
            (left, is_ready) = (left.saturating_sub(began.elapsed()), true);
        }
        let is_ready = is_ready || self.notifier.arm(connections.filter_map(Connection::slot));
        self.poll(is_ready, Some(left))
    }

    /// Waits until something happens or the timeout has passed, and reads what has come.
    pub(super) fn wait(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        self.poll(self.notifier.arm(std::iter::empty()), timeout)
    }

    /// Waits for any socket and for the notifier, unless something has come already.
    fn poll(&mut self, is_ready: bool, timeout: Option<Duration>) -> io::Result<()> {
        let is_ready = is_ready || !self.events.is_empty() || !self.readable.is_empty();
        let at_once = is_ready.then_some(Duration::ZERO);
        let sweep = self.unauthenticated.front().map(|_| HANDSHAKE_TIMEOUT);
        let timeout = [timeout, at_once, self.accept_within, sweep].into_iter().flatten().min();
        match self.poll.poll(&mut self.readiness, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return self.wait(Some(Duration::ZERO)),
            polled => polled?,
        }
        for event in &self.readiness {
            match event.token() {
                WAKER => {}
                LISTENER => self.accept_within = Some(Duration::ZERO),
                Token(serial) => {
                    let on_closed = event.is_read_closed() || event.is_error();
                    if event.is_readable() || on_closed {
                        self.readable.push((serial as u64, on_closed));
                    }
                    if event.is_writable() {
                        self.writable.push(serial as u64);
                    }
                }
            }
        }
        if self.accept_within.is_some() {
            self.accept_within = self.accept();
        }
        self.read_all();
        self.evict_unauthenticated();
        Ok(())
    }

    /// Returns how soon to accept again, if there may be more.
    fn accept(&mut self) -> Option<Duration> {
        let allowed = self.file_limit.saturating_sub(self.reserved_files).max(self.file_limit / LEAST_FILES_DIVISOR);
        let mut files: usize = self.connections.values().map(Connection::files).sum();
        for _ in 0..ACCEPTS_PER_TURN {
            let (socket, serial) = (self.listener.as_ref()?.accept(), self.serial());
            match socket
                .and_then(|socket| Connection::new(socket, serial, None, &self.credentials, self.poll.registry()))
            {
                Ok(connection) => {
                    files += connection.files();
                    self.connections.insert(serial, connection);
                    self.unauthenticated.push_back((serial, Instant::now()));
                    while files > allowed
                        && let Some(freed) = self.make_room()
                    {
                        files -= freed;
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    return Some(ACCEPT_RETRY);
                }
            }
        }
        Some(Duration::ZERO)
    }

    /// Closes the oldest connection that has yet to authenticate, which may be the newest of all. Returns how many files that frees.
    fn make_room(&mut self) -> Option<usize> {
        let (serial, _) = self.unauthenticated.pop_front()?;
        if self.connections.get(&serial).is_none_or(|connection| connection.link.is_some()) {
            return Some(0);
        }
        if self.takes_warning(self.credentials.me) {
            tracing::warn!(limit = self.file_limit, "refuses connections, to keep open files for its own use");
        }
        self.connections.remove(&serial).as_ref().map(Connection::files)
    }

    /// Gives each shared-memory channel that has a message, and each socket that is readable, its share of this turn.
    fn read_all(&mut self) {
        self.bytes_moved = 0;
        self.notifier.drain(&mut self.shm_readable);
        while let Some(serial) = self.shm_readable.pop() {
            if let Err(error) = self.receive(serial, 0) {
                self.fail(serial, &error);
            }
        }
        let mut readable = std::mem::take(&mut self.readable);
        readable.sort_unstable_by_key(|&(serial, on_closed)| (serial, !on_closed));
        readable.dedup_by_key(|&mut (serial, _)| serial);
        readable.retain(|&(serial, on_closed)| self.read(serial, on_closed));
        self.readable = readable;
    }

    /// Returns whether there may be more to read.
    fn read(&mut self, serial: u64, on_closed: bool) -> bool {
        let link = self.connections.get(&serial).and_then(|connection| connection.link);
        let is_trunk = link.is_some_and(|link| is_multiplexed(link.service));
        for _ in 0..if is_trunk { TRUNK_READS_PER_TURN } else { READS_PER_TURN } {
            let Some(connection) = self.connections.get_mut(&serial) else { return false };
            let read = connection.read(&mut self.buffer);
            // Even at the socket's end there may be a last message in shared memory.
            let received = self.receive(serial, *read.as_ref().unwrap_or(&0));
            match received.and(read) {
                // A short read has emptied the socket. Only its end would go unannounced.
                Ok(length) if length == 0 || length < READ_BYTES && !on_closed => return false,
                Ok(_) => {}
                Err(error) => self.fail(serial, &error),
            }
        }
        true
    }

    /// Makes events of what is in a connection's shared memory, and of so many bytes that it has read into the buffer.
    fn receive(&mut self, serial: u64, length: usize) -> io::Result<()> {
        if let Some(check) = &self.catalog_check
            && self.connections.get(&serial).is_some_and(Connection::is_in_handshake)
        {
            let is_linked = |node| self.connections.values().any(|connection| connection.is_open_to(node));
            self.credentials.claim = Some(check.claim(self.credentials.me, self.vouched, is_linked));
        }
        let Some(connection) = self.connections.get_mut(&serial) else { return Ok(()) };
        let was_in_handshake = connection.is_in_handshake();
        let deliver = |link, message| self.events.push_back((link, Event::Received(message)));
        connection.receive(&self.buffer[..length], &self.credentials, &self.addresses, deliver)?;
        if connection.can_write() {
            self.writable.push(serial);
        }
        if was_in_handshake && let Some(read) = connection.wants_channel_at() {
            self.offer_channel(serial, read);
        }
        self.bytes_moved += length;
        Ok(())
    }

    fn evict_unauthenticated(&mut self) {
        let max = MAX_UNAUTHENTICATED.min(self.file_limit / UNAUTHENTICATED_FILES_DIVISOR);
        while let Some(&(serial, since)) = self.unauthenticated.front() {
            if self.connections.get(&serial).is_some_and(|connection| connection.link.is_none()) {
                if self.unauthenticated.len() <= max && since.elapsed() < HANDSHAKE_TIMEOUT {
                    return;
                }
                self.connections.remove(&serial);
            }
            self.unauthenticated.pop_front();
        }
    }

    fn fail(&mut self, serial: u64, error: &io::Error) {
        let Some(link) = self.connections.remove(&serial).and_then(|connection| connection.link) else { return };
        let Address { host, port, .. } = self.addresses.get(link.peer).cloned().unwrap_or_default();
        match error.kind() {
            ErrorKind::PermissionDenied if self.takes_warning(link.peer) => {
                tracing::warn!(host, port, "a peer has another secret, version, network or placement")
            }
            ErrorKind::Unsupported if self.takes_warning(link.peer) => tracing::warn!(host, port, "{error}"),
            ErrorKind::InvalidData => tracing::warn!(host, port, %error, "a link is closed for what came on it"),
            _ => tracing::debug!(host, port, %error, "a link closed"),
        }
        self.events.push_back((link, Event::Closed));
    }

    /// Whether a peer's refusal is news, which it then no longer is.
    fn takes_warning(&mut self, peer: NodeId) -> bool {
        self.refused.retain(|_, warned| warned.elapsed() < REFUSAL_WARNING_INTERVAL);
        !self.refused.contains_key(&peer) && self.refused.insert(peer, Instant::now()).is_none()
    }

    fn serial(&mut self) -> u64 {
        self.next_serial += 1;
        self.next_serial
    }
}

impl Connections for Links {
    fn send(&mut self, trunk: Link, batch: Vec<u8>) {
        Links::send(self, trunk, &batch);
    }

    fn unsent(&self, trunk: Link) -> usize {
        Links::unsent(self, trunk)
    }

    fn set_quiet(&mut self, trunk: Link, is_quiet: bool) {
        Links::set_quiet(self, trunk, is_quiet);
    }

    fn close(&mut self, trunk: Link) {
        Links::close(self, trunk);
    }

    fn flush(&mut self) {
        Links::flush(self);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Build, Secrets};

    fn links(me: usize, port: u16) -> Links {
        let address = |host: &str| Address { host: host.to_owned(), port, ..Address::default() };
        let addresses = [(NodeId(0), address("127.0.0.1")), (NodeId(1), address("another-host"))].into_iter().collect();
        let (me, listen, secrets, build) = (NodeId(me), me == 0, Secrets::only("secret"), Build::default());
        let (fingerprint, format, dir, sockets) = Default::default();
        Links::new(Config { me, addresses, listen, secrets, fingerprint, build, format, dir, sockets }).unwrap().0
    }

    /// Whether a further link carries a message.
    fn is_accepted(dialer: &mut Links, server: &mut Links) -> bool {
        let link = dialer.dial(NodeId(0), Service::Log);
        dialer.send(link, b"row");
        loop {
            for links in [&mut *dialer, &mut *server] {
                links.flush();
                links.wait(Some(Duration::from_millis(1))).unwrap();
                if let Some((_, event)) = links.next_event() {
                    return matches!(event, Event::Received(_));
                }
            }
        }
    }

    #[test]
    fn connections_take_no_reserved_file_and_strangers_make_room_for_peers() {
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let (mut server, mut dialer) = (links(0, port), links(1, port));
        (server.file_limit, server.reserved_files) = (40, 10);
        let _strangers = [(); 5].map(|()| std::net::TcpStream::connect(("127.0.0.1", port)).unwrap());
        assert_eq!((0..40).take_while(|_| is_accepted(&mut dialer, &mut server)).count(), 30);
        assert_eq!(server.connections.len(), 30);
    }
}
