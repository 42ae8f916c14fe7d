//! One socket's bytes, each way: first the frames of the handshake, then the link's records.
//!
//! Over TCP the records are encrypted, all those of one turn together. Over a Unix socket they are not: only this user's
//! processes can reach it. Until the other end has authenticated, nothing of the role's is sent, and only a few bytes of its
//! are held.

use std::{io, io::ErrorKind, time::Duration};

use bytes::Bytes;
use mio::{Interest, Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::{
    noise::{Cipher, Credentials, Dialect, Handshake, Protection, Step},
    shm_channel,
    shm_channel::{ShmHandles, ShmReceiver, ShmSender},
    socket::{Socket, tune_for},
};
use crate::{AddressBook, Formats, Incarnation, Link, NodeId, Service, catalog_check::Claim, record};

/// A buffer that has grown beyond this is given back once it is empty.
const IDLE_BUFFER_BYTES: usize = 16 << 10;

pub(super) struct Connection {
    socket: Box<dyn Socket>,
    serial: u64,
    /// Of an accepted connection, `None` until the dialer has said who it is.
    pub(super) link: Option<Link>,
    /// Of the link's peer.
    pub(super) incarnation: Incarnation,
    /// Known after the handshake, if it matters.
    pub(super) peer_speaks: Option<Formats>,
    state: State,
    /// What has been read and not yet used: the start of a frame, or of a record that is not encrypted.
    incoming: Vec<u8>,
    /// The start of a record that has been decrypted.
    decrypted: Vec<u8>,
    /// The role's records that wait for the handshake to end, or to be encrypted.
    queued: Vec<u8>,
    /// Bytes that are ready for the socket, and how many of them it has taken.
    outgoing: Vec<u8>,
    sent: usize,
    /// Whether the socket is full. Only then is it watched for room, which would otherwise wake the process in vain.
    blocked: bool,
    /// How many bytes have been written in all, which is the offset of the next message through shared memory.
    written: u64,
    /// The same for what has been read, until the handshake is over.
    handshake_bytes: u64,
    shm: Shm,
}

enum State {
    Handshake(Handshake),
    Encrypted(Cipher),
    Plain,
    /// The other end has failed to authenticate.
    Failed,
}

/// Its ends of the shared-memory channels of a link within a host. One leads to the dialer, and [some links](is_busy_both_ways) have one back.
#[derive(Default)]
struct Shm {
    receiver: Option<ShmReceiver>,
    /// The peer has sent these, and has yet to authenticate.
    offered: Option<ShmHandles>,
    sender: Option<ShmSender>,
}

impl Connection {
    /// A connection for a link that this node opens, or else one that it has accepted.
    pub(super) fn new(
        mut socket: Box<dyn Socket>,
        serial: u64,
        link: Option<Link>,
        credentials: &Credentials,
        registry: &Registry,
    ) -> io::Result<Self> {
        registry.register(&mut *socket, Token(serial as usize), Interest::READABLE)?;
        let mut outgoing = Vec::new();
        let handshake = match link {
            Some(link) => Handshake::dial(credentials, link.peer, link.service, protection(&*socket), &mut outgoing),
            None => Handshake::Accepted(protection(&*socket)),
        };
        Ok(Connection {
            socket,
            serial,
            link,
            incarnation: Incarnation::default(),
            peer_speaks: None,
            state: State::Handshake(handshake),
            incoming: Vec::new(),
            decrypted: Vec::new(),
            queued: Vec::new(),
            outgoing,
            sent: 0,
            blocked: false,
            written: 0,
            handshake_bytes: 0,
            shm: Shm::default(),
        })
    }

    /// How much it has read, if its handshake has just ended and it is to be offered a channel now.
    pub(super) fn wants_channel_at(&self) -> Option<u64> {
        let is_wanted = self.link.is_some_and(|link| !link.dialed && is_busy_both_ways(link.service));
        (is_wanted && self.socket.is_local()).then_some(self.handshake_bytes)
    }

    /// Gives it a shared-memory channel, which the peer may use once it has authenticated.
    pub(super) fn offer(&mut self, receiver: ShmReceiver) {
        self.shm.receiver = Some(receiver);
    }

    /// The notifier slot of the channel from which it reads, if it has one.
    pub(super) fn slot(&self) -> Option<usize> {
        self.shm.receiver.as_ref().map(|receiver| receiver.slot)
    }

    pub(super) fn set_quiet(&mut self, is_quiet: bool) {
        if let Some(sender) = &mut self.shm.sender {
            sender.is_quiet = is_quiet;
        }
    }

    /// How many open files it may take: its socket, and within a host the eventfd by which it wakes its peer.
    pub(super) fn files(&self) -> usize {
        1 + usize::from(self.socket.is_local())
    }

    pub(super) fn is_in_handshake(&self) -> bool {
        matches!(self.state, State::Handshake(_))
    }

    /// Whether it is a link to this node, and has been admitted.
    pub(super) fn is_open_to(&self, node: NodeId) -> bool {
        matches!(self.state, State::Encrypted(_) | State::Plain) && self.link.is_some_and(|link| link.peer == node)
    }

    pub(super) fn queue(&mut self, message: &[u8]) {
        let is_plain = matches!(self.state, State::Plain);
        record::put(if is_plain { &mut self.outgoing } else { &mut self.queued }, message);
    }

    pub(super) fn unsent(&self) -> usize {
        self.outgoing.len() - self.sent + self.queued.len()
    }

    /// Whether there is something to write, and the socket has no room for it.
    pub(super) fn is_blocked(&self) -> bool {
        self.blocked
    }

    /// Sleeps until this socket has something to read, or the timeout has passed, or a signal comes.
    pub(super) fn await_input(&self, timeout: Duration) {
        let timeout = Timespec::try_from(timeout).expect("a short timeout");
        _ = rustix::event::poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&timeout));
    }

    /// Whether a write is to be tried, and is not merely waiting for room.
    pub(super) fn can_write(&self) -> bool {
        let can_encrypt = matches!(self.state, State::Encrypted(_)) && !self.queued.is_empty();
        !self.blocked && (self.sent < self.outgoing.len() || can_encrypt)
    }

    /// Writes as much as the socket takes.
    pub(super) fn write(&mut self, registry: &Registry) -> io::Result<()> {
        if let State::Encrypted(cipher) = &mut self.state {
            cipher.encrypt(&std::mem::take(&mut self.queued), &mut self.outgoing);
        }
        if let (State::Plain, Some(first)) = (&self.state, self.outgoing.get(self.sent..=self.sent))
            && let Some(receiver) = &mut self.shm.receiver
        {
            let length = receiver.send_handles(&self.socket, first);
            (self.sent, self.written) = (self.sent + length, self.written + length as u64);
        }
        while self.sent < self.outgoing.len() {
            let bytes = &self.outgoing[self.sent..];
            let is_sent = self.shm.sender.as_ref().is_some_and(|sender| sender.try_send(self.written, bytes));
            let length = match if is_sent { Ok(bytes.len()) } else { self.socket.write(bytes) } {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                length => length?,
            };
            self.sent += length;
            self.written += length as u64;
        }
        // What is left moves down only once it is the smaller part, so that a long queue is not copied at each write.
        if self.sent >= self.outgoing.len() - self.sent {
            consume(&mut self.outgoing, std::mem::take(&mut self.sent));
        }
        let blocked = !self.outgoing.is_empty();
        if blocked != self.blocked {
            self.blocked = blocked;
            let interest = if self.blocked { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
            registry.reregister(&mut *self.socket, Token(self.serial as usize), interest)?;
        }
        Ok(())
    }

    /// Reads the socket once, and returns how many bytes came. They must then be [received](Connection::receive).
    pub(super) fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.delay_ack();
        let may_be_offered = self.link.is_none_or(|link| link.dialed && is_busy_both_ways(link.service));
        let read = match may_be_offered && self.shm.sender.is_none() && self.socket.is_local() {
            true => shm_channel::read_with_handles(&self.socket, buffer, &mut self.shm.offered),
            false => self.socket.read(buffer),
        };
        match read {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            length => length,
        }
    }

    /// Takes what is in shared memory and what has been read, and delivers the messages that this completes.
    pub(super) fn receive(
        &mut self,
        read: &[u8],
        credentials: &Credentials,
        addresses: &AddressBook,
        mut deliver: impl FnMut(Link, Bytes),
    ) -> io::Result<()> {
        if self.is_in_handshake() {
            self.handshake_bytes += read.len() as u64;
        }
        match &mut self.shm.receiver {
            Some(receiver) => receiver.take(read, &mut self.incoming),
            None => self.incoming.extend_from_slice(read),
        }
        while matches!(self.state, State::Handshake(_)) {
            let Some(message) = Handshake::take_message(&mut self.incoming)? else { return Ok(()) };
            self.advance_handshake(credentials, addresses, &message)?;
        }
        if let Some(handles) = self.shm.offered.take_if(|_| matches!(self.state, State::Plain)) {
            self.shm.sender = ShmSender::open(handles).ok();
        }
        let records = match &mut self.state {
            State::Encrypted(cipher) => {
                let taken = cipher.decrypt(&self.incoming, &mut self.decrypted)?;
                consume(&mut self.incoming, taken);
                &mut self.decrypted
            }
            State::Plain => &mut self.incoming,
            State::Handshake(_) | State::Failed => return Err(ErrorKind::PermissionDenied.into()),
        };
        let (link, mut taken) = (self.link.expect("a handshake that has ended"), 0);
        while let Some(length) = record::check(&records[taken..], record::MAX_BYTES)? {
            deliver(link, Bytes::copy_from_slice(&records[taken..][record::HEADER_BYTES..length]));
            taken += length;
        }
        consume(records, taken);
        Ok(())
    }

    /// How much it has of the next message.
    pub(super) fn arriving(&self) -> usize {
        self.incoming.len() + self.decrypted.len()
    }

    fn advance_handshake(
        &mut self,
        credentials: &Credentials,
        addresses: &AddressBook,
        message: &[u8],
    ) -> io::Result<()> {
        let State::Handshake(handshake) = std::mem::replace(&mut self.state, State::Failed) else { unreachable!() };
        let cipher = match handshake.receive(credentials, message, &mut self.outgoing) {
            None => {
                _ = self.socket.write(&self.outgoing[self.sent..]);
                return Err(ErrorKind::PermissionDenied.into());
            }
            Some(Step::Continue(handshake)) => {
                self.state = State::Handshake(handshake);
                return Ok(());
            }
            Some(Step::Connected(cipher, dialect, claim)) => {
                self.check_dialect(credentials, credentials.me, dialect)?;
                check_claim(credentials, self.link.map(|link| link.service), claim)?;
                cipher
            }
            Some(Step::Admitted(cipher, (peer, incarnation), service, dialect, claim)) => {
                if incarnation < addresses.incarnation(peer) {
                    return Err(ErrorKind::ConnectionRefused.into());
                }
                self.check_dialect(credentials, peer, dialect)?;
                check_claim(credentials, Some(service), claim)?;
                tune_for(&*self.socket, service)?;
                self.incarnation = incarnation;
                self.link = Some(Link { serial: self.serial, peer, service, dialed: false });
                cipher
            }
        };
        self.state = match protection(&*self.socket) {
            Protection::Encrypted => State::Encrypted(cipher),
            Protection::Plain => {
                self.outgoing.extend(std::mem::take(&mut self.queued));
                State::Plain
            }
        };
        Ok(())
    }

    /// A supervisor has yet to learn which format is in force, so its link needs only some format that both ends speak.
    fn check_dialect(&mut self, credentials: &Credentials, dialer: NodeId, theirs: Dialect) -> io::Result<()> {
        let (ours, is_of_nodes) = (credentials.dialect, dialer != NodeId::SUPERVISOR);
        let are_spoken = theirs.speaks.contains(ours.sends) && ours.speaks.contains(theirs.sends);
        let advice = match ours.speaks.overlaps(theirs.speaks) {
            false => "Stop all hosts, and then start them all on the later version",
            true if is_of_nodes && !are_spoken => "Start the later version on both hosts",
            true => {
                self.peer_speaks = is_of_nodes.then_some(theirs.speaks);
                return Ok(());
            }
        };
        let why = format!("a peer of another version is refused: it {theirs}, and this node {ours}. {advice}");
        Err(io::Error::new(ErrorKind::Unsupported, why))
    }
}

/// A log server says what it waits for to any node, as that may be the registry.
fn check_claim(credentials: &Credentials, service: Option<Service>, theirs: Option<Claim>) -> io::Result<()> {
    if service != Some(Service::Waiting)
        && credentials.claim.zip(theirs).is_some_and(|(ours, theirs)| !ours.fits(theirs))
    {
        return Err(io::Error::new(ErrorKind::ConnectionRefused, "the registry has yet to confirm a catalog"));
    }
    Ok(())
}

/// Whether a dialer sends something for every cut or write.
fn is_busy_both_ways(service: Service) -> bool {
    matches!(service, Service::Relay | Service::Replication | Service::Log)
}

fn protection(socket: &dyn Socket) -> Protection {
    if socket.is_local() { Protection::Plain } else { Protection::Encrypted }
}

fn consume(buffer: &mut Vec<u8>, bytes: usize) {
    buffer.drain(..bytes);
    if bytes > 0 && buffer.len() <= IDLE_BUFFER_BYTES {
        buffer.shrink_to(IDLE_BUFFER_BYTES);
    }
}
