//! One socket's records, each way: first the handshake's, then the link's.
//!
//! Until the other end has proven itself, nothing of the role's is sent, and only a few bytes of its are held.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use bytes::Bytes;
use mio::{Interest, Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::{
    handshake::{self, Credentials, Handshake, Step},
    socket::Socket,
};
use crate::{Link, record};

/// A buffer that has grown beyond this is given back once it is empty.
const KEPT_BYTES: usize = 16 << 10;

pub(super) struct Connection {
    socket: Box<dyn Socket>,
    serial: u64,
    /// Of an accepted connection, `None` until the dialer has said who it is.
    pub(super) link: Option<Link>,
    /// With the role's records that wait for it to end.
    handshake: Option<(Handshake, Vec<u8>)>,
    /// The start of a record.
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    sent: usize,
    /// Whether the socket is full. Only then is it watched for room, which would otherwise wake the process in vain.
    blocked: bool,
}

impl Connection {
    /// A connection for a link that this node opens, or else one that it has accepted.
    pub(super) fn new(
        mut socket: Box<dyn Socket>,
        serial: u64,
        link: Option<Link>,
        registry: &Registry,
    ) -> io::Result<Self> {
        registry.register(&mut *socket, Token(serial as usize), Interest::READABLE)?;
        let mut outgoing = Vec::new();
        let handshake = link.map_or(Handshake::Accepted, |link| {
            let (handshake, hello) = Handshake::dial(link.peer, link.service);
            record::put(&mut outgoing, &hello);
            handshake
        });
        let handshake = Some((handshake, Vec::new()));
        Ok(Connection { socket, serial, link, handshake, incoming: Vec::new(), outgoing, sent: 0, blocked: false })
    }

    pub(super) fn queue(&mut self, message: &[u8]) {
        record::put(self.handshake.as_mut().map_or(&mut self.outgoing, |(_, waiting)| waiting), message);
    }

    pub(super) fn unsent(&self) -> usize {
        self.outgoing.len() - self.sent + self.handshake.as_ref().map_or(0, |(_, waiting)| waiting.len())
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
        !self.blocked && self.sent < self.outgoing.len()
    }

    /// Writes as much as the socket takes.
    pub(super) fn write(&mut self, registry: &Registry) -> io::Result<()> {
        while self.sent < self.outgoing.len() {
            match self.socket.write(&self.outgoing[self.sent..]) {
                Ok(written) => self.sent += written,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        if self.sent >= self.outgoing.len() - self.sent {
            consume(&mut self.outgoing, std::mem::take(&mut self.sent));
        }
        if self.blocked == self.outgoing.is_empty() {
            self.blocked = !self.blocked;
            let interest = if self.blocked { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
            registry.reregister(&mut *self.socket, Token(self.serial as usize), interest)?;
        }
        Ok(())
    }

    /// Reads once, delivers the messages that this completes, and returns how many bytes came.
    pub(super) fn read(
        &mut self,
        buffer: &mut [u8],
        credentials: &Credentials,
        mut deliver: impl FnMut(Link, Bytes),
    ) -> io::Result<usize> {
        let length = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            length => length?,
        };
        let mut incoming = std::mem::take(&mut self.incoming);
        incoming.extend_from_slice(&buffer[..length]);
        let mut taken = 0;
        loop {
            let limit = if self.handshake.is_some() { handshake::MAX_BYTES } else { record::MAX_BYTES };
            let Some(length) = record::check(&incoming[taken..], limit)? else { break };
            let payload = &incoming[taken..][record::HEADER_BYTES..length];
            match self.link.filter(|_| self.handshake.is_none()) {
                Some(link) => deliver(link, Bytes::copy_from_slice(payload)),
                None => self.shake_hands(credentials, payload)?,
            }
            taken += length;
        }
        consume(&mut incoming, taken);
        self.incoming = incoming;
        Ok(length)
    }

    fn shake_hands(&mut self, credentials: &Credentials, payload: &[u8]) -> io::Result<()> {
        let (handshake, waiting) = self.handshake.as_mut().expect("a handshake under way");
        match handshake.receive(credentials, payload).ok_or(ErrorKind::PermissionDenied)? {
            Step::Challenge { reply } => record::put(&mut self.outgoing, &reply),
            Step::Trust { reply } => {
                record::put(&mut self.outgoing, &reply);
                self.outgoing.append(waiting);
                self.handshake = None;
            }
            Step::Admit { peer, service } => {
                self.link = Some(Link { serial: self.serial, peer, service, dialed: false });
                self.handshake = None;
            }
        }
        Ok(())
    }
}

fn consume(buffer: &mut Vec<u8>, bytes: usize) {
    buffer.drain(..bytes);
    if bytes > 0 && buffer.len() <= KEPT_BYTES {
        buffer.shrink_to(KEPT_BYTES);
    }
}
